-- Filling the new store while the old one still serves alone. spec/preload.pml is the model. To every other rule a preloaded
-- range is uncopied, and its records have no versions. After the attach the copy passes it in one of two ways: it sends only
-- the records whose versions have changed or, if anything else has, replaces the rows.

-- name: functions
-- For a chunk of the copy, under its guard.
CREATE FUNCTION ${code}.drop_preloaded(_link integer, _range integer, _after ${code}.key, _upto ${code}.key, _held ${code}.item[], _passed integer)
RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
BEGIN
  -- The preload has counted these records already.
  UPDATE ${move}.ranges SET loaded_under = NULL, copied_records = copied_records - _passed
  WHERE link = _link AND id = _range AND loaded_to IS NOT NULL AND (_after.k1 IS NULL OR _after < ${code}.key_of(loaded_to));
  IF FOUND THEN
    PERFORM ${code}.vacate(ARRAY(
      SELECT ROW(k.*)::${code}.key FROM unnest(${code}.keys_between(_after, _upto, NULL)) k WHERE ${linkOfK} = _link
      EXCEPT SELECT key FROM unnest(_held)));
    DELETE FROM ${move}.preloaded WHERE ctid = ANY (ARRAY(${preloadedRows}));
  END IF;
END $switchback$;

-- Keys were inserted past the preload's last bound with no mirror to take them. The bounds are from after the attach.
CREATE FUNCTION ${code}.bound_last_range(_link integer, _bounds json) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _last text[] := nullif(ARRAY(SELECT json_array_elements_text(_bounds -> -1)), '{}');
  _open ${move}.ranges;
BEGIN
  SELECT * INTO _open FROM ${move}.ranges WHERE link = _link AND upto IS NULL AND NOT copied AND copied_to IS NULL FOR UPDATE;
  IF NOT FOUND THEN
    RETURN;
  ELSIF _last IS NOT NULL AND (_open.after IS NULL OR ${code}.key_of(_last) > ${code}.key_of(_open.after)) THEN
    UPDATE ${move}.ranges SET upto = _last WHERE link = _link AND id = _open.id;
    INSERT INTO ${move}.ranges (link, id, after, copied) VALUES (_link, _open.id + 1, _last, true);
  ELSE
    UPDATE ${move}.ranges SET copied = true WHERE link = _link AND id = _open.id;
  END IF;
END $switchback$;

-- name: sending
-- While this stays the same, a record changes only together with its version.
CREATE FUNCTION ${code}.preload_basis() RETURNS text LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
BEGIN
  RETURN concat_ws(' ', (SELECT token FROM ${code}.running), ${code}.fingerprint(), ${code}.shape());
END $switchback$;

-- About _size of the link's versions, with the stamps that show it attached.
CREATE FUNCTION ${code}.versions_to_catch_up(_link integer, _from text[], _range_end text[], _size integer, OUT ends text[], OUT parcel ${code}.parcel)
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _after ${code}.key := ${code}.key_of(_from);
  _upto ${code}.key := ${code}.key_of(_range_end);
  _skip bigint := _size::bigint * ${linksPerShard};
BEGIN
  ends := coalesce(${code}.parts_of((SELECT ROW(t.*)::${code}.key FROM (${versionKeyAfterSkip}) t)), _range_end);
  parcel := ${code}.parcel_of_chunk(_link, _after, ${code}.key_of(ends));
  IF parcel.stamps IS NULL THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the old store is not open with a mirror';
  END IF;
  parcel.size := cardinality(parcel.keys::${code}.key[]);
END $switchback$;

-- name: receiving
CREATE FUNCTION ${code}.divide_to_preload(_link integer, _readmit bigint, _records bigint, _bounds json) RETURNS void
LANGUAGE plpgsql ${pinned} AS $switchback$
BEGIN
  PERFORM FROM ${move}.links WHERE link = _link AND readmit = _readmit AND reconciling FOR NO KEY UPDATE;
  IF FOUND AND NOT EXISTS (SELECT FROM ${move}.ranges WHERE link = _link) THEN
    PERFORM ${code}.divide(_link, _readmit, _records, _bounds);
    UPDATE ${move}.ranges SET copied = false, loaded = upto IS NULL WHERE link = _link;
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.with_amendment(_basis text) RETURNS text STABLE
RETURN _basis || ' ' || ${code}.amendment()::text;

