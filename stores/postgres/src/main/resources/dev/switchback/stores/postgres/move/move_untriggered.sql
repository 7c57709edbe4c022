-- Rows of the moving tables that a transaction of the port has changed with no trigger of ours to see it. Those that can still be read
-- are posted like a write. Nothing tells which rows went or were changed otherwise, so such a commit is refused.

-- name: functions
-- Each moving table by its name, with its partitions and the tables that inherit from it.
CREATE VIEW ${code}.moving_family AS
  WITH RECURSIVE family(relation, line) AS (
    SELECT relation, ARRAY[to_regclass(relation)::oid] FROM ${state}.trigger_marks WHERE relation !~ '^"?switchback[a-z]*_'
    UNION ALL
    SELECT relation, inhrelid || line FROM family JOIN pg_inherits ON inhparent = line[1])
  SELECT relation, line, c.oid AS id, c.xmin AS written_by, relkind, relispartition, relfilenode FROM family JOIN pg_class c ON c.oid = line[1];

-- Whether our triggers see each statement that names the table. A new partition has only the row trigger, and a group's new table its own.
CREATE FUNCTION ${code}.is_watched(_table oid) RETURNS boolean LANGUAGE sql STABLE AS $switchback$
  SELECT coalesce(bool_and(fires OR tgname = 'switchback_row') AND (
           count(*) FILTER (WHERE tgname IN ('switchback_insert', 'switchback_update', 'switchback_delete')) = 3
           OR bool_or(fires AND tgname IN ('switchback_row', 'switchback_newcomer_' || _table))), false)
  FROM pg_trigger, LATERAL (SELECT tgenabled = 'A' OR tgenabled = 'O' AND current_setting('session_replication_role') <> 'replica') f(fires)
  WHERE tgrelid = _table AND starts_with(tgname, 'switchback_')
$switchback$;

-- IMMUTABLE has a plan ask once.
CREATE FUNCTION ${code}.has_unwatched_table() RETURNS boolean LANGUAGE plpgsql IMMUTABLE SET jit = off AS $switchback$
BEGIN
  RETURN EXISTS (SELECT FROM ${code}.moving_family WHERE NOT ${code}.is_watched(id));
END $switchback$;

-- False by the transaction's counts alone, since to list its locks holds up every session. held_loads has this planned again when the
-- tables' triggers or children change.
CREATE FUNCTION ${code}.may_have_passed_triggers() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN ${code}.held_loads() IS NOT NULL OR ${code}.has_unwatched_table() OR NOT current_setting('track_counts')::boolean
      OR ${code}.has_changed_rows('pg_class'::regclass) OR ${code}.has_changed_rows('pg_trigger'::regclass)
      OR ${code}.has_changed_rows('pg_inherits'::regclass);
END $switchback$;

CREATE FUNCTION ${code}.refuse_untriggered(_what text, _way_on text) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  -- Or this transaction's counts would go against the session's next one.
  PERFORM pg_stat_force_next_flush();
  RAISE feature_not_supported USING MESSAGE = format('switchback: %s, so this change would have one copy', _what), HINT = _way_on;
END $switchback$;

-- To turn our triggers on again, and write nothing, is the way out of a load, and so passes.
CREATE FUNCTION ${code}.require_watched_writes() RETURNS void LANGUAGE plpgsql SET jit = off AS $switchback$
DECLARE
  _table record;
BEGIN
  FOR _table IN
    WITH held AS MATERIALIZED (
      SELECT relation AS id, bool_or(mode = 'RowExclusiveLock') AS as_writer FROM pg_lock_status()
      WHERE pid = pg_backend_pid() AND mode NOT IN ('AccessShareLock', 'RowShareLock') GROUP BY 1),
    family AS MATERIALIZED (SELECT f.*, as_writer FROM ${code}.moving_family f JOIN held USING (id))
    SELECT id::regclass, relation, cardinality(line) = 1 AS has_the_name, relispartition, ${code}.is_watched(id) AS is_watched,
           ${code}.is_own_row(written_by) AS is_altered, line,
           relispartition AND relfilenode NOT IN (0, id) AND relfilenode NOT IN (SELECT h.id FROM held h WHERE h.id IS NOT NULL)
             AND NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (id, 'switchback_truncate')) AS may_be_emptied,
           as_writer AND (NOT current_setting('track_counts')::boolean
                          OR EXISTS (SELECT FROM family leaf WHERE f.id = ANY (leaf.line) AND ${code}.has_changed_rows(leaf.id))) AS is_written,
           EXISTS (SELECT FROM pg_inherits WHERE inhrelid = ANY (trim_array(line, 1)) AND ${code}.is_own_row(xmin)) AS has_come,
           EXISTS (SELECT FROM pg_trigger WHERE tgrelid = id AND tgname ~ '^switchback_(?!newcomer_)' AND ${code}.is_own_row(xmin)) AS is_switched
    FROM family f
  LOOP
    IF NOT _table.has_the_name AND NOT _table.relispartition THEN
      PERFORM ${code}.refuse_untriggered(format('%s inherits from the moving %s', _table.id, _table.relation),
                                         'Make it a table of its own until contract.')
      WHERE NOT _table.is_watched AND (_table.has_come OR _table.is_written OR _table.is_altered);
    ELSIF _table.has_the_name AND (_table.is_altered OR _table.is_written) AND (
      ${code}.capture_mark(_table.id) IS NULL OR EXISTS (
        SELECT FROM ${state}.trigger_marks
        WHERE relation <> _table.relation AND split_part(mark, ' ', 1) = split_part(${code}.capture_mark(_table.id), ' ', 1)))
    THEN
      PERFORM ${code}.refuse_untriggered(format('another table has taken the name of the moving %s', _table.relation),
                                         'Replace the rows and keep the table. Or run rollback --all first, and start again afterwards.');
    ELSIF (CASE WHEN NOT _table.is_watched THEN _table.is_switched OR _table.is_written OR _table.is_altered
                ELSE _table.is_switched AND (_table.is_written OR _table.is_altered) AND NOT _table.has_come END) THEN
      PERFORM ${code}.refuse_untriggered(format('our triggers on %s have been turned off or on', _table.id),
        'To write without a trigger of your own, disable that one by its name. If ours are off, enable them in a transaction of its own.');
    ELSIF (CASE WHEN _table.may_be_emptied AND _table.is_altered THEN NOT _table.has_come OR ${code}.was_born_watched(_table.line) END) THEN
      PERFORM ${code}.refuse_untriggered(format('the new partition %s was truncated before it had our triggers', _table.id), 'Use DELETE.');
    END IF;
  END LOOP;
