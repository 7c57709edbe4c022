# A connection that the network had forgotten stopped a copy for good
Status: fixed. Row: H3. Checks: `record-forgotten-connection-stops-copy`

## Who found it
An independent tester (a model) of the record API.

## How it showed
A firewall between the agents and a shard restarted, and silently dropped the connections of that moment. Reads and writes resumed, but the copy stood still.

## Cause
Background sessions have no time limit, since an index build or a validation may take hours. They were broken only if the server had vanished or restarted,
and this one was well. Some thirty callers had no limit of their own: the copy, verification, `Installer`'s steps and an index's checkpoints among them.

## Fix
`LostCalls` watches every call of every background session. After 10 s it asks the server each second, over the connection for pings, whether that session
is at work. After 30 denials in a row it breaks the connection, and the caller tries again as after any other failure. No statement that is running is ever cut short.

Behind a pooler the session is unknown, so any session of ours counts that has been at work for long enough. A lost call there lasts as long as such a statement does.

## Test
`LostCallsTest`: a call that waits for a lock outlasts 80 questions, and one on a pulled cable ends.

## Cost
An entry in a map for each background call, and one small query a second for each that takes over 10 s; not measured. A statement or reply that needs over 40 s
just to cross the network, or to get through a pooler's queue, is given up and repeated.

## What failed on the way
Nothing that was run. A fixed limit on each caller would have left the long statements without one, and the background pool may be full of lost calls, so it cannot do the asking.
