# A procedure that had committed was told that it had no effect
Status: fixed. Row: L4. Check: `wire-procedure-half-done-says-no-effect`

## Who found it
An independent tester (a model).

## How it showed
A cutover met a `CALL` that commits after each row. The call got `SB421` with 18 of 150 rows done, and a retry would have done those twice.

## Cause
Each place that made an error chose its code with no regard to how far the transaction had come. By reading, a router that stopped between a commit and its settling gave `57P01` for the same reason; the test confirmed it.

## Fix
`Transaction.inViewOfCommits` turns each code that promises no effect into `08007` once anything may have been committed. Every end of a session passes through it, and so does a request to retry a statement that ran in no block.

## Test
`NoEffectTest.aProcedureThatHasCommittedIsNotToldToRunAgain` and `aRouterThatStopsAfterACommitCallsItsOutcomeUnknown`.

## Cost
A procedure's own serialization failure is `08007` too, where PostgreSQL says `40001`. The call is still interrupted by a handoff, which stays a known issue.

## What else was weighed
Renaming every such code of a statement outside a block was dropped: `CREATE INDEX CONCURRENTLY` gives `54000` for a row that is too long, and its user needs that code.
