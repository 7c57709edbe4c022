-- One statement sees both layouts at one moment. The validated foreign key has already ruled out orphans.
SELECT count(*)
FROM employees e
WHERE id > ? AND id <= ?
  AND pay_history::text <> (
      SELECT '[' || coalesce(string_agg('{"gross": ' || gross || ', "period": "' || period || '"}', ', ' ORDER BY period), '') || ']'
      FROM pay_periods WHERE employee_id = e.${key})
