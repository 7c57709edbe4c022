-- name: tables
SELECT format('%I.%I', nspname, relname) AS name, c.oid, relnamespace
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relname IN ('flyway_schema_history', 'databasechangelog') AND relkind = 'r' ORDER BY 1

-- name: staying
SELECT name FROM (${tables}) history, ${state}.state s
WHERE name <> ALL (s.tables) AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(oid, 'SELECT')

-- name: scripts
-- By the columns that name a script, since the tool may have been run on each store by itself.
SELECT concat_ws(' ', j ->> 'version', j ->> 'script', j ->> 'id', j ->> 'author', j ->> 'filename',
                 CASE WHEN j ->> 'version' IS NULL THEN j ->> 'checksum' END)
FROM ${table} t, to_jsonb(t.*) j WHERE j ->> 'success' IS DISTINCT FROM 'false'
