-- Keeping two layouts of one database equal, in the writer's own transaction. The caller holds the version rows.
-- Records are loaded without the tables that no mapping reads.

-- name: functions
-- A row by each transaction that has cleared a misfit or a difference. To a snapshot that misses one, the layouts differ.
CREATE TABLE ${code}.caught_up ();

CREATE TYPE ${code}.drift AS (key ${code}.key, kind text);

-- Where the new tables' rows are not the ones that these records give.
CREATE FUNCTION ${code}.drift(_keys ${code}.key[], _records ${code}.record[])
RETURNS SETOF ${code}.drift LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
${driftOfKeys}
END $switchback$;

CREATE FUNCTION ${code}.require_round_trip(_keys ${code}.key[], _records ${code}.record[])
RETURNS void LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _mapped ${code}.record[] := '{}';
  _ignored text;
BEGIN
  FOR _i IN 1 .. cardinality(_keys) LOOP
    _mapped[_i] := ${mappedElement};
  END LOOP;
  _ignored := ${code}.require_same(_keys, _mapped, ${newLoader}(_keys));
${orphanChecks}
${blurChecks}
END $switchback$;

CREATE FUNCTION ${code}.misfits_refused(k ${code}.key) RETURNS boolean LANGUAGE sql STABLE AS $switchback$
  SELECT ${swapped} OR open OR authority = ${mirror} FROM ${state}.fences WHERE slice = ${sliceOfK}
$switchback$;

-- One subtransaction for the whole set. When that fails, halving finds the records at fault. But where the old tables have rules that
-- can wait for the commit, a writer's records need not be whole before then.
CREATE FUNCTION ${code}.mirror_forward(_keys ${code}.key[], _records ${code}.record[], _may_postpone boolean DEFAULT false)
RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _half integer := cardinality(_keys) / 2;
  _earlier text := concat(current_setting(${lastNote}, true));
  _ignored text;
  _context text;
BEGIN
  _ignored := ${code}.store_new(_keys, _records);
  -- A trigger on a new table may have written what the layouts share.
  _ignored := ${code}.require_round_trip(_keys, CASE concat(current_setting(${lastNote}, true)) WHEN _earlier THEN _records ELSE ${oldLoader}(_keys) END);
  IF EXISTS (SELECT FROM ${state}.misfits) THEN
    DELETE FROM ${state}.misfits
    WHERE ctid = ANY (ARRAY(SELECT (SELECT t.ctid FROM ${state}.misfits t WHERE ${versionMatches}) FROM unnest(_keys) k));
    INSERT INTO ${code}.caught_up SELECT WHERE FOUND;
  END IF;
EXCEPTION WHEN ${dataErrors} THEN
  GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
  IF _may_postpone AND current_query() IS NOT NULL AND SQLSTATE LIKE '23%' AND ${code}.deferrable_rules(${oldTables}) IS NOT NULL THEN
    PERFORM ${code}.postpone(_keys);
  ELSIF _half > 0 THEN
    PERFORM ${code}.mirror_forward(_keys[:_half], _records[:_half], _may_postpone);
    PERFORM ${code}.mirror_forward(_keys[_half + 1:], _records[_half + 1:], _may_postpone);
  ELSIF ${code}.misfits_refused(_keys[1]) THEN
    RAISE USING ERRCODE = SQLSTATE, CONSTRAINT = 'switchback_misfit',
      MESSAGE = format('switchback: record %s does not fit the layout %s: %s', ${code}.label_of(_keys[1]), ${newName},
        ${reasonOfError});
  ELSE
    PERFORM ${code}.require_no_delete_action(${newTables});
    PERFORM ${code}.store_new(_keys, '{}');
    INSERT INTO ${state}.misfits
    SELECT k.*, ${code}.label_of(_keys[1]),
           ${reasonOfError}, SQLERRM, ${code}.as_json_or_text(_records[1])
    FROM unnest(_keys) k
    ON CONFLICT (${keyNames}) DO UPDATE SET reason = excluded.reason, detail = excluded.detail, record = excluded.record;
  END IF;
