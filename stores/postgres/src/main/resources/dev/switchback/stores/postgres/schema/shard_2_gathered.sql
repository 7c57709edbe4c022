-- Releases that wrote format 1 made some of these as they went, so any may be there already.

-- For forms.sql.
CREATE TABLE IF NOT EXISTS ${state}.forms (
  kind text,            -- type, table (a partitioned one), partition, field names, field types, or owed
  id oid,               -- 0 for the last three
  form text[] NOT NULL,
  home oid,             -- in the rows of a restored dump it is not this table, and id means nothing
  PRIMARY KEY (kind, id));

-- For least_epoch.sql.
DO $switchback$ BEGIN
  IF to_regclass(${stateName} || '.least_epoch') IS NULL THEN
    CREATE TABLE ${state}.least_epoch (only_row boolean PRIMARY KEY DEFAULT true CHECK (only_row), epoch bigint NOT NULL);
    INSERT INTO ${state}.least_epoch (epoch) VALUES (0);
    -- A row for each such statement that has yet to get its epoch.
    CREATE TABLE ${state}.overhauls (id text PRIMARY KEY DEFAULT gen_random_uuid()::text);
    -- As the last look found them. In the rows of a restored dump, home is not this table, and the rest means nothing.
    CREATE TABLE ${state}.columns (relation text, name text, place text, altered_by text, files text, home oid, definition text, lazy boolean, PRIMARY KEY (relation, name));
  END IF;
END $switchback$;

-- For bypasses.sql.
CREATE TABLE IF NOT EXISTS ${state}.trigger_marks (
  relation text PRIMARY KEY,
  mark text,                            -- of our triggers on it, as we last left them
  bypassed boolean NOT NULL);           -- someone had changed them before that

-- The same for the copies of those triggers on its partitions. Each has its own row, since partitions come and go.
CREATE TABLE IF NOT EXISTS ${state}.partition_marks (copy oid PRIMARY KEY, relation text NOT NULL, mark text NOT NULL);

-- For arrivals.sql.
CREATE TABLE IF NOT EXISTS ${state}.arrivals (
  partition regclass PRIMARY KEY,
  seen_with text NOT NULL,              -- its row trigger, which is another once it has been attached again
  seen_at timestamptz NOT NULL,
  pending boolean NOT NULL,
  carried_to text[]);

-- For unfenced.sql.
-- Each row says what the record was before the first such write, and in which run of the server the last one was made.
-- Where existed is null, no trigger saw the write, and there may have been none.
DO $switchback$ BEGIN
  IF to_regclass(${stateName} || '.unfenced') IS NULL THEN
    CREATE TABLE ${state}.unfenced (parts text[] PRIMARY KEY, epoch bigint NOT NULL, counter bigint NOT NULL, existed boolean, run timestamptz);
    PERFORM set_config('switchback.unnoted', 'on', true);
  END IF;
END $switchback$;

-- For unconfirmed.sql.
CREATE TABLE IF NOT EXISTS ${state}.unconfirmed (
  id text PRIMARY KEY DEFAULT gen_random_uuid()::text,
  parts text[],                          -- the keys that it wrote, or null if they are not known
  since xid);                            -- no version from an earlier transaction is its own; null if any may be
