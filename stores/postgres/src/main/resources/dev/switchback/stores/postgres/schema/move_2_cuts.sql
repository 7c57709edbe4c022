-- In the old store: where its links cut their keys into ranges. Any cuts would be right; the same ones let links share reads.
CREATE TABLE IF NOT EXISTS ${move}.cuts (
  only_row boolean PRIMARY KEY DEFAULT true CHECK (only_row),
  estimate bigint NOT NULL,   -- of each link's records at that time
  keys json NOT NULL);
