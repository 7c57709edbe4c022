-- What Switchback asks of the system catalogs.

-- name: columns
-- Of the relation c.
SELECT coalesce(json_agg(json_build_object(
  'name', a.attname,
  -- A type keeps its schema's name if that is on the search path only for its operators, as keys.sql has it.
  'type', concat((SELECT t.typnamespace::regnamespace || '.' WHERE t.typnamespace::text = ANY (for_operators) AND pg_type_is_visible(t.oid)),
                 format_type(a.atttypid, a.atttypmod)),
  'base_type', (WITH RECURSIVE under(id, base) AS (SELECT t.oid, t.typbasetype UNION ALL SELECT oid, typbasetype FROM under JOIN pg_type ON oid = base)
                SELECT concat(CASE WHEN typnamespace::text = ANY (for_operators) AND pg_type_is_visible(id) THEN typnamespace::regnamespace || '.' END, format_type(id, -1))
                FROM under JOIN pg_type ON oid = id WHERE base = 0),
  'collation', (SELECT format('%s.%I', collnamespace::regnamespace, collname) FROM pg_collation WHERE oid = a.attcollation AND collname <> 'default'),
  'deterministic', NOT EXISTS (SELECT FROM pg_collation WHERE oid = a.attcollation AND NOT collisdeterministic),
  'not_null', ${neverNull},
  'generated', a.attgenerated <> '',
  'always_identity', a.attidentity = 'a',
  'owns_sequence', s.name IS NOT NULL,
  'default_value', CASE WHEN a.attidentity <> '' THEN format('nextval(%L)', s.name)
                        WHEN a.attgenerated = '' THEN coalesce(pg_get_expr(d.adbin, d.adrelid), pg_get_expr(t.typdefaultbin, 0)) END
  ) ORDER BY a.attnum), '[]')
FROM pg_attribute a
JOIN pg_type t ON t.oid = a.atttypid
LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum,
string_to_array(current_setting('switchback.operator_schemas', true), ' ') for_operators,
LATERAL (SELECT pg_get_serial_sequence(c.oid::regclass::text, a.attname) AS name) s
WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped

-- name: only_columns
SELECT (${columns}) FROM (SELECT ?::regclass::oid AS oid) c

