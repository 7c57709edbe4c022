-- What a layout's documents were made from, and so whether records can have changed with no write.

-- name: to_format_4
ALTER TABLE ${feed}.layouts
  ADD source jsonb,       -- source() as it was when the layout was last known to match
  ADD source_fields text, -- the fields that its document read then
  -- How far the index had been written. It was read before this row was, so any disk with the row has all writes up to it.
  ADD source_mark text;

${sourceFunction}

-- The release before kept none of this. Its indexes go on as they are if it has admitted this run of the server.
-- Otherwise the disk may be of any age, and with no mark all of it is compared.
UPDATE ${feed}.layouts SET source = ${feed}.source(layout) || CASE
  WHEN EXISTS (SELECT FROM ${state}.boot WHERE admitted AND started_at = pg_postmaster_start_time()) THEN '{}'::jsonb ELSE '{"run": "earlier"}' END;

-- name: source
-- A verdict is voided by whatever might have changed a record. Searches are refused for less: not for a VACUUM FULL, a new
-- enum value or an empty partition. They wait for this, so it reads only the catalog.
CREATE OR REPLACE FUNCTION ${feed}.source(_layout bigint) RETURNS jsonb LANGUAGE plpgsql STABLE SET jit = off SET plan_cache_mode = force_generic_plan SET enable_seqscan = off
SET max_parallel_workers_per_gather = 0 AS $source$
DECLARE
  _code jsonb;
BEGIN
  -- The functions of the release before know no facts.
  IF to_regclass(${codeName} || '.agreed') IS NOT NULL THEN
    _code := (SELECT jsonb_build_object('hidden', count(*) FILTER (WHERE kind = 'hidden dependency') > 0)
                     || coalesce(jsonb_object_agg(concat_ws(' ', 'code', kind, holder), mark) FILTER (WHERE kind <> 'hidden dependency'), '{}')
              FROM (SELECT kind, holder, min(mark) AS mark FROM ${code}.facts() WHERE purpose IN ('record', _layout::text) GROUP BY kind, holder
                    -- The rest of what a record uses is told apart more finely below.
                    HAVING kind IN ('function', 'aggregate', 'operator', 'cast') OR bool_and(purpose <> 'record')) used);
  END IF;
  RETURN coalesce(_code, '{}') || (
  WITH RECURSIVE listed AS (SELECT to_regclass(name)::oid AS oid, name, n, expansion IS NOT NULL AS migrating FROM ${state}.state s, unnest(s.tables) WITH ORDINALITY t(name, n)),
  partitions AS (SELECT root, oid FROM (${members}) m),
  types(oid) AS (
    SELECT atttypid FROM pg_attribute WHERE attrelid = ANY (ARRAY(SELECT oid FROM listed)) AND attnum > 0 AND atttypid >= 16384
    UNION
    SELECT part.oid FROM types t, LATERAL (SELECT * FROM pg_type WHERE oid = t.oid OFFSET 0) y, LATERAL (
      VALUES (y.typelem), (y.typbasetype)
      UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = y.typrelid AND attnum > 0
      UNION ALL SELECT rngsubtype FROM pg_range WHERE y.oid IN (rngtypid, rngmultitypid)) part(oid)
    WHERE part.oid >= 16384),
  shaped(name, oid) AS (
    SELECT 'fields', to_regclass(${codeName} || '.record')::oid
    -- A further table is one field, with all of its columns.
    UNION ALL SELECT 'shape ' || oid, oid FROM listed WHERE n > 1
    UNION ALL SELECT 'shape ' || typrelid, typrelid FROM pg_type WHERE oid = ANY (ARRAY(TABLE types)) AND typrelid <> 0)
  SELECT jsonb_object_agg(name, value) FROM (
    SELECT 'run', coalesce((SELECT token FROM ${state}.boot WHERE started_at = pg_postmaster_start_time()), '')
    UNION ALL
    SELECT 'table ' || oid, '' FROM listed WHERE oid IS NOT NULL
    UNION ALL
    -- A migration's contract gives a name to a table with the same records, which nothing else need do.
    SELECT 'name ' || name, oid::text FROM listed WHERE NOT migrating
    UNION ALL
    SELECT name, (SELECT md5(string_agg(concat_ws(' ', attnum, attname, atttypid, atttypmod), ',' ORDER BY attnum))
                  FROM pg_attribute WHERE attrelid = s.oid AND attnum > 0 AND NOT attisdropped) FROM shaped s WHERE name IS NOT NULL
    UNION ALL
    -- Another column can take a field's name and type between two looks.
    SELECT concat_ws(' ', 'column', attrelid, attname), attnum::text FROM pg_attribute
    WHERE attrelid = (SELECT oid FROM listed WHERE n = 1) AND attnum > 0 AND NOT attisdropped
    UNION ALL
    -- Any rewrite alters a column whose default the rows have yet to hold. A retype would make that default anew.
    SELECT 'storage ' || c.oid, concat_ws(' ', c.relfilenode, (
      SELECT string_agg(concat_ws(' ', CASE WHEN NOT (atthasmissing AND atthasdef) THEN concat(attnum, ':', a.xmin) END,
                                  concat('default', attnum, ':', d.oid)), ' ')
      FROM pg_attribute a LEFT JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
      WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped))
    FROM pg_class c WHERE c.oid = ANY (ARRAY(SELECT oid FROM listed UNION ALL SELECT oid FROM partitions)) AND c.relkind = 'r'
    UNION ALL
    SELECT 'label ' || e.oid, e.xmin::text FROM pg_enum e WHERE enumtypid = ANY (ARRAY(TABLE types))
    UNION ALL
    SELECT 'partition ' || p.oid, concat_ws(' ', p.root, (SELECT min(i.xmin::text) FROM pg_inherits i WHERE inhrelid = p.oid)) FROM partitions p
    UNION ALL
    SELECT 'trigger ' || altered, (SELECT tgenabled::text FROM pg_trigger WHERE (tgrelid, tgname) = (t.on_table, t.name)) FROM ${feed}.triggers t WHERE altered IS NOT NULL
  ) fact(name, value));
