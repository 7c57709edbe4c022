-- The old store as the commit point of the new one's transactions: it lands each whole, or not at all, and remembers
-- which.

-- name: functions
CREATE TYPE ${code}.refusal AS (state text, reason text);

-- Stores all of the items with their versions, which must be the higher ones, or says why it never will. Only one
-- record may come with _cascades = 'always'.
CREATE FUNCTION ${code}.store_whole(_link integer, _items ${code}.item[], _cascades text, _steps ${code}.step[])
RETURNS ${code}.refusal LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _keys ${code}.key[];
  _records ${code}.record[];
  _replace boolean;
  _refusal ${code}.refusal;
  _reason text;
  _context text;
  _constraint text;
  _loads text;
  _ignored text;
BEGIN
  SELECT array_agg(key), array_agg(record) INTO _keys, _records FROM unnest(_items);
  FOREACH _replace IN ARRAY '{false, true}'::boolean[] LOOP
    BEGIN
      _ignored := ${code}.require_fit(_items);
      IF ${code}.owes() THEN
        PERFORM ${code}.save_owed(_keys);
      END IF;
      _loads := CASE WHEN ${code}.held_loads() IS NOT NULL THEN ${code}.save_loaded(_keys) END;
      IF ${code}.set_versions(_items) < cardinality(_items) THEN
        RAISE serialization_failure USING MESSAGE = 'the old store has a later write of one of its records';
      END IF;
      _ignored := CASE WHEN _cascades = 'always' AND NOT _replace THEN ${code}.store_one(_keys[1], _records[1])
                       ELSE ${code}.put(_keys, _records, _replace, _cascades, _steps) END;
      IF (${code}.held_loads())[1] IS DISTINCT FROM _loads THEN
        PERFORM ${code}.refuse_overtaken_landing();
      END IF;
      _ignored := ${code}.note_changed(_link, _keys);
      RETURN NULL;
    EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
      GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT, _constraint = CONSTRAINT_NAME;
      _reason := ${code}.reason_to_refuse(SQLSTATE, SQLERRM, _context);
      IF _reason IS NULL THEN
        RAISE;
      ELSIF NOT _replace THEN
        _refusal := ROW(SQLSTATE, _reason);
      END IF;
      EXIT WHEN (${code}.is_clash(SQLSTATE, _constraint) AND ${code}.may_replace()) IS NOT TRUE;
    END;
  END LOOP;
  RETURN _refusal;
END $switchback$;

CREATE FUNCTION ${code}.store_sealed(_link integer, _parcel ${code}.parcel, _written_steps text) RETURNS ${code}.refusal
LANGUAGE plpgsql ${pinned} SET lock_timeout = '500ms' AS $switchback$
DECLARE
  _steps ${code}.step[] := nullif(_written_steps, '');
  _is_shared boolean := EXISTS (SELECT FROM unnest(_steps) WHERE step = -3);
  _ignored text := ${code}.enter_as_mirror(_link, _parcel.stamps::bigint[]);
  _items ${code}.item[] := ${code}.unpack(_parcel);
  _refusal ${code}.refusal;
BEGIN
  IF (CASE WHEN _steps IS NOT NULL THEN EXISTS (SELECT FROM unnest(_steps) WHERE step = -1) END) THEN
    IF EXISTS (SELECT FROM ${code}.triggered_tables()) THEN
      RETURN ROW('54000', format(
        'a trigger that stays in the old store must see each statement, and until contract one'
        ' transaction''s may write %s in all, counting 2 kB for each; split it up',
        pg_size_pretty(${stepBytes}::bigint)))::${code}.refusal;
    END IF;
  END IF;
  IF _is_shared THEN
    _ignored := ${code}.require_shareable(_lands => true);
  END IF;
  -- A lone routed write has no units. It changes no key, so a delete of its is never half of that.
  _refusal := ${code}.store_whole(_link, _items,
                                  CASE WHEN _parcel.units IS NULL THEN 'always' ELSE 'alone' END, _steps);
  IF _refusal.reason IS NOT NULL THEN
    RETURN _refusal;
  END IF;
  IF _is_shared THEN
    _ignored := ${code}.require_shareable(_lands => true);
  END IF;
  _ignored := ${code}.keep_added(_parcel, _items);
  IF ${hasSequences} THEN
    _ignored := ${code}.note_sequences_ahead(_link, _parcel.sequences::bigint[]);
  END IF;
  RETURN NULL;
END $switchback$;

