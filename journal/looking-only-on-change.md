# Looking only on change

**The problem.** A fleet with 40 idle datasets took 1.3 to 1.6 cores. By each thread's processor time in one run: PostgreSQL 727 ms a second, the agent
384, and the three controllers 223. Nearly all of the first two was five looks a second at each dataset, by six threads each.

All figures are from single runs on four cores of a shared machine. Its load alone moved one figure between 0.16 and 0.30.

| | Cores |
|---|---|
| Before | 1.35 |
| Looks rest, and reports hold only changes | 0.30 |
| Fewer calls and wake-ups among the controllers, by `bin/bench cost --only idle` | 0.20: controllers 0.14, agents 0.05, PostgreSQL 0.003 |
| 500 datasets | 0.34 |

The benchmark ends before any backstop is due, so it leaves out about one look in 6 s. What is left is Raft's heartbeats, a quarter of it, and some 25 small
HTTP calls a second, at 2 to 4 ms each on cold processors. Spacing those further would delay elections or a gate, or leave less slack before an agent is
taken for silent, so the goal of 0.1 was not pursued.

## How a gate still gets fresh looks

| Option | |
|---|---|
| Give the last look a new number whenever the pulse finds no change | Weighed on paper. Contract's gate would rest on the pulse being complete, and it cannot be: a look reads the user's rows. |
| **The controller names the looks that it waits for, in its reply to a report** | Chosen. The pulse then affects only promptness. |

Two more things had assumed that looks keep coming. After a takeover, the new agent's last look can lose to a later one of the old agent's, for good. And
recovered controllers take a store's word, which must not be one from minutes ago. Both now ask for looks in the same way.

## Has the catalog changed?

| Option | |
|---|---|
| The statistics' counters for the catalogs | On paper. A session may report them 10 s late. |
| Scan the whole catalogs | On paper. It grows with other people's tables, and cannot say which dataset to look at. |
| Read the rows of all datasets' objects whenever the snapshot has moved | Built first, in `bd333c35`. Free when idle, but under writes it ran at each beat for 2 to 3 ms, about 0.3 of each lone write's ratio. |
| **The same, but only when a prepared statement that names the relations was parsed again, and else once a second** | Chosen. Behind a pooler nothing is prepared, so there it is the option above. |

We first left functions to the reading once a second. A test of an index's watch showed that as slower than before, so their rows are read at each beat.

## 500 datasets

Adopting them worked. A restart did not: every worker wanted a look at once, about 1,000 threads queued for 16 connections, and those that gave up called the server
unreachable, which set the other agent trying all of them too. After 198 s some were still not served. With three routine looks and three steps at a time,
all were served after 62 s. The same queue now spaces out a move's installs.

Then 64 clients wrote to all 500 in turn for 25 s. All 5,638 writes were acknowledged and found, at a median of 269 ms, since most met a session that had yet to
plan for their dataset. The agent held 60 connections, and 58 MB of heap after a collection. The server's sessions grew to 400 MB each. Keeping a dataset to a few
connections would mend both, and has not been tried.
