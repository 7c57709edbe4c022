-- A restarted shard with no move takes plain SQL before it is readmitted. But its disk may be from before a move that is running, and
-- then those writes must be told from the disk's stale content. So they are noted, until the shard is admitted.

-- name: table
-- A noted write took the next version under the disk's own epoch, which a write that the disk has lost may have had too. So it gets
-- the epoch that admits the shard before its note goes. The counter moves too, since that is what sends a record to an index.
CREATE FUNCTION ${code}.restamp(_parts text[]) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
#variable_conflict use_column
BEGIN
  UPDATE ${state}.versions t SET epoch = f.epoch, counter = t.counter + 1
  FROM unnest(${code}.keys_of(_parts)) k, ${fences} f
  WHERE ${versionMatches} AND f.slice = ${sliceOfK} AND t.epoch < f.epoch;
END $switchback$;

-- name: suspect_unnoted
-- For the step that replaces an earlier release's triggers, once it has locked the tables. All that they leave of a write since the
-- restart is a version at the fence's epoch, as of any write just before the backup. So each such record is suspect.
-- One that this run may have written gets a run that never was, for which an admission restamps it.
DO $switchback$
DECLARE
  _run_age integer;
BEGIN
  IF current_setting('switchback.unnoted', true) IS DISTINCT FROM 'on' OR NOT (${unadmitted}) THEN
    RETURN;
  END IF;
  IF to_regnamespace(${moveName}) IS NOT NULL THEN
    -- A move's triggers have fenced it.
    IF EXISTS (SELECT FROM ${move}.fences WHERE epoch >= (SELECT layout FROM ${move}.move)) THEN
      RETURN;
    END IF;
  END IF;
${findRunAge}
  INSERT INTO ${state}.unfenced (parts, epoch, counter, run)
  SELECT ${code}.parts_of(ROW(${keyOfK})::${code}.key), k.epoch, 0,
         CASE WHEN age(k.xmin) < _run_age THEN timestamptz '-infinity' END
  FROM ${state}.versions k WHERE k.counter > 0 AND k.epoch >= (SELECT min(epoch) FROM ${state}.fences)
  ON CONFLICT (parts) DO NOTHING;
END $switchback$;

-- name: find_run_age
-- Every transaction that our triggers have served in this run is younger than _run_age. A dump makes the versions' key
-- after their rows and before any trigger. And a checkpoint that lists no open transactions is one of a shutdown or of
-- a recovery's end, so until the next it tells where this run began. Any doubt only gives a record a new version.
  SELECT CASE WHEN age(xmin) > 0 THEN age(xmin) ELSE 2147483647 END INTO _run_age
  FROM pg_constraint WHERE conrelid = (${stateName} || '.versions')::regclass AND contype = 'p';
  IF current_setting('wal_level') <> 'minimal' AND has_function_privilege('pg_control_checkpoint()', 'EXECUTE') THEN
    _run_age := least(_run_age, (SELECT age(split_part(next_xid, ':', 2)::xid) + 1 FROM pg_control_checkpoint()
                                 WHERE oldest_active_xid = '0'));
  END IF;

-- name: restamp_for_earlier_release
-- Goes before an admission by functions of formats 2 and 3, which restamp nothing. Only the latter keep notes.
DO $switchback$
DECLARE
  _admitting bigint := least(${epochs});
  _run_age integer;
BEGIN
  IF to_regproc(${codeName} || '.restamp') IS NOT NULL OR NOT EXISTS (
    SELECT FROM ${state}.boot WHERE token = ${boot} AND started_at = pg_postmaster_start_time() AND NOT admitted) THEN
    RETURN;
  END IF;
  PERFORM pg_advisory_xact_lock(${fenceLock});
  IF to_regclass(${stateName} || '.unfenced') IS NOT NULL THEN
    UPDATE ${state}.versions t SET epoch = _admitting, counter = t.counter + 1
    FROM ${state}.unfenced u, unnest(${code}.keys_of(u.parts)) k
    WHERE u.run IS NOT NULL AND ${versionMatches} AND t.epoch < _admitting;
  ELSE
${findRunAge}
    UPDATE ${state}.versions t SET epoch = _admitting, counter = t.counter + 1
    WHERE t.counter > 0 AND t.epoch >= (SELECT min(epoch) FROM ${state}.fences) AND t.epoch < _admitting
      AND age(t.xmin) < _run_age;
  END IF;
END $switchback$;

-- name: outside_a_move
CREATE FUNCTION ${code}.note_unfenced(_keys ${code}.key[], _existing ${code}.key[]) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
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

-- Does ahead of an admission what that would do while it holds every writer, to the next few notes. It waits for no row, and a
-- record that is written meanwhile is noted afresh. Gives the last note that it has looked at, or null at the end.
CREATE FUNCTION ${code}.restamp_ahead(_epochs bigint[], _boot text, _after text[]) RETURNS text[] LANGUAGE plpgsql ${pinned} AS $switchback$
#variable_conflict use_column
DECLARE
  _last text[];
