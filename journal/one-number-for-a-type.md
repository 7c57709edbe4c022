# One number for a type

## The problem
0.6 [guessed which program](one-number-for-a-program.md) had been told which number, from the names of its login parameters and the text of its question. Three wrong answers were left (A14, A15, A17):
routers could forget, psycopg 3 could not be told from a driver that asks on each connection, and a number that was shown found nothing in `pg_enum`. Each fix had added a driver's text.

## What drivers send
Read from the installed psycopg 3.1, psycopg2 2.9, asyncpg 0.27 and Django 3.2. pgjdbc's forms are those that 0.6 had recorded.

| Driver | Asks | Keeps it for |
|---|---|---|
| Django | `typname = 'hstore'`, and for `citext` only `typarray`, which 0.6 took for an application's question | The process |
| psycopg 3 | `t.oid = $1::regtype`, with `array_agg(atttypid)`. It binds a small number as a binary `smallint`. | A connection, or the process |
| psycopg2 | By name, with `pg_attribute` or `pg_range` | The same |
| asyncpg | `ti.oid = any($1::oid[])`, where `ti` is a subquery | A connection |
| pgjdbc | By name and by number, also with `OPERATOR(pg_catalog.=)` | A connection |

Nothing in a question says how long its answer will be kept. So every session must get the same answer, for good.

## The options
Only the last was built.

| Option | Why not |
|---|---|
| First numbers only in questions by name | A driver that loads all types, or asks by number, would then disagree with the descriptions for good. Today a restart mends it. |
| Views in place of the catalogs | `::regtype`, `format_type` and every other catalog would need rewriting too, which takes a parser, and the views have no indexes. |
| A permutation of all OIDs, applied to every number in catalog SQL | Tables would get other numbers too, and one that left as an integer or in JSON would come back as another table. |
| Use numbers up in the new store until none can clash | Extensions are there before us, and later objects clash again. |
| Results by value, arguments by use | Chosen |

## The design
Before a store takes over, an agent joins the two catalogs by name, and records in it each type's first number (`CarriedTypeNumbers`). `enter` gives a digest, and a router reads the table once for each digest.
With table rows it has two entries for each table, which is why it does not ride on every login.

- **Going out,** an `oid` from the catalogs is changed if its value is a type's. One counter gives out all of a server's OIDs, so that is no other object's.
- **Coming in,** the value says nothing: between two young servers a type's first number is often a table's own. In the one fleet where we looked, the enum's was `citext`'s.
  So `TypeQuestionScan` reads what the number is compared with or given to. If that does not tell, and the session has been shown the number, the session ends.
- **pg_dump** joins a dozen catalogs in its own memory, and passes numbers to `EXECUTE`. A backup must not rest on our scan, so its transaction gets the store's own. It is the one program that is still known by its text.

Recording at `start` was the plan. A type that is made later would have been missed, and a move that 0.6 began has had no such start. A handoff comes after both.

## What failed
The first scan went by a column's name alone. An independent tester (a model) showed within ten minutes that `UPDATE links SET reltype = 17461` then stored another number, and that `max(id)` beside a cast was changed on its way out.
We had tested only an application's column named `id`. Now `Relations` finds which relation each column is of, and a computed column is changed only if its own item of the select list has a type's number.

## What fell away
`ToldTypes`, `ProgramTypes`, `TypeLookup`, `UnlistedTypes`, and a statement at each entry into a store. So did the rewriting of binary parameters: `array_recv` and `record_recv` check the number only between built-in types.
The SQL function `told_types` stays for 0.6's routers, and the upgrade takes over what it holds.

## Checked
`TypeNumbersTest`, `CarriedTypeNumbersTest`, and psycopg in `DriversIT`. One script compared what psycopg 3, psycopg2, asyncpg, node-postgres and psql read before a move with each of cutover, rollback, cutover and contract,
on new and on kept connections, and compared `pg_dump` through the port with a direct one. All were equal.

## Binary COPY
It has no description, so its arrays could not be told from an application's `bytea`, and a driver that had registered the type read them as bytes. Now the port has the server describe the query that gives the same rows,
in the same packet, and changes them as it does a result's (`BinaryCopy`). A table's generated columns are left out of a `COPY`, so those are asked for too. A string of several statements is cut around it, since an earlier one may make its table.
Going by each value's form alone would have changed a `bytea` that holds an array's image.
The first version went by the statement's words alone, so `NULL 'binary'` in a CSV's options ended the session. The words now only decide whether to ask, and the server's reply says which form it is.

## What is left
Own numbers still leave in a text `COPY` of the catalogs, in JSON, and through an application's views and functions. A later question with such a number finds its type, unless that number is another type's first.
To refuse catalog queries that give JSON would stop the tools that read a schema that way, though they use only numbers from that one answer. A view's or a function's `oid` cannot be told from one that the application has stored.
