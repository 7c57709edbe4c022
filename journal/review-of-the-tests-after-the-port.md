# Are the checks as strict after the port as before it?

**Problem.** The SQL port and the new commit changed over a hundred existing test files, the model and the checkers at once. Two behaviours are rightly gone:
the undoing after cutover, and the thick JDBC wrapper. A check of anything else could have gone with them unseen. So we read the change since `5869502b` for that alone.

**Method.** We listed each test method that was there and no longer is, and looked for its heir. Then we read the changes to `spec/`, the mutants, the lab's and the simulator's
checkers, the promises, and most of the changed tests. We ran only the rows and tests that are named here. The simulator's stores in memory and `DetachesTest` were not read.

## The mutants that were no longer caught

Three rows had come to expect `holds` of a mutant. Such a row says nothing about its rule, and still counts as a check. They are deleted, and [the model's page](../spec/README.md#the-model-and-the-code) lists their rules.

| Mutant | Verdict |
|---|---|
| `reattach-keeps-run` | **The model had lost it.** `rollback --all` and another `start` still empty the new store. If that keeps its run's name, a late readmit makes it valid at an old epoch, a late chunk lands, and it counts as copied without an acknowledged write. Back as `afresh-keeps-run` (10,607 states). `afresh-attach` shows that the same bounds hold without it, which `no-copy-fence` also needed. |
| `no-drain-epoch` | Covered by another rule. A new store that opens too early can neither land a write nor have a read vouched for. It also held with a paused read and the check of progress (192,189 states, 2 intents). `commit-drain-any-run` checks a rollback's drain, and `handoff-drain` the code. |
| `suspends-served` | Its harm was an entry stuck in the new store's outbox, which is gone. It also held with a restore and a paused read (1.3 million states). `SuspensionsTest` holds the code to the rule. |
| `sweep-no-level-floors` | Its assertion went with the undoing, so the row could not fail. Nor did `MoveSweepTest` still depend on the floor. It now asserts the floor itself. |
| `readmits-detached` | The rule is gone: a detached store is now caught up in place. `attaches-detached`, `away-since-start` and `disks-serves-abandoned` check what took its place. |

`reattach-restore` had shrunk from four intents to three, and its long twin starts from the old store. The former bounds still hold (4.7 million states), and are back as `reattach-from-new-long`.
`no-settled-reads`, `ack-on-higher` and `own-at-any-fence` now find their harm before cutover, where their rules still apply. Some rows accept another violation than they did, or one of several. All of those still need one.

## Tightened again

| Case that was dropped | Now |
|---|---|
| A commit whose wait for a standby is cancelled is noted, so that no agent shows it. Nothing checked that the port does so. | `CancelledCommitIT` |
| An application needs no right to `pg_logical_emit_message`. | `CancelledCommitTest` |
| A table may have the name of a built-in type. | `MergingMoveTest` |

One wrong guess: `ManagedServerTest`'s courier beside a full pool seemed to have been dropped for the resolver. We wrote it again for the old store, and it timed out. But only the new store's courier
ever kept a session, so the resolver is its true heir, and we took ours out.

Our first form of the `CancelledCommitIT` check added a table and a rule to the dataset's own schema. That run hung: a session of the store's role sat in `ALTER TABLE`, waiting for the absent standby, and a `SELECT` waited for a lock.
We did not find whether our change had called for that statement. The form that only reads passed, once.

## As strict, or stricter

| Check | Why |
|---|---|
| The lab's checkers | They lost two allowances, and gained the wallets. |
| `HeldCommitIT` | `UndoneReadIT` let a reader see a rejected write and then failed it. Now nobody may see it. |
| `DetachIT` | The stale reader fails at its read, not at its commit, and a restore needs no statement. |
| `StoreOutageIT`, `UnfencedWritesTest` | Only their set-up changed. |
| `ManyHandoffsIT` | Still 200 handoffs. The canary within a link is gone, since a session on the port needs a whole one. |
| The stores' cases of undoing | Each has a refusal or a lost commit in its place, or tested what only undoing needed. |
| `AmendTest` | Values now come back unasked, and a rename no longer waits. `MoveTest` still repairs from the new store. |
| `AgentUpgradeTest` | It dropped only agents from before the last release. |
| `RacesTest`, at contract | Contract now mirrors while it waits, so a reader must see current rows. `OldReadersTest` has the refusal that follows. |
| The promises | P1 to P5 are word for word the same. The assumptions are more, and name what the known issues did. |

## Still weaker

| Check | How |
|---|---|
| `HandoffCrashIT`, after `CLOSE`, in a rollback | The commit in doubt stops the drain that comes *before* the close, so the agent dies with the new store open. No real process is killed between a rollback's close and its drain with a commit in doubt. |
| `TortureIT` | Its one seed had `when_down: suspend`, and now has `wait`. So `bin/test` tortures no suspension. |
| Torture, while an old server is down | It rightly expects only `--all` to be refused. But it no longer tries a detach alone there, so that new path meets only the simulator and `DetachesTest`. |
| The simulator's excuse for `old_store_unreachable` | It now covers `--all` alone, which is stricter. But it lasts for as long as the agent's own reports lack a shard, and not until a look is seen to end. An agent that went on reporting a past outage would excuse itself. |
| `Retagging`, in `AmendIT` alone | A fair excuse for the tags that `amend` now gives: only the declared epoch, with the same counter and content. But it makes a record's two tags one, so a tag that went back, or an earlier one that still matched, would pass there. `StaleTagsTest` aims at those tags. |
| The model | It has no restore in a run that empties the new store, so `readmits-before-copy` is gone. `DetachesTest` has that hold. |
| A write on the port that reaches another moving dataset | The store's notice and the router's wait each have a test. Nothing joins them. |
| `FollowingIT` | A lost session may come back or end, whatever it had set. Pools no longer meet a restart, and no case has a pool's empty temporary table, which used to outlast a handoff. |
| `OwnPlacementTest`, `MovedBehaviourTest` | About twenty triggers that passed by themselves are now only shown to pass once declared. That is [the design](proof-or-declaration.md), and users will notice it. |
