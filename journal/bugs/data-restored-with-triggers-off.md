# A restore of the data alone went unnoticed if our triggers were off
Status: fixed. It was half of L9 of 0.6's known issues.

## Cause
Such a restore keeps our tables, and brings back the row that says that the server is admitted. A trigger on the fences noticed their emptying, and `DISABLE TRIGGER` passed it.
The shard then gave out used versions again, and in a move served without the writes that the other store still had.

## Fix
Turning a trigger off or on writes its row in `pg_trigger`. `is_at_home` now holds that row's `xmin`, so the shard closes as after a crash, and its readmit brings back what the other store has.
The question is asked when a statement is planned, and altering the trigger has each such plan made again. So a write pays nothing.

| Option | Verdict |
|---|---|
| Have only the look ask | Writes are taken until then, and an idle dataset's looks rest. |
| Compare the fences' file | `DELETE` keeps it. |
| A check constraint with a side effect | It fires with the triggers off, but also in the middle of every ordinary restore. |

Above READ COMMITTED the snapshot may show the trigger's row from before the restore, or from before the readmit. Taking the second for a change would leave that session a plan that is closed for good,
so at first such transactions did not ask at all. Now they ask whether the row's replacer has committed, and if so, whether the arming came after the row that they see.

A restore of the user's tables alone is a load with our triggers off. That voids the verdict as before, and `verify` names the records.

## Test
`LiveRestoreTest`.
