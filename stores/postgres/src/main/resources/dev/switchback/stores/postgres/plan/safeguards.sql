-- What a plan's new tables must not undo of the old ones' protections.

-- name: doubled_triggers
-- The mirror writes both tables, so both triggers fire. That is right for a pair that only fills in the row.
SELECT DISTINCT format('the trigger %I on %s runs the same function as %I on %s', new.tgname, n.relname, old.tgname, o.relname)
FROM pg_trigger new JOIN pg_class n ON n.oid = new.tgrelid JOIN pg_trigger old USING (tgfoid) JOIN pg_class o ON o.oid = old.tgrelid JOIN pg_proc p ON p.oid = tgfoid
WHERE coalesce(pg_partition_root(n.oid), n.oid) = ANY (?::text[]::regclass[]) AND coalesce(pg_partition_root(o.oid), o.oid) = ANY (?::text[]::regclass[])
  AND NOT new.tgisinternal AND new.tgparentid = 0 AND old.tgparentid = 0 AND new.tgenabled <> 'D' AND old.tgenabled <> 'D'
  AND (new.tgtype & 2 = 0 OR p.prosrc ~* '\m(insert\s+into|delete\s+from|update\s+\S+\s+set|notify|pg_notify)\M')
ORDER BY 1

-- name: tied_by_actions
-- The tables whose triggers can fire in one statement with those of this name, through foreign keys' actions.
WITH RECURSIVE action AS (
  SELECT conrelid AS child, confrelid AS parent FROM pg_constraint
  WHERE contype = 'f' AND conparentid = 0 AND NOT ARRAY[confdeltype, confupdtype] <@ '{a,r}'),
above(relation) AS (
  SELECT oid FROM pg_class WHERE relname = ? AND relkind IN ('r', 'p')
  UNION SELECT parent FROM above JOIN action ON child = relation),
below(relation) AS (TABLE above UNION SELECT child FROM below JOIN action ON parent = relation)
SELECT relation::regclass::text FROM (TABLE below UNION SELECT to_regclass(unnest(?::text[]))::oid) tied
WHERE relation IS NOT NULL ORDER BY 1
