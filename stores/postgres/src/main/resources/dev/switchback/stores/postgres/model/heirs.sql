-- A new table under a new name is the application's as much as the tables that its columns come from.

-- name: family
WITH heir AS (SELECT ?::regclass AS id),
family AS (SELECT c.* FROM heir, pg_class c WHERE c.oid = id OR c.oid IN (SELECT relid FROM pg_partition_tree(id))),
giver AS (SELECT * FROM pg_class WHERE oid = ANY (?::text[]::regclass[]))

-- name: owner
-- Where the server would not let us hand the table over, the old owner at least gets every right on it.
${family}
SELECT format(CASE WHEN has_schema_privilege(owner, f.relnamespace, 'CREATE')
                        AND pg_has_role(owner, CASE WHEN current_setting('server_version_num')::integer >= 160000
                                                    THEN 'SET' ELSE 'MEMBER' END)
                        OR current_setting('is_superuser')::boolean
                   THEN 'ALTER TABLE %s OWNER TO %s;' ELSE 'GRANT ALL ON %s TO %s;' END,
              f.oid::regclass, owner::regrole)
FROM family f, (SELECT min(relowner) FROM giver HAVING count(DISTINCT relowner) = 1) old(owner)
WHERE f.relowner = quote_ident(current_user)::regrole AND f.relowner <> owner

-- name: grants
-- Nobody may come to see more than before. So a right on the table must be held on all of the old tables, and one on a
-- column on all that have a column of that name.
${family},
held AS (
  SELECT g.oid, a.name, x.* FROM giver g,
    LATERAL (SELECT g.relacl, NULL::name UNION ALL
             SELECT attacl, attname FROM pg_attribute WHERE attrelid = g.oid AND NOT attisdropped) a(acl, name),
    aclexplode(a.acl) x
  WHERE x.grantee <> g.relowner
    AND has_schema_privilege(CASE x.grantee WHEN 0 THEN 'public' ELSE pg_get_userbyid(x.grantee) END,
                             g.relnamespace, 'USAGE'))
SELECT format('GRANT %s%s ON %s TO %s%s;', privilege_type, ' (' || quote_ident(name) || ')', id,
              CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
              CASE WHEN bool_and(is_grantable) THEN ' WITH GRANT OPTION' END)
FROM heir, held GROUP BY id, name, grantee, privilege_type
HAVING count(DISTINCT oid) = CASE WHEN name IS NULL THEN (SELECT count(*) FROM giver)
                                  ELSE (SELECT count(*) FROM giver g JOIN pg_attribute ON attrelid = g.oid
                                        WHERE attname = name) END
   AND (name IS NULL OR EXISTS (SELECT FROM pg_attribute WHERE (attrelid, attname) = (id, name)))
