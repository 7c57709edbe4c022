-- After cutover, a group's transaction that no parcel can hold. Only its own session sees its rows, so each call of the seal gives
-- the holder one part, which the old store merely keeps. The last call is a seal like any other, and its landing stores all of
-- the parts in one transaction. Nobody holds more than a part in memory, and nobody else waits but for those rows.

-- name: functions
-- What a part has as its field settled. The first is number 1.
CREATE TYPE ${code}.part_label AS (run bigint, xid bigint, number integer, is_last boolean, has_steps boolean, rekeyed boolean);

-- In the new store, each part that has gone leaves a row among the steps, at -3 less its number. That has its last key, and this as its record.
CREATE TYPE ${code}.sent_part AS (label ${code}.part_label, keys text);

-- It spares an everyday seal the questions below. A write that has left an image has also counted its bytes.
-- The server's count outlasts a RESET ALL.
CREATE FUNCTION ${code}.may_be_large() RETURNS boolean
RETURN current_setting('switchback.captured', true) = 'on'
    OR pg_stat_get_xact_tuples_inserted((${codeName} || '.steps')::regclass) > ${unitRecords}
    OR ((nullif(current_setting(${progress}, true), '')::${code}.progress).bytes < 100 * ${unitRecords}) IS NOT TRUE;

-- If the transaction is that large, this leaves only its keys among the steps, and gives the label of part 0.
CREATE FUNCTION ${code}.begin_parts(_own bigint) RETURNS ${code}.part_label LANGUAGE plpgsql AS $switchback$
DECLARE
  _label ${code}.part_label;
BEGIN
  IF ${code}.is_portable(ARRAY(SELECT ROW(k.*)::${code}.key FROM (
       SELECT DISTINCT k1, k2 FROM ${code}.steps WHERE xid = _own AND step >= 0 LIMIT ${unitRecords} + 1) k)) THEN
    RETURN NULL;
  END IF;
  WITH dropped AS (DELETE FROM ${code}.steps WHERE xid = _own AND step <> 0 RETURNING step, k1, k2, rekeyed),
  kept AS (INSERT INTO ${code}.steps SELECT _own, 0, k1, k2, false FROM dropped WHERE step > 0 ON CONFLICT DO NOTHING)
  SELECT (SELECT admitted_at FROM ${move}.links), _own, 0, false, bool_or(step <> 1) IS TRUE, bool_or(rekeyed) IS TRUE INTO _label FROM dropped;
  RETURN _label;
END $switchback$;

-- As take_steps, for the next part. It has no keys if the transaction goes whole.
CREATE FUNCTION ${code}.take_part(_own bigint) RETURNS ${code}.taken_steps LANGUAGE plpgsql AS $switchback$
DECLARE
  _label ${code}.part_label;
  _after ${code}.key := ROW('', 'null');
  _sent record;
  _keys ${code}.key[];
  _size integer;
  _parcel ${code}.parcel;
BEGIN
  SELECT k1, k2, (record::${code}.sent_part).label INTO _sent FROM ${code}.steps WHERE xid = _own AND step < -3 ORDER BY step LIMIT 1;
  IF FOUND THEN
    _label := _sent.label;
    _after := ROW(_sent.k1, _sent.k2);
  ELSE
    _label := ${code}.begin_parts(_own);
  END IF;
  IF _label.xid IS NULL THEN
    RETURN NULL;
  END IF;
  _keys := ARRAY(SELECT ROW(k1, k2)::${code}.key FROM ${code}.steps WHERE xid = _own AND step = 0 AND (k1, k2) > (_after.k1, _after.k2)
                 ORDER BY k1, k2 LIMIT ${partRecords} + 1);
  _size := least(${code}.fitting(_keys, ${partBytes}), cardinality(_keys), ${partRecords});
  _label.number := _label.number + 1;
  _label.is_last := _size = cardinality(_keys);
  _keys := _keys[:_size];
  _parcel := ${code}.pack(0, _keys, array_fill(_own, ARRAY[_size]));
  _parcel.settled := _label;
  IF octet_length(_parcel.records) > ${unitBytes} THEN
    RAISE program_limit_exceeded USING HINT = 'Make it smaller, or write it after contract.',
      MESSAGE = format('switchback: until contract, a row may take %s as text', pg_size_pretty(${unitBytes}::bigint));
  END IF;
  IF NOT _label.is_last THEN
    INSERT INTO ${code}.steps SELECT _own, -3 - _label.number, (_keys[_size]).*, false, false, ROW(_label, _parcel.keys)::${code}.sent_part;
  END IF;
  RETURN ROW(_keys, NULL, _parcel)::${code}.taken_steps;
END $switchback$;

