# An index's aliases, and its old indexes, answered with the wrong documents
Status: fixed. Row: R9. Checks: none

## Who found it
The manual and the journal admitted all four. An independent reviewer (a model) listed them.

## How it showed
From reading, and then in the tests below:

1. The aliases went on answering while the layout was known to be behind, as for all of a full comparison after a rewrite.
2. An agent that was paused just before it moved the aliases for a cutover moved them after the rollback.
3. An index that had been adopted through an alias stayed open under its own name after a rebuild's contract.
4. So did a dropped layout that an old disk brought back.

## Cause
Only a suspension shut the aliases. Nothing tied a move to the switch that it was for. Only an index that its plan had named was closed.

## Fix
1. They are shut once the layout has been behind for 2 s, and opened when it has caught up.
2. Each switch replaces a marker alias, in the same change and with `must_exist`, even if nothing else moves. The agent reads the marker and then the fence. So a late change finds no marker to remove, and fails whole.
3. Each superseded index is closed.
4. The catch-up from an old disk closes each layout of the index that the orders have passed. It is not dropped, since it may be the team's own.

Left: a search past the routers cannot have P2 or P3, as we are not on its path. With `ignore_unavailable` or a wildcard it skips the shutter.

## Test
`IndexOutageTest.theAliasesFailForAsLongAsTheServingLayoutIsKnownToBeBehind`, and in `AliasesTest`, on a real server, `aCutoversLateCallMovesNothingAfterTheRollback`, `soIsOneThatWasAdoptedByAnAlias` and
`aLayoutThatAnOldDiskBroughtBackIsClosedAndGivesUpItsAliases`. The first three failed with their fix taken out. The last tests the store's part alone.
By hand on a fleet, the alias failed while a trigger was disabled and answered afterwards, and an adopted index was closed at contract and again after a restore.

## Cost
Direct searches fail during a long catch-up, as routed ones do. One more alias, and one more read of the fence every 10 s.

## What failed on the way
Comparing the markers' epochs was dropped on paper: an index that was released with `--detach` leaves its marker, which could bar a later index of that name for good.
