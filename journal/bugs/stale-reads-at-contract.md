# A move's old tables answered privileged roles with stale rows
Status: fixed. Checks: `loss-stale-reads-at-contract` `move-stale-at-contract`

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

## A superuser's `COPY`
Row security binds no superuser, so only another name for the table stops one.
[A first trial](stale-reads-at-contract.patch) moved the tables into our schema under the shutter's lock. Contract then never ended, with `table "boxes" does not exist`, since records still land after that.

The rename now comes later, while the new store's writers are held and nothing is left to land. If a backup has the tables by then, contract lets the writers go and tries again, with both stores still written.
A view takes each name, so a query gets the shutter's message as before, `switchback.stale_reads` still works, and `COPY` fails for everyone. The drop, a readmit and a refit first give the names back.
So a backup that begins in the second before the controllers commit the contract can hold up a readmit that comes in that same second.

Reasoned and not built: a column whose output fails, which `COPY t (id)` would pass; and keeping the exclusive lock until the drop, which ends with its agent.

## No link goes on alone beside the names
At first the names stayed in a reshard (`contract-superuser-copies-stale-rows`), in a kept database, beside a backup during a readmit, for a published or changed table, and where our role could make no view. A readmit also gave them back for a while.

| Option for a reshard | Verdict |
|---|---|
| Rename early, and make the functions again for the new names | A table's name is in mappings, keys of a group's records and the agreed definitions. Not built. |
| Rename with the first link | The others' writes would fail until their own step, which a long transaction can hold up. |
| Have the links meet at a barrier | Each has a worker with its own backoff, so they might never all hold at once. |
| One link holds, drains and closes all of its shard's | Taken (`Contraction`). Any agent may take any link's steps, and each link's are as before, so the model is unchanged. |

The other cases now wait and name their cause, and a kept database stays renamed. A readmit during contract only reads the old tables, and does so through the views.
With that, the shutter always goes up under the tables' lock, so the list of readers that might not notice it is deleted.

It costs availability in one case: a link that restarts before the rename stays closed while a backup reads the old tables. It used to open, beside a table that could be copied stale.
`OldReadersTest` has a case for each, and all failed without the change. The kept database is in `WholeDatabaseTest`.

The shutter rests on what the planner does, not on a documented rule, so the test must run on each new release. It passes on 15 and 18.

## Test
`LongTransactionTest.theOldTablesAreWrittenForAsLongAsATransactionReadsThem` and `theOldTablesCannotBeReadOnceTheNewStoreServesAlone`. `OldReadersTest`, with two links and a partition.
