-- A session of the SQL port sees its whole database, and so this move's tables, though it has passed another dataset's gate.

-- name: functions
-- Fails if the transaction has used this store's tables while they are only a copy. Otherwise it gives the links that the
-- old store must vouch for, if any. It reads no view, which pg_dump forbids in its session.
CREATE OR REPLACE FUNCTION ${sql}.links_read() RETURNS jsonb LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
DECLARE
  _run text;
  _relations oid[];
BEGIN
  IF ${isOld} OR to_regnamespace(${moveName}) IS NULL THEN
    RETURN NULL;
  END IF;
  -- Or this transaction's reads would count against the next one.
  PERFORM pg_stat_force_next_flush();
  _relations := ${code}.relations_of(${tables});
  -- The counts outlast a savepoint, as its locks do not. A read by ctid counts only blocks, as ANALYZE does under its own lock.
  IF NOT EXISTS (SELECT FROM unnest(_relations) id WHERE pg_stat_get_xact_numscans(id) + pg_stat_get_xact_tuples_fetched(id) > 0)
     AND NOT EXISTS (
       SELECT FROM pg_lock_status()
       WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode <> 'SIReadLock' AND relation = ANY (_relations)
         AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = relation)
       GROUP BY relation
       HAVING NOT current_setting('track_counts')::boolean
           OR pg_stat_get_xact_blocks_fetched(relation) > 0 AND bool_and(mode IN ('AccessShareLock', 'RowShareLock')))
  THEN
    RETURN NULL;
  END IF;
  _run := (SELECT token FROM ${state}.boot WHERE started_at = pg_postmaster_start_time() AND ${state}.is_at_home(token));
  IF (SELECT bool_and((authority AND boot = _run) IS TRUE) FROM ${move}.fences) IS NOT TRUE THEN
    RAISE SQLSTATE 'SB421' USING
      MESSAGE = format('switchback: this store is not the authority for %s, whose tables the transaction has used', ${dataset}),
      HINT = format('Use them on a connection to the database %s, or cut that dataset over too.', ${dataset});
  END IF;
  PERFORM ${code}.require_no_orphan(link) FROM ${move}.links;
  RETURN (SELECT jsonb_agg(l) FROM (
    SELECT link, true AS open, false AS alone, array_agg(epoch ORDER BY bucket) AS epochs
    FROM ${move}.fences WHERE NOT alone GROUP BY link) l);
END $switchback$;
GRANT EXECUTE ON FUNCTION ${sql}.links_read TO PUBLIC;
