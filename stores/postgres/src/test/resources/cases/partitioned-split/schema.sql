CREATE TABLE accounts (id integer PRIMARY KEY, name text NOT NULL, tags text[] NOT NULL DEFAULT '{}') PARTITION BY RANGE (id);
CREATE TABLE accounts_low PARTITION OF accounts FOR VALUES FROM (MINVALUE) TO (3);
CREATE TABLE accounts_high (tags text[] NOT NULL DEFAULT '{}', gone integer, name text NOT NULL, id integer NOT NULL);
ALTER TABLE accounts_high DROP gone;
ALTER TABLE accounts ATTACH PARTITION accounts_high FOR VALUES FROM (3) TO (MAXVALUE);
CREATE TABLE entries (account integer REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE, year integer, amount numeric, PRIMARY KEY (account, year))
  PARTITION BY LIST (year);
CREATE TABLE entries_2025 PARTITION OF entries FOR VALUES IN (2025);
CREATE TABLE entries_rest PARTITION OF entries DEFAULT PARTITION BY HASH (account);
CREATE TABLE entries_even PARTITION OF entries_rest FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE entries_odd PARTITION OF entries_rest FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE INDEX ON entries (amount);
INSERT INTO accounts SELECT i, 'n' || i, ARRAY['t' || i, 'all'] FROM generate_series(1, 4) i;
INSERT INTO entries SELECT i, year, i FROM generate_series(1, 4) i, generate_series(2025, 2026) year;
