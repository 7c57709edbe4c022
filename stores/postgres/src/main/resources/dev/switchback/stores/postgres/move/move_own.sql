-- The short way of a lone write: it packs its own parcel, and the other store takes that record. Each step only ever
-- declines, having changed nothing, and the write then goes the way of move_outbox.sql or move_decisions.sql,
-- which has the last word on everything unusual.

-- name: functions
-- Null for a record that is large, or whose rows hold or may hold more than it can tell. _record will do if it
-- _is_its_row: anything else may depend on how money is spelled.
CREATE FUNCTION ${code}.pack_own(k ${code}.key, _record ${code}.record, _is_its_row boolean) RETURNS text[] LANGUAGE plpgsql ${moneyClause} AS $switchback$
DECLARE
  _read record;
  _written text;
BEGIN
  IF pg_column_size(_record) > ${ownBytes} OR ${hasAddedColumns} THEN
    PERFORM ${code}.require_added_read_back(ARRAY[k]) WHERE ${hasAddedColumns};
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

-- In the new store: what pack would make of that, with no statement. An authority's stamp is its epoch.
CREATE FUNCTION ${code}.parcel_of_own(k ${code}.key, _epoch bigint, _counter bigint, _own text[])
RETURNS ${code}.parcel LANGUAGE plpgsql STRICT AS $switchback$
DECLARE
  _stamps bigint[] := array_fill(NULL::bigint, ARRAY[${buckets}]) || _own[3]::bigint;
BEGIN
  _stamps[${sliceOfK} % ${buckets} + 1] := _epoch;
  RETURN ROW(1, _stamps, ARRAY[_own[1]], ARRAY[_epoch], ARRAY[_counter], ARRAY[_own[2]], '{}', NULL, _own[4], NULL)
    ::${code}.parcel;
END $switchback$;

-- As put does, where a delete's actions may stand. In the new store they may not, so there it fails if there are any.
CREATE FUNCTION ${code}.store_one(k ${code}.key, _given ${code}.record) RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _after ${code}.record;
  _stored boolean;
  _ignored text;
BEGIN
  IF _given.${firstKeyField} IS NOT NULL AND ${isQuiet} THEN
${update}
  END IF;
  IF _stored IS NOT TRUE THEN
    IF NOT ${isOld} AND ${code}.ties(${tablesOfKeys}) <> '{}' THEN
      RAISE feature_not_supported;
    END IF;
    SET CONSTRAINTS ALL DEFERRED;
    _ignored := set_config(${keysBeingPut}, ARRAY[k]::text, true);
    _ignored := ${code}.store_exactly_one(k, _given);
    _ignored := ${code}.fire_now('ALL');
    _ignored := set_config(${keysBeingPut}, '', true);
    -- Only land keeps a note of that.
    IF NOT ${isOld} AND current_setting(${reached}, true) <> '' THEN
      RAISE feature_not_supported;
    END IF;
    _after := ${loadOld};
  END IF;
  IF (_given *= _after OR ${code}.same(_given, _after)) IS NOT TRUE THEN
    PERFORM ${code}.require_same(ARRAY[k], ARRAY[_given], ARRAY[_after]);
  END IF;
END $switchback$;

-- Whether it has stored the record, as a version that it did not have. The stamp is the version's epoch, so no first mark is later.
CREATE FUNCTION ${code}.land_own(_link integer, _epoch bigint, _counter bigint, _key text, _written text, _amendment text, _sequences text)
RETURNS boolean LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _pinned text := ${pinSession};
  k ${code}.key;
  _ignored text := concat(pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${carrierLock}),
                          set_config(${landing}, 'on', true), ${pinMoney});
BEGIN
  IF _amendment::integer <> ${code}.amendment() OR ${code}.owes() OR ${code}.held_loads() IS NOT NULL THEN
    RETURN false;
  END IF;
  k := _key;
  _ignored := concat(CASE WHEN NOT ${isOld} THEN ${code}.lock_link(_link) END, set_config('lock_timeout', '1ms', true));

  INSERT INTO ${state}.versions AS v
  SELECT ${keyOfK}, _epoch, _counter, 0 FROM ${code}.valid_fences f
  WHERE f.slice = ${sliceOfK} AND f.link = _link AND ${code}.is_mirror_at(_epoch, f.epoch, f.authority)
    AND CASE WHEN ${isOld} THEN ${isQuiet} AND _written IS NOT NULL AND NOT EXISTS (SELECT FROM ${move}.added) ELSE
      NOT EXISTS (SELECT FROM ${move}.horizons h WHERE h.slice = ${sliceOfK} AND (_epoch, _counter) <= (h.epoch, h.counter))
      AND NOT EXISTS (SELECT FROM ${move}.misfits t WHERE ${versionMatches}) END
  ON CONFLICT (${keyNames}) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter
  -- Only set_versions tells an index of a counter that is used again.
  WHERE ${code}.is_higher(excluded.epoch, excluded.counter, v.epoch, v.counter) AND v.counter <> excluded.counter;
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  _ignored := concat(
    ${code}.store_one(k, ${code}.exact_record_of(_written)), ${code}.note_changed(_link, ARRAY[k]),
    CASE WHEN NOT ${hasSequences} THEN NULL
         WHEN ${isOld} THEN ${code}.note_sequences_ahead(_link, _sequences::bigint[])
         ELSE ${code}.note_sequences(_link, _sequences::bigint[]) END,
    ${hearWarnings});
  IF ${code}.held_loads() IS NOT NULL THEN
    PERFORM ${code}.refuse_overtaken_landing();
  END IF;
  RETURN true;
