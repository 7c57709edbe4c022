-- A session of the SQL port sees its whole database, and so this move's tables, though it has passed another dataset's gate.

-- name: functions
-- A session that is sending rows cannot be asked, so the port names it in another. The setting can only add to what counts as read.
CREATE FUNCTION ${code}.is_used_by_sender() RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _sender integer := nullif(current_setting('switchback.sender', true), '');
BEGIN
  RETURN CASE WHEN _sender IS NULL THEN false ELSE EXISTS (
    SELECT FROM pg_lock_status() WHERE pid = _sender AND mode <> 'SIReadLock' AND relation = ANY (${code}.relations_of(${tables}))) END;
END $switchback$;

-- The counts outlast a savepoint, as its locks do not. A read by ctid counts only blocks, as ANALYZE does under its own lock.
-- A held cursor's query runs only in the commit, and a parallel worker counts by itself.
CREATE FUNCTION ${code}.has_read_tables() RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _relations oid[] := ${code}.relations_of(${tables});
BEGIN
  RETURN EXISTS (SELECT FROM unnest(_relations) id WHERE pg_stat_get_xact_numscans(id) + pg_stat_get_xact_tuples_fetched(id) > 0)
      OR ${code}.is_used_by_sender()
      OR EXISTS (
        SELECT FROM pg_lock_status()
        WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode <> 'SIReadLock' AND relation = ANY (_relations)
          AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = relation)
        GROUP BY relation
        HAVING NOT current_setting('track_counts')::boolean
            OR current_setting('max_parallel_workers') <> '0' AND bool_or(mode = 'AccessShareLock')
            OR pg_stat_get_xact_blocks_fetched(relation) > 0 AND bool_and(mode IN ('AccessShareLock', 'RowShareLock'))
            OR EXISTS (SELECT FROM pg_cursor() WHERE is_holdable AND creation_time >= now()));
END $switchback$;

-- The old store's disk is in doubt only from a restart, which no session outlasts, until its readmit. The new one's is
-- only a copy unless it has the authority. The error gives back the locks, which a long transaction would keep from our steps.
CREATE FUNCTION ${code}.may_lack_writes() RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _is_whole boolean;
BEGIN
  SELECT bool_and(boot IS NOT DISTINCT FROM run AND (authority OR ${isOld} AND NOT EXISTS (SELECT FROM ${move}.links WHERE doubt)))
  INTO _is_whole
  FROM ${move}.fences,
       coalesce((SELECT token FROM ${state}.boot WHERE started_at = pg_postmaster_start_time() AND ${state}.is_at_home(token)), '') run;
  RAISE no_data_found;
EXCEPTION WHEN no_data_found THEN
  RETURN _is_whole IS NOT TRUE;
END $switchback$;

-- Fails if the transaction has read this store's tables while they may lack writes, or changed what a rollback would lose.
-- Otherwise it gives the links that the old store must vouch for, or null if the session need not ask again.
-- It reads no view, which pg_dump forbids in its session.
CREATE OR REPLACE FUNCTION ${sql}.links_read() RETURNS jsonb LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
BEGIN
  IF to_regnamespace(${moveName}) IS NULL THEN
    RETURN NULL;
  END IF;
  IF ${isOld} AND NOT ${code}.may_lack_writes() THEN
    RETURN NULL;
  END IF;
  -- Or this transaction's reads would count against the next one.
  PERFORM pg_stat_force_next_flush();
  IF NOT ${isOld} AND pg_current_xact_id_if_assigned() IS NOT NULL THEN
    PERFORM ${code}.require_two_copies(${code}.changed_part());
  END IF;
  IF NOT ${code}.has_read_tables() THEN
    RETURN '[]';
  ELSIF ${isOld} THEN
    RAISE SQLSTATE 'SB421' USING
      MESSAGE = format('switchback: the server has restarted, and %s, whose tables the transaction has used, waits for its readmit', ${dataset});
  ELSIF ${code}.may_lack_writes() THEN
    RAISE SQLSTATE 'SB421' USING
      MESSAGE = format('switchback: this store is not the authority for %s, whose tables the transaction has used', ${dataset}),
      HINT = format('Use them on a connection to the database %s, or cut that dataset over too.', ${dataset});
  END IF;
  PERFORM ${code}.require_no_orphan(link) FROM ${move}.links;
  RETURN (SELECT coalesce(jsonb_agg(l), '[]') FROM (
    SELECT link, true AS open, false AS alone, array_agg(epoch ORDER BY bucket) AS epochs
    FROM ${move}.fences WHERE NOT alone GROUP BY link) l);
END $switchback$;

-- In the old store: the links that have a mirror, whether that may lack a write, and whether the transaction may have read one. Null if none has.
-- A serializable one is not asked closely, since writers that read the outbox fail each other. The error gives back the locks.
CREATE OR REPLACE FUNCTION ${sql}.mirror_read() RETURNS jsonb LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
DECLARE
  _mirror jsonb;
BEGIN
  IF NOT ${isOld} OR to_regnamespace(${moveName}) IS NULL THEN
    RETURN NULL;
  END IF;
  SELECT jsonb_build_object('layout', (SELECT layout FROM ${state}.state), 'links', jsonb_agg(l), 'lags',
    CASE WHEN current_setting('transaction_isolation') = 'serializable' THEN true
         ELSE ${code}.has_unsettled(array_agg(link)) OR EXISTS (SELECT FROM ${move}.decisions WHERE place IS NOT NULL) END, 'unsettled',
    CASE WHEN NOT ${sql}.unsettled(array_agg(link)) THEN false
         WHEN current_setting('transaction_isolation') = 'serializable' THEN ${code}.has_read_tables()
         ELSE ${sql}.met_unsettled_table(array_agg(link)) END)
  INTO _mirror
  FROM (SELECT link, array_agg(epoch ORDER BY bucket) AS epochs FROM ${move}.fences WHERE NOT alone GROUP BY link) l
  HAVING count(*) > 0;
  IF (_mirror -> 'lags')::boolean AND ${code}.is_used_by_sender() THEN
    _mirror := _mirror || '{"unsettled": true}';
  END IF;
  RAISE no_data_found;
EXCEPTION WHEN no_data_found THEN
  RETURN _mirror;
END $switchback$;
GRANT EXECUTE ON FUNCTION ${sql}.links_read, ${sql}.mirror_read TO PUBLIC;
