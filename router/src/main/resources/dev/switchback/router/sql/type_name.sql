-- As hex, since the session may have any encoding.
SELECT pg_catalog.encode(pg_catalog.convert_to(pg_catalog.format('%I.%I', nspname, typname), 'UTF8'), 'hex')
FROM pg_catalog.pg_type t JOIN pg_catalog.pg_namespace n ON n.oid = t.typnamespace
WHERE t.oid = $1::pg_catalog.text::pg_catalog.oid
