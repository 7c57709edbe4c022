-- The kinds of fact, as parts of the query in facts.sql. A kind that reads another catalog needs that in catalog_mark too.

-- name: objects
-- Of the object (u.class, u.id), which stands alone: its keyword, owner, rights, definition, statement and version.
SELECT 'ROUTINE', p.proowner, coalesce(p.proacl, acldefault('f', p.proowner)), whole.text, whole.text || ';', p.xmin::text
FROM pg_proc p, LATERAL (SELECT CASE WHEN p.prokind <> 'a' THEN pg_get_functiondef(p.oid) END) whole(text) WHERE (p.tableoid, p.oid) = (u.class, u.id)
UNION ALL
-- Values are renamed if there are as many as before, and otherwise added.
SELECT 'TYPE', y.typowner, coalesce(y.typacl, acldefault('T', y.typowner)), e.labels::text, format('DO %L;', format($do$
  DECLARE
    _type text := %L;
    _wanted text[] := %L;
    _held text[] := ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = to_regtype(_type) ORDER BY enumsortorder);
  BEGIN
    IF to_regtype(_type) IS NULL THEN
      EXECUTE format('CREATE TYPE %%s AS ENUM (%%s)', _type, (SELECT string_agg(quote_literal(label), ', ') FROM unnest(_wanted) label));
      RETURN;
    ELSIF cardinality(_held) <> cardinality(_wanted) AND NOT _held <@ _wanted THEN
      RAISE 'its values were both added and renamed, or one is gone';
    END IF;
    FOR _n IN REVERSE cardinality(_wanted) .. 1 LOOP
      IF cardinality(_held) = cardinality(_wanted) AND _held[_n] <> _wanted[_n] THEN
        EXECUTE format('ALTER TYPE %%s RENAME VALUE %%L TO %%L', _type, _held[_n], _wanted[_n]);
      ELSIF _wanted[_n] <> ALL (_held) THEN
        EXECUTE format('ALTER TYPE %%s ADD VALUE %%L%%s', _type, _wanted[_n], ' BEFORE ' || quote_literal(_wanted[_n + 1]));
      END IF;
    END LOOP;
  END $do$, o.identity, e.labels)), e.version
FROM pg_type y, LATERAL (SELECT coalesce(array_agg(enumlabel::text ORDER BY enumsortorder), '{}') AS labels, concat(string_agg(xmin::text, ' ' ORDER BY oid)) AS version
                         FROM pg_enum WHERE enumtypid = y.oid) e
WHERE (y.tableoid, y.oid) = (u.class, u.id) AND y.typtype = 'e'
UNION ALL
SELECT 'TYPE', y.typowner, coalesce(y.typacl, acldefault('T', y.typowner)), shape.text,
       CASE y.typtype WHEN 'd' THEN format('DO %L;', format('BEGIN IF to_regtype(%L) IS NULL THEN CREATE DOMAIN %s AS %s; END IF; END', o.identity, o.identity, shape.text)) END,
       -- An attribute that is dropped and added again reads the same, and has lost its values.
       concat(shape.text, (SELECT array_agg(attnum ORDER BY attnum) FROM pg_attribute WHERE attrelid = y.typrelid AND attnum > 0))
FROM pg_type y, LATERAL (SELECT CASE y.typtype
  WHEN 'd' THEN concat(format_type(y.typbasetype, y.typtypmod), ' COLLATE ' || nullif(nullif(y.typcollation, 0), 100)::regcollation)
  WHEN 'c' THEN (SELECT concat(string_agg(format('%I %s', attname, format_type(atttypid, atttypmod)), ', ' ORDER BY attnum))
                 FROM pg_attribute WHERE attrelid = y.typrelid AND attnum > 0 AND NOT attisdropped)
  ELSE 'range' END) shape(text)
