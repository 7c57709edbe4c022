-- A courier reads a record from its tables. DDL or a LOCK that has waited for the writer gets them first, and may then itself
-- wait for that write to settle. So a writer at the port leaves its records in their entries, for a courier that is shut out.
-- An entry's packed has the amendment, the record, whether that is unfit, and its added values.

-- name: functions
-- Just before a commit. A later write gives the record another version, whose entry has nothing.
-- It only ever declines. Serializable writers that read the outbox would fail each other.
CREATE FUNCTION ${code}.pack_ahead() RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '1ms' AS $switchback$
#variable_conflict use_column
DECLARE
  _own bigint := pg_current_xact_id()::text::bigint;
  _keys ${code}.key[];
  _read record;
  _added ${code}.addition[];
BEGIN
  IF current_setting('transaction_isolation') = 'serializable' THEN
    RETURN;
  END IF;
  _keys := ARRAY(SELECT ROW(${keyNames})::${code}.key FROM ${move}.outbox WHERE xid = _own AND xid <> 0 LIMIT ${tiedEntries});
  IF cardinality(_keys) IN (0, ${tiedEntries}) THEN
    RETURN;
  END IF;
  _keys := ARRAY(SELECT DISTINCT unnest(_keys));
  IF ${code}.fitting(_keys, ${parcelBytes}) IS NOT NULL THEN
    RETURN;
  END IF;
  _read := ${code}.read_out(_keys);
  IF ${code}.has_additions(_keys) THEN
    _added := ARRAY(SELECT ROW(key, jsonb_agg(rows))::${code}.addition FROM ${code}.added_rows(_keys) GROUP BY key);
  END IF;
  UPDATE ${move}.outbox o SET packed = latest.packed
  FROM (SELECT e.ctid, ARRAY[${code}.amendment()::text, r.record::text, (r.key = ANY (_read._unfit))::text, a.rows::text] AS packed
        FROM (SELECT unnest(_keys) AS key, unnest(_read._records) AS record) r LEFT JOIN unnest(_added) a USING (key),
          LATERAL (SELECT (r.key).*) k, LATERAL (${latestEntry}) e
        WHERE e.xid = _own OFFSET 0) latest
  WHERE o.ctid = latest.ctid;
EXCEPTION WHEN OTHERS THEN
  NULL;
END $switchback$;

CREATE FUNCTION ${code}.pack_unless_locked(_link integer, _keys ${code}.key[]) RETURNS ${code}.parcel
LANGUAGE plpgsql STABLE SET lock_timeout = '20ms' AS $switchback$
BEGIN
  RETURN ${code}.pack(_link, _keys, NULL);
EXCEPTION WHEN lock_not_available THEN
  RETURN NULL;
END $switchback$;

-- As pack, but it waits for no table. It has no size unless all the records were packed ahead, and fit in one parcel.
CREATE FUNCTION ${code}.pack_at_once(_link integer, _keys ${code}.key[]) RETURNS ${code}.parcel LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _parcel ${code}.parcel;
BEGIN
  IF (SELECT count(*) = cardinality(_keys) AND coalesce(sum(octet_length(e.packed::text)), 0) <= ${parcelBytes}
      FROM unnest(_keys) k, LATERAL (${latestEntry}) e WHERE e.packed[1] = ${code}.amendment()::text) IS NOT TRUE THEN
    RETURN NULL;
  END IF;
  _parcel := ${code}.pack_unless_locked(_link, _keys);
  IF _parcel.size IS NOT NULL OR EXISTS (SELECT FROM ${move}.added) THEN
    RETURN _parcel;
  END IF;
  _parcel := ${code}.labelled_parcel(_link, _keys);
  SELECT array_agg(packed[2] ORDER BY place), ${code}.unfit_and_added(
           coalesce(array_agg(key) FILTER (WHERE packed[3]::boolean), '{}')::text,
           array_agg(ROW(key, packed[4]::jsonb)::${code}.addition) FILTER (WHERE packed[4] IS NOT NULL))
  INTO _parcel.records, _parcel.unfit
  FROM (SELECT ROW(${keyOfK})::${code}.key AS key, k.ordinality AS place, e.packed
        FROM unnest(_keys) WITH ORDINALITY k, LATERAL (${latestEntry}) e) entries;
  RETURN _parcel;
END $switchback$;

-- name: latest_entry
-- That of the version which the record k has now.
SELECT t.ctid, t.xid, t.packed FROM ${move}.outbox t
WHERE t.link = ${linkOfK} AND ${versionMatches}
  AND (t.epoch, t.counter) = (SELECT t.epoch, t.counter FROM ${state}.versions t WHERE ${versionMatches})
ORDER BY t.packed IS NULL LIMIT 1

-- name: before_commit
  IF current_setting('switchback.captured', true) = 'on' THEN
    PERFORM ${code}.pack_ahead();
  END IF;
