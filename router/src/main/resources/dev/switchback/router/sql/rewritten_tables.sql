SELECT pg_catalog.array_agg(rewritten.oid)::pg_catalog.text
FROM (SELECT c.oid FROM pg_catalog.pg_class c
      WHERE CASE WHEN c.relkind = 'r' AND NOT c.xmax = '0' THEN c.relfilenode NOT IN (0, pg_catalog.pg_relation_filenode(c.oid)) END
      OFFSET 0) rewritten
WHERE EXISTS (SELECT FROM pg_catalog.pg_trigger
              WHERE tgrelid IN (rewritten.oid, pg_catalog.pg_partition_root(rewritten.oid)) AND tgname ~ 'switchback_' OFFSET 0)
