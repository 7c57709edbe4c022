-- Dropping replaced functions after their step, so that no writer waits for it.

-- name: set_aside
DO $switchback$ BEGIN
  IF EXISTS (SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE pronamespace = to_regnamespace(${oldCodeName})) THEN
    -- A trigger that has no successor must go under the lock.
    DROP SCHEMA ${oldCode} CASCADE;
  ELSE
    ALTER SCHEMA ${oldCode} RENAME TO ${spent};
  END IF;
END $switchback$;

-- name: empty
-- The schema stays, because its going would have every session of the database plan everything anew.
DO $switchback$
DECLARE
  _drop text;
BEGIN
  PERFORM set_config('lock_timeout', '200ms', true);
  PERFORM FROM ${state}.state FOR UPDATE;
  FOR _drop IN
    SELECT format('DROP %s IF EXISTS %s CASCADE', o.type, string_agg(o.identity, ', '))
    FROM pg_depend d, pg_identify_object(d.classid, d.objid, 0) o
    WHERE (d.refclassid, d.refobjid, d.deptype) = ('pg_namespace'::regclass, to_regnamespace(${spentName}), 'n')
    -- A function's identity names types, so the functions go first.
    GROUP BY o.type ORDER BY o.type <> 'function'
  LOOP
    EXECUTE _drop;
  END LOOP;
END $switchback$;
