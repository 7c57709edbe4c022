-- Verification. Both layouts change in one transaction, so a comparison in one snapshot can raise no false alarm.

-- name: functions
CREATE FUNCTION ${code}.drift_between(_after ${code}.key, _upto ${code}.key, _records ${code}.record[])
RETURNS SETOF ${code}.drift LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _most integer;
BEGIN
${driftOfRange}
END $switchback$;

-- The keys in a range that need a closer look. It compares both ways: the new tables' raw rows with those that the
-- old records give, which shows orphans too, and the records that the new layout gives with the old ones.
CREATE FUNCTION ${code}.suspects(_after ${code}.key, _upto ${code}.key) RETURNS ${code}.key[] LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _keys ${code}.key[] := ${code}.keys_between(_after, _upto, NULL);
  _roots integer := cardinality(_keys);
  _records ${code}.record[];
BEGIN
  IF EXISTS (SELECT FROM ${state}.misfits) THEN
    _keys := ARRAY(SELECT ROW(k.*)::${code}.key FROM unnest(_keys) k
                   WHERE (SELECT true FROM ${state}.misfits t WHERE ${versionMatches}) IS NULL);
  END IF;
  _records := CASE cardinality(_keys) WHEN _roots THEN ${code}.load_neighbours(_keys) ELSE ${code}.load_old(_keys) END;
  RETURN ARRAY(
    SELECT key FROM ${code}.drift_between(_after, _upto, _records)
    UNION
    SELECT key FROM (SELECT unnest(_keys) AS key, unnest(_records) AS old, unnest(${code}.load_new(_keys)) AS new) pairs
    WHERE (pairs.old *= pairs.new) IS NOT TRUE AND NOT ${code}.same(pairs.old, pairs.new)
    ${oldOrphans}
    ${jsonNulls});
EXCEPTION WHEN ${dataErrors} THEN
  RETURN ARRAY(${everyKey});
END $switchback$;

-- Null if the record is right. 'unfit' if its rows are as the mapping says, but cannot be made or read back.
CREATE FUNCTION ${code}.diagnose(k ${code}.key) RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _misfit boolean := EXISTS (SELECT FROM ${state}.misfits t WHERE ${versionMatches});
  _records ${code}.record[] := CASE WHEN NOT _misfit THEN ${code}.load_old(ARRAY[k]) END;
  _kind text;
BEGIN
  SELECT string_agg(DISTINCT kind, ', ') INTO _kind FROM ${code}.drift(ARRAY[k], _records);
  -- The old tables keep their rows as they were before the plan normalized them.
  IF ${swapped} AND _kind IS NOT NULL AND (_records[1]).${firstKeyField} IS NOT NULL THEN
    _kind := CASE WHEN ${code}.same(_records[1], (${code}.load_new(ARRAY[k]))[1]) IS NOT TRUE THEN _kind END;
  END IF;
  IF _kind IS NULL AND NOT _misfit THEN
    PERFORM ${code}.require_round_trip(ARRAY[k], _records);
  END IF;
  RETURN _kind;
EXCEPTION WHEN ${dataErrors} THEN
  RETURN 'unfit';
END $switchback$;

