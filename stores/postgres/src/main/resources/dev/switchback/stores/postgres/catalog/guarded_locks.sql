-- Any role can take any advisory lock, so one of ours must neither hold us up nor be all that keeps our calls apart when a stranger
-- has it. Each of the dataset's locks therefore has an empty view, which only our role may lock, in modes that a dump does not meet.
-- That is the lock. The advisory one follows, for 0.7's agents and for its functions that are still running, unless a stranger is in the way.

-- name: shared
-- Whether the role can reach the dataset's rows: by a right on a table, or through an object of a role that has one.
CREATE OR REPLACE FUNCTION ${state}.has_rights(_role oid) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $switchback$
BEGIN
  RETURN (
    WITH tables(id) AS (SELECT m.id FROM ${state}.state s, unnest(s.tables) name,
                          LATERAL (SELECT to_regclass(name) UNION SELECT relid FROM pg_partition_tree(to_regclass(name))) m(id)),
    users AS MATERIALIZED (
      SELECT oid FROM pg_roles r WHERE has_schema_privilege(r.oid, ${stateName}::regnamespace, 'CREATE') OR EXISTS (SELECT FROM tables WHERE ${mayUse})),
    acting AS (SELECT oid FROM pg_roles WHERE pg_has_role(_role, oid, 'MEMBER')),
    ways AS (SELECT * FROM (SELECT tableoid AS catalog, oid AS id, relnamespace AS schema, relowner AS owner FROM pg_class WHERE relkind IN ('r', 'p', 'v')
                            UNION ALL SELECT tableoid, oid, pronamespace, proowner FROM pg_proc WHERE prosecdef) o
             WHERE id >= 16384 AND owner IN (TABLE users) AND schema::regnamespace::text !~ '^"?switchback[a-z]*_'
               AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (catalog, id, 'e')))
    SELECT EXISTS (SELECT FROM acting WHERE oid IN (TABLE users)) OR EXISTS (
      SELECT FROM acting r, ways WHERE has_schema_privilege(r.oid, schema, 'USAGE')
        AND CASE catalog WHEN 'pg_proc'::regclass THEN has_function_privilege(r.oid, id, 'EXECUTE') ELSE ${mayUse} END));
END $switchback$;

-- After a try has failed. _is_whole says that the two numbers are the halves of one key. Only our role takes these locks exclusively.
-- A prepared transaction shows no role, and so is waited for. Beside a stranger it stays out of the queue, where it could end up behind that one.
CREATE OR REPLACE FUNCTION ${state}.outwait_users(_class integer, _key integer, _shared boolean, _waits boolean, _is_whole boolean DEFAULT false) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $switchback$
DECLARE
  _until timestamptz := clock_timestamp() + nullif(current_setting('lock_timeout')::interval, '0');
  _whole bigint := _class::bigint << 32 | _key;
  _has_user boolean;
  _has_stranger boolean;
BEGIN
  LOOP
    PERFORM pg_stat_clear_snapshot();
    SELECT bool_or(counts), bool_or(NOT counts) INTO _has_user, _has_stranger FROM (
      SELECT CASE WHEN usesysid IS NULL THEN true WHEN has_schema_privilege(usesysid, ${stateName}::regnamespace, 'CREATE') THEN true
                  ELSE mode = 'ShareLock' AND ${state}.has_rights(usesysid) END AS counts
      FROM pg_locks l LEFT JOIN pg_stat_activity USING (pid)
      WHERE locktype = 'advisory' AND (classid, objid, objsubid) = (_class::oid, _key::oid, CASE WHEN _is_whole THEN 1 ELSE 2 END) AND pid IS DISTINCT FROM pg_backend_pid()
        AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND (mode = 'ExclusiveLock' OR NOT _shared)
      GROUP BY usesysid, mode) others;
    IF NOT _has_user OR (CASE WHEN _is_whole THEN pg_try_advisory_xact_lock(_whole)
                              WHEN _shared THEN pg_try_advisory_xact_lock_shared(_class, _key) ELSE pg_try_advisory_xact_lock(_class, _key) END) THEN
      RETURN true;
    ELSIF NOT _waits THEN
      RETURN false;
    ELSIF NOT _has_stranger THEN
      PERFORM CASE WHEN _is_whole THEN pg_advisory_xact_lock(_whole)
                   WHEN _shared THEN pg_advisory_xact_lock_shared(_class, _key) ELSE pg_advisory_xact_lock(_class, _key) END;
      RETURN true;
    ELSIF clock_timestamp() > _until THEN
      RAISE lock_not_available USING MESSAGE = 'canceling statement due to lock timeout';
    END IF;
    PERFORM pg_sleep(0.01);
  END LOOP;