-- A comparison counts only in the round and the readmit in which it was made.
CREATE FUNCTION ${code}.present_round(_link integer) RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (SELECT concat_ws(' ', round, readmit, round_fingerprint) FROM ${move}.links WHERE link = _link AND round > 0);
END $switchback$;

-- Stores a chunk, reads it back, and compares that with the _digest that the old store took in the chunk's snapshot. Returns false
-- if the range has moved on. A chunk that comes after a courier's record, or does not fit, fails with a data exception.
CREATE FUNCTION ${code}.preload_in(_link integer, _range integer, _readmit bigint, _basis text, _from text[], _ends text[],
                                   _parcel ${code}.parcel, _columns ${code}.column_values[], _digest bigint)
RETURNS boolean LANGUAGE plpgsql ${pinned} SET lock_timeout = '200ms' AS $switchback$
#variable_conflict use_column
DECLARE
  _after ${code}.key := ${code}.key_of(_from);
  _upto ${code}.key := ${code}.key_of(_ends);
  _ignored text := pg_advisory_xact_lock_shared(${structureLock})::text || ${code}.require_same_amendment(_parcel.stamps::bigint[])::text;
  _round text := ${code}.present_round(_link);
  _before ${move}.ranges;
  _context text;
BEGIN
  PERFORM ${code}.enter_as_mirror(_link, array_fill(_readmit, ARRAY[${buckets}])), set_config('synchronous_commit', 'off', true);
  SELECT * INTO _before FROM ${move}.ranges
  WHERE link = _link AND id = _range AND ${awaitsPreload} AND coalesce(loaded_to, after) IS NOT DISTINCT FROM _from FOR UPDATE;
  IF NOT FOUND THEN
    RETURN false;
  ELSIF _parcel.unfit IS NOT NULL OR _parcel.records <> ${code}.plain_form()
        OR _before.loaded_to IS NOT NULL AND _before.loaded_under IS DISTINCT FROM ${code}.with_amendment(_basis) THEN
    RAISE data_exception USING MESSAGE = 'switchback: the tables have changed under the preload';
  END IF;

  -- The hold point of copy_in.
  PERFORM set_config('lock_timeout', '1min', true), pg_advisory_xact_lock_shared(${holdLock}), set_config('lock_timeout', '200ms', true);
  BEGIN
    PERFORM set_config('switchback.storing', '0', true), ${code}.insert_columns(_link, _columns, '{}');
    PERFORM set_config('switchback.storing', '', true);
    SET CONSTRAINTS ALL IMMEDIATE;
  EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
    GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
    IF ${code}.reason_to_refuse(SQLSTATE, SQLERRM, _context) IS NULL THEN
      RAISE;
    END IF;
    RAISE data_exception USING MESSAGE = 'switchback: the chunk does not fit as a whole, and is left to the copy';
  END;
  INSERT INTO ${move}.preloaded SELECT _link, * FROM (${sentVersions}) v;
  UPDATE ${move}.ranges
  SET loaded_to = _ends, loaded = _ends = upto, loaded_under = ${code}.with_amendment(_basis), copied_records = copied_records + _parcel.size,
      agreed_in = CASE WHEN (loaded_to IS NULL OR agreed_in = _round)
                        AND _digest = (SELECT digest FROM ${code}.plain_digests(ARRAY[_link], _from, _ends, 0)) THEN _round END
  WHERE link = _link AND id = _range;

  PERFORM ${code}.lock_link(_link);
  IF ${code}.versions_between(_link, _after, _upto) <> '{}' THEN
    RAISE data_exception USING MESSAGE = 'switchback: a newer record has landed in the chunk';
  END IF;
  RETURN true;
END $switchback$;

-- The keys that were preloaded at another version than the parcel's, and that no courier has brought since.
CREATE FUNCTION ${code}.outdated_keys(_link integer, _from text[], _ends text[], _parcel ${code}.parcel) RETURNS SETOF text[]
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _after ${code}.key := ${code}.key_of(_from);
  _upto ${code}.key := ${code}.key_of(_ends);
BEGIN
  RETURN QUERY
    WITH sent AS (${sentVersions}), loaded AS (SELECT ${keyNames}, epoch, counter FROM (${preloadedBetween}) p)
    SELECT ${code}.parts_of(ROW(${keyOfK})::${code}.key)
    FROM (SELECT DISTINCT ${keyNames} FROM ((TABLE sent EXCEPT TABLE loaded) UNION ALL (TABLE loaded EXCEPT TABLE sent)) d) k
    WHERE NOT EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0);
