# Flyway's history went stale between `plan` and cutover
Status: fixed. Checks: `loss-schema-history-goes-stale`

## Cause
Only `plan` looked, and only for the table. A script that ran during the move was missing from the new store's copy, so Flyway would have run it again there.

## Fix
Until cutover, each look lists the scripts of both stores, and one that only the old store has blocks cutover. It is no fault of the verdict, which would also bar contract:
after cutover the scripts run in the new store. Scripts are compared by name and not by row, since a team may run the tool on each store.

## Left
A history that our role may not read is not compared.

## Test
`LeftBehindTest.aScriptThatTheNewStoresHistoryLacksStandsAgainstCutoverAlone`, and `MovesTest` for the gate.
