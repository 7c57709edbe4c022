-- What is done with a sequence's values. Only a few exact forms count as storing them as they are.

-- name: assignment
-- NEW.a := nextval('s'), also in coalesce(NEW.a, ...), or SELECT nextval('s') INTO NEW.a. It gives a, s, s and a.
$re$(?ix) \mnew\.("[^"]+"|\w+) \s*:?=\s* (?:coalesce\s*\(\s*new\.\w+\s*,\s*)?
          nextval\s*\(\s*'([^']+)'(?:::regclass)?\s*\) \s*\)?\s*;
        | \mselect\s+ nextval\s*\(\s*'([^']+)'(?:::regclass)?\s*\) \s+into\s+(?:strict\s+)? new\.("[^"]+"|\w+) \s*;$re$

-- name: drawn
-- The columns that own a sequence, or that a default or a trigger fills from one. A plain one takes the values as they are.
SELECT s.oid AS sequence, a.attrelid, a.attnum, a.attname, a.atthasdef, uses.expression,
       CASE WHEN uses.plain THEN ${holds} END AS holds,
       CASE WHEN t.typcategory = 'S' THEN coalesce(nullif(greatest(a.atttypmod, t.typtypmod), -1) - 4, 1e9) END AS letters
FROM (SELECT objid, refobjid, refobjsubid, true, NULL FROM pg_depend
      WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass AND refobjsubid > 0
      UNION ALL
      SELECT d.refobjid, f.adrelid, f.adnum, expression ~ '^\(?nextval\([^(]*\)(\)::[a-z ]+)?$', expression
      FROM pg_depend d JOIN pg_attrdef f ON (f.tableoid, f.oid) = (d.classid, d.objid)
      JOIN pg_class c ON (c.tableoid, c.oid) = (d.refclassid, d.refobjid),
           LATERAL (SELECT CASE WHEN c.relkind = 'S' THEN pg_get_expr(f.adbin, 0) END) printed(expression)
      UNION ALL
      SELECT c.oid, g.tgrelid, field.attnum, true, 'nextval()'
      FROM pg_trigger g JOIN pg_proc p ON p.oid = g.tgfoid AND NOT g.tgisinternal AND p.prosrc ~* 'nextval'
                                        AND g.tgname NOT LIKE '%switchback\_%',
           regexp_matches(p.prosrc, ${assignment}, 'g') m, parse_ident(coalesce(m[2], m[3])) named,
           pg_attribute field, pg_class c
      WHERE (field.attrelid, field.attname) = (g.tgrelid, (parse_ident(coalesce(m[1], m[4])))[1])
        AND c.relname = named[cardinality(named)]
        AND (cardinality(named) = 1 OR c.relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = named[1]))
     ) uses(sequence, relation, attnum, plain, expression)
JOIN pg_class s ON s.oid = uses.sequence AND s.relkind = 'S'
JOIN pg_attribute a ON (a.attrelid, a.attnum) = (uses.relation, uses.attnum)
JOIN pg_type t ON t.oid = a.atttypid

-- name: draws
SELECT DISTINCT sequence::regclass::text, coalesce(pg_partition_root(attrelid), attrelid)::text AS table,
       attname AS column, holds
FROM (${drawn}) drawn ORDER BY 1, 2, 3, 4

-- name: computed
WITH RECURSIVE s AS (SELECT oid, relname FROM pg_class WHERE oid = to_regclass(?)),
drawn AS (SELECT * FROM (${drawn}) drawn WHERE sequence = (SELECT oid FROM s)),
-- The columns that get the values, also by a foreign key, as a partition's or an heir's, or under the same name in a view.
carriers(relation, name) AS (
  SELECT attrelid, attname FROM drawn
  UNION
  SELECT child.* FROM carriers JOIN pg_attribute a ON (a.attrelid, a.attname) = (relation, name), LATERAL (
    SELECT inhrelid, name FROM pg_inherits WHERE inhparent = relation
    UNION ALL
    SELECT conrelid, c.attname FROM pg_constraint
    JOIN pg_attribute c ON (c.attrelid, c.attnum) = (conrelid, conkey[array_position(confkey, a.attnum)])
    WHERE confrelid = relation
    UNION ALL
    SELECT ev_class, name FROM pg_depend JOIN pg_rewrite w ON (w.tableoid, w.oid) = (classid, objid) AND ev_type = '1'
    JOIN pg_class v ON v.oid = ev_class AND v.relnamespace::regnamespace::text !~ '^"?switchback'
    WHERE (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, relation, a.attnum)) child),
