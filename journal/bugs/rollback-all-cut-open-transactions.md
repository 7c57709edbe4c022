# `rollback --all` after cutover ended open transactions
Status: fixed

## Who found it
An independent tester (a model). A transaction that stayed open for 10 s got `08006`, with no fault.

## Cause
The step is a detach, which gave the close of the new store one try and ignored its failure. It did not tell a dead store from a busy one.

## Fix
A close that gives way to named transactions has the step wait for them, as a handoff does. A store that fails or is silent for 2 s is still left, and `--detach` still waits for nothing.

## Test
`LongTransactionTest.whichWaitsForTheNewStoresTransactionsToo`.
