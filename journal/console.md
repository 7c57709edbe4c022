# The console
## Problem
An operator who is woken has two questions: is it safe to go on, and how do I go back? The page must answer them truly at 64 shards and
300 routers, must work while the cluster does not, and must not add to its trouble.

## Where the page's state comes from
| Option | |
|---|---|
| Poll `/v1/status`, which passes through the log | Each poll is a Raft entry, 86,400 a day for each open tab, and with no majority the page is blank just when it is wanted. Not built. |
| Poll one controller's own copy | Agents already report to every controller. It writes nothing, and the reply says whether that controller follows a leader. Built. Commands and `status --why` still pass through the log. |
| Push over a stream | A browser's `EventSource` cannot send a bearer token, and a dead stream looks like a quiet one. Not built. |

Measured from Chromium in `ConsoleAtScaleIT`: three real controllers in one JVM, with stand-ins for 64 shards and 300 routers. The
32-core machine was at a load of about 100, so only the order matters. Medians of three alternating rounds of 31 calls (7 for the detail):

| Call | Size | Medians, ms |
|---|---|---|
| `/v1/overview`, from the controller's own copy | 55 kB | 44, 27, 23 |
| `/v1/status`, through the log | 26 kB | 149, 67, 39 |
| `/v1/status/NAME/detail`, which also waits for two fresh looks at each shard | 25 kB | 481, 420, 422 |

Drawing all 1,024 slices anew took 28 ms at the median of 31, and 135 ms at worst.

## Gates are dry runs
`status` knew only the next step's gate. Listing all four by calling `Gates` would have repeated each command's own checks around
it (detached, already contracting, no canary for an index). The page runs the commands through `Rules.decide` as dry runs, so it cannot
disagree with them, and freeze windows appear in it with no code of their own.

## Text stays text
Escaping is a rule that every later edit must remember. The page builds elements from text nodes alone, and its policy requires Trusted
Types while allowing no policy to make one, so the browser refuses any `innerHTML`. `ConsoleIT` shows both.

## What the first version got wrong
No assertion found any of these. The first three were seen in screenshots or in real output.
- A page that had lost its controller went grey, and still said "Yes. It is waiting for you." It now gives no verdict. It had also
  forgotten the other controllers, because they had stopped answering first.
- Spelling out every gate advised "run: switchback approve" in the middle of the copy. Later gates now only name their blockers.
- "Verified 1,218 of 1,048": the total is the copy's, and verification meets newer records.
- The chart's 1,800 samples were all sent at each poll, and thinned in the browser. The controller now thins them to 240.
