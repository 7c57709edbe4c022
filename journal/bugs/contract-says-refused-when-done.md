# `contract` exited 3, and then dropped the old tables
Status: fixed. Row: A9. Check: `contract-says-refused-when-done`

## Who found it
An independent tester (a model).

## How it showed
With one writer open on the port, a move's `contract` exited 3 with `verdict_void`, and dropped the old table when the writer ended. While it waited it advised a rollback.

## Cause
Contract turns row security on for the old tables, which voids the verdict. `status` took any fault for the end of the work, though no link asks for a verdict again. And 3 stood both for a refusal and for a committed step that had stopped.

## Fix
A contracting move has no faults in `status`, and no advice to roll back. A committed step that has not ended exits with 5 and says that it is committed. So does any error while it is watched, and any but a gate's answer after a try that may have got through. A wait for a verdict still exits 3 or 4 at a blocker: nothing changes hands after it.

## Test
`StatusesTest.aMovesContractStaysBusyThoughItVoidsItsOwnVerdict`, and `WaitingTest`, whose rows for such steps now expect 5.

## Cost
Scripts that took 3 for a stalled step must take 5.

## What failed on the way
A sixth code would tell "committed" from "may be". But a script does the same after both, and existing ones already read `status` after a 5.