END $source$;

-- The differences that can have changed a record. Tables that come or go are a table migration's, whose contract says whether it changed any.
CREATE OR REPLACE FUNCTION ${feed}.source_changes(_was jsonb, _now jsonb) RETURNS TABLE (kind text, subject text) LANGUAGE plpgsql STABLE AS $source$
BEGIN
  RETURN QUERY
    SELECT CASE WHEN now.value IN ('D', 'R') THEN 'disabled' WHEN sort = 'partition' AND was.value IS NULL THEN 'new partition' ELSE sort END,
           CASE WHEN sort IN ('storage', 'shape', 'partition') THEN split_part(key, ' ', 2)::oid::regclass::text
                WHEN sort = 'name' THEN substring(key FROM '^name (.*)')
                WHEN sort = 'column' THEN substring(key FROM '^column \d+ (.*)') END
    FROM jsonb_each_text(_was) was FULL JOIN jsonb_each_text(_now) now USING (key), split_part(key, ' ', 1) sort,
         LATERAL (SELECT string_to_array(was.value, ' ') AS before, string_to_array(now.value, ' ') AS after) words
    WHERE CASE sort
      -- VACUUM FULL gives a table a new file too, but leaves its columns alone.
      WHEN 'storage' THEN before[1] <> after[1] AND EXISTS (
        SELECT FROM unnest(before[2:]) b JOIN unnest(after[2:]) a ON split_part(a, ':', 1) = split_part(b, ':', 1) AND a <> b)
      WHEN 'partition' THEN was.value IS DISTINCT FROM now.value
        AND jsonb_exists(_was, 'table ' || coalesce(before[1], after[1])) AND jsonb_exists(_now, 'table ' || coalesce(before[1], after[1]))
      WHEN 'hidden' THEN 'true' IN (was.value, now.value)
      WHEN 'stale' THEN true
      -- A shard that only asks for a fresh epoch keeps the stem of its token.
      WHEN 'run' THEN split_part(was.value, '.', 1) <> split_part(now.value, '.', 1)
      WHEN 'trigger' THEN now.value IN ('D', 'R') OR was.value IS NULL
      ELSE was.value <> now.value END;
END $source$;

