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

CREATE SCHEMA switchbackix_employees;

CREATE TYPE switchbackix_employees.entry AS (
	key text[],
	epoch bigint,
	counter bigint,
	source text,
	failure text
);

CREATE FUNCTION switchbackix_employees.absent(_parts text[]) RETURNS TABLE(place integer, is_key boolean)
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
DECLARE
  _half integer := cardinality(_parts) / 1 / 2;
BEGIN
  PERFORM "switchback_employees".share_structure();
  RETURN QUERY
    SELECT (n - 1)::integer, spelled
    FROM (SELECT n, present, ARRAY[k.k1::text] = _parts[(n - 1) * 1 + 1:n * 1] AS spelled
          FROM unnest("switchbackfn_employees".keys_of(_parts), "switchbackfn_employees".have_roots("switchbackfn_employees".keys_of(_parts))) WITH ORDINALITY k(k1, present, n)) found
    WHERE NOT (present AND spelled);
EXCEPTION WHEN cardinality_violation OR data_exception OR integrity_constraint_violation OR program_limit_exceeded OR plpgsql_error THEN
  IF _half = 0 THEN
    RETURN QUERY SELECT 0, false;
  ELSE
    RETURN QUERY SELECT * FROM "switchbackix_employees".absent(_parts[:_half * 1]);
    RETURN QUERY SELECT a.place + _half, a.is_key FROM "switchbackix_employees".absent(_parts[_half * 1 + 1:]) a;
  END IF;
END $$;

CREATE FUNCTION switchbackix_employees.batch_of_keys(_layout bigint, _parts text[], _size integer DEFAULT 0) RETURNS TABLE(entry switchbackix_employees.entry, passed integer, asked integer, bytes bigint)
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
    AS $_$
DECLARE
  _ignored text := "switchback_employees".share_structure();
  _fitting integer;
  _step integer := 1;
  _stream refcursor;
  _query text;
