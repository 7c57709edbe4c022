-- Reading the other store's records. One may have a value that the types here do not know yet, as of an enum, or that they
-- take for another. It must not stop the others.

-- name: functions
CREATE TYPE ${code}.written AS (${fieldsAsText});

-- Each time in the text has its offset, so the zone matters only to the checks of domains that a composite hides.
CREATE FUNCTION ${code}.record_of(_written text) RETURNS ${code}.record LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _ignored text;
BEGIN
  IF ${state}.zone() IS NULL OR NOT ${code}.hides_domain() THEN
    RETURN _written::${code}.record;
  END IF;
  _ignored := set_config('TimeZone', ${state}.zone(), true);
  RETURN ${code}.back_in_utc(_written::${code}.record);
END $switchback$;

-- Reading back what was stored cannot tell of a text that means something else here, as release 15's longest interval is
-- infinity from release 17 on. Both stores write records under the same settings, so such a record is written otherwise.
CREATE FUNCTION ${code}.exact_record_of(_written text) RETURNS ${code}.record LANGUAGE plpgsql STABLE STRICT AS $switchback$
DECLARE
  _record ${code}.record := ${code}.record_of(_written);
BEGIN
  IF ${isExact} AND _record::text <> _written THEN
    RAISE data_exception USING MESSAGE = 'this store reads one of its values as another';
  END IF;
  RETURN _record;
END $switchback$;

CREATE FUNCTION ${code}.read_record(_written text) RETURNS ${code}.record LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ${code}.exact_record_of(_written);
EXCEPTION WHEN ${dataErrors} THEN
  RETURN NULL;
END $switchback$;

-- For the copy, which leaves it to verification whether each is exact.
CREATE FUNCTION ${code}.read_records(_written text[], OUT _records ${code}.record[], OUT _unread text[]) LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  _records := ARRAY(SELECT CASE WHEN ${code}.hides_domain() THEN ${code}.record_of(written) ELSE written::${code}.record END
                    FROM unnest(_written) written);
EXCEPTION WHEN ${dataErrors} THEN
  SELECT coalesce(array_agg(record) FILTER (WHERE record::text IS NOT NULL), '{}'), array_agg(written) FILTER (WHERE record::text IS NULL)
  INTO _records, _unread FROM (SELECT written, ${code}.read_record(written) AS record FROM unnest(_written) written OFFSET 0) tried;
END $switchback$;

-- Each becomes a misfit, and is kept as it came, unless a courier has brought its record already. The link must be locked.
CREATE FUNCTION ${code}.keep_unread(_link integer, _unread text[], _held ${code}.item[], _versions ${code}.item[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _text text;
  k ${code}.key;
BEGIN
  FOREACH _text IN ARRAY _unread LOOP
    k := (SELECT ROW(${keyOfR})::${code}.key FROM unnest(ARRAY[_text::${code}.written]) r);
    CONTINUE WHEN k IN (SELECT key FROM unnest(_held)) OR ${linkOfK} <> _link;
    PERFORM ${code}.store_items(_link, ARRAY[ROW(k, coalesce(v.epoch, 0), coalesce(v.counter, 0), NULL, 1, true)::${code}.item])
    FROM (SELECT) one LEFT JOIN unnest(_versions) v ON v.key = k;
    UPDATE ${move}.misfits t SET record = _text WHERE ${versionMatches};
  END LOOP;
END $switchback$;
