-- The short way of a lone write: it packs its own parcel, and the mirror stores that one record. Each step only ever declines, having
-- changed nothing, and the entry in the outbox then goes the way of move_outbox.sql, which has the last word on everything unusual.

-- name: functions
-- Null for a record that is large, or whose rows hold or may hold more than it can tell. _record will do if it _is_its_row: anything else may
-- depend on how money is spelled.
CREATE FUNCTION ${code}.pack_own(k ${code}.key, _record ${code}.record, _is_its_row boolean) RETURNS text[] LANGUAGE plpgsql ${moneyClause} AS $switchback$
DECLARE
  _read record;
  _written text;
BEGIN
  IF pg_column_size(_record) > ${ownBytes} OR ${hasAddedColumns} THEN
    RETURN NULL;
  END IF;
  IF _is_its_row IS NOT TRUE THEN
    _read := ${code}.read_out(ARRAY[k]);
    IF _read._unfit <> '{}' THEN
      RETURN NULL;
    END IF;
    _record := _read._records[1];
  END IF;
  _written := _record;
  RETURN CASE WHEN coalesce(octet_length(_written), 0) <= ${ownBytes}
    THEN ARRAY[k::text, _written, ${code}.amendment()::text, CASE WHEN ${hasSequences} THEN ${code}.sequences()::text END] END;
END $switchback$;

-- Whether it has stored the record, as a version that it did not have. The stamp is the version's epoch, so no first mark is later.
CREATE FUNCTION ${code}.land_own(_link integer, _epoch bigint, _counter bigint, _key text, _written text, _amendment text, _sequences text)
RETURNS boolean LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _pinned text := ${pinSession};
  k ${code}.key;
  _given ${code}.record;
  _after ${code}.record;
  _quiet boolean;
  _stored boolean;
  _ignored text := concat(pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${carrierLock}),
                          set_config(${landing}, 'on', true), ${pinMoney});
BEGIN
  IF _amendment::integer <> ${code}.amendment() OR ${code}.owes() THEN
    RETURN false;
  END IF;
  IF NOT ${isOld} THEN
    _ignored := ${code}.guard_landing();
  END IF;
  k := _key;
  _given := ${code}.exact_record_of(_written);
  _ignored := ${code}.lock_link(_link);
  _ignored := set_config('lock_timeout', '1ms', true);

  INSERT INTO ${state}.versions AS v
  SELECT ${keyOfK}, _epoch, _counter, 0 FROM ${code}.valid_fences f
  WHERE f.slice = ${sliceOfK} AND f.link = _link AND f.epoch = _epoch AND NOT f.authority
    AND NOT EXISTS (SELECT FROM ${move}.horizons h WHERE h.slice = ${sliceOfK} AND (_epoch, _counter) <= (h.epoch, h.counter))
    AND ${isUsual}
  ON CONFLICT (${keyNames}) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter
  WHERE (v.epoch, v.counter) < (excluded.epoch, excluded.counter)
  RETURNING ${isQuiet} INTO _quiet;
  IF NOT FOUND THEN
    RETURN false;
  END IF;

  IF _quiet AND _written IS NOT NULL THEN
${update}
  END IF;
  IF _stored IS NOT TRUE THEN
    IF NOT ${isOld} AND ${code}.ties() <> '{}' THEN
      RAISE feature_not_supported;
    END IF;
    SET CONSTRAINTS ALL DEFERRED;
    _ignored := set_config(${keysBeingPut}, ARRAY[k]::text, true);
    _ignored := ${code}.store_exactly_one(k, _given);
    SET CONSTRAINTS ALL IMMEDIATE;
    _ignored := set_config(${keysBeingPut}, '', true);
    -- Only land keeps a note of that.
    IF current_setting(${reached}, true) <> '' THEN
      RAISE feature_not_supported;
    END IF;
    _after := ${loadOld};
  END IF;
  IF (_given *= _after OR ${code}.same(_given, _after)) IS NOT TRUE THEN
    RAISE check_violation;
  END IF;
  _ignored := ${code}.note_changed(_link, ARRAY[k]);
  IF ${hasSequences} THEN
    _ignored := ${code}.note_sequences(_link, _sequences::bigint[]);
  END IF;
  _ignored := ${hearWarnings};
  RETURN true;
EXCEPTION WHEN OTHERS THEN
  RETURN false;
END $switchback$;

-- The old store clears many at a time. In the new one a client waits, so it is one statement for each, which locks the stamp that it checks.
CREATE FUNCTION ${code}.clear_own(_link integer, _parts text[], _epochs bigint[], _counters bigint[])
RETURNS boolean LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _pinned text := ${pinSession};
  _keys ${code}.key[] := CASE WHEN cardinality(_epochs) = 1 THEN ARRAY[${code}.one_key_of(_parts)] ELSE ${code}.keys_of(_parts) END;
  _ignored text := ${pinMoney};
  k ${code}.key;