END $switchback$;

-- Counts a preloaded stretch as copied, once its outdated keys have landed, and as verified if its digests agreed.
CREATE FUNCTION ${code}.note_caught_up(_link integer, _range integer, _basis text, _from text[], _ends text[], _parcel ${code}.parcel)
RETURNS boolean LANGUAGE plpgsql ${pinned} SET lock_timeout = '200ms' AS $switchback$
#variable_conflict use_column
DECLARE
  _after ${code}.key := ${code}.key_of(_from);
  _upto ${code}.key := ${code}.key_of(_ends);
  _ignored text := pg_advisory_xact_lock_shared(${structureLock})::text || ${code}.require_same_amendment(_parcel.stamps::bigint[])::text;
  _id integer := _range;
  _passed integer := 0;
BEGIN
  PERFORM ${code}.enter_as_mirror(_link, _parcel.stamps::bigint[]), set_config('synchronous_commit', 'off', true);
  PERFORM FROM ${move}.ranges WHERE link = _link AND id = _range AND loaded_under = ${code}.with_amendment(_basis)
    AND NOT copied AND coalesce(copied_to, after) IS NOT DISTINCT FROM _from FOR UPDATE;
  IF NOT FOUND THEN
    RETURN false;
  ELSIF _parcel.unfit IS NOT NULL OR EXISTS (SELECT FROM ${code}.outdated_keys(_link, _from, _ends, _parcel)) THEN
    UPDATE ${move}.ranges SET loaded_under = NULL WHERE link = _link AND id = _range;
    RETURN false;
  END IF;
  ${advanceCopy};
  UPDATE ${move}.ranges SET verified_to = _ends, verified = copied, verified_records = CASE WHEN _ends = loaded_to THEN copied_records ELSE 0 END
  WHERE link = _link AND id = _range AND agreed_in = ${code}.present_round(_link) AND coalesce(verified_to, after) IS NOT DISTINCT FROM _from;
  WITH taken AS (DELETE FROM ${move}.preloaded WHERE ctid = ANY (ARRAY(${preloadedRows})) RETURNING *)
  INSERT INTO ${state}.versions SELECT ${keyOfK}, epoch, counter, 0 FROM taken k
  WHERE NOT EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) ON CONFLICT DO NOTHING;
  RETURN true;
END $switchback$;

-- name: sent_versions
SELECT * FROM unnest(_parcel.keys::${code}.key[], _parcel.epochs::bigint[], _parcel.counters::bigint[]) k(${keyNames}, epoch, counter)
WHERE ${linkOfK} = _link

-- name: awaits_preload
NOT loaded AND NOT copied AND copied_to IS NULL

-- name: unfinished
SELECT id, coalesce(loaded_to, after) AS "from", upto, copied_records AS done, round, readmit
FROM ${move}.ranges JOIN ${move}.links USING (link) WHERE link = ? AND ${awaitsPreload} ORDER BY id

-- name: give_up
UPDATE ${move}.ranges SET loaded = true WHERE link = ? AND id = ? RETURNING id

-- name: to_catch_up
SELECT id, coalesce(copied_to, after) AS "from", loaded_to AS upto, copied_records AS done, round, readmit
FROM ${move}.ranges JOIN ${move}.links USING (link)
WHERE link = ? AND loaded_under = ${code}.with_amendment(?) AND NOT copied AND copied_to IS DISTINCT FROM loaded_to AND NOT reconciling ORDER BY id

-- name: is_indexed
SELECT (to_jsonb(m) ->> 'indexed')::boolean IS TRUE FROM ${move}.move m

-- name: note_indexed
UPDATE ${move}.move SET indexed = true WHERE layout = ${layout};

-- name: all_loaded
-- What is left for the copy is then little more than has been written meanwhile. An earlier release's ranges lack the column.
SELECT bool_and((SELECT bool_and(copied OR upto IS NULL OR to_jsonb(r) -> 'loaded_to' IS NOT DISTINCT FROM to_jsonb(upto))
                 FROM ${move}.ranges r WHERE link = l.link) IS TRUE)
FROM ${move}.links l
