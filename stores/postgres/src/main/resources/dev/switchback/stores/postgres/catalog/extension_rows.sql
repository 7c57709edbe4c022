-- The rows that extensions keep. An extension makes its own tables, which a superuser mostly owns, so no trigger of ours can carry them.

-- name: relations
-- Where an extension tells pg_dump which rows are its users', only those count.
-- A partition that was made later is no member, and goes with its table.
SELECT c.oid AS id, c.relkind, coalesce(e.extcondition[array_position(e.extconfig, c.oid)], e.extcondition[array_position(e.extconfig, d.objid)], '') AS condition
FROM pg_extension e
JOIN pg_depend d ON (d.refclassid, d.refobjid, d.classid, d.deptype) = (e.tableoid, e.oid, 'pg_class'::regclass, 'e')
CROSS JOIN LATERAL (SELECT d.objid UNION SELECT relid FROM pg_partition_tree(d.objid)) part(id)
JOIN pg_class c ON c.oid = part.id
WHERE (c.relkind = 'r' OR c.relkind = 'S' AND c.oid = ANY (e.extconfig))
  AND strpos(concat(obj_description(c.oid, 'pg_class'), obj_description(d.objid, 'pg_class')), 'switchback: stays') = 0

-- name: digests
-- A query for each. There is none for one that our role cannot read whole.
SELECT name, CASE
  WHEN NOT (has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(id, 'SELECT')) OR row_security_active(id) THEN NULL
  WHEN r.relkind = 'S' THEN format('SELECT concat(last_value, is_called) FROM %s', name)
  ELSE format('SELECT concat(count(*), '' '', sum(hashtextextended(ROW(t.*)::text COLLATE "C", 0)))
               FROM set_config(''TimeZone'', ''UTC'', true), (SELECT * FROM ONLY %s %s) t',
              name, condition) END AS query, r.relkind = 'S' AS sequence
FROM (${relations}) r JOIN pg_class c ON c.oid = id, format('%s.%I', relnamespace::regnamespace, relname) name ORDER BY 1
