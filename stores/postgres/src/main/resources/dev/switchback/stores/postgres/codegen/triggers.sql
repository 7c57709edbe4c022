-- The triggers on a dataset's tables, and their guards. What they do about a write is in written.sql and sole_layout.sql.

-- name: trigger
CREATE OR REPLACE TRIGGER ${name} ${event} ON ${table} ${scope}
WHEN (${condition}) EXECUTE FUNCTION ${code}.${function};

-- name: not_storing
current_setting('switchback.storing', true) IS DISTINCT FROM pg_trigger_depth()::text

-- name: refuse_unmirrored
-- The new tables are committed before mirroring starts, and a write to them in between would reach no other layout.
CREATE FUNCTION ${code}.refuse_unmirrored() RETURNS trigger LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE object_not_in_prerequisite_state USING
    MESSAGE = format('switchback: %I is closed to writes until its migration is cut over', TG_TABLE_NAME),
    HINT = 'Write the old tables until then.';
END $switchback$;

-- name: refuse_truncate
CREATE FUNCTION ${code}.refuse_truncate() RETURNS trigger LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE feature_not_supported USING MESSAGE = format('switchback: %I cannot be truncated during a migration', TG_TABLE_NAME),
    HINT = 'Use DELETE.';
END $switchback$;

-- name: guards
CREATE FUNCTION ${code}.refuse_closed(_table text) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE object_not_in_prerequisite_state USING
    MESSAGE = format('switchback: %I is closed to writes until the migration %s is cut over', _table, ${newName}),
    HINT = 'Write the old tables until then.';
END $switchback$;

CREATE FUNCTION ${code}.refuse_both_layouts() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE feature_not_supported USING MESSAGE = 'switchback: one statement may not change both the old layout and the new one',
    HINT = 'Use a statement for each.';
END $switchback$;

-- The mirror deletes rows that the writer did not: for a change of key, or a misfit. That must not set off an
-- ON DELETE action in rows of other records. A new table's keys to itself stay within a record.
CREATE FUNCTION ${code}.require_no_delete_action(_mirrored regclass[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _key pg_constraint;
BEGIN
  SELECT k.* INTO _key FROM pg_constraint k, coalesce(pg_partition_root(conrelid), conrelid) child, coalesce(pg_partition_root(confrelid), confrelid) parent
  WHERE confdeltype IN ('c', 'n', 'd') AND conparentid = 0 AND parent = ANY (_mirrored)
    AND (child <> ALL (_mirrored) OR child = parent AND child <> ALL (${newTables})) LIMIT 1;
  IF FOUND THEN
    RAISE feature_not_supported USING
      MESSAGE = format('switchback: mirroring this write would set off the ON DELETE action of %I on %s', _key.conname, _key.conrelid::regclass),
      HINT = format('Make the change in %s, or drop that action until contract.', _key.confrelid::regclass);
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.closed() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
BEGIN
  PERFORM ${code}.refuse_closed(TG_TABLE_NAME);
END $switchback$;

CREATE FUNCTION ${code}.before_old_table() RETURNS trigger LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM set_config(${newWritten}, '', true);
  RETURN NULL;
END $switchback$;

CREATE FUNCTION ${code}.before_new_table() RETURNS trigger LANGUAGE plpgsql AS $switchback$
BEGIN
  IF pg_trigger_depth() = 1 THEN
    PERFORM set_config(${newWritten}, 'pending', true);
  ELSE
    PERFORM set_config(${newWrittenDepth}, pg_trigger_depth()::text, true);
  END IF;
  RETURN NULL;
END $switchback$;

-- name: release
-- The new tables' foreign keys must not fail, or cascade from, a write that was valid before them. So the record's
-- new rows go first, and the statement's own trigger stores them again. This one's name sorts before the server's.
CREATE FUNCTION ${code}.release_${n}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
#variable_conflict use_column
DECLARE
  k ${code}.key := ${key};
  _outer text;
  _ignored text;
BEGIN
  IF current_setting(${newWritten}, true) = 'pending' AND NOT (${isRoot} AND TG_OP = 'DELETE')
     AND current_setting('switchback.storing', true) IS DISTINCT FROM (pg_trigger_depth() - 1)::text THEN
    PERFORM ${code}.refuse_both_layouts();
  END IF;
  IF NOT (${isRoot} AND TG_OP = 'DELETE') THEN
    PERFORM ${code}.require_no_delete_action(${newTables});
  END IF;
${beginStoring}
${deletes}
${endStoring}
  RETURN NULL;
END $switchback$;

-- name: release_rows
  DELETE FROM ${table} t WHERE ${matches};

-- name: fill
-- An application that knows only the new layout leaves out the old-only columns. The query reads NEW as the table.
CREATE FUNCTION ${code}.fill() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} SET search_path = ${path} AS $switchback$
#variable_conflict use_column
DECLARE
  _record ${code}.shown;
  _names name[] := ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = ${rootName}::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum);
BEGIN
  IF ${code}.enter() THEN
    _record := (WITH ${tables} SELECT ${loadOne} FROM (SELECT (${key}).*) k);
${assignments}
    PERFORM set_config('switchback.filled', 'yes', true);
  END IF;
  RETURN NEW;
END $switchback$;

-- name: fill_column
    IF _names[${place}] = ${columnName} THEN
      NEW.${column} := coalesce(NEW.${column}, _record.${column});
    ELSE
      NEW := json_populate_record(NEW, json_build_object(_names[${place}], (SELECT coalesce(t.${column}, _record.${column}) FROM ${row} t)));
    END IF;
