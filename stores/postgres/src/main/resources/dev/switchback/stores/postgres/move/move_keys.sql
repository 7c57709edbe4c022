-- The foreign keys between records. Records reach a mirror in any order, so the new store is filled without these keys.
-- It has them whenever it has the authority for a slice, and loses them again once it has none.

-- name: functions
-- One that is 'by_leaves' is of a partitioned table, which takes no key without a scan. So its partitions get it first.
CREATE TABLE ${code}.late_keys (place integer PRIMARY KEY, holder text, name text, definition text, by_leaves boolean);
INSERT INTO ${code}.late_keys
SELECT place, key ->> 'table', (parse_ident(key ->> 'name'))[1], key ->> 'definition', (key ->> 'partitioned')::boolean
FROM json_array_elements(${lateKeys}) WITH ORDINALITY listed(key, place);
-- An amendment that adds a table repeats the design's list.
DELETE FROM ${code}.late_keys again USING ${code}.late_keys first
WHERE (again.holder, again.name) = (first.holder, first.name) AND again.place > first.place;

DELETE FROM ${code}.late_keys part USING ${code}.late_keys whole, pg_partition_tree(to_regclass(whole.holder)) tree
WHERE whole.by_leaves AND part.name = whole.name AND tree.relid = to_regclass(part.holder) AND tree.level > 0;

-- The order in which the old store's keys act.
CREATE TABLE ${code}.key_order (holder text, name text, place integer NOT NULL, PRIMARY KEY (holder, name));

-- Has a row while a partitioned table has yet to take over its partitions' keys, or the keys are out of order.
CREATE TABLE ${code}.unfinished_keys (since timestamptz PRIMARY KEY DEFAULT clock_timestamp());

-- Not those that an amendment has dropped.
CREATE VIEW ${code}.lacking_keys AS
  SELECT * FROM ${code}.late_keys k
  WHERE to_regclass(holder) IS NOT NULL
    AND NOT EXISTS (SELECT FROM ${code}.carried c WHERE (c.holder, c.kind, c.name) = (k.holder, 'constraint', k.name));

CREATE VIEW ${code}.unjoined_keys AS
  SELECT k.* FROM ${code}.late_keys k JOIN ${code}.given_keys USING (holder, name)
  WHERE by_leaves AND NOT EXISTS (SELECT FROM pg_constraint WHERE (conrelid, conname) = (to_regclass(holder), name));

-- The server fires a table's triggers in the order of their names, and names a key's by their age. A key within a record has been
-- here since the start, and can come after a late one only by another name.
CREATE VIEW ${code}.misplaced_triggers AS
  WITH acting AS (
    SELECT tgrelid, tgname, format('RI_ConstraintTrigger_a_%s_%s', lpad(o.place::text, 7, '0'), g.oid) AS wanted,
           o.place < lag(o.place) OVER (PARTITION BY tgrelid ORDER BY tgname) AS is_late,
           NOT ARRAY[confdeltype, confupdtype] <@ '{a,r}' AS writes
    FROM ${code}.key_order o, LATERAL (SELECT to_regclass(holder) UNION SELECT relid FROM pg_partition_tree(to_regclass(holder))) m(id)
    JOIN pg_constraint k ON k.conrelid = m.id AND k.contype = 'f' AND k.conparentid = 0
    JOIN pg_trigger g ON g.tgconstraint = k.oid AND starts_with(g.tgname, 'RI_ConstraintTrigger_a_')
    WHERE k.conname = o.name)
  SELECT tgrelid::regclass AS parent, tgname, wanted FROM acting
  WHERE tgname <> wanted AND tgrelid IN (SELECT tgrelid FROM acting GROUP BY 1 HAVING bool_or(is_late) AND bool_or(writes));

CREATE FUNCTION ${code}.holds_keys() RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN EXISTS (SELECT FROM ${code}.given_keys);
END $switchback$;

CREATE FUNCTION ${code}.needs_keys() RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN EXISTS (SELECT FROM ${move}.fences WHERE alone OR authority AND ${fenceIsValid});
END $switchback$;

CREATE FUNCTION ${code}.first_holders(_key ${code}.late_keys) RETURNS SETOF text LANGUAGE sql STABLE AS $switchback$
  SELECT _key.holder WHERE NOT _key.by_leaves
  UNION ALL
  SELECT (pg_identify_object('pg_class'::regclass, relid, 0)).identity FROM pg_partition_tree(to_regclass(_key.holder)) WHERE isleaf AND _key.by_leaves
$switchback$;

CREATE FUNCTION ${code}.order_keys() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  EXECUTE (SELECT coalesce(string_agg(format('ALTER TRIGGER %I ON %s RENAME TO %I;', tgname, parent, wanted), ''), '') FROM ${code}.misplaced_triggers);
END $switchback$;

-- A constant, so that asking costs nothing.
CREATE FUNCTION ${code}.has_left_keys() RETURNS boolean LANGUAGE sql STABLE AS 'SELECT false';

