# yaml-language-server: $schema=../../switchback.schema.json
migration: merge-deliveries
dataset: orders
reversible_for: 14d
to:
  store: main
  keep: [order_lines]
  create: |
    CREATE TABLE orders (LIKE orders INCLUDING ALL EXCLUDING INDEXES, address text, PRIMARY KEY (id));
    CREATE INDEX orders_by_customer ON orders (customer_id);
  tables:
    orders:
      record_key: [id]
      rows: SELECT id, customer_id, reference, total, note, deliveries -> 0 ->> 'address' AS address FROM record
  record: |
    SELECT id, customer_id, reference, total, note,
           CASE WHEN address IS NULL THEN '[]' ELSE jsonb_build_array(jsonb_build_object('address', address)) END AS deliveries
    FROM orders
