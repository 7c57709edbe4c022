-- What Switchback stores on a shard while a dataset is moving to or from it. A link is a pair of an old shard and a new one.
CREATE SCHEMA ${move};

CREATE TABLE ${move}.move (
  only_row boolean PRIMARY KEY DEFAULT true CHECK (only_row),
  format integer NOT NULL,
  is_old boolean NOT NULL,
  layout bigint NOT NULL,               -- the new layout, as it was called when this schema was made
  structures text NOT NULL,             -- the move's design
  objects jsonb NOT NULL,               -- what the move created in the new store
  strays text NOT NULL,                 -- a condition: the tables hold rows that belong to no record
  built boolean NOT NULL DEFAULT false);

CREATE TABLE ${move}.links (
  link integer PRIMARY KEY,
  admitted_at bigint NOT NULL DEFAULT 0, -- the epoch at which this run of the server was first recorded
  readmit bigint NOT NULL DEFAULT 0,     -- the epoch of the last readmit
  reconciling boolean NOT NULL DEFAULT false,
  doubt boolean NOT NULL,                -- it has restarted since it was last reconciled, so it may lack records
  peer_sequences bigint[],               -- the highest values that the other store's sequences are known to have given
  -- The rest is used in the new store only.
  total_records bigint NOT NULL DEFAULT 0,
  round bigint NOT NULL DEFAULT 0,
  round_fingerprint text,
  verified_round bigint NOT NULL DEFAULT 0,
  verdict_fingerprint text);

CREATE TABLE ${move}.fences (
  slice integer PRIMARY KEY,
  link integer NOT NULL,
  bucket integer NOT NULL,
  epoch bigint NOT NULL,
  authority boolean NOT NULL,            -- else it is the mirror
  alone boolean NOT NULL,                -- an authority with no mirror
  stamp bigint NOT NULL,                 -- what its records travel with: the epoch of its last opening or readmit
  declined bigint NOT NULL DEFAULT 0,    -- an epoch at which it will never open
  boot text NOT NULL);                   -- the fence is valid only in this run of the server
CREATE INDEX ON ${move}.fences (link, bucket);

-- A row for each version that the mirror is not yet known to have. Rows with the same xid, other than 0, settle together.
CREATE TABLE ${move}.outbox (link integer NOT NULL, ${keyDefinition}, epoch bigint NOT NULL, counter bigint NOT NULL, xid bigint NOT NULL)
  WITH (vacuum_truncate = off);
CREATE INDEX ON ${move}.outbox (link, ${keyNames});

-- In the old store: versions that it rejected. It goes on rejecting them, so that no late courier lands one that was undone.
CREATE TABLE ${move}.refused (${keyDefinition}, epoch bigint NOT NULL, counter bigint NOT NULL, reason text NOT NULL, PRIMARY KEY (${keyNames}));

-- In the new store: the writes that were undone for that, for their writers to find.
CREATE TABLE ${move}.undone (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  link integer NOT NULL, ${keyDefinition}, epoch bigint NOT NULL, counter bigint NOT NULL, xid bigint NOT NULL, reason text NOT NULL);

-- The new layout's overflow table: records that it cannot hold exactly.
CREATE TABLE ${move}.misfits (
  link integer NOT NULL,
  ${keyDefinition},
  label text NOT NULL,
  reason text NOT NULL,                  -- free of the record's values, so that it can leave the database
  detail text NOT NULL,
  record text,
  PRIMARY KEY (${keyNames}));

CREATE TABLE ${move}.differences (link integer NOT NULL, ${keyDefinition}, label text NOT NULL, kind text NOT NULL, PRIMARY KEY (link, ${keyNames}));

-- In the new store: ranges of keys (after, upto] that tile each link's key space. A null bound is infinite.
CREATE TABLE ${move}.ranges (
  link integer,
  id integer,
  after text[],
  upto text[],
  copied_to text[],
  copied boolean NOT NULL,
  copied_records bigint NOT NULL DEFAULT 0,
  verified_to text[],
  verified boolean NOT NULL DEFAULT false,
  verified_records bigint NOT NULL DEFAULT 0,
  PRIMARY KEY (link, id)) WITH (fillfactor = 50);

-- Sessions that have just written by unwrapped SQL. Made unlogged as it is committed.
CREATE TABLE ${move}.writers (who text NOT NULL, at timestamptz NOT NULL);
CREATE INDEX ON ${move}.writers (at);

INSERT INTO ${move}.links (link, doubt) SELECT unnest(ARRAY[${links}]), true;
INSERT INTO ${move}.fences (slice, link, bucket, epoch, authority, alone, stamp, boot)
SELECT link * ${buckets} + bucket, link, bucket, 0, false, false, 0, '' FROM ${move}.links, generate_series(0, ${buckets} - 1) bucket;
