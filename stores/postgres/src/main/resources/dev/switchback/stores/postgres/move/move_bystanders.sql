-- An old shard that is down cannot decide its commits, and that must hold up no other link of the new server.
--
-- A holder that gets no decision leaves its transaction open, and PostgreSQL's own locks then stop just those whom they should.
-- If that cannot be, as when the holder has died too, the locks are gone, and nobody knows which it had. The transaction wrote only records
-- of its own link, so a routed write of another may still commit if it cannot have read those. No SQL may.

-- name: functions
-- The holder's last statement, for whose end it does not wait. It gives way to the resolver, which comes once the old store has decided,
-- and to steps and DDL. It holds up vacuum too, and so has a limit. It never lets the transaction commit.
CREATE FUNCTION ${code}.keep_locks() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET client_connection_check_interval = 0 AS $switchback$
DECLARE
  _slot regclass := CASE WHEN ${onlyLink} IS NULL THEN ${code}.own_slot() END;
BEGIN
  IF (pg_sequence_last_value(_slot) > 0) IS NOT TRUE THEN
    RETURN;
  END IF;
  PERFORM pg_advisory_xact_lock_shared(${slotLocks}, ${wholeBelow}::regclass::integer);
  PERFORM setval(${wholeBelow}, 0), setval(_slot, pg_sequence_last_value(_slot) | 2);
  WHILE clock_timestamp() < statement_timestamp() + interval '15 min'
    AND (pg_sequence_last_value(${wantedAt}) BETWEEN ${code}.micros(now()) AND ${code}.micros(clock_timestamp())) IS NOT TRUE AND NOT EXISTS (
    SELECT FROM pg_locks l
    WHERE NOT granted AND locktype NOT IN ('transactionid', 'tuple') AND (locktype <> 'advisory' OR ${isOurAdvisoryLock})
      AND pg_backend_pid() = ANY (pg_blocking_pids(pid)))
  LOOP
    PERFORM pg_sleep(0.05);
  END LOOP;
  PERFORM ${code}.refuse_for_doubt();
END $switchback$;

CREATE OR REPLACE FUNCTION ${sql}.keep_locks() RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  PERFORM ${code}.keep_locks();
END $switchback$;
GRANT EXECUTE ON FUNCTION ${sql}.keep_locks TO PUBLIC;

-- A rule that may tie the rows of two links: a unique one without the placement column, or a key that does not join on it.
-- With no _relation it asks about all that tie one record to another.
CREATE FUNCTION ${code}.has_rule_across_links(_relation oid, _keys_only boolean) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN EXISTS (
    WITH placed AS (
      SELECT attrelid AS id, attnum FROM (VALUES ${placementColumns}) own(id, name),
        LATERAL (SELECT id UNION SELECT relid FROM pg_partition_tree(id)) part(id)
      JOIN pg_attribute ON attrelid = part.id WHERE attname = own.name)
    SELECT FROM placed JOIN pg_index i ON indrelid = id
    WHERE id = coalesce(_relation, id) AND NOT _keys_only AND (indisunique OR indisexclusion) AND NOT EXISTS (
      SELECT FROM generate_series(1, indnkeyatts) n WHERE indkey[n - 1] = attnum AND NOT EXISTS (
        SELECT FROM pg_constraint k JOIN pg_operator o ON o.oid = k.conexclop[n]
        WHERE (k.conrelid, k.conindid) = (id, i.indexrelid) AND oprname <> '='))
    UNION ALL
    SELECT FROM pg_constraint k LEFT JOIN placed child ON child.id = conrelid LEFT JOIN placed parent ON parent.id = confrelid
    WHERE contype = 'f' AND coalesce(_relation IN (conrelid, confrelid), child.id IS NOT NULL AND parent.id IS NOT NULL)
      AND coalesce(child.id, parent.id) IS NOT NULL
      AND (confkey[array_position(conkey, child.attnum)] = parent.attnum) IS NOT TRUE);
END $switchback$;

-- The application's objects, by their schemas. A scan of the catalog would pass over our own thousand at each commit.
CREATE FUNCTION ${code}.applications_objects() RETURNS TABLE (catalog oid, id oid) LANGUAGE sql STABLE AS $switchback$
  SELECT d.* FROM pg_namespace n,
    LATERAL (SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = n.oid OFFSET 0) d
  WHERE CASE WHEN starts_with(nspname, 'pg_') THEN n.oid = pg_my_temp_schema()
             WHEN starts_with(nspname, 'switchback') THEN split_part(nspname, '_', 1) <> ALL (
               '{switchback, switchbackfn, switchbackold, switchbacknew, switchbackix, switchbackmv, switchbackgate, switchbacksql}')
               OR strpos(nspname, '_') = 0
             ELSE nspname <> 'information_schema' END
$switchback$;

-- A routed write that runs no code of the user's reads and locks only its own records, but for such rules.
-- An update that changed no indexed column can have taken no unique value, and given up no key.
CREATE FUNCTION ${code}.is_bystander() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  IF (CASE WHEN current_setting(${held}, true) <> '' THEN ${runsUsersCode} ELSE true END) THEN
    RETURN false;
  END IF;
  RETURN NOT EXISTS (
    SELECT FROM pg_locks l LEFT JOIN LATERAL (SELECT * FROM pg_class WHERE oid = l.relation OFFSET 0) c ON true
    WHERE l.pid = pg_backend_pid() AND CASE
      WHEN l.locktype = 'advisory' THEN NOT ${isOurAdvisoryLock}
      WHEN l.locktype <> 'relation' OR NOT (${isApplications}) THEN false
      WHEN l.mode = 'RowShareLock' THEN ${code}.has_rule_across_links(c.oid, true)
      WHEN l.mode <> 'RowExclusiveLock' THEN l.mode NOT IN ('AccessShareLock', 'SIReadLock')
      WHEN NOT current_setting('track_counts')::boolean
        OR pg_stat_get_xact_tuples_inserted(c.oid) + pg_stat_get_xact_tuples_updated(c.oid) > pg_stat_get_xact_tuples_hot_updated(c.oid)
        THEN ${code}.has_rule_across_links(c.oid, false)
      ELSE pg_stat_get_xact_tuples_deleted(c.oid) > 0 AND ${code}.has_rule_across_links(c.oid, true) END);
END $switchback$;

-- Leaves the time and the link for status. The flush keeps this transaction's rows from counting against the next one.
CREATE FUNCTION ${code}.require_bystander(_lost_link integer) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off AS $switchback$
BEGIN
  IF NOT ${code}.is_bystander() THEN
    PERFORM setval(${moveName} || '.held_up', extract(epoch FROM clock_timestamp())::bigint * 1024 + _lost_link)
    WHERE NOT current_setting('transaction_read_only')::boolean;
    PERFORM pg_stat_force_next_flush(), ${code}.refuse_for_doubt();
  END IF;
END $switchback$;

-- name: is_our_advisory_lock
(CASE l.objsubid WHEN 2 THEN l.classid::bigint >> 8 = ${slotLocks} >> 8 ELSE l.classid::bigint = ${linkLocks}::bigint >> 32 END)

-- name: is_applications
c.relkind IN ('r', 'p', 'f', 'm', 'v') AND c.relpersistence <> 't'
  AND c.relnamespace::regnamespace::text !~ '^(pg_catalog$|"?switchback(fn|old|new|ix|mv|gate)?_)'
