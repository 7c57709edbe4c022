-- The tables that a moving group stands for and does not carry: an extension's, and one that has come since the last amendment.
-- They come with no trigger of ours, so the port asks at each commit, and the transaction's locks and counts tell.

-- name: functions
CREATE FUNCTION ${code}.require_only_members() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _table record;
  _mirrored boolean;
  _may_have_gone boolean := pg_stat_get_xact_tuples_deleted('pg_class'::regclass) > 0;
BEGIN
  PERFORM ${code}.note_written_alone() FROM ${move}.fences WHERE slice = 0 AND alone;
  FOR _table IN
    SELECT coalesce(pg_partition_root(c.oid), c.oid) AS id, bool_or(l.mode <> 'RowExclusiveLock') AS altered, bool_or(written) AS written,
           bool_and(pg_has_role(relowner, 'USAGE')) AS ours
    FROM pg_lock_status() l, LATERAL (SELECT oid, relowner, relkind, relpersistence, relnamespace FROM pg_class WHERE oid = l.relation OFFSET 0) c,
      LATERAL (SELECT pg_stat_get_xact_tuples_inserted(c.oid) + pg_stat_get_xact_tuples_updated(c.oid) + pg_stat_get_xact_tuples_deleted(c.oid) > 0
                      OR NOT current_setting('track_counts')::boolean) w(written)
    WHERE l.pid = pg_backend_pid() AND l.mode IN ('RowExclusiveLock', 'ShareRowExclusiveLock', 'AccessExclusiveLock')
      AND c.relkind IN ('r', 'p') AND c.relpersistence <> 't' AND c.relnamespace::regnamespace::text !~ '^"?(pg_|switchback[a-z]*_)'
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = coalesce(pg_partition_root(c.oid), c.oid) AND tgname ~ 'switchback_(?!newcomer_)' OFFSET 0)
      -- A key's action takes a writer's lock even if it finds no row. TRUNCATE counts none, and takes the stronger lock.
      AND (l.mode = 'AccessExclusiveLock' OR written)
    GROUP BY 1 ORDER BY 1
  LOOP
    _mirrored := EXISTS (SELECT FROM ${move}.fences WHERE NOT alone);
    IF _mirrored AND ${movesWhole} AND _table.id IN (SELECT coalesce(pg_partition_root(id), id) FROM (${ofExtensions}) e) THEN
      RAISE feature_not_supported USING
        MESSAGE = format('switchback: %s belongs to an extension, so until contract this write would have one copy', _table.id::regclass),
        HINT = format('Make it directly in both stores. If each may have its own rows, declare so in both: '
                      'COMMENT ON TABLE %s IS ''switchback: stays''.', _table.id::regclass);
    END IF;
    CONTINUE WHEN NOT ${isOld} OR (pg_identify_object('pg_class'::regclass, _table.id, 0)).identity <> ALL (${code}.group_tables());
    IF _table.ours THEN
      PERFORM ${code}.keep_newcomer(_table.id, _table.altered);
      _may_have_gone := _may_have_gone OR _table.altered;
    ELSIF _mirrored AND _table.written THEN
      -- Or these rows would count against the session's next transaction.
      PERFORM pg_stat_force_next_flush();
      RAISE feature_not_supported USING HINT = format('Make %I a member of its owner, which amend needs too.', current_user),
        MESSAGE = format('switchback: the move cannot take %s, so this write would have one copy', _table.id::regclass);
    END IF;
  END LOOP;
  IF ${isOld} AND _may_have_gone THEN
    PERFORM ${code}.forget_gone_newcomers() WHERE EXISTS (SELECT FROM ${code}.valid_fences WHERE authority);
  END IF;
END $switchback$;

-- name: before_commit
  IF _writer IS NOT NULL THEN
    PERFORM ${code}.require_only_members();
  END IF;
