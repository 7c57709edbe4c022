# One hot record failed its whole shard, and went on after the cause had ended
Status: fixed. Checks: `stress-hot-record-never-recovers` `stress-hot-record-fails-others`

## Who found it
It was first seen in [the month end at full size](../the-month-end-at-full-size.md). An independent tester (a model) made it repeat on one machine.

## How it showed
A record took 150 writes a second, each of 2 ms. One SQL transaction held its row for a second, and from then on its writes took up to 9 s, for as long as the load lasted.
And a record that was sent four times what it could take had 38% of the other records' writes refused.

## Cause
A group that met a lock was parted into lone writes, each with a commit of its own, which then waited for each other's locks. The lanes kept their taken records in a set, so the first of
those writes to end freed the record. Further groups of it entered the store, met the lock, and were parted in turn.

Nothing bounded one record's line either. It filled the room that a router keeps for the shard.

## Fix
A group that meets a lock is parted by record, and `RecordLines` counts each record's holders. It also closes a line that has stood for half a second, if the line would take over 2 s at the record's
own pace, or is heavy while other records are served. The refusal, `record_overloaded`, is not repeated by a router and does not count against the shard.

## Test
`TrafficTest`, `RecordLinesTest`, `LanesTest.aRecordStaysTaken...` and `ForwardingTest.norIsAWriteToARecord...`.

## Cost
A small object for each record with a write under way. Not measured. Writes of a group that is too large are now sent one after another in their lane, and not four at a time beside it.

## What was considered
A fixed length for a line would refuse a quick record's writes in every handoff, which nothing refused before. A limit on the first write's age alone lets in two seconds of arrivals, which can be eight seconds of work.
The pace rises by half at most with each group, because one group that waited for a lock would otherwise close a line that is about to drain.
