-- A record's way to the other store: posted by its writer, taken, and cleared or undone once move_landing.sql has answered.
-- Arrays travel as text, which both servers read alike because each entry point pins the same settings.

-- name: functions
CREATE TYPE ${code}.drift AS (key ${code}.key, kind text);
CREATE TYPE ${code}.item AS (key ${code}.key, epoch bigint, counter bigint, record ${code}.record, unit bigint, unfit boolean);
CREATE TYPE ${code}.rejection AS (unit bigint, reason text, detail text, clash boolean);
CREATE TYPE ${code}.parcel AS (
  size integer, stamps text, keys text, epochs text, counters text, records text, unfit text, units text, sequences text,
  -- For each key, the counter past which no version has been acknowledged, where that is certain. Then, for each key, such an epoch.
  -- Last, the sender's first mark.
  settled text);

-- Stores at different amendments would misread each other's records, so a parcel names its own after its stamps.
CREATE FUNCTION ${code}.require_same_amendment(_stamps bigint[]) RETURNS void LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  IF coalesce(_stamps[${buckets} + 1], 0) <> ${code}.amendment() THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'one of the stores has yet to take in an amendment';
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.undone_mark() RETURNS bigint LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (SELECT coalesce(max(id), 0) FROM ${move}.undone);
END $switchback$;

-- Null where the record's store serves alone, and so nothing has to be settled.
CREATE FUNCTION ${code}.mark(k ${code}.key) RETURNS bigint LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (SELECT (SELECT coalesce(max(id), 0) FROM ${move}.undone) FROM ${move}.fences WHERE slice = ${sliceOfK} AND NOT alone);
END $switchback$;

${latePosts}

-- _together ties the records to all else that the transaction writes.
CREATE FUNCTION ${code}.post(_keys ${code}.key[], _together boolean) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _writer text := current_setting(${writer}, true);
BEGIN
  IF _writer IN ('routed', 'group') THEN
    PERFORM ${code}.require_settled(_keys), ${code}.require_undoable();
    PERFORM ${code}.require_reads_settled(_keys[1]) WHERE _keys <> '{}';
    _together := _writer = 'routed';
    IF _together AND _keys <> '{}' THEN
      PERFORM ${code}.keep_to_link((SELECT ${linkOfK} FROM unnest(_keys[:1]) k)), ${code}.note_step(_keys, false, true, NULL);
    END IF;
  ELSIF ${isOld} AND _keys <> '{}' THEN
    PERFORM ${code}.keep_to_link((SELECT ${linkOfK} FROM unnest(_keys[:1]) k));
  END IF;
  INSERT INTO ${move}.outbox
${entries};
  IF _writer IN ('routed', 'group') AND _keys <> '{}' THEN
    IF NOT ${code}.triggers_changed_more() THEN
      RETURN;
    ELSIF _writer = 'group' THEN
      RAISE lock_not_available USING MESSAGE = 'a write whose triggers write other tables needs a transaction of its own';
    END IF;
    PERFORM ${code}.post_wide();
  END IF;
END $switchback$;

-- Has the agent call that schema's await_carried after the commit.
CREATE FUNCTION ${code}.warn_of_reach(_schema text, _xid xid8) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${hearWarnings}, set_config('switchback.reached_move', 'on', true);
  RAISE WARNING USING ERRCODE = ${reachedCode}, MESSAGE = 'switchback: a moving dataset was written', SCHEMA = _schema, DETAIL = _xid;
END $switchback$;

