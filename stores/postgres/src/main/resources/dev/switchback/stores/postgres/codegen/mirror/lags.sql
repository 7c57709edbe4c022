-- No trigger may read a layout that is behind until its statement ends. plan and each look read the triggers' whole code for that.
-- One that has come or changed since is judged here, by its own function's words, and a write that may have run it is refused.

-- name: without
CREATE FUNCTION ${code}.has_lags() RETURNS boolean IMMUTABLE RETURN false;

-- name: functions
CREATE FUNCTION ${code}.has_lags() RETURNS boolean IMMUTABLE RETURN true;

-- Kept with the functions, since a look has no blueprint.
CREATE FUNCTION ${code}.lags() RETURNS text[] LANGUAGE sql IMMUTABLE AS $switchback$ SELECT ${lags} $switchback$;

-- The tables whose triggers can fire while those with the stale names are behind, and the marks of the triggers that a look has judged.
CREATE TABLE ${code}.tied (relation text PRIMARY KEY, stale text[] NOT NULL, passed text[] NOT NULL, failed text[] NOT NULL);

-- A partition's copy of a trigger is judged where that was made.
CREATE FUNCTION ${code}.triggers_of(_relation text) RETURNS TABLE (id oid, name name, function oid, mark text) LANGUAGE sql STABLE AS $switchback$
  SELECT g.oid, tgname, tgfoid, md5(concat(tgname, ' ', prosrc)) FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid
  WHERE tgrelid = to_regclass(_relation) AND NOT tgisinternal AND tgparentid = 0 AND tgenabled <> 'D' AND tgname NOT LIKE '%switchback\_%'
$switchback$;

-- It names a stale table, runs text, or names a view or a function, which a look has yet to follow.
CREATE FUNCTION ${code}.may_read(_function oid, _stale text[]) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _source text := (SELECT lower(prosrc) FROM pg_proc WHERE oid = _function);
  _words text[] := regexp_split_to_array(_source, '[^[:alnum:]_$]+');
BEGIN
  RETURN (SELECT lanname NOT IN ('plpgsql', 'c', 'internal') FROM pg_proc JOIN pg_language l ON l.oid = prolang WHERE pg_proc.oid = _function)
    OR _words && ${runningText} OR EXISTS (
      SELECT FROM (SELECT unnest(_stale)
                   UNION ALL SELECT relname FROM pg_class WHERE (relkind = 'v' OR relispartition) AND oid >= 16384
                   UNION ALL SELECT proname FROM pg_proc WHERE oid >= 16384 AND prosrc <> proname AND probin IS NULL AND prorettype <> 'trigger'::regtype
                     AND pronamespace::regnamespace::text !~ '^"?switchback') named(name)
      WHERE strpos(_source, lower(name)) > 0 AND regexp_split_to_array(lower(name), '[^[:alnum:]_$]+') <@ _words);
END $switchback$;

CREATE FUNCTION ${code}.require_vetted_triggers() RETURNS void LANGUAGE plpgsql STABLE ${pinned} AS $switchback$
DECLARE
  _trigger record;
BEGIN
  FOR _trigger IN
    SELECT relation, stale, g.*, mark = ANY (failed) AS has_failed FROM ${code}.tied, ${code}.triggers_of(relation) g WHERE mark <> ALL (passed)
  LOOP
    CONTINUE WHEN NOT EXISTS (SELECT FROM pg_lock_status()
                              WHERE (pid, mode) = (pg_backend_pid(), 'RowExclusiveLock')
                                AND to_regclass(_trigger.relation) IN (relation, pg_partition_root(relation)));
    -- Only a look can tell whether a declaration is of this very code.
    IF _trigger.has_failed OR ${code}.may_read(_trigger.function, _trigger.stale)
                              AND strpos(concat(obj_description(_trigger.id, 'pg_trigger')), ${declared}) = 0 THEN
      RAISE USING ERRCODE = CASE pg_trigger_depth() WHEN 0 THEN 'SB503' ELSE 'object_not_in_prerequisite_state' END,
        MESSAGE = format('switchback: the trigger %I on %s may read %s, which is behind until the statement ends',
                         _trigger.name, _trigger.relation, array_to_string(_trigger.stale, ', ')),
        HINT = 'Try again once an agent has read its code, in a second or so. If it is still refused, switchback status --why says what to do.';
    END IF;
  END LOOP;
END $switchback$;

-- name: with_partitions
SELECT (pg_identify_object('pg_class'::regclass, id, 0)).identity
FROM unnest(?::text[]::regclass[]) top, LATERAL (SELECT top UNION SELECT relid FROM pg_partition_tree(top)) member(id)

-- name: marks
SELECT r.relation, g.name, g.mark FROM unnest(?::text[]) r(relation), ${code}.triggers_of(r.relation) g

-- name: note
-- Writers read these rows, so only those that differ are written.
WITH found AS (SELECT * FROM json_populate_recordset(NULL::${code}.tied, ?::json)),
gone AS (DELETE FROM ${code}.tied WHERE relation NOT IN (SELECT relation FROM found))
INSERT INTO ${code}.tied SELECT * FROM (TABLE found EXCEPT TABLE ${code}.tied) changed ORDER BY relation
ON CONFLICT (relation) DO UPDATE SET (stale, passed, failed) = (excluded.stale, excluded.passed, excluded.failed) RETURNING relation
