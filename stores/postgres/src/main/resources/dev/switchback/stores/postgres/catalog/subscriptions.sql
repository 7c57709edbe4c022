-- A subscription's worker writes row by row, and fires no statement trigger. Nor does a statement that names a table's parent.

-- name: functions
-- The condition of the row trigger that captures those writes. IMMUTABLE has it asked once for a statement, and not for each row.
-- Every writer calls it, under its own search path. Only a background worker runs no query.
CREATE FUNCTION ${code}.passes_statement_triggers(_table regclass) RETURNS boolean LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER AS $switchback$
BEGIN
  IF (pg_catalog.current_setting('switchback.storing', true) OPERATOR(pg_catalog.=) pg_catalog.pg_trigger_depth()::pg_catalog.text) IS TRUE AND ${code}.may_store(CURRENT_USER) THEN
    RETURN false;
  END IF;
  RETURN pg_catalog.current_query() IS NULL OR EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhrelid OPERATOR(pg_catalog.=) _table);
END $switchback$;
GRANT EXECUTE ON FUNCTION ${code}.passes_statement_triggers TO PUBLIC;

-- name: feeding
SELECT DISTINCT name AS table, quote_ident(subname) AS subscription
FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid, unnest(${tables}) name
WHERE coalesce(pg_partition_root(srrelid), srrelid) = to_regclass(name) ORDER BY 1, 2
