-- What a database and its server give a session, and a move cannot carry. Each row is a Trait of Environment.java.

-- name: traits
WITH RECURSIVE
member AS (
  SELECT m.member, m.roleid, (j ->> 'inherit_option')::boolean AS inherits FROM pg_auth_members m, to_jsonb(m) j
  WHERE ((j ->> 'inherit_option')::boolean OR (j ->> 'set_option')::boolean) IS NOT FALSE),
-- The roles that can reach what moves. One that was given a right must be in a group's new store.
concerned(id, was_given) AS (
  SELECT refobjid, deptype <> 'o' AND classid = 'pg_class'::regclass FROM pg_shdepend d
  WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
    AND CASE WHEN ${whole} THEN NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (d.classid, d.objid, 'e'))
             ELSE classid = 'pg_class'::regclass AND objid IN (SELECT to_regclass(name) FROM unnest(${tables}) name) END
  UNION
  SELECT oid, false FROM pg_roles WHERE rolname IN ('pg_read_all_data', 'pg_write_all_data', session_user)
  UNION
  SELECT member, was_given FROM concerned JOIN member ON roleid = id),
role AS (
  SELECT r.*, 'the role ' || rolname AS itself, 'the reach of ' || rolname AS reach,
         rolname = session_user AS ours
  FROM pg_roles r),
given AS (
  SELECT DISTINCT ON (1, 2) setrole, lower(option_name) AS name, option_value AS value, setdatabase <> 0 AS here
  FROM pg_db_role_setting, pg_options_to_table(setconfig)
  WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
  ORDER BY 1, 2, setdatabase DESC)
SELECT 'unfit_server' AS code, subject, value, binding, within, otherwise, to_give, to_take, turn = 0 AS or_later FROM (
  SELECT 0, * FROM (${versions}) t
  UNION ALL SELECT 1, * FROM (${roles}) t
  UNION ALL SELECT 2, * FROM (${powers}) t
  UNION ALL SELECT 3, * FROM (${settings}) t
  UNION ALL SELECT 4, * FROM (${rights}) t WHERE ${whole}
  UNION ALL SELECT 4, * FROM (${extensions}) t WHERE ${whole}
  UNION ALL SELECT 5, * FROM (${letters}) t
  UNION ALL SELECT 6, * FROM (${handmade}) t
  UNION ALL SELECT 7, * FROM (${attached}) t WHERE ${whole}) trait(turn, subject, value, binding, within, otherwise, to_give, to_take)
ORDER BY turn, subject

-- name: create_role
concat('CREATE ROLE ', quote_ident(rolname), CASE WHEN NOT rolinherit THEN ' NOINHERIT' END,
       CASE WHEN rolbypassrls THEN ' BYPASSRLS' END,
       CASE WHEN rolcanlogin THEN ' LOGIN; -- and give it the same password' END)

-- name: roles
SELECT itself, ''::text,
       NOT (ours OR rolsuper) AND (${ofAGroup} AND oid IN (SELECT id FROM concerned WHERE was_given)
                                   OR ${whole} AND oid IN (SELECT setrole FROM given WHERE here)),
       '{}'::text[], reach, 'run on each new shard: ' || ${createRole}, NULL::text
FROM role WHERE strpos(coalesce(shobj_description(oid, 'pg_authid'), ''), 'switchback: may differ') = 0
UNION ALL
SELECT reach, '', true, '{}', NULL, NULL, NULL FROM role WHERE oid IN (SELECT id FROM concerned)

-- name: powers
-- Our own role needs other ones in each store.
SELECT subject, ''::text, NOT r.ours AND binding, r.itself || within, NULL::text,
       'run in the new store: ' || give || or_declare, 'run in the new store: ' || take || or_declare
FROM role r, format('; -- or in the old one: COMMENT ON ROLE %I IS ''switchback: may differ''', r.rolname) or_declare, LATERAL (
  SELECT format('the attribute %s of %s', attribute, r.rolname), true, ARRAY[r.reach],
         format('ALTER ROLE %I %s', r.rolname, attribute), format('ALTER ROLE %I %s', r.rolname, opposite)
  FROM (VALUES (r.rolsuper, 'SUPERUSER', 'NOSUPERUSER'), (r.rolbypassrls, 'BYPASSRLS', 'NOBYPASSRLS'),
               (NOT r.rolinherit, 'NOINHERIT', 'INHERIT')) a(held, attribute, opposite)
  WHERE held
  UNION
  SELECT format('the membership of %s in %s%s', r.rolname, p.rolname, manner), NOT r.rolsuper,
         -- A view or a policy may ask about a role that has no right of its own.
         ARRAY[p.itself, CASE WHEN p.oid < 16384 OR p.oid IN (SELECT id FROM concerned) THEN p.reach ELSE r.reach END],
         format('GRANT %I TO %I%s', p.rolname, r.rolname, manner), format(undoing, p.rolname, r.rolname)
  FROM member m JOIN role p ON p.oid = m.roleid,
    LATERAL (VALUES ('', 'REVOKE %I FROM %I'),
                    (' WITH INHERIT ' || nullif(inherits, r.rolinherit), 'GRANT %I TO %I WITH INHERIT ' || r.rolinherit)) k(manner, undoing)
  WHERE m.member = r.oid AND manner IS NOT NULL) power(subject, binding, within, give, take)

