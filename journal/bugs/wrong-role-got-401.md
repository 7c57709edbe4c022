# A router answered 401 to a valid token of another role
Status: fixed. Row: S5. Checks: `admitted-wrong-role-401`

## Who found it
The project's own documents admitted it.

## How it showed
An operator's token got 401 from a router, where the manual says 403.

## Cause
The routing table held only applications' tokens.

## Fix
It holds every token's hashes and roles. The routers of both earlier releases check the role, so they admit nobody new.

## Test
`TokensTest.routersCanTellATokenOfAnotherRoleFromAWrongOne`, which failed without the fix. That class's helper `accepted` now asks for the role, as a router does.

## Cost
Any token's change publishes a routing table. A running router learns of the older tokens with the first table after the upgrade.

## What failed on the way
Nothing.
