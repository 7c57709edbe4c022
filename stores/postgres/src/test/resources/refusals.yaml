# Each entry changes the schema, the dataset or the plan below, and gives part of the refusal that must follow.
schema: |
  CREATE TABLE people (id integer PRIMARY KEY, name text NOT NULL, city text);
  CREATE TABLE countries (code text PRIMARY KEY);
  INSERT INTO people SELECT i, 'n' || i, 'City ' || i FROM generate_series(1, 9) i;
dataset: {people: [id]}
to:
  keep: [people]
  drop_at_contract: [people.city]
  create: CREATE TABLE homes (id integer PRIMARY KEY, city text)
  tables: {homes: {record_key: [id]}}
  record: SELECT p.id, p.name, h.city FROM people p LEFT JOIN homes h USING (id)

refusals:
  - {says: there is no table nobody, dataset: {nobody: [id]}}
  - {says: has no column nope, dataset: {people: [nope]}}
  - {says: primary key on its record_key, dataset: {people: [name]}}
  - {says: is not a table, setup: CREATE VIEW v AS TABLE people, dataset: {v: [id]}}
  - says: is not a table
    as_superuser: CREATE FOREIGN DATA WRAPPER none; CREATE SERVER nowhere FOREIGN DATA WRAPPER none; CREATE FOREIGN TABLE far (id integer) SERVER nowhere; GRANT ALL ON far TO PUBLIC
    dataset: {far: [id]}
  - {says: is owned by postgres, as_superuser: CREATE TABLE theirs (id integer PRIMARY KEY); GRANT ALL ON theirs TO PUBLIC, dataset: {theirs: [id]}}
  - says: must be able to create schemas
    setup: DO $$ BEGIN EXECUTE format('REVOKE CREATE ON DATABASE %I FROM %I', current_database(), current_user); END $$
  - says: the record's key is text
    setup: CREATE TABLE towns (country text COLLATE "C" PRIMARY KEY)
    dataset: {countries: [code], towns: [country]}
  - says: p1 is a partition of p
    setup: CREATE TABLE p (id integer PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE p1 PARTITION OF p DEFAULT
    dataset: {p1: [id]}
  - says: p has the partition p1, which is unlogged
    setup: CREATE TABLE p (id integer PRIMARY KEY) PARTITION BY LIST (id); CREATE UNLOGGED TABLE p1 PARTITION OF p DEFAULT
    dataset: {p: [id]}
  - says: put every column of the primary key of p in its record_key
    setup: CREATE TABLE p (id integer, day date, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)
    dataset: {p: [id]}
  - says: p.day, by which its table is partitioned
    setup: CREATE TABLE p (id integer, day date, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)
    dataset: {people: [id], p: [id]}
    to: {keep: [people, p], drop_at_contract: [p.day]}
  - says: homes_1_id_fkey on the partition
    to:
      create: |
        CREATE TABLE homes (id integer PRIMARY KEY, city text) PARTITION BY LIST (id);
        CREATE TABLE homes_1 PARTITION OF homes (FOREIGN KEY (id) REFERENCES people) DEFAULT
  - {says: has the column _link, setup: ALTER TABLE people ADD _link integer}
  - {says: is unlogged, setup: ALTER TABLE people SET UNLOGGED}
  - {says: uses inheritance, setup: CREATE TABLE heirs () INHERITS (people)}
  - {says: forces row-level security, setup: 'ALTER TABLE people ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY'}
  - says: forces row-level security
    setup: |
      ALTER TABLE people ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
      CREATE POLICY everything ON people USING (true);
      CREATE POLICY but_one ON people AS RESTRICTIVE FOR DELETE USING (id <> 1)
  - {says: has rules, setup: CREATE RULE keep AS ON DELETE TO people DO INSTEAD NOTHING}
  - {says: pets has no primary key, setup: CREATE TABLE pets (owner integer), dataset: {people: [id], pets: [owner]}}
  - {says: the record's key is bigint, setup: CREATE TABLE pets (owner numeric PRIMARY KEY), dataset: {people: [id], pets: [owner]}}
  - {says: would be one field, setup: CREATE TABLE city (id integer PRIMARY KEY), dataset: {people: [id], city: [id]}}

  - {says: keep names countries, to: {keep: [people, countries]}}
  - {says: not a column of a kept table, to: {drop_at_contract: [countries.code]}}
  - {says: needs new tables, to: {tables: {}}}
  - {says: exists already, to: {tables: {countries: {record_key: [code]}}}}
  - {says: does not make the table homes, to: {create: CREATE TABLE houses (id integer)}}
  - {says: 'create: syntax error', to: {create: CREATE TABEL homes ()}}
  - {says: 'create: ', to: {create: 'CREATE TABLE homes (id integer PRIMARY KEY, city text); COMMIT'}}
  - {says: create changes, to: {create: 'CREATE TABLE homes (id integer PRIMARY KEY, city text); DROP TABLE countries'}}
  - {says: create changes, to: {create: 'CREATE TABLE homes (id integer PRIMARY KEY, city text); DELETE FROM people'}}
  - {says: create changes, to: {create: 'CREATE TABLE homes (id integer PRIMARY KEY, city text); TRUNCATE people'}}
  - {says: create changes, to: {create: 'CREATE TABLE homes (id integer PRIMARY KEY, city text); CREATE INDEX ON people (name)'}}
  - {says: add it under from.add, to: {create: 'CREATE TABLE homes (id integer PRIMARY KEY, city text); ALTER TABLE people ADD age integer'}}
  - {says: must be empty, to: {create: 'CREATE TABLE homes (id integer PRIMARY KEY, city text); INSERT INTO homes SELECT id, city FROM people'}}
  - {says: from.add changes or rewrites, to: {add: ALTER TABLE people ADD token uuid DEFAULT gen_random_uuid()}}
  - {says: would fail the inserts, setup: DELETE FROM people, to: {add: ALTER TABLE people ADD age integer NOT NULL}}
  - {says: homes has no primary key, to: {create: 'CREATE TABLE homes (id integer, city text)'}}
  - {says: checked at commit, to: {create: 'CREATE TABLE homes (id integer PRIMARY KEY, city text UNIQUE INITIALLY DEFERRED)'}}
  - {says: sequence of its own, to: {create: 'CREATE TABLE homes (id serial PRIMARY KEY, city text)'}}
  - {says: only the new layout would keep homes.zip, to: {create: 'CREATE TABLE homes (id integer PRIMARY KEY, city text, zip text)'}}
  - {says: the record's key is bigint, to: {create: 'CREATE TABLE homes (id numeric PRIMARY KEY, city text)'}}
  - says: another record's row
    setup: ALTER TABLE people ADD boss integer
    to:
      create: CREATE TABLE homes (id integer PRIMARY KEY, city text, boss integer REFERENCES homes ON DELETE CASCADE)
      record: SELECT p.id, p.name, h.city, h.boss FROM people p LEFT JOIN homes h USING (id)
  - {says: record does not give city, to: {record: 'SELECT id, name FROM people'}}
  - {says: record does not give the key, to: {record: SELECT name FROM people}}
  - {says: without reading it, to: {record: 'SELECT id, name, NULL::text AS city FROM people'}}
  - {says: which contract drops, to: {record: TABLE people}}
  - {says: do not survive the round trip, to: {record: 'SELECT p.id, p.name, lower(h.city) AS city FROM people p JOIN homes h USING (id)'}}
  - {says: normalize leaves out city, to: {normalize: 'SELECT id, name FROM record'}}
  - {says: rows gives town, to: {tables: {homes: {record_key: [id], rows: 'SELECT id, city, city AS town FROM record'}}}}
  - says: rows of homes reads
    to: {tables: {homes: {record_key: [id], rows: 'SELECT r.id, p.city FROM record r JOIN people p USING (id)'}}}
  - says: other rows each time
    to:
      create: CREATE TABLE homes (id integer PRIMARY KEY, city text, place bigint)
      tables: {homes: {record_key: [id], rows: 'SELECT id, city, row_number() OVER (ORDER BY id) AS place FROM record'}}
