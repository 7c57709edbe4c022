# yaml-language-server: $schema=../switchback.schema.json
migration: split-pay-history
dataset: employees
reversible_for: 14d
to:
  store: main
  keep: [employees]
  drop_at_contract: [employees.pay_history]
  create: |
    CREATE TABLE pay_periods (
      employee_id bigint REFERENCES employees ON DELETE CASCADE, period text, gross numeric NOT NULL,
      PRIMARY KEY (employee_id, period));
  tables:
    pay_periods:
      record_key: [employee_id]
      rows: SELECT r.id AS employee_id, p.* FROM record r, jsonb_to_recordset(r.pay_history) p(period text, gross numeric)
  record: |
    SELECT e.id, e.name,
           to_jsonb(ARRAY(SELECT p FROM (SELECT period, gross FROM pay_periods WHERE employee_id = e.id) p
                          ORDER BY period)) AS pay_history
    FROM employees e
