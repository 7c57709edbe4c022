# A dump that was restored by the database's owner, or with no rights, shut the port
Status: fixed. Found by independent testers (models), in `ops-restore-by-owner-shuts-port` and `ops-restore-without-acl-shuts-port`.

## How it showed
Each statement on the port failed with `permission denied for schema`, and `status` was clean. After `--no-acl` that was so at once, and after `--no-owner` from the next step that made functions.

## Cause
The port's functions last, and so kept the restorer as their owner, which had no right on the functions that an agent made later. The grants to `PUBLIC` were made only with the objects.

## Fix
Each look asks whether one of our schemas belongs to the owner of the tables or the database, or lacks its grant (`RestoredObjects`). If so it takes the schemas and functions over, grants what the port needs,
and closes the trigger functions to others again. It goes by the catalog, and not by noticing a restore, so it also mends a store that was restored under 0.5.

## Test
`DumpTest.ourObjectsGetTheirOwnerAndTheirRightsBack`, which failed without the fix.

## Cost
A look reads about seven more rows of the catalog. Our tables stay the restorer's, since changing their owner would wait for a backup.
