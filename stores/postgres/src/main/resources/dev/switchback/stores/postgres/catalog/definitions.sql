-- The statements that would make an object again in another database. All of it runs with an empty search path, so
-- that the server qualifies every name. A "piece" is a catalog row that is part of the object.

-- name: pin_formats
SET LOCAL timezone = 'UTC'; SET LOCAL datestyle = 'ISO, YMD'; SET LOCAL intervalstyle = 'postgres';
SET LOCAL extra_float_digits = 1; SET LOCAL bytea_output = 'hex'; SET LOCAL standard_conforming_strings = on

-- name: ours
'^switchback(fn|mv|old|ex|gone)?_'

-- name: comments
(SELECT string_agg(format('COMMENT ON %s IS %L;', CASE
          WHEN d.objsubid > 0 THEN 'COLUMN ' || named.identity
          WHEN named.type = 'domain constraint' THEN (SELECT format('CONSTRAINT %I ON DOMAIN %s', conname, contypid::regtype) FROM pg_constraint WHERE oid = d.objoid)
          WHEN named.type = 'table constraint' THEN 'CONSTRAINT ' || named.identity
          WHEN named.type = 'statistics object' THEN 'STATISTICS ' || named.identity
          ELSE upper(named.type) || ' ' || named.identity END, d.description), E'\n' ORDER BY named.identity)
 FROM piece JOIN pg_description d ON (d.classoid, d.objoid, d.objsubid) = (piece.class, piece.id, piece.part),
      pg_identify_object(d.classoid, d.objoid, d.objsubid) named)

-- name: needs
-- What initdb made is taken to be everywhere.
(SELECT coalesce(json_agg(json_build_object('catalog', refclassid::regclass, 'id', refobjid::bigint)), '[]')
 FROM piece JOIN pg_depend d ON (d.classid, d.objid, d.objsubid) = (piece.class, piece.id, piece.part)
 -- A view may rest on a primary key, which comes with its table.
 WHERE d.deptype = 'n' AND d.refobjid >= 16384 AND d.refclassid <> 'pg_constraint'::regclass)

-- name: object
-- 'sql' is null for a kind of object that cannot be carried over. 'part_of' is what makes this object, if it is not made alone.
WITH o AS (SELECT ?::regclass::oid AS class, ?::bigint::oid AS id),
kept_column AS (
  -- Of the object, or of the table whose identity it is.
  SELECT a.* FROM pg_attribute a
  WHERE a.attrelid = ANY (ARRAY(
      SELECT id FROM (SELECT id FROM o UNION SELECT refobjid FROM o, pg_depend
                      WHERE (classid, objid, deptype) = (o.class, o.id, 'i')) near
      WHERE ARRAY[id, pg_partition_root(id)] && ?::text::oid[]))
    AND a.attnum > 0 AND NOT a.attisdropped
    AND NOT EXISTS (SELECT FROM json_to_recordset(?::json) p("table" text, "column" text) WHERE to_regclass(p.table) = coalesce(pg_partition_root(a.attrelid), a.attrelid) AND p.column = a.attname)),
own_type AS (SELECT t.* FROM o, pg_type t WHERE (t.tableoid, t.oid) = (o.class, o.id)),
own_class AS (SELECT c.* FROM o, pg_class c WHERE (c.tableoid, c.oid) = (o.class, o.id)),
own_column AS (
  SELECT a.*, t.typstorage,
         format('%I %s', a.attname, format_type(a.atttypid, a.atttypmod)) AS typed,
         CASE WHEN a.attcollation <> t.typcollation THEN ' COLLATE ' || a.attcollation::regcollation END AS collated
  FROM (SELECT k.* FROM kept_column k, own_class c WHERE k.attrelid = c.oid
        UNION ALL SELECT a.* FROM pg_attribute a, own_type t WHERE a.attrelid = t.typrelid AND a.attnum > 0 AND NOT a.attisdropped) a
  JOIN pg_type t ON t.oid = a.atttypid),
