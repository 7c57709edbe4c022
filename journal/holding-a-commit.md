# The agent as the holder of a commit

## Problem
After a move's cutover a write used to commit in the new store, travel to the old one, and be undone if that objected. Ten known bugs came from it: an
undone write had been heard by a listener, read by another link, kept in a trigger's table, or could not be undone at all. The agent judged undoing in four places,
reads waited for rounds, and a record took one write for each round trip, since a second could not be told from the first.

Now the old store says yes first. This entry is about the agent's half. The stores' half has its own.

## The order
These are from a prototype on PostgreSQL 15, on three cores of a busy machine, with `fsync` on. "Network" adds 0.5 ms to each round trip. Trust the ratios.

| | Commit, then undo | **Hold, land, commit** | Always prepare | New store first, both open |
|---|---|---|---|---|
| Round trips, flushes | 3, 2 | 3, 2 | 4, 3 | 5, 2 |
| Servers' CPU for a lone write, µs | 885 | 851 | 1,087 | 968 |
| In a group of 8 | 157 | 156 | 182 | 168 |
| Median latency with network, ms | 3.9 | 3.8 | 5.2 | 5.5 |
| One hot key with network, writes a second | 213 | 229 | 169 | 280 |
| The same with 16 writes a commit | Not allowed | 2,336 | 1,839 | 1,879 |

The order itself saves nothing. What it buys is the last row: with nothing to undo, writes of one record can share a commit. So the lanes lost their special case for a move, and
a refused group is halved as any other is. In the prototype's faults, 270 holders were cut off in 20 s; all 12,518 acknowledged writes stood, and none of 4,361 refused ones.

## Who ends the transaction
| Option | |
|---|---|
| `write` returns the open transaction, for the agent to end | Not built. A session would outlive its `try`, and repair, amend and close would each need a second return value. |
| **The store calls a `Committer`** inside the call that wrote | Chosen. No signature changed. A refusal comes out of `write` as the exception that a rule of the new store's would have raised, so halving, waiting apart and the status codes needed no new code. |

`Commit` gives a `Verdict`, which says how to end the transaction, and is all that routed writes and the SQL port share. It has two kinds of no. One is the answer to the only landing, and stands whatever
follows. The other follows silence, and counts only if the holder's rollback succeeds: otherwise a resolver may have finished the transaction, a mark may have trimmed its yes, and
`decide` then says no to a write that stands. The prototype's model had no trimming, and so passed without that rule. With trimming added, `commit-no-if-gone` shows it.

## Where the resolver runs
| Option | |
|---|---|
| In the link's tending loop | A new store that hangs would stop the old store's courier, which that loop also drives. |
| Only in the agent that has the link | The usual way to lose a commit is to lose that very agent. Writes would wait until the controllers had replaced it. |
| Called by each step that a prepared transaction can block | Readmit, catch-up and removal would each have to remember it. |
| **On a thread of its own, in any agent, while it is wanted** | Chosen. A write, a landing or a vouch keeps it running for 5 s, and so does the link's agent unless the old store has every slice. |

A commit in doubt turns writers away at once, with no lock to wait for. The loop that retries a contended write would have spun, so it now pauses, up to 50 ms.

## What now waits
The old store can be ahead, by writes that have landed and not committed. A list reads the old store, so it drains the new one, and then looks at the old one again.
The price is that after cutover a list needs the new store, which it did not before. A mark drains too, or a restart would lose a write that both journals count as shared.

## What the checks found
`move.pml` now has the sealed write, with versions and contract, which the commit's own model leaves out. Five mutants that used to be caught no longer are, at the same or larger bounds:
`no-drain-epoch`, `readmits-detached`, `reattach-keeps-run`, `suspends-served` and `sweep-no-level-floors`. As far as we can tell, each did its harm through a write that the new store had committed and the old one lacked,
or through an undoing. [A second look](review-of-the-tests-after-the-port.md) found that true of all but one, and took out the rows that expected nothing to be found.

In the simulator a transaction used to be one step, and a held one is not. The stores in memory got locks, slots and prepared transactions. A real server would block on those in real time while
the scheduler waits for it, so runs on PostgreSQL let nothing else reach a server that holds a transaction. The twins nest the two calls: the real store's committer runs the model's write,
whose committer hands both transactions to the agent.

The simulator's operator used to drop a check when a restored old store could not take a write back. No seed needs that now, since the old store once accepted all that the new one shows, so that excuse is gone.

With the stores in memory, 800 storms, 400 with overlapping restores and 200 sequences passed at the first try. Of 400 with one holder at a time, one failed, in the checker: it excused a refused detach for 5 s after a lost
look, and slow calls had made the next look take over 8. It now excuses that until the agent's next look has ended.

## Mutants that had survived
| Mutant | Why | Now |
|---|---|---|
| `version-guard`, `stamp` | A lone write's landing had its own copy of each guard, which the edit left in place. | Each guard is one function, and both fail on PostgreSQL. |
| `search-posted-more` | A lone write had come to fire its deferred triggers before it hands over its documents, so the test's trigger no longer ran late. | The test's trigger defers a second one until the commit. |
| `vouched-reads` | It needs a stale router, a stale agent and a detach at once. One seed in 836 had found it, and none of 800 does now. | Held to a schedule that is written out. |
