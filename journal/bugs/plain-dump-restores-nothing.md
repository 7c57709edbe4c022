# A plain dump of an adopted database restored no table
Status: fixed. Row: L2. Checks: `operator-plain-dump-restores`

## Who found it
An independent tester (a model) of the operator's tools.

## How it showed
After `adopt`, `pg_dump > file` and `psql -f file` restored nothing, and psql exited 0. Our own tests restored only custom dumps, with `pg_restore`.

## Cause
psql must find the end of a `CREATE FUNCTION ... BEGIN ATOMIC ... END`, so in such a statement it counts each bare word `begin`. Our function
`switchbacksql_<dataset>.begin` is dumped without quotes, since the word is not reserved. psql then waited for an `END`, and sent the rest of
the file as one statement, which failed as a whole.

## Fix
The function is `begin_transaction`. Released clients call `begin(?)`, and must work through an upgrade, so that name stays as an aggregate whose
step calls the function. psql counts nothing in `CREATE AGGREGATE`. The client still calls `begin`, because only that name is on every
shard, upgraded or not. An upgrade renames the earlier function: a drop could fail calls that are under way, and an event trigger may forbid it.

Dumps that were taken before the upgrade keep the fault. The changelog gives the edit that mends one.

## Test
`DumpTest` restores a plain and a custom dump of each store in every phase of a split and a move, and with two indexes attached, and compares rows and
triggers. Each of those failed before the fix. One more case upgrades a shard that has the earlier function.

## Cost
One more PL/pgSQL call at the start of each wrapped transaction. It was not measured.

## What failed on the way
Nothing. The step was first written in SQL, which the server would plan again in each transaction.
