-- Which tables may have been written past our triggers since the last verdict that found no difference. Those hold the only copy of
-- such writes, so a repair must not take the other layout for right.

-- name: table
CREATE VIEW ${code}.bypassed AS
  SELECT relation FROM ${state}.trigger_marks m WHERE bypassed OR mark IS DISTINCT FROM ${code}.capture_mark(to_regclass(relation))
    OR EXISTS (SELECT FROM ${state}.partition_marks p WHERE p.relation = m.relation AND p.mark <> (SELECT xmin::text FROM pg_trigger WHERE oid = p.copy));

CREATE FUNCTION ${code}.mark_new_partitions() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  INSERT INTO ${state}.partition_marks
  SELECT g.oid, relation, g.xmin::text
  FROM ${state}.trigger_marks JOIN pg_inherits ON pg_partition_root(inhrelid) = to_regclass(relation)
  JOIN pg_trigger g ON g.tgrelid = inhrelid AND g.tgname IN ('switchback_insert', 'switchback_update', 'switchback_delete') ORDER BY 1
  ON CONFLICT DO NOTHING;
  PERFORM ${code}.watch_for_loads();
END $switchback$;

-- name: outside_a_move
-- No landing asks here. move_loads.sql has a move's.
CREATE FUNCTION ${code}.watch_for_loads() RETURNS void LANGUAGE plpgsql AS $switchback$ BEGIN END $switchback$;

-- name: functions
-- Once both layouts take writes, mirroring one would replace what was loaded into the other. So such a record waits for the repair.
CREATE VIEW ${code}.bypass AS
  SELECT string_agg(concat_ws(' ', relation, ${code}.capture_mark(to_regclass(relation))), ',' ORDER BY relation) AS mark FROM ${code}.bypassed;

-- Volatile, so that it sees a load which its caller has waited for.
-- Its caller may have the writer's settings, and compiling this query takes 300 ms.
CREATE FUNCTION ${code}.bypass_now() RETURNS text LANGUAGE plpgsql SET jit = off AS $switchback$
BEGIN
  RETURN (SELECT mark FROM ${code}.bypass);
END $switchback$;

-- Asked once for each plan. A change to a table's triggers has a statement on it planned again.
CREATE FUNCTION ${code}.was_bypassed() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ${code}.bypass_now() IS NOT NULL;
END $switchback$;

-- For a STABLE trigger. If that named the tables itself, it would get the guard against rewrites, and fail a statement that had waited for one.
CREATE FUNCTION ${code}.is_bypassed() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN ${wasBypassed};
END $switchback$;

-- Its snapshot must be from before the write. _tables are those that the write may replace rows of.
CREATE FUNCTION ${code}.require_unloaded(_keys ${code}.key[], _tables text[]) RETURNS void LANGUAGE plpgsql STABLE ${pinned} AS $switchback$
#variable_conflict use_column
DECLARE
  k ${code}.key;
  _loading text;
BEGIN
  IF (SELECT open FROM ${state}.fences WHERE slice = 0) AND EXISTS (SELECT FROM ${code}.bypassed WHERE relation = ANY (_tables)) THEN
    -- No snapshot shows a load that is still running. Turning the triggers on again waits for its end.
    SELECT name INTO _loading FROM unnest(_tables) name, pg_trigger
    WHERE tgname IN ('switchback_insert', 'switchback_update', 'switchback_delete') AND tgenabled IN ('D', 'R')
      AND to_regclass(name) IN (tgrelid, pg_partition_root(tgrelid));
    IF FOUND THEN
      RAISE USING ERRCODE = CASE pg_trigger_depth() WHEN 0 THEN 'SB503' ELSE 'object_not_in_prerequisite_state' END,
        MESSAGE = format('switchback: our triggers on %s are off, and this write could undo a load into it; %s',
                         _loading, 'turn them on again');
    END IF;
    FOREACH k IN ARRAY _keys LOOP
      IF NOT EXISTS (SELECT FROM ${code}.postponed t WHERE ${versionMatches}) AND ${code}.diagnose(k) IS NOT NULL THEN
        RAISE integrity_constraint_violation USING MESSAGE = format(
          'switchback: record %s was written while our triggers were off, and this write would undo that; run verify, and the repair that it advises',
          ${code}.label_of(k));
      END IF;
    END LOOP;
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.require_no_load_since(_mark text) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF (SELECT open FROM ${state}.fences WHERE slice = 0) AND ${code}.bypass_now() <> concat(_mark) THEN
    RAISE serialization_failure USING MESSAGE = 'switchback: our triggers were turned off or on during this write', HINT = 'Retry the transaction.';
  END IF;
