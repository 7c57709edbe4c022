# A removal kept an added column on some shards and dropped it on others
Status: fixed. Checks: `core-rollback-all-leaves-shards-unlike` `operator-rollback-all-leaves-shards-unlike`

## Who found it
Independent testers (models) of the core and of the operator's tools.

## How it showed
On two shards, one record was given a value in a column of `from.add`. After `rollback --all` the same PATCH got 200 on one shard and 422 on the other, a value equal to the default was
gone, and the next `plan` was refused with `shards_differ`.

## Cause
`AddedColumns` asked only its own shard whether the column held data.

## Fix
A shard drops the column only once every shard is sealed against a value and holds none, or has dropped it. It seals the others itself, so none can take a value after the first has
dropped. A shard that has finished and kept the column decides for all. Each shard lifts the seal in its own last transaction, whoever set it.

## Test
`AddedColumnsTest`.

## Cost
For a plan with `from.add`, each shard's removal reads the column on all shards, twice, and waits while one of them is out of reach. Authority goes back before that, as it did. Not measured.

## What failed on the way
Always keeping the column where there are several shards was simpler, but `rollback --all` promises to remove what was added.
