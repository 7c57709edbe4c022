# A replaced new store sorted otherwise, and verification passed a missing row
Status: fixed. Checks: `operator-replaced-store-sorts-otherwise`

## Who found it
An independent tester (a model), of the operator's tools.

## How it showed
A move with text keys was detached, and `start` attached an empty database of another collation. With a row then deleted there, `verify` and `cutover`
passed, and the record got 404. In one run the copy also overwrote an acknowledged write.

## Cause
Only `plan` and the first `start` compared the databases. Each store reads a chunk's bounds in its own order.

## Fix
`Surroundings` holds the comparison that `plan` makes: encoding, collation, time zone and settings. The design now records which keys sort by the default
collation and which settings are read. `NewStoreCheck` repeats the comparison against the old store as it is now, at two points:

- `start` of a detached move asks an agent first, and is refused with nothing changed. A new store that does not answer is let through, as before.
- A link asks before it gives a new shard its tables, which covers a store that comes back empty. It compares its own two shards, and asks the other old
  ones only if those differ, so a wide move does not ask every shard for every link.

A design of an earlier release is held to the encoding and the record key's collation alone.

## Test
`ReplacedStoreTest`; the test of the link's check failed without the fix. `DetachesTest.startAttachesNoStoreThatAnAgentFindsUnfit`.

## Cost
An unfit store that comes back empty keeps its links closed until it is mended or detached. Each install makes a few more queries; not measured.

## What failed on the way
At first the refusal never said "collation", the word that the check looks for; its advice now does.

A dump of the new store that is restored, with our schemas, into a database of another collation is not installed, and so was at first not checked. A check at each readmit would
hold up the readmit that a rollback needs, after an upgrade of the collation library. Only the copy and verification cut the keys into chunks, so each of their passes now begins by
comparing how the link's two shards sort (`NewStoreCheck.ofOrder`). Such a store serves, and its verdict from before the dump stands, but it gets no other.
`ReplacedStoreTest.aDumpInADatabaseThatSortsOtherwiseServesAndIsNotVerified` failed without that.
