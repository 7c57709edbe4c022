-- A partition that is attached during a migration may bring rows, which no trigger has seen. Until they have been carried to the other
-- layout they have one copy, and the table arrivals lists their partition.

-- name: table
-- The columns that a table's key is made of, and the key's parts as SQL over the row t.
CREATE VIEW ${code}.record_keys(relation, columns, parts) AS VALUES ${recordKeys};

-- The search path that has the operators which compare those columns.
CREATE FUNCTION ${code}.key_path() RETURNS text LANGUAGE sql STABLE SET search_path FROM CURRENT RETURN current_setting('search_path');

-- name: is_unseen
-- A condition on the partition with the oid ${partition}. A move's has come once, and was carried when both stores agreed on it.
EXISTS (SELECT FROM pg_trigger g JOIN pg_class c ON c.oid = g.tgrelid AND c.relkind = 'r' AND pg_has_role(c.relowner, 'USAGE')
        WHERE g.tgrelid = ${partition} AND g.tgname = 'switchback_row'
          -- ENABLE TRIGGER ALL turns it on too, in a partition whose rows may be the stale ones.
          AND CASE WHEN g.tgenabled <> 'D' THEN EXISTS (SELECT FROM (${rollOfC}) roll WHERE noted IS DISTINCT FROM present) ELSE false END
          -- Another partition may have come meanwhile. One that was covered since it came has copies that are newer than this trigger.
          AND NOT EXISTS (SELECT FROM pg_trigger copy WHERE copy.tgrelid = c.oid AND copy.tgname = 'switchback_insert' AND copy.oid > g.oid)
          AND NOT EXISTS (SELECT FROM ${state}.arrivals a WHERE (a.partition, a.seen_with) = (c.oid, concat_ws(' ', g.oid, g.xmin)))
          AND NOT CASE WHEN to_regnamespace(${moveName}) IS NULL THEN false ELSE EXISTS (
            SELECT FROM ${code}.agreed WHERE kind = 'partition' AND name = (pg_identify_object(c.tableoid, c.oid, 0)).identity) END)

-- name: note
-- Before the partitions are covered, which would hide that they are new.
DO $switchback$
DECLARE
  _partition regclass;
  _holds_rows boolean;
BEGIN
  IF to_regclass(${codeName} || '.record_keys') IS NULL OR NOT EXISTS (SELECT FROM ${state}.mirror) AND to_regnamespace(${moveName}) IS NULL THEN
    RETURN;
  END IF;
  FOR _partition IN SELECT m.oid FROM (${members}) m WHERE ${memberIsUnseen} LOOP
    EXECUTE format('SELECT EXISTS (SELECT FROM %s)', _partition) INTO _holds_rows;
    INSERT INTO ${state}.arrivals SELECT _partition, concat_ws(' ', oid, xmin), now(), _holds_rows FROM pg_trigger WHERE tgrelid = _partition AND tgname = 'switchback_row'
    ON CONFLICT (partition) DO UPDATE SET seen_with = excluded.seen_with, seen_at = excluded.seen_at, pending = excluded.pending, carried_to = NULL;
  END LOOP;
END $switchback$;

-- name: was_always_captured
-- Whether each row of the partition has been written through our trigger, and so has landed. Attaching a table alters each of its
-- columns, but not the system's, so one that was created as a partition has both from one command. Likewise a trigger that nobody has
-- turned off is no later than its dependencies.
NOT EXISTS (
  SELECT FROM unnest(present.line) member
  WHERE NOT EXISTS (SELECT FROM ${code}.agreed WHERE kind = 'partition' AND to_regclass(name) = member)
    AND NOT EXISTS (SELECT FROM pg_attribute own JOIN pg_attribute built_in USING (attrelid)
                    WHERE attrelid = member AND own.attinhcount > 0 AND NOT own.attisdropped AND built_in.attnum = -1
                      AND own.xmin = built_in.xmin AND own.cmin = built_in.cmin))
AND EXISTS (
  SELECT FROM pg_trigger g JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = (g.tableoid, g.oid, 'pg_proc'::regclass)
  WHERE (g.tgrelid, g.tgname, g.tgenabled) = (present.id, 'switchback_row', 'A') AND g.xmin = d.xmin AND g.cmin::text::bigint <= d.cmin::text::bigint)

