# With `normalize`, one ETag named two forms of a record
Status: fixed. It was A24 of 0.6's known issues. Check: `client-etag-names-two-records`

## How it showed
A record's array came unsorted from the old layout, and sorted from the new one after cutover, under the same ETag. A `PATCH` after cutover answered with the unsorted form, and a read of that version with the sorted one.

## Cause
`normalize` lets the layouts differ in form, and a handoff changes no version. A write's reply was the old layout's record, whichever layout served reads.

## Fix
While such a migration runs, a version shows at least its slice's epoch. The migration's end raises the shard's least epoch to that, so no version goes back. A write's reply is read from the authority. Moves had the first fault too.

| Option | Verdict |
|---|---|
| Raise the least epoch at each handoff, as for a changed type | That epoch is the shard's, and is fixed when a read is planned. In a canary it would be ahead of the other slices' writes, and a read could see the new authority before the new epoch. |
| Note the epoch of each slice's last handoff | It would spare the ETags a restart, but needs a column in two kinds of fence. |
| Show the slice's own epoch | Chosen. It is read in the same snapshot as the authority, and a write stores that epoch anyway. |

## Cost
Only a plan with `normalize` pays: a subquery in each read, a second loading for a split's write, and new ETags at a restart and at a move's `start`. None was timed.

## Test
`NormalizedTagsTest`.
