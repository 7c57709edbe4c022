SELECT EXISTS (
  SELECT FROM pg_catalog.unnest($1::pg_catalog.text::pg_catalog.oid[]) id
  WHERE id IN (SELECT relation FROM pg_catalog.pg_lock_status() WHERE pid = pg_catalog.pg_backend_pid())
     OR $2::pg_catalog.text::pg_catalog.bool AND (
          pg_catalog.pg_stat_get_xact_numscans(id) + pg_catalog.pg_stat_get_xact_blocks_fetched(id) > 0
          OR EXISTS (SELECT FROM pg_catalog.pg_index WHERE indrelid = id AND pg_catalog.pg_stat_get_xact_numscans(indexrelid) > 0)))
