-- Where a plan maps nothing, and only gives tables other types or rules, each new row follows from one old row and gives that row
-- back. An UPDATE of one row then needs none of its record's other rows, however many there are.

-- name: function
-- Whether the new layout holds this row as it now is. If not, the whole record must be mirrored. The caller holds its version row.
-- A record that is uncopied or a misfit has no new rows, so the last statement finds none.
CREATE FUNCTION ${code}.mirror_row_${n}(${parameters}) RETURNS boolean LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  r ${rowType};
  _outer text;
  _ignored text;
BEGIN
  -- An amendment's values are owed by the record, and a misfit that owes them keeps its rows.
  IF ${code}.owes() THEN
    RETURN false;
  END IF;
  SELECT ${converted} INTO r FROM ${oldTable} o WHERE ${isTheRow};
  IF NOT FOUND THEN
    RETURN false;
  END IF;
${beginStoring}
  UPDATE ${table} t SET ${assignments} WHERE ${sameRow} AND NOT record_image_eq(ROW(${heldColumns}), ROW(${wantedColumns}));
${endStoring}
  IF record_image_eq((SELECT ROW(${convertedBack}) FROM ${table} t WHERE ${sameRow}),
                     (SELECT ROW(${oldColumns}) FROM ${oldTable} o WHERE ${isTheRow})) THEN
    RETURN true;
  END IF;
  -- This undoes the UPDATE. A key that its new type cuts or rounds may have led it to another record's row.
  RAISE check_violation;
EXCEPTION WHEN ${dataErrors} THEN
  RETURN false;
END $switchback$;