CREATE FUNCTION ${code}.land_numbers(_link integer, _parcel ${code}.parcel) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
BEGIN
  PERFORM ${code}.enter_as_mirror(_link, _parcel.stamps::bigint[]), ${code}.require_same_amendment(_parcel.stamps::bigint[]);
  PERFORM ${code}.note_sequences(_link, _parcel.sequences::bigint[]);
END $switchback$;

-- The commit point. A parcel is sent only once, so any error is a final no. No transaction in the new store sees
-- another's write before that has landed, so parcels need no order, and each lands beside the others.
CREATE FUNCTION ${code}.land_sealed(_link integer, _run bigint, _xid bigint, _sealed bytea) RETURNS ${code}.refusal
LANGUAGE plpgsql AS $switchback$
DECLARE
  _cut integer := position(pg_catalog.decode('00', 'hex') IN _sealed);
  _parcel ${code}.parcel := pg_catalog.convert_from(
    substring(_sealed FROM 0 FOR _cut), pg_catalog.getdatabaseencoding())::${code}.parcel;
  _steps pg_catalog.text := pg_catalog.convert_from(
    substring(_sealed FROM _cut OPERATOR(pg_catalog.+) 1), pg_catalog.getdatabaseencoding());
  _refusal ${code}.refusal;
  _ignored pg_catalog.text;
BEGIN
  -- It wrote no record, and only tells of its sequences. That needs no decision, since a note that stands alone does no harm.
  IF _xid OPERATOR(pg_catalog.=) 0 THEN
    _ignored := pg_catalog.concat(pg_catalog.set_config('lock_timeout', '500ms', true), ${code}.land_numbers(_link, _parcel), ${hearWarnings});
    RETURN NULL;
  END IF;
  IF (${landShort}) IS NOT TRUE THEN
    _refusal := ${code}.store_sealed(_link, _parcel, _steps);
    IF _refusal.reason IS NOT NULL THEN
      RETURN _refusal;
    END IF;
  END IF;
  _ignored := pg_catalog.set_config('lock_timeout', '500ms', true);
  INSERT INTO ${move}.decisions
  VALUES (_link, _run, _xid, pg_catalog.currval(${placesName}),
          (pg_catalog.current_setting(${reached}, true) OPERATOR(pg_catalog.<>) '') IS TRUE)
  ON CONFLICT DO NOTHING;
  IF NOT FOUND THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the transaction has been given up';
  END IF;
  _ignored := ${hearWarnings};
  RETURN NULL;
END $switchback$;

-- If it has not landed, it now never will. This always writes, so that its commit waits for the disk and the standbys.
-- _stamps has 0 for the slices that nobody asks about. A resolver asks about none, and needs no valid fence.
CREATE FUNCTION ${code}.decide_sealed(_link integer, _run bigint, _xid bigint, _stamps bigint[],
                                      OUT landed boolean, OUT reached boolean)
LANGUAGE plpgsql SET lock_timeout = '2s' AS $switchback$
BEGIN
  IF 0 <> ANY (_stamps) THEN
    PERFORM ${code}.enter_as_mirror(_link, array_replace(_stamps, 0::bigint, NULL));
  END IF;
  INSERT INTO ${move}.decisions AS d VALUES (_link, _run, _xid)
  ON CONFLICT ON CONSTRAINT decisions_pkey DO UPDATE SET place = d.place
  RETURNING d.place IS NOT NULL, d.reached INTO landed, reached;
  PERFORM ${hearWarnings};
END $switchback$;

CREATE FUNCTION ${code}.pack_landed(_link integer, _run bigint, _xid bigint) RETURNS ${code}.parcel
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _keys ${code}.key[] := (SELECT keys FROM ${move}.decisions JOIN ${move}.journal USING (link, place)
                          WHERE link = _link AND run = _run AND xid = _xid);
BEGIN
  IF _keys IS NULL THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the old store no longer knows of that transaction';
  END IF;
  RETURN ${code}.pack(_link, _keys, NULL);
END $switchback$;

-- Each mark follows a drain, so the new store has finished with every yes that it has passed. A no is kept until the
-- move ends, since its parcel may still come.
CREATE FUNCTION ${code}.trim_decisions(_link integer, _marked bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  DELETE FROM ${move}.decisions
  WHERE ctid = ANY (ARRAY(SELECT ctid FROM ${move}.decisions
    WHERE link = _link AND place <= _marked FOR UPDATE SKIP LOCKED));
END $switchback$;
