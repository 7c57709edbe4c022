# After a handoff or a restart, a session went on as another tenant
Status: fixed

## Who found it
Two independent testers (models). The port lost a setting that was made by `SET "app.tenant"`, by a function's `EXECUTE format('SET SESSION %I ...')`, by `EXECUTE` of a prepared `set_config`, or by `UPDATE pg_settings`.
With 1,500 functions, each session also waited 35 s at a handoff.

## Cause
PostgreSQL lists no custom setting, so the port must learn the names from SQL. It knew some spellings, and let the others pass. Its search for functions compared every pair of them.

## Fix
- A `SET` or a `set_config` whose name is not plain ends the session at a handoff. So does a call of a function that runs whatever it is given.
- The server is also asked about every name that the session read or logged in with, or that has a default. If SQL was put together, so it is about every name that a function, view or policy reads.
  Such a setting goes along if it differs from what a reset gives. So a spelling that the port misreads still loses no setting that anything is known to read.
- `EXECUTE` counts as its statement does. Views, rules, policies, defaults and checks count as functions do. After a server's loss, code that the port cannot read ends the session.
- The search walks down from the session's calls and the triggers. With those 1,500 functions it takes 7 ms for a session that reaches none, and 270 ms for one that reaches all.

| Option | |
|---|---|
| End every session that may have run dynamic SQL | One trigger that routes rows to partitions would end them all. Not built. |
| Carry every setting that is read | A shard's own number, set for its database, would follow a session to another shard. Not built. |
| Read the state after every transaction | It costs a millisecond or two each time, and still gives no names. Not built. |

A function in C can still make a setting that no SQL names. Nothing in PostgreSQL can list that.

## Cost
More sessions end with `57P01` when their server dies, as all would on a plain server.

## Test
`SameSessionTest`.
