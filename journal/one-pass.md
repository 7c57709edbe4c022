# One pass for splits, moves and indexes
## The problem
Each kind of migration cuts keys into ranges, copies them, compares them in rounds and gives a verdict. Each had its own SQL for that, and the
three had begun to differ: only a split and a move kept verification behind the copy, and a split ended a range by a short chunk where the others
compared bounds. Any faster copy would have been written three times too.

## What is shared
| Where | What |
|---|---|
| `pass.sql`, `PassCode` | Surveying, dividing, which ranges are due, advancing one, restarting a round, the verdict and the totals |
| The agent's `Pass` | Sharing ranges among streams, sizing a chunk, and what is left of its range |

`Ranges` had 24 methods and four jobs. It keeps a link's progress; `Copies`, `Contents` and `Versions` have the rest.

## Options
| Option | |
|---|---|
| One table of ranges for all kinds | Running migrations would need their progress moved in an upgrade, and a link's ranges must be dropped with its move. The three tables already have the same columns, so one template serves them. Not built. |
| One set of functions that take the table's name | Dynamic SQL is planned at each call. Not built. |
| A split's ranges claimed by the agent too | Its chunk is one transaction, which must lock the range's row anyway, so `SKIP LOCKED` is the whole claim. In the agent, verifying just behind the copy would cost a further call for each chunk. Not built. |
| A move's round restarts when its fingerprint changes, as a split's does | A chunk of a move is several calls, and names only the round's number. One that was read before such a restart would count after it. So a move still ends the round with a void verdict. |

Misfits and differences keep their own tables: an index's are by document id and by version, and a move's carry the record.
