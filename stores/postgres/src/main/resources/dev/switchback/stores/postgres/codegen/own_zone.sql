-- Our functions run in UTC, so that a record reads the same everywhere. The user's defaults, checks and triggers get the zone
-- that plain SQL has, and its styles of dates, intervals and bytes.

-- name: function
-- A constant, so that asking costs nothing. It is null for as long as there has been nothing to switch between.
CREATE OR REPLACE FUNCTION ${state}.zone() RETURNS text LANGUAGE sql IMMUTABLE AS ${body};

-- name: facts
SELECT to_regprocedure(${stateName} || '.zone()') IS NOT NULL AS is_kept,
       (SELECT substring(prosrc FROM '''(.*)''') FROM pg_proc WHERE oid = to_regprocedure(${stateName} || '.zone()')) AS held,
       (${givenToRole}) AS given, current_setting('log_timezone') AS of_log, current_setting('TimeZone') AS of_session,
       pg_postmaster_start_time()::text AS run, (extract(epoch FROM pg_conf_load_time()) * 1000000)::bigint AS configured_micros

-- name: replace
-- Two sessions that replace one function would fail each other.
BEGIN
  PERFORM FROM ${state}.state FOR UPDATE SKIP LOCKED;
  IF FOUND THEN
    ${function}
  END IF;
END

-- name: functions
-- What a new session of this login would have. The driver's own DateStyle hides one that a role or a database was given. IMMUTABLE
-- has this asked only when its caller is planned, and the SET clauses undo the reset.
CREATE FUNCTION ${code}.own_style(_name text) RETURNS text LANGUAGE plpgsql IMMUTABLE
SET datestyle = 'ISO' SET intervalstyle = 'postgres' SET bytea_output = 'hex' AS $switchback$
DECLARE
  _reset text := set_config(_name, NULL, true);
BEGIN
  RETURN set_config(_name, coalesce((${givenToRole}), _reset), true);
END $switchback$;

CREATE FUNCTION ${code}.back_in_utc(_value anyelement) RETURNS anyelement LANGUAGE plpgsql AS $switchback$
DECLARE
  _ignored text := ${asPinned};
BEGIN
  RETURN _value;
END $switchback$;

-- name: as_the_user
concat(CASE WHEN ${state}.zone() IS NOT NULL THEN set_config('TimeZone', ${state}.zone(), true) END,
       set_config('DateStyle', ${code}.own_style('DateStyle'), true),
       CASE WHEN ${code}.own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', ${code}.own_style('IntervalStyle'), true) END,
       CASE WHEN ${code}.own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', ${code}.own_style('bytea_output'), true) END)

-- name: as_pinned
concat(CASE WHEN ${state}.zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END,
       set_config('DateStyle', 'ISO, YMD', true),
       CASE WHEN ${code}.own_style('IntervalStyle') <> 'postgres' THEN set_config('IntervalStyle', 'postgres', true) END,
       CASE WHEN ${code}.own_style('bytea_output') <> 'hex' THEN set_config('bytea_output', 'hex', true) END)

-- name: evaluated
CASE WHEN ${asTheUser} IS NOT NULL THEN ${code}.back_in_utc(${expression}) END
