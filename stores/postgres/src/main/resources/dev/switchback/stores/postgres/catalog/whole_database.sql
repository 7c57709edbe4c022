-- What a database has besides its tables, for a group of all of them.

-- name: objects
-- Each that stands alone, with a text that moves when it is altered. What an extension or a table makes goes with that.
SELECT o.class, o.id, o.version FROM (
  SELECT tableoid, oid, oid, xmin::text FROM pg_namespace
  UNION ALL SELECT tableoid, oid, pronamespace, xmin::text FROM pg_proc
  UNION ALL SELECT tableoid, oid, typnamespace, xmin::text FROM pg_type WHERE typarray <> 0
  UNION ALL SELECT tableoid, oid, collnamespace, xmin::text FROM pg_collation
  UNION ALL SELECT tableoid, oid, relnamespace,
                   concat(xmin, ARRAY(SELECT xmin FROM pg_rewrite WHERE ev_class = c.oid ORDER BY rulename))
            FROM pg_class c WHERE relkind IN ('v', 'm', 'S', 'f')
  UNION ALL SELECT tableoid, oid, 0, xmin::text FROM pg_extension
  UNION ALL SELECT tableoid, oid, oprnamespace, xmin::text FROM pg_operator
  UNION ALL SELECT tableoid, oid, opcnamespace, xmin::text FROM pg_opclass
  UNION ALL SELECT tableoid, oid, cfgnamespace, xmin::text FROM pg_ts_config
  UNION ALL SELECT tableoid, oid, dictnamespace, xmin::text FROM pg_ts_dict
  UNION ALL SELECT tableoid, oid, connamespace, xmin::text FROM pg_conversion
  UNION ALL SELECT tableoid, oid, 0, xmin::text FROM pg_foreign_server
  UNION ALL SELECT tableoid, oid, coalesce((SELECT pronamespace FROM pg_proc WHERE oid = castfunc), 0), xmin::text
            FROM pg_cast) o(class, id, schema, version)
WHERE o.id >= 16384
  AND o.schema <> ALL (ARRAY(SELECT oid FROM pg_namespace
                             WHERE nspname ~ '^(pg_(?!catalog$)|information_schema$|switchback[a-z]*_)'))
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, objsubid) = (o.class, o.id, 0)
                    AND (deptype IN ('e', 'i') OR deptype = 'a' AND classid = 'pg_class'::regclass))

-- name: addresses
SELECT class::regclass AS catalog, id::bigint FROM (${objects}) o ORDER BY id

-- name: views
SELECT format('%s.%I', relnamespace::regnamespace, relname) AS name, relkind = 'm' AND relispopulated AS filled
FROM (${objects}) o JOIN pg_class c ON (c.tableoid, c.oid) = (o.class, o.id) WHERE relkind IN ('v', 'm') ORDER BY id

-- name: left_behind
SELECT format('the event trigger %I', evtname) FROM pg_event_trigger e
WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (e.tableoid, e.oid, 'e'))
UNION ALL
SELECT format('the publication %I', pubname) FROM pg_publication

-- name: preparations
-- The statements that give another database what this one has, and a move could not take back there. Each reads the same
-- in both, with %I for the database's name.
WITH held(what, object, owner, acl) AS (
  SELECT 'the schema ' || quote_ident(nspname), 'SCHEMA ' || replace(quote_ident(nspname), '%', '%%'), nspowner, nspacl
  FROM pg_namespace WHERE nspname = 'public'
  UNION ALL
  SELECT 'the database', 'DATABASE %I', datdba, coalesce(datacl, acldefault('d', datdba))
  FROM pg_database WHERE datname = current_database())
SELECT 'a right on ' || what AS what, concat('GRANT ', x.privilege_type, ' ON ', object, ' TO ', ${grantee}) AS statement
FROM held, aclexplode(acl) x WHERE x.grantee <> owner
UNION ALL
SELECT 'a limit on ' || what, concat('REVOKE ', privilege, ' ON ', object, ' FROM PUBLIC')
FROM held, unnest(CASE what WHEN 'the database' THEN '{CONNECT,TEMPORARY,CREATE}' ELSE '{USAGE,CREATE}' END::text[]) privilege
WHERE NOT EXISTS (SELECT FROM aclexplode(acl) WHERE grantee = 0 AND privilege_type = privilege)
UNION ALL
SELECT 'a default right', concat(
  'ALTER DEFAULT PRIVILEGES FOR ROLE ', replace(defaclrole::regrole::text, '%', '%%'),
  ' IN SCHEMA ' || replace(nullif(defaclnamespace, 0)::regnamespace::text, '%', '%%'), x.verb, x.privilege_type, ' ON ',
  CASE defaclobjtype WHEN 'r' THEN 'TABLES' WHEN 'S' THEN 'SEQUENCES' WHEN 'f' THEN 'FUNCTIONS' WHEN 'T' THEN 'TYPES'
                     WHEN 'n' THEN 'SCHEMAS' ELSE 'LARGE OBJECTS' END, x.towards, ${grantee})
FROM pg_default_acl,
  LATERAL (SELECT CASE WHEN defaclnamespace = 0
                       THEN acldefault(replace(defaclobjtype::text, 'S', 's')::"char", defaclrole) END) usual(acl),
  LATERAL ((SELECT ' GRANT ', ' TO ', * FROM aclexplode(defaclacl)
            EXCEPT SELECT ' GRANT ', ' TO ', * FROM aclexplode(usual.acl))
           UNION ALL
           (SELECT ' REVOKE ', ' FROM ', * FROM aclexplode(usual.acl)
            EXCEPT SELECT ' REVOKE ', ' FROM ', * FROM aclexplode(defaclacl))) x(verb, towards)
UNION ALL
-- A list is kept as SQL would spell it.
SELECT 'the setting ' || option_name, concat(
  CASE setrole WHEN 0 THEN 'ALTER' ELSE 'ALTER ROLE ' || replace(setrole::regrole::text, '%', '%%') || ' IN' END,
  ' DATABASE %I SET ', option_name, ' = ',
  replace(CASE WHEN option_name ~ '^(search_path|temp_tablespaces|\w+_preload_libraries)$' AND option_value <> '""'
               THEN option_value ELSE quote_literal(option_value) END, '%', '%%'))
FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, pg_options_to_table(setconfig)
WHERE datname = current_database()
ORDER BY 1, 2

-- name: grantee
CASE x.grantee WHEN 0 THEN 'PUBLIC' ELSE replace(x.grantee::regrole::text, '%', '%%') END

-- name: view_as_fact
-- As the objects of fact_kinds.sql.
SELECT 'TABLE', c.relowner, c.relacl, v.definition,
       CASE c.relkind WHEN 'v' THEN format('CREATE OR REPLACE VIEW %s %s', o.identity, v.definition) END, NULL
FROM pg_class c, concat('WITH (' || array_to_string(c.reloptions, ', ') || ') ', 'AS', pg_get_viewdef(c.oid)) v(definition)
WHERE (c.tableoid, c.oid) = (u.class, u.id) AND c.oid = ANY (_views)
