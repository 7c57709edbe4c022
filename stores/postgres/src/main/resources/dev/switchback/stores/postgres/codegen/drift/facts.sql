-- All that a dataset's layouts, its generated functions and a verdict rest on, as one relation.
--
-- A fact has a definition if the other layout must have the same, and a mark if its change could change records with
-- no write. A verdict holds for one digest of the marks, and only while no definition has changed in one layout alone.

-- name: functions
CREATE TYPE ${code}.fact AS (
  holder text,      -- the table, or the object that stands alone
  kind text,
  name text,        -- empty if the holder has only one of the kind
  definition text,  -- reads the same on every server
  make text,        -- gives another server that definition, if that can be done at once
  unmake text,
  mark text,        -- means nothing on another server
  purpose text,     -- of a mark, as in reach.sql; or 'capture' for our own triggers
  root text,        -- the dataset's table that the holder is, or is a partition of
  place integer);   -- of a column

-- The facts that no catalog row of ours to watch would tell of. They are read at every look, so they must be cheap.
CREATE VIEW ${code}.circumstances(holder, kind, name, mark) AS
  SELECT 'the server', 'release', '', (current_setting('server_version_num')::integer / 10000)::text
  UNION ALL
  SELECT 'the database', 'collation version', '', pg_database_collation_actual_version(oid) FROM pg_database WHERE datname = current_database();

-- A group's TRUNCATE travels as writes. So the file that it gives a table stands for the earlier one, and a verdict holds.
CREATE TABLE ${code}.emptied_files (id oid PRIMARY KEY, file oid NOT NULL, stands_for oid NOT NULL);

