# A list shows the ETags from before an amendment
Status: the wrong ETag is fixed. Writes still fail in that state, and the 40 s are unexplained.

## How it showed
The independent check killed main-1 and wide-0 just after `amend`, in a cut-over move from two shards to three. Lists then gave a record the ETag 25.903 after reads by key had given 28.903.
The records were those of main-0, which was not killed. For 40 s its log said "one of the stores has yet to take in an amendment".

## Cause
By reading, and from that record. Each shard raises its least epoch when it takes in the amendment. Until contract, lists come from the old store (`LinkTraffic.list`).
A link refits its old end first, but a new shard is shared, so another old shard's link can refit it sooner. Parcels name their amendment, which stops writes.
A vouch and a list's confirmation compare only the fences' epochs, so both kinds of read go on. With the old end ahead, the reverse should be possible too.

Why main-0 took 40 s is not known. Its log has six lock timeouts before that stretch, and none in it.

## Options
| Option | Verdict |
|---|---|
| The agent raises a page's versions to its orders' least epoch | Lists would then run ahead of reads by key, and show a new ETag with the earlier fields. |
| A vouch and a list both refuse the end that is behind | Reads by key would stop too. Not built. |
| A list is refused unless both ends have one amendment, before its page is read and after | Taken. It only narrows what the model allows. |

## Test
`NamedStoreTest.aListWaitsWhileOnlyOneStoreHasAnAmendment`, which failed without the fix.

## Cost
After cutover, each page takes four more small queries. Not measured.
