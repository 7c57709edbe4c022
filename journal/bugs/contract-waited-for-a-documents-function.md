# A committed contract waited for a function that only `document` uses
Status: fixed.

## Who found it
A developer (a model), by reading.

## How it showed
The step that cannot be undone was accepted, and then stood still until the function was made in the new store.

## Cause
Nothing ran the query there before contract.

## Fix
After cutover each link's look has its new shard plan the query. A failure is the blocker `bad_document` at contract's gate.

## Test
The end of `SearchMoveIT.noSearchMissesWhatChangesInTheNewStoreWithNoWrite`.

## Cost
A few more queries in each look at an indexed dataset's link after cutover.

## What failed on the way
The trial that `plan` makes of an index was not used: it creates the feed's schema and alters a type, which is too much for each look.
