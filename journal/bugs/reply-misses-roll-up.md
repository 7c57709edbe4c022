# A write's reply lacks what a new table's trigger wrote to the root's row
Status: open. Row: new. Checks: `write-reply-misses-roll-up`

## Who found it
A tester (a model) of the fixes to ETags. It is older than those.

## How it showed
After a split's cutover, a plain `AFTER` trigger on a new table kept a total in the root's row. A batch's reply had the earlier total, as version 3.1. The stored record had the new one, as 3.2. Nothing is lost.

## Cause
Not traced. It may be of a kind with [the mirror in the middle of a statement](mirror-in-mid-statement.md).

## Fix
None has been tried.

## Test
Its check, as an expected failure.
