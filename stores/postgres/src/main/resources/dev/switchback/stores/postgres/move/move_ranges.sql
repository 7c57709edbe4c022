-- The copy, verification and reconciling between two stores. The new store keeps the progress, with the rows.

-- name: functions
CREATE FUNCTION ${code}.key_of(_parts text[]) RETURNS ${code}.key LANGUAGE sql STABLE AS $switchback$
  SELECT (${code}.keys_of(_parts))[1]
$switchback$;

-- The key that ends a chunk of about _size of a link's records, or of as many as fill a parcel. Null if the range ends first.
CREATE FUNCTION ${code}.chunk_end(_link integer, _after ${code}.key, _upto ${code}.key, _size integer) RETURNS ${code}.key LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _skip bigint := _size::bigint * ${linksPerShard} - 1;
  _own ${code}.key[];
  _fitting integer;
BEGIN
${chunkEndByOneScan}
  _own := ARRAY(SELECT ROW(k.*)::${code}.key FROM unnest(${code}.keys_between(_after, _upto, _skip + 1)) k
                WHERE ${linkOfK} = _link);
  _fitting := ${code}.parcelful(_own);
  IF _fitting IS NOT NULL THEN
    RETURN _own[_fitting];
  END IF;
  RETURN (SELECT ${rootKey} FROM (${rootKeyAfterSkip}) t);
END $switchback$;

CREATE FUNCTION ${code}.records_between(_link integer, _after ${code}.key, _upto ${code}.key) RETURNS ${code}.record[] LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
  RETURN ARRAY(${recordsBetween});
END $switchback$;

CREATE FUNCTION ${code}.versions_between(_link integer, _after ${code}.key, _upto ${code}.key) RETURNS ${code}.item[] LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
  RETURN ARRAY(SELECT ROW(ROW(${keyNames}), epoch, counter, NULL, 0, false)::${code}.item FROM (${versionsBetween}) k WHERE ${linkOfK} = _link);
END $switchback$;

-- Links can share a read only of a range that each of them has. So the first one's cuts stand for as long as the table
-- is of about that size. The last bound is always the last key of the moment.
CREATE FUNCTION ${code}.survey(OUT records bigint, OUT bounds json) LANGUAGE plpgsql ${pinned} AS $switchback$
BEGIN
  SELECT s.estimate / ${linksPerShard}, s.cuts INTO records, bounds FROM (${survey}) s;
  IF ${linksPerShard} > 1 AND json_array_length(bounds) > 1 THEN
    INSERT INTO ${move}.cuts AS c (estimate, keys)
    SELECT records, coalesce(json_agg(bound), '[]') FROM json_array_elements(bounds) WITH ORDINALITY b(bound, n)
    -- Each range should have a thousand records for each link.
    WHERE n < json_array_length(bounds) AND n % greatest(1, 1000 * json_array_length(bounds) / greatest(records, 1)) = 0
    ON CONFLICT (only_row) DO UPDATE SET estimate = excluded.estimate, keys = excluded.keys
    WHERE excluded.estimate NOT BETWEEN c.estimate / 2 AND c.estimate * 2;
    bounds := (
      WITH b AS (
        SELECT bound, is_last, ${code}.key_of(ARRAY(SELECT json_array_elements_text(bound))) AS key
        FROM (SELECT json_array_elements(keys), false FROM ${move}.cuts UNION ALL SELECT bounds -> -1, true) b(bound, is_last))
      SELECT json_agg(bound ORDER BY key) FROM b WHERE is_last OR key < (SELECT key FROM b WHERE is_last));
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.divide(_link integer, _epoch bigint, _records bigint, _bounds json) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
BEGIN
  PERFORM FROM ${move}.links WHERE link = _link AND readmit = _epoch FOR NO KEY UPDATE;
  IF NOT FOUND OR EXISTS (SELECT FROM ${move}.ranges WHERE link = _link) THEN
    RETURN;
  END IF;
${divide}
END $switchback$;

