-- The steps of a transaction in the new store: its records as each statement, or each operation of a batch, left them. The old store
-- goes through them in order, so that its keys and triggers see the writes that were made, and not only their sum.
-- A record with no steps, or with writes after its last, is simply stored as it is now.

-- name: functions
-- No row is ever committed. Step 0 has all of a transaction's keys, and a row at step -1 says that some statements are
-- left out. One at step -2 says that they are statements on mapped tables. A step has ended once its records are here.
-- It has rekeyed if an UPDATE changed a row's key, which would land as a delete and an insert.
-- A row at step -3 says that separate clients share the transaction.
-- A row of move_images.sql has its record's version too, and none at step 0.
CREATE TABLE ${code}.steps (
  xid bigint, step integer, ${keyDefinition}, rekeyed boolean NOT NULL, ended boolean NOT NULL DEFAULT false,
    record text, epoch bigint, counter bigint,
  PRIMARY KEY (xid, step, ${keyNames}));
CREATE TYPE ${code}.step AS (step integer, key ${code}.key, rekeyed boolean, ended boolean, record text);
CREATE TYPE ${code}.taken_steps AS (keys ${code}.key[], steps ${code}.step[], packed ${code}.parcel);
CREATE TYPE ${code}.progress AS (step integer, ended boolean, statement text, bytes bigint);

-- Gives these keys of the step their records, and says how many bytes the transaction's steps then take. Past _most, the step does not end.
CREATE FUNCTION ${code}.end_step(_step integer, _keys ${code}.key[], _bytes bigint, _most bigint) RETURNS bigint LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _own bigint := pg_current_xact_id()::text;
  _read record;
  k ${code}.key;
BEGIN
  FOREACH k IN ARRAY _keys LOOP
    _read := ${code}.read_out(ARRAY[k]);
    IF _read._unfit <> '{}' THEN
      -- Its root row may come with the next statement.
      WITH put_off AS (DELETE FROM ${code}.steps t WHERE xid = _own AND step IN (_step, _step + 1) AND ${versionMatches} RETURNING rekeyed)
      INSERT INTO ${code}.steps SELECT _own, _step + 1, k.*, bool_or(rekeyed) FROM put_off;
      CONTINUE;
    END IF;
    UPDATE ${code}.steps t SET ended = true, record = _read._records[1]
    FROM (SELECT ended, record FROM ${code}.steps t WHERE xid = _own AND step = _step AND ${versionMatches}) was
    WHERE xid = _own AND step = _step AND ${versionMatches}
    RETURNING _bytes + coalesce(octet_length(t.record), 0) + CASE WHEN was.ended THEN -coalesce(octet_length(was.record), 0) ELSE 100 END INTO _bytes;
    IF _bytes > _most THEN
      UPDATE ${code}.steps SET ended = false, record = NULL WHERE xid = _own AND step = _step;
      EXIT;
    END IF;
  END LOOP;
  RETURN _bytes;
END $switchback$;

-- Never for the application's own statement, but as each one begins that a key's action or a trigger runs. A trigger of its own
-- would count as a change of ours.
CREATE FUNCTION ${code}.never_called() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  IF ${code}.has_left_keys() THEN
    IF current_setting(${landing}, true) IS DISTINCT FROM 'on' AND ${code}.has_unfinished_action(TG_RELID, TG_OP) THEN
      RAISE serialization_failure USING HINT = 'Retry it once the transactions that are reading this store have ended. switchback status names them.',
        MESSAGE = format('switchback: the foreign keys of %s cannot act as in the old store yet', TG_RELID::regclass);
    END IF;
  END IF;
  RETURN NULL;
END $switchback$;

CREATE FUNCTION ${code}.progress_found() RETURNS ${code}.progress LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN (SELECT ROW(coalesce(max(step), 0) + 1, false, NULL, coalesce(sum(octet_length(record)), 0))::${code}.progress
          FROM ${code}.steps WHERE xid = (SELECT pg_current_xact_id()::text::bigint) AND step > 0);
END $switchback$;

-- Adds records to the step under way. _ends is false for what a trigger wrote, which is a part of its statement's step.
-- A statement comes in parts, one for each table, event and batch, which have the same _statement. Its keys' actions and its
-- triggers may write after a part has ended the step, and those records are read again.
CREATE FUNCTION ${code}.note_step(_keys ${code}.key[], _rekeyed boolean, _ends boolean, _statement text) RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _so_far ${code}.progress := nullif(current_setting(${progress}, true), '')::${code}.progress;
  _own bigint := pg_current_xact_id()::text;
  _is_batch boolean := current_setting(${writer}, true) IS NOT DISTINCT FROM 'routed';
  -- A batch is bounded by its reply.
  _most bigint := CASE WHEN _is_batch THEN ${unitBytes} ELSE ${stepBytes} END;
  _is_empty boolean := _so_far.step IS NULL;
  _has_ended boolean := (_so_far.ended AND _statement = _so_far.statement) IS TRUE;
  _read record;
  _written text;
  _bytes bigint;
