-- The end of plain SQL's reads in a move's old store.

-- name: shut_out
-- Under the tables' lock. COPY of a whole table plans nothing, and so passes the shutter, unless row security binds
-- its role. So that is put on, with a policy that hides nothing. The REVOKE is for a role that bypasses it.
-- The owner keeps its right, because foreign keys are checked with it, and other links may still land records.
DECLARE
  _changed json;
  _statement text;
BEGIN
  ${shareStructure}
  IF to_regclass(${codeName} || '.redefined') IS NULL OR to_regnamespace(${moveName}) IS NULL THEN
    RETURN;
  END IF;
  -- The server's links take turns. A call that comes late must leave a later move's tables alone.
  PERFORM FROM ${move}.move WHERE is_old AND layout <= ${layout} FOR UPDATE;
  IF NOT FOUND OR NOT (${isOpen}) THEN
    RETURN;
  END IF;
  _changed := (SELECT coalesce(json_agg(r), '[]') FROM (SELECT holder, kind, name FROM ${code}.redefined) r);
  EXECUTE ${shutter};
  FOR _statement IN
    SELECT format('CREATE STATISTICS %1$s.shutter_%2$s ON (%1$s.shutter()) FROM %3$s', ${moveName}, id::oid, id) FROM (${tables}) t
    UNION
    SELECT format('REVOKE SELECT ON %s FROM %s CASCADE', c.oid::regclass, CASE x.grantee WHEN 0 THEN 'PUBLIC' ELSE x.grantee::regrole::text END)
    FROM (${tables}) t JOIN pg_class c ON c.oid = t.id,
         -- As a lateral UNION ALL, this crashes PostgreSQL 18.6.
         unnest(c.relacl || ARRAY(SELECT unnest(attacl) FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped)) held(acl), aclexplode(ARRAY[held.acl]) x
    WHERE x.privilege_type = 'SELECT' AND x.grantee NOT IN (c.relowner, quote_ident(current_user)::regrole)
  LOOP
    EXECUTE _statement;
  END LOOP;
  FOR _statement IN ${binding} LOOP
    EXECUTE _statement;
  END LOOP;
  -- Any other change that the new store lacks must still stop the drop.
  PERFORM ${code}.agree(json_agg(r))
  FROM (SELECT holder, kind, name FROM ${code}.redefined
        WHERE kind IN ('statistics object', 'row security', 'blind spots')
           -- The shutter's text may bring a schema into use. To agree on its rights alone would make the rest of it a change.
           OR kind = 'rights for' AND NOT with_holder
           OR (kind, name) = ('policy', 'switchback_moved')
        EXCEPT SELECT * FROM json_to_recordset(_changed) k(holder text, kind text, name text)) r;
END;

-- name: tables
SELECT c.oid::regclass AS id
FROM ${state}.state s, unnest(s.tables) name,
     LATERAL (SELECT to_regclass(name) UNION SELECT relid FROM pg_partition_tree(to_regclass(name))) t(id) JOIN pg_class c ON c.oid = t.id
WHERE pg_has_role(c.relowner, 'USAGE')

-- name: let_owner_in
-- While the drop waited, 0.4 took this right from the owner too. Only the transaction that drops the tables sees it again.
DO $switchback$ BEGIN
  EXECUTE (SELECT coalesce(string_agg(format('GRANT SELECT ON %s TO %s;', id, relowner::regrole), ''), '')
           FROM (${tables}) going JOIN pg_class c ON c.oid = id WHERE NOT has_table_privilege(relowner, id, 'SELECT'));
END $switchback$

-- name: binding
-- A restrictive policy would hide rows from us too, so the owner of such a table stays unbound.
SELECT format('CREATE POLICY switchback_moved ON %1$s TO %2$s USING (true);
               ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY, %3$s FORCE ROW LEVEL SECURITY',
              id, CASE WHEN relrowsecurity THEN relowner::regrole::text ELSE 'PUBLIC' END,
              (SELECT 'NO' FROM pg_policy WHERE polrelid = id AND NOT polpermissive LIMIT 1))
FROM (${tables}) t JOIN pg_class c ON c.oid = t.id
WHERE relkind = 'r' AND NOT (relrowsecurity AND relforcerowsecurity)

-- name: shutter
-- Whoever plans a query of a table first works out the constant expressions of its statistics objects, a superuser too.
-- We may go on, as may foreign keys' checks and ANALYZE.
CREATE FUNCTION ${move}.shutter() RETURNS integer LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $shutter$
BEGIN
  IF current_setting('switchback.stale_reads', true) IS DISTINCT FROM 'on' AND current_setting('application_name') <> 'switchback'
     AND pg_trigger_depth() = 0 AND current_query() !~* '^\s*(analy[sz]e|vacuum)\M' THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'this table has moved to another store, and is no longer written here',
      HINT = 'Connect to a router''s SQL port, or to the new store. To read its last rows, SET switchback.stale_reads = on.';
  END IF;
  RETURN 0;
END $shutter$;
GRANT EXECUTE ON FUNCTION ${move}.shutter() TO PUBLIC;

-- name: leave_closed
-- For tables that contract does not drop. The shutter outlasts the move's schemas, and a trigger stops what plans nothing.
DECLARE
  _statement text;
BEGIN
  CREATE SCHEMA ${closed};
  GRANT USAGE ON SCHEMA ${closed} TO PUBLIC;
  CREATE FUNCTION ${closed}.refuse() RETURNS trigger LANGUAGE plpgsql AS $refuse$
  BEGIN
    RAISE object_not_in_prerequisite_state USING HINT = 'Connect to the new store.',
      MESSAGE = 'this table has moved to another store, and is no longer written here';
  END $refuse$;
  FOR _statement IN
    SELECT format('ALTER FUNCTION %s SET SCHEMA %s', f, ${closedName})
    FROM to_regprocedure(${moveName} || '.shutter()') f WHERE f IS NOT NULL
    UNION ALL
    SELECT format('ALTER STATISTICS %s.%I SET SCHEMA %s', ${moveName}, stxname, ${closedName})
    FROM pg_statistic_ext WHERE stxnamespace = ${moveName}::regnamespace
    UNION ALL
    SELECT format('CREATE TRIGGER switchback_has_moved BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s'
                  ' EXECUTE FUNCTION %s.refuse()', id, ${closedName}) FROM (${tables}) t
  LOOP
    EXECUTE _statement;
  END LOOP;
END;

-- name: is_open
SELECT to_regprocedure(${moveName} || '.shutter()') IS NULL AND to_regnamespace(${moveName}) IS NOT NULL
