# Repeating a REFRESH in the other store

## The problem
While a whole database moved, `REFRESH MATERIALIZED VIEW` reached only the store that served. After a cutover the view went back to the day of the copy, and after a rollback to the day of the cutover.

## Options
Only the last was built.

| Option | Why not, or its price |
|---|---|
| Carry the view's rows as records | A materialized view takes no `INSERT` and no trigger. |
| Refresh both stores before the acknowledgement | A landing holds its link, so every writer would wait for the refresh. A job that connects directly would still be missed. |
| Refresh every view at every handoff | A rollback would wait for views that nobody had refreshed, and they would change unasked. |
| **Count refreshes, and repeat those that a store lacks** | The repeat sees later rows than the first did. |

## The design
Every `REFRESH`, concurrent or not, writes the view's row in `pg_class`, so a new `xmin` there counts as one. A `GRANT` does too, which costs one needless refresh.

A flag for "to be repeated" would miss a store that is restored from before a refresh. One counter would take a refresh in each store for the same one. So a view has two counts, one for each store's refreshes, and a store is behind if either is lower than the other store's.

An agent compares them each second, beside its other work. A handoff does so before it closes the authority, which takes the long wait out of the closed time, and again after. A readmit does so for the store that it opens.
If the view's query fails on the rows that have come since, the link still opens: nobody could mend those rows in two closed stores.
At first that was only logged, so a later cutover or contract went ahead with a stale view. The store now keeps the error, and reports it as the fault `view_not_refreshed`, which blocks both.

## A detach
`rollback --detach` lost a refresh that no agent had yet seen: the test's views read `1 2` where the application had been shown `2 4`.

| Option | Verdict |
|---|---|
| Land a note of each refresh in the old store before its commit | Exact, but a transaction with no record has no parcel to land, and a job that connects directly is missed. Not built. |
| Empty the views in the detach's transaction | Never wrong, even if the agent dies. But readers get errors, and a refresh that fails has destroyed the rows. Not built. |
| Refresh every view, and then open | The whole application would wait for hours, in an emergency. Not built. |
| **Lock the views, open, and then refresh them** | Taken. Only their readers wait. |

Cutover marks each view as unsure in the old store, and a rollback clears that. A new store that still answers, as in a plain `rollback --all`, clears those that it has not refreshed.
The mark outlasts the agent, and the detach is not complete, so the move cannot be removed, until each marked view has been refreshed.

The price is that a detach with no word from the new store refreshes views that nobody had. A view that holds no rows is left so. If a direct reader holds a view at that moment, or the agent dies,
the view shows its earlier rows until an agent has its lock.

## Tests
`MaterializedViewsTest`
