INSERT INTO employees AS e SELECT * FROM jsonb_populate_record(NULL::employees, ?::jsonb) WHERE id = ?
ON CONFLICT (id) DO UPDATE SET name = excluded.name, pay_history = excluded.pay_history
RETURNING to_jsonb(e)::text, (extract(epoch FROM clock_timestamp()) * 1000000)::bigint
