-- A routed read or write of one record, which is what nearly every call is. It does what routed.sql does for a set, in as few
-- statements as can be: starting one costs more than running it, and an assignment or a condition needs none.

-- name: functions
-- The mark is 0 if a move keeps the record in another store too, and otherwise null.
CREATE TYPE ${code}.answer AS (outcome text, epoch bigint, counter bigint, record text, mark bigint, unsettled boolean, documents text[], parcel text[]);

CREATE FUNCTION ${code}.one_key_of(_parts text[]) RETURNS ${code}.key LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ROW(${keyOfParts})::${code}.key;
END $switchback$;

-- Locks the record. Gives the answer the outcome that the operation will have, and the counter that it found.
CREATE FUNCTION ${code}.decide(_answer ${code}.answer, k ${code}.key, _kind text, _if_match text[], _if_none_match text[])
RETURNS ${code}.answer LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _present boolean;
  _shown boolean;
  _tags text[];
BEGIN
  IF ${rootIsPartitioned} THEN
    _present := ${code}.lock_partitioned_root(k);
  ELSE
    PERFORM FROM ${root} t WHERE ${rootMatches} FOR NO KEY UPDATE;
    _present := FOUND;
  END IF;
  -- A root row that was not there to lock may have come since, and must be seen together with its version.
  SELECT _present OR (SELECT true FROM ${root} t WHERE ${rootMatches}) IS NOT NULL, ${givesRecord}, ${tags}, greatest(v.counter, ${floor})
  INTO _present, _shown, _tags, _answer.counter
  FROM (SELECT) one LEFT JOIN (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches}) v ON true;
  _shown := _present AND _shown;
  _answer.outcome := ${outcome};
  IF _answer.outcome = 'NOT_FOUND' THEN
    -- A refusal may tell a retry that its first try went through. A row lock is logged, so the commit waits for the standbys.
    PERFORM FROM ${state}.versions t WHERE ${versionMatches} FOR KEY SHARE;
  ELSIF _answer.outcome = 'PRECONDITION_FAILED' AND current_setting('synchronous_standby_names') <> '' THEN
    PERFORM ${code}.require_confirmed(ARRAY[k]);
  END IF;
  RETURN _answer;
END $switchback$;

CREATE FUNCTION ${code}.write_one(
  _kind text, _parts text[], _epoch bigint, _sent text, _if_match text[], _if_none_match text[], _row_wait_ms integer, _allowed_bytes bigint)
RETURNS ${code}.answer LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _pinned text := ${pinSession};
  k ${code}.key := ${code}.one_key_of(_parts);
  _body jsonb := _sent::jsonb;
  _ignored text := concat(pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${fenceLock}),
                          set_config('lock_timeout', _row_wait_ms::text, true));
  _answer ${code}.answer;
  _fence bigint;
  _quiet boolean;
  _given ${code}.record;
  _current ALIAS FOR _given;
  _record ALIAS FOR _given;
  _after ${code}.record;
  _stored boolean;
  _shared_only ${code}.key[];
  _bypassed boolean;
  _bypass text;
  _commands cid;
  _deferred text;
  _found record;
BEGIN
  SELECT f.epoch, f.mark, ${writesOneRow}, ${wasBypassed}
  INTO _fence, _answer.mark, _quiet, _bypassed FROM (${fenceOfK}) f;
  IF ${writeIsStale} THEN
    _ignored := ${code}.epochs();
    _answer.outcome := 'STALE';
    RETURN _answer;
  END IF;
${beforeWrite}
${vetBefore}

  -- Where the record is one row, a write with no condition needs nothing of its version. A PUT's UPDATE takes the lock.
  IF NOT (${isOneRow} AND _quiet AND _kind = 'PUT' AND _if_match IS NULL AND _if_none_match IS NULL) THEN
${lockAndLoadRow}
    IF _given.${firstKeyField} IS NULL THEN
${decide}
      IF _answer.outcome IN ('NOT_FOUND', 'PRECONDITION_FAILED', 'EPOCH_OWED') THEN
        RETURN _answer;
      END IF;
${respell}
      IF _kind = 'PATCH' THEN
        _given := ${loadOld};
      END IF;
    END IF;
  END IF;
  IF _kind <> 'DELETE' THEN