-- All of a chunk's parcel but its records, or null unless the link is open with a mirror. Only the records that have
-- been written since adoption have version rows, here and in the new store.
CREATE FUNCTION ${code}.parcel_of_chunk(_link integer, _after ${code}.key, _upto ${code}.key, OUT parcel ${code}.parcel)
LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _stamps bigint[] := ARRAY(SELECT stamp FROM ${code}.valid_fences WHERE link = _link AND authority AND NOT alone ORDER BY bucket);
BEGIN
  IF cardinality(_stamps) = ${buckets} THEN
    SELECT 0, _stamps || ${code}.amendment()::bigint, coalesce(array_agg(key), '{}'), array_agg(epoch), array_agg(counter)
    INTO parcel FROM unnest(${code}.versions_between(_link, _after, _upto)) WHERE epoch > 0;
    parcel.unfit := ${code}.added_between(_link, _after, _upto);
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.copy_out(_link integer, _from text[], _range_end text[], _size integer, OUT ends text[], OUT parcel ${code}.parcel)
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _after ${code}.key := ${code}.key_of(_from);
  _upto ${code}.key;
BEGIN
  ends := coalesce(${code}.parts_of(${code}.chunk_end(_link, _after, ${code}.key_of(_range_end), _size)), _range_end);
  _upto := ${code}.key_of(ends);
  parcel := ${code}.parcel_of_chunk(_link, _after, _upto);
  IF parcel.stamps IS NULL THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the old store is not open with a mirror';
  END IF;
  -- An array would escape each record again. A record's text doubles its inner quotes, so it never holds this separator.
  SELECT count(*), string_agg(r::text, ')"(') INTO parcel.size, parcel.records FROM (${recordsBetween}) t(r);
END $switchback$;

-- The guard: a record lands only if it has no version row here, and still has none once the couriers are locked out. A
-- courier's record always brings one, a delete too. Returns false if someone else has copied the chunk.
-- The rows come as the parcel's records, or as the _columns of move_plain.sql.
CREATE FUNCTION ${code}.copy_in(_link integer, _range integer, _from text[], _ends text[], _parcel ${code}.parcel,
                                _columns ${code}.column_values[] DEFAULT NULL)
RETURNS boolean LANGUAGE plpgsql ${pinned} SET lock_timeout = '200ms' AS $switchback$
#variable_conflict use_column
DECLARE
  _after ${code}.key := ${code}.key_of(_from);
  _upto ${code}.key := ${code}.key_of(_ends);
  _ignored text := pg_advisory_xact_lock_shared(${structureLock})::text || ${code}.require_same_amendment(_parcel.stamps::bigint[])::text;
  _written text[] := CASE WHEN _columns IS NULL THEN string_to_array(_parcel.records COLLATE "C", ')"(') END;
  _records ${code}.record[];
  _unread text[];
  _held ${code}.item[];
  _versions ${code}.item[];
  _id integer := _range;
  _passed integer := _parcel.size;
  _expected integer;
  _stored boolean := true;
  _context text;
BEGIN
  PERFORM ${code}.enter_as_mirror(_link, _parcel.stamps::bigint[]), set_config('synchronous_commit', 'off', true);
  ${advanceCopy};
  IF NOT FOUND THEN
    RETURN false;
  END IF;

  SELECT * INTO _records, _unread FROM ${code}.read_records(_written);
  -- A row that SQL has put on the wrong old shard has the key of another link's record. It stays out, and verification names it.
  IF EXISTS (SELECT FROM unnest(_records) r, LATERAL (SELECT ${keyOfR}) k(${keyNames}) WHERE ${linkOfK} <> _link) THEN
    _records := ARRAY(SELECT ROW(r.*)::${code}.record FROM unnest(_records) r, LATERAL (SELECT ${keyOfR}) k(${keyNames}) WHERE ${linkOfK} = _link);
  END IF;
  _held := ${code}.versions_between(_link, _after, _upto);
  _versions := ARRAY(SELECT ROW(key, epoch, counter, NULL, 0, false)::${code}.item
                     FROM (SELECT unnest(_parcel.keys::${code}.key[]) AS key, unnest(_parcel.epochs::bigint[]) AS epoch, unnest(_parcel.counters::bigint[]) AS counter) v
                     WHERE key NOT IN (SELECT key FROM unnest(_held)) AND (SELECT ${linkOfK} FROM (SELECT (v.key).*) k) = _link);
  IF cardinality(_held) > 0 THEN
    _records := ARRAY(WITH held AS (SELECT (key).* FROM unnest(_held))
                      SELECT ROW(r.*)::${code}.record FROM unnest(_records) r WHERE (${keyOfR}) NOT IN (TABLE held));
  END IF;
  _expected := cardinality(_held) + cardinality(_versions);

  -- A hold point: whoever has this lock stops the copy between its read and its write.
  PERFORM set_config('lock_timeout', '1min', true), pg_advisory_xact_lock_shared(${holdLock}), set_config('lock_timeout', '10ms', true);
  BEGIN
    INSERT INTO ${state}.versions SELECT (key).*, epoch, counter, 0 FROM unnest(_versions);
    PERFORM set_config('switchback.storing', '0', true);
    IF _columns IS NULL THEN
