# A disk from before an amendment kept its own definition, or lost a renamed rule
Status: fixed. Checks: `loss-amend-carries-outdated-definition` `loss-restore-loses-renamed-rule`

## Who found it
The README suspected the first and admitted the second. An independent tester (a model) wrote the checks.

## How it showed
A default was set to 1, the old store backed up, the default set to 2 and amended. After a restore `status` advised `amend`, which gave both stores 1.
During a retype a unique constraint was renamed and amended. The restored shard ended with neither name, and took a duplicate.

## Cause
The refit took the disk's own unamended definition for a change that had come after `amend` looked. And within one database an amendment held only the drop of a renamed rule, since every shard had the new name already.

## Fix
A server that has restarted and lacks the amendment takes the amended definition over its own (`Redefiner.overrules`). Within one database the amendment also keeps each rule that all shards have gained, so an earlier disk
builds it in the transaction that drops its forerunner. That shard is amended before it is readmitted.

## Test
`EarlierDiskTest.aDefinitionThatWasReplacedBeforeItsAmendmentGivesWayToTheAmendedOne` and `withinOneDatabaseItOpensOnlyWithTheRuleThatTookAnothersPlace`. Both failed without the fix.

## Cost
A disk that cannot take its amendment now stays closed, where it used to serve reads: until the cause is removed, or in one database until a rollback. The rule is built under the table's lock.

## What failed on the way
The first try took the rules from the list that `amend` already had, and the test still failed. A table that the migration replaces is not on that list, because contract takes its new rules along.

## Later: a rule that was changed by hand in both stores
An amendment has no statement for such a rule, so an earlier disk stayed closed. A restarted server now drops its own and builds the amended one, which still fails if the disk's rows break it.
`MissedAmendmentsTest.aForeignKeyAndACheckThatWereChangedInBothStoresAreMadeAgain` timed out without that.

## Later: a change after `amend` has looked
Two ways to tell it from an earlier disk's definition were weighed, and neither was built. The journal's marks cannot, since DDL moves none. The amendment could record how far each shard's WAL had come, but that says nothing after
a dump is restored, and a disk that has served since its restore may pass that place again.

Now `amend`'s inspection leaves a mark of the catalog's state on each shard, and the amendment lists those. A restarted disk that has one is from after the look, so its refit refuses as any other does, until `amend` runs again.
`EarlierDiskTest.oneThatHasChangedSinceAmendLookedOutlastsARestart` shows it. The cost is one row in a table of ours for an inspection that finds a changed definition, also with `--dry-run`.
