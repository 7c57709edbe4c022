# What earlier releases left was unsafe after an upgrade
Status: partly fixed. Checks: none

## Who found it
The README admitted seven cases. None had been run.

## Each case
| Left behind | Now | Test |
|---|---|---|
| A detached store that was emptied, by a release that did not note the detach | Its layout is younger than the move's links, which any release's log shows. A disk from before that layout is held until the copy is whole, and the stored epoch of the detach is gone. | `DetachesTest.aStoreThatAnEarlierReleaseEmptied...` |
| Earlier functions, behind a renamed column | The refit takes the rename back and makes it again in its own transaction. Readers wait while the functions are made. | `AmendTest.norWhereAColumnWasRenamed` |
| A store with no `sslmode` | No connection is made, and the agent is not ready, which stops a rolling upgrade at the first one. | `TlsSettingsTest`, `ShardsTest` |
| Rights from default privileges | `extra_grants` blocks the gates until they are revoked, or given in the old store and amended. Revoking them unasked could stop an application. Routines, types and schemas count only if the design creates them, which goes by name, so the new store's own overload counts too. A `GRANT` excuses only the overload that it names; it once excused them all. | `NoWiderRightsTest` |
| A move that names no `when_down` | It waits, as it did when it began. | `SuspensionsTest` |
| A move whose triggers were never checked for a canary | It gets none until `amend` has checked them. | `MovesTest`, `OwnPlacementTest` |

## What failed on the way
- **A version that is used twice on a disk with format 2's triggers** was at first left, since upgrading before the admission marks the same suspects that must keep their versions when a stopped fleet
  is upgraded. It has [since been fixed](version-used-twice.md).
- **After a dropped column or a changed key,** refusing all traffic would turn an upgrade into an outage, for a migration that is blocked already. A changed key [no longer holds the upgrade up](upgrade-waited-for-amend.md).
- **An index's round that an upgrade interrupts** could not be made to end void. `FeedTest.aRoundThatAnUpgradeInterruptsEndsWithAVerdict` passes from formats 2, 3 and 4 with no change, so nothing was changed. It imitates those formats, and runs none of their programs.
- A trigger that reads `pg_trigger_depth()` under a key's action is still looked for only by `plan`.
