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

-- *not* creating schema, since initdb creates it

COMMENT ON SCHEMA public IS '';

CREATE SCHEMA switchback_leave_requests;

CREATE SCHEMA switchbackfn_leave_requests;

COMMENT ON SCHEMA switchbackfn_leave_requests IS '{"format":8,"amendment":0,"rules_owed":false,"values_owed":false,"of_earlier_release":false}';

CREATE SCHEMA switchbackgate_leave_requests_xxxxxxx;

CREATE SCHEMA switchbackmv_leave_requests;

CREATE SCHEMA switchbacksql_leave_requests;

CREATE TYPE switchbackfn_leave_requests.key AS (
	k1 bigint,
	k2 bigint
);

CREATE TYPE switchbackfn_leave_requests.addition AS (
	key switchbackfn_leave_requests.key,
	rows jsonb
);

CREATE TYPE switchbackfn_leave_requests.answer AS (
	outcome text,
	epoch bigint,
	counter bigint,
	record text,
	mark bigint,
	unsettled boolean,
	documents text[],
	parcel text[]
);

CREATE TYPE switchbackfn_leave_requests.column_values AS (
	integers bigint[],
	booleans boolean[],
	numerics numeric[],
	floats double precision[],
	dates date[],
	times timestamp without time zone[],
	instants timestamp with time zone[],
	uuids uuid[],
	bytes bytea[],
	texts text[]
);

CREATE TYPE switchbackfn_leave_requests.counts AS (
	inserted numeric,
	updated numeric,
	deleted numeric
);

CREATE TYPE switchbackfn_leave_requests.drift AS (
	key switchbackfn_leave_requests.key,
	kind text
);

CREATE TYPE switchbackfn_leave_requests.fact AS (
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

CREATE TYPE switchbackfn_leave_requests.record AS (
	employee_id bigint,
	id bigint,
	first_day date,
	days integer,
	reason text,
	status text,
	note text,
	revision integer
);

CREATE TYPE switchbackfn_leave_requests.item AS (
	key switchbackfn_leave_requests.key,
	epoch bigint,
	counter bigint,
	record switchbackfn_leave_requests.record,
	unit bigint,
	unfit boolean
);

CREATE TYPE switchbackfn_leave_requests.offer AS (
	report bigint[],
	low bigint[],
	high bigint[]
);

CREATE TYPE switchbackfn_leave_requests.operation AS (
	k1 bigint,
	k2 bigint,
	n integer,
	round bigint,
	kind text,
	epoch bigint,
	stale boolean,
	body jsonb,
	if_match text[],
	if_none_match text[]
);

CREATE TYPE switchbackfn_leave_requests.parcel AS (
	size integer,
	stamps text,
	keys text,
	epochs text,
	counters text,
	records text,
	unfit text,
	units text,
	sequences text,
	settled text
);

CREATE TYPE switchbackfn_leave_requests.passing AS (
	note bigint[],
	uncalled text[]
);

CREATE TYPE switchbackfn_leave_requests.progress AS (
	step integer,
	ended boolean,
	statement text,
	bytes bigint
);

CREATE TYPE switchbackfn_leave_requests.refusal AS (
	state text,
	reason text
);

CREATE TYPE switchbackfn_leave_requests.rejection AS (
	unit bigint,
	reason text,
	detail text,
	clash boolean
);

CREATE TYPE switchbackfn_leave_requests.result AS (
	n integer,
	outcome text,
	epoch bigint,
	counter bigint,
	record text,
	key text[]
);

CREATE TYPE switchbackfn_leave_requests.riders AS (
	run text,
	taken_at xid8,
	settled_below xid8,
	parcels text
);

CREATE TYPE switchbackfn_leave_requests.row_0 AS (
	employee_id bigint,
	id bigint,
	first_day date,
	days integer,
	reason text,
	status text,
	note text,
	revision integer
);

CREATE TYPE switchbackfn_leave_requests.sealing AS (
	link integer,
	run bigint,
	xid bigint,
	stamps text,
	prepare_as text,
	parcel bytea
);

CREATE TYPE switchbackfn_leave_requests.shown AS (
	employee_id bigint,
	id bigint,
	first_day date,
	days integer,
	reason text,
	status text,
	note text,
	revision integer
);

CREATE TYPE switchbackfn_leave_requests.spot AS (
	relation oid,
	page integer,
	tuple smallint
);

CREATE TYPE switchbackfn_leave_requests.step AS (
	step integer,
	key switchbackfn_leave_requests.key,
	rekeyed boolean,
	ended boolean,
	record text
);

CREATE TYPE switchbackfn_leave_requests.taken_steps AS (
	keys switchbackfn_leave_requests.key[],
	steps switchbackfn_leave_requests.step[],
	packed switchbackfn_leave_requests.parcel
);

CREATE TYPE switchbackfn_leave_requests.tie AS (
	id oid,
	label text,
	acts_on_delete boolean,
	parent switchbackfn_leave_requests.counts,
	child switchbackfn_leave_requests.counts
);

CREATE TYPE switchbackfn_leave_requests.unended AS (
	link integer,
	run bigint,
	xid bigint,
	state text,
	millis bigint,
	slot integer
);

CREATE TYPE switchbackfn_leave_requests.unplaced AS (
	writer xid,
	at tid
);

CREATE TYPE switchbackfn_leave_requests.written AS (
	employee_id text,
	id text,
	first_day text,
	days text,
	reason text,
	status text,
	note text,
	revision text
);

CREATE FUNCTION switchbacksql_leave_requests.meet_standbys() RETURNS boolean
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  PERFORM "switchbacksql_leave_requests".before_commit();
  RETURN true;
END $$;

CREATE DOMAIN switchbacksql_leave_requests.commit_check AS boolean
	CONSTRAINT commit_check_check CHECK (
CASE current_setting('synchronous_standby_names'::text)
    WHEN ''::text THEN true
    ELSE switchbacksql_leave_requests.meet_standbys()
END);

CREATE DOMAIN switchbacksql_leave_requests.latch AS boolean
	CONSTRAINT latch CHECK (true);

CREATE FUNCTION switchback_leave_requests.gate_of_session() RETURNS text
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
BEGIN
  RETURN (SELECT gate FROM (SELECT quote_ident(nspname) AS gate FROM pg_namespace
WHERE nspname > 'switchbackgate_leave_requests_' AND nspname < 'switchbackgate_leave_requests_' || 'g' AND substr(nspname, length('switchbackgate_leave_requests_') + 1) ~ '^[0-9a-f]{7}$') g
          ORDER BY has_table_privilege(coalesce(nullif(current_setting('role'), 'none'), session_user), to_regclass(gate || '.gate'), 'INSERT') IS NOT TRUE,
                   "switchback_leave_requests".is_guarded(gate) IS NOT TRUE, gate LIMIT 1);
END $_$;

CREATE FUNCTION switchback_leave_requests.grants_due(_gate text) RETURNS SETOF text
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  RETURN QUERY
  WITH users AS MATERIALIZED (SELECT oid FROM pg_roles r
    WHERE CASE WHEN rolcanlogin AND NOT has_schema_privilege(r.oid, '"switchback_leave_requests"'::regnamespace, 'CREATE') THEN "switchback_leave_requests".has_rights(oid) END),
  wanted AS (SELECT r.oid FROM pg_roles r WHERE NOT rolsuper AND rolname !~ '^pg_'
               AND CASE WHEN EXISTS (SELECT FROM users u WHERE pg_has_role(u.oid, r.oid, 'MEMBER')) THEN true ELSE NOT rolcanlogin AND "switchback_leave_requests".has_rights(r.oid) END),
  gate AS (SELECT relowner, relacl FROM pg_class WHERE oid = to_regclass(_gate || '.gate')),
  given AS (SELECT grantee AS oid FROM gate, aclexplode(relacl))
  SELECT format(CASE WHEN given.oid IS NULL THEN 'GRANT INSERT ON %s.gate TO %s' ELSE 'REVOKE ALL ON %s.gate FROM %s' END, _gate,
                CASE oid WHEN 0 THEN 'PUBLIC' ELSE oid::regrole::text END)
  FROM wanted FULL JOIN given USING (oid), gate WHERE (wanted.oid IS NULL OR given.oid IS NULL) AND oid <> relowner;
END $$;

CREATE FUNCTION switchback_leave_requests.guard_locks() RETURNS void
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
    WHERE d.refclassid = 'pg_namespace'::regclass AND d.refobjid IN (to_regnamespace('"switchbackfn_leave_requests"'), to_regnamespace('"switchbacksql_leave_requests"'), to_regnamespace('"switchbackmv_leave_requests"'), to_regnamespace('"switchbackix_leave_requests"'))
      AND strpos(coalesce(pg_get_function_sqlbody(p.oid), prosrc), 'advisory_xact_lock') > 0
  LOOP
    _definition := pg_get_functiondef(_function);
    FOREACH _call SLICE 1 IN ARRAY ARRAY[ARRAY['pg_advisory_xact_lock_shared(1398227456, 1038803020)', '"switchback_leave_requests".share_fence()']::text[], ARRAY['pg_advisory_xact_lock(1398227456, 1038803020)', '"switchback_leave_requests".lock_fence()']::text[], ARRAY['pg_advisory_xact_lock_shared(1398227457, 1038803020)', '"switchback_leave_requests".share_structure()']::text[], ARRAY['pg_advisory_xact_lock(1398227457, 1038803020)', '"switchback_leave_requests".lock_structure()']::text[], ARRAY['pg_advisory_xact_lock_shared(1398227458, 1038803020)', '"switchback_leave_requests".share_hold()']::text[], ARRAY['pg_advisory_xact_lock(1398227458, 1038803020)', '"switchback_leave_requests".lock_hold()']::text[], ARRAY['pg_advisory_xact_lock_shared(1398227460, 1038803020)', '"switchback_leave_requests".share_carrier()']::text[], ARRAY['pg_advisory_xact_lock(1398227460, 1038803020)', '"switchback_leave_requests".lock_carrier()']::text[], ARRAY['pg_advisory_xact_lock_shared(1398227461, 1038803020)', '"switchback_leave_requests".share_unwrapped()']::text[], ARRAY['pg_advisory_xact_lock(1398227461, 1038803020)', '"switchback_leave_requests".lock_unwrapped()']::text[], ARRAY['pg_advisory_xact_lock_shared(1398227488, 1038803020)', '"switchback_leave_requests".share_gate()']::text[], ARRAY['pg_advisory_xact_lock(1398227488, 1038803020)', '"switchback_leave_requests".lock_gate()']::text[], ARRAY['pg_try_advisory_xact_lock_shared(1398227460, 1038803020)', '"switchback_leave_requests".try_share_carrier()']::text[]] LOOP
      _definition := replace(replace(_definition, 'pg_catalog.' || _call[1], _call[2]), _call[1], _call[2]);
    END LOOP;
    IF _definition <> pg_get_functiondef(_function) THEN
      -- Two sessions that replace one function would fail each other.
      PERFORM FROM "switchback_leave_requests".state FOR NO KEY UPDATE;
      EXECUTE _definition;
    END IF;
  END LOOP;
END $$;

CREATE FUNCTION switchback_leave_requests.has_rights(_role oid) RETURNS boolean
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
BEGIN
  RETURN (
    WITH tables(id) AS (SELECT m.id FROM "switchback_leave_requests".state s, unnest(s.tables) name,
                          LATERAL (SELECT to_regclass(name) UNION SELECT relid FROM pg_partition_tree(to_regclass(name))) m(id)),
    users AS MATERIALIZED (
      SELECT oid FROM pg_roles r WHERE has_schema_privilege(r.oid, '"switchback_leave_requests"'::regnamespace, 'CREATE') OR EXISTS (SELECT FROM tables WHERE (has_any_column_privilege(r.oid, id, 'SELECT, INSERT, UPDATE') OR has_table_privilege(r.oid, id, 'DELETE, TRUNCATE')))),
    acting AS (SELECT oid FROM pg_roles WHERE pg_has_role(_role, oid, 'MEMBER')),
    ways AS (SELECT * FROM (SELECT tableoid AS catalog, oid AS id, relnamespace AS schema, relowner AS owner FROM pg_class WHERE relkind IN ('r', 'p', 'v')
                            UNION ALL SELECT tableoid, oid, pronamespace, proowner FROM pg_proc WHERE prosecdef) o
             WHERE id >= 16384 AND owner IN (TABLE users) AND schema::regnamespace::text !~ '^"?switchback[a-z]*_'
               AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (catalog, id, 'e')))
    SELECT EXISTS (SELECT FROM acting WHERE oid IN (TABLE users)) OR EXISTS (
      SELECT FROM acting r, ways WHERE has_schema_privilege(r.oid, schema, 'USAGE')
        AND CASE catalog WHEN 'pg_proc'::regclass THEN has_function_privilege(r.oid, id, 'EXECUTE') ELSE (has_any_column_privilege(r.oid, id, 'SELECT, INSERT, UPDATE') OR has_table_privilege(r.oid, id, 'DELETE, TRUNCATE')) END));
END $$;

CREATE FUNCTION switchback_leave_requests.if_watched(_fences regclass, _armed_by text) RETURNS regclass
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN CASE WHEN "switchback_leave_requests".is_watched_now(_fences, _armed_by) THEN _fences END;
END $$;

CREATE FUNCTION switchback_leave_requests.is_at_home(token text) RETURNS boolean
    LANGUAGE sql STABLE
    AS $$SELECT '"switchback_leave_requests".boot'::pg_catalog.regclass::pg_catalog.oid OPERATOR(pg_catalog.=) xxx::pg_catalog.oid AND token OPERATOR(pg_catalog.<>) '' AND pg_catalog.starts_with(pg_catalog.pg_relation_filepath("switchback_leave_requests".if_watched('"switchback_leave_requests".fences', 'xxx')), 'base/13573/') IS TRUE$$;

CREATE FUNCTION switchback_leave_requests.is_guarded(_gate text) RETURNS boolean
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  RETURN NOT has_table_privilege('public', to_regclass(_gate || '.gate'), 'INSERT');
END $$;

CREATE FUNCTION switchback_leave_requests.is_held_by(_gate text, _users boolean) RETURNS boolean
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  PERFORM pg_stat_clear_snapshot();
  RETURN EXISTS (
    SELECT FROM (SELECT DISTINCT usesysid FROM pg_locks l LEFT JOIN pg_stat_activity USING (pid)
                 WHERE relation = to_regclass(_gate || '.gate') AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database())
                   AND pid IS DISTINCT FROM pg_backend_pid() OFFSET 0) holder
    WHERE (usesysid IS NULL OR "switchback_leave_requests".has_rights(usesysid)) = _users);
END $$;

CREATE FUNCTION switchback_leave_requests.is_left_to_strangers(_gate text) RETURNS boolean
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
DECLARE
  _guarded text := (SELECT min(gate) FROM (SELECT * FROM (SELECT quote_ident(nspname) AS gate FROM pg_namespace
WHERE nspname > 'switchbackgate_leave_requests_' AND nspname < 'switchbackgate_leave_requests_' || 'g' AND substr(nspname, length('switchbackgate_leave_requests_') + 1) ~ '^[0-9a-f]{7}$') g OFFSET 0) g WHERE "switchback_leave_requests".is_guarded(gate));
BEGIN
  IF _guarded IS NULL OR "switchback_leave_requests".is_guarded(_gate) THEN
    RETURN false;
  END IF;
  RETURN NOT EXISTS (SELECT FROM "switchback_leave_requests".grants_due(_guarded)) AND NOT "switchback_leave_requests".is_held_by(_gate, true);
END $_$;

CREATE FUNCTION switchback_leave_requests.is_watched_now(_fences regclass, _armed_by text) RETURNS boolean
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

CREATE FUNCTION switchback_leave_requests.leave_home() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  EXECUTE format('CREATE OR REPLACE FUNCTION %I.is_at_home(token pg_catalog.text) RETURNS boolean LANGUAGE sql STABLE AS %L', TG_TABLE_SCHEMA, 'SELECT false');
  RETURN NULL;
END $$;

CREATE FUNCTION switchback_leave_requests.lock_carrier() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_leave_requests".carrier_lock IN EXCLUSIVE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock(1398227460, 1038803020) THEN
    PERFORM "switchback_leave_requests".outwait_users(1398227460, 1038803020, false, true);
  END IF;
END $$;

CREATE FUNCTION switchback_leave_requests.lock_fence() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_leave_requests".fence_lock IN EXCLUSIVE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock(1398227456, 1038803020) THEN
    PERFORM "switchback_leave_requests".outwait_users(1398227456, 1038803020, false, true);
  END IF;
END $$;

CREATE FUNCTION switchback_leave_requests.lock_gate() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_leave_requests".gate_lock IN EXCLUSIVE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock(1398227488, 1038803020) THEN
    PERFORM "switchback_leave_requests".outwait_users(1398227488, 1038803020, false, true);
  END IF;
END $$;

CREATE FUNCTION switchback_leave_requests.lock_hold() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_leave_requests".hold_lock IN EXCLUSIVE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock(1398227458, 1038803020) THEN
    PERFORM "switchback_leave_requests".outwait_users(1398227458, 1038803020, false, true);
  END IF;
END $$;

CREATE FUNCTION switchback_leave_requests.lock_structure() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_leave_requests".structure_lock IN EXCLUSIVE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock(1398227457, 1038803020) THEN
    PERFORM "switchback_leave_requests".outwait_users(1398227457, 1038803020, false, true);
  END IF;
END $$;

CREATE FUNCTION switchback_leave_requests.lock_unwrapped() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_leave_requests".unwrapped_lock IN EXCLUSIVE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock(1398227461, 1038803020) THEN
    PERFORM "switchback_leave_requests".outwait_users(1398227461, 1038803020, false, true);
  END IF;
END $$;

CREATE FUNCTION switchback_leave_requests.outwait_users(_class integer, _key integer, _shared boolean, _waits boolean, _is_whole boolean DEFAULT false) RETURNS boolean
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
      SELECT CASE WHEN usesysid IS NULL THEN true WHEN has_schema_privilege(usesysid, '"switchback_leave_requests"'::regnamespace, 'CREATE') THEN true
                  ELSE mode = 'ShareLock' AND "switchback_leave_requests".has_rights(usesysid) END AS counts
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

CREATE FUNCTION switchback_leave_requests.require_shard(_number integer, _store text DEFAULT 'leave'::text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF _number <> 0 OR _store <> 'leave' THEN
    RAISE SQLSTATE 'SB400' USING MESSAGE = 'this is the database of ' || 'leave-0' || ', not of ' || _store || '-' || _number,
      HINT = 'Send each row to the shard that its placement names, and see that this connection leads there.';
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION switchback_leave_requests.share_carrier() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_leave_requests".carrier_lock IN ROW SHARE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1398227460, 1038803020) THEN
    PERFORM "switchback_leave_requests".outwait_users(1398227460, 1038803020, true, true);
  END IF;
END $$;

CREATE FUNCTION switchback_leave_requests.share_fence() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_leave_requests".fence_lock IN ROW SHARE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1398227456, 1038803020) THEN
    PERFORM "switchback_leave_requests".outwait_users(1398227456, 1038803020, true, true);
  END IF;
END $$;

CREATE FUNCTION switchback_leave_requests.share_gate() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_leave_requests".gate_lock IN ROW SHARE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1398227488, 1038803020) THEN
    PERFORM "switchback_leave_requests".outwait_users(1398227488, 1038803020, true, true);
  END IF;
END $$;

CREATE FUNCTION switchback_leave_requests.share_hold() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_leave_requests".hold_lock IN ROW SHARE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1398227458, 1038803020) THEN
    PERFORM "switchback_leave_requests".outwait_users(1398227458, 1038803020, true, true);
  END IF;
END $$;

CREATE FUNCTION switchback_leave_requests.share_structure() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_leave_requests".structure_lock IN ROW SHARE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1398227457, 1038803020) THEN
    PERFORM "switchback_leave_requests".outwait_users(1398227457, 1038803020, true, true);
  END IF;
END $$;

CREATE FUNCTION switchback_leave_requests.share_unwrapped() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_leave_requests".unwrapped_lock IN ROW SHARE MODE;
  IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1398227461, 1038803020) THEN
    PERFORM "switchback_leave_requests".outwait_users(1398227461, 1038803020, true, true);
  END IF;
END $$;

CREATE FUNCTION switchback_leave_requests.try_share_carrier() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK "switchback_leave_requests".carrier_lock IN ROW SHARE MODE NOWAIT;
  RETURN pg_catalog.pg_try_advisory_xact_lock_shared(1398227460, 1038803020) OR "switchback_leave_requests".outwait_users(1398227460, 1038803020, true, false);
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $$;

CREATE FUNCTION switchback_leave_requests.zone() RETURNS text
    LANGUAGE sql IMMUTABLE
    AS $$SELECT NULL::text$$;

CREATE FUNCTION switchbackfn_leave_requests.accept_deposit(_link integer) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".enter_as_mirror(_link, stamps), "switchbackfn_leave_requests".require_same_amendment(stamps)
  FROM (SELECT DISTINCT stamps::bigint[] FROM "switchbackmv_leave_requests".deposits WHERE link = _link) part;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.added_between(_link integer, _after switchbackfn_leave_requests.key, _upto switchbackfn_leave_requests.key) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  IF NOT "switchbackfn_leave_requests".has_additions() THEN
    RETURN NULL;
  END IF;
  RETURN "switchbackfn_leave_requests".with_added(_link, ARRAY(
    SELECT ROW(k.*)::"switchbackfn_leave_requests".key FROM unnest("switchbackfn_leave_requests".keys_between(_after, _upto, NULL)) k WHERE (0 * 1 + 0 / 1)::integer = _link), NULL);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.added_held_back(_keys switchbackfn_leave_requests.key[], OUT _parcel switchbackfn_leave_requests.parcel) RETURNS switchbackfn_leave_requests.parcel
    LANGUAGE plpgsql
    AS $$
BEGIN
  _parcel.unfit := (
    SELECT '+' || ARRAY[NULL, array_agg(ROW(ROW(k1, k2), added)::"switchbackfn_leave_requests".addition)::text]::text FROM "switchbackfn_leave_requests".held_back
    WHERE added IS NOT NULL AND (_keys IS NULL OR (k1, k2) IN (SELECT * FROM unnest(_keys))) HAVING count(*) > 0);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.added_rows(_keys switchbackfn_leave_requests.key[]) RETURNS SETOF switchbackfn_leave_requests.addition
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
  _table record;
BEGIN
  FOR _table IN
    SELECT relation, matches, identity, array_agg(name) AS names, jsonb_object_agg(name, origin) AS origins
    FROM "switchbackfn_leave_requests".added_columns
    WHERE key || identity <@ ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = to_regclass(relation))
    GROUP BY 1, 2, 3
  LOOP
    RETURN QUERY EXECUTE format(
      'SELECT k, jsonb_build_object(''relation'', $2, ''identity'', %s, ''values'', %s, ''origins'', $3)
       FROM unnest($1) k, LATERAL (SELECT * FROM %s t WHERE %s OFFSET 0) t',
      "switchbackfn_leave_requests".as_texts(_table.identity), "switchbackfn_leave_requests".as_texts(_table.names), _table.relation, _table.matches)
    USING _keys, _table.relation, _table.origins;
  END LOOP;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.additions_in(_parcel switchbackfn_leave_requests.parcel) RETURNS SETOF switchbackfn_leave_requests.addition
    LANGUAGE sql STABLE
    AS $$
  SELECT * FROM unnest(CASE WHEN starts_with(_parcel.unfit, '+')
                            THEN (substr(_parcel.unfit, 2)::text[])[2]::"switchbackfn_leave_requests".addition[] END)
$$;

SET default_tablespace = '';

SET default_table_access_method = heap;

CREATE TABLE switchbackmv_leave_requests.fences (
    slice integer NOT NULL,
    link integer NOT NULL,
    bucket integer NOT NULL,
    epoch bigint NOT NULL,
    authority boolean NOT NULL,
    alone boolean NOT NULL,
    stamp bigint NOT NULL,
    declined bigint DEFAULT 0 NOT NULL,
    boot text NOT NULL
);

CREATE FUNCTION switchbackfn_leave_requests.admit_writer(_open switchbackmv_leave_requests.fences[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _link "switchbackmv_leave_requests".fences;
  _met integer[] := '{}';
  _told text := coalesce(current_setting('switchback.told_1038803020', true), '');
  _is_own boolean := coalesce(current_setting('switchback.wrapped_1038803020', true), '') <> '' AND -- A condition: the session has our role's rights. current_user would not do, since in a cascade or a SECURITY DEFINER function it is the owner.
pg_catalog.has_schema_privilege(
  CASE WHEN pg_catalog.current_setting('role') OPERATOR(pg_catalog.=) 'none' THEN SESSION_USER ELSE pg_catalog.current_setting('role')::pg_catalog.name END,
  pg_catalog.to_regnamespace('"switchback_leave_requests"')::pg_catalog.oid, 'CREATE');
BEGIN
  FOREACH _link IN ARRAY _open LOOP
    CONTINUE WHEN _link.link = ANY (_met) OR _link.alone AND (false OR NOT "switchbackfn_leave_requests".has_mirrored_link());
    _met := _met || _link.link;
    IF NOT false THEN
      IF (CASE WHEN "switchbackfn_leave_requests".is_port() THEN current_setting('switchback.dataset', true) = 'leave_requests'
               ELSE _is_own END) IS NOT TRUE THEN
        RAISE SQLSTATE 'SB421' USING
          MESSAGE = format('switchback: until contract, SQL may write %s in this store only through the port, under that name', 'leave_requests'),
          HINT = 'Connect to a router''s SQL port, with the dataset as the database.';
      END IF;
    ELSIF "switchbackfn_leave_requests".is_port() THEN
      IF strpos(_told, format('<%s>', _link.link)) = 0 THEN
        _told := set_config('switchback.told_1038803020', format('%s<%s>', _told, _link.link), true);
        PERFORM "switchbackfn_leave_requests".note_port_writer(), "switchbackfn_leave_requests".tell_port(json_build_object(
          'layout', (SELECT layout FROM "switchback_leave_requests".state), 'parts', json_build_array(
            json_build_object('shard', _link.link, 'epochs', array_fill(min(epoch), ARRAY[16])))))
        FROM unnest(_open) WHERE link = _link.link AND NOT alone;
      END IF;
    ELSIF "switchbackfn_leave_requests".is_agent() OR _is_own THEN
      -- Its write of another dataset has come here, and it must wait for await_carried.
      IF NOT _is_own AND _told = '' THEN
        _told := set_config('switchback.told_1038803020', 'on', true);
        PERFORM set_config('switchback.reached', concat_ws(',', nullif(current_setting('switchback.reached', true), ''), (parse_ident('"switchbacksql_leave_requests"'))[1]), true);
        PERFORM "switchbackfn_leave_requests".warn_of_reach((parse_ident('"switchbackfn_leave_requests"'))[1], pg_current_xact_id());
      END IF;
    ELSIF true THEN
      RAISE SQLSTATE 'SB421' USING
        MESSAGE = format('switchback: %s is moving, and this write would be acknowledged with one copy', 'leave_requests'),
        HINT = 'Connect to a router''s SQL port, with the dataset as the database.';
    ELSE
      PERFORM "switchbackfn_leave_requests".list_writer("switchbackfn_leave_requests".writer_name());
    END IF;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.advance_horizon(_link integer, _readmit bigint, _epochs bigint[], _counters bigint[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM FROM "switchbackfn_leave_requests".valid_fences JOIN "switchbackmv_leave_requests".links USING (link)
  WHERE link = _link AND readmit = _readmit AND NOT reconciling AND NOT alone
    AND (false OR verified_round > 0 AND (SELECT bool_and(copied) FROM "switchbackmv_leave_requests".ranges WHERE link = _link)
                     AND NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".differences WHERE link = _link));
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  RETURN "switchbackfn_leave_requests".raise_horizon(_link, _epochs, _counters);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.agree(_keys json) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  UPDATE "switchbackfn_leave_requests".reading SET settled = NULL;
  DELETE FROM "switchbackfn_leave_requests".agreed WHERE (holder, kind, name) IN (SELECT * FROM json_to_recordset(_keys) k(holder text, kind text, name text));
  INSERT INTO "switchbackfn_leave_requests".agreed SELECT * FROM "switchbackfn_leave_requests".facts()
  WHERE definition IS NOT NULL AND (holder, kind, name) IN (SELECT * FROM json_to_recordset(_keys) k(holder text, kind text, name text));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.ahead_of(_name text, _value bigint, _steps numeric) RETURNS bigint
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN (SELECT _value + seqincrement * trunc(least(_steps, greatest(least(seqmax, most) - greatest(_value, 0), 0) / 256 / seqincrement))
          FROM pg_sequence, (SELECT (ARRAY[9223372036854775807]::bigint[])[array_position(ARRAY['public.leave_requests_id_seq']::text[], _name)]) l(most) WHERE seqrelid = _name::regclass);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.altered_relation() RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (
    SELECT c.oid::regclass::text FROM pg_class c
    WHERE c.oid = ANY (ARRAY(
        SELECT attrelid FROM pg_attribute WHERE attrelid >= 16384 AND "switchbackfn_leave_requests".is_own_row(xmin)
        UNION SELECT typrelid FROM pg_type WHERE oid >= 16384 AND "switchbackfn_leave_requests".is_own_row(xmin)
        -- This lock tells an index's new name or options from a rebuild.
        UNION SELECT oid FROM pg_class JOIN pg_locks ON relation = oid AND pid = pg_backend_pid()
              WHERE mode = 'ShareUpdateExclusiveLock' AND relkind IN ('i', 'I') AND "switchbackfn_leave_requests".is_own_row(xmin)
        UNION (SELECT tgrelid FROM pg_trigger g WHERE "switchbackfn_leave_requests".is_own_row(xmin)
                 AND tgenabled IS DISTINCT FROM (SELECT tgenabled FROM pg_trigger WHERE oid = g.tgparentid)
               UNION SELECT conrelid FROM pg_constraint WHERE "switchbackfn_leave_requests".is_own_row(xmin)
               UNION SELECT polrelid FROM pg_policy WHERE "switchbackfn_leave_requests".is_own_row(xmin)
               UNION SELECT ev_class FROM pg_rewrite WHERE rulename <> '_RETURN' AND "switchbackfn_leave_requests".is_own_row(xmin)
               EXCEPT SELECT unnest((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[])::oid)))
      AND c.relpersistence <> 't' AND c.relnamespace::regnamespace::text !~ '^(pg_|"?switchback[a-z]*_)'
      AND (false OR coalesce(pg_partition_root(c.oid), c.oid) = ANY ((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[]))
    LIMIT 1);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.amendment() RETURNS integer
    LANGUAGE sql STABLE
    AS $$SELECT 0$$;

CREATE FUNCTION switchbackfn_leave_requests.applications_objects() RETURNS TABLE(catalog oid, id oid)
    LANGUAGE sql STABLE
    AS $$
  SELECT d.* FROM pg_namespace n,
    LATERAL (SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = n.oid OFFSET 0) d
  WHERE CASE WHEN starts_with(nspname, 'pg_') THEN n.oid = pg_my_temp_schema()
             WHEN starts_with(nspname, 'switchback') THEN split_part(nspname, '_', 1) <> ALL (
               '{switchback, switchbackfn, switchbackold, switchbacknew, switchbackix, switchbackmv, switchbackgate, switchbacksql}')
               OR strpos(nspname, '_') = 0
             ELSE nspname <> 'information_schema' END
$$;

CREATE FUNCTION switchbackfn_leave_requests.are_tried_again(_link integer, _keys switchbackfn_leave_requests.key[]) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  RETURN (SELECT reconciling FROM "switchbackmv_leave_requests".links WHERE link = _link)
     AND NOT EXISTS (SELECT FROM unnest(_keys) k, LATERAL (SELECT FROM "switchbackmv_leave_requests".misfits t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) m);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.as_json_or_text(_record switchbackfn_leave_requests.record) RETURNS json
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN to_json(_record);
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error OR feature_not_supported THEN
  RETURN json_build_object('its text', _record::text);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.as_jsonb(_value anyelement) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN to_jsonb(_value);
EXCEPTION WHEN untranslatable_character OR invalid_text_representation THEN
  RETURN regexp_replace(replace(to_json(_value)::text, E'\\\\', E'\\u005c'),
                        E'\\\\u0000|\\\\ud[89ab]..(?!\\\\ud[c-f])|(?<!\\\\ud[89ab]..)\\\\ud[c-f]..', E'\\\\ufffd', 'gi');
END $$;

CREATE FUNCTION switchbackfn_leave_requests.as_last_shown(_value anyelement) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".as_jsonb(_value);
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error OR feature_not_supported THEN
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.as_legible(_record switchbackfn_leave_requests.record) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".as_json_or_text(_record);
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.as_one_statement(_parts text[]) RETURNS text
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN (SELECT format('%s SELECT count(*) FROM (%s) written', string_agg(format('part_%s AS (%s RETURNING 1)', n, part), ', ' ORDER BY n),
                        string_agg('TABLE part_' || n, ' UNION ALL ' ORDER BY n))
          FROM unnest(_parts) WITH ORDINALITY listed(part, n));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.as_stored(k switchbackfn_leave_requests.key) RETURNS switchbackfn_leave_requests.key
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN coalesce((SELECT ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])), k);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.as_texts(_names text[]) RETURNS text
    LANGUAGE sql IMMUTABLE
    AS $$
  SELECT format('jsonb_object(%L::text[], ARRAY[%s])', _names, string_agg(format('t.%I::text', name), ', ' ORDER BY n))
  FROM unnest(_names) WITH ORDINALITY c(name, n)
$$;

CREATE FUNCTION switchbackfn_leave_requests.ask_for_readmit(_link integer, _run bigint, _xid bigint, _number integer) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".lock_fences(250);
  IF "switchbackfn_leave_requests".lock_lost(_link, _run, _xid, _number) THEN
    DELETE FROM "switchback_leave_requests".boot;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.attach(_wait_ms integer, _link integer, _epoch bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".lock_fences(_wait_ms);
  UPDATE "switchbackfn_leave_requests".valid_fences SET epoch = _epoch, stamp = _epoch, alone = false WHERE link = _link AND alone AND epoch < _epoch;
  IF FOUND THEN
    PERFORM "switchbackfn_leave_requests".note_unreported(_link);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.await_carried(_xid bigint) RETURNS void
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '1s'
    AS $$
DECLARE
  _links integer[] := ARRAY(SELECT link FROM "switchbackmv_leave_requests".links);
  _keys "switchbackfn_leave_requests".key[] := ARRAY(SELECT ROW(k1, k2)::"switchbackfn_leave_requests".key FROM "switchbackmv_leave_requests".outbox WHERE link = ANY (_links) AND xid = _xid);
BEGIN
  FOR _try IN 1 .. 600 LOOP
    _keys := ARRAY(SELECT ROW(k.*)::"switchbackfn_leave_requests".key FROM unnest(_keys) k
                   WHERE EXISTS (SELECT FROM "switchbackmv_leave_requests".outbox t WHERE t.link = (0 * 1 + 0 / 1)::integer AND t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0));
    IF _keys = '{}' THEN
      RETURN;
    END IF;
    PERFORM pg_sleep(0.005);
  END LOOP;
  RAISE SQLSTATE 'SB503' USING MESSAGE = 'its new store has not confirmed that';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.awaits_riders(_link integer) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN EXISTS (SELECT FROM "switchbackmv_leave_requests".links WHERE link = _link AND doubt)
     AND NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".heard JOIN "switchbackfn_leave_requests".running ON run = token WHERE link = _link);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.back_in_utc(_value anyelement) RETURNS anyelement
    LANGUAGE plpgsql
    AS $$
DECLARE
  _ignored text := concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END);
BEGIN
  RETURN _value;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.backlog_of_others(_link integer) RETURNS SETOF switchbackfn_leave_requests.key[]
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _keys "switchbackfn_leave_requests".key[];
  _fitting integer;
BEGIN
  FOR _keys IN
    SELECT array_agg(key) FROM (
      SELECT ROW(k.*)::"switchbackfn_leave_requests".key AS key, row_number() OVER () / 1000 AS page
      FROM (SELECT DISTINCT k1, k2 FROM "switchbackmv_leave_requests".outbox WHERE link <> _link) k) paged GROUP BY page
  LOOP
    WHILE _keys <> '{}' LOOP
      _fitting := coalesce("switchbackfn_leave_requests".parcelful(_keys), cardinality(_keys));
      RETURN NEXT _keys[:_fitting];
      _keys := _keys[_fitting + 1:];
    END LOOP;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.begin_drawing(_link integer) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF NOT true THEN
    RETURN;
  END IF;
  PERFORM "switchbackfn_leave_requests".draw_from_note('{}') WHERE NOT "switchbackfn_leave_requests".draws() OR "switchbackfn_leave_requests".noted_round() > "switchbackfn_leave_requests".round();
  PERFORM "switchbackfn_leave_requests".return_to_blocks("switchbackfn_leave_requests".strayed(ARRAY['public.leave_requests_id_seq']::text[])) WHERE true AND NOT false;
  UPDATE "switchbackmv_leave_requests".drawing SET low = ARRAY(SELECT coalesce(place, was) FROM unnest("switchbackfn_leave_requests".places(true), low) s(place, was)), high = NULL;
  PERFORM "switchbackfn_leave_requests".next_round(greatest(max(epoch) % 10000000 << 32, "switchbackfn_leave_requests".noted_round())) FROM "switchbackmv_leave_requests".fences WHERE link = _link;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.begin_held(_link integer) RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN pg_catalog.concat(pg_catalog.set_config('switchback.held_1038803020', "switchbackfn_leave_requests".gaps(_link)::pg_catalog.text, true),
                           pg_catalog.set_config('switchback.held_link_1038803020', _link::pg_catalog.text, true),
                           pg_catalog.set_config('idle_in_transaction_session_timeout', '4000', true));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.begin_readmit(_wait_ms integer, _link integer, _epoch bigint, _boot text) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".lock_every_slice(_wait_ms, _link, _epoch);
  IF false AND EXISTS (SELECT FROM "switchbackmv_leave_requests".fences WHERE link = _link AND authority AND epoch < _epoch) THEN
    PERFORM setval('"switchbackfn_leave_requests"' || '.reopens_by', extract(epoch FROM clock_timestamp() + interval '1 minute')::bigint);
  END IF;
  -- This waits for a clear that has passed its check.
  PERFORM FROM "switchbackmv_leave_requests".links WHERE link = _link FOR UPDATE;
  IF "switchbackfn_leave_requests".record_run(_link, _epoch, _boot) THEN
    UPDATE "switchbackmv_leave_requests".fences SET epoch = _epoch, authority = false, alone = false, stamp = _epoch WHERE link = _link;
    UPDATE "switchbackmv_leave_requests".links SET readmit = _epoch, reconciling = true WHERE link = _link;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.begin_round(_link integer, _round bigint, _old_fingerprint text) RETURNS void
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
    SET lc_monetary TO 'C'
    AS $$
#variable_conflict use_column
BEGIN
  UPDATE "switchbackmv_leave_requests".links SET round = _round, round_fingerprint = "switchbackfn_leave_requests".fingerprint() || _old_fingerprint WHERE link = _link AND round < _round;
  IF FOUND THEN
    UPDATE "switchbackmv_leave_requests".ranges SET verified_to = NULL, verified = false, verified_records = 0 WHERE link = _link;
    -- What has been inserted since the last round gets a range with an end.
    DECLARE
      _open "switchbackmv_leave_requests".ranges := (SELECT r FROM "switchbackmv_leave_requests".ranges r WHERE link = _link AND upto IS NULL);
      _last "switchbackfn_leave_requests".key :=
        (SELECT ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]) ORDER BY t."employee_id" DESC, t."id" DESC LIMIT 1);
    BEGIN
      IF _open.copied AND _last.k1 IS NOT NULL
         AND (_open.after IS NULL OR _last > ("switchbackfn_leave_requests".keys_of(_open.after))[1]) THEN
        UPDATE "switchbackmv_leave_requests".ranges SET upto = "switchbackfn_leave_requests".parts_of(_last) WHERE link = _link AND id = _open.id;
        INSERT INTO "switchbackmv_leave_requests".ranges (link, id, after, copied)
        VALUES (_link, _open.id + 1, "switchbackfn_leave_requests".parts_of(_last), true);
      END IF;
    END;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.behind_on(_link integer, _epoch bigint, _parcel switchbackfn_leave_requests.parcel) RETURNS SETOF text[]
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".require_reconciling(_link, _epoch);
  RETURN QUERY
    SELECT "switchbackfn_leave_requests".parts_of(ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key)
    FROM unnest(_parcel.keys::"switchbackfn_leave_requests".key[], _parcel.epochs::bigint[], _parcel.counters::bigint[]) k(k1, k2, epoch, counter)
    WHERE NOT EXISTS (SELECT FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND (t.epoch, t.counter) >= (k.epoch, k.counter) OFFSET 0)
      AND NOT "switchbackfn_leave_requests".is_spent(ROW(k."k1", k."k2"), k.epoch, k.counter) AND (0 * 1 + 0 / 1)::integer = _link;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.beside_deposit(_link integer, _oldest xid8, _limit integer, OUT _large bigint[], OUT _keys switchbackfn_leave_requests.key[]) RETURNS record
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _deposited pg_snapshot := "switchbackfn_leave_requests".deposited(_link);
  _poster xid8 := (SELECT poster FROM "switchbackmv_leave_requests".outbox WHERE poster >= _oldest AND _deposited IS NOT NULL ORDER BY poster LIMIT 1);
  _small "switchbackfn_leave_requests".key[] := '{}';
BEGIN
  WHILE _poster IS NOT NULL LOOP
    IF pg_visible_in_snapshot(_poster, _deposited) AND EXISTS (SELECT FROM "switchbackmv_leave_requests".outbox WHERE poster = _poster OFFSET _limit / 4) THEN
      _large := _large || _poster::text::bigint;
    ELSE
      _small := _small || ARRAY(SELECT ROW(k1, k2)::"switchbackfn_leave_requests".key FROM "switchbackmv_leave_requests".outbox WHERE poster = _poster LIMIT _limit);
      IF cardinality(_small) >= _limit THEN
        RETURN;
      END IF;
    END IF;
    _poster := (SELECT poster FROM "switchbackmv_leave_requests".outbox WHERE poster > _poster ORDER BY poster LIMIT 1);
  END LOOP;
  _small := ARRAY(SELECT DISTINCT unnest(_small) ORDER BY 1);
  _keys := CASE WHEN _large IS NOT NULL AND "switchbackfn_leave_requests".parcelful(_small) IS NULL AND NOT EXISTS (
    SELECT FROM unnest(_small) k, LATERAL (SELECT xid FROM "switchbackmv_leave_requests".outbox t WHERE link = _link AND t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) e
    WHERE xid = ANY (_large)) THEN _small END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.bind_guards() RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _g record;
BEGIN
  FOR _g IN
    SELECT * FROM (
      SELECT tgname, member, tgconstraint, tgenabled, obj_description(g.oid, 'pg_trigger') AS comment, pg_get_triggerdef(g.oid) AS definition
      FROM "switchback_leave_requests".state s, unnest(s.tables) name, LATERAL (SELECT to_regclass(name) UNION SELECT relid FROM pg_partition_tree(to_regclass(name))) m(member)
      JOIN pg_trigger g ON tgrelid = member AND tgparentid = 0 AND NOT tgisinternal OFFSET 0) held
    WHERE strpos(definition, '(current_setting(''switchback.landing''::text, true) IS DISTINCT FROM ''on''::text)') > 0
  LOOP
    IF _g.tgconstraint <> 0 THEN
      EXECUTE format('DROP TRIGGER %I ON %s', _g.tgname, _g.member);
    END IF;
    EXECUTE regexp_replace(replace(_g.definition, '(current_setting(''switchback.landing''::text, true) IS DISTINCT FROM ''on''::text)', '-- It calls nothing of ours, or the user''s trigger would go with our schema.
((current_setting(''switchback.landing_1038803020'', true) IS DISTINCT FROM ''on'') OR (-- A condition: the session has our role''s rights. current_user would not do, since in a cascade or a SECURITY DEFINER function it is the owner.
pg_catalog.has_schema_privilege(
  CASE WHEN pg_catalog.current_setting(''role'') OPERATOR(pg_catalog.=) ''none'' THEN SESSION_USER ELSE pg_catalog.current_setting(''role'')::pg_catalog.name END,
  pg_catalog.to_regnamespace(''"switchback_leave_requests"'')::pg_catalog.oid, ''CREATE'') IS NOT TRUE))'), '^CREATE TRIGGER', 'CREATE OR REPLACE TRIGGER');
    EXECUTE format('COMMENT ON TRIGGER %I ON %s IS %L', _g.tgname, _g.member, _g.comment);
    IF _g.tgenabled <> 'O' THEN
      EXECUTE format('ALTER TABLE %s %s TRIGGER %I', _g.member,
                     CASE _g.tgenabled WHEN 'D' THEN 'DISABLE' WHEN 'A' THEN 'ENABLE ALWAYS' ELSE 'ENABLE REPLICA' END, _g.tgname);
    END IF;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.blocks() RETURNS TABLE(name text, start bigint, most bigint, n bigint)
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN QUERY SELECT s.name, coalesce(r.start, s.start), s.most, s.n
  FROM unnest(ARRAY['public.leave_requests_id_seq']::text[], ARRAY[1000000001]::bigint[], ARRAY[9223372036854775807]::bigint[]) WITH ORDINALITY s(name, start, most, n)
    LEFT JOIN "switchbackmv_leave_requests".raised_blocks r ON r.name = s.name;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.break_journal(_link integer) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  UPDATE "switchbackmv_leave_requests".marks SET whole_after = 9223372036854775807 WHERE link = _link;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.bump(_keys switchbackfn_leave_requests.key[], _step integer) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  INSERT INTO "switchback_leave_requests".versions AS v
  SELECT k.*, _step * (SELECT epoch FROM "switchbackmv_leave_requests".fences WHERE slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer), _step * (coalesce(pg_sequence_last_value('"switchbackmv_leave_requests".floor'), 0) + 1), 0 FROM unnest(_keys) k
  ON CONFLICT (k1, k2) DO UPDATE
  SET epoch = greatest(v.epoch, excluded.epoch), counter = greatest(v.counter + _step, excluded.counter), mirrored = excluded.mirrored
;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.by_slice(_link integer, _by_bucket bigint[]) RETURNS bigint[]
    LANGUAGE sql IMMUTABLE
    RETURN (array_fill((0)::bigint, ARRAY[(_link * 16)]) || _by_bucket);

CREATE FUNCTION switchbackfn_leave_requests.bypassed_table() RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (
    SELECT format('the triggers, partitions or columns of %s', c.oid::regclass) FROM pg_class c
    WHERE c.oid = ANY (ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()
                               AND mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock')))
      AND c.relkind IN ('r', 'p') AND coalesce(pg_partition_root(c.oid), c.oid) = ANY ((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[])
      AND (EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid AND "switchbackfn_leave_requests".is_own_row(xmin))
        OR EXISTS (SELECT FROM pg_trigger
                   WHERE tgrelid = c.oid AND tgname LIKE '%switchback\_%' AND "switchbackfn_leave_requests".is_own_row(xmin))
        OR EXISTS (SELECT FROM "switchbackfn_leave_requests".known WHERE kind = 'capture' AND holder = c.oid::regclass::text
                     AND pg_stat_get_xact_tuples_deleted('pg_trigger'::regclass) > 0
                     AND mark IS DISTINCT FROM "switchbackfn_leave_requests".capture_mark(c.oid))
        OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND "switchbackfn_leave_requests".is_own_row(xmin)))
    LIMIT 1);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.bytes_of(_keys switchbackfn_leave_requests.key[], _most bigint) RETURNS bigint
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _bytes bigint := 0;
BEGIN
  FOR _from IN 1 .. cardinality(_keys) BY 16 LOOP
    _bytes := _bytes + octet_length(("switchbackfn_leave_requests".read_out(_keys[_from:_from + 15]))._records::text);
    EXIT WHEN _bytes > _most;
  END LOOP;
  RETURN _bytes;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.capture(_keys switchbackfn_leave_requests.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _open "switchbackmv_leave_requests".fences[];
  _being_put text := "switchbackfn_leave_requests".keys_being_put();
  _wrapped text := coalesce(current_setting('switchback.wrapped_1038803020', true), '');
  _together CONSTANT boolean := true;
  _slices integer[];
  _ignored text;
BEGIN
  IF _being_put IS NOT NULL THEN
    IF EXISTS (SELECT unnest(_keys) EXCEPT SELECT unnest(_being_put::"switchbackfn_leave_requests".key[])) THEN
      -- store_mending catches the keys, which must reach no log.
      RAISE restrict_violation USING MESSAGE = 'a foreign key''s action or a trigger would change another record, in one store only',
        DATATYPE = CASE WHEN current_setting('switchback.parking_1038803020', true) = 'on' THEN _keys::text ELSE '' END;
    END IF;
    RETURN;
  END IF;
  IF cardinality(_keys) = 1 THEN
    DECLARE
      k "switchbackfn_leave_requests".key := _keys[1];
    BEGIN
      _slices := ARRAY[((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer];
    END;
  ELSE
    _slices := ARRAY(SELECT DISTINCT ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer FROM unnest(_keys) k);
  END IF;
  _open := "switchbackfn_leave_requests".enter_slices(true, _slices);
  IF getdatabaseencoding() <> 'UTF8' AND NOT (_open[1]).alone THEN
    _ignored := "switchbackfn_leave_requests".require_unicode(_keys);
  END IF;
  _ignored := concat("switchbackfn_leave_requests".admit_writer(_open));
  IF false AND _wrapped <> '' AND "switchbackfn_leave_requests".is_agent() THEN
    -- A routed write's trigger or key has come here, so it is not enough that the records which it names have landed.
    IF current_setting('switchback.captured', true) IS DISTINCT FROM 'on' THEN
      RAISE INFO SQLSTATE '01SB1' USING MESSAGE = 'switchback: the transaction has written a further record';
    END IF;
    PERFORM "switchbackfn_leave_requests".keep_to_link(link) FROM unnest(_open) WHERE NOT alone;
  END IF;
  _ignored := concat("switchbackfn_leave_requests".bump(_keys, 1), "switchbackfn_leave_requests".forget_added(_keys), set_config('switchback.captured', 'on', true));
  IF NOT false THEN
    _ignored := "switchbackfn_leave_requests".hold_written(_keys);
    RETURN;
  END IF;
  IF -- A condition: this transaction has been asked more often than the server has room for its subtransactions.
pg_catalog.set_config('switchback.posts', (pg_catalog.concat('0', pg_catalog.current_setting('switchback.posts', true))::bigint
  OPERATOR(pg_catalog.+) 1)::pg_catalog.text, true)::bigint OPERATOR(pg_catalog.>) 64 AND current_setting('switchback.landing_1038803020', true) IS DISTINCT FROM 'on' THEN
    IF (SELECT -- A condition: this version row was written in a subtransaction.
NOT v.xmin OPERATOR(pg_catalog.=) pg_catalog.pg_current_xact_id()::pg_catalog.xid FROM unnest(_keys[:1]) k, LATERAL (SELECT xmin FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v) THEN
      INSERT INTO "switchbackfn_leave_requests".late_posts
  SELECT f.link, k.*, v.epoch, v.counter, CASE WHEN _together THEN pg_current_xact_id()::text::bigint ELSE 0 END
  FROM unnest(_keys) k, LATERAL (SELECT link FROM "switchbackmv_leave_requests".fences WHERE slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND NOT alone OFFSET 0) f,
       LATERAL (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v;
      RETURN;
    END IF;
  END IF;
  INSERT INTO "switchbackmv_leave_requests".outbox
  SELECT f.link, k.*, v.epoch, v.counter, CASE WHEN _together THEN pg_current_xact_id()::text::bigint ELSE 0 END
  FROM unnest(_keys) k, LATERAL (SELECT link FROM "switchbackmv_leave_requests".fences WHERE slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND NOT alone OFFSET 0) f,
       LATERAL (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.capture_mark(_table oid) RETURNS text
    LANGUAGE sql STABLE
    AS $$
  SELECT string_agg(concat_ws(' ', oid, xmin, tgenabled), ',' ORDER BY oid) FROM pg_trigger WHERE tgrelid = _table AND tgname LIKE '%switchback\_%'
    -- A landing makes the first, and drops it again before it commits. The second comes as a migration is removed.
    AND tgname NOT IN ('switchback_lent', 'switchback_late_values')
$$;

CREATE FUNCTION switchbackfn_leave_requests.carry_untriggered_since(_before jsonb) RETURNS void
    LANGUAGE plpgsql
    SET jit TO 'off'
    AS $$
DECLARE
  _now jsonb := "switchbackfn_leave_requests".tables_before_commits();
BEGIN
  IF _before IS NULL OR NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".fences WHERE authority AND NOT alone) THEN
    RETURN;
  END IF;
  IF _now -> 'loads' NOT IN ('null', _before -> 'loads') OR EXISTS (SELECT FROM "switchbackfn_leave_requests".moving_family WHERE NOT "switchbackfn_leave_requests".is_watched(id))
     OR EXISTS (SELECT FROM jsonb_each_text(nullif(_before -> 'files', 'null'))
                WHERE split_part(_now -> 'files' ->> key, ' ', 3) IS DISTINCT FROM split_part(value, ' ', 3)) THEN
    RAISE feature_not_supported USING
      MESSAGE = 'switchback: our triggers were off, or a partition has left, so what the procedure has committed may have one copy';
  END IF;
  PERFORM "switchbackfn_leave_requests".post_rows_of(id, relation, was IS NULL)
  FROM "switchbackfn_leave_requests".moving_family, LATERAL (SELECT _before -> 'files' ->> id::text, _now -> 'files' ->> id::text) f(was, now)
  WHERE relkind = 'r' AND (relispartition OR cardinality(line) = 1)
    AND (was IS NULL AND NOT "switchbackfn_leave_requests".was_born_watched(line) OR split_part(was, ' ', 1) <> split_part(now, ' ', 1) AND split_part(was, ' ', 2) <> split_part(now, ' ', 2));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.catalog_mark(_objects oid[], _words name[]) RETURNS text
    LANGUAGE plpgsql STABLE
    SET plan_cache_mode TO 'force_generic_plan'
    SET enable_seqscan TO 'off'
    SET jit TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    AS $$
DECLARE
  _top oid[] := ARRAY(SELECT to_regclass(name)::oid FROM unnest(ARRAY['public.leave_requests']::text[]) name);
  _tables oid[];
  _with_columns oid[];
  _relations bigint;
  _run text;
  _others oid[];
BEGIN
  -- Most of the objects may be partitions and their indexes, so each catalog is asked only for those that it could hold.
  SELECT array_agg(id) FILTER (WHERE relkind IN ('r', 'p')), array_agg(id) FILTER (WHERE relkind IN ('c', 'S') OR relkind IN ('i', 'I') AND NOT relispartition
                                                                                    OR true AND (relkind IN ('v', 'm') OR relkind IN ('r', 'p') AND relispartition)) || _top,
         sum(hashtextextended(concat(c.xmin, c.ctid), 0) >> 20), array_agg(id) FILTER (WHERE c.oid IS NULL),
         CASE WHEN bool_or(relpersistence = 'u') THEN (SELECT token FROM "switchback_leave_requests".boot) END
  INTO _tables, _with_columns, _relations, _others, _run FROM unnest(_objects) id LEFT JOIN pg_class c ON c.oid = id;
  RETURN (
  SELECT concat_ws(' ', _top, _relations, _run, count(*), sum(hashtextextended(version, 0)), ARRAY(SELECT row_security_active(id) FROM unnest(_top) id),
                   ARRAY(SELECT c::text FROM "switchbackfn_leave_requests".circumstances c), nullif(false, false),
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
            WHERE (refclassid, classid) = ('pg_namespace'::regclass, 'pg_proc'::regclass) AND refobjid = ANY (ARRAY[to_regnamespace('"switchbackix_leave_requests"')::oid])) r(subject, version));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.catalogs(_described boolean) RETURNS regclass[]
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN ARRAY(
    SELECT oid::regclass FROM pg_class
    WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r' AND oid < 16384
      AND relname NOT IN ('pg_statistic', 'pg_statistic_ext_data', 'pg_largeobject', 'pg_largeobject_metadata')
      AND _described = (relname IN (
        'pg_aggregate', 'pg_attrdef', 'pg_attribute', 'pg_class', 'pg_constraint', 'pg_depend', 'pg_description',
        'pg_enum', 'pg_index', 'pg_inherits', 'pg_partitioned_table', 'pg_policy', 'pg_proc', 'pg_rewrite',
        'pg_sequence', 'pg_shdepend', 'pg_statistic_ext', 'pg_trigger', 'pg_type')));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.ceilings_for(_places bigint[]) RETURNS bigint[]
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN ARRAY(
    SELECT CASE WHEN place IS NULL THEN NULL WHEN pg_sequence_last_value(seqrelid) IS NULL THEN place ELSE "switchbackfn_leave_requests".ahead_of(name, place,
      greatest(32, least(4 * (place::numeric - low), 16 * coalesce(high::numeric - low, 0)) / seqincrement)) END
    FROM (SELECT s.* FROM "switchbackmv_leave_requests".drawing d, unnest(ARRAY['public.leave_requests_id_seq']::text[], _places, d.low, d.high) WITH ORDINALITY s(name, place, low, high, n)) s
      JOIN pg_sequence ON seqrelid = name::regclass ORDER BY n);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.changed_definition() RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (
    WITH present AS MATERIALIZED (SELECT * FROM "switchbackfn_leave_requests".facts() WHERE definition IS NOT NULL)
    SELECT holder FROM present p
      FULL JOIN (SELECT * FROM "switchbackfn_leave_requests".known WHERE definition IS NOT NULL) k USING (holder, kind, name, definition)
    WHERE (p.holder IS NULL OR k.holder IS NULL)
      AND (holder, kind, name) IN (SELECT holder, kind, name FROM "switchbackfn_leave_requests".redefined)
    LIMIT 1);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.changed_part() RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
  _changed text;
BEGIN
  IF EXISTS (SELECT FROM "switchbackfn_leave_requests".touched("switchbackfn_leave_requests".catalogs(true))) THEN
    _changed := "switchbackfn_leave_requests".altered_relation();
    IF _changed IS NULL AND NOT "switchbackfn_leave_requests".facts_are_known() THEN
      _changed := coalesce("switchbackfn_leave_requests".changed_definition(), "switchbackfn_leave_requests".bypassed_table());
    END IF;
  END IF;
  RETURN _changed;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.chunk_end(_link integer, _after switchbackfn_leave_requests.key, _upto switchbackfn_leave_requests.key, _size integer) RETURNS switchbackfn_leave_requests.key
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
DECLARE
  _skip bigint := _size::bigint * 1 - 1;
  _own "switchbackfn_leave_requests".key[];
  _fitting integer;
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  -- Loading each record by its key, to measure its text, would cost more than copying it.
  RETURN (SELECT key FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key, row_number() OVER so_far, sum(0::bigint + 20 + 20 + 20 + 20 + coalesce(octet_length(t."reason"), 0) + 1 + coalesce(octet_length(t."status"), 0) + 1 + coalesce(octet_length(t."note"), 0) + 1 + 20) FILTER (WHERE true AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link) OVER so_far FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") WINDOW so_far AS (ORDER BY t."employee_id", t."id" ROWS UNBOUNDED PRECEDING))
UNION ALL (SELECT ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key, row_number() OVER so_far, sum(0::bigint + 20 + 20 + 20 + 20 + coalesce(octet_length(t."reason"), 0) + 1 + coalesce(octet_length(t."status"), 0) + 1 + coalesce(octet_length(t."note"), 0) + 1 + 20) FILTER (WHERE true AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link) OVER so_far FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") WINDOW so_far AS (ORDER BY t."employee_id", t."id" ROWS UNBOUNDED PRECEDING))
UNION ALL (SELECT ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key, row_number() OVER so_far, sum(0::bigint + 20 + 20 + 20 + 20 + coalesce(octet_length(t."reason"), 0) + 1 + coalesce(octet_length(t."status"), 0) + 1 + coalesce(octet_length(t."note"), 0) + 1 + 20) FILTER (WHERE true AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link) OVER so_far FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") WINDOW so_far AS (ORDER BY t."employee_id", t."id" ROWS UNBOUNDED PRECEDING))
UNION ALL (SELECT ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key, row_number() OVER so_far, sum(0::bigint + 20 + 20 + 20 + 20 + coalesce(octet_length(t."reason"), 0) + 1 + coalesce(octet_length(t."status"), 0) + 1 + coalesce(octet_length(t."note"), 0) + 1 + 20) FILTER (WHERE true AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link) OVER so_far FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL WINDOW so_far AS (ORDER BY t."employee_id", t."id" ROWS UNBOUNDED PRECEDING))) t(key, n, bytes) WHERE n > _skip OR bytes > 2097152 LIMIT 1);
  _own := ARRAY(SELECT ROW(k.*)::"switchbackfn_leave_requests".key FROM unnest("switchbackfn_leave_requests".keys_between(_after, _upto, _skip + 1)) k
                WHERE (0 * 1 + 0 / 1)::integer = _link);
  _fitting := "switchbackfn_leave_requests".parcelful(_own);
  IF _fitting IS NOT NULL THEN
    RETURN _own[_fitting];
  END IF;
  RETURN (SELECT ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") ORDER BY t."employee_id", t."id" OFFSET _skip LIMIT 1)
UNION ALL (SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") ORDER BY t."employee_id", t."id" OFFSET _skip LIMIT 1)
UNION ALL (SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") ORDER BY t."employee_id", t."id" OFFSET _skip LIMIT 1)
UNION ALL (SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL ORDER BY t."employee_id", t."id" OFFSET _skip LIMIT 1)) t);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.claims_port() RETURNS boolean
    LANGUAGE sql STABLE
    RETURN (NOT (current_setting('switchback.port'::text, true) IS DISTINCT FROM 'on'::text));

CREATE FUNCTION switchbackfn_leave_requests.clear(_link integer, _stamps text, _keys text, _epochs text, _counters text) RETURNS boolean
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".clear_entries(_link, _keys::"switchbackfn_leave_requests".key[], _epochs::bigint[], _counters::bigint[]);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.clear_entries(_link integer, _keys switchbackfn_leave_requests.key[], _epochs bigint[], _counters bigint[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _ignored text := set_config('synchronous_commit', 'off', true) || "switchback_leave_requests".share_structure()::text;
BEGIN
  DELETE FROM "switchbackmv_leave_requests".outbox WHERE ctid = ANY (ARRAY(
    SELECT e.ctid FROM unnest(_keys, _epochs, _counters) k(k1, k2, epoch, counter),
      LATERAL (SELECT ctid FROM "switchbackmv_leave_requests".outbox t
               WHERE link = _link AND t."k1" = k.k1 AND t."k2" = k.k2 AND (t.epoch, t.counter) <= (k.epoch, k.counter) OFFSET 0) e));
  IF FOUND THEN
    _ignored := "switchbackfn_leave_requests".note_changed(_link, _keys);
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.clear_own(_link integer, _parts text[], _epochs bigint[], _counters bigint[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _pinned text := CASE WHEN ARRAY[pg_catalog.current_setting('search_path'), pg_catalog.current_setting('timezone'), pg_catalog.current_setting('datestyle'), pg_catalog.current_setting('intervalstyle'), pg_catalog.current_setting('extra_float_digits'), pg_catalog.current_setting('bytea_output'), pg_catalog.current_setting('plan_cache_mode'), pg_catalog.current_setting('standard_conforming_strings'), pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'), pg_catalog.current_setting('quote_all_identifiers'), pg_catalog.current_setting('xmloption'), pg_catalog.current_setting('lock_timeout')] OPERATOR(pg_catalog.<>) ARRAY[("switchbackfn_leave_requests".pinned_settings())[1], ("switchbackfn_leave_requests".pinned_settings())[2], ("switchbackfn_leave_requests".pinned_settings())[3], ("switchbackfn_leave_requests".pinned_settings())[4], ("switchbackfn_leave_requests".pinned_settings())[5], ("switchbackfn_leave_requests".pinned_settings())[6], ("switchbackfn_leave_requests".pinned_settings())[12], ("switchbackfn_leave_requests".pinned_settings())[13], ("switchbackfn_leave_requests".pinned_settings())[14], ("switchbackfn_leave_requests".pinned_settings())[15], ("switchbackfn_leave_requests".pinned_settings())[16], ("switchbackfn_leave_requests".pinned_settings())[17], ("switchbackfn_leave_requests".pinned_settings())[18]]
     THEN "switchbackfn_leave_requests".pin_settings("switchbackfn_leave_requests".pinned_settings()) END;
  _ignored text := set_config('lc_monetary', 'C', true);
BEGIN
  -- Those came from a database that this one has been put back in the place of, and hold nothing that SQL has written
  -- here since.
  IF (SELECT max(epoch) FROM "switchbackfn_leave_requests".valid_fences WHERE link = _link) < ANY (_epochs) THEN
    RETURN false;
  END IF;
  RETURN "switchbackfn_leave_requests".clear_entries(_link, "switchbackfn_leave_requests".keys_of(_parts), _epochs, _counters);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.clock_word(_sql text) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
  _stretch record;
  _text text;
BEGIN
  FOR _stretch IN SELECT DISTINCT * FROM "switchbackfn_leave_requests".made_into_times(_sql) LOOP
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

CREATE FUNCTION switchbackfn_leave_requests.close(_wait_ms integer, _link integer, _epochs bigint[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".close_links(_wait_ms, "switchbackfn_leave_requests".by_slice(_link, _epochs));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.close_guard() RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _cursor text;
BEGIN
  FOR _cursor IN SELECT name FROM pg_cursors
                 WHERE starts_with(name, 'switchback_unsealed_') OR is_holdable AND creation_time >= now() LOOP
    IF NOT starts_with(_cursor, 'switchback_unsealed_') THEN
      RAISE feature_not_supported USING HINT = 'Close the cursor first, or declare it in another transaction.',
        MESSAGE = 'switchback: until contract, a transaction that writes the dataset may keep no new cursor WITH HOLD';
    ELSIF _cursor <> 'switchback_unsealed_1038803020' THEN
      RAISE feature_not_supported USING HINT = 'Use a transaction for each.',
        MESSAGE = 'switchback: until contract, one transaction may not write two datasets that have moved here';
    END IF;
    EXECUTE format('CLOSE %I', _cursor);
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.close_links(_wait_ms integer, _epochs bigint[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _links integer[] := "switchbackfn_leave_requests".links_in(_epochs);
  _was_open boolean := "switchbackfn_leave_requests".lock_slices(_wait_ms, _epochs);
BEGIN
  IF _was_open AND NOT false THEN
    PERFORM "switchbackfn_leave_requests".require_no_late_load(_links);
  END IF;
  -- So that no handoff overtakes a value. The new store must seal what it sends, and has done that beforehand.
  IF _was_open AND "switchbackfn_leave_requests".owes() THEN
    IF false THEN
      PERFORM "switchbackfn_leave_requests".send_owed(link, NULL) FROM unnest(_links) link;
    ELSIF EXISTS (SELECT FROM unnest(_links) link WHERE "switchbackfn_leave_requests".owed_of(link, 1) <> '{}') THEN
      RAISE SQLSTATE 'SB503' USING MESSAGE = 'the values of an added column have yet to reach the old store';
    END IF;
  END IF;
  WITH closed AS (
    UPDATE "switchbackfn_leave_requests".valid_fences SET epoch = _epochs[slice + 1], authority = false
    WHERE epoch < _epochs[slice + 1] AND NOT alone RETURNING link)
  SELECT array_agg(DISTINCT link) INTO _links FROM closed;
  PERFORM nextval('"switchbackmv_leave_requests"' || '.closings') WHERE _was_open AND _links IS NOT NULL;
  IF _links IS NOT NULL AND false THEN
    PERFORM "switchbackfn_leave_requests".note_blocks_opened(link) FROM unnest(_links) link;
    UPDATE "switchbackmv_leave_requests".refreshes SET unsure = true;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.collect_tombstones(_link integer, _from text[], _size integer) RETURNS text[]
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _ignored text := "switchback_leave_requests".share_structure()::text || set_config('synchronous_commit', 'off', true);
  _after "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_from);
  _skip bigint := _size;
  _upto "switchbackfn_leave_requests".key;
BEGIN
  -- An index may yet have to be sent a delete, and that needs its version.
  IF to_regproc('"switchbackix_leave_requests"' || '.ticket') IS NOT NULL THEN
    RETURN NULL;
  END IF;
  _upto := (SELECT ROW(t.*)::"switchbackfn_leave_requests".key FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t."k1", t."k2" FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") AND (t."k1", t."k2") <= (_upto."k1", _upto."k2") ORDER BY t."k1", t."k2" OFFSET _skip LIMIT 1)
UNION ALL (SELECT t."k1", t."k2" FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") ORDER BY t."k1", t."k2" OFFSET _skip LIMIT 1)
UNION ALL (SELECT t."k1", t."k2" FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") <= (_upto."k1", _upto."k2") ORDER BY t."k1", t."k2" OFFSET _skip LIMIT 1)
UNION ALL (SELECT t."k1", t."k2" FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL ORDER BY t."k1", t."k2" OFFSET _skip LIMIT 1)) t);
  DELETE FROM "switchback_leave_requests".versions WHERE ctid = ANY (ARRAY(
    SELECT held.ctid FROM (SELECT (key).*, epoch, counter FROM unnest("switchbackfn_leave_requests".versions_between(_link, _after, _upto))
                           WHERE "switchbackfn_leave_requests".is_spent(key, epoch, counter) OFFSET 0) k,
      LATERAL (SELECT ctid FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND (t.epoch, t.counter) = (k.epoch, k.counter) FOR UPDATE SKIP LOCKED) held
    WHERE NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".outbox t WHERE link = _link AND t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0)));
  RETURN "switchbackfn_leave_requests".parts_of(_upto);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.column_names(_table oid, _numbers smallint[]) RETURNS text[]
    LANGUAGE sql
    AS $$
  SELECT array_agg(attname::text ORDER BY array_position(_numbers, attnum)) FROM pg_attribute WHERE attrelid = _table AND attnum = ANY (_numbers)
$$;

CREATE FUNCTION switchbackfn_leave_requests.column_sets(_assignments text[], _columns bit varying[]) RETURNS TABLE(columns bit varying, list text, size bigint)
    LANGUAGE sql IMMUTABLE
    AS $$
  SELECT bits, "switchbackfn_leave_requests".set_list(_assignments, bits), count(*) FROM unnest(_columns) bits WHERE bit_count(bits) > 0 GROUP BY bits
$$;

CREATE FUNCTION switchbackfn_leave_requests.compare(_link integer, _parcel switchbackfn_leave_requests.parcel) RETURNS TABLE(key text[], theirs text, ours text, kind text)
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_leave_requests".require_valid(_link);
  RETURN QUERY
    SELECT "switchbackfn_leave_requests".parts_of(i.key), concat(i.epoch, '.', i.counter), concat(coalesce(v.epoch, 0), '.', coalesce(v.counter, 0)), "switchbackfn_leave_requests".diagnose(i)
    FROM unnest("switchbackfn_leave_requests".unpack(_parcel)) i CROSS JOIN LATERAL (SELECT (i.key).*) k
    LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v ON true
    WHERE (0 * 1 + 0 / 1)::integer = _link
    UNION ALL
    SELECT "switchbackfn_leave_requests".parts_of(ROW(k.*)::"switchbackfn_leave_requests".key), '0.0', '0.0',
           'misplaced, for its placement names another old shard; no repair helps, so run rollback --all, move or delete it, and start again'
    FROM unnest(_parcel.keys::"switchbackfn_leave_requests".key[]) k WHERE (0 * 1 + 0 / 1)::integer <> _link;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.contract(_wait_ms integer, _link integer, _epoch bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".contract_links(_wait_ms, "switchbackfn_leave_requests".by_slice(_link, array_fill(_epoch, ARRAY[16])));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.contract_links(_wait_ms integer, _epochs bigint[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _links integer[] := "switchbackfn_leave_requests".links_in(_epochs);
BEGIN
  PERFORM "switchbackfn_leave_requests".lock_fences(_wait_ms);
  _links := ARRAY(SELECT link FROM "switchbackfn_leave_requests".valid_fences WHERE link = ANY (_links)
                  GROUP BY link HAVING bool_and(authority AND NOT alone AND epoch <= _epochs[slice + 1]));
  PERFORM "switchbackfn_leave_requests".serve_alone(link, _epochs[link * 16 + 1]) FROM unnest(_links) link;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.convert_lendable() RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _skipping oid[] := '{}';
BEGIN
  IF to_regclass('"switchback_leave_requests".skips') IS NOT NULL THEN
    _skipping := ARRAY(SELECT coalesce(to_regclass(k.name), (SELECT seqrelid::regclass FROM pg_sequence WHERE seqrelid = k.id)) FROM "switchback_leave_requests".skips k);
  END IF;
  UPDATE "switchbackmv_leave_requests".drawing SET converted = ARRAY(
    SELECT unnest(converted) UNION
    SELECT name FROM "switchbackmv_leave_requests".links, "switchbackfn_leave_requests".values_in(peer_sequences) JOIN "switchbackfn_leave_requests".blocks() USING (name) JOIN pg_sequence ON seqrelid = name::regclass
    WHERE seqmax = start - 1 AND value = start AND (seqrelid = ANY (_skipping)) IS NOT TRUE AND (false OR NOT -- Whether the old store may go on drawing from the sequence seqrelid: no moving column owns it, or something else names it.
(NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, refclassid) = ('pg_class'::regclass, seqrelid, classid) AND refobjid = ANY (ARRAY['public.leave_requests']::text[]::regclass[]))
 OR EXISTS (SELECT FROM pg_depend LEFT JOIN pg_attrdef d ON (d.tableoid, d.oid) = (classid, objid)
            WHERE (refclassid, refobjid) = ('pg_class'::regclass, seqrelid)
              AND (coalesce(pg_partition_root(adrelid), adrelid) = ANY (ARRAY['public.leave_requests']::text[]::regclass[])) IS NOT TRUE
              AND (pg_identify_object(classid, objid, 0)).identity !~ '\mswitchback[a-z]*_')
 OR EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_'
              AND (strpos(lower(prosrc), (SELECT lower(relname) FROM pg_class WHERE oid = seqrelid)) > 0
                   OR prosrc ~* 'pg_get_serial_sequence' AND prosrc ~* 'nextval')))));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.copy_in(_link integer, _range integer, _from text[], _ends text[], _parcel switchbackfn_leave_requests.parcel, _columns switchbackfn_leave_requests.column_values[] DEFAULT NULL::switchbackfn_leave_requests.column_values[]) RETURNS boolean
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '200ms'
    AS $$
#variable_conflict use_column
DECLARE
  _after "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_from);
  _upto "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_ends);
  _ignored text := "switchback_leave_requests".share_structure()::text || "switchbackfn_leave_requests".require_same_amendment(_parcel.stamps::bigint[])::text;
  _written text[] := CASE WHEN _columns IS NULL THEN string_to_array(_parcel.records COLLATE "C", ')"(') END;
  _records "switchbackfn_leave_requests".record[];
  _unread text[];
  _held "switchbackfn_leave_requests".item[];
  _versions "switchbackfn_leave_requests".item[];
  _id integer := _range;
  _passed integer := _parcel.size;
  _expected integer;
  _stored boolean := true;
  _context text;
BEGIN
  PERFORM "switchbackfn_leave_requests".enter_as_mirror(_link, _parcel.stamps::bigint[]), set_config('synchronous_commit', 'off', true);
  -- Only if the range is still where the chunk found it.
  UPDATE "switchbackmv_leave_requests".ranges
  SET copied_to = _ends, copied = _ends IS NOT DISTINCT FROM upto,
      copied_records = copied_records + _passed 
  WHERE link = _link AND id = _id AND NOT copied AND coalesce(copied_to, after) IS NOT DISTINCT FROM _from;
  IF NOT FOUND THEN
    RETURN false;
  END IF;

  SELECT * INTO _records, _unread FROM "switchbackfn_leave_requests".read_records(_written);
  -- A row that SQL has put on the wrong old shard has the key of another link's record. It stays out, and verification names it.
  IF EXISTS (SELECT FROM unnest(_records) r, LATERAL (SELECT r."employee_id", r."id") k(k1, k2) WHERE (0 * 1 + 0 / 1)::integer <> _link) THEN
    _records := ARRAY(SELECT ROW(r.*)::"switchbackfn_leave_requests".record FROM unnest(_records) r, LATERAL (SELECT r."employee_id", r."id") k(k1, k2) WHERE (0 * 1 + 0 / 1)::integer = _link);
  END IF;
  _held := "switchbackfn_leave_requests".versions_between(_link, _after, _upto);
  _versions := ARRAY(SELECT ROW(key, epoch, counter, NULL, 0, false)::"switchbackfn_leave_requests".item
                     FROM (SELECT unnest(_parcel.keys::"switchbackfn_leave_requests".key[]) AS key, unnest(_parcel.epochs::bigint[]) AS epoch, unnest(_parcel.counters::bigint[]) AS counter) v
                     WHERE key NOT IN (SELECT key FROM unnest(_held)) AND (SELECT (0 * 1 + 0 / 1)::integer FROM (SELECT (v.key).*) k) = _link);
  IF cardinality(_held) > 0 THEN
    _records := ARRAY(WITH held AS (SELECT (key).* FROM unnest(_held))
                      SELECT ROW(r.*)::"switchbackfn_leave_requests".record FROM unnest(_records) r WHERE (r."employee_id", r."id") NOT IN (TABLE held));
  END IF;
  _expected := cardinality(_held) + cardinality(_versions);

  -- A hold point: whoever has this lock stops the copy between its read and its write.
  PERFORM set_config('lock_timeout', '1min', true), "switchback_leave_requests".share_hold(), set_config('lock_timeout', '10ms', true);
  BEGIN
    INSERT INTO "switchback_leave_requests".versions SELECT (key).*, epoch, counter, 0 FROM unnest(_versions);
    PERFORM set_config('switchback.storing', '0', true);
    IF _columns IS NULL THEN
    INSERT INTO "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" ("employee_id", "id", "first_day", "days", "reason", "status", "note", "revision") OVERRIDING SYSTEM VALUE WITH record AS (SELECT r."employee_id" AS "employee_id", r."id" AS "id", r."first_day" AS "first_day", r."days" AS "days", r."reason" AS "reason", r."status" AS "status", r."note" AS "note", r."revision" AS "revision" FROM unnest(_records) r WHERE r."employee_id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."id"::bigint AS "id", q."first_day"::date AS "first_day", q."days"::integer AS "days", q."reason"::text AS "reason", q."status"::text AS "status", q."note"::text AS "note", q."revision"::integer AS "revision" FROM (
SELECT "employee_id", "id", "first_day", "days", "reason", "status", "note", "revision" FROM record
) q;
    ELSIF _parcel.records = "switchbackfn_leave_requests".plain_form() THEN
      PERFORM "switchbackfn_leave_requests".insert_columns(_link, _columns, _held);
    ELSE
      RAISE data_exception;
    END IF;
    PERFORM set_config('switchback.storing', '', true);
    SET CONSTRAINTS ALL IMMEDIATE;
  EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
    GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
    IF "switchbackfn_leave_requests".reason_to_refuse(SQLSTATE, SQLERRM, _context) IS NULL THEN
      RAISE;
    ELSIF _columns IS NOT NULL THEN
      RAISE data_exception USING MESSAGE = 'switchback: the chunk does not fit as a whole, and will come as records';
    END IF;
    _stored := false;
    _expected := cardinality(_held);
  END;

  -- A courier that meets these rows gives way, so this waits only for one that is storing others.
  PERFORM set_config('lock_timeout', '200ms', true), "switchbackfn_leave_requests".lock_link(_link), set_config('lock_timeout', '10ms', true);
  IF cardinality("switchbackfn_leave_requests".versions_between(_link, _after, _upto)) <> _expected THEN
    RAISE serialization_failure USING MESSAGE = 'a newer record has landed in the chunk';
  END IF;
  -- These are ahead of their courier, which a restore of the old store may stop.
  PERFORM "switchbackfn_leave_requests".note_changed(_link, ARRAY(SELECT key FROM unnest(_versions) WHERE epoch >= (SELECT "switchbackfn_leave_requests".first_mark(_link))));
  IF NOT _stored THEN
    PERFORM "switchbackfn_leave_requests".set_versions(_versions);
    PERFORM "switchbackfn_leave_requests".store_items(_link, ARRAY(
      SELECT ROW(ROW(r."employee_id", r."id"), coalesce(v.epoch, 0), coalesce(v.counter, 0), ROW(r.*), row_number() OVER (), false)::"switchbackfn_leave_requests".item
      FROM unnest(_records) r LEFT JOIN (SELECT (key).*, epoch, counter FROM unnest(_versions)) v ON (v."k1", v."k2") = (r."employee_id", r."id")));
  END IF;
  IF _unread IS NOT NULL THEN
    PERFORM "switchbackfn_leave_requests".keep_unread(_link, _unread, _held, _versions);
  END IF;
  PERFORM "switchbackfn_leave_requests".keep_added_of_copy(_link, _parcel, _held, _versions) WHERE _parcel.unfit IS NOT NULL;
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.copy_out(_link integer, _from text[], _range_end text[], _size integer, OUT ends text[], OUT parcel switchbackfn_leave_requests.parcel) RETURNS record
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _ignored text := "switchback_leave_requests".share_structure();
  _after "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_from);
  _upto "switchbackfn_leave_requests".key;
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  ends := coalesce("switchbackfn_leave_requests".parts_of("switchbackfn_leave_requests".chunk_end(_link, _after, "switchbackfn_leave_requests".key_of(_range_end), _size)), _range_end);
  _upto := "switchbackfn_leave_requests".key_of(ends);
  parcel := "switchbackfn_leave_requests".parcel_of_chunk(_link, _after, _upto);
  IF parcel.stamps IS NULL THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the old store is not open with a mirror';
  END IF;
  -- An array would escape each record again. A record's text doubles its inner quotes, so it never holds this separator.
  SELECT count(*), string_agg(r::text, ')"(') INTO parcel.size, parcel.records FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT ROW(t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision")::"switchbackfn_leave_requests".record FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link)
UNION ALL (SELECT ROW(t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision")::"switchbackfn_leave_requests".record FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link)
UNION ALL (SELECT ROW(t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision")::"switchbackfn_leave_requests".record FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link)
UNION ALL (SELECT ROW(t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision")::"switchbackfn_leave_requests".record FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link)) t(r);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.could_trade_now() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM (VALUES (to_regclass('public.leave_requests'), ARRAY['employee_id', 'id']::text[])) own(id, key) JOIN pg_index ON indrelid = own.id
    WHERE own.id <> ALL (ARRAY['public.leave_requests']::text[]::regclass[])
      AND (indisexclusion OR indisunique AND ("switchbackfn_leave_requests".column_names(indrelid, (indkey::smallint[])[:indnkeyatts - 1]) @> own.key) IS NOT TRUE));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.could_trade_when_planned() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".could_trade_now();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.count_tombstones(_link integer, _from text[], _size integer, OUT tombstones bigint, OUT records bigint, OUT ends text[]) RETURNS record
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _ignored text := "switchback_leave_requests".share_structure();
  _after "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_from);
  _skip bigint := _size;
  _upto "switchbackfn_leave_requests".key;
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  _upto := (SELECT ROW(t.*)::"switchbackfn_leave_requests".key FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t."k1", t."k2" FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") AND (t."k1", t."k2") <= (_upto."k1", _upto."k2") ORDER BY t."k1", t."k2" OFFSET _skip LIMIT 1)
UNION ALL (SELECT t."k1", t."k2" FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") ORDER BY t."k1", t."k2" OFFSET _skip LIMIT 1)
UNION ALL (SELECT t."k1", t."k2" FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") <= (_upto."k1", _upto."k2") ORDER BY t."k1", t."k2" OFFSET _skip LIMIT 1)
UNION ALL (SELECT t."k1", t."k2" FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL ORDER BY t."k1", t."k2" OFFSET _skip LIMIT 1)) t);
  ends := "switchbackfn_leave_requests".parts_of(_upto);
  SELECT count(*) - count(living), count(living) INTO tombstones, records
  FROM (SELECT (key).* FROM unnest("switchbackfn_leave_requests".versions_between(_link, _after, _upto))) k
  LEFT JOIN LATERAL (SELECT true FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]) LIMIT 1) r(living) ON true;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.count_up(_counter regclass, _by bigint) RETURNS bigint
    LANGUAGE plpgsql
    SET lock_timeout TO '0'
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
  _reached bigint;
BEGIN
  FOR _tries IN 1 .. 100 LOOP
    EXIT WHEN pg_try_advisory_xact_lock(1398227473, _counter::integer);
    PERFORM CASE WHEN _tries < 100 THEN pg_sleep(0.001) ELSE pg_advisory_xact_lock(1398227473, _counter::integer) END;
  END LOOP;
  _reached := setval(_counter, coalesce(pg_sequence_last_value(_counter), 0) + _by);
  RAISE SQLSTATE 'SB000';
EXCEPTION WHEN SQLSTATE 'SB000' THEN
  RETURN _reached;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.counts_of(_table oid) RETURNS switchbackfn_leave_requests.counts
    LANGUAGE plpgsql
    AS $$
DECLARE
  -- A server that does not count must be taken to have written.
  _blind numeric := CASE WHEN current_setting('track_counts')::boolean THEN 0 ELSE random() END;
BEGIN
  RETURN (SELECT ROW(sum(pg_stat_get_xact_tuples_inserted(part)) + _blind, sum(pg_stat_get_xact_tuples_updated(part)) + _blind,
                     sum(pg_stat_get_xact_tuples_deleted(part)) + _blind)::"switchbackfn_leave_requests".counts
          FROM (SELECT _table UNION SELECT relid::oid FROM pg_partition_tree(_table)) t(part));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.cut_keys(OUT _records bigint, OUT _bounds switchbackfn_leave_requests.key[]) RETURNS record
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
DECLARE
  _percent float8 := least(100, 100.0 * 256 * 8192 / greatest(pg_relation_size('public.leave_requests'), (SELECT sum(pg_relation_size(relid)) FROM pg_partition_tree('public.leave_requests')), 1));
  _sample "switchbackfn_leave_requests".key[];
  _last "switchbackfn_leave_requests".key;
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  _sample := ARRAY(SELECT ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key FROM public.leave_requests t TABLESAMPLE SYSTEM (_percent) ORDER BY t."employee_id", t."id");
  _records := cardinality(_sample) * 100 / _percent;
  _last := (SELECT ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]) ORDER BY t."employee_id" DESC, t."id" DESC LIMIT 1);
  _bounds := ARRAY(
    SELECT DISTINCT bound FROM (
      SELECT _sample[cardinality(_sample) * i / parts] FROM least(64, _records / 1000) parts, generate_series(1, parts - 1) i
      UNION ALL SELECT _last) b(bound)
    WHERE (bound).k1 IS NOT NULL ORDER BY 1);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.decide(_answer switchbackfn_leave_requests.answer, k switchbackfn_leave_requests.key, _kind text, _if_match text[], _if_none_match text[]) RETURNS switchbackfn_leave_requests.answer
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _present boolean;
  _shown boolean;
  _tags text[];
BEGIN
  IF false THEN
    _present := "switchbackfn_leave_requests".lock_partitioned_root(k);
  ELSE
    PERFORM FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]) FOR NO KEY UPDATE;
    _present := FOUND;
  END IF;
  -- A root row that was not there to lock may have come since, and must be seen together with its version.
  SELECT _present OR (SELECT true FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) IS NOT NULL, true, -- tags_stand reads the catalog. A version that is about to be replaced gets a mark that no tag can spell.
ARRAY['*', CASE WHEN (array_remove(_if_match || _if_none_match, '*') <> '{}') IS TRUE
                THEN concat(CASE WHEN NOT "switchbackfn_leave_requests".tags_stand() THEN ',' END,
                            -- The epoch of the version v, as clients see it. The scan is planned away. What stays is that the plan depends on the tables.
greatest(coalesce(nullif(v.epoch, 0), 0), CASE WHEN true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)") THEN "switchbackfn_leave_requests".least_epoch() END), '.', coalesce(v.counter, 0)) END], greatest(v.counter, coalesce(pg_sequence_last_value('"switchbackmv_leave_requests".floor'), 0))
  INTO _present, _shown, _tags, _answer.counter
  FROM (SELECT) one LEFT JOIN (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2) v ON true;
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
    PERFORM FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 FOR KEY SHARE;
  ELSIF _answer.outcome = 'PRECONDITION_FAILED' AND current_setting('synchronous_standby_names') <> '' THEN
    PERFORM "switchbackfn_leave_requests".require_confirmed(ARRAY[k]);
  END IF;
  RETURN _answer;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.decide_sealed(_link integer, _run bigint, _xid bigint, _stamps bigint[], OUT landed boolean, OUT reached boolean) RETURNS record
    LANGUAGE plpgsql
    SET lock_timeout TO '2s'
    AS $$
BEGIN
  IF 0 <> ANY (_stamps) THEN
    PERFORM "switchbackfn_leave_requests".enter_as_mirror(_link, array_replace(_stamps, 0::bigint, NULL));
  END IF;
  INSERT INTO "switchbackmv_leave_requests".decisions AS d VALUES (_link, _run, _xid)
  ON CONFLICT ON CONSTRAINT decisions_pkey DO UPDATE SET place = d.place
  RETURNING d.place IS NOT NULL, d.reached INTO landed, reached;
  PERFORM -- An expression for the end of a call that fires the user's triggers, which may have hidden the server's warnings.
CASE WHEN current_setting('client_min_messages') = 'error' THEN set_config('client_min_messages', 'warning', false) END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.defer_again() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
DECLARE
  _triggers text := current_setting('switchback.firing', true);
BEGIN
  IF strpos(_triggers, '.') > 0 THEN
    EXECUTE format('SET CONSTRAINTS %s DEFERRED', _triggers);
    PERFORM set_config('switchback.firing', "switchbackfn_leave_requests".queue_head()::text, true);
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.deferred_triggers() RETURNS text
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

CREATE FUNCTION switchbackfn_leave_requests.defers_now() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (SELECT "switchbackfn_leave_requests".deferred_triggers() IS NOT NULL);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.defers_when_planned() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".defers_now();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.deposited(_link integer) RETURNS pg_snapshot
    LANGUAGE sql STABLE
    AS $$
  SELECT deposited FROM "switchbackfn_leave_requests".backlogs WHERE link = _link AND stamp = "switchbackfn_leave_requests".stamp_of(_link)
$$;

CREATE FUNCTION switchbackfn_leave_requests.detach(_wait_ms integer, _link integer, _epoch bigint, _boot text) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".lock_every_slice(_wait_ms, _link, _epoch);
  IF "switchbackfn_leave_requests".record_run(_link, _epoch, _boot) THEN
    -- A session that names this store has entered it even if it was closed.
    PERFORM "switchbackfn_leave_requests".note_unreported(_link), "switchbackfn_leave_requests".serve_alone(_link, _epoch), "switchbackfn_leave_requests".turn_gate();
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.diagnose(_item switchbackfn_leave_requests.item) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  k "switchbackfn_leave_requests".key := _item.key;
  _misfit boolean := EXISTS (SELECT FROM "switchbackmv_leave_requests".misfits t WHERE t."k1" = k.k1 AND t."k2" = k.k2);
  _records "switchbackfn_leave_requests".record[] := CASE WHEN NOT _misfit THEN ARRAY[_item.record] END;
  _kind text;
BEGIN
  IF _item.unfit AND NOT _misfit THEN
    RETURN 'unfit';
  END IF;
  SELECT string_agg(DISTINCT kind, ', ') INTO _kind FROM "switchbackfn_leave_requests".drift(ARRAY[k], _records);
  IF _kind IS NULL AND NOT _misfit THEN
    PERFORM "switchbackfn_leave_requests".require_same(ARRAY[k], _records, "switchbackfn_leave_requests".load_old(ARRAY[k]));
  END IF;
  RETURN _kind;
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
  RETURN 'unfit';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.digest(_link integer, _from text[], _range_end text[], _size integer, OUT ends text[], OUT size integer, OUT digest bigint) RETURNS record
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _ignored text := "switchback_leave_requests".share_structure();
  _after "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_from);
  _upto "switchbackfn_leave_requests".key;
  _records "switchbackfn_leave_requests".record[];
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  ends := coalesce(CASE WHEN _size > 0 THEN "switchbackfn_leave_requests".parts_of("switchbackfn_leave_requests".chunk_end(_link, _after, "switchbackfn_leave_requests".key_of(_range_end), _size)) END, _range_end);
  _upto := "switchbackfn_leave_requests".key_of(ends);
  size := 0;
  IF true THEN
    SELECT count(*), coalesce(bit_xor(hash), 0) INTO size, digest FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT hashtextextended(coalesce(t."revision"::text, '') COLLATE "C", hashtextextended(coalesce(t."note"::text, '') COLLATE "C", hashtextextended(coalesce(t."status"::text, '') COLLATE "C", hashtextextended(coalesce(t."reason"::text, '') COLLATE "C", hashtextextended(coalesce(t."days"::text, '') COLLATE "C", hashtextextended(coalesce(t."first_day"::text, '') COLLATE "C", hashtextextended(coalesce(t."id"::text, '') COLLATE "C", hashtextextended(coalesce(t."employee_id"::text, '') COLLATE "C", 0 # (t."employee_id" IS NULL)::integer) # (t."id" IS NULL)::integer) # (t."first_day" IS NULL)::integer) # (t."days" IS NULL)::integer) # (t."reason" IS NULL)::integer) # (t."status" IS NULL)::integer) # (t."note" IS NULL)::integer) # (t."revision" IS NULL)::integer) FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link)
UNION ALL (SELECT hashtextextended(coalesce(t."revision"::text, '') COLLATE "C", hashtextextended(coalesce(t."note"::text, '') COLLATE "C", hashtextextended(coalesce(t."status"::text, '') COLLATE "C", hashtextextended(coalesce(t."reason"::text, '') COLLATE "C", hashtextextended(coalesce(t."days"::text, '') COLLATE "C", hashtextextended(coalesce(t."first_day"::text, '') COLLATE "C", hashtextextended(coalesce(t."id"::text, '') COLLATE "C", hashtextextended(coalesce(t."employee_id"::text, '') COLLATE "C", 0 # (t."employee_id" IS NULL)::integer) # (t."id" IS NULL)::integer) # (t."first_day" IS NULL)::integer) # (t."days" IS NULL)::integer) # (t."reason" IS NULL)::integer) # (t."status" IS NULL)::integer) # (t."note" IS NULL)::integer) # (t."revision" IS NULL)::integer) FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link)
UNION ALL (SELECT hashtextextended(coalesce(t."revision"::text, '') COLLATE "C", hashtextextended(coalesce(t."note"::text, '') COLLATE "C", hashtextextended(coalesce(t."status"::text, '') COLLATE "C", hashtextextended(coalesce(t."reason"::text, '') COLLATE "C", hashtextextended(coalesce(t."days"::text, '') COLLATE "C", hashtextextended(coalesce(t."first_day"::text, '') COLLATE "C", hashtextextended(coalesce(t."id"::text, '') COLLATE "C", hashtextextended(coalesce(t."employee_id"::text, '') COLLATE "C", 0 # (t."employee_id" IS NULL)::integer) # (t."id" IS NULL)::integer) # (t."first_day" IS NULL)::integer) # (t."days" IS NULL)::integer) # (t."reason" IS NULL)::integer) # (t."status" IS NULL)::integer) # (t."note" IS NULL)::integer) # (t."revision" IS NULL)::integer) FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link)
UNION ALL (SELECT hashtextextended(coalesce(t."revision"::text, '') COLLATE "C", hashtextextended(coalesce(t."note"::text, '') COLLATE "C", hashtextextended(coalesce(t."status"::text, '') COLLATE "C", hashtextextended(coalesce(t."reason"::text, '') COLLATE "C", hashtextextended(coalesce(t."days"::text, '') COLLATE "C", hashtextextended(coalesce(t."first_day"::text, '') COLLATE "C", hashtextextended(coalesce(t."id"::text, '') COLLATE "C", hashtextextended(coalesce(t."employee_id"::text, '') COLLATE "C", 0 # (t."employee_id" IS NULL)::integer) # (t."id" IS NULL)::integer) # (t."first_day" IS NULL)::integer) # (t."days" IS NULL)::integer) # (t."reason" IS NULL)::integer) # (t."status" IS NULL)::integer) # (t."note" IS NULL)::integer) # (t."revision" IS NULL)::integer) FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link)) t(hash);
  ELSE
    _records := "switchbackfn_leave_requests".records_between(_link, _after, _upto);
    size := cardinality(_records);
    IF NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".drift_between(_link, _after, _upto, _records)) THEN
      digest := (SELECT coalesce(bit_xor(hashtextextended(coalesce(t."revision"::text, '') COLLATE "C", hashtextextended(coalesce(t."note"::text, '') COLLATE "C", hashtextextended(coalesce(t."status"::text, '') COLLATE "C", hashtextextended(coalesce(t."reason"::text, '') COLLATE "C", hashtextextended(coalesce(t."days"::text, '') COLLATE "C", hashtextextended(coalesce(t."first_day"::text, '') COLLATE "C", hashtextextended(coalesce(t."id"::text, '') COLLATE "C", hashtextextended(coalesce(t."employee_id"::text, '') COLLATE "C", 0 # (t."employee_id" IS NULL)::integer) # (t."id" IS NULL)::integer) # (t."first_day" IS NULL)::integer) # (t."days" IS NULL)::integer) # (t."reason" IS NULL)::integer) # (t."status" IS NULL)::integer) # (t."note" IS NULL)::integer) # (t."revision" IS NULL)::integer)), 0) FROM unnest(_records) t);
    END IF;
  END IF;
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
  digest := NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.divide(_link integer, _epoch bigint, _records bigint, _bounds json) RETURNS void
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  PERFORM FROM "switchbackmv_leave_requests".links WHERE link = _link AND readmit = _epoch FOR NO KEY UPDATE;
  IF NOT FOUND OR EXISTS (SELECT FROM "switchbackmv_leave_requests".ranges WHERE link = _link) THEN
    RETURN;
  END IF;
  -- Whatever lies past the last bound was written since mirroring began, so that range needs no copy.
  INSERT INTO "switchbackmv_leave_requests".ranges (link, id, after, upto, copied)
  SELECT _link, n, lag(bound) OVER (ORDER BY n), bound, bound IS NULL
  FROM (SELECT n, nullif(ARRAY(SELECT json_array_elements_text(_bounds -> n - 1)), '{}') AS bound
        FROM generate_series(1, json_array_length(_bounds) + 1) n) b;
  UPDATE "switchbackmv_leave_requests".links SET total_records = _records WHERE link = _link;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.doubt_refreshes(_epoch bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _beyond bigint := (_epoch % (1::bigint << 39)) << 24;
BEGIN
  INSERT INTO "switchbackmv_leave_requests".refreshes
  SELECT name, v.writer, CASE WHEN false THEN _beyond ELSE -1 END, CASE WHEN false THEN -1 ELSE _beyond END
  FROM (SELECT format('%s.%I', relnamespace::regnamespace, relname) AS name, oid AS id, xmin::text AS writer, relispopulated
FROM pg_class WHERE relkind = 'm') v LEFT JOIN "switchbackmv_leave_requests".refreshes r USING (name) WHERE coalesce(r.writer <> v.writer, false)
  ON CONFLICT (name) DO UPDATE SET writer = excluded.writer, of_old = excluded.of_old, of_new = excluded.of_new;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.draw_from_note(_uncalled text[]) RETURNS void
    LANGUAGE plpgsql
    SET lock_timeout TO '500ms'
    AS $$
BEGIN
  UPDATE "switchbackmv_leave_requests".drawing SET rested = ARRAY(
    SELECT greatest(was, CASE WHEN name = ANY (handed) THEN "switchbackfn_leave_requests".place_of(name::regclass) END)
    FROM unnest(ARRAY['public.leave_requests_id_seq']::text[], rested) s(name, was), "switchbackfn_leave_requests".handed()), draws = true;
  PERFORM CASE WHEN value < seqmin OR name = ANY (_uncalled) AND value <= most - seqincrement
               THEN setval(seqrelid, greatest(value + seqincrement, seqmin), false) ELSE setval(seqrelid, least(value, most)) END
  FROM (SELECT name, value, "switchbackfn_leave_requests".max_with_room(name::regclass, value) AS most
        FROM "switchbackmv_leave_requests".links, "switchbackfn_leave_requests".values_in(peer_sequences), "switchbackfn_leave_requests".handed() WHERE name = ANY (handed) AND value IS NOT NULL OFFSET 0) s
    JOIN pg_sequence ON seqrelid = name::regclass;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.draws() RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN (SELECT coalesce(draws, false) FROM "switchbackmv_leave_requests".drawing);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.drift(_keys switchbackfn_leave_requests.key[], _records switchbackfn_leave_requests.record[]) RETURNS SETOF switchbackfn_leave_requests.drift
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN QUERY SELECT d.key, d.kind FROM (SELECT ROW(w."employee_id", w."id", w."first_day", w."days", w."reason", w."status", w."note", w."revision")::"switchbackfn_leave_requests".row_0 AS wanted, ROW(h."employee_id", h."id", h."first_day", h."days", h."reason", h."status", h."note", h."revision")::"switchbackfn_leave_requests".row_0 AS held,
        CASE WHEN w._present THEN ROW(w."employee_id", w."id")::"switchbackfn_leave_requests".key ELSE ROW(h."employee_id", h."id")::"switchbackfn_leave_requests".key END AS key,
        CASE WHEN h._present IS NULL THEN 'missing' WHEN w._present IS NULL THEN 'extra' ELSE 'changed' END AS kind
 FROM -- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision", true AS _present FROM (WITH record AS (SELECT r."employee_id" AS "employee_id", r."id" AS "id", r."first_day" AS "first_day", r."days" AS "days", r."reason" AS "reason", r."status" AS "status", r."note" AS "note", r."revision" AS "revision" FROM unnest(_records) r WHERE r."employee_id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."id"::bigint AS "id", q."first_day"::date AS "first_day", q."days"::integer AS "days", q."reason"::text AS "reason", q."status"::text AS "status", q."note"::text AS "note", q."revision"::integer AS "revision" FROM (
SELECT "employee_id", "id", "first_day", "days", "reason", "status", "note", "revision" FROM record
) q) t) w
FULL JOIN (SELECT t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision", true AS _present FROM (SELECT t.* FROM unnest(_keys) k, LATERAL (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 OFFSET 0) t) t) h USING ("employee_id", "id")
WHERE w._present IS NULL OR h._present IS NULL OR w."first_day" IS DISTINCT FROM h."first_day" OR w."days" IS DISTINCT FROM h."days" OR w."reason" IS DISTINCT FROM h."reason" OR w."status" IS DISTINCT FROM h."status" OR w."note" IS DISTINCT FROM h."note" OR w."revision" IS DISTINCT FROM h."revision" OFFSET 0) d;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.drift_between(_link integer, _after switchbackfn_leave_requests.key, _upto switchbackfn_leave_requests.key, _records switchbackfn_leave_requests.record[]) RETURNS SETOF switchbackfn_leave_requests.drift
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN QUERY SELECT d.key, d.kind FROM (SELECT ROW(w."employee_id", w."id", w."first_day", w."days", w."reason", w."status", w."note", w."revision")::"switchbackfn_leave_requests".row_0 AS wanted, ROW(h."employee_id", h."id", h."first_day", h."days", h."reason", h."status", h."note", h."revision")::"switchbackfn_leave_requests".row_0 AS held,
        CASE WHEN w._present THEN ROW(w."employee_id", w."id")::"switchbackfn_leave_requests".key ELSE ROW(h."employee_id", h."id")::"switchbackfn_leave_requests".key END AS key,
        CASE WHEN h._present IS NULL THEN 'missing' WHEN w._present IS NULL THEN 'extra' ELSE 'changed' END AS kind
 FROM -- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision", true AS _present FROM (WITH record AS (SELECT r."employee_id" AS "employee_id", r."id" AS "id", r."first_day" AS "first_day", r."days" AS "days", r."reason" AS "reason", r."status" AS "status", r."note" AS "note", r."revision" AS "revision" FROM unnest(_records) r WHERE r."employee_id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."id"::bigint AS "id", q."first_day"::date AS "first_day", q."days"::integer AS "days", q."reason"::text AS "reason", q."status"::text AS "status", q."note"::text AS "note", q."revision"::integer AS "revision" FROM (
SELECT "employee_id", "id", "first_day", "days", "reason", "status", "note", "revision" FROM record
) q) t) w
FULL JOIN (SELECT t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision", true AS _present FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t.* FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link)
UNION ALL (SELECT t.* FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link)
UNION ALL (SELECT t.* FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link)
UNION ALL (SELECT t.* FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link)) t) h USING ("employee_id", "id")
WHERE w._present IS NULL OR h._present IS NULL OR w."first_day" IS DISTINCT FROM h."first_day" OR w."days" IS DISTINCT FROM h."days" OR w."reason" IS DISTINCT FROM h."reason" OR w."status" IS DISTINCT FROM h."status" OR w."note" IS DISTINCT FROM h."note" OR w."revision" IS DISTINCT FROM h."revision" OFFSET 0) d;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.drop_idle_keys() RETURNS boolean
    LANGUAGE plpgsql
    SET lock_timeout TO '50ms'
    AS $$
BEGIN
  IF NOT "switchbackfn_leave_requests".holds_keys() OR "switchbackfn_leave_requests".needs_keys() THEN
    RETURN false;
  END IF;
  PERFORM FROM "switchbackmv_leave_requests".move FOR UPDATE;
  IF "switchbackfn_leave_requests".needs_keys() THEN
    RETURN false;
  END IF;
  EXECUTE (
    SELECT coalesce(string_agg(format('ALTER TABLE IF EXISTS %s DROP CONSTRAINT IF EXISTS %I;', h.holder, name), '' ORDER BY turn), '')
    FROM "switchbackfn_leave_requests".late_keys k JOIN "switchbackfn_leave_requests".given_keys USING (holder, name),
      LATERAL (SELECT 1, k.holder UNION ALL SELECT 2, "switchbackfn_leave_requests".first_holders(k) WHERE by_leaves) h(turn, holder));
  -- A look has taken them as agreed, so that it notices if anyone else drops one.
  UPDATE "switchbackfn_leave_requests".reading SET settled = NULL;
  DELETE FROM "switchbackfn_leave_requests".agreed a USING "switchbackfn_leave_requests".given_keys k
  WHERE a.holder = k.holder AND (a.kind, a.name) IN ((k.kind, k.name), ('comment on', format('table constraint %I on %s', k.name, k.holder)));
  DELETE FROM "switchbackfn_leave_requests".given_keys;
  DELETE FROM "switchbackfn_leave_requests".unfinished_keys;
  RETURN true;
EXCEPTION WHEN lock_not_available OR object_in_use THEN
  RETURN false;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.each_shown() RETURNS text
    LANGUAGE plpgsql STABLE
    AS $_$
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN $switchback_query$SELECT CASE WHEN r."employee_id" IS NOT NULL THEN ROW(r."employee_id", r."id", r."first_day", r."days", r."reason", r."status", r."note", r."revision")::"switchbackfn_leave_requests".shown END AS _record
FROM (SELECT (SELECT ROW(q."employee_id", q."id", q."first_day", q."days", q."reason", q."status", q."note", q."revision")::"switchbackfn_leave_requests".record FROM (
SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])
) q WHERE q."employee_id" = k.k1 AND q."id" = k.k2) AS _loaded WHERE true OFFSET 0) _l, LATERAL (SELECT (_l._loaded).*) r$switchback_query$;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.empty_slots(_link integer) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _held record;
BEGIN
  -- It may come from a dump of a server that had given out more.
  PERFORM setval('"switchbackfn_leave_requests".whole_below', 0);
  PERFORM nextval('"switchbackmv_leave_requests".gaps') FROM "switchbackfn_leave_requests".slots_of(_link) WHERE "switchbackfn_leave_requests".is_lost(xid);
  FOR _held IN SELECT * FROM "switchbackfn_leave_requests".slots_of(_link) WHERE xid > 0 AND "switchbackfn_leave_requests".status_of(xid) <> 'committed' LOOP
    PERFORM pg_advisory_xact_lock(1398227473, "switchbackfn_leave_requests".slot(_held.number)::integer);
    PERFORM setval("switchbackfn_leave_requests".slot(number), 0) FROM "switchbackfn_leave_requests".slots_of(_link) WHERE (number, xid) = (_held.number, _held.xid);
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.end_holding_back(_link integer, _epoch bigint, _others_are_behind boolean) RETURNS boolean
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  _stored boolean;
BEGIN
  PERFORM "switchbackfn_leave_requests".enter_as_mirror(_link, array_fill(_epoch, ARRAY[16]));
  PERFORM "switchbackfn_leave_requests".lock_link(link) FROM (SELECT link FROM "switchbackmv_leave_requests".links WHERE reconciling ORDER BY link) l;
  _stored := "switchbackfn_leave_requests".store_misfits_as_one(_link, true);
  IF NOT _stored AND EXISTS (SELECT FROM "switchbackfn_leave_requests".held_back_misfits WHERE NOT clash) THEN
    _stored := "switchbackfn_leave_requests".store_misfits_as_one(_link, false);
  END IF;
  IF _others_are_behind AND EXISTS (SELECT FROM "switchbackfn_leave_requests".held_back_misfits WHERE link = _link AND clash) THEN
    PERFORM "switchbackfn_leave_requests".refuse_for_other_links();
  END IF;
  -- What it has stored may be all that the others lacked, so those get another try.
  DELETE FROM "switchbackfn_leave_requests".held_back WHERE link = _link AND NOT _stored;
  RETURN _stored;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.end_last_writes(_link integer, _epoch bigint, _given bigint[], _peer bigint[]) RETURNS boolean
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".reconcile_sequences(_link, _given, _peer, true), "switchbackfn_leave_requests".note_unreported(_link),
          "switchbackfn_leave_requests".serve_alone(_link, _epoch);
  RETURN false OR "switchbackfn_leave_requests".holds_every_record(_link);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.end_readmit(_link integer, _epoch bigint, _given bigint[], _peer bigint[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _is_in_doubt boolean := (SELECT doubt AND readmit = _epoch AND reconciling FROM "switchbackmv_leave_requests".links WHERE link = _link);
BEGIN
  PERFORM "switchbackfn_leave_requests".require_valid(_link);
  -- A disk may have a new sequence's bound, and not all that was drawn below it.
  INSERT INTO "switchbackmv_leave_requests".newcomers_due
  SELECT DISTINCT relation FROM "switchbackmv_leave_requests".newcomers
  WHERE false AND _is_in_doubt AND columns = 'sequence' AND relation <> ALL (ARRAY['public.leave_requests_id_seq']::text[])
  ON CONFLICT DO NOTHING;
  UPDATE "switchbackmv_leave_requests".links SET reconciling = false, doubt = false WHERE link = _link AND readmit = _epoch AND reconciling;
  IF FOUND THEN
    PERFORM "switchbackfn_leave_requests".reconcile_sequences(_link, _given, _peer, _is_in_doubt), "switchbackfn_leave_requests".empty_slots(_link);
    IF EXISTS (SELECT FROM "switchbackmv_leave_requests".newcomers_due) THEN
      PERFORM "switchbackfn_leave_requests".refill_newcomers();
    END IF;
    PERFORM "switchbackfn_leave_requests".put_due_added();
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.end_step(_step integer, _keys switchbackfn_leave_requests.key[], _bytes bigint, _most bigint) RETURNS bigint
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _own bigint := pg_current_xact_id()::text;
  _read record;
  k "switchbackfn_leave_requests".key;
BEGIN
  FOREACH k IN ARRAY _keys LOOP
    _read := "switchbackfn_leave_requests".read_out(ARRAY[k]);
    IF _read._unfit <> '{}' THEN
      -- Its root row may come with the next statement.
      WITH put_off AS (DELETE FROM "switchbackfn_leave_requests".steps t WHERE xid = _own AND step IN (_step, _step + 1) AND t."k1" = k.k1 AND t."k2" = k.k2 RETURNING rekeyed)
      INSERT INTO "switchbackfn_leave_requests".steps SELECT _own, _step + 1, k.*, bool_or(rekeyed) FROM put_off;
      CONTINUE;
    END IF;
    UPDATE "switchbackfn_leave_requests".steps t SET ended = true, record = _read._records[1]
    FROM (SELECT ended, record FROM "switchbackfn_leave_requests".steps t WHERE xid = _own AND step = _step AND t."k1" = k.k1 AND t."k2" = k.k2) was
    WHERE xid = _own AND step = _step AND t."k1" = k.k1 AND t."k2" = k.k2
    RETURNING _bytes + coalesce(octet_length(t.record), 0) + CASE WHEN was.ended THEN -coalesce(octet_length(was.record), 0) ELSE 100 END INTO _bytes;
    IF _bytes > _most THEN
      UPDATE "switchbackfn_leave_requests".steps SET ended = false, record = NULL WHERE xid = _own AND step = _step;
      EXIT;
    END IF;
  END LOOP;
  RETURN _bytes;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.ends_a_move(_trigger name, _table oid) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF _trigger = 'switchback_moved_stray_delete' THEN
    PERFORM set_config('switchback.updating_1038803020', replace(current_setting('switchback.updating_1038803020'),
      format('<%s %s stray>', pg_partition_root(_table)::oid, pg_trigger_depth()), ''), true);
  END IF;
  RETURN _trigger IN ('switchback_moved_insert', 'switchback_moved_stray_insert');
END $$;

CREATE FUNCTION switchbackfn_leave_requests.enter_as_mirror(_link integer, _stamps bigint[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _ignored text := concat("switchback_leave_requests".share_structure(), "switchback_leave_requests".share_carrier(),
                          set_config('switchback.landing_1038803020', 'on', true));
BEGIN
  IF (SELECT count(*) FILTER (WHERE _stamps[bucket + 1] IS NULL
    OR "switchbackfn_leave_requests".is_mirror_at(_stamps[bucket + 1], epoch, authority))
      FROM "switchbackfn_leave_requests".valid_fences WHERE link = _link) <> 16 THEN
    PERFORM "switchbackfn_leave_requests".require_valid(_link);
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'its fence is at another epoch';
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.enter_slices(_writing boolean, _slices integer[]) RETURNS switchbackmv_leave_requests.fences[]
    LANGUAGE plpgsql
    AS $$
DECLARE
  _ignored text := "switchback_leave_requests".share_fence();
  _open "switchbackmv_leave_requests".fences[];
BEGIN
  IF _writing AND current_setting('transaction_isolation') NOT LIKE 'read%committed' THEN
    PERFORM FROM "switchbackmv_leave_requests".fences WHERE slice = ANY (_slices) FOR SHARE;
  END IF;
  _open := ARRAY(SELECT ROW(f.*)::"switchbackmv_leave_requests".fences FROM "switchbackfn_leave_requests".valid_fences f WHERE slice = ANY (_slices) AND authority);
  IF cardinality(_open) < cardinality(_slices) OR _open = '{}' THEN
    IF NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".fences) THEN
      RAISE serialization_failure USING MESSAGE = 'switchback: this transaction began before the move did', HINT = 'Retry it.';
    END IF;
    -- An agent's write goes by the routes, and is sent again.
    IF _writing AND NOT "switchbackfn_leave_requests".is_agent() AND "switchbackfn_leave_requests".outwait_readmit(_slices) THEN
      RETURN "switchbackfn_leave_requests".enter_slices(_writing, _slices);
    END IF;
    RAISE SQLSTATE 'SB421' USING MESSAGE = 'switchback: this server is not open as the authority for the record',
      HINT = CASE WHEN EXISTS (SELECT FROM "switchback_leave_requests".boot WHERE NOT "switchback_leave_requests".is_at_home(token))
        THEN format('It was restored from a dump. If it is a copy that no agent will see, have its owner run: '
                    'SELECT %s.free_this_copy()', '"switchbackfn_leave_requests"')
        ELSE 'It belongs on another shard or has moved to another store, or a handoff or readmit is under way.' END;
  END IF;
  RETURN _open;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.epochs() RETURNS bigint[]
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  IF (SELECT generation FROM "switchback_leave_requests".state) <> 1 THEN
    RAISE SQLSTATE 'SB410' USING MESSAGE = 'the functions have just been replaced';
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.exact_record_of(_written text) RETURNS switchbackfn_leave_requests.record
    LANGUAGE plpgsql STABLE STRICT
    AS $$
DECLARE
  _record "switchbackfn_leave_requests".record := "switchbackfn_leave_requests".record_of(_written);
BEGIN
  IF true AND _record::text <> _written THEN
    RAISE data_exception USING MESSAGE = 'this store reads one of its values as another';
  END IF;
  RETURN _record;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.facts() RETURNS SETOF switchbackfn_leave_requests.fact
    LANGUAGE plpgsql STABLE ROWS 100
    AS $$
BEGIN
  IF "switchbackfn_leave_requests".facts_are_known() THEN
    RETURN QUERY SELECT * FROM "switchbackfn_leave_requests".known;
  ELSE
    RETURN QUERY SELECT f.* FROM "switchbackfn_leave_requests".read_facts() read, unnest(read.facts) f
      UNION ALL SELECT holder, kind, name, NULL, NULL, NULL, mark, 'record', NULL, NULL FROM "switchbackfn_leave_requests".circumstances;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.facts_are_known() RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN RETURN (SELECT catalog_mark = "switchbackfn_leave_requests".catalog_mark(objects, words) FROM "switchbackfn_leave_requests".reading);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.fill_added() RETURNS trigger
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
    SET lc_monetary TO 'C'
    AS $_$
DECLARE
  _identity jsonb;
  _values jsonb;
BEGIN
  EXECUTE format('SELECT %s FROM (SELECT ($1).*) t', "switchbackfn_leave_requests".as_texts(TG_ARGV[0]::text[])) INTO _identity USING NEW;
  _values := TG_ARGV[1]::jsonb -> _identity::text;
  IF _values IS NOT NULL THEN
    EXECUTE (
      SELECT 'SELECT ' || string_agg(
        CASE WHEN _values -> attname IS NULL THEN format('($1).%I', attname)
             ELSE format('%L::%s', _values ->> attname, format_type(atttypid, atttypmod)) END, ', ' ORDER BY attnum)
      FROM pg_attribute WHERE attrelid = TG_RELID AND attnum > 0 AND NOT attisdropped)
    INTO NEW USING NEW;
  END IF;
  RETURN NEW;
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
  -- keep_added saves a value that its column cannot read.
  RETURN NEW;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.find_slots() RETURNS oid[]
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN ARRAY(SELECT to_regclass(concat('"switchbackmv_leave_requests"', '.slot_', n))::oid FROM generate_series(0, 256) n);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.fingerprint() RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN RETURN (SELECT fingerprint FROM "switchbackfn_leave_requests".summary());
END $$;

CREATE FUNCTION switchbackfn_leave_requests.fingerprint_once_rearmed() RETURNS text
    LANGUAGE sql STABLE
    AS $$
  WITH marked AS (
    SELECT holder, kind, name, purpose, CASE WHEN kind = 'capture' THEN "switchbackfn_leave_requests".capture_mark(to_regclass(holder)) ELSE mark END AS mark FROM "switchbackfn_leave_requests".known)
  SELECT md5(string_agg(concat_ws(' ', holder, kind, name, mark), ',' ORDER BY holder COLLATE "C", kind COLLATE "C", name COLLATE "C", purpose))
FROM marked WHERE purpose IN ('record', 'mapping', 'capture')
$$;

CREATE FUNCTION switchbackfn_leave_requests.finish_round(_link integer) RETURNS void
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  -- The verdict is given only if the verified ranges join up from one infinity to the other.
  PERFORM FROM "switchbackmv_leave_requests".links WHERE link = _link FOR UPDATE;
  UPDATE "switchbackmv_leave_requests".links SET verified_round = round, verdict_fingerprint = round_fingerprint
  WHERE link = _link AND true AND verified_round < round AND (
    SELECT bool_and(verified AND verified_to IS NOT DISTINCT FROM upto AND after IS NOT DISTINCT FROM previous)
           AND count(*) FILTER (WHERE upto IS NULL) = 1
    FROM (SELECT *, lag(upto) OVER (ORDER BY id) AS previous FROM "switchbackmv_leave_requests".ranges WHERE link = _link) r);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.fire_deferred(_triggers text) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _ignored text := concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), true) END,
       set_config('DateStyle', "switchbackfn_leave_requests".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_leave_requests".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_leave_requests".own_style('bytea_output'), true) END);
BEGIN
  _ignored := "switchbackfn_leave_requests".fire_in_rounds(_triggers);
  _ignored := concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.fire_in_rounds(_triggers text) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  -- Measured, since an audit may have put a trigger on our table. So there is a head even if the write found no trigger to queue one for.
  _first bigint := "switchbackfn_leave_requests".queue_head();
  _commands_of_a_head bigint := "switchbackfn_leave_requests".queue_head() - _first;
BEGIN
  LOOP
    PERFORM set_config('switchback.firing', _triggers, true);
    EXECUTE format('SET CONSTRAINTS %s.switchback_head, %s IMMEDIATE', '"switchbackfn_leave_requests"', _triggers);
    EXIT WHEN "switchbackfn_leave_requests".queue_head() - current_setting('switchback.firing')::bigint <= _commands_of_a_head;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.fire_now(_constraints text) RETURNS void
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
  _names := ARRAY(SELECT name[1] FROM regexp_matches("switchbackfn_leave_requests".deferred_triggers(), '(?:"[^"]*"|[^,"])+', 'g') name);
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

CREATE TABLE switchbackfn_leave_requests.late_keys (
    place integer NOT NULL,
    holder text,
    name text,
    definition text,
    by_leaves boolean
);

CREATE FUNCTION switchbackfn_leave_requests.first_holders(_key switchbackfn_leave_requests.late_keys) RETURNS SETOF text
    LANGUAGE sql STABLE
    AS $$
  SELECT _key.holder WHERE NOT _key.by_leaves
  UNION ALL
  SELECT (pg_identify_object('pg_class'::regclass, relid, 0)).identity FROM pg_partition_tree(to_regclass(_key.holder)) WHERE isleaf AND _key.by_leaves
$$;

CREATE FUNCTION switchbackfn_leave_requests.first_mark(_link integer) RETURNS bigint
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN (SELECT min(readmit) FROM "switchbackmv_leave_requests".marks WHERE link = _link);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.fitting(_keys switchbackfn_leave_requests.key[], _bytes bigint) RETURNS integer
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
DECLARE
  _n integer := 0;
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN (SELECT n FROM (SELECT row_number() OVER so_far AS n, sum(octet_length((SELECT ROW(q."employee_id", q."id", q."first_day", q."days", q."reason", q."status", q."note", q."revision")::"switchbackfn_leave_requests".record FROM (
SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])
) q WHERE q."employee_id" = k.k1 AND q."id" = k.k2)::text)) OVER so_far AS bytes
                         FROM unnest(_keys) k WINDOW so_far AS (ROWS UNBOUNDED PRECEDING)) running
          WHERE bytes > _bytes LIMIT 1);
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
  WHILE _bytes >= 0 AND _n < cardinality(_keys) LOOP
    _n := _n + 1;
    BEGIN
      _bytes := _bytes - octet_length("switchbackfn_leave_requests".load_old(_keys[_n:_n])::text);
    EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
      NULL; -- What cannot be read is not sent.
    END;
  END LOOP;
  RETURN CASE WHEN _bytes < 0 THEN _n END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.forget_added(_keys switchbackfn_leave_requests.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF EXISTS (SELECT FROM "switchbackmv_leave_requests".added) OR -- One probe of an index for each table. A column that was added has a number above the count of those that we know.
EXISTS (SELECT FROM (VALUES ('public.leave_requests', 8)) t(relation, width), LATERAL (
  SELECT FROM pg_attribute WHERE attrelid = to_regclass(relation) AND attnum > width::smallint AND NOT attisdropped
    AND (atttypid >= 16384 OR atttypid = ANY ('{tsquery, tsquery[]}'::regtype[])) OFFSET 0) a) THEN
    IF current_setting('switchback.landing_1038803020', true) IS DISTINCT FROM 'on' AND (current_setting('switchback.wrapped_1038803020', true) <> '' OR NOT "switchbackfn_leave_requests".is_agent()) THEN
      PERFORM "switchbackfn_leave_requests".require_added_read_back(_keys);
    END IF;
    WITH kept AS MATERIALIZED (
      SELECT a.place, a.rows, (SELECT jsonb_agg(r) FROM jsonb_array_elements(a.rows) r
                               WHERE "switchbackfn_leave_requests".has_record(ROW(k."k1", k."k2")) AND NOT "switchbackfn_leave_requests".lacks_row(r)) AS staying
      FROM unnest(_keys) k, LATERAL (SELECT ctid AS place, rows FROM "switchbackmv_leave_requests".added t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) a),
    thinned AS (
      UPDATE "switchbackmv_leave_requests".added t SET rows = staying FROM kept WHERE t.ctid = place AND staying <> kept.rows)
    DELETE FROM "switchbackmv_leave_requests".added WHERE ctid = ANY (ARRAY(SELECT place FROM kept WHERE staying IS NULL));
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.forget_held_back(_keys switchbackfn_leave_requests.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
BEGIN
  DELETE FROM "switchbackfn_leave_requests".held_back
  WHERE ctid = ANY (ARRAY(SELECT (SELECT t.ctid FROM "switchbackfn_leave_requests".held_back t WHERE t."k1" = k.k1 AND t."k2" = k.k2) FROM unnest(_keys) k));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.forget_parts_that_came() RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _noted record;
  _lacks boolean;
BEGIN
  FOR _noted IN
    SELECT id, part, schema FROM "switchback_leave_requests".repairs, jsonb_extract_path(rows, 'missing_part') part, quote_ident('switchbackfn_' || (part ->> 'dataset')) schema
    WHERE part ->> 'dataset' = 'leave_requests' OR schema IN (SELECT "switchbackfn_leave_requests".other_moves()) ORDER BY id
  LOOP
    EXECUTE format('SELECT %s.lacks_part($1)', _noted.schema) INTO _lacks USING _noted.part;
    DELETE FROM "switchback_leave_requests".repairs WHERE id = _noted.id AND NOT _lacks;
  END LOOP;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.forget_unfenced(_link integer) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".restamp(parts) FROM "switchbackfn_leave_requests".list_unfenced(_link, NULL) parts;
  DELETE FROM "switchback_leave_requests".unfenced WHERE parts IN (SELECT "switchbackfn_leave_requests".list_unfenced(_link, NULL));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.free_this_copy(even_if_torn boolean DEFAULT false) RETURNS void
    LANGUAGE plpgsql
    SET client_min_messages TO 'warning'
    AS $_$
DECLARE
  _statement text;
BEGIN
  IF EXISTS (SELECT FROM "switchbackfn_leave_requests".valid_fences) THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'switchback: this database takes part in a move',
      HINT = 'To end the move, run switchback rollback --all.';
  END IF;
  IF NOT even_if_torn AND -- A readmit or a catch-up sends records in pages, whatever their transactions. It sends the old store some only after a restart.
EXISTS (SELECT FROM "switchbackmv_leave_requests".links l, "switchbackmv_leave_requests".move
        WHERE reconciling AND (doubt OR NOT is_old) AND EXISTS (SELECT FROM "switchbackmv_leave_requests".fences WHERE link = l.link AND NOT alone)) THEN
    RAISE object_not_in_prerequisite_state USING
      MESSAGE = 'switchback: this copy is from the middle of a readmit or a catch-up, so it may hold a part of a transaction',
      HINT = 'Use another dump, or call free_this_copy(even_if_torn => true).';
  END IF;
  FOREACH _statement IN ARRAY ARRAY['-- What a handoff, a readmit or a detach would have had it take. A link that serves alone has been through one of those.
DO $take_over$ BEGIN
  IF NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".fences WHERE NOT alone) THEN
    RETURN;
  END IF;
  -- Another agent may have opened the store meanwhile, and its sequences must not then be set again.
  IF to_regproc(''"switchback_leave_requests".share_structure'') IS NULL THEN PERFORM "switchback_leave_requests".share_structure(); ELSE PERFORM "switchback_leave_requests".share_structure(); END IF;
  IF to_regproc(''"switchback_leave_requests".lock_carrier'') IS NULL THEN PERFORM "switchback_leave_requests".lock_carrier(); ELSE PERFORM "switchback_leave_requests".lock_carrier(); END IF;
  IF to_regproc(''"switchbackfn_leave_requests"'' || ''.store_before_amending'') IS NOT NULL THEN
    WHILE "switchbackfn_leave_requests".store_before_amending() LOOP
    END LOOP;
  END IF;
  IF to_regproc(''"switchbackfn_leave_requests"'' || ''.put_due_added'') IS NOT NULL THEN
    PERFORM "switchbackfn_leave_requests".put_due_added();
  END IF;
  IF to_regproc(''"switchbackfn_leave_requests"'' || ''.begin_drawing'') IS NOT NULL THEN
    PERFORM "switchbackfn_leave_requests".begin_drawing(link) FROM (SELECT DISTINCT link FROM "switchbackmv_leave_requests".fences WHERE NOT alone) links;
  END IF;
END $take_over$;', '-- The values of columns that only the other store had. That store alone could tell whether a column of the same name here is
-- theirs, so they are not put into it. Those from before an amendment that has carried all of its values are spent.
DO $keep_added$
DECLARE
  _since integer := 0;
BEGIN
  IF to_regclass(''"switchbackmv_leave_requests"'' || ''.added'') IS NULL THEN
    RETURN;
  END IF;
  IF to_regclass(''"switchbackfn_leave_requests"'' || ''.paid'') IS NOT NULL THEN
    _since := CASE WHEN NOT EXISTS (SELECT link FROM "switchbackmv_leave_requests".links EXCEPT TABLE "switchbackfn_leave_requests".paid) THEN "switchbackfn_leave_requests".amendment() ELSE 0 END;
  END IF;
  IF EXISTS (-- Those that are due are in repairs already.
SELECT r ->> ''relation'', ''amend had yet to carry its added columns'', (r -> ''identity'') || (r -> ''values'')
FROM "switchbackmv_leave_requests".added, jsonb_array_elements(rows) r
WHERE amendment >= _since AND r -> ''due'' IS NULL AND jsonb_strip_nulls(r -> ''values'') <> ''{}'') THEN
DECLARE
  _reader regrole;
BEGIN
  IF to_regclass(''"switchbackkept_leave_requests"'' || ''.rows'') IS NULL THEN
    CREATE SCHEMA IF NOT EXISTS "switchbackkept_leave_requests";
    CREATE TABLE "switchbackkept_leave_requests".rows (
      id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
      at timestamptz NOT NULL DEFAULT now(),
      source text NOT NULL,
      reason text NOT NULL,
      fields jsonb NOT NULL);
    -- It is for the eyes that may read repairs, and for no others, whatever the default privileges say.
    FOR _reader IN SELECT DISTINCT grantee FROM pg_namespace, aclexplode(nspacl) WHERE oid = to_regnamespace(''"switchbackkept_leave_requests"'') AND grantee <> nspowner LOOP
      EXECUTE format(''REVOKE ALL ON SCHEMA %s FROM %s'', ''"switchbackkept_leave_requests"'', CASE _reader::oid WHEN 0 THEN ''PUBLIC'' ELSE _reader::text END);
    END LOOP;
    FOR _reader IN SELECT DISTINCT grantee FROM pg_class, aclexplode(relacl) WHERE oid = to_regclass(''"switchback_leave_requests"'' || ''.repairs'') AND grantee NOT IN (0, relowner)
                     AND privilege_type = ''SELECT'' AND has_schema_privilege(grantee, relnamespace, ''USAGE'') LOOP
      EXECUTE format(''GRANT USAGE ON SCHEMA %s TO %s; GRANT SELECT ON %1$s.rows, %1$s.rows_id_seq TO %2$s'', ''"switchbackkept_leave_requests"'', _reader);
    END LOOP;
    IF (SELECT relrowsecurity FROM pg_class WHERE oid = to_regclass(''"switchback_leave_requests"'' || ''.repairs'')) THEN
      ALTER TABLE "switchbackkept_leave_requests".rows ENABLE ROW LEVEL SECURITY;
    END IF;
  END IF;
END;
    INSERT INTO "switchbackkept_leave_requests".rows (source, reason, fields) -- Those that are due are in repairs already.
SELECT r ->> ''relation'', ''amend had yet to carry its added columns'', (r -> ''identity'') || (r -> ''values'')
FROM "switchbackmv_leave_requests".added, jsonb_array_elements(rows) r
WHERE amendment >= _since AND r -> ''due'' IS NULL AND jsonb_strip_nulls(r -> ''values'') <> ''{}'';
  END IF;
END $keep_added$;', 'SET CONSTRAINTS ALL IMMEDIATE']
    || (SELECT CASE WHEN is_old THEN structures::json ->> 'unguard_old' ELSE format('SELECT %s.give_last_rules()', '"switchbackfn_leave_requests"') END FROM "switchbackmv_leave_requests".move)
    || ARRAY['-- Those that a move has given the tables whose own keys do not order their rows.
DO $drop$
DECLARE
  _index regclass;
BEGIN
  FOR _index IN
    SELECT c.oid FROM pg_class c JOIN pg_index ON indexrelid = c.oid WHERE starts_with(c.relname, ''switchback_rows_3deae04c_'')
  LOOP
    EXECUTE format(''DROP INDEX %s'', _index);
  END LOOP;
END $drop$;', '
DO $switchback_end$
DECLARE
  _s record;
BEGIN
  IF to_regclass(''"switchback_leave_requests".skips'') IS NULL THEN
    RETURN;
  END IF;
  FOR _s IN DELETE FROM "switchback_leave_requests".skips k USING pg_sequence WHERE seqrelid = coalesce(to_regclass(k.name), (SELECT seqrelid::regclass FROM pg_sequence WHERE seqrelid = k.id)) AND true
            RETURNING seqrelid::regclass AS id, seqincrement AS step, seqmax, k.cap, k.resume, k.own_max LOOP
    -- This also keeps nextval out between our read and our write.
    EXECUTE format(''ALTER SEQUENCE %s %s'', _s.id, coalesce(''MAXVALUE '' || CASE WHEN _s.seqmax = _s.cap THEN _s.own_max ELSE _s.seqmax END, ''NO MAXVALUE''));
    IF false THEN
      EXECUTE format(-- For format(), of a sequence, a value and its increment. In whole steps, so that a shard keeps to its own share of the values.
''SELECT setval(%L, last_value + (%s - last_value + %3$s - 1) / %3$s * %3$s) FROM %1$s WHERE (last_value, is_called) < (%2$s, true)'', _s.id, _s.resume, _s.step);
    END IF;
  END LOOP;
END $switchback_end$;'] || ARRAY(
-- The user's triggers without their guards, and the comments that came before what they are on.
WITH fact AS MATERIALIZED (SELECT * FROM "switchbackfn_leave_requests".facts())
SELECT make FROM (
  SELECT 1, make FROM fact WHERE kind = 'trigger' AND (holder, name) IN (SELECT holder, name FROM fact WHERE kind = 'guard on')
  UNION ALL SELECT 2, make FROM "switchbackfn_leave_requests".carried WHERE kind = 'comment on' AND make IS NOT NULL AND NOT (SELECT is_old FROM "switchbackmv_leave_requests".move)
  UNION ALL SELECT 3, make FROM fact WHERE kind = 'comment on' AND name LIKE 'trigger %') s(turn, make) ORDER BY turn
    ) || (SELECT format('DROP SCHEMA %s CASCADE', string_agg(name, ', ')) FROM (
            SELECT oid::regnamespace::text FROM pg_namespace WHERE nspname ~ ('^switchback(?!kept)[a-z]*_' || 'leave_requests' || '$')
            UNION SELECT quote_ident(nspname) AS gate FROM pg_namespace
WHERE nspname > 'switchbackgate_leave_requests_' AND nspname < 'switchbackgate_leave_requests_' || 'g' AND substr(nspname, length('switchbackgate_leave_requests_') + 1) ~ '^[0-9a-f]{7}$') own(name))
  LOOP
    EXECUTE _statement;
  END LOOP;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.gaps(_link integer) RETURNS bigint
    LANGUAGE sql
    AS $$
  SELECT coalesce(pg_sequence_last_value('"switchbackmv_leave_requests".gaps'), 0)
$$;

CREATE FUNCTION switchbackfn_leave_requests.give_keys() RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _key "switchbackfn_leave_requests".late_keys;
  _holder text;
BEGIN
  PERFORM FROM "switchbackmv_leave_requests".move WHERE EXISTS (TABLE "switchbackfn_leave_requests".late_keys) FOR UPDATE;
  FOR _key IN SELECT k.* FROM "switchbackfn_leave_requests".lacking_keys k LEFT JOIN "switchbackfn_leave_requests".key_order o USING (holder, name) ORDER BY o.place, k.place LOOP
    FOR _holder IN SELECT "switchbackfn_leave_requests".first_holders(_key) LOOP
      -- An earlier release's contract may have added it.
      IF NOT EXISTS (SELECT FROM pg_constraint WHERE (conrelid, conname) = (to_regclass(_holder), _key.name)) THEN
        EXECUTE format('ALTER TABLE %s ADD CONSTRAINT %I %s %s', _holder, _key.name, _key.definition, CASE WHEN _key.by_leaves THEN 'NOT VALID' END);
      END IF;
    END LOOP;
    INSERT INTO "switchbackfn_leave_requests".carried SELECT holder, 'constraint', _key.name, -1
    FROM (SELECT _key.holder UNION SELECT "switchbackfn_leave_requests".first_holders(_key)) h(holder) ON CONFLICT DO NOTHING;
  END LOOP;
  IF FOUND THEN
    PERFORM "switchbackfn_leave_requests".review_keys();
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.give_last_rules() RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _statement text;
BEGIN
  FOREACH _statement IN ARRAY ARRAY(
    SELECT statement FROM ROWS FROM (json_to_recordset('[]') AS (holder text, name text, statement text)) WITH ORDINALITY r
    WHERE NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".carried c WHERE (c.kind, c.name) = ('constraint', r.name)
                        AND (c.holder = r.holder OR to_regclass(c.holder) IN (SELECT pg_partition_ancestors(to_regclass(r.holder)))))
    ORDER BY ordinality) || ARRAY(
-- An amendment may have brought these before their index was built, and the design may hold earlier ones.
SELECT make FROM "switchbackfn_leave_requests".carried
WHERE (kind = 'option of' OR kind = 'setting' AND name IN ('cluster', 'replica identity')) AND make <> '' AND NOT (SELECT is_old FROM "switchbackmv_leave_requests".move)
    )
  LOOP
    BEGIN EXECUTE _statement; EXCEPTION WHEN undefined_object OR undefined_table OR undefined_column OR wrong_object_type OR feature_not_supported THEN NULL; END;
  END LOOP;
  FOREACH _statement IN ARRAY ARRAY(
    SELECT coalesce(statement, format('ALTER TABLE %s VALIDATE CONSTRAINT %I', relation, name)) FROM "switchback_leave_requests".unvalidated u
    WHERE statement IS NULL OR (relation, name) IN (SELECT holder, name FROM "switchbackfn_leave_requests".lacking_keys UNION SELECT holder, name FROM "switchbackfn_leave_requests".unjoined_keys)
    ORDER BY statement IS NOT NULL)
  LOOP
    BEGIN
      BEGIN EXECUTE _statement; EXCEPTION WHEN undefined_object OR undefined_table OR undefined_column OR wrong_object_type OR feature_not_supported THEN NULL; END;
    EXCEPTION WHEN integrity_constraint_violation THEN
      NULL;
    END;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.give_up_idle_slots() RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _count integer := "switchbackfn_leave_requests".in_slot(0);
  _given bigint := "switchbackfn_leave_requests".given_xids();
  _wanted integer := 2;
BEGIN
  IF _count <= 2 * _wanted OR current_setting('transaction_read_only')::boolean THEN
    RETURN;
  END IF;
  SELECT _wanted + coalesce(max(n), 0) INTO _wanted FROM generate_series(1, _count) n, "switchbackfn_leave_requests".xid_in("switchbackfn_leave_requests".in_slot(n)) xid
  WHERE xid <> 0 AND "switchbackfn_leave_requests".status_of(abs(xid), _given) IN ('in progress', CASE WHEN xid > 0 THEN 'aborted' END);
  IF _count <= 2 * _wanted OR NOT pg_try_advisory_xact_lock(1398227473, "switchbackfn_leave_requests".slot(0)::integer) THEN
    RETURN;
  END IF;
  _count := "switchbackfn_leave_requests".in_slot(0);
  WHILE _count > _wanted LOOP
    EXIT WHEN NOT pg_try_advisory_xact_lock(1398227473, "switchbackfn_leave_requests".slot(_count)::integer);
    EXIT WHEN "switchbackfn_leave_requests".is_lost("switchbackfn_leave_requests".xid_in("switchbackfn_leave_requests".in_slot(_count)));
    _count := _count - 1;
  END LOOP;
  -- Seals may wait for these locks, and a restart voids every slot.
  PERFORM set_config('synchronous_commit', 'off', true), setval("switchbackfn_leave_requests".slot(0), _count);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.give_up_sequences(_epoch bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF "switchbackfn_leave_requests".is_closed_between(_epoch, _epoch) AND "switchbackfn_leave_requests".draws() AND "switchbackfn_leave_requests".noted_round() <= "switchbackfn_leave_requests".round() THEN
    PERFORM "switchbackfn_leave_requests".convert_lendable() WHERE false AND false;
    PERFORM "switchbackfn_leave_requests".note_sequences(0, "switchbackfn_leave_requests".report_of(
      ARRAY(SELECT CASE WHEN name = ANY (handed) THEN place END FROM unnest(ARRAY['public.leave_requests_id_seq']::text[], "switchbackfn_leave_requests".places(true)) s(name, place), "switchbackfn_leave_requests".handed()),
      "switchbackfn_leave_requests".next_round()));
    UPDATE "switchbackmv_leave_requests".drawing SET draws = false, passed_at = _epoch, uncalled = '{}';
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.given_xids() RETURNS bigint
    LANGUAGE sql STABLE
    AS $$
  SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint
$$;

CREATE FUNCTION switchbackfn_leave_requests.grant_offer(_offer text) RETURNS void
    LANGUAGE plpgsql
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  _noted "switchbackfn_leave_requests".offer := _offer::"switchbackfn_leave_requests".offer;
  -- Losing this in a crash only has the offer made again.
  _ignored text := concat(set_config('synchronous_commit', 'off', true), "switchback_leave_requests".share_structure());
BEGIN
  UPDATE "switchbackmv_leave_requests".drawing SET round = -_noted.report[2][1], high = _noted.high, granted_at = clock_timestamp(),
    low = ARRAY(SELECT coalesce(offered, kept) FROM unnest(_noted.low, low) s(offered, kept))
  WHERE (round >= -_noted.report[2][1]) IS NOT TRUE;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.guard_commit() RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _ignored text;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_cursors WHERE name = 'switchback_unsealed_1038803020') THEN
    _ignored := "switchbackfn_leave_requests".require_block();
    EXECUTE format('DECLARE %I CURSOR WITH HOLD FOR SELECT %s.refuse_unsealed()', 'switchback_unsealed_1038803020', '"switchbackfn_leave_requests"');
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.guard_gate() RETURNS void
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
WHERE nspname > 'switchbackgate_leave_requests_' AND nspname < 'switchbackgate_leave_requests_' || 'g' AND substr(nspname, length('switchbackgate_leave_requests_') + 1) ~ '^[0-9a-f]{7}$') g OFFSET 0) g WHERE "switchback_leave_requests".is_held_by(gate, false)) THEN
    RETURN;
  END IF;
  PERFORM set_config('synchronous_commit', 'local', true), "switchback_leave_requests".lock_gate();
  _guarded := (SELECT min(gate) FROM (SELECT * FROM (SELECT quote_ident(nspname) AS gate FROM pg_namespace
WHERE nspname > 'switchbackgate_leave_requests_' AND nspname < 'switchbackgate_leave_requests_' || 'g' AND substr(nspname, length('switchbackgate_leave_requests_') + 1) ~ '^[0-9a-f]{7}$') g OFFSET 0) g WHERE "switchback_leave_requests".is_guarded(gate));
  IF _guarded IS NULL THEN
    _guarded := "switchbackfn_leave_requests".new_gate_name();
    _has_changed := true;
    EXECUTE format('CREATE SCHEMA %s; CREATE VIEW %1$s.gate AS SELECT; GRANT USAGE ON SCHEMA %1$s TO PUBLIC; REVOKE ALL ON %1$s.gate FROM PUBLIC', _guarded);
  END IF;
  FOR _statement IN SELECT "switchback_leave_requests".grants_due(_guarded) LOOP
    _has_changed := true;
    EXECUTE _statement;
  END LOOP;
  PERFORM "switchbackfn_leave_requests".turn_gate(true) WHERE _has_changed;
EXCEPTION WHEN OTHERS THEN
  IF SQLSTATE <> '55P03' AND -- Null if there is none. It changes with any of them.
(SELECT string_agg(concat_ws(' ', e.oid, e.xmin, p.xmin), ',' ORDER BY e.oid) FROM pg_event_trigger e JOIN pg_proc p ON p.oid = e.evtfoid
 WHERE e.evtenabled IN ('O', 'A') AND e.evtevent <> 'login') IS NULL THEN
    RAISE;
  END IF;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.hand_over(k switchbackfn_leave_requests.key, r switchbackfn_leave_requests.record) RETURNS text[]
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN ARRAY[k.k1::text, k.k2::text] || "switchbackix_leave_requests".made_from(CASE WHEN r."employee_id" IS NOT NULL THEN ROW(r."employee_id", r."id", r."first_day", r."days", r."reason", r."status", r."note", r."revision")::"switchbackfn_leave_requests".shown END);
EXCEPTION WHEN OTHERS THEN
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.handed() RETURNS text[]
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN CASE WHEN false THEN ARRAY[]::text[] || (SELECT converted FROM "switchbackmv_leave_requests".drawing) ELSE ARRAY[]::text[] END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_added_columns() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".has_added_columns_now();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_added_columns_now() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN EXISTS (SELECT FROM "switchbackfn_leave_requests".added_columns);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_additions(_keys switchbackfn_leave_requests.key[] DEFAULT NULL::switchbackfn_leave_requests.key[]) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  IF EXISTS (SELECT FROM "switchbackmv_leave_requests".added) THEN
    RETURN true;
  ELSIF NOT true THEN
    RETURN false;
  END IF;
  RETURN EXISTS (SELECT FROM "switchbackfn_leave_requests".added_columns);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_changed_rows(_table oid) RETURNS boolean
    LANGUAGE sql
    RETURN (((pg_stat_get_xact_tuples_inserted(_table) + pg_stat_get_xact_tuples_updated(_table)) + pg_stat_get_xact_tuples_deleted(_table)) > 0);

CREATE FUNCTION switchbackfn_leave_requests.has_copied(k switchbackfn_leave_requests.key) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN (SELECT bool_and(copied OR k > "switchbackfn_leave_requests".key_of(upto) OR (coalesce(copied_to, after) IS NOT NULL AND k <= "switchbackfn_leave_requests".key_of(coalesce(copied_to, after))))
          FROM "switchbackmv_leave_requests".ranges WHERE link = (0 * 1 + 0 / 1)::integer) IS TRUE;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_deferred_key_that_stays() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _tables oid[] := ARRAY(SELECT id::oid FROM (VALUES (to_regclass('public.leave_requests'), ARRAY['employee_id', 'id']::text[])) own(id, key));
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_trigger WHERE tgrelid = ANY (_tables || ARRAY(SELECT relid::oid FROM unnest(_tables) id, pg_partition_tree(id)))
      AND tginitdeferred AND tgconstrrelid <> 0 AND coalesce(pg_partition_root(tgconstrrelid), tgconstrrelid) <> ALL (_tables));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_left_keys() RETURNS boolean
    LANGUAGE sql STABLE
    AS $$SELECT false$$;

CREATE FUNCTION switchbackfn_leave_requests.has_mirrored_link() RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN EXISTS (SELECT FROM "switchbackmv_leave_requests".fences WHERE NOT alone);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_only_altered(_links integer[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NULL THEN
    RETURN false;
  ELSIF NOT EXISTS (
    SELECT FROM unnest('{pg_class, pg_attribute, pg_constraint, pg_depend}'::regclass[]) id
    WHERE pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id) > 0)
  THEN
    RETURN false;
  END IF;
  RETURN NOT "switchbackfn_leave_requests".has_used_unsettled_rows(_links);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_orphan(_link integer) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _entry bigint;
  _xid bigint;
  _lost boolean := false;
  _preparing boolean := false;
BEGIN
  IF "switchbackfn_leave_requests".none_is_lost() THEN
    IF NOT EXISTS (SELECT FROM pg_prepared_xact() WHERE starts_with(gid, concat('switchback:leave_requests:', _link, ':'))) THEN
      RETURN false;
    END IF;
  END IF;
  FOR _number IN 1 .. "switchbackfn_leave_requests".in_slot(0) LOOP
    _entry := "switchbackfn_leave_requests".in_slot(_number);
    CONTINUE WHEN "switchbackfn_leave_requests".link_in(_entry) <> _link;
    _xid := "switchbackfn_leave_requests".xid_in(_entry);
    IF "switchbackfn_leave_requests".keeps_locks(_entry) THEN
      _lost := _lost OR "switchbackfn_leave_requests".status_of(_xid) IN ('in progress', 'aborted') IS TRUE;
    -- None from there on has ended. One from before a dump may not even have begun, and is an error to ask about.
    ELSIF abs(_xid) >= "switchbackfn_leave_requests".given_xids() THEN
      _preparing := _preparing OR _xid < 0;
    ELSIF _xid < 0 THEN
      _preparing := _preparing OR pg_xact_status((-_xid)::text::xid8) IS NOT DISTINCT FROM 'in progress';
    ELSE
      _lost := _lost OR _xid > 0 AND pg_xact_status(_xid::text::xid8) IS NOT DISTINCT FROM 'aborted';
    END IF;
  END LOOP;
  IF NOT (_lost OR _preparing) THEN
    RETURN false;
  ELSIF NOT EXISTS (
    SELECT FROM "switchbackmv_leave_requests".fences f
    WHERE slice BETWEEN _link * 16 AND (_link + 1) * 16 - 1 AND authority AND NOT alone
      AND f.boot = (SELECT token FROM "switchback_leave_requests".boot WHERE started_at = pg_postmaster_start_time()))
  THEN
    RETURN false;
  END IF;
  RETURN _lost OR EXISTS (SELECT FROM "switchbackfn_leave_requests".prepared(_link) WHERE is_orphan);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_partitioned_root(k switchbackfn_leave_requests.key) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN (SELECT true FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) IS NOT NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_read_tables() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _relations oid[] := "switchbackfn_leave_requests".relations_of((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[]);
BEGIN
  RETURN EXISTS (SELECT FROM unnest(_relations) id WHERE pg_stat_get_xact_numscans(id) + pg_stat_get_xact_tuples_fetched(id) > 0)
      OR "switchbackfn_leave_requests".is_used_by_sender()
      OR EXISTS (
        SELECT FROM pg_lock_status()
        WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode <> 'SIReadLock' AND relation = ANY (_relations)
          AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = relation)
        GROUP BY relation
        HAVING NOT current_setting('track_counts')::boolean
            OR current_setting('max_parallel_workers') <> '0' AND bool_or(mode = 'AccessShareLock')
            OR pg_stat_get_xact_blocks_fetched(relation) > 0 AND bool_and(mode IN ('AccessShareLock', 'RowShareLock'))
            OR EXISTS (SELECT FROM pg_cursor() WHERE is_holdable AND creation_time >= now()));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_record(k switchbackfn_leave_requests.key) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) OR EXISTS (SELECT FROM "switchbackmv_leave_requests".misfits t WHERE t."k1" = k.k1 AND t."k2" = k.k2);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_referred_values(_name text) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN EXISTS (SELECT FROM "switchbackfn_leave_requests".references_to(_name, ARRAY['public.leave_requests']::text[]) WHERE acts AND NOT to_primary_key);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_rule_across_links(_relation oid, _keys_only boolean) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN EXISTS (
    WITH placed AS (
      SELECT attrelid AS id, attnum FROM (VALUES (to_regclass('public.leave_requests'), 'employee_id')) own(id, name),
        LATERAL (SELECT id UNION SELECT relid FROM pg_partition_tree(id)) part(id)
      JOIN pg_attribute ON attrelid = part.id WHERE attname = own.name)
    SELECT FROM placed JOIN pg_index i ON indrelid = id
    WHERE id = coalesce(_relation, id) AND NOT _keys_only AND (indisunique OR indisexclusion) AND NOT EXISTS (
      SELECT FROM generate_series(1, indnkeyatts) n WHERE indkey[n - 1] = attnum AND NOT EXISTS (
        SELECT FROM pg_constraint k JOIN pg_operator o ON o.oid = k.conexclop[n]
        WHERE (k.conrelid, k.conindid) = (id, i.indexrelid) AND oprname <> '='))
    UNION ALL
    SELECT FROM pg_constraint k LEFT JOIN placed child ON child.id = conrelid LEFT JOIN placed parent ON parent.id = confrelid
    WHERE contype = 'f' AND coalesce(_relation IN (conrelid, confrelid), child.id IS NOT NULL AND parent.id IS NOT NULL)
      AND coalesce(child.id, parent.id) IS NOT NULL
      AND (confkey[array_position(conkey, child.attnum)] = parent.attnum) IS NOT TRUE);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_statement_triggers_on_columns(_name text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN to_regclass(_name) IS NULL OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = to_regclass(_name) AND tgtype & 1 = 0 AND tgattr <> '');
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_unfinished_action(_child regclass, _operation text) RETURNS boolean
    LANGUAGE sql STABLE
    AS $$
  SELECT EXISTS (TABLE "switchbackfn_leave_requests".unfinished_keys) AND EXISTS (
    SELECT FROM pg_constraint k WHERE conrelid = _child AND contype = 'f'
      AND CASE _operation WHEN 'DELETE' THEN confdeltype = 'c' WHEN 'UPDATE' THEN confdeltype IN ('n', 'd') OR confupdtype IN ('c', 'n', 'd') END
      AND (confrelid IN (SELECT parent FROM "switchbackfn_leave_requests".misplaced_triggers)
           OR _operation = 'UPDATE' AND (pg_partition_root(_child), conname::text) IN (SELECT to_regclass(holder), name FROM "switchbackfn_leave_requests".unjoined_keys)))
$$;

CREATE FUNCTION switchbackfn_leave_requests.has_unique_rules(_table text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (SELECT count(*) > 1 FROM pg_index WHERE indrelid = to_regclass(_table) AND (indisunique OR indisexclusion));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_unsettled(_links integer[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _own bigint := coalesce(pg_current_xact_id_if_assigned()::text::bigint, -1);
BEGIN
  RETURN EXISTS (
    SELECT FROM (SELECT id, "switchbackfn_leave_requests".oldest_poster(id) AS oldest FROM unnest(_links) id OFFSET 0) l,
      LATERAL (SELECT xid FROM "switchbackmv_leave_requests".outbox WHERE link + 0 = l.id AND poster >= l.oldest ORDER BY poster OFFSET 0) e
    WHERE xid <> _own)
      OR NOT EXISTS (SELECT FROM "switchback_leave_requests".boot WHERE only_row AND "switchback_leave_requests".is_at_home(token));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_untold(_used text[], _has_written boolean) RETURNS boolean
    LANGUAGE plpgsql
    SET lock_timeout TO '20ms'
    AS $$
DECLARE
  _is_set boolean;
  _is_beyond boolean;
  _has_ended boolean;
  _is_read_only boolean := current_setting('transaction_read_only');
BEGIN
  IF NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".fences WHERE authority AND NOT alone) THEN
    RETURN false;
  END IF;
  SELECT bool_or(place < low[n] OR (place <= high[n]) IS NOT TRUE AND pg_sequence_last_value(name::regclass) IS NULL),
         bool_or((place <= high[n]) IS NOT TRUE), bool_or(round IS DISTINCT FROM "switchbackfn_leave_requests".round())
  INTO _is_set, _is_beyond, _has_ended
  FROM "switchbackmv_leave_requests".drawing, unnest(_used) name, array_position(ARRAY['public.leave_requests_id_seq']::text[], name) n, "switchbackfn_leave_requests".place_of(name::regclass) place;
  -- setval always takes a transaction id, and nextval seldom.
  IF _is_set OR NOT _has_written AND (_is_beyond OR _has_ended AND pg_current_xact_id_if_assigned() IS NOT NULL) THEN
    RETURN CASE WHEN _is_read_only THEN true ELSE "switchbackfn_leave_requests".next_round() IS NOT NULL END;
  END IF;
  RETURN _has_ended AND NOT _has_written;
EXCEPTION WHEN lock_not_available THEN
  RETURN CASE WHEN _is_read_only THEN true ELSE "switchbackfn_leave_requests".next_round() IS NOT NULL END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_untold_numbers(_has_written boolean DEFAULT false) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _used text[] := "switchbackfn_leave_requests".used_sequences();
BEGIN
  RETURN CASE WHEN _used = '{}' THEN false ELSE "switchbackfn_leave_requests".has_untold(_used, _has_written) END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_unwatched_table() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    SET jit TO 'off'
    AS $$
BEGIN
  RETURN EXISTS (SELECT FROM "switchbackfn_leave_requests".moving_family WHERE NOT "switchbackfn_leave_requests".is_watched(id));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_used_any(_relations oid[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN NOT current_setting('track_counts')::boolean
      OR EXISTS (SELECT FROM unnest(_relations) id WHERE pg_stat_get_xact_numscans(id) > 0)
      OR EXISTS (SELECT FROM pg_lock_status()
                 WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode <> 'SIReadLock' AND relation = ANY (_relations));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_used_unsettled_rows(_links integer[]) RETURNS boolean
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
    SET lc_monetary TO 'C'
    AS $$
DECLARE
  _used oid[] := ARRAY(SELECT relation FROM pg_lock_status() WHERE pid = pg_backend_pid() AND locktype = 'relation'
                         AND mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock'));
BEGIN
  RETURN EXISTS (SELECT FROM unnest("switchbackfn_leave_requests".unsettled_relations(_links)) id
                 WHERE id = ANY (_used) OR pg_stat_get_xact_numscans(id) + pg_stat_get_xact_blocks_fetched(id) > 0);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_written() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _own bigint := pg_current_xact_id_if_assigned()::text;
BEGIN
  RETURN CASE WHEN _own IS NULL THEN false ELSE EXISTS (SELECT FROM "switchbackfn_leave_requests".steps WHERE xid = _own) END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.has_written_own_tables() RETURNS boolean
    LANGUAGE plpgsql
    AS $_$
BEGIN
  IF NOT "switchbackfn_leave_requests".may_have_written_others() THEN
    RETURN false;
  END IF;
  RETURN EXISTS (
    SELECT FROM pg_locks l LEFT JOIN LATERAL (SELECT * FROM pg_class WHERE oid = l.relation OFFSET 0) c ON true
    WHERE l.pid = pg_backend_pid() AND l.locktype IN ('relation', 'object')
      -- A session's first temporary table empties the schema that an earlier session left, and locks it for that.
      AND (l.classid, l.objid) IS DISTINCT FROM ('pg_namespace'::regclass::oid, pg_my_temp_schema())
      AND (l.mode = 'AccessExclusiveLock' OR l.mode IN ('RowExclusiveLock', 'ExclusiveLock') AND c.relkind IN ('r', 'f', 'm'))
      -- TRUNCATE locks these with their table. Any other cause is a change that a group refuses.
      AND (false AND c.relkind IN ('i', 't', 'S')) IS NOT TRUE
      AND (c.oid IS NULL AND NOT false OR c.oid = 'pg_largeobject'::regclass
           OR c.relpersistence <> 't'
             AND c.relnamespace::regnamespace::text !~ '^(pg_catalog$|"?switchback(fn|old|new|ix|mv|gate)?_)'
             AND coalesce(pg_partition_root(c.oid), c.oid) <> ALL ((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[])));
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.hashes(_link integer, _from text[], _ends text[]) RETURNS TABLE(parts text[], hash bigint)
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _after "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_from);
  _upto "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_ends);
  _records "switchbackfn_leave_requests".record[];
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  _records := "switchbackfn_leave_requests".records_between(_link, _after, _upto);
  RETURN QUERY SELECT "switchbackfn_leave_requests".parts_of(key), NULL::bigint FROM "switchbackfn_leave_requests".drift_between(_link, _after, _upto, _records);
  RETURN QUERY SELECT "switchbackfn_leave_requests".parts_of(ROW(r."employee_id", r."id")::"switchbackfn_leave_requests".key), hashtextextended(ROW(r.*)::text, 0) FROM unnest(_records) r;
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
  RETURN QUERY SELECT "switchbackfn_leave_requests".parts_of(ROW(k.*)::"switchbackfn_leave_requests".key), NULL::bigint FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") )
UNION ALL (SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") )
UNION ALL (SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") )
UNION ALL (SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL )) k(k1, k2) WHERE (0 * 1 + 0 / 1)::integer = _link;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.have_roots(_keys switchbackfn_leave_requests.key[]) RETURNS boolean[]
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN ARRAY(SELECT (SELECT true FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) IS NOT NULL FROM unnest(_keys) k);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.head_deferred_triggers() RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
  _triggers text := "switchbackfn_leave_requests".deferred_triggers();
BEGIN
  IF _triggers IS NOT NULL THEN
    PERFORM "switchbackfn_leave_requests".queue_head();
  END IF;
  RETURN _triggers;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.hear_of_updates(_relations oid[]) RETURNS boolean
    LANGUAGE sql STABLE
    AS $$
  SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (_relations) AND NOT tgisinternal AND tgname !~ '^(0_)?switchback_'
                   AND tgtype & 16 > 0 AND tgenabled <> 'D' AND strpos(pg_get_triggerdef(oid), 'switchback.landing_1038803020') = 0)
$$;

CREATE FUNCTION switchbackfn_leave_requests.held_loads() RETURNS text[]
    LANGUAGE sql STABLE
    AS $$SELECT CASE WHEN pg_catalog.pg_backend_pid() IS NOT NULL THEN "switchbackfn_leave_requests".held_loads_when_planned() ELSE ARRAY[pg_catalog.cardinality(ARRAY[pg_catalog.pg_backend_pid()::pg_catalog.regclass, 'xxx'::pg_catalog.regclass])::pg_catalog.text] END$$;

CREATE FUNCTION switchbackfn_leave_requests.held_loads_now() RETURNS text[]
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
DECLARE
  _tables text[] := ARRAY(TABLE "switchbackfn_leave_requests".bypassed);
BEGIN
  IF _tables = '{}' THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT md5(string_agg(concat("switchbackfn_leave_requests".capture_mark(id)), ' ' ORDER BY id)) || array_agg(DISTINCT relation)
          FROM (-- Of those, the ones that someone is known to have had a hand in. A restore from a dump gives every trigger another number, but keeps
-- how it is enabled.
SELECT relation FROM "switchback_leave_requests".trigger_marks m, "switchbackfn_leave_requests".capture_mark(to_regclass(relation)) now
WHERE relation IN (-- The tables whose rows may have changed in their own layout alone.
SELECT relation FROM "switchbackfn_leave_requests".bypassed UNION SELECT relation FROM "switchback_leave_requests".partition_marks p WHERE -- A condition on its mark p. A partition that is dropped or detached takes its rows along, and no trigger sees them go.
(p.mark = 'left' OR NOT EXISTS (SELECT FROM pg_trigger WHERE oid = p.copy AND pg_partition_root(tgrelid) = to_regclass(p.relation))))
  AND (bypassed OR split_part(mark, ' ', 1) = split_part(now, ' ', 1)
       OR translate(mark, '0123456789', '') IS DISTINCT FROM translate(now, '0123456789', '')
       OR EXISTS (SELECT FROM "switchback_leave_requests".partition_marks p WHERE (p.relation, p.mark) = (m.relation, 'left')))) l, LATERAL (SELECT to_regclass(relation) UNION SELECT relid FROM pg_partition_tree(to_regclass(relation))) m(id)
          WHERE relation = ANY (_tables) HAVING count(*) > 0);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.held_loads_when_planned() RETURNS text[]
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".held_loads_now();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.hides_domain() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN EXISTS (
    WITH RECURSIVE used(id) AS (
      SELECT to_regtype('"switchbackfn_leave_requests"' || '.record')::oid
      UNION
      SELECT part FROM used JOIN pg_type t ON t.oid = id, LATERAL (
        SELECT typelem UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
        UNION ALL SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid)) p(part)
      WHERE part >= 16384)
    SELECT FROM used JOIN pg_type t ON t.oid = id WHERE typtype = 'd');
END $$;

CREATE FUNCTION switchbackfn_leave_requests.hold_back(_link integer, _items switchbackfn_leave_requests.item[], _rejections switchbackfn_leave_requests.rejection[], OUT _kept bigint, OUT _clashing bigint) RETURNS record
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_leave_requests".forget_held_back(ARRAY(SELECT key FROM unnest(_items)));
  WITH kept AS (
    INSERT INTO "switchbackfn_leave_requests".held_back
    SELECT (i.key).*, _link, l.readmit, i.epoch, i.counter, i.record::text, r.clash FROM unnest(_items) i JOIN unnest(_rejections) r USING (unit), "switchbackmv_leave_requests".links l
    WHERE l.link = _link AND l.reconciling AND NOT i.unfit
    RETURNING clash)
  SELECT count(*), count(*) FILTER (WHERE clash) INTO _kept, _clashing FROM kept;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.hold_back_added(_parcel switchbackfn_leave_requests.parcel) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  UPDATE "switchbackfn_leave_requests".held_back t SET added = a.rows FROM "switchbackfn_leave_requests".additions_in(_parcel) a, LATERAL (SELECT (a.key).*) k WHERE t."k1" = k.k1 AND t."k2" = k.k2;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.hold_written(_keys switchbackfn_leave_requests.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _link integer;
  _is_alone boolean;
  _ignored text;
BEGIN
  IF current_setting('switchback.sealed_in_1038803020', true) <> '' THEN
    RAISE feature_not_supported USING MESSAGE = 'switchback: a record was written after the transaction was sealed';
  END IF;
  FOR _link, _is_alone IN
    WITH written AS (
      SELECT f.link, f.alone, k.* FROM unnest(_keys) k,
        LATERAL (SELECT link, alone FROM "switchbackmv_leave_requests".fences WHERE slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer OFFSET 0) f
      WHERE NOT f.alone OR (SELECT "switchbackfn_leave_requests".has_mirrored_link())),
    noted AS (
      INSERT INTO "switchbackfn_leave_requests".steps SELECT pg_current_xact_id()::text::bigint, 0, k1, k2, false FROM written
      ON CONFLICT DO NOTHING)
    SELECT DISTINCT link, alone FROM written
  LOOP
    _ignored := "switchbackfn_leave_requests".keep_to_link(_link);
  END LOOP;
  IF _link IS NOT NULL AND coalesce(current_setting('switchback.held_1038803020', true), '') = '' THEN
    _ignored := CASE WHEN _is_alone THEN "switchbackfn_leave_requests".require_block() ELSE "switchbackfn_leave_requests".guard_commit() END;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.holds_every_record(_link integer) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN (SELECT bool_and(copied) FROM "switchbackmv_leave_requests".ranges WHERE link = _link) IS TRUE AND NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".misfits WHERE link = _link);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.holds_gate() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_locks l, LATERAL (SELECT relname, relnamespace FROM pg_class WHERE oid = l.relation OFFSET 0) c
    WHERE l.pid = pg_backend_pid() AND l.mode = 'RowExclusiveLock' AND c.relname = 'gate'
      AND c.relnamespace::regnamespace::text ~ '^"?switchbackgate_');
END $$;

CREATE FUNCTION switchbackfn_leave_requests.holds_keys() RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN EXISTS (SELECT FROM "switchbackfn_leave_requests".given_keys);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.holds_transactions(_link integer) RETURNS boolean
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
    SET lc_monetary TO 'C'
    AS $$
DECLARE
  _ignored text := "switchback_leave_requests".share_structure();
  _oldest xid8 := "switchbackfn_leave_requests".oldest_poster(_link);
BEGIN
  RETURN EXISTS (
    SELECT FROM (SELECT xid FROM "switchbackmv_leave_requests".outbox WHERE link + 0 = _link AND poster >= _oldest ORDER BY poster OFFSET 0) e
    WHERE xid <> 0);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.holds_up_an_agent() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM pg_stat_clear_snapshot();
  RETURN pg_backend_pid() IN (
    WITH RECURSIVE awaited(pid) AS (
      SELECT pid FROM pg_stat_activity
      WHERE application_name = 'switchback' AND datname = current_database() AND (wait_event_type = 'Lock' OR state IS NULL)
      UNION
      SELECT unnest(pg_blocking_pids(pid)) FROM awaited)
    TABLE awaited);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.hstore_text(_value jsonb) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN CASE jsonb_typeof(_value)
    WHEN 'object' THEN (SELECT to_jsonb(coalesce(string_agg(concat(
        '"', regexp_replace(key, '["\\]', '\\\&', 'g'), '"=>', coalesce('"' || regexp_replace(value, '["\\]', '\\\&', 'g') || '"', 'NULL')), ','), ''))
      FROM jsonb_each_text(_value))
    WHEN 'array' THEN (SELECT coalesce(jsonb_agg("switchbackfn_leave_requests".hstore_text(value) ORDER BY n), '[]') FROM jsonb_array_elements(_value) WITH ORDINALITY e(value, n))
    ELSE _value END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.hush(_triggers oid[]) RETURNS text
    LANGUAGE plpgsql
    AS $$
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
END $$;

CREATE FUNCTION switchbackfn_leave_requests.hush_new_triggers() RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".hush(ARRAY(
    SELECT g.oid FROM "switchback_leave_requests".state, unnest(tables) t(name),
      LATERAL (SELECT to_regclass(t.name) UNION SELECT relid FROM pg_partition_tree(to_regclass(t.name))) m(id)
    JOIN pg_trigger g ON tgrelid = m.id AND NOT tgisinternal AND tgname !~ '^(0_)?switchback_'
    JOIN pg_proc p ON p.oid = tgfoid AND pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_'
    WHERE false AND strpos(pg_get_triggerdef(g.oid), 'switchback.landing_1038803020') = 0 AND (
      SELECT bool_and(kind = 'trigger') FROM "switchbackfn_leave_requests".agreed a
      WHERE kind IN ('trigger', 'guard on') AND a.name = tgname::text COLLATE "default" AND to_regclass(a.root) = to_regclass(t.name)) IS NOT TRUE));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.if_parentless(_name text) RETURNS regclass
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".if_parentless_now(_name);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.if_parentless_now(_name text) RETURNS regclass
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  RETURN CASE WHEN current_setting('transaction_isolation') = 'read committed'
    AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = to_regclass(_name)) THEN to_regclass(_name) END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.in_flight(_links integer[]) RETURNS SETOF switchbackfn_leave_requests.unended
    LANGUAGE plpgsql
    SET plan_cache_mode TO 'force_generic_plan'
    SET jit TO 'off'
    AS $$
DECLARE
  _served "switchbackmv_leave_requests".links[] := ARRAY(
    SELECT l FROM "switchbackmv_leave_requests".links l WHERE link = ANY (_links) AND NOT reconciling
      AND EXISTS (SELECT FROM "switchbackfn_leave_requests".valid_fences f WHERE f.link = l.link AND NOT alone OFFSET 0));
  _given bigint := "switchbackfn_leave_requests".given_xids();
  _slotted "switchbackfn_leave_requests".unended[];
  _gids text[];
BEGIN
  _slotted := ARRAY(
    WITH slotted AS MATERIALIZED (
      SELECT n, entry, xid, "switchbackfn_leave_requests".status_of(abs(xid), _given) AS status
      FROM generate_series(1, "switchbackfn_leave_requests".in_slot(0)::integer) n, "switchbackfn_leave_requests".in_slot(n) entry, "switchbackfn_leave_requests".xid_in(entry) xid
      WHERE entry <> 0 AND "switchbackfn_leave_requests".link_in(entry) = ANY (_links))
    SELECT ROW(l.link, l.admitted_at, abs(s.xid), CASE WHEN status = 'aborted' OR "switchbackfn_leave_requests".keeps_locks(entry) THEN 'LOST' ELSE 'OPEN' END, 0, n)::"switchbackfn_leave_requests".unended
    FROM slotted s JOIN unnest(_served) l ON l.link = "switchbackfn_leave_requests".link_in(entry)
    WHERE status = 'in progress' OR status = 'aborted' AND s.xid > 0 ORDER BY n);
  _gids := ARRAY(SELECT gid FROM pg_prepared_xact() WHERE starts_with(gid, 'switchback:leave_requests:'));
  RETURN QUERY
    WITH prepared AS (
      SELECT link, p.* FROM (SELECT link FROM unnest(_links) link
                             WHERE EXISTS (SELECT FROM unnest(_gids) gid WHERE starts_with(gid, concat('switchback:leave_requests:', link, ':'))) OFFSET 0) l,
        "switchbackfn_leave_requests".prepared(link) p)
    SELECT p.link, p.run, p.xid, 'PREPARED', p.millis, 0 FROM prepared p
    UNION ALL
    SELECT * FROM unnest(_slotted) s WHERE NOT EXISTS (SELECT FROM prepared p WHERE (p.link, p.run, p.xid) = (s.link, s.run, s.xid));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.in_slot(_number integer) RETURNS bigint
    LANGUAGE sql
    AS $$
  SELECT coalesce(pg_sequence_last_value("switchbackfn_leave_requests".slot(_number)), 0)
$$;

CREATE FUNCTION switchbackfn_leave_requests.insert_columns(_link integer, _columns switchbackfn_leave_requests.column_values[], _held switchbackfn_leave_requests.item[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _ignored text := concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), true) END,
       set_config('DateStyle', "switchbackfn_leave_requests".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_leave_requests".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_leave_requests".own_style('bytea_output'), true) END);
  _at integer := 1;
BEGIN
  IF (_columns[_at]).texts[1] = '' THEN
    WITH held AS (SELECT (key).* FROM unnest(_held))
    INSERT INTO "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" ("days", "employee_id", "first_day", "id", "note", "reason", "revision", "status") OVERRIDING SYSTEM VALUE
    SELECT * FROM (SELECT unnest((_columns[_at + 1]).integers)::integer AS "days", unnest((_columns[_at + 2]).integers)::bigint AS "employee_id", unnest((_columns[_at + 3]).dates)::date AS "first_day", unnest((_columns[_at + 4]).integers)::bigint AS "id", unnest((_columns[_at + 5]).texts)::text AS "note", unnest((_columns[_at + 6]).texts)::text AS "reason", unnest((_columns[_at + 7]).integers)::integer AS "revision", unnest((_columns[_at + 8]).texts)::text AS "status") t WHERE (0 * 1 + 0 / 1)::integer = insert_columns._link AND (t."employee_id", t."id") NOT IN (TABLE held);
    _at := _at + 1 + 8;
  END IF;
  _ignored := concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.is_agent() RETURNS boolean
    LANGUAGE sql STABLE
    RETURN ((current_setting('application_name'::text) = 'switchback'::text) AND has_schema_privilege(CASE WHEN (current_setting('role'::text) = 'none'::text) THEN SESSION_USER ELSE (current_setting('role'::text))::name END, (to_regnamespace('"switchback_leave_requests"'::text))::oid, 'CREATE'::text));

CREATE FUNCTION switchbackfn_leave_requests.is_bystander() RETURNS boolean
    LANGUAGE plpgsql
    AS $_$
BEGIN
  IF (CASE WHEN current_setting('switchback.held_1038803020', true) <> '' THEN "switchbackfn_leave_requests".runs_users_code() ELSE true END) THEN
    RETURN false;
  END IF;
  RETURN NOT EXISTS (
    SELECT FROM pg_locks l LEFT JOIN LATERAL (SELECT * FROM pg_class WHERE oid = l.relation OFFSET 0) c ON true
    WHERE l.pid = pg_backend_pid() AND CASE
      WHEN l.locktype = 'advisory' THEN NOT (CASE l.objsubid WHEN 2 THEN l.classid::bigint >> 8 = 1398227473 >> 8 ELSE l.classid::bigint = 4461624999284310016::bigint >> 32 END)
      WHEN l.locktype <> 'relation' OR NOT (c.relkind IN ('r', 'p', 'f', 'm', 'v') AND c.relpersistence <> 't'
  AND c.relnamespace::regnamespace::text !~ '^(pg_catalog$|"?switchback(fn|old|new|ix|mv|gate)?_)') THEN false
      WHEN l.mode = 'RowShareLock' THEN "switchbackfn_leave_requests".has_rule_across_links(c.oid, true)
      WHEN l.mode <> 'RowExclusiveLock' THEN l.mode NOT IN ('AccessShareLock', 'SIReadLock')
      WHEN NOT current_setting('track_counts')::boolean
        OR pg_stat_get_xact_tuples_inserted(c.oid) + pg_stat_get_xact_tuples_updated(c.oid) > pg_stat_get_xact_tuples_hot_updated(c.oid)
        THEN "switchbackfn_leave_requests".has_rule_across_links(c.oid, false)
      ELSE pg_stat_get_xact_tuples_deleted(c.oid) > 0 AND "switchbackfn_leave_requests".has_rule_across_links(c.oid, true) END);
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.is_clash(_state text, _constraint text) RETURNS boolean
    LANGUAGE sql STABLE
    AS $$
  SELECT _state IN ('23505', '23P01')
      OR _constraint = 'switchback_misfit' AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = ANY ((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[]) AND attidentity = 'a')
$$;

CREATE FUNCTION switchbackfn_leave_requests.is_closed_between(_lowest bigint, _highest bigint) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  -- A canary's open slices are not to be held up.
  IF EXISTS (SELECT FROM "switchbackfn_leave_requests".valid_fences WHERE authority) THEN
    RETURN false;
  END IF;
  PERFORM "switchbackfn_leave_requests".lock_every_slice(0, 0, 0);
  RETURN (SELECT bool_and(NOT authority AND epoch BETWEEN _lowest AND _highest) FROM "switchbackfn_leave_requests".valid_fences) IS TRUE;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.is_higher(_epoch bigint, _counter bigint, _than_epoch bigint, _than_counter bigint) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    RETURN (ROW(_epoch, _counter) > ROW(_than_epoch, _than_counter));

CREATE FUNCTION switchbackfn_leave_requests.is_lost(_xid bigint) RETURNS boolean
    LANGUAGE sql
    AS $$
  SELECT CASE WHEN _xid > 0 THEN "switchbackfn_leave_requests".status_of(_xid) IS NOT DISTINCT FROM 'aborted' ELSE false END
$$;

CREATE FUNCTION switchbackfn_leave_requests.is_mirror_at(_stamp bigint, _epoch bigint, _authority boolean) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    RETURN ((_epoch = _stamp) AND (NOT _authority));

CREATE FUNCTION switchbackfn_leave_requests.is_not_storing(_acting name) RETURNS boolean
    LANGUAGE plpgsql SECURITY DEFINER
    AS $$
BEGIN
  IF pg_catalog.current_setting('switchback.storing', true)
     OPERATOR(pg_catalog.=) pg_catalog.pg_trigger_depth()::pg_catalog.text THEN
    RETURN NOT "switchbackfn_leave_requests".may_store(_acting);
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.is_open_below(_epochs bigint[]) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN EXISTS (SELECT FROM "switchbackmv_leave_requests".fences WHERE authority AND epoch < _epochs[slice + 1]
                   AND (boot = (SELECT token FROM "switchbackfn_leave_requests".running) OR EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database())));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.is_own_row(_xmin xid) RETURNS boolean
    LANGUAGE sql
    AS $$
  SELECT CASE WHEN age(_xmin) > 0 THEN false
              ELSE "switchbackfn_leave_requests".status_of(pg_current_xact_id()::text::bigint
                     + (_xmin::text::bigint - pg_current_xact_id()::text::bigint & 4294967295)) = 'in progress' END
$$;

CREATE FUNCTION switchbackfn_leave_requests.is_plain() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".is_plain_as_planned();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.is_plain_as_planned() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain_when_planned() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)")));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.is_plain_now() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (
    WITH own(id, key) AS (VALUES (to_regclass('public.leave_requests'), ARRAY['employee_id', 'id']::text[]))
    SELECT bool_and("switchbackfn_leave_requests".runs_nothing(parent.id) AND NOT EXISTS (
      SELECT FROM pg_index WHERE indrelid = parent.id AND NOT indimmediate) AND NOT EXISTS (
      SELECT FROM pg_constraint f LEFT JOIN own child ON child.id = f.conrelid,
                  LATERAL (SELECT "switchbackfn_leave_requests".column_names(f.confrelid, f.confkey) = parent.key) refers(to_key)
      WHERE f.contype = 'f' AND f.confrelid = parent.id
        AND CASE WHEN child.id IS NULL THEN f.confdeltype NOT IN ('a', 'r') OR NOT (f.confupdtype = 'r' OR refers.to_key)
                 ELSE NOT "switchbackfn_leave_requests".ties_to_record(f, child.key, parent.key) END))
    FROM own parent);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.is_plain_when_planned() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".is_plain_now();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.may_pass_for_port() RETURNS boolean
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  RETURN CASE WHEN -- A condition: the session has our role's rights. current_user would not do, since in a cascade or a SECURITY DEFINER function it is the owner.
pg_catalog.has_schema_privilege(
  CASE WHEN pg_catalog.current_setting('role') OPERATOR(pg_catalog.=) 'none' THEN SESSION_USER ELSE pg_catalog.current_setting('role')::pg_catalog.name END,
  pg_catalog.to_regnamespace('"switchback_leave_requests"')::pg_catalog.oid, 'CREATE') OR statement_timestamp() < "switchbackfn_leave_requests".unmarked_until() THEN true
              WHEN "switchbackfn_leave_requests".holds_gate() THEN "switchbackfn_leave_requests".mark_as_port() ELSE false END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.port_mark() RETURNS text
    LANGUAGE sql STABLE
    RETURN ('switchback.entered_'::text || encode(sha256((timestamptz_send(pg_postmaster_start_time()) || int4send(pg_backend_pid()))), 'hex'::text));

CREATE FUNCTION switchbackfn_leave_requests.is_port() RETURNS boolean
    LANGUAGE sql
    RETURN (switchbackfn_leave_requests.claims_port() AND ((current_setting(switchbackfn_leave_requests.port_mark(), true) IS NOT NULL) OR switchbackfn_leave_requests.may_pass_for_port()));

CREATE FUNCTION switchbackfn_leave_requests.is_portable(_keys switchbackfn_leave_requests.key[]) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN CASE WHEN cardinality(_keys) > 20000 THEN false
              ELSE "switchbackfn_leave_requests".bytes_of(_keys, 16777216) <= 16777216 END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.is_quiet(_name text) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".is_quiet_now(_name);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.is_quiet_now(_name text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _table regclass := to_regclass(_name);
BEGIN
  RETURN "switchbackfn_leave_requests".runs_nothing(_table)
     AND NOT EXISTS (SELECT FROM pg_constraint WHERE contype = 'f' AND confrelid = _table AND confupdtype NOT IN ('a', 'r'));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.is_served(k switchbackfn_leave_requests.key) RETURNS boolean
    LANGUAGE sql STABLE
    AS $$
  SELECT EXISTS (SELECT FROM "switchbackfn_leave_requests".valid_fences WHERE slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND authority)
$$;

CREATE FUNCTION switchbackfn_leave_requests.is_spent(k switchbackfn_leave_requests.key, _epoch bigint, _counter bigint) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN ((EXISTS (SELECT FROM "switchbackmv_leave_requests".horizons h WHERE h.slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND (_epoch, _counter) <= (h.epoch, h.counter))
           OR NOT false AND _epoch < "switchbackfn_leave_requests".first_mark((0 * 1 + 0 / 1)::integer))
          AND NOT "switchbackfn_leave_requests".has_record(k) AND (false OR "switchbackfn_leave_requests".has_copied(k))) IS TRUE;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.is_unconfirmed(_keys switchbackfn_leave_requests.key[]) RETURNS boolean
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
    SELECT FROM "switchback_leave_requests".unconfirmed u
    WHERE u.parts IS NULL AND _keys IS NULL OR EXISTS (
      SELECT FROM unnest(CASE WHEN u.parts IS NULL THEN _keys ELSE "switchbackfn_leave_requests".keys_of(u.parts) END) k
      WHERE (_keys IS NULL OR ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key = ANY (_keys))
        AND (u.since IS NULL OR EXISTS (SELECT FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND age(t.xmin) <= age(u.since) OFFSET 0))));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.is_unseen_0(_table regclass) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER
    AS $$
BEGIN
  IF _table OPERATOR(pg_catalog.=) "switchbackfn_leave_requests".if_parentless('public.leave_requests') AND pg_catalog.current_query() IS NOT NULL THEN
    RETURN false;
  END IF;
  RETURN "switchbackfn_leave_requests".passes_statement_triggers(_table);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.is_used_by_sender() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _sender integer := nullif(current_setting('switchback.sender', true), '');
BEGIN
  RETURN CASE WHEN _sender IS NULL THEN false ELSE EXISTS (
    SELECT FROM pg_lock_status() WHERE pid = _sender AND mode <> 'SIReadLock' AND relation = ANY ("switchbackfn_leave_requests".relations_of((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[]))) END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.is_watched(_table oid) RETURNS boolean
    LANGUAGE sql STABLE
    AS $$
  SELECT coalesce(bool_and(fires OR tgname = 'switchback_row') AND (
           count(*) FILTER (WHERE tgname IN ('switchback_insert', 'switchback_update', 'switchback_delete')) = 3
           OR bool_or(fires AND tgname IN ('switchback_row', 'switchback_newcomer_' || _table))), false)
  FROM pg_trigger, LATERAL (SELECT tgenabled = 'A' OR tgenabled = 'O' AND current_setting('session_replication_role') <> 'replica') f(fires)
  WHERE tgrelid = _table AND starts_with(tgname, 'switchback_')
$$;

CREATE FUNCTION switchbackfn_leave_requests.journal_end(_link integer, _readmit bigint) RETURNS bigint
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN (SELECT coalesce((SELECT place FROM "switchbackmv_leave_requests".journal WHERE link = _link ORDER BY place DESC LIMIT 1), 0)
          FROM "switchbackmv_leave_requests".links WHERE link = _link AND readmit <= _readmit AND NOT reconciling
            AND (SELECT bool_and(epoch >= _readmit AND NOT alone) FROM "switchbackfn_leave_requests".valid_fences WHERE link = _link));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.journaled_after(_link integer, _place bigint, _size integer) RETURNS TABLE(key text[], place bigint)
    LANGUAGE sql STABLE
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
    SET lc_monetary TO 'C'
    AS $$
  SELECT "switchbackfn_leave_requests".parts_of(key), max(place) FROM (
    SELECT unnest(keys::"switchbackfn_leave_requests".key[]) AS key, place FROM "switchbackmv_leave_requests".journal WHERE link = _link AND place > _place
      AND place <= (SELECT min(place) + _size FROM "switchbackmv_leave_requests".journal WHERE link = _link AND place > _place)) named
  GROUP BY key
$$;

CREATE FUNCTION switchbackfn_leave_requests.keep_added(_parcel switchbackfn_leave_requests.parcel, _items switchbackfn_leave_requests.item[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _sent record;
  _row jsonb;
  _kept jsonb;
  _dropped text[];
  _filled text[];
BEGIN
  IF EXISTS (SELECT FROM "switchbackmv_leave_requests".added) THEN
    DELETE FROM "switchbackmv_leave_requests".added WHERE ctid = ANY (ARRAY(
      SELECT (SELECT t.ctid FROM "switchbackmv_leave_requests".added t WHERE t."k1" = k.k1 AND t."k2" = k.k2) FROM unnest(_items) i, LATERAL (SELECT (i.key).*) k));
  END IF;
  IF NOT starts_with(_parcel.unfit, '+') OR _parcel.unfit IS NULL THEN
    RETURN;
  END IF;
  _dropped := ARRAY(TABLE "switchbackfn_leave_requests".unusable_origins);
  FOR _sent IN
    SELECT key, epoch, counter, rows FROM "switchbackfn_leave_requests".additions_in(_parcel) a JOIN unnest(_items) i USING (key)
  LOOP
    _kept := '[]';
    _filled := '{}';
    IF _sent.rows @> '[{"returned": true}]' THEN
      PERFORM "switchbackfn_leave_requests".save_unproven(_sent.key, _sent.rows, _dropped, 'unproven_values');
      _filled := ARRAY(
        SELECT r ->> 'relation' FROM "switchbackfn_leave_requests".without_dropped(_sent.rows, _dropped) r
        WHERE r -> 'returned' IS NOT NULL AND r ->> 'relation' = ANY (ARRAY[]::text[])
        GROUP BY 1 HAVING "switchbackfn_leave_requests".put_added_among_equals(_sent.key, r ->> 'relation', array_agg(r)));
    END IF;
    FOR _row IN SELECT "switchbackfn_leave_requests".without_dropped(_sent.rows, _dropped) LOOP
      IF _row -> 'returned' IS NULL THEN
        _kept := _kept || _row;
      ELSIF _row ->> 'relation' <> ALL (_filled) AND NOT "switchbackfn_leave_requests".put_added(_row, true) THEN
        _kept := _kept || (_row - 'returned' || '{"due": true}');
        INSERT INTO "switchback_leave_requests".repairs (label, rows) VALUES ("switchbackfn_leave_requests".label_of(_sent.key), jsonb_build_object('added', _row - 'returned'));
      END IF;
    END LOOP;
    INSERT INTO "switchbackmv_leave_requests".added
    SELECT (_sent.key).*, _sent.epoch, _sent.counter, "switchbackfn_leave_requests".amendment(), _kept WHERE _kept <> '[]';
    PERFORM "switchbackfn_leave_requests".send_back_amended(_sent.key, _sent.rows) WHERE _kept = '[]' AND _sent.rows @> '[{"returned": true}]';
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.keep_added_of_copy(_link integer, _parcel switchbackfn_leave_requests.parcel, _held switchbackfn_leave_requests.item[], _versions switchbackfn_leave_requests.item[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_leave_requests".keep_added(_parcel, ARRAY(
    SELECT ROW(key, coalesce(v.epoch, 0), coalesce(v.counter, 0), NULL, 0, false)::"switchbackfn_leave_requests".item
    FROM "switchbackfn_leave_requests".additions_in(_parcel) a LEFT JOIN unnest(_versions) v USING (key), LATERAL (SELECT (a.key).*) k
    WHERE key NOT IN (SELECT key FROM unnest(_held)) AND (0 * 1 + 0 / 1)::integer = _link));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.keep_as_misfits(_link integer, _items switchbackfn_leave_requests.item[], _rejections switchbackfn_leave_requests.rejection[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_leave_requests".vacate(ARRAY(SELECT key FROM unnest(_items)));
  INSERT INTO "switchbackmv_leave_requests".misfits
  SELECT _link, (key).*, "switchbackfn_leave_requests".label_of(key), reason, detail, record::text FROM unnest(_items) i JOIN unnest(_rejections) r USING (unit)
  ON CONFLICT (k1, k2) DO UPDATE SET reason = excluded.reason, detail = excluded.detail, record = excluded.record;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.keep_locks() RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET client_connection_check_interval TO '0'
    AS $$
DECLARE
  _slot regclass := CASE WHEN 0 IS NULL THEN "switchbackfn_leave_requests".own_slot() END;
BEGIN
  IF (pg_sequence_last_value(_slot) > 0) IS NOT TRUE THEN
    RETURN;
  END IF;
  PERFORM pg_advisory_xact_lock_shared(1398227473, '"switchbackfn_leave_requests".whole_below'::regclass::integer);
  PERFORM setval('"switchbackfn_leave_requests".whole_below', 0), setval(_slot, pg_sequence_last_value(_slot) | 2);
  WHILE clock_timestamp() < statement_timestamp() + interval '15 min'
    AND (pg_sequence_last_value('"switchbackfn_leave_requests".wanted_at') BETWEEN "switchbackfn_leave_requests".micros(now()) AND "switchbackfn_leave_requests".micros(clock_timestamp())) IS NOT TRUE AND NOT EXISTS (
    SELECT FROM pg_locks l
    WHERE NOT granted AND locktype NOT IN ('transactionid', 'tuple') AND (locktype <> 'advisory' OR (CASE l.objsubid WHEN 2 THEN l.classid::bigint >> 8 = 1398227473 >> 8 ELSE l.classid::bigint = 4461624999284310016::bigint >> 32 END))
      AND pg_backend_pid() = ANY (pg_blocking_pids(pid)))
  LOOP
    PERFORM pg_sleep(0.05);
  END LOOP;
  PERFORM "switchbackfn_leave_requests".refuse_for_doubt();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.keep_riders(_link integer, _riders switchbackfn_leave_requests.riders) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  DELETE FROM "switchbackmv_leave_requests".riders
  WHERE link = _link AND _riders.settled_below IS NOT NULL AND (run <> _riders.run OR taken_at < _riders.settled_below);
  INSERT INTO "switchbackmv_leave_requests".riders AS r VALUES (_link, md5(_riders.run || _riders.parcels), _riders.run, _riders.taken_at, _riders.parcels)
  ON CONFLICT (link, digest) DO UPDATE SET taken_at = greatest(r.taken_at, excluded.taken_at);
  PERFORM "switchbackfn_leave_requests".note_missing_parts(_link, _riders) WHERE false;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.keep_to_link(_link integer) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF current_setting('switchback.written_link_1038803020', true) NOT IN ('', _link::text) THEN
    IF false THEN
      PERFORM "switchbackfn_leave_requests".warn_of_reach((parse_ident('"switchbackfn_leave_requests"'))[1], pg_current_xact_id());
      RETURN;
    END IF;
    RAISE feature_not_supported USING HINT = 'Use a transaction for each.',
      MESSAGE = 'switchback: until contract, one transaction may not write records of two of the old store''s shards';
  END IF;
  PERFORM set_config('switchback.written_link_1038803020', _link::text, true);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.keep_unread(_link integer, _unread text[], _held switchbackfn_leave_requests.item[], _versions switchbackfn_leave_requests.item[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _text text;
  k "switchbackfn_leave_requests".key;
BEGIN
  FOREACH _text IN ARRAY _unread LOOP
    k := (SELECT ROW(r."employee_id", r."id")::"switchbackfn_leave_requests".key FROM unnest(ARRAY[_text::"switchbackfn_leave_requests".written]) r);
    CONTINUE WHEN k IN (SELECT key FROM unnest(_held)) OR (0 * 1 + 0 / 1)::integer <> _link;
    PERFORM "switchbackfn_leave_requests".store_items(_link, ARRAY[ROW(k, coalesce(v.epoch, 0), coalesce(v.counter, 0), NULL, 1, true)::"switchbackfn_leave_requests".item])
    FROM (SELECT) one LEFT JOIN unnest(_versions) v ON v.key = k;
    UPDATE "switchbackmv_leave_requests".misfits t SET record = _text WHERE t."k1" = k.k1 AND t."k2" = k.k2;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.keeps_locks(_entry bigint) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    RETURN ((_entry & (2)::bigint) = 2);

CREATE FUNCTION switchbackfn_leave_requests.key_of(_parts text[]) RETURNS switchbackfn_leave_requests.key
    LANGUAGE sql STABLE
    AS $$
  SELECT ("switchbackfn_leave_requests".keys_of(_parts))[1]
$$;

CREATE FUNCTION switchbackfn_leave_requests.key_path() RETURNS text
    LANGUAGE sql STABLE
    SET search_path TO '$user', 'public', 'pg_temp'
    RETURN current_setting('search_path'::text);

CREATE FUNCTION switchbackfn_leave_requests.keys_being_put() RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN CASE WHEN pg_has_role(session_user, current_user, 'MEMBER') THEN nullif(current_setting('switchback.keys_being_put_1038803020', true), '') END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.keys_between(_after switchbackfn_leave_requests.key, _upto switchbackfn_leave_requests.key, _limit bigint) RETURNS switchbackfn_leave_requests.key[]
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN ARRAY(SELECT ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") ORDER BY t."employee_id", t."id" LIMIT _limit)
UNION ALL (SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") ORDER BY t."employee_id", t."id" LIMIT _limit)
UNION ALL (SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") ORDER BY t."employee_id", t."id" LIMIT _limit)
UNION ALL (SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL ORDER BY t."employee_id", t."id" LIMIT _limit)) t WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.keys_in_a_parcel(_parts text[]) RETURNS integer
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  _ignored text := "switchback_leave_requests".share_structure();
  _keys "switchbackfn_leave_requests".key[] := "switchbackfn_leave_requests".keys_of(_parts);
BEGIN
  RETURN coalesce("switchbackfn_leave_requests".parcelful(_keys), cardinality(_keys));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.keys_in_default_partitions(_table regclass) RETURNS switchbackfn_leave_requests.key[]
    LANGUAGE plpgsql
    AS $$
DECLARE
  _query text := (
    SELECT string_agg(format('SELECT ROW(%s)::%s.key FROM %s t', parts, '"switchbackfn_leave_requests"', partdefid::regclass), ' UNION ALL ')
    FROM "switchbackfn_leave_requests".record_keys, pg_partition_tree(_table) JOIN pg_partitioned_table ON partrelid = relid AND partdefid <> 0
    WHERE to_regclass(relation) = _table);
  _keys "switchbackfn_leave_requests".key[];
BEGIN
  IF _query IS NOT NULL THEN
    EXECUTE format('SELECT ARRAY(SELECT DISTINCT key FROM (%s) found(key) LIMIT %s)', _query, 20000 + 1) INTO _keys;
  END IF;
  RETURN _keys;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.keys_of(_parts text[]) RETURNS switchbackfn_leave_requests.key[]
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN ARRAY(SELECT ROW(_parts[i + 0]::bigint, _parts[i + 1]::bigint)::"switchbackfn_leave_requests".key FROM generate_series(1, cardinality(_parts), 2) i);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.keys_of_others(_link integer, _deposited pg_snapshot, _most integer) RETURNS switchbackfn_leave_requests.key[]
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN ARRAY(
    SELECT ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key
    FROM (SELECT link AS id, "switchbackfn_leave_requests".oldest_poster(link) AS oldest FROM "switchbackmv_leave_requests".links WHERE link <> _link OFFSET 0) l,
      LATERAL (SELECT * FROM "switchbackmv_leave_requests".outbox WHERE link + 0 = l.id AND poster >= l.oldest ORDER BY poster OFFSET 0) k
    WHERE pg_visible_in_snapshot(k.poster, _deposited) IS NOT TRUE LIMIT _most);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.knotted() RETURNS boolean[]
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN (
    WITH own AS (SELECT row_number() OVER () AS n, * FROM (VALUES (to_regclass('public.leave_requests'), ARRAY['employee_id', 'id']::text[])) listed(id, key)),
    tie AS (SELECT child.id AS child, parent.id AS parent, "switchbackfn_leave_requests".ties_to_record(f, child.key, parent.key) AS to_record
            FROM pg_constraint f JOIN own child ON child.id = f.conrelid JOIN own parent ON parent.id = f.confrelid WHERE f.contype = 'f')
    SELECT array_agg(EXISTS (SELECT FROM tie WHERE parent = own.id OR child = own.id AND NOT to_record) ORDER BY n)
    FROM own WHERE EXISTS (SELECT FROM tie WHERE NOT to_record));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.label_of(k switchbackfn_leave_requests.key) RETURNS text
    LANGUAGE sql STABLE
    AS $$
  SELECT array_to_string("switchbackfn_leave_requests".parts_of(k), '/')
$$;

CREATE FUNCTION switchbackfn_leave_requests.labelled_parcel(_link integer, _keys switchbackfn_leave_requests.key[]) RETURNS switchbackfn_leave_requests.parcel
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
DECLARE
  _parcel "switchbackfn_leave_requests".parcel;
  _slices integer[];
BEGIN
  SELECT array_agg(coalesce(v.epoch, 0)), array_agg(coalesce(v.counter, 0)), array_agg(((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer) INTO _parcel.epochs, _parcel.counters, _slices
  FROM unnest(_keys) k LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v ON true;
  _parcel.stamps := ARRAY(SELECT CASE WHEN slice = ANY (_slices) THEN stamp END FROM "switchbackmv_leave_requests".fences WHERE link = _link ORDER BY bucket) || "switchbackfn_leave_requests".amendment()::bigint;
  _parcel.size := cardinality(_keys);
  _parcel.keys := _keys;
  _parcel.sequences := CASE WHEN true THEN "switchbackfn_leave_requests".sequences() END;
  RETURN _parcel;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.lacks_part(_part jsonb) RETURNS boolean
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
    SET lc_monetary TO 'C'
    AS $$
#variable_conflict use_column
BEGIN
  RETURN EXISTS (
    SELECT FROM unnest((_part ->> 'keys')::"switchbackfn_leave_requests".key[], (_part ->> 'epochs')::bigint[], (_part ->> 'counters')::bigint[]) k(k1, k2, epoch, counter)
    WHERE NOT "switchbackfn_leave_requests".is_spent(ROW(k."k1", k."k2"), k.epoch, k.counter) AND NOT EXISTS (
      SELECT FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND (t.epoch, t.counter) >= (k.epoch, k.counter) AND NOT EXISTS (
        SELECT FROM "switchbackfn_leave_requests".valid_fences f JOIN "switchbackmv_leave_requests".links l USING (link) WHERE f.slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND NOT l.doubt AND t.epoch >= l.admitted_at)));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.lacks_row(_row jsonb) RETURNS boolean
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
    SET lc_monetary TO 'C'
    AS $$
DECLARE
  _lacks boolean;
BEGIN
  EXECUTE (
    SELECT CASE WHEN bool_and(attname IS NOT NULL) THEN format(
      'SELECT NOT EXISTS (SELECT FROM %s t WHERE %s)', _row ->> 'relation',
      string_agg(format('t.%I = %L::%s', key, value, format_type(atttypid, atttypmod)), ' AND ')) ELSE 'SELECT false' END
    FROM jsonb_each_text(_row -> 'identity') LEFT JOIN pg_attribute ON attname = key AND attrelid = "switchbackfn_leave_requests".table_of(_row))
  INTO _lacks;
  RETURN _lacks;
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
  RETURN false;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.land(_link integer, _parcel switchbackfn_leave_requests.parcel, OUT doubt text) RETURNS text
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  _began timestamptz := clock_timestamp();
  _ignored text := "switchbackfn_leave_requests".enter_as_mirror(_link, _parcel.stamps::bigint[]);
BEGIN
  -- A row that is locked in the new store is most likely a chunk's, which needs the link's lock to commit. Leaving the block frees that.
  LOOP
    BEGIN
      _ignored := "switchbackfn_leave_requests".lock_link(_link);
      _ignored := set_config('lock_timeout', CASE WHEN false THEN '500ms' ELSE '1ms' END, true);
      doubt := CASE WHEN NOT false THEN "switchbackfn_leave_requests".store_newer(_link, _parcel) END;
      _ignored := set_config('lock_timeout', '2s', true);
      EXIT;
    EXCEPTION WHEN lock_not_available THEN
      IF clock_timestamp() >= _began + interval '2 seconds' THEN
        RAISE;
      END IF;
    END;
  END LOOP;
  _ignored := "switchbackfn_leave_requests".note_reaches(_parcel);
  IF starts_with(_parcel.settled, '(') THEN
    PERFORM "switchbackfn_leave_requests".keep_riders(_link, _parcel.settled::"switchbackfn_leave_requests".riders);
  END IF;
  IF true THEN
    PERFORM "switchbackfn_leave_requests".note_sequences(_link, _parcel.sequences::bigint[]);
  END IF;
  -- An earlier landing of these records may not have reached the standbys. A row lock is logged, so the commit waits for them.
  IF pg_current_xact_id_if_assigned() IS NULL THEN
    PERFORM FROM "switchbackmv_leave_requests".links WHERE link = _link FOR KEY SHARE;
  END IF;
  _ignored := -- An expression for the end of a call that fires the user's triggers, which may have hidden the server's warnings.
CASE WHEN current_setting('client_min_messages') = 'error' THEN set_config('client_min_messages', 'warning', false) END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.land_deposited(_link integer) RETURNS switchbackfn_leave_requests.parcel
    LANGUAGE plpgsql
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  _parcel "switchbackfn_leave_requests".parcel := "switchbackfn_leave_requests".withdraw(_link);
BEGIN
  IF _parcel.size IS NULL THEN
    RETURN NULL;
  END IF;
  PERFORM "switchbackfn_leave_requests".land(_link, _parcel);
  _parcel.records := NULL;
  _parcel.unfit := NULL;
  RETURN _parcel;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.land_lone(_link integer, _parcel switchbackfn_leave_requests.parcel) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN _parcel.unfit OPERATOR(pg_catalog.=) '{}' AND "switchbackfn_leave_requests".land_own(
    _link, (_parcel.epochs::bigint[])[1], (_parcel.counters::bigint[])[1], (_parcel.keys::pg_catalog.text[])[1],
    (_parcel.records::pg_catalog.text[])[1], (_parcel.stamps::pg_catalog.text[])[16 OPERATOR(pg_catalog.+) 1],
    _parcel.sequences);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.land_numbers(_link integer, _parcel switchbackfn_leave_requests.parcel) RETURNS void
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".enter_as_mirror(_link, _parcel.stamps::bigint[]), "switchbackfn_leave_requests".require_same_amendment(_parcel.stamps::bigint[]);
  PERFORM "switchbackfn_leave_requests".note_sequences(_link, _parcel.sequences::bigint[]);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.land_own(_link integer, _epoch bigint, _counter bigint, _key text, _written text, _amendment text, _sequences text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _pinned text := CASE WHEN ARRAY[pg_catalog.current_setting('search_path'), pg_catalog.current_setting('timezone'), pg_catalog.current_setting('datestyle'), pg_catalog.current_setting('intervalstyle'), pg_catalog.current_setting('extra_float_digits'), pg_catalog.current_setting('bytea_output'), pg_catalog.current_setting('plan_cache_mode'), pg_catalog.current_setting('standard_conforming_strings'), pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'), pg_catalog.current_setting('quote_all_identifiers'), pg_catalog.current_setting('xmloption'), pg_catalog.current_setting('lock_timeout')] OPERATOR(pg_catalog.<>) ARRAY[("switchbackfn_leave_requests".pinned_settings())[1], ("switchbackfn_leave_requests".pinned_settings())[2], ("switchbackfn_leave_requests".pinned_settings())[3], ("switchbackfn_leave_requests".pinned_settings())[4], ("switchbackfn_leave_requests".pinned_settings())[5], ("switchbackfn_leave_requests".pinned_settings())[6], ("switchbackfn_leave_requests".pinned_settings())[12], ("switchbackfn_leave_requests".pinned_settings())[13], ("switchbackfn_leave_requests".pinned_settings())[14], ("switchbackfn_leave_requests".pinned_settings())[15], ("switchbackfn_leave_requests".pinned_settings())[16], ("switchbackfn_leave_requests".pinned_settings())[17], ("switchbackfn_leave_requests".pinned_settings())[18]]
     THEN "switchbackfn_leave_requests".pin_settings("switchbackfn_leave_requests".pinned_settings()) END;
  k "switchbackfn_leave_requests".key;
  _ignored text := concat("switchback_leave_requests".share_structure(), "switchback_leave_requests".share_carrier(),
                          set_config('switchback.landing_1038803020', 'on', true), set_config('lc_monetary', 'C', true));
BEGIN
  IF _amendment::integer <> "switchbackfn_leave_requests".amendment() OR "switchbackfn_leave_requests".owes() OR "switchbackfn_leave_requests".held_loads() IS NOT NULL THEN
    RETURN false;
  END IF;
  k := _key;
  _ignored := concat(CASE WHEN NOT false THEN "switchbackfn_leave_requests".lock_link(_link) END, set_config('lock_timeout', '1ms', true));

  INSERT INTO "switchback_leave_requests".versions AS v
  SELECT k."k1", k."k2", _epoch, _counter, 0 FROM "switchbackfn_leave_requests".valid_fences f
  WHERE f.slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND f.link = _link AND "switchbackfn_leave_requests".is_mirror_at(_epoch, f.epoch, f.authority)
    AND CASE WHEN false THEN -- The scan is planned away. What stays is its lock, which keeps new rules out, and that the plan depends on the table.
"switchbackfn_leave_requests".is_quiet('public.leave_requests') AND true AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)")) AND _written IS NOT NULL AND NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".added) ELSE
      NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".horizons h WHERE h.slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND (_epoch, _counter) <= (h.epoch, h.counter))
      AND NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".misfits t WHERE t."k1" = k.k1 AND t."k2" = k.k2) END
  ON CONFLICT (k1, k2) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter
  -- Only set_versions tells an index of a counter that is used again.
  WHERE "switchbackfn_leave_requests".is_higher(excluded.epoch, excluded.counter, v.epoch, v.counter) AND v.counter <> excluded.counter;
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  _ignored := concat(
    "switchbackfn_leave_requests".store_one(k, "switchbackfn_leave_requests".exact_record_of(_written)), "switchbackfn_leave_requests".note_changed(_link, ARRAY[k]),
    CASE WHEN NOT true THEN NULL
         WHEN false THEN "switchbackfn_leave_requests".note_sequences_ahead(_link, _sequences::bigint[])
         ELSE "switchbackfn_leave_requests".note_sequences(_link, _sequences::bigint[]) END,
    -- An expression for the end of a call that fires the user's triggers, which may have hidden the server's warnings.
CASE WHEN current_setting('client_min_messages') = 'error' THEN set_config('client_min_messages', 'warning', false) END);
  IF "switchbackfn_leave_requests".held_loads() IS NOT NULL THEN
    PERFORM "switchbackfn_leave_requests".refuse_overtaken_landing();
  END IF;
  RETURN true;
EXCEPTION WHEN OTHERS THEN
  RETURN false;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.land_riders(_link integer, _epoch bigint, _since bigint, _digest text) RETURNS text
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
    SET lc_monetary TO 'C'
    AS $$
DECLARE
  _parcel "switchbackfn_leave_requests".parcel;
BEGIN
  PERFORM "switchbackfn_leave_requests".require_reconciling(_link, _epoch);
  SELECT p.* INTO _parcel
  FROM (SELECT parcels FROM "switchbackmv_leave_requests".riders WHERE digest = _digest LIMIT 1) r,
    unnest("switchbackfn_leave_requests".parcels_of(parcels)) p
  WHERE CASE WHEN (p.stamps::bigint[])[16 + 1] = "switchbackfn_leave_requests".amendment() THEN
          (SELECT (0 * 1 + 0 / 1)::integer FROM unnest(p.keys::"switchbackfn_leave_requests".key[]) k LIMIT 1) = _link AND _since <= ANY ((p.stamps::bigint[])[:16]) END;
  IF NOT FOUND THEN
    RETURN NULL;
  END IF;
  _parcel.stamps := array_fill(_epoch, ARRAY[16]) || "switchbackfn_leave_requests".amendment()::bigint;
  -- Those are this store's own.
  _parcel.sequences := NULL;
  RETURN "switchbackfn_leave_requests".land(_link, _parcel);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.land_sealed(_link integer, _run bigint, _xid bigint, _sealed bytea) RETURNS switchbackfn_leave_requests.refusal
    LANGUAGE plpgsql
    AS $$
DECLARE
  _cut integer := position(pg_catalog.decode('00', 'hex') IN _sealed);
  _parcel "switchbackfn_leave_requests".parcel := pg_catalog.convert_from(
    substring(_sealed FROM 0 FOR _cut), pg_catalog.getdatabaseencoding())::"switchbackfn_leave_requests".parcel;
  _steps pg_catalog.text := pg_catalog.convert_from(
    substring(_sealed FROM _cut OPERATOR(pg_catalog.+) 1), pg_catalog.getdatabaseencoding());
  _refusal "switchbackfn_leave_requests".refusal;
  _ignored pg_catalog.text;
BEGIN
  -- It wrote no record, and only tells of its sequences. That needs no decision, since a note that stands alone does no harm.
  IF _xid OPERATOR(pg_catalog.=) 0 THEN
    _ignored := pg_catalog.concat(pg_catalog.set_config('lock_timeout', '500ms', true), "switchbackfn_leave_requests".land_numbers(_link, _parcel), -- An expression for the end of a call that fires the user's triggers, which may have hidden the server's warnings.
CASE WHEN current_setting('client_min_messages') = 'error' THEN set_config('client_min_messages', 'warning', false) END);
    RETURN NULL;
  END IF;
  IF (CASE WHEN _parcel.units IS NULL THEN "switchbackfn_leave_requests".land_lone(_link, _parcel) END) IS NOT TRUE THEN
    _refusal := "switchbackfn_leave_requests".store_sealed(_link, _parcel, _steps);
    IF _refusal.reason IS NOT NULL THEN
      RETURN _refusal;
    END IF;
  END IF;
  _ignored := pg_catalog.set_config('lock_timeout', '500ms', true);
  INSERT INTO "switchbackmv_leave_requests".decisions
  VALUES (_link, _run, _xid, pg_catalog.currval('"switchbackmv_leave_requests".places'),
          (pg_catalog.current_setting('switchback.reached', true) OPERATOR(pg_catalog.<>) '') IS TRUE)
  ON CONFLICT DO NOTHING;
  IF NOT FOUND THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the transaction has been given up';
  END IF;
  _ignored := -- An expression for the end of a call that fires the user's triggers, which may have hidden the server's warnings.
CASE WHEN current_setting('client_min_messages') = 'error' THEN set_config('client_min_messages', 'warning', false) END;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.latch() RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (SELECT quote_ident(conname) FROM pg_constraint WHERE conrelid = 0 AND contypid = to_regtype('"switchbacksql_leave_requests"' || '.latch'));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.learn_converted(_report bigint[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  UPDATE "switchbackmv_leave_requests".drawing SET converted = ARRAY(SELECT unnest(converted) UNION SELECT unnest(names))
  FROM (SELECT array_agg(name) FROM unnest(ARRAY['public.leave_requests_id_seq']::text[], "switchbackfn_leave_requests".row_of(_report, 3)) t(name, mark) WHERE mark = -1 AND name IS NOT NULL) t(names)
  WHERE NOT names <@ converted;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.least_epoch() RETURNS bigint
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".least_epoch_now();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.least_epoch_now() RETURNS bigint
    LANGUAGE plpgsql
    AS $$
DECLARE
  _epoch bigint := (SELECT epoch FROM "switchback_leave_requests".least_epoch
                    WHERE NOT EXISTS (SELECT FROM "switchback_leave_requests".overhauls) AND NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".altered_columns WHERE has_new_values));
BEGIN
  IF _epoch IS NULL THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'a table was truncated, rewritten or altered, and the shard waits for the controllers to readmit it';
  END IF;
  RETURN _epoch;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.lend_values(_parcel switchbackfn_leave_requests.parcel) RETURNS text
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _table record;
  _column record;
  _undoing text := '';
BEGIN
  FOR _table IN
    SELECT to_regclass(c.relation) AS relation, c.identity,
           jsonb_object_agg((r -> 'identity')::text, r -> 'values') AS returned
    FROM "switchbackfn_leave_requests".additions_in(_parcel) a, "switchbackfn_leave_requests".without_dropped(a.rows, ARRAY(TABLE "switchbackfn_leave_requests".unusable_origins)) r, (
      SELECT DISTINCT relation, identity FROM "switchbackfn_leave_requests".added_columns,
        LATERAL (SELECT to_regclass(relation) UNION SELECT relid FROM pg_partition_tree(to_regclass(relation))) p(part)
      JOIN pg_attribute ON attrelid = part
      JOIN pg_type ON pg_type.oid = atttypid
      WHERE attname = name AND (attidentity = 'a' OR (attnotnull OR typtype = 'd') AND NOT atthasdef AND attidentity = '' OR EXISTS (
        SELECT FROM pg_depend
        WHERE (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, attrelid, attnum)
          AND (classid = 'pg_constraint'::regclass OR classid = 'pg_class'::regclass
               AND EXISTS (SELECT FROM pg_index WHERE indexrelid = objid AND (indisunique OR indisexclusion)))))) c
    WHERE r -> 'returned' IS NOT NULL AND c.relation = r ->> 'relation'
    GROUP BY 1, 2 ORDER BY 1
  LOOP
    EXECUTE format('CREATE TRIGGER switchback_lent BEFORE INSERT OR UPDATE ON %s FOR EACH ROW', _table.relation)
      || format($call$ EXECUTE FUNCTION "switchbackfn_leave_requests".fill_added(%L, %L)$call$, _table.identity, _table.returned);
    _undoing := _undoing || format('DROP TRIGGER switchback_lent ON %s;', _table.relation);
    -- A domain judges the null of a column that an insert leaves out before any trigger fires.
    FOR _column IN
      SELECT format('ALTER TABLE ONLY %s ALTER %I', _table.relation, attname) AS altering, min(v.value) AS value
      FROM jsonb_each(_table.returned) r, jsonb_each_text(r.value) v
      JOIN pg_attribute ON attrelid = _table.relation AND attname = v.key AND NOT atthasdef
      JOIN pg_type ON pg_type.oid = atttypid AND typtype = 'd' AND typdefaultbin IS NULL
      WHERE v.value IS NOT NULL GROUP BY attname
    LOOP
      BEGIN
        EXECUTE format('%s SET DEFAULT %L', _column.altering, _column.value);
        _undoing := _undoing || _column.altering || ' DROP DEFAULT;';
      EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
        NULL; -- As in fill_added.
      END;
    END LOOP;
  END LOOP;
  RETURN _undoing;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.link_in(_entry bigint) RETURNS integer
    LANGUAGE sql IMMUTABLE
    RETURN (((_entry & (4095)::bigint))::integer >> 2);

CREATE FUNCTION switchbackfn_leave_requests.links_in(_epochs bigint[]) RETURNS integer[]
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN ARRAY(SELECT DISTINCT (n - 1) / 16 FROM unnest(_epochs) WITH ORDINALITY e(epoch, n) WHERE epoch > 0);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.links_with_entries() RETURNS SETOF integer
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    SET enable_seqscan TO 'off'
    SET enable_bitmapscan TO 'off'
    SET jit TO 'off'
    AS $$
DECLARE
  _most CONSTANT integer := 1000;
  _ignored text := "switchback_leave_requests".share_structure();
  _run text := concat(' ', (SELECT token FROM "switchback_leave_requests".boot));
  _kept text := current_setting('switchback.oldest_poster_1038803020', true);
  _oldest xid8 := CASE WHEN _kept = split_part(_kept, ' ', 1) || _run THEN split_part(_kept, ' ', 1) ELSE '0' END;
  _links integer[];
BEGIN
  SELECT array_agg(link), set_config('switchback.oldest_poster_1038803020', least(min(poster), pg_snapshot_xmin(pg_current_snapshot())) || _run, false)
  INTO _links, _ignored
  FROM (SELECT link, poster FROM "switchbackmv_leave_requests".outbox WHERE poster >= _oldest ORDER BY poster LIMIT _most) e;
  IF _links IS NOT NULL THEN
    RETURN QUERY SELECT link FROM "switchbackmv_leave_requests".links WHERE cardinality(_links) = _most OR link = ANY (_links) ORDER BY 1;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.list(_after text[], _limit integer, _epochs bigint[], _max_bytes integer, _link integer DEFAULT NULL::integer, _largest integer DEFAULT NULL::integer) RETURNS SETOF switchbackfn_leave_requests.result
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
  _key "switchbackfn_leave_requests".key;
  _keys "switchbackfn_leave_requests".key[];
  _last "switchbackfn_leave_requests".key;
  _listed integer := 0;
  _passed integer := 0;
  _result "switchbackfn_leave_requests".result;
  _ignored text := "switchback_leave_requests".share_structure();
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  IF current_setting('synchronous_standby_names') <> '' THEN
    _ignored := "switchbackfn_leave_requests".require_confirmed(NULL);
  END IF;
  -- A page holds several links' records. Unless all of them are served alone, the agent checks its link's fence afterwards.
  PERFORM "switchbackfn_leave_requests".epochs();
  IF (SELECT count(*) FROM "switchbackfn_leave_requests".valid_fences WHERE alone AND epoch = _epochs[bucket + 1]) < (SELECT count(*) FROM "switchbackmv_leave_requests".fences) THEN
    RETURN NEXT ROW(0, 'MIRRORED', 0::bigint, 0::bigint, NULL::text, NULL::text[])::"switchbackfn_leave_requests".result;
  END IF;
  -- An empty page means the shard's end, so this goes on past root rows that give no record.
  _last := ("switchbackfn_leave_requests".keys_of(_after))[1];
  LOOP
    _keys := "switchbackfn_leave_requests".keys_between(_last, NULL, CASE WHEN _keys IS NULL THEN _limit ELSE greatest(_limit, 1000) END);
    EXIT WHEN _keys = '{}';
    _last := _keys[cardinality(_keys)];
    _passed := _passed + cardinality(_keys);
    IF _link IS NOT NULL THEN
      _keys := ARRAY(SELECT ROW(k.*)::"switchbackfn_leave_requests".key FROM unnest(_keys) k WHERE (0 * 1 + 0 / 1)::integer = _link);
    END IF;
    FOREACH _key IN ARRAY _keys LOOP
      BEGIN
        SELECT 1, 'FOUND', -- The epoch of the version v, as clients see it. The scan is planned away. What stays is that the plan depends on the tables.
greatest(coalesce(nullif(v.epoch, 0), 0), CASE WHEN true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)") THEN "switchbackfn_leave_requests".least_epoch() END), coalesce(v.counter, 0), to_json((SELECT ROW(q."employee_id", q."id", q."first_day", q."days", q."reason", q."status", q."note", q."revision")::"switchbackfn_leave_requests".record FROM (
SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])
) q WHERE q."employee_id" = k.k1 AND q."id" = k.k2))::text, "switchbackfn_leave_requests".parts_of(_key)
        INTO _result
        FROM (SELECT (_key).*) k LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v ON true;
        CONTINUE WHEN _result.record IS NULL;
      EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error OR internal_error OR feature_not_supported OR syntax_error THEN
        IF left(SQLSTATE, 2) IN ('XX', '0A', '42') AND NOT -- Whether a value may have caused the error, though its class blames the query or the server. Errors.java says which.
(SQLSTATE = ANY (ARRAY['42601', '42602', '42622', '0A000', 'XX000']::text[]) AND SQLERRM !~ '^(cache lookup failed|could not open|tuple concurrently|cached plan)') THEN
          RAISE;
        END IF;
        SELECT 1, 'UNREADABLE', -- The epoch of the version v, as clients see it. The scan is planned away. What stays is that the plan depends on the tables.
greatest(coalesce(nullif(v.epoch, 0), 0), CASE WHEN true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)") THEN "switchbackfn_leave_requests".least_epoch() END), coalesce(v.counter, 0), '', "switchbackfn_leave_requests".parts_of(_key)
        INTO _result
        FROM (SELECT (_key).*) k LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v ON true;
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
      RETURN NEXT ROW(1, 'PASSED', 0::bigint, 0::bigint, NULL::text, "switchbackfn_leave_requests".parts_of(_last))::"switchbackfn_leave_requests".result;
      EXIT;
    END IF;
  END LOOP;
  IF current_setting('synchronous_standby_names') <> '' THEN
    _ignored := "switchbackfn_leave_requests".tell_listed(("switchbackfn_leave_requests".keys_of(_after))[1], CASE WHEN _listed > 0 THEN _key END);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.list_changed(_link integer, _epoch bigint, _marked bigint, _place bigint, _size integer, OUT ends text[], OUT parcel switchbackfn_leave_requests.parcel) RETURNS record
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  _last bigint;
BEGIN
  IF NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".marks WHERE link = _link AND readmit = _marked AND whole_after <= _place) THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'its journal has just been trimmed';
  END IF;
  _last := (SELECT place + _size FROM "switchbackmv_leave_requests".journal WHERE link = _link AND place > _place ORDER BY place LIMIT 1);
  ends := (SELECT ARRAY[_last::text] WHERE EXISTS (SELECT FROM "switchbackmv_leave_requests".journal WHERE link = _link AND place > _last));
  parcel := "switchbackfn_leave_requests".versions_of(_link, _epoch, ARRAY(
    SELECT DISTINCT unnest(keys::"switchbackfn_leave_requests".key[]) FROM "switchbackmv_leave_requests".journal WHERE link = _link AND place > _place AND place <= _last)::text, false);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.list_records(_link integer, _epoch bigint, _from text[], _size integer, OUT ends text[], OUT parcel switchbackfn_leave_requests.parcel) RETURNS record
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _after "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_from);
  _skip bigint := _size;
  _upto "switchbackfn_leave_requests".key;
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  PERFORM "switchbackfn_leave_requests".require_reconciling(_link, _epoch);
  _upto := (SELECT ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") ORDER BY t."employee_id", t."id" OFFSET _skip LIMIT 1)
UNION ALL (SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") ORDER BY t."employee_id", t."id" OFFSET _skip LIMIT 1)
UNION ALL (SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") ORDER BY t."employee_id", t."id" OFFSET _skip LIMIT 1)
UNION ALL (SELECT t."employee_id", t."id" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL ORDER BY t."employee_id", t."id" OFFSET _skip LIMIT 1)) t);
  ends := "switchbackfn_leave_requests".parts_of(_upto);
  SELECT count(*), NULL, array_agg(ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key), array_agg(coalesce(v.epoch, 0)), array_agg(coalesce(v.counter, 0)) INTO parcel
  FROM (SELECT * FROM unnest("switchbackfn_leave_requests".keys_between(_after, _upto, NULL)) UNION SELECT k1, k2 FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t.* FROM "switchbackmv_leave_requests".misfits t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") AND (t."k1", t."k2") <= (_upto."k1", _upto."k2")  AND link = _link)
UNION ALL (SELECT t.* FROM "switchbackmv_leave_requests".misfits t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."k1", t."k2") > (_after."k1", _after."k2")  AND link = _link)
UNION ALL (SELECT t.* FROM "switchbackmv_leave_requests".misfits t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") <= (_upto."k1", _upto."k2")  AND link = _link)
UNION ALL (SELECT t.* FROM "switchbackmv_leave_requests".misfits t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL  AND link = _link)) m) k
  LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v ON true
  WHERE (0 * 1 + 0 / 1)::integer = _link;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.list_unfenced(_link integer, _size integer) RETURNS SETOF text[]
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  RETURN QUERY SELECT u.parts FROM "switchback_leave_requests".unfenced u, unnest("switchbackfn_leave_requests".keys_of(u.parts)) k WHERE (0 * 1 + 0 / 1)::integer = _link ORDER BY u.parts LIMIT _size;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.list_versions(_link integer, _epoch bigint, _since bigint, _from text[], _size integer, OUT ends text[], OUT parcel switchbackfn_leave_requests.parcel) RETURNS record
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _after "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_from);
  _upto "switchbackfn_leave_requests".key;
  _skip bigint := _size;
BEGIN
  PERFORM "switchbackfn_leave_requests".require_reconciling(_link, _epoch);
  _upto := (SELECT ROW(t.*)::"switchbackfn_leave_requests".key FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t."k1", t."k2" FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") AND (t."k1", t."k2") <= (_upto."k1", _upto."k2") ORDER BY t."k1", t."k2" OFFSET _skip LIMIT 1)
UNION ALL (SELECT t."k1", t."k2" FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") ORDER BY t."k1", t."k2" OFFSET _skip LIMIT 1)
UNION ALL (SELECT t."k1", t."k2" FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") <= (_upto."k1", _upto."k2") ORDER BY t."k1", t."k2" OFFSET _skip LIMIT 1)
UNION ALL (SELECT t."k1", t."k2" FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL ORDER BY t."k1", t."k2" OFFSET _skip LIMIT 1)) t);
  ends := "switchbackfn_leave_requests".parts_of(_upto);
  SELECT count(*), NULL, array_agg(ROW(k1, k2)::"switchbackfn_leave_requests".key), array_agg(epoch), array_agg(counter) INTO parcel
  FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t.* FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") AND (t."k1", t."k2") <= (_upto."k1", _upto."k2") )
UNION ALL (SELECT t.* FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") )
UNION ALL (SELECT t.* FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") <= (_upto."k1", _upto."k2") )
UNION ALL (SELECT t.* FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL )) k WHERE (0 * 1 + 0 / 1)::integer = _link AND epoch >= _since;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.list_writer(_who text) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _lately timestamptz := clock_timestamp() - interval '1 second';
BEGIN
  PERFORM "switchback_leave_requests".share_unwrapped();
  -- The session cannot remember this, because a pooler hands it on. Serializable writers that read the list would fail each other.
  IF current_setting('transaction_isolation') = 'serializable'
     OR NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".writers WHERE at > _lately AND who = _who) THEN
    INSERT INTO "switchbackmv_leave_requests".writers VALUES (_who, clock_timestamp());
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.literal_with_offsets(_literal text, _of pg_type) RETURNS text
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
    _spelled := "switchbackfn_leave_requests".with_offsets(to_jsonb(_plain), CASE _of.typtype WHEN 'c' THEN _types[_place] ELSE _element END) #>> '{}';
    _parts[cardinality(_parts) + 1] := CASE
      WHEN _spelled IS NOT DISTINCT FROM _plain THEN _part
      WHEN _of.typtype = 'm' THEN _spelled
      ELSE '"' || regexp_replace(_spelled, $re$["\\]$re$, $re$\\\&$re$, 'g') || '"' END;
  END LOOP;
  RETURN coalesce(_framed[1] || array_to_string(_parts, '') || _framed[3], _literal);
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.load_old(_keys switchbackfn_leave_requests.key[]) RETURNS switchbackfn_leave_requests.record[]
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  -- A key in a variable rules partitions out before they are opened. One from a row does so only afterwards.
  IF false AND cardinality(_keys) = 1 THEN
    DECLARE
      k "switchbackfn_leave_requests".key := _keys[1];
    BEGIN
      RETURN ARRAY(SELECT (SELECT ROW(q."employee_id", q."id", q."first_day", q."days", q."reason", q."status", q."note", q."revision")::"switchbackfn_leave_requests".record FROM (
SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])
) q WHERE q."employee_id" = k.k1 AND q."id" = k.k2) WHERE true);
    END;
  END IF;
  RETURN ARRAY(SELECT (SELECT ROW(q."employee_id", q."id", q."first_day", q."days", q."reason", q."status", q."note", q."revision")::"switchbackfn_leave_requests".record FROM (
SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])
) q WHERE q."employee_id" = k.k1 AND q."id" = k.k2) FROM unnest(_keys) k WHERE true);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.load_shown(_keys switchbackfn_leave_requests.key[]) RETURNS switchbackfn_leave_requests.shown[]
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  RETURN ARRAY(SELECT CASE WHEN r."employee_id" IS NOT NULL THEN ROW(r."employee_id", r."id", r."first_day", r."days", r."reason", r."status", r."note", r."revision")::"switchbackfn_leave_requests".shown END FROM unnest("switchbackfn_leave_requests".load_old(_keys)) r);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.lock_every_slice(_wait_ms integer, _link integer, _epoch bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".lock_slices(_wait_ms, "switchbackfn_leave_requests".by_slice(_link, array_fill(_epoch, ARRAY[16])));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.lock_fences(_wait_ms integer) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM set_config('lock_timeout', _wait_ms::text, true), "switchback_leave_requests".share_structure();
  PERFORM "switchbackfn_leave_requests".note_wanted(), "switchbackfn_leave_requests".lock_gate(), "switchbackfn_leave_requests".lock_writers(_wait_ms), "switchbackfn_leave_requests".turn_gate();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.lock_gate() RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _gate text;
BEGIN
  FOR _gate IN SELECT quote_ident(nspname) AS gate FROM pg_namespace
WHERE nspname > 'switchbackgate_leave_requests_' AND nspname < 'switchbackgate_leave_requests_' || 'g' AND substr(nspname, length('switchbackgate_leave_requests_') + 1) ~ '^[0-9a-f]{7}$' LOOP
    CONTINUE WHEN "switchback_leave_requests".is_left_to_strangers(_gate);
    EXECUTE format('LOCK %s.gate IN SHARE ROW EXCLUSIVE MODE', _gate);
  END LOOP;
EXCEPTION WHEN invalid_schema_name THEN
  RAISE lock_not_available USING MESSAGE = 'another step has just passed the gate';
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.lock_link(_link integer) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _ignored boolean := "switchbackfn_leave_requests".take_link(_link, true);
BEGIN
END $$;

CREATE FUNCTION switchbackfn_leave_requests.lock_lost(_link integer, _run bigint, _xid bigint, _number integer) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchback_leave_requests".share_structure(), "switchback_leave_requests".share_carrier();
  IF "switchbackfn_leave_requests".xid_in("switchbackfn_leave_requests".in_slot(_number)) <> _xid THEN
    RETURN false;
  END IF;
  PERFORM pg_advisory_xact_lock(1398227473, "switchbackfn_leave_requests".slot(_number)::integer);
  RETURN EXISTS (SELECT FROM "switchbackfn_leave_requests".in_flight(ARRAY[_link]) u
    WHERE (u.run, u.xid, u.slot, u.state) = (_run, _xid, _number, 'LOST'));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.lock_partitioned_root(k switchbackfn_leave_requests.key) RETURNS boolean
    LANGUAGE plpgsql
    SET plan_cache_mode TO 'auto'
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]) FOR NO KEY UPDATE;
  RETURN FOUND;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.lock_reconciling_links() RETURNS boolean
    LANGUAGE sql
    AS $$
  SELECT bool_and("switchbackfn_leave_requests".try_link(link)) IS TRUE FROM "switchbackmv_leave_requests".links WHERE reconciling
$$;

CREATE FUNCTION switchbackfn_leave_requests.lock_roots(_keys switchbackfn_leave_requests.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM count(*) FROM unnest(_keys) k, LATERAL (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]) FOR NO KEY UPDATE) locked;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.lock_roots_first(_keys switchbackfn_leave_requests.key[]) RETURNS void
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
  k "switchbackfn_leave_requests".key;
BEGIN
  IF ARRAY['employee_id', 'id']::text[] <@ ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = to_regclass('public.leave_requests')) THEN
    FOREACH k IN ARRAY _keys LOOP
      PERFORM FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 FOR NO KEY UPDATE SKIP LOCKED;
      CONTINUE WHEN FOUND;
      PERFORM FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 FOR SHARE SKIP LOCKED;
      CONTINUE WHEN FOUND;
      PERFORM FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 FOR NO KEY UPDATE;
    END LOOP;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.lock_sequences(_names text[]) RETURNS text[]
    LANGUAGE plpgsql
    SET lock_timeout TO '200ms'
    AS $$
DECLARE
  _name text;
  _read oid[];
  _drawn oid[];
BEGIN
  SELECT array_agg(relation), array_agg(relation) FILTER (WHERE mode <> 'AccessShareLock') INTO _read, _drawn
  FROM pg_locks l LEFT JOIN pg_stat_activity USING (pid)
  WHERE relation IS NOT NULL AND (pid IS NULL OR application_name <> 'switchback')
    AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database());
  _names := ARRAY(SELECT name FROM unnest(_names) name WHERE (name::regclass = ANY (_drawn)) IS NOT TRUE);
  -- The first waits for no backup, but writes the catalog, which has all definitions compared again.
  FOREACH _name IN ARRAY _names LOOP
    EXECUTE 'ALTER SEQUENCE ' || _name || (
      SELECT CASE WHEN oid = ANY (_read) THEN ' CACHE ' || seqcache ELSE ' OWNER TO ' || relowner::regrole END
      FROM pg_class JOIN pg_sequence ON seqrelid = oid WHERE oid = _name::regclass);
  END LOOP;
  RETURN _names;
EXCEPTION WHEN OTHERS THEN
  -- Neither a lock nor an event trigger may stop a handoff.
  RETURN '{}';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.lock_slices(_wait_ms integer, _epochs bigint[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  BEGIN
    PERFORM set_config('lock_timeout', '3s', true), "switchback_leave_requests".share_structure();
    IF NOT "switchbackfn_leave_requests".is_open_below(_epochs) THEN
      PERFORM "switchback_leave_requests".lock_carrier();
      -- Another agent may have opened one meanwhile.
      IF NOT "switchbackfn_leave_requests".is_open_below(_epochs) THEN
        RETURN false;
      END IF;
    END IF;
  EXCEPTION WHEN lock_not_available THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'another call of an agent''s has yet to end';
  END;
  PERFORM "switchbackfn_leave_requests".lock_fences(_wait_ms);
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.lock_tables() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  LOCK TABLE "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IN ACCESS SHARE MODE;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.lock_writers(_wait_ms integer) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM set_config('lock_timeout', _wait_ms::text, true), "switchback_leave_requests".share_structure();
  PERFORM "switchback_leave_requests".lock_carrier(), "switchback_leave_requests".lock_fence();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.made_into_times(_sql text) RETURNS TABLE(written text, strings text)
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
           WHERE c.oid = ANY (ARRAY(SELECT to_regclass(name) FROM unnest(ARRAY['public.leave_requests']::text[]) name)) AND typcategory = 'D') END) THEN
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

CREATE FUNCTION switchbackfn_leave_requests.make_home(_left text) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
  _boot oid := ('"switchback_leave_requests"' || '.boot')::regclass;
  _fences oid := ('"switchback_leave_requests"' || '.fences')::regclass;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname, tgenabled) = (_fences, 'emptied', 'A')) THEN
    CREATE OR REPLACE TRIGGER emptied AFTER DELETE OR TRUNCATE ON "switchback_leave_requests".fences EXECUTE FUNCTION "switchback_leave_requests".leave_home();
    ALTER TABLE "switchback_leave_requests".fences ENABLE ALWAYS TRIGGER emptied;
  END IF;
  EXECUTE format('CREATE OR REPLACE FUNCTION %s.is_at_home(token pg_catalog.text) RETURNS boolean LANGUAGE sql STABLE AS %L', '"switchback_leave_requests"', format(
    'SELECT %L::pg_catalog.regclass::pg_catalog.oid OPERATOR(pg_catalog.=) %s::pg_catalog.oid AND token OPERATOR(pg_catalog.<>) %L'
    ' AND pg_catalog.starts_with(pg_catalog.pg_relation_filepath(%s.if_watched(%L, %L)), %L) IS TRUE',
    '"switchback_leave_requests"' || '.boot', _boot, _left, '"switchback_leave_requests"', '"switchback_leave_requests"' || '.fences',
    (SELECT xmin FROM pg_trigger WHERE (tgrelid, tgname) = (_fences, 'emptied')), rtrim(pg_relation_filepath(_fences), '0123456789')));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.make_partition(_table regclass, _statement text) RETURNS void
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
    SET lc_monetary TO 'C'
    AS $$
DECLARE
  _keys "switchbackfn_leave_requests".key[];
  _read record;
  _rows jsonb[];
BEGIN
  EXECUTE _statement;
EXCEPTION WHEN check_violation THEN
  _keys := "switchbackfn_leave_requests".keys_in_default_partitions(_table);
  IF (cardinality(_keys) BETWEEN 1 AND 20000 AND "switchbackfn_leave_requests".may_replace()) IS NOT TRUE
     OR EXISTS (SELECT FROM "switchbackfn_leave_requests".triggered_among((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[]::oid[] || ARRAY(SELECT relid::oid FROM unnest((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[]) t(whole), pg_partition_tree(whole)))) THEN
    RAISE;
  END IF;
  _read := "switchbackfn_leave_requests".read_out(_keys);
  IF _read._unfit <> '{}' THEN
    RAISE;
  END IF;
  _rows := ARRAY(SELECT "switchbackfn_leave_requests".rows_of(key) FROM (SELECT unnest(_keys) AS key) k);
  PERFORM set_config('switchback.landing_1038803020', 'on', true);
  PERFORM "switchbackfn_leave_requests".put(_keys, '{}', false);
  EXECUTE _statement;
  PERFORM "switchbackfn_leave_requests".put(_keys, _read._records, false);
  PERFORM set_config('switchback.landing_1038803020', '', true);
  -- A column of the new store's own is in no record.
  IF EXISTS (SELECT FROM (SELECT unnest(_keys) AS key, unnest(_rows) AS was) k, "switchbackfn_leave_requests".rows_of(key) now WHERE NOT (now @> was AND now <@ was)) THEN
    RAISE;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.many_clash() RETURNS boolean
    LANGUAGE sql STABLE
    AS $$
  SELECT EXISTS (SELECT FROM "switchbackfn_leave_requests".held_back WHERE clash OFFSET 1000)
$$;

CREATE FUNCTION switchbackfn_leave_requests.mark_as_port() RETURNS boolean
    LANGUAGE sql
    RETURN (set_config(switchbackfn_leave_requests.port_mark(), ''::text, true) IS NOT NULL);

CREATE FUNCTION switchbackfn_leave_requests.mark_new_partitions() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  INSERT INTO "switchback_leave_requests".partition_marks
  SELECT g.oid, relation, g.xmin::text
  FROM "switchback_leave_requests".trigger_marks JOIN pg_inherits ON pg_partition_root(inhrelid) = to_regclass(relation)
  JOIN pg_trigger g ON g.tgrelid = inhrelid AND g.tgname IN ('switchback_insert', 'switchback_update', 'switchback_delete') ORDER BY 1
  ON CONFLICT DO NOTHING;
  PERFORM "switchbackfn_leave_requests".watch_for_loads();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.max_with_room(_sequence regclass, _value bigint) RETURNS bigint
    LANGUAGE plpgsql
    SET lock_timeout TO '500ms'
    AS $$
DECLARE
  _max bigint := (SELECT seqmax FROM pg_sequence WHERE seqrelid = _sequence);
  _most bigint;
BEGIN
  IF _value > _max THEN
    _most := (SELECT most FROM "switchbackfn_leave_requests".blocks() WHERE name::regclass = _sequence AND most > _max);
    IF _most IS NOT NULL THEN
      EXECUTE format('ALTER SEQUENCE %s MAXVALUE %s', _sequence, _most);
    END IF;
  END IF;
  RETURN coalesce(_most, _max);
EXCEPTION WHEN raise_exception OR insufficient_privilege THEN
  -- No event trigger may stop the way back. The sequence then stops at its cap, and repeats nothing.
  RETURN _max;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.may_be_ahead(_links integer[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".fences WHERE link = ANY (_links) AND NOT authority) THEN
    RETURN false;
  END IF;
  RETURN CASE WHEN EXISTS (SELECT FROM "switchbackmv_leave_requests".decisions WHERE link = ANY (_links) AND place IS NOT NULL)
              THEN "switchbackfn_leave_requests".has_read_tables() ELSE false END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.may_fire_in_turns() RETURNS boolean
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

CREATE FUNCTION switchbackfn_leave_requests.may_have_passed_triggers() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".held_loads() IS NOT NULL OR "switchbackfn_leave_requests".has_unwatched_table() OR NOT current_setting('track_counts')::boolean
      OR "switchbackfn_leave_requests".has_changed_rows('pg_class'::regclass) OR "switchbackfn_leave_requests".has_changed_rows('pg_trigger'::regclass)
      OR "switchbackfn_leave_requests".has_changed_rows('pg_inherits'::regclass);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.may_have_written_others() RETURNS boolean
    LANGUAGE plpgsql
    AS $_$
BEGIN
  RETURN EXISTS (
    SELECT FROM "switchbackfn_leave_requests".touched("switchbackfn_leave_requests".catalogs(true) || "switchbackfn_leave_requests".catalogs(false)
                                || '{pg_largeobject, pg_largeobject_metadata, pg_statistic}'::regclass[])
    UNION ALL
    SELECT FROM pg_foreign_table
    UNION ALL
    SELECT FROM "switchbackfn_leave_requests".applications_objects() WHERE CASE WHEN catalog = 'pg_class'::regclass AND "switchbackfn_leave_requests".has_changed_rows(id) THEN EXISTS (
      SELECT FROM pg_class c WHERE c.oid = id AND c.relkind IN ('r', 'p', 'f', 'm', 'v') AND c.relpersistence <> 't'
  AND c.relnamespace::regnamespace::text !~ '^(pg_catalog$|"?switchback(fn|old|new|ix|mv|gate)?_)' AND coalesce(pg_partition_root(c.oid), c.oid) <> ALL ((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[]) OFFSET 0) END);
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.may_lack_writes() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _is_whole boolean;
BEGIN
  SELECT bool_and(boot IS NOT DISTINCT FROM run AND (authority OR false AND NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".links WHERE doubt)))
  INTO _is_whole
  FROM "switchbackmv_leave_requests".fences,
       coalesce((SELECT token FROM "switchback_leave_requests".boot WHERE started_at = pg_postmaster_start_time() AND "switchback_leave_requests".is_at_home(token)), '') run;
  RAISE no_data_found;
EXCEPTION WHEN no_data_found THEN
  RETURN _is_whole IS NOT TRUE;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.may_replace() RETURNS boolean
    LANGUAGE sql STABLE
    AS $$
  SELECT (SELECT shape FROM "switchback_leave_requests".state) = "switchbackfn_leave_requests".shape() AND NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".triggered_tables())
$$;

CREATE FUNCTION switchbackfn_leave_requests.may_rest_on_others(_link integer) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN CASE WHEN 1 > 1 AND "switchbackfn_leave_requests".keys_of_others(_link, NULL, 1) <> '{}'
              THEN "switchbackfn_leave_requests".has_rule_across_links(NULL, false) ELSE false END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.may_store(_acting name) RETURNS boolean
    LANGUAGE plpgsql SECURITY DEFINER
    AS $$
BEGIN
  RETURN (-- A condition: the session has our role's rights. current_user would not do, since in a cascade or a SECURITY DEFINER function it is the owner.
pg_catalog.has_schema_privilege(
  CASE WHEN pg_catalog.current_setting('role') OPERATOR(pg_catalog.=) 'none' THEN SESSION_USER ELSE pg_catalog.current_setting('role')::pg_catalog.name END,
  pg_catalog.to_regnamespace('"switchback_leave_requests"')::pg_catalog.oid, 'CREATE') OR false) IS TRUE;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.merge_patch(_target jsonb, _patch jsonb) RETURNS jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  IF jsonb_typeof(_patch) <> 'object' THEN
    RETURN _patch;
  END IF;
  RETURN (SELECT coalesce(jsonb_object_agg(key, CASE WHEN p.value IS NULL THEN t.value ELSE "switchbackfn_leave_requests".merge_patch(t.value, p.value) END), '{}')
          FROM jsonb_each(CASE WHEN jsonb_typeof(_target) = 'object' THEN _target ELSE '{}' END) t
          FULL JOIN jsonb_each(_patch) p USING (key)
          WHERE p.value IS DISTINCT FROM 'null');
END $$;

CREATE FUNCTION switchbackfn_leave_requests.merged(_note bigint[], _report bigint[]) RETURNS bigint[]
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _handed text[] := "switchbackfn_leave_requests".handed();
BEGIN
  RETURN (
    SELECT ARRAY[array_agg(CASE WHEN told IS NULL THEN known WHEN told_in > known_in THEN told
                                WHEN told_in < known_in AND is_handed THEN known ELSE greatest(known, told) END),
                 array_agg(-greatest(known_in, CASE WHEN told IS NOT NULL THEN told_in END))]
    FROM unnest(ARRAY['public.leave_requests_id_seq']::text[], "switchbackfn_leave_requests".row_of(_note, 1), "switchbackfn_leave_requests".row_of(_note, 2), "switchbackfn_leave_requests".row_of(_report, 1), "switchbackfn_leave_requests".row_of(_report, 2))
           t(name, known, known_round, told, told_round),
      LATERAL (SELECT name IN (SELECT unnest(_handed)) AS is_handed, -coalesce(known_round, 0) AS known_in) k,
      LATERAL (SELECT CASE WHEN is_handed OR NOT false THEN -coalesce(told_round, _report[2][1], 0) ELSE 0 END AS told_in) r
    WHERE name IS NOT NULL);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.micros(_moment timestamp with time zone) RETURNS bigint
    LANGUAGE sql IMMUTABLE
    RETURN (EXTRACT(epoch FROM (_moment - '1970-01-01 00:00:00+00'::timestamp with time zone)) * (1000000)::numeric);

CREATE FUNCTION switchbackfn_leave_requests.micros_of(_time timestamp with time zone) RETURNS bigint
    LANGUAGE sql STABLE
    RETURN (EXTRACT(epoch FROM _time) * (1000000)::numeric);

CREATE FUNCTION switchbackfn_leave_requests.misfits_between(_link integer, _from text[], _ends text[]) RETURNS SETOF text[]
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
    SET lc_monetary TO 'C'
    AS $$
#variable_conflict use_column
DECLARE
  _after "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_from);
  _upto "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_ends);
BEGIN
  RETURN QUERY SELECT "switchbackfn_leave_requests".parts_of(ROW(k1, k2)::"switchbackfn_leave_requests".key) FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t.* FROM "switchbackmv_leave_requests".misfits t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") AND (t."k1", t."k2") <= (_upto."k1", _upto."k2")  AND link = _link)
UNION ALL (SELECT t.* FROM "switchbackmv_leave_requests".misfits t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."k1", t."k2") > (_after."k1", _after."k2")  AND link = _link)
UNION ALL (SELECT t.* FROM "switchbackmv_leave_requests".misfits t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") <= (_upto."k1", _upto."k2")  AND link = _link)
UNION ALL (SELECT t.* FROM "switchbackmv_leave_requests".misfits t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL  AND link = _link)) m;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.moves_beside() RETURNS SETOF text
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN QUERY SELECT substr(nspname, length('switchbackfn_') + 1) FROM pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace
WHERE p.proname = 'keep_riders' AND starts_with(nspname, 'switchbackfn_') AND n.oid <> '"switchbackfn_leave_requests"'::regnamespace;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.must_prepare(_wrote_own_tables boolean) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _role name := coalesce(nullif(current_setting('role'), 'none'), session_user);
  _what text := CASE WHEN current_setting('transaction_isolation') = 'serializable' THEN 'is serializable'
                     WHEN _wrote_own_tables THEN 'also writes other tables' END;
BEGIN
  IF false THEN
    PERFORM "switchbackfn_leave_requests".require_unaltered(_wrote_own_tables);
  END IF;
  IF _what IS NULL THEN
    RETURN false;
  END IF;
  _what := format('switchback: until contract, a transaction that writes the dataset and %s must be prepared', _what);
  IF current_setting('max_prepared_transactions') = '0' THEN
    RAISE feature_not_supported USING MESSAGE = _what,
      HINT = 'Set max_prepared_transactions on the new store''s servers, and restart them.';
  ELSIF NOT pg_has_role(_role, CASE WHEN current_setting('server_version_num')::integer < 160000 THEN 'MEMBER' ELSE 'SET' END) THEN
    -- Only the role that prepared a transaction may finish it.
    RAISE feature_not_supported USING MESSAGE = _what || ', and the agents could not finish one of this role''s',
      HINT = format('In the new store, run GRANT %I TO %I.', _role, current_user);
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.named_by(_words text[], OUT kind text, OUT id oid) RETURNS SETOF record
    LANGUAGE sql STABLE
    AS $$
  SELECT 'relid', oid FROM pg_class WHERE (relkind IN ('v', 'f') OR relrowsecurity) AND "switchbackfn_leave_requests".words_in(relname) <@ _words
  UNION ALL SELECT 'funcid', oid FROM pg_proc
  WHERE (provolatile = 'v' OR oid >= 16384) AND prorettype <> 'trigger'::regtype AND 'internal'::regtype <> ALL (proargtypes)
    AND pronamespace::regnamespace::text !~ '^"?switchback' AND "switchbackfn_leave_requests".words_in(proname) <@ _words
$$;

CREATE FUNCTION switchbackfn_leave_requests.needs_keys() RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN EXISTS (SELECT FROM "switchbackmv_leave_requests".fences WHERE alone OR authority AND boot = (SELECT token FROM "switchbackfn_leave_requests".running));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.never_called() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  IF "switchbackfn_leave_requests".has_left_keys() THEN
    IF current_setting('switchback.landing_1038803020', true) IS DISTINCT FROM 'on' AND "switchbackfn_leave_requests".has_unfinished_action(TG_RELID, TG_OP) THEN
      RAISE serialization_failure USING HINT = 'Retry it once the transactions that are reading this store have ended. switchback status names them.',
        MESSAGE = format('switchback: the foreign keys of %s cannot act as in the old store yet', TG_RELID::regclass);
    END IF;
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.new_gate_name() RETURNS text
    LANGUAGE sql
    RETURN quote_ident(('switchbackgate_leave_requests_'::text || "left"((gen_random_uuid())::text, 7)));

CREATE FUNCTION switchbackfn_leave_requests.next_batch(_batches refcursor) RETURNS switchbackfn_leave_requests.key[]
    LANGUAGE plpgsql STRICT
    AS $$
DECLARE
  _keys "switchbackfn_leave_requests".key[];
BEGIN
  FETCH _batches INTO _keys;
  IF NOT FOUND THEN
    CLOSE _batches;
  END IF;
  RETURN _keys;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.next_round(_past bigint DEFAULT 0) RETURNS bigint
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".count_up('"switchbackmv_leave_requests".round', greatest(_past - "switchbackfn_leave_requests".round(), 0) + 1);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.none_is_lost() RETURNS boolean
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
  _count integer := "switchbackfn_leave_requests".in_slot(0);
  _from bigint;
  _given bigint;
BEGIN
  IF _count <= 8 OR current_setting('transaction_isolation') NOT LIKE 'read%committed' THEN
    RETURN false;
  END IF;
  _from := pg_sequence_last_value('"switchbackfn_leave_requests".whole_below');
  _given := "switchbackfn_leave_requests".given_xids();
  IF (_from > 0 AND _given - _from BETWEEN 0 AND 16 * _count) IS NOT TRUE THEN
    RETURN false;
  END IF;
  FOR _step IN 0 .. _given - _from - 1 LOOP
    IF pg_xact_status((_from + _step)::text::xid8) = 'aborted' THEN
      RETURN false;
    END IF;
  END LOOP;
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_all_sent(_link integer, _epoch bigint) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".note_heard(_link, _epoch);
  RETURN EXISTS (SELECT FROM "switchbackmv_leave_requests".links WHERE doubt AND link NOT IN (SELECT link FROM "switchbackmv_leave_requests".heard JOIN "switchbackfn_leave_requests".running ON run = token));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_blocks_opened(_link integer) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".require_none_shared() WHERE false AND true AND NOT false;
  PERFORM "switchbackfn_leave_requests".note_sequences(_link, ARRAY(SELECT CASE WHEN name <> ALL (handed) THEN start END FROM "switchbackfn_leave_requests".blocks(), "switchbackfn_leave_requests".handed() ORDER BY n))
  WHERE false;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_changed(_link integer, _keys switchbackfn_leave_requests.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF cardinality(_keys) > 0 THEN
    INSERT INTO "switchbackmv_leave_requests".journal VALUES (_link, "switchbackfn_leave_requests".count_up('"switchbackmv_leave_requests".places', cardinality(_keys)), _keys::text);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_columns() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  WITH altered AS MATERIALIZED (TABLE "switchbackfn_leave_requests".altered_columns),
  noted AS (
    INSERT INTO "switchback_leave_requests".columns SELECT relation, name, place, altered_by, files, home, definition, lazy FROM altered ORDER BY 1, 2
    ON CONFLICT (relation, name) DO UPDATE
    SET (place, altered_by, files, home, definition, lazy) = (excluded.place, excluded.altered_by, excluded.files, excluded.home, excluded.definition, excluded.lazy))
  INSERT INTO "switchback_leave_requests".overhauls SELECT FROM altered WHERE has_new_values LIMIT 1;
  IF FOUND THEN
    -- One epoch will do for a rewrite and its new types.
    DELETE FROM "switchback_leave_requests".forms WHERE kind = 'field types';
  END IF;
  PERFORM "switchbackfn_leave_requests".note_forms();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_facts() RETURNS void
    LANGUAGE plpgsql
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  _unchanged boolean := "switchbackfn_leave_requests".facts_are_known();
BEGIN
  -- It is null in a call that began before these functions were made.
  IF _unchanged IS NULL OR _unchanged AND (SELECT confirmed AND settled IS NOT NULL FROM "switchbackfn_leave_requests".reading) THEN
    RETURN;
  END IF;
  PERFORM FROM "switchbackfn_leave_requests".reading FOR UPDATE SKIP LOCKED;
  IF NOT FOUND THEN
    RETURN;
  END IF;
  -- One statement, so that the mark is of the snapshot that the facts are.
  WITH read AS MATERIALIZED (SELECT * FROM "switchbackfn_leave_requests".read_facts()),
  earlier AS (DELETE FROM "switchbackfn_leave_requests".known RETURNING *),
  later AS (
    INSERT INTO "switchbackfn_leave_requests".known SELECT f.* FROM read, unnest(read.facts) f
    UNION ALL SELECT holder, kind, name, NULL, NULL, NULL, mark, 'record', NULL, NULL FROM "switchbackfn_leave_requests".circumstances RETURNING *),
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
  UPDATE "switchbackfn_leave_requests".reading r SET catalog_mark = "switchbackfn_leave_requests".catalog_mark(read.objects, read.words), objects = read.objects, words = read.words, confirmed = _unchanged,
    last_change = coalesce((SELECT string_agg(words, '; ') FROM moved), r.last_change)
  FROM read;
  -- What needs nobody's word is agreed unasked, so that taking it back later is a change too. A rule that one
  -- layout has added for itself is not, and may go again.
  PERFORM "switchbackfn_leave_requests".agree(json_agg(r) FILTER (WHERE NOT own_rule))
  FROM (SELECT holder, kind, name, unsettled, was IS NULL AND kind IN ('constraint', 'index', 'NOT NULL on') AND NOT with_holder
          AND NOT (holder = root AND (holder, kind, name) IN (SELECT holder, kind, name FROM "switchbackfn_leave_requests".given_keys)) AS own_rule
        FROM "switchbackfn_leave_requests".redefined) r HAVING NOT bool_or(unsettled);
  UPDATE "switchbackfn_leave_requests".reading SET (fingerprint, settled) = (SELECT fingerprint, settled FROM "switchbackfn_leave_requests".summed_up);
EXCEPTION WHEN lock_not_available THEN
  IF NOT _unchanged THEN
    RAISE;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_forms() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  WITH altered AS MATERIALIZED (TABLE "switchbackfn_leave_requests".altered_forms),
  gone AS (DELETE FROM "switchback_leave_requests".forms WHERE (kind, id) IN (SELECT kind, id FROM altered WHERE form IS NULL)),
  noted AS (
    INSERT INTO "switchback_leave_requests".forms SELECT kind, id, form, ('"switchback_leave_requests"' || '.forms')::regclass::oid FROM altered WHERE form IS NOT NULL ORDER BY 1, 2
    ON CONFLICT (kind, id) DO UPDATE SET form = excluded.form, home = excluded.home)
  INSERT INTO "switchback_leave_requests".forms SELECT 'owed', 0, '{}' FROM altered WHERE changes_records LIMIT 1 ON CONFLICT DO NOTHING;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_heard(_link integer, _epoch bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".require_reconciling(_link, _epoch);
  INSERT INTO "switchbackmv_leave_requests".heard SELECT _link, token FROM "switchbackfn_leave_requests".running ON CONFLICT (link) DO UPDATE SET run = excluded.run;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_key_order(_order json) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF EXISTS (SELECT * FROM json_populate_recordset(NULL::"switchbackfn_leave_requests".key_order, _order) EXCEPT TABLE "switchbackfn_leave_requests".key_order) THEN
    PERFORM FROM "switchbackmv_leave_requests".move FOR UPDATE;
    INSERT INTO "switchbackfn_leave_requests".key_order SELECT * FROM json_populate_recordset(NULL::"switchbackfn_leave_requests".key_order, _order)
    ON CONFLICT (holder, name) DO UPDATE SET place = excluded.place;
    PERFORM "switchbackfn_leave_requests".review_keys();
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_keys_left() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF EXISTS (TABLE "switchbackfn_leave_requests".unfinished_keys) <> "switchbackfn_leave_requests".has_left_keys() THEN
    EXECUTE format('CREATE OR REPLACE FUNCTION %s.has_left_keys() RETURNS boolean LANGUAGE sql STABLE AS %L', '"switchbackfn_leave_requests"', 'SELECT ' || (NOT "switchbackfn_leave_requests".has_left_keys()));
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_missing_parts(_link integer, _riders switchbackfn_leave_requests.riders) RETURNS void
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  INSERT INTO "switchback_leave_requests".repairs (label, rows)
  SELECT own ->> 'keys', missing
  FROM unnest("switchbackfn_leave_requests".parcels_of(_riders.parcels)) p, LATERAL (
    SELECT p.records::jsonb || jsonb_build_object('link', _link) WHERE p.stamps IS NULL
    UNION ALL
    SELECT jsonb_build_object('link', (0 * 1 + 0 / 1)::integer, 'missing_part', jsonb_build_object(
      'dataset', 'leave_requests', 'keys', p.keys, 'epochs', p.epochs, 'counters', p.counters, 'records', p.records))
    FROM unnest((p.keys::"switchbackfn_leave_requests".key[])[:1]) k
    WHERE (SELECT coalesce(max(m.readmit), 0) FROM "switchbackmv_leave_requests".marks m WHERE m.link = (0 * 1 + 0 / 1)::integer) <= ANY ((p.stamps::bigint[])[:16])) m(missing),
    coalesce(missing -> 'taken_back', missing -> 'missing_part') own
  WHERE CASE WHEN missing -> 'before_readmit' IS NULL THEN "switchbackfn_leave_requests".lacks_part(own)
             ELSE (missing ->> 'before_readmit')::bigint > ALL (SELECT readmit FROM "switchbackmv_leave_requests".marks WHERE link = _link) END
    AND NOT EXISTS (SELECT FROM "switchback_leave_requests".repairs WHERE label = own ->> 'keys' AND rows = missing);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_none_lost(_ended bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM setval('"switchbackfn_leave_requests".whole_below', _ended) WHERE pg_try_advisory_xact_lock(1398227473, '"switchbackfn_leave_requests".whole_below'::regclass::integer);
  RAISE SQLSTATE 'SB000';
EXCEPTION WHEN SQLSTATE 'SB000' THEN
  NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_offer(_link integer, _offer text) RETURNS void
    LANGUAGE plpgsql
    SET lock_timeout TO '2s'
    AS $$
BEGIN
  PERFORM "switchback_leave_requests".share_structure(), "switchbackfn_leave_requests".note_sequences(_link, (_offer::"switchbackfn_leave_requests".offer).report);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_port_writer() RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _role name := coalesce(nullif(current_setting('role'), 'none'), session_user);
  _serializable boolean := current_setting('transaction_isolation') = 'serializable';
  _who text := ROW(1, _role, _serializable);
BEGIN
  IF strpos(coalesce(current_setting('switchback.noted_writers_1038803020', true), ''), _who) = 0
     AND pg_try_advisory_xact_lock(1398227489, hashtext('"switchbackfn_leave_requests"' || _who)) THEN
    BEGIN
      INSERT INTO "switchbackmv_leave_requests".port_writers VALUES (_role, _serializable) ON CONFLICT DO NOTHING;
    EXCEPTION WHEN serialization_failure THEN
      NULL; -- It is there, though this snapshot does not show it.
    END;
    PERFORM set_config('switchback.noted_writers_1038803020', concat(current_setting('switchback.noted_writers_1038803020', true), _who), false);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_reaches(_parcel switchbackfn_leave_requests.parcel) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _schemas text[] := string_to_array(current_setting('switchback.reached', true), ',');
BEGIN
  IF EXISTS (SELECT FROM "switchbackmv_leave_requests".reaches) THEN
    PERFORM "switchbackfn_leave_requests".warn_of_reach(name, xid) FROM (
      SELECT DISTINCT unnest(r.schemas) AS name, r.xid
      FROM unnest(_parcel.keys::"switchbackfn_leave_requests".key[], _parcel.epochs::bigint[], _parcel.counters::bigint[]) k(k1, k2, epoch, counter),
        LATERAL (SELECT * FROM "switchbackmv_leave_requests".reaches t
                 WHERE parts = "switchbackfn_leave_requests".parts_of(ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key)
                   AND (t.epoch, t.counter) >= (k.epoch, k.counter) OFFSET 0) r) earlier;
  END IF;
  IF _schemas <> '{}' THEN
    INSERT INTO "switchbackmv_leave_requests".reaches AS t
    SELECT "switchbackfn_leave_requests".parts_of(ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key), k.epoch, k.counter, _schemas, pg_current_xact_id()
    FROM unnest(_parcel.keys::"switchbackfn_leave_requests".key[], _parcel.epochs::bigint[], _parcel.counters::bigint[]) k(k1, k2, epoch, counter)
    ON CONFLICT (parts) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter, schemas = excluded.schemas,
      xid = excluded.xid
    WHERE (t.epoch, t.counter) < (excluded.epoch, excluded.counter);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_ready_to_contract(_link integer) RETURNS SETOF integer
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchback_leave_requests".share_structure();
  INSERT INTO "switchbackfn_leave_requests".ready_to_contract VALUES (_link) ON CONFLICT DO NOTHING;
  RETURN QUERY SELECT link FROM "switchbackmv_leave_requests".fences WHERE NOT alone EXCEPT TABLE "switchbackfn_leave_requests".ready_to_contract ORDER BY 1;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_record(_names text[], _types text[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  WITH now(kind, form) AS (VALUES ('field names', _names), ('field types', ARRAY(
    SELECT CASE WHEN id = 'varchar'::regtype THEN 'text'::regtype::oid WHEN id < 16384 THEN id END::text
    FROM unnest(_types) type, LATERAL (SELECT to_regtype(type)::oid) t(id)))),
  noted AS (INSERT INTO "switchback_leave_requests".forms SELECT kind, 0, form FROM now ON CONFLICT (kind, id) DO UPDATE SET form = excluded.form)
  INSERT INTO "switchback_leave_requests".forms SELECT 'owed', 0, '{}' FROM now JOIN "switchback_leave_requests".forms was USING (kind) WHERE was.form <> now.form LIMIT 1 ON CONFLICT DO NOTHING;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_saved(_keys switchbackfn_leave_requests.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  INSERT INTO "switchbackfn_leave_requests".loads_saved SELECT DISTINCT k.*, ("switchbackfn_leave_requests".held_loads())[1] FROM unnest(_keys) k
  ON CONFLICT (k1, k2) DO UPDATE SET mark = excluded.mark;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_sequences(_link integer, _peer bigint[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF false THEN
    PERFORM "switchbackfn_leave_requests".learn_converted(_peer);
  END IF;
  UPDATE "switchbackmv_leave_requests".links SET peer_sequences = "switchbackfn_leave_requests".merged(peer_sequences, _peer)
  WHERE link = _link AND true AND "switchbackfn_leave_requests".merged(peer_sequences, _peer) IS DISTINCT FROM peer_sequences;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_sequences_ahead(_link integer, _peer bigint[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF true AND array_ndims(_peer) = 1 THEN
    -- The new store still has 0.6's functions, which let a setval take it below its block.
    PERFORM "switchbackfn_leave_requests".step_past(name::regclass, value) FROM "switchbackfn_leave_requests".values_in(_peer) JOIN "switchbackfn_leave_requests".blocks() USING (name) WHERE value < start;
  END IF;
  IF (SELECT "switchbackfn_leave_requests".merged(peer_sequences, _peer) IS DISTINCT FROM peer_sequences FROM "switchbackmv_leave_requests".links WHERE link = _link) THEN
    PERFORM "switchbackfn_leave_requests".learn_converted(_peer) WHERE false;
    PERFORM "switchbackfn_leave_requests".note_sequences(_link, "switchbackfn_leave_requests".report_of(array_agg(
      CASE WHEN name <> ALL (handed) THEN value + least(1000, greatest(most - greatest(value, 0), 0) / 256)
           ELSE "switchbackfn_leave_requests".ahead_of(name, value, 32) END ORDER BY n), max(round)))
    FROM "switchbackfn_leave_requests".values_in(_peer) JOIN "switchbackfn_leave_requests".blocks() USING (name, n), "switchbackfn_leave_requests".handed();
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_step(_keys switchbackfn_leave_requests.key[], _rekeyed boolean, _ends boolean, _statement text) RETURNS void
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _so_far "switchbackfn_leave_requests".progress := nullif(current_setting('switchback.progress_1038803020', true), '')::"switchbackfn_leave_requests".progress;
  _own bigint := pg_current_xact_id()::text;
  _is_batch boolean := current_setting('switchback.writer_1038803020', true) IS NOT DISTINCT FROM 'routed';
  -- A batch is bounded by its reply.
  _most bigint := CASE WHEN _is_batch THEN 16777216 ELSE 8388608 END;
  _is_empty boolean := _so_far.step IS NULL;
  _has_ended boolean := (_so_far.ended AND _statement = _so_far.statement) IS TRUE;
  _read record;
  _written text;
  _bytes bigint;
BEGIN
  -- It is the first, or RESET ALL has come between.
  IF _so_far.step IS NULL THEN
    -- Serializable writers that look would fail each other. One whose only row here is its key's has no step to find.
    _so_far := CASE WHEN pg_stat_get_xact_tuples_inserted(('"switchbackfn_leave_requests"' || '.steps')::regclass) = 1 THEN ROW(1, false, NULL, 0)::"switchbackfn_leave_requests".progress
                    ELSE "switchbackfn_leave_requests".progress_found() END;
    IF NOT (true OR _is_batch) THEN
      INSERT INTO "switchbackfn_leave_requests".steps SELECT _own, -2, k.*, false FROM unnest(_keys[:1]) k ON CONFLICT DO NOTHING;
    END IF;
  END IF;
  IF _so_far.ended AND NOT _has_ended THEN
    _so_far.step := _so_far.step + 1;
    -- Otherwise end_step may have put a record off until this one.
    _is_empty := true;
    IF _so_far.bytes > _most THEN
      INSERT INTO "switchbackfn_leave_requests".steps SELECT _own, -1, k.*, false FROM unnest(_keys[:1]) k ON CONFLICT DO NOTHING;
    END IF;
  END IF;
  -- The usual statement writes one record, which then needs one insert.
  IF _is_empty AND _ends AND cardinality(_keys) = 1 AND _so_far.bytes <= _most THEN
    _read := "switchbackfn_leave_requests".read_out(_keys);
    _written := _read._records[1];
    _bytes := CASE WHEN _read._unfit = '{}' THEN _so_far.bytes + 100 + coalesce(octet_length(_written), 0) END;
  END IF;
  IF _bytes <= _most THEN
    -- end_step has put the record off if a deferrable key was doubled.
    INSERT INTO "switchbackfn_leave_requests".steps AS s SELECT _own, _so_far.step, (_keys[1]).*, _rekeyed, true, _written
    ON CONFLICT (xid, step, k1, k2) DO UPDATE SET rekeyed = s.rekeyed OR excluded.rekeyed, ended = true, record = excluded.record;
    _so_far.bytes := _bytes + 2000;
  ELSIF _so_far.bytes <= _most OR _rekeyed THEN
    IF _rekeyed THEN
      UPDATE "switchbackfn_leave_requests".steps SET rekeyed = true WHERE ctid = ANY (ARRAY(
        SELECT (SELECT ctid FROM "switchbackfn_leave_requests".steps t WHERE xid = _own AND step = _so_far.step AND t."k1" = k.k1 AND t."k2" = k.k2) FROM unnest(_keys) k));
    END IF;
    INSERT INTO "switchbackfn_leave_requests".steps SELECT _own, _so_far.step, k.*, _rekeyed FROM unnest(_keys) k ON CONFLICT DO NOTHING;
    IF _so_far.bytes <= _most AND _has_ended THEN
      _so_far.bytes := "switchbackfn_leave_requests".end_step(_so_far.step, _keys, _so_far.bytes, _most);
    ELSIF _so_far.bytes <= _most AND _ends THEN
      _keys := ARRAY(SELECT ROW(k1, k2)::"switchbackfn_leave_requests".key FROM "switchbackfn_leave_requests".steps WHERE xid = _own AND step = _so_far.step);
      _so_far.bytes := "switchbackfn_leave_requests".end_step(_so_far.step, _keys, _so_far.bytes, _most) + 2000;
    END IF;
  END IF;
  _written := set_config('switchback.progress_1038803020', ROW(_so_far.step, _ends OR _has_ended, _statement, _so_far.bytes)::text, true);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_unconfirmed(_parts text[], _since xid) RETURNS void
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
  PERFORM set_config('synchronous_commit', 'local', true), cardinality("switchbackfn_leave_requests".keys_of(_parts));
  INSERT INTO "switchback_leave_requests".unconfirmed (parts, since) SELECT _parts, _since WHERE current_setting('synchronous_standby_names') <> '';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_unplaced(_link integer, _own bigint, _keys text, OUT _row switchbackfn_leave_requests.unplaced) RETURNS switchbackfn_leave_requests.unplaced
    LANGUAGE plpgsql
    AS $$
BEGIN
  INSERT INTO "switchbackmv_leave_requests".journal VALUES (_link, -_own, _keys) RETURNING xmin, ctid INTO _row;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_unreported(_link integer) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".note_sequences(_link, ARRAY[
    array_agg(CASE WHEN name <> ALL (handed) THEN "switchbackfn_leave_requests".past_unreported(value, most)
                   WHEN NOT draws THEN "switchbackfn_leave_requests".ahead_of(name, value, 1000) END ORDER BY n), array_agg(-v.round ORDER BY n)])
  FROM "switchbackmv_leave_requests".links, "switchbackfn_leave_requests".values_in(peer_sequences) v JOIN "switchbackfn_leave_requests".blocks() USING (name, n), "switchbackfn_leave_requests".handed(), "switchbackfn_leave_requests".draws()
  WHERE link = _link;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_unsent() RETURNS void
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
    SET lc_monetary TO 'C'
    AS $$
#variable_conflict use_column
BEGIN
  INSERT INTO "switchback_leave_requests".unfenced (parts, epoch, counter, existed)
  SELECT "switchbackfn_leave_requests".parts_of(ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key), k.epoch, k.counter, true FROM "switchback_leave_requests".versions k
  WHERE (k."k1", k."k2") IN (SELECT k1, k2 FROM "switchbackmv_leave_requests".outbox)
  ON CONFLICT (parts) DO NOTHING;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.note_verified(_link integer, _range integer, _round bigint, _readmit bigint, _from text[], _ends text[], _size integer, _parts text[], _kinds text[]) RETURNS boolean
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _after "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_from);
  _upto "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_ends);
  _id integer := _range;
  _passed integer := _size;
BEGIN
  PERFORM set_config('synchronous_commit', 'off', true), "switchback_leave_requests".share_structure(), "switchbackfn_leave_requests".require_valid(_link);
  PERFORM FROM "switchbackmv_leave_requests".ranges WHERE link = _link AND id = _range FOR UPDATE;
  -- Only if the range is still where the chunk found it.
  UPDATE "switchbackmv_leave_requests".ranges
  SET verified_to = _ends, verified = _ends IS NOT DISTINCT FROM upto,
      verified_records = verified_records + _passed 
  WHERE link = _link AND id = _id AND NOT verified AND coalesce(verified_to, after) IS NOT DISTINCT FROM _from
    AND EXISTS (SELECT FROM "switchbackmv_leave_requests".links WHERE link = _link AND round = _round AND readmit = _readmit);
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  DELETE FROM "switchbackmv_leave_requests".differences WHERE ctid = ANY (ARRAY(-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t.ctid FROM "switchbackmv_leave_requests".differences t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") AND (t."k1", t."k2") <= (_upto."k1", _upto."k2")  AND link = _link)
UNION ALL (SELECT t.ctid FROM "switchbackmv_leave_requests".differences t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."k1", t."k2") > (_after."k1", _after."k2")  AND link = _link)
UNION ALL (SELECT t.ctid FROM "switchbackmv_leave_requests".differences t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") <= (_upto."k1", _upto."k2")  AND link = _link)
UNION ALL (SELECT t.ctid FROM "switchbackmv_leave_requests".differences t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL  AND link = _link)));
  INSERT INTO "switchbackmv_leave_requests".differences
  SELECT _link, (key).*, "switchbackfn_leave_requests".label_of(key), kind FROM (SELECT unnest("switchbackfn_leave_requests".keys_of(_parts)) AS key, unnest(_kinds) AS kind) d;
  RETURN true;
END $$;

CREATE SEQUENCE switchbackfn_leave_requests.wanted_at
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;

CREATE FUNCTION switchbackfn_leave_requests.note_wanted() RETURNS bigint
    LANGUAGE sql
    RETURN setval('switchbackfn_leave_requests.wanted_at'::regclass, switchbackfn_leave_requests.micros(clock_timestamp()));

CREATE FUNCTION switchbackfn_leave_requests.record_direct_writer() RETURNS boolean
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
  _who text := "switchbackfn_leave_requests".writer_name();
  _day date := now();
  _known boolean := false;
BEGIN
  -- Serializable writers that read the list would fail each other.
  IF current_setting('transaction_isolation') <> 'serializable' THEN
    _known := EXISTS (SELECT FROM "switchback_leave_requests".direct_writers WHERE (who, day) = (_who, _day));
  END IF;
  IF NOT _known THEN
    IF NOT pg_try_advisory_xact_lock(1398227489, hashtext('leave_requests' || _who)) THEN
      RETURN false;
    END IF;
    BEGIN
      INSERT INTO "switchback_leave_requests".direct_writers VALUES (_who, _day) ON CONFLICT DO NOTHING;
    EXCEPTION WHEN serialization_failure THEN
      -- It is there, though this snapshot does not show it.
      NULL;
    END;
  END IF;
  RETURN set_config('switchback.recorded_1038803020', "switchbackfn_leave_requests".writer_today(), false) IS NOT NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.tell_port_of_index() RETURNS boolean
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  -- In a move no write waits for an index.
  IF to_regnamespace('"switchbackmv_leave_requests"') IS NULL THEN
    PERFORM "switchbackfn_leave_requests".tell_port(jsonb_set("switchbackix_leave_requests".ticket()::jsonb, '{parts,0,of_index}', 'true')::json);
  END IF;
  RETURN set_config('switchback.told_of_index_1038803020', 'on', true) IS NOT NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.writer_today() RETURNS text
    LANGUAGE sql STABLE
    RETURN concat(SESSION_USER, current_setting('application_name'::text), floor((date_part('epoch'::text, now()) / (86400)::double precision)));

CREATE FUNCTION switchbackfn_leave_requests.note_writer() RETURNS boolean
    LANGUAGE sql
    RETURN CASE WHEN switchbackfn_leave_requests.claims_port() THEN ((current_setting('switchback.told_of_index_1038803020'::text, true) = 'on'::text) OR (to_regnamespace('"switchbackix_leave_requests"'::text) IS NULL) OR switchbackfn_leave_requests.tell_port_of_index()) ELSE ((current_setting('switchback.recorded_1038803020'::text, true) = switchbackfn_leave_requests.writer_today()) OR switchbackfn_leave_requests.is_agent() OR switchbackfn_leave_requests.record_direct_writer()) END;

CREATE FUNCTION switchbackfn_leave_requests.note_written_alone() RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  PERFORM setval('"switchbackmv_leave_requests"' || '.written_alone', max(epoch)) FROM "switchbackmv_leave_requests".fences
  HAVING max(epoch) > pg_sequence_last_value(('"switchbackmv_leave_requests"' || '.written_alone')::regclass);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.noted_round() RETURNS bigint
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN (SELECT coalesce(max(v.round), 0) FROM "switchbackmv_leave_requests".links, "switchbackfn_leave_requests".values_in(peer_sequences) v, "switchbackfn_leave_requests".handed() WHERE name = ANY (handed));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.notice_overhaul() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM FROM "switchback_leave_requests".state WHERE generation = 1 FOR NO KEY UPDATE SKIP LOCKED;
  IF FOUND THEN
    PERFORM "switchbackfn_leave_requests".note_columns();
    -- The token's stem stays, which tells a search index that no write can have been lost.
    UPDATE "switchback_leave_requests".boot SET token = split_part(token, '.', 1) || '.' || gen_random_uuid(), admitted = false
    WHERE admitted AND EXISTS (SELECT FROM "switchback_leave_requests".overhauls);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.notice_restore() RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _left text;
BEGIN
  PERFORM FROM "switchback_leave_requests".state FOR NO KEY UPDATE;
  DELETE FROM "switchback_leave_requests".boot WHERE NOT "switchback_leave_requests".is_at_home(token) RETURNING token INTO _left;
  IF NOT "switchback_leave_requests".is_at_home('none') THEN
    PERFORM "switchbackfn_leave_requests".make_home(coalesce(_left, ''));
  END IF;
  PERFORM "switchbackfn_leave_requests".watch_for_loads();
  PERFORM "switchbackfn_leave_requests".turn_gate(true);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.noticed_deletes() RETURNS numeric
    LANGUAGE sql
    AS $$
  SELECT sum(("switchbackfn_leave_requests".counts_of(relation)).deleted) FROM unnest((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[]::oid[]) relation
  WHERE relation IN (SELECT "switchbackfn_leave_requests".triggered_tables()) OR (SELECT shape <> "switchbackfn_leave_requests".shape() FROM "switchback_leave_requests".state)
$$;

CREATE FUNCTION switchbackfn_leave_requests.nulls_for_objects(_fields jsonb) RETURNS jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN (SELECT coalesce(jsonb_object_agg(key, NULL::text), '{}') FROM jsonb_each(_fields) WHERE jsonb_typeof(value) = 'object');
END $$;

CREATE FUNCTION switchbackfn_leave_requests.offer_ceilings(_link integer) RETURNS text
    LANGUAGE plpgsql
    SET lock_timeout TO '500ms'
    AS $$
DECLARE
  _ignored text := "switchback_leave_requests".share_structure();
  _held "switchbackmv_leave_requests".drawing := (SELECT d FROM "switchbackmv_leave_requests".drawing d);
  _places bigint[];
BEGIN
  -- A disk that has yet to be compared must not get ahead of the other store's rounds.
  IF NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".valid_fences WHERE link = _link AND NOT alone AND (authority OR false))
     OR EXISTS (SELECT FROM "switchbackmv_leave_requests".links WHERE doubt OR link = _link AND reconciling) THEN
    RETURN NULL;
  END IF;
  PERFORM "switchbackfn_leave_requests".return_to_blocks("switchbackfn_leave_requests".strayed(ARRAY['public.leave_requests_id_seq']::text[])) WHERE true AND NOT false;
  _places := "switchbackfn_leave_requests".places(true);
  IF _held.round IS DISTINCT FROM "switchbackfn_leave_requests".round() OR _held.high IS NULL
     OR EXISTS (SELECT FROM unnest(_places, _held.low, _held.high) s(place, low, high) WHERE place IS NOT NULL AND (place BETWEEN low AND high) IS NOT TRUE)
     OR _held.granted_at NOT BETWEEN clock_timestamp() - interval '900 ms' AND clock_timestamp() AND "switchbackfn_leave_requests".ceilings_for(_places) <> _held.high THEN
    _held.round := "switchbackfn_leave_requests".next_round();
    _held.low := "switchbackfn_leave_requests".places(true);
    _held.high := "switchbackfn_leave_requests".ceilings_for(_held.low);
  END IF;
  RETURN ROW("switchbackfn_leave_requests".report_of(_held.high, _held.round), _held.low, _held.high)::"switchbackfn_leave_requests".offer;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.old_is_ahead() RETURNS boolean
    LANGUAGE sql STABLE
    AS $$SELECT false$$;

CREATE FUNCTION switchbackfn_leave_requests.oldest_poster(_link integer) RETURNS xid8
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _setting text := concat('switchback.oldest_poster_1038803020', '_', _link);
  _run text := (SELECT concat(' ', stamp, ' ', boot) FROM "switchbackmv_leave_requests".fences WHERE slice = _link * 16);
  _kept text := current_setting(_setting, true);
  _oldest xid8 := CASE WHEN _kept = split_part(_kept, ' ', 1) || _run THEN split_part(_kept, ' ', 1) ELSE '0' END;
BEGIN
  _oldest := least(pg_snapshot_xmin(pg_current_snapshot()), (
    SELECT poster FROM "switchbackmv_leave_requests".outbox WHERE link + 0 = _link AND poster >= _oldest ORDER BY poster LIMIT 1));
  _kept := set_config(_setting, _oldest || _run, false);
  RETURN _oldest;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.one_key_of(_parts text[]) RETURNS switchbackfn_leave_requests.key
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN ROW(_parts[1]::bigint, _parts[2]::bigint)::"switchbackfn_leave_requests".key;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.open(_wait_ms integer, _link integer, _epochs bigint[], _occasion text) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".open_links(_wait_ms, "switchbackfn_leave_requests".by_slice(_link, _epochs), _occasion);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.open_backlog(_link integer, OUT stamp bigint, OUT snapshot pg_snapshot) RETURNS record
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
    SET lc_monetary TO 'C'
    AS $$
DECLARE
  _backlog refcursor := 'switchback_backlog';
BEGIN
  PERFORM "switchback_leave_requests".share_structure(), "switchbackfn_leave_requests".require_valid(_link);
  -- Each row counts as one record of the link's. So each parcelful of riders goes with one of those, which is sent again.
  OPEN _backlog SCROLL FOR
    WITH own AS (SELECT ROW(k.*)::"switchbackfn_leave_requests".key AS key
                 FROM (SELECT DISTINCT k1, k2 FROM "switchbackmv_leave_requests".outbox WHERE link = _link ORDER BY k1, k2) k)
    SELECT key, NULL::"switchbackfn_leave_requests".key[] AS riders FROM own
    UNION ALL
    SELECT (SELECT key FROM own LIMIT 1), "switchbackfn_leave_requests".backlog_of_others(_link) WHERE "switchbackfn_leave_requests".spans_links(_link, '0') OR "switchbackfn_leave_requests".may_rest_on_others(_link);
  SELECT "switchbackfn_leave_requests".stamp_of(_link), pg_current_snapshot() INTO stamp, snapshot;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.open_links(_wait_ms integer, _epochs bigint[], _occasion text) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _links integer[] := "switchbackfn_leave_requests".links_in(_epochs);
  -- Asked before the lock, so that writers do not wait for it.
  _fit integer[] := CASE WHEN false OR _occasion <> 'HANDOFF' THEN _links ELSE "switchbackfn_leave_requests".verified_among(_links) END;
  _opened integer[];
BEGIN
  PERFORM "switchbackfn_leave_requests".lock_slices(_wait_ms, _epochs);
  IF true AND EXISTS (SELECT FROM "switchbackmv_leave_requests".links WHERE doubt) THEN
    RAISE SQLSTATE 'SB425' USING MESSAGE = 'its sequences wait until every shard that it is linked with has been reconciled';
  END IF;
  _fit := ARRAY(SELECT link FROM unnest(_fit) link WHERE false OR "switchbackfn_leave_requests".holds_every_record(link));
  -- Its keys and unique rules span the links. They would refuse what another is still sending, or pass a write that clashes with it.
  IF _occasion <> 'HANDOFF' THEN
    PERFORM "switchbackfn_leave_requests".refuse_for_other_links() FROM "switchbackmv_leave_requests".links WHERE doubt AND link <> ANY (_fit);
  END IF;
  IF _occasion = 'CONTRACT' AND NOT _fit @> _links THEN
    RAISE SQLSTATE 'SB409' USING MESSAGE = 'the new store no longer holds every record, so nothing was dropped';
  END IF;
  WITH changed AS (
    UPDATE "switchbackfn_leave_requests".valid_fences
    SET epoch = _epochs[slice + 1], authority = link = ANY (_fit),
        stamp = CASE WHEN link = ANY (_fit) THEN _epochs[slice + 1] ELSE stamp END,
        declined = CASE WHEN link = ANY (_fit) THEN declined ELSE _epochs[slice + 1] END
    WHERE (epoch, authority) < (_epochs[slice + 1], true) AND declined < _epochs[slice + 1] AND NOT alone
      AND link IN (SELECT link FROM "switchbackmv_leave_requests".links WHERE NOT reconciling)
    RETURNING link, authority)
  SELECT array_agg(DISTINCT link) INTO _opened FROM changed WHERE authority;
  IF _opened IS NULL THEN
    RETURN;
  END IF;
  PERFORM "switchbackfn_leave_requests".give_keys() WHERE NOT false;
  PERFORM "switchbackfn_leave_requests".begin_drawing(link) FROM unnest(_opened) link;
  -- The old store may be behind by then, so it must never be the mirror again.
  IF _occasion = 'CONTRACT' THEN
    PERFORM "switchbackfn_leave_requests".serve_alone(link, _epochs[link * 16 + 1]) FROM unnest(_opened) link;
    -- The other links' sessions seal until the last one is alone.
    PERFORM "switchbackfn_leave_requests".turn_gate();
  ELSIF false THEN
    UPDATE "switchbackmv_leave_requests".refreshes SET unsure = false WHERE unsure;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.order_keys() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  EXECUTE (SELECT coalesce(string_agg(format('ALTER TRIGGER %I ON %s RENAME TO %I;', tgname, parent, wanted), ''), '') FROM "switchbackfn_leave_requests".misplaced_triggers);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.other_moves() RETURNS SETOF text
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN QUERY
    SELECT format('%I', n.nspname) FROM pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace, pg_namespace own
    WHERE p.proname = 'other_moves' AND starts_with(n.nspname, 'switchbackfn_')
      AND own.oid = '"switchbackfn_leave_requests"'::regnamespace AND n.oid <> own.oid AND n.nspowner = own.nspowner;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.outwait_readmit(_slices integer[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _waited boolean := false;
BEGIN
  WHILE extract(epoch FROM clock_timestamp()) < (SELECT last_value FROM "switchbackfn_leave_requests".reopens_by) AND EXISTS (
    SELECT FROM "switchbackfn_leave_requests".valid_fences f JOIN "switchbackmv_leave_requests".links l USING (link) WHERE slice = ANY (_slices) AND NOT authority AND epoch = readmit)
  LOOP
    -- A writer that the open store would refuse has nothing to wait for.
    PERFORM "switchbackfn_leave_requests".admit_writer(ARRAY(SELECT f FROM "switchbackmv_leave_requests".fences f WHERE slice = ANY (_slices))) WHERE NOT _waited AND NOT "switchbackfn_leave_requests".is_port();
    -- An earlier snapshot would never show the store open.
    IF current_setting('transaction_isolation') NOT LIKE 'read%committed' OR "switchbackfn_leave_requests".holds_up_an_agent() THEN
      RAISE serialization_failure USING MESSAGE = 'switchback: a readmit is under way', HINT = 'Retry the transaction.';
    END IF;
    PERFORM pg_sleep(0.01);
    _waited := true;
  END LOOP;
  RETURN _waited;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.overwrite(_items switchbackfn_leave_requests.item[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _keys "switchbackfn_leave_requests".key[] := ARRAY(SELECT key FROM unnest(_items));
  _records "switchbackfn_leave_requests".record[] := ARRAY(SELECT record FROM unnest(_items));
  _constraint text;
BEGIN
  PERFORM set_config('switchback.landing_1038803020', 'on', true);
  BEGIN
    PERFORM "switchbackfn_leave_requests".put(_keys, _records, false);
  EXCEPTION WHEN integrity_constraint_violation THEN
    GET STACKED DIAGNOSTICS _constraint = CONSTRAINT_NAME;
    IF NOT ("switchbackfn_leave_requests".is_clash(SQLSTATE, _constraint) AND "switchbackfn_leave_requests".may_replace()) THEN
      RAISE;
    END IF;
    PERFORM "switchbackfn_leave_requests".put(_keys, _records, true);
  END;
  PERFORM "switchbackfn_leave_requests".bump(_keys, 1);
  PERFORM "switchbackfn_leave_requests".post(_keys, true);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.owes() RETURNS boolean
    LANGUAGE sql STABLE
    AS $$SELECT false$$;

CREATE FUNCTION switchbackfn_leave_requests.owes_ceilings(_link integer, _has_parcel boolean) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN (SELECT CASE WHEN round IS DISTINCT FROM "switchbackfn_leave_requests".round() THEN true WHEN _has_parcel THEN false
                      ELSE EXISTS (SELECT FROM unnest("switchbackfn_leave_requests".places(false), d.low, d.high) s(place, low, high)
                                   WHERE place IS NOT NULL AND (place BETWEEN low AND high) IS NOT TRUE) END
          FROM "switchbackmv_leave_requests".drawing d)
     AND EXISTS (SELECT FROM "switchbackmv_leave_requests".fences JOIN "switchbackmv_leave_requests".links USING (link) WHERE link = _link AND authority AND NOT alone AND NOT reconciling);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.own_slot() RETURNS regclass
    LANGUAGE plpgsql
    AS $_$
BEGIN
  RETURN (
    SELECT c.oid FROM pg_class c JOIN pg_locks l ON (l.classid, l.objid, l.objsubid) = (1398227473, c.oid, 2)
    WHERE c.oid = nullif(current_setting('switchback.sealed_in_1038803020', true), '')::oid AND c.relnamespace = '"switchbackmv_leave_requests"'::regnamespace
      AND c.relname ~ '^slot_[1-9]\d*$' AND l.pid = pg_backend_pid() AND l.mode = 'ExclusiveLock'
      AND NOT "switchbackfn_leave_requests".is_lost("switchbackfn_leave_requests".xid_in(pg_sequence_last_value(c.oid))));
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.own_style(_name text) RETURNS text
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

CREATE FUNCTION switchbackfn_leave_requests.pack(_link integer, _keys switchbackfn_leave_requests.key[], _units bigint[]) RETURNS switchbackfn_leave_requests.parcel
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
DECLARE
  _parcel "switchbackfn_leave_requests".parcel;
  _records "switchbackfn_leave_requests".record[];
  _unfit "switchbackfn_leave_requests".key[];
BEGIN
  SELECT * INTO _records, _unfit FROM "switchbackfn_leave_requests".read_out(_keys);
  _parcel := "switchbackfn_leave_requests".labelled_parcel(_link, _keys);
  _parcel.records := _records;
  IF NOT false AND EXISTS (SELECT FROM "switchbackmv_leave_requests".misfits) THEN
    -- As they came, since this store may read them otherwise.
    _parcel.records := ARRAY(SELECT CASE WHEN m.kept THEN m.record ELSE r.record::text END
                      FROM (SELECT unnest(_keys) AS key, unnest(_records) AS record) r CROSS JOIN LATERAL (SELECT (r.key).*) k
                      LEFT JOIN LATERAL (SELECT true AS kept, t.record FROM "switchbackmv_leave_requests".misfits t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) m ON true);
  END IF;
  _parcel.unfit := "switchbackfn_leave_requests".with_added(_link, _keys, _unfit::text);
  _parcel.units := _units;
  RETURN _parcel;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.pack_ahead() RETURNS void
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '1ms'
    AS $$
#variable_conflict use_column
DECLARE
  _own bigint := pg_current_xact_id()::text::bigint;
  _keys "switchbackfn_leave_requests".key[];
  _read record;
  _added "switchbackfn_leave_requests".addition[];
BEGIN
  IF current_setting('transaction_isolation') = 'serializable' THEN
    RETURN;
  END IF;
  _keys := ARRAY(SELECT ROW(k1, k2)::"switchbackfn_leave_requests".key FROM "switchbackmv_leave_requests".outbox WHERE xid = _own AND xid <> 0 LIMIT 2000);
  IF cardinality(_keys) IN (0, 2000) THEN
    RETURN;
  END IF;
  _keys := ARRAY(SELECT DISTINCT unnest(_keys));
  IF "switchbackfn_leave_requests".fitting(_keys, 2097152) IS NOT NULL THEN
    RETURN;
  END IF;
  _read := "switchbackfn_leave_requests".read_out(_keys);
  IF "switchbackfn_leave_requests".has_additions(_keys) THEN
    _added := ARRAY(SELECT ROW(key, jsonb_agg(rows))::"switchbackfn_leave_requests".addition FROM "switchbackfn_leave_requests".added_rows(_keys) GROUP BY key);
  END IF;
  UPDATE "switchbackmv_leave_requests".outbox o SET packed = latest.packed
  FROM (SELECT e.ctid, ARRAY["switchbackfn_leave_requests".amendment()::text, r.record::text, (r.key = ANY (_read._unfit))::text, a.rows::text] AS packed
        FROM (SELECT unnest(_keys) AS key, unnest(_read._records) AS record) r LEFT JOIN unnest(_added) a USING (key),
          LATERAL (SELECT (r.key).*) k, LATERAL (-- That of the version which the record k has now.
SELECT t.ctid, t.xid, t.packed FROM "switchbackmv_leave_requests".outbox t
WHERE t.link = (0 * 1 + 0 / 1)::integer AND t."k1" = k.k1 AND t."k2" = k.k2
  AND (t.epoch, t.counter) = (SELECT t.epoch, t.counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2)
ORDER BY t.packed IS NULL LIMIT 1) e
        WHERE e.xid = _own OFFSET 0) latest
  WHERE o.ctid = latest.ctid;
EXCEPTION WHEN OTHERS THEN
  NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.pack_at_once(_link integer, _keys switchbackfn_leave_requests.key[]) RETURNS switchbackfn_leave_requests.parcel
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
DECLARE
  _parcel "switchbackfn_leave_requests".parcel;
BEGIN
  IF (SELECT count(*) = cardinality(_keys) AND coalesce(sum(octet_length(e.packed::text)), 0) <= 2097152
      FROM unnest(_keys) k, LATERAL (-- That of the version which the record k has now.
SELECT t.ctid, t.xid, t.packed FROM "switchbackmv_leave_requests".outbox t
WHERE t.link = (0 * 1 + 0 / 1)::integer AND t."k1" = k.k1 AND t."k2" = k.k2
  AND (t.epoch, t.counter) = (SELECT t.epoch, t.counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2)
ORDER BY t.packed IS NULL LIMIT 1) e WHERE e.packed[1] = "switchbackfn_leave_requests".amendment()::text) IS NOT TRUE THEN
    RETURN NULL;
  END IF;
  _parcel := "switchbackfn_leave_requests".pack_unless_locked(_link, _keys);
  IF _parcel.size IS NOT NULL OR EXISTS (SELECT FROM "switchbackmv_leave_requests".added) THEN
    RETURN _parcel;
  END IF;
  _parcel := "switchbackfn_leave_requests".labelled_parcel(_link, _keys);
  SELECT array_agg(packed[2] ORDER BY place), "switchbackfn_leave_requests".unfit_and_added(
           coalesce(array_agg(key) FILTER (WHERE packed[3]::boolean), '{}')::text,
           array_agg(ROW(key, packed[4]::jsonb)::"switchbackfn_leave_requests".addition) FILTER (WHERE packed[4] IS NOT NULL))
  INTO _parcel.records, _parcel.unfit
  FROM (SELECT ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key AS key, k.ordinality AS place, e.packed
        FROM unnest(_keys) WITH ORDINALITY k, LATERAL (-- That of the version which the record k has now.
SELECT t.ctid, t.xid, t.packed FROM "switchbackmv_leave_requests".outbox t
WHERE t.link = (0 * 1 + 0 / 1)::integer AND t."k1" = k.k1 AND t."k2" = k.k2
  AND (t.epoch, t.counter) = (SELECT t.epoch, t.counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2)
ORDER BY t.packed IS NULL LIMIT 1) e) entries;
  RETURN _parcel;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.pack_fit(_link integer, _keys switchbackfn_leave_requests.key[]) RETURNS switchbackfn_leave_requests.parcel
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _parcel "switchbackfn_leave_requests".parcel := "switchbackfn_leave_requests".pack(_link, _keys, NULL);
  _unfit "switchbackfn_leave_requests".key[] := "switchbackfn_leave_requests".unfit_keys(_parcel);
BEGIN
  RETURN CASE WHEN _unfit <> '{}' THEN "switchbackfn_leave_requests".pack(_link, ARRAY(SELECT unnest(_keys) EXCEPT SELECT unnest(_unfit)), NULL) ELSE _parcel END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.pack_keys(_link integer, _parts text[]) RETURNS switchbackfn_leave_requests.parcel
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".require_valid(_link);
  -- Each store may have named a record in a spelling of its own.
  RETURN "switchbackfn_leave_requests".pack(_link, ARRAY(SELECT DISTINCT unnest("switchbackfn_leave_requests".keys_of(_parts)) ORDER BY 1), NULL);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.pack_landed(_link integer, _run bigint, _xid bigint) RETURNS switchbackfn_leave_requests.parcel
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  _ignored text := "switchback_leave_requests".share_structure();
  _keys "switchbackfn_leave_requests".key[] := (SELECT keys FROM "switchbackmv_leave_requests".decisions JOIN "switchbackmv_leave_requests".journal USING (link, place)
                          WHERE link = _link AND run = _run AND xid = _xid);
BEGIN
  IF _keys IS NULL THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the old store no longer knows of that transaction';
  END IF;
  RETURN "switchbackfn_leave_requests".pack(_link, _keys, NULL);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.pack_last_writes(_link integer, _parts text[]) RETURNS switchbackfn_leave_requests.parcel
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _keys "switchbackfn_leave_requests".key[] := "switchbackfn_leave_requests".keys_of(_parts);
  _parcel "switchbackfn_leave_requests".parcel := "switchbackfn_leave_requests".pack(_link, _keys, NULL);
BEGIN
  SELECT array_agg(coalesce(v.epoch, h.epoch, 0) ORDER BY ordinality),
         array_agg(coalesce(v.counter, h.counter, 0) ORDER BY ordinality) INTO _parcel.epochs, _parcel.counters
  FROM unnest(_keys) WITH ORDINALITY k
  LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v ON true
  LEFT JOIN "switchbackmv_leave_requests".horizons h ON h.slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer;
  RETURN _parcel;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.pack_own(k switchbackfn_leave_requests.key, _record switchbackfn_leave_requests.record, _is_its_row boolean) RETURNS text[]
    LANGUAGE plpgsql
    SET lc_monetary TO 'C'
    AS $$
DECLARE
  _read record;
  _written text;
BEGIN
  IF pg_column_size(_record) > 32768 OR ("switchbackfn_leave_requests".has_added_columns() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) THEN
    PERFORM "switchbackfn_leave_requests".require_added_read_back(ARRAY[k]) WHERE ("switchbackfn_leave_requests".has_added_columns() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)")));
    RETURN NULL;
  END IF;
  IF _is_its_row IS NOT TRUE THEN
    _read := "switchbackfn_leave_requests".read_out(ARRAY[k]);
    IF _read._unfit <> '{}' THEN
      RETURN NULL;
    END IF;
    _record := _read._records[1];
  END IF;
  _written := _record;
  RETURN CASE WHEN coalesce(octet_length(_written), 0) <= 32768
    THEN ARRAY[k::text, _written, "switchbackfn_leave_requests".amendment()::text, CASE WHEN true THEN "switchbackfn_leave_requests".sequences()::text END] END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.pack_rivals(_link integer, _epoch bigint, _parts text[]) RETURNS switchbackfn_leave_requests.parcel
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_leave_requests".require_reconciling(_link, _epoch);
  RETURN "switchbackfn_leave_requests".pack(_link, ARRAY(
    SELECT DISTINCT ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key FROM unnest("switchbackfn_leave_requests".keys_of(_parts)) k
    WHERE "switchbackfn_leave_requests".has_copied(ROW(k."k1", k."k2")) OR EXISTS (SELECT FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) ORDER BY 1), NULL);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.pack_to_reconcile(_link integer, _epoch bigint, _parts text[]) RETURNS switchbackfn_leave_requests.parcel
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".require_reconciling(_link, _epoch);
  RETURN "switchbackfn_leave_requests".pack_keys(_link, _parts);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.pack_unless_locked(_link integer, _keys switchbackfn_leave_requests.key[]) RETURNS switchbackfn_leave_requests.parcel
    LANGUAGE plpgsql STABLE
    SET lock_timeout TO '20ms'
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".pack(_link, _keys, NULL);
EXCEPTION WHEN lock_not_available THEN
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.pack_with_riders(_link integer, _keys switchbackfn_leave_requests.key[], _of_all boolean) RETURNS switchbackfn_leave_requests.parcel
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _parcel "switchbackfn_leave_requests".parcel;
  _others "switchbackfn_leave_requests".parcel[] := '{}';
BEGIN
  IF 1 > 1 THEN
    _others := ARRAY(
      SELECT "switchbackfn_leave_requests".pack_fit(link, array_agg(key))
      FROM (SELECT (0 * 1 + 0 / 1)::integer AS link, ROW(k.*)::"switchbackfn_leave_requests".key AS key FROM unnest(_keys) k) placed WHERE link <> _link GROUP BY link);
  END IF;
  IF cardinality(_others) = 0 THEN
    RETURN "switchbackfn_leave_requests".pack(_link, _keys, NULL);
  END IF;
  _parcel := "switchbackfn_leave_requests".pack(_link, ARRAY(SELECT ROW(k.*)::"switchbackfn_leave_requests".key FROM unnest(_keys) k WHERE (0 * 1 + 0 / 1)::integer = _link), NULL);
  _parcel.settled := "switchbackfn_leave_requests".riding(_link, _others, _of_all);
  RETURN _parcel;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.parcel_of_chunk(_link integer, _after switchbackfn_leave_requests.key, _upto switchbackfn_leave_requests.key, OUT parcel switchbackfn_leave_requests.parcel) RETURNS switchbackfn_leave_requests.parcel
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
DECLARE
  _stamps bigint[] := ARRAY(SELECT stamp FROM "switchbackfn_leave_requests".valid_fences WHERE link = _link AND authority AND NOT alone ORDER BY bucket);
BEGIN
  IF cardinality(_stamps) = 16 THEN
    SELECT 0, _stamps || "switchbackfn_leave_requests".amendment()::bigint, coalesce(array_agg(key), '{}'), array_agg(epoch), array_agg(counter)
    INTO parcel FROM unnest("switchbackfn_leave_requests".versions_between(_link, _after, _upto)) WHERE epoch > 0;
    parcel.unfit := "switchbackfn_leave_requests".added_between(_link, _after, _upto);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.parcel_of_own(k switchbackfn_leave_requests.key, _epoch bigint, _counter bigint, _own text[]) RETURNS switchbackfn_leave_requests.parcel
    LANGUAGE plpgsql STRICT
    AS $$
DECLARE
  _stamps bigint[] := array_fill(NULL::bigint, ARRAY[16]) || _own[3]::bigint;
BEGIN
  _stamps[((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer % 16 + 1] := _epoch;
  RETURN ROW(1, _stamps, ARRAY[_own[1]], ARRAY[_epoch], ARRAY[_counter], ARRAY[_own[2]], '{}', NULL, _own[4], NULL)
    ::"switchbackfn_leave_requests".parcel;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.parcelful(_keys switchbackfn_leave_requests.key[]) RETURNS integer
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _fitting integer := "switchbackfn_leave_requests".fitting(_keys, 2097152);
BEGIN
  IF NOT false AND EXISTS (SELECT FROM "switchbackmv_leave_requests".misfits) THEN
    RETURN least(_fitting, (
      SELECT min(n) FROM (SELECT k.ordinality AS n, sum(octet_length(t.record)) OVER (ORDER BY k.ordinality) AS bytes
                          FROM unnest(_keys) WITH ORDINALITY k, LATERAL (SELECT record FROM "switchbackmv_leave_requests".misfits t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) t) running
      WHERE bytes > 2097152));
  END IF;
  RETURN _fitting;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.parcels_of(_riders text) RETURNS switchbackfn_leave_requests.parcel[]
    LANGUAGE sql STABLE
    AS $$
  SELECT convert_from(decode(_riders, 'base64'), getdatabaseencoding())::"switchbackfn_leave_requests".parcel[]
$$;

CREATE FUNCTION switchbackfn_leave_requests.park(_name text, _table text, _same_row text, _assignments text[], _rows anyarray, _columns bit varying[]) RETURNS void
    LANGUAGE plpgsql
    AS $_$
BEGIN
  PERFORM "switchbackfn_leave_requests".park_value(_table, 'unnest($1) r WHERE ' || _same_row, name, is_referred_to, _rows[nth:nth])
  FROM "switchbackfn_leave_requests".parkable_columns(_name), unnest(_assignments) WITH ORDINALITY a(assignment, n), generate_subscripts(_columns, 1) nth
  WHERE (parse_ident(assignment, false))[1] = name AND get_bit(_columns[nth], n::integer - 1) = 1;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.park_added(_rows jsonb[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _outer text;
  _ignored text;
BEGIN
    _outer := concat(current_setting('switchback.under_way_1038803020', true), '|', current_setting('switchback.storing', true));
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), NULL, concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), true) END,
       set_config('DateStyle', "switchbackfn_leave_requests".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_leave_requests".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_leave_requests".own_style('bytea_output'), true) END));
  PERFORM "switchbackfn_leave_requests".park_value(c.relation, (
    SELECT format('(SELECT %s) r WHERE %s', string_agg(format('%s AS %I', given, key), ', ') FILTER (WHERE part = 'values'),
                  string_agg(format('t.%I = %s', key, given), ' AND ') FILTER (WHERE part = 'identity'))
    FROM unnest('{identity, values}'::text[]) part CROSS JOIN jsonb_each_text(r -> part)
    JOIN pg_attribute ON attrelid = to_regclass(c.relation) AND attname = key, format('%L::%s', value, format_type(atttypid, atttypmod)) given),
    p.name, false, '{}'::text[])
  FROM "switchbackfn_leave_requests".added_columns c, "switchbackfn_leave_requests".parkable_columns(c.relation) p, unnest(_rows) r
  WHERE p.name = c.name AND NOT p.is_referred_to AND "switchbackfn_leave_requests".table_of(r) = to_regclass(c.relation) AND r -> 'values' -> c.name IS NOT NULL
    AND NOT EXISTS (SELECT jsonb_object_keys(r -> 'values') EXCEPT SELECT name FROM "switchbackfn_leave_requests".added_columns WHERE relation = c.relation);
    _ignored := concat(concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END), NULL,
                       set_config('switchback.storing', split_part(_outer, '|', -1), true));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.park_value(_table text, _wanted text, _column name, _is_referred_to boolean, _row anyarray) RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _spare text;
BEGIN
  FOREACH _spare IN ARRAY ARRAY['NULL', '(SELECT max(%1$I) + 1 FROM %2$s)', '(SELECT min(%1$I) - 1 FROM %2$s)', '(SELECT max(%1$I) + interval ''1 hour'' FROM %2$s)',
                                'overlay(t.%1$I PLACING left(md5(random()::text), 3) FROM 1)', 'gen_random_uuid()'] LOOP
    -- Its rows would not follow it back.
    CONTINUE WHEN _spare = 'NULL' AND _is_referred_to;
    BEGIN
      EXECUTE format('UPDATE %2$s t SET %1$I = ' || _spare || ' FROM %3$s AND t.%1$I::text IS DISTINCT FROM r.%1$I::text', _column, _table, _wanted)
      USING _row;
      EXIT;
    -- The value does not suit the column's type, or its rules.
    EXCEPTION WHEN data_exception OR integrity_constraint_violation OR syntax_error_or_access_rule_violation THEN
      NULL;
    END;
  END LOOP;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.parkable_columns(_name text) RETURNS TABLE(name name, is_referred_to boolean)
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _members oid[] := to_regclass(_name)::oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(to_regclass(_name)));
BEGIN
  RETURN QUERY
    SELECT attname, bool_or(k.oid IS NOT NULL) FROM pg_index JOIN pg_attribute ON attrelid = indrelid
    LEFT JOIN pg_constraint k ON contype = 'f' AND confrelid = attrelid AND attnum = ANY (confkey)
    WHERE indrelid = ANY (_members) AND (indisunique OR indisexclusion) AND NOT "switchbackfn_leave_requests".hear_of_updates(_members)
      AND (attnum = ANY (indkey) OR attnum IN (SELECT refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid))
    GROUP BY attname
    HAVING bool_or(coalesce(pg_partition_root(conrelid), conrelid) <> ALL ((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[]) OR "switchbackfn_leave_requests".hear_of_updates(ARRAY[conrelid])) IS NOT TRUE;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.part_of(_keys switchbackfn_leave_requests.key[], _epochs bigint[], _counters bigint[]) RETURNS jsonb
    LANGUAGE sql STABLE
    AS $$
  SELECT jsonb_build_object('dataset', 'leave_requests', 'keys', _keys::text, 'epochs', _epochs::text, 'counters', _counters::text)
$$;

CREATE FUNCTION switchbackfn_leave_requests.part_of_backlog(_link integer, _after bigint, _limit integer) RETURNS switchbackfn_leave_requests.parcel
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
    SET lc_monetary TO 'C'
    AS $$
DECLARE
  _backlog refcursor := 'switchback_backlog';
  _keys "switchbackfn_leave_requests".key[];
  _next record;
  _first record;
  _parcel "switchbackfn_leave_requests".parcel;
BEGIN
  IF false THEN
    FETCH ABSOLUTE _after + 1 FROM _backlog INTO _first;
    IF NOT FOUND THEN
      RETURN NULL;
    END IF;
    FETCH RELATIVE _limit - 1 FROM _backlog INTO _next;
    _parcel := CASE WHEN (_first.key).k1 = (_next.key).k1 THEN "switchbackfn_leave_requests".pack_images_between(_first.key, _next.key) END;
    IF _parcel.size > 0 THEN
      RETURN "switchbackfn_leave_requests".with_other_moves(_link, _parcel);
    END IF;
  END IF;
  MOVE ABSOLUTE _after FROM _backlog;
  FOR _n IN 1 .. _limit LOOP
    FETCH _backlog INTO _next;
    EXIT WHEN NOT FOUND OR _next.riders IS NOT NULL AND _n > 1;
    IF _next.riders IS NOT NULL THEN
      RETURN "switchbackfn_leave_requests".pack_with_riders(_link, _next.key || _next.riders, true);
    END IF;
    _keys[_n] := _next.key;
  END LOOP;
  RETURN CASE WHEN _keys IS NOT NULL
              THEN "switchbackfn_leave_requests".with_other_moves(_link, "switchbackfn_leave_requests".pack(_link, _keys[:coalesce("switchbackfn_leave_requests".parcelful(_keys), _limit)], NULL)) END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.parts_from_before(_since xid) RETURNS SETOF jsonb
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  RETURN QUERY
    SELECT "switchbackfn_leave_requests".part_of(array_agg(ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key), array_agg(k.epoch), array_agg(k.counter))
    FROM (SELECT *, row_number() OVER () / 1000 AS page FROM "switchbackmv_leave_requests".outbox WHERE age(poster::xid) > age(_since)) k GROUP BY page;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.parts_in_other_moves(_xids bigint[]) RETURNS TABLE(writer bigint, part jsonb)
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
  _other text;
BEGIN
  FOR _other IN SELECT "switchbackfn_leave_requests".other_moves() LOOP
    RETURN QUERY EXECUTE format('SELECT * FROM %s.unsettled_parts($1)', _other) USING _xids;
  END LOOP;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.parts_of(k switchbackfn_leave_requests.key) RETURNS text[]
    LANGUAGE sql STABLE
    AS $$
  SELECT CASE WHEN k.k1 IS NOT NULL THEN ARRAY[k.k1::text, k.k2::text] END
$$;

CREATE FUNCTION switchbackfn_leave_requests.passes_statement_triggers(_table regclass) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER
    AS $$
BEGIN
  IF (pg_catalog.current_setting('switchback.storing', true) OPERATOR(pg_catalog.=) pg_catalog.pg_trigger_depth()::pg_catalog.text) IS TRUE AND "switchbackfn_leave_requests".may_store(CURRENT_USER) THEN
    RETURN false;
  END IF;
  RETURN pg_catalog.current_query() IS NULL OR EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhrelid OPERATOR(pg_catalog.=) _table);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.past_unreported(_value bigint, _most bigint) RETURNS bigint
    LANGUAGE sql IMMUTABLE
    RETURN (_value + LEAST((10000000)::bigint, (GREATEST((_most - GREATEST(_value, (0)::bigint)), (0)::bigint) / 256)));

CREATE FUNCTION switchbackfn_leave_requests.pin_settings(_values text[]) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
  _shared boolean := pg_catalog.current_setting('switchback.own_session', true) IS DISTINCT FROM 'on';
BEGIN
  RETURN pg_catalog.concat(pg_catalog.set_config('search_path', _values[1], _shared), pg_catalog.set_config('timezone', _values[2], _shared), pg_catalog.set_config('datestyle', _values[3], _shared), pg_catalog.set_config('intervalstyle', _values[4], _shared), pg_catalog.set_config('extra_float_digits', _values[5], _shared), pg_catalog.set_config('bytea_output', _values[6], _shared), pg_catalog.set_config('work_mem', _values[7], _shared), pg_catalog.set_config('enable_seqscan', _values[8], _shared), pg_catalog.set_config('enable_bitmapscan', _values[9], _shared), pg_catalog.set_config('jit', _values[10], _shared), pg_catalog.set_config('max_parallel_workers_per_gather', _values[11], _shared), pg_catalog.set_config('plan_cache_mode', _values[12], _shared), pg_catalog.set_config('standard_conforming_strings', _values[13], _shared), pg_catalog.set_config('array_nulls', _values[14], _shared), pg_catalog.set_config('transform_null_equals', _values[15], _shared), pg_catalog.set_config('quote_all_identifiers', _values[16], _shared), pg_catalog.set_config('xmloption', _values[17], _shared), pg_catalog.set_config('lock_timeout', _values[18], _shared));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.pinned_settings() RETURNS text[]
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

CREATE FUNCTION switchbackfn_leave_requests.place_of(_sequence regclass) RETURNS bigint
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _place bigint := pg_sequence_last_value(_sequence);
BEGIN
  IF _place IS NULL THEN
    EXECUTE format('SELECT greatest(last_value - CASE WHEN is_called THEN 0 ELSE seqincrement::numeric END, -9223372036854775807)'
                   ' FROM %s, pg_catalog.pg_sequence WHERE seqrelid = $1', _sequence) INTO _place USING _sequence;
  END IF;
  RETURN _place;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.place_of_mark(_link integer, _readmit bigint, _in_old bigint, _in_new bigint, _amendment integer) RETURNS bigint
    LANGUAGE sql STABLE
    AS $$
  SELECT place FROM "switchbackmv_leave_requests".marks, LATERAL (SELECT CASE WHEN false THEN _in_old ELSE _in_new END) own(place)
  WHERE link = _link AND readmit = _readmit AND in_old >= _in_old AND in_new >= _in_new AND whole_after <= place
    AND _amendment = "switchbackfn_leave_requests".amendment()
$$;

CREATE FUNCTION switchbackfn_leave_requests.places(_exact boolean) RETURNS bigint[]
    LANGUAGE plpgsql
    SET lock_timeout TO '20ms'
    AS $$
DECLARE
  _idle text[] := CASE WHEN "switchbackfn_leave_requests".draws() THEN '{}' ELSE "switchbackfn_leave_requests".handed() END;
  _altered oid[] := '{}';
BEGIN
  LOOP
    BEGIN
      RETURN ARRAY(SELECT CASE WHEN name = ANY (_idle) OR name::regclass = ANY (_altered) THEN NULL
                               WHEN _exact THEN "switchbackfn_leave_requests".place_of(name::regclass) ELSE pg_sequence_last_value(name::regclass) END
                   FROM unnest(ARRAY['public.leave_requests_id_seq']::text[]) name);
    EXCEPTION WHEN lock_not_available THEN
      _altered := _altered || ARRAY(
        SELECT relation FROM pg_locks WHERE mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock') AND locktype = 'relation'
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database()));
    END;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.plain_digests(_links integer[], _from text[], _range_end text[], _size integer) RETURNS TABLE(ends text[], size integer, digest bigint)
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    SET enable_sort TO 'off'
    AS $$
DECLARE
  _ignored text := "switchback_leave_requests".share_structure();
  _after "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_from);
  _ends text[] := _range_end;
BEGIN

  RETURN QUERY
    WITH d AS MATERIALIZED (SELECT * FROM "switchbackfn_leave_requests".table_digests(_links, _after, "switchbackfn_leave_requests".key_of(_ends)))
    SELECT _ends, own.* FROM unnest(_links) l, LATERAL (
      SELECT coalesce(sum(d.records), 0)::integer,
             CASE WHEN count(d.total) = count(*) THEN hashtextextended(concat(sum(d.total)) COLLATE "C", 0) END
      FROM d WHERE d.link = l) own;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.plain_form() RETURNS text
    LANGUAGE sql STABLE
    RETURN CASE WHEN (getdatabaseencoding() = 'UTF8'::name) THEN '1852e12a-e10d-3915-9fb6-8d469eb2c0b1'::text ELSE NULL::text END;

CREATE FUNCTION switchbackfn_leave_requests.populate(_base anyelement, _fields jsonb) RETURNS anyelement
    LANGUAGE sql
    AS $$
  SELECT CASE WHEN "switchback_leave_requests".zone() IS NULL OR NOT "switchbackfn_leave_requests".hides_domain() THEN jsonb_populate_record(_base, _fields)
              ELSE "switchbackfn_leave_requests".populate_as_the_user(_base, _fields) END
$$;

CREATE FUNCTION switchbackfn_leave_requests.populate_as_the_user(_base anyelement, _fields jsonb) RETURNS anyelement
    LANGUAGE plpgsql
    AS $$
BEGIN
  _fields := "switchbackfn_leave_requests".with_offsets(_fields, pg_typeof(_base));
  PERFORM set_config('TimeZone', "switchback_leave_requests".zone(), true);
  RETURN "switchbackfn_leave_requests".back_in_utc(jsonb_populate_record(_base, _fields));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.post(_keys switchbackfn_leave_requests.key[], _together boolean) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF _keys = '{}' THEN
    RETURN;
  END IF;
  PERFORM "switchbackfn_leave_requests".forget_added(_keys);
  IF NOT false THEN
    PERFORM "switchbackfn_leave_requests".hold_written(_keys);
    IF current_setting('switchback.writer_1038803020', true) = 'routed' AND current_setting('switchback.written_link_1038803020', true) <> '' THEN
      PERFORM "switchbackfn_leave_requests".note_step(_keys, false, true, NULL);
    END IF;
    RETURN;
  END IF;
  PERFORM "switchbackfn_leave_requests".keep_to_link((SELECT (0 * 1 + 0 / 1)::integer FROM unnest(_keys[:1]) k));
  INSERT INTO "switchbackmv_leave_requests".outbox
  SELECT f.link, k.*, v.epoch, v.counter, CASE WHEN _together THEN pg_current_xact_id()::text::bigint ELSE 0 END
  FROM unnest(_keys) k, LATERAL (SELECT link FROM "switchbackmv_leave_requests".fences WHERE slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND NOT alone OFFSET 0) f,
       LATERAL (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.post_late() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET enable_seqscan TO 'off'
    AS $$
BEGIN
  INSERT INTO "switchbackmv_leave_requests".outbox VALUES (NEW.*);
  DELETE FROM "switchbackfn_leave_requests".late_posts WHERE ctid = NEW.ctid;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.post_rows_of(_table regclass, _moving text, _has_come boolean) RETURNS void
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
    SET lc_monetary TO 'C'
    AS $_$
DECLARE
  _source text := CASE WHEN has_table_privilege(_table, 'SELECT') AND NOT row_security_active(_table) THEN _table::text ELSE _moving END;
  _are_many boolean;
BEGIN
  IF _has_come THEN
    EXECUTE format('SELECT EXISTS (SELECT FROM %s WHERE tableoid = $1 OFFSET 500)', _source) INTO _are_many USING _table;
    PERFORM "switchbackfn_leave_requests".refuse_untriggered(format('%s comes with over 500 rows', _table),
      'Add the partition empty, and fill it once it has been carried, in about a minute. Or attach it directly on the old store.')
    WHERE _are_many;
  END IF;
  EXECUTE format(
    'SELECT count(*) FROM (
       SELECT %1$s.capture(array_agg(key)) FROM (
         SELECT key, row_number() OVER () AS n FROM (SELECT DISTINCT ROW(%2$s)::%1$s.key AS key FROM %3$s t WHERE t.tableoid = $1 AND (%2$s) IS NOT NULL) k) numbered
       GROUP BY n / 500) posted',
    '"switchbackfn_leave_requests"', (SELECT parts FROM "switchbackfn_leave_requests".record_keys WHERE relation = _moving), _source)
  USING _table;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.post_untriggered_rows() RETURNS void
    LANGUAGE plpgsql
    SET jit TO 'off'
    AS $$
DECLARE
  _table record;
BEGIN
  FOR _table IN
    WITH held AS MATERIALIZED (SELECT relation AS id FROM pg_lock_status() WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock')
    SELECT id::regclass, relation, (SELECT "switchbackfn_leave_requests".is_own_row(xmin) FROM pg_attribute WHERE (attrelid, attnum) = (id, -1)) AS is_new, has_come
    FROM "switchbackfn_leave_requests".moving_family,
      LATERAL (SELECT relispartition AND EXISTS (SELECT FROM pg_inherits WHERE inhrelid = ANY (trim_array(line, 1)) AND "switchbackfn_leave_requests".is_own_row(xmin))) c(has_come)
    WHERE relkind = 'r' AND id IN (TABLE held) AND CASE
      WHEN has_come THEN NOT "switchbackfn_leave_requests".was_born_watched(line)
      WHEN relfilenode <> id AND relfilenode IN (TABLE held) AND (relispartition OR cardinality(line) = 1) THEN EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = id AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND "switchbackfn_leave_requests".is_own_row(xmin)) END
  LOOP
    IF NOT _table.is_new AND current_setting('transaction_isolation') NOT LIKE 'read%committed' AND pg_relation_size(_table.id) > 0 THEN
      PERFORM "switchbackfn_leave_requests".refuse_untriggered(format('this transaction''s snapshot may not show every row of %s', _table.id), 'Run it at READ COMMITTED.');
    END IF;
    PERFORM "switchbackfn_leave_requests".post_rows_of(_table.id, _table.relation, _table.has_come);
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.prepared(_link integer) RETURNS TABLE(gid text, owner name, run bigint, xid bigint, millis bigint, is_orphan boolean)
    LANGUAGE plpgsql
    AS $_$
BEGIN
  PERFORM pg_stat_clear_snapshot();
  RETURN QUERY
    SELECT p.gid, pg_get_userbyid(ownerid), split_part(p.gid, ':', 5)::bigint, split_part(p.gid, ':', 6)::bigint,
           greatest(0, coalesce(silent_millis - (hold_millis - 4000),
                                extract(epoch FROM clock_timestamp() - p.prepared) * 1000))::bigint,
           (silent_millis <= hold_millis) IS NOT TRUE
    FROM pg_prepared_xact() p,
      LATERAL (SELECT coalesce(nullif(split_part(p.gid, ':', 7), '')::integer, 4000) AS hold_millis, (
        SELECT extract(epoch FROM clock_timestamp()
                                  - least(greatest(p.prepared, holder.state_change), p.prepared + interval '1 min')) * 1000
        FROM pg_stat_get_activity(split_part(p.gid, ':', 4)::integer) holder
        WHERE (holder.backend_start > p.prepared) IS NOT TRUE) AS silent_millis) times
    WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND p.gid ~ '^[^:]*:[^:]*(:\d{1,9}){2}(:\d{1,18}){2}(:\d{1,6})?$'
      AND starts_with(p.gid, concat('switchback:leave_requests:', _link, ':'));
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.prepared_name(_link integer, _run bigint, _xid bigint, _hold_millis integer) RETURNS text
    LANGUAGE sql STABLE
    AS $$
  SELECT concat('switchback:leave_requests:', _link, ':', pg_backend_pid(), ':', _run, ':', _xid, ':', _hold_millis)
$$;

CREATE FUNCTION switchbackfn_leave_requests.printed(_id oid, _holder text) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN coalesce("switchbackfn_leave_requests".printed_unless_locked(_id), (
    SELECT CASE relkind WHEN 'i' THEN left(k.definition, -1) ELSE regexp_replace(k.definition, '^(WITH [(][^)]*[)] )?AS', '') END
    FROM pg_class c JOIN "switchbackfn_leave_requests".known k ON k.holder = _holder COLLATE "default"
      AND CASE relkind WHEN 'i' THEN (k.kind, k.name) = ('view''s index', relname::text COLLATE "default") ELSE k.kind IN ('view', 'materialized view') AND k.definition IS NOT NULL END
    WHERE c.oid = _id AND age(k.xmin) <= age(coalesce((SELECT xmin FROM pg_rewrite WHERE ev_class = _id AND rulename = '_RETURN'),
                                                       (SELECT xmin FROM pg_index WHERE indexrelid = _id)))
    LIMIT 1), "switchbackfn_leave_requests".printed_now(_id));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.printed_now(_id oid) RETURNS text
    LANGUAGE sql STABLE
    AS $$
  SELECT CASE relkind WHEN 'i' THEN pg_get_indexdef(oid) ELSE pg_get_viewdef(oid) END FROM pg_class WHERE oid = _id
$$;

CREATE FUNCTION switchbackfn_leave_requests.printed_unless_locked(_id oid) RETURNS text
    LANGUAGE plpgsql STABLE
    SET lock_timeout TO '1ms'
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".printed_now(_id);
EXCEPTION WHEN lock_not_available THEN
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.progress_found() RETURNS switchbackfn_leave_requests.progress
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (SELECT ROW(coalesce(max(step), 0) + 1, false, NULL, coalesce(sum(octet_length(record)), 0))::"switchbackfn_leave_requests".progress
          FROM "switchbackfn_leave_requests".steps WHERE xid = (SELECT pg_current_xact_id()::text::bigint) AND step > 0);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.prune_held_back() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  DELETE FROM "switchbackfn_leave_requests".held_back k
  WHERE NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".links l JOIN "switchbackfn_leave_requests".valid_fences f USING (link)
                    WHERE f.slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND l.link = k.link AND l.reconciling AND f.epoch = k.readmit AND NOT f.authority)
     OR EXISTS (SELECT FROM "switchback_leave_requests".versions t
       WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND (t.epoch, t.counter) >= (k.epoch, k.counter));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.put(_keys switchbackfn_leave_requests.key[], _records switchbackfn_leave_requests.record[], _replace boolean, _cascades text DEFAULT 'never'::text, _steps switchbackfn_leave_requests.step[] DEFAULT NULL::switchbackfn_leave_requests.step[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _step record;
  _rekeyed boolean := false;
  _mapped boolean;
  _deletes numeric;
  _before_step numeric;
  _tied regclass[] := ARRAY['public.leave_requests']::text[]::regclass[];
  -- The keys would refuse _replace.
  _parks boolean := NOT false AND "switchbackfn_leave_requests".holds_keys();
  _ignored text;
BEGIN
  _tied := CASE WHEN "switchbackfn_leave_requests".ties(_tied) <> '{}' THEN _tied END;
  IF _steps IS NOT NULL THEN
    SELECT bool_or(rekeyed), bool_or(step = -2) INTO _rekeyed, _mapped FROM unnest(_steps);
    _deletes := CASE WHEN _rekeyed THEN "switchbackfn_leave_requests".noticed_deletes() END;
  END IF;
  SET CONSTRAINTS ALL DEFERRED;
  _ignored := concat(set_config('switchback.keys_being_put_1038803020', _keys::text, true), CASE WHEN _parks THEN set_config('switchback.parking_1038803020', 'on', true) END);
  IF _mapped THEN
    _ignored := "switchbackfn_leave_requests".store_mapped_steps(_steps, _tied);
  ELSIF _steps IS NOT NULL THEN
    FOR _step IN
      SELECT array_agg(key) AS keys, array_agg("switchbackfn_leave_requests".record_of(record)) AS records, bool_or(rekeyed) AS rekeyed
      FROM unnest(_steps) WHERE ended GROUP BY step ORDER BY step
    LOOP
      _ignored := set_config('switchback.updated_1038803020', CASE WHEN _step.rekeyed THEN 'keys' ELSE '' END, true);
      _before_step := CASE WHEN _rekeyed AND NOT _step.rekeyed THEN "switchbackfn_leave_requests".noticed_deletes() END;
      _ignored := "switchbackfn_leave_requests".store_watched(_step.keys, _step.records, _replace,
        CASE WHEN _step.rekeyed OR _cascades = 'never' THEN 'never' ELSE 'always' END, _tied);
      -- Those of a step that changed no key are real.
      _deletes := _deletes + CASE WHEN _before_step IS NULL THEN 0 ELSE "switchbackfn_leave_requests".noticed_deletes() - _before_step END;
    END LOOP;
  END IF;
  -- A row of a table that the old store lacks may have another key here.
  _ignored := set_config('switchback.updated_1038803020', CASE WHEN _rekeyed THEN 'keys' WHEN _cascades = 'alone' AND false THEN 'rows' ELSE '' END, true);
  _cascades := CASE WHEN _rekeyed THEN 'never' ELSE _cascades END;
  IF current_setting('switchback.parking_1038803020', true) = 'on' AND NOT _replace THEN
    _ignored := "switchbackfn_leave_requests".store_mending(_keys, _records, _cascades);
  ELSE
    _ignored := "switchbackfn_leave_requests".store_watched(_keys, _records, _replace, _cascades, _tied);
  END IF;
  _ignored := set_config('switchback.updated_1038803020', '', true);
  IF (CASE WHEN _rekeyed THEN "switchbackfn_leave_requests".noticed_deletes() END) <> _deletes THEN
    RAISE restrict_violation USING MESSAGE = 'it changes a row''s key, which a trigger that stays, or a column that the move lacks, would take for a delete';
  END IF;
  _ignored := "switchbackfn_leave_requests".fire_now('ALL');
  _ignored := concat(set_config('switchback.keys_being_put_1038803020', '', true), CASE WHEN _parks THEN set_config('switchback.parking_1038803020', '', true) END);
  _ignored := "switchbackfn_leave_requests".require_same(_keys, _records, "switchbackfn_leave_requests".load_old(_keys));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.put_added(_row jsonb, _overwrites boolean) RETURNS boolean
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _table regclass := "switchbackfn_leave_requests".table_of(_row);
  _known boolean;
  _assignments text;
  _same_row text;
  _differs text;
  _outer text;
  _ignored text;
BEGIN
  SELECT bool_and(attname IS NOT NULL),
         string_agg(format('%I = %s', key, wanted), ', ') FILTER (WHERE part = 'values'),
         string_agg(format('t.%I = %s', key, given), ' AND ') FILTER (WHERE part = 'identity'),
         string_agg(format('t.%I::text IS DISTINCT FROM (%s)::text', key, wanted), ' OR ') FILTER (WHERE part = 'values')
  INTO _known, _assignments, _same_row, _differs
  FROM unnest('{identity, values}'::text[]) part CROSS JOIN jsonb_each_text(_row -> part)
  LEFT JOIN pg_attribute ON attrelid = _table AND attname = key
  LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum),
  format('%L::%s', value, format_type(atttypid, atttypmod)) given,
  -- A default that calls a function may give another value each time.
  coalesce(substring(pg_get_expr(adbin, adrelid) FROM '^[^(]*$'), 'NULL') unset,
  LATERAL (SELECT CASE WHEN _overwrites THEN given ELSE format(
    'CASE WHEN coalesce(t.%I::text = (%s)::%s::text, t.%1$I::text IS NULL) THEN %4$s ELSE t.%1$I END',
    key, unset, format_type(atttypid, atttypmod), given) END) w(wanted);
  IF _known THEN
    _outer := concat(current_setting('switchback.under_way_1038803020', true), '|', current_setting('switchback.storing', true));
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), NULL, concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), true) END,
       set_config('DateStyle', "switchbackfn_leave_requests".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_leave_requests".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_leave_requests".own_style('bytea_output'), true) END));
    EXECUTE format('UPDATE %s t SET %s WHERE %s AND (%s)', _table, _assignments, _same_row, _differs);
    _ignored := concat(concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END), NULL,
                       set_config('switchback.storing', split_part(_outer, '|', -1), true));
  END IF;
  RETURN _known;
EXCEPTION
  WHEN generated_always THEN
    -- No UPDATE may set an identity, but the lent trigger may have.
    EXECUTE format('SELECT EXISTS (SELECT FROM %s t WHERE %s AND NOT (%s))', _table, _same_row, _differs) INTO _known;
    RETURN _known;
  WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
    RETURN false;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.put_added_among_equals(_key switchbackfn_leave_requests.key, _relation text, _rows jsonb[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _statement text;
  _updated bigint := 0;
  _outer text;
  _ignored text;
BEGIN
  SELECT format(
    'UPDATE %1$s t SET %2$s
     FROM (SELECT t.tableoid, t.ctid, %3$s, row_number() OVER (PARTITION BY %3$s) FROM unnest($1) k, %1$s t WHERE %4$s) held(part, place, identity, n)
     JOIN (SELECT r, r -> ''identity'', row_number() OVER (PARTITION BY r -> ''identity'') FROM unnest($2) r) sent(r, identity, n) USING (identity, n)
     WHERE (t.tableoid, t.ctid) = (held.part, held.place)', relation,
    string_agg(format('%1$I = (sent.r -> ''values'' ->> %1$L)::%2$s', name, format_type(atttypid, atttypmod)), ', '),
    "switchbackfn_leave_requests".as_texts(identity), matches)
  INTO _statement
  FROM "switchbackfn_leave_requests".added_columns JOIN pg_attribute ON attrelid = to_regclass(relation) AND attname = name
  WHERE relation = _relation AND _rows[1] -> 'values' -> name IS NOT NULL GROUP BY relation, identity, matches
  HAVING count(*) = (SELECT count(*) FROM jsonb_object_keys(_rows[1] -> 'values'));
  IF _statement IS NOT NULL THEN
    _outer := concat(current_setting('switchback.under_way_1038803020', true), '|', current_setting('switchback.storing', true));
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), NULL, concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), true) END,
       set_config('DateStyle', "switchbackfn_leave_requests".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_leave_requests".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_leave_requests".own_style('bytea_output'), true) END));
    EXECUTE _statement USING ARRAY[_key], _rows;
    GET DIAGNOSTICS _updated = ROW_COUNT;
    _ignored := concat(concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END), NULL,
                       set_config('switchback.storing', split_part(_outer, '|', -1), true));
  END IF;
  RETURN _updated = cardinality(_rows);
-- A published table with no key takes no UPDATE.
EXCEPTION WHEN generated_always OR object_not_in_prerequisite_state OR cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
  RETURN false;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.put_due_added() RETURNS void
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  _was_landing text := current_setting('switchback.landing_1038803020', true);
  _due jsonb[];
  _waking text;
BEGIN
  IF NOT "switchbackfn_leave_requests".has_added_columns_now() THEN
    RETURN;
  END IF;
  _due := ARRAY(
    SELECT r - 'due' FROM "switchbackmv_leave_requests".added k, jsonb_array_elements(k.rows) r
    WHERE k.rows @> '[{"due": true}]' AND r -> 'due' IS NOT NULL
      AND EXISTS (SELECT FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND (t.epoch, t.counter) = (k.epoch, k.counter)));
  IF _due = '{}' THEN
    RETURN;
  END IF;
  PERFORM set_config('switchback.landing_1038803020', 'on', true);
  _waking := "switchbackfn_leave_requests".hush_new_triggers();
  BEGIN
    SET CONSTRAINTS ALL IMMEDIATE;
    PERFORM "switchbackfn_leave_requests".park_added(_due);
    IF NOT (SELECT bool_and("switchbackfn_leave_requests".put_added(r, true)) FROM unnest(_due) r) THEN
      RAISE check_violation;
    END IF;
  EXCEPTION WHEN check_violation THEN
    SET CONSTRAINTS ALL IMMEDIATE;
    _due := ARRAY(SELECT r FROM unnest(_due) r WHERE "switchbackfn_leave_requests".put_added(r, true));
  END;
  EXECUTE _waking;
  PERFORM set_config('switchback.landing_1038803020', concat(_was_landing), true);
  DELETE FROM "switchback_leave_requests".repairs WHERE rows -> 'added' IN (SELECT unnest(_due));
  UPDATE "switchbackmv_leave_requests".added t SET rows = staying FROM (
    SELECT a.ctid, coalesce(jsonb_agg(r) FILTER (WHERE done IS NULL), '[]')
    FROM "switchbackmv_leave_requests".added a CROSS JOIN jsonb_array_elements(a.rows) r LEFT JOIN unnest(_due) done ON done = r - 'due'
    WHERE a.rows @> '[{"due": true}]' GROUP BY 1) s(place, staying)
  WHERE t.ctid = place;
  DELETE FROM "switchbackmv_leave_requests".added WHERE rows = '[]';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.queue_head() RETURNS bigint
    LANGUAGE plpgsql
    SET enable_seqscan TO 'off'
    AS $$
DECLARE
  _place tid;
  _command cid;
BEGIN
  -- The user's code may have set all constraints immediate.
  SET CONSTRAINTS "switchbackfn_leave_requests".switchback_head DEFERRED;
  INSERT INTO "switchbackfn_leave_requests".heads DEFAULT VALUES RETURNING ctid, cmin INTO _place, _command;
  DELETE FROM "switchbackfn_leave_requests".heads WHERE ctid = _place;
  RETURN _command::text::bigint;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.raise_fences(_epochs bigint[], _authorities bigint[], _boot text, _close boolean) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF EXISTS (SELECT FROM "switchbackfn_leave_requests".valid_fences WHERE epoch < _epochs[1]) THEN
    PERFORM "switchbackfn_leave_requests".try_gate();
  END IF;
  PERFORM "switchback_leave_requests".lock_carrier(), "switchback_leave_requests".lock_fence();
  UPDATE "switchback_leave_requests".boot SET admitted = true WHERE token = _boot AND started_at = pg_postmaster_start_time() AND NOT admitted;
  UPDATE "switchback_leave_requests".fences SET epoch = _epochs[slice + 1], authority = _authorities[slice + 1] WHERE epoch < _epochs[slice + 1];
  UPDATE "switchbackmv_leave_requests".fences
  SET epoch = _epochs[1], authority = true, alone = true, boot = coalesce((SELECT token FROM "switchbackfn_leave_requests".running WHERE token = _boot), boot)
  WHERE epoch < _epochs[1];
  PERFORM "switchbackfn_leave_requests".forget_unfenced(link) FROM "switchbackmv_leave_requests".links WHERE (SELECT admitted FROM "switchback_leave_requests".boot WHERE token = _boot);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.raise_floor(_floor bigint) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  -- Where every slice is closed, the wait holds nobody up, and the writers that sleep there need a moment to give way.
  PERFORM "switchbackfn_leave_requests".lock_writers(CASE WHEN EXISTS (SELECT FROM "switchbackfn_leave_requests".valid_fences WHERE authority) THEN 20 ELSE 2000 END);
  PERFORM setval('"switchbackmv_leave_requests".floor', greatest(_floor, coalesce(pg_sequence_last_value('"switchbackmv_leave_requests".floor'), 0)));
  RETURN true;
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.raise_horizon(_link integer, _epochs bigint[], _counters bigint[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  INSERT INTO "switchbackmv_leave_requests".horizons AS h SELECT slice, _epochs[bucket + 1], _counters[bucket + 1] FROM "switchbackmv_leave_requests".fences WHERE link = _link ORDER BY slice
  ON CONFLICT (slice) DO UPDATE SET (epoch, counter) = (SELECT * FROM (VALUES (h.epoch, h.counter), (excluded.epoch, excluded.counter)) v ORDER BY 1 DESC, 2 DESC LIMIT 1);
  RETURN FOUND;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.raise_least_epoch(_epoch bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  DELETE FROM "switchback_leave_requests".overhauls;
  IF FOUND THEN
    UPDATE "switchback_leave_requests".least_epoch SET epoch = greatest(epoch, _epoch);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.reach(_tables oid[]) RETURNS TABLE(class oid, id oid, purpose text, via oid, word name)
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN RETURN QUERY
  WITH RECURSIVE reached(class, id, purpose, via, word, body) AS (
    SELECT 0::oid, 0::oid, purpose, 0::oid, NULL::name, body COLLATE "C" FROM (
      VALUES ('record', ''), ('mapping', '
;'), ('definition', 'nextval(''public.leave_requests_id_seq'')
;''requested''::text
;''''::text
;1')
      UNION ALL
      SELECT substring(p.proname FROM 'documents_(\d+)'), 'to_json(' || -- An index's query, from where feed.sql has put it in the function p.
substring(p.prosrc FROM '\(_d\.\*\)::text FROM \((.*)\) _d\)')
FROM pg_depend d JOIN pg_proc p ON (p.tableoid, p.oid) = (d.classid, d.objid)
WHERE (d.refclassid, d.refobjid) = ('pg_namespace'::regclass, to_regnamespace('"switchbackix_leave_requests"')) AND p.proname ~ 'documents_\d+') given(purpose, body)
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
           "switchbackfn_leave_requests".words(source.body) w,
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

CREATE FUNCTION switchbackfn_leave_requests.read(_parts text[], _epochs bigint[]) RETURNS SETOF switchbackfn_leave_requests.result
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
  _keys "switchbackfn_leave_requests".key[] := "switchbackfn_leave_requests".keys_of(_parts);
  _ignored text := "switchback_leave_requests".share_structure();
  _fences bigint[] := "switchbackfn_leave_requests".epochs();
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  IF current_setting('synchronous_standby_names') <> '' THEN
    _ignored := "switchbackfn_leave_requests".require_confirmed(ARRAY(SELECT DISTINCT unnest(_keys)));
  END IF;
  RETURN QUERY
    SELECT unnest(numbers)::integer, CASE WHEN stale THEN 'STALE' WHEN record IS NULL THEN 'NOT_FOUND' ELSE 'FOUND' END,
           epoch, coalesce(counter, 0), record, NULL::text[]
    FROM (SELECT k.numbers, k.asked IS DISTINCT FROM (SELECT f.epoch FROM "switchbackfn_leave_requests".valid_fences f WHERE f.slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND f.authority) AS stale, -- The epoch of the version v, as clients see it. The scan is planned away. What stays is that the plan depends on the tables.
greatest(coalesce(nullif(v.epoch, 0), 0), CASE WHEN true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)") THEN "switchbackfn_leave_requests".least_epoch() END) AS epoch, v.counter, to_json((SELECT ROW(q."employee_id", q."id", q."first_day", q."days", q."reason", q."status", q."note", q."revision")::"switchbackfn_leave_requests".record FROM (
SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])
) q WHERE q."employee_id" = k.k1 AND q."id" = k.k2))::text AS record
          -- Each record once, as in tick.sql.
          FROM (SELECT k1, k2, asked, array_agg(n) AS numbers
                FROM unnest(_keys, _epochs) WITH ORDINALITY k(k1, k2, asked, n) GROUP BY k1, k2, asked) k
          LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v ON true
          OFFSET 0) found;
  RETURN QUERY
    SELECT 0, 'MIRRORED', 0::bigint, 0::bigint, NULL::text, NULL::text[]
    FROM unnest(_keys[:1]) k JOIN "switchbackmv_leave_requests".fences ON slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND NOT alone
    UNION ALL
    SELECT n::integer, 'UNSETTLED', 0, 0, NULL, NULL FROM unnest(_keys) WITH ORDINALITY k(k1, k2, n)
    WHERE EXISTS (SELECT FROM "switchbackmv_leave_requests".outbox t WHERE t.link = (0 * 1 + 0 / 1)::integer AND t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.read_facts(OUT facts switchbackfn_leave_requests.fact[], OUT objects oid[], OUT words name[]) RETURNS record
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
  _top oid[] := ARRAY(SELECT to_regclass(name) FROM unnest(ARRAY['public.leave_requests']::text[]) name WHERE to_regclass(name) IS NOT NULL);
  _tables oid[] := ARRAY(WITH RECURSIVE tree(id) AS (
    SELECT unnest(_top) UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id JOIN pg_class c ON c.oid = inhrelid AND c.relispartition) TABLE tree);
  _standing oid[] := ARRAY(SELECT id FROM (SELECT 0::oid AS class, 0::oid AS id, '' AS version WHERE false) s);
  _views oid[] := ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (_standing) AND relkind IN ('v', 'm'));
BEGIN
  WITH reached AS MATERIALIZED (SELECT * FROM "switchbackfn_leave_requests".reach(_tables) WHERE class <> 'pg_class'::regclass OR id <> ALL (_tables) OR purpose NOT IN ('definition', 'record')),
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
FROM pg_class c, concat('WITH (' || array_to_string(c.reloptions, ', ') || ') ', 'AS', "switchbackfn_leave_requests".printed(c.oid, o.identity)) v(definition),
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
LATERAL (SELECT regexp_replace(pg_get_triggerdef(g.oid), E'\\(\\(current_setting\\(''switchback.landing_1038803020''.*? IS NOT TRUE\\)\\)', '(current_setting(''switchback.landing''::text, true) IS DISTINCT FROM ''on''::text)'), format('DROP TRIGGER IF EXISTS %I ON %s;', g.tgname, t.holder)) held(text, dropping),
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
  SELECT 'index', relname, "switchbackfn_leave_requests".printed(oid, holder) || ';', format('DROP INDEX IF EXISTS %s;', oid::regclass)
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
SELECT holder, root, 'storage', NULL, concat_ws(' ', oid, coalesce((SELECT stands_for FROM "switchbackfn_leave_requests".emptied_files WHERE (id, file) = (oid, relfilenode)), relfilenode)),
       'record' FROM t
UNION ALL
-- So does a crash, to an unlogged table, and it leaves the same file. A logged one has the same rows in every run.
SELECT holder, root, 'run', NULL, concat((SELECT token FROM "switchback_leave_requests".boot)), 'record' FROM t WHERE relpersistence = 'u'
UNION ALL
SELECT t.holder, t.root, 'capture', NULL, mark, 'capture' FROM t, "switchbackfn_leave_requests".capture_mark(t.oid) mark WHERE mark IS NOT NULL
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
                     WHEN l.lanname IN ('sql', 'plpgsql') THEN "switchbackfn_leave_requests".unsteadiness(format(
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
WHERE (d.refclassid, d.refobjid) = ('pg_namespace'::regclass, to_regnamespace('"switchbackix_leave_requests"')) AND p.proname ~ 'documents_\d+') d(purpose, body), "switchbackfn_leave_requests".unsteadiness(body) why WHERE why IS NOT NULL) s(holder, why, purpose))
  SELECT ARRAY(SELECT f::"switchbackfn_leave_requests".fact FROM found f),
         ARRAY(SELECT unnest(_tables || _standing) UNION SELECT id FROM reached WHERE class <> 0 UNION SELECT id FROM attached
               UNION SELECT reltoastrelid FROM t WHERE reltoastrelid <> 0
               UNION SELECT indexrelid FROM pg_index WHERE indrelid = ANY (_tables)
               UNION SELECT typrelid FROM pg_type WHERE oid = ANY (ARRAY(SELECT id FROM reached)) AND typrelid <> 0),
         ARRAY(SELECT DISTINCT word FROM reached WHERE class = 0)
  INTO facts, objects, words;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.read_one(_parts text[], _epoch bigint, _allowed_bytes bigint) RETURNS switchbackfn_leave_requests.answer
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _pinned text := CASE WHEN ARRAY[pg_catalog.current_setting('search_path'), pg_catalog.current_setting('timezone'), pg_catalog.current_setting('datestyle'), pg_catalog.current_setting('intervalstyle'), pg_catalog.current_setting('extra_float_digits'), pg_catalog.current_setting('bytea_output'), pg_catalog.current_setting('plan_cache_mode'), pg_catalog.current_setting('standard_conforming_strings'), pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'), pg_catalog.current_setting('quote_all_identifiers'), pg_catalog.current_setting('xmloption'), pg_catalog.current_setting('lock_timeout')] OPERATOR(pg_catalog.<>) ARRAY[("switchbackfn_leave_requests".pinned_settings())[1], ("switchbackfn_leave_requests".pinned_settings())[2], ("switchbackfn_leave_requests".pinned_settings())[3], ("switchbackfn_leave_requests".pinned_settings())[4], ("switchbackfn_leave_requests".pinned_settings())[5], ("switchbackfn_leave_requests".pinned_settings())[6], ("switchbackfn_leave_requests".pinned_settings())[12], ("switchbackfn_leave_requests".pinned_settings())[13], ("switchbackfn_leave_requests".pinned_settings())[14], ("switchbackfn_leave_requests".pinned_settings())[15], ("switchbackfn_leave_requests".pinned_settings())[16], ("switchbackfn_leave_requests".pinned_settings())[17], ("switchbackfn_leave_requests".pinned_settings())[18]]
     THEN "switchbackfn_leave_requests".pin_settings("switchbackfn_leave_requests".pinned_settings()) END;
  k "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".one_key_of(_parts);
  _ignored text := "switchback_leave_requests".share_structure();
  _answer "switchbackfn_leave_requests".answer;
  _fence bigint;
BEGIN
  SELECT f.epoch, -- The epoch of the version v, as clients see it. The scan is planned away. What stays is that the plan depends on the tables.
greatest(coalesce(nullif(v.epoch, 0), 0), CASE WHEN true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)") THEN "switchbackfn_leave_requests".least_epoch() END), coalesce(v.counter, 0),
         to_json((SELECT ROW(q."employee_id", q."id", q."first_day", q."days", q."reason", q."status", q."note", q."revision")::"switchbackfn_leave_requests".record FROM (
SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])
) q WHERE q."employee_id" = k.k1 AND q."id" = k.k2))::text, f.mark, EXISTS (SELECT FROM "switchbackmv_leave_requests".outbox t WHERE t.link = (0 * 1 + 0 / 1)::integer AND t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0)
  INTO _fence, _answer.epoch, _answer.counter, _answer.record, _answer.mark, _answer.unsettled
  FROM (-- For one_record.sql.
SELECT CASE WHEN f.authority AND boot = (SELECT token FROM "switchbackfn_leave_requests".running) THEN f.epoch END AS epoch,
       CASE WHEN NOT f.alone THEN 0::bigint END AS mark,
       NULL::boolean AS misfits_refused
FROM "switchbackmv_leave_requests".fences f, "switchback_leave_requests".state WHERE f.slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND generation = 1) f LEFT JOIN (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2) v ON true;
  IF current_setting('synchronous_standby_names') <> '' THEN
    _ignored := "switchbackfn_leave_requests".require_confirmed(ARRAY[k]);
  END IF;
  IF _epoch IS DISTINCT FROM _fence THEN
    _ignored := "switchbackfn_leave_requests".epochs();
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

CREATE FUNCTION switchbackfn_leave_requests.read_out(_keys switchbackfn_leave_requests.key[], OUT _records switchbackfn_leave_requests.record[], OUT _unfit switchbackfn_leave_requests.key[]) RETURNS record
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _half integer := cardinality(_keys) / 2;
BEGIN
  _records := "switchbackfn_leave_requests".load_old(_keys);
  _unfit := CASE WHEN true THEN '{}' ELSE ARRAY(SELECT DISTINCT key FROM "switchbackfn_leave_requests".drift(_keys, _records)) END;
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
  IF _half = 0 THEN
    _records := ARRAY[_records[1]];
    _unfit := _keys;
  ELSE
    SELECT a._records || b._records, a._unfit || b._unfit INTO _records, _unfit
    FROM "switchbackfn_leave_requests".read_out(_keys[:_half]) a, "switchbackfn_leave_requests".read_out(_keys[_half + 1:]) b;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.read_record(_written text) RETURNS switchbackfn_leave_requests.record
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".exact_record_of(_written);
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.read_records(_written text[], OUT _records switchbackfn_leave_requests.record[], OUT _unread text[]) RETURNS record
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  _records := ARRAY(SELECT CASE WHEN "switchbackfn_leave_requests".hides_domain() THEN "switchbackfn_leave_requests".record_of(written) ELSE written::"switchbackfn_leave_requests".record END
                    FROM unnest(_written) written);
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
  SELECT coalesce(array_agg(record) FILTER (WHERE record::text IS NOT NULL), '{}'), array_agg(written) FILTER (WHERE record::text IS NULL)
  INTO _records, _unread FROM (SELECT written, "switchbackfn_leave_requests".read_record(written) AS record FROM unnest(_written) written OFFSET 0) tried;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.reason_to_refuse(sqlstate text, sqlerrm text, _context text) RETURNS text
    LANGUAGE sql STABLE
    AS $$
  -- A conflict or a lack of resources says "try later", whoever raises it.
  SELECT CASE WHEN class IN ('40', '53') THEN NULL
              WHEN (-- Of the _context's line for the innermost function. The server's other languages keep only the name of a procedural language as it is.
(split_part(substring(_context FROM '(?n)^(?:SQL function |.*PL/\w).*'), '(', 1) !~ '(?<![a-zA-Z0-9_])switchback(fn|old|new|ix|sql)?_[^.]*\.') AND split_part(_context, E'\n', 1) ~ '^(?=.*PL/pgSQL).*(RAISE|ASSERT)') THEN -- The server names constraints in class 23, and quotes values elsewhere. Redaction.java says how. It needs the error's _context.
CASE WHEN (-- Of the _context's line for the innermost function. The server's other languages keep only the name of a procedural language as it is.
(split_part(substring(_context FROM '(?n)^(?:SQL function |.*PL/\w).*'), '(', 1) !~ '(?<![a-zA-Z0-9_])switchback(fn|old|new|ix|sql)?_[^.]*\.') AND split_part(_context, E'\n', 1) ~ '^(?=.*PL/pgSQL).*(RAISE|ASSERT)') THEN 'a trigger or function raised SQLSTATE ' || SQLSTATE
     WHEN SQLSTATE LIKE '23%' THEN SQLERRM
     WHEN SQLSTATE LIKE 'P0%' THEN 'a function of the mapping raised an error'
     ELSE regexp_replace(regexp_replace(SQLERRM, '("|[^ -~]).*("|[^ -~])', '"..."'), ': [-0-9].*', ': ...') END
              WHEN SQLSTATE = 'SB421' THEN 'a foreign key or trigger would write another dataset, which this store may not write now'
              WHEN class <> ALL (ARRAY['0A', '0B', '0L', '0P', '24', '25', '26', '28', '2B', '2D', '34', '3B', '3D', '3F', '40', '42', '53', '55', '57', '58', '72', 'F0', 'HV', 'SB', 'XX']::text[] || '08'::text) OR class = 'XX' AND -- Whether a value may have caused the error, though its class blames the query or the server. Errors.java says which.
(SQLSTATE = ANY (ARRAY['42601', '42602', '42622', '0A000', 'XX000']::text[]) AND SQLERRM !~ '^(cache lookup failed|could not open|tuple concurrently|cached plan)') THEN -- The server names constraints in class 23, and quotes values elsewhere. Redaction.java says how. It needs the error's _context.
CASE WHEN (-- Of the _context's line for the innermost function. The server's other languages keep only the name of a procedural language as it is.
(split_part(substring(_context FROM '(?n)^(?:SQL function |.*PL/\w).*'), '(', 1) !~ '(?<![a-zA-Z0-9_])switchback(fn|old|new|ix|sql)?_[^.]*\.') AND split_part(_context, E'\n', 1) ~ '^(?=.*PL/pgSQL).*(RAISE|ASSERT)') THEN 'a trigger or function raised SQLSTATE ' || SQLSTATE
     WHEN SQLSTATE LIKE '23%' THEN SQLERRM
     WHEN SQLSTATE LIKE 'P0%' THEN 'a function of the mapping raised an error'
     ELSE regexp_replace(regexp_replace(SQLERRM, '("|[^ -~]).*("|[^ -~])', '"..."'), ': [-0-9].*', ': ...') END
              WHEN -- Of the _context's line for the innermost function. The server's other languages keep only the name of a procedural language as it is.
(split_part(substring(_context FROM '(?n)^(?:SQL function |.*PL/\w).*'), '(', 1) !~ '(?<![a-zA-Z0-9_])switchback(fn|old|new|ix|sql)?_[^.]*\.') AND class NOT IN ('08', '25', '57', '58', 'XX', 'SB') AND SQLSTATE <> '55P03'
                THEN 'a trigger or function failed with SQLSTATE ' || SQLSTATE END
  FROM left(SQLSTATE, 2) class
$$;

CREATE FUNCTION switchbackfn_leave_requests.recall_deletes(_link integer, _epoch bigint, _parcel switchbackfn_leave_requests.parcel) RETURNS void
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _recalled "switchbackfn_leave_requests".key[];
BEGIN
  PERFORM "switchback_leave_requests".share_structure(), "switchback_leave_requests".share_carrier();
  PERFORM "switchbackfn_leave_requests".require_reconciling(_link, _epoch);
  -- A tombstone that is still here gets the new version too, or a late collection could take it before it is sent.
  WITH uncopied AS MATERIALIZED (
    SELECT "switchbackfn_leave_requests".key_of(coalesce(copied_to, after)) AS after, "switchbackfn_leave_requests".key_of(upto) AS upto FROM "switchbackmv_leave_requests".ranges WHERE link = _link AND NOT copied),
  -- These two leave out only what is not spent. is_spent would take several queries for each record to say so.
  passed AS MATERIALIZED (
    SELECT array_agg(ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key) AS keys, array_agg(epoch) AS epochs, array_agg(counter) AS counters
    FROM unnest(_parcel.keys::"switchbackfn_leave_requests".key[], _parcel.epochs::bigint[], _parcel.counters::bigint[]) k(k1, k2, epoch, counter)
    WHERE (NOT false AND k.epoch < (SELECT "switchbackfn_leave_requests".first_mark(_link))
           OR EXISTS (SELECT FROM "switchbackmv_leave_requests".horizons h WHERE h.slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND (k.epoch, k.counter) <= (h.epoch, h.counter)))
      AND NOT EXISTS (SELECT FROM uncopied u WHERE ((u.after).k1 IS NULL OR ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key > u.after)
                                               AND ((u.upto).k1 IS NULL OR ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key <= u.upto))),
  absent AS MATERIALIZED (
    SELECT k.* FROM passed, unnest(keys, epochs, counters, "switchbackfn_leave_requests".have_roots(keys)) k(k1, k2, epoch, counter, present) WHERE NOT present),
  recalled AS (
    INSERT INTO "switchback_leave_requests".versions AS v
    SELECT k."k1", k."k2", _epoch, k.counter + 1, 0 FROM absent k
    WHERE "switchbackfn_leave_requests".is_spent(ROW(k."k1", k."k2"), k.epoch, k.counter)
      -- A delete would have raised the version, so these rows went some other way, which is for verification to report.
      AND NOT EXISTS (SELECT FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND (t.epoch, t.counter) = (k.epoch, k.counter) AND t.epoch > 0 OFFSET 0)
    ORDER BY k."k1", k."k2"
    ON CONFLICT (k1, k2) DO UPDATE SET epoch = excluded.epoch, counter = greatest(v.counter, excluded.counter)
    WHERE "switchbackfn_leave_requests".is_spent(ROW(v."k1", v."k2"), v.epoch, v.counter) RETURNING ROW(v."k1", v."k2")::"switchbackfn_leave_requests".key AS key)
  SELECT array_agg(key) INTO _recalled FROM recalled;
  PERFORM "switchbackfn_leave_requests".note_changed(_link, _recalled);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.reconcile_sequences(_link integer, _given bigint[], _peer bigint[], _has_restarted boolean) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _handed text[];
BEGIN
  IF NOT true THEN
    RETURN;
  END IF;
  PERFORM "switchbackfn_leave_requests".note_sequences(_link, _peer);
  _handed := "switchbackfn_leave_requests".handed();
  PERFORM "switchbackfn_leave_requests".note_sequences(_link, ARRAY[array_agg(CASE WHEN name = ANY (_handed) THEN value END ORDER BY n), array_agg(-round ORDER BY n)])
  FROM "switchbackfn_leave_requests".values_in(_given);
  -- A disk from before the move has had no round. What SQL has drawn on it since must stay taken, so it only goes forward.
  IF false AND "switchbackfn_leave_requests".round() = 0 AND NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".values_in(_peer) WHERE name = ANY (_handed) AND value IS NOT NULL) THEN
    PERFORM "switchbackfn_leave_requests".next_round("switchbackfn_leave_requests".noted_round());
  ELSIF "switchbackfn_leave_requests".noted_round() > "switchbackfn_leave_requests".round() THEN
    UPDATE "switchbackmv_leave_requests".drawing SET draws = false;
  END IF;
  PERFORM "switchbackfn_leave_requests".step_past(name::regclass, CASE WHEN false OR name = ANY (_handed) THEN value ELSE "switchbackfn_leave_requests".past_unreported(value, most) END)
  FROM "switchbackfn_leave_requests".values_in(_given) JOIN "switchbackfn_leave_requests".blocks() USING (name), "switchbackfn_leave_requests".draws()
  WHERE value IS NOT NULL AND CASE WHEN name = ANY (_handed) THEN _has_restarted AND draws
                                   WHEN false THEN _has_restarted ELSE "switchbackfn_leave_requests".place_of(name::regclass) < value END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.record_of(_written text) RETURNS switchbackfn_leave_requests.record
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _ignored text;
BEGIN
  IF "switchback_leave_requests".zone() IS NULL OR NOT "switchbackfn_leave_requests".hides_domain() THEN
    RETURN _written::"switchbackfn_leave_requests".record;
  END IF;
  _ignored := set_config('TimeZone', "switchback_leave_requests".zone(), true);
  RETURN "switchbackfn_leave_requests".back_in_utc(_written::"switchbackfn_leave_requests".record);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.record_run(_link integer, _epoch bigint, _boot text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF _boot IS DISTINCT FROM (SELECT token FROM "switchbackfn_leave_requests".running) OR EXISTS (SELECT FROM "switchbackmv_leave_requests".fences WHERE link = _link AND epoch >= _epoch) THEN
    RETURN false;
  END IF;
  PERFORM "switchbackfn_leave_requests".doubt_refreshes(_epoch) WHERE NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".fences WHERE boot = _boot);
  -- The server's other links are in doubt from now too, since each may have records or sequence values that this disk lacks.
  UPDATE "switchbackmv_leave_requests".links SET doubt = true WHERE link IN (SELECT link FROM "switchbackmv_leave_requests".fences WHERE boot <> _boot);
  UPDATE "switchbackmv_leave_requests".fences SET boot = _boot WHERE link = _link AND boot <> _boot;
  IF FOUND THEN
    UPDATE "switchbackmv_leave_requests".links SET admitted_at = _epoch WHERE link = _link;
    UPDATE "switchback_leave_requests".boot SET admitted = true;
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.records_between(_link integer, _after switchbackfn_leave_requests.key, _upto switchbackfn_leave_requests.key) RETURNS switchbackfn_leave_requests.record[]
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN ARRAY(-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT ROW(t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision")::"switchbackfn_leave_requests".record FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link)
UNION ALL (SELECT ROW(t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision")::"switchbackfn_leave_requests".record FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link)
UNION ALL (SELECT ROW(t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision")::"switchbackfn_leave_requests".record FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link)
UNION ALL (SELECT ROW(t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision")::"switchbackfn_leave_requests".record FROM (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL AND (t."employee_id", t."id") IS NOT NULL AND (0 * 1 + 0 / 1)::integer = _link));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.references_to(_name text, _own text[]) RETURNS TABLE(name name, child regclass, columns text[], to_primary_key boolean, acts boolean, referred text)
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN QUERY
    SELECT conname, conrelid::regclass, theirs, indisprimary, NOT ARRAY[confdeltype, confupdtype] <@ '{a,r}',
           CASE WHEN has_schema_privilege(connamespace, 'USAGE') AND has_table_privilege(conrelid, 'SELECT') AND NOT row_security_active(conrelid)
             THEN format('EXISTS (SELECT FROM %s c WHERE %s)', conrelid::regclass, (
               SELECT string_agg(format('c.%I = t.%I', ours, parents), ' AND ') FROM unnest("switchbackfn_leave_requests".column_names(conrelid, conkey), theirs) pair(ours, parents)))
             ELSE 'true' END
    FROM pg_constraint JOIN pg_index ON indexrelid = conindid, LATERAL (SELECT "switchbackfn_leave_requests".column_names(confrelid, confkey) AS theirs) parent
    WHERE contype = 'f' AND conparentid = 0 AND (confupdtype <> 'a' OR confdeltype NOT IN ('a', 'r'))
      AND coalesce(pg_partition_root(confrelid), confrelid) = to_regclass(_name)
      AND NOT EXISTS (SELECT FROM unnest(_own) own WHERE to_regclass(own) = coalesce(pg_partition_root(conrelid), conrelid));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.refuse_cancelled() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  RAISE check_violation USING MESSAGE = 'a trigger or rule on the table cancelled the write';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.refuse_for_doubt() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  RAISE serialization_failure USING MESSAGE = 'switchback: an earlier commit is in doubt', HINT = 'Retry the transaction.';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.refuse_for_other_links() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  RAISE SQLSTATE 'SB425' USING MESSAGE = 'a restarted server waits until every shard that it is linked with has been reconciled';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.refuse_keyless() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
  _refused boolean := true;
BEGIN

  IF _refused THEN
    RAISE not_null_violation USING CONSTRAINT = 'switchback_misfit', MESSAGE = format(
      'switchback: a row of %I with a null record key is in no record, so the other layout could not hold it',
      TG_TABLE_NAME), HINT = 'Give it a key, delete it, or wait for contract.';
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.refuse_overtaken_landing() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  RAISE lock_not_available USING MESSAGE = 'our triggers were turned off or on during the landing';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.refuse_textless() RETURNS trigger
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
    AS $_$
DECLARE
  _column record;
  _differs boolean;
BEGIN
  FOR _column IN
    SELECT attname, format_type(atttypid, atttypmod) AS type FROM pg_attribute WHERE attrelid = TG_RELID AND attname = ANY (TG_ARGV::name[])
  LOOP
    BEGIN
      EXECUTE 'SELECT ' || format('-- For format, with a value and its type. Equal bytes spare a type its equality, and if it has none, unequal ones fail.
CASE WHEN num_nulls(%1$s) > 0 THEN false WHEN record_image_eq(ROW(%1$s), ROW(concat(%1$s)::%2$s)) THEN false
     ELSE NOT record_eq(ROW(%1$s), ROW(concat(%1$s)::%2$s)) END', format('($1).%I', _column.attname), _column.type) INTO _differs USING NEW;
    EXCEPTION WHEN undefined_function OR data_exception OR syntax_error THEN
      _differs := true;
    END;
    IF _differs THEN
      PERFORM "switchbackfn_leave_requests".refuse_value_of(TG_RELID, _column.attname);
    END IF;
  END LOOP;
  RETURN NULL;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.refuse_truncate() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
  RAISE feature_not_supported USING MESSAGE = format('switchback: %I cannot be truncated during a migration', TG_TABLE_NAME),
    HINT = 'Use DELETE.';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.refuse_unsealed() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  RAISE feature_not_supported USING
    MESSAGE = 'switchback: until contract, a write to this store commits only once the old store has it',
    HINT = 'Connect through a router''s SQL port, and end the transaction with a plain COMMIT.';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.refuse_untriggered(_what text, _way_on text) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  -- Or this transaction's counts would go against the session's next one.
  PERFORM pg_stat_force_next_flush();
  RAISE feature_not_supported USING MESSAGE = format('switchback: %s, so this change would have one copy', _what), HINT = _way_on;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.refuse_value_of(_table regclass, _column name) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  RAISE USING ERRCODE = CASE WHEN "switchbackfn_leave_requests".is_agent() THEN 'check_violation' ELSE 'feature_not_supported' END,
    MESSAGE = format('switchback: this value of %s.%I reads back from its text as another, so it cannot move', _table, _column),
    HINT = 'Write the value as its text reads, with a cast to text and back, or wait for contract.';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.rejected(_items switchbackfn_leave_requests.item[], _rejections switchbackfn_leave_requests.rejection[]) RETURNS switchbackfn_leave_requests.item[]
    LANGUAGE sql STABLE
    AS $$
  SELECT ARRAY(SELECT i FROM unnest(_items) i WHERE unit IN (SELECT unit FROM unnest(_rejections)))
$$;

CREATE FUNCTION switchbackfn_leave_requests.relations_of(_tables regclass[]) RETURNS oid[]
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _parts oid[] := ARRAY(
    WITH RECURSIVE parts(id) AS (SELECT unnest(_tables::oid[]) UNION ALL SELECT inhrelid FROM parts JOIN pg_inherits ON inhparent = id) TABLE parts);
BEGIN
  RETURN _parts || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = ANY (_parts));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.release_slot(_link integer, _run bigint, _xid bigint, _number integer, _rolled_forward boolean) RETURNS void
    LANGUAGE plpgsql
    SET lock_timeout TO '500ms'
    AS $$
BEGIN
  IF "switchbackfn_leave_requests".lock_lost(_link, _run, _xid, _number) THEN
    IF _rolled_forward THEN
      PERFORM nextval('"switchbackmv_leave_requests".gaps'), "switchbackfn_leave_requests".turn_gate();
    END IF;
    PERFORM setval("switchbackfn_leave_requests".slot(_number), 0);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.report_of(_values bigint[], _round bigint) RETURNS bigint[]
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _report bigint[] := ARRAY[_values, -_round || array_fill(NULL::bigint, ARRAY[cardinality(_values) - 1])];
  _handed text[];
BEGIN
  IF false THEN
    _handed := "switchbackfn_leave_requests".handed();
    _report := _report || ARRAY(SELECT CASE WHEN name IN (SELECT unnest(_handed)) THEN -1::bigint END FROM unnest(ARRAY['public.leave_requests_id_seq']::text[]) name);
  END IF;
  RETURN _report;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.requested(k switchbackfn_leave_requests.key, _current switchbackfn_leave_requests.record, _body jsonb) RETURNS switchbackfn_leave_requests.record
    LANGUAGE plpgsql
    AS $_$
#variable_conflict use_column
DECLARE
  _record "switchbackfn_leave_requests".record;
BEGIN
-- From _current and _body to _record, which may be another name for _current. Each transaction pays for every
-- expression that it meets, so a PUT that gives each field plainly meets few.
IF _current."employee_id" IS NULL AND _body ?& ARRAY['employee_id', 'id', 'first_day', 'days', 'reason', 'status', 'note', 'revision']::text[] AND _body - ARRAY['employee_id', 'id', 'first_day', 'days', 'reason', 'status', 'note', 'revision']::text[] = '{}' AND NOT (false) THEN
  _record := jsonb_populate_record(_current, _body);
ELSE
DECLARE
  _implied jsonb;
  _elements jsonb;
  _is_put boolean := _current."employee_id" IS NULL;
  _held "switchbackfn_leave_requests".record;
  _unchanged text[] := '{}';
BEGIN
  IF _body - ARRAY['employee_id', 'id', 'first_day', 'days', 'reason', 'status', 'note', 'revision']::text[] <> '{}' THEN
    RAISE invalid_parameter_value USING MESSAGE = format('the record has no field %s',
      (SELECT string_agg(to_json(name)::text, ', ') FROM jsonb_object_keys(_body - ARRAY['employee_id', 'id', 'first_day', 'days', 'reason', 'status', 'note', 'revision']::text[]) name));
  END IF;
  IF _is_put THEN
    IF NOT _body ?& ARRAY['employee_id', 'id', 'first_day', 'days', 'reason', 'status', 'note', 'revision']::text[] THEN
      _implied := jsonb_build_object('employee_id', k.k1, 'id', k.k2);
    IF NOT _body ? 'status' THEN
      _implied := _implied || jsonb_build_object('status', ('requested'::text)::text);
    END IF;
    IF NOT _body ? 'note' THEN
      _implied := _implied || jsonb_build_object('note', (''::text)::text);
    END IF;
    IF NOT _body ? 'revision' THEN
      _implied := _implied || jsonb_build_object('revision', (1)::integer);
    END IF;
      _body := _implied || _body;
    END IF;
  ELSIF jsonb_path_exists(_body, 'strict $.* ? (@.type() == "object")') THEN
    _body := (SELECT jsonb_object_agg(key, "switchbackfn_leave_requests".merge_patch(CASE WHEN jsonb_typeof(value) <> 'object' THEN NULL::jsonb

                END, value)) FROM jsonb_each(_body));
  END IF;

  IF NOT _is_put AND jsonb_path_exists(_body, 'strict $.* ? (@.type() == "object")') THEN
    _current := jsonb_populate_record(_current, "switchbackfn_leave_requests".nulls_for_objects(_body));
  END IF;
  _record := jsonb_populate_record(_current, _body);

END;
END IF;
IF (_record."employee_id" = k.k1 AND _record."id" = k.k2) IS NOT TRUE THEN
  RAISE invalid_parameter_value USING MESSAGE = 'the key in the body is not the key in the path';
END IF;
  RETURN _record;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.require_added_read_back(_keys switchbackfn_leave_requests.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _column record;
  _differs boolean;
BEGIN
  FOR _column IN
    WITH wider AS MATERIALIZED (
      SELECT * FROM "switchbackfn_leave_requests".added_columns WHERE key <@ ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = to_regclass(relation)))
    SELECT d.*, matches FROM (-- Of the columns in holds, those with a type that is not known to print exactly. A generated one is computed again.
-- Each column of the tables with each type that it holds, at any depth of domains, arrays, ranges and composites.
WITH RECURSIVE holds(relation, name, type, in_composite) AS (
  SELECT attrelid, attname, atttypid, false FROM pg_attribute
  WHERE attrelid IN (SELECT to_regclass(name) FROM unnest(ARRAY(SELECT relation FROM wider)) name) AND attnum > 0 AND NOT attisdropped
  UNION
  SELECT relation, name, part, in_composite OR t.typrelid <> 0 FROM holds JOIN pg_type t ON t.oid = type,
    LATERAL (VALUES (t.typbasetype), (t.typelem)
             UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped
             UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) parts(part)
  WHERE part <> 0)
SELECT DISTINCT relation::regclass, name, format_type(atttypid, atttypmod) AS type
FROM holds JOIN pg_type t ON t.oid = type JOIN pg_attribute ON (attrelid, attname) = (relation, name)
WHERE typtype = 'b' AND typcategory <> 'A' AND attgenerated = ''
  AND CASE typnamespace WHEN 'pg_catalog'::regnamespace THEN typname = 'tsquery'
      ELSE typname NOT IN ('citext', 'hstore', 'ltree', 'vector', 'halfvec', 'sparsevec', 'geometry', 'geography') END
ORDER BY 1, 2) d JOIN wider ON (to_regclass(wider.relation), wider.name) = (d.relation, d.name::text COLLATE "default")
  LOOP
    BEGIN
      EXECUTE format('SELECT EXISTS (SELECT FROM unnest($1) k, LATERAL (SELECT * FROM %s t WHERE %s OFFSET 0) t WHERE %s)',
                     _column.relation, _column.matches, format('-- For format, with a value and its type. Equal bytes spare a type its equality, and if it has none, unequal ones fail.
CASE WHEN num_nulls(%1$s) > 0 THEN false WHEN record_image_eq(ROW(%1$s), ROW(concat(%1$s)::%2$s)) THEN false
     ELSE NOT record_eq(ROW(%1$s), ROW(concat(%1$s)::%2$s)) END', format('t.%I', _column.name), _column.type))
      INTO _differs USING _keys;
    EXCEPTION WHEN undefined_function OR data_exception OR syntax_error THEN
      _differs := true;
    END;
    PERFORM "switchbackfn_leave_requests".refuse_value_of(_column.relation, _column.name) WHERE _differs;
  END LOOP;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.require_block() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF "switchbackfn_leave_requests".is_port() AND current_setting('switchback.at_gate', true) IS DISTINCT FROM 'on' AND NOT "switchbackfn_leave_requests".holds_gate() THEN
    PERFORM "switchbackfn_leave_requests".refuse_unsealed();
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_bystander(_lost_link integer) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
BEGIN
  IF NOT "switchbackfn_leave_requests".is_bystander() THEN
    PERFORM setval('"switchbackmv_leave_requests"' || '.held_up', extract(epoch FROM clock_timestamp())::bigint * 1024 + _lost_link)
    WHERE NOT current_setting('transaction_read_only')::boolean;
    PERFORM pg_stat_force_next_flush(), "switchbackfn_leave_requests".refuse_for_doubt();
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_carriable(_keys switchbackfn_leave_requests.key[], _wrote_much boolean) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF EXISTS (
    SELECT FROM (SELECT k.* FROM unnest(_keys) k
                 WHERE (SELECT _wrote_much OR counter % 64 = 0 FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2)
                   AND (SELECT NOT alone FROM "switchbackmv_leave_requests".fences WHERE slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer) OFFSET 0) k
    WHERE "switchbackfn_leave_requests".fitting(ARRAY[ROW(k.*)::"switchbackfn_leave_requests".key], 33554432) IS NOT NULL)
  THEN
    RAISE program_limit_exceeded USING HINT = 'Make it smaller, or write it once the move has ended.',
      MESSAGE = format('switchback: during a move, a record may take %s as text',
        pg_size_pretty(33554432::bigint));
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_confirmed(_keys switchbackfn_leave_requests.key[]) RETURNS void
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  IF (CASE WHEN EXISTS (SELECT FROM "switchback_leave_requests".unconfirmed) THEN "switchbackfn_leave_requests".is_unconfirmed(_keys) END) THEN
    RAISE SQLSTATE 'SB428' USING MESSAGE = 'a commit that a synchronous standby may lack has written it';
  END IF;
  PERFORM "switchbackfn_leave_requests".tell_seen(ARRAY(SELECT v.xmin FROM unnest(_keys) k, LATERAL (SELECT t.xmin FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_current(_gaps bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    IF false THEN
      PERFORM "switchbackfn_leave_requests".require_no_large_object();
    END IF;
    PERFORM "switchbackfn_leave_requests".require_none_missed(0, _gaps) WHERE EXISTS (SELECT FROM "switchbackfn_leave_requests".valid_fences WHERE NOT alone);
    IF false AND FOUND THEN
      PERFORM "switchbackfn_leave_requests".require_unaltered("switchbackfn_leave_requests".has_written_own_tables());
    END IF;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_deferred_rules() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), true) END,
       set_config('DateStyle', "switchbackfn_leave_requests".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_leave_requests".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_leave_requests".own_style('bytea_output'), true) END);
  SET CONSTRAINTS ALL IMMEDIATE;
  RAISE SQLSTATE 'SB200';
EXCEPTION WHEN SQLSTATE 'SB200' THEN
  NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_fit(_items switchbackfn_leave_requests.item[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _item "switchbackfn_leave_requests".item;
BEGIN
  FOREACH _item IN ARRAY _items LOOP
    IF _item.unfit THEN
      RAISE check_violation USING MESSAGE = CASE WHEN _item.record::text IS NULL
        THEN 'it has rows and no root row, or a value that a type of this store reads as another, or lacks, which amend may give it'
        ELSE 'its rows hold something that the record cannot tell exactly' END;
    END IF;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_in_blocks(_used text[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _strayed text[];
BEGIN
  IF _used <@ "switchbackfn_leave_requests".handed() OR NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".fences WHERE authority AND NOT alone) THEN
    RETURN;
  END IF;
  _strayed := "switchbackfn_leave_requests".strayed(_used);
  IF _strayed <> '{}' THEN
    PERFORM "switchbackfn_leave_requests".return_to_blocks(_strayed);
  ELSIF (pg_sequence_last_value('"switchbackmv_leave_requests".put_back_at') BETWEEN "switchbackfn_leave_requests".micros_of(now()) AND "switchbackfn_leave_requests".micros_of(clock_timestamp())) IS NOT TRUE THEN
    RETURN;
  END IF;
  RAISE USING ERRCODE = CASE WHEN _strayed <> '{}' AND pg_current_xact_id_if_assigned() IS NOT NULL THEN '0A000' ELSE '40001' END,
    MESSAGE = format('switchback: %s was set to numbers that another store or shard gives out, and has been put back',
                     coalesce(_strayed[1], 'a sequence')),
    HINT = 'Until contract it stays within its own block, so leave the setval out, or make it after a rollback.';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_kept(_keys switchbackfn_leave_requests.key[], _given switchbackfn_leave_requests.record[], _read switchbackfn_leave_requests.record[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _g "switchbackfn_leave_requests".record;
  _r "switchbackfn_leave_requests".record;
  _knotted boolean := (SELECT NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) AND "switchbackfn_leave_requests".knotted() IS NOT NULL);
BEGIN
  FOR _i IN 1 .. cardinality(_keys) LOOP
    _g := _given[_i];
    _r := _read[_i];
    IF (_g."employee_id" IS NULL) <> (_r."employee_id" IS NULL) THEN
      PERFORM "switchbackfn_leave_requests".refuse_cancelled();
    END IF;
    CONTINUE WHEN _g."employee_id" IS NULL;

    IF _knotted THEN
      PERFORM "switchbackfn_leave_requests".require_ties_kept('public.leave_requests', '(t."employee_id", t."id") = (r."employee_id", r."id")', ARRAY['employee_id', 'id', 'first_day', 'days', 'reason', 'status', 'note', 'revision']::text[], ARRAY(SELECT ROW(t.*)::"switchbackfn_leave_requests".row_0 FROM (WITH record AS (SELECT r."employee_id" AS "employee_id", r."id" AS "id", r."first_day" AS "first_day", r."days" AS "days", r."reason" AS "reason", r."status" AS "status", r."note" AS "note", r."revision" AS "revision" FROM (SELECT (_g).*) r WHERE r."employee_id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."id"::bigint AS "id", q."first_day"::date AS "first_day", q."days"::integer AS "days", q."reason"::text AS "reason", q."status"::text AS "status", q."note"::text AS "note", q."revision"::integer AS "revision" FROM (
SELECT "employee_id", "id", "first_day", "days", "reason", "status", "note", "revision" FROM record
) q) t WHERE (t."employee_id", t."id") IS NOT NULL));
    END IF;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_no_doubt() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".refuse_for_other_links() FROM "switchbackmv_leave_requests".links WHERE doubt;
  DELETE FROM "switchbackmv_leave_requests".riders WHERE NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".links WHERE doubt);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_no_hidden_rows(_names text[]) RETURNS void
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

CREATE FUNCTION switchbackfn_leave_requests.require_no_large_object() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_largeobject_metadata WHERE age(xmin) <= 0)
     AND EXISTS (SELECT FROM "switchbackmv_leave_requests".fences WHERE NOT alone) THEN
    RAISE feature_not_supported USING HINT = 'Store it in a bytea column.',
      MESSAGE = 'switchback: until contract no large object can be made, since the old store would not get it';
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_no_late_load(_links integer[]) RETURNS void
    LANGUAGE plpgsql
    SET jit TO 'off'
    AS $$
DECLARE
  _seen "switchbackfn_leave_requests".loads_seen[] := ARRAY(
    SELECT s FROM "switchbackfn_leave_requests".loads_seen s
    WHERE link = ANY (_links) AND epoch = (SELECT max(epoch) FROM "switchbackmv_leave_requests".fences f WHERE f.link = s.link AND authority));
BEGIN
  IF cardinality(_seen) = 0 THEN
    RETURN;
  END IF;
  -- In this order, and in a snapshot each, since one may commit in between.
  PERFORM FROM (-- The transactions that have changed our triggers. No mark shows that until they commit, and they pass no fence.
SELECT DISTINCT coalesce(l.pid, 0) AS pid, l.virtualtransaction AS transaction,
       coalesce('pid ' || l.pid || ' (' || concat_ws(', ', a.usename, nullif(a.application_name, ''), 'with our triggers off') || ')',
                'a prepared transaction') AS description
FROM pg_trigger g JOIN pg_locks l ON l.transactionid = g.xmax AND l.granted LEFT JOIN pg_stat_activity a USING (pid)
WHERE tgfoid IN (SELECT oid FROM pg_proc WHERE pronamespace = to_regnamespace('"switchbackfn_leave_requests"'))
  AND (a.usename, a.application_name) IS DISTINCT FROM (session_user, 'switchback')) o;
  IF NOT FOUND THEN
    PERFORM FROM (-- The mark is not the fingerprint, which each TRUNCATE moves, so that a long pass would never count.
SELECT l.link, now AS mark, c.upto AS after
FROM "switchbackmv_leave_requests".links l
CROSS JOIN md5(concat(ARRAY(SELECT "switchbackfn_leave_requests".capture_mark(to_regclass(relation)) FROM "switchback_leave_requests".trigger_marks ORDER BY relation),
                      ARRAY(SELECT concat(p.copy, ' ', g.xmin) FROM "switchback_leave_requests".partition_marks p LEFT JOIN pg_trigger g ON g.oid = p.copy
                            WHERE p.mark <> g.xmin::text OR -- A condition on its mark p. A partition that is dropped or detached takes its rows along, and no trigger sees them go.
(p.mark = 'left' OR NOT EXISTS (SELECT FROM pg_trigger WHERE oid = p.copy AND pg_partition_root(tgrelid) = to_regclass(p.relation))) ORDER BY p.copy))) now
LEFT JOIN "switchbackfn_leave_requests".loads_carried c ON (c.link, c.mark) = (l.link, now)
WHERE EXISTS (-- Of those, the ones that someone is known to have had a hand in. A restore from a dump gives every trigger another number, but keeps
-- how it is enabled.
SELECT relation FROM "switchback_leave_requests".trigger_marks m, "switchbackfn_leave_requests".capture_mark(to_regclass(relation)) now
WHERE relation IN (-- The tables whose rows may have changed in their own layout alone.
SELECT relation FROM "switchbackfn_leave_requests".bypassed UNION SELECT relation FROM "switchback_leave_requests".partition_marks p WHERE -- A condition on its mark p. A partition that is dropped or detached takes its rows along, and no trigger sees them go.
(p.mark = 'left' OR NOT EXISTS (SELECT FROM pg_trigger WHERE oid = p.copy AND pg_partition_root(tgrelid) = to_regclass(p.relation))))
  AND (bypassed OR split_part(mark, ' ', 1) = split_part(now, ' ', 1)
       OR translate(mark, '0123456789', '') IS DISTINCT FROM translate(now, '0123456789', '')
       OR EXISTS (SELECT FROM "switchback_leave_requests".partition_marks p WHERE (p.relation, p.mark) = (m.relation, 'left')))) AND (c.link IS NULL OR c.upto IS NOT NULL)
  AND (l.verified_round = l.round AND starts_with(l.verdict_fingerprint, "switchbackfn_leave_requests".fingerprint())
       AND NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".differences d WHERE d.link = l.link)) IS NOT TRUE) u JOIN unnest(_seen) s USING (link) WHERE u.mark IS DISTINCT FROM s.mark;
  END IF;
  IF FOUND THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'a load with our triggers off has just begun';
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_no_orphan(_link integer) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
BEGIN
  IF "switchbackfn_leave_requests".has_orphan(_link) THEN
    PERFORM "switchbackfn_leave_requests".refuse_for_doubt();
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_no_partition_gone() RETURNS void
    LANGUAGE plpgsql
    SET jit TO 'off'
    AS $$
BEGIN
  IF pg_stat_get_xact_tuples_deleted('pg_inherits'::regclass) > 0 OR NOT current_setting('track_counts')::boolean THEN
    PERFORM "switchbackfn_leave_requests".refuse_untriggered(format('a partition has left the moving %s', relation),
      'Delete the rows instead. Or run this directly on the old store, where it has one copy until it is carried, in about a minute.')
    FROM (WITH held AS MATERIALIZED (SELECT * FROM pg_lock_status() WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock')
          SELECT f.relation FROM "switchbackfn_leave_requests".moving_family f JOIN held ON held.relation = id
          WHERE relkind = 'p' AND EXISTS (SELECT FROM held WHERE classid = 'pg_trigger'::regclass AND objid NOT IN (SELECT oid FROM pg_trigger))
            -- A partitioned index and any trigger leave the same traces. But a table also takes its row type along, or now stands alone.
            AND EXISTS (SELECT FROM held LEFT JOIN pg_class c ON c.oid = held.relation
                        WHERE classid = 'pg_type'::regclass AND objid NOT IN (SELECT oid FROM pg_type)
                           OR c.relkind IN ('r', 'p') AND "switchbackfn_leave_requests".is_own_row(c.xmin) AND c.oid NOT IN (SELECT id FROM "switchbackfn_leave_requests".moving_family))) f;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_no_rewrite(_names text[], _only_used boolean DEFAULT false) RETURNS boolean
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
    RAISE serialization_failure USING CONSTRAINT = 'switchback_rewritten', SCHEMA = 'leave_requests',
      MESSAGE = format('switchback: %s was rewritten after this transaction took its snapshot', _table), HINT = 'Retry the transaction.';
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_none_missed(_link integer, _gaps bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _ended bigint := pg_snapshot_xmin(pg_current_snapshot())::text;
  _given bigint := "switchbackfn_leave_requests".given_xids();
  _is_whole boolean := true;
  _entry bigint;
  _xid bigint;
  _status text;
  _beside integer;
  _ignored text;
BEGIN
  FOR _number IN 1 .. CASE WHEN "switchbackfn_leave_requests".none_is_lost() THEN 0 ELSE "switchbackfn_leave_requests".in_slot(0) END LOOP
    _entry := "switchbackfn_leave_requests".in_slot(_number);
    _xid := "switchbackfn_leave_requests".xid_in(_entry);
    CONTINUE WHEN _xid <= 0;
    _status := "switchbackfn_leave_requests".status_of(_xid, _given);
    CONTINUE WHEN (_status = 'aborted' OR _status = 'in progress' AND "switchbackfn_leave_requests".keeps_locks(_entry) AND "switchbackfn_leave_requests".link_in(_entry) = _link) IS NOT TRUE;
    _is_whole := false;
    -- A holder that is refused empties its slot and then rolls back, and may have done both since the slot was read.
    CONTINUE WHEN "switchbackfn_leave_requests".xid_in("switchbackfn_leave_requests".in_slot(_number)) <> _xid;
    IF "switchbackfn_leave_requests".link_in(_entry) = _link THEN
      PERFORM "switchbackfn_leave_requests".refuse_for_doubt();
    END IF;
    IF EXISTS (SELECT FROM "switchbackfn_leave_requests".valid_fences WHERE slice = "switchbackfn_leave_requests".link_in(_entry) * 16 AND NOT alone) THEN
      _beside := "switchbackfn_leave_requests".link_in(_entry);
    END IF;
  END LOOP;
  IF _is_whole AND "switchbackfn_leave_requests".in_slot(0) > 8 AND NOT current_setting('transaction_read_only')::boolean
     AND _ended > coalesce(pg_sequence_last_value('"switchbackfn_leave_requests".whole_below'), 0) + 8 THEN
    _ignored := "switchbackfn_leave_requests".note_none_lost(_ended);
  END IF;
  IF _beside IS NOT NULL THEN
    PERFORM "switchbackfn_leave_requests".require_bystander(_beside);
  END IF;
  IF "switchbackfn_leave_requests".gaps(_link) IS DISTINCT FROM _gaps THEN
    RAISE serialization_failure USING MESSAGE = 'switchback: it may have missed a commit that was completed late',
      HINT = 'Retry the transaction.';
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_none_shared() RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _name text := (
    SELECT name FROM unnest("switchbackfn_leave_requests".handed()) name JOIN pg_sequence ON seqrelid = name::regclass
    WHERE "switchbackfn_leave_requests".draws() AND -- Whether the old store may go on drawing from the sequence seqrelid: no moving column owns it, or something else names it.
(NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, refclassid) = ('pg_class'::regclass, seqrelid, classid) AND refobjid = ANY (ARRAY['public.leave_requests']::text[]::regclass[]))
 OR EXISTS (SELECT FROM pg_depend LEFT JOIN pg_attrdef d ON (d.tableoid, d.oid) = (classid, objid)
            WHERE (refclassid, refobjid) = ('pg_class'::regclass, seqrelid)
              AND (coalesce(pg_partition_root(adrelid), adrelid) = ANY (ARRAY['public.leave_requests']::text[]::regclass[])) IS NOT TRUE
              AND (pg_identify_object(classid, objid, 0)).identity !~ '\mswitchback[a-z]*_')
 OR EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_'
              AND (strpos(lower(prosrc), (SELECT lower(relname) FROM pg_class WHERE oid = seqrelid)) > 0
                   OR prosrc ~* 'pg_get_serial_sequence' AND prosrc ~* 'nextval'))) LIMIT 1);
BEGIN
  IF _name IS NOT NULL THEN
    RAISE SQLSTATE 'SB409' USING MESSAGE = format(
      'something that may stay has begun to use the sequence %s, whose values would jump in the old store;'
      ' give it a sequence of its own, or run rollback --all and start again', _name);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_portable(_keys switchbackfn_leave_requests.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF NOT "switchbackfn_leave_requests".is_portable(_keys) THEN
    RAISE program_limit_exceeded USING HINT = 'Split it up.', MESSAGE = format(
      'switchback: until contract, one transaction may write %s records of %s in all',
      20000, pg_size_pretty(16777216::bigint));
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_reconciling(_link integer, _epoch bigint) RETURNS void
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".require_valid(_link);
  IF NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".links WHERE link = _link AND readmit = _epoch AND reconciling) THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the readmit has ended, or a later one has begun';
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_same(_keys switchbackfn_leave_requests.key[], _given switchbackfn_leave_requests.record[], _read switchbackfn_leave_requests.record[]) RETURNS void
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  FOR _i IN 1 .. cardinality(_keys) LOOP
    IF NOT "switchbackfn_leave_requests".same(_given[_i], _read[_i]) THEN
      RAISE check_violation USING CONSTRAINT = 'switchback_misfit', MESSAGE = format(
        'stored and read back, it differs in %s',
        coalesce((SELECT string_agg(g.key, ', ') FROM json_each("switchbackfn_leave_requests".as_json_or_text(_given[_i])) g
                  JOIN json_each("switchbackfn_leave_requests".as_json_or_text(_read[_i])) r USING (key) WHERE g.value::text <> r.value::text), 'whether it exists'));
    END IF;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_same_amendment(_stamps bigint[]) RETURNS void
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  IF coalesce(_stamps[16 + 1], 0) <> "switchbackfn_leave_requests".amendment() THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'one of the stores has yet to take in an amendment';
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_shareable(_lands boolean DEFAULT false) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF (CASE WHEN -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) THEN "switchbackfn_leave_requests".runs_users_code_when_planned() ELSE "switchbackfn_leave_requests".runs_users_code() END)
     OR _lands AND "switchbackfn_leave_requests".has_deferred_key_that_stays() THEN
    RAISE lock_not_available USING MESSAGE = 'the tables'' triggers or functions could tell that clients share a transaction, so each gets its own';
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_ties_kept(_name text, _same_row text, _stored text[], _rows anyarray) RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _tie record;
  _broken boolean;
BEGIN
  FOR _tie IN
    SELECT conname, confrelid::regclass AS parent, string_agg(format('p.%I = r.%I', theirs, ours), ' AND ') AS is_parent,
           string_agg(format('t.%I = r.%1$I', ours), ' AND ') AS still_refers
    FROM pg_constraint f JOIN (VALUES (to_regclass('public.leave_requests'), ARRAY['employee_id', 'id']::text[])) parent(id, key) ON parent.id = confrelid,
         unnest("switchbackfn_leave_requests".column_names(conrelid, conkey), "switchbackfn_leave_requests".column_names(confrelid, confkey)) pair(ours, theirs)
    WHERE contype = 'f' AND conrelid = to_regclass(_name) AND NOT ARRAY[confdeltype, confupdtype] <@ '{a,r}'
      AND "switchbackfn_leave_requests".column_names(confrelid, confkey) <> parent.key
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

CREATE FUNCTION switchbackfn_leave_requests.require_two_copies(_changed text) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF (CASE WHEN _changed IS NOT NULL THEN EXISTS (SELECT FROM "switchbackfn_leave_requests".valid_fences WHERE NOT alone) END) THEN
    RAISE feature_not_supported USING
      MESSAGE = 'switchback: from cutover until contract the schema may not change, since a rollback would lose that',
      DETAIL = format('The transaction has changed %s.', _changed),
      HINT = 'Run switchback rollback, make the change, and run amend and cutover. Or make it after contract.'
             ' To write without a trigger of your own, disable that one by its name.';
  END IF;
  -- Another session may have turned our triggers off.
  IF pg_current_xact_id_if_assigned() IS NOT NULL AND "switchbackfn_leave_requests".may_have_passed_triggers() THEN
    PERFORM "switchbackfn_leave_requests".require_watched_writes() WHERE EXISTS (SELECT FROM "switchbackfn_leave_requests".valid_fences WHERE NOT alone);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_unaltered(_wrote_others boolean) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".require_only_members() WHERE _wrote_others;
  IF NOT _wrote_others AND current_setting('track_counts')::boolean AND NOT EXISTS (
    SELECT FROM unnest('{pg_class, pg_attribute, pg_depend, pg_constraint, pg_type, pg_enum, pg_proc, pg_trigger}'::regclass[]) id
    WHERE pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id) > 0)
  THEN
    RETURN;
  END IF;
  IF (CASE WHEN "switchbackfn_leave_requests".facts_are_known() THEN "switchbackfn_leave_requests".shape() <> '' ELSE EXISTS (SELECT FROM "switchbackfn_leave_requests".redefined) END) THEN
    RAISE feature_not_supported USING
      MESSAGE = 'switchback: from cutover until contract a group''s schema may not change, since a rollback would lose that',
      HINT = 'Run switchback rollback, make the change, and run amend and cutover. Or make it after contract.';
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_unicode(_keys switchbackfn_leave_requests.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM convert_to(_keys::text, 'UTF8');
EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
  RAISE character_not_in_repertoire USING MESSAGE = 'switchback: a move cannot carry a key with bytes that are no Unicode text',
    HINT = 'Spell it in UTF-8, or write it after contract.';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_unreferred(_name text, _table text, _same_row text, _own text[], _gone anyarray, _changed anyarray) RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _key record;
  _broken boolean;
  _trigger name;
BEGIN
  IF false AND NOT (SELECT open FROM "switchback_leave_requests".fences WHERE slice = 0) THEN
    RETURN;
  END IF;
  FOR _key IN SELECT * FROM "switchbackfn_leave_requests".references_to(_name, _own) LOOP
    EXECUTE format('SELECT EXISTS (SELECT FROM unnest($1) r JOIN %s t ON %s WHERE %s)', _table, _same_row, _key.referred) INTO _broken USING _gone || _changed;
    IF _broken THEN
      RAISE foreign_key_violation USING MESSAGE = format(
        'it changes the key of a row of %s, which %I on %s would not follow', _name, _key.name, _key.child);
    END IF;
  END LOOP;
  -- A move's landing watches its triggers itself. 8 is DELETE.
  SELECT tgname INTO _trigger FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
  WHERE false AND _gone IS NOT NULL AND tgrelid = to_regclass(_name) AND NOT tgisinternal AND tgtype & 8 = 8 AND tgenabled <> 'D'
    AND pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_';
  IF FOUND THEN
    RAISE restrict_violation USING MESSAGE = format('it changes the key of a row of %s, which the trigger %I would take for a delete', _name, _trigger);
  END IF;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.require_valid(_link integer) RETURNS void
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".valid_fences WHERE slice = _link * 16) THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the server has restarted, and waits for the controllers to readmit it';
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.require_values_stay(_name text, _table text, _same_record text, _same_row text, _stored text[], _rows anyarray) RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _key record;
  _broken boolean;
BEGIN
  FOR _key IN SELECT *, (SELECT string_agg(format('t.%I = r.%1$I', c), ' AND ') FROM unnest(columns) c) AS same_value
              FROM "switchbackfn_leave_requests".references_to(_name, ARRAY['public.leave_requests']::text[]) WHERE acts AND NOT to_primary_key AND columns <@ _stored LOOP
    EXECUTE format('SELECT EXISTS (SELECT FROM unnest($1) r JOIN %1$s t ON %2$s AND %3$s AND NOT %4$s WHERE %5$s OR EXISTS (SELECT FROM %1$s t WHERE %4$s AND %5$s))',
                   _table, _key.same_value, _same_record, _same_row, _key.referred) INTO _broken USING _rows;
    IF _broken THEN
      RAISE foreign_key_violation USING MESSAGE = format(
        'the write moves a value of %s to another row, and the action of %I would take or change rows of %s', _name, _key.name, _key.child);
    END IF;
  END LOOP;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.require_watched_writes() RETURNS void
    LANGUAGE plpgsql
    SET jit TO 'off'
    AS $$
DECLARE
  _table record;
BEGIN
  FOR _table IN
    WITH held AS MATERIALIZED (
      SELECT relation AS id, bool_or(mode = 'RowExclusiveLock') AS as_writer FROM pg_lock_status()
      WHERE pid = pg_backend_pid() AND mode NOT IN ('AccessShareLock', 'RowShareLock') GROUP BY 1),
    family AS MATERIALIZED (SELECT f.*, as_writer FROM "switchbackfn_leave_requests".moving_family f JOIN held USING (id))
    SELECT id::regclass, relation, cardinality(line) = 1 AS has_the_name, relispartition, "switchbackfn_leave_requests".is_watched(id) AS is_watched,
           "switchbackfn_leave_requests".is_own_row(written_by) AS is_altered, line,
           relispartition AND relfilenode NOT IN (0, id) AND relfilenode NOT IN (SELECT h.id FROM held h WHERE h.id IS NOT NULL)
             AND NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (id, 'switchback_truncate')) AS may_be_emptied,
           as_writer AND (NOT current_setting('track_counts')::boolean
                          OR EXISTS (SELECT FROM family leaf WHERE f.id = ANY (leaf.line) AND "switchbackfn_leave_requests".has_changed_rows(leaf.id))) AS is_written,
           EXISTS (SELECT FROM pg_inherits WHERE inhrelid = ANY (trim_array(line, 1)) AND "switchbackfn_leave_requests".is_own_row(xmin)) AS has_come,
           EXISTS (SELECT FROM pg_trigger WHERE tgrelid = id AND tgname ~ '^switchback_(?!newcomer_)' AND "switchbackfn_leave_requests".is_own_row(xmin)) AS is_switched
    FROM family f
  LOOP
    IF NOT _table.has_the_name AND NOT _table.relispartition THEN
      PERFORM "switchbackfn_leave_requests".refuse_untriggered(format('%s inherits from the moving %s', _table.id, _table.relation),
                                         'Make it a table of its own until contract.')
      WHERE NOT _table.is_watched AND (_table.has_come OR _table.is_written OR _table.is_altered);
    ELSIF _table.has_the_name AND (_table.is_altered OR _table.is_written) AND (
      "switchbackfn_leave_requests".capture_mark(_table.id) IS NULL OR EXISTS (
        SELECT FROM "switchback_leave_requests".trigger_marks
        WHERE relation <> _table.relation AND split_part(mark, ' ', 1) = split_part("switchbackfn_leave_requests".capture_mark(_table.id), ' ', 1)))
    THEN
      PERFORM "switchbackfn_leave_requests".refuse_untriggered(format('another table has taken the name of the moving %s', _table.relation),
                                         'Replace the rows and keep the table. Or run rollback --all first, and start again afterwards.');
    ELSIF (CASE WHEN NOT _table.is_watched THEN _table.is_switched OR _table.is_written OR _table.is_altered
                ELSE _table.is_switched AND (_table.is_written OR _table.is_altered) AND NOT _table.has_come END) THEN
      PERFORM "switchbackfn_leave_requests".refuse_untriggered(format('our triggers on %s have been turned off or on', _table.id),
        'To write without a trigger of your own, disable that one by its name. If ours are off, enable them in a transaction of its own.');
    ELSIF (CASE WHEN _table.may_be_emptied AND _table.is_altered THEN NOT _table.has_come OR "switchbackfn_leave_requests".was_born_watched(_table.line) END) THEN
      PERFORM "switchbackfn_leave_requests".refuse_untriggered(format('the new partition %s was truncated before it had our triggers', _table.id), 'Use DELETE.');
    END IF;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.resend(_parts text[]) RETURNS void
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '100ms'
    AS $$
DECLARE
  _keys "switchbackfn_leave_requests".key[];
BEGIN
  PERFORM "switchback_leave_requests".share_structure(), "switchback_leave_requests".share_carrier();
  _keys := ARRAY(SELECT key FROM (SELECT DISTINCT unnest("switchbackfn_leave_requests".keys_of(_parts)) AS key) k WHERE "switchbackfn_leave_requests".is_served(key) ORDER BY 1);
  PERFORM "switchbackfn_leave_requests".bump(_keys, 1);
  PERFORM "switchbackfn_leave_requests".post(_keys, false);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.rest_sequences(_epoch bigint) RETURNS text
    LANGUAGE plpgsql
    SET lock_timeout TO '500ms'
    AS $$
DECLARE
  _held "switchbackmv_leave_requests".drawing;
  _s record;
  _locked text[];
  _place bigint;
  _places bigint[] := array_fill(NULL::bigint, ARRAY[cardinality(ARRAY['public.leave_requests_id_seq']::text[])]);
BEGIN
  IF NOT "switchbackfn_leave_requests".is_closed_between(_epoch, _epoch) OR "switchbackfn_leave_requests".draws() OR "switchbackfn_leave_requests".handed() = '{}' THEN
    RETURN NULL;
  END IF;
  SELECT * INTO _held FROM "switchbackmv_leave_requests".drawing;
  _locked := "switchbackfn_leave_requests".lock_sequences(ARRAY(SELECT name FROM unnest(ARRAY['public.leave_requests_id_seq']::text[]) name, "switchbackfn_leave_requests".handed() WHERE name = ANY (handed)));
  FOR _s IN
    SELECT name, n, seqrelid::regclass AS id,
           least(seqmax, greatest(_held.rested[n], "switchbackfn_leave_requests".resting_place(value, least(seqmax, most))))::bigint AS rest
    FROM "switchbackmv_leave_requests".links, "switchbackfn_leave_requests".values_in(peer_sequences) JOIN "switchbackfn_leave_requests".blocks() USING (name, n) JOIN pg_sequence ON seqrelid = name::regclass,
      "switchbackfn_leave_requests".handed()
    WHERE name = ANY (handed) AND value IS NOT NULL
  LOOP
    _place := "switchbackfn_leave_requests".place_of(_s.id);
    CONTINUE WHEN _place >= _s.rest;
    _held.uncalled := _held.uncalled || ARRAY(SELECT _s.name WHERE pg_sequence_last_value(_s.id) IS NULL);
    PERFORM setval(_s.id, _s.rest);
    -- Direct SQL may have drawn from one that is not locked, just between those steps.
    _places[_s.n] := CASE WHEN _s.name = ANY (_locked) THEN _place ELSE "switchbackfn_leave_requests".ahead_of(_s.name, _place, 32) END;
  END LOOP;
  IF _held.passed_at IS DISTINCT FROM _epoch THEN
    RETURN NULL;
  END IF;
  PERFORM "switchbackfn_leave_requests".note_sequences(0, "switchbackfn_leave_requests".report_of(_places, "switchbackfn_leave_requests".noted_round()));
  UPDATE "switchbackmv_leave_requests".drawing SET uncalled = _held.uncalled;
  RETURN ROW("switchbackfn_leave_requests".report_of(
    ARRAY(SELECT CASE WHEN name = ANY (handed) THEN value END FROM "switchbackmv_leave_requests".links, "switchbackfn_leave_requests".values_in(peer_sequences), "switchbackfn_leave_requests".handed() ORDER BY n),
    "switchbackfn_leave_requests".noted_round()), _held.uncalled)::"switchbackfn_leave_requests".passing;
EXCEPTION WHEN lock_not_available THEN
  RAISE SQLSTATE 'SB503' USING MESSAGE = 'a sequence is in use';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.restamp(_parts text[]) RETURNS void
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
    SET lc_monetary TO 'C'
    AS $$
#variable_conflict use_column
BEGIN
  UPDATE "switchback_leave_requests".versions t SET epoch = f.epoch, counter = t.counter + 1
  FROM unnest("switchbackfn_leave_requests".keys_of(_parts)) k, "switchbackmv_leave_requests".fences f
  WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND f.slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND t.epoch < f.epoch;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.resting_place(_place bigint, _most bigint) RETURNS numeric
    LANGUAGE sql
    RETURN ((_place)::numeric + div((((LEAST(_most, CASE WHEN ((_place)::double precision < ((2)::double precision ^ (52)::double precision)) THEN '9007199254740992'::bigint ELSE NULL::bigint END))::numeric - (_place)::numeric) * (CASE WHEN false THEN 2 ELSE 3 END)::numeric), (4)::numeric));

CREATE FUNCTION switchbackfn_leave_requests.return_to_blocks(_names text[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _s record;
BEGIN
  FOR _s IN
    SELECT name, least(seqmax, first + ceil(greatest(past - first, 0) / seqincrement) * seqincrement)::bigint AS home
    FROM "switchbackmv_leave_requests".drawing, "switchbackfn_leave_requests".blocks() JOIN pg_sequence ON seqrelid = name::regclass,
      LATERAL (SELECT greatest(start, seqstart)::numeric AS first,
                      "switchbackfn_leave_requests".past_unreported(greatest(low[n], "switchbackfn_leave_requests".place_of(seqrelid)), most) AS past) p
    WHERE name = ANY (_names)
  LOOP
    PERFORM pg_advisory_xact_lock(1398227473, _s.name::regclass::integer);
    CONTINUE WHEN "switchbackfn_leave_requests".strayed(ARRAY[_s.name]) = '{}';
    PERFORM setval('"switchbackmv_leave_requests".put_back_at', "switchbackfn_leave_requests".micros_of(clock_timestamp())), setval(_s.name, _s.home, false);
    PERFORM setval('"switchbackmv_leave_requests".put_back_at', "switchbackfn_leave_requests".micros_of(clock_timestamp()));
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.review_keys() RETURNS void
    LANGUAGE plpgsql
    SET lock_timeout TO '50ms'
    AS $$
BEGIN
  BEGIN
    DELETE FROM "switchbackfn_leave_requests".unfinished_keys;
    PERFORM "switchbackfn_leave_requests".order_keys();
    INSERT INTO "switchbackfn_leave_requests".unfinished_keys SELECT FROM "switchbackfn_leave_requests".unjoined_keys LIMIT 1;
  EXCEPTION WHEN lock_not_available THEN
    INSERT INTO "switchbackfn_leave_requests".unfinished_keys DEFAULT VALUES;
  END;
  PERFORM "switchbackfn_leave_requests".note_keys_left();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.rider_of(_parts jsonb) RETURNS switchbackfn_leave_requests.parcel
    LANGUAGE sql STABLE
    AS $$
  SELECT ROW(0, NULL, NULL, NULL, NULL, _parts, NULL, NULL, NULL, NULL)::"switchbackfn_leave_requests".parcel
$$;

CREATE FUNCTION switchbackfn_leave_requests.riders_afresh(_link integer) RETURNS SETOF switchbackfn_leave_requests.parcel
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
    SET lc_monetary TO 'C'
    AS $_$
DECLARE
  _readmit record;
  _other text;
  _part jsonb;
  _parcel "switchbackfn_leave_requests".parcel;
BEGIN
  IF EXISTS (SELECT FROM "switchbackmv_leave_requests".links WHERE doubt) THEN
    RETURN;
  END IF;
  IF 1 > 1 THEN
    RETURN QUERY SELECT p.* FROM "switchbackfn_leave_requests".backlog_of_others(_link) page, "switchbackfn_leave_requests".pack_with_riders(_link, page, false) p;
  END IF;
  SELECT epoch, xmin AS began INTO _readmit FROM "switchbackmv_leave_requests".fences WHERE slice = _link * 16;
  FOR _other IN SELECT "switchbackfn_leave_requests".other_moves() LOOP
    FOR _part IN EXECUTE format('SELECT %s.parts_from_before($1)', _other) USING _readmit.began LOOP
      _parcel.size := 0;
      _parcel.settled := "switchbackfn_leave_requests".riding(
        _link, ARRAY["switchbackfn_leave_requests".rider_of(jsonb_build_object('before_readmit', _readmit.epoch, 'missing_part', _part))], false);
      RETURN NEXT _parcel;
    END LOOP;
  END LOOP;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.riders_after(_link integer, _digest text, OUT ends text[], OUT parcel switchbackfn_leave_requests.parcel) RETURNS record
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  SELECT ARRAY[digest], ROW(run, taken_at, NULL, parcels)::text INTO ends, parcel.settled
  FROM "switchbackmv_leave_requests".riders WHERE link = _link AND digest > _digest ORDER BY digest LIMIT 1;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.riders_due(_link integer) RETURNS SETOF text
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF 1 > 1 AND EXISTS (SELECT FROM "switchbackmv_leave_requests".links WHERE link = _link AND doubt) THEN
    PERFORM "switchbackfn_leave_requests".refuse_for_other_links() FROM "switchbackmv_leave_requests".links WHERE "switchbackfn_leave_requests".awaits_riders(link);
    RETURN QUERY SELECT digest FROM "switchbackmv_leave_requests".riders WHERE link <> _link GROUP BY digest ORDER BY max(taken_at::text::numeric) DESC;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.riding(_link integer, _parcels switchbackfn_leave_requests.parcel[], _of_all boolean) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
  _now xid8 := pg_snapshot_xmax(pg_current_snapshot());
  _below xid8 := CASE WHEN _of_all THEN _now ELSE "switchbackfn_leave_requests".settled_below(_link) END;
  _other text;
BEGIN
  FOR _other IN SELECT "switchbackfn_leave_requests".other_moves() LOOP
    EXECUTE format('SELECT least($1, %s.settled_below(NULL))', _other) INTO _below USING _below;
  END LOOP;
  RETURN ROW((SELECT token FROM "switchbackfn_leave_requests".running), _now, CASE WHEN NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".links WHERE doubt) THEN _below END,
             encode(convert_to(_parcels::text, getdatabaseencoding()), 'base64'))::"switchbackfn_leave_requests".riders;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.roll_forward(_link integer, _run bigint, _xid bigint, _number integer, _parcel switchbackfn_leave_requests.parcel) RETURNS text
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '500ms'
    AS $$
#variable_conflict use_column
DECLARE
  _items "switchbackfn_leave_requests".item[];
  _reason text;
  _undoing text;
BEGIN
  IF NOT "switchbackfn_leave_requests".lock_lost(_link, _run, _xid, _number) THEN
    RETURN NULL;
  END IF;
  PERFORM set_config('switchback.landing_1038803020', 'on', true);
  _items := ARRAY(SELECT i FROM unnest("switchbackfn_leave_requests".unpack(_parcel)) i, LATERAL (SELECT (i.key).*) k
                  WHERE i.epoch > 0 AND NOT EXISTS (
                    SELECT FROM "switchback_leave_requests".versions t
                    WHERE t."k1" = k.k1 AND t."k2" = k.k2
                      AND NOT "switchbackfn_leave_requests".is_higher(i.epoch, i.counter, t.epoch, t.counter) OFFSET 0));
  _reason := CASE WHEN _items <> '{}' THEN ("switchbackfn_leave_requests".store_whole(_link, _items, 'alone', NULL)).reason END;
  -- Only on need, since lending locks the tables while the store serves.
  _undoing := CASE WHEN _reason IS NOT NULL THEN "switchbackfn_leave_requests".lend_values(_parcel) END;
  IF _undoing <> '' THEN
    _reason := ("switchbackfn_leave_requests".store_whole(_link, _items, 'alone', NULL)).reason;
    EXECUTE _undoing;
  END IF;
  PERFORM "switchbackfn_leave_requests".keep_added(_parcel, _items) WHERE _reason IS NULL;
  RETURN _reason;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.round() RETURNS bigint
    LANGUAGE sql
    AS $$
  SELECT coalesce(pg_sequence_last_value('"switchbackmv_leave_requests".round'), 0)
$$;

CREATE FUNCTION switchbackfn_leave_requests.row_of(_report bigint[], _row integer) RETURNS bigint[]
    LANGUAGE sql IMMUTABLE
    RETURN CASE WHEN (array_ndims(_report) = 2) THEN (_report)[_row:_row] WHEN (_row = 1) THEN _report ELSE NULL::bigint[] END;

CREATE FUNCTION switchbackfn_leave_requests.row_written_0() RETURNS trigger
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
  _keys "switchbackfn_leave_requests".key[];
  _noted "switchbackfn_leave_requests".key[];
  _batches refcursor;
  _old_side boolean;
  _side text;
  _named boolean;
  _alone boolean;
  _wrote_much boolean;
  _ignored text := "switchbackfn_leave_requests".note_writer();
BEGIN

  IF TG_OP = 'INSERT' THEN

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM (SELECT NEW.*) r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1, k2)::"switchbackfn_leave_requests".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1, k2) k1, k2 FROM ((SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM (SELECT NEW.*) r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL LIMIT 500)) written ORDER BY k1, k2, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1, k2)::"switchbackfn_leave_requests".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1, k2) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1, k2) k1, k2, pg_catalog.max(age) OVER (PARTITION BY k1, k2) AS last_age FROM ((SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM (SELECT NEW.*) r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL)) written ORDER BY k1, k2, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  ELSIF TG_OP = 'UPDATE' THEN

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM (SELECT OLD.*) r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1, k2)::"switchbackfn_leave_requests".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1, k2) k1, k2 FROM ((SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM (SELECT OLD.*) r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL LIMIT 500) UNION ALL (SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 1 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM (SELECT NEW.*) r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL LIMIT 500)) written ORDER BY k1, k2, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1, k2)::"switchbackfn_leave_requests".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1, k2) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1, k2) k1, k2, pg_catalog.max(age) OVER (PARTITION BY k1, k2) AS last_age FROM ((SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM (SELECT OLD.*) r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL) UNION ALL (SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 1 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM (SELECT NEW.*) r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL)) written ORDER BY k1, k2, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  ELSE

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM (SELECT OLD.*) r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1, k2)::"switchbackfn_leave_requests".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1, k2) k1, k2 FROM ((SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM (SELECT OLD.*) r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL LIMIT 500)) written ORDER BY k1, k2, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1, k2)::"switchbackfn_leave_requests".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1, k2) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1, k2) k1, k2, pg_catalog.max(age) OVER (PARTITION BY k1, k2) AS last_age FROM ((SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM (SELECT OLD.*) r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL)) written ORDER BY k1, k2, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  END IF;
  IF _batches IS NOT NULL THEN
    _keys := coalesce("switchbackfn_leave_requests".next_batch(_batches), '{}');
  END IF;

  WHILE _keys <> '{}' LOOP

  IF _keys <> '{}' THEN
    _ignored := "switchbackfn_leave_requests".capture(_keys);
    -- The sizes are as stored, and compression makes a value at most 255 times smaller.
    IF false AND TG_OP <> 'DELETE' THEN
      IF _wrote_much IS NULL THEN
        _wrote_much := (SELECT CASE WHEN true THEN max(pg_column_size(t.*)) ELSE sum(pg_column_size(t.*)) END
                        FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM (SELECT NEW.*) r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t) > 65536;
      END IF;
      IF _wrote_much OR NOT true THEN
        _ignored := "switchbackfn_leave_requests".require_carriable(_keys, _wrote_much);
      END IF;
    END IF;
    IF NOT false AND current_setting('switchback.written_link_1038803020', true) <> '' THEN
      DECLARE
        _rekeyed boolean := TG_LEVEL = 'ROW' AND "switchbackfn_leave_requests".ends_a_move(TG_NAME, TG_RELID);
      BEGIN
        IF TG_OP = 'UPDATE' THEN
          _rekeyed := EXISTS (SELECT row_number() OVER (), ROW(t."employee_id", t."id")::text FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM (SELECT OLD.*) r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t EXCEPT SELECT row_number() OVER (), ROW(t."employee_id", t."id")::text FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM (SELECT NEW.*) r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t);
        END IF;
        -- A routed write ends its own step, after its keys have acted.
        _ignored := "switchbackfn_leave_requests".note_step(
          _keys, _rekeyed, TG_LEVEL = 'STATEMENT' AND pg_trigger_depth() = 1 AND current_setting('switchback.writer_1038803020', true) IS DISTINCT FROM 'routed',
          current_setting('switchback.statement_1038803020', true));
      END;
    END IF;
  END IF;
    _keys := "switchbackfn_leave_requests".next_batch(_batches);
  END LOOP;

  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.rows_of(k switchbackfn_leave_requests.key) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
BEGIN
  RETURN jsonb_build_object('public.leave_requests', (SELECT jsonb_agg(t.*) FROM public.leave_requests t WHERE t."employee_id" = k.k1 AND t."id" = k.k2));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.runs_nothing(_table regclass) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (SELECT bool_and(p.pronamespace = to_regnamespace('"switchbackfn_leave_requests"')) FROM pg_trigger g JOIN pg_proc p ON p.oid = g.tgfoid
          WHERE tgrelid = _table AND NOT tgisinternal AND tgname <> 'switchbackix_truncate') IS TRUE
     AND NOT EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid JOIN pg_type d ON d.oid IN (t.oid, t.typelem) WHERE attrelid = _table AND d.typtype = 'd')
     AND NOT EXISTS (SELECT FROM pg_rewrite WHERE ev_class = _table)
     AND NOT EXISTS (SELECT FROM pg_class WHERE oid = _table AND (relrowsecurity OR relhassubclass));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.runs_users_code() RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _most CONSTANT integer := 32;
  _tables oid[] := ARRAY(
    WITH RECURSIVE reached(id) AS (
      SELECT id::oid FROM (VALUES (to_regclass('public.leave_requests'), ARRAY['employee_id', 'id']::text[])) own(id, key)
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
                   AND (SELECT CASE WHEN pronamespace = to_regnamespace('"switchbackfn_leave_requests"') THEN false
                                    WHEN lanname <> 'plpgsql' THEN true
                                    ELSE NOT "switchbackfn_leave_requests".sees_only_its_row(concat(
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

CREATE FUNCTION switchbackfn_leave_requests.runs_users_code_when_planned() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".runs_users_code();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.same(_a switchbackfn_leave_requests.record, _b switchbackfn_leave_requests.record) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  IF _a."employee_id" IS NULL OR _b."employee_id" IS NULL THEN
    RETURN _a."employee_id" IS NULL AND _b."employee_id" IS NULL;
  END IF;
  IF _a *= _b OR _a::text = _b::text THEN
    RETURN true;
  END IF;
  RETURN "switchbackfn_leave_requests".same_values(_a, _b) OR coalesce(false, false);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.same_values(_a switchbackfn_leave_requests.record, _b switchbackfn_leave_requests.record) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN false;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.save_loaded(_keys switchbackfn_leave_requests.key[]) RETURNS text
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _loads text[] := "switchbackfn_leave_requests".held_loads();
  _loading text[];
BEGIN
  -- A group's key begins with its table.
  _keys := ARRAY(SELECT ROW(k.*)::"switchbackfn_leave_requests".key FROM unnest(_keys) k WHERE to_regtype('"switchbackfn_leave_requests"' || '.member') IS NULL OR k.k1::text = ANY (_loads[2:]));
  _loading := ARRAY(
    SELECT name FROM unnest(_loads[2:]) name WHERE _keys <> '{}' AND EXISTS (
      SELECT FROM pg_trigger WHERE tgrelid IN (SELECT to_regclass(name) UNION SELECT relid FROM pg_partition_tree(to_regclass(name)))
        AND tgname IN ('switchback_insert', 'switchback_update', 'switchback_delete') AND tgenabled IN ('D', 'R')) ORDER BY 1);
  IF _loading <> '{}' THEN
    EXECUTE format('LOCK %s IN SHARE ROW EXCLUSIVE MODE', array_to_string(_loading, ', '));
  END IF;
  PERFORM "switchbackfn_leave_requests".save_rows(ARRAY(
    SELECT unnest("switchbackfn_leave_requests".parts_of(ROW(k.*)::"switchbackfn_leave_requests".key)) FROM unnest(_keys) k
    WHERE _loading <> '{}' OR NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".loads_saved t WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND mark = _loads[1] OFFSET 0)));
  RETURN _loads[1];
END $$;

CREATE FUNCTION switchbackfn_leave_requests.save_rows(_parts text[]) RETURNS void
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
BEGIN
  INSERT INTO "switchback_leave_requests".repairs (label, rows)
  SELECT "switchbackfn_leave_requests".label_of(ROW(k.*)::"switchbackfn_leave_requests".key), jsonb_build_object('public.leave_requests', (SELECT jsonb_agg(t.*) FROM public.leave_requests t WHERE t."employee_id" = k.k1 AND t."id" = k.k2)) FROM unnest("switchbackfn_leave_requests".keys_of(_parts)) k;
  IF "switchbackfn_leave_requests".held_loads() IS NOT NULL THEN
    PERFORM "switchbackfn_leave_requests".note_saved("switchbackfn_leave_requests".keys_of(_parts));
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.save_unproven(k switchbackfn_leave_requests.key, _rows jsonb, _dropped text[], _as text) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  INSERT INTO "switchback_leave_requests".repairs (label, rows)
  SELECT "switchbackfn_leave_requests".label_of(k), jsonb_build_object('link', (0 * 1 + 0 / 1)::integer, _as, r)
  FROM "switchbackfn_leave_requests".without_dropped(_rows, ARRAY(SELECT o FROM unnest(_dropped) o WHERE NOT starts_with(o, 'unproven '))) r
  WHERE r IS DISTINCT FROM (SELECT "switchbackfn_leave_requests".without_dropped(jsonb_build_array(r), _dropped));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.seal(_gaps bigint, _lone text, _numbers text DEFAULT NULL::text) RETURNS switchbackfn_leave_requests.sealing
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
    SET lc_monetary TO 'C'
    AS $$
#variable_conflict use_column
DECLARE
  _own bigint := pg_current_xact_id_if_assigned()::text;
  _keys "switchbackfn_leave_requests".key[];
  _steps "switchbackfn_leave_requests".step[];
  _links integer[];
  _packed "switchbackfn_leave_requests".parcel;
  _taken "switchbackfn_leave_requests".taken_steps;
  _wrote_own_tables boolean := false;
  _prepares boolean;
  _ignored text;
BEGIN
  IF _lone <> '' THEN
    _keys := ARRAY[_lone::"switchbackfn_leave_requests".key];
    _links := ARRAY[current_setting('switchback.written_link_1038803020')::integer];
  ELSIF (CASE WHEN current_setting('transaction_read_only')::boolean THEN "switchbackfn_leave_requests".has_written() ELSE _own IS NOT NULL END) THEN
    IF false THEN
      _ignored := CASE WHEN "switchbackfn_leave_requests".may_be_large() THEN "switchbackfn_leave_requests".require_portable_steps(_own) END;
      _taken := "switchbackfn_leave_requests".take_steps(_own);
      _keys := _taken.keys;
      _steps := _taken.steps;
      _packed := _taken.packed;
      _links := '{0}';
    ELSE
      WITH taken AS (DELETE FROM "switchbackfn_leave_requests".steps t WHERE t.xid = _own RETURNING t.*)
      SELECT array_agg(ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key ORDER BY k."k1", k."k2") FILTER (WHERE step = 0),
             array_agg(DISTINCT (0 * 1 + 0 / 1)::integer) FILTER (WHERE step = 0),
             array_agg(ROW(step, ROW(k."k1", k."k2"), rekeyed, ended, record)::"switchbackfn_leave_requests".step)
               FILTER (WHERE ended OR rekeyed OR step < 0)
      INTO _keys, _links, _steps FROM taken k;
      IF 0 IS NULL AND cardinality(_links) = 1 THEN
        _keys := (SELECT _keys FROM "switchbackmv_leave_requests".fences WHERE slice = _links[1] * 16 AND NOT alone);
      END IF;
    END IF;
  END IF;
  IF _keys IS NULL THEN
    _ignored := "switchbackfn_leave_requests".require_current(_gaps);
    RETURN CASE WHEN _numbers IS NOT NULL THEN "switchbackfn_leave_requests".seal_numbers(_numbers) END;
  ELSIF coalesce(_lone, '') = '' THEN
    -- To measure a few records is to read them, so those are measured once they are packed.
    _ignored := concat("switchbackfn_leave_requests".keep_to_link(_links[1]), "switchbackfn_leave_requests".keep_to_link(_links[cardinality(_links)]),
                       CASE WHEN cardinality(_keys) > 16 AND NOT false THEN "switchbackfn_leave_requests".require_portable(_keys) END,
                       "switchbackfn_leave_requests".close_guard());
  END IF;
  _ignored := CASE WHEN false THEN "switchbackfn_leave_requests".require_no_large_object() END;
  IF (_lone <> '' AND current_setting('switchback.only_its_row_1038803020', true) = 't') IS NOT TRUE THEN
    _wrote_own_tables := "switchbackfn_leave_requests".has_written_own_tables();
  END IF;
  _prepares := "switchbackfn_leave_requests".must_prepare(_wrote_own_tables);
  IF _packed.size IS NULL THEN
    _packed := "switchbackfn_leave_requests".pack(_links[1], _keys, CASE WHEN coalesce(_lone, '') = '' THEN array_fill(_own, ARRAY[cardinality(_keys)]) END);
  END IF;
  _ignored := CASE WHEN octet_length(_packed.records) > 16777216 THEN "switchbackfn_leave_requests".require_portable(_keys) END;
  _packed.sequences := coalesce(_numbers, _packed.sequences);
  RETURN "switchbackfn_leave_requests".seal_packed(_links[1], _packed, _steps, _prepares, _gaps);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.seal_held() RETURNS switchbackfn_leave_requests.sealing
    LANGUAGE plpgsql
    AS $$
DECLARE
  _gaps bigint := pg_catalog.current_setting('switchback.held_1038803020');
  _packed pg_catalog.text := pg_catalog.current_setting('switchback.packed_1038803020', true);
BEGIN
  IF true THEN
    PERFORM "switchbackfn_leave_requests".require_in_blocks("switchbackfn_leave_requests".used_sequences());
  END IF;
  RETURN CASE WHEN _packed OPERATOR(pg_catalog.<>) ''
    THEN "switchbackfn_leave_requests".seal_packed(pg_catalog.current_setting('switchback.written_link_1038803020')::integer, _packed::"switchbackfn_leave_requests".parcel, NULL,
                             false, _gaps)
    ELSE "switchbackfn_leave_requests".seal(_gaps, pg_catalog.current_setting('switchback.lone_1038803020', true)) END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.seal_numbers(_numbers text) RETURNS switchbackfn_leave_requests.sealing
    LANGUAGE plpgsql
    AS $$
DECLARE
  _link integer := (SELECT link FROM "switchbackmv_leave_requests".fences WHERE authority AND NOT alone
                    ORDER BY link::text IS DISTINCT FROM current_setting('switchback.first_link', true), link LIMIT 1);
  _stamps bigint[] := ARRAY(SELECT CASE WHEN authority THEN stamp END FROM "switchbackmv_leave_requests".fences WHERE link = _link ORDER BY bucket);
  _parcel "switchbackfn_leave_requests".parcel;
BEGIN
  _parcel := ROW(0, _stamps || "switchbackfn_leave_requests".amendment()::bigint, '{}', '{}', '{}', '{}', '{}', '{}', _numbers);
  RETURN ROW(_link, (SELECT admitted_at FROM "switchbackmv_leave_requests".links WHERE link = _link), 0, array_to_string(_stamps, ',', '0'), NULL,
             convert_to(_parcel::text, getdatabaseencoding()) || '\x00'::bytea)::"switchbackfn_leave_requests".sealing;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.seal_packed(_link integer, _packed switchbackfn_leave_requests.parcel, _steps switchbackfn_leave_requests.step[], _prepares boolean, _gaps bigint) RETURNS switchbackfn_leave_requests.sealing
    LANGUAGE plpgsql
    AS $$
DECLARE
  _run bigint := (SELECT admitted_at FROM "switchbackmv_leave_requests".links WHERE link = _link);
  _own bigint := pg_current_xact_id()::text;
  -- A lone routed write has no units, and no savepoint.
  _noted "switchbackfn_leave_requests".unplaced := CASE WHEN _packed.units IS NOT NULL THEN "switchbackfn_leave_requests".note_unplaced(_link, _own, _packed.keys) END;
  _innermost bigint := _noted.writer::text;
  -- An error under a savepoint frees only what was locked there. So the slot gets the xid of the innermost one.
  _xid bigint := _own + coalesce(_innermost - _own & 4294967295, 0);
  _parcel bytea := convert_to(_packed::text, getdatabaseencoding()) || '\x00'::bytea
                   || convert_to(coalesce(_steps::text, ''), getdatabaseencoding());
  _hold_millis integer := 4000 + _packed.size + 2 * coalesce(cardinality(_steps), 0) + length(_parcel) / 2000;
  _sealed "switchbackfn_leave_requests".sealing := ROW(_link, _run, _xid, array_to_string(trim_array(_packed.stamps::bigint[], 1), ',', '0'),
                                CASE WHEN _prepares THEN "switchbackfn_leave_requests".prepared_name(_link, _run, _xid, _hold_millis) END,
                                _parcel);
  _ignored text := concat(
    -- An expression for the end of a call that fires the user's triggers, which may have hidden the server's warnings.
CASE WHEN current_setting('client_min_messages') = 'error' THEN set_config('client_min_messages', 'warning', false) END,
    CASE WHEN current_setting('synchronous_commit') = 'off' THEN set_config('synchronous_commit', 'on', true) END,
    -- It frees the rows of a holder that is paused or cut off, once the landing has had its time.
    set_config('idle_in_transaction_session_timeout', _hold_millis::text, true),
    "switchbackfn_leave_requests".take_slot(_link, CASE WHEN _prepares THEN -_xid ELSE _xid END, _gaps));
  _place bigint := "switchbackfn_leave_requests".count_up('"switchbackmv_leave_requests".places', _packed.size);
BEGIN
  IF _innermost IS NULL THEN
    INSERT INTO "switchbackmv_leave_requests".journal VALUES (_link, _place, _packed.keys);
  ELSE
    UPDATE "switchbackmv_leave_requests".journal SET place = _place WHERE ctid = _noted.at;
  END IF;
  RETURN _sealed;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.sees_all_rows(_names text[]) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_hidden_rows(_names);
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.sees_only_its_row(_source text) RETURNS boolean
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

CREATE FUNCTION switchbackfn_leave_requests.send_back_amended(k switchbackfn_leave_requests.key, _rows jsonb) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF (SELECT reconciling FROM "switchbackmv_leave_requests".links WHERE link = (0 * 1 + 0 / 1)::integer) AND EXISTS (
    SELECT r ->> 'relation', jsonb_object_keys(r -> 'values') FROM "switchbackfn_leave_requests".without_dropped(_rows, ARRAY(TABLE "switchbackfn_leave_requests".unusable_origins)) r
    WHERE r -> 'returned' IS NOT NULL
    EXCEPT SELECT relation, name FROM "switchbackfn_leave_requests".added_columns)
  THEN
    PERFORM "switchbackfn_leave_requests".bump(ARRAY[k], 1);
    PERFORM "switchbackfn_leave_requests".post(ARRAY[k], false) WHERE false;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.sequences(_exact boolean DEFAULT false) RETURNS bigint[]
    LANGUAGE plpgsql
    AS $$
DECLARE
  _round bigint;
  _places bigint[];
BEGIN
  IF NOT true THEN
    RETURN '{}';
  END IF;
  LOOP
    _round := "switchbackfn_leave_requests".round();
    _places := "switchbackfn_leave_requests".places(_exact);
    IF _round = "switchbackfn_leave_requests".round() THEN
      RETURN "switchbackfn_leave_requests".report_of(_places, _round);
    END IF;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.serve(_kinds text[], _parts text[], _epochs bigint[], _bodies text[], _matches text[], _none_matches text[], _row_wait_ms integer, _allowed_bytes bigint) RETURNS SETOF switchbackfn_leave_requests.result
    LANGUAGE plpgsql
    AS $$
BEGIN
END $$;

CREATE FUNCTION switchbackfn_leave_requests.serve_alone(_link integer, _epoch bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  UPDATE "switchbackmv_leave_requests".fences SET epoch = _epoch, stamp = _epoch, authority = true, alone = true WHERE link = _link;
  UPDATE "switchbackmv_leave_requests".links SET reconciling = false, doubt = false WHERE link = _link;
  PERFORM "switchbackfn_leave_requests".begin_drawing(_link);
  DELETE FROM "switchbackmv_leave_requests".outbox WHERE link = _link;
  PERFORM "switchbackfn_leave_requests".break_journal(_link);
  PERFORM "switchbackfn_leave_requests".forget_unfenced(_link);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.set_list(_assignments text[], _columns bit varying) RETURNS text
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  RETURN (SELECT string_agg(assignment, ', ') FROM unnest(_assignments) WITH ORDINALITY a(assignment, n) WHERE get_bit(_columns, n::integer - 1) = 1);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.set_mark(_link integer, _readmit bigint, _in_old bigint, _in_new bigint, _least_kept bigint) RETURNS boolean
    LANGUAGE plpgsql
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  _ignored text := "switchback_leave_requests".share_structure();
  _forgotten bigint;
BEGIN
  IF NOT "switchback_leave_requests".try_share_carrier() THEN
    RETURN false;
  END IF;
  INSERT INTO "switchbackmv_leave_requests".marks AS m (link, readmit, in_old, in_new) SELECT _link, _readmit, _in_old, _in_new WHERE "switchbackfn_leave_requests".journal_end(_link, _readmit) IS NOT NULL
  ON CONFLICT (link, readmit) DO UPDATE SET in_old = greatest(m.in_old, excluded.in_old), in_new = greatest(m.in_new, excluded.in_new);
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  IF false THEN
    PERFORM "switchbackfn_leave_requests".trim_decisions(_link, _in_old);
  END IF;
  _forgotten := CASE WHEN false THEN _in_old ELSE _in_new END - greatest(_least_kept, (SELECT reltuples::bigint FROM pg_class WHERE oid = '"switchback_leave_requests".versions'::regclass));
  DELETE FROM "switchbackmv_leave_requests".journal WHERE link = _link AND place <= _forgotten;
  IF FOUND THEN
    UPDATE "switchbackmv_leave_requests".marks SET whole_after = _forgotten WHERE link = _link AND whole_after < _forgotten;
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.set_versions(_items switchbackfn_leave_requests.item[]) RETURNS integer
    LANGUAGE plpgsql
    AS $$
DECLARE
  _raised integer;
BEGIN
  -- A store that has no tombstone of a key may use its counter again, and an index's trigger looks at nothing else.
  IF to_regnamespace('"switchbackix_leave_requests"') IS NOT NULL THEN
    INSERT INTO "switchbackix_leave_requests".outbox
    SELECT l.layout, k.* FROM (SELECT (key).*, epoch, counter FROM unnest(_items)) k, "switchbackix_leave_requests".layouts l
    WHERE EXISTS (SELECT FROM "switchback_leave_requests".versions t
                  WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND t.counter = k.counter AND t.epoch < k.epoch OFFSET 0);
  END IF;
  INSERT INTO "switchback_leave_requests".versions AS v SELECT (key).*, epoch, counter, 0 FROM unnest(_items)
  ON CONFLICT (k1, k2) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter
  WHERE "switchbackfn_leave_requests".is_higher(excluded.epoch, excluded.counter, v.epoch, v.counter);
  GET DIAGNOSTICS _raised = ROW_COUNT;
  RETURN _raised;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.settle_unfenced(_link integer, _epoch bigint, _parts text[], _rivals switchbackfn_leave_requests.parcel, _authority boolean[]) RETURNS void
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _write record;
  _written boolean;
  _stands boolean;
  _saved jsonb;
  _kept "switchbackfn_leave_requests".key[] := '{}';
BEGIN
  PERFORM "switchback_leave_requests".share_structure(), "switchback_leave_requests".share_carrier(), "switchbackfn_leave_requests".lock_link(_link);
  PERFORM "switchbackfn_leave_requests".require_reconciling(_link, _epoch);
  FOR _write IN
    WITH noted AS (
      DELETE FROM "switchback_leave_requests".unfenced
      WHERE parts IN (SELECT _parts[i:i + 2 - 1] FROM generate_series(1, cardinality(_parts), 2) i)
      RETURNING "switchbackfn_leave_requests".key_of(parts) AS key, epoch, counter, existed, run = pg_postmaster_start_time() AS in_this_run),
    rival AS (
      SELECT i.key, i.epoch, i.counter, i.record, sent.written, i.unfit OR NOT i.record IS NULL AS present,
             NOT i.unfit AND "switchbackfn_leave_requests".same(i.record, sent.own) AS agrees
      FROM unnest("switchbackfn_leave_requests".unpack(_rivals)) i
      JOIN (SELECT unnest(_rivals.keys::"switchbackfn_leave_requests".key[]) AS key, unnest(_rivals.records::text[]) AS written,
                   unnest("switchbackfn_leave_requests".load_old(_rivals.keys::"switchbackfn_leave_requests".key[])) AS own) sent USING (key))
    SELECT DISTINCT ON (n.key) n.key, n.epoch, n.counter, n.existed IS TRUE AS existed, r.counter AS rival_counter, r.record, r.written, r.present,
           -- Of a suspect, only a version that the new store has not reached shows a write since the backup. A delete may have been forgotten.
           (n.in_this_run OR n.existed IS NULL AND (r.present OR r.epoch > 0) AND (v.epoch, v.counter) > (r.epoch, r.counter)) IS TRUE AS is_recent,
           CASE WHEN n.existed IS NULL THEN r.epoch >= n.epoch OR NOT r.present AND r.epoch = 0
                ELSE r.present <> n.existed OR r.present AND (r.epoch, r.counter) > (n.epoch, n.counter) END IS TRUE AS contested,
           _authority[((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer % 16 + 1] AS authority
    FROM noted n LEFT JOIN rival r USING (key) CROSS JOIN LATERAL (SELECT (n.key).*) k
    LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v ON true
    WHERE n.existed IS NOT NULL OR r.agrees IS NOT TRUE
    ORDER BY n.key, n.epoch, n.counter
  LOOP
    _written := "switchbackfn_leave_requests".has_record(_write.key);
    _saved := NULL;
    -- A note of another run may be from before the backup, and its record may have been changed or deleted since.
    _stands := CASE WHEN _write.present IS NULL OR NOT _write.present AND NOT _written THEN true
                    WHEN _write.is_recent THEN _write.authority OR NOT _write.contested
                    ELSE _write.existed AND NOT _write.contested END;
    IF NOT _stands THEN
      SELECT jsonb_build_object('displaced_from', 'old', 'deleted', NOT _written) || jsonb_build_object('public.leave_requests', (SELECT jsonb_agg(t.*) FROM public.leave_requests t WHERE t."employee_id" = k.k1 AND t."id" = k.k2)) INTO _saved
      FROM (SELECT (_write.key).*) k;
      UPDATE "switchback_leave_requests".versions t SET epoch = _write.epoch, counter = _write.counter FROM (SELECT (_write.key).*) k WHERE t."k1" = k.k1 AND t."k2" = k.k2;
    ELSE
      IF _write.contested AND (_write.present OR _written) THEN
        _saved := jsonb_build_object('displaced_from', 'new', 'deleted', NOT _write.present,
                                     'record', "switchbackfn_leave_requests".as_legible(_write.record), 'exactly', _write.written);
      END IF;
      UPDATE "switchback_leave_requests".versions t SET counter = _write.rival_counter FROM (SELECT (_write.key).*) k
      WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND t.counter < _write.rival_counter;
      _kept := _kept || _write.key;
    END IF;
    IF _saved IS NOT NULL THEN
      WITH saved AS (INSERT INTO "switchback_leave_requests".repairs (label, rows) VALUES ("switchbackfn_leave_requests".label_of(_write.key), _saved || jsonb_build_object('in_readmit', _epoch)) RETURNING id)
      INSERT INTO "switchbackmv_leave_requests".displaced SELECT _link, id FROM saved;
    END IF;
  END LOOP;
  PERFORM "switchbackfn_leave_requests".bump(_kept, 1);
  PERFORM "switchbackfn_leave_requests".post(_kept, false);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.settled_below(_but_link integer) RETURNS xid8
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN least(pg_snapshot_xmax(pg_current_snapshot()),
               (SELECT "switchbackfn_leave_requests".oldest_poster(link) FROM "switchbackmv_leave_requests".links WHERE link IS DISTINCT FROM _but_link ORDER BY 1 LIMIT 1));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.shape() RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN CASE WHEN (SELECT settled FROM "switchbackfn_leave_requests".summary()) THEN '' ELSE 'unsettled' END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.show_enums() RETURNS void
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public', 'pg_temp'
    AS $$
BEGIN  END $$;

CREATE FUNCTION switchbackfn_leave_requests.skips_only_redundant_updates(_name text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN (SELECT bool_or(p.oid = 'pg_catalog.suppress_redundant_updates_trigger'::regproc) AND NOT bool_or(prosrc ~* '\mreturn\M[^;]*\m(null|old)\M')
          FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
          WHERE (tgrelid = to_regclass(_name) OR tgrelid IN (SELECT relid FROM pg_partition_tree(to_regclass(_name))))
            AND tgtype & 19 = 19 AND tgenabled <> 'D' AND pronamespace IS DISTINCT FROM to_regnamespace('"switchbackfn_leave_requests"')) IS TRUE
     AND NOT EXISTS (SELECT FROM pg_rewrite WHERE ev_class = to_regclass(_name));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.slot(_number integer) RETURNS regclass
    LANGUAGE sql STABLE
    AS $$
  SELECT ("switchbackfn_leave_requests".slots())[_number + 1]::regclass
$$;

CREATE FUNCTION switchbackfn_leave_requests.slot_entry(_xid bigint, _link integer) RETURNS bigint
    LANGUAGE sql IMMUTABLE
    RETURN ((_xid * 4096) + (_link * 4));

CREATE FUNCTION switchbackfn_leave_requests.slots() RETURNS oid[]
    LANGUAGE plpgsql IMMUTABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".find_slots();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.slots_of(_link integer) RETURNS TABLE(number integer, xid bigint, keeps_locks boolean)
    LANGUAGE sql
    AS $$
  SELECT n, "switchbackfn_leave_requests".xid_in(entry), "switchbackfn_leave_requests".keeps_locks(entry) FROM generate_series(1, "switchbackfn_leave_requests".in_slot(0)::integer) n, "switchbackfn_leave_requests".in_slot(n) entry
  WHERE entry <> 0 AND "switchbackfn_leave_requests".link_in(entry) = _link
$$;

CREATE FUNCTION switchbackfn_leave_requests.spans_links(_link integer, _oldest xid8) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN 1 > 1 AND EXISTS (
    SELECT FROM (SELECT DISTINCT xid FROM (
                   SELECT xid FROM "switchbackmv_leave_requests".outbox WHERE link + 0 = _link AND poster >= _oldest ORDER BY poster OFFSET 0) e WHERE xid <> 0) own,
      LATERAL (SELECT FROM "switchbackmv_leave_requests".outbox WHERE xid = own.xid AND xid <> 0 AND link <> _link LIMIT 1) other);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.spellings() RETURNS TABLE(relation regclass, name name, type regtype, type_name text, default_value text)
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET quote_all_identifiers TO 'off'
    AS $$
BEGIN
  -- A column's own default is among the facts.
  RETURN QUERY
    SELECT attrelid::regclass, attname, atttypid::regtype, format_type(atttypid, NULL),
           CASE WHEN attidentity <> '' THEN pg_get_serial_sequence(attrelid::regclass::text, attname) WHEN NOT atthasdef THEN typdefault END
    FROM unnest(ARRAY['public.leave_requests']::text[]) listed JOIN pg_attribute ON attrelid = to_regclass(listed) AND attnum > 0 AND NOT attisdropped JOIN pg_type t ON t.oid = atttypid;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.spots_read() RETURNS switchbackfn_leave_requests.spot[]
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF current_setting('transaction_isolation') <> 'serializable' OR current_setting('transaction_read_only')::boolean THEN
    RETURN NULL;
  END IF;
  -- Those of the session's earlier transactions may still be there.
  RETURN ARRAY(
    WITH own AS (SELECT * FROM pg_lock_status() WHERE pid = pg_backend_pid())
    SELECT ROW(relation, page, tuple)::"switchbackfn_leave_requests".spot FROM own
    WHERE mode = 'SIReadLock' AND virtualtransaction IN (SELECT virtualtransaction FROM own WHERE mode <> 'SIReadLock'));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.stamp_of(_link integer) RETURNS bigint
    LANGUAGE sql STABLE
    AS $$
  SELECT max(stamp) FROM "switchbackmv_leave_requests".fences WHERE link = _link
$$;

CREATE FUNCTION switchbackfn_leave_requests.standing_for_port() RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
  -- Read first, as the gate is.
  _latch text := "switchbackfn_leave_requests".latch();
  _gaps bigint := 0;
  _pass_digest text;
BEGIN
  IF NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".readable_fences) THEN
    RAISE SQLSTATE 'SB421' USING MESSAGE = 'switchback: the server waits for the controllers to admit it';
  END IF;
  IF NOT false THEN
    _gaps := "switchbackfn_leave_requests".gaps((SELECT min(link) FROM "switchbackmv_leave_requests".links));
    _pass_digest := (SELECT encode(sha256(convert_to(pass, 'UTF8')), 'hex') FROM "switchbackmv_leave_requests".pass);
  END IF;
  RETURN (
    SELECT jsonb_build_object('layout', (SELECT layout FROM "switchback_leave_requests".state), 'old', false, 'gaps', _gaps,
                              'closings', coalesce(pg_sequence_last_value(to_regclass('"switchbackmv_leave_requests"' || '.closings')), 0),
                              'latch', '"switchbacksql_leave_requests"' || '.' || _latch, 'pass_digest', _pass_digest, 'gives_alibis', true, 'notes_notifying', true,
                              'fires_in_turns', CASE WHEN false THEN false ELSE "switchbackfn_leave_requests".may_fire_in_turns() END, 'links', jsonb_agg(l))
    FROM (SELECT link, bool_and(authority) AS open, bool_and(alone) AS alone, array_agg(epoch ORDER BY bucket) AS epochs
          FROM "switchbackfn_leave_requests".readable_fences GROUP BY link) l);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.status_of(_xid bigint) RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN pg_xact_status(_xid::text::xid8);
EXCEPTION WHEN invalid_parameter_value THEN
  RETURN 'aborted';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.status_of(_xid bigint, _given bigint) RETURNS text
    LANGUAGE sql
    AS $$
  SELECT CASE WHEN _xid < _given THEN pg_xact_status(_xid::text::xid8) ELSE "switchbackfn_leave_requests".status_of(_xid) END
$$;

CREATE FUNCTION switchbackfn_leave_requests.step_past(_sequence regclass, _value bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _step bigint := (SELECT seqincrement FROM pg_sequence WHERE seqrelid = _sequence);
  _own numeric := "switchbackfn_leave_requests".place_of(_sequence);
  _past numeric := least(_value, "switchbackfn_leave_requests".max_with_room(_sequence, _value) - _step + 1);
BEGIN
  IF (_past - _own) / _step > 2000 THEN
    PERFORM pg_advisory_xact_lock(1398227473, _sequence::integer);
    PERFORM setval(_sequence, near::bigint) FROM (SELECT _own + (div(_past - _own, _step) - 1000) * _step) n(near)
    WHERE "switchbackfn_leave_requests".place_of(_sequence) <= near - 1000 * _step;
  END IF;
  WHILE "switchbackfn_leave_requests".place_of(_sequence) < _past LOOP
    PERFORM nextval(_sequence);
  END LOOP;
  -- What this session has cached of them has been given out.
  DISCARD SEQUENCES;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.still_current(_items switchbackfn_leave_requests.item[]) RETURNS switchbackfn_leave_requests.item[]
    LANGUAGE plpgsql
    AS $$
DECLARE
  _keys "switchbackfn_leave_requests".key[] := ARRAY(SELECT key FROM unnest(_items));
BEGIN
  PERFORM "switchbackfn_leave_requests".lock_roots(_keys), "switchbackfn_leave_requests".bump(_keys, 0);
  RETURN ARRAY(SELECT i FROM unnest(_items) i, LATERAL (SELECT (i.key).*) k
               WHERE EXISTS (SELECT FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND (t.epoch, t.counter) = (i.epoch, i.counter) OFFSET 0));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_all_held_back(_link integer, _epoch bigint) RETURNS text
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  _altering text[] := '{}';
  _context text;
  _reason text;
BEGIN
  PERFORM "switchbackfn_leave_requests".enter_as_mirror(_link, array_fill(_epoch, ARRAY[16]));
  PERFORM "switchbackfn_leave_requests".lock_link(link) FROM (SELECT link FROM "switchbackmv_leave_requests".links WHERE reconciling ORDER BY link) l;
  PERFORM "switchbackfn_leave_requests".prune_held_back();
  IF "switchbackfn_leave_requests".many_clash() AND NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".held_back WHERE added IS NOT NULL) THEN
    IF "switchbackfn_leave_requests".store_held_back(_link, true) THEN
      RETURN NULL;
    END IF;
  END IF;
  -- Lifting a key waits for readers. Whatever else is wrong comes again below.
  IF EXISTS (SELECT FROM "switchbackmv_leave_requests".newcomers_due) THEN
    BEGIN
      PERFORM "switchbackfn_leave_requests".store_in_parts(false);
      RETURN NULL;
    EXCEPTION WHEN OTHERS OR assert_failure THEN
      NULL;
    END;
  END IF;
  LOOP
    BEGIN
      EXECUTE array_to_string(_altering || ''::text, ' DEFERRABLE;');
      PERFORM "switchbackfn_leave_requests".store_in_parts(true);
      EXECUTE array_to_string(_altering || ''::text, ' NOT DEFERRABLE;');
      RETURN NULL;
    EXCEPTION WHEN OTHERS OR assert_failure THEN
      GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
      _reason := "switchbackfn_leave_requests".reason_to_refuse(SQLSTATE, SQLERRM, _context);
      IF _reason IS NULL THEN
        RAISE;
      END IF;
      EXIT WHEN SQLSTATE <> '23503' OR _altering <> '{}';
      _altering := ARRAY(
        SELECT format('ALTER TABLE %s ALTER CONSTRAINT %I', conrelid::regclass, conname) FROM pg_constraint
        WHERE contype = 'f' AND NOT condeferrable AND conparentid = 0 AND conrelid = ANY ((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[]) AND confrelid = ANY ((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[]) ORDER BY conrelid);
      EXIT WHEN _altering = '{}';
    END;
  END LOOP;
  -- Of a few, the landing has named one.
  RETURN (SELECT format('the old store has restarted, and cannot take back records that fit only together: %s', _reason)
          FROM "switchbackfn_leave_requests".held_back OFFSET 1000 LIMIT 1);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_as_one(_link integer, _items switchbackfn_leave_requests.item[], _clash boolean) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _stored boolean := NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".try_items(_link, _items, false));
BEGIN
  IF _clash AND NOT _stored AND "switchbackfn_leave_requests".may_replace() THEN
    _stored := NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".try_items(_link, _items, true));
  END IF;
  IF _clash AND NOT _stored AND NOT (false AND "switchbackfn_leave_requests".many_clash()) THEN
    PERFORM set_config('switchback.parking_1038803020', 'on', true);
    _stored := NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".try_items(_link, _items, false));
    PERFORM set_config('switchback.parking_1038803020', '', true);
  END IF;
  RETURN _stored;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_before_amending() RETURNS boolean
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '500ms'
    AS $$
DECLARE
  _link integer := (SELECT min(link) FROM "switchbackmv_leave_requests".deposits);
  _parcel "switchbackfn_leave_requests".parcel := "switchbackfn_leave_requests".withdraw(_link);
BEGIN
  IF _parcel.size IS NOT NULL THEN
    PERFORM "switchback_leave_requests".share_carrier(), set_config('switchback.landing_1038803020', 'on', true), "switchbackfn_leave_requests".lock_link(_link);
    PERFORM "switchbackfn_leave_requests".store_newer(_link, _parcel), "switchbackfn_leave_requests".note_reaches(_parcel);
    PERFORM "switchbackfn_leave_requests".keep_riders(_link, _parcel.settled::"switchbackfn_leave_requests".riders) WHERE starts_with(_parcel.settled, '(');
    PERFORM "switchbackfn_leave_requests".note_sequences(_link, _parcel.sequences::bigint[]) WHERE true;
  END IF;
  RETURN _link IS NOT NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_exactly(_keys switchbackfn_leave_requests.key[], _records switchbackfn_leave_requests.record[]) RETURNS void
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
  _gone0 "switchbackfn_leave_requests".row_0[]; _changed0 "switchbackfn_leave_requests".row_0[]; _columns0 varbit[]; _added0 "switchbackfn_leave_requests".row_0[];
BEGIN
  SELECT array_agg(d.held) FILTER (WHERE d.kind = 'extra'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'changed'),
         array_agg(CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) THEN array_to_string(ARRAY[w."first_day" IS DISTINCT FROM h."first_day", w."days" IS DISTINCT FROM h."days", w."reason" IS DISTINCT FROM h."reason", w."status" IS DISTINCT FROM h."status", w."note" IS DISTINCT FROM h."note", w."revision" IS DISTINCT FROM h."revision"]::boolean[]::integer[], '')::varbit END) FILTER (WHERE d.kind = 'changed'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'missing')
  INTO _gone0, _changed0, _columns0, _added0
  FROM (SELECT ROW(w."employee_id", w."id", w."first_day", w."days", w."reason", w."status", w."note", w."revision")::"switchbackfn_leave_requests".row_0 AS wanted, ROW(h."employee_id", h."id", h."first_day", h."days", h."reason", h."status", h."note", h."revision")::"switchbackfn_leave_requests".row_0 AS held,
        CASE WHEN w._present THEN ROW(w."employee_id", w."id")::"switchbackfn_leave_requests".key ELSE ROW(h."employee_id", h."id")::"switchbackfn_leave_requests".key END AS key,
        CASE WHEN h._present IS NULL THEN 'missing' WHEN w._present IS NULL THEN 'extra' ELSE 'changed' END AS kind
 FROM -- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision", true AS _present FROM (WITH record AS (SELECT r."employee_id" AS "employee_id", r."id" AS "id", r."first_day" AS "first_day", r."days" AS "days", r."reason" AS "reason", r."status" AS "status", r."note" AS "note", r."revision" AS "revision" FROM unnest(_records) r WHERE r."employee_id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."id"::bigint AS "id", q."first_day"::date AS "first_day", q."days"::integer AS "days", q."reason"::text AS "reason", q."status"::text AS "status", q."note"::text AS "note", q."revision"::integer AS "revision" FROM (
SELECT "employee_id", "id", "first_day", "days", "reason", "status", "note", "revision" FROM record
) q) t) w
FULL JOIN (SELECT t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision", true AS _present FROM (SELECT t.* FROM unnest(_keys) k, LATERAL (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 OFFSET 0) t) t) h USING ("employee_id", "id")
WHERE w._present IS NULL OR h._present IS NULL OR w."first_day" IS DISTINCT FROM h."first_day" OR w."days" IS DISTINCT FROM h."days" OR w."reason" IS DISTINCT FROM h."reason" OR w."status" IS DISTINCT FROM h."status" OR w."note" IS DISTINCT FROM h."note" OR w."revision" IS DISTINCT FROM h."revision" OFFSET 0) d, LATERAL (SELECT (d.wanted).*) w, LATERAL (SELECT (d.held).*) h;
  IF _gone0 IS NOT NULL OR _changed0 IS NOT NULL OR _added0 IS NOT NULL THEN

    IF (CASE current_setting('switchback.updated_1038803020', true) WHEN 'keys' THEN _gone0 IS NOT NULL OR _changed0 IS NOT NULL
                                               WHEN 'rows' THEN _gone0 IS NOT NULL AND _added0 IS NOT NULL END) THEN
      -- A move lands a whole transaction, whose rows may go, come and change apart. In a shift, one that comes has a changed one's content.
      PERFORM "switchbackfn_leave_requests".require_unreferred('public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', '(t."employee_id", t."id") = (r."employee_id", r."id")', ARRAY['public.leave_requests']::text[], _gone0, CASE
        WHEN false OR current_setting('switchback.updated_1038803020') = 'keys' OR EXISTS (
          SELECT FROM unnest(_changed0) r JOIN "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t ON (t."employee_id", t."id") = (r."employee_id", r."id") JOIN unnest(_added0) a ON (a."employee_id", a."id") = (r."employee_id", r."id")
          WHERE to_jsonb(t.*) @> (to_jsonb(a.*) - ARRAY['employee_id', 'id']::text[])) THEN _changed0 END);
    END IF;
    _outer := concat(current_setting('switchback.under_way_1038803020', true), '|', current_setting('switchback.storing', true));
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), NULL, concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), true) END,
       set_config('DateStyle', "switchbackfn_leave_requests".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_leave_requests".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_leave_requests".own_style('bytea_output'), true) END));
    IF _seen_plain IS NOT TRUE OR false OR _gone0 IS NOT NULL THEN
    IF _seen_plain IS NOT TRUE THEN
      SELECT CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) THEN "switchbackfn_leave_requests".knotted() END INTO _knotted;
    END IF;
    -- First those of the other tables, and then those that the one statement has left.
    FOR _pass IN 1 .. 2 LOOP
      IF coalesce(_knotted[1], false) = (_pass = 2) THEN
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _gone0 IS NOT NULL THEN
      IF cardinality(_gone0) = 1 THEN
        DECLARE
          r "switchbackfn_leave_requests".row_0 := _gone0[1];
        BEGIN
          DELETE FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (r."employee_id", r."id");
        END;
      ELSE
        -- Going by ctid leaves the planner one way in, so a plan made while the table was empty stays good.
-- Inside the DELETE, a column of the table could take the variable's place.
WITH _places AS (SELECT (SELECT t.ctid FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (r."employee_id", r."id")) FROM unnest(_gone0) r)
DELETE FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE ctid = ANY (ARRAY(TABLE _places));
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
          _parts := array_append(_parts, format('DELETE FROM %s t USING unnest($%s) r WHERE %s', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', 1, '(t."employee_id", t."id") = (r."employee_id", r."id")'));
          _expected := _expected + cardinality(_gone0);
        END IF;
        IF _knotted[1] AND _changed0 IS NOT NULL THEN
          SELECT _parts || array_agg("switchbackfn_leave_requests".update_of('"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', list, '(t."employee_id", t."id") = (r."employee_id", r."id")', format(
                   '(SELECT (g.wanted).* FROM (SELECT unnest($%s) AS wanted, unnest($%s) AS columns) g WHERE g.columns = %L)',
                   1 + 1, 1 + 2, columns))), _expected + coalesce(sum(size), 0),
                 _possible AND NOT (count(*) > 1 AND "switchbackfn_leave_requests".has_statement_triggers_on_columns('public.leave_requests'))
          INTO _parts, _expected, _possible
          FROM "switchbackfn_leave_requests".column_sets(ARRAY['"first_day" = r."first_day"', '"days" = r."days"', '"reason" = r."reason"', '"status" = r."status"', '"note" = r."note"', '"revision" = r."revision"']::text[], _columns0);
        END IF;
        IF _knotted[1] AND _added0 IS NOT NULL THEN
          _parts := array_append(_parts, format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM unnest($%s) r',
                                                '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', '"employee_id", "id", "first_day", "days", "reason", "status", "note", "revision"', 'r."employee_id", r."id", r."first_day", r."days", r."reason", r."status", r."note", r."revision"', 1 + 3));
          _expected := _expected + cardinality(_added0);
        END IF;
        -- More parts than this would take the planner too much memory.
        IF _possible AND cardinality(_parts) BETWEEN 2 AND 200 THEN
          BEGIN
            EXECUTE 'WITH ' || "switchbackfn_leave_requests".as_one_statement(_parts) INTO _written USING _gone0, _changed0, _columns0, _added0;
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
      r "switchbackfn_leave_requests".row_0 := _changed0[1];
    BEGIN
      UPDATE "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t SET "first_day" = r."first_day", "days" = r."days", "reason" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."reason" = r."reason" THEN t."reason" ELSE r."reason" END, "status" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."status" = r."status" THEN t."status" ELSE r."status" END, "note" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."note" = r."note" THEN t."note" ELSE r."note" END, "revision" = r."revision" WHERE (t."employee_id", t."id") = (r."employee_id", r."id");
    END;
  ELSIF _changed0 IS NOT NULL THEN
    _reached := true;
    IF cardinality(_changed0) > 1 AND (false OR current_setting('switchback.parking_1038803020', true) = 'on') IS TRUE AND "switchbackfn_leave_requests".has_unique_rules('public.leave_requests') THEN
      _reached := "switchbackfn_leave_requests".update_in_some_order('public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', '(t."employee_id", t."id") = (r."employee_id", r."id")',
                                               ARRAY['"first_day" = r."first_day"', '"days" = r."days"', '"reason" = r."reason"', '"status" = r."status"', '"note" = r."note"', '"revision" = r."revision"']::text[], _changed0, _columns0, 'r."employee_id", r."id"');
    ELSIF _columns0[1] IS NULL THEN
      UPDATE "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t SET "first_day" = r."first_day", "days" = r."days", "reason" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."reason" = r."reason" THEN t."reason" ELSE r."reason" END, "status" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."status" = r."status" THEN t."status" ELSE r."status" END, "note" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."note" = r."note" THEN t."note" ELSE r."note" END, "revision" = r."revision"
FROM (SELECT r.*, (SELECT t.ctid FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (r."employee_id", r."id")) AS _place FROM unnest(_changed0) r OFFSET 0) r
WHERE t.ctid = r._place;
    ELSE
      _reached := "switchbackfn_leave_requests".update_columns('public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', '(t."employee_id", t."id") = (r."employee_id", r."id")',
                                         ARRAY['"first_day" = r."first_day"', '"days" = r."days"', '"reason" = r."reason"', '"status" = r."status"', '"note" = r."note"', '"revision" = r."revision"']::text[], _changed0, _columns0);
    END IF;
    IF NOT _reached THEN

    END IF;
  END IF;
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _added0 IS NOT NULL THEN
      IF cardinality(_added0) = 1 THEN
        DECLARE
          r "switchbackfn_leave_requests".row_0 := _added0[1];
        BEGIN
          INSERT INTO "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" ("employee_id", "id", "first_day", "days", "reason", "status", "note", "revision") OVERRIDING SYSTEM VALUE VALUES (r."employee_id", r."id", r."first_day", r."days", r."reason", r."status", r."note", r."revision");
        END;
      ELSE
        INSERT INTO "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" ("employee_id", "id", "first_day", "days", "reason", "status", "note", "revision") OVERRIDING SYSTEM VALUE SELECT r."employee_id", r."id", r."first_day", r."days", r."reason", r."status", r."note", r."revision" FROM unnest(_added0) r;
      END IF;

    END IF;
    _ignored := concat(concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END), NULL,
                       set_config('switchback.storing', split_part(_outer, '|', -1), true));
  END IF;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.store_exactly_one(k switchbackfn_leave_requests.key, _record switchbackfn_leave_requests.record) RETURNS void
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
  _gone0 "switchbackfn_leave_requests".row_0[]; _changed0 "switchbackfn_leave_requests".row_0[]; _columns0 varbit[]; _added0 "switchbackfn_leave_requests".row_0[];
BEGIN
  -- Starting the three aggregates would cost more than sorting a few rows here. Of a row that goes, only the identity is needed.
  FOR _difference IN SELECT ROW("employee_id", "id", w."first_day", w."days", w."reason", w."status", w."note", w."revision")::"switchbackfn_leave_requests".row_0 AS _row, w._present AS _wanted, h._present AS _held, CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) THEN array_to_string(ARRAY[w."first_day" IS DISTINCT FROM h."first_day", w."days" IS DISTINCT FROM h."days", w."reason" IS DISTINCT FROM h."reason", w."status" IS DISTINCT FROM h."status", w."note" IS DISTINCT FROM h."note", w."revision" IS DISTINCT FROM h."revision"]::boolean[]::integer[], '')::varbit END AS _columns
                     FROM -- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision", true AS _present FROM (WITH record AS (SELECT r."employee_id" AS "employee_id", r."id" AS "id", r."first_day" AS "first_day", r."days" AS "days", r."reason" AS "reason", r."status" AS "status", r."note" AS "note", r."revision" AS "revision" FROM (SELECT (_record).*) r WHERE r."employee_id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."id"::bigint AS "id", q."first_day"::date AS "first_day", q."days"::integer AS "days", q."reason"::text AS "reason", q."status"::text AS "status", q."note"::text AS "note", q."revision"::integer AS "revision" FROM (
SELECT "employee_id", "id", "first_day", "days", "reason", "status", "note", "revision" FROM record
) q) t) w
FULL JOIN (SELECT t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision", true AS _present FROM (-- Planned by itself, or a join might read the whole of another index for the sake of its order.
SELECT "employee_id", "id", "first_day", "days", "reason", "status", "note", "revision" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 OFFSET 0) t) h USING ("employee_id", "id")
WHERE w._present IS NULL OR h._present IS NULL OR w."first_day" IS DISTINCT FROM h."first_day" OR w."days" IS DISTINCT FROM h."days" OR w."reason" IS DISTINCT FROM h."reason" OR w."status" IS DISTINCT FROM h."status" OR w."note" IS DISTINCT FROM h."note" OR w."revision" IS DISTINCT FROM h."revision" LOOP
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

    IF (CASE current_setting('switchback.updated_1038803020', true) WHEN 'keys' THEN _gone0 IS NOT NULL OR _changed0 IS NOT NULL
                                               WHEN 'rows' THEN _gone0 IS NOT NULL AND _added0 IS NOT NULL END) THEN
      -- A move lands a whole transaction, whose rows may go, come and change apart. In a shift, one that comes has a changed one's content.
      PERFORM "switchbackfn_leave_requests".require_unreferred('public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', '(t."employee_id", t."id") = (r."employee_id", r."id")', ARRAY['public.leave_requests']::text[], _gone0, CASE
        WHEN false OR current_setting('switchback.updated_1038803020') = 'keys' OR EXISTS (
          SELECT FROM unnest(_changed0) r JOIN "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t ON (t."employee_id", t."id") = (r."employee_id", r."id") JOIN unnest(_added0) a ON (a."employee_id", a."id") = (r."employee_id", r."id")
          WHERE to_jsonb(t.*) @> (to_jsonb(a.*) - ARRAY['employee_id', 'id']::text[])) THEN _changed0 END);
    END IF;
    _outer := concat(current_setting('switchback.under_way_1038803020', true), '|', current_setting('switchback.storing', true));
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), NULL, concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), true) END,
       set_config('DateStyle', "switchbackfn_leave_requests".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_leave_requests".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_leave_requests".own_style('bytea_output'), true) END));
    IF _seen_plain IS NOT TRUE OR false OR _gone0 IS NOT NULL THEN
    IF _seen_plain IS NOT TRUE THEN
      SELECT CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) THEN "switchbackfn_leave_requests".knotted() END INTO _knotted;
    END IF;
    -- First those of the other tables, and then those that the one statement has left.
    FOR _pass IN 1 .. 2 LOOP
      IF coalesce(_knotted[1], false) = (_pass = 2) THEN
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _gone0 IS NOT NULL THEN
      IF cardinality(_gone0) = 1 THEN
        DECLARE
          r "switchbackfn_leave_requests".row_0 := _gone0[1];
        BEGIN
          DELETE FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (r."employee_id", r."id");
        END;
      ELSE
        -- Going by ctid leaves the planner one way in, so a plan made while the table was empty stays good.
-- Inside the DELETE, a column of the table could take the variable's place.
WITH _places AS (SELECT (SELECT t.ctid FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (r."employee_id", r."id")) FROM unnest(_gone0) r)
DELETE FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE ctid = ANY (ARRAY(TABLE _places));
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
          _parts := array_append(_parts, format('DELETE FROM %s t USING unnest($%s) r WHERE %s', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', 1, '(t."employee_id", t."id") = (r."employee_id", r."id")'));
          _expected := _expected + cardinality(_gone0);
        END IF;
        IF _knotted[1] AND _changed0 IS NOT NULL THEN
          SELECT _parts || array_agg("switchbackfn_leave_requests".update_of('"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', list, '(t."employee_id", t."id") = (r."employee_id", r."id")', format(
                   '(SELECT (g.wanted).* FROM (SELECT unnest($%s) AS wanted, unnest($%s) AS columns) g WHERE g.columns = %L)',
                   1 + 1, 1 + 2, columns))), _expected + coalesce(sum(size), 0),
                 _possible AND NOT (count(*) > 1 AND "switchbackfn_leave_requests".has_statement_triggers_on_columns('public.leave_requests'))
          INTO _parts, _expected, _possible
          FROM "switchbackfn_leave_requests".column_sets(ARRAY['"first_day" = r."first_day"', '"days" = r."days"', '"reason" = r."reason"', '"status" = r."status"', '"note" = r."note"', '"revision" = r."revision"']::text[], _columns0);
        END IF;
        IF _knotted[1] AND _added0 IS NOT NULL THEN
          _parts := array_append(_parts, format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM unnest($%s) r',
                                                '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', '"employee_id", "id", "first_day", "days", "reason", "status", "note", "revision"', 'r."employee_id", r."id", r."first_day", r."days", r."reason", r."status", r."note", r."revision"', 1 + 3));
          _expected := _expected + cardinality(_added0);
        END IF;
        -- More parts than this would take the planner too much memory.
        IF _possible AND cardinality(_parts) BETWEEN 2 AND 200 THEN
          BEGIN
            EXECUTE 'WITH ' || "switchbackfn_leave_requests".as_one_statement(_parts) INTO _written USING _gone0, _changed0, _columns0, _added0;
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
      r "switchbackfn_leave_requests".row_0 := _changed0[1];
    BEGIN
      UPDATE "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t SET "first_day" = r."first_day", "days" = r."days", "reason" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."reason" = r."reason" THEN t."reason" ELSE r."reason" END, "status" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."status" = r."status" THEN t."status" ELSE r."status" END, "note" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."note" = r."note" THEN t."note" ELSE r."note" END, "revision" = r."revision" WHERE (t."employee_id", t."id") = (r."employee_id", r."id");
    END;
  ELSIF _changed0 IS NOT NULL THEN
    _reached := true;
    IF cardinality(_changed0) > 1 AND (false OR current_setting('switchback.parking_1038803020', true) = 'on') IS TRUE AND "switchbackfn_leave_requests".has_unique_rules('public.leave_requests') THEN
      _reached := "switchbackfn_leave_requests".update_in_some_order('public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', '(t."employee_id", t."id") = (r."employee_id", r."id")',
                                               ARRAY['"first_day" = r."first_day"', '"days" = r."days"', '"reason" = r."reason"', '"status" = r."status"', '"note" = r."note"', '"revision" = r."revision"']::text[], _changed0, _columns0, 'r."employee_id", r."id"');
    ELSIF _columns0[1] IS NULL THEN
      UPDATE "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t SET "first_day" = r."first_day", "days" = r."days", "reason" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."reason" = r."reason" THEN t."reason" ELSE r."reason" END, "status" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."status" = r."status" THEN t."status" ELSE r."status" END, "note" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."note" = r."note" THEN t."note" ELSE r."note" END, "revision" = r."revision"
FROM (SELECT r.*, (SELECT t.ctid FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (r."employee_id", r."id")) AS _place FROM unnest(_changed0) r OFFSET 0) r
WHERE t.ctid = r._place;
    ELSE
      _reached := "switchbackfn_leave_requests".update_columns('public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', '(t."employee_id", t."id") = (r."employee_id", r."id")',
                                         ARRAY['"first_day" = r."first_day"', '"days" = r."days"', '"reason" = r."reason"', '"status" = r."status"', '"note" = r."note"', '"revision" = r."revision"']::text[], _changed0, _columns0);
    END IF;
    IF NOT _reached THEN

    END IF;
  END IF;
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _added0 IS NOT NULL THEN
      IF cardinality(_added0) = 1 THEN
        DECLARE
          r "switchbackfn_leave_requests".row_0 := _added0[1];
        BEGIN
          INSERT INTO "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" ("employee_id", "id", "first_day", "days", "reason", "status", "note", "revision") OVERRIDING SYSTEM VALUE VALUES (r."employee_id", r."id", r."first_day", r."days", r."reason", r."status", r."note", r."revision");
        END;
      ELSE
        INSERT INTO "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" ("employee_id", "id", "first_day", "days", "reason", "status", "note", "revision") OVERRIDING SYSTEM VALUE SELECT r."employee_id", r."id", r."first_day", r."days", r."reason", r."status", r."note", r."revision" FROM unnest(_added0) r;
      END IF;

    END IF;
    _ignored := concat(concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END), NULL,
                       set_config('switchback.storing', split_part(_outer, '|', -1), true));
  END IF;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.store_held_back(_link integer, _all boolean) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _items "switchbackfn_leave_requests".item[] := ARRAY(SELECT ROW(ROW(k1, k2), epoch, counter, "switchbackfn_leave_requests".record_of(record), 1,
    false)::"switchbackfn_leave_requests".item
                                 FROM "switchbackfn_leave_requests".held_back WHERE clash OR _all);
BEGIN
  IF NOT "switchbackfn_leave_requests".store_as_one(_link, _items, EXISTS (SELECT FROM "switchbackfn_leave_requests".held_back WHERE clash)) THEN
    RETURN false;
  END IF;
  PERFORM "switchbackfn_leave_requests".note_changed(link, array_agg(ROW(k1, k2)::"switchbackfn_leave_requests".key)) FROM "switchbackfn_leave_requests".held_back WHERE link <> _link AND (clash OR _all) GROUP BY link;
  DELETE FROM "switchbackfn_leave_requests".held_back WHERE clash OR _all;
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_in_parts(_lifts_keys boolean) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _keys "switchbackfn_leave_requests".key[];
  _adding_keys text;
  _ending_loan text;
  _fills_newcomers boolean := EXISTS (SELECT FROM "switchbackmv_leave_requests".newcomers_due);
  _waking text := "switchbackfn_leave_requests".hush_new_triggers();
BEGIN
  SET CONSTRAINTS ALL IMMEDIATE;
  IF _fills_newcomers AND _lifts_keys THEN
    _adding_keys := "switchbackfn_leave_requests".lift_newcomer_keys();
  ELSIF _fills_newcomers THEN
    PERFORM "switchbackfn_leave_requests".thin_newcomers();
  END IF;
  PERFORM "switchbackfn_leave_requests".park_added(ARRAY(SELECT "switchbackfn_leave_requests".without_dropped(added, ARRAY(TABLE "switchbackfn_leave_requests".unusable_origins)) FROM "switchbackfn_leave_requests".held_back));
  PERFORM "switchbackfn_leave_requests".put_due_added();
  _ending_loan := "switchbackfn_leave_requests".lend_values("switchbackfn_leave_requests".added_held_back(NULL));
  SET CONSTRAINTS ALL DEFERRED;
  PERFORM set_config('switchback.parking_1038803020', 'on', true);
  FOR _keys IN
    SELECT array_agg(key) FROM (
      SELECT ROW(k1, k2)::"switchbackfn_leave_requests".key AS key, CASE WHEN record IS NOT NULL AND NOT clash
        THEN sum(octet_length(record) + 1000) OVER (ROWS UNBOUNDED PRECEDING) / 2097152 END AS part
      FROM "switchbackfn_leave_requests".held_back) parted GROUP BY part ORDER BY part NULLS LAST
  LOOP
    PERFORM "switchbackfn_leave_requests".store_part(_keys);
  END LOOP;
  PERFORM set_config('switchback.parking_1038803020', '', true), set_config('switchback.keys_being_put_1038803020', '{}', true);
  SET CONSTRAINTS ALL IMMEDIATE;
  EXECUTE _ending_loan;
  IF _fills_newcomers THEN
    PERFORM "switchbackfn_leave_requests".fill_newcomers(_adding_keys);
  END IF;
  EXECUTE _waking;
  DELETE FROM "switchbackfn_leave_requests".held_back;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_items(_link integer, _items switchbackfn_leave_requests.item[]) RETURNS text
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _rejections "switchbackfn_leave_requests".rejection[] := ARRAY(SELECT r FROM "switchbackfn_leave_requests".try_items(_link, _items, false) r);
  _still bigint[];
BEGIN
  IF _rejections <> '{}' THEN
    -- One record may have wanted a unique value that a later one gave up.
    _rejections := ARRAY(SELECT r FROM "switchbackfn_leave_requests".try_items(_link, "switchbackfn_leave_requests".rejected(_items, _rejections), false) r);
    IF EXISTS (SELECT FROM unnest(_rejections) WHERE clash) AND "switchbackfn_leave_requests".may_replace() THEN
      _still := ARRAY(SELECT r.unit FROM "switchbackfn_leave_requests".try_items(
        _link, "switchbackfn_leave_requests".rejected(_items, ARRAY(SELECT r FROM unnest(_rejections) r WHERE clash)), true) r);
      _rejections := ARRAY(SELECT r FROM unnest(_rejections) r WHERE NOT clash OR unit IN (SELECT unnest(_still)));
    END IF;
  END IF;
  IF _rejections = '{}' THEN
    RETURN NULL;
  END IF;
  _items := "switchbackfn_leave_requests".rejected(_items, _rejections);
  IF NOT false THEN
    PERFORM "switchbackfn_leave_requests".keep_as_misfits(_link, _items, _rejections), "switchbackfn_leave_requests".set_versions(_items), "switchbackfn_leave_requests".hold_back(_link, _items, _rejections);
    RETURN NULL;
  ELSIF "switchbackfn_leave_requests".store_with_held_back(_link, _items, _rejections) THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT format('the old store has restarted, and cannot take back record %s: %s',
                        "switchbackfn_leave_requests".label_of(key), reason)
          FROM unnest(_items) i JOIN unnest(_rejections) r USING (unit) LIMIT 1);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_last_writes(_link integer, _parcel switchbackfn_leave_requests.parcel) RETURNS boolean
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  PERFORM set_config('switchback.landing_1038803020', 'on', true);
  RETURN "switchbackfn_leave_requests".store_newer(_link, _parcel) IS NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_mapped_steps(_steps switchbackfn_leave_requests.step[], _tied regclass[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _step record;
  _context text;
  _ignored text;
BEGIN
  IF NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".triggered_tables()) THEN
    RETURN;
  END IF;
  FOR _step IN SELECT array_agg(key) AS keys, array_agg(record) AS records, bool_or(rekeyed) AS rekeyed
               FROM unnest(_steps) WHERE ended GROUP BY step ORDER BY step LOOP
    BEGIN
      _ignored := set_config('switchback.updated_1038803020', CASE WHEN _step.rekeyed THEN 'keys' ELSE 'rows' END, true);
      PERFORM "switchbackfn_leave_requests".store_watched(_step.keys, ARRAY(SELECT "switchbackfn_leave_requests".record_of(unnest(_step.records))), false,
                                    'never', _tied);
    EXCEPTION WHEN OTHERS OR assert_failure THEN
      GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
      IF "switchbackfn_leave_requests".reason_to_refuse(SQLSTATE, SQLERRM, _context) IS NULL THEN
        RAISE;
      END IF;
    END;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_mending(_keys switchbackfn_leave_requests.key[], _records switchbackfn_leave_requests.record[], _cascades text) RETURNS void
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _reached text;
  _others "switchbackfn_leave_requests".key[];
BEGIN
  _records := ARRAY(SELECT _records[n] FROM generate_subscripts(_keys, 1) n ORDER BY n);
  LOOP
    BEGIN
      PERFORM set_config('switchback.keys_being_put_1038803020', _keys::text, true);
      PERFORM "switchbackfn_leave_requests".store_watched(_keys, _records, false, _cascades, ARRAY['public.leave_requests']::text[]::regclass[]);
      PERFORM "switchbackfn_leave_requests".store_watched(_keys, _records, false, 'never', ARRAY['public.leave_requests']::text[]::regclass[]);
      PERFORM "switchbackfn_leave_requests".require_same(_keys, _records, "switchbackfn_leave_requests".load_old(_keys)) WHERE _others IS NOT NULL;
      RETURN;
    EXCEPTION WHEN restrict_violation THEN
      GET STACKED DIAGNOSTICS _reached = PG_DATATYPE_NAME;
      IF _reached = '' THEN
        RAISE;
      END IF;
      _others := ARRAY(SELECT unnest(_reached::"switchbackfn_leave_requests".key[]) EXCEPT SELECT unnest(_keys));
      PERFORM "switchbackfn_leave_requests".lock_roots(_others);
      -- Storing them again must lose no column and no write, and fire no trigger.
      IF NOT "switchbackfn_leave_requests".may_replace() OR ("switchbackfn_leave_requests".read_out(_others))._unfit <> '{}' OR EXISTS (SELECT FROM "switchbackfn_leave_requests".triggered_among((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[]::oid[]))
         OR false AND NOT false OR EXISTS (SELECT FROM (SELECT unnest(_others) AS key) k WHERE "switchbackfn_leave_requests".is_served(key)) THEN
        RAISE restrict_violation USING MESSAGE = SQLERRM;
      END IF;
      SELECT _keys || _others, _records || "switchbackfn_leave_requests".load_old(_others), 'never' INTO _keys, _records, _cascades;
    END;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_misfits_as_one(_link integer, _all boolean) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _items "switchbackfn_leave_requests".item[];
  _added "switchbackfn_leave_requests".parcel;
  _ending_loan text;
  _stored boolean;
BEGIN
  -- They must fit in one value of the server's.
  IF (SELECT count(*) < 2 OR sum(coalesce(octet_length(record), 0) + 1000) > 250e6 FROM "switchbackfn_leave_requests".held_back_misfits WHERE clash OR _all) THEN
    RETURN false;
  END IF;
  _items := ARRAY(SELECT ROW(ROW(k1, k2), epoch, counter, "switchbackfn_leave_requests".record_of(record), 1, false)::"switchbackfn_leave_requests".item
                  FROM "switchbackfn_leave_requests".held_back_misfits WHERE clash OR _all);
  _added := "switchbackfn_leave_requests".added_held_back(ARRAY(SELECT key FROM unnest(_items)));
  _ending_loan := "switchbackfn_leave_requests".lend_values(_added);
  _stored := "switchbackfn_leave_requests".store_as_one(_link, _items, EXISTS (SELECT FROM "switchbackfn_leave_requests".held_back_misfits WHERE clash));
  EXECUTE _ending_loan;
  PERFORM "switchbackfn_leave_requests".keep_added(_added, _items) WHERE _stored;
  RETURN _stored;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_newer(_link integer, _parcel switchbackfn_leave_requests.parcel, OUT _doubt text) RETURNS text
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _items "switchbackfn_leave_requests".item[];
  _undoing text;
  _waking text;
  _loads text;
BEGIN
  _items := ARRAY(
    SELECT i FROM unnest("switchbackfn_leave_requests".unpack(_parcel)) i, LATERAL (SELECT (i.key).*) k
    WHERE NOT EXISTS (SELECT FROM "switchback_leave_requests".versions t
                      WHERE t."k1" = k.k1 AND t."k2" = k.k2
                        AND NOT "switchbackfn_leave_requests".is_higher(i.epoch, i.counter, t.epoch, t.counter) OFFSET 0)
          -- The bounds spare a fresh write the call.
          AND NOT ((i.epoch < (SELECT coalesce(min(readmit), 0) FROM "switchbackmv_leave_requests".marks WHERE link = _link)
                    OR ARRAY[i.epoch, i.counter] <= (SELECT coalesce(max(ARRAY[epoch, counter]), '{}') FROM "switchbackmv_leave_requests".horizons))
                   AND "switchbackfn_leave_requests".is_spent(i.key, i.epoch, i.counter))
       -- A misfit may have wanted a unique value that has been given up since.
       OR NOT false AND EXISTS (SELECT FROM "switchbackmv_leave_requests".misfits t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0)
          AND EXISTS (SELECT FROM "switchback_leave_requests".versions t
            WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND (t.epoch, t.counter) = (i.epoch, i.counter) OFFSET 0));
  IF cardinality(_items) > 0 THEN
    -- A disk from before the move fences no SQL.
    IF false AND NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".marks WHERE link = _link) THEN
      IF EXISTS (SELECT FROM "switchbackfn_leave_requests".list_unfenced(_link, 1)) THEN
        RAISE SQLSTATE 'SB503' USING MESSAGE = 'what SQL has written since its restart has yet to be compared';
      END IF;
    END IF;
    IF "switchbackfn_leave_requests".owes() THEN
      PERFORM "switchbackfn_leave_requests".save_owed(ARRAY(SELECT key FROM unnest(_items)));
    END IF;
    IF "switchbackfn_leave_requests".held_loads() IS NOT NULL THEN
      _loads := "switchbackfn_leave_requests".save_loaded(ARRAY(SELECT key FROM unnest(_items)));
    END IF;
    IF false AND EXISTS (SELECT FROM "switchbackmv_leave_requests".links WHERE link = _link AND reconciling) THEN
      _waking := "switchbackfn_leave_requests".hush_new_triggers();
    END IF;
    _undoing := CASE WHEN starts_with(_parcel.unfit, '+') THEN "switchbackfn_leave_requests".lend_values(_parcel) END;
    _doubt := "switchbackfn_leave_requests".store_items(_link, _items);
    IF ("switchbackfn_leave_requests".held_loads())[1] IS DISTINCT FROM _loads THEN
      PERFORM "switchbackfn_leave_requests".refuse_overtaken_landing();
    END IF;
    IF starts_with(_parcel.unfit, '+') THEN
      PERFORM "switchbackfn_leave_requests".hold_back_added(_parcel);
    END IF;
    IF _undoing <> '' THEN
      EXECUTE _undoing;
    END IF;
    IF NOT false AND EXISTS (SELECT FROM unnest(_items) WHERE unfit) THEN
      -- A record that could not be read is kept as it came, since this is its second copy.
      UPDATE "switchbackmv_leave_requests".misfits t SET record = sent.written
      FROM (SELECT unnest(_parcel.keys::"switchbackfn_leave_requests".key[]) AS key, unnest(_parcel.records::text[]) AS written) sent, LATERAL (SELECT (sent.key).*) k
      WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND t.record IS NULL AND sent.key IN (SELECT key FROM unnest(_items) WHERE unfit);
    END IF;
    PERFORM "switchbackfn_leave_requests".note_changed(_link, ARRAY(SELECT key FROM unnest(_items))),
            "switchbackfn_leave_requests".keep_added(_parcel, CASE WHEN _doubt IS NULL THEN _items ELSE ARRAY(
              SELECT i FROM unnest(_items) i, LATERAL (SELECT (i.key).*) k WHERE EXISTS (
                SELECT FROM "switchback_leave_requests".versions t
                  WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND (t.epoch, t.counter) = (i.epoch, i.counter))) END);
    IF _waking <> '' THEN
      EXECUTE _waking;
    END IF;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_old(_keys switchbackfn_leave_requests.key[], _records switchbackfn_leave_requests.record[]) RETURNS void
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
  _gone0 "switchbackfn_leave_requests".row_0[]; _changed0 "switchbackfn_leave_requests".row_0[]; _columns0 varbit[]; _added0 "switchbackfn_leave_requests".row_0[];
BEGIN
  SELECT array_agg(d.held) FILTER (WHERE d.kind = 'extra'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'changed'),
         array_agg(CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) THEN array_to_string(ARRAY[w."first_day" IS DISTINCT FROM h."first_day", w."days" IS DISTINCT FROM h."days", w."reason" IS DISTINCT FROM h."reason", w."status" IS DISTINCT FROM h."status", w."note" IS DISTINCT FROM h."note", w."revision" IS DISTINCT FROM h."revision"]::boolean[]::integer[], '')::varbit END) FILTER (WHERE d.kind = 'changed'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'missing')
  INTO _gone0, _changed0, _columns0, _added0
  FROM (SELECT ROW(w."employee_id", w."id", w."first_day", w."days", w."reason", w."status", w."note", w."revision")::"switchbackfn_leave_requests".row_0 AS wanted, ROW(h."employee_id", h."id", h."first_day", h."days", h."reason", h."status", h."note", h."revision")::"switchbackfn_leave_requests".row_0 AS held,
        CASE WHEN w._present THEN ROW(w."employee_id", w."id")::"switchbackfn_leave_requests".key ELSE ROW(h."employee_id", h."id")::"switchbackfn_leave_requests".key END AS key,
        CASE WHEN h._present IS NULL THEN 'missing' WHEN w._present IS NULL THEN 'extra' ELSE 'changed' END AS kind
 FROM -- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision", true AS _present FROM (WITH record AS (SELECT r."employee_id" AS "employee_id", r."id" AS "id", r."first_day" AS "first_day", r."days" AS "days", r."reason" AS "reason", r."status" AS "status", r."note" AS "note", r."revision" AS "revision" FROM unnest(_records) r WHERE r."employee_id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."id"::bigint AS "id", q."first_day"::date AS "first_day", q."days"::integer AS "days", q."reason"::text AS "reason", q."status"::text AS "status", q."note"::text AS "note", q."revision"::integer AS "revision" FROM (
SELECT "employee_id", "id", "first_day", "days", "reason", "status", "note", "revision" FROM record
) q) t) w
FULL JOIN (SELECT t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision", true AS _present FROM (SELECT t.* FROM unnest(_keys) k, LATERAL (SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 OFFSET 0) t) t) h USING ("employee_id", "id")
WHERE w._present IS NULL OR h._present IS NULL OR w."first_day" IS DISTINCT FROM h."first_day" OR w."days" IS DISTINCT FROM h."days" OR w."reason" IS DISTINCT FROM h."reason" OR w."status" IS DISTINCT FROM h."status" OR w."note" IS DISTINCT FROM h."note" OR w."revision" IS DISTINCT FROM h."revision" OFFSET 0) d, LATERAL (SELECT (d.wanted).*) w, LATERAL (SELECT (d.held).*) h;
  IF _gone0 IS NOT NULL OR _changed0 IS NOT NULL OR _added0 IS NOT NULL THEN

    _outer := concat(current_setting('switchback.under_way_1038803020', true), '|', current_setting('switchback.storing', true));
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), NULL, concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), true) END,
       set_config('DateStyle', "switchbackfn_leave_requests".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_leave_requests".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_leave_requests".own_style('bytea_output'), true) END));
    IF _seen_plain IS NOT TRUE OR false OR _gone0 IS NOT NULL THEN
    IF _seen_plain IS NOT TRUE THEN
      SELECT CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) THEN "switchbackfn_leave_requests".knotted() END INTO _knotted;
    END IF;
    -- First those of the other tables, and then those that the one statement has left.
    FOR _pass IN 1 .. 2 LOOP
      IF coalesce(_knotted[1], false) = (_pass = 2) THEN
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _gone0 IS NOT NULL THEN
      IF cardinality(_gone0) = 1 THEN
        DECLARE
          r "switchbackfn_leave_requests".row_0 := _gone0[1];
        BEGIN
          DELETE FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (r."employee_id", r."id");
        END;
      ELSE
        -- Going by ctid leaves the planner one way in, so a plan made while the table was empty stays good.
-- Inside the DELETE, a column of the table could take the variable's place.
WITH _places AS (SELECT (SELECT t.ctid FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (r."employee_id", r."id")) FROM unnest(_gone0) r)
DELETE FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE ctid = ANY (ARRAY(TABLE _places));
      END IF;
      GET DIAGNOSTICS _written = ROW_COUNT;
      -- An earlier statement's trigger or cascade may have taken the others.
      IF _written < cardinality(_gone0) THEN
        PERFORM "switchbackfn_leave_requests".refuse_cancelled() FROM unnest(_gone0) r WHERE (SELECT true FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (r."employee_id", r."id"));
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
          _parts := array_append(_parts, format('DELETE FROM %s t USING unnest($%s) r WHERE %s', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', 1, '(t."employee_id", t."id") = (r."employee_id", r."id")'));
          _expected := _expected + cardinality(_gone0);
        END IF;
        IF _knotted[1] AND _changed0 IS NOT NULL THEN
          SELECT _parts || array_agg("switchbackfn_leave_requests".update_of('"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', list, '(t."employee_id", t."id") = (r."employee_id", r."id")', format(
                   '(SELECT (g.wanted).* FROM (SELECT unnest($%s) AS wanted, unnest($%s) AS columns) g WHERE g.columns = %L)',
                   1 + 1, 1 + 2, columns))), _expected + coalesce(sum(size), 0),
                 _possible AND NOT (count(*) > 1 AND "switchbackfn_leave_requests".has_statement_triggers_on_columns('public.leave_requests'))
          INTO _parts, _expected, _possible
          FROM "switchbackfn_leave_requests".column_sets(ARRAY['"first_day" = r."first_day"', '"days" = r."days"', '"reason" = r."reason"', '"status" = r."status"', '"note" = r."note"', '"revision" = r."revision"']::text[], _columns0);
        END IF;
        IF _knotted[1] AND _added0 IS NOT NULL THEN
          _parts := array_append(_parts, format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM unnest($%s) r',
                                                '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', '"employee_id", "id", "first_day", "days", "reason", "status", "note", "revision"', 'r."employee_id", r."id", r."first_day", r."days", r."reason", r."status", r."note", r."revision"', 1 + 3));
          _expected := _expected + cardinality(_added0);
        END IF;
        -- More parts than this would take the planner too much memory.
        IF _possible AND cardinality(_parts) BETWEEN 2 AND 200 THEN
          BEGIN
            EXECUTE 'WITH ' || "switchbackfn_leave_requests".as_one_statement(_parts) INTO _written USING _gone0, _changed0, _columns0, _added0;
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
      r "switchbackfn_leave_requests".row_0 := _changed0[1];
    BEGIN
      UPDATE "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t SET "first_day" = r."first_day", "days" = r."days", "reason" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."reason" = r."reason" THEN t."reason" ELSE r."reason" END, "status" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."status" = r."status" THEN t."status" ELSE r."status" END, "note" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."note" = r."note" THEN t."note" ELSE r."note" END, "revision" = r."revision" WHERE (t."employee_id", t."id") = (r."employee_id", r."id");
    END;
  ELSIF _changed0 IS NOT NULL THEN
    _reached := true;
    IF cardinality(_changed0) > 1 AND (true OR current_setting('switchback.parking_1038803020', true) = 'on') IS TRUE AND "switchbackfn_leave_requests".has_unique_rules('public.leave_requests') THEN
      _reached := "switchbackfn_leave_requests".update_in_some_order('public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', '(t."employee_id", t."id") = (r."employee_id", r."id")',
                                               ARRAY['"first_day" = r."first_day"', '"days" = r."days"', '"reason" = r."reason"', '"status" = r."status"', '"note" = r."note"', '"revision" = r."revision"']::text[], _changed0, _columns0, 'r."employee_id", r."id"');
    ELSIF _columns0[1] IS NULL THEN
      UPDATE "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t SET "first_day" = r."first_day", "days" = r."days", "reason" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."reason" = r."reason" THEN t."reason" ELSE r."reason" END, "status" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."status" = r."status" THEN t."status" ELSE r."status" END, "note" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."note" = r."note" THEN t."note" ELSE r."note" END, "revision" = r."revision"
FROM (SELECT r.*, (SELECT t.ctid FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (r."employee_id", r."id")) AS _place FROM unnest(_changed0) r OFFSET 0) r
WHERE t.ctid = r._place;
    ELSE
      _reached := "switchbackfn_leave_requests".update_columns('public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', '(t."employee_id", t."id") = (r."employee_id", r."id")',
                                         ARRAY['"first_day" = r."first_day"', '"days" = r."days"', '"reason" = r."reason"', '"status" = r."status"', '"note" = r."note"', '"revision" = r."revision"']::text[], _changed0, _columns0);
    END IF;
    IF NOT _reached THEN
        -- A trigger may drop an update whose values an earlier trigger has put there, or has turned into those that are there.
        PERFORM "switchbackfn_leave_requests".refuse_cancelled()
        FROM (SELECT unnest(_changed0) AS wanted, unnest(_columns0) AS columns) asked, LATERAL (SELECT (asked.wanted).*) w
        WHERE (SELECT bit_count(asked.columns & array_to_string(ARRAY[w."first_day" IS DISTINCT FROM h."first_day", w."days" IS DISTINCT FROM h."days", w."reason" IS DISTINCT FROM h."reason", w."status" IS DISTINCT FROM h."status", w."note" IS DISTINCT FROM h."note", w."revision" IS DISTINCT FROM h."revision"]::boolean[]::integer[], '')::varbit) = 0 OR "switchbackfn_leave_requests".skips_only_redundant_updates('public.leave_requests')
               FROM (SELECT t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (w."employee_id", w."id")) h) IS NOT TRUE;
    END IF;
  END IF;
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _added0 IS NOT NULL THEN
      IF cardinality(_added0) = 1 THEN
        DECLARE
          r "switchbackfn_leave_requests".row_0 := _added0[1];
        BEGIN
          INSERT INTO "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" ("employee_id", "id", "first_day", "days", "reason", "status", "note", "revision") OVERRIDING SYSTEM VALUE VALUES (r."employee_id", r."id", r."first_day", r."days", r."reason", r."status", r."note", r."revision");
        END;
      ELSE
        INSERT INTO "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" ("employee_id", "id", "first_day", "days", "reason", "status", "note", "revision") OVERRIDING SYSTEM VALUE SELECT r."employee_id", r."id", r."first_day", r."days", r."reason", r."status", r."note", r."revision" FROM unnest(_added0) r;
      END IF;
      GET DIAGNOSTICS _written = ROW_COUNT;
      IF _written < cardinality(_added0) THEN
        PERFORM "switchbackfn_leave_requests".refuse_cancelled();
      END IF;
    END IF;
    _ignored := concat(concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END), NULL,
                       set_config('switchback.storing', split_part(_outer, '|', -1), true));
  END IF;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.store_old_one(k switchbackfn_leave_requests.key, _record switchbackfn_leave_requests.record) RETURNS void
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
  _gone0 "switchbackfn_leave_requests".row_0[]; _changed0 "switchbackfn_leave_requests".row_0[]; _columns0 varbit[]; _added0 "switchbackfn_leave_requests".row_0[];
BEGIN
  -- Starting the three aggregates would cost more than sorting a few rows here. Of a row that goes, only the identity is needed.
  FOR _difference IN SELECT ROW("employee_id", "id", w."first_day", w."days", w."reason", w."status", w."note", w."revision")::"switchbackfn_leave_requests".row_0 AS _row, w._present AS _wanted, h._present AS _held, CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) THEN array_to_string(ARRAY[w."first_day" IS DISTINCT FROM h."first_day", w."days" IS DISTINCT FROM h."days", w."reason" IS DISTINCT FROM h."reason", w."status" IS DISTINCT FROM h."status", w."note" IS DISTINCT FROM h."note", w."revision" IS DISTINCT FROM h."revision"]::boolean[]::integer[], '')::varbit END AS _columns
                     FROM -- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision", true AS _present FROM (WITH record AS (SELECT r."employee_id" AS "employee_id", r."id" AS "id", r."first_day" AS "first_day", r."days" AS "days", r."reason" AS "reason", r."status" AS "status", r."note" AS "note", r."revision" AS "revision" FROM (SELECT (_record).*) r WHERE r."employee_id" IS NOT NULL)
SELECT q."employee_id"::bigint AS "employee_id", q."id"::bigint AS "id", q."first_day"::date AS "first_day", q."days"::integer AS "days", q."reason"::text AS "reason", q."status"::text AS "status", q."note"::text AS "note", q."revision"::integer AS "revision" FROM (
SELECT "employee_id", "id", "first_day", "days", "reason", "status", "note", "revision" FROM record
) q) t) w
FULL JOIN (SELECT t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision", true AS _present FROM (-- Planned by itself, or a join might read the whole of another index for the sake of its order.
SELECT "employee_id", "id", "first_day", "days", "reason", "status", "note", "revision" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 OFFSET 0) t) h USING ("employee_id", "id")
WHERE w._present IS NULL OR h._present IS NULL OR w."first_day" IS DISTINCT FROM h."first_day" OR w."days" IS DISTINCT FROM h."days" OR w."reason" IS DISTINCT FROM h."reason" OR w."status" IS DISTINCT FROM h."status" OR w."note" IS DISTINCT FROM h."note" OR w."revision" IS DISTINCT FROM h."revision" LOOP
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

    _outer := concat(current_setting('switchback.under_way_1038803020', true), '|', current_setting('switchback.storing', true));
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), NULL, concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), true) END,
       set_config('DateStyle', "switchbackfn_leave_requests".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_leave_requests".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_leave_requests".own_style('bytea_output'), true) END));
    IF _seen_plain IS NOT TRUE OR false OR _gone0 IS NOT NULL THEN
    IF _seen_plain IS NOT TRUE THEN
      SELECT CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) THEN "switchbackfn_leave_requests".knotted() END INTO _knotted;
    END IF;
    -- First those of the other tables, and then those that the one statement has left.
    FOR _pass IN 1 .. 2 LOOP
      IF coalesce(_knotted[1], false) = (_pass = 2) THEN
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _gone0 IS NOT NULL THEN
      IF cardinality(_gone0) = 1 THEN
        DECLARE
          r "switchbackfn_leave_requests".row_0 := _gone0[1];
        BEGIN
          DELETE FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (r."employee_id", r."id");
        END;
      ELSE
        -- Going by ctid leaves the planner one way in, so a plan made while the table was empty stays good.
-- Inside the DELETE, a column of the table could take the variable's place.
WITH _places AS (SELECT (SELECT t.ctid FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (r."employee_id", r."id")) FROM unnest(_gone0) r)
DELETE FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE ctid = ANY (ARRAY(TABLE _places));
      END IF;
      GET DIAGNOSTICS _written = ROW_COUNT;
      -- An earlier statement's trigger or cascade may have taken the others.
      IF _written < cardinality(_gone0) THEN
        PERFORM "switchbackfn_leave_requests".refuse_cancelled() FROM unnest(_gone0) r WHERE (SELECT true FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (r."employee_id", r."id"));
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
          _parts := array_append(_parts, format('DELETE FROM %s t USING unnest($%s) r WHERE %s', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', 1, '(t."employee_id", t."id") = (r."employee_id", r."id")'));
          _expected := _expected + cardinality(_gone0);
        END IF;
        IF _knotted[1] AND _changed0 IS NOT NULL THEN
          SELECT _parts || array_agg("switchbackfn_leave_requests".update_of('"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', list, '(t."employee_id", t."id") = (r."employee_id", r."id")', format(
                   '(SELECT (g.wanted).* FROM (SELECT unnest($%s) AS wanted, unnest($%s) AS columns) g WHERE g.columns = %L)',
                   1 + 1, 1 + 2, columns))), _expected + coalesce(sum(size), 0),
                 _possible AND NOT (count(*) > 1 AND "switchbackfn_leave_requests".has_statement_triggers_on_columns('public.leave_requests'))
          INTO _parts, _expected, _possible
          FROM "switchbackfn_leave_requests".column_sets(ARRAY['"first_day" = r."first_day"', '"days" = r."days"', '"reason" = r."reason"', '"status" = r."status"', '"note" = r."note"', '"revision" = r."revision"']::text[], _columns0);
        END IF;
        IF _knotted[1] AND _added0 IS NOT NULL THEN
          _parts := array_append(_parts, format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM unnest($%s) r',
                                                '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', '"employee_id", "id", "first_day", "days", "reason", "status", "note", "revision"', 'r."employee_id", r."id", r."first_day", r."days", r."reason", r."status", r."note", r."revision"', 1 + 3));
          _expected := _expected + cardinality(_added0);
        END IF;
        -- More parts than this would take the planner too much memory.
        IF _possible AND cardinality(_parts) BETWEEN 2 AND 200 THEN
          BEGIN
            EXECUTE 'WITH ' || "switchbackfn_leave_requests".as_one_statement(_parts) INTO _written USING _gone0, _changed0, _columns0, _added0;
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
      r "switchbackfn_leave_requests".row_0 := _changed0[1];
    BEGIN
      UPDATE "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t SET "first_day" = r."first_day", "days" = r."days", "reason" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."reason" = r."reason" THEN t."reason" ELSE r."reason" END, "status" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."status" = r."status" THEN t."status" ELSE r."status" END, "note" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."note" = r."note" THEN t."note" ELSE r."note" END, "revision" = r."revision" WHERE (t."employee_id", t."id") = (r."employee_id", r."id");
    END;
  ELSIF _changed0 IS NOT NULL THEN
    _reached := true;
    IF cardinality(_changed0) > 1 AND (true OR current_setting('switchback.parking_1038803020', true) = 'on') IS TRUE AND "switchbackfn_leave_requests".has_unique_rules('public.leave_requests') THEN
      _reached := "switchbackfn_leave_requests".update_in_some_order('public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', '(t."employee_id", t."id") = (r."employee_id", r."id")',
                                               ARRAY['"first_day" = r."first_day"', '"days" = r."days"', '"reason" = r."reason"', '"status" = r."status"', '"note" = r."note"', '"revision" = r."revision"']::text[], _changed0, _columns0, 'r."employee_id", r."id"');
    ELSIF _columns0[1] IS NULL THEN
      UPDATE "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t SET "first_day" = r."first_day", "days" = r."days", "reason" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."reason" = r."reason" THEN t."reason" ELSE r."reason" END, "status" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."status" = r."status" THEN t."status" ELSE r."status" END, "note" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."note" = r."note" THEN t."note" ELSE r."note" END, "revision" = r."revision"
FROM (SELECT r.*, (SELECT t.ctid FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (r."employee_id", r."id")) AS _place FROM unnest(_changed0) r OFFSET 0) r
WHERE t.ctid = r._place;
    ELSE
      _reached := "switchbackfn_leave_requests".update_columns('public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"', '(t."employee_id", t."id") = (r."employee_id", r."id")',
                                         ARRAY['"first_day" = r."first_day"', '"days" = r."days"', '"reason" = r."reason"', '"status" = r."status"', '"note" = r."note"', '"revision" = r."revision"']::text[], _changed0, _columns0);
    END IF;
    IF NOT _reached THEN
        -- A trigger may drop an update whose values an earlier trigger has put there, or has turned into those that are there.
        PERFORM "switchbackfn_leave_requests".refuse_cancelled()
        FROM (SELECT unnest(_changed0) AS wanted, unnest(_columns0) AS columns) asked, LATERAL (SELECT (asked.wanted).*) w
        WHERE (SELECT bit_count(asked.columns & array_to_string(ARRAY[w."first_day" IS DISTINCT FROM h."first_day", w."days" IS DISTINCT FROM h."days", w."reason" IS DISTINCT FROM h."reason", w."status" IS DISTINCT FROM h."status", w."note" IS DISTINCT FROM h."note", w."revision" IS DISTINCT FROM h."revision"]::boolean[]::integer[], '')::varbit) = 0 OR "switchbackfn_leave_requests".skips_only_redundant_updates('public.leave_requests')
               FROM (SELECT t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision" FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE (t."employee_id", t."id") = (w."employee_id", w."id")) h) IS NOT TRUE;
    END IF;
  END IF;
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF _added0 IS NOT NULL THEN
      IF cardinality(_added0) = 1 THEN
        DECLARE
          r "switchbackfn_leave_requests".row_0 := _added0[1];
        BEGIN
          INSERT INTO "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" ("employee_id", "id", "first_day", "days", "reason", "status", "note", "revision") OVERRIDING SYSTEM VALUE VALUES (r."employee_id", r."id", r."first_day", r."days", r."reason", r."status", r."note", r."revision");
        END;
      ELSE
        INSERT INTO "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" ("employee_id", "id", "first_day", "days", "reason", "status", "note", "revision") OVERRIDING SYSTEM VALUE SELECT r."employee_id", r."id", r."first_day", r."days", r."reason", r."status", r."note", r."revision" FROM unnest(_added0) r;
      END IF;
      GET DIAGNOSTICS _written = ROW_COUNT;
      IF _written < cardinality(_added0) THEN
        PERFORM "switchbackfn_leave_requests".refuse_cancelled();
      END IF;
    END IF;
    _ignored := concat(concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END), NULL,
                       set_config('switchback.storing', split_part(_outer, '|', -1), true));
  END IF;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.store_one(k switchbackfn_leave_requests.key, _given switchbackfn_leave_requests.record) RETURNS void
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _after "switchbackfn_leave_requests".record;
  _stored boolean;
  _ignored text;
BEGIN
  IF _given."employee_id" IS NOT NULL AND -- The scan is planned away. What stays is its lock, which keeps new rules out, and that the plan depends on the table.
"switchbackfn_leave_requests".is_quiet('public.leave_requests') AND true AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)")) THEN
-- Only an agent's own call comes here, so no storing is under way around it.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), true) END,
       set_config('DateStyle', "switchbackfn_leave_requests".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_leave_requests".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_leave_requests".own_style('bytea_output'), true) END));
    UPDATE "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t SET "first_day" = _given."first_day", "days" = _given."days", "reason" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."reason" = _given."reason" THEN t."reason" ELSE _given."reason" END, "status" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."status" = _given."status" THEN t."status" ELSE _given."status" END, "note" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."note" = _given."note" THEN t."note" ELSE _given."note" END, "revision" = _given."revision" WHERE t."employee_id" = k.k1 AND t."id" = k.k2 AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]) AND record_image_ne(ROW(t."first_day", t."days", t."reason", t."status", t."note", t."revision"), ROW(_given."first_day", _given."days", _given."reason", _given."status", _given."note", _given."revision"))
    RETURNING "switchbackfn_leave_requests".is_quiet('public.leave_requests'), t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision" INTO _stored, _after."employee_id", _after."id", _after."first_day", _after."days", _after."reason", _after."status", _after."note", _after."revision";
    _ignored := concat(set_config('switchback.storing', '', true), concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END));
  END IF;
  IF _stored IS NOT TRUE THEN
    IF NOT false AND "switchbackfn_leave_requests".ties(ARRAY['public.leave_requests']::text[]::regclass[]) <> '{}' THEN
      RAISE feature_not_supported;
    END IF;
    SET CONSTRAINTS ALL DEFERRED;
    _ignored := set_config('switchback.keys_being_put_1038803020', ARRAY[k]::text, true);
    _ignored := "switchbackfn_leave_requests".store_exactly_one(k, _given);
    _ignored := "switchbackfn_leave_requests".fire_now('ALL');
    _ignored := set_config('switchback.keys_being_put_1038803020', '', true);
    -- Only land keeps a note of that.
    IF NOT false AND current_setting('switchback.reached', true) <> '' THEN
      RAISE feature_not_supported;
    END IF;
    _after := (SELECT ROW(q."employee_id", q."id", q."first_day", q."days", q."reason", q."status", q."note", q."revision")::"switchbackfn_leave_requests".record FROM (
SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])
) q WHERE q."employee_id" = k.k1 AND q."id" = k.k2);
  END IF;
  IF (_given *= _after OR "switchbackfn_leave_requests".same(_given, _after)) IS NOT TRUE THEN
    PERFORM "switchbackfn_leave_requests".require_same(ARRAY[k], ARRAY[_given], ARRAY[_after]);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_part(_keys switchbackfn_leave_requests.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _items "switchbackfn_leave_requests".item[];
  _records "switchbackfn_leave_requests".record[];
BEGIN
  _items := ARRAY(SELECT ROW(ROW(k."k1", k."k2"), epoch, counter, "switchbackfn_leave_requests".record_of(record), link, false)::"switchbackfn_leave_requests".item
                  FROM unnest(_keys) k, LATERAL (SELECT link, epoch, counter, record FROM "switchbackfn_leave_requests".held_back t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) held);
  SELECT array_agg(key), array_agg(record) INTO _keys, _records FROM unnest(_items);
  PERFORM "switchbackfn_leave_requests".store_mending(_keys, _records, 'never');
  PERFORM "switchbackfn_leave_requests".require_same(_keys, _records, "switchbackfn_leave_requests".load_old(_keys)), "switchbackfn_leave_requests".set_versions(_items);
  PERFORM "switchbackfn_leave_requests".note_changed(unit::integer, array_agg(key)) FROM unnest(_items) GROUP BY unit;
  PERFORM "switchbackfn_leave_requests".keep_added("switchbackfn_leave_requests".added_held_back(_keys), _items);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_sealed(_link integer, _parcel switchbackfn_leave_requests.parcel, _written_steps text) RETURNS switchbackfn_leave_requests.refusal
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '500ms'
    AS $$
DECLARE
  _steps "switchbackfn_leave_requests".step[] := nullif(_written_steps, '');
  _is_shared boolean := EXISTS (SELECT FROM unnest(_steps) WHERE step = -3);
  _ignored text := "switchbackfn_leave_requests".enter_as_mirror(_link, _parcel.stamps::bigint[]);
  _items "switchbackfn_leave_requests".item[] := "switchbackfn_leave_requests".unpack(_parcel);
  _refusal "switchbackfn_leave_requests".refusal;
BEGIN
  IF (CASE WHEN _steps IS NOT NULL THEN EXISTS (SELECT FROM unnest(_steps) WHERE step = -1) END) THEN
    IF EXISTS (SELECT FROM "switchbackfn_leave_requests".triggered_tables()) THEN
      RETURN ROW('54000', format(
        'a trigger that stays in the old store must see each statement, and until contract one'
        ' transaction''s may write %s in all, counting 2 kB for each; split it up',
        pg_size_pretty(8388608::bigint)))::"switchbackfn_leave_requests".refusal;
    END IF;
  END IF;
  IF _is_shared THEN
    _ignored := "switchbackfn_leave_requests".require_shareable(_lands => true);
  END IF;
  -- A lone routed write has no units. It changes no key, so a delete of its is never half of that.
  _refusal := "switchbackfn_leave_requests".store_whole(_link, _items,
                                  CASE WHEN _parcel.units IS NULL THEN 'always' ELSE 'alone' END, _steps);
  IF _refusal.reason IS NOT NULL THEN
    RETURN _refusal;
  END IF;
  IF _is_shared THEN
    _ignored := "switchbackfn_leave_requests".require_shareable(_lands => true);
  END IF;
  _ignored := "switchbackfn_leave_requests".keep_added(_parcel, _items);
  IF true THEN
    _ignored := "switchbackfn_leave_requests".note_sequences_ahead(_link, _parcel.sequences::bigint[]);
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_watched(_keys switchbackfn_leave_requests.key[], _records switchbackfn_leave_requests.record[], _replace boolean, _cascades text, _tables regclass[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _before "switchbackfn_leave_requests".tie[] := CASE WHEN _tables IS NOT NULL THEN "switchbackfn_leave_requests".ties(_tables) END;
  _ignored text := concat(CASE WHEN _replace THEN "switchbackfn_leave_requests".store_exactly(_keys, '{}') END,
                          "switchbackfn_leave_requests".store_exactly(_keys, _records));
  _tie text;
BEGIN
  IF _tables IS NULL THEN
    RETURN;
  END IF;
  SELECT label INTO _tie FROM "switchbackfn_leave_requests".written_since(_before, _tables)
  WHERE acts_on_delete AND parent_lost AND child_changed AND (_replace OR _cascades = 'never' OR _cascades = 'alone' AND parent_gained);
  IF FOUND THEN
    RAISE restrict_violation USING MESSAGE = format('storing it would set off the ON DELETE action of %s', _tie);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_whole(_link integer, _items switchbackfn_leave_requests.item[], _cascades text, _steps switchbackfn_leave_requests.step[]) RETURNS switchbackfn_leave_requests.refusal
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _keys "switchbackfn_leave_requests".key[];
  _records "switchbackfn_leave_requests".record[];
  _replace boolean;
  _refusal "switchbackfn_leave_requests".refusal;
  _reason text;
  _context text;
  _constraint text;
  _loads text;
  _ignored text;
BEGIN
  SELECT array_agg(key), array_agg(record) INTO _keys, _records FROM unnest(_items);
  FOREACH _replace IN ARRAY '{false, true}'::boolean[] LOOP
    BEGIN
      _ignored := "switchbackfn_leave_requests".require_fit(_items);
      IF "switchbackfn_leave_requests".owes() THEN
        PERFORM "switchbackfn_leave_requests".save_owed(_keys);
      END IF;
      _loads := CASE WHEN "switchbackfn_leave_requests".held_loads() IS NOT NULL THEN "switchbackfn_leave_requests".save_loaded(_keys) END;
      IF "switchbackfn_leave_requests".set_versions(_items) < cardinality(_items) THEN
        RAISE serialization_failure USING MESSAGE = 'the old store has a later write of one of its records';
      END IF;
      _ignored := CASE WHEN _cascades = 'always' AND NOT _replace THEN "switchbackfn_leave_requests".store_one(_keys[1], _records[1])
                       ELSE "switchbackfn_leave_requests".put(_keys, _records, _replace, _cascades, _steps) END;
      IF ("switchbackfn_leave_requests".held_loads())[1] IS DISTINCT FROM _loads THEN
        PERFORM "switchbackfn_leave_requests".refuse_overtaken_landing();
      END IF;
      _ignored := "switchbackfn_leave_requests".note_changed(_link, _keys);
      RETURN NULL;
    EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
      GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT, _constraint = CONSTRAINT_NAME;
      _reason := "switchbackfn_leave_requests".reason_to_refuse(SQLSTATE, SQLERRM, _context);
      IF _reason IS NULL THEN
        RAISE;
      ELSIF NOT _replace THEN
        _refusal := ROW(SQLSTATE, _reason);
      END IF;
      EXIT WHEN ("switchbackfn_leave_requests".is_clash(SQLSTATE, _constraint) AND "switchbackfn_leave_requests".may_replace()) IS NOT TRUE;
    END;
  END LOOP;
  RETURN _refusal;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.store_with_held_back(_link integer, _items switchbackfn_leave_requests.item[], _rejections switchbackfn_leave_requests.rejection[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _kept bigint;
  _clashing bigint;
BEGIN
  SELECT * INTO _kept, _clashing FROM "switchbackfn_leave_requests".hold_back(_link, _items, _rejections);
  IF _kept = 0 OR "switchbackfn_leave_requests".many_clash() OR NOT "switchbackfn_leave_requests".lock_reconciling_links() OR (
    SELECT count(*) > 20000 OR sum(octet_length(record)) > 16777216 OR count(added) > 0
    FROM (TABLE "switchbackfn_leave_requests".held_back LIMIT 20000 + 1) few)
  THEN
    RETURN false;
  END IF;
  PERFORM "switchbackfn_leave_requests".prune_held_back();
  IF (CASE WHEN _clashing > 0 THEN "switchbackfn_leave_requests".store_held_back(_link, false) END) THEN
    IF _clashing = _kept THEN
      RETURN _kept = cardinality(_items);
    END IF;
  END IF;
  RETURN CASE WHEN EXISTS (SELECT FROM "switchbackfn_leave_requests".held_back WHERE NOT clash) THEN "switchbackfn_leave_requests".store_held_back(_link, true) ELSE false END
     AND _kept = cardinality(_items);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.strayed(_names text[]) RETURNS text[]
    LANGUAGE plpgsql
    SET lock_timeout TO '50ms'
    AS $$
BEGIN
  RETURN ARRAY(
    SELECT name FROM "switchbackfn_leave_requests".blocks() JOIN pg_sequence ON seqrelid = name::regclass, "switchbackfn_leave_requests".handed(),
      LATERAL (SELECT CASE WHEN name = ANY (_names) AND name <> ALL (handed) THEN "switchbackfn_leave_requests".place_of(seqrelid)::numeric + seqincrement END
               OFFSET 0) p(next)
    WHERE next < greatest(start, seqstart) OR NOT true AND seqstart >= start AND (next - seqstart) % seqincrement <> 0);
EXCEPTION WHEN lock_not_available THEN
  -- The transaction that is altering it is asked at its own commit.
  RETURN '{}';
END $$;

CREATE FUNCTION switchbackfn_leave_requests.summary(OUT fingerprint text, OUT settled boolean) RETURNS record
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  SELECT r.fingerprint, r.settled INTO fingerprint, settled FROM "switchbackfn_leave_requests".reading r WHERE r.settled IS NOT NULL AND "switchbackfn_leave_requests".facts_are_known();
  IF NOT FOUND THEN
    SELECT s.fingerprint, s.settled INTO fingerprint, settled FROM "switchbackfn_leave_requests".summed_up s;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.survey(OUT records bigint, OUT bounds json) RETURNS record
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  SELECT s.estimate / 1, s.cuts INTO records, bounds FROM (SELECT c._records AS estimate,
       to_json(ARRAY(SELECT to_json("switchbackfn_leave_requests".parts_of(bound)) FROM (SELECT unnest(c._bounds) AS bound) b)) AS cuts
FROM "switchbackfn_leave_requests".cut_keys() c) s;
  IF 1 > 1 AND json_array_length(bounds) > 1 THEN
    INSERT INTO "switchbackmv_leave_requests".cuts AS c (estimate, keys)
    SELECT records, coalesce(json_agg(bound), '[]') FROM json_array_elements(bounds) WITH ORDINALITY b(bound, n)
    -- Each range should have a thousand records for each link.
    WHERE n < json_array_length(bounds) AND n % greatest(1, 1000 * json_array_length(bounds) / greatest(records, 1)) = 0
    ON CONFLICT (only_row) DO UPDATE SET estimate = excluded.estimate, keys = excluded.keys
    WHERE excluded.estimate NOT BETWEEN c.estimate / 2 AND c.estimate * 2;
    bounds := (
      WITH b AS (
        SELECT bound, is_last, "switchbackfn_leave_requests".key_of(ARRAY(SELECT json_array_elements_text(bound))) AS key
        FROM (SELECT json_array_elements(keys), false FROM "switchbackmv_leave_requests".cuts UNION ALL SELECT bounds -> -1, true) b(bound, is_last))
      SELECT json_agg(bound ORDER BY key) FROM b WHERE is_last OR key < (SELECT key FROM b WHERE is_last));
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.table_digests(_links integer[], _after switchbackfn_leave_requests.key, _upto switchbackfn_leave_requests.key) RETURNS TABLE(link integer, records bigint, total numeric)
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
<<given>>
DECLARE
  _wanted integer[] := _links;
BEGIN
  PERFORM "switchbackfn_leave_requests".require_no_rewrite(ARRAY['public.leave_requests', '"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"']::text[]) FROM (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" WHERE false) locked LIMIT 0;
  RETURN QUERY
SELECT 0, count(*), sum(hashtextextended(coalesce(t."status"::text, '') COLLATE "C", hashint4extended(num_nulls(t."revision"), hashtextextended(coalesce(t."reason"::text, '') COLLATE "C", hashtextextended(coalesce(t."note"::text, '') COLLATE "C", hashint4extended(num_nulls(t."id"), hashint4extended(num_nulls(t."first_day"), hashint4extended(num_nulls(t."employee_id"), hashint4extended(num_nulls(t."days"), hashtextextended('' COLLATE "C", 0) # coalesce(t."days", 0)) # coalesce(t."employee_id", 0)) # coalesce(CASE WHEN isfinite(t."first_day") THEN t."first_day" - date '2000-01-01' ELSE hashtextextended(t."first_day"::text COLLATE "C", 0) END, 0)) # coalesce(t."id", 0)) # num_nulls(t."note")) # num_nulls(t."reason")) # coalesce(t."revision", 0)) # num_nulls(t."status")))
FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t.* FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") AND (t."employee_id", t."id") IS NOT NULL AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]))
UNION ALL (SELECT t.* FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."employee_id", t."id") > (_after."k1", _after."k2") AND (t."employee_id", t."id") IS NOT NULL AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]))
UNION ALL (SELECT t.* FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."employee_id", t."id") <= (_upto."k1", _upto."k2") AND (t."employee_id", t."id") IS NOT NULL AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]))
UNION ALL (SELECT t.* FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL AND (t."employee_id", t."id") IS NOT NULL AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]))) t HAVING count(*) > 0;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.table_of(_row jsonb) RETURNS regclass
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN (SELECT to_regclass(relation) FROM "switchbackfn_leave_requests".record_keys
          WHERE relation = _row ->> 'relation' AND relation <> ALL (ARRAY[]::text[]));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.table_with_keyless_rows() RETURNS text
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
    FROM "switchbackfn_leave_requests".record_keys JOIN pg_attribute a ON attrelid = to_regclass(relation) AND attname = ANY (columns)
    WHERE relation = ANY (ARRAY['public.leave_requests']::text[]) AND NOT -- Of the column a. From release 18 on, its NOT NULL rule may be NOT VALID, and leave the nulls from before.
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

CREATE FUNCTION switchbackfn_leave_requests.tables_before_commits() RETURNS jsonb
    LANGUAGE plpgsql
    SET jit TO 'off'
    AS $$
BEGIN
  RETURN (SELECT jsonb_build_object('loads', "switchbackfn_leave_requests".held_loads_now(), 'files', jsonb_object_agg(id, concat_ws(' ', relfilenode, (
            SELECT array_agg(atttypid ORDER BY attnum) FROM pg_attribute WHERE attrelid = id AND attnum > 0),
            ARRAY(SELECT xmin::text FROM pg_inherits WHERE inhrelid = ANY (trim_array(line, 1)) ORDER BY inhrelid))))
          FROM "switchbackfn_leave_requests".moving_family WHERE relkind = 'r');
END $$;

CREATE FUNCTION switchbackfn_leave_requests.tags_stand() RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  -- Asked apart, because the view's plan is dear to make and to start, even where none of it runs.
  IF NOT EXISTS (SELECT FROM "switchback_leave_requests".forms WHERE kind = 'owed' OR id <> 0) THEN
    RETURN true;
  END IF;
  RETURN CASE WHEN EXISTS (SELECT FROM "switchback_leave_requests".forms WHERE kind = 'owed') THEN false
              ELSE NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".altered_forms WHERE changes_records) END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.take(_link integer, _limit integer, _first text[], _cursor text DEFAULT NULL::text, OUT admitted_at bigint, OUT reconciling boolean, OUT alone boolean, OUT epochs bigint[], OUT more boolean, OUT parcel switchbackfn_leave_requests.parcel, OUT covered integer, OUT held integer[], OUT owes_ceilings boolean, OUT cursor text, OUT deposited bigint[]) RETURNS record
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _ignored text := "switchback_leave_requests".share_structure();
  _keys "switchbackfn_leave_requests".key[];
  _fitting integer;
  _awaited "switchbackfn_leave_requests".key[];
  _places integer[];
  _whole record;
  _oldest xid8;
  _rests boolean;
  _spans_links boolean;
  _stamp bigint;
BEGIN
  SELECT bool_and(f.alone), array_agg(f.epoch ORDER BY f.bucket), max(stamp) INTO alone, epochs, _stamp FROM "switchbackfn_leave_requests".valid_fences f WHERE link = _link;
  IF take.epochs IS NULL THEN
    PERFORM "switchbackfn_leave_requests".require_valid(_link);
  END IF;
  SELECT l.admitted_at, l.reconciling INTO admitted_at, reconciling FROM "switchbackmv_leave_requests".links l WHERE link = _link;
  _oldest := "switchbackfn_leave_requests".oldest_poster(_link);
  IF false AND NOT reconciling THEN
    -- A restart of either server ends a stamp.
    parcel := "switchbackfn_leave_requests".pack_images(_oldest, CASE WHEN starts_with(_cursor, _stamp || ' ') THEN split_part(_cursor, ' ', 2) END::pg_snapshot,
                                  _limit, _stamp);
    IF (parcel).size IS NOT NULL THEN
      more := false;
      cursor := concat(_stamp, ' ', pg_current_snapshot());
      owes_ceilings := CASE WHEN true THEN "switchbackfn_leave_requests".owes_ceilings(_link, (parcel).size > 0) END;
      parcel := CASE WHEN (parcel).size > 0 THEN "switchbackfn_leave_requests".with_other_moves(_link, parcel) END;
      RETURN;
    END IF;
  END IF;
  _keys := ARRAY(SELECT ROW(k1, k2)::"switchbackfn_leave_requests".key FROM "switchbackmv_leave_requests".outbox WHERE link + 0 = _link AND poster >= _oldest
                 ORDER BY poster LIMIT _limit);
  IF cardinality(_keys) = _limit THEN
    _keys := ARRAY(SELECT ROW(k.*)::"switchbackfn_leave_requests".key FROM (
      SELECT DISTINCT k1, k2 FROM "switchbackmv_leave_requests".outbox WHERE link = _link ORDER BY k1, k2 LIMIT _limit) k);
  ELSIF cardinality(_keys) > 1 THEN
    _keys := ARRAY(SELECT DISTINCT unnest(_keys) ORDER BY 1);
  END IF;
  more := cardinality(_keys) = _limit;
  owes_ceilings := CASE WHEN true THEN "switchbackfn_leave_requests".owes_ceilings(_link, _keys <> '{}') END;
  _rests := _keys <> '{}' AND 1 > 1 AND "switchbackfn_leave_requests".may_rest_on_others(_link);
  _spans_links := _rests OR _keys <> '{}' AND 1 > 1 AND "switchbackfn_leave_requests".spans_links(_link, _oldest);
  IF false AND _keys <> '{}' AND NOT (more OR _spans_links) THEN
    parcel := "switchbackfn_leave_requests".with_other_moves(_link, "switchbackfn_leave_requests".pack_at_once(_link, _keys));
    IF (parcel).size IS NOT NULL THEN
      RETURN;
    END IF;
  END IF;
  IF cardinality(_keys) > 1 AND NOT (false AND more) THEN
    _fitting := coalesce("switchbackfn_leave_requests".parcelful(_keys), cardinality(_keys));
    more := more OR _fitting < cardinality(_keys);
    _keys := _keys[:_fitting];
  END IF;
  IF false AND more AND NOT reconciling THEN
    SELECT CASE WHEN b._keys IS NOT NULL THEN b._large END, b._keys INTO deposited, _awaited FROM "switchbackfn_leave_requests".beside_deposit(_link, _oldest, _limit) b;
  END IF;
  IF _awaited IS NOT NULL THEN
    held := '{}';
    owes_ceilings := CASE WHEN true THEN "switchbackfn_leave_requests".owes_ceilings(_link, _awaited <> '{}') END;
    parcel := CASE WHEN _awaited <> '{}' THEN "switchbackfn_leave_requests".pack(_link, _awaited, NULL) END;
  ELSIF more OR _spans_links THEN
    _keys := CASE WHEN false THEN _keys[:coalesce("switchbackfn_leave_requests".parcelful(_keys), _limit)] ELSE _keys END;
    SELECT array_agg(key ORDER BY place), array_agg(place ORDER BY place) INTO _awaited, _places
    FROM (SELECT ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key AS key, min(k.ordinality) AS place FROM unnest("switchbackfn_leave_requests".keys_of(_first)) WITH ORDINALITY k
          WHERE EXISTS (SELECT FROM "switchbackmv_leave_requests".outbox t WHERE link = _link AND t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) GROUP BY 1) unsettled;
    _fitting := coalesce("switchbackfn_leave_requests".parcelful(_awaited), cardinality(_awaited), 0);
    _whole := "switchbackfn_leave_requests".whole_transactions(_link, _awaited[:_fitting] || _keys, _fitting, _rests);
    held := CASE WHEN _whole._bulk
                 THEN ARRAY(SELECT k.ordinality - 1 FROM unnest("switchbackfn_leave_requests".keys_of(_first)) WITH ORDINALITY k
                            WHERE ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key = ANY (_whole._held)) END;
    covered := _places[least(_fitting, _whole._taken) + 1] - 1;
    more := more OR _whole._bulk OR _whole._taken < _fitting + cardinality(_keys);
    parcel := CASE WHEN _whole._keys <> '{}' THEN "switchbackfn_leave_requests".pack_with_riders(_link, _whole._keys, false) END;
  ELSIF _keys <> '{}' THEN
    parcel := "switchbackfn_leave_requests".pack(_link, _keys, NULL);
  END IF;
  parcel := "switchbackfn_leave_requests".with_other_moves(_link, parcel);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.take_back(_parcel switchbackfn_leave_requests.parcel) RETURNS void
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '100ms'
    AS $$
DECLARE
  _item "switchbackfn_leave_requests".item;
BEGIN
  PERFORM "switchback_leave_requests".share_structure(), "switchback_leave_requests".share_carrier();
  FOREACH _item IN ARRAY "switchbackfn_leave_requests".still_current(ARRAY(SELECT i FROM unnest("switchbackfn_leave_requests".unpack(_parcel)) i WHERE NOT unfit AND "switchbackfn_leave_requests".is_served(key))) LOOP
    BEGIN
      PERFORM "switchbackfn_leave_requests".overwrite(ARRAY[_item]);
    EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
      NULL; -- It stays as it was, and is reported as a difference.
    END;
  END LOOP;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.take_effect() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF EXISTS (SELECT FROM "switchback_leave_requests".columns) THEN
    -- The migration begins. By the views, since the earlier functions' text now names the new ones.
    IF to_regclass('"switchbackold_leave_requests"' || '.altered_forms') IS NOT NULL THEN
      INSERT INTO "switchback_leave_requests".overhauls SELECT WHERE EXISTS (SELECT FROM "switchbackold_leave_requests".altered_columns WHERE has_new_values) OR EXISTS (SELECT FROM "switchbackold_leave_requests".altered_forms WHERE changes_records)
  OR EXISTS (SELECT FROM "switchback_leave_requests".forms WHERE kind = 'owed') OR EXISTS (SELECT FROM "switchback_leave_requests".overhauls);
    END IF;
    PERFORM "switchbackfn_leave_requests".raise_least_epoch(2);
    DELETE FROM "switchback_leave_requests".columns;
    DELETE FROM "switchback_leave_requests".forms;
  END IF;
  UPDATE "switchback_leave_requests".least_epoch SET epoch = 0 WHERE epoch < 0;
  IF FOUND THEN
    DELETE FROM "switchback_leave_requests".forms;
  END IF;
  PERFORM "switchbackfn_leave_requests".note_forms();
  IF false THEN
    PERFORM "switchbackfn_leave_requests".note_record(ARRAY['employee_id', 'id', 'first_day', 'days', 'reason', 'status', 'note', 'revision']::text[], ARRAY['bigint', 'bigint', 'date', 'integer', 'text', 'text', 'text', 'integer']::text[]);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.take_horizon(_link integer, _readmit bigint, _epochs bigint[], _counters bigint[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  -- So that it cannot rise once a later readmit has begun.
  PERFORM FROM "switchbackmv_leave_requests".links WHERE link = _link FOR SHARE;
  PERFORM "switchbackfn_leave_requests".require_reconciling(_link, _readmit), "switchbackfn_leave_requests".raise_horizon(_link, _epochs, _counters);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.take_link(_link integer, _waits boolean) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
  _key bigint := 4461624999284310016 + _link;
BEGIN
  EXECUTE concat('LOCK ', '"switchbackfn_leave_requests"', '.link_', _link, '_lock IN SHARE UPDATE EXCLUSIVE MODE', CASE WHEN NOT _waits THEN ' NOWAIT' END);
  RETURN pg_try_advisory_xact_lock(_key) OR "switchback_leave_requests".outwait_users((_key >> 32)::integer, (_key & 2147483647)::integer, false, _waits, true);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.take_permit(_link integer, _xid bigint) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  FOR _step IN 1 .. 64 LOOP
    IF pg_try_advisory_xact_lock(4461624999284834304 + _link * 64 + (abs(_xid) + _step) % 64) THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.take_slot(_link integer, _xid bigint, _gaps bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _number integer := 0;
  _given bigint := "switchbackfn_leave_requests".given_xids();
  _has_permit boolean := "switchbackfn_leave_requests".take_permit(_link, _xid);
  _none_is_lost boolean := "switchbackfn_leave_requests".none_is_lost();
  _slot regclass;
  _last bigint;
  _pauses integer := 0;
  _ignored text;
BEGIN
  LOOP
    _number := _number + 1;
    _slot := "switchbackfn_leave_requests".slot(_number);
    IF _slot IS NULL OR NOT _has_permit THEN
      _pauses := _pauses + 1;
      IF _pauses > 500 THEN
        RAISE serialization_failure USING MESSAGE = 'switchback: too many commits are waiting for the old store',
          HINT = 'Retry the transaction.';
      END IF;
      _number := 0;
      _ignored := concat("switchbackfn_leave_requests".require_none_missed(_link, _gaps), pg_sleep(0.002));
      _has_permit := _has_permit OR "switchbackfn_leave_requests".take_permit(_link, _xid);
      _none_is_lost := "switchbackfn_leave_requests".none_is_lost();
      CONTINUE;
    END IF;
    IF NOT _none_is_lost THEN
      _last := "switchbackfn_leave_requests".xid_in("switchbackfn_leave_requests".in_slot(_number));
      CONTINUE WHEN _last > 0 AND "switchbackfn_leave_requests".status_of(_last, _given) IN ('in progress', 'aborted');
    END IF;
    CONTINUE WHEN NOT pg_try_advisory_xact_lock(1398227473, _slot::integer);
    _last := "switchbackfn_leave_requests".xid_in("switchbackfn_leave_requests".in_slot(_number));
    EXIT WHEN (_last > 0 AND "switchbackfn_leave_requests".status_of(_last, _given) = 'aborted') IS NOT TRUE;
  END LOOP;
  WHILE "switchbackfn_leave_requests".in_slot(0) < _number LOOP
    _ignored := "switchbackfn_leave_requests".count_up("switchbackfn_leave_requests".slot(0), 1);
  END LOOP;
  _ignored := "switchbackfn_leave_requests".require_none_missed(_link, _gaps);
  _ignored := concat(set_config('switchback.sealed_in_1038803020', _slot::oid::text, true), setval(_slot, "switchbackfn_leave_requests".slot_entry(_xid, _link)));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.take_up_added(_from text[], _size integer, _dropped text[]) RETURNS text[]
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '100ms'
    AS $$
#variable_conflict use_column
DECLARE
  _after "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".key_of(_from);
  _upto "switchbackfn_leave_requests".key;
  _kept record;
  _unwritten boolean;
  k "switchbackfn_leave_requests".key;
BEGIN
  PERFORM "switchback_leave_requests".share_structure(), "switchback_leave_requests".share_carrier(),
          "switchback_leave_requests".share_fence(), set_config('switchback.landing_1038803020', 'on', true);
  FOR _kept IN SELECT * FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t.* FROM "switchbackmv_leave_requests".added t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") AND (t."k1", t."k2") <= (_upto."k1", _upto."k2") ORDER BY t."k1", t."k2" LIMIT _size)
UNION ALL (SELECT t.* FROM "switchbackmv_leave_requests".added t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") ORDER BY t."k1", t."k2" LIMIT _size)
UNION ALL (SELECT t.* FROM "switchbackmv_leave_requests".added t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") <= (_upto."k1", _upto."k2") ORDER BY t."k1", t."k2" LIMIT _size)
UNION ALL (SELECT t.* FROM "switchbackmv_leave_requests".added t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL ORDER BY t."k1", t."k2" LIMIT _size)) t LOOP
    k := ROW(_kept."k1", _kept."k2");
    CONTINUE WHEN _kept.amendment <> "switchbackfn_leave_requests".amendment() OR NOT "switchbackfn_leave_requests".is_served(k);
    SELECT (epoch, counter) = (_kept.epoch, _kept.counter) INTO _unwritten
    FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 FOR NO KEY UPDATE;
    IF (SELECT bool_and("switchbackfn_leave_requests".put_added(r, coalesce(_unwritten, _kept.counter = 0)))
        FROM "switchbackfn_leave_requests".without_dropped(_kept.rows, _dropped) r) IS NOT FALSE THEN
      PERFORM "switchbackfn_leave_requests".save_unproven(k, _kept.rows, _dropped, 'added');
      DELETE FROM "switchbackmv_leave_requests".added t WHERE t."k1" = k.k1 AND t."k2" = k.k2;
    END IF;
  END LOOP;
  RETURN CASE WHEN k IS NOT NULL THEN "switchbackfn_leave_requests".parts_of(k) END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.take_up_sequences(_epoch bigint, _passing text) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _passed "switchbackfn_leave_requests".passing := _passing::"switchbackfn_leave_requests".passing;
BEGIN
  IF "switchbackfn_leave_requests".is_closed_between(0, _epoch) AND -_passed.note[2][1] > greatest("switchbackfn_leave_requests".round(), "switchbackfn_leave_requests".noted_round()) THEN
    PERFORM "switchbackfn_leave_requests".note_sequences(0, _passed.note);
    PERFORM "switchbackfn_leave_requests".draw_from_note(_passed.uncalled);
    PERFORM "switchbackfn_leave_requests".next_round("switchbackfn_leave_requests".noted_round());
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.tell_listed(_after switchbackfn_leave_requests.key, _upto switchbackfn_leave_requests.key) RETURNS void
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  PERFORM "switchbackfn_leave_requests".tell_seen(ARRAY(SELECT writer FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t.xmin AS writer FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") AND (t."k1", t."k2") <= (_upto."k1", _upto."k2") )
UNION ALL (SELECT t.xmin AS writer FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") )
UNION ALL (SELECT t.xmin AS writer FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") <= (_upto."k1", _upto."k2") )
UNION ALL (SELECT t.xmin AS writer FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL )) t));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.tell_port(_ticket json) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  RAISE INFO SQLSTATE 'SB001' USING MESSAGE =
    json_build_object('dataset', 'leave_requests', 'ticket', _ticket, 'transaction', pg_current_xact_id()::text::bigint);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.tell_seen(_writers xid[]) RETURNS void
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

CREATE FUNCTION switchbackfn_leave_requests.tied_to(_link integer, _first switchbackfn_leave_requests.key[], _deposited pg_snapshot, OUT _xids bigint[], OUT _keys switchbackfn_leave_requests.key[]) RETURNS record
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _fresh "switchbackfn_leave_requests".key[] := _first;
  _further bigint[];
  _entries integer := 0;
BEGIN
  _xids := '{}';
  _keys := _fresh;
  WHILE _fresh <> '{}' LOOP
    _further := ARRAY(
      SELECT e.xid FROM unnest(_fresh) k, LATERAL (-- The transactions that have an entry for the record k, and are in no deposit.
SELECT xid FROM "switchbackmv_leave_requests".outbox t WHERE link = (0 * 1 + 0 / 1)::integer AND t."k1" = k.k1 AND t."k2" = k.k2 AND xid + 0 <> 0
  AND pg_visible_in_snapshot(xid::text::xid8, _deposited) IS NOT TRUE LIMIT 2000 + 1) e EXCEPT SELECT unnest(_xids));
    _xids := _xids || _further;
    _fresh := ARRAY(
      SELECT ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key FROM unnest(_further) x(id),
        LATERAL (SELECT * FROM "switchbackmv_leave_requests".outbox WHERE xid = x.id AND xid <> 0 OFFSET 0) k
      LIMIT 2000 + 1);
    _entries := _entries + cardinality(_fresh);
    EXIT WHEN _entries > 2000;
    _fresh := ARRAY(SELECT unnest(_fresh) EXCEPT SELECT unnest(_keys));
    _keys := _keys || _fresh;
  END LOOP;
  IF (CASE WHEN _entries > 2000 THEN true
           WHEN 1 > 1 AND EXISTS (SELECT FROM unnest(_keys) k JOIN "switchbackfn_leave_requests".backlogs ON link = (0 * 1 + 0 / 1)::integer AND untied) THEN true
           WHEN cardinality(_keys) > 1
           THEN "switchbackfn_leave_requests".fitting(trim_array(_keys, 1), 2 * 2097152) IS NOT NULL END) THEN
    _keys := NULL;
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.ties(_tables regclass[]) RETURNS switchbackfn_leave_requests.tie[]
    LANGUAGE plpgsql
    AS $$
BEGIN
  -- By way of their triggers, since no index finds a key by its parent.
  RETURN ARRAY(
    SELECT ROW(k.oid, format('the foreign key %I on %s', k.conname, k.conrelid::regclass), k.confdeltype NOT IN ('a', 'r'),
               "switchbackfn_leave_requests".counts_of(k.confrelid), "switchbackfn_leave_requests".counts_of(k.conrelid))::"switchbackfn_leave_requests".tie
    FROM pg_constraint k
    WHERE k.oid = ANY (ARRAY(SELECT tgconstraint FROM pg_trigger WHERE tgrelid = ANY (
            _tables::oid[] || ARRAY(SELECT relid::oid FROM unnest(_tables) t(whole), pg_partition_tree(whole)))))
      AND k.contype = 'f' AND k.conparentid = 0 AND coalesce(pg_partition_root(k.conrelid), k.conrelid) <> ALL ((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[]));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.ties_to_record(_key pg_constraint, _child_key text[], _parent_key text[]) RETURNS boolean
    LANGUAGE sql
    AS $$
  SELECT "switchbackfn_leave_requests".column_names(_key.conrelid, _key.conkey) = _child_key AND "switchbackfn_leave_requests".column_names(_key.confrelid, _key.confkey) = _parent_key
$$;

CREATE FUNCTION switchbackfn_leave_requests.touched(_catalogs regclass[]) RETURNS SETOF regclass
    LANGUAGE sql STABLE
    AS $$
  SELECT id FROM unnest(_catalogs) id
  WHERE "switchbackfn_leave_requests".has_changed_rows(id) OR (SELECT NOT current_setting('track_counts')::boolean)
$$;

CREATE FUNCTION switchbackfn_leave_requests.triggered_among(_relations oid[]) RETURNS SETOF oid
    LANGUAGE sql STABLE
    AS $$
  SELECT DISTINCT tgrelid FROM pg_trigger WHERE tgrelid = ANY (_relations) AND NOT tgisinternal AND tgname !~ '^(0_)?switchback_'
                       AND strpos(pg_get_triggerdef(oid), 'switchback.landing_1038803020') = 0
$$;

CREATE FUNCTION switchbackfn_leave_requests.triggered_tables() RETURNS SETOF oid
    LANGUAGE sql STABLE
    AS $$
  SELECT * FROM "switchbackfn_leave_requests".triggered_among((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[]::oid[]) WHERE false
$$;

CREATE FUNCTION switchbackfn_leave_requests.trim_decisions(_link integer, _marked bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  DELETE FROM "switchbackmv_leave_requests".decisions
  WHERE ctid = ANY (ARRAY(SELECT ctid FROM "switchbackmv_leave_requests".decisions
    WHERE link = _link AND place <= _marked FOR UPDATE SKIP LOCKED));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.truncated() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  IF to_regclass('public.leave_requests') IS NOT NULL AND current_setting('transaction_isolation') = 'read committed' THEN
    IF NOT row_security_active('public.leave_requests') AND NOT EXISTS (SELECT FROM public.leave_requests) THEN
      RETURN NULL;
    END IF;
  END IF;
  INSERT INTO "switchback_leave_requests".overhauls DEFAULT VALUES;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.try_gate() RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _patience text := current_setting('lock_timeout');
BEGIN
  PERFORM set_config('lock_timeout', '500ms', true) WHERE _patience::interval < '500ms';
  PERFORM "switchbackfn_leave_requests".lock_gate(), set_config('lock_timeout', _patience, true);
EXCEPTION WHEN lock_not_available THEN
  NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.try_items(_link integer, _items switchbackfn_leave_requests.item[], _replace boolean, _is_half boolean DEFAULT false, _many_clash boolean DEFAULT false) RETURNS SETOF switchbackfn_leave_requests.rejection
    LANGUAGE plpgsql
    AS $$
#variable_conflict use_column
DECLARE
  _keys "switchbackfn_leave_requests".key[];
  _records "switchbackfn_leave_requests".record[];
  _reason text;
  _units bigint[];
  _middle bigint;
  _first_half "switchbackfn_leave_requests".rejection[];
  _context text;
  _constraint text;
BEGIN
  SELECT array_agg(key), array_agg(record) INTO _keys, _records FROM unnest(_items);
  -- A restored disk may have rows that were pointed elsewhere before the delete. The new store's own tables know nothing of the old one's.
  PERFORM "switchbackfn_leave_requests".require_fit(_items),
          "switchbackfn_leave_requests".put(_keys, _records, _replace, CASE WHEN doubt OR NOT false THEN 'never' ELSE 'alone' END)
  FROM "switchbackmv_leave_requests".links WHERE link = _link;
  PERFORM "switchbackfn_leave_requests".set_versions(_items);
  IF NOT false AND EXISTS (SELECT FROM "switchbackmv_leave_requests".misfits) THEN
    DELETE FROM "switchbackmv_leave_requests".misfits
    WHERE ctid = ANY (ARRAY(SELECT (SELECT t.ctid FROM "switchbackmv_leave_requests".misfits t WHERE t."k1" = k.k1 AND t."k2" = k.k2) FROM unnest(_keys) k));
    PERFORM "switchbackfn_leave_requests".forget_held_back(_keys);
  END IF;
EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
  GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT, _constraint = CONSTRAINT_NAME;
  _units := ARRAY(SELECT DISTINCT unit FROM unnest(_items) ORDER BY 1);
  _reason := "switchbackfn_leave_requests".reason_to_refuse(SQLSTATE, SQLERRM, _context);
  IF _reason IS NULL THEN
    RAISE;
  ELSIF (CASE WHEN NOT _is_half THEN "switchbackfn_leave_requests".drop_idle_keys() END) THEN
    RETURN QUERY SELECT * FROM "switchbackfn_leave_requests".try_items(_link, _items, _replace);
  ELSIF cardinality(_units) = 1 OR _many_clash AND SQLSTATE IN ('23505', '23P01') THEN
    RETURN QUERY SELECT unnest(_units), _reason, SQLERRM, "switchbackfn_leave_requests".is_clash(SQLSTATE, _constraint);
  ELSE
    _middle := _units[cardinality(_units) / 2];
    _first_half := ARRAY(SELECT r FROM "switchbackfn_leave_requests".try_items(_link, ARRAY(SELECT i FROM unnest(_items) i
      WHERE unit <= _middle), _replace, true, _many_clash) r);
    IF (SELECT count(*) FROM unnest(_first_half) WHERE clash) >= 16 THEN
      _many_clash := CASE WHEN false THEN "switchbackfn_leave_requests".may_replace() ELSE "switchbackfn_leave_requests".are_tried_again(_link, _keys) END;
    END IF;
    RETURN QUERY SELECT * FROM unnest(_first_half);
    RETURN QUERY SELECT * FROM "switchbackfn_leave_requests".try_items(_link, ARRAY(SELECT i FROM unnest(_items) i
      WHERE unit > _middle), _replace, true, _many_clash);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.try_link(_link integer) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN "switchbackfn_leave_requests".take_link(_link, false);
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.turn_gate(_whole boolean DEFAULT false) RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _gate text;
BEGIN
  PERFORM "switchback_leave_requests".lock_gate();
  IF NOT _whole THEN
    EXECUTE format('ALTER DOMAIN %s.latch RENAME CONSTRAINT %s TO %I', '"switchbacksql_leave_requests"', "switchbackfn_leave_requests".latch(), gen_random_uuid());
    RETURN;
  END IF;
  FOR _gate IN SELECT quote_ident(nspname) AS gate FROM pg_namespace
WHERE nspname > 'switchbackgate_leave_requests_' AND nspname < 'switchbackgate_leave_requests_' || 'g' AND substr(nspname, length('switchbackgate_leave_requests_') + 1) ~ '^[0-9a-f]{7}$' LOOP
    EXECUTE format('ALTER SCHEMA %s RENAME TO %s', _gate, "switchbackfn_leave_requests".new_gate_name());
  END LOOP;
EXCEPTION WHEN OTHERS THEN
  IF SQLSTATE = '55P03' OR -- Null if there is none. It changes with any of them.
(SELECT string_agg(concat_ws(' ', e.oid, e.xmin, p.xmin), ',' ORDER BY e.oid) FROM pg_event_trigger e JOIN pg_proc p ON p.oid = e.evtfoid
 WHERE e.evtenabled IN ('O', 'A') AND e.evtevent <> 'login') IS NULL THEN
    RAISE;
  END IF;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.types_hold() RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
  IF EXISTS (SELECT FROM (VALUES ('public.leave_requests', 'employee_id', 'bigint'), ('public.leave_requests', 'id', 'bigint'), ('public.leave_requests', 'first_day', 'date'), ('public.leave_requests', 'days', 'integer'), ('public.leave_requests', 'reason', 'text'), ('public.leave_requests', 'status', 'text'), ('public.leave_requests', 'note', 'text'), ('public.leave_requests', 'revision', 'integer')) c(relation, name, type), pg_attribute a JOIN pg_type t ON t.oid = a.atttypid, format_type(t.oid, a.atttypmod) held
             WHERE a.attrelid = c.relation::regclass AND a.attname = c.name AND c.type NOT IN (held, t.typnamespace::regnamespace || '.' || held)) THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the type of a column has changed, and the agent has yet to follow it';
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.unended_in(_links integer[]) RETURNS SETOF switchbackfn_leave_requests.unended
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN QUERY SELECT * FROM "switchbackfn_leave_requests".in_flight(_links);
  PERFORM "switchbackfn_leave_requests".give_up_idle_slots();
END $$;

CREATE FUNCTION switchbackfn_leave_requests.unfinished(_link integer) RETURNS TABLE(run bigint, xid bigint, state text, millis bigint, slot integer)
    LANGUAGE plpgsql
    AS $$
BEGIN
  RETURN QUERY SELECT u.run, u.xid, u.state, u.millis, u.slot FROM "switchbackfn_leave_requests".unended_in(ARRAY[_link]) u;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.unfit_and_added(_unfit text, _added switchbackfn_leave_requests.addition[]) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN CASE WHEN _added <> '{}' THEN '+' || ARRAY[_unfit, _added::text]::text ELSE _unfit END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.unfit_keys(_parcel switchbackfn_leave_requests.parcel) RETURNS switchbackfn_leave_requests.key[]
    LANGUAGE sql STABLE
    AS $$
  SELECT CASE WHEN starts_with(_parcel.unfit, '+') THEN (substr(_parcel.unfit, 2)::text[])[1]
              ELSE _parcel.unfit END::"switchbackfn_leave_requests".key[]
$$;

CREATE FUNCTION switchbackfn_leave_requests.unknown_among(_link integer, _epoch bigint, _parcel switchbackfn_leave_requests.parcel) RETURNS SETOF text[]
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".require_reconciling(_link, _epoch);
  RETURN QUERY
    SELECT "switchbackfn_leave_requests".parts_of(ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key) FROM unnest(_parcel.keys::"switchbackfn_leave_requests".key[]) k
    WHERE NOT EXISTS (SELECT FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.unmarked_until() RETURNS timestamp with time zone
    LANGUAGE sql IMMUTABLE
    RETURN '-infinity'::timestamp with time zone;

CREATE FUNCTION switchbackfn_leave_requests.unpack(_parcel switchbackfn_leave_requests.parcel) RETURNS switchbackfn_leave_requests.item[]
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _unfit "switchbackfn_leave_requests".key[] := "switchbackfn_leave_requests".unfit_keys(_parcel);
  _ignored text := "switchbackfn_leave_requests".require_same_amendment(_parcel.stamps::bigint[]);
BEGIN
  RETURN ARRAY(SELECT ROW(key, epoch, counter, record, coalesce(unit, -n), key = ANY (_unfit))::"switchbackfn_leave_requests".item
               FROM (SELECT unnest(_parcel.keys::"switchbackfn_leave_requests".key[]) AS key, unnest(_parcel.epochs::bigint[]) AS epoch,
                            unnest(_parcel.counters::bigint[]) AS counter,
                              "switchbackfn_leave_requests".exact_record_of(unnest(_parcel.records::text[])) AS record,
                            unnest(_parcel.units::bigint[]) AS unit, generate_series(1, _parcel.size) AS n) i);
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
  -- A value that the types here do not know yet, as of an enum, is its own record's trouble and must not stop the others.
  RETURN ARRAY(SELECT ROW(key, epoch, counter, record, coalesce(unit, -n), key = ANY (_unfit) OR written IS NOT NULL AND record::text IS NULL)::"switchbackfn_leave_requests".item
               FROM (SELECT *, "switchbackfn_leave_requests".read_record(written) AS record
                     FROM (SELECT unnest(_parcel.keys::"switchbackfn_leave_requests".key[]) AS key, unnest(_parcel.epochs::bigint[]) AS epoch,
                                  unnest(_parcel.counters::bigint[]) AS counter, unnest(_parcel.records::text[]) AS written,
                                  unnest(_parcel.units::bigint[]) AS unit, generate_series(1, _parcel.size) AS n) sent OFFSET 0) i);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.unseal() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM setval("switchbackfn_leave_requests".own_slot(), 0);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.unsettled_keys(_links integer[]) RETURNS switchbackfn_leave_requests.key[]
    LANGUAGE plpgsql
    AS $$
DECLARE
  _own bigint := coalesce(pg_current_xact_id_if_assigned()::text::bigint, -1);
  _keys "switchbackfn_leave_requests".key[] := ARRAY(
    SELECT ROW(k1, k2)::"switchbackfn_leave_requests".key
    FROM (SELECT id, "switchbackfn_leave_requests".oldest_poster(id) AS oldest FROM unnest(_links) id OFFSET 0) l,
      LATERAL (SELECT * FROM "switchbackmv_leave_requests".outbox WHERE link + 0 = l.id AND poster >= l.oldest ORDER BY poster OFFSET 0) e
    WHERE xid <> _own LIMIT 2000);
BEGIN
  RETURN CASE WHEN cardinality(_keys) < 2000 THEN _keys END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.unsettled_parts(_xids bigint[]) RETURNS TABLE(writer bigint, part jsonb)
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  RETURN QUERY
    SELECT x.id, "switchbackfn_leave_requests".part_of(array_agg(ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key), array_agg(k.epoch), array_agg(k.counter))
    FROM unnest(_xids) x(id), LATERAL (SELECT * FROM "switchbackmv_leave_requests".outbox WHERE xid = x.id AND xid <> 0 LIMIT 100) k GROUP BY x.id;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.unsettled_relations(_links integer[]) RETURNS oid[]
    LANGUAGE plpgsql
    AS $$
DECLARE
  _keys "switchbackfn_leave_requests".key[] := "switchbackfn_leave_requests".unsettled_keys(_links);
BEGIN
  RETURN "switchbackfn_leave_requests".relations_of(CASE WHEN _keys <> '{}' THEN ARRAY['public.leave_requests']::text[]::regclass[]::regclass[] ELSE (SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[] END);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.unsettled_repairs(_link integer) RETURNS text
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  _schema text;
BEGIN
  FOR _schema IN SELECT "switchbackfn_leave_requests".other_moves() UNION SELECT '"switchbackfn_leave_requests"'::regnamespace::text ORDER BY 1 LOOP
    EXECUTE format('SELECT %s.forget_parts_that_came()', _schema);
  END LOOP;
  RETURN (
    SELECT format('the %s store has been restored, and %s; they are named in the rows of %s.repairs that have the key %s: mend what you need, and delete those rows',
                  CASE WHEN false THEN 'old' ELSE 'new' END,
                  CASE marker WHEN 'missing_part' THEN format('lacks records of %s that were written together with ones that it has taken back', rows -> marker ->> 'dataset')
                              ELSE 'has been given back values that may belong to a dropped column of the same name' END, '"switchback_leave_requests"', marker)
    FROM "switchback_leave_requests".repairs, unnest('{missing_part, unproven_values}'::text[]) marker
    WHERE jsonb_typeof(rows -> marker) = 'object' AND rows -> 'link' = to_jsonb(_link) ORDER BY id LIMIT 1);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.without_prose(_sql text) RETURNS text
    LANGUAGE sql IMMUTABLE
    RETURN regexp_replace(_sql, '--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/|\m[eE]''(?:[^''\\]|\\.|'''')*''|''[^'']*'''::text, ' '::text, 'g'::text);

CREATE FUNCTION switchbackfn_leave_requests.unsteadiness(_sql text) RETURNS text
    LANGUAGE sql STABLE
    RETURN COALESCE(('uses '::text || lower("substring"(regexp_replace(switchbackfn_leave_requests.without_prose(_sql), '("\w+"|\.\w+\M)(?!\s*\()'::text, ' '::text, 'g'::text), '(?i)\m(execute\M|current_(?:date|time|timestamp|user|role)\M|localtime(?:stamp)?\M|session_user\M|age(?=\s*\([^,()]*\))|(?:now|(?:clock|statement|transaction)_timestamp|timeofday|current_setting|lo_get|loread|ts_stat|(?:query|table|cursor|schema|database)_to_xml\w*)(?=\s*\())'::text))), (('reads the clock, by taking the word '::text || switchbackfn_leave_requests.clock_word(_sql)) || ' for a date or a time'::text));

CREATE FUNCTION switchbackfn_leave_requests.untold_numbers() RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
  _used text[] := "switchbackfn_leave_requests".used_sequences();
BEGIN
  IF _used = '{}' THEN
    RETURN NULL;
  END IF;
  PERFORM "switchbackfn_leave_requests".require_in_blocks(_used) WHERE true;
  RETURN CASE WHEN "switchbackfn_leave_requests".has_untold(_used, "switchbackfn_leave_requests".has_written()) THEN "switchbackfn_leave_requests".sequences(true) END;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.update_columns(_name text, _table text, _same_row text, _assignments text[], _rows anyarray, _columns bit varying[]) RETURNS boolean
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
    _statement := "switchbackfn_leave_requests".set_list(_assignments, _columns[1]);
    IF _statement IS NULL THEN
      RETURN true;
    END IF;
    EXECUTE "switchbackfn_leave_requests".update_of(_table, _statement, _same_row, 'unnest($1)') USING _rows;
    GET DIAGNOSTICS _written = ROW_COUNT;
    RETURN _written = cardinality(_rows);
  END IF;
  _together := CASE WHEN "switchbackfn_leave_requests".has_statement_triggers_on_columns(_name) THEN 1 ELSE 200 END;
  FOR _statement, _expected IN
    SELECT 'WITH given AS MATERIALIZED (SELECT unnest($1) AS wanted, unnest($2) AS columns), ' || "switchbackfn_leave_requests".as_one_statement(array_agg(
             "switchbackfn_leave_requests".update_of(_table, list, _same_row, format('(SELECT (g.wanted).* FROM given g WHERE g.columns = %L)', columns)))), sum(size)
    FROM "switchbackfn_leave_requests".column_sets(_assignments, _columns) WITH ORDINALITY GROUP BY ordinality / _together
  LOOP
    EXECUTE _statement INTO _written USING _rows, _columns;
    _reached := _reached AND _written = _expected;
  END LOOP;
  RETURN _reached;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.update_in_some_order(_name text, _table text, _same_row text, _assignments text[], _rows anyarray, _columns bit varying[], _identity text) RETURNS boolean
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
    RETURN "switchbackfn_leave_requests".update_columns(_name, _table, _same_row, _assignments, _rows, _columns);
  EXCEPTION WHEN unique_violation OR exclusion_violation THEN
    NULL;
  END;
  IF current_setting('switchback.parking_1038803020', true) = 'on' THEN
    PERFORM "switchbackfn_leave_requests".park(_name, _table, _same_row, _assignments, _rows, _columns);
  END IF;
  EXECUTE format('SELECT array_agg(g.n ORDER BY %s) FROM (SELECT unnest($1) AS wanted, generate_subscripts($1, 1) AS n) g, LATERAL (SELECT (g.wanted).*) r',
                 _identity) INTO _left USING _rows;
  WHILE _left <> '{}' LOOP
    _failed := '{}';
    FOREACH _i IN ARRAY _left LOOP
      _tries := _tries - 1;
      BEGIN
        _reached := "switchbackfn_leave_requests".update_columns(_name, _table, _same_row, _assignments, ARRAY[_rows[_i]], ARRAY[_columns[_i]]) AND _reached;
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

CREATE FUNCTION switchbackfn_leave_requests.update_of(_table text, _list text, _same_row text, _rows text) RETURNS text
    LANGUAGE sql STABLE
    AS $$
  SELECT format('UPDATE %s t SET %s FROM %s r WHERE %s', _table, _list, _rows, _same_row)
$$;

CREATE FUNCTION switchbackfn_leave_requests.used_sequences() RETURNS text[]
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  IF NOT true THEN
    RETURN '{}';
  END IF;
  RETURN ARRAY(
    SELECT seqrelid::regclass::text FROM pg_sequence
    WHERE CASE WHEN seqrelid = ANY ("switchbackfn_leave_requests".slots()) THEN false
               WHEN pg_stat_get_xact_blocks_fetched(seqrelid) > 0 OR seqcache > 1 OR (SELECT NOT current_setting('track_counts')::boolean)
               THEN seqrelid::regclass::text = ANY (ARRAY['public.leave_requests_id_seq']::text[]) END);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.vacate(_keys switchbackfn_leave_requests.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
  _half integer := cardinality(_keys) / 2;
  _context text;
BEGIN
  PERFORM "switchbackfn_leave_requests".put(_keys, '{}', false);
EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
  GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
  IF "switchbackfn_leave_requests".reason_to_refuse(SQLSTATE, SQLERRM, _context) IS NULL THEN
    RAISE;
  ELSIF _half > 0 THEN
    PERFORM "switchbackfn_leave_requests".vacate(_keys[:_half]), "switchbackfn_leave_requests".vacate(_keys[_half + 1:]);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.vacate_referrers(_partition regclass) RETURNS void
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
    SET lc_monetary TO 'C'
    AS $$
DECLARE
  _query text := (
    SELECT string_agg(format('SELECT ROW(%s)::%s.key FROM %s t WHERE (%s) IN (SELECT %s FROM %s)', parts, '"switchbackfn_leave_requests"', conrelid::regclass,
                             (SELECT string_agg(quote_ident(attname), ', ' ORDER BY array_position(conkey, attnum)) FROM pg_attribute
                              WHERE attrelid = conrelid AND attnum = ANY (conkey)),
                             (SELECT string_agg(quote_ident(attname), ', ' ORDER BY array_position(confkey, attnum)) FROM pg_attribute
                              WHERE attrelid = confrelid AND attnum = ANY (confkey)),
                             _partition), ' UNION ALL ')
    FROM pg_constraint JOIN "switchbackfn_leave_requests".record_keys ON to_regclass(relation) = coalesce(pg_partition_root(conrelid), conrelid)
    WHERE contype = 'f' AND confrelid = _partition);
  _keys "switchbackfn_leave_requests".key[];
BEGIN
  IF _query IS NULL OR EXISTS (SELECT FROM "switchbackfn_leave_requests".triggered_among((SELECT ARRAY['public.leave_requests']::text[]::regclass[])::regclass[]::oid[]))
     OR EXISTS (SELECT FROM "switchbackfn_leave_requests".valid_fences WHERE authority) THEN
    RETURN;
  END IF;
  PERFORM set_config('switchback.landing_1038803020', 'on', true);
  FOR _keys IN EXECUTE format(
    'SELECT array_agg(key) FROM (SELECT key, row_number() OVER () / 1000 AS page FROM (SELECT DISTINCT key FROM (%s) found(key)) k) paged GROUP BY page', _query)
  LOOP
    INSERT INTO "switchback_leave_requests".repairs (label, rows) SELECT "switchbackfn_leave_requests".label_of(key), "switchbackfn_leave_requests".rows_of(key) FROM (SELECT unnest(_keys) AS key) k;
    PERFORM "switchbackfn_leave_requests".put(_keys, '{}', false);
  END LOOP;
  PERFORM set_config('switchback.landing_1038803020', '', true);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.values_in(_report bigint[]) RETURNS TABLE(name text, value bigint, round bigint, n bigint)
    LANGUAGE sql STABLE
    AS $$
  SELECT name, value, -coalesce(round, _report[2][1], 0), n
  FROM unnest(ARRAY['public.leave_requests_id_seq']::text[], "switchbackfn_leave_requests".row_of(_report, 1), "switchbackfn_leave_requests".row_of(_report, 2)) WITH ORDINALITY t(name, value, round, n)
  WHERE name IS NOT NULL
$$;

CREATE FUNCTION switchbackfn_leave_requests.verified_among(_links integer[]) RETURNS integer[]
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN ARRAY(
    SELECT link FROM "switchbackmv_leave_requests".links l
    WHERE (SELECT built AND "switchbackfn_leave_requests".shape() = '' FROM "switchbackmv_leave_requests".move) AND link = ANY (_links)
      AND verdict_fingerprint LIKE (SELECT "switchbackfn_leave_requests".fingerprint() || '%') AND NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".differences d WHERE d.link = l.link));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.versions_between(_link integer, _after switchbackfn_leave_requests.key, _upto switchbackfn_leave_requests.key) RETURNS switchbackfn_leave_requests.item[]
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
BEGIN
  RETURN ARRAY(SELECT ROW(ROW(k1, k2), epoch, counter, NULL, 0, false)::"switchbackfn_leave_requests".item FROM (-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT t.* FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") AND (t."k1", t."k2") <= (_upto."k1", _upto."k2") )
UNION ALL (SELECT t.* FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (t."k1", t."k2") > (_after."k1", _after."k2") )
UNION ALL (SELECT t.* FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (t."k1", t."k2") <= (_upto."k1", _upto."k2") )
UNION ALL (SELECT t.* FROM "switchback_leave_requests".versions t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL )) k WHERE (0 * 1 + 0 / 1)::integer = _link);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.versions_of(_link integer, _epoch bigint, _keys text, _living boolean) RETURNS switchbackfn_leave_requests.parcel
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '2s'
    AS $$
#variable_conflict use_column
DECLARE
  _parcel "switchbackfn_leave_requests".parcel;
BEGIN
  PERFORM "switchbackfn_leave_requests".require_reconciling(_link, _epoch);
  SELECT count(*), NULL, array_agg(ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key), array_agg(coalesce(v.epoch, 0)), array_agg(coalesce(v.counter, 0)) INTO _parcel
  FROM unnest(_keys::"switchbackfn_leave_requests".key[], CASE WHEN _living THEN "switchbackfn_leave_requests".have_roots(_keys::"switchbackfn_leave_requests".key[]) END) k(k1, k2, present)
  LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v ON true
  WHERE NOT _living OR k.present OR "switchbackfn_leave_requests".has_record(ROW(k."k1", k."k2"));
  RETURN _parcel;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.warm_courier(_link integer) RETURNS void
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '100ms'
    AS $$
BEGIN
  PERFORM "switchback_leave_requests".share_structure();
  PERFORM "switchbackfn_leave_requests".unpack("switchbackfn_leave_requests".pack(_link, '{}', NULL)), "switchbackfn_leave_requests".clear(_link, NULL, '{}', '{}', '{}');
  PERFORM "switchbackfn_leave_requests".store_newer(_link, "switchbackfn_leave_requests".pack(_link, '{}', NULL)), "switchbackfn_leave_requests".put('{}', '{}', false), "switchbackfn_leave_requests".set_versions('{}');
  PERFORM "switchbackfn_leave_requests".take(_link, 1, '{}');
  IF true THEN
    PERFORM "switchbackfn_leave_requests".clear_own(_link, '{}', '{}', '{}');
    PERFORM "switchbackfn_leave_requests".land_own(_link, -1, 0, NULL, NULL, "switchbackfn_leave_requests".amendment()::text, NULL);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.warm_sealing(_link integer, _keys switchbackfn_leave_requests.key[]) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".has_written_own_tables(), "switchbackfn_leave_requests".hold_written('{}'), "switchbackfn_leave_requests".close_guard(),
          "switchbackfn_leave_requests".pack(_link, _keys, NULL), "switchbackfn_leave_requests".seal("switchbackfn_leave_requests".gaps(_link), NULL), "switchbackfn_leave_requests".forget_added('{}'),
          "switchbackfn_leave_requests".require_two_copies("switchbackfn_leave_requests".changed_part()), "switchbackfn_leave_requests".must_prepare(false);
  IF true THEN
    PERFORM "switchbackfn_leave_requests".untold_numbers(), "switchbackfn_leave_requests".has_untold('{}', true), "switchbackfn_leave_requests".require_in_blocks(ARRAY['public.leave_requests_id_seq']::text[]), "switchbackfn_leave_requests".strayed(ARRAY['public.leave_requests_id_seq']::text[]);
  END IF;
  PERFORM "switchbackfn_leave_requests".require_no_orphan(_link), "switchbackfn_leave_requests".require_none_missed(_link, "switchbackfn_leave_requests".gaps(_link));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.warm_traffic(_link integer) RETURNS void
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '100ms'
    AS $$
DECLARE
  _ignored text := "switchback_leave_requests".share_structure();
  _keys "switchbackfn_leave_requests".key[] := "switchbackfn_leave_requests".keys_between(NULL, NULL, 1);
  _records "switchbackfn_leave_requests".record[] := "switchbackfn_leave_requests".load_old(_keys);
  _parts text[] := "switchbackfn_leave_requests".parts_of(_keys[1]);
BEGIN
  IF true AND (_records[1])."employee_id" IS NOT NULL THEN
    PERFORM "switchbackfn_leave_requests".read(_parts, '{-1}');
    PERFORM "switchbackfn_leave_requests".write('{PATCH}', _parts, '{-1}', ARRAY['{}'], '{NULL}', '{NULL}', false, 100);
    PERFORM "switchbackfn_leave_requests".requested(_keys[1], _records[1], '{}'), "switchbackfn_leave_requests".require_kept(_keys, _records, _records);
  END IF;
  IF true THEN
    PERFORM "switchbackfn_leave_requests".store_old('{}', '{}'), "switchbackfn_leave_requests".post('{}', false);
  END IF;
  -- Any of these sessions may be the one that opens the store, while the other store is closed.
  IF NOT false THEN
    PERFORM "switchbackfn_leave_requests".verified_among(ARRAY[_link]), "switchbackfn_leave_requests".holds_every_record(_link), "switchbackfn_leave_requests".warm_sealing(_link, _keys);
  END IF;
  -- Last, because these bring their own lock_timeout.
  IF true AND (_records[1])."employee_id" IS NOT NULL THEN
    PERFORM "switchbackfn_leave_requests".serve('{PATCH}', _parts, '{-1}', ARRAY['{}'], '{NULL}', '{NULL}', 100, 0);
    PERFORM "switchbackfn_leave_requests".read_one(_parts, -1, 0), "switchbackfn_leave_requests".write_one('PATCH', _parts, -1, '{}', NULL, NULL, 100, 0);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.warn_of_reach(_schema text, _xid xid8) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  PERFORM -- An expression for the end of a call that fires the user's triggers, which may have hidden the server's warnings.
CASE WHEN current_setting('client_min_messages') = 'error' THEN set_config('client_min_messages', 'warning', false) END;
  RAISE WARNING USING ERRCODE = 'SB202', MESSAGE = 'switchback: a moving dataset was written', SCHEMA = _schema, DETAIL = _xid;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.was_born_watched(_line oid[]) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN (SELECT -- Whether each row of the partition has been written through our trigger, and so has landed. Attaching a table alters each of its
-- columns, but not the system's, so one that was created as a partition has both from one command. Likewise a trigger that nobody has
-- turned off is no later than its dependencies.
NOT EXISTS (
  SELECT FROM unnest(present.line) member
  WHERE NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".agreed WHERE kind = 'partition' AND to_regclass(name) = member)
    AND NOT EXISTS (SELECT FROM pg_attribute own JOIN pg_attribute built_in USING (attrelid)
                    WHERE attrelid = member AND own.attinhcount > 0 AND NOT own.attisdropped AND built_in.attnum = -1
                      AND own.xmin = built_in.xmin AND own.cmin = built_in.cmin))
AND EXISTS (
  SELECT FROM pg_trigger g JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = (g.tableoid, g.oid, 'pg_proc'::regclass)
  WHERE (g.tgrelid, g.tgname, g.tgenabled) = (present.id, 'switchback_row', 'A') AND g.xmin = d.xmin AND g.cmin::text::bigint <= d.cmin::text::bigint) FROM (SELECT _line[1], trim_array(_line, 1)) present(id, line)
          WHERE NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".agreed WHERE kind = 'partition' AND to_regclass(name) = _line[1])) IS TRUE;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.watch_for_loads() RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
  _body text := (
    SELECT format('SELECT CASE WHEN pg_catalog.pg_backend_pid() IS NOT NULL THEN %s.held_loads_when_planned()'
                  ' ELSE ARRAY[pg_catalog.cardinality(ARRAY[pg_catalog.pg_backend_pid()::pg_catalog.regclass%s])::pg_catalog.text] END',
                  '"switchbackfn_leave_requests"', string_agg(format(', %L::pg_catalog.regclass', id::oid), '' ORDER BY id))
    FROM "switchback_leave_requests".trigger_marks, LATERAL (SELECT to_regclass(relation) UNION SELECT relid FROM pg_partition_tree(to_regclass(relation))) m(id));
BEGIN
  IF _body <> (SELECT prosrc FROM pg_proc WHERE oid = to_regproc('"switchbackfn_leave_requests"' || '.held_loads')) THEN
    EXECUTE format('CREATE OR REPLACE FUNCTION %s.held_loads() RETURNS text[] LANGUAGE sql STABLE AS %L', '"switchbackfn_leave_requests"', _body);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.whole_transactions(_link integer, _wanted switchbackfn_leave_requests.key[], _awaited integer, _rests boolean, OUT _keys switchbackfn_leave_requests.key[], OUT _taken integer, OUT _held switchbackfn_leave_requests.key[], OUT _bulk boolean) RETURNS record
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _deposited pg_snapshot := "switchbackfn_leave_requests".deposited(_link);
  _untied boolean := EXISTS (SELECT FROM "switchbackfn_leave_requests".backlogs WHERE link = _link AND untied);
  _sent bigint[] := '{}';
  _large bigint[] := '{}';
  _xid bigint;
  _beneath "switchbackfn_leave_requests".key[] := CASE WHEN _rests THEN "switchbackfn_leave_requests".keys_of_others(_link, _deposited, 2000 + 1) END;
  _tied record;
  _bytes bigint := 0;
  k "switchbackfn_leave_requests".key;
BEGIN
  SELECT '{}', 0, '{}', false INTO _keys, _taken, _held, _bulk;
  IF cardinality(_beneath) > 2000 THEN
    _untied := true;
  ELSIF _beneath <> '{}' THEN
    SELECT * INTO _sent, _beneath FROM "switchbackfn_leave_requests".tied_to(_link, ARRAY(SELECT DISTINCT unnest(_beneath)), _deposited);
    _untied := _untied OR _beneath IS NULL;
  END IF;
  FOREACH k IN ARRAY _wanted LOOP
    IF _taken >= _awaited AND _deposited IS NOT NULL THEN
      _bulk := _bulk OR EXISTS (SELECT FROM "switchbackmv_leave_requests".outbox t WHERE link = _link AND t."k1" = k.k1 AND t."k2" = k.k2 AND xid + 0 <> 0
                                  AND pg_visible_in_snapshot(xid::text::xid8, _deposited));
    END IF;
    EXIT WHEN _bulk AND _taken >= _awaited;
    -- Its writers are tied to each other, so one stands for all.
    _xid := (SELECT xid FROM (-- The transactions that have an entry for the record k, and are in no deposit.
SELECT xid FROM "switchbackmv_leave_requests".outbox t WHERE link = (0 * 1 + 0 / 1)::integer AND t."k1" = k.k1 AND t."k2" = k.k2 AND xid + 0 <> 0
  AND pg_visible_in_snapshot(xid::text::xid8, _deposited) IS NOT TRUE LIMIT 2000 + 1) e LIMIT 1);
    IF _untied OR _xid = ANY (_large) THEN
      _held := _held || k;
    ELSIF _xid IS NULL THEN
      _keys := _keys || k;
    ELSIF _xid <> ALL (_sent) THEN
      EXIT WHEN _bytes > 2097152 OR cardinality(_keys) >= 1000;
      _tied := "switchbackfn_leave_requests".tied_to(_link, ARRAY[k], _deposited);
      IF _tied._keys IS NULL THEN
        _large := _large || _tied._xids;
        _held := _held || k;
      ELSE
        _sent := _sent || _tied._xids;
        _keys := _keys || _tied._keys;
        _bytes := _bytes + CASE WHEN cardinality(_tied._keys) > 1 THEN "switchbackfn_leave_requests".bytes_of(_tied._keys, 2097152)
                                ELSE 0 END;
      END IF;
    END IF;
    _bulk := _held <> '{}';
    _taken := _taken + 1;
  END LOOP;
  _keys := ARRAY(SELECT DISTINCT unnest(_keys || CASE WHEN _taken > cardinality(_held) THEN _beneath END));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.with_added(_link integer, _keys switchbackfn_leave_requests.key[], _unfit text) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
DECLARE
  _added "switchbackfn_leave_requests".addition[];
BEGIN
  IF "switchbackfn_leave_requests".has_additions(_keys) THEN
    _added := ARRAY(
      SELECT ROW(key, jsonb_agg(rows))::"switchbackfn_leave_requests".addition FROM (
        SELECT * FROM "switchbackfn_leave_requests".added_rows(_keys)
        UNION ALL
        SELECT ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key, jsonb_array_elements(a.rows) - 'due' || '{"returned": true}'
        FROM unnest(_keys) k, LATERAL (SELECT * FROM "switchbackmv_leave_requests".added t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) a
        WHERE ARRAY[a.epoch, a.counter]
              = coalesce((SELECT ARRAY[t.epoch, t.counter] FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2), '{0, 0}')
           OR a.amendment = "switchbackfn_leave_requests".amendment() AND (SELECT reconciling FROM "switchbackmv_leave_requests".links WHERE link = _link)) found
      GROUP BY key);
  END IF;
  RETURN "switchbackfn_leave_requests".unfit_and_added(_unfit, _added);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.with_hstore_texts(_fields jsonb, _names text[]) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN _fields || (SELECT coalesce(jsonb_object_agg(key, "switchbackfn_leave_requests".hstore_text(value)), '{}') FROM jsonb_each(_fields) WHERE key = ANY (_names));
END $$;

CREATE FUNCTION switchbackfn_leave_requests.with_offsets(_value jsonb, _type oid) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
  _of pg_type := (SELECT t FROM pg_type t WHERE oid = _type);
BEGIN
  IF _of.typtype = 'd' THEN
    RETURN "switchbackfn_leave_requests".with_offsets(_value, _of.typbasetype);
  ELSIF _of.typtype = 'c' AND jsonb_typeof(_value) = 'object' THEN
    RETURN _value || (SELECT coalesce(jsonb_object_agg(key, "switchbackfn_leave_requests".with_offsets(value, atttypid)), '{}')
                      FROM jsonb_each(_value) JOIN pg_attribute ON attrelid = _of.typrelid AND attname = key);
  ELSIF _of.typcategory = 'A' AND jsonb_typeof(_value) = 'array' THEN
    RETURN (SELECT coalesce(jsonb_agg("switchbackfn_leave_requests".with_offsets(
                     value, CASE jsonb_typeof(value) WHEN 'array' THEN _type ELSE _of.typelem END) ORDER BY n), '[]')
            FROM jsonb_array_elements(_value) WITH ORDINALITY e(value, n));
  ELSIF _of.typcategory IN ('A', 'C', 'R') AND _type >= 16384 AND _of.typdelim = ',' AND jsonb_typeof(_value) = 'string' THEN
    RETURN to_jsonb("switchbackfn_leave_requests".literal_with_offsets(_value #>> '{}', _of));
  ELSIF _of.typcategory IN ('A', 'D', 'R') AND _type < 16384 AND jsonb_typeof(_value) = 'string' THEN
    EXECUTE format('SELECT to_jsonb($1::%s::text)', format_type(_type, -1)) INTO _value USING _value #>> '{}';
  END IF;
  RETURN _value;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.with_other_moves(_link integer, _parcel switchbackfn_leave_requests.parcel) RETURNS switchbackfn_leave_requests.parcel
    LANGUAGE plpgsql STABLE
    AS $$
#variable_conflict use_column
DECLARE
  _halves "switchbackfn_leave_requests".parcel[];
BEGIN
  IF _parcel.size IS NULL OR NOT EXISTS (SELECT FROM "switchbackfn_leave_requests".moves_beside()) THEN
    RETURN _parcel;
  END IF;
  _halves := ARRAY(
    SELECT "switchbackfn_leave_requests".rider_of(jsonb_build_object('taken_back', own.part, 'missing_part', other.part))
    FROM "switchbackfn_leave_requests".parts_in_other_moves(ARRAY(
      SELECT DISTINCT e.xid FROM unnest(_parcel.keys::"switchbackfn_leave_requests".key[]) k,
        LATERAL (SELECT xid FROM "switchbackmv_leave_requests".outbox t WHERE link = _link AND t."k1" = k.k1 AND t."k2" = k.k2 AND xid + 0 <> 0 OFFSET 0) e)) other,
      "switchbackfn_leave_requests".unsettled_parts(ARRAY[other.writer]) own
    UNION ALL
    SELECT "switchbackfn_leave_requests".rider_of(jsonb_build_object('unasked_move', dataset)) FROM "switchbackfn_leave_requests".moves_beside() dataset
    WHERE _parcel.size > 0 AND quote_ident('switchbackfn_' || dataset) NOT IN (SELECT "switchbackfn_leave_requests".other_moves()));
  IF _halves <> '{}' THEN
    _parcel.settled := "switchbackfn_leave_requests".riding(_link, "switchbackfn_leave_requests".parcels_of((_parcel.settled::"switchbackfn_leave_requests".riders).parcels) || _halves, false);
  END IF;
  RETURN _parcel;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.withdraw(_link integer) RETURNS switchbackfn_leave_requests.parcel
    LANGUAGE sql
    AS $$
  SELECT "switchback_leave_requests".share_structure();
  DELETE FROM "switchbackmv_leave_requests".deposits
  WHERE link = _link AND part = (SELECT part FROM "switchbackmv_leave_requests".deposits WHERE link = _link ORDER BY 1 LIMIT 1 FOR UPDATE)
  -- It has passed the fence already, so only its amendment is left of the stamps.
  RETURNING size, (array_fill(NULL::bigint, ARRAY[16]) || (stamps::bigint[])[16 + 1])::text,
            keys, epochs, counters, records, unfit, units, sequences, settled
$$;

CREATE FUNCTION switchbackfn_leave_requests.without_casts_of_lists(_definition text) RETURNS text
    LANGUAGE sql IMMUTABLE
    AS $_$
  SELECT regexp_replace(
    regexp_replace(_definition, $re$[(]?((?:'[^']*')+::character varying)[)]?::text(?=, |[]])$re$, $re$\1$re$, 'g'),
    $re$[(]?(ARRAY[[](?:(?:'[^']*')+::character varying(?:, )?)+[]])[)]?::text[[][]]$re$, $re$\1$re$, 'g')
$_$;

CREATE FUNCTION switchbackfn_leave_requests.without_dropped(_rows jsonb, _dropped text[]) RETURNS SETOF jsonb
    LANGUAGE sql IMMUTABLE
    AS $_$
  SELECT jsonb_set(r, '{values}', staying) FROM jsonb_array_elements(_rows) r, LATERAL (
    SELECT (r -> 'values') - ARRAY(
      SELECT key FROM jsonb_each_text(r -> 'origins'), regexp_replace(value, ' [0-9]+$', '') of_table
      WHERE value = ANY (_dropped) OR 'unproven ' || of_table = ANY (_dropped) AND 'proven ' || of_table || ' ' || key <> ALL (_dropped))
  ) v(staying) WHERE staying <> '{}'
$_$;

CREATE FUNCTION switchbackfn_leave_requests.words(_sql text) RETURNS TABLE(sort text, schema name, word name)
    LANGUAGE plpgsql IMMUTABLE ROWS 20
    AS $_$
DECLARE
  _name text := $re$(?:((?:"[^"]+")+|[[:alpha:]_][[:alnum:]_$]*)\s*\.\s*)?((?:"[^"]+")+|[[:alpha:]_][[:alnum:]_$]*)(\s*\()?$re$;
  _bare text := "switchbackfn_leave_requests".without_prose(_sql);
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

CREATE FUNCTION switchbackfn_leave_requests.words_in(_text text) RETURNS text[]
    LANGUAGE sql IMMUTABLE
    RETURN array_remove(regexp_split_to_array(lower((_text COLLATE "C")), '[\x01-\x2f:-@[-^`{-\x7f]+'::text), ''::text);

CREATE FUNCTION switchbackfn_leave_requests.write(_kinds text[], _parts text[], _epochs bigint[], _bodies text[], _if_match text[], _if_none_match text[], _atomic boolean, _row_wait_ms integer) RETURNS SETOF switchbackfn_leave_requests.result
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
  _all "switchbackfn_leave_requests".key[] := "switchbackfn_leave_requests".keys_of(_parts);
  _is_shared boolean := NOT _atomic AND cardinality(_kinds) > 1;
  _fences bigint[];
  _asked "switchbackfn_leave_requests".operation[];
  _operations "switchbackfn_leave_requests".operation[];
  _refused "switchbackfn_leave_requests".result[];
  _applied "switchbackfn_leave_requests".result[];
  _unfinished "switchbackfn_leave_requests".result[];
  _deferred text;
  _keys "switchbackfn_leave_requests".key[];
  _given "switchbackfn_leave_requests".record[];
  _records "switchbackfn_leave_requests".record[];
  _shared_only "switchbackfn_leave_requests".key[];
  _bypass text;
  _bumped bigint;
  _mark bigint;
  _ignored text;
BEGIN
  _ignored := "switchback_leave_requests".share_structure();
  _ignored := "switchback_leave_requests".share_fence();
  _fences := "switchbackfn_leave_requests".epochs();
  _ignored := set_config('lock_timeout', _row_wait_ms::text, true);
  _mark := (SELECT 0 FROM unnest(_all[:1]) k JOIN "switchbackmv_leave_requests".fences ON slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND NOT alone);
  _ignored := set_config('switchback.wrapped_1038803020', 'all', true);
  IF _mark IS NOT NULL THEN
    RETURN NEXT ROW(0, 'MIRRORED', 0::bigint, 0::bigint, NULL::text, NULL::text[])::"switchbackfn_leave_requests".result;
    -- A group that is one round needs no steps. In any other, a later write must not excuse an earlier one.
    IF NOT false THEN
      _ignored := set_config('switchback.writer_1038803020', CASE
        WHEN NOT _atomic AND -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) AND cardinality(_all) = (SELECT count(*) FROM (SELECT DISTINCT unnest(_all)) k)
        THEN 'group' ELSE 'routed' END, true);
    END IF;
  END IF;

  IF _is_shared THEN
    _ignored := "switchbackfn_leave_requests".require_shareable();
  END IF;

  SELECT array_agg(ROW(k."k1", k."k2", n, round, kind, epoch, k.epoch IS DISTINCT FROM (SELECT f.epoch FROM "switchbackfn_leave_requests".valid_fences f WHERE f.slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND f.authority), body::jsonb,
                       string_to_array(if_match, ','), string_to_array(if_none_match, ','))::"switchbackfn_leave_requests".operation ORDER BY k1, k2),
         CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) THEN "switchbackfn_leave_requests".head_deferred_triggers() END
  INTO _asked, _deferred
  FROM (SELECT *, CASE WHEN -- Whether separate clients' records may be stored by the same statements.
(-- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) AND NOT "switchbackfn_leave_requests".could_trade_when_planned()) AND NOT _atomic THEN row_number() OVER (PARTITION BY k1, k2 ORDER BY n) ELSE n END AS round
        FROM unnest(_all, _kinds, _epochs, _bodies, _if_match, _if_none_match) WITH ORDINALITY
          AS o(k1, k2, kind, epoch, body, if_match, if_none_match, n)) k;

  -- In the order of their keys, so that two calls do not deadlock.
  IF false THEN
    PERFORM "switchbackfn_leave_requests".lock_partitioned_root(ROW(k."k1", k."k2")) FROM unnest(_asked) k WHERE NOT k.stale;
  ELSE
    PERFORM count(*) FROM unnest(_asked) k,
      LATERAL (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]) AND NOT k.stale FOR NO KEY UPDATE) locked;
  END IF;

  FOR _operations IN SELECT array_agg(o ORDER BY k1, k2) FROM unnest(_asked) o GROUP BY o.round ORDER BY o.round LOOP
    SELECT array_agg(ROW(n, outcome, 0, 0, NULL, NULL)::"switchbackfn_leave_requests".result) FILTER (WHERE NOT applies),
           array_agg(ROW(n, outcome, epoch, counter + 1, NULL, NULL)::"switchbackfn_leave_requests".result) FILTER (WHERE applies),
           array_agg(ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key) FILTER (WHERE applies),
           array_agg(CASE WHEN kind <> 'DELETE' THEN "switchbackfn_leave_requests".requested(
             ROW(k."k1", k."k2")::"switchbackfn_leave_requests".key, CASE WHEN kind = 'PATCH' THEN (SELECT ROW(q."employee_id", q."id", q."first_day", q."days", q."reason", q."status", q."note", q."revision")::"switchbackfn_leave_requests".record FROM (
SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])
) q WHERE q."employee_id" = k.k1 AND q."id" = k.k2) END, body) END) FILTER (WHERE applies)
    INTO _refused, _applied, _keys, _given
    FROM (SELECT *, outcome IN ('CREATED', 'UPDATED', 'DELETED') AS applies
          FROM (SELECT k.*, greatest(v.counter, coalesce(pg_sequence_last_value('"switchbackmv_leave_requests".floor'), 0)) AS counter,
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
                LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v ON true,
                LATERAL (SELECT CASE WHEN false THEN "switchbackfn_leave_requests".has_partitioned_root(ROW(k."k1", k."k2"))
                                     ELSE (SELECT true FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])) IS NOT NULL END
                         OFFSET 0) root(present),
                LATERAL (SELECT root.present, root.present AND true AS shown, -- tags_stand reads the catalog. A version that is about to be replaced gets a mark that no tag can spell.
ARRAY['*', CASE WHEN (array_remove(k.if_match || k.if_none_match, '*') <> '{}') IS TRUE
                THEN concat(CASE WHEN NOT "switchbackfn_leave_requests".tags_stand() THEN ',' END,
                            -- The epoch of the version v, as clients see it. The scan is planned away. What stays is that the plan depends on the tables.
greatest(coalesce(nullif(v.epoch, 0), 0), CASE WHEN true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)") THEN "switchbackfn_leave_requests".least_epoch() END), '.', coalesce(v.counter, 0)) END] AS tags OFFSET 0) s
                OFFSET 0) decided) k;

    IF _refused IS NOT NULL THEN
      IF current_setting('synchronous_standby_names') <> '' THEN
        _ignored := "switchbackfn_leave_requests".require_confirmed(ARRAY(SELECT _all[n] FROM unnest(_refused) WHERE _atomic OR outcome = 'PRECONDITION_FAILED'));
      END IF;
      IF _atomic THEN
        RAISE SQLSTATE 'SB412' USING MESSAGE = (_refused[1]).outcome, DETAIL = concat_ws(' ', (_refused[1]).n, _mark);
      END IF;
      -- A refusal may tell a retry that its first try went through. A row lock is logged, so the commit waits for the standbys.
      PERFORM FROM unnest(_refused) r JOIN unnest(_operations) k USING (n),
        LATERAL (SELECT FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND r.outcome = 'NOT_FOUND' FOR KEY SHARE) held;
      RETURN QUERY SELECT * FROM unnest(_refused);
    END IF;
    CONTINUE WHEN _applied IS NULL;

    -- A record with no root row to lock, or one whose other tables plain SQL wrote, can have changed since the
    -- look above. Every writer raises the counter, so this compare-and-set notices.
    INSERT INTO "switchback_leave_requests".versions AS v
    SELECT k1, k2, epoch, counter, 0 FROM unnest(_keys, _applied)
    ON CONFLICT (k1, k2) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter, mirrored = excluded.mirrored

    WHERE greatest(v.counter, coalesce(pg_sequence_last_value('"switchbackmv_leave_requests".floor'), 0)) = excluded.counter - 1;
    GET DIAGNOSTICS _bumped = ROW_COUNT;
    IF _bumped <> cardinality(_keys) THEN
      RAISE serialization_failure USING MESSAGE = 'another writer came first';
    END IF;

    _ignored := CASE cardinality(_keys) WHEN 1 THEN "switchbackfn_leave_requests".store_old_one(_keys[1], _given[1]) ELSE "switchbackfn_leave_requests".store_old(_keys, _given) END;
    IF _deferred IS NOT NULL AND NOT _atomic THEN
      _ignored := "switchbackfn_leave_requests".fire_deferred(_deferred);
    END IF;

    _records := "switchbackfn_leave_requests".load_old(_keys);
    _ignored := "switchbackfn_leave_requests".require_kept(_keys, _given, _records);
        _ignored := concat("switchbackfn_leave_requests".post(_keys, _atomic OR current_setting('switchback.captured', true) IS NOT DISTINCT FROM 'on'));

    -- The version is read again because a user's trigger that writes the record raises it too.
    _applied := ARRAY(
      SELECT ROW((a).n, (a).outcome, greatest(v.epoch, 0), v.counter, to_json(r)::text, NULL)::"switchbackfn_leave_requests".result
      FROM (SELECT unnest(_applied) AS a, unnest(_keys) AS key, unnest(_records) AS r) w,
           LATERAL (SELECT (w.key).*) k, LATERAL (SELECT epoch, counter FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v);
    IF _deferred IS NOT NULL AND _atomic THEN
      _unfinished := array_append(_unfinished, _applied[1]);
    ELSE
      RETURN QUERY SELECT * FROM unnest(_applied);
    END IF;
    -- The commit checks the last round.
    IF NOT _atomic AND (_operations[1]).round < (SELECT max(round) FROM unnest(_asked)) THEN
      _ignored := "switchbackfn_leave_requests".require_deferred_rules();
    END IF;
  END LOOP;

  -- A batch's deferred triggers see all of it. The last result for each key is the record as it then is.
  IF _unfinished IS NOT NULL THEN
    _ignored := "switchbackfn_leave_requests".fire_deferred(_deferred);
    RETURN QUERY
      SELECT u.n, u.outcome, greatest(v.epoch, u.epoch), coalesce(v.counter, u.counter), coalesce(v.record, u.record), NULL::text[]
      FROM unnest(_unfinished) u
      LEFT JOIN (SELECT k1, k2, max(n) AS n FROM unnest(_asked) GROUP BY k1, k2) k USING (n)
      LEFT JOIN LATERAL (SELECT epoch, counter, to_json((SELECT ROW(q."employee_id", q."id", q."first_day", q."days", q."reason", q."status", q."note", q."revision")::"switchbackfn_leave_requests".record FROM (
SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])
) q WHERE q."employee_id" = k.k1 AND q."id" = k.k2))::text AS record FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 OFFSET 0) v ON true;
  END IF;
  IF _is_shared THEN
    _ignored := "switchbackfn_leave_requests".require_shareable();
    -- The old store has triggers of its own, and decides for itself.
    INSERT INTO "switchbackfn_leave_requests".steps SELECT xid, -3, k1, k2, false FROM "switchbackfn_leave_requests".steps
    WHERE xid = pg_current_xact_id_if_assigned()::text::bigint AND step = 0 LIMIT 1;
  END IF;

  -- The zone is for the user's deferred triggers, which fire after this call. A SET clause would undo a local setting before that.
  _ignored := concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), false) END,
-- An expression for the end of a call that fires the user's triggers, which may have hidden the server's warnings.
CASE WHEN current_setting('client_min_messages') = 'error' THEN set_config('client_min_messages', 'warning', false) END);
END $$;

CREATE FUNCTION switchbackfn_leave_requests.write_one(_kind text, _parts text[], _epoch bigint, _sent text, _if_match text[], _if_none_match text[], _row_wait_ms integer, _allowed_bytes bigint) RETURNS switchbackfn_leave_requests.answer
    LANGUAGE plpgsql
    AS $_$
#variable_conflict use_column
DECLARE
  _pinned text := CASE WHEN ARRAY[pg_catalog.current_setting('search_path'), pg_catalog.current_setting('timezone'), pg_catalog.current_setting('datestyle'), pg_catalog.current_setting('intervalstyle'), pg_catalog.current_setting('extra_float_digits'), pg_catalog.current_setting('bytea_output'), pg_catalog.current_setting('plan_cache_mode'), pg_catalog.current_setting('standard_conforming_strings'), pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'), pg_catalog.current_setting('quote_all_identifiers'), pg_catalog.current_setting('xmloption'), pg_catalog.current_setting('lock_timeout')] OPERATOR(pg_catalog.<>) ARRAY[("switchbackfn_leave_requests".pinned_settings())[1], ("switchbackfn_leave_requests".pinned_settings())[2], ("switchbackfn_leave_requests".pinned_settings())[3], ("switchbackfn_leave_requests".pinned_settings())[4], ("switchbackfn_leave_requests".pinned_settings())[5], ("switchbackfn_leave_requests".pinned_settings())[6], ("switchbackfn_leave_requests".pinned_settings())[12], ("switchbackfn_leave_requests".pinned_settings())[13], ("switchbackfn_leave_requests".pinned_settings())[14], ("switchbackfn_leave_requests".pinned_settings())[15], ("switchbackfn_leave_requests".pinned_settings())[16], ("switchbackfn_leave_requests".pinned_settings())[17], ("switchbackfn_leave_requests".pinned_settings())[18]]
     THEN "switchbackfn_leave_requests".pin_settings("switchbackfn_leave_requests".pinned_settings()) END;
  k "switchbackfn_leave_requests".key := "switchbackfn_leave_requests".one_key_of(_parts);
  _body jsonb := _sent::jsonb;
  _ignored text := concat("switchback_leave_requests".share_structure(), "switchback_leave_requests".share_fence(),
                          set_config('lock_timeout', _row_wait_ms::text, true));
  _answer "switchbackfn_leave_requests".answer;
  _fence bigint;
  _quiet boolean;
  _given "switchbackfn_leave_requests".record;
  _current ALIAS FOR _given;
  _record ALIAS FOR _given;
  _after "switchbackfn_leave_requests".record;
  _stored boolean;
  _shared_only "switchbackfn_leave_requests".key[];
  _bypassed boolean;
  _bypass text;
  _commands cid;
  _deferred text;
  _found record;
BEGIN
  SELECT f.epoch, f.mark, -- The scan is planned away. What stays is its lock, which keeps new rules out, and that the plan depends on the table.
"switchbackfn_leave_requests".is_quiet('public.leave_requests') AND true AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)")), false
  INTO _fence, _answer.mark, _quiet, _bypassed FROM (-- For one_record.sql.
SELECT CASE WHEN f.authority AND boot = (SELECT token FROM "switchbackfn_leave_requests".running) THEN f.epoch END AS epoch,
       CASE WHEN NOT f.alone THEN 0::bigint END AS mark,
       NULL::boolean AS misfits_refused
FROM "switchbackmv_leave_requests".fences f, "switchback_leave_requests".state WHERE f.slice = ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer AND generation = 1) f;
  IF _epoch IS DISTINCT FROM _fence THEN
    _ignored := "switchbackfn_leave_requests".epochs();
    _answer.outcome := 'STALE';
    RETURN _answer;
  END IF;
  _ignored := concat(set_config('switchback.wrapped_1038803020', 'all', true), CASE WHEN NOT false THEN set_config('switchback.writer_1038803020', 'routed', true) END);

  -- Where the record is one row, a write with no condition needs nothing of its version. A PUT's UPDATE takes the lock.
  IF NOT (true AND _quiet AND _kind = 'PUT' AND _if_match IS NULL AND _if_none_match IS NULL) THEN
    IF _quiet AND _kind = 'PATCH' AND _if_match IS NULL AND _if_none_match IS NULL THEN
      SELECT t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision" INTO _given FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]) FOR NO KEY UPDATE;
    END IF;
    IF _given."employee_id" IS NULL THEN
    _answer := "switchbackfn_leave_requests".decide(_answer, k, _kind, _if_match, _if_none_match);
      IF _answer.outcome IN ('NOT_FOUND', 'PRECONDITION_FAILED', 'EPOCH_OWED') THEN
        RETURN _answer;
      END IF;

      IF _kind = 'PATCH' THEN
        _given := (SELECT ROW(q."employee_id", q."id", q."first_day", q."days", q."reason", q."status", q."note", q."revision")::"switchbackfn_leave_requests".record FROM (
SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])
) q WHERE q."employee_id" = k.k1 AND q."id" = k.k2);
      END IF;
    END IF;
  END IF;
  IF _kind <> 'DELETE' THEN
-- From _current and _body to _record, which may be another name for _current. Each transaction pays for every
-- expression that it meets, so a PUT that gives each field plainly meets few.
IF _current."employee_id" IS NULL AND _body ?& ARRAY['employee_id', 'id', 'first_day', 'days', 'reason', 'status', 'note', 'revision']::text[] AND _body - ARRAY['employee_id', 'id', 'first_day', 'days', 'reason', 'status', 'note', 'revision']::text[] = '{}' AND NOT (false) THEN
  _record := jsonb_populate_record(_current, _body);
ELSE
DECLARE
  _implied jsonb;
  _elements jsonb;
  _is_put boolean := _current."employee_id" IS NULL;
  _held "switchbackfn_leave_requests".record;
  _unchanged text[] := '{}';
BEGIN
  IF _body - ARRAY['employee_id', 'id', 'first_day', 'days', 'reason', 'status', 'note', 'revision']::text[] <> '{}' THEN
    RAISE invalid_parameter_value USING MESSAGE = format('the record has no field %s',
      (SELECT string_agg(to_json(name)::text, ', ') FROM jsonb_object_keys(_body - ARRAY['employee_id', 'id', 'first_day', 'days', 'reason', 'status', 'note', 'revision']::text[]) name));
  END IF;
  IF _is_put THEN
    IF NOT _body ?& ARRAY['employee_id', 'id', 'first_day', 'days', 'reason', 'status', 'note', 'revision']::text[] THEN
      _implied := jsonb_build_object('employee_id', k.k1, 'id', k.k2);
    IF NOT _body ? 'status' THEN
      _implied := _implied || jsonb_build_object('status', ('requested'::text)::text);
    END IF;
    IF NOT _body ? 'note' THEN
      _implied := _implied || jsonb_build_object('note', (''::text)::text);
    END IF;
    IF NOT _body ? 'revision' THEN
      _implied := _implied || jsonb_build_object('revision', (1)::integer);
    END IF;
      _body := _implied || _body;
    END IF;
  ELSIF jsonb_path_exists(_body, 'strict $.* ? (@.type() == "object")') THEN
    _body := (SELECT jsonb_object_agg(key, "switchbackfn_leave_requests".merge_patch(CASE WHEN jsonb_typeof(value) <> 'object' THEN NULL::jsonb

                END, value)) FROM jsonb_each(_body));
  END IF;

  IF NOT _is_put AND jsonb_path_exists(_body, 'strict $.* ? (@.type() == "object")') THEN
    _current := jsonb_populate_record(_current, "switchbackfn_leave_requests".nulls_for_objects(_body));
  END IF;
  _record := jsonb_populate_record(_current, _body);

END;
END IF;
IF (_record."employee_id" = k.k1 AND _record."id" = k.k2) IS NOT TRUE THEN
  RAISE invalid_parameter_value USING MESSAGE = 'the key in the body is not the key in the path';
END IF;
  END IF;
-- Where only the root row is to be written, these take the place of store_old. _stored is null until the row has been written, and false if it
-- must be read back: a trigger has come since the fence was read, or a delete may have set off those of other tables.
  IF _quiet AND _kind <> 'DELETE' AND _answer.outcome IS DISTINCT FROM 'CREATED' THEN

-- Only an agent's own call comes here, so no storing is under way around it.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), true) END,
       set_config('DateStyle', "switchbackfn_leave_requests".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_leave_requests".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_leave_requests".own_style('bytea_output'), true) END));
    UPDATE "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t SET "first_day" = _given."first_day", "days" = _given."days", "reason" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."reason" = _given."reason" THEN t."reason" ELSE _given."reason" END, "status" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."status" = _given."status" THEN t."status" ELSE _given."status" END, "note" = -- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN t."note" = _given."note" THEN t."note" ELSE _given."note" END, "revision" = _given."revision" WHERE t."employee_id" = k.k1 AND t."id" = k.k2 AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]) AND record_image_ne(ROW(t."first_day", t."days", t."reason", t."status", t."note", t."revision"), ROW(_given."first_day", _given."days", _given."reason", _given."status", _given."note", _given."revision"))
    RETURNING "switchbackfn_leave_requests".is_quiet('public.leave_requests'), t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision" INTO _stored, _after."employee_id", _after."id", _after."first_day", _after."days", _after."reason", _after."status", _after."note", _after."revision";
    _ignored := concat(set_config('switchback.storing', '', true), concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END));
    IF FOUND THEN
      _answer.outcome := 'UPDATED';
    ELSIF _answer.counter IS NULL THEN
    _answer := "switchbackfn_leave_requests".decide(_answer, k, _kind, _if_match, _if_none_match);
    END IF;
  END IF;

  -- A record with no root row to lock, or one whose other tables plain SQL wrote, can have changed since it was looked at.
  -- Every writer raises the counter, so this compare-and-set notices.
  INSERT INTO "switchback_leave_requests".versions AS v VALUES (k."k1", k."k2", _fence, coalesce(_answer.counter, coalesce(pg_sequence_last_value('"switchbackmv_leave_requests".floor'), 0)) + 1, 0)
  ON CONFLICT (k1, k2) DO UPDATE SET epoch = _fence, counter = greatest(v.counter + 1, excluded.counter), mirrored = 0

  WHERE _answer.counter IS NULL OR greatest(v.counter, coalesce(pg_sequence_last_value('"switchbackmv_leave_requests".floor'), 0)) = _answer.counter
  RETURNING epoch, counter, cmin,
    -- A quiet row's insert or update sets no trigger off, but its mirror may.
    CASE WHEN false OR (_stored OR _quiet AND _answer.outcome = 'CREATED') IS NOT TRUE THEN concat(CASE WHEN NOT -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) THEN "switchbackfn_leave_requests".head_deferred_triggers() END) END
  INTO _answer.epoch, _answer.counter, _commands, _deferred;
  IF NOT FOUND THEN
    RAISE serialization_failure USING MESSAGE = 'another writer came first';
  END IF;

  IF _stored IS NOT TRUE THEN
    

    IF _quiet AND _answer.outcome <> 'UPDATED' THEN
-- Only an agent's own call comes here, so no storing is under way around it.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), true) END,
       set_config('DateStyle', "switchbackfn_leave_requests".own_style('DateStyle'), true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', "switchbackfn_leave_requests".own_style('IntervalStyle'), true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', "switchbackfn_leave_requests".own_style('bytea_output'), true) END));
      IF _kind = 'DELETE' THEN
        DELETE FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" t WHERE t."employee_id" = k.k1 AND t."id" = k.k2 AND "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[]);
        _stored := false;
      ELSE
        INSERT INTO "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" AS t ("employee_id", "id", "first_day", "days", "reason", "status", "note", "revision") OVERRIDING SYSTEM VALUE VALUES (_given."employee_id", _given."id", _given."first_day", _given."days", _given."reason", _given."status", _given."note", _given."revision") RETURNING "switchbackfn_leave_requests".is_quiet('public.leave_requests'), t."employee_id", t."id", t."first_day", t."days", t."reason", t."status", t."note", t."revision" INTO _stored, _after."employee_id", _after."id", _after."first_day", _after."days", _after."reason", _after."status", _after."note", _after."revision";
        _stored := FOUND AND _stored;
      END IF;
    _ignored := concat(set_config('switchback.storing', '', true), concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN "switchbackfn_leave_requests".own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN "switchbackfn_leave_requests".own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END));
    END IF;
    IF _stored IS NULL THEN
      _ignored := "switchbackfn_leave_requests".store_old_one(k, _given);
    END IF;
    IF _stored IS NOT TRUE THEN
      PERFORM "switchbackfn_leave_requests".fire_deferred(names) FROM (SELECT -- _deferred is what the first asking found: '' for none, or null if there was no asking.
CASE WHEN -- The scan is planned away. What stays is that the plan depends on the tables.
("switchbackfn_leave_requests".is_plain() AND (true OR EXISTS (SELECT FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)"))) THEN NULL WHEN _deferred IS DISTINCT FROM '' OR "switchbackfn_leave_requests".defers_when_planned() THEN "switchbackfn_leave_requests".deferred_triggers() END AS names OFFSET 0) found WHERE names IS NOT NULL;
    END IF;

    IF _stored IS NOT TRUE THEN
      _pinned := CASE WHEN ARRAY[pg_catalog.current_setting('search_path'), pg_catalog.current_setting('timezone'), pg_catalog.current_setting('datestyle'), pg_catalog.current_setting('intervalstyle'), pg_catalog.current_setting('extra_float_digits'), pg_catalog.current_setting('bytea_output'), pg_catalog.current_setting('plan_cache_mode'), pg_catalog.current_setting('standard_conforming_strings'), pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'), pg_catalog.current_setting('quote_all_identifiers'), pg_catalog.current_setting('xmloption')] OPERATOR(pg_catalog.<>) ARRAY[("switchbackfn_leave_requests".pinned_settings())[1], ("switchbackfn_leave_requests".pinned_settings())[2], ("switchbackfn_leave_requests".pinned_settings())[3], ("switchbackfn_leave_requests".pinned_settings())[4], ("switchbackfn_leave_requests".pinned_settings())[5], ("switchbackfn_leave_requests".pinned_settings())[6], ("switchbackfn_leave_requests".pinned_settings())[12], ("switchbackfn_leave_requests".pinned_settings())[13], ("switchbackfn_leave_requests".pinned_settings())[14], ("switchbackfn_leave_requests".pinned_settings())[15], ("switchbackfn_leave_requests".pinned_settings())[16], ("switchbackfn_leave_requests".pinned_settings())[17]]
     THEN "switchbackfn_leave_requests".pin_settings("switchbackfn_leave_requests".pinned_settings()) END;
      -- The version is read again because a user's trigger that writes the record raises it too.
      SELECT epoch, counter, (SELECT ROW(q."employee_id", q."id", q."first_day", q."days", q."reason", q."status", q."note", q."revision")::"switchbackfn_leave_requests".record FROM (
SELECT * FROM "switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (old)" WHERE "switchbackfn_leave_requests".sees_all_rows(ARRAY['public.leave_requests']::text[])
) q WHERE q."employee_id" = k.k1 AND q."id" = k.k2) AS record INTO _found FROM "switchback_leave_requests".versions t WHERE t."k1" = k.k1 AND t."k2" = k.k2 AND true;
      _answer.epoch := _found.epoch;
      _answer.counter := _found.counter;
      _after := _found.record;
      _ignored := "switchbackfn_leave_requests".require_kept(ARRAY[k], ARRAY[_given], ARRAY[_after]);
    END IF;
  END IF;
  -- An authority's stamp is its epoch. A record that a transaction or a rule ties to others must travel with them.
  IF _answer.mark IS NOT NULL THEN
    DECLARE
      _link integer := ((0 * 1 + 0 / 1)::integer * 16 + (k.k1 / 1 & 15)::integer)::integer / 16;
      _apart boolean;
      _only_its_row boolean;
    BEGIN
      -- What the user's deferred triggers write is part of this transaction too.
      IF _stored IS NOT TRUE THEN
        _ignored := CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), true) END;
        SET CONSTRAINTS ALL IMMEDIATE;
        _ignored := CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END;
        _pinned := CASE WHEN ARRAY[pg_catalog.current_setting('search_path'), pg_catalog.current_setting('timezone'), pg_catalog.current_setting('datestyle'), pg_catalog.current_setting('intervalstyle'), pg_catalog.current_setting('extra_float_digits'), pg_catalog.current_setting('bytea_output'), pg_catalog.current_setting('plan_cache_mode'), pg_catalog.current_setting('standard_conforming_strings'), pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'), pg_catalog.current_setting('quote_all_identifiers'), pg_catalog.current_setting('xmloption')] OPERATOR(pg_catalog.<>) ARRAY[("switchbackfn_leave_requests".pinned_settings())[1], ("switchbackfn_leave_requests".pinned_settings())[2], ("switchbackfn_leave_requests".pinned_settings())[3], ("switchbackfn_leave_requests".pinned_settings())[4], ("switchbackfn_leave_requests".pinned_settings())[5], ("switchbackfn_leave_requests".pinned_settings())[6], ("switchbackfn_leave_requests".pinned_settings())[12], ("switchbackfn_leave_requests".pinned_settings())[13], ("switchbackfn_leave_requests".pinned_settings())[14], ("switchbackfn_leave_requests".pinned_settings())[15], ("switchbackfn_leave_requests".pinned_settings())[16], ("switchbackfn_leave_requests".pinned_settings())[17]]
     THEN "switchbackfn_leave_requests".pin_settings("switchbackfn_leave_requests".pinned_settings()) END;
      END IF;
      _ignored := CASE WHEN _answer.outcome = 'DELETED' OR NOT true THEN "switchbackfn_leave_requests".forget_added(ARRAY[k]) END;
      IF false THEN
        IF current_setting('switchback.captured', true) = 'on' THEN
          _ignored := "switchbackfn_leave_requests".keep_to_link(_link);
        END IF;
        INSERT INTO "switchbackmv_leave_requests".outbox VALUES (_link, k."k1", k."k2", _answer.epoch, _answer.counter,
          CASE WHEN current_setting('switchback.captured', true) = 'on' THEN pg_current_xact_id()::text::bigint ELSE 0 END)
        RETURNING NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".outbox t
          WHERE t.link = _link AND t."k1" = k.k1 AND t."k2" = k.k2 AND t.xid + 0 <> 0) INTO _apart;
        IF _apart AND current_setting('switchback.captured', true) IS DISTINCT FROM 'on'
           AND NOT (1 > 1 AND "switchbackfn_leave_requests".has_rule_across_links(NULL, false)) THEN
          _answer.parcel := "switchbackfn_leave_requests".pack_own(k, _after, true AND _stored);
        ELSE
          _ignored := "switchbackfn_leave_requests".forget_added(ARRAY[k]);
        END IF;
      ELSIF current_setting('switchback.held_1038803020', true) <> ''
        AND current_setting('switchback.captured', true) IS DISTINCT FROM 'on' THEN
        -- The version's cmin counts the statements that wrote or locked before it, in any function too. Ours are the
        -- UPDATE, and the lock that all but a bare PUT take first.
        _only_its_row := _stored AND _answer.outcome = 'UPDATED' AND _commands::text
          = CASE WHEN _kind = 'PUT' AND coalesce(_if_match, _if_none_match) IS NULL THEN '1' ELSE '2' END;
        _ignored := concat(set_config('switchback.lone_1038803020', k::text, true), set_config('switchback.written_link_1038803020', _link::text, true),
                           set_config('switchback.only_its_row_1038803020', concat(_only_its_row), true),
                           CASE WHEN _only_its_row AND true THEN set_config(
                             'switchback.packed_1038803020', "switchbackfn_leave_requests".parcel_of_own(k, _answer.epoch, _answer.counter,
                                                              "switchbackfn_leave_requests".pack_own(k, _after, true))::text, true)
                                WHEN true THEN concat("switchbackfn_leave_requests".forget_added(ARRAY[k])) END);
      ELSE
        _ignored := "switchbackfn_leave_requests".post(ARRAY[k], true);
      END IF;
    END;
  ELSIF NOT false THEN
    -- Its triggers may write a link that is still mirrored.
    _ignored := "switchbackfn_leave_requests".hold_written(ARRAY[k]);
  END IF;

  _answer.record := to_json(_after);
  IF octet_length(_answer.record) > _allowed_bytes THEN
    RAISE program_limit_exceeded USING MESSAGE = 'switchback_reply_too_large';
  END IF;

  -- The zone is for the user's deferred triggers, which fire after this call. A SET clause would undo a local setting before that.
  _ignored := concat(CASE WHEN "switchback_leave_requests".zone() IS NOT NULL THEN set_config('TimeZone', "switchback_leave_requests".zone(), true) END,
-- An expression for the end of a call that fires the user's triggers, which may have hidden the server's warnings.
CASE WHEN current_setting('client_min_messages') = 'error' THEN set_config('client_min_messages', 'warning', false) END);
  IF _answer.epoch < 0 THEN
    -- The other store must get the version as it is stored.
    _answer.parcel := CASE WHEN _answer.parcel IS NOT NULL THEN _answer.parcel || _answer.epoch::text END;
    _answer.epoch := 0;
  END IF;
  RETURN _answer;
END $_$;

CREATE FUNCTION switchbackfn_leave_requests.writer_name() RETURNS text
    LANGUAGE sql STABLE
    RETURN ((SESSION_USER)::text || COALESCE(((' ('::text || NULLIF(regexp_replace(current_setting('application_name'::text), '\m[0-9a-f]*[0-9][0-9a-f]*\M'::text, '*'::text, 'g'::text), ''::text)) || ')'::text), ''::text));

CREATE FUNCTION switchbackfn_leave_requests.written_0() RETURNS trigger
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
  _keys "switchbackfn_leave_requests".key[];
  _noted "switchbackfn_leave_requests".key[];
  _batches refcursor;
  _old_side boolean;
  _side text;
  _named boolean;
  _alone boolean;
  _wrote_much boolean;
  _ignored text := "switchbackfn_leave_requests".note_writer();
BEGIN

  IF TG_OP = 'INSERT' THEN

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM new_rows r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1, k2)::"switchbackfn_leave_requests".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1, k2) k1, k2 FROM ((SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM new_rows r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL LIMIT 500)) written ORDER BY k1, k2, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1, k2)::"switchbackfn_leave_requests".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1, k2) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1, k2) k1, k2, pg_catalog.max(age) OVER (PARTITION BY k1, k2) AS last_age FROM ((SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM new_rows r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL)) written ORDER BY k1, k2, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  ELSIF TG_OP = 'UPDATE' THEN

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM old_rows r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1, k2)::"switchbackfn_leave_requests".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1, k2) k1, k2 FROM ((SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM old_rows r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL LIMIT 500) UNION ALL (SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 1 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM new_rows r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL LIMIT 500)) written ORDER BY k1, k2, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1, k2)::"switchbackfn_leave_requests".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1, k2) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1, k2) k1, k2, pg_catalog.max(age) OVER (PARTITION BY k1, k2) AS last_age FROM ((SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM old_rows r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL) UNION ALL (SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 1 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM new_rows r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL)) written ORDER BY k1, k2, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  ELSE

    _keys := CASE WHEN NOT EXISTS (SELECT FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM old_rows r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t OFFSET 500) THEN ARRAY(SELECT ROW(k1, k2)::"switchbackfn_leave_requests".key FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1, k2) k1, k2 FROM ((SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM old_rows r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL LIMIT 500)) written ORDER BY k1, k2, age) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR -- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(k1, k2)::"switchbackfn_leave_requests".key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, k1, k2) AS n FROM (-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (k1, k2) k1, k2, pg_catalog.max(age) OVER (PARTITION BY k1, k2) AS last_age FROM ((SELECT (ROW(t."employee_id", t."id")::"switchbackfn_leave_requests".key).*, 0 AS age FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM old_rows r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t WHERE (t."employee_id", t."id") IS NOT NULL)) written ORDER BY k1, k2, age) k) numbered
GROUP BY n OPERATOR(pg_catalog./) 500 ORDER BY n OPERATOR(pg_catalog./) 500;
    END IF;
  END IF;
  IF _batches IS NOT NULL THEN
    _keys := coalesce("switchbackfn_leave_requests".next_batch(_batches), '{}');
  END IF;

  WHILE _keys <> '{}' LOOP

  IF _keys <> '{}' THEN
    _ignored := "switchbackfn_leave_requests".capture(_keys);
    -- The sizes are as stored, and compression makes a value at most 255 times smaller.
    IF false AND TG_OP <> 'DELETE' THEN
      IF _wrote_much IS NULL THEN
        _wrote_much := (SELECT CASE WHEN true THEN max(pg_column_size(t.*)) ELSE sum(pg_column_size(t.*)) END
                        FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM new_rows r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t) > 65536;
      END IF;
      IF _wrote_much OR NOT true THEN
        _ignored := "switchbackfn_leave_requests".require_carriable(_keys, _wrote_much);
      END IF;
    END IF;
    IF NOT false AND current_setting('switchback.written_link_1038803020', true) <> '' THEN
      DECLARE
        _rekeyed boolean := TG_LEVEL = 'ROW' AND "switchbackfn_leave_requests".ends_a_move(TG_NAME, TG_RELID);
      BEGIN
        IF TG_OP = 'UPDATE' THEN
          _rekeyed := EXISTS (SELECT row_number() OVER (), ROW(t."employee_id", t."id")::text FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM old_rows r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t EXCEPT SELECT row_number() OVER (), ROW(t."employee_id", t."id")::text FROM (SELECT _0 AS "employee_id", _1 AS "id", _2 AS "first_day", _3 AS "days", _4 AS "reason", _5 AS "status", _6 AS "note", _7 AS "revision" FROM new_rows r(_0, _1, _2, _3, _4, _5, _6, _7) WHERE NULL::"switchbackfn_leave_requests"."wait for contract of extract-leave, or see amend (0)" IS NULL) t);
        END IF;
        -- A routed write ends its own step, after its keys have acted.
        _ignored := "switchbackfn_leave_requests".note_step(
          _keys, _rekeyed, TG_LEVEL = 'STATEMENT' AND pg_trigger_depth() = 1 AND current_setting('switchback.writer_1038803020', true) IS DISTINCT FROM 'routed',
          current_setting('switchback.statement_1038803020', true));
      END;
    END IF;
  END IF;
    _keys := "switchbackfn_leave_requests".next_batch(_batches);
  END LOOP;

  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.written_catalog() RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
  _catalog regclass;
  _is_written boolean;
BEGIN
  FOR _catalog IN SELECT * FROM "switchbackfn_leave_requests".touched("switchbackfn_leave_requests".catalogs(false)) LOOP
    IF pg_stat_get_xact_tuples_deleted(_catalog) > 0 OR NOT has_table_privilege(_catalog, 'SELECT') THEN
      _is_written := current_setting('track_counts');
    ELSE
      EXECUTE format('SELECT EXISTS (SELECT FROM %s WHERE %s.is_own_row(xmin) %s)', _catalog, '"switchbackfn_leave_requests"',
                     CASE WHEN _catalog = 'pg_namespace'::regclass THEN 'AND nspname !~ ''^pg_(toast_)?temp_''' END)
      INTO _is_written;
    END IF;
    IF _is_written THEN
      RETURN format('the catalog %s', _catalog);
    END IF;
  END LOOP;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.written_since(_before switchbackfn_leave_requests.tie[], _tables regclass[]) RETURNS TABLE(label text, acts_on_delete boolean, parent_gained boolean, parent_lost boolean, child_gained boolean, child_changed boolean)
    LANGUAGE plpgsql
    AS $$
BEGIN
  IF _before <> '{}' THEN
    RETURN QUERY
      SELECT b.label, b.acts_on_delete, (a.parent).inserted <> (b.parent).inserted, (a.parent).deleted <> (b.parent).deleted,
             (a.child).inserted <> (b.child).inserted, ((a.child).updated, (a.child).deleted) <> ((b.child).updated, (b.child).deleted)
      FROM unnest(_before) b JOIN unnest("switchbackfn_leave_requests".ties(_tables)) a USING (id);
  END IF;
END $$;

CREATE FUNCTION switchbackfn_leave_requests.xid_in(_entry bigint) RETURNS bigint
    LANGUAGE sql IMMUTABLE
    RETURN (_entry >> 12);

CREATE FUNCTION switchbacksql_leave_requests.after_commits(before text) RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN

END $$;

CREATE FUNCTION switchbacksql_leave_requests.await_carried(_xid bigint) RETURNS void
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".await_carried(_xid);
END $$;

CREATE FUNCTION switchbacksql_leave_requests.await_standbys() RETURNS void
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

CREATE FUNCTION switchbacksql_leave_requests.before_commit() RETURNS text
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
DECLARE
  _writer text := pg_current_xact_id_if_assigned();
BEGIN

  IF current_setting('transaction_isolation') NOT LIKE 'read%committed' THEN
    PERFORM "switchbackfn_leave_requests".require_no_rewrite(tables, true) FROM "switchback_leave_requests".state;
  END IF;

  IF current_setting('synchronous_standby_names') <> '' THEN
    PERFORM "switchbacksql_leave_requests".await_standbys();
  END IF;
  RETURN _writer;
END $$;

CREATE FUNCTION switchbacksql_leave_requests.before_commits() RETURNS text
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  RETURN '';
END $$;

CREATE FUNCTION switchbacksql_leave_requests.copies_read(datasets text[]) RETURNS text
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
    FROM (SELECT unnest(datasets) UNION SELECT "switchbacksql_leave_requests".neighbours()) d(dataset),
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

CREATE FUNCTION switchbacksql_leave_requests.doubt(transaction_id bigint) RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".note_unconfirmed(NULL, transaction_id::text::xid8::xid);
END $$;

CREATE FUNCTION switchbacksql_leave_requests.enter(store text, shard integer, OUT admission text, OUT type_names text) RETURNS record
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
DECLARE
  _gate text := "switchback_leave_requests".gate_of_session();
BEGIN
  PERFORM "switchback_leave_requests".require_shard(shard, store), "switchbackfn_leave_requests".mark_as_port();
  -- pg_dump forbids views in its session. This call is a transaction of its own.
  PERFORM set_config(name, '', true) FROM (VALUES ('restrict_nonsystem_relation_kind')) v(name) WHERE current_setting(name, true) <> '';
  IF pg_is_in_recovery() THEN
    RAISE SQLSTATE 'SB421' USING MESSAGE = 'switchback: this server is a standby';
  END IF;
  admission := "switchbackfn_leave_requests".standing_for_port() || jsonb_build_object(
    'gate', _gate || '.gate', 'has_neighbours', EXISTS (SELECT FROM "switchbacksql_leave_requests".neighbours()), 'keeps_new_tables', false, 'names_rows', false,
    'type_numbers', (SELECT md5(string_agg(digest, '' ORDER BY place, origin)) FROM "switchback_leave_requests".type_numbers WHERE home = tableoid),
    'commit_check', to_regtype('"switchbacksql_leave_requests"' || '.commit_check')::oid::bigint,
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

CREATE FUNCTION switchbacksql_leave_requests.keep_locks() RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".keep_locks();
END $$;

CREATE FUNCTION switchbacksql_leave_requests.keep_spots() RETURNS void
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  PERFORM set_config('switchback.spots', coalesce("switchbackfn_leave_requests".spots_read()::text, ''), false);
END $$;

CREATE FUNCTION switchbacksql_leave_requests.links_read() RETURNS jsonb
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  IF to_regnamespace('"switchbackmv_leave_requests"') IS NULL THEN
    RETURN NULL;
  END IF;
  IF false AND NOT "switchbackfn_leave_requests".may_lack_writes() THEN
    RETURN NULL;
  END IF;
  -- Or this transaction's reads would count against the next one.
  PERFORM pg_stat_force_next_flush();
  IF NOT false AND pg_current_xact_id_if_assigned() IS NOT NULL THEN
    PERFORM "switchbackfn_leave_requests".require_two_copies("switchbackfn_leave_requests".changed_part());
  END IF;
  IF NOT "switchbackfn_leave_requests".has_read_tables() THEN
    RETURN '[]';
  ELSIF false THEN
    RAISE SQLSTATE 'SB421' USING
      MESSAGE = format('switchback: the server has restarted, and %s, whose tables the transaction has used, waits for its readmit', 'leave_requests');
  ELSIF "switchbackfn_leave_requests".may_lack_writes() THEN
    RAISE SQLSTATE 'SB421' USING
      MESSAGE = format('switchback: this store is not the authority for %s, whose tables the transaction has used', 'leave_requests'),
      HINT = format('Use them on a connection to the database %s, or cut that dataset over too.', 'leave_requests');
  END IF;
  PERFORM "switchbackfn_leave_requests".require_no_orphan(link) FROM "switchbackmv_leave_requests".links;
  RETURN (SELECT coalesce(jsonb_agg(l), '[]') FROM (
    SELECT link, true AS open, false AS alone, array_agg(epoch ORDER BY bucket) AS epochs
    FROM "switchbackmv_leave_requests".fences WHERE NOT alone GROUP BY link) l);
END $$;

CREATE FUNCTION switchbacksql_leave_requests.may_commit(_gaps bigint) RETURNS void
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  IF "switchbackfn_leave_requests".has_written() THEN
    RAISE SQLSTATE 'SB002' USING MESSAGE = 'switchback: the transaction must be sealed';
  END IF;
  PERFORM "switchbackfn_leave_requests".require_two_copies(coalesce("switchbackfn_leave_requests".written_catalog(), "switchbackfn_leave_requests".changed_part())), "switchbackfn_leave_requests".require_current(_gaps);
END $$;

CREATE FUNCTION switchbacksql_leave_requests.may_have_effect(_sql text) RETURNS boolean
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
    SET lc_monetary TO 'C'
    AS $$
DECLARE
  _words text[] := "switchbackfn_leave_requests".words_in(_sql);
BEGIN
  IF 'execute' = ANY (_words) THEN
    _sql := concat_ws(' ', _sql, (SELECT string_agg(statement, ' ') FROM pg_prepared_statement()
                                  WHERE "switchbackfn_leave_requests".words_in(name) <@ _words));
    _words := "switchbackfn_leave_requests".words_in(_sql);
  END IF;
  RETURN _words && '{notify,do,call,copy}' OR _sql ~* 'u&"' OR EXISTS (
    WITH RECURSIVE reached(kind, id) AS (
      SELECT kind COLLATE "C", id FROM "switchbackfn_leave_requests".named_by(_words)
      UNION SELECT 'funcid', oprcode FROM pg_operator WHERE oid >= 16384 AND strpos(_sql, oprname) > 0
      UNION SELECT 'funcid', castfunc FROM pg_cast WHERE oid >= 16384
      UNION
      SELECT behind.* FROM reached r, LATERAL (
        SELECT named[1] COLLATE "C", named[2]::oid
        FROM (SELECT ev_action::text FROM pg_rewrite WHERE r.kind = 'relid' AND ev_class = r.id AND ev_type = '1'
              UNION ALL SELECT polqual::text FROM pg_policy WHERE r.kind = 'relid' AND polrelid = r.id
              UNION ALL SELECT prosqlbody::text FROM pg_proc WHERE r.kind = 'funcid' AND oid = r.id AND oid >= 16384) t(tree),
          regexp_matches(tree, '(relid|funcid) (\d+)', 'g') named
        UNION ALL
        SELECT named.kind COLLATE "C", named.id
        FROM (SELECT prosrc FROM pg_proc JOIN pg_language l ON l.oid = prolang
              WHERE r.kind = 'funcid' AND pg_proc.oid = r.id AND r.id >= 16384 AND lanname NOT IN ('c', 'internal') OFFSET 0) body,
          "switchbackfn_leave_requests".named_by("switchbackfn_leave_requests".words_in(prosrc)) named) behind)
    SELECT FROM reached
    WHERE CASE kind WHEN 'relid' THEN (SELECT relkind = 'f' FROM pg_class WHERE oid = id)
                    ELSE (SELECT provolatile = 'v' FROM pg_proc WHERE oid = id) END);
END $$;

CREATE FUNCTION switchbacksql_leave_requests.met_unsettled_row(_links integer[]) RETURNS boolean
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '250ms'
    AS $$
DECLARE
  _read "switchbackfn_leave_requests".spot[] := nullif(current_setting('switchback.spots', true), '');
  _keys "switchbackfn_leave_requests".key[] := "switchbackfn_leave_requests".unsettled_keys(_links);
  _tables regclass[] := ARRAY['public.leave_requests']::text[]::regclass[];
  -- Or these scans would count against the session's next transaction.
  _ignored text := pg_stat_force_next_flush();
  _none_deleted boolean;
  _written "switchbackfn_leave_requests".spot[];
BEGIN
  IF EXISTS (SELECT FROM "switchbackmv_leave_requests".fences WHERE link = ANY (_links) AND NOT authority) THEN
    -- A mirror's writes have no entry that would name their records.
    RETURN true;
  ELSIF _read IS NULL OR (_keys <> '{}') IS NOT TRUE THEN
    RETURN "switchbackfn_leave_requests".has_unsettled(_links);
  END IF;
  _none_deleted := (SELECT count(r."employee_id") FROM unnest("switchbackfn_leave_requests".load_old(_keys)) r) = cardinality(_keys);
  _written := "switchbackfn_leave_requests".spots_read();
  RETURN _written IS NULL OR EXISTS (
    SELECT FROM unnest(_read) r JOIN unnest("switchbackfn_leave_requests".relations_of(_tables)) id ON id = r.relation
      LEFT JOIN pg_index i ON i.indexrelid = r.relation
    WHERE r.page IS NULL
       OR i.indexrelid <> ALL (SELECT relation FROM unnest(_written))
       OR EXISTS (SELECT FROM unnest(_written) w WHERE w.relation = r.relation
                    AND (w.page = r.page AND w.tuple = r.tuple) IS NOT FALSE)
          -- A search by the key that comes to a record's place finds its row, unless that is gone.
          AND (_none_deleted AND i.indisunique AND i.indexprs IS NULL
               AND CASE WHEN false THEN i.indisprimary
                        ELSE i.indrelid = _tables[1] AND i.indnkeyatts = cardinality("switchbackfn_leave_requests".parts_of(_keys[1])) END)
              IS NOT TRUE);
END $$;

CREATE FUNCTION switchbacksql_leave_requests.met_unsettled_table(_links integer[]) RETURNS boolean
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  IF "switchbackfn_leave_requests".has_untold_numbers() OR "switchbackfn_leave_requests".may_be_ahead(_links) THEN
    RETURN true;
  ELSIF NOT "switchbackfn_leave_requests".has_unsettled(_links) THEN
    RETURN false;
  END IF;
  RETURN "switchbackfn_leave_requests".has_used_any("switchbackfn_leave_requests".unsettled_relations(_links));
END $$;

CREATE FUNCTION switchbacksql_leave_requests.mirror_read() RETURNS jsonb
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
    SET lc_monetary TO 'C'
    AS $$
DECLARE
  _mirror jsonb;
BEGIN
  IF NOT false OR to_regnamespace('"switchbackmv_leave_requests"') IS NULL THEN
    RETURN NULL;
  END IF;
  SELECT jsonb_build_object('layout', (SELECT layout FROM "switchback_leave_requests".state), 'links', jsonb_agg(l), 'lags',
    CASE WHEN current_setting('transaction_isolation') = 'serializable' THEN true
         ELSE "switchbackfn_leave_requests".has_unsettled(array_agg(link)) OR EXISTS (SELECT FROM "switchbackmv_leave_requests".decisions WHERE place IS NOT NULL) END, 'unsettled',
    CASE WHEN NOT "switchbacksql_leave_requests".unsettled(array_agg(link)) THEN false
         WHEN current_setting('transaction_isolation') = 'serializable' THEN "switchbackfn_leave_requests".has_read_tables()
         ELSE "switchbacksql_leave_requests".met_unsettled_table(array_agg(link)) END)
  INTO _mirror
  FROM (SELECT link, array_agg(epoch ORDER BY bucket) AS epochs FROM "switchbackmv_leave_requests".fences WHERE NOT alone GROUP BY link) l
  HAVING count(*) > 0;
  IF (_mirror -> 'lags')::boolean AND "switchbackfn_leave_requests".is_used_by_sender() THEN
    _mirror := _mirror || '{"unsettled": true}';
  END IF;
  RAISE no_data_found;
EXCEPTION WHEN no_data_found THEN
  RETURN _mirror;
END $$;

CREATE FUNCTION switchbacksql_leave_requests.neighbours() RETURNS SETOF text
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
  SELECT substr(nspname, length('switchbacksql_') + 1) FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace
  WHERE proname = 'links_read' AND starts_with(nspname, 'switchbacksql_')
    AND nspowner = (SELECT nspowner FROM pg_namespace own WHERE own.oid = to_regnamespace('"switchbacksql_leave_requests"') AND own.oid <> n.oid)
$$;

CREATE FUNCTION switchbacksql_leave_requests.note_notifying() RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NOT NULL AND NOT current_setting('transaction_read_only')::boolean THEN
    IF (CASE WHEN NOT false AND NOT pg_has_role('pg_signal_backend', 'USAGE') THEN EXISTS (
          SELECT FROM pg_stat_activity JOIN pg_roles r ON r.oid = usesysid
          WHERE datname = current_database() AND pid <> pg_backend_pid() AND NOT rolsuper AND NOT pg_has_role(r.oid, 'USAGE')) END) THEN
      RAISE feature_not_supported USING HINT = format('Run in the new store: GRANT pg_signal_backend TO %I.', current_user),
        MESSAGE = 'switchback: this session notifies, and if its commit were broken off the agents could not end the listeners that had missed that';
    END IF;
    PERFORM setval(noted, 1) FROM to_regclass('"switchbackmv_leave_requests"' || '.has_notified') noted WHERE pg_sequence_last_value(noted) IS NULL;
  END IF;
END $$;

CREATE FUNCTION switchbacksql_leave_requests.outwait_orphans(_links integer[]) RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
DECLARE
  _link integer;
BEGIN
  -- Or this transaction's writes of the catalogs would count against the next one, in move_catalogs.sql.
  PERFORM pg_stat_force_next_flush(), set_config('switchback.first_link', _links[1]::text, false);
  IF current_setting('transaction_isolation') NOT LIKE 'read%committed' THEN
    RETURN;
  END IF;
  FOREACH _link IN ARRAY _links LOOP
    WHILE "switchbackfn_leave_requests".has_orphan(_link) LOOP
      IF clock_timestamp() > statement_timestamp() + interval '3 s' THEN
        PERFORM "switchbackfn_leave_requests".require_no_orphan(_link);
      END IF;
      PERFORM "switchbackfn_leave_requests".require_none_missed(_link, "switchbackfn_leave_requests".gaps(_link)) WHERE pg_current_xact_id_if_assigned() IS NOT NULL;
      PERFORM pg_sleep(0.01);
    END LOOP;
  END LOOP;
END $$;

CREATE FUNCTION switchbacksql_leave_requests.require_admitted_if_read() RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  IF (CASE WHEN to_regnamespace('"switchbackmv_leave_requests"') IS NULL THEN NOT EXISTS (SELECT FROM "switchback_leave_requests".boot WHERE only_row AND admitted AND started_at OPERATOR(pg_catalog.=) pg_catalog.pg_postmaster_start_time() AND "switchback_leave_requests".is_at_home(token)) END) THEN
    PERFORM pg_stat_force_next_flush()
    FROM "switchback_leave_requests".state, unnest(tables) name, LATERAL (SELECT to_regclass(name) UNION SELECT relid FROM pg_partition_tree(to_regclass(name))) t(id)
    WHERE pg_stat_get_xact_numscans(id) > 0 OR id IN (SELECT relation FROM pg_lock_status() WHERE pid::text IN (pg_backend_pid()::text, current_setting('switchback.sender', true)));
    IF FOUND THEN
      RAISE SQLSTATE 'SB421' USING
        MESSAGE = format('switchback: the server has restarted, and %s, whose tables the transaction has used, waits for its readmit', 'leave_requests');
    END IF;
  END IF;
END $$;

CREATE FUNCTION switchbacksql_leave_requests.require_no_orphans(_links integer[]) RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
BEGIN
  PERFORM pg_stat_force_next_flush(), "switchbackfn_leave_requests".require_no_orphan(link) FROM unnest(_links) link;
END $$;

CREATE FUNCTION switchbacksql_leave_requests.seal(_gaps bigint, _pass text, OUT link text, OUT run text, OUT xid text, OUT stamps text, OUT prepare_as text, OUT parcel bytea) RETURNS record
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
    SET lc_monetary TO 'C'
    AS $$
DECLARE
  -- No old shard draws again once a link is alone, and that link's sessions must not wait for another's.
  _numbers text := CASE WHEN NOT true THEN NULL
                        WHEN NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".fences WHERE alone) THEN "switchbackfn_leave_requests".untold_numbers() END;
BEGIN
  IF pg_current_xact_id_if_assigned() IS NULL AND _numbers IS NULL THEN
    RETURN;
  END IF;
  IF NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".pass WHERE pass = _pass)
     AND NOT EXISTS (SELECT FROM "switchbackmv_leave_requests".former_pass WHERE pass = _pass AND now() < begun_before)
     AND (_numbers IS NOT NULL OR "switchbackfn_leave_requests".has_written()) THEN
    RAISE insufficient_privilege USING MESSAGE = 'switchback: only a router''s SQL port may seal a transaction';
  END IF;
  IF current_setting('transaction_isolation') NOT LIKE 'read%committed' THEN
    PERFORM "switchbackfn_leave_requests".require_no_rewrite(tables, true) FROM "switchback_leave_requests".state;
  END IF;
  PERFORM "switchbackfn_leave_requests".require_two_copies(coalesce("switchbackfn_leave_requests".written_catalog(), "switchbackfn_leave_requests".changed_part()));
  SELECT * INTO link, run, xid, stamps, prepare_as, parcel FROM "switchbackfn_leave_requests".seal(_gaps, NULL, _numbers);
END $$;

CREATE FUNCTION switchbacksql_leave_requests.told_types(known text) RETURNS text
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET lock_timeout TO '50ms'
    AS $_$
BEGIN
  BEGIN
    INSERT INTO "switchback_leave_requests".told_types
    SELECT session_user, k.* FROM json_to_recordset(known::json) k(program text, type_name text, number bigint)
    WHERE k.program ~ '^[0-9a-f]{1,16}$' AND k.type_name ~ '^([0-9a-f]{2}){1,255}$' AND k.number BETWEEN 16384 AND 4294967295
      AND NOT EXISTS (SELECT FROM "switchback_leave_requests".told_types t
                      WHERE (t.login, t.program, t.type_name) = (session_user::text COLLATE "default", k.program, k.type_name))
    LIMIT greatest(0, 1000 - (SELECT count(*) FROM "switchback_leave_requests".told_types WHERE login = session_user))
    ON CONFLICT DO NOTHING;
    -- This call is a transaction of its own, and must not wait for a standby.
    PERFORM set_config('synchronous_commit', 'local', true);
  EXCEPTION WHEN OTHERS THEN
    NULL;
  END;
  RETURN (SELECT coalesce(json_agg(t), '[]')
          FROM (SELECT program, type_name, number FROM "switchback_leave_requests".told_types WHERE login = session_user) t);
END $_$;

CREATE FUNCTION switchbacksql_leave_requests.type_numbers() RETURNS text
    LANGUAGE plpgsql STABLE SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
  RETURN (SELECT coalesce(jsonb_agg(jsonb_build_object('origin', origin, 'numbers', numbers) ORDER BY place, origin), '[]')
          FROM "switchback_leave_requests".type_numbers WHERE home = tableoid);
END $$;

CREATE FUNCTION switchbacksql_leave_requests.unseal() RETURNS void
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
    SET lc_monetary TO 'C'
    AS $$
BEGIN
  PERFORM "switchbackfn_leave_requests".unseal();
END $$;

CREATE FUNCTION switchbacksql_leave_requests.unsettled(links integer[]) RETURNS boolean
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET enable_seqscan TO 'off'
    SET jit TO 'off'
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
BEGIN
  -- The flush keeps this transaction's scans from counting against the next one, in met_unsettled_table.
  RETURN CASE WHEN "switchbackfn_leave_requests".has_untold_numbers() OR current_setting('transaction_isolation') = 'serializable'
                   OR "switchbackfn_leave_requests".may_be_ahead(links) OR "switchbackfn_leave_requests".has_unsettled(links) AND NOT "switchbackfn_leave_requests".has_only_altered(links)
              THEN pg_stat_force_next_flush() IS NOT NULL ELSE false END;
END $$;

CREATE FUNCTION switchbacksql_leave_requests.warm() RETURNS void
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
    SET lc_monetary TO 'C'
    SET lock_timeout TO '100ms'
    AS $$
DECLARE
  _link integer;
  _keys "switchbackfn_leave_requests".key[];
BEGIN
  IF false OR pg_current_xact_id_if_assigned() IS NOT NULL THEN
    RETURN;
  END IF;
  -- A few at a time. Hundreds come together, and each would get as much of the processors as the agent does.
  PERFORM set_config('lock_timeout', '12s', true), pg_advisory_xact_lock(1398227474, pg_backend_pid() % 4), set_config('lock_timeout', '100ms', true);
  PERFORM "switchback_leave_requests".share_structure(), "switchbackfn_leave_requests".require_no_rewrite(tables, false) FROM "switchback_leave_requests".state;
  _link := (SELECT min(link) FROM "switchbackmv_leave_requests".links);
  _keys := "switchbackfn_leave_requests".keys_between(NULL, NULL, 1);
  PERFORM "switchbackfn_leave_requests".warm_sealing(_link, _keys), "switchbackfn_leave_requests".read_out(_keys), "switchbackfn_leave_requests".bump('{}', 1), "switchbackfn_leave_requests".written_catalog();
  PERFORM "switchbacksql_leave_requests".seal(0, ''), "switchbackfn_leave_requests".enter_slices(false, '{}');
EXCEPTION WHEN SQLSTATE 'SB421' THEN
  NULL;
END $$;

CREATE TABLE public.leave_requests (
    employee_id bigint NOT NULL,
    id bigint NOT NULL,
    first_day date NOT NULL,
    days integer NOT NULL,
    reason text NOT NULL,
    status text DEFAULT 'requested'::text NOT NULL,
    note text DEFAULT ''::text NOT NULL,
    revision integer DEFAULT 1 NOT NULL,
    CONSTRAINT leave_requests_days_check CHECK ((days > 0)),
    CONSTRAINT leave_requests_status_check CHECK ((status = ANY (ARRAY['requested'::text, 'approved'::text, 'declined'::text])))
);

ALTER TABLE public.leave_requests ALTER COLUMN id ADD GENERATED BY DEFAULT AS IDENTITY (
    SEQUENCE NAME public.leave_requests_id_seq
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1
);

COMMENT ON SEQUENCE public.leave_requests_id_seq IS 'switchback: any value will do';

CREATE TABLE switchback_leave_requests.arrivals (
    partition regclass NOT NULL,
    seen_with text NOT NULL,
    seen_at timestamp with time zone NOT NULL,
    pending boolean NOT NULL,
    carried_to text[]
);

CREATE UNLOGGED TABLE switchback_leave_requests.boot (
    only_row boolean DEFAULT true NOT NULL,
    token text DEFAULT (gen_random_uuid())::text NOT NULL,
    started_at timestamp with time zone DEFAULT pg_postmaster_start_time() NOT NULL,
    admitted boolean DEFAULT false NOT NULL,
    CONSTRAINT boot_only_row_check CHECK (only_row)
);

CREATE VIEW switchback_leave_requests.carrier_lock AS
 SELECT;

CREATE TABLE switchback_leave_requests.columns (
    relation text NOT NULL,
    name text NOT NULL,
    place text,
    altered_by text,
    files text,
    home oid,
    definition text,
    lazy boolean
);

CREATE TABLE switchback_leave_requests.differences (
    k1 bigint NOT NULL,
    k2 bigint NOT NULL,
    label text NOT NULL,
    kind text NOT NULL
);

CREATE TABLE switchback_leave_requests.direct_writers (
    who text NOT NULL,
    day date NOT NULL
);

CREATE VIEW switchback_leave_requests.fence_lock AS
 SELECT;

CREATE TABLE switchback_leave_requests.fences (
    slice integer NOT NULL,
    epoch bigint NOT NULL,
    authority bigint NOT NULL,
    open boolean DEFAULT false NOT NULL
);

CREATE TABLE switchback_leave_requests.forms (
    kind text NOT NULL,
    id oid NOT NULL,
    form text[] NOT NULL,
    home oid
);

CREATE VIEW switchback_leave_requests.gate_lock AS
 SELECT;

CREATE VIEW switchback_leave_requests.hold_lock AS
 SELECT;

CREATE TABLE switchback_leave_requests.least_epoch (
    only_row boolean DEFAULT true NOT NULL,
    epoch bigint NOT NULL,
    CONSTRAINT least_epoch_only_row_check CHECK (only_row)
);

CREATE SEQUENCE switchback_leave_requests.looks
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;

CREATE TABLE switchback_leave_requests.mirror (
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

CREATE TABLE switchback_leave_requests.misfits (
    k1 bigint NOT NULL,
    k2 bigint NOT NULL,
    label text NOT NULL,
    reason text NOT NULL,
    detail text NOT NULL,
    record json
);

CREATE SEQUENCE switchback_leave_requests.old_layout_written_at
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;

CREATE TABLE switchback_leave_requests.overhauls (
    id text DEFAULT (gen_random_uuid())::text NOT NULL
);

CREATE TABLE switchback_leave_requests.partition_marks (
    copy oid NOT NULL,
    relation text NOT NULL,
    mark text NOT NULL
);

CREATE TABLE switchback_leave_requests.probe (
    only_row boolean DEFAULT true NOT NULL,
    at timestamp with time zone
);

CREATE TABLE switchback_leave_requests.ranges (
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

CREATE TABLE switchback_leave_requests.repairs (
    id bigint NOT NULL,
    at timestamp with time zone DEFAULT now() NOT NULL,
    label text NOT NULL,
    rows jsonb NOT NULL
);

ALTER TABLE switchback_leave_requests.repairs ALTER COLUMN id ADD GENERATED ALWAYS AS IDENTITY (
    SEQUENCE NAME switchback_leave_requests.repairs_id_seq
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1
);

CREATE TABLE switchback_leave_requests.state (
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

CREATE VIEW switchback_leave_requests.structure_lock AS
 SELECT;

CREATE TABLE switchback_leave_requests.told_types (
    login text NOT NULL,
    program text NOT NULL,
    type_name text NOT NULL,
    number bigint NOT NULL
);

CREATE TABLE switchback_leave_requests.trigger_marks (
    relation text NOT NULL,
    mark text,
    bypassed boolean NOT NULL
);

CREATE TABLE switchback_leave_requests.type_numbers (
    origin jsonb NOT NULL,
    place integer NOT NULL,
    home oid NOT NULL,
    numbers jsonb NOT NULL,
    digest text NOT NULL
);

CREATE TABLE switchback_leave_requests.unconfirmed (
    id text DEFAULT (gen_random_uuid())::text NOT NULL,
    parts text[],
    since xid
);

CREATE TABLE switchback_leave_requests.unfenced (
    parts text[] NOT NULL,
    epoch bigint NOT NULL,
    counter bigint NOT NULL,
    existed boolean,
    run timestamp with time zone
);

CREATE TABLE switchback_leave_requests.unvalidated (
    relation text NOT NULL,
    name text NOT NULL,
    statement text
);

ALTER TABLE ONLY switchback_leave_requests.unvalidated REPLICA IDENTITY FULL;

CREATE VIEW switchback_leave_requests.unwrapped_lock AS
 SELECT;

CREATE TABLE switchback_leave_requests.versions (
    k1 bigint NOT NULL,
    k2 bigint NOT NULL,
    epoch bigint NOT NULL,
    counter bigint NOT NULL,
    mirrored bigint NOT NULL
)
WITH (fillfactor='90');

CREATE VIEW switchbackfn_leave_requests.added_columns AS
 SELECT t.relation,
    t.key,
    t.identity,
    t.matches,
    ((a.attname)::text COLLATE "default") AS name,
    concat_ws(' '::text, 'new 0', a.attrelid, a.attnum) AS origin
   FROM ( VALUES ('public.leave_requests'::text,ARRAY['employee_id'::text, 'id'::text],ARRAY['employee_id'::text, 'id'::text],ARRAY['employee_id'::text, 'id'::text, 'first_day'::text, 'days'::text, 'reason'::text, 'status'::text, 'note'::text, 'revision'::text],'t."employee_id" = k.k1 AND t."id" = k.k2'::text)) t(relation, key, identity, known, matches),
    LATERAL ( SELECT pg_attribute.attrelid,
            pg_attribute.attnum,
            pg_attribute.attname
           FROM pg_attribute
          WHERE ((pg_attribute.attrelid = (to_regclass(t.relation))::oid) AND (pg_attribute.attnum > 0) AND (NOT pg_attribute.attisdropped) AND (pg_attribute.attgenerated = ''::"char") AND (pg_attribute.attname <> ALL (t.known)))
         OFFSET 0) a;

CREATE TABLE switchbackfn_leave_requests.agreed OF switchbackfn_leave_requests.fact;

ALTER TABLE ONLY switchbackfn_leave_requests.agreed REPLICA IDENTITY FULL;

CREATE VIEW switchbackfn_leave_requests.redefined AS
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
           FROM switchbackfn_leave_requests.facts() facts(holder, kind, name, definition, make, unmake, mark, purpose, root, place)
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
                       FROM switchbackfn_leave_requests.agreed)))
                    ELSE (NOT (holder IN ( SELECT present.holder
                       FROM present)))
                END AS with_holder
           FROM (switchbackfn_leave_requests.agreed a
             FULL JOIN present p USING (holder, kind, name))
          WHERE ((a.place <> p.place) OR
                CASE
                    WHEN (a.definition IS DISTINCT FROM p.definition) THEN (switchbackfn_leave_requests.without_casts_of_lists(a.definition) IS DISTINCT FROM switchbackfn_leave_requests.without_casts_of_lists(p.definition))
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
            WHEN (changed.kind = 'guard on'::text) THEN (changed.now IS NULL)
            ELSE (false OR (changed.was IS NOT NULL) OR ((changed.kind <> ALL (ARRAY['constraint'::text, 'index'::text])) AND (NOT ((changed.kind = 'option of'::text) AND (changed.now ~~ 'SET (%'::text)))))
        END)) IS TRUE) AS unsettled
   FROM changed;

CREATE VIEW switchbackfn_leave_requests.added_rules AS
 SELECT redefined.holder AS relation,
    redefined.kind,
    redefined.name
   FROM switchbackfn_leave_requests.redefined
  WHERE ((redefined.was IS NULL) AND (redefined.kind = ANY (ARRAY['constraint'::text, 'index'::text, 'NOT NULL on'::text])) AND (redefined.holder = ANY (ARRAY[]::text[])));

CREATE VIEW switchbackfn_leave_requests.altered_columns AS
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
            ((('"switchback_leave_requests"'::text || '.columns'::text))::regclass)::oid AS home,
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
     LEFT JOIN switchback_leave_requests.columns was USING (relation, name))
  WHERE ((((((((was.relation IS DISTINCT FROM now.relation) OR (was.name IS DISTINCT FROM now.name)) OR (was.place IS DISTINCT FROM now.place)) OR (was.altered_by IS DISTINCT FROM now.altered_by)) OR (was.files IS DISTINCT FROM now.files)) OR (was.home IS DISTINCT FROM now.home)) OR (was.definition IS DISTINCT FROM now.definition)) OR (was.lazy IS DISTINCT FROM now.lazy));

CREATE VIEW switchbackfn_leave_requests.altered_forms AS
 WITH RECURSIVE tree(top, id, joined_by) AS (
         SELECT (to_regclass(name.name))::oid AS to_regclass,
            (to_regclass(name.name))::oid AS to_regclass,
            NULL::text AS text
           FROM unnest(ARRAY['public.leave_requests'::text]) name(name)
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
            WHEN (was.home <> ((('"switchback_leave_requests"'::text || '.forms'::text))::regclass)::oid) THEN false
            WHEN (kind = ANY (ARRAY['type'::text, 'expressions'::text])) THEN (NOT (was.form <@ now.form))
            WHEN (kind = 'table'::text) THEN false
            WHEN (now.form IS NULL) THEN ((was.form[1])::oid IS DISTINCT FROM (to_regclass('public.leave_requests'::text))::oid)
            WHEN (was.form IS NOT NULL) THEN true
            WHEN (EXISTS ( SELECT
               FROM (pg_inherits i
                 JOIN pg_attribute a ON (((a.attrelid = i.inhrelid) AND (a.attnum > 0) AND (NOT a.attisdropped))))
              WHERE ((i.inhrelid = id) AND (a.xmin = i.xmin) AND (a.xmax = 0) AND (((a.cmin)::text)::bigint < ((i.cmin)::text)::bigint)))) THEN false
            WHEN (EXISTS ( SELECT
               FROM switchback_leave_requests.forms f
              WHERE ((f.kind = 'table'::text) AND (f.id = (now.form[1])::oid) AND (f.home = ((('"switchback_leave_requests"'::text || '.forms'::text))::regclass)::oid)))) THEN ((pg_relation_filenode((id)::regclass) IS NULL) OR (pg_relation_size((id)::regclass) > 0))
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
           FROM switchback_leave_requests.forms
          WHERE (forms.id <> (0)::oid)) was USING (kind, id))
  WHERE ((was.form IS DISTINCT FROM now.form) OR (was.home IS DISTINCT FROM ((('"switchback_leave_requests"'::text || '.forms'::text))::regclass)::oid));

CREATE TABLE switchbackfn_leave_requests.backlogs (
    link integer NOT NULL,
    stamp bigint,
    deposited pg_snapshot,
    untied boolean NOT NULL
);

CREATE VIEW switchbackfn_leave_requests.bypassed AS
 SELECT m.relation
   FROM switchback_leave_requests.trigger_marks m
  WHERE (m.bypassed OR (m.mark IS DISTINCT FROM switchbackfn_leave_requests.capture_mark((to_regclass(m.relation))::oid)) OR (EXISTS ( SELECT
           FROM switchback_leave_requests.partition_marks p
          WHERE ((p.relation = m.relation) AND (p.mark <> ( SELECT (pg_trigger.xmin)::text AS xmin
                   FROM pg_trigger
                  WHERE (pg_trigger.oid = p.copy)))))));

CREATE TABLE switchbackfn_leave_requests.carried (
    holder text NOT NULL,
    kind text NOT NULL,
    name text NOT NULL,
    amendment integer NOT NULL,
    make text
);

CREATE VIEW switchbackfn_leave_requests."wait for contract of extract-leave, or see amend (0)" WITH (security_invoker='true') AS
 SELECT leave_requests.employee_id,
    leave_requests.id,
    leave_requests.first_day,
    leave_requests.days,
    leave_requests.reason,
    leave_requests.status,
    leave_requests.note,
    leave_requests.revision,
    leave_requests.ctid,
    leave_requests.tableoid
   FROM public.leave_requests;

CREATE VIEW switchbackfn_leave_requests.migration_in_progress_columns WITH (security_invoker='true') AS
 SELECT true AS pinned
   FROM switchbackfn_leave_requests."wait for contract of extract-leave, or see amend (0)";

CREATE VIEW switchbackfn_leave_requests.migration_in_progress_tables WITH (security_invoker='true') AS
 SELECT true AS pinned
   FROM public.leave_requests;

CREATE TABLE switchbackfn_leave_requests.cascade_stop (
    id integer NOT NULL,
    columns switchbackfn_leave_requests.migration_in_progress_columns,
    tables switchbackfn_leave_requests.migration_in_progress_tables
);

CREATE VIEW switchbackfn_leave_requests.changed_columns AS
 WITH side AS (
         SELECT p.present,
            p.holder AS relation,
            p.name,
            p.definition AS type,
            p.place,
                CASE
                    WHEN (((array_position(ARRAY['public.leave_requests'::text], p.holder) - 1))::text = ANY (ARRAY( SELECT v.pinned
                       FROM ( SELECT c.oid,
                                c.relname,
                                pinned.pinned
                               FROM ((unnest(ARRAY['"switchbackfn_leave_requests"'::text]) name(name)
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
                   FROM switchbackfn_leave_requests.agreed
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
                   FROM switchbackfn_leave_requests.facts() facts(holder, kind, name, definition, make, unmake, mark, purpose, root, place)) p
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

CREATE VIEW switchbackfn_leave_requests.changed_definitions AS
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
           FROM switchbackfn_leave_requests.redefined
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
     JOIN switchbackfn_leave_requests.facts() f(holder, kind, name, definition, make, unmake, mark, purpose, root, place) ON (((f.holder = r.holder) AND (f.kind = 'trigger'::text) AND (f.name = r.name))))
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
           FROM switchbackfn_leave_requests.changed_columns
          WHERE ((changed_columns.was IS DISTINCT FROM changed_columns.now) AND (changed_columns.was IS NOT NULL))))) AND (NOT ((r.was IS NULL) AND (r.kind = ANY (ARRAY['constraint'::text, 'index'::text, 'NOT NULL on'::text])) AND (r.holder = ANY (ARRAY[]::text[])))) AND (NOT ((r.kind = ANY (ARRAY['column'::text, 'default of'::text, 'NOT NULL on'::text, 'identity of'::text, 'expression of'::text])) AND ((r.holder, r.name) IN ( SELECT changed_columns.relation,
            unnest(array_remove(ARRAY[changed_columns.was, changed_columns.now], NULL::text)) AS unnest
           FROM switchbackfn_leave_requests.changed_columns)))));

CREATE VIEW switchbackfn_leave_requests.circumstances AS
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

CREATE TABLE switchbackfn_leave_requests.seen_origins (
    relation text NOT NULL,
    name text NOT NULL,
    origin text NOT NULL
);

CREATE TABLE switchbackmv_leave_requests.dropped (
    origin text NOT NULL
);

CREATE VIEW switchbackfn_leave_requests.dropped_origins AS
( SELECT concat_ws(' '::text, 'new 0', a.attrelid, a.attnum) AS concat_ws
   FROM switchback_leave_requests.state,
    LATERAL unnest(state.tables) relation(relation),
    LATERAL ( SELECT pg_attribute.attrelid,
            pg_attribute.attnum
           FROM pg_attribute
          WHERE ((pg_attribute.attrelid = (to_regclass(relation.relation))::oid) AND pg_attribute.attisdropped)
         OFFSET 0) a
  ORDER BY a.attrelid, a.attnum)
UNION (
        (
                 SELECT dropped.origin AS concat_ws
                   FROM switchbackmv_leave_requests.dropped
                UNION
                 SELECT seen_origins.origin AS concat_ws
                   FROM switchbackfn_leave_requests.seen_origins
                  WHERE ((seen_origins.relation, seen_origins.name) IN ( SELECT seen_origins_1.relation,
                            seen_origins_1.name
                           FROM switchbackfn_leave_requests.seen_origins seen_origins_1
                          WHERE ((seen_origins_1.origin IN ( SELECT concat_ws(' '::text, 'new 0', a.attrelid, a.attnum) AS concat_ws
                                   FROM switchback_leave_requests.state,
                                    LATERAL unnest(state.tables) relation(relation),
                                    LATERAL ( SELECT pg_attribute.attrelid,
    pg_attribute.attnum
   FROM pg_attribute
  WHERE ((pg_attribute.attrelid = (to_regclass(relation.relation))::oid) AND pg_attribute.attisdropped)
 OFFSET 0) a
                                  ORDER BY a.attrelid, a.attnum)) OR ((to_regclass(seen_origins_1.relation) IS NOT NULL) AND (NOT (EXISTS ( SELECT
                                   FROM pg_attribute
                                  WHERE ((pg_attribute.attrelid = (to_regclass(seen_origins_1.relation))::oid) AND (((pg_attribute.attname)::text COLLATE "default") = seen_origins_1.name)))))))))
        ) EXCEPT
         SELECT added_columns.origin AS concat_ws
           FROM switchbackfn_leave_requests.added_columns
);

CREATE TABLE switchbackfn_leave_requests.emptied_files (
    id oid NOT NULL,
    file oid NOT NULL,
    stands_for oid NOT NULL
);

CREATE VIEW switchbackfn_leave_requests.given_keys AS
 SELECT carried.holder,
    carried.kind,
    carried.name,
    carried.amendment,
    carried.make
   FROM switchbackfn_leave_requests.carried
  WHERE ((carried.kind = 'constraint'::text) AND (carried.amendment = '-1'::integer));

CREATE TABLE switchbackfn_leave_requests.heads (
);

ALTER TABLE ONLY switchbackfn_leave_requests.heads REPLICA IDENTITY FULL;

CREATE TABLE switchbackfn_leave_requests.held_back (
    k1 bigint NOT NULL,
    k2 bigint NOT NULL,
    link integer NOT NULL,
    readmit bigint NOT NULL,
    epoch bigint NOT NULL,
    counter bigint NOT NULL,
    record text,
    clash boolean NOT NULL,
    added jsonb
);

CREATE TABLE switchbackmv_leave_requests.links (
    link integer NOT NULL,
    admitted_at bigint DEFAULT 0 NOT NULL,
    readmit bigint DEFAULT 0 NOT NULL,
    reconciling boolean DEFAULT false NOT NULL,
    doubt boolean NOT NULL,
    peer_sequences bigint[],
    total_records bigint DEFAULT 0 NOT NULL,
    round bigint DEFAULT 0 NOT NULL,
    round_fingerprint text,
    verified_round bigint DEFAULT 0 NOT NULL,
    verdict_fingerprint text
);

CREATE TABLE switchbackmv_leave_requests.misfits (
    link integer NOT NULL,
    k1 bigint NOT NULL,
    k2 bigint NOT NULL,
    label text NOT NULL,
    reason text NOT NULL,
    detail text NOT NULL,
    record text
);

CREATE VIEW switchbackfn_leave_requests.held_back_misfits AS
 SELECT k.k1,
    k.k2,
    k.link,
    k.readmit,
    k.epoch,
    k.counter,
    k.record,
    k.clash,
    k.added
   FROM (switchbackfn_leave_requests.held_back k
     JOIN switchbackmv_leave_requests.links l USING (link))
  WHERE (l.reconciling AND (EXISTS ( SELECT
           FROM switchbackmv_leave_requests.misfits t
          WHERE ((t.k1 = k.k1) AND (t.k2 = k.k2)))) AND (EXISTS ( SELECT
           FROM switchback_leave_requests.versions t
          WHERE ((t.k1 = k.k1) AND (t.k2 = k.k2) AND ((t.epoch = k.epoch) AND (t.counter = k.counter))))));

CREATE VIEW switchbackfn_leave_requests.hidden_dependencies AS
 SELECT DISTINCT facts.purpose,
    ((facts.holder || ' '::text) || facts.name) AS dependency
   FROM switchbackfn_leave_requests.facts() facts(holder, kind, name, definition, make, unmake, mark, purpose, root, place)
  WHERE (facts.kind = 'hidden dependency'::text);

CREATE TABLE switchbackfn_leave_requests.ignore_the_hint_and_wait_until_the_migration_ends (
    id integer
)
PARTITION BY LIST (id);

CREATE TABLE switchbackfn_leave_requests.key_order (
    holder text NOT NULL,
    name text NOT NULL,
    place integer NOT NULL
);

CREATE VIEW switchbackfn_leave_requests.keyless AS
 SELECT name.name
   FROM switchbackfn_leave_requests.table_with_keyless_rows() name(name)
  WHERE (name.name IS NOT NULL);

CREATE TABLE switchbackfn_leave_requests.known OF switchbackfn_leave_requests.fact;

ALTER TABLE ONLY switchbackfn_leave_requests.known REPLICA IDENTITY FULL;

CREATE VIEW switchbackfn_leave_requests.lacking_keys AS
 SELECT k.place,
    k.holder,
    k.name,
    k.definition,
    k.by_leaves
   FROM switchbackfn_leave_requests.late_keys k
  WHERE ((to_regclass(k.holder) IS NOT NULL) AND (NOT (EXISTS ( SELECT
           FROM switchbackfn_leave_requests.carried c
          WHERE ((c.holder = k.holder) AND (c.kind = 'constraint'::text) AND (c.name = k.name))))));

CREATE TABLE switchbackfn_leave_requests.late_posts (
    link integer NOT NULL,
    k1 bigint,
    k2 bigint,
    epoch bigint NOT NULL,
    counter bigint NOT NULL,
    xid bigint NOT NULL
);

ALTER TABLE ONLY switchbackfn_leave_requests.late_posts REPLICA IDENTITY FULL;

CREATE VIEW switchbackfn_leave_requests.link_0_lock AS
 SELECT;

CREATE TABLE switchbackfn_leave_requests.loads_carried (
    link integer NOT NULL,
    mark text NOT NULL,
    upto text[]
);

CREATE TABLE switchbackfn_leave_requests.loads_presumed (
    presumed boolean NOT NULL
);

CREATE TABLE switchbackfn_leave_requests.loads_saved (
    k1 bigint NOT NULL,
    k2 bigint NOT NULL,
    mark text NOT NULL
);

CREATE TABLE switchbackfn_leave_requests.loads_seen (
    link integer NOT NULL,
    epoch bigint NOT NULL,
    mark text
);

CREATE TABLE switchbackfn_leave_requests."migration extract-leave uses this column" (
    id integer
);

ALTER TABLE ONLY switchbackfn_leave_requests."migration extract-leave uses this column" REPLICA IDENTITY FULL;

CREATE VIEW switchbackfn_leave_requests.misplaced_triggers AS
 WITH acting AS (
         SELECT g.tgrelid,
            g.tgname,
            format('RI_ConstraintTrigger_a_%s_%s'::text, lpad((o.place)::text, 7, '0'::text), g.oid) AS wanted,
            (o.place < lag(o.place) OVER (PARTITION BY g.tgrelid ORDER BY g.tgname)) AS is_late,
            (NOT (ARRAY[k.confdeltype, k.confupdtype] <@ '{a,r}'::"char"[])) AS writes
           FROM switchbackfn_leave_requests.key_order o,
            ((LATERAL ( SELECT to_regclass(o.holder) AS to_regclass
                UNION
                 SELECT pg_partition_tree.relid
                   FROM pg_partition_tree(to_regclass(o.holder)) pg_partition_tree(relid, parentrelid, isleaf, level)) m(id)
             JOIN pg_constraint k ON (((k.conrelid = (m.id)::oid) AND (k.contype = 'f'::"char") AND (k.conparentid = (0)::oid))))
             JOIN pg_trigger g ON (((g.tgconstraint = k.oid) AND starts_with((g.tgname)::text, 'RI_ConstraintTrigger_a_'::text))))
          WHERE (k.conname = o.name)
        )
 SELECT (acting.tgrelid)::regclass AS parent,
    acting.tgname,
    acting.wanted
   FROM acting
  WHERE ((acting.tgname <> acting.wanted) AND (acting.tgrelid IN ( SELECT acting_1.tgrelid
           FROM acting acting_1
          GROUP BY acting_1.tgrelid
         HAVING (bool_or(acting_1.is_late) AND bool_or(acting_1.writes)))));

CREATE VIEW switchbackfn_leave_requests.moving_family AS
 WITH RECURSIVE family(relation, line) AS (
         SELECT trigger_marks.relation,
            ARRAY[(to_regclass(trigger_marks.relation))::oid] AS "array"
           FROM switchback_leave_requests.trigger_marks
          WHERE (trigger_marks.relation !~ '^"?switchback[a-z]*_'::text)
        UNION ALL
         SELECT family_1.relation,
            (pg_inherits.inhrelid || family_1.line)
           FROM (family family_1
             JOIN pg_inherits ON ((pg_inherits.inhparent = family_1.line[1])))
        )
 SELECT family.relation,
    family.line,
    c.oid AS id,
    c.xmin AS written_by,
    c.relkind,
    c.relispartition,
    c.relfilenode
   FROM (family
     JOIN pg_class c ON ((c.oid = family.line[1])));

CREATE TABLE switchbackfn_leave_requests.paid (
    link integer NOT NULL
);

CREATE SEQUENCE switchbackfn_leave_requests.password
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;

CREATE VIEW switchbackfn_leave_requests.present_tables AS
 SELECT t.relation,
    concat_ws(' '::text, 'new 0', c.attrelid, c.attnum) AS origin,
    COALESCE((c.first_dropped - 1), (c.relnatts)::integer) AS proven_upto,
    (c.first_dropped IS NOT NULL) AS has_dropped
   FROM ( VALUES ('public.leave_requests'::text,ARRAY['employee_id'::text, 'id'::text],ARRAY['employee_id'::text, 'id'::text],ARRAY['employee_id'::text, 'id'::text, 'first_day'::text, 'days'::text, 'reason'::text, 'status'::text, 'note'::text, 'revision'::text],'t."employee_id" = k.k1 AND t."id" = k.k2'::text)) t(relation, column2, column3, column4, column5),
    LATERAL ( SELECT c_1.oid AS attrelid,
            NULL::text AS attnum,
            c_1.relnatts,
            ( SELECT min(pg_attribute.attnum) AS min
                   FROM pg_attribute
                  WHERE ((pg_attribute.attrelid = c_1.oid) AND pg_attribute.attisdropped)) AS first_dropped
           FROM pg_class c_1
          WHERE (c_1.oid = (to_regclass(t.relation))::oid)
         OFFSET 0) c;

CREATE VIEW switchbackfn_leave_requests.running AS
 SELECT boot.token
   FROM switchback_leave_requests.boot
  WHERE ((boot.started_at = pg_postmaster_start_time()) AND switchback_leave_requests.is_at_home(boot.token));

CREATE VIEW switchbackfn_leave_requests.valid_fences AS
 SELECT fences.slice,
    fences.link,
    fences.bucket,
    fences.epoch,
    fences.authority,
    fences.alone,
    fences.stamp,
    fences.declined,
    fences.boot
   FROM switchbackmv_leave_requests.fences
  WHERE (fences.boot = ( SELECT running.token
           FROM switchbackfn_leave_requests.running));

CREATE VIEW switchbackfn_leave_requests.readable_fences AS
 SELECT valid_fences.slice,
    valid_fences.link,
    valid_fences.bucket,
    valid_fences.epoch,
    valid_fences.authority,
    valid_fences.alone,
    valid_fences.stamp,
    valid_fences.declined,
    valid_fences.boot
   FROM switchbackfn_leave_requests.valid_fences
  WHERE (valid_fences.authority OR (NOT false) OR (NOT (EXISTS ( SELECT
           FROM switchbackmv_leave_requests.links
          WHERE links.doubt))));

CREATE TABLE switchbackfn_leave_requests.reading (
    catalog_mark text NOT NULL,
    objects oid[] NOT NULL,
    words name[] NOT NULL,
    confirmed boolean NOT NULL,
    last_change text,
    fingerprint text,
    settled boolean
);

ALTER TABLE ONLY switchbackfn_leave_requests.reading REPLICA IDENTITY FULL;

CREATE TABLE switchbackfn_leave_requests.ready_to_contract (
    link integer NOT NULL
);

CREATE VIEW switchbackfn_leave_requests.record_keys AS
 SELECT "*VALUES*".column1 AS relation,
    "*VALUES*".column2 AS columns,
    "*VALUES*".column3 AS parts
   FROM (VALUES ('public.leave_requests'::text,ARRAY['employee_id'::text, 'id'::text],'t."employee_id", t."id"'::text)) "*VALUES*";

CREATE SEQUENCE switchbackfn_leave_requests.reopens_by
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;

CREATE TABLE switchbackfn_leave_requests.spelled (
    relation regclass NOT NULL,
    name name NOT NULL,
    type regtype,
    type_name text,
    default_value text
);

CREATE VIEW switchbackfn_leave_requests.respelled AS
 SELECT was.relation,
    was.name,
    ((was.type)::oid = (now.type)::oid) AS keeps_type
   FROM (switchbackfn_leave_requests.spelled was
     JOIN switchbackfn_leave_requests.spellings() now(relation, name, type, type_name, default_value) USING (relation, name))
  WHERE ((((was.type)::oid IS DISTINCT FROM (now.type)::oid) OR (was.type_name IS DISTINCT FROM now.type_name)) OR (was.default_value IS DISTINCT FROM now.default_value));

CREATE TABLE switchbackfn_leave_requests.seen_tables (
    relation text NOT NULL,
    origin text NOT NULL,
    seen_at timestamp with time zone DEFAULT clock_timestamp() NOT NULL,
    proven_upto integer NOT NULL,
    has_dropped boolean NOT NULL
);

CREATE TABLE switchbackfn_leave_requests.steps (
    xid bigint NOT NULL,
    step integer NOT NULL,
    k1 bigint NOT NULL,
    k2 bigint NOT NULL,
    rekeyed boolean NOT NULL,
    ended boolean DEFAULT false NOT NULL,
    record text,
    epoch bigint,
    counter bigint
);

CREATE VIEW switchbackfn_leave_requests.summed_up AS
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
                   FROM switchbackfn_leave_requests.facts() facts(holder, kind, name, definition, make, unmake, mark, purpose, root, place)
                )
         SELECT md5(string_agg(concat_ws(' '::text, marked.holder, marked.kind, marked.name, marked.mark), ','::text ORDER BY (marked.holder COLLATE "C"), (marked.kind COLLATE "C"), (marked.name COLLATE "C"), marked.purpose)) AS md5
           FROM marked
          WHERE (marked.purpose = ANY (ARRAY['record'::text, 'mapping'::text, 'capture'::text]))) AS fingerprint,
    ((NOT (EXISTS ( SELECT
           FROM switchbackfn_leave_requests.redefined
          WHERE redefined.unsettled))) AND (NOT (EXISTS ( SELECT
           FROM switchbackfn_leave_requests.hidden_dependencies
          WHERE (hidden_dependencies.purpose = 'mapping'::text))))) AS settled;

CREATE TABLE switchbackfn_leave_requests.surveyed (
    mark text NOT NULL
);

CREATE VIEW switchbackfn_leave_requests.triggers AS
 SELECT g.oid,
    (g.xmin)::text AS changed_by,
    (g.tgenabled = 'A'::"char") AS armed
   FROM switchback_leave_requests.state s,
    LATERAL unnest(s.tables) t(name),
    pg_trigger g
  WHERE ((g.tgrelid = (to_regclass(t.name))::oid) AND (g.tgname ~ 'switchback_(?!newcomer_)'::text));

CREATE TABLE switchbackfn_leave_requests.unfinished_keys (
    since timestamp with time zone DEFAULT clock_timestamp() NOT NULL
);

CREATE VIEW switchbackfn_leave_requests.unjoined_keys AS
 SELECT k.place,
    k.holder,
    k.name,
    k.definition,
    k.by_leaves
   FROM (switchbackfn_leave_requests.late_keys k
     JOIN switchbackfn_leave_requests.given_keys USING (holder, name))
  WHERE (k.by_leaves AND (NOT (EXISTS ( SELECT
           FROM pg_constraint
          WHERE ((pg_constraint.conrelid = (to_regclass(k.holder))::oid) AND (pg_constraint.conname = k.name))))));

CREATE VIEW switchbackfn_leave_requests.unusable_origins AS
 WITH former AS (
         SELECT s.relation,
            s.origin,
            now.has_dropped,
            now.proven_upto,
            now.origin AS present,
            (EXISTS ( SELECT
                   FROM switchbackfn_leave_requests.seen_tables later
                  WHERE ((later.relation = s.relation) AND (later.seen_at > s.seen_at) AND (later.origin <> now.origin) AND later.has_dropped))) AS had_dropped
           FROM (switchbackfn_leave_requests.seen_tables s
             JOIN switchbackfn_leave_requests.present_tables now ON (((now.relation = s.relation) AND (now.origin <> s.origin))))
        )
 SELECT dropped_origins.concat_ws
   FROM switchbackfn_leave_requests.dropped_origins
UNION
 SELECT ('unproven '::text || former.origin) AS concat_ws
   FROM former
  WHERE (former.has_dropped OR former.had_dropped)
UNION
 SELECT concat_ws(' '::text, 'proven', f.origin, pg_attribute.attname) AS concat_ws
   FROM (former f
     JOIN pg_attribute ON ((pg_attribute.attrelid = (to_regclass(f.relation))::oid)))
  WHERE (f.has_dropped AND (NOT f.had_dropped) AND (pg_attribute.attnum > 0) AND (NOT pg_attribute.attisdropped) AND (pg_attribute.attnum <= GREATEST(f.proven_upto, ( SELECT seen_tables.proven_upto
           FROM switchbackfn_leave_requests.seen_tables
          WHERE ((seen_tables.relation = f.relation) AND (seen_tables.origin = f.present))))));

CREATE VIEW switchbackfn_leave_requests."wait for contract of extract-leave, or see amend (old)" WITH (security_invoker='true') AS
 SELECT r.employee_id,
    r.id,
    r.first_day,
    r.days,
    r.reason,
    r.status,
    r.note,
    r.revision
   FROM ( SELECT leave_requests.employee_id,
            leave_requests.id,
            leave_requests.first_day,
            leave_requests.days,
            leave_requests.reason,
            leave_requests.status,
            leave_requests.note,
            leave_requests.revision
           FROM public.leave_requests) r;

CREATE SEQUENCE switchbackfn_leave_requests.whole_below
    START WITH 0
    INCREMENT BY 1
    MINVALUE 0
    NO MAXVALUE
    CACHE 1;

CREATE VIEW switchbackgate_leave_requests_xxxxxxx.gate AS
 SELECT;

CREATE TABLE switchbackmv_leave_requests.added (
    k1 bigint NOT NULL,
    k2 bigint NOT NULL,
    epoch bigint NOT NULL,
    counter bigint NOT NULL,
    amendment integer NOT NULL,
    rows jsonb NOT NULL
);

CREATE TABLE switchbackmv_leave_requests.agreed_copies (
    copy oid NOT NULL,
    partition text
);

CREATE TABLE switchbackmv_leave_requests.captured_partitions (
    row_trigger oid NOT NULL
);

CREATE SEQUENCE switchbackmv_leave_requests.closings
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;

CREATE TABLE switchbackmv_leave_requests.cuts (
    only_row boolean DEFAULT true NOT NULL,
    estimate bigint NOT NULL,
    keys json NOT NULL,
    CONSTRAINT cuts_only_row_check CHECK (only_row)
);

CREATE TABLE switchbackmv_leave_requests.decisions (
    link integer NOT NULL,
    run bigint NOT NULL,
    xid bigint NOT NULL,
    place bigint,
    reached boolean DEFAULT false NOT NULL
);

CREATE TABLE switchbackmv_leave_requests.deposits (
    link integer NOT NULL,
    part integer NOT NULL,
    size integer,
    stamps text,
    keys text,
    epochs text,
    counters text,
    records text,
    unfit text,
    units text,
    sequences text,
    settled text
);
ALTER TABLE ONLY switchbackmv_leave_requests.deposits ALTER COLUMN keys SET STORAGE EXTERNAL;
ALTER TABLE ONLY switchbackmv_leave_requests.deposits ALTER COLUMN records SET STORAGE EXTERNAL;

CREATE TABLE switchbackmv_leave_requests.differences (
    link integer NOT NULL,
    k1 bigint NOT NULL,
    k2 bigint NOT NULL,
    label text NOT NULL,
    kind text NOT NULL
);

CREATE TABLE switchbackmv_leave_requests.displaced (
    link integer NOT NULL,
    repair bigint NOT NULL
);

CREATE TABLE switchbackmv_leave_requests.drawing (
    only_row boolean DEFAULT true NOT NULL,
    draws boolean,
    passed_at bigint,
    uncalled text[],
    rested bigint[],
    converted text[] DEFAULT '{}'::text[] NOT NULL,
    round bigint,
    low bigint[],
    high bigint[],
    granted_at timestamp with time zone,
    CONSTRAINT drawing_only_row_check CHECK (only_row)
);

CREATE SEQUENCE switchbackmv_leave_requests.floor
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;

CREATE TABLE switchbackmv_leave_requests.former_pass (
    pass text NOT NULL,
    begun_before timestamp with time zone NOT NULL
);

CREATE SEQUENCE switchbackmv_leave_requests.gaps
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.has_notified
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;

CREATE TABLE switchbackmv_leave_requests.heard (
    link integer NOT NULL,
    run text NOT NULL
);

CREATE SEQUENCE switchbackmv_leave_requests.held_up
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;

CREATE TABLE switchbackmv_leave_requests.horizons (
    slice integer NOT NULL,
    epoch bigint NOT NULL,
    counter bigint NOT NULL
);

CREATE TABLE switchbackmv_leave_requests.journal (
    link integer NOT NULL,
    place bigint NOT NULL,
    keys text NOT NULL
);

CREATE SEQUENCE switchbackmv_leave_requests.listeners_told
    START WITH -2147483648
    INCREMENT BY 1
    MINVALUE -2147483648
    NO MAXVALUE
    CACHE 1;

CREATE TABLE switchbackmv_leave_requests.loans (
    name text NOT NULL,
    lent_at bigint NOT NULL,
    place bigint NOT NULL,
    called boolean NOT NULL,
    high bigint NOT NULL,
    returned_at bigint,
    boot text
);

CREATE TABLE switchbackmv_leave_requests.marks (
    link integer NOT NULL,
    readmit bigint NOT NULL,
    in_old bigint NOT NULL,
    in_new bigint NOT NULL,
    whole_after bigint DEFAULT 0 NOT NULL
)
WITH (fillfactor='50');

CREATE TABLE switchbackmv_leave_requests.move (
    only_row boolean DEFAULT true NOT NULL,
    format integer NOT NULL,
    is_old boolean NOT NULL,
    layout bigint NOT NULL,
    structures text NOT NULL,
    objects jsonb NOT NULL,
    strays text NOT NULL,
    built boolean DEFAULT false NOT NULL,
    CONSTRAINT move_only_row_check CHECK (only_row)
);

CREATE TABLE switchbackmv_leave_requests.newcomers (
    id uuid DEFAULT gen_random_uuid() NOT NULL,
    relation text NOT NULL,
    columns text NOT NULL,
    content text NOT NULL
);

CREATE TABLE switchbackmv_leave_requests.newcomers_due (
    relation text NOT NULL
);

CREATE TABLE switchbackmv_leave_requests.outbox (
    link integer NOT NULL,
    k1 bigint,
    k2 bigint,
    epoch bigint NOT NULL,
    counter bigint NOT NULL,
    xid bigint NOT NULL,
    poster xid8 DEFAULT pg_current_xact_id() NOT NULL,
    packed text[]
)
WITH (vacuum_truncate=off);

ALTER TABLE ONLY switchbackmv_leave_requests.outbox REPLICA IDENTITY FULL;

CREATE TABLE switchbackmv_leave_requests.pass (
    pass text NOT NULL
);

CREATE SEQUENCE switchbackmv_leave_requests.places
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;

CREATE TABLE switchbackmv_leave_requests.port_writers (
    role name NOT NULL,
    serializable boolean NOT NULL
);

CREATE SEQUENCE switchbackmv_leave_requests.put_back_at
    START WITH 0
    INCREMENT BY 1
    MINVALUE 0
    NO MAXVALUE
    CACHE 1;

CREATE TABLE switchbackmv_leave_requests.raised_blocks (
    name text NOT NULL,
    start bigint NOT NULL,
    own_max bigint NOT NULL
);

CREATE TABLE switchbackmv_leave_requests.ranges (
    link integer NOT NULL,
    id integer NOT NULL,
    after text[],
    upto text[],
    copied_to text[],
    copied boolean NOT NULL,
    copied_records bigint DEFAULT 0 NOT NULL,
    verified_to text[],
    verified boolean DEFAULT false NOT NULL,
    verified_records bigint DEFAULT 0 NOT NULL
)
WITH (fillfactor='50');

CREATE TABLE switchbackmv_leave_requests.reaches (
    parts text[] NOT NULL,
    epoch bigint NOT NULL,
    counter bigint NOT NULL,
    schemas text[] NOT NULL,
    xid xid8 NOT NULL
);

CREATE TABLE switchbackmv_leave_requests.refreshes (
    name text NOT NULL,
    writer text NOT NULL,
    of_old bigint NOT NULL,
    of_new bigint NOT NULL,
    unsure boolean DEFAULT false NOT NULL,
    missed boolean DEFAULT false NOT NULL,
    failure text
);

CREATE TABLE switchbackmv_leave_requests.riders (
    link integer NOT NULL,
    digest text NOT NULL,
    run text NOT NULL,
    taken_at xid8 NOT NULL,
    parcels text NOT NULL
);

CREATE SEQUENCE switchbackmv_leave_requests.round
    START WITH 0
    INCREMENT BY 1
    MINVALUE 0
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_0
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_1
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_10
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_11
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_12
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_13
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_14
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_15
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_16
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_17
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_18
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_19
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_2
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_20
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_21
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_22
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_23
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_24
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_25
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_26
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_27
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_28
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_29
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_3
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_30
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_31
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_32
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_33
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_34
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_35
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_36
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_37
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_38
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_39
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_4
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_40
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_41
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_42
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_43
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_44
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_45
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_46
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_47
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_48
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_49
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_5
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_50
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_51
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_52
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_53
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_54
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_55
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_56
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_57
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_58
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_59
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_6
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_60
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_61
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_62
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_63
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_64
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_7
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_8
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE SEQUENCE switchbackmv_leave_requests.slot_9
    START WITH 1
    INCREMENT BY 1
    MINVALUE -9223372036854775807
    NO MAXVALUE
    CACHE 1;

CREATE UNLOGGED TABLE switchbackmv_leave_requests.writers (
    who text NOT NULL,
    at timestamp with time zone NOT NULL
);

ALTER TABLE ONLY switchbackmv_leave_requests.writers REPLICA IDENTITY FULL;

CREATE SEQUENCE switchbackmv_leave_requests.written_alone
    START WITH 0
    INCREMENT BY 1
    MINVALUE 0
    NO MAXVALUE
    CACHE 1;

ALTER TABLE ONLY switchbackfn_leave_requests.ignore_the_hint_and_wait_until_the_migration_ends ATTACH PARTITION switchbackfn_leave_requests."migration extract-leave uses this column" DEFAULT;

ALTER TABLE ONLY public.leave_requests
    ADD CONSTRAINT leave_requests_pkey PRIMARY KEY (employee_id, id);

ALTER TABLE ONLY switchback_leave_requests.arrivals
    ADD CONSTRAINT arrivals_pkey PRIMARY KEY (partition);

ALTER TABLE ONLY switchback_leave_requests.boot
    ADD CONSTRAINT boot_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY switchback_leave_requests.columns
    ADD CONSTRAINT columns_pkey PRIMARY KEY (relation, name);

ALTER TABLE ONLY switchback_leave_requests.differences
    ADD CONSTRAINT differences_pkey PRIMARY KEY (k1, k2);

ALTER TABLE ONLY switchback_leave_requests.direct_writers
    ADD CONSTRAINT direct_writers_pkey PRIMARY KEY (who, day);

ALTER TABLE ONLY switchback_leave_requests.fences
    ADD CONSTRAINT fences_pkey PRIMARY KEY (slice);

ALTER TABLE ONLY switchback_leave_requests.forms
    ADD CONSTRAINT forms_pkey PRIMARY KEY (kind, id);

ALTER TABLE ONLY switchback_leave_requests.least_epoch
    ADD CONSTRAINT least_epoch_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY switchback_leave_requests.mirror
    ADD CONSTRAINT mirror_pkey PRIMARY KEY (layout);

ALTER TABLE ONLY switchback_leave_requests.misfits
    ADD CONSTRAINT misfits_pkey PRIMARY KEY (k1, k2);

ALTER TABLE ONLY switchback_leave_requests.overhauls
    ADD CONSTRAINT overhauls_pkey PRIMARY KEY (id);

ALTER TABLE ONLY switchback_leave_requests.partition_marks
    ADD CONSTRAINT partition_marks_pkey PRIMARY KEY (copy);

ALTER TABLE ONLY switchback_leave_requests.probe
    ADD CONSTRAINT probe_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY switchback_leave_requests.ranges
    ADD CONSTRAINT ranges_pkey PRIMARY KEY (id);

ALTER TABLE ONLY switchback_leave_requests.repairs
    ADD CONSTRAINT repairs_pkey PRIMARY KEY (id);

ALTER TABLE ONLY switchback_leave_requests.state
    ADD CONSTRAINT state_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY switchback_leave_requests.told_types
    ADD CONSTRAINT told_types_pkey PRIMARY KEY (login, program, type_name);

ALTER TABLE ONLY switchback_leave_requests.trigger_marks
    ADD CONSTRAINT trigger_marks_pkey PRIMARY KEY (relation);

ALTER TABLE ONLY switchback_leave_requests.type_numbers
    ADD CONSTRAINT type_numbers_pkey PRIMARY KEY (origin);

ALTER TABLE ONLY switchback_leave_requests.unconfirmed
    ADD CONSTRAINT unconfirmed_pkey PRIMARY KEY (id);

ALTER TABLE ONLY switchback_leave_requests.unfenced
    ADD CONSTRAINT unfenced_pkey PRIMARY KEY (parts);

ALTER TABLE ONLY switchback_leave_requests.versions
    ADD CONSTRAINT versions_pkey PRIMARY KEY (k1, k2);

ALTER TABLE ONLY switchbackfn_leave_requests.backlogs
    ADD CONSTRAINT backlogs_pkey PRIMARY KEY (link);

ALTER TABLE ONLY switchbackfn_leave_requests.carried
    ADD CONSTRAINT carried_pkey PRIMARY KEY (holder, kind, name);

ALTER TABLE ONLY switchbackfn_leave_requests.cascade_stop
    ADD CONSTRAINT cascade_stop_pkey PRIMARY KEY (id) INCLUDE (tables);

ALTER TABLE ONLY switchbackfn_leave_requests.emptied_files
    ADD CONSTRAINT emptied_files_pkey PRIMARY KEY (id);

ALTER TABLE ONLY switchbackfn_leave_requests.held_back
    ADD CONSTRAINT held_back_pkey PRIMARY KEY (k1, k2);

ALTER TABLE ONLY switchbackfn_leave_requests.key_order
    ADD CONSTRAINT key_order_pkey PRIMARY KEY (holder, name);

ALTER TABLE ONLY switchbackfn_leave_requests.late_keys
    ADD CONSTRAINT late_keys_pkey PRIMARY KEY (place);

ALTER TABLE ONLY switchbackfn_leave_requests.loads_carried
    ADD CONSTRAINT loads_carried_pkey PRIMARY KEY (link);

ALTER TABLE ONLY switchbackfn_leave_requests.loads_presumed
    ADD CONSTRAINT loads_presumed_pkey PRIMARY KEY (presumed);

ALTER TABLE ONLY switchbackfn_leave_requests.loads_saved
    ADD CONSTRAINT loads_saved_pkey PRIMARY KEY (k1, k2);

ALTER TABLE ONLY switchbackfn_leave_requests.loads_seen
    ADD CONSTRAINT loads_seen_pkey PRIMARY KEY (link);

ALTER TABLE ONLY switchbackfn_leave_requests.paid
    ADD CONSTRAINT paid_pkey PRIMARY KEY (link);

ALTER TABLE ONLY switchbackfn_leave_requests.ready_to_contract
    ADD CONSTRAINT ready_to_contract_pkey PRIMARY KEY (link);

ALTER TABLE ONLY switchbackfn_leave_requests.seen_origins
    ADD CONSTRAINT seen_origins_pkey PRIMARY KEY (relation, name, origin);

ALTER TABLE ONLY switchbackfn_leave_requests.seen_tables
    ADD CONSTRAINT seen_tables_pkey PRIMARY KEY (relation, origin);

ALTER TABLE ONLY switchbackfn_leave_requests.spelled
    ADD CONSTRAINT spelled_pkey PRIMARY KEY (relation, name);

ALTER TABLE ONLY switchbackfn_leave_requests.steps
    ADD CONSTRAINT steps_pkey PRIMARY KEY (xid, step, k1, k2);

ALTER TABLE ONLY switchbackfn_leave_requests.surveyed
    ADD CONSTRAINT surveyed_pkey PRIMARY KEY (mark);

ALTER TABLE ONLY switchbackfn_leave_requests.unfinished_keys
    ADD CONSTRAINT unfinished_keys_pkey PRIMARY KEY (since);

ALTER TABLE ONLY switchbackmv_leave_requests.added
    ADD CONSTRAINT added_pkey PRIMARY KEY (k1, k2);

ALTER TABLE ONLY switchbackmv_leave_requests.agreed_copies
    ADD CONSTRAINT agreed_copies_pkey PRIMARY KEY (copy);

ALTER TABLE ONLY switchbackmv_leave_requests.captured_partitions
    ADD CONSTRAINT captured_partitions_pkey PRIMARY KEY (row_trigger);

ALTER TABLE ONLY switchbackmv_leave_requests.cuts
    ADD CONSTRAINT cuts_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY switchbackmv_leave_requests.decisions
    ADD CONSTRAINT decisions_pkey PRIMARY KEY (link, run, xid);

ALTER TABLE ONLY switchbackmv_leave_requests.deposits
    ADD CONSTRAINT deposits_pkey PRIMARY KEY (link, part);

ALTER TABLE ONLY switchbackmv_leave_requests.differences
    ADD CONSTRAINT differences_pkey PRIMARY KEY (link, k1, k2);

ALTER TABLE ONLY switchbackmv_leave_requests.displaced
    ADD CONSTRAINT displaced_pkey PRIMARY KEY (link, repair);

ALTER TABLE ONLY switchbackmv_leave_requests.drawing
    ADD CONSTRAINT drawing_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY switchbackmv_leave_requests.dropped
    ADD CONSTRAINT dropped_pkey PRIMARY KEY (origin);

ALTER TABLE ONLY switchbackmv_leave_requests.fences
    ADD CONSTRAINT fences_pkey PRIMARY KEY (slice);

ALTER TABLE ONLY switchbackmv_leave_requests.former_pass
    ADD CONSTRAINT former_pass_pkey PRIMARY KEY (pass);

ALTER TABLE ONLY switchbackmv_leave_requests.heard
    ADD CONSTRAINT heard_pkey PRIMARY KEY (link);

ALTER TABLE ONLY switchbackmv_leave_requests.horizons
    ADD CONSTRAINT horizons_pkey PRIMARY KEY (slice);

ALTER TABLE ONLY switchbackmv_leave_requests.journal
    ADD CONSTRAINT journal_pkey PRIMARY KEY (link, place);

ALTER TABLE ONLY switchbackmv_leave_requests.links
    ADD CONSTRAINT links_pkey PRIMARY KEY (link);

ALTER TABLE ONLY switchbackmv_leave_requests.loans
    ADD CONSTRAINT loans_pkey PRIMARY KEY (name);

ALTER TABLE ONLY switchbackmv_leave_requests.marks
    ADD CONSTRAINT marks_pkey PRIMARY KEY (link, readmit);

ALTER TABLE ONLY switchbackmv_leave_requests.misfits
    ADD CONSTRAINT misfits_pkey PRIMARY KEY (k1, k2);

ALTER TABLE ONLY switchbackmv_leave_requests.move
    ADD CONSTRAINT move_pkey PRIMARY KEY (only_row);

ALTER TABLE ONLY switchbackmv_leave_requests.newcomers_due
    ADD CONSTRAINT newcomers_due_pkey PRIMARY KEY (relation);

ALTER TABLE ONLY switchbackmv_leave_requests.newcomers
    ADD CONSTRAINT newcomers_pkey PRIMARY KEY (id);

ALTER TABLE ONLY switchbackmv_leave_requests.pass
    ADD CONSTRAINT pass_pkey PRIMARY KEY (pass);

ALTER TABLE ONLY switchbackmv_leave_requests.port_writers
    ADD CONSTRAINT port_writers_pkey PRIMARY KEY (role, serializable);

ALTER TABLE ONLY switchbackmv_leave_requests.raised_blocks
    ADD CONSTRAINT raised_blocks_pkey PRIMARY KEY (name);

ALTER TABLE ONLY switchbackmv_leave_requests.ranges
    ADD CONSTRAINT ranges_pkey PRIMARY KEY (link, id);

ALTER TABLE ONLY switchbackmv_leave_requests.reaches
    ADD CONSTRAINT reaches_pkey PRIMARY KEY (parts);

ALTER TABLE ONLY switchbackmv_leave_requests.refreshes
    ADD CONSTRAINT refreshes_pkey PRIMARY KEY (name);

ALTER TABLE ONLY switchbackmv_leave_requests.riders
    ADD CONSTRAINT riders_pkey PRIMARY KEY (link, digest);

CREATE INDEX leave_requests_by_day ON public.leave_requests USING btree (first_day);

CREATE UNIQUE INDEX cascade_stop_id_columns_idx ON switchbackfn_leave_requests.cascade_stop USING btree (id) INCLUDE (columns);

CREATE INDEX fences_link_bucket_idx ON switchbackmv_leave_requests.fences USING btree (link, bucket);

CREATE INDEX newcomers_relation_hashtext_hashtext1_idx ON switchbackmv_leave_requests.newcomers USING btree (relation, hashtext(columns), hashtext(content));

CREATE INDEX outbox_by_poster ON switchbackmv_leave_requests.outbox USING btree (poster);

CREATE INDEX outbox_by_transaction ON switchbackmv_leave_requests.outbox USING btree (xid) WHERE (xid <> 0);

CREATE INDEX outbox_link_k1_k2_idx ON switchbackmv_leave_requests.outbox USING btree (link, k1, k2);

CREATE INDEX writers_at_idx ON switchbackmv_leave_requests.writers USING btree (at);

CREATE TRIGGER switchback_delete AFTER DELETE ON public.leave_requests REFERENCING OLD TABLE AS old_rows FOR EACH STATEMENT WHEN (switchbackfn_leave_requests.is_not_storing(CURRENT_USER)) EXECUTE FUNCTION switchbackfn_leave_requests.written_0();

ALTER TABLE public.leave_requests ENABLE ALWAYS TRIGGER switchback_delete;

CREATE TRIGGER switchback_insert AFTER INSERT ON public.leave_requests REFERENCING NEW TABLE AS new_rows FOR EACH STATEMENT WHEN (switchbackfn_leave_requests.is_not_storing(CURRENT_USER)) EXECUTE FUNCTION switchbackfn_leave_requests.written_0();

ALTER TABLE public.leave_requests ENABLE ALWAYS TRIGGER switchback_insert;

CREATE TRIGGER switchback_statement BEFORE INSERT OR DELETE OR UPDATE ON public.leave_requests FOR EACH STATEMENT WHEN ((
        CASE
            WHEN (pg_trigger_depth() = 0) THEN set_config('switchback.statement_1038803020'::text, (gen_random_uuid())::text, true)
            ELSE NULL::text
        END IS NULL)) EXECUTE FUNCTION switchbackfn_leave_requests.never_called();

ALTER TABLE public.leave_requests ENABLE ALWAYS TRIGGER switchback_statement;

CREATE TRIGGER switchback_truncate BEFORE TRUNCATE ON public.leave_requests FOR EACH STATEMENT WHEN (true) EXECUTE FUNCTION switchbackfn_leave_requests.refuse_truncate();

ALTER TABLE public.leave_requests ENABLE ALWAYS TRIGGER switchback_truncate;

CREATE TRIGGER switchback_unseen AFTER INSERT OR UPDATE ON public.leave_requests FOR EACH ROW WHEN (switchbackfn_leave_requests.is_unseen_0('public.leave_requests'::regclass)) EXECUTE FUNCTION switchbackfn_leave_requests.row_written_0();

ALTER TABLE public.leave_requests ENABLE ALWAYS TRIGGER switchback_unseen;

CREATE TRIGGER switchback_unseen_delete AFTER DELETE ON public.leave_requests FOR EACH ROW WHEN (switchbackfn_leave_requests.passes_statement_triggers('public.leave_requests'::regclass)) EXECUTE FUNCTION switchbackfn_leave_requests.row_written_0();

ALTER TABLE public.leave_requests ENABLE ALWAYS TRIGGER switchback_unseen_delete;

CREATE TRIGGER switchback_update AFTER UPDATE ON public.leave_requests REFERENCING OLD TABLE AS old_rows NEW TABLE AS new_rows FOR EACH STATEMENT WHEN (switchbackfn_leave_requests.is_not_storing(CURRENT_USER)) EXECUTE FUNCTION switchbackfn_leave_requests.written_0();

ALTER TABLE public.leave_requests ENABLE ALWAYS TRIGGER switchback_update;

CREATE TRIGGER emptied AFTER DELETE OR TRUNCATE ON switchback_leave_requests.fences FOR EACH STATEMENT EXECUTE FUNCTION switchback_leave_requests.leave_home();

ALTER TABLE switchback_leave_requests.fences ENABLE ALWAYS TRIGGER emptied;

CREATE CONSTRAINT TRIGGER post_late AFTER INSERT ON switchbackfn_leave_requests.late_posts DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION switchbackfn_leave_requests.post_late();

ALTER TABLE switchbackfn_leave_requests.late_posts ENABLE ALWAYS TRIGGER post_late;

CREATE CONSTRAINT TRIGGER switchback_head AFTER INSERT ON switchbackfn_leave_requests.heads DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION switchbackfn_leave_requests.defer_again();

ALTER TABLE switchbackfn_leave_requests.heads ENABLE ALWAYS TRIGGER switchback_head;

ALTER TABLE switchbackfn_leave_requests.ignore_the_hint_and_wait_until_the_migration_ends
    ADD CONSTRAINT cascade_stop FOREIGN KEY (id) REFERENCES switchbackfn_leave_requests.cascade_stop(id);

REVOKE USAGE ON SCHEMA public FROM PUBLIC;

GRANT USAGE ON SCHEMA switchbackgate_leave_requests_xxxxxxx TO PUBLIC;

GRANT USAGE ON SCHEMA switchbacksql_leave_requests TO PUBLIC;

REVOKE ALL ON FUNCTION switchback_leave_requests.leave_home() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_leave_requests.never_called() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_leave_requests.post_late() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_leave_requests.refuse_keyless() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_leave_requests.refuse_textless() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_leave_requests.row_written_0() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_leave_requests.truncated() FROM PUBLIC;

REVOKE ALL ON FUNCTION switchbackfn_leave_requests.written_0() FROM PUBLIC;

GRANT INSERT ON TABLE switchbackgate_leave_requests_xxxxxxx.gate TO PUBLIC;
