SET jit = off;
INSERT INTO pay_periods
SELECT ${key}, p.* FROM employees, jsonb_to_recordset(pay_history) p(period text, gross numeric)
WHERE id > %d AND id <= %d
