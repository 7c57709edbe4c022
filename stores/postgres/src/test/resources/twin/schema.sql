CREATE DOMAIN cents AS integer CHECK (VALUE >= 0);
CREATE TABLE customers (id integer PRIMARY KEY);
CREATE TABLE orders (
  id integer PRIMARY KEY, customer integer REFERENCES customers ON DELETE CASCADE, note text, size integer NOT NULL DEFAULT 0,
  place integer CONSTRAINT one_place UNIQUE DEFERRABLE, tags text[] NOT NULL DEFAULT '{}');
CREATE TABLE lines (
  order_id integer REFERENCES orders ON DELETE CASCADE ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED,
  n integer, price cents, memo text, PRIMARY KEY (order_id, n));
CREATE TABLE taxes (
  order_id integer, n integer, kind text, amount cents, PRIMARY KEY (order_id, n, kind),
  FOREIGN KEY (order_id, n) REFERENCES lines ON DELETE CASCADE ON UPDATE CASCADE) PARTITION BY LIST (kind);
CREATE TABLE vat PARTITION OF taxes FOR VALUES IN ('vat');
CREATE TABLE duties PARTITION OF taxes DEFAULT;
CREATE TABLE stamps (
  order_id integer, n integer, worth integer, PRIMARY KEY (order_id, n), FOREIGN KEY (order_id, n) REFERENCES lines ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE audit (entry text);

CREATE FUNCTION count_lines() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE orders o SET size = (SELECT count(*) FROM lines WHERE order_id = o.id) WHERE id = coalesce(NEW.order_id, OLD.order_id);
  INSERT INTO audit VALUES (concat_ws(' ', TG_OP, OLD.order_id, OLD.n, NEW.order_id, NEW.n));
  RETURN NULL;
END $$;
CREATE TRIGGER count_lines AFTER INSERT OR DELETE ON lines FOR EACH ROW EXECUTE FUNCTION count_lines();

CREATE FUNCTION add_postage() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  WITH postage AS (INSERT INTO lines (order_id, n, price) SELECT id, 0, 5 FROM added WHERE id % 2 = 0 ON CONFLICT DO NOTHING RETURNING *),
  stamped AS (INSERT INTO stamps SELECT order_id, n, 5 FROM postage)
  INSERT INTO taxes SELECT order_id, n, 'vat', 1 FROM postage;
  RETURN NULL;
END $$;
CREATE TRIGGER add_postage AFTER INSERT ON orders REFERENCING NEW TABLE AS added FOR EACH STATEMENT EXECUTE FUNCTION add_postage();

-- Runs what is inserted, so that any statement can be tried from within a trigger.
CREATE VIEW orders_to_run AS SELECT ''::text AS statement;
CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE NEW.statement; RETURN NEW; END $$;
CREATE TRIGGER run INSTEAD OF INSERT ON orders_to_run FOR EACH ROW EXECUTE FUNCTION run();

INSERT INTO customers VALUES (1), (2), (3);
INSERT INTO orders (id, customer, place, tags) SELECT i, i % 3 + 1, i, '{a}' FROM generate_series(1, 8) i;
INSERT INTO lines SELECT id, n, 10, CASE n WHEN 1 THEN 'first' END FROM orders, generate_series(1, 2) n;
INSERT INTO taxes SELECT order_id, n, 'duty', 2 FROM lines WHERE n > 0;
