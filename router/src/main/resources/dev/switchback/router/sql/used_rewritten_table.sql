SELECT EXISTS (
  SELECT FROM (SELECT c.oid FROM pg_catalog.pg_class c
               WHERE c.oid = ANY (ARRAY(SELECT relation FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid()))
                 AND c.relkind = 'r' AND c.relfilenode NOT IN (0, pg_catalog.pg_relation_filenode(c.oid)) OFFSET 0) rewritten
  WHERE EXISTS (SELECT FROM pg_catalog.pg_trigger
                WHERE tgrelid IN (rewritten.oid, pg_catalog.pg_partition_root(rewritten.oid)) AND tgname ~ 'switchback_' OFFSET 0))
