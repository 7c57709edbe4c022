SELECT EXISTS (SELECT FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid() AND relation = ANY ($1::pg_catalog.text::pg_catalog.oid[]))
