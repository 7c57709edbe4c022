-- How much each layout of an index is known to hold, in case its server comes back with an old disk.

-- name: to_format_3
-- One statement, so that it is atomic, and only one of several agents runs it.
DO $upgrade$
BEGIN
PERFORM set_config('lock_timeout', '2s', true);
UPDATE ${feed}.format SET format = 3 WHERE format = 2;
IF NOT FOUND THEN
  RETURN;
END IF;

ALTER TABLE ${feed}.layouts
  -- On shard 0: the last checkpoint's witness, and the runs of the index's shards that have lost nothing. On others: the kept place's witness.
  ADD witness bigint NOT NULL DEFAULT 0, ADD runs text,
  -- On shard 0: the last round during or after which the index was found on an old disk.
  ADD lost_round bigint NOT NULL DEFAULT 0,
  ADD repairs bigint NOT NULL DEFAULT 0,
  -- Read with each document, which may enter the index only by that alias.
  ADD door bigint NOT NULL DEFAULT 0,
  -- A disk with the witness has every write of the transactions before the horizon, and this many of the copy's and repairs'.
  ADD kept_horizon bigint, ADD kept_unposted bigint;

CREATE VIEW ${feed}.checkpoints AS
  SELECT layout, round, kept_unposted,
         repairs + (SELECT coalesce(sum(copied_records), 0) FROM ${feed}.ranges r WHERE r.layout = l.layout)::bigint AS unposted,
         -- A row's xmin has 32 bits, so an older horizon could not be compared with it.
         CASE WHEN pg_snapshot_xmax(pg_current_snapshot())::text::bigint - kept_horizon BETWEEN 0 AND 2 ^ 30
              THEN kept_horizon::text::xid8::xid END AS horizon
  FROM ${feed}.layouts l;

-- Passes _size rows, and always gives the last of them, which tells where to go on.
CREATE FUNCTION ${feed}.versions_after(_layout bigint, _from text[], _size integer, _recent boolean)
RETURNS TABLE (key text[], epoch bigint, counter bigint) LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' SET plan_cache_mode = force_custom_plan AS $switchback$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _horizon xid := (SELECT horizon FROM ${feed}.checkpoints WHERE layout = _layout AND _recent);
  _after ${state}.versions;
BEGIN
  SELECT k.*, 0, 0, 0 INTO _after FROM unnest(${code}.keys_of(_from)) k;
  RETURN QUERY SELECT ARRAY[${keyAsParts}], k.epoch, k.counter
    FROM (SELECT k.*, lead(false, 1, true) OVER (ORDER BY ${keyOfK}) AS is_last
          FROM (SELECT k.*, k.xmin AS writer FROM ${state}.versions k
                WHERE k.counter > 0 AND (_from IS NULL OR (${keyOfK}) > (${keyOfAfter})) ORDER BY ${keyOfK} LIMIT _size) k) k
    WHERE k.is_last OR _horizon IS NULL OR age(k.writer) <= age(_horizon)
    ORDER BY ${keyOfK};
END $switchback$;
END $upgrade$

-- name: trust
SELECT witness, runs FROM ${feed}.layouts WHERE layout = ? AND witness > 0

-- name: replace_trust
UPDATE ${feed}.layouts SET witness = ?, runs = ? WHERE layout = ? AND witness = ? RETURNING 1

-- name: place
-- A write of a transaction that has ended is either in the outbox or in the index.
SELECT oldest::text::bigint - greatest(0, (SELECT max(age(o.xmin)) FROM ${feed}.outbox o WHERE o.layout = c.layout) - age(oldest::xid)) AS horizon, unposted,
       (SELECT witness FROM ${feed}.layouts l WHERE l.layout = c.layout) AS kept_witness
FROM ${feed}.checkpoints c, pg_snapshot_xmin(pg_current_snapshot()) oldest WHERE layout = ?

-- name: keep
-- A late call must not take a horizon back, since tombstones before it may have gone, or bring one from before a restore of this server.
UPDATE ${feed}.layouts l SET kept_horizon = p.horizon, kept_unposted = p.unposted, witness = greatest(l.witness, p.witness)
FROM (SELECT ?::bigint AS horizon, ?::bigint AS unposted, ?::bigint AS witness) p, ${feed}.checkpoints c
WHERE l.layout = ? AND c.layout = l.layout AND (c.horizon IS NULL OR l.kept_horizon <= p.horizon)
  AND p.horizon <= pg_snapshot_xmax(pg_current_snapshot())::text::bigint
RETURNING 1

-- name: door
SELECT door FROM ${feed}.layouts WHERE layout = ?

-- name: use_door
UPDATE ${feed}.layouts SET door = greatest(door, ?) WHERE layout = ? RETURNING 1

-- name: alias_filters
-- Made when it is first needed. An earlier release does not read it, so it needs no format of its own.
CREATE TABLE IF NOT EXISTS ${feed}.alias_filters (layout bigint PRIMARY KEY, definition text);
DELETE FROM ${feed}.alias_filters WHERE layout NOT IN (SELECT layout FROM ${feed}.layouts);

-- name: alias_filter
SELECT definition FROM ${feed}.alias_filters WHERE layout = ?

-- name: keep_alias_filter
INSERT INTO ${feed}.alias_filters VALUES (?, ?::text) ON CONFLICT (layout) DO UPDATE SET definition = excluded.definition RETURNING 1

-- name: note_repair
UPDATE ${feed}.layouts SET repairs = repairs + 1 WHERE layout = ? RETURNING 1

-- name: writes_suffice
SELECT EXISTS (SELECT FROM ${feed}.checkpoints WHERE layout = ? AND (round = 0 OR (horizon IS NOT NULL AND unposted = kept_unposted)))

-- name: copied
SELECT coalesce(bool_and(copied), false) FROM ${feed}.ranges WHERE layout = ?

-- name: void_verdict
UPDATE ${feed}.layouts SET lost_round = round WHERE layout = ? RETURNING 1
