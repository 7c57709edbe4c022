-- TRUNCATE, an ALTER TABLE that computes a column anew, and the statements of forms.sql change records and name none. Raising each one's
-- version would take longer than they do. So the shard asks for a fresh epoch, as after a restart, and from then on shows no version
-- with an earlier one. A migration refuses the first two.

-- name: functions
-- VACUUM FULL gives a table other files, and SET DEFAULT alters a column. Only a rewrite of the column does both. It waits for no lock.
-- But any rewrite alters a lazy column, whose default has yet to be stored in the rows. A retype would have made that default anew.
CREATE VIEW ${code}.altered_columns AS
  WITH RECURSIVE tree(relation, id) AS (
    SELECT name, to_regclass(name)::oid FROM unnest(${watched}) name
    UNION ALL SELECT relation, inhrelid FROM tree JOIN pg_inherits ON inhparent = id),
  now AS (
    SELECT relation, attname::text COLLATE "default" AS name, concat_ws(' ', attrelid, attnum) AS place, a.xmin::text AS altered_by, files,
           (${stateName} || '.columns')::regclass::oid AS home,
           concat_ws(' ', atttypid, atttypmod, attcollation, (SELECT oid FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum))) AS definition,
           atthasmissing AND atthasdef AS lazy
    FROM (SELECT relation, sum((SELECT relfilenode::bigint FROM pg_class WHERE oid = id))::text AS files FROM tree GROUP BY relation) t
    JOIN pg_attribute a ON attrelid = to_regclass(relation) AND attnum > 0 AND NOT attisdropped)
  SELECT now.*, (was.home = now.home AND (was.place <> now.place OR was.altered_by <> now.altered_by AND was.files <> now.files
                                          AND NOT (was.lazy AND was.definition = now.definition))) IS TRUE AS has_new_values
  FROM now LEFT JOIN ${state}.columns was USING (relation, name) WHERE ROW(was.*) IS DISTINCT FROM ROW(now.*);

CREATE FUNCTION ${code}.note_columns() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  WITH altered AS MATERIALIZED (TABLE ${code}.altered_columns),
  noted AS (
    INSERT INTO ${state}.columns SELECT relation, name, place, altered_by, files, home, definition, lazy FROM altered ORDER BY 1, 2
    ON CONFLICT (relation, name) DO UPDATE
    SET (place, altered_by, files, home, definition, lazy) = (excluded.place, excluded.altered_by, excluded.files, excluded.home, excluded.definition, excluded.lazy))
  INSERT INTO ${state}.overhauls SELECT FROM altered WHERE has_new_values LIMIT 1;
  IF FOUND THEN
    -- One epoch will do for a rewrite and its new types.
    DELETE FROM ${state}.forms WHERE kind = 'field types';
  END IF;
  PERFORM ${code}.note_forms();
END $switchback$;

