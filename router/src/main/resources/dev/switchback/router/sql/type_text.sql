SELECT pg_catalog.format_type($1::pg_catalog.text::pg_catalog.oid, $2::pg_catalog.text::pg_catalog.int4)
