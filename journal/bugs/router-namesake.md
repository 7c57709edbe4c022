# Two routers with one name shared a place on the roll
Status: fixed. Row: L13. Checks: `control-router-namesake`

## Who found it
An independent tester (a model), of the controllers.

## How it showed
A second router was started under a running one's name, at another port. Both served. With the first paused, contract went through
on the second's confirmation. The first's clean stop then retired the second.

## Cause
The roll was keyed by name, and a join from another URL overwrote the entry.

## Fix
A router is its name and its URL. A namesake is listed as `NAME@URL`, and watches, confirmations and leaving all go by `Roll.placeOf`.
An entry never changes its place, so a confirmation on its way cannot land on another's. The stored form is the same.

## Test
`GatesTest.aRouterUnderAnothersNameNeitherConfirmsNorLeavesForIt`.

## Cost
A router that crashes and comes back at another address leaves its old entry, which blocks contract until it is retired. Nothing can tell that from a paused one.

## What failed on the way
Two routers that give the same name and the same URL are still one. Agents are still keyed by name: no gate counts them.
