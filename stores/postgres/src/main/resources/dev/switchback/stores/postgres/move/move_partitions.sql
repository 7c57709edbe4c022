-- Until a store has taken in a new partition, the rows of its range land in the default one, and then keep it from being made.

-- name: functions
CREATE FUNCTION ${code}.keys_in_default_partitions(_table regclass) RETURNS ${code}.key[] LANGUAGE plpgsql AS $switchback$
DECLARE
  _query text := (
    SELECT string_agg(format('SELECT ROW(%s)::%s.key FROM %s t', parts, ${codeName}, partdefid::regclass), ' UNION ALL ')
    FROM ${code}.record_keys, pg_partition_tree(_table) JOIN pg_partitioned_table ON partrelid = relid AND partdefid <> 0
    WHERE to_regclass(relation) = _table);
  _keys ${code}.key[];
BEGIN
  IF _query IS NOT NULL THEN
    EXECUTE format('SELECT ARRAY(SELECT DISTINCT key FROM (%s) found(key) LIMIT %s)', _query, ${unitRecords} + 1) INTO _keys;
  END IF;
  RETURN _keys;
END $switchback$;

CREATE FUNCTION ${code}.rows_of(k ${code}.key) RETURNS jsonb LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
BEGIN
  RETURN jsonb_build_object(${everyRow});
END $switchback$;

-- It takes those records out and stores them again, if that can be done with no trace. The tables must be locked.
CREATE FUNCTION ${code}.make_partition(_table regclass, _statement text) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _keys ${code}.key[];
  _read record;
  _rows jsonb[];
BEGIN
  EXECUTE _statement;
EXCEPTION WHEN check_violation THEN
  _keys := ${code}.keys_in_default_partitions(_table);
  IF (cardinality(_keys) BETWEEN 1 AND ${unitRecords} AND ${code}.may_replace()) IS NOT TRUE
     OR EXISTS (SELECT FROM ${code}.triggered_among(${tables}::oid[] || ARRAY(SELECT relid::oid FROM unnest(${tables}) t(whole), pg_partition_tree(whole)))) THEN
    RAISE;
  END IF;
  _read := ${code}.read_out(_keys);
  IF _read._unfit <> '{}' THEN
    RAISE;
  END IF;
  _rows := ARRAY(SELECT ${code}.rows_of(key) FROM (SELECT unnest(_keys) AS key) k);
  PERFORM set_config(${landing}, 'on', true);
  PERFORM ${code}.put(_keys, '{}', false);
  EXECUTE _statement;
  PERFORM ${code}.put(_keys, _read._records, false);
  PERFORM set_config(${landing}, '', true);
  -- A column of the new store's own is in no record.
  IF EXISTS (SELECT FROM (SELECT unnest(_keys) AS key, unnest(_rows) AS was) k, ${code}.rows_of(key) now WHERE NOT (now @> was AND now <@ was)) THEN
    RAISE;
  END IF;
END $switchback$;

-- For a disk from before this partition went. The records that refer to it must have been written since, so the readmit sends them
-- again. Until then they are only saved.
CREATE FUNCTION ${code}.vacate_referrers(_partition regclass) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _query text := (
    SELECT string_agg(format('SELECT ROW(%s)::%s.key FROM %s t WHERE (%s) IN (SELECT %s FROM %s)', parts, ${codeName}, conrelid::regclass,
                             (SELECT string_agg(quote_ident(attname), ', ' ORDER BY array_position(conkey, attnum)) FROM pg_attribute
                              WHERE attrelid = conrelid AND attnum = ANY (conkey)),
                             (SELECT string_agg(quote_ident(attname), ', ' ORDER BY array_position(confkey, attnum)) FROM pg_attribute
                              WHERE attrelid = confrelid AND attnum = ANY (confkey)),
                             _partition), ' UNION ALL ')
    FROM pg_constraint JOIN ${code}.record_keys ON to_regclass(relation) = coalesce(pg_partition_root(conrelid), conrelid)
    WHERE contype = 'f' AND confrelid = _partition);
  _keys ${code}.key[];
BEGIN
  IF _query IS NULL OR EXISTS (SELECT FROM ${code}.triggered_among(${tables}::oid[]))
     OR EXISTS (SELECT FROM ${code}.valid_fences WHERE authority) THEN
    RETURN;
  END IF;
  PERFORM set_config(${landing}, 'on', true);
  FOR _keys IN EXECUTE format(
    'SELECT array_agg(key) FROM (SELECT key, row_number() OVER () / 1000 AS page FROM (SELECT DISTINCT key FROM (%s) found(key)) k) paged GROUP BY page', _query)
  LOOP
    INSERT INTO ${state}.repairs (label, rows) SELECT ${code}.label_of(key), ${code}.rows_of(key) FROM (SELECT unnest(_keys) AS key) k;
    PERFORM ${code}.put(_keys, '{}', false);
  END LOOP;
  PERFORM set_config(${landing}, '', true);
END $switchback$;
