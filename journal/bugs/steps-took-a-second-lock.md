# A move's start and end were defeated by short, ordinary transactions
Status: fixed. Checks: `core-contract-starved-by-plain-traffic` `core-contract-hides-its-blocker` `links-steps-starved-by-nextval`

## Who found it
An independent tester (a model) found the end's. The start's came from looking for the same mistake in the other steps.

## How it showed
- Under eight sessions that read a row and then updated it, contract and `rollback --all` had not ended after 40 s. A reader that held them up was not named, and a lone writer was stalled for up to 2.5 s at a time.
- Under eight that called `nextval` and inserted 5 ms later, as Hibernate does, `start` had changed nothing after 60 s, and 119 transactions took over 0.2 s.

## Cause
Each step locked the tables against writers, and then needed a further lock: one against readers to drop a trigger, or a sequence's to cap it. By then some transaction
always had that one and was waiting to write.

## Fix
A move's end locks out readers from the first. So does its start if a constraint trigger has to be made anew. Both take the sequences before the tables in every other pair of tries, as a table's
replacement does, and name those who hold them.

To look for more, eleven test classes were run with each step that locks only writers listing its exclusive locks before it committed. Adoption, a split's start and arming, a move's start and an index's changes had
none on the application's tables, in over 200 steps. One refit of 44 had one, which was not traced.

## Test
`BusyStepsTest`, whose three cases failed without the fix.

## Cost
None that is known: the end always waited for readers. Taking a sequence's lock drops the values that sessions have cached.

## What failed on the way
With no pause between `nextval` and the insert, `start` got through in 5 s, so the first script showed nothing. Whether any of this explains the stalls on a busy machine is not known.

Each sequence at first had a wait of its own. With eight of them, a tester's inserts became a deadlock's victims (`links-sequence-locks-make-deadlock-victims`). They now share one; without that, `DeadlockVictimTest.aTransactionHoldsALaterSequenceAndWaitsForAnEarlierOne` fails.
Only that script shows it: the project has no test of its own.