piece(class, id, part) AS (
  SELECT class, id, 0 FROM o
  UNION ALL SELECT 'pg_class'::regclass, attrelid, attnum FROM own_column
  UNION ALL SELECT d.tableoid, d.oid, 0 FROM own_column a JOIN pg_attrdef d ON (d.adrelid, d.adnum) = (a.attrelid, a.attnum)
  UNION ALL SELECT k.tableoid, k.oid, 0 FROM own_column a JOIN pg_constraint k ON k.conrelid = a.attrelid AND k.contype = 'n' AND k.convalidated AND k.conkey[1] = a.attnum
  UNION ALL SELECT r.tableoid, r.oid, 0 FROM own_class c JOIN pg_rewrite r ON r.ev_class = c.oid WHERE EXISTS (SELECT FROM own_column)
  UNION ALL SELECT k.tableoid, k.oid, 0 FROM own_type t JOIN pg_constraint k ON k.contypid = t.oid AND k.contype = 'c'),
made(keyword, owner, acl, defaults, sql, body) AS (
  SELECT 'SCHEMA', nspowner, nspacl, 'n', format('CREATE SCHEMA %I;', nspname), NULL
  FROM o, pg_namespace n WHERE (n.tableoid, n.oid) = (o.class, o.id)

  UNION ALL
  SELECT 'TYPE', t.typowner, t.typacl, 'T', CASE t.typtype
    WHEN 'e' THEN format('CREATE TYPE %s AS ENUM (%s);', t.oid::regtype,
                         (SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid))
    WHEN 'c' THEN format('CREATE TYPE %s AS (%s);', t.oid::regtype, (SELECT string_agg(concat(typed, collated), ', ' ORDER BY attnum) FROM own_column))
    WHEN 'd' THEN concat(
      format('CREATE DOMAIN %s AS %s', t.oid::regtype, format_type(t.typbasetype, t.typtypmod)),
      (SELECT ' COLLATE ' || t.typcollation::regcollation FROM pg_type base WHERE base.oid = t.typbasetype AND base.typcollation <> t.typcollation),
      ' DEFAULT ' || pg_get_expr(t.typdefaultbin, 0), CASE WHEN t.typnotnull THEN ' NOT NULL' END, ';',
      (SELECT string_agg(format(E'\nALTER DOMAIN %s ADD CONSTRAINT %I %s;', t.oid::regtype, conname, pg_get_constraintdef(oid)), '' ORDER BY conname)
       FROM pg_constraint WHERE contypid = t.oid AND contype = 'c'))
    WHEN 'r' THEN (
      SELECT format('CREATE TYPE %s AS RANGE (%s);', t.oid::regtype, concat_ws(', ',
               'SUBTYPE = ' || r.rngsubtype::regtype, 'MULTIRANGE_TYPE_NAME = ' || r.rngmultitypid::regtype,
               (SELECT format('SUBTYPE_OPCLASS = %s.%I', opcnamespace::regnamespace, opcname) FROM pg_opclass WHERE oid = r.rngsubopc AND NOT opcdefault),
               'COLLATION = ' || nullif(r.rngcollation, 0)::regcollation, 'SUBTYPE_DIFF = ' || nullif(r.rngsubdiff::oid, 0)::regproc))
      FROM pg_range r WHERE r.rngtypid = t.oid AND r.rngcanonical = 0) END, NULL
  FROM own_type t

  UNION ALL
  SELECT 'ROUTINE', p.proowner, p.proacl, 'f',
         CASE WHEN p.prokind IN ('f', 'p') AND l.lanpltrusted
              THEN regexp_replace(rtrim(pg_get_functiondef(p.oid), E'\n'), '^CREATE OR REPLACE', 'CREATE') || ';'
              ELSE (${aggregate}) END,
         CASE WHEN l.lanname NOT IN ('c', 'internal') THEN p.prosrc END
  FROM o, pg_proc p JOIN pg_language l ON l.oid = p.prolang WHERE (p.tableoid, p.oid) = (o.class, o.id)

  -- The column that holds an ICU locale has had three names.
  UNION ALL
  SELECT 'COLLATION', c.collowner, NULL, NULL, format('CREATE COLLATION %s (%s);', c.oid::regcollation, concat_ws(', ',
           'PROVIDER = ' || CASE c.collprovider WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END,
           'LOCALE = ' || quote_literal(coalesce(j ->> 'colllocale', j ->> 'colliculocale')), 'RULES = ' || quote_literal(j ->> 'collicurules'),
           'LC_COLLATE = ' || quote_literal(c.collcollate), 'LC_CTYPE = ' || quote_literal(c.collctype),
           'DETERMINISTIC = ' || c.collisdeterministic)), NULL
  FROM o, pg_collation c, to_jsonb(c) j WHERE (c.tableoid, c.oid) = (o.class, o.id)

  -- A sequence gets its other options on each shard. An identity column makes its own.
  UNION ALL
  SELECT 'SEQUENCE', c.relowner, c.relacl, 's',
         CASE WHEN EXISTS (SELECT FROM pg_depend d JOIN kept_column k ON (k.attrelid, k.attnum) = (d.refobjid, d.refobjsubid)
                           WHERE (d.classid, d.objid, d.deptype) = ('pg_class'::regclass, c.oid, 'i')) THEN ''
              ELSE format('CREATE SEQUENCE %s AS %s;', c.oid::regclass, s.seqtypid::regtype) END, NULL
  FROM own_class c JOIN pg_sequence s ON s.seqrelid = c.oid

  UNION ALL
  SELECT 'TABLE', c.relowner, c.relacl, 'r', concat(
    format(E'CREATE TABLE %s (\n  %s)', c.oid::regclass, (
      SELECT string_agg(concat(a.typed, a.collated,
               CASE WHEN a.attidentity <> '' AND NOT c.relispartition THEN format(' GENERATED %s AS IDENTITY (SEQUENCE NAME %s)',
                           CASE a.attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END, pg_get_serial_sequence(c.oid::regclass::text, a.attname))
                    WHEN a.attgenerated <> '' THEN format(' GENERATED ALWAYS AS (%s) %s',
                           pg_get_expr(d.adbin, d.adrelid), CASE a.attgenerated WHEN 's' THEN 'STORED' ELSE 'VIRTUAL' END)
                    ELSE ' DEFAULT (' || pg_get_expr(d.adbin, d.adrelid) || ')' END,
               CASE WHEN a.attnotnull AND k.convalidated IS NOT FALSE THEN concat(
                 ' CONSTRAINT ' || quote_ident(nullif(k.conname::text, c.relname || '_' || a.attname || '_not_null')), ' NOT NULL',
                 CASE WHEN k.connoinherit THEN ' NO INHERIT' END) END), E',\n  ' ORDER BY a.attnum)
      FROM own_column a
      LEFT JOIN pg_attrdef d ON (d.adrelid, d.adnum) = (a.attrelid, a.attnum)
      LEFT JOIN pg_constraint k ON k.conrelid = a.attrelid AND k.contype = 'n' AND k.conkey[1] = a.attnum)),
    ' PARTITION BY ' || pg_get_partkeydef(c.oid),
    (SELECT format(' USING %I', amname) FROM pg_am WHERE oid = c.relam AND amname <> 'heap'),
    (SELECT ' WITH (' || string_agg(format('%s%I = %L', r.prefix, option_name, option_value), ', ') || ')'
     FROM (VALUES ('', c.oid), ('toast.', c.reltoastrelid)) r(prefix, id) JOIN pg_class holder ON holder.oid = r.id, pg_options_to_table(holder.reloptions)),
    ';',
    (SELECT format(E'\nALTER TABLE %s ATTACH PARTITION %s %s;', inhparent::regclass, c.oid::regclass, pg_get_expr(c.relpartbound, c.oid))
     FROM pg_inherits WHERE inhrelid = c.oid),
    (SELECT string_agg(format(E'\nALTER TABLE %s ALTER %I SET %s;', c.oid::regclass, a.attname, setting), '' ORDER BY a.attnum, setting)
     FROM own_column a, unnest(ARRAY[
       CASE WHEN a.attstorage <> a.typstorage THEN 'STORAGE ' || CASE a.attstorage WHEN 'p' THEN 'PLAIN' WHEN 'e' THEN 'EXTERNAL' WHEN 'm' THEN 'MAIN' ELSE 'EXTENDED' END END,
       'COMPRESSION ' || CASE a.attcompression WHEN 'p' THEN 'pglz' WHEN 'l' THEN 'lz4' END,
       'STATISTICS ' || nullif(a.attstattarget, -1),
       -- The other options are the server's own notes, such as pg_attver, which it lets nobody set.
       (SELECT '(' || string_agg(option, ', ') || ')' FROM unnest(a.attoptions) option WHERE starts_with(option, 'n_distinct'))]) setting WHERE setting IS NOT NULL),
    E'\nALTER TABLE ' || c.oid::regclass || ' REPLICA IDENTITY ' || CASE c.relreplident WHEN 'f' THEN 'FULL;' WHEN 'n' THEN 'NOTHING;' END,
    CASE WHEN c.relrowsecurity THEN format(E'\nALTER TABLE %s ENABLE ROW LEVEL SECURITY;', c.oid::regclass) END,
    CASE WHEN c.relforcerowsecurity THEN format(E'\nALTER TABLE %s FORCE ROW LEVEL SECURITY;', c.oid::regclass) END), NULL
  FROM own_class c WHERE c.relkind IN ('r', 'p') AND EXISTS (SELECT FROM own_column)

  UNION ALL
  SELECT 'TABLE', c.relowner, c.relacl, 'r', concat(
    'CREATE ', CASE c.relkind WHEN 'm' THEN 'MATERIALIZED ' END, 'VIEW ', c.oid::regclass,
    (SELECT ' WITH (' || string_agg(format('%I = %L', option_name, option_value), ', ') || ')'
     FROM pg_options_to_table(c.reloptions)),
    E' AS\n', rtrim(pg_get_viewdef(c.oid), ';'), CASE c.relkind WHEN 'm' THEN ' WITH NO DATA' END, ';',
    (SELECT string_agg(format(E'\nALTER VIEW %s ALTER %I SET DEFAULT %s;', c.oid::regclass, a.attname,
                              pg_get_expr(d.adbin, d.adrelid)), '' ORDER BY a.attnum)
     FROM own_column a JOIN pg_attrdef d ON (d.adrelid, d.adnum) = (a.attrelid, a.attnum)),
    (SELECT string_agg(E'\n' || pg_get_ruledef(oid), '' ORDER BY rulename)
     FROM pg_rewrite WHERE ev_class = c.oid AND rulename <> '_RETURN')), NULL
  FROM own_class c WHERE c.relkind IN ('v', 'm') AND EXISTS (SELECT FROM own_column))
