-- All that separate clients have asked of a shard in one tick, where nothing of the user's runs. It answers as routed.sql would.
-- Each write is decided in memory, in order. Where folding.sql allows it, only a record's last state is stored.
--
-- Each statement looks a record up once, however many ask for it. While an old snapshot is open, a hot record's rows have thousands of
-- dead versions, which every look-up walks.

-- name: signature
-- The operations are the writes, which _kinds counts, and then the reads. It gives no row, and has done nothing, if the tables
-- need routed.sql. Rows with the number 0 are no replies: ROUNDS has as its counter how many rounds of storing it took, and each
-- state that was STORED has in place of a key what hand_over gave.
CREATE FUNCTION ${code}.serve(
  _kinds text[], _parts text[], _epochs bigint[], _bodies text[], _matches text[], _none_matches text[],
  _row_wait_ms integer, _allowed_bytes bigint)
RETURNS SETOF ${code}.result LANGUAGE plpgsql

-- name: declining
${signature} AS $switchback$
BEGIN
END $switchback$;

-- name: function
${signature} AS $switchback$
#variable_conflict use_column
DECLARE
  _pinned text := ${pinSession};
  _ignored text := concat(pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${fenceLock}),
                          set_config('lock_timeout', _row_wait_ms::text, true));
  _fences bigint[] := ${code}.epochs();
  _writes integer := cardinality(_kinds);
  _has_standbys boolean := current_setting('synchronous_standby_names') <> '';
  _all ${code}.key[];
  _left integer[];
  _later integer[];
  _rounds integer := 0;
  _found record;
  _result ${code}.result;
  _rules smallint[];

  -- The record in hand, and the write.
  k ${code}.key;
  _present boolean;
  _shown boolean;
  _epoch bigint;
  _counter bigint;
  _is_unstored boolean;
  _basis record;
  _has_basis boolean;
  _is_locked boolean;
  _waits boolean;
  _kind text;
  _if_match text[];
  _if_none_match text[];
  _tags text[];
  _outcome text;
  _body jsonb;
  _given ${code}.record;
  _current ALIAS FOR _given;
  _record ALIAS FOR _given;
  _after ${code}.record;
  _stored boolean;

  -- What a round stores, with a place for each record.
  _count integer;
  _keys ${code}.key[];
  _wanted ${code}.record[];
  _applied ${code}.result[];
  _had_rows boolean[];
  _had_counters bigint[];
  _records ${code}.record[];
  _bumped bigint;
  _shared_only ${code}.key[];
BEGIN
  ${pinTheRest}
  IF NOT (${runsNothing}) THEN
    RETURN;
  END IF;
  FOR _n IN 1 .. cardinality(_epochs) LOOP
    _all[_n] := ${code}.one_key_of(_parts[(_n - 1) * ${keyWidth} + 1:_n * ${keyWidth}]);
  END LOOP;

  -- The reads come first, so they show only what has been committed.
  IF cardinality(_epochs) > _writes THEN
    FOR _result IN
      SELECT unnest(numbers) + _writes, outcome, epoch, counter, record, NULL
      FROM (SELECT k.numbers, CASE WHEN ${readIsStale} THEN 'STALE' END AS outcome, ${shownEpoch} AS epoch, coalesce(v.counter, 0) AS counter,
                   to_json(${loadAuthority})::text AS record
            FROM (SELECT ${keyNames}, asked, array_agg(n) AS numbers
                  FROM unnest(_all[_writes + 1:], _epochs[_writes + 1:]) WITH ORDINALITY k(${keyNames}, asked, n) GROUP BY ${keyNames}, asked) k
            LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true
            OFFSET 0) found
    LOOP
      _result.outcome := coalesce(_result.outcome, CASE WHEN _result.record IS NULL THEN 'NOT_FOUND' ELSE 'FOUND' END);
