SELECT id, convert_to(row_to_json(e)::text, 'UTF8') AS record, true AS whole FROM employees e
