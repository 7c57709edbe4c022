# A write whose document the index rejects is acknowledged like any other
Status: open. Row: W5. Checks: none

## Who found it
The manual admitted it. An independent reviewer (a model) listed it.

## How it showed
The record is stored, searches do not find it, and only `status` says so.

## Cause
The index judges a document after PostgreSQL has committed the record.

## Fix
None. Nothing was built, for these reasons:

- Failing the write would be untrue, since it is applied. Undoing it would make a valid write fail because of an index, and plain SQL has been acknowledged by then.
- A header on the reply would be a warning, and the search would be as wrong. To be reliable it needs a query after every indexed write, because any agent's courier may have met the rejection. SQL has no place for it.

`ignore_malformed` in the mappings has OpenSearch index the rest of such a document.

## Test
None.

## Cost
None.

## What failed on the way
Nothing was tried.
