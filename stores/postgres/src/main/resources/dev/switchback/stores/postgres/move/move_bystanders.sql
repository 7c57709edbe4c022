-- An old shard that is down cannot decide its commits, and that must hold up no other link of the new server.
--
-- A holder that gets no decision leaves its transaction open, and PostgreSQL's own locks then stop just those whom they should.
-- If that cannot be, as when the holder has died too, the locks are gone. The transaction wrote only records of its own link, so a writer of
-- another may commit if it could not have waited for that one, or cannot have read what that one wrote. Nobody knows which rows a
-- transaction has locked, only in which tables and how, so any lock that is not that of a write counts against it.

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
CREATE FUNCTION ${code}.has_rule_across_links(_relation oid, _keys_only boolean) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN EXISTS (
    WITH placed AS (
      SELECT attrelid AS id, attnum FROM (VALUES ${placementColumns}) own(id, name),
        LATERAL (SELECT id UNION SELECT relid FROM pg_partition_tree(id)) part(id)
      JOIN pg_attribute ON attrelid = part.id WHERE attname = own.name)
    SELECT FROM placed JOIN pg_index i ON indrelid = id
    WHERE id = _relation AND NOT _keys_only AND (indisunique OR indisexclusion) AND NOT EXISTS (
      SELECT FROM generate_series(1, indnkeyatts) n WHERE indkey[n - 1] = attnum AND NOT EXISTS (
        SELECT FROM pg_constraint k JOIN pg_operator o ON o.oid = k.conexclop[n]
        WHERE (k.conrelid, k.conindid) = (id, i.indexrelid) AND oprname <> '='))
    UNION ALL
    SELECT FROM pg_constraint k LEFT JOIN placed child ON child.id = conrelid LEFT JOIN placed parent ON parent.id = confrelid
    WHERE contype = 'f' AND _relation IN (conrelid, confrelid) AND coalesce(child.id, parent.id) IS NOT NULL
      AND (confkey[array_position(conkey, child.attnum)] = parent.attnum) IS NOT TRUE);
END $switchback$;

-- Whether a lock on one of the application's tables is more than a read or a write takes. A foreign key's check looks like FOR SHARE.
CREATE FUNCTION ${code}.is_explicit(_mode text) RETURNS boolean IMMUTABLE
RETURN _mode NOT IN ('AccessShareLock', 'RowExclusiveLock', 'SIReadLock');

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

-- Whether it has taken no such lock, or null if only its locks can tell. The port vouches for its client's own statements, and makes
-- that setting before each seal. A new row under a foreign key counts as checked. Any other check has scanned the key's other table.
CREATE FUNCTION ${code}.has_only_written() RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _written oid[];
  _functions oid[];
  _has_rules boolean;
  _is_checked boolean;
BEGIN
  SELECT array_agg(id) FILTER (WHERE catalog = 'pg_class'::regclass AND ${code}.has_changed_rows(id)),
         array_agg(id) FILTER (WHERE catalog = 'pg_proc'::regclass),
         bool_or(catalog = 'pg_class'::regclass AND EXISTS (
           SELECT FROM pg_rewrite WHERE ev_class = id AND strpos(concat(ev_qual, ev_action), ':hasForUpdate true') > 0 OFFSET 0))
  INTO _written, _functions, _has_rules FROM ${code}.applications_objects();
  SELECT bool_or(k.conrelid = tgrelid AND pg_stat_get_xact_tuples_inserted(tgrelid) > 0) INTO _is_checked
  FROM unnest(_written) id, LATERAL (SELECT * FROM pg_trigger WHERE tgrelid = id AND tgconstrrelid <> 0 OFFSET 0) t,
    LATERAL (SELECT conrelid FROM pg_constraint WHERE oid = tgconstraint AND contype = 'f' OFFSET 0) k
  WHERE EXISTS (SELECT FROM pg_class c WHERE c.oid = tgconstrrelid AND (relkind <> 'r' OR pg_stat_get_xact_numscans(c.oid) > 0 OR EXISTS (
    SELECT FROM pg_index WHERE indrelid = c.oid AND pg_stat_get_xact_numscans(indexrelid) > 0 OFFSET 0)) OFFSET 0);
  IF _is_checked THEN
    RETURN false;
  ELSIF NOT _is_checked OR _has_rules OR current_setting('switchback.only_writes', true) IS DISTINCT FROM 'on' THEN
    RETURN NULL;
  END IF;
  RETURN nullif(NOT EXISTS (
    -- No other kind of function may lock.
    SELECT FROM pg_proc p WHERE oid = ANY (_functions) AND CASE WHEN provolatile = 'v' THEN
      prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('sql', 'plpgsql'))
      OR coalesce(pg_get_function_sqlbody(p.oid), prosrc) ~* '[[:<:]](lock|execute|share)[[:>:]]|[[:<:]]for[[:>:]][^;]*update' END
    UNION ALL
    -- Nothing depends on that schema.
    SELECT FROM pg_extension WHERE oid >= 16384 AND extnamespace = 'pg_catalog'::regnamespace
    UNION ALL
    SELECT FROM pg_policy WHERE oid >= 16384 AND strpos(concat(polqual, polwithcheck), ':hasForUpdate true') > 0), false);
