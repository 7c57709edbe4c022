-- For move_riders.sql. The new store keeps what each parcel brought, and the old one what a readmit has handed back.
CREATE TABLE IF NOT EXISTS ${move}.riders (
  link integer,            -- that carried them
  digest text,
  run text NOT NULL,       -- of the old server
  taken_at xid8 NOT NULL,  -- their writers are earlier
  parcels text NOT NULL,
  PRIMARY KEY (link, digest));

-- In the old store: the run in which each link last handed its riders back.
CREATE TABLE IF NOT EXISTS ${move}.heard (link integer PRIMARY KEY, run text NOT NULL);
