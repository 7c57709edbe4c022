# A setting was enough to pass for the port

**Found by** a tester (a model), on a running fleet.

**How it showed.** In a move, a role with only `SELECT` and `UPDATE` ran `SET switchback.port = on` in the old store. Its write was acknowledged with one copy, and lost with that disk.

**Cause.** Each kind of writer said so itself. `application_name = switchback`, `switchback.wrapper` and the setting of a routed write opened the same door.

**Fix.** `writers.sql`.
- `enter` marks its session, and the port's setting counts only with that mark, or while the transaction holds a gate.
- An agent's name and a routed write's setting count only with our role's rights.
- The entry for 0.4's wrapper is deleted, since any role could call it.

The mark is a setting whose *name* is a digest of the server's start and the process. A setting stays known after a rollback and `DISCARD ALL`, and no list shows it.

| Option | Fault |
|---|---|
| A table of sessions | `enter` could not write it in a read-only session, and serializable writers would fail each other over it. |
| A secret as a setting's value | `DISCARD ALL` clears it. |
| The gate alone | A procedure that commits holds none, and asking reads every lock of the server's. |
| A pass, as the new store has | 0.7's routers show none to the old store, and must go on working. |

**What failed on the way.** The digest first had a secret in it, which each dataset's functions made anew. A tester (a model) showed that a committing procedure then failed across an `amend` or an upgrade,
and in a neighbouring dataset's session. The secret bought nothing while any role can call `enter`, so it went. For a minute after the upgrade from 0.7, the setting still counts alone.

**Still open.** For that last reason, a client that itself calls `enter`, computes the mark or locks the gate passes for the port. The write that it risks is its own.

**Cost.** A digest for each of the port's writing statements in a move. Not measured.

**Tests.** `StrangersTest.noSettingLetsADirectWriteIn`, and `aSessionThatHasEnteredIsThePortsEvenAfterAReset`.
