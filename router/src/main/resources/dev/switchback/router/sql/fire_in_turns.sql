-- Fires the user's deferred triggers one name at a time, so that what each sets off stays deferred. One that fails keeps its events for a later turn.
DO $switchback$
DECLARE
  _names pg_catalog.text[] := ARRAY(
    SELECT DISTINCT pg_catalog.format('%s.%I', connamespace::pg_catalog.regnamespace, conname) FROM pg_catalog.pg_constraint
    WHERE contype = 't' AND condeferred AND conname !~ '^switchback' AND connamespace::pg_catalog.regnamespace::pg_catalog.text !~ '^"?switchback');
  _name pg_catalog.text;
BEGIN
  FOR _turn IN 1 .. least(pg_catalog.cardinality(_names), 5) LOOP
    FOREACH _name IN ARRAY _names LOOP
      BEGIN
        EXECUTE pg_catalog.format('SET CONSTRAINTS %s IMMEDIATE; SET CONSTRAINTS %1$s DEFERRED', _name);
      EXCEPTION WHEN OTHERS THEN
        NULL;
      END;
    END LOOP;
  END LOOP;
END $switchback$
