# Differences between the port and a server for which no fix was found
Status: the first, third and fourth were [closed in 0.7](../running-it-once.md), and their tests have moved

## Who found them
The project's own documents.

## Why each stays
These were weighed against the code, and nothing was built.

| Difference | Why | Test, expected to fail |
|---|---|---|
| A `CALL` that commits runs twice up to that commit | Only its error in a block tells that it commits. Run outside a block at once, every `CALL` would pass the gate by, and after cutover could not be sealed. To do that only where its text has a `COMMIT` would take the checks at a commit from one that does not reach it. | `LikeAServerTest.aProcedureThatCommitsDrawsOnce` |
| Behind another statement of a pipeline it gets `2D000` | The earlier statement would have to run twice too. | `aProcedureMayCommitBehindAnotherStatement` |
| `now()` is the first statement's time | A `BEGIN` that reached the server at once would have to hold the gate, or be begun again after a handoff. Pools keep such empty blocks open. | `nowIsTheTimeOfTheBegin` |
| A lost commit is completed without its `NOTIFY`s | No SQL lists a transaction's pending notifications, so a seal cannot pack them. | None |
| A write that drops a temporary table is refused, unless a whole database moves | What is dropped has left the catalog, and its lock does not say whether it was temporary. | None |
