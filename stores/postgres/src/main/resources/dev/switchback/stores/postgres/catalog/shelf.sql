-- What an event trigger does not let us drop is put out of the way instead, under a name that begins with switchbackgone_.

-- name: event_triggers
-- Null if there is none. It changes with any of them.
(SELECT string_agg(concat_ws(' ', e.oid, e.xmin, p.xmin), ',' ORDER BY e.oid) FROM pg_event_trigger e JOIN pg_proc p ON p.oid = e.evtfoid
 WHERE e.evtenabled IN ('O', 'A') AND e.evtevent <> 'login')

-- name: drop_or_else
DECLARE
  _dependents text;
BEGIN
${drop}
EXCEPTION
  WHEN lock_not_available OR transaction_rollback THEN
    RAISE;
  WHEN OTHERS OR assert_failure THEN
    GET STACKED DIAGNOSTICS _dependents = PG_EXCEPTION_DETAIL;
    -- What is on the shelf already may depend on it. Whatever else does must still stop the step.
    IF (CASE SQLSTATE WHEN '2BP01' THEN _dependents ~ '(?n)^(?!.*switchbackgone_).' ELSE ${eventTriggers} IS NULL END) THEN
      RAISE;
    END IF;
${instead}
END

-- name: is_called
-- Whether a half-detached partition still calls a function of that schema. The replacing of its table's trigger has passed it over,
-- and its own copy cannot be dropped.
(EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending) AND EXISTS (
  SELECT FROM pg_trigger copy JOIN pg_trigger own ON own.oid = copy.tgparentid AND own.tgfoid <> copy.tgfoid
  WHERE (SELECT pronamespace FROM pg_proc WHERE oid = copy.tgfoid) = ${namespace}))

-- name: unless_read
DECLARE
  _schema regnamespace := to_regnamespace(${schema});
BEGIN
  PERFORM pg_stat_clear_snapshot();
  IF NOT ${isCalled} AND NOT EXISTS (
    SELECT FROM pg_locks l JOIN pg_stat_activity a USING (pid)
    WHERE a.datname = current_database() AND a.application_name <> 'switchback' AND l.pid <> pg_backend_pid()
      AND l.mode = 'AccessShareLock' AND l.granted
      AND (SELECT relnamespace FROM pg_class WHERE oid = l.relation AND relkind = 'r') = _schema)
  THEN
${drop}
    RETURN;
  END IF;
${instead}
  -- So that every look tries it.
  EXECUTE format('COMMENT ON SCHEMA %s IS NULL', _schema);
END

-- name: triggers
DECLARE
  _g record;
BEGIN
  FOR _g IN SELECT g.oid, tgname, tgrelid::regclass FROM pg_trigger g JOIN pg_proc p ON p.oid = tgfoid WHERE tgparentid = 0 AND ${which} LOOP
    EXECUTE format('ALTER TABLE %s DISABLE TRIGGER %I; ALTER TRIGGER %2$I ON %1$s RENAME TO switchbackgone_%3$s', _g.tgrelid, _g.tgname, _g.oid);
  END LOOP;
END;

-- name: pins
-- The views of PinnedViews, each with what it is of. Earlier releases gave them the second form of name.
SELECT c.oid, relname, pinned
FROM unnest(${schemas}) name
JOIN pg_depend d ON (d.refclassid, d.refobjid) = ('pg_namespace'::regclass, to_regnamespace(name))
JOIN pg_class c ON (d.classid, d.objid) = ('pg_class'::regclass, c.oid) AND relkind = 'v',
  substring(relname FROM '(?: [(]|^migration_in_progress_)([0-9]+|old|new|columns|tables)[)]?$') pinned
WHERE pinned IS NOT NULL

-- name: unpin
-- These views would go on keeping the tables' columns from being altered.
DECLARE
  _emptying text;
BEGIN
  FOR _emptying IN
    SELECT format('CREATE OR REPLACE VIEW %s AS SELECT %s WHERE false', p.oid::regclass, string_agg(
             format('NULL::%s%s AS %I', format_type(atttypid, atttypmod),
                    ' COLLATE ' || nullif(attcollation, 0)::regcollation, attname), ', ' ORDER BY attnum))
    FROM (${pins}) p JOIN pg_attribute ON attrelid = p.oid GROUP BY p.oid
  LOOP
    EXECUTE _emptying;
  END LOOP;
END;

-- name: schemas
DECLARE
  _n record;
