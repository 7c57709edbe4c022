# A step kept its locks while it waited for an absent standby
Status: fixed, unless the standby goes during the step.

## Who found it
An independent reviewer (a model), whose test hung.

## How it showed
A session of ours sat in `ALTER TABLE`, with a `SELECT` behind it.

## Cause
A commit keeps its locks until a synchronous standby has it.

## Fix
Where a server names such standbys, a step first makes a commit that holds no lock.

## Test
`CancelledCommitTest.aStepWaitsForAnAbsentStandbyBeforeItLocksAnyTable`.

## Cost
One more query for each try of a step, and with standbys a commit.

## What failed on the way
Committing the step locally was rejected on paper: a failover could take back a fence that others had acted on.
