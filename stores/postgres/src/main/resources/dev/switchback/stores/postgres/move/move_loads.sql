-- What has reached a move's new store past our triggers, as bypasses.sql tells. A rollback takes that to the old store first.

-- name: functions
-- How far each link has been compared and mended since our triggers came to have this mark.
CREATE TABLE ${code}.loads_carried (link integer PRIMARY KEY, mark text NOT NULL, upto text[]);

-- It has a row from such an upgrade as below until the first verdict that finds no difference.
CREATE TABLE ${code}.loads_presumed (presumed boolean PRIMARY KEY);
INSERT INTO ${code}.loads_presumed SELECT true WHERE ${wasUnwatched};

-- The loads that were uncarried when an agent last looked, before it closed a link that was serving at this epoch.
CREATE TABLE ${code}.loads_seen (link integer PRIMARY KEY, epoch bigint NOT NULL, mark text);

-- In the transaction that closes the link. Its agent then comes again, and carries that one too.
CREATE FUNCTION ${code}.require_no_late_load(_link integer) RETURNS void LANGUAGE plpgsql SET jit = off AS $switchback$
DECLARE
  _seen text;
BEGIN
  SELECT mark INTO _seen FROM ${code}.loads_seen
  WHERE link = _link AND epoch = (SELECT max(epoch) FROM ${move}.fences WHERE link = _link AND authority);
  IF NOT FOUND THEN
    RETURN;
  END IF;
  -- In this order, and in a snapshot each, since one may commit in between.
  PERFORM FROM (${openLoads}) o;
  IF NOT FOUND THEN
    PERFORM FROM (${uncarried}) u WHERE link = _link AND mark IS DISTINCT FROM _seen;
  END IF;
  IF FOUND THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'a load with our triggers off has just begun';
  END IF;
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
-- The tables of a store that has served, whose loads no rollback has carried.
SELECT relation FROM (${loaded}) l JOIN ${code}.bypassed USING (relation)
WHERE EXISTS (SELECT FROM (${uncarried}) u
              WHERE link IN (SELECT link FROM ${code}.loads_seen UNION SELECT link FROM ${move}.fences WHERE authority))

-- name: was_unwatched
-- Until 0.6 a new store kept no marks, so one that is serving may have taken anything.
EXISTS (SELECT FROM ${move}.fences WHERE authority) AND NOT EXISTS (SELECT FROM ${state}.trigger_marks)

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
  END IF;
END $switchback$;
