# Announcing steps and blockers
## Problem
A notice must not be lost when the leader dies, and a receiver that hangs must not delay a rollback. Steps are in the audit log. Blockers
are not: they are worked out from the state and from reports that never enter the log.

## Options
Only the last was built; the others fell to argument, not to measurement.

| Option | |
|---|---|
| Send while deciding | The receiver is then on the path of a rollback. |
| Every controller sends | Three of each notice always, and still a gap if all restart. |
| The leader keeps its place in memory | The next leader must either skip or send the whole audit log again. |
| Write blockers to the audit log, and send only that | One mechanism, and a blocker during the receiver's outage would be sent too. But a flapping shard would write to the log of every cluster, with a webhook or without, and push out other entries. |
| Commit what was acknowledged: an entry's number, and the set of blockers | One small entry for each notice, and only with a webhook. What is due is the difference between that and the present, so there is no queue to bound. |

Its cost is that a blocker which comes and goes while the receiver is down is never sent.

## Which blockers are news
Every migration is "blocked" by `not_copied` for hours. One list, in `Details`, names the ordinary codes, and the console, the metrics and
the webhook all use it. It lists the ordinary ones and not the alarming ones, so a code that is added later is loud by default.
`router_unconfirmed` follows every cutover for some milliseconds, so a blocker must last three looks.

The first draft cleared a blocker at once, except in a leader's first 20 s. That missed a case: when any controller comes or goes, no router
counts as silent for 6 s, so the death of a follower would have announced "cleared" and then "blocked". A blocker must now be gone for 10 s.

## How it is checked
`MonitoringIT` runs three controller processes against a receiver that hangs, then fails, then works. It cuts over during the hang, kills the
leader with a notice in flight, and rolls back during the failures. The receiver must then hold the audit log's steps in order, and the
notice that hung under the same id. With a failed call counted as acknowledged, the test fails.

Names in a dashboard are easy to check against `/metrics`, but a wrong label gives an empty panel just as a wrong name does. So a real
Prometheus scrapes a real fleet, and every query of the dashboard must return a value; with one label renamed, the test fails.
The dashboard has not been opened in Grafana.
