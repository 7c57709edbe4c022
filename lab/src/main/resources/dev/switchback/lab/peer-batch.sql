-- pgroll locks a batch and then touches each row to fire its trigger. One set-wise insert under the same locks is
-- quicker, so the peer gets that. The lock makes the batch read each row's newest content.
WITH batch AS (SELECT ${key} AS id, pay_history FROM employees
               WHERE ${key} > ?::${keyType} ORDER BY 1 LIMIT ? FOR NO KEY UPDATE),
     copied AS (INSERT INTO pay_periods
                SELECT id, p.* FROM batch, jsonb_to_recordset(pay_history) p(period text, gross numeric)
                ON CONFLICT DO NOTHING)
SELECT max(id)::text FROM batch HAVING max(id) < ?::${keyType}
