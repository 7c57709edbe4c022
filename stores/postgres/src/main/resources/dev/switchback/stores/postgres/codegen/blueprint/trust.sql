-- Who may pass triggers by. Any role can make any setting, so a setting counts only beside something that it cannot forge.

-- name: is_ours
-- A condition: the session has our role's rights. current_user would not do, since in a cascade or a SECURITY DEFINER function it is the owner.
pg_catalog.has_schema_privilege(
  CASE WHEN pg_catalog.current_setting('role') OPERATOR(pg_catalog.=) 'none' THEN SESSION_USER ELSE pg_catalog.current_setting('role')::pg_catalog.name END,
  pg_catalog.to_regnamespace(${stateName})::pg_catalog.oid, 'CREATE')

-- name: not_storing
${code}.is_not_storing(CURRENT_USER)

-- name: may_store
-- It runs under the writer's search path, so every name is qualified.
CREATE FUNCTION ${code}.may_store(_acting pg_catalog.name) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER AS $switchback$
BEGIN
  RETURN (${isOurs} OR ${isMirroring}) IS TRUE;
END $switchback$;
GRANT EXECUTE ON FUNCTION ${code}.may_store TO PUBLIC;

-- name: password
-- The mirror of a split stores from the writer's own session. Meanwhile a setting shows this number, which the writer cannot read.
-- A sequence, because an old snapshot sees it too.
CREATE SEQUENCE ${code}.password;
SELECT setval(${password}, 1 + (random() * 2 ^ 52)::bigint);
DO $switchback$
DECLARE
  _grantee text;
BEGIN
  FOR _grantee IN SELECT DISTINCT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
                  FROM pg_class, aclexplode(relacl) WHERE oid = ${password}::regclass AND grantee <> relowner LOOP
    EXECUTE format('REVOKE ALL ON %s FROM %s', ${password}, _grantee);
  END LOOP;
END $switchback$;

-- name: storing_entry
pg_catalog.concat('(storing ', pg_catalog.pg_sequence_last_value(${password}), ')')

-- name: is_mirroring
-- A role that takes backups can read the password, so the statement must also run as our role.
pg_catalog.pg_has_role(_acting, CURRENT_USER, 'USAGE') AND
pg_catalog.strpos(pg_catalog.current_setting(${underWay}, true), ${storingEntry}) OPERATOR(pg_catalog.>) 0

-- name: bound_guard
-- It calls nothing of ours, or the user's trigger would go with our schema.
((current_setting(${landing}, true) IS DISTINCT FROM 'on') OR (${isOurs} IS NOT TRUE))

-- name: bind_guards
-- A move's design gives each trigger the guard that earlier releases ran, which any role and any dataset could pass. This puts in its
-- place the one that only this dataset's agents can. Either way of replacing a trigger enables it.
CREATE FUNCTION ${code}.bind_guards() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _g record;
BEGIN
  FOR _g IN
    SELECT * FROM (
      SELECT tgname, member, tgconstraint, tgenabled, obj_description(g.oid, 'pg_trigger') AS comment, pg_get_triggerdef(g.oid) AS definition
      FROM ${state}.state s, unnest(s.tables) name, LATERAL (SELECT to_regclass(name) UNION SELECT relid FROM pg_partition_tree(to_regclass(name))) m(member)
      JOIN pg_trigger g ON tgrelid = member AND tgparentid = 0 AND NOT tgisinternal OFFSET 0) held
    WHERE strpos(definition, ${unboundGuard}) > 0
  LOOP
    IF _g.tgconstraint <> 0 THEN
      EXECUTE format('DROP TRIGGER %I ON %s', _g.tgname, _g.member);
    END IF;
    EXECUTE regexp_replace(replace(_g.definition, ${unboundGuard}, ${boundGuard}), '^CREATE TRIGGER', 'CREATE OR REPLACE TRIGGER');
    EXECUTE format('COMMENT ON TRIGGER %I ON %s IS %L', _g.tgname, _g.member, _g.comment);
    IF _g.tgenabled <> 'O' THEN
      EXECUTE format('ALTER TABLE %s %s TRIGGER %I', _g.member,
                     CASE _g.tgenabled WHEN 'D' THEN 'DISABLE' WHEN 'A' THEN 'ENABLE ALWAYS' ELSE 'ENABLE REPLICA' END, _g.tgname);
    END IF;
  END LOOP;
END $switchback$;

-- name: bind_if_moving
-- An earlier release's functions need the guards as they are.
DO $switchback$ BEGIN
  IF to_regproc(${codeName} || '.bind_guards') IS NOT NULL THEN
    PERFORM ${code}.bind_guards();
  END IF;
END $switchback$;
