SELECT max(${key})::text FROM employees
