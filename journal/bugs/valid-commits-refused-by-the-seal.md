# After cutover the seal failed some valid transactions
Status: fixed, but for `COPY FREEZE`, and for temporary objects where only some tables move. Check: `client-valid-commits-refused-after-cutover`

## Who found it
An independent tester (a model) of the clients.

## How it showed
A `READ ONLY` block that filled a temporary table got `25006` at its commit. An insert by a temporary function that was then dropped got `0A000`. `COPY FREEZE` after `TRUNCATE` got `25000`.

## Cause
The seal deleted its notes whenever the transaction had an id, even with none to delete. A dropped object is no longer in the catalog, so it counted as one of the new store's own,
and the transaction was prepared, which PostgreSQL refuses with a temporary object. `COPY FREEZE` allows no open cursor, and our guard is one.

## Fix
A read-only transaction first looks for notes. Where a whole database moves, the drop of anything that lasts is refused anyway, so a drop is no reason to prepare.
Elsewhere the locks cannot tell a dropped temporary table from another. The guard must be a cursor, since `SET CONSTRAINTS` would bring a deferred trigger forward.

## Test
`TwoCopiesTest.soIsOneThatChangesWhatNoDefinitionShows`.

## Cost
None known.
