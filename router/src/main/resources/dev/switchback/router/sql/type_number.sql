-- $1 is what type_name.sql gave. to_regtype would need a right on the schema.
SELECT t.oid::pg_catalog.text
FROM pg_catalog.parse_ident(pg_catalog.convert_from(pg_catalog.decode($1::pg_catalog.text, 'hex'), 'UTF8')) parts
  JOIN pg_catalog.pg_namespace n ON n.nspname = parts[1]::pg_catalog.name
  JOIN pg_catalog.pg_type t ON t.typnamespace = n.oid AND t.typname = parts[2]::pg_catalog.name
