# A filter on the stable alias, or a block, kept a rollback from ending
Status: fixed. Row: new. Checks: `client-stable-filter-bars-rollback` `client-read-only-layout-bars-rollback`

## Who found it
An independent tester (a model) of the clients.

## How it showed
1. After a cutover, the stable alias got a `nested` filter. Neither `rollback` nor `--detach` ended. With a filter on a field that only the new layout maps, it ended, and the alias showed what it had hidden.
2. The new layout got `index.blocks.read_only`. No rollback ended, and the aliases answered again from the suspended layout.

## Cause
1. On the way back the stable alias was not checked at all, and OpenSearch refused the whole change of the aliases.
2. That block covers an index's aliases. They had been opened before the move that failed.

## Fix
1. It is checked as the others are. If it does not fit, it follows with a `BlockingFilter`: a filter that shows nothing, fails a search, and keeps the team's filter as its name.
   `status` shows `alias_fails`, and the next cutover puts the filter back. So it goes for a filter that is restored with a lost alias, if the layout refuses it.
2. That block, or a full disk's, is lifted for the change and set again. Aliases open only [onto a layout that has them](alias-reopens-at-takeover.md).

## Test
In `AliasesTest`, `aStableAliasWhoseFilterCannotFollowARollbackShowsNothingUntilTheNextCutover` and `theAliasesLeaveALayoutThatIsBlockedAndTheBlockStays`. Both cases of each failed without the fix.

## Cost
Direct searches fail after such a rollback until the filter is replaced. An agent that dies while a block is lifted leaves it off. Three more reads of metadata every 10 s.

## What failed on the way
Rejected on paper: the filter that the alias had before the cutover, which would show what the team has since hidden.
With the block lifted only for the aliases, the second check still failed: it also forbids the layout's drop, which now lifts it.
