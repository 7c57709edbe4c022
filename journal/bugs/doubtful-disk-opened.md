# Links opened on disks that could not prove that they had every write
Status: fixed. Row: L6, L8, L9, L10, L11. Checks: `loss-held-disk-not-refilled` asks for the unaided refill that has gone

## How it showed
Both stores were restored, or the old one to before a detach, or to before `start` during the copy, or direct SQL wrote a restored disk. Each time the link opened by itself, and served earlier data.

## Cause
The log did not say how far a link had come, so these looked like plain restarts. For a detach an agent's polling stood in for proof.

## Fix
[A link opens only on proof](../doubtful-disks.md). `DetachWitness` and the mark that each lone write set for it are gone.

A former primary needed no change. The other store takes only records that are stamped with the epoch of the last readmit, so nothing that it commits is acknowledged through us.

## Test
`DoubtfulDisksTest` in core and in the PostgreSQL store, and `RestoreFromBeforeTheMoveIT`.
