# An unrelated table's key capped a group's sequence
Status: fixed. Checks: `group-unrelated-key-caps-sequence`

## Who found it
An independent tester (a model). Beside `countries (id smallint)`, `start` gave the `bigserial` of `accounts` a `MAXVALUE` of 23,191, and inserts failed before any cutover.

## Cause
A group's mapping names its first table as the root, to fill a field. `Holder.amongKeys` believed that, and took every other table's key for a reference to it.
The same mistake refused a move for an unrelated table's partitions, and looked for free sequences only in the first table's schema.

## Fix
In a group only foreign keys refer to a sequence's values, and every table's schema is searched.

A design of 0.5 stays in the log, so the stores are mended instead (`LowBlocks`). When an agent takes a link up, it looks for sequences with under 100 million values left whose columns hold more than the design says.
It moves the new store's copy up, and then raises the old one's cap. Rewriting the design as it is read was weighed: the new store has no foreign keys from which to reach the same limit.

At first it asked only how much the columns hold. An independent tester (a model) upgraded a move whose table had range partitions, and its inserts then failed (`ops-upgrade-raises-ids-past-rules`).
It now tries the value on partitions, checks and domains as `plan` does, and leaves the block where it is if one rejects it (`butNotPastWhatACheckTakes`).

## Cost
A mended move's ids jump at cutover. A detached one is mended only once it is attached again or removed.

## Test
`BlockFitTest.aGroupsTablesBoundOnlyTheSequencesThatTheyReferTo` and `aBlockThatIsNeedlesslyLowIsRaised`.
