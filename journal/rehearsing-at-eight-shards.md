# The split on eight separate shards

## The question
On one machine, shards share a disk and processors with the routers and the load, so a copy's cost to its own shard cannot be told from its cost to the others.
With each shard alone on a machine, at Quillmark's size and rate for a shard, does write p99 hold at 20 ms, and is the split verified in 120 s? The first throttle took 256 s.
And when a machine falls silent, which a killed process does not imitate, do only the requests in flight fail?

Eight shards are the fewest at which that run showed its slow tail. That takes 14 machines and 54 cores.

## First run
5.6 million employees, 3,125 writes and as many reads a second, 38 routers, and TLS between nodes. The second throttle as it first was. 3.5 million requests passed the check.

| | Write p50, ms | Write p99 | Read p99 | Longest | Failed |
|---|---|---|---|---|---|
| Before | 8.4 | 25.8 | 21.2 | 90 | 0 |
| Until verified: **372 s** | 14.3 | **167** | 157 | 667 | 0 |
| Cutover, rollback, cutover | 10.5 | 29.9 | 22.4 | 140 | 0 |

**It missed both targets, and 20 ms was missed before the split began.** The hosts were busy. The load's machine waited 657 s for a processor against 1,580 s of work, and the
shards' machines 6 to 24% as long as they worked. With no load, one hop had a median of 1 to 2.5 ms and a p99 of 2 to 8, and a request takes two. Reads were nearly as slow as writes,
and after the copy had ended there were still 15 s with a p99 of 80 to 330 ms. So this run cannot say how much the copy itself cost.

It does show how the throttle meets noise that it did not cause. It raised its target to between 24 and 135 ms, and still copied only 2,000 to 4,000 records a second on each shard.

| Fault, at that load | Failed requests | The rest |
|---|---|---|
| An agent is paused for 12 s | 243, all sent within two seconds | No failures; too noisy to say more |
| An agent is killed | 55 | p99 as before, from the next second |
| The leader loses power; 8 s later a second controller does, and is restarted | 0 | p99 as before. The two had a new generation 4.6 s after the restart. |
| Half of the routers are cut off for 15 s | About 11,500, over 33 s | Medians of up to 25 s |

Nearly all of the last row got no reply at all. The load generator went on sending to a silent router until each request timed out, so that row measures it more than the product.
`drive` now passes over a router that has been silent for a second, as a balancer would.

## Second run
The [third throttle](third-throttle.md) keeps its pace through simulated noise. Does it on real machines? And what does a silent machine of routers cost a client that turns away from it?
The same fleet and load, with a new seed.

| | Write p50, ms | Write p99 | Read p99 | Longest | Failed |
|---|---|---|---|---|---|
| Before | 16.4 | 145 | 144 | 577 | 0, and 19 in the warm-up |
| Until verified: **320 s** | 12.3 | 136 | 129 | 530 | 0 |
| Cutover, rollback, cutover | 10.8 | 49.8 | 34.0 | 269 | 0 |

2.8 million requests passed the check. **It does not keep its pace.** Writes were no slower during the copy than before it, and still the last shards copied 1,000 to 2,000 records a second,
because "too many writes have lately taken over 22 ms". The routers' and the load's machines waited for a processor 14 to 28% as long as they worked. Our reading is that real noise comes
and goes over tens of seconds, so the throttle takes each return of it for its own doing. Finished shards meet the same noise, and could tell it apart; that is not built.

With half of the routers cut off for 15 s, 48 requests failed, all sent in the first second. Others that were sent to those routers waited for up to 28 s, and were then answered.

On machines as noisy as these, no run can show a p99 of 20 ms. A larger run must first find a quiet load machine, and should be judged against its own p99 before the start.
