-- A layout that a plan maps can hold more than its records show, once plain SQL writes its tables with no mirror to refuse that:
-- a row that the record's query leaves out, a list with gaps in its numbers, another value where the mapping gives a constant.
-- A request then writes only the difference between the rows of the record as it was and as it is to be.

-- name: functions
CREATE FUNCTION ${code}.store_requests(_written ${code}.key[], _given ${code}.record[]) RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _before ${code}.record[] := ${code}.load_old(_written);
  _keys ${code}.key[];
  _records ${code}.record[];
  _ignored text;
BEGIN
  FOR _i IN 1 .. cardinality(_written) LOOP
    IF (_given[_i]).${firstKeyField} IS NOT NULL THEN
      _keys := array_append(_keys, _written[_i]);
      _records := array_append(_records, _before[_i]);
    END IF;
  END LOOP;
  IF _keys IS NOT NULL THEN
    IF ${holdMore} THEN
      FOR _i IN 1 .. cardinality(_written) LOOP
        _ignored := ${code}.store_request(_written[_i], _before[_i], _given[_i]);
      END LOOP;
      RETURN;
    END IF;
  END IF;
  IF cardinality(_written) = 1 THEN
    _ignored := ${code}.store_old_one(_written[1], _given[1]);
  ELSE
    _ignored := ${code}.store_old(_written, _given);
  END IF;
END $switchback$;

-- The difference misses its rows if they are numbered otherwise than the mapping would. Their table is then written anew.
CREATE FUNCTION ${code}.store_request(k ${code}.key, _before ${code}.record, _record ${code}.record) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF _record.${firstKeyField} IS NULL THEN
    PERFORM ${code}.store_old_one(k, _record);
    RETURN;
  END IF;
  -- A new record is first written over the rows that were there without one. If it then shows some of those, they go as in any change.
  IF _before.${firstKeyField} IS NULL THEN
    PERFORM ${code}.store_change(k, _before, _record, false);
    _before := (${code}.load_old(ARRAY[k]))[1];
    BEGIN
      PERFORM ${code}.require_kept(ARRAY[k], ARRAY[_record], ARRAY[_before]);
      RETURN;
    EXCEPTION WHEN ${dataErrors} THEN
      NULL;
    END;
  END IF;
  BEGIN
    PERFORM ${code}.store_change(k, _before, _record, false);
    PERFORM ${code}.require_kept(ARRAY[k], ARRAY[_record], ${code}.load_old(ARRAY[k]));
  EXCEPTION WHEN ${dataErrors} THEN
    PERFORM ${code}.store_change(k, _before, _record, true);
  END;
END $switchback$;

-- name: compare
DECLARE
  _whole boolean;
BEGIN
${withBefore}
  _whole := _before.${firstKeyField} IS NULL;
  -- With more rows than the record gives, nothing tells which of them it shows.
  IF _anew AND NOT _whole AND (${differs}) THEN
    _whole := (SELECT count(*) FROM (${held}) t) <= (SELECT count(*) FROM (${rowsBefore}) t);
  END IF;
  IF _whole THEN
    _gone${n} := NULL; _changed${n} := NULL; _columns${n} := NULL; _added${n} := NULL;
${withHeld}
    IF _before.${firstKeyField} IS NULL THEN
      _gone${n} := NULL;
    END IF;
  END IF;
END;

-- name: is_held
h._present AND (w._present IS NULL OR EXISTS (SELECT FROM ${table} t WHERE ${isWanted}))
