# An extension's rows, and a new table's, were left behind
Status: partly fixed, by refusals. Checks: `group-extension-rows-left-behind`, `field-extension-rows-stay-behind`, `listed-new-table-lost-with-old-disk`

## Who found it
Independent testers (models). Rows in an extension's table were missing after cutover, and one written there then was gone after a rollback. A table made before `amend` lost ten acknowledged rows with the old disk, and the other halves of their transactions stayed.

## Cause
Capture, the copy and verification all go by the list of members. A table that is not on it passed each of them in silence.

## Fix
The port's commit is refused if its locks show a write to an extension's table (`move_outsiders.sql`). A new table [has two copies](new-tables-had-one-copy.md). `plan` and the cutover gate compare extensions' rows in both stores (`ExtensionRows`). [The decision](../tables-that-a-group-does-not-carry.md) has the options.

**Left open:** an extension's sequence is compared, but may be drawn from after cutover.

## Test
`OutsidersTest`.