-- name: to_format_5
DO $upgrade$ BEGIN
  PERFORM set_config('lock_timeout', '2s', true);
  UPDATE ${feed}.format SET format = 5 WHERE format = 4;
  IF FOUND THEN
    -- Whether it may have been sent a document that is too large for a page of a scan. Of an earlier layout nobody knows.
    ALTER TABLE ${feed}.layouts ADD IF NOT EXISTS has_large_document boolean NOT NULL DEFAULT true;
    ALTER TABLE ${feed}.layouts ALTER has_large_document SET DEFAULT false;
    ${sourceFunction}
  END IF;
END $upgrade$;

-- name: now
-- With the dataset's own layout, so that a contract counts as a change unless it says otherwise. And with the
-- expressions of its virtual columns, which change every record with no rewrite.
(${feed}.source(l.layout) || jsonb_build_object('layout', (SELECT s.layout FROM ${state}.state s)) || (
  SELECT coalesce(jsonb_object_agg(concat_ws(' ', 'expression', attrelid, attnum), d.oid::text), '{}')
  FROM ${state}.state s, unnest(s.tables) name JOIN pg_attribute ON attrelid = to_regclass(name) AND attgenerated = 'v'
  JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)))

-- name: at_contract
-- ${matched} is the new layout if the contract changes no record, and otherwise the old.
UPDATE ${feed}.layouts SET source = source || jsonb_build_object('layout', ${matched}) WHERE coalesce((source ->> 'layout')::bigint, ${old}) = ${old};

-- name: at_swap
-- Each swap has a note of its own, so that a catch-up which began before it does not take it away.
UPDATE ${feed}.layouts SET source = source || jsonb_build_object('stale swap ' || (SELECT generation FROM ${state}.state), true);

-- name: unchanged
SELECT EXISTS (SELECT FROM ${feed}.layouts l WHERE layout = ? AND source IS NOT NULL AND NOT EXISTS (SELECT FROM ${feed}.source_changes(source, ${now})))

-- name: digest
-- Stays the same for as long as the answer to unchanged does, and costs half as much. Null until the facts have been noted.
SELECT (SELECT concat_ws(' ', r.xmin, r.catalog_mark, md5(l.source::text), (SELECT xmin FROM ${state}.state),
                         (SELECT token FROM ${state}.boot WHERE started_at = pg_postmaster_start_time()), to_regclass(${codeName} || '.record')::oid,
                         ARRAY(SELECT concat(xmin, ctid) FROM pg_attribute WHERE attrelid = to_regclass(${codeName} || '.record') AND attnum > 0 ORDER BY attnum),
                         ARRAY(SELECT concat(xmin, ctid) FROM pg_trigger WHERE tgrelid = ${versionsName}::regclass ORDER BY tgname))
        FROM ${code}.reading r, ${feed}.layouts l WHERE l.layout = ? AND ${code}.facts_are_known())

-- name: note_facts
-- Or each asking would read them all anew, until the next look. A crash may lose this, and no standby is waited for.
SELECT ${code}.note_facts(), set_config('synchronous_commit', 'off', true) WHERE NOT ${code}.facts_are_known()

-- name: incomplete
SELECT count(*) FROM (SELECT FROM ${feed}.standing_misfits WHERE layout = ? LIMIT 10000) some_misfits

-- name: reads_as_mirrored
-- For a move's new shard, which has no feed before contract. Until an amendment the old store lacks a renamed label, the loss of a
-- partition, and the rows that came with one.
WITH captured(id) AS (${captured})
SELECT ${code}.tags_stand()
   AND NOT EXISTS (SELECT FROM ${state}.arrivals WHERE pending AND pg_partition_root(partition) <> partition AND partition NOT IN (TABLE captured))
   AND NOT EXISTS (
     SELECT FROM (SELECT to_regclass(name)::oid AS id, name FROM ${code}.agreed WHERE kind = 'partition') agreed
     FULL JOIN (
       WITH RECURSIVE tree(id, line) AS (
         SELECT inhrelid, ARRAY[inhrelid] FROM ${code}.record_keys JOIN pg_inherits ON inhparent = to_regclass(relation)
         UNION ALL SELECT inhrelid, line || inhrelid FROM tree JOIN pg_inherits ON inhparent = id)
       TABLE tree) present ON present.id = agreed.id
     WHERE CASE WHEN agreed.name IS NOT NULL THEN present.id IS NULL
                WHEN pg_relation_size(present.id) > 0 AND present.id NOT IN (TABLE captured) THEN NOT (${wasAlwaysCaptured}) END)