WHERE (y.tableoid, y.oid) = (u.class, u.id) AND y.typtype IN ('d', 'c', 'r') AND NOT EXISTS (SELECT FROM pg_class WHERE oid = y.typrelid AND relkind <> 'c')
UNION ALL
-- A move sets the bounds itself.
SELECT 'SEQUENCE', c.relowner, c.relacl, format('AS %s INCREMENT %s CYCLE %s', s.seqtypid::regtype, s.seqincrement, s.seqcycle), NULL, NULL
FROM pg_class c JOIN pg_sequence s ON s.seqrelid = c.oid WHERE (c.tableoid, c.oid) = (u.class, u.id)
UNION ALL
SELECT NULL, NULL, NULL, 'is there', NULL, NULL FROM pg_class c WHERE (c.tableoid, c.oid) = (u.class, u.id) AND c.relkind <> 'S'
UNION ALL
SELECT 'SCHEMA', n.nspowner, n.nspacl, 'is there',
       format('DO %L;', format('BEGIN IF to_regnamespace(%L) IS NULL THEN CREATE SCHEMA %1$s; END IF; END', o.identity)), NULL
FROM pg_namespace n WHERE (n.tableoid, n.oid) = (u.class, u.id)
UNION ALL
SELECT 'COLLATION', c.collowner, NULL, 'is there', NULL, concat_ws(' ', c.oid, pg_collation_actual_version(c.oid)) FROM pg_collation c WHERE (c.tableoid, c.oid) = (u.class, u.id)
UNION ALL
SELECT NULL, NULL, NULL, NULL, NULL, extversion FROM pg_extension e WHERE (e.tableoid, e.oid) = (u.class, u.id)
UNION ALL
SELECT NULL, NULL, NULL, NULL, NULL, u.id::text WHERE u.class IN ('pg_operator'::regclass, 'pg_cast'::regclass)

-- name: attachments
-- Not what a partition has from its table, nor the check by which an amendment proves a NOT NULL.
SELECT k.tableoid, k.oid, t.holder, t.root, 'constraint', k.conname::text, pg_get_constraintdef(k.oid), NULL::text,
       format('ALTER TABLE %s DROP CONSTRAINT IF EXISTS %I;', t.holder, k.conname)
FROM t JOIN pg_constraint k ON k.conrelid = t.oid AND k.contype IN ('c', 'f', 'p', 'u', 'x') AND k.conparentid = 0 AND k.coninhcount = 0 AND k.conname <> 'proves_not_null'
UNION ALL
SELECT c.tableoid, c.oid, t.holder, t.root, 'index', c.relname, CASE WHEN i.indisunique THEN 'UNIQUE' ELSE '' END
       -- Its storage options are facts of their own, because a change of one needs no rebuild.
       || regexp_replace(substring(pg_get_indexdef(c.oid) FROM ' USING .*'), ' WITH \(\w+=[^()]*\)', ''), NULL,
       format('DROP INDEX IF EXISTS %s;', c.oid::regclass)
FROM t JOIN pg_index i ON i.indrelid = t.oid AND i.indisvalid JOIN pg_class c ON c.oid = i.indexrelid AND NOT c.relispartition
  AND c.relname !~ '^switchback_rows_'
WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = t.oid AND conindid = c.oid AND contype <> 'f')
UNION ALL
SELECT g.tableoid, g.oid, t.holder, t.root, part.*
FROM t JOIN pg_trigger g ON g.tgrelid = t.oid AND NOT g.tgisinternal AND g.tgparentid = 0
JOIN pg_proc p ON p.oid = g.tgfoid AND p.pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_',
LATERAL (SELECT regexp_replace(pg_get_triggerdef(g.oid), ${boundGuard}, ${guard}), format('DROP TRIGGER IF EXISTS %I ON %s;', g.tgname, t.holder)) held(text, dropping),
LATERAL (SELECT replace(replace(held.text, ' WHEN (' || ${guard} || ')', ''), ${guard} || ' AND ', '') || ';',
                E'\nALTER TABLE ' || t.holder || CASE g.tgenabled WHEN 'D' THEN ' DISABLE' WHEN 'A' THEN ' ENABLE ALWAYS' WHEN 'R' THEN ' ENABLE REPLICA' END
                  || format(' TRIGGER %I;', g.tgname)) own(text, state),
LATERAL (SELECT 'trigger', g.tgname::text,
                -- The guard leaves parentheses of its own.
                translate(concat(own.text, own.state), '()', ''),
                concat(CASE WHEN g.tgconstraint <> 0 THEN held.dropping || own.text ELSE 'CREATE OR REPLACE' || substr(own.text, 7) END, own.state), held.dropping
         UNION ALL
         SELECT 'guard on', g.tgname, '', NULL, NULL WHERE strpos(held.text, ${guard}) > 0) part
