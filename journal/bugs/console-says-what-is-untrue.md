# The console said what was untrue
Status: fixed. Row: R8. Checks: none; it was seen in a browser

## Who found it
An independent tester (a model), in Chromium.

## How it showed
With either store of a cut-over move dead, "The way back" was green and offered a rollback that hangs. An index that was being rebuilt had "nothing to undo", and its audit log lacked the switches. With the search server stopped, its shards were drawn as verified. A green result stayed after it had been undone, and for the next user. A viewer's buttons looked usable. "None found" stood beside a shadow read's difference.

## Cause
The page took an open gate for a step that would end, though a gate says only that the command would be accepted. A shard's detail had its own figures, and neither a suspension nor a lost store. The result line was never looked at again, and the page did not know the token's roles.

## Fix
`Details` adds a suspension or a lost store to what each shard waits for. The way back names such an outage, and gives `rollback --detach` once `status` does. Those shards are faded. An index's page points to its migration, and has its entries. A result goes when the audit log has a later command, and at sign-out. The overview has the caller's roles. The panel of faults shows every fault that a shard reports.

## Test
`MoveConsoleIT`, `SearchConsoleIT` and both later cases of `ConsoleIT`. Each class failed without the fix, at its first new assertion. The panel of faults has no test of its own. The viewer's case used to click Resume; it now asserts that no button is enabled, enables that one by script, and expects the same refusal.

## Cost
None measured.

## What failed on the way
The first form dropped a result at any other command since the page was drawn. A colleague's command from just before ours then hid ours at once, which the test showed. Now only a command after our own entry does.
