# Behind a pooler, an index that outlasted the role's time limit was never built
Status: fixed where the agents can use the `direct` address.

## Who found it
A developer (a model), by reading.

## How it showed
Each try was cancelled.

## Cause
[A pooler lends no session](steps-that-never-end.md) in which the limit could be lifted.

## Fix
The builder logs in at the address that the URL already gives for the SQL port. If it cannot, it goes through the pooler as before.

## Test
`ManagedServerTest.anIndexIsBuiltPastThePoolerWithNoTimeLimitOrElseThroughIt`.

## Cost
One connection past the pooler during a build, or up to 3 s for a login that gets no answer.

## What failed on the way
Nothing.
