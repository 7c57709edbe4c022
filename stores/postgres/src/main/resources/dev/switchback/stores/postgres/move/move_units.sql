-- How much travels in one parcel. A transaction goes whole, or a restore of its store between two parcels would keep a
-- part of it. What no parcel can hold goes by move_deposits.sql.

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

-- A record travels as its last writer left it, so transactions that share one are tied together. Gives those that are
-- tied to these records, and their records in any link. There are no _keys if that is too much for one parcel, or has been forgotten.
CREATE FUNCTION ${code}.tied_to(_link integer, _first ${code}.key[], _deposited pg_snapshot, OUT _xids bigint[],
  OUT _keys ${code}.key[])
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _fresh ${code}.key[] := _first;
  _further bigint[];
  _entries integer := 0;
BEGIN
  _xids := '{}';
  _keys := _fresh;
  WHILE _fresh <> '{}' LOOP
    _further := ARRAY(
      SELECT e.xid FROM unnest(_fresh) k, LATERAL (${writersOfK}) e EXCEPT SELECT unnest(_xids));
    _xids := _xids || _further;
    _fresh := ARRAY(
      SELECT ROW(${keyOfK})::${code}.key FROM unnest(_further) x(id),
        LATERAL (SELECT * FROM ${move}.outbox WHERE xid = x.id AND xid <> 0 OFFSET 0) k
      LIMIT ${tiedEntries} + 1);
    _entries := _entries + cardinality(_fresh);
    EXIT WHEN _entries > ${tiedEntries};
    _fresh := ARRAY(SELECT unnest(_fresh) EXCEPT SELECT unnest(_keys));
    _keys := _keys || _fresh;
  END LOOP;
  IF (CASE WHEN _entries > ${tiedEntries} THEN true
           WHEN ${linksPerShard} > 1 AND EXISTS (SELECT FROM unnest(_keys) k JOIN ${code}.backlogs ON link = ${linkOfK} AND untied) THEN true
           WHEN cardinality(_keys) > 1
           THEN ${code}.fitting(trim_array(_keys, 1), 2 * ${parcelBytes}) IS NOT NULL END) THEN
    _keys := NULL;
  END IF;
END $switchback$;

-- The first _taken of these records, with the rest of their transactions. It ends with the transaction that fills a
-- parcel, or with _bulk, at a record that is left to a deposit. Of the first _awaited it passes over those that must be
-- deposited first, and gives them as _held. With _rests it adds all that the other links have yet to settle.
CREATE FUNCTION ${code}.whole_transactions(_link integer, _wanted ${code}.key[], _awaited integer, _rests boolean,
  OUT _keys ${code}.key[], OUT _taken integer, OUT _held ${code}.key[], OUT _bulk boolean)
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _deposited pg_snapshot := ${code}.deposited(_link);
  _untied boolean := EXISTS (SELECT FROM ${code}.backlogs WHERE link = _link AND untied);
  _sent bigint[] := '{}';
  _large bigint[] := '{}';
  _xid bigint;
  _beneath ${code}.key[] := CASE WHEN _rests THEN ${code}.keys_of_others(_link, _deposited, ${tiedEntries} + 1) END;
  _tied record;
  _bytes bigint := 0;
  k ${code}.key;
BEGIN
  SELECT '{}', 0, '{}', false INTO _keys, _taken, _held, _bulk;
  IF cardinality(_beneath) > ${tiedEntries} THEN
    _untied := true;
  ELSIF _beneath <> '{}' THEN
    SELECT * INTO _sent, _beneath FROM ${code}.tied_to(_link, ARRAY(SELECT DISTINCT unnest(_beneath)), _deposited);
    _untied := _untied OR _beneath IS NULL;
  END IF;
  FOREACH k IN ARRAY _wanted LOOP
    IF _taken >= _awaited AND _deposited IS NOT NULL THEN
      _bulk := _bulk OR EXISTS (SELECT FROM ${move}.outbox t WHERE link = _link AND ${versionMatches} AND xid + 0 <> 0
                                  AND pg_visible_in_snapshot(xid::text::xid8, _deposited));
    END IF;
    EXIT WHEN _bulk AND _taken >= _awaited;
    -- Its writers are tied to each other, so one stands for all.
    _xid := (SELECT xid FROM (${writersOfK}) e LIMIT 1);
    IF _untied OR _xid = ANY (_large) THEN
      _held := _held || k;
    ELSIF _xid IS NULL THEN
      _keys := _keys || k;
    ELSIF _xid <> ALL (_sent) THEN
      EXIT WHEN _bytes > ${parcelBytes} OR cardinality(_keys) >= 1000;
      _tied := ${code}.tied_to(_link, ARRAY[k], _deposited);
      IF _tied._keys IS NULL THEN
        _large := _large || _tied._xids;
        _held := _held || k;
      ELSE
        _sent := _sent || _tied._xids;
        _keys := _keys || _tied._keys;
        _bytes := _bytes + CASE WHEN cardinality(_tied._keys) > 1 THEN ${code}.bytes_of(_tied._keys, ${parcelBytes})
                                ELSE 0 END;
      END IF;
    END IF;
    _bulk := _held <> '{}';
    _taken := _taken + 1;
  END LOOP;
  _keys := ARRAY(SELECT DISTINCT unnest(_keys || CASE WHEN _taken > cardinality(_held) THEN _beneath END));
END $switchback$;

-- name: writers
-- The transactions that have an entry for the record k, and are in no deposit.
SELECT xid FROM ${move}.outbox t WHERE link = ${linkOfK} AND ${versionMatches} AND xid + 0 <> 0
  AND pg_visible_in_snapshot(xid::text::xid8, _deposited) IS NOT TRUE LIMIT ${tiedEntries} + 1
