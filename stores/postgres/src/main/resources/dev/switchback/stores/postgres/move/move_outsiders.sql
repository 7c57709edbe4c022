-- The tables that a moving group stands for and does not carry: an extension's, and one that has come since the last amendment.
-- They have no trigger of ours, so the port asks at each commit, and the transaction's locks and counts tell.

-- name: functions
-- The sessions that have made or altered a new table. A migration goes on to fill it, often in later transactions.
-- An amendment replaces this schema, and so ends their leave.
CREATE TABLE ${code}.migrators (pid integer, server_start timestamptz);

CREATE FUNCTION ${code}.require_only_members() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _table record;
BEGIN
  PERFORM ${code}.note_written_alone() FROM ${move}.fences WHERE slice = 0 AND alone;
  FOR _table IN
    SELECT c.oid AS id, coalesce(pg_partition_root(c.oid), c.oid) AS root, bool_or(l.mode = 'AccessExclusiveLock' AND age(c.xmin) <= 0) AS defined
    FROM pg_lock_status() l, LATERAL (SELECT oid, xmin, relkind, relpersistence, relnamespace FROM pg_class WHERE oid = l.relation OFFSET 0) c
    WHERE l.pid = pg_backend_pid() AND l.mode IN ('RowExclusiveLock', 'AccessExclusiveLock')
      AND c.relkind IN ('r', 'p') AND c.relpersistence <> 't' AND c.relnamespace::regnamespace::text !~ '^"?(pg_|switchback[a-z]*_)'
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = coalesce(pg_partition_root(c.oid), c.oid) AND tgname LIKE '%switchback\_%' OFFSET 0)
      -- A key's action takes a writer's lock even if it finds no row. TRUNCATE counts none, and takes the stronger lock.
      AND (l.mode = 'AccessExclusiveLock' OR NOT current_setting('track_counts')::boolean
           OR pg_stat_get_xact_tuples_inserted(c.oid) + pg_stat_get_xact_tuples_updated(c.oid) + pg_stat_get_xact_tuples_deleted(c.oid) > 0)
    GROUP BY 1, 2 ORDER BY 3 DESC
  LOOP
    EXIT WHEN NOT EXISTS (SELECT FROM ${move}.fences WHERE NOT alone);
    IF ${movesWhole} AND _table.id IN (SELECT id FROM (${ofExtensions}) e) THEN
      RAISE feature_not_supported USING
        MESSAGE = format('switchback: %s belongs to an extension, so until contract this write would have one copy', _table.id::regclass),
        HINT = format('Make it directly in both stores. If each may have its own rows, declare so in both: '
                      'COMMENT ON TABLE %s IS ''switchback: stays''.', _table.id::regclass);
    END IF;
    CONTINUE WHEN NOT ${isOld}
      OR EXISTS (SELECT FROM ${code}.migrators WHERE (pid, server_start) = (pg_backend_pid(), pg_postmaster_start_time()))
      OR (pg_identify_object('pg_class'::regclass, _table.root, 0)).identity <> ALL (${code}.group_tables());
    IF NOT _table.defined THEN
      -- Or these rows would count against the session's next transaction.
      PERFORM pg_stat_force_next_flush();
      RAISE feature_not_supported USING HINT = 'Run switchback amend, and try again.',
        MESSAGE = format('switchback: %s is no part of the move until amend, so this write would have one copy', _table.root::regclass);
    END IF;
    INSERT INTO ${code}.migrators VALUES (pg_backend_pid(), pg_postmaster_start_time());
  END LOOP;
END $switchback$;

-- name: before_commit
  IF _writer IS NOT NULL THEN
    PERFORM ${code}.require_only_members();
  END IF;
