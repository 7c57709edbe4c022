# Telling a slow store from a lost one

**The problem.** On a starved machine healthy stores and indexes were suspended, and each suspension began their verification again
([the earlier work](work-on-a-busy-machine.md)). A look that took 2 s was enough, even while no writer waited. So was one failed call followed by a slow one.

## Options

| Option | |
|---|---|
| Longer limits, or limits that grow with each suspension | What we had. The first suspension always came, and after it a paused store could cost writers 20 s. |
| A ping alone | Not enough. In a starved run's logs the pools' own check of a connection, an empty query, failed again and again against a limit of 1 s. The harness that relays it was starved too. |
| Measure our own process's pauses | It misses a slow network, and a starved relay. |
| Keep verified ranges through a suspension | It changes a rule between the stores, and the suspensions would still come. |
| **Ping the store and the shard, and count time only while the shard answers promptly** | Chosen. Writers need the shard anyway, so while it is late a suspension gains them nothing. Nothing is sent while calls are quick. |

Only the chosen one was built. It costs one more connection to each server, opened when a call is first overdue. An index that answers pings and holds a write now
costs writers 4 s, where it cost 2. A store that is starved alone, so that it answers nothing for 2 s while the shard does, is still suspended: nothing tells it from a paused one.

## It was not only suspensions

With none left, a link's verification still missed the 90 s, "at the rate limit". Under a cap a chunk held a tenth of a second's records, however long its round trips took:
33 records on each of six links. A chunk now holds the records of half the time that the last one took, up to 2 s, so two streams reach the cap.
The same logs showed logins that timed out, after which a ping would have needed a login of its own. It no longer does.

## Runs

Seed 1002001656, `--duration 3m --rate 800`, on four cores of a shared machine, which is twice the usual rate for them. Each row is one run, and the first two were stopped after they had failed.

| | Suspensions with no fault of the store | `PROGRESS` |
|---|---|---|
| `a759d53`, before | 3 | 2 |
| `e66fd2a`, with pings | 0 | 1 |
| `45d80b4`, with larger chunks too | 0 | 0, in 239,840 operations and 12 faults |

Faults begin only while work goes on, so the three runs did not meet the same ones. In the last, a paused OpenSearch was suspended within 3.2 s.

On the same cores with no other load, the first write after a move's new store was killed took 2.2 s, and after it was paused 2.2 to 2.3 s, three times each.
Under a test's load it took 1.6 s for a killed index and 1.9 s for a paused one, once each.

## On virtual machines

Each is one run of `0de8edd` for 3 minutes, on 8 cores. All six were clean.

| Seed | Spinning processes | Suspensions | Of those, with no fault of the store or its network in force |
|---|---|---|---|
| 977438653 | 3 | 2 | 0 |
| 977438653 | 5 | 4 | 2 |
| 1002001656 | 3 | 8 | 4 |
| 1002001656 | 5 | 4 | 2 |
| 7008 | 0 | 3 | 0 |
| 8101 | 0 | 4 | 0 |

**So work resumed in time, but a starved machine still suspends a healthy store now and then.** Five of those eight were of an index that "does not answer", 8 to 14 s
after an agent had been killed or restarted. The other three were of a move's new store, 5 s after its `start`. We guess that the first ping is slow, and have not shown it:
a fresh agent's first ping of an index must find its shards, and that of a new server must log in, while the shard's ping may be warm. Warming them beforehand is untried.
