-- Sessions of ours that wait for their agent in the middle of a statement: for the rest of a request, or for a reply to be read.
-- The server counts them as active, so neither statement_timeout nor the limit on idle transactions ends them.

-- name: waiting
FROM pg_stat_activity
WHERE usename = session_user AND datname = current_database() AND application_name = 'switchback'
  AND state = 'active' AND wait_event IN ('ClientRead', 'ClientWrite')

-- name: list
SELECT concat(pid, ' ', extract(epoch FROM query_start)) ${waiting}

-- name: end
SELECT pg_terminate_backend(pid) ${waiting} AND concat(pid, ' ', extract(epoch FROM query_start)) = ?
  AND (?::boolean OR pid IN (SELECT unnest(pg_blocking_pids(waiter.pid)) FROM pg_locks waiter WHERE NOT granted))