${giveResult}
    END LOOP;
    IF _has_standbys THEN
      _ignored := ${code}.require_confirmed(ARRAY(SELECT DISTINCT unnest(_all[_writes + 1:])));
    END IF;
  END IF;

  -- In the order of their keys, so that two calls do not deadlock.
  PERFORM FROM (SELECT DISTINCT ${keyNames} FROM unnest(_all[:_writes], _epochs[:_writes]) k(${keyNames}, asked)
                WHERE NOT ${readIsStale} ORDER BY ${keyNames}) k,
    LATERAL (SELECT FROM ${root} t WHERE ${rootMatches} FOR NO KEY UPDATE) locked;

  LOOP
    k := NULL;
    _count := 0;
    FOR _found IN
      SELECT unnest(numbers) AS n, key, fence, epoch, counter, present, shown
      FROM (SELECT k.numbers, ROW(${keyOfK})::${code}.key AS key, ${epochOfK} AS fence, ${shownEpoch} AS epoch, coalesce(v.counter, 0) AS counter,
                   (SELECT true FROM ${root} t WHERE ${rootMatches}) IS NOT NULL AS present, ${givesRecord} AS shown
            FROM (SELECT ${keyNames}, array_agg(n::integer ORDER BY n) AS numbers FROM unnest(_all[:_writes]) WITH ORDINALITY k(${keyNames}, n)
                  WHERE _left IS NULL OR n = ANY (_left) GROUP BY ${keyNames}) k
            LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true
            ORDER BY ${keyOfK} OFFSET 0) found
    LOOP
      IF ${writeIsStale} THEN
        RETURN NEXT ROW(_found.n, 'STALE', 0::bigint, 0::bigint, NULL, NULL)::${code}.result;
        CONTINUE;
      ELSIF (k = _found.key) IS NOT TRUE THEN
        k := _found.key;
        _present := _found.present;
        _shown := _present AND _found.shown;
        _epoch := _found.epoch;
        _counter := _found.counter;
        _is_unstored := false;
        _has_basis := false;
        _is_locked := false;
        _waits := false;
      ELSIF _waits THEN
        _later := _later || _found.n;
        CONTINUE;
      END IF;

      _kind := _kinds[_found.n];
      _if_match := string_to_array(_matches[_found.n], ',');
      _if_none_match := string_to_array(_none_matches[_found.n], ',');
      _tags := ${tags};
      _outcome := ${outcome};
      IF _outcome NOT IN ('CREATED', 'UPDATED', 'DELETED') THEN
        -- As in decide(). A state that is yet to be stored makes the commit wait anyway.
        IF _outcome = 'NOT_FOUND' AND NOT _is_unstored THEN
          PERFORM FROM ${state}.versions t WHERE ${versionMatches} FOR KEY SHARE;
        ELSIF _outcome = 'PRECONDITION_FAILED' AND NOT _is_unstored AND _has_standbys THEN
          _ignored := ${code}.require_confirmed(ARRAY[k]);
        END IF;
        RETURN NEXT ROW(_found.n, _outcome, 0::bigint, 0::bigint, NULL, NULL)::${code}.result;
        CONTINUE;
      END IF;

      IF _is_unstored THEN
${passOver}
        IF _waits THEN
          _later := _later || _found.n;
          CONTINUE;
        END IF;
        _result := _applied[_count];
        _result.record := CASE WHEN _shown THEN to_json(_given) END;
${giveResult}
      ELSE
        _count := _count + 1;
        _keys[_count] := k;
        _had_rows[_count] := _present;
        _had_counters[_count] := _counter;
        IF _kind = 'PATCH' THEN
          _given := ${loadOld};
        END IF;
      END IF;

      IF _kind <> 'PATCH' THEN
        _given := NULL;
      END IF;
      IF _kind <> 'DELETE' THEN
        _body := _bodies[_found.n]::jsonb;
