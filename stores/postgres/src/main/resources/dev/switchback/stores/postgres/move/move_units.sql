-- How much travels in one parcel. A transaction goes whole, or a restore of its store between two parcels would keep a
-- part of it.

-- name: functions
-- The length of these records' text, or as much of it as passes _most.
CREATE FUNCTION ${code}.bytes_of(_keys ${code}.key[], _most bigint) RETURNS bigint
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _bytes bigint := 0;
BEGIN
  FOR _from IN 1 .. cardinality(_keys) BY 16 LOOP
    _bytes := _bytes + octet_length((${code}.read_out(_keys[_from:_from + 15]))._records::text);
    EXIT WHEN _bytes > _most;
  END LOOP;
  RETURN _bytes;
END $switchback$;

-- Whether an agent can hold them, and the other store can store them within one call.
CREATE FUNCTION ${code}.is_portable(_keys ${code}.key[]) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN CASE WHEN cardinality(_keys) > ${unitRecords} THEN false
              ELSE ${code}.bytes_of(_keys, ${unitBytes}) <= ${unitBytes} END;
END $switchback$;

CREATE FUNCTION ${code}.require_portable(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF NOT ${code}.is_portable(_keys) THEN
    RAISE program_limit_exceeded USING HINT = 'Split it up.', MESSAGE = format(
      'switchback: until contract, one transaction may write %s records of %s in all',
      ${unitRecords}, pg_size_pretty(${unitBytes}::bigint));
  END IF;
END $switchback$;

-- In the old store: one that no agent could hold would stop its link. Reading a record costs as much as it is long, so
-- this does it only if the statement _wrote_much, and at every 64th version of one that grows by small rows.
CREATE FUNCTION ${code}.require_carriable(_keys ${code}.key[], _wrote_much boolean) RETURNS void
LANGUAGE plpgsql AS $switchback$
BEGIN
  IF EXISTS (
    SELECT FROM (SELECT k.* FROM unnest(_keys) k
                 WHERE (SELECT _wrote_much OR counter % 64 = 0 FROM ${state}.versions t WHERE ${versionMatches})
                   AND (SELECT NOT alone FROM ${move}.fences WHERE slice = ${sliceOfK}) OFFSET 0) k
    WHERE ${code}.fitting(ARRAY[ROW(k.*)::${code}.key], ${recordBytes}) IS NOT NULL)
  THEN
    RAISE program_limit_exceeded USING HINT = 'Make it smaller, or write it once the move has ended.',
      MESSAGE = format('switchback: during a move, a record may take %s as text',
        pg_size_pretty(${recordBytes}::bigint));
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.is_bulk(_xid bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN EXISTS (SELECT FROM ${move}.outbox WHERE xid = _xid AND xid <> 0 OFFSET ${unitRecords});
END $switchback$;

-- Their records that are still in the outbox.
CREATE FUNCTION ${code}.posted_by(_link integer, _xids bigint[]) RETURNS ${code}.key[]
LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ARRAY(
    SELECT DISTINCT ROW(${keyOfK})::${code}.key FROM unnest(_xids) x(id),
      LATERAL (SELECT * FROM ${move}.outbox WHERE xid = x.id AND xid <> 0 OFFSET 0) k
    WHERE k.link = _link);
END $switchback$;

-- A record travels as its last writer left it, so transactions that share one are tied together. Bulk work is tied to
-- none.
CREATE FUNCTION ${code}.tied_to(_link integer, _xid bigint) RETURNS bigint[] LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE tied(id) AS (
      SELECT _xid
      UNION
      SELECT other.xid FROM tied, LATERAL (
        SELECT DISTINCT e.xid FROM unnest(${code}.posted_by(_link, ARRAY[tied.id])) k,
          LATERAL (SELECT xid FROM ${move}.outbox t WHERE link = _link AND ${versionMatches} OFFSET 0) e
        WHERE e.xid NOT IN (0, tied.id) OFFSET 0) other
      WHERE NOT ${code}.is_bulk(other.xid))
    SELECT id FROM tied LIMIT 100);
END $switchback$;

-- The first _taken of these records, with the rest of their transactions. It ends with the transaction that fills a
-- parcel. Only one that no parcel can hold goes in parts.
CREATE FUNCTION ${code}.whole_transactions(_link integer, _wanted ${code}.key[], OUT _keys ${code}.key[],
  OUT _taken integer)
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _entry record;
  _done bigint[] := '{}';
  _tied bigint[];
  _unit ${code}.key[];
  _bytes bigint := 0;
BEGIN
  _keys := '{}';
  _taken := cardinality(_wanted);
  FOR _entry IN
    SELECT min(k.ordinality) AS place, e.xid FROM unnest(_wanted) WITH ORDINALITY k,
      LATERAL (SELECT xid FROM ${move}.outbox t WHERE link = _link AND ${versionMatches} OFFSET 0) e
    WHERE e.xid <> 0 GROUP BY e.xid ORDER BY 1, 2
  LOOP
    CONTINUE WHEN _entry.xid = ANY (_done);
    IF _bytes > ${parcelBytes} OR cardinality(_keys) >= 1000 THEN
      -- The first record goes in any case, or one that very many have written would never go.
      _taken := greatest(_entry.place - 1, 1);
      EXIT;
    END IF;
    _tied := ARRAY[_entry.xid];
    _unit := CASE WHEN NOT ${code}.is_bulk(_entry.xid) THEN ${code}.posted_by(_link, _tied) END;
    IF (CASE WHEN _unit IS NOT NULL THEN ${code}.is_portable(_unit) END) THEN
      _tied := ${code}.tied_to(_link, _entry.xid);
      IF cardinality(_tied) > 1 THEN
        IF ${code}.is_portable(${code}.posted_by(_link, _tied)) THEN
          _unit := ${code}.posted_by(_link, _tied);
        ELSE
          _tied := ARRAY[_entry.xid];
        END IF;
      END IF;
      _keys := _keys || _unit;
      _bytes := _bytes + ${code}.bytes_of(_unit, ${parcelBytes});
    END IF;
    _done := _done || _tied;
  END LOOP;
  _keys := ARRAY(SELECT unnest(_wanted[:_taken]) UNION SELECT unnest(_keys));
END $switchback$;
