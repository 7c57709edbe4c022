-- A DROP COLUMN ... CASCADE would take a view of Pins along, and fail the table's writes from then on. Only a superuser's event trigger
-- could refuse it by name. But the server lets no cascade drop a partition's foreign key and leave its table's.
--
-- So here is a partition whose key rests on an index that goes with any of the views, while its table's rests on another index. That one
-- goes with any of the dataset's tables, which can therefore still be dropped. All of these stay empty. The error names the two tables.

-- name: objects
CREATE VIEW ${code}.migration_in_progress_columns WITH (security_invoker) AS SELECT true AS pinned FROM ${views};
CREATE VIEW ${code}.migration_in_progress_tables WITH (security_invoker) AS SELECT true AS pinned FROM ${tables};
CREATE TABLE ${code}.cascade_stop (id integer, columns ${code}.migration_in_progress_columns, tables ${code}.migration_in_progress_tables);
CREATE UNIQUE INDEX ON ${code}.cascade_stop (id) INCLUDE (columns);
CREATE TABLE ${stop} (id integer);
CREATE TABLE ${code}.ignore_the_hint_and_wait_until_the_migration_ends (id integer) PARTITION BY LIST (id);
${keys}

-- name: keys
ALTER TABLE ${stop} ADD CONSTRAINT cascade_stop FOREIGN KEY (id) REFERENCES ${code}.cascade_stop (id);
ALTER TABLE ${code}.cascade_stop ADD PRIMARY KEY (id) INCLUDE (tables);
ALTER TABLE ${code}.ignore_the_hint_and_wait_until_the_migration_ends ADD CONSTRAINT cascade_stop FOREIGN KEY (id) REFERENCES ${code}.cascade_stop;
ALTER TABLE ${code}.ignore_the_hint_and_wait_until_the_migration_ends ATTACH PARTITION ${stop} DEFAULT;

-- name: lift
DO $lift$
DECLARE
  _detach text;
BEGIN
  FOR _detach IN SELECT format('ALTER TABLE %s DETACH PARTITION %s', inhparent::regclass, inhrelid::regclass)
                 FROM (${stops}) s LOOP
    EXECUTE _detach;
  END LOOP;
END $lift$;

-- name: stops
-- The partition is named after the migration.
SELECT inhrelid, inhparent FROM pg_inherits
WHERE inhparent = to_regclass(${codeName} || '.ignore_the_hint_and_wait_until_the_migration_ends')

-- name: lost
-- A dump has only the table's key, so a restore gives the partition a copy of that one. A restore in parallel may still lack an index.
EXISTS (SELECT FROM pg_constraint own JOIN pg_constraint whole ON whole.oid = own.conparentid AND whole.conindid = own.conindid
        WHERE own.conrelid = (SELECT inhrelid FROM (${stops}) s)
          AND (SELECT count(*) FROM pg_index WHERE indrelid = own.confrelid) = 2
          AND obj_description(own.confrelid, 'pg_class') IS DISTINCT FROM coalesce(${eventTriggers}, 'none'))

-- name: mend
SELECT set_config('lock_timeout', '20ms', true);
ALTER TABLE ${code}.ignore_the_hint_and_wait_until_the_migration_ends DROP CONSTRAINT cascade_stop;
ALTER TABLE ${code}.cascade_stop DROP CONSTRAINT cascade_stop_pkey;
COMMENT ON TABLE ${code}.cascade_stop IS NULL;
${lift}
${keys}

-- name: note_tried
SELECT format('COMMENT ON TABLE %s.cascade_stop IS %L', ${codeName}, coalesce(${eventTriggers}, 'none'))
