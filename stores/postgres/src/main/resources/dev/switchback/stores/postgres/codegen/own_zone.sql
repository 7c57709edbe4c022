-- Our functions run in UTC, so that a record reads the same everywhere. The user's defaults, checks and triggers get the zone
-- that plain SQL has.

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

-- name: back_in_utc
CREATE FUNCTION ${code}.back_in_utc(_value anyelement) RETURNS anyelement LANGUAGE plpgsql AS $switchback$
DECLARE
  _ignored text := set_config('TimeZone', 'UTC', true);
BEGIN
  RETURN _value;
END $switchback$;

-- name: evaluated
CASE WHEN ${state}.zone() IS NULL THEN ${expression}
     WHEN set_config('TimeZone', ${state}.zone(), true) IS NOT NULL THEN ${code}.back_in_utc(${expression}) END
