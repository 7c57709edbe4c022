-- Who draws from a sequence. Only a few exact forms count as storing its values as they are.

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

-- name: may_stay
-- Whether the old store may go on drawing from the sequence seqrelid: no moving column owns it, or something else names it.
(NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, refclassid) = ('pg_class'::regclass, seqrelid, classid) AND refobjid = ANY (${tables}))
 OR EXISTS (SELECT FROM pg_depend LEFT JOIN pg_attrdef d ON (d.tableoid, d.oid) = (classid, objid)
            WHERE (refclassid, refobjid) = ('pg_class'::regclass, seqrelid)
              AND (coalesce(pg_partition_root(adrelid), adrelid) = ANY (${tables})) IS NOT TRUE
              AND (pg_identify_object(classid, objid, 0)).identity !~ '\mswitchback[a-z]*_')
 OR EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_'
              AND (strpos(lower(prosrc), (SELECT lower(relname) FROM pg_class WHERE oid = seqrelid)) > 0
                   OR prosrc ~* 'pg_get_serial_sequence' AND prosrc ~* 'nextval')))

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
