-- A readmit lands records link by link and page by page, and two that have swapped a unique value, or refer to each other, fit only
-- together. So the old store keeps those that it rejects, for as long as their readmit lasts, and tries them as one whenever another comes.
-- The new store keeps them as misfits, so that writers need not wait, and notes them here too. The pass ends by trying them again.

-- name: functions
CREATE TABLE ${code}.held_back (${keyDefinition}, link integer NOT NULL, readmit bigint NOT NULL, epoch bigint NOT NULL, counter bigint NOT NULL, record text,
                                clash boolean NOT NULL, added jsonb, PRIMARY KEY (${keyNames}));

-- Whether a trigger could take a spare value in these tables for a real one. 16 is UPDATE.
CREATE FUNCTION ${code}.hear_of_updates(_relations oid[]) RETURNS boolean LANGUAGE sql STABLE AS $switchback$
  SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (_relations) AND NOT tgisinternal AND tgname !~ '^(0_)?switchback_'
                   AND tgtype & 16 > 0 AND tgenabled <> 'D' AND strpos(pg_get_triggerdef(oid), ${landing}) = 0)
$switchback$;

-- The columns under a unique rule that may take a spare value. A foreign key may carry one only into the records being stored, which
-- are read back.
CREATE FUNCTION ${code}.parkable_columns(_name text) RETURNS TABLE (name name, is_referred_to boolean) LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _members oid[] := to_regclass(_name)::oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(to_regclass(_name)));
BEGIN
  RETURN QUERY
    SELECT attname, bool_or(k.oid IS NOT NULL) FROM pg_index JOIN pg_attribute ON attrelid = indrelid
    LEFT JOIN pg_constraint k ON contype = 'f' AND confrelid = attrelid AND attnum = ANY (confkey)
    WHERE indrelid = ANY (_members) AND (indisunique OR indisexclusion) AND NOT ${code}.hear_of_updates(_members)
      AND (attnum = ANY (indkey) OR attnum IN (SELECT refobjsubid FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid))
    GROUP BY attname
    HAVING bool_or(coalesce(pg_partition_root(conrelid), conrelid) <> ALL (${tables}) OR ${code}.hear_of_updates(ARRAY[conrelid])) IS NOT TRUE;
END $switchback$;

-- Has the row t give up a unique value for a spare one, as its writer must have done in between, if it is to change anyway.
-- _wanted makes the row r of $1, and ends with the condition that finds t.
CREATE FUNCTION ${code}.park_value(_table text, _wanted text, _column name, _is_referred_to boolean, _row anyarray) RETURNS void
LANGUAGE plpgsql AS $switchback$
DECLARE
  _spare text;
BEGIN
  FOREACH _spare IN ARRAY ARRAY['NULL', '(SELECT max(%1$I) + 1 FROM %2$s)', '(SELECT min(%1$I) - 1 FROM %2$s)', '(SELECT max(%1$I) + interval ''1 hour'' FROM %2$s)',
                                'overlay(t.%1$I PLACING left(md5(random()::text), 3) FROM 1)', 'gen_random_uuid()'] LOOP
    -- Its rows would not follow it back.
    CONTINUE WHEN _spare = 'NULL' AND _is_referred_to;
    BEGIN
      EXECUTE format('UPDATE %2$s t SET %1$I = ' || _spare || ' FROM %3$s AND t.%1$I::text IS DISTINCT FROM r.%1$I::text', _column, _table, _wanted)
      USING _row;
      EXIT;
    -- The value does not suit the column's type, or its rules.
    EXCEPTION WHEN data_exception OR integrity_constraint_violation OR syntax_error_or_access_rule_violation THEN
      NULL;
    END;
  END LOOP;
END $switchback$;

-- For a dataset's table. _columns says which of the assignments each row needs.
CREATE FUNCTION ${code}.park(_name text, _table text, _same_row text, _assignments text[], _rows anyarray, _columns varbit[]) RETURNS void
LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.park_value(_table, 'unnest($1) r WHERE ' || _same_row, name, is_referred_to, _rows[nth:nth])
  FROM ${code}.parkable_columns(_name), unnest(_assignments) WITH ORDINALITY a(assignment, n), generate_subscripts(_columns, 1) nth
  WHERE (parse_ident(assignment, false))[1] = name AND get_bit(_columns[nth], n::integer - 1) = 1;
END $switchback$;

