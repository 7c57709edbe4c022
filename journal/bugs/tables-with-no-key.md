# Tables with no key got false audit rows, deadlocked, or took no write
Status: fixed, but for what the README lists. Checks: `group-staying-audit-invents-deletes`, `group-keyless-log-takes-no-write`, `group-keyless-inserts-deadlock`, `group-update-of-keyless-parent-refused`,
`group-amended-unique-index-still-binds`, `ops-dump-holds-up-group-start`, `ops-freed-copy-keeps-index`

## Who found it
Independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| One insert was audited as two deletes and three inserts. | A landing replaced every row of the record. | It applies the difference of the two multisets. |
| An `UPDATE` of a parent was refused. | It landed as a delete and an insert, which cascaded. | Rows are paired by a unique column, by their hash, or as the only two of an `UPDATE`. |
| A log of an enum and `json` took no write. | No column was hashed, so the table was one record. | `json`, arrays, ranges and a few more are. |
| Two inserters deadlocked. | Equal rows share a version row. | They take it at commit, in one order. |
| A widened unique index still bound. | The design's key outlived it. | `amend` refuses. |
| A backup held up `start`, unnamed. | A concurrent build waits for its snapshot. | A small table is indexed under a lock, and for a large one the backup is named. |
| A freed copy kept our index. | Nothing dropped it. | It is dropped, and a raised cap is lifted. |

## What was not taken
An enum's text cannot be indexed without a function of ours, which would have to outlive each swap of the functions. Keying by a nullable unique column would make all its nulls one record.
Rows are found before they are changed, because storing runs in the user's time zone, where their text differs. The first pairing never ran: it asked for a column outside the key, and here all are in it.

An independent tester (a model) found the first commit of 15,000 single inserts to take 36 s. Each deferred event passed over all their index entries, and now passes over none.
That tester also had `SET level = level - 1` paired by `level`, which gave a staying table's rows the wrong parents. A column now pairs rows only if all its values are still there.

## Cost
An insert writes and deletes one more row of ours. A landing that deletes plans two to four more statements. Neither was timed.

## Test
`KeylessTablesTest`.
