migration: merge-pay-history
dataset: employees
reversible_for: 14d
to:
  store: main
  keep: [employees]
  create: |
    CREATE TABLE pay_histories (id bigint PRIMARY KEY REFERENCES employees ON DELETE CASCADE, pay_history jsonb NOT NULL);
  tables:
    pay_histories:
      record_key: [id]
      rows: SELECT id, pay_history FROM record
  record: SELECT e.id, e.name, h.pay_history FROM employees e LEFT JOIN pay_histories h USING (id)
