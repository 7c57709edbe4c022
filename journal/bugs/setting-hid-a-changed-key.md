# A writer's own setting hid a changed key from a move's old store
Status: fixed. Checks: none

## Who found it
It was suspected from reading, and then reproduced with an ordinary role.

## How it showed
After cutover, a wrapped transaction set `switchback.acting_<n>` to `on` and renumbered an order's lines. It was acknowledged, though a refund in the old store referred to one of them
and the same write without the setting is refused.

## Cause
That setting says that a foreign key's action is writing, which is no step of the transaction. Any role can make any setting.

## Fix
The action sets it to the number that a split's mirror uses for the same purpose, which a writer cannot read.

The move's other settings were read through, and not tried. `keys_being_put`, and `landing` where it turns triggers off, count only for our role, and `written_link` is set again by each write. By forging `wrapped`, `writer`,
`ties_before` or `progress`, a role that may write the tables can leave its own write unsettled, merge its steps, or make it one that cannot be undone. It can do as much with no forgery, by
calling `begin` and then committing without the wrapper. None of these undoes another client's acknowledged write, and [a rollback ends](undoing-met-a-later-write.md) after them.

## Test
`ChangedKeysTest.noSettingHidesAChangedKey`, which failed without the fix.

## Cost
One more function call for each statement in the new store, until contract. Not measured.

## What failed on the way
Counting the setting only inside a trigger was dropped on paper: a trigger on a temporary table gets there too. A role that takes backups can read the number.
