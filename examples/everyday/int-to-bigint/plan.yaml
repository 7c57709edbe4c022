# yaml-language-server: $schema=../../switchback.schema.json
migration: orders-id-bigint-order_lines
dataset: orders
reversible_for: 14d
to:
  store: main
  create: |
    CREATE TABLE orders (LIKE orders INCLUDING ALL EXCLUDING INDEXES EXCLUDING STATISTICS);
    ALTER TABLE orders ADD CONSTRAINT orders_pkey PRIMARY KEY (id);
    CREATE INDEX orders_by_customer ON orders USING btree (customer_id);
    CREATE TABLE order_lines (LIKE order_lines INCLUDING ALL EXCLUDING INDEXES EXCLUDING STATISTICS);
    ALTER TABLE order_lines ADD CONSTRAINT order_lines_pkey PRIMARY KEY (order_id, line);
    CREATE TABLE deliveries (LIKE deliveries INCLUDING ALL EXCLUDING INDEXES EXCLUDING STATISTICS);
    ALTER TABLE deliveries ADD CONSTRAINT deliveries_pkey PRIMARY KEY (order_id);
    ALTER TABLE orders ALTER id TYPE bigint;
    ALTER TABLE order_lines ALTER order_id TYPE bigint;
    ALTER TABLE deliveries ALTER order_id TYPE bigint;
  tables:
    orders: {record_key: [id]}
    order_lines: {record_key: [order_id]}
    deliveries: {record_key: [order_id]}