${requesting}
  END IF;
${updateRow}

  -- A record with no root row to lock, or one whose other tables plain SQL wrote, can have changed since it was looked at.
  -- Every writer raises the counter, so this compare-and-set notices.
  INSERT INTO ${state}.versions AS v VALUES (${keyOfK}, _fence, coalesce(_answer.counter, ${floor}) + 1, ${mirror})
  ON CONFLICT (${keyNames}) DO UPDATE SET epoch = _fence, counter = greatest(v.counter + 1, excluded.counter), mirrored = ${mirror}
${keepSpelling}
  WHERE _answer.counter IS NULL OR greatest(v.counter, ${floor}) = _answer.counter
  RETURNING epoch, counter, cmin,
    -- A quiet row's insert or update sets no trigger off, but its mirror may.
    CASE WHEN ${isSplit} OR (_stored OR _quiet AND _answer.outcome = 'CREATED') IS NOT TRUE THEN concat(${deferredTriggers}) END
  INTO _answer.epoch, _answer.counter, _commands, _deferred;
  IF NOT FOUND THEN
    RAISE serialization_failure USING MESSAGE = 'another writer came first';
  END IF;

  IF _stored IS NOT TRUE THEN
    ${pinTheRest}
${beginRequest}
${insertOrDeleteRow}
    IF _stored IS NULL THEN
      _ignored := ${storeRequest};
    END IF;
    IF _stored IS NOT TRUE THEN
      ${fireDeferred}
    END IF;
${endRequest}
    IF _stored IS NOT TRUE THEN
      ${pinAgain}
      -- The version is read again because a user's trigger that writes the record raises it too.
      SELECT epoch, counter, ${loadOld} AS record INTO _found FROM ${state}.versions t WHERE ${versionMatches} AND ${typesHold};
      _answer.epoch := _found.epoch;
      _answer.counter := _found.counter;
      _after := _found.record;
      _ignored := ${code}.require_kept(ARRAY[k], ARRAY[_given], ARRAY[_after]);
    END IF;
  END IF;
${afterWrite}
${mirrorNoted}
${lookAgain}

  _answer.record := to_json(${afterAsRead});
${requireRoom}
${handOver}
${leave}
${showAmendedEpoch}
  RETURN _answer;
END $switchback$;

-- One statement, so the fence, the version and the record come from one snapshot, without the fence lock. The function is
-- volatile, so that this snapshot is taken once the tables are locked, and no rewrite can overtake it.
CREATE FUNCTION ${code}.read_one(_parts text[], _epoch bigint, _allowed_bytes bigint)
RETURNS ${code}.answer LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _pinned text := ${pinSession};
  k ${code}.key := ${code}.one_key_of(_parts);
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _answer ${code}.answer;
  _fence bigint;
BEGIN
  SELECT f.epoch, ${shownEpoch}, coalesce(v.counter, 0),
         to_json(${loadAuthority})::text, f.mark, ${isUnsettled}
  INTO _fence, _answer.epoch, _answer.counter, _answer.record, _answer.mark, _answer.unsettled
  FROM (${fenceOfK}) f LEFT JOIN (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches}) v ON true;
  IF current_setting('synchronous_standby_names') <> '' THEN
    _ignored := ${code}.require_confirmed(ARRAY[k]);
  END IF;
  IF ${readIsStale} THEN
    _ignored := ${code}.epochs();
    _answer.outcome := 'STALE';
    _answer.record := NULL;
  ELSE
    _answer.outcome := CASE WHEN _answer.record IS NULL THEN 'NOT_FOUND' ELSE 'FOUND' END;
  END IF;
${requireRoom}
  RETURN _answer;
END $switchback$;

-- name: fence
-- No row for a call that epochs() turns away.
SELECT f.epoch, NULL::bigint AS mark, f.authority
FROM ${state}.fences f, ${state}.boot, ${state}.state
WHERE f.slice = ${sliceOfK} AND admitted AND started_at = pg_postmaster_start_time() AND ${state}.is_at_home(token) AND generation = ${generation}

-- name: before_write_in_move
  _ignored := concat(set_config(${wrapped}, 'all', true), CASE WHEN NOT ${isOld} THEN set_config(${writer}, 'routed', true) END);

