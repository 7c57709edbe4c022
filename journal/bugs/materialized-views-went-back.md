# Materialized views went back after a restore, a detach or a failed refresh
Status: fixed. Found by independent testers (models), in `ops-restored-dump-undoes-refresh` and `listed-detach-leaves-views-behind`. The manual admitted the last row.

| A view showed earlier rows, or none | Cause | Fix |
|---|---|---|
| After a restore from a dump | The restore's own `REFRESH` was counted, and so passed for the one that the dump lacked. | In a server's new run, a refresh that has not been counted puts each store behind the other. The readmit refreshes before it ends. |
| After a detach, beside a report | The detach gave up on the lock, and its refresh left the queue every 2 s. | A session stays in each such view's queue from before the detach (`DoubtfulViews`). |
| After a detach, if it had just been filled for the first time | Empty views were skipped. | They are filled too, unless their query fails. |
| If its repeat failed | The store opened with the earlier rows. | A view that is known to be behind is emptied, so its readers get `55000` until a refresh works. |

## Test
Three cases of `MaterializedViewsTest`, which failed without the fixes.

## Cost
After a detach, a view's readers wait for the report too. A view that the application left empty is filled if the new store could not be asked. A crash just after a refresh repeats it.

## What failed on the way
An independent tester (a model) had a view that only the application can refresh, since it reads a session's setting (`back-view-emptied-for-ever`). The store stayed behind, so the agent emptied the view after each of the application's refreshes.
Rows that are being served, or that someone has put there since a failure, now stand. `MaterializedViewsTest.orUntilTheApplicationRefreshesItThere` timed out without that.

The test of the dump failed in one run of three. By reading, the agent's regular repeat had run in the middle of the readmit, on the disk's earlier rows, as it could in 0.5 too. A store now refuses that (`noneIsRepeatedOnADiskThatMayLackRecords`).

## What is left
A view takes no rows from elsewhere, so a failed repeat cannot be mended by copying. 

## In 0.7
A detach waited in at most eight queues, so a ninth view that a report held showed earlier rows until its turn. Further sessions now log in past the pool (`howeverManyViewsTheReportReads`).
A view whose refresh failed kept its rows unless it was known to be behind, which after a detach nobody knows. It is now emptied (`oneThatFailsAfterADetachIsNamedUntilItsRowsAreMended`).
