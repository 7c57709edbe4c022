# A search that took OpenSearch over 7 s always got 503
Status: fixed. Row: none. Checks: `client-search-slow-never-answered`

## Who found it
An independent tester (a model) of the clients.

## How it showed
An aggregation that OpenSearch answered in 10 s failed three times of three through a router. The manual gives a search 30 s.

## Cause
The agent counted the search's own time against its 7 s of waiting, and so had none left to check the primaries and the fence. The router gave up after 8 s.

## Fix
The store's time no longer counts, up to its 30 s. Meanwhile the agent looks at the primaries each second, so a cluster that hangs still fails the search after about 8 s.
The router probes the agent every 8 s, and waits on while it answers.

## Test
`SearchesTest.theTimeThatTheStoreTakesOverASearchIsNotCountedAsWaiting` and `SearchTest.aSearchMayTakeLongerThanAWriteWhileItsAgentAnswersProbes`. Both failed without the fix.

## Cost
One more virtual thread for each search, not measured. The Java client's default timeout of 15 s stays.

## What failed on the way
Nothing. Only raising both limits would have made every search of a hung cluster take 37 s.
