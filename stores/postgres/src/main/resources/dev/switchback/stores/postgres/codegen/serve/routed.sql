-- Reads and writes that come through routers. Each is one call and one transaction, so a paused agent holds no lock.

-- name: functions
CREATE TYPE ${code}.result AS (n integer, outcome text, epoch bigint, counter bigint, record text, key text[]);
CREATE TYPE ${code}.operation AS (
  ${keyDefinition}, n integer, round bigint, kind text, epoch bigint, stale boolean, body jsonb, if_match text[], if_none_match text[]);

-- Refuses a write of which the tables kept less than was given. A plain column may differ, as it would after
-- an INSERT: its type rounds, or a trigger of the user's changes it.
CREATE FUNCTION ${code}.require_kept(_keys ${code}.key[], _given ${code}.record[], _read ${code}.record[])
RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _g ${code}.record;
  _r ${code}.record;
  _knotted boolean := (SELECT NOT ${isPlain} AND ${code}.knotted() IS NOT NULL);
BEGIN
  FOR _i IN 1 .. cardinality(_keys) LOOP
    _g := _given[_i];
    _r := _read[_i];
    IF (_g.${firstKeyField} IS NULL) <> (_r.${firstKeyField} IS NULL) THEN
      PERFORM ${code}.refuse_cancelled();
    END IF;
    CONTINUE WHEN _g.${firstKeyField} IS NULL;
${keptChecks}
    IF _knotted THEN
${tiesKept}
    END IF;
  END LOOP;
END $switchback$;

-- Says whether the row was there. A cached plan that locks rows opens every partition, so among many this is
-- planned for its key.
CREATE FUNCTION ${code}.lock_partitioned_root(k ${code}.key) RETURNS boolean LANGUAGE plpgsql
SET plan_cache_mode = auto AS $switchback$
#variable_conflict use_column
BEGIN
  PERFORM FROM ${root} t WHERE ${rootMatches} FOR NO KEY UPDATE;
  RETURN FOUND;
END $switchback$;

-- Each round on such a table has one key. In a variable, that rules partitions out before they are opened.
CREATE FUNCTION ${code}.has_partitioned_root(k ${code}.key) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
  RETURN (SELECT true FROM ${root} t WHERE ${rootMatches}) IS NOT NULL;
END $switchback$;

-- Applies operations in order, a round at a time. Any error undoes them all. Those of separate clients share a round where
-- none can affect another: the tables are plain, no rule spans records, and their keys differ.
CREATE FUNCTION ${code}.write(
  _kinds text[], _parts text[], _epochs bigint[], _bodies text[], _if_match text[], _if_none_match text[],
  _atomic boolean, _row_wait_ms integer)
RETURNS SETOF ${code}.result LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _all ${code}.key[] := ${code}.keys_of(_parts);
  _is_shared boolean := NOT _atomic AND cardinality(_kinds) > 1;
  _fences bigint[];
  _asked ${code}.operation[];
  _operations ${code}.operation[];
  _refused ${code}.result[];
  _applied ${code}.result[];
  _unfinished ${code}.result[];
  _deferred text;
  _keys ${code}.key[];
  _given ${code}.record[];
  _records ${code}.record[];
  _shared_only ${code}.key[];
  _bypass text;
  _bumped bigint;
  _mark bigint;
  _ignored text;
BEGIN
  _ignored := pg_advisory_xact_lock_shared(${structureLock});
  _ignored := pg_advisory_xact_lock_shared(${fenceLock});
  _fences := ${code}.epochs();
  _ignored := set_config('lock_timeout', _row_wait_ms::text, true);
