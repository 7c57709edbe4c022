# yaml-language-server: $schema=../../switchback.schema.json
migration: partition-orders
dataset: orders
reversible_for: 14d
to:
  store: main
  keep: [order_lines, deliveries]
  create: |
    CREATE TABLE orders (
      LIKE orders INCLUDING ALL EXCLUDING INDEXES, PRIMARY KEY (id))
      PARTITION BY RANGE (id);
    CREATE TABLE orders_early PARTITION OF orders FOR VALUES FROM (MINVALUE) TO (400);
    CREATE TABLE orders_late PARTITION OF orders FOR VALUES FROM (400) TO (MAXVALUE);
    CREATE INDEX orders_by_customer ON orders (customer_id);
  tables:
    orders: {record_key: [id]}
