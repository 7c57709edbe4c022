# Each commit above READ COMMITTED was compiled, and a cutover under load never ended
Status: fixed. No release had it.

## Who found it
An independent tester (a model), with no fault.

## How it showed
In a group of 11 tables, a transaction of one row took 644 ms at REPEATABLE READ and 33 ms at READ COMMITTED. A cutover had not ended after 180 s.

## Cause
[The check for rewritten tables](rewritten-table-looked-empty.md) got subqueries under an estimate of 1,000 partitions, which passed the thresholds of PostgreSQL's JIT.
`before_commit` lacked the `jit = off` that the port's other calls have.

## Fix
It has that too.

## Test
`GateTest.whatEachTransactionCallsIsNeverCompiled`.

## Cost
None known.
