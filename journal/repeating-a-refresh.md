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
| **Count refreshes, and repeat those that a store lacks** | The repeat sees later rows than the first did. A detach can lose one that had just run. |

## The design
Every `REFRESH`, concurrent or not, writes the view's row in `pg_class`, so a new `xmin` there counts as one. A `GRANT` does too, which costs one needless refresh.

A flag for "to be repeated" would miss a store that is restored from before a refresh. One counter would take a refresh in each store for the same one. So a view has two counts, one for each store's refreshes, and a store is behind if either is lower than the other store's.

An agent compares them each second, beside its other work. A handoff does so before it closes the authority, which takes the long wait out of the closed time, and again after. A readmit does so for the store that it opens.
If the view's query fails on the rows that have come since, the agent logs that and the link opens: those rows can be computed again, and nobody could mend them in two closed stores.

## Tests
`MaterializedViewsTest`