-- What our triggers do about a write by SQL.
CREATE FUNCTION ${code}.capture(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _open ${move}.fences[];
  _being_put text := ${code}.keys_being_put();
  _wrapped text := coalesce(current_setting(${wrapped}, true), '');
  _together CONSTANT boolean := true;
BEGIN
  IF _being_put IS NOT NULL THEN
    IF EXISTS (SELECT unnest(_keys) EXCEPT SELECT unnest(_being_put::${code}.key[])) THEN
      RAISE restrict_violation USING MESSAGE = 'a foreign key''s action or a trigger would change another record, in one store only';
    END IF;
    RETURN;
  END IF;
  _open := ${code}.enter_slices(true, ARRAY(SELECT DISTINCT ${sliceOfK} FROM unnest(_keys) k));
  PERFORM ${code}.admit_writer(_open);
  IF _wrapped NOT IN ('', 'all') AND EXISTS (SELECT FROM unnest(_open) WHERE link::text <> _wrapped AND NOT alone) THEN
    RAISE SQLSTATE 'SB421' USING MESSAGE = 'switchback: the transaction began for a placement value of another shard';
  ELSIF ${isOld} AND _wrapped <> '' AND ${code}.is_agent() THEN
    -- A routed write's trigger or key has come here, so it is not enough that the records which it names have landed.
    IF current_setting('switchback.captured', true) IS DISTINCT FROM 'on' THEN
      RAISE INFO SQLSTATE '${wroteMore}' USING MESSAGE = 'switchback: the transaction has written a further record';
    END IF;
    PERFORM ${code}.keep_to_link(link) FROM unnest(_open) WHERE NOT alone;
  END IF;
  PERFORM ${code}.bump(_keys, 1), set_config('switchback.captured', 'on', true);
  IF NOT ${isOld} AND coalesce(current_setting(${writer}, true), '') = '' THEN
    PERFORM ${code}.hold_written(_keys);
    RETURN;
  ELSIF NOT ${isOld} THEN
    PERFORM ${code}.keep_to_link(link) FROM unnest(_open) WHERE NOT alone;
    IF current_setting(${writer}, true) = 'group' THEN
      RAISE lock_not_available USING MESSAGE = 'a write whose triggers write records needs a transaction of its own';
    ELSIF current_setting(${writer}, true) = 'routed' THEN
      PERFORM ${code}.require_settled(_keys);
    END IF;
  END IF;
  IF ${manySoFar} AND current_setting(${landing}, true) IS DISTINCT FROM 'on' THEN
    IF (SELECT ${inSavepoint} FROM unnest(_keys[:1]) k, LATERAL (SELECT xmin FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v) THEN
      INSERT INTO ${code}.late_posts
${entries};
      RETURN;
    END IF;
  END IF;
  INSERT INTO ${move}.outbox
${entries};
END $switchback$;

-- Where the tables' rows are not exactly the ones that these records give.
CREATE FUNCTION ${code}.drift(_keys ${code}.key[], _records ${code}.record[]) RETURNS SETOF ${code}.drift LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
${driftOfKeys}
END $switchback$;

-- The records, and the keys of those whose rows hold more than a record can tell.
CREATE FUNCTION ${code}.read_out(_keys ${code}.key[], OUT _records ${code}.record[], OUT _unfit ${code}.key[]) LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _half integer := cardinality(_keys) / 2;
BEGIN
  _records := ${code}.load_old(_keys);
  _unfit := CASE WHEN ${rowsAreRecords} THEN '{}' ELSE ARRAY(SELECT DISTINCT key FROM ${code}.drift(_keys, _records)) END;
EXCEPTION WHEN ${dataErrors} THEN
  IF _half = 0 THEN
    _records := ARRAY[_records[1]];
    _unfit := _keys;
  ELSE
    SELECT a._records || b._records, a._unfit || b._unfit INTO _records, _unfit
    FROM ${code}.read_out(_keys[:_half]) a, ${code}.read_out(_keys[_half + 1:]) b;
  END IF;
END $switchback$;

-- STABLE, so the stamps, the versions and the records come from one snapshot.
CREATE FUNCTION ${code}.pack(_link integer, _keys ${code}.key[], _units bigint[]) RETURNS ${code}.parcel LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _parcel ${code}.parcel;
  _records ${code}.record[];
  _unfit ${code}.key[];
  _slices integer[];
BEGIN
  SELECT * INTO _records, _unfit FROM ${code}.read_out(_keys);
  _parcel.records := _records;
  IF NOT ${isOld} AND EXISTS (SELECT FROM ${move}.misfits) THEN
    -- As they came, since this store may read them otherwise.
    _parcel.records := ARRAY(SELECT CASE WHEN m.kept THEN m.record ELSE r.record::text END
                      FROM (SELECT unnest(_keys) AS key, unnest(_records) AS record) r CROSS JOIN LATERAL (SELECT (r.key).*) k
                      LEFT JOIN LATERAL (SELECT true AS kept, t.record FROM ${move}.misfits t WHERE ${versionMatches} OFFSET 0) m ON true);
  END IF;
  SELECT array_agg(coalesce(v.epoch, 0)), array_agg(coalesce(v.counter, 0)), array_agg(${sliceOfK}) INTO _parcel.epochs, _parcel.counters, _slices
  FROM unnest(_keys) k LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true;
  _parcel.stamps := ARRAY(SELECT CASE WHEN slice = ANY (_slices) THEN stamp END FROM ${move}.fences WHERE link = _link ORDER BY bucket) || ${code}.amendment()::bigint;
  _parcel.size := cardinality(_keys);
  _parcel.keys := _keys;
  _parcel.unfit := ${code}.with_added(_link, _keys, _unfit::text);
  _parcel.units := _units;
  _parcel.sequences := CASE WHEN ${hasSequences} THEN ${code}.sequences() END;
  RETURN _parcel;
END $switchback$;

CREATE FUNCTION ${code}.unpack(_parcel ${code}.parcel) RETURNS ${code}.item[] LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _unfit ${code}.key[] := ${code}.unfit_keys(_parcel);
  _ignored text := ${code}.require_same_amendment(_parcel.stamps::bigint[]);
BEGIN
  RETURN ARRAY(SELECT ROW(key, epoch, counter, record, coalesce(unit, -n), key = ANY (_unfit))::${code}.item
               FROM (SELECT unnest(_parcel.keys::${code}.key[]) AS key, unnest(_parcel.epochs::bigint[]) AS epoch,
                            unnest(_parcel.counters::bigint[]) AS counter, ${code}.exact_record_of(unnest(_parcel.records::text[])) AS record,
                            unnest(_parcel.units::bigint[]) AS unit, generate_series(1, _parcel.size) AS n) i);
EXCEPTION WHEN ${dataErrors} THEN
  -- A value that the types here do not know yet, as of an enum, is its own record's trouble and must not stop the others.
  RETURN ARRAY(SELECT ROW(key, epoch, counter, record, coalesce(unit, -n), key = ANY (_unfit) OR written IS NOT NULL AND record::text IS NULL)::${code}.item
               FROM (SELECT *, ${code}.read_record(written) AS record
                     FROM (SELECT unnest(_parcel.keys::${code}.key[]) AS key, unnest(_parcel.epochs::bigint[]) AS epoch,
                                  unnest(_parcel.counters::bigint[]) AS counter, unnest(_parcel.records::text[]) AS written,
                                  unnest(_parcel.units::bigint[]) AS unit, generate_series(1, _parcel.size) AS n) sent OFFSET 0) i);
END $switchback$;

-- A number for each key, shared by the keys that transactions tie together. They land, or are undone, as one.
CREATE FUNCTION ${code}.units(_link integer, _keys ${code}.key[]) RETURNS bigint[] LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE entry AS (SELECT DISTINCT ${keyNames}, xid FROM ${move}.outbox WHERE link = _link AND xid <> 0),
    tie AS (SELECT DISTINCT a.xid, b.xid AS other FROM entry a JOIN entry b USING (${keyNames})),
    reach AS (SELECT DISTINCT xid, xid AS root FROM entry UNION SELECT tie.other, reach.root FROM reach JOIN tie USING (xid))
    SELECT unit FROM unnest(_keys) WITH ORDINALITY k
    FULL JOIN (SELECT ${keyNames}, max(root) AS unit FROM entry JOIN reach USING (xid) GROUP BY ${keyNames}) u USING (${keyNames})
    ORDER BY k.ordinality LIMIT cardinality(_keys));
END $switchback$;

-- How many of these records, from the first, fill a parcel. Null if they all leave room. A misfit travels as it was kept.
CREATE FUNCTION ${code}.parcelful(_keys ${code}.key[]) RETURNS integer LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _fitting integer := ${code}.fitting(_keys, ${parcelBytes});
BEGIN
  IF NOT ${isOld} AND EXISTS (SELECT FROM ${move}.misfits) THEN
    RETURN least(_fitting, (
      SELECT min(n) FROM (SELECT k.ordinality AS n, sum(octet_length(t.record)) OVER (ORDER BY k.ordinality) AS bytes
                          FROM unnest(_keys) WITH ORDINALITY k, LATERAL (SELECT record FROM ${move}.misfits t WHERE ${versionMatches} OFFSET 0) t) running
      WHERE bytes > ${parcelBytes}));
  END IF;
  RETURN _fitting;
END $switchback$;

-- The same for keys that are in the order of their _units, with the last unit whole.
CREATE FUNCTION ${code}.parcelful_of_units(_keys ${code}.key[], _units bigint[], _limit integer) RETURNS ${code}.key[] LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _last integer := coalesce(${code}.parcelful(_keys[:_limit]), _limit);
BEGIN
  WHILE _units[_last + 1] = _units[_last] LOOP
    _last := _last + 1;
  END LOOP;
  RETURN _keys[:_last];
END $switchback$;

-- All of the link's outbox, which is whole transactions. A backlog goes in parts. The old store may refuse a transaction, so the
-- new one sends whole units. The new store refuses nothing, so the old one may send the records in _first ahead of their turn.
-- With _cut_first it sends only a parcel of those, and says how many are covered if that leaves some out.
CREATE FUNCTION ${code}.take(_link integer, _limit integer, _first text[], _shuffled boolean DEFAULT false, _cut_first boolean DEFAULT false,
  OUT admitted_at bigint, OUT reconciling boolean, OUT alone boolean, OUT epochs bigint[], OUT mark bigint, OUT more boolean, OUT parcel ${code}.parcel, OUT steps text,
  OUT covered integer)
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _keys ${code}.key[];
  _fitting integer;
  _awaited ${code}.key[];
  _places integer[];
  _settled bigint[];
BEGIN
  SELECT bool_and(f.alone), array_agg(f.epoch ORDER BY f.bucket) INTO alone, epochs FROM ${code}.valid_fences f WHERE link = _link;
  IF take.epochs IS NULL THEN
    PERFORM ${code}.require_valid(_link);
  END IF;
  SELECT l.admitted_at, l.reconciling, (SELECT coalesce(max(id), 0) FROM ${move}.undone) INTO admitted_at, reconciling, mark
  FROM ${move}.links l WHERE link = _link;
  _keys := ARRAY(SELECT ROW(k.*)::${code}.key FROM (SELECT DISTINCT ${keyNames} FROM ${move}.outbox WHERE link = _link ORDER BY ${keyNames} LIMIT _limit) k);
  more := cardinality(_keys) = _limit;
  IF cardinality(_keys) > 1 THEN
    _fitting := coalesce(${code}.parcelful(_keys), cardinality(_keys));
    more := more OR _fitting < cardinality(_keys);
    _keys := _keys[:_fitting];
  END IF;
  IF more AND ${isOld} THEN
    SELECT array_agg(key ORDER BY place), array_agg(place ORDER BY place) INTO _awaited, _places
    FROM (SELECT ROW(${keyOfK})::${code}.key AS key, min(k.ordinality) AS place FROM unnest(${code}.keys_of(_first)) WITH ORDINALITY k
          WHERE EXISTS (SELECT FROM ${move}.outbox t WHERE link = _link AND ${versionMatches} OFFSET 0) GROUP BY 1) unsettled;
    _fitting := coalesce(CASE WHEN _cut_first THEN ${code}.parcelful(_awaited) END, cardinality(_awaited));
    covered := _places[_fitting + 1] - 1;
    _keys := ARRAY(SELECT unnest(_keys) UNION SELECT unnest(_awaited[:_fitting]));
  ELSIF more THEN
    _keys := ${code}.first_units(_link, _limit, _shuffled);
  END IF;
  IF NOT ${isOld} AND _keys <> '{}' THEN
    IF (SELECT sum(octet_length(s.record)) FROM ${code}.steps_of(_link, _keys) s) > ${parcelBytes} THEN
      _keys := ${code}.first_units(_link, 1, _shuffled);
      more := true;
    END IF;
    steps := (SELECT array_agg(s) FROM ${code}.steps_of(_link, _keys) s);
  END IF;
  IF _keys <> '{}' THEN
    parcel := ${code}.pack(_link, _keys, CASE WHEN NOT ${isOld} THEN ${code}.units(_link, _keys) END);
    -- Its entries are cleared before any acknowledgement, but a restart may have brought them back.
    IF NOT ${isOld} AND take.reconciling AND NOT (SELECT doubt FROM ${move}.links WHERE link = _link) THEN
      _settled := ARRAY(SELECT (SELECT min(counter) - 1 FROM ${move}.outbox t WHERE link = _link AND ${versionMatches}) FROM unnest(_keys) k);
      -- Every write since the horizon has had a higher counter than it has.
      parcel.settled := _settled || ARRAY(SELECT (SELECT h.epoch FROM ${move}.horizons h WHERE h.slice = ${sliceOfK} AND h.counter >= k.settled)
                                          FROM unnest(_keys, _settled) k(${keyNames}, settled)) || ${code}.first_mark(_link);
    END IF;
  END IF;
END $switchback$;

-- Losing this in a crash only has the records sent again, so it does not wait for the disk.
CREATE FUNCTION ${code}.clear_entries(_link integer, _stamps bigint[], _keys ${code}.key[], _epochs bigint[], _counters bigint[])
RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _ignored text := set_config('synchronous_commit', 'off', true) || pg_advisory_xact_lock_shared(${structureLock})::text;
  _transactions bigint[];
BEGIN
  -- A readmit may undo what it finds here, so a round from before it must not go on to acknowledge that.
  -- Not the fence lock: a wrapped transaction holds that while it waits for this, and a handoff may be queued between the two.
  IF NOT ${isOld} THEN
    PERFORM FROM ${move}.links WHERE link = _link FOR KEY SHARE;
    IF EXISTS (SELECT FROM ${move}.fences WHERE link = _link AND stamp <> _stamps[bucket + 1]) THEN
      RETURN false;
    END IF;
  END IF;
  WITH cleared AS (
    DELETE FROM ${move}.outbox WHERE ctid = ANY (ARRAY(
      SELECT e.ctid FROM unnest(_keys, _epochs, _counters) k(${keyNames}, epoch, counter),
        LATERAL (SELECT ctid FROM ${move}.outbox t WHERE link = _link AND ${versionMatches} AND (t.epoch, t.counter) <= (k.epoch, k.counter) OFFSET 0) e))
    RETURNING xid)
  SELECT array_agg(DISTINCT xid) INTO _transactions FROM cleared;
  IF _transactions IS NOT NULL THEN
    DELETE FROM ${code}.steps WHERE NOT ${isOld} AND xid = ANY (_transactions);
    _ignored := ${code}.note_changed(_link, _keys);
  END IF;
  RETURN true;
END $switchback$;

CREATE FUNCTION ${code}.clear(_link integer, _stamps text, _keys text, _epochs text, _counters text)
RETURNS boolean LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
BEGIN
  RETURN ${code}.clear_entries(_link, _stamps::bigint[], _keys::${code}.key[], _epochs::bigint[], _counters::bigint[]);
END $switchback$;

-- These writes stand. Their writers look among the undone ones for why they may not be acknowledged.
CREATE FUNCTION ${code}.note_unconfirmed(_link integer, _keys text, _epochs text, _counters text)
RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock});
  PERFORM FROM ${move}.move FOR UPDATE;
  INSERT INTO ${move}.undone (link, ${keyNames}, epoch, counter, xid, reason)
  SELECT _link, ${keyOfK}, e.epoch, e.counter, e.xid % ${wide}, ${unconfirmed}
  FROM unnest(_keys::${code}.key[], _epochs::bigint[], _counters::bigint[]) k(${keyNames}, epoch, counter),
    LATERAL (SELECT * FROM ${move}.outbox t WHERE link = _link AND ${versionMatches} AND (t.epoch, t.counter) <= (k.epoch, k.counter) OFFSET 0) e;
  DELETE FROM ${move}.undone WHERE id <= ${code}.undone_mark() - ${undoneKept};
