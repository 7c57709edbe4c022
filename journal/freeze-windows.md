# Freeze windows

**The problem.** At month end nothing should add load or change a layout, and a rollback must still work. The rules have no clock of
their own, and orders change only when the state does.

| Option | Outcome |
|---|---|
| Send the windows to agents, which stop by their own clocks | Not built. It would work with no leader, but `status`, the gates and each agent could disagree, and every agent would need the same time zone data. |
| Have the leader give `pause` and `resume` | Not built: the window's end would also end an operator's own pause. |
| The leader's tick writes a hold into the state, and orders show a held copy as paused | Built. Agents did not change. With no leader, a window neither begins nor ends. |

A first draft left a held migration busy, since it goes on by itself. But `rollback` waits until nothing is busy, so it would have handed
the slices back and then waited out the window. A held copy is now at rest, with a blocker. Only the first copy and its verification are held,
so that an index which serves wrong answers can be repaired during a freeze.

Cron expressions were the obvious form for recurrence, but they give a start and no end, and standard ones cannot say "the last day but one".
Two points in a period can. Days 29 to 31 are refused in favour of `last-N`: clamped to February's length, a window from the 30th to the 31st
either vanishes or lasts a month.
