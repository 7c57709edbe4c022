# The new store's return failed writes to the old one
Status: fixed. Checks: `user-unused-store-restart-fails-sql`

## How it showed
A move had never been cut over. Its new store crashed, and direct SQL went on. When that store came back, production's writes got `SB421`, which no framework retries.

## Cause
A readmit closes both stores, and the trigger refused a write to a closed slice at once.

## Fix
A readmit that closes an old store which was serving notes a time, a minute ahead. Until then the trigger waits for the slice to open. The writer holds the fence lock meanwhile, which
is harmless, since opening a closed slice does not take it. Above READ COMMITTED the snapshot would never show the opening, so it gets `40001`. The port's sessions wait at the gate as in a handoff.

## What lost
Treating the return as a suspension and a catch-up never closes the old store. But routed writes would have one copy during it, which `when_down: wait` rules out.

## Test
`DirectSqlTest.whereItIsAllowedItWaitsOutTheReadmitOfTheNewStore`.