END $switchback$;

-- Our functions are written with the advisory locks, and this puts the guarded ones in their place. It is done here, and not as they are
-- rendered, because an index's functions outlast the release that made them.
CREATE OR REPLACE FUNCTION ${state}.guard_locks() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET check_function_bodies = off AS $switchback$
DECLARE
  _function oid;
  _definition text;
  _call text[];
BEGIN
  FOR _function IN
    SELECT p.oid FROM pg_depend d JOIN pg_proc p ON (p.tableoid, p.oid) = (d.classid, d.objid)
    WHERE d.refclassid = 'pg_namespace'::regclass AND d.refobjid IN (to_regnamespace(${codeName}), to_regnamespace(${sqlName}), to_regnamespace(${moveName}), to_regnamespace(${feedName}))
      AND strpos(coalesce(pg_get_function_sqlbody(p.oid), prosrc), 'advisory_xact_lock') > 0
  LOOP
    _definition := pg_get_functiondef(_function);
    FOREACH _call SLICE 1 IN ARRAY ARRAY[${calls}] LOOP
      _definition := replace(replace(_definition, 'pg_catalog.' || _call[1], _call[2]), _call[1], _call[2]);
    END LOOP;
    IF _definition <> pg_get_functiondef(_function) THEN
      -- Two sessions that replace one function would fail each other.
      PERFORM FROM ${state}.state FOR NO KEY UPDATE;
      EXECUTE _definition;
    END IF;
  END LOOP;
END $switchback$;

-- name: may_use
(has_any_column_privilege(r.oid, id, 'SELECT, INSERT, UPDATE') OR has_table_privilege(r.oid, id, 'DELETE, TRUNCATE'))

-- name: view
DO $switchback$ BEGIN
  IF to_regclass(${stateName} || '.${lock}_lock') IS NULL THEN
    CREATE VIEW ${state}.${lock}_lock AS SELECT;
  END IF;
END $switchback$;

-- name: taker
-- Writers call it under their own search path, and a SET clause would cost more than the locks.
CREATE OR REPLACE FUNCTION ${state}.${function}() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  LOCK ${state}.${lock}_lock IN ${mode} MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock${suffix}(${key}) THEN
    PERFORM ${state}.outwait_users(${key}, ${isShared}, true);
  END IF;
END $switchback$;

-- name: trier
CREATE OR REPLACE FUNCTION ${state}.${function}() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  LOCK ${state}.${lock}_lock IN ${mode} MODE NOWAIT;
  RETURN pg_catalog.pg_try_advisory_xact_lock${suffix}(${key}) OR ${state}.outwait_users(${key}, ${isShared}, false);
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $switchback$;

-- name: of_links
-- Whoever changes the mirror's versions holds its link's lock until commit, but for a sealed transaction's landing.
DO $switchback$
DECLARE
  _link integer;
BEGIN
  FOREACH _link IN ARRAY ARRAY[${ownLinks}]::integer[] LOOP
    EXECUTE format('CREATE VIEW %s.link_%s_lock AS SELECT', ${codeName}, _link);
  END LOOP;
END $switchback$;

CREATE FUNCTION ${code}.take_link(_link integer, _waits boolean) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _key bigint := ${linkLocks} + _link;
BEGIN
  EXECUTE concat('LOCK ', ${codeName}, '.link_', _link, '_lock IN SHARE UPDATE EXCLUSIVE MODE', CASE WHEN NOT _waits THEN ' NOWAIT' END);
  RETURN pg_try_advisory_xact_lock(_key) OR ${state}.outwait_users((_key >> 32)::integer, (_key & 2147483647)::integer, false, _waits, true);
END $switchback$;

CREATE FUNCTION ${code}.lock_link(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _ignored boolean := ${code}.take_link(_link, true);
BEGIN
END $switchback$;

CREATE FUNCTION ${code}.try_link(_link integer) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN ${code}.take_link(_link, false);
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $switchback$;

-- name: guard_if_there
DO $switchback$ BEGIN
  IF to_regproc(${stateName} || '.guard_locks') IS NOT NULL THEN
    PERFORM ${state}.guard_locks();
  END IF;
END $switchback$;
