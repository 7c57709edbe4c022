-- What has reached a move's new store past our triggers, as bypasses.sql tells. A rollback takes that to the old store first.

-- name: functions
-- How far each link has been compared and mended since our triggers came to have this mark.
CREATE TABLE ${code}.loads_carried (link integer PRIMARY KEY, mark text NOT NULL, upto text[]);

-- It has a row from such an upgrade as below until the first verdict that finds no difference.
CREATE TABLE ${code}.loads_presumed (presumed boolean PRIMARY KEY);
INSERT INTO ${code}.loads_presumed SELECT true WHERE ${wasUnwatched};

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

-- name: known_to_be_uncarried
SELECT EXISTS (${uncarried})
   AND (NOT EXISTS (TABLE ${code}.loads_presumed) OR EXISTS (TABLE ${move}.differences)
        OR EXISTS (SELECT FROM ${state}.trigger_marks WHERE mark IS DISTINCT FROM ${code}.capture_mark(to_regclass(relation)))
        OR EXISTS (SELECT FROM ${state}.partition_marks p WHERE p.mark IS DISTINCT FROM (SELECT xmin::text FROM pg_trigger WHERE oid = p.copy)))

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
