# A write whose document the index rejects is acknowledged like any other
Status: fixed. Row: W5. Checks: none

## Who found it
The manual admitted it. An independent reviewer (a model) listed it.

## How it showed
The record is stored, searches do not find it, and only `status` says so.

## Cause
The index judges a document after PostgreSQL has committed the record.

## Fix
None. Nothing was built, for these reasons:

- Failing the write would be untrue, since it is applied. Undoing it would make a valid write fail because of an index, and plain SQL has been acknowledged by then.
- A header on the reply would be a warning, and the search would be as wrong. To be reliable it needs a query after every indexed write, because any agent's courier may have met the rejection. SQL has no place for it.

`ignore_malformed` in the mappings has OpenSearch index the rest of such a document.

## Test
None.

## Cost
None.

## What failed on the way
Nothing was tried.

## The fix that closed it
Check: `loss-rejected-document-not-found`. The index got a tombstone in the document's place, so a search by any other field missed the record.

The courier now sends it again without the field that OpenSearch names, down to one member of an object (`Shortening`). Where the error names none, as when an analyzer throws, it tries the
document without each field in turn, longest first, 16 times at most. Where `document` itself fails, the shard asks for each column by itself, and leaves out those that fail. The record stays a misfit, which verification excuses.

| Option | Verdict |
|---|---|
| Drop the longest fields until it fits | An innocent field would go, and an alias may hide documents by that one. |
| Refuse a write whose `document` fails | Each write would make its documents before it commits, and starting an index would fail valid writes. |
| Refuse strict searches while there is such a misfit | One client's value would stop every search. |

Tests: `IndexCourierTest.aRejectedDocumentLandsWithoutWhatIsAtFaultAndIsNamed`, `FeedTest.aFailingDocumentKeepsTheFieldsThatCanBeMade`, and `WritingTest` for the names.

## Where no single field was to blame
That fix still left a tombstone in three cases.

| Case | Fix |
|---|---|
| Two fields fail and neither is named, or over 16 fail | The fields are sorted by length, and halving finds the first that the index refuses beside the shorter ones. It goes, and the rest is sent again, down to `{}`. This also covers fields that pass a limit only together. |
| The query fails before it gives a row, as in its `FROM` or `WHERE` | It is run on a record of nulls, and each value is put back unless the query then fails. If it then gives no row, the record has no document. |
| The layout is an earlier release's | Salvage has left the layout's own function for `feed_salvage.sql`, which reads the query and its settings from that function. |

A trial must really be indexed, since an analyzer runs only after the version check. Three ways to hide it were weighed, and the last was built.

- Under the record's own id and version: a search could see the document without an innocent field, by which an alias hides it.
- The same with the tombstone's field added: the record's earlier document would vanish for a moment, against P3.
- Under one id of our own, with that field and no version, followed in the same bulk by a plain tombstone.

Making the earlier layouts' functions again was dropped on paper: they may call another loader than today's, and their documents would change.

Tests: two more rows of `IndexCourierTest`'s, one of which used to expect the tombstone; `WritingTest.aDocumentThatTheAnalyzerFailsOnIsRejectedAlone`; `FeedTest.aQueryThatFailsBeforeItGivesARowIsRunWithoutTheValuesAtFault`.

## A key that can be no id
OpenSearch takes ids of 1 to 512 bytes. Any other key now goes under its digest, and is no misfit. Verification must get from such a document back to its record,
and walks all keys for that (`DigestedKeys`). The key could not ride in the document, which a strict mapping would reject. Looking it up among the misfits
would have kept it one, and so blocked cutover. Test: `SearchKeysIT`.

## In 0.7: the searcher is told (A23)
A search by the rejected field still missed the record, and nothing in its reply said so. Each answer now counts them in `Switchback-Incomplete-Records`. The shards are asked after the search's refresh, since its drain is what finds a rejection,
and while OpenSearch works, so no round trip is added. It is a header because the body is OpenSearch's own. Test: `SearchesTest.aReplyCountsTheRecordsThatItsOwnRefreshHasFoundIncomplete`, and `SearchMoveIT`.