-- Overwrites one layout's rows from the other's. It cannot know which was tampered with, so it saves both first.
CREATE FUNCTION ${code}.mend(k ${code}.key, _source text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _keys ${code}.key[] := ARRAY[k];
  _cut_over boolean := (SELECT authority = ${newLayout} FROM ${state}.fences WHERE slice = ${sliceOfK});
  _from_new boolean := _source = CASE WHEN ${swapped} THEN 'OLD' ELSE 'NEW' END
                       OR _source = 'AUTHORITY' AND _cut_over;
BEGIN
  PERFORM ${code}.lock_roots(_keys), ${code}.bump(_keys, (_from_new <> _cut_over)::integer);
  IF ${code}.diagnose(k) IS NOT NULL THEN
    INSERT INTO ${state}.repairs (label, rows) VALUES (${code}.label_of(k), jsonb_build_object(${everyRow}));
  END IF;
  -- The copy does not read back what it stores, so it may have altered a record that is not yet known for a misfit.
  IF _from_new AND NOT EXISTS (SELECT FROM ${state}.misfits t WHERE ${versionMatches}) AND (_cut_over OR ${code}.diagnose(k) IS DISTINCT FROM 'unfit')
     AND ((${code}.load_old(_keys))[1].${firstKeyField} IS NOT NULL OR (${code}.load_new(_keys))[1].${firstKeyField} IS NOT NULL) THEN
    PERFORM ${code}.mirror_back(_keys);
  ELSE
    PERFORM ${code}.mirror_forward(_keys, ${code}.load_old(_keys));
  END IF;
EXCEPTION WHEN ${dataErrors} THEN
  NULL; -- It stays as it was, and is reported as a difference.
END $switchback$;

-- Tries again what a repair has left, with no pass over the rest.
CREATE FUNCTION ${code}.mend_differences(_source text) RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '100ms' AS $switchback$
#variable_conflict use_column
DECLARE
  k ${code}.key;
BEGIN
  IF ${code}.enter_mirror() THEN
    PERFORM ${code}.enter();
    FOR k IN SELECT * FROM (SELECT ${keyNames} FROM ${state}.differences ORDER BY random() LIMIT 500) some_of_them ORDER BY ${keyNames} LOOP
      PERFORM ${code}.mend(k, _source) WHERE ${code}.diagnose(k) IS NOT NULL;
      DELETE FROM ${state}.differences t WHERE ${versionMatches} AND ${code}.diagnose(k) IS NULL;
      INSERT INTO ${code}.caught_up SELECT WHERE FOUND;
    END LOOP;
  END IF;
END $switchback$;

-- A round that is under way starts again if the tables or their triggers have changed, since its verdict would be void.
CREATE FUNCTION ${code}.begin_round(_layout bigint, _round bigint, _repair text) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
#variable_conflict use_column
BEGIN
  UPDATE ${state}.mirror SET round = _round, repair = _repair, round_fingerprint = ${code}.fingerprint()
  WHERE layout = _layout
    AND (round < _round OR round = _round AND verified_round < round AND round_fingerprint <> ${code}.fingerprint());
  IF FOUND THEN
    ${restartRound}
    ${endLastRange}
  END IF;
END $switchback$;

-- Returns how many records it compared, or -1 if no range is free.
CREATE FUNCTION ${code}.verify_chunk(_size integer) RETURNS integer LANGUAGE plpgsql ${pinned} SET lock_timeout = '100ms' AS $switchback$
#variable_conflict use_column
DECLARE
  _range ${state}.ranges;
  _id integer;
  _from text[];
  _ends text[];
  _passed integer;
  _repair text;
  _after ${code}.key;
  _upto ${code}.key;
  _keys ${code}.key[];
  _suspects ${code}.key[];
  _key ${code}.key;
  _kind text;
BEGIN
  IF NOT ${code}.enter_mirror() THEN
    RETURN -1;
  END IF;
${claimToVerify}
  _repair := (SELECT repair FROM ${state}.mirror);
  _after := (${code}.keys_of(_from))[1];
  _upto := (${code}.keys_of(_range.upto))[1];
  IF _range.upto IS NULL THEN
    -- Inserts keep extending the last range. Its chunks grow, so that verification overtakes them.
    _size := least(_size + _range.verified_records / 2, greatest(_size, 20000));
  END IF;
  _keys := ${code}.keys_between(_after, _upto, _size);
  _passed := cardinality(_keys);
  _ends := _range.upto;
  IF _passed = _size THEN
    _upto := _keys[_size];
    _ends := ${code}.parts_of(_upto);
  END IF;

  _suspects := ${code}.suspects(_after, _upto);
  IF _repair IS NOT NULL THEN
    _suspects := ARRAY(SELECT unnest(_suspects) UNION SELECT ROW(${keyNames})::${code}.key FROM (${misfitsBetween}) m ORDER BY 1);
  END IF;
  IF _suspects = '{}' THEN
    -- It writes only its progress, which the verdict's commit makes durable.
    PERFORM set_config('synchronous_commit', 'off', true);
  END IF;
  DELETE FROM ${state}.differences WHERE ctid = ANY (ARRAY(${differencesBetween}));
  IF FOUND THEN
    INSERT INTO ${code}.caught_up DEFAULT VALUES;
  END IF;
  FOREACH _key IN ARRAY _suspects LOOP
    PERFORM ${code}.enter();
    IF _repair IS NOT NULL THEN
      PERFORM ${code}.mend(_key, _repair);
    END IF;
    _kind := ${code}.diagnose(_key);
    IF _kind = 'unfit' AND NOT ${code}.misfits_refused(_key) THEN
      PERFORM ${code}.refit(ARRAY[_key]);
    ELSIF _kind IS NOT NULL THEN
      INSERT INTO ${state}.differences SELECT (_key).*, ${code}.label_of(_key), _kind;
    END IF;
  END LOOP;

  ${advanceVerification};
  RETURN _passed;
END $switchback$;

CREATE FUNCTION ${code}.finish_round() RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
BEGIN
  ${finishRound}
END $switchback$;

-- name: drift_unless_identical
  -- Rows that come in the same order with the same bytes need no join. The first few tell whether that is worth trying.
  FOREACH _most IN ARRAY ARRAY[50, NULL] LOOP
    IF NOT record_image_eq(
      ROW(ARRAY(SELECT r FROM (SELECT ROW(t.*)::${rowType}
                               FROM (SELECT ${columns} FROM (${wanted}) t) t) w(r) LIMIT _most)),
      ROW(ARRAY(SELECT r FROM (SELECT ROW(t.*)::${rowType}
                               FROM (SELECT ${columns} FROM (${held}) t) t) h(r) LIMIT _most)))
    THEN
      RETURN QUERY SELECT d.key, d.kind FROM ${difference};
      EXIT;
    END IF;
  END LOOP;

-- name: plan_before_attach
-- Its first call takes ten times as long as a later one, and writers wait for the next.
SELECT ${code}.fingerprint();

-- name: keep_round
-- Our own change of the triggers, under the tables' lock, lets no write past, so what has been compared still counts.
UPDATE ${state}.mirror SET round_fingerprint = 'kept' WHERE round_fingerprint = ${code}.fingerprint();

-- name: resume_round
UPDATE ${state}.mirror SET round_fingerprint = ${fingerprint} WHERE round_fingerprint = 'kept';
