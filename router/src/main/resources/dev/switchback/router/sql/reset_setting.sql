SELECT pg_catalog.set_config($1::pg_catalog.text, NULL, false)
