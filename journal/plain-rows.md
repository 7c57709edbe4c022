# Copying a move's rows without making records of them
## The problem
A row cost a move 38 µs of CPU in trials, and 81 on its way to seven shards, where the bare steps add up to 7. Each was rendered as text to be measured, twice, and again to be sent.
The new store parsed it into a record, put that into an array, and took it apart. Each link scanned all of its old shard.

## The roofline
Earlier trials, in µs for each row, on a busy machine:

| | Flat, 157 B | 101 columns | 6 kB of `jsonb` |
|---|---|---|---|
| As it was: old store + new + agent | 20 + 14 + 3.5 | 134 + 137 + 23 | 810 + 1,090 + 190 |
| Binary `COPY`: out + agent + in | 1.0 + 0.8 + 1.7 | 13 + 6 + 21 | 124 + 60 + 570 |
| Indexes; both digests | 1.7; 1.7 | 0.9; 35 | 0.8; 240 |

## Options
[plain-rows.patch](plain-rows.patch) has the ways take turns over a million flat rows, in chunks of 4,000, into tables with a primary key and triggers like ours. One run.

| µs for each row | Old store | Agent | New store |
|---|---|---|---|
| Binary `COPY` | 0.73 | 0.58 | 2.12 |
| An array for each column, in binary, unnested in the select list. **Chosen.** | 1.48 to 1.70 | 0.33 | 2.40 |
| The same, unnested in `FROM`, which stores every value once more | 1.48 | 0.33 | 3.29 |
| The chosen way into a table with no triggers | 1.48 | 0.33 | 2.34 |
| Finding a chunk's end in the index; adding up its stored sizes | 0.12; 0.27 | | |
| A digest: of each value's text; of the arrays; of numbers and dates as numbers (**chosen**) | 0.72; 1.27; 0.48 | | |

`COPY` is about 0.8 µs cheaper, a tenth of a row's whole cost. It lost for its round trips. It takes four into the new store for each chunk, and two more for each further table, and
holds its rows across them. Any acknowledgement may wait for such a row, and so for a paused agent or a distant store. Arrays go through the one call that had the guard already, so no rule and no model changed.
They also choose by column: a type with no fixed binary form goes as text, and the rest stay binary.

A staged copy, into a bare table that is swapped in, took 5 to 12 s in a prototype and never held 20 ms. Building the key afterwards saved 0.9 µs there and no time, and [for splits](staged-copy.md) the swap's burst cost more than it saved. It was not built here.

A chunk that fails for any reason of its data changes nothing, and goes again as records, which find the misfit. So does one that comes out over 3 MB, since a stored size is only a guess at `[1e100000]`.

## One read for all links
The links of an old shard may be in different agents. Any agent may run any link's chunk, since the new store's compare-and-set decides. So the worker that reads a chunk delivers
it to every link that stands at the same place, and verifies it for them too. One whose digest differs drops out for that range, and its own worker looks closer.

| Option | |
|---|---|
| A cache of chunks in the agent | It needs all links in one agent, and in step. Not built. |
| Leases in the old store | A write there for each chunk. Not built. |
| Each range falls to one worker, and to the next when it stands still | Built. The old store keeps only the first survey's cuts, so that all links have the same ranges. |

A new shard still scans its rows once for each old shard that feeds it, to verify them.

## Result
`bin/bench copy --records 1000000`, in µs for each row: old store + new + agents. One run each on a shared machine, whose load was about 25 before and 55 after. They were not
alternated, and include the index build, the looks and the agents' compiler, which the first shape pays for.

| | Before | After |
|---|---|---|
| Flat | 5.4 + 8.4 + 2.6 = 16.3 | 4.1 + 8.0 + 3.3 = 15.4 |
| 101 columns | 154 | 118 |
| 6 kB of `jsonb` | 546 | 460 |
| Two tables, with a further unique index and a foreign key | 21.3 | 17.5 |
| Flat, as a group | 17.0 + 10.4 + 1.6 = 29.1 | 3.7 + 6.3 + 1.0 = 10.9 |
| Flat, to 7 shards by hash | 71.7 + 11.4 + 6.3 = 89.5 | 12.3 + 16.8 + 7.4 = 36.5 |

The servers' profile is flat: no function has over 4%. On a quiet machine `bin/bench move` then took 20.7 s at a p99 of 36 ms, in one run with other changes. Its chunks took only 25 stream-seconds, and
two streams held 16 ms. So the room that the live mirror leaves under the p99 sets the time, and no longer the cost of a row.

## Many links
A reshard of 100,000 rows from 4 shards to 16 makes 16 links or 64. At rest each asked for its outbox 40 times a second, took it 5 times, and read both journals.
One link of each old shard now asks for all, and the others nap. Marks rest with the outbox, and a server's links share one glance.

| On 7 busy cores, one run each | 16 links | 64 |
|---|---|---|
| Cores at rest, before | 0.89 | Not verified in 200 s |
| After | 0.41 | 0.63 |
| CPU seconds until verified, before | 154 | |
| With the shared read | 108 | 635 |

We had blamed the scans. Sampling the servers showed that the copy and verification were 2% of it. Looks were three quarters, and the throttle's probes most of the rest. A link that only waited
for the others took looks back to back; it now polls a small query. The looks' shared half, about the server as a whole, is still asked once for each link.