-- name: note_captured
-- In a move, just before the partitions are covered. That turns the row trigger off, and from then on their marks tell of a load.
DO $switchback$ BEGIN
  IF to_regclass(${moveName} || '.captured_partitions') IS NULL THEN
    RETURN;
  END IF;
  DELETE FROM ${move}.captured_partitions WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE oid = row_trigger);
  INSERT INTO ${move}.captured_partitions
  SELECT seen.oid
  FROM (${members}) m JOIN pg_trigger seen ON (seen.tgrelid, seen.tgname, seen.tgenabled) = (m.oid, 'switchback_row', 'A')
  JOIN ${state}.arrivals a ON (a.partition, a.seen_with) = (m.oid, concat_ws(' ', seen.oid, seen.xmin)),
    LATERAL (SELECT m.oid, ARRAY(SELECT relid::oid FROM pg_partition_ancestors(m.oid) WHERE relid <> m.root)) present(id, line)
  WHERE m.ours AND (NOT a.pending OR ${wasAlwaysCaptured})
  ON CONFLICT DO NOTHING;
END $switchback$;

-- name: forget
DELETE FROM ${state}.arrivals;

-- name: functions
CREATE FUNCTION ${code}.is_arriving(_partition oid) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  RETURN EXISTS (SELECT FROM ${state}.arrivals WHERE partition = _partition AND pending) OR ${givenIsUnseen};
END $switchback$;

-- name: trigger
-- The triggers may be armed again while the functions are still an earlier release's.
DO $switchback$ BEGIN
  IF to_regproc(${codeName} || '.is_arriving') IS NOT NULL THEN
    CREATE OR REPLACE TRIGGER switchback_arriving AFTER UPDATE OR DELETE ON ${table} FOR EACH ROW
    WHEN (NOT (${notStoring}) AND ${code}.is_arriving(OLD.tableoid)) EXECUTE FUNCTION ${code}.overwrites_arrival();
    ALTER TABLE ${table} ENABLE ALWAYS TRIGGER switchback_arriving;
  END IF;
END $switchback$;

-- name: in_a_move
-- A landing or an undoing cannot wait for the amendment, which waits for them.
CREATE FUNCTION ${code}.overwrites_arrival() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
BEGIN
  INSERT INTO ${state}.repairs (label, rows) VALUES (TG_RELID::regclass, jsonb_build_object(TG_RELID::regclass::text, OLD::text));
  RETURN NULL;
END $switchback$;

-- name: owe
-- For the swap that takes in an amendment, after which both stores have the partitions. Sent any sooner, the rows would be refused, and undone.
DO $switchback$
DECLARE
  _arrival record;
BEGIN
  FOR _arrival IN
    WITH carried AS (
      UPDATE ${state}.arrivals a SET pending = false WHERE pending AND EXISTS (
        SELECT FROM ${code}.agreed WHERE kind = 'partition' AND name = (pg_identify_object('pg_class'::regclass, a.partition, 0)).identity)
      RETURNING partition)
    ${withKeys}
  LOOP
    CREATE TABLE IF NOT EXISTS ${oldCode}.owed (${keyDefinition}, PRIMARY KEY (${keyNames}));
    EXECUTE format('INSERT INTO %s.owed SELECT %s FROM %s t WHERE (%2$s) IS NOT NULL ON CONFLICT DO NOTHING', ${oldCodeName}, _arrival.key, _arrival.partition);
  END LOOP;
END $switchback$;

-- name: awaited
-- A handoff would take these rows from the readers. But amend may be refused, and a rollback must end, so it waits only so long.
SELECT partition FROM ${state}.arrivals WHERE pending AND seen_at BETWEEN now() - interval '30 seconds' AND now()

-- name: with_keys
-- Of the partitions in carried, those that are still the dataset's, with their table and their key columns.
SELECT carried.*, relation, parts AS key
FROM carried JOIN ${code}.record_keys ON to_regclass(relation) = pg_partition_root(partition) AND to_regclass(relation) <> partition

-- name: old_is_never_ahead
CREATE FUNCTION ${code}.old_is_ahead() RETURNS boolean LANGUAGE sql STABLE AS 'SELECT false';

