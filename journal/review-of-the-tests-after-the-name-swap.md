# Are the checks as strict after the name swap as before it?

**Problem.** Tables now swap their names at cutover, rows are mirrored alone, and a move copies plain rows. Each changed existing tests, and a check of something else could
have gone with them unseen.

**Method.** We read each line that left a test, a checker, the torture, `spec/`, the mutants or `known-bugs/` between `01d8398d` and `d7ed37c0`, and the new tests for races.
No line left a model or its rows. The checker only gained other kinds of key. Each mutant's text still occurs exactly once in its file; we ran only the one that is named here.

## Tightened again

| What had gone | Now |
|---|---|
| A migration that an earlier release began still swaps at contract. Its wait for an older snapshot had moved to cutover with the test. | `OlderSnapshotsTest` has both. |
| So had its refusal while the new table lacks an index. | `ReplacementTest.orBlocksContractWhereThatSwapsTheNames` |
| A changed default was set by the test, and is now left to `amend`, with no look at the result. | `ReplacementTest` reads it. |
| `GateTest` took either of two errors for a turned gate. | Each step expects its own: a move's start renames the schema, and the others the latch. |
| The mutant `tombstones` moved to the plain copy, and left the copy of mapped records with none. | `tombstones-records`. `MoveTest` fails with it. |

## Less strict, and left so

| Check | Why |
|---|---|
| `HibernateIT` allows three times as many `0A000`. | The type now changes at three swaps and not at one. That is a real cost of the design. |
| `Database.schema` drops the numbers of foreign keys' triggers, so two of a kind count as one. | A swap makes the keys anew. The test of `rollback --all` now compares a dump too. |
| `OneRowMirrorTest` and `WholeStatementTest` make three refused writes after a rollback, not after cutover. | Only then has the old table the name. Those cases no longer write it under its waiting name. |
| `MigrationTest` looks for "reshape" and "wait" in a refused `ALTER`. | The view that refuses it has another name. |
| `SearchConsoleIT` no longer sees a canary refused. | The field is gone. `RebuildsTest` has the refusal. |
| Every fifth seed of the torture retypes, and then moves no group. | Groups get 40% of the seeds, not 50%, and such a seed no longer repeats an earlier run. `TortureIT`'s seed is not among them. |
| `user-adopted-drop-type` has its enum in a key. | That case is still open. The other is `AdoptedEnumsTest`. |

The two checks that left `known-bugs/` have heirs in `MovedRowsTest` and `ControllersIT`.

## Races

`GateTest` compared all schemas across a handoff while an agent ran, which may make a temporary one or drop a spent one. It now leaves those out.
`PlainRowsTest` copied a chunk while the agent could still be landing the same rows. We saw neither fail.
We also guessed that an automatic `ANALYZE` could change the rows that `OneRowMirrorTest` counts. It passes with one.

## A wrong answer

Reading the code beside the tests showed that the port [ran a committed read a second time](bugs/read-beside-a-dead-new-store.md#fix).
