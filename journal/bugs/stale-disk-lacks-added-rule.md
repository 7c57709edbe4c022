# An old store on an earlier disk lost a rule and never got its successor
Status: fixed. Checks: `operator-restore-drops-replaced-rule`

## Who found it
An independent tester (a model), of the operator's tools.

## How it showed
A unique constraint was renamed during a move, and amended. The old store came back on an earlier disk, `verify` passed, and a duplicate got 201.

## Cause
A dropped rule is dropped from both stores, but an added one was built only in the new store, since the old one is where it came from.

## Fix
An old shard that lacks one of the amendment's rules is stamped as owing them, as the new store is, and the same code builds them. The gates stay shut until then.

## Test
`MissedAmendmentsTest.aRuleThatTookAnothersPlaceIsBuiltInTheOldStoreToo` and `aRuleThatTheDisksRowsBreakIsBuiltOnceTheyHaveCaughtUp`. Both failed without the fix.

## Cost
A concurrent index build or a validation on that shard. The link may open before it ends; a duplicate that is written meanwhile fails the build, which `status` shows.

## What failed on the way
Building it before the link opens was rejected: the disk may hold the very rows that were mended for the rule, and only the readmit mends them again.

The tester saw the same once in a retype within one store. That has no carried rules, and is not changed.
