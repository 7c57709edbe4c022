-- The application's advisory locks, which a store keeps for their holders in the store that served before it.

-- name: held
-- Each as its holder, and then as the kind of its key, the key's halves and its mode. A transaction of the application's may also have
-- locks of ours, whose keys Names lists. It has one with a whole key only beside a pair that names the same dataset.
WITH held AS MATERIALIZED (
  SELECT l.*, virtualtransaction NOT LIKE '%/0' AND objsubid = 2 AND classid::bigint >> 8 = x'535742'::integer AS is_our_pair
  FROM pg_locks l JOIN pg_stat_activity a USING (pid)
  WHERE locktype = 'advisory' AND granted AND a.datname = current_database() AND l.database = a.datid AND application_name <> 'switchback')
SELECT concat_ws(' ', pid, objsubid, classid, objid, mode) FROM held
WHERE NOT is_our_pair
  AND NOT (objsubid = 1 AND objid::bigint >> 24 = x'53'::integer AND (pid, classid) IN (SELECT pid, objid FROM held WHERE is_our_pair))

-- name: begin
-- The transaction keeps a pooler from handing the connection on. An agent that falls silent must not keep the locks for ever.
SELECT pg_backend_pid() FROM set_config('idle_in_transaction_session_timeout', '30s', true) idle,
                             set_config('client_connection_check_interval', '0', true) unchecked

-- name: linger
-- A server notices that its client has died only once the statement is over.
DO $switchback$ BEGIN
  PERFORM pg_sleep(15);
EXCEPTION WHEN query_canceled THEN
  NULL;
END $switchback$

-- name: is_lingering
SELECT EXISTS (SELECT FROM pg_stat_activity WHERE pid = ? AND wait_event = 'PgSleep')

-- name: wake
SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE pid = ? AND wait_event = 'PgSleep'

-- name: each
-- Gives those for which the call succeeds. A key of a dataset's own here is left out: under our role it would hold up what a stranger cannot.
SELECT name FROM unnest(?::text[]) name, string_to_array(name, ' ') part,
  LATERAL (SELECT part[2]::oid::integer, part[3]::oid::integer, part[2]::bigint << 32 | part[3]::bigint) key(high, low, whole)
WHERE CASE CASE WHEN NOT EXISTS (
                  SELECT FROM pg_proc WHERE proname IN (${sharers}) AND pg_has_role(proowner, 'USAGE')
                    AND strpos(prosrc, CASE WHEN part[1] = '2' THEN format('(%s, %s)', high, low) WHEN low >> 24 = x'53'::integer THEN format(', %s)', high) END) > 0)
                THEN concat(part[1], part[4]) END
        WHEN '1ExclusiveLock' THEN ${function}(whole)
        WHEN '2ExclusiveLock' THEN ${function}(high, low)
        WHEN '1ShareLock' THEN ${function}_shared(whole)
        WHEN '2ShareLock' THEN ${function}_shared(high, low) END
