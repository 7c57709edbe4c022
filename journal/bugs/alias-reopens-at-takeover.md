# A stale layout's aliases answered again when an agent took over
Status: fixed. Row: new. Checks: `search-new-agent-reopens-stale-alias`

## Who found it
An independent tester (a model) of the fixes for searches. The two relatives below were found by reading.

## How it showed
A layout was behind, and its aliases were shut. Over two restarts of the agents they answered from stale documents for 5 to 8 s.
Dropping any other layout opened them too. And while a switch waited for its target, the serving layout's aliases were not shut when it fell behind, nor opened when it came back.

## Cause
Opening was a side effect of pointing the alias and of dropping a layout. A new agent points it at once, and took "not yet known to be behind" for "current".

## Fix
Opening is a step of its own, in `AliasGuard`. It needs evidence: this agent has found the primaries trusted, and each shard has told it that no record changed unseen.
The guard sees to the layout that the fence names, before anything that can wait. A layout that goes opens the aliases only if it is the last.

## Test
`AliasShutterTest.theyStayShutWhenAnotherLayoutIsDropped` failed without the fix, as the check did. `IndexOutageTest.anAgentThatTakesOverOpensThemOnlyOnceItKnowsThatTheLayoutIsCurrent` and
`theyAreShutAndOpenedAlsoWhileASwitchWaitsForItsTarget` use a call that did not exist, so they could not be run without it.

## Cost
Aliases that an earlier agent shut stay so until every shard has answered the new one.

## What failed on the way
Nothing. A search that skips closed indexes, by a wildcard or `ignore_unavailable`, still reads the layout. A wildcard matches the layout's own name too, so only a block on
the layout could stop it. Catching up must read the layout, and OpenSearch lifts a read block by itself.
