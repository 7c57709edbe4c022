# A copy on many shards of one machine overloaded it
Status: partly fixed. Row: H10.

## Who found it
The benchmarks of an earlier release, in which 54,513 requests failed during a copy on 64 shards. The manual admitted it.

## How it showed
Tried again with 32 shards and all nodes on four cores, a retype of 1.9 million records, and 60 clients that each wrote every 0.4 s. In the copy's first 45 s
the median write went from 9 to 195 ms and the p99 from 74 ms to 2.4 s. No request failed at that size.

## Cause
Each shard had a throttle of its own, which began at one stream and fell no lower than 0.15 in an overload. Each then learned to excuse the load of the others. Each also probed 100 times a second.

## Fix
`SharedPace` gives an agent's shards one budget of streams, from two at the start down to one. It cuts each shard's share by the same factor, so nobody waits for a shard that hangs.
The pause between probes grows with the number of shards at work. A shard that works alone, or whose throttle is off, is paced as before.

The same trial then had a median of 46 ms against 19 before the copy, but its p99 was still 2.4 s, and it copied 306,000 records in that time against 1,662,000. Each is
one run, on a machine that other work kept very busy. The measured time includes the other shards' own start, which no throttle paces. What makes up that p99 was not looked into.

Routers' refusals do not steer it, since an agent does not hear of them. The 64 shards and 300 routers of the benchmark were not run again.

## Test
`SharedPaceTest`.

## Cost
A copy on many shards starts slowly, and takes longer wherever writes queue.

## What failed on the way
The first form kept a longest rest of 1 s, divided by that factor. `SharedPaceTest` showed that 64 shards then still kept three streams busy, not one.
