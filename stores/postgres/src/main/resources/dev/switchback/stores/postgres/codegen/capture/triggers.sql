-- The triggers on a dataset's tables, and their guards. What they do about a write is in written.sql and sole_layout.sql.

-- name: trigger
CREATE OR REPLACE TRIGGER ${name} ${event} ON ${table} ${scope}
WHEN (${condition}) EXECUTE FUNCTION ${code}.${function};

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
  -- Outside any trigger it is a routed write, whose client is told that the record is at fault.
  RAISE USING ERRCODE = CASE pg_trigger_depth() WHEN 0 THEN 'check_violation' ELSE 'feature_not_supported' END,
    MESSAGE = 'switchback: one write may not change a record in both the old layout and the new one',
    HINT = 'Write them one after the other. What a statement''s triggers write is part of it.';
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
  IF NOT (${isRoot} AND TG_OP = 'DELETE' AND NOT EXISTS (SELECT FROM ${root} t WHERE ${rootMatches})) THEN
    -- The writer may have seen to them itself.
    IF (SELECT open FROM ${state}.fences WHERE slice = 0) THEN
      IF NOT (${isReferredTo}) THEN
        RETURN NULL;
      END IF;
    END IF;
    PERFORM ${code}.note(ARRAY[k], 'released');
    PERFORM ${code}.require_no_delete_action(${newTables});
  END IF;
${beginStoring}
${deletes}
${endStoring}
  RETURN NULL;
END $switchback$;

-- name: refers_to_old_row
EXISTS (SELECT FROM ${table} t, ${oldRow} o WHERE ${matches} AND (${columns}) = (${parentColumns}))

-- name: release_rows
  DELETE FROM ${table} t WHERE ${matches};

-- name: fill
-- An application that knows only the new layout leaves out the old-only columns. The query reads NEW as the table.
-- Afterwards nothing would tell a filled value from one that the writer gave.
CREATE FUNCTION ${code}.fill() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} SET search_path = ${path} AS $switchback$
#variable_conflict use_column
DECLARE
  _record ${code}.shown;
  _names name[] := ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = ${rootName}::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum);
BEGIN
  IF ${givesOldOnly} THEN
    PERFORM set_config(${oldOnlyGiven}, 'yes', true);
  END IF;
  IF (${leavesOut}) AND ${code}.enter() THEN
    _record := (WITH ${tables} SELECT ${loadOne} FROM (SELECT (${key}).*) k);
${assignments}
  END IF;
  RETURN NEW;
END $switchback$;

-- name: fill_column
    IF _names[${place}] = ${columnName} THEN
      NEW.${column} := coalesce(NEW.${column}, _record.${column});
    ELSE
      NEW := json_populate_record(NEW, json_build_object(_names[${place}], (SELECT coalesce(t.${column}, _record.${column}) FROM ${row} t)));
    END IF;
