# A retype refused ordinary values, and lost its statistics
Status: fixed. Rows: R6, M2.

## Who found it
Independent testers (models).

## How it showed
After the cutover of `json` to `jsonb`, or of `numeric` to `numeric(12, 2)`, a write of `{"a":2}` or `3` was refused. After contract, extended statistics were empty.
A draft for a partitioned table got `bad_sql`, "multiple primary keys". A `REVOKE` inside `DO` in a written plan was not noticed.

## Cause
The round trip compares text, and the new type gives `3.00` back. Contract made the statistics objects, and nothing analyzed the table. The draft copied each partition's key. A `REVOKE` on a new table leaves no trace.

## Fix
- Such columns are compared by value, unless they are part of a key (`Respellings`). `3.456` is still a misfit.
- The rung that validates foreign keys after contract also analyzes a replaced table that has statistics objects.
- The draft refuses a partitioned table by name, as `plan` does.
- `plan` refuses a `DO` that grants or revokes and may mean a replacing table, and a statement that turns its row security off.

## Test
`ReplacementTest.aValueThatTheNewTypeOnlySpellsOtherwiseFits`, `extendedStatisticsAreGatheredAgain`, and four cases of replacement/refusals.yaml. All failed before.

## Cost
Until contract the two layouts may spell one version of a record differently. A `json` value loses its key order and duplicate keys at contract, as by `ALTER TABLE`.

## What failed on the way
A drafted `normalize` would have outlived the migration, and named columns that may later go. A changed `COMMENT` is still overridden.
A `REVOKE` in a function that `create` calls was missed at first. The bodies of called functions, at any depth, are now read as a `DO` block is, and a case of replacement/refusals.yaml failed without that.
