-- Our functions run as our role, and keep its search path, because the user's mappings and triggers need it. Whoever can put an
-- object on that path can have it called in the place of a built-in one: pg_catalog comes first, but a closer overload still wins.

-- name: with_temp_last
-- The parameter is a further schema, or null. Unless it is named, the writer's temporary schema comes first for tables and types.
SELECT concat_ws(', ', nullif(ltrim(regexp_replace(current_setting('search_path'), '(^|,)\s*"?pg_temp"?\s*(?=,|$)', '', 'gi'), ', '), ''),
                 quote_ident(?), 'pg_temp')

-- name: exposures
-- The parameter is the dataset's tables, whose schemas are searched too.
WITH tables AS (SELECT relnamespace, relowner FROM unnest(?::text[]) name JOIN pg_class c ON c.oid = to_regclass(name)),
path AS (SELECT * FROM pg_namespace WHERE nspname = ANY (current_schemas(false)) AND nspname !~ '^pg_' OR oid IN (SELECT relnamespace FROM tables)),
-- Those that could already have code run as our role, or drop the tables.
trusted AS (
  SELECT oid FROM pg_roles r
  WHERE pg_has_role(r.oid, current_user, 'MEMBER') OR pg_has_role(r.oid, 'MEMBER') AND current_setting('is_superuser') = 'off'
     OR EXISTS (SELECT FROM (SELECT relowner FROM tables UNION SELECT nspowner FROM path UNION SELECT datdba FROM pg_database WHERE datname = current_database()) o(owner)
                WHERE pg_has_role(r.oid, owner, 'MEMBER')))
SELECT true AS certain, format('every role may create in the schema %I, which is on our search path, and so could have its code run as %I', nspname, current_user) AS message,
       format('REVOKE CREATE ON SCHEMA %I FROM PUBLIC, or have its owner do so; then grant it to the roles that need it', nspname) AS next
FROM path WHERE has_schema_privilege('public', oid, 'CREATE')
UNION ALL
SELECT true, format('every role may create the schema %I, which would be on our search path, and so could have its code run as that role', current_user),
       format('REVOKE CREATE ON DATABASE %I FROM PUBLIC', current_database())
WHERE has_database_privilege('public', current_database(), 'CREATE') AND strpos(current_setting('search_path'), '$user') > 0
  AND to_regnamespace(quote_ident(current_user)) IS NULL
UNION ALL
SELECT true, format('the %s %s of the role %s is on our search path with a built-in one''s name, and could be run as %I', lower(kind), name, owner::regrole, current_user),
       format('DROP %1$s %2$s, or read it and run ALTER %1$s %2$s OWNER TO %3$I', kind, name, current_user)
FROM (SELECT 'ROUTINE', oid::regprocedure::text, proowner FROM pg_proc p
      WHERE pronamespace IN (SELECT oid FROM path) AND EXISTS (SELECT FROM pg_proc WHERE proname = p.proname AND pronamespace = 'pg_catalog'::regnamespace)
      UNION ALL
      SELECT 'OPERATOR', oid::regoperator::text, oprowner FROM pg_operator o
      WHERE oprnamespace IN (SELECT oid FROM path) AND EXISTS (SELECT FROM pg_operator WHERE oprname = o.oprname AND oprnamespace = 'pg_catalog'::regnamespace))
     namesake(kind, name, owner)
WHERE owner NOT IN (TABLE trusted)
UNION ALL
SELECT false, format('%s may create in the schema %I, which is on our search path, and so could have its code run as %I', grantee::regrole, nspname, current_user),
       format('REVOKE CREATE ON SCHEMA %I FROM %s, or trust that role as you do ours', nspname, grantee::regrole)
FROM path, aclexplode(nspacl) WHERE privilege_type = 'CREATE' AND grantee <> 0 AND grantee NOT IN (TABLE trusted)
ORDER BY 1 DESC, 2
