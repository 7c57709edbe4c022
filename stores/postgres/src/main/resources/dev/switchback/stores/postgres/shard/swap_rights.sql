-- A swap leaves each role with the rights that it had, from the grantors that it had them from.

-- name: held
SELECT c.oid AS id, c.relowner, c.relnamespace, a.name, x.*
FROM unnest(${relations}) listed JOIN pg_class c ON c.oid = to_regclass(listed),
     LATERAL (SELECT c.relacl, NULL::name UNION ALL
              SELECT attacl, attname FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped) a(acl, name),
     aclexplode(a.acl) x

-- name: passed_on
-- Only its grantor can revoke such a right, and only that role can grant it again.
SELECT * FROM (${held}) h WHERE grantor <> relowner AND grantee <> relowner

-- name: beyond_reach
SELECT DISTINCT format('%s has passed on a right on %s', grantor::regrole, id::regclass) AS fact, mend
FROM (${passedOn}) p, concat_ws(' ',
  CASE WHEN NOT pg_has_role(session_user, grantor, CASE WHEN current_setting('server_version_num')::integer >= 160000 THEN 'SET' ELSE 'MEMBER' END)
       THEN format('GRANT %s TO %I;', grantor::regrole, session_user) END,
  CASE WHEN NOT has_schema_privilege(grantor, relnamespace, 'USAGE')
       THEN format('GRANT USAGE ON SCHEMA %s TO %s;', relnamespace::regnamespace, grantor::regrole) END) mend
WHERE mend <> '' ORDER BY 1

-- name: pass_on
-- Each after the grant option that it rests on.
WITH RECURSIVE held AS (${held}),
chain(id, role, privilege_type, depth) AS (
  SELECT id, relowner, privilege_type, 0 FROM held
  UNION
  SELECT id, grantee, privilege_type, depth + 1 FROM chain JOIN held USING (id, privilege_type)
  WHERE grantor = role AND is_grantable AND depth < 100)
SELECT format('SET LOCAL ROLE %s; %s SELECT set_config(''role'', %L, true);', grantor::regrole, statement, current_setting('role'))
FROM (${passedOn}) p,
     format('GRANT %s%s ON %s TO %s%s;', privilege_type, ' (' || quote_ident(name) || ')', id::regclass,
            CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
            CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END) statement
ORDER BY (SELECT min(depth) FROM chain c WHERE (c.id, c.role, c.privilege_type) = (p.id, p.grantor, p.privilege_type))

-- name: open_changes
SELECT DISTINCT coalesce(l.pid, 0) AS pid, l.virtualtransaction AS transaction,
       coalesce('pid ' || l.pid || ' (' || concat_ws(', ', a.usename, nullif(a.application_name, ''), 'altering ' || listed) || ')',
                'a prepared transaction') AS description
FROM unnest(${relations}) listed,
     LATERAL (SELECT xmax FROM pg_class WHERE oid = to_regclass(listed)
              UNION ALL SELECT xmax FROM pg_attribute WHERE attrelid = to_regclass(listed)) changed(writer)
     JOIN pg_locks l ON l.transactionid = writer AND l.granted LEFT JOIN pg_stat_activity a USING (pid)
WHERE (a.usename, a.application_name) IS DISTINCT FROM (session_user, 'switchback')

-- name: digest
SELECT md5(concat(string_agg(h::text, ',' ORDER BY h::text))) FROM (${held}) h

-- name: hold
-- GRANT and REVOKE lock no table, but they write these rows of the catalog. So the swap writes them first, as they are.
DO $switchback$
DECLARE
  _statement text;
BEGIN
  FOR _statement IN
    SELECT format('ALTER TABLE ONLY %s %s ROW LEVEL SECURITY, %s', c.oid::regclass, CASE WHEN relrowsecurity THEN 'ENABLE' ELSE 'DISABLE' END,
                  -- A virtual column has no statistics, so it refuses a target and loses nothing by the reset.
                  (SELECT string_agg(format('ALTER %I ', attname) || CASE attgenerated WHEN 'v' THEN 'RESET (n_distinct)'
                                                                      ELSE 'SET STATISTICS ' || coalesce(attstattarget, -1) END, ', ')
                   FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped))
    FROM pg_class c WHERE c.oid = ANY (${relations}::regclass[]) AND relkind IN ('r', 'p')
  LOOP
    EXECUTE _statement;
  END LOOP;
EXCEPTION WHEN internal_error THEN
  -- The server's answer if the other transaction commits while this one waits for it.
  RAISE lock_not_available USING MESSAGE = SQLERRM;
END $switchback$;

-- name: require_same
DO $switchback$ BEGIN
  IF (${digest}) <> ${digested} THEN
    RAISE lock_not_available USING MESSAGE = 'a right was granted or revoked while the swap waited for its lock';
  END IF;
END $switchback$;

-- name: trim_partitions
-- A statement that names a partition is bound by neither its table's rights nor its policies.
${pair}
SELECT DISTINCT format('REVOKE %s ON %s FROM %s CASCADE;', x.privilege_type, f.oid::regclass,
                       CASE x.grantee WHEN 0 THEN 'PUBLIC' ELSE x.grantee::regrole::text END)
FROM pair JOIN pg_class old ON old.oid = old_id, family f, aclexplode(f.relacl) x LEFT JOIN pg_roles r ON r.oid = x.grantee
WHERE f.oid <> new_id AND x.grantee NOT IN (f.relowner, old.relowner)
  AND (old.relrowsecurity AND NOT f.relrowsecurity AND r.rolbypassrls IS NOT TRUE
       OR NOT has_table_privilege(coalesce(r.rolname, 'public'), old_id, x.privilege_type))
