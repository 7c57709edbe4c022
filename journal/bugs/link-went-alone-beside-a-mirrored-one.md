# At contract, one link went on alone beside a mirrored one
Status: fixed.

## How it showed
A tester, which is a model, merged two shards, and held one's contract up with a report. The other link went on alone meanwhile. Then one fault was enough:

- A router died after a landing. A writer of the lone link took the same unique value, the roll forward was rejected, and the record left the new store for good.
- A transfer between the two links was no longer refused. Its router died, and only the debit was rolled forward.
- The new server was restored. One link opened before the other was reconciled, and took a value that the other had yet to bring back.

## The cause
The rules that guard a lost commit are the server's, but each was switched off by the link: the port's mode, the refusal of direct SQL, and the note of written keys. And at contract an opening waited for the other links only if there were sequences or late keys.

## The fix
- No link goes ahead of one whose old shard answers and has yet to shut its readers out.
- While any of a server's links is mirrored, all of its sessions seal, a transaction keeps to one link, and direct SQL is refused. A lone link's seal lands nothing.
- A restarted server opens no link until all are reconciled. `--leave-old-store` accepts links that wait only for that.

[Why it takes both of the first two](../links-change-mode-together.md).

## Test
`PartlyContractedTest`, `RoutedDatabasesTest.aSessionSealsUntilTheLastOfItsServersLinksIsAlone`, `MovesTest.alsoWhereARestartedNewServerKeepsItsOtherLinksClosedForThem`, and the rows `links-alone-*` and `links-opens-early`.