END $switchback$;

-- An upsert with a condition locks a row that it then leaves as it is, under a mere writer's lock on the table. The port says so of its client's own.
CREATE FUNCTION ${code}.may_have_declined() RETURNS boolean STABLE RETURN current_setting('switchback.may_decline', true) IS NOT DISTINCT FROM 'on';

-- So does one in a function or a rule, and a trigger that skips its row. Nothing tells who has run those, so they count against everyone.
CREATE FUNCTION ${code}.has_declining_code() RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    WHERE p.oid >= 16384 AND nspname !~ '^switchback[a-z]*_' AND coalesce(pg_get_function_sqlbody(p.oid), prosrc) ~* 'conflict[^;]*update[^;]*where'
    UNION ALL
    SELECT FROM pg_rewrite WHERE oid >= 16384 AND strpos(ev_action::text, ':onConflictWhere {') > 0
    UNION ALL
    -- Its type's bits are for a row, before, a delete and an update.
    SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid JOIN pg_language l ON l.oid = prolang
    WHERE tgtype & 3 = 3 AND tgtype & 24 <> 0 AND coalesce(pg_partition_root(tgrelid), tgrelid) = ANY (${tables})
      AND pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_'
      AND (lanname <> 'plpgsql' OR prosrc ~* '[[:<:]](new|old)[[:space:]]*:=[[:space:]]*null'
           OR prosrc ~* concat('[[:<:]]return[[:>:]](?![[:space:]]+(old', CASE WHEN tgtype & 8 = 0 THEN '|new' END, ')[[:space:]]*;)')));
END $switchback$;

-- A routed write that runs no code of the user's reads and locks only its own records, but for such rules.
-- An update that changed no indexed column can have taken no unique value, and given up no key.
CREATE FUNCTION ${code}.is_bystander(_lost_is_apart boolean) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _is_blind boolean := CASE WHEN current_setting(${held}, true) <> '' THEN NOT ${runsUsersCode} ELSE false END;
BEGIN
  IF NOT _is_blind AND (NOT _lost_is_apart OR ${code}.may_have_declined() OR ${code}.has_declining_code()) THEN
    RETURN false;
  END IF;
  RETURN NOT EXISTS (
    SELECT FROM pg_locks l LEFT JOIN LATERAL (SELECT * FROM pg_class WHERE oid = l.relation OFFSET 0) c ON true
    WHERE l.pid = pg_backend_pid() AND CASE
      WHEN l.locktype = 'advisory' THEN NOT ${isOurAdvisoryLock}
      WHEN l.locktype <> 'relation' OR NOT (${isApplications}) THEN false
      WHEN l.mode = 'RowShareLock' AND _is_blind THEN ${code}.has_rule_across_links(c.oid, true)
      WHEN l.mode <> 'RowExclusiveLock' THEN ${code}.is_explicit(l.mode)
      WHEN NOT current_setting('track_counts')::boolean
        OR pg_stat_get_xact_tuples_inserted(c.oid) + pg_stat_get_xact_tuples_updated(c.oid) > pg_stat_get_xact_tuples_hot_updated(c.oid)
        THEN ${code}.has_rule_across_links(c.oid, false)
      ELSE pg_stat_get_xact_tuples_deleted(c.oid) > 0 AND ${code}.has_rule_across_links(c.oid, true) END);
END $switchback$;

-- Leaves the time and the link for status. The flush keeps this transaction's rows from counting against the next one.
CREATE FUNCTION ${code}.require_bystander(_lost_link integer, _lost_is_apart boolean) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off AS $switchback$
BEGIN
  IF NOT ${code}.is_bystander(_lost_is_apart) THEN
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
