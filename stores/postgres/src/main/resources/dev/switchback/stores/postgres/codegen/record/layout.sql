-- How one layout's records are read and stored. Routed writes, triggers, the copy and verification all use these.

-- name: row_type
CREATE TYPE ${rowType} AS (${definition});

-- name: load_one
(SELECT ROW(${fields})::${code}.${type} FROM (
${query}
) q WHERE ${matches})

-- name: load
CREATE FUNCTION ${code}.load_${side}(_keys ${code}.key[]) RETURNS ${code}.record[] LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
  -- A key in a variable rules partitions out before they are opened. One from a row does so only afterwards.
  IF ${isPartitioned} AND cardinality(_keys) = 1 THEN
    DECLARE
      k ${code}.key := _keys[1];
    BEGIN
      RETURN ARRAY(SELECT ${loadOne} WHERE ${typesHold});
    END;
  END IF;
  RETURN ARRAY(SELECT ${loadOne} FROM unnest(_keys) k WHERE ${typesHold});
END $switchback$;

-- name: types_hold
-- A record would round or cut the values of a column that has been widened since these functions were made. IMMUTABLE
-- has this checked only when its caller is planned, and an ALTER TABLE has that caller planned again.
CREATE FUNCTION ${code}.types_hold() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  IF EXISTS (SELECT FROM (VALUES ${columnTypes}) c(relation, name, type), pg_attribute a JOIN pg_type t ON t.oid = a.atttypid, format_type(t.oid, a.atttypmod) held
             WHERE a.attrelid = c.relation::regclass AND a.attname = c.name AND c.type NOT IN (held, t.typnamespace::regnamespace || '.' || held)) THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the type of a column has changed, and the agent has yet to follow it';
  END IF;
  RETURN true;
END $switchback$;

-- name: array_of_rows
-- The columns are spelled out, so that one which is added or renamed does not change the record by itself.
-- This builds the value once, where jsonb_agg would build each element and then copy it. The coalesce keeps e.* one value.
to_jsonb(ARRAY(SELECT coalesce(e.*) FROM ${table} c, LATERAL (SELECT ${columns}) e WHERE ${matches} ORDER BY ${order}))

-- name: rows_of_array
SELECT ${columns}
FROM record r, jsonb_array_elements(r.${field}) e(element), jsonb_to_record(e.element) x(${definition})

-- name: rows_of_records
WITH record AS (SELECT ${fields} FROM ${records} r WHERE r.${firstKeyField} IS NOT NULL${andReadsNoClock})
SELECT ${casts} FROM (
${rows}
) q

-- name: rows_of_keys
SELECT t.* FROM unnest(_keys) k, LATERAL (SELECT * FROM ${table} t WHERE ${matches} OFFSET 0) t

-- name: rows_of_key
-- Planned by itself, or a join might read the whole of another index for the sake of its order.
SELECT ${names} FROM ${table} t WHERE ${matches} OFFSET 0

-- name: differing
-- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT ${columns}, true AS _present FROM (${wanted}) t) w
FULL JOIN (SELECT ${columns}, true AS _present FROM (${held}) t) h USING (${identity})
WHERE w._present IS NULL OR h._present IS NULL${orDiffers}

-- name: difference
(SELECT ROW(${wantedColumns})::${rowType} AS wanted, ROW(${heldColumns})::${rowType} AS held,
        CASE WHEN w._present THEN ${wantedKey} ELSE ${heldKey} END AS key,
        CASE WHEN h._present IS NULL THEN 'missing' WHEN w._present IS NULL THEN 'extra' ELSE 'changed' END AS kind
 FROM ${differing} OFFSET 0) d

-- name: bytes_differ
-- Stricter than the tests below, and far cheaper to start. At worst a row is written again with an equal value.
NOT record_image_eq(ROW(${wantedColumns}), ROW(${heldColumns}))

-- name: value_differs
w.${column} IS DISTINCT FROM h.${column}

-- name: text_differs
-- Equal bytes are the short cut. A type's output and its cast to text may each leave something out, so both are compared.
NOT record_image_eq(ROW(w.${column}), ROW(h.${column}))
  AND ROW(w.${column}, w.${column}::${text})::text COLLATE "C" <> ROW(h.${column}, h.${column}::${text})::text

-- name: element_differs
NOT record_image_eq(ROW(w.${column}), ROW(h.${column}))
  AND coalesce(to_jsonb(w.${column}), 'null')::text <> coalesce(to_jsonb(h.${column}), 'null')::text

-- name: between
-- One branch for each mix of finite and infinite bounds, because an OR would keep the index from being used.
(SELECT ${select} FROM ${table} t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NOT NULL AND (${key}) > (${after}) AND (${key}) <= (${upto}) ${tail})
UNION ALL (SELECT ${select} FROM ${table} t WHERE _after.k1 IS NOT NULL AND _upto.k1 IS NULL AND (${key}) > (${after}) ${tail})
UNION ALL (SELECT ${select} FROM ${table} t WHERE _after.k1 IS NULL AND _upto.k1 IS NOT NULL AND (${key}) <= (${upto}) ${tail})
UNION ALL (SELECT ${select} FROM ${table} t WHERE _after.k1 IS NULL AND _upto.k1 IS NULL ${tail})

-- name: normalized
(WITH record AS (SELECT ${fields} FROM (SELECT (${record}).*) r) SELECT ROW(q.*)::text FROM (
${normalize}
) q)

-- name: is_of_odd_value
-- Whether a value may have caused the error, though its class blames the query or the server. Errors.java says which.
(SQLSTATE = ANY (${codes}) AND SQLERRM !~ ${ofCatalogChanges})

-- name: in_users_function
-- Of the _context's line for the innermost function. The server's other languages keep only the name of a procedural language as it is.
(split_part(substring(_context FROM '(?n)^(?:SQL function |.*PL/\w).*'), '(', 1) !~ '(?<![a-zA-Z0-9_])switchback(fn|old|new|ix|sql)?_[^.]*\.')

-- name: raised_by_user
(${inUsersFunction} AND split_part(_context, E'\n', 1) ~ '^(?=.*PL/pgSQL).*(RAISE|ASSERT)')

-- name: reason_of_error
-- The server names constraints in class 23, and quotes values elsewhere. Redaction.java says how. It needs the error's _context.
CASE WHEN ${raisedByUser} THEN 'a trigger or function raised SQLSTATE ' || SQLSTATE
     WHEN SQLSTATE LIKE '23%' THEN SQLERRM
     WHEN SQLSTATE LIKE 'P0%' THEN 'a function of the mapping raised an error'
     ELSE regexp_replace(regexp_replace(SQLERRM, '("|[^ -~]).*("|[^ -~])', '"..."'), ': [-0-9].*', ': ...') END
