# An index raised alarms that needed an operator
Status: partly fixed. Row: R9. Checks: none

## Who found it
The manual and the journal admitted them. An independent reviewer (a model) listed them.

## How it showed
1. A courier that was paused through a collection noted a misfit for a record that was gone, which blocked cutover. Reproduced in the test below.
2. From reading: a cluster that goes back by under 5 s during a copy loses the copy's last seconds, which needs `repair`.
3. From the journal: a round that is under way at an upgrade ends void, and needs `verify`.

## Cause
1. A misfit stands until its record has a later version, and the collection had removed that.
2. Before the first verification, a disk that has the last witness is sent only the writes since.
3. The upgrade replaces the functions that the round began with.

## Fix
1. A misfit of a written record is withdrawn as soon as it is noted, if the record has no version row.

The other two were not tried. Both alarms are true: the documents are missing, or the round has proved nothing. Neither lets a wrong layout serve, and `status` gives the command.
A restart on the cluster's own disk loses nothing: in one run of `edge-restart-during-copy`, OpenSearch was killed during a copy, and the layout was verified with no difference. The upgrade was not run. The second takes an older disk, and mending it by the existing catch-up would cost each plain restart an unthrottled comparison.

## Test
`FeedTest.aMisfitThatIsNotedAfterItsRecordHasBeenDeletedAndCollectedBlocksNothing`, which failed without the fix.

## Cost
One more query for a batch that has misfits.

## What failed on the way
Nothing.
