migration: split-pay-history
dataset: employees
reversible_for: 14d
to:
  store: main
  keep: [employees]
  drop_at_contract: [employees.pay_history]
  create: |
    CREATE TABLE pay_periods (
      employee_id text REFERENCES employees ON DELETE CASCADE, period text, gross numeric NOT NULL,
      PRIMARY KEY (employee_id, period));
    CREATE INDEX ON pay_periods (period);
    CREATE INDEX ON pay_periods (gross);
  tables:
    pay_periods:
      record_key: [employee_id]
      rows: |
        SELECT r.email AS employee_id, p.* FROM record r, jsonb_to_recordset(r.pay_history) p(period text, gross numeric)
  record: |
    SELECT e.id, e.name, e.email, e.department, e.hired_on, e.salary, e.address, e.notes,
           (SELECT coalesce(jsonb_agg(jsonb_build_object('period', period, 'gross', gross) ORDER BY period), '[]')
            FROM pay_periods WHERE employee_id = e.email) AS pay_history
    FROM employees e
