-- Around a plan's SQL, while its foreign keys refer to empty copies of the old tables.

-- name: require_no_lock
-- A foreign key that the text did not show has locked a real table. Setting it aside could deadlock with a writer.
DO $switchback$ BEGIN
  IF EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = ANY (${tables}::regclass[]) AND mode <> 'AccessShareLock') THEN
    RAISE 'the plan locks an old table';
  END IF;
END $switchback$;
