# Timings against 0.6
Each change has its own entry. These time all of them together against `b1912c30`, alternately, on 32 cores of a shared host, three runs each with fresh seeds and the history checked.
Runs are in their order. "Wait" is how long the cores waited for the host, in seconds. [The split's](fourth-throttle.md#with-everything-else-against-06) are with the throttle.

## `peak --rate 6250 --insist --records 450000`, at `293fa6ec`

| | Verified, s | Write p99, ms | The job's longest wait, ms | Failed | Wait |
|---|---|---|---|---|---|
| 0.6 | 71.1, 32.8, 36.7 | 12,620, 189, 240 | Failed, 1,616, failed | 11,013, 28, 1,306 | 348, 6, 9 |
| Ours | 33.0, 38.8, 37.2 | 87, 87, 59 | 1,235, 1,185, 1,245 | 0, 0, 0 | 18, 12, 6 |

No request fails, but it is no faster, and no run held. The median write before `start` went from 3.7 ms to 7.5, which we put down to [the tick](a-shards-tick.md).

## `links --shards 64 --rate 100 --warm-up 10`, at `293fa6ec`

| | The longest wait at `start`, ms | At a handoff | At contract | A handoff's command, s | Contract's | Sessions | Verified, s | Wait |
|---|---|---|---|---|---|---|---|---|
| 0.6 | Failed, 2,593, 3,287 | 2,109, 1,591, 1,577 | 3,146, 3,383, 3,736 | 9.4, 5.1, 5.3 | 23, 26, 25 | 357, 350, 350 | 29, 22, 22 | 14, 18, 22 |
| Ours | 146, 196, 142 | 478, 515, 435 | 232, 266, 221 | 3.2, 3.1, 3.3 | 3.9, 4.0, 4.7 | 100, 100, 99 | 13, 13, 12 | 1, 3, 2 |

0.6 met the busier hosts. Each of our longest waits at a handoff was a cutover on the port.

## At `0341b5f8d`

| `tpcb --seconds 6`, % of direct | Adopted | Before cutover | After | Direct, a second | Wait |
|---|---|---|---|---|---|
| 0.6 | 47, 50, 53 | 3.6, 3.6, 3.8 | 7.1, 6.6, 6.5 | 13,402, 15,111, 15,147 | 38, 10, 5 |
| Ours | 50, 47, 50 | 9.6, 9.5, 10.6 | 9.8, 10.2, 10.2 | 16,547, 15,920, 14,387 | 2, 5, 31 |

| `move --young --warm-up 14`, on 8 cores | Verified, s | First chunk, s | Write p99, ms | Failed |
|---|---|---|---|---|
| 0.6 | 31.1, 16.6, 17.6 | 4.5, 3.9, 4.3 | 89, 357, 279 | 0 |
| Ours | 11.5, 10.5, 10.4 | 4.1, 3.6, 3.1 | 350, 195, 154 | 0 |

During our preload a write waits for one store, and in 0.6 for both.

| `split --warm-up 14` | Verified, s | Write p99, ms | Held | Wait |
|---|---|---|---|---|
| 0.6 | 13.0, 11.7, 10.5 | 21, 18, 19 | 1 of 3 | 1, 4, 0 |
| Ours | 13.4, 12.0, 11.8 | 16, 19, 23 | 1 of 3 | 2, 2, 2 |

On these quiet hosts the split is no faster than 0.6's. No peer ran beside any of the three.

## At `0c633e78`: has the stretched tick cost anything?
One run each, so these show no more than that nothing collapsed. We saw no regression at 12,500, where the run before the change took 30 s at a p99 of 354 ms, with a wait of 2.0 s.
At 6,250 the time and the longest wait are as above. Its p99 is twice as high, but its host was busy, and one run cannot tell the two causes apart. 0.6 was not run again for `peak`.

| `peak --insist --records 450000 --warm-up 14` | Verified, s | Write p99 before; during, ms | The job's longest wait, ms | Failed | Wait |
|---|---|---|---|---|---|
| `--rate 6250` | 35.1 | 55; 191 | 1,074 | 0 | 92 |
| `--rate 12500` | 35.0 | 321; 369 | 1,063 | 0 | 14 |

| `overload --shards 12 --connections 4000 --times 0.8,2,5 --seconds 10` | Capacity | Refused at 0.8x | Served at 2x (within 1 s) | At 5x | Wait |
|---|---|---|---|---|---|
| 0.6 | 2,708 | 0 | 52% (29%) | 27% (3%) | 6 |
| Ours | 4,145 | 0 | 191% (190%) | 211% (211%) | 0 |

## At `8489ecc1`, beside the peers
These are [the manual's figures](../docs/benchmarks.md), which replace [those of 0.6](figures-of-0.6.md). The scenarios took turns on one machine, without 0.6. No history had a violation, and none of our requests failed.
There was no time for `hot`'s other two runs, nor for `peak`, `overload`, `reindex` or [`quarter`](three-migrations-on-one-machine.md#through-contract).

| `split --warm-up 14` | Verified, s | First chunk, s | Write p99, ms | Worst window's; shard's | Longest wait at a handoff; in the job, ms | Peer, s | Its p99 | Wait |
|---|---|---|---|---|---|---|---|---|
| Seed 630420939 | 28.5 | 2.5 | 18.6 | 34.0; 19.0 | 41; 149 | 16.6 | 106 | 96 |
| 896711039 | 13.2 | 1.9 | 17.5 | 17.5; 18.3 | 247; 247 | 18.0 | 3,293, and 181 failed | 44 |
| 34959581 | 11.5 | 1.8 | 19.7 | 19.7; 26.1 | 25; 221 | 16.9 | 27 | 1 |

| `move --warm-up 14 --until verified --peer snapshot` | Verified, s | First chunk, s | Write p99, ms | Longest wait, ms | Peer, s | Its p99 | Wait |
|---|---|---|---|---|---|---|---|
| Seed 378509047 | 17.5 | 4.8 | 343 | 489 | 4.7 | 299 | 0 |
| 304667114 | 11.6 | 4.1 | 202 | 355 | 4.6 | 279 | 0 |
| 998779787 | 11.0 | 3.9 | 358 | 508 | 3.8 | 401 | 0 |

The host does not explain the first move's 17.5 s, and we did not trace it. The peer's other way, a subscription for each core, was not run.

| `tpcb --seconds 6`: direct, a second | Adopted, % | Before cutover | After | Wait |
|---|---|---|---|---|
| 15,170, 10,660, 14,910 | 54.5, 29.0, 54.7 | 10.1, 6.6, 10.7 | 10.6, 6.5, 11.0 | 4, 680, 12 |

| `links --warm-up 10`: the longest wait at `start`, ms | At a handoff | At contract | A handoff's command, s | Contract's | Sessions | Verified, s | Wait |
|---|---|---|---|---|---|---|---|
| 211, 223, 169 | 224, 265, 197 | 228, 341, 202 | 3.7, 3.9, 3.3 | 4.5, 5.8, 4.8 | 98, 100, 98 | 15, 17, 13 | 1, 91, 10 |

`hot --warm-up 14`, with a record of 129 bytes and a wait of 1 s: write p99 was 9.1 ms adopted, 58 until verified, 11.0 mirrored, 14.0 after cutover and 14.7 contracted. The job's longest wait was 124 ms.
