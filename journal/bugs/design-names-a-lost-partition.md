# A move's design went on naming a partition that had gone
Status: fixed. Checks: `operator-dropped-partition-stops-contract` `operator-detached-partition-bars-start`

## Who found it
An independent tester (a model), of the operator's tools.

## How it showed
A partition was dropped, detached or renamed in both stores, and amended. There was no fault.
- If it had been clustered, contract failed past the point of no return: `relation "public.t0" does not exist`.
- After `rollback --detach`, `start` emptied the new store and failed with `relation "t0" already exists`, on the archived table, or on the one that the last `start` had left.
- After a rename of a partition with an index of its own, that `start` stopped half-way, and writes got 503.

## Cause
The design is written once, and its statements run much later: to make the new store again, to build indexes, to add late rules, and at contract. Amendments are replayed on top, and could not make an index.

## Fix
- A store that is made afresh drops the lost partitions in the same transaction (`LostPartitions`). A table of such a name is in another schema meanwhile, which also frees its indexes' names.
- The design's indexes and late rules are skipped where their table has gone, and so are its settings and comments at the move's end.
- A partition that an amendment makes gets its own indexes, checks and unique rules at once. `amend` used to refuse those.

## Test
`LostPartitionsTest`. Without the fix the dropped partition's contract failed, as did a new start after a drop or a detach. The one after a rename failed until indexes were made too. The case of a new partition's own indexes came with the fix. The check passes in its three forms.

## Cost
An archived table is locked while the new store's tables are made, and our role must own it. Each setting and comment at a move's end has a subtransaction. Not measured.

## What failed on the way
Giving the lost partition another name in the design's text was rejected: its indexes keep theirs.

Not mended, and not run: an archived table that still uses the move's sequence or type keeps those from being made again. The tester also saw `start` fail once for a role that had been dropped or renamed since the design.