-- What the seal gives for any part but the last. It takes no slot, and its negated id says so. The guard stops a holder that knows no parts.
CREATE FUNCTION ${code}.sealing_of_part(_parcel ${code}.parcel) RETURNS ${code}.sealing LANGUAGE plpgsql AS $switchback$
DECLARE
  _label ${code}.part_label := _parcel.settled::${code}.part_label;
BEGIN
  PERFORM ${code}.guard_commit();
  RETURN ROW(0, _label.run, -_label.xid, ((_parcel.stamps::bigint[])[1])::text, NULL,
             convert_to(_parcel::text, getdatabaseencoding()) || '\x00'::bytea)::${code}.sealing;
END $switchback$;

-- Follows the seal of the last part, since the journal's places are drawn only with a slot.
CREATE FUNCTION ${code}.end_parts(_own bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.note_changed(0, (record::${code}.sent_part).keys::${code}.key[]) FROM ${code}.steps WHERE xid = _own AND step < -3;
  DELETE FROM ${code}.steps WHERE xid = _own;
END $switchback$;

-- The rest is used in the old store. If a part is lost, its transaction is only refused.
CREATE TABLE ${code}.parts (
  run bigint, xid bigint, number integer, parcel ${code}.parcel, at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (run, xid, number));
ALTER TABLE ${code}.parts ALTER parcel SET STORAGE EXTERNAL;

-- No row is ever committed.
CREATE TABLE ${code}.changes (xid xid8 NOT NULL DEFAULT pg_current_xact_id(), kind text, name text, records ${code}.record[]);
CREATE INDEX ON ${code}.changes (xid, kind, name);
ALTER TABLE ${code}.changes REPLICA IDENTITY FULL, ALTER records SET STORAGE EXTERNAL;

CREATE FUNCTION ${code}.keep_part(_parcel ${code}.parcel) RETURNS void LANGUAGE plpgsql SET lock_timeout = '2s' AS $switchback$
DECLARE
  _label ${code}.part_label := _parcel.settled::${code}.part_label;
BEGIN
  PERFORM ${code}.enter_as_mirror(0, _parcel.stamps::bigint[]);
  _parcel.settled := NULL;
  INSERT INTO ${code}.parts VALUES (_label.run, _label.xid, _label.number, _parcel);
END $switchback$;

-- Those of transactions whose holders have gone.
CREATE FUNCTION ${code}.forget_stale_parts() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  DELETE FROM ${code}.parts WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM ${code}.parts
    WHERE (run, xid) IN (SELECT run, xid FROM ${code}.parts GROUP BY 1, 2 HAVING max(at) < now() - interval '10 minutes') FOR UPDATE SKIP LOCKED));
END $switchback$;

-- A part at a time, which is quickest, unless one declines.
CREATE FUNCTION ${code}.store_parts_in_turn(_label ${code}.part_label) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  FOR _number IN 1 .. _label.number LOOP
    IF NOT ${code}.store_images(0, ARRAY[${part}]) THEN
      RAISE SQLSTATE 'SB000';
    END IF;
  END LOOP;
  RETURN true;
EXCEPTION WHEN SQLSTATE 'SB000' THEN
  RETURN false;
END $switchback$;

-- Takes the tables to the parts' records, or with _to_nothing to none of them, in one statement. So the parts need no order.
CREATE FUNCTION ${code}.store_parts_at_once(_label ${code}.part_label, _to_nothing boolean) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _changes ${code}.change[];
BEGIN
  FOR _number IN 1 .. _label.number LOOP
    INSERT INTO ${code}.changes (kind, name, records)
    SELECT c.* FROM unnest(ARRAY[${part}]) p, unnest(${code}.changes_between(
      ${code}.load_old(p.keys::${code}.key[]), CASE WHEN _to_nothing THEN '{}' ELSE p.records::${code}.record[] END)) c;
  END LOOP;
  _changes := ARRAY(SELECT ROW(kind, name, NULL)::${code}.change FROM ${code}.changes WHERE xid = pg_current_xact_id()
                    GROUP BY kind, name ORDER BY array_position('{delete, update, insert}', kind), name COLLATE "C");
  PERFORM ${code}.store_together(_changes, '(SELECT r.* FROM ' || replace(${codeName}, '%', '%%') || '.changes c, unnest(c.records) r
    WHERE (c.xid, c.kind, c.name) = (pg_current_xact_id(), %2$L, %3$L) OFFSET 0)') WHERE _changes <> '{}';
  DELETE FROM ${code}.changes WHERE xid = pg_current_xact_id();
END $switchback$;