END $switchback$;

-- Locks the records, and gives the items whose version this store is still at.
CREATE FUNCTION ${code}.still_current(_items ${code}.item[]) RETURNS ${code}.item[] LANGUAGE plpgsql AS $switchback$
DECLARE
  _keys ${code}.key[] := ARRAY(SELECT key FROM unnest(_items));
BEGIN
  PERFORM ${code}.lock_roots(_keys), ${code}.bump(_keys, 0);
  RETURN ARRAY(SELECT i FROM unnest(_items) i, LATERAL (SELECT (i.key).*) k
               WHERE EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} AND (t.epoch, t.counter) = (i.epoch, i.counter) OFFSET 0));
END $switchback$;

-- Takes the mirror's records as the next version of each.
CREATE FUNCTION ${code}.overwrite(_items ${code}.item[], _cascades text DEFAULT 'never') RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _keys ${code}.key[] := ARRAY(SELECT key FROM unnest(_items));
  _records ${code}.record[] := ARRAY(SELECT record FROM unnest(_items));
  _constraint text;
BEGIN
  PERFORM set_config(${landing}, 'on', true);
  BEGIN
    PERFORM ${code}.put(_keys, _records, false, _cascades);
  EXCEPTION WHEN integrity_constraint_violation THEN
    GET STACKED DIAGNOSTICS _constraint = CONSTRAINT_NAME;
    IF NOT (${code}.is_clash(SQLSTATE, _constraint) AND ${code}.may_replace()) THEN
      RAISE;
    END IF;
    PERFORM ${code}.put(_keys, _records, true, _cascades);
  END;
  PERFORM ${code}.bump(_keys, 1);
  PERFORM ${code}.post(_keys, true);
