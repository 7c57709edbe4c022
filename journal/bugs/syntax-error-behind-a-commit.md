# A syntax error behind a `COMMIT` did not stop what preceded it
Status: fixed

## Who found it
The project's own documents.

## How it showed
`INSERT ...; COMMIT; SELEC 1` as one string stored the row. PostgreSQL runs none of it.

## Cause
A server parses the whole string first. The port cuts it into pieces, and sent those one by one.

## Fix
If anything follows a commit, the server first parses the whole text.

| Option | |
|---|---|
| Prepare the text | It gives the very error, and takes no snapshot. But a sound text is refused as several statements, so each script would be in the server's log as an error, with its values. |
| `EXECUTE` it in a `DO` block, behind a statement that always fails | Nothing is logged. But it takes a snapshot, and its error has another position and a context. |
| **The second, and the first only if that fails or the block has no snapshot yet** | Chosen |

A string with no commit before its error is not checked. Its earlier pieces answer, and are rolled back.

## Test
`LikeAServerTest.aSyntaxErrorBehindACommitStopsTheWholeString`, from five states of a block.

## Cost
Such a string is sent and parsed twice. Sent as a block's first query after a `SET` or a `SAVEPOINT`, it leaves an error in the server's log.
