# Beside another dataset's move, a large result hung after a failed `LOCK`
Status: fixed

## How it showed
A tester, which is a model, met it with a differential fuzzer. In a block `LOCK ... NOWAIT` failed, and `ROLLBACK TO s; SELECT` of 400 kB then never got a byte.

## Cause
The request's end looked for an unchecked error before the server had answered, if no earlier check had waited for it. The error went out unchecked, and its mark stayed.
The next request's rows waited for that check, which waited for the end of those rows.

## Fix
It looks once the server is quiet, in the wait that it made anyway.

## Test
`OtherCopiesTest.theErrorOfAStatementThatTouchesNoRowsLeavesNothingToCheck`