BEGIN
  IF ${isOld} THEN
    -- Those came from a database that this one has been put back in the place of, and hold nothing that SQL has written here since.
    IF (SELECT max(epoch) FROM ${code}.valid_fences WHERE link = _link) < ANY (_epochs) THEN
      RETURN false;
    END IF;
    RETURN ${code}.clear_entries(_link, NULL, _keys, _epochs, _counters);
  END IF;
  _ignored := concat(set_config('synchronous_commit', 'off', true), pg_advisory_xact_lock_shared(${structureLock}));
  FOR _i IN 1 .. cardinality(_keys) LOOP
    k := _keys[_i];
    DELETE FROM ${move}.outbox t
    WHERE t.link = _link AND ${versionMatches} AND (t.epoch, t.counter) <= (_epochs[_i], _counters[_i])
      AND EXISTS (SELECT FROM ${move}.fences f WHERE f.slice = ${sliceOfK} AND f.stamp = _epochs[_i] FOR SHARE);
    IF NOT FOUND THEN
      RETURN false;
    END IF;
    _ignored := ${code}.note_changed(_link, ARRAY[k]);
  END LOOP;
  RETURN true;
END $switchback$;

CREATE FUNCTION ${code}.holds_transactions(_link integer) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _pinned text := ${pinSession};
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
BEGIN
  RETURN EXISTS (SELECT FROM ${move}.outbox WHERE link = _link AND xid <> 0);
END $switchback$;

-- name: usual_in_old
-- With no mark, its disk may be from before the move.
NOT EXISTS (SELECT FROM ${move}.refused t WHERE ${versionMatches} AND (t.epoch, t.counter) >= (_epoch, _counter))
    AND EXISTS (SELECT FROM ${move}.marks m WHERE m.link = _link)

-- name: usual_in_new
NOT EXISTS (SELECT FROM ${move}.misfits t WHERE ${versionMatches})

-- name: fence
-- For one_record.sql. Only the new store undoes writes.
SELECT CASE WHEN f.authority AND ${fenceIsValid} THEN f.epoch END AS epoch,
       CASE WHEN f.alone THEN NULL WHEN ${isOld} THEN 0 ELSE (SELECT coalesce(max(id), 0) FROM ${move}.undone) END AS mark,
       NULL::boolean AS misfits_refused
FROM ${move}.fences f, ${state}.state WHERE f.slice = ${sliceOfK} AND generation = ${generation}

-- name: after_write
  -- An authority's stamp is its epoch. A record that a transaction ties to others must travel with them.
  IF _answer.mark IS NOT NULL THEN
    DECLARE
      _link integer := ${sliceOfK} / ${buckets};
      _apart boolean;
    BEGIN
      -- What the user's deferred triggers write is part of this transaction too.
      IF _stored IS NOT TRUE THEN
        _ignored := CASE WHEN ${state}.zone() IS NOT NULL THEN set_config('TimeZone', ${state}.zone(), true) END;
        SET CONSTRAINTS ALL IMMEDIATE;
        _ignored := CASE WHEN ${state}.zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END;
        ${pinAgain}
      END IF;
      IF NOT ${isOld} AND (current_setting('switchback.captured', true) = 'on' OR _stored IS NOT TRUE AND ${code}.triggers_changed_more()) THEN
        _ignored := ${code}.post(ARRAY[k], true);
      ELSE
        IF NOT ${isOld} THEN
          _ignored := concat(${code}.require_settled(ARRAY[k]), ${code}.require_undoable(), CASE WHEN _stored IS NOT TRUE THEN ${code}.require_reads_settled(k) END);
        ELSIF current_setting('switchback.captured', true) = 'on' THEN
          _ignored := ${code}.keep_to_link(_link);
        END IF;
        INSERT INTO ${move}.outbox VALUES (_link, ${keyOfK}, _answer.epoch, _answer.counter, 0)
        RETURNING NOT EXISTS (SELECT FROM ${move}.outbox t WHERE t.link = _link AND ${versionMatches} AND t.xid <> 0)
          AND (${isOld} OR NOT EXISTS (SELECT FROM ${move}.misfits t WHERE ${versionMatches})) INTO _apart;
      END IF;
      IF _apart AND current_setting('switchback.captured', true) IS DISTINCT FROM 'on' THEN
        _answer.parcel := ${code}.pack_own(k, _after, ${rowsAreRecords} AND _stored);
      END IF;
    END;
  END IF;