SELECT named.type, named.identity, named.schema, found.object_names AS names, found.object_args AS arguments,
       o.class = 'pg_class'::regclass AND named.type <> 'sequence' AS holds_rows,
       made.keyword, made.sql, made.body, nullif(pg_get_userbyid(made.owner), current_user) AS owner,
       ${comments} AS comments,
       (SELECT coalesce(json_agg(g ORDER BY g.role, g.column, g.privilege), '[]') FROM (
          SELECT DISTINCT CASE WHEN x.grantee <> 0 THEN pg_get_userbyid(x.grantee) END AS role, x.privilege_type AS privilege, held.column, x.is_grantable AS grantable
          FROM (SELECT made.acl, NULL UNION ALL SELECT attacl, attname FROM own_column) held(acl, "column"), aclexplode(held.acl) x
          WHERE x.grantee <> made.owner) g) AS grants,
       made.defaults IN ('f', 'T') AND made.acl IS NOT NULL AS closed_to_public,
       (SELECT json_build_object('catalog', refclassid::regclass, 'id', refobjid::bigint) FROM pg_depend
        WHERE (classid, objid, objsubid) = (o.class, o.id, 0) AND (deptype = 'e' OR deptype = 'i' AND named.type <> 'sequence')
        ORDER BY deptype LIMIT 1) AS part_of,
       ${needs}::jsonb || coalesce((SELECT jsonb_agg(jsonb_build_object('catalog', 'pg_class', 'id', inhparent::bigint)) FROM own_class c JOIN pg_inherits ON inhrelid = c.oid
                                    WHERE c.relispartition), '[]') AS needs,
       (SELECT pg_partition_root(oid)::text FROM own_class WHERE relispartition) AS partition_of
