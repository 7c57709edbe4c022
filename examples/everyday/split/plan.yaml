# yaml-language-server: $schema=../../switchback.schema.json
migration: split-notes
dataset: orders
reversible_for: 14d
to:
  store: main
  keep: [orders, order_lines, deliveries]
  drop_at_contract: [orders.note]
  create: |
    CREATE TABLE order_notes (order_id integer PRIMARY KEY REFERENCES orders ON DELETE CASCADE, note text NOT NULL);
  tables:
    order_notes:
      record_key: [order_id]
      rows: SELECT id AS order_id, note FROM record WHERE note IS NOT NULL
  record: |
    SELECT o.id, o.customer_id, o.reference, o.total, n.note
    FROM orders o LEFT JOIN order_notes n ON n.order_id = o.id
