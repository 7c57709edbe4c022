-- The copy. Its progress commits with its rows, and any number of agents may run it at once.

-- name: functions
-- The lock keeps the layout from being dropped under the chunk.
CREATE FUNCTION ${code}.enter_mirror() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock});
${checkAtOnce}
  RETURN EXISTS (SELECT FROM ${state}.mirror WHERE layout = ${mirror});
END $switchback$;

CREATE FUNCTION ${code}.divide() RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
#variable_conflict use_column
DECLARE
  _bounds json;
  _records bigint;
BEGIN
  IF NOT ${code}.enter_mirror() THEN
    RETURN;
  END IF;
  PERFORM FROM ${state}.mirror FOR UPDATE;
  IF EXISTS (SELECT FROM ${state}.ranges) THEN
    RETURN;
  END IF;
  SELECT * INTO _records, _bounds FROM (${survey}) s;
${divide}
END $switchback$;

-- As load_old, for keys that follow each other. One scan costs half of what a lookup for each does. But a plan's own
-- query may join in a way that has a scan read whole tables.
CREATE FUNCTION ${code}.load_neighbours(_keys ${code}.key[]) RETURNS ${code}.record[]
LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _first ${code}.key := _keys[1];
  _last ${code}.key := _keys[cardinality(_keys)];
  _records ${code}.record[];
BEGIN
  IF ${isAdopted} THEN
    _records := ARRAY(SELECT ROW(${fields})::${code}.record FROM (${oldRecords}) t
                      WHERE (${keyOfT}) >= (${keyOfFirst}) AND (${keyOfT}) <= (${keyOfLast})
                      ORDER BY ${keyOfT} LIMIT cardinality($1));
    IF ARRAY(SELECT ROW(${keyOfT})::${code}.key FROM unnest(_records) t) = _keys THEN
      RETURN _records;
    END IF;
  END IF;
  RETURN ${code}.load_old(_keys);
END $switchback$;

-- Returns how many records it passed, or -1 if no range is free. The chunk is the one that yields a lock.
CREATE FUNCTION ${code}.copy_chunk(_size integer) RETURNS integer LANGUAGE plpgsql ${pinned} AS $switchback$
#variable_conflict use_column
DECLARE
  _range ${state}.ranges;
  _id integer;
  _from text[];
  _ends text[];
  _passed integer;
  _keys ${code}.key[];
  _records ${code}.record[];
  _claimed ${code}.key[];
  _ignored text;
BEGIN
  IF NOT ${code}.enter_mirror() THEN
    RETURN -1;
  END IF;
${claimToCopy}
  _keys := ${code}.keys_between((${code}.keys_of(_from))[1], (${code}.keys_of(_range.upto))[1], _size);
  _passed := cardinality(_keys);
  _ends := CASE WHEN _passed < _size THEN _range.upto ELSE ${code}.parts_of(_keys[_size]) END;
  _records := ${code}.load_neighbours(_keys);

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

  -- On a busy server, chunks wait longer than that for each other to extend the table, and none would ever end.
  _ignored := set_config('lock_timeout', '200ms', true);

  -- A claimed record has no rows yet, so there is nothing to compare. Verification reads it back.
  BEGIN
    _ignored := set_config('switchback.storing', '0', true);
${inserts}
    _ignored := set_config('switchback.storing', '', true);
  EXCEPTION WHEN ${dataErrors} THEN
    PERFORM ${code}.mirror_forward(_claimed, _records);
  END;

  ${advanceCopy};
  RETURN _passed;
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