FROM o LEFT JOIN made ON true, pg_identify_object(o.class, o.id, 0) named, pg_identify_object_as_address(o.class, o.id, 0) found

-- name: aggregate
-- Of the function p. Null for one that is ordered, or has a mode for moving frames.
SELECT format('CREATE AGGREGATE %s.%I(%s) (%s);', p.pronamespace::regnamespace, p.proname,
  coalesce(nullif(pg_get_function_arguments(p.oid), ''), '*'), concat_ws(', ',
    'SFUNC = ' || aggtransfn::text, 'STYPE = ' || aggtranstype::regtype, 'SSPACE = ' || nullif(aggtransspace, 0),
    'INITCOND = ' || quote_literal(agginitval), 'FINALFUNC = ' || nullif(aggfinalfn::oid, 0)::regproc,
    CASE WHEN aggfinalextra THEN 'FINALFUNC_EXTRA' END, 'COMBINEFUNC = ' || nullif(aggcombinefn::oid, 0)::regproc,
    'PARALLEL = ' || CASE p.proparallel WHEN 's' THEN 'SAFE' WHEN 'r' THEN 'RESTRICTED' END))
FROM pg_aggregate WHERE aggfnoid = p.oid AND aggkind = 'n' AND aggmtransfn = 0 AND aggsortop = 0 AND aggfinalmodify = 'r'
  AND aggtranstype <> 'internal'::regtype

