# A new shard drew ids that belong on another
Status: fixed for `modulo`, and refused for `hash` and `ranges`. Checks: `api-new-shard-draws-others-ids`

## Who found it
An independent tester (a model). Two `modulo` shards stepped by 10. After a move with the same placement, one new shard's inserts got `SB421` until contract, and afterwards landed where no read looks.

## Cause
The new shards' values lay one old increment apart, which keeps the remainders only by chance. Verification passed because it compares rows, and these had yet to be written.

## Fix
Under `modulo` the distance is the least one, from the old increment up, that leaves a remainder of 1. Any less would break a client that takes a whole increment at once, as Hibernate does.

No arithmetic sequence follows a hash. A block in each range would do for `ranges`, but the caps, the readmit and the skips all know one highest value for each sequence. That was not built.
So for those two rules `plan` refuses, if some old shard draws its own ids today, until the owner declares that inserts are sent by their id (`DrawnPlacement`).

With no migration, an insert through the port of another shard's row now gets `SB400`. That costs each such insert one small query, which was not timed.

**Left open:** direct SQL, an update of the key, a key with several spellings, and a migration within one database are not checked so.

## Test
`BlockFitTest.eachNewShardDrawsTheIdsThatBelongOnIt` and `whereNoBlockCanDoSoTheOwnerMustSayThatNoneIsNeeded`, and `SoleLayoutTest.thePortInsertsNoRowWhereItsKeyWouldNotFindIt`.
