# A step waited for a long transaction with half of it done, and a recovery never got its lock
Status: fixed, but for a recovery behind transactions of over 15 s. Row: H1. Checks: `core-handoff-stuck-half-way` `core-contract-stuck-half-way`
`core-rollback-of-waiting-cutover` `core-readmit-starved` `core-catch-up-starved` `steps-readmit-passes-prepared-write`

## Who found it
An independent tester (a model), with fault scripts against a fleet. The same mistake in `rollback --all` was found by reading, and then shown by a test.

## How it showed
- A move's handoff closed its slices in one store, and could not open them in the other until a transaction there had ended, though that one used other slices.
- Contract moved the old store's fence on, and then waited for a report in the new store. Nothing was served meanwhile.
- `rollback` of a cutover that was still waiting, and `rollback --all`, raised the mirror's fence and then waited at the authority. No write was acknowledged.
- Under a job with overlapping transactions of 3 s, a restarted shard was never readmitted, and a suspended store never caught up.

## Cause
There was one lock for every change of a fence. The application's transactions and our own landings all held it shared, so each half of a step waited
for all of them, whatever slices they used and whatever the other half had done. Each try let go after at most 800 ms, also in an outage.

## Fix
Three rules. The steps and their order are the same, so the models are unchanged.
1. **A store waits for the application only to change a slice that is open there** (`lock_slices`). Our calls that carry records now hold a lock of their own,
   the carriers' lock, in place of the fence lock. `close`, `open`, `begin_readmit` and `detach` take only that one if their slices are closed or invalid.
   If they time out on it, they do not fail as contended, because the agent would then wait for the application's transactions to end.
2. **Where the open slices' store comes second, it is held first** (`Fences.hold`): a transaction takes its fence lock, the other store's half runs, and the second half commits in
   that transaction. This is for contract, a readmit of a link that is served, the detach of `rollback --all`, and a handoff to the store that still has the slices.
   Records go on landing under a hold, so the drain works. The server ends the hold of a silent agent after 3 s. Under an earlier release's functions nothing is held.
3. **A step that ends an outage keeps its place in the queue** (`LockAttempt.insisting`), for twice as long as the last try's holders took, up to 15 s.

## Test
`LongTransactionTest`, on PostgreSQL with a real agent: its five cases of this bug fail without the fix. `PatientStepTest` has the length of the wait. That the recoveries use it is
shown only by the two checks: the shard was served 5 s after its restart, and the store had caught up 10 s after its return.

## Cost
A recovery holds plain SQL's writers for up to 15 s. A hold keeps a store's writers waiting for the other store's half: a few round trips, or up to 3 s if that store hangs.
A landing takes as many locks as before. Neither was measured under load.

## What is left
Transactions of over 15 s that overlap without a gap still keep a recovery waiting. `status` names them. A longer wait would stall every writer for as long.

## What failed on the way
- The fix took a restart to have ended every transaction, so a readmit waited for none at invalid fences. A prepared transaction outlives a restart. An independent tester (a model) committed
  one in the old store after the readmit had opened the new, and the write was lost. An invalid fence now counts as open while the database has a prepared transaction.
  `LongTransactionTest.aReadmitWaitsForAWriteThatWasPreparedBeforeTheRestart` fails without that.
- The first design had `open` never wait for the application. But `open` also raises the epoch of a slice that is open, and a new store that declines closes one.
  A transaction in flight would then have committed past a closed fence. So the lock depends on the fences as they are, read again under the lock.
- With our calls holding both locks, no drain could run under a hold. With the fence lock taken first, a landing that fires a trigger would take the two in the opposite order.