${inserts}
    ELSIF _parcel.records = ${code}.plain_form() THEN
      ${insertColumns};
    ELSE
      RAISE data_exception;
    END IF;
    PERFORM set_config('switchback.storing', '', true);
    SET CONSTRAINTS ALL IMMEDIATE;
  EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
    GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
    IF ${code}.reason_to_refuse(SQLSTATE, SQLERRM, _context) IS NULL THEN
      RAISE;
    ELSIF _columns IS NOT NULL THEN
      RAISE data_exception USING MESSAGE = 'switchback: the chunk does not fit as a whole, and will come as records';
    END IF;
    _stored := false;
    _expected := cardinality(_held);
  END;

  -- A courier that meets these rows gives way, so this waits only for one that is storing others.
  PERFORM set_config('lock_timeout', '200ms', true), ${code}.lock_link(_link), set_config('lock_timeout', '10ms', true);
  IF cardinality(${code}.versions_between(_link, _after, _upto)) <> _expected THEN
    RAISE serialization_failure USING MESSAGE = 'a newer record has landed in the chunk';
  END IF;
  -- These are ahead of their courier, which a restore of the old store may stop.
  PERFORM ${code}.note_changed(_link, ARRAY(SELECT key FROM unnest(_versions) WHERE epoch >= (SELECT ${code}.first_mark(_link))));
  IF NOT _stored THEN
    PERFORM ${code}.set_versions(_versions);
    PERFORM ${code}.store_items(_link, ARRAY(
      SELECT ROW(ROW(${keyOfR}), coalesce(v.epoch, 0), coalesce(v.counter, 0), ROW(r.*), row_number() OVER (), false)::${code}.item
      FROM unnest(_records) r LEFT JOIN (SELECT (key).*, epoch, counter FROM unnest(_versions)) v ON (${keyOfV}) = (${keyOfR})));
  END IF;
  IF _unread IS NOT NULL THEN
    PERFORM ${code}.keep_unread(_link, _unread, _held, _versions);
  END IF;
  PERFORM ${code}.keep_added_of_copy(_link, _parcel, _held, _versions) WHERE _parcel.unfit IS NOT NULL;
  RETURN true;
END $switchback$;

-- Keys whose raw rows are not the ones that their records give. Rows that belong to no record show here.
CREATE FUNCTION ${code}.drift_between(_link integer, _after ${code}.key, _upto ${code}.key, _records ${code}.record[])
RETURNS SETOF ${code}.drift LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
${driftOfRange}
END $switchback$;

-- With a _size it picks the chunk's end; with none it goes to _range_end. A null digest matches nothing.
CREATE FUNCTION ${code}.digest(_link integer, _from text[], _range_end text[], _size integer, OUT ends text[], OUT size integer, OUT digest bigint)
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _after ${code}.key := ${code}.key_of(_from);
  _upto ${code}.key;
  _records ${code}.record[];
BEGIN
  ends := coalesce(CASE WHEN _size > 0 THEN ${code}.parts_of(${code}.chunk_end(_link, _after, ${code}.key_of(_range_end), _size)) END, _range_end);
  _upto := ${code}.key_of(ends);
  size := 0;
  IF ${rowsAreRecords} THEN
    SELECT count(*), coalesce(bit_xor(hash), 0) INTO size, digest FROM (${hashesBetween}) t(hash);
  ELSE
    _records := ${code}.records_between(_link, _after, _upto);
    size := cardinality(_records);
    IF NOT EXISTS (SELECT FROM ${code}.drift_between(_link, _after, _upto, _records)) THEN
      digest := (SELECT coalesce(bit_xor(${hashOfT}), 0) FROM unnest(_records) t);
    END IF;
  END IF;
EXCEPTION WHEN ${dataErrors} THEN
  digest := NULL;
END $switchback$;

CREATE FUNCTION ${code}.hashes(_link integer, _from text[], _ends text[]) RETURNS TABLE (parts text[], hash bigint)
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _after ${code}.key := ${code}.key_of(_from);
  _upto ${code}.key := ${code}.key_of(_ends);
  _records ${code}.record[];
