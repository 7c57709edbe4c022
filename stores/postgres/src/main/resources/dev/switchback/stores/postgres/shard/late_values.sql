-- The values of added columns that no amendment can carry, on their way to a waiting table. All of it goes with our functions.

-- name: begun
SELECT EXISTS (SELECT FROM pg_proc WHERE pronamespace = to_regnamespace(${codeName}) AND proname ~ '^copy_late_row_')

-- name: copied_columns
-- The columns of the waiting table that the trigger uses. Those of the key are among them.
SELECT attname FROM pg_depend JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
WHERE (classid, objid, refclassid, refobjid) = ('pg_proc'::regclass, to_regproc(${codeName} || '.copy_late_row_${n}'), 'pg_class'::regclass, ${waitingName}::regclass)

-- name: differs
ROW(${ofWaiting})::text <> ROW(${ofNamed})::text

-- name: any_differs
SELECT EXISTS (SELECT FROM ${named} n LEFT JOIN ${waiting} w ON ${sameRow} WHERE w.tableoid IS NULL OR ${differs})

-- name: forget
DROP FUNCTION IF EXISTS ${code}.copy_late_row_${n}, ${code}.late_row_written_${n} CASCADE;

-- name: copy
DECLARE
  _missed bigint := (SELECT count(*) FROM ${named} n WHERE NOT EXISTS (SELECT FROM ${waiting} w WHERE ${sameRow}));
BEGIN
  IF _missed <> 0 THEN
    RAISE '% rows of % have no row with their key in the old table, which would lose their %; save those columns and drop them',
      _missed, ${namedName}, ${columnsText};
  END IF;
  PERFORM set_config('switchback.storing', '0', true);
  UPDATE ${waiting} w SET ${assignments} FROM ${named} n WHERE ${sameRow} AND ${differs};
  PERFORM set_config('switchback.storing', '', true);
END

-- name: copy_row
-- A body of this kind keeps its meaning when a table or a column is renamed. The driver takes no statement after it.
CREATE FUNCTION ${code}.copy_late_row_${n}(_table oid, _row tid) RETURNS void BEGIN ATOMIC
  UPDATE ${waiting} w SET ${assignments} FROM ${named} n WHERE n.ctid = _row AND n.tableoid = _table AND ${sameRow} AND ${differs};
END

-- name: follow
-- The trigger is deferred, so that the mirror has stored the row.
CREATE FUNCTION ${code}.late_row_written_${n}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET extra_float_digits = 1 AS $switchback$
DECLARE
  _outer text := concat(current_setting(${underWay}, true), '|', current_setting('switchback.storing', true));
BEGIN
  PERFORM set_config('switchback.storing', pg_trigger_depth()::text, true), ${holdMirror};
  PERFORM ${code}.copy_late_row_${n}(TG_RELID, NEW.ctid);
  PERFORM ${resumeMirror}, set_config('switchback.storing', split_part(_outer, '|', -1), true);
  RETURN NULL;
END $switchback$;
REVOKE ALL ON FUNCTION ${code}.copy_late_row_${n}, ${code}.late_row_written_${n} FROM PUBLIC;
CREATE CONSTRAINT TRIGGER switchback_late_values AFTER INSERT OR UPDATE ON ${named} INITIALLY DEFERRED
FOR EACH ROW EXECUTE FUNCTION ${code}.late_row_written_${n}();
ALTER TABLE ${named} ENABLE ALWAYS TRIGGER switchback_late_values;

-- name: note
-- The functions of 0.7 lack the table.
CREATE TABLE IF NOT EXISTS ${code}.caught_up ();
INSERT INTO ${code}.caught_up DEFAULT VALUES;