-- name: attachments
-- What hangs on a table, and can be added once the table is there. 'after' follows 'sql'. Of what a partition has from its
-- table, only the indexes are listed: they have names and settings of their own, and the table's index takes them over.
WITH t AS (SELECT * FROM pg_class WHERE oid = ?::regclass),
attached(kind, class, id, index, name, sql, after, valid, roles) AS (
  SELECT CASE k.contype WHEN 'f' THEN 'foreign_key' WHEN 'c' THEN 'check' WHEN 'n' THEN 'check' ELSE 'unique' END,
         k.tableoid, k.oid, CASE WHEN k.contype <> 'f' THEN k.conindid END, k.conname::text,
         format('ALTER TABLE %s ADD CONSTRAINT %I %s;', t.oid::regclass, k.conname, pg_get_constraintdef(k.oid)),
         (SELECT 'ALTER INDEX ' || oid::regclass || ' SET (' || array_to_string(reloptions, ', ') || ');' FROM pg_class WHERE oid = k.conindid AND k.contype IN ('p', 'u')),
         k.convalidated, '{}'::text[]
  FROM t JOIN pg_constraint k ON k.conrelid = t.oid AND (k.conparentid = 0 AND k.coninhcount = 0 OR k.contype IN ('p', 'u', 'x'))
    AND k.contype <> 't' AND NOT (k.contype = 'n' AND k.convalidated)
  UNION ALL
  SELECT CASE WHEN i.indisunique THEN 'unique' ELSE 'index' END, c.tableoid, c.oid, c.oid, c.relname, 
         -- The remark also keeps CONCURRENTLY from being put in, which a partitioned table does not take.
         CASE c.relkind WHEN 'I' THEN E'-- This only takes over the indexes of the partitions.\n' ELSE '' END ||
         replace(pg_get_indexdef(c.oid), format(' ON ONLY %s ', t.oid::regclass), format(' ON %s ', t.oid::regclass)) || ';', NULL, i.indisvalid, '{}'
  FROM t JOIN pg_index i ON i.indrelid = t.oid JOIN pg_class c ON c.oid = i.indexrelid AND c.relname !~ '^switchback_rows_'
  WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = c.oid AND contype IN ('p', 'u', 'x'))
  UNION ALL
  SELECT 'trigger', g.tableoid, g.oid, NULL, g.tgname, pg_get_triggerdef(g.oid) || ';',
         'ALTER TABLE ' || t.oid::regclass || CASE g.tgenabled WHEN 'D' THEN ' DISABLE' WHEN 'A' THEN ' ENABLE ALWAYS' WHEN 'R' THEN ' ENABLE REPLICA' END
           || format(' TRIGGER %I;', g.tgname), true, '{}'
  FROM t JOIN pg_trigger g ON g.tgrelid = t.oid AND NOT g.tgisinternal AND g.tgparentid = 0 JOIN pg_proc p ON p.oid = g.tgfoid JOIN pg_namespace n ON n.oid = p.pronamespace
  WHERE n.nspname !~ ${ours}
  UNION ALL
  SELECT 'policy', p.tableoid, p.oid, NULL, p.polname,
         concat(format('CREATE POLICY %I ON %s AS %s FOR %s TO %s', p.polname, t.oid::regclass,
                       CASE WHEN p.polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END,
                       CASE p.polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' ELSE 'ALL' END,
                       coalesce(r.list, 'PUBLIC')),
                ' USING (' || pg_get_expr(p.polqual, t.oid) || ')', ' WITH CHECK (' || pg_get_expr(p.polwithcheck, t.oid) || ')', ';'),
         NULL, true, coalesce(r.names, '{}')
  FROM t JOIN pg_policy p ON p.polrelid = t.oid,
       LATERAL (SELECT string_agg(quote_ident(rolname), ', ' ORDER BY rolname) AS list, array_agg(rolname::text ORDER BY rolname) AS names
                FROM pg_roles WHERE oid = ANY (p.polroles)) r
  UNION ALL
  SELECT 'statistics', s.tableoid, s.oid, NULL, s.stxname, pg_get_statisticsobjdef(s.oid) || ';',
         format('ALTER STATISTICS %s.%I SET STATISTICS ', s.stxnamespace::regnamespace, s.stxname) || nullif(s.stxstattarget, -1) || ';', true, '{}'
  FROM t JOIN pg_statistic_ext s ON s.stxrelid = t.oid)
