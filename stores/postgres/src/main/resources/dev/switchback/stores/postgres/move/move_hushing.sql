-- What a restored old store takes back has been through its triggers once. Those that start and amend know have a guard for that.
-- Others are disabled until the end of the landing's transaction, which no other one sees, and which waits for no reader.

-- name: functions
-- Gives the statements that enable them again.
CREATE FUNCTION ${code}.hush(_triggers oid[]) RETURNS text LANGUAGE plpgsql AS $switchback$
DECLARE
  -- A table cannot be altered while its events are deferred.
  _firing CONSTANT text := 'SET CONSTRAINTS ALL IMMEDIATE;';
  _hushing text;
  _waking text;
BEGIN
  SELECT string_agg(format(altering, tgrelid::regclass, 'DISABLE', tgname), '' ORDER BY tgrelid),
         string_agg(format(altering, tgrelid::regclass, CASE tgenabled WHEN 'A' THEN 'ENABLE ALWAYS' ELSE 'ENABLE' END, tgname), '')
  INTO _hushing, _waking
  FROM pg_trigger, concat('ALTER TABLE ONLY %s %s TRIGGER %I;') altering
  WHERE oid = ANY (_triggers) AND NOT tgisinternal AND tgenabled IN ('O', 'A');
  EXECUTE concat(_firing || _hushing);
  RETURN concat(_firing || _waking);
END $switchback$;

-- The same for those that the moving tables have gained since the last amendment, or that have lost their guards.
CREATE FUNCTION ${code}.hush_new_triggers() RETURNS text LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN ${code}.hush(ARRAY(
    SELECT g.oid FROM ${state}.state, unnest(tables) t(name),
      LATERAL (SELECT to_regclass(t.name) UNION SELECT relid FROM pg_partition_tree(to_regclass(t.name))) m(id)
    JOIN pg_trigger g ON tgrelid = m.id AND NOT tgisinternal AND tgname !~ '^(0_)?switchback_'
    JOIN pg_proc p ON p.oid = tgfoid AND pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_'
    WHERE ${isOld} AND strpos(pg_get_triggerdef(g.oid), ${landing}) = 0 AND (
      SELECT bool_and(kind = 'trigger') FROM ${code}.agreed a
      WHERE kind IN ('trigger', 'guard on') AND a.name = tgname::text COLLATE "default" AND to_regclass(a.root) = to_regclass(t.name)) IS NOT TRUE));
END $switchback$;
