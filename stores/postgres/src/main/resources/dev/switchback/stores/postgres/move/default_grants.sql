-- The rights on these relations, and on their partitions, that our role's default privileges would give.
SELECT DISTINCT format('%I.%I', nspname, relname) AS relation, relname::text AS name, held.privilege_type AS privilege,
       CASE held.grantee WHEN 0 THEN 'PUBLIC' ELSE pg_get_userbyid(held.grantee)::text END AS grantee
FROM unnest(?::text[]) root
JOIN pg_class c ON c.oid = to_regclass(root) OR c.oid IN (SELECT relid FROM pg_partition_tree(to_regclass(root)))
JOIN pg_namespace n ON n.oid = relnamespace
JOIN pg_default_acl d ON defaclrole = quote_ident(current_user)::regrole AND defaclnamespace IN (0, relnamespace)
                     AND defaclobjtype = CASE relkind WHEN 'S' THEN 'S' ELSE 'r' END
CROSS JOIN LATERAL aclexplode(relacl) held
JOIN LATERAL aclexplode(defaclacl) given ON (given.grantee, given.privilege_type) = (held.grantee, held.privilege_type)
WHERE held.grantee NOT IN (relowner, defaclrole)
ORDER BY 1, 4, 3
