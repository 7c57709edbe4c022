-- The end of plain SQL's reads in a move's old store.

-- name: shut_out
-- REVOKE waits for no reader. The owner keeps its right, because foreign keys are checked with it, and other links may still land records.
DECLARE
  _changed json;
  _revoke text;
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock});
  IF to_regclass(${codeName} || '.redefined') IS NULL OR to_regnamespace(${moveName}) IS NULL THEN
    RETURN;
  END IF;
  -- The server's links take turns. A call that comes late must leave a later move's tables alone.
  PERFORM FROM ${move}.move WHERE is_old AND layout <= ${layout} FOR UPDATE;
  IF NOT FOUND THEN
    RETURN;
  END IF;
  FOR _revoke IN
    SELECT DISTINCT format('REVOKE SELECT ON %s FROM %s CASCADE', c.oid::regclass, CASE x.grantee WHEN 0 THEN 'PUBLIC' ELSE x.grantee::regrole::text END)
    FROM (${tables}) t JOIN pg_class c ON c.oid = t.id,
         -- As a lateral UNION ALL, this crashes PostgreSQL 18.6.
         unnest(c.relacl || ARRAY(SELECT unnest(attacl) FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped)) held(acl), aclexplode(ARRAY[held.acl]) x
    WHERE x.privilege_type = 'SELECT' AND x.grantee NOT IN (c.relowner, quote_ident(current_user)::regrole)
  LOOP
    _changed := coalesce(_changed, (SELECT coalesce(json_agg(r), '[]') FROM (SELECT holder, kind, name FROM ${code}.redefined) r));
    EXECUTE _revoke;
  END LOOP;
  -- Any other change that the new store lacks must still stop the drop.
  IF _changed IS NOT NULL THEN
    PERFORM ${code}.agree(json_agg(r))
    FROM (SELECT holder, kind, name FROM ${code}.redefined WHERE kind = 'rights for'
          EXCEPT SELECT * FROM json_to_recordset(_changed) k(holder text, kind text, name text)) r;
  END IF;
END;

-- name: tables
SELECT c.oid::regclass AS id, c.relowner::regrole AS owner,
       EXISTS (SELECT FROM aclexplode(coalesce(c.relacl, acldefault('r', c.relowner))) x WHERE x.grantee = c.relowner AND x.privilege_type = 'SELECT') AS reads
FROM ${state}.state s, unnest(s.tables) name,
     LATERAL (SELECT to_regclass(name) UNION SELECT relid FROM pg_partition_tree(to_regclass(name))) t(id) JOIN pg_class c ON c.oid = t.id
WHERE pg_has_role(c.relowner, 'USAGE')

-- name: shut_out_owner
-- For a drop that is held up. A table with a foreign key to one that stays is left, or deletes in that one would fail.
DECLARE
  _table record;
BEGIN
  FOR _table IN
    WITH going AS (${tables})
    SELECT * FROM going WHERE reads AND NOT EXISTS (
      SELECT FROM pg_constraint WHERE contype = 'f' AND conrelid = id AND confrelid NOT IN (SELECT id FROM going))
  LOOP
    EXECUTE format('REVOKE SELECT ON %s FROM %s', _table.id, _table.owner);
  END LOOP;
END;

-- name: let_owner_in
-- Only the transaction that drops the tables sees this.
DO $switchback$
DECLARE
  _table record;
BEGIN
  FOR _table IN SELECT * FROM (${tables}) going WHERE NOT reads LOOP
    EXECUTE format('GRANT SELECT ON %s TO %s', _table.id, _table.owner);
  END LOOP;
END $switchback$
