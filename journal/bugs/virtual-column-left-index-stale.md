# A virtual column changed every record, and no index or ETag
Status: fixed. Checks: `server-virtual-column-leaves-index-stale`

## Cause
An index learns of changes with no write from a table's new files. On release 18, `SET EXPRESSION` on a virtual column rewrites nothing.

## Fix
The identity of each virtual column's expression is part of what a layout was made from, and of the forms that call for a fresh epoch. The identity and not the text, so that a change which is taken back counts too.
The agent adds it to the stored function's answer. Changing that function would have raised the feed's format, which the last release's agents refuse during an upgrade.

## Test
`SourceTest.soDoesAnotherExpressionOfAVirtualColumn`, on release 18.
