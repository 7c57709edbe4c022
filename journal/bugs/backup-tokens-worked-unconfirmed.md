# Recovered controllers honoured revoked tokens until a router told them
Status: fixed. Row: R2. Checks: none

## How it showed
Back the controllers up, revoke a token, and restore. The token gave commands until a router had called, and for good if every router's folder was lost too.

## Cause
[The earlier fix](restore-revives-tokens.md) let routers take tokens away. So a token worked until it was disproved.

## Fix
A recovery moves every token to `Policy.unconfirmed`. A router confirms one if it has seen a change of it that is no older than the backup's last, and only the secrets that both know.
A rotation confirms it too, with no grace for the old secrets.

They are kept in a map of their own, and not flagged, so that code which knows nothing of this finds no token. The routing table leaves them out, and their times too:
a router that had noted a time with no token could never confirm that token at the next recovery. What agents pass on to a cut-off router still lists them, since that list only takes away,
and the router would otherwise drop the very tokens that it is to confirm.

## Later: only a running router confirms
A router that was stopped before the revocation, and started first, confirmed the token until one that knew better called. Waiting for every router on the roll would not have helped: all may have been stopped.
Now a router marks what it reads from its folder as recalled, until a table of the controllers names that token again. A recalled token can be ended and not confirmed. The mark is for each token,
since a table from after one recovery says nothing of the unconfirmed ones, and the next recovery would have got them confirmed.

After a loss of power, and with `serve`, no router has kept running. So `tokens confirm` lets the cluster's owner say so without handing out new secrets.
`TokensTest.aRouterThatWasStoppedAtARevocationConfirmsNothingAfterAnyRecovery` shows it.

## Test
`TokensTest.aRevokedTokenStaysSoBeforeAnyRouterHasReachedRestoredControllers`, which was expected to fail before, and the two after it.
