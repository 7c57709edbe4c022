-- One that already has the value is left alone, since the role may lack the right to set it.
SELECT pg_catalog.set_config($1::pg_catalog.text, $2::pg_catalog.text, false)
WHERE pg_catalog.current_setting($1, true) IS DISTINCT FROM $2
