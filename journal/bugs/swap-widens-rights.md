# A swap left roles with rights that they should not have
Status: partly fixed. Row: L8. Checks: `swap-partitions-pass-row-security`, `swap-revoke-stops-working`

## Who found it
An independent tester (a model) of tables that keep their names.

## How it showed
A role that could read 9 rows read and deleted any, through a drafted partition. A right that another role had passed on outlived that role's `REVOKE`. A column's `REVOKE` that spanned cutover had no effect.

## Cause
Partitions kept their default privileges. Every right was granted again by the owner. `REVOKE` locks no table.

## Fix
A plan's partitions lose their default privileges, and each swap revokes what passes their table's rights or policies. A passed-on right is granted under its grantor's role, and `plan` and `cutover` refuse one where we cannot take that role.
The swap writes the catalog rows that a `REVOKE` writes, and then compares the rights.

## Test
The four cases of `SwappedRightsTest` failed without the fix.

## Cost
One more `ALTER TABLE` for each table under the lock. A database with such a grantor needs a `GRANT` before `start`.

## What is left
If such a role first passes a right on in the window, a rollback grants it as the owner, and only the owner can then revoke it. PostgreSQL lets nobody grant in the name of a role that they cannot take.
The other choices were to bar the rollback, or to take a right from a running application.

## What failed on the way
The first version took default privileges from every plan's partitions, and `LadderTest` could no longer write a split's. A table with a name of its own now keeps them, unless it has row security.
