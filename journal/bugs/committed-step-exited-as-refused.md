# A committed step that met a blocker exited as a refusal
Status: fixed. Row: X4. Checks: none

## How it showed
`start --wait` on a table with a misfit exited 3, as a `start` that a gate refuses does. A script that took 3 for "nothing changed" left a migration running.

## Cause
`MigrationVerb.verdict` had only the codes of the other commands to choose from.

## Fix
Such a wait exits 6, or 4 if it ends at misfits. At first misfits gave 6 too, and `guard-views-pass-row-security` stopped at that: like other scripts, it takes 3 or 4 for "some records are in the way".
Misfits and differences are both records that the layouts do not hold alike, and `repair` takes up both, so they now share 4.

It is not 5, which asks for the command to be sent again or watched on: here the work has come to rest, and the output has the blocker.
A cutover that every store declines still exits 3, since no slice has moved and nothing goes on.

## Test
`WaitingTest.aCommittedStartThatMeetsABlockerDoesNotExitAsARefusal`, which was expected to fail before, and the table of codes in that class.