-- name: settings
-- What holds for a session, wherever it was set. A database that takes only some tables keeps its own ways, but for
-- those that change what SQL means.
SELECT 'the setting ' || g.name || coalesce(' of ' || r.rolname, ''),
       CASE WHEN g.name ~ '^(search_path|temp_tablespaces|\w+_preload_libraries)$' AND value NOT IN ('', '""')
              THEN (SELECT string_agg(regexp_replace(part[1], '^\$user$', '"$user"'), ', ')
                    FROM regexp_matches(value, '((?:"[^"]*"|[^\s,"])+)', 'g') part)
            WHEN g.name IN ('lc_monetary', 'lc_numeric', 'lc_time')
              THEN quote_literal(regexp_replace(regexp_replace(value, '^(C|POSIX)([.].*)?$', 'C'), '[.]utf-?8', '.UTF-8', 'i'))
            ELSE quote_literal(CASE WHEN (g.name, value) = ('timezone', 'Etc/UTC') THEN 'UTC' ELSE value END) END,
       CASE WHEN g.name = ANY (${meaningful}) THEN true
            -- That is how an operator closes a server to writes.
            WHEN (g.name, setrole) = ('default_transaction_read_only', 0) THEN false
            WHEN category ~ '^(Resource Usage|Query Tuning|Reporting|Statistics|Write-Ahead|Lock Man|Connections|Vacuum)'
              THEN ${isOld} AND ${whole} AND here IS TRUE
            ELSE here IS NOT NULL AND (${whole} OR setrole <> 0) END,
       -- Any login may use a whole database. A provider's own superuser does not, and nobody can alter it.
       array_remove(ARRAY[r.itself, CASE WHEN NOT (${whole} AND r.rolcanlogin) OR r.rolsuper AND r.rolname <> 'postgres'
                                         THEN r.reach END], NULL),
       CASE WHEN setrole <> 0 THEN 'the setting ' || g.name END,
       format('run in the new store: ALTER %sDATABASE {name} SET %s = {value}', holder, spelled),
       format('run in the new store: ALTER %s RESET %s',
              CASE WHEN here IS FALSE THEN 'ROLE ' || coalesce(quote_ident(r.rolname), 'ALL')
                   ELSE concat(holder, 'DATABASE {name}') END, spelled)
FROM (
  TABLE given
  UNION ALL
  -- The server's own value is hidden from a session that was given another, perhaps by a statement since undone.
  SELECT 0, n.name, CASE WHEN n.name = 'timezone' THEN ${zone}
                         WHEN n.name = ANY (string_to_array(current_setting('switchback.given_at_login', true), ',')) THEN boot_val
                         ELSE coalesce(reset_val, nullif(current_setting(n.name, true), '')) END, NULL
  FROM (SELECT lower(name) AS name, boot_val, reset_val FROM pg_settings WHERE context = 'user') s
    FULL JOIN unnest(${meaningful}) m(name) USING (name) AS n
  WHERE n.name NOT IN (SELECT name FROM given WHERE setrole = 0)) g
LEFT JOIN role r ON r.oid = setrole LEFT JOIN pg_settings s ON lower(s.name) = g.name,
  LATERAL (SELECT 'ROLE ' || quote_ident(r.rolname) || ' IN ' AS holder, coalesce(nullif(s.name, 'TimeZone'), g.name) AS spelled) w
WHERE value IS NOT NULL

-- name: rights
-- The new store may give more to our own role, and must let an owner create in its schema.
SELECT format('the right %s on %s for %s', privilege_type, what, coalesce(r.rolname, 'PUBLIC')), ''::text, true,
       array_remove(ARRAY[r.itself], NULL), NULL::text,
       format('run in the new store: GRANT %s ON %s TO %s', privilege_type, object, whom),
       CASE WHEN grantee = 0 OR NOT (r.ours OR grantee = owner OR (object, privilege_type) = ('SCHEMA public', 'CREATE'))
            THEN format('run in the new store: REVOKE %s ON %s FROM %s', privilege_type, object, whom) END