-- name: old_is_ahead
-- While the new layout may lack rows that came to an old table, reads go to the old one.
CREATE FUNCTION ${code}.old_is_ahead() RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN EXISTS (
    WITH RECURSIVE tree(id) AS (SELECT unnest(${oldTables})::oid UNION ALL SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id)
    SELECT FROM tree WHERE EXISTS (SELECT FROM ${state}.arrivals WHERE partition = id AND pending) OR ${memberIsUnseen});
END $switchback$;

-- name: in_one_database
-- The other layout lacks these rows, so mirroring from it would delete them, or put defaults in their columns.
CREATE FUNCTION ${code}.overwrites_arrival() RETURNS trigger LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE serialization_failure USING MESSAGE = format('switchback: the rows that came with the partition %I have yet to reach the other layout', TG_TABLE_NAME),
    HINT = 'Retry the transaction.';
END $switchback$;

-- A record that cannot be carried is saved, and listed as a difference.
CREATE FUNCTION ${code}.carry_arrived(_keys ${code}.key[], _from_new boolean) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _half integer := cardinality(_keys) / 2;
  k ${code}.key := _keys[1];
BEGIN
  IF NOT _from_new THEN
    PERFORM ${code}.old_layout_written(_keys);
  ELSIF ${code}.enter() THEN
    PERFORM ${code}.new_layout_written(_keys);
  ELSIF EXISTS (SELECT FROM (SELECT unnest(_keys) AS key) each WHERE ${code}.diagnose(key) IS NOT NULL) THEN
    RAISE check_violation;
  END IF;
EXCEPTION WHEN ${dataErrors} OR serialization_failure THEN
  IF SQLSTATE = '40001' AND SQLERRM NOT LIKE '%came with the partition%' THEN
    RAISE;
  ELSIF _half > 0 THEN
    PERFORM ${code}.carry_arrived(_keys[:_half], _from_new), ${code}.carry_arrived(_keys[_half + 1:], _from_new);
  ELSE
    INSERT INTO ${state}.repairs (label, rows) VALUES (${code}.label_of(k), jsonb_build_object(${everyRow}));
    INSERT INTO ${state}.differences SELECT k.*, ${code}.label_of(k), CASE WHEN _from_new THEN 'extra' ELSE 'missing' END ON CONFLICT DO NOTHING;
  END IF;
END $switchback$;

-- Takes the next records of one partition as written. False if there are none, or if they must wait.
CREATE FUNCTION ${code}.carry_arrivals(_size integer) RETURNS boolean LANGUAGE plpgsql ${pinned} SET lock_timeout = '100ms' AS $switchback$
DECLARE
  _arrival record;
  _after ${code}.key;
  _keys ${code}.key[];
BEGIN
  IF NOT ${code}.enter_mirror() THEN
    RETURN false;
  END IF;
  PERFORM ${code}.enter();
  WITH carried AS (SELECT * FROM ${state}.arrivals WHERE pending ORDER BY partition LIMIT 1 FOR UPDATE SKIP LOCKED) ${withKeys} INTO _arrival;
  IF NOT FOUND THEN
    DELETE FROM ${state}.arrivals WHERE NOT EXISTS (SELECT FROM ${code}.record_keys WHERE to_regclass(relation) = pg_partition_root(partition) AND to_regclass(relation) <> partition);
    RETURN FOUND;
  END IF;
  _after := (${code}.keys_of(_arrival.carried_to))[1];
  EXECUTE format('SELECT ARRAY(SELECT ROW(t.*)::%s.key FROM (SELECT DISTINCT %s FROM %s t WHERE (%2$s) IS NOT NULL %4$s ORDER BY %2$s LIMIT $2) t)',
                 ${codeName}, _arrival.key, _arrival.partition, CASE WHEN _after.k1 IS NOT NULL THEN format('AND (%s) > (%s)', _arrival.key, ${partsOfFirst}) END)
  INTO _keys USING _after, _size;
  IF _keys <> '{}' THEN
    PERFORM ${code}.carry_arrived(_keys, _arrival.relation::regclass = ANY (${newTables}));
  END IF;
  UPDATE ${state}.arrivals SET pending = cardinality(_keys) = _size, carried_to = ${code}.parts_of(_keys[_size]) WHERE partition = _arrival.partition;
  RETURN true;
EXCEPTION WHEN lock_not_available OR transaction_rollback THEN
  RETURN false;
END $switchback$;

-- name: any
SELECT EXISTS (SELECT FROM ${state}.arrivals WHERE pending)
