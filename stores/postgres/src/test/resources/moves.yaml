# Plans of moves. Each case overrides fields of the base.
#   schema, setup, on_shard, as_superuser   SQL for the old shards
#   in_new, in_first_new, new_options       SQL for the new shards, and the options of their databases
#   may_jump                                whether the sequences are declared so; by default, if it gives a number of shards
#   to, placement                           the plan; without them, every table moves as it is
base:
  dataset: {things: [id], parts: [thing_id]}
  schema: |
    CREATE TABLE things (id serial PRIMARY KEY, name text NOT NULL);
    CREATE TABLE parts (thing_id integer REFERENCES things ON DELETE CASCADE, n integer, label text, PRIMARY KEY (thing_id, n));
  on_shard:
    - |
      INSERT INTO things (id, name) VALUES (0, 'z'), (2, 'b');
      INSERT INTO parts (thing_id, n, label) VALUES (2, 1, 'x');

# pg_dump must find the two stores equal after contract.
copies:
  plain tables: {}

  partitions:
    schema: |
      CREATE TABLE things (id serial PRIMARY KEY, name text NOT NULL CHECK (name <> '')) PARTITION BY HASH (id);
      CREATE TABLE things_0 PARTITION OF things FOR VALUES WITH (MODULUS 2, REMAINDER 0) WITH (fillfactor = 70);
      CREATE SCHEMA attic;
      CREATE TABLE attic."Things 1" (name text NOT NULL CONSTRAINT things_name_check CHECK (name <> ''), id integer CONSTRAINT own_name PRIMARY KEY);
      ALTER TABLE things ATTACH PARTITION attic."Things 1" FOR VALUES WITH (MODULUS 2, REMAINDER 1);
      CREATE FUNCTION tenth(integer) RETURNS integer LANGUAGE sql IMMUTABLE RETURN $1 / 10;
      CREATE TABLE parts (thing_id integer REFERENCES things ON DELETE CASCADE, n integer, label text, PRIMARY KEY (thing_id, n)) PARTITION BY RANGE (n);
      CREATE TABLE parts_low PARTITION OF parts FOR VALUES FROM (MINVALUE) TO (10) PARTITION BY LIST (thing_id);
      CREATE TABLE parts_low_two PARTITION OF parts_low FOR VALUES IN (2);
      CREATE TABLE parts_low_rest PARTITION OF parts_low DEFAULT;
      CREATE TABLE parts_high PARTITION OF parts (label DEFAULT 'high', CHECK (tenth(n) > 0)) FOR VALUES FROM (10) TO (MAXVALUE);
      CREATE INDEX labels ON parts (label);
      ALTER INDEX parts_low_two_label_idx RENAME TO renamed;
      CREATE UNIQUE INDEX only_here ON parts_high (label);
      CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM parts_high; RETURN NEW; END $$;
      CREATE TRIGGER everywhere BEFORE INSERT ON parts FOR EACH ROW EXECUTE FUNCTION tidy();
      CREATE TRIGGER here BEFORE UPDATE ON parts_high FOR EACH ROW EXECUTE FUNCTION tidy();
      COMMENT ON TRIGGER everywhere ON parts IS 'Tidies. switchback: keeps to its thing_id (3c3a8ad7)';
      COMMENT ON TRIGGER here ON parts_high IS 'switchback: keeps to its thing_id (3c3a8ad7)';
      COMMENT ON TABLE parts_high IS 'a'; COMMENT ON INDEX renamed IS 'b';
      GRANT REFERENCES ON parts_low TO application;

  forced row-level security:
    setup: |
      ALTER TABLE things ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
      CREATE POLICY own ON things USING (name = current_user);
      CREATE POLICY switchback ON things TO CURRENT_USER USING (true);

  types:
    setup: |
      CREATE SCHEMA kinds;
      CREATE TYPE kinds.mood AS ENUM ('low', 'it''s high');
      ALTER TYPE kinds.mood ADD VALUE 'middling' AFTER 'low';
      CREATE FUNCTION kinds.is_code(text) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN $1 ~ '^\w+$';
      CREATE DOMAIN code AS varchar(8) COLLATE "C" DEFAULT 'none' CONSTRAINT shaped CHECK (kinds.is_code(VALUE));
      CREATE DOMAIN positive AS numeric(9, 2) NOT NULL DEFAULT 1 CHECK (VALUE > 0);
      CREATE TYPE place AS (code code, moods kinds.mood[], street text COLLATE "C");
      CREATE TYPE span AS RANGE (SUBTYPE = float8, SUBTYPE_DIFF = float8mi, MULTIRANGE_TYPE_NAME = spans);
      CREATE COLLATION plain (LOCALE = 'C');
      CREATE COLLATION caseless (PROVIDER = icu, LOCALE = 'und-u-ks-level2', DETERMINISTIC = false);
      ALTER TABLE things ADD places place[], ADD free spans, ADD price positive, ADD tag text COLLATE caseless;
      ALTER TABLE parts ADD mood kinds.mood DEFAULT 'low', ADD word text COLLATE plain;
      COMMENT ON SCHEMA kinds IS 'a'; COMMENT ON TYPE place IS 'b'; COMMENT ON COLUMN place.street IS 'c';
      COMMENT ON DOMAIN code IS 'd'; COMMENT ON CONSTRAINT shaped ON DOMAIN code IS 'e'; COMMENT ON COLLATION plain IS 'f';
      REVOKE USAGE ON TYPE place FROM PUBLIC;
      GRANT USAGE ON SCHEMA kinds TO application;

  columns and their functions:
    setup: |
      CREATE SEQUENCE tickets AS integer MINVALUE 5 MAXVALUE 900000 CACHE 10;
      CREATE FUNCTION prefix() RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT 'T-' $$;
      CREATE FUNCTION a_ticket() RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS $$
        BEGIN RETURN prefix() || nextval('tickets'); END $$;
      CREATE FUNCTION loud(t text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT prefix() || upper(t) $$;
      ALTER TABLE things ADD ticket text DEFAULT a_ticket(), ADD shout text GENERATED ALWAYS AS (loud(name)) STORED,
        ADD since timestamptz(3) NOT NULL DEFAULT '2020-01-01 00:00+05', ADD pause interval DEFAULT '-1 day +2 hours',
        ADD ratio float8 DEFAULT '0.30000000000000004'::float8, ADD sure boolean DEFAULT (1 = 1 AND NOT false), ADD gone integer;
      ALTER TABLE things DROP gone;
      ALTER TABLE parts ADD number bigint GENERATED ALWAYS AS IDENTITY (CACHE 3), ADD other integer GENERATED BY DEFAULT AS IDENTITY;
      COMMENT ON FUNCTION loud IS 'a'; COMMENT ON SEQUENCE tickets IS 'b'; COMMENT ON SEQUENCE parts_number_seq IS 'c';
      REVOKE EXECUTE ON FUNCTION a_ticket FROM PUBLIC;
      GRANT EXECUTE ON FUNCTION a_ticket TO application WITH GRANT OPTION;
      GRANT USAGE ON SEQUENCE tickets, things_id_seq, parts_number_seq TO application;

  constraints, indexes and storage:
    in_new: CREATE EXTENSION btree_gist;
    setup: |
      CREATE EXTENSION btree_gist;
      ALTER TABLE things ADD during daterange, ADD CONSTRAINT named CHECK (name <> ''),
        ADD CONSTRAINT apart EXCLUDE USING gist (name WITH =, during WITH &&) WHERE (id > 0),
        ADD CONSTRAINT one_name UNIQUE NULLS NOT DISTINCT (name) INCLUDE (during) WITH (fillfactor = 60) DEFERRABLE;
      ALTER TABLE parts ADD within integer, ADD FOREIGN KEY (thing_id, within) REFERENCES parts DEFERRABLE INITIALLY DEFERRED;
      CREATE UNIQUE INDEX lower_label ON parts (thing_id, lower(label)) WHERE n > 0;
      CREATE INDEX by_prefix ON things (name text_pattern_ops DESC, (id % 7)) WITH (fillfactor = 50);
      CREATE INDEX by_during ON things USING gist (during);
      ALTER INDEX by_prefix ALTER 2 SET STATISTICS 300;
      CREATE STATISTICS together ON n, label FROM parts;
      ALTER STATISTICS together SET STATISTICS 50;
      ALTER TABLE things SET (fillfactor = 70, autovacuum_vacuum_scale_factor = 0.01, toast.autovacuum_enabled = off), CLUSTER ON by_prefix,
        ALTER name SET STORAGE EXTERNAL, ALTER name SET COMPRESSION pglz, ALTER name SET STATISTICS 500, ALTER name SET (n_distinct = -1),
        REPLICA IDENTITY FULL;
      ALTER TABLE parts REPLICA IDENTITY USING INDEX parts_pkey;
      COMMENT ON TABLE things IS 'a\b''c'; COMMENT ON COLUMN things.name IS 'b'; COMMENT ON CONSTRAINT named ON things IS 'c';
      COMMENT ON INDEX by_prefix IS 'd'; COMMENT ON INDEX things_pkey IS 'e'; COMMENT ON STATISTICS together IS 'f';
    on_shard:
      - |
        INSERT INTO things (name) VALUES ('older than the check');
        ALTER TABLE things ADD CONSTRAINT short CHECK (length(name) < 5) NOT VALID;

  an index on the record key:
    setup: |
      ALTER TABLE parts DROP CONSTRAINT parts_pkey, ADD PRIMARY KEY (n);
      CREATE INDEX by_label ON parts (label);
      CREATE INDEX by_thing ON parts (thing_id, label);

  grants and policies:
    setup: |
      CREATE FUNCTION me() RETURNS text LANGUAGE sql STABLE RETURN current_user;
      GRANT SELECT (name), UPDATE (name) ON things TO PUBLIC;
      GRANT ALL ON parts TO application;
      ALTER TABLE things ENABLE ROW LEVEL SECURITY;
      CREATE POLICY mine ON things TO application USING (name = me()) WITH CHECK (name <> '');
      CREATE POLICY whole ON things AS RESTRICTIVE FOR DELETE USING (NOT EXISTS (SELECT FROM parts WHERE thing_id = id));
      COMMENT ON POLICY mine ON things IS 'a';

  triggers:
    setup: |
      ALTER TABLE things ADD edits integer NOT NULL DEFAULT 0;
      CREATE FUNCTION count_edit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.edits := OLD.edits + 1; RETURN NEW; END $$;
      CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM parts WHERE thing_id = NEW.id; RETURN NULL; END $$;
      CREATE FUNCTION look_at_all() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM parts JOIN fresh USING (thing_id); RETURN NULL; END $$;
      CREATE TRIGGER counted BEFORE UPDATE OF name ON things FOR EACH ROW
        WHEN (NEW.name <> OLD.name OR NEW.name = ' EXECUTE FUNCTION ') EXECUTE FUNCTION count_edit();
      CREATE TRIGGER "off WHEN idle" BEFORE UPDATE ON things FOR EACH ROW EXECUTE FUNCTION count_edit(' WHEN ', 'it''s');
      CREATE TRIGGER always AFTER INSERT ON parts REFERENCING NEW TABLE AS fresh FOR EACH STATEMENT EXECUTE FUNCTION look_at_all();
      CREATE CONSTRAINT TRIGGER at_commit AFTER UPDATE ON things DEFERRABLE FOR EACH ROW EXECUTE FUNCTION look();
      ALTER TABLE things DISABLE TRIGGER "off WHEN idle";
      ALTER TABLE parts ENABLE ALWAYS TRIGGER always;
      COMMENT ON TRIGGER always ON parts IS 'switchback: keeps to its thing_id (4b0bb19e)';
      COMMENT ON TRIGGER counted ON things IS 'a'; COMMENT ON TRIGGER at_commit ON things IS 'b';
    on_shard: ["INSERT INTO things (name) VALUES ('a');"]

  awkward names:
    dataset: {'"Head Office"."Order?"': ['"The Key"']}
    schema: |
      CREATE SCHEMA "Head Office";
      CREATE TYPE "Head Office"."user" AS ENUM ('?', '{a}', '$1');
      CREATE TABLE "Head Office"."Order?" ("The Key" serial PRIMARY KEY, "select" "Head Office"."user" DEFAULT '?', "a""b" jsonb CHECK ("a""b" ? 'x'));
      CREATE INDEX "ON it" ON "Head Office"."Order?" ("select");
    on_shard: ['INSERT INTO "Head Office"."Order?" DEFAULT VALUES;']

  what the new store has already:
    in_new: &shared |
      CREATE TYPE mood AS ENUM ('low', 'high');
      CREATE FUNCTION usual() RETURNS mood LANGUAGE sql RETURN 'low'::mood;
    schema: *shared
    setup: CREATE TABLE things (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), mood mood DEFAULT usual());
    dataset: {things: [id]}
    on_shard: [INSERT INTO things DEFAULT VALUES;]

  another owner:
    as_superuser: |
      CREATE ROLE librarian;
      DO $$ BEGIN EXECUTE format('GRANT librarian TO %s', (SELECT datdba::regrole FROM pg_database WHERE datname = current_database())); END $$;
      ALTER SCHEMA library OWNER TO librarian;
      ALTER TABLE library.things OWNER TO librarian;
    schema: CREATE SCHEMA library; CREATE TABLE library.things (id serial PRIMARY KEY);
    dataset: {library.things: [id]}
    on_shard: [INSERT INTO library.things DEFAULT VALUES;]