-- name: is_unsettled_in_move
EXISTS (SELECT FROM ${move}.outbox t WHERE t.link = ${linkOfK} AND ${versionMatches} OFFSET 0)

-- name: after_write_in_split
  _ignored := ${code}.mirror_one(k, _after);

-- name: fire_deferred
PERFORM ${code}.fire_deferred(names) FROM (SELECT ${deferredTriggersAfter} AS names OFFSET 0) found WHERE names IS NOT NULL;

-- name: vet_before
  IF _bypassed THEN
${requireUnloaded}
  END IF;

-- name: look_again
  -- Each such condition is a statement, so one stands for both.
  IF NOT (${isPlain}) OR ${wasBypassed} THEN
${afterMirror}
${requireNoLoadSince}
  END IF;

-- name: after_mirror
  -- As in routed.sql.
  IF NOT (${isPlain}) THEN
    ${fireDeferred}
    ${pinAgain}
    _after := (${code}.load_mirrored(ARRAY[k], ARRAY[_after]))[1];
    SELECT epoch, counter INTO _answer.epoch, _answer.counter FROM ${state}.versions t WHERE ${versionMatches};
  END IF;

-- name: show_amended_epoch
  IF _answer.epoch < ${amendedEpoch} THEN
    -- The other store must get the version as it is stored.
    _answer.parcel := CASE WHEN _answer.parcel IS NOT NULL THEN _answer.parcel || _answer.epoch::text END;
    _answer.epoch := ${amendedEpoch};
  END IF;

-- name: decide
    _answer := ${code}.decide(_answer, k, _kind, _if_match, _if_none_match);

-- name: require_room
  IF octet_length(_answer.record) > _allowed_bytes THEN
    RAISE program_limit_exceeded USING MESSAGE = '${marker}';
  END IF;

-- name: is_quiet
-- The scan is planned away. What stays is its lock, which keeps new rules out, and that the plan depends on the table.
${code}.is_quiet(${rootName}) AND ${typesHold} AND (true OR EXISTS (SELECT FROM ${root}))

-- name: patches_only_the_root
${isQuiet} AND _kind = 'PATCH' AND NOT _body ?| ${wholeFields}

-- name: lock_and_load_row
    IF _quiet AND _kind = 'PATCH' AND _if_match IS NULL AND _if_none_match IS NULL THEN
      SELECT ${fields} INTO _given FROM ${root} t WHERE ${rootMatches} FOR NO KEY UPDATE;
    END IF;

-- name: update_row
-- Where only the root row is to be written, these take the place of store_old. _stored is null until the row has been written, and false if it
-- must be read back: a trigger has come since the fence was read, or a delete may have set off those of other tables.
  IF _quiet AND _kind <> 'DELETE' AND _answer.outcome IS DISTINCT FROM 'CREATED' THEN
${keepFurtherRows}
${update}
    IF FOUND THEN
      _answer.outcome := 'UPDATED';
    ELSIF _answer.counter IS NULL THEN
${decide}
    END IF;
  END IF;

-- name: update
${beginStoring}
    ${bareUpdate}
${endStoring}

-- name: bare_update
UPDATE ${root} t SET ${assignments} WHERE ${rootMatches} AND record_image_ne(ROW(${held}), ROW(${wanted}))
    RETURNING ${returned};

-- name: insert
INSERT INTO ${root} AS t (${names}) OVERRIDING SYSTEM VALUE VALUES (${values}) RETURNING ${returned};

-- name: insert_or_delete_row
    IF _quiet AND _answer.outcome <> 'UPDATED' THEN
${beginStoring}
      IF _kind = 'DELETE' THEN
        DELETE FROM ${root} t WHERE ${rootMatches};
        _stored := false;
      ELSE
        ${insert}
        _stored := FOUND AND _stored;
      END IF;
${endStoring}
    END IF;

-- name: returned
${code}.is_quiet(${rootName}), ${fields} INTO _stored, ${targets}

-- name: begin_storing
-- Only an agent's own call comes here, so no storing is under way around it.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), ${asTheUser});

-- name: end_storing
    _ignored := concat(set_config('switchback.storing', '', true), ${asPinned});
