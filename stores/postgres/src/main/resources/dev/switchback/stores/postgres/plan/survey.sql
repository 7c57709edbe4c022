-- What the planning of a move asks of both stores, apart from definitions.

-- name: database
-- The column that holds an ICU locale has had two names.
SELECT pg_encoding_to_char(d.encoding) AS encoding,
       CASE d.datlocprovider
         WHEN 'c' THEN regexp_replace(regexp_replace(d.datcollate, '^POSIX$', 'C'), 'utf-?8', 'UTF-8', 'i')
         WHEN 'b' THEN j ->> 'datlocale'
         ELSE concat_ws(' ', 'ICU', coalesce(j ->> 'datlocale', j ->> 'daticulocale'), j ->> 'daticurules') END AS collation,
       coalesce(pg_database_collation_actual_version(d.oid), '') AS collation_version,
       -- How the default collation sorts each pair of ASCII characters, and the Latin, Greek and Cyrillic letters.
       (SELECT md5(string_agg(word, '' ORDER BY word))
        FROM (SELECT chr(a) || chr(b) FROM generate_series(32, 126) a, generate_series(32, 126) b
              UNION ALL
              SELECT chr(c) FROM unnest('{160,913,945,1024}'::integer[], '{383,929,969,1119}'::integer[]) letters(first, last), generate_series(first, last) c
              WHERE getdatabaseencoding() = 'UTF8') sample(word)) AS ordering,
       current_setting('server_version_num')::integer / 10000 AS release,
       quote_ident(d.datname) AS name, coalesce(shobj_description(d.oid, 'pg_database'), '') AS comment
FROM pg_database d, to_jsonb(d) j WHERE d.datname = current_database()

-- name: sorted_by_default
SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass AND attcollation = 'pg_catalog.default'::regcollation AND NOT attisdropped ORDER BY attnum

-- name: roles
SELECT rolname AS name, pg_has_role(oid, 'USAGE') AND pg_has_role(oid, CASE
         WHEN current_setting('server_version_num')::integer < 160000 THEN 'MEMBER' ELSE 'SET' END) AS ours
FROM pg_roles

-- name: mends
SELECT 'role ' || rolname, ${createRole} FROM pg_roles
UNION ALL
SELECT format('extension %I', extname), format('CREATE EXTENSION %I SCHEMA %s', extname, extnamespace::regnamespace)
FROM pg_extension

-- name: may_not_create
SELECT EXISTS (SELECT FROM pg_namespace WHERE NOT has_schema_privilege(?::name, oid, 'CREATE') AND nspname = ?::name
               AND current_setting('is_superuser') = 'off')

-- name: sequence
SELECT s.seqincrement AS increment, s.seqmin AS min, s.seqmax AS max, s.seqstart AS start, s.seqcache AS cache, s.seqcycle AS cycles,
       pg_has_role(c.relowner, 'USAGE') AS ours
FROM pg_sequence s JOIN pg_class c ON c.oid = s.seqrelid WHERE c.oid = ?::regclass

-- name: holds
CASE coalesce(nullif(t.typbasetype, 0), t.oid)
  WHEN 'smallint'::regtype THEN 32767 WHEN 'integer'::regtype THEN 2147483647 WHEN 'bigint'::regtype THEN 9223372036854775807
  WHEN 'numeric'::regtype THEN least(9223372036854775807, 10::numeric ^ (
    SELECT (m >> 16) - (m & 65535) FROM (SELECT nullif(greatest(a.atttypmod, t.typtypmod), -1) - 4) given(m)) - 1)::bigint END

-- name: holders
-- These columns, and all that refer to them through any number of foreign keys.
WITH RECURSIVE holder(relation, place, fed) AS (
  SELECT attrelid, attnum, fed FROM json_to_recordset(?::json) given(relation regclass, name name, fed boolean)
  JOIN pg_attribute ON (attrelid, attname) = (relation, name)
  UNION
  SELECT conrelid, conkey[array_position(confkey, place)], false FROM holder JOIN pg_constraint ON confrelid = relation AND place = ANY (confkey))

-- name: widths
${holders}
SELECT format('%s.%I', relation::regclass, attname) AS label, holds, fed
FROM holder JOIN pg_attribute a ON (attrelid, attnum) = (relation, place) JOIN pg_type t ON t.oid = atttypid, LATERAL (SELECT ${holds} AS holds) h
WHERE holds IS NOT NULL ORDER BY 1

