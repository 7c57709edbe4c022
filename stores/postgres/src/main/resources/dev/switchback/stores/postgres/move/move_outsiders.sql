-- The tables that a moving group stands for and does not carry: an extension's, and one that has come since the last amendment.
-- They come with no trigger of ours, so the port asks at each commit, and the transaction's locks and counts tell.

-- name: functions
-- Whether a sequence is the group's own, or fills a table that is.
CREATE FUNCTION ${code}.would_join(_sequence oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ${movesWhole} OR EXISTS (
    SELECT FROM (SELECT refobjid FROM pg_depend WHERE (classid, objid, refclassid) = ('pg_class'::regclass, _sequence, 'pg_class'::regclass)
                 UNION ALL
                 SELECT adrelid FROM pg_depend JOIN pg_attrdef d ON (classid, objid) = (d.tableoid, d.oid)
                 WHERE (refclassid, refobjid) = ('pg_class'::regclass, _sequence)) filled(id)
    JOIN pg_trigger ON tgrelid = id AND tgname = 'switchback_newcomer_' || id);
END $switchback$;

CREATE FUNCTION ${code}.require_only_members() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _table record;
  _mirrored boolean;
  _may_have_gone boolean := pg_stat_get_xact_tuples_deleted('pg_class'::regclass) > 0;
BEGIN
  PERFORM ${code}.note_written_alone() FROM ${move}.fences WHERE slice = 0 AND alone;
  FOR _table IN
    SELECT coalesce(pg_partition_root(c.oid), c.oid) AS id, bool_or(l.mode <> 'RowExclusiveLock') AS altered, bool_or(written) AS written,
           bool_and(pg_has_role(relowner, 'USAGE')) AS ours, bool_and(c.relkind = 'S') AS is_sequence
    FROM pg_lock_status() l, LATERAL (SELECT oid, relowner, relkind, relpersistence, relnamespace FROM pg_class WHERE oid = l.relation OFFSET 0) c,
      LATERAL (SELECT pg_stat_get_xact_tuples_inserted(c.oid) + pg_stat_get_xact_tuples_updated(c.oid) + pg_stat_get_xact_tuples_deleted(c.oid) > 0
                      OR NOT current_setting('track_counts')::boolean) w(written)
    WHERE l.pid = pg_backend_pid() AND l.mode IN ('RowExclusiveLock', 'ShareRowExclusiveLock', 'AccessExclusiveLock')
      AND c.relkind IN ('r', 'p', 'S') AND c.relpersistence <> 't' AND c.relnamespace::regnamespace::text !~ '^"?(pg_|switchback[a-z]*_)'
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = coalesce(pg_partition_root(c.oid), c.oid) AND tgname ~ 'switchback_(?!newcomer_)' OFFSET 0)
      -- A key's action takes a writer's lock even if it finds no row. TRUNCATE counts none, and takes the stronger lock.
      AND CASE c.relkind WHEN 'S' THEN ${isOld} AND (pg_identify_object('pg_class'::regclass, c.oid, 0)).identity <> ALL (${sequences})
               ELSE l.mode = 'AccessExclusiveLock' OR written END
    GROUP BY 1 ORDER BY is_sequence, 1
  LOOP
    IF _table.is_sequence THEN
      IF _table.ours AND ${code}.would_join(_table.id) AND NOT current_setting('transaction_read_only')::boolean THEN
        PERFORM ${code}.keep_new_sequence(_table.id) WHERE EXISTS (SELECT FROM ${code}.valid_fences WHERE authority);
      END IF;
      CONTINUE;
    END IF;
    _mirrored := EXISTS (SELECT FROM ${move}.fences WHERE NOT alone);
    IF _mirrored AND ${movesWhole} AND _table.id IN (SELECT coalesce(pg_partition_root(id), id) FROM (${ofExtensions}) e) THEN
      RAISE feature_not_supported USING
        MESSAGE = format('switchback: %s belongs to an extension, so until contract this write would have one copy', _table.id::regclass),
        HINT = format('Make it directly in both stores. If each may have its own rows, declare so in both: '
                      'COMMENT ON TABLE %s IS ''switchback: stays''.', _table.id::regclass);
    END IF;
    IF _mirrored AND ${isOld} AND ${code}.newcomer_name(_table.id) = ANY (${code}.member_names()) THEN
      RAISE feature_not_supported USING HINT = 'Run rollback --all first, and start again afterwards.',
        MESSAGE = format('switchback: another table has taken the name of the moving %s, so its writes would have one copy', _table.id::regclass);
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

