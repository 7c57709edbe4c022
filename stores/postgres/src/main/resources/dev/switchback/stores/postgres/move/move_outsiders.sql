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

-- IMMUTABLE has a plan ask once. Any change of a schema has every plan made again.
CREATE FUNCTION ${code}.own_schemas() RETURNS oid[] LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ARRAY(SELECT oid FROM pg_namespace WHERE nspname ~ '^switchback[a-z]*_');
END $switchback$;

-- False if the transaction has changed no definition, and has written only members. To list its locks holds up every session of the server, so
-- this goes by its counts. Those may include the session's last second, and miss a value from a sequence's cache.
CREATE FUNCTION ${code}.may_have_strayed() RETURNS boolean LANGUAGE plpgsql SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off AS $switchback$
BEGIN
  IF NOT current_setting('track_counts')::boolean OR ${code}.has_changed_rows('pg_class'::regclass)
     OR ${code}.has_changed_rows('pg_attribute'::regclass) OR ${code}.has_changed_rows('pg_constraint'::regclass)
     OR ${code}.has_changed_rows('pg_depend'::regclass) OR ${code}.has_changed_rows('pg_trigger'::regclass) THEN
    RETURN true;
  END IF;
  -- pg_class is mostly the server's relations and ours, and this has an index by schema.
  RETURN EXISTS (
    SELECT FROM (SELECT oid FROM pg_namespace WHERE NOT starts_with(nspname, 'pg_') AND nspname <> 'information_schema'
                   AND oid <> ALL (${code}.own_schemas()) OFFSET 0) s,
      LATERAL (SELECT objid FROM pg_depend
               WHERE (refclassid, refobjid, classid) = ('pg_namespace'::regclass, s.oid, 'pg_class'::regclass) OFFSET 0) d
    WHERE CASE WHEN ${code}.has_changed_rows(objid) THEN NOT EXISTS (
                 SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (coalesce(pg_partition_root(objid), objid), 'switchback_emptied') OFFSET 0)
               WHEN ${isOld} AND pg_stat_get_xact_blocks_fetched(objid) > 0 THEN EXISTS (
                 SELECT FROM pg_sequence WHERE seqrelid = objid
                   AND (pg_identify_object('pg_class'::regclass, seqrelid, 0)).identity <> ALL (${sequences}) OFFSET 0) END
    UNION ALL
    SELECT FROM pg_sequence WHERE CASE WHEN ${isOld} AND seqcache > 1
      THEN (pg_identify_object('pg_class'::regclass, seqrelid, 0)).identity <> ALL (${sequences}) END);
END $switchback$;

CREATE FUNCTION ${code}.require_only_members() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _table record;
  _mirrored boolean;
  _may_have_gone boolean := pg_stat_get_xact_tuples_deleted('pg_class'::regclass) > 0;
BEGIN
  IF NOT ${code}.may_have_strayed() THEN
    RETURN;
  END IF;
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

-- After a procedure that has committed by itself, when no lock tells any more what it has used. _forms are from before it.
CREATE FUNCTION ${code}.keep_outsiders_since(_forms text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _due regclass[];
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock});
  _due := ARRAY(SELECT t FROM ${code}.new_tables() t WHERE strpos(_forms, ${code}.newcomer_form(t)) = 0 ORDER BY 1);
  IF _due <> '{}' THEN
    EXECUTE format('LOCK %s IN ACCESS SHARE MODE', array_to_string(_due, ', '));
    PERFORM ${code}.keep_newcomer(t, true) FROM unnest(_due) t;
  END IF;
  IF EXISTS (SELECT FROM ${code}.valid_fences WHERE authority) THEN
    PERFORM ${code}.forget_gone_newcomers();
    PERFORM ${code}.keep_new_sequence(seqrelid) FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
    WHERE CASE WHEN relpersistence <> 't' AND relnamespace::regnamespace::text !~ '^"?(pg_|switchback[a-z]*_)' AND pg_has_role(relowner, 'USAGE')
               THEN ${code}.newcomer_name(seqrelid) <> ALL (${sequences}) AND ${code}.would_join(seqrelid) END;
  END IF;
END $switchback$;