FROM (SELECT 'the schema public', 'SCHEMA public', nspowner, nspacl FROM pg_namespace WHERE nspname = 'public'
      UNION ALL
      SELECT 'the database', 'DATABASE {name}', datdba, coalesce(datacl, acldefault('d', datdba))
      FROM pg_database WHERE datname = current_database()) held(what, object, owner, acl),
  aclexplode(acl) LEFT JOIN role r ON r.oid = grantee, coalesce(quote_ident(r.rolname), 'PUBLIC') whom
WHERE grantee <> owner OR NOT ${isOld}
UNION ALL
SELECT format('the default %s %s on %s of %s%s for %s', CASE WHEN added THEN 'right' ELSE 'lack of' END, privilege_type, lower(kind),
              maker.rolname, ' in ' || nspname, coalesce(r.rolname, 'PUBLIC')), '', true,
       array_remove(ARRAY[maker.itself, r.itself], NULL), NULL,
       altering || CASE WHEN added THEN granting ELSE revoking END, altering || CASE WHEN added THEN revoking ELSE granting END
FROM pg_default_acl JOIN role maker ON maker.oid = defaclrole LEFT JOIN pg_namespace n ON n.oid = defaclnamespace,
  LATERAL (SELECT CASE WHEN defaclnamespace = 0 THEN acldefault(replace(defaclobjtype::text, 'S', 's')::"char", defaclrole) END,
                  CASE defaclobjtype WHEN 'r' THEN 'TABLES' WHEN 'S' THEN 'SEQUENCES' WHEN 'f' THEN 'FUNCTIONS' WHEN 'T' THEN 'TYPES'
                                     WHEN 'n' THEN 'SCHEMAS' ELSE 'LARGE OBJECTS' END) usual(acl, kind),
  LATERAL ((SELECT true, * FROM aclexplode(defaclacl) EXCEPT SELECT true, * FROM aclexplode(usual.acl))
           UNION ALL
           (SELECT false, * FROM aclexplode(usual.acl) EXCEPT SELECT false, * FROM aclexplode(defaclacl))) x(added)
    LEFT JOIN role r ON r.oid = grantee,
  coalesce(quote_ident(r.rolname), 'PUBLIC') whom,
  format('run in the new store: ALTER DEFAULT PRIVILEGES FOR ROLE %I%s', maker.rolname, ' IN SCHEMA ' || quote_ident(nspname)) altering,
  format(' GRANT %s ON %s TO %s', privilege_type, kind, whom) granting,
  format(' REVOKE %s ON %s FROM %s', privilege_type, kind, whom) revoking

-- name: extensions
-- The grants and revokes on an extension's objects since it was made, as pg_dump finds them. A grant of what PUBLIC has changes nothing.
SELECT format('the %s %s on the %s %s for %s', CASE WHEN added THEN 'right' ELSE 'revoke of' END, privilege_type, named.type,
              named.identity, coalesce(r.rolname, 'PUBLIC')), ''::text, true, array_remove(ARRAY[r.itself], NULL), NULL::text,
       advice || CASE WHEN added THEN granting ELSE revoking END, advice || CASE WHEN added THEN revoking ELSE granting END
FROM (SELECT tableoid, oid, 'ROUTINE', 'f', proowner, proacl FROM pg_proc
      UNION ALL SELECT tableoid, oid, 'TABLE', 'r', relowner, relacl FROM pg_class
      UNION ALL SELECT tableoid, oid, 'TYPE', 'T', typowner, typacl FROM pg_type
      UNION ALL SELECT tableoid, oid, 'SCHEMA', 'n', nspowner, nspacl FROM pg_namespace
      UNION ALL SELECT tableoid, oid, 'LANGUAGE', 'l', lanowner, lanacl FROM pg_language
      UNION ALL SELECT tableoid, oid, 'FOREIGN DATA WRAPPER', 'F', fdwowner, fdwacl FROM pg_foreign_data_wrapper) o(class, id, kind, letter, owner, acl)
JOIN pg_depend d ON (d.classid, d.objid, d.deptype) = (class, id, 'e') AND acl IS NOT NULL
JOIN pg_extension e ON e.oid = d.refobjid
LEFT JOIN pg_init_privs i ON (i.classoid, i.objoid, i.objsubid) = (class, id, 0),
  LATERAL (SELECT bool_or(now), grantee, privilege_type
           FROM (VALUES (true, acl), (false, coalesce(initprivs, acldefault(letter::"char", owner)))) held(now, list), aclexplode(nullif(list, '{}'))
           GROUP BY 2, 3 HAVING bool_or(now) = bool_and(now)) x(added)
    LEFT JOIN role r ON r.oid = grantee,
  pg_identify_object(class, id, 0) named, coalesce(quote_ident(r.rolname), 'PUBLIC') whom,
  format('run in the new store, once it has the extension %I: ', extname) advice,
  format('GRANT %s ON %s %s TO %s', privilege_type, kind, named.identity, whom) granting,
  format('REVOKE %s ON %s %s FROM %s', privilege_type, kind, named.identity, whom) revoking
