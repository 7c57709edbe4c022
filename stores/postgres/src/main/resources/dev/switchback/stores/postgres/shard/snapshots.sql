-- The snapshots that may be from before the waiting tables had all that the named ones have.

-- name: since
-- The last transaction that gave the waiting tables something later than the named ones got it. An amendment ends by stamping the functions.
-- One that seems to lie far ahead is from before the numbers wrapped.
SELECT id FROM (
  SELECT xmin FROM ${state}.mirror WHERE NOT ${swapped}
  UNION ALL SELECT xmin FROM ${caughtUp}
  UNION ALL SELECT xmin FROM ${state}.arrivals
  UNION ALL SELECT xmin FROM ${state}.repairs
  UNION ALL SELECT xmin FROM pg_description WHERE (classoid, objoid) = ('pg_namespace'::regclass, ${codeName}::regnamespace)
                                              AND to_regproc(${codeName} || '.made_by_a_swap') IS NULL) carrier(id)
WHERE age(id) > -100000000 ORDER BY age(id) LIMIT 1

-- name: unnoted
-- The functions of 0.7 note no correction. But a fence that is raised to the new layout refuses misfits.
${state}.fences WHERE NOT ${swapped}

-- name: note_swap
CREATE FUNCTION ${code}.made_by_a_swap() RETURNS boolean LANGUAGE sql RETURN true;
REVOKE ALL ON FUNCTION ${code}.made_by_a_swap FROM PUBLIC;

-- name: of_sessions
SELECT a.pid, l.virtualtransaction AS transaction,
       'pid ' || a.pid || ' (' || concat_ws(', ', a.usename, nullif(a.application_name, ''), ${fromBefore}) || ')' AS description
FROM pg_stat_activity a JOIN pg_locks l USING (pid)
WHERE l.locktype = 'virtualxid' AND l.virtualxid = l.virtualtransaction AND age(a.backend_xmin) >= age(${id})
  AND a.datname = current_database() AND a.usesysid IS NOT NULL AND a.pid <> pg_backend_pid()
  AND (a.usename, a.application_name) <> (session_user, 'switchback')
  AND a.pid NOT IN (SELECT pid FROM pg_stat_progress_vacuum UNION ALL SELECT pid FROM pg_stat_progress_create_index)

-- name: of_standbys
-- What they report with hot_standby_feedback. They have no pid here, since to end a sender would only hide its standby's queries.
SELECT 0 AS pid, '' AS transaction, format('%s (%s; %s)', who, ${fromBefore}, way_on) AS description
FROM (SELECT backend_xmin, concat_ws(' ', 'the standby', nullif(application_name, '')), 'end its older queries there' FROM pg_stat_replication
      UNION ALL
      SELECT xmin, 'the standby of the replication slot ' || slot_name, CASE WHEN active THEN 'end its older queries there' ELSE 'start it, or drop the slot' END
      FROM pg_replication_slots) standby(oldest, who, way_on)
WHERE age(oldest) >= age(${id})

-- name: require_none
-- Under the lock. A session's snapshot that is younger than the transaction which was waited for sees it, whatever the server shows.
DO $switchback$
DECLARE
  _id xid := (${since});
BEGIN
  PERFORM pg_stat_clear_snapshot();
  IF EXISTS (${ofStandbys}) OR _id IS DISTINCT FROM ${awaited} AND EXISTS (${ofSessions}) THEN
    RAISE lock_not_available USING MESSAGE = 'a snapshot may be from before the waiting tables caught up';
  END IF;
END $switchback$;
