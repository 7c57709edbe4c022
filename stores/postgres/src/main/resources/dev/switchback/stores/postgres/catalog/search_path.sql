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
SELECT format('every role may create in the schema %I, which is on our search path, and so could have its code run as %I', nspname, current_user) AS message,
       format('REVOKE CREATE ON SCHEMA %I FROM PUBLIC, or have its owner do so; then grant it to the roles that need it', nspname) AS next
FROM path WHERE has_schema_privilege('public', oid, 'CREATE')
UNION ALL
SELECT format('%s may create the schema %I, which would be on our search path, and so could have its code run as %I',
              CASE grantee WHEN 0 THEN 'every role' ELSE grantee::regrole::text END, name, current_user),
       format('REVOKE CREATE ON DATABASE %I FROM %s, or run CREATE SCHEMA %I as %I', datname,
              CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END, name, current_user)
FROM pg_database, aclexplode(datacl), regexp_matches(current_setting('search_path'), '(?:"[^"]+")+|[^,\s"]+', 'g') listed,
     LATERAL (SELECT CASE WHEN listed[1] IN ('"$user"', '$user') THEN current_user::text
                          WHEN listed[1] ~ '^"' THEN (parse_ident(listed[1]))[1] ELSE lower(listed[1]) END) searched(name)
WHERE datname = current_database() AND privilege_type = 'CREATE' AND grantee NOT IN (TABLE trusted)
  AND name !~ '^pg_' AND to_regnamespace(quote_ident(name)) IS NULL
UNION ALL
SELECT format('the %s %s of the role %s is on our search path with a built-in one''s name, and could be run as %I', lower(kind), name, owner::regrole, current_user),
       format('DROP %1$s %2$s, or read it and run ALTER %1$s %2$s OWNER TO %3$I', kind, name, current_user)
FROM (SELECT 'ROUTINE', oid::regprocedure::text, proowner FROM pg_proc p
      WHERE pronamespace IN (SELECT oid FROM path) AND EXISTS (SELECT FROM pg_proc WHERE proname = p.proname AND pronamespace = 'pg_catalog'::regnamespace)
      UNION ALL
      SELECT 'OPERATOR', oid::regoperator::text, oprowner FROM pg_operator o
      WHERE oprnamespace IN (SELECT oid FROM path) AND EXISTS (SELECT FROM pg_operator WHERE oprname = o.oprname AND oprnamespace = 'pg_catalog'::regnamespace))
     namesake(kind, name, owner)
WHERE owner NOT IN (TABLE trusted)
UNION ALL
SELECT format('%s may create in the schema %I, which is on our search path, and so could have its code run as %I',
              grantee::regrole, nspname, current_user),
       format('REVOKE CREATE ON SCHEMA %1$I FROM %2$s, or have its owner declare that you trust '
              'that role as you do ours: COMMENT ON SCHEMA %1$I IS %3$L;', nspname, grantee::regrole, concat(comment || ' ', words))
FROM path, aclexplode(nspacl), obj_description(oid, 'pg_namespace') comment,
     format('switchback: trusts %s.', grantee::regrole) words
WHERE privilege_type = 'CREATE' AND grantee <> 0 AND grantee NOT IN (TABLE trusted) AND strpos(concat(comment), words) = 0
ORDER BY 1
