CREATE TABLE {table} (id bigint PRIMARY KEY, code text NOT NULL, placed timestamptz NOT NULL, UNIQUE (code, id));
CREATE TABLE {table}_lines (id bigint, line integer, item text NOT NULL, price numeric, PRIMARY KEY (id, line));
INSERT INTO {table} SELECT id, 'order ' || id, now() - random() * interval '900 days' FROM {ids} id;
INSERT INTO {table}_lines
SELECT id, line, md5(random()::text), round(random()::numeric * 90, 2) FROM {ids} id, generate_series(1, 4) line;
ALTER TABLE {table}_lines ADD FOREIGN KEY (id) REFERENCES {table};