UNION ALL
SELECT p.tableoid, p.oid, t.holder, t.root, 'policy', p.polname, own.text, own.dropping || own.text, own.dropping
FROM t JOIN pg_policy p ON p.polrelid = t.oid, LATERAL (SELECT concat(
  format('CREATE POLICY %I ON %s AS %s FOR %s TO %s', p.polname, t.holder, CASE WHEN p.polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END,
         CASE p.polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' ELSE 'ALL' END,
         coalesce((SELECT string_agg(quote_ident(rolname), ', ' ORDER BY rolname) FROM pg_roles WHERE oid = ANY (p.polroles)), 'PUBLIC')),
  ' USING (' || pg_get_expr(p.polqual, t.oid) || ')', ' WITH CHECK (' || pg_get_expr(p.polwithcheck, t.oid) || ')', ';'),
  format('DROP POLICY IF EXISTS %I ON %s;', p.polname, t.holder)) own(text, dropping)
UNION ALL
SELECT s.tableoid, s.oid, t.holder, t.root, 'statistics object', s.stxname, own.text, own.dropping || own.text, own.dropping
FROM t JOIN pg_statistic_ext s ON s.stxrelid = t.oid, format('%s.%I', s.stxnamespace::regnamespace, s.stxname) label,
LATERAL (SELECT concat(pg_get_statisticsobjdef(s.oid), ';', 'ALTER STATISTICS ' || label || ' SET STATISTICS ' || nullif(s.stxstattarget, -1) || ';'),
                format('DROP STATISTICS IF EXISTS %s;', label)) own(text, dropping)
UNION ALL
SELECT r.tableoid, r.oid, t.holder, t.root, 'rule', r.rulename, pg_get_ruledef(r.oid), NULL, NULL FROM t JOIN pg_rewrite r ON r.ev_class = t.oid
UNION ALL
SELECT k.tableoid, k.oid, u.holder, NULL, 'check', k.conname, pg_get_constraintdef(k.oid),
       format('ALTER DOMAIN %s DROP CONSTRAINT IF EXISTS %I; ALTER DOMAIN %1$s ADD CONSTRAINT %2$I %3$s;', u.holder, k.conname, pg_get_constraintdef(k.oid)),
       format('ALTER DOMAIN %s DROP CONSTRAINT IF EXISTS %I;', u.holder, k.conname)
FROM used u JOIN pg_constraint k ON u.class = 'pg_type'::regclass AND k.contypid = u.id AND k.contype = 'c'

-- name: settings
SELECT holder, root, 'default of', attname::text, expression, altering || 'SET DEFAULT ' || expression || ';', altering || 'DROP DEFAULT;'
FROM own_column JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum), pg_get_expr(adbin, adrelid) expression WHERE attgenerated = ''
UNION ALL
-- What a partition does not have from its table. That goes, too, when the table is given the same.
SELECT t.holder, t.root, own.kind, a.attname, own.change, own_altering || own.change || ';', format('DO %L;', own.undoing)
FROM t JOIN pg_attribute a ON a.attrelid = t.oid AND a.attnum > 0 AND a.attgenerated = ''
  JOIN own_column r ON (r.holder, r.attname) = (t.root, a.attname) AND (a.atthasdef OR r.atthasdef OR a.attnotnull > r.attnotnull),
  LATERAL (SELECT format('ALTER TABLE IF EXISTS ONLY %s ALTER %I ', t.holder, a.attname)) s(own_altering),
  LATERAL (SELECT (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE (adrelid, adnum) = (a.attrelid, a.attnum)),
                  (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE (adrelid, adnum) = (r.attrelid, r.attnum)) OFFSET 0) d(own, common),
  LATERAL (
    SELECT 'partition''s default of', coalesce('SET DEFAULT ' || d.own, 'DROP DEFAULT'), format($do$ BEGIN
        EXECUTE %L || coalesce((SELECT 'SET DEFAULT ' || pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_attribute
                                ON (attrelid, attnum) = (adrelid, adnum) WHERE (attrelid, attname) = (%L::regclass, %L)), 'DROP DEFAULT');
      END $do$, own_altering, t.root, a.attname)
    WHERE d.own IS DISTINCT FROM common
    UNION ALL
    SELECT 'partition''s NOT NULL on', 'SET NOT NULL',
           format('BEGIN %sDROP NOT NULL; EXCEPTION WHEN invalid_table_definition THEN NULL; END', own_altering)
    WHERE a.attnotnull > r.attnotnull) own(kind, change, undoing)
