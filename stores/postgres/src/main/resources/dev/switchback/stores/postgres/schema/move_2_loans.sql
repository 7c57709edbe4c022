-- Release 0.6 lent sequences by this. Only the step to format 4 reads it.
CREATE TABLE ${move}.loans (
  name text PRIMARY KEY,
  lent_at bigint NOT NULL,  -- the cutover's epoch
  place bigint NOT NULL,    -- last_value and is_called as the sequence changed hands
  called boolean NOT NULL,
  high bigint NOT NULL,     -- the last value that is lent
  returned_at bigint,       -- these two are the new store's
  boot text);
