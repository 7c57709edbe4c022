-- A dump that was taken during a move has its fences, and where it is restored they stay closed until an agent comes.

-- name: functions
-- Gives a copy of the new store the rules that contract would. It has had its keys since cutover, and an amendment may have dropped others.
-- A key that the rows break, as those of an unfinished copy may, stays unvalidated.
CREATE FUNCTION ${code}.give_last_rules() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _statement text;
BEGIN
  FOREACH _statement IN ARRAY ARRAY(
    SELECT statement FROM ROWS FROM (json_to_recordset(${lastRules}) AS (holder text, name text, statement text)) WITH ORDINALITY r
    WHERE NOT EXISTS (SELECT FROM ${code}.carried c WHERE (c.kind, c.name) = ('constraint', r.name)
                        AND (c.holder = r.holder OR to_regclass(c.holder) IN (SELECT pg_partition_ancestors(to_regclass(r.holder)))))
    ORDER BY ordinality) || ARRAY(
${lateSettings}
    )
  LOOP
    ${ifItStillFits};
  END LOOP;
  FOREACH _statement IN ARRAY ARRAY(
    SELECT coalesce(statement, format('ALTER TABLE %s VALIDATE CONSTRAINT %I', relation, name)) FROM ${state}.unvalidated u
    WHERE statement IS NULL OR (relation, name) IN (SELECT holder, name FROM ${code}.lacking_keys UNION SELECT holder, name FROM ${code}.unjoined_keys)
    ORDER BY statement IS NOT NULL)
  LOOP
    BEGIN
      ${ifItStillFits};
    EXCEPTION WHEN integrity_constraint_violation THEN
      NULL;
    END;
  END LOOP;
END $switchback$;

-- For a copy that no agent will see, such as a staging database. It runs with its caller's rights.
CREATE FUNCTION ${code}.free_this_copy(even_if_torn boolean DEFAULT false) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $switchback$
DECLARE
  _statement text;
BEGIN
  IF EXISTS (SELECT FROM ${code}.valid_fences) THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'switchback: this database takes part in a move',
      HINT = 'To end the move, run switchback rollback --all.';
  END IF;
  IF NOT even_if_torn AND ${mayBeTorn} THEN
    RAISE object_not_in_prerequisite_state USING
      MESSAGE = 'switchback: this copy is from the middle of a readmit or a catch-up, so it may hold a part of a transaction',
      HINT = 'Use another dump, or call free_this_copy(even_if_torn => true).';
  END IF;
  FOREACH _statement IN ARRAY ARRAY[${takeOver}, ${keepAdded}, 'SET CONSTRAINTS ALL IMMEDIATE']
    || (SELECT CASE WHEN is_old THEN structures::json ->> 'unguard_old' ELSE format('SELECT %s.give_last_rules()', ${codeName}) END FROM ${move}.move)
    || ARRAY[${dropIndexes}, ${liftCaps}] || ARRAY(
${triggersAtTheEnd}
    ) || (SELECT format('DROP SCHEMA %s CASCADE', string_agg(name, ', ')) FROM (
            SELECT oid::regnamespace::text FROM pg_namespace WHERE nspname ~ ('^switchback(?!kept)[a-z]*_' || ${dataset} || '$')
            UNION ${gates}) own(name))
  LOOP
    EXECUTE _statement;
  END LOOP;
END $switchback$;