-- name: checks_of_holders
-- The rules that read such a column, each with the other columns that it may read. A domain's checks are made by the cast.
${holders}
SELECT DISTINCT format(rule.label, named.identity) AS label, named.identity AS table, quote_ident(attname) AS column, rule.type, rule.condition,
       rule.reads IS NULL AS partitions,
       ARRAY(SELECT relid::text FROM pg_partition_tree(relation) WHERE isleaf AND has_table_privilege(relid, 'SELECT') ORDER BY 1) AS leaves,
       ARRAY(SELECT quote_ident(o.attname) FROM pg_attribute o
             WHERE o.attrelid = relation AND o.attnum > 0 AND o.attnum <> place AND NOT o.attisdropped AND (o.attnum = ANY (rule.reads)) IS NOT FALSE) AS others
FROM holder JOIN pg_attribute a ON (attrelid, attnum) = (relation, place) JOIN pg_type t ON t.oid = atttypid,
     pg_identify_object('pg_class'::regclass, relation, 0) named, LATERAL (
  SELECT format('the check %I of %%s', replace(conname, '%', '%%')), format_type(atttypid, atttypmod), pg_get_expr(conbin, conrelid), conkey
  FROM pg_constraint WHERE conrelid = relation AND contype = 'c' AND place = ANY (conkey)
  UNION ALL
  SELECT 'the domain ' || replace(format_type(atttypid, NULL), '%', '%%'), format_type(atttypid, NULL), 'true', '{}' WHERE t.typtype = 'd'
  UNION ALL
  SELECT '%s', format_type(atttypid, atttypmod), string_agg(coalesce(pg_get_partition_constraintdef(relid), 'true'), ' OR ') FILTER (WHERE isleaf), NULL
  FROM pg_partition_tree(relation) LEFT JOIN pg_partitioned_table ON partrelid = relid
  HAVING bool_or(partstrat = 'l' OR partexprs IS NOT NULL OR level > 1) AND bool_or(isleaf)) rule(label, type, condition, reads)
WHERE ${holds} IS NOT NULL ORDER BY 1

-- name: comes_to_reject
-- Whether the rule takes some row with the present value, and not with that one.
SELECT EXISTS (SELECT FROM (${rows}) others
               WHERE (SELECT (${condition}) IS NOT FALSE FROM (SELECT ${present}::${type} AS ${column}, others.*) tried)
                 AND (SELECT (${condition}) IS FALSE FROM (SELECT ${value}::${type} AS ${column}, others.*) tried)),
       ${value}::${type}

-- name: some_rows
(SELECT ${others} FROM ${part} LIMIT ${most})

-- name: other_columns
${samples} UNION ALL SELECT ${others} FROM (SELECT) one LEFT JOIN ${table} ON false

-- name: without_a_partition
-- The tables with a level of ranges of such a column, none of which has the value.
${holders},
bounded AS MATERIALIZED (
  SELECT relation, level, regexp_match(pg_get_expr(c.relpartbound, c.oid), '^FOR VALUES FROM \(''?([^'',)]+).* TO \(''?([^'',)]+)') AS ends
  FROM holder JOIN pg_attribute a ON (attrelid, attnum) = (relation, place) JOIN pg_type t ON t.oid = atttypid,
       pg_partition_tree(relation) tree JOIN pg_class c ON c.oid = tree.relid
       JOIN pg_partitioned_table p ON p.partrelid = tree.parentrelid AND partstrat = 'r'
       JOIN pg_attribute k ON (k.attrelid, k.attnum) = (partrelid, partattrs[0])
  WHERE k.attname = a.attname AND ${holds} IS NOT NULL AND pg_partition_root(relation) = relation)
SELECT DISTINCT (pg_identify_object('pg_class'::regclass, relation, 0)).identity FROM bounded GROUP BY relation, level
HAVING NOT bool_or(ends IS NULL OR ${value} >= replace(replace(ends[1], 'MINVALUE', '-inf'), 'MAXVALUE', 'inf')::numeric
                               AND ${value} < replace(replace(ends[2], 'MINVALUE', '-inf'), 'MAXVALUE', 'inf')::numeric)

-- name: span
SELECT (SELECT last_value FROM ${name}), least(greatest(max(high), 0), 9223372036854775807)::bigint
FROM (${values}) seen

-- name: cap_sequence
DO $switchback$ BEGIN
  IF (SELECT seqmax FROM pg_sequence WHERE seqrelid = to_regclass(${literal})
        AND (pg_sequence_last_value(seqrelid) > ${max}) IS NOT TRUE) ${condition} THEN
    ALTER SEQUENCE ${name} MAXVALUE ${max};
  END IF;