# 'warns' lists every warning. 'has' and 'lacks' are looked for in the new store after contract.
remarks:
  keys across the boundary:
    setup: |
      CREATE TABLE owners (id integer PRIMARY KEY, favourite integer REFERENCES things);
      ALTER TABLE things ADD owner integer REFERENCES owners ON DELETE CASCADE, ADD maker integer REFERENCES owners;
    warns:
      - foreign key things_owner_fkey on public.things points at public.owners, which stays. It is not carried over
      - things_maker_fkey
      - foreign key owners_favourite_fkey on public.owners stays, and points at public.things
    has: [parts_thing_id_fkey]
    lacks: [owners]

  views and functions that stay:
    setup: |
      CREATE VIEW names AS SELECT name FROM things;
      CREATE MATERIALIZED VIEW labels AS SELECT label FROM parts;
      CREATE FUNCTION tracked() RETURNS bigint LANGUAGE sql RETURN (SELECT count(*) FROM parts);
      CREATE FUNCTION untracked() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM things';
    warns:
      - the view public.names stays, and reads public.things
      - the materialized view public.labels stays
      - the function public.tracked() stays, and depends on public.parts
    notes: [The function public.untracked() names public.things]
    lacks: [VIEW, FUNCTION]

  triggers across the boundary:
    setup: |
      CREATE TABLE audit (line text);
      CREATE FUNCTION write_line(text) RETURNS void LANGUAGE sql AS 'INSERT INTO audit VALUES ($1)';
      CREATE FUNCTION audited() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM write_line(NEW.name); RETURN NULL; END $$;
      CREATE FUNCTION dynamic() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'DELETE FROM public.audit'; RETURN NULL; END $$;
      CREATE FUNCTION innocent() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN -- no audit here
          IF NEW.name = '' THEN RAISE 'it would fail the audit'; END IF; RETURN NEW; END $$;
      CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM parts; RETURN NULL; END $$;
      CREATE TRIGGER audited AFTER UPDATE ON things FOR EACH ROW EXECUTE FUNCTION audited();
      CREATE TRIGGER dynamic AFTER DELETE ON things EXECUTE FUNCTION dynamic();
      CREATE TRIGGER innocent BEFORE INSERT ON things FOR EACH ROW EXECUTE FUNCTION innocent();
      CREATE TRIGGER tidy AFTER TRUNCATE ON audit EXECUTE FUNCTION tidy();
    warns:
      - trigger audited on public.things uses public.audit
      - trigger dynamic on public.things uses public.audit
      - trigger tidy on public.audit stays, and uses public.parts
    has: [CREATE TRIGGER innocent]
    lacks: [audited, dynamic, tidy, write_line]

  a trigger that writes another record:
    setup: &counting |
      ALTER TABLE things ADD boss integer, ADD reports integer;
      CREATE FUNCTION count_report() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN UPDATE things SET reports = reports + 1 WHERE id = NEW.boss; RETURN NULL; END $$;
      CREATE TRIGGER counting AFTER INSERT ON things FOR EACH ROW EXECUTE FUNCTION count_report();
    warns: [counting on public.things may use rows of the dataset without its row's id]
    no_canary: true
    has: [TRIGGER counting]

  a trigger that names its row's id only to leave that row out:
    setup: |
      ALTER TABLE things ADD room integer;
      CREATE FUNCTION one_each() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN ASSERT NOT EXISTS (SELECT FROM things WHERE room = NEW.room AND id <> NEW.id); RETURN NEW; END $$;
      CREATE TRIGGER one_each BEFORE INSERT ON things FOR EACH ROW EXECUTE FUNCTION one_each();
    warns: [one_each on public.things may use rows of the dataset without its row's id]
    no_canary: true

  a trigger that writes its own record, towards two shards:
    setup: |
      CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE things SET name = name WHERE id = NEW.thing_id; RETURN NULL; END $$;
      CREATE TRIGGER touching AFTER INSERT ON parts FOR EACH ROW EXECUTE FUNCTION touch();
    new_shards: 2
    no_canary: true
    warns: [things_id_seq place the records]
    has: [TRIGGER touching]

  a key between records:
    setup: &boss ALTER TABLE things ADD boss integer REFERENCES things;
    on_shard: ["INSERT INTO things VALUES (1, 'a', 2), (2, 'b', 1);"]
    notes: [things_boss_fkey on public.things joins different records]
    has: [(boss) REFERENCES public.things(id) NOT VALID]

  a trigger that goes by its depth, under the action of a key between records:
    setup: |
      ALTER TABLE things ADD boss integer REFERENCES things ON DELETE CASCADE;
      CREATE FUNCTION once() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT pg_trigger_depth() = 1; RETURN NULL; END $$;
      CREATE TRIGGER once AFTER DELETE ON parts FOR EACH ROW EXECUTE FUNCTION once();
    warns: [things_boss_fkey on public.things has an action that changes other records]
    no_canary: true
    has: [TRIGGER once]

  a key between records, towards two shards:
    setup: *boss
    new_shards: 2
    no_canary: true
    warns: [things_id_seq place the records, things_boss_fkey on public.things joins records that may land on different shards]
    lacks: [things_boss_fkey]

  a key between records that share a shard:
    dataset: {things: [tenant, id]}
    schema: CREATE TABLE things (tenant integer, id integer, boss integer, PRIMARY KEY (tenant, id), FOREIGN KEY (tenant, boss) REFERENCES things);
    on_shard: []
    new_shards: 2
    has: ['REFERENCES public.things(tenant, id) NOT VALID']

  two interleaved shards to three:
    old_shards: 2
    new_shards: 3
    setup: ALTER TABLE things ADD UNIQUE (name);
    on_shard:
      - ALTER SEQUENCE things_id_seq INCREMENT 2 START 2 RESTART; INSERT INTO things (name) VALUES ('a');
      - ALTER SEQUENCE things_id_seq INCREMENT 2 START 1 RESTART; INSERT INTO things (name) VALUES ('a');
    no_canary: true
    warns:
      - things_id_seq place the records
      - things_name_key on public.things has held within each old shard
      - things_name_key on public.things leaves out the placement column
    notes: [values of public.things_id_seq jump to 536870913]

  a rule that keeps records apart by their keys:
    new_shards: 2
    in_new: CREATE EXTENSION btree_gist;
    setup: CREATE EXTENSION btree_gist; ALTER TABLE things ADD CONSTRAINT one_holder EXCLUDE USING gist (name WITH =, id WITH <>);
    no_canary: true
    warns: [things_id_seq place the records, one_holder on public.things leaves out the placement column]

  a merge in which values collide:
    old_shards: 2
    setup: ALTER TABLE things ADD UNIQUE (name);
    on_shard:
      - INSERT INTO things VALUES (0, 'a'), (2, 'b');
      - INSERT INTO things VALUES (1, 'a'), (3, 'c');
    no_canary: true
    warns: [things_id_seq place the records, has held within each old shard, 1 of 4 sampled records are misfits]

  what only the old server has:
    setup: |
      CREATE TABLE stays (id integer DEFAULT nextval('things_id_seq'));
      CREATE PUBLICATION feed FOR TABLE things;
      CREATE FUNCTION one() RETURNS integer LANGUAGE sql RETURN 1;
      ALTER TABLE parts ADD extra json NOT NULL DEFAULT '{}', ALTER n SET DEFAULT one();
    as_superuser: ALTER FUNCTION one OWNER TO postgres;
    in_new: >-
      DO $$ BEGIN EXECUTE format('COMMENT ON DATABASE %I IS %L', current_database(), 'switchback: any order will do'); END $$;
    new_options: TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'sv'
    warns:
      - also feeds public.stays.id
      - the place of public.things in the publication feed
      - the function public.one() belongs to postgres
      - next-0 sorts text by ICU sv

  JSON in a further table that the plan maps:
    setup: ALTER TABLE parts ADD held jsonb DEFAULT 'null', ADD spare jsonb, ADD extra json NOT NULL DEFAULT '{}';
    to:
      keep: [things]
      create: CREATE TABLE boxed (id integer PRIMARY KEY, parts jsonb)
      tables: {boxed: {record_key: [id]}}
      record: SELECT * FROM things JOIN boxed USING (id)
    warns: [public.parts.held holds JSON nulls, public.parts.extra travels as jsonb]
    notes: [JSON null in public.parts.spare]

  a reshaping move:
    dataset: {things: [id]}
    schema: |
      CREATE TYPE size AS ENUM ('s', 'm');
      CREATE FUNCTION sorted(text[]) RETURNS text[] LANGUAGE sql RETURN ARRAY(SELECT unnest($1) ORDER BY 1);
      CREATE TABLE things (id serial PRIMARY KEY, name text, tags text[] NOT NULL CHECK (cardinality(tags) < 9), size size, UNIQUE (name, size));
    on_shard: ["INSERT INTO things VALUES (1, 'a', '{y,x}', 's'), (2, 'b', '{}', NULL), (3, 'c', '{x,x}', 'm');"]
    to:
      keep: [things]
      drop_at_contract: [things.tags, things.size]
      create: |
        CREATE TABLE tags (thing_id integer REFERENCES things, tag text, PRIMARY KEY (thing_id, tag));
        CREATE TABLE sizes (id integer PRIMARY KEY, size text) -- no semicolon
      tables:
        tags: {record_key: [thing_id], rows: 'SELECT id AS thing_id, unnest(tags) AS tag FROM record'}
        sizes: {record_key: [id]}
      record: SELECT t.*, s.size::size, ARRAY(SELECT tag FROM tags WHERE thing_id = t.id) AS tags FROM things t JOIN sizes s USING (id)
      normalize: SELECT id, name, sorted(tags) AS tags, size FROM record
    warns:
      - 1 of 3 sampled records are misfits
      - things_name_size_key on public.things uses size, which the plan drops
    notes: [things_tags_check on public.things goes with tags]
    has: [CREATE TYPE public.size, CREATE FUNCTION public.sorted, tags_thing_id_fkey]
    lacks: [things_tags_check, 'tags text[]']

  a table replaced under its own name, with a wider key:
    dataset: {things: [id]}
    schema: CREATE TABLE things (id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text);
    on_shard: ["INSERT INTO things (name) VALUES ('a');"]
    to:
      create: CREATE TABLE things (id bigint PRIMARY KEY DEFAULT nextval('things_id_seq'), name text);
      tables: {things: {record_key: [id]}}
      record: SELECT id, name FROM things
    notes: [The plan replaces public.things]
    has: [CREATE SEQUENCE public.things_id_seq]
    lacks: [AS integer, MAXVALUE 2]

  a child with no index on the record key:
    setup: ALTER TABLE parts DROP CONSTRAINT parts_pkey, ADD PRIMARY KEY (n);
    has: [ON public.parts USING btree (thing_id)]

refusals:
  a trigger that writes another record, towards two shards:
    setup: *counting
    new_shards: 2
    says: it would miss the records that land on other shards
  a key between records of a partitioned table:
    dataset: {things: [id]}
    schema: CREATE TABLE things (id integer PRIMARY KEY, parent integer REFERENCES things) PARTITION BY LIST (id);
    on_shard: ['CREATE TABLE all_things PARTITION OF things DEFAULT']
    says: things_parent_fkey on public.things joins different records
  a trigger that is off in one partition:
    dataset: {things: [id]}
    schema: |
      CREATE TABLE things (id integer PRIMARY KEY) PARTITION BY LIST (id);
      CREATE TRIGGER quiet BEFORE UPDATE ON things FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
    on_shard: ['CREATE TABLE all_things PARTITION OF things DEFAULT; ALTER TABLE all_things DISABLE TRIGGER quiet']
    says: quiet on the partition all_things
  a missing extension:
    setup: CREATE EXTENSION citext; ALTER TABLE things ADD mail citext;
    says: run CREATE EXTENSION citext SCHEMA public on each new shard
  an operator:
    setup: |
      CREATE OPERATOR === (LEFTARG = text, RIGHTARG = text, FUNCTION = texteq);
      ALTER TABLE things ADD CHECK (name === name);
    says: the operator public.===(pg_catalog.text,pg_catalog.text), which is not here
  a check that reads a table that stays:
    setup: |
      CREATE TABLE banned (name text);
      CREATE FUNCTION allowed(text) RETURNS boolean LANGUAGE sql AS 'SELECT NOT EXISTS (SELECT FROM banned WHERE name = $1)';
      ALTER TABLE things ADD CHECK (allowed(name));
    says: the table public.banned, which is not here
  a table in the way:
    in_new: CREATE TABLE parts (id integer);
    says: the table public.parts exists here already
  an index name in the way:
    setup: CREATE INDEX by_name ON things (name);
    in_new: CREATE TABLE by_name ();
    says: '"by_name" already exists'
  another type of the same name:
    setup: CREATE TYPE mood AS ENUM ('low', 'high'); ALTER TABLE things ADD mood mood;
    in_new: CREATE TYPE mood AS ENUM ('high', 'low');
    says: the type public.mood exists here already, with another definition
  new shards that differ:
    setup: CREATE TYPE mood AS ENUM ('low'); ALTER TABLE things ADD mood mood;
    new_shards: 2
    in_first_new: CREATE TYPE mood AS ENUM ('low');
    says: 'next-1 differs from next-0 in: '
  old shards that differ:
    old_shards: 2
    on_shard: ['', CREATE INDEX by_name ON things (name);]
    says: 'main-1 differs from main-0 in: index by_name on public.things'
  a dataset of the same name:
    in_new: CREATE SCHEMA switchback_things;
    says: holds a dataset of that name
  another encoding:
    new_options: TEMPLATE template0 ENCODING 'LATIN1' LOCALE_PROVIDER libc LOCALE 'C'
    says: has the encoding LATIN1
  a text key in another order:
    dataset: {things: [name]}
    schema: CREATE TABLE things (name text PRIMARY KEY);
    on_shard: []
    new_options: TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'sv'
    says: the key public.things.name would not have the same order
  a cycling sequence:
    setup: ALTER SEQUENCE things_id_seq CYCLE;
    says: public.things_id_seq descends or cycles
  a descending sequence:
    setup: ALTER SEQUENCE things_id_seq INCREMENT -1;
    says: public.things_id_seq descends or cycles
  a sequence near its end:
    setup: ALTER SEQUENCE things_id_seq RESTART 2147483000;
    says: is at 2147483000 of 2147483647
  a column near its end:
    setup: CREATE SEQUENCE wide START 99000; ALTER TABLE things ADD number numeric(5) DEFAULT nextval('wide');
    says: of 99999, which leaves too little room
  sequences that step differently:
    old_shards: 2
    on_shard: ['', ALTER SEQUENCE things_id_seq INCREMENT 2;]
    says: does not have the same INCREMENT
  a sequence of another role:
    setup: CREATE SEQUENCE theirs; ALTER TABLE parts ALTER n SET DEFAULT nextval('theirs');
    as_superuser: ALTER SEQUENCE theirs OWNER TO postgres;
    says: does not own the sequence public.theirs
  another placement column:
    placement: {column: name, rule: hash, bounds: []}
    says: cannot place records by name
  ranges without bounds:
    new_shards: 2
    placement: {column: id, rule: ranges, bounds: []}
    says: ranges needs 1 ascending bounds
  an opaque key on two shards:
    dataset: {things: [day]}
    schema: CREATE TABLE things (day date PRIMARY KEY);
    on_shard: []
    new_shards: 2
    says: cannot place the column day
  from.add:
    to: {add: ALTER TABLE things ADD more text}
    says: from.add is not supported in a move
  a table left out:
    to: {keep: [things]}
    says: record does not give parts
  a column left out:
    to: {drop_at_contract: [things.name]}
    says: record does not give name
  a column that only the new store would keep:
    dataset: {things: [id]}
    to:
      create: CREATE TABLE items (id integer PRIMARY KEY, name text, more text);
      tables: {items: {record_key: [id]}}
      record: SELECT id, name FROM items
    says: only the new layout would keep items.more
  a mapping that changes every record:
    dataset: {things: [id]}
    to:
      create: CREATE TABLE items (id integer PRIMARY KEY, name text);
      tables: {items: {record_key: [id]}}
      record: SELECT id, upper(name) AS name FROM items
    says: 2 of 2 sampled records do not survive the round trip
  a new sequence:
    dataset: {things: [id]}
    to:
      create: CREATE SEQUENCE fresh; CREATE TABLE items (id integer PRIMARY KEY DEFAULT nextval('fresh'), name text);
      tables: {items: {record_key: [id]}}
      record: SELECT id, name FROM items
    says: public.items.id has a sequence of its own
  a new key between records:
    to: {create: 'ALTER TABLE parts ADD FOREIGN KEY (n) REFERENCES things'}
    says: parts_n_fkey on public.parts points at another record's row
  a create that alters what is there:
    in_new: CREATE TABLE other (id integer);
    to: {create: DROP TABLE other}
    says: which a rollback could not restore
  a function that would block the removal:
    setup: |
      CREATE FUNCTION whole(things) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN $1.name <> '';
      ALTER TABLE things ADD CHECK (whole(things));
    says: rollback --all could not remove
