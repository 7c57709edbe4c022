# A lazy default was taken for a rewrite

**Seen.** On a very busy machine, `SearchSourceIT.whatChangesNoDocumentHasNothingReadAgain` got no search answered for 120 s. The test holds every
scan of the index, so a catch-up had begun that no statement called for. In production, searches would have been refused for a whole comparison.

**Cause.** An index's feed takes new files together with an altered column for a rewrite of that column's values. But a column that was added with a constant
default keeps it in the catalog, and any rewrite then stores it in the rows and alters the column. So `ADD badge int DEFAULT 7`, and later `VACUUM FULL`, looked like a retype.
The test does just that, but passed whenever the agent was too slow to note the source between the two statements. The load only made the race go the other way.

**Fix.** Such a column is known by its default's identity, which a retype makes anew, and not by its catalog row. The shard's ETags already told the two apart so.
The function is stored, so the feed goes to format 5. Excusing the difference afterwards, in the statement that reads it, would have needed no format, but a second reading of the marks.

**Test.** `SourceTest.aRewriteThatOnlyStoresALazyDefaultChangesNothing`. Its two harmless cases failed every time before the fix.
