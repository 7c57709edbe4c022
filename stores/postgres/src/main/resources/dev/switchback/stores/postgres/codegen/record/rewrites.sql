-- A table that was rewritten, truncated or swapped for another looks empty to a snapshot from before that. A statement locks its own
-- tables before it takes its snapshot, but a STABLE function has its caller's, and so has all of a REPEATABLE READ transaction.

-- name: functions
-- The statements that follow a call of this have snapshots that no rewrite can overtake. It takes in the partitions.
CREATE FUNCTION ${code}.lock_tables() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  LOCK TABLE ${tables} IN ACCESS SHARE MODE;
END $switchback$;

-- Fails unless the snapshot knows of the files that these tables, or those behind these views, now have. IMMUTABLE has this checked
-- only when its caller is planned. Each rewrite has that caller planned again, and a session's snapshots only get younger.
-- A commit asks only about the tables that its session has locked or just scanned. A ROLLBACK TO ends a lock, and the snapshot knows no rebuilt index.
CREATE FUNCTION ${code}.require_no_rewrite(_names text[], _only_used boolean DEFAULT false) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $switchback$
DECLARE
  _table regclass;
BEGIN
  SELECT member INTO _table
  FROM unnest(_names) name,
       LATERAL (SELECT to_regclass(name) UNION SELECT d.refobjid FROM pg_rewrite r JOIN pg_depend d ON (d.classid, d.objid) = (r.tableoid, r.oid)
                WHERE r.ev_class = to_regclass(name) AND d.refclassid = 'pg_class'::regclass) named(relation),
       LATERAL (SELECT relation UNION SELECT relid FROM pg_partition_tree(relation)) tree(member)
  WHERE pg_relation_filenode(member) IS NOT NULL
    AND NOT EXISTS (SELECT FROM pg_class c WHERE c.oid = member AND c.relfilenode = pg_relation_filenode(member) OFFSET 0)
    AND (NOT _only_used OR current_setting('track_counts') = 'off'
         OR pg_stat_get_xact_numscans(member) + pg_stat_get_xact_blocks_fetched(member) > 0
         OR EXISTS (SELECT FROM pg_index WHERE indrelid = member AND pg_stat_get_xact_numscans(indexrelid) > 0)
         OR EXISTS (SELECT FROM pg_locks held WHERE held.pid = pg_backend_pid() AND held.relation = member));
  IF FOUND THEN
    RAISE serialization_failure USING CONSTRAINT = ${rewritten}, SCHEMA = ${dataset},
      MESSAGE = format('switchback: %s was rewritten after this transaction took its snapshot', _table), HINT = 'Retry the transaction.';
  END IF;
  RETURN true;
END $switchback$;

-- name: pruned_at_start
-- The planner cannot tell that this is null, so the plan names and locks every partition. It then opens none.
t.${column} = CASE WHEN pg_backend_pid() = 0 THEN (NULL::${table}).${column} END

-- name: guard
  PERFORM ${code}.require_no_rewrite(${names}) FROM (${scans}) locked LIMIT 0;
