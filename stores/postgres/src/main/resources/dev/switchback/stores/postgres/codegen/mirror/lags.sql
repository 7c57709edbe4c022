-- No trigger may read a layout that is behind until its statement ends. plan and each look read the triggers' whole code for that.
-- One that has come or changed since is judged here, by its own function's words, and a write that may have run it is refused.

-- name: without
CREATE FUNCTION ${code}.has_lags() RETURNS boolean IMMUTABLE RETURN false;

-- name: functions
CREATE FUNCTION ${code}.has_lags() RETURNS boolean IMMUTABLE RETURN true;

-- Kept with the functions, since a look has no blueprint.
CREATE FUNCTION ${code}.lags() RETURNS text[] LANGUAGE sql IMMUTABLE AS $switchback$ SELECT ${lags} $switchback$;

-- The tables whose triggers can fire while those with the stale names are behind, as a look has found them: the functions that those
-- may call, a mark of their foreign keys, and the marks of the triggers that it has judged.
CREATE TABLE ${code}.tied (
  relation text PRIMARY KEY, stale text[] NOT NULL, called text[] NOT NULL, keys text NOT NULL, passed text[] NOT NULL, failed text[] NOT NULL);

CREATE FUNCTION ${code}.keys_mark(_relation text) RETURNS text LANGUAGE sql STABLE AS $switchback$
  SELECT concat(sum(oid::bigint)) FROM pg_trigger WHERE tgrelid = to_regclass(_relation) AND tgisinternal
$switchback$;

CREATE VIEW ${code}.callable AS
  SELECT proname::text COLLATE "default" AS name, concat(prosrc, pg_get_function_sqlbody(oid)) AS source FROM pg_proc
  WHERE oid >= 16384 AND probin IS NULL AND prorettype <> 'trigger'::regtype AND pronamespace::regnamespace::text !~ '^"?switchback';

-- A partition's copy of a trigger is judged where that was made.
CREATE FUNCTION ${code}.triggers_of(_relation text, _called text[]) RETURNS TABLE (name name, function oid, mark text) LANGUAGE sql STABLE AS $switchback$
  SELECT tgname, tgfoid, md5(concat(tgname, ' ', prosrc, ARRAY(
    SELECT concat(f.prosrc, f.prosqlbody) FROM pg_proc f WHERE f.proname = ANY (_called::name[]) ORDER BY f.oid)))
  FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid
  WHERE tgrelid = to_regclass(_relation) AND NOT tgisinternal AND tgparentid = 0 AND tgenabled <> 'D' AND tgname NOT LIKE '%switchback\_%'
$switchback$;

CREATE FUNCTION ${code}.mentions(_source text, _name text) RETURNS boolean IMMUTABLE
RETURN strpos(lower(_source), lower(_name)) > 0
  AND regexp_split_to_array(lower(_name), '[^[:alnum:]_$]+') <@ regexp_split_to_array(lower(_source), '[^[:alnum:]_$]+');

-- It names a stale table, runs text, or names a view or a function, which a look has yet to follow.
CREATE FUNCTION ${code}.may_read(_function oid, _stale text[]) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (
    SELECT lanname NOT IN ('plpgsql', 'c', 'internal') OR EXISTS (
      SELECT FROM (SELECT unnest(_stale || ${runningText}) UNION ALL SELECT name FROM ${code}.callable
                   UNION ALL SELECT relname FROM pg_class WHERE (relkind = 'v' OR relispartition) AND oid >= 16384) named(name)
      WHERE ${code}.mentions(prosrc, name COLLATE "default"))
    FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid = _function);
END $switchback$;

CREATE FUNCTION ${code}.written_tables() RETURNS SETOF text LANGUAGE sql AS $switchback$
  SELECT DISTINCT (pg_identify_object('pg_class'::regclass, id, 0)).identity FROM pg_lock_status(), unnest(ARRAY[relation, pg_partition_root(relation)]) id
  WHERE (pid, mode) = (pg_backend_pid(), 'RowExclusiveLock') AND id IS NOT NULL
$switchback$;

-- A new foreign key may have tied in any table that the transaction has written.
CREATE FUNCTION ${code}.require_vetted_triggers() RETURNS void LANGUAGE plpgsql STABLE ${pinned} AS $switchback$
DECLARE
  _trigger record;
BEGIN
  FOR _trigger IN
    SELECT relation, stale, g.*, mark = ANY (failed) AS has_failed FROM ${code}.tied, ${code}.triggers_of(relation, called) g WHERE mark <> ALL (passed)
    UNION ALL
    SELECT written, stale, g.*, false
    FROM (SELECT stale FROM ${code}.tied WHERE keys <> ${code}.keys_mark(relation) OFFSET 0) changed,
      LATERAL (SELECT ${code}.written_tables() WHERE stale IS NOT NULL) w(written), ${code}.triggers_of(written, '{}') g
    WHERE written NOT IN (SELECT relation FROM ${code}.tied) AND written !~ '^"?switchback'
  LOOP
    CONTINUE WHEN _trigger.relation NOT IN (SELECT ${code}.written_tables());
    IF _trigger.has_failed OR ${code}.may_read(_trigger.function, _trigger.stale) THEN
      RAISE USING ERRCODE = CASE pg_trigger_depth() WHEN 0 THEN 'SB503' ELSE 'object_not_in_prerequisite_state' END,
        MESSAGE = format('switchback: the trigger %I on %s may read %s, which is behind until the statement ends',
                         _trigger.name, _trigger.relation, array_to_string(_trigger.stale, ', ')),
        HINT = 'Try again once an agent has read its code, in a second or so. If it is still refused, switchback status --why says what to do.';
    END IF;
  END LOOP;
END $switchback$;

-- name: survey
-- Of these tables and their partitions.
SELECT relation, called, ${code}.keys_mark(relation) AS keys,
       (SELECT coalesce(json_object_agg(name, mark), '{}') FROM ${code}.triggers_of(relation, called)) AS marks
FROM unnest(?::text[]::regclass[]) top, LATERAL (SELECT top UNION SELECT relid FROM pg_partition_tree(top)) member(id),
  LATERAL (SELECT (pg_identify_object('pg_class'::regclass, id, 0)).identity) named(relation),
  LATERAL (SELECT ARRAY(
    WITH RECURSIVE reached(name, source) AS (
      SELECT NULL COLLATE "default", prosrc COLLATE "default" FROM ${code}.triggers_of(relation, '{}') JOIN pg_proc ON oid = function
      UNION SELECT c.name, c.source COLLATE "default" FROM reached r JOIN ${code}.callable c ON ${code}.mentions(r.source, c.name))
    SELECT DISTINCT name FROM reached WHERE name IS NOT NULL ORDER BY 1) OFFSET 0) closure(called)

-- name: note
-- Writers read these rows, so only those that differ are written.
WITH found AS (SELECT * FROM json_populate_recordset(NULL::${code}.tied, ?::json)),
gone AS (DELETE FROM ${code}.tied WHERE relation NOT IN (SELECT relation FROM found))
INSERT INTO ${code}.tied SELECT * FROM (TABLE found EXCEPT TABLE ${code}.tied) changed ORDER BY relation
ON CONFLICT (relation) DO UPDATE
SET (stale, called, keys, passed, failed) = (excluded.stale, excluded.called, excluded.keys, excluded.passed, excluded.failed) RETURNING relation
