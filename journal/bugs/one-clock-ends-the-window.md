# One controller's wrong clock ended the window for rollback, for good
Status: fixed. Row: L13. Checks: `control-clock-ahead-window` `control-clock-ahead-sticks`

## Who found it
An independent tester (a model), of the controllers.

## How it showed
The leader's clock was 30 days ahead for 3 s. With every clock right again, contract dropped the old layout a minute into a window of 14
days. After a year ahead, next week's freeze was gone, a rotated secret outlived its grace, and a window of 5 s ran for a year.

## Cause
Each decision logged the leader's time, and logged time never goes back.

## Fix
A controller's reply to a greeting now carries its time, and each greets the others about once a second. `MajorityClock` runs each
reading on by the monotonic clock, and gives the latest time that a majority have reached: the middle one of three. Decisions,
`status`, the lists of freezes and tokens, and `recover` all use it. A reading outlives its controller, so one dead and one wrong are still outvoted.
A controller has greeted the others before it can lead.

## Test
`MajorityClockTest`, for the rule. `ControllerMachinesIT.theLeadersClockAloneDoesNotEndTheWindow` shifts a real leader's clock, and fails if the leader decides by its own.

## Cost
None measured; there is no new call. The time may lag by a greeting's latency.

## What failed on the way
A lone controller, a wrong majority, and the machine that runs `controllers restore` are still believed. So is the first upgraded
controller, until a second one gives its time. A time that an earlier release logged stays.
