SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;

CREATE SCHEMA switchback_employees;

CREATE SCHEMA switchbackex_employees;

COMMENT ON SCHEMA switchbackex_employees IS '{"format":8,"amendment":0,"rules_owed":false,"values_owed":false,"of_earlier_release":false}';

CREATE SCHEMA switchbackfn_employees;

COMMENT ON SCHEMA switchbackfn_employees IS '{"format":8,"amendment":0,"rules_owed":false,"values_owed":false,"of_earlier_release":false}';

CREATE SCHEMA switchbackgate_employees_xxxxxxx;

CREATE SCHEMA switchbacksql_employees;

CREATE TYPE switchbackfn_employees.answer AS (
	outcome text,
	epoch bigint,
	counter bigint,
	record text,
	mark bigint,
	unsettled boolean,
	documents text[],
	parcel text[]
);

CREATE TYPE switchbackfn_employees.key AS (
	k1 bigint
);

CREATE TYPE switchbackfn_employees.drift AS (
	key switchbackfn_employees.key,
	kind text
);

CREATE TYPE switchbackfn_employees.fact AS (
	holder text,
	kind text,
	name text,
	definition text,
	make text,
	unmake text,
	mark text,
	purpose text,
	root text,
	place integer
);

CREATE TYPE switchbackfn_employees.operation AS (
	k1 bigint,
	n integer,
	round bigint,
	kind text,
	epoch bigint,
	stale boolean,
	body jsonb,
	if_match text[],
	if_none_match text[]
);

CREATE TYPE switchbackfn_employees.record AS (
	id bigint,
	name text,
	pay_history jsonb
);

CREATE TYPE switchbackfn_employees.result AS (
	n integer,
	outcome text,
	epoch bigint,
	counter bigint,
	record text,
	key text[]
);

CREATE TYPE switchbackfn_employees.row_0 AS (
	id bigint,
	name text,
	pay_history jsonb
);

CREATE TYPE switchbackfn_employees.row_1 AS (
	employee_id bigint,
	period text,
	gross numeric
);

CREATE TYPE switchbackfn_employees.shown AS (
	id bigint,
	name text,
	pay_history jsonb
);

CREATE FUNCTION switchbacksql_employees.meet_standbys() RETURNS boolean
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  PERFORM "switchbacksql_employees".before_commit();
  RETURN true;
END $$;

CREATE DOMAIN switchbacksql_employees.commit_check AS boolean
	CONSTRAINT commit_check_check CHECK (
CASE current_setting('synchronous_standby_names'::text)
    WHEN ''::text THEN true
    ELSE switchbacksql_employees.meet_standbys()
END);

CREATE DOMAIN switchbacksql_employees.latch AS boolean
	CONSTRAINT latch CHECK (true);

CREATE FUNCTION switchback_employees.gate_of_session() RETURNS text
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
BEGIN
  RETURN (SELECT gate FROM (SELECT quote_ident(nspname) AS gate FROM pg_namespace
WHERE nspname > 'switchbackgate_employees_' AND nspname < 'switchbackgate_employees_' || 'g' AND substr(nspname, length('switchbackgate_employees_') + 1) ~ '^[0-9a-f]{7}$') g
          ORDER BY has_table_privilege(coalesce(nullif(current_setting('role'), 'none'), session_user), to_regclass(gate || '.gate'), 'INSERT') IS NOT TRUE,
                   "switchback_employees".is_guarded(gate) IS NOT TRUE, gate LIMIT 1);
END $_$;

CREATE FUNCTION switchback_employees.grants_due(_gate text) RETURNS SETOF text
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  RETURN QUERY
  WITH users AS MATERIALIZED (SELECT oid FROM pg_roles r
    WHERE CASE WHEN rolcanlogin AND NOT has_schema_privilege(r.oid, '"switchback_employees"'::regnamespace, 'CREATE') THEN "switchback_employees".has_rights(oid) END),
  wanted AS (SELECT r.oid FROM pg_roles r WHERE NOT rolsuper AND rolname !~ '^pg_'
               AND CASE WHEN EXISTS (SELECT FROM users u WHERE pg_has_role(u.oid, r.oid, 'MEMBER')) THEN true ELSE NOT rolcanlogin AND "switchback_employees".has_rights(r.oid) END),
  gate AS (SELECT relowner, relacl FROM pg_class WHERE oid = to_regclass(_gate || '.gate')),
  given AS (SELECT grantee AS oid FROM gate, aclexplode(relacl))
  SELECT format(CASE WHEN given.oid IS NULL THEN 'GRANT INSERT ON %s.gate TO %s' ELSE 'REVOKE ALL ON %s.gate FROM %s' END, _gate,
                CASE oid WHEN 0 THEN 'PUBLIC' ELSE oid::regrole::text END)
  FROM wanted FULL JOIN given USING (oid), gate WHERE (wanted.oid IS NULL OR given.oid IS NULL) AND oid <> relowner;
END $$;

CREATE FUNCTION switchback_employees.guard_locks() RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET check_function_bodies TO 'off'
    AS $$
DECLARE
  _function oid;
  _definition text;
  _call text[];
BEGIN
  FOR _function IN
    SELECT p.oid FROM pg_depend d JOIN pg_proc p ON (p.tableoid, p.oid) = (d.classid, d.objid)
    WHERE d.refclassid = 'pg_namespace'::regclass AND d.refobjid IN (to_regnamespace('"switchbackfn_employees"'), to_regnamespace('"switchbacksql_employees"'), to_regnamespace('"switchbackmv_employees"'), to_regnamespace('"switchbackix_employees"'))
      AND strpos(coalesce(pg_get_function_sqlbody(p.oid), prosrc), 'advisory_xact_lock') > 0
  LOOP
    _definition := pg_get_functiondef(_function);
    FOREACH _call SLICE 1 IN ARRAY ARRAY[ARRAY['pg_advisory_xact_lock_shared(1398227456, 490336133)', '"switchback_employees".share_fence()']::text[], ARRAY['pg_advisory_xact_lock(1398227456, 490336133)', '"switchback_employees".lock_fence()']::text[], ARRAY['pg_advisory_xact_lock_shared(1398227457, 490336133)', '"switchback_employees".share_structure()']::text[], ARRAY['pg_advisory_xact_lock(1398227457, 490336133)', '"switchback_employees".lock_structure()']::text[], ARRAY['pg_advisory_xact_lock_shared(1398227458, 490336133)', '"switchback_employees".share_hold()']::text[], ARRAY['pg_advisory_xact_lock(1398227458, 490336133)', '"switchback_employees".lock_hold()']::text[], ARRAY['pg_advisory_xact_lock_shared(1398227460, 490336133)', '"switchback_employees".share_carrier()']::text[], ARRAY['pg_advisory_xact_lock(1398227460, 490336133)', '"switchback_employees".lock_carrier()']::text[], ARRAY['pg_advisory_xact_lock_shared(1398227461, 490336133)', '"switchback_employees".share_unwrapped()']::text[], ARRAY['pg_advisory_xact_lock(1398227461, 490336133)', '"switchback_employees".lock_unwrapped()']::text[], ARRAY['pg_advisory_xact_lock_shared(1398227488, 490336133)', '"switchback_employees".share_gate()']::text[], ARRAY['pg_advisory_xact_lock(1398227488, 490336133)', '"switchback_employees".lock_gate()']::text[], ARRAY['pg_try_advisory_xact_lock_shared(1398227460, 490336133)', '"switchback_employees".try_share_carrier()']::text[]] LOOP
      _definition := replace(replace(_definition, 'pg_catalog.' || _call[1], _call[2]), _call[1], _call[2]);
    END LOOP;
    IF _definition <> pg_get_functiondef(_function) THEN
      -- Two sessions that replace one function would fail each other.
      PERFORM FROM "switchback_employees".state FOR NO KEY UPDATE;
      EXECUTE _definition;
    END IF;
  END LOOP;
END $$;

CREATE FUNCTION switchback_employees.has_rights(_role oid) RETURNS boolean
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
BEGIN
  RETURN (
    WITH tables(id) AS (SELECT m.id FROM "switchback_employees".state s, unnest(s.tables) name,
                          LATERAL (SELECT to_regclass(name) UNION SELECT relid FROM pg_partition_tree(to_regclass(name))) m(id)),
    users AS MATERIALIZED (
      SELECT oid FROM pg_roles r WHERE has_schema_privilege(r.oid, '"switchback_employees"'::regnamespace, 'CREATE') OR EXISTS (SELECT FROM tables WHERE (has_any_column_privilege(r.oid, id, 'SELECT, INSERT, UPDATE') OR has_table_privilege(r.oid, id, 'DELETE, TRUNCATE')))),
    acting AS (SELECT oid FROM pg_roles WHERE pg_has_role(_role, oid, 'MEMBER')),
    ways AS (SELECT * FROM (SELECT tableoid AS catalog, oid AS id, relnamespace AS schema, relowner AS owner FROM pg_class WHERE relkind IN ('r', 'p', 'v')
                            UNION ALL SELECT tableoid, oid, pronamespace, proowner FROM pg_proc WHERE prosecdef) o
             WHERE id >= 16384 AND owner IN (TABLE users) AND schema::regnamespace::text !~ '^"?switchback[a-z]*_'
               AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (catalog, id, 'e')))
    SELECT EXISTS (SELECT FROM acting WHERE oid IN (TABLE users)) OR EXISTS (
      SELECT FROM acting r, ways WHERE has_schema_privilege(r.oid, schema, 'USAGE')
        AND CASE catalog WHEN 'pg_proc'::regclass THEN has_function_privilege(r.oid, id, 'EXECUTE') ELSE (has_any_column_privilege(r.oid, id, 'SELECT, INSERT, UPDATE') OR has_table_privilege(r.oid, id, 'DELETE, TRUNCATE')) END));
END $$;

CREATE FUNCTION switchback_employees.if_watched(_fences regclass, _armed_by text) RETURNS regclass
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN CASE WHEN "switchback_employees".is_watched_now(_fences, _armed_by) THEN _fences END;
END $$;

CREATE FUNCTION switchback_employees.is_at_home(token text) RETURNS boolean
    LANGUAGE sql STABLE
    AS $$SELECT '"switchback_employees".boot'::pg_catalog.regclass::pg_catalog.oid OPERATOR(pg_catalog.=) xxx::pg_catalog.oid AND token OPERATOR(pg_catalog.<>) '' AND pg_catalog.starts_with(pg_catalog.pg_relation_filepath("switchback_employees".if_watched('"switchback_employees".fences', 'xxx')), 'base/13573/') IS TRUE$$;

CREATE FUNCTION switchback_employees.is_guarded(_gate text) RETURNS boolean
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  RETURN NOT has_table_privilege('public', to_regclass(_gate || '.gate'), 'INSERT');
END $$;

CREATE FUNCTION switchback_employees.is_held_by(_gate text, _users boolean) RETURNS boolean
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  PERFORM pg_stat_clear_snapshot();
  RETURN EXISTS (
    SELECT FROM (SELECT DISTINCT usesysid FROM pg_locks l LEFT JOIN pg_stat_activity USING (pid)
                 WHERE relation = to_regclass(_gate || '.gate') AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database())
                   AND pid IS DISTINCT FROM pg_backend_pid() OFFSET 0) holder
    WHERE (usesysid IS NULL OR "switchback_employees".has_rights(usesysid)) = _users);
END $$;

CREATE FUNCTION switchback_employees.is_left_to_strangers(_gate text) RETURNS boolean
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
DECLARE
  _guarded text := (SELECT min(gate) FROM (SELECT * FROM (SELECT quote_ident(nspname) AS gate FROM pg_namespace
WHERE nspname > 'switchbackgate_employees_' AND nspname < 'switchbackgate_employees_' || 'g' AND substr(nspname, length('switchbackgate_employees_') + 1) ~ '^[0-9a-f]{7}$') g OFFSET 0) g WHERE "switchback_employees".is_guarded(gate));
BEGIN
  IF _guarded IS NULL OR "switchback_employees".is_guarded(_gate) THEN
    RETURN false;
  END IF;
  RETURN NOT EXISTS (SELECT FROM "switchback_employees".grants_due(_guarded)) AND NOT "switchback_employees".is_held_by(_gate, true);
END $_$;

CREATE FUNCTION switchback_employees.is_watched_now(_fences regclass, _armed_by text) RETURNS boolean
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
  _near bigint := pg_snapshot_xmax(pg_current_snapshot())::text;
  _seen record;
  _is_replaced boolean;
BEGIN
  SELECT xmin, xmax::text::bigint INTO _seen FROM pg_trigger WHERE (tgrelid, tgname) = (_fences, 'emptied');
  IF current_setting('transaction_isolation') LIKE 'read%committed' OR NOT FOUND THEN
    RETURN coalesce(_seen.xmin::text = _armed_by, current_setting('transaction_isolation') NOT LIKE 'read%committed');
  END IF;
  -- The id with its epoch.
  _is_replaced := CASE WHEN _seen.xmax <> 0 THEN pg_xact_status((_near + (_seen.xmax - _near)::bit(32)::integer)::text::xid8) END = 'committed';
  RETURN CASE WHEN _is_replaced THEN age(_armed_by::xid) < age(_seen.xmin) ELSE _seen.xmin::text = _armed_by END;
END $$;

CREATE FUNCTION switchback_employees.leave_home() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  EXECUTE format('CREATE OR REPLACE FUNCTION %I.is_at_home(token pg_catalog.text) RETURNS boolean LANGUAGE sql STABLE AS %L', TG_TABLE_SCHEMA, 'SELECT false');
  RETURN NULL;
END $$;

CREATE FUNCTION switchback_employees.lock_carrier() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_employees".carrier_lock IN EXCLUSIVE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock(1398227460, 490336133) THEN
    PERFORM "switchback_employees".outwait_users(1398227460, 490336133, false, true);
  END IF;
END $$;

CREATE FUNCTION switchback_employees.lock_fence() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_employees".fence_lock IN EXCLUSIVE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock(1398227456, 490336133) THEN
    PERFORM "switchback_employees".outwait_users(1398227456, 490336133, false, true);
  END IF;
END $$;

CREATE FUNCTION switchback_employees.lock_gate() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_employees".gate_lock IN EXCLUSIVE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock(1398227488, 490336133) THEN
    PERFORM "switchback_employees".outwait_users(1398227488, 490336133, false, true);
  END IF;
END $$;

CREATE FUNCTION switchback_employees.lock_hold() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_employees".hold_lock IN EXCLUSIVE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock(1398227458, 490336133) THEN
    PERFORM "switchback_employees".outwait_users(1398227458, 490336133, false, true);
  END IF;
END $$;

CREATE FUNCTION switchback_employees.lock_structure() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_employees".structure_lock IN EXCLUSIVE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock(1398227457, 490336133) THEN
    PERFORM "switchback_employees".outwait_users(1398227457, 490336133, false, true);
  END IF;
END $$;

CREATE FUNCTION switchback_employees.lock_unwrapped() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_employees".unwrapped_lock IN EXCLUSIVE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock(1398227461, 490336133) THEN
    PERFORM "switchback_employees".outwait_users(1398227461, 490336133, false, true);
  END IF;
END $$;

CREATE FUNCTION switchback_employees.outwait_users(_class integer, _key integer, _shared boolean, _waits boolean, _is_whole boolean DEFAULT false) RETURNS boolean
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
DECLARE
  _until timestamptz := clock_timestamp() + nullif(current_setting('lock_timeout')::interval, '0');
  _whole bigint := _class::bigint << 32 | _key;
  _has_user boolean;
  _has_stranger boolean;
BEGIN
  LOOP
    PERFORM pg_stat_clear_snapshot();
    SELECT bool_or(counts), bool_or(NOT counts) INTO _has_user, _has_stranger FROM (
      SELECT CASE WHEN usesysid IS NULL THEN true WHEN has_schema_privilege(usesysid, '"switchback_employees"'::regnamespace, 'CREATE') THEN true
                  ELSE mode = 'ShareLock' AND "switchback_employees".has_rights(usesysid) END AS counts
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
END $$;

CREATE FUNCTION switchback_employees.require_shard(_number integer, _store text DEFAULT 'main'::text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF _number <> 0 OR _store <> 'main' THEN
    RAISE SQLSTATE 'SB400' USING MESSAGE = 'this is the database of ' || 'main-0' || ', not of ' || _store || '-' || _number,
      HINT = 'Send each row to the shard that its placement names, and see that this connection leads there.';
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION switchback_employees.share_carrier() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_employees".carrier_lock IN ROW SHARE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1398227460, 490336133) THEN
    PERFORM "switchback_employees".outwait_users(1398227460, 490336133, true, true);
  END IF;
END $$;

CREATE FUNCTION switchback_employees.share_fence() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_employees".fence_lock IN ROW SHARE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1398227456, 490336133) THEN
    PERFORM "switchback_employees".outwait_users(1398227456, 490336133, true, true);
  END IF;
END $$;

CREATE FUNCTION switchback_employees.share_gate() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_employees".gate_lock IN ROW SHARE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1398227488, 490336133) THEN
    PERFORM "switchback_employees".outwait_users(1398227488, 490336133, true, true);
  END IF;
END $$;

CREATE FUNCTION switchback_employees.share_hold() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_employees".hold_lock IN ROW SHARE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1398227458, 490336133) THEN
    PERFORM "switchback_employees".outwait_users(1398227458, 490336133, true, true);
  END IF;
END $$;

CREATE FUNCTION switchback_employees.share_structure() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_employees".structure_lock IN ROW SHARE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1398227457, 490336133) THEN
    PERFORM "switchback_employees".outwait_users(1398227457, 490336133, true, true);
  END IF;
END $$;

CREATE FUNCTION switchback_employees.share_unwrapped() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_employees".unwrapped_lock IN ROW SHARE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1398227461, 490336133) THEN
    PERFORM "switchback_employees".outwait_users(1398227461, 490336133, true, true);
  END IF;
END $$;

CREATE FUNCTION switchback_employees.try_share_carrier() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_employees".carrier_lock IN ROW SHARE MODE NOWAIT;
  RETURN pg_catalog.pg_try_advisory_xact_lock_shared(1398227460, 490336133) OR "switchback_employees".outwait_users(1398227460, 490336133, true, false);
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $$;

CREATE FUNCTION switchback_employees.zone() RETURNS text
    LANGUAGE sql IMMUTABLE
    AS $$SELECT NULL::text$$;

CREATE FUNCTION switchbackfn_employees.agree(_keys json) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  UPDATE "switchbackfn_employees".reading SET settled = NULL;
  DELETE FROM "switchbackfn_employees".agreed WHERE (holder, kind, name) IN (SELECT * FROM json_to_recordset(_keys) k(holder text, kind text, name text));
  INSERT INTO "switchbackfn_employees".agreed SELECT * FROM "switchbackfn_employees".facts()
  WHERE definition IS NOT NULL AND (holder, kind, name) IN (SELECT * FROM json_to_recordset(_keys) k(holder text, kind text, name text));
END $$;

CREATE FUNCTION switchbackfn_employees.amendment() RETURNS integer
    LANGUAGE sql STABLE
    AS $$SELECT 0$$;

CREATE FUNCTION switchbackfn_employees.as_json_or_text(_record switchbackfn_employees.record) RETURNS json
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN to_json(_record);
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error OR internal_error OR feature_not_supported THEN
  RETURN json_build_object('its text', _record::text);
END $$;

CREATE FUNCTION switchbackfn_employees.as_jsonb(_value anyelement) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN to_jsonb(_value);
EXCEPTION WHEN untranslatable_character OR invalid_text_representation THEN
  RETURN regexp_replace(replace(to_json(_value)::text, E'\\\\', E'\\u005c'),
                        E'\\\\u0000|\\\\ud[89ab]..(?!\\\\ud[c-f])|(?<!\\\\ud[89ab]..)\\\\ud[c-f]..', E'\\\\ufffd', 'gi');
END $$;

CREATE FUNCTION switchbackfn_employees.as_last_shown(_value anyelement) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN "switchbackfn_employees".as_jsonb(_value);
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error OR internal_error OR feature_not_supported THEN
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.as_one_statement(_parts text[]) RETURNS text
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN (SELECT format('%s SELECT count(*) FROM (%s) written', string_agg(format('part_%s AS (%s RETURNING 1)', n, part), ', ' ORDER BY n),
                        string_agg('TABLE part_' || n, ' UNION ALL ' ORDER BY n))
          FROM unnest(_parts) WITH ORDINALITY listed(part, n));
END $$;

CREATE FUNCTION switchbackfn_employees.as_stored(k switchbackfn_employees.key) RETURNS switchbackfn_employees.key
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN coalesce((SELECT ROW(t."id")::"switchbackfn_employees".key FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])), k);
END $$;

CREATE FUNCTION switchbackfn_employees.back_in_utc(_value anyelement) RETURNS anyelement
    LANGUAGE plpgsql
    AS $$
DECLARE
  _ignored text := concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END);
BEGIN
  RETURN _value;
END $$;

CREATE FUNCTION switchbackfn_employees.begin_round(_layout bigint, _round bigint, _repair text) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
#variable_conflict use_column
BEGIN
  UPDATE "switchback_employees".mirror SET round = _round, repair = _repair, round_fingerprint = "switchbackfn_employees".fingerprint()
  WHERE layout = _layout
    AND (round < _round OR round = _round AND verified_round < round AND round_fingerprint <> "switchbackfn_employees".fingerprint());
  IF FOUND THEN
    UPDATE "switchback_employees".ranges SET verified_to = NULL, verified = false, verified_records = 0 WHERE true;
    -- What has been inserted since the last round gets a range with an end.
    DECLARE
      _open "switchback_employees".ranges := (SELECT r FROM "switchback_employees".ranges r WHERE true AND upto IS NULL);
      _last "switchbackfn_employees".key :=
        (SELECT ROW(t."id")::"switchbackfn_employees".key FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]) ORDER BY t."id" DESC LIMIT 1);
    BEGIN
      IF _open.copied AND _last.k1 IS NOT NULL
         AND (_open.after IS NULL OR _last > ("switchbackfn_employees".keys_of(_open.after))[1]) THEN
        UPDATE "switchback_employees".ranges SET upto = "switchbackfn_employees".parts_of(_last) WHERE true AND id = _open.id;
        INSERT INTO "switchback_employees".ranges (id, after, copied)
        VALUES (_open.id + 1, "switchbackfn_employees".parts_of(_last), true);
      END IF;
    END;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.begin_statement() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
DECLARE
  _entries pg_catalog.text := pg_catalog.concat(pg_catalog.current_setting('switchback.under_way_490336133', true));
BEGIN
  IF _entries OPERATOR(pg_catalog.=) '' THEN
    _entries := pg_catalog.concat(pg_catalog.set_config('switchback.old_only_given_490336133', '', true), pg_catalog.set_config('switchback.updated_490336133', '', true));
  END IF;
  _entries := pg_catalog.set_config('switchback.under_way_490336133', pg_catalog.concat('(', TG_RELID, TG_OP, pg_catalog.pg_trigger_depth(), ')', _entries), true);
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.begin_vetting(_keys switchbackfn_employees.key[], _tables text[]) RETURNS refcursor
    LANGUAGE plpgsql
    AS $$
DECLARE
  _mark text := "switchbackfn_employees".bypass_now();
  _rest refcursor;
BEGIN
  PERFORM "switchbackfn_employees".require_unloaded(_keys, _tables);
  OPEN _rest NO SCROLL FOR SELECT "switchbackfn_employees".vet_inner_writes(_mark);
  RETURN _rest;
END $$;

CREATE FUNCTION switchbackfn_employees.bump(_keys switchbackfn_employees.key[], _step integer) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  INSERT INTO "switchback_employees".versions AS v
  SELECT k.*, _step * (SELECT epoch FROM "switchback_employees".fences WHERE slice = (k.k1 / 1 & 15)::integer), _step * (0 + 1), 2 FROM unnest(_keys) k
  ON CONFLICT (k1) DO UPDATE
  SET epoch = greatest(v.epoch, excluded.epoch), counter = greatest(v.counter + _step, excluded.counter), mirrored = excluded.mirrored
;
END $$;

CREATE FUNCTION switchbackfn_employees.bypass_now() RETURNS text
    LANGUAGE plpgsql
    SET jit TO 'off'
    AS $$
BEGIN
  RETURN (SELECT mark FROM "switchbackfn_employees".bypass);
END $$;

CREATE FUNCTION switchbackfn_employees.capture_mark(_table oid) RETURNS text
    LANGUAGE sql STABLE
    AS $$
  SELECT string_agg(concat_ws(' ', oid, xmin, tgenabled), ',' ORDER BY oid) FROM pg_trigger WHERE tgrelid = _table AND tgname LIKE '%switchback\_%'
    -- A landing makes the first, and drops it again before it commits. The second comes as a migration is removed.
    AND tgname NOT IN ('switchback_lent', 'switchback_late_values')
$$;

CREATE FUNCTION switchbackfn_employees.catalog_mark(_objects oid[], _words name[]) RETURNS text
    LANGUAGE plpgsql STABLE
    SET plan_cache_mode TO 'force_generic_plan'
    SET enable_seqscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    AS $$
DECLARE
  _top oid[] := ARRAY(SELECT to_regclass(name)::oid FROM unnest(ARRAY['public.employees', 'public.pay_periods']::text[]) name);
  _tables oid[];
  _with_columns oid[];
  _relations bigint;
  _run text;
  _others oid[];
BEGIN
  -- Most of the objects may be partitions and their indexes, so each catalog is asked only for those that it could hold.
  SELECT array_agg(id) FILTER (WHERE relkind IN ('r', 'p')), array_agg(id) FILTER (WHERE relkind IN ('c', 'S') OR relkind IN ('i', 'I') AND NOT relispartition
                                                                                    OR false AND (relkind IN ('v', 'm') OR relkind IN ('r', 'p') AND relispartition)) || _top,
         sum(hashtextextended(concat(c.xmin, c.ctid), 0) >> 20), array_agg(id) FILTER (WHERE c.oid IS NULL),
         CASE WHEN bool_or(relpersistence = 'u') THEN (SELECT token FROM "switchback_employees".boot) END
  INTO _tables, _with_columns, _relations, _others, _run FROM unnest(_objects) id LEFT JOIN pg_class c ON c.oid = id;
  RETURN (
  SELECT concat_ws(' ', _top, _relations, _run, count(*), sum(hashtextextended(version, 0)), ARRAY(SELECT row_security_active(id) FROM unnest(_top) id),
                   ARRAY(SELECT c::text FROM "switchbackfn_employees".circumstances c), nullif(false, false),
                   (SELECT sum(hashtextextended(version, id::bigint) >> 20) FROM (SELECT 0::oid AS class, 0::oid AS id, '' AS version WHERE false) s))
  FROM (
-- Also for a dataset's catalog_mark. A row's place tells apart two changes in one transaction.
            SELECT relname::text, oid::text FROM pg_class WHERE relname = ANY (_words) AND relnamespace::regnamespace::text !~ '^"?switchback'
  UNION ALL SELECT attrelid::text, concat(xmin, ctid) FROM pg_attribute WHERE attrelid = ANY (_with_columns) AND attnum > 0
  UNION ALL SELECT adrelid::text, concat(xmin, ctid) FROM pg_attrdef WHERE adrelid = ANY (_with_columns)
  UNION ALL SELECT conrelid::text, concat(xmin, ctid) FROM pg_constraint WHERE conrelid = ANY (_tables)
  UNION ALL SELECT contypid::text, concat(xmin, ctid) FROM pg_constraint WHERE contypid = ANY (_others)
  UNION ALL SELECT indrelid::text, concat(xmin, ctid) FROM pg_index WHERE indrelid = ANY (_tables)
  UNION ALL SELECT tgrelid::text, concat(xmin, ctid) FROM pg_trigger WHERE tgrelid = ANY (_tables)
  UNION ALL SELECT polrelid::text, concat(xmin, ctid) FROM pg_policy WHERE polrelid = ANY (_tables)
  UNION ALL SELECT ev_class::text, concat(xmin, ctid) FROM pg_rewrite WHERE ev_class = ANY (_top)
  UNION ALL SELECT stxrelid::text, concat(xmin, ctid) FROM pg_statistic_ext WHERE stxrelid = ANY (_tables)
  UNION ALL SELECT inhparent::text, concat(xmin, ctid) FROM pg_inherits WHERE inhparent = ANY (_tables)
  UNION ALL SELECT inhrelid::text, concat(xmin, ctid) FROM pg_inherits WHERE inhrelid = ANY (_top)
  UNION ALL SELECT seqrelid::text, concat(xmin, ctid) FROM pg_sequence WHERE seqrelid = ANY (_with_columns)
  UNION ALL SELECT objoid::text, concat(xmin, ctid) FROM pg_description WHERE objoid = ANY (_objects)
  UNION ALL SELECT oid::text, concat(xmin, ctid) FROM pg_proc WHERE oid = ANY (_others)
  UNION ALL SELECT proname::text, oid::text FROM pg_proc WHERE proname = ANY (_words) AND oid >= 16384 AND pronamespace::regnamespace::text !~ '^"?switchback'
  UNION ALL SELECT oid::text, concat(xmin, ctid) FROM pg_type WHERE oid = ANY (_others)
  UNION ALL SELECT enumtypid::text, concat(xmin, ctid) FROM pg_enum WHERE enumtypid = ANY (_others)
  UNION ALL SELECT oid::text, concat(xmin, ctid, pg_collation_actual_version(oid)) FROM pg_collation WHERE oid = ANY (_others)
  UNION ALL SELECT oid::text, concat(xmin, ctid) FROM pg_namespace WHERE oid = ANY (_others)
  UNION ALL SELECT oid::text, concat(xmin, ctid) FROM pg_extension WHERE oid = ANY (_others)
  UNION ALL SELECT oid::text, concat(xmin, ctid) FROM pg_operator WHERE oid = ANY (_others)
  UNION ALL SELECT '', concat(xmin, ctid) FROM pg_cast WHERE oid >= 16384
  UNION ALL SELECT '', concat(xmin, ctid) FROM pg_auth_members WHERE (SELECT bool_or(row_security_active(id)) FROM unnest(_top) id)
  UNION ALL SELECT refobjid::text, objid::text FROM pg_depend
            WHERE (refclassid, classid) = ('pg_namespace'::regclass, 'pg_proc'::regclass) AND refobjid = ANY (ARRAY[to_regnamespace('"switchbackix_employees"')::oid])) r(subject, version));
END $$;

CREATE FUNCTION switchbackfn_employees.claims_port() RETURNS boolean
    LANGUAGE sql STABLE
    RETURN (NOT (current_setting('switchback.port'::text, true) IS DISTINCT FROM 'on'::text));

CREATE FUNCTION switchbackfn_employees.clock_word(_sql text) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
  _stretch record;
  _text text;
BEGIN
  FOR _stretch IN SELECT DISTINCT * FROM "switchbackfn_employees".made_into_times(_sql) LOOP
    _text := _stretch.strings;
    IF _stretch.written ~ '[(''$]' THEN
      BEGIN
        EXECUTE 'SELECT (' || _stretch.written || ')::text' INTO _text;
      EXCEPTION WHEN OTHERS THEN
        NULL;
      END;
    END IF;
    _text := substring(lower(_text) FROM '\m(n\n*o\n*w|t\n*o\n*d\n*a\n*y|t\n*o\n*m\n*o\n*r\n*r\n*o\n*w|y\n*e\n*s\n*t\n*e\n*r\n*d\n*a\n*y)\M');
    IF _text IS NOT NULL THEN
      RETURN replace(_text, E'\n', '');
    END IF;
  END LOOP;
  RETURN NULL;
END $_$;

CREATE FUNCTION switchbackfn_employees.closed() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
BEGIN
  PERFORM "switchbackfn_employees".refuse_closed(TG_TABLE_NAME);
END $$;

CREATE FUNCTION switchbackfn_employees.collect_tombstones(_from text[], _size integer) RETURNS text[]
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    SET lock_timeout TO '20ms'
    AS $$
#variable_conflict use_column
DECLARE
  _ignored text := "switchback_employees".share_structure();
  _after "switchbackfn_employees".key := ("switchbackfn_employees".keys_of(_from))[1];
  _upto "switchbackfn_employees".key;
  _keys "switchbackfn_employees".key[];
  _spent "switchbackfn_employees".key[];
BEGIN
  PERFORM "switchbackfn_employees".epochs();
  IF EXISTS (SELECT FROM "switchback_employees".mirror) AND (SELECT bool_and(copied) FROM "switchback_employees".ranges) IS NOT TRUE THEN
    RETURN NULL;
  END IF;
  _keys := ARRAY(SELECT ROW(k1)::"switchbackfn_employees".key FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t.* FROM "switchback_employees".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."k1") > (_after."k1") AND (t."k1") <= (_upto."k1") ORDER BY t."k1" LIMIT _size)
UNION ALL (SELECT t.* FROM "switchback_employees".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."k1") > (_after."k1") ORDER BY t."k1" LIMIT _size)
UNION ALL (SELECT t.* FROM "switchback_employees".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."k1") <= (_upto."k1") ORDER BY t."k1" LIMIT _size)
UNION ALL (SELECT t.* FROM "switchback_employees".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL ORDER BY t."k1" LIMIT _size)) v);
  _spent := ARRAY(SELECT ROW(k1)::"switchbackfn_employees".key FROM "switchback_employees".versions WHERE ctid = ANY (ARRAY(SELECT unnest("switchbackfn_employees".spent(_keys)))));
  IF _spent <> '{}' THEN
    -- A writer that has read a tombstone's counter must not find another writer's equal counter in its place.
    PERFORM "switchback_employees".lock_fence(), set_config('synchronous_commit', 'off', true);
    -- Once an index has the delete, its own tombstone refuses late writes. Until then the delete needs its version.
    -- Until a checkpoint has passed it, a restart of the index may have it sent again.
    IF to_regnamespace('"switchbackix_employees"') IS NOT NULL THEN
      _spent := ARRAY(SELECT ROW(k.*)::"switchbackfn_employees".key FROM unnest(_spent) k WHERE NOT EXISTS (
        SELECT FROM "switchbackix_employees".checkpoints l
        WHERE l.horizon IS NULL
           OR EXISTS (SELECT FROM "switchback_employees".versions t WHERE t."k1" = k.k1 AND age(t.xmin) <= age(l.horizon) OFFSET 0)
           OR EXISTS (SELECT FROM "switchbackix_employees".outbox t WHERE t.layout = l.layout AND t."k1" = k.k1 OFFSET 0)
           OR EXISTS (SELECT FROM "switchbackix_employees".misfits t WHERE t.layout = l.layout AND t."k1" = k.k1 OFFSET 0)));
    END IF;
    DELETE FROM "switchback_employees".versions WHERE ctid = ANY (ARRAY(SELECT unnest("switchbackfn_employees".spent(_spent))));
  END IF;
  RETURN "switchbackfn_employees".parts_of(_keys[_size]);
END $$;

CREATE FUNCTION switchbackfn_employees.column_names(_table oid, _numbers smallint[]) RETURNS text[]
    LANGUAGE sql
    AS $$
  SELECT array_agg(attname::text ORDER BY array_position(_numbers, attnum)) FROM pg_attribute WHERE attrelid = _table AND attnum = ANY (_numbers)
$$;

CREATE FUNCTION switchbackfn_employees.column_sets(_assignments text[], _columns bit varying[]) RETURNS TABLE(columns bit varying, list text, size bigint)
    LANGUAGE sql IMMUTABLE
    AS $$
  SELECT bits, "switchbackfn_employees".set_list(_assignments, bits), count(*) FROM unnest(_columns) bits WHERE bit_count(bits) > 0 GROUP BY bits
$$;

CREATE FUNCTION switchbackfn_employees.copy_chunk(_size integer) RETURNS integer
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
#variable_conflict use_column
DECLARE
  _range "switchback_employees".ranges;
  _id integer;
  _from text[];
  _ends text[];
  _passed integer;
  _keys "switchbackfn_employees".key[];
  _records "switchbackfn_employees".record[];
  _claimed "switchbackfn_employees".key[];
  _ignored text;
BEGIN
  IF NOT "switchbackfn_employees".enter_mirror() THEN
    RETURN -1;
  END IF;
  -- For a chunk that is one transaction. The row's lock is its claim, against streams and other agents alike.
  SELECT * INTO _range FROM -- A restore can take the copy back under a round of verification, which must not then go ahead of it.
"switchback_employees".ranges WHERE true AND NOT copied AND (copied OR 'copied' = 'copied') ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
  IF NOT FOUND THEN
    RETURN -1;
  END IF;
  _id := _range.id;
  _from := coalesce(_range.copied_to, _range.after);
  _keys := "switchbackfn_employees".keys_between(("switchbackfn_employees".keys_of(_from))[1], ("switchbackfn_employees".keys_of(_range.upto))[1], _size);
  _passed := cardinality(_keys);
  _ends := CASE WHEN _passed < _size THEN _range.upto ELSE "switchbackfn_employees".parts_of(_keys[_size]) END;
  _records := "switchbackfn_employees".load_neighbours(_keys);

  -- A hold point: whoever has this lock stops the copy between its read and its claim.
  _ignored := "switchback_employees".share_hold();
  _ignored := set_config('lock_timeout', '20ms', true);

  -- The guard. Every write since mirroring began has marked its version row, so a record whose row can still be
  -- claimed is as it was read above, and its next writer waits for this chunk.
  WITH claimed AS (
    INSERT INTO "switchback_employees".versions AS v
    SELECT k.*, 0, 0, 2 FROM unnest(_keys) k
    WHERE (SELECT t.mirrored FROM "switchback_employees".versions t WHERE t."k1" = k.k1) IS DISTINCT FROM 2
    ON CONFLICT (k1) DO UPDATE SET mirrored = excluded.mirrored WHERE v.mirrored <> excluded.mirrored
    RETURNING ROW(k1)::"switchbackfn_employees".key AS key)
  SELECT coalesce(array_agg(key), '{}') INTO _claimed FROM claimed;
  IF cardinality(_claimed) < cardinality(_keys) THEN
    SELECT coalesce(array_agg(c.key), '{}'), coalesce(array_agg(r.record), '{}') INTO _claimed, _records
    FROM (SELECT key, (key).*, true AS won FROM (SELECT unnest(_claimed) AS key) u) c
    FULL JOIN (SELECT record, (key).* FROM (SELECT unnest(_keys) AS key, unnest(_records) AS record) u) r USING (k1)
    WHERE c.won IS NOT DISTINCT FROM true;
  END IF;

  -- On a busy server, chunks wait longer than that for each other to extend the table, and none would ever end.
  _ignored := set_config('lock_timeout', '200ms', true);

  -- A claimed record has no rows yet, so there is nothing to compare. Verification reads it back.
  BEGIN
    _ignored := set_config('switchback.storing', '0', true);
    INSERT INTO "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" ("employee_id", "period", "gross") OVERRIDING SYSTEM VALUE WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM unnest(_records) r WHERE r."id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."period"::text AS "period", q."gross"::numeric AS "gross" FROM (
SELECT r.id AS employee_id, p.* FROM record r, jsonb_to_recordset(r.pay_history) p(period text, gross numeric)
) q;
    _ignored := set_config('switchback.storing', '', true);
  EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error THEN
    PERFORM "switchbackfn_employees".mirror_forward(_claimed, _records);
  END;

  -- Only if the range is still where the chunk found it.
  UPDATE "switchback_employees".ranges
  SET copied_to = _ends, copied = _ends IS NOT DISTINCT FROM upto,
      copied_records = copied_records + _passed 
  WHERE true AND id = _id AND NOT copied AND coalesce(copied_to, after) IS NOT DISTINCT FROM _from;
  RETURN _passed;
END $$;

CREATE FUNCTION switchbackfn_employees.could_end_a_waiter() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _due interval := current_setting('deadlock_timeout')::interval;
  _slack interval := _due * 0.2;
BEGIN
  RETURN EXISTS (
    WITH held AS MATERIALIZED (TABLE pg_locks)
    SELECT FROM held, coalesce(waitstart, clock_timestamp()) began
    WHERE NOT granted AND began + _due + _slack > clock_timestamp()
      AND (began + _due - _slack < clock_timestamp() + current_setting('lock_timeout')::interval
           OR transactionid IN (SELECT transactionid FROM held WHERE granted AND pid = pg_backend_pid())));
END $$;

CREATE FUNCTION switchbackfn_employees.could_trade_now() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM (VALUES (to_regclass('public.employees'), ARRAY['id']::text[]), (to_regclass('public.pay_periods'), ARRAY['employee_id']::text[])) own(id, key) JOIN pg_index ON indrelid = own.id
    WHERE own.id <> ALL (ARRAY['public.employees']::text[]::regclass[])
      AND (indisexclusion OR indisunique AND ("switchbackfn_employees".column_names(indrelid, (indkey::smallint[])[:indnkeyatts - 1]) @> own.key) IS NOT TRUE));
END $$;

CREATE FUNCTION switchbackfn_employees.could_trade_when_planned() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_employees".could_trade_now();
END $$;

CREATE FUNCTION switchbackfn_employees.cut_keys(OUT _records bigint, OUT _bounds switchbackfn_employees.key[]) RETURNS record
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
DECLARE
  _percent float8 := least(100, 100.0 * 256 * 8192 / greatest(pg_relation_size('public.employees'), (SELECT sum(pg_relation_size(relid)) FROM pg_partition_tree('public.employees')), 1));
  _sample "switchbackfn_employees".key[];
  _last "switchbackfn_employees".key;
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false) locked LIMIT 0;
  _sample := ARRAY(SELECT ROW(t."id")::"switchbackfn_employees".key FROM public.employees t TABLESAMPLE SYSTEM (_percent) ORDER BY t."id");
  _records := cardinality(_sample) * 100 / _percent;
  _last := (SELECT ROW(t."id")::"switchbackfn_employees".key FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]) ORDER BY t."id" DESC LIMIT 1);
  _bounds := ARRAY(
    SELECT DISTINCT bound FROM (
      SELECT _sample[cardinality(_sample) * i / parts] FROM least(64, _records / 1000) parts, generate_series(1, parts - 1) i
      UNION ALL SELECT _last) b(bound)
    WHERE (bound).k1 IS NOT NULL ORDER BY 1);
END $$;

CREATE FUNCTION switchbackfn_employees.decide(_answer switchbackfn_employees.answer, k switchbackfn_employees.key, _kind text, _if_match text[], _if_none_match text[]) RETURNS switchbackfn_employees.answer
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _present boolean;
  _shown boolean;
  _tags text[];
BEGIN
  IF false THEN
    _present := "switchbackfn_employees".lock_partitioned_root(k);
  ELSE
    PERFORM FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]) FOR NO KEY UPDATE;
    _present := FOUND;
  END IF;
  -- A root row that was not there to lock may have come since, and must be seen together with its version.
  SELECT _present OR (SELECT true FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])) IS NOT NULL, true, -- tags_stand reads the catalog. A version that is about to be replaced gets a mark that no tag can spell.
ARRAY['*', CASE WHEN (array_remove(_if_match || _if_none_match, '*') <> '{}') IS TRUE
                THEN concat(CASE WHEN NOT "switchbackfn_employees".tags_stand() THEN ',' END,
                            -- The epoch of the version v, as clients see it. The scan is planned away. What stays is that the plan depends on the tables.
greatest(coalesce(nullif(v.epoch, 0), 0), CASE WHEN true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)") THEN "switchbackfn_employees".least_epoch() END), '.', coalesce(v.counter, 0)) END], greatest(v.counter, 0)
  INTO _present, _shown, _tags, _answer.counter
  FROM (SELECT) one LEFT JOIN (SELECT epoch, counter FROM "switchback_employees".versions t WHERE t."k1" = k.k1) v ON true;
  _shown := _present AND _shown;
  _answer.outcome := -- A root row that a mapping's query leaves out is no record. Still, a write that must create one may not overwrite it.
CASE WHEN NOT _shown AND _kind <> 'PUT' THEN 'NOT_FOUND'
     WHEN NOT (_shown AND _if_match && _tags) AND _if_match IS NOT NULL THEN
       -- Reads still give that tag, so it is too early to say that the record has another.
       CASE WHEN _shown AND ltrim(_tags[2], ',') = ANY (_if_match) THEN 'EPOCH_OWED'
            ELSE 'PRECONDITION_FAILED' END
     WHEN _present AND _if_none_match && _tags THEN 'PRECONDITION_FAILED'
     WHEN _kind = 'DELETE' THEN 'DELETED'
     WHEN _shown THEN 'UPDATED'
     ELSE 'CREATED' END;
  IF _answer.outcome = 'NOT_FOUND' THEN
    -- A refusal may tell a retry that its first try went through. A row lock is logged, so the commit waits for the standbys.
    PERFORM FROM "switchback_employees".versions t WHERE t."k1" = k.k1 FOR KEY SHARE;
  ELSIF _answer.outcome = 'PRECONDITION_FAILED' AND current_setting('synchronous_standby_names') <> '' THEN
    PERFORM "switchbackfn_employees".require_confirmed(ARRAY[k]);
  END IF;
  RETURN _answer;
END $$;

CREATE FUNCTION switchbackfn_employees.defer_again() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
DECLARE
  _triggers text := current_setting('switchback.firing', true);
BEGIN
  IF strpos(_triggers, '.') > 0 THEN
    EXECUTE format('SET CONSTRAINTS %s DEFERRED', _triggers);
    PERFORM set_config('switchback.firing', "switchbackfn_employees".queue_head()::text, true);
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.deferrable_rules(_tables regclass[]) RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (SELECT string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ', ')
          FROM unnest(_tables) t, LATERAL (SELECT t UNION SELECT relid FROM pg_partition_tree(t)) m(member) JOIN pg_constraint ON conrelid = member
          WHERE condeferrable);
END $$;

CREATE FUNCTION switchbackfn_employees.deferred_triggers() RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN (SELECT string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ', ')
          FROM pg_constraint k
          WHERE CASE WHEN contype = 't' AND condeferred THEN
            has_schema_privilege(connamespace, 'USAGE') AND NOT pg_is_other_temp_schema(connamespace)
            AND (SELECT bool_and(pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_') FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgconstraint = k.oid)
            AND (SELECT bool_and(condeferrable) FROM pg_constraint WHERE (conname, connamespace) = (k.conname, k.connamespace)) END);
END $$;

CREATE FUNCTION switchbackfn_employees.defers_now() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (SELECT "switchbackfn_employees".deferred_triggers() IS NOT NULL);
END $$;

CREATE FUNCTION switchbackfn_employees.defers_when_planned() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_employees".defers_now();
END $$;

CREATE FUNCTION switchbackfn_employees.diagnose(k switchbackfn_employees.key) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _misfit boolean := EXISTS (SELECT FROM "switchback_employees".misfits t WHERE t."k1" = k.k1);
  _records "switchbackfn_employees".record[] := CASE WHEN NOT _misfit THEN "switchbackfn_employees".load_old(ARRAY[k]) END;
  _kind text;
BEGIN
  SELECT string_agg(DISTINCT kind, ', ') INTO _kind FROM "switchbackfn_employees".drift(ARRAY[k], _records);
  -- The old tables keep their rows as they were before the plan normalized them.
  IF false AND _kind IS NOT NULL AND (_records[1])."id" IS NOT NULL THEN
    _kind := CASE WHEN "switchbackfn_employees".same(_records[1], ("switchbackfn_employees".load_new(ARRAY[k]))[1]) IS NOT TRUE THEN _kind END;
  END IF;
  IF _kind IS NULL AND NOT _misfit THEN
    PERFORM "switchbackfn_employees".require_round_trip(ARRAY[k], _records);
  END IF;
  RETURN _kind;
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error THEN
  RETURN 'unfit';
END $$;

CREATE FUNCTION switchbackfn_employees.divide() RETURNS void
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
#variable_conflict use_column
DECLARE
  _bounds json;
  _records bigint;
BEGIN
  IF NOT "switchbackfn_employees".enter_mirror() THEN
    RETURN;
  END IF;
  PERFORM FROM "switchback_employees".mirror FOR UPDATE;
  IF EXISTS (SELECT FROM "switchback_employees".ranges) THEN
    RETURN;
  END IF;
  SELECT * INTO _records, _bounds FROM (SELECT c._records AS estimate,
       to_json(ARRAY(SELECT to_json("switchbackfn_employees".parts_of(bound)) FROM (SELECT unnest(c._bounds) AS bound) b)) AS cuts
FROM "switchbackfn_employees".cut_keys() c) s;
  -- Whatever lies past the last bound was written since mirroring began, so that range needs no copy.
  INSERT INTO "switchback_employees".ranges (id, after, upto, copied)
  SELECT n, lag(bound) OVER (ORDER BY n), bound, bound IS NULL
  FROM (SELECT n, nullif(ARRAY(SELECT json_array_elements_text(_bounds -> n - 1)), '{}') AS bound
        FROM generate_series(1, json_array_length(_bounds) + 1) n) b;
  UPDATE "switchback_employees".mirror SET total_records = _records WHERE true;
END $$;

CREATE FUNCTION switchbackfn_employees.drift(_keys switchbackfn_employees.key[], _records switchbackfn_employees.record[]) RETURNS SETOF switchbackfn_employees.drift
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" WHERE false) locked LIMIT 0;
  RETURN QUERY SELECT d.key, d.kind FROM (SELECT ROW(w."employee_id", w."period", w."gross")::"switchbackfn_employees".row_1 AS wanted, ROW(h."employee_id", h."period", h."gross")::"switchbackfn_employees".row_1 AS held,
        CASE WHEN w._present THEN ROW(w."employee_id")::"switchbackfn_employees".key ELSE ROW(h."employee_id")::"switchbackfn_employees".key END AS key,
        CASE WHEN h._present IS NULL THEN 'missing' WHEN w._present IS NULL THEN 'extra' ELSE 'changed' END AS kind
 FROM -- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT t."employee_id", t."period", t."gross", true AS _present FROM (WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM unnest(_records) r WHERE r."id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."period"::text AS "period", q."gross"::numeric AS "gross" FROM (
SELECT r.id AS employee_id, p.* FROM record r, jsonb_to_recordset(r.pay_history) p(period text, gross numeric)
) q) t) w
FULL JOIN (SELECT t."employee_id", t."period", t."gross", true AS _present FROM (SELECT t.* FROM unnest(_keys) k, LATERAL (SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE t."employee_id" = k.k1 OFFSET 0) t) t) h USING ("employee_id", "period")
WHERE w._present IS NULL OR h._present IS NULL OR -- Equal bytes are the short cut. A type's output and its cast to text may each leave something out, so both are compared.
NOT record_image_eq(ROW(w."gross"), ROW(h."gross"))
  AND ROW(w."gross", w."gross"::text)::text COLLATE "C" <> ROW(h."gross", h."gross"::text)::text OFFSET 0) d;
END $$;

CREATE FUNCTION switchbackfn_employees.drift_between(_after switchbackfn_employees.key, _upto switchbackfn_employees.key, _records switchbackfn_employees.record[]) RETURNS SETOF switchbackfn_employees.drift
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
DECLARE
  _most integer;
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" WHERE false) locked LIMIT 0;
  -- Rows that come in the same order with the same bytes need no join. The first few tell whether that is worth trying.
  FOREACH _most IN ARRAY ARRAY[50, NULL] LOOP
    IF NOT record_image_eq(
      ROW(ARRAY(SELECT r FROM (SELECT ROW(t.*)::"switchbackfn_employees".row_1
                               FROM (SELECT t."employee_id", t."period", t."gross" FROM (WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM unnest(_records) r WHERE r."id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."period"::text AS "period", q."gross"::numeric AS "gross" FROM (
SELECT r.id AS employee_id, p.* FROM record r, jsonb_to_recordset(r.pay_history) p(period text, gross numeric)
) q) t) t) w(r) LIMIT _most)),
      ROW(ARRAY(SELECT r FROM (SELECT ROW(t.*)::"switchbackfn_employees".row_1
                               FROM (SELECT t."employee_id", t."period", t."gross" FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t.* FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."employee_id") > (_after."k1") AND (t."employee_id") <= (_upto."k1") )
UNION ALL (SELECT t.* FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."employee_id") > (_after."k1") )
UNION ALL (SELECT t.* FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."employee_id") <= (_upto."k1") )
UNION ALL (SELECT t.* FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL )) t) t) h(r) LIMIT _most)))
    THEN
      RETURN QUERY SELECT d.key, d.kind FROM (SELECT ROW(w."employee_id", w."period", w."gross")::"switchbackfn_employees".row_1 AS wanted, ROW(h."employee_id", h."period", h."gross")::"switchbackfn_employees".row_1 AS held,
        CASE WHEN w._present THEN ROW(w."employee_id")::"switchbackfn_employees".key ELSE ROW(h."employee_id")::"switchbackfn_employees".key END AS key,
        CASE WHEN h._present IS NULL THEN 'missing' WHEN w._present IS NULL THEN 'extra' ELSE 'changed' END AS kind
 FROM -- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT t."employee_id", t."period", t."gross", true AS _present FROM (WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM unnest(_records) r WHERE r."id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."period"::text AS "period", q."gross"::numeric AS "gross" FROM (
SELECT r.id AS employee_id, p.* FROM record r, jsonb_to_recordset(r.pay_history) p(period text, gross numeric)
) q) t) w
FULL JOIN (SELECT t."employee_id", t."period", t."gross", true AS _present FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t.* FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."employee_id") > (_after."k1") AND (t."employee_id") <= (_upto."k1") )
UNION ALL (SELECT t.* FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."employee_id") > (_after."k1") )
UNION ALL (SELECT t.* FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."employee_id") <= (_upto."k1") )
UNION ALL (SELECT t.* FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL )) t) h USING ("employee_id", "period")
WHERE w._present IS NULL OR h._present IS NULL OR -- Equal bytes are the short cut. A type's output and its cast to text may each leave something out, so both are compared.
NOT record_image_eq(ROW(w."gross"), ROW(h."gross"))
  AND ROW(w."gross", w."gross"::text)::text COLLATE "C" <> ROW(h."gross", h."gross"::text)::text OFFSET 0) d;
      EXIT;
    END IF;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_employees.each_shown() RETURNS text
    LANGUAGE plpgsql STABLE
    AS $_$
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN $switchback_query$SELECT CASE WHEN r."id" IS NOT NULL THEN ROW(r."id", r."name", r."pay_history")::"switchbackfn_employees".shown END AS _record
FROM (SELECT (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1) AS _loaded WHERE true OFFSET 0) _l, LATERAL (SELECT (_l._loaded).*) r$switchback_query$;
END $_$;

CREATE FUNCTION switchbackfn_employees.end_statement(_table oid, _event text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _entries text := current_setting('switchback.under_way_490336133', true);
  _entry text := concat('(', _table, _event, pg_trigger_depth(), ')');
  _named boolean;
BEGIN
  IF _entries = _entry THEN
    RETURN set_config('switchback.under_way_490336133', '', true) IS NOT NULL;
  END IF;
  _named := strpos(concat(_entries), _entry) > 0;
  _entry := concat('(', _table, _event, pg_trigger_depth() + (NOT _named)::integer, ')');
  _entries := set_config('switchback.under_way_490336133', regexp_replace(concat(_entries), _entry, '', 'q'), true);
  RETURN _named;
END $$;

CREATE FUNCTION switchbackfn_employees.end_vetting(_rest refcursor) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _ignored record;
BEGIN
  IF _rest IS NULL THEN
    PERFORM "switchbackfn_employees".require_no_load_since(NULL);
  ELSE
    FETCH _rest INTO _ignored;
    CLOSE _rest;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.ends_a_move(_trigger name, _table oid) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF _trigger = 'switchback_moved_stray_delete' THEN
    PERFORM set_config('switchback.updating_490336133', replace(current_setting('switchback.updating_490336133'),
      format('<%s %s stray>', pg_partition_root(_table)::oid, pg_trigger_depth()), ''), true);
  END IF;
  RETURN _trigger IN ('switchback_moved_insert', 'switchback_moved_stray_insert');
END $$;

CREATE FUNCTION switchbackfn_employees.enter() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _open boolean;
BEGIN
  PERFORM "switchback_employees".share_fence();
  IF current_setting('transaction_isolation') IN ('read committed', 'read uncommitted') THEN
    SELECT open INTO _open FROM "switchback_employees".fences WHERE slice = 0;
  ELSE
    -- An old snapshot would show an old fence. Locking the row fails such a transaction instead.
    SELECT open INTO _open FROM "switchback_employees".fences WHERE slice = 0 FOR SHARE;
  END IF;
  IF NOT FOUND THEN
    RAISE serialization_failure USING MESSAGE = 'switchback: this transaction began before the table was adopted',
      HINT = 'Retry it.';
  END IF;

  RETURN _open OR false;
END $$;

CREATE FUNCTION switchbackfn_employees.enter_mirror() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchback_employees".share_structure();

  RETURN EXISTS (SELECT FROM "switchback_employees".mirror WHERE layout = 2);
END $$;

CREATE FUNCTION switchbackfn_employees.epochs() RETURNS bigint[]
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _epochs bigint[];
BEGIN
  -- A call that waited for a lock while the functions were replaced is still running the old ones.
  SELECT ARRAY(SELECT epoch FROM "switchback_employees".fences ORDER BY slice) INTO _epochs
  FROM "switchback_employees".boot, "switchback_employees".state
  WHERE admitted AND started_at = pg_postmaster_start_time() AND "switchback_employees".is_at_home(token) AND generation = 2;
  IF NOT FOUND THEN
    IF (SELECT generation FROM "switchback_employees".state) <> 2 THEN
      RAISE SQLSTATE 'SB410' USING MESSAGE = 'the functions have just been replaced';
    END IF;
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the shard has restarted, and waits for the controllers to readmit it';
  END IF;
  RETURN _epochs;
END $$;

CREATE FUNCTION switchbackfn_employees.facts() RETURNS SETOF switchbackfn_employees.fact
    LANGUAGE plpgsql STABLE ROWS 100
    AS $$
BEGIN
  IF "switchbackfn_employees".facts_are_known() THEN
    RETURN QUERY SELECT * FROM "switchbackfn_employees".known;
  ELSE
    RETURN QUERY SELECT f.* FROM "switchbackfn_employees".read_facts() read, unnest(read.facts) f
      UNION ALL SELECT holder, kind, name, NULL, NULL, NULL, mark, 'record', NULL, NULL FROM "switchbackfn_employees".circumstances;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.facts_are_known() RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN RETURN (SELECT catalog_mark = "switchbackfn_employees".catalog_mark(objects, words) FROM "switchbackfn_employees".reading);
END $$;

CREATE FUNCTION switchbackfn_employees.fingerprint() RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN RETURN (SELECT fingerprint FROM "switchbackfn_employees".summary());
END $$;

CREATE FUNCTION switchbackfn_employees.fingerprint_once_rearmed() RETURNS text
    LANGUAGE sql STABLE
    AS $$
  WITH marked AS (
    SELECT holder, kind, name, purpose, CASE WHEN kind = 'capture' THEN "switchbackfn_employees".capture_mark(to_regclass(holder)) ELSE mark END AS mark FROM "switchbackfn_employees".known)
  SELECT md5(string_agg(concat_ws(' ', holder, kind, name, mark), ',' ORDER BY holder COLLATE "C", kind COLLATE "C", name COLLATE "C", purpose))
FROM marked WHERE purpose IN ('record', 'mapping', 'capture')
$$;

CREATE FUNCTION switchbackfn_employees.finish_round() RETURNS void
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
BEGIN
  -- The verdict is given only if the verified ranges join up from one infinity to the other.
  PERFORM FROM "switchback_employees".mirror WHERE true FOR UPDATE;
  UPDATE "switchback_employees".mirror SET verified_round = round, verdict_fingerprint = round_fingerprint
  WHERE true AND layout = 2 AND verified_round < round AND (
    SELECT bool_and(verified AND verified_to IS NOT DISTINCT FROM upto AND after IS NOT DISTINCT FROM previous)
           AND count(*) FILTER (WHERE upto IS NULL) = 1
    FROM (SELECT *, lag(upto) OVER (ORDER BY id) AS previous FROM "switchback_employees".ranges WHERE true) r);
END $$;

CREATE FUNCTION switchbackfn_employees.fire_deferred(_triggers text) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _ignored text := concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_employees".zone(), true) END,
       set_config('DateStyle', "switchbackfn_employees".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_employees".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_employees".own_style('bytea_output'), true) END);
BEGIN
  _ignored := "switchbackfn_employees".fire_in_rounds(_triggers);
  _ignored := concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END);
END $$;

CREATE FUNCTION switchbackfn_employees.fire_in_rounds(_triggers text) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  -- Measured, since an audit may have put a trigger on our table. So there is a head even if the write found no trigger to queue one for.
  _first bigint := "switchbackfn_employees".queue_head();
  _commands_of_a_head bigint := "switchbackfn_employees".queue_head() - _first;
BEGIN
  LOOP
    PERFORM set_config('switchback.firing', _triggers, true);
    EXECUTE format('SET CONSTRAINTS %s.switchback_head, %s IMMEDIATE', '"switchbackfn_employees"', _triggers);
    EXIT WHEN "switchbackfn_employees".queue_head() - current_setting('switchback.firing')::bigint <= _commands_of_a_head;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_employees.fire_now(_constraints text) RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _context text;
  _names text[];
  _name text;
BEGIN
  EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', _constraints);
EXCEPTION WHEN OTHERS THEN
  GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
  IF SQLSTATE ~ '^(40|5|SB)' OR split_part(_context, 'SET CONSTRAINTS', 1) NOT LIKE concat('%', chr(10), '%', chr(10), '%') THEN
    RAISE;
  END IF;
  _names := ARRAY(SELECT name[1] FROM regexp_matches("switchbackfn_employees".deferred_triggers(), '(?:"[^"]*"|[^,"])+', 'g') name);
  FOR _turn IN 1 .. least(cardinality(_names), 5) LOOP
    FOREACH _name IN ARRAY _names LOOP
      BEGIN
        EXECUTE format('SET CONSTRAINTS %s IMMEDIATE; SET CONSTRAINTS %1$s DEFERRED', _name);
      EXCEPTION WHEN OTHERS THEN
        NULL;
      END;
    END LOOP;
  END LOOP;
  EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', _constraints);
END $_$;

CREATE FUNCTION switchbackfn_employees.fitting(_keys switchbackfn_employees.key[], _bytes bigint) RETURNS integer
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
DECLARE
  _n integer := 0;
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN (SELECT n FROM (SELECT row_number() OVER so_far AS n, sum(octet_length((SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1)::text)) OVER so_far AS bytes
                         FROM unnest(_keys) k WINDOW so_far AS (ROWS UNBOUNDED PRECEDING)) running
          WHERE bytes > _bytes LIMIT 1);
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error THEN
  WHILE _bytes >= 0 AND _n < cardinality(_keys) LOOP
    _n := _n + 1;
    BEGIN
      _bytes := _bytes - octet_length("switchbackfn_employees".load_old(_keys[_n:_n])::text);
    EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error THEN
      NULL; -- What cannot be read is not sent.
    END;
  END LOOP;
  RETURN CASE WHEN _bytes < 0 THEN _n END;
END $$;

CREATE FUNCTION switchbackfn_employees.folding_basis(k switchbackfn_employees.key, _rules smallint[], OUT must_fit boolean, OUT _held0 switchbackfn_employees.row_0[], OUT _held1 switchbackfn_employees.row_1[]) RETURNS record
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _record "switchbackfn_employees".record;
BEGIN
  IF _rules = '{}' THEN
    RETURN;
  END IF;

  must_fit := "switchbackfn_employees".misfits_refused(k);
  IF 4 <= ANY (_rules[1:3]) THEN
    _held0 := ARRAY(SELECT ROW("id", "name", "pay_history")::"switchbackfn_employees".row_0 FROM (-- Planned by itself, or a join might read the whole of another index for the sake of its order.
SELECT "id", "name", "pay_history" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 OFFSET 0) t);
  END IF;
  IF 4 <= ANY (_rules[4:6]) THEN
    _held1 := ARRAY(SELECT ROW("employee_id", "period", "gross")::"switchbackfn_employees".row_1 FROM (-- Planned by itself, or a join might read the whole of another index for the sake of its order.
SELECT "employee_id", "period", "gross" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE t."employee_id" = k.k1 OFFSET 0) t);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.folding_rules() RETURNS smallint[]
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF current_setting('wal_level') = 'logical' THEN
    IF EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database() AND plugin <> 'pgoutput') THEN
      RETURN '{}';
    END IF;
  END IF;
  RETURN coalesce(CASE WHEN -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN "switchbackfn_employees".folding_rules_when_planned() END, '{}');
END $$;

CREATE FUNCTION switchbackfn_employees.folding_rules_now() RETURNS smallint[]
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (
    WITH own(n, id, columns, identity) AS (VALUES (0, to_regclass('public.employees')::oid, ARRAY['id', 'name', 'pay_history']::text[], ARRAY['id']::text[]), (1, to_regclass('public.pay_periods')::oid, ARRAY['employee_id', 'period', 'gross']::text[], ARRAY['employee_id', 'period']::text[])),
    indexes AS (
      SELECT indrelid, array_remove(indkey::smallint[], 0::smallint) || ARRAY(
               SELECT m[1]::smallint FROM regexp_matches(concat(indexprs, indpred), ':varattno (\d+)', 'g') m) AS numbers,
             indexprs IS NULL AND indpred IS NULL AND amname IN ('btree', 'hash', 'gin', 'brin') AND NOT indisexclusion
               AND NOT EXISTS (SELECT FROM pg_opclass WHERE oid = ANY (indclass::oid[]) AND opcnamespace <> 'pg_catalog'::regnamespace)
               AND (NOT indisunique OR indisprimary AND "switchbackfn_employees".column_names(indrelid, (indkey::smallint[])[:indnkeyatts - 1]) @> own.identity) AS is_plain
      FROM own JOIN pg_index ON indrelid = own.id JOIN pg_class c ON c.oid = indexrelid JOIN pg_am am ON am.oid = c.relam),
    checks AS (SELECT c.* FROM own JOIN pg_constraint c ON conrelid = own.id WHERE contype = 'c'),
    -- By way of their triggers, since no index finds a key by its parent. In plain tables, a key from one to a root only ties it to its record.
    keys AS (
      SELECT k.* FROM own JOIN pg_trigger ON tgrelid = own.id JOIN pg_constraint k ON k.oid = tgconstraint
      WHERE contype = 'f' AND NOT (conrelid IN (SELECT id FROM own) AND confrelid = ANY (ARRAY['public.employees', 'public.employees']::text[]::regclass[]))),
    guards(id, numbers) AS (
      SELECT indrelid, numbers FROM indexes WHERE NOT is_plain
      UNION ALL SELECT conrelid, coalesce(conkey, '{0}') FROM checks
      UNION ALL SELECT conrelid, conkey FROM keys)
    SELECT array_agg((
             attnotnull::integer
             + 2 * EXISTS (SELECT FROM indexes WHERE indrelid = attrelid AND attnum = ANY (numbers))::integer
             + 4 * EXISTS (SELECT FROM keys WHERE confrelid = attrelid AND attnum = ANY (confkey))::integer
             + 8 * EXISTS (SELECT FROM guards g WHERE g.id = attrelid AND (attnum = ANY (numbers) OR 0 = ANY (numbers)))::integer)::smallint
           ORDER BY own.n, attnum)
    FROM own JOIN pg_attribute ON attrelid = own.id AND attnum > 0 AND NOT attisdropped
    WHERE (SELECT bool_and(columns = ARRAY(
             SELECT attname::text FROM pg_attribute WHERE attrelid = id AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum)) FROM own)
      AND (SELECT bool_and(relkind = 'r' AND NOT relispartition AND (
             SELECT bool_and(attlen > 0 OR attstorage <> 'p') AND sum(CASE WHEN attlen > 0 THEN attlen ELSE 24 END + 7) < 7800
             FROM pg_attribute WHERE attrelid = id AND attnum > 0 AND NOT attisdropped)) FROM own JOIN pg_class c ON c.oid = id)
      AND NOT EXISTS (SELECT FROM own, unnest('{INSERT,UPDATE,DELETE}'::text[]) verb WHERE NOT has_table_privilege(id, verb))
      AND NOT EXISTS (SELECT FROM checks WHERE NOT convalidated OR conbin::text ~ 'SQLVALUEFUNCTION' OR EXISTS (
            SELECT FROM regexp_matches(conbin::text, 'funcid (\d+)', 'g') m JOIN pg_proc p ON p.oid = m[1]::oid WHERE provolatile <> 'i'))
      AND NOT EXISTS (SELECT FROM pg_publication WHERE puballtables)
      AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE prrelid IN (SELECT id FROM own))
      AND NOT EXISTS (SELECT FROM pg_publication_namespace JOIN pg_class c ON relnamespace = pnnspid WHERE c.oid IN (SELECT id FROM own))
    HAVING count(*) = 6);
END $$;

CREATE FUNCTION switchbackfn_employees.folding_rules_when_planned() RETURNS smallint[]
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_employees".folding_rules_now();
END $$;

CREATE FUNCTION switchbackfn_employees.forward_postponed() RETURNS void
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _some "switchbackfn_employees".key[];
BEGIN
  FOR _some IN -- Departed keys come first: a record whose key changed must give up its unique values before it takes them again.
SELECT array_agg(key ORDER BY n)
FROM (SELECT ROW(k.*)::"switchbackfn_employees".key AS key,
             row_number() OVER (ORDER BY (SELECT true FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1) NULLS FIRST, k."k1") AS n
      FROM "switchbackfn_employees".postponed k) numbered
GROUP BY n / 500 ORDER BY n / 500 LOOP
    PERFORM "switchbackfn_employees".take_postponed(_some);
    PERFORM "switchbackfn_employees".mirror_forward(_some, "switchbackfn_employees".load_old(_some));
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_employees.guard_gate() RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET lock_timeout TO '200ms'
    AS $_$
DECLARE
  _guarded text;
  _statement text;
  _has_changed boolean := false;
BEGIN
  IF NOT EXISTS (SELECT FROM (SELECT * FROM (SELECT quote_ident(nspname) AS gate FROM pg_namespace
WHERE nspname > 'switchbackgate_employees_' AND nspname < 'switchbackgate_employees_' || 'g' AND substr(nspname, length('switchbackgate_employees_') + 1) ~ '^[0-9a-f]{7}$') g OFFSET 0) g WHERE "switchback_employees".is_held_by(gate, false)) THEN
    RETURN;
  END IF;
  PERFORM set_config('synchronous_commit', 'local', true), "switchback_employees".lock_gate();
  _guarded := (SELECT min(gate) FROM (SELECT * FROM (SELECT quote_ident(nspname) AS gate FROM pg_namespace
WHERE nspname > 'switchbackgate_employees_' AND nspname < 'switchbackgate_employees_' || 'g' AND substr(nspname, length('switchbackgate_employees_') + 1) ~ '^[0-9a-f]{7}$') g OFFSET 0) g WHERE "switchback_employees".is_guarded(gate));
  IF _guarded IS NULL THEN
    _guarded := "switchbackfn_employees".new_gate_name();
    _has_changed := true;
    EXECUTE format('CREATE SCHEMA %s; CREATE VIEW %1$s.gate AS SELECT; GRANT USAGE ON SCHEMA %1$s TO PUBLIC; REVOKE ALL ON %1$s.gate FROM PUBLIC', _guarded);
  END IF;
  FOR _statement IN SELECT "switchback_employees".grants_due(_guarded) LOOP
    _has_changed := true;
    EXECUTE _statement;
  END LOOP;
  PERFORM "switchbackfn_employees".turn_gate(true) WHERE _has_changed;
EXCEPTION WHEN OTHERS THEN
  IF SQLSTATE <> '55P03' AND -- Null if there is none. It changes with any of them.
(SELECT string_agg(concat_ws(' ', e.oid, e.xmin, p.xmin), ',' ORDER BY e.oid) FROM pg_event_trigger e JOIN pg_proc p ON p.oid = e.evtfoid
 WHERE e.evtenabled IN ('O', 'A') AND e.evtevent <> 'login') IS NULL THEN
    RAISE;
  END IF;
END $_$;

CREATE FUNCTION switchbackfn_employees.hand_over(k switchbackfn_employees.key, r switchbackfn_employees.record) RETURNS text[]
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN ARRAY[k.k1::text] || "switchbackix_employees".made_from(CASE WHEN r."id" IS NOT NULL THEN ROW(r."id", r."name", r."pay_history")::"switchbackfn_employees".shown END);
EXCEPTION WHEN OTHERS THEN
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.has_deferred_key_that_stays() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _tables oid[] := ARRAY(SELECT id::oid FROM (VALUES (to_regclass('public.employees'), ARRAY['id']::text[]), (to_regclass('public.pay_periods'), ARRAY['employee_id']::text[])) own(id, key));
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_trigger WHERE tgrelid = ANY (_tables || ARRAY(SELECT relid::oid FROM unnest(_tables) id, pg_partition_tree(id)))
      AND tginitdeferred AND tgconstrrelid <> 0 AND coalesce(pg_partition_root(tgconstrrelid), tgconstrrelid) <> ALL (_tables));
END $$;

CREATE FUNCTION switchbackfn_employees.has_lags() RETURNS boolean
    LANGUAGE sql IMMUTABLE
    RETURN false;

CREATE FUNCTION switchbackfn_employees.has_only_altered(_links integer[]) RETURNS boolean
    LANGUAGE sql
    RETURN false;

CREATE FUNCTION switchbackfn_employees.has_partitioned_root(k switchbackfn_employees.key) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN (SELECT true FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])) IS NOT NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.has_referred_values(_name text) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN EXISTS (SELECT FROM "switchbackfn_employees".references_to(_name, ARRAY['public.employees', 'public.pay_periods']::text[]) WHERE acts AND NOT to_primary_key);
END $$;

CREATE FUNCTION switchbackfn_employees.has_statement_triggers_on_columns(_name text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN to_regclass(_name) IS NULL OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = to_regclass(_name) AND tgtype & 1 = 0 AND tgattr <> '');
END $$;

CREATE FUNCTION switchbackfn_employees.has_unique_rules(_table text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (SELECT count(*) > 1 FROM pg_index WHERE indrelid = to_regclass(_table) AND (indisunique OR indisexclusion));
END $$;

CREATE FUNCTION switchbackfn_employees.has_unsettled(_links integer[]) RETURNS boolean
    LANGUAGE sql
    RETURN false;

CREATE FUNCTION switchbackfn_employees.has_untold_numbers() RETURNS boolean
    LANGUAGE sql
    RETURN false;

CREATE FUNCTION switchbackfn_employees.have_roots(_keys switchbackfn_employees.key[]) RETURNS boolean[]
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN ARRAY(SELECT (SELECT true FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])) IS NOT NULL FROM unnest(_keys) k);
END $$;

CREATE FUNCTION switchbackfn_employees.head_deferred_triggers() RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
  _triggers text := "switchbackfn_employees".deferred_triggers();
BEGIN
  IF _triggers IS NOT NULL THEN
    PERFORM "switchbackfn_employees".queue_head();
  END IF;
  RETURN _triggers;
END $$;

CREATE FUNCTION switchbackfn_employees.hides_domain() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN EXISTS (
    WITH RECURSIVE used(id) AS (
      SELECT to_regtype('"switchbackfn_employees"' || '.record')::oid
      UNION
      SELECT part FROM used JOIN pg_type t ON t.oid = id, LATERAL (
        SELECT typelem UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
        UNION ALL SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid)) p(part)
      WHERE part >= 16384)
    SELECT FROM used JOIN pg_type t ON t.oid = id WHERE typtype = 'd');
END $$;

CREATE FUNCTION switchbackfn_employees.hstore_text(_value jsonb) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN CASE jsonb_typeof(_value)
    WHEN 'object' THEN (SELECT to_jsonb(coalesce(string_agg(concat(
        '"', regexp_replace(key, '["\\]', '\\\&', 'g'), '"=>', coalesce('"' || regexp_replace(value, '["\\]', '\\\&', 'g') || '"', 'NULL')), ','), ''))
      FROM jsonb_each_text(_value))
    WHEN 'array' THEN (SELECT coalesce(jsonb_agg("switchbackfn_employees".hstore_text(value) ORDER BY n), '[]') FROM jsonb_array_elements(_value) WITH ORDINALITY e(value, n))
    ELSE _value END;
END $$;

CREATE FUNCTION switchbackfn_employees.if_parentless(_name text) RETURNS regclass
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_employees".if_parentless_now(_name);
END $$;

CREATE FUNCTION switchbackfn_employees.if_parentless_now(_name text) RETURNS regclass
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  RETURN CASE WHEN current_setting('transaction_isolation') = 'read committed'
    AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = to_regclass(_name)) THEN to_regclass(_name) END;
END $$;

CREATE FUNCTION switchbackfn_employees.is_agent() RETURNS boolean
    LANGUAGE sql STABLE
    RETURN ((current_setting('application_name'::text) = 'switchback'::text) AND has_schema_privilege(CASE WHEN (current_setting('role'::text) = 'none'::text) THEN SESSION_USER ELSE (current_setting('role'::text))::name END, (to_regnamespace('"switchback_employees"'::text))::oid, 'CREATE'::text));

CREATE FUNCTION switchbackfn_employees.is_bypassed() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN -- The scans read nothing. They make the plan depend on the tables, and on partitions only if they are not planned away.
("switchbackfn_employees".was_bypassed() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)")));
END $$;

CREATE FUNCTION switchbackfn_employees.is_not_storing(_acting name) RETURNS boolean
    LANGUAGE plpgsql SECURITY DEFINER
    AS $$
BEGIN
  IF pg_catalog.current_setting('switchback.storing', true)
     OPERATOR(pg_catalog.=) pg_catalog.pg_trigger_depth()::pg_catalog.text THEN
    RETURN NOT "switchbackfn_employees".may_store(_acting);
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_employees.is_plain() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_employees".is_plain_as_planned();
END $$;

CREATE FUNCTION switchbackfn_employees.is_plain_as_planned() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain_when_planned() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)")));
END $$;

CREATE FUNCTION switchbackfn_employees.is_plain_now() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (
    WITH own(id, key) AS (VALUES (to_regclass('public.employees'), ARRAY['id']::text[]), (to_regclass('public.pay_periods'), ARRAY['employee_id']::text[]))
    SELECT bool_and("switchbackfn_employees".runs_nothing(parent.id) AND NOT EXISTS (
      SELECT FROM pg_index WHERE indrelid = parent.id AND NOT indimmediate) AND NOT EXISTS (
      SELECT FROM pg_constraint f LEFT JOIN own child ON child.id = f.conrelid,
                  LATERAL (SELECT "switchbackfn_employees".column_names(f.confrelid, f.confkey) = parent.key) refers(to_key)
      WHERE f.contype = 'f' AND f.confrelid = parent.id
        AND CASE WHEN child.id IS NULL THEN f.confdeltype NOT IN ('a', 'r') OR NOT (f.confupdtype = 'r' OR refers.to_key)
                 ELSE NOT "switchbackfn_employees".ties_to_record(f, child.key, parent.key) END))
    FROM own parent);
END $$;

CREATE FUNCTION switchbackfn_employees.is_plain_when_planned() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_employees".is_plain_now();
END $$;

CREATE FUNCTION switchbackfn_employees.is_quiet(_name text) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_employees".is_quiet_now(_name);
END $$;

CREATE FUNCTION switchbackfn_employees.is_quiet_now(_name text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _table regclass := to_regclass(_name);
BEGIN
  RETURN "switchbackfn_employees".runs_nothing(_table)
     AND NOT EXISTS (SELECT FROM pg_constraint WHERE contype = 'f' AND confrelid = _table AND confupdtype NOT IN ('a', 'r'));
END $$;

CREATE FUNCTION switchbackfn_employees.is_unconfirmed(_keys switchbackfn_employees.key[]) RETURNS boolean
    LANGUAGE plpgsql STABLE
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
#variable_conflict use_column
BEGIN
  RETURN EXISTS (
    SELECT FROM "switchback_employees".unconfirmed u
    WHERE u.parts IS NULL AND _keys IS NULL OR EXISTS (
      SELECT FROM unnest(CASE WHEN u.parts IS NULL THEN _keys ELSE "switchbackfn_employees".keys_of(u.parts) END) k
      WHERE (_keys IS NULL OR ROW(k."k1")::"switchbackfn_employees".key = ANY (_keys))
        AND (u.since IS NULL OR EXISTS (SELECT FROM "switchback_employees".versions t WHERE t."k1" = k.k1 AND age(t.xmin) <= age(u.since) OFFSET 0))));
END $$;

CREATE FUNCTION switchbackfn_employees.is_unseen_0(_table regclass) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER
    AS $$
BEGIN
  IF _table OPERATOR(pg_catalog.=) "switchbackfn_employees".if_parentless('public.employees') AND pg_catalog.current_query() IS NOT NULL THEN
    RETURN false;
  END IF;
  RETURN "switchbackfn_employees".passes_statement_triggers(_table);
END $$;

CREATE FUNCTION switchbackfn_employees.is_unseen_1(_table regclass) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER
    AS $$
BEGIN
  IF _table OPERATOR(pg_catalog.=) "switchbackfn_employees".if_parentless('public.pay_periods') AND pg_catalog.current_query() IS NOT NULL THEN
    RETURN false;
  END IF;
  RETURN "switchbackfn_employees".passes_statement_triggers(_table);
END $$;

CREATE FUNCTION switchbackfn_employees.keeping_new_rows(_keys switchbackfn_employees.key[], _records switchbackfn_employees.record[]) RETURNS switchbackfn_employees.key[]
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
BEGIN
  IF NOT "switchbackfn_employees".enter() THEN
    RETURN NULL;
  END IF;
  RETURN ARRAY(SELECT unnest(_keys) EXCEPT SELECT key FROM "switchbackfn_employees".drift(_keys, _records)
               UNION SELECT key FROM (SELECT unnest(_keys) AS key, unnest(_records) AS record) o WHERE true AND (o.record)."id" IS NULL);
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error THEN
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.key_path() RETURNS text
    LANGUAGE sql STABLE
    SET search_path TO '$user', 'public', 'pg_temp'
    RETURN current_setting('search_path'::text);

CREATE FUNCTION switchbackfn_employees.keys_between(_after switchbackfn_employees.key, _upto switchbackfn_employees.key, _limit bigint) RETURNS switchbackfn_employees.key[]
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN ARRAY(SELECT ROW(t."id")::"switchbackfn_employees".key FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t."id" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."id") > (_after."k1") AND (t."id") <= (_upto."k1") ORDER BY t."id" LIMIT _limit)
UNION ALL (SELECT t."id" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."id") > (_after."k1") ORDER BY t."id" LIMIT _limit)
UNION ALL (SELECT t."id" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."id") <= (_upto."k1") ORDER BY t."id" LIMIT _limit)
UNION ALL (SELECT t."id" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL ORDER BY t."id" LIMIT _limit)) t WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]));
END $$;

CREATE FUNCTION switchbackfn_employees.keys_of(_parts text[]) RETURNS switchbackfn_employees.key[]
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN ARRAY(SELECT ROW(_parts[i + 0]::bigint)::"switchbackfn_employees".key FROM generate_series(1, cardinality(_parts), 1) i);
END $$;

CREATE FUNCTION switchbackfn_employees.knotted() RETURNS boolean[]
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN (
    WITH own AS (SELECT row_number() OVER () AS n, * FROM (VALUES (to_regclass('public.employees'), ARRAY['id']::text[]), (to_regclass('public.pay_periods'), ARRAY['employee_id']::text[])) listed(id, key)),
    tie AS (SELECT child.id AS child, parent.id AS parent, "switchbackfn_employees".ties_to_record(f, child.key, parent.key) AS to_record
            FROM pg_constraint f JOIN own child ON child.id = f.conrelid JOIN own parent ON parent.id = f.confrelid WHERE f.contype = 'f')
    SELECT array_agg(EXISTS (SELECT FROM tie WHERE parent = own.id OR child = own.id AND NOT to_record) ORDER BY n)
    FROM own WHERE EXISTS (SELECT FROM tie WHERE NOT to_record));
END $$;

CREATE FUNCTION switchbackfn_employees.label_of(k switchbackfn_employees.key) RETURNS text
    LANGUAGE sql STABLE
    AS $$
  SELECT array_to_string("switchbackfn_employees".parts_of(k), '/')
$$;

CREATE FUNCTION switchbackfn_employees.latch() RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (SELECT quote_ident(conname) FROM pg_constraint WHERE conrelid = 0 AND contypid = to_regtype('"switchbacksql_employees"' || '.latch'));
END $$;

CREATE FUNCTION switchbackfn_employees.least_epoch() RETURNS bigint
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_employees".least_epoch_now();
END $$;

CREATE FUNCTION switchbackfn_employees.least_epoch_now() RETURNS bigint
    LANGUAGE plpgsql
    AS $$
DECLARE
  _epoch bigint := (SELECT epoch FROM "switchback_employees".least_epoch
                    WHERE NOT EXISTS (SELECT FROM "switchback_employees".overhauls) AND NOT EXISTS (SELECT FROM "switchbackfn_employees".altered_columns WHERE has_new_values));
BEGIN
  IF _epoch IS NULL THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'a table was truncated, rewritten or altered, and the shard waits for the controllers to readmit it';
  END IF;
  RETURN _epoch;
END $$;

CREATE FUNCTION switchbackfn_employees.leave_unvetted(_keys switchbackfn_employees.key[], _tables text[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  INSERT INTO "switchbackfn_employees".unvetted SELECT pg_current_xact_id(), _keys, _tables FROM "switchback_employees".fences WHERE slice = 0 AND open;
END $$;

CREATE FUNCTION switchbackfn_employees.list(_after text[], _limit integer, _epochs bigint[], _max_bytes integer, _link integer DEFAULT NULL::integer, _largest integer DEFAULT NULL::integer) RETURNS SETOF switchbackfn_employees.result
    LANGUAGE plpgsql STABLE
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _key "switchbackfn_employees".key;
  _keys "switchbackfn_employees".key[];
  _last "switchbackfn_employees".key;
  _listed integer := 0;
  _passed integer := 0;
  _result "switchbackfn_employees".result;
  _ignored text := "switchback_employees".share_structure();
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', 'public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" WHERE false) locked LIMIT 0;
  IF current_setting('synchronous_standby_names') <> '' THEN
    _ignored := "switchbackfn_employees".require_confirmed(NULL);
  END IF;
  IF _epochs <> "switchbackfn_employees".epochs() THEN
    RAISE SQLSTATE 'SB412' USING MESSAGE = 'STALE', DETAIL = 1;
  END IF;
  -- An empty page means the shard's end, so this goes on past root rows that give no record.
  _last := ("switchbackfn_employees".keys_of(_after))[1];
  LOOP
    _keys := "switchbackfn_employees".keys_between(_last, NULL, CASE WHEN _keys IS NULL THEN _limit ELSE greatest(_limit, 1000) END);
    EXIT WHEN _keys = '{}';
    _last := _keys[cardinality(_keys)];
    _passed := _passed + cardinality(_keys);
    IF _link IS NOT NULL THEN
      _keys := ARRAY(SELECT ROW(k.*)::"switchbackfn_employees".key FROM unnest(_keys) k WHERE true);
    END IF;
    FOREACH _key IN ARRAY _keys LOOP
      BEGIN
        SELECT 1, 'FOUND', -- The epoch of the version v, as clients see it. The scan is planned away. What stays is that the plan depends on the tables.
greatest(coalesce(nullif(v.epoch, 0), 0), CASE WHEN true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)") THEN "switchbackfn_employees".least_epoch() END), coalesce(v.counter, 0), to_json(CASE WHEN (SELECT authority FROM "switchback_employees".fences WHERE slice = (k.k1 / 1 & 15)::integer) = 2 AND NOT "switchbackfn_employees".owes() AND NOT (SELECT "switchbackfn_employees".old_is_ahead()) THEN (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (new)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees', 'public.pay_periods']::text[])
) q WHERE q."id" = k.k1) ELSE (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1) END)::text, "switchbackfn_employees".parts_of(_key)
        INTO _result
        FROM (SELECT (_key).*) k LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_employees".versions t WHERE t."k1" = k.k1 OFFSET 0) v ON true;
        CONTINUE WHEN _result.record IS NULL;
      EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error OR internal_error OR feature_not_supported OR syntax_error THEN
        IF left(SQLSTATE, 2) IN ('XX', '0A', '42') AND NOT -- Whether a value may have caused the error, though its class blames the query or the server. Errors.java says which.
(SQLSTATE = ANY (ARRAY['42601', '42602', '42622', '0A000', 'XX000']::text[]) AND SQLERRM !~ '^(cache lookup failed|could not open|tuple concurrently|cached plan)') THEN
          RAISE;
        END IF;
        SELECT 1, 'UNREADABLE', -- The epoch of the version v, as clients see it. The scan is planned away. What stays is that the plan depends on the tables.
greatest(coalesce(nullif(v.epoch, 0), 0), CASE WHEN true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)") THEN "switchbackfn_employees".least_epoch() END), coalesce(v.counter, 0), '', "switchbackfn_employees".parts_of(_key)
        INTO _result
        FROM (SELECT (_key).*) k LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_employees".versions t WHERE t."k1" = k.k1 OFFSET 0) v ON true;
      END;
      -- The agent's reply escapes a record once more, which may double it. So a large one comes alone.
      EXIT WHEN _listed > 0 AND octet_length(_result.record) > _largest / 4;
      IF _largest IS NOT NULL AND getdatabaseencoding() <> 'UTF8' THEN
        BEGIN
          PERFORM convert_to(_result.record, 'UTF8');
        EXCEPTION WHEN data_exception THEN
          _result.outcome := 'NOT_UNICODE';
        END;
      END IF;
      _max_bytes := _max_bytes - octet_length(_result.record);
      IF _result.outcome = 'FOUND' AND octet_length(_result.record) > _largest / 4 THEN
        IF octet_length(_result.record) > _largest OR octet_length(convert_to(to_json(_result.record)::text || to_json(_result.key)::text, 'UTF8')) > _largest THEN
          _result.outcome := 'TOO_LARGE';
        END IF;
      END IF;
      IF _result.outcome <> 'FOUND' THEN
        _result.record := NULL;
      END IF;
      RETURN NEXT _result;
      _listed := _listed + 1;
      EXIT WHEN _max_bytes <= 0 OR _listed = _limit;
    END LOOP;
    EXIT WHEN _listed > 0;
    IF _link IS NOT NULL AND _passed >= 100000 THEN
      RETURN NEXT ROW(1, 'PASSED', 0::bigint, 0::bigint, NULL::text, "switchbackfn_employees".parts_of(_last))::"switchbackfn_employees".result;
      EXIT;
    END IF;
  END LOOP;
  IF current_setting('synchronous_standby_names') <> '' THEN
    _ignored := "switchbackfn_employees".tell_listed(("switchbackfn_employees".keys_of(_after))[1], CASE WHEN _listed > 0 THEN _key END);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.literal_with_offsets(_literal text, _of pg_type) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
  _is_array boolean := _of.typcategory = 'A';
  _framed text[] := regexp_match(_literal, CASE WHEN _is_array THEN $re$^([^{]*[{])(.*)([}]\s*)\Z$re$ ELSE $re$^(\s*[[({])(.*)([])}]\s*)\Z$re$ END);
  _types oid[] := ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = _of.typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum);
  _element oid := coalesce((SELECT CASE _of.typtype WHEN 'r' THEN rngsubtype ELSE rngtypid END FROM pg_range WHERE _of.oid IN (rngtypid, rngmultitypid)), _of.typelem);
  _quoted text := $re$"(?:[^"\\]|\\.|"")*"|\\.$re$;
  _place integer := 1;
  _part text;
  _plain text;
  _spelled text;
  _parts text[] := '{}';
BEGIN
  FOR _part IN SELECT m[1] FROM regexp_matches(_framed[2], format(
    CASE WHEN _of.typtype = 'm' THEN $re$[[(](?:%s|[^])"\\])*[])]|.$re$ WHEN _is_array THEN $re$(?:%s|[^{},"\\])+|.$re$ ELSE $re$(?:%s|[^,"\\])+|.$re$ END,
    _quoted), 'g') m
  LOOP
    _place := _place + (_part = ',')::integer;
    _plain := CASE WHEN _part ~ $re$^(\s*|[,"\\])\Z$re$ OR _is_array AND _part IN ('{', '}') OR _of.typtype = 'm' AND length(_part) = 1 THEN NULL
                   WHEN _of.typtype = 'm' THEN _part
                   WHEN _is_array THEN (concat('{', _part, '}')::text[])[1]
                   ELSE (SELECT string_agg(regexp_replace(coalesce(m[1], m[2]), $re$\\(.)|"(")$re$, $re$\1\2$re$, 'g'), '')
                         FROM regexp_matches(_part, $re$"((?:[^"\\]|\\.|"")*)"|((?:[^"\\]|\\.)+)$re$, 'g') m) END;
    _spelled := "switchbackfn_employees".with_offsets(to_jsonb(_plain), CASE _of.typtype WHEN 'c' THEN _types[_place] ELSE _element END) #>> '{}';
    _parts[cardinality(_parts) + 1] := CASE
      WHEN _spelled IS NOT DISTINCT FROM _plain THEN _part
      WHEN _of.typtype = 'm' THEN _spelled
      ELSE '"' || regexp_replace(_spelled, $re$["\\]$re$, $re$\\\&$re$, 'g') || '"' END;
  END LOOP;
  RETURN coalesce(_framed[1] || array_to_string(_parts, '') || _framed[3], _literal);
END $_$;

CREATE FUNCTION switchbackfn_employees.load_mirrored(_keys switchbackfn_employees.key[], _written switchbackfn_employees.record[]) RETURNS switchbackfn_employees.record[]
    LANGUAGE plpgsql
    AS $$
DECLARE
  _records "switchbackfn_employees".record[] := "switchbackfn_employees".load_old(_keys);
BEGIN
  FOR _i IN 1 .. cardinality(_keys) LOOP
    IF ((_written[_i])."id" IS NULL) <> ((_records[_i])."id" IS NULL) THEN
      PERFORM "switchbackfn_employees".refuse_cancelled();
    END IF;
  END LOOP;
  RETURN _records;
END $$;

CREATE FUNCTION switchbackfn_employees.load_neighbours(_keys switchbackfn_employees.key[]) RETURNS switchbackfn_employees.record[]
    LANGUAGE plpgsql STABLE
    AS $_$
#variable_conflict use_column
DECLARE
  _first "switchbackfn_employees".key := _keys[1];
  _last "switchbackfn_employees".key := _keys[cardinality(_keys)];
  _records "switchbackfn_employees".record[];
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false) locked LIMIT 0;
  IF true THEN
    _records := ARRAY(SELECT ROW(t."id", t."name", t."pay_history")::"switchbackfn_employees".record FROM (SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])) t
                      WHERE (t."id") >= (_first."k1") AND (t."id") <= (_last."k1")
                      ORDER BY t."id" LIMIT cardinality($1));
    IF ARRAY(SELECT ROW(t."id")::"switchbackfn_employees".key FROM unnest(_records) t) = _keys THEN
      RETURN _records;
    END IF;
  END IF;
  RETURN "switchbackfn_employees".load_old(_keys);
END $_$;

CREATE FUNCTION switchbackfn_employees.load_new(_keys switchbackfn_employees.key[]) RETURNS switchbackfn_employees.record[]
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', 'public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" WHERE false) locked LIMIT 0;
  -- A key in a variable rules partitions out before they are opened. One from a row does so only afterwards.
  IF false AND cardinality(_keys) = 1 THEN
    DECLARE
      k "switchbackfn_employees".key := _keys[1];
    BEGIN
      RETURN ARRAY(SELECT (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (new)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees', 'public.pay_periods']::text[])
) q WHERE q."id" = k.k1) WHERE true);
    END;
  END IF;
  RETURN ARRAY(SELECT (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (new)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees', 'public.pay_periods']::text[])
) q WHERE q."id" = k.k1) FROM unnest(_keys) k WHERE true);
END $$;

CREATE FUNCTION switchbackfn_employees.load_old(_keys switchbackfn_employees.key[]) RETURNS switchbackfn_employees.record[]
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false) locked LIMIT 0;
  -- A key in a variable rules partitions out before they are opened. One from a row does so only afterwards.
  IF false AND cardinality(_keys) = 1 THEN
    DECLARE
      k "switchbackfn_employees".key := _keys[1];
    BEGIN
      RETURN ARRAY(SELECT (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1) WHERE true);
    END;
  END IF;
  RETURN ARRAY(SELECT (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1) FROM unnest(_keys) k WHERE true);
END $$;

CREATE FUNCTION switchbackfn_employees.load_shown(_keys switchbackfn_employees.key[]) RETURNS switchbackfn_employees.shown[]
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  RETURN ARRAY(SELECT CASE WHEN r."id" IS NOT NULL THEN ROW(r."id", r."name", r."pay_history")::"switchbackfn_employees".shown END FROM unnest("switchbackfn_employees".load_old(_keys)) r);
END $$;

CREATE FUNCTION switchbackfn_employees.lock_gate() RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _gate text;
BEGIN
  FOR _gate IN SELECT quote_ident(nspname) AS gate FROM pg_namespace
WHERE nspname > 'switchbackgate_employees_' AND nspname < 'switchbackgate_employees_' || 'g' AND substr(nspname, length('switchbackgate_employees_') + 1) ~ '^[0-9a-f]{7}$' LOOP
    CONTINUE WHEN "switchback_employees".is_left_to_strangers(_gate);
    EXECUTE format('LOCK %s.gate IN SHARE ROW EXCLUSIVE MODE', _gate);
  END LOOP;
EXCEPTION WHEN invalid_schema_name THEN
  RAISE lock_not_available USING MESSAGE = 'another step has just passed the gate';
END $_$;

CREATE FUNCTION switchbackfn_employees.lock_partitioned_root(k switchbackfn_employees.key) RETURNS boolean
    LANGUAGE plpgsql
    SET plan_cache_mode TO 'auto'
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]) FOR NO KEY UPDATE;
  RETURN FOUND;
END $$;

CREATE FUNCTION switchbackfn_employees.lock_roots(_keys switchbackfn_employees.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM count(*) FROM unnest(_keys) k, LATERAL (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]) FOR NO KEY UPDATE) locked;
END $$;

CREATE FUNCTION switchbackfn_employees.lock_roots_first(_keys switchbackfn_employees.key[]) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
#variable_conflict use_column
DECLARE
  k "switchbackfn_employees".key;
BEGIN
  IF ARRAY['id']::text[] <@ ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = to_regclass('public.employees')) THEN
    FOREACH k IN ARRAY _keys LOOP
      PERFORM FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 FOR NO KEY UPDATE SKIP LOCKED;
      CONTINUE WHEN FOUND;
      PERFORM FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 FOR SHARE SKIP LOCKED;
      CONTINUE WHEN FOUND;
      PERFORM FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 FOR NO KEY UPDATE;
    END LOOP;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.lock_roots_yielding(_keys switchbackfn_employees.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  k "switchbackfn_employees".key;
  _until timestamptz;
BEGIN
  FOREACH k IN ARRAY _keys LOOP
    _until := NULL;
    LOOP
      PERFORM FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]) FOR NO KEY UPDATE SKIP LOCKED;
      EXIT WHEN FOUND;
      EXIT WHEN NOT EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]));
      IF _until IS NULL AND NOT "switchbackfn_employees".could_end_a_waiter() THEN
        PERFORM FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]) FOR NO KEY UPDATE;
        EXIT;
      END IF;
      _until := coalesce(_until, clock_timestamp() + current_setting('lock_timeout')::interval);
      IF clock_timestamp() > _until THEN
        RAISE lock_not_available;
      END IF;
      PERFORM pg_sleep(0.002);
    END LOOP;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_employees.lock_tables() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK TABLE "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)", "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IN ACCESS SHARE MODE;
END $$;

CREATE FUNCTION switchbackfn_employees.made_into_times(_sql text) RETURNS TABLE(written text, strings text)
    LANGUAGE plpgsql STABLE ROWS 3
    AS $_$
DECLARE
  _raw text[];
  _t text[];
  _partner integer[];  -- of a parenthesis
  _within integer[];   -- the parenthesis that a token is in
  _open integer[] := '{}';
  _types text[];
  _parsers text[];
  _names text[] := '{}';
  _from integer;
  _to integer;
  _at integer;
BEGIN
  SELECT array_agg(m[1] || m[2] ORDER BY n), array_agg(lower(btrim(m[1], '"')) ORDER BY n) INTO _raw, _t
  FROM regexp_matches(_sql, $re$(--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/|[eE]'(?:[^'\\]|\\.|'')*'|'(?:[^']|'')*'|\$\$[^$]*\$\$|"[^"]*"|[[:alnum:]_]+|::|:=|[-<>=!~#?]?[<>=]>?|~\*|\S)(\s*)$re$, 'g')
    WITH ORDINALITY found(m, n) WHERE m[1] !~ '^(--|/\*)';
  _types := ARRAY(SELECT typname FROM pg_type WHERE typname = ANY (_t::name[]) AND (typcategory = 'D' OR typname ~ '^(date|ts|tstz)(multi)?range$'));
  _parsers := ARRAY(SELECT proname FROM pg_proc p JOIN pg_type y ON y.oid = prorettype WHERE proname = ANY (_t::name[]) AND p.oid >= 16384 AND typcategory = 'D');
  FOR _i IN 1 .. coalesce(cardinality(_t), 0) LOOP
    _within[_i] := _open[1];
    IF _t[_i] IN ('(', '[') THEN
      _open := _i || _open;
    ELSIF _t[_i] IN (')', ']') AND _open <> '{}' THEN
      _partner[_i] := _open[1];
      _partner[_open[1]] := _i;
      _open := _open[2:];
    END IF;
  END LOOP;

  -- First the casts and calls. Then what is given a name that those use, or that a column or variable of such a type has.
  FOR _pass IN 1 .. 2 LOOP
    FOR _i IN 1 .. coalesce(cardinality(_t), 0) LOOP
      _from := NULL;
      _at := CASE _t[_i - 1] WHEN '.' THEN _i - 3 ELSE _i - 1 END;
      IF _t[_at] = 'as' AND (CASE _pass WHEN 1 THEN _t[_i] = ANY (_types) ELSE _t[_i] = ANY (_names) AND _within[_i] IS NOT NULL OR EXISTS (
           SELECT FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attname = _t[_i]::name JOIN pg_type y ON y.oid = atttypid
           WHERE c.oid = ANY (ARRAY(SELECT to_regclass(name) FROM unnest(ARRAY['public.employees', 'public.pay_periods']::text[]) name)) AND typcategory = 'D') END) THEN
        _to := _at - 1;
        _from := _at;
        WHILE _t[_from - 1] NOT IN (',', '(', ';', 'select') LOOP
          _from := CASE WHEN _t[_from - 1] IN (')', ']') THEN coalesce(_partner[_from - 1], 1) ELSE _from - 1 END;
        END LOOP;
      ELSIF _pass = 2 THEN
        IF _t[_i] = ':=' AND _t[_i - 2 : _i - 1] && (_names || _types) THEN
          _from := _i + 1;
          _to := coalesce(array_position(_t, ';', _i), 0) - 1;
        END IF;
      ELSIF _t[_i] = ANY (_types) AND _t[_at] = '::' THEN
        _to := _at - 1;
        LOOP
          _from := least(_at - 1, _partner[_at - 1]);
          IF _t[_from] IN ('(', '[') AND _t[_from - 1] ~ '^\w+$' AND _t[_from - 1] !~ '^(select|return|when|then|else|and|or|not|in|on|by|from|where)$' THEN
            _from := _from - 1;
          END IF;
          _from := CASE _t[_from - 1] WHEN '.' THEN _from - 2 ELSE _from END;
          _at := _from - 1;
          EXIT WHEN _t[_at] IS DISTINCT FROM '::';
        END LOOP;
      ELSIF _t[_i] = ANY (_types || _parsers) THEN
        _at := _i + 1;
        WHILE _t[_at] IN ('with', 'without', 'time', 'zone') LOOP
          _at := _at + 1;
        END LOOP;
        IF _t[_at] ~ '^(\(|e?''|\$\$)' THEN
          _from := _at;
          _to := coalesce(_partner[_at], _at);
        ELSE
          _names := _names || _t[_i - 1];
        END IF;
      END IF;
      CONTINUE WHEN _from IS NULL;
      _names := _names || CASE _pass WHEN 1 THEN _t[_from : _to] END;
      written := CASE WHEN ';' <> ALL (_t[_from : _to]) THEN array_to_string(_raw[_from : _to], '') END;
      -- Not those that are compared with, looked up or taken out.
      strings := (SELECT string_agg(regexp_replace(_t[n], '^(e?''|\$\$)|(''|\$\$)$', '', 'g'), E'\n' ORDER BY n) FROM generate_series(_from, _to) n
                  WHERE _t[n] ~ '^(e?''|\$\$)' AND (_t[n - 1] ~ '^([-<>=!~#?*]+|when|i?like)$' OR _t[_within[n] - 1] = 'in'
                    OR _t[n - 1] = ',' AND (_t[_within[n] - 1] = 'nullif' OR _t[_within[n] - 1] ~ 'replace$' AND _t[n + 1] = ',')) IS NOT TRUE);
      RETURN NEXT;
    END LOOP;
  END LOOP;
END $_$;

CREATE FUNCTION switchbackfn_employees.make_home(_left text) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
  _boot oid := ('"switchback_employees"' || '.boot')::regclass;
  _fences oid := ('"switchback_employees"' || '.fences')::regclass;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname, tgenabled) = (_fences, 'emptied', 'A')) THEN
    CREATE OR REPLACE TRIGGER emptied AFTER DELETE OR TRUNCATE ON "switchback_employees".fences EXECUTE FUNCTION "switchback_employees".leave_home();
    ALTER TABLE "switchback_employees".fences ENABLE ALWAYS TRIGGER emptied;
  END IF;
  EXECUTE format('CREATE OR REPLACE FUNCTION %s.is_at_home(token pg_catalog.text) RETURNS boolean LANGUAGE sql STABLE AS %L', '"switchback_employees"', format(
    'SELECT %L::pg_catalog.regclass::pg_catalog.oid OPERATOR(pg_catalog.=) %s::pg_catalog.oid AND token OPERATOR(pg_catalog.<>) %L'
    ' AND pg_catalog.starts_with(pg_catalog.pg_relation_filepath(%s.if_watched(%L, %L)), %L) IS TRUE',
    '"switchback_employees"' || '.boot', _boot, _left, '"switchback_employees"', '"switchback_employees"' || '.fences',
    (SELECT xmin FROM pg_trigger WHERE (tgrelid, tgname) = (_fences, 'emptied')), rtrim(pg_relation_filepath(_fences), '0123456789')));
END $$;

CREATE FUNCTION switchbackfn_employees.port_mark() RETURNS text
    LANGUAGE sql STABLE
    RETURN ('switchback.entered_'::text || encode(sha256((timestamptz_send(pg_postmaster_start_time()) || int4send(pg_backend_pid()))), 'hex'::text));

CREATE FUNCTION switchbackfn_employees.mark_as_port() RETURNS boolean
    LANGUAGE sql
    RETURN (set_config(switchbackfn_employees.port_mark(), ''::text, true) IS NOT NULL);

CREATE FUNCTION switchbackfn_employees.mark_new_partitions() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  INSERT INTO "switchback_employees".partition_marks
  SELECT g.oid, relation, g.xmin::text
  FROM "switchback_employees".trigger_marks JOIN pg_inherits ON pg_partition_root(inhrelid) = to_regclass(relation)
  JOIN pg_trigger g ON g.tgrelid = inhrelid AND g.tgname IN ('switchback_insert', 'switchback_update', 'switchback_delete') ORDER BY 1
  ON CONFLICT DO NOTHING;
  PERFORM "switchbackfn_employees".watch_for_loads();
END $$;

CREATE FUNCTION switchbackfn_employees.may_be_ahead(_links integer[]) RETURNS boolean
    LANGUAGE sql
    RETURN false;

CREATE FUNCTION switchbackfn_employees.may_be_referred(_table regclass, _typed text, _rows anyarray) RETURNS boolean
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _key record;
  _is_referred boolean;
BEGIN
  FOR _key IN
    WITH own(n, id, columns, identity) AS (VALUES (0, to_regclass('public.employees')::oid, ARRAY['id', 'name', 'pay_history']::text[], ARRAY['id']::text[]), (1, to_regclass('public.pay_periods')::oid, ARRAY['employee_id', 'period', 'gross']::text[], ARRAY['employee_id', 'period']::text[]))
    SELECT conrelid::regclass AS child, (
             SELECT string_agg(format('p.%I OPERATOR(%s.%s) c.%I', parents, oprnamespace::regnamespace, oprname, childs), ' AND ')
             FROM unnest("switchbackfn_employees".column_names(confrelid, confkey), conpfeqop, "switchbackfn_employees".column_names(conrelid, conkey)) pair(parents, equals, childs)
             JOIN pg_operator o ON o.oid = equals) AS refers
    FROM pg_constraint k
    WHERE k.oid = ANY (ARRAY(SELECT tgconstraint FROM pg_trigger WHERE tgrelid = _table)) AND contype = 'f' AND confrelid = _table
      AND NOT (conrelid IN (SELECT id FROM own) AND confrelid = ANY (ARRAY['public.employees', 'public.employees']::text[]::regclass[]))
  LOOP
    IF _table <> ALL (ARRAY['public.employees']::text[]::regclass[]) OR row_security_active(_key.child) THEN
      RETURN true;
    END IF;
    EXECUTE format('SELECT EXISTS (SELECT FROM (SELECT %s FROM unnest($1) t) p, LATERAL (SELECT FROM %s c WHERE %s LIMIT 1) c)', _typed, _key.child, _key.refers)
    INTO _is_referred USING _rows;
    IF _is_referred THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $_$;

CREATE FUNCTION switchbackfn_employees.may_fire_in_turns() RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
                 WHERE tginitdeferred AND NOT tgisinternal AND pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_') THEN
    RETURN false;
  END IF;
  RETURN NOT EXISTS (
    SELECT FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    WHERE p.oid >= 16384 AND CASE WHEN nspname !~ '^switchback[a-z]*_' THEN prosrc ~* '[[:<:]]xm(in|ax)[[:>:]]' END);
END $$;

CREATE FUNCTION switchbackfn_employees.may_store(_acting name) RETURNS boolean
    LANGUAGE plpgsql SECURITY DEFINER
    AS $$
BEGIN
  RETURN (-- A condition: the session has our role's rights. current_user would not do, since in a cascade or a SECURITY DEFINER function it is the owner.
pg_catalog.has_schema_privilege(
  CASE WHEN pg_catalog.current_setting('role') OPERATOR(pg_catalog.=) 'none' THEN SESSION_USER ELSE pg_catalog.current_setting('role')::pg_catalog.name END,
  pg_catalog.to_regnamespace('"switchback_employees"')::pg_catalog.oid, 'CREATE') OR -- A role that takes backups can read the password, so the statement must also run as our role.
pg_catalog.pg_has_role(_acting, CURRENT_USER, 'USAGE') AND
pg_catalog.strpos(pg_catalog.current_setting('switchback.under_way_490336133', true), pg_catalog.concat('(storing ', pg_catalog.pg_sequence_last_value('"switchbackfn_employees".password'), ')')) OPERATOR(pg_catalog.>) 0) IS TRUE;
END $$;

CREATE FUNCTION switchbackfn_employees.mend(k switchbackfn_employees.key, _source text) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _keys "switchbackfn_employees".key[] := ARRAY[k];
  _cut_over boolean := (SELECT authority = 2 FROM "switchback_employees".fences WHERE slice = (k.k1 / 1 & 15)::integer);
  _from_new boolean := _source = CASE WHEN false THEN 'OLD' ELSE 'NEW' END
                       OR _source = 'AUTHORITY' AND _cut_over;
BEGIN
  PERFORM "switchbackfn_employees".lock_roots(_keys), "switchbackfn_employees".bump(_keys, (_from_new <> _cut_over)::integer);
  IF "switchbackfn_employees".diagnose(k) IS NOT NULL THEN
    INSERT INTO "switchback_employees".repairs (label, rows) VALUES ("switchbackfn_employees".label_of(k), jsonb_build_object('public.employees', (SELECT jsonb_agg(t.*) FROM (SELECT "id", "name", "pay_history"::text AS "pay_history" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)") t WHERE t."id" = k.k1), 'public.pay_periods', (SELECT jsonb_agg(t.*) FROM public.pay_periods t WHERE t."employee_id" = k.k1)));
  END IF;
  -- The copy does not read back what it stores, so it may have altered a record that is not yet known for a misfit.
  IF _from_new AND NOT EXISTS (SELECT FROM "switchback_employees".misfits t WHERE t."k1" = k.k1) AND (_cut_over OR "switchbackfn_employees".diagnose(k) IS DISTINCT FROM 'unfit')
     AND (("switchbackfn_employees".load_old(_keys))[1]."id" IS NOT NULL OR ("switchbackfn_employees".load_new(_keys))[1]."id" IS NOT NULL) THEN
    PERFORM "switchbackfn_employees".mirror_back(_keys);
  ELSE
    PERFORM "switchbackfn_employees".mirror_forward(_keys, "switchbackfn_employees".load_old(_keys));
  END IF;
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error THEN
  NULL; -- It stays as it was, and is reported as a difference.
END $$;

CREATE FUNCTION switchbackfn_employees.mend_differences(_source text) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    SET lock_timeout TO '100ms'
    AS $$
#variable_conflict use_column
DECLARE
  k "switchbackfn_employees".key;
BEGIN
  IF "switchbackfn_employees".enter_mirror() THEN
    PERFORM "switchbackfn_employees".enter();
    FOR k IN SELECT * FROM (SELECT k1 FROM "switchback_employees".differences ORDER BY random() LIMIT 500) some_of_them ORDER BY k1 LOOP
      PERFORM "switchbackfn_employees".mend(k, _source) WHERE "switchbackfn_employees".diagnose(k) IS NOT NULL;
      DELETE FROM "switchback_employees".differences t WHERE t."k1" = k.k1 AND "switchbackfn_employees".diagnose(k) IS NULL;
      INSERT INTO "switchbackfn_employees".caught_up SELECT WHERE FOUND;
    END LOOP;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.merge_patch(_target jsonb, _patch jsonb) RETURNS jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  IF jsonb_typeof(_patch) <> 'object' THEN
    RETURN _patch;
  END IF;
  RETURN (SELECT coalesce(jsonb_object_agg(key, CASE WHEN p.value IS NULL THEN t.value ELSE "switchbackfn_employees".merge_patch(t.value, p.value) END), '{}')
          FROM jsonb_each(CASE WHEN jsonb_typeof(_target) = 'object' THEN _target ELSE '{}' END) t
          FULL JOIN jsonb_each(_patch) p USING (key)
          WHERE p.value IS DISTINCT FROM 'null');
END $$;

CREATE FUNCTION switchbackfn_employees.mirror_ahead(_keys switchbackfn_employees.key[], _side text) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _entries text := concat(current_setting('switchback.under_way_490336133', true));
  _storings integer := cardinality(string_to_array(_entries, '(storing')) - 1;
  _earlier text := current_setting('switchback.last_note_490336133', true);
BEGIN
  -- Not within the mirror's own storing. A routed write's has two entries, and is outside any trigger.
  IF _entries = '' OR _storings > 0 AND (_storings, current_setting('switchback.storing', true)) IS DISTINCT FROM (2, '0') THEN
    RETURN;
  END IF;
  BEGIN
    IF _side = 'new' THEN
      PERFORM "switchbackfn_employees".new_layout_written(_keys, _claim => false);
    ELSE
      PERFORM "switchbackfn_employees".old_layout_written(_keys, _claim => false);
    END IF;
    -- What the other layout's triggers write in answer would be taken for the statement's own.
    IF EXISTS (SELECT FROM unnest("switchbackfn_employees".notes_since(_earlier)) place WHERE (SELECT side FROM "switchbackfn_employees".notes WHERE ctid = place) NOT IN (_side, 'shared')) THEN
      RAISE check_violation;
    END IF;
  EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error THEN
    NULL;
  END;
END $$;

CREATE FUNCTION switchbackfn_employees.mirror_at_commit() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET enable_seqscan TO 'off'
    AS $$
BEGIN
  CASE TG_TABLE_NAME
    WHEN 'notes' THEN PERFORM FROM "switchbackfn_employees".notes WHERE ctid = NEW.ctid;
    WHEN 'postponed' THEN PERFORM FROM "switchbackfn_employees".postponed WHERE ctid = NEW.ctid;
    WHEN 'reminders' THEN DELETE FROM "switchbackfn_employees".reminders WHERE ctid = NEW.ctid;
  END CASE;
  IF FOUND AND pg_trigger_depth() > 1 THEN
    -- This is no commit: a trigger has set all constraints immediate, in the midst of its statement.
    SET CONSTRAINTS "switchbackfn_employees".mirror_at_commit DEFERRED;
    DELETE FROM "switchbackfn_employees".reminders;
    INSERT INTO "switchbackfn_employees".reminders DEFAULT VALUES;
  ELSIF FOUND THEN
    PERFORM "switchbackfn_employees".mirror_the_rest();
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.mirror_back(_keys switchbackfn_employees.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _records "switchbackfn_employees".record[];
  _earlier text := current_setting('switchback.last_note_490336133', true);
  _context text;
BEGIN
  PERFORM "switchbackfn_employees".store_old_only(_keys, "switchbackfn_employees".load_new(_keys));
  -- A trigger on an old table has written new ones again, so these records need another round.
  IF current_setting('switchback.last_note_490336133', true) IS DISTINCT FROM _earlier THEN
    IF EXISTS (SELECT FROM unnest("switchbackfn_employees".notes_since(_earlier)) place WHERE (SELECT side FROM "switchbackfn_employees".notes WHERE ctid = place) = 'new') THEN
      PERFORM "switchbackfn_employees".note(_keys, 'new');
      RETURN;
    END IF;
  END IF;
  _records := "switchbackfn_employees".load_old(_keys);
  PERFORM "switchbackfn_employees".require_round_trip(_keys, _records);
  IF EXISTS (SELECT FROM "switchbackfn_employees".drift(_keys, _records)) THEN
    RAISE check_violation USING MESSAGE = 'its record would not give these rows back';
  END IF;
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error THEN
  GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
  RAISE USING ERRCODE = SQLSTATE, CONSTRAINT = 'switchback_misfit',
    MESSAGE = format('switchback: the write does not fit the layout %s, which is kept until contract: %s', 'original',
        -- The server names constraints in class 23, and quotes values elsewhere. Redaction.java says how. It needs the error's _context.
CASE WHEN (-- Of the _context's line for the innermost function. The server's other languages keep only the name of a procedural language as it is.
(split_part(substring(_context FROM '(?n)^(?:SQL function |.*PL/\w).*'), '(', 1) !~ '(?<![a-zA-Z0-9_])switchback(fn|old|new|ix|sql)?_[^.]*\.') AND split_part(_context, E'\n', 1) ~ '^(?=.*PL/pgSQL).*(RAISE|ASSERT)') THEN 'a trigger or function raised SQLSTATE ' || SQLSTATE
     WHEN SQLSTATE LIKE '23%' THEN SQLERRM
     WHEN SQLSTATE LIKE 'P0%' THEN 'a function of the mapping raised an error'
     ELSE regexp_replace(regexp_replace(SQLERRM, '("|[^ -~]).*("|[^ -~])', '"..."'), ': [-0-9].*', ': ...') END);
END $$;

CREATE FUNCTION switchbackfn_employees.mirror_back_one(k switchbackfn_employees.key) RETURNS void
    LANGUAGE plpgsql
    AS $_$
#variable_conflict use_column
DECLARE
  _record "switchbackfn_employees".record;
  _given "switchbackfn_employees".record;
BEGIN
  IF current_setting('transaction_isolation') = 'read committed' THEN
    BEGIN
      _record := (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (new)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees', 'public.pay_periods']::text[])
) q WHERE q."id" = k.k1);
      _given := _record;
DECLARE
  _outer text;
  _ignored text;
  _difference record;
  _written bigint;
  _reached boolean;
  _knotted boolean[];
  _seen_plain boolean;
  _gone0 "switchbackfn_employees".row_0[]; _changed0 "switchbackfn_employees".row_0[]; _columns0 varbit[]; _added0 "switchbackfn_employees".row_0[];
BEGIN
  -- Starting the three aggregates would cost more than sorting a few rows here. Of a row that goes, only the identity is needed.
  FOR _difference IN SELECT ROW("id", w."name", w."pay_history")::"switchbackfn_employees".row_0 AS _row, w._present AS _wanted, h._present AS _held, CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN array_to_string(ARRAY[w."name" IS DISTINCT FROM h."name", -- Equal bytes are the short cut. A type's output and its cast to text may each leave something out, so both are compared.
NOT record_image_eq(ROW(w."pay_history"), ROW(h."pay_history"))
  AND ROW(w."pay_history", w."pay_history"::text)::text COLLATE "C" <> ROW(h."pay_history", h."pay_history"::text)::text]::boolean[]::integer[], '')::varbit END AS _columns
                     FROM -- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT t."id", t."name", t."pay_history", true AS _present FROM (WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM (SELECT (_record).*) r WHERE r."id" IS NOT NULL)
SELECT q."id"::bigint AS "id", q."name"::text AS "name", q."pay_history"::jsonb AS "pay_history" FROM (
SELECT "id", "name", "pay_history" FROM record
) q) t) w
FULL JOIN (SELECT t."id", t."name", t."pay_history", true AS _present FROM (-- Planned by itself, or a join might read the whole of another index for the sake of its order.
SELECT "id", "name", "pay_history" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 OFFSET 0) t) h USING ("id")
WHERE w._present IS NULL OR h._present IS NULL OR w."name" IS DISTINCT FROM h."name" OR
-- Stricter than the tests below, and far cheaper to start. At worst a row is written again with an equal value.
NOT record_image_eq(ROW(w."pay_history"), ROW(h."pay_history")) LOOP
    -- This spares what follows a statement each.
    _seen_plain := _difference._columns IS NULL;
    IF _difference._held AND _difference._wanted THEN
      _changed0 := array_append(_changed0, _difference._row);
      _columns0 := array_append(_columns0, _difference._columns);
    ELSIF _difference._wanted THEN
      _added0 := array_append(_added0, _difference._row);
    ELSE
      _gone0 := array_append(_gone0, _difference._row);
    END IF;
  END LOOP;
  IF _gone0 IS NOT NULL OR _changed0 IS NOT NULL OR _added0 IS NOT NULL THEN

    _outer := concat(current_setting('switchback.under_way_490336133', true), '|', current_setting('switchback.storing', true));
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), set_config('switchback.under_way_490336133', concat(pg_catalog.concat('(storing ', pg_catalog.pg_sequence_last_value('"switchbackfn_employees".password'), ')'), current_setting('switchback.under_way_490336133', true)), true), concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_employees".zone(), true) END,
       set_config('DateStyle', "switchbackfn_employees".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_employees".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_employees".own_style('bytea_output'), true) END));
    IF _seen_plain IS NOT TRUE OR false OR _gone0 IS NOT NULL THEN
    IF _seen_plain IS NOT TRUE THEN
      SELECT CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN "switchbackfn_employees".knotted() END INTO _knotted;
    END IF;
    -- First those of the other tables, and then those that the one statement has left.
    FOR _pass IN 1 .. 2 LOOP
      IF coalesce(_knotted[1], false) = (_pass = 2) THEN
    -- The new layout shares this table, so its rows are not the mirror's to delete.
    IF _gone0 IS NOT NULL THEN
      RAISE check_violation USING MESSAGE = format('it leaves a row of %s out of its record', 'public.employees');
    END IF;
      END IF;
      EXIT WHEN _knotted IS NULL OR _pass = 2;
      DECLARE
        _parts text[] := '{}';
        _expected bigint := 0;
        _possible boolean := true;
      BEGIN

        IF _knotted[1] AND _changed0 IS NOT NULL THEN
          SELECT _parts || array_agg("switchbackfn_employees".update_of('"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', list, '(t."id") = (r."id")', format(
                   '(SELECT (g.wanted).* FROM (SELECT unnest($%s) AS wanted, unnest($%s) AS columns) g WHERE g.columns = %L)',
                   1 + 1, 1 + 2, columns))), _expected + coalesce(sum(size), 0),
                 _possible AND NOT (count(*) > 1 AND "switchbackfn_employees".has_statement_triggers_on_columns('public.employees'))
          INTO _parts, _expected, _possible
          FROM "switchbackfn_employees".column_sets(ARRAY['"name" = r."name"', '"pay_history" = r."pay_history"']::text[], _columns0);
        END IF;
        IF _knotted[1] AND _added0 IS NOT NULL THEN
          _parts := array_append(_parts, format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM unnest($%s) r',
                                                '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', '"id", "name", "pay_history"', 'r."id", r."name", r."pay_history"', 1 + 3));
          _expected := _expected + cardinality(_added0);
        END IF;
        -- More parts than this would take the planner too much memory.
        IF _possible AND cardinality(_parts) BETWEEN 2 AND 200 THEN
          BEGIN
            EXECUTE 'WITH ' || "switchbackfn_employees".as_one_statement(_parts) INTO _written USING _gone0, _changed0, _columns0, _added0;
            IF _written < _expected THEN
              RAISE triggered_data_change_violation;
            END IF;
            IF _knotted[1] THEN
               _changed0 := NULL; _columns0 := NULL; _added0 := NULL;
            END IF;
          -- A trigger or a unique rule wants the rows one statement at a time.
          EXCEPTION WHEN triggered_data_change_violation OR unique_violation OR exclusion_violation THEN
            NULL;
          END;
        END IF;
      END;
    END LOOP;
    END IF;
  IF cardinality(_changed0) = 1 AND _columns0[1] IS NULL THEN
    DECLARE
      r "switchbackfn_employees".row_0 := _changed0[1];
    BEGIN
      UPDATE "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t SET "name" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."name" = r."name" THEN t."name" ELSE r."name" END, "pay_history" = CASE WHEN record_image_eq(ROW(t."pay_history"::jsonb), ROW(r."pay_history"::jsonb)) THEN t."pay_history" ELSE r."pay_history" END WHERE (t."id") = (r."id");
    END;
  ELSIF _changed0 IS NOT NULL THEN
    _reached := true;
    IF cardinality(_changed0) > 1 AND (true OR current_setting('switchback.parking_490336133', true) = 'on') IS TRUE AND "switchbackfn_employees".has_unique_rules('public.employees') THEN
      _reached := "switchbackfn_employees".update_in_some_order('public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', '(t."id") = (r."id")',
                                               ARRAY['"name" = r."name"', '"pay_history" = r."pay_history"']::text[], _changed0, _columns0, 'r."id"');
    ELSIF _columns0[1] IS NULL THEN
      UPDATE "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t SET "name" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."name" = r."name" THEN t."name" ELSE r."name" END, "pay_history" = CASE WHEN record_image_eq(ROW(t."pay_history"::jsonb), ROW(r."pay_history"::jsonb)) THEN t."pay_history" ELSE r."pay_history" END
FROM (SELECT r.*, (SELECT t.ctid FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE (t."id") = (r."id")) AS _place FROM unnest(_changed0) r OFFSET 0) r
WHERE t.ctid = r._place;
    ELSE
      _reached := "switchbackfn_employees".update_columns('public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', '(t."id") = (r."id")',
                                         ARRAY['"name" = r."name"', '"pay_history" = r."pay_history"']::text[], _changed0, _columns0);
    END IF;
    IF NOT _reached THEN

    END IF;
  END IF;
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _added0 IS NOT NULL THEN
      IF cardinality(_added0) = 1 THEN
        DECLARE
          r "switchbackfn_employees".row_0 := _added0[1];
        BEGIN
          INSERT INTO "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" ("id", "name", "pay_history") OVERRIDING SYSTEM VALUE VALUES (r."id", r."name", r."pay_history");
        END;
      ELSE
        INSERT INTO "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" ("id", "name", "pay_history") OVERRIDING SYSTEM VALUE SELECT r."id", r."name", r."pay_history" FROM unnest(_added0) r;
      END IF;

    END IF;
    _ignored := concat(concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END), set_config('switchback.under_way_490336133', split_part(_outer, '|', 1), true),
                       set_config('switchback.storing', split_part(_outer, '|', -1), true));
  END IF;
END;
      _record := (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1);
      -- If the record has every old column and is as it was given, the shared tables are unchanged. The last check shows that
      -- of the new ones. So the new layout need not be read again.
      IF (true AND _given *= _record) IS NOT TRUE THEN
        PERFORM "switchbackfn_employees".require_same(ARRAY[k], ARRAY[_record], ARRAY[(SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (new)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees', 'public.pay_periods']::text[])
) q WHERE q."id" = k.k1)]);
      END IF;

      IF EXISTS (SELECT FROM -- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT t."employee_id", t."period", t."gross", true AS _present FROM (WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM (SELECT (_record).*) r WHERE r."id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."period"::text AS "period", q."gross"::numeric AS "gross" FROM (
SELECT r.id AS employee_id, p.* FROM record r, jsonb_to_recordset(r.pay_history) p(period text, gross numeric)
) q) t) w
FULL JOIN (SELECT t."employee_id", t."period", t."gross", true AS _present FROM (-- Planned by itself, or a join might read the whole of another index for the sake of its order.
SELECT "employee_id", "period", "gross" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE t."employee_id" = k.k1 OFFSET 0) t) h USING ("employee_id", "period")
WHERE w._present IS NULL OR h._present IS NULL OR
-- Stricter than the tests below, and far cheaper to start. At worst a row is written again with an equal value.
NOT record_image_eq(ROW(w."gross"), ROW(h."gross"))) THEN
        RAISE check_violation;
      END IF;
      RETURN;
    EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error THEN
      NULL;
    END;
  END IF;
  PERFORM "switchbackfn_employees".lock_tables();
  PERFORM "switchbackfn_employees".mirror_back(ARRAY[k]);
END $_$;

CREATE FUNCTION switchbackfn_employees.mirror_forward(_keys switchbackfn_employees.key[], _records switchbackfn_employees.record[], _may_postpone boolean DEFAULT false) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _half integer := cardinality(_keys) / 2;
  _earlier text := concat(current_setting('switchback.last_note_490336133', true));
  _ignored text;
  _context text;
BEGIN
  _ignored := "switchbackfn_employees".store_new(_keys, _records);
  -- A trigger on a new table may have written what the layouts share.
  _ignored := "switchbackfn_employees".require_round_trip(_keys, CASE concat(current_setting('switchback.last_note_490336133', true)) WHEN _earlier THEN _records ELSE "switchbackfn_employees".load_old(_keys) END);
  IF EXISTS (SELECT FROM "switchback_employees".misfits) THEN
    DELETE FROM "switchback_employees".misfits
    WHERE ctid = ANY (ARRAY(SELECT (SELECT t.ctid FROM "switchback_employees".misfits t WHERE t."k1" = k.k1) FROM unnest(_keys) k));
    INSERT INTO "switchbackfn_employees".caught_up SELECT WHERE FOUND;
  END IF;
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error THEN
  GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
  IF _may_postpone AND current_query() IS NOT NULL AND SQLSTATE LIKE '23%' AND "switchbackfn_employees".deferrable_rules(ARRAY['public.employees']::text[]::regclass[]) IS NOT NULL THEN
    PERFORM "switchbackfn_employees".postpone(_keys);
  ELSIF _half > 0 THEN
    PERFORM "switchbackfn_employees".mirror_forward(_keys[:_half], _records[:_half], _may_postpone);
    PERFORM "switchbackfn_employees".mirror_forward(_keys[_half + 1:], _records[_half + 1:], _may_postpone);
  ELSIF "switchbackfn_employees".misfits_refused(_keys[1]) THEN
    RAISE USING ERRCODE = SQLSTATE, CONSTRAINT = 'switchback_misfit',
      MESSAGE = format('switchback: record %s does not fit the layout %s: %s', "switchbackfn_employees".label_of(_keys[1]), 'split-pay-history',
        -- The server names constraints in class 23, and quotes values elsewhere. Redaction.java says how. It needs the error's _context.
CASE WHEN (-- Of the _context's line for the innermost function. The server's other languages keep only the name of a procedural language as it is.
(split_part(substring(_context FROM '(?n)^(?:SQL function |.*PL/\w).*'), '(', 1) !~ '(?<![a-zA-Z0-9_])switchback(fn|old|new|ix|sql)?_[^.]*\.') AND split_part(_context, E'\n', 1) ~ '^(?=.*PL/pgSQL).*(RAISE|ASSERT)') THEN 'a trigger or function raised SQLSTATE ' || SQLSTATE
     WHEN SQLSTATE LIKE '23%' THEN SQLERRM
     WHEN SQLSTATE LIKE 'P0%' THEN 'a function of the mapping raised an error'
     ELSE regexp_replace(regexp_replace(SQLERRM, '("|[^ -~]).*("|[^ -~])', '"..."'), ': [-0-9].*', ': ...') END);
  ELSE
    PERFORM "switchbackfn_employees".require_no_delete_action(ARRAY['public.pay_periods']::text[]::regclass[]);
    PERFORM "switchbackfn_employees".store_new(_keys, '{}');
    INSERT INTO "switchback_employees".misfits
    SELECT k.*, "switchbackfn_employees".label_of(_keys[1]),
           -- The server names constraints in class 23, and quotes values elsewhere. Redaction.java says how. It needs the error's _context.
CASE WHEN (-- Of the _context's line for the innermost function. The server's other languages keep only the name of a procedural language as it is.
(split_part(substring(_context FROM '(?n)^(?:SQL function |.*PL/\w).*'), '(', 1) !~ '(?<![a-zA-Z0-9_])switchback(fn|old|new|ix|sql)?_[^.]*\.') AND split_part(_context, E'\n', 1) ~ '^(?=.*PL/pgSQL).*(RAISE|ASSERT)') THEN 'a trigger or function raised SQLSTATE ' || SQLSTATE
     WHEN SQLSTATE LIKE '23%' THEN SQLERRM
     WHEN SQLSTATE LIKE 'P0%' THEN 'a function of the mapping raised an error'
     ELSE regexp_replace(regexp_replace(SQLERRM, '("|[^ -~]).*("|[^ -~])', '"..."'), ': [-0-9].*', ': ...') END, SQLERRM, "switchbackfn_employees".as_json_or_text(_records[1])
    FROM unnest(_keys) k
    ON CONFLICT (k1) DO UPDATE SET reason = excluded.reason, detail = excluded.detail, record = excluded.record;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.mirror_noted(_may_postpone boolean, _old_side switchbackfn_employees.key[] DEFAULT '{}'::switchbackfn_employees.key[]) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
#variable_conflict use_column
DECLARE
  _places tid[];
  _batch record;
BEGIN
  FOR _round IN 1 .. 32 LOOP
    _places := "switchbackfn_employees".notes_since(NULL);
    IF _places = '{}' THEN
      RETURN;
    END IF;
    PERFORM set_config('switchback.last_note_490336133', '', true);
    FOR _batch IN
      WITH taken AS (DELETE FROM "switchbackfn_employees".notes WHERE ctid = ANY (_places) RETURNING side, keys),
      written AS (
        SELECT k1, bool_or(side IN ('old', 'released')) AS _old, bool_or(side = 'new') AS _new, bool_or(side = 'action') AS _acted
        FROM (SELECT * FROM taken UNION ALL SELECT 'released', _old_side) n, unnest(keys) k
        GROUP BY k1 HAVING bool_or(side <> 'released')),
      directed AS (SELECT *, _new OR _acted AND NOT _old AS _back FROM written),
      -- Departed keys come first, as in mirror.sql.
      numbered AS (
        SELECT *, row_number() OVER (PARTITION BY _back ORDER BY
          CASE WHEN _back THEN (SELECT true FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1) ELSE (SELECT true FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])) END NULLS FIRST,
          k1) - 1 AS _n
        FROM directed k)
      SELECT _back, bool_or(_old AND _new) AS _both, array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY _n) AS _keys
      FROM numbered GROUP BY _back, _n / 500 ORDER BY _back DESC, _n / 500
    LOOP
      IF _batch._both THEN
        PERFORM "switchbackfn_employees".refuse_both_layouts();
      ELSIF _batch._back THEN
        PERFORM "switchbackfn_employees".new_layout_written(_batch._keys, _claim => false);
      ELSE
        PERFORM "switchbackfn_employees".old_layout_written(_batch._keys, _may_postpone, _claim => false);
      END IF;
    END LOOP;
    _old_side := '{}';
  END LOOP;
  RAISE feature_not_supported USING MESSAGE = 'switchback: triggers write this record again each time it is mirrored',
    HINT = 'Have them write only what is not yet so.';
END $$;

CREATE FUNCTION switchbackfn_employees.mirror_one(k switchbackfn_employees.key, _record switchbackfn_employees.record, _may_postpone boolean DEFAULT false) RETURNS void
    LANGUAGE plpgsql
    AS $_$
#variable_conflict use_column
DECLARE
  _found record;
BEGIN
  IF current_setting('transaction_isolation') = 'read committed' THEN
    BEGIN
DECLARE
  _outer text;
  _ignored text;
  _difference record;
  _written bigint;
  _reached boolean;
  _knotted boolean[];
  _seen_plain boolean;
  _gone1 "switchbackfn_employees".row_1[]; _changed1 "switchbackfn_employees".row_1[]; _columns1 varbit[]; _added1 "switchbackfn_employees".row_1[];
BEGIN
  -- Starting the three aggregates would cost more than sorting a few rows here. Of a row that goes, only the identity is needed.
  FOR _difference IN SELECT ROW("employee_id", "period", w."gross")::"switchbackfn_employees".row_1 AS _row, w._present AS _wanted, h._present AS _held, CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN array_to_string(ARRAY[-- Equal bytes are the short cut. A type's output and its cast to text may each leave something out, so both are compared.
NOT record_image_eq(ROW(w."gross"), ROW(h."gross"))
  AND ROW(w."gross", w."gross"::text)::text COLLATE "C" <> ROW(h."gross", h."gross"::text)::text]::boolean[]::integer[], '')::varbit END AS _columns
                     FROM -- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT t."employee_id", t."period", t."gross", true AS _present FROM (WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM (SELECT (_record).*) r WHERE r."id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."period"::text AS "period", q."gross"::numeric AS "gross" FROM (
SELECT r.id AS employee_id, p.* FROM record r, jsonb_to_recordset(r.pay_history) p(period text, gross numeric)
) q) t) w
FULL JOIN (SELECT t."employee_id", t."period", t."gross", true AS _present FROM (-- Planned by itself, or a join might read the whole of another index for the sake of its order.
SELECT "employee_id", "period", "gross" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE t."employee_id" = k.k1 OFFSET 0) t) h USING ("employee_id", "period")
WHERE w._present IS NULL OR h._present IS NULL OR
-- Stricter than the tests below, and far cheaper to start. At worst a row is written again with an equal value.
NOT record_image_eq(ROW(w."gross"), ROW(h."gross")) LOOP
    -- This spares what follows a statement each.
    _seen_plain := _difference._columns IS NULL;
    IF _difference._held AND _difference._wanted THEN
      _changed1 := array_append(_changed1, _difference._row);
      _columns1 := array_append(_columns1, _difference._columns);
    ELSIF _difference._wanted THEN
      _added1 := array_append(_added1, _difference._row);
    ELSE
      _gone1 := array_append(_gone1, _difference._row);
    END IF;
  END LOOP;
  IF _gone1 IS NOT NULL OR _changed1 IS NOT NULL OR _added1 IS NOT NULL THEN
    IF _seen_plain IS NOT TRUE AND (_changed1 IS NOT NULL OR _gone1 IS NOT NULL AND _added1 IS NOT NULL) THEN
      IF NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) AND "switchbackfn_employees".has_referred_values('public.pay_periods') THEN
        PERFORM "switchbackfn_employees".require_values_stay('public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"', '(t."employee_id") = (r."employee_id")', '(t."employee_id", t."period") = (r."employee_id", r."period")', ARRAY['employee_id', 'period', 'gross']::text[], _changed1 || _added1);
      END IF;
    END IF;
    IF (CASE current_setting('switchback.updated_490336133', true) WHEN 'keys' THEN _gone1 IS NOT NULL OR _changed1 IS NOT NULL
                                               WHEN 'rows' THEN _gone1 IS NOT NULL AND _added1 IS NOT NULL END) THEN
      -- A move lands a whole transaction, whose rows may go, come and change apart. In a shift, one that comes has a changed one's content.
      PERFORM "switchbackfn_employees".require_unreferred('public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"', '(t."employee_id", t."period") = (r."employee_id", r."period")', ARRAY['public.pay_periods']::text[], _gone1, CASE
        WHEN true OR current_setting('switchback.updated_490336133') = 'keys' OR EXISTS (
          SELECT FROM unnest(_changed1) r JOIN "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t ON (t."employee_id", t."period") = (r."employee_id", r."period") JOIN unnest(_added1) a ON (a."employee_id") = (r."employee_id")
          WHERE to_jsonb(t.*) @> (to_jsonb(a.*) - ARRAY['employee_id', 'period']::text[])) THEN _changed1 END);
    END IF;
    _outer := concat(current_setting('switchback.under_way_490336133', true), '|', current_setting('switchback.storing', true));
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), set_config('switchback.under_way_490336133', concat(pg_catalog.concat('(storing ', pg_catalog.pg_sequence_last_value('"switchbackfn_employees".password'), ')'), current_setting('switchback.under_way_490336133', true)), true), concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_employees".zone(), true) END,
       set_config('DateStyle', "switchbackfn_employees".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_employees".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_employees".own_style('bytea_output'), true) END));
    IF _seen_plain IS NOT TRUE OR false OR _gone1 IS NOT NULL THEN
    IF _seen_plain IS NOT TRUE THEN
      SELECT CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN "switchbackfn_employees".knotted() END INTO _knotted;
    END IF;
    -- First those of the other tables, and then those that the one statement has left.
    FOR _pass IN 1 .. 2 LOOP
      IF coalesce(_knotted[2], false) = (_pass = 2) THEN
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _gone1 IS NOT NULL THEN
      IF cardinality(_gone1) = 1 THEN
        DECLARE
          r "switchbackfn_employees".row_1 := _gone1[1];
        BEGIN
          DELETE FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE (t."employee_id", t."period") = (r."employee_id", r."period");
        END;
      ELSE
        -- Going by ctid leaves the planner one way in, so a plan made while the table was empty stays good.
-- Inside the DELETE, a column of the table could take the variable's place.
WITH _places AS (SELECT (SELECT t.ctid FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE (t."employee_id", t."period") = (r."employee_id", r."period")) FROM unnest(_gone1) r)
DELETE FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" WHERE ctid = ANY (ARRAY(TABLE _places));
      END IF;

    END IF;
      END IF;
      EXIT WHEN _knotted IS NULL OR _pass = 2;
      DECLARE
        _parts text[] := '{}';
        _expected bigint := 0;
        _possible boolean := true;
      BEGIN
        IF _knotted[2] AND _gone1 IS NOT NULL THEN
          _parts := array_append(_parts, format('DELETE FROM %s t USING unnest($%s) r WHERE %s', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"', 1, '(t."employee_id", t."period") = (r."employee_id", r."period")'));
          _expected := _expected + cardinality(_gone1);
        END IF;
        IF _knotted[2] AND _changed1 IS NOT NULL THEN
          SELECT _parts || array_agg("switchbackfn_employees".update_of('"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"', list, '(t."employee_id", t."period") = (r."employee_id", r."period")', format(
                   '(SELECT (g.wanted).* FROM (SELECT unnest($%s) AS wanted, unnest($%s) AS columns) g WHERE g.columns = %L)',
                   1 + 1, 1 + 2, columns))), _expected + coalesce(sum(size), 0),
                 _possible AND NOT (count(*) > 1 AND "switchbackfn_employees".has_statement_triggers_on_columns('public.pay_periods'))
          INTO _parts, _expected, _possible
          FROM "switchbackfn_employees".column_sets(ARRAY['"gross" = r."gross"']::text[], _columns1);
        END IF;
        IF _knotted[2] AND _added1 IS NOT NULL THEN
          _parts := array_append(_parts, format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM unnest($%s) r',
                                                '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"', '"employee_id", "period", "gross"', 'r."employee_id", r."period", r."gross"', 1 + 3));
          _expected := _expected + cardinality(_added1);
        END IF;
        -- More parts than this would take the planner too much memory.
        IF _possible AND cardinality(_parts) BETWEEN 2 AND 200 THEN
          BEGIN
            EXECUTE 'WITH ' || "switchbackfn_employees".as_one_statement(_parts) INTO _written USING _gone1, _changed1, _columns1, _added1;
            IF _written < _expected THEN
              RAISE triggered_data_change_violation;
            END IF;
            IF _knotted[2] THEN
              _gone1 := NULL; _changed1 := NULL; _columns1 := NULL; _added1 := NULL;
            END IF;
          -- A trigger or a unique rule wants the rows one statement at a time.
          EXCEPTION WHEN triggered_data_change_violation OR unique_violation OR exclusion_violation THEN
            NULL;
          END;
        END IF;
      END;
    END LOOP;
    END IF;
  IF cardinality(_changed1) = 1 AND _columns1[1] IS NULL THEN
    DECLARE
      r "switchbackfn_employees".row_1 := _changed1[1];
    BEGIN
      UPDATE "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t SET "gross" = r."gross" WHERE (t."employee_id", t."period") = (r."employee_id", r."period");
    END;
  ELSIF _changed1 IS NOT NULL THEN
    _reached := true;
    IF cardinality(_changed1) > 1 AND (true OR current_setting('switchback.parking_490336133', true) = 'on') IS TRUE AND "switchbackfn_employees".has_unique_rules('public.pay_periods') THEN
      _reached := "switchbackfn_employees".update_in_some_order('public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"', '(t."employee_id", t."period") = (r."employee_id", r."period")',
                                               ARRAY['"gross" = r."gross"']::text[], _changed1, _columns1, 'r."employee_id", r."period"');
    ELSIF _columns1[1] IS NULL THEN
      UPDATE "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t SET "gross" = r."gross"
FROM (SELECT r.*, (SELECT t.ctid FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE (t."employee_id", t."period") = (r."employee_id", r."period")) AS _place FROM unnest(_changed1) r OFFSET 0) r
WHERE t.ctid = r._place;
    ELSE
      _reached := "switchbackfn_employees".update_columns('public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"', '(t."employee_id", t."period") = (r."employee_id", r."period")',
                                         ARRAY['"gross" = r."gross"']::text[], _changed1, _columns1);
    END IF;
    IF NOT _reached THEN

    END IF;
  END IF;
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _added1 IS NOT NULL THEN
      IF cardinality(_added1) = 1 THEN
        DECLARE
          r "switchbackfn_employees".row_1 := _added1[1];
        BEGIN
          INSERT INTO "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" ("employee_id", "period", "gross") OVERRIDING SYSTEM VALUE VALUES (r."employee_id", r."period", r."gross");
        END;
      ELSE
        INSERT INTO "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" ("employee_id", "period", "gross") OVERRIDING SYSTEM VALUE SELECT r."employee_id", r."period", r."gross" FROM unnest(_added1) r;
      END IF;

    END IF;
    _ignored := concat(concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END), set_config('switchback.under_way_490336133', split_part(_outer, '|', 1), true),
                       set_config('switchback.storing', split_part(_outer, '|', -1), true));
  END IF;
END;
      SELECT (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (new)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees', 'public.pay_periods']::text[])
) q WHERE q."id" = k.k1) AS _read, EXISTS (SELECT FROM "switchback_employees".misfits t WHERE t."k1" = k.k1) AS _was_misfit INTO _found;
      IF record_image_eq(_found._read, _record) IS NOT TRUE THEN
        PERFORM "switchbackfn_employees".require_same(ARRAY[k], ARRAY[_record], ARRAY[_found._read]);
      END IF;

      IF _found._was_misfit THEN
        DELETE FROM "switchback_employees".misfits t WHERE t."k1" = k.k1;
        INSERT INTO "switchbackfn_employees".caught_up DEFAULT VALUES;
      END IF;
      RETURN;
    EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error THEN
      NULL;
    END;
  END IF;
  PERFORM "switchbackfn_employees".lock_tables();
  PERFORM "switchbackfn_employees".mirror_forward(ARRAY[k], ARRAY[_record], _may_postpone);
END $_$;

CREATE FUNCTION switchbackfn_employees.mirror_postponed() RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _rules text := "switchbackfn_employees".deferrable_rules(ARRAY['public.pay_periods']::text[]::regclass[]);
BEGIN
  IF _rules IS NOT NULL THEN
    BEGIN
      EXECUTE format('SET CONSTRAINTS %s DEFERRED', _rules);
      PERFORM "switchbackfn_employees".forward_postponed();
      EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', _rules);
    EXCEPTION WHEN integrity_constraint_violation THEN
      NULL;
    END;
  END IF;
  PERFORM "switchbackfn_employees".forward_postponed();
END $$;

CREATE FUNCTION switchbackfn_employees.mirror_the_rest() RETURNS void
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
DECLARE
  _note record;
BEGIN
  PERFORM set_config('switchback.last_note_490336133', '', true);
  FOR _note IN DELETE FROM "switchbackfn_employees".notes RETURNING keys, side LOOP
    PERFORM "switchbackfn_employees".note(_note.keys, _note.side);
  END LOOP;
  PERFORM "switchbackfn_employees".mirror_noted(true);
  PERFORM "switchbackfn_employees".mirror_postponed();
  PERFORM "switchbackfn_employees".mirror_noted(false);
END $$;

CREATE FUNCTION switchbackfn_employees.misfits_refused(k switchbackfn_employees.key) RETURNS boolean
    LANGUAGE sql STABLE
    AS $$
  SELECT false OR open OR authority = 2 FROM "switchback_employees".fences WHERE slice = (k.k1 / 1 & 15)::integer
$$;

CREATE FUNCTION switchbackfn_employees.new_gate_name() RETURNS text
    LANGUAGE sql
    RETURN quote_ident(('switchbackgate_employees_'::text || "left"((gen_random_uuid())::text, 7)));

CREATE FUNCTION switchbackfn_employees.new_layout_written(_keys switchbackfn_employees.key[], _claim boolean DEFAULT true, _mirror boolean DEFAULT true) RETURNS void
    LANGUAGE plpgsql
    SET lock_timeout TO '500ms'
    AS $$
DECLARE
  _some "switchbackfn_employees".key[];
  _ignored text := "switchbackfn_employees".lock_tables();
BEGIN
  IF _claim THEN
    _ignored := "switchbackfn_employees".lock_roots_yielding(_keys);
    _ignored := "switchbackfn_employees".bump(_keys, 1);
  END IF;
  IF NOT _mirror THEN
    RETURN;
  END IF;
  IF "switchbackfn_employees".take_postponed(_keys) THEN
    PERFORM "switchbackfn_employees".refuse_both_layouts();
  END IF;
  IF "switchbackfn_employees".owes() THEN
    PERFORM "switchbackfn_employees".require_carried(_keys);
  END IF;
  IF cardinality(_keys) = 1 THEN
    _ignored := "switchbackfn_employees".mirror_back_one(_keys[1]);
  ELSIF cardinality(_keys) <= 500 THEN
    PERFORM "switchbackfn_employees".mirror_back(_keys);
  ELSE
    FOR _some IN -- Departed keys come first: a record whose key changed must give up its unique values before it takes them again.
SELECT array_agg(key ORDER BY n)
FROM (SELECT ROW(k.*)::"switchbackfn_employees".key AS key,
             row_number() OVER (ORDER BY (SELECT true FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1) NULLS FIRST, k."k1") AS n
      FROM unnest(_keys) k) numbered
GROUP BY n / 500 ORDER BY n / 500 LOOP
      PERFORM "switchbackfn_employees".mirror_back(_some);
    END LOOP;
  END IF;
EXCEPTION WHEN lock_not_available THEN
  RAISE serialization_failure USING MESSAGE = 'switchback: another transaction is writing the same record', HINT = 'Retry the transaction.';
END $$;

CREATE FUNCTION switchbackfn_employees.next_batch(_batches refcursor) RETURNS switchbackfn_employees.key[]
    LANGUAGE plpgsql STRICT
    AS $$
DECLARE
  _keys "switchbackfn_employees".key[];
BEGIN
  FETCH _batches INTO _keys;
  IF NOT FOUND THEN
    CLOSE _batches;
  END IF;
  RETURN _keys;
END $$;

CREATE FUNCTION switchbackfn_employees.note(_keys switchbackfn_employees.key[], _side text) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _place text;
BEGIN
  -- The writer may have set all constraints immediate.
  SET CONSTRAINTS "switchbackfn_employees".mirror_at_commit DEFERRED;
  INSERT INTO "switchbackfn_employees".notes VALUES (nullif(current_setting('switchback.last_note_490336133', true), '')::tid, _side, _keys) RETURNING ctid INTO _place;
  _place := set_config('switchback.last_note_490336133', _place, true);
END $$;

CREATE FUNCTION switchbackfn_employees.note_columns() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  WITH altered AS MATERIALIZED (TABLE "switchbackfn_employees".altered_columns),
  noted AS (
    INSERT INTO "switchback_employees".columns SELECT relation, name, place, altered_by, files, home, definition, lazy FROM altered ORDER BY 1, 2
    ON CONFLICT (relation, name) DO UPDATE
    SET (place, altered_by, files, home, definition, lazy) = (excluded.place, excluded.altered_by, excluded.files, excluded.home, excluded.definition, excluded.lazy))
  INSERT INTO "switchback_employees".overhauls SELECT FROM altered WHERE has_new_values LIMIT 1;
  IF FOUND THEN
    -- One epoch will do for a rewrite and its new types.
    DELETE FROM "switchback_employees".forms WHERE kind = 'field types';
  END IF;
  PERFORM "switchbackfn_employees".note_forms();
END $$;

CREATE FUNCTION switchbackfn_employees.note_facts() RETURNS void
    LANGUAGE plpgsql
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  _unchanged boolean := "switchbackfn_employees".facts_are_known();
BEGIN
  -- It is null in a call that began before these functions were made.
  IF _unchanged IS NULL OR _unchanged AND (SELECT confirmed AND settled IS NOT NULL FROM "switchbackfn_employees".reading) THEN
    RETURN;
  END IF;
  PERFORM FROM "switchbackfn_employees".reading FOR UPDATE SKIP LOCKED;
  IF NOT FOUND THEN
    RETURN;
  END IF;
  -- One statement, so that the mark is of the snapshot that the facts are.
  WITH read AS MATERIALIZED (SELECT * FROM "switchbackfn_employees".read_facts()),
  earlier AS (DELETE FROM "switchbackfn_employees".known RETURNING *),
  later AS (
    INSERT INTO "switchbackfn_employees".known SELECT f.* FROM read, unnest(read.facts) f
    UNION ALL SELECT holder, kind, name, NULL, NULL, NULL, mark, 'record', NULL, NULL FROM "switchbackfn_employees".circumstances RETURNING *),
  moved AS (
    SELECT DISTINCT CASE WHEN kind = 'storage' AND e.mark IS NOT NULL AND l.mark IS NOT NULL THEN format('%s was rewritten', holder)
                         WHEN kind = 'storage' THEN format('the table %s came or went', holder)
                         WHEN kind = 'run' AND e.mark IS NOT NULL AND l.mark IS NOT NULL
                           THEN format('the server has restarted, and %s is unlogged, so a crash would have emptied it', holder)
                         WHEN kind = 'run' THEN format('%s was made unlogged or logged', holder)
                         WHEN kind = 'capture' THEN format('one of our triggers on %s was disabled or changed', holder)
                         WHEN root_of IS NULL AND holder NOT LIKE 'the %' THEN format('the %s %s changed', kind, holder)
                         ELSE format('the %s of %s changed', rtrim(kind || ' ' || name), holder) END AS words
    FROM (SELECT *, root AS root_of FROM earlier WHERE purpose IN ('record', 'mapping', 'capture')) e
    FULL JOIN (SELECT holder, kind, name, purpose, mark FROM later WHERE purpose IN ('record', 'mapping', 'capture')) l USING (holder, kind, name, purpose)
    WHERE e.mark IS DISTINCT FROM l.mark AND EXISTS (SELECT FROM earlier) AND (kind <> 'column' OR e.mark IS NOT NULL) ORDER BY 1 LIMIT 5)
  UPDATE "switchbackfn_employees".reading r SET catalog_mark = "switchbackfn_employees".catalog_mark(read.objects, read.words), objects = read.objects, words = read.words, confirmed = _unchanged,
    last_change = coalesce((SELECT string_agg(words, '; ') FROM moved), r.last_change)
  FROM read;
  -- What needs nobody's word is agreed unasked, so that taking it back later is a change too. A rule that one
  -- layout has added for itself is not, and may go again.
  PERFORM "switchbackfn_employees".agree(json_agg(r) FILTER (WHERE NOT own_rule))
  FROM (SELECT holder, kind, name, unsettled, was IS NULL AND kind IN ('constraint', 'index', 'NOT NULL on') AND NOT with_holder
          AND NOT (holder = root AND (holder, kind, name) IN (SELECT holder, kind, name FROM "switchbackfn_employees".given_keys)) AS own_rule
        FROM "switchbackfn_employees".redefined) r HAVING NOT bool_or(unsettled);
  UPDATE "switchbackfn_employees".reading SET (fingerprint, settled) = (SELECT fingerprint, settled FROM "switchbackfn_employees".summed_up);
EXCEPTION WHEN lock_not_available THEN
  IF NOT _unchanged THEN
    RAISE;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.note_forms() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  WITH altered AS MATERIALIZED (TABLE "switchbackfn_employees".altered_forms),
  gone AS (DELETE FROM "switchback_employees".forms WHERE (kind, id) IN (SELECT kind, id FROM altered WHERE form IS NULL)),
  noted AS (
    INSERT INTO "switchback_employees".forms SELECT kind, id, form, ('"switchback_employees"' || '.forms')::regclass::oid FROM altered WHERE form IS NOT NULL ORDER BY 1, 2
    ON CONFLICT (kind, id) DO UPDATE SET form = excluded.form, home = excluded.home)
  INSERT INTO "switchback_employees".forms SELECT 'owed', 0, '{}' FROM altered WHERE changes_records LIMIT 1 ON CONFLICT DO NOTHING;
END $$;

CREATE FUNCTION switchbackfn_employees.note_record(_names text[], _types text[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  WITH now(kind, form) AS (VALUES ('field names', _names), ('field types', ARRAY(
    SELECT CASE WHEN id = 'varchar'::regtype THEN 'text'::regtype::oid WHEN id < 16384 THEN id END::text
    FROM unnest(_types) type, LATERAL (SELECT to_regtype(type)::oid) t(id)))),
  noted AS (INSERT INTO "switchback_employees".forms SELECT kind, 0, form FROM now ON CONFLICT (kind, id) DO UPDATE SET form = excluded.form)
  INSERT INTO "switchback_employees".forms SELECT 'owed', 0, '{}' FROM now JOIN "switchback_employees".forms was USING (kind) WHERE was.form <> now.form LIMIT 1 ON CONFLICT DO NOTHING;
END $$;

CREATE FUNCTION switchbackfn_employees.note_unconfirmed(_parts text[], _since xid) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
BEGIN
  -- A key that does not parse failed its write, and as a note would fail every read.
  PERFORM set_config('synchronous_commit', 'local', true), cardinality("switchbackfn_employees".keys_of(_parts));
  INSERT INTO "switchback_employees".unconfirmed (parts, since) SELECT _parts, _since WHERE current_setting('synchronous_standby_names') <> '';
END $$;

CREATE FUNCTION switchbackfn_employees.note_unfenced(_keys switchbackfn_employees.key[], _existing switchbackfn_employees.key[]) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
#variable_conflict use_column
BEGIN
  -- An admission clears the notes under this lock.
  PERFORM "switchback_employees".share_fence();
  INSERT INTO "switchback_employees".unfenced
  SELECT "switchbackfn_employees".parts_of(w.key), coalesce(v.epoch, 0), coalesce(v.counter, 0), w.existed, pg_postmaster_start_time()
  FROM (SELECT key, bool_or(existed) AS existed
        FROM (SELECT unnest(_keys) AS key, false AS existed UNION ALL SELECT unnest(_existing), true) both_lists GROUP BY key) w
  CROSS JOIN LATERAL (SELECT (w.key).*) k LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_employees".versions t WHERE t."k1" = k.k1 OFFSET 0) v ON true
  WHERE NOT EXISTS (SELECT FROM "switchback_employees".boot WHERE only_row AND admitted AND started_at OPERATOR(pg_catalog.=) pg_catalog.pg_postmaster_start_time() AND "switchback_employees".is_at_home(token)) ORDER BY w.key
  ON CONFLICT (parts) DO UPDATE SET run = excluded.run;
END $$;

CREATE FUNCTION switchbackfn_employees.record_direct_writer() RETURNS boolean
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
DECLARE
  _who text := "switchbackfn_employees".writer_name();
  _day date := now();
  _known boolean := false;
BEGIN
  -- Serializable writers that read the list would fail each other.
  IF current_setting('transaction_isolation') <> 'serializable' THEN
    _known := EXISTS (SELECT FROM "switchback_employees".direct_writers WHERE (who, day) = (_who, _day));
  END IF;
  IF NOT _known THEN
    IF NOT pg_try_advisory_xact_lock(1398227489, hashtext('employees' || _who)) THEN
      RETURN false;
    END IF;
    BEGIN
      INSERT INTO "switchback_employees".direct_writers VALUES (_who, _day) ON CONFLICT DO NOTHING;
    EXCEPTION WHEN serialization_failure THEN
      -- It is there, though this snapshot does not show it.
      NULL;
    END;
  END IF;
  RETURN set_config('switchback.recorded_490336133', "switchbackfn_employees".writer_today(), false) IS NOT NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.tell_port_of_index() RETURNS boolean
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  -- In a move no write waits for an index.
  IF to_regnamespace('"switchbackmv_employees"') IS NULL THEN
    PERFORM "switchbackfn_employees".tell_port(jsonb_set("switchbackix_employees".ticket()::jsonb, '{parts,0,of_index}', 'true')::json);
  END IF;
  RETURN set_config('switchback.told_of_index_490336133', 'on', true) IS NOT NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.writer_today() RETURNS text
    LANGUAGE sql STABLE
    RETURN concat(SESSION_USER, current_setting('application_name'::text), floor((date_part('epoch'::text, now()) / (86400)::double precision)));

CREATE FUNCTION switchbackfn_employees.note_writer() RETURNS boolean
    LANGUAGE sql
    RETURN CASE WHEN switchbackfn_employees.claims_port() THEN ((current_setting('switchback.told_of_index_490336133'::text, true) = 'on'::text) OR (to_regnamespace('"switchbackix_employees"'::text) IS NULL) OR switchbackfn_employees.tell_port_of_index()) ELSE ((current_setting('switchback.recorded_490336133'::text, true) = switchbackfn_employees.writer_today()) OR switchbackfn_employees.is_agent() OR switchbackfn_employees.record_direct_writer()) END;

CREATE FUNCTION switchbackfn_employees.notes_since(_earlier text) RETURNS tid[]
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE chain(place) AS (
      SELECT nullif(current_setting('switchback.last_note_490336133', true), '')::tid
      UNION ALL
      SELECT (SELECT previous FROM "switchbackfn_employees".notes WHERE ctid = place) FROM chain WHERE place::text <> concat(_earlier))
    SELECT place FROM chain WHERE place::text <> concat(_earlier));
END $$;

CREATE FUNCTION switchbackfn_employees.notice_overhaul() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM FROM "switchback_employees".state WHERE generation = 2 FOR NO KEY UPDATE SKIP LOCKED;
  IF FOUND THEN
    PERFORM "switchbackfn_employees".note_columns();
    -- The token's stem stays, which tells a search index that no write can have been lost.
    UPDATE "switchback_employees".boot SET token = split_part(token, '.', 1) || '.' || gen_random_uuid(), admitted = false
    WHERE admitted AND EXISTS (SELECT FROM "switchback_employees".overhauls);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.notice_restore() RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _left text;
BEGIN
  PERFORM FROM "switchback_employees".state FOR NO KEY UPDATE;
  DELETE FROM "switchback_employees".boot WHERE NOT "switchback_employees".is_at_home(token) RETURNING token INTO _left;
  IF NOT "switchback_employees".is_at_home('none') THEN
    PERFORM "switchbackfn_employees".make_home(coalesce(_left, ''));
  END IF;
  PERFORM "switchbackfn_employees".watch_for_loads();
  PERFORM "switchbackfn_employees".turn_gate(true);
END $$;

CREATE FUNCTION switchbackfn_employees.nulls_for_objects(_fields jsonb) RETURNS jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN (SELECT coalesce(jsonb_object_agg(key, NULL::text), '{}') FROM jsonb_each(_fields) WHERE jsonb_typeof(value) = 'object');
END $$;

CREATE FUNCTION switchbackfn_employees.old_is_ahead() RETURNS boolean
    LANGUAGE sql STABLE
    AS $$SELECT false$$;

CREATE FUNCTION switchbackfn_employees.old_layout_written(_keys switchbackfn_employees.key[], _may_postpone boolean DEFAULT false, _claim boolean DEFAULT true) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _some "switchbackfn_employees".key[];
  -- First, since nobody would repeat a writer's statement if a guard turned it away.
  _ignored text := "switchbackfn_employees".lock_tables();
BEGIN
  IF _claim THEN
    _ignored := "switchbackfn_employees".bump(_keys, 1);
  END IF;
  _ignored := "switchbackfn_employees".take_postponed(_keys);
  IF cardinality(_keys) = 1 THEN
    _ignored := "switchbackfn_employees".mirror_one(_keys[1], ("switchbackfn_employees".load_old(_keys))[1], _may_postpone);
  ELSIF cardinality(_keys) <= 500 THEN
    _ignored := "switchbackfn_employees".mirror_forward(_keys, "switchbackfn_employees".load_old(_keys), _may_postpone);
  ELSE
    FOR _some IN -- Departed keys come first: a record whose key changed must give up its unique values before it takes them again.
SELECT array_agg(key ORDER BY n)
FROM (SELECT ROW(k.*)::"switchbackfn_employees".key AS key,
             row_number() OVER (ORDER BY (SELECT true FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1) NULLS FIRST, k."k1") AS n
      FROM unnest(_keys) k) numbered
GROUP BY n / 500 ORDER BY n / 500 LOOP
      _ignored := "switchbackfn_employees".mirror_forward(_some, "switchbackfn_employees".load_old(_some), _may_postpone);
    END LOOP;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.one_key_of(_parts text[]) RETURNS switchbackfn_employees.key
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN ROW(_parts[1]::bigint)::"switchbackfn_employees".key;
END $$;

CREATE FUNCTION switchbackfn_employees.owes() RETURNS boolean
    LANGUAGE sql STABLE
    AS $$SELECT false$$;

CREATE FUNCTION switchbackfn_employees.own_style(_name text) RETURNS text
    LANGUAGE plpgsql IMMUTABLE
    SET "DateStyle" TO 'ISO'
    SET "IntervalStyle" TO 'postgres'
    SET bytea_output TO 'hex'
    AS $$
DECLARE
  _reset text := set_config(_name, NULL, true);
BEGIN
  RETURN set_config(_name, coalesce((-- What ALTER ROLE and ALTER DATABASE have set, the most particular first.
SELECT option_value FROM pg_db_role_setting, pg_options_to_table(setconfig)
WHERE lower(option_name) = lower(_name) AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
  AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
ORDER BY setrole DESC, setdatabase DESC LIMIT 1), _reset), true);
END $$;

CREATE FUNCTION switchbackfn_employees.parts_of(k switchbackfn_employees.key) RETURNS text[]
    LANGUAGE sql STABLE
    AS $$
  SELECT CASE WHEN k.k1 IS NOT NULL THEN ARRAY[k.k1::text] END
$$;

CREATE FUNCTION switchbackfn_employees.passes_statement_triggers(_table regclass) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER
    AS $$
BEGIN
  IF (pg_catalog.current_setting('switchback.storing', true) OPERATOR(pg_catalog.=) pg_catalog.pg_trigger_depth()::pg_catalog.text) IS TRUE AND "switchbackfn_employees".may_store(CURRENT_USER) THEN
    RETURN false;
  END IF;
  RETURN pg_catalog.current_query() IS NULL OR EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhrelid OPERATOR(pg_catalog.=) _table);
END $$;

CREATE FUNCTION switchbackfn_employees.pin_settings(_values text[]) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
  _shared boolean := pg_catalog.current_setting('switchback.own_session', true) IS DISTINCT FROM 'on';
BEGIN
  RETURN pg_catalog.concat(pg_catalog.set_config('search_path', _values[1], _shared), pg_catalog.set_config('timezone', _values[2], _shared), pg_catalog.set_config('datestyle', _values[3], _shared), pg_catalog.set_config('intervalstyle', _values[4], _shared), pg_catalog.set_config('extra_float_digits', _values[5], _shared), pg_catalog.set_config('bytea_output', _values[6], _shared), pg_catalog.set_config('work_mem', _values[7], _shared), pg_catalog.set_config('enable_seqscan', _values[8], _shared), pg_catalog.set_config('enable_bitmapscan', _values[9], _shared), pg_catalog.set_config('jit', _values[10], _shared), pg_catalog.set_config('max_parallel_workers_per_gather', _values[11], _shared), pg_catalog.set_config('plan_cache_mode', _values[12], _shared), pg_catalog.set_config('standard_conforming_strings', _values[13], _shared), pg_catalog.set_config('array_nulls', _values[14], _shared), pg_catalog.set_config('transform_null_equals', _values[15], _shared), pg_catalog.set_config('quote_all_identifiers', _values[16], _shared), pg_catalog.set_config('xmloption', _values[17], _shared), pg_catalog.set_config('lock_timeout', _values[18], _shared));
END $$;

CREATE FUNCTION switchbackfn_employees.pinned_settings() RETURNS text[]
    LANGUAGE plpgsql IMMUTABLE
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    SET lock_timeout TO '2s'
    AS $$
BEGIN
  RETURN ARRAY[pg_catalog.current_setting('search_path'), pg_catalog.current_setting('timezone'), pg_catalog.current_setting('datestyle'), pg_catalog.current_setting('intervalstyle'), pg_catalog.current_setting('extra_float_digits'), pg_catalog.current_setting('bytea_output'), pg_catalog.current_setting('work_mem'), pg_catalog.current_setting('enable_seqscan'), pg_catalog.current_setting('enable_bitmapscan'), pg_catalog.current_setting('jit'), pg_catalog.current_setting('max_parallel_workers_per_gather'), pg_catalog.current_setting('plan_cache_mode'), pg_catalog.current_setting('standard_conforming_strings'), pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'), pg_catalog.current_setting('quote_all_identifiers'), pg_catalog.current_setting('xmloption'), pg_catalog.current_setting('lock_timeout')];
END $$;

CREATE FUNCTION switchbackfn_employees.populate(_base anyelement, _fields jsonb) RETURNS anyelement
    LANGUAGE sql
    AS $$
  SELECT CASE WHEN "switchback_employees".zone() IS NULL OR NOT "switchbackfn_employees".hides_domain() THEN jsonb_populate_record(_base, _fields)
              ELSE "switchbackfn_employees".populate_as_the_user(_base, _fields) END
$$;

CREATE FUNCTION switchbackfn_employees.populate_as_the_user(_base anyelement, _fields jsonb) RETURNS anyelement
    LANGUAGE plpgsql
    AS $$
BEGIN
  _fields := "switchbackfn_employees".with_offsets(_fields, pg_typeof(_base));
  PERFORM set_config('TimeZone', "switchback_employees".zone(), true);
  RETURN "switchbackfn_employees".back_in_utc(jsonb_populate_record(_base, _fields));
END $$;

CREATE FUNCTION switchbackfn_employees.postpone(_keys switchbackfn_employees.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  SET CONSTRAINTS "switchbackfn_employees".mirror_at_commit DEFERRED;
  INSERT INTO "switchbackfn_employees".postponed SELECT * FROM unnest(_keys) ON CONFLICT DO NOTHING;
END $$;

CREATE FUNCTION switchbackfn_employees.printed(_id oid, _holder text) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN coalesce("switchbackfn_employees".printed_unless_locked(_id), (
    SELECT CASE relkind WHEN 'i' THEN left(k.definition, -1) ELSE regexp_replace(k.definition, '^(WITH [(][^)]*[)] )?AS', '') END
    FROM pg_class c JOIN "switchbackfn_employees".known k ON k.holder = _holder COLLATE "default"
      AND CASE relkind WHEN 'i' THEN (k.kind, k.name) = ('view''s index', relname::text COLLATE "default") ELSE k.kind IN ('view', 'materialized view') AND k.definition IS NOT NULL END
    WHERE c.oid = _id AND age(k.xmin) <= age(coalesce((SELECT xmin FROM pg_rewrite WHERE ev_class = _id AND rulename = '_RETURN'),
                                                       (SELECT xmin FROM pg_index WHERE indexrelid = _id)))
    LIMIT 1), "switchbackfn_employees".printed_now(_id));
END $$;

CREATE FUNCTION switchbackfn_employees.printed_now(_id oid) RETURNS text
    LANGUAGE sql STABLE
    AS $$
  SELECT CASE relkind WHEN 'i' THEN pg_get_indexdef(oid) ELSE pg_get_viewdef(oid) END FROM pg_class WHERE oid = _id
$$;

CREATE FUNCTION switchbackfn_employees.printed_unless_locked(_id oid) RETURNS text
    LANGUAGE plpgsql STABLE
    SET lock_timeout TO '1ms'
    AS $$
BEGIN
  RETURN "switchbackfn_employees".printed_now(_id);
EXCEPTION WHEN lock_not_available THEN
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.queue_head() RETURNS bigint
    LANGUAGE plpgsql
    SET enable_seqscan TO 'off'
    AS $$
DECLARE
  _place tid;
  _command cid;
BEGIN
  -- The user's code may have set all constraints immediate.
  SET CONSTRAINTS "switchbackfn_employees".switchback_head DEFERRED;
  INSERT INTO "switchbackfn_employees".heads DEFAULT VALUES RETURNING ctid, cmin INTO _place, _command;
  DELETE FROM "switchbackfn_employees".heads WHERE ctid = _place;
  RETURN _command::text::bigint;
END $$;

CREATE FUNCTION switchbackfn_employees.raise_fences(_epochs bigint[], _authorities bigint[], _boot text, _close boolean) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _old bigint := (SELECT layout FROM "switchback_employees".state);
  _new bigint := (SELECT layout FROM "switchback_employees".mirror);
  -- Asked once before the lock, so that writers do not wait while it is planned. A null would not spare the call, and a step that
  -- ends the mirror has the tables locked already.
  _fit boolean := coalesce(_new = ANY (_authorities), false) AND "switchbackfn_employees".verdict_stands();
BEGIN
  PERFORM "switchback_employees".lock_fence();
  _fit := _fit AND "switchbackfn_employees".verdict_stands() AND "switchbackfn_employees".table_with_keyless_rows() IS NULL;
  UPDATE "switchback_employees".fences
  SET epoch = _epochs[slice + 1],
      authority = CASE WHEN _authorities[slice + 1] = _new AND (_fit OR authority = _new) THEN _new ELSE _old END
  WHERE epoch < _epochs[slice + 1];
  IF FOUND THEN
    -- This touches every row, which enter() relies on.
    UPDATE "switchback_employees".fences
    SET open = (SELECT _new IS NOT NULL AND (bool_and(authority = _new) OR bool_or(open) AND NOT (_close AND bool_and(authority = _old)))
                FROM "switchback_employees".fences);
  END IF;
  UPDATE "switchback_employees".boot SET admitted = true
  WHERE token = _boot AND started_at = pg_postmaster_start_time() AND NOT admitted;
  IF FOUND THEN
    -- A note with no run is only an upgrade's suspicion, and an upgrade must leave the versions that clients hold.
    PERFORM "switchbackfn_employees".restamp(array_agg(part ORDER BY place, nth))
    FROM (SELECT parts, row_number() OVER () AS place FROM "switchback_employees".unfenced WHERE run IS NOT NULL) noted, unnest(parts) WITH ORDINALITY p(part, nth)
    GROUP BY place / 2000;
    DELETE FROM "switchback_employees".unfenced;
    PERFORM "switchbackfn_employees".raise_least_epoch((SELECT min(epoch) FROM "switchback_employees".fences));
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.raise_least_epoch(_epoch bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  DELETE FROM "switchback_employees".overhauls;
  IF FOUND THEN
    UPDATE "switchback_employees".least_epoch SET epoch = greatest(epoch, _epoch);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.reach(_tables oid[]) RETURNS TABLE(class oid, id oid, purpose text, via oid, word name)
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN RETURN QUERY
  WITH RECURSIVE reached(class, id, purpose, via, word, body) AS (
    SELECT 0::oid, 0::oid, purpose, 0::oid, NULL::name, body COLLATE "C" FROM (
      VALUES ('record', ''), ('mapping', 'SELECT e.id, e.name,
       to_jsonb(ARRAY(SELECT p FROM (SELECT period, gross FROM pay_periods WHERE employee_id = e.id) p
                      ORDER BY period)) AS pay_history
FROM employees e
;SELECT r.id AS employee_id, p.* FROM record r, jsonb_to_recordset(r.pay_history) p(period text, gross numeric)
;'), ('definition', '''[]''::jsonb')
      UNION ALL
      SELECT substring(p.proname FROM 'documents_(\d+)'), 'to_json(' || -- An index's query, from where feed.sql has put it in the function p.
substring(p.prosrc FROM '\(_d\.\*\)::text FROM \((.*)\) _d\)')
FROM pg_depend d JOIN pg_proc p ON (p.tableoid, p.oid) = (d.classid, d.objid)
WHERE (d.refclassid, d.refobjid) = ('pg_namespace'::regclass, to_regnamespace('"switchbackix_employees"')) AND p.proname ~ 'documents_\d+') given(purpose, body)
    UNION ALL
    SELECT d.refclassid, d.refobjid, CASE WHEN d.classid = 'pg_class'::regclass AND d.objsubid > 0 THEN 'record' ELSE 'definition' END, 0, NULL, NULL
    FROM (SELECT 'pg_class'::regclass::oid, unnest(_tables)
          UNION
          SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = ANY (_tables) AND deptype IN ('a', 'i')
            AND NOT EXISTS (SELECT FROM pg_constraint k WHERE (k.tableoid, k.oid, k.contype) = (classid, objid, 'f'))
            AND NOT EXISTS (SELECT FROM pg_trigger g JOIN pg_proc p ON p.oid = g.tgfoid
                            WHERE (g.tableoid, g.oid) = (classid, objid) AND p.pronamespace::regnamespace::text ~ '^"?switchback[a-z]*_')
            AND classid = ANY ('{pg_class,pg_constraint,pg_attrdef,pg_trigger,pg_policy,pg_statistic_ext}'::regclass[])) own(class, id),
         LATERAL (SELECT classid, objsubid, refclassid, refobjid FROM pg_depend WHERE (classid, objid) = (own.class, own.id) AND deptype = 'n' AND refobjid >= 16384
                  UNION ALL
                  SELECT own.class, 0, own.class, own.id FROM pg_sequence WHERE seqrelid = own.id AND own.class = 'pg_class'::regclass) d
    UNION
    SELECT next.class, next.id, coalesce(next.purpose, r.purpose), CASE WHEN r.class = 'pg_proc'::regclass THEN r.id ELSE 0 END, next.word, NULL
    FROM reached r
    LEFT JOIN LATERAL (SELECT refclassid, refobjid FROM pg_depend WHERE (classid, objid, deptype) = (r.class, r.id, 'e') OFFSET 0) extension ON true,
    LATERAL (
      SELECT extension.refclassid, extension.refobjid, NULL::text, NULL::name WHERE extension.refobjid IS NOT NULL
      UNION ALL
      SELECT refclassid, refobjid, NULL, NULL FROM pg_depend
      WHERE (classid, objid) = (r.class, r.id) AND extension.refobjid IS NULL AND r.class <> 'pg_class'::regclass AND refobjid >= 16384
        AND (deptype = 'n' OR deptype = 'i' AND refclassid = 'pg_type'::regclass)
      UNION ALL
      SELECT d.refclassid, d.refobjid, piece.purpose, NULL
      FROM (SELECT 'pg_class'::regclass::oid, typrelid, NULL FROM pg_type WHERE oid = r.id AND typrelid <> 0
            UNION ALL SELECT tableoid, oid, 'definition' FROM pg_constraint WHERE contypid = r.id) piece(class, id, purpose)
      JOIN pg_depend d ON (d.classid, d.objid) = (piece.class, piece.id) AND d.deptype = 'n' AND d.refobjid >= 16384
      WHERE r.class = 'pg_type'::regclass AND extension.refobjid IS NULL
      UNION ALL
      SELECT named.class, named.id, NULL, named.word
      FROM (SELECT r.body, NULL::oid, false WHERE r.body IS NOT NULL
            UNION ALL
            SELECT p.prosrc, p.pronamespace, array_to_string(p.proconfig, ' ') ~ 'search_path=' FROM pg_proc p JOIN pg_language l ON l.oid = p.prolang
            WHERE (p.tableoid, p.oid) = (r.class, r.id) AND l.lanname IN ('sql', 'plpgsql') AND extension.refobjid IS NULL) source(body, home, own_path),
           "switchbackfn_employees".words(source.body) w,
      LATERAL (
        SELECT 0::oid, 0::oid, NULL::oid, w.word WHERE w.sort IN ('function', 'table')
        UNION ALL SELECT tableoid, oid, pronamespace, NULL FROM pg_proc WHERE proname = w.word AND w.sort = 'function' AND oid >= 16384
        UNION ALL SELECT tableoid, oid, typnamespace, NULL FROM pg_type t WHERE typname = w.word AND w.sort IN ('type', 'function') AND oid >= 16384
                    AND NOT EXISTS (SELECT FROM pg_class WHERE oid = t.typrelid AND relkind <> 'c')
        UNION ALL SELECT tableoid, oid, collnamespace, NULL FROM pg_collation WHERE collname = w.word AND w.sort = 'type' AND oid >= 16384
        UNION ALL SELECT tableoid, oid, oprnamespace, NULL FROM pg_operator WHERE oid >= 16384 AND w.sort = 'operator' AND strpos(w.word, oprname) > 0
        -- What a mapping reads outside any function is known exactly, and is looked at when it is planned.
        UNION ALL SELECT tableoid, oid, relnamespace, NULL FROM pg_class
                  WHERE relname = w.word AND w.sort = 'table' AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND r.body IS NULL
        UNION ALL SELECT c.tableoid, c.oid, NULL, NULL FROM pg_cast c JOIN pg_type target ON target.oid = c.casttarget JOIN pg_type origin ON origin.oid = c.castsource
                  WHERE c.oid >= 16384 AND c.castfunc >= 16384 AND w.sort IN ('type', 'function')
                    AND (w.word IN (target.typname, replace(target.typname, 'int4', 'int'), split_part(format_type(target.oid, NULL), ' ', 1))
                         OR c.castcontext = 'i' OR target.typname = 'json' AND w.word ~ 'json')
                    AND (c.castsource < 16384 AND c.castcontext <> 'i' OR strpos(lower(source.body), lower(origin.typname)) > 0
                         OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = ANY (_tables) AND atttypid = c.castsource))) named(class, id, schema, word)
      WHERE named.schema IS NULL OR (
        SELECT nspname !~ '^switchback[a-z]*_' AND coalesce(nspname = w.schema, source.own_path OR oid = source.home OR nspname = ANY (ARRAY['pg_catalog', 'public']::text[]))
        FROM pg_namespace WHERE oid = named.schema)) next(class, id, purpose, word))
  SELECT class, id, purpose, via, word FROM reached WHERE body IS NULL AND (class <> 0 OR word IS NOT NULL);
END $$;

CREATE FUNCTION switchbackfn_employees.read(_parts text[], _epochs bigint[]) RETURNS SETOF switchbackfn_employees.result
    LANGUAGE plpgsql STABLE
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _keys "switchbackfn_employees".key[] := "switchbackfn_employees".keys_of(_parts);
  _ignored text := "switchback_employees".share_structure();
  _fences bigint[] := "switchbackfn_employees".epochs();
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', 'public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" WHERE false) locked LIMIT 0;
  IF current_setting('synchronous_standby_names') <> '' THEN
    _ignored := "switchbackfn_employees".require_confirmed(ARRAY(SELECT DISTINCT unnest(_keys)));
  END IF;
  RETURN QUERY
    SELECT unnest(numbers)::integer, CASE WHEN stale THEN 'STALE' WHEN record IS NULL THEN 'NOT_FOUND' ELSE 'FOUND' END,
           epoch, coalesce(counter, 0), record, NULL::text[]
    FROM (SELECT k.numbers, k.asked IS DISTINCT FROM _fences[(k.k1 / 1 & 15)::integer + 1] AS stale, -- The epoch of the version v, as clients see it. The scan is planned away. What stays is that the plan depends on the tables.
greatest(coalesce(nullif(v.epoch, 0), 0), CASE WHEN true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)") THEN "switchbackfn_employees".least_epoch() END) AS epoch, v.counter, to_json(CASE WHEN (SELECT authority FROM "switchback_employees".fences WHERE slice = (k.k1 / 1 & 15)::integer) = 2 AND NOT "switchbackfn_employees".owes() AND NOT (SELECT "switchbackfn_employees".old_is_ahead()) THEN (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (new)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees', 'public.pay_periods']::text[])
) q WHERE q."id" = k.k1) ELSE (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1) END)::text AS record
          -- Each record once, as in tick.sql.
          FROM (SELECT k1, asked, array_agg(n) AS numbers
                FROM unnest(_keys, _epochs) WITH ORDINALITY k(k1, asked, n) GROUP BY k1, asked) k
          LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_employees".versions t WHERE t."k1" = k.k1 OFFSET 0) v ON true
          OFFSET 0) found;

END $$;

CREATE FUNCTION switchbackfn_employees.read_both(k switchbackfn_employees.key, OUT differs boolean, OUT in_old interval, OUT in_new interval) RETURNS record
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _began timestamptz;
  _old "switchbackfn_employees".record[];
  _new "switchbackfn_employees".record[];
BEGIN
  IF EXISTS (SELECT FROM "switchback_employees".misfits t WHERE t."k1" = k.k1) THEN
    RETURN;
  END IF;
  _began := clock_timestamp();
  _old := "switchbackfn_employees".load_old(ARRAY[k]);
  in_old := clock_timestamp() - _began;
  BEGIN
    _began := clock_timestamp();
    _new := "switchbackfn_employees".load_new(ARRAY[k]);
    in_new := clock_timestamp() - _began;
    differs := NOT "switchbackfn_employees".same(_old[1], _new[1]);
  EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error THEN
    in_new := clock_timestamp() - _began;
    differs := true;
  END;
  IF false THEN
    SELECT in_new, in_old INTO in_old, in_new;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.read_facts(OUT facts switchbackfn_employees.fact[], OUT objects oid[], OUT words name[]) RETURNS record
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET standard_conforming_strings TO 'on'
    SET quote_all_identifiers TO 'off'
    SET plan_cache_mode TO 'force_generic_plan'
    SET enable_seqscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    AS $_$
#variable_conflict use_column
DECLARE
  _top oid[] := ARRAY(SELECT to_regclass(name) FROM unnest(ARRAY['public.employees', 'public.pay_periods']::text[]) name WHERE to_regclass(name) IS NOT NULL);
  _tables oid[] := ARRAY(WITH RECURSIVE tree(id) AS (
    SELECT unnest(_top) UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id JOIN pg_class c ON c.oid = inhrelid AND c.relispartition) TABLE tree);
  _standing oid[] := ARRAY(SELECT id FROM (SELECT 0::oid AS class, 0::oid AS id, '' AS version WHERE false) s);
  _views oid[] := ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (_standing) AND relkind IN ('v', 'm'));
BEGIN
  WITH reached AS MATERIALIZED (SELECT * FROM "switchbackfn_employees".reach(_tables) WHERE class <> 'pg_class'::regclass OR id <> ALL (_tables) OR purpose NOT IN ('definition', 'record')),
  t AS MATERIALIZED (
    SELECT c.*, c.oid::regclass::text AS holder, coalesce(pg_partition_root(c.oid), c.oid)::regclass::text AS root FROM pg_class c WHERE c.oid = ANY (_tables)),
  own_column AS MATERIALIZED (
    SELECT a.*, t.holder, t.root, t.relispartition, (SELECT typstorage FROM pg_type WHERE oid = atttypid),
           format('ALTER TABLE %s ALTER %I ', t.holder, attname) AS altering
    FROM t JOIN pg_attribute a ON a.attrelid = t.oid AND attnum > 0 AND NOT attisdropped WHERE t.oid = ANY (_top)),
  -- What stands alone. 'version' moves with any change that could make it give other values.
  used AS MATERIALIZED (
    SELECT u.class, u.id, o.type AS kind, o.identity AS holder, x.* FROM (SELECT DISTINCT class, id FROM reached WHERE class <> 0 AND id <> ALL (_tables)
      UNION SELECT class, id FROM (SELECT 0::oid AS class, 0::oid AS id, '' AS version WHERE false) s) u,
    pg_identify_object(u.class, u.id, 0) o,
    LATERAL (SELECT * FROM (-- Of the object (u.class, u.id), which stands alone: its keyword, owner, rights, definition, statement and version.
SELECT 'ROUTINE', p.proowner, coalesce(p.proacl, acldefault('f', p.proowner)), whole.text, whole.text || ';', p.xmin::text
FROM pg_proc p, LATERAL (SELECT CASE WHEN p.prokind <> 'a' THEN pg_get_functiondef(p.oid) END) whole(text) WHERE (p.tableoid, p.oid) = (u.class, u.id)
UNION ALL
-- Values are renamed if there are as many as before, and otherwise added.
SELECT 'TYPE', y.typowner, coalesce(y.typacl, acldefault('T', y.typowner)), e.labels::text, format('DO %L;', format($do$
  DECLARE
    _type text := %L;
    _wanted text[] := %L;
    _held text[] := ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = to_regtype(_type) ORDER BY enumsortorder);
  BEGIN
    IF to_regtype(_type) IS NULL THEN
      EXECUTE format('CREATE TYPE %%s AS ENUM (%%s)', _type, (SELECT string_agg(quote_literal(label), ', ') FROM unnest(_wanted) label));
      RETURN;
    ELSIF cardinality(_held) <> cardinality(_wanted) AND NOT _held <@ _wanted THEN
      RAISE 'its values were both added and renamed, or one is gone';
    END IF;
    FOR _n IN REVERSE cardinality(_wanted) .. 1 LOOP
      IF cardinality(_held) = cardinality(_wanted) AND _held[_n] <> _wanted[_n] THEN
        EXECUTE format('ALTER TYPE %%s RENAME VALUE %%L TO %%L', _type, _held[_n], _wanted[_n]);
      ELSIF _wanted[_n] <> ALL (_held) THEN
        EXECUTE format('ALTER TYPE %%s ADD VALUE %%L%%s', _type, _wanted[_n], ' BEFORE ' || quote_literal(_wanted[_n + 1]));
      END IF;
    END LOOP;
  END $do$, o.identity, e.labels)), e.version
FROM pg_type y, LATERAL (SELECT coalesce(array_agg(enumlabel::text ORDER BY enumsortorder), '{}') AS labels, concat(string_agg(xmin::text, ' ' ORDER BY oid)) AS version
                         FROM pg_enum WHERE enumtypid = y.oid) e
WHERE (y.tableoid, y.oid) = (u.class, u.id) AND y.typtype = 'e'
UNION ALL
SELECT 'TYPE', y.typowner, coalesce(y.typacl, acldefault('T', y.typowner)), shape.text,
       CASE y.typtype WHEN 'd' THEN format('DO %L;', format('BEGIN IF to_regtype(%L) IS NULL THEN CREATE DOMAIN %s AS %s; END IF; END', o.identity, o.identity, shape.text)) END,
       -- An attribute that is dropped and added again reads the same, and has lost its values.
       concat(shape.text, (SELECT array_agg(attnum ORDER BY attnum) FROM pg_attribute WHERE attrelid = y.typrelid AND attnum > 0))
FROM pg_type y, LATERAL (SELECT CASE y.typtype
  WHEN 'd' THEN concat(format_type(y.typbasetype, y.typtypmod), ' COLLATE ' || nullif(nullif(y.typcollation, 0), 100)::regcollation)
  WHEN 'c' THEN (SELECT concat(string_agg(format('%I %s', attname, format_type(atttypid, atttypmod)), ', ' ORDER BY attnum))
                 FROM pg_attribute WHERE attrelid = y.typrelid AND attnum > 0 AND NOT attisdropped)
  ELSE 'range' END) shape(text)
WHERE (y.tableoid, y.oid) = (u.class, u.id) AND y.typtype IN ('d', 'c', 'r') AND NOT EXISTS (SELECT FROM pg_class WHERE oid = y.typrelid AND relkind <> 'c')
UNION ALL
-- A move sets the bounds itself.
SELECT 'SEQUENCE', c.relowner, c.relacl, format('AS %s INCREMENT %s CYCLE %s', s.seqtypid::regtype, s.seqincrement, s.seqcycle), NULL, NULL
FROM pg_class c JOIN pg_sequence s ON s.seqrelid = c.oid WHERE (c.tableoid, c.oid) = (u.class, u.id)
UNION ALL
SELECT NULL, NULL, NULL, 'is there', NULL, NULL FROM pg_class c WHERE (c.tableoid, c.oid) = (u.class, u.id) AND c.relkind <> 'S'
UNION ALL
SELECT 'SCHEMA', n.nspowner, n.nspacl, 'is there',
       format('DO %L;', format('BEGIN IF to_regnamespace(%L) IS NULL THEN CREATE SCHEMA %1$s; END IF; END', o.identity)), NULL
FROM pg_namespace n WHERE (n.tableoid, n.oid) = (u.class, u.id)
UNION ALL
SELECT 'COLLATION', c.collowner, NULL, 'is there', NULL, concat_ws(' ', c.oid, pg_collation_actual_version(c.oid)) FROM pg_collation c WHERE (c.tableoid, c.oid) = (u.class, u.id)
UNION ALL
SELECT NULL, NULL, NULL, NULL, NULL, extversion FROM pg_extension e WHERE (e.tableoid, e.oid) = (u.class, u.id)
UNION ALL
SELECT NULL, NULL, NULL, NULL, NULL, u.id::text WHERE u.class IN ('pg_operator'::regclass, 'pg_cast'::regclass)) y WHERE u.id <> ALL (_views)
             UNION ALL -- As the objects of fact_kinds.sql.
SELECT 'TABLE', c.relowner, c.relacl, v.definition,
       CASE c.relkind WHEN 'v' THEN format('DO %L; CREATE OR REPLACE VIEW %s %s', renaming, o.identity, v.definition) END, NULL
FROM pg_class c, concat('WITH (' || array_to_string(c.reloptions, ', ') || ') ', 'AS', "switchbackfn_employees".printed(c.oid, o.identity)) v(definition),
  format($do$ BEGIN
    EXECUTE (SELECT concat(string_agg(format('ALTER VIEW %%s RENAME %%I TO %%I;', attrelid::regclass, attname, wanted), '' ORDER BY attnum))
             FROM pg_attribute JOIN unnest(%L::name[]) WITH ORDINALITY wanted ON ordinality = attnum
             WHERE attrelid = to_regclass(%L) AND attname <> wanted);
  END $do$, ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum), o.identity) renaming
WHERE (c.tableoid, c.oid) = (u.class, u.id) AND c.oid = ANY (_views)) x(keyword, owner, acl, definition, make, version)
    WHERE coalesce(o.schema, o.identity) !~ '^"?switchback[a-z]*_'
      AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (u.class, u.id, 'e'))),
  owned(class, id, holder, root, keyword, owner, acl) AS (
    SELECT 'pg_class'::regclass::oid, oid, holder, root, 'TABLE', relowner, relacl FROM t
    UNION ALL SELECT class, id, holder, NULL, keyword, owner, acl FROM used WHERE keyword IS NOT NULL),
  attached(class, id, holder, root, kind, name, definition, make, unmake) AS MATERIALIZED (-- Not what a partition has from its table, nor the check by which an amendment proves a NOT NULL.
SELECT k.tableoid, k.oid, t.holder, t.root, 'constraint', k.conname::text, pg_get_constraintdef(k.oid), NULL::text,
       format('ALTER TABLE %s DROP CONSTRAINT IF EXISTS %I;', t.holder, k.conname)
FROM t JOIN pg_constraint k ON k.conrelid = t.oid AND k.contype IN ('c', 'f', 'p', 'u', 'x') AND k.conparentid = 0 AND k.coninhcount = 0 AND k.conname <> 'proves_not_null'
UNION ALL
SELECT c.tableoid, c.oid, t.holder, t.root, 'index', c.relname, CASE WHEN i.indisunique THEN 'UNIQUE' ELSE '' END
       -- Its storage options are facts of their own, because a change of one needs no rebuild.
       || regexp_replace(substring(pg_get_indexdef(c.oid) FROM ' USING .*'), ' WITH \(\w+=[^()]*\)', ''), NULL,
       format('DROP INDEX IF EXISTS %s;', c.oid::regclass)
FROM t JOIN pg_index i ON i.indrelid = t.oid AND i.indisvalid JOIN pg_class c ON c.oid = i.indexrelid AND NOT c.relispartition
  AND c.relname !~ '^switchback_rows_'
WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = t.oid AND conindid = c.oid AND contype <> 'f')
UNION ALL
SELECT g.tableoid, g.oid, t.holder, t.root, part.*
FROM t JOIN pg_trigger g ON g.tgrelid = t.oid AND NOT g.tgisinternal AND g.tgparentid = 0
JOIN pg_proc p ON p.oid = g.tgfoid AND p.pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_',
LATERAL (SELECT regexp_replace(pg_get_triggerdef(g.oid), E'\\(\\(current_setting\\(''switchback.landing_490336133''.*? IS NOT TRUE\\)\\)', '(current_setting(''switchback.landing''::text, true) IS DISTINCT FROM ''on''::text)'), format('DROP TRIGGER IF EXISTS %I ON %s;', g.tgname, t.holder)) held(text, dropping),
LATERAL (SELECT replace(replace(held.text, ' WHEN (' || '(current_setting(''switchback.landing''::text, true) IS DISTINCT FROM ''on''::text)' || ')', ''), '(current_setting(''switchback.landing''::text, true) IS DISTINCT FROM ''on''::text)' || ' AND ', '') || ';',
                E'\nALTER TABLE ' || t.holder || CASE g.tgenabled WHEN 'D' THEN ' DISABLE' WHEN 'A' THEN ' ENABLE ALWAYS' WHEN 'R' THEN ' ENABLE REPLICA' END
                  || format(' TRIGGER %I;', g.tgname)) own(text, state),
LATERAL (SELECT 'trigger', g.tgname::text,
                -- The guard leaves parentheses of its own.
                translate(concat(own.text, own.state), '()', ''),
                concat(CASE WHEN g.tgconstraint <> 0 THEN held.dropping || own.text ELSE 'CREATE OR REPLACE' || substr(own.text, 7) END, own.state), held.dropping
         UNION ALL
         SELECT 'guard on', g.tgname, '', NULL, NULL WHERE strpos(held.text, '(current_setting(''switchback.landing''::text, true) IS DISTINCT FROM ''on''::text)') > 0) part
UNION ALL
SELECT p.tableoid, p.oid, t.holder, t.root, 'policy', p.polname, own.text, own.dropping || own.text, own.dropping
FROM t JOIN pg_policy p ON p.polrelid = t.oid, LATERAL (SELECT concat(
  format('CREATE POLICY %I ON %s AS %s FOR %s TO %s', p.polname, t.holder, CASE WHEN p.polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END,
         CASE p.polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' ELSE 'ALL' END,
         coalesce((SELECT string_agg(quote_ident(rolname), ', ' ORDER BY rolname) FROM pg_roles WHERE oid = ANY (p.polroles)), 'PUBLIC')),
  ' USING (' || pg_get_expr(p.polqual, t.oid) || ')', ' WITH CHECK (' || pg_get_expr(p.polwithcheck, t.oid) || ')', ';'),
  format('DROP POLICY IF EXISTS %I ON %s;', p.polname, t.holder)) own(text, dropping)
UNION ALL
SELECT s.tableoid, s.oid, t.holder, t.root, 'statistics object', s.stxname, own.text, own.dropping || own.text, own.dropping
FROM t JOIN pg_statistic_ext s ON s.stxrelid = t.oid, format('%s.%I', s.stxnamespace::regnamespace, s.stxname) label,
LATERAL (SELECT concat(pg_get_statisticsobjdef(s.oid), ';', 'ALTER STATISTICS ' || label || ' SET STATISTICS ' || nullif(s.stxstattarget, -1) || ';'),
                format('DROP STATISTICS IF EXISTS %s;', label)) own(text, dropping)
UNION ALL
SELECT r.tableoid, r.oid, t.holder, t.root, 'rule', r.rulename, pg_get_ruledef(r.oid), NULL, NULL FROM t JOIN pg_rewrite r ON r.ev_class = t.oid
UNION ALL
SELECT k.tableoid, k.oid, u.holder, NULL, 'check', k.conname, pg_get_constraintdef(k.oid),
       format('ALTER DOMAIN %s DROP CONSTRAINT IF EXISTS %I; ALTER DOMAIN %1$s ADD CONSTRAINT %2$I %3$s;', u.holder, k.conname, pg_get_constraintdef(k.oid)),
       format('ALTER DOMAIN %s DROP CONSTRAINT IF EXISTS %I;', u.holder, k.conname)
FROM used u JOIN pg_constraint k ON u.class = 'pg_type'::regclass AND k.contypid = u.id AND k.contype = 'c'),
  found(holder, kind, name, definition, make, unmake, mark, purpose, root, place) AS (
    SELECT holder, 'column', attname::text, format_type(atttypid, atttypmod), NULL::text, NULL::text,
           concat_ws(' ', attnum, atttypid, atttypmod, attcollation, attgenerated), 'record', root, (row_number() OVER (PARTITION BY attrelid ORDER BY attnum))::integer
    FROM own_column
    UNION ALL SELECT holder, kind, name, definition, make, unmake, NULL, NULL, root, NULL FROM attached
    UNION ALL SELECT holder, kind, name, definition, make, unmake, NULL, NULL, root, NULL FROM (SELECT holder, root, 'default of', attname::text, expression, altering || 'SET DEFAULT ' || expression || ';', altering || 'DROP DEFAULT;'
FROM own_column JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum), pg_get_expr(adbin, adrelid) expression WHERE attgenerated = ''
UNION ALL
-- What a partition does not have from its table. That goes, too, when the table is given the same.
SELECT t.holder, t.root, own.kind, a.attname, own.change, own_altering || own.change || ';', format('DO %L;', own.undoing)
FROM t JOIN pg_attribute a ON a.attrelid = t.oid AND a.attnum > 0 AND a.attgenerated = ''
  JOIN own_column r ON (r.holder, r.attname) = (t.root, a.attname) AND (a.atthasdef OR r.atthasdef OR a.attnotnull > r.attnotnull),
  LATERAL (SELECT format('ALTER TABLE IF EXISTS ONLY %s ALTER %I ', t.holder, a.attname)) s(own_altering),
  LATERAL (SELECT (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE (adrelid, adnum) = (a.attrelid, a.attnum)),
                  (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE (adrelid, adnum) = (r.attrelid, r.attnum)) OFFSET 0) d(own, common),
  LATERAL (
    SELECT 'partition''s default of', coalesce('SET DEFAULT ' || d.own, 'DROP DEFAULT'), format($do$ BEGIN
        EXECUTE %L || coalesce((SELECT 'SET DEFAULT ' || pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_attribute
                                ON (attrelid, attnum) = (adrelid, adnum) WHERE (attrelid, attname) = (%L::regclass, %L)), 'DROP DEFAULT');
      END $do$, own_altering, t.root, a.attname)
    WHERE d.own IS DISTINCT FROM common
    UNION ALL
    SELECT 'partition''s NOT NULL on', 'SET NOT NULL',
           format('BEGIN %sDROP NOT NULL; EXCEPTION WHEN invalid_table_definition THEN NULL; END', own_altering)
    WHERE a.attnotnull > r.attnotnull) own(kind, change, undoing)
WHERE t.oid <> ALL (_top)
UNION ALL
SELECT holder, root, 'expression of', attname, pg_get_expr(adbin, adrelid), NULL, NULL
FROM own_column JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attgenerated <> ''
UNION ALL
SELECT holder, root, 'NOT NULL on', attname, '', NULL, altering || 'DROP NOT NULL;' FROM own_column WHERE attnotnull
UNION ALL
SELECT holder, root, 'identity of', attname, how, altering || 'SET GENERATED ' || how || ';', altering || 'DROP IDENTITY IF EXISTS;'
FROM own_column, LATERAL (SELECT CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END) g(how) WHERE attidentity <> ''
UNION ALL
SELECT holder, root, 'setting of', attname || ': ' || s.name, s.value, altering || 'SET ' || s.value || ';', altering || s.reset || ';'
FROM own_column, LATERAL (
  VALUES ('statistics', 'STATISTICS ' || nullif(attstattarget, -1), 'SET STATISTICS -1'),
         ('compression', 'COMPRESSION ' || CASE attcompression WHEN 'p' THEN 'pglz' WHEN 'l' THEN 'lz4' END, 'SET COMPRESSION default'),
         ('storage', 'STORAGE ' || CASE nullif(attstorage, typstorage) WHEN 'p' THEN 'PLAIN' WHEN 'e' THEN 'EXTERNAL' WHEN 'm' THEN 'MAIN' WHEN 'x' THEN 'EXTENDED' END,
          'SET STORAGE ' || CASE typstorage WHEN 'p' THEN 'PLAIN' WHEN 'e' THEN 'EXTERNAL' WHEN 'm' THEN 'MAIN' ELSE 'EXTENDED' END)
  UNION ALL
  SELECT option_name, format('(%I = %L)', option_name, option_value), format('RESET (%I)', option_name) FROM pg_options_to_table(attoptions)
  WHERE starts_with(option_name, 'n_distinct')) s(name, value, reset)
WHERE s.value IS NOT NULL
UNION ALL
SELECT t.holder, t.root, s.kind, s.name, s.value, format('ALTER TABLE %s %s;', t.holder, s.value), 'ALTER TABLE ' || t.holder || ' ' || s.reset || ';'
FROM t, LATERAL (
  SELECT 'setting', prefix || option_name, format('SET (%s%I = %L)', prefix, option_name, option_value), format('RESET (%s%I)', prefix, option_name)
  FROM (SELECT '', t.reloptions UNION ALL SELECT 'toast.', reloptions FROM pg_class WHERE oid = t.reltoastrelid) held(prefix, options), pg_options_to_table(options)
  UNION ALL
  SELECT 'row security', '', concat(CASE WHEN t.relrowsecurity THEN 'ENABLE' ELSE 'DISABLE' END, ' ROW LEVEL SECURITY, ',
                                    CASE WHEN NOT t.relforcerowsecurity THEN 'NO ' END, 'FORCE ROW LEVEL SECURITY'), NULL
  UNION ALL
  SELECT 'setting', 'cluster', 'CLUSTER ON ' || quote_ident(c.relname), 'SET WITHOUT CLUSTER'
  FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = t.oid AND indisclustered
  UNION ALL
  SELECT 'setting', 'replica identity', 'REPLICA IDENTITY ' || CASE t.relreplident WHEN 'f' THEN 'FULL' WHEN 'n' THEN 'NOTHING'
           ELSE 'USING INDEX ' || (SELECT quote_ident(relname) FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = t.oid AND indisreplident) END, 'REPLICA IDENTITY DEFAULT'
  WHERE t.relreplident <> 'd') s(kind, name, value, reset)
UNION ALL
SELECT t.holder, t.root, 'option of', c.relname || ': ' || s.name, s.value, altering || s.value || ';', altering || s.reset || ';'
FROM t JOIN pg_index i ON i.indrelid = t.oid AND i.indisvalid JOIN pg_class c ON c.oid = i.indexrelid AND NOT c.relispartition
  AND c.relname !~ '^switchback_rows_',
     format('ALTER INDEX IF EXISTS %s ', c.oid::regclass) altering, LATERAL (
  SELECT option_name, format('SET (%I = %L)', option_name, option_value), format('RESET (%I)', option_name) FROM pg_options_to_table(c.reloptions)
  UNION ALL
  SELECT 'statistics ' || attnum, format('ALTER %s SET STATISTICS %s', attnum, attstattarget), format('ALTER %s SET STATISTICS -1', attnum)
  FROM pg_attribute WHERE attrelid = c.oid AND attstattarget >= 0) s(name, value, reset)
UNION ALL
SELECT t.holder, t.root, 'setting', 'unlogged', '', NULL, NULL FROM t WHERE t.relpersistence <> 'p'
UNION ALL
SELECT t.root, t.root, 'partition', t.holder, bounds.text, format('CREATE TABLE %s %s;', t.holder, bounds.text), NULL
FROM t JOIN pg_inherits ON inhrelid = t.oid,
     concat('PARTITION OF ', inhparent::regclass, ' ', pg_get_expr(t.relpartbound, t.oid), ' PARTITION BY ' || pg_get_partkeydef(t.oid)) bounds(text)
WHERE t.oid <> ALL (_top)
UNION ALL
SELECT u.holder, NULL, s.kind, '', s.value, format('ALTER DOMAIN %s SET %s;', u.holder, s.value), format('ALTER DOMAIN %s DROP %s;', u.holder, s.kind)
FROM used u JOIN pg_type y ON (y.tableoid, y.oid) = (u.class, u.id) AND y.typtype = 'd',
     LATERAL (VALUES ('default', 'DEFAULT ' || pg_get_expr(y.typdefaultbin, 0)), ('NOT NULL', CASE WHEN y.typnotnull THEN 'NOT NULL' END)) s(kind, value)
WHERE s.value IS NOT NULL
UNION ALL
SELECT u.holder, NULL, 'aggregate''s steps', '', ROW(aggtransfn::regprocedure, aggfinalfn::regprocedure, aggcombinefn::regprocedure, agginitval)::text, NULL, NULL
FROM used u JOIN pg_aggregate ON u.class = 'pg_proc'::regclass AND aggfnoid = u.id
UNION ALL
SELECT u.holder, NULL, 'cache', '', seqcache::text, format('ALTER SEQUENCE %s CACHE %s;', u.holder, seqcache), NULL
FROM used u JOIN pg_sequence ON u.class = 'pg_class'::regclass AND seqrelid = u.id) s(holder, root, kind, name, definition, make, unmake)
    UNION ALL
    SELECT holder, kind, '', coalesce(definition, 'is there'), make,
           CASE WHEN id = ANY (_standing) AND kind IN ('view', 'function', 'procedure')
                THEN format('DROP %s IF EXISTS %s;', kind, holder) END, NULL, NULL, NULL, NULL
    FROM used WHERE definition IS NOT NULL OR id = ANY (_standing)
    UNION ALL SELECT *, NULL, NULL, NULL, NULL FROM (-- What is attached to some views: the holder, kind, name and definition of each, and the statements that make and drop it.
SELECT holder, 'view''s ' || kind AS kind, name, definition, dropping || definition AS make, dropping AS unmake
FROM unnest(_views) v(id), LATERAL (SELECT identity FROM pg_identify_object('pg_class'::regclass, id, 0)) o(holder), LATERAL (
  SELECT 'trigger', tgname::text, pg_get_triggerdef(oid) || ';', format('DROP TRIGGER IF EXISTS %I ON %s;', tgname, holder)
  FROM pg_trigger WHERE tgrelid = id AND tgname NOT LIKE '%switchback\_%'
  UNION ALL
  SELECT 'rule', rulename, pg_get_ruledef(oid), format('DROP RULE IF EXISTS %I ON %s;', rulename, holder)
  FROM pg_rewrite WHERE ev_class = id AND rulename <> '_RETURN'
  UNION ALL
  SELECT 'default of', attname, altering || 'SET DEFAULT ' || pg_get_expr(adbin, id) || ';', altering || 'DROP DEFAULT;'
  FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum), format('ALTER VIEW IF EXISTS %s ALTER %I ', holder, attname) altering
  WHERE adrelid = id
  UNION ALL
  SELECT 'index', relname, "switchbackfn_employees".printed(oid, holder) || ';', format('DROP INDEX IF EXISTS %s;', oid::regclass)
  FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = id AND indisvalid) part(kind, name, definition, dropping)) s
    UNION ALL
    SELECT 'in the database', 'large object', '', 'is there', NULL, NULL, NULL, NULL, NULL, NULL WHERE false
    UNION ALL
    SELECT DISTINCT u.holder, u.kind, '', NULL, NULL, NULL, u.version, r.purpose, NULL, NULL::integer
    FROM used u JOIN reached r USING (class, id) WHERE r.purpose <> 'definition' AND u.version IS NOT NULL
    UNION ALL SELECT holder, kind, name, definition, make, unmake, NULL, NULL, root, NULL FROM (-- MAINTAIN is left out, because the other store may be of a release that lacks it.
SELECT holder, root, 'owner', '', role, format('ALTER %s %s OWNER TO %s;', keyword, holder, role), NULL::text
FROM owned, LATERAL (SELECT CASE pg_get_userbyid(owner) WHEN current_user THEN 'CURRENT_USER' ELSE owner::regrole::text END) who(role)
-- A table's own sequence follows it, and cannot be given an owner by itself.
WHERE keyword <> 'SEQUENCE' OR NOT EXISTS (
  SELECT FROM pg_depend WHERE (classid, objid, refclassid) = (class, id, class) AND refobjid = ANY (_tables) AND deptype IN ('a', 'i'))
UNION ALL
SELECT holder, root, 'rights for', role, granted, revoking || granted, revoking FROM (
  SELECT o.holder, o.root, who.role, format('REVOKE ALL ON %s %s FROM %s CASCADE;', o.keyword, o.holder, who.role) AS revoking,
         string_agg(DISTINCT format('GRANT %s%s ON %s %s TO %s%s;', x.privilege_type, ' (' || quote_ident(held.name) || ')', o.keyword, o.holder, who.role,
                                    CASE WHEN x.is_grantable THEN ' WITH GRANT OPTION' END) COLLATE "C", '') AS granted
  FROM owned o, LATERAL (SELECT o.acl, NULL::name UNION ALL SELECT attacl, attname FROM pg_attribute WHERE attrelid = o.id AND o.keyword = 'TABLE' AND attacl IS NOT NULL AND NOT attisdropped) held(acl, name),
       aclexplode(held.acl) x, LATERAL (SELECT CASE x.grantee WHEN 0 THEN 'PUBLIC' ELSE x.grantee::regrole::text END) who(role)
  WHERE x.grantee <> o.owner AND x.privilege_type <> 'MAINTAIN' GROUP BY o.holder, o.root, o.keyword, who.role) rights
UNION ALL
-- The new store gets some indexes and constraints late, so a comment may come before what it is on.
SELECT piece.holder, piece.root, 'comment on', concat_ws(' ', named.type, named.identity), d.description,
       format('DO %L;', format(tolerant, target, d.description)), format('DO %L;', format(tolerant, target, NULL))
FROM (SELECT class, id, holder, root FROM owned UNION SELECT class, id, holder, root FROM attached WHERE root IS NOT NULL) piece
JOIN pg_description d ON (d.objoid, d.classoid) = (piece.id, piece.class), pg_identify_object(d.classoid, d.objoid, d.objsubid) named,
LATERAL (SELECT CASE WHEN d.objsubid > 0 THEN 'COLUMN' WHEN named.type = 'table constraint' THEN 'CONSTRAINT' WHEN named.type = 'statistics object' THEN 'STATISTICS'
                     ELSE upper(named.type) END || ' ' || named.identity,
                'BEGIN COMMENT ON %s IS %L; EXCEPTION WHEN undefined_object OR undefined_table THEN NULL; END') s(target, tolerant)) s(holder, root, kind, name, definition, make, unmake)
    UNION ALL SELECT holder, kind, '', definition, NULL, NULL, mark, purpose, root, NULL FROM (-- A rewrite, a TRUNCATE, and a partition that comes or goes all change rows with no write.
SELECT holder, root, 'storage', NULL, concat_ws(' ', oid, coalesce((SELECT stands_for FROM "switchbackfn_employees".emptied_files WHERE (id, file) = (oid, relfilenode)), relfilenode)),
       'record' FROM t
UNION ALL
-- So does a crash, to an unlogged table, and it leaves the same file. A logged one has the same rows in every run.
SELECT holder, root, 'run', NULL, concat((SELECT token FROM "switchback_employees".boot)), 'record' FROM t WHERE relpersistence = 'u'
UNION ALL
SELECT t.holder, t.root, 'capture', NULL, mark, 'capture' FROM t, "switchbackfn_employees".capture_mark(t.oid) mark WHERE mark IS NOT NULL
UNION ALL
-- What could hide rows from us: a parent or child through which writes pass our triggers by, or a policy that binds our role.
SELECT holder, root, 'blind spots', spots, spots, 'record' FROM t, concat(
  CASE WHEN relispartition OR relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE t.oid IN (inhrelid, inhparent)) THEN 'inherits' END,
  CASE WHEN row_security_active(t.oid) THEN ARRAY(
    SELECT ROW(polcmd, polpermissive, polroles, pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))::text
    FROM pg_policy WHERE polrelid = t.oid AND EXISTS (SELECT FROM unnest(polroles) role WHERE role = 0 OR pg_has_role(role, 'USAGE'))
      AND (NOT polpermissive OR pg_get_expr(polqual, polrelid) = 'true') ORDER BY polname) END) spots
WHERE t.oid = ANY (_top)) s(holder, root, kind, definition, mark, purpose)
    UNION ALL SELECT holder, 'hidden dependency', why, NULL, NULL, NULL, '', purpose, NULL, NULL FROM (-- What a mapping's functions read besides their arguments. Whether they are declared IMMUTABLE says nothing.
SELECT DISTINCT pg_describe_object('pg_proc'::regclass, who, 0), why, r.purpose FROM reached r, LATERAL (
  SELECT r.via, 'reads ' || pg_describe_object(r.class, r.id, 0) FROM pg_class c WHERE (c.tableoid, c.oid) = (r.class, r.id) AND c.relkind <> 'c' AND r.via <> 0
  UNION ALL
  SELECT p.oid, CASE WHEN l.lanname IN ('c', 'internal') THEN CASE WHEN p.provolatile = 'v' THEN 'is VOLATILE' END
                     WHEN EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (r.class, r.id, 'e')) THEN NULL
                     WHEN l.lanname IN ('sql', 'plpgsql') THEN "switchbackfn_employees".unsteadiness(format(
                       -- What it returns is converted with no cast to show for it.
                       CASE (SELECT typcategory FROM pg_type WHERE oid = p.prorettype) WHEN 'D' THEN E'(%s\n)::date' ELSE '%s' END,
                       concat(p.prosrc, pg_get_function_sqlbody(p.oid))))
                     ELSE format('is written in %s, which cannot be followed', l.lanname) END
  FROM pg_proc p JOIN pg_language l ON l.oid = p.prolang WHERE (p.tableoid, p.oid) = (r.class, r.id)) h(who, why)
WHERE r.purpose NOT IN ('definition', 'record') AND why IS NOT NULL
UNION ALL
SELECT 'query', why, purpose FROM (SELECT substring(p.proname FROM 'documents_(\d+)'), 'to_json(' || -- An index's query, from where feed.sql has put it in the function p.
substring(p.prosrc FROM '\(_d\.\*\)::text FROM \((.*)\) _d\)')
FROM pg_depend d JOIN pg_proc p ON (p.tableoid, p.oid) = (d.classid, d.objid)
WHERE (d.refclassid, d.refobjid) = ('pg_namespace'::regclass, to_regnamespace('"switchbackix_employees"')) AND p.proname ~ 'documents_\d+') d(purpose, body), "switchbackfn_employees".unsteadiness(body) why WHERE why IS NOT NULL) s(holder, why, purpose))
  SELECT ARRAY(SELECT f::"switchbackfn_employees".fact FROM found f),
         ARRAY(SELECT unnest(_tables || _standing) UNION SELECT id FROM reached WHERE class <> 0 UNION SELECT id FROM attached
               UNION SELECT reltoastrelid FROM t WHERE reltoastrelid <> 0
               UNION SELECT indexrelid FROM pg_index WHERE indrelid = ANY (_tables)
               UNION SELECT typrelid FROM pg_type WHERE oid = ANY (ARRAY(SELECT id FROM reached)) AND typrelid <> 0),
         ARRAY(SELECT DISTINCT word FROM reached WHERE class = 0)
  INTO facts, objects, words;
END $_$;

CREATE FUNCTION switchbackfn_employees.read_one(_parts text[], _epoch bigint, _allowed_bytes bigint) RETURNS switchbackfn_employees.answer
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _pinned text := CASE WHEN ARRAY[pg_catalog.current_setting('search_path'), pg_catalog.current_setting('timezone'), pg_catalog.current_setting('datestyle'), pg_catalog.current_setting('intervalstyle'), pg_catalog.current_setting('extra_float_digits'), pg_catalog.current_setting('bytea_output'), pg_catalog.current_setting('plan_cache_mode'), pg_catalog.current_setting('standard_conforming_strings'), pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'), pg_catalog.current_setting('quote_all_identifiers'), pg_catalog.current_setting('xmloption'), pg_catalog.current_setting('lock_timeout')] OPERATOR(pg_catalog.<>) ARRAY[("switchbackfn_employees".pinned_settings())[1], ("switchbackfn_employees".pinned_settings())[2], ("switchbackfn_employees".pinned_settings())[3], ("switchbackfn_employees".pinned_settings())[4], ("switchbackfn_employees".pinned_settings())[5], ("switchbackfn_employees".pinned_settings())[6], ("switchbackfn_employees".pinned_settings())[12], ("switchbackfn_employees".pinned_settings())[13], ("switchbackfn_employees".pinned_settings())[14], ("switchbackfn_employees".pinned_settings())[15], ("switchbackfn_employees".pinned_settings())[16], ("switchbackfn_employees".pinned_settings())[17], ("switchbackfn_employees".pinned_settings())[18]]
     THEN "switchbackfn_employees".pin_settings("switchbackfn_employees".pinned_settings()) END;
  k "switchbackfn_employees".key := "switchbackfn_employees".one_key_of(_parts);
  _ignored text := "switchback_employees".share_structure();
  _answer "switchbackfn_employees".answer;
  _fence bigint;
BEGIN
  SELECT f.epoch, -- The epoch of the version v, as clients see it. The scan is planned away. What stays is that the plan depends on the tables.
greatest(coalesce(nullif(v.epoch, 0), 0), CASE WHEN true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)") THEN "switchbackfn_employees".least_epoch() END), coalesce(v.counter, 0),
         to_json(CASE WHEN f.authority = 2 AND NOT "switchbackfn_employees".owes() AND NOT (SELECT "switchbackfn_employees".old_is_ahead()) THEN (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (new)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees', 'public.pay_periods']::text[])
) q WHERE q."id" = k.k1) ELSE (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1) END)::text, f.mark, false
  INTO _fence, _answer.epoch, _answer.counter, _answer.record, _answer.mark, _answer.unsettled
  FROM (-- No row for a call that epochs() turns away.
SELECT f.epoch, NULL::bigint AS mark, f.authority
FROM "switchback_employees".fences f, "switchback_employees".boot, "switchback_employees".state
WHERE f.slice = (k.k1 / 1 & 15)::integer AND admitted AND started_at = pg_postmaster_start_time() AND "switchback_employees".is_at_home(token) AND generation = 2) f LEFT JOIN (SELECT epoch, counter FROM "switchback_employees".versions t WHERE t."k1" = k.k1) v ON true;
  IF current_setting('synchronous_standby_names') <> '' THEN
    _ignored := "switchbackfn_employees".require_confirmed(ARRAY[k]);
  END IF;
  IF _epoch IS DISTINCT FROM _fence THEN
    _ignored := "switchbackfn_employees".epochs();
    _answer.outcome := 'STALE';
    _answer.record := NULL;
  ELSE
    _answer.outcome := CASE WHEN _answer.record IS NULL THEN 'NOT_FOUND' ELSE 'FOUND' END;
  END IF;
  IF octet_length(_answer.record) > _allowed_bytes THEN
    RAISE program_limit_exceeded USING MESSAGE = 'switchback_reply_too_large';
  END IF;
  RETURN _answer;
END $$;

CREATE FUNCTION switchbackfn_employees.references_to(_name text, _own text[]) RETURNS TABLE(name name, child regclass, columns text[], to_primary_key boolean, acts boolean, referred text)
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN QUERY
    SELECT conname, conrelid::regclass, theirs, indisprimary, NOT ARRAY[confdeltype, confupdtype] <@ '{a,r}',
           CASE WHEN has_schema_privilege(connamespace, 'USAGE') AND has_table_privilege(conrelid, 'SELECT') AND NOT row_security_active(conrelid)
             THEN format('EXISTS (SELECT FROM %s c WHERE %s)', conrelid::regclass, (
               SELECT string_agg(format('c.%I = t.%I', ours, parents), ' AND ') FROM unnest("switchbackfn_employees".column_names(conrelid, conkey), theirs) pair(ours, parents)))
             ELSE 'true' END
    FROM pg_constraint JOIN pg_index ON indexrelid = conindid, LATERAL (SELECT "switchbackfn_employees".column_names(confrelid, confkey) AS theirs) parent
    WHERE contype = 'f' AND conparentid = 0 AND (confupdtype <> 'a' OR confdeltype NOT IN ('a', 'r'))
      AND coalesce(pg_partition_root(confrelid), confrelid) = to_regclass(_name)
      AND NOT EXISTS (SELECT FROM unnest(_own) own WHERE to_regclass(own) = coalesce(pg_partition_root(conrelid), conrelid));
END $$;

CREATE FUNCTION switchbackfn_employees.refit(_keys switchbackfn_employees.key[]) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    SET lock_timeout TO '200ms'
    AS $$
BEGIN
  -- A misfit that an amendment owes after cutover has live rows in the new tables, and carry_owed tries it again.
  IF "switchbackfn_employees".enter_mirror() AND NOT ("switchbackfn_employees".owes() AND "switchbackfn_employees".misfits_refused(_keys[1])) THEN
    PERFORM "switchbackfn_employees".enter(), "switchbackfn_employees".bump(_keys, 0), "switchbackfn_employees".store_new(_keys, '{}');
    PERFORM "switchbackfn_employees".mirror_forward(_keys, "switchbackfn_employees".load_old(_keys));
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.refuse_both_layouts() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  -- Outside any trigger it is a routed write, whose client is told that the record is at fault.
  RAISE USING ERRCODE = CASE pg_trigger_depth() WHEN 0 THEN 'check_violation' ELSE 'feature_not_supported' END,
    MESSAGE = 'switchback: one write may not change a record in both the old layout and the new one',
    HINT = 'Write them one after the other. What a statement''s triggers write is part of it.';
END $$;

CREATE FUNCTION switchbackfn_employees.refuse_cancelled() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  RAISE check_violation USING MESSAGE = 'a trigger or rule on the table cancelled the write';
END $$;

CREATE FUNCTION switchbackfn_employees.refuse_closed(_table text) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  RAISE object_not_in_prerequisite_state USING
    MESSAGE = format('switchback: %I is closed to writes until the migration %s is cut over', _table, 'split-pay-history'),
    HINT = 'Write the old tables until then.';
END $$;

CREATE FUNCTION switchbackfn_employees.refuse_keyless() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
  _refused boolean := true;
BEGIN
  PERFORM "switchbackfn_employees".enter();
  _refused := EXISTS (SELECT FROM "switchback_employees".fences JOIN "switchback_employees".mirror ON authority = layout);
  IF _refused THEN
    RAISE not_null_violation USING CONSTRAINT = 'switchback_misfit', MESSAGE = format(
      'switchback: a row of %I with a null record key is in no record, so the other layout could not hold it',
      TG_TABLE_NAME), HINT = 'Give it a key, delete it, or wait for contract.';
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.refuse_truncate() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
  RAISE feature_not_supported USING MESSAGE = format('switchback: %I cannot be truncated during a migration', TG_TABLE_NAME),
    HINT = 'Use DELETE.';
END $$;

CREATE FUNCTION switchbackfn_employees.release_0() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
#variable_conflict use_column
DECLARE
  k "switchbackfn_employees".key := (SELECT ROW(t."id")::"switchbackfn_employees".key FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t);
  _outer text;
  _ignored text;
BEGIN
  IF NOT (true AND TG_OP = 'DELETE' AND NOT EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]))) THEN
    -- The writer may have seen to them itself.
    IF (SELECT open FROM "switchback_employees".fences WHERE slice = 0) THEN
      IF NOT (EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t, (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) o WHERE t."employee_id" = k.k1 AND (t."employee_id") = (o."id"))) THEN
        RETURN NULL;
      END IF;
    END IF;
    PERFORM "switchbackfn_employees".note(ARRAY[k], 'released');
    PERFORM "switchbackfn_employees".require_no_delete_action(ARRAY['public.pay_periods']::text[]::regclass[]);
  END IF;
    _outer := concat(current_setting('switchback.under_way_490336133', true), '|', current_setting('switchback.storing', true));
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), set_config('switchback.under_way_490336133', concat(pg_catalog.concat('(storing ', pg_catalog.pg_sequence_last_value('"switchbackfn_employees".password'), ')'), current_setting('switchback.under_way_490336133', true)), true), concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_employees".zone(), true) END,
       set_config('DateStyle', "switchbackfn_employees".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_employees".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_employees".own_style('bytea_output'), true) END));
  DELETE FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE t."employee_id" = k.k1;
    _ignored := concat(concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END), set_config('switchback.under_way_490336133', split_part(_outer, '|', 1), true),
                       set_config('switchback.storing', split_part(_outer, '|', -1), true));
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.requested(k switchbackfn_employees.key, _current switchbackfn_employees.record, _body jsonb) RETURNS switchbackfn_employees.record
    LANGUAGE plpgsql
    AS $_$
#variable_conflict use_column
DECLARE
  _record "switchbackfn_employees".record;
BEGIN
-- From _current and _body to _record, which may be another name for _current. Each transaction pays for every
-- expression that it meets, so a PUT that gives each field plainly meets few.
IF _current."id" IS NULL AND _body ?& ARRAY['id', 'name', 'pay_history']::text[] AND _body - ARRAY['id', 'name', 'pay_history']::text[] = '{}' AND NOT (jsonb_typeof(_body -> 'pay_history') IN ('null')) THEN
  _record := "switchbackfn_employees".populate(_current, _body);
ELSE
DECLARE
  _implied jsonb;
  _elements jsonb;
  _is_put boolean := _current."id" IS NULL;
  _held "switchbackfn_employees".record;
  _unchanged text[] := '{}';
BEGIN
  IF _body - ARRAY['id', 'name', 'pay_history']::text[] <> '{}' THEN
    RAISE invalid_parameter_value USING MESSAGE = format('the record has no field %s',
      (SELECT string_agg(to_json(name)::text, ', ') FROM jsonb_object_keys(_body - ARRAY['id', 'name', 'pay_history']::text[]) name));
  END IF;
  IF _is_put THEN
    IF NOT _body ?& ARRAY['id', 'name', 'pay_history']::text[] THEN
      _implied := jsonb_build_object('id', k.k1);
    IF NOT _body ? 'pay_history' THEN
      _implied := _implied || jsonb_build_object('pay_history', ('[]'::jsonb)::jsonb::text);
    END IF;
      _body := _implied || _body;
    END IF;
  ELSIF jsonb_path_exists(_body, 'strict $.* ? (@.type() == "object")') THEN
    _body := (SELECT jsonb_object_agg(key, "switchbackfn_employees".merge_patch(CASE WHEN jsonb_typeof(value) <> 'object' THEN NULL::jsonb
WHEN key = 'pay_history' THEN to_jsonb(_current."pay_history")
                END, value)) FROM jsonb_each(_body));
  END IF;
-- JSON does not tell all of a value. One that is sent back as it was shown stays as it is. In a patch, a null always clears.
  IF jsonb_typeof(_body -> 'pay_history') IN ('null') THEN
    _held := _current;
    IF _is_put THEN
      _held := (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1);
    END IF;
    IF (_is_put OR _body -> 'pay_history' <> 'null') AND "switchbackfn_employees".as_last_shown(_held."pay_history")::text = (_body -> 'pay_history')::text AND _implied -> 'pay_history' IS NULL THEN
      _unchanged := _unchanged || 'pay_history'::text;
    END IF;
  END IF;
  IF NOT _is_put AND jsonb_path_exists(_body, 'strict $.* ? (@.type() == "object")') THEN
    _current := jsonb_populate_record(_current, "switchbackfn_employees".nulls_for_objects(_body));
  END IF;
  _record := "switchbackfn_employees".populate(_current, _body - _unchanged);
-- It came as text, since its own null would pass for SQL's.
  IF _implied ? 'pay_history' THEN
    _record."pay_history" := _implied ->> 'pay_history';
  END IF;
-- Where SQL's null cannot be meant, JSON's is.
  IF _is_put AND _body -> 'pay_history' = 'null' AND _implied -> 'pay_history' IS NULL THEN
    _record."pay_history" := 'null';
  END IF;
IF 'pay_history' = ANY (_unchanged) THEN
    _record."pay_history" := _held."pay_history";
  END IF;

END;
END IF;
IF (_record."id" = k.k1) IS NOT TRUE THEN
  RAISE invalid_parameter_value USING MESSAGE = 'the key in the body is not the key in the path';
END IF;
  RETURN _record;
END $_$;

CREATE FUNCTION switchbackfn_employees.require_confirmed(_keys switchbackfn_employees.key[]) RETURNS void
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  IF (CASE WHEN EXISTS (SELECT FROM "switchback_employees".unconfirmed) THEN "switchbackfn_employees".is_unconfirmed(_keys) END) THEN
    RAISE SQLSTATE 'SB428' USING MESSAGE = 'a commit that a synchronous standby may lack has written it';
  END IF;
  PERFORM "switchbackfn_employees".tell_seen(ARRAY(SELECT v.xmin FROM unnest(_keys) k, LATERAL (SELECT t.xmin FROM "switchback_employees".versions t WHERE t."k1" = k.k1 OFFSET 0) v));
END $$;

CREATE FUNCTION switchbackfn_employees.require_deferred_rules() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_employees".zone(), true) END,
       set_config('DateStyle', "switchbackfn_employees".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_employees".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_employees".own_style('bytea_output'), true) END);
  SET CONSTRAINTS ALL IMMEDIATE;
  RAISE SQLSTATE 'SB200';
EXCEPTION WHEN SQLSTATE 'SB200' THEN
  NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.require_kept(_keys switchbackfn_employees.key[], _given switchbackfn_employees.record[], _read switchbackfn_employees.record[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _g "switchbackfn_employees".record;
  _r "switchbackfn_employees".record;
  _knotted boolean := (SELECT NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) AND "switchbackfn_employees".knotted() IS NOT NULL);
BEGIN
  FOR _i IN 1 .. cardinality(_keys) LOOP
    _g := _given[_i];
    _r := _read[_i];
    IF (_g."id" IS NULL) <> (_r."id" IS NULL) THEN
      PERFORM "switchbackfn_employees".refuse_cancelled();
    END IF;
    CONTINUE WHEN _g."id" IS NULL;

    IF _knotted THEN
      PERFORM "switchbackfn_employees".require_ties_kept('public.employees', '(t."id") = (r."id")', ARRAY['id', 'name', 'pay_history']::text[], ARRAY(SELECT ROW(t.*)::"switchbackfn_employees".row_0 FROM (WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM (SELECT (_g).*) r WHERE r."id" IS NOT NULL)
SELECT q."id"::bigint AS "id", q."name"::text AS "name", q."pay_history"::jsonb AS "pay_history" FROM (
SELECT "id", "name", "pay_history" FROM record
) q) t WHERE (t."id") IS NOT NULL));
    END IF;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_employees.require_no_delete_action(_mirrored regclass[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _key pg_constraint;
BEGIN
  SELECT k.* INTO _key FROM pg_constraint k, coalesce(pg_partition_root(conrelid), conrelid) child, coalesce(pg_partition_root(confrelid), confrelid) parent
  WHERE confdeltype IN ('c', 'n', 'd') AND conparentid = 0 AND parent = ANY (_mirrored)
    AND (child <> ALL (_mirrored) OR child = parent AND child <> ALL (ARRAY['public.pay_periods']::text[]::regclass[])) LIMIT 1;
  IF FOUND THEN
    RAISE feature_not_supported USING
      MESSAGE = format('switchback: mirroring this write would set off the ON DELETE action of %I on %s', _key.conname, _key.conrelid::regclass),
      HINT = format('Make the change in %s, or drop that action until contract.', _key.confrelid::regclass);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.require_no_hidden_rows(_names text[]) RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _table regclass := (
    SELECT m.oid FROM unnest(_names) name, LATERAL (SELECT * FROM pg_class WHERE oid = to_regclass(name) OFFSET 0) m
    WHERE -- A condition: row security may hide rows of the table m from the current role, or refuse its writes.
row_security_active(m.oid) AND NOT (
  SELECT bool_or(polpermissive AND polcmd = '*' AND lets_all_through) AND bool_and(polpermissive OR lets_all_through)
  FROM pg_policy, LATERAL (SELECT pg_get_expr(polqual, polrelid) IS NOT DISTINCT FROM 'true' AND coalesce(pg_get_expr(polwithcheck, polrelid), 'true') = 'true') p(lets_all_through)
  WHERE polrelid = m.oid AND EXISTS (SELECT FROM unnest(polroles) role WHERE role = 0 OR pg_has_role(role, 'USAGE'))) IS TRUE LIMIT 1);
BEGIN
  IF _table IS NOT NULL THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = format(
      'switchback: row-level security hides rows of %s from the role %I; run CREATE POLICY switchback ON %1$s TO %2$I USING (true) and keep restrictive policies off that role',
      _table, current_user);
  END IF;
END $_$;

CREATE FUNCTION switchbackfn_employees.require_no_load_since(_mark text) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF (SELECT open FROM "switchback_employees".fences WHERE slice = 0) AND "switchbackfn_employees".bypass_now() <> concat(_mark) THEN
    RAISE serialization_failure USING MESSAGE = 'switchback: our triggers were turned off or on during this write', HINT = 'Retry the transaction.';
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.require_no_rewrite(_names text[], _only_used boolean DEFAULT false) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
DECLARE
  _table regclass;
BEGIN
  SELECT member INTO _table
  FROM unnest(_names) name,
       LATERAL (SELECT to_regclass(name) UNION SELECT d.refobjid FROM pg_rewrite r JOIN pg_depend d ON (d.classid, d.objid) = (r.tableoid, r.oid)
                WHERE r.ev_class = to_regclass(name) AND d.refclassid = 'pg_class'::regclass) named(relation),
       LATERAL (SELECT relation UNION SELECT relid FROM pg_partition_tree(relation)) tree(member)
  WHERE pg_relation_filenode(member) IS NOT NULL
    AND NOT EXISTS (SELECT FROM pg_class c WHERE c.oid = member AND c.relfilenode = pg_relation_filenode(member) OFFSET 0)
    AND (NOT _only_used OR current_setting('track_counts') = 'off'
         OR pg_stat_get_xact_numscans(member) + pg_stat_get_xact_blocks_fetched(member) > 0
         OR EXISTS (SELECT FROM pg_index WHERE indrelid = member AND pg_stat_get_xact_numscans(indexrelid) > 0)
         OR EXISTS (SELECT FROM pg_locks held WHERE held.pid = pg_backend_pid() AND held.relation = member));
  IF FOUND THEN
    RAISE serialization_failure USING CONSTRAINT = 'switchback_rewritten', SCHEMA = 'employees',
      MESSAGE = format('switchback: %s was rewritten after this transaction took its snapshot', _table), HINT = 'Retry the transaction.';
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_employees.require_round_trip(_keys switchbackfn_employees.key[], _records switchbackfn_employees.record[]) RETURNS void
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
DECLARE
  _mapped "switchbackfn_employees".record[] := '{}';
  _ignored text;
BEGIN
  FOR _i IN 1 .. cardinality(_keys) LOOP
    _mapped[_i] := _records[_i];
  END LOOP;
  _ignored := "switchbackfn_employees".require_same(_keys, _mapped, "switchbackfn_employees".load_new(_keys));

END $$;

CREATE FUNCTION switchbackfn_employees.require_same(_keys switchbackfn_employees.key[], _given switchbackfn_employees.record[], _read switchbackfn_employees.record[]) RETURNS void
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  FOR _i IN 1 .. cardinality(_keys) LOOP
    IF NOT "switchbackfn_employees".same(_given[_i], _read[_i]) THEN
      RAISE check_violation USING CONSTRAINT = 'switchback_misfit', MESSAGE = format(
        'stored and read back, it differs in %s',
        coalesce((SELECT string_agg(g.key, ', ') FROM json_each("switchbackfn_employees".as_json_or_text(_given[_i])) g
                  JOIN json_each("switchbackfn_employees".as_json_or_text(_read[_i])) r USING (key) WHERE g.value::text <> r.value::text), 'whether it exists'));
    END IF;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_employees.require_shareable(_lands boolean DEFAULT false) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF (CASE WHEN -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN "switchbackfn_employees".runs_users_code_when_planned() ELSE "switchbackfn_employees".runs_users_code() END)
     OR _lands AND "switchbackfn_employees".has_deferred_key_that_stays() THEN
    RAISE lock_not_available USING MESSAGE = 'the tables'' triggers or functions could tell that clients share a transaction, so each gets its own';
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.require_ties_kept(_name text, _same_row text, _stored text[], _rows anyarray) RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _tie record;
  _broken boolean;
BEGIN
  FOR _tie IN
    SELECT conname, confrelid::regclass AS parent, string_agg(format('p.%I = r.%I', theirs, ours), ' AND ') AS is_parent,
           string_agg(format('t.%I = r.%1$I', ours), ' AND ') AS still_refers
    FROM pg_constraint f JOIN (VALUES (to_regclass('public.employees'), ARRAY['id']::text[]), (to_regclass('public.pay_periods'), ARRAY['employee_id']::text[])) parent(id, key) ON parent.id = confrelid,
         unnest("switchbackfn_employees".column_names(conrelid, conkey), "switchbackfn_employees".column_names(confrelid, confkey)) pair(ours, theirs)
    WHERE contype = 'f' AND conrelid = to_regclass(_name) AND NOT ARRAY[confdeltype, confupdtype] <@ '{a,r}'
      AND "switchbackfn_employees".column_names(confrelid, confkey) <> parent.key
    GROUP BY conname, confrelid HAVING bool_and(ours = ANY (_stored))
  LOOP
    EXECUTE format('SELECT EXISTS (SELECT FROM unnest($1) r WHERE EXISTS (SELECT FROM %s p WHERE %s) AND NOT EXISTS (SELECT FROM %s t WHERE %s AND %s))',
                   _tie.parent, _tie.is_parent, _name, _same_row, _tie.still_refers) INTO _broken USING _rows;
    IF _broken THEN
      RAISE foreign_key_violation USING MESSAGE = format(
        'the write moves a value of %s to another row, and the action of %I would take it for one that is gone', _tie.parent, _tie.conname);
    END IF;
  END LOOP;
END $_$;

CREATE FUNCTION switchbackfn_employees.require_unloaded(_keys switchbackfn_employees.key[], _tables text[]) RETURNS void
    LANGUAGE plpgsql STABLE
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
#variable_conflict use_column
DECLARE
  k "switchbackfn_employees".key;
  _loading text;
BEGIN
  IF (SELECT open FROM "switchback_employees".fences WHERE slice = 0) AND EXISTS (SELECT FROM "switchbackfn_employees".bypassed WHERE relation = ANY (_tables)) THEN
    -- No snapshot shows a load that is still running. Turning the triggers on again waits for its end.
    SELECT name INTO _loading FROM unnest(_tables) name, pg_trigger
    WHERE tgname IN ('switchback_insert', 'switchback_update', 'switchback_delete') AND tgenabled IN ('D', 'R')
      AND to_regclass(name) IN (tgrelid, pg_partition_root(tgrelid));
    IF FOUND THEN
      RAISE USING ERRCODE = CASE pg_trigger_depth() WHEN 0 THEN 'SB503' ELSE 'object_not_in_prerequisite_state' END,
        MESSAGE = format('switchback: our triggers on %s are off, and this write could undo a load into it; %s',
                         _loading, 'turn them on again');
    END IF;
    FOREACH k IN ARRAY _keys LOOP
      IF NOT EXISTS (SELECT FROM "switchbackfn_employees".postponed t WHERE t."k1" = k.k1) AND "switchbackfn_employees".diagnose(k) IS NOT NULL THEN
        RAISE integrity_constraint_violation USING MESSAGE = format(
          'switchback: record %s was written while our triggers were off, and this write would undo that; run verify, and the repair that it advises',
          "switchbackfn_employees".label_of(k));
      END IF;
    END LOOP;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.require_unreferred(_name text, _table text, _same_row text, _own text[], _gone anyarray, _changed anyarray) RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _key record;
  _broken boolean;
  _trigger name;
BEGIN
  IF true AND NOT (SELECT open FROM "switchback_employees".fences WHERE slice = 0) THEN
    RETURN;
  END IF;
  FOR _key IN SELECT * FROM "switchbackfn_employees".references_to(_name, _own) LOOP
    EXECUTE format('SELECT EXISTS (SELECT FROM unnest($1) r JOIN %s t ON %s WHERE %s)', _table, _same_row, _key.referred) INTO _broken USING _gone || _changed;
    IF _broken THEN
      RAISE foreign_key_violation USING MESSAGE = format(
        'it changes the key of a row of %s, which %I on %s would not follow', _name, _key.name, _key.child);
    END IF;
  END LOOP;
  -- A move's landing watches its triggers itself. 8 is DELETE.
  SELECT tgname INTO _trigger FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
  WHERE true AND _gone IS NOT NULL AND tgrelid = to_regclass(_name) AND NOT tgisinternal AND tgtype & 8 = 8 AND tgenabled <> 'D'
    AND pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_';
  IF FOUND THEN
    RAISE restrict_violation USING MESSAGE = format('it changes the key of a row of %s, which the trigger %I would take for a delete', _name, _trigger);
  END IF;
END $_$;

CREATE FUNCTION switchbackfn_employees.require_values_stay(_name text, _table text, _same_record text, _same_row text, _stored text[], _rows anyarray) RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _key record;
  _broken boolean;
BEGIN
  FOR _key IN SELECT *, (SELECT string_agg(format('t.%I = r.%1$I', c), ' AND ') FROM unnest(columns) c) AS same_value
              FROM "switchbackfn_employees".references_to(_name, ARRAY['public.employees', 'public.pay_periods']::text[]) WHERE acts AND NOT to_primary_key AND columns <@ _stored LOOP
    EXECUTE format('SELECT EXISTS (SELECT FROM unnest($1) r JOIN %1$s t ON %2$s AND %3$s AND NOT %4$s WHERE %5$s OR EXISTS (SELECT FROM %1$s t WHERE %4$s AND %5$s))',
                   _table, _key.same_value, _same_record, _same_row, _key.referred) INTO _broken USING _rows;
    IF _broken THEN
      RAISE foreign_key_violation USING MESSAGE = format(
        'the write moves a value of %s to another row, and the action of %I would take or change rows of %s', _name, _key.name, _key.child);
    END IF;
  END LOOP;
END $_$;

CREATE FUNCTION switchbackfn_employees.restamp(_parts text[]) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
#variable_conflict use_column
BEGIN
  UPDATE "switchback_employees".versions t SET epoch = f.epoch, counter = t.counter + 1
  FROM unnest("switchbackfn_employees".keys_of(_parts)) k, "switchback_employees".fences f
  WHERE t."k1" = k.k1 AND f.slice = (k.k1 / 1 & 15)::integer AND t.epoch < f.epoch;
END $$;

CREATE FUNCTION switchbackfn_employees.restamp_ahead(_epochs bigint[], _boot text, _after text[]) RETURNS text[]
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
#variable_conflict use_column
DECLARE
  _last text[];
BEGIN
  IF NOT EXISTS (SELECT FROM "switchback_employees".boot WHERE token = _boot AND started_at = pg_postmaster_start_time() AND NOT admitted) THEN
    RETURN NULL;
  END IF;
  WITH next AS MATERIALIZED (
    SELECT ctid AS note, parts FROM "switchback_employees".unfenced WHERE parts > _after AND run IS NOT NULL ORDER BY parts LIMIT 2000 FOR UPDATE SKIP LOCKED),
  free AS MATERIALIZED (
    SELECT note, v.version, greatest(_epochs[f.slice + 1], f.epoch) AS admitting
    FROM next, unnest("switchbackfn_employees".keys_of(parts)) k, LATERAL (SELECT slice, epoch FROM "switchback_employees".fences WHERE slice = (k.k1 / 1 & 15)::integer OFFSET 0) f,
         LATERAL (SELECT ctid AS version FROM "switchback_employees".versions t WHERE t."k1" = k.k1 FOR NO KEY UPDATE SKIP LOCKED) v),
  stamped AS (
    UPDATE "switchback_employees".versions t SET epoch = admitting, counter = t.counter + 1 FROM free WHERE t.ctid = free.version AND t.epoch < admitting RETURNING note),
  forgotten AS (DELETE FROM "switchback_employees".unfenced WHERE ctid = ANY (ARRAY(TABLE stamped)))
  SELECT max(parts) INTO _last FROM next;
  RETURN _last;
END $$;

CREATE FUNCTION switchbackfn_employees.row_written_0() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
#variable_conflict use_column
DECLARE
  _keys "switchbackfn_employees".key[];
  _noted "switchbackfn_employees".key[];
  _batches refcursor;
  _old_side boolean;
  _side text;
  _named boolean;
  _alone boolean;
  _wrote_much boolean;
  _ignored text := "switchbackfn_employees".note_writer();
BEGIN
  _named := -- No trigger has seen the statement of a lone row begin, so that counts as naming its table. But a cascade's rows may
-- be taken for strays (moved_rows.sql).
TG_NAME <> 'switchback_moved_stray_delete'
    OR strpos(concat(current_setting('switchback.under_way_490336133', true)), concat(TG_OP, pg_trigger_depth() + 1, ')')) = 0;
  _alone := concat(current_setting('switchback.under_way_490336133', true), current_setting('switchback.last_note_490336133', true)) = '';

  IF TG_OP = 'INSERT' THEN

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1)::"switchbackfn_employees".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1 FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL LIMIT 500)) written ORDER BY k1, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  ELSIF TG_OP = 'UPDATE' THEN

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1)::"switchbackfn_employees".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1 FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL LIMIT 500) UNION ALL (SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 1 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL LIMIT 500)) written ORDER BY k1, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL) UNION ALL (SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 1 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  ELSE

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1)::"switchbackfn_employees".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1 FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL LIMIT 500)) written ORDER BY k1, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  END IF;
  IF _batches IS NOT NULL THEN
    _keys := coalesce("switchbackfn_employees".next_batch(_batches), '{}');
  END IF;
  IF NOT EXISTS (SELECT FROM "switchback_employees".boot WHERE only_row AND admitted AND started_at OPERATOR(pg_catalog.=) pg_catalog.pg_postmaster_start_time() AND "switchback_employees".is_at_home(token)) THEN
  IF TG_OP = 'INSERT' THEN
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, '{}');
    END LOOP;
  ELSIF TG_OP = 'UPDATE' THEN
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, _noted);
    END LOOP;
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, '{}');
    END LOOP;
  ELSE
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, _noted);
    END LOOP;
  END IF;
  END IF;
  _side := 'shared';
  IF _keys <> '{}' AND "switchbackfn_employees".enter() THEN

    IF TG_OP = 'INSERT' THEN
      _old_side := EXISTS (SELECT FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE t."pay_history"::text IS DISTINCT FROM ('[]'::jsonb)::jsonb::text);
    ELSIF TG_OP = 'UPDATE' THEN
      _old_side := EXISTS (SELECT ROW(t."id", t."pay_history")::text FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t EXCEPT SELECT ROW(t."id", t."pay_history")::text FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t);
    ELSE
      _old_side := false;
    END IF;
    IF _old_side THEN
      _side := 'old';
    END IF;
    IF _old_side AND true THEN
      _ignored := setval('"switchback_employees".old_layout_written_at', (extract(epoch FROM clock_timestamp()) * 1000)::bigint);
    END IF;
  END IF;
  WHILE _keys <> '{}' LOOP

    IF _side IN ('new', 'action') THEN
      _ignored := "switchbackfn_employees".new_layout_written(_keys, _mirror => _alone);
    ELSIF _alone THEN
      _ignored := "switchbackfn_employees".old_layout_written(_keys, _may_postpone => true);
    ELSE
      _ignored := "switchbackfn_employees".bump(_keys, 1);
    END IF;
    IF NOT _alone THEN
      _ignored := "switchbackfn_employees".note(_keys, _side);
      -- A row that leaves its partition may yet turn out to have changed its key.
      IF _named AND _side IN ('old', 'new') AND NOT starts_with(TG_NAME, 'switchback_moved_') THEN
        _ignored := "switchbackfn_employees".mirror_ahead(_keys, _side);
      END IF;
    END IF;
    _keys := "switchbackfn_employees".next_batch(_batches);
  END LOOP;
  IF current_setting('switchback.last_note_490336133', true) <> '' AND concat(current_setting('switchback.under_way_490336133', true)) = '' THEN
    _ignored := "switchbackfn_employees".mirror_noted(true);
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.row_written_1() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
#variable_conflict use_column
DECLARE
  _keys "switchbackfn_employees".key[];
  _noted "switchbackfn_employees".key[];
  _batches refcursor;
  _old_side boolean;
  _side text;
  _named boolean;
  _alone boolean;
  _wrote_much boolean;
  _ignored text := "switchbackfn_employees".note_writer();
BEGIN
  _named := -- No trigger has seen the statement of a lone row begin, so that counts as naming its table. But a cascade's rows may
-- be taken for strays (moved_rows.sql).
TG_NAME <> 'switchback_moved_stray_delete'
    OR strpos(concat(current_setting('switchback.under_way_490336133', true)), concat(TG_OP, pg_trigger_depth() + 1, ')')) = 0;
  _alone := concat(current_setting('switchback.under_way_490336133', true), current_setting('switchback.last_note_490336133', true)) = '';

-- The transition tables have their rows in one order, so this also sees two rows swap their keys.
  IF TG_OP = 'UPDATE' AND current_setting('switchback.updated_490336133', true) IS DISTINCT FROM 'keys' THEN
    _ignored := set_config('switchback.updated_490336133', CASE WHEN EXISTS (
      SELECT row_number() OVER (), ROW(t."employee_id", t."period")::text FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t EXCEPT SELECT row_number() OVER (), ROW(t."employee_id", t."period")::text FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t)
      THEN 'keys' WHEN true THEN 'rows' ELSE concat(current_setting('switchback.updated_490336133', true)) END, true);
  ELSIF TG_LEVEL = 'ROW' AND "switchbackfn_employees".ends_a_move(TG_NAME, TG_RELID) THEN
    _ignored := set_config('switchback.updated_490336133', 'keys', true);
  END IF;

  IF TG_OP = 'INSERT' THEN

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1)::"switchbackfn_employees".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1 FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true LIMIT 500)) written ORDER BY k1, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  ELSIF TG_OP = 'UPDATE' THEN

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1)::"switchbackfn_employees".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1 FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true LIMIT 500) UNION ALL (SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 1 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true LIMIT 500)) written ORDER BY k1, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true) UNION ALL (SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 1 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  ELSE

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1)::"switchbackfn_employees".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1 FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true LIMIT 500)) written ORDER BY k1, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  END IF;
  IF _batches IS NOT NULL THEN
    _keys := coalesce("switchbackfn_employees".next_batch(_batches), '{}');
  END IF;
  IF NOT EXISTS (SELECT FROM "switchback_employees".boot WHERE only_row AND admitted AND started_at OPERATOR(pg_catalog.=) pg_catalog.pg_postmaster_start_time() AND "switchback_employees".is_at_home(token)) THEN
  IF TG_OP = 'INSERT' THEN
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, _noted);
    END LOOP;
  ELSIF TG_OP = 'UPDATE' THEN
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, _noted);
    END LOOP;
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT NEW.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, _noted);
    END LOOP;
  ELSE
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM (SELECT OLD.*) r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, _noted);
    END LOOP;
  END IF;
  END IF;
  IF _keys = '{}' THEN
    NULL;
  ELSIF "switchbackfn_employees".enter() THEN

    -- A table that waits for its name is out of the application's sight, so its keys decide nothing.
    _side := CASE WHEN _named THEN 'new' WHEN false THEN 'shared' ELSE 'action' END;
  _old_side := _named;
      IF _old_side AND false THEN
      _ignored := setval('"switchback_employees".old_layout_written_at', (extract(epoch FROM clock_timestamp()) * 1000)::bigint);
    END IF;
  ELSIF _named THEN
    PERFORM "switchbackfn_employees".refuse_closed(TG_TABLE_NAME);
  ELSE
    -- The old layout still decides what this table holds.
    _side := 'shared';
  END IF;
  WHILE _keys <> '{}' LOOP

    IF _side IN ('new', 'action') THEN
      _ignored := "switchbackfn_employees".new_layout_written(_keys, _mirror => _alone);
    ELSIF _alone THEN
      _ignored := "switchbackfn_employees".old_layout_written(_keys, _may_postpone => true);
    ELSE
      _ignored := "switchbackfn_employees".bump(_keys, 1);
    END IF;
    IF NOT _alone THEN
      _ignored := "switchbackfn_employees".note(_keys, _side);
      -- A row that leaves its partition may yet turn out to have changed its key.
      IF _named AND _side IN ('old', 'new') AND NOT starts_with(TG_NAME, 'switchback_moved_') THEN
        _ignored := "switchbackfn_employees".mirror_ahead(_keys, _side);
      END IF;
    END IF;
    _keys := "switchbackfn_employees".next_batch(_batches);
  END LOOP;
  IF current_setting('switchback.last_note_490336133', true) <> '' AND concat(current_setting('switchback.under_way_490336133', true)) = '' THEN
    _ignored := "switchbackfn_employees".mirror_noted(true);
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.runs_nothing(_table regclass) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (SELECT bool_and(p.pronamespace = to_regnamespace('"switchbackfn_employees"')) FROM pg_trigger g JOIN pg_proc p ON p.oid = g.tgfoid
          WHERE tgrelid = _table AND NOT tgisinternal AND tgname <> 'switchbackix_truncate') IS TRUE
     AND NOT EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid JOIN pg_type d ON d.oid IN (t.oid, t.typelem) WHERE attrelid = _table AND d.typtype = 'd')
     AND NOT EXISTS (SELECT FROM pg_rewrite WHERE ev_class = _table)
     AND NOT EXISTS (SELECT FROM pg_class WHERE oid = _table AND (relrowsecurity OR relhassubclass));
END $$;

CREATE FUNCTION switchbackfn_employees.runs_users_code() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _most CONSTANT integer := 32;
  _tables oid[] := ARRAY(
    WITH RECURSIVE reached(id) AS (
      SELECT id::oid FROM (VALUES (to_regclass('public.employees'), ARRAY['id']::text[]), (to_regclass('public.pay_periods'), ARRAY['employee_id']::text[])) own(id, key)
      UNION
      SELECT further.id FROM reached, LATERAL (
        SELECT inhrelid FROM pg_inherits WHERE inhparent = reached.id
        UNION ALL
        -- By way of their triggers, since no index finds a key by its parent.
        SELECT conrelid FROM pg_trigger JOIN pg_constraint k ON k.oid = tgconstraint
        WHERE tgrelid = reached.id AND confrelid = reached.id AND (confdeltype NOT IN ('a', 'r') OR confupdtype NOT IN ('a', 'r'))) further(id))
    SELECT id FROM reached LIMIT _most + 1);
  _types oid[];
BEGIN
  IF cardinality(_tables) > _most THEN
    RETURN true;
  END IF;
  _types := ARRAY(SELECT DISTINCT atttypid FROM pg_attribute WHERE attrelid = ANY (_tables) AND attnum > 0);
  RETURN EXISTS (SELECT FROM pg_trigger g WHERE tgrelid = ANY (_tables) AND NOT tgisinternal AND tgenabled <> 'D' AND tgtype & 28 <> 0
                   AND (SELECT CASE WHEN pronamespace = to_regnamespace('"switchbackfn_employees"') THEN false
                                    WHEN lanname <> 'plpgsql' THEN true
                                    ELSE NOT "switchbackfn_employees".sees_only_its_row(concat(
                                      prosrc, chr(10), substring(pg_get_triggerdef(g.oid) FROM ' WHEN (.*) EXECUTE FUNCTION '))) END
                        FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid = tgfoid))
      OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = ANY (_tables))
      OR EXISTS (SELECT FROM pg_attrdef WHERE adrelid = ANY (_tables) AND adbin::text ~ format(
                   ':funcid (%s|%s) ', 'txid_current()'::regprocedure::oid, 'pg_current_xact_id()'::regprocedure::oid))
      OR EXISTS (
        SELECT FROM (SELECT tableoid, oid FROM pg_attrdef WHERE adrelid = ANY (_tables)
                     UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid = ANY (_tables) AND contype = 'c'
                     UNION ALL SELECT tableoid, oid FROM pg_policy WHERE polrelid = ANY (_tables)
                     UNION ALL SELECT tableoid, oid FROM pg_type WHERE oid = ANY (_types) AND typtype = 'd'
                     UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE contypid = ANY (_types)) caller(class, id),
          LATERAL (SELECT FROM pg_depend JOIN pg_proc p ON p.oid = refobjid JOIN pg_language l ON l.oid = prolang
                   WHERE classid = caller.class AND objid = caller.id AND refclassid = 'pg_proc'::regclass
                     AND provolatile <> 'i' AND lanname NOT IN ('c', 'internal') OFFSET 0) called);
END $$;

CREATE FUNCTION switchbackfn_employees.runs_users_code_when_planned() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_employees".runs_users_code();
END $$;

CREATE FUNCTION switchbackfn_employees.same(_a switchbackfn_employees.record, _b switchbackfn_employees.record) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  IF _a."id" IS NULL OR _b."id" IS NULL THEN
    RETURN _a."id" IS NULL AND _b."id" IS NULL;
  END IF;
  IF _a *= _b OR _a::text = _b::text THEN
    RETURN true;
  END IF;
  RETURN "switchbackfn_employees".same_values(_a, _b) OR coalesce(false, false);
END $$;

CREATE FUNCTION switchbackfn_employees.same_values(_a switchbackfn_employees.record, _b switchbackfn_employees.record) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN false;
END $$;

CREATE FUNCTION switchbackfn_employees.sees_all_rows(_names text[]) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  PERFORM "switchbackfn_employees".require_no_hidden_rows(_names);
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_employees.sees_only_its_row(_source text) RETURNS boolean
    LANGUAGE plpgsql
    AS $_$
BEGIN
  RETURN _source !~* '["$\\]|/\*|\m(now|[xc]min|[xc]max|ctid)\M' AND NOT EXISTS (
    SELECT FROM regexp_matches(
      regexp_replace(lower(_source), $$--[^\n\r]*|'[^']*'|\m(new|old)\.\w+|\mdistinct\s+from\M$$, ' ', 'g'), '(::)?([[:alpha:]_]\w*)(\s*\()?', 'g') m(parts),
      LATERAL (SELECT parts[1] IS NOT NULL, parts[2]::name, parts[3] IS NOT NULL) w(is_type, word, is_call)
    WHERE (CASE WHEN word = ANY ('{begin,end,if,then,elsif,else,case,when,return,perform,raise,exception,new,old,tg_op,"null",true,false}')
                  OR word = ANY ('{is,not,and,or,in,like,between,coalesce,nullif,greatest,least}') THEN true
                WHEN is_type THEN (SELECT bool_and(typnamespace = 'pg_catalog'::regnamespace) FROM pg_type WHERE typname = word)
                WHEN is_call THEN (SELECT bool_and(pronamespace = 'pg_catalog'::regnamespace
                                                   AND (provolatile = 'i' OR word IN ('clock_timestamp', 'gen_random_uuid', 'random', 'pg_sleep')))
                                   FROM pg_proc WHERE proname = word) END) IS NOT TRUE);
END $_$;

CREATE FUNCTION switchbackfn_employees.serve(_kinds text[], _parts text[], _epochs bigint[], _bodies text[], _matches text[], _none_matches text[], _row_wait_ms integer, _allowed_bytes bigint) RETURNS SETOF switchbackfn_employees.result
    LANGUAGE plpgsql
    AS $_$
#variable_conflict use_column
DECLARE
  _pinned text := CASE WHEN ARRAY[pg_catalog.current_setting('search_path'), pg_catalog.current_setting('timezone'), pg_catalog.current_setting('datestyle'), pg_catalog.current_setting('intervalstyle'), pg_catalog.current_setting('extra_float_digits'), pg_catalog.current_setting('bytea_output'), pg_catalog.current_setting('plan_cache_mode'), pg_catalog.current_setting('standard_conforming_strings'), pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'), pg_catalog.current_setting('quote_all_identifiers'), pg_catalog.current_setting('xmloption'), pg_catalog.current_setting('lock_timeout')] OPERATOR(pg_catalog.<>) ARRAY[("switchbackfn_employees".pinned_settings())[1], ("switchbackfn_employees".pinned_settings())[2], ("switchbackfn_employees".pinned_settings())[3], ("switchbackfn_employees".pinned_settings())[4], ("switchbackfn_employees".pinned_settings())[5], ("switchbackfn_employees".pinned_settings())[6], ("switchbackfn_employees".pinned_settings())[12], ("switchbackfn_employees".pinned_settings())[13], ("switchbackfn_employees".pinned_settings())[14], ("switchbackfn_employees".pinned_settings())[15], ("switchbackfn_employees".pinned_settings())[16], ("switchbackfn_employees".pinned_settings())[17], ("switchbackfn_employees".pinned_settings())[18]]
     THEN "switchbackfn_employees".pin_settings("switchbackfn_employees".pinned_settings()) END;
  _ignored text := concat("switchback_employees".share_structure(), "switchback_employees".share_fence(),
                          set_config('lock_timeout', _row_wait_ms::text, true));
  _fences bigint[] := "switchbackfn_employees".epochs();
  _writes integer := cardinality(_kinds);
  _has_standbys boolean := current_setting('synchronous_standby_names') <> '';
  _all "switchbackfn_employees".key[];
  _left integer[];
  _later integer[];
  _rounds integer := 0;
  _found record;
  _result "switchbackfn_employees".result;
  _rules smallint[];

  -- The record in hand, and the write.
  k "switchbackfn_employees".key;
  _present boolean;
  _shown boolean;
  _epoch bigint;
  _counter bigint;
  _is_unstored boolean;
  _basis record;
  _has_basis boolean;
  _is_locked boolean;
  _waits boolean;
  _kind text;
  _if_match text[];
  _if_none_match text[];
  _tags text[];
  _outcome text;
  _body jsonb;
  _given "switchbackfn_employees".record;
  _current ALIAS FOR _given;
  _record ALIAS FOR _given;
  _after "switchbackfn_employees".record;
  _stored boolean;

  -- What a round stores, with a place for each record.
  _count integer;
  _keys "switchbackfn_employees".key[];
  _wanted "switchbackfn_employees".record[];
  _applied "switchbackfn_employees".result[];
  _had_rows boolean[];
  _had_counters bigint[];
  _records "switchbackfn_employees".record[];
  _bumped bigint;
  _shared_only "switchbackfn_employees".key[];
BEGIN
  
  IF NOT (-- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) AND NOT "switchbackfn_employees".runs_users_code_when_planned() AND NOT -- The scans read nothing. They make the plan depend on the tables, and on partitions only if they are not planned away.
("switchbackfn_employees".was_bypassed() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) AND true) THEN
    RETURN;
  END IF;
  FOR _n IN 1 .. cardinality(_epochs) LOOP
    _all[_n] := "switchbackfn_employees".one_key_of(_parts[(_n - 1) * 1 + 1:_n * 1]);
  END LOOP;

  -- The reads come first, so they show only what has been committed.
  IF cardinality(_epochs) > _writes THEN
    FOR _result IN
      SELECT unnest(numbers) + _writes, outcome, epoch, counter, record, NULL
      FROM (SELECT k.numbers, CASE WHEN (k.asked IS DISTINCT FROM _fences[(k.k1 / 1 & 15)::integer + 1]) THEN 'STALE' END AS outcome, -- The epoch of the version v, as clients see it. The scan is planned away. What stays is that the plan depends on the tables.
greatest(coalesce(nullif(v.epoch, 0), 0), CASE WHEN true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)") THEN "switchbackfn_employees".least_epoch() END) AS epoch, coalesce(v.counter, 0) AS counter,
                   to_json(CASE WHEN (SELECT authority FROM "switchback_employees".fences WHERE slice = (k.k1 / 1 & 15)::integer) = 2 AND NOT "switchbackfn_employees".owes() AND NOT (SELECT "switchbackfn_employees".old_is_ahead()) THEN (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (new)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees', 'public.pay_periods']::text[])
) q WHERE q."id" = k.k1) ELSE (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1) END)::text AS record
            FROM (SELECT k1, asked, array_agg(n) AS numbers
                  FROM unnest(_all[_writes + 1:], _epochs[_writes + 1:]) WITH ORDINALITY k(k1, asked, n) GROUP BY k1, asked) k
            LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_employees".versions t WHERE t."k1" = k.k1 OFFSET 0) v ON true
            OFFSET 0) found
    LOOP
      _result.outcome := coalesce(_result.outcome, CASE WHEN _result.record IS NULL THEN 'NOT_FOUND' ELSE 'FOUND' END);
      _allowed_bytes := _allowed_bytes - coalesce(octet_length(_result.record), 0);
      IF _allowed_bytes < 0 THEN
        RAISE program_limit_exceeded USING MESSAGE = 'switchback_reply_too_large';
      END IF;
      RETURN NEXT _result;
    END LOOP;
    IF _has_standbys THEN
      _ignored := "switchbackfn_employees".require_confirmed(ARRAY(SELECT DISTINCT unnest(_all[_writes + 1:])));
    END IF;
  END IF;

  -- In the order of their keys, so that two calls do not deadlock.
  PERFORM FROM (SELECT DISTINCT k1 FROM unnest(_all[:_writes], _epochs[:_writes]) k(k1, asked)
                WHERE NOT (k.asked IS DISTINCT FROM _fences[(k.k1 / 1 & 15)::integer + 1]) ORDER BY k1) k,
    LATERAL (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]) FOR NO KEY UPDATE) locked;

  LOOP
    k := NULL;
    _count := 0;
    FOR _found IN
      SELECT unnest(numbers) AS n, key, fence, epoch, counter, present, shown
      FROM (SELECT k.numbers, ROW(k."k1")::"switchbackfn_employees".key AS key, _fences[(k.k1 / 1 & 15)::integer + 1] AS fence, -- The epoch of the version v, as clients see it. The scan is planned away. What stays is that the plan depends on the tables.
greatest(coalesce(nullif(v.epoch, 0), 0), CASE WHEN true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)") THEN "switchbackfn_employees".least_epoch() END) AS epoch, coalesce(v.counter, 0) AS counter,
                   (SELECT true FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])) IS NOT NULL AS present, true AS shown
            FROM (SELECT k1, array_agg(n::integer ORDER BY n) AS numbers FROM unnest(_all[:_writes]) WITH ORDINALITY k(k1, n)
                  WHERE _left IS NULL OR n = ANY (_left) GROUP BY k1) k
            LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_employees".versions t WHERE t."k1" = k.k1 OFFSET 0) v ON true
            ORDER BY k."k1" OFFSET 0) found
    LOOP
      IF _epochs[_found.n] IS DISTINCT FROM _found.fence THEN
        RETURN NEXT ROW(_found.n, 'STALE', 0::bigint, 0::bigint, NULL, NULL)::"switchbackfn_employees".result;
        CONTINUE;
      ELSIF (k = _found.key) IS NOT TRUE THEN
        k := _found.key;
        _present := _found.present;
        _shown := _present AND _found.shown;
        _epoch := _found.epoch;
        _counter := _found.counter;
        _is_unstored := false;
        _has_basis := false;
        _is_locked := false;
        _waits := false;
      ELSIF _waits THEN
        _later := _later || _found.n;
        CONTINUE;
      END IF;

      _kind := _kinds[_found.n];
      _if_match := string_to_array(_matches[_found.n], ',');
      _if_none_match := string_to_array(_none_matches[_found.n], ',');
      _tags := -- tags_stand reads the catalog. A version that is about to be replaced gets a mark that no tag can spell.
ARRAY['*', CASE WHEN (array_remove(_if_match || _if_none_match, '*') <> '{}') IS TRUE
                THEN concat(CASE WHEN NOT "switchbackfn_employees".tags_stand() THEN ',' END,
                            _epoch, '.', _counter) END];
      _outcome := -- A root row that a mapping's query leaves out is no record. Still, a write that must create one may not overwrite it.
CASE WHEN NOT _shown AND _kind <> 'PUT' THEN 'NOT_FOUND'
     WHEN NOT (_shown AND _if_match && _tags) AND _if_match IS NOT NULL THEN
       -- Reads still give that tag, so it is too early to say that the record has another.
       CASE WHEN _shown AND ltrim(_tags[2], ',') = ANY (_if_match) THEN 'EPOCH_OWED'
            ELSE 'PRECONDITION_FAILED' END
     WHEN _present AND _if_none_match && _tags THEN 'PRECONDITION_FAILED'
     WHEN _kind = 'DELETE' THEN 'DELETED'
     WHEN _shown THEN 'UPDATED'
     ELSE 'CREATED' END;
      IF _outcome NOT IN ('CREATED', 'UPDATED', 'DELETED') THEN
        -- As in decide(). A state that is yet to be stored makes the commit wait anyway.
        IF _outcome = 'NOT_FOUND' AND NOT _is_unstored THEN
          PERFORM FROM "switchback_employees".versions t WHERE t."k1" = k.k1 FOR KEY SHARE;
        ELSIF _outcome = 'PRECONDITION_FAILED' AND NOT _is_unstored AND _has_standbys THEN
          _ignored := "switchbackfn_employees".require_confirmed(ARRAY[k]);
        END IF;
        RETURN NEXT ROW(_found.n, _outcome, 0::bigint, 0::bigint, NULL, NULL)::"switchbackfn_employees".result;
        CONTINUE;
      END IF;

      IF _is_unstored THEN
        -- Of tick.sql. The write before this one has left its state in _given.
        IF NOT _has_basis THEN
          _rules := coalesce(_rules, "switchbackfn_employees".folding_rules());
          _basis := "switchbackfn_employees".folding_basis(k, _rules);
          _has_basis := true;
        END IF;
        -- As the delete would, so that no row comes to refer to it. In would_store's subtransaction it would make a multixact.
        IF NOT _present AND NOT _is_locked THEN
          PERFORM FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]) FOR UPDATE;
          _is_locked := true;
        END IF;
        _waits := _basis.must_fit IS NULL OR NOT "switchbackfn_employees".would_store(k, _given, _rules, _basis);
        IF _waits THEN
          _later := _later || _found.n;
          CONTINUE;
        END IF;
        _result := _applied[_count];
        _result.record := CASE WHEN _shown THEN to_json(_given) END;
      _allowed_bytes := _allowed_bytes - coalesce(octet_length(_result.record), 0);
      IF _allowed_bytes < 0 THEN
        RAISE program_limit_exceeded USING MESSAGE = 'switchback_reply_too_large';
      END IF;
      RETURN NEXT _result;
      ELSE
        _count := _count + 1;
        _keys[_count] := k;
        _had_rows[_count] := _present;
        _had_counters[_count] := _counter;
        IF _kind = 'PATCH' THEN
          _given := (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1);
        END IF;
      END IF;

      IF _kind <> 'PATCH' THEN
        _given := NULL;
      END IF;
      IF _kind <> 'DELETE' THEN
        _body := _bodies[_found.n]::jsonb;
-- From _current and _body to _record, which may be another name for _current. Each transaction pays for every
-- expression that it meets, so a PUT that gives each field plainly meets few.
IF _current."id" IS NULL AND _body ?& ARRAY['id', 'name', 'pay_history']::text[] AND _body - ARRAY['id', 'name', 'pay_history']::text[] = '{}' AND NOT (jsonb_typeof(_body -> 'pay_history') IN ('null')) THEN
  _record := "switchbackfn_employees".populate(_current, _body);
ELSE
DECLARE
  _implied jsonb;
  _elements jsonb;
  _is_put boolean := _current."id" IS NULL;
  _held "switchbackfn_employees".record;
  _unchanged text[] := '{}';
BEGIN
  IF _body - ARRAY['id', 'name', 'pay_history']::text[] <> '{}' THEN
    RAISE invalid_parameter_value USING MESSAGE = format('the record has no field %s',
      (SELECT string_agg(to_json(name)::text, ', ') FROM jsonb_object_keys(_body - ARRAY['id', 'name', 'pay_history']::text[]) name));
  END IF;
  IF _is_put THEN
    IF NOT _body ?& ARRAY['id', 'name', 'pay_history']::text[] THEN
      _implied := jsonb_build_object('id', k.k1);
    IF NOT _body ? 'pay_history' THEN
      _implied := _implied || jsonb_build_object('pay_history', ('[]'::jsonb)::jsonb::text);
    END IF;
      _body := _implied || _body;
    END IF;
  ELSIF jsonb_path_exists(_body, 'strict $.* ? (@.type() == "object")') THEN
    _body := (SELECT jsonb_object_agg(key, "switchbackfn_employees".merge_patch(CASE WHEN jsonb_typeof(value) <> 'object' THEN NULL::jsonb
WHEN key = 'pay_history' THEN to_jsonb(_current."pay_history")
                END, value)) FROM jsonb_each(_body));
  END IF;
-- JSON does not tell all of a value. One that is sent back as it was shown stays as it is. In a patch, a null always clears.
  IF jsonb_typeof(_body -> 'pay_history') IN ('null') THEN
    _held := _current;
    IF _is_put THEN
      _held := CASE WHEN _is_unstored THEN _wanted[_count] ELSE (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1) END;
    END IF;
    IF (_is_put OR _body -> 'pay_history' <> 'null') AND "switchbackfn_employees".as_last_shown(_held."pay_history")::text = (_body -> 'pay_history')::text AND _implied -> 'pay_history' IS NULL THEN
      _unchanged := _unchanged || 'pay_history'::text;
    END IF;
  END IF;
  IF NOT _is_put AND jsonb_path_exists(_body, 'strict $.* ? (@.type() == "object")') THEN
    _current := jsonb_populate_record(_current, "switchbackfn_employees".nulls_for_objects(_body));
  END IF;
  _record := "switchbackfn_employees".populate(_current, _body - _unchanged);
-- It came as text, since its own null would pass for SQL's.
  IF _implied ? 'pay_history' THEN
    _record."pay_history" := _implied ->> 'pay_history';
  END IF;
-- Where SQL's null cannot be meant, JSON's is.
  IF _is_put AND _body -> 'pay_history' = 'null' AND _implied -> 'pay_history' IS NULL THEN
    _record."pay_history" := 'null';
  END IF;
IF 'pay_history' = ANY (_unchanged) THEN
    _record."pay_history" := _held."pay_history";
  END IF;

END;
END IF;
IF (_record."id" = k.k1) IS NOT TRUE THEN
  RAISE invalid_parameter_value USING MESSAGE = 'the key in the body is not the key in the path';
END IF;
      END IF;
      _is_unstored := true;
      _present := _kind <> 'DELETE';
      _shown := _present;
      _epoch := _found.fence;
      _counter := _counter + 1;
      _wanted[_count] := _given;
      _applied[_count] := ROW(_found.n, _outcome, _epoch, _counter, NULL, NULL)::"switchbackfn_employees".result;
    END LOOP;
    EXIT WHEN _count = 0;
    _rounds := _rounds + 1;

    -- A record with no root row to lock, or one whose other tables plain SQL wrote, can have changed since the
    -- look above. Every writer raises the counter, so this compare-and-set notices.
    INSERT INTO "switchback_employees".versions AS v
    SELECT k1, epoch, counter, 2 FROM unnest(_keys, _applied)
    ON CONFLICT (k1) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter, mirrored = excluded.mirrored
    WHERE v.counter = _had_counters[array_position(_keys, ROW(v."k1")::"switchbackfn_employees".key)];
    GET DIAGNOSTICS _bumped = ROW_COUNT;
    IF _bumped <> _count THEN
      RAISE serialization_failure USING MESSAGE = 'another writer came first';
    END IF;

-- Our triggers skip a routed write, so they cannot tell its side. That matters only if a trigger of the user's writes a new table.
    _ignored := set_config('switchback.under_way_490336133', concat(pg_catalog.concat('(storing ', pg_catalog.pg_sequence_last_value('"switchbackfn_employees".password'), ')'), current_setting('switchback.under_way_490336133', true)), true);

    IF NOT (-- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)")))) THEN
      _shared_only := "switchbackfn_employees".keeping_new_rows(_keys, _wanted);
    END IF;
-- Where a record is one row.
-- Only an agent's own call comes here, so no storing is under way around it.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_employees".zone(), true) END,
       set_config('DateStyle', "switchbackfn_employees".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_employees".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_employees".own_style('bytea_output'), true) END));
    FOR _i IN 1 .. _count LOOP
      k := _keys[_i];
      _given := _wanted[_i];
      _after := NULL;
      IF _given."id" IS NULL THEN
        DELETE FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]);
      ELSIF NOT _had_rows[_i] THEN
        INSERT INTO "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" AS t ("id", "name", "pay_history") OVERRIDING SYSTEM VALUE VALUES (_given."id", _given."name", _given."pay_history") RETURNING "switchbackfn_employees".is_quiet('public.employees'), t."id", t."name", t."pay_history" INTO _stored, _after."id", _after."name", _after."pay_history";
      ELSE
        UPDATE "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t SET "name" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."name" = _given."name" THEN t."name" ELSE _given."name" END, "pay_history" = CASE WHEN record_image_eq(ROW(t."pay_history"::jsonb), ROW(_given."pay_history"::jsonb)) THEN t."pay_history" ELSE _given."pay_history" END WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]) AND record_image_ne(ROW(t."name", t."pay_history"), ROW(_given."name", _given."pay_history"))
    RETURNING "switchbackfn_employees".is_quiet('public.employees'), t."id", t."name", t."pay_history" INTO _stored, _after."id", _after."name", _after."pay_history";
        IF NOT FOUND THEN
          SELECT t."id", t."name", t."pay_history" INTO _after FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]);
        END IF;
      END IF;
      _records[_i] := _after;
    END LOOP;
    _ignored := concat(set_config('switchback.storing', '', true), concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END));
    _ignored := set_config('switchback.under_way_490336133', regexp_replace(current_setting('switchback.under_way_490336133'), '[(]storing [0-9]*[)]', ''), true);
    IF current_setting('switchback.last_note_490336133', true) <> '' THEN
      _ignored := "switchbackfn_employees".mirror_noted(false, ARRAY(SELECT unnest(_keys) EXCEPT SELECT unnest(_shared_only)));
    END IF;
    -- The form for a set costs about as much to start as that for one record costs three times.
    IF _count > 3 AND -- Whether separate clients' records may be stored by the same statements.
(-- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) AND NOT "switchbackfn_employees".could_trade_when_planned()) THEN
      _ignored := "switchbackfn_employees".mirror_forward(_keys, _records);
    ELSE
      FOR _i IN 1 .. _count LOOP
        _ignored := "switchbackfn_employees".mirror_one(_keys[_i], _records[_i]);
      END LOOP;
    END IF;
  IF current_setting('switchback.last_note_490336133', true) <> '' AND concat(current_setting('switchback.under_way_490336133', true)) = '' THEN
    _ignored := "switchbackfn_employees".mirror_noted(false);
  END IF;
    FOR _i IN 1 .. _count LOOP
      k := _keys[_i];
      _after := _records[_i];
      _result := _applied[_i];
      _result.record := to_json(_after);
      _allowed_bytes := _allowed_bytes - coalesce(octet_length(_result.record), 0);
      IF _allowed_bytes < 0 THEN
        RAISE program_limit_exceeded USING MESSAGE = 'switchback_reply_too_large';
      END IF;
      RETURN NEXT _result;
      RETURN NEXT ROW(0, 'STORED', _result.epoch, _result.counter, NULL, CASE WHEN -- An agent keeps what it is handed for as long as the index takes, so a large record waits in the outbox instead.
current_setting('switchback.posted', true) = 'own' AND coalesce(octet_length(_result.record), 0) <= 32768 THEN "switchbackfn_employees".hand_over(k, _after) END)::"switchbackfn_employees".result;
    END LOOP;

    EXIT WHEN _later IS NULL;
    -- The commit checks the last round.
    _ignored := "switchbackfn_employees".require_deferred_rules();
    _left := _later;
    _later := NULL;
    _keys := NULL;
    _wanted := NULL;
    _applied := NULL;
    _records := NULL;
  END LOOP;

  -- Only now do the writes' locks keep new triggers and rules out.
  IF _rounds > 0 THEN
    IF NOT (-- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) AND NOT "switchbackfn_employees".runs_users_code_when_planned() AND NOT -- The scans read nothing. They make the plan depend on the tables, and on partitions only if they are not planned away.
("switchbackfn_employees".was_bypassed() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) AND true) OR (CASE WHEN _rules <> '{}' THEN _rules <> "switchbackfn_employees".folding_rules() ELSE false END) THEN
      RAISE serialization_failure USING MESSAGE = 'the tables have just changed';
    END IF;
  END IF;
  RETURN NEXT ROW(0, 'ROUNDS', 0::bigint, _rounds::bigint, NULL, NULL)::"switchbackfn_employees".result;
  -- The zone is for the user's deferred triggers, which fire after this call. A SET clause would undo a local setting before that.
  _ignored := concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_employees".zone(), true) END,
-- An expression for the end of a call that fires the user's triggers, which may have hidden the server's warnings.
CASE WHEN current_setting('client_min_messages') = 'error' THEN set_config('client_min_messages', 'warning', false) END);
END $_$;

CREATE FUNCTION switchbackfn_employees.set_list(_assignments text[], _columns bit varying) RETURNS text
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN (SELECT string_agg(assignment, ', ') FROM unnest(_assignments) WITH ORDINALITY a(assignment, n) WHERE get_bit(_columns, n::integer - 1) = 1);
END $$;

CREATE FUNCTION switchbackfn_employees.shadow_read(_parts text[]) RETURNS TABLE(differs boolean, old_micros bigint, new_micros bigint)
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    SET lock_timeout TO '100ms'
    AS $$
BEGIN
  IF "switchbackfn_employees".enter_mirror() THEN
    RETURN QUERY SELECT r.differs, (extract(epoch FROM r.in_old) * 1e6)::bigint, (extract(epoch FROM r.in_new) * 1e6)::bigint
                 FROM "switchbackfn_employees".read_both(("switchbackfn_employees".keys_of(_parts))[1]) r WHERE r.differs IS NOT NULL;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.shape() RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN CASE WHEN (SELECT settled FROM "switchbackfn_employees".summary()) THEN '' ELSE 'unsettled' END;
END $$;

CREATE FUNCTION switchbackfn_employees.show_enums() RETURNS void
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    AS $$
BEGIN  END $$;

CREATE FUNCTION switchbackfn_employees.skips_only_redundant_updates(_name text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (SELECT bool_or(p.oid = 'pg_catalog.suppress_redundant_updates_trigger'::regproc) AND NOT bool_or(prosrc ~* '\mreturn\M[^;]*\m(null|old)\M')
          FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
          WHERE (tgrelid = to_regclass(_name) OR tgrelid IN (SELECT relid FROM pg_partition_tree(to_regclass(_name))))
            AND tgtype & 19 = 19 AND tgenabled <> 'D' AND pronamespace IS DISTINCT FROM to_regnamespace('"switchbackfn_employees"')) IS TRUE
     AND NOT EXISTS (SELECT FROM pg_rewrite WHERE ev_class = to_regclass(_name));
END $$;

CREATE FUNCTION switchbackfn_employees.spellings() RETURNS TABLE(relation regclass, name name, type regtype, type_name text, default_value text)
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET quote_all_identifiers TO 'off'
    AS $$
BEGIN
  -- A column's own default is among the facts.
  RETURN QUERY
    SELECT attrelid::regclass, attname, atttypid::regtype, format_type(atttypid, NULL),
           CASE WHEN attidentity <> '' THEN pg_get_serial_sequence(attrelid::regclass::text, attname) WHEN NOT atthasdef THEN typdefault END
    FROM unnest(ARRAY['public.employees', 'public.pay_periods']::text[]) listed JOIN pg_attribute ON attrelid = to_regclass(listed) AND attnum > 0 AND NOT attisdropped JOIN pg_type t ON t.oid = atttypid;
END $$;

CREATE FUNCTION switchbackfn_employees.spent(_keys switchbackfn_employees.key[]) RETURNS tid[]
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN ARRAY(SELECT v.ctid FROM unnest(_keys) k, LATERAL (SELECT t.ctid, t.epoch FROM "switchback_employees".versions t WHERE t."k1" = k.k1 OFFSET 0) v
               WHERE (SELECT true FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])) IS NULL
                 AND v.epoch < (SELECT f.epoch FROM "switchback_employees".fences f WHERE f.slice = (k.k1 / 1 & 15)::integer));
END $$;

CREATE FUNCTION switchbackfn_employees.standing_for_port() RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM "switchback_employees".boot WHERE only_row AND admitted AND started_at OPERATOR(pg_catalog.=) pg_catalog.pg_postmaster_start_time() AND "switchback_employees".is_at_home(token)) THEN
    RAISE SQLSTATE 'SB421' USING MESSAGE = 'switchback: the server has restarted, and waits for the controllers to readmit it';
  END IF;
  RETURN '{"links": []}';
END $$;

CREATE FUNCTION switchbackfn_employees.store_new(_keys switchbackfn_employees.key[], _records switchbackfn_employees.record[]) RETURNS void
    LANGUAGE plpgsql
    AS $_$
#variable_conflict use_column
DECLARE
  _outer text;
  _ignored text;
  _difference record;
  _written bigint;
  _reached boolean;
  _knotted boolean[];
  _seen_plain boolean;
  _gone1 "switchbackfn_employees".row_1[]; _changed1 "switchbackfn_employees".row_1[]; _columns1 varbit[]; _added1 "switchbackfn_employees".row_1[];
BEGIN
  SELECT array_agg(d.held) FILTER (WHERE d.kind = 'extra'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'changed'),
         array_agg(CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN array_to_string(ARRAY[-- Equal bytes are the short cut. A type's output and its cast to text may each leave something out, so both are compared.
NOT record_image_eq(ROW(w."gross"), ROW(h."gross"))
  AND ROW(w."gross", w."gross"::text)::text COLLATE "C" <> ROW(h."gross", h."gross"::text)::text]::boolean[]::integer[], '')::varbit END) FILTER (WHERE d.kind = 'changed'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'missing')
  INTO _gone1, _changed1, _columns1, _added1
  FROM (SELECT ROW(w."employee_id", w."period", w."gross")::"switchbackfn_employees".row_1 AS wanted, ROW(h."employee_id", h."period", h."gross")::"switchbackfn_employees".row_1 AS held,
        CASE WHEN w._present THEN ROW(w."employee_id")::"switchbackfn_employees".key ELSE ROW(h."employee_id")::"switchbackfn_employees".key END AS key,
        CASE WHEN h._present IS NULL THEN 'missing' WHEN w._present IS NULL THEN 'extra' ELSE 'changed' END AS kind
 FROM -- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT t."employee_id", t."period", t."gross", true AS _present FROM (WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM unnest(_records) r WHERE r."id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."period"::text AS "period", q."gross"::numeric AS "gross" FROM (
SELECT r.id AS employee_id, p.* FROM record r, jsonb_to_recordset(r.pay_history) p(period text, gross numeric)
) q) t) w
FULL JOIN (SELECT t."employee_id", t."period", t."gross", true AS _present FROM (SELECT t.* FROM unnest(_keys) k, LATERAL (SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE t."employee_id" = k.k1 OFFSET 0) t) t) h USING ("employee_id", "period")
WHERE w._present IS NULL OR h._present IS NULL OR -- Equal bytes are the short cut. A type's output and its cast to text may each leave something out, so both are compared.
NOT record_image_eq(ROW(w."gross"), ROW(h."gross"))
  AND ROW(w."gross", w."gross"::text)::text COLLATE "C" <> ROW(h."gross", h."gross"::text)::text OFFSET 0) d, LATERAL (SELECT (d.wanted).*) w, LATERAL (SELECT (d.held).*) h;
  IF _gone1 IS NOT NULL OR _changed1 IS NOT NULL OR _added1 IS NOT NULL THEN
    IF _seen_plain IS NOT TRUE AND (_changed1 IS NOT NULL OR _gone1 IS NOT NULL AND _added1 IS NOT NULL) THEN
      IF NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) AND "switchbackfn_employees".has_referred_values('public.pay_periods') THEN
        PERFORM "switchbackfn_employees".require_values_stay('public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"', '(t."employee_id") = (r."employee_id")', '(t."employee_id", t."period") = (r."employee_id", r."period")', ARRAY['employee_id', 'period', 'gross']::text[], _changed1 || _added1);
      END IF;
    END IF;
    IF (CASE current_setting('switchback.updated_490336133', true) WHEN 'keys' THEN _gone1 IS NOT NULL OR _changed1 IS NOT NULL
                                               WHEN 'rows' THEN _gone1 IS NOT NULL AND _added1 IS NOT NULL END) THEN
      -- A move lands a whole transaction, whose rows may go, come and change apart. In a shift, one that comes has a changed one's content.
      PERFORM "switchbackfn_employees".require_unreferred('public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"', '(t."employee_id", t."period") = (r."employee_id", r."period")', ARRAY['public.pay_periods']::text[], _gone1, CASE
        WHEN true OR current_setting('switchback.updated_490336133') = 'keys' OR EXISTS (
          SELECT FROM unnest(_changed1) r JOIN "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t ON (t."employee_id", t."period") = (r."employee_id", r."period") JOIN unnest(_added1) a ON (a."employee_id") = (r."employee_id")
          WHERE to_jsonb(t.*) @> (to_jsonb(a.*) - ARRAY['employee_id', 'period']::text[])) THEN _changed1 END);
    END IF;
    _outer := concat(current_setting('switchback.under_way_490336133', true), '|', current_setting('switchback.storing', true));
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), set_config('switchback.under_way_490336133', concat(pg_catalog.concat('(storing ', pg_catalog.pg_sequence_last_value('"switchbackfn_employees".password'), ')'), current_setting('switchback.under_way_490336133', true)), true), concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_employees".zone(), true) END,
       set_config('DateStyle', "switchbackfn_employees".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_employees".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_employees".own_style('bytea_output'), true) END));
    IF _seen_plain IS NOT TRUE OR false OR _gone1 IS NOT NULL THEN
    IF _seen_plain IS NOT TRUE THEN
      SELECT CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN "switchbackfn_employees".knotted() END INTO _knotted;
    END IF;
    -- First those of the other tables, and then those that the one statement has left.
    FOR _pass IN 1 .. 2 LOOP
      IF coalesce(_knotted[2], false) = (_pass = 2) THEN
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _gone1 IS NOT NULL THEN
      IF cardinality(_gone1) = 1 THEN
        DECLARE
          r "switchbackfn_employees".row_1 := _gone1[1];
        BEGIN
          DELETE FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE (t."employee_id", t."period") = (r."employee_id", r."period");
        END;
      ELSE
        -- Going by ctid leaves the planner one way in, so a plan made while the table was empty stays good.
-- Inside the DELETE, a column of the table could take the variable's place.
WITH _places AS (SELECT (SELECT t.ctid FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE (t."employee_id", t."period") = (r."employee_id", r."period")) FROM unnest(_gone1) r)
DELETE FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" WHERE ctid = ANY (ARRAY(TABLE _places));
      END IF;

    END IF;
      END IF;
      EXIT WHEN _knotted IS NULL OR _pass = 2;
      DECLARE
        _parts text[] := '{}';
        _expected bigint := 0;
        _possible boolean := true;
      BEGIN
        IF _knotted[2] AND _gone1 IS NOT NULL THEN
          _parts := array_append(_parts, format('DELETE FROM %s t USING unnest($%s) r WHERE %s', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"', 1, '(t."employee_id", t."period") = (r."employee_id", r."period")'));
          _expected := _expected + cardinality(_gone1);
        END IF;
        IF _knotted[2] AND _changed1 IS NOT NULL THEN
          SELECT _parts || array_agg("switchbackfn_employees".update_of('"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"', list, '(t."employee_id", t."period") = (r."employee_id", r."period")', format(
                   '(SELECT (g.wanted).* FROM (SELECT unnest($%s) AS wanted, unnest($%s) AS columns) g WHERE g.columns = %L)',
                   1 + 1, 1 + 2, columns))), _expected + coalesce(sum(size), 0),
                 _possible AND NOT (count(*) > 1 AND "switchbackfn_employees".has_statement_triggers_on_columns('public.pay_periods'))
          INTO _parts, _expected, _possible
          FROM "switchbackfn_employees".column_sets(ARRAY['"gross" = r."gross"']::text[], _columns1);
        END IF;
        IF _knotted[2] AND _added1 IS NOT NULL THEN
          _parts := array_append(_parts, format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM unnest($%s) r',
                                                '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"', '"employee_id", "period", "gross"', 'r."employee_id", r."period", r."gross"', 1 + 3));
          _expected := _expected + cardinality(_added1);
        END IF;
        -- More parts than this would take the planner too much memory.
        IF _possible AND cardinality(_parts) BETWEEN 2 AND 200 THEN
          BEGIN
            EXECUTE 'WITH ' || "switchbackfn_employees".as_one_statement(_parts) INTO _written USING _gone1, _changed1, _columns1, _added1;
            IF _written < _expected THEN
              RAISE triggered_data_change_violation;
            END IF;
            IF _knotted[2] THEN
              _gone1 := NULL; _changed1 := NULL; _columns1 := NULL; _added1 := NULL;
            END IF;
          -- A trigger or a unique rule wants the rows one statement at a time.
          EXCEPTION WHEN triggered_data_change_violation OR unique_violation OR exclusion_violation THEN
            NULL;
          END;
        END IF;
      END;
    END LOOP;
    END IF;
  IF cardinality(_changed1) = 1 AND _columns1[1] IS NULL THEN
    DECLARE
      r "switchbackfn_employees".row_1 := _changed1[1];
    BEGIN
      UPDATE "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t SET "gross" = r."gross" WHERE (t."employee_id", t."period") = (r."employee_id", r."period");
    END;
  ELSIF _changed1 IS NOT NULL THEN
    _reached := true;
    IF cardinality(_changed1) > 1 AND (true OR current_setting('switchback.parking_490336133', true) = 'on') IS TRUE AND "switchbackfn_employees".has_unique_rules('public.pay_periods') THEN
      _reached := "switchbackfn_employees".update_in_some_order('public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"', '(t."employee_id", t."period") = (r."employee_id", r."period")',
                                               ARRAY['"gross" = r."gross"']::text[], _changed1, _columns1, 'r."employee_id", r."period"');
    ELSIF _columns1[1] IS NULL THEN
      UPDATE "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t SET "gross" = r."gross"
FROM (SELECT r.*, (SELECT t.ctid FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE (t."employee_id", t."period") = (r."employee_id", r."period")) AS _place FROM unnest(_changed1) r OFFSET 0) r
WHERE t.ctid = r._place;
    ELSE
      _reached := "switchbackfn_employees".update_columns('public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"', '(t."employee_id", t."period") = (r."employee_id", r."period")',
                                         ARRAY['"gross" = r."gross"']::text[], _changed1, _columns1);
    END IF;
    IF NOT _reached THEN

    END IF;
  END IF;
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _added1 IS NOT NULL THEN
      IF cardinality(_added1) = 1 THEN
        DECLARE
          r "switchbackfn_employees".row_1 := _added1[1];
        BEGIN
          INSERT INTO "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" ("employee_id", "period", "gross") OVERRIDING SYSTEM VALUE VALUES (r."employee_id", r."period", r."gross");
        END;
      ELSE
        INSERT INTO "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" ("employee_id", "period", "gross") OVERRIDING SYSTEM VALUE SELECT r."employee_id", r."period", r."gross" FROM unnest(_added1) r;
      END IF;

    END IF;
    _ignored := concat(concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END), set_config('switchback.under_way_490336133', split_part(_outer, '|', 1), true),
                       set_config('switchback.storing', split_part(_outer, '|', -1), true));
  END IF;
END $_$;

CREATE FUNCTION switchbackfn_employees.store_old(_keys switchbackfn_employees.key[], _records switchbackfn_employees.record[]) RETURNS void
    LANGUAGE plpgsql
    AS $_$
#variable_conflict use_column
DECLARE
  _outer text;
  _ignored text;
  _difference record;
  _written bigint;
  _reached boolean;
  _knotted boolean[];
  _seen_plain boolean;
  _gone0 "switchbackfn_employees".row_0[]; _changed0 "switchbackfn_employees".row_0[]; _columns0 varbit[]; _added0 "switchbackfn_employees".row_0[];
BEGIN
  SELECT array_agg(d.held) FILTER (WHERE d.kind = 'extra'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'changed'),
         array_agg(CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN array_to_string(ARRAY[w."name" IS DISTINCT FROM h."name", -- Equal bytes are the short cut. A type's output and its cast to text may each leave something out, so both are compared.
NOT record_image_eq(ROW(w."pay_history"), ROW(h."pay_history"))
  AND ROW(w."pay_history", w."pay_history"::text)::text COLLATE "C" <> ROW(h."pay_history", h."pay_history"::text)::text]::boolean[]::integer[], '')::varbit END) FILTER (WHERE d.kind = 'changed'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'missing')
  INTO _gone0, _changed0, _columns0, _added0
  FROM (SELECT ROW(w."id", w."name", w."pay_history")::"switchbackfn_employees".row_0 AS wanted, ROW(h."id", h."name", h."pay_history")::"switchbackfn_employees".row_0 AS held,
        CASE WHEN w._present THEN ROW(w."id")::"switchbackfn_employees".key ELSE ROW(h."id")::"switchbackfn_employees".key END AS key,
        CASE WHEN h._present IS NULL THEN 'missing' WHEN w._present IS NULL THEN 'extra' ELSE 'changed' END AS kind
 FROM -- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT t."id", t."name", t."pay_history", true AS _present FROM (WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM unnest(_records) r WHERE r."id" IS NOT NULL)
SELECT q."id"::bigint AS "id", q."name"::text AS "name", q."pay_history"::jsonb AS "pay_history" FROM (
SELECT "id", "name", "pay_history" FROM record
) q) t) w
FULL JOIN (SELECT t."id", t."name", t."pay_history", true AS _present FROM (SELECT t.* FROM unnest(_keys) k, LATERAL (SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 OFFSET 0) t) t) h USING ("id")
WHERE w._present IS NULL OR h._present IS NULL OR w."name" IS DISTINCT FROM h."name" OR -- Equal bytes are the short cut. A type's output and its cast to text may each leave something out, so both are compared.
NOT record_image_eq(ROW(w."pay_history"), ROW(h."pay_history"))
  AND ROW(w."pay_history", w."pay_history"::text)::text COLLATE "C" <> ROW(h."pay_history", h."pay_history"::text)::text OFFSET 0) d, LATERAL (SELECT (d.wanted).*) w, LATERAL (SELECT (d.held).*) h;
  IF _gone0 IS NOT NULL OR _changed0 IS NOT NULL OR _added0 IS NOT NULL THEN

    _outer := concat(current_setting('switchback.under_way_490336133', true), '|', current_setting('switchback.storing', true));
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), set_config('switchback.under_way_490336133', concat(pg_catalog.concat('(storing ', pg_catalog.pg_sequence_last_value('"switchbackfn_employees".password'), ')'), current_setting('switchback.under_way_490336133', true)), true), concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_employees".zone(), true) END,
       set_config('DateStyle', "switchbackfn_employees".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_employees".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_employees".own_style('bytea_output'), true) END));
    IF _seen_plain IS NOT TRUE OR false OR _gone0 IS NOT NULL THEN
    IF _seen_plain IS NOT TRUE THEN
      SELECT CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN "switchbackfn_employees".knotted() END INTO _knotted;
    END IF;
    -- First those of the other tables, and then those that the one statement has left.
    FOR _pass IN 1 .. 2 LOOP
      IF coalesce(_knotted[1], false) = (_pass = 2) THEN
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _gone0 IS NOT NULL THEN
      IF cardinality(_gone0) = 1 THEN
        DECLARE
          r "switchbackfn_employees".row_0 := _gone0[1];
        BEGIN
          DELETE FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE (t."id") = (r."id");
        END;
      ELSE
        -- Going by ctid leaves the planner one way in, so a plan made while the table was empty stays good.
-- Inside the DELETE, a column of the table could take the variable's place.
WITH _places AS (SELECT (SELECT t.ctid FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE (t."id") = (r."id")) FROM unnest(_gone0) r)
DELETE FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE ctid = ANY (ARRAY(TABLE _places));
      END IF;
      GET DIAGNOSTICS _written = ROW_COUNT;
      -- An earlier statement's trigger or cascade may have taken the others.
      IF _written < cardinality(_gone0) THEN
        PERFORM "switchbackfn_employees".refuse_cancelled() FROM unnest(_gone0) r WHERE (SELECT true FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE (t."id") = (r."id"));
      END IF;
    END IF;
      END IF;
      EXIT WHEN _knotted IS NULL OR _pass = 2;
      DECLARE
        _parts text[] := '{}';
        _expected bigint := 0;
        _possible boolean := true;
      BEGIN
        IF _knotted[1] AND _gone0 IS NOT NULL THEN
          _parts := array_append(_parts, format('DELETE FROM %s t USING unnest($%s) r WHERE %s', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', 1, '(t."id") = (r."id")'));
          _expected := _expected + cardinality(_gone0);
        END IF;
        IF _knotted[1] AND _changed0 IS NOT NULL THEN
          SELECT _parts || array_agg("switchbackfn_employees".update_of('"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', list, '(t."id") = (r."id")', format(
                   '(SELECT (g.wanted).* FROM (SELECT unnest($%s) AS wanted, unnest($%s) AS columns) g WHERE g.columns = %L)',
                   1 + 1, 1 + 2, columns))), _expected + coalesce(sum(size), 0),
                 _possible AND NOT (count(*) > 1 AND "switchbackfn_employees".has_statement_triggers_on_columns('public.employees'))
          INTO _parts, _expected, _possible
          FROM "switchbackfn_employees".column_sets(ARRAY['"name" = r."name"', '"pay_history" = r."pay_history"']::text[], _columns0);
        END IF;
        IF _knotted[1] AND _added0 IS NOT NULL THEN
          _parts := array_append(_parts, format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM unnest($%s) r',
                                                '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', '"id", "name", "pay_history"', 'r."id", r."name", r."pay_history"', 1 + 3));
          _expected := _expected + cardinality(_added0);
        END IF;
        -- More parts than this would take the planner too much memory.
        IF _possible AND cardinality(_parts) BETWEEN 2 AND 200 THEN
          BEGIN
            EXECUTE 'WITH ' || "switchbackfn_employees".as_one_statement(_parts) INTO _written USING _gone0, _changed0, _columns0, _added0;
            IF _written < _expected THEN
              RAISE triggered_data_change_violation;
            END IF;
            IF _knotted[1] THEN
              _gone0 := NULL; _changed0 := NULL; _columns0 := NULL; _added0 := NULL;
            END IF;
          -- A trigger or a unique rule wants the rows one statement at a time.
          EXCEPTION WHEN triggered_data_change_violation OR unique_violation OR exclusion_violation THEN
            NULL;
          END;
        END IF;
      END;
    END LOOP;
    END IF;
  IF cardinality(_changed0) = 1 AND _columns0[1] IS NULL THEN
    DECLARE
      r "switchbackfn_employees".row_0 := _changed0[1];
    BEGIN
      UPDATE "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t SET "name" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."name" = r."name" THEN t."name" ELSE r."name" END, "pay_history" = CASE WHEN record_image_eq(ROW(t."pay_history"::jsonb), ROW(r."pay_history"::jsonb)) THEN t."pay_history" ELSE r."pay_history" END WHERE (t."id") = (r."id");
    END;
  ELSIF _changed0 IS NOT NULL THEN
    _reached := true;
    IF cardinality(_changed0) > 1 AND (true OR current_setting('switchback.parking_490336133', true) = 'on') IS TRUE AND "switchbackfn_employees".has_unique_rules('public.employees') THEN
      _reached := "switchbackfn_employees".update_in_some_order('public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', '(t."id") = (r."id")',
                                               ARRAY['"name" = r."name"', '"pay_history" = r."pay_history"']::text[], _changed0, _columns0, 'r."id"');
    ELSIF _columns0[1] IS NULL THEN
      UPDATE "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t SET "name" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."name" = r."name" THEN t."name" ELSE r."name" END, "pay_history" = CASE WHEN record_image_eq(ROW(t."pay_history"::jsonb), ROW(r."pay_history"::jsonb)) THEN t."pay_history" ELSE r."pay_history" END
FROM (SELECT r.*, (SELECT t.ctid FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE (t."id") = (r."id")) AS _place FROM unnest(_changed0) r OFFSET 0) r
WHERE t.ctid = r._place;
    ELSE
      _reached := "switchbackfn_employees".update_columns('public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', '(t."id") = (r."id")',
                                         ARRAY['"name" = r."name"', '"pay_history" = r."pay_history"']::text[], _changed0, _columns0);
    END IF;
    IF NOT _reached THEN
        -- A trigger may drop an update whose values an earlier trigger has put there, or has turned into those that are there.
        PERFORM "switchbackfn_employees".refuse_cancelled()
        FROM (SELECT unnest(_changed0) AS wanted, unnest(_columns0) AS columns) asked, LATERAL (SELECT (asked.wanted).*) w
        WHERE (SELECT bit_count(asked.columns & array_to_string(ARRAY[w."name" IS DISTINCT FROM h."name", -- Equal bytes are the short cut. A type's output and its cast to text may each leave something out, so both are compared.
NOT record_image_eq(ROW(w."pay_history"), ROW(h."pay_history"))
  AND ROW(w."pay_history", w."pay_history"::text)::text COLLATE "C" <> ROW(h."pay_history", h."pay_history"::text)::text]::boolean[]::integer[], '')::varbit) = 0 OR "switchbackfn_employees".skips_only_redundant_updates('public.employees')
               FROM (SELECT t."id", t."name", t."pay_history" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE (t."id") = (w."id")) h) IS NOT TRUE;
    END IF;
  END IF;
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _added0 IS NOT NULL THEN
      IF cardinality(_added0) = 1 THEN
        DECLARE
          r "switchbackfn_employees".row_0 := _added0[1];
        BEGIN
          INSERT INTO "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" ("id", "name", "pay_history") OVERRIDING SYSTEM VALUE VALUES (r."id", r."name", r."pay_history");
        END;
      ELSE
        INSERT INTO "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" ("id", "name", "pay_history") OVERRIDING SYSTEM VALUE SELECT r."id", r."name", r."pay_history" FROM unnest(_added0) r;
      END IF;
      GET DIAGNOSTICS _written = ROW_COUNT;
      IF _written < cardinality(_added0) THEN
        PERFORM "switchbackfn_employees".refuse_cancelled();
      END IF;
    END IF;
    _ignored := concat(concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END), set_config('switchback.under_way_490336133', split_part(_outer, '|', 1), true),
                       set_config('switchback.storing', split_part(_outer, '|', -1), true));
  END IF;
END $_$;

CREATE FUNCTION switchbackfn_employees.store_old_one(k switchbackfn_employees.key, _record switchbackfn_employees.record) RETURNS void
    LANGUAGE plpgsql
    AS $_$
#variable_conflict use_column
DECLARE
  _outer text;
  _ignored text;
  _difference record;
  _written bigint;
  _reached boolean;
  _knotted boolean[];
  _seen_plain boolean;
  _gone0 "switchbackfn_employees".row_0[]; _changed0 "switchbackfn_employees".row_0[]; _columns0 varbit[]; _added0 "switchbackfn_employees".row_0[];
BEGIN
  -- Starting the three aggregates would cost more than sorting a few rows here. Of a row that goes, only the identity is needed.
  FOR _difference IN SELECT ROW("id", w."name", w."pay_history")::"switchbackfn_employees".row_0 AS _row, w._present AS _wanted, h._present AS _held, CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN array_to_string(ARRAY[w."name" IS DISTINCT FROM h."name", -- Equal bytes are the short cut. A type's output and its cast to text may each leave something out, so both are compared.
NOT record_image_eq(ROW(w."pay_history"), ROW(h."pay_history"))
  AND ROW(w."pay_history", w."pay_history"::text)::text COLLATE "C" <> ROW(h."pay_history", h."pay_history"::text)::text]::boolean[]::integer[], '')::varbit END AS _columns
                     FROM -- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT t."id", t."name", t."pay_history", true AS _present FROM (WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM (SELECT (_record).*) r WHERE r."id" IS NOT NULL)
SELECT q."id"::bigint AS "id", q."name"::text AS "name", q."pay_history"::jsonb AS "pay_history" FROM (
SELECT "id", "name", "pay_history" FROM record
) q) t) w
FULL JOIN (SELECT t."id", t."name", t."pay_history", true AS _present FROM (-- Planned by itself, or a join might read the whole of another index for the sake of its order.
SELECT "id", "name", "pay_history" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 OFFSET 0) t) h USING ("id")
WHERE w._present IS NULL OR h._present IS NULL OR w."name" IS DISTINCT FROM h."name" OR
-- Stricter than the tests below, and far cheaper to start. At worst a row is written again with an equal value.
NOT record_image_eq(ROW(w."pay_history"), ROW(h."pay_history")) LOOP
    -- This spares what follows a statement each.
    _seen_plain := _difference._columns IS NULL;
    IF _difference._held AND _difference._wanted THEN
      _changed0 := array_append(_changed0, _difference._row);
      _columns0 := array_append(_columns0, _difference._columns);
    ELSIF _difference._wanted THEN
      _added0 := array_append(_added0, _difference._row);
    ELSE
      _gone0 := array_append(_gone0, _difference._row);
    END IF;
  END LOOP;
  IF _gone0 IS NOT NULL OR _changed0 IS NOT NULL OR _added0 IS NOT NULL THEN

    _outer := concat(current_setting('switchback.under_way_490336133', true), '|', current_setting('switchback.storing', true));
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), set_config('switchback.under_way_490336133', concat(pg_catalog.concat('(storing ', pg_catalog.pg_sequence_last_value('"switchbackfn_employees".password'), ')'), current_setting('switchback.under_way_490336133', true)), true), concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_employees".zone(), true) END,
       set_config('DateStyle', "switchbackfn_employees".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_employees".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_employees".own_style('bytea_output'), true) END));
    IF _seen_plain IS NOT TRUE OR false OR _gone0 IS NOT NULL THEN
    IF _seen_plain IS NOT TRUE THEN
      SELECT CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN "switchbackfn_employees".knotted() END INTO _knotted;
    END IF;
    -- First those of the other tables, and then those that the one statement has left.
    FOR _pass IN 1 .. 2 LOOP
      IF coalesce(_knotted[1], false) = (_pass = 2) THEN
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _gone0 IS NOT NULL THEN
      IF cardinality(_gone0) = 1 THEN
        DECLARE
          r "switchbackfn_employees".row_0 := _gone0[1];
        BEGIN
          DELETE FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE (t."id") = (r."id");
        END;
      ELSE
        -- Going by ctid leaves the planner one way in, so a plan made while the table was empty stays good.
-- Inside the DELETE, a column of the table could take the variable's place.
WITH _places AS (SELECT (SELECT t.ctid FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE (t."id") = (r."id")) FROM unnest(_gone0) r)
DELETE FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE ctid = ANY (ARRAY(TABLE _places));
      END IF;
      GET DIAGNOSTICS _written = ROW_COUNT;
      -- An earlier statement's trigger or cascade may have taken the others.
      IF _written < cardinality(_gone0) THEN
        PERFORM "switchbackfn_employees".refuse_cancelled() FROM unnest(_gone0) r WHERE (SELECT true FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE (t."id") = (r."id"));
      END IF;
    END IF;
      END IF;
      EXIT WHEN _knotted IS NULL OR _pass = 2;
      DECLARE
        _parts text[] := '{}';
        _expected bigint := 0;
        _possible boolean := true;
      BEGIN
        IF _knotted[1] AND _gone0 IS NOT NULL THEN
          _parts := array_append(_parts, format('DELETE FROM %s t USING unnest($%s) r WHERE %s', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', 1, '(t."id") = (r."id")'));
          _expected := _expected + cardinality(_gone0);
        END IF;
        IF _knotted[1] AND _changed0 IS NOT NULL THEN
          SELECT _parts || array_agg("switchbackfn_employees".update_of('"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', list, '(t."id") = (r."id")', format(
                   '(SELECT (g.wanted).* FROM (SELECT unnest($%s) AS wanted, unnest($%s) AS columns) g WHERE g.columns = %L)',
                   1 + 1, 1 + 2, columns))), _expected + coalesce(sum(size), 0),
                 _possible AND NOT (count(*) > 1 AND "switchbackfn_employees".has_statement_triggers_on_columns('public.employees'))
          INTO _parts, _expected, _possible
          FROM "switchbackfn_employees".column_sets(ARRAY['"name" = r."name"', '"pay_history" = r."pay_history"']::text[], _columns0);
        END IF;
        IF _knotted[1] AND _added0 IS NOT NULL THEN
          _parts := array_append(_parts, format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM unnest($%s) r',
                                                '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', '"id", "name", "pay_history"', 'r."id", r."name", r."pay_history"', 1 + 3));
          _expected := _expected + cardinality(_added0);
        END IF;
        -- More parts than this would take the planner too much memory.
        IF _possible AND cardinality(_parts) BETWEEN 2 AND 200 THEN
          BEGIN
            EXECUTE 'WITH ' || "switchbackfn_employees".as_one_statement(_parts) INTO _written USING _gone0, _changed0, _columns0, _added0;
            IF _written < _expected THEN
              RAISE triggered_data_change_violation;
            END IF;
            IF _knotted[1] THEN
              _gone0 := NULL; _changed0 := NULL; _columns0 := NULL; _added0 := NULL;
            END IF;
          -- A trigger or a unique rule wants the rows one statement at a time.
          EXCEPTION WHEN triggered_data_change_violation OR unique_violation OR exclusion_violation THEN
            NULL;
          END;
        END IF;
      END;
    END LOOP;
    END IF;
  IF cardinality(_changed0) = 1 AND _columns0[1] IS NULL THEN
    DECLARE
      r "switchbackfn_employees".row_0 := _changed0[1];
    BEGIN
      UPDATE "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t SET "name" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."name" = r."name" THEN t."name" ELSE r."name" END, "pay_history" = CASE WHEN record_image_eq(ROW(t."pay_history"::jsonb), ROW(r."pay_history"::jsonb)) THEN t."pay_history" ELSE r."pay_history" END WHERE (t."id") = (r."id");
    END;
  ELSIF _changed0 IS NOT NULL THEN
    _reached := true;
    IF cardinality(_changed0) > 1 AND (true OR current_setting('switchback.parking_490336133', true) = 'on') IS TRUE AND "switchbackfn_employees".has_unique_rules('public.employees') THEN
      _reached := "switchbackfn_employees".update_in_some_order('public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', '(t."id") = (r."id")',
                                               ARRAY['"name" = r."name"', '"pay_history" = r."pay_history"']::text[], _changed0, _columns0, 'r."id"');
    ELSIF _columns0[1] IS NULL THEN
      UPDATE "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t SET "name" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."name" = r."name" THEN t."name" ELSE r."name" END, "pay_history" = CASE WHEN record_image_eq(ROW(t."pay_history"::jsonb), ROW(r."pay_history"::jsonb)) THEN t."pay_history" ELSE r."pay_history" END
FROM (SELECT r.*, (SELECT t.ctid FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE (t."id") = (r."id")) AS _place FROM unnest(_changed0) r OFFSET 0) r
WHERE t.ctid = r._place;
    ELSE
      _reached := "switchbackfn_employees".update_columns('public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', '(t."id") = (r."id")',
                                         ARRAY['"name" = r."name"', '"pay_history" = r."pay_history"']::text[], _changed0, _columns0);
    END IF;
    IF NOT _reached THEN
        -- A trigger may drop an update whose values an earlier trigger has put there, or has turned into those that are there.
        PERFORM "switchbackfn_employees".refuse_cancelled()
        FROM (SELECT unnest(_changed0) AS wanted, unnest(_columns0) AS columns) asked, LATERAL (SELECT (asked.wanted).*) w
        WHERE (SELECT bit_count(asked.columns & array_to_string(ARRAY[w."name" IS DISTINCT FROM h."name", -- Equal bytes are the short cut. A type's output and its cast to text may each leave something out, so both are compared.
NOT record_image_eq(ROW(w."pay_history"), ROW(h."pay_history"))
  AND ROW(w."pay_history", w."pay_history"::text)::text COLLATE "C" <> ROW(h."pay_history", h."pay_history"::text)::text]::boolean[]::integer[], '')::varbit) = 0 OR "switchbackfn_employees".skips_only_redundant_updates('public.employees')
               FROM (SELECT t."id", t."name", t."pay_history" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE (t."id") = (w."id")) h) IS NOT TRUE;
    END IF;
  END IF;
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _added0 IS NOT NULL THEN
      IF cardinality(_added0) = 1 THEN
        DECLARE
          r "switchbackfn_employees".row_0 := _added0[1];
        BEGIN
          INSERT INTO "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" ("id", "name", "pay_history") OVERRIDING SYSTEM VALUE VALUES (r."id", r."name", r."pay_history");
        END;
      ELSE
        INSERT INTO "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" ("id", "name", "pay_history") OVERRIDING SYSTEM VALUE SELECT r."id", r."name", r."pay_history" FROM unnest(_added0) r;
      END IF;
      GET DIAGNOSTICS _written = ROW_COUNT;
      IF _written < cardinality(_added0) THEN
        PERFORM "switchbackfn_employees".refuse_cancelled();
      END IF;
    END IF;
    _ignored := concat(concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END), set_config('switchback.under_way_490336133', split_part(_outer, '|', 1), true),
                       set_config('switchback.storing', split_part(_outer, '|', -1), true));
  END IF;
END $_$;

CREATE FUNCTION switchbackfn_employees.store_old_only(_keys switchbackfn_employees.key[], _records switchbackfn_employees.record[]) RETURNS void
    LANGUAGE plpgsql
    AS $_$
#variable_conflict use_column
DECLARE
  _outer text;
  _ignored text;
  _difference record;
  _written bigint;
  _reached boolean;
  _knotted boolean[];
  _seen_plain boolean;
  _gone0 "switchbackfn_employees".row_0[]; _changed0 "switchbackfn_employees".row_0[]; _columns0 varbit[]; _added0 "switchbackfn_employees".row_0[];
BEGIN
  SELECT array_agg(d.held) FILTER (WHERE d.kind = 'extra'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'changed'),
         array_agg(CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN array_to_string(ARRAY[w."name" IS DISTINCT FROM h."name", -- Equal bytes are the short cut. A type's output and its cast to text may each leave something out, so both are compared.
NOT record_image_eq(ROW(w."pay_history"), ROW(h."pay_history"))
  AND ROW(w."pay_history", w."pay_history"::text)::text COLLATE "C" <> ROW(h."pay_history", h."pay_history"::text)::text]::boolean[]::integer[], '')::varbit END) FILTER (WHERE d.kind = 'changed'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'missing')
  INTO _gone0, _changed0, _columns0, _added0
  FROM (SELECT ROW(w."id", w."name", w."pay_history")::"switchbackfn_employees".row_0 AS wanted, ROW(h."id", h."name", h."pay_history")::"switchbackfn_employees".row_0 AS held,
        CASE WHEN w._present THEN ROW(w."id")::"switchbackfn_employees".key ELSE ROW(h."id")::"switchbackfn_employees".key END AS key,
        CASE WHEN h._present IS NULL THEN 'missing' WHEN w._present IS NULL THEN 'extra' ELSE 'changed' END AS kind
 FROM -- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT t."id", t."name", t."pay_history", true AS _present FROM (WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM unnest(_records) r WHERE r."id" IS NOT NULL)
SELECT q."id"::bigint AS "id", q."name"::text AS "name", q."pay_history"::jsonb AS "pay_history" FROM (
SELECT "id", "name", "pay_history" FROM record
) q) t) w
FULL JOIN (SELECT t."id", t."name", t."pay_history", true AS _present FROM (SELECT t.* FROM unnest(_keys) k, LATERAL (SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 OFFSET 0) t) t) h USING ("id")
WHERE w._present IS NULL OR h._present IS NULL OR w."name" IS DISTINCT FROM h."name" OR -- Equal bytes are the short cut. A type's output and its cast to text may each leave something out, so both are compared.
NOT record_image_eq(ROW(w."pay_history"), ROW(h."pay_history"))
  AND ROW(w."pay_history", w."pay_history"::text)::text COLLATE "C" <> ROW(h."pay_history", h."pay_history"::text)::text OFFSET 0) d, LATERAL (SELECT (d.wanted).*) w, LATERAL (SELECT (d.held).*) h;
  IF _gone0 IS NOT NULL OR _changed0 IS NOT NULL OR _added0 IS NOT NULL THEN

    _outer := concat(current_setting('switchback.under_way_490336133', true), '|', current_setting('switchback.storing', true));
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), set_config('switchback.under_way_490336133', concat(pg_catalog.concat('(storing ', pg_catalog.pg_sequence_last_value('"switchbackfn_employees".password'), ')'), current_setting('switchback.under_way_490336133', true)), true), concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_employees".zone(), true) END,
       set_config('DateStyle', "switchbackfn_employees".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_employees".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_employees".own_style('bytea_output'), true) END));
    IF _seen_plain IS NOT TRUE OR false OR _gone0 IS NOT NULL THEN
    IF _seen_plain IS NOT TRUE THEN
      SELECT CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN "switchbackfn_employees".knotted() END INTO _knotted;
    END IF;
    -- First those of the other tables, and then those that the one statement has left.
    FOR _pass IN 1 .. 2 LOOP
      IF coalesce(_knotted[1], false) = (_pass = 2) THEN
    -- The new layout shares this table, so its rows are not the mirror's to delete.
    IF _gone0 IS NOT NULL THEN
      RAISE check_violation USING MESSAGE = format('it leaves a row of %s out of its record', 'public.employees');
    END IF;
      END IF;
      EXIT WHEN _knotted IS NULL OR _pass = 2;
      DECLARE
        _parts text[] := '{}';
        _expected bigint := 0;
        _possible boolean := true;
      BEGIN

        IF _knotted[1] AND _changed0 IS NOT NULL THEN
          SELECT _parts || array_agg("switchbackfn_employees".update_of('"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', list, '(t."id") = (r."id")', format(
                   '(SELECT (g.wanted).* FROM (SELECT unnest($%s) AS wanted, unnest($%s) AS columns) g WHERE g.columns = %L)',
                   1 + 1, 1 + 2, columns))), _expected + coalesce(sum(size), 0),
                 _possible AND NOT (count(*) > 1 AND "switchbackfn_employees".has_statement_triggers_on_columns('public.employees'))
          INTO _parts, _expected, _possible
          FROM "switchbackfn_employees".column_sets(ARRAY['"name" = r."name"', '"pay_history" = r."pay_history"']::text[], _columns0);
        END IF;
        IF _knotted[1] AND _added0 IS NOT NULL THEN
          _parts := array_append(_parts, format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM unnest($%s) r',
                                                '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', '"id", "name", "pay_history"', 'r."id", r."name", r."pay_history"', 1 + 3));
          _expected := _expected + cardinality(_added0);
        END IF;
        -- More parts than this would take the planner too much memory.
        IF _possible AND cardinality(_parts) BETWEEN 2 AND 200 THEN
          BEGIN
            EXECUTE 'WITH ' || "switchbackfn_employees".as_one_statement(_parts) INTO _written USING _gone0, _changed0, _columns0, _added0;
            IF _written < _expected THEN
              RAISE triggered_data_change_violation;
            END IF;
            IF _knotted[1] THEN
               _changed0 := NULL; _columns0 := NULL; _added0 := NULL;
            END IF;
          -- A trigger or a unique rule wants the rows one statement at a time.
          EXCEPTION WHEN triggered_data_change_violation OR unique_violation OR exclusion_violation THEN
            NULL;
          END;
        END IF;
      END;
    END LOOP;
    END IF;
  IF cardinality(_changed0) = 1 AND _columns0[1] IS NULL THEN
    DECLARE
      r "switchbackfn_employees".row_0 := _changed0[1];
    BEGIN
      UPDATE "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t SET "name" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."name" = r."name" THEN t."name" ELSE r."name" END, "pay_history" = CASE WHEN record_image_eq(ROW(t."pay_history"::jsonb), ROW(r."pay_history"::jsonb)) THEN t."pay_history" ELSE r."pay_history" END WHERE (t."id") = (r."id");
    END;
  ELSIF _changed0 IS NOT NULL THEN
    _reached := true;
    IF cardinality(_changed0) > 1 AND (true OR current_setting('switchback.parking_490336133', true) = 'on') IS TRUE AND "switchbackfn_employees".has_unique_rules('public.employees') THEN
      _reached := "switchbackfn_employees".update_in_some_order('public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', '(t."id") = (r."id")',
                                               ARRAY['"name" = r."name"', '"pay_history" = r."pay_history"']::text[], _changed0, _columns0, 'r."id"');
    ELSIF _columns0[1] IS NULL THEN
      UPDATE "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t SET "name" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."name" = r."name" THEN t."name" ELSE r."name" END, "pay_history" = CASE WHEN record_image_eq(ROW(t."pay_history"::jsonb), ROW(r."pay_history"::jsonb)) THEN t."pay_history" ELSE r."pay_history" END
FROM (SELECT r.*, (SELECT t.ctid FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE (t."id") = (r."id")) AS _place FROM unnest(_changed0) r OFFSET 0) r
WHERE t.ctid = r._place;
    ELSE
      _reached := "switchbackfn_employees".update_columns('public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', '(t."id") = (r."id")',
                                         ARRAY['"name" = r."name"', '"pay_history" = r."pay_history"']::text[], _changed0, _columns0);
    END IF;
    IF NOT _reached THEN

    END IF;
  END IF;
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _added0 IS NOT NULL THEN
      IF cardinality(_added0) = 1 THEN
        DECLARE
          r "switchbackfn_employees".row_0 := _added0[1];
        BEGIN
          INSERT INTO "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" ("id", "name", "pay_history") OVERRIDING SYSTEM VALUE VALUES (r."id", r."name", r."pay_history");
        END;
      ELSE
        INSERT INTO "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" ("id", "name", "pay_history") OVERRIDING SYSTEM VALUE SELECT r."id", r."name", r."pay_history" FROM unnest(_added0) r;
      END IF;

    END IF;
    _ignored := concat(concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END), set_config('switchback.under_way_490336133', split_part(_outer, '|', 1), true),
                       set_config('switchback.storing', split_part(_outer, '|', -1), true));
  END IF;
END $_$;

CREATE FUNCTION switchbackfn_employees.summary(OUT fingerprint text, OUT settled boolean) RETURNS record
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  SELECT r.fingerprint, r.settled INTO fingerprint, settled FROM "switchbackfn_employees".reading r WHERE r.settled IS NOT NULL AND "switchbackfn_employees".facts_are_known();
  IF NOT FOUND THEN
    SELECT s.fingerprint, s.settled INTO fingerprint, settled FROM "switchbackfn_employees".summed_up s;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.suspects(_after switchbackfn_employees.key, _upto switchbackfn_employees.key) RETURNS switchbackfn_employees.key[]
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
DECLARE
  _keys "switchbackfn_employees".key[] := "switchbackfn_employees".keys_between(_after, _upto, NULL);
  _roots integer := cardinality(_keys);
  _records "switchbackfn_employees".record[];
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"', 'public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" WHERE false) locked LIMIT 0;
  IF EXISTS (SELECT FROM "switchback_employees".misfits) THEN
    _keys := ARRAY(SELECT ROW(k.*)::"switchbackfn_employees".key FROM unnest(_keys) k
                   WHERE (SELECT true FROM "switchback_employees".misfits t WHERE t."k1" = k.k1) IS NULL);
  END IF;
  _records := CASE cardinality(_keys) WHEN _roots THEN "switchbackfn_employees".load_neighbours(_keys) ELSE "switchbackfn_employees".load_old(_keys) END;
  RETURN ARRAY(
    SELECT key FROM "switchbackfn_employees".drift_between(_after, _upto, _records)
    UNION
    SELECT key FROM (SELECT unnest(_keys) AS key, unnest(_records) AS old, unnest("switchbackfn_employees".load_new(_keys)) AS new) pairs
    WHERE (pairs.old *= pairs.new) IS NOT TRUE AND NOT "switchbackfn_employees".same(pairs.old, pairs.new)
    

    );
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error THEN
  RETURN ARRAY(SELECT ROW(t."id")::"switchbackfn_employees".key FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t."id" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."id") > (_after."k1") AND (t."id") <= (_upto."k1") )
UNION ALL (SELECT t."id" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."id") > (_after."k1") )
UNION ALL (SELECT t."id" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."id") <= (_upto."k1") )
UNION ALL (SELECT t."id" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL )) t WHERE (t."id") IS NOT NULL
UNION SELECT ROW(t."employee_id")::"switchbackfn_employees".key FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t."employee_id" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."employee_id") > (_after."k1") AND (t."employee_id") <= (_upto."k1") )
UNION ALL (SELECT t."employee_id" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."employee_id") > (_after."k1") )
UNION ALL (SELECT t."employee_id" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."employee_id") <= (_upto."k1") )
UNION ALL (SELECT t."employee_id" FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL )) t WHERE (t."employee_id") IS NOT NULL);
END $$;

CREATE FUNCTION switchbackfn_employees.table_with_keyless_rows() RETURNS text
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET lock_timeout TO '500ms'
    AS $$
DECLARE
  _table text;
  _query text;
  _found boolean;
BEGIN
  FOR _table, _query IN
    SELECT relation, format('SELECT EXISTS (SELECT FROM %s WHERE %I IS NULL)', relation, attname)
    FROM "switchbackfn_employees".record_keys JOIN pg_attribute a ON attrelid = to_regclass(relation) AND attname = ANY (columns)
    WHERE relation = ANY (ARRAY['public.employees']::text[]) AND NOT -- Of the column a. From release 18 on, its NOT NULL rule may be NOT VALID, and leave the nulls from before.
(a.attnotnull AND NOT EXISTS (SELECT FROM pg_constraint rule
                              WHERE rule.conrelid = a.attrelid AND rule.contype = 'n' AND rule.conkey = ARRAY[a.attnum]
                                AND NOT rule.convalidated))
  LOOP
    EXECUTE _query INTO _found;
    IF _found THEN
      RETURN _table;
    END IF;
  END LOOP;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.tags_stand() RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  -- Asked apart, because the view's plan is dear to make and to start, even where none of it runs.
  IF NOT EXISTS (SELECT FROM "switchback_employees".forms WHERE kind = 'owed' OR id <> 0) THEN
    RETURN true;
  END IF;
  RETURN CASE WHEN EXISTS (SELECT FROM "switchback_employees".forms WHERE kind = 'owed') THEN false
              ELSE NOT EXISTS (SELECT FROM "switchbackfn_employees".altered_forms WHERE changes_records) END;
END $$;

CREATE FUNCTION switchbackfn_employees.take_effect() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF EXISTS (SELECT FROM "switchback_employees".columns) THEN
    -- The migration begins. By the views, since the earlier functions' text now names the new ones.
    IF to_regclass('"switchbackold_employees"' || '.altered_forms') IS NOT NULL THEN
      INSERT INTO "switchback_employees".overhauls SELECT WHERE EXISTS (SELECT FROM "switchbackold_employees".altered_columns WHERE has_new_values) OR EXISTS (SELECT FROM "switchbackold_employees".altered_forms WHERE changes_records)
  OR EXISTS (SELECT FROM "switchback_employees".forms WHERE kind = 'owed') OR EXISTS (SELECT FROM "switchback_employees".overhauls);
    END IF;
    PERFORM "switchbackfn_employees".raise_least_epoch(2);
    DELETE FROM "switchback_employees".columns;
    DELETE FROM "switchback_employees".forms;
  END IF;
  UPDATE "switchback_employees".least_epoch SET epoch = 0 WHERE epoch < 0;
  IF FOUND THEN
    DELETE FROM "switchback_employees".forms;
  END IF;
  PERFORM "switchbackfn_employees".note_forms();
  IF true THEN
    PERFORM "switchbackfn_employees".note_record(ARRAY['id', 'name', 'pay_history']::text[], ARRAY['bigint', 'text', 'jsonb']::text[]);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.take_postponed(_keys switchbackfn_employees.key[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  DELETE FROM "switchbackfn_employees".postponed WHERE ctid = ANY (ARRAY(SELECT (SELECT t.ctid FROM "switchbackfn_employees".postponed t WHERE t."k1" = k.k1) FROM unnest(_keys) k));
  RETURN FOUND;
END $$;

SET default_tablespace = '';

SET default_table_access_method = heap;

CREATE TABLE switchbackfn_employees.unvetted (
    writer xid8 NOT NULL,
    keys switchbackfn_employees.key[] NOT NULL,
    tables text[] NOT NULL
);

ALTER TABLE ONLY switchbackfn_employees.unvetted REPLICA IDENTITY FULL;

CREATE FUNCTION switchbackfn_employees.take_unvetted() RETURNS SETOF switchbackfn_employees.unvetted
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN QUERY DELETE FROM "switchbackfn_employees".unvetted WHERE writer = pg_current_xact_id_if_assigned() RETURNING *;
END $$;

CREATE FUNCTION switchbackfn_employees.tell_listed(_after switchbackfn_employees.key, _upto switchbackfn_employees.key) RETURNS void
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_employees".tell_seen(ARRAY(SELECT writer FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t.xmin AS writer FROM "switchback_employees".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."k1") > (_after."k1") AND (t."k1") <= (_upto."k1") )
UNION ALL (SELECT t.xmin AS writer FROM "switchback_employees".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."k1") > (_after."k1") )
UNION ALL (SELECT t.xmin AS writer FROM "switchback_employees".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."k1") <= (_upto."k1") )
UNION ALL (SELECT t.xmin AS writer FROM "switchback_employees".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL )) t));
END $$;

CREATE FUNCTION switchbackfn_employees.tell_port(_ticket json) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  RAISE INFO SQLSTATE 'SB001' USING MESSAGE =
    json_build_object('dataset', 'employees', 'ticket', _ticket, 'transaction', pg_current_xact_id()::text::bigint);
END $$;

CREATE FUNCTION switchbackfn_employees.tell_seen(_writers xid[]) RETURNS void
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _next bigint := pg_snapshot_xmax(pg_current_snapshot())::text::bigint;
BEGIN
  IF cardinality(_writers) > 0 THEN
    RAISE INFO SQLSTATE 'SB203' USING MESSAGE = 'switchback: the newest transaction that was read', HINT = extract(epoch FROM pg_postmaster_start_time())::text,
      DETAIL = (SELECT max(_next - ((_next - w::text::bigint) & 4294967295)) FROM unnest(_writers) w);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_employees.ties_to_record(_key pg_constraint, _child_key text[], _parent_key text[]) RETURNS boolean
    LANGUAGE sql
    AS $$
  SELECT "switchbackfn_employees".column_names(_key.conrelid, _key.conkey) = _child_key AND "switchbackfn_employees".column_names(_key.confrelid, _key.confkey) = _parent_key
$$;

CREATE FUNCTION switchbackfn_employees.truncated() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  IF to_regclass('public.employees') IS NOT NULL AND current_setting('transaction_isolation') = 'read committed' THEN
    IF NOT row_security_active('public.employees') AND NOT EXISTS (SELECT FROM public.employees) THEN
      RETURN NULL;
    END IF;
  END IF;
  INSERT INTO "switchback_employees".overhauls DEFAULT VALUES;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.turn_gate(_whole boolean DEFAULT false) RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _gate text;
BEGIN
  PERFORM "switchback_employees".lock_gate();
  IF NOT _whole THEN
    EXECUTE format('ALTER DOMAIN %s.latch RENAME CONSTRAINT %s TO %I', '"switchbacksql_employees"', "switchbackfn_employees".latch(), gen_random_uuid());
    RETURN;
  END IF;
  FOR _gate IN SELECT quote_ident(nspname) AS gate FROM pg_namespace
WHERE nspname > 'switchbackgate_employees_' AND nspname < 'switchbackgate_employees_' || 'g' AND substr(nspname, length('switchbackgate_employees_') + 1) ~ '^[0-9a-f]{7}$' LOOP
    EXECUTE format('ALTER SCHEMA %s RENAME TO %s', _gate, "switchbackfn_employees".new_gate_name());
  END LOOP;
EXCEPTION WHEN OTHERS THEN
  IF SQLSTATE = '55P03' OR -- Null if there is none. It changes with any of them.
(SELECT string_agg(concat_ws(' ', e.oid, e.xmin, p.xmin), ',' ORDER BY e.oid) FROM pg_event_trigger e JOIN pg_proc p ON p.oid = e.evtfoid
 WHERE e.evtenabled IN ('O', 'A') AND e.evtevent <> 'login') IS NULL THEN
    RAISE;
  END IF;
END $_$;

CREATE FUNCTION switchbackfn_employees.types_hold() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  IF EXISTS (SELECT FROM (VALUES ('public.employees', 'id', 'bigint'), ('public.employees', 'name', 'text'), ('public.employees', 'pay_history', 'jsonb')) c(relation, name, type), pg_attribute a JOIN pg_type t ON t.oid = a.atttypid, format_type(t.oid, a.atttypmod) held
             WHERE a.attrelid = c.relation::regclass AND a.attname = c.name AND c.type NOT IN (held, t.typnamespace::regnamespace || '.' || held)) THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the type of a column has changed, and the agent has yet to follow it';
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_employees.without_prose(_sql text) RETURNS text
    LANGUAGE sql IMMUTABLE
    RETURN regexp_replace(_sql, '--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/|\m[eE]''(?:[^''\\]|\\.|'''')*''|''[^'']*'''::text, ' '::text, 'g'::text);

CREATE FUNCTION switchbackfn_employees.unsteadiness(_sql text) RETURNS text
    LANGUAGE sql STABLE
    RETURN COALESCE(('uses '::text || lower("substring"(regexp_replace(switchbackfn_employees.without_prose(_sql), '("\w+"|\.\w+\M)(?!\s*\()'::text, ' '::text, 'g'::text), '(?i)\m(execute\M|current_(?:date|time|timestamp|user|role)\M|localtime(?:stamp)?\M|session_user\M|age(?=\s*\([^,()]*\))|(?:now|(?:clock|statement|transaction)_timestamp|timeofday|current_setting|lo_get|loread|ts_stat|(?:query|table|cursor|schema|database)_to_xml\w*)(?=\s*\())'::text))), (('reads the clock, by taking the word '::text || switchbackfn_employees.clock_word(_sql)) || ' for a date or a time'::text));

CREATE FUNCTION switchbackfn_employees.update_columns(_name text, _table text, _same_row text, _assignments text[], _rows anyarray, _columns bit varying[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _statement text;
  _expected bigint;
  _written bigint;
  _reached boolean := true;
  _together integer;
BEGIN
  IF _columns[1] = ALL (_columns) THEN
    _statement := "switchbackfn_employees".set_list(_assignments, _columns[1]);
    IF _statement IS NULL THEN
      RETURN true;
    END IF;
    EXECUTE "switchbackfn_employees".update_of(_table, _statement, _same_row, 'unnest($1)') USING _rows;
    GET DIAGNOSTICS _written = ROW_COUNT;
    RETURN _written = cardinality(_rows);
  END IF;
  _together := CASE WHEN "switchbackfn_employees".has_statement_triggers_on_columns(_name) THEN 1 ELSE 200 END;
  FOR _statement, _expected IN
    SELECT 'WITH given AS MATERIALIZED (SELECT unnest($1) AS wanted, unnest($2) AS columns), ' || "switchbackfn_employees".as_one_statement(array_agg(
             "switchbackfn_employees".update_of(_table, list, _same_row, format('(SELECT (g.wanted).* FROM given g WHERE g.columns = %L)', columns)))), sum(size)
    FROM "switchbackfn_employees".column_sets(_assignments, _columns) WITH ORDINALITY GROUP BY ordinality / _together
  LOOP
    EXECUTE _statement INTO _written USING _rows, _columns;
    _reached := _reached AND _written = _expected;
  END LOOP;
  RETURN _reached;
END $_$;

CREATE FUNCTION switchbackfn_employees.update_in_some_order(_name text, _table text, _same_row text, _assignments text[], _rows anyarray, _columns bit varying[], _identity text) RETURNS boolean
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _left integer[];
  _failed integer[];
  _i integer;
  _tries bigint := 10 * cardinality(_rows) + 100;
  _reached boolean := true;
BEGIN
  _columns := array_replace(_columns, NULL, repeat('1', cardinality(_assignments))::varbit);
  BEGIN
    RETURN "switchbackfn_employees".update_columns(_name, _table, _same_row, _assignments, _rows, _columns);
  EXCEPTION WHEN unique_violation OR exclusion_violation THEN
    NULL;
  END;
  IF current_setting('switchback.parking_490336133', true) = 'on' THEN
    PERFORM "switchbackfn_employees".park(_name, _table, _same_row, _assignments, _rows, _columns);
  END IF;
  EXECUTE format('SELECT array_agg(g.n ORDER BY %s) FROM (SELECT unnest($1) AS wanted, generate_subscripts($1, 1) AS n) g, LATERAL (SELECT (g.wanted).*) r',
                 _identity) INTO _left USING _rows;
  WHILE _left <> '{}' LOOP
    _failed := '{}';
    FOREACH _i IN ARRAY _left LOOP
      _tries := _tries - 1;
      BEGIN
        _reached := "switchbackfn_employees".update_columns(_name, _table, _same_row, _assignments, ARRAY[_rows[_i]], ARRAY[_columns[_i]]) AND _reached;
      EXCEPTION WHEN unique_violation OR exclusion_violation THEN
        _failed := array_prepend(_i, _failed);
        IF cardinality(_failed) = cardinality(_left) OR _tries < 0 THEN
          RAISE;
        END IF;
      END;
    END LOOP;
    _left := _failed;
  END LOOP;
  RETURN _reached;
END $_$;

CREATE FUNCTION switchbackfn_employees.update_of(_table text, _list text, _same_row text, _rows text) RETURNS text
    LANGUAGE sql STABLE
    AS $$
  SELECT format('UPDATE %s t SET %s FROM %s r WHERE %s', _table, _list, _rows, _same_row)
$$;

CREATE FUNCTION switchbackfn_employees.verdict_holds_for(_fingerprint text) RETURNS boolean
    LANGUAGE sql STABLE
    AS $$
  SELECT EXISTS (SELECT FROM "switchback_employees".mirror WHERE built AND verdict_fingerprint = _fingerprint)
     AND NOT EXISTS (SELECT FROM "switchback_employees".misfits)
     AND NOT EXISTS (SELECT FROM "switchback_employees".differences)
$$;

CREATE FUNCTION switchbackfn_employees.verdict_stands() RETURNS boolean
    LANGUAGE sql STABLE
    AS $$
  SELECT settled AND "switchbackfn_employees".verdict_holds_for(fingerprint) FROM "switchbackfn_employees".summary()
$$;

CREATE FUNCTION switchbackfn_employees.verify_chunk(_size integer) RETURNS integer
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    SET lock_timeout TO '100ms'
    AS $$
#variable_conflict use_column
DECLARE
  _range "switchback_employees".ranges;
  _id integer;
  _from text[];
  _ends text[];
  _passed integer;
  _repair text;
  _after "switchbackfn_employees".key;
  _upto "switchbackfn_employees".key;
  _keys "switchbackfn_employees".key[];
  _suspects "switchbackfn_employees".key[];
  _key "switchbackfn_employees".key;
  _kind text;
BEGIN
  IF NOT "switchbackfn_employees".enter_mirror() THEN
    RETURN -1;
  END IF;
  -- For a chunk that is one transaction. The row's lock is its claim, against streams and other agents alike.
  SELECT * INTO _range FROM -- A restore can take the copy back under a round of verification, which must not then go ahead of it.
"switchback_employees".ranges WHERE true AND NOT verified AND (copied OR 'verified' = 'copied') ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
  IF NOT FOUND THEN
    RETURN -1;
  END IF;
  _id := _range.id;
  _from := coalesce(_range.verified_to, _range.after);
  _repair := (SELECT repair FROM "switchback_employees".mirror);
  _after := ("switchbackfn_employees".keys_of(_from))[1];
  _upto := ("switchbackfn_employees".keys_of(_range.upto))[1];
  IF _range.upto IS NULL THEN
    -- Inserts keep extending the last range. Its chunks grow, so that verification overtakes them.
    _size := least(_size + _range.verified_records / 2, greatest(_size, 20000));
  END IF;
  _keys := "switchbackfn_employees".keys_between(_after, _upto, _size);
  _passed := cardinality(_keys);
  _ends := _range.upto;
  IF _passed = _size THEN
    _upto := _keys[_size];
    _ends := "switchbackfn_employees".parts_of(_upto);
  END IF;

  _suspects := "switchbackfn_employees".suspects(_after, _upto);
  IF _repair IS NOT NULL THEN
    _suspects := ARRAY(SELECT unnest(_suspects) UNION SELECT ROW(k1)::"switchbackfn_employees".key FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t.* FROM "switchback_employees".misfits t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."k1") > (_after."k1") AND (t."k1") <= (_upto."k1") )
UNION ALL (SELECT t.* FROM "switchback_employees".misfits t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."k1") > (_after."k1") )
UNION ALL (SELECT t.* FROM "switchback_employees".misfits t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."k1") <= (_upto."k1") )
UNION ALL (SELECT t.* FROM "switchback_employees".misfits t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL )) m ORDER BY 1);
  END IF;
  IF _suspects = '{}' THEN
    -- It writes only its progress, which the verdict's commit makes durable.
    PERFORM set_config('synchronous_commit', 'off', true);
  END IF;
  DELETE FROM "switchback_employees".differences WHERE ctid = ANY (ARRAY(-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t.ctid FROM "switchback_employees".differences t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."k1") > (_after."k1") AND (t."k1") <= (_upto."k1") )
UNION ALL (SELECT t.ctid FROM "switchback_employees".differences t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."k1") > (_after."k1") )
UNION ALL (SELECT t.ctid FROM "switchback_employees".differences t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."k1") <= (_upto."k1") )
UNION ALL (SELECT t.ctid FROM "switchback_employees".differences t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL )));
  IF FOUND THEN
    INSERT INTO "switchbackfn_employees".caught_up DEFAULT VALUES;
  END IF;
  FOREACH _key IN ARRAY _suspects LOOP
    PERFORM "switchbackfn_employees".enter();
    IF _repair IS NOT NULL THEN
      PERFORM "switchbackfn_employees".mend(_key, _repair);
    END IF;
    _kind := "switchbackfn_employees".diagnose(_key);
    IF _kind = 'unfit' AND NOT "switchbackfn_employees".misfits_refused(_key) THEN
      PERFORM "switchbackfn_employees".refit(ARRAY[_key]);
    ELSIF _kind IS NOT NULL THEN
      INSERT INTO "switchback_employees".differences SELECT (_key).*, "switchbackfn_employees".label_of(_key), _kind;
    END IF;
  END LOOP;

  -- Only if the range is still where the chunk found it.
  UPDATE "switchback_employees".ranges
  SET verified_to = _ends, verified = _ends IS NOT DISTINCT FROM upto,
      verified_records = verified_records + _passed 
  WHERE true AND id = _id AND NOT verified AND coalesce(verified_to, after) IS NOT DISTINCT FROM _from;
  RETURN _passed;
END $$;

CREATE FUNCTION switchbackfn_employees.vet_delete_0() RETURNS trigger
    LANGUAGE plpgsql STABLE SECURITY DEFINER
    SET search_path TO '$user', 'public', 'pg_temp'
    AS $$
#variable_conflict use_column
DECLARE
  _keys "switchbackfn_employees".key[];
  _is_outer boolean;
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false) locked LIMIT 0;
  IF "switchbackfn_employees".has_lags() THEN
    PERFORM "switchbackfn_employees".require_vetted_triggers();
  END IF;
  IF "switchbackfn_employees".is_bypassed() THEN
    _is_outer := pg_trigger_depth() = 1 OR concat(current_setting('switchback.under_way_490336133', true)) = '';
    IF _is_outer THEN
      PERFORM "switchbackfn_employees".vet_inner_writes((SELECT mark FROM "switchbackfn_employees".bypass));
    END IF;
    FOR _keys IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      IF _is_outer THEN
        PERFORM "switchbackfn_employees".require_unloaded(_keys, ARRAY['public.pay_periods']::text[]);
      ELSE
        PERFORM "switchbackfn_employees".leave_unvetted(_keys, ARRAY['public.pay_periods']::text[]);
      END IF;
    END LOOP;
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.vet_delete_1() RETURNS trigger
    LANGUAGE plpgsql STABLE SECURITY DEFINER
    SET search_path TO '$user', 'public', 'pg_temp'
    AS $$
#variable_conflict use_column
DECLARE
  _keys "switchbackfn_employees".key[];
  _is_outer boolean;
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" WHERE false) locked LIMIT 0;
  IF "switchbackfn_employees".has_lags() THEN
    PERFORM "switchbackfn_employees".require_vetted_triggers();
  END IF;
  IF "switchbackfn_employees".is_bypassed() THEN
    _is_outer := pg_trigger_depth() = 1 OR concat(current_setting('switchback.under_way_490336133', true)) = '';
    IF _is_outer THEN
      PERFORM "switchbackfn_employees".vet_inner_writes((SELECT mark FROM "switchbackfn_employees".bypass));
    END IF;
    FOR _keys IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      IF _is_outer THEN
        PERFORM "switchbackfn_employees".require_unloaded(_keys, ARRAY['public.employees']::text[]);
      ELSE
        PERFORM "switchbackfn_employees".leave_unvetted(_keys, ARRAY['public.employees']::text[]);
      END IF;
    END LOOP;
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.vet_inner_writes(_mark text) RETURNS void
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  PERFORM "switchbackfn_employees".require_no_load_since(_mark);
  PERFORM "switchbackfn_employees".require_unloaded(keys, tables) FROM "switchbackfn_employees".take_unvetted();
END $$;

CREATE FUNCTION switchbackfn_employees.vet_insert_0() RETURNS trigger
    LANGUAGE plpgsql STABLE SECURITY DEFINER
    SET search_path TO '$user', 'public', 'pg_temp'
    AS $$
#variable_conflict use_column
DECLARE
  _keys "switchbackfn_employees".key[];
  _is_outer boolean;
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false) locked LIMIT 0;
  IF "switchbackfn_employees".has_lags() THEN
    PERFORM "switchbackfn_employees".require_vetted_triggers();
  END IF;
  IF "switchbackfn_employees".is_bypassed() THEN
    _is_outer := pg_trigger_depth() = 1 OR concat(current_setting('switchback.under_way_490336133', true)) = '';
    IF _is_outer THEN
      PERFORM "switchbackfn_employees".vet_inner_writes((SELECT mark FROM "switchbackfn_employees".bypass));
    END IF;
    FOR _keys IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      IF _is_outer THEN
        PERFORM "switchbackfn_employees".require_unloaded(_keys, ARRAY['public.pay_periods']::text[]);
      ELSE
        PERFORM "switchbackfn_employees".leave_unvetted(_keys, ARRAY['public.pay_periods']::text[]);
      END IF;
    END LOOP;
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.vet_insert_1() RETURNS trigger
    LANGUAGE plpgsql STABLE SECURITY DEFINER
    SET search_path TO '$user', 'public', 'pg_temp'
    AS $$
#variable_conflict use_column
DECLARE
  _keys "switchbackfn_employees".key[];
  _is_outer boolean;
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" WHERE false) locked LIMIT 0;
  IF "switchbackfn_employees".has_lags() THEN
    PERFORM "switchbackfn_employees".require_vetted_triggers();
  END IF;
  IF "switchbackfn_employees".is_bypassed() THEN
    _is_outer := pg_trigger_depth() = 1 OR concat(current_setting('switchback.under_way_490336133', true)) = '';
    IF _is_outer THEN
      PERFORM "switchbackfn_employees".vet_inner_writes((SELECT mark FROM "switchbackfn_employees".bypass));
    END IF;
    FOR _keys IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      IF _is_outer THEN
        PERFORM "switchbackfn_employees".require_unloaded(_keys, ARRAY['public.employees']::text[]);
      ELSE
        PERFORM "switchbackfn_employees".leave_unvetted(_keys, ARRAY['public.employees']::text[]);
      END IF;
    END LOOP;
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.vet_update_0() RETURNS trigger
    LANGUAGE plpgsql STABLE SECURITY DEFINER
    SET search_path TO '$user', 'public', 'pg_temp'
    AS $$
#variable_conflict use_column
DECLARE
  _keys "switchbackfn_employees".key[];
  _is_outer boolean;
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.employees', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" WHERE false) locked LIMIT 0;
  IF "switchbackfn_employees".has_lags() THEN
    PERFORM "switchbackfn_employees".require_vetted_triggers();
  END IF;
  IF "switchbackfn_employees".is_bypassed() THEN
    _is_outer := pg_trigger_depth() = 1 OR concat(current_setting('switchback.under_way_490336133', true)) = '';
    IF _is_outer THEN
      PERFORM "switchbackfn_employees".vet_inner_writes((SELECT mark FROM "switchbackfn_employees".bypass));
    END IF;
    FOR _keys IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL) UNION ALL (SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 1 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      IF _is_outer THEN
        PERFORM "switchbackfn_employees".require_unloaded(_keys, ARRAY['public.pay_periods']::text[]);
      ELSE
        PERFORM "switchbackfn_employees".leave_unvetted(_keys, ARRAY['public.pay_periods']::text[]);
      END IF;
    END LOOP;
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.vet_update_1() RETURNS trigger
    LANGUAGE plpgsql STABLE SECURITY DEFINER
    SET search_path TO '$user', 'public', 'pg_temp'
    AS $$
#variable_conflict use_column
DECLARE
  _keys "switchbackfn_employees".key[];
  _is_outer boolean;
BEGIN
  PERFORM "switchbackfn_employees".require_no_rewrite(ARRAY['public.pay_periods', '"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"']::text[]) FROM (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" WHERE false) locked LIMIT 0;
  IF "switchbackfn_employees".has_lags() THEN
    PERFORM "switchbackfn_employees".require_vetted_triggers();
  END IF;
  IF "switchbackfn_employees".is_bypassed() THEN
    _is_outer := pg_trigger_depth() = 1 OR concat(current_setting('switchback.under_way_490336133', true)) = '';
    IF _is_outer THEN
      PERFORM "switchbackfn_employees".vet_inner_writes((SELECT mark FROM "switchbackfn_employees".bypass));
    END IF;
    FOR _keys IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true) UNION ALL (SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 1 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      IF _is_outer THEN
        PERFORM "switchbackfn_employees".require_unloaded(_keys, ARRAY['public.employees']::text[]);
      ELSE
        PERFORM "switchbackfn_employees".leave_unvetted(_keys, ARRAY['public.employees']::text[]);
      END IF;
    END LOOP;
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.was_bypassed() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_employees".bypass_now() IS NOT NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.watch_for_loads() RETURNS void
    LANGUAGE plpgsql
    AS $$ BEGIN END $$;

CREATE FUNCTION switchbackfn_employees.with_hstore_texts(_fields jsonb, _names text[]) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN _fields || (SELECT coalesce(jsonb_object_agg(key, "switchbackfn_employees".hstore_text(value)), '{}') FROM jsonb_each(_fields) WHERE key = ANY (_names));
END $$;

CREATE FUNCTION switchbackfn_employees.with_offsets(_value jsonb, _type oid) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
  _of pg_type := (SELECT t FROM pg_type t WHERE oid = _type);
BEGIN
  IF _of.typtype = 'd' THEN
    RETURN "switchbackfn_employees".with_offsets(_value, _of.typbasetype);
  ELSIF _of.typtype = 'c' AND jsonb_typeof(_value) = 'object' THEN
    RETURN _value || (SELECT coalesce(jsonb_object_agg(key, "switchbackfn_employees".with_offsets(value, atttypid)), '{}')
                      FROM jsonb_each(_value) JOIN pg_attribute ON attrelid = _of.typrelid AND attname = key);
  ELSIF _of.typcategory = 'A' AND jsonb_typeof(_value) = 'array' THEN
    RETURN (SELECT coalesce(jsonb_agg("switchbackfn_employees".with_offsets(
                     value, CASE jsonb_typeof(value) WHEN 'array' THEN _type ELSE _of.typelem END) ORDER BY n), '[]')
            FROM jsonb_array_elements(_value) WITH ORDINALITY e(value, n));
  ELSIF _of.typcategory IN ('A', 'C', 'R') AND _type >= 16384 AND _of.typdelim = ',' AND jsonb_typeof(_value) = 'string' THEN
    RETURN to_jsonb("switchbackfn_employees".literal_with_offsets(_value #>> '{}', _of));
  ELSIF _of.typcategory IN ('A', 'D', 'R') AND _type < 16384 AND jsonb_typeof(_value) = 'string' THEN
    EXECUTE format('SELECT to_jsonb($1::%s::text)', format_type(_type, -1)) INTO _value USING _value #>> '{}';
  END IF;
  RETURN _value;
END $_$;

CREATE FUNCTION switchbackfn_employees.without_casts_of_lists(_definition text) RETURNS text
    LANGUAGE sql IMMUTABLE
    AS $_$
  SELECT regexp_replace(
    regexp_replace(_definition, $re$[(]?((?:'[^']*')+::character varying)[)]?::text(?=, |[]])$re$, $re$\1$re$, 'g'),
    $re$[(]?(ARRAY[[](?:(?:'[^']*')+::character varying(?:, )?)+[]])[)]?::text[[][]]$re$, $re$\1$re$, 'g')
$_$;

CREATE FUNCTION switchbackfn_employees.words(_sql text) RETURNS TABLE(sort text, schema name, word name)
    LANGUAGE plpgsql IMMUTABLE ROWS 20
    AS $_$
DECLARE
  _name text := $re$(?:((?:"[^"]+")+|[[:alpha:]_][[:alnum:]_$]*)\s*\.\s*)?((?:"[^"]+")+|[[:alpha:]_][[:alnum:]_$]*)(\s*\()?$re$;
  _bare text := "switchbackfn_employees".without_prose(_sql);
BEGIN
  RETURN QUERY
    SELECT DISTINCT found.sort, (parse_ident(m[1]))[1]::name, (parse_ident(m[2]))[1]::name FROM (
      SELECT CASE WHEN m[3] IS NULL THEN 'type' ELSE 'function' END, m FROM regexp_matches(_bare, _name, 'g') m
      UNION ALL
      SELECT 'table', m FROM regexp_matches(substring(_bare FROM '(?i)\m(?:from|table|update|insert|merge)\M.*'),
        '(?:(?:\m(?:from|join|table|only|update|(?:insert|merge)\s+into|using)\M[\s(]*)+|,\s*)' || _name, 'gi') m
      UNION ALL
      SELECT 'table', m FROM regexp_matches(_sql, '\m(?:nextval|currval|setval)\s*\(\s*''' || _name, 'gi') m) found(sort, m)
    UNION
    SELECT 'operator', NULL::name, m[1]::name FROM regexp_matches(_bare, '[-+*/<>=~!@#%^&|`?]+', 'g') m;
END $_$;

CREATE FUNCTION switchbackfn_employees.would_store(k switchbackfn_employees.key, _record switchbackfn_employees.record, _rules smallint[], _basis record) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
BEGIN
  IF 4 <= ANY (_rules[1:3]) THEN
    DECLARE
      _meets_a_rule boolean;
      _gone "switchbackfn_employees".row_0[];
    BEGIN
      SELECT bool_or(CASE WHEN h._present IS NULL THEN 8 <= ANY (_rules[1:3]) ELSE w._present AND (_rules[1] >= 4 AND record_image_ne(ROW(w."id"), ROW(h."id"::bigint)) OR _rules[2] >= 4 AND record_image_ne(ROW(w."name"), ROW(h."name"::text)) OR _rules[3] >= 4 AND record_image_ne(ROW(w."pay_history"), ROW(h."pay_history"::jsonb))) END),
             array_agg(ROW(h."id", h."name", h."pay_history")::"switchbackfn_employees".row_0) FILTER (WHERE w._present IS NULL)
      INTO _meets_a_rule, _gone
      FROM (SELECT *, true AS _present FROM (WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM (SELECT (_record).*) r WHERE r."id" IS NOT NULL)
SELECT q."id"::bigint AS "id", q."name"::text AS "name", q."pay_history"::jsonb AS "pay_history" FROM (
SELECT "id", "name", "pay_history" FROM record
) q) t) w
      FULL JOIN (SELECT *, true AS _present FROM unnest(_basis._held0) t) h USING ("id");
      IF _meets_a_rule OR _gone IS NOT NULL AND "switchbackfn_employees".may_be_referred('public.employees', 't."id"::bigint AS "id", t."name"::text AS "name", t."pay_history"::jsonb AS "pay_history"', _gone) THEN
        RETURN false;
      END IF;
    END;
  END IF;
  -- The record is its row, so this needs no statement.
  DECLARE
    t ALIAS FOR _record;
  BEGIN
    IF t."id" IS NOT NULL AND (-- An entry of a B-tree may have 2,704 bytes.
t."id" = k.k1 AND (_rules[1] & 1 = 0 OR num_nulls(t."id") = 0) AND (_rules[2] & 1 = 0 OR num_nulls(t."name") = 0) AND (_rules[3] & 1 = 0 OR num_nulls(t."pay_history") = 0) AND CASE WHEN _rules[1] & 2 > 0 THEN coalesce(pg_column_size(t."id"), 0) ELSE 0 END + CASE WHEN _rules[2] & 2 > 0 THEN coalesce(pg_column_size(t."name"), 0) ELSE 0 END + CASE WHEN _rules[3] & 2 > 0 THEN coalesce(pg_column_size(t."pay_history"), 0) ELSE 0 END < 2000) IS NOT TRUE THEN
      RETURN false;
    END IF;
  END;
  IF _basis.must_fit THEN
  IF 4 <= ANY (_rules[4:6]) THEN
    DECLARE
      _meets_a_rule boolean;
      _gone "switchbackfn_employees".row_1[];
    BEGIN
      SELECT bool_or(CASE WHEN h._present IS NULL THEN 8 <= ANY (_rules[4:6]) ELSE w._present AND (_rules[4] >= 4 AND record_image_ne(ROW(w."employee_id"), ROW(h."employee_id"::bigint)) OR _rules[5] >= 4 AND record_image_ne(ROW(w."period"), ROW(h."period"::text)) OR _rules[6] >= 4 AND record_image_ne(ROW(w."gross"), ROW(h."gross"::numeric))) END),
             array_agg(ROW(h."employee_id", h."period", h."gross")::"switchbackfn_employees".row_1) FILTER (WHERE w._present IS NULL)
      INTO _meets_a_rule, _gone
      FROM (SELECT *, true AS _present FROM (WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM (SELECT (_record).*) r WHERE r."id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."period"::text AS "period", q."gross"::numeric AS "gross" FROM (
SELECT r.id AS employee_id, p.* FROM record r, jsonb_to_recordset(r.pay_history) p(period text, gross numeric)
) q) t) w
      FULL JOIN (SELECT *, true AS _present FROM unnest(_basis._held1) t) h USING ("employee_id", "period");
      IF _meets_a_rule OR _gone IS NOT NULL AND "switchbackfn_employees".may_be_referred('public.pay_periods', 't."employee_id"::bigint AS "employee_id", t."period"::text AS "period", t."gross"::numeric AS "gross"', _gone) THEN
        RETURN false;
      END IF;
    END;
  END IF;
  -- The layout's own query reads the rows that the tables would hold, which here have the tables' names. It can reach
  -- the stored ones in no other way, since a plan whose query reads a view, or a table through a function, is refused.
  IF _record."id" IS NOT NULL AND (
    WITH _rows_0 AS (WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM (SELECT (_record).*) r WHERE r."id" IS NOT NULL)
SELECT q."id"::bigint AS "id", q."name"::text AS "name", q."pay_history"::jsonb AS "pay_history" FROM (
SELECT "id", "name", "pay_history" FROM record
) q),
"employees" AS NOT MATERIALIZED (SELECT t."id"::bigint AS "id", t."name"::text AS "name", t."pay_history"::jsonb AS "pay_history" FROM _rows_0 t),
_rows_1 AS (WITH record AS (SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM (SELECT (_record).*) r WHERE r."id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."period"::text AS "period", q."gross"::numeric AS "gross" FROM (
SELECT r.id AS employee_id, p.* FROM record r, jsonb_to_recordset(r.pay_history) p(period text, gross numeric)
) q),
"pay_periods" AS NOT MATERIALIZED (SELECT t."employee_id"::bigint AS "employee_id", t."period"::text AS "period", t."gross"::numeric AS "gross" FROM _rows_1 t)
    SELECT true AND
(SELECT count(*) = count(DISTINCT (t."period"::text)) FILTER (WHERE -- An entry of a B-tree may have 2,704 bytes.
t."employee_id" = k.k1 AND (_rules[4] & 1 = 0 OR num_nulls(t."employee_id") = 0) AND (_rules[5] & 1 = 0 OR num_nulls(t."period") = 0) AND (_rules[6] & 1 = 0 OR num_nulls(t."gross") = 0) AND CASE WHEN _rules[4] & 2 > 0 THEN coalesce(pg_column_size(t."employee_id"), 0) ELSE 0 END + CASE WHEN _rules[5] & 2 > 0 THEN coalesce(pg_column_size(t."period"), 0) ELSE 0 END + CASE WHEN _rules[6] & 2 > 0 THEN coalesce(pg_column_size(t."gross"), 0) ELSE 0 END < 2000) FROM _rows_1 t) AND record_image_eq((SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM (
SELECT e.id, e.name,
       to_jsonb(ARRAY(SELECT p FROM (SELECT period, gross FROM pay_periods WHERE employee_id = e.id) p
                      ORDER BY period)) AS pay_history
FROM employees e
) r
) q WHERE q."id" = k.k1), _record)
-- The tables may give their rows in any order, and a plan's query need not sort them.
 AND (WITH "employees" AS NOT MATERIALIZED (SELECT t."id"::bigint AS "id", t."name"::text AS "name", t."pay_history"::jsonb AS "pay_history" FROM (SELECT *, row_number() OVER () AS _place FROM _rows_0 ORDER BY _place DESC) t),
"pay_periods" AS NOT MATERIALIZED (SELECT t."employee_id"::bigint AS "employee_id", t."period"::text AS "period", t."gross"::numeric AS "gross" FROM (SELECT *, row_number() OVER () AS _place FROM _rows_1 ORDER BY _place DESC) t) SELECT record_image_eq((SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT r."id" AS "id", r."name" AS "name", r."pay_history" AS "pay_history" FROM (
SELECT e.id, e.name,
       to_jsonb(ARRAY(SELECT p FROM (SELECT period, gross FROM pay_periods WHERE employee_id = e.id) p
                      ORDER BY period)) AS pay_history
FROM employees e
) r
) q WHERE q."id" = k.k1), _record))) IS NOT TRUE THEN
    RETURN false;
  END IF;
  END IF;
  RETURN true;
EXCEPTION WHEN OTHERS THEN
  RETURN false;
END $$;

CREATE FUNCTION switchbackfn_employees.write(_kinds text[], _parts text[], _epochs bigint[], _bodies text[], _if_match text[], _if_none_match text[], _atomic boolean, _row_wait_ms integer) RETURNS SETOF switchbackfn_employees.result
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _all "switchbackfn_employees".key[] := "switchbackfn_employees".keys_of(_parts);
  _is_shared boolean := NOT _atomic AND cardinality(_kinds) > 1;
  _fences bigint[];
  _asked "switchbackfn_employees".operation[];
  _operations "switchbackfn_employees".operation[];
  _refused "switchbackfn_employees".result[];
  _applied "switchbackfn_employees".result[];
  _unfinished "switchbackfn_employees".result[];
  _deferred text;
  _keys "switchbackfn_employees".key[];
  _given "switchbackfn_employees".record[];
  _records "switchbackfn_employees".record[];
  _shared_only "switchbackfn_employees".key[];
  _bypass text;
  _bumped bigint;
  _mark bigint;
  _ignored text;
BEGIN
  _ignored := "switchback_employees".share_structure();
  _ignored := "switchback_employees".share_fence();
  _fences := "switchbackfn_employees".epochs();
  _ignored := set_config('lock_timeout', _row_wait_ms::text, true);

  IF -- The scans read nothing. They make the plan depend on the tables, and on partitions only if they are not planned away.
("switchbackfn_employees".was_bypassed() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN
    _bypass := "switchbackfn_employees".begin_vetting(_all, ARRAY['public.employees', 'public.pay_periods']::text[]);
  END IF;
  IF _is_shared THEN
    _ignored := "switchbackfn_employees".require_shareable();
  END IF;

  SELECT array_agg(ROW(k."k1", n, round, kind, epoch, k.epoch IS DISTINCT FROM _fences[(k.k1 / 1 & 15)::integer + 1], body::jsonb,
                       string_to_array(if_match, ','), string_to_array(if_none_match, ','))::"switchbackfn_employees".operation ORDER BY k1),
         CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN "switchbackfn_employees".head_deferred_triggers() END
  INTO _asked, _deferred
  FROM (SELECT *, CASE WHEN -- Whether separate clients' records may be stored by the same statements.
(-- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) AND NOT "switchbackfn_employees".could_trade_when_planned()) AND NOT _atomic THEN row_number() OVER (PARTITION BY k1 ORDER BY n) ELSE n END AS round
        FROM unnest(_all, _kinds, _epochs, _bodies, _if_match, _if_none_match) WITH ORDINALITY
          AS o(k1, kind, epoch, body, if_match, if_none_match, n)) k;

  -- In the order of their keys, so that two calls do not deadlock.
  IF false THEN
    PERFORM "switchbackfn_employees".lock_partitioned_root(ROW(k."k1")) FROM unnest(_asked) k WHERE NOT k.stale;
  ELSE
    PERFORM count(*) FROM unnest(_asked) k,
      LATERAL (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]) AND NOT k.stale FOR NO KEY UPDATE) locked;
  END IF;

  FOR _operations IN SELECT array_agg(o ORDER BY k1) FROM unnest(_asked) o GROUP BY o.round ORDER BY o.round LOOP
    SELECT array_agg(ROW(n, outcome, 0, 0, NULL, NULL)::"switchbackfn_employees".result) FILTER (WHERE NOT applies),
           array_agg(ROW(n, outcome, epoch, counter + 1, NULL, NULL)::"switchbackfn_employees".result) FILTER (WHERE applies),
           array_agg(ROW(k."k1")::"switchbackfn_employees".key) FILTER (WHERE applies),
           array_agg(CASE WHEN kind <> 'DELETE' THEN "switchbackfn_employees".requested(
             ROW(k."k1")::"switchbackfn_employees".key, CASE WHEN kind = 'PATCH' THEN (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1) END, body) END) FILTER (WHERE applies)
    INTO _refused, _applied, _keys, _given
    FROM (SELECT *, outcome IN ('CREATED', 'UPDATED', 'DELETED') AS applies
          FROM (SELECT k.*, greatest(v.counter, 0) AS counter,
                       CASE WHEN k.stale THEN 'STALE' ELSE -- A root row that a mapping's query leaves out is no record. Still, a write that must create one may not overwrite it.
CASE WHEN NOT s.shown AND k.kind <> 'PUT' THEN 'NOT_FOUND'
     WHEN NOT (s.shown AND k.if_match && s.tags) AND k.if_match IS NOT NULL THEN
       -- Reads still give that tag, so it is too early to say that the record has another.
       CASE WHEN s.shown AND ltrim(s.tags[2], ',') = ANY (k.if_match) THEN 'EPOCH_OWED'
            ELSE 'PRECONDITION_FAILED' END
     WHEN s.present AND k.if_none_match && s.tags THEN 'PRECONDITION_FAILED'
     WHEN k.kind = 'DELETE' THEN 'DELETED'
     WHEN s.shown THEN 'UPDATED'
     ELSE 'CREATED' END END AS outcome
                FROM unnest(_operations) k
                LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_employees".versions t WHERE t."k1" = k.k1 OFFSET 0) v ON true,
                LATERAL (SELECT CASE WHEN false THEN "switchbackfn_employees".has_partitioned_root(ROW(k."k1"))
                                     ELSE (SELECT true FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])) IS NOT NULL END
                         OFFSET 0) root(present),
                LATERAL (SELECT root.present, root.present AND true AS shown, -- tags_stand reads the catalog. A version that is about to be replaced gets a mark that no tag can spell.
ARRAY['*', CASE WHEN (array_remove(k.if_match || k.if_none_match, '*') <> '{}') IS TRUE
                THEN concat(CASE WHEN NOT "switchbackfn_employees".tags_stand() THEN ',' END,
                            -- The epoch of the version v, as clients see it. The scan is planned away. What stays is that the plan depends on the tables.
greatest(coalesce(nullif(v.epoch, 0), 0), CASE WHEN true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)") THEN "switchbackfn_employees".least_epoch() END), '.', coalesce(v.counter, 0)) END] AS tags OFFSET 0) s
                OFFSET 0) decided) k;

    IF _refused IS NOT NULL THEN
      IF current_setting('synchronous_standby_names') <> '' THEN
        _ignored := "switchbackfn_employees".require_confirmed(ARRAY(SELECT _all[n] FROM unnest(_refused) WHERE _atomic OR outcome = 'PRECONDITION_FAILED'));
      END IF;
      IF _atomic THEN
        RAISE SQLSTATE 'SB412' USING MESSAGE = (_refused[1]).outcome, DETAIL = concat_ws(' ', (_refused[1]).n, _mark);
      END IF;
      -- A refusal may tell a retry that its first try went through. A row lock is logged, so the commit waits for the standbys.
      PERFORM FROM unnest(_refused) r JOIN unnest(_operations) k USING (n),
        LATERAL (SELECT FROM "switchback_employees".versions t WHERE t."k1" = k.k1 AND r.outcome = 'NOT_FOUND' FOR KEY SHARE) held;
      RETURN QUERY SELECT * FROM unnest(_refused);
    END IF;
    CONTINUE WHEN _applied IS NULL;

    -- A record with no root row to lock, or one whose other tables plain SQL wrote, can have changed since the
    -- look above. Every writer raises the counter, so this compare-and-set notices.
    INSERT INTO "switchback_employees".versions AS v
    SELECT k1, epoch, counter, 2 FROM unnest(_keys, _applied)
    ON CONFLICT (k1) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter, mirrored = excluded.mirrored

    WHERE greatest(v.counter, 0) = excluded.counter - 1;
    GET DIAGNOSTICS _bumped = ROW_COUNT;
    IF _bumped <> cardinality(_keys) THEN
      RAISE serialization_failure USING MESSAGE = 'another writer came first';
    END IF;

-- Our triggers skip a routed write, so they cannot tell its side. That matters only if a trigger of the user's writes a new table.
    _ignored := set_config('switchback.under_way_490336133', concat(pg_catalog.concat('(storing ', pg_catalog.pg_sequence_last_value('"switchbackfn_employees".password'), ')'), current_setting('switchback.under_way_490336133', true)), true);

    IF NOT (-- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)")))) THEN
      _shared_only := "switchbackfn_employees".keeping_new_rows(_keys, _given);
    END IF;
    _ignored := CASE cardinality(_keys) WHEN 1 THEN "switchbackfn_employees".store_old_one(_keys[1], _given[1]) ELSE "switchbackfn_employees".store_old(_keys, _given) END;
    IF _deferred IS NOT NULL AND NOT _atomic THEN
      _ignored := "switchbackfn_employees".fire_deferred(_deferred);
    END IF;
    _ignored := set_config('switchback.under_way_490336133', regexp_replace(current_setting('switchback.under_way_490336133'), '[(]storing [0-9]*[)]', ''), true);
    IF current_setting('switchback.last_note_490336133', true) <> '' THEN
      _ignored := "switchbackfn_employees".mirror_noted(false, ARRAY(SELECT unnest(_keys) EXCEPT SELECT unnest(_shared_only)));
    END IF;
    _records := "switchbackfn_employees".load_old(_keys);
    _ignored := "switchbackfn_employees".require_kept(_keys, _given, _records);
    _ignored := "switchbackfn_employees".mirror_forward(_keys, _records);
  IF current_setting('switchback.last_note_490336133', true) <> '' AND concat(current_setting('switchback.under_way_490336133', true)) = '' THEN
    _ignored := "switchbackfn_employees".mirror_noted(false);
  END IF;
    -- Mirroring may have set off triggers on the new tables, and the reply must show what they write.
    IF NOT (-- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)")))) THEN
      IF _deferred IS NOT NULL AND NOT _atomic THEN
        _ignored := "switchbackfn_employees".fire_deferred(_deferred);
      END IF;
      _records := "switchbackfn_employees".load_mirrored(_keys, _records);
    END IF;

    -- The version is read again because a user's trigger that writes the record raises it too.
    _applied := ARRAY(
      SELECT ROW((a).n, (a).outcome, greatest(v.epoch, 0), v.counter, to_json(r)::text, NULL)::"switchbackfn_employees".result
      FROM (SELECT unnest(_applied) AS a, unnest(_keys) AS key, unnest(_records) AS r) w,
           LATERAL (SELECT (w.key).*) k, LATERAL (SELECT epoch, counter FROM "switchback_employees".versions t WHERE t."k1" = k.k1 OFFSET 0) v);
    IF _deferred IS NOT NULL AND _atomic THEN
      _unfinished := array_append(_unfinished, _applied[1]);
    ELSE
      RETURN QUERY SELECT * FROM unnest(_applied);
    END IF;
    -- The commit checks the last round.
    IF NOT _atomic AND (_operations[1]).round < (SELECT max(round) FROM unnest(_asked)) THEN
      _ignored := "switchbackfn_employees".require_deferred_rules();
    END IF;
  END LOOP;

  -- A batch's deferred triggers see all of it. The last result for each key is the record as it then is.
  IF _unfinished IS NOT NULL THEN
    _ignored := "switchbackfn_employees".fire_deferred(_deferred);
    RETURN QUERY
      SELECT u.n, u.outcome, greatest(v.epoch, u.epoch), coalesce(v.counter, u.counter), coalesce(v.record, u.record), NULL::text[]
      FROM unnest(_unfinished) u
      LEFT JOIN (SELECT k1, max(n) AS n FROM unnest(_asked) GROUP BY k1) k USING (n)
      LEFT JOIN LATERAL (SELECT epoch, counter, to_json((SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1))::text AS record FROM "switchback_employees".versions t WHERE t."k1" = k.k1 OFFSET 0) v ON true;
  END IF;
  IF _is_shared THEN
    _ignored := "switchbackfn_employees".require_shareable();

  END IF;
  IF "switchbackfn_employees".has_lags() THEN
    _ignored := "switchbackfn_employees".require_vetted_triggers();
  END IF;
  IF -- The scans read nothing. They make the plan depend on the tables, and on partitions only if they are not planned away.
("switchbackfn_employees".was_bypassed() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN
    _ignored := "switchbackfn_employees".end_vetting(_bypass::refcursor);
  END IF;
  -- The zone is for the user's deferred triggers, which fire after this call. A SET clause would undo a local setting before that.
  _ignored := concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_employees".zone(), false) END,
-- An expression for the end of a call that fires the user's triggers, which may have hidden the server's warnings.
CASE WHEN current_setting('client_min_messages') = 'error' THEN set_config('client_min_messages', 'warning', false) END);
END $$;

CREATE FUNCTION switchbackfn_employees.write_one(_kind text, _parts text[], _epoch bigint, _sent text, _if_match text[], _if_none_match text[], _row_wait_ms integer, _allowed_bytes bigint) RETURNS switchbackfn_employees.answer
    LANGUAGE plpgsql
    AS $_$
#variable_conflict use_column
DECLARE
  _pinned text := CASE WHEN ARRAY[pg_catalog.current_setting('search_path'), pg_catalog.current_setting('timezone'), pg_catalog.current_setting('datestyle'), pg_catalog.current_setting('intervalstyle'), pg_catalog.current_setting('extra_float_digits'), pg_catalog.current_setting('bytea_output'), pg_catalog.current_setting('plan_cache_mode'), pg_catalog.current_setting('standard_conforming_strings'), pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'), pg_catalog.current_setting('quote_all_identifiers'), pg_catalog.current_setting('xmloption'), pg_catalog.current_setting('lock_timeout')] OPERATOR(pg_catalog.<>) ARRAY[("switchbackfn_employees".pinned_settings())[1], ("switchbackfn_employees".pinned_settings())[2], ("switchbackfn_employees".pinned_settings())[3], ("switchbackfn_employees".pinned_settings())[4], ("switchbackfn_employees".pinned_settings())[5], ("switchbackfn_employees".pinned_settings())[6], ("switchbackfn_employees".pinned_settings())[12], ("switchbackfn_employees".pinned_settings())[13], ("switchbackfn_employees".pinned_settings())[14], ("switchbackfn_employees".pinned_settings())[15], ("switchbackfn_employees".pinned_settings())[16], ("switchbackfn_employees".pinned_settings())[17], ("switchbackfn_employees".pinned_settings())[18]]
     THEN "switchbackfn_employees".pin_settings("switchbackfn_employees".pinned_settings()) END;
  k "switchbackfn_employees".key := "switchbackfn_employees".one_key_of(_parts);
  _body jsonb := _sent::jsonb;
  _ignored text := concat("switchback_employees".share_structure(), "switchback_employees".share_fence(),
                          set_config('lock_timeout', _row_wait_ms::text, true));
  _answer "switchbackfn_employees".answer;
  _fence bigint;
  _quiet boolean;
  _given "switchbackfn_employees".record;
  _current ALIAS FOR _given;
  _record ALIAS FOR _given;
  _after "switchbackfn_employees".record;
  _stored boolean;
  _shared_only "switchbackfn_employees".key[];
  _bypassed boolean;
  _bypass text;
  _commands cid;
  _deferred text;
  _found record;
BEGIN
  SELECT f.epoch, f.mark, -- The scan is planned away. What stays is its lock, which keeps new rules out, and that the plan depends on the table.
"switchbackfn_employees".is_quiet('public.employees') AND true AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)")), -- The scans read nothing. They make the plan depend on the tables, and on partitions only if they are not planned away.
("switchbackfn_employees".was_bypassed() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)")))
  INTO _fence, _answer.mark, _quiet, _bypassed FROM (-- No row for a call that epochs() turns away.
SELECT f.epoch, NULL::bigint AS mark, f.authority
FROM "switchback_employees".fences f, "switchback_employees".boot, "switchback_employees".state
WHERE f.slice = (k.k1 / 1 & 15)::integer AND admitted AND started_at = pg_postmaster_start_time() AND "switchback_employees".is_at_home(token) AND generation = 2) f;
  IF _epoch IS DISTINCT FROM _fence THEN
    _ignored := "switchbackfn_employees".epochs();
    _answer.outcome := 'STALE';
    RETURN _answer;
  END IF;

  IF _bypassed THEN
  IF -- The scans read nothing. They make the plan depend on the tables, and on partitions only if they are not planned away.
("switchbackfn_employees".was_bypassed() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN
    _bypass := "switchbackfn_employees".begin_vetting(ARRAY[k], ARRAY['public.employees', 'public.pay_periods']::text[]);
  END IF;
  END IF;

  -- Where the record is one row, a write with no condition needs nothing of its version. A PUT's UPDATE takes the lock.
  IF NOT (true AND _quiet AND _kind = 'PUT' AND _if_match IS NULL AND _if_none_match IS NULL) THEN
    IF _quiet AND _kind = 'PATCH' AND _if_match IS NULL AND _if_none_match IS NULL THEN
      SELECT t."id", t."name", t."pay_history" INTO _given FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]) FOR NO KEY UPDATE;
    END IF;
    IF _given."id" IS NULL THEN
    _answer := "switchbackfn_employees".decide(_answer, k, _kind, _if_match, _if_none_match);
      IF _answer.outcome IN ('NOT_FOUND', 'PRECONDITION_FAILED', 'EPOCH_OWED') THEN
        RETURN _answer;
      END IF;

      IF _kind = 'PATCH' THEN
        _given := (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1);
      END IF;
    END IF;
  END IF;
  IF _kind <> 'DELETE' THEN
-- From _current and _body to _record, which may be another name for _current. Each transaction pays for every
-- expression that it meets, so a PUT that gives each field plainly meets few.
IF _current."id" IS NULL AND _body ?& ARRAY['id', 'name', 'pay_history']::text[] AND _body - ARRAY['id', 'name', 'pay_history']::text[] = '{}' AND NOT (jsonb_typeof(_body -> 'pay_history') IN ('null')) THEN
  _record := "switchbackfn_employees".populate(_current, _body);
ELSE
DECLARE
  _implied jsonb;
  _elements jsonb;
  _is_put boolean := _current."id" IS NULL;
  _held "switchbackfn_employees".record;
  _unchanged text[] := '{}';
BEGIN
  IF _body - ARRAY['id', 'name', 'pay_history']::text[] <> '{}' THEN
    RAISE invalid_parameter_value USING MESSAGE = format('the record has no field %s',
      (SELECT string_agg(to_json(name)::text, ', ') FROM jsonb_object_keys(_body - ARRAY['id', 'name', 'pay_history']::text[]) name));
  END IF;
  IF _is_put THEN
    IF NOT _body ?& ARRAY['id', 'name', 'pay_history']::text[] THEN
      _implied := jsonb_build_object('id', k.k1);
    IF NOT _body ? 'pay_history' THEN
      _implied := _implied || jsonb_build_object('pay_history', ('[]'::jsonb)::jsonb::text);
    END IF;
      _body := _implied || _body;
    END IF;
  ELSIF jsonb_path_exists(_body, 'strict $.* ? (@.type() == "object")') THEN
    _body := (SELECT jsonb_object_agg(key, "switchbackfn_employees".merge_patch(CASE WHEN jsonb_typeof(value) <> 'object' THEN NULL::jsonb
WHEN key = 'pay_history' THEN to_jsonb(_current."pay_history")
                END, value)) FROM jsonb_each(_body));
  END IF;
-- JSON does not tell all of a value. One that is sent back as it was shown stays as it is. In a patch, a null always clears.
  IF jsonb_typeof(_body -> 'pay_history') IN ('null') THEN
    _held := _current;
    IF _is_put THEN
      _held := (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1);
    END IF;
    IF (_is_put OR _body -> 'pay_history' <> 'null') AND "switchbackfn_employees".as_last_shown(_held."pay_history")::text = (_body -> 'pay_history')::text AND _implied -> 'pay_history' IS NULL THEN
      _unchanged := _unchanged || 'pay_history'::text;
    END IF;
  END IF;
  IF NOT _is_put AND jsonb_path_exists(_body, 'strict $.* ? (@.type() == "object")') THEN
    _current := jsonb_populate_record(_current, "switchbackfn_employees".nulls_for_objects(_body));
  END IF;
  _record := "switchbackfn_employees".populate(_current, _body - _unchanged);
-- It came as text, since its own null would pass for SQL's.
  IF _implied ? 'pay_history' THEN
    _record."pay_history" := _implied ->> 'pay_history';
  END IF;
-- Where SQL's null cannot be meant, JSON's is.
  IF _is_put AND _body -> 'pay_history' = 'null' AND _implied -> 'pay_history' IS NULL THEN
    _record."pay_history" := 'null';
  END IF;
IF 'pay_history' = ANY (_unchanged) THEN
    _record."pay_history" := _held."pay_history";
  END IF;

END;
END IF;
IF (_record."id" = k.k1) IS NOT TRUE THEN
  RAISE invalid_parameter_value USING MESSAGE = 'the key in the body is not the key in the path';
END IF;
  END IF;
-- Where only the root row is to be written, these take the place of store_old. _stored is null until the row has been written, and false if it
-- must be read back: a trigger has come since the fence was read, or a delete may have set off those of other tables.
  IF _quiet AND _kind <> 'DELETE' AND _answer.outcome IS DISTINCT FROM 'CREATED' THEN

-- Only an agent's own call comes here, so no storing is under way around it.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_employees".zone(), true) END,
       set_config('DateStyle', "switchbackfn_employees".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_employees".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_employees".own_style('bytea_output'), true) END));
    UPDATE "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t SET "name" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."name" = _given."name" THEN t."name" ELSE _given."name" END, "pay_history" = CASE WHEN record_image_eq(ROW(t."pay_history"::jsonb), ROW(_given."pay_history"::jsonb)) THEN t."pay_history" ELSE _given."pay_history" END WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]) AND record_image_ne(ROW(t."name", t."pay_history"), ROW(_given."name", _given."pay_history"))
    RETURNING "switchbackfn_employees".is_quiet('public.employees'), t."id", t."name", t."pay_history" INTO _stored, _after."id", _after."name", _after."pay_history";
    _ignored := concat(set_config('switchback.storing', '', true), concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END));
    IF FOUND THEN
      _answer.outcome := 'UPDATED';
    ELSIF _answer.counter IS NULL THEN
    _answer := "switchbackfn_employees".decide(_answer, k, _kind, _if_match, _if_none_match);
    END IF;
  END IF;

  -- A record with no root row to lock, or one whose other tables plain SQL wrote, can have changed since it was looked at.
  -- Every writer raises the counter, so this compare-and-set notices.
  INSERT INTO "switchback_employees".versions AS v VALUES (k."k1", _fence, coalesce(_answer.counter, 0) + 1, 2)
  ON CONFLICT (k1) DO UPDATE SET epoch = _fence, counter = greatest(v.counter + 1, excluded.counter), mirrored = 2

  WHERE _answer.counter IS NULL OR greatest(v.counter, 0) = _answer.counter
  RETURNING epoch, counter, cmin,
    -- A quiet row's insert or update sets no trigger off, but its mirror may.
    CASE WHEN true OR (_stored OR _quiet AND _answer.outcome = 'CREATED') IS NOT TRUE THEN concat(CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN "switchbackfn_employees".head_deferred_triggers() END) END
  INTO _answer.epoch, _answer.counter, _commands, _deferred;
  IF NOT FOUND THEN
    RAISE serialization_failure USING MESSAGE = 'another writer came first';
  END IF;

  IF _stored IS NOT TRUE THEN
    
-- Our triggers skip a routed write, so they cannot tell its side. That matters only if a trigger of the user's writes a new table.
    _ignored := set_config('switchback.under_way_490336133', concat(pg_catalog.concat('(storing ', pg_catalog.pg_sequence_last_value('"switchbackfn_employees".password'), ')'), current_setting('switchback.under_way_490336133', true)), true);

    IF NOT (-- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)")))) THEN
      _shared_only := "switchbackfn_employees".keeping_new_rows(ARRAY[k], ARRAY[_given]);
    END IF;
    IF _quiet AND _answer.outcome <> 'UPDATED' THEN
-- Only an agent's own call comes here, so no storing is under way around it.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_employees".zone(), true) END,
       set_config('DateStyle', "switchbackfn_employees".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_employees".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_employees".own_style('bytea_output'), true) END));
      IF _kind = 'DELETE' THEN
        DELETE FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" t WHERE t."id" = k.k1 AND "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[]);
        _stored := false;
      ELSE
        INSERT INTO "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" AS t ("id", "name", "pay_history") OVERRIDING SYSTEM VALUE VALUES (_given."id", _given."name", _given."pay_history") RETURNING "switchbackfn_employees".is_quiet('public.employees'), t."id", t."name", t."pay_history" INTO _stored, _after."id", _after."name", _after."pay_history";
        _stored := FOUND AND _stored;
      END IF;
    _ignored := concat(set_config('switchback.storing', '', true), concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_employees".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_employees".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END));
    END IF;
    IF _stored IS NULL THEN
      _ignored := "switchbackfn_employees".store_old_one(k, _given);
    END IF;
    IF _stored IS NOT TRUE THEN
      PERFORM "switchbackfn_employees".fire_deferred(names) FROM (SELECT -- _deferred is what the first asking found: '' for none, or null if there was no asking.
CASE WHEN -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN NULL WHEN _deferred IS DISTINCT FROM '' OR "switchbackfn_employees".defers_when_planned() THEN "switchbackfn_employees".deferred_triggers() END AS names OFFSET 0) found WHERE names IS NOT NULL;
    END IF;
    _ignored := set_config('switchback.under_way_490336133', regexp_replace(current_setting('switchback.under_way_490336133'), '[(]storing [0-9]*[)]', ''), true);
    IF current_setting('switchback.last_note_490336133', true) <> '' THEN
      _ignored := "switchbackfn_employees".mirror_noted(false, ARRAY(SELECT unnest(ARRAY[k]) EXCEPT SELECT unnest(_shared_only)));
    END IF;
    IF _stored IS NOT TRUE THEN
      _pinned := CASE WHEN ARRAY[pg_catalog.current_setting('search_path'), pg_catalog.current_setting('timezone'), pg_catalog.current_setting('datestyle'), pg_catalog.current_setting('intervalstyle'), pg_catalog.current_setting('extra_float_digits'), pg_catalog.current_setting('bytea_output'), pg_catalog.current_setting('plan_cache_mode'), pg_catalog.current_setting('standard_conforming_strings'), pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'), pg_catalog.current_setting('quote_all_identifiers'), pg_catalog.current_setting('xmloption')] OPERATOR(pg_catalog.<>) ARRAY[("switchbackfn_employees".pinned_settings())[1], ("switchbackfn_employees".pinned_settings())[2], ("switchbackfn_employees".pinned_settings())[3], ("switchbackfn_employees".pinned_settings())[4], ("switchbackfn_employees".pinned_settings())[5], ("switchbackfn_employees".pinned_settings())[6], ("switchbackfn_employees".pinned_settings())[12], ("switchbackfn_employees".pinned_settings())[13], ("switchbackfn_employees".pinned_settings())[14], ("switchbackfn_employees".pinned_settings())[15], ("switchbackfn_employees".pinned_settings())[16], ("switchbackfn_employees".pinned_settings())[17]]
     THEN "switchbackfn_employees".pin_settings("switchbackfn_employees".pinned_settings()) END;
      -- The version is read again because a user's trigger that writes the record raises it too.
      SELECT epoch, counter, (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1) AS record INTO _found FROM "switchback_employees".versions t WHERE t."k1" = k.k1 AND true;
      _answer.epoch := _found.epoch;
      _answer.counter := _found.counter;
      _after := _found.record;
      _ignored := "switchbackfn_employees".require_kept(ARRAY[k], ARRAY[_given], ARRAY[_after]);
    END IF;
  END IF;
  _ignored := "switchbackfn_employees".mirror_one(k, _after);
  IF current_setting('switchback.last_note_490336133', true) <> '' AND concat(current_setting('switchback.under_way_490336133', true)) = '' THEN
    _ignored := "switchbackfn_employees".mirror_noted(false);
  END IF;
  -- Each such condition is a statement, so one stands for both.
  IF NOT (-- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)")))) OR -- The scans read nothing. They make the plan depend on the tables, and on partitions only if they are not planned away.
("switchbackfn_employees".was_bypassed() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN
  -- As in routed.sql.
  IF NOT (-- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)")))) THEN
    PERFORM "switchbackfn_employees".fire_deferred(names) FROM (SELECT -- _deferred is what the first asking found: '' for none, or null if there was no asking.
CASE WHEN -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_employees".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN NULL WHEN _deferred IS DISTINCT FROM '' OR "switchbackfn_employees".defers_when_planned() THEN "switchbackfn_employees".deferred_triggers() END AS names OFFSET 0) found WHERE names IS NOT NULL;
    _pinned := CASE WHEN ARRAY[pg_catalog.current_setting('search_path'), pg_catalog.current_setting('timezone'), pg_catalog.current_setting('datestyle'), pg_catalog.current_setting('intervalstyle'), pg_catalog.current_setting('extra_float_digits'), pg_catalog.current_setting('bytea_output'), pg_catalog.current_setting('plan_cache_mode'), pg_catalog.current_setting('standard_conforming_strings'), pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'), pg_catalog.current_setting('quote_all_identifiers'), pg_catalog.current_setting('xmloption')] OPERATOR(pg_catalog.<>) ARRAY[("switchbackfn_employees".pinned_settings())[1], ("switchbackfn_employees".pinned_settings())[2], ("switchbackfn_employees".pinned_settings())[3], ("switchbackfn_employees".pinned_settings())[4], ("switchbackfn_employees".pinned_settings())[5], ("switchbackfn_employees".pinned_settings())[6], ("switchbackfn_employees".pinned_settings())[12], ("switchbackfn_employees".pinned_settings())[13], ("switchbackfn_employees".pinned_settings())[14], ("switchbackfn_employees".pinned_settings())[15], ("switchbackfn_employees".pinned_settings())[16], ("switchbackfn_employees".pinned_settings())[17]]
     THEN "switchbackfn_employees".pin_settings("switchbackfn_employees".pinned_settings()) END;
    _after := ("switchbackfn_employees".load_mirrored(ARRAY[k], ARRAY[_after]))[1];
    SELECT epoch, counter INTO _answer.epoch, _answer.counter FROM "switchback_employees".versions t WHERE t."k1" = k.k1;
  END IF;
  IF "switchbackfn_employees".has_lags() THEN
    _ignored := "switchbackfn_employees".require_vetted_triggers();
  END IF;
  IF -- The scans read nothing. They make the plan depend on the tables, and on partitions only if they are not planned away.
("switchbackfn_employees".was_bypassed() AND (true OR EXISTS (SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" UNION ALL SELECT FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)"))) THEN
    _ignored := "switchbackfn_employees".end_vetting(_bypass::refcursor);
  END IF;
  END IF;

  _answer.record := to_json(_after);
  IF octet_length(_answer.record) > _allowed_bytes THEN
    RAISE program_limit_exceeded USING MESSAGE = 'switchback_reply_too_large';
  END IF;
  IF -- An agent keeps what it is handed for as long as the index takes, so a large record waits in the outbox instead.
current_setting('switchback.posted', true) = 'own' AND coalesce(octet_length(_answer.record), 0) <= 32768 THEN
    _pinned := CASE WHEN ARRAY[pg_catalog.current_setting('search_path'), pg_catalog.current_setting('timezone'), pg_catalog.current_setting('datestyle'), pg_catalog.current_setting('intervalstyle'), pg_catalog.current_setting('extra_float_digits'), pg_catalog.current_setting('bytea_output'), pg_catalog.current_setting('plan_cache_mode'), pg_catalog.current_setting('standard_conforming_strings'), pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'), pg_catalog.current_setting('quote_all_identifiers'), pg_catalog.current_setting('xmloption')] OPERATOR(pg_catalog.<>) ARRAY[("switchbackfn_employees".pinned_settings())[1], ("switchbackfn_employees".pinned_settings())[2], ("switchbackfn_employees".pinned_settings())[3], ("switchbackfn_employees".pinned_settings())[4], ("switchbackfn_employees".pinned_settings())[5], ("switchbackfn_employees".pinned_settings())[6], ("switchbackfn_employees".pinned_settings())[12], ("switchbackfn_employees".pinned_settings())[13], ("switchbackfn_employees".pinned_settings())[14], ("switchbackfn_employees".pinned_settings())[15], ("switchbackfn_employees".pinned_settings())[16], ("switchbackfn_employees".pinned_settings())[17]]
     THEN "switchbackfn_employees".pin_settings("switchbackfn_employees".pinned_settings()) END;
    _answer.documents := "switchbackfn_employees".hand_over(k, ("switchbackfn_employees".load_old(ARRAY[k]))[1]);
  END IF;
  -- The zone is for the user's deferred triggers, which fire after this call. A SET clause would undo a local setting before that.
  _ignored := concat(CASE WHEN "switchback_employees".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_employees".zone(), true) END,
-- An expression for the end of a call that fires the user's triggers, which may have hidden the server's warnings.
CASE WHEN current_setting('client_min_messages') = 'error' THEN set_config('client_min_messages', 'warning', false) END);

  RETURN _answer;
END $_$;

CREATE FUNCTION switchbackfn_employees.writer_name() RETURNS text
    LANGUAGE sql STABLE
    RETURN ((SESSION_USER)::text || COALESCE(((' ('::text || NULLIF(regexp_replace(current_setting('application_name'::text), '\m[0-9a-f]*[0-9][0-9a-f]*\M'::text, '*'::text, 'g'::text), ''::text)) || ')'::text), ''::text));

CREATE FUNCTION switchbackfn_employees.written_0() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
#variable_conflict use_column
DECLARE
  _keys "switchbackfn_employees".key[];
  _noted "switchbackfn_employees".key[];
  _batches refcursor;
  _old_side boolean;
  _side text;
  _named boolean;
  _alone boolean;
  _wrote_much boolean;
  _ignored text := "switchbackfn_employees".note_writer();
BEGIN
  _named := "switchbackfn_employees".end_statement(TG_RELID, TG_OP);
  _alone := concat(current_setting('switchback.under_way_490336133', true), current_setting('switchback.last_note_490336133', true)) = '';

-- The commonest statement of all. One query does the work of all those below, and leaves any unusual case to them.
  IF TG_OP = 'UPDATE' AND current_setting('transaction_isolation') = 'read committed' AND _alone THEN
    DECLARE
      _locked boolean := "switchback_employees".share_fence() IS NOT NULL;
      _found record;
      k "switchbackfn_employees".key;
    BEGIN
      SELECT ROW(n."id")::"switchbackfn_employees".key AS _key, f.epoch AS _epoch, f.open AND NOT record_image_eq(ROW(o."pay_history"), ROW(n."pay_history")) AS _old_side INTO _found
      FROM (SELECT * FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t LIMIT 1) o, (SELECT * FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t LIMIT 1) n,
           LATERAL (SELECT (ROW(n."id")::"switchbackfn_employees".key).*) k, LATERAL (SELECT epoch, open FROM "switchback_employees".fences WHERE slice = (k.k1 / 1 & 15)::integer OFFSET 0) f
      WHERE record_image_eq(ROW(o."id"), ROW(n."id")) AND (k."k1") IS NOT NULL AND NOT EXISTS (SELECT FROM old_rows OFFSET 1) AND NOT (NOT EXISTS (SELECT FROM "switchback_employees".boot WHERE only_row AND admitted AND started_at OPERATOR(pg_catalog.=) pg_catalog.pg_postmaster_start_time() AND "switchback_employees".is_at_home(token)));
      IF FOUND THEN

        k := _found._key;
        _old_side := _found._old_side;
    IF _old_side AND true THEN
      _ignored := setval('"switchback_employees".old_layout_written_at', (extract(epoch FROM clock_timestamp()) * 1000)::bigint);
    END IF;

        INSERT INTO "switchback_employees".versions AS v VALUES (k."k1", _found._epoch, 1, 2)
        ON CONFLICT (k1) DO UPDATE
  SET epoch = greatest(v.epoch, excluded.epoch), counter = v.counter OPERATOR(pg_catalog.+) 1, mirrored = excluded.mirrored;
        _ignored := "switchbackfn_employees".mirror_one(k, (SELECT ROW(q."id", q."name", q."pay_history")::"switchbackfn_employees".record FROM (
SELECT * FROM "switchbackfn_employees"."wait for contract of split-pay-history, or see amend (old)" WHERE "switchbackfn_employees".sees_all_rows(ARRAY['public.employees']::text[])
) q WHERE q."id" = k.k1), true);
  IF current_setting('switchback.last_note_490336133', true) <> '' AND concat(current_setting('switchback.under_way_490336133', true)) = '' THEN
    _ignored := "switchbackfn_employees".mirror_noted(true);
  END IF;
        RETURN NULL;
      END IF;
    END;
  END IF;
  IF TG_OP = 'INSERT' THEN

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1)::"switchbackfn_employees".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1 FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL LIMIT 500)) written ORDER BY k1, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  ELSIF TG_OP = 'UPDATE' THEN

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1)::"switchbackfn_employees".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1 FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL LIMIT 500) UNION ALL (SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 1 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL LIMIT 500)) written ORDER BY k1, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL) UNION ALL (SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 1 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  ELSE

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1)::"switchbackfn_employees".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1 FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL LIMIT 500)) written ORDER BY k1, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  END IF;
  IF _batches IS NOT NULL THEN
    _keys := coalesce("switchbackfn_employees".next_batch(_batches), '{}');
  END IF;
  IF NOT EXISTS (SELECT FROM "switchback_employees".boot WHERE only_row AND admitted AND started_at OPERATOR(pg_catalog.=) pg_catalog.pg_postmaster_start_time() AND "switchback_employees".is_at_home(token)) THEN
  IF TG_OP = 'INSERT' THEN
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, '{}');
    END LOOP;
  ELSIF TG_OP = 'UPDATE' THEN
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, _noted);
    END LOOP;
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, '{}');
    END LOOP;
  ELSE
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE (t."id") IS NOT NULL)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, _noted);
    END LOOP;
  END IF;
  END IF;
  _side := 'shared';
  IF _keys <> '{}' AND "switchbackfn_employees".enter() THEN

    IF TG_OP = 'INSERT' THEN
      _old_side := EXISTS (SELECT FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t WHERE t."pay_history"::text IS DISTINCT FROM ('[]'::jsonb)::jsonb::text);
    ELSIF TG_OP = 'UPDATE' THEN
      _old_side := EXISTS (SELECT ROW(t."id", t."pay_history")::text FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t EXCEPT SELECT ROW(t."id", t."pay_history")::text FROM (SELECT _0 AS "id", _1 AS "name", _2 AS "pay_history" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (0)" IS NULL) t);
    ELSE
      _old_side := false;
    END IF;
    IF _old_side THEN
      _side := 'old';
    END IF;
    IF _old_side AND true THEN
      _ignored := setval('"switchback_employees".old_layout_written_at', (extract(epoch FROM clock_timestamp()) * 1000)::bigint);
    END IF;
  END IF;
  WHILE _keys <> '{}' LOOP

    IF _side IN ('new', 'action') THEN
      _ignored := "switchbackfn_employees".new_layout_written(_keys, _mirror => _alone);
    ELSIF _alone THEN
      _ignored := "switchbackfn_employees".old_layout_written(_keys, _may_postpone => true);
    ELSE
      _ignored := "switchbackfn_employees".bump(_keys, 1);
    END IF;
    IF NOT _alone THEN
      _ignored := "switchbackfn_employees".note(_keys, _side);
      -- A row that leaves its partition may yet turn out to have changed its key.
      IF _named AND _side IN ('old', 'new') AND NOT starts_with(TG_NAME, 'switchback_moved_') THEN
        _ignored := "switchbackfn_employees".mirror_ahead(_keys, _side);
      END IF;
    END IF;
    _keys := "switchbackfn_employees".next_batch(_batches);
  END LOOP;
  IF current_setting('switchback.last_note_490336133', true) <> '' AND concat(current_setting('switchback.under_way_490336133', true)) = '' THEN
    _ignored := "switchbackfn_employees".mirror_noted(true);
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_employees.written_1() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO '$user', 'public', 'pg_temp'
    SET "TimeZone" TO 'UTC'
    SET "DateStyle" TO 'ISO, YMD'
    SET "IntervalStyle" TO 'postgres'
    SET extra_float_digits TO '1'
    SET bytea_output TO 'hex'
    SET work_mem TO '32MB'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    SET plan_cache_mode TO 'force_generic_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    AS $$
#variable_conflict use_column
DECLARE
  _keys "switchbackfn_employees".key[];
  _noted "switchbackfn_employees".key[];
  _batches refcursor;
  _old_side boolean;
  _side text;
  _named boolean;
  _alone boolean;
  _wrote_much boolean;
  _ignored text := "switchbackfn_employees".note_writer();
BEGIN
  _named := "switchbackfn_employees".end_statement(TG_RELID, TG_OP);
  _alone := concat(current_setting('switchback.under_way_490336133', true), current_setting('switchback.last_note_490336133', true)) = '';

-- The transition tables have their rows in one order, so this also sees two rows swap their keys.
  IF TG_OP = 'UPDATE' AND current_setting('switchback.updated_490336133', true) IS DISTINCT FROM 'keys' THEN
    _ignored := set_config('switchback.updated_490336133', CASE WHEN EXISTS (
      SELECT row_number() OVER (), ROW(t."employee_id", t."period")::text FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t EXCEPT SELECT row_number() OVER (), ROW(t."employee_id", t."period")::text FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t)
      THEN 'keys' WHEN true THEN 'rows' ELSE concat(current_setting('switchback.updated_490336133', true)) END, true);
  ELSIF TG_LEVEL = 'ROW' AND "switchbackfn_employees".ends_a_move(TG_NAME, TG_RELID) THEN
    _ignored := set_config('switchback.updated_490336133', 'keys', true);
  END IF;

  IF TG_OP = 'INSERT' THEN

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1)::"switchbackfn_employees".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1 FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true LIMIT 500)) written ORDER BY k1, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  ELSIF TG_OP = 'UPDATE' THEN

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1)::"switchbackfn_employees".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1 FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true LIMIT 500) UNION ALL (SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 1 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true LIMIT 500)) written ORDER BY k1, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true) UNION ALL (SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 1 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  ELSE

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1)::"switchbackfn_employees".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1 FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true LIMIT 500)) written ORDER BY k1, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  END IF;
  IF _batches IS NOT NULL THEN
    _keys := coalesce("switchbackfn_employees".next_batch(_batches), '{}');
  END IF;
  IF NOT EXISTS (SELECT FROM "switchback_employees".boot WHERE only_row AND admitted AND started_at OPERATOR(pg_catalog.=) pg_catalog.pg_postmaster_start_time() AND "switchback_employees".is_at_home(token)) THEN
  IF TG_OP = 'INSERT' THEN
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, _noted);
    END LOOP;
  ELSIF TG_OP = 'UPDATE' THEN
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, _noted);
    END LOOP;
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM new_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, _noted);
    END LOOP;
  ELSE
    FOR _noted IN -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1)::"switchbackfn_employees".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1) k1, pg_catalog.max(age) OVER (PARTITION BY k1) AS last_age FROM ((SELECT (ROW(t."employee_id")::"switchbackfn_employees".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "period", _2 AS "gross" FROM old_rows r(_0, _1, _2) WHERE NULL::"switchbackfn_employees"."wait for contract of split-pay-history, or see amend (1)" IS NULL) t WHERE true)) written ORDER BY k1, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500 LOOP
      PERFORM "switchbackfn_employees".note_unfenced(_noted, _noted);
    END LOOP;
  END IF;
  END IF;
  IF _keys = '{}' THEN
    NULL;
  ELSIF "switchbackfn_employees".enter() THEN

    -- A table that waits for its name is out of the application's sight, so its keys decide nothing.
    _side := CASE WHEN _named THEN 'new' WHEN false THEN 'shared' ELSE 'action' END;
  _old_side := _named;
      IF _old_side AND false THEN
      _ignored := setval('"switchback_employees".old_layout_written_at', (extract(epoch FROM clock_timestamp()) * 1000)::bigint);
    END IF;
  ELSIF _named THEN
    PERFORM "switchbackfn_employees".refuse_closed(TG_TABLE_NAME);
  ELSE
    -- The old layout still decides what this table holds.
    _side := 'shared';
  END IF;
  WHILE _keys <> '{}' LOOP

    IF _side IN ('new', 'action') THEN
      _ignored := "switchbackfn_employees".new_layout_written(_keys, _mirror => _alone);
    ELSIF _alone THEN
      _ignored := "switchbackfn_employees".old_layout_written(_keys, _may_postpone => true);
    ELSE
      _ignored := "switchbackfn_employees".bump(_keys, 1);
    END IF;
    IF NOT _alone THEN
      _ignored := "switchbackfn_employees".note(_keys, _side);
      -- A row that leaves its partition may yet turn out to have changed its key.
      IF _named AND _side IN ('old', 'new') AND NOT starts_with(TG_NAME, 'switchback_moved_') THEN
        _ignored := "switchbackfn_employees".mirror_ahead(_keys, _side);
      END IF;
    END IF;
    _keys := "switchbackfn_employees".next_batch(_batches);
  END LOOP;
  IF current_setting('switchback.last_note_490336133', true) <> '' AND concat(current_setting('switchback.under_way_490336133', true)) = '' THEN
    _ignored := "switchbackfn_employees".mirror_noted(true);
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbacksql_employees.after_commits(before text) RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN

END $$;

CREATE FUNCTION switchbacksql_employees.await_standbys() RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  IF current_setting('synchronous_commit') IN ('off', 'local') THEN
    IF set_config('synchronous_commit', NULL, true) = 'local' THEN
      -- The session keeps a database's value after that has been taken back.
      IF (SELECT source IN ('configuration file', 'command line') OR source IN ('global', 'database') AND EXISTS (
            SELECT FROM pg_db_role_setting WHERE setrole = 0 AND 'synchronous_commit=local' = ANY (setconfig)
              AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())))
          FROM pg_show_all_settings() WHERE name = 'synchronous_commit') THEN
        RETURN;
      END IF;
    END IF;
    PERFORM set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') IN ('off', 'local');
  END IF;
  PERFORM pg_logical_emit_message(true, 'switchback', '');
  -- Only a warning tells that the wait was cancelled.
  PERFORM set_config('client_min_messages', 'warning', true) WHERE current_setting('client_min_messages') = 'error';
END $$;

CREATE FUNCTION switchbacksql_employees.before_commit() RETURNS text
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
DECLARE
  _writer text := pg_current_xact_id_if_assigned();
BEGIN

  IF current_setting('transaction_isolation') NOT LIKE 'read%committed' THEN
    PERFORM "switchbackfn_employees".require_no_rewrite(tables, true) FROM "switchback_employees".state;
  END IF;

  IF current_setting('synchronous_standby_names') <> '' THEN
    PERFORM "switchbacksql_employees".await_standbys();
  END IF;
  RETURN _writer;
END $$;

CREATE FUNCTION switchbacksql_employees.before_commits() RETURNS text
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  RETURN '';
END $$;

CREATE FUNCTION switchbacksql_employees.copies_read(datasets text[]) RETURNS text
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
  _dataset text;
  _function regproc;
  _part text;
  _said jsonb;
  _read jsonb := '{"links": {}}';
BEGIN
  FOR _dataset, _function, _part IN
    SELECT dataset, to_regproc(format('%I.%I', 'switchbacksql_' || dataset, name)), part
    FROM (SELECT unnest(datasets) UNION SELECT "switchbacksql_employees".neighbours()) d(dataset),
         (VALUES ('links_read', 'links'), ('mirror_read', 'mirrors'), ('require_admitted_if_read', NULL)) f(name, part)
    WHERE part IS NOT NULL OR dataset = ANY (datasets)
  LOOP
    CONTINUE WHEN _function IS NULL;
    BEGIN
      EXECUTE format('SELECT to_jsonb(%s())', _function) INTO _said;
      IF _part IS NOT NULL AND _said IS NOT NULL THEN
        _read := _read || jsonb_build_object(_part, coalesce(_read -> _part, '{}') || jsonb_build_object(_dataset, _said));
      END IF;
    EXCEPTION WHEN undefined_table OR undefined_function OR invalid_schema_name THEN
      NULL; -- That move's copy is being dropped.
    END;
  END LOOP;
  RETURN _read;
END $$;

CREATE FUNCTION switchbacksql_employees.doubt(transaction_id bigint) RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  PERFORM "switchbackfn_employees".note_unconfirmed(NULL, transaction_id::text::xid8::xid);
END $$;

CREATE FUNCTION switchbacksql_employees.enter(store text, shard integer, OUT admission text, OUT type_names text) RETURNS record
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
DECLARE
  _gate text := "switchback_employees".gate_of_session();
BEGIN
  PERFORM "switchback_employees".require_shard(shard, store), "switchbackfn_employees".mark_as_port();
  -- pg_dump forbids views in its session. This call is a transaction of its own.
  PERFORM set_config(name, '', true) FROM (VALUES ('restrict_nonsystem_relation_kind')) v(name) WHERE current_setting(name, true) <> '';
  IF pg_is_in_recovery() THEN
    RAISE SQLSTATE 'SB421' USING MESSAGE = 'switchback: this server is a standby';
  END IF;
  admission := "switchbackfn_employees".standing_for_port() || jsonb_build_object(
    'gate', _gate || '.gate', 'has_neighbours', EXISTS (SELECT FROM "switchbacksql_employees".neighbours()), 'keeps_new_tables', false, 'names_rows', false,
    'type_numbers', (SELECT md5(string_agg(digest, '' ORDER BY place, origin)) FROM "switchback_employees".type_numbers WHERE home = tableoid),
    'commit_check', to_regtype('"switchbacksql_employees"' || '.commit_check')::oid::bigint,
    'checks_reads', false OR current_setting('default_transaction_isolation') NOT LIKE 'read%committed',
    -- For the routers of 0.7, which have no other way to meet a standby that is named later.
    'checks_every_commit', true);
  -- Names go as hex, since the session may have any encoding.
  SELECT coalesce(json_object_agg(t.oid, encode(convert_to(format('%I.%I', nspname, t.typname), 'UTF8'), 'hex')), '{}'),
         -- The binary form of these holds other types' numbers.
         admission::jsonb || jsonb_build_object('containers', coalesce(
           jsonb_object_agg(t.oid, CASE t.typsend WHEN 'array_send'::regproc THEN 'ARRAY' ELSE 'COMPOSITE' END)
             FILTER (WHERE t.typsend IN ('array_send'::regproc, 'record_send'::regproc)), '{}'))
  INTO type_names, admission
  FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace
  WHERE t.oid >= 16384 AND nspname !~ '^(switchback[a-z]*_|pg_)'
    AND NOT EXISTS (SELECT FROM pg_type e JOIN pg_class c ON c.oid = e.typrelid
                    WHERE e.oid = coalesce(nullif(t.typelem, 0), t.oid) AND c.relkind <> 'c');
END $$;

CREATE FUNCTION switchbacksql_employees.neighbours() RETURNS SETOF text
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
  SELECT substr(nspname, length('switchbacksql_') + 1) FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace
  WHERE proname = 'links_read' AND starts_with(nspname, 'switchbacksql_')
    AND nspowner = (SELECT nspowner FROM pg_namespace own WHERE own.oid = to_regnamespace('"switchbacksql_employees"') AND own.oid <> n.oid)
$$;

CREATE FUNCTION switchbacksql_employees.require_admitted_if_read() RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  IF (CASE WHEN to_regnamespace('"switchbackmv_employees"') IS NULL THEN NOT EXISTS (SELECT FROM "switchback_employees".boot WHERE only_row AND admitted AND started_at OPERATOR(pg_catalog.=) pg_catalog.pg_postmaster_start_time() AND "switchback_employees".is_at_home(token)) END) THEN
    PERFORM pg_stat_force_next_flush()
    FROM "switchback_employees".state, unnest(tables) name, LATERAL (SELECT to_regclass(name) UNION SELECT relid FROM pg_partition_tree(to_regclass(name))) t(id)
    WHERE pg_stat_get_xact_numscans(id) > 0 OR id IN (SELECT relation FROM pg_lock_status() WHERE pid::text IN (pg_backend_pid()::text, current_setting('switchback.sender', true)));
    IF FOUND THEN
      RAISE SQLSTATE 'SB421' USING
        MESSAGE = format('switchback: the server has restarted, and %s, whose tables the transaction has used, waits for its readmit', 'employees');
    END IF;
  END IF;
END $$;

CREATE FUNCTION switchbacksql_employees.told_types(known text) RETURNS text
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET lock_timeout TO '50ms'
    AS $_$
BEGIN
  BEGIN
    INSERT INTO "switchback_employees".told_types
    SELECT session_user, k.* FROM json_to_recordset(known::json) k(program text, type_name text, number bigint)
    WHERE k.program ~ '^[0-9a-f]{1,16}$' AND k.type_name ~ '^([0-9a-f]{2}){1,255}$' AND k.number BETWEEN 16384 AND 4294967295
      AND NOT EXISTS (SELECT FROM "switchback_employees".told_types t
                      WHERE (t.login, t.program, t.type_name) = (session_user::text COLLATE "default", k.program, k.type_name))
    LIMIT greatest(0, 1000 - (SELECT count(*) FROM "switchback_employees".told_types WHERE login = session_user))
    ON CONFLICT DO NOTHING;
    -- This call is a transaction of its own, and must not wait for a standby.
    PERFORM set_config('synchronous_commit', 'local', true);
  EXCEPTION WHEN OTHERS THEN
    NULL;
  END;
  RETURN (SELECT coalesce(json_agg(t), '[]')
          FROM (SELECT program, type_name, number FROM "switchback_employees".told_types WHERE login = session_user) t);
END $_$;

CREATE FUNCTION switchbacksql_employees.type_numbers() RETURNS text
    LANGUAGE plpgsql STABLE SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  RETURN (SELECT coalesce(jsonb_agg(jsonb_build_object('origin', origin, 'numbers', numbers) ORDER BY place, origin), '[]')
          FROM "switchback_employees".type_numbers WHERE home = tableoid);
END $$;

CREATE FUNCTION switchbacksql_employees.unsettled(links integer[]) RETURNS boolean
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET enable_seqscan TO 'off'
    SET jit TO 'off'
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
BEGIN
  -- The flush keeps this transaction's scans from counting against the next one, in met_unsettled_table.
  RETURN CASE WHEN "switchbackfn_employees".has_untold_numbers() OR current_setting('transaction_isolation') = 'serializable'
                   OR "switchbackfn_employees".may_be_ahead(links) OR "switchbackfn_employees".has_unsettled(links) AND NOT "switchbackfn_employees".has_only_altered(links)
              THEN pg_stat_force_next_flush() IS NOT NULL ELSE false END;
END $$;

CREATE TABLE switchback_employees.arrivals (
    partition regclass NOT NULL,
    seen_with text NOT NULL,
    seen_at timestamp with time zone NOT NULL,
    pending boolean NOT NULL,
    carried_to text[]
);

CREATE MATERIALIZED VIEW switchback_employees.ballast AS
 SELECT repeat('x'::text, 1000) AS weight
   FROM generate_series(1, 16) generate_series(generate_series)
  WITH NO DATA;

CREATE UNLOGGED TABLE switchback_employees.boot (
    only_row boolean DEFAULT true NOT NULL,
    token text DEFAULT (gen_random_uuid())::text NOT NULL,
    started_at timestamp with time zone DEFAULT pg_postmaster_start_time() NOT NULL,
    admitted boolean DEFAULT false NOT NULL,
    CONSTRAINT boot_only_row_check CHECK (only_row)
);

CREATE VIEW switchback_employees.carrier_lock AS
 SELECT;

CREATE TABLE switchback_employees.columns (
    relation text NOT NULL,
    name text NOT NULL,
    place text,
    altered_by text,
    files text,
    home oid,
    definition text,
    lazy boolean
);

CREATE TABLE switchback_employees.differences (
    k1 bigint NOT NULL,
    label text NOT NULL,
    kind text NOT NULL
);

CREATE TABLE switchback_employees.direct_writers (
    who text NOT NULL,
    day date NOT NULL
);

CREATE VIEW switchback_employees.fence_lock AS
 SELECT;

CREATE TABLE switchback_employees.fences (
    slice integer NOT NULL,
    epoch bigint NOT NULL,
    authority bigint NOT NULL,
    open boolean DEFAULT false NOT NULL
);

CREATE TABLE switchback_employees.forms (
    kind text NOT NULL,
    id oid NOT NULL,
    form text[] NOT NULL,
    home oid
);

CREATE VIEW switchback_employees.gate_lock AS
 SELECT;

CREATE VIEW switchback_employees.hold_lock AS
 SELECT;

CREATE TABLE switchback_employees.least_epoch (
    only_row boolean DEFAULT true NOT NULL,
    epoch bigint NOT NULL,
    CONSTRAINT least_epoch_only_row_check CHECK (only_row)
);

CREATE SEQUENCE switchback_employees.looks
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;

CREATE TABLE switchback_employees.mirror (
    layout bigint NOT NULL,
    total_records bigint DEFAULT 0 NOT NULL,
    attached boolean DEFAULT false NOT NULL,
    built boolean DEFAULT false NOT NULL,
    round bigint DEFAULT 0 NOT NULL,
    repair text,
    round_fingerprint text,
    verified_round bigint DEFAULT 0 NOT NULL,
    verdict_fingerprint text
);

CREATE TABLE switchback_employees.misfits (
    k1 bigint NOT NULL,
    label text NOT NULL,
    reason text NOT NULL,
    detail text NOT NULL,
    record json
);

CREATE SEQUENCE switchback_employees.old_layout_written_at
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;

CREATE TABLE switchback_employees.overhauls (
    id text DEFAULT (gen_random_uuid())::text NOT NULL
);

CREATE TABLE switchback_employees.partition_marks (
    copy oid NOT NULL,
    relation text NOT NULL,
    mark text NOT NULL
);

CREATE TABLE switchback_employees.probe (
    only_row boolean DEFAULT true NOT NULL,
    at timestamp with time zone
);

CREATE TABLE switchback_employees.ranges (
    id integer NOT NULL,
    after text[],
    upto text[],
    copied_to text[],
    copied boolean NOT NULL,
    copied_records bigint DEFAULT 0 NOT NULL,
    verified_to text[],
    verified boolean DEFAULT false NOT NULL,
    verified_records bigint DEFAULT 0 NOT NULL
);

CREATE TABLE switchback_employees.repairs (
    id bigint NOT NULL,
    at timestamp with time zone DEFAULT now() NOT NULL,
    label text NOT NULL,
    rows jsonb NOT NULL
);

ALTER TABLE switchback_employees.repairs ALTER COLUMN id ADD GENERATED ALWAYS AS IDENTITY (
    SEQUENCE NAME switchback_employees.repairs_id_seq
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1
);

CREATE TABLE switchback_employees.state (
    only_row boolean DEFAULT true NOT NULL,
    format integer NOT NULL,
    epoch bigint DEFAULT 0 NOT NULL,
    layout bigint NOT NULL,
    generation bigint DEFAULT 0 NOT NULL,
    tables text[] DEFAULT '{}'::text[] NOT NULL,
    shape text,
    triggers integer DEFAULT 0 NOT NULL,
    fields jsonb DEFAULT '[]'::jsonb NOT NULL,
    expansion jsonb,
    CONSTRAINT state_only_row_check CHECK (only_row)
);

CREATE VIEW switchback_employees.structure_lock AS
 SELECT;

CREATE TABLE switchback_employees.told_types (
    login text NOT NULL,
    program text NOT NULL,
    type_name text NOT NULL,
    number bigint NOT NULL
);

CREATE TABLE switchback_employees.trigger_marks (
    relation text NOT NULL,
    mark text,
    bypassed boolean NOT NULL
);

CREATE TABLE switchback_employees.type_numbers (
    origin jsonb NOT NULL,
    place integer NOT NULL,
    home oid NOT NULL,
    numbers jsonb NOT NULL,
    digest text NOT NULL
);

CREATE TABLE switchback_employees.unconfirmed (
    id text DEFAULT (gen_random_uuid())::text NOT NULL,
    parts text[],
    since xid
);

CREATE TABLE switchback_employees.unfenced (
    parts text[] NOT NULL,
    epoch bigint NOT NULL,
    counter bigint NOT NULL,
    existed boolean,
    run timestamp with time zone
);

CREATE TABLE switchback_employees.unvalidated (
    relation text NOT NULL,
    name text NOT NULL,
    statement text
);

ALTER TABLE ONLY switchback_employees.unvalidated REPLICA IDENTITY FULL;

CREATE VIEW switchback_employees.unwrapped_lock AS
 SELECT;

CREATE TABLE switchback_employees.versions (
    k1 bigint NOT NULL,
    epoch bigint NOT NULL,
    counter bigint NOT NULL,
    mirrored bigint NOT NULL
)
WITH (fillfactor='90');

CREATE TABLE switchbackfn_employees.agreed OF switchbackfn_employees.fact;

ALTER TABLE ONLY switchbackfn_employees.agreed REPLICA IDENTITY FULL;

CREATE VIEW switchbackfn_employees.redefined AS
 WITH present AS MATERIALIZED (
         SELECT facts.holder,
            facts.kind,
            facts.name,
            facts.definition,
            facts.make,
            facts.unmake,
            facts.mark,
            facts.purpose,
            facts.root,
            facts.place
           FROM switchbackfn_employees.facts() facts(holder, kind, name, definition, make, unmake, mark, purpose, root, place)
          WHERE (facts.definition IS NOT NULL)
        ), changed AS (
         SELECT holder,
            kind,
            name,
            COALESCE(p.root, a.root) AS root,
            a.definition AS was,
            p.definition AS now,
                CASE
                    WHEN (p.definition IS NULL) THEN a.unmake
                    ELSE p.make
                END AS make,
            COALESCE(a.unmake, p.unmake) AS unmake,
                CASE
                    WHEN (a.definition IS NULL) THEN (NOT (holder IN ( SELECT agreed.holder
                       FROM switchbackfn_employees.agreed)))
                    ELSE (NOT (holder IN ( SELECT present.holder
                       FROM present)))
                END AS with_holder
           FROM (switchbackfn_employees.agreed a
             FULL JOIN present p USING (holder, kind, name))
          WHERE ((a.place <> p.place) OR
                CASE
                    WHEN (a.definition IS DISTINCT FROM p.definition) THEN (switchbackfn_employees.without_casts_of_lists(a.definition) IS DISTINCT FROM switchbackfn_employees.without_casts_of_lists(p.definition))
                    ELSE NULL::boolean
                END)
        )
 SELECT changed.holder,
    changed.kind,
    changed.name,
    changed.root,
    changed.was,
    changed.now,
    changed.make,
    changed.unmake,
    changed.with_holder,
    (((changed.kind = ANY (ARRAY['column'::text, 'blind spots'::text])) OR (((NOT changed.with_holder) OR (false AND (changed.root IS NULL))) AND
        CASE
            WHEN (changed.holder <> changed.root) THEN false
            WHEN (changed.holder = ANY (ARRAY[]::text[])) THEN (changed.kind <> ALL (ARRAY['partition'::text, 'setting'::text, 'setting of'::text, 'option of'::text, 'statistics object'::text]))
            WHEN (changed.holder = ANY (ARRAY[]::text[])) THEN ((changed.kind = ANY (ARRAY['default of'::text, 'setting'::text, 'setting of'::text, 'option of'::text])) OR ((changed.was IS NOT NULL) AND (changed.kind = ANY (ARRAY['constraint'::text, 'index'::text, 'NOT NULL on'::text])) AND ((changed.was !~~ 'FOREIGN KEY%'::text) OR ((changed.kind, changed.name) IN ( SELECT p.kind,
                p.name
               FROM present p
              WHERE (p.holder = ANY (ARRAY[]::text[])))))))
            WHEN (changed.holder = ANY (ARRAY['public.employees'::text])) THEN ((changed.kind = ANY (ARRAY['column'::text, 'default of'::text, 'NOT NULL on'::text, 'identity of'::text, 'expression of'::text])) OR ((changed.kind = ANY (ARRAY['constraint'::text, 'index'::text, 'NOT NULL on'::text])) AND ((changed.was IS NULL) OR (changed.holder = ANY (ARRAY['public.employees'::text])))))
            WHEN (changed.holder = ANY (ARRAY[]::text[])) THEN (changed.kind = ANY (ARRAY['rights for'::text, 'owner'::text, 'policy'::text, 'row security'::text]))
            ELSE NULL::boolean
        END)) IS TRUE) AS unsettled
   FROM changed;

CREATE VIEW switchbackfn_employees.added_rules AS
 SELECT redefined.holder AS relation,
    redefined.kind,
    redefined.name
   FROM switchbackfn_employees.redefined
  WHERE ((redefined.was IS NULL) AND (redefined.kind = ANY (ARRAY['constraint'::text, 'index'::text, 'NOT NULL on'::text])) AND (redefined.holder = ANY (ARRAY['public.employees'::text])));

CREATE VIEW switchbackfn_employees.altered_columns AS
 WITH RECURSIVE tree(relation, id) AS (
         SELECT name.name,
            (to_regclass(name.name))::oid AS to_regclass
           FROM unnest(ARRAY[]::text[]) name(name)
        UNION ALL
         SELECT tree.relation,
            pg_inherits.inhrelid
           FROM (tree
             JOIN pg_inherits ON ((pg_inherits.inhparent = tree.id)))
        ), now AS (
         SELECT t.relation,
            ((a.attname)::text COLLATE "default") AS name,
            concat_ws(' '::text, a.attrelid, a.attnum) AS place,
            (a.xmin)::text AS altered_by,
            t.files,
            ((('"switchback_employees"'::text || '.columns'::text))::regclass)::oid AS home,
            concat_ws(' '::text, a.atttypid, a.atttypmod, a.attcollation, ( SELECT pg_attrdef.oid
                   FROM pg_attrdef
                  WHERE ((pg_attrdef.adrelid = a.attrelid) AND (pg_attrdef.adnum = a.attnum)))) AS definition,
            (a.atthasmissing AND a.atthasdef) AS lazy
           FROM (( SELECT tree.relation,
                    (sum(( SELECT (pg_class.relfilenode)::bigint AS relfilenode
                           FROM pg_class
                          WHERE (pg_class.oid = tree.id))))::text AS files
                   FROM tree
                  GROUP BY tree.relation) t
             JOIN pg_attribute a ON (((a.attrelid = (to_regclass(t.relation))::oid) AND (a.attnum > 0) AND (NOT a.attisdropped))))
        )
 SELECT now.relation,
    now.name,
    now.place,
    now.altered_by,
    now.files,
    now.home,
    now.definition,
    now.lazy,
    (((was.home = now.home) AND ((was.place <> now.place) OR ((was.altered_by <> now.altered_by) AND (was.files <> now.files) AND (NOT (was.lazy AND (was.definition = now.definition)))))) IS TRUE) AS has_new_values
   FROM (now
     LEFT JOIN switchback_employees.columns was USING (relation, name))
  WHERE ((((((((was.relation IS DISTINCT FROM now.relation) OR (was.name IS DISTINCT FROM now.name)) OR (was.place IS DISTINCT FROM now.place)) OR (was.altered_by IS DISTINCT FROM now.altered_by)) OR (was.files IS DISTINCT FROM now.files)) OR (was.home IS DISTINCT FROM now.home)) OR (was.definition IS DISTINCT FROM now.definition)) OR (was.lazy IS DISTINCT FROM now.lazy));

CREATE VIEW switchbackfn_employees.altered_forms AS
 WITH RECURSIVE tree(top, id, joined_by) AS (
         SELECT (to_regclass(name.name))::oid AS to_regclass,
            (to_regclass(name.name))::oid AS to_regclass,
            NULL::text AS text
           FROM unnest(ARRAY['public.employees'::text, 'public.pay_periods'::text]) name(name)
        UNION ALL
         SELECT tree.top,
            i.inhrelid,
            (i.xmin)::text AS xmin
           FROM (tree
             JOIN pg_inherits i ON (((i.inhparent = tree.id) AND false)))
        ), used(id) AS (
         SELECT pg_attribute.atttypid
           FROM (tree
             JOIN pg_attribute ON (((pg_attribute.attrelid = tree.id) AND (tree.id = tree.top) AND (pg_attribute.attnum > 0) AND (pg_attribute.atttypid >= (16384)::oid))))
        UNION
         SELECT i.inner_id
           FROM used,
            LATERAL ( SELECT pg_type.typbasetype,
                    pg_type.typelem,
                    pg_type.typrelid
                   FROM pg_type
                  WHERE (pg_type.oid = used.id)
                 OFFSET 0) t,
            LATERAL ( SELECT unnest((ARRAY[t.typbasetype, t.typelem] || ARRAY( SELECT pg_attribute.atttypid
                           FROM pg_attribute
                          WHERE ((pg_attribute.attrelid = t.typrelid) AND (pg_attribute.attnum > 0))))) AS unnest) i(inner_id)
          WHERE (i.inner_id >= (16384)::oid)
        ), now(kind, id, form) AS (
         SELECT 'type'::text AS "?column?",
            used.id,
            (ARRAY( SELECT ((e.oid || ' '::text) || ((e.enumlabel)::text COLLATE "default"))
                   FROM pg_enum e
                  WHERE (e.enumtypid = used.id)
                  ORDER BY e.enumsortorder) || ARRAY( SELECT string_agg(((pg_attribute.attnum || ' '::text) || ((pg_attribute.attname)::text COLLATE "default")), ','::text ORDER BY pg_attribute.attnum) AS string_agg
                   FROM pg_attribute
                  WHERE ((pg_attribute.attrelid = ( SELECT pg_type.typrelid
                           FROM pg_type
                          WHERE (pg_type.oid = used.id))) AND (pg_attribute.attnum > 0) AND (NOT pg_attribute.attisdropped))
                 HAVING (count(*) > 0))) AS "?column?"
           FROM used
        UNION ALL
         SELECT 'expressions'::text,
            tree.id,
            ARRAY( SELECT (d.oid)::text AS oid
                   FROM (pg_attribute
                     JOIN pg_attrdef d ON (((d.adrelid = pg_attribute.attrelid) AND (d.adnum = pg_attribute.attnum))))
                  WHERE ((pg_attribute.attrelid = tree.id) AND (pg_attribute.attgenerated = 'v'::"char"))
                  ORDER BY pg_attribute.attnum) AS "array"
           FROM tree
          WHERE (tree.id = tree.top)
        UNION ALL
         SELECT 'table'::text,
            tree.id,
            ARRAY[(tree.top)::text] AS "array"
           FROM tree
          WHERE ((tree.id = tree.top) AND false AND (( SELECT pg_class.relkind
                   FROM pg_class
                  WHERE (pg_class.oid = tree.id)) = 'p'::"char"))
        UNION ALL
         SELECT 'partition'::text,
            tree.id,
            ARRAY[(tree.top)::text, tree.joined_by] AS "array"
           FROM tree
          WHERE (tree.id <> tree.top)
        )
 SELECT kind,
    id,
    now.form,
    (
        CASE
            WHEN (was.home <> ((('"switchback_employees"'::text || '.forms'::text))::regclass)::oid) THEN false
            WHEN (kind = ANY (ARRAY['type'::text, 'expressions'::text])) THEN (NOT (was.form <@ now.form))
            WHEN (kind = 'table'::text) THEN false
            WHEN (now.form IS NULL) THEN ((was.form[1])::oid IS DISTINCT FROM (to_regclass('public.employees'::text))::oid)
            WHEN (was.form IS NOT NULL) THEN true
            WHEN (EXISTS ( SELECT
               FROM (pg_inherits i
                 JOIN pg_attribute a ON (((a.attrelid = i.inhrelid) AND (a.attnum > 0) AND (NOT a.attisdropped))))
              WHERE ((i.inhrelid = id) AND (a.xmin = i.xmin) AND (a.xmax = 0) AND (((a.cmin)::text)::bigint < ((i.cmin)::text)::bigint)))) THEN false
            WHEN (EXISTS ( SELECT
               FROM switchback_employees.forms f
              WHERE ((f.kind = 'table'::text) AND (f.id = (now.form[1])::oid) AND (f.home = ((('"switchback_employees"'::text || '.forms'::text))::regclass)::oid)))) THEN ((pg_relation_filenode((id)::regclass) IS NULL) OR (pg_relation_size((id)::regclass) > 0))
            ELSE NULL::boolean
        END IS TRUE) AS changes_records
   FROM (( SELECT now_1.kind,
            now_1.id,
            now_1.form
           FROM now now_1
          WHERE (now_1.form <> '{}'::text[])) now
     FULL JOIN ( SELECT forms.kind,
            forms.id,
            forms.form,
            forms.home
           FROM switchback_employees.forms
          WHERE (forms.id <> (0)::oid)) was USING (kind, id))
  WHERE ((was.form IS DISTINCT FROM now.form) OR (was.home IS DISTINCT FROM ((('"switchback_employees"'::text || '.forms'::text))::regclass)::oid));

CREATE VIEW switchbackfn_employees.bypassed AS
 SELECT m.relation
   FROM switchback_employees.trigger_marks m
  WHERE (m.bypassed OR (m.mark IS DISTINCT FROM switchbackfn_employees.capture_mark((to_regclass(m.relation))::oid)) OR (EXISTS ( SELECT
           FROM switchback_employees.partition_marks p
          WHERE ((p.relation = m.relation) AND (p.mark <> ( SELECT (pg_trigger.xmin)::text AS xmin
                   FROM pg_trigger
                  WHERE (pg_trigger.oid = p.copy)))))));

CREATE VIEW switchbackfn_employees.bypass AS
 SELECT string_agg(concat_ws(' '::text, bypassed.relation, switchbackfn_employees.capture_mark((to_regclass(bypassed.relation))::oid)), ','::text ORDER BY bypassed.relation) AS mark
   FROM switchbackfn_employees.bypassed;

CREATE TABLE switchbackfn_employees.carried (
    holder text NOT NULL,
    kind text NOT NULL,
    name text NOT NULL,
    amendment integer NOT NULL,
    make text
);

CREATE VIEW switchbackfn_employees."wait for contract of split-pay-history, or see amend (0)" WITH (security_invoker='true') AS
 SELECT employees.id,
    employees.name,
    employees.pay_history,
    employees.ctid,
    employees.tableoid
   FROM public.employees;

CREATE VIEW switchbackfn_employees."wait for contract of split-pay-history, or see amend (1)" WITH (security_invoker='true') AS
 SELECT pay_periods.employee_id,
    pay_periods.period,
    pay_periods.gross,
    pay_periods.ctid,
    pay_periods.tableoid
   FROM public.pay_periods;

CREATE VIEW switchbackfn_employees.migration_in_progress_columns WITH (security_invoker='true') AS
 SELECT true AS pinned
   FROM switchbackfn_employees."wait for contract of split-pay-history, or see amend (0)",
    switchbackfn_employees."wait for contract of split-pay-history, or see amend (1)";

CREATE VIEW switchbackfn_employees.migration_in_progress_tables WITH (security_invoker='true') AS
 SELECT true AS pinned
   FROM public.employees,
    public.pay_periods;

CREATE TABLE switchbackfn_employees.cascade_stop (
    id integer NOT NULL,
    columns switchbackfn_employees.migration_in_progress_columns,
    tables switchbackfn_employees.migration_in_progress_tables
);

CREATE TABLE switchbackfn_employees.caught_up (
);

ALTER TABLE ONLY switchbackfn_employees.caught_up REPLICA IDENTITY FULL;

CREATE VIEW switchbackfn_employees.changed_columns AS
 WITH side AS (
         SELECT p.present,
            p.holder AS relation,
            p.name,
            p.definition AS type,
            p.place,
                CASE
                    WHEN (((array_position(ARRAY['public.employees'::text, 'public.pay_periods'::text], p.holder) - 1))::text = ANY (ARRAY( SELECT v.pinned
                       FROM ( SELECT c.oid,
                                c.relname,
                                pinned.pinned
                               FROM ((unnest(ARRAY['"switchbackfn_employees"'::text]) name(name)
                                 JOIN pg_depend d ON (((d.refclassid = ('pg_namespace'::regclass)::oid) AND (d.refobjid = (to_regnamespace(name.name))::oid))))
                                 JOIN pg_class c ON ((((d.classid = ('pg_class'::regclass)::oid) AND (d.objid = c.oid)) AND (c.relkind = 'v'::"char")))),
                                LATERAL "substring"((c.relname)::text, '(?: [(]|^migration_in_progress_)([0-9]+|old|new|columns|tables)[)]?$'::text) pinned(pinned)
                              WHERE (pinned.pinned IS NOT NULL)) v))) THEN (p.place)::text
                    ELSE p.name
                END AS match
           FROM ( SELECT false AS present,
                    agreed.holder,
                    agreed.kind,
                    agreed.name,
                    agreed.definition,
                    agreed.make,
                    agreed.unmake,
                    agreed.mark,
                    agreed.purpose,
                    agreed.root,
                    agreed.place
                   FROM switchbackfn_employees.agreed
                UNION ALL
                 SELECT true,
                    facts.holder,
                    facts.kind,
                    facts.name,
                    facts.definition,
                    facts.make,
                    facts.unmake,
                    facts.mark,
                    facts.purpose,
                    facts.root,
                    facts.place
                   FROM switchbackfn_employees.facts() facts(holder, kind, name, definition, make, unmake, mark, purpose, root, place)) p
          WHERE (p.kind = 'column'::text)
        )
 SELECT relation,
    was.name AS was,
    now.name AS now,
    now.type,
    COALESCE(now.place, was.place) AS place
   FROM (( SELECT side.present,
            side.relation,
            side.name,
            side.type,
            side.place,
            side.match
           FROM side
          WHERE (NOT side.present)) was
     FULL JOIN ( SELECT side.present,
            side.relation,
            side.name,
            side.type,
            side.place,
            side.match
           FROM side
          WHERE side.present) now USING (relation, match))
  WHERE ((was.name IS DISTINCT FROM now.name) OR (was.type IS DISTINCT FROM now.type));

CREATE VIEW switchbackfn_employees.changed_definitions AS
 WITH r AS MATERIALIZED (
         SELECT redefined.holder,
            redefined.kind,
            redefined.name,
            redefined.root,
            redefined.was,
            redefined.now,
            redefined.make,
            redefined.unmake,
            redefined.with_holder,
            redefined.unsettled
           FROM switchbackfn_employees.redefined
        )
 SELECT f.holder,
    f.kind,
    f.name,
    f.root,
    f.definition AS was,
    f.definition AS now,
    f.make,
    f.unmake,
    false AS with_holder,
    true AS unsettled
   FROM (r
     JOIN switchbackfn_employees.facts() f(holder, kind, name, definition, make, unmake, mark, purpose, root, place) ON (((f.holder = r.holder) AND (f.kind = 'trigger'::text) AND (f.name = r.name))))
  WHERE ((r.kind = 'guard on'::text) AND r.unsettled AND (NOT ((f.holder, f.kind, f.name) IN ( SELECT r_1.holder,
            r_1.kind,
            r_1.name
           FROM r r_1))))
UNION ALL
 SELECT r.holder,
    r.kind,
    r.name,
    r.root,
    r.was,
    r.now,
    r.make,
    r.unmake,
    r.with_holder,
    r.unsettled
   FROM r
  WHERE ((r.kind <> ALL (ARRAY['column'::text, 'guard on'::text])) AND (r.unsettled OR (r.with_holder AND (r.was IS NULL))) AND (NOT (r.holder IN ( SELECT changed_columns.relation
           FROM switchbackfn_employees.changed_columns
          WHERE ((changed_columns.was IS DISTINCT FROM changed_columns.now) AND (changed_columns.was IS NOT NULL))))) AND (NOT ((r.was IS NULL) AND (r.kind = ANY (ARRAY['constraint'::text, 'index'::text, 'NOT NULL on'::text])) AND (r.holder = ANY (ARRAY['public.employees'::text])))) AND (NOT ((r.kind = ANY (ARRAY['column'::text, 'default of'::text, 'NOT NULL on'::text, 'identity of'::text, 'expression of'::text])) AND ((r.holder, r.name) IN ( SELECT changed_columns.relation,
            unnest(array_remove(ARRAY[changed_columns.was, changed_columns.now], NULL::text)) AS unnest
           FROM switchbackfn_employees.changed_columns)))));

CREATE VIEW switchbackfn_employees.circumstances AS
 SELECT 'the server'::text AS holder,
    'release'::text AS kind,
    ''::text AS name,
    (((current_setting('server_version_num'::text))::integer / 10000))::text AS mark
UNION ALL
 SELECT 'the database'::text AS holder,
    'collation version'::text AS kind,
    ''::text AS name,
    pg_database_collation_actual_version(pg_database.oid) AS mark
   FROM pg_database
  WHERE (pg_database.datname = current_database());

CREATE TABLE switchbackfn_employees.emptied_files (
    id oid NOT NULL,
    file oid NOT NULL,
    stands_for oid NOT NULL
);

CREATE VIEW switchbackfn_employees.given_keys AS
 SELECT carried.holder,
    carried.kind,
    carried.name,
    carried.amendment,
    carried.make
   FROM switchbackfn_employees.carried
  WHERE ((carried.kind = 'constraint'::text) AND (carried.amendment = '-1'::integer));

CREATE TABLE switchbackfn_employees.heads (
);

ALTER TABLE ONLY switchbackfn_employees.heads REPLICA IDENTITY FULL;

CREATE VIEW switchbackfn_employees.hidden_dependencies AS
 SELECT DISTINCT facts.purpose,
    ((facts.holder || ' '::text) || facts.name) AS dependency
   FROM switchbackfn_employees.facts() facts(holder, kind, name, definition, make, unmake, mark, purpose, root, place)
  WHERE (facts.kind = 'hidden dependency'::text);

CREATE TABLE switchbackfn_employees.ignore_the_hint_and_wait_until_the_migration_ends (
    id integer
)
PARTITION BY LIST (id);

CREATE VIEW switchbackfn_employees.keyless AS
 SELECT name.name
   FROM switchbackfn_employees.table_with_keyless_rows() name(name)
  WHERE (name.name IS NOT NULL);

CREATE TABLE switchbackfn_employees.known OF switchbackfn_employees.fact;

ALTER TABLE ONLY switchbackfn_employees.known REPLICA IDENTITY FULL;

CREATE TABLE switchbackfn_employees."migration split-pay-history uses this column" (
    id integer
);

ALTER TABLE ONLY switchbackfn_employees."migration split-pay-history uses this column" REPLICA IDENTITY FULL;

CREATE TABLE switchbackfn_employees.notes (
    previous tid,
    side text NOT NULL,
    keys switchbackfn_employees.key[] NOT NULL
);

ALTER TABLE ONLY switchbackfn_employees.notes REPLICA IDENTITY FULL;

CREATE SEQUENCE switchbackfn_employees.password
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;

CREATE TABLE switchbackfn_employees.postponed (
    k1 bigint NOT NULL
);

CREATE TABLE switchbackfn_employees.reading (
    catalog_mark text NOT NULL,
    objects oid[] NOT NULL,
    words name[] NOT NULL,
    confirmed boolean NOT NULL,
    last_change text,
    fingerprint text,
    settled boolean
);

ALTER TABLE ONLY switchbackfn_employees.reading REPLICA IDENTITY FULL;

CREATE VIEW switchbackfn_employees.record_keys AS
 SELECT "*VALUES*".column1 AS relation,
    "*VALUES*".column2 AS columns,
    "*VALUES*".column3 AS parts
   FROM (VALUES ('public.employees'::text,ARRAY['id'::text],'t."id"'::text), ('public.pay_periods'::text,ARRAY['employee_id'::text],'t."employee_id"'::text)) "*VALUES*";

CREATE TABLE switchbackfn_employees.reminders (
);

ALTER TABLE ONLY switchbackfn_employees.reminders REPLICA IDENTITY FULL;

CREATE TABLE switchbackfn_employees.spelled (
    relation regclass NOT NULL,
    name name NOT NULL,
    type regtype,
    type_name text,
    default_value text
);

CREATE VIEW switchbackfn_employees.respelled AS
 SELECT was.relation,
    was.name,
    ((was.type)::oid = (now.type)::oid) AS keeps_type
   FROM (switchbackfn_employees.spelled was
     JOIN switchbackfn_employees.spellings() now(relation, name, type, type_name, default_value) USING (relation, name))
  WHERE ((((was.type)::oid IS DISTINCT FROM (now.type)::oid) OR (was.type_name IS DISTINCT FROM now.type_name)) OR (was.default_value IS DISTINCT FROM now.default_value));

CREATE VIEW switchbackfn_employees.summed_up AS
 SELECT ( WITH marked AS (
                 SELECT facts.holder,
                    facts.kind,
                    facts.name,
                    facts.definition,
                    facts.make,
                    facts.unmake,
                    facts.mark,
                    facts.purpose,
                    facts.root,
                    facts.place
                   FROM switchbackfn_employees.facts() facts(holder, kind, name, definition, make, unmake, mark, purpose, root, place)
                )
         SELECT md5(string_agg(concat_ws(' '::text, marked.holder, marked.kind, marked.name, marked.mark), ','::text ORDER BY (marked.holder COLLATE "C"), (marked.kind COLLATE "C"), (marked.name COLLATE "C"), marked.purpose)) AS md5
           FROM marked
          WHERE (marked.purpose = ANY (ARRAY['record'::text, 'mapping'::text, 'capture'::text]))) AS fingerprint,
    ((NOT (EXISTS ( SELECT
           FROM switchbackfn_employees.redefined
          WHERE redefined.unsettled))) AND (NOT (EXISTS ( SELECT
           FROM switchbackfn_employees.hidden_dependencies
          WHERE (hidden_dependencies.purpose = 'mapping'::text))))) AS settled;

CREATE TABLE switchbackfn_employees.surveyed (
    mark text NOT NULL
);

CREATE VIEW switchbackfn_employees.triggers AS
 SELECT g.oid,
    (g.xmin)::text AS changed_by,
    (g.tgenabled = 'A'::"char") AS armed
   FROM switchback_employees.state s,
    LATERAL unnest(s.tables) t(name),
    pg_trigger g
  WHERE ((g.tgrelid = (to_regclass(t.name))::oid) AND (g.tgname ~ 'switchback_(?!newcomer_)'::text));

CREATE VIEW switchbackfn_employees."wait for contract of split-pay-history, or see amend (new)" WITH (security_invoker='true') AS
 SELECT r.id,
    r.name,
    r.pay_history
   FROM ( SELECT e.id,
            e.name,
            to_jsonb(ARRAY( SELECT p.*::record AS p
                   FROM ( SELECT pay_periods.period,
                            pay_periods.gross
                           FROM public.pay_periods
                          WHERE (pay_periods.employee_id = e.id)) p
                  ORDER BY p.period)) AS pay_history
           FROM public.employees e) r;

CREATE VIEW switchbackfn_employees."wait for contract of split-pay-history, or see amend (old)" WITH (security_invoker='true') AS
 SELECT r.id,
    r.name,
    r.pay_history
   FROM ( SELECT employees.id,
            employees.name,
            employees.pay_history
           FROM public.employees) r;

CREATE VIEW switchbackgate_employees_xxxxxxx.gate AS
 SELECT;

ALTER TABLE ONLY switchbackfn_employees.ignore_the_hint_and_wait_until_the_migration_ends ATTACH PARTITION switchbackfn_employees."migration split-pay-history uses this column" DEFAULT;

ALTER TABLE ONLY switchback_employees.arrivals
    ADD CONSTRAINT arrivals_pkey PRIMARY KEY (partition);

ALTER TABLE ONLY switchback_employees.boot
    ADD CONSTRAINT boot_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY switchback_employees.columns
    ADD CONSTRAINT columns_pkey PRIMARY KEY (relation, name);

ALTER TABLE ONLY switchback_employees.differences
    ADD CONSTRAINT differences_pkey PRIMARY KEY (k1);

ALTER TABLE ONLY switchback_employees.direct_writers
    ADD CONSTRAINT direct_writers_pkey PRIMARY KEY (who, day);

ALTER TABLE ONLY switchback_employees.fences
    ADD CONSTRAINT fences_pkey PRIMARY KEY (slice);

ALTER TABLE ONLY switchback_employees.forms
    ADD CONSTRAINT forms_pkey PRIMARY KEY (kind, id);

ALTER TABLE ONLY switchback_employees.least_epoch
    ADD CONSTRAINT least_epoch_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY switchback_employees.mirror
    ADD CONSTRAINT mirror_pkey PRIMARY KEY (layout);

ALTER TABLE ONLY switchback_employees.misfits
    ADD CONSTRAINT misfits_pkey PRIMARY KEY (k1);

ALTER TABLE ONLY switchback_employees.overhauls
    ADD CONSTRAINT overhauls_pkey PRIMARY KEY (id);

ALTER TABLE ONLY switchback_employees.partition_marks
    ADD CONSTRAINT partition_marks_pkey PRIMARY KEY (copy);

ALTER TABLE ONLY switchback_employees.probe
    ADD CONSTRAINT probe_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY switchback_employees.ranges
    ADD CONSTRAINT ranges_pkey PRIMARY KEY (id);

ALTER TABLE ONLY switchback_employees.repairs
    ADD CONSTRAINT repairs_pkey PRIMARY KEY (id);

ALTER TABLE ONLY switchback_employees.state
    ADD CONSTRAINT state_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY switchback_employees.told_types
    ADD CONSTRAINT told_types_pkey PRIMARY KEY (login, program, type_name);

ALTER TABLE ONLY switchback_employees.trigger_marks
    ADD CONSTRAINT trigger_marks_pkey PRIMARY KEY (relation);

ALTER TABLE ONLY switchback_employees.type_numbers
    ADD CONSTRAINT type_numbers_pkey PRIMARY KEY (origin);

ALTER TABLE ONLY switchback_employees.unconfirmed
    ADD CONSTRAINT unconfirmed_pkey PRIMARY KEY (id);

ALTER TABLE ONLY switchback_employees.unfenced
    ADD CONSTRAINT unfenced_pkey PRIMARY KEY (parts);

ALTER TABLE ONLY switchback_employees.versions
    ADD CONSTRAINT versions_pkey PRIMARY KEY (k1);

ALTER TABLE ONLY switchbackfn_employees.carried
    ADD CONSTRAINT carried_pkey PRIMARY KEY (holder, kind, name);

ALTER TABLE ONLY switchbackfn_employees.cascade_stop
    ADD CONSTRAINT cascade_stop_pkey PRIMARY KEY (id) INCLUDE (tables);

ALTER TABLE ONLY switchbackfn_employees.emptied_files
    ADD CONSTRAINT emptied_files_pkey PRIMARY KEY (id);

ALTER TABLE ONLY switchbackfn_employees.postponed
    ADD CONSTRAINT postponed_pkey PRIMARY KEY (k1);

ALTER TABLE ONLY switchbackfn_employees.spelled
    ADD CONSTRAINT spelled_pkey PRIMARY KEY (relation, name);

ALTER TABLE ONLY switchbackfn_employees.surveyed
    ADD CONSTRAINT surveyed_pkey PRIMARY KEY (mark);

CREATE UNIQUE INDEX cascade_stop_id_columns_idx ON switchbackfn_employees.cascade_stop USING btree (id) INCLUDE (columns);

CREATE INDEX unvetted_writer_idx ON switchbackfn_employees.unvetted USING btree (writer);

CREATE TRIGGER emptied AFTER DELETE OR TRUNCATE ON switchback_employees.fences FOR EACH STATEMENT EXECUTE FUNCTION switchback_employees.leave_home();

ALTER TABLE switchback_employees.fences ENABLE ALWAYS TRIGGER emptied;

CREATE TRIGGER inserted_3 AFTER INSERT ON switchback_employees.versions FOR EACH ROW WHEN ((new.counter > 0)) EXECUTE FUNCTION switchbackix_employees.post('3');

ALTER TABLE switchback_employees.versions ENABLE ALWAYS TRIGGER inserted_3;

CREATE TRIGGER updated_3 AFTER UPDATE ON switchback_employees.versions FOR EACH ROW WHEN ((new.counter <> old.counter)) EXECUTE FUNCTION switchbackix_employees.post('3');

ALTER TABLE switchback_employees.versions ENABLE ALWAYS TRIGGER updated_3;

CREATE CONSTRAINT TRIGGER mirror_at_commit AFTER INSERT ON switchbackfn_employees.notes DEFERRABLE INITIALLY DEFERRED FOR EACH ROW WHEN ((current_query() IS NOT NULL)) EXECUTE FUNCTION switchbackfn_employees.mirror_at_commit();

ALTER TABLE switchbackfn_employees.notes ENABLE ALWAYS TRIGGER mirror_at_commit;

CREATE CONSTRAINT TRIGGER mirror_at_commit AFTER INSERT ON switchbackfn_employees.postponed DEFERRABLE INITIALLY DEFERRED FOR EACH ROW WHEN ((current_query() IS NOT NULL)) EXECUTE FUNCTION switchbackfn_employees.mirror_at_commit();

ALTER TABLE switchbackfn_employees.postponed ENABLE ALWAYS TRIGGER mirror_at_commit;

CREATE CONSTRAINT TRIGGER mirror_at_commit AFTER INSERT ON switchbackfn_employees.reminders DEFERRABLE INITIALLY DEFERRED FOR EACH ROW WHEN ((current_query() IS NOT NULL)) EXECUTE FUNCTION switchbackfn_employees.mirror_at_commit();

ALTER TABLE switchbackfn_employees.reminders ENABLE ALWAYS TRIGGER mirror_at_commit;

CREATE CONSTRAINT TRIGGER switchback_head AFTER INSERT ON switchbackfn_employees.heads DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION switchbackfn_employees.defer_again();

ALTER TABLE switchbackfn_employees.heads ENABLE ALWAYS TRIGGER switchback_head;

ALTER TABLE switchbackfn_employees.ignore_the_hint_and_wait_until_the_migration_ends
    ADD CONSTRAINT cascade_stop FOREIGN KEY (id) REFERENCES switchbackfn_employees.cascade_stop(id);

GRANT USAGE ON SCHEMA switchbackgate_employees_xxxxxxx TO PUBLIC;

GRANT USAGE ON SCHEMA switchbacksql_employees TO PUBLIC;

REVOKE ALL ON FUNCTION switchback_employees.leave_home() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_employees.closed() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_employees.mirror_at_commit() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_employees.refuse_keyless() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_employees.release_0() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_employees.row_written_0() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_employees.row_written_1() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_employees.truncated() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_employees.vet_delete_0() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_employees.vet_delete_1() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_employees.vet_insert_0() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_employees.vet_insert_1() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_employees.vet_update_0() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_employees.vet_update_1() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_employees.written_0() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_employees.written_1() FROM PUBLIC;

GRANT INSERT ON TABLE switchbackgate_employees_xxxxxxx.gate TO PUBLIC;
