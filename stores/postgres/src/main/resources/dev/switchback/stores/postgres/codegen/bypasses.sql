-- Which tables may have been written past our triggers since the last verdict that found no difference. Those hold the only copy of
-- such writes, so a repair must not take the other layout for right.

-- name: table
-- This is stored, but is made here so that a shard of an earlier release gets it with its next functions.
CREATE TABLE IF NOT EXISTS ${state}.trigger_marks (
  relation text PRIMARY KEY,
  mark text,                            -- of our triggers on it, as we last left them
  bypassed boolean NOT NULL);           -- someone had changed them before that

CREATE VIEW ${code}.bypassed AS
  SELECT relation FROM ${state}.trigger_marks WHERE bypassed OR mark IS DISTINCT FROM ${code}.capture_mark(to_regclass(relation));

-- name: before_arming
DO $switchback$ BEGIN
  IF to_regclass(${codeName} || '.bypassed') IS NOT NULL THEN
    UPDATE ${state}.trigger_marks SET bypassed = true WHERE relation IN (TABLE ${code}.bypassed);
  END IF;
END $switchback$;

-- name: after_arming
DO $switchback$ BEGIN
  IF to_regclass(${codeName} || '.bypassed') IS NOT NULL THEN
    DELETE FROM ${state}.trigger_marks WHERE relation <> ALL (${watched});
    INSERT INTO ${state}.trigger_marks SELECT name, ${code}.capture_mark(to_regclass(name)), false FROM unnest(${watched}) name
    ON CONFLICT (relation) DO UPDATE SET mark = excluded.mark;
  END IF;
END $switchback$;

-- name: forget_once_equal
DO $switchback$ BEGIN
  IF to_regclass(${codeName} || '.bypassed') IS NULL THEN
    RETURN;
  END IF;
  UPDATE ${state}.trigger_marks SET bypassed = false, mark = ${code}.capture_mark(to_regclass(relation))
  WHERE relation IN (TABLE ${code}.bypassed) AND NOT EXISTS (SELECT FROM ${state}.differences)
    AND (SELECT verified_round = round AND verdict_fingerprint = ${code}.fingerprint() FROM ${state}.mirror);
END $switchback$;

-- name: sides
-- Nobody may write the new tables while they are closed, so what went past our triggers there does not count.
SELECT coalesce(bool_or(NOT is_new), false) AS in_old, coalesce(bool_or(is_new AND open), false) AS in_new
FROM (SELECT s.expansion -> 'record_keys' -> relation IS NOT NULL AS is_new FROM ${code}.bypassed, ${state}.state s) b, (SELECT bool_or(open) AS open FROM ${state}.fences) f
