# Controlling indexes
Nothing here was a question of speed, so the options were weighed on paper, and the choices checked by the seeded simulation and on a local fleet.

## One engine
**Problem.** A rebuild needs the gates, window, approval, phases and figures of a table migration, and those were written against a dataset's own
migration.

| Option | Verdict |
|---|---|
| Copy the gates for indexes | Rejected: two lists of safety rules would drift apart. |
| Make an index a dataset with one slice | Rejected: an index has no fences or readmits of its own, and outlives its migrations. |
| Write the gates over a `Subject`, which is either kind | Chosen. `Gates`, `Ladder` and `Work` exist once, and the tables' tests passed unchanged. |

The two kinds share an epoch counter. Contract used to need every router to confirm the counter itself. With an index beside it, a switch of searches
would have closed the tables' gate again, so each kind now asks for the epoch of its own latest intent. With no index that is the same number.

## Ordering reports after a restore
**Problem.** A report about an index is numbered by its shard, and names no boot. A restore takes the number back, so the log would refuse every new
report as late, and keep a verdict that the shard no longer has.

| Option | Verdict |
|---|---|
| Believe a lower number once the dataset's shard shows a new boot | Rejected: a controller repeats each look for 2 s, so one from the earlier run can arrive afterwards, and pin the old facts for as long as the backup was old. |
| Add the boot to the report | It would work, at the price of a second copy of the rules that order boots. |
| Give the index's orders the readmit's epoch, and count only reports under the latest orders | Chosen. A look under those orders began after the restart. Every shard applies unchanged orders once more. |

## Ending without the store
**Problem.** Two rules collide after a cutover, when the whole cluster is dead. A layout must stay written until searches are reported off it, which needs
the cluster; and `rollback --all --detach` must end without the cluster.

The first sketch gave a rebuild the stages of a move (detached, discarding, contracting), and could keep only one of the two rules. So a layout on its
way out belongs to the index, with three steps of its own, and a migration only says whether it waits for them. The migration can end while the layout is
still written, and the switch and the drop follow if the cluster returns. Contract, detach, removal and release all use that one path.

## An index named like its dataset
`release employees` could mean the index first and the dataset next, but then repeating the command would release the dataset. Where both exist the plain
form means the dataset, is refused, and names `release --index`.

## Ties in `compare`
On a local fleet, all ten top hits for a common name had one score, and the first version counted any other choice of ten as a difference. Among hits of equal
score the order is that of writing, and a parallel copy changes it. Sorting by `_id` would need its field data in the cluster's heap, and would not be the
user's query. So ties share a rank, and a difference among those that tie for the last rank has a verdict of its own.
