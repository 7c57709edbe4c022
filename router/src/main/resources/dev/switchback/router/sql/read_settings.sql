-- $1 has their names, with spaces between them.
SELECT name, pg_catalog.current_setting(name) FROM pg_catalog.string_to_table($1::pg_catalog.text, ' ') name