CREATE FUNCTION ${code}.note_keys_left() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF EXISTS (TABLE ${code}.unfinished_keys) <> ${code}.has_left_keys() THEN
    EXECUTE format('CREATE OR REPLACE FUNCTION %s.has_left_keys() RETURNS boolean LANGUAGE sql STABLE AS %L', ${codeName}, 'SELECT ' || (NOT ${code}.has_left_keys()));
  END IF;
END $switchback$;

-- Whether the action of one of this table's keys could come out otherwise than in the old store.
CREATE FUNCTION ${code}.has_unfinished_action(_child regclass, _operation text) RETURNS boolean LANGUAGE sql STABLE AS $switchback$
  SELECT EXISTS (TABLE ${code}.unfinished_keys) AND EXISTS (
    SELECT FROM pg_constraint k WHERE conrelid = _child AND contype = 'f'
      AND CASE _operation WHEN 'DELETE' THEN confdeltype = 'c' WHEN 'UPDATE' THEN confdeltype IN ('n', 'd') OR confupdtype IN ('c', 'n', 'd') END
      AND (confrelid IN (SELECT parent FROM ${code}.misplaced_triggers)
           OR _operation = 'UPDATE' AND (pg_partition_root(_child), conname::text) IN (SELECT to_regclass(holder), name FROM ${code}.unjoined_keys)))
$switchback$;

-- Renaming waits for readers, and a store that is opening must not.
CREATE FUNCTION ${code}.review_keys() RETURNS void LANGUAGE plpgsql SET lock_timeout = '50ms' AS $switchback$
BEGIN
  BEGIN
    DELETE FROM ${code}.unfinished_keys;
    PERFORM ${code}.order_keys();
    INSERT INTO ${code}.unfinished_keys SELECT FROM ${code}.unjoined_keys LIMIT 1;
  EXCEPTION WHEN lock_not_available THEN
    INSERT INTO ${code}.unfinished_keys DEFAULT VALUES;
  END;
  PERFORM ${code}.note_keys_left();
END $switchback$;

CREATE FUNCTION ${code}.note_key_order(_order json) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF EXISTS (SELECT * FROM json_populate_recordset(NULL::${code}.key_order, _order) EXCEPT TABLE ${code}.key_order) THEN
    PERFORM FROM ${move}.move FOR UPDATE;
    INSERT INTO ${code}.key_order SELECT * FROM json_populate_recordset(NULL::${code}.key_order, _order)
    ON CONFLICT (holder, name) DO UPDATE SET place = excluded.place;
    PERFORM ${code}.review_keys();
  END IF;
END $switchback$;

-- It scans nothing. The lock on the move's row keeps the keys here until the caller has opened its slices.
CREATE FUNCTION ${code}.give_keys() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _key ${code}.late_keys;
  _holder text;
BEGIN
  PERFORM FROM ${move}.move WHERE EXISTS (TABLE ${code}.late_keys) FOR UPDATE;
  FOR _key IN SELECT k.* FROM ${code}.lacking_keys k LEFT JOIN ${code}.key_order o USING (holder, name) ORDER BY o.place, k.place LOOP
    FOR _holder IN SELECT ${code}.first_holders(_key) LOOP
      -- An earlier release's contract may have added it.
      IF NOT EXISTS (SELECT FROM pg_constraint WHERE (conrelid, conname) = (to_regclass(_holder), _key.name)) THEN
        EXECUTE format('ALTER TABLE %s ADD CONSTRAINT %I %s %s', _holder, _key.name, _key.definition, CASE WHEN _key.by_leaves THEN 'NOT VALID' END);
      END IF;
    END LOOP;
    INSERT INTO ${code}.carried SELECT holder, 'constraint', _key.name, -1
    FROM (SELECT _key.holder UNION SELECT ${code}.first_holders(_key)) h(holder) ON CONFLICT DO NOTHING;
  END LOOP;
  IF FOUND THEN
    PERFORM ${code}.review_keys();
  END IF;
END $switchback$;

-- Says whether it has dropped them. It gives way to a reader, since a mirror can keep the keys until a landing breaks one.
CREATE FUNCTION ${code}.drop_idle_keys() RETURNS boolean LANGUAGE plpgsql SET lock_timeout = '50ms' AS $switchback$
BEGIN
  IF NOT ${code}.holds_keys() OR ${code}.needs_keys() THEN
    RETURN false;
  END IF;
  PERFORM FROM ${move}.move FOR UPDATE;
  IF ${code}.needs_keys() THEN
    RETURN false;
  END IF;
  EXECUTE (
    SELECT coalesce(string_agg(format('ALTER TABLE IF EXISTS %s DROP CONSTRAINT IF EXISTS %I;', h.holder, name), '' ORDER BY turn), '')
    FROM ${code}.late_keys k JOIN ${code}.given_keys USING (holder, name),
      LATERAL (SELECT 1, k.holder UNION ALL SELECT 2, ${code}.first_holders(k) WHERE by_leaves) h(turn, holder));
  -- A look has taken them as agreed, so that it notices if anyone else drops one.
  UPDATE ${code}.reading SET settled = NULL;
  DELETE FROM ${code}.agreed a USING ${code}.given_keys k
  WHERE a.holder = k.holder AND (a.kind, a.name) IN ((k.kind, k.name), ('comment on', format('table constraint %I on %s', k.name, k.holder)));
  DELETE FROM ${code}.given_keys;
  DELETE FROM ${code}.unfinished_keys;
  RETURN true;
