# A request overtook the news of a detach
Status: fixed

## Who found it
`HandoffTest.aRequestThatComesJustAfterADetachIsNotSentToTheAbandonedStore`, which failed once on a busy machine.

## How it showed
A read that was sent after the router knew of a detach got `08007`, and its session ended.

## Cause
By reading: each session hears of new routes by a task on its event loop, and the loop reads its sockets first. So the request went to the abandoned store, and the task then cut it off.

## Fix
The port counts the changes before it tells any session. One that reads from its client first takes in any that it has missed.

## Test
That one. No test forces the order.

## Cost
None known.
