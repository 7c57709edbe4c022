# After a move's cutover, a transaction was kept in part, and a write was judged by a later one
Status: fixed, but for the bound on steps at the end. Row: L10. Checks: `move-half-undone` `admitted-transaction-kept-in-part` `move-trigger-half-undone` `wrapper-other-table-lost`
`move-rejected-but-acknowledged` `move-audit-rows` `dba-move-audit-skips-writes` `move-big-shift` `admitted-large-transaction-kills-agents`

## Who found it
Independent testers (models) of moves, of a DBA's work and of the wrapper. The `admitted-*` checks come from limits that the manual stated.

## How it showed
- A transaction over 1,200 records, of which the old store rejected one, was called undone, and most of it stayed. With new keys, records were in neither store.
- A routed write was undone, and what its trigger had added to another record was not.
- Of several writes to one record, the old store saw the last: a bad one was acknowledged, a good one refused, and an audit table missed most.
- A 409 named a value that only an undone write had held.
- One transaction of 300 MB ran every agent out of memory.

## Cause
What was settled was each record's latest state, and not a transaction. A backlog was cut by slice. A routed write posted its entry apart from those of its triggers.
An agent put up to 32 writes of one record into one commit. A rejection by the new store was answered at once, though it is a read.

## Fix
For the new store, until contract (move_transactions.sql):
- A backlog is cut between transactions, oldest first.
- A routed write posts under its transaction's id. A group of several clients' writes gives way, and they go one by one, if a trigger writes a record.
- A group has each record once. Against other agents and wrapped SQL, a write waits until its record has no entry.
- A rejection is given once a round before it and a round after it show that nothing was undone, and the old store vouches.
- A transaction that could not be one parcel is refused before its commit: over two links, over 20,000 records, or over 16 MB.
- One that also wrote other tables, as its locks tell, leaves a marked entry. If it is undone, its writer hears 08007 and what stays, and not 23000.
- The new store keeps the records as each statement, or each operation of a batch, left them, and the old store goes through those steps (move_steps.sql).
  They travel beside the parcel, and an earlier release's functions on either side do without them.

These only narrow what the model in spec/ allows, so it is unchanged.

## Test
`WholeTransactionTest`. All of its first nine cases failed without the fix, and two more without the steps. `OwnParcelTest` wrote one record twice in the new store with no settling
between, which is no longer possible, and now removes the first entry. `MoveRig.wrapped` now ends with `reads_stand`, as the wrapper does. `MoveTest` held that a swap by two
statements is refused where a delete would cascade. That now works, so it holds the same of a swap within one statement. `MergingMoveTest` has the two links.

## Cost
A hot record takes one write for each round trip to the old store. A rejected write runs twice or more, and waits for a round. A wrapped commit reads its records once
more, to measure them, and reads `pg_locks`. Each of its statements also reads and keeps its records, so a parcel is up to twice as large. None of this is measured. The three refusals are new.

## What failed on the way
At first each table's statement trigger ended a step, so the old store got half of a `WITH` statement, and refused it. An independent tester (a model) found that
(`move-one-statement-lands-in-steps`). Triggers that see the same count of written rows now share a step: `LandingEffectsTest.aStatementThatWritesTwoTablesLandsAsOne`.

Steps have a bound of 2 MB, because 1,000 inserts into one record would otherwise keep it 1,000 times. Past that, and for SQL on a mapped layout, a trigger that stays sees the
sum of the transaction's remaining statements.
