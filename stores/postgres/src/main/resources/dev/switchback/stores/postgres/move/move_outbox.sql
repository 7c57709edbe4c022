-- A record's way from the old store to the new one: posted by its writer, taken, and cleared once move_landing.sql has
-- it. What the new store's writers post goes by move_seal.sql instead. Arrays travel as text, which both servers read
-- alike because each entry point pins the same settings.

-- name: functions
CREATE TYPE ${code}.drift AS (key ${code}.key, kind text);
CREATE TYPE ${code}.item AS (key ${code}.key, epoch bigint, counter bigint, record ${code}.record, unit bigint, unfit boolean);
CREATE TYPE ${code}.rejection AS (unit bigint, reason text, detail text, clash boolean);
CREATE TYPE ${code}.parcel AS (
  size integer, stamps text, keys text, epochs text, counters text, records text, unfit text, units text, sequences text,
  -- See move_riders.sql.
  settled text);

-- Stores at different amendments would misread each other's records, so a parcel names its own after its stamps.
CREATE FUNCTION ${code}.require_same_amendment(_stamps bigint[]) RETURNS void LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  IF coalesce(_stamps[${buckets} + 1], 0) <> ${code}.amendment() THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'one of the stores has yet to take in an amendment';
  END IF;
END $switchback$;

${latePosts}

-- _together ties the records to all else that the transaction writes.
CREATE FUNCTION ${code}.post(_keys ${code}.key[], _together boolean) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF _keys = '{}' THEN
    RETURN;
  END IF;
  PERFORM ${code}.forget_added(_keys);
  IF NOT ${isOld} THEN
    PERFORM ${code}.hold_written(_keys);
    IF current_setting(${writer}, true) = 'routed' AND current_setting(${writtenLink}, true) <> '' THEN
      PERFORM ${code}.note_step(_keys, false, true, NULL);
    END IF;
    RETURN;
  END IF;
  PERFORM ${code}.keep_to_link((SELECT ${linkOfK} FROM unnest(_keys[:1]) k));
  INSERT INTO ${move}.outbox
${entries};
END $switchback$;

