-- A subscription's worker writes row by row, and fires no statement trigger.

-- name: passes_statement_triggers
-- The condition of the row trigger that captures those writes. Only a background worker runs no query. It also captures writes
-- that name a parent which the table has been given since. Every write statement has this read and compiled, so it is short.
current_query() IS NULL OR pg_partition_root(${tableName}) <> ${tableName}

-- name: feeding
SELECT DISTINCT name AS table, quote_ident(subname) AS subscription
FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid, unnest(?::text[]) name
WHERE coalesce(pg_partition_root(srrelid), srrelid) = to_regclass(name) ORDER BY 1, 2
