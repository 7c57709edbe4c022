INSERT INTO employees
SELECT id, 'Employee ' || id, id %% 200, date '2020-01-01', 1, md5(id::text)
FROM generate_series(%d, %d) id
WHERE id %% %d = %d
