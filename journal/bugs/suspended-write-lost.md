# By default a move acknowledged writes with one copy
Status: fixed. Row: L3. Checks: `admitted-suspended-write-lost`

## Who found it
The project's own documents admitted it, in the README's limits and in docs/promises.md. An independent tester (a model) turned the
admission into a check, and under load and faults saw 13 keys lose writes this way.

## How it showed
With a plan that says nothing of `when_down`, stop the new store before cutover and write a balance of 100. The write gets 200.
Put the old store back on a backup: the balance reads 0, with 200, and `status` names no loss.

## Cause
The third release made `suspend` the default, to keep production writing while a new store is down. During a suspension a write
has one copy. Switchback promises two, from the start until contract.

## Fix
A new move whose plan does not say gets `wait`. `suspend` stays for a plan that names it, and for indexes, which hold nothing
that the records lack.

The default could not simply be flipped in the file's parser, for three reasons:

- `start` compares whole plans, so the unchanged file of a running move would have become "another plan", and a detached one could
  not have been attached again.
- A migration in one database refuses `wait`, and shared that default.
- The second release stored no choice. The third read that as `suspend`, and may have such a move suspended at the upgrade. Read
  as `wait`, it would never have caught up.

So a plan now travels with no choice, and the controllers fill one in (`Migrations.completed`): that of the migration which has the
name, or else `wait` for a move. `amend --plan` takes the running one's. A stored plan with none still reads as `suspend`. `plan`
and `status` say which applies.

## Test
`SuspensionsTest`: `aMoveWhosePlanDoesNotSayWaits`, `aMoveKeepsWhatItWasStartedWithAndAPlanThatDoesNotSayStillFitsIt` and
`aStoredMoveThatDoesNotSayIsSuspendedAsBefore`. On a real fleet, `StoreOutageIT` now leaves the choice out where it used to ask for `wait`.

`SuspensionIT`, `RestartDuringSuspensionIT`, `DetachIT`, `RestoreIT`, the move of `Bookings` and one case of `WrongShardIT` ask for `suspend`, and are otherwise as they were. Torture
names its choice for every seed, so each seed deals what it did.

## Cost
Availability. While the new store is down, routed and wrapped writes to its links fail with 503 or 504, until it is back or an
operator detaches it. With `suspend` they waited about 2 s. Reads and unwrapped SQL on the old store go on. A new store that
restarts is readmitted, which closes its links for a moment; one that comes back empty keeps them closed while every written record
is compared. Speed was not measured, and no code on the data path changed.

## What failed on the way
Nothing was tried and dropped. One gap stays: the third release's CLI fills in `suspend` itself, and the controllers cannot tell
that from a choice. The changelog says to start moves with the new one.