BEGIN
  -- It is the first, or RESET ALL has come between.
  IF _so_far.step IS NULL THEN
    -- Serializable writers that look would fail each other. One whose only row here is its key's has no step to find.
    _so_far := CASE WHEN pg_stat_get_xact_tuples_inserted((${codeName} || '.steps')::regclass) = 1 THEN ROW(1, false, NULL, 0)::${code}.progress
                    ELSE ${code}.progress_found() END;
    IF NOT (${keepsTables} OR _is_batch) THEN
      INSERT INTO ${code}.steps SELECT _own, -2, k.*, false FROM unnest(_keys[:1]) k ON CONFLICT DO NOTHING;
    END IF;
  END IF;
  IF _so_far.ended AND NOT _has_ended THEN
    _so_far.step := _so_far.step + 1;
    -- Otherwise end_step may have put a record off until this one.
    _is_empty := ${rowsAreRecords};
    IF _so_far.bytes > _most THEN
      INSERT INTO ${code}.steps SELECT _own, -1, k.*, false FROM unnest(_keys[:1]) k ON CONFLICT DO NOTHING;
    END IF;
  END IF;
  -- The usual statement writes one record, which then needs one insert.
  IF _is_empty AND _ends AND cardinality(_keys) = 1 AND _so_far.bytes <= _most THEN
    _read := ${code}.read_out(_keys);
    _written := _read._records[1];
    _bytes := CASE WHEN _read._unfit = '{}' THEN _so_far.bytes + 100 + coalesce(octet_length(_written), 0) END;
  END IF;
  IF _bytes <= _most THEN
    -- end_step has put the record off if a deferrable key was doubled.
    INSERT INTO ${code}.steps AS s SELECT _own, _so_far.step, (_keys[1]).*, _rekeyed, true, _written
    ON CONFLICT (xid, step, ${keyNames}) DO UPDATE SET rekeyed = s.rekeyed OR excluded.rekeyed, ended = true, record = excluded.record;
    _so_far.bytes := _bytes + 2000;
  ELSIF _so_far.bytes <= _most OR _rekeyed THEN
    IF _rekeyed THEN
      UPDATE ${code}.steps SET rekeyed = true WHERE ctid = ANY (ARRAY(
        SELECT (SELECT ctid FROM ${code}.steps t WHERE xid = _own AND step = _so_far.step AND ${versionMatches}) FROM unnest(_keys) k));
    END IF;
    INSERT INTO ${code}.steps SELECT _own, _so_far.step, k.*, _rekeyed FROM unnest(_keys) k ON CONFLICT DO NOTHING;
    IF _so_far.bytes <= _most AND _has_ended THEN
      _so_far.bytes := ${code}.end_step(_so_far.step, _keys, _so_far.bytes, _most);
    ELSIF _so_far.bytes <= _most AND _ends THEN
      _keys := ARRAY(SELECT ROW(${keyNames})::${code}.key FROM ${code}.steps WHERE xid = _own AND step = _so_far.step);
      _so_far.bytes := ${code}.end_step(_so_far.step, _keys, _so_far.bytes, _most) + 2000;
    END IF;
  END IF;
  _written := set_config(${progress}, ROW(_so_far.step, _ends OR _has_ended, _statement, _so_far.bytes)::text, true);
END $switchback$;

-- In the old store. Mapped tables may take several statements for one write, and leave a record half made in between.
-- So a step that this store would refuse, or that would set off a delete action, is left to the next one that writes
-- one of its records. Only a trigger can tell these steps from their sum.
CREATE FUNCTION ${code}.store_mapped_steps(_steps ${code}.step[], _tied regclass[])
RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _step record;
  _context text;
  _ignored text;
BEGIN
  IF NOT EXISTS (SELECT FROM ${code}.triggered_tables()) THEN
    RETURN;
  END IF;
  FOR _step IN SELECT array_agg(key) AS keys, array_agg(record) AS records, bool_or(rekeyed) AS rekeyed
               FROM unnest(_steps) WHERE ended GROUP BY step ORDER BY step LOOP
    BEGIN
      _ignored := set_config(${updated}, CASE WHEN _step.rekeyed THEN 'keys' ELSE 'rows' END, true);
      PERFORM ${code}.store_watched(_step.keys, ARRAY(SELECT ${code}.record_of(unnest(_step.records))), false,
                                    'never', _tied);
    EXCEPTION WHEN OTHERS OR assert_failure THEN
      GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
      IF ${code}.reason_to_refuse(SQLSTATE, SQLERRM, _context) IS NULL THEN
        RAISE;
      END IF;
    END;
  END LOOP;
END $switchback$;

-- name: begins_a_statement
-- A trigger's condition, which never holds for the application's own statement. All of a statement's BEFORE triggers precede all of its AFTER triggers.
(CASE WHEN pg_trigger_depth() = 0 THEN set_config(${statementMark}, gen_random_uuid()::text, true) END IS NULL)

-- name: marking_statements
-- The triggers may be armed again while the functions are still an earlier release's.
DO $switchback$ BEGIN
  IF to_regproc(${codeName} || '.never_called') IS NOT NULL THEN
    ${create}
  END IF;
END $switchback$;