-- name: table
SELECT json_build_object(
  'name', format('%I.%I', n.nspname, c.relname),
  'schema', n.nspname,
  'short_name', c.relname,
  'unsupported', (
    SELECT json_build_object('why', concat(CASE WHEN m.oid <> c.oid THEN format('has the partition %s, which ', m.oid::regclass) END, flaw.why), 'next', flaw.next)
    FROM pg_class m,
         (SELECT min(attname::text) FROM pg_attribute WHERE attrelid = c.oid AND attname = ANY ('{_limit,_link,_partition,_place,_present,_skip}')) reserved(name),
         LATERAL (VALUES
      (1, m.oid = c.oid AND m.relispartition, format('is a partition of %s', pg_partition_root(m.oid)), 'name the partitioned table instead'),
      (2, m.relkind NOT IN ('r', 'p'), 'is not a table', 'name the tables that hold the rows, on this server'),
      (3, m.relpersistence <> 'p', 'is unlogged or temporary, so a crash would empty it', format('run ALTER TABLE %s SET LOGGED', m.oid::regclass)),
      (4, c.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE m.oid IN (inhrelid, inhparent)), 'uses inheritance, which is not supported',
       'attach the children as partitions of a partitioned table, or part them with NO INHERIT'),
      (5, m.oid = c.oid AND ${hidesRows} AND pg_has_role(m.relowner, 'USAGE'),
       'forces row-level security, which would hide rows from the copy',
       format('run CREATE POLICY switchback ON %s TO %I USING (true) and keep restrictive policies off that role, or give it BYPASSRLS', m.oid::regclass, current_user)),
      (6, m.relhasrules AND EXISTS (SELECT FROM pg_rewrite WHERE ev_class = m.oid), 'has rules, which are not supported', 'replace them with triggers'),
      (7, NOT pg_has_role(m.relowner, 'USAGE'), format('is owned by %s, which the role %s is not a member of', m.relowner::regrole, current_user),
       format('run GRANT %s TO %I', m.relowner::regrole, current_user)),
      (8, reserved.name IS NOT NULL, format('has the column %s, whose name Switchback''s own SQL uses', reserved.name), 'rename it')) flaw(n, found, why, next)
    WHERE m.oid = ANY (tree.members || c.oid) AND flaw.found ORDER BY m.oid <> c.oid, flaw.n, m.oid LIMIT 1),
  'row_security', c.relrowsecurity,
  'partitioned', c.relkind = 'p',
  'partitions', (
    SELECT coalesce(json_agg(json_build_object('name', format('%s.%I', m.relnamespace::regnamespace, m.relname), 'leaf', m.relkind <> 'p') ORDER BY u.n), '[]')
    FROM unnest(tree.members) WITH ORDINALITY u(id, n) JOIN pg_class m ON m.oid = u.id),
  'partition_columns', ARRAY(
    SELECT DISTINCT a.attname FROM pg_depend d JOIN pg_attribute a ON (a.attrelid, a.attnum) = (d.objid, d.objsubid)
    WHERE c.relkind = 'p' AND d.classid = 'pg_class'::regclass AND d.objid = ANY (tree.members || c.oid) AND d.refobjid = d.objid AND d.deptype = 'i'),
  'columns', (${columns}),
  'indexes', (
    SELECT coalesce(json_agg(json_build_object('columns', k.names, 'key', i.indisunique AND k.not_null AND k.width = i.indnkeyatts,
                                               'primary', i.indisprimary, 'unique', i.indisunique AND k.width = i.indnkeyatts)
                             ORDER BY i.indisprimary DESC, i.indexrelid), '[]')
    FROM pg_index i,
    LATERAL (SELECT array_agg(a.attname ORDER BY u.n) AS names, bool_and(${neverNull}) AS not_null, count(*) AS width
             FROM unnest(i.indkey) WITH ORDINALITY u(attnum, n) JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = u.attnum
             WHERE u.n <= i.indnkeyatts) k
    WHERE i.indrelid = c.oid AND i.indisvalid AND i.indpred IS NULL AND i.indkey[0] <> 0),
  'foreign_keys', (
    SELECT coalesce(json_agg(json_build_object(
      'table', format('%I.%I', n.nspname, c.relname),
      'name', f.conname,
      'definition', pg_get_constraintdef(f.oid),
      'columns', (SELECT array_agg(attname ORDER BY array_position(f.conkey, attnum)) FROM pg_attribute WHERE attrelid = f.conrelid AND attnum = ANY (f.conkey)),
      'parent', (SELECT format('%I.%I', pn.nspname, p.relname) FROM pg_class p JOIN pg_namespace pn ON pn.oid = p.relnamespace WHERE p.oid = f.confrelid),
      'parent_columns', (SELECT array_agg(attname ORDER BY array_position(f.confkey, attnum)) FROM pg_attribute WHERE attrelid = f.confrelid AND attnum = ANY (f.confkey))
      ) ORDER BY f.oid), '[]')
    FROM pg_constraint f WHERE f.conrelid = c.oid AND f.contype = 'f' AND f.conparentid = 0),
  'deferred_constraints', ARRAY(SELECT conname FROM pg_constraint WHERE conrelid = c.oid AND condeferred),
  'triggers', ARRAY(SELECT tgname FROM pg_trigger WHERE tgrelid = c.oid AND NOT tgisinternal ORDER BY 1),
  'rows', (SELECT coalesce(sum(greatest(reltuples::bigint, pg_stat_get_live_tuples(oid))), 0) FROM pg_class WHERE oid = ANY (tree.members || c.oid) AND relkind <> 'p'))
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace,
     LATERAL (SELECT ARRAY(SELECT relid::oid FROM pg_partition_tree(c.oid) WHERE level > 0 ORDER BY level, relid::text COLLATE "C") AS members OFFSET 0) tree
WHERE c.oid = ANY (ARRAY(SELECT coalesce(to_regclass(name), to_regclass(quote_ident(name)))
                         FROM unnest(current_setting('switchback.table_names')::text[]) name))
ORDER BY format('%I.%I', n.nspname, c.relname) COLLATE "C"

