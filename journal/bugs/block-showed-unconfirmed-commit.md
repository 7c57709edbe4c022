# A block on the port showed a commit that no synchronous standby had
Status: fixed. What it left is in [a later entry](readers-missed-standbys.md).

## How it showed
[The outside check with the seed 730114](sessions-missed-a-new-standby.md) had reads on the port show commits whose wait had been cancelled, and which the promoted standby lacked.

## Cause
Only a reader's own commit waited for the standbys. So whatever a client heard before that was unconfirmed: a block's rows, the rows ahead of a `ROLLBACK`,
the first part of a large result, and any error, such as a unique violation. A lone read whose own wait was cancelled got its rows ahead of the `08007`.

## Options
| Option | |
|---|---|
| Ask for the notes of doubted commits behind each read | A note comes after its commit is visible, and plain SQL leaves none. |
| Compare the log's position with `pg_stat_replication` | That needs `pg_read_all_stats`. |
| Have an agent make a confirming commit, as for routed reads | With no move the port needs no agent, and would have come to. Agents of 0.6 know no such request. |
| A second connection for each session | It doubles the connections of just those servers that are run with the most care. |
| **One connection for each router, server and role, whose commits the readers share** | Chosen, and the only one built. It is closed after 2 s of silence. |

`Clearance` already held results back for a move's other store, on every path by which one can leave. The standbys are its second condition.
A round that takes over 5 s is cancelled, since a session that waits for a standby does not notice that its client has gone.

## Learning of standbys with no statement more
A server without standbys was not to pay for this. No setting that a server reports tells of them, so the question rides on what is sent anyway.

- A block already asked for its isolation level, behind its first read. That statement now gives both.
- A lone read has only `BEGIN`, `LOCK` and `COMMIT`. A utility statement may be prepared with a parameter that it does not use, and the server checks a domain as it binds one.
  So the `COMMIT` takes a `commit_check`, whose constraint calls `before_commit` if any standby is named. It runs after the read, and needs no DDL.

**What is left:** a block that was past its first read when the first standby was named, and a session's first error or large result outside a block until a look has turned the gate.
Closing those takes a question behind every request. In a tight loop such a `SELECT` costs the server 9 µs, and a `SHOW` 3.7.

## Tests
`CancelledCommitIT.norIsItShownBeforeTheReadersOwnCommit` and `theFirstStandbyCountsAtOnceThoughNoSessionCanBeMadeToEnterAgain` have real waits. `StandbysTest` has the large result.
