# A reader kept a restored old store closed, if a new table had a foreign key
Status: fixed where the keys can stay. Found by an independent tester (a model), in `brk-reader-keeps-restored-store-closed`.

## How it showed
Beside a session with `pg_dump`'s locks, the port took no write for as long as that lasted.

## Cause
[An earlier fix](restore-lost-what-a-migration-wrote.md) dropped the new tables' foreign keys for every refill, which takes `ACCESS EXCLUSIVE`.

## Fix
The tables are first filled with their keys in place, and read back together with those that refer to them. Rows that are gone leave first, so that a member's row can follow them.
The keys are lifted only if that fails, or an action has changed a row.

## Test
`NewcomerTablesTest.aReaderDoesNotKeepTheRestoredStoreClosed`.

## Cost
The tables are read once more, and filled twice where the keys must go.

## What is left
Where they must go, the readmit still waits for readers. Only a superuser can disable a key's triggers, and `ALTER CONSTRAINT` takes the same lock.
