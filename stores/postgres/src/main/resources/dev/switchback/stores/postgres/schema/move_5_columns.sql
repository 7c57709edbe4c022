-- All traffic reads these tables, so an upgrade runs this beforehand and by itself. Earlier functions do not notice the columns.
DO $switchback$ BEGIN
  IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass(${moveName} || '.links') AND attname = 'given_up_at') THEN
    RETURN;
  END IF;

  -- In the new store: the epoch of the last readmit that did without the link's old shard, once a contract has given that up.
  ALTER TABLE ${move}.links ADD given_up_at bigint;

  -- For move_preload.sql, in the new store. A range's keys up to loaded_to have rows that may be out of date, until the copy passes them.
  ALTER TABLE ${move}.ranges
    ADD loaded_to text[],
    ADD loaded boolean NOT NULL DEFAULT true,  -- the preload has nothing more to do here
    ADD loaded_under text,                     -- the basis of those rows, or null if they are to be replaced
    ADD agreed_in text;                        -- the round in which every chunk of them had the old store's digest

  -- The preloaded tables have their indexes and statistics.
  ALTER TABLE ${move}.move ADD indexed boolean NOT NULL DEFAULT false;
END $switchback$;
