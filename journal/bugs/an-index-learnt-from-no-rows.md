# An index learnt from no rows
Status: fixed. Row: C4. Checks: `field-vector-index-built-empty`

## Who found it
A model that restated public reports about pgvector.

## How it showed
After a column was widened, a search by an IVFFlat index ranked all 4,000 rows, where it had ranked 116.

## Cause
Within one store, the plan's SQL makes every index on the empty table. IVFFlat takes its lists from the rows that it is built on. BRIN has a relative of that: pages that come later are in no range until a vacuum.

## Options
| | For | Against |
|---|---|---|
| Hold back every index that the copy does not need, as foreign keys are | The copy gets faster too, and HNSW is built once | A stored list, and each index's comment, options and partitions to make again. It belongs with the split's speed, where it can be timed. |
| Build again, concurrently, those whose method is not known to be indifferent | `REINDEX` keeps all of that, and migrations that 0.6 began get it | HNSW is filled twice. The build waits for older snapshots, as a move's does. |

We took the second. It goes by the method and not by a list of extensions: all but B-tree, hash, GiST, SP-GiST and GIN are built again. A move already builds such indexes after its copy.

## Test
`TrainedIndexesTest`, on BRIN, so that it needs no extension. Its three cases failed without the fix.
