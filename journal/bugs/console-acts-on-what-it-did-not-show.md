# The console acted on what it had not shown
Status: fixed. Row: R8. Checks: none; it was seen in a browser

## Who found it
An independent tester (a model), in Chromium.

## How it showed
A dialog that showed epoch 8, round 2 approved epoch 10, round 3. Cut over, opened at a canary, cut over another plan that had since been started under that name. Throttle put back a rate that a colleague had changed. After Back, or while the next page was loading, a button acted on the first migration, and its result appeared with no name on the second one's page. Verify ended an approval with no word.

## Cause
A command carried only a name, and a dry run binds nobody. The page kept the last migration that it had drawn until the next one had arrived. Throttle sent both fields.

## Fix
A migration's detail has a `Basis`: its layout's id, the epoch, the verify round and whether it is approved. The console sends the one that it showed with each command and dry run, and `Bases.require` refuses with `changed_since_shown` in the same decision as the command. Rollback, pause, resume and throttle are held only to the layout's id, since a page that is a second old must not stand in their way. An open dialog tries again when the basis changes, and so shows the refusal. Leaving a page closes its dialog and hides its buttons at once. Throttle sends what was changed, and Verify asks first if there is an approval.

## Test
`DetailsTest.aCommandIsHeldToWhatWasShown`, and `ConsoleIT.aButtonActsOnlyOnWhatThePageShowed` in Chromium. Without the fix the second failed at its first case, the throttle; its later cases were not run on the old code.

## Cost
A cutover, approval or verification that races with any change of epoch is refused once, and must be given again. While the leader is still of the earlier release, it ignores the basis.

## What failed on the way
Nothing in the condition itself.
