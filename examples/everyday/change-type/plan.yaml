# yaml-language-server: $schema=../../switchback.schema.json
migration: orders-total-numeric-12
dataset: orders
reversible_for: 14d
to:
  store: main
  keep: [order_lines, deliveries]
  create: |
    CREATE TABLE orders (LIKE orders INCLUDING ALL EXCLUDING INDEXES EXCLUDING STATISTICS);
    ALTER TABLE orders ADD CONSTRAINT orders_pkey PRIMARY KEY (id);
    CREATE INDEX orders_by_customer ON orders USING btree (customer_id);
    ALTER TABLE orders ALTER total TYPE numeric(12, 2);
  tables:
    orders: {record_key: [id]}
