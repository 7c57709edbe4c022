# The independent check of the fleet

A model that had not written the code did this check, after [the first](independent-check.md) and [that of search](independent-check-of-search.md).
Its harness is not part of the repository, and shares nothing with `lab/`: it is Python with its own clients, faults and checker. It aims at
what changed after 17abcc6.

## The promises, and how each was checked

| Promise | Stated in | Rule applied to the record |
|---|---|---|
| P1 in one database | promises | Reads through routers, SQL reads of both layouts, and whole readings of each between steps, form one history for each key. It ends with a listing. |
| P1 in a move or an index | moves, search | A direct reading of either store, or either index, shows every write that a router had acknowledged. That holds after a restore, and after a detach from a dead store. |
| P2, P3 by key | promises | A search for a legal order, which 200, 201, 404 and 412 must all fit. A write with an unknown outcome may land at any later time, or never. A version never falls, and has one content. |
| P2, P3 for searches | search | A search shows every earlier acknowledged write, and no less than an earlier search of the other layout. |
| A 503 or a failed transaction is not applied | promises | Its value is never seen. No valid request gets another refusal. |
| P4: fences | promises, moves | A key's epoch never falls. After a cutover or rollback every reply names that layout, those of a router that slept through it too. A move's mirror refuses plain SQL with `SB421`. |
| P4: gates | controllers | Six commands must be refused, with `not_copied`, `schema_changed`, `not_cut_over`, `not_approved`, `router_unconfirmed` and `contracted`. |
| P5 | promises, controller-recovery | Three operators, one on each controller, add, lift and list two freeze windows. That history is linearizable. The audit log is never rewritten or shorter, and has each confirmed one of those commands once. |
| Work resumes unaided | failover | Each step ends within 100 s, with no help but `up` and repeating the command. No verdict finds a difference that nobody made. |
| An added column is carried | amend | 151 values written before `amend`, and those written after it, survive rollback and contract. |
| A re-check sees what anyone wrote | search | After a clean verdict, `verify` must find a document that was changed at the same version, a deleted one, and a stray one. |
| Forgetting a tombstone is safe | growth | Once they are collected the records stay absent, and their old `If-Match` fails before and after they are made again. |

## Method

Each job has a local fleet of 3 controllers, 2 agents, 2 routers and 2 shards, with 8,000 records. Six HTTP and two SQL clients send 45% of their requests
to six keys, and every write has a value of its own. The jobs are a split, a move to three shards, an index rebuild, and a drafted plan whose table takes
the old one's name, once with an index attached. Each goes forward, back, and to contract.

| Node | Faults |
|---|---|
| PostgreSQL | Killed or paused. Killed in mid-copy, 0.7 s after its WAL writer and (in most) the clients were stopped, so that asynchronous commits are unflushed. Killed in contract. In a move, one server given an old disk, and the new store killed whole. |
| Controllers | The leader killed or paused; a majority paused; one with an old or an empty disk, alone or in a restart of all three |
| Agents, routers | Killed or paused; both agents killed; an agent killed together with a shard |
| OpenSearch | Killed in mid-copy; paused |

Each job then doctors its own record in 11 ways, such as a stale read, a 503 that was applied, and a command that the log lacks. The checker caught every one, in every job.

## Counts

Other work kept the 32-core machine's load between about 50 and 280. Random faults fill the time that the steps leave, so a slower run has fewer.

| Commit | Jobs | Requests | Searches | Faults | Result |
|---|---|---|---|---|---|
| 3bd6f32 | 4, which all ran out of time | 131,176 | 750 | 67 | One gate passed that should not have: see below. |
| 3bd6f32 | Tombstones, 12 minutes; all 151 were collected | 147,074 | | 1 | No violation |
| 30d27ea | 4 | 186,545 | 1,761 | 158 | No violation |
| f6a7bf3 | 4 | 124,835 | 2,628 | 82 | No violation |
| 8f12c31 | 4 | 171,624 | 2,141 | 154 | No violation |
| 8b3e729 | The two scripted jobs below | 3,642 | | | Contract is refused in both. |

Not covered: partitions, a failover to a standby, the `DataSource` wrapper, batches, TLS, `controllers recover`, and the loss of writes that the kernel had not synced.

## Found: gates passed on stale facts

With both agents down, `cutover` was accepted just after an `ALTER TABLE`. That did no harm, since the stores declined it. But the leader waited for fresh
looks and then decided without them, and it did so for contract too, which cannot be taken back. Two scripted jobs showed what follows.

| While no agent runs | Contract was accepted, and then |
|---|---|
| A server of a move's new store loses its disk | Its link answered 503, with no way on: the old store held its records, but `rollback`, `--detach` and `release` were refused. |
| A split's table gains a column | That shard stopped at `schema_changed`, and advised `amend` or a rollback. Both were refused. Dropping the column ended it. |

The first fix, 57fe313, refused a move's contract with `not_seen`. Repeating the jobs showed two gaps. It left splits out. And it waited 5 s for the looks, which is
how long the CLI waits for a reply, so the operator got "outcome unknown" and never the refusal. 8b3e729 covers splits, and waits 3 s. An index's contract
still goes on without fresh looks; that was not tried.

The random jobs now try the `schema_changed` gate only while agents run, and the scripted ones cover the rest.

## Changed tests, reviewed

| Change | Verdict |
|---|---|
| The simulator lets a new store that lost its copy stay closed after contract | **It hid the fault above**, because it also excused a restore from before the command. It now excuses only a later one. 1,500 seeds pass, and none needed the excuse. |
| It restores no old store to before mirroring began | Right: those writes had one copy, before any promise of two. |
| It ignores differences in a detached layout | Right, and only for that layout's id. Differences that it had reported before the detach still fail the run. |
| Its client rewrites records while misfits are listed | Sound, since every key is read before the first rewrite. A bad value from a late write could then be overwritten unseen, and a misfit that was listed wrongly would be cleared. |
| `ControllerNodeTest` restarts both stopped members | Weaker, because the product is: one restarted member no longer makes a majority. That is the stated price of surviving an old disk, and `RejoinTest` asserts the stall. |
| `TroubleIT` forces the readmit before the verdict | Stricter: it always takes the order that hung. It no longer meets the other order by chance. |
| The history checker skips fields named `added_*` | Acceptable: only `AmendIT` has them, and it asserts their values. No test in the repository checks such a column under faults. |
| It takes a later adoption's first version | Acceptable: that state must still have the first content, and come before every write. |
| Torture looks up a layout's number, checks a stuck contract against the new layout, and works out doubts once | As strict. An unknown number still fails, and the third gives the same answers. |
| `MovePlanTest` lost its case on sequences in ranges | Right: it asserted the bug that 6dfb91d mends, and `SequencesAfterRollbackIT` replaces it. |

The diffs of the other fault tests showed no loosening. `PaceTest` was rewritten with the throttle, and was not reviewed.
