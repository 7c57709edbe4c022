# The console showed what no longer held
Status: fixed.

## Who found it
A model that used the console in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| During a rebuild, the index's page and `status` said "verify 99%" at 215 of 1,000, and the map was green beside differences. | The phase was of both layouts, and the figures and the map always of the first. | They are of the layout that is being verified, or else of one with a fault. |
| That page said "No migration is running". | An index has no gates of its own. | It names the rebuild. |
| The rollback's gate was a green "open" beside "A rollback would wait for this". | The controllers take a rollback whatever is down, and only one panel allowed for outages. | Both ask one function. |
| A double click on Pause could resume. | Resume takes its place under the pointer. | The buttons ignore a second click. |
| A refusal that advised `controllers recover` stayed up. | Only a gate's refusal was ever cleared. | Once there is a leader it says only that the command was not done. Clearing it would have hidden that. |
| A dialog stayed green after its controller had died. | A dry run was repeated only when a new page differed. | A failed poll voids it. |
| The throttle took a p99 of 1e300, and a cap of 1e30 gave Jackson's error. | No upper limits. | The controllers refuse a p99 of over an hour, and the fields have limits. |

## Test
`ConsoleIT`, `SearchConsoleIT` and `MoveConsoleIT`, in Chromium. Five of their cases failed without the change, each at its first new check, so the later checks were not seen to fail.
