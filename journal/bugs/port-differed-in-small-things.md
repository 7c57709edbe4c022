# Five small differences between the port and a server
Status: fixed. Each had been seen once, and none traced.

| How it showed | Cause | Fix | Test, which failed without it |
|---|---|---|---|
| `COMMIT; LOCK t` failed | A string's last piece was taken for a lone statement, which is sent outside any block so that it fails as it should. | A piece knows whether it is the whole string. | `LikeAServerTest.whatNeedsABlockFindsOneOnlyWhereAServerHasOne` |
| A `SAVEPOINT` outside a block was taken | The server was in the block that the port had begun. | A string is cut ahead of its first savepoint, and the port refuses that piece. | The same |
| psycopg got two results when it prepared a `ROLLBACK` after `SB421` | The refusal left `showsRows` set, so the next request asked `unsettled` in a failed block, and passed on the `25P02`. | A failed block is not asked. | `OtherCopiesTest.aRollbackCanBePreparedAfterThat` |
| An application's notice of class `SB` was dropped, and `SB001` was settled | Ours were known by their class alone. | They are known by their message too. | `LikeAServerTest.anApplicationsNoticeMayHaveACodeOfOurClass` |
| A handoff forgot `setseed` | No server shows a seed. | The session ends, if it or a function that it called has one. A view's or trigger's does not count, since that would end every session. | `HandoffTest` |
