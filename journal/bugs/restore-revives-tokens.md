# A restore of the controllers revived revoked tokens
Status: partly fixed. Row: S6. Checks: none

## Who found it
The project's own documents.

## How it showed
By reading: a backup holds the tokens of its time, and routers take any table with a higher revision.

## Cause
Nothing outside the lost part of the log was asked about it.

## Fix
A routing table carries the log's time and the names that have been revoked. Before a router takes up a secret that it lacks, it tells the controllers what it holds, and `RevivedTokens` ends each secret that came with a recovery and that the router has seen end. That only takes away, so routers may speak in any order. Left: the controllers honour the token until the first router has reached them, and for good if every router has restarted. A router that is cut off still honours a revoked token, since it must serve without controllers.

[A later fix](second-restore-mixes-up-tokens.md) gave each token a time of its own, and has a router speak after a recovery alone.

## Test
`TokensTest.aRouterEndsWhatARecoveryHasRevivedAndNothingElse`, and `ControllersIT.routersOutlastEmptyControllersAndKeepARestoreFromRevivingAToken`. On the old code the second stops before the token, at the retired router.

## Cost
One more call from each router when a token is added or rotated.

## What failed on the way
Holding every token after a recovery would stop the applications, which a loss of the controllers must not. The first design took a token that a router lacks for a revoked one. A router that had joined controllers on empty folders would then have revoked them all.
