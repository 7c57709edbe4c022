-- Forgetting deleted records during a move. Up to its horizon a store has every write of both stores, so it needs no tombstone there.

-- name: functions
CREATE FUNCTION ${code}.raise_floor(_floor bigint) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  -- Where every slice is closed, the wait holds nobody up, and the writers that sleep there need a moment to give way.
  PERFORM ${code}.lock_writers(CASE WHEN EXISTS (SELECT FROM ${code}.valid_fences WHERE authority) THEN 20 ELSE 2000 END);
  PERFORM setval(${floorName}, greatest(_floor, ${floor}));
  RETURN true;
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $switchback$;

CREATE FUNCTION ${code}.raise_horizon(_link integer, _epochs bigint[], _counters bigint[]) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  INSERT INTO ${move}.horizons AS h SELECT slice, _epochs[bucket + 1], _counters[bucket + 1] FROM ${move}.fences WHERE link = _link ORDER BY slice
  ON CONFLICT (slice) DO UPDATE SET (epoch, counter) = (SELECT * FROM (VALUES (h.epoch, h.counter), (excluded.epoch, excluded.counter)) v ORDER BY 1 DESC, 2 DESC LIMIT 1);
  RETURN FOUND;
END $switchback$;

CREATE FUNCTION ${code}.advance_horizon(_link integer, _readmit bigint, _epochs bigint[], _counters bigint[]) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM FROM ${code}.valid_fences JOIN ${move}.links USING (link)
  WHERE link = _link AND readmit = _readmit AND NOT reconciling AND NOT alone
    AND (${isOld} OR verified_round > 0 AND (SELECT bool_and(copied) FROM ${move}.ranges WHERE link = _link)
                     AND NOT EXISTS (SELECT FROM ${move}.differences WHERE link = _link));
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  RETURN ${code}.raise_horizon(_link, _epochs, _counters);
END $switchback$;

CREATE FUNCTION ${code}.take_horizon(_link integer, _readmit bigint, _epochs bigint[], _counters bigint[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  -- So that it cannot rise once a later readmit has begun.
  PERFORM FROM ${move}.links WHERE link = _link FOR SHARE;
  PERFORM ${code}.require_reconciling(_link, _readmit), ${code}.raise_horizon(_link, _epochs, _counters);
END $switchback$;

-- A misfit is here, though it has no rows.
CREATE FUNCTION ${code}.has_record(k ${code}.key) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN EXISTS (SELECT FROM ${root} t WHERE ${rootMatches}) OR EXISTS (SELECT FROM ${move}.misfits t WHERE ${versionMatches});
END $switchback$;

CREATE FUNCTION ${code}.has_copied(k ${code}.key) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (SELECT bool_and(copied OR k > ${code}.key_of(upto) OR (coalesce(copied_to, after) IS NOT NULL AND k <= ${code}.key_of(coalesce(copied_to, after))))
          FROM ${move}.ranges WHERE link = ${linkOfK}) IS TRUE;
END $switchback$;

-- Whether this version is of a record that has been deleted since. The new store can tell only where the copy has passed. The old
-- one may have had no tombstone left to copy, so its horizon begins at its first mark.
CREATE FUNCTION ${code}.is_spent(k ${code}.key, _epoch bigint, _counter bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ((EXISTS (SELECT FROM ${move}.horizons h WHERE h.slice = ${sliceOfK} AND (_epoch, _counter) <= (h.epoch, h.counter))
           OR NOT ${isOld} AND _epoch < ${code}.first_mark(${linkOfK}))
          AND NOT ${code}.has_record(k) AND (${isOld} OR ${code}.has_copied(k))) IS TRUE;
END $switchback$;

-- Gives the last key that it passed, or null at the end. It needs no fence lock: whoever writes the key next gets a counter above the floor.
CREATE FUNCTION ${code}.collect_tombstones(_link integer, _from text[], _size integer) RETURNS text[] LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock})::text || set_config('synchronous_commit', 'off', true);
  _after ${code}.key := ${code}.key_of(_from);
  _skip bigint := _size;
  _upto ${code}.key;
BEGIN
  -- An index may yet have to be sent a delete, and that needs its version.
  IF to_regproc(${feedName} || '.ticket') IS NOT NULL THEN
    RETURN NULL;
  END IF;
  _upto := (SELECT ROW(t.*)::${code}.key FROM (${versionKeyAfterSkip}) t);
  DELETE FROM ${state}.versions WHERE ctid = ANY (ARRAY(
    SELECT held.ctid FROM (SELECT (key).*, epoch, counter FROM unnest(${code}.versions_between(_link, _after, _upto))
                           WHERE ${code}.is_spent(key, epoch, counter) OFFSET 0) k,
      LATERAL (SELECT ctid FROM ${state}.versions t WHERE ${versionMatches} AND (t.epoch, t.counter) = (k.epoch, k.counter) FOR UPDATE SKIP LOCKED) held
    WHERE NOT EXISTS (SELECT FROM ${move}.outbox t WHERE link = _link AND ${versionMatches} OFFSET 0)));
  RETURN ${code}.parts_of(_upto);
END $switchback$;

CREATE FUNCTION ${code}.count_tombstones(_link integer, _from text[], _size integer, OUT tombstones bigint, OUT records bigint, OUT ends text[])
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _after ${code}.key := ${code}.key_of(_from);
  _skip bigint := _size;
  _upto ${code}.key;
BEGIN
  _upto := (SELECT ROW(t.*)::${code}.key FROM (${versionKeyAfterSkip}) t);
  ends := ${code}.parts_of(_upto);
  SELECT count(*) - count(living), count(living) INTO tombstones, records
  FROM (SELECT (key).* FROM unnest(${code}.versions_between(_link, _after, _upto))) k
  LEFT JOIN LATERAL (SELECT true FROM ${root} t WHERE ${rootMatches} LIMIT 1) r(living) ON true;
END $switchback$;

CREATE FUNCTION ${code}.list_records(_link integer, _epoch bigint, _from text[], _size integer, OUT ends text[], OUT parcel ${code}.parcel)
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _after ${code}.key := ${code}.key_of(_from);
  _skip bigint := _size;
  _upto ${code}.key;
BEGIN
  PERFORM ${code}.require_reconciling(_link, _epoch);
  _upto := (SELECT ${rootKey} FROM (${rootKeyAfterSkip}) t);
  ends := ${code}.parts_of(_upto);
  SELECT count(*), NULL, array_agg(ROW(${keyOfK})::${code}.key), array_agg(coalesce(v.epoch, 0)), array_agg(coalesce(v.counter, 0)) INTO parcel
  FROM (SELECT * FROM unnest(${code}.keys_between(_after, _upto, NULL)) UNION SELECT ${keyNames} FROM (${misfitsBetween}) m) k
  LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true
  WHERE ${linkOfK} = _link;
END $switchback$;

CREATE FUNCTION ${code}.unknown_among(_link integer, _epoch bigint, _parcel ${code}.parcel) RETURNS SETOF text[]
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
BEGIN
  PERFORM ${code}.require_reconciling(_link, _epoch);
  RETURN QUERY
    SELECT ${code}.parts_of(ROW(${keyOfK})::${code}.key) FROM unnest(_parcel.keys::${code}.key[]) k
    WHERE NOT EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0);
