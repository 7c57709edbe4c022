# Comparing a migration with a plain database

## The problem
Testers found most wrong answers by running the same SQL on a plain server, and no test of ours did so through a whole migration.

## The design
`TwinIT` has one session, so that a plain server decides every reply. It therefore finds no race between sessions. Rows are sorted before they are compared.
A dataset's move draws no sequence, since those jump.

## The runs
Thirty seeds have run, once each, on PostgreSQL 15, before any of the fixes below. Twenty passed. No reply and no row differed, but eight of the others stopped early.

| Seeds | What failed | Now |
|---|---|---|
| 6, 21, 24 | `amend` was refused after cutover. | [Fixed](bugs/partitioned-key-taken-for-new.md) |
| 3, 9, 12 | With `group: all`, `start` names a view with an `INSTEAD OF` trigger as a writer that stays. | Open. `direct_writers.sql` takes only tables for moving. |
| 13, 19 | A key between a dataset's records is `NOT VALID` after contract. | Open. Only a group's design lists its keys for validation (`Finishing`). |
| 18 | `amend` had nothing to amend, and exited 3. A `TRUNCATE` had voided the verdict. | Open |
| 23 | A swap is refused for a unique rule that is `INITIALLY DEFERRED`. | The refusal is meant, and the test still draws it. |

## Not done
No seed has run on PostgreSQL 18, and nobody has shown that the test fails when an earlier fix is taken out.
