-- A restarted shard with no move takes plain SQL before it is readmitted. But its disk may be from before a move that is running, and
-- then those writes must be told from the disk's stale content. So they are noted, until the shard is admitted.

-- name: table
-- This is stored, but is made here so that a shard of an earlier release gets it with its next functions.
-- Each row says what the record was before the first such write, and in which run of the server the last one was made.
CREATE TABLE IF NOT EXISTS ${state}.unfenced (
  parts text[] PRIMARY KEY, epoch bigint NOT NULL, counter bigint NOT NULL, existed boolean NOT NULL, run timestamptz NOT NULL);

-- name: outside_a_move
CREATE FUNCTION ${code}.note_unfenced(_keys ${code}.key[], _existing ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
BEGIN
  -- An admission clears the notes under this lock.
  PERFORM pg_advisory_xact_lock_shared(${fenceLock});
  INSERT INTO ${state}.unfenced
  SELECT ${code}.parts_of(w.key), coalesce(v.epoch, 0), coalesce(v.counter, 0), w.existed, pg_postmaster_start_time()
  FROM (SELECT key, bool_or(existed) AS existed
        FROM (SELECT unnest(_keys) AS key, false AS existed UNION ALL SELECT unnest(_existing), true) both_lists GROUP BY key) w
  CROSS JOIN LATERAL (SELECT (w.key).*) k LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true
  WHERE ${unadmitted} ORDER BY w.key
  ON CONFLICT (parts) DO UPDATE SET run = excluded.run;
END $switchback$;

-- name: unadmitted
NOT EXISTS (SELECT FROM ${state}.boot WHERE admitted AND started_at = pg_postmaster_start_time())

-- name: written
  IF ${unadmitted} THEN
    IF TG_OP = 'INSERT' AND ${isRoot} THEN
      PERFORM ${code}.note_unfenced(_keys, '{}');
    ELSIF TG_OP = 'UPDATE' AND ${isRoot} THEN
      PERFORM ${code}.note_unfenced(_keys, ARRAY(SELECT ${key} FROM old_rows t WHERE ${belongs}));
    ELSE
      PERFORM ${code}.note_unfenced(_keys, _keys);
    END IF;
  END IF;

-- name: in_a_move
-- The rows of repairs that hold a write which had to give way. They block cutover and contract until they are deleted.
CREATE TABLE IF NOT EXISTS ${move}.displaced (link integer, repair bigint, PRIMARY KEY (link, repair));

CREATE FUNCTION ${code}.list_unfenced(_link integer, _size integer) RETURNS SETOF text[] LANGUAGE plpgsql STABLE ${pinned} AS $switchback$
BEGIN
  RETURN QUERY SELECT u.parts FROM ${state}.unfenced u, unnest(${code}.keys_of(u.parts)) k WHERE ${linkOfK} = _link ORDER BY u.parts LIMIT _size;
END $switchback$;

-- The new store's records for these keys. Where it has no version, and the copy has yet to pass, it can tell nothing.
CREATE FUNCTION ${code}.pack_rivals(_link integer, _epoch bigint, _parts text[]) RETURNS ${code}.parcel
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
BEGIN
  PERFORM ${code}.require_reconciling(_link, _epoch);
  RETURN ${code}.pack(_link, ARRAY(
    SELECT DISTINCT ROW(${keyOfK})::${code}.key FROM unnest(${code}.keys_of(_parts)) k
    WHERE ${code}.has_copied(ROW(${keyOfK})) OR EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) ORDER BY 1), NULL);
END $switchback$;

-- For reading only, since jsonb cannot hold every value.
CREATE FUNCTION ${code}.as_legible(_record ${code}.record) RETURNS jsonb LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN to_jsonb(_record);
EXCEPTION WHEN ${dataErrors} THEN
  RETURN NULL;
END $switchback$;

-- A write that stands gets the readmit's epoch, and is posted. One that gives way gets its earlier version back, so that the rest of
-- the readmit replaces it. _authority says of each bucket whether the old store is to open for it.
CREATE FUNCTION ${code}.settle_unfenced(_link integer, _epoch bigint, _parts text[], _rivals ${code}.parcel, _authority boolean[]) RETURNS void
LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _write record;
  _written boolean;
  _stands boolean;
  _saved jsonb;
  _kept ${code}.key[] := '{}';
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${fenceLock}), ${code}.lock_link(_link);
  PERFORM ${code}.require_reconciling(_link, _epoch);
  FOR _write IN
    WITH noted AS (
      DELETE FROM ${state}.unfenced
      WHERE parts IN (SELECT _parts[i:i + ${keyWidth} - 1] FROM generate_series(1, cardinality(_parts), ${keyWidth}) i)
      RETURNING ${code}.key_of(parts) AS key, epoch, counter, existed, run = pg_postmaster_start_time() AS in_this_run),
    rival AS (
      SELECT i.key, i.epoch, i.counter, i.record, sent.written, i.unfit OR NOT i.record IS NULL AS present
      FROM unnest(${code}.unpack(_rivals)) i
      JOIN (SELECT unnest(_rivals.keys::${code}.key[]) AS key, unnest(_rivals.records::text[]) AS written) sent USING (key))
    SELECT DISTINCT ON (n.key) n.*, r.counter AS rival_counter, r.record, r.written, r.present,
           (r.present <> n.existed OR r.present AND (r.epoch, r.counter) > (n.epoch, n.counter)) IS TRUE AS contested,
           (SELECT _authority[${sliceOfK} % ${buckets} + 1] FROM (SELECT (n.key).*) k) AS authority
    FROM noted n LEFT JOIN rival r USING (key) ORDER BY n.key, n.epoch, n.counter
  LOOP
    _written := ${code}.has_record(_write.key);
    _saved := NULL;
    -- A note of another run may be from before the backup, and its record may have been changed or deleted since.
    _stands := CASE WHEN _write.present IS NULL OR NOT _write.present AND NOT _written THEN true
                    WHEN _write.in_this_run THEN _write.authority OR NOT _write.contested
                    ELSE _write.existed AND NOT _write.contested END;
    IF NOT _stands THEN
      SELECT jsonb_build_object('displaced_from', 'old', 'deleted', NOT _written) || jsonb_build_object(${everyRow}) INTO _saved
      FROM (SELECT (_write.key).*) k;
      UPDATE ${state}.versions t SET epoch = _write.epoch, counter = _write.counter FROM (SELECT (_write.key).*) k WHERE ${versionMatches};
    ELSE
      IF _write.contested AND (_write.present OR _written) THEN
        _saved := jsonb_build_object('displaced_from', 'new', 'deleted', NOT _write.present,
                                     'record', ${code}.as_legible(_write.record), 'exactly', _write.written);
      END IF;
      UPDATE ${state}.versions t SET counter = _write.rival_counter FROM (SELECT (_write.key).*) k
      WHERE ${versionMatches} AND t.counter < _write.rival_counter;
      _kept := _kept || _write.key;
    END IF;
    IF _saved IS NOT NULL THEN
      WITH saved AS (INSERT INTO ${state}.repairs (label, rows) VALUES (${code}.label_of(_write.key), _saved) RETURNING id)
      INSERT INTO ${move}.displaced SELECT _link, id FROM saved;
    END IF;
  END LOOP;
  PERFORM ${code}.bump(_kept, 1);
  PERFORM ${code}.post(_kept, false);
END $switchback$;

-- For a link that goes on alone, with this disk's writes as they are.
CREATE FUNCTION ${code}.forget_unfenced(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  DELETE FROM ${state}.unfenced WHERE parts IN (SELECT ${code}.list_unfenced(_link, NULL));
END $switchback$;
