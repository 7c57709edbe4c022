-- Releases that wrote format 1 made some of these as they went, so any may be there already.

-- For move_journal.sql.
-- A row is a whole parcel, so that a write pays only a share of it. Each key uses up a place.
CREATE SEQUENCE IF NOT EXISTS ${move}.places;
CREATE TABLE IF NOT EXISTS ${move}.journal (link integer, place bigint, keys text NOT NULL, PRIMARY KEY (link, place));

-- The last mark under each readmit. A restored disk uses places again, but only under a later readmit.
CREATE TABLE IF NOT EXISTS ${move}.marks (
  link integer,
  readmit bigint,
  in_old bigint NOT NULL,
  in_new bigint NOT NULL,
  whole_after bigint NOT NULL DEFAULT 0, -- this store's journal tells of every change past that place
  PRIMARY KEY (link, readmit)) WITH (fillfactor = 50);

-- For move_tombstones.sql.
-- The floor is a sequence because a writer must see it whatever its snapshot.
CREATE SEQUENCE IF NOT EXISTS ${move}.floor;
CREATE TABLE IF NOT EXISTS ${move}.horizons (slice integer PRIMARY KEY, epoch bigint NOT NULL, counter bigint NOT NULL);

-- For unfenced.sql.
-- The rows of repairs that hold a write which had to give way. They block cutover and contract until they are deleted.
CREATE TABLE IF NOT EXISTS ${move}.displaced (link integer, repair bigint, PRIMARY KEY (link, repair));