END $switchback$;

-- A rule of this store's own may not let the old store's records back in. While it serves, that must wait, since a misfit would read
-- as absent. Once a rollback has closed it, they are misfits like any others.
CREATE FUNCTION ${code}.put_back(_link integer, _items ${code}.item[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _keys ${code}.key[] := ARRAY(SELECT key FROM unnest(_items));
  _context text;
  _reason text;
BEGIN
  -- What points at a row that an undone write inserted was written with it, and goes with it.
  PERFORM ${code}.overwrite(_items, 'alone');
EXCEPTION WHEN OTHERS THEN
  GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
  _reason := ${code}.reason_to_refuse(SQLSTATE, SQLERRM, _context);
  IF _reason IS NULL OR EXISTS (SELECT FROM ${move}.fences JOIN ${move}.links USING (link) WHERE link = _link AND (authority OR reconciling)) THEN
    RAISE;
  END IF;
  PERFORM set_config(${landing}, 'on', true);
  PERFORM ${code}.keep_as_misfits(_link, _items, ARRAY(SELECT DISTINCT ROW(unit, _reason, SQLERRM, false)::${code}.rejection FROM unnest(_items)));
  PERFORM ${code}.bump(_keys, 1);
  PERFORM ${code}.post(_keys, true);
END $switchback$;

-- Nobody has been shown a refused version, because it never settled. If one has been written over since, the next round decides.
CREATE FUNCTION ${code}.undo(_link integer, _sent ${code}.parcel, _held ${code}.parcel, _reasons text[])
RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '200ms' AS $switchback$
#variable_conflict use_column
DECLARE
  _theirs ${code}.item[] := ${code}.unpack(_held);
  _ours ${code}.item[] := ARRAY(SELECT i FROM unnest(${code}.unpack(_sent)) i WHERE key IN (SELECT key FROM unnest(_theirs)));
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${carrierLock});
  PERFORM ${code}.require_valid(_link);
  -- One at a time, so that a mark is past every row that has committed.
  PERFORM FROM ${move}.move FOR UPDATE;
  -- A readmit changes the stamp, and with it perhaps what either store holds.
  IF EXISTS (SELECT FROM ${move}.fences WHERE link = _link AND stamp <> (_sent.stamps::bigint[])[bucket + 1])
     OR cardinality(${code}.still_current(_ours)) < cardinality(_theirs)
     OR EXISTS (SELECT FROM unnest(_ours) i, LATERAL (SELECT (i.key).*) k
                WHERE NOT EXISTS (SELECT FROM ${move}.outbox t WHERE link = _link AND ${versionMatches} OFFSET 0)) THEN
    RETURN;
  END IF;
  WITH entry AS (
    DELETE FROM ${move}.outbox t USING (SELECT (key).*, epoch, counter, reason FROM unnest(_theirs, _reasons) h(key, epoch, counter, record, unit, unfit, reason)) k
    WHERE link = _link AND ${versionMatches} RETURNING t.*, k.reason, (t.epoch, t.counter) > (k.epoch, k.counter) AS lost),
  forgotten AS (DELETE FROM ${code}.steps WHERE xid = ANY (ARRAY(SELECT DISTINCT xid FROM entry)))
  INSERT INTO ${move}.undone (link, ${keyNames}, epoch, counter, xid, reason) SELECT link, ${keyNames}, epoch, counter, xid, reason FROM entry WHERE lost;
  DELETE FROM ${move}.undone WHERE id <= ${code}.undone_mark() - ${undoneKept};
  PERFORM ${code}.put_back(_link, _theirs);
END $switchback$;

-- Of a version, or of an SQL transaction. Only the run of the server that took the write can say.
CREATE FUNCTION ${code}.why_undone(_link integer, _admitted_at bigint, _mark bigint, _parts text[], _epoch bigint, _counter bigint, _xid bigint)
RETURNS text LANGUAGE plpgsql STABLE ${pinned} AS $switchback$
DECLARE
  k ${code}.key := (${code}.keys_of(_parts))[1];
  _reason text;
BEGIN
  PERFORM ${code}.require_valid(_link);
  IF (SELECT admitted_at FROM ${move}.links WHERE link = _link) <> _admitted_at THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the server has restarted';
  END IF;
  SELECT CASE WHEN bool_or(EXISTS (SELECT FROM ${move}.undone w WHERE w.id > _mark AND w.xid = t.xid % ${wide} + ${wide})) THEN ${partly} ELSE '' END
         || min(reason) INTO _reason FROM ${move}.undone t
  WHERE id > _mark AND link = _link AND (xid % ${wide} = _xid OR ${versionMatches} AND (epoch, counter) = (_epoch, _counter));
  IF _reason IS NULL AND _mark < ${code}.undone_mark() - ${undoneKept} THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'so many writes have been undone since, that this one may have been forgotten';
  END IF;
  RETURN _reason;
END $switchback$;

-- name: entries
  SELECT f.link, k.*, v.epoch, v.counter, CASE WHEN _together THEN pg_current_xact_id()::text::bigint ELSE 0 END
  FROM unnest(_keys) k, LATERAL (SELECT link FROM ${move}.fences WHERE slice = ${sliceOfK} AND NOT alone OFFSET 0) f,
       LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v

-- name: written
  IF _keys <> '{}' THEN
    _ignored := ${code}.capture(_keys);
    IF NOT ${isOld} AND current_setting(${writtenLink}, true) <> '' AND NOT ${code}.is_acting() THEN
      DECLARE
        _rekeyed boolean := false;
      BEGIN
        IF TG_OP = 'UPDATE' THEN
          _rekeyed := EXISTS (SELECT row_number() OVER (), ${keyColumns} FROM ${oldRows} t EXCEPT SELECT row_number() OVER (), ${keyColumns} FROM ${newRows} t);
        END IF;
        _ignored := concat(CASE WHEN _rekeyed THEN set_config(${rekeyed}, 'on', true) END,
                           ${code}.note_step(_keys, _rekeyed, TG_LEVEL = 'STATEMENT' AND pg_trigger_depth() = 1, ${code}.this_statement(_batches)));
      END;
    END IF;
  END IF;

-- name: epoch_of_key
(SELECT f.epoch FROM ${code}.valid_fences f WHERE f.slice = ${sliceOfK} AND f.authority)

-- name: before_write
  _mark := ${code}.mark(_all[1]);
  _ignored := set_config(${wrapped}, 'all', true);
  IF _mark IS NOT NULL THEN
    RETURN NEXT ROW(0, 'MIRRORED', 0::bigint, _mark, NULL::text, NULL::text[])::${code}.result;
    IF NOT ${isOld} THEN
      _ignored := ${code}.begin_undoable(CASE WHEN _atomic OR cardinality(_all) = 1 THEN 'routed' ELSE 'group' END);
    END IF;
  END IF;

-- name: after_read
  RETURN QUERY
    SELECT 0, 'MIRRORED', 0::bigint, mark, NULL::text, NULL::text[] FROM ${code}.mark(_keys[1]) mark WHERE mark IS NOT NULL
    UNION ALL
    SELECT n::integer, 'UNSETTLED', 0, 0, NULL, NULL FROM unnest(_keys) WITH ORDINALITY k(${keyNames}, n)
    WHERE EXISTS (SELECT FROM ${move}.outbox t WHERE t.link = ${linkOfK} AND ${versionMatches} OFFSET 0);

-- name: before_list
  -- A page holds several links' records. Unless all of them are served alone, the agent checks its link's fence afterwards.
  PERFORM ${code}.epochs();
  IF (SELECT count(*) FROM ${code}.valid_fences WHERE alone AND epoch = _epochs[bucket + 1]) < (SELECT count(*) FROM ${move}.fences) THEN
    RETURN NEXT ROW(0, 'MIRRORED', 0::bigint, ${code}.undone_mark(), NULL::text, NULL::text[])::${code}.result;
  END IF;
