# A released index lacked its last writes
Status: partly fixed. Row: new. Checks: none

## Who found it
A model that read the search scenarios for races. One counts a released index's documents just after a write.

## Cause
Since [no write waits for a lone layout](../who-waits-for-an-index.md), an acknowledged write may be only in the outbox. Searches and switches drain that first. A release dropped it,
and left the index to its team without those writes.

## Fix
Each shard's agent drains the outbox into the layout that stays, before it removes the feed. It gives up after 2 s of failures, so an index that is down can still be released.

**Left open:** the orders of a release name no layout, so the agent goes by those that it had before. One that starts in the middle of the release sends nothing.

## Test
`SearchLifecycleIT.aReleasedIndexHasTheWritesThatWereStillQueued`.
