# A dropped foreign key went on deleting rows
Status: fixed. Rows: L5, L9. Checks: `swap-dropped-key-still-cascades`, `swap-second-migration-bars-rollback`

## Who found it
An independent tester (a model) of tables that keep their names.

## How it showed
After `PARTITION BY` was cut over, the table's cascading key was dropped. Deleting a user still deleted its events, in both tables. And a partitioned table that referred to a swapped one barred every rollback.

## Cause
Before 18 a partitioned table takes no `NOT VALID` key. So the draft gave the twin a copy of each key, whose cascade was mirrored back, and a swap refused any other such key.

## Fix
[Keys go with the name](../keys-go-with-the-name.md), by way of the partitions. Where a plan gives the twin another key, the waiting table's actions are no longer mirrored, and `amend` carries the drop.

## Test
`SwappedKeysTest`. Without the fix three cases fail for these causes. The two whose plan declares the key fail there only because the draft declared it too.

## Cost
Each swap to a partitioned table now validates its keys again, with no lock on writers. Not measured.

## What is left
Until that validation ends, the table itself has no key of that name, and a partition that is made then has none.
A plan that declares a key in `create` has a second one until cutover. If the named table loses its own, a delete that the other would cascade is a misfit until `amend`.
