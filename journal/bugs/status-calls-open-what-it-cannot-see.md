# `status` and the console told the operator what they could not know
Status: fixed. Row: A9. Check: `stress-lost-commit-blames-every-link`

## Who found it
Independent testers (models), one of them in a browser.

## How it showed
In seven ways, which the next table lists.

## Cause
| It showed | Because | Now |
|---|---|---|
| Cutover was open with the old store or all agents stopped | A gate goes by the last facts | No step forward is shown as open, or advised, while a shard is silent or down. |
| `rollback --detach` was advised with both stores down | Every way back counted as safe in an outage | None is advised while an old server is not seen. |
| `rollback --all` was advised with a detached store down | Nothing looks at that store, so it had no outage | The console advises `--all --detach`. |
| Verify on an index's page ended its rebuild's approval, and Resume lifted its pause | The index's basis never said approved | Verify asks first, Resume is on the rebuild's page alone, and the rebuild's audit log has each such command. |
| Cutover's dialog was green though a session would end | Only the last column of a table said so | The dialog and the top of the panel say it. |
| "Verified 0 of 1,000" | A round that follows a clean one reads only what has changed. No restart is needed. | A round that has ended counts whole. |
| Every link had lost a commit | The links of a server share one count | `status` names the server. |

## Fix
See the table. The commands' own gates are as they were: a cutover that is given while a shard is down is committed, and waits.

## Test
`MoveConsoleIT` and `SearchConsoleIT` in Chromium, `HeldCommitIT`, and `StatusesTest.noDetachIsAdvisedWhileTheOldStoreIsDownToo`.

## Cost
None.
