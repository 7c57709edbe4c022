-- pg_dump fails on the first table that it may not read, so whoever could dump a database before we came may read what we add.
-- Nobody gets more than that, whatever default privileges say.

-- name: our_relations
-- By way of pg_depend, because pg_class has no index that begins with the schema.
SELECT objid AS oid, refobjid AS schema FROM pg_depend
WHERE refclassid = 'pg_namespace'::regclass AND refobjid = ANY (${ourSchemas}) AND classid = 'pg_class'::regclass

-- name: locked_by_us
-- Those that this transaction has made or altered, and so can alter with no wait. An old row's xmin can look new.
SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = 'AccessExclusiveLock'

-- name: may_read
-- A condition on the role r: it sees every row of the tables, and so learns nothing from ours.
NOT EXISTS (SELECT FROM unnest(${tables}) name JOIN pg_class c ON c.oid = to_regclass(name)
            WHERE NOT has_table_privilege(r.oid, c.oid, 'SELECT') OR NOT has_schema_privilege(r.oid, c.relnamespace, 'USAGE')
               OR c.relrowsecurity AND NOT r.rolbypassrls AND NOT pg_has_role(r.oid, c.relowner, 'USAGE'))

-- name: admit
-- The owners of the tables and of the database, and a role that may read every table and write none of these.
SELECT format('GRANT USAGE ON SCHEMA %s TO %I;', ${stateName}, rolname) FROM pg_roles r
WHERE rolname !~ '^pg_' AND NOT has_schema_privilege(r.oid, to_regnamespace(${stateName}), 'USAGE') AND ${mayRead}
  AND (r.oid IN (SELECT datdba FROM pg_database WHERE datname = current_database() UNION SELECT relowner FROM pg_class WHERE oid = to_regclass((${tables})[1]))
       OR NOT has_table_privilege(r.oid, to_regclass((${tables})[1]), 'INSERT, UPDATE, DELETE') AND NOT EXISTS (
            SELECT FROM pg_class c WHERE c.relkind IN ('r', 'p') AND pg_relation_is_publishable(c.oid) AND NOT has_table_privilege(r.oid, c.oid, 'SELECT')
              AND c.relnamespace::regnamespace::text !~ '^"?switchback[a-z]*_'))

-- name: admitted
SELECT r.oid, r.rolname, ${mayRead} AS may_read FROM pg_namespace n, aclexplode(n.nspacl) x JOIN pg_roles r ON r.oid = x.grantee
WHERE n.oid = to_regnamespace(${stateName}) AND x.privilege_type = 'USAGE' AND x.grantee <> n.nspowner

-- name: readers
SELECT oid, rolname FROM (${admitted}) r WHERE may_read

-- name: grants
-- A role that may no longer read the dataset keeps the schemas, and so reads our tables again once it may.
SELECT format('GRANT USAGE ON SCHEMA %s TO %I; GRANT SELECT ON %s TO %2$I;', o.schema::regnamespace, r.rolname, o.oid::regclass)
FROM (${readers} OFFSET 0) r, LATERAL (SELECT * FROM (${ourRelations}) o WHERE r.oid IS NOT NULL OFFSET 0) o
WHERE (SELECT relkind FROM pg_class WHERE oid = o.oid) IN ('r', 'p', 'S')
  AND NOT (has_table_privilege(r.oid, o.oid, 'SELECT') AND has_schema_privilege(r.oid, o.schema, 'USAGE'))
UNION
-- The owner of a waiting table keeps its schema, since foreign keys are checked as that role.
SELECT format(CASE WHEN r.may_read THEN 'GRANT USAGE ON SCHEMA %I TO %I;' ELSE 'REVOKE USAGE ON SCHEMA %I FROM %I;' END, n.nspname, r.rolname)
FROM (${admitted} OFFSET 0) r JOIN pg_namespace n ON n.oid = to_regnamespace(${stagingName})
WHERE CASE WHEN r.may_read THEN NOT has_schema_privilege(r.oid, n.oid, 'USAGE')
           ELSE EXISTS (SELECT FROM aclexplode(n.nspacl) x WHERE (x.grantee, x.grantor, x.privilege_type) = (r.oid, n.nspowner, 'USAGE'))
                AND NOT EXISTS (SELECT FROM unnest(${tables}) name JOIN pg_class c ON c.oid = to_regclass(name) WHERE c.relowner = r.oid) END
UNION
SELECT format('REVOKE %s ON %s FROM %s CASCADE;', x.privilege_type, o.oid::regclass, ${grantee})
FROM (${ourRelations}) o, LATERAL (SELECT relacl, relowner FROM pg_class WHERE oid = o.oid OFFSET 0) c, aclexplode(c.relacl) x
WHERE x.grantee <> c.relowner AND x.grantor = c.relowner
  AND NOT (x.privilege_type = 'SELECT' AND EXISTS (SELECT FROM pg_roles r WHERE r.oid = x.grantee AND ${mayRead}))
