# Columns added in different orders stopped a link for good
Status: fixed. Row: new. Checks: `operator-amend-column-order-stops-link`

## Who found it
An independent tester (a model) of the operator's tools.

## How it showed
One column was added on each of two old shards. After `amend`, one link gave 503 for every request, and `rollback` did not end.

## Cause
A move carries a record's fields by place. `amend` took the order from shard 0, and the other shard declined the amendment after it had been committed.

## Fix
The survey works out the order that each old shard would end with, and refuses with `shards_differ` before anything is committed. In a retype the same ALTERs still leave contract refused with `not_carried`; nothing is lost there, and rollback works.

## Test
`AmendIT.Move.columnsThatCameToTheShardsInDifferentOrdersAreRefusedUntilThatIsMended`. It needs two old shards, so it runs on a fleet.

## Cost
A refusal. Carrying fields by name would have changed the parcel for every move.

## What failed on the way
Nothing.
