# How writes reach an index, and how searches keep P3
## Where writes are captured
An index lasts, while a table migration replaces every generated function and trigger beside it, and may replace the root table.

| | Option | Against |
|---|---|---|
| 1 | Generate the index's capture into each generation of code | Every step of a table migration would have to know of indexes, and each index change would replace the code. |
| 2 | A trigger on our own version table. **Chosen.** | One more row trigger for each layout and write. |

Every kind of write already raises a version, and a table's copy does not. The layout is the trigger's argument, because a row that listed
the layouts would be invisible to a writer with an older snapshot; `FeedTest` has that case.

Each layout has its own outbox rows and courier, though one bulk could serve both. A switch away from a dead layout must drain the live
one alone.

## Versions
An outsider's `_update` raises `_version` by one, which would make our next write a conflict that looks like success. Our versions step by
256. So the next one lands anyway, and a conflict with a version that is no multiple of the step is known not to be ours.

## P3: two ways
| | Way | Cost |
|---|---|---|
| 1 | Close a fence, drain and refresh the target, open it. **Chosen.** | Searches are held at each switch. |
| 2 | Send every record to the old layout before the new one. Built in commit `2d95714`. | Each write pays two bulks in series for the whole window, and a search may show less than the one before. |

The second still needs the fence's row, as a route: after a detach, an agent with old orders would otherwise search a layout that is no
longer written.

They ran alternately on machine B, by `bin/bench reindex --only switchback --runs 1 --records 100000 --warm-up 14 --throttle off`, which is
5,000 writes and 50 searches a second. Times are in ms, for each of three runs.

| | Fence | In order |
|---|---|---|
| Write median, both layouts attached | 54, 90, 38 | 1,951, 195, 164 |
| Write p99 then | 4,448, 8,131, 4,289 | 10,350, 7,885, 9,208 |
| Search p99 before the rebuild | 1,184, 1,303, 1,526 | 991, 1,364, 1,816 |
| Longest search at a switch | 3,090, 3,555, 2,008 | 2,593, 2,033, 1,726 |
| Failed searches, and violations | 0 | 0 |

The fence costs about a second, once. Order costs every write for the whole window, which may be 14 days, and promises less.

**These runs were overloaded**, by the hot record that [they led me to](reindex-speed.md#what-was-in-the-way). That magnifies any delay
to a write, so the gap between the ways is overstated, and they have not been repeated since the fix. Neither way kept a search within
500 ms, even with no switch near: most of a search's time is its wait for refreshes.