END $switchback$;

CREATE FUNCTION ${code}.recall_deletes(_link integer, _epoch bigint, _parcel ${code}.parcel) RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _recalled ${code}.key[];
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${carrierLock});
  PERFORM ${code}.require_reconciling(_link, _epoch);
  -- A tombstone that is still here gets the new version too, or a late collection could take it before it is sent.
  WITH uncopied AS MATERIALIZED (
    SELECT ${code}.key_of(coalesce(copied_to, after)) AS after, ${code}.key_of(upto) AS upto FROM ${move}.ranges WHERE link = _link AND NOT copied),
  -- These two leave out only what is not spent. is_spent would take several queries for each record to say so.
  passed AS MATERIALIZED (
    SELECT array_agg(ROW(${keyOfK})::${code}.key) AS keys, array_agg(epoch) AS epochs, array_agg(counter) AS counters
    FROM unnest(_parcel.keys::${code}.key[], _parcel.epochs::bigint[], _parcel.counters::bigint[]) k(${keyNames}, epoch, counter)
    WHERE (NOT ${isOld} AND k.epoch < (SELECT ${code}.first_mark(_link))
           OR EXISTS (SELECT FROM ${move}.horizons h WHERE h.slice = ${sliceOfK} AND (k.epoch, k.counter) <= (h.epoch, h.counter)))
      AND NOT EXISTS (SELECT FROM uncopied u WHERE ((u.after).k1 IS NULL OR ROW(${keyOfK})::${code}.key > u.after)
                                               AND ((u.upto).k1 IS NULL OR ROW(${keyOfK})::${code}.key <= u.upto))),
  absent AS MATERIALIZED (
    SELECT k.* FROM passed, unnest(keys, epochs, counters, ${code}.have_roots(keys)) k(${keyNames}, epoch, counter, present) WHERE NOT present),
  recalled AS (
    INSERT INTO ${state}.versions AS v
    SELECT ${keyOfK}, _epoch, k.counter + 1, 0 FROM absent k
    WHERE ${code}.is_spent(ROW(${keyOfK}), k.epoch, k.counter)
      -- A delete would have raised the version, so these rows went some other way, which is for verification to report.
      AND NOT EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} AND (t.epoch, t.counter) = (k.epoch, k.counter) AND t.epoch > 0 OFFSET 0)
    ORDER BY ${keyOfK}
    ON CONFLICT (${keyNames}) DO UPDATE SET epoch = excluded.epoch, counter = greatest(v.counter, excluded.counter)
    WHERE ${code}.is_spent(ROW(${keyOfV}), v.epoch, v.counter) RETURNING ROW(${keyOfV})::${code}.key AS key)
  SELECT array_agg(key) INTO _recalled FROM recalled;
  PERFORM ${code}.note_changed(_link, _recalled);
END $switchback$;

-- name: floor
coalesce(pg_sequence_last_value(${floorName}), 0)

-- name: horizon
SELECT ${floor}, ARRAY(SELECT concat(h.epoch, '.', h.counter) FROM ${move}.horizons h JOIN ${move}.fences USING (slice) WHERE link = ? ORDER BY slice)
