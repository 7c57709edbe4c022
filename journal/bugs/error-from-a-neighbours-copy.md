# An error on the port could tell of another dataset's copy
Status: fixed, but for deferred triggers

## Cause
A session's reads of another dataset's tables are checked behind each request, by its locks and its counts of scans. A block that has failed answers no question.
So the rows ahead of an error were withheld, and the error itself went out unchecked: `invalid input syntax for type integer: "stale"`.

## Options
| Option | |
|---|---|
| Refuse every error beside a copy | A unique violation is ordinary work. |
| Ask from a second connection | The error has given the locks up, and the counts are the session's own. |
| A savepoint of the port's around each request | Every write would get a subtransaction, also where nothing fails. |
| **Undo what has failed anyway, ask, and have the block fail again** | Chosen. It costs nothing until there is an error beside a neighbour. |

The counts outlast a rollback until the session is idle. With no savepoint the port sends `ROLLBACK AND CHAIN`, and otherwise `ROLLBACK TO` the innermost, which any way on would have undone too.
For that it follows the client's savepoints, by the tags with which the server completes their statements.
Counts miss a parallel worker's scans, which only a new store's sessions are kept from having. So beside a neighbour's old store an error waits for all of that one's writes.

## Tests
`OtherCopiesTest.norInAnError`, `anErrorWaitsUntilTheNeighboursWritesHaveSettled`, and `anErrorOfTheSessionsOwnIsShownAndUndoesNoMoreThanItWould` for the savepoints.