END $switchback$;

-- A partition that is dropped or detached loses its row trigger, and whatever is dropped stays locked. The table is locked too.
CREATE FUNCTION ${code}.require_no_partition_gone() RETURNS void LANGUAGE plpgsql SET jit = off AS $switchback$
BEGIN
  IF pg_stat_get_xact_tuples_deleted('pg_inherits'::regclass) > 0 OR NOT current_setting('track_counts')::boolean THEN
    PERFORM ${code}.refuse_untriggered(format('a partition has left the moving %s', relation),
      'Delete the rows instead. Or run this directly on the old store, where it has one copy until it is carried, in about a minute.')
    FROM (WITH held AS MATERIALIZED (SELECT * FROM pg_lock_status() WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock')
          SELECT f.relation FROM ${code}.moving_family f JOIN held ON held.relation = id
          WHERE relkind = 'p' AND EXISTS (SELECT FROM held WHERE classid = 'pg_trigger'::regclass AND objid NOT IN (SELECT oid FROM pg_trigger))
            -- A partitioned index and any trigger leave the same traces. But a table also takes its row type along, or now stands alone.
            AND EXISTS (SELECT FROM held LEFT JOIN pg_class c ON c.oid = held.relation
                        WHERE classid = 'pg_type'::regclass AND objid NOT IN (SELECT oid FROM pg_type)
                           OR c.relkind IN ('r', 'p') AND ${code}.is_own_row(c.xmin) AND c.oid NOT IN (SELECT id FROM ${code}.moving_family))) f;
  END IF;
END $switchback$;

-- Whether the first of this line was created as a partition, so that its row trigger has seen all that it holds.
CREATE FUNCTION ${code}.was_born_watched(_line oid[]) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (SELECT ${wasAlwaysCaptured} FROM (SELECT _line[1], trim_array(_line, 1)) present(id, line)
          WHERE NOT EXISTS (SELECT FROM ${code}.agreed WHERE kind = 'partition' AND to_regclass(name) = _line[1])) IS TRUE;
END $switchback$;

-- Each record that has a row in this table or partition. One that our role may not read by its own name is read through the moving table.
-- The new store lacks a partition that has just come, and keeps its rows as misfits, one by one, while the port waits. So those must be few.
CREATE FUNCTION ${code}.post_rows_of(_table regclass, _moving text, _has_come boolean) RETURNS void LANGUAGE plpgsql ${pinned} SET jit = off AS $switchback$
DECLARE
  _source text := CASE WHEN has_table_privilege(_table, 'SELECT') AND NOT row_security_active(_table) THEN _table::text ELSE _moving END;
  _are_many boolean;
BEGIN
  IF _has_come THEN
    EXECUTE format('SELECT EXISTS (SELECT FROM %s WHERE tableoid = $1 OFFSET ${mostArriving})', _source) INTO _are_many USING _table;
    PERFORM ${code}.refuse_untriggered(format('%s comes with over ${mostArriving} rows', _table),
      'Add the partition empty, and fill it once it has been carried, in about a minute. Or attach it directly on the old store.')
    WHERE _are_many;
  END IF;
  EXECUTE format(
    'SELECT count(*) FROM (
       SELECT %1$s.capture(array_agg(key)) FROM (
         SELECT key, row_number() OVER () AS n FROM (SELECT DISTINCT ROW(%2$s)::%1$s.key AS key FROM %3$s t WHERE t.tableoid = $1 AND (%2$s) IS NOT NULL) k) numbered
       GROUP BY n / ${batchSize}) posted',
    ${codeName}, (SELECT parts FROM ${code}.record_keys WHERE relation = _moving), _source)
  USING _table;
