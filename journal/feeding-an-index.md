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

## P3: two ways, one built
| | Way | Cost |
|---|---|---|
| 1 | Close a fence, drain and refresh the target, open it. **Built.** | Searches are held at each switch. |
| 2 | Send every record to the old layout before the new one | Each write pays two bulks in series for the whole window, and a search may show less than the one before. |

**The second has not been built or measured, so this is not yet a decision.** I began with the first because the second needs a fence
too: after a detach, an agent with old orders would otherwise search a layout that is no longer written. To try it, have
`IndexCourier.send` drain the older layout first, and let `IndexSwitch` open the fence straight after closing it.

The first way's hold has been seen only on overloaded machines: the longest search at a switch took 551 ms with 40,000 documents, and
2,284 ms with 500,000, against a goal of 500.
