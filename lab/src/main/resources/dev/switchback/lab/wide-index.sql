CREATE INDEX ON employees (id);
CREATE INDEX ON employees (name);
CREATE INDEX ON employees (department, hired_on);
CREATE INDEX ON employees (hired_on)
