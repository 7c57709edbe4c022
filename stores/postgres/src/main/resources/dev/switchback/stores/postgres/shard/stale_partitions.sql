-- Setting aside the partitions that a disk has kept from before an amendment.

-- name: has_rows
SELECT sum(pg_relation_size(relid)) > 0 FROM pg_partition_tree(?::regclass)

-- name: set_aside
DECLARE
  _stale regclass[] := ${stale}::regclass[];
  _left regclass[] := ARRAY(SELECT id FROM unnest(_stale) id WHERE NOT EXISTS (SELECT FROM pg_partition_ancestors(id) WHERE relid <> id AND relid = ANY (_stale)));
  _tries integer := cardinality(_left) ^ 2;
  _partition regclass;
  _key name;
BEGIN
  -- One that another refers to can go only after that, and a detached table would go on referring.
  WHILE cardinality(_left) > 0 LOOP
    _partition := _left[1];
    _left := _left[2:];
    _tries := _tries - 1;
    BEGIN
      EXECUTE (SELECT format('ALTER TABLE %s DETACH PARTITION %s', inhparent::regclass, _partition) FROM pg_inherits WHERE inhrelid = _partition);
      FOR _key IN SELECT conname FROM pg_constraint WHERE (conrelid, contype, conparentid) = (_partition, 'f', 0)
                    AND coalesce(pg_partition_root(confrelid), confrelid) IN (SELECT to_regclass(unnest(tables)) FROM ${state}.state) LOOP
        EXECUTE format('ALTER TABLE %s DROP CONSTRAINT %I', _partition, _key);
      END LOOP;
    EXCEPTION WHEN foreign_key_violation THEN
      IF _tries <= 0 THEN
        RAISE;
      END IF;
      _left := _left || _partition;
    END;
  END LOOP;
  -- Another schema takes the names of its indexes out of the way too.
  FOREACH _partition IN ARRAY ${madeAgain}::regclass[] LOOP
    EXECUTE format('CREATE SCHEMA %I; ALTER TABLE %s SET SCHEMA %1$I', 'set_aside_' || _partition::oid, _partition);
  END LOOP;
END
