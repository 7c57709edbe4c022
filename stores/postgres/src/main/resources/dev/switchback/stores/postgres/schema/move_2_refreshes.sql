-- For move_refreshes.sql. A materialized view's rows are as late as so many of the refreshes that each store was given.
CREATE TABLE ${move}.refreshes (
  name text PRIMARY KEY,
  writer text NOT NULL,  -- of its row in pg_class, which every REFRESH writes
  of_old bigint NOT NULL,
  of_new bigint NOT NULL,
  unsure boolean NOT NULL DEFAULT false,  -- in the old store: the new one may have been given more
  missed boolean NOT NULL DEFAULT false,  -- and said so as it was detached
  failure text);                          -- of the last repeat
