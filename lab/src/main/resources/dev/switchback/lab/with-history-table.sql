-- Lets the query that follows read pay_histories as if it were still a column of employees.
WITH employees AS (SELECT id, name, pay_history FROM public.employees FULL JOIN pay_histories USING (id))
