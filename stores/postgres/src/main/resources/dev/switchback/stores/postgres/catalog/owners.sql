-- A table's owner can give it checks, defaults and triggers, and in our writes those run as our role. Nothing within a session keeps
-- such code from that role's rights (journal/owners-code-needs-a-role-of-its-own.md), so the role must have none that the owner lacks.

-- name: of_tables
SELECT DISTINCT pg_get_userbyid(relowner)::text FROM unnest(?::text[]) name,
  LATERAL (SELECT to_regclass(name) UNION SELECT relid FROM pg_partition_tree(to_regclass(name))) m(id) JOIN pg_class c ON c.oid = m.id
ORDER BY 1

-- name: gains
-- The parameters are the owners, and the tables to leave out. Code can set any role that ours is a member of.
-- The new role's path lacks "$user", or the next such role could create that schema.
WITH owners AS (SELECT oid, rolname, rolcreaterole FROM pg_roles WHERE rolname = ANY (?::text[]) AND NOT pg_has_role(oid, current_user, 'MEMBER')),
ours AS MATERIALIZED (SELECT oid, rolsuper, rolcreaterole FROM pg_roles WHERE pg_has_role(oid, 'MEMBER')),
others AS MATERIALIZED (
  SELECT c.oid, relowner, relnamespace FROM pg_class c
  WHERE EXISTS (TABLE owners) AND c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't'
    AND relnamespace::regnamespace::text !~ '^"?switchback[a-z]*_'
    AND coalesce(pg_partition_root(c.oid), c.oid) NOT IN (SELECT id FROM unnest(?::text[]) name, to_regclass(name) id WHERE id IS NOT NULL)
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e')))
SELECT format('the checks, defaults and triggers of the tables of %I would run as %I, which unlike that role %s', rolname, current_user, gain) AS message,
       format('give the dataset a role of its own: CREATE ROLE %1$I LOGIN PASSWORD ''...'' IN ROLE %2$I; GRANT CREATE ON DATABASE %3$I TO %1$I; '
              'ALTER ROLE %1$I SET search_path = %4$s; then define a store whose URLs have that role, and name it in the file',
              rolname || '_switchback', rolname, current_database(),
              coalesce((SELECT string_agg(quote_ident(name), ', ') FROM unnest(current_schemas(false)) name WHERE name <> current_user), 'pg_catalog')) AS next
FROM owners o, LATERAL (SELECT CASE
  WHEN EXISTS (SELECT FROM ours WHERE rolsuper) THEN 'is a superuser'
  WHEN EXISTS (SELECT FROM ours WHERE rolcreaterole AND NOT pg_has_role(o.oid, ours.oid, 'MEMBER')) AND NOT o.rolcreaterole THEN 'may create roles'
  ELSE (SELECT format('has %s on %s', privilege, t.oid::regclass)
        FROM others t, unnest('{SELECT,INSERT,UPDATE,DELETE}'::text[]) WITH ORDINALITY p(privilege, place)
        WHERE NOT pg_has_role(o.oid, t.relowner, 'MEMBER')
          AND NOT (has_table_privilege(o.oid, t.oid, privilege) AND has_schema_privilege(o.oid, t.relnamespace, 'USAGE'))
          AND EXISTS (SELECT FROM ours r WHERE has_table_privilege(r.oid, t.oid, privilege) AND has_schema_privilege(r.oid, t.relnamespace, 'USAGE'))
        ORDER BY t.oid, place LIMIT 1) END OFFSET 0) found(gain)
WHERE gain IS NOT NULL ORDER BY rolname
