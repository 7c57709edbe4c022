# A restored old store stays closed if a rule was changed under its own name
Status: open. Row: new. Checks: `operator-restore-keeps-earlier-rule`

## Who found it
A tester (a model) of [the fix for a rule that a stale disk lacked](stale-disk-lacks-added-rule.md).

## How it showed
A check or an index was changed under its own name during a move, and amended. The old store on an earlier disk then stayed at 503, with "cannot be carried here". If that disk has rows which
were mended for the new check, the advised `ALTER` fails too, and a plain `UPDATE` of them is refused. It failed in three forms. Nothing is lost.

## Cause
By the tester's reading, the old store's redefinition has no statement, so it is only compared.

## Fix
None has been tried.

## Test
Its check, as an expected failure.
