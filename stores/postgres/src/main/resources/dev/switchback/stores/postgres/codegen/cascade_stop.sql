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
CREATE TABLE ${code}.migration_in_progress_uses_this_column (id integer CONSTRAINT cascade_stop REFERENCES ${code}.cascade_stop (id));
ALTER TABLE ${code}.cascade_stop ADD PRIMARY KEY (id) INCLUDE (tables);
CREATE TABLE ${code}.ignore_the_hint_and_wait_until_the_migration_ends (id integer CONSTRAINT cascade_stop REFERENCES ${code}.cascade_stop)
PARTITION BY LIST (id);
ALTER TABLE ${code}.ignore_the_hint_and_wait_until_the_migration_ends ATTACH PARTITION ${code}.migration_in_progress_uses_this_column DEFAULT;

-- name: lift
ALTER TABLE IF EXISTS ${code}.ignore_the_hint_and_wait_until_the_migration_ends DETACH PARTITION ${code}.migration_in_progress_uses_this_column;
