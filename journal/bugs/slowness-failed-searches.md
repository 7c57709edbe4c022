# Searches got 503 on a machine that was only slow
Status: fixed. Row: new. Checks: none

## How it showed
At a load of 130 to 150, with no fault, one search failed in a scenario's warm-up, and about 1,000 in a rebuild. Those runs kept no reasons, so the causes below come from reading
every path to a 503, and from the trial.

## Causes
| Path | Was | Is |
|---|---|---|
| The agent's patience | 7 s for a chain of about ten trips. A finished reply was dropped if its last check came late. | 10 s with no progress, and 70 s in all |
| A layout that no write waits for | Suspended after 2 s of silence, which freed no writer | After 10 s. One that refuses still after 2 s. |
| A search in a suspension | Refused from 5 s after the last answer, while a layout that is well may be kept out for 30 s | Waits 10 s, or 45 s while the layout is well |
| Asking a shard whether its records have changed | 1 s for each try, so a slower shard never answered | The search's own patience |
| The router's probe, every 8 s | One that took over 300 ms failed the search | Another agent is tried, and from that one any word in 8 s will do |
| The router's shedding | From a delay of 3 s, which suits records | From 7.5 s |

Left as they were: the bounds on memory, the 64 searches at once, a shard of the index that fails, and a layout that is behind. Witnesses are judged only when a primary has changed, so slowness cannot set them off.

## The trial
Twenty searches a second beside writes, with the history checked. Each pause is 5 s, first with one layout and then in a rebuild. One run each, on a shared machine at a load of 70 to 150.

| Paused | Failed searches before | After |
|---|---|---|
| OpenSearch, three times | 399; 645 | 0; 0 |
| The first shard, and OpenSearch straight after it | 287; 535 | 37; 40 |
| A router, or the first shard's agent | 0 | 0 |
| Nothing: the warm-up, and the rebuild's start just after the agent's pause | 7 | 0 |

The second row is a stall of 10 s in one drain, which is the limit. In the later run six writes failed while the agent was paused, and in the earlier none.

## Options
| Option | Verdict |
|---|---|
| One longer limit | Every search of a hung cluster would take that long, past the Java client's 15 s. |
| Search a suspended layout that is well, after a drain | It looks safe, but breaks the promise that a suspended layout answers nothing. Not built. |
| Suspend later in a rebuild too | Writers wait there, and fail after 4 s. |

## Tests that changed with it
- The load's searches have 80 s for their reply, and had 30. A router may now rightly hold one for 70 s, which the load would have counted as lost. So a search of 30 to 80 s shows only in the latencies.
- `SearchRestoreIT`'s old disk waits for checkpoints after its snapshot. A disk that has the last witness is not judged old, so the test needed a checkpoint to fall there by chance.