-- name: hides_rows
-- A condition: row security may hide rows of the table m from the current role, or refuse its writes.
row_security_active(m.oid) AND NOT (
  SELECT bool_or(polpermissive AND polcmd = '*' AND lets_all_through) AND bool_and(polpermissive OR lets_all_through)
  FROM pg_policy, LATERAL (SELECT pg_get_expr(polqual, polrelid) IS NOT DISTINCT FROM 'true' AND coalesce(pg_get_expr(polwithcheck, polrelid), 'true') = 'true') p(lets_all_through)
  WHERE polrelid = m.oid AND EXISTS (SELECT FROM unnest(polroles) role WHERE role = 0 OR pg_has_role(role, 'USAGE'))) IS TRUE

-- name: never_null
-- Of the column a. From release 18 on, its NOT NULL rule may be NOT VALID, and leave the nulls from before.
(a.attnotnull AND NOT EXISTS (SELECT FROM pg_constraint rule
                              WHERE rule.conrelid = a.attrelid AND rule.contype = 'n' AND rule.conkey = ARRAY[a.attnum]
                                AND NOT rule.convalidated))

-- name: domains
-- An array of a domain becomes one of the type under it, unless that is an array too.
WITH RECURSIVE under(name, id, modifier, in_array, depth) AS (
  SELECT name, to_regtype(name)::oid, -1, false, 0 FROM unnest(?::text[]) name
  UNION ALL
  SELECT name, d.typbasetype, d.typtypmod, in_array OR d.oid <> t.oid, depth + 1
  FROM under JOIN pg_type t ON t.oid = id JOIN pg_type d ON d.typtype = 'd' AND (d.oid = t.oid OR d.oid = t.typelem AND d.typarray = t.oid)
  WHERE NOT (d.typcategory = 'A' AND d.oid <> t.oid))
SELECT DISTINCT ON (name) name, format_type(id, modifier) || CASE WHEN in_array THEN '[]' ELSE '' END FROM under WHERE depth > 0 ORDER BY name, depth DESC

-- name: enums
-- Of these types, the enums and their arrays, unless one of the tables has such a column in a unique or foreign key.
SELECT name, CASE WHEN t.typtype = 'e' THEN 'text' ELSE 'text[]' END
FROM unnest(?::text[]) name JOIN pg_type t ON t.oid = to_regtype(name)
JOIN pg_type e ON e.oid IN (t.oid, t.typelem) AND e.typtype = 'e'
WHERE NOT EXISTS (
  SELECT FROM pg_attribute WHERE attrelid = ANY (?::text[]::regclass[]) AND atttypid = t.oid
    AND (EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND indisunique AND attnum = ANY (indkey))
         OR EXISTS (SELECT FROM pg_constraint
                    WHERE conrelid = attrelid AND contype IN ('f', 'x') AND attnum = ANY (conkey))))

-- name: columns_used
SELECT format('%I.%I', n.nspname, c.relname) AS table, a.attname AS column
FROM pg_rewrite r
JOIN pg_depend d ON d.classid = 'pg_rewrite'::regclass AND d.objid = r.oid AND d.refclassid = 'pg_class'::regclass
JOIN pg_class c ON c.oid = d.refobjid AND c.oid <> r.ev_class
JOIN pg_namespace n ON n.oid = c.relnamespace
LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = d.refobjsubid
WHERE r.ev_class = ?::regclass

-- name: objects
-- Each object that a plan's SQL could add, alter or drop, with a mark that changes when it is altered.
WITH object(class, id, part, mark) AS (
  SELECT tableoid, oid, 0, concat_ws(' ', relname, relnamespace, relfilenode,
           CASE WHEN relkind = 'r' THEN pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid) END)
  FROM pg_class WHERE oid >= 16384 AND relkind <> 't' AND relnamespace <> 'pg_toast'::regnamespace
  UNION ALL SELECT 'pg_class'::regclass, attrelid, attnum, xmin::text FROM pg_attribute
            WHERE attrelid >= 16384 AND attnum > 0 AND NOT attisdropped AND attrelid IN (SELECT oid FROM pg_class WHERE relkind IN ('r', 'p'))
  UNION ALL SELECT tableoid, oid, 0, typname FROM pg_type WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid, 0, xmin::text FROM pg_proc WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid, 0, xmin::text FROM pg_trigger WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid, 0, xmin::text FROM pg_constraint WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid, 0, xmin::text FROM pg_policy
  UNION ALL SELECT tableoid, oid, 0, nspname FROM pg_namespace WHERE oid >= 16384 AND nspname NOT LIKE 'pg\_%'
  UNION ALL SELECT tableoid, oid, 0, extname FROM pg_extension
  UNION ALL SELECT tableoid, oid, 0, collname FROM pg_collation WHERE oid >= 16384)
