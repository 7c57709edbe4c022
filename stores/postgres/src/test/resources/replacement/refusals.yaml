# Each is drafted from its alter, or has a create of its own, and must be refused with the words in says.
schema: |
  CREATE TABLE customers (id integer PRIMARY KEY);
  CREATE TABLE orders (id serial PRIMARY KEY, customer integer REFERENCES customers, code text DEFAULT '1', total integer);
  CREATE INDEX by_code ON orders (code);
  GRANT USAGE ON orders_id_seq TO application;
  INSERT INTO orders DEFAULT VALUES;
alter: ALTER TABLE orders ALTER id TYPE bigint
refusals:
  - {says: materialized view totals cannot be carried, setup: CREATE MATERIALIZED VIEW totals AS SELECT id FROM orders}
  - says: materialized view totals cannot be carried
    setup: CREATE VIEW v AS SELECT id FROM orders; CREATE MATERIALIZED VIEW totals AS SELECT id FROM v
  - says: function newest() cannot be carried
    setup: CREATE FUNCTION newest() RETURNS orders LANGUAGE sql AS 'SELECT * FROM orders'
  - says: policy mine on table customers cannot be carried
    setup: CREATE POLICY mine ON customers USING (id IN (SELECT customer FROM orders))
  - says: rule quiet on view v cannot be carried
    setup: CREATE VIEW v AS SELECT id FROM orders; CREATE RULE quiet AS ON DELETE TO v DO INSTEAD NOTHING
  - {says: in publication feed cannot be carried, setup: CREATE PUBLICATION feed FOR TABLE orders}
  - {says: view theirs is owned by postgres, as_superuser: CREATE VIEW theirs AS SELECT id FROM orders}
  - {says: table theirs is owned by postgres, as_superuser: CREATE TABLE theirs (id integer REFERENCES orders)}
  - says: the foreign key events_id_fkey of public.events cannot be added to a partitioned table
    setup: CREATE TABLE events (id integer REFERENCES orders) PARTITION BY HASH (id)
  - says: the view public.v does not fit the new table
    setup: CREATE VIEW v AS SELECT total & 1 AS odd FROM orders
    alter: ALTER TABLE orders ALTER total TYPE numeric
  - says: the foreign key orders_customer_fkey on public.orders does not fit the new table
    alter: ALTER TABLE orders ALTER customer TYPE text
  - {says: lacks its index by_code, create: CREATE TABLE orders (LIKE orders INCLUDING ALL)}
  - {says: lacks its default of code, create: "CREATE TABLE orders (LIKE orders, PRIMARY KEY (id))"}
  - says: lacks its column code in position 3
    create: CREATE TABLE orders (id bigint PRIMARY KEY, customer integer, total integer, code text)
  - {says: does not make the table that replaces orders, create: CREATE TABLE other (id integer)}
  - says: gives policies to the table that replaces
    create: CREATE TABLE orders (LIKE orders INCLUDING ALL); CREATE POLICY p ON orders USING (true)
  - says: is taken by index customers_pkey
    alter: CREATE INDEX customers_pkey ON orders (total)
  - {says: "alters public.customers, which is not in the dataset", alter: ALTER TABLE customers ALTER id TYPE bigint}
  - {says: there is no table nothing, alter: ALTER TABLE nothing ALTER id TYPE bigint}
  - {says: names no table to change, alter: DROP TABLE orders}
  - {says: syntax error, alter: ALTER TABLE orders ALTER id TYPO bigint}
  - {says: drops or renames the column total, alter: ALTER TABLE orders DROP total}
  - {says: drops or renames the column total, alter: ALTER TABLE orders RENAME total TO sum}
  - {says: adds the column extra, alter: ALTER TABLE orders ADD extra integer}
  - {says: USING converts the values, alter: ALTER TABLE orders ALTER total TYPE numeric USING total / 100.0}
  - {says: USING converts the values, alter: "ALTER TABLE orders ALTER total TYPE bigint USING total::bigint * 2"}