-- The records are the sum of many writes, so a key's action may change rows that were written back since, as when a code that had
-- cascaded is used again. This stores those once more, and any other record that the action reaches as it was.
CREATE FUNCTION ${code}.store_mending(_keys ${code}.key[], _records ${code}.record[], _cascades text) RETURNS void
LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _reached text;
  _others ${code}.key[];
BEGIN
  _records := ARRAY(SELECT _records[n] FROM generate_subscripts(_keys, 1) n ORDER BY n);
  LOOP
    BEGIN
      PERFORM set_config(${keysBeingPut}, _keys::text, true);
      PERFORM ${code}.store_watched(_keys, _records, false, _cascades, ${tablesOfKeys});
      PERFORM ${code}.store_watched(_keys, _records, false, 'never', ${tablesOfKeys});
      PERFORM ${code}.require_same(_keys, _records, ${code}.load_old(_keys)) WHERE _others IS NOT NULL;
      RETURN;
    EXCEPTION WHEN restrict_violation THEN
      GET STACKED DIAGNOSTICS _reached = PG_DATATYPE_NAME;
      IF _reached = '' THEN
        RAISE;
      END IF;
      _others := ARRAY(SELECT unnest(_reached::${code}.key[]) EXCEPT SELECT unnest(_keys));
      PERFORM ${code}.lock_roots(_others);
      -- Storing them again must lose no column and no write, and fire no trigger.
      IF NOT ${code}.may_replace() OR (${code}.read_out(_others))._unfit <> '{}' OR EXISTS (SELECT FROM ${code}.triggered_among(${tables}::oid[]))
         OR ${mapsTables} AND NOT ${isOld} OR EXISTS (SELECT FROM (SELECT unnest(_others) AS key) k WHERE ${code}.is_served(key)) THEN
        RAISE restrict_violation USING MESSAGE = SQLERRM;
      END IF;
      SELECT _keys || _others, _records || ${code}.load_old(_others), 'never' INTO _keys, _records, _cascades;
    END;
  END LOOP;
END $switchback$;

-- Whether it would take too long to try them all again at each landing.
CREATE FUNCTION ${code}.many_clash() RETURNS boolean LANGUAGE sql STABLE AS $switchback$
  SELECT EXISTS (SELECT FROM ${code}.held_back WHERE clash OFFSET 1000)
$switchback$;

-- Whether it has stored the items as one. Where they clash it deletes their rows first, or else parks them.
-- That takes a statement for each row, so the old store leaves many to store_in_parts.
CREATE FUNCTION ${code}.store_as_one(_link integer, _items ${code}.item[], _clash boolean) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _stored boolean := NOT EXISTS (SELECT FROM ${code}.try_items(_link, _items, false));
BEGIN
  IF _clash AND NOT _stored AND ${code}.may_replace() THEN
    _stored := NOT EXISTS (SELECT FROM ${code}.try_items(_link, _items, true));
  END IF;
  IF _clash AND NOT _stored AND NOT (${isOld} AND ${code}.many_clash()) THEN
    PERFORM set_config(${parking}, 'on', true);
    _stored := NOT EXISTS (SELECT FROM ${code}.try_items(_link, _items, false));
    PERFORM set_config(${parking}, '', true);
  END IF;
  RETURN _stored;
END $switchback$;

-- Whether it has stored them all, or all that clash. To the other links that is a parcel of theirs which lands late.
CREATE FUNCTION ${code}.store_held_back(_link integer, _all boolean) RETURNS boolean LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _items ${code}.item[] := ARRAY(SELECT ROW(ROW(${keyNames}), epoch, counter, ${code}.record_of(record), 1,
    false)::${code}.item
                                 FROM ${code}.held_back WHERE clash OR _all);
BEGIN
  IF NOT ${code}.store_as_one(_link, _items, EXISTS (SELECT FROM ${code}.held_back WHERE clash)) THEN
    RETURN false;
  END IF;
  PERFORM ${code}.note_changed(link, array_agg(ROW(${keyNames})::${code}.key)) FROM ${code}.held_back WHERE link <> _link AND (clash OR _all) GROUP BY link;
  DELETE FROM ${code}.held_back WHERE clash OR _all;
  RETURN true;
END $switchback$;

-- Held until the commit. Whoever finds them taken comes again.
CREATE FUNCTION ${code}.lock_reconciling_links() RETURNS boolean LANGUAGE sql AS $switchback$
  SELECT bool_and(${code}.try_link(link)) IS TRUE FROM ${move}.links WHERE reconciling
$switchback$;

