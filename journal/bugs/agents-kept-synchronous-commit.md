# Agents kept the `synchronous_commit` that they had logged in with
Status: fixed

## How it showed
A tester, which is a model, ran a server at `local` while its standby was built, then named the standby, set `on` and reloaded.
Twenty seconds later the standby fell silent. Ten of ten routed writes got 200, and the promoted standby had none of them.

## Cause
To turn `off` into `on`, a new session set the value for itself, whatever it was. A session's own value outranks every reload.
Behind a pooler the same text was sent with each transaction. The commits that prove that the standbys have something ran in such sessions too, as did a move's couriers and landings.

## Options
| Option | |
|---|---|
| Set it only where it is `off` at login | A server that goes to `off` later would have writes acknowledged from memory. |
| Decide in each function that writes | There are dozens, and steps that are plain statements. One that is forgotten loses data. |
| Always `on` | An operator who sets `local` to free the writers would not free ours, and `remote_apply` would be lost. |
| **One expression ahead of every transaction, in `Session`** | Chosen. `set_config` with a null goes back to the present default, so it also undoes what a trigger or a pooler's other client has left. |

In a session of our own the choice outlasts its transaction, so it also holds for `COMMIT PREPARED` and a concurrent build.
The first try left the setting in a pooler's session, from the query that finds out whether there is a pooler. `ManagedServerTest` caught that.

A later tester showed that a database's or a role's `local` is fixed at login too. A session that logged in with such a value now checks in each transaction that it is still stored, and otherwise takes `on`.

## Cost
One more small statement in each of an agent's calls, in the same round trip.

## Test
`CancelledCommitTest.aSessionThatIsOpenFollowsTheServersSetting`, with and without a pooler, and `norDoesItKeepADatabasesValueThatHasBeenTakenBack`.
