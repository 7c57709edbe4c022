# After an agent's restart, `cutover` no longer called off a rollback that waited for a suspended layout
Status: fixed. Row: none. Checks: `search-waiting-rollback-not-called-off`

## Who found it
An independent tester (a model).

## How it showed
The old layout refused writes for good, a rollback waited for it, and the agents restarted. `cutover` was then refused, so the rebuild could not be contracted. No release has it.

## Cause
The [gate's exception](index-rollback-refused-while-suspended.md) held only while some layout was reported as serving. An agent reports a switch that it has seen through, so one that starts during the wait reports none.

## Fix
The gate disregards an intent towards a suspended layout, whatever was reported.

## Test
`IndexSuspensionsTest.soDoesOneAfterTheAgentHasForgottenWhichLayoutServes`, refused with `intent_unreported` without the fix.

## Cost
None.

## What failed on the way
Nothing. The model of the agent in those tests never forgets, which is why the first test missed it.
