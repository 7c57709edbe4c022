-- The rows that a DROP of these tables would take along, though no read of them shows those rows.

-- name: half_detached
-- An interrupted DETACH PARTITION CONCURRENTLY leaves a partition that reads of its table pass over, as does pg_partition_tree.
WITH RECURSIVE tree(id, parent, is_pending) AS (
  SELECT to_regclass(name)::oid, 0::oid, false FROM unnest(${tables}) name WHERE EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending)
  UNION
  SELECT inhrelid, inhparent, inhdetachpending FROM tree JOIN pg_inherits ON inhparent = id)
SELECT id::regclass AS partition, parent::regclass AS parent FROM tree WHERE is_pending ORDER BY id

-- name: require_none_half_detached
-- Under the step's lock.
DO $switchback$
DECLARE
  _found record;
BEGIN
  FOR _found IN ${halfDetached} LOOP
    RAISE SQLSTATE 'SB409' USING MESSAGE = format(
      'the partition %s is half detached, so nothing was dropped; run ALTER TABLE %s DETACH PARTITION %1$s FINALIZE', _found.partition, _found.parent);
  END LOOP;
END $switchback$;

-- name: require_no_other_rows
-- CASCADE also takes a table that inherits from one of them, and any column whose type or expression needs one.
DO $switchback$
DECLARE
  _others text := (
    WITH RECURSIVE known(id) AS (
      SELECT to_regclass(name)::oid FROM unnest(${tables}) name UNION SELECT relid FROM unnest(${tables}) name, pg_partition_tree(to_regclass(name))),
    taken(class, id, part) AS (
      SELECT 'pg_class'::regclass::oid, id, 0 FROM known
      UNION
      SELECT next.* FROM taken, LATERAL (
        SELECT classid, objid, objsubid FROM pg_depend WHERE (refclassid, refobjid) = (class, id) AND part IN (0, refobjsubid)
        UNION ALL
        SELECT refclassid, refobjid, refobjsubid FROM pg_depend WHERE (classid, objid, objsubid) = (class, id, 0) AND deptype IN ('i', 'e')) next)
    SELECT string_agg(pg_describe_object(class, id, part), ', ' ORDER BY id, part) FROM taken JOIN pg_class c ON c.oid = id
    WHERE class = 'pg_class'::regclass AND relkind IN ('r', 'p') AND relpersistence <> 't' AND id NOT IN (TABLE known));
BEGIN
  IF _others IS NOT NULL THEN
    RAISE SQLSTATE 'SB409' USING MESSAGE = format(
      'the old tables would take along %s, which has not moved, so nothing was dropped; drop that, or run contract --leave-old-store', _others);
  END IF;
END $switchback$;
