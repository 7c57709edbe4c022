# A split's new table was closed to the application
Status: fixed. Check: `user-split-table-not-the-applications`

## Cause
A plan's SQL runs as our role, and only a table that took an old one's name was given an owner and rights. A plan could not hand the table over itself,
because the new owner could not create in the rehearsal's schema.

## Fix
`Heirs` gives each other new table the owner of the tables that its columns come from, and the rights that hold on all of them. A plan's own `GRANT` or `OWNER TO` stands.

## Test
`DraftsTest.columnsThatAreSplitOutKeepTheirRulesOwnerAndRights`.

## What failed on the way
Backup roles were given new tables only if we owned those, so `pg_dump` then failed on a new partition. `BackupTest` found it.
