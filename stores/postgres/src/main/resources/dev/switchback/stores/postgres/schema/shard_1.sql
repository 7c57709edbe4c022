-- Everything that Switchback stores on a shard for one dataset. Key columns are named k1, k2, ...
CREATE SCHEMA ${state};

CREATE TABLE ${state}.state (
  only_row boolean PRIMARY KEY DEFAULT true CHECK (only_row),
  format integer NOT NULL,
  epoch bigint NOT NULL DEFAULT 0,      -- of the last orders that were carried out in full
  layout bigint NOT NULL,               -- the only layout, or the old one of two
  generation bigint NOT NULL DEFAULT 0, -- of the generated functions
  tables text[] NOT NULL DEFAULT '{}',
  shape text,                           -- the columns that the functions were generated for
  triggers integer NOT NULL DEFAULT 0,
  fields jsonb NOT NULL DEFAULT '[]',   -- what the record remembers of columns that a contract dropped
  expansion jsonb);                     -- what the running migration added, and what it will drop

-- One row while there are two layouts.
CREATE TABLE ${state}.mirror (
  layout bigint PRIMARY KEY,
  total_records bigint NOT NULL DEFAULT 0,
  attached boolean NOT NULL DEFAULT false,
  built boolean NOT NULL DEFAULT false,
  round bigint NOT NULL DEFAULT 0,
  repair text,
  round_fingerprint text,
  verified_round bigint NOT NULL DEFAULT 0,
  verdict_fingerprint text);

CREATE TABLE ${state}.fences (
  slice integer PRIMARY KEY,
  epoch bigint NOT NULL,
  authority bigint NOT NULL,
  open boolean NOT NULL DEFAULT false); -- plain SQL may write the new tables; the same on every row

-- Made unlogged as it is committed: crash recovery then empties it, and any other restart changes the start time.
CREATE TABLE ${state}.boot (
  only_row boolean PRIMARY KEY DEFAULT true CHECK (only_row),
  token text NOT NULL DEFAULT gen_random_uuid()::text,
  started_at timestamptz NOT NULL DEFAULT pg_postmaster_start_time(),
  admitted boolean NOT NULL DEFAULT false);

-- A row outlives its record, as the tombstone. A record without a row is at version 0.0.
CREATE TABLE ${state}.versions (
  ${keyDefinition},
  epoch bigint NOT NULL,
  counter bigint NOT NULL,
  mirrored bigint NOT NULL,             -- the last new layout that this record was written or copied to
  PRIMARY KEY (${keyNames})) WITH (fillfactor = 90);

-- The new layout's overflow table: records that it cannot hold exactly.
CREATE TABLE ${state}.misfits (
  ${keyDefinition},
  label text NOT NULL,
  reason text NOT NULL,                 -- free of the record's values, so that it can leave the database
  detail text NOT NULL,
  record json,                          -- not jsonb, which cannot hold every json value
  PRIMARY KEY (${keyNames}));

CREATE TABLE ${state}.differences (
  ${keyDefinition},
  label text NOT NULL,
  kind text NOT NULL,
  PRIMARY KEY (${keyNames}));

-- Every row of a record, in both layouts, as it was before a repair.
CREATE TABLE ${state}.repairs (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  at timestamptz NOT NULL DEFAULT now(),
  label text NOT NULL,
  rows jsonb NOT NULL);

-- Ranges of keys (after, upto] that tile the key space. A null bound is infinite.
CREATE TABLE ${state}.ranges (
  id integer PRIMARY KEY,
  after text[],
  upto text[],
  copied_to text[],
  copied boolean NOT NULL,
  copied_records bigint NOT NULL DEFAULT 0,
  verified_to text[],
  verified boolean NOT NULL DEFAULT false,
  verified_records bigint NOT NULL DEFAULT 0);

CREATE TABLE ${state}.probe (only_row boolean PRIMARY KEY DEFAULT true, at timestamptz);
INSERT INTO ${state}.probe DEFAULT VALUES;

CREATE SEQUENCE ${state}.looks;

-- A sequence, because writers can set one without waiting for each other. Milliseconds since 1970.
CREATE SEQUENCE ${state}.old_layout_written_at;

INSERT INTO ${state}.state (format, layout) VALUES (${format}, ${layout});
INSERT INTO ${state}.fences SELECT slice, 0, ${layout} FROM generate_series(0, ${buckets} - 1) slice;
INSERT INTO ${state}.boot (admitted) VALUES (true);
