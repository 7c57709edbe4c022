# Casts that read the session's settings

## The problem
Our functions pin the time zone and the output formats, so that a record reads the same for every caller. A drafted `TYPE timestamptz` therefore cast under UTC: in New York,
12:00 became 07:00, and the way back undid that exactly, so verification passed.

## Options
All were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Pin the database's settings instead | Records would read differently from shard to shard, and after an `ALTER DATABASE`. |
| Draft `rows` and `record` with `AT TIME ZONE` | It covers one setting, and the record would keep the old type after contract. |
| A `settings` field in the plan | It changes the log's format, for what `create` can already say. |
| `SET LOCAL` at the top of `create`, kept by one function that only these casts go through | Chosen. It is what a DBA would write, and other columns pay nothing. |

## Finding the default
The JDBC driver names `TimeZone` and `DateStyle` in every login, and the server then shows the client's values even as `reset_val`. What `ALTER ROLE` and `ALTER DATABASE` set is in the catalog, but the
configuration file is closed to an ordinary role. `log_timezone` would be a guess, and a wrong guess is the original fault. So the draft logs in once more with that parameter taken out of the
startup message. Under TLS the same filter sits above the socket that the URL asks for.