SELECT class::bigint, id::bigint, part, mark FROM object

-- name: describe
-- 'belongs_to' lists the objects that take this one with them when they are dropped.
SELECT to_json(o) AS address, i.type, i.identity,
       CASE WHEN o.part > 0 THEN (SELECT identity FROM pg_identify_object(o.catalog::oid, o.id::oid, 0)) END AS table,
       (SELECT attname FROM pg_attribute WHERE o.part > 0 AND attrelid = o.id::oid AND attnum = o.part) AS column,
       CASE WHEN o.part > 0 THEN json_build_array(json_build_object('catalog', o.catalog, 'id', o.id, 'part', 0))
            ELSE (SELECT coalesce(json_agg(json_build_object('catalog', refclassid::bigint, 'id', refobjid::bigint, 'part', refobjsubid)), '[]')
                  FROM pg_depend WHERE classid = o.catalog::oid AND objid = o.id::oid AND objsubid = 0 AND deptype <> 'n') END AS belongs_to
FROM json_to_recordset(?::json) o(catalog bigint, id bigint, part integer), pg_identify_object(o.catalog::oid, o.id::oid, o.part) i
ORDER BY o.id DESC

-- name: drop_in_any_order
-- A function may need a table's row type, and another table that function. So what is still needed waits for a later pass.
DECLARE
  _left text[] := ${statements};
  _before integer;
  _statement text;
BEGIN
  WHILE _left <> '{}' LOOP
    _before := cardinality(_left);
    FOREACH _statement IN ARRAY _left LOOP
      BEGIN
        EXECUTE _statement;
        _left := array_remove(_left, _statement);
      EXCEPTION WHEN dependent_objects_still_exist THEN
        NULL;
      END;
    END LOOP;
    IF cardinality(_left) = _before THEN
      EXECUTE _left[1];
    END IF;
  END LOOP;
END

-- name: doomed
WITH doomed AS (
  SELECT t.id, (SELECT attnum FROM pg_attribute WHERE attrelid = t.id AND attname = p.column) AS part
  FROM json_to_recordset(?::json) p("table" text, "column" text),
       LATERAL (SELECT to_regclass(p.table)::oid UNION ALL SELECT inhrelid FROM pg_inherits WHERE pg_partition_root(inhrelid) = to_regclass(p.table)) t(id)),
uses AS (
  SELECT d.*, doomed.part IS NOT NULL AS on_column FROM doomed, pg_depend d
  WHERE d.refclassid = 'pg_class'::regclass AND d.refobjid = doomed.id AND d.refobjsubid = coalesce(doomed.part, d.refobjsubid))

-- name: dependents
-- What a DROP without CASCADE would stop at, and indexes or constraints that it would silently take from columns that stay.
${doomed}
SELECT DISTINCT CASE WHEN u.classid = 'pg_rewrite'::regclass
                     THEN (SELECT pg_describe_object('pg_class'::regclass, ev_class, 0) FROM pg_rewrite WHERE oid = u.objid)
                     ELSE pg_describe_object(u.classid, u.objid, u.objsubid) END
FROM (SELECT classid, objid, objsubid, deptype, on_column FROM uses
      UNION ALL
      SELECT classid, objid, objsubid, deptype, false FROM doomed, pg_class c, pg_depend d
      WHERE doomed.part IS NULL AND c.oid = doomed.id AND d.refclassid = 'pg_type'::regclass AND d.refobjid = c.reltype) u
