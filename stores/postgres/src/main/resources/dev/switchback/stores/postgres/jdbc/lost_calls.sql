-- Whether the server may still be working on a call. A session whose state is hidden or not tracked may be.

-- name: is_under_way
SELECT EXISTS (SELECT FROM pg_stat_activity WHERE pid = ? AND coalesce(state, '') NOT LIKE 'idle%')

-- name: may_be_under_way
-- A pooler does not say which session has the call, so any of ours will do that has been at work for so many milliseconds.
SELECT EXISTS (SELECT FROM pg_stat_activity
               WHERE pid <> pg_backend_pid() AND datname = current_database() AND application_name = 'switchback' AND coalesce(state, '') NOT LIKE 'idle%'
                 AND (least(xact_start, query_start) > clock_timestamp() - ? * interval '1 millisecond') IS NOT TRUE)
