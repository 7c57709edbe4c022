-- pg_dump fails on the first table that it may not read, so whoever could dump a database before we came may read what we add.

-- name: our_relations
-- By way of pg_depend, because pg_class has no index that begins with the schema.
SELECT objid AS oid, refobjid AS schema FROM pg_depend
WHERE refclassid = 'pg_namespace'::regclass AND refobjid = ANY (${ourSchemas}) AND classid = 'pg_class'::regclass

-- name: may_read
-- A condition on the role r: it sees every row of the tables, and so learns nothing from ours.
NOT EXISTS (SELECT FROM unnest(${tables}) name JOIN pg_class c ON c.oid = to_regclass(name)
            WHERE NOT has_table_privilege(r.oid, c.oid, 'SELECT') OR c.relrowsecurity AND NOT r.rolbypassrls AND NOT pg_has_role(r.oid, c.relowner, 'USAGE'))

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
SELECT DISTINCT format(CASE WHEN r.may_read THEN 'GRANT USAGE ON SCHEMA %s TO %I; GRANT SELECT ON %s TO %2$I;' ELSE 'REVOKE SELECT ON %3$s FROM %2$I CASCADE;' END,
                       o.schema::regnamespace, r.rolname, o.oid::regclass)
FROM (${admitted} OFFSET 0) r, LATERAL (SELECT * FROM (${ourRelations}) o WHERE r.oid IS NOT NULL OFFSET 0) o
WHERE (SELECT relkind FROM pg_class WHERE oid = o.oid) IN ('r', 'S')
  AND CASE WHEN r.may_read THEN NOT (has_table_privilege(r.oid, o.oid, 'SELECT') AND has_schema_privilege(r.oid, o.schema, 'USAGE'))
           ELSE EXISTS (SELECT FROM pg_class c, aclexplode(c.relacl) x
                        WHERE c.oid = o.oid AND (x.grantee, x.grantor, x.privilege_type) = (r.oid, c.relowner, 'SELECT') AND x.grantee <> c.relowner) END

-- name: grants_on_new_tables
-- Of those that this transaction has made.
SELECT format('GRANT SELECT ON %s TO %I;', c.oid::regclass, r.rolname) FROM (${readers}) r, pg_class c
WHERE c.relkind IN ('r', 'p', 'S') AND age(c.xmin) <= 0 AND c.relowner = quote_ident(current_user)::regrole AND NOT has_table_privilege(r.oid, c.oid, 'SELECT')

-- name: trigger_rights
-- These run as our role, so a reader must not put them on a table of its own. A table's owner needs them to add a partition.
SELECT format('REVOKE ALL ON FUNCTION %s FROM PUBLIC;', p.oid::regprocedure)
       || concat((SELECT string_agg(DISTINCT format('GRANT EXECUTE ON FUNCTION %s TO %s;', p.oid::regprocedure, relowner::regrole), '')
                  FROM unnest(${tables}) name JOIN pg_class c ON c.oid = to_regclass(name)))
FROM pg_depend d JOIN pg_proc p ON (p.tableoid, p.oid) = (d.classid, d.objid)
WHERE (d.refclassid, d.refobjid) = ('pg_namespace'::regclass, to_regnamespace(${codeName})) AND p.prosecdef AND p.prorettype = 'trigger'::regtype
