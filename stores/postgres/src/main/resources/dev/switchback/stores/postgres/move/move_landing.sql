-- What the mirror does with a parcel from the other store: it stores the records, or keeps them as misfits, or says why
-- a readmit must wait.

-- name: functions
-- The guards that every way of landing shares. The planner puts them in line.
CREATE FUNCTION ${code}.is_mirror_at(_stamp bigint, _epoch bigint, _authority boolean) RETURNS boolean IMMUTABLE
RETURN _epoch = _stamp AND NOT _authority;

CREATE FUNCTION ${code}.is_higher(_epoch bigint, _counter bigint, _than_epoch bigint, _than_counter bigint)
RETURNS boolean IMMUTABLE
RETURN (_epoch, _counter) > (_than_epoch, _than_counter);

-- The mirror's fence. _stamps has one element for each bucket, null for those that nothing is sent for.
CREATE FUNCTION ${code}.enter_as_mirror(_link integer, _stamps bigint[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _ignored text := concat(pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${carrierLock}),
                          set_config(${landing}, 'on', true));
BEGIN
  IF (SELECT count(*) FILTER (WHERE _stamps[bucket + 1] IS NULL
    OR ${code}.is_mirror_at(_stamps[bucket + 1], epoch, authority))
      FROM ${code}.valid_fences WHERE link = _link) <> ${buckets} THEN
    PERFORM ${code}.require_valid(_link);
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'its fence is at another epoch';
  END IF;
END $switchback$;

-- Says how many of the versions were higher than the ones here.
CREATE FUNCTION ${code}.set_versions(_items ${code}.item[]) RETURNS integer LANGUAGE plpgsql AS $switchback$
DECLARE
  _raised integer;
BEGIN
  -- A store that has no tombstone of a key may use its counter again, and an index's trigger looks at nothing else.
  IF to_regnamespace(${feedName}) IS NOT NULL THEN
    INSERT INTO ${feed}.outbox
    SELECT l.layout, k.* FROM (SELECT (key).*, epoch, counter FROM unnest(_items)) k, ${feed}.layouts l
    WHERE EXISTS (SELECT FROM ${state}.versions t
                  WHERE ${versionMatches} AND t.counter = k.counter AND t.epoch < k.epoch OFFSET 0);
  END IF;
  INSERT INTO ${state}.versions AS v SELECT (key).*, epoch, counter, 0 FROM unnest(_items)
  ON CONFLICT (${keyNames}) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter
  WHERE ${code}.is_higher(excluded.epoch, excluded.counter, v.epoch, v.counter);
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
        THEN 'it has rows and no root row, or a value that a type of this store reads as another, or lacks, which amend may give it'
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
  WHERE relation IN (SELECT ${code}.triggered_tables()) OR (SELECT shape <> ${code}.shape() FROM ${state}.state)
$switchback$;

-- The records that put is storing, if it is. Any role can make that setting, so it counts only in a session that could drop our triggers.
CREATE FUNCTION ${code}.keys_being_put() RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN CASE WHEN pg_has_role(session_user, current_user, 'MEMBER') THEN nullif(current_setting(${keysBeingPut}, true), '') END;
END $switchback$;

-- No UPDATE can swap unique values or set an identity column, so with _replace the rows go first. _cascades says when a delete action in
-- another table stands: 'always', 'never', or 'alone', which is if nothing was inserted, for a delete may be half of a changed key.
-- _tables are those of the records, or null if no other table is tied to them.
CREATE FUNCTION ${code}.store_watched(_keys ${code}.key[], _records ${code}.record[], _replace boolean, _cascades text,
                                      _tables regclass[])
RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _before ${code}.tie[] := CASE WHEN _tables IS NOT NULL THEN ${code}.ties(_tables) END;
  _ignored text := concat(CASE WHEN _replace THEN ${code}.store_exactly(_keys, '{}') END,
                          ${code}.store_exactly(_keys, _records));
  _tie text;
BEGIN
  IF _tables IS NULL THEN
    RETURN;
  END IF;
  SELECT label INTO _tie FROM ${code}.written_since(_before, _tables)
  WHERE acts_on_delete AND parent_lost AND child_changed AND (_replace OR _cascades = 'never' OR _cascades = 'alone' AND parent_gained);
  IF FOUND THEN
    RAISE restrict_violation USING MESSAGE = format('storing it would set off the ON DELETE action of %s', _tie);
  END IF;
END $switchback$;

-- Stores the records, by way of the steps, and reads them back. Within these records an action may do anything, since the reading back
-- judges it. capture refuses one that reaches others.
CREATE FUNCTION ${code}.put(_keys ${code}.key[], _records ${code}.record[], _replace boolean, _cascades text DEFAULT 'never', _steps ${code}.step[] DEFAULT NULL)
RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _step record;
  _rekeyed boolean := false;
  _mapped boolean;
  _deletes numeric;
  _before_step numeric;
  _tied regclass[] := ${tablesOfKeys};
  -- The keys would refuse _replace.
  _parks boolean := NOT ${isOld} AND ${code}.holds_keys();
  _ignored text;
BEGIN
  _tied := CASE WHEN ${code}.ties(_tied) <> '{}' THEN _tied END;
  IF _steps IS NOT NULL THEN
    SELECT bool_or(rekeyed), bool_or(step = -2) INTO _rekeyed, _mapped FROM unnest(_steps);
    _deletes := CASE WHEN _rekeyed THEN ${code}.noticed_deletes() END;
  END IF;
  SET CONSTRAINTS ALL DEFERRED;
  _ignored := concat(set_config(${keysBeingPut}, _keys::text, true), CASE WHEN _parks THEN set_config(${parking}, 'on', true) END);
  IF _mapped THEN
    _ignored := ${code}.store_mapped_steps(_steps, _tied);
  ELSIF _steps IS NOT NULL THEN
    FOR _step IN
      SELECT array_agg(key) AS keys, array_agg(${code}.record_of(record)) AS records, bool_or(rekeyed) AS rekeyed
      FROM unnest(_steps) WHERE ended GROUP BY step ORDER BY step
    LOOP
      _ignored := set_config(${updated}, CASE WHEN _step.rekeyed THEN 'keys' ELSE '' END, true);
      _before_step := CASE WHEN _rekeyed AND NOT _step.rekeyed THEN ${code}.noticed_deletes() END;
      _ignored := ${code}.store_watched(_step.keys, _step.records, _replace,
        CASE WHEN _step.rekeyed OR _cascades = 'never' THEN 'never' ELSE 'always' END, _tied);
      -- Those of a step that changed no key are real.
      _deletes := _deletes + CASE WHEN _before_step IS NULL THEN 0 ELSE ${code}.noticed_deletes() - _before_step END;
    END LOOP;
  END IF;
  -- A row of a table that the old store lacks may have another key here.
  _ignored := set_config(${updated}, CASE WHEN _rekeyed THEN 'keys' WHEN _cascades = 'alone' AND ${mapsTables} THEN 'rows' ELSE '' END, true);
  _cascades := CASE WHEN _rekeyed THEN 'never' ELSE _cascades END;
  IF current_setting(${parking}, true) = 'on' AND NOT _replace THEN
    _ignored := ${code}.store_mending(_keys, _records, _cascades);
  ELSE
    _ignored := ${code}.store_watched(_keys, _records, _replace, _cascades, _tied);
  END IF;
  _ignored := set_config(${updated}, '', true);
  IF (CASE WHEN _rekeyed THEN ${code}.noticed_deletes() END) <> _deletes THEN
    RAISE restrict_violation USING MESSAGE = 'it changes a row''s key, which a trigger that stays, or a column that the move lacks, would take for a delete';
  END IF;
  _ignored := ${code}.fire_now('ALL');
  _ignored := concat(set_config(${keysBeingPut}, '', true), CASE WHEN _parks THEN set_config(${parking}, '', true) END);
  _ignored := ${code}.require_same(_keys, _records, ${code}.load_old(_keys));
END $switchback$;

-- Whether put might succeed with _replace, after this error.
CREATE FUNCTION ${code}.is_clash(_state text, _constraint text) RETURNS boolean LANGUAGE sql STABLE AS $switchback$
  SELECT _state IN ('23505', '23P01')
      OR _constraint = 'switchback_misfit' AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = ANY (${tables}) AND attidentity = 'a')
