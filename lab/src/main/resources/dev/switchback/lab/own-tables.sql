SELECT schemaname || '.' || relname,
       (xpath('//n/text()', query_to_xml(format('SELECT count(*) AS n FROM %s', relid::regclass), false, true, '')))[1]::text::bigint,
       pg_total_relation_size(relid),
       heap_blks_hit + heap_blks_read + coalesce(idx_blks_hit + idx_blks_read, 0)
FROM pg_statio_user_tables WHERE schemaname ~ '^switchback[a-z]*_'
