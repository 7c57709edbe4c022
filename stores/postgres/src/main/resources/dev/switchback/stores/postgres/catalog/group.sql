-- Which tables a group has.

-- name: tables
-- A query for their names. An extension makes its own tables, and a partition goes with its table.
SELECT format('%I.%I', n.nspname, c.relname) COLLATE "C" AS name
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE c.relkind IN ('r', 'p') AND c.relpersistence <> 't' AND NOT c.relispartition
  AND (c.oid IN (SELECT coalesce(to_regclass(name), to_regclass(quote_ident(name))) FROM unnest(${named}) name)
       OR (${everything} OR n.oid IN (SELECT to_regnamespace(name) FROM unnest(${schemas}) name))
          AND n.nspname !~ '^(pg_|information_schema$|switchback[a-z]*_)'
          AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e')))
ORDER BY 1

-- name: has_unreadable_key
SELECT CASE WHEN typtype = 'e' THEN false ELSE EXISTS (SELECT FROM ${table} t WHERE NOT (${readsBack})) END
FROM pg_type WHERE oid = pg_typeof(NULL::${type})

-- name: drop_indexes
-- Those that a move has given the tables whose own keys do not order their rows.
DO $drop$
DECLARE
  _index regclass;
BEGIN
  FOR _index IN
    SELECT c.oid FROM pg_class c JOIN pg_index ON indexrelid = c.oid WHERE starts_with(c.relname, ${prefix})
  LOOP
    EXECUTE format('DROP INDEX %s', _index);
  END LOOP;
END $drop$;

-- name: long_readers
-- A backup, or else a report that has run for a minute, unless the index is there already.
SELECT a.pid, l.virtualtransaction AS transaction,
       'pid ' || a.pid || ' (' || concat_ws(', ', a.usename, nullif(a.application_name, '')) || ', with an older snapshot)' AS description
FROM pg_stat_activity a JOIN pg_locks l USING (pid)
WHERE l.locktype = 'virtualxid' AND l.virtualxid = l.virtualtransaction AND a.backend_xmin IS NOT NULL AND a.datname = current_database()
  AND a.application_name <> 'switchback' AND a.pid NOT IN (SELECT pid FROM pg_stat_progress_vacuum)
  AND (a.application_name = 'pg_dump' OR a.backend_type = 'client backend' AND a.xact_start < now() - interval '1 minute')
  AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = to_regclass(?) AND indisvalid)
