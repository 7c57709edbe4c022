SELECT to_jsonb(e)::text, 0 FROM employees e WHERE id = ?
