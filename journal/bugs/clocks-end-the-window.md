# Wrong clocks ended the window for rollback
Status: fixed. Checks: `loss-clocks-end-the-window`

## Cause
Contract compared the window's end with the time that a majority of the clocks had reached. One time server sets them all, and a lone controller is its own majority.

## Options
| Option | Verdict |
|---|---|
| Store how long each window has run, beside its end | A new stored field that the last release's controllers would drop, and two figures for `status` to explain. |
| Never let the logged time go faster than a monotonic clock | Freeze windows and the audit log need the date. |
| Move the window only when a leader sees a jump | It misses clocks that are wrong from a restart on. |
| Move it by all the time that no leader has counted | Taken. It needs no new format, and `status` still shows one true end. |

## Fix
`WindowClock` counts from the logged time on. Before any decision at a time that is over a second further, `Windows` moves each open window by the difference.
The count is logged each minute, so that a new leader loses little. It moves the window back as well: logged time stands still once clocks are set right again, and the window would have too.
A restore of the controllers counts for nothing either.

## Cost
One small entry a minute while a window is open. Time with no leader lengthens the window, which is also time in which nobody could roll back.

## Test
`WindowsTest` and `WindowClockTest`.
