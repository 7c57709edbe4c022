-- name: mark
-- Nobody waits for this lock, so the session may idle for as long as many shards take to answer.
SET LOCAL idle_in_transaction_session_timeout = '5min';
SELECT pg_advisory_xact_lock_shared(${trial}, ${place})

-- name: first_mark
SELECT min(objid::bigint) FROM pg_locks
WHERE locktype = 'advisory' AND objsubid = 2 AND classid = ${trial}
  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
