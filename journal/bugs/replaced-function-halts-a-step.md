# A call that met the replacing of our functions made a rollback report a halt
Status: fixed. Row: H9. Checks: none

## Who found it
`NewPartitionIT.aRollbackTakesAlongTheRowsThatCameToTheNewStore`, once, on a busy machine.

## How it showed
An amendment replaced the functions during a rollback. Each agent's courier got "cache lookup failed for type", and `rollback` exited 3 with `step_failed`, though nothing needed an operator.

## Cause
Such a session is dropped, and the next call works, but the error counted as a failure of the step. The server logged it only once for each agent. From reading, the tries that had given way just before made up the three that count.

## Fix
It is now an error of the kind that a call gets while the functions are being replaced, which is tried again and halts nothing. The scenario's race was not reproduced.

## Test
`ServerTest.aStatementPreparedWhileItsFunctionWasReplacedFailsOnlyOnce`, whose new assertion failed before.

## Cost
A catalog so damaged that every session gets this error shows as a step that waits, and not as one that has failed.

## What failed on the way
It first had the code `shard_not_ready`. A checker of the change (a model) saw that a client's call, which had been tried again at once, would then get 503.
The test's assertion was seen to fail in its first form, on the error's kind.
