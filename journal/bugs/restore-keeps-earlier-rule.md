# A restored old store stayed closed if a rule was changed under its own name
Status: fixed. Row: new. Checks: `operator-restore-keeps-earlier-rule`

## Who found it
A tester (a model) of [the fix for a rule that a stale disk lacked](stale-disk-lacks-added-rule.md).

## How it showed
A check or an index was changed under its own name during a move, and amended. The old store on an earlier disk then stayed at 503, with "cannot be carried here". If that disk had rows which
were mended for the new check, the advised `ALTER` failed too, and a plain `UPDATE` of them was refused. It failed in three forms. Nothing was lost.

## Cause
The amendment has the new store drop such a rule and build it again. For the old store it has no statement, since the change came from there, so the rule was only compared.

## Fix
An old shard that does not have the rule as amended takes the new store's drop. It then lacks one of the amendment's rules, and builds it as any other that it lacks, once
the readmit has mended its rows. `amend` itself still requires the same rule on every old shard, so only an earlier disk comes to this.

## Test
`MissedAmendmentsTest.rulesThatWereChangedUnderTheirNamesAreBuiltAgainInTheOldStore`, which fails without the fix. It loosens one check, tightens another, widens a unique constraint and makes
an index unique, over two amendments. The check passes in its three forms.

## Cost
A concurrent index build or a validation on that shard. As for a rule that it lacks, the link may open before that ends; a duplicate that is written meanwhile fails the build, which `status` shows.

## What failed on the way
Nothing. A rule that `amend` did not build is still only compared: one that the operator changed in both stores by hand, or a foreign key. There the step names the rule, and the operator repeats the change.
