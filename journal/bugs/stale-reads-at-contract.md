# A move's old tables answered privileged roles with stale rows
Status: fixed, but for a superuser's `COPY table TO`. Checks: `loss-stale-reads-at-contract` `move-stale-at-contract`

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

## `COPY`
`COPY` of a whole table plans nothing, so it passed the shutter. That was a step back for the owner, who used to be refused once the drop had been held up.
PostgreSQL turns it into a query for any role that row security binds. So the same step now forces row security on each table and partition, with a policy
that lets every row through. Our own functions already accept such a policy. It takes the exclusive lock, which contract holds at that moment anyway.

Reasoned and not built: a view under the table's name, which no role can `COPY`, but our landings need `ctid` and our checks the table's own catalog rows;
and the owner's late `REVOKE` again, which binds neither `pg_read_all_data` nor the owner before the drop's first try.

## A reader that was there first
A link that is not being served, as after a restart, put the shutter up with no lock. A transaction that already holds a table takes no new lock, so it hears of no change
to the catalog, and at READ COMMITTED its next statement read stale rows.

The shutter still goes up at once. The transactions that then hold the tables are listed in its comment, and the new store serves alone only once they have ended. `status` names them.
That can prolong the link's outage, which we prefer to a wrong answer. `pg_dump` is not awaited: its snapshot is older than its locks, so it shows one true moment.

Reasoned and not built: ending those sessions, which needs a right that we may lack, and would be a surprise; and opening the link with its mirror again for the wait, which needs
a further epoch from the controllers and a change of the model. Test: `LongTransactionTest.aReadmitDuringContractLetsNoEarlierReaderReadStaleRows`.

## Left
A superuser and a role with `BYPASSRLS` can dump the last rows until the drop (`contract-superuser-copies-stale-rows`). Only another name for the table would stop them.
[A trial](stale-reads-at-contract.patch) moved the tables into our schema under the shutter's lock. `COPY` then failed, but contract never ended, with `table "boxes" does not exist`.
That step could be taught the new names. What cannot be mended so is that the lock comes with a server's first link, while its other links still write the tables by name.
A rename after the last link needs the lock again, which the backup of this check holds. So a real fix has all of a server's links close in one transaction, with the rename. That changes the protocol, and is not built.
So can the owner of a table with a restrictive policy, which would hide rows from us if it were forced.
The shutter rests on what the planner does, not on a documented rule, so the test must run on each new release. It passes on 15 and 18.

## Test
`LongTransactionTest.theOldTablesAreWrittenForAsLongAsATransactionReadsThem` and `theOldTablesCannotBeReadOnceTheNewStoreServesAlone`. `OldReadersTest`, with two links and a partition.
