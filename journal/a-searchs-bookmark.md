# A search's bookmark

## The problem
Each search waits for a refresh that began after it came. A refresh costs about 30 ms of CPU for each index shard, and search p99 was 340 to 630 ms beside 1,250 writes a second.
Most clients need only their own writes, the last of which is usually seconds old.

## Options
| Token in a write's reply | Verdict |
|---|---|
| The time of the write | Safety would rest on clocks. |
| The record's key and version, looked up in the index first | It covers one record, and neither a trigger's writes nor a delete, whose tombstone no search shows. It costs a second search. |
| The shard's WAL position | One more query for each write, a token for each shard, and a restore takes positions back. |
| A count of the router's own | Taken. The others were reasoned, and not built. |

An extra index of recent writes, to make the refresh itself cheap, was tried: 94 to 126 ms of CPU a refresh, against 112.

## How it works
A router counts its write replies and its searches in one order. Each search carries the router's count to the agent. A refresh remembers the counts that had arrived when it began, so
it comes after every write that was acknowledged before any of those, through whichever router. That is cause and effect alone, and costs a write one increment.

A client's token is never taken as news of its router, or one that names a future count would spoil other clients' searches. So a bookmark from a router that passes on no searches spares nothing.
The gain has not been timed: the benchmark's searches ask for the very last write, and would gain nothing.
