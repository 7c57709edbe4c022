-- Dropping replaced functions after their step, so that no writer waits for it.

-- name: set_aside
-- A trigger that has no successor must go under the lock.
DO $switchback$
DECLARE
  _drop text;
BEGIN
  FOR _drop IN
    SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass) FROM pg_trigger
    WHERE tgparentid = 0 AND (SELECT pronamespace FROM pg_proc WHERE oid = tgfoid) = to_regnamespace(${oldCodeName})
      AND (SELECT relnamespace FROM pg_class WHERE oid = tgrelid) <> to_regnamespace(${oldCodeName})
  LOOP
    EXECUTE _drop;
  END LOOP;
END $switchback$;
ALTER SCHEMA ${oldCode} RENAME TO ${spent};

-- name: holds
-- Whether anything of the replaced functions' but a pinned view would keep one of the dataset's tables from going.
SELECT count(*) > 0
FROM ${state}.state s JOIN pg_class t ON t.oid IN (SELECT to_regclass(name) FROM unnest(s.tables) name)
JOIN pg_depend d ON (d.refclassid, d.refobjid) IN ((t.tableoid, t.oid), ('pg_type'::regclass, t.reltype))
LEFT JOIN pg_rewrite rule ON (rule.tableoid, rule.oid) = (d.classid, d.objid),
     pg_identify_object(CASE WHEN rule.oid IS NULL THEN d.classid ELSE t.tableoid END, coalesce(rule.ev_class, d.objid), 0) o
WHERE to_regnamespace(o.schema) = to_regnamespace(${oldCodeName})
  AND NOT EXISTS (SELECT FROM (${pins}) pin WHERE pin.oid = rule.ev_class)

-- name: due
EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = ('pg_namespace'::regclass, to_regnamespace(${spentName}))
          AND deptype = 'n') AND ${eventTriggers} IS NULL AND NOT ${isCalled}

-- name: empty
-- The schema stays, because its going would have every session of the database plan everything anew.
DO $switchback$
DECLARE
  _drop text;
BEGIN
  IF ${isCalled} THEN
    RETURN;
  END IF;
  PERFORM set_config('lock_timeout', '20ms', true);
  PERFORM FROM ${state}.state FOR UPDATE;
  FOR _drop IN
    SELECT format('DROP %s IF EXISTS %s CASCADE', o.type, string_agg(o.identity, ', '))
    FROM pg_depend d, pg_identify_object(d.classid, d.objid, 0) o
    WHERE (d.refclassid, d.refobjid, d.deptype) = ('pg_namespace'::regclass, to_regnamespace(${spentName}), 'n')
    -- The tables are what a backup holds, and some keep a view from going. A function's identity names types.
    GROUP BY o.type ORDER BY o.type <> 'table', o.type <> 'function'
  LOOP
    EXECUTE _drop;
  END LOOP;
END $switchback$;
