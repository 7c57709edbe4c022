# A load that no rollback carried could be lost
Status: fixed, by keeping it. It was L1 of 0.6's known issues.

## How it showed
A load with our triggers off went into a move's new store after a rollback had closed it, or just before a detach. It never reached the old store. Following each way on showed where it was then destroyed:

| Way on | Before | Now |
|---|---|---|
| A write of that record in the old store | The landing replaced it. | It is saved in `repairs` first. |
| `start` after the detach | The catch-up replaced the records that had been written since. | The same |
| `verify`, `repair` | Named, and carried or saved | As before |
| `rollback --all` | Kept only if that store had served, or `verify` had found it | Kept |
| Contract, for a late load into the old store | Dropped | Kept |

## Why it is not carried
Once the old store serves, it may have written the same record, so only an operator can choose. A detach must not wait for the new store, and a carry takes as long as the load is large.

## Options
| Option | Verdict |
|---|---|
| Copy the whole table when a look finds its triggers off | The look would last as long as the copy, and a load in many transactions would be copied several times. |
| Refuse `start` after such a detach | It leaves ordinary landings, a lifted detach and a suspension's catch-up. |
| Ask the marks in each landing | A catalog query for each table, on every write's path |
| Have the look put the marks into a constant function | Built first. A landing between the load and the look replaced its record unsaved, and one that had waited for the load's lock always did. |
| Ask once for each plan, by scans that are planned away, as a split does | It would lock all of a group's tables in each landing. |
| The same by the tables' numbers, in a branch that never runs | Chosen. The plan depends on the tables and locks none. A landing asks before it stores and again afterwards, and starts over if the answer has changed. |

The old store had no marks. It now has them, and saves in the same way after cutover. It is told no verdict, so its marks are renewed as each round begins, and contract compares with those.

## What failed on the way
A readmit that takes back added columns makes a trigger of ours for the length of its landing. The second question took that for a load, so the landing started over for ever, and the restored disk stayed closed.
`NewcomerTablesTest` showed it, which had not been run again after this change. The marks now leave that trigger out.

## Cost
A landing evaluates two constant expressions more, and runs no further query. They are planned again whenever one of the tables is analyzed, which reads each table's triggers. Neither was timed.
Records that a load has not touched are saved too, since nothing tells them apart. An old store that was loaded after cutover goes on saving each record once, also after the repair.
`status` names the table until a round has ended, but does not count what was saved.

## Test
`UncarriedLoadsTest`. It replaces two cases of `LastCopyLostTest`, which asked for the load to be carried unasked.