BEGIN
  _records := ${code}.records_between(_link, _after, _upto);
  RETURN QUERY SELECT ${code}.parts_of(key), NULL::bigint FROM ${code}.drift_between(_link, _after, _upto, _records);
  RETURN QUERY SELECT ${code}.parts_of(ROW(${keyOfR})::${code}.key), hashtextextended(ROW(r.*)::text, 0) FROM unnest(_records) r;
EXCEPTION WHEN ${dataErrors} THEN
  RETURN QUERY SELECT ${code}.parts_of(ROW(k.*)::${code}.key), NULL::bigint FROM (${everyKey}) k(${keyNames}) WHERE ${linkOfK} = _link;
END $switchback$;

-- How many of these keys, from the first, go in one parcel.
CREATE FUNCTION ${code}.keys_in_a_parcel(_parts text[]) RETURNS integer LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _keys ${code}.key[] := ${code}.keys_of(_parts);
BEGIN
  RETURN coalesce(${code}.parcelful(_keys), cardinality(_keys));
END $switchback$;

CREATE FUNCTION ${code}.pack_keys(_link integer, _parts text[]) RETURNS ${code}.parcel LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
BEGIN
  PERFORM ${code}.require_valid(_link);
  -- Each store may have named a record in a spelling of its own.
  RETURN ${code}.pack(_link, ARRAY(SELECT DISTINCT unnest(${code}.keys_of(_parts)) ORDER BY 1), NULL);
END $switchback$;

-- Null if this store holds the item's record, or keeps it as a misfit. 'unfit' if it should be one.
CREATE FUNCTION ${code}.diagnose(_item ${code}.item) RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  k ${code}.key := _item.key;
  _misfit boolean := EXISTS (SELECT FROM ${move}.misfits t WHERE ${versionMatches});
  _records ${code}.record[] := CASE WHEN NOT _misfit THEN ARRAY[_item.record] END;
  _kind text;
BEGIN
  IF _item.unfit AND NOT _misfit THEN
    RETURN 'unfit';
  END IF;
  SELECT string_agg(DISTINCT kind, ', ') INTO _kind FROM ${code}.drift(ARRAY[k], _records);
  IF _kind IS NULL AND NOT _misfit THEN
    PERFORM ${code}.require_same(ARRAY[k], _records, ${code}.load_old(ARRAY[k]));
  END IF;
  RETURN _kind;
EXCEPTION WHEN ${dataErrors} THEN
  RETURN 'unfit';
END $switchback$;

CREATE FUNCTION ${code}.compare(_link integer, _parcel ${code}.parcel) RETURNS TABLE (key text[], theirs text, ours text, kind text)
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
BEGIN
  PERFORM ${code}.require_valid(_link);
  RETURN QUERY
    SELECT ${code}.parts_of(i.key), concat(i.epoch, '.', i.counter), concat(coalesce(v.epoch, 0), '.', coalesce(v.counter, 0)), ${code}.diagnose(i)
    FROM unnest(${code}.unpack(_parcel)) i CROSS JOIN LATERAL (SELECT (i.key).*) k
    LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true
    WHERE ${linkOfK} = _link
    UNION ALL
    SELECT ${code}.parts_of(ROW(k.*)::${code}.key), '0.0', '0.0',
           'misplaced, for its placement names another old shard; no repair helps, so run rollback --all, move or delete it, and start again'
    FROM unnest(_parcel.keys::${code}.key[]) k WHERE ${linkOfK} <> _link;
END $switchback$;

CREATE FUNCTION ${code}.save_rows(_parts text[]) RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
BEGIN
  INSERT INTO ${state}.repairs (label, rows)
  SELECT ${code}.label_of(ROW(k.*)::${code}.key), jsonb_build_object(${everyRow}) FROM unnest(${code}.keys_of(_parts)) k;
  IF ${code}.held_loads() IS NOT NULL THEN
    PERFORM ${code}.note_saved(${code}.keys_of(_parts));
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.is_served(k ${code}.key) RETURNS boolean LANGUAGE sql STABLE AS $switchback$
  SELECT EXISTS (SELECT FROM ${code}.valid_fences WHERE slice = ${sliceOfK} AND authority)
$switchback$;

