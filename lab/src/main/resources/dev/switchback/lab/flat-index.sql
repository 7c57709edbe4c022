CREATE INDEX employees_by_department ON employees (department)
