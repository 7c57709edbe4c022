-- A subscription's worker writes row by row, and fires no statement trigger. Nor does a statement that names a table's parent.

-- name: functions
-- IMMUTABLE has this asked once for a statement, and not for each row. Every writer calls it.
CREATE FUNCTION ${code}.has_parent(_table regclass) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhrelid OPERATOR(pg_catalog.=) _table);
END $switchback$;
GRANT EXECUTE ON FUNCTION ${code}.has_parent TO PUBLIC;

-- name: passes_statement_triggers
-- The condition of the row trigger that captures those writes. Only a background worker runs no query.
current_query() IS NULL OR ${code}.has_parent(${tableName})

-- name: feeding
SELECT DISTINCT name AS table, quote_ident(subname) AS subscription
FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid, unnest(${tables}) name
WHERE coalesce(pg_partition_root(srrelid), srrelid) = to_regclass(name) ORDER BY 1, 2
