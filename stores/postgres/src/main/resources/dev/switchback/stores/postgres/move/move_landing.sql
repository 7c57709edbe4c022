-- What the mirror does with a parcel from the other store's outbox: it stores the records, keeps them as misfits, or refuses them.

-- name: functions
-- The mirror's fence. _stamps has one element for each bucket, null for those that nothing is sent for.
CREATE FUNCTION ${code}.enter_as_mirror(_link integer, _stamps bigint[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${carrierLock}), set_config(${landing}, 'on', true);
  IF (SELECT count(*) FILTER (WHERE _stamps[bucket + 1] IS NULL OR epoch = _stamps[bucket + 1] AND NOT authority)
      FROM ${code}.valid_fences WHERE link = _link) <> ${buckets} THEN
    PERFORM ${code}.require_valid(_link);
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'its fence is at another epoch';
  END IF;
  IF NOT ${isOld} THEN
    PERFORM ${code}.guard_landing();
  END IF;
END $switchback$;

-- Whoever changes the mirror's versions holds this until commit.
CREATE FUNCTION ${code}.lock_link(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _ignored text;
BEGIN
  _ignored := pg_advisory_xact_lock(${linkLocks} + _link);
END $switchback$;

-- Says how many of the versions were higher than the ones here.
CREATE FUNCTION ${code}.set_versions(_items ${code}.item[]) RETURNS integer LANGUAGE plpgsql AS $switchback$
DECLARE
  _raised integer;
BEGIN
  INSERT INTO ${state}.versions AS v SELECT (key).*, epoch, counter, 0 FROM unnest(_items)
  ON CONFLICT (${keyNames}) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter
  WHERE (v.epoch, v.counter) < (excluded.epoch, excluded.counter);
  GET DIAGNOSTICS _raised = ROW_COUNT;
  RETURN _raised;
END $switchback$;

CREATE FUNCTION ${code}.require_fit(_items ${code}.item[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _item ${code}.item;
BEGIN
  FOREACH _item IN ARRAY _items LOOP
    IF _item.unfit THEN
      RAISE check_violation USING MESSAGE = CASE WHEN _item.record::text IS NULL
        THEN 'it has a value that a type of this store reads as another, or lacks, which amend may give it'
        ELSE 'its rows hold something that the record cannot tell exactly' END;
    END IF;
  END LOOP;
END $switchback$;

-- Those with a trigger of the user's that only this store has, and that so fires for a landing.
CREATE FUNCTION ${code}.triggered_among(_relations oid[]) RETURNS SETOF oid LANGUAGE sql STABLE AS $switchback$
  SELECT DISTINCT tgrelid FROM pg_trigger WHERE tgrelid = ANY (_relations) AND NOT tgisinternal AND tgname !~ '^(0_)?switchback_'
                       AND strpos(pg_get_triggerdef(oid), ${landing}) = 0
$switchback$;

CREATE FUNCTION ${code}.triggered_tables() RETURNS SETOF oid LANGUAGE sql STABLE AS $switchback$
  SELECT * FROM ${code}.triggered_among(${tables}::oid[]) WHERE ${isOld}
$switchback$;

-- Whether deleting records and storing them again loses no column and fires no trigger. Whether it sets off an action, put finds out.
CREATE FUNCTION ${code}.may_replace() RETURNS boolean LANGUAGE sql STABLE AS $switchback$
  SELECT (SELECT shape FROM ${state}.state) = ${code}.shape() AND NOT EXISTS (SELECT FROM ${code}.triggered_tables())
$switchback$;

-- How many rows have been deleted where a trigger hears of it, or where a column that the move lacks may go with them.
CREATE FUNCTION ${code}.noticed_deletes() RETURNS numeric LANGUAGE sql AS $switchback$
  SELECT sum((${code}.counts_of(relation)).deleted) FROM unnest(${tables}::oid[]) relation
  WHERE relation IN (SELECT ${code}.triggered_tables()) OR (SELECT shape FROM ${state}.state) <> ${code}.shape()
$switchback$;

-- The records that put is storing, if it is. Any role can make that setting, so it counts only in a session that could drop our triggers.
CREATE FUNCTION ${code}.keys_being_put() RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN CASE WHEN pg_has_role(session_user, current_user, 'MEMBER') THEN nullif(current_setting(${keysBeingPut}, true), '') END;
END $switchback$;

-- No UPDATE can swap unique values or set an identity column, so with _replace the rows go first. _cascades says when a delete action in
-- another table stands: 'always', 'never', or 'alone', which is if nothing was inserted, for a delete may be half of a changed key.
CREATE FUNCTION ${code}.store_watched(_keys ${code}.key[], _records ${code}.record[], _replace boolean, _cascades text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _before ${code}.tie[] := ${code}.ties();
  _tie text;
BEGIN
  IF _replace THEN
    PERFORM ${code}.store_exactly(_keys, '{}');
  END IF;
  PERFORM ${code}.store_exactly(_keys, _records);
  SELECT label INTO _tie FROM ${code}.written_since(_before)
  WHERE acts_on_delete AND parent_lost AND child_changed AND (_replace OR _cascades = 'never' OR _cascades = 'alone' AND parent_gained);
  IF FOUND THEN
    RAISE restrict_violation USING MESSAGE = format('storing it would set off the ON DELETE action of %s', _tie);
  END IF;
END $switchback$;

-- Stores the records, by way of the steps, and reads them back. Within these records an action may do anything, since the reading back
-- judges it. capture refuses one that reaches others. Transactions need not come in the order of their commits, so a step may reach only
-- the records of its own: another's may have been pointed elsewhere first.
CREATE FUNCTION ${code}.put(_keys ${code}.key[], _records ${code}.record[], _replace boolean, _cascades text DEFAULT 'never', _steps ${code}.step[] DEFAULT NULL)
RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _step record;
  _rekeyed boolean := EXISTS (SELECT FROM unnest(_steps) WHERE rekeyed);
  _deletes numeric := CASE WHEN _rekeyed THEN ${code}.noticed_deletes() END;
  _xid bigint;
  _ignored text;
BEGIN
  SET CONSTRAINTS ALL DEFERRED;
  FOR _step IN SELECT xid, array_agg(key) AS keys, array_agg(${code}.record_of(record)) AS records, bool_or(rekeyed) AS rekeyed
               FROM unnest(_steps) WHERE ended GROUP BY xid, step ORDER BY xid, step LOOP
    IF _step.xid IS DISTINCT FROM _xid THEN
      _xid := _step.xid;
      _ignored := set_config(${keysBeingPut}, ARRAY(SELECT DISTINCT key FROM unnest(_steps) WHERE xid = _xid)::text, true);
    END IF;
    _ignored := set_config(${updated}, CASE WHEN _step.rekeyed THEN 'keys' ELSE '' END, true);
    PERFORM ${code}.store_watched(_step.keys, _step.records, _replace, CASE WHEN _step.rekeyed OR _cascades = 'never' THEN 'never' ELSE 'always' END);
  END LOOP;
  _ignored := set_config(${keysBeingPut}, _keys::text, true);
  -- A row of a table that the old store lacks may have another key here.
  _ignored := set_config(${updated}, CASE WHEN _rekeyed THEN 'keys' WHEN _cascades = 'alone' AND ${mapsTables} THEN 'rows' ELSE '' END, true);
  PERFORM ${code}.store_watched(_keys, _records, _replace, CASE WHEN _rekeyed THEN 'never' ELSE _cascades END);
  _ignored := set_config(${updated}, '', true);
  IF (CASE WHEN _rekeyed THEN ${code}.noticed_deletes() END) <> _deletes THEN
    RAISE restrict_violation USING MESSAGE = 'it changes a row''s key, which a trigger that stays, or a column that the move lacks, would take for a delete';
  END IF;
  SET CONSTRAINTS ALL IMMEDIATE;
  _ignored := set_config(${keysBeingPut}, '', true);
  PERFORM ${code}.require_same(_keys, _records, ${code}.load_old(_keys));
END $switchback$;

-- Whether put might succeed with _replace, after this error.
CREATE FUNCTION ${code}.is_clash(_state text, _constraint text) RETURNS boolean LANGUAGE sql STABLE AS $switchback$
  SELECT _state IN ('23505', '23P01')
      OR _constraint = 'switchback_misfit' AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = ANY (${tables}) AND attidentity = 'a')
$switchback$;

CREATE FUNCTION ${code}.cascades_between_records() RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN EXISTS (SELECT FROM ${code}.record_keys child, ${code}.record_keys parent, pg_constraint k
                 WHERE (k.conrelid, k.confrelid, k.confdeltype) = (to_regclass(child.relation), to_regclass(parent.relation), 'c')
                   AND ${code}.ties_to_record(k, child.columns, parent.columns) IS NOT TRUE);
END $switchback$;

-- How to land a parcel. The impatient count a lock as a fault. It is in flight if it comes from the outbox of a store that has
-- restarted too: nothing may undo it then, so it lands as it would have with no restart.
CREATE TYPE ${code}.manner AS (steps ${code}.step[], impatient boolean, in_flight boolean);

-- Stores the items in one subtransaction. When that fails, halving finds the units at fault. A lock is no fault of a unit that
-- has written other tables too, which would be undone only in part.
CREATE FUNCTION ${code}.try_items(_link integer, _items ${code}.item[], _replace boolean, _manner ${code}.manner)
RETURNS SETOF ${code}.rejection LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _keys ${code}.key[];
  _records ${code}.record[];
  _unfit boolean;
  _routed boolean;
  _reason text;
  _units bigint[];
  _middle bigint;
  _context text;
  _constraint text;
  _ties ${code}.tie[];
BEGIN
  SELECT array_agg(key), array_agg(record), bool_or(unfit), bool_and(unit < 0), CASE WHEN ${isOld} AND min(unit) < max(unit) THEN ${code}.ties() END
  INTO _keys, _records, _unfit, _routed, _ties FROM unnest(_items);
  IF _unfit THEN
    PERFORM ${code}.require_fit(_items);
  END IF;
  IF ${isOld} AND EXISTS (SELECT FROM ${move}.refused) THEN
    SELECT r.reason INTO _reason FROM unnest(_items) i, LATERAL (SELECT (i.key).*) k,
      LATERAL (SELECT reason FROM ${move}.refused t WHERE ${versionMatches} AND (t.epoch, t.counter) >= (i.epoch, i.counter) OFFSET 0) r;
    IF FOUND THEN
      RAISE check_violation USING MESSAGE = _reason;
    END IF;
  END IF;
  -- A restored disk may have rows that were pointed elsewhere before the delete. The new store's own tables know nothing of the old one's.
  -- A record that travels apart had a routed write, which changes no key.
  PERFORM ${code}.put(_keys, _records, _replace, CASE WHEN doubt AND _manner.in_flight IS NOT TRUE OR NOT ${isOld} THEN 'never' WHEN _routed THEN 'always' ELSE 'alone' END,
                      ${code}.steps_to(_items, _manner.steps))
  FROM ${move}.links WHERE link = _link;
  -- One unit's delete may have cascaded through a row that another had saved, and then stored again. Halving lands each by itself.
  IF _ties <> '{}' THEN
    IF EXISTS (SELECT FROM ${code}.written_since(_ties) WHERE acts_on_delete AND parent_lost AND parent_gained AND child_changed)
       AND ${code}.cascades_between_records() THEN
      RAISE restrict_violation;
    END IF;
  END IF;
  PERFORM ${code}.set_versions(_items);
  IF NOT ${isOld} AND EXISTS (SELECT FROM ${move}.misfits) THEN
    DELETE FROM ${move}.misfits
    WHERE ctid = ANY (ARRAY(SELECT (SELECT t.ctid FROM ${move}.misfits t WHERE ${versionMatches}) FROM unnest(_keys) k));
  END IF;
EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
  GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT, _constraint = CONSTRAINT_NAME;
  _units := ARRAY(SELECT DISTINCT unit FROM unnest(_items) ORDER BY 1);
  _reason := CASE WHEN SQLSTATE = '55P03' AND _manner.impatient AND _units[1] < ${wide} THEN ${busy}
                  ELSE ${code}.reason_to_refuse(SQLSTATE, SQLERRM, _context) END;
  IF _reason IS NULL THEN
    RAISE;
  ELSIF cardinality(_units) = 1 THEN
    RETURN NEXT ROW(_units[1], _reason, SQLERRM, ${code}.is_clash(SQLSTATE, _constraint));
  ELSE
    _middle := _units[cardinality(_units) / 2];
    RETURN QUERY SELECT * FROM ${code}.try_items(_link, ARRAY(SELECT i FROM unnest(_items) i WHERE unit <= _middle), _replace, _manner);
    RETURN QUERY SELECT * FROM ${code}.try_items(_link, ARRAY(SELECT i FROM unnest(_items) i WHERE unit > _middle), _replace, _manner);
  END IF;
END $switchback$;

-- Removes the rows of misfits, but for those that another table of this store needs. They stay as they were until their record fits.
CREATE FUNCTION ${code}.vacate(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _half integer := cardinality(_keys) / 2;
  _context text;
BEGIN
  PERFORM ${code}.put(_keys, '{}', false);
EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
  GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
  IF ${code}.reason_to_refuse(SQLSTATE, SQLERRM, _context) IS NULL THEN
    RAISE;
  ELSIF _half > 0 THEN
    PERFORM ${code}.vacate(_keys[:_half]), ${code}.vacate(_keys[_half + 1:]);
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.keep_as_misfits(_link integer, _items ${code}.item[], _rejections ${code}.rejection[]) RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
BEGIN
  PERFORM ${code}.vacate(ARRAY(SELECT key FROM unnest(_items)));
  INSERT INTO ${move}.misfits
  SELECT _link, (key).*, ${code}.label_of(key), reason, detail, record::text FROM unnest(_items) i JOIN unnest(_rejections) r USING (unit)
  ON CONFLICT (${keyNames}) DO UPDATE SET reason = excluded.reason, detail = excluded.detail, record = excluded.record;
END $switchback$;

CREATE FUNCTION ${code}.rejected(_items ${code}.item[], _rejections ${code}.rejection[]) RETURNS ${code}.item[] LANGUAGE sql STABLE AS $switchback$
  SELECT ARRAY(SELECT i FROM unnest(_items) i WHERE unit IN (SELECT unit FROM unnest(_rejections)))
$switchback$;

-- The new store keeps what it cannot hold as misfits. The old store refuses it and returns those keys, or says why it may not.
-- Of the keys in _intact it is known to hold the last acknowledged version.
CREATE FUNCTION ${code}.store_items(_link integer, _items ${code}.item[], _intact ${code}.key[], _manner ${code}.manner DEFAULT NULL,
                                    OUT _refused ${code}.key[], OUT _doubt text)
LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _rejections ${code}.rejection[] := ARRAY(SELECT r FROM ${code}.try_items(_link, _items, false, _manner) r);
  _still bigint[];
  _keys ${code}.key[];
BEGIN
  IF _rejections <> '{}' THEN
    -- One record may have wanted a unique value that a later one gave up.
    _rejections := ARRAY(SELECT r FROM ${code}.try_items(_link, ${code}.rejected(_items, _rejections), false, _manner) r);
    IF EXISTS (SELECT FROM unnest(_rejections) WHERE clash) AND ${code}.may_replace() THEN
      _still := ARRAY(SELECT r.unit FROM ${code}.try_items(
        _link, ${code}.rejected(_items, ARRAY(SELECT r FROM unnest(_rejections) r WHERE clash)), true, _manner) r);
      _rejections := ARRAY(SELECT r FROM unnest(_rejections) r WHERE NOT clash OR unit IN (SELECT unnest(_still)));
    END IF;
  END IF;
  IF _rejections = '{}' THEN
    RETURN;
  END IF;
  _items := ${code}.rejected(_items, _rejections);
  _keys := ARRAY(SELECT key FROM unnest(_items));
  IF NOT ${isOld} THEN
    PERFORM ${code}.keep_as_misfits(_link, _items, _rejections), ${code}.set_versions(_items);
    RETURN;
  END IF;
  -- After a restore these may be acknowledged writes, which nothing may undo.
  SELECT format('the old store has restarted, and cannot take back record %s: %s',
                ${code}.label_of(key), reason) INTO _doubt
  FROM unnest(_items) i JOIN unnest(_rejections) r USING (unit)
  WHERE (SELECT doubt FROM ${move}.links WHERE link = _link) AND key NOT IN (SELECT unnest(_intact)) LIMIT 1;
  IF FOUND THEN
    IF ${code}.store_with_held_back(_link, _items, _rejections, _intact) THEN
      _doubt := NULL;
    END IF;
    RETURN;
  END IF;
  INSERT INTO ${move}.refused AS t SELECT (key).*, epoch, counter, reason FROM unnest(_items) i JOIN unnest(_rejections) r USING (unit)
  ON CONFLICT (${keyNames}) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter, reason = excluded.reason
  WHERE (t.epoch, t.counter) < (excluded.epoch, excluded.counter);
  _refused := _keys;
END $switchback$;

-- The keys whose last acknowledged version is here. After a jump to the floor nobody has the counter before, so the horizon must tell.
-- A key that was forgotten before the new store's copy counts from 1 again, so neither a disk nor a tombstone from before that tells.
CREATE FUNCTION ${code}.intact(_link integer, _parcel ${code}.parcel) RETURNS ${code}.key[] LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _settled bigint[] := _parcel.settled;
  _first_mark bigint := coalesce(_settled[2 * _parcel.size + 1], 0);
BEGIN
  IF (SELECT coalesce(max(readmit), 0) FROM ${move}.marks WHERE link = _link) < _first_mark THEN
    RETURN '{}';
  END IF;
  RETURN ARRAY(
    SELECT ROW(${keyOfK})::${code}.key
    FROM unnest(_parcel.keys::${code}.key[], _settled[:_parcel.size], _settled[_parcel.size + 1:2 * _parcel.size]) k(${keyNames}, counter, epoch)
    WHERE coalesce((SELECT t.counter FROM ${state}.versions t
                    WHERE ${versionMatches} AND (t.epoch >= _first_mark OR ${code}.has_record(ROW(${keyOfK})))), 0) >= k.counter
       OR EXISTS (SELECT FROM ${move}.horizons h WHERE h.slice = ${sliceOfK} AND (k.epoch, k.counter) <= (h.epoch, h.counter)));
END $switchback$;

-- Stores those of the parcel's records that the mirror lacks. The link must be locked.
CREATE FUNCTION ${code}.store_newer(_link integer, _parcel ${code}.parcel, _manner ${code}.manner DEFAULT NULL, OUT _refused ${code}.key[], OUT _doubt text)
LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _items ${code}.item[];
BEGIN
  _items := ARRAY(
    SELECT i FROM unnest(${code}.unpack(_parcel)) i, LATERAL (SELECT (i.key).*) k
    WHERE NOT EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} AND (t.epoch, t.counter) >= (i.epoch, i.counter) OFFSET 0)
          -- The bounds spare a fresh write the call.
          AND NOT ((i.epoch < (SELECT coalesce(min(readmit), 0) FROM ${move}.marks WHERE link = _link)
                    OR ARRAY[i.epoch, i.counter] <= (SELECT coalesce(max(ARRAY[epoch, counter]), '{}') FROM ${move}.horizons))
                   AND ${code}.is_spent(i.key, i.epoch, i.counter))
       -- A misfit may have wanted a unique value that has been given up since.
       OR NOT ${isOld} AND EXISTS (SELECT FROM ${move}.misfits t WHERE ${versionMatches} OFFSET 0)
          AND EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} AND (t.epoch, t.counter) = (i.epoch, i.counter) OFFSET 0)
       -- A late courier must not take the undoing's higher version for its own success.
       OR ${isOld} AND EXISTS (SELECT FROM ${move}.refused t WHERE ${versionMatches} AND (t.epoch, t.counter) >= (i.epoch, i.counter) OFFSET 0));
  IF cardinality(_items) > 0 THEN
    -- A disk from before the move fences no SQL.
    IF ${isOld} AND NOT EXISTS (SELECT FROM ${move}.marks WHERE link = _link) THEN
      IF EXISTS (SELECT FROM ${code}.list_unfenced(_link, 1)) THEN
        RAISE SQLSTATE 'SB503' USING MESSAGE = 'what SQL has written since its restart has yet to be compared';
      END IF;
    END IF;
    IF ${code}.owes() THEN
      PERFORM ${code}.save_owed(ARRAY(SELECT key FROM unnest(_items)));
    END IF;
    SELECT * INTO _refused, _doubt
    FROM ${code}.store_items(_link, _items, CASE WHEN _parcel.settled IS NOT NULL THEN ${code}.intact(_link, _parcel) END, _manner);
    IF NOT ${isOld} AND EXISTS (SELECT FROM unnest(_items) WHERE unfit) THEN
      -- A record that could not be read is kept as it came, since this is its second copy.
      UPDATE ${move}.misfits t SET record = sent.written
      FROM (SELECT unnest(_parcel.keys::${code}.key[]) AS key, unnest(_parcel.records::text[]) AS written) sent, LATERAL (SELECT (sent.key).*) k
      WHERE ${versionMatches} AND t.record IS NULL AND sent.key IN (SELECT key FROM unnest(_items) WHERE unfit);
    END IF;
    PERFORM ${code}.note_changed(_link, ARRAY(SELECT key FROM unnest(_items))),
            ${code}.keep_added(_parcel, ARRAY(SELECT i FROM unnest(_items) i WHERE key NOT IN (SELECT unnest(_refused))));
  END IF;
END $switchback$;

-- A courier that finds a version here already sets off no trigger, and must still wait for what the first one's wrote.
CREATE FUNCTION ${code}.note_reaches(_parcel ${code}.parcel) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _schemas text[] := string_to_array(current_setting(${reached}, true), ',');
BEGIN
  IF EXISTS (SELECT FROM ${move}.reaches) THEN
    PERFORM ${code}.warn_of_reach(name, xid) FROM (
      SELECT DISTINCT unnest(r.schemas) AS name, r.xid
      FROM unnest(_parcel.keys::${code}.key[], _parcel.epochs::bigint[], _parcel.counters::bigint[]) k(${keyNames}, epoch, counter),
        LATERAL (SELECT * FROM ${move}.reaches t
                 WHERE parts = ${code}.parts_of(ROW(${keyOfK})::${code}.key) AND (t.epoch, t.counter) >= (k.epoch, k.counter) OFFSET 0) r) earlier;
  END IF;
  IF _schemas <> '{}' THEN
    INSERT INTO ${move}.reaches AS t
    SELECT ${code}.parts_of(ROW(${keyOfK})::${code}.key), k.epoch, k.counter, _schemas, pg_current_xact_id()
    FROM unnest(_parcel.keys::${code}.key[], _parcel.epochs::bigint[], _parcel.counters::bigint[]) k(${keyNames}, epoch, counter)
    ON CONFLICT (parts) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter, schemas = excluded.schemas, xid = excluded.xid
    WHERE (t.epoch, t.counter) < (excluded.epoch, excluded.counter);
  END IF;
END $switchback$;

-- Returns nothing once the mirror holds every version or a later one. Else its own records for the keys that it refused.
CREATE FUNCTION ${code}.land(_link integer, _parcel ${code}.parcel, _steps text DEFAULT NULL, OUT doubt text, OUT reasons text[], OUT parcel ${code}.parcel)
LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _refused ${code}.key[];
  _units bigint[];
  _began timestamptz := clock_timestamp();
  _manner ${code}.manner := ROW(_steps::${code}.step[], false, _parcel.units IS NOT NULL AND _parcel.settled IS NULL);
  _ignored text := ${code}.enter_as_mirror(_link, _parcel.stamps::bigint[]);
BEGIN
  -- A row that is locked in the new store is most likely a chunk's, which needs the link's lock to commit. Leaving the block frees that.
  -- One in the old store is the application's, and must not hold up the whole link: after a wait, the write that needs it is refused.
  LOOP
    BEGIN
      _ignored := ${code}.lock_link(_link);
      _ignored := set_config('lock_timeout', CASE WHEN NOT ${isOld} THEN '1ms' WHEN _manner.impatient THEN '10ms' ELSE '500ms' END, true);
      SELECT * INTO _refused, doubt FROM ${code}.store_newer(_link, _parcel, _manner);
      _ignored := set_config('lock_timeout', '2s', true);
      EXIT;
    EXCEPTION WHEN lock_not_available THEN
      IF clock_timestamp() >= _began + interval '2 seconds' THEN
        RAISE;
      END IF;
      _manner.impatient := ${isOld} AND NOT (SELECT doubt OR reconciling FROM ${move}.links WHERE link = _link);
    END;
  END LOOP;
  _ignored := ${code}.note_reaches(_parcel);
  IF ${hasSequences} THEN
    PERFORM ${code}.note_sequences(_link, _parcel.sequences::bigint[]);
  END IF;
  IF _refused IS NOT NULL THEN
    -- A small write may have removed a large record. The refusals that do not fit are kept, and so come with a later round.
    SELECT array_agg(key ORDER BY unit DESC, key), array_agg(unit ORDER BY unit DESC, key) INTO _refused, _units
    FROM unnest(${code}.unpack(_parcel)) WHERE key IN (SELECT unnest(_refused));
    _refused := ${code}.parcelful_of_units(_refused, _units, cardinality(_refused));
    reasons := ARRAY(SELECT (SELECT reason FROM ${move}.refused t WHERE ${versionMatches}) FROM unnest(_refused) k);
    parcel := ${code}.pack(_link, _refused, NULL);
  END IF;
  -- An earlier landing of these records may not have reached the standbys. A row lock is logged, so the commit waits for them.
  IF pg_current_xact_id_if_assigned() IS NULL THEN
    PERFORM FROM ${move}.links WHERE link = _link FOR KEY SHARE;
  END IF;
  _ignored := ${hearWarnings};
END $switchback$;
