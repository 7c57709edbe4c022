-- The copy. Its progress commits with its rows, and any number of agents may run it at once.

-- name: functions
-- The lock keeps the layout from being dropped under the chunk.
CREATE FUNCTION ${code}.enter_mirror() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock});
  RETURN EXISTS (SELECT FROM ${state}.mirror WHERE layout = ${mirror});
END $switchback$;

CREATE FUNCTION ${code}.divide() RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
#variable_conflict use_column
DECLARE
  _bounds ${code}.key[];
  _records bigint;
BEGIN
  IF NOT ${code}.enter_mirror() THEN
    RETURN;
  END IF;
  PERFORM FROM ${state}.mirror FOR UPDATE;
  IF EXISTS (SELECT FROM ${state}.ranges) THEN
    RETURN;
  END IF;
  SELECT * INTO _records, _bounds FROM ${code}.cut_keys();
  -- Whatever lies past the last key was written since mirroring began, so that range needs no copy.
  INSERT INTO ${state}.ranges (id, after, upto, copied)
  SELECT i, ${code}.parts_of(_bounds[i - 1]), ${code}.parts_of(_bounds[i]), i > cardinality(_bounds)
  FROM generate_series(1, cardinality(_bounds) + 1) i;
  UPDATE ${state}.mirror SET total_records = _records;
END $switchback$;

-- Returns how many records it passed, or -1 if no range is free. The chunk is the one that yields a lock.
CREATE FUNCTION ${code}.copy_chunk(_size integer) RETURNS integer LANGUAGE plpgsql ${pinned} AS $switchback$
#variable_conflict use_column
DECLARE
  _range ${state}.ranges;
  _keys ${code}.key[];
  _records ${code}.record[];
  _claimed ${code}.key[];
  _ignored text;
BEGIN
  IF NOT ${code}.enter_mirror() THEN
    RETURN -1;
  END IF;
  SELECT * INTO _range FROM ${state}.ranges WHERE NOT copied ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
  IF NOT FOUND THEN
    RETURN -1;
  END IF;
  _keys := ${code}.keys_between((${code}.keys_of(coalesce(_range.copied_to, _range.after)))[1], (${code}.keys_of(_range.upto))[1], _size);
  _records := ${code}.load_old(_keys);

  -- A hold point: whoever has this lock stops the copy between its read and its claim.
  _ignored := pg_advisory_xact_lock_shared(${holdLock});
  _ignored := set_config('lock_timeout', '20ms', true);

  -- The guard. Every write since mirroring began has marked its version row, so a record whose row can still be
  -- claimed is as it was read above, and its next writer waits for this chunk.
  WITH claimed AS (
    INSERT INTO ${state}.versions AS v
    SELECT k.*, 0, 0, ${mirror} FROM unnest(_keys) k
    WHERE (SELECT t.mirrored FROM ${state}.versions t WHERE ${versionMatches}) IS DISTINCT FROM ${mirror}
    ON CONFLICT (${keyNames}) DO UPDATE SET mirrored = excluded.mirrored WHERE v.mirrored <> excluded.mirrored
    RETURNING ROW(${keyNames})::${code}.key AS key)
  SELECT coalesce(array_agg(key), '{}') INTO _claimed FROM claimed;
  IF cardinality(_claimed) < cardinality(_keys) THEN
    SELECT coalesce(array_agg(c.key), '{}'), coalesce(array_agg(r.record), '{}') INTO _claimed, _records
    FROM (SELECT key, (key).*, true AS won FROM (SELECT unnest(_claimed) AS key) u) c
    FULL JOIN (SELECT record, (key).* FROM (SELECT unnest(_keys) AS key, unnest(_records) AS record) u) r USING (${keyNames})
    WHERE c.won IS NOT DISTINCT FROM true;
  END IF;

  -- A claimed record has no rows yet, so there is nothing to compare. Verification reads it back.
  BEGIN
    _ignored := set_config('switchback.storing', '0', true);
${inserts}
    _ignored := set_config('switchback.storing', '', true);
  EXCEPTION WHEN ${dataErrors} THEN
    PERFORM ${code}.mirror_forward(_claimed, _records);
  END;

  UPDATE ${state}.ranges
  SET copied_to = coalesce(${code}.parts_of(_keys[cardinality(_keys)]), copied_to), copied = cardinality(_keys) < _size,
      copied_records = copied_records + cardinality(_keys)
  WHERE id = _range.id;
  RETURN cardinality(_keys);
END $switchback$;

-- Stores records afresh, so that those which break a constraint added after the copy become misfits.
CREATE FUNCTION ${code}.refit(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '200ms' AS $switchback$
BEGIN
  -- A misfit that an amendment owes after cutover has live rows in the new tables, and carry_owed tries it again.
  IF ${code}.enter_mirror() AND NOT (${code}.owes() AND ${code}.misfits_refused(_keys[1])) THEN
    PERFORM ${code}.enter(), ${code}.bump(_keys, 0), ${code}.store_new(_keys, '{}');
    PERFORM ${code}.mirror_forward(_keys, ${code}.load_old(_keys));
  END IF;
END $switchback$;

-- name: insert
    INSERT INTO ${table} (${names}) OVERRIDING SYSTEM VALUE ${wanted};

-- name: refit_violators
SELECT ${code}.refit(keys), cardinality(keys)
FROM (SELECT ARRAY(SELECT DISTINCT ${key} FROM ${table} t
                   WHERE (${columns}) IS NOT NULL AND NOT EXISTS (SELECT FROM ${parent} p WHERE (${parentColumns}) = (${columns}))
                   LIMIT 200) AS keys) violators

-- name: cut_keys
-- An estimate of the number of records, and keys that cut them into even ranges. The last bound is the last key.
CREATE FUNCTION ${code}.cut_keys(OUT _records bigint, OUT _bounds ${code}.key[]) LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _percent float8 := least(100, 100.0 * 256 * 8192 / greatest(pg_relation_size(${rootName}), (SELECT sum(pg_relation_size(relid)) FROM pg_partition_tree(${rootName})), 1));
  _sample ${code}.key[];
  _last ${code}.key;
BEGIN
  _sample := ARRAY(SELECT ${rootKey} FROM ${rootTable} t TABLESAMPLE SYSTEM (_percent) ORDER BY ${rootKeyColumns});
  _records := cardinality(_sample) * 100 / _percent;
  _last := (SELECT ${rootKey} FROM ${root} t WHERE ${seesAllRows} ORDER BY ${rootKeyDescending} LIMIT 1);
  _bounds := ARRAY(
    SELECT DISTINCT bound FROM (
      SELECT _sample[cardinality(_sample) * i / parts] FROM least(64, _records / 1000) parts, generate_series(1, parts - 1) i
      UNION ALL SELECT _last) b(bound)
    WHERE (bound).k1 IS NOT NULL ORDER BY 1);
END $switchback$;