-- Gives a new version to those of the records that this store is the authority for, so that the mirror stores them again.
CREATE FUNCTION ${code}.resend(_parts text[]) RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '100ms' AS $switchback$
DECLARE
  _keys ${code}.key[];
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${carrierLock});
  _keys := ARRAY(SELECT key FROM (SELECT DISTINCT unnest(${code}.keys_of(_parts)) AS key) k WHERE ${code}.is_served(key) ORDER BY 1);
  PERFORM ${code}.bump(_keys, 1);
  PERFORM ${code}.post(_keys, false);
END $switchback$;

-- A repair that takes the mirror to be right.
CREATE FUNCTION ${code}.take_back(_parcel ${code}.parcel) RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '100ms' AS $switchback$
DECLARE
  _item ${code}.item;
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${carrierLock});
  FOREACH _item IN ARRAY ${code}.still_current(ARRAY(SELECT i FROM unnest(${code}.unpack(_parcel)) i WHERE NOT unfit AND ${code}.is_served(key))) LOOP
    BEGIN
      PERFORM ${code}.overwrite(ARRAY[_item]);
    EXCEPTION WHEN ${dataErrors} THEN
      NULL; -- It stays as it was, and is reported as a difference.
    END;
  END LOOP;
END $switchback$;

CREATE FUNCTION ${code}.begin_round(_link integer, _round bigint, _old_fingerprint text) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
#variable_conflict use_column
BEGIN
  UPDATE ${move}.links SET round = _round, round_fingerprint = ${code}.fingerprint() || _old_fingerprint WHERE link = _link AND round < _round;
  IF FOUND THEN
    ${restartRound}
    ${endLastRange}
  END IF;
END $switchback$;

-- A chunk counts only if no round or readmit began while it ran.
CREATE FUNCTION ${code}.note_verified(_link integer, _range integer, _round bigint, _readmit bigint, _from text[], _ends text[], _size integer,
                                      _parts text[], _kinds text[])
RETURNS boolean LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _after ${code}.key := ${code}.key_of(_from);
  _upto ${code}.key := ${code}.key_of(_ends);
  _id integer := _range;
  _passed integer := _size;
BEGIN
  PERFORM set_config('synchronous_commit', 'off', true), pg_advisory_xact_lock_shared(${structureLock}), ${code}.require_valid(_link);
  PERFORM FROM ${move}.ranges WHERE link = _link AND id = _range FOR UPDATE;
  ${advanceVerification}
    AND EXISTS (SELECT FROM ${move}.links WHERE link = _link AND round = _round AND readmit = _readmit);
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  DELETE FROM ${move}.differences WHERE ctid = ANY (ARRAY(${differencesBetween}));
  INSERT INTO ${move}.differences
  SELECT _link, (key).*, ${code}.label_of(key), kind FROM (SELECT unnest(${code}.keys_of(_parts)) AS key, unnest(_kinds) AS kind) d;
  RETURN true;
END $switchback$;

CREATE FUNCTION ${code}.misfits_between(_link integer, _from text[], _ends text[]) RETURNS SETOF text[] LANGUAGE plpgsql STABLE ${pinned} AS $switchback$
#variable_conflict use_column
DECLARE
  _after ${code}.key := ${code}.key_of(_from);
  _upto ${code}.key := ${code}.key_of(_ends);
BEGIN
  RETURN QUERY SELECT ${code}.parts_of(ROW(${keyNames})::${code}.key) FROM (${misfitsBetween}) m;
END $switchback$;

CREATE FUNCTION ${code}.finish_round(_link integer) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
BEGIN
  ${finishRound}
END $switchback$;

CREATE FUNCTION ${code}.require_reconciling(_link integer, _epoch bigint) RETURNS void LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  PERFORM ${code}.require_valid(_link);
  IF NOT EXISTS (SELECT FROM ${move}.links WHERE link = _link AND readmit = _epoch AND reconciling) THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the readmit has ended, or a later one has begun';
  END IF;
END $switchback$;

-- A page of the link's versions, those of epochs before _since aside. There are no more once ends is null.
CREATE FUNCTION ${code}.list_versions(_link integer, _epoch bigint, _since bigint, _from text[], _size integer, OUT ends text[], OUT parcel ${code}.parcel)
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _after ${code}.key := ${code}.key_of(_from);
  _upto ${code}.key;
  _skip bigint := _size;
BEGIN
  PERFORM ${code}.require_reconciling(_link, _epoch);
  _upto := (SELECT ROW(t.*)::${code}.key FROM (${versionKeyAfterSkip}) t);
  ends := ${code}.parts_of(_upto);
  SELECT count(*), NULL, array_agg(ROW(${keyNames})::${code}.key), array_agg(epoch), array_agg(counter) INTO parcel
  FROM (${versionsBetween}) k WHERE ${linkOfK} = _link AND epoch >= _since;
