-- What a round of an index's verification rests on, and what voids it.

-- name: to_format_2
-- One statement, so that it is atomic, and only one of several agents runs it.
DO $upgrade$
BEGIN
PERFORM set_config('lock_timeout', '2s', true);
UPDATE ${feed}.format SET format = 2 WHERE format = 1;
IF NOT FOUND THEN
  RETURN;
END IF;

ALTER TABLE ${feed}.layouts
  ADD altered text[] NOT NULL DEFAULT '{}', -- those of our triggers that had been, when the round began
  -- How far the index had been written before the round read anything, and the oldest transaction that was running then.
  ADD round_mark text, ADD round_horizon xid8,
  -- The same of the last round that ended.
  ADD verdict_mark text, ADD verdict_horizon xid8;

-- A table migration replaces triggers, which is no harm. That writes their dependencies afresh, and disabling one does not.
CREATE VIEW ${feed}.triggers AS
  SELECT g.tgrelid::regclass AS on_table, g.tgname AS name, g.tgenabled = 'A' AS armed,
         CASE WHEN NOT d.xmin = g.xmin THEN concat_ws(' ', g.oid, g.xmin) END AS altered
  FROM pg_trigger g JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = ('pg_trigger'::regclass, g.oid, 'pg_proc'::regclass) AND d.refobjid = g.tgfoid
  WHERE g.oid = ANY (ARRAY(
    SELECT t.oid FROM ${state}.state s, unnest(s.tables) n(name), pg_trigger t
    WHERE t.tgrelid = to_regclass(n.name) AND (t.tgname LIKE '%switchback\_%' OR t.tgname = 'switchbackix_truncate')
    UNION ALL
    SELECT t.oid FROM ${state}.state s, unnest(s.tables) n(name), pg_inherits i, pg_trigger t
    WHERE pg_partition_root(i.inhrelid) = to_regclass(n.name) AND t.tgrelid = i.inhrelid AND t.tgname ~ '^switchback(ix)?_' AND t.tgnargs > 0
    UNION ALL
    SELECT oid FROM pg_trigger WHERE tgrelid = ${versionsName}::regclass AND NOT tgisinternal));

CREATE OR REPLACE FUNCTION ${feed}.begin_round(_layout bigint, _round bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  UPDATE ${feed}.layouts SET round = _round, round_mark = NULL, round_horizon = NULL,
    altered = ARRAY(SELECT t.altered FROM ${feed}.triggers t WHERE t.altered IS NOT NULL)
  WHERE layout = _layout AND round < _round;
  IF FOUND THEN
    ${restartRound}
  END IF;
END $switchback$;

-- A round that is resumed keeps its mark, since a later one would vouch for ranges that were read before it.
CREATE FUNCTION ${feed}.exchange_mark(_layout bigint, _round bigint, _mark text) RETURNS SETOF text LANGUAGE sql AS $switchback$
  UPDATE ${feed}.layouts SET round_mark = _mark, round_horizon = pg_snapshot_xmin(pg_current_snapshot())
  WHERE layout = _layout AND round = _round AND round_mark IS NULL
    AND NOT EXISTS (SELECT FROM ${feed}.ranges WHERE layout = _layout AND (verified OR verified_to IS NOT NULL));
  -- A row's xmin has 32 bits, so an older horizon could not be compared with it.
  SELECT verdict_mark FROM ${feed}.layouts
  WHERE layout = _layout AND pg_snapshot_xmax(pg_current_snapshot())::text::numeric - verdict_horizon::text::numeric < 2 ^ 30
    AND NOT EXISTS (SELECT FROM ${feed}.differences WHERE layout = _layout);
$switchback$;

CREATE FUNCTION ${feed}.versions_between(_layout bigint, _from text[], _upto text[], _size integer, _recent boolean)
RETURNS TABLE (key text[], epoch bigint, counter bigint) LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' SET plan_cache_mode = force_custom_plan AS $switchback$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _horizon xid := (SELECT verdict_horizon::xid FROM ${feed}.layouts WHERE layout = _layout);
  _after ${state}.versions;
  _last ${state}.versions;
BEGIN
  IF NOT _recent THEN
    RETURN QUERY SELECT ARRAY[${keyAsParts}], coalesce(v.epoch, 0), coalesce(v.counter, 0)
      FROM unnest(${code}.keys_between((${code}.keys_of(_from))[1], (${code}.keys_of(_upto))[1], _size)) k
      LEFT JOIN LATERAL (SELECT t.epoch, t.counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true;
    RETURN;
  END IF;
  SELECT k.*, 0, 0, 0 INTO _after FROM unnest(${code}.keys_of(_from)) k;
  SELECT k.*, 0, 0, 0 INTO _last FROM unnest(${code}.keys_of(_upto)) k;
  RETURN QUERY SELECT ARRAY[${keyAsParts}], k.epoch, k.counter FROM ${state}.versions k
    WHERE (_from IS NULL OR (${keyOfK}) > (${keyOfAfter})) AND (_upto IS NULL OR (${keyOfK}) <= (${keyOfLast}))
      AND (_horizon IS NULL OR age(k.xmin) <= age(_horizon))
    ORDER BY ${keyOfK} LIMIT _size;
END $switchback$;

CREATE OR REPLACE FUNCTION ${feed}.finish_round(_layout bigint, _round bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  ${finishRound}
  IF FOUND THEN
    DELETE FROM ${feed}.differences WHERE layout = _layout AND round < (SELECT round FROM ${feed}.layouts WHERE layout = _layout);
  END IF;
END $switchback$;
END $upgrade$

-- name: has_begun
SELECT EXISTS (SELECT FROM ${feed}.layouts WHERE layout = ? AND round >= ?)

-- name: basis
-- With the functions of the release before, which know no facts, no two rounds have the same.
SELECT md5(concat_ws(' ', ${feed}.source(layout), ${code}.fingerprint(), l.void_round, (SELECT array_agg(epoch ORDER BY slice) FROM ${state}.fences),
  CASE WHEN to_regclass(${codeName} || '.agreed') IS NULL THEN gen_random_uuid() END))
FROM ${feed}.layouts l WHERE l.layout = ? AND l.round >= ?

-- name: void_if_tampered
UPDATE ${feed}.layouts l SET void_round = round
WHERE void_round < round AND EXISTS (SELECT FROM ${feed}.triggers t WHERE NOT t.armed OR (t.altered IS NOT NULL AND t.altered <> ALL (l.altered)))

-- name: disarmed
SELECT on_table::text AS table, format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I;', on_table, name) AS arm FROM ${feed}.triggers WHERE NOT armed

-- name: note_large_document
UPDATE ${feed}.layouts SET has_large_document = true WHERE layout = ? AND NOT has_large_document RETURNING 1

-- name: has_only_small_documents
SELECT 1 FROM ${feed}.layouts WHERE layout = ? AND NOT has_large_document
