-- Firing what is deferred, ahead of the commit.

-- name: functions
-- The user's triggers that wait for the commit, as a list for SET CONSTRAINTS, or null. A write can set off one on any table, and no
-- plan depends on those, so this is asked each time. That statement goes by name, and fails if a namesake cannot be deferred.
CREATE FUNCTION ${code}.deferred_triggers() RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (SELECT string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ', ')
          FROM pg_constraint k
          WHERE CASE WHEN contype = 't' AND condeferred THEN
            has_schema_privilege(connamespace, 'USAGE') AND NOT pg_is_other_temp_schema(connamespace)
            AND (SELECT bool_and(pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_') FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE tgconstraint = k.oid)
            AND (SELECT bool_and(condeferrable) FROM pg_constraint WHERE (conname, connamespace) = (k.conname, k.connamespace)) END);
END $switchback$;

-- Makes those constraints immediate. Unlike a commit, that also checks what their triggers write after each statement.
-- So if one of their statements fails, as a second line of its context shows, they are taken back and fired one name at a time, with the others deferred.
-- One that fails keeps its events for a later turn. The port does the same in its fire_in_turns.sql.
CREATE FUNCTION ${code}.fire_now(_constraints text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _context text;
  _names text[];
  _name text;
BEGIN
  EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', _constraints);
EXCEPTION WHEN OTHERS THEN
  GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
  IF SQLSTATE ~ '^(40|5|SB)' OR split_part(_context, 'SET CONSTRAINTS', 1) NOT LIKE concat('%', chr(10), '%', chr(10), '%') THEN
    RAISE;
  END IF;
  _names := ARRAY(SELECT name[1] FROM regexp_matches(${code}.deferred_triggers(), '(?:"[^"]*"|[^,"])+', 'g') name);
  FOR _turn IN 1 .. least(cardinality(_names), 5) LOOP
    FOREACH _name IN ARRAY _names LOOP
      BEGIN
        EXECUTE format('SET CONSTRAINTS %s IMMEDIATE; SET CONSTRAINTS %1$s DEFERRED', _name);
      EXCEPTION WHEN OTHERS THEN
        NULL;
      END;
    END LOOP;
  END LOOP;
  EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', _constraints);
END $switchback$;

-- Whether the port is to set a savepoint for that. Rows that are written under one have its id, so code that compares
-- xmin with the transaction's would miss them.
CREATE FUNCTION ${code}.may_fire_in_turns() RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
                 WHERE tginitdeferred AND NOT tgisinternal AND pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_') THEN
    RETURN false;
  END IF;
  RETURN NOT EXISTS (
    SELECT FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    WHERE p.oid >= 16384 AND CASE WHEN nspname !~ '^switchback[a-z]*_' THEN prosrc ~* '[[:<:]]xm(in|ax)[[:>:]]' END);
END $switchback$;
