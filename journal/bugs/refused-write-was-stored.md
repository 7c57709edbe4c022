# The checker took a write that awaited its undoing for one that was kept
Status: fixed, in the checker; the run's own logs are gone. Row: new. Checks: none

## Who found it
`bin/torture --seed 9761 --rate 800`, at 5c507706, on 12 cores of a busy machine. It ran once: 234,674 operations, 69 faults, and this one violation.

## How it showed
"P1 key 2907: at 'warm-up, in leave' the tables held other content, after the first content." The key is of the service extraction, whose applications use wrapped SQL behind a service route.
Its only request was a PUT. That was sent 0.3 s before a 9% canary was rolled back, and got 503 after 3.0 s, which says that nothing was done.

In those seconds one agent was cut off. The new store logged "this server is not open as the authority for the record", then "a write that it may have read has been undone", then a lock timeout.

## Cause
The new store commits a write before the old one has judged it. One that waits over 0.5 s for a lock in the old store [is undone](locked-row-stopped-link.md), and only then gets 503 or `40001`.
Meanwhile no client can read it, but plain SQL on the new store can, which is how the checker reads, and to which no promise applies. The checker allowed that for a misfit's 422, and had never been told of this 503.

What is left of the run fits:
- Only a reading of the new store had the row. No reading of the old store had it, nor the last reading, nor any list that a client got.
- Each of torture's steps ends with a reading of the new store, so one came in the moments before the rollback, as did the PUT.
- The new store's log shows that a write was undone then. This load writes no misfit, so it was for a lock. A leave request's foreign key needs its employee's row, in a table that the run also splits and rewrites.

The times of that reading are lost, so this is an inference. The same message comes every time on an unchanged fleet: run `Extraction` at 30 writes a second, cut over, hold `LOCK employees IN EXCLUSIVE MODE`
in the old store for 2.3 s, read the new store meanwhile, and roll back. Four such rounds undid 41 writes and gave 41 violations.

The other ways to a 503 were read, and none was found that follows a commit which stands:

| Where | Says that nothing was done only |
|---|---|
| The service route | If no connection was made, or on a 421. A write whose reply is lost gets 504, and is not sent again. |
| The example applications | On `40001` or `08001`. They try nothing again. |
| The wrapper | Before it sends the commit, if the server refuses the commit, or on `stale_read` from the transaction's only link. Any other failure from then on is `08007` or `23000`. |
| The agent | If the transaction is in the new store's list of undone writes, which commits with the undoing. The old store has recorded its refusal before that, so a late courier cannot land the write. |

## Fix
A reading of a move's new store under load may show a write that got 503, if the request was still open at some time during the reading. That holds for no reading of the old store, of a new store that is suspended or has no slice cut over, or at rest,
for none that begins after the 503, and for no client's read.

## Test
`MoveCheckerTest.theNewStoreMayHoldAWriteUntilItIsUndoneAndRefused` and `LeaveCheckerTest.onlyANewStoreThatServesMayHoldARequestAndOnlyUntilIts503`. The four rounds above then undid 39 writes and gave no violation:
every refused write was gone from both stores by its 503.

## Cost
None in the product.

## What failed on the way
A reviewer (a model) who had not written the change agreed that the checker was wrong, and found the first replacement too loose: it also excused a new store that was only a mirror, before a cutover or after a rollback. It no longer does.

The same rounds on the record API still give violations, because a router sends an undone write again and the undoing has used up two versions. The checker stays that strict, since
one of those is a real fault: [a conditional write can then get 412](undone-write-fails-own-condition.md).