WHERE t.oid <> ALL (_top)
UNION ALL
SELECT holder, root, 'expression of', attname, pg_get_expr(adbin, adrelid), NULL, NULL
FROM own_column JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attgenerated <> ''
UNION ALL
SELECT holder, root, 'NOT NULL on', attname, '', NULL, altering || 'DROP NOT NULL;' FROM own_column WHERE attnotnull
UNION ALL
SELECT holder, root, 'identity of', attname, how, altering || 'SET GENERATED ' || how || ';', altering || 'DROP IDENTITY IF EXISTS;'
FROM own_column, LATERAL (SELECT CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END) g(how) WHERE attidentity <> ''
UNION ALL
SELECT holder, root, 'setting of', attname || ': ' || s.name, s.value, altering || 'SET ' || s.value || ';', altering || s.reset || ';'
FROM own_column, LATERAL (
  VALUES ('statistics', 'STATISTICS ' || nullif(attstattarget, -1), 'SET STATISTICS -1'),
         ('compression', 'COMPRESSION ' || CASE attcompression WHEN 'p' THEN 'pglz' WHEN 'l' THEN 'lz4' END, 'SET COMPRESSION default'),
         ('storage', 'STORAGE ' || CASE nullif(attstorage, typstorage) WHEN 'p' THEN 'PLAIN' WHEN 'e' THEN 'EXTERNAL' WHEN 'm' THEN 'MAIN' WHEN 'x' THEN 'EXTENDED' END,
          'SET STORAGE ' || CASE typstorage WHEN 'p' THEN 'PLAIN' WHEN 'e' THEN 'EXTERNAL' WHEN 'm' THEN 'MAIN' ELSE 'EXTENDED' END)
  UNION ALL
  SELECT option_name, format('(%I = %L)', option_name, option_value), format('RESET (%I)', option_name) FROM pg_options_to_table(attoptions)
  WHERE starts_with(option_name, 'n_distinct')) s(name, value, reset)
WHERE s.value IS NOT NULL
UNION ALL
SELECT t.holder, t.root, s.kind, s.name, s.value, format('ALTER TABLE %s %s;', t.holder, s.value), 'ALTER TABLE ' || t.holder || ' ' || s.reset || ';'
FROM t, LATERAL (
  SELECT 'setting', prefix || option_name, format('SET (%s%I = %L)', prefix, option_name, option_value), format('RESET (%s%I)', prefix, option_name)
  FROM (SELECT '', t.reloptions UNION ALL SELECT 'toast.', reloptions FROM pg_class WHERE oid = t.reltoastrelid) held(prefix, options), pg_options_to_table(options)
  UNION ALL
  SELECT 'row security', '', concat(CASE WHEN t.relrowsecurity THEN 'ENABLE' ELSE 'DISABLE' END, ' ROW LEVEL SECURITY, ',
                                    CASE WHEN NOT t.relforcerowsecurity THEN 'NO ' END, 'FORCE ROW LEVEL SECURITY'), NULL
  UNION ALL
  SELECT 'setting', 'cluster', 'CLUSTER ON ' || quote_ident(c.relname), 'SET WITHOUT CLUSTER'
  FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = t.oid AND indisclustered
  UNION ALL
  SELECT 'setting', 'replica identity', 'REPLICA IDENTITY ' || CASE t.relreplident WHEN 'f' THEN 'FULL' WHEN 'n' THEN 'NOTHING'
           ELSE 'USING INDEX ' || (SELECT quote_ident(relname) FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = t.oid AND indisreplident) END, 'REPLICA IDENTITY DEFAULT'
  WHERE t.relreplident <> 'd') s(kind, name, value, reset)
UNION ALL
SELECT t.holder, t.root, 'option of', c.relname || ': ' || s.name, s.value, altering || s.value || ';', altering || s.reset || ';'
FROM t JOIN pg_index i ON i.indrelid = t.oid AND i.indisvalid JOIN pg_class c ON c.oid = i.indexrelid AND NOT c.relispartition
  AND c.relname !~ '^switchback_rows_',
     format('ALTER INDEX IF EXISTS %s ', c.oid::regclass) altering, LATERAL (
  SELECT option_name, format('SET (%I = %L)', option_name, option_value), format('RESET (%I)', option_name) FROM pg_options_to_table(c.reloptions)
  UNION ALL
  SELECT 'statistics ' || attnum, format('ALTER %s SET STATISTICS %s', attnum, attstattarget), format('ALTER %s SET STATISTICS -1', attnum)
  FROM pg_attribute WHERE attrelid = c.oid AND attstattarget >= 0) s(name, value, reset)
