# A write whose document the index rejects is acknowledged, and searches do not find it
Status: open. Row: R9. Checks: none

## Who found it
The manual admits it. An independent reviewer (a model) listed it.

## How it showed
With a `long` field and a value that is no number, the write gets 200, and `status` names the misfit. Neither the writer nor a searcher is told.

## Cause
Only OpenSearch knows that it rejects a document, and says so after PostgreSQL has committed.

## Fix
None. Each way was weighed on paper:

| Way | Why not |
|---|---|
| Fail the write | It has committed, so only 504 would be true, and a retry would never end. Starting a migration may make no valid write fail. Plain SQL could not be told at all. |
| Undo the write | That drops a valid record for the sake of derived data. |
| Fail searches while a misfit stands | Any writer could stop every search with one value. |
| Index the other fields | The search would show a document that is not the record's. |
| A header that counts the misfits | It warns, and the answer stays as it is. |

The record is whole in PostgreSQL, and a new layout with a misfit cannot be cut over to. `ignore_malformed` in the mapping avoids most.

## Test
None that is new.

## Cost
None.

## What failed on the way
Nothing was built.