BEGIN
  -- A move's old store that has handed the layout on would take later records for deleted.
  IF to_regnamespace('"switchbackmv_employees"') IS NOT NULL THEN
    IF NOT EXISTS (SELECT FROM "switchbackix_employees".layouts WHERE layout = _layout) THEN
      RAISE SQLSTATE 'SB503' USING MESSAGE = 'this store does not feed the index';
    END IF;
  END IF;
  asked := cardinality(_parts) / 1;
  passed := 0;
  bytes := 0;
  -- One query gives them one by one, so nothing need be measured first. For a few, planning it would cost more.
  IF asked >= 64 AND true AND getdatabaseencoding() = 'UTF8' THEN
    BEGIN
      _query := "switchbackix_employees".use_query_of(_layout);
      OPEN _stream NO SCROLL FOR EXECUTE format('SELECT ARRAY[k.k1::text], coalesce(_v.epoch, 0), coalesce(_v.counter, 0),
       CASE WHEN num_nonnulls(_w._record) > 0 THEN (WITH record AS (SELECT (_w._record).*) SELECT to_json(_d.*)::text FROM (
%1$s
) _d) END, NULL::text
FROM unnest($1) k CROSS JOIN LATERAL (%2$s OFFSET 0) _w
LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_employees".versions t WHERE t."k1" = k.k1 OFFSET 0) _v ON true', _query, "switchbackfn_employees".each_shown()) USING "switchbackfn_employees".keys_of(_parts);
      WHILE bytes <= 2097152 LOOP
        FETCH _stream INTO entry;
        EXIT WHEN NOT FOUND;
        passed := passed + 1;
        IF octet_length(entry.source) > 33554432 THEN
          entry := "switchbackix_employees".cut_down(entry);
        END IF;
        bytes := bytes + coalesce(octet_length(entry.source), 0);
        RETURN NEXT;
      END LOOP;
      CLOSE _stream;
      RETURN;
    EXCEPTION WHEN lock_not_available THEN
      RAISE;
    WHEN OTHERS OR assert_failure THEN
      NULL; -- The layout's own function finds out whose fault it is.
    END;
  END IF;
  -- That function holds all its records at once, so they are measured first.
  IF asked > 1 THEN
    BEGIN
      _fitting := passed + "switchbackfn_employees".fitting("switchbackfn_employees".keys_of(_parts[passed * 1 + 1:]), 2097152);
    EXCEPTION WHEN lock_not_available THEN
      RAISE;
    WHEN OTHERS THEN
      NULL; -- An earlier release's functions cannot measure. Any other cause will show below.
    END;
  END IF;
  _fitting := coalesce(_fitting, asked);
  -- A document may be far larger than its record, so they are made a few at a time.
  WHILE passed < _fitting AND bytes <= 2097152 LOOP
    passed := passed + _step;
    FOR entry IN EXECUTE format('SELECT * FROM %s.documents_%s($1, NULL, NULL, $2)', '"switchbackix_employees"', _layout)
                 USING _parts[(passed - _step) * 1 + 1:passed * 1], _size LOOP
      IF entry.failure IS NOT NULL AND entry.source IS NULL THEN
        entry.source := "switchbackix_employees".salvage(_layout, entry.key);
      END IF;
      IF octet_length(entry.source) > 33554432 THEN
        entry := "switchbackix_employees".cut_down(entry);
      END IF;
      IF getdatabaseencoding() <> 'UTF8' THEN
        BEGIN
          PERFORM convert_to(entry.source, 'UTF8');
        EXCEPTION WHEN data_exception THEN
          entry.source := NULL;
          entry.failure := 'its document has bytes that are no text in UTF-8';
        END;
      END IF;
      bytes := bytes + coalesce(octet_length(entry.source), 0);
      RETURN NEXT;
    END LOOP;
    _step := least(_fitting - passed, 100, (2097152 - bytes) * passed / (bytes + 1) + 1);
  END LOOP;
END $_$;

CREATE FUNCTION switchbackix_employees.batch_of_outbox(_layout bigint, _limit integer, _held text[]) RETURNS TABLE(entry switchbackix_employees.entry, passed integer, asked integer, bytes bigint)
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
DECLARE
  _ignored text := "switchback_employees".share_structure();
  _oldest xid8 := "switchbackix_employees".oldest_poster(_layout);
  _entries "switchbackix_employees".outbox[] := ARRAY(SELECT t FROM "switchbackix_employees".outbox t WHERE layout + 0 = _layout AND poster >= _oldest ORDER BY poster LIMIT 2000);
  _parts text[];
BEGIN
  IF cardinality(_entries) = 2000 THEN
    _parts := -- The parts of the outbox's first keys. _held has the key parts, epoch and counter of each entry whose document the courier has already.
ARRAY(SELECT unnest(ARRAY[k.k1::text]) FROM (
    SELECT DISTINCT k1 FROM "switchbackix_employees".outbox k
    WHERE layout = _layout AND ARRAY[k.k1::text, epoch::text, counter::text] COLLATE "C" NOT IN (
      SELECT _held[i:i + 1 + 1] FROM generate_series(1, cardinality(_held), 1 + 2) i)
    ORDER BY k1 LIMIT _limit) k);
  ELSIF cardinality(_entries) > 0 THEN
    _parts := -- The parts of the outbox's first keys. _held has the key parts, epoch and counter of each entry whose document the courier has already.
ARRAY(SELECT unnest(ARRAY[k.k1::text]) FROM (
    SELECT DISTINCT k1 FROM unnest(_entries) k
    WHERE layout = _layout AND ARRAY[k.k1::text, epoch::text, counter::text] COLLATE "C" NOT IN (
      SELECT _held[i:i + 1 + 1] FROM generate_series(1, cardinality(_held), 1 + 2) i)
    ORDER BY k1 LIMIT _limit) k);
  END IF;
  IF _parts <> '{}' THEN
    RETURN QUERY SELECT * FROM "switchbackix_employees".batch_of_keys(_layout, _parts);
  END IF;
END $$;

CREATE FUNCTION switchbackix_employees.batch_of_range(_layout bigint, _from text[], _upto text[], _size integer) RETURNS TABLE(entry switchbackix_employees.entry, passed integer, asked integer, bytes bigint)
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
DECLARE
  _ignored text := "switchback_employees".share_structure();
BEGIN
  RETURN QUERY SELECT * FROM "switchbackix_employees".batch_of_keys(_layout, ARRAY(
    SELECT unnest(ARRAY[k.k1::text]) FROM unnest("switchbackfn_employees".keys_between(("switchbackfn_employees".keys_of(_from))[1], ("switchbackfn_employees".keys_of(_upto))[1], _size)) k), -1);
END $$;

CREATE FUNCTION switchbackix_employees.begin_round(_layout bigint, _round bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  UPDATE "switchbackix_employees".layouts SET round = _round, round_mark = NULL, round_horizon = NULL,
    altered = ARRAY(SELECT t.altered FROM "switchbackix_employees".triggers t WHERE t.altered IS NOT NULL)
  WHERE layout = _layout AND round < _round;
  IF FOUND THEN
    UPDATE "switchbackix_employees".ranges SET verified_to = NULL, verified = false, verified_records = 0 WHERE layout = _layout;
  END IF;
END $$;

CREATE FUNCTION switchbackix_employees.clear(_layout bigint, _parts text[], _epochs bigint[], _counters bigint[]) RETURNS void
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
DECLARE
  _ignored text := concat(set_config('synchronous_commit', 'off', true), "switchback_employees".share_structure());
  _oldest xid8 := "switchbackix_employees".oldest_poster(_layout);
  _entries bigint;
  _landed tid[];
BEGIN
  -- A full join can never be a nested loop.
  SELECT count(DISTINCT t.place), array_agg(t.place) FILTER (WHERE (t.epoch, t.counter) <= (k.epoch, k.counter)) INTO _entries, _landed
  FROM (SELECT t.ctid AS place, t.* FROM "switchbackix_employees".outbox t WHERE layout + 0 = _layout AND poster >= _oldest ORDER BY poster LIMIT 2000) t
  FULL JOIN unnest("switchbackfn_employees".keys_of(_parts), _epochs, _counters) k(k1, epoch, counter) ON t."k1" = k.k1;
  IF _entries = 2000 THEN
    _landed := ARRAY(SELECT e.ctid FROM unnest("switchbackfn_employees".keys_of(_parts), _epochs, _counters) k(k1, epoch, counter),
        LATERAL (SELECT ctid FROM "switchbackix_employees".outbox t WHERE layout = _layout AND t."k1" = k.k1 AND (t.epoch, t.counter) <= (k.epoch, k.counter) OFFSET 0) e);
  END IF;
  DELETE FROM "switchbackix_employees".outbox WHERE ctid = ANY (_landed);
END $$;

CREATE FUNCTION switchbackix_employees.cut_down(_entry switchbackix_employees.entry) RETURNS switchbackix_employees.entry
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  _entry.failure := format('its document is over the limit of %s bytes', 33554432);
  _entry.source := (
    SELECT concat('{', string_agg(field, ',' ORDER BY place), '}')
    FROM (SELECT field, place, sum(octet_length(field) + 1) OVER (ORDER BY octet_length(field), place) AS bytes
          FROM json_each(_entry.source::json) WITH ORDINALITY f(name, value, place), concat(to_json(name), ':', value) field) fields
    WHERE bytes < 2097152);
  RETURN _entry;
-- As for a NUL in a json column.
EXCEPTION WHEN data_exception THEN
  _entry.source := NULL;
  RETURN _entry;
END $$;

CREATE FUNCTION switchbackix_employees.divide(_layout bigint) RETURNS void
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
DECLARE
  _records bigint;
  _bounds json;
BEGIN
  PERFORM "switchback_employees".share_structure();
  PERFORM FROM "switchbackix_employees".layouts WHERE layout = _layout FOR UPDATE;
  IF NOT FOUND OR EXISTS (SELECT FROM "switchbackix_employees".ranges WHERE layout = _layout) THEN
    RETURN;
  END IF;
  SELECT * INTO _records, _bounds FROM (SELECT c._records AS estimate,
       to_json(ARRAY(SELECT to_json("switchbackfn_employees".parts_of(bound)) FROM (SELECT unnest(c._bounds) AS bound) b)) AS cuts
FROM "switchbackfn_employees".cut_keys() c) s;
  -- Whatever lies past the last bound was written since mirroring began, so that range needs no copy.
  INSERT INTO "switchbackix_employees".ranges (layout, id, after, upto, copied)
  SELECT _layout, n, lag(bound) OVER (ORDER BY n), bound, bound IS NULL
  FROM (SELECT n, nullif(ARRAY(SELECT json_array_elements_text(_bounds -> n - 1)), '{}') AS bound
        FROM generate_series(1, json_array_length(_bounds) + 1) n) b;
  UPDATE "switchbackix_employees".layouts SET total_records = _records WHERE layout = _layout;
END $$;

CREATE FUNCTION switchbackix_employees.documents_3(_parts text[], _from text[], _upto text[], _size integer) RETURNS SETOF switchbackix_employees.entry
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
    AS $_$
#variable_conflict use_column
DECLARE
  _ignored text := "switchback_employees".share_structure();
  _entries "switchbackix_employees".entry[];
  _half integer;
  _context text;
BEGIN
  -- Gathered first, because rows that have been returned stay returned when a later one fails.
  _entries := ARRAY(
    SELECT ROW(ARRAY[k.k1::text], coalesce(_v.epoch, 0), coalesce(_v.counter, 0),
               CASE WHEN (_w._record)."id" IS NOT NULL AND true THEN (WITH record AS (SELECT (_w._record).*) SELECT to_json(_d.*)::text FROM (
SELECT id, name, jsonb_array_length(pay_history) AS periods,
       jsonb_path_query_array(pay_history, '$[last - 14 to last]') AS recent_pay
FROM record
) _d) END, NULL)::"switchbackix_employees".entry
    FROM (SELECT unnest(_keys) AS _key, unnest("switchbackfn_employees".load_shown(_keys)) AS _record FROM (SELECT CASE WHEN _parts IS NULL THEN "switchbackfn_employees".keys_between(("switchbackfn_employees".keys_of(_from))[1], ("switchbackfn_employees".keys_of(_upto))[1], _size) ELSE "switchbackfn_employees".keys_of(_parts) END AS _keys OFFSET 0) asked OFFSET 0) _w
    CROSS JOIN LATERAL (SELECT (_w._key).*) k
    LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_employees".versions t WHERE t."k1" = k.k1 OFFSET 0) _v ON true);
  RETURN QUERY SELECT * FROM unnest(_entries);
-- Some types report a bad value as if the query were at fault: tsvector as a syntax error, an extension's as an internal one.
-- A function may raise any code.
EXCEPTION WHEN OTHERS OR assert_failure THEN
  GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
  IF _parts = '{}' OR SQLERRM ~ '^(cache lookup failed|could not open)'
     OR left(SQLSTATE, 2) IN ('08', '0A', '0B', '0L', '0P', '24', '25', '26', '28', '2B', '2D', '34', '3B', '3D', '3F', '40', '42', '53', '55', '57', '58', '72', 'F0', 'HV', 'SB', 'XX') AND SQLSTATE NOT IN ('42601', '42602', '42622', '42704', '0A000', 'XX000') THEN
    RAISE;
  END IF;
  _parts := ARRAY(SELECT unnest(ARRAY[k.k1::text]) FROM unnest(CASE WHEN _parts IS NULL THEN "switchbackfn_employees".keys_between(("switchbackfn_employees".keys_of(_from))[1], ("switchbackfn_employees".keys_of(_upto))[1], _size) ELSE "switchbackfn_employees".keys_of(_parts) END) k);
  _half := cardinality(_parts) / 1 / 2 * 1;
  IF _half = 0 THEN
    -- A query that fails with no record too is the layout's outage, and no record's fault.
    PERFORM FROM "switchbackix_employees".documents_3('{}', NULL, NULL, 0);
    RETURN QUERY SELECT _parts, coalesce(v.epoch, 0), coalesce(v.counter, 0), NULL::text,
                        'the document query failed: ' || -- The server names constraints in class 23, and quotes values elsewhere. Redaction.java says how. It needs the error's _context.
CASE WHEN (-- Of the _context's line for the innermost function. The server's other languages keep only the name of a procedural language as it is.
(split_part(substring(_context FROM '(?n)^(?:SQL function |.*PL/\w).*'), '(', 1) !~ '(?<![a-zA-Z0-9_])switchback(fn|old|new|ix|sql)?_[^.]*\.') AND split_part(_context, E'\n', 1) ~ '^(?=.*PL/pgSQL).*(RAISE|ASSERT)') THEN 'a trigger or function raised SQLSTATE ' || SQLSTATE
     WHEN SQLSTATE LIKE '23%' THEN SQLERRM
     WHEN SQLSTATE LIKE 'P0%' THEN 'a function of the mapping raised an error'
     ELSE regexp_replace(regexp_replace(SQLERRM, '("|[^ -~]).*("|[^ -~])', '"..."'), ': [-0-9].*', ': ...') END
      FROM unnest("switchbackfn_employees".keys_of(_parts)) k LEFT JOIN LATERAL (SELECT epoch, counter FROM "switchback_employees".versions t WHERE t."k1" = k.k1 OFFSET 0) v ON true;
  ELSE
    RETURN QUERY SELECT * FROM "switchbackix_employees".documents_3(_parts[:_half], NULL, NULL, -1);
    RETURN QUERY SELECT * FROM "switchbackix_employees".documents_3(_parts[_half + 1:], NULL, NULL, -1);
  END IF;
END $_$;

CREATE FUNCTION switchbackix_employees.exchange_mark(_layout bigint, _round bigint, _mark text) RETURNS SETOF text
    LANGUAGE sql
    AS $$
  UPDATE "switchbackix_employees".layouts SET round_mark = _mark, round_horizon = pg_snapshot_xmin(pg_current_snapshot())
  WHERE layout = _layout AND round = _round AND round_mark IS NULL
    AND NOT EXISTS (SELECT FROM "switchbackix_employees".ranges WHERE layout = _layout AND (verified OR verified_to IS NOT NULL));
  -- A row's xmin has 32 bits, so an older horizon could not be compared with it.
  SELECT verdict_mark FROM "switchbackix_employees".layouts
  WHERE layout = _layout AND pg_snapshot_xmax(pg_current_snapshot())::text::numeric - verdict_horizon::text::numeric < 2 ^ 30
    AND NOT EXISTS (SELECT FROM "switchbackix_employees".differences WHERE layout = _layout);
$$;

CREATE FUNCTION switchbackix_employees.finish_round(_layout bigint, _round bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
  -- The verdict is given only if the verified ranges join up from one infinity to the other.
  PERFORM FROM "switchbackix_employees".layouts WHERE layout = _layout FOR UPDATE;
  UPDATE "switchbackix_employees".layouts SET verified_round = round, verdict_mark = round_mark, verdict_horizon = round_horizon
  WHERE layout = _layout AND round = _round AND verified_round < round AND (
    SELECT bool_and(verified AND verified_to IS NOT DISTINCT FROM upto AND after IS NOT DISTINCT FROM previous)
           AND count(*) FILTER (WHERE upto IS NULL) = 1
    FROM (SELECT *, lag(upto) OVER (ORDER BY id) AS previous FROM "switchbackix_employees".ranges WHERE layout = _layout) r);
  IF FOUND THEN
    DELETE FROM "switchbackix_employees".differences WHERE layout = _layout AND round < (SELECT round FROM "switchbackix_employees".layouts WHERE layout = _layout);
  END IF;
END $$;

CREATE FUNCTION switchbackix_employees.follow_layouts() RETURNS void
    LANGUAGE plpgsql
    AS $_$
DECLARE
  _layout bigint;
  _calls text := '';
BEGIN
  FOR _layout IN SELECT layout FROM "switchbackix_employees".layouts ORDER BY layout LOOP
    _calls := _calls || format(' || %s.made_for_%s(_record)', '"switchbackix_employees"', _layout);
    CONTINUE WHEN to_regproc(format('%s.made_for_%s', '"switchbackix_employees"', _layout)) IS NOT NULL;
    EXECUTE (
      SELECT format('CREATE FUNCTION %s.made_for_%s(_record anyelement) RETURNS text[] LANGUAGE plpgsql STABLE %s AS %L', '"switchbackix_employees"', _layout,
        (SELECT string_agg(line, '') FROM string_to_table(split_part(pg_get_functiondef(p.oid), E'\nAS $', 1), E'\n') line
         WHERE line ~ '^ SET (search_path|lc_\w+|default_text_search_config) '),
        format($one$
#variable_conflict use_column
BEGIN
  RETURN (SELECT ARRAY[layout::text, door::text, CASE WHEN num_nonnulls(_record) > 0 THEN (WITH record AS (SELECT (_record).*) SELECT to_json(_d.*)::text FROM (
%1$s
) _d) END]
          FROM %2$s.layouts WHERE layout = %3$s AND NOT suspended);
END $one$, -- An index's query, from where feed.sql has put it in the function p.
substring(p.prosrc FROM '\(_d\.\*\)::text FROM \((.*)\) _d\)'), '"switchbackix_employees"', _layout))
      FROM pg_proc p WHERE p.oid = to_regproc(format('%s.documents_%s', '"switchbackix_employees"', _layout)));
  END LOOP;
  EXECUTE format('CREATE OR REPLACE FUNCTION %s.made_from(_record anyelement) RETURNS text[] LANGUAGE plpgsql STABLE AS %L', '"switchbackix_employees"',
    format('BEGIN RETURN ARRAY[]::text[]%s; END', _calls));
END $_$;

CREATE FUNCTION switchbackix_employees.leap(_parts text[], _epoch bigint, _counter bigint) RETURNS boolean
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
  PERFORM "switchback_employees".share_structure(), "switchback_employees".share_fence();
  IF NOT EXISTS (SELECT FROM unnest("switchbackfn_employees".keys_of(_parts)) k, "switchback_employees".fences WHERE slice = (k.k1 / 1 & 15)::integer AND epoch >= _epoch) THEN
    RETURN false;
  END IF;
  -- The mark of a table migration's copy stays as it is, since nothing is being mirrored.
  INSERT INTO "switchback_employees".versions AS v
  SELECT k.*, (SELECT epoch FROM "switchback_employees".fences WHERE slice = (k.k1 / 1 & 15)::integer), _counter + 1, 0 FROM unnest("switchbackfn_employees".keys_of(_parts)) k
  ON CONFLICT (k1) DO UPDATE SET epoch = greatest(v.epoch, excluded.epoch), counter = greatest(v.counter + 1, excluded.counter)
  -- A write may have come first, and its client holds that version.
  WHERE (v.epoch, v.counter) <= (_epoch, _counter);
  RETURN true;
END $$;

CREATE FUNCTION switchbackix_employees.made_for_3(_record anyelement) RETURNS text[]
    LANGUAGE plpgsql STABLE
    SET search_path TO '$user', 'public', 'pg_temp'
    AS $_$
#variable_conflict use_column
BEGIN
  RETURN (SELECT ARRAY[layout::text, door::text, CASE WHEN num_nonnulls(_record) > 0 THEN (WITH record AS (SELECT (_record).*) SELECT to_json(_d.*)::text FROM (

SELECT id, name, jsonb_array_length(pay_history) AS periods,
       jsonb_path_query_array(pay_history, '$[last - 14 to last]') AS recent_pay
FROM record

) _d) END]
          FROM "switchbackix_employees".layouts WHERE layout = 3 AND NOT suspended);
END $_$;

CREATE FUNCTION switchbackix_employees.made_from(_record anyelement) RETURNS text[]
    LANGUAGE plpgsql STABLE
    AS $$BEGIN RETURN ARRAY[]::text[] || "switchbackix_employees".made_for_3(_record); END$$;

CREATE FUNCTION switchbackix_employees.misfits_among(_layout bigint, _parts text[]) RETURNS SETOF text[]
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
BEGIN
  RETURN QUERY SELECT ARRAY[k.k1::text] FROM unnest("switchbackfn_employees".keys_of(_parts)) k
               WHERE EXISTS (SELECT FROM "switchbackix_employees".standing_misfits t WHERE layout = _layout AND t."k1" = k.k1 OFFSET 0);
END $$;

CREATE FUNCTION switchbackix_employees.note_misfits(_layout bigint, _parts text[], _epochs bigint[], _counters bigint[], _reasons text[]) RETURNS void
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
BEGIN
  PERFORM "switchback_employees".share_structure();
  DELETE FROM "switchbackix_employees".misfits t USING unnest("switchbackfn_employees".keys_of(_parts), _epochs, _counters) k(k1, epoch, counter)
  WHERE layout = _layout AND t."k1" = k.k1 AND (t.epoch, t.counter) <= (k.epoch, k.counter);
  INSERT INTO "switchbackix_employees".misfits AS t
  SELECT _layout, k."k1", epoch, counter, array_to_string(ARRAY[k.k1::text], '/'), reason
  FROM unnest("switchbackfn_employees".keys_of(_parts), _epochs, _counters, _reasons) k(k1, epoch, counter, reason)
  WHERE reason IS NOT NULL AND EXISTS (SELECT FROM "switchbackix_employees".layouts WHERE layout = _layout)
  ON CONFLICT (layout, k1) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter, reason = excluded.reason
  WHERE (t.epoch, t.counter) < (excluded.epoch, excluded.counter);
END $$;

CREATE FUNCTION switchbackix_employees.oldest_poster(_layout bigint) RETURNS xid8
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _setting text := concat('switchback.oldest_poster_', ('"switchbackix_employees"' || '.outbox')::regclass::oid, '_', _layout);
  _run text := (SELECT ' ' || token FROM "switchback_employees".boot);
  _kept text := current_setting(_setting, true);
  _oldest xid8 := CASE WHEN _kept = split_part(_kept, ' ', 1) || _run THEN split_part(_kept, ' ', 1) ELSE '0' END;
BEGIN
  _oldest := least(pg_snapshot_xmin(pg_current_snapshot()), (
    SELECT poster FROM "switchbackix_employees".outbox WHERE layout + 0 = _layout AND poster >= _oldest ORDER BY poster LIMIT 1));
  _kept := set_config(_setting, concat(_oldest, _run), false);
  RETURN _oldest;
END $$;

CREATE FUNCTION switchbackix_employees.post() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
DECLARE
  _posted pg_catalog.text := coalesce(pg_catalog.current_setting('switchback.posted', true), '');
BEGIN
  IF (CASE WHEN -- A condition: this version row was written in a subtransaction.
NOT NEW.xmin OPERATOR(pg_catalog.=) pg_catalog.pg_current_xact_id()::pg_catalog.xid THEN -- A condition: this transaction has been asked more often than the server has room for its subtransactions.
pg_catalog.set_config('switchback.posts', (pg_catalog.concat('0', pg_catalog.current_setting('switchback.posts', true))::bigint
  OPERATOR(pg_catalog.+) 1)::pg_catalog.text, true)::bigint OPERATOR(pg_catalog.>) 64 END) THEN
    INSERT INTO "switchbackix_employees".late_posts VALUES (TG_ARGV[0]::bigint, NEW."k1", NEW.epoch, NEW.counter);
  ELSE
    INSERT INTO "switchbackix_employees".outbox VALUES (TG_ARGV[0]::bigint, NEW."k1", NEW.epoch, NEW.counter);
  END IF;
  IF pg_catalog.pg_trigger_depth() OPERATOR(pg_catalog.=) 1 THEN
    IF _posted OPERATOR(pg_catalog.=) '' THEN
      _posted := pg_catalog.set_config('switchback.posted', 'own', true);
    END IF;
  ELSIF _posted OPERATOR(pg_catalog.<>) 'more' THEN
    IF _posted OPERATOR(pg_catalog.=) 'own' THEN
      RAISE INFO SQLSTATE '01SB1' USING MESSAGE = 'switchback: the transaction has written a further record';
    END IF;
    _posted := pg_catalog.set_config('switchback.posted', 'more', true);
  END IF;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackix_employees.post_late() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET enable_seqscan TO 'off'
    AS $$
BEGIN
  INSERT INTO "switchbackix_employees".outbox VALUES (NEW.*);
  DELETE FROM "switchbackix_employees".late_posts WHERE ctid = NEW.ctid;
  RETURN NULL;
END $$;

CREATE FUNCTION switchbackix_employees.refuse_truncate() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
BEGIN
  RAISE feature_not_supported USING MESSAGE = format('switchback: %I cannot be truncated while it has a search index', TG_TABLE_NAME), HINT = 'Use DELETE.';
END $$;

CREATE FUNCTION switchbackix_employees.salvage(_layout bigint, _key text[]) RETURNS text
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
DECLARE
  _query text := "switchbackix_employees".use_query_of(_layout);
BEGIN
  IF to_regproc('"switchbackfn_employees"' || '.load_shown') IS NULL THEN
    RETURN "switchbackix_employees".salvage_from(_query, ("switchbackfn_employees".load_old("switchbackfn_employees".keys_of(_key)))[1]);
  END IF;
  RETURN "switchbackix_employees".salvage_from(_query, ("switchbackfn_employees".load_shown("switchbackfn_employees".keys_of(_key)))[1]);
END $$;

CREATE FUNCTION switchbackix_employees.salvage_from(_query text, _record anyelement) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  _gives_row text := format('SELECT 1 FROM (%s) _d', _query);
  _unread jsonb := '{}';
  _name text;
BEGIN
  -- A query that fails before it gives a row gets nulls in place of the values that it fails on.
  IF "switchbackix_employees".tried(_gives_row, _record, _unread) IS NULL THEN
    SELECT jsonb_object_agg(attname, NULL::text) INTO _unread
    FROM pg_type t JOIN pg_attribute ON attrelid = typrelid AND attnum > 0 AND NOT attisdropped
    WHERE t.oid = pg_typeof(_record);
    -- A domain may refuse a null.
    _unread := _unread - ARRAY(SELECT name FROM jsonb_object_keys(_unread) name
                               WHERE "switchbackix_employees".tried('SELECT 1', _record, jsonb_build_object(name, NULL)) IS NULL);
    FOR _name IN SELECT jsonb_object_keys(_unread) LOOP
      IF "switchbackix_employees".tried(_gives_row, _record, _unread - _name) IS NOT NULL THEN
        _unread := _unread - _name;
      END IF;
    END LOOP;
  END IF;
  IF ("switchbackix_employees".tried(_gives_row, _record, _unread))[1] IS NULL THEN
    RETURN NULL;
  END IF;
  -- Asked for one field, the server leaves out the work for the others.
  RETURN (
    SELECT concat('{', string_agg(to_json(field) || ':' || ("switchbackix_employees".tried(
      format('SELECT coalesce(to_json(_d.%I)::text, ''null'') FROM (%s) _d', field, _query), _record, _unread))[1], ',' ORDER BY n), '}')
    FROM json_object_keys(("switchbackix_employees".tried(
      format('SELECT to_json(_e.*) FROM (SELECT _d.* FROM (SELECT) _o LEFT JOIN (%s) _d ON false) _e', _query),
      _record, _unread))[1]::json) WITH ORDINALITY f(field, n));
END $$;

CREATE FUNCTION switchbackix_employees.source(_layout bigint) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    SET jit TO 'off'
    SET plan_cache_mode TO 'force_generic_plan'
    SET enable_seqscan TO 'off'
    SET max_parallel_workers_per_gather TO '0'
    AS $$
DECLARE
  _code jsonb;
BEGIN
  -- The functions of the release before know no facts.
  IF to_regclass('"switchbackfn_employees"' || '.agreed') IS NOT NULL THEN
    _code := (SELECT jsonb_build_object('hidden', count(*) FILTER (WHERE kind = 'hidden dependency') > 0)
                     || coalesce(jsonb_object_agg(concat_ws(' ', 'code', kind, holder), mark) FILTER (WHERE kind <> 'hidden dependency'), '{}')
              FROM (SELECT kind, holder, min(mark) AS mark FROM "switchbackfn_employees".facts() WHERE purpose IN ('record', _layout::text) GROUP BY kind, holder
                    -- The rest of what a record uses is told apart more finely below.
                    HAVING kind IN ('function', 'aggregate', 'operator', 'cast') OR bool_and(purpose <> 'record')) used);
  END IF;
  RETURN coalesce(_code, '{}') || (
  WITH RECURSIVE listed AS (SELECT to_regclass(name)::oid AS oid, name, n, expansion IS NOT NULL AS migrating FROM "switchback_employees".state s, unnest(s.tables) WITH ORDINALITY t(name, n)),
  partitions AS (SELECT root, oid FROM (-- Each partition of the (SELECT tables FROM "switchback_employees".state), at any depth. Unlike pg_partition_tree, this waits for no lock.
SELECT t.oid AS root, p.*
FROM (SELECT oid FROM pg_class WHERE oid IN (SELECT to_regclass(name) FROM unnest((SELECT tables FROM "switchback_employees".state)) name) AND relkind = 'p' OFFSET 0) t,
     LATERAL (SELECT c.oid, c.relkind, c.relfilenode, pg_has_role(c.relowner, 'USAGE') AS ours FROM pg_inherits i JOIN pg_class c ON c.oid = i.inhrelid
              WHERE pg_partition_root(i.inhrelid) = t.oid OFFSET 0) p) m),
  types(oid) AS (
    SELECT atttypid FROM pg_attribute WHERE attrelid = ANY (ARRAY(SELECT oid FROM listed)) AND attnum > 0 AND atttypid >= 16384
    UNION
    SELECT part.oid FROM types t, LATERAL (SELECT * FROM pg_type WHERE oid = t.oid OFFSET 0) y, LATERAL (
      VALUES (y.typelem), (y.typbasetype)
      UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = y.typrelid AND attnum > 0
      UNION ALL SELECT rngsubtype FROM pg_range WHERE y.oid IN (rngtypid, rngmultitypid)) part(oid)
    WHERE part.oid >= 16384),
  shaped(name, oid) AS (
    SELECT 'fields', to_regclass('"switchbackfn_employees"' || '.record')::oid
    -- A further table is one field, with all of its columns.
    UNION ALL SELECT 'shape ' || oid, oid FROM listed WHERE n > 1
    UNION ALL SELECT 'shape ' || typrelid, typrelid FROM pg_type WHERE oid = ANY (ARRAY(TABLE types)) AND typrelid <> 0)
  SELECT jsonb_object_agg(name, value) FROM (
    SELECT 'run', coalesce((SELECT token FROM "switchback_employees".boot WHERE started_at = pg_postmaster_start_time()), '')
    UNION ALL
    SELECT 'table ' || oid, '' FROM listed WHERE oid IS NOT NULL
    UNION ALL
    -- A migration's contract gives a name to a table with the same records, which nothing else need do.
    SELECT 'name ' || name, oid::text FROM listed WHERE NOT migrating
    UNION ALL
    SELECT name, (SELECT md5(string_agg(concat_ws(' ', attnum, attname, atttypid, atttypmod), ',' ORDER BY attnum))
                  FROM pg_attribute WHERE attrelid = s.oid AND attnum > 0 AND NOT attisdropped) FROM shaped s WHERE name IS NOT NULL
    UNION ALL
    -- Another column can take a field's name and type between two looks.
    SELECT concat_ws(' ', 'column', attrelid, attname), attnum::text FROM pg_attribute
    WHERE attrelid = (SELECT oid FROM listed WHERE n = 1) AND attnum > 0 AND NOT attisdropped
    UNION ALL
    -- Any rewrite alters a column whose default the rows have yet to hold. A retype would make that default anew.
    SELECT 'storage ' || c.oid, concat_ws(' ', c.relfilenode, (
      SELECT string_agg(concat_ws(' ', CASE WHEN NOT (atthasmissing AND atthasdef) THEN concat(attnum, ':', a.xmin) END,
                                  concat('default', attnum, ':', d.oid)), ' ')
      FROM pg_attribute a LEFT JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
      WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped))
    FROM pg_class c WHERE c.oid = ANY (ARRAY(SELECT oid FROM listed UNION ALL SELECT oid FROM partitions)) AND c.relkind = 'r'
    UNION ALL
    SELECT 'label ' || e.oid, e.xmin::text FROM pg_enum e WHERE enumtypid = ANY (ARRAY(TABLE types))
    UNION ALL
    SELECT 'partition ' || p.oid, concat_ws(' ', p.root, (SELECT min(i.xmin::text) FROM pg_inherits i WHERE inhrelid = p.oid)) FROM partitions p
    UNION ALL
    SELECT 'trigger ' || altered, (SELECT tgenabled::text FROM pg_trigger WHERE (tgrelid, tgname) = (t.on_table, t.name)) FROM "switchbackix_employees".triggers t WHERE altered IS NOT NULL
  ) fact(name, value));
END $$;

CREATE FUNCTION switchbackix_employees.source_changes(_was jsonb, _now jsonb) RETURNS TABLE(kind text, subject text)
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
  RETURN QUERY
    SELECT CASE WHEN now.value IN ('D', 'R') THEN 'disabled' WHEN sort = 'partition' AND was.value IS NULL THEN 'new partition' ELSE sort END,
           CASE WHEN sort IN ('storage', 'shape', 'partition') THEN split_part(key, ' ', 2)::oid::regclass::text
                WHEN sort = 'name' THEN substring(key FROM '^name (.*)')
                WHEN sort = 'column' THEN substring(key FROM '^column \d+ (.*)') END
    FROM jsonb_each_text(_was) was FULL JOIN jsonb_each_text(_now) now USING (key), split_part(key, ' ', 1) sort,
         LATERAL (SELECT string_to_array(was.value, ' ') AS before, string_to_array(now.value, ' ') AS after) words
    WHERE CASE sort
      -- VACUUM FULL gives a table a new file too, but leaves its columns alone.
      WHEN 'storage' THEN before[1] <> after[1] AND EXISTS (
        SELECT FROM unnest(before[2:]) b JOIN unnest(after[2:]) a ON split_part(a, ':', 1) = split_part(b, ':', 1) AND a <> b)
      WHEN 'partition' THEN was.value IS DISTINCT FROM now.value
        AND jsonb_exists(_was, 'table ' || coalesce(before[1], after[1])) AND jsonb_exists(_now, 'table ' || coalesce(before[1], after[1]))
      WHEN 'hidden' THEN 'true' IN (was.value, now.value)
      WHEN 'stale' THEN true
      -- A shard that only asks for a fresh epoch keeps the stem of its token.
      WHEN 'run' THEN split_part(was.value, '.', 1) <> split_part(now.value, '.', 1)
      WHEN 'trigger' THEN now.value IN ('D', 'R') OR was.value IS NULL
      ELSE was.value <> now.value END;
END $$;

CREATE FUNCTION switchbackix_employees.ticket() RETURNS text
    LANGUAGE sql STABLE
    AS $$
  SELECT json_build_object('layout', min(authority), 'mark', 0, 'parts', json_build_array(json_build_object('shard', 0, 'epochs', array_agg(epoch ORDER BY slice))))::text
  FROM "switchback_employees".fences
$$;

CREATE FUNCTION switchbackix_employees.tried(_query text, _record anyelement, _unread jsonb) RETURNS text[]
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
  _value text;
BEGIN
  EXECUTE 'WITH record AS (SELECT ($1).* OFFSET 0) ' || _query INTO _value USING jsonb_populate_record(_record, _unread);
  RETURN ARRAY[_value];
EXCEPTION WHEN OTHERS OR assert_failure THEN
  IF left(SQLSTATE, 2) IN ('40', '53', '55', '58') THEN
    RAISE;
  END IF;
  RETURN NULL;
END $_$;

CREATE FUNCTION switchbackix_employees.use_query_of(_layout bigint) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
  p record;
BEGIN
  SELECT prosrc, proconfig INTO p FROM pg_proc WHERE oid = format('%s.documents_%s', '"switchbackix_employees"', _layout)::regproc;
  PERFORM set_config(split_part(setting, '=', 1), substr(setting, strpos(setting, '=') + 1), true)
  FROM unnest(p.proconfig) setting;
  RETURN -- An index's query, from where feed.sql has put it in the function p.
substring(p.prosrc FROM '\(_d\.\*\)::text FROM \((.*)\) _d\)');
END $$;

CREATE FUNCTION switchbackix_employees.versions_after(_layout bigint, _from text[], _size integer, _recent boolean) RETURNS TABLE(key text[], epoch bigint, counter bigint)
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
    SET plan_cache_mode TO 'force_custom_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  _ignored text := "switchback_employees".share_structure();
  _horizon xid := (SELECT horizon FROM "switchbackix_employees".checkpoints WHERE layout = _layout AND _recent);
  _after "switchback_employees".versions;
BEGIN
  SELECT k.*, 0, 0, 0 INTO _after FROM unnest("switchbackfn_employees".keys_of(_from)) k;
  RETURN QUERY SELECT ARRAY[k.k1::text], k.epoch, k.counter
    FROM (SELECT k.*, lead(false, 1, true) OVER (ORDER BY k."k1") AS is_last
          FROM (SELECT k.*, k.xmin AS writer FROM "switchback_employees".versions k
                WHERE k.counter > 0 AND (_from IS NULL OR (k."k1") > (_after."k1")) ORDER BY k."k1" LIMIT _size) k) k
    WHERE k.is_last OR _horizon IS NULL OR age(k.writer) <= age(_horizon)
    ORDER BY k."k1";
END $$;

CREATE FUNCTION switchbackix_employees.versions_between(_layout bigint, _from text[], _upto text[], _size integer, _recent boolean) RETURNS TABLE(key text[], epoch bigint, counter bigint)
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
    SET plan_cache_mode TO 'force_custom_plan'
    SET standard_conforming_strings TO 'on'
    SET array_nulls TO 'on'
    SET transform_null_equals TO 'off'
    SET quote_all_identifiers TO 'off'
    SET xmloption TO 'content'
    SET lock_timeout TO '2s'
    AS $$
DECLARE
  _ignored text := "switchback_employees".share_structure();
  _horizon xid := (SELECT verdict_horizon::xid FROM "switchbackix_employees".layouts WHERE layout = _layout);
  _after "switchback_employees".versions;
  _last "switchback_employees".versions;
BEGIN
  IF NOT _recent THEN
    RETURN QUERY SELECT ARRAY[k.k1::text], coalesce(v.epoch, 0), coalesce(v.counter, 0)
      FROM unnest("switchbackfn_employees".keys_between(("switchbackfn_employees".keys_of(_from))[1], ("switchbackfn_employees".keys_of(_upto))[1], _size)) k
      LEFT JOIN LATERAL (SELECT t.epoch, t.counter FROM "switchback_employees".versions t WHERE t."k1" = k.k1 OFFSET 0) v ON true;
    RETURN;
  END IF;
  SELECT k.*, 0, 0, 0 INTO _after FROM unnest("switchbackfn_employees".keys_of(_from)) k;
  SELECT k.*, 0, 0, 0 INTO _last FROM unnest("switchbackfn_employees".keys_of(_upto)) k;
  RETURN QUERY SELECT ARRAY[k.k1::text], k.epoch, k.counter FROM "switchback_employees".versions k
    WHERE (_from IS NULL OR (k."k1") > (_after."k1")) AND (_upto IS NULL OR (k."k1") <= (_last."k1"))
      AND (_horizon IS NULL OR age(k.xmin) <= age(_horizon))
    ORDER BY k."k1" LIMIT _size;
END $$;

SET default_tablespace = '';

SET default_table_access_method = heap;

CREATE TABLE switchbackix_employees.layouts (
    layout bigint NOT NULL,
    index text NOT NULL,
    total_records bigint DEFAULT 0 NOT NULL,
    round bigint DEFAULT 0 NOT NULL,
    verified_round bigint DEFAULT 0 NOT NULL,
    void_round bigint DEFAULT 0 NOT NULL,
    altered text[] DEFAULT '{}'::text[] NOT NULL,
    round_mark text,
    round_horizon xid8,
    verdict_mark text,
    verdict_horizon xid8,
    witness bigint DEFAULT 0 NOT NULL,
    runs text,
    lost_round bigint DEFAULT 0 NOT NULL,
    repairs bigint DEFAULT 0 NOT NULL,
    door bigint DEFAULT 0 NOT NULL,
    kept_horizon bigint,
    kept_unposted bigint,
    suspension_epoch bigint DEFAULT 0 NOT NULL,
    suspended boolean DEFAULT false NOT NULL,
    overflows bigint DEFAULT 0 NOT NULL,
    overflows_mended bigint DEFAULT 0 NOT NULL,
    source jsonb,
    source_fields text,
    source_mark text,
    has_large_document boolean DEFAULT false NOT NULL
);

CREATE TABLE switchbackix_employees.ranges (
    layout bigint NOT NULL,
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

CREATE VIEW switchbackix_employees.checkpoints AS
 SELECT l.layout,
    l.round,
    l.kept_unposted,
    (l.repairs + (( SELECT COALESCE(sum(r.copied_records), (0)::numeric) AS "coalesce"
           FROM switchbackix_employees.ranges r
          WHERE (r.layout = l.layout)))::bigint) AS unposted,
        CASE
            WHEN (((((pg_snapshot_xmax(pg_current_snapshot()))::text)::bigint - l.kept_horizon) >= 0) AND (((((pg_snapshot_xmax(pg_current_snapshot()))::text)::bigint - l.kept_horizon))::double precision <= ((2)::double precision ^ (30)::double precision))) THEN (((l.kept_horizon)::text)::xid8)::xid
            ELSE NULL::xid
        END AS horizon
   FROM switchbackix_employees.layouts l;

CREATE TABLE switchbackix_employees.differences (
    layout bigint NOT NULL,
    label text NOT NULL,
    kind text NOT NULL,
    round bigint NOT NULL
);

CREATE TABLE switchbackix_employees.format (
    format integer
);

ALTER TABLE ONLY switchbackix_employees.format REPLICA IDENTITY FULL;

CREATE TABLE switchbackix_employees.indexes (
    name text NOT NULL,
    epoch bigint NOT NULL,
    released boolean NOT NULL,
    search_epoch bigint DEFAULT 0 NOT NULL,
    serving_epoch bigint DEFAULT 0 NOT NULL,
    turn bigint DEFAULT 0 NOT NULL,
    open boolean DEFAULT false NOT NULL,
    serving bigint,
    barred bigint[] DEFAULT '{}'::bigint[] NOT NULL,
    CONSTRAINT indexes_check CHECK ((NOT (open AND (serving = ANY (barred)))))
);

CREATE TABLE switchbackix_employees.late_posts (
    layout bigint NOT NULL,
    k1 bigint,
    epoch bigint NOT NULL,
    counter bigint NOT NULL
);

ALTER TABLE ONLY switchbackix_employees.late_posts REPLICA IDENTITY FULL;

CREATE TABLE switchbackix_employees.misfits (
    layout bigint NOT NULL,
    k1 bigint NOT NULL,
    epoch bigint NOT NULL,
    counter bigint NOT NULL,
    label text NOT NULL,
    reason text NOT NULL
);

CREATE TABLE switchbackix_employees.outbox (
    layout bigint NOT NULL,
    k1 bigint,
    epoch bigint NOT NULL,
    counter bigint NOT NULL,
    poster xid8 DEFAULT pg_current_xact_id() NOT NULL
)
WITH (vacuum_truncate=off);

ALTER TABLE ONLY switchbackix_employees.outbox REPLICA IDENTITY FULL;

CREATE VIEW switchbackix_employees.standing_misfits WITH (security_invoker='true') AS
 SELECT k.layout,
    k.k1,
    k.epoch,
    k.counter,
    k.label,
    k.reason
   FROM switchbackix_employees.misfits k
  WHERE (NOT (EXISTS ( SELECT
           FROM switchback_employees.versions t
          WHERE ((t.k1 = k.k1) AND (ROW(t.epoch, t.counter) > ROW(k.epoch, k.counter)))
         OFFSET 0)));

CREATE VIEW switchbackix_employees.triggers AS
 SELECT (g.tgrelid)::regclass AS on_table,
    g.tgname AS name,
    (g.tgenabled = 'A'::"char") AS armed,
        CASE
            WHEN (NOT (d.xmin = g.xmin)) THEN concat_ws(' '::text, g.oid, g.xmin)
            ELSE NULL::text
        END AS altered
   FROM (pg_trigger g
     JOIN pg_depend d ON ((((d.classid = ('pg_trigger'::regclass)::oid) AND (d.objid = g.oid) AND (d.refclassid = ('pg_proc'::regclass)::oid)) AND (d.refobjid = g.tgfoid))))
  WHERE (g.oid = ANY (ARRAY( SELECT t.oid
           FROM switchback_employees.state s,
            LATERAL unnest(s.tables) n(name),
            pg_trigger t
          WHERE ((t.tgrelid = (to_regclass(n.name))::oid) AND ((t.tgname ~~ '%switchback\_%'::text) OR (t.tgname = 'switchbackix_truncate'::name)))
        UNION ALL
         SELECT t.oid
           FROM switchback_employees.state s,
            LATERAL unnest(s.tables) n(name),
            pg_inherits i,
            pg_trigger t
          WHERE (((pg_partition_root((i.inhrelid)::regclass))::oid = (to_regclass(n.name))::oid) AND (t.tgrelid = i.inhrelid) AND (t.tgname ~ '^switchback(ix)?_'::text) AND (t.tgnargs > 0))
        UNION ALL
         SELECT pg_trigger.oid
           FROM pg_trigger
          WHERE ((pg_trigger.tgrelid = ('switchback_employees.versions'::regclass)::oid) AND (NOT pg_trigger.tgisinternal)))));

CREATE VIEW switchbackix_employees.truncatable AS
 SELECT t.name
   FROM switchback_employees.state s,
    LATERAL unnest(s.tables) t(name)
  WHERE ((to_regclass(t.name) IS NOT NULL) AND (NOT (EXISTS ( SELECT
           FROM pg_trigger
          WHERE ((pg_trigger.tgrelid = (to_regclass(t.name))::oid) AND (pg_trigger.tgname = 'switchbackix_truncate'::name))))));

ALTER TABLE ONLY switchbackix_employees.differences
    ADD CONSTRAINT differences_pkey PRIMARY KEY (layout, label);

ALTER TABLE ONLY switchbackix_employees.indexes
    ADD CONSTRAINT indexes_pkey PRIMARY KEY (name);

ALTER TABLE ONLY switchbackix_employees.layouts
    ADD CONSTRAINT layouts_pkey PRIMARY KEY (layout);

ALTER TABLE ONLY switchbackix_employees.misfits
    ADD CONSTRAINT misfits_pkey PRIMARY KEY (layout, k1);

ALTER TABLE ONLY switchbackix_employees.ranges
    ADD CONSTRAINT ranges_pkey PRIMARY KEY (layout, id);

CREATE INDEX outbox_layout_k1_idx ON switchbackix_employees.outbox USING btree (layout, k1);

CREATE INDEX outbox_poster_idx ON switchbackix_employees.outbox USING btree (poster);

CREATE CONSTRAINT TRIGGER post_late AFTER INSERT ON switchbackix_employees.late_posts DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION switchbackix_employees.post_late();

ALTER TABLE switchbackix_employees.late_posts ENABLE ALWAYS TRIGGER post_late;

REVOKE ALL ON FUNCTION switchbackix_employees.post_late() FROM PUBLIC;