UNION ALL
SELECT t.holder, t.root, 'setting', 'unlogged', '', NULL, NULL FROM t WHERE t.relpersistence <> 'p'
UNION ALL
SELECT t.root, t.root, 'partition', t.holder, bounds.text, format('CREATE TABLE %s %s;', t.holder, bounds.text), NULL
FROM t JOIN pg_inherits ON inhrelid = t.oid,
     concat('PARTITION OF ', inhparent::regclass, ' ', pg_get_expr(t.relpartbound, t.oid), ' PARTITION BY ' || pg_get_partkeydef(t.oid)) bounds(text)
WHERE t.oid <> ALL (_top)
UNION ALL
SELECT u.holder, NULL, s.kind, '', s.value, format('ALTER DOMAIN %s SET %s;', u.holder, s.value), format('ALTER DOMAIN %s DROP %s;', u.holder, s.kind)
FROM used u JOIN pg_type y ON (y.tableoid, y.oid) = (u.class, u.id) AND y.typtype = 'd',
     LATERAL (VALUES ('default', 'DEFAULT ' || pg_get_expr(y.typdefaultbin, 0)), ('NOT NULL', CASE WHEN y.typnotnull THEN 'NOT NULL' END)) s(kind, value)
WHERE s.value IS NOT NULL
UNION ALL
SELECT u.holder, NULL, 'aggregate''s steps', '', ROW(aggtransfn::regprocedure, aggfinalfn::regprocedure, aggcombinefn::regprocedure, agginitval)::text, NULL, NULL
FROM used u JOIN pg_aggregate ON u.class = 'pg_proc'::regclass AND aggfnoid = u.id
UNION ALL
SELECT u.holder, NULL, 'cache', '', seqcache::text, format('ALTER SEQUENCE %s CACHE %s;', u.holder, seqcache), NULL
FROM used u JOIN pg_sequence ON u.class = 'pg_class'::regclass AND seqrelid = u.id

-- name: belongings
-- MAINTAIN is left out, because the other store may be of a release that lacks it.
SELECT holder, root, 'owner', '', role, format('ALTER %s %s OWNER TO %s;', keyword, holder, role), NULL::text
FROM owned, LATERAL (SELECT CASE pg_get_userbyid(owner) WHEN current_user THEN 'CURRENT_USER' ELSE owner::regrole::text END) who(role)
-- A table's own sequence follows it, and cannot be given an owner by itself.
WHERE keyword <> 'SEQUENCE' OR NOT EXISTS (
  SELECT FROM pg_depend WHERE (classid, objid, refclassid) = (class, id, class) AND refobjid = ANY (_tables) AND deptype IN ('a', 'i'))
UNION ALL
SELECT holder, root, 'rights for', role, granted, revoking || granted, revoking FROM (
  SELECT o.holder, o.root, who.role, format('REVOKE ALL ON %s %s FROM %s CASCADE;', o.keyword, o.holder, who.role) AS revoking,
         string_agg(DISTINCT format('GRANT %s%s ON %s %s TO %s%s;', x.privilege_type, ' (' || quote_ident(held.name) || ')', o.keyword, o.holder, who.role,
                                    CASE WHEN x.is_grantable THEN ' WITH GRANT OPTION' END) COLLATE "C", '') AS granted
  FROM owned o, LATERAL (SELECT o.acl, NULL::name UNION ALL SELECT attacl, attname FROM pg_attribute WHERE attrelid = o.id AND o.keyword = 'TABLE' AND attacl IS NOT NULL AND NOT attisdropped) held(acl, name),
       aclexplode(held.acl) x, LATERAL (SELECT CASE x.grantee WHEN 0 THEN 'PUBLIC' ELSE x.grantee::regrole::text END) who(role)
  WHERE x.grantee <> o.owner AND x.privilege_type <> 'MAINTAIN' GROUP BY o.holder, o.root, o.keyword, who.role) rights