EXCEPTION WHEN OTHERS THEN
  RETURN false;
END $switchback$;

-- The same in the old store, for the parcel of a sealed lone write.
CREATE FUNCTION ${code}.land_lone(_link integer, _parcel ${code}.parcel) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN _parcel.unfit OPERATOR(pg_catalog.=) '{}' AND ${code}.land_own(
    _link, (_parcel.epochs::bigint[])[1], (_parcel.counters::bigint[])[1], (_parcel.keys::pg_catalog.text[])[1],
    (_parcel.records::pg_catalog.text[])[1], (_parcel.stamps::pg_catalog.text[])[${buckets} OPERATOR(pg_catalog.+) 1],
    _parcel.sequences);
END $switchback$;

CREATE FUNCTION ${code}.clear_own(_link integer, _parts text[], _epochs bigint[], _counters bigint[])
RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _pinned text := ${pinSession};
  _ignored text := ${pinMoney};
BEGIN
  -- Those came from a database that this one has been put back in the place of, and hold nothing that SQL has written
  -- here since.
  IF (SELECT max(epoch) FROM ${code}.valid_fences WHERE link = _link) < ANY (_epochs) THEN
    RETURN false;
  END IF;
  RETURN ${code}.clear_entries(_link, ${code}.keys_of(_parts), _epochs, _counters);
END $switchback$;

-- name: fence
-- For one_record.sql.
SELECT CASE WHEN f.authority AND ${fenceIsValid} THEN f.epoch END AS epoch,
       CASE WHEN NOT f.alone THEN 0::bigint END AS mark,
       NULL::boolean AS misfits_refused
FROM ${move}.fences f, ${state}.state WHERE f.slice = ${sliceOfK} AND generation = ${generation}

-- name: after_write
  -- An authority's stamp is its epoch. A record that a transaction or a rule ties to others must travel with them.
  IF _answer.mark IS NOT NULL THEN
    DECLARE
      _link integer := ${sliceOfK} / ${buckets};
      _apart boolean;
      _only_its_row boolean;
    BEGIN
      -- What the user's deferred triggers write is part of this transaction too.
      IF _stored IS NOT TRUE THEN
        _ignored := CASE WHEN ${state}.zone() IS NOT NULL THEN set_config('TimeZone', ${state}.zone(), true) END;
        SET CONSTRAINTS ALL IMMEDIATE;
        _ignored := CASE WHEN ${state}.zone() IS NOT NULL THEN set_config('TimeZone', 'UTC', true) END;
        ${pinAgain}
      END IF;
      _ignored := CASE WHEN _answer.outcome = 'DELETED' OR NOT ${rowsAreRecords} THEN ${code}.forget_added(ARRAY[k]) END;
      IF ${isOld} THEN
        IF current_setting('switchback.captured', true) = 'on' THEN
          _ignored := ${code}.keep_to_link(_link);
        END IF;
        INSERT INTO ${move}.outbox VALUES (_link, ${keyOfK}, _answer.epoch, _answer.counter,
          CASE WHEN current_setting('switchback.captured', true) = 'on' THEN pg_current_xact_id()::text::bigint ELSE 0 END)
        RETURNING NOT EXISTS (SELECT FROM ${move}.outbox t
          WHERE t.link = _link AND ${versionMatches} AND t.xid + 0 <> 0) INTO _apart;
        IF _apart AND current_setting('switchback.captured', true) IS DISTINCT FROM 'on'
           AND NOT (${linksPerShard} > 1 AND ${code}.has_rule_across_links(NULL, false)) THEN
          _answer.parcel := ${code}.pack_own(k, _after, ${rowsAreRecords} AND _stored);
        ELSE
          _ignored := ${code}.forget_added(ARRAY[k]);
        END IF;
      ELSIF current_setting(${held}, true) <> ''
        AND current_setting('switchback.captured', true) IS DISTINCT FROM 'on' THEN
        -- The version's cmin counts the statements that wrote or locked before it, in any function too. Ours are the
        -- UPDATE, and the lock that all but a bare PUT take first.
        _only_its_row := _stored AND _answer.outcome = 'UPDATED' AND _commands::text
          = CASE WHEN _kind = 'PUT' AND coalesce(_if_match, _if_none_match) IS NULL THEN '1' ELSE '2' END;
        _ignored := concat(set_config(${lone}, k::text, true), set_config(${writtenLink}, _link::text, true),
                           set_config(${onlyItsRow}, concat(_only_its_row), true),
                           CASE WHEN _only_its_row AND ${rowsAreRecords} THEN set_config(
                             ${packed}, ${code}.parcel_of_own(k, _answer.epoch, _answer.counter,
                                                              ${code}.pack_own(k, _after, true))::text, true)
                                WHEN ${rowsAreRecords} THEN concat(${code}.forget_added(ARRAY[k])) END);
      ELSE
        _ignored := ${code}.post(ARRAY[k], true);
      END IF;
    END;
  ELSIF NOT ${isOld} THEN
    -- Its triggers may write a link that is still mirrored.
    _ignored := ${code}.hold_written(ARRAY[k]);
  END IF;