SELECT a.kind, coalesce(pg_partition_root(t.oid), t.oid)::text AS table, t.oid::regclass::text AS relation, t.relkind = 'p' AS partitioned, a.name,
       (SELECT above.relid::text FROM pg_partition_ancestors(a.index) WITH ORDINALITY above(relid, n) JOIN pg_index ON indexrelid = above.relid
        WHERE above.n > 1 AND indisvalid ORDER BY above.n DESC LIMIT 1) AS part_of,
       format('%s.%I', t.relnamespace::regnamespace, a.name) AS qualified_name, a.sql, a.valid, a.roles,
       concat_ws(E'\n', a.after,
                 CASE WHEN i.indisclustered THEN format('ALTER TABLE %s CLUSTER ON %I;', t.oid::regclass, a.name) END,
                 CASE WHEN i.indisreplident THEN format('ALTER TABLE %s REPLICA IDENTITY USING INDEX %I;', t.oid::regclass, a.name) END,
                 (SELECT string_agg(format('ALTER INDEX %s ALTER %s SET STATISTICS %s;', attrelid::regclass, attnum, attstattarget), E'\n' ORDER BY attnum)
                  FROM pg_attribute WHERE attrelid = a.index AND attstattarget >= 0),
                 details.comments) AS after,
       details.columns, details.needs,
       ARRAY(SELECT coalesce(attname, '') FROM unnest(coalesce(f.conkey, (i.indkey::smallint[])[0:i.indnkeyatts - 1])) WITH ORDINALITY u(attnum, n)
             LEFT JOIN pg_attribute c ON (c.attrelid, c.attnum) = (t.oid, u.attnum)
               AND NOT EXISTS (SELECT FROM pg_constraint x JOIN pg_operator o ON o.oid = x.conexclop[n] WHERE (x.tableoid, x.oid) = (a.class, a.id) AND oprname <> '=')
             ORDER BY n) AS key,
       i.indpred IS NULL AND (SELECT amname = 'btree' FROM pg_class c JOIN pg_am m ON m.oid = c.relam WHERE c.oid = a.index) AS orders_every_row,
       coalesce(pg_partition_root(f.confrelid), f.confrelid)::text AS parent,
       ARRAY(SELECT attname FROM unnest(f.confkey) WITH ORDINALITY u(attnum, n) JOIN pg_attribute c ON (c.attrelid, c.attnum) = (f.confrelid, u.attnum) ORDER BY n) AS parent_key,
       f.confdeltype IN ('c', 'n', 'd') OR f.confupdtype IN ('c', 'n', 'd') AS cascades
