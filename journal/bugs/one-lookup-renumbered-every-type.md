# One lookup renumbered every type
Status: fixed

## Who found it
An independent tester (a model). After a cutover, asyncpg gave a string for an `hstore` that had a codec, if the connection had also read an enum.

## Cause
Since [an earlier fix](type-number-led-nowhere.md), a driver that had looked up one type by number was shown the new numbers of all. The codec was registered under the old one.

## Fix
Only a type that was itself looked up by number is shown by its new one.

## Test
`TypeNumbersTest.aTypeKeepsItsNumberThoughAnotherWasLookedUp`.
