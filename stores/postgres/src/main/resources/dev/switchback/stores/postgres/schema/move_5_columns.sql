-- All traffic reads these tables, so an upgrade runs this beforehand and by itself. Earlier functions do not notice the columns.
DO $switchback$ BEGIN
  IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass(${moveName} || '.links') AND attname = 'given_up_at') THEN
    RETURN;
  END IF;

  -- In the new store: the epoch of the last readmit that did without the link's old shard, once a contract has given that up.
  ALTER TABLE ${move}.links ADD given_up_at bigint;
END $switchback$;