$switchback$;

-- Stores the items in one subtransaction. When that fails, halving finds the units at fault. Once _many_clash in a store that is behind,
-- that would outlast the call, so it rejects a half that clashes whole. What it has rejected is held back, and tried again in any case.
CREATE FUNCTION ${code}.try_items(_link integer, _items ${code}.item[], _replace boolean, _is_half boolean DEFAULT false,
                                  _many_clash boolean DEFAULT false)
RETURNS SETOF ${code}.rejection LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _keys ${code}.key[];
  _records ${code}.record[];
  _reason text;
  _units bigint[];
  _middle bigint;
  _first_half ${code}.rejection[];
  _context text;
  _constraint text;
BEGIN
  SELECT array_agg(key), array_agg(record) INTO _keys, _records FROM unnest(_items);
  -- A restored disk may have rows that were pointed elsewhere before the delete. The new store's own tables know nothing of the old one's.
  PERFORM ${code}.require_fit(_items),
          ${code}.put(_keys, _records, _replace, CASE WHEN doubt OR NOT ${isOld} THEN 'never' ELSE 'alone' END)
  FROM ${move}.links WHERE link = _link;
  PERFORM ${code}.set_versions(_items);
  IF NOT ${isOld} AND EXISTS (SELECT FROM ${move}.misfits) THEN
    DELETE FROM ${move}.misfits
    WHERE ctid = ANY (ARRAY(SELECT (SELECT t.ctid FROM ${move}.misfits t WHERE ${versionMatches}) FROM unnest(_keys) k));
    PERFORM ${code}.forget_held_back(_keys);
  END IF;
EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
  GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT, _constraint = CONSTRAINT_NAME;
  _units := ARRAY(SELECT DISTINCT unit FROM unnest(_items) ORDER BY 1);
  _reason := ${code}.reason_to_refuse(SQLSTATE, SQLERRM, _context);
  IF _reason IS NULL THEN
    RAISE;
  ELSIF (CASE WHEN NOT _is_half THEN ${code}.drop_idle_keys() END) THEN
    RETURN QUERY SELECT * FROM ${code}.try_items(_link, _items, _replace);
  ELSIF cardinality(_units) = 1 OR _many_clash AND SQLSTATE IN ('23505', '23P01') THEN
    RETURN QUERY SELECT unnest(_units), _reason, SQLERRM, ${code}.is_clash(SQLSTATE, _constraint);
  ELSE
    _middle := _units[cardinality(_units) / 2];
    _first_half := ARRAY(SELECT r FROM ${code}.try_items(_link, ARRAY(SELECT i FROM unnest(_items) i
      WHERE unit <= _middle), _replace, true, _many_clash) r);
    IF (SELECT count(*) FROM unnest(_first_half) WHERE clash) >= 16 THEN
      _many_clash := CASE WHEN ${isOld} THEN ${code}.may_replace() ELSE ${code}.are_tried_again(_link, _keys) END;
    END IF;
    RETURN QUERY SELECT * FROM unnest(_first_half);
    RETURN QUERY SELECT * FROM ${code}.try_items(_link, ARRAY(SELECT i FROM unnest(_items) i
      WHERE unit > _middle), _replace, true, _many_clash);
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

-- The new store keeps what it cannot hold as misfits. The old store is sent records only in a readmit, and says why it
-- cannot take one. While either is behind, it also holds those back for the end of the pass.
CREATE FUNCTION ${code}.store_items(_link integer, _items ${code}.item[]) RETURNS text
LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _rejections ${code}.rejection[] := ARRAY(SELECT r FROM ${code}.try_items(_link, _items, false) r);
  _still bigint[];
