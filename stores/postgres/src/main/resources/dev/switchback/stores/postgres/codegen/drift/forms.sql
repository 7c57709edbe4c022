-- What decides how a dataset's records read, other than its rows: their fields, the labels and members of its types, the
-- expressions of its virtual columns, and the partitions of its tables. After a change to one, the shard owes its records a fresh epoch, as in least_epoch.sql.
--
-- These statements are routine, and some wait for no writer. So the shard goes on serving, and asks only when the wait will be short.
-- Until then no tag of a conditional request matches. A move gets its epoch from amend. In a migration the rows of a
-- partition are carried, and so get versions of their own.

-- name: functions
CREATE VIEW ${code}.altered_forms AS
  WITH RECURSIVE tree(top, id, joined_by) AS (
    SELECT to_regclass(name)::oid, to_regclass(name)::oid, NULL::text FROM unnest(${tables}) name
    UNION ALL SELECT top, inhrelid, i.xmin::text FROM tree JOIN pg_inherits i ON inhparent = id AND ${hasOneLayout}),
  used(id) AS (
    SELECT atttypid FROM tree JOIN pg_attribute ON attrelid = id AND id = top AND attnum > 0 AND atttypid >= 16384
    UNION
    SELECT inner_id FROM used, LATERAL (SELECT typbasetype, typelem, typrelid FROM pg_type WHERE oid = id OFFSET 0) t, LATERAL (
      SELECT unnest(ARRAY[typbasetype, typelem] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0))) i(inner_id)
    WHERE inner_id >= 16384),
  now(kind, id, form) AS (
    -- Each label of an enum, or a composite's members as one element.
    SELECT 'type', id, ARRAY(SELECT e.oid || ' ' || enumlabel::text COLLATE "default" FROM pg_enum e WHERE enumtypid = id ORDER BY enumsortorder)
      || ARRAY(SELECT string_agg(attnum || ' ' || attname::text COLLATE "default", ',' ORDER BY attnum) FROM pg_attribute
               WHERE attrelid = (SELECT typrelid FROM pg_type WHERE oid = id) AND attnum > 0 AND NOT attisdropped HAVING count(*) > 0)
    FROM used
    UNION ALL
    SELECT 'expressions', id, ARRAY(SELECT d.oid::text FROM pg_attribute JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
                                    WHERE attrelid = id AND attgenerated = 'v' ORDER BY attnum)
    FROM tree WHERE id = top
    UNION ALL SELECT 'table', id, ARRAY[top::text] FROM tree WHERE id = top AND ${hasOneLayout} AND (SELECT relkind FROM pg_class WHERE oid = id) = 'p'
    UNION ALL SELECT 'partition', id, ARRAY[top::text, joined_by] FROM tree WHERE id <> top)
  SELECT kind, id, now.form, (CASE
    WHEN was.home <> ${formsHome} THEN false
    -- An added label is in no record yet.
    WHEN kind IN ('type', 'expressions') THEN NOT was.form <@ now.form
    WHEN kind = 'table' THEN false
    -- The root's records have gone with it, and need no version.
    WHEN now.form IS NULL THEN was.form[1]::oid IS DISTINCT FROM to_regclass(${rootName})::oid
    WHEN was.form IS NOT NULL THEN true
    -- A partition that was made as one has had our row trigger from its first moment. Its columns were written just before it joined,
    -- whereas ATTACH writes them all again in the very command that joins it. An update that is rolled back overwrites cmin.
    WHEN EXISTS (SELECT FROM pg_inherits i JOIN pg_attribute a ON attrelid = inhrelid AND attnum > 0 AND NOT attisdropped
                 WHERE inhrelid = id AND a.xmin = i.xmin AND a.xmax = 0 AND a.cmin::text::bigint < i.cmin::text::bigint) THEN false
    WHEN EXISTS (SELECT FROM ${state}.forms f WHERE (f.kind, f.id, f.home) = ('table', now.form[1]::oid, ${formsHome}))
      THEN pg_relation_filenode(id) IS NULL OR pg_relation_size(id) > 0 END) IS TRUE AS changes_records
  FROM (SELECT * FROM now WHERE form <> '{}') now FULL JOIN (SELECT * FROM ${state}.forms WHERE id <> 0) was USING (kind, id)
  WHERE (was.form, was.home) IS DISTINCT FROM (now.form, ${formsHome});

CREATE FUNCTION ${code}.note_forms() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  WITH altered AS MATERIALIZED (TABLE ${code}.altered_forms),
  gone AS (DELETE FROM ${state}.forms WHERE (kind, id) IN (SELECT kind, id FROM altered WHERE form IS NULL)),
  noted AS (
    INSERT INTO ${state}.forms SELECT kind, id, form, ${formsHome} FROM altered WHERE form IS NOT NULL ORDER BY 1, 2
    ON CONFLICT (kind, id) DO UPDATE SET form = excluded.form, home = excluded.home)
  INSERT INTO ${state}.forms SELECT 'owed', 0, '{}' FROM altered WHERE changes_records LIMIT 1 ON CONFLICT DO NOTHING;
END $switchback$;

-- Records get other fields with the functions, and not with the statement. A user's type is left out, since its name may change
-- and a dump gives it another id. text and varchar show the same.
CREATE FUNCTION ${code}.note_record(_names text[], _types text[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  WITH now(kind, form) AS (VALUES ('field names', _names), ('field types', ARRAY(
    SELECT CASE WHEN id = 'varchar'::regtype THEN 'text'::regtype::oid WHEN id < 16384 THEN id END::text
    FROM unnest(_types) type, LATERAL (SELECT to_regtype(type)::oid) t(id)))),
  noted AS (INSERT INTO ${state}.forms SELECT kind, 0, form FROM now ON CONFLICT (kind, id) DO UPDATE SET form = excluded.form)
  INSERT INTO ${state}.forms SELECT 'owed', 0, '{}' FROM now JOIN ${state}.forms was USING (kind) WHERE was.form <> now.form LIMIT 1 ON CONFLICT DO NOTHING;
END $switchback$;

-- Whether a record that has the same version as before also reads the same.
CREATE FUNCTION ${code}.tags_stand() RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  -- Asked apart, because the view's plan is dear to make and to start, even where none of it runs.
  IF NOT EXISTS (SELECT FROM ${state}.forms WHERE kind = 'owed' OR id <> 0) THEN
    RETURN true;
  END IF;
  RETURN CASE WHEN EXISTS (SELECT FROM ${state}.forms WHERE kind = 'owed') THEN false
              ELSE NOT EXISTS (SELECT FROM ${code}.altered_forms WHERE changes_records) END;
END $switchback$;

-- name: owed
SELECT EXISTS (SELECT FROM ${state}.forms WHERE kind = 'owed')

-- name: ask_for_epoch
-- Altering the function has its callers planned again, which a change to a type or a partition does not.
DO $switchback$ BEGIN
  DELETE FROM ${state}.forms WHERE kind = 'owed';
  IF FOUND THEN
    INSERT INTO ${state}.overhauls DEFAULT VALUES;
    ALTER FUNCTION ${code}.least_epoch IMMUTABLE;
    PERFORM ${code}.notice_overhaul();
  END IF;
END $switchback$;

-- name: home
(${stateName} || '.forms')::regclass::oid
