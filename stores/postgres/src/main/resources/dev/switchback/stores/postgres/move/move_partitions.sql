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
