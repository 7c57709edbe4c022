# Contract ended foreign keys that nobody had approved
Status: fixed. Checks: none

## Cause
`plan` warned of a key that the new store would lack, weeks before contract and perhaps to another person. A split said nothing of a dropped table's keys.

## Fix
Once cut over, each shard reports the keys that the new layout lacks, and `approve` names them in its reply and in the audit log.
Storing the list with the approval proved needless: a later key is a change of definition, which blocks contract and its drop until `amend`, and that voids the approval.

## Test
`LeftBehindTest`, and `MovesTest.cutoverHeedsWhatStandsAgainstItAloneAndApproveNamesTheKeysThatEnd`.
