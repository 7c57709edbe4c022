# An upgrade takes a partition's new default and a changed aggregate as carried
Status: open, and no fix was tried. Found by an independent tester (a model), in `oper-upgrade-forgets-partition-default`.

## How it shows
During a move under 0.5, a partition gets its own default and `NOT NULL`, and an aggregate is replaced. After the upgrade `amend`, `verify` and `cutover` exit 0, and the new store has none of the three.

## Cause
Functions of format 5 keep no such facts, so `facts.sql#inherit` takes them as agreed. `environment.sql#attached` then compares the parts of views between the stores, but not these.

## What a fix needs
The same comparison for partitions and aggregates, also for a list of tables.

## Test
`known-bugs/oper-upgrade-forgets-partition-default`, which is expected to fail.