WHERE grantee = 0 OR NOT (grantee = owner OR r.ours OR r.rolsuper
                          OR EXISTS (SELECT FROM aclexplode(nullif(acl, '{}')) p WHERE (p.grantee, p.privilege_type) = (0, x.privilege_type)))

-- name: versions
-- Of the extensions that both stores have, and that what moves can use.
SELECT subject, version, ${whole} OR EXISTS (
         SELECT FROM unnest(${tables}) name JOIN pg_depend used ON (used.classid, used.objid) = ('pg_class'::regclass, to_regclass(name))
         JOIN pg_depend part ON (part.classid, part.objid) = (used.refclassid, used.refobjid) AND part.refobjid = e.oid AND part.deptype = 'e'),
       ARRAY['the extension ' || extname], NULL::text, format('run in the new store: ALTER EXTENSION %I UPDATE; -- to {value} or later', extname), NULL::text
FROM pg_extension e, concat('the version of the extension ', extname) subject, substring(extversion, '^\d{1,9}(?:[.]\d{1,9})?') version
WHERE version IS NOT NULL
UNION ALL
SELECT 'the extension ' || extname, '', false, '{}', NULL, NULL, NULL FROM pg_extension

-- name: letters
-- Which letters have a case, whatever the locale's name. Libraries agree on these. In some encodings they could not be sent.
SELECT 'the letters that lower, upper, ILIKE and citext know, which LC_CTYPE or the locale decides'::text,
       md5(upper(sample) || lower(sample)), true, '{}'::text[], NULL::text,
       format('create the new database with the old one''s locale, which has LC_CTYPE %L', datctype), NULL::text
FROM pg_database, LATERAL (
  SELECT string_agg(chr(letter), '') FROM unnest('{73,105,201,216,233,248,321,322,916,948,1046,1078}'::integer[]) letter
  WHERE letter < CASE WHEN getdatabaseencoding() = 'UTF8' THEN 65536 WHEN pg_encoding_max_length(encoding) = 1 THEN 256 ELSE 128 END) s(sample)
WHERE datname = current_database()

-- name: handmade
-- Only a namesake is compared. Whether one is needed at all follows from what uses it.
SELECT subject, value, binding, ARRAY[subject], NULL::text, 'make the new store''s the same'::text, NULL::text
FROM (
  SELECT tableoid, oid, true, ARRAY(SELECT (maptokentype, dictname) FROM pg_ts_config_map JOIN pg_ts_dict d ON d.oid = mapdict
                                    WHERE mapcfg = c.oid ORDER BY maptokentype, mapseqno)::text
  FROM pg_ts_config c
  UNION ALL
  SELECT d.tableoid, d.oid, true, concat(tmplname, dictinitoption) FROM pg_ts_dict d JOIN pg_ts_template t ON t.oid = dicttemplate
  UNION ALL
  SELECT tableoid, oid, ${whole}, concat((pg_identify_object('pg_proc'::regclass, oprcode, 0)).identity) FROM pg_operator
  UNION ALL
  SELECT 'pg_class'::regclass, ftrelid, ${whole}, concat(srvname, ARRAY(SELECT unnest(ftoptions) ORDER BY 1), ARRAY(
    SELECT (attname, (pg_identify_object('pg_type'::regclass, atttypid, 0)).identity, atttypmod, ARRAY(SELECT unnest(attfdwoptions) ORDER BY 1))
    FROM pg_attribute WHERE attrelid = ftrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum))
  FROM pg_foreign_table JOIN pg_foreign_server s ON s.oid = ftserver
  UNION ALL
  SELECT tableoid, oid, ${whole}, concat(castcontext, castmethod, (pg_identify_object('pg_proc'::regclass, castfunc, 0)).identity)
  FROM pg_cast) o(class, id, binding, value),
  pg_identify_object(class, id, 0) named, format('the %s %s', named.type, named.identity) subject
WHERE id >= 16384 AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (class, id) AND deptype IN ('e', 'i'))

-- name: attached
-- amend carries these, but did not under 0.5.
SELECT format('the %s %s on %s', kind, name, holder), ''::text, true, ARRAY['the view ' || holder], NULL::text,
       'run amend, and if that leaves it out, make it there and run amend again'::text,
       'run amend, and if that leaves it in, drop it there and run amend again'::text
FROM (${partsOfViews}) p
UNION ALL
SELECT 'the view ' || identity, '', false, '{}', NULL, NULL, NULL FROM unnest(${views}) id, pg_identify_object('pg_class'::regclass, id, 0)

-- name: views
ARRAY(SELECT oid FROM pg_class c WHERE relkind IN ('v', 'm') AND oid >= 16384 AND relnamespace::regnamespace::text !~ '^"?(pg_|switchback[a-z]*_)'
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e')))
