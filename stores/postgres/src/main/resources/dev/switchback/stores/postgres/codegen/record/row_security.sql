-- Row security that comes to bind our role would make records look absent, and a mirror would take that for a delete. So every
-- query for a record or a root row has a condition that fails instead.

-- name: functions
-- Volatile for the sake of a new snapshot: the planner's may be from before a policy was dropped.
CREATE FUNCTION ${code}.require_no_hidden_rows(_names text[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _table regclass := (
    SELECT m.oid FROM unnest(_names) name, LATERAL (SELECT * FROM pg_class WHERE oid = to_regclass(name) OFFSET 0) m
    WHERE ${hidesRows} LIMIT 1);
BEGIN
  IF _table IS NOT NULL THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = format(
      'switchback: row-level security hides rows of %s from the role %I; run CREATE POLICY switchback ON %1$s TO %2$I USING (true) and keep restrictive policies off that role',
      _table, current_user);
  END IF;
END $switchback$;

-- IMMUTABLE has this checked only when its caller is planned, which is also when the server puts the policies into it.
CREATE FUNCTION ${code}.sees_all_rows(_names text[]) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  PERFORM ${code}.require_no_hidden_rows(_names);
  RETURN true;
END $switchback$;