-- Several agents may call it at once, and take turns.
CREATE FUNCTION ${code}.notice_overhaul() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM FROM ${state}.state WHERE generation = ${generation} FOR NO KEY UPDATE SKIP LOCKED;
  IF FOUND THEN
    PERFORM ${code}.note_columns();
    -- The token's stem stays, which tells a search index that no write can have been lost.
    UPDATE ${state}.boot SET token = split_part(token, '.', 1) || '.' || gen_random_uuid(), admitted = false
    WHERE admitted AND EXISTS (SELECT FROM ${state}.overhauls);
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.raise_least_epoch(_epoch bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  DELETE FROM ${state}.overhauls;
  IF FOUND THEN
    UPDATE ${state}.least_epoch SET epoch = greatest(epoch, _epoch);
  END IF;
END $switchback$;

-- Volatile for the sake of a new snapshot: the planner's may be from before it waited for the statement.
CREATE FUNCTION ${code}.least_epoch_now() RETURNS bigint LANGUAGE plpgsql AS $switchback$
DECLARE
  _epoch bigint := (SELECT epoch FROM ${state}.least_epoch
                    WHERE NOT EXISTS (SELECT FROM ${state}.overhauls) AND NOT EXISTS (SELECT FROM ${code}.altered_columns WHERE has_new_values));
BEGIN
  IF _epoch IS NULL THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'a table was truncated, rewritten or altered, and the shard waits for the controllers to readmit it';
  END IF;
  RETURN _epoch;
END $switchback$;

-- IMMUTABLE has this asked only when its caller is planned. Each such statement has that planned again, which fails until the epoch has come.
CREATE FUNCTION ${code}.least_epoch() RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ${code}.least_epoch_now();
END $switchback$;

-- Where the root has no rows, there is no record to have changed.
CREATE FUNCTION ${code}.truncated() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  IF to_regclass(${rootName}) IS NOT NULL AND current_setting('transaction_isolation') = 'read committed' THEN
    IF NOT row_security_active(${rootName}) AND NOT EXISTS (SELECT FROM ${rootTable}) THEN
      RETURN NULL;
    END IF;
  END IF;
  INSERT INTO ${state}.overhauls DEFAULT VALUES;
  RETURN NULL;
END $switchback$;

-- name: shown
-- The epoch of the version v, as clients see it. The scan is planned away. What stays is that the plan depends on the tables.
greatest(coalesce(nullif(v.epoch, 0), ${firstEpoch}), CASE WHEN true OR EXISTS (${scans}) THEN ${code}.least_epoch() END)

-- name: normalizing
-- It tells the functions that come after the migration.
CREATE FUNCTION ${code}.normalizes() RETURNS boolean IMMUTABLE RETURN true;

-- name: shown_while_normalizing
-- A handoff gives each record the other layout's form. So a version shows at least its slice's epoch, which is read in one snapshot
-- with its authority. The epoch at which a split began has changed no form.
greatest(${shown}, (SELECT own.epoch FROM ${fences} own WHERE own.slice = ${sliceOfK} AND own.epoch > ${mirror}))

-- name: due
EXISTS (SELECT FROM ${code}.altered_columns) OR EXISTS (SELECT FROM ${code}.altered_forms)
  OR EXISTS (SELECT FROM ${state}.overhauls, ${state}.boot WHERE admitted)

-- name: awaited
EXISTS (SELECT FROM ${views}.altered_columns WHERE has_new_values) OR EXISTS (SELECT FROM ${views}.altered_forms WHERE changes_records)
  OR EXISTS (SELECT FROM ${state}.forms WHERE kind = 'owed') OR EXISTS (SELECT FROM ${state}.overhauls)

-- name: with_one_layout
-- A migration notes no columns. Its end may bring other fields, and has had an epoch of its own.
CREATE FUNCTION ${code}.take_effect() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF to_regproc(${oldCodeName} || '.normalizes') IS NOT NULL THEN
    -- This step takes every slice to one epoch, and no version may show less than it did.
    UPDATE ${state}.least_epoch SET epoch = greatest(epoch, (SELECT max(epoch) FROM ${state}.fences));
  END IF;
  DELETE FROM ${state}.forms WHERE kind IN ('field names', 'field types') AND NOT EXISTS (SELECT FROM ${state}.columns);
  PERFORM ${code}.note_columns(), ${code}.note_record(${fieldNames}, ${fieldTypes});
END $switchback$;

-- name: with_two_layouts
-- The new layout's epoch is as fresh as a readmit's. Both stores of a move must show the same versions, so each takes the design's,
-- or an amendment's.
CREATE FUNCTION ${code}.take_effect() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF EXISTS (SELECT FROM ${state}.columns) THEN
    -- The migration begins. By the views, since the earlier functions' text now names the new ones.
    IF to_regclass(${oldCodeName} || '.altered_forms') IS NOT NULL THEN
      INSERT INTO ${state}.overhauls SELECT WHERE ${awaited};
    END IF;
    PERFORM ${code}.raise_least_epoch(${layout});
    DELETE FROM ${state}.columns;
    DELETE FROM ${state}.forms;
  END IF;
  UPDATE ${state}.least_epoch SET epoch = ${designed} WHERE epoch < ${designed};
  IF FOUND THEN
    DELETE FROM ${state}.forms;
  END IF;
  PERFORM ${code}.note_forms();
  IF ${splitting} THEN
    PERFORM ${code}.note_record(${fieldNames}, ${fieldTypes});
  END IF;
END $switchback$;

-- name: held
SELECT epoch FROM ${state}.least_epoch
