-- Indexes of new tables that are built after the copy.
--
-- Until then each has a placeholder under its name: the same index, of only the rows that may be too large for it. So a record that
-- the index would refuse is a misfit as soon as it is copied, and the build cannot fail for a row. The placeholders are the only list
-- of what is left to build, and go along with a dump, a restore or an ALTER.

-- name: mark
'switchback: built after the copy'

-- name: hold_back
-- Of a table's indexes, the plain B-trees that enforce nothing, and that their definition tells all about. An entry may have
-- 2,704 bytes, and the columns of a fixed size take at most 900 with all headers.
SELECT c.relname AS name, columns.first AS first_column,
       format('DROP INDEX %s; %s WHERE %s IS NULL%s;', c.oid::regclass, pg_get_indexdef(c.oid), quote_literal(${mark}),
              ' OR ' || columns.size || ' > 1500') AS statements
FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid JOIN pg_am m ON m.oid = c.relam,
LATERAL (SELECT (array_agg(attname::text ORDER BY n))[1] AS first,
                string_agg(format('coalesce(octet_length(%I%s), 0)', attname, CASE WHEN atttypid = 'numeric'::regtype THEN '::text' END), ' + ')
                  FILTER (WHERE attlen < 0) AS size,
                bool_and(attlen > 0 OR atttypid = ANY ('{text,varchar,bpchar,bytea,numeric}'::regtype[])) AND sum(greatest(attlen, 0)) <= 500 AS measurable
         FROM unnest(i.indkey) WITH ORDINALITY u(attnum, n) JOIN pg_attribute USING (attnum) WHERE attrelid = i.indrelid) columns
WHERE i.indrelid = ?::regclass AND c.relkind = 'i' AND m.amname = 'btree' AND columns.measurable
  AND NOT (i.indisunique OR i.indisexclusion OR i.indisclustered) AND i.indexprs IS NULL AND i.indpred IS NULL
  AND 16384 > ALL (i.indclass) AND c.reltablespace = 0 AND obj_description(c.oid, 'pg_class') IS NULL
  AND current_setting('block_size')::integer >= 8192
ORDER BY c.oid

-- name: has_triggers
SELECT EXISTS (SELECT FROM pg_trigger WHERE coalesce(pg_partition_root(tgrelid), tgrelid) = ANY (?::text[]::regclass[])
                 AND NOT tgisinternal AND tgenabled <> 'D' AND tgname NOT LIKE '%switchback\_%')

-- name: unfinished
-- An index is built under a name that tells what it is to replace. What tells of no placeholder is left over, as is a replaced one.
WITH own AS (
  SELECT c.relnamespace::regnamespace AS schema, c.relname::text AS name, pg_get_indexdef(c.oid) AS definition,
         c.relname ~ '^switchback_(late|placeholder|discard)_[0-9a-f]+$' AS ours
  FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid
  WHERE i.indrelid = ANY (ARRAY(SELECT to_regclass(name)::oid FROM unnest(?::text[]) name)) AND c.relkind = 'i'),
due AS (
  SELECT *, left(md5(definition), 16) AS tag FROM own WHERE NOT ours AND strpos(definition, quote_literal(${mark})) > 0)
SELECT format('%s.%I', schema, name) AS name, NULL AS successor, NULL AS making, NULL AS swap
FROM own WHERE ours AND name NOT IN (SELECT 'switchback_late_' || tag FROM due)
UNION ALL
SELECT format('%s.%I', schema, name), format('%s.switchback_late_%s', schema, tag),
       format('CREATE INDEX CONCURRENTLY switchback_late_%s', tag)
         || regexp_replace(substr(definition, length(format('CREATE INDEX %I', name)) + 1), ' WHERE [(]+' || quote_literal(${mark}) || '.*$', ''),
       format('ALTER INDEX %1$s.%2$I RENAME TO switchback_placeholder_%3$s; ALTER INDEX %1$s.switchback_late_%3$s RENAME TO %2$I;', schema, name, tag)
FROM due

-- name: builders
-- Our sessions that are building or dropping an index of these tables.
SELECT DISTINCT pid FROM pg_locks l JOIN pg_stat_activity a USING (pid)
WHERE l.database = a.datid AND a.datname = current_database() AND l.granted AND l.mode = 'ShareUpdateExclusiveLock'
  AND coalesce(pg_partition_root(l.relation), l.relation) IN (SELECT to_regclass(name) FROM unnest(?::text[]) name)
  AND (a.usename, a.application_name) = (session_user, 'switchback') AND a.query ~ '^(CREATE|DROP|REINDEX) INDEX CONCURRENTLY'

-- name: awaited
-- Every build waits a moment for the transactions under way.
SELECT DISTINCT 'pid ' || a.pid || coalesce(' (' || nullif(concat_ws(', ', a.usename, nullif(a.application_name, '')), '') || ')', '')
FROM (${builders}) b JOIN pg_locks l USING (pid), unnest(pg_blocking_pids(b.pid)) blocker JOIN pg_stat_activity a ON a.pid = blocker
WHERE NOT l.granted AND l.waitstart < clock_timestamp() - interval '2 s' ORDER BY 1
