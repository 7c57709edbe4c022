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

-- Whether reading a record runs a check of the user's. Our own types have no domain, but a composite or a range may.
-- IMMUTABLE has this asked only when its caller is planned.
CREATE FUNCTION ${code}.hides_domain() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN EXISTS (
    WITH RECURSIVE used(id) AS (
      SELECT to_regtype(${codeName} || '.record')::oid
      UNION
      SELECT part FROM used JOIN pg_type t ON t.oid = id, LATERAL (
        SELECT typelem UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
        UNION ALL SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid)) p(part)
      WHERE part >= 16384)
    SELECT FROM used JOIN pg_type t ON t.oid = id WHERE typtype = 'd');
END $switchback$;

-- The JSON for a value of that type, with each time in it spelled so that it means the same in any zone.
CREATE FUNCTION ${code}.with_offsets(_value jsonb, _type oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _of pg_type := (SELECT t FROM pg_type t WHERE oid = _type);
BEGIN
  IF _of.typtype = 'd' THEN
    RETURN ${code}.with_offsets(_value, _of.typbasetype);
  ELSIF _of.typtype = 'c' AND jsonb_typeof(_value) = 'object' THEN
    RETURN _value || (SELECT coalesce(jsonb_object_agg(key, ${code}.with_offsets(value, atttypid)), '{}')
                      FROM jsonb_each(_value) JOIN pg_attribute ON attrelid = _of.typrelid AND attname = key);
  ELSIF _of.typcategory = 'A' AND jsonb_typeof(_value) = 'array' THEN
    RETURN (SELECT coalesce(jsonb_agg(${code}.with_offsets(
                     value, CASE jsonb_typeof(value) WHEN 'array' THEN _type ELSE _of.typelem END) ORDER BY n), '[]')
            FROM jsonb_array_elements(_value) WITH ORDINALITY e(value, n));
  ELSIF _of.typcategory IN ('A', 'C', 'R') AND _type >= 16384 AND _of.typdelim = ',' AND jsonb_typeof(_value) = 'string' THEN
    RETURN to_jsonb(${code}.literal_with_offsets(_value #>> '{}', _of));
  ELSIF _of.typcategory IN ('A', 'D', 'R') AND _type < 16384 AND jsonb_typeof(_value) = 'string' THEN
    EXECUTE format('SELECT to_jsonb($1::%s::text)', format_type(_type, -1)) INTO _value USING _value #>> '{}';
  END IF;
  RETURN _value;
END $switchback$;

-- The same for the literal of an array, a composite or a range, part by part. A part with no time stays as it was written, and so
-- does whatever is malformed.
CREATE FUNCTION ${code}.literal_with_offsets(_literal text, _of pg_type) RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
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
    _spelled := ${code}.with_offsets(to_jsonb(_plain), CASE _of.typtype WHEN 'c' THEN _types[_place] ELSE _element END) #>> '{}';
    _parts[cardinality(_parts) + 1] := CASE
      WHEN _spelled IS NOT DISTINCT FROM _plain THEN _part
      WHEN _of.typtype = 'm' THEN _spelled
      ELSE '"' || regexp_replace(_spelled, $re$["\\]$re$, $re$\\\&$re$, 'g') || '"' END;
  END LOOP;
  RETURN coalesce(_framed[1] || array_to_string(_parts, '') || _framed[3], _literal);
END $switchback$;

-- As jsonb_populate_record: a time with no offset is in UTC. But the checks of hidden domains see the user's zone.
CREATE FUNCTION ${code}.populate_as_the_user(_base anyelement, _fields jsonb) RETURNS anyelement LANGUAGE plpgsql
AS $switchback$
BEGIN
  _fields := ${code}.with_offsets(_fields, pg_typeof(_base));
  PERFORM set_config('TimeZone', ${state}.zone(), true);
  RETURN ${code}.back_in_utc(jsonb_populate_record(_base, _fields));
END $switchback$;

-- The planner puts this in line.
CREATE FUNCTION ${code}.populate(_base anyelement, _fields jsonb) RETURNS anyelement LANGUAGE sql AS $switchback$
  SELECT CASE WHEN ${state}.zone() IS NULL OR NOT ${code}.hides_domain() THEN jsonb_populate_record(_base, _fields)
              ELSE ${code}.populate_as_the_user(_base, _fields) END
$switchback$;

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
