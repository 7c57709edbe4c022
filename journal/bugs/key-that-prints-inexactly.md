# A row whose key does not read back was never carried
Status: fixed, by a refusal. Checks: `group-key-that-prints-inexactly-lost`

## Who found it
An independent tester (a model). The `tsquery` `d & (e & f)` prints as `d & e & f`, which reads as another value. Its row was acknowledged, and contract dropped the only copy.

## Cause
A group's row is looked up by its key's text. This one was not found, and travelled as a delete. Verification, by reading, does the same: it looks again by key at whatever differs, and found the row in neither store.

## Fix
Wherever a move makes a key from a type that is not known to print exactly, it compares the value with its text read back, and fails if they differ. So the write gets `0A000`, and a copy or verification that meets such a row stops and names the table. `plan` looks for them first.

Matching by text would have carried the row, but as the other value, which the application's own lookup would then miss.

## Cost
One more call for each key of an enum, array, range or extension's type. `plan` reads those tables once, but for enums.

## Test
`WholeDatabaseTest.aKeyThatDoesNotReadBackIsRefusedWheneverItComes`.

## Later: the same outside the key
It was L18 of 0.6's known issues. A `tsquery` or a `seg` in any other column arrived as its text reads, and verification agreed, since it compares text too.

`textless.sql` takes a column for doubtful if it holds, at any depth, `tsquery` or an extension's type that is not on a short list of those known to print exactly. Such a value is compared with its text read back:
by its bytes first, and only then by its type's equality, since a `tsquery` that operators have built may lie otherwise in memory than an equal one that was parsed. A type with other bytes and no equality is refused.

| When | Who compares |
|---|---|
| `plan`, `start`, `amend` | One scan of each doubtful column |
| A write in either store | A row trigger, on those tables alone |
| Each round of verification, and a rollback that carries a load | The scan again, in the store that serves. That covers a write between `start`'s scan and its triggers, and a load with our triggers off. |

Refusing the type outright, as for `regclass`, would have been one line, but would bar every saved search. Putting the test into the query that reads a record, as for a key, would have stalled the link where it should fail the writer.
A table with no doubtful column pays nothing on a write. The cost for the others was not timed. `TextlessValuesTest` has the cases.

## Later: in a column that was added during the move
Until `amend` such a column has no trigger, and its values travel as text beside their record. So a restore brought an inexact one back changed.
The write is now refused there too. The statement that each write already runs for added values also asks whether the table has a column beyond those that we know, of `tsquery` or a type that is not built in: one probe of an index for each table.
In a loop of 50,000 calls on PostgreSQL 15, with two tables, that statement took 9.3 µs of processor where it had taken 3.0.

| Rejected | Why |
|---|---|
| The look adds the trigger | Writes pass until it has. |
| The courier compares, as it packs | The write has committed by then, so it could only stall the link. |
| `pack_ahead` compares | It declines for serializable and large transactions, and comes before deferred triggers. |

`TextlessValuesTest.inAColumnThatHasJustBeenAdded` failed without it. The case after it wrote such a value to see `amend` refuse it, and now gets it there by the column's default.
