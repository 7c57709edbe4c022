# A role with no rights stopped all writers, or held up a rollback

**Found by** a tester (a model), on a running fleet. It had been a known issue.

**How it showed.** A role that could only connect read a writer's two advisory locks in `pg_locks`, and took them. A routed write then got 503, and one on the port no answer.
The same role locked the port's gate, and `rollback` did not end.

**Cause.** An advisory lock needs no right, and its key is no secret. The gate was granted to `PUBLIC`, since any role may use the port.

**Fix.** `guarded_locks.sql` and `guarded_gate.sql`.
- The fence, structure, carrier, hold, gate and writers' locks, and each link's, are empty views that only our role may lock. The advisory lock is still taken afterwards, so 0.7's calls and ours
  keep each other out. If it is taken, `pg_locks` says by whom, and a stranger is passed by.
- When a step is held up and a stranger has the gate, the agent makes a second gate for the roles that can reach the rows. Steps then pass the first one by while no user has it.

| Option | Fault |
|---|---|
| Views alone | A call of 0.7's that waited for the upgrade goes on with the old functions, and would meet no lock. So would an index's functions, which are never made again. |
| Secret keys | `pg_locks` shows them to all. |
| Grant the gate to users from the start | The grants must follow the tables'. They keep a role from being dropped, and a session that sets a new role would fail at its next statement. |
| Grant it in `enter` | That fails in a read-only session, and waits for standbys. |
| Pass a stranger's gate by, with no second one | Nothing would keep users out during the handoff, so a stall would become a stale read. |

**What failed on the way.** With a stranger's shared locks a cutover still stood still, for two reasons. The agent carried those locks to the new store, as it does an application's, and there they
were our own role's. And the list of direct writers took the stranger for one. The second gate was at first granted to every role that ours is a member of.
A tester (a model) then showed that a session which set a later role failed at that gate for good. The gate now goes by the session's present role, and the port enters again on `42501`. A router of 0.7 does not.

**Still open.** The locks of a new store's slots, permits and counters, and those of index builds, deposits, warming, the shelf and the standbys' confirmation, are advisory alone.
A view for each slot and permit would be over 300 in each new shard, and a seal tries them in a loop where failing must be cheap.

**Cost.** Each lock is now a PL/pgSQL call and a `LOCK` besides. Making the functions makes those that take one a second time. Neither was measured. While a stranger holds a key, each taker reads `pg_locks`.

**Tests.** `StrangersTest`, and `MoveShortfallsTest.aRoleWithNoRightsCannotHoldUpTheWriters`, which had been expected to fail.
