# A row whose key does not read back was never carried
Status: fixed, by a refusal. Checks: `group-key-that-prints-inexactly-lost`

## Who found it
An independent tester (a model). The `tsquery` `d & (e & f)` prints as `d & e & f`, which reads as another value. Its row was acknowledged, and contract dropped the only copy.

## Cause
A group's row is looked up by its key's text. This one was not found, and travelled as a delete. Verification, by reading, does the same: it looks again by key at whatever differs, and found the row in neither store.

## Fix
Wherever a move makes a key from a type that is not known to print exactly, it compares the value with its text read back, and fails if they differ. So the write gets `0A000`, and a copy or verification that meets such a row stops and names the table. `plan` looks for them first.

Matching by text would have carried the row, but as the other value, which the application's own lookup would then miss.

**Left open:** such a value outside the key arrives as its text reads, as it does through `pg_dump`.

## Cost
One more call for each key of an enum, array, range or extension's type. `plan` reads those tables once, but for enums.

## Test
`WholeDatabaseTest.aKeyThatDoesNotReadBackIsRefusedWheneverItComes`.
