-- The shop that every example here changes.
CREATE TABLE customers (id serial PRIMARY KEY, name text NOT NULL);

CREATE TABLE orders (
  id serial PRIMARY KEY,
  customer_id integer NOT NULL REFERENCES customers,
  reference text,
  total integer NOT NULL DEFAULT 0 CONSTRAINT total_not_negative CHECK (total >= 0),
  note text);
CREATE INDEX orders_by_customer ON orders (customer_id);

CREATE TABLE order_lines (
  order_id integer REFERENCES orders ON DELETE CASCADE,
  line integer,
  price integer NOT NULL,
  PRIMARY KEY (order_id, line));

CREATE TABLE deliveries (order_id integer PRIMARY KEY REFERENCES orders ON DELETE CASCADE, address text NOT NULL);

CREATE SEQUENCE ticks;

CREATE VIEW customer_totals AS SELECT customer_id, sum(total) AS total, max(id) AS last_order FROM orders GROUP BY customer_id;

INSERT INTO customers (name) SELECT 'Customer ' || n FROM generate_series(1, 20) n;
INSERT INTO orders (customer_id, reference, total, note)
SELECT 1 + n % 20, 'R-' || n, 300, CASE WHEN n % 3 = 0 THEN 'Leave at the door' END FROM generate_series(1, 500) n;
INSERT INTO order_lines SELECT id, line, 100 * line FROM orders, generate_series(1, 2) line;
INSERT INTO deliveries SELECT id, id || ' Quay Street' FROM orders WHERE id % 2 = 0;
