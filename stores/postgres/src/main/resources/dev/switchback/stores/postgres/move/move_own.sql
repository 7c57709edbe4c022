-- The short way of a lone write: it packs its own parcel, and the mirror stores that one record. Each step only ever declines, having
-- changed nothing, and the entry in the outbox then goes the way of move_outbox.sql, which has the last word on everything unusual.

-- name: functions
-- Whether it has stored the record, as a version that it did not have. The stamp is the version's epoch, so no first mark is later.
CREATE FUNCTION ${code}.land_own(_link integer, _epoch bigint, _counter bigint, _key text, _written text, _amendment text, _sequences text)
RETURNS boolean LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  k ${code}.key;
  _given ${code}.record;
  _after ${code}.record;
  _quiet boolean;
  _stored boolean;
  _outer text;
  _ignored text;
BEGIN
  _ignored := pg_advisory_xact_lock_shared(${structureLock});
  _ignored := pg_advisory_xact_lock_shared(${fenceLock});
  IF _amendment::integer <> ${code}.amendment() OR ${code}.owes() THEN
    RETURN false;
  END IF;
  k := _key;
  _given := _written;
  _ignored := set_config(${landing}, 'on', true);
  _ignored := ${code}.lock_link(_link);
  IF NOT ${isOld} THEN
    _ignored := set_config('lock_timeout', '1ms', true);
  END IF;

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
    SET CONSTRAINTS ALL DEFERRED;
    _ignored := ${code}.store_exactly_one(k, _given);
    SET CONSTRAINTS ALL IMMEDIATE;
    _after := ${loadOld};
  END IF;
  IF NOT ${code}.same(_given, _after) THEN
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

CREATE FUNCTION ${code}.clear_own(_link integer, _parts text[], _epochs bigint[], _counters bigint[])
RETURNS boolean LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
DECLARE
  _keys ${code}.key[] := ${code}.keys_of(_parts);
  _stamps bigint[];
  _place integer;
  k ${code}.key;
BEGIN
  IF NOT ${isOld} THEN
    FOR _i IN 1 .. cardinality(_keys) LOOP
      k := _keys[_i];
      _place := (${sliceOfK}) % ${buckets} + 1;
      _stamps[_place] := least(_stamps[_place], _epochs[_i]);
    END LOOP;
  END IF;
  RETURN ${code}.clear_entries(_link, _stamps, _keys, _epochs, _counters);
END $switchback$;

CREATE FUNCTION ${code}.holds_transactions(_link integer) RETURNS boolean
LANGUAGE plpgsql STABLE SET enable_seqscan = off SET enable_bitmapscan = off SET plan_cache_mode = force_generic_plan SET lock_timeout = '2s' AS $switchback$
DECLARE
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
SELECT CASE WHEN f.authority AND f.boot = (SELECT token FROM ${code}.running) THEN f.epoch END AS epoch,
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
      INSERT INTO ${move}.outbox VALUES (_link, ${keyOfK}, _answer.epoch, _answer.counter, 0)
      RETURNING NOT EXISTS (SELECT FROM ${move}.outbox t WHERE t.link = _link AND ${versionMatches} AND t.xid <> 0)
        AND (${isOld} OR NOT EXISTS (SELECT FROM ${move}.misfits t WHERE ${versionMatches})) INTO _apart;
      -- What the user's deferred triggers write is part of this transaction too.
      IF _apart AND _stored IS NOT TRUE THEN
        _ignored := CASE WHEN ${state}.zone() IS NOT NULL THEN set_config('TimeZone', ${state}.zone(), true) END;
        SET CONSTRAINTS ALL IMMEDIATE;
        _ignored := CASE WHEN ${state}.zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END;
      END IF;
      IF _apart AND current_setting('switchback.captured', true) IS DISTINCT FROM 'on' AND coalesce(pg_column_size(_after), 0) <= ${ownBytes}
         AND (${rowsAreRecords} OR (${code}.read_out(ARRAY[k]))._unfit = '{}') THEN
        _answer.parcel := ARRAY[k::text, _after::text, ${code}.amendment()::text, CASE WHEN ${hasSequences} THEN ${code}.sequences()::text END];
        IF octet_length(_answer.parcel[2]) > ${ownBytes} THEN
          _answer.parcel := NULL;
        END IF;
      END IF;
    END;
  END IF;
