-- How much WAL a server can write before it has to make a new file.

-- name: may_count
SELECT has_function_privilege('pg_catalog.pg_ls_waldir()', 'EXECUTE') AND NOT pg_is_in_recovery()

-- name: counted
(SELECT coalesce(sum(size), 0) FROM pg_ls_waldir()
 WHERE name ~ '^[0-9A-F]{24}$' AND name COLLATE "C" > pg_walfile_name(pg_current_wal_lsn()))

-- name: promised
pg_size_bytes(current_setting('min_wal_size'))

-- name: advice
-- A copy writes about one and a half times its own size.
SELECT format('a copy may write %s of WAL, and the server %s %s of old files to reuse; commits wait for each new file,'
              ' so the copy slows down', pg_size_pretty(needed), ${has}, pg_size_pretty(spare))
    || format('; to speed it up, raise min_wal_size and max_wal_size to %sMB or more, and start once the server has'
              ' written that much and had a checkpoint', ceil(needed / 2 ^ 20))
FROM (SELECT ${copyBytes} * 3 / 2 AS needed, ${spare} AS spare) wal
WHERE needed > spare + 4 * pg_size_bytes(current_setting('wal_segment_size'))

-- name: size_of_tables
(SELECT coalesce(sum(pg_total_relation_size(coalesce(relid, name))), 0)::bigint
 FROM unnest(${tables}::regclass[]) name LEFT JOIN pg_partition_tree(name) ON true)
