-- Whether the SQL in $1 can reach code whose effect no rollback undoes. An empty text stands for any SQL. $2 says whether it may write.
-- That is code which can act outside the database, or takes or gives up a session's lock, or may move one of the session's held cursors.
-- It walks up from such code to all that uses it, so a database that has none costs one look at each function.
WITH RECURSIVE sign(pattern) AS (
  SELECT 'advisory_(un)?lock|setseed|pg_logical_(emit_message|slot_get)|(to|from)[[:space:]]+program|language[[:space:]]+pl[[:alnum:]]+u'
         || CASE WHEN EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable) THEN '|[[:<:]](fetch|move|close)[[:>:]]' ELSE '' END
), own AS MATERIALIZED (
  SELECT p.oid, p.proname, p.provolatile, l.lanpltrusted OR l.lanname = 'internal' AS is_confined,
         pg_catalog.lower(CASE WHEN p.prosqlbody IS NULL THEN p.prosrc ELSE pg_catalog.pg_get_function_sqlbody(p.oid) END) AS body
  FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = p.pronamespace JOIN pg_catalog.pg_language l ON l.oid = p.prolang
  WHERE p.oid >= 16384 AND NOT pg_catalog.starts_with(n.nspname, 'switchback') AND p.oid NOT IN (
    -- These are known to do nothing but compute.
    SELECT d.objid FROM pg_catalog.pg_extension e JOIN pg_catalog.pg_depend d ON (d.refclassid, d.refobjid) = (e.tableoid, e.oid)
    WHERE d.classid = 'pg_catalog.pg_proc'::pg_catalog.regclass AND d.deptype = 'e' AND e.extname IN (
      'bloom', 'btree_gin', 'btree_gist', 'citext', 'cube', 'earthdistance', 'fuzzystrmatch', 'hstore', 'insert_username', 'intarray', 'isn', 'ltree',
      'moddatetime', 'pg_stat_statements', 'pg_trgm', 'pgcrypto', 'postgis', 'seg', 'tablefunc', 'unaccent', 'uuid-ossp', 'vector'))
), worded AS MATERIALIZED (
  SELECT oid, proname, pg_catalog.regexp_split_to_array(body, '[^[:alnum:]_]+') AS words FROM own
), asked AS (
  SELECT pg_catalog.lower(pg_catalog.concat($1::pg_catalog.text, ' ', (
    SELECT pg_catalog.string_agg(statement, ' ') FROM pg_catalog.pg_prepared_statements WHERE from_sql AND $1 ~* '[[:<:]]execute[[:>:]]'))) AS sql
-- What SQL need not name to reach has no name.
), reached(class, id, name) AS (
  SELECT 'pg_catalog.pg_proc'::pg_catalog.regclass::pg_catalog.oid, oid, proname FROM own, sign
  WHERE CASE WHEN is_confined THEN body ~ pattern ELSE provolatile <> 'i' END
  UNION SELECT tableoid, oid, relname FROM pg_catalog.pg_class WHERE relkind = 'f'
  UNION
  -- Nothing is listed as depending on a built-in function. These are setseed and those of a session's advisory locks.
  SELECT c.tableoid, c.oid, c.relname FROM pg_catalog.pg_rewrite r JOIN pg_catalog.pg_class c ON c.oid = r.ev_class
  WHERE r.oid >= 16384 AND r.ev_action::pg_catalog.text ~ ':funcid (1599|288[0-9]|289[0-2]) ' AND c.relnamespace::pg_catalog.regnamespace::pg_catalog.text !~ '^"?switchback'
  UNION
  SELECT users.* FROM reached r, LATERAL (
    SELECT 'pg_catalog.pg_proc'::pg_catalog.regclass::pg_catalog.oid, w.oid, w.proname FROM worded w
    WHERE pg_catalog.array_remove(pg_catalog.regexp_split_to_array(pg_catalog.lower(r.name), '[^[:alnum:]_]+'), '') <@ w.words
    UNION ALL
    SELECT coalesce(c.tableoid, d.classid), coalesce(c.oid, d.objid), coalesce(c.relname, p.proname)
    FROM pg_catalog.pg_depend d
      LEFT JOIN pg_catalog.pg_proc p ON (p.tableoid, p.oid) = (d.classid, d.objid)
      LEFT JOIN pg_catalog.pg_class c ON c.oid = (
        SELECT ev_class FROM pg_catalog.pg_rewrite WHERE (tableoid, oid) = (d.classid, d.objid)
        UNION ALL SELECT polrelid FROM pg_catalog.pg_policy WHERE (tableoid, oid) = (d.classid, d.objid)
        UNION ALL SELECT tgrelid FROM pg_catalog.pg_trigger WHERE (tableoid, oid) = (d.classid, d.objid) AND $2::pg_catalog.text = 'true'
        UNION ALL SELECT adrelid FROM pg_catalog.pg_attrdef WHERE (tableoid, oid) = (d.classid, d.objid) AND $2 = 'true'
        UNION ALL SELECT conrelid FROM pg_catalog.pg_constraint WHERE (tableoid, oid) = (d.classid, d.objid) AND $2 = 'true' AND contype = 'c')
    WHERE (d.refclassid, d.refobjid) = (r.class, r.id) AND d.deptype = 'n' AND r.name IS NOT NULL
      AND (coalesce(c.relname, p.proname) IS NOT NULL
           OR (d.classid IN ('pg_catalog.pg_operator'::pg_catalog.regclass, 'pg_catalog.pg_cast'::pg_catalog.regclass)
               OR EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE (tableoid, oid) = (d.classid, d.objid) AND contypid <> 0))
              AND NOT EXISTS (SELECT FROM pg_catalog.pg_depend e WHERE (e.classid, e.objid, e.deptype) = (d.classid, d.objid, 'e')))
    UNION ALL
    -- A table is also reached through its parent, and written by a cascade.
    SELECT tableoid, oid, relname FROM pg_catalog.pg_class WHERE tableoid = r.class AND oid = ANY (ARRAY(
      SELECT inhparent FROM pg_catalog.pg_inherits WHERE inhrelid = r.id
      UNION ALL SELECT confrelid FROM pg_catalog.pg_constraint WHERE conrelid = r.id AND $2 = 'true'))) users
)
SELECT sql ~ pattern OR EXISTS (
  SELECT FROM reached
  WHERE name IS NULL OR $1 = ''
     OR pg_catalog.array_remove(pg_catalog.regexp_split_to_array(pg_catalog.lower(name), '[^[:alnum:]_]+'), '')
        <@ (SELECT pg_catalog.regexp_split_to_array(sql, '[^[:alnum:]_]+') FROM asked))
FROM asked, sign
