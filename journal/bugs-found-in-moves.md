# Bugs found by the scenarios of moves

A model that had written none of the product wrote these `*IT` tests in `lab/` from the promises, before the code for moves existed. They
run on real fleets under load. None of them saw an acknowledged write lost or a stale read. One saw an id given out twice.

## An acknowledged id was given out twice after a restore

| | |
|---|---|
| Symptom | `RestoreIT` restored the new store while it was the authority, under wrapped inserts. In one of its first nine cases, one id was acknowledged twice. |
| Cause | Two links shared the restored server, and each old shard knew how far the sequence had come only for its own writes. Opening waited for every link that was in doubt, but a link was put in doubt by its own readmit. So the first link could open before the second had begun, and draw values that only the second knew of. |
| How it was found | By the check of acknowledged ids. The primary key did not notice, because the two rows belonged to different employees. The cause came from reading `open` and `record_run`. |
| Fix | The first readmit of a run puts all of the server's links in doubt. |
| Test | It was a race, so it has a scenario of its own, which freezes the second link's old shard. That failed before the fix. |

## The others

| Scenario | Symptom | Cause | Fix |
|---|---|---|---|
| `ManyHandoffsIT` | Contract under four wrapped writers had not ended after five minutes. `status` named transactions that each lasted milliseconds. A separate fleet run had met it first. | A wrapped transaction locked our tables and then the user's; the end of a move locks them in the other order. | `begin` takes the structure lock first. |
| `RejectedWriteIT`, `ManyHandoffsIT` | `start --wait`, then `cutover`, was refused with `unwrapped_writers`, though all SQL was wrapped. | Outside a move, `begin` did not mark its transaction as wrapped, and the move's triggers arrived before the first write. | It always marks it. |
| `RejectedWriteIT` | A wrapped write failed with `stale_read` before its commit, where it should have been told of the foreign key. | The client took a reader's `stale_read` for a failing link. It then probed before each commit, and took the probe's `stale_read` for a failure too. | Such an answer shows that the link settles. |
| `StoreOutageIT` | With a mirror that refused writes, a wrapped commit said only that an agent "did not answer in 2500 ms". | The agent waited 4 s before it gave the reason, and the router 2.5 s for an answer. | The agent waits 2 s, and the router as long as for a write. |
| `StoreOutageIT` | With the old store read-only after cutover, `status` named neither the server nor the stopped writes, and advised `rollback --all`. | A look writes too, and its failure hid the courier's. | A look that is refused reports the same as a courier that is. |
| `RestoreIT` | A link that waited for another link's readmit answered 503, and `status` gave no reason for it. | The agent dropped the reason, as it does for a step that is merely early. | It is reported as `other_links`. |

## Seen once, on a machine at a load average of about 200

| Scenario | Symptom | State |
|---|---|---|
| `ManyHandoffsIT` | One insert failed with the retryable "the connection to main was lost", though no server had failed. | Reading found a way: the client cuts a slow `begin` on a store that its routes point away from, and used the session if the answer had come just before. It now searches again. That this was the cause is not proven. |
| `ReshardIT` | The first page of a list, during the copy, got 503 because an agent had not answered in 2.5 s. | Open. It is presumably the overload; the scenario passed on two cores. |

## Holding a handoff from outside

The product has no hook between the steps of a handoff. `HandoffCrashIT` holds them with row locks on the fences, and asserts the state
before it kills the agent. One state cannot be had that way: closed, with the outbox not yet drained. The first plan was a lock on a record
in the mirror, but a handoff also drains before it closes, so that lock would stop it too early. The scenario puts a trigger on the fence
instead, which writes the record in the closing transaction.

## Found by reading the runtime

`MoveTest` has a case for each, written with its fix. `MoveLadderTest` then ran the cases of one database as moves, and found nothing more.

| Bug | Fix |
|---|---|
| Undoing a change to a `json` value's spelling stored nothing, since the record was equal, so it would be rejected and undone for ever. | Landing and undoing compare rows exactly. |
| Records that swapped unique values were rejected by the old store, or became misfits in the new. | They are deleted and inserted again, where that has no other effect. |
| A misfit that had only come before the record that made room for it stayed until a repair. | Verification tries misfits again, at the same version. |
| A thousand records made a parcel, however large. | Parcels end at about 2 MB where the tables have large values. |
| A column added to the old tables after the gate was dropped with them. | The drop checks the columns under its lock. |
| A snapshot from before the move failed with `SB421`, as if the store had lost its authority. | It gets `40001`. |

A rejected write in flight at a plain crash of the old store stopped its link until someone mended it, which an independent check met in
two runs of three. The new store now clears its entries before it acknowledges, so one that is still there may be undone. That clear
need not be durable, because the rule applies only to a new store that has not restarted. Spin breaks the rule without the clear, without
its check of the stamp, and without the check that the old store holds the version before.
