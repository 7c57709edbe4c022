# A refusal by OpenSearch was taken for an outage
Status: fixed. Checks: `server-large-document-stops-index` `server-heavy-search-repeated` `server-scroll-limit-halts-index`

## How it showed
An independent tester (a model) lowered a cluster's limits. One document of 11 MB suspended every search, a query that tripped a breaker was run a dozen times, and a
limit of 2 minutes on scrolls left an index unverified for good.

## Cause
Any status that we did not know to be the request's fault was the cluster's, and so the same request was sent again.

## Fix
Each of these is now answered by a smaller request, or given to the client. A bulk that gets 413 is halved, down to one document, which is then a misfit.
A scroll's time is halved. A breaker's 429 in a search's own phases goes to the client, while a full queue's is still tried again.

Reading the limits from the cluster's settings was dropped: our user may lack that right, and a proxy's limit is in no setting.

## Test
`RefusalsTest`.
