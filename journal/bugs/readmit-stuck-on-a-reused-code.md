# A restored old store never took back a value that had cascaded and was used again
Status: fixed. Found by an independent tester (a model), in `core-readmit-stuck-on-reused-code`.

## How it showed
A team's code went from `a` to `b`, which cascaded to its people. A new team took `a`, and one of them joined it. A backup from before that stayed closed.

## Cause
That person's record was the same in both stores, so it was not among those being stored. The cascade reached it, and a landing may change no other record.

## Fix
As its last try, a landing takes in the records that an action reaches, as they are, and stores all a second time (`store_mending`). They are read back. It does so only where no trigger of that store alone would fire.
A new store that has its keys always lands in this way.

## Test
`LateKeysTest.aValueThatCascadedAndWasUsedAgainIsTakenBack`, which timed out without the fix.

## Cost
In a canary, each landing reads its records once more. Not measured. A cascade to many other records is tried again for each batch of them.
