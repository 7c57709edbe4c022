# Hiding tombstones undid a team's change of its alias
Status: partly fixed. Row: new. Checks: `client-alias-change-overwritten`

## Who found it
An independent tester (a model) of the clients.

## How it showed
A script added each tenant's alias, and gave it its filter with the next call. Of 100, 3 to 6 lost the filter for good, and showed every tenant's documents.

## Cause
Each second the agent read the aliases, and wrote back those that did not hide tombstones. A change between the two calls was overwritten.

## Fix
An alias is rewritten only once three looks, a second apart, have found the same definition. Between switches nothing else rewrites one.

Left: a change that comes over 2 s after the last, and in the milliseconds of the rewrite; or in those of a switch.

## Test
`AliasesTest.anAliasThatItsTeamIsStillChangingIsLeftAlone`, which failed without the fix.

## Cost
A new alias shows tombstones for up to 3 s, where it did for 1 s.

## What failed on the way
No exact fix was found. The only condition that OpenSearch takes on a change of an alias is that it exists, and no call gives back what it replaced.
The index's `aliases_version` would show afterwards that something else had changed, but not which alias, nor to what.

`AliasesTest.aFilterThatIsSetJustBeforeTheSwitchsOwnCallFollowsIt` shows the switch's case, as an expected failure. Adding the aliases to the new layout first, and reading the old one again
before they leave it, would only move the gap, and would show each document twice meanwhile.

## In 0.7: a halt (L14)
A switch reads `aliases_version` before and after. One rise is its own, and one is allowed for each other alias that looks different. Any more leaves a marker alias, which halts a cutover until somebody deletes it.
A rollback only names it. `aFilterThatIsSetJustBeforeTheSwitchsOwnCallHaltsItUntilSomebodyHasLooked` replaces the expected failure.

An adoption now makes the stable alias read-only as it attaches, where it did so only once the layout served. A write block for that moment was dropped on paper. It stops our own writes too, so it cannot last through the copy,
which is when documents are overwritten. And an agent that died holding it would leave the team's index blocked. A writer that uses another name is still not stopped.
