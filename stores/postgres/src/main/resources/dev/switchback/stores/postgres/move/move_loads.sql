-- What has reached a move's new store past our triggers, as bypasses.sql tells. A rollback takes that to the old store first. What
-- no rollback has carried is saved before a landing replaces it, and kept before its table is dropped.

-- name: functions
-- How far each link has been compared and mended since our triggers came to have this mark.
CREATE TABLE ${code}.loads_carried (link integer PRIMARY KEY, mark text NOT NULL, upto text[]);

-- It has a row from such an upgrade as below until the first verdict that finds no difference.
CREATE TABLE ${code}.loads_presumed (presumed boolean PRIMARY KEY);
INSERT INTO ${code}.loads_presumed SELECT true WHERE ${wasUnwatched};

-- The loads that were uncarried when an agent last looked, before it closed a link that was serving at this epoch.
CREATE TABLE ${code}.loads_seen (link integer PRIMARY KEY, epoch bigint NOT NULL, mark text);

-- In the transaction that closes the links. Their agent then comes again, and carries that one too.
CREATE FUNCTION ${code}.require_no_late_load(_links integer[]) RETURNS void LANGUAGE plpgsql SET jit = off AS $switchback$
DECLARE
  _seen ${code}.loads_seen[] := ARRAY(
    SELECT s FROM ${code}.loads_seen s
    WHERE link = ANY (_links) AND epoch = (SELECT max(epoch) FROM ${move}.fences f WHERE f.link = s.link AND authority));
BEGIN
  IF cardinality(_seen) = 0 THEN
    RETURN;
  END IF;
  -- In this order, and in a snapshot each, since one may commit in between.
  PERFORM FROM (${openLoads}) o;
  IF NOT FOUND THEN
    PERFORM FROM (${uncarried}) u JOIN unnest(_seen) s USING (link) WHERE u.mark IS DISTINCT FROM s.mark;
  END IF;
  IF FOUND THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'a load with our triggers off has just begun';
  END IF;
END $switchback$;

-- Null, or a mark of the loads that only this store may have, and then their tables. Volatile for the sake of a new snapshot.
CREATE FUNCTION ${code}.held_loads_now() RETURNS text[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $switchback$
DECLARE
  _tables text[] := ARRAY(TABLE ${code}.bypassed);
BEGIN
  IF _tables = '{}' THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT md5(string_agg(concat(${code}.capture_mark(id)), ' ' ORDER BY id)) || array_agg(DISTINCT relation)
          FROM (${loaded}) l, LATERAL (SELECT to_regclass(relation) UNION SELECT relid FROM pg_partition_tree(to_regclass(relation))) m(id)
          WHERE relation = ANY (_tables) HAVING count(*) > 0);
END $switchback$;

CREATE FUNCTION ${code}.held_loads_when_planned() RETURNS text[] LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ${code}.held_loads_now();
END $switchback$;

-- The same, asked once for each plan. watch_for_loads writes its body.
CREATE FUNCTION ${code}.held_loads() RETURNS text[] LANGUAGE sql STABLE AS 'SELECT NULL::text[]';

-- The branch that never runs makes a plan depend on the tables, and locks none. So it is made again when their triggers change.
-- Numbers outlast a rename, and a dropped partition. A restore from a dump has this run again.
CREATE FUNCTION ${code}.watch_for_loads() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $switchback$
DECLARE
  _body text := (
    SELECT format('SELECT CASE WHEN pg_catalog.pg_backend_pid() IS NOT NULL THEN %s.held_loads_when_planned()'
                  ' ELSE ARRAY[pg_catalog.cardinality(ARRAY[pg_catalog.pg_backend_pid()::pg_catalog.regclass%s])::pg_catalog.text] END',
                  ${codeName}, string_agg(format(', %L::pg_catalog.regclass', id::oid), '' ORDER BY id))
    FROM ${state}.trigger_marks, LATERAL (SELECT to_regclass(relation) UNION SELECT relid FROM pg_partition_tree(to_regclass(relation))) m(id));
BEGIN
  IF _body <> (SELECT prosrc FROM pg_proc WHERE oid = to_regproc(${codeName} || '.held_loads')) THEN
    EXECUTE format('CREATE OR REPLACE FUNCTION %s.held_loads() RETURNS text[] LANGUAGE sql STABLE AS %L', ${codeName}, _body);
  END IF;
END $switchback$;

CREATE TABLE ${code}.loads_saved (${keyDefinition}, mark text NOT NULL, PRIMARY KEY (${keyNames}));

