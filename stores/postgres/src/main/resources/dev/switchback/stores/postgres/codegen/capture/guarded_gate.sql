-- Every role may lock the gate, since any may use the port. Once a role with no right on the dataset has held up a step there, the
-- dataset's users get a second gate that only they may lock, and steps pass the first one by. It is not there from the start,
-- because its grants have to follow the tables', and keep a role from being dropped.

-- name: functions
CREATE OR REPLACE FUNCTION ${state}.is_guarded(_gate text) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  RETURN NOT has_table_privilege('public', to_regclass(_gate || '.gate'), 'INSERT');
END $switchback$;

-- The port asks again if the session has since set a role that may not lock it.
CREATE OR REPLACE FUNCTION ${state}.gate_of_session() RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  RETURN (SELECT gate FROM (${gates}) g
          ORDER BY has_table_privilege(coalesce(nullif(current_setting('role'), 'none'), session_user), to_regclass(gate || '.gate'), 'INSERT') IS NOT TRUE,
                   ${state}.is_guarded(gate) IS NOT TRUE, gate LIMIT 1);
END $switchback$;

-- Who may lock it and should not, or the other way round. A user's session may be set to any role that the user is a member of.
-- Our own role's memberships open it to nobody.
CREATE OR REPLACE FUNCTION ${state}.grants_due(_gate text) RETURNS SETOF text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  RETURN QUERY
  WITH users AS MATERIALIZED (SELECT oid FROM pg_roles r
    WHERE CASE WHEN rolcanlogin AND NOT has_schema_privilege(r.oid, ${stateName}::regnamespace, 'CREATE') THEN ${state}.has_rights(oid) END),
  wanted AS (SELECT r.oid FROM pg_roles r WHERE NOT rolsuper AND rolname !~ '^pg_'
               AND CASE WHEN EXISTS (SELECT FROM users u WHERE pg_has_role(u.oid, r.oid, 'MEMBER')) THEN true ELSE NOT rolcanlogin AND ${state}.has_rights(r.oid) END),
  gate AS (SELECT relowner, relacl FROM pg_class WHERE oid = to_regclass(_gate || '.gate')),
  given AS (SELECT grantee AS oid FROM gate, aclexplode(relacl))
  SELECT format(CASE WHEN given.oid IS NULL THEN 'GRANT INSERT ON %s.gate TO %s' ELSE 'REVOKE ALL ON %s.gate FROM %s' END, _gate,
                CASE oid WHEN 0 THEN 'PUBLIC' ELSE oid::regrole::text END)
  FROM wanted FULL JOIN given USING (oid), gate WHERE (wanted.oid IS NULL OR given.oid IS NULL) AND oid <> relowner;
END $switchback$;

CREATE OR REPLACE FUNCTION ${state}.is_held_by(_gate text, _users boolean) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  PERFORM pg_stat_clear_snapshot();
  RETURN EXISTS (
    SELECT FROM (SELECT DISTINCT usesysid FROM pg_locks l LEFT JOIN pg_stat_activity USING (pid)
                 WHERE relation = to_regclass(_gate || '.gate') AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database())
                   AND pid IS DISTINCT FROM pg_backend_pid() OFFSET 0) holder
    WHERE (usesysid IS NULL OR ${state}.has_rights(usesysid)) = _users);
END $switchback$;

-- Whether a step may pass it by: no user has it, and none will be sent to it.
CREATE OR REPLACE FUNCTION ${state}.is_left_to_strangers(_gate text) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $switchback$
DECLARE
  _guarded text := (SELECT min(gate) FROM (SELECT * FROM (${gates}) g OFFSET 0) g WHERE ${state}.is_guarded(gate));
BEGIN
  IF _guarded IS NULL OR ${state}.is_guarded(_gate) THEN
    RETURN false;
  END IF;
  RETURN NOT EXISTS (SELECT FROM ${state}.grants_due(_guarded)) AND NOT ${state}.is_held_by(_gate, true);
END $switchback$;

-- For an agent whose step has been held up. It need not wait for standbys, since a server that lacks it has only the first gate.
CREATE FUNCTION ${code}.guard_gate() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '200ms' AS $switchback$
DECLARE
  _guarded text;
  _statement text;
  _has_changed boolean := false;
BEGIN
  IF NOT EXISTS (SELECT FROM (SELECT * FROM (${gates}) g OFFSET 0) g WHERE ${state}.is_held_by(gate, false)) THEN
    RETURN;
  END IF;
  PERFORM set_config('synchronous_commit', 'local', true), pg_advisory_xact_lock(${gateLock});
  _guarded := (SELECT min(gate) FROM (SELECT * FROM (${gates}) g OFFSET 0) g WHERE ${state}.is_guarded(gate));
  IF _guarded IS NULL THEN
    _guarded := ${code}.new_gate_name();
    _has_changed := true;
    EXECUTE format('CREATE SCHEMA %s; CREATE VIEW %1$s.gate AS SELECT; GRANT USAGE ON SCHEMA %1$s TO PUBLIC; REVOKE ALL ON %1$s.gate FROM PUBLIC', _guarded);
  END IF;
  FOR _statement IN SELECT ${state}.grants_due(_guarded) LOOP
    _has_changed := true;
    EXECUTE _statement;
  END LOOP;
  PERFORM ${code}.turn_gate(true) WHERE _has_changed;
EXCEPTION WHEN OTHERS THEN
  IF SQLSTATE <> '55P03' AND ${eventTriggers} IS NULL THEN
    RAISE;
  END IF;
END $switchback$;

-- name: guard
SELECT ${code}.guard_gate()

-- name: is_there
SELECT to_regproc(${codeName} || '.guard_gate') IS NOT NULL

-- name: is_a_user
-- Of the session a.
(a.usesysid IS NULL OR ${state}.has_rights(a.usesysid))
