# Two mutants survived, and most of the others had not been run
Status: fixed.

## Who found it
A model that reviewed the tests. `move-copy` guards the first failure that matters: a copy that undoes a live write.

## How it showed
With the guard of a plain copy taken out, the seed that broke the stores in memory passed on PostgreSQL. No run had reached 35 of the other mutants.

## Cause
In memory an unguarded chunk overwrites a later update. On PostgreSQL a chunk only inserts, so the table's own key stops it there, and the agent takes the guarded way for records.
Only a delete leaves nothing to fail on, and only if no other record of the chunk was written.

`verify-copied` was stopped after its ten minutes, on a busy machine. It needs a restore that takes the copy back under a round of verification, which few seeds reach.

## Fix
Each has a test of its own in `PlainRowsTest`. Without the guard the first shows the deleted record again.

## Test
One run of `bin/mutants --jobs 3` caught 67 of the 68, in under 40 minutes beside other work. `verify-copied` was then caught alone. That run came before most of 0.6's fixes to restores, the port and the controllers.

## Cost
None in the product.
