# `readdress` was refused just after `status` had shown the server out of reach
Status: fixed. Row: H9. Checks: none

## Who found it
A full run of the tests, in `SearchSourceIT`. It came again in `WrongShardIT`, on a loaded machine.

## How it showed
The test killed a server, waited until `status` showed `store_unreachable`, and ran `readdress`. That gave `old_server_answers`.

## Cause
By reading, not by a trace: `status` is made from the reports that the answering controller holds, and this gate from the leader's, at one instant. They may be a report apart.

## Fix
The leader tries the gate again with each report, for up to 2 s.

## Test
`InboxTest.aGateThatRestsOnReportsIsTriedAgainWithTheNext`. The race itself was not reproduced on demand.

## Cost
A `readdress` that is refused takes 2 s.

## What failed on the way
Nothing.
