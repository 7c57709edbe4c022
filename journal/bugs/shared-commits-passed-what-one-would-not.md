# Writes that shared a commit passed where each alone is refused

**Found by** testers, which are models: `peak-folded-write-passes-round-trip`, `peak-folded-write-passes-table-limits`, `public-oversized-write-acknowledged` and `peak-two-clients-trade-unique-values`.
What was stored kept every rule. But a client was told 200 of a state that no table could have held.

| It passed | Cause | Fix |
|---|---|---|
| A row too big for a page: 400 short columns, or a long value with `STORAGE PLAIN` | Folding measured only indexed columns. | A table folds only if every row of it fits a page, whatever its values. That is read from the catalog once for each plan. |
| A value outside the bounds, once the table had been attached as a partition | Folding listed what rules it out, and nobody had thought of that. | It now asks for a plain table that is no partition. That also covers a publication of the parent. |
| Rows in an order that the plan's query, with no `ORDER BY`, would not give back | The query read the rows in the order in which the write gave them, and the table gives them in its index's. | The query also reads them backwards, and both must give the record. |
| Two bookings that each took the other's seat | A round deletes all its records' departing rows before it inserts any. | Where a further table has a unique or exclusion rule that spans records, records are stored and mirrored one by one. |

**Not chosen.** Sorting the rows by the primary key would match today's plans, but the server may use another index. Parsing the query for a total order would be a guess of its own.
Calling a table with such a unique rule "not plain" was the smallest change, but a child table with a serial key is ordinary, and its hot records would no longer fold.

**Left.** A query that depends on the order, and yet gives the same both ways, such as one that takes the middle row.

**Cost,** not timed. After a split's cutover a folded state is read back twice. A table of over about 250 text columns no longer folds. A dataset whose further table has a key of its own stores each record of a tick by its own statements.

**Tests.** In `FoldingTest`, each of which failed before: `aRowThatNoPageHoldsIsRefusedThoughTheNextWriteReplacesIt`, `soAreRowsInAnOrderThatThePlansQueryWouldNotGiveBack`, `twoClientsCannotTradeAUniqueValue`, and two cases of `aSessionThatHasItsPlansNoticesWhatCouldTell`.