BEGIN
  IF _rejections <> '{}' THEN
    -- One record may have wanted a unique value that a later one gave up.
    _rejections := ARRAY(SELECT r FROM ${code}.try_items(_link, ${code}.rejected(_items, _rejections), false) r);
    IF EXISTS (SELECT FROM unnest(_rejections) WHERE clash) AND ${code}.may_replace() THEN
      _still := ARRAY(SELECT r.unit FROM ${code}.try_items(
        _link, ${code}.rejected(_items, ARRAY(SELECT r FROM unnest(_rejections) r WHERE clash)), true) r);
      _rejections := ARRAY(SELECT r FROM unnest(_rejections) r WHERE NOT clash OR unit IN (SELECT unnest(_still)));
    END IF;
  END IF;
  IF _rejections = '{}' THEN
    RETURN NULL;
  END IF;
  _items := ${code}.rejected(_items, _rejections);
  IF NOT ${isOld} THEN
    PERFORM ${code}.keep_as_misfits(_link, _items, _rejections), ${code}.set_versions(_items), ${code}.hold_back(_link, _items, _rejections);
    RETURN NULL;
  ELSIF ${code}.store_with_held_back(_link, _items, _rejections) THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT format('the old store has restarted, and cannot take back record %s: %s',
                        ${code}.label_of(key), reason)
          FROM unnest(_items) i JOIN unnest(_rejections) r USING (unit) LIMIT 1);
END $switchback$;

-- Stores those of the parcel's records that the mirror lacks. The link must be locked.
CREATE FUNCTION ${code}.store_newer(_link integer, _parcel ${code}.parcel, OUT _doubt text)
LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _items ${code}.item[];
  _undoing text;
  _waking text;
  _loads text;
BEGIN
  _items := ARRAY(
    SELECT i FROM unnest(${code}.unpack(_parcel)) i, LATERAL (SELECT (i.key).*) k
    WHERE NOT EXISTS (SELECT FROM ${state}.versions t
                      WHERE ${versionMatches}
                        AND NOT ${code}.is_higher(i.epoch, i.counter, t.epoch, t.counter) OFFSET 0)
          -- The bounds spare a fresh write the call.
          AND NOT ((i.epoch < (SELECT coalesce(min(readmit), 0) FROM ${move}.marks WHERE link = _link)
                    OR ARRAY[i.epoch, i.counter] <= (SELECT coalesce(max(ARRAY[epoch, counter]), '{}') FROM ${move}.horizons))
                   AND ${code}.is_spent(i.key, i.epoch, i.counter))
       -- A misfit may have wanted a unique value that has been given up since.
       OR NOT ${isOld} AND EXISTS (SELECT FROM ${move}.misfits t WHERE ${versionMatches} OFFSET 0)
          AND EXISTS (SELECT FROM ${state}.versions t
            WHERE ${versionMatches} AND (t.epoch, t.counter) = (i.epoch, i.counter) OFFSET 0));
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
    IF ${code}.held_loads() IS NOT NULL THEN
      _loads := ${code}.save_loaded(ARRAY(SELECT key FROM unnest(_items)));
    END IF;
    IF ${isOld} AND EXISTS (SELECT FROM ${move}.links WHERE link = _link AND reconciling) THEN
      _waking := ${code}.hush_new_triggers();
    END IF;
    _undoing := CASE WHEN starts_with(_parcel.unfit, '+') THEN ${code}.lend_values(_parcel) END;
    _doubt := ${code}.store_items(_link, _items);
    IF (${code}.held_loads())[1] IS DISTINCT FROM _loads THEN
      PERFORM ${code}.refuse_overtaken_landing();
    END IF;
    IF starts_with(_parcel.unfit, '+') THEN
      PERFORM ${code}.hold_back_added(_parcel);
    END IF;
    IF _undoing <> '' THEN
      EXECUTE _undoing;
    END IF;
    IF NOT ${isOld} AND EXISTS (SELECT FROM unnest(_items) WHERE unfit) THEN
      -- A record that could not be read is kept as it came, since this is its second copy.
      UPDATE ${move}.misfits t SET record = sent.written
      FROM (SELECT unnest(_parcel.keys::${code}.key[]) AS key, unnest(_parcel.records::text[]) AS written) sent, LATERAL (SELECT (sent.key).*) k
      WHERE ${versionMatches} AND t.record IS NULL AND sent.key IN (SELECT key FROM unnest(_items) WHERE unfit);
    END IF;
    PERFORM ${code}.note_changed(_link, ARRAY(SELECT key FROM unnest(_items))),
            ${code}.keep_added(_parcel, CASE WHEN _doubt IS NULL THEN _items ELSE ARRAY(
              SELECT i FROM unnest(_items) i, LATERAL (SELECT (i.key).*) k WHERE EXISTS (
                SELECT FROM ${state}.versions t
                  WHERE ${versionMatches} AND (t.epoch, t.counter) = (i.epoch, i.counter))) END);
    IF _waking <> '' THEN
      EXECUTE _waking;
    END IF;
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
                 WHERE parts = ${code}.parts_of(ROW(${keyOfK})::${code}.key)
                   AND (t.epoch, t.counter) >= (k.epoch, k.counter) OFFSET 0) r) earlier;
  END IF;
  IF _schemas <> '{}' THEN
    INSERT INTO ${move}.reaches AS t
    SELECT ${code}.parts_of(ROW(${keyOfK})::${code}.key), k.epoch, k.counter, _schemas, pg_current_xact_id()
    FROM unnest(_parcel.keys::${code}.key[], _parcel.epochs::bigint[], _parcel.counters::bigint[]) k(${keyNames}, epoch, counter)
    ON CONFLICT (parts) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter, schemas = excluded.schemas,
      xid = excluded.xid
    WHERE (t.epoch, t.counter) < (excluded.epoch, excluded.counter);
  END IF;
