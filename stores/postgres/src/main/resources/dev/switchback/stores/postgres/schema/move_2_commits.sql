-- In the old store: its word on each sealed transaction of the new one. A restored server uses its xids again, but in a
-- later run.
CREATE TABLE ${move}.decisions (
  link integer,
  run bigint,
  xid bigint,
  place bigint,                           -- of the journal's row with its keys, or null for a no
  reached boolean NOT NULL DEFAULT false, -- its landing wrote another moving dataset
  PRIMARY KEY (link, run, xid));

-- In the old store: the roles that have written through the port, since cutover must know whose transactions it would
-- have to prepare.
CREATE TABLE ${move}.port_writers (role name, serializable boolean, PRIMARY KEY (role, serializable));

-- The rest is used in the new store. A seal gives whole records, so it asks for this, which only agents can read.
CREATE TABLE ${move}.pass (pass text PRIMARY KEY);
INSERT INTO ${move}.pass VALUES (md5(gen_random_uuid()::text || gen_random_uuid()::text));

-- A sequence outlives a rollback and is seen past every snapshot, which no table can offer. See move_slots.sql.
CREATE SEQUENCE ${move}.gaps;