END $switchback$;

-- name: if_trigger_exists
DO $switchback$ BEGIN
  IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = to_regclass(${table}) AND tgname = ${name}) THEN
${statements}
  END IF;
END $switchback$;

-- name: dependents
-- What stays behind and depends on the tables that move, or on their row types.
WITH moved AS (SELECT oid, reltype FROM pg_class WHERE oid = ANY (?::text[]::regclass[])),
uses AS (
  SELECT d.*, moved.oid AS moved FROM moved JOIN pg_depend d
  ON (d.refclassid, d.refobjid) IN (('pg_class'::regclass, moved.oid), ('pg_type'::regclass, moved.reltype)))
SELECT DISTINCT CASE WHEN k.contype = 'f' THEN 'foreign_key' WHEN v.oid IS NOT NULL THEN 'view' ELSE 'other' END AS kind,
       CASE WHEN k.contype = 'f' THEN format('foreign key %I on %s', k.conname, k.conrelid::regclass) ELSE named.type || ' ' || named.identity END AS label,
       u.moved::regclass::text AS table
FROM uses u
LEFT JOIN pg_constraint k ON (k.tableoid, k.oid) = (u.classid, u.objid)
LEFT JOIN pg_rewrite r ON (r.tableoid, r.oid) = (u.classid, u.objid)
LEFT JOIN pg_class v ON v.oid = r.ev_class AND v.relkind IN ('v', 'm'),
pg_identify_object(coalesce(v.tableoid, u.classid), coalesce(v.oid, u.objid), u.objsubid) named
WHERE u.deptype = 'n' AND coalesce(named.schema, '') !~ ('^"?' || substr(${ours}, 2)) AND coalesce(k.conparentid, 0) = 0
  AND NOT EXISTS (SELECT FROM uses own WHERE (own.classid, own.objid) = (u.classid, u.objid) AND own.deptype <> 'n')
ORDER BY 1, 2, 3

-- name: functions_naming
-- Functions whose text holds one of these words, with the triggers that run them on tables that stay.
SELECT (pg_identify_object(p.tableoid, p.oid, 0)).identity, p.prosrc AS body, p.prorettype = 'trigger'::regtype AS for_triggers,
       ARRAY(SELECT format('%I on %s', tgname, tgrelid::regclass) FROM pg_trigger
             WHERE tgfoid = p.oid AND tgparentid = 0 AND tgrelid <> ALL (?::text[]::regclass[]) ORDER BY 1) AS triggers
FROM pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace
WHERE p.oid >= 16384 AND n.nspname !~ ${ours} AND EXISTS (SELECT FROM unnest(?::text[]) word WHERE strpos(lower(p.prosrc), lower(word)) > 0)
ORDER BY 1

-- name: server_bound
-- What a table has that only makes sense on its own server.
WITH t AS (SELECT * FROM pg_class WHERE oid = ?::regclass)
SELECT format('the place of %s in the tablespace %I', c.oid::regclass, s.spcname)
FROM t, pg_class c JOIN pg_tablespace s ON s.oid = c.reltablespace
WHERE c.oid = ANY (t.oid || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = t.oid))
UNION SELECT format('the place of %s in the publication %I', t.oid::regclass, p.pubname)
FROM t, pg_publication_tables p WHERE (p.schemaname, p.tablename) = ((SELECT nspname FROM pg_namespace WHERE oid = t.relnamespace), t.relname)
UNION SELECT format('the %s security label of %s', l.provider, t.oid::regclass) FROM t JOIN pg_seclabel l ON (l.classoid, l.objoid) = ('pg_class'::regclass, t.oid)
UNION SELECT format('the tie of %s to the type %s', t.oid::regclass, t.reloftype::regtype) FROM t WHERE t.reloftype <> 0
ORDER BY 1

-- name: sample
SELECT cardinality(keys) AS size, ${records} AS records
FROM (SELECT keys[:coalesce(${fitting}, ${sample})] AS keys FROM ${code}.keys_between(NULL, NULL, ${sample}) keys OFFSET 0) sample

-- name: triggers_set_apart
SELECT format('%I on the partition %s', g.tgname, g.tgrelid::regclass)
FROM pg_partition_tree(?::regclass) p JOIN pg_trigger g ON g.tgrelid = p.relid JOIN pg_trigger above ON above.oid = g.tgparentid
WHERE g.tgenabled <> above.tgenabled AND g.tgname <> 'switchback_row' ORDER BY 1