${beforeWrite}
${requireUnloaded}
  IF _is_shared THEN
    _ignored := ${code}.require_shareable();
  END IF;

  SELECT array_agg(ROW(${keyOfK}, n, round, kind, epoch, ${writeIsStale}, body::jsonb,
                       string_to_array(if_match, ','), string_to_array(if_none_match, ','))::${code}.operation ORDER BY ${keyNames}),
         ${deferredTriggers}
  INTO _asked, _deferred
  FROM (SELECT *, CASE WHEN ${goesAsASet} AND NOT _atomic THEN row_number() OVER (PARTITION BY ${keyNames} ORDER BY n) ELSE n END AS round
        FROM unnest(_all, _kinds, _epochs, _bodies, _if_match, _if_none_match) WITH ORDINALITY
          AS o(${keyNames}, kind, epoch, body, if_match, if_none_match, n)) k;

  -- In the order of their keys, so that two calls do not deadlock.
  IF ${rootIsPartitioned} THEN
    PERFORM ${code}.lock_partitioned_root(ROW(${keyOfK})) FROM unnest(_asked) k WHERE NOT k.stale;
  ELSE
    PERFORM count(*) FROM unnest(_asked) k,
      LATERAL (SELECT FROM ${root} t WHERE ${rootMatches} AND NOT k.stale FOR NO KEY UPDATE) locked;
  END IF;

  FOR _operations IN SELECT array_agg(o ORDER BY ${keyNames}) FROM unnest(_asked) o GROUP BY o.round ORDER BY o.round LOOP
    SELECT array_agg(ROW(n, outcome, 0, 0, NULL, NULL)::${code}.result) FILTER (WHERE NOT applies),
           array_agg(ROW(n, outcome, epoch, counter + 1, NULL, NULL)::${code}.result) FILTER (WHERE applies),
           array_agg(${storedKeyOfK}) FILTER (WHERE applies),
           array_agg(CASE WHEN kind <> 'DELETE' THEN ${code}.requested(
             ${storedKeyOfK}, CASE WHEN kind = 'PATCH' THEN ${loadOldOfRow} END, body) END) FILTER (WHERE applies)
    INTO _refused, _applied, _keys, _given
    FROM (SELECT *, outcome IN ('CREATED', 'UPDATED', 'DELETED') AS applies
          FROM (SELECT k.*, greatest(v.counter, ${floor}) AS counter,
                       CASE WHEN k.stale THEN 'STALE' ELSE ${outcome} END AS outcome
                FROM unnest(_operations) k
                LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true,
                LATERAL (SELECT CASE WHEN ${rootIsPartitioned} THEN ${code}.has_partitioned_root(ROW(${keyOfK}))
                                     ELSE (SELECT true FROM ${root} t WHERE ${rootMatches}) IS NOT NULL END
                         OFFSET 0) root(present),
                LATERAL (SELECT root.present, root.present AND ${givesRecord} AS shown, ${tags} AS tags OFFSET 0) s
                OFFSET 0) decided) k;

    IF _refused IS NOT NULL THEN
      IF current_setting('synchronous_standby_names') <> '' THEN
        _ignored := ${code}.require_confirmed(ARRAY(SELECT _all[n] FROM unnest(_refused) WHERE _atomic OR outcome = 'PRECONDITION_FAILED'));
      END IF;
      IF _atomic THEN
        RAISE SQLSTATE 'SB412' USING MESSAGE = (_refused[1]).outcome, DETAIL = concat_ws(' ', (_refused[1]).n, _mark);
      END IF;
      -- A refusal may tell a retry that its first try went through. A row lock is logged, so the commit waits for the standbys.
      PERFORM FROM unnest(_refused) r JOIN unnest(_operations) k USING (n),
        LATERAL (SELECT FROM ${state}.versions t WHERE ${versionMatches} AND r.outcome = 'NOT_FOUND' FOR KEY SHARE) held;
      RETURN QUERY SELECT * FROM unnest(_refused);
    END IF;
    CONTINUE WHEN _applied IS NULL;

    -- A record with no root row to lock, or one whose other tables plain SQL wrote, can have changed since the
    -- look above. Every writer raises the counter, so this compare-and-set notices.
    INSERT INTO ${state}.versions AS v
    SELECT ${keyNames}, epoch, counter, ${mirror} FROM unnest(_keys, _applied)
    ON CONFLICT (${keyNames}) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter, mirrored = excluded.mirrored
