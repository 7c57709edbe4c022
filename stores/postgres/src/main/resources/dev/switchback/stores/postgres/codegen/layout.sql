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
(SELECT coalesce(jsonb_agg(to_jsonb(c.*) - ${keyFields} ORDER BY ${order}), '[]') FROM (SELECT ${columns} FROM ${table}) c WHERE ${matches})

-- name: rows_of_array
SELECT ${columns}
FROM record r, jsonb_array_elements(r.${field}) e(element), jsonb_to_record(e.element) x(${definition})

-- name: rows_of_records
WITH record AS (SELECT ${fields} FROM unnest(_records) r WHERE r.${firstKeyField} IS NOT NULL)
SELECT ${casts} FROM (
${rows}
) q

-- name: rows_of_keys
SELECT t.* FROM unnest(_keys) k, LATERAL (SELECT * FROM ${table} t WHERE ${matches} OFFSET 0) t

-- name: difference
-- The rows that a table should hold (w) against those it does (h), where they differ. A full join can never
-- be a nested loop, whatever the planner guessed about the sizes.
(SELECT ROW(${wantedColumns})::${rowType} AS wanted, ROW(${heldColumns})::${rowType} AS held,
        CASE WHEN w._present THEN ${wantedKey} ELSE ${heldKey} END AS key,
        CASE WHEN h._present IS NULL THEN 'missing' WHEN w._present IS NULL THEN 'extra' ELSE 'changed' END AS kind
 FROM (SELECT ${columns}, true AS _present FROM (${wanted}) t) w
 FULL JOIN (SELECT ${columns}, true AS _present FROM (${held}) t) h USING (${identity})
 WHERE w._present IS NULL OR h._present IS NULL${orDiffers} OFFSET 0) d

-- name: value_differs
w.${column} IS DISTINCT FROM h.${column}

-- name: text_differs
-- Equal bytes are the short cut. A type's output and its cast to text may each leave something out, so both are compared.
NOT record_image_eq(ROW(w.${column}), ROW(h.${column}))
  AND ROW(w.${column}, w.${column}::text)::text COLLATE "C" <> ROW(h.${column}, h.${column}::text)::text

-- name: element_differs
coalesce(to_jsonb(w.${column}), 'null')::text <> coalesce(to_jsonb(h.${column}), 'null')::text

-- name: store
-- Makes the tables hold exactly these records, and writes only the rows that differ.
CREATE FUNCTION ${code}.${name}(_keys ${code}.key[], _records ${code}.record[]) RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _outer text := coalesce(current_setting('switchback.storing', true), '');
  _ignored text;
${declarations}
BEGIN
${comparisons}
  -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
  _ignored := set_config('switchback.storing', pg_trigger_depth()::text, true);
  IF ${state}.zone() IS NOT NULL THEN
    _ignored := set_config('TimeZone', ${state}.zone(), true);
  END IF;
${deletes}
${updates}
  IF ${state}.zone() IS NOT NULL THEN
    _ignored := set_config('TimeZone', 'UTC', true);
  END IF;
  _ignored := set_config('switchback.storing', _outer, true);
END $switchback$;

-- name: store_declare
  _gone${n} ${rowType}[]; _changed${n} ${rowType}[]; _added${n} ${rowType}[];

-- name: store_compare
  SELECT array_agg(d.held) FILTER (WHERE d.kind = 'extra'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'changed'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'missing')
  INTO _gone${n}, _changed${n}, _added${n}
  FROM ${difference};

-- name: store_delete
  -- Going by ctid leaves the planner one way in, so a plan made while the table was empty stays good.
  IF _gone${n} IS NOT NULL THEN
    DELETE FROM ${table} WHERE ctid = ANY (ARRAY(SELECT (SELECT t.ctid FROM ${table} t WHERE ${sameRow}) FROM unnest(_gone${n}) r));
  END IF;

-- name: store_delete_partitioned
-- A ctid is unique only within one partition.
IF _gone${n} IS NOT NULL THEN
  DELETE FROM ${table} t
  USING (SELECT p.* FROM unnest(_gone${n}) r, LATERAL (SELECT t.tableoid AS _partition, t.ctid AS _place FROM ${table} t WHERE ${sameRow} OFFSET 0) p OFFSET 0) r
  WHERE t.ctid = r._place AND t.tableoid = r._partition;
END IF;

-- name: store_update_partitioned
IF _changed${n} IS NOT NULL THEN
  UPDATE ${table} t SET ${assignments}
  FROM (SELECT * FROM unnest(_changed${n}) r, LATERAL (SELECT t.tableoid AS _partition, t.ctid AS _place FROM ${table} t WHERE ${sameRow} OFFSET 0) p OFFSET 0) r
  WHERE t.ctid = r._place AND t.tableoid = r._partition;
END IF;

-- name: store_refuse_delete
  -- The new layout shares this table, so its rows are not the mirror's to delete.
  IF _gone${n} IS NOT NULL THEN
    RAISE check_violation USING MESSAGE = format('it leaves a row of %s out of its record', ${tableName});
  END IF;

-- name: store_update
  IF _changed${n} IS NOT NULL THEN
    UPDATE ${table} t SET ${assignments}
    FROM (SELECT r.*, (SELECT t.ctid FROM ${table} t WHERE ${sameRow}) AS _place FROM unnest(_changed${n}) r OFFSET 0) r
    WHERE t.ctid = r._place;
  END IF;

-- name: store_insert
  IF _added${n} IS NOT NULL THEN
    INSERT INTO ${table} (${names}) OVERRIDING SYSTEM VALUE SELECT * FROM unnest(_added${n});
  END IF;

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

-- name: reason_of_error
-- The server names constraints in class 23, and quotes values elsewhere. Redaction.java says how.
CASE WHEN SQLSTATE LIKE '23%' THEN SQLERRM
     WHEN SQLSTATE LIKE 'P0%' THEN 'a function of the mapping raised an error'
     ELSE regexp_replace(regexp_replace(SQLERRM, '("|[^ -~]).*("|[^ -~])', '"..."'), ': [-0-9].*', ': ...') END
