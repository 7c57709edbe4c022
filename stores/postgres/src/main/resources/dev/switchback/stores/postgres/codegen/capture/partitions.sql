-- Capturing writes to partitioned tables.
--
-- A statement trigger fires only for the table that the statement names, so each partition gets a copy of its table's,
-- marked by an argument. The server gives a later partition none of those, but does give it the row trigger
-- switchback_row. That captures its writes from its first moment, and is turned off once the copies are there.

-- name: members
-- Each partition of the ${tables}, at any depth. Unlike pg_partition_tree, this waits for no lock.
SELECT t.oid AS root, p.*
FROM (SELECT oid FROM pg_class WHERE oid IN (SELECT to_regclass(name) FROM unnest(${tables}) name) AND relkind = 'p' OFFSET 0) t,
     LATERAL (SELECT c.oid, c.relkind, c.relfilenode, pg_has_role(c.relowner, 'USAGE') AS ours FROM pg_inherits i JOIN pg_class c ON c.oid = i.inhrelid
              WHERE pg_partition_root(i.inhrelid) = t.oid OFFSET 0) p

-- name: any
SELECT EXISTS (SELECT FROM ${state}.state s, unnest(s.tables) name, pg_class c WHERE c.oid = to_regclass(name) AND c.relkind = 'p')

-- name: rolls
-- Which partitions each table has, against those that it had when they were last covered. A partition that is detached
-- and attached again gets a new row trigger, so that shows too.
SELECT own.tgrelid::regclass AS root, obj_description(own.oid, 'pg_trigger') AS noted,
       (SELECT 'partitions ' || md5(concat(string_agg(g.oid::text, ',' ORDER BY g.oid)))
        FROM (${members}) m JOIN pg_trigger g ON g.tgrelid = m.oid AND g.tgname = own.tgname WHERE m.root = own.tgrelid) AS present
FROM unnest(${tables}) name JOIN pg_trigger own ON own.tgrelid = to_regclass(name) AND own.tgname = 'switchback_row'

-- name: repairs
-- The statements that would cover every partition, and leave nothing of ours on a table that is one no longer.
-- One that another role owns is left to the row trigger.
SELECT 1 AS turn, format('CREATE OR REPLACE%s(%L); ALTER TABLE %s ENABLE ALWAYS TRIGGER %I',
         left(substr(replace(pg_get_triggerdef(g.oid), format(' ON %s ', (pg_identify_object('pg_class'::regclass, m.root, 0)).identity), format(' ON %s ', m.oid::regclass)), 7), -2),
         'partition', m.oid::regclass, g.tgname) AS statement
FROM (${members}) m JOIN pg_trigger g ON g.tgrelid = m.root AND g.tgname ~ '^switchback(ix)?_' AND g.tgtype & 1 = 0
WHERE m.ours AND NOT EXISTS (SELECT FROM pg_trigger copy WHERE (copy.tgrelid, copy.tgname, copy.tgfoid, copy.tgenabled) = (m.oid, g.tgname, g.tgfoid, 'A'))
UNION ALL
-- It stays on in a partition that has partitions, which hands it down to its next one.
SELECT 2, format('ALTER TABLE ONLY %s %s TRIGGER %I', m.oid::regclass, CASE m.relkind WHEN 'p' THEN 'ENABLE ALWAYS' ELSE 'DISABLE' END, g.tgname)
FROM (${members}) m JOIN pg_trigger g ON g.tgrelid = m.oid AND g.tgname = 'switchback_row'
WHERE m.ours AND g.tgenabled <> CASE m.relkind WHEN 'p' THEN 'A' ELSE 'D' END::"char"
UNION ALL
SELECT 3, format('DROP TRIGGER %I ON %s', copy.tgname, copy.tgrelid::regclass)
FROM pg_trigger copy JOIN pg_proc f ON f.oid = copy.tgfoid JOIN pg_class c ON c.oid = copy.tgrelid AND pg_has_role(c.relowner, 'USAGE')
WHERE copy.tgname ~ '^switchback(ix)?_' AND copy.tgargs = 'partition\000' AND f.pronamespace IN (to_regnamespace(${codeName}), to_regnamespace(${feedName}))
  AND NOT EXISTS (SELECT FROM pg_trigger g WHERE (g.tgrelid, g.tgname, g.tgnargs) = (pg_partition_root(copy.tgrelid), copy.tgname, 0))
UNION ALL
SELECT 4, format('COMMENT ON TRIGGER switchback_row ON %s IS %L', root, present) FROM (${rolls}) roll WHERE noted IS DISTINCT FROM present

-- name: void_indexes
-- The verdict of a search index has no fingerprint.
DO $switchback$ BEGIN
  IF to_regnamespace(${feedName}) IS NOT NULL THEN
    UPDATE ${feed}.layouts SET void_round = round
    WHERE void_round < round AND EXISTS (SELECT FROM (${rolls}) roll WHERE noted <> present);
  END IF;
END $switchback$;

-- name: cover
DO $switchback$
DECLARE
  _statement text;
BEGIN
  -- Writers wait for this, and the query below takes milliseconds to plan.
  IF NOT EXISTS (SELECT FROM unnest(${tables}) name WHERE pg_partition_root(to_regclass(name)) IS NOT NULL)
     AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgargs = 'partition\000' OR tgname = 'switchback_row') THEN
    RETURN;
  END IF;
  FOREACH _statement IN ARRAY ARRAY(SELECT statement FROM (${repairs}) r ORDER BY turn) LOOP
    EXECUTE _statement;
  END LOOP;
  IF to_regproc(${codeName} || '.mark_new_partitions') IS NOT NULL THEN
    PERFORM ${code}.mark_new_partitions();
  END IF;
END $switchback$;

-- name: require_no_unknown_rows
DO $switchback$
DECLARE
  _partition regclass;
  _holds_rows boolean;
BEGIN
  FOR _partition IN SELECT m.oid FROM (${members}) m JOIN pg_trigger g ON g.tgrelid = m.oid AND g.tgname = 'switchback_row'
                    WHERE m.relkind = 'r' AND g.tgenabled <> 'D' LOOP
    EXECUTE format('SELECT EXISTS (SELECT FROM %s)', _partition) INTO _holds_rows;
    IF _holds_rows THEN
      RAISE SQLSTATE 'SB409' USING MESSAGE = format('the partition %s came with rows that the move does not know, so nothing was dropped; detach it', _partition);
    END IF;
  END LOOP;
END $switchback$;

-- name: own_rules
-- Foreign keys and deferred constraints that a partition has and its table does not.
SELECT format('%I on the partition %s', conname, conrelid::regclass)
FROM pg_partition_tree(?::regclass) p JOIN pg_constraint ON conrelid = p.relid
WHERE p.level > 0 AND conparentid = 0 AND (contype = 'f' OR condeferred) ORDER BY 1