END $switchback$;

-- The rows of an attached partition, and those that a rewrite has given values of an added column. A rewrite fills a new relation, which
-- stays locked, and whose number the table's file then has.
CREATE FUNCTION ${code}.post_untriggered_rows() RETURNS void LANGUAGE plpgsql SET jit = off AS $switchback$
DECLARE
  _table record;
BEGIN
  FOR _table IN
    WITH held AS MATERIALIZED (SELECT relation AS id FROM pg_lock_status() WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock')
    SELECT id::regclass, relation, (SELECT ${code}.is_own_row(xmin) FROM pg_attribute WHERE (attrelid, attnum) = (id, -1)) AS is_new, has_come
    FROM ${code}.moving_family,
      LATERAL (SELECT relispartition AND EXISTS (SELECT FROM pg_inherits WHERE inhrelid = ANY (trim_array(line, 1)) AND ${code}.is_own_row(xmin))) c(has_come)
    WHERE relkind = 'r' AND id IN (TABLE held) AND CASE
      WHEN has_come THEN NOT ${code}.was_born_watched(line)
      WHEN relfilenode <> id AND relfilenode IN (TABLE held) AND (relispartition OR cardinality(line) = 1) THEN EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = id AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND ${code}.is_own_row(xmin)) END
  LOOP
    IF NOT _table.is_new AND current_setting('transaction_isolation') NOT LIKE 'read%committed' AND pg_relation_size(_table.id) > 0 THEN
      PERFORM ${code}.refuse_untriggered(format('this transaction''s snapshot may not show every row of %s', _table.id), 'Run it at READ COMMITTED.');
    END IF;
    PERFORM ${code}.post_rows_of(_table.id, _table.relation, _table.has_come);
  END LOOP;
END $switchback$;

-- For a procedure that commits by itself, after which no lock tells what it has done. Its client can only be told that it may have one copy.
CREATE FUNCTION ${code}.tables_before_commits() RETURNS jsonb LANGUAGE plpgsql SET jit = off AS $switchback$
BEGIN
  RETURN (SELECT jsonb_build_object('loads', ${code}.held_loads_now(), 'files', jsonb_object_agg(id, concat_ws(' ', relfilenode, (
            SELECT array_agg(atttypid ORDER BY attnum) FROM pg_attribute WHERE attrelid = id AND attnum > 0),
            ARRAY(SELECT xmin::text FROM pg_inherits WHERE inhrelid = ANY (trim_array(line, 1)) ORDER BY inhrelid))))
          FROM ${code}.moving_family WHERE relkind = 'r');
END $switchback$;

CREATE FUNCTION ${code}.carry_untriggered_since(_before jsonb) RETURNS void LANGUAGE plpgsql SET jit = off AS $switchback$
DECLARE
  _now jsonb := ${code}.tables_before_commits();
BEGIN
  IF _before IS NULL OR NOT EXISTS (SELECT FROM ${move}.fences WHERE authority AND NOT alone) THEN
    RETURN;
  END IF;
  IF _now -> 'loads' NOT IN ('null', _before -> 'loads') OR EXISTS (SELECT FROM ${code}.moving_family WHERE NOT ${code}.is_watched(id))
     OR EXISTS (SELECT FROM jsonb_each_text(nullif(_before -> 'files', 'null'))
                WHERE split_part(_now -> 'files' ->> key, ' ', 3) IS DISTINCT FROM split_part(value, ' ', 3)) THEN
    RAISE feature_not_supported USING
      MESSAGE = 'switchback: our triggers were off, or a partition has left, so what the procedure has committed may have one copy';
  END IF;
  PERFORM ${code}.post_rows_of(id, relation, was IS NULL)
  FROM ${code}.moving_family, LATERAL (SELECT _before -> 'files' ->> id::text, _now -> 'files' ->> id::text) f(was, now)
  WHERE relkind = 'r' AND (relispartition OR cardinality(line) = 1)
    AND (was IS NULL AND NOT ${code}.was_born_watched(line) OR split_part(was, ' ', 1) <> split_part(now, ' ', 1) AND split_part(was, ' ', 2) <> split_part(now, ' ', 2));
END $switchback$;

-- name: before_commits
concat(${formsOfOutsiders}, E'\n', ${code}.tables_before_commits())

-- name: after_commits
${keepOutsiders}
  PERFORM ${code}.carry_untriggered_since(nullif(split_part(before, E'\n', 2), '')::jsonb);

-- name: before_commit
  IF _writer IS NOT NULL THEN
    IF ${code}.may_have_passed_triggers() THEN
      IF EXISTS (SELECT FROM ${move}.fences WHERE authority AND NOT alone) THEN
        PERFORM ${code}.require_watched_writes(), ${code}.require_no_partition_gone(), ${code}.post_untriggered_rows();
      END IF;
    END IF;
  END IF;
