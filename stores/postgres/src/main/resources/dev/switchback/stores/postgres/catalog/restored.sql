-- A dump that is restored with --no-owner leaves our objects to whoever restored it, and one with --no-acl without their rights.

-- name: schemas
SELECT n.oid, quote_ident(nspname) AS name, nspowner, n.oid <> ALL (array_remove(${ourSchemas}, NULL)) AS is_for_all FROM pg_namespace n
WHERE n.oid = ANY (${ourSchemas} || to_regnamespace(${sqlName})::oid || ARRAY(SELECT to_regnamespace(gate)::oid FROM (${gates}) g))
  AND pg_has_role(nspowner, 'USAGE')

-- name: is_a_restorer
-- A condition on a role that we can act for, and that cannot act for us: its functions could not call those that we make later.
CASE WHEN NOT pg_has_role(${owner}, current_user, 'USAGE') THEN pg_has_role(${owner}, 'USAGE') AND ${owner} IN (
  SELECT datdba FROM pg_database WHERE datname = current_database()
  UNION SELECT relowner FROM unnest(${tables}) listed JOIN pg_class ON pg_class.oid = to_regclass(listed)) END

-- name: of_schemas
SELECT format('ALTER SCHEMA %s OWNER TO CURRENT_USER;', name) FROM (${schemas}) s WHERE ${schemaIsARestorers}
UNION ALL
SELECT format('GRANT USAGE ON SCHEMA %s TO PUBLIC;', name) || concat('GRANT INSERT ON ' || to_regclass(name || '.gate') || ' TO PUBLIC;')
FROM (${schemas}) s WHERE is_for_all AND NOT has_schema_privilege('public', s.oid, 'USAGE')

-- name: of_functions
-- Our tables stay the restorer's, since changing that would wait for their readers, and we have its rights.
SELECT format('ALTER ROUTINE %s OWNER TO CURRENT_USER;', p.oid::regprocedure)
FROM (${schemas}) s JOIN pg_proc p ON pronamespace = s.oid WHERE ${functionIsARestorers}