${keepSpelling}
    WHERE greatest(v.counter, ${floor}) = excluded.counter - 1;
    GET DIAGNOSTICS _bumped = ROW_COUNT;
    IF _bumped <> cardinality(_keys) THEN
      RAISE serialization_failure USING MESSAGE = 'another writer came first';
    END IF;

${beginRequest}
    _ignored := ${storeRound};
    IF _deferred IS NOT NULL AND NOT _atomic THEN
      _ignored := ${code}.fire_deferred(_deferred);
    END IF;
${endRequest}
    _records := ${code}.load_old(_keys);
    _ignored := ${code}.require_kept(_keys, _given, _records);
    ${mirrorForward}
${mirrorNoted}
${afterMirror}

    -- The version is read again because a user's trigger that writes the record raises it too.
    _applied := ARRAY(
      SELECT ROW((a).n, (a).outcome, greatest(v.epoch, ${amendedEpoch}), v.counter, to_json(${writtenAsRead})::text, NULL)::${code}.result
      FROM (SELECT unnest(_applied) AS a, unnest(_keys) AS key, unnest(_records) AS r) w,
           LATERAL (SELECT (w.key).*) k, LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v);
    IF _deferred IS NOT NULL AND _atomic THEN
      _unfinished := array_append(_unfinished, _applied[1]);
    ELSE
      RETURN QUERY SELECT * FROM unnest(_applied);
    END IF;
    -- The commit checks the last round.
    IF NOT _atomic AND (_operations[1]).round < (SELECT max(round) FROM unnest(_asked)) THEN
      _ignored := ${code}.require_deferred_rules();
    END IF;
  END LOOP;

  -- A batch's deferred triggers see all of it. The last result for each key is the record as it then is.
  IF _unfinished IS NOT NULL THEN
    _ignored := ${code}.fire_deferred(_deferred);
    RETURN QUERY
      SELECT u.n, u.outcome, greatest(v.epoch, u.epoch), coalesce(v.counter, u.counter), coalesce(v.record, u.record), NULL::text[]
      FROM unnest(_unfinished) u
      LEFT JOIN (SELECT ${keyNames}, max(n) AS n FROM unnest(_asked) GROUP BY ${keyNames}) k USING (n)
      LEFT JOIN LATERAL (SELECT epoch, counter, to_json(${finishedAsRead})::text AS record FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true;
  END IF;
  IF _is_shared THEN
    _ignored := ${code}.require_shareable();
${tellOldStore}
  END IF;
${requireNoLoadSince}
${leave}
END $switchback$;

-- STABLE, so the fence, the version and the record come from one snapshot, without the fence lock.
CREATE FUNCTION ${code}.read(_parts text[], _epochs bigint[])
RETURNS SETOF ${code}.result LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _keys ${code}.key[] := ${code}.keys_of(_parts);
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _fences bigint[] := ${code}.epochs();
BEGIN
  IF current_setting('synchronous_standby_names') <> '' THEN
    _ignored := ${code}.require_confirmed(ARRAY(SELECT DISTINCT unnest(_keys)));
  END IF;
  RETURN QUERY
    SELECT unnest(numbers)::integer, CASE WHEN stale THEN 'STALE' WHEN record IS NULL THEN 'NOT_FOUND' ELSE 'FOUND' END,
           epoch, coalesce(counter, 0), record, NULL::text[]
    FROM (SELECT k.numbers, ${readIsStale} AS stale, ${shownEpoch} AS epoch, v.counter, to_json(${loadAuthorityOfRow})::text AS record
          -- Each record once, as in tick.sql.
          FROM (SELECT ${keyNames}, asked, array_agg(n) AS numbers
                FROM unnest(_keys, _epochs) WITH ORDINALITY k(${keyNames}, asked, n) GROUP BY ${keyNames}, asked) k
          LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true
          OFFSET 0) found;
${afterRead}
END $switchback$;

-- With a _link it gives only that link's records, or the key that it has PASSED if it finds none for long. With _largest it gives
-- the key alone of a record that no reply can hold, as it always does of one that cannot be read or shown.
CREATE FUNCTION ${code}.list(_after text[], _limit integer, _epochs bigint[], _max_bytes integer, _link integer DEFAULT NULL, _largest integer DEFAULT NULL)
RETURNS SETOF ${code}.result LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _key ${code}.key;
  _keys ${code}.key[];
  _last ${code}.key;
  _listed integer := 0;
  _passed integer := 0;
  _result ${code}.result;
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
BEGIN
  IF current_setting('synchronous_standby_names') <> '' THEN
    _ignored := ${code}.require_confirmed(NULL);
  END IF;
${beforeList}
  -- An empty page means the shard's end, so this goes on past root rows that give no record.
  _last := (${code}.keys_of(_after))[1];
  LOOP
    _keys := ${code}.keys_between(_last, NULL, CASE WHEN _keys IS NULL THEN _limit ELSE greatest(_limit, 1000) END);
    EXIT WHEN _keys = '{}';
    _last := _keys[cardinality(_keys)];
    _passed := _passed + cardinality(_keys);
    IF _link IS NOT NULL THEN
      _keys := ARRAY(SELECT ROW(k.*)::${code}.key FROM unnest(_keys) k WHERE ${isOfLink});
    END IF;
    FOREACH _key IN ARRAY _keys LOOP
      BEGIN
        SELECT 1, 'FOUND', ${shownEpoch}, coalesce(v.counter, 0), to_json(${loadAuthority})::text, ${code}.parts_of(_key)
        INTO _result
        FROM (SELECT (_key).*) k LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true;
        CONTINUE WHEN _result.record IS NULL;
      EXCEPTION WHEN ${dataErrors} OR internal_error OR feature_not_supported OR syntax_error THEN
        IF left(SQLSTATE, 2) IN ('XX', '0A', '42') AND NOT ${isOfOddValue} THEN
          RAISE;
        END IF;
        SELECT 1, 'UNREADABLE', ${shownEpoch}, coalesce(v.counter, 0), '', ${code}.parts_of(_key)
        INTO _result
        FROM (SELECT (_key).*) k LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true;
      END;
      -- The agent's reply escapes a record once more, which may double it. So a large one comes alone.
      EXIT WHEN _listed > 0 AND octet_length(_result.record) > _largest / 4;
      IF _largest IS NOT NULL AND getdatabaseencoding() <> 'UTF8' THEN
        BEGIN
          PERFORM convert_to(_result.record, 'UTF8');
        EXCEPTION WHEN data_exception THEN
          _result.outcome := 'NOT_UNICODE';
        END;
      END IF;
      _max_bytes := _max_bytes - octet_length(_result.record);
      IF _result.outcome = 'FOUND' AND octet_length(_result.record) > _largest / 4 THEN
        IF octet_length(_result.record) > _largest OR octet_length(convert_to(to_json(_result.record)::text || to_json(_result.key)::text, 'UTF8')) > _largest THEN
          _result.outcome := 'TOO_LARGE';
        END IF;
      END IF;
      IF _result.outcome <> 'FOUND' THEN
        _result.record := NULL;
      END IF;
      RETURN NEXT _result;
      _listed := _listed + 1;
      EXIT WHEN _max_bytes <= 0 OR _listed = _limit;
    END LOOP;
    EXIT WHEN _listed > 0;
    IF _link IS NOT NULL AND _passed >= 100000 THEN
      RETURN NEXT ROW(1, 'PASSED', 0::bigint, 0::bigint, NULL::text, ${code}.parts_of(_last))::${code}.result;
      EXIT;
    END IF;
  END LOOP;
  IF current_setting('synchronous_standby_names') <> '' THEN
    _ignored := ${code}.tell_listed((${code}.keys_of(_after))[1], CASE WHEN _listed > 0 THEN _key END);
  END IF;
END $switchback$;

-- name: load_by_call
-- For a key from a row, where there are partitions. See load in layout.sql.
(${code}.load_${side}(ARRAY[ROW(${keyOfK})::${code}.key]))[1]

-- name: store_round
CASE cardinality(${keys}) WHEN 1 THEN ${code}.store_old_one(${keys}[1], ${given}[1]) ELSE ${code}.store_old(${keys}, ${given}) END

-- name: after_mirror
    -- Mirroring may have set off triggers on the new tables, and the reply must show what they write.
    IF NOT (${isPlain}) THEN
      IF _deferred IS NOT NULL AND NOT _atomic THEN
        _ignored := ${code}.fire_deferred(_deferred);
      END IF;
      _records := ${code}.load_mirrored(_keys, _records);
    END IF;

-- name: write_is_stale
${writersEpoch} IS DISTINCT FROM ${fence}

-- name: read_is_stale
${readersEpoch} IS DISTINCT FROM ${fence}

-- name: gives_record
EXISTS (SELECT FROM (
${query}
) q WHERE ${matches} OFFSET 0)

-- name: tags
-- tags_stand reads the catalog. A version that is about to be replaced gets a mark that no tag can spell.
ARRAY['*', CASE WHEN (array_remove(${asked}if_match || ${asked}if_none_match, '*') <> '{}') IS TRUE
                THEN concat(CASE WHEN NOT ${code}.tags_stand() THEN ',' END,
                            ${shownEpoch}, '.', ${counter}) END]

-- name: outcome
-- A root row that a mapping's query leaves out is no record. Still, a write that must create one may not overwrite it.
CASE WHEN NOT ${found}shown AND ${asked}kind <> 'PUT' THEN 'NOT_FOUND'
     WHEN NOT (${found}shown AND ${asked}if_match && ${found}tags) AND ${asked}if_match IS NOT NULL THEN
       -- Reads still give that tag, so it is too early to say that the record has another.
       CASE WHEN ${found}shown AND ltrim(${found}tags[2], ',') = ANY (${asked}if_match) THEN 'EPOCH_OWED'
            ELSE 'PRECONDITION_FAILED' END
     WHEN ${found}present AND ${asked}if_none_match && ${found}tags THEN 'PRECONDITION_FAILED'
     WHEN ${asked}kind = 'DELETE' THEN 'DELETED'
     WHEN ${found}shown THEN 'UPDATED'
     ELSE 'CREATED' END

-- name: leave
  -- The zone is for the user's deferred triggers, which fire after this call. A SET clause would undo a local setting before that.
  _ignored := concat(CASE WHEN ${state}.zone() IS NOT NULL THEN set_config('TimeZone', ${state}.zone(), ${hasNoSetClause}) END,
${hearWarnings});

-- name: array_kept
    IF EXISTS (SELECT FROM jsonb_array_elements(_g.${field}) e(element), jsonb_to_record(e.element) x(${keyDefinition})
               WHERE e.element - ${columnNames} <> '{}' OR NOT (${sameKey})) THEN
      RAISE invalid_parameter_value USING MESSAGE = format('an element of %s has an unknown field, or another record''s key', ${name});
    END IF;

-- name: loose_array_kept
    -- It was a table once, so clients leave out its optional fields and send its elements in any order.
    IF _r.${field} @> _g.${field} AND jsonb_array_length(_r.${field}) = jsonb_array_length(_g.${field}) THEN
      _g.${field} := _r.${field};
    END IF;

-- name: mapped_kept
    PERFORM ${code}.require_same(_keys[_i:_i], ARRAY[ROW(${expected})::${code}.record], ARRAY[_r]);

-- name: authority_of_key
(SELECT authority FROM ${state}.fences WHERE slice = ${sliceOfK})

-- name: load_authority
CASE WHEN ${authority} = ${newLayout} AND NOT ${code}.owes() AND NOT (SELECT ${code}.old_is_ahead()) THEN ${loadNew} ELSE ${loadOld} END

-- name: before_list
  IF _epochs <> ${code}.epochs() THEN
    RAISE SQLSTATE 'SB412' USING MESSAGE = 'STALE', DETAIL = 1;
  END IF;