BEGIN
  IF NOT EXISTS (SELECT FROM ${state}.boot WHERE token = _boot AND started_at = pg_postmaster_start_time() AND NOT admitted) THEN
    RETURN NULL;
  END IF;
  WITH next AS MATERIALIZED (
    SELECT ctid AS note, parts FROM ${state}.unfenced WHERE parts > _after AND run IS NOT NULL ORDER BY parts LIMIT 2000 FOR UPDATE SKIP LOCKED),
  free AS MATERIALIZED (
    SELECT note, v.version, greatest(_epochs[f.slice + 1], f.epoch) AS admitting
    FROM next, unnest(${code}.keys_of(parts)) k, LATERAL (SELECT slice, epoch FROM ${state}.fences WHERE slice = ${sliceOfK} OFFSET 0) f,
         LATERAL (SELECT ctid AS version FROM ${state}.versions t WHERE ${versionMatches} FOR NO KEY UPDATE SKIP LOCKED) v),
  stamped AS (
    UPDATE ${state}.versions t SET epoch = admitting, counter = t.counter + 1 FROM free WHERE t.ctid = free.version AND t.epoch < admitting RETURNING note),
  forgotten AS (DELETE FROM ${state}.unfenced WHERE ctid = ANY (ARRAY(TABLE stamped)))
  SELECT max(parts) INTO _last FROM next;
  RETURN _last;
END $switchback$;

-- name: restamp_ahead
SELECT ${code}.restamp_ahead(ARRAY[${epochs}], ${boot}, ?::text[])::text

-- name: unadmitted
NOT EXISTS (SELECT FROM ${state}.boot WHERE only_row AND admitted AND started_at OPERATOR(pg_catalog.=) pg_catalog.pg_postmaster_start_time() AND ${state}.is_at_home(token))

-- name: in_a_move
CREATE FUNCTION ${code}.list_unfenced(_link integer, _size integer) RETURNS SETOF text[] LANGUAGE plpgsql STABLE ${pinned} AS $switchback$
BEGIN
  RETURN QUERY SELECT u.parts FROM ${state}.unfenced u, unnest(${code}.keys_of(u.parts)) k WHERE ${linkOfK} = _link ORDER BY u.parts LIMIT _size;
END $switchback$;

-- A database that was put back has taken SQL behind fences that only seemed valid. Its outbox names those writes, and perhaps some
-- from before it was set aside. With no run in its note, each stands only if the new store has no later one, and is saved otherwise.
CREATE FUNCTION ${code}.note_unsent() RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
#variable_conflict use_column
BEGIN
  INSERT INTO ${state}.unfenced (parts, epoch, counter, existed)
  SELECT ${code}.parts_of(ROW(${keyOfK})::${code}.key), k.epoch, k.counter, true FROM ${state}.versions k
  WHERE (${keyOfK}) IN (SELECT ${keyNames} FROM ${move}.outbox)
  ON CONFLICT (parts) DO NOTHING;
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
  RETURN ${code}.as_json_or_text(_record);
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
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${carrierLock}), ${code}.lock_link(_link);
  PERFORM ${code}.require_reconciling(_link, _epoch);
  FOR _write IN
    WITH noted AS (
      DELETE FROM ${state}.unfenced
      WHERE parts IN (SELECT _parts[i:i + ${keyWidth} - 1] FROM generate_series(1, cardinality(_parts), ${keyWidth}) i)
      RETURNING ${code}.key_of(parts) AS key, epoch, counter, existed, run = pg_postmaster_start_time() AS in_this_run),
    rival AS (
      SELECT i.key, i.epoch, i.counter, i.record, sent.written, i.unfit OR NOT i.record IS NULL AS present,
             NOT i.unfit AND ${code}.same(i.record, sent.own) AS agrees
      FROM unnest(${code}.unpack(_rivals)) i
      JOIN (SELECT unnest(_rivals.keys::${code}.key[]) AS key, unnest(_rivals.records::text[]) AS written,
                   unnest(${code}.load_old(_rivals.keys::${code}.key[])) AS own) sent USING (key))
    SELECT DISTINCT ON (n.key) n.key, n.epoch, n.counter, n.existed IS TRUE AS existed, r.counter AS rival_counter, r.record, r.written, r.present,
           -- Of a suspect, only a version that the new store has not reached shows a write since the backup. A delete may have been forgotten.
           (n.in_this_run OR n.existed IS NULL AND (r.present OR r.epoch > 0) AND (v.epoch, v.counter) > (r.epoch, r.counter)) IS TRUE AS is_recent,
           CASE WHEN n.existed IS NULL THEN r.epoch >= n.epoch OR NOT r.present AND r.epoch = 0
                ELSE r.present <> n.existed OR r.present AND (r.epoch, r.counter) > (n.epoch, n.counter) END IS TRUE AS contested,
           _authority[${sliceOfK} % ${buckets} + 1] AS authority
    FROM noted n LEFT JOIN rival r USING (key) CROSS JOIN LATERAL (SELECT (n.key).*) k
    LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true
    WHERE n.existed IS NOT NULL OR r.agrees IS NOT TRUE
    ORDER BY n.key, n.epoch, n.counter
  LOOP
    _written := ${code}.has_record(_write.key);
    _saved := NULL;
    -- A note of another run may be from before the backup, and its record may have been changed or deleted since.
    _stands := CASE WHEN _write.present IS NULL OR NOT _write.present AND NOT _written THEN true
                    WHEN _write.is_recent THEN _write.authority OR NOT _write.contested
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
      WITH saved AS (INSERT INTO ${state}.repairs (label, rows) VALUES (${code}.label_of(_write.key), _saved || jsonb_build_object('in_readmit', _epoch)) RETURNING id)
      INSERT INTO ${move}.displaced SELECT _link, id FROM saved;
    END IF;
  END LOOP;
  PERFORM ${code}.bump(_kept, 1);
  PERFORM ${code}.post(_kept, false);
END $switchback$;

-- For a link that goes on alone, with this disk's writes as they are.
CREATE FUNCTION ${code}.forget_unfenced(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.restamp(parts) FROM ${code}.list_unfenced(_link, NULL) parts;
  DELETE FROM ${state}.unfenced WHERE parts IN (SELECT ${code}.list_unfenced(_link, NULL));
END $switchback$;
