-- Whom a move would refuse: those who have written the dataset without the port, and the other tables whose writers could.

-- name: recorded
SELECT who, max(day)::text AS how FROM ${state}.direct_writers GROUP BY who

-- name: tables
-- Keys are known exactly. A function's body is read as text, which errs towards naming too much, and misses a computed name.
WITH RECURSIVE own AS (SELECT to_regclass(name)::oid AS id FROM ${state}.state, unnest(tables) name),
bodies AS MATERIALIZED (
  SELECT p.oid, ${code}.without_prose(coalesce(pg_get_function_sqlbody(p.oid), p.prosrc)) AS body
  FROM pg_proc p JOIN pg_language l ON l.oid = p.prolang JOIN pg_namespace n ON n.oid = p.pronamespace
  WHERE p.oid >= 16384 AND l.lanname NOT IN ('c', 'internal') AND nspname !~ '^switchback[a-z]*_'),
names AS MATERIALIZED (
  SELECT oid, 'pg_class'::regclass AS class, (parse_ident(m[1]))[1] AS name FROM bodies, regexp_matches(
    body, '\m(?:insert\s+into|merge\s+into|delete\s+from|update)\s+(?:only\s+)?(?:(?:${name})\s*\.\s*)?(${name})', 'gi') m
  UNION
  SELECT oid, 'pg_proc'::regclass, (parse_ident(m[1]))[1] FROM bodies, regexp_matches(body, '(${name})\s*\(', 'g') m),
writing(class, id, name, how) AS (
  SELECT 'pg_class'::regclass, c.oid, c.relname::text COLLATE "C", '' COLLATE "C" FROM own JOIN pg_class c ON c.oid = own.id
  UNION
  SELECT next.* FROM writing w, LATERAL (
    SELECT c.tableoid::regclass, c.oid, c.relname::text, format('the foreign key %I', k.conname)
    FROM pg_constraint k JOIN pg_class c ON c.oid = k.confrelid
    WHERE w.class = 'pg_class'::regclass AND k.contype = 'f' AND k.conparentid = 0
      AND coalesce(pg_partition_root(k.conrelid), k.conrelid) = w.id
      AND ARRAY[k.confdeltype, k.confupdtype] && '{c,n,d}'
    UNION ALL
    SELECT p.tableoid::regclass, p.oid, p.proname::text, '' FROM names n JOIN pg_proc p USING (oid)
    WHERE (n.class, n.name) = (w.class, w.name)
    UNION ALL
    SELECT c.tableoid::regclass, c.oid, c.relname::text, format('the trigger %I', g.tgname)
    FROM pg_trigger g JOIN pg_class c ON c.oid = coalesce(pg_partition_root(g.tgrelid), g.tgrelid)
    WHERE w.class = 'pg_proc'::regclass AND g.tgfoid = w.id AND g.tgenabled <> 'D') next)
SELECT format('table %I.%I', nspname, relname) AS who, min(how) AS how
FROM writing w JOIN pg_class c ON c.oid = w.id JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE w.class = 'pg_class'::regclass AND w.id NOT IN (TABLE own) GROUP BY 1
