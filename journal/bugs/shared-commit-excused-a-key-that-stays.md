# After cutover, one client's write excused another's from a deferred key
Status: fixed. Check: `core-shared-commit-excuses-deferred-key`

## Who found it
An independent tester (a model) of the core.

## How it showed
A moved table had a deferred foreign key to one that stays. Separate clients wrote one record at once, and writes that named no parent got 200.

## Cause
Their writes shared a commit. The new store checks deferred rules after each client's write, but it lacks this key. The old store checks it once, at the end of the landing, by when a later write had mended the record.

## Fix
The old store refuses a shared landing if a deferred key joins the dataset's tables to another, as it does for a trigger. The agent then sends the writes singly.

## Test
`SharedCommitTest.norDoesOneExcuseAnotherFromAKeyThatStaysInTheOldStore`, which failed before.

## Cost
Such a dataset has no group commit from cutover until contract. Not measured.
