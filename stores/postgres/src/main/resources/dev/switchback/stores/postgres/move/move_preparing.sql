-- Whether a move's new store could prepare the transactions that it will have to. See must_prepare in move_seal.sql.

-- name: functions
-- Once in a session, for each role and level. It waits for no other writer, and fails none.
CREATE FUNCTION ${code}.note_port_writer() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _role name := coalesce(nullif(current_setting('role'), 'none'), session_user);
  _serializable boolean := current_setting('transaction_isolation') = 'serializable';
  _who text := ROW(${generation}, _role, _serializable);
BEGIN
  IF strpos(coalesce(current_setting(${notedWriters}, true), ''), _who) = 0
     AND pg_try_advisory_xact_lock(${writerLocks}, hashtext(${codeName} || _who)) THEN
    BEGIN
      INSERT INTO ${move}.port_writers VALUES (_role, _serializable) ON CONFLICT DO NOTHING;
    EXCEPTION WHEN serialization_failure THEN
      NULL; -- It is there, though this snapshot does not show it.
    END;
    PERFORM set_config(${notedWriters}, concat(current_setting(${notedWriters}, true), _who), false);
  END IF;
END $switchback$;

-- name: writers
SELECT coalesce(json_agg(w), '[]') FROM ${move}.port_writers w

-- name: needs
-- The parameters are the dataset's tables, and its writers. An extension's tables are not the application's to write.
WITH others AS (
  SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
  WHERE c.relkind IN ('r', 'p', 'f') AND c.relpersistence <> 't' AND NOT c.relispartition
    AND n.nspname !~ '^(pg_|information_schema$|switchback[a-z]*_)'
    AND NOT EXISTS (SELECT FROM unnest(?::text[]) name WHERE to_regclass(name) = c.oid)
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, c.oid, 'e'))),
preparing AS (
  SELECT r.oid, r.rolname, bool_or(w.serializable) AS serializable
  FROM json_to_recordset(?::json) w(role name, serializable boolean) JOIN pg_roles r ON r.rolname = w.role
  WHERE w.serializable OR EXISTS (SELECT FROM others o
    WHERE has_table_privilege(r.oid, o.oid, 'INSERT, UPDATE, DELETE'))
  GROUP BY r.oid, r.rolname)
SELECT current_setting('max_prepared_transactions') <> '0' AS allowed, quote_ident(current_user) AS agent,
       ARRAY(SELECT oid::regclass::text FROM others ORDER BY 1 LIMIT 3) AS other_tables,
       ARRAY(SELECT quote_ident(rolname) FROM preparing WHERE serializable ORDER BY 1) AS serializable,
       ARRAY(SELECT quote_ident(rolname) FROM preparing
         WHERE NOT pg_has_role(oid, ${mayBecome}) ORDER BY 1) AS ungranted

-- name: may_become
CASE WHEN current_setting('server_version_num')::integer < 160000 THEN 'MEMBER' ELSE 'SET' END

-- name: orphans
SELECT gid, quote_ident(owner) FROM pg_prepared_xacts
  WHERE database = current_database() AND starts_with(gid, ${preparedPrefix})