-- The new tables that are ours to read. Only a store that serves keeps them.
CREATE FUNCTION ${code}.new_tables() RETURNS SETOF regclass LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN QUERY
    SELECT c.oid::regclass FROM (SELECT unnest(${code}.group_tables()) EXCEPT SELECT unnest(${code}.member_names())) t(name)
    JOIN pg_class c ON c.oid = to_regclass(name)
    WHERE relkind IN ('r', 'p') AND NOT relispartition AND pg_has_role(relowner, 'USAGE') AND EXISTS (SELECT FROM ${code}.valid_fences WHERE authority)
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname ~ 'switchback_(?!newcomer_)')
    ORDER BY c.oid;
END $switchback$;

-- After a procedure that has committed by itself, when nothing tells any more what it has used. It gives no table the trigger, which
-- would refuse the direct writers of one that the port has never written.
CREATE FUNCTION ${code}.keep_all_outsiders() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _due regclass[];
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock});
  _due := ARRAY(SELECT t FROM ${code}.new_tables() t, ${code}.newcomer_form(t) f
                WHERE NOT has_trigger OR NOT EXISTS (SELECT FROM ${code}.newcomers_read r WHERE (r.id, r.form) = (t, f.form)) ORDER BY 1);
  IF _due <> '{}' THEN
    EXECUTE format('LOCK %s IN ACCESS SHARE MODE', array_to_string(_due, ', '));
    PERFORM ${code}.read_newcomer(t, false) FROM unnest(_due) t;
  END IF;
  IF EXISTS (SELECT FROM ${code}.valid_fences WHERE authority) THEN
    PERFORM ${code}.forget_gone_newcomers();
    PERFORM ${code}.keep_new_sequence(seqrelid) FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
    WHERE CASE WHEN relpersistence <> 't' AND relnamespace::regnamespace::text !~ '^"?(pg_|switchback[a-z]*_)' AND pg_has_role(relowner, 'USAGE')
               THEN ${code}.newcomer_name(seqrelid) <> ALL (${sequences}) AND ${code}.would_join(seqrelid) END;
  END IF;
END $switchback$;

-- For an agent's look: what no commit on the port could do, or would have heard of. More at once would hold up the port's SQL unasked.
CREATE FUNCTION ${code}.tend_newcomers(_may_have_any boolean) RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '100ms' AS $switchback$
DECLARE
  _most_bytes CONSTANT integer := 1024 * 1024;
  _table regclass;
  _state record;
  _changed boolean;
  _read_bytes numeric := 0;
BEGIN
  IF NOT (_may_have_any OR EXISTS (SELECT FROM ${code}.newcomers_read)) OR NOT EXISTS (SELECT FROM ${code}.valid_fences WHERE authority) THEN
    RETURN;
  END IF;
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${fenceLock});
  DELETE FROM ${code}.newcomers_read WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = id);
  _changed := FOUND;
  FOR _table IN SELECT t FROM ${code}.new_tables() t ORDER BY random() LOOP
    EXIT WHEN _read_bytes >= _most_bytes;
    BEGIN
      SELECT f.has_trigger, r.awaits_trigger, f.bytes,
             f.bytes <= _most_bytes AND f.form IS DISTINCT FROM r.form AND NOT row_security_active(_table) AS is_due
      INTO _state FROM ${code}.newcomer_form(_table) f LEFT JOIN ${code}.newcomers_read r ON r.id = _table;
      IF _state.awaits_trigger OR _state.is_due AND _state.has_trigger THEN
        EXECUTE format('LOCK %s IN SHARE ROW EXCLUSIVE MODE', _table);
        PERFORM ${code}.keep_newcomer(_table, _state.is_due);
        UPDATE ${code}.newcomers_read SET awaits_trigger = false WHERE id = _table;
      ELSIF _state.is_due THEN
        PERFORM ${code}.read_newcomer(_table, false);
      END IF;
      _changed := _changed OR _state.is_due;
      _read_bytes := _read_bytes + CASE WHEN _state.is_due THEN _state.bytes ELSE 0 END;
    -- One table's trouble, such as an event trigger's refusal, must not fail the look.
    EXCEPTION WHEN OTHERS THEN
      NULL;
    END;
  END LOOP;
  PERFORM ${code}.forget_gone_newcomers() WHERE _changed;
EXCEPTION WHEN lock_not_available OR SQLSTATE 'SB421' THEN
  NULL;
END $switchback$;

-- name: after_commits
  PERFORM ${code}.keep_all_outsiders();

-- name: before_commit
  IF _writer IS NOT NULL THEN
    PERFORM ${code}.require_only_members();
  END IF;