END $switchback$;

-- Never runs on a misfit or an uncopied record: the new tables open only once there are none.
CREATE FUNCTION ${code}.mirror_back(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _records ${code}.record[];
  _earlier text := current_setting(${lastNote}, true);
  _context text;
BEGIN
  PERFORM ${code}.store_old_only(_keys, ${newLoader}(_keys));
  -- A trigger on an old table has written new ones again, so these records need another round.
  IF current_setting(${lastNote}, true) IS DISTINCT FROM _earlier THEN
    IF EXISTS (SELECT FROM unnest(${code}.notes_since(_earlier)) place WHERE (SELECT side FROM ${code}.notes WHERE ctid = place) = 'new') THEN
      PERFORM ${code}.note(_keys, 'new');
      RETURN;
    END IF;
  END IF;
  _records := ${oldLoader}(_keys);
  PERFORM ${code}.require_round_trip(_keys, _records);
  IF EXISTS (SELECT FROM ${code}.drift(_keys, _records)) THEN
    RAISE check_violation USING MESSAGE = 'its record would not give these rows back';
  END IF;
EXCEPTION WHEN ${dataErrors} THEN
  GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
  RAISE USING ERRCODE = SQLSTATE, CONSTRAINT = 'switchback_misfit',
    MESSAGE = format('switchback: the write does not fit the layout %s, which is kept until contract: %s', ${oldName},
        ${reasonOfError});
END $switchback$;

-- A session looks for a deadlock once, when it has waited for deadlock_timeout, and is itself the victim of any that it finds.
-- Whether one that has yet to look could find the caller in a lock's queue, if that joined it now.
CREATE FUNCTION ${code}.could_end_a_waiter() RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _due interval := current_setting('deadlock_timeout')::interval;
  _slack interval := _due * 0.2;
BEGIN
  RETURN EXISTS (
    WITH held AS MATERIALIZED (TABLE pg_locks)
    SELECT FROM held, coalesce(waitstart, clock_timestamp()) began
    WHERE NOT granted AND began + _due + _slack > clock_timestamp()
      AND (began + _due - _slack < clock_timestamp() + current_setting('lock_timeout')::interval
           OR transactionid IN (SELECT transactionid FROM held WHERE granted AND pid = pg_backend_pid())));
END $switchback$;

-- As lock_roots, for a writer that may close a cycle. While that could end another, it asks again and again instead of queueing.
CREATE FUNCTION ${code}.lock_roots_yielding(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  k ${code}.key;
  _until timestamptz;
BEGIN
  FOREACH k IN ARRAY _keys LOOP
    _until := NULL;
    LOOP
      PERFORM FROM ${root} t WHERE ${rootMatches} FOR NO KEY UPDATE SKIP LOCKED;
      EXIT WHEN FOUND;
      EXIT WHEN NOT EXISTS (SELECT FROM ${root} t WHERE ${rootMatches});
      IF _until IS NULL AND NOT ${code}.could_end_a_waiter() THEN
        PERFORM FROM ${root} t WHERE ${rootMatches} FOR NO KEY UPDATE;
        EXIT;
      END IF;
      _until := coalesce(_until, clock_timestamp() + current_setting('lock_timeout')::interval);
      IF clock_timestamp() > _until THEN
        RAISE lock_not_available;
      END IF;
      PERFORM pg_sleep(0.002);
    END LOOP;
  END LOOP;
END $switchback$;

-- A writer of the new tables already holds their rows when it gets here, which is the wrong order, so it yields
-- before the server's deadlock check would pick a victim. A write that is only noted claims its records at once, and is mirrored later.
CREATE FUNCTION ${code}.new_layout_written(_keys ${code}.key[], _claim boolean DEFAULT true, _mirror boolean DEFAULT true)
RETURNS void LANGUAGE plpgsql SET lock_timeout = '500ms' AS $switchback$
DECLARE
  _some ${code}.key[];
  _ignored text := ${code}.lock_tables();
BEGIN
  IF _claim THEN
    _ignored := ${code}.lock_roots_yielding(_keys);
    _ignored := ${code}.bump(_keys, 1);
  END IF;
  IF NOT _mirror THEN
    RETURN;
  END IF;
  IF ${code}.take_postponed(_keys) THEN
    PERFORM ${code}.refuse_both_layouts();
  END IF;
  IF ${code}.owes() THEN
    PERFORM ${code}.require_carried(_keys);
  END IF;
  IF cardinality(_keys) = 1 THEN
    _ignored := ${code}.mirror_back_one(_keys[1]);
  ELSIF cardinality(_keys) <= ${batchSize} THEN
    PERFORM ${code}.mirror_back(_keys);
  ELSE
    FOR _some IN ${batchesOfNew} LOOP
      PERFORM ${code}.mirror_back(_some);
    END LOOP;
  END IF;
EXCEPTION WHEN lock_not_available THEN
  RAISE serialization_failure USING MESSAGE = 'switchback: another transaction is writing the same record', HINT = 'Retry the transaction.';
END $switchback$;

CREATE FUNCTION ${code}.old_layout_written(_keys ${code}.key[], _may_postpone boolean DEFAULT false, _claim boolean DEFAULT true)
RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _some ${code}.key[];
  -- First, since nobody would repeat a writer's statement if a guard turned it away.
  _ignored text := ${code}.lock_tables();
BEGIN
  IF _claim THEN
    _ignored := ${code}.bump(_keys, 1);
  END IF;
  _ignored := ${code}.take_postponed(_keys);
  IF cardinality(_keys) = 1 THEN
    _ignored := ${code}.mirror_one(_keys[1], (${oldLoader}(_keys))[1], _may_postpone);
  ELSIF cardinality(_keys) <= ${batchSize} THEN
    _ignored := ${code}.mirror_forward(_keys, ${oldLoader}(_keys), _may_postpone);
  ELSE
    FOR _some IN ${batchesOfOld} LOOP
      _ignored := ${code}.mirror_forward(_some, ${oldLoader}(_some), _may_postpone);
    END LOOP;
  END IF;
END $switchback$;

-- name: batches
-- Departed keys come first: a record whose key changed must give up its unique values before it takes them again.
SELECT array_agg(key ORDER BY n)
FROM (SELECT ROW(k.*)::${code}.key AS key,
             row_number() OVER (ORDER BY (SELECT true FROM ${table} t WHERE ${matches}) NULLS FIRST, ${keyOfK}) AS n
      FROM ${keys} k) numbered
GROUP BY n / ${batchSize} ORDER BY n / ${batchSize}

-- name: drift_of_table
  RETURN QUERY SELECT d.key, d.kind FROM ${difference};

-- name: orphan_check
  IF EXISTS (SELECT FROM (SELECT unnest(_keys) AS key, unnest(_records) AS record) o, LATERAL (SELECT (o.key).*) k,
                         LATERAL (SELECT FROM ${table} t WHERE ${matches} LIMIT 1) orphan
             WHERE (o.record).${firstKeyField} IS NULL) THEN
    RAISE foreign_key_violation USING MESSAGE = format('%s has rows for it, but %s has none', ${tableName}, ${rootName});
  END IF;

-- name: unshown_check
-- Between migrations nothing holds SQL to the mapping. The new layout is made from the record, so contract would drop the rest.
  IF EXISTS (SELECT FROM ${difference}) THEN
    RAISE check_violation USING MESSAGE = format('%s has rows that its record does not show as they are; correct them, or release the dataset and adopt its tables as they are now', ${tableName});
  END IF;

-- name: blur_check
  IF EXISTS (SELECT FROM (${rows}) t WHERE ${holdsBlurred}) THEN
    RAISE check_violation USING MESSAGE = format('%s holds a JSON null, a negative zero, an array that does not start at 1 or another spelling of the key, which the record cannot show', ${tableName});
  END IF;