-- The server prints a varchar's IN (...) with a cast of the list, and once it has read that text, with a cast of each value.
CREATE FUNCTION ${code}.without_casts_of_lists(_definition text) RETURNS text LANGUAGE sql IMMUTABLE AS $switchback$
  SELECT regexp_replace(
    regexp_replace(_definition, $re$[(]?((?:'[^']*')+::character varying)[)]?::text(?=, |[]])$re$, $re$\1$re$, 'g'),
    $re$[(]?(ARRAY[[](?:(?:'[^']*')+::character varying(?:, )?)+[]])[)]?::text[[][]]$re$, $re$\1$re$, 'g')
$switchback$;

CREATE FUNCTION ${code}.printed_now(_id oid) RETURNS text LANGUAGE sql STABLE AS $switchback$
  SELECT CASE relkind WHEN 'i' THEN pg_get_indexdef(oid) ELSE pg_get_viewdef(oid) END FROM pg_class WHERE oid = _id
$switchback$;

CREATE FUNCTION ${code}.printed_unless_locked(_id oid) RETURNS text LANGUAGE plpgsql STABLE SET lock_timeout = '1ms' AS $switchback$
BEGIN
  RETURN ${code}.printed_now(_id);
EXCEPTION WHEN lock_not_available THEN
  RETURN NULL;
END $switchback$;

-- The definition of a view, or of an index of one. The server locks the view to print it, and a REFRESH may hold that for hours. So
-- the last reading stands meanwhile, if it is later than the definition.
CREATE FUNCTION ${code}.printed(_id oid, _holder text) RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN coalesce(${code}.printed_unless_locked(_id), (
    SELECT CASE relkind WHEN 'i' THEN left(k.definition, -1) ELSE regexp_replace(k.definition, '^(WITH [(][^)]*[)] )?AS', '') END
    FROM pg_class c JOIN ${code}.known k ON k.holder = _holder COLLATE "default"
      AND CASE relkind WHEN 'i' THEN (k.kind, k.name) = ('view''s index', relname::text COLLATE "default") ELSE k.kind IN ('view', 'materialized view') AND k.definition IS NOT NULL END
    WHERE c.oid = _id AND age(k.xmin) <= age(coalesce((SELECT xmin FROM pg_rewrite WHERE ev_class = _id AND rulename = '_RETURN'),
                                                       (SELECT xmin FROM pg_index WHERE indexrelid = _id)))
    LIMIT 1), ${code}.printed_now(_id));
END $switchback$;

-- Of our own triggers on a table. One that was disabled and enabled again has a new xmin.
CREATE FUNCTION ${code}.capture_mark(_table oid) RETURNS text LANGUAGE sql STABLE AS $switchback$
  SELECT string_agg(concat_ws(' ', oid, xmin, tgenabled), ',' ORDER BY oid) FROM pg_trigger WHERE tgrelid = _table AND tgname LIKE '%switchback\_%'
    -- A landing makes the first, and drops it again before it commits. The second comes as a migration is removed.
    AND tgname NOT IN ('switchback_lent', 'switchback_late_values')
$switchback$;

CREATE FUNCTION ${code}.read_facts(OUT facts ${code}.fact[], OUT objects oid[], OUT words name[]) LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET timezone = 'UTC' SET datestyle = 'ISO, YMD' SET intervalstyle = 'postgres' SET extra_float_digits = 1
SET bytea_output = 'hex' SET standard_conforming_strings = on SET quote_all_identifiers = off
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off SET max_parallel_workers_per_gather = 0 AS $switchback$
#variable_conflict use_column
DECLARE
  _top oid[] := ARRAY(SELECT to_regclass(name) FROM unnest(${tables}) name WHERE to_regclass(name) IS NOT NULL);
  _tables oid[] := ARRAY(WITH RECURSIVE tree(id) AS (
    SELECT unnest(_top) UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id JOIN pg_class c ON c.oid = inhrelid AND c.relispartition) TABLE tree);
  _standing oid[] := ARRAY(SELECT id FROM (${standingAlone}) s);
  _views oid[] := ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (_standing) AND relkind IN ('v', 'm'));
BEGIN
  WITH reached AS MATERIALIZED (SELECT * FROM ${code}.reach(_tables) WHERE class <> 'pg_class'::regclass OR id <> ALL (_tables) OR purpose NOT IN ('definition', 'record')),
  t AS MATERIALIZED (
    SELECT c.*, c.oid::regclass::text AS holder, coalesce(pg_partition_root(c.oid), c.oid)::regclass::text AS root FROM pg_class c WHERE c.oid = ANY (_tables)),
  own_column AS MATERIALIZED (
    SELECT a.*, t.holder, t.root, t.relispartition, (SELECT typstorage FROM pg_type WHERE oid = atttypid),
           format('ALTER TABLE %s ALTER %I ', t.holder, attname) AS altering
    FROM t JOIN pg_attribute a ON a.attrelid = t.oid AND attnum > 0 AND NOT attisdropped WHERE t.oid = ANY (_top)),
  -- What stands alone. 'version' moves with any change that could make it give other values.
  used AS MATERIALIZED (
    SELECT u.class, u.id, o.type AS kind, o.identity AS holder, x.* FROM (SELECT DISTINCT class, id FROM reached WHERE class <> 0 AND id <> ALL (_tables)
      UNION SELECT class, id FROM (${standingAlone}) s) u,
    pg_identify_object(u.class, u.id, 0) o,
    LATERAL (SELECT * FROM (${objects}) y WHERE u.id <> ALL (_views)
             UNION ALL ${viewAsFact}) x(keyword, owner, acl, definition, make, version)
    WHERE coalesce(o.schema, o.identity) !~ '^"?switchback[a-z]*_'
      AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (u.class, u.id, 'e'))),
  owned(class, id, holder, root, keyword, owner, acl) AS (
    SELECT 'pg_class'::regclass::oid, oid, holder, root, 'TABLE', relowner, relacl FROM t
    UNION ALL SELECT class, id, holder, NULL, keyword, owner, acl FROM used WHERE keyword IS NOT NULL),
  attached(class, id, holder, root, kind, name, definition, make, unmake) AS MATERIALIZED (${attachments}),
  found(holder, kind, name, definition, make, unmake, mark, purpose, root, place) AS (
    SELECT holder, 'column', attname::text, format_type(atttypid, atttypmod), NULL::text, NULL::text,
           concat_ws(' ', attnum, atttypid, atttypmod, attcollation, attgenerated), 'record', root, (row_number() OVER (PARTITION BY attrelid ORDER BY attnum))::integer
    FROM own_column
    UNION ALL SELECT holder, kind, name, definition, make, unmake, NULL, NULL, root, NULL FROM attached
    UNION ALL SELECT holder, kind, name, definition, make, unmake, NULL, NULL, root, NULL FROM (${settings}) s(holder, root, kind, name, definition, make, unmake)
    UNION ALL
    SELECT holder, kind, '', coalesce(definition, 'is there'), make,
           CASE WHEN id = ANY (_standing) AND kind IN ('view', 'function', 'procedure')
                THEN format('DROP %s IF EXISTS %s;', kind, holder) END, NULL, NULL, NULL, NULL
    FROM used WHERE definition IS NOT NULL OR id = ANY (_standing)
    UNION ALL SELECT *, NULL, NULL, NULL, NULL FROM (${partsOfViews}) s
    UNION ALL
    SELECT 'in the database', 'large object', '', 'is there', NULL, NULL, NULL, NULL, NULL, NULL WHERE ${hasLargeObjects}
    UNION ALL
    SELECT DISTINCT u.holder, u.kind, '', NULL, NULL, NULL, u.version, r.purpose, NULL, NULL::integer
    FROM used u JOIN reached r USING (class, id) WHERE r.purpose <> 'definition' AND u.version IS NOT NULL
    UNION ALL SELECT holder, kind, name, definition, make, unmake, NULL, NULL, root, NULL FROM (${belongings}) s(holder, root, kind, name, definition, make, unmake)
    UNION ALL SELECT holder, kind, '', definition, NULL, NULL, mark, purpose, root, NULL FROM (${storage}) s(holder, root, kind, definition, mark, purpose)
    UNION ALL SELECT holder, 'hidden dependency', why, NULL, NULL, NULL, '', purpose, NULL, NULL FROM (${hidden}) s(holder, why, purpose))
  SELECT ARRAY(SELECT f::${code}.fact FROM found f),
         ARRAY(SELECT unnest(_tables || _standing) UNION SELECT id FROM reached WHERE class <> 0 UNION SELECT id FROM attached
               UNION SELECT reltoastrelid FROM t WHERE reltoastrelid <> 0
               UNION SELECT indexrelid FROM pg_index WHERE indrelid = ANY (_tables)
               UNION SELECT typrelid FROM pg_type WHERE oid = ANY (ARRAY(SELECT id FROM reached)) AND typrelid <> 0),
         ARRAY(SELECT DISTINCT word FROM reached WHERE class = 0)
  INTO facts, objects, words;
END $switchback$;

-- Moves whenever read_facts could give something else that matters, and unlike that takes no lock and prints nothing.
CREATE FUNCTION ${code}.catalog_mark(_objects oid[], _words name[]) RETURNS text LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off SET max_parallel_workers_per_gather = 0 AS $switchback$
DECLARE
  _top oid[] := ARRAY(SELECT to_regclass(name)::oid FROM unnest(${tables}) name);
  _tables oid[];
  _with_columns oid[];
  _relations bigint;
  _run text;
  _others oid[];
BEGIN
  -- Most of the objects may be partitions and their indexes, so each catalog is asked only for those that it could hold.
  SELECT array_agg(id) FILTER (WHERE relkind IN ('r', 'p')), array_agg(id) FILTER (WHERE relkind IN ('c', 'S') OR relkind IN ('i', 'I') AND NOT relispartition
                                                                                    OR ${moving} AND (relkind IN ('v', 'm') OR relkind IN ('r', 'p') AND relispartition)) || _top,
         sum(hashtextextended(concat(c.xmin, c.ctid), 0) >> 20), array_agg(id) FILTER (WHERE c.oid IS NULL),
         CASE WHEN bool_or(relpersistence = 'u') THEN (SELECT token FROM ${state}.boot) END
  INTO _tables, _with_columns, _relations, _others, _run FROM unnest(_objects) id LEFT JOIN pg_class c ON c.oid = id;
  RETURN (
  SELECT concat_ws(' ', _top, _relations, _run, count(*), sum(hashtextextended(version, 0)), ARRAY(SELECT row_security_active(id) FROM unnest(_top) id),
                   ARRAY(SELECT c::text FROM ${code}.circumstances c), nullif(${hasLargeObjects}, false),
                   (SELECT sum(hashtextextended(version, id::bigint) >> 20) FROM (${standingAlone}) s))
  FROM (
${catalogRows}) r(subject, version));
END $switchback$;

-- The facts as they were last read, and the definitions that both layouts are known to have.
CREATE TABLE ${code}.known OF ${code}.fact;
CREATE TABLE ${code}.agreed OF ${code}.fact;
CREATE TABLE ${code}.reading (
  catalog_mark text NOT NULL,
  objects oid[] NOT NULL,
  words name[] NOT NULL,
  -- A definition is printed from the server's caches, which may be a moment behind the mark. So it is read twice.
  confirmed boolean NOT NULL,
    last_change text,  -- of a mark, in words
  -- So that a look costs one pass over the catalog's row versions, however many facts there are.
  fingerprint text,
  settled boolean);
ALTER TABLE ${code}.known REPLICA IDENTITY FULL;
ALTER TABLE ${code}.agreed REPLICA IDENTITY FULL;
ALTER TABLE ${code}.reading REPLICA IDENTITY FULL;
INSERT INTO ${code}.reading VALUES ('', '{}', '{}', false);

CREATE FUNCTION ${code}.facts_are_known() RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN RETURN (SELECT catalog_mark = ${code}.catalog_mark(objects, words) FROM ${code}.reading);
END $switchback$;

-- As they are now, whether or not a look has noted them.
CREATE FUNCTION ${code}.facts() RETURNS SETOF ${code}.fact LANGUAGE plpgsql STABLE ROWS 100 AS $switchback$
BEGIN
  IF ${code}.facts_are_known() THEN
    RETURN QUERY SELECT * FROM ${code}.known;
  ELSE
    RETURN QUERY SELECT f.* FROM ${code}.read_facts() read, unnest(read.facts) f
      UNION ALL SELECT holder, kind, name, NULL, NULL, NULL, mark, 'record', NULL, NULL FROM ${code}.circumstances;
  END IF;
END $switchback$;

-- The definitions that are not as agreed. One is 'unsettled' if a layout, or the generated functions, would lack it.
CREATE VIEW ${code}.redefined AS
  WITH present AS MATERIALIZED (SELECT * FROM ${code}.facts() WHERE definition IS NOT NULL),
  changed AS (
    SELECT holder, kind, name, coalesce(p.root, a.root) AS root, a.definition AS was, p.definition AS now, CASE WHEN p.definition IS NULL THEN a.unmake ELSE p.make END AS make,
           coalesce(a.unmake, p.unmake) AS unmake,
           CASE WHEN a.definition IS NULL THEN holder NOT IN (SELECT holder FROM ${code}.agreed) ELSE holder NOT IN (SELECT holder FROM present) END AS with_holder
    FROM ${code}.agreed a FULL JOIN present p USING (holder, kind, name)
    -- Two columns of one type can swap their names.
    WHERE a.place <> p.place OR CASE WHEN a.definition IS DISTINCT FROM p.definition
      THEN ${code}.without_casts_of_lists(a.definition) IS DISTINCT FROM ${code}.without_casts_of_lists(p.definition) END)
  -- What comes into use or goes out of it does so through another definition that has changed, unless all of the database moves.
  SELECT *, (kind IN ('column', 'blind spots') OR (NOT with_holder OR ${movesWhole} AND root IS NULL) AND (${matters})) IS TRUE AS unsettled FROM changed;

CREATE VIEW ${code}.hidden_dependencies AS
  SELECT DISTINCT purpose, holder || ' ' || name AS dependency FROM ${code}.facts() WHERE kind = 'hidden dependency';

-- Empty while nothing stands between the tables and a verdict but its fingerprint.
CREATE FUNCTION ${code}.shape() RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN CASE WHEN (SELECT settled FROM ${code}.summary()) THEN '' ELSE 'unsettled' END;
END $switchback$;

CREATE FUNCTION ${code}.fingerprint() RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
BEGIN RETURN (SELECT fingerprint FROM ${code}.summary());
END $switchback$;

CREATE VIEW ${code}.summed_up AS
  SELECT (WITH marked AS (SELECT * FROM ${code}.facts()) ${digest}) AS fingerprint,
         NOT EXISTS (SELECT FROM ${code}.redefined WHERE unsettled) AND NOT EXISTS (SELECT FROM ${code}.hidden_dependencies WHERE purpose = 'mapping') AS settled;

-- For a step that has changed only our triggers since the facts were noted, while writers wait: reading them again takes
-- tens of milliseconds. If anything else has changed, this matches no fingerprint, and the round starts again.
CREATE FUNCTION ${code}.fingerprint_once_rearmed() RETURNS text LANGUAGE sql STABLE AS $switchback$
  WITH marked AS (
    SELECT holder, kind, name, purpose, CASE WHEN kind = 'capture' THEN ${code}.capture_mark(to_regclass(holder)) ELSE mark END AS mark FROM ${code}.known)
  ${digest}
$switchback$;

CREATE FUNCTION ${code}.summary(OUT fingerprint text, OUT settled boolean) LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  SELECT r.fingerprint, r.settled INTO fingerprint, settled FROM ${code}.reading r WHERE r.settled IS NOT NULL AND ${code}.facts_are_known();
  IF NOT FOUND THEN
    SELECT s.fingerprint, s.settled INTO fingerprint, settled FROM ${code}.summed_up s;
  END IF;
END $switchback$;

-- Takes the present definitions with these keys as agreed.
CREATE FUNCTION ${code}.agree(_keys json) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  UPDATE ${code}.reading SET settled = NULL;
  DELETE FROM ${code}.agreed WHERE (holder, kind, name) IN (SELECT * FROM json_to_recordset(_keys) k(holder text, kind text, name text));
  INSERT INTO ${code}.agreed SELECT * FROM ${code}.facts()
  WHERE definition IS NOT NULL AND (holder, kind, name) IN (SELECT * FROM json_to_recordset(_keys) k(holder text, kind text, name text));
END $switchback$;

-- Each look begins with this. It writes only after the catalog has changed.
CREATE FUNCTION ${code}.note_facts() RETURNS void LANGUAGE plpgsql SET lock_timeout = '2s' AS $switchback$
DECLARE
  _unchanged boolean := ${code}.facts_are_known();
BEGIN
  -- It is null in a call that began before these functions were made.
  IF _unchanged IS NULL OR _unchanged AND (SELECT confirmed AND settled IS NOT NULL FROM ${code}.reading) THEN
    RETURN;
  END IF;
  PERFORM FROM ${code}.reading FOR UPDATE SKIP LOCKED;
  IF NOT FOUND THEN
    RETURN;
  END IF;
  -- One statement, so that the mark is of the snapshot that the facts are.
  WITH read AS MATERIALIZED (SELECT * FROM ${code}.read_facts()),
  earlier AS (DELETE FROM ${code}.known RETURNING *),
  later AS (
    INSERT INTO ${code}.known SELECT f.* FROM read, unnest(read.facts) f
    UNION ALL SELECT holder, kind, name, NULL, NULL, NULL, mark, 'record', NULL, NULL FROM ${code}.circumstances RETURNING *),
  moved AS (
    SELECT DISTINCT CASE WHEN kind = 'storage' AND e.mark IS NOT NULL AND l.mark IS NOT NULL THEN format('%s was rewritten', holder)
                         WHEN kind = 'storage' THEN format('the table %s came or went', holder)
                         WHEN kind = 'run' AND e.mark IS NOT NULL AND l.mark IS NOT NULL
                           THEN format('the server has restarted, and %s is unlogged, so a crash would have emptied it', holder)
                         WHEN kind = 'run' THEN format('%s was made unlogged or logged', holder)
                         WHEN kind = 'capture' THEN format('one of our triggers on %s was disabled or changed', holder)
                         WHEN root_of IS NULL AND holder NOT LIKE 'the %' THEN format('the %s %s changed', kind, holder)
                         ELSE format('the %s of %s changed', rtrim(kind || ' ' || name), holder) END AS words
    FROM (SELECT *, root AS root_of FROM earlier WHERE purpose IN ('record', 'mapping', 'capture')) e
    FULL JOIN (SELECT holder, kind, name, purpose, mark FROM later WHERE purpose IN ('record', 'mapping', 'capture')) l USING (holder, kind, name, purpose)
    WHERE e.mark IS DISTINCT FROM l.mark AND EXISTS (SELECT FROM earlier) AND (kind <> 'column' OR e.mark IS NOT NULL) ORDER BY 1 LIMIT 5)
  UPDATE ${code}.reading r SET catalog_mark = ${code}.catalog_mark(read.objects, read.words), objects = read.objects, words = read.words, confirmed = _unchanged,
    last_change = coalesce((SELECT string_agg(words, '; ') FROM moved), r.last_change)
  FROM read;
  -- What needs nobody's word is agreed unasked, so that taking it back later is a change too. A rule that one
  -- layout has added for itself is not, and may go again.
  PERFORM ${code}.agree(json_agg(r) FILTER (WHERE NOT own_rule))
  FROM (SELECT holder, kind, name, unsettled, was IS NULL AND kind IN (${rules}) AND NOT with_holder
          AND NOT (holder = root AND (holder, kind, name) IN (SELECT holder, kind, name FROM ${code}.given_keys)) AS own_rule
        FROM ${code}.redefined) r HAVING NOT bool_or(unsettled);
  UPDATE ${code}.reading SET (fingerprint, settled) = (SELECT fingerprint, settled FROM ${code}.summed_up);
EXCEPTION WHEN lock_not_available THEN
  IF NOT _unchanged THEN
    RAISE;
  END IF;
END $switchback$;

-- name: seal
-- Before the step locks anything, so that writers do not wait for it. What changes after this is noticed.
-- As an argument of unnest, the planner would call the function once more, to count the rows.
INSERT INTO ${code}.agreed SELECT f.* FROM ${code}.read_facts() read, unnest(read.facts) f
WHERE definition IS NOT NULL AND NOT (kind IN (${ofAColumn}) AND holder = ANY (${tables}) AND holder || ' ' || name <> ALL (${columns}));

-- name: digest
SELECT md5(string_agg(concat_ws(' ', holder, kind, name, mark), ',' ORDER BY holder COLLATE "C", kind COLLATE "C", name COLLATE "C", purpose))
FROM marked WHERE purpose IN ('record', 'mapping', 'capture')

-- name: of_a_column
'column', 'default of', 'NOT NULL on', 'identity of', 'expression of'

-- name: inherit
-- New functions settle no definition but those of the columns, for which they were made.
-- Those of format 5 knew no parts of views, partitions and aggregates. environment.sql finds any of a view's that they let pass.
DELETE FROM ${code}.agreed WHERE NOT (
  kind LIKE '%''s %' AND (SELECT prosrc !~ 'view''''s ' FROM pg_proc WHERE oid = to_regproc(${oldCodeName} || '.read_facts')) IS TRUE
  OR kind = 'blind spots' OR kind = 'column' OR kind IN (${ofAColumn})
  AND (holder, name) NOT IN (SELECT holder, name FROM ${oldCode}.agreed WHERE kind = 'column'));
INSERT INTO ${code}.agreed SELECT * FROM ${oldCode}.agreed a
WHERE kind NOT IN ('column', 'blind spots') AND NOT EXISTS (SELECT FROM ${code}.agreed WHERE (holder, kind, name) = (a.holder, a.kind, a.name))
  -- Functions of format 3 took this stamp of the server's for a setting.
  AND NOT (kind = 'setting of' AND name LIKE '%: pg\_attver');
INSERT INTO ${code}.carried TABLE ${oldCode}.carried;

-- name: keep_blind_spots
-- Only an upgrade makes functions for a table that hides rows from us, and that agrees to nothing.
UPDATE ${code}.agreed a SET definition = coalesce(${earlier}, '')
FROM pg_class m
WHERE a.kind = 'blind spots' AND m.oid = to_regclass(a.holder) AND (a.definition LIKE 'inherits%' OR ${hidesRows});

-- name: earlier_definition
(SELECT definition FROM ${oldCode}.agreed WHERE (holder, kind) = (a.holder, a.kind))

-- name: inherit_sealed
-- From functions of format 2, which know only which rules were added. A new column's NOT NULL goes with the column.
DELETE FROM ${code}.agreed WHERE (holder, kind, name) IN (TABLE ${oldCode}.added_rules)
  AND (kind <> 'NOT NULL on' OR (holder, name) IN (SELECT relation, name FROM ${oldCode}.sealed WHERE kind = 'column'));

-- name: matters_alone
-- The generated functions have the defaults and the order of a further table's rows in their text.
kind IN (${ofAColumn}) OR kind = 'constraint' AND concat(was, now) LIKE '%PRIMARY KEY%' AND holder = root

-- name: matters_in_one_database
-- The layouts share all but the tables that contract drops, and a handover takes along what the replaced ones then have.
CASE WHEN holder <> root THEN false
     WHEN holder = ANY (${droppedTables}) THEN kind NOT IN ('partition', 'setting', 'setting of', 'option of', 'statistics object')
     WHEN holder = ANY (${replacedTables}) THEN kind IN ('default of', 'setting', 'setting of', 'option of') OR was IS NOT NULL AND kind IN (${rules})
       AND (was NOT LIKE 'FOREIGN KEY%' OR (kind, name) IN (SELECT p.kind, p.name FROM present p WHERE p.holder = ANY (${stagedTables})))
     WHEN holder = ANY (${oldTables}) THEN kind IN (${ofAColumn}) OR kind IN (${rules}) AND (was IS NULL OR holder = ANY (${narrowedTables}))
     WHEN holder = ANY (${stagedTables}) THEN kind IN ('rights for', 'owner', 'policy', 'row security') END

-- name: matters_in_a_move
-- The new store builds rules of its own while the move runs, and contract keeps them.
CASE WHEN kind = 'guard on' THEN now IS NULL
     ELSE ${isOld} OR was IS NOT NULL OR kind NOT IN ('constraint', 'index') AND NOT (kind = 'option of' AND now LIKE 'SET (%') END

-- name: rules
'constraint', 'index', 'NOT NULL on'
