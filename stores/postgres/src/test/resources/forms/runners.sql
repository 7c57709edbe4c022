-- These run a statement from within a trigger, and from within another statement.
CREATE VIEW to_run AS SELECT ''::text AS statement;
CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE NEW.statement; RETURN NEW; END $$;
CREATE TRIGGER run INSTEAD OF INSERT ON to_run FOR EACH ROW EXECUTE FUNCTION run();
CREATE FUNCTION ran(statement text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN EXECUTE statement; RETURN true; END $$;