CREATE FUNCTION ${code}.prune_held_back() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  DELETE FROM ${code}.held_back k
  WHERE NOT EXISTS (SELECT FROM ${move}.links l JOIN ${code}.valid_fences f USING (link)
                    WHERE f.slice = ${sliceOfK} AND l.link = k.link AND l.reconciling AND f.epoch = k.readmit AND NOT f.authority)
     OR EXISTS (SELECT FROM ${state}.versions t
       WHERE ${versionMatches} AND (t.epoch, t.counter) >= (k.epoch, k.counter));
END $switchback$;

CREATE FUNCTION ${code}.forget_held_back(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
BEGIN
  DELETE FROM ${code}.held_back
  WHERE ctid = ANY (ARRAY(SELECT (SELECT t.ctid FROM ${code}.held_back t WHERE ${versionMatches}) FROM unnest(_keys) k));
END $switchback$;

-- Keeps none unless the link is reconciling, and none that is unfit in any company.
CREATE FUNCTION ${code}.hold_back(_link integer, _items ${code}.item[], _rejections ${code}.rejection[], OUT _kept bigint, OUT _clashing bigint)
LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
BEGIN
  PERFORM ${code}.forget_held_back(ARRAY(SELECT key FROM unnest(_items)));
  WITH kept AS (
    INSERT INTO ${code}.held_back
    SELECT (i.key).*, _link, l.readmit, i.epoch, i.counter, i.record::text, r.clash FROM unnest(_items) i JOIN unnest(_rejections) r USING (unit), ${move}.links l
    WHERE l.link = _link AND l.reconciling AND NOT i.unfit
    RETURNING clash)
  SELECT count(*), count(*) FILTER (WHERE clash) INTO _kept, _clashing FROM kept;
END $switchback$;

-- Keeps these rejected items, and says whether it has stored them. More than one call can store wait for store_all_held_back,
-- and so does an earlier parcel's that has values of added columns.
CREATE FUNCTION ${code}.store_with_held_back(_link integer, _items ${code}.item[], _rejections ${code}.rejection[])
RETURNS boolean LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _kept bigint;
  _clashing bigint;
BEGIN
  SELECT * INTO _kept, _clashing FROM ${code}.hold_back(_link, _items, _rejections);
  IF _kept = 0 OR ${code}.many_clash() OR NOT ${code}.lock_reconciling_links() OR (
    SELECT count(*) > ${unitRecords} OR sum(octet_length(record)) > ${unitBytes} OR count(added) > 0
    FROM (TABLE ${code}.held_back LIMIT ${unitRecords} + 1) few)
  THEN
    RETURN false;
  END IF;
  PERFORM ${code}.prune_held_back();
  IF (CASE WHEN _clashing > 0 THEN ${code}.store_held_back(_link, false) END) THEN
    IF _clashing = _kept THEN
      RETURN _kept = cardinality(_items);
    END IF;
  END IF;
  RETURN CASE WHEN EXISTS (SELECT FROM ${code}.held_back WHERE NOT clash) THEN ${code}.store_held_back(_link, true) ELSE false END
     AND _kept = cardinality(_items);
END $switchback$;

-- Follows the landing of a parcel, of which some may have been rejected.
CREATE FUNCTION ${code}.hold_back_added(_parcel ${code}.parcel) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  UPDATE ${code}.held_back t SET added = a.rows FROM ${code}.additions_in(_parcel) a, LATERAL (SELECT (a.key).*) k WHERE ${versionMatches};
END $switchback$;

-- A parcel with nothing but those values, of these records or of all.
CREATE FUNCTION ${code}.added_held_back(_keys ${code}.key[], OUT _parcel ${code}.parcel) LANGUAGE plpgsql AS $switchback$
BEGIN
  _parcel.unfit := (
    SELECT '+' || ARRAY[NULL, array_agg(ROW(ROW(${keyNames}), added)::${code}.addition)::text]::text FROM ${code}.held_back
    WHERE added IS NOT NULL AND (_keys IS NULL OR (${keyNames}) IN (SELECT * FROM unnest(_keys))) HAVING count(*) > 0);
END $switchback$;

-- As put, but it leaves the deferred rules to its caller.
CREATE FUNCTION ${code}.store_part(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _items ${code}.item[];
  _records ${code}.record[];
BEGIN
  _items := ARRAY(SELECT ROW(ROW(${keyOfK}), epoch, counter, ${code}.record_of(record), link, false)::${code}.item
                  FROM unnest(_keys) k, LATERAL (SELECT link, epoch, counter, record FROM ${code}.held_back t WHERE ${versionMatches} OFFSET 0) held);
  SELECT array_agg(key), array_agg(record) INTO _keys, _records FROM unnest(_items);
  PERFORM ${code}.store_mending(_keys, _records, 'never');
  PERFORM ${code}.require_same(_keys, _records, ${code}.load_old(_keys)), ${code}.set_versions(_items);
  PERFORM ${code}.note_changed(unit::integer, array_agg(key)) FROM unnest(_items) GROUP BY unit;
  PERFORM ${code}.keep_added(${code}.added_held_back(_keys), _items);
END $switchback$;

-- Stores them a parcelful at a time, and has the foreign keys checked at the end. A row can take a unique value only with the one that
-- gives it up, and deletes cascade into each other, so those come last and together.
CREATE FUNCTION ${code}.store_in_parts(_lifts_keys boolean) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _keys ${code}.key[];
  _adding_keys text;
  _ending_loan text;
  _fills_newcomers boolean := EXISTS (SELECT FROM ${move}.newcomers_due);
  _waking text := ${code}.hush_new_triggers();
BEGIN
  SET CONSTRAINTS ALL IMMEDIATE;
  IF _fills_newcomers AND _lifts_keys THEN
    _adding_keys := ${code}.lift_newcomer_keys();
  ELSIF _fills_newcomers THEN
    PERFORM ${code}.thin_newcomers();
  END IF;
  PERFORM ${code}.park_added(ARRAY(SELECT ${code}.without_dropped(added, ARRAY(TABLE ${code}.unusable_origins)) FROM ${code}.held_back));
  PERFORM ${code}.put_due_added();
  _ending_loan := ${code}.lend_values(${code}.added_held_back(NULL));
  SET CONSTRAINTS ALL DEFERRED;
  PERFORM set_config(${parking}, 'on', true);
  FOR _keys IN
    SELECT array_agg(key) FROM (
      SELECT ROW(${keyNames})::${code}.key AS key, CASE WHEN record IS NOT NULL AND NOT clash
        THEN sum(octet_length(record) + 1000) OVER (ROWS UNBOUNDED PRECEDING) / ${parcelBytes} END AS part
      FROM ${code}.held_back) parted GROUP BY part ORDER BY part NULLS LAST
  LOOP
    PERFORM ${code}.store_part(_keys);
  END LOOP;
  PERFORM set_config(${parking}, '', true), set_config(${keysBeingPut}, '{}', true);
  SET CONSTRAINTS ALL IMMEDIATE;
  EXECUTE _ending_loan;
  IF _fills_newcomers THEN
    PERFORM ${code}.fill_newcomers(_adding_keys);
  END IF;
  EXECUTE _waking;
  DELETE FROM ${code}.held_back;
END $switchback$;

-- For the end of a pass: stores them all, however many, or says why not. If a key between the dataset's tables cannot wait for that, it
-- is made deferrable meanwhile, which no other transaction sees.
CREATE FUNCTION ${code}.store_all_held_back(_link integer, _epoch bigint) RETURNS text
LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
DECLARE
  _altering text[] := '{}';
  _context text;
  _reason text;
BEGIN
  PERFORM ${code}.enter_as_mirror(_link, array_fill(_epoch, ARRAY[${buckets}]));
  PERFORM ${code}.lock_link(link) FROM (SELECT link FROM ${move}.links WHERE reconciling ORDER BY link) l;
  PERFORM ${code}.prune_held_back();
  IF ${code}.many_clash() AND NOT EXISTS (SELECT FROM ${code}.held_back WHERE added IS NOT NULL) THEN
    IF ${code}.store_held_back(_link, true) THEN
      RETURN NULL;
    END IF;
  END IF;
  -- Lifting a key waits for readers. Whatever else is wrong comes again below.
  IF EXISTS (SELECT FROM ${move}.newcomers_due) THEN
    BEGIN
      PERFORM ${code}.store_in_parts(false);
      RETURN NULL;
    EXCEPTION WHEN OTHERS OR assert_failure THEN
      NULL;
    END;
  END IF;
  LOOP
    BEGIN
      EXECUTE array_to_string(_altering || ''::text, ' DEFERRABLE;');
      PERFORM ${code}.store_in_parts(true);
      EXECUTE array_to_string(_altering || ''::text, ' NOT DEFERRABLE;');
      RETURN NULL;
    EXCEPTION WHEN OTHERS OR assert_failure THEN
      GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
      _reason := ${code}.reason_to_refuse(SQLSTATE, SQLERRM, _context);
      IF _reason IS NULL THEN
        RAISE;
      END IF;
      EXIT WHEN SQLSTATE <> '23503' OR _altering <> '{}';
      _altering := ARRAY(
        SELECT format('ALTER TABLE %s ALTER CONSTRAINT %I', conrelid::regclass, conname) FROM pg_constraint
        WHERE contype = 'f' AND NOT condeferrable AND conparentid = 0 AND conrelid = ANY (${tables}) AND confrelid = ANY (${tables}) ORDER BY conrelid);
      EXIT WHEN _altering = '{}';
    END;
  END LOOP;
  -- Of a few, the landing has named one.
  RETURN (SELECT format('the old store has restarted, and cannot take back records that fit only together: %s', _reason)
          FROM ${code}.held_back OFFSET 1000 LIMIT 1);
END $switchback$;

-- In the new store, as are all that follow: whether these records are sure of another try. A misfit's may be its last.
CREATE FUNCTION ${code}.are_tried_again(_link integer, _keys ${code}.key[]) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
  RETURN (SELECT reconciling FROM ${move}.links WHERE link = _link)
     AND NOT EXISTS (SELECT FROM unnest(_keys) k, LATERAL (SELECT FROM ${move}.misfits t WHERE ${versionMatches} OFFSET 0) m);
END $switchback$;

-- Notes that the link has been sent all that it lacked, and says whether another link has yet to be.
CREATE FUNCTION ${code}.note_all_sent(_link integer, _epoch bigint) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.note_heard(_link, _epoch);
  RETURN EXISTS (SELECT FROM ${move}.links WHERE doubt AND link NOT IN (SELECT link FROM ${move}.heard JOIN ${code}.running ON run = token));
END $switchback$;

-- Those that are misfits still, of the links that are behind.
CREATE VIEW ${code}.held_back_misfits AS
  SELECT k.* FROM ${code}.held_back k JOIN ${move}.links l USING (link)
  WHERE l.reconciling AND EXISTS (SELECT FROM ${move}.misfits t WHERE ${versionMatches})
    AND EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} AND (t.epoch, t.counter) = (k.epoch, k.counter));

