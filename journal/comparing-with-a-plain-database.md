# Comparing a migration with a plain database

## The problem
Testers found most wrong answers by running the same SQL on a plain server, and no test of ours did so through a whole migration.

## The design
`TwinIT` has one session, so that a plain server decides every reply. It therefore finds no race between sessions. Rows are sorted before they are compared.
A dataset's move draws no sequence, since those jump.

[The manual](../docs/sql-port.md#where-a-migration-differs-from-a-plain-database) lists the differences that it allows. The fourth came from seed 104: an earlier snapshot cannot see a swap's new fence, so the write is refused.

## The runs
Each seed ran once. One takes 20 to 35 s, and three fleets on six shared cores gave one every 11 to 18 s.

| Seeds | PostgreSQL | Passed | What failed |
|---|---|---|---|
| 0 to 29 | 15 | 20 | [`amend` after cutover](bugs/partitioned-key-taken-for-new.md), [a view as a writer](bugs/moving-view-named-as-writer.md), [a key left `NOT VALID`](bugs/dataset-key-stays-not-valid.md), [a void verdict](bugs/amend-leaves-void-verdict.md), [a deferred rule](bugs/swap-refuses-deferred-unique-rule.md) |
| 100 to 135 | 15 | 20 | Three of those, [a partitioned index](bugs/amend-refuses-partitioned-index.md), and seed 104 |
| 100 to 144, with those mended | 15 | 45 | |
| 1000 to 1152 | 15 | 148 | Four had [a `TRUNCATE` under a cutover](bugs/truncate-declines-cutover.md), after which [ids jumped](bugs/declined-cutover-jumps-ids.md). They pass now. Seed 1114 [still fails](bugs/rows-without-root-refused.md). |
| 1153 to 1200, with those mended | 15 | 48 | |
| 2000 to 2020 | 18 | 21 | |

## With a fix taken out

| The fix | Seeds that failed | How |
|---|---|---|
| The new store has the real foreign keys | 1002, 1005, 1008 and 1011, of those four | A statement passed where the plain one got `23503`. |
| A lone new shard keeps its sequences' `START` | The same four | An id was 536870921 for 1, or the last schema differed. |
| A rollback takes a `setval` along | 1005, of the same four | An id was 268435473 for 12. |
| `amend` knows a partitioned table's key | 6 and 21, of those two | `amend` was refused. |
| A `TRUNCATE` keeps the verdict | None: 1131 passed | The test does not ask whether a cutover was declined. |
| `count_up` does not call `nextval` | None: 1002 and 1005 passed | Not traced. |

## Not done
No 200 seeds have run on one commit.