UNION ALL
-- The new store gets some indexes and constraints late, so a comment may come before what it is on.
SELECT piece.holder, piece.root, 'comment on', concat_ws(' ', named.type, named.identity), d.description,
       format('DO %L;', format(tolerant, target, d.description)), format('DO %L;', format(tolerant, target, NULL))
FROM (SELECT class, id, holder, root FROM owned UNION SELECT class, id, holder, root FROM attached WHERE root IS NOT NULL) piece
JOIN pg_description d ON (d.objoid, d.classoid) = (piece.id, piece.class), pg_identify_object(d.classoid, d.objoid, d.objsubid) named,
LATERAL (SELECT CASE WHEN d.objsubid > 0 THEN 'COLUMN' WHEN named.type = 'table constraint' THEN 'CONSTRAINT' WHEN named.type = 'statistics object' THEN 'STATISTICS'
                     ELSE upper(named.type) END || ' ' || named.identity,
                'BEGIN COMMENT ON %s IS %L; EXCEPTION WHEN undefined_object OR undefined_table THEN NULL; END') s(target, tolerant)

-- name: storage
-- A rewrite, a TRUNCATE, and a partition that comes or goes all change rows with no write.
SELECT holder, root, 'storage', NULL, concat_ws(' ', oid, coalesce((SELECT stands_for FROM ${code}.emptied_files WHERE (id, file) = (oid, relfilenode)), relfilenode)),
       'record' FROM t
UNION ALL
-- So does a crash, to an unlogged table, and it leaves the same file. A logged one has the same rows in every run.
SELECT holder, root, 'run', NULL, concat((SELECT token FROM ${state}.boot)), 'record' FROM t WHERE relpersistence = 'u'
UNION ALL
SELECT t.holder, t.root, 'capture', NULL, mark, 'capture' FROM t, ${code}.capture_mark(t.oid) mark WHERE mark IS NOT NULL
UNION ALL
-- What could hide rows from us: a parent or child through which writes pass our triggers by, or a policy that binds our role.
SELECT holder, root, 'blind spots', spots, spots, 'record' FROM t, concat(
  CASE WHEN relispartition OR relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE t.oid IN (inhrelid, inhparent)) THEN 'inherits' END,
  CASE WHEN row_security_active(t.oid) THEN ARRAY(
    SELECT ROW(polcmd, polpermissive, polroles, pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))::text
    FROM pg_policy WHERE polrelid = t.oid AND EXISTS (SELECT FROM unnest(polroles) role WHERE role = 0 OR pg_has_role(role, 'USAGE'))
      AND (NOT polpermissive OR pg_get_expr(polqual, polrelid) = 'true') ORDER BY polname) END) spots
WHERE t.oid = ANY (_top)

-- name: hidden
-- What a mapping's functions read besides their arguments. Whether they are declared IMMUTABLE says nothing.
SELECT DISTINCT pg_describe_object('pg_proc'::regclass, who, 0), why, r.purpose FROM reached r, LATERAL (
  SELECT r.via, 'reads ' || pg_describe_object(r.class, r.id, 0) FROM pg_class c WHERE (c.tableoid, c.oid) = (r.class, r.id) AND c.relkind <> 'c' AND r.via <> 0
  UNION ALL
  SELECT p.oid, CASE WHEN l.lanname IN ('c', 'internal') THEN CASE WHEN p.provolatile = 'v' THEN 'is VOLATILE' END
                     WHEN EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (r.class, r.id, 'e')) THEN NULL
                     WHEN l.lanname IN ('sql', 'plpgsql') THEN ${code}.unsteadiness(format(
                       -- What it returns is converted with no cast to show for it.
                       CASE (SELECT typcategory FROM pg_type WHERE oid = p.prorettype) WHEN 'D' THEN E'(%s\n)::date' ELSE '%s' END,
                       concat(p.prosrc, pg_get_function_sqlbody(p.oid))))
                     ELSE format('is written in %s, which cannot be followed', l.lanname) END
  FROM pg_proc p JOIN pg_language l ON l.oid = p.prolang WHERE (p.tableoid, p.oid) = (r.class, r.id)) h(who, why)
WHERE r.purpose NOT IN ('definition', 'record') AND why IS NOT NULL
UNION ALL
SELECT 'query', why, purpose FROM (${documents}) d(purpose, body), ${code}.unsteadiness(body) why WHERE why IS NOT NULL
