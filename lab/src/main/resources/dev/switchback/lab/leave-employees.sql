INSERT INTO employees (id, name)
SELECT id, 'Employee ' || id FROM generate_series(%d, %d) id WHERE id %% %d = %d
