-- The new layout's record, and whether the old layout, while it is there, holds the very same. A period with no
-- employee comes out as a row that is not whole.
SELECT e.id,
       convert_to((to_jsonb(e) || jsonb_build_object('pay_history', coalesce(p.periods, '[]')))::text, 'UTF8') AS record,
       e.id IS NOT NULL AND coalesce(to_jsonb(e) ->> 'pay_history' = coalesce(p.periods, '[]')::text, true) AS whole
FROM employees e
FULL JOIN (SELECT employee_id, jsonb_agg(jsonb_build_object('period', period, 'gross', gross) ORDER BY period) AS periods
           FROM pay_periods GROUP BY employee_id) p ON p.employee_id = e.email
