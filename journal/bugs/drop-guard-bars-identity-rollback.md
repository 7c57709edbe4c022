# A guard against DROP barred the rollback of a table with an identity
Status: fixed. Check: `brk-drop-guard-bars-identity-rollback`

## Who found it
An independent tester (a model), as a regression of [keeping an identity's sequence](identity-sequence-made-anew.md).

## How it showed
With an event trigger that refuses `DROP TABLE`, `rollback --all` exited 5, and the new table kept the name.

## Cause
The swap dropped the helper tables, sequences, domain, function and schema by which it hands the sequence over.

## Fix
They gather in one scrap schema, which goes as our other schemas do: dropped if that is allowed, and otherwise put aside.
`DROP DEFAULT` fires `sql_drop`, so it became `SET DEFAULT NULL`, which does not. The helper function is emptied first, since a dump's restore would run the renames in the checks' literals.

## What is left
`ddl-event-trigger-bars-rollback-all`: a trigger that refuses all DDL. The removal must replace our triggers, and a swap must rename, so no statement is left to use.
Only a superuser, or a role that was granted the setting, can pass event triggers, and Switchback's role is neither. So one mechanism does not do both.
Ending a split with the mirror switched off by a row, and the DDL left for later, was weighed and not built: every later step would have to know that state.

## Test
`ForbiddenDropTest.soIsOneWithAnIdentity`, under both kinds of guard, and through a dump.
