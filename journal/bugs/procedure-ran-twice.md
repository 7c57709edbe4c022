# A procedure that commits ran twice up to its first commit
Status: fixed

## How it showed
A `CALL` that drew an id and committed stored 2, where a server stores 1. So did a procedure that failed at a `VACUUM`, and a query that set its own isolation level.

## Cause
Any `2D000` or `25001` was taken to mean "run this outside a block", whoever had raised it and whatever had run before.

## Fix
[A procedure is placed by its text, beforehand](../running-it-once.md#procedures). Only a statement that the server refuses at its top level, before any of it runs, is still sent again.

## Test
`ProceduresTest.itDrawsAsOftenAsOnAServer` failed without the fix.
