-- Documents come in batches that are bounded in bytes, so that an agent has room for them.

-- name: add_if_missing
-- An earlier release calls these alike, or not at all, so they need no format of their own.
DO $adding$
BEGIN
PERFORM set_config('lock_timeout', '2s', true);
PERFORM FROM ${feed}.format FOR UPDATE;

-- A layout's query, from its own function, whose settings then hold until the transaction ends.
CREATE OR REPLACE FUNCTION ${feed}.use_query_of(_layout bigint) RETURNS text LANGUAGE plpgsql STABLE AS $batches$
DECLARE
  p record;
BEGIN
  SELECT prosrc, proconfig INTO p FROM pg_proc WHERE oid = format('%s.documents_%s', ${feedName}, _layout)::regproc;
  PERFORM set_config(split_part(setting, '=', 1), substr(setting, strpos(setting, '=') + 1), true)
  FROM unnest(p.proconfig) setting;
  RETURN ${queryOfP};
END $batches$;

${salvage}

-- No index takes a document of this size, and no agent may have room for it. It keeps as many of its smaller fields as fit in a batch.
CREATE OR REPLACE FUNCTION ${feed}.cut_down(_entry ${feed}.entry) RETURNS ${feed}.entry LANGUAGE plpgsql STABLE AS $batches$
BEGIN
  _entry.failure := format('its document is over the limit of %s bytes', ${documentBytes});
  _entry.source := (
    SELECT concat('{', string_agg(field, ',' ORDER BY place), '}')
    FROM (SELECT field, place, sum(octet_length(field) + 1) OVER (ORDER BY octet_length(field), place) AS bytes
          FROM json_each(_entry.source::json) WITH ORDINALITY f(name, value, place), concat(to_json(name), ':', value) field) fields
    WHERE bytes < ${batchBytes});
  RETURN _entry;
-- As for a NUL in a json column.
EXCEPTION WHEN data_exception THEN
  _entry.source := NULL;
  RETURN _entry;
END $batches$;

-- The documents of the first of these keys. Each row says how many keys have been passed, how many were asked for, and the bytes so far.
-- A _size of -1 takes the keys as they are spelled.
CREATE OR REPLACE FUNCTION ${feed}.batch_of_keys(_layout bigint, _parts text[], _size integer DEFAULT 0)
RETURNS TABLE (entry ${feed}.entry, passed integer, asked integer, bytes bigint) LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $batches$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _fitting integer;
  _step integer := 1;
  _stream refcursor;
  _query text;
BEGIN
  -- A move's old store that has handed the layout on would take later records for deleted.
  IF to_regnamespace(${moveName}) IS NOT NULL THEN
    IF NOT EXISTS (SELECT FROM ${feed}.layouts WHERE layout = _layout) THEN
      RAISE SQLSTATE 'SB503' USING MESSAGE = 'this store does not feed the index';
    END IF;
  END IF;
  asked := cardinality(_parts) / ${keyWidth};
  passed := 0;
  bytes := 0;
  -- One query gives them one by one, so nothing need be measured first. For a few, planning it would cost more.
  IF asked >= 64 AND ${oneSpelling} AND getdatabaseencoding() = 'UTF8' THEN
    BEGIN
      _query := ${feed}.use_query_of(_layout);
      OPEN _stream NO SCROLL FOR EXECUTE format(${stream}, _query, ${code}.each_shown()) USING ${code}.keys_of(_parts);
      WHILE bytes <= ${batchBytes} LOOP
        FETCH _stream INTO entry;
        EXIT WHEN NOT FOUND;
        passed := passed + 1;
        IF octet_length(entry.source) > ${documentBytes} THEN
          entry := ${feed}.cut_down(entry);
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
      _fitting := passed + ${code}.fitting(${code}.keys_of(_parts[passed * ${keyWidth} + 1:]), ${batchBytes});
    EXCEPTION WHEN lock_not_available THEN
      RAISE;
    WHEN OTHERS THEN
      NULL; -- An earlier release's functions cannot measure. Any other cause will show below.
    END;
  END IF;
  _fitting := coalesce(_fitting, asked);
  -- A document may be far larger than its record, so they are made a few at a time.
  WHILE passed < _fitting AND bytes <= ${batchBytes} LOOP
    passed := passed + _step;
    FOR entry IN EXECUTE format('SELECT * FROM %s.documents_%s($1, NULL, NULL, $2)', ${feedName}, _layout)
                 USING _parts[(passed - _step) * ${keyWidth} + 1:passed * ${keyWidth}], _size LOOP
      IF entry.failure IS NOT NULL AND entry.source IS NULL THEN
        entry.source := ${feed}.salvage(_layout, entry.key);
      END IF;
      IF octet_length(entry.source) > ${documentBytes} THEN
        entry := ${feed}.cut_down(entry);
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
    _step := least(_fitting - passed, 100, (${batchBytes} - bytes) * passed / (bytes + 1) + 1);
  END LOOP;
END $batches$;

CREATE OR REPLACE FUNCTION ${feed}.batch_of_range(_layout bigint, _from text[], _upto text[], _size integer)
RETURNS TABLE (entry ${feed}.entry, passed integer, asked integer, bytes bigint) LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $batches$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
BEGIN
  RETURN QUERY SELECT * FROM ${feed}.batch_of_keys(_layout, ARRAY(
    SELECT unnest(ARRAY[${keyAsParts}]) FROM unnest(${code}.keys_between((${code}.keys_of(_from))[1], (${code}.keys_of(_upto))[1], _size)) k), -1);
END $batches$;

CREATE OR REPLACE FUNCTION ${feed}.batch_of_outbox(_layout bigint, _limit integer, _held text[])
RETURNS TABLE (entry ${feed}.entry, passed integer, asked integer, bytes bigint) LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $batches$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _parts text[] := ${waiting};
BEGIN
  IF _parts <> '{}' THEN
    RETURN QUERY SELECT * FROM ${feed}.batch_of_keys(_layout, _parts);
  END IF;
END $batches$;
END $adding$

-- name: stream
SELECT ARRAY[${keyAsParts}], coalesce(_v.epoch, 0), coalesce(_v.counter, 0),
       CASE WHEN num_nonnulls(_w._record) > 0 THEN ${document} END, NULL::text
FROM unnest($1) k CROSS JOIN LATERAL (${eachShown} OFFSET 0) _w
LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) _v ON true

-- name: are_there
SELECT to_regproc(${feedName} || '.cut_down') IS NOT NULL

-- name: read
-- In one statement, so that no document is older than its door.
SELECT (entry).*, (SELECT door FROM ${feed}.layouts WHERE layout = ${layout}), passed, ${asked} AS asked, ${runIfStandbys}
FROM (SELECT *, max(bytes) OVER () AS all_bytes FROM ${feed}.${batch}) batch
