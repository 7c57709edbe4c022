# One old shard's outage stopped every link, and a burst made later commits dearer
Status: fixed. Found by an independent tester (a model), in `stress-one-old-shard-stops-every-link` and `stress-burst-slows-every-later-commit`.

## Cause
[An earlier fix](lost-commit-freed-another-links-locks.md) had each seal read the slots of all of its server's links, and fail on any lost commit. Only the lost one's old shard can decide it, and the count of slots never fell.

## Fix
[A server's slots](../a-servers-slots.md).

## Test
`SharedSlotsTest`, and the rows of `spec/check` with `LINKS=2`.
