# An unrelated table's key capped a group's sequence
Status: fixed. Checks: `group-unrelated-key-caps-sequence`

## Who found it
An independent tester (a model). Beside `countries (id smallint)`, `start` gave the `bigserial` of `accounts` a `MAXVALUE` of 23,191, and inserts failed before any cutover.

## Cause
A group's mapping names its first table as the root, to fill a field. `Holder.amongKeys` believed that, and took every other table's key for a reference to it.
The same mistake refused a move for an unrelated table's partitions, and looked for free sequences only in the first table's schema.

## Fix
In a group only foreign keys refer to a sequence's values, and every table's schema is searched.

## Test
`BlockFitTest.aGroupsTablesBoundOnlyTheSequencesThatTheyReferTo`.