BEGIN
  ${unpin}
  FOR _n IN SELECT to_regnamespace(name) AS schema FROM unnest(${schemas}) name WHERE to_regnamespace(name) IS NOT NULL LOOP
    EXECUTE format('COMMENT ON SCHEMA %s IS %L; ALTER SCHEMA %1$s RENAME TO switchbackgone_own_%3$s', _n.schema, ${eventTriggers}, _n.schema::oid);
  END LOOP;
END;

-- name: objects
-- The tables are emptied, or their foreign keys would go on refusing the application's deletes.
DECLARE
  _shelf text := 'switchbackgone_' || replace(gen_random_uuid()::text, '-', '');
  _tables regclass[] := ARRAY(SELECT to_regclass(identity) FROM unnest(${types}, ${identities}) o(type, identity)
                              WHERE CASE type WHEN 'table' THEN to_regclass(identity) IS NOT NULL END);
  _table regclass;
  _o record;
BEGIN
  FOREACH _table IN ARRAY _tables LOOP
    EXECUTE format('ALTER TABLE %s DISABLE TRIGGER USER', _table);
  END LOOP;
  IF _tables <> '{}' THEN
    EXECUTE 'TRUNCATE ' || array_to_string(_tables, ', ');
  END IF;
  FOR _o IN SELECT * FROM unnest(${types}, ${identities}) o(type, identity) LOOP
    BEGIN
      IF _o.type <> 'schema' THEN
        -- Whoever could dump the objects still can.
        EXECUTE format('CREATE SCHEMA IF NOT EXISTS %I; GRANT USAGE ON SCHEMA %1$I TO PUBLIC; COMMENT ON SCHEMA %1$I IS %L', _shelf, ${eventTriggers});
        EXECUTE format('ALTER %s %s SET SCHEMA %I', ${keyword}, _o.identity, _shelf);
      ELSIF NOT EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = ('pg_namespace'::regclass, _o.identity::regnamespace)) THEN
        EXECUTE format('COMMENT ON SCHEMA %s IS %L; ALTER SCHEMA %1$s RENAME TO switchbackgone_%3$s', _o.identity, ${eventTriggers}, _o.identity::regnamespace::oid);
      END IF;
    EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR feature_not_supported THEN
      -- It is gone already, or of a kind that has no schema.
      NULL;
    END;
  END LOOP;
END;

-- name: keyword
replace(replace(_o.type, 'composite ', ''), ' object', '')

-- name: due
-- The event triggers have changed since it was last tried.
SELECT oid, nspname FROM pg_namespace shelved
WHERE nspname >= 'switchbackgone_' AND nspname < 'switchbackgonf' AND pg_has_role(nspowner, 'USAGE') AND NOT ${isCalled}
  AND obj_description(oid, 'pg_namespace') IS DISTINCT FROM coalesce(${eventTriggers}, 'none')

-- name: clear
-- Only our own schemas go with CASCADE. Since a plan's objects may use each other, they get a few passes.
DECLARE
  _n record;
  _o record;
BEGIN
  IF NOT pg_try_advisory_xact_lock(${shelfLock}) THEN
    RETURN;
  END IF;
  PERFORM set_config('lock_timeout', '20ms', true);
  FOR _o IN SELECT tgname, tgrelid::regclass FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid AND pg_has_role(relowner, 'USAGE')
            WHERE tgname ~ '^switchbackgone_' AND tgparentid = 0 LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', _o.tgname, _o.tgrelid);
  END LOOP;
  FOR _n IN SELECT * FROM (${due}) d ORDER BY nspname ~ '^switchbackgone_own_' DESC LOOP
    FOR _pass IN 1 .. CASE WHEN _n.nspname ~ '^switchbackgone_own_' THEN 0 ELSE 5 END LOOP
      FOR _o IN SELECT o.type, string_agg(o.identity, ', ') AS identities FROM pg_depend d, pg_identify_object(d.classid, d.objid, 0) o
                WHERE (d.refclassid, d.refobjid) = ('pg_namespace'::regclass, _n.oid) GROUP BY o.type LOOP
        BEGIN
          EXECUTE format('DROP %s IF EXISTS %s', ${keyword}, _o.identities);
        EXCEPTION WHEN dependent_objects_still_exist THEN
          NULL;
        END;
      END LOOP;
    END LOOP;
    EXECUTE format('DROP SCHEMA %I %s', _n.nspname, CASE WHEN _n.nspname ~ '^switchbackgone_own_' THEN 'CASCADE' END);
  END LOOP;
END

-- name: note_tried
SELECT format('COMMENT ON SCHEMA %I IS %L;', nspname, coalesce(${eventTriggers}, 'none')) FROM (${due}) d

-- name: trial
CREATE TABLE ${state}.dropped_at_once (); DROP TABLE ${state}.dropped_at_once;