-- Each link is judged by an old shard of its own. In the old store a routed write may reach another, and then waits for that one too.
CREATE FUNCTION ${code}.keep_to_link(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF current_setting(${writtenLink}, true) NOT IN ('', _link::text) THEN
    IF ${isOld} THEN
      PERFORM ${code}.warn_of_reach((parse_ident(${codeName}))[1], pg_current_xact_id());
      RETURN;
    END IF;
    RAISE feature_not_supported USING HINT = 'Use a transaction for each.',
      MESSAGE = 'switchback: until contract, one transaction may not write records of two of the old store''s shards';
  END IF;
  PERFORM set_config(${writtenLink}, _link::text, true);
END $switchback$;

-- Has the agent call that schema's await_carried after the commit.
CREATE FUNCTION ${code}.warn_of_reach(_schema text, _xid xid8) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${hearWarnings};
  RAISE WARNING USING ERRCODE = ${reachedCode}, MESSAGE = 'switchback: a moving dataset was written', SCHEMA = _schema, DETAIL = _xid;
END $switchback$;

-- Keys reach the agents as UTF-8, so one such key would stop its whole link.
CREATE FUNCTION ${code}.require_unicode(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM convert_to(_keys::text, 'UTF8');
EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
  RAISE character_not_in_repertoire USING MESSAGE = 'switchback: a move cannot carry a key with bytes that are no Unicode text',
    HINT = 'Spell it in UTF-8, or write it after contract.';
END $switchback$;

-- What our triggers do about a write by SQL.
CREATE FUNCTION ${code}.capture(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _open ${move}.fences[];
  _being_put text := ${code}.keys_being_put();
  _wrapped text := coalesce(current_setting(${wrapped}, true), '');
  _together CONSTANT boolean := true;
  _slices integer[];
  _ignored text;
BEGIN
  IF _being_put IS NOT NULL THEN
    IF EXISTS (SELECT unnest(_keys) EXCEPT SELECT unnest(_being_put::${code}.key[])) THEN
      -- store_mending catches the keys, which must reach no log.
      RAISE restrict_violation USING MESSAGE = 'a foreign key''s action or a trigger would change another record, in one store only',
        DATATYPE = CASE WHEN current_setting(${parking}, true) = 'on' THEN _keys::text ELSE '' END;
    END IF;
    RETURN;
  END IF;
  IF cardinality(_keys) = 1 THEN
    DECLARE
      k ${code}.key := _keys[1];
    BEGIN
      _slices := ARRAY[${sliceOfK}];
    END;
  ELSE
    _slices := ARRAY(SELECT DISTINCT ${sliceOfK} FROM unnest(_keys) k);
  END IF;
  _open := ${code}.enter_slices(true, _slices);
  IF getdatabaseencoding() <> 'UTF8' AND NOT (_open[1]).alone THEN
    _ignored := ${code}.require_unicode(_keys);
  END IF;
  _ignored := concat(${code}.admit_writer(_open));
  IF ${isOld} AND _wrapped <> '' AND ${code}.is_agent() THEN
    -- A routed write's trigger or key has come here, so it is not enough that the records which it names have landed.
    IF current_setting('switchback.captured', true) IS DISTINCT FROM 'on' THEN
      RAISE INFO SQLSTATE '${wroteMore}' USING MESSAGE = 'switchback: the transaction has written a further record';
    END IF;
    PERFORM ${code}.keep_to_link(link) FROM unnest(_open) WHERE NOT alone;
  END IF;
  _ignored := concat(${code}.bump(_keys, 1), ${code}.forget_added(_keys), set_config('switchback.captured', 'on', true));
  IF NOT ${isOld} THEN
    _ignored := ${code}.hold_written(_keys);
    RETURN;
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

-- All of a parcel that does not come from the records' tables.
CREATE FUNCTION ${code}.labelled_parcel(_link integer, _keys ${code}.key[]) RETURNS ${code}.parcel LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _parcel ${code}.parcel;
  _slices integer[];
BEGIN
  SELECT array_agg(coalesce(v.epoch, 0)), array_agg(coalesce(v.counter, 0)), array_agg(${sliceOfK}) INTO _parcel.epochs, _parcel.counters, _slices
  FROM unnest(_keys) k LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true;
  _parcel.stamps := ARRAY(SELECT CASE WHEN slice = ANY (_slices) THEN stamp END FROM ${move}.fences WHERE link = _link ORDER BY bucket) || ${code}.amendment()::bigint;
  _parcel.size := cardinality(_keys);
  _parcel.keys := _keys;
  _parcel.sequences := CASE WHEN ${hasSequences} THEN ${code}.sequences() END;
  RETURN _parcel;
END $switchback$;

-- STABLE, so the stamps, the versions and the records come from one snapshot.
CREATE FUNCTION ${code}.pack(_link integer, _keys ${code}.key[], _units bigint[]) RETURNS ${code}.parcel LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _parcel ${code}.parcel;
  _records ${code}.record[];
  _unfit ${code}.key[];
BEGIN
  SELECT * INTO _records, _unfit FROM ${code}.read_out(_keys);
  _parcel := ${code}.labelled_parcel(_link, _keys);
  _parcel.records := _records;
  IF NOT ${isOld} AND EXISTS (SELECT FROM ${move}.misfits) THEN
    -- As they came, since this store may read them otherwise.
    _parcel.records := ARRAY(SELECT CASE WHEN m.kept THEN m.record ELSE r.record::text END
                      FROM (SELECT unnest(_keys) AS key, unnest(_records) AS record) r CROSS JOIN LATERAL (SELECT (r.key).*) k
                      LEFT JOIN LATERAL (SELECT true AS kept, t.record FROM ${move}.misfits t WHERE ${versionMatches} OFFSET 0) m ON true);
  END IF;
  _parcel.unfit := ${code}.with_added(_link, _keys, _unfit::text);
  _parcel.units := _units;
  RETURN _parcel;
END $switchback$;

CREATE FUNCTION ${code}.unpack(_parcel ${code}.parcel) RETURNS ${code}.item[] LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _unfit ${code}.key[] := ${code}.unfit_keys(_parcel);
  _ignored text := ${code}.require_same_amendment(_parcel.stamps::bigint[]);
BEGIN
  RETURN ARRAY(SELECT ROW(key, epoch, counter, record, coalesce(unit, -n), key = ANY (_unfit))::${code}.item
               FROM (SELECT unnest(_parcel.keys::${code}.key[]) AS key, unnest(_parcel.epochs::bigint[]) AS epoch,
                            unnest(_parcel.counters::bigint[]) AS counter,
                              ${code}.exact_record_of(unnest(_parcel.records::text[])) AS record,
                            unnest(_parcel.units::bigint[]) AS unit, generate_series(1, _parcel.size) AS n) i);
EXCEPTION WHEN ${dataErrors} THEN
  -- A value that the types here do not know yet, as of an enum, is its own record's trouble and must not stop the others.
  RETURN ARRAY(SELECT ROW(key, epoch, counter, record, coalesce(unit, -n), key = ANY (_unfit) OR written IS NOT NULL AND record::text IS NULL)::${code}.item
               FROM (SELECT *, ${code}.read_record(written) AS record
                     FROM (SELECT unnest(_parcel.keys::${code}.key[]) AS key, unnest(_parcel.epochs::bigint[]) AS epoch,
                                  unnest(_parcel.counters::bigint[]) AS counter, unnest(_parcel.records::text[]) AS written,
                                  unnest(_parcel.units::bigint[]) AS unit, generate_series(1, _parcel.size) AS n) sent OFFSET 0) i);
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

-- No entry of the link, now or later, was posted by an earlier transaction. Beside a backup's snapshot nothing removes
-- the cleared ones, and each look at the outbox would pass over them all. A session keeps the answer for as long as
-- the fences have that run and stamp, since a restore brings entries back. "link + 0" keeps the planner off the other index.
CREATE FUNCTION ${code}.oldest_poster(_link integer) RETURNS xid8 LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _setting text := concat(${oldestPoster}, '_', _link);
  _run text := (SELECT concat(' ', stamp, ' ', boot) FROM ${move}.fences WHERE slice = _link * ${buckets});
  _kept text := current_setting(_setting, true);
  _oldest xid8 := CASE WHEN _kept = split_part(_kept, ' ', 1) || _run THEN split_part(_kept, ' ', 1) ELSE '0' END;
BEGIN
  _oldest := least(pg_snapshot_xmin(pg_current_snapshot()), (
    SELECT poster FROM ${move}.outbox WHERE link + 0 = _link AND poster >= _oldest ORDER BY poster LIMIT 1));
  _kept := set_config(_setting, _oldest || _run, false);
  RETURN _oldest;
END $switchback$;

-- The link's outbox, which is whole transactions. A backlog goes in parts, with a parcel of the records in _first ahead
-- of their turn. If that leaves some of them out, it says how many are covered. There are held places, which count
-- from 0, only if the backlog goes by a deposit.
-- A group's take may give a cursor. Once its parcel has landed, that has a later take pass over its entries, which may still be here.
-- Or it may name large transactions that are deposited, and then leaves out no other.
CREATE FUNCTION ${code}.take(_link integer, _limit integer, _first text[], _cursor text DEFAULT NULL, OUT admitted_at bigint,
  OUT reconciling boolean, OUT alone boolean, OUT epochs bigint[], OUT more boolean, OUT parcel ${code}.parcel,
  OUT covered integer, OUT held integer[], OUT owes_ceilings boolean, OUT cursor text, OUT deposited bigint[])
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _keys ${code}.key[];
  _fitting integer;
  _awaited ${code}.key[];
  _places integer[];
  _whole record;
  _oldest xid8;
  _rests boolean;
  _spans_links boolean;
  _stamp bigint;
BEGIN
  SELECT bool_and(f.alone), array_agg(f.epoch ORDER BY f.bucket), max(stamp) INTO alone, epochs, _stamp FROM ${code}.valid_fences f WHERE link = _link;
  IF take.epochs IS NULL THEN
    PERFORM ${code}.require_valid(_link);
  END IF;
  SELECT l.admitted_at, l.reconciling INTO admitted_at, reconciling FROM ${move}.links l WHERE link = _link;
  _oldest := ${code}.oldest_poster(_link);
  IF ${isGroup} AND NOT reconciling THEN
    -- A restart of either server ends a stamp.
    parcel := ${code}.pack_images(_oldest, CASE WHEN starts_with(_cursor, _stamp || ' ') THEN split_part(_cursor, ' ', 2) END::pg_snapshot,
                                  _limit, _stamp);
    IF (parcel).size IS NOT NULL THEN
      more := false;
      cursor := concat(_stamp, ' ', pg_current_snapshot());
      owes_ceilings := CASE WHEN ${hasSequences} THEN ${code}.owes_ceilings(_link, (parcel).size > 0) END;
      parcel := CASE WHEN (parcel).size > 0 THEN ${code}.with_other_moves(_link, parcel) END;
      RETURN;
    END IF;
  END IF;
  _keys := ARRAY(SELECT ROW(${keyNames})::${code}.key FROM ${move}.outbox WHERE link + 0 = _link AND poster >= _oldest
                 ORDER BY poster LIMIT _limit);
  IF cardinality(_keys) = _limit THEN
    _keys := ARRAY(SELECT ROW(k.*)::${code}.key FROM (
      SELECT DISTINCT ${keyNames} FROM ${move}.outbox WHERE link = _link ORDER BY ${keyNames} LIMIT _limit) k);
  ELSIF cardinality(_keys) > 1 THEN
    _keys := ARRAY(SELECT DISTINCT unnest(_keys) ORDER BY 1);
  END IF;
  more := cardinality(_keys) = _limit;
  owes_ceilings := CASE WHEN ${hasSequences} THEN ${code}.owes_ceilings(_link, _keys <> '{}') END;
  _rests := _keys <> '{}' AND ${linksPerShard} > 1 AND ${code}.may_rest_on_others(_link);
  _spans_links := _rests OR _keys <> '{}' AND ${linksPerShard} > 1 AND ${code}.spans_links(_link, _oldest);
  IF ${isOld} AND _keys <> '{}' AND NOT (more OR _spans_links) THEN
    parcel := ${code}.with_other_moves(_link, ${code}.pack_at_once(_link, _keys));
    IF (parcel).size IS NOT NULL THEN
      RETURN;
    END IF;
  END IF;
  IF cardinality(_keys) > 1 AND NOT (${isGroup} AND more) THEN
    _fitting := coalesce(${code}.parcelful(_keys), cardinality(_keys));
    more := more OR _fitting < cardinality(_keys);
    _keys := _keys[:_fitting];
  END IF;
  IF ${isGroup} AND more AND NOT reconciling THEN
    SELECT CASE WHEN b._keys IS NOT NULL THEN b._large END, b._keys INTO deposited, _awaited FROM ${code}.beside_deposit(_link, _oldest, _limit) b;
  END IF;
  IF _awaited IS NOT NULL THEN
    held := '{}';
    owes_ceilings := CASE WHEN ${hasSequences} THEN ${code}.owes_ceilings(_link, _awaited <> '{}') END;
    parcel := CASE WHEN _awaited <> '{}' THEN ${code}.pack(_link, _awaited, NULL) END;
  ELSIF more OR _spans_links THEN
    _keys := CASE WHEN ${isGroup} THEN _keys[:coalesce(${code}.parcelful(_keys), _limit)] ELSE _keys END;
    SELECT array_agg(key ORDER BY place), array_agg(place ORDER BY place) INTO _awaited, _places
    FROM (SELECT ROW(${keyOfK})::${code}.key AS key, min(k.ordinality) AS place FROM unnest(${code}.keys_of(_first)) WITH ORDINALITY k
          WHERE EXISTS (SELECT FROM ${move}.outbox t WHERE link = _link AND ${versionMatches} OFFSET 0) GROUP BY 1) unsettled;
    _fitting := coalesce(${code}.parcelful(_awaited), cardinality(_awaited), 0);
    _whole := ${code}.whole_transactions(_link, _awaited[:_fitting] || _keys, _fitting, _rests);
    held := CASE WHEN _whole._bulk
                 THEN ARRAY(SELECT k.ordinality - 1 FROM unnest(${code}.keys_of(_first)) WITH ORDINALITY k
                            WHERE ROW(${keyOfK})::${code}.key = ANY (_whole._held)) END;
    covered := _places[least(_fitting, _whole._taken) + 1] - 1;
    more := more OR _whole._bulk OR _whole._taken < _fitting + cardinality(_keys);
    parcel := CASE WHEN _whole._keys <> '{}' THEN ${code}.pack_with_riders(_link, _whole._keys, false) END;
  ELSIF _keys <> '{}' THEN
    parcel := ${code}.pack(_link, _keys, NULL);
  END IF;
  parcel := ${code}.with_other_moves(_link, parcel);
END $switchback$;

-- Losing this in a crash only has the records sent again, so it does not wait for the disk.
CREATE FUNCTION ${code}.clear_entries(_link integer, _keys ${code}.key[], _epochs bigint[], _counters bigint[])
RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _ignored text := set_config('synchronous_commit', 'off', true) || pg_advisory_xact_lock_shared(${structureLock})::text;
BEGIN
  DELETE FROM ${move}.outbox WHERE ctid = ANY (ARRAY(
    SELECT e.ctid FROM unnest(_keys, _epochs, _counters) k(${keyNames}, epoch, counter),
      LATERAL (SELECT ctid FROM ${move}.outbox t
               WHERE link = _link AND ${versionMatches} AND (t.epoch, t.counter) <= (k.epoch, k.counter) OFFSET 0) e));
  IF FOUND THEN
    _ignored := ${code}.note_changed(_link, _keys);
  END IF;
  RETURN true;
END $switchback$;

-- Agents call an earlier release's function alike, and that one needs the stamps.
CREATE FUNCTION ${code}.clear(_link integer, _stamps text, _keys text, _epochs text, _counters text)
RETURNS boolean LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
BEGIN
  RETURN ${code}.clear_entries(_link, _keys::${code}.key[], _epochs::bigint[], _counters::bigint[]);
END $switchback$;

CREATE FUNCTION ${code}.holds_transactions(_link integer) RETURNS boolean LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _oldest xid8 := ${code}.oldest_poster(_link);
BEGIN
  RETURN EXISTS (
    SELECT FROM (SELECT xid FROM ${move}.outbox WHERE link + 0 = _link AND poster >= _oldest ORDER BY poster OFFSET 0) e
    WHERE xid <> 0);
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
CREATE FUNCTION ${code}.overwrite(_items ${code}.item[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _keys ${code}.key[] := ARRAY(SELECT key FROM unnest(_items));
  _records ${code}.record[] := ARRAY(SELECT record FROM unnest(_items));
  _constraint text;
BEGIN
  PERFORM set_config(${landing}, 'on', true);
  BEGIN
    PERFORM ${code}.put(_keys, _records, false);
  EXCEPTION WHEN integrity_constraint_violation THEN
    GET STACKED DIAGNOSTICS _constraint = CONSTRAINT_NAME;
    IF NOT (${code}.is_clash(SQLSTATE, _constraint) AND ${code}.may_replace()) THEN
      RAISE;
    END IF;
    PERFORM ${code}.put(_keys, _records, true);
  END;
  PERFORM ${code}.bump(_keys, 1);
  PERFORM ${code}.post(_keys, true);
END $switchback$;

-- name: entries
  SELECT f.link, k.*, v.epoch, v.counter, CASE WHEN _together THEN pg_current_xact_id()::text::bigint ELSE 0 END
  FROM unnest(_keys) k, LATERAL (SELECT link FROM ${move}.fences WHERE slice = ${sliceOfK} AND NOT alone OFFSET 0) f,
       LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v

-- name: written
  IF _keys <> '{}' THEN
    _ignored := ${code}.capture(_keys);
    -- The sizes are as stored, and compression makes a value at most 255 times smaller.
    IF ${isOld} AND TG_OP <> 'DELETE' THEN
      IF _wrote_much IS NULL THEN
        _wrote_much := (SELECT CASE WHEN ${isRoot} THEN max(pg_column_size(t.*)) ELSE sum(pg_column_size(t.*)) END
                        FROM ${newRows} t) > 65536;
      END IF;
      IF _wrote_much OR NOT ${isRoot} THEN
        _ignored := ${code}.require_carriable(_keys, _wrote_much);
      END IF;
    END IF;
    IF NOT ${isOld} AND current_setting(${writtenLink}, true) <> '' THEN
      DECLARE
        _rekeyed boolean := TG_LEVEL = 'ROW' AND ${code}.ends_a_move(TG_NAME, TG_RELID);
      BEGIN
        IF TG_OP = 'UPDATE' THEN
          _rekeyed := EXISTS (SELECT row_number() OVER (), ${keyColumns} FROM ${oldRows} t EXCEPT SELECT row_number() OVER (), ${keyColumns} FROM ${newRows} t);
        END IF;
        -- A routed write ends its own step, after its keys have acted.
        _ignored := ${code}.note_step(
          _keys, _rekeyed, TG_LEVEL = 'STATEMENT' AND pg_trigger_depth() = 1 AND current_setting(${writer}, true) IS DISTINCT FROM 'routed',
          current_setting(${statementMark}, true));
      END;
    END IF;
  END IF;

-- name: epoch_of_key
(SELECT f.epoch FROM ${code}.valid_fences f WHERE f.slice = ${sliceOfK} AND f.authority)

-- name: before_write
  _mark := (SELECT 0 FROM unnest(_all[:1]) k JOIN ${move}.fences ON slice = ${sliceOfK} AND NOT alone);
  _ignored := set_config(${wrapped}, 'all', true);
  IF _mark IS NOT NULL THEN
    RETURN NEXT ROW(0, 'MIRRORED', 0::bigint, 0::bigint, NULL::text, NULL::text[])::${code}.result;
    -- A group that is one round needs no steps. In any other, a later write must not excuse an earlier one.
    IF NOT ${isOld} THEN
      _ignored := set_config(${writer}, CASE
        WHEN NOT _atomic AND ${isPlain} AND cardinality(_all) = (SELECT count(*) FROM (SELECT DISTINCT unnest(_all)) k)
        THEN 'group' ELSE 'routed' END, true);
    END IF;
  END IF;

-- name: after_round
    _ignored := concat(${code}.post(_keys, _atomic OR current_setting('switchback.captured', true) IS NOT DISTINCT FROM 'on'));

-- name: after_read
  RETURN QUERY
    SELECT 0, 'MIRRORED', 0::bigint, 0::bigint, NULL::text, NULL::text[]
    FROM unnest(_keys[:1]) k JOIN ${move}.fences ON slice = ${sliceOfK} AND NOT alone
    UNION ALL
    SELECT n::integer, 'UNSETTLED', 0, 0, NULL, NULL FROM unnest(_keys) WITH ORDINALITY k(${keyNames}, n)
    WHERE EXISTS (SELECT FROM ${move}.outbox t WHERE t.link = ${linkOfK} AND ${versionMatches} OFFSET 0);

-- name: before_list
  -- A page holds several links' records. Unless all of them are served alone, the agent checks its link's fence afterwards.
  PERFORM ${code}.epochs();
  IF (SELECT count(*) FROM ${code}.valid_fences WHERE alone AND epoch = _epochs[bucket + 1]) < (SELECT count(*) FROM ${move}.fences) THEN
    RETURN NEXT ROW(0, 'MIRRORED', 0::bigint, 0::bigint, NULL::text, NULL::text[])::${code}.result;
  END IF;

-- name: on_activation
-- These wait for the outbox's writers, so no upgrade of the stored tables can do them. The tables served an earlier
-- release's undoing.
-- A search by key says "xid + 0". A plan that was made for an empty outbox would otherwise read all of this index.
CREATE INDEX IF NOT EXISTS outbox_by_transaction ON ${move}.outbox (xid) WHERE xid <> 0;
DO $switchback$ BEGIN
  IF to_regclass(${moveName} || '.outbox_by_poster') IS NULL THEN
    ALTER TABLE ${move}.outbox ADD poster xid8 NOT NULL DEFAULT pg_catalog.pg_current_xact_id();
    CREATE INDEX outbox_by_poster ON ${move}.outbox (poster);
  END IF;
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass(${moveName} || '.outbox') AND attname = 'packed') THEN
    ALTER TABLE ${move}.outbox ADD packed text[];
  END IF;
END $switchback$;
${dropUnused}

-- name: take
-- An earlier release's function may not give the last five, and those names then find the outer columns.
SELECT taken.* FROM (SELECT NULL::integer AS covered, NULL::integer[] AS held, false AS owes_ceilings, NULL::text AS cursor,
                            NULL::bigint[] AS deposited) absent,
  LATERAL (SELECT admitted_at, reconciling, alone, epochs, more, covered, held::text[], owes_ceilings, cursor, deposited::text[], ${columns}
    FROM ${code}.take(?, ?, ${arguments})) taken
