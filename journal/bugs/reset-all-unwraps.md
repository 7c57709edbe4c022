# RESET ALL removed what a move had noted of a wrapped transaction
Status: partly fixed. Row: none. Checks: `wrapper-reset-all-unwraps` `wrapper-reset-all-after-rollback-to`

## Who found it
The tester of the clients (a model), at 8ff4ad2c.

## How it showed
After cutover, a write that followed `RESET ALL` in its transaction got `SB421` on the authority. A transaction that ended with it, and was rejected, was called undone though its row in another table stayed.

## Cause
The store notes in local settings that a transaction is wrapped, and what it has written. `RESET ALL` clears those too.

## Fix
The begin statement lists those settings in one more. The wrapper reads them before SQL that has `RESET ALL`, and puts them back after it. Where it cannot, because a function resets them or one text both
writes and resets, the store finds writes that its settings do not know, and refuses the transaction with `0A000` before the commit.

## Test
`PooledSessionsTest.resetAllSparesWhatTheStoreHasNotedOfTheTransaction` and `WholeTransactionTest.aTransactionThatHasForgottenItsWritesIsRefusedBeforeItCommits`. Both failed before the fix.

## Cost
Two more round trips for each `RESET ALL`, and one more setting for each wrapped transaction in a move.

## What is left
The fix's tester (a model) found that after an error the one text `ROLLBACK TO a; RESET ALL` now gets `25P02`, since the settings are read first. That refusal does less harm than the bug, so the fix stays.

## Since [the wrapper became thin](../thin-wrapper.md)
Nothing rewrites `RESET ALL` any more, so the one text `ROLLBACK TO a; RESET ALL` works. It is one of the forms of `TransactionFormsIT`.
