# A function that only read ended its session at a handoff
Status: fixed

## Who found it
An independent tester (a model). Its `EXECUTE` began with a bracket or with `E'\n`, or ran another function's result. A column named `execute` did the same.

## Cause
It came with [an earlier fix](session-went-on-as-another-tenant.md). A function counted as running any SQL that it is given if it had that word anywhere, and none of its own strings began with a command.

## Fix
The word counts only where PL/pgSQL takes it, or before a bracket. Leading brackets are skipped, and the common escapes are decoded.
For `EXECUTE f(...)`, the strings of `f` count. To count those of every callee would excuse a function that logs what it is given and then runs it.
So a session still ends if that result first goes through a variable.

## Test
`SameSessionTest.afterDynamicSql`.
