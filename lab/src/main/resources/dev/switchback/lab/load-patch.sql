UPDATE employees e SET (name, pay_history) = (SELECT name, pay_history FROM jsonb_populate_record(e, ?::jsonb))
WHERE id = ?
RETURNING to_jsonb(e)::text, (extract(epoch FROM clock_timestamp()) * 1000000)::bigint
