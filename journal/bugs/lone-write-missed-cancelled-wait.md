# The port acknowledged a lone write whose wait for the standby was cancelled
Status: fixed, and [for a procedure that commits](procedure-missed-cancelled-wait.md) in 0.7

## Who found it
An independent tester (a model), with a real standby and a failover.

## How it showed
A session with `client_min_messages = error` was open before `synchronous_standby_names` was set. Its `UPDATE` was cancelled while it waited, got success, and was lost in the failover.

## Cause
Only a warning tells of that cancel. `before_commit` makes it heard, but outside a block it was called only if the store had a synchronous standby when the session entered.

## Fix
It is called for every transaction that is more than plain queries. That also checks a string that chooses its own level for a rewritten table.

## Test
`RewrittenTablesTest.aLoneWriteIsCheckedAndSoIsAStringThatChoosesItsLevel` shows the call, and `CancelledCommitTest` what it does.

## Cost
One more call in the packet of each lone write. Not measured.

## Later: a lone read in a session from before the standby
`enter` says once whether every commit must be checked. So a session that entered before `synchronous_standby_names` was set commits its lone reads with no wait, until a step turns the gate.
The outside check of the promises (`--kind split`, seed 730114) had a port's read show a write that had got `08007`, and that the promoted standby lacked. That fits this cause, but the session's last entry is not in the record.
To check every lone read would add a statement to the port's shortest path. So [a look now turns the gate](sessions-missed-a-new-standby.md) when standbys come to be named, which leaves about half a second.
