-- What a readmit must compare. A record that changes is in a store's outbox, and then in its journal. A mark, which both stores keep,
-- says that each holds all that the other's journal names up to a place. So two disks with a mark in common can differ only after it.

-- name: functions
-- Raises one of our sequences, which nextval may not: that would change lastval() in an application's session. Undoing
-- the block frees the lock, and leaves the sequence raised.
-- In a queue for that lock each would get it while asleep, and on a busy server hold up the rest until it had a processor.
CREATE FUNCTION ${code}.count_up(_counter regclass, _by bigint) RETURNS bigint
LANGUAGE plpgsql SET lock_timeout = 0 SET search_path = pg_catalog, pg_temp AS $switchback$
DECLARE
  _reached bigint;
BEGIN
  FOR _tries IN 1 .. 100 LOOP
    EXIT WHEN pg_try_advisory_xact_lock(${slotLocks}, _counter::integer);
    PERFORM CASE WHEN _tries < 100 THEN pg_sleep(0.001) ELSE pg_advisory_xact_lock(${slotLocks}, _counter::integer) END;
  END LOOP;
  _reached := setval(_counter, coalesce(pg_sequence_last_value(_counter), 0) + _by);
  RAISE SQLSTATE 'SB000';
EXCEPTION WHEN SQLSTATE 'SB000' THEN
  RETURN _reached;
END $switchback$;

CREATE FUNCTION ${code}.note_changed(_link integer, _keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF cardinality(_keys) > 0 THEN
    INSERT INTO ${move}.journal VALUES (_link, ${code}.count_up(${placesName}, cardinality(_keys)), _keys::text);
  END IF;
END $switchback$;

-- For a store that stops posting its writes. The fences must be locked.
CREATE FUNCTION ${code}.break_journal(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  UPDATE ${move}.marks SET whole_after = 9223372036854775807 WHERE link = _link;
END $switchback$;

-- The readmit from which the new store has been the mirror on this disk. All that is older reaches it by the copy.
CREATE FUNCTION ${code}.first_mark(_link integer) RETURNS bigint LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (SELECT min(readmit) FROM ${move}.marks WHERE link = _link);
END $switchback$;

-- Null unless the store has finished that readmit, and has neither restarted nor gone on alone since. An attach leaves the old
-- store's readmit as it was. An earlier place may commit later, but the other store holds its records before it is drawn.
CREATE FUNCTION ${code}.journal_end(_link integer, _readmit bigint) RETURNS bigint LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (SELECT coalesce((SELECT place FROM ${move}.journal WHERE link = _link ORDER BY place DESC LIMIT 1), 0)
          FROM ${move}.links WHERE link = _link AND readmit <= _readmit AND NOT reconciling
            AND (SELECT bool_and(epoch >= _readmit AND NOT alone) FROM ${code}.valid_fences WHERE link = _link));
END $switchback$;

-- The journal keeps as many keys as there are version rows. A disk that lacks more than that is no dearer to compare whole.
CREATE FUNCTION ${code}.set_mark(_link integer, _readmit bigint, _in_old bigint, _in_new bigint, _least_kept bigint) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '2s' AS $switchback$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _forgotten bigint;
BEGIN
  IF NOT pg_try_advisory_xact_lock_shared(${carrierLock}) THEN
    RETURN false;
  END IF;
  INSERT INTO ${move}.marks AS m (link, readmit, in_old, in_new) SELECT _link, _readmit, _in_old, _in_new WHERE ${code}.journal_end(_link, _readmit) IS NOT NULL
  ON CONFLICT (link, readmit) DO UPDATE SET in_old = greatest(m.in_old, excluded.in_old), in_new = greatest(m.in_new, excluded.in_new);
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  IF ${isOld} THEN
    PERFORM ${code}.trim_decisions(_link, _in_old);
  END IF;
  _forgotten := CASE WHEN ${isOld} THEN _in_old ELSE _in_new END - greatest(_least_kept, (SELECT reltuples::bigint FROM pg_class WHERE oid = ${versionsName}::regclass));
  DELETE FROM ${move}.journal WHERE link = _link AND place <= _forgotten;
  IF FOUND THEN
    UPDATE ${move}.marks SET whole_after = _forgotten WHERE link = _link AND whole_after < _forgotten;
  END IF;
  RETURN true;
END $switchback$;

-- This store's versions of these records. With _living, of those alone that it has.
CREATE FUNCTION ${code}.versions_of(_link integer, _epoch bigint, _keys text, _living boolean) RETURNS ${code}.parcel
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _parcel ${code}.parcel;
BEGIN
  PERFORM ${code}.require_reconciling(_link, _epoch);
  SELECT count(*), NULL, array_agg(ROW(${keyOfK})::${code}.key), array_agg(coalesce(v.epoch, 0)), array_agg(coalesce(v.counter, 0)) INTO _parcel
  FROM unnest(_keys::${code}.key[], CASE WHEN _living THEN ${code}.have_roots(_keys::${code}.key[]) END) k(${keyNames}, present)
  LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true
  WHERE NOT _living OR k.present OR ${code}.has_record(ROW(${keyOfK}));
  RETURN _parcel;
END $switchback$;

-- A page of the records that the journal names after a place, with their present versions. There are no more once ends is null.
CREATE FUNCTION ${code}.list_changed(_link integer, _epoch bigint, _marked bigint, _place bigint, _size integer, OUT ends text[], OUT parcel ${code}.parcel)
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
DECLARE
  _last bigint;
BEGIN
  IF NOT EXISTS (SELECT FROM ${move}.marks WHERE link = _link AND readmit = _marked AND whole_after <= _place) THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'its journal has just been trimmed';
  END IF;
  _last := (SELECT place + _size FROM ${move}.journal WHERE link = _link AND place > _place ORDER BY place LIMIT 1);
  ends := (SELECT ARRAY[_last::text] WHERE EXISTS (SELECT FROM ${move}.journal WHERE link = _link AND place > _last));
  parcel := ${code}.versions_of(_link, _epoch, ARRAY(
    SELECT DISTINCT unnest(keys::${code}.key[]) FROM ${move}.journal WHERE link = _link AND place > _place AND place <= _last)::text, false);
END $switchback$;

-- name: marks
SELECT readmit, in_old, in_new, whole_after FROM ${move}.marks WHERE link = ? ORDER BY readmit
