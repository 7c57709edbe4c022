# SQL could put a row on the wrong shard
Status: fixed, by a refusal. It was A28 of 0.6's known issues.

## How it showed
`UPDATE people SET id = 1` on the shard of the even ids was acknowledged, and no read by key found the row again.

## Cause
The check ran only for an `INSERT`, from the port, on a dataset with one layout whose key has one spelling. Direct SQL, an update of the key, and the general trigger of a split all passed it.

## Fix
`own_shard.sql` has one condition, which every trigger outside a move uses: the shards of the new rows, less those of the old rows, must all be this one.
The subtraction lets a row that is misplaced already be changed, given a right key or deleted. In a move the fences refuse such a key, as before.

`adopt` turned out to refuse a placement column with several spellings already, so the known issue's "key with several spellings" meant another part of the key. A test now says so.

## Cost
With one layout the condition is part of the statement that raises the version, so the port's insert has one statement fewer than before. An update of one row that keeps its key does not evaluate it.
In a split, a statement that misses both one-row short cuts runs one more query. A dataset with one shard gets no such code. Nothing was timed.

## What failed on the way
- A row trigger with a `WHEN` would be free for right rows, but pins the key's type against `ALTER TABLE`. Not built.
- A check on the versions table would have refused the deletion of a misplaced row. Not built.
- An SQL function that called `require_shard` is bound when it is made, and a rehearsal has no such mark, so every `plan` failed. It is PL/pgSQL now.
- `SB400` tells an agent that its URL is wrong, which is an outage. So a routed write whose trigger misplaces a row gets `23514`.

## A write between `adopt`'s check and its triggers
A shard of several now reads its root table once more, after the triggers' transaction has committed, and only then reports its epoch. That transaction waited for every earlier writer, so nothing is missed.
Until it passes the dataset stays in `adopting`, which no router serves. The row can be deleted or moved meanwhile, and `release` works. It costs `adopt` a second scan, and no second lock.
A scan under the triggers' lock would have needed no further step, but would stop the writers for as long as it took.

## What is left
No trigger sees the rows of a load with our triggers off, or of an attached partition. A later move's verification names them. These were weighed on paper:

| Option | Why not |
|---|---|
| A check on the parent | `ATTACH PARTITION` fails unless the partition has it already, and it shows in every dump. |
| An empty partial index whose condition fails for such a row | It does stop both, since indexes are kept with triggers off and built at an attach. But it costs each row a call, shows in every dump, and every comparison of definitions would have to know it. |
| A scan when a look notices the load | It names the row sooner. The shard that is asked for that key still answers 404. |

## Test
`OwnShardTest`.
