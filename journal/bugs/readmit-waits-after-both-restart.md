# After both stores restarted, a readmit waited for an operator
Status: open. Row: H11. Checks: `admitted-readmit-waits-for-ever`, which passes by luck, and `links-readmit-waits-after-power-cut`

## Who found it
docs/moves.md admitted it, and the model has it as `stuck-in-doubt`.

## How it showed
A write that the old store will reject commits in the new one, and both servers crash before it is judged. The readmit waits with `cannot take back record`, and the link
is closed until the cause is mended or the move is detached with the statement. Nothing is lost. The first check holds the write behind a lock, and such a write is now
undone after half a second, before the crash. The second stops the old server instead. It failed in its one run, and its control passed.

## Cause
An entry in the new store's outbox shows that a write was never acknowledged only if that store has not restarted. Its clearing does not wait for the disk, and a
standby or a backup may lack it too.

## Fix
None.

## Test
The second check.

## Cost
None.

## What failed on the way
Nothing was built. Two designs were weighed:

- Make the clearing durable, and trust the entry after a restart. Each write after cutover then waits for a third flush. Worse, if both stores fail over to standbys that
  lag, the new one can have an acknowledged write and not its clearing, and the old one can reject it for a parent row that it has lost. The write would be undone,
  where today the link waits and keeps it.
- Open the link and hold only that record. Routed reads could be made to wait for it, but SQL through the wrapper would read a write that may yet be undone.

A second look (a model's) found no small fix, for this reason. Take two histories. In one the write breaks a key and is never acknowledged. In the other it is valid and acknowledged, and then the old
store loses it together with its parent row, and the new store loses the clearing. Both end with the same rows, versions and outbox in both stores, and with two new runs, and the second is within P1,
since one store still has the write. So whatever undoes the first loses the second. Only a third witness of acknowledgements could tell them apart, and controllers are never on the data path. What remains is
to hold the one record, which needs a fence for single records in the reads of wrapped SQL and in lists.