END $switchback$;

-- A statement within another cannot tell a load from what has yet to be mirrored. So it leaves its keys here, for the outer one.
CREATE TABLE ${code}.unvetted (writer xid8 NOT NULL, keys ${code}.key[] NOT NULL, tables text[] NOT NULL);
ALTER TABLE ${code}.unvetted REPLICA IDENTITY FULL;
CREATE INDEX ON ${code}.unvetted (writer);

CREATE FUNCTION ${code}.leave_unvetted(_keys ${code}.key[], _tables text[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  INSERT INTO ${code}.unvetted SELECT pg_current_xact_id(), _keys, _tables FROM ${state}.fences WHERE slice = 0 AND open;
END $switchback$;

-- Volatile, since they are younger than its caller's snapshot.
CREATE FUNCTION ${code}.take_unvetted() RETURNS SETOF ${code}.unvetted LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN QUERY DELETE FROM ${code}.unvetted WHERE writer = pg_current_xact_id_if_assigned() RETURNING *;
END $switchback$;

CREATE FUNCTION ${code}.vet_inner_writes(_mark text) RETURNS void LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  PERFORM ${code}.require_no_load_since(_mark);
  PERFORM ${code}.require_unloaded(keys, tables) FROM ${code}.take_unvetted();
END $switchback$;

-- A routed write has no outer statement. A cursor keeps the snapshot from before it, and runs only when it is fetched from.
CREATE FUNCTION ${code}.begin_vetting(_keys ${code}.key[], _tables text[]) RETURNS refcursor LANGUAGE plpgsql AS $switchback$
DECLARE
  _mark text := ${code}.bypass_now();
  _rest refcursor;
BEGIN
  PERFORM ${code}.require_unloaded(_keys, _tables);
  OPEN _rest NO SCROLL FOR SELECT ${code}.vet_inner_writes(_mark);
  RETURN _rest;
END $switchback$;

CREATE FUNCTION ${code}.end_vetting(_rest refcursor) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _ignored record;
BEGIN
  IF _rest IS NULL THEN
    PERFORM ${code}.require_no_load_since(NULL);
  ELSE
    FETCH _rest INTO _ignored;
    CLOSE _rest;
  END IF;
END $switchback$;

-- name: was_bypassed
-- The scans read nothing. They make the plan depend on the tables, and on partitions only if they are not planned away.
(${code}.was_bypassed() AND (true OR EXISTS (${scans}))${orScansOfPartitions})

-- name: or_scans_of_partitions
OR EXISTS (${scans} LIMIT 0)

-- name: vetting
-- It fires after the trigger that mirrors. Being STABLE, it sees both layouts as they were before the statement.
-- It nearly always has nothing to do, so it leaves the other settings for require_unloaded to pin.
CREATE FUNCTION ${code}.${function}() RETURNS trigger LANGUAGE plpgsql STABLE SECURITY DEFINER
SET search_path FROM CURRENT AS $switchback$
#variable_conflict use_column
DECLARE
  _keys ${code}.key[];
  _is_outer boolean;
BEGIN
  IF ${code}.has_lags() THEN
    PERFORM ${code}.require_vetted_triggers();
  END IF;
  IF ${code}.is_bypassed() THEN
    _is_outer := pg_trigger_depth() = 1 OR concat(current_setting(${underWay}, true)) = '';
    IF _is_outer THEN
      PERFORM ${code}.vet_inner_writes((SELECT mark FROM ${code}.bypass));
    END IF;
    FOR _keys IN ${batches} LOOP
      IF _is_outer THEN
        PERFORM ${code}.require_unloaded(_keys, ${otherTables});
      ELSE
        PERFORM ${code}.leave_unvetted(_keys, ${otherTables});
      END IF;
    END LOOP;
  END IF;
  RETURN NULL;
END $switchback$;

-- name: before_request
  IF ${wasBypassed} THEN
    _bypass := ${code}.begin_vetting(${keys}, ${tables});
  END IF;

-- name: after_request
  IF ${code}.has_lags() THEN
    _ignored := ${code}.require_vetted_triggers();
  END IF;
  IF ${wasBypassed} THEN
    _ignored := ${code}.end_vetting(_bypass::refcursor);
  END IF;

-- name: partition_has_left
-- A condition on its mark p. A partition that is dropped or detached takes its rows along, and no trigger sees them go.
(p.mark = 'left' OR NOT EXISTS (SELECT FROM pg_trigger WHERE oid = p.copy AND pg_partition_root(tgrelid) = to_regclass(p.relation)))

-- name: unmirrored
-- The tables whose rows may have changed in their own layout alone.
SELECT relation FROM ${code}.bypassed UNION SELECT relation FROM ${state}.partition_marks p WHERE ${partitionHasLeft}

-- name: loaded
-- Of those, the ones that someone is known to have had a hand in. A restore from a dump gives every trigger another number, but keeps
-- how it is enabled.
SELECT relation FROM ${state}.trigger_marks m, ${code}.capture_mark(to_regclass(relation)) now
WHERE relation IN (${unmirrored})
  AND (bypassed OR split_part(mark, ' ', 1) = split_part(now, ' ', 1)
       OR translate(mark, '0123456789', '') IS DISTINCT FROM translate(now, '0123456789', '')
       OR EXISTS (SELECT FROM ${state}.partition_marks p WHERE (p.relation, p.mark) = (m.relation, 'left')))

-- name: before_arming
DO $switchback$ BEGIN
  IF to_regclass(${codeName} || '.bypassed') IS NOT NULL THEN
    UPDATE ${state}.trigger_marks SET bypassed = true WHERE relation IN (TABLE ${code}.bypassed);
    UPDATE ${state}.partition_marks p SET mark = 'left' WHERE ${partitionHasLeft};
  END IF;
END $switchback$;

-- name: after_arming
DO $switchback$ BEGIN
  IF to_regclass(${codeName} || '.bypassed') IS NOT NULL THEN
    DELETE FROM ${state}.trigger_marks WHERE relation <> ALL (${watched});
    INSERT INTO ${state}.trigger_marks SELECT name, ${code}.capture_mark(to_regclass(name)), ${wasUnwatched} FROM unnest(${watched}) name
    ON CONFLICT (relation) DO UPDATE SET mark = excluded.mark;
  END IF;
  IF to_regproc(${codeName} || '.mark_new_partitions') IS NOT NULL THEN
    DELETE FROM ${state}.partition_marks WHERE mark <> 'left' OR relation <> ALL (${watched});
    PERFORM ${code}.mark_new_partitions();
  END IF;
END $switchback$;

-- name: forget_once_equal
DO $switchback$ BEGIN
  IF to_regclass(${codeName} || '.bypassed') IS NULL THEN
    RETURN;
  END IF;
  UPDATE ${state}.trigger_marks SET bypassed = false, mark = ${code}.capture_mark(to_regclass(relation))
  WHERE relation IN (${unmirrored}) AND NOT EXISTS (SELECT FROM ${state}.differences)
    AND (SELECT verified_round = round AND verdict_fingerprint = ${code}.fingerprint() FROM ${state}.mirror);
  IF FOUND THEN
    DELETE FROM ${state}.partition_marks;
    PERFORM ${code}.mark_new_partitions();
  END IF;
END $switchback$;

-- name: sides
-- Nobody may write the new tables while they are closed, so what went past our triggers there does not count.
-- The name that a new table has once it is swapped is listed as the one that it replaces.
SELECT coalesce(bool_or(NOT is_new), false) AS in_old, coalesce(bool_or(is_new AND (open OR swapped)), false) AS in_new
FROM (SELECT swapped, (s.expansion -> 'record_keys' -> relation IS NOT NULL) <> (swapped AND EXISTS (
               SELECT FROM jsonb_array_elements(s.expansion -> 'replacements') r
               WHERE relation IN (r ->> 'table', r ->> 'staged'))) AS is_new
      FROM (${unmirrored}) u, ${state}.state s, coalesce((s.expansion #> '{handover, swapped}')::boolean, false) swapped) b, (SELECT bool_or(open) AS open FROM ${state}.fences) f
