-- Separate clients' writes share a transaction only where no code of the user's could tell. A trigger would see one transaction id for
-- them all, and each other's local settings and temporary rows. Their equal notifications would fold into one.

-- name: functions
-- Whether this PL/pgSQL surely knows nothing of its transaction. It may use its row's fields, constants, and built-in functions that keep no state.
-- Any other word counts against it, as does any quoting but the simplest.
CREATE FUNCTION ${code}.sees_only_its_row(_source text) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN _source !~* '["$\\]|/\*|\m(now|[xc]min|[xc]max|ctid)\M' AND NOT EXISTS (
    SELECT FROM regexp_matches(
      regexp_replace(lower(_source), $$--[^\n\r]*|'[^']*'|\m(new|old)\.\w+|\mdistinct\s+from\M$$, ' ', 'g'), '(::)?([[:alpha:]_]\w*)(\s*\()?', 'g') m(parts),
      LATERAL (SELECT parts[1] IS NOT NULL, parts[2]::name, parts[3] IS NOT NULL) w(is_type, word, is_call)
    WHERE (CASE WHEN word = ANY ('{begin,end,if,then,elsif,else,case,when,return,perform,raise,exception,new,old,tg_op,"null",true,false}')
                  OR word = ANY ('{is,not,and,or,in,like,between,coalesce,nullif,greatest,least}') THEN true
                WHEN is_type THEN (SELECT bool_and(typnamespace = 'pg_catalog'::regnamespace) FROM pg_type WHERE typname = word)
                WHEN is_call THEN (SELECT bool_and(pronamespace = 'pg_catalog'::regnamespace
                                                   AND (provolatile = 'i' OR word IN ('clock_timestamp', 'gen_random_uuid', 'random', 'pg_sleep')))
                                   FROM pg_proc WHERE proname = word) END) IS NOT TRUE);
END $switchback$;

-- Whether a write can run such code, in the dataset's tables, their partitions, or those that their keys' actions write.
-- 28 is INSERT, UPDATE or DELETE. Another dataset's triggers count, since they write further tables.
-- Past _most tables it says yes unseen, since to look at them all would cost each write more than a commit of its own.
CREATE FUNCTION ${code}.runs_users_code() RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _most CONSTANT integer := 32;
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
    SELECT id FROM reached LIMIT _most + 1);
  _types oid[];
BEGIN
  IF cardinality(_tables) > _most THEN
    RETURN true;
  END IF;
  _types := ARRAY(SELECT DISTINCT atttypid FROM pg_attribute WHERE attrelid = ANY (_tables) AND attnum > 0);
  RETURN EXISTS (SELECT FROM pg_trigger g WHERE tgrelid = ANY (_tables) AND NOT tgisinternal AND tgenabled <> 'D' AND tgtype & 28 <> 0
                   AND (SELECT CASE WHEN pronamespace = to_regnamespace(${codeName}) THEN false
                                    WHEN lanname <> 'plpgsql' THEN true
                                    ELSE NOT ${code}.sees_only_its_row(concat(
                                      prosrc, chr(10), substring(pg_get_triggerdef(g.oid) FROM ' WHEN (.*) EXECUTE FUNCTION '))) END
                        FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid = tgfoid))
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

-- A move's new store checks deferred rules after each client's write, but it lacks these.
CREATE FUNCTION ${code}.has_deferred_key_that_stays() RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _tables oid[] := ARRAY(SELECT id::oid FROM (VALUES ${tablesAndKeys}) own(id, key));
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_trigger WHERE tgrelid = ANY (_tables || ARRAY(SELECT relid::oid FROM unnest(_tables) id, pg_partition_tree(id)))
      AND tginitdeferred AND tgconstrrelid <> 0 AND coalesce(pg_partition_root(tgconstrrelid), tgconstrrelid) <> ALL (_tables));
END $switchback$;

-- Called before the writes, so that nothing of the user's runs in vain, and after them, when their locks keep new triggers out.
-- An agent of any release answers this SQLSTATE by sending each write alone.
CREATE FUNCTION ${code}.require_shareable(_lands boolean DEFAULT false) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF (CASE WHEN ${isPlain} THEN ${code}.runs_users_code_when_planned() ELSE ${code}.runs_users_code() END)
     OR _lands AND ${code}.has_deferred_key_that_stays() THEN
    RAISE lock_not_available USING MESSAGE = ${unshareable};
  END IF;
END $switchback$;

-- name: tell_old_store
    -- The old store has triggers of its own, and decides for itself.
    INSERT INTO ${code}.steps SELECT xid, -3, ${keyNames}, false FROM ${code}.steps
    WHERE xid = pg_current_xact_id_if_assigned()::text::bigint AND step = 0 LIMIT 1;
