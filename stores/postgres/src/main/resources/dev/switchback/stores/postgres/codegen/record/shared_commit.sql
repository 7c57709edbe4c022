-- Separate clients' writes share a transaction only where no code of the user's could tell. A trigger would see one transaction id for
-- them all, and each other's local settings and temporary rows. Their equal notifications would fold into one.

-- name: functions
-- Whether a write can run such code, in the dataset's tables, their partitions, or those that their keys' actions write.
-- 28 is INSERT, UPDATE or DELETE. Another dataset's triggers count, since they write further tables.
CREATE FUNCTION ${code}.runs_users_code() RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _tables oid[] := ARRAY(
    WITH RECURSIVE reached(id) AS (
      SELECT id::oid FROM (VALUES ${tablesAndKeys}) own(id, key)
      UNION
      SELECT further.id FROM reached, LATERAL (
        SELECT inhrelid FROM pg_inherits WHERE inhparent = reached.id
        UNION ALL
        -- By way of their triggers, since no index finds a key by its parent.
        SELECT conrelid FROM pg_trigger JOIN pg_constraint k ON k.oid = tgconstraint
        WHERE tgrelid = reached.id AND confrelid = reached.id AND (confdeltype NOT IN ('a', 'r') OR confupdtype NOT IN ('a', 'r'))) further(id))
    SELECT id FROM reached);
  _types oid[] := ARRAY(SELECT DISTINCT atttypid FROM pg_attribute WHERE attrelid = ANY (_tables) AND attnum > 0);
BEGIN
  RETURN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (_tables) AND NOT tgisinternal AND tgenabled <> 'D' AND tgtype & 28 <> 0
                   AND (SELECT pronamespace FROM pg_proc p WHERE p.oid = tgfoid) <> to_regnamespace(${codeName}))
      OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = ANY (_tables))
      OR EXISTS (SELECT FROM pg_attrdef WHERE adrelid = ANY (_tables) AND adbin::text ~ format(
                   ':funcid (%s|%s) ', 'txid_current()'::regprocedure::oid, 'pg_current_xact_id()'::regprocedure::oid))
      OR EXISTS (
        SELECT FROM (SELECT tableoid, oid FROM pg_attrdef WHERE adrelid = ANY (_tables)
                     UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid = ANY (_tables) AND contype = 'c'
                     UNION ALL SELECT tableoid, oid FROM pg_policy WHERE polrelid = ANY (_tables)
                     UNION ALL SELECT tableoid, oid FROM pg_type WHERE oid = ANY (_types) AND typtype = 'd'
                     UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE contypid = ANY (_types)) caller(class, id),
          LATERAL (SELECT FROM pg_depend JOIN pg_proc p ON p.oid = refobjid JOIN pg_language l ON l.oid = prolang
                   WHERE classid = caller.class AND objid = caller.id AND refclassid = 'pg_proc'::regclass
                     AND provolatile <> 'i' AND lanname NOT IN ('c', 'internal') OFFSET 0) called);
END $switchback$;

-- Asked once for each plan, as is_quiet is. That will do only for plain tables, whose writes reach no others.
CREATE FUNCTION ${code}.runs_users_code_when_planned() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ${code}.runs_users_code();
END $switchback$;

-- Called before the writes, so that nothing of the user's runs in vain, and after them, when their locks keep new triggers out.
-- An agent of any release answers this SQLSTATE by sending each write alone.
CREATE FUNCTION ${code}.require_shareable() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF (CASE WHEN ${isPlain} THEN ${code}.runs_users_code_when_planned() ELSE ${code}.runs_users_code() END) THEN
    RAISE lock_not_available USING MESSAGE = ${unshareable};
  END IF;
END $switchback$;

-- name: tell_old_store
    -- The old store has triggers of its own, and decides for itself.
    INSERT INTO ${code}.steps SELECT xid, -3, ${keyNames}, false FROM ${code}.steps
    WHERE xid = pg_current_xact_id_if_assigned()::text::bigint AND step = 0 LIMIT 1;
