# Changing one column in six commands
## Problem
A first user who wanted Django's `auth_user.id` as `bigint` needed nine JVMs, a dataset file, a plan file with a statement for each referring
column, and a dozen commands. The aim was six commands through cutover, rollback and contract, and no file.

## Options
| For | Option | Outcome |
|---|---|---|
| The nodes | A mode with no controller, which keeps its state in the database | Not built. It would be a second implementation of every gate, with no way into a cluster. |
| | `up` with no PostgreSQL of its own | Still six JVMs at least. |
| | The same three nodes in one process, with a Raft group of one | Chosen. No node changed. It grows by `controllers backup` and `restore`. It held about 1.0 GB after five migrations. |
| The dataset | Every table that refers to the altered one | It would put triggers and record locks on tables that nothing changes. |
| | A group, whose records are rows | A group only moves. Teaching it to replace tables would end the record locks below, and is the better design if this is taken further. |
| | The altered tables, and those whose column must follow a key | Chosen. |
| Partitioning and splits | Flags, such as `--partition-by` | They cannot be mixed with a retype, or with one's own partitions. |
| | Two actions of our own in `ALTER TABLE` | Chosen. They are cut out before the server sees the rest. |
| Fewer steps | `contract` approves by itself | No: no flag skips a gate. `--approve` sends `verify` and `approve` as commands, so the rule against approving one's own plan holds. |

`serve`, `start --alter`, `cutover`, `rollback`, `cutover` and `contract --approve` make six.

## Trials
All ran from the archive, against a PostgreSQL 15 of their own, on a machine at a load of 40 to 80. So the times say little.

| Trial | Result |
|---|---|
| Django's admin under four clients: the six commands, then its three other keys | The six passed with no failed request. Then 5 of 9,436 requests failed, all deadlocks, during `auth_group`. |
| The same, with the rule on short lists | 0 of 10,537 failed, and no row was wrong. The slowest took 1.2 s. The schema's dump differed only in the types. |
| Gitea's `action`, by `created_unix` | 0 of 1,179 failed through cutover. Gitea then could not restart on the partitioned table, and `rollback` gave the plain one back. |
| `serve` killed in the window | SQL went on, and verification passed after a restart. |
| Its folder deleted and restored; then three controllers from a backup | The migration was rolled back, cut over and contracted on the cluster. The lone router had to be retired each time. |

## Wrong guesses
- **That any referring table can join the records.** With five groups as records, two admins who changed different users took the groups' locks in
  opposite orders. Now a table joins only if it has at most 100 rows a record, and no larger table that it must also refer to. Both are guesses from row counts.
  One busy parent among many, such as the admin whom all log rows name, still has its writers wait for each other.
- **That a draft which passes on a quiet database will pass under traffic.** See bugs/new-key-locked-its-parent.md.
- **That a deferred foreign key is always a risk on a new table.** All of Django's are deferred, so none of its tables could be partitioned. One that the old
  table has too fails only a commit that would fail anyway.

A unique rule other than the primary key is never given the partition column unasked, since it would silently stop saying that an e-mail address is unique.
