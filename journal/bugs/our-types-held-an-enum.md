# Our types kept an application from dropping its enum
Status: fixed for enums. Check: `user-adopted-drop-type`

## Cause
A record's composite types had attributes of the column's type until an agent followed the change. Removing an enum's value takes a new type, a retype and
a `DROP TYPE` in one transaction, which therefore failed on an adopted table.

## Fix
While a dataset has one layout, our types hold an enum or an array of one as text, and cast where a table is written. Domains were already held as their base types.

## What is left
An enum in a unique or foreign key is compared with the table's own values. An index's SQL must see the real types. A composite or an extension's type shows
differently as text. Those still need a few seconds between the retype and the drop. Using the table's own row type would have covered them, but only for records of one table.

## Test
`AdoptedEnumsTest`.