-- name: captured
SELECT tgrelid FROM ${move}.captured_partitions JOIN pg_trigger ON oid = row_trigger AND tgname = 'switchback_row'

-- name: owes_arrivals
-- And afterwards it lacks those rows for as long as they are owed.
SELECT EXISTS (SELECT FROM ${state}.arrivals)
   AND EXISTS (SELECT FROM ${code}.owed k WHERE ${code}.is_served(ROW(k.*)))

-- name: look
SELECT now::text AS source, coalesce(l.source, now)::text AS was, l.source IS NOT NULL AS known, l.source_fields AS fields, l.source_mark AS mark,
       (SELECT coalesce(json_agg(c), '[]') FROM ${feed}.source_changes(coalesce(l.source, now), now) c) AS changes
FROM ${feed}.layouts l, LATERAL (SELECT ${now} OFFSET 0) seen(now) WHERE layout = ?

-- name: ready
-- A record that went back needs a new epoch to pass its document's version, and an altered table needs its new functions.
SELECT EXISTS (SELECT FROM ${state}.boot WHERE admitted AND started_at = pg_postmaster_start_time())
   AND (EXISTS (SELECT FROM ${state}.mirror) OR NOT ${outdated})

-- name: ready_in_a_move
-- Until its links are reconciled, a restored disk lacks writes that the other store will give back.
SELECT bool_and(NOT reconciling AND EXISTS (SELECT FROM ${code}.valid_fences f WHERE f.link = l.link)) FROM ${move}.links l

-- name: note_stale
-- Taking the change back would not take back the documents that were made meanwhile.
UPDATE ${feed}.layouts SET source = source || '{"stale": true}' WHERE layout = ? RETURNING 1

-- name: run_if_standbys
CASE WHEN current_setting('synchronous_standby_names') <> '' THEN ${run} END AS run

-- name: take
-- With the partitions that the layout's source lacks, by the snapshot that the documents were read in.
SELECT e.*,
       ARRAY(SELECT p.oid::text FROM (${members}) p, ${feed}.layouts l
             WHERE l.layout = ${layout} AND p.relkind = 'r' AND jsonb_exists(l.source, 'table ' || p.root) AND NOT jsonb_exists(l.source, 'partition ' || p.oid))
FROM (
${read}
) e

-- name: name_of_partition
SELECT oid::regclass::text FROM pg_class WHERE oid = ?::oid

-- name: unreadable_has_pages
-- A row if our role sees all of this partition only through its table, as when another role has made it.
SELECT pg_relation_size(c.oid) > 0 FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid
WHERE c.oid::regclass::text = ?
  AND (row_security_active(c.oid) OR NOT (has_table_privilege(c.oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE')))

-- name: note_partition
-- It may be dropped before any look, and leave no other trace than its documents.
UPDATE ${feed}.layouts l SET source = source || jsonb_build_object('stale ' || p.oid, true) FROM (SELECT ?::text AS oid) p
WHERE layout = ? AND NOT jsonb_exists_any(source, ARRAY['partition ' || p.oid, 'stale ' || p.oid]) RETURNING 1

-- name: keep
-- A later run may lack writes from before the mark. What was seen before a contract must not replace that one's word.
UPDATE ${feed}.layouts l SET source_fields = k.fields, source_mark = k.mark,
  -- The note of a partition that the look knew nothing of stays.
  source = k.source || (SELECT coalesce(jsonb_object_agg(key, value), '{}') FROM jsonb_each(l.source)
                        WHERE key LIKE 'stale %' AND NOT jsonb_exists(k.was, key) AND NOT jsonb_exists(k.source, replace(key, 'stale', 'partition')))
FROM (SELECT ?::jsonb AS source, ?::jsonb AS was, ?::text AS fields, ?::text AS mark) k, ${state}.boot b
WHERE l.layout = ? AND b.started_at = pg_postmaster_start_time() AND b.token = k.source ->> 'run'
  AND coalesce((l.source ->> 'layout')::bigint, 0) <= (k.source ->> 'layout')::bigint
RETURNING 1
