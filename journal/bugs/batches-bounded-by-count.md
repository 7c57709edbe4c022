# Batches were bounded by count, so large records ran every agent out of memory
Status: partly fixed. Row: H2. Checks: `stall-plan-sample-heap` `stall-catch-up-heap` `move-catch-up-memory` `stall-parcel-of-child-rows` `admitted-readmit-kills-agents` `search-large-documents`

## Who found it
Independent testers (models) of stalls, moves and search, and one who tried the limits that the manual admitted.

## How it showed
500 records of 1 MB ended both agents in a catch-up or a readmit, and again at each restart. So did `plan` of a table with records of 600 kB,
one `UPDATE` of 1,000 records made of narrow child rows, and 1,000 documents of 400 kB that waited for an index.

## Cause
Nearly every path took a fixed number of records. The copy and `take` did count bytes, but only if a TOAST table was large, and by
`pg_column_size`, which gives the compressed size. An index's scan sized its pages by the compressed size too.

## Fix
- `fitting` measures the text of records, one at a time, and says how many fill 2 MiB. Every path of a move cuts its keys by it, in the snapshot
  that it packs them in: the copy, verification, `take`, a catch-up, a readmit, the rivals of unfenced writes, misfits, a repair, `plan`'s sample and its look ahead.
- The records that clients wait for go ahead of a backlog only as far as they fit, and only those clients are answered.
- Refused writes come back a parcel of whole transactions at a time.
- `feed_batches.sql` does the same for an index, and also counts the documents as it makes them. A batch says whether more follow, since its length no longer does.
  The functions are added beside the old ones, so the feed keeps format 4 and earlier agents go on.
- A scan lists ids only. Verification reads the records first, and then asks the index for that batch's documents. A reply of over 8 MiB is dropped, and asked for in smaller parts.
- `Room` bounds the sum over an agent's shards: a sixteenth of the heap for couriers, and as much for background work. A shard is told how much it may send. If it has more
  it says how much, and is asked again once there is room. Up to 128 KiB needs none, so ordinary writes never wait for large ones.
- The driver refuses a reply of over 15% of the heap, so the call fails and the agent lives.

Still open, by reading:
- One record whose text is over 15% of the heap stops its link, or its shard's part of an index, until it is smaller or the heap larger.
- So does a transaction on the new store that removes more than that, if the old store rejects it, since its undoing travels whole. Nothing refuses it beforehand.

## Test
`ByteBudgetTest`, `ParcelBytesTest`, `CourierTest.aWaiterWhoseRecordDidNotFitWaitsForTheNextParcel`, `LookAheadTest.largeRecordsComeAFewAtATimeAndNoneIsPassedOver`,
`FeedTest.aBatchEndsOnceItsRecordsOrItsDocumentsFillIt`, `IndexCourierTest.aBatchThatWasCutShortIsNotTakenForTheEndOfTheOutbox` and
`ReadingTest.aReplyThatIsTooLargeIsDroppedAndItsDocumentsAreAskedForAgain`. With the bounds taken out, those that assert a size or an early answer failed.
The last one, and the tests of a catch-up and of a second read, only show that nothing is lost on the new paths; the checks above are what fails without them.

Two checks also passed with values ten times as large and the default heaps: a catch-up of 150 records of 6.4 MB, and 150 documents of 4 MB. `Room` was not tried on a fleet with many links.

## Cost
The shard reads each record once more, for the copy, for verification and for an index. An index's verification fetches documents by id and no longer in a scroll.
A parcel of over 3 MiB is built twice, and leaves an error in the server's log. Links whose receiver hangs keep their room for up to 20 s, and enough of them hold up others' large parcels. None of this was measured.

## What failed on the way
Nothing that was run. Measuring in doubling steps was dropped on paper: after 400 small records the next step would load 400 large ones into one array.
