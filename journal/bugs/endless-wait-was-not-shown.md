# A step that kept waiting was not shown in `status`
Status: fixed. Found by reading, in a search for more of [this kind](failed-deposit-passed-for-progress.md).

## Cause
An agent told of only two kinds of "not ready", and of a lock only if it could name the holder. Any other was tried again for ever, in silence. And a record that the old store could not take back came with the advice
to run `rollback --all`, which is refused just then.

## Fix
Any wait shows as `no_progress`, with its reason, after 15 tries in a row, or 15 s behind a lock. A rejected record has advice of its own.

## Test
`TroubleTest.anyWaitThatDoesNotEndIsTold`, which failed without the fix. The lock's case has none, since it would take 15 s. There is no cost.

## What failed on the way
At first it showed as `held_up`, which comes before all else in a readmit. So "one of the stores has yet to take in an amendment" hid why that store could not. It now comes last.
