-- For move_deposits.sql. In the new store: parcels that it has taken, and has yet to land.
CREATE TABLE ${move}.deposits (
  link integer,
  part integer,
  size integer, stamps text, keys text, epochs text, counters text, records text, unfit text, units text,
  sequences text, settled text,
  PRIMARY KEY (link, part));
-- Compressing a part would take longer than writing it.
ALTER TABLE ${move}.deposits ALTER records SET STORAGE EXTERNAL, ALTER keys SET STORAGE EXTERNAL;
