# Restored controllers forgot an `amend`, and contract erased its field
Status: fixed. Row: L13. Checks: `operator-restore-forgets-amend`

## Who found it
An independent tester (a model), of the operator's tools.

## How it showed
A backup from `start` was restored after an `amend` had added `iban`. Every gate passed, and contract dropped the old table. The record
then read without the field, and a PATCH of its name erased the value.

## Cause
A recovery tells what it has missed by epochs, and `amend` takes none. The shard kept the amended functions, so verification
passed, until contract made new ones from the controllers' layout.

## Fix
The functions' stamp has the amendment's number. If that is ahead of the orders:

- The shard or link reports the fault `log_behind`, which refuses cutover, approve, contract and another `amend`. Traffic and rollback go on.
- Contract's own step refuses too, before it drops anything.
- Contract keeps the number, and a store that has contracted gives such controllers no facts. They would otherwise have finished the
  contract with their layout, and the next change of functions would have lost the field.

The manual now asks for a backup after each `amend`.

## Test
`LostAmendmentTest`, and `RecoveryTest.noAmendmentTakesTheNumberOfOneThatTheBackupLacks`. A move that has contracted has no test of its own.

## Cost
With no later backup, the way on is `rollback --all` and a new start.

## What failed on the way
The amendment cannot be taken from the store, which keeps its functions and not its plan. [Three gaps](restore-forgets-more-amendments.md) were found later.
