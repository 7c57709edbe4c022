# Bugs found by review

A model that had written none of the product read the agent, the PostgreSQL store, the rules, the router's forwarding and the
waiting verbs. For each step it asked what happens if the caller is paused just before it, and for each wait, what ends it. It
found no way to lose or revert an acknowledged write, to apply a stale one, or to get a 503 for a write that was applied. That is
a result of reading, not a proof.

## Fixed
Each was found by reading. Its test was then seen to fail without the fix.

| Sequence | What went wrong | Fix | Test |
|---|---|---|---|
| `cutover`, `rollback`, then `rollback --close` | It exited 0, and the new tables stayed open. A store closes them only as a fence rises, and no slice was left to hand back. The one scenario gave the flag with the first rollback. | Closing raises every fence. | `PlainSqlIT`, `CommandsTest` |
| An agent is paused in `rollback --all` of a plan with `from.add`. Another finishes, the plan is started again, and the first wakes. | It put its "this column is unused" CHECK on the new migration's column and left it, so valid writes failed. It was the one change to a user's table outside the compare-and-set. | It goes through `beginFrom` too. | `MigrationTest` |
| `rollback --cancel-blockers`, and days later `rollback --all` | The flag lasted until the next cutover, so the second command, or a readmit, ended sessions unasked. | The flag goes once every shard has reported. | `CommandsTest` |
| `verify` after a cutover, while `schema_lost` or `log_behind` halts the dataset | The wait ended at once, and the exit code was 0 though nothing was compared. So did `cutover` after a canary. | Every halt gives 3. | `WaitingTest` |
| The copy fails three times (a full disk), and the cause is removed. | `step_failed` stayed until the whole copy ended, so every `--wait` returned 3 at once. | A chunk that gets somewhere clears it. | `ShardTargetTest` |
| `release` while `adopt` waits for a lock | A look found nothing, the release ended, and the adoption then committed. Our triggers stayed, and the next `adopt` was refused. | No empty look is reported while that agent's adoption is in flight. | `ShardTargetTest` |
| A shard stops answering without closing its connections. | The look had no time limit. The agent went on reporting its last one, so it would never see the new boot after a failover. | A look gives up after 10 s. | `MigrationTest` |
| An open transaction has written an uncopied record. | The copy yielded for ever, and `status` gave no reason. | It reports `held_up`, though not by whom. | `OpenTransactionIT` |
| Verification has a cap in records a second that is below the rate of inserts. | The last range grew faster than it was compared. Found by reading, and not reproduced with the cap. | Each round gives the inserts so far a range with an end, and the growing chunks past it are not charged to the cap. | `MigrationTest`, without the cap |

## Fixed later
These were first left open. Unlike those above, their tests were not all seen to fail without the fix.

| Sequence | What went wrong | Fix | Test |
|---|---|---|---|
| A controller starts from an old or empty disk. | It voted at once, so confirmed commands could be lost. | [A new Raft id at every start](rejoining.md). | `RejoinTest`, `ControllersIT` |
| An agent reaches the controllers, but not its shard. | It kept the shard, so no step ran there, though other agents could. | [Other agents try it](takeovers.md). | `TakeoversTest`, `TroubleIT` |
| An agent holds `ADOPTING` orders, and is paused until after a `release`. | It adopted again, because a release leaves nothing to fence it with. | It takes a lock, and then asks the leader. A release waits for that lock. | `LateAdoptionTest` |
| A shard loses our schema for good after contract is committed. | The migration never ended, and `rollback` and `release` were both refused. | `release`, or in a move `contract --leave-old-store`, gives the shard up. | `TroubleIT`, for a split |
| A shard is restored, after contract is committed, to a time when it had no verdict. | It declined its fences, and after a good `verify` still needed a new epoch. | It gets one once it has a verdict, and raises its fences before it drops anything. The first fix lacked that second half, and its scenario passed twice, then hung. | `TroubleIT`, `LateContractTest` |
| A shard's host vanishes during a chunk, a validation or a step. | That loop waited until TCP noticed. | Looks that find silence, or another run, break the other connections. | `VanishedHostTest` |
| A dataset is released and adopted again. | An `If-Match: "0.0"` from the first adoption matched a record that had changed since. | A later adoption has higher first versions. | `VersionsTest` |
| A routed write fails for good with an error such as `42501` from a trigger. | The client got 503, though retrying could not help. | 422 `refused_by_store`. | `PermanentAnswersTest` |
