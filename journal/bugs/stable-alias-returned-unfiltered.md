# A stable alias came back without its team's filter
Status: fixed. Row: none. Checks: `client-stable-alias-returns-unfiltered`

## Who found it
An independent tester (a model) of the clients.

## How it showed
The serving index was deleted, or lost with its disk. The alias was made again, and showed ten documents where its filter had shown three.

## Cause
Only the index that had the alias recorded its filter.

## Fix
Each time that the agent sees to the alias, before it moves it and every 10 s, it notes a changed filter on the first shard, for each attached layout. An alias that is made again gets that filter.
The table is made when a filter is first seen, so the feed's format stays 4.

Left: a filter that was added in the last 10 s before the loss. Other aliases are lost with their index, and stay away.

## Test
`AliasesTest.aStableAliasThatWasLostWithItsIndexComesBackWithItsFilter`, which failed without the fix, and `FeedTest.theStableAliasesFilterIsKeptUntilItIsTakenOff`.

## Cost
A small query for each layout every 10 s.

## What failed on the way
A copy of the filter on the other layout was rejected on paper: an empty disk loses both.