functions AS MATERIALIZED (
  SELECT tableoid AS class, oid, lower(prosrc) AS source FROM pg_proc p
  WHERE oid >= 16384 AND pronamespace::regnamespace::text !~ '^"?switchback' AND prorettype <> 'trigger'::regtype
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))),
-- The views and functions that read such a column.
readers(class, id, code, word) AS (
  SELECT code.*, name::text FROM carriers JOIN pg_class r ON r.oid = relation AND NOT r.relispartition, LATERAL (
    SELECT r.tableoid, r.oid, pg_get_viewdef(r.oid) WHERE r.relkind IN ('v', 'm')
    UNION ALL
    SELECT class, oid, source FROM functions
    WHERE CASE WHEN strpos(source, lower(r.relname)) > 0 THEN source ~* ('\m' || regexp_replace(r.relname, '(\W)', '\\\1', 'g') || '\M') END
    UNION ALL
    SELECT classid, objid, pg_get_function_sqlbody(objid)
    FROM pg_attribute a JOIN pg_depend ON (refclassid, refobjid, refobjsubid) = (r.tableoid, a.attrelid, a.attnum)
    WHERE (a.attrelid, a.attname) = (relation, name) AND (classid, objid) IN (SELECT class, oid FROM functions)) code),
-- Those, and the triggers and generated columns of those tables, each with every word that stands for the value in it.
words(class, id, part, code, word) AS (
  SELECT class, id, 0, code, word FROM readers
  UNION
  SELECT code.*, name::text FROM carriers JOIN pg_class r ON r.oid = relation, LATERAL (
    SELECT p.tableoid, p.oid, 0, p.prosrc FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid AND NOT tgisinternal
    WHERE tgrelid = relation OR (tgrelid IN (SELECT relation FROM carriers) AND strpos(p.prosrc, r.relname) > 0)
    UNION ALL
    SELECT r.tableoid, adrelid, adnum, pg_get_expr(adbin, adrelid)
    FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
    WHERE adrelid = relation AND attgenerated <> '' AND (relation, name) NOT IN (SELECT attrelid, attname FROM drawn)
    ) code
  UNION
  -- A variable that is assigned or selected from such a word, but not one that is only looked up by it.
  SELECT class, id, part, code, coalesce(m[1], m[4]) FROM words, regexp_matches(
    regexp_replace(code, '--[^\n]*', '', 'g'),
    $re$(?ix) (?:;|\m(?:declare|begin|then|else|loop)\M) \s* (?!(?:if|elsif|when|while|declare|begin)\M) (\w+)
              (?:\s+[\w\s.%(),]*(?::=|\mdefault\M) | \s*:?=) ([^;]*)
            | \mselect\M ([^;]*) \minto\s+(?:strict\s+)? (\w+)\M(?!\.)$re$, 'g') m
  WHERE regexp_replace(coalesce(m[2], m[3]), '\mfrom\M.*', '', 'i')
        ~* ('\m' || regexp_replace(word, '(\W)', '\\\1', 'g') || '\M')),