-- What store_whole and put do for one parcel with no steps.
CREATE FUNCTION ${code}.put_parts(_label ${code}.part_label, _tables regclass[], _replace boolean) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _ties ${code}.tie[] := ${code}.ties(_tables);
  _deletes numeric := CASE WHEN _label.rekeyed THEN ${code}.noticed_deletes() END;
  _loads text;
  _items ${code}.item[];
  _keys ${code}.key[];
BEGIN
  FOR _number IN 1 .. _label.number LOOP
    _loads := ${code}.take_versions(${code}.unpack(${part}));
  END LOOP;
  SET CONSTRAINTS ALL DEFERRED;
  PERFORM set_config(${keysBeingPut}, 'versioned', true), set_config(${updated}, CASE WHEN _label.rekeyed THEN 'keys' ELSE '' END, true);
  PERFORM ${code}.store_parts_at_once(_label, true) WHERE _replace;
  PERFORM ${code}.store_parts_at_once(_label, false), set_config(${updated}, '', true);
  PERFORM ${code}.require_no_action(_ties, _tables, _replace, CASE WHEN _label.rekeyed THEN 'never' ELSE 'alone' END),
          ${code}.require_no_more_deletes(_deletes), ${code}.fire_now('ALL'), set_config(${keysBeingPut}, '', true);
  FOR _number IN 1 .. _label.number LOOP
    _items := ${code}.unpack(${part});
    _keys := ARRAY(SELECT key FROM unnest(_items));
    PERFORM ${code}.require_same(ARRAY[key], ARRAY[given], ARRAY[held])
    FROM (SELECT unnest(_keys), (unnest(_items)).record, unnest(${code}.load_old(_keys))) r(key, given, held)
    WHERE (given).rows COLLATE "C" IS DISTINCT FROM (held).rows;
    PERFORM ${code}.note_changed(0, _keys), ${code}.keep_added(${part}, _items);
  END LOOP;
  IF (${code}.held_loads())[1] IS DISTINCT FROM _loads THEN
    PERFORM ${code}.refuse_overtaken_landing();
  END IF;
END $switchback$;

-- As store_whole, for the last part and all those before it.
CREATE FUNCTION ${code}.store_parts(_last ${code}.parcel) RETURNS ${code}.refusal LANGUAGE plpgsql AS $switchback$
DECLARE
  _label ${code}.part_label := _last.settled::${code}.part_label;
  _tables regclass[];
  _replace boolean;
  _refusal ${code}.refusal;
  _reason text;
  _context text;
  _constraint text;
BEGIN
  PERFORM ${code}.keep_part(_last);
  IF (SELECT count(*) FROM (SELECT FROM ${code}.parts WHERE (run, xid) = (_label.run, _label.xid) FOR UPDATE) kept) < _label.number THEN
    _refusal := ROW('40001', 'the old store no longer has all of its parts');
  ELSIF NOT ${code}.store_parts_in_turn(_label) THEN
    _tables := ARRAY(SELECT to_regclass(k1) FROM ${code}.parts, unnest((parcel).keys::${code}.key[])
                     WHERE (run, xid) = (_label.run, _label.xid) GROUP BY k1);
    FOREACH _replace IN ARRAY '{false, true}'::boolean[] LOOP
      BEGIN
        IF _label.has_steps AND EXISTS (SELECT FROM ${code}.triggered_among(${code}.relations_of(_tables))) THEN
          _refusal := ROW('54000', 'a trigger that stays in the old store must see each statement, and so large a transaction lands as one; split it up');
        ELSE
          PERFORM ${code}.put_parts(_label, _tables, _replace);
          _refusal := NULL;
        END IF;
        EXIT;
      EXCEPTION WHEN OTHERS OR assert_failure THEN
        GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT, _constraint = CONSTRAINT_NAME;
        _reason := ${code}.reason_to_refuse(SQLSTATE, SQLERRM, _context);
        IF _reason IS NULL THEN
          RAISE;
        END IF;
        _refusal := CASE WHEN _replace THEN _refusal ELSE ROW(SQLSTATE, _reason)::${code}.refusal END;
        EXIT WHEN (${code}.is_clash(SQLSTATE, _constraint) AND ${code}.may_replace()) IS NOT TRUE;
      END;
    END LOOP;
  END IF;
  DELETE FROM ${code}.parts WHERE (run, xid) = (_label.run, _label.xid);
  -- The decision gets this place. Its empty list tells pack_landed that no parcel could bring the records back.
  INSERT INTO ${move}.journal SELECT 0, ${code}.count_up(${placesName}, 1), '{}' WHERE _refusal.reason IS NULL;
  RETURN _refusal;
END $switchback$;

-- name: part
(SELECT parcel FROM ${code}.parts WHERE (run, xid, number) = (_label.run, _label.xid, _number))
