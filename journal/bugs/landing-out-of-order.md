# A delete landed ahead of an earlier write, and its cascade took rows that the write had saved
Status: fixed. Row: new. Checks: `core-landing-out-of-order-cascades` `move-cascading-deletes-stall-link`

## Who found it
An independent tester (a model) of the core.

## How it showed
After a move's cutover, one client gave a task another parent while a second deleted the former parent in a batch. Both got 200, the task was in both stores, and `verify` passed. In 92 of 400 pairs the task's comments, in a table that stays, were gone.

## Cause
Both writes shared a parcel. `put` goes through the steps of transactions first, and a lone write has none, so the old store saw the delete first. Its cascade was let through to the task, because that was among the parcel's records, and the task was then stored again, so the reading back agreed. It came with the fix that lands transactions step by step.

## Fix
The order of commits is not known, so nothing rests on it. A step may reach only the records of its own transaction. And where deletes cascade between records, a landing of several units is given up if it has set off a delete action in another table, and has stored a row again. In both cases the halving that was there lands each unit by itself, and tries the refused ones again after the rest.

## Test
`WholeTransactionTest.aDeleteThatSharesAParcelWithAnEarlierWriteTakesNothingThatTheWriteSaved` failed without it.

## Cost
Such a parcel lands a unit at a time, after some tries that are thrown away. Not measured. A chain of three such writes in one parcel may have one refused, and undone.

## What failed on the way
The first form took a transaction's records from its steps, which lack those that a foreign key's action wrote. `LandingEffectsTest` caught that, and they now travel with the steps.

The second gave up any landing of several units with such an action. A tester of the fix had 64 clients delete records whose cascade scans 1.5 million rows, and the link served
nothing for over 100 s. `deletesThatCascadeOnlyIntoATableThatStaysLandTogether` counts the tries; only the check was seen to fail.
