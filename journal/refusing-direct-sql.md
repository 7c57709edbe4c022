# Refusing SQL that bypasses the port

## The problem
PostgreSQL acknowledges direct SQL before a courier has carried it. `admitted-plain-sql-lost` crashed the old store under one writer, restored a backup, and found committed inserts
in neither store. A trigger cannot hold back a commit's reply, so the only cure is to take such writes through the port, and refuse the rest.

A refusal has its own harm: a nightly job would learn of the move from an error. So the writers must be known before `start`.

## Options
| Option | Result |
|---|---|
| Warn, as before | The write is still lost. |
| Wait at `start` until writers have been quiet for 5 s, as cutover does | Misses every job that is not running just then. |
| Read `pg_stat_activity` or `pg_stat_statements` | The first shows only the present. The second needs an extension, and has no application names. |
| **Record each writer from `adopt` on, and have the plan declare it gone** | Chosen. |

## Recording cheaply
The triggers of an adopted table are on every write's path, and one `SET` clause there costs a sixth of an `UPDATE`. So the test is one expression, which the planner puts in line: it compares
a session's setting with the role, the application and the day. Only a mismatch calls a function. A rollback takes back both the row and the setting.

The row must neither block nor fail its writer. A plain upsert would wait for another's uncommitted insert of the same name. So whoever gets an advisory lock inserts, and the others go on and try again with their
next statement. Above READ COMMITTED a row that the snapshot cannot see raises `40001`, which is caught. Serializable writers do not read the table, or they would fail each other.
One row for each name and day needs no cleaning. Words that are numbers are masked, since `psql 4711` and the like would fill it.

A loop of empty transactions in one session, on a busy machine, took this long for each turn. Each figure is the best of seven runs of 50,000.

| In each transaction | µs |
|---|---|
| Nothing | 1.3 |
| The test, for a direct writer | 4.2 |
| The test, for a session of the port | 4.8 |
| A shorter form, which compares first and leaves all else to a function | 2.9 |

So it adds about 3 µs to a plain `UPDATE` of at least 55. Most of that is PostgreSQL preparing the expression again in each transaction. The shorter form would save a direct writer half, and cost each of the port's
statements a call, so we left it. Timing whole updates with and without the test told nothing: the noise was ten times the effect.

## Tables that stay
A cascade from a table that stays may not have run since `adopt`. So `plan` also follows foreign keys with actions, and triggers whose text writes a moving table, to any depth.

## Where the choice is kept
It is a field of the move's design, which is absent, and so allows, in a move that the last release began. The list of those gone is not kept at all. Were it part of the running plan,
a writer that appears during a detach could never be declared, since `start` takes only the same plan.

A store that serves alone refuses nobody. Each write has one copy then anyway, and a detach should give production back what it had.

## With `direct_sql: allow`
The gain is that no application needs a new connection string before cutover. The cost is the loss above, of about the last 25 ms of writes, if the old disk is lost.