CREATE FUNCTION ${code}.note_saved(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  INSERT INTO ${code}.loads_saved SELECT DISTINCT k.*, (${code}.held_loads())[1] FROM unnest(_keys) k
  ON CONFLICT (${keyNames}) DO UPDATE SET mark = excluded.mark;
END $switchback$;

-- Before a landing replaces these records. Nothing tells which rows a load has written, so each record is saved once for each mark,
-- and every time while a trigger is off. The load then waits for the landing, or the landing for it. Gives the mark.
CREATE FUNCTION ${code}.save_loaded(_keys ${code}.key[]) RETURNS text LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _loads text[] := ${code}.held_loads();
  _loading text[];
BEGIN
  -- A group's key begins with its table.
  _keys := ARRAY(SELECT ROW(k.*)::${code}.key FROM unnest(_keys) k WHERE to_regtype(${codeName} || '.member') IS NULL OR k.k1::text = ANY (_loads[2:]));
  _loading := ARRAY(
    SELECT name FROM unnest(_loads[2:]) name WHERE _keys <> '{}' AND EXISTS (
      SELECT FROM pg_trigger WHERE tgrelid IN (SELECT to_regclass(name) UNION SELECT relid FROM pg_partition_tree(to_regclass(name)))
        AND tgname IN ('switchback_insert', 'switchback_update', 'switchback_delete') AND tgenabled IN ('D', 'R')) ORDER BY 1);
  IF _loading <> '{}' THEN
    EXECUTE format('LOCK %s IN SHARE ROW EXCLUSIVE MODE', array_to_string(_loading, ', '));
  END IF;
  PERFORM ${code}.save_rows(ARRAY(
    SELECT unnest(${code}.parts_of(ROW(k.*)::${code}.key)) FROM unnest(_keys) k
    WHERE _loading <> '{}' OR NOT EXISTS (SELECT FROM ${code}.loads_saved t WHERE ${versionMatches} AND mark = _loads[1] OFFSET 0)));
  RETURN _loads[1];
END $switchback$;

-- After the landing, if a load has committed while it waited for its table. It is then tried again.
CREATE FUNCTION ${code}.refuse_overtaken_landing() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE lock_not_available USING MESSAGE = 'our triggers were turned off or on during the landing';
END $switchback$;

-- name: note_seen
INSERT INTO ${code}.loads_seen
SELECT link, max(epoch), (SELECT mark FROM (${uncarried}) u WHERE u.link = f.link) FROM ${move}.fences f WHERE link = ? AND authority GROUP BY link
ON CONFLICT (link) DO UPDATE SET epoch = excluded.epoch, mark = excluded.mark RETURNING link

-- name: owed
SELECT mark, after FROM (${uncarried}) u JOIN ${code}.loads_seen USING (link, mark) WHERE link = ? AND epoch > ?

-- name: ask_for_readmit
DO $switchback$ BEGIN
  PERFORM ${code}.lock_fences(250);
  DELETE FROM ${state}.boot;
END $switchback$;

-- name: only_here
-- The tables whose loads no rollback has carried, and no verdict has found equal.
SELECT relation FROM (${loaded}) l JOIN ${code}.bypassed USING (relation) WHERE EXISTS (${uncarried})

-- name: since_the_round
-- The same in an old store, which does not know the verdict. Contract had one, and the marks are from the beginning of its round.
SELECT relation FROM ${state}.trigger_marks m, ${code}.capture_mark(to_regclass(relation)) now
WHERE mark <> now AND split_part(mark, ' ', 1) = split_part(now, ' ', 1)
   OR EXISTS (SELECT FROM ${state}.partition_marks p JOIN pg_trigger g ON g.oid = p.copy WHERE p.relation = m.relation AND p.mark NOT IN ('left', g.xmin::text))

-- name: as_an_old_stores_round_begins
-- The round compares what was loaded so far. While this store serves, no landing can replace that meanwhile.
DO $switchback$ BEGIN
  UPDATE ${state}.trigger_marks
  SET bypassed = EXISTS (SELECT FROM ${move}.fences WHERE NOT authority) AND relation IN (${loaded}), mark = ${code}.capture_mark(to_regclass(relation))
  WHERE relation IN (TABLE ${code}.bypassed);
  IF FOUND THEN
    DELETE FROM ${state}.partition_marks;
    PERFORM ${code}.mark_new_partitions();
    ALTER FUNCTION ${code}.held_loads STABLE;
  END IF;
END $switchback$;

-- name: was_unwatched
-- Until 0.6 a new store kept no marks, so one that we found serving may have taken anything.
${wasServing} AND NOT EXISTS (SELECT FROM ${state}.trigger_marks)

-- name: was_serving
(EXISTS (SELECT FROM ${move}.fences WHERE authority) OR to_regclass(${moveName} || '.was_serving') IS NOT NULL)

-- name: note_serving
-- Before such a store is closed, since its functions may be replaced only afterwards, or never.
DO $switchback$ BEGIN
  IF to_regclass(${codeName} || '.loads_seen') IS NULL AND EXISTS (SELECT FROM ${move}.fences WHERE authority) THEN
    CREATE TABLE ${move}.was_serving ();
  END IF;
EXCEPTION WHEN duplicate_table OR duplicate_object OR unique_violation THEN
  -- Another link was first.
  NULL;
END $switchback$;

-- name: all_if_it_was_serving
SELECT unnest(tables) FROM ${state}.state WHERE ${wasServing}

-- name: uncarried
-- The mark is not the fingerprint, which each TRUNCATE moves, so that a long pass would never count.
SELECT l.link, now AS mark, c.upto AS after
FROM ${move}.links l
CROSS JOIN md5(concat(ARRAY(SELECT ${code}.capture_mark(to_regclass(relation)) FROM ${state}.trigger_marks ORDER BY relation),
                      ARRAY(SELECT concat(p.copy, ' ', g.xmin) FROM ${state}.partition_marks p LEFT JOIN pg_trigger g ON g.oid = p.copy
                            WHERE p.mark <> g.xmin::text OR ${partitionHasLeft} ORDER BY p.copy))) now
LEFT JOIN ${code}.loads_carried c ON (c.link, c.mark) = (l.link, now)
WHERE EXISTS (${loaded}) AND (c.link IS NULL OR c.upto IS NOT NULL)
  AND (l.verified_round = l.round AND starts_with(l.verdict_fingerprint, ${code}.fingerprint())
       AND NOT EXISTS (SELECT FROM ${move}.differences d WHERE d.link = l.link)) IS NOT TRUE

-- name: has_evidence
-- Of a load, apart from what the marks already say, which may be only presumed.
(EXISTS (TABLE ${move}.differences)
 OR EXISTS (SELECT FROM ${state}.trigger_marks WHERE mark IS DISTINCT FROM ${code}.capture_mark(to_regclass(relation)))
 OR EXISTS (SELECT FROM ${state}.partition_marks p JOIN pg_trigger g ON g.oid = p.copy WHERE p.mark NOT IN ('left', g.xmin::text)))

-- name: known_to_be_uncarried
SELECT EXISTS (${uncarried})
   AND (${hasEvidence} OR NOT EXISTS (TABLE ${code}.loads_presumed) AND EXISTS (SELECT FROM ${state}.trigger_marks WHERE bypassed)
        OR EXISTS (SELECT FROM ${state}.partition_marks p
                   WHERE ${partitionHasLeft} AND p.copy NOT IN (SELECT copy FROM ${move}.agreed_copies WHERE partition IS NULL)))

-- name: before_arming
-- A presumption outlasts its functions, but not the evidence that new marks would hide.
DO $switchback$ BEGIN
  IF to_regclass(${codeName} || '.loads_presumed') IS NULL THEN
    RETURN;
  END IF;
  IF to_regclass(${oldCodeName} || '.loads_presumed') IS NOT NULL THEN
    INSERT INTO ${code}.loads_presumed TABLE ${oldCode}.loads_presumed ON CONFLICT DO NOTHING;
  END IF;
  DELETE FROM ${code}.loads_presumed WHERE ${hasEvidence};
END $switchback$;

-- name: after_arming
-- A partition that has left while its name is still agreed has been replaced, and no amendment carries that.
DO $switchback$ BEGIN
  IF to_regclass(${moveName} || '.agreed_copies') IS NULL THEN
    RETURN;
  END IF;
  DELETE FROM ${move}.agreed_copies WHERE copy NOT IN (SELECT copy FROM ${state}.partition_marks WHERE mark = 'left');
  UPDATE ${move}.agreed_copies SET partition = NULL WHERE partition NOT IN (SELECT name FROM ${code}.agreed WHERE kind = 'partition');
  INSERT INTO ${move}.agreed_copies
  SELECT p.copy, a.name FROM ${state}.partition_marks p JOIN pg_trigger g ON g.oid = p.copy
  JOIN ${code}.agreed a ON a.kind = 'partition' AND to_regclass(a.name) = g.tgrelid
  ON CONFLICT DO NOTHING;
END $switchback$;

-- name: note
INSERT INTO ${code}.loads_carried VALUES (?, ?, ?::text[])
ON CONFLICT (link) DO UPDATE SET mark = excluded.mark, upto = excluded.upto RETURNING link

-- name: forget_once_carried
DO $switchback$ BEGIN
  UPDATE ${state}.trigger_marks SET bypassed = false, mark = ${code}.capture_mark(to_regclass(relation))
  WHERE relation IN (${loaded}) AND NOT EXISTS (${uncarried});
  IF FOUND THEN
    DELETE FROM ${code}.loads_presumed;
    DELETE FROM ${state}.partition_marks;
    PERFORM ${code}.mark_new_partitions();
    IF to_regproc(${codeName} || '.held_loads') IS NOT NULL THEN
      -- So that its callers are planned again.
      ALTER FUNCTION ${code}.held_loads STABLE;
    END IF;
  END IF;
END $switchback$;
