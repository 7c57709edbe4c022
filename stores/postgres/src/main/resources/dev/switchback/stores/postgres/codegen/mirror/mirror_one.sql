-- Mirroring one record, with the steps of mirror.sql and fewer, smaller statements. These forms only ever accept a record: at any
-- error they undo their work and call the form for a set, which alone decides what is a misfit and what a writer is told.
--
-- They also leave to it a transaction with one snapshot, which needs the guards of rewrites.sql. Here each statement takes a
-- snapshot once it has locked its tables.

-- name: functions
CREATE FUNCTION ${code}.mirror_one(k ${code}.key, _record ${code}.record, _may_postpone boolean DEFAULT false)
RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _found record;
BEGIN
  IF current_setting('transaction_isolation') = 'read committed' THEN
    BEGIN
${storeNew};
      SELECT ${loadNew} AS _read, EXISTS (SELECT FROM ${state}.misfits t WHERE ${versionMatches}) AS _was_misfit INTO _found;
      IF record_image_eq(_found._read, ${mappedRecord}) IS NOT TRUE THEN
        PERFORM ${code}.require_same(ARRAY[k], ARRAY[${mappedRecord}], ARRAY[_found._read]);
      END IF;
${oldRowChecks}
      IF _found._was_misfit THEN
        DELETE FROM ${state}.misfits t WHERE ${versionMatches};
        INSERT INTO ${code}.caught_up DEFAULT VALUES;
      END IF;
      RETURN;
    EXCEPTION WHEN ${dataErrors} THEN
      NULL;
    END;
  END IF;
  PERFORM ${code}.lock_tables();
  PERFORM ${code}.mirror_forward(ARRAY[k], ARRAY[_record], _may_postpone);
END $switchback$;

CREATE FUNCTION ${code}.mirror_back_one(k ${code}.key) RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _record ${code}.record;
  _given ${code}.record;
BEGIN
  IF current_setting('transaction_isolation') = 'read committed' THEN
    BEGIN
      _record := ${loadNew};
      _given := _record;
${storeOldOnly};
      _record := ${loadOld};
      -- If the record has every old column and is as it was given, the shared tables are unchanged. The last check shows that
      -- of the new ones. So the new layout need not be read again.
      IF (${showsEveryColumn} AND _given *= _record) IS NOT TRUE THEN
        PERFORM ${code}.require_same(ARRAY[k], ARRAY[_record], ARRAY[${loadNew}]);
      END IF;
${oldRowChecks}
      IF ${drifts} THEN
        RAISE check_violation;
      END IF;
      RETURN;
    EXCEPTION WHEN ${dataErrors} THEN
      NULL;
    END;
  END IF;
  PERFORM ${code}.lock_tables();
  PERFORM ${code}.mirror_back(ARRAY[k]);
END $switchback$;

-- name: old_row_checks
      IF ${needed} THEN
        DECLARE
          _keys ${code}.key[] := ARRAY[k];
          _records ${code}.record[] := ARRAY[_record];
        BEGIN
${orphanChecks}
${blurChecks}
        END;
      END IF;