END $switchback$;

-- Gives nothing once the mirror holds every version or a later one.
CREATE FUNCTION ${code}.land(_link integer, _parcel ${code}.parcel, OUT doubt text)
LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
DECLARE
  _began timestamptz := clock_timestamp();
  _ignored text := ${code}.enter_as_mirror(_link, _parcel.stamps::bigint[]);
BEGIN
  -- A row that is locked in the new store is most likely a chunk's, which needs the link's lock to commit. Leaving the block frees that.
  LOOP
    BEGIN
      _ignored := ${code}.lock_link(_link);
      _ignored := set_config('lock_timeout', CASE WHEN ${isOld} THEN '500ms' ELSE '1ms' END, true);
      doubt := CASE WHEN NOT ${storeShort} THEN ${code}.store_newer(_link, _parcel) END;
      _ignored := set_config('lock_timeout', '2s', true);
      EXIT;
    EXCEPTION WHEN lock_not_available THEN
      IF clock_timestamp() >= _began + interval '2 seconds' THEN
        RAISE;
      END IF;
    END;
  END LOOP;
  _ignored := ${code}.note_reaches(_parcel);
  IF starts_with(_parcel.settled, '(') THEN
    PERFORM ${code}.keep_riders(_link, _parcel.settled::${code}.riders);
  END IF;
  IF ${hasSequences} THEN
    PERFORM ${code}.note_sequences(_link, _parcel.sequences::bigint[]);
  END IF;
  -- An earlier landing of these records may not have reached the standbys. A row lock is logged, so the commit waits for them.
  IF pg_current_xact_id_if_assigned() IS NULL THEN
    PERFORM FROM ${move}.links WHERE link = _link FOR KEY SHARE;
  END IF;
  _ignored := ${hearWarnings};
END $switchback$;

-- name: land
-- An earlier release's function gives reasons for what it refuses. Otherwise that name finds the outer column.
SELECT landed.* FROM (SELECT NULL::text[] AS reasons) absent,
  LATERAL (SELECT coalesce(doubt, 'the old store cannot take back a record: ' || reasons[1])
    FROM ${code}.land(?, ${parcel})) landed
