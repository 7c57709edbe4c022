-- A REFRESH fires no trigger, and a materialized view takes no rows from elsewhere. So each store counts the refreshes
-- that it is given, and repeats those of the other.

-- name: views
SELECT format('%s.%I', relnamespace::regnamespace, relname) AS name, oid AS id, xmin::text AS writer, relispopulated
FROM pg_class WHERE relkind = 'm'

-- name: count
-- The new store first filled each at some moment after the copy, which a refresh in the old store may have followed.
INSERT INTO ${move}.refreshes AS r
SELECT name, writer, ${isOld}::integer, 0 FROM (${views}) v
WHERE (name, writer) NOT IN (SELECT name, writer FROM ${move}.refreshes) ORDER BY name
ON CONFLICT (name) DO UPDATE
SET writer = excluded.writer, of_old = r.of_old + ${isOld}::integer, of_new = r.of_new + (NOT ${isOld})::integer

-- name: lock
-- LOCK takes no materialized view. This keeps out another REFRESH, and no reader.
SELECT format('COMMENT ON MATERIALIZED VIEW %s IS %L', name, obj_description(id, 'pg_class'))
FROM (${views}) v WHERE name = ?

-- name: may_refresh_concurrently
SELECT EXISTS (SELECT FROM (${views}) v JOIN pg_index ON indrelid = id
               WHERE name = ? AND relispopulated AND indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL)

-- name: as_plain_sql
SELECT set_config('timezone', coalesce(${state}.zone(), 'UTC'), true)

-- name: ages
-- With a refresh that has yet to be counted.
SELECT name, relispopulated AS filled, of_old + (${isOld} AND r.writer <> v.writer)::integer AS of_old,
       of_new + (NOT ${isOld} AND r.writer <> v.writer)::integer AS of_new
FROM (${views}) v JOIN ${move}.refreshes r USING (name) ORDER BY id

-- name: note
UPDATE ${move}.refreshes r SET writer = v.writer, of_old = ?, of_new = ?
FROM (${views}) v WHERE v.name = r.name AND r.name = ? RETURNING r.name
