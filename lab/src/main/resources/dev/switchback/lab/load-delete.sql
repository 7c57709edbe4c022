DELETE FROM employees WHERE id = ?
RETURNING NULL, (extract(epoch FROM clock_timestamp()) * 1000000)::bigint