UNION
-- Whoever may create in our schema passes for one of us.
SELECT format('REVOKE CREATE ON SCHEMA %I FROM %s CASCADE;', nspname, ${grantee}) FROM pg_namespace n, aclexplode(nspacl) x
WHERE n.oid = ANY (${ourSchemas} || to_regnamespace(${sqlName})::oid) AND x.privilege_type = 'CREATE' AND x.grantee <> nspowner AND x.grantor = nspowner
UNION
-- An earlier release opened the waiting tables' schema to all.
SELECT format('REVOKE ALL ON SCHEMA %I FROM PUBLIC;', nspname) || concat((
         SELECT string_agg(DISTINCT format('GRANT USAGE ON SCHEMA %I TO %s;', nspname, relowner::regrole), '')
         FROM unnest(${tables}) name JOIN pg_class c ON c.oid = to_regclass(name)))
FROM pg_namespace n, aclexplode(nspacl) x WHERE n.oid = to_regnamespace(${stagingName}) AND x.grantee = 0 AND x.grantor = nspowner

-- name: grantee
CASE x.grantee WHEN 0 THEN 'PUBLIC' ELSE x.grantee::regrole::text END

-- name: row_security
-- A member of pg_read_all_data needs no grant. So while the dataset hides rows, our tables that hold keys or values hide all of theirs.
-- pg_dump fails on a table that hides rows from it, so these then belong to whoever owns the dataset now.
SELECT concat(format('ALTER TABLE %s %s ROW LEVEL SECURITY;', o.oid::regclass, CASE WHEN hides THEN 'ENABLE' ELSE 'DISABLE' END),
              CASE WHEN keeper = c.relowner THEN NULL
                   WHEN keeper = nspowner THEN format('ALTER TABLE %s OWNER TO %s;', o.oid::regclass, keeper::regrole)
                   ELSE format('GRANT ALL ON SCHEMA %s TO %s; ALTER TABLE %s OWNER TO %2$s; REVOKE CREATE ON SCHEMA %1$s FROM %2$s;',
                               o.schema::regnamespace, keeper::regrole, o.oid::regclass) END) AS statement,
       o.oid IN (${lockedByUs}) AS is_new, false AS published
FROM (SELECT bool_or(relrowsecurity), min(relowner) FILTER (WHERE relrowsecurity) FROM unnest(${tables}) name JOIN pg_class c ON c.oid = to_regclass(name)) dataset(hides, owner),
     (${ourRelations}) o, LATERAL (SELECT relowner, relrowsecurity FROM pg_class WHERE oid = o.oid AND relkind = 'r' AND (hides OR relrowsecurity) OFFSET 0) c,
     LATERAL (SELECT nspowner, CASE WHEN hides AND NOT pg_has_role(owner, nspowner, 'USAGE') THEN owner ELSE nspowner END AS keeper
              FROM pg_namespace WHERE oid = o.schema) n
WHERE (c.relrowsecurity <> hides OR c.relowner <> keeper) AND pg_has_role(c.relowner, 'USAGE') AND pg_has_role(keeper, 'USAGE')
  AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = o.oid AND attname IN ('k1', 'keys', 'label', 'parts', 'upto'))

-- name: grants_on_new_tables
-- Those that the plan has made, with their partitions and sequences.
WITH RECURSIVE made(id) AS (
  SELECT to_regclass(identity)::oid FROM unnest(${types}, ${identities}) o(type, identity) WHERE type IN ('table', 'sequence')
  UNION
  SELECT objid FROM made JOIN pg_depend ON (refclassid, refobjid) = ('pg_class'::regclass, id)
  WHERE classid = 'pg_class'::regclass AND deptype IN ('a', 'i'))
SELECT format('GRANT SELECT ON %s TO %I;', c.oid::regclass, r.rolname) FROM (${readers}) r, pg_class c
WHERE c.relkind IN ('r', 'p', 'S') AND c.oid IN (TABLE made) AND pg_has_role(c.relowner, 'USAGE')
  AND NOT has_table_privilege(r.oid, c.oid, 'SELECT')

-- name: trigger_rights
-- These run as our role, so a reader must not put them on a table of its own. A table's owner needs them to add a partition.
-- An old function can look new, and is then given the rights that it has.
SELECT format('REVOKE ALL ON FUNCTION %s FROM %s CASCADE;', p.oid::regprocedure,
              concat_ws(', ', 'PUBLIC', (SELECT string_agg(${grantee}, ', ') FROM aclexplode(p.proacl) x WHERE x.grantee <> p.proowner)))
       || concat((SELECT string_agg(DISTINCT format('GRANT EXECUTE ON FUNCTION %s TO %s;', p.oid::regprocedure, relowner::regrole), '')
                  FROM unnest(${tables}) name JOIN pg_class c ON c.oid = to_regclass(name)))
FROM pg_depend d JOIN pg_proc p ON (p.tableoid, p.oid) = (d.classid, d.objid)
WHERE d.refclassid = 'pg_namespace'::regclass AND d.refobjid = ANY (${ourSchemas}) AND ${which} AND p.prosecdef AND p.prorettype = 'trigger'::regtype