EXCEPTION WHEN lock_not_available OR object_in_use THEN
  RETURN false;
END $switchback$;

-- name: on_activation
-- Until 0.6 triggers stood in for the keys. Dropping one waits for readers, so under a reader it is only silenced.
DO $switchback$
DECLARE
  _g record;
BEGIN
  FOR _g IN SELECT tgname, tgrelid::regclass AS parent FROM pg_trigger JOIN ${code}.triggers USING (oid) WHERE starts_with(tgname, '0_switchback_action_') LOOP
    BEGIN
      EXECUTE format('LOCK TABLE %s NOWAIT; DROP TRIGGER %I ON %1$s', _g.parent, _g.tgname);
    EXCEPTION WHEN lock_not_available THEN
      EXECUTE format('CREATE OR REPLACE TRIGGER %I AFTER DELETE ON %s FOR EACH ROW WHEN (false) EXECUTE FUNCTION %s.never_called();'
                     'ALTER TABLE %2$s ENABLE ALWAYS TRIGGER %1$I', _g.tgname, _g.parent, ${codeName});
    END;
  END LOOP;
  IF to_regclass(${earlierOrder}) IS NOT NULL THEN
    INSERT INTO ${code}.key_order TABLE ${oldCode}.key_order;
  END IF;
  PERFORM ${code}.note_key_order(nullif(current_setting('switchback.key_order', true), '')::json);
  PERFORM ${code}.give_keys(), ${code}.review_keys() WHERE ${code}.needs_keys();
END $switchback$;

-- name: order
-- Asked of the old store.
SELECT coalesce(json_agg(k), '[]') FROM (
  SELECT (pg_identify_object('pg_class'::regclass, conrelid, 0)).identity AS holder, conname AS name, row_number() OVER (ORDER BY min(tgname::text COLLATE "C")) AS place
  FROM pg_constraint k JOIN pg_trigger ON tgconstraint = k.oid AND starts_with(tgname, 'RI_ConstraintTrigger_a_')
  WHERE contype = 'f' AND conparentid = 0
    AND coalesce(pg_partition_root(conrelid), conrelid) IN (SELECT to_regclass(unnest(tables)) FROM ${state}.state)
  GROUP BY conrelid, conname) k

-- name: announce_order
-- For the functions that the transaction goes on to make.
SELECT set_config('switchback.key_order', ?, true)

-- name: note_order
SET LOCAL lock_timeout = '3s';
DO $switchback$ BEGIN ${shareStructure} END $switchback$;
SELECT ${code}.note_key_order(${order});

-- name: validations
SELECT format('ALTER TABLE %s VALIDATE CONSTRAINT %I', relid, name)
FROM ${code}.unjoined_keys, pg_partition_tree(to_regclass(holder)) JOIN pg_constraint ON conrelid = relid
WHERE conname = name AND NOT convalidated

-- name: finish
-- A table takes over its partitions' valid keys with no scan.
DO $switchback$ BEGIN
  PERFORM FROM ${move}.move FOR UPDATE;
  EXECUTE (SELECT coalesce(string_agg(format('ALTER TABLE %s ADD CONSTRAINT %I %s;', holder, name, definition), '' ORDER BY place), '')
           FROM ${code}.unjoined_keys
           WHERE NOT EXISTS (SELECT FROM pg_partition_tree(to_regclass(holder)) JOIN pg_constraint ON conrelid = relid WHERE conname = name AND NOT convalidated));
  PERFORM ${code}.order_keys();
  DELETE FROM ${code}.unfinished_keys;
  IF to_regproc(${codeName} || '.note_keys_left') IS NOT NULL THEN
    PERFORM ${code}.note_keys_left();
  END IF;
END $switchback$;

-- name: drop_idle
-- No landing is then left with one table, and waiting for the next.
DO $switchback$ BEGIN
  PERFORM set_config('lock_timeout', '100ms', true);
  ${shareStructure}
  IF ${code}.holds_keys() AND NOT ${code}.needs_keys() THEN
    ${lockCarrier}
    PERFORM ${code}.drop_idle_keys();
  END IF;
EXCEPTION WHEN lock_not_available THEN
  NULL;
END $switchback$;

-- name: before_amending
-- A rollback may have left them to a reader. The tables must be locked.
DO $switchback$ BEGIN
  IF to_regproc(${codeName} || '.drop_idle_keys') IS NOT NULL THEN
    PERFORM ${code}.drop_idle_keys();
  END IF;
END $switchback$;
