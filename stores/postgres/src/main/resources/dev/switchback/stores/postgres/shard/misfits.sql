-- Finding misfits before a migration starts, and listing them.

-- name: next_keys
SELECT keys[cardinality(keys)]::text AS last, cardinality(keys) AS size, keys::text AS keys
FROM ${code}.keys_between(${after}::${code}.key, NULL, ${size}) keys

-- name: fill_shadow
INSERT INTO ${shadow} (${columns}) OVERRIDING SYSTEM VALUE
SELECT ${columnsOfT} FROM unnest(${keys}::${code}.key[]) k JOIN ${table} t ON ${matches};

-- name: next_records
-- Of the next keys, the records that go to one new shard, or as many as fill a parcel.
SELECT last, cardinality(keys) AS size, ${records} AS records
FROM (SELECT CASE WHEN fitting IS NULL THEN passed[cardinality(passed)]::text ELSE keys[fitting]::text END AS last, keys[:coalesce(fitting, ${size})] AS keys
      FROM (SELECT *, ${fitting} AS fitting
            FROM (SELECT passed, ARRAY(SELECT k FROM unnest(passed) k WHERE ${goesThere}) AS keys
                  FROM ${code}.keys_between(${after}::${code}.key, NULL, ${size}) passed OFFSET 0) bound OFFSET 0) measured OFFSET 0) batch

-- name: try_function
-- Stores the records that the stand-ins hold, beside those tried before, and returns how many misfits there are by now.
CREATE FUNCTION ${code}.try_records() RETURNS bigint LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _keys ${code}.key[] := ${code}.keys_between(NULL, NULL, NULL);
BEGIN
  PERFORM ${code}.mirror_forward(_keys, ${code}.load_old(_keys));
  RETURN (SELECT count(*) FROM ${state}.misfits);
END $switchback$;

-- name: note_violators
INSERT INTO ${state}.misfits
SELECT (key).*, ${code}.label_of(key), ${reason}, '', NULL
FROM (SELECT DISTINCT ${key} AS key FROM ${table} t
      WHERE (${columns}) IS NOT NULL AND NOT EXISTS (SELECT FROM ${parent} p WHERE (${parentColumns}) = (${columns})) LIMIT ${limit}) violators
ON CONFLICT DO NOTHING

-- name: orphans
SELECT ${code}.label_of(key) FROM (
  SELECT DISTINCT ${key} AS key FROM ${table} t
  WHERE (${columns}) IS NOT NULL AND NOT EXISTS (SELECT FROM ${root} r WHERE (${rootColumns}) = (${columns})) ORDER BY 1 LIMIT ${limit}) orphans

-- name: locked_against_writers
SELECT relation FROM pg_locks
WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')

-- name: tables_among
SELECT oid::regclass::text FROM pg_class WHERE oid = ANY (?::text[]::oid[]) AND relkind IN ('r', 'p') ORDER BY 1

-- name: list
SELECT label, reason FROM ${table} t WHERE ${condition} ORDER BY ${order} LIMIT ${limit}

-- name: key_columns
SELECT attname FROM pg_attribute WHERE attrelid = to_regclass(?) AND attname ~ '^k\d+$' ORDER BY attnum

-- name: keys_after
SELECT ${code}.parts_of(ROW(${order})::${code}.key)
FROM ${table} t WHERE ${condition} AND ${past} ORDER BY ${order} LIMIT ${limit}

-- name: past
(${order}) > (SELECT k.* FROM unnest(${code}.keys_of(?::text[])) k)

-- name: refit
SELECT ${code}.refit(${code}.keys_of(?::text[]))

-- name: still_misfit
SELECT EXISTS (SELECT FROM unnest(${code}.keys_of(?::text[])) k JOIN ${state}.misfits USING (${order}))
