# One place for the stored tables

## The problem

Fifteen SQL files defined tables that outlast a release. Nine groups of them were made as a side effect of making functions, with
`IF NOT EXISTS`, so that an earlier release's shard got them with its next functions. The shard's and the move's schema therefore
still said format 1 after three releases had added to them. Nobody could tell from the number what a shard held, and several changes that
were about to begin each needed another table.

## Options

| Option | For | Against |
|---|---|---|
| Go on with `IF NOT EXISTS` beside the functions | No new code | The format says nothing, and a table can only be added, never changed |
| A file with each schema's final shape, and numbered upgrades beside it | The shape can be read in one place | Each table is written twice, and only a test keeps the two alike |
| **Numbered steps only. A new schema starts at format 1 and takes every step.** | Each table is written once. A fresh shard and an upgraded one cannot differ, and every adoption runs the upgrade. | The final shape is in no one source file |

We chose the last, which is also how an index's feed already worked. The final shape is in `stores/postgres/generated`, which is a dump of a real server.

## When the steps run

They run at the start of the transaction that makes the functions which need them, so a shard never has one without the other.
A transaction of their own, ahead of that, would raise the format while the last release's agents could still serve the shard, and
would shut them out for a change that might then be held up.

The price: that transaction does its slow work first, beside traffic. A step may add tables, but an `ALTER` of one that writers use would hold them
for all of that time. Such a change needs a second kind of step, among the transaction's last statements. None has needed it yet.

## What stays elsewhere

Tables that only some shards ever get are still made when they are first needed: `skips`, `unvalidated`, `inherited`, the kept rows and an index's `alias_filters`.

## The rendered SQL

The functions come from 426 templates with 640 placeholders, so nobody could read what runs. `RenderedSqlIT` runs Quillmark's three migrations
and compares dumps of the servers with committed files.

| Option | Why not, or why |
|---|---|
| Keep the text that the generator sends | It is the same on every release of PostgreSQL, but leaves out the triggers, the tables and the feed, which other code sends |
| **`pg_dump --schema-only` of a fleet** | It is exactly what a server holds, and needs no hook in the product. Each release prints views in its own way, so the test compares on 15 only. |

Two runs on fresh fleets gave the same 24,700 lines. The test needs a fleet of its own, since the SQL holds epochs.
