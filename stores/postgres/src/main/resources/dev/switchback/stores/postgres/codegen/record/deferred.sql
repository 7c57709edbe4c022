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

-- SET CONSTRAINTS picks the events that it will fire before it fires the first. So if that first one defers them all again, what the
-- others set off waits for the next round, as at a commit. A routed write queues such an event ahead of its own, by a row in here.
CREATE TABLE ${code}.heads ();
ALTER TABLE ${code}.heads REPLICA IDENTITY FULL;

-- Gives the number of its command. Each statement that writes takes one.
CREATE FUNCTION ${code}.queue_head() RETURNS bigint LANGUAGE plpgsql SET enable_seqscan = off AS $switchback$
DECLARE
  _place tid;
  _command cid;
BEGIN
  -- The user's code may have set all constraints immediate.
  SET CONSTRAINTS ${code}.switchback_head DEFERRED;
  INSERT INTO ${code}.heads DEFAULT VALUES RETURNING ctid, cmin INTO _place, _command;
  DELETE FROM ${code}.heads WHERE ctid = _place;
  RETURN _command::text::bigint;
END $switchback$;

-- Only the first of a round finds names in the setting. It leaves there the number of the next round's head.
CREATE FUNCTION ${code}.defer_again() RETURNS trigger LANGUAGE plpgsql AS $switchback$
DECLARE
  _triggers text := current_setting('switchback.firing', true);
BEGIN
  IF strpos(_triggers, '.') > 0 THEN
    EXECUTE format('SET CONSTRAINTS %s DEFERRED', _triggers);
    PERFORM set_config('switchback.firing', ${code}.queue_head()::text, true);
  END IF;
  RETURN NULL;
END $switchback$;

CREATE CONSTRAINT TRIGGER switchback_head AFTER INSERT ON ${code}.heads INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION ${code}.defer_again();
ALTER TABLE ${code}.heads ENABLE ALWAYS TRIGGER switchback_head;

-- As deferred_triggers, for a write that has yet to set any off.
CREATE FUNCTION ${code}.head_deferred_triggers() RETURNS text LANGUAGE plpgsql AS $switchback$
DECLARE
  _triggers text := ${code}.deferred_triggers();
BEGIN
  IF _triggers IS NOT NULL THEN
    PERFORM ${code}.queue_head();
  END IF;
  RETURN _triggers;
END $switchback$;

-- Volatile and immutable for the reasons that is_quiet gives. This spares a write the second asking, unless a table of the dataset
-- has got a trigger since the first.
CREATE FUNCTION ${code}.defers_now() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN (SELECT ${code}.deferred_triggers() IS NOT NULL);
END $switchback$;

CREATE FUNCTION ${code}.defers_when_planned() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ${code}.defers_now();
END $switchback$;

-- Fires those triggers in rounds, until one has written nothing and so set nothing off. They are deferred afterwards.
CREATE FUNCTION ${code}.fire_in_rounds(_triggers text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  -- Measured, since an audit may have put a trigger on our table. So there is a head even if the write found no trigger to queue one for.
  _first bigint := ${code}.queue_head();
  _commands_of_a_head bigint := ${code}.queue_head() - _first;
BEGIN
  LOOP
    PERFORM set_config('switchback.firing', _triggers, true);
    EXECUTE format('SET CONSTRAINTS %s.switchback_head, %s IMMEDIATE', ${codeName}, _triggers);
    EXIT WHEN ${code}.queue_head() - current_setting('switchback.firing')::bigint <= _commands_of_a_head;
  END LOOP;
END $switchback$;

-- For a landing, which has no head. Makes those constraints immediate. Unlike a commit, that also checks what their triggers write after each statement.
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