FROM t, attached a
LEFT JOIN pg_index i ON i.indexrelid = a.index
LEFT JOIN pg_constraint f ON a.kind = 'foreign_key' AND f.oid = a.id,
LATERAL (
  WITH piece(class, id, part) AS (SELECT a.class, a.id, 0 UNION SELECT 'pg_class'::regclass, a.index, 0)
  SELECT ${comments} AS comments, ${needs} AS needs,
         ARRAY(SELECT DISTINCT attname FROM piece JOIN pg_depend d ON (d.classid, d.objid) = (piece.class, piece.id)
               JOIN pg_attribute c ON (c.attrelid, c.attnum) = (d.refobjid, d.refobjsubid)
               WHERE d.refclassid = 'pg_class'::regclass AND d.refobjid = t.oid ORDER BY 1) AS columns) details
ORDER BY a.name COLLATE "C", a.kind

-- name: with_partitions
SELECT coalesce(relid, t)::text FROM (SELECT ?::regclass) named(t) LEFT JOIN pg_partition_tree(t) ON true ORDER BY level, relid::text COLLATE "C"

-- name: mentioned
-- The objects that these names could mean. The server itself does not record what a function's body uses.
SELECT DISTINCT x.class::regclass AS catalog, x.id::bigint
FROM json_to_recordset(?::json) m(schema name, name name, called boolean),
LATERAL (SELECT tableoid, oid, pronamespace FROM pg_proc p WHERE m.called AND proname = m.name
           AND (m.schema IS NOT NULL OR NOT EXISTS (
             SELECT FROM pg_proc WHERE (proname, proargtypes, pronamespace) = (p.proname, p.proargtypes, 'pg_catalog'::regnamespace)))
         UNION ALL SELECT tableoid, oid, typnamespace FROM pg_type WHERE typname = m.name AND typrelid = 0
         UNION ALL SELECT tableoid, oid, collnamespace FROM pg_collation WHERE collname = m.name
         UNION ALL SELECT tableoid, oid, relnamespace FROM pg_class WHERE relname = m.name AND relkind NOT IN ('i', 'I')) x(class, id, schema)
JOIN pg_namespace n ON n.oid = x.schema
WHERE x.id >= 16384 AND n.nspname !~ ${ours} AND coalesce(n.nspname = m.schema, n.nspname = ANY (?::text[]))

-- name: of_column
SELECT class::regclass AS catalog, id::bigint
FROM (VALUES ('pg_type', ?::regtype::oid), ('pg_collation', ?::text::regcollation::oid)) x(class, id) WHERE id >= 16384

-- name: find
SELECT classid::regclass AS catalog, objid::bigint AS id FROM pg_get_object_address(?, ?::text[], ?::text[])

-- name: return_if_there
BEGIN
  PERFORM pg_get_object_address(${type}, ${names}, ${arguments});
  RETURN;
EXCEPTION WHEN undefined_object OR undefined_function OR invalid_schema_name THEN NULL;
END;

-- name: owned_sequences
SELECT json_build_object('catalog', 'pg_class', 'id', s.oid::bigint) AS sequence, a.attname AS column,
       CASE WHEN d.deptype = 'a' THEN format('ALTER SEQUENCE %s OWNED BY %s.%I;', s.oid::regclass, a.attrelid::regclass, a.attname) ELSE '' END AS sql
FROM pg_depend d JOIN pg_class s ON (s.tableoid, s.oid) = (d.classid, d.objid) AND s.relkind = 'S'
JOIN pg_attribute a ON (a.attrelid, a.attnum) = (d.refobjid, d.refobjsubid)
WHERE d.refclassid = 'pg_class'::regclass AND d.refobjid = ?::regclass ORDER BY a.attnum, s.relname
