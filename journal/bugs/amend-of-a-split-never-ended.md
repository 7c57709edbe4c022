# An amend that added a column to a split never ended
Status: fixed before any release. Checks: `operator-restore-forgets-amend`

## How it showed
The check hung in its first `amend`. The shard had noted that it owed its records a fresh epoch, and never asked for one. So it looked outdated for good, and no round began.

## Cause
The asking was in `Shard.apply`. In a migration an agent calls that once for each epoch, and `refit` for all else. The store tests' rig called `apply` again, which hid it.

## Fix
`refit` asks too, once the controllers answer.

## Test
The rig now calls what an agent would. With that, `StaleTagsTest.aColumnThatAmendAddsToASplitBringsAnEpoch` failed without the fix.
