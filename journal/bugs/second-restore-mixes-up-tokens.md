# A second restore revived a revoked token, and ended a good one
Status: fixed. Row: new. Checks: `operator-second-restore-mixes-up-tokens`

## Who found it
An independent tester (a model) of the operator's tools. The ending of a good token came with [the fix for revived ones](restore-revives-tokens.md).

## How it showed
An older backup was restored, and then the latest, as `log_behind` advises. The router never stopped. A revoked token worked again, and an application's current secret got 401.

## Cause
A router's word was its last table, with one time for all tokens. After the first restore that table lacked what the router had known, and yet seemed later than the better backup.

## Fix
A table says when each token was last changed. A router keeps the latest that it has seen of each, from any table (`HeldTokens.with`), and tells that after every recovery.
What the controllers end on its word is dated as the lost command was, so it is no news to a backup that has the command.

## Test
`TokensTest.anOlderBackupThatIsTriedFirstNeitherRevivesATokenNorEndsOne`. It cannot be built without the fix, so only the check was seen to fail, by the tester. It passed afterwards.

## Cost
A name and a time for each token in the routing table. A router no longer calls when a token is added or rotated.

## What failed on the way
Repeating the table from before the first restore mends only the revival: the second table still says that the rotated token is gone.
