# The advised repair overwrote the only copy of a load
Status: fixed. Row: L7. Checks: `write-repair-takes-stale-side`

## Who found it
An independent tester (a model) of writes.

## How it showed
After a retype's cutover, a bulk load ran on the application's table with its triggers disabled. `verify` found the differences, and `status` advised `repair`. That
deleted the 100 loaded rows and took back an update. They were saved in `repairs`, but nothing said so.

## Cause
The advice was always a repair from the authority, which after cutover is the new layout. We knew that a trigger had been off, but not on which side, and `verify` erased even that
when it armed them again.

## Fix
The table `trigger_marks` holds each table's mark of our triggers as we left them, and whether someone had changed them before we next did (bypasses.sql). A verdict with no difference clears
it. The blocker `differences` names the side, and `status` advises `repair --from old` or `--from new`. If both sides were bypassed, or shards disagree, it advises no command.

## Test
`BypassTest` and `RemediesTest`.

## Cost
One more statement after each round of verification. After a dump and restore every trigger looks changed, so no repair is advised until a verdict is clean.

## What failed on the way
Nothing. A plain `repair` still starts from the authority, as documented. Writes between the load and the repair have [an entry of their own](load-replaced-by-other-layout.md).
