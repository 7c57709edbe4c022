-- A dump that was taken during a move has its fences, and where it is restored they stay closed until an agent comes.

-- name: functions
-- For a copy that no agent will see, such as a staging database. It runs with its caller's rights.
CREATE FUNCTION ${code}.free_this_copy() RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $switchback$
DECLARE
  _statement text;
BEGIN
  IF EXISTS (SELECT FROM ${code}.valid_fences) THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'switchback: this database takes part in a move',
      HINT = 'To end the move, run switchback rollback --all.';
  END IF;
  FOREACH _statement IN ARRAY
    (SELECT structures::json ->> CASE WHEN is_old THEN 'unguard_old' ELSE 'at_contract' END FROM ${move}.move)
    || ARRAY[${dropIndexes}, ${liftCaps}] || ARRAY(
${triggersAtTheEnd}
    ) || (SELECT format('DROP SCHEMA %s CASCADE', string_agg(name, ', ')) FROM (
            SELECT oid::regnamespace::text FROM pg_namespace WHERE nspname ~ ('^switchback[a-z]*_' || ${dataset} || '$')
            UNION ${gates}) own(name))
  LOOP
    EXECUTE _statement;
  END LOOP;
END $switchback$;
