-- The copy's records that have a value which the new store's types do not know yet, as of an enum. They must not stop the others.

-- name: functions
CREATE TYPE ${code}.written AS (${fieldsAsText});

CREATE FUNCTION ${code}.read_records(_written text[], OUT _records ${code}.record[], OUT _unread text[]) LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  _records := ARRAY(SELECT unnest(_written)::${code}.record);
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
    PERFORM ${code}.store_items(_link, ARRAY[ROW(k, coalesce(v.epoch, 0), coalesce(v.counter, 0), NULL, 1, true)::${code}.item], NULL)
    FROM (SELECT) one LEFT JOIN unnest(_versions) v ON v.key = k;
    UPDATE ${move}.misfits t SET record = _text WHERE ${versionMatches};
  END LOOP;
END $switchback$;
