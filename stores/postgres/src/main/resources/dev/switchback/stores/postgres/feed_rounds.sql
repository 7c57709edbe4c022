-- What a round of an index's verification rests on, and what voids it.

-- name: to_format_2
-- One statement, so that it is atomic, and only one of several agents runs it.
DO $upgrade$
BEGIN
PERFORM set_config('lock_timeout', '2s', true);
UPDATE ${feed}.format SET format = 2 WHERE format = 1;
IF NOT FOUND THEN
  RETURN;
END IF;

ALTER TABLE ${feed}.layouts ADD altered text[] NOT NULL DEFAULT '{}'; -- our triggers' marks when the round began

-- A table migration replaces triggers, which is no harm. That writes their dependencies afresh, and disabling one does not.
CREATE VIEW ${feed}.triggers AS
  SELECT g.tgrelid::regclass AS on_table, g.tgname AS name, g.tgenabled = 'A' AS armed,
         CASE WHEN NOT d.xmin = g.xmin THEN concat_ws(' ', g.oid, g.xmin) END AS altered
  FROM pg_trigger g JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = ('pg_trigger'::regclass, g.oid, 'pg_proc'::regclass) AND d.refobjid = g.tgfoid
  WHERE g.oid = ANY (ARRAY(
    SELECT t.oid FROM ${state}.state s, unnest(s.tables) n(name), pg_trigger t
    WHERE t.tgrelid = to_regclass(n.name) AND (t.tgname LIKE '%switchback\_%' OR t.tgname = 'switchbackix_truncate')
    UNION ALL
    SELECT oid FROM pg_trigger WHERE tgrelid = ${versionsName}::regclass AND NOT tgisinternal));

CREATE OR REPLACE FUNCTION ${feed}.begin_round(_layout bigint, _round bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  UPDATE ${feed}.layouts SET round = _round, altered = ARRAY(SELECT t.altered FROM ${feed}.triggers t WHERE t.altered IS NOT NULL)
  WHERE layout = _layout AND round < _round;
  IF FOUND THEN
    UPDATE ${feed}.ranges SET verified_to = NULL, verified = false, verified_records = 0 WHERE layout = _layout;
  END IF;
END $switchback$;
END $upgrade$

-- name: void_if_tampered
UPDATE ${feed}.layouts l SET void_round = round
WHERE void_round < round AND EXISTS (SELECT FROM ${feed}.triggers t WHERE NOT t.armed OR (t.altered IS NOT NULL AND t.altered <> ALL (l.altered)))

-- name: disarmed
SELECT on_table::text AS table, format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I;', on_table, name) AS arm FROM ${feed}.triggers WHERE NOT armed
