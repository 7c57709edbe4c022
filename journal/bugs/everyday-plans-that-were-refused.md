# Two everyday plans were refused by rules that were meant for others
Status: fixed. Checks: `user-partition-by-time-refused`, `server-draft-refused-for-unproven-rule`

| Plan | Cause | Fix |
|---|---|---|
| Partitioning by time, with no `record` | The record's key is unique there only with the partition column. That was allowed where a layout had a `record`, as a stand-in for "was not adopted". | Any layout may have such a root, and `adopt` asks for the stricter key itself. |
| Any draft beside PostgreSQL 18's `NOT NULL ... NOT VALID` | The twin rightly left the rule out, but the list of parts did not know that it was unproven. | It counts as a `NOT VALID` check does. |

## Test
`DraftsTest`: `aPartitionedTableHasEveryRowIndexKeyAndGrant`, and on release 18 `anUnprovenNotNullOutlastsContract`.
