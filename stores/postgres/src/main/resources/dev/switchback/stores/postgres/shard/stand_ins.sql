-- Around a plan's SQL, while its foreign keys refer to empty copies of the old tables.

-- name: require_no_lock
-- A foreign key that the text did not show has locked a real table. Setting it aside could deadlock with a writer.
DO $stand_ins$ BEGIN
  IF EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = ANY (${tables}::regclass[]) AND mode <> 'AccessShareLock') THEN
    RAISE 'the plan locks an old table';
  END IF;
END $stand_ins$;

-- name: may_be_a_parent
-- A copy must not hide that the real table would refuse the key.
SELECT relkind IN ('r', 'p') AND relpersistence = 'p' AND has_table_privilege(oid, 'REFERENCES')
FROM pg_class WHERE oid = ?::regclass

-- name: unlocked
-- A rehearsal has made the tables that it uses, and so has them locked from the start.
SELECT name FROM unnest(?::text[]) name
WHERE NOT EXISTS (SELECT FROM pg_locks
                  WHERE pid = pg_backend_pid() AND relation = name::regclass AND mode = 'AccessExclusiveLock')
