# A procedure that had committed was told that it had no effect
Status: fixed. Row: L4. Check: `wire-procedure-half-done-says-no-effect`

## Who found it
An independent tester (a model).

## How it showed
A cutover met a `CALL` that commits after each row. The call got `SB421` with 18 of 150 rows done, and a retry would have done those twice.

## Cause
The server's error was passed on with no regard to how far the statement had come. Only three of the ways in which a session ends asked that.

## Fix
`Transaction.inViewOfCommits` turns the error into `08007` once anything may have been committed. Every end of a session passes through it, and so does a request to retry a statement that ran in no block.

## Test
`NoEffectTest.aProcedureThatHasCommittedIsNotToldToRunAgain`, seen to fail before.

## Cost
A procedure's own serialization failure is `08007` too, where PostgreSQL says `40001`. The call is still interrupted by a handoff, which stays a known issue.

## What else was weighed
A wrong guess: that a router which stops between a commit and its settling said `57P01` too. `aRouterThatStopsAfterACommitCallsItsOutcomeUnknown` passed without the fix, since that path had its own copy of the rule. The copy is gone.

Renaming every such code of a statement outside a block was dropped: `CREATE INDEX CONCURRENTLY` gives `54000` for a row that is too long, and its user needs that code.