found(class, id, part) AS (
  -- Text with room for any number, alone or after a prefix, does as well as an integer.
  SELECT 'pg_class'::regclass::oid, attrelid, attnum::integer FROM drawn
  WHERE holds IS NULL AND CASE WHEN expression IS NULL THEN NOT atthasdef ELSE (
    expression ~ '^\(?(''[^'']*''::text \|\| )?\(?nextval\([^(]*\)(\)::[a-z ]+)?\)?$'
    AND letters >= 19 + length(coalesce(substring(expression FROM '''([^'']*)''::text'), ''))) IS NOT TRUE END
  UNION
  -- A generated column, or a trigger's assignment, that is computed from a column which holds the values.
  SELECT 'pg_class'::regclass, f.adrelid, f.adnum
  FROM drawn JOIN pg_depend d ON (d.refobjid, d.refobjsubid, d.deptype) = (attrelid, attnum, 'n')
  JOIN pg_attrdef f ON (f.tableoid, f.oid) = (d.classid, d.objid)
  UNION
  SELECT p.tableoid, p.oid, 0 FROM drawn JOIN pg_trigger ON tgrelid = attrelid JOIN pg_proc p ON p.oid = tgfoid,
       regexp_matches(regexp_replace(p.prosrc, ${assignment}, ';', 'g'),
                      '(?i)(?:;|\m(?:begin|then|else|loop))\s*(?:--[^\n]*\n\s*)*new\.\S+\s*:?=([^;]*\([^;]*)', 'g') m
  WHERE m[1] ~* ('\mnew\."?' || regexp_replace(attname, '(\W)', '\\\1', 'g') || '\M')
  UNION
  -- Any other code that cuts or folds the value, such as an UPDATE after the insert.
  SELECT class, id, part FROM words, concat('"?\m', regexp_replace(word, '(\W)', '\\\1', 'g'), '\M"?') pattern
  WHERE code ~* ('\m([lr]pad|left|right|substr|substring|to_char|mod)"?\s*\(([^;)]|\([^;()]*\))*' || pattern)
     OR regexp_replace(code, '''[^''\n]*''', '', 'g')
        ~* (pattern || '((\s*([-+*/#]\s*\w+|\)|::\w+))*\s*(%(?!(row)?type\M)|&)'
                    || '|\s*::\s*(smallint|int2|(var)?char(acter)?( varying)?\s*\())')
  UNION
  SELECT p.tableoid, p.oid, 0 FROM s, pg_proc p
  WHERE p.oid >= 16384 AND strpos(lower(p.prosrc), lower(s.relname)) > 0
    AND regexp_replace(regexp_replace(p.prosrc, ${assignment}, ';', 'g'), '\mperform\s+nextval\s*\([^()]*\)\s*;', ';', 'gi')
        ~* ('\m' || regexp_replace(s.relname, '(\W)', '\\\1', 'g') || '\M')
  UNION
  SELECT classid, objid, 0 FROM s JOIN pg_depend ON (refclassid, refobjid) = ('pg_class'::regclass, s.oid)
  WHERE classid IN ('pg_proc'::regclass, 'pg_type'::regclass) AND deptype = 'n')
SELECT DISTINCT holder.identity AS holder, named.identity AS label,
       (class, id) IN (SELECT class, id FROM readers) AS is_reader
FROM found, pg_identify_object(class, id, part) named,
     pg_identify_object(class, CASE WHEN part > 0 THEN coalesce(pg_partition_root(id), id) ELSE id END, 0) holder
ORDER BY 1, 2

-- name: fixed_widths
-- All code in the database that gives some number a width.
-- The value is not followed there, since it can come by any way, also through the application.
WITH code(class, id, part, text) AS (
  SELECT tableoid, oid, 0, coalesce(pg_get_function_sqlbody(oid), prosrc) FROM pg_proc
  WHERE oid >= 16384 AND pronamespace::regnamespace::text !~ '^"?switchback'
  UNION ALL
  SELECT 'pg_class'::regclass, adrelid, adnum, pg_get_expr(adbin, adrelid)
  FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE attgenerated <> ''
  UNION ALL
  SELECT tableoid, oid, 0, pg_get_viewdef(oid) FROM pg_class WHERE oid >= 16384 AND relkind IN ('v', 'm')),
cuts AS MATERIALIZED (
  SELECT class, id, part, coalesce(m[1]::integer, length(m[2]), length(m[3]), length(m[4])) AS digits
  FROM code, regexp_matches(text,
    $re$(?ix) \mlpad"?\s*\( (?:[^;(),] | \( (?:[^;()] | \( (?:[^;()] | \([^;()]*\))* \))* \))* , \s*(\d\d?)\M
            | ,\s*'(?:fm)?([09]+)'(?:::text)?\s*\)
            | '(0+)'(?:::text)?\s*\|\|
            | (?:% | \mmod\s*\((?:[^;(),] | \([^;()]*\))*,) \s*\(?1(0+)\M$re$, 'g') m
  WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class, id, 'e')))
SELECT DISTINCT named.identity AS label, (10::numeric ^ digits)::bigint AS too_wide
FROM cuts, pg_identify_object(class, id, part) named WHERE digits BETWEEN 4 AND 18 AND named.schema !~ '^switchback'
ORDER BY 1

-- name: all
SELECT oid::regclass::text FROM pg_class WHERE relkind = 'S' AND relpersistence <> 't'

-- name: called
-- Those in this schema that may have been drawn from, though nothing in the database uses or names them.
SELECT format('%I.%I', schemaname, sequencename) FROM pg_sequences JOIN pg_namespace n ON nspname = schemaname
JOIN pg_class c ON (relnamespace, relname) = (n.oid, sequencename)
WHERE schemaname = ? AND (last_value IS NOT NULL OR NOT has_sequence_privilege(c.oid, 'SELECT, USAGE'))
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = (c.tableoid, c.oid))
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid) AND deptype <> 'n')
  AND NOT EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND prorettype = 'trigger'::regtype
                    AND prosrc ~* ('nextval\s*\(\s*''([^'']*\.)?"?' || regexp_replace(sequencename, '(\W)', '\\\1', 'g') || '"?'''))
ORDER BY 1
