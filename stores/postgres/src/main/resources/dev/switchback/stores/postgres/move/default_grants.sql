-- The rights that our role's default privileges would give: on these relations and their partitions, and on any
-- routine, type or schema. A routine or a type is open to PUBLIC in any case.
WITH objects(kind, catalog, id, letter, schema, name, owner, acl) AS (
  SELECT '', c.tableoid, c.oid, CASE relkind WHEN 'S' THEN 'S' ELSE 'r' END, relnamespace, relname, relowner, relacl
  FROM unnest(?::text[]) root
  JOIN pg_class c ON c.oid = to_regclass(root) OR c.oid IN (SELECT relid FROM pg_partition_tree(to_regclass(root)))
  UNION ALL
  SELECT 'ROUTINE', tableoid, oid, 'f', pronamespace, proname, proowner, proacl FROM pg_proc WHERE oid >= 16384
  UNION ALL
  SELECT 'TYPE', tableoid, oid, 'T', typnamespace, typname, typowner, typacl FROM pg_type WHERE oid >= 16384
  UNION ALL
  SELECT 'SCHEMA', tableoid, oid, 'n', oid, nspname, nspowner, nspacl FROM pg_namespace)
SELECT DISTINCT kind, (pg_identify_object(catalog, id, 0)).identity, nspname::text AS schema, name::text,
       held.privilege_type AS privilege,
       CASE held.grantee WHEN 0 THEN 'PUBLIC' ELSE pg_get_userbyid(held.grantee)::text END AS grantee
FROM objects JOIN pg_namespace n ON n.oid = schema
JOIN pg_default_acl d ON defaclrole = quote_ident(current_user)::regrole AND defaclnamespace IN (0, schema)
                     AND defaclobjtype = letter
CROSS JOIN LATERAL aclexplode(acl) held
JOIN LATERAL aclexplode(defaclacl) given ON (given.grantee, given.privilege_type) = (held.grantee, held.privilege_type)
WHERE held.grantee NOT IN (owner, defaclrole) AND (held.grantee <> 0 OR kind NOT IN ('ROUTINE', 'TYPE'))
ORDER BY kind, identity, grantee, privilege