-- Says whether it has stored them all, or all that clash.
CREATE FUNCTION ${code}.store_misfits_as_one(_link integer, _all boolean) RETURNS boolean LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _items ${code}.item[];
  _added ${code}.parcel;
  _ending_loan text;
  _stored boolean;
BEGIN
  -- They must fit in one value of the server's.
  IF (SELECT count(*) < 2 OR sum(coalesce(octet_length(record), 0) + 1000) > 250e6 FROM ${code}.held_back_misfits WHERE clash OR _all) THEN
    RETURN false;
  END IF;
  _items := ARRAY(SELECT ROW(ROW(${keyNames}), epoch, counter, ${code}.record_of(record), 1, false)::${code}.item
                  FROM ${code}.held_back_misfits WHERE clash OR _all);
  _added := ${code}.added_held_back(ARRAY(SELECT key FROM unnest(_items)));
  _ending_loan := ${code}.lend_values(_added);
  _stored := ${code}.store_as_one(_link, _items, EXISTS (SELECT FROM ${code}.held_back_misfits WHERE clash));
  EXECUTE _ending_loan;
  PERFORM ${code}.keep_added(_added, _items) WHERE _stored;
  RETURN _stored;
END $switchback$;

-- For the end of a pass, once each has been tried again by itself. A misfit's rows stay where another table needs them, and may have
-- the value that another misfit wants. So may a record that another link has yet to be sent. What is left then does not fit.
CREATE FUNCTION ${code}.end_holding_back(_link integer, _epoch bigint, _others_are_behind boolean) RETURNS boolean
LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
DECLARE
  _stored boolean;
BEGIN
  PERFORM ${code}.enter_as_mirror(_link, array_fill(_epoch, ARRAY[${buckets}]));
  PERFORM ${code}.lock_link(link) FROM (SELECT link FROM ${move}.links WHERE reconciling ORDER BY link) l;
  _stored := ${code}.store_misfits_as_one(_link, true);
  IF NOT _stored AND EXISTS (SELECT FROM ${code}.held_back_misfits WHERE NOT clash) THEN
    _stored := ${code}.store_misfits_as_one(_link, false);
  END IF;
  IF _others_are_behind AND EXISTS (SELECT FROM ${code}.held_back_misfits WHERE link = _link AND clash) THEN
    PERFORM ${code}.refuse_for_other_links();
  END IF;
  -- What it has stored may be all that the others lacked, so those get another try.
  DELETE FROM ${code}.held_back WHERE link = _link AND NOT _stored;
  RETURN _stored;
END $switchback$;
