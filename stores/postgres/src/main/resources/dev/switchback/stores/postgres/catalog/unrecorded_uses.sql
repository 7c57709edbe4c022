-- PostgreSQL does not record what a function's body uses, so no DROP stops at these.

-- name: candidates
-- The user's functions that have one of these words somewhere in their text, or that are recorded as calling the function with this id.
WITH given AS (SELECT ?::text[] AS words, ?::bigint::oid AS called)
SELECT p.oid::bigint AS id, nspname AS schema, proname AS name, p.oid::regprocedure::text AS label, prosrc AS body, calls,
       pg_function_is_visible(p.oid) AS visible, EXISTS (SELECT FROM pg_proc o WHERE o.proname = p.proname AND pg_function_is_visible(o.oid)) AS known,
       concat((SELECT substring(setting FROM '^search_path=(.*)') FROM unnest(proconfig) setting WHERE starts_with(setting, 'search_path='))) AS path
FROM given, (SELECT p.*, nspname FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE p.oid >= 16384 AND nspname !~ '^switchback[a-z]*_' OFFSET 0) p,
     LATERAL (SELECT p.oid IN (SELECT objid FROM pg_depend WHERE (classid, refclassid, refobjid) = ('pg_proc'::regclass, 'pg_proc'::regclass, called))) d(calls)
WHERE calls OR EXISTS (SELECT FROM unnest(words) word WHERE strpos(lower(prosrc), lower(word)) > 0)
ORDER BY label

-- name: short_names
SELECT relname FROM unnest(?::text[]) name JOIN pg_class c ON c.oid = to_regclass(name)

-- name: runners
-- What runs one of these functions, and belongs to none of these tables, nor to us.
SELECT DISTINCT label FROM pg_depend d, LATERAL (
  SELECT format('the trigger %I on %s', tgname, tgrelid::regclass), tgrelid FROM pg_trigger
  WHERE (tableoid, oid) = (classid, objid) AND NOT tgisinternal AND tgenabled IN ('O', 'A') AND tgparentid = 0 AND tgname NOT LIKE '%switchback\_%'
  UNION ALL
  SELECT 'the ' || CASE classid WHEN 'pg_rewrite'::regclass THEN pg_describe_object('pg_class'::regclass, relation, 0) ELSE pg_describe_object(classid, objid, 0) END, relation
  FROM coalesce((SELECT adrelid FROM pg_attrdef WHERE (tableoid, oid) = (classid, objid)), (SELECT conrelid FROM pg_constraint WHERE (tableoid, oid) = (classid, objid)),
                (SELECT polrelid FROM pg_policy WHERE (tableoid, oid) = (classid, objid)), (SELECT ev_class FROM pg_rewrite WHERE (tableoid, oid) = (classid, objid))) relation
  ) runner(label, relation) JOIN pg_class c ON c.oid = relation JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE refclassid = 'pg_proc'::regclass AND refobjid = ANY (?::text[]::oid[]) AND nspname !~ '^switchback[a-z]*_'
  AND coalesce(pg_partition_root(relation), relation) <> ALL (ARRAY(SELECT to_regclass(name) FROM unnest(?::text[]) name WHERE to_regclass(name) IS NOT NULL))
ORDER BY 1

-- name: meant
-- Those of these tables that one of the names means. A name without a schema means the table on the function's own search path, or else on ours.
-- Any role may be that path's user.
SELECT going FROM unnest(?::text[]) going JOIN pg_class c ON c.oid = to_regclass(going) JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE EXISTS (SELECT FROM unnest(?::text[]) name, parse_ident(name, false) parts, (SELECT ?::text) own(path)
              WHERE parts = ARRAY[nspname, relname]::text[] OR parts = ARRAY[relname]::text[] AND (coalesce(c.oid = (
                SELECT found.oid FROM regexp_split_to_table(trim(path), '\s*,\s*') WITH ORDINALITY listed(schema, place)
                JOIN pg_namespace s ON schema IN (quote_ident(s.nspname), s.nspname) JOIN pg_class found ON (found.relnamespace, found.relname) = (s.oid, c.relname)
                ORDER BY place LIMIT 1), pg_table_is_visible(c.oid)) OR strpos(path, '$user') > 0 AND nspname IN (SELECT rolname FROM pg_roles)))
ORDER BY 1
