-- The statements that build each such index again. Only the server's own methods, BRIN apart, are known to take rows one by one as well
-- as all at once. An invalid index is what a rebuild that was cut short has left.
SELECT format(CASE WHEN indisvalid THEN 'REINDEX INDEX CONCURRENTLY %s' ELSE 'DROP INDEX CONCURRENTLY IF EXISTS %s' END, indexrelid::regclass)
FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am m ON m.oid = relam
WHERE relkind = 'i' AND NOT indisexclusion AND coalesce(pg_partition_root(indrelid), indrelid) = ANY (?::text[]::regclass[])
  AND amname NOT IN ('btree', 'hash', 'gist', 'spgist', 'gin') AND (indisvalid OR relname ~ '_cc(new|old)[0-9]*$')
ORDER BY indisvalid, indexrelid