-- For an agent's look: the new tables that it has not seen as they are. It first forgets those that have gone.
CREATE FUNCTION ${code}.untended_newcomers(_shape_changed boolean) RETURNS SETOF oid LANGUAGE plpgsql ${pinned} SET lock_timeout = '100ms' AS $switchback$
BEGIN
  BEGIN
    PERFORM pg_advisory_xact_lock_shared(${structureLock});
    DELETE FROM ${code}.newcomers_read
    WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = id AND NOT relispartition) AND EXISTS (SELECT FROM ${code}.valid_fences WHERE authority);
    IF FOUND AND ${isOld} THEN
      PERFORM ${code}.forget_gone_newcomers();
    END IF;
  EXCEPTION WHEN lock_not_available OR SQLSTATE 'SB421' THEN
    RETURN;
  END;
  IF _shape_changed THEN
    RETURN QUERY
      SELECT t::oid FROM ${code}.new_tables() t LEFT JOIN ${code}.newcomers_read ON id = t
      WHERE awaits_trigger OR form IS DISTINCT FROM ${code}.newcomer_form(t) OR t IN (TABLE ${code}.newcomers_written)
         OR NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = t AND tgname = 'switchback_newcomer_guard_' || t::oid);
  END IF;
END $switchback$;

-- The port waits while a copy lands, so a large table that came with its rows is not read unless someone writes it.
CREATE FUNCTION ${code}.is_worth_reading(_table regclass) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _is_small boolean;
BEGIN
  IF ${code}.newcomer_trigger_fires(_table) IS NOT NULL OR _table IN (TABLE ${code}.newcomers_written)
     OR EXISTS (SELECT FROM ${code}.newcomers_read WHERE id = _table AND awaits_trigger)
     OR EXISTS (SELECT FROM ${move}.newcomers WHERE relation = ${code}.newcomer_name(_table)) THEN
    RETURN true;
  END IF;
  IF (SELECT sum(pg_table_size(id)) > 1 << 20 FROM (SELECT _table UNION SELECT relid FROM pg_partition_tree(_table)) m(id)) THEN
    RETURN false;
  END IF;
  -- Its values may be compressed.
  EXECUTE format('SELECT coalesce(sum(octet_length(ROW(t.*)::text)), 0) <= 2 << 20 FROM %s t', _table) INTO _is_small;
  RETURN _is_small;
END $switchback$;

-- Guards one of those, and makes its text equal to it. Each has a transaction of its own, since its writers wait for that.
CREATE FUNCTION ${code}.tend_newcomer(_table regclass) RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '100ms' AS $switchback$
DECLARE
  _is_as_read boolean;
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${fenceLock});
  EXECUTE format('LOCK %s IN SHARE ROW EXCLUSIVE MODE', _table);
  IF _table NOT IN (SELECT ${code}.new_tables()) THEN
    RETURN;
  END IF;
  _is_as_read := _table NOT IN (TABLE ${code}.newcomers_written) AND EXISTS (
    SELECT FROM ${code}.newcomers_read WHERE id = _table AND NOT awaits_trigger AND form = ${code}.newcomer_form(_table));
  PERFORM ${code}.guard_newcomer(_table);
  BEGIN
    IF _is_as_read THEN
      NULL;
    -- In the new store the guard refuses direct SQL, and the port's commit refuses the rest.
    ELSIF (CASE WHEN ${isOld} THEN ${code}.is_worth_reading(_table) END) THEN
      PERFORM ${code}.keep_newcomer(_table, true), ${code}.forget_gone_newcomers();
    ELSE
      PERFORM ${code}.note_newcomer(_table, false);
    END IF;
  -- It keeps its guard, and the next look tries again.
  EXCEPTION WHEN feature_not_supported THEN
    NULL;
  END;
-- One table's trouble, such as an event trigger's refusal, must not fail the look. The table blocks cutover all the same.
EXCEPTION WHEN OTHERS THEN
  NULL;
END $switchback$;

-- name: before_commits
(SELECT concat(string_agg(${code}.newcomer_form(t), ' ')) FROM ${code}.new_tables() t)

-- name: after_commits
  PERFORM ${code}.keep_outsiders_since(before);

-- name: before_commit
  IF _writer IS NOT NULL THEN
    PERFORM ${code}.require_only_members();
  END IF;

-- name: guarded
-- The new tables that a look has guarded, but for those that may stay behind. Forced row security may hide every row.
SELECT (pg_identify_object('pg_class'::regclass, tgrelid, 0)).identity AS name, row_security_active(tgrelid) AS hides_rows
FROM pg_trigger g
WHERE tgfoid = to_regproc(${moveName} || '.newcomer_guarded') AND tgname = 'switchback_newcomer_guard_' || tgrelid
  AND strpos(concat(obj_description(tgrelid, 'pg_class')), 'switchback: stays') = 0
  AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = g.tgrelid AND tgname ~ 'switchback_(?!newcomer_)')
ORDER BY 1
