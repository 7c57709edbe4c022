# A group is one dataset whose records are rows

## The problem

The commonest move is a whole database. As one dataset for each table, Django's ten tables took 20 files, 60 commands and an outage, and lost all ten
foreign keys. Each moving dataset has about 300 functions and its own polling, so twenty small moves took 5.6 GB of the servers' memory. And no
transaction could span two of them after cutover.

## The decision

The outbox, versions, fences, seal, landing and passes see only a key and a record. So a group keeps all of them, and the model in spec/, and supplies only what
touches the tables. That is the interface `RecordCode`. No rule between stores changed.

### The key

The copy's guard compares a range of version rows with a range of a table, so keys must sort as each table's own index does.

| Option | Outcome |
|---|---|
| The table's number, then a typed slot for each key column | A prototype sorted rightly. But the key's type then depends on the tables, and it is in a dozen stored tables. One new table with a uuid key would alter them all under load. Numbers shift too. |
| The key as text, in an encoding that keeps order | None exists for text under a collation. |
| Ranges of `ctid` | The stores have different ones, so verification could not use them. |
| **The table's name and a jsonb array** | Chosen. jsonb sorts numbers by value and strings by the database's collation, which covers integers and text as they are. Times, numerics and uuids get a number before their spelling. |

Only the first and the last were built. Infinity and NaN become strings in jsonb, which sort before numbers. A range would have missed such rows in the copy and in
verification alike, so `rank` maps them to null and booleans. A uuid's hex would not do as a string: Danish sorts `aa` last.

### Tables with no key

The first design took the SHA-256 of the row's text, with a function of ours in an index. Renaming an enum's value would make that index stale with no sign of it.
Instead a record holds **all** rows that share its key, each with its count. Any hash of any columns is then right, and collisions only cost time. So the index is on
PostgreSQL's own `hash_record_extended`, over the columns of built-in types. Keys that jsonb cannot sort use the same hash as a prefix.

### Statements are put together at each use

A prototype with a trigger function for each table left 48 MB in a session that had written 200 tables, against 4 MB with none. Now each table has only a
description, and two short trigger functions serve all. That costs a plan for each statement. Outside a move no version is kept, since no client is shown one,
and the triggers' condition does all the work.

### Landing

A step lands in the old store as one statement, with deletes, updates and inserts as its `WITH` parts, because foreign keys are checked at a statement's end.
In a prototype, of 300 sums of 20 random statements over five tables with a cycle, that landed all. Table by table landed 89 at best.

Landing only a transaction's sum would be cheaper, but two rows that swap a unique value by way of a third cannot be stored so. So the steps stay. Unlike in
other moves, a step includes what a key's action wrote: a changed key lands as a delete and an insert, and the children must move in the same statement.

## What went wrong

The first version left out the record API's functions, and `holds_transactions` lay among them. The store tests and pgbench passed, and only the
server's log showed the failing call. A test now checks that it, and every function which a group's SQL names, exists.
