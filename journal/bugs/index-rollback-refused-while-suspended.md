# An index's rollback was refused while its old layout was suspended
Status: fixed. Row: H11. Checks: none

## Who found it
The manual admitted it. An independent reviewer (a model) listed it.

## How it showed
After a cutover, with the old layout suspended, `rollback` was refused, and somebody had to come back later and give it again.

## Cause
A gate, although a switch that is already committed waits safely for its target.

## Fix
A plain `rollback` is accepted. The new layout answers until the old one has caught up, and the switch then follows unaided. `--all` and `--detach` stay refused until then,
before they change anything, since they would give up the only layout that answers.

## Test
`IndexSuspensionsTest.aRollbackToASuspendedLayoutWaitsForItAndACutoverCallsThatOff`. That class, `IndexSimulation` and `SearchSuspensionIT` expected the refusal, and now expect it of the other two forms.

## Cost
None.

## What failed on the way
Only lifting the gate left no way on if the old layout never came back: the test's `cutover` was refused with `intent_unreported`. It now overtakes such a rollback.