END $switchback$;

CREATE FUNCTION ${code}.behind_on(_link integer, _epoch bigint, _parcel ${code}.parcel) RETURNS SETOF text[]
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
BEGIN
  PERFORM ${code}.require_reconciling(_link, _epoch);
  RETURN QUERY
    SELECT ${code}.parts_of(ROW(${keyOfK})::${code}.key)
    FROM unnest(_parcel.keys::${code}.key[], _parcel.epochs::bigint[], _parcel.counters::bigint[]) k(${keyNames}, epoch, counter)
    WHERE NOT EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} AND (t.epoch, t.counter) >= (k.epoch, k.counter) OFFSET 0)
      AND NOT ${code}.is_spent(ROW(${keyOfK}), k.epoch, k.counter) AND ${linkOfK} = _link;
END $switchback$;

CREATE FUNCTION ${code}.pack_to_reconcile(_link integer, _epoch bigint, _parts text[]) RETURNS ${code}.parcel LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  PERFORM ${code}.require_reconciling(_link, _epoch);
  RETURN ${code}.pack_keys(_link, _parts);
END $switchback$;

-- name: chunk_end_by_one_scan
  -- Loading each record by its key, to measure its text, would cost more than copying it.
  RETURN (SELECT key FROM (${running}) t(key, n, bytes) WHERE n > _skip OR bytes > ${parcelBytes} LIMIT 1);

-- name: pack_first
-- In one snapshot, so that no record grows between being measured and being packed.
SELECT passed, ${columns}
FROM (SELECT ?::text[] AS parts) given, ${counted} passed, ${code}.${function}(${arguments}, parts[:passed * ${keyWidth}]) parcel

-- name: look
-- Of the server, and of the links that are asked about. Their numbers stay out of the planner's sight, or it would plan at each call.
SELECT ${code}.fingerprint() AS fingerprint, (SELECT token FROM ${state}.boot) AS boot,
       (SELECT shape FROM ${state}.state) IS DISTINCT FROM ${code}.shape() AS shape_changed,
       (SELECT built FROM ${move}.move),
       ARRAY(SELECT DISTINCT who FROM ${move}.writers ORDER BY 1 LIMIT 10) AS writers,
       ${replicaLag} AS replica_lag_millis,
       ARRAY(SELECT to_json(one) FROM unnest((SELECT ?::integer[])) WITH ORDINALITY asked(wanted, n), LATERAL (
               SELECT (SELECT to_json(s) FROM (${standing}) s) AS standing,
                      l.round, l.verified_round, l.verdict_fingerprint, l.total_records, r.copied, r.copied_records, r.verified_records,
                      ${misfits} AS misfits, ${differences} AS differences, ${displaced} AS displaced
               FROM ${move}.links l, (${totals}) r
               WHERE l.link = ${link}) one
             ORDER BY asked.n) AS links

-- name: update_writers
WITH uncommitted AS (
  INSERT INTO ${move}.writers
  SELECT DISTINCT coalesce(a.usename || coalesce(' (' || nullif(a.application_name, '') || ')', ''), 'a prepared transaction'), now()
  FROM pg_locks l LEFT JOIN pg_stat_activity a USING (pid)
  WHERE l.granted AND CASE WHEN to_regclass(${stateName} || '.unwrapped_lock') IS NULL
                           THEN l.locktype = 'advisory' AND l.objsubid = 2 AND (l.classid::bigint, l.objid::bigint) = (${unwrappedLock})
                           ELSE l.relation = to_regclass(${stateName} || '.unwrapped_lock') AND l.mode = 'RowShareLock' END
    AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND (l.pid IS NULL OR a.pid IS NOT NULL))
DELETE FROM ${move}.writers
WHERE ctid = ANY (ARRAY(SELECT ctid FROM ${move}.writers WHERE at < now() - interval '5 seconds' FOR UPDATE SKIP LOCKED))

-- name: all_copied
SELECT bool_and((SELECT bool_and(copied) FROM ${move}.ranges WHERE link = l.link) IS TRUE) FROM ${move}.links l

-- name: void_verdict
UPDATE ${move}.links SET round_fingerprint = '', verdict_fingerprint = CASE WHEN verified_round > 0 THEN '' END WHERE link = ? RETURNING link
