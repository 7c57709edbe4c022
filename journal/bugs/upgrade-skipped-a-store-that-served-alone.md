# An upgrade skipped a detached move, and stuck in a contract that 0.4 had begun
Status: fixed. Found by independent testers (models), in `ops-upgrade-skips-detached-move` and `ops-upgrade-during-contract-never-ends`.

| It showed as | Cause | Fix |
|---|---|---|
| After an upgrade from 0.4, the port never served a detached or suspended move. | Functions were replaced only after a look at both stores. | An old store that serves alone is upgraded alone. |
| A contract that had waited for a reader failed for good with `permission denied for table`. | 0.4 took `SELECT` from the owner meanwhile, and gave it back in the transaction that drops. 0.5 lost both halves. | That transaction gives it back again. |

## Test
`UpgradeAloneTest`. All three cases timed out without the fixes. There is no cost.
