# Contract's gate missed a nightly writer of the old layout, and a trigger that needs a table which goes
Status: partly fixed. Row: admitted entry 30. Checks: none

## Who found it
The project's own documents admitted it. Both cases were reproduced on PostgreSQL by the tests below.

## How it showed
With `reversible_for: 48h`, a write of the old layout from 20 hours before gave no blocker. Nor did a trigger on another table that reads a table which contract drops, though every write of its table fails afterwards.

## Cause
The gate remembered a writer for an hour at most. PostgreSQL records no dependency for a function's body, so neither the gate nor the `DROP` saw the trigger.

## Fix
A writer is remembered for the whole window. The gate finds each function that has a table that goes after `FROM`, `JOIN`, `UPDATE` or `INTO` of a write, and those that call it at any depth
(`UnrecordedUses`). It gives `dependents` if an enabled trigger, a default, a check, a policy or a view that stays runs one of them. That holds for a move's old store too.

## Test
`ContractGateTest`, whose first three cases fail without the fix.

## Cost
Two new refusals of contract. One stray write of the old layout starts the whole window again. Each look after cutover has two more queries of the catalog, and a few for each such function, which was not measured.

## What is left
Nothing shows who only reads, or a job that has not run within the window. The server's counts of scans cannot tell the application's from the mirror's.
PostgreSQL has no trigger on a read. A policy could note one, but it would miss the owner and fail a dump, and samples of `pg_locks` miss short reads and take a backup for a user. No gate can see a job that has not run.
The gate reads a string that `EXECUTE` runs, with those of `format`'s arguments that are strings (`ContractGateTest.aTableThatATriggerNamesInAStringThatItRunsIsInUse`). It does not follow a computed name, a table after a comma, or a dropped column. A function that nothing in the catalog runs may be dead, so it does not block.

## What failed on the way
An independent tester (a model) found that a function with its own `search_path` barred contract for a namesake in another schema (`ddl-gate-mistakes-namesake-table`). That path now counts.

`plan`'s search takes every word for a possible table. That suits a warning, but no flag skips a gate, and a column or a variable with a table's name would have barred contract.

Going by a function's own search path let contract drop a table that a trigger needed, if that path had no spaces or named `$user` (`ddl-gate-misses-own-schema`, by a tester of fixes, a model).
The path now clears a name only if it finds another table first. `ContractGateTest.aFunctionsOwnSearchPathMayBeSpelledWithoutSpaces` failed before that.

A helper that a function called by its bare name, on that function's own search path, was not followed (`ddl-gate-misses-helper-on-own-path`, by a later tester of fixes, a model).
A bare name now also means a function on the caller's path, and, for a caller with no path, one that has no namesake on ours. Without that condition another tenant's helper barred contract (`ddl-gate-blames-other-tenants-helper`, by the fix's tester, a model). `ContractGateTest.aHelperIsFoundOnItsCallersSearchPath` failed before that.
By that tester's reading, a helper that inherits its caller's path, and names a table that is off ours, is still missed.
