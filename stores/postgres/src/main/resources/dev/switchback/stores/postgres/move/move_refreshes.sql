-- A REFRESH fires no trigger, and a materialized view takes no rows from elsewhere. So each store counts the refreshes
-- that it is given, and repeats those of the other.

-- name: views
SELECT format('%s.%I', relnamespace::regnamespace, relname) AS name, oid AS id, xmin::text AS writer, relispopulated
FROM pg_class WHERE relkind = 'm'

-- name: count
-- The new store first filled each at some moment after the copy, which a refresh in the old store may have followed.
INSERT INTO ${move}.refreshes AS r
SELECT name, writer, ${isOld}::integer, 0 FROM (${views}) v
WHERE (name, writer) NOT IN (SELECT name, writer FROM ${move}.refreshes) AND EXISTS (SELECT FROM ${code}.valid_fences) ORDER BY name
ON CONFLICT (name) DO UPDATE
SET writer = excluded.writer, of_old = r.of_old + ${isOld}::integer, of_new = r.of_new + (NOT ${isOld})::integer

-- name: functions
-- For a server's new run. A refresh that it has yet to count may be the application's last one, or a restore's, which read an
-- earlier disk's rows. So each store is made to be behind the other. A dataset that is adopted after a recovery has epochs
-- too large to shift whole, but they differ only in their low bits.
CREATE FUNCTION ${code}.doubt_refreshes(_epoch bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _beyond bigint := (_epoch % (1::bigint << 39)) << 24;
BEGIN
  INSERT INTO ${move}.refreshes
  SELECT name, v.writer, CASE WHEN ${isOld} THEN _beyond ELSE -1 END, CASE WHEN ${isOld} THEN -1 ELSE _beyond END
  FROM (${views}) v LEFT JOIN ${move}.refreshes r USING (name) WHERE coalesce(r.writer <> v.writer, ${isOld})
  ON CONFLICT (name) DO UPDATE SET writer = excluded.writer, of_old = excluded.of_old, of_new = excluded.of_new;
END $switchback$;

-- name: lock
-- LOCK takes no materialized view. This keeps out another REFRESH, and no reader.
SELECT format('COMMENT ON MATERIALIZED VIEW %s IS %L', name, obj_description(id, 'pg_class'))
FROM (${views}) v WHERE name = ?

-- name: has_all_records
SELECT EXISTS (SELECT FROM ${code}.valid_fences JOIN ${move}.links USING (link) WHERE ? OR NOT reconciling)

-- name: is_unfit_mirror
SELECT (EXISTS (TABLE ${move}.misfits) OR EXISTS (TABLE ${move}.differences)) AND NOT EXISTS (SELECT FROM ${code}.valid_fences WHERE authority)

-- name: may_refresh_concurrently
SELECT EXISTS (SELECT FROM (${views}) v JOIN pg_index ON indrelid = id
               WHERE name = ? AND relispopulated AND indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL)

-- name: as_plain_sql
SELECT set_config('timezone', coalesce(${state}.zone(), 'UTC'), true)

-- name: ages
-- With a refresh that has yet to be counted.
SELECT name, relispopulated OR failure IS NOT NULL AS filled,
       of_old + (${isOld} AND r.writer <> v.writer)::integer AS of_old,
       of_new + (NOT ${isOld} AND r.writer <> v.writer)::integer AS of_new
FROM (${views}) v JOIN ${move}.refreshes r USING (name) ORDER BY id

-- name: note
UPDATE ${move}.refreshes r SET writer = v.writer, of_old = ?, of_new = ?, failure = NULL
FROM (${views}) v WHERE v.name = r.name AND r.name = ? RETURNING r.name

-- name: is_the_applications
-- Whether the view's rows stand though we cannot refresh it: they are being served, or someone has filled it since we emptied it.
SELECT relispopulated AND (failure IS NOT NULL OR EXISTS (SELECT FROM ${code}.valid_fences WHERE authority))
FROM (${views}) v JOIN ${move}.refreshes USING (name) WHERE name = ?

-- name: note_failure
UPDATE ${move}.refreshes r SET failure = ?, writer = v.writer FROM (${views}) v WHERE v.name = r.name AND r.name = ? RETURNING r.name

-- name: failures
SELECT name || ': ' || failure FROM ${move}.refreshes JOIN (${views}) v USING (name) WHERE failure IS NOT NULL
ORDER BY id

-- name: vouch
-- A call that comes late must not vouch for a later cutover.
UPDATE ${move}.refreshes SET unsure = false, missed = ? AND (of_old < ? OR of_new < ?)
WHERE name = ? AND unsure AND (SELECT max(epoch) FROM ${move}.fences) <= ? RETURNING name

-- name: doubtful
-- Each comes after those that it reads.
WITH RECURSIVE reads(name, id, depth) AS (
  SELECT name, id, 0 FROM (${views}) v JOIN ${move}.refreshes USING (name) WHERE missed OR unsure
  UNION
  SELECT name, refobjid, depth + 1 FROM reads JOIN pg_rewrite w ON ev_class = id
  JOIN pg_depend ON (classid, objid, refclassid) = (w.tableoid, w.oid, 'pg_class'::regclass) AND refobjid <> id
  WHERE depth < 100)
SELECT name FROM reads GROUP BY name ORDER BY max(depth), name

-- name: doubt
SELECT missed, relispopulated OR failure IS NOT NULL AS filled, failure IS NOT NULL AND relispopulated AND r.writer <> v.writer AS refreshed_since
FROM (${views}) v JOIN ${move}.refreshes r USING (name) WHERE name = ? AND (missed OR unsure)

-- name: begin_holding
-- An agent that falls silent must not keep the readers waiting.
SELECT pg_backend_pid() FROM set_config('idle_in_transaction_session_timeout', '10s', true) idle, set_config('lock_timeout', '0', true) waiting

-- name: hold
-- LOCK takes no materialized view, and this changes nothing. An event trigger must not hold up a detach.
DECLARE
  _patience text := current_setting('lock_timeout');
BEGIN
  PERFORM set_config('lock_timeout', ${patience}, true);
  EXECUTE (SELECT format('ALTER MATERIALIZED VIEW %s OWNER TO %s', oid::regclass, relowner::regrole) FROM pg_class WHERE oid = to_regclass(${view}));
  PERFORM set_config('lock_timeout', _patience, true);
EXCEPTION WHEN OTHERS THEN
  NULL;
END

-- name: has_asked_for
SELECT EXISTS (SELECT FROM pg_locks WHERE pid = ? AND relation = to_regclass(?) AND mode = 'AccessExclusiveLock')

-- name: leave_queue
SELECT pg_cancel_backend(pid) FROM pg_locks WHERE pid = ? AND relation = to_regclass(?) AND NOT granted

-- name: is_detached
SELECT bool_and(alone) FROM ${move}.fences

-- name: note_recomputed
UPDATE ${move}.refreshes SET unsure = false, missed = false, failure = NULL WHERE name = ? RETURNING name
