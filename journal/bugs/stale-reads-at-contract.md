# A move's old tables answered privileged roles with stale rows
Status: fixed for queries; `COPY table TO` by those roles is left. Checks: `loss-stale-reads-at-contract` `move-stale-at-contract`

## Cause
[The earlier fix](old-store-stale-at-contract.md) revoked `SELECT`, which binds neither a superuser nor `pg_read_all_data`, and the owner only late. The drop came last, and a backup could hold it up for hours.

## Options
| Option | Verdict |
|---|---|
| Move the tables into our schema, and make our functions again | It would stop everyone. But the functions can be made only once the tables have their new names, so under the exclusive lock, with every write waiting. Sequences and partitions move too. Not built. |
| Rename them as the link closes | A server's other links, and a readmit during contract, still need them by name. |
| Row security | It needs the exclusive lock, and binds no superuser. |
| A statistics object on a constant expression | Taken. The planner works it out for every query of the table, whoever asks, and making one waits for no reader. |

## Fix
While both stores are still written, contract takes the tables' exclusive lock for a moment, and puts up that shutter under it. The wait had once been taken out because a lost old server
then left no way on; `--leave-old-store` now gives one. A link that is not being served does not wait, or a backup would prolong its outage.
The shutter lets our agents, foreign keys' checks and `ANALYZE` pass. The two steps that shut the owner out and let it in again are deleted.

## Left
`COPY` of a whole table plans nothing. Roles that read by a grant still lose it. The owner, superusers and `pg_read_all_data` can dump the last rows until the drop, which now follows within moments.
The owner's `COPY` used to be refused once the drop had been held up. The shutter rests on what the planner does, not on a documented rule, so the test must run on each new release.

## Test
`LongTransactionTest.theOldTablesAreWrittenForAsLongAsATransactionReadsThem` and `theOldTablesCannotBeReadOnceTheNewStoreServesAlone`.
