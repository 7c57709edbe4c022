# A detach while the old server was down left only a way on that lost writes
Status: fixed, since [a detach can be lifted](../attaching-a-detached-store.md). Row: L11. Checks: `admitted-rollback-needs-false-statement`

## Who found it
docs/moves.md admitted it. An independent tester (a model) wrote the check.

## How it showed
The old server fails, the operator runs `rollback --all`, and the server comes back from a backup. The new store is healthy and has
every write, but the link serves nothing. Only `--old-store-lost-nothing` led on, and it lost the writes since the backup.

## Cause
The gate knew of a restart only once the server was back. A detach that is committed may have been applied, though no report says so,
and so no readmit may follow it.

## Fix
The command is refused before anything is committed. The leader waits up to 2 s for fresh looks, and refuses with
`old_store_unreachable` if the latest report of a link found its old server out of reach. No detach could have been applied there anyway.
The server then comes back to an ordinary readmit. The statement passes this gate, and still covers only the run last seen.

## Test
`DetachIT.aRemovalWaitsForAnOldServerThatIsDownSoThatItsBackupLosesNothing`, on a real fleet. The simulator's operator accepts this refusal
only for a detach with no statement, and only if an old server was down, cut off or lost the reply to a look in the last 5 s.

These fixes dealt the simulator's seeds anew, and the first 200 no longer restored an old store during a suspension. For a while the test ran more
seeds until one did, which a review by another model found to be an eased limit. Seed 292 is now pinned for that branch.

## Cost
A detach takes two looks longer, and up to 2 s in the first moments of an outage. A plain `rollback` never waits. One lost reply to a look can refuse a detach, until the next look.

## What failed on the way
A readmit after the detach would close the gap, but it is the model's mutant `readmits-detached`, which gives a stale write.
Refusing unless a fresh look *finds* the old server would refuse the detach whenever looks hang on a frozen new store, which is when it is needed.
So the gap stays where the failure is not yet known: after the command, while no agent reports, for a host that hangs until its look times out, and under
`detach_after`. The link is then held as before, and the new store keeps its records.
