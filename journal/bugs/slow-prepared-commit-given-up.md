# A prepared commit whose landing took over a second could never commit
Status: fixed

## Who found it
An independent tester (a model). A serializable insert of 12,000 rows got `40001` at each try.

## Cause
The resolver took every prepared transaction of that age for an orphan, though its holder lived. A held one got time by its size.

## Fix
The resolver's second now counts from the holder's last sign of life, and the port gives one four times a second. A transaction also gets time for its size, as a held one does. Signs of life count for a minute at most.
So a holder that dies or is paused is resolved as soon as before. The cost is that a list waits behind a slow commit that lives, and gets 503 after 2 s, as it does behind a held one.

An agent gives such signs too, from a second thread. The landing stays on the first, so that a lost session cannot make it look as if it had no effect.

## What failed
The first fix left any holder with a session alone for 4 s. A list waits only 2 s, so a silent holder failed it, and that fix was undone.

## Test
`SealTest.aPreparedCommitAgesOnlyWhileItsHolderIsSilent` and `anAgentSpeaksWhileItWaitsForTheOldStore`.