WHERE NOT EXISTS (SELECT FROM pg_trigger g WHERE u.classid = 'pg_trigger'::regclass AND g.oid = u.objid AND g.tgname LIKE '%switchback\_%')
  AND NOT EXISTS (SELECT FROM pg_rewrite r JOIN pg_class v ON v.oid = r.ev_class
                  WHERE u.classid = 'pg_rewrite'::regclass AND r.oid = u.objid AND v.relnamespace = ${codeName}::regnamespace)
  AND CASE WHEN u.deptype = 'n'
           THEN NOT EXISTS (SELECT FROM uses own WHERE own.classid = u.classid AND own.objid = u.objid AND own.deptype <> 'n')
           ELSE u.on_column AND EXISTS (
             SELECT FROM pg_depend other
             WHERE other.classid = u.classid AND other.objid = u.objid AND other.deptype = 'a' AND other.refobjsubid > 0
               AND NOT EXISTS (SELECT FROM doomed WHERE id = other.refobjid AND part = other.refobjsubid)) END
ORDER BY 1

-- name: shared_sequences
-- Sequences that would go with a dropped column, though a column that stays draws from them.
${doomed}
SELECT format('%s.%I', s.relnamespace::regnamespace, s.relname) AS sequence, u.deptype = 'i' AS identity,
       d.adrelid::regclass::text AS table, a.attname AS column,
       a.atttypid = 'bigint'::regtype AS wide, t.relnamespace = s.relnamespace AND t.relowner = s.relowner AS can_own
FROM uses u
JOIN pg_class s ON u.classid = 'pg_class'::regclass AND s.oid = u.objid AND s.relkind = 'S'
JOIN pg_depend draw ON draw.refobjid = s.oid AND draw.classid = 'pg_attrdef'::regclass
JOIN pg_attrdef d ON d.oid = draw.objid
JOIN pg_class t ON t.oid = d.adrelid
JOIN pg_attribute a ON a.attrelid = d.adrelid AND a.attnum = d.adnum
WHERE NOT t.relispartition AND NOT EXISTS (SELECT FROM doomed WHERE id = d.adrelid AND coalesce(part, d.adnum) = d.adnum)

-- name: referred
-- The tables that stay, that we may lock, and that a foreign key which goes refers to.
${doomed}
SELECT DISTINCT format('%s.%I', t.relnamespace::regnamespace, t.relname)
FROM doomed JOIN pg_constraint k ON k.conrelid = doomed.id AND k.contype = 'f' AND (part IS NULL OR part = ANY (k.conkey))
JOIN pg_class t ON t.oid = k.confrelid
WHERE has_schema_privilege(t.relnamespace, 'USAGE') AND has_table_privilege(t.oid, 'UPDATE')
  AND NOT EXISTS (SELECT FROM doomed WHERE id = t.oid)
ORDER BY 1

-- name: holders
-- The transactions that hold our locks, the port's gate, or one of the tables in a mode that is in the way. Steps pass strangers by.
SELECT DISTINCT coalesce(l.pid, 0) AS pid, l.virtualtransaction AS transaction,
       coalesce('pid ' || l.pid || coalesce(' (' || nullif(concat_ws(', ', a.usename, nullif(a.application_name, '')), '') || ')', ''),
                'a prepared transaction') AS description
FROM pg_locks l LEFT JOIN pg_stat_activity a USING (pid)
WHERE l.granted AND l.pid IS DISTINCT FROM pg_backend_pid() AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database())
  AND (l.locktype = 'advisory' AND l.objsubid = 2 AND (l.classid::bigint, l.objid::bigint) IN ((${fenceLock}), (${carrierLock}), (${structureLock})) AND ${isAUser}
       OR l.relation IN (SELECT to_regclass(${stateName} || name) FROM unnest('{.fence_lock,.carrier_lock,.structure_lock}'::text[]) name) AND l.mode <> 'AccessShareLock'
       OR coalesce(pg_partition_root(l.relation), l.relation) IN (SELECT to_regclass(name) FROM unnest(?::text[]) name) AND (? OR l.mode NOT IN ('AccessShareLock', 'RowShareLock'))
       OR l.relation IN (SELECT to_regclass(gate || '.gate') FROM (${gates}) g)
          AND (? OR l.mode = 'RowExclusiveLock' AND to_regnamespace(${moveName}) IS NOT NULL) AND ${isAUser})
