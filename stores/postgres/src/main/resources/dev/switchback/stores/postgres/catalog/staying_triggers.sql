-- PostgreSQL does not record what a function's body uses, so no DROP stops at these.

-- name: candidates
-- The user's triggers on other tables, whose function has the name of one of these tables somewhere in its text.
WITH going AS (SELECT c.oid, c.relname FROM unnest(?::text[]) name JOIN pg_class c ON c.oid = to_regclass(name))
SELECT format('%I on %s', tgname, tgrelid::regclass) AS label, p.prosrc AS body
FROM pg_trigger g JOIN pg_proc p ON p.oid = g.tgfoid
WHERE NOT tgisinternal AND tgenabled IN ('O', 'A') AND tgparentid = 0 AND tgname NOT LIKE '%switchback\_%'
  AND coalesce(pg_partition_root(tgrelid), tgrelid) NOT IN (SELECT oid FROM going)
  AND EXISTS (SELECT FROM going WHERE strpos(lower(p.prosrc), lower(relname)) > 0)
ORDER BY 1

-- name: meant
-- Those of these tables that one of the names means. A name without a schema is taken to mean a table that we find by it.
SELECT going FROM unnest(?::text[]) going JOIN pg_class c ON c.oid = to_regclass(going) JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE EXISTS (SELECT FROM unnest(?::text[]) name, parse_ident(name, false) parts
              WHERE parts = ARRAY[nspname, relname]::text[] OR parts = ARRAY[relname]::text[] AND pg_table_is_visible(c.oid))
ORDER BY 1