${requesting}
      END IF;
      _is_unstored := true;
      _present := _kind <> 'DELETE';
      _shown := _present;
      _epoch := _found.fence;
      _counter := _counter + 1;
      _wanted[_count] := _given;
      _applied[_count] := ROW(_found.n, _outcome, _epoch, _counter, NULL, NULL)::${code}.result;
    END LOOP;
    EXIT WHEN _count = 0;
    _rounds := _rounds + 1;

    -- A record with no root row to lock, or one whose other tables plain SQL wrote, can have changed since the
    -- look above. Every writer raises the counter, so this compare-and-set notices.
    INSERT INTO ${state}.versions AS v
    SELECT ${keyNames}, epoch, counter, ${mirror} FROM unnest(_keys, _applied)
    ON CONFLICT (${keyNames}) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter, mirrored = excluded.mirrored
    WHERE v.counter = _had_counters[array_position(_keys, ROW(${keyOfV})::${code}.key)];
    GET DIAGNOSTICS _bumped = ROW_COUNT;
    IF _bumped <> _count THEN
      RAISE serialization_failure USING MESSAGE = 'another writer came first';
    END IF;

${beginRequest}
${store}
${endRequest}
${mirrorRound}
${mirrorNoted}
    FOR _i IN 1 .. _count LOOP
      k := _keys[_i];
      _after := _records[_i];
      _result := _applied[_i];
      _result.record := to_json(${afterAsRead});
${giveResult}
      RETURN NEXT ROW(0, 'STORED', _result.epoch, _result.counter, NULL, CASE WHEN ${isHanded} THEN ${code}.hand_over(k, _after) END)::${code}.result;
    END LOOP;

    EXIT WHEN _later IS NULL;
    -- The commit checks the last round.
    _ignored := ${code}.require_deferred_rules();
    _left := _later;
    _later := NULL;
    _keys := NULL;
    _wanted := NULL;
    _applied := NULL;
    _records := NULL;
  END LOOP;

  -- Only now do the writes' locks keep new triggers and rules out.
  IF _rounds > 0 THEN
    IF NOT (${runsNothing}) OR ${rulesHaveChanged} THEN
      RAISE serialization_failure USING MESSAGE = 'the tables have just changed';
    END IF;
  END IF;
  RETURN NEXT ROW(0, 'ROUNDS', 0::bigint, _rounds::bigint, NULL, NULL)::${code}.result;
${leave}
END $switchback$;

-- name: runs_nothing
${isPlain} AND NOT ${code}.runs_users_code_when_planned() AND NOT ${wasBypassed} AND ${typesHold}

-- name: give_result
      _allowed_bytes := _allowed_bytes - coalesce(octet_length(_result.record), 0);
      IF _allowed_bytes < 0 THEN
        RAISE program_limit_exceeded USING MESSAGE = '${marker}';
      END IF;
      RETURN NEXT _result;

-- name: held
CASE WHEN _is_unstored THEN _wanted[_count] ELSE ${loadOld} END

-- name: store_rows
-- Where a record is one row.
${beginStoring}
    FOR _i IN 1 .. _count LOOP
      k := _keys[_i];
      _given := _wanted[_i];
      _after := NULL;
      IF _given.${firstKeyField} IS NULL THEN
        DELETE FROM ${root} t WHERE ${rootMatches};
      ELSIF NOT _had_rows[_i] THEN
        ${insert}
      ELSE
        ${bareUpdate}
        IF NOT FOUND THEN
          SELECT ${fields} INTO _after FROM ${root} t WHERE ${rootMatches};
        END IF;
      END IF;
      _records[_i] := _after;
    END LOOP;
${endStoring}

-- name: store_records
    IF ${goesAsASet} THEN
      _ignored := ${storeRound};
    ELSE
      FOR _i IN 1 .. _count LOOP
        _ignored := ${storeOne};
      END LOOP;
    END IF;
    _records := ${code}.load_old(_keys);
    _ignored := ${code}.require_kept(_keys, _wanted, _records);

-- name: mirror_round
    -- The form for a set costs about as much to start as that for one record costs three times.
    IF _count > 3 AND ${goesAsASet} THEN
      _ignored := ${code}.mirror_forward(_keys, _records);
    ELSE
      FOR _i IN 1 .. _count LOOP
        _ignored := ${code}.mirror_one(_keys[_i], _records[_i]);
      END LOOP;
    END IF;
