# The port cut a procedure at its 1,000th commit, or refused its long argument
Status: fixed

## Who found it
An independent tester (a model). One call was left half done with `08007`. Another got `2D000` for an argument of 49 kB.

## Cause
The port kept a note for each commit, up to a bound. And it streamed a large `Bind`, so could not send it again outside a block.

## Fix
Notes that differ only in their transaction count once, since a settlement covers all earlier commits. The `Bind` of a `CALL` is kept whole, up to the limit of a query.

**Left open:** a `CALL` that commits still gets `2D000` behind another statement of its pipeline.

## Test
`OrdinaryWorkTest.aProcedureMayCommitAsOftenAsItLikes` and `andMayHaveALongArgument`.
