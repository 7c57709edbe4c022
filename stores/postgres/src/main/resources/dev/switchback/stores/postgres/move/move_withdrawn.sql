-- A superuser's COPY of a table passes the shutter of move_readers.sql. Nobody can COPY a view, and a query of one meets
-- the shutter. So from their last write the old tables have other names, and views stand in for them.

-- name: mark
'It stands in for a table that has moved to another store (' || ${moveName} || ').'

-- name: stand_ins
SELECT DISTINCT v.oid::regclass AS stand_in, v.relname AS name, refobjid::regclass AS id
FROM pg_description n JOIN pg_class v ON (v.tableoid, v.oid) = (n.classoid, n.objoid)
JOIN pg_rewrite w ON ev_class = v.oid
JOIN pg_depend ON (classid, objid, refclassid) = (w.tableoid, w.oid, v.tableoid) AND refobjid <> v.oid
WHERE description = ${mark} AND pg_has_role(v.relowner, 'USAGE')
  AND refobjid IN (SELECT stxrelid FROM pg_statistic_ext WHERE stxnamespace = to_regnamespace(${moveName}))

-- name: names
SELECT (pg_identify_object('pg_class'::regclass, id, 0)).identity FROM (${standIns}) s ORDER BY id

-- name: is_due
-- A call that comes late must leave a later move's tables alone.
SELECT NOT EXISTS (${standIns}) AND EXISTS (SELECT FROM ${move}.move WHERE is_old AND layout <= ${layout})

-- name: lacking_rights
SELECT DISTINCT relnamespace::regnamespace::text, format('GRANT CREATE ON SCHEMA %s TO %I', relnamespace::regnamespace, current_user)
FROM (${tables}) t JOIN pg_class c ON c.oid = t.id WHERE NOT has_schema_privilege(relnamespace, 'CREATE')

-- name: have_changed
-- The drop would wait for that to be undone, which a view over the table would not allow.
SELECT shape <> ${code}.shape() FROM ${state}.state

-- name: withdraw
DO $switchback$
DECLARE
  _t record;
BEGIN
  -- An event trigger that would keep us from undoing this stops it here.
  CREATE VIEW ${move}.trial AS SELECT;
  DROP VIEW ${move}.trial;
  FOR _t IN SELECT relnamespace::regnamespace AS schema, relname, 'switchback_moved_' || c.oid AS away
            FROM (${tables}) t JOIN pg_class c ON c.oid = t.id ORDER BY c.oid LOOP
    EXECUTE format('ALTER TABLE %1$s.%2$I RENAME TO %3$I;
                    CREATE VIEW %1$s.%2$I WITH (security_invoker) AS TABLE %1$s.%3$I;
                    GRANT SELECT, INSERT, UPDATE, DELETE ON %1$s.%2$I TO PUBLIC;
                    COMMENT ON VIEW %1$s.%2$I IS %4$L', _t.schema, _t.relname, _t.away, ${mark});
  END LOOP;
END $switchback$

-- name: reopen
CREATE FUNCTION ${closed}.reopen() RETURNS void LANGUAGE plpgsql AS $reopen$
BEGIN
  EXECUTE ${restoring};
  DROP SCHEMA ${closed} CASCADE;
END $reopen$

-- name: restore
DO $restore$
DECLARE
  _statement text;
BEGIN
  FOREACH _statement IN ARRAY ARRAY(
    SELECT format('DROP VIEW %s; ALTER TABLE %s RENAME TO %I', stand_in, id, name) FROM (${standIns}) s)
  LOOP
    EXECUTE _statement;
  END LOOP;
END $restore$;
