-- The conditions of our triggers. The server parses and plans each anew for every statement, so each is one call.
-- Every writer runs them, under its own search path.

-- name: shared
CREATE FUNCTION ${code}.is_not_storing(_acting pg_catalog.name) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER AS $switchback$
BEGIN
  IF pg_catalog.current_setting('switchback.storing', true)
     OPERATOR(pg_catalog.=) pg_catalog.pg_trigger_depth()::pg_catalog.text THEN
    RETURN NOT ${code}.may_store(_acting);
  END IF;
  RETURN true;
END $switchback$;
GRANT EXECUTE ON FUNCTION ${code}.is_not_storing TO PUBLIC;

-- Volatile for the sake of a new snapshot. Where there can be none, it does not know.
CREATE FUNCTION ${code}.if_parentless_now(_name text) RETURNS regclass LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  RETURN CASE WHEN current_setting('transaction_isolation') = 'read committed'
    AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = to_regclass(_name)) THEN to_regclass(_name) END;
END $switchback$;

-- IMMUTABLE has the planner put the table in the call's place. So the plan depends on the table, and is made again
-- when one of its columns comes to be inherited.
CREATE FUNCTION ${code}.if_parentless(_name pg_catalog.text) RETURNS regclass LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ${code}.if_parentless_now(_name);
END $switchback$;

-- name: of_table
-- As passes_statement_triggers, but mostly with no query. It is not for a DELETE, which can also come through a parent
-- that has no columns.
CREATE FUNCTION ${code}.is_unseen_${n}(_table regclass) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER AS $switchback$
BEGIN
  IF _table OPERATOR(pg_catalog.=) ${code}.if_parentless(${tableName}) AND pg_catalog.current_query() IS NOT NULL THEN
    RETURN false;
  END IF;
  RETURN ${code}.passes_statement_triggers(_table);
END $switchback$;
GRANT EXECUTE ON FUNCTION ${code}.is_unseen_${n} TO PUBLIC;

-- name: unless_there
-- The triggers may be armed again while the other functions are still an earlier release's.
DO $switchback$ BEGIN
  IF to_regproc(${codeName} || '.is_not_storing') IS NULL THEN
    EXECUTE ${functions};
  END IF;
END $switchback$;
