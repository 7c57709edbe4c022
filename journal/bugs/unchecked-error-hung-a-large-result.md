# Beside another dataset's move, a large result hung after a failed `LOCK`
Status: fixed

## How it showed
A tester, which is a model, met it with a differential fuzzer. In a block `LOCK ... NOWAIT` failed, and `ROLLBACK TO s; SELECT` of 400 kB then never got a byte.

## Cause
The request's end looked for an unchecked error before the server had answered, if no earlier check had waited for it. The error went out unchecked, and its mark stayed.
The next request's rows waited for that check, which waited for the end of those rows.

## Fix
It looks once the server is quiet, in the wait that it made anyway.

That also mends the error of a block's first `DO` or `EXPLAIN`, which the same tester saw come from a stale copy. And a `COPY` of no rows now waits, as a `SELECT` of none does.

Notices still wait for nothing. Holding them has not been tried: a migration that raises one while it locks a table would then wait for the other store with that lock held.

## Tests
`OtherCopiesTest.theErrorOfAStatementThatTouchesNoRowsLeavesNothingToCheck` and `SettlingTest.anEmptyCopyTellsAsMuchAsARow`. `SettlingTest.soDoesANotice` is expected to fail.
