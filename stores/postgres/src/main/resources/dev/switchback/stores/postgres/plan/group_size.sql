-- How large a group's tables are, and how long their rows take to read.

-- name: files
-- Of each table or partition that holds rows, the largest first.
SELECT c.oid::regclass::text AS name, pg_table_size(c.oid) AS table_bytes, pg_indexes_size(c.oid) AS index_bytes,
       greatest(reltuples::bigint, pg_stat_get_live_tuples(c.oid)) AS rows
FROM pg_class c
WHERE relkind = 'r' AND c.oid IN (SELECT coalesce(relid, name) FROM unnest(${tables}::regclass[]) name LEFT JOIN pg_partition_tree(name) ON true)
ORDER BY 2 DESC

-- name: sample
-- The time is the server's own, so that a distant one does not count as a slow one.
SELECT count(*) AS rows, coalesce(sum(pg_column_size(t.*)), 0) AS bytes, sum(hashtext(ROW(t.*)::text)) AS ignored,
       extract(epoch FROM clock_timestamp() - statement_timestamp()) AS seconds
FROM (SELECT * FROM ONLY ${table} LIMIT ${rows}) t
