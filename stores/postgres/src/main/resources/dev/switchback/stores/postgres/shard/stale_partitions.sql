-- Setting aside the partitions that a disk has kept from before an amendment.

-- name: has_rows
SELECT sum(pg_relation_size(relid)) > 0 FROM pg_partition_tree(?::regclass)

-- name: renaming
-- No row if the other name is in another schema.
SELECT format('ALTER TABLE %s RENAME TO %I', c.oid::regclass, name[2])
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, parse_ident(?) name WHERE c.oid = ?::regclass AND nspname = name[1]

-- name: set_aside
DECLARE
  _stale regclass[] := ${stale}::regclass[];
  _left regclass[] := ARRAY(SELECT id FROM unnest(_stale) id WHERE NOT EXISTS (SELECT FROM pg_partition_ancestors(id) WHERE relid <> id AND relid = ANY (_stale)));
  _tries integer := cardinality(_left) ^ 2;
  _vacated regclass[] := '{}';
  _partition regclass;
  _key name;
  _made_again regclass[] := ${madeAgain}::regclass[];
  _unwanted regclass[] := ${unwanted}::regclass[];
  _prefix text;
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
        -- An earlier release's functions lack it.
        IF _partition = ANY (_vacated) OR to_regproc(${codeName} || '.vacate_referrers') IS NULL THEN
          RAISE;
        END IF;
        PERFORM ${code}.vacate_referrers(_partition);
        _vacated := _vacated || _partition;
      END IF;
      _left := _left || _partition;
    END;
  END LOOP;
  -- Another schema takes the names of its indexes out of the way too.
  FOR _partition, _prefix IN
    SELECT id, CASE WHEN id = ANY (_unwanted) THEN 'switchbackaside_' ELSE 'set_aside_' END
    FROM unnest(_stale) id WHERE id = ANY (_unwanted || _made_again)
  LOOP
    EXECUTE format('CREATE SCHEMA %I; ALTER TABLE %s SET SCHEMA %1$I', _prefix || _partition::oid, _partition);
  END LOOP;
END
