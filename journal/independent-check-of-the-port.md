# The independent check of the SQL port

A model that had written neither the port nor the commit after cutover did this check. Its harness is Python, is not part of the repository, and shares nothing
with `lab/`. All ran on PostgreSQL 15, on one overloaded machine.

## Method

**A whole move under faults.** The harness of [the earlier check](independent-check-of-the-fleet.md) moves two shards to three, forward and back, and strikes most steps.
Its judge is unchanged. The wrapper's pools now lead to the port, and four clients use libpq there. What one of those reads counts at once, even if its transaction
then fails, and only `08007` or a silent loss of the connection leaves a commit open. Each run also plants 29 faults in its own record, and both found all.

**A bank.** Eight psycopg clients make transfers among 60 accounts, as blocks, savepoints, one string, `DO` or a pipeline, at each isolation level. A third also write a table
that does not move, so after cutover they are prepared. Two read. Both stores are looked at directly after each acknowledgement, and twice a second each balance is compared with its
transfers. Routers, agents and either store are killed, stopped and paused, and backends are cancelled and terminated.

**Probes.** 77 ways to write, before and after cutover, each followed by a look at both stores. Then logins, roles and grants, also across a handoff.

| Run | Faults | Traffic | Result |
|---|---|---|---|
| Move, seed 81402, at 6bb78ee4 | 32 | 18,497 writes by HTTP, 2,405 wrapped, 2,781 on the port, 7,419 direct; 113,641 reads | Held, to the end of contract |
| Move, seed 50917, at d79cb605 | 26 | 19,362, 4,460, 4,251 and 6,293; 104,319 reads | No wrong answer, but the last cutover stalled, and the run was ended |
| Bank at 0f59244b, through cutover, rollback, detach and a new start | 89 | 19,742 transfers: 17,805 acknowledged, 1,635 refused, 302 unknown; 10,660 reads | None lost, torn, or refused and applied |
| Bank at 0f59244b, after cutover | 16 | 7,618 transfers | The same |

No role gained a right. A revoked `SET ROLE` ended its session at the handoff, and a role that had lost `LOGIN` did not follow.

## Found

| | What happened | Why |
|---|---|---|
| 1 | After cutover, `DO $$ BEGIN UPDATE ...; EXECUTE 'CLOSE ALL'; COMMIT; END $$` was acknowledged with one copy, and a rollback lost it. | A held cursor was all that refused an unsealed commit, and a procedure can close it. |
| 2 | A transaction whose own cursor `WITH HOLD` fails at the commit got `08007` and was applied. PostgreSQL rolls it back. | The cursor ran after the landing. |
| 3 | **A paused router held up a cutover** on three links of six, for the four minutes that we waited. `status` said that the work needed no command. | Its session was idle in a transaction, and so held the gate. Nothing ends that unless it is sealed. |
| 4 | The manual said of `08007` "read, and then decide". Of 100 unknown commits that were applied, 23 read as absent first, up to 2 s after the error. | A read of the new store does not wait for a lost commit to be rolled forward. The manual now says that it may yet apply. |
| 5 | The port missed a `COMMIT` behind a Shift JIS character that ends in a backslash, which was then refused, and let `PREPARE TRANSACTION U&'x'` pass before cutover. | Its lexer knew neither form. |

Finds 1, 2 and 5 came from reading the code for what a guard rests on, and no random fault would have met them. Find 3 depends on timing: the first run passed the same step.

At 10e46dec the probes after cutover were run again. Finds 1 and 2 are now refused with `0A000`, and the Shift JIS string commits. In that run a write with
`CREATE TEMP TABLE ... ON COMMIT DROP` was refused as needing to be prepared, though it had passed before. We did not find out why.

**A wrong guess.** Clients sometimes hung in a `ROLLBACK`, and their router then took 30 s to stop. It looked like the port's fault, and a short try on plain PostgreSQL did not hang.
A trace showed that psycopg 3.1.7 had stayed in pipeline mode after an error, and sent no Sync.

## Not tried

TLS and SCRAM, PgBouncer, PostgreSQL 18, splits and indexes through the port, a rolling upgrade, a real loss of power, a key or trigger that stays in the old store, and restored
disks or `rollback --all` with prepared transactions.
