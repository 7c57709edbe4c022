-- Going on without a layout of an index, and keeping searches off it until it has every acknowledged write again.

-- name: to_format_4
-- One statement, so that it is atomic, and only one of several agents runs it.
DO $upgrade$
BEGIN
PERFORM set_config('lock_timeout', '2s', true);
UPDATE ${feed}.format SET format = 4 WHERE format = 3;
IF NOT FOUND THEN
  RETURN;
END IF;

ALTER TABLE ${feed}.layouts
  ADD suspension_epoch bigint NOT NULL DEFAULT 0, -- of the last step that suspended it, or lifted that
  ADD suspended boolean NOT NULL DEFAULT false,   -- a write that committed before this was read need not wait for the layout
  ADD overflows bigint NOT NULL DEFAULT 0,        -- how often its outbox was emptied unsent
  ADD overflows_mended bigint NOT NULL DEFAULT 0;

-- Part of the search fence, so each change raises the turn.
ALTER TABLE ${feed}.indexes ADD barred bigint[] NOT NULL DEFAULT '{}', ADD CHECK (NOT (open AND serving = ANY (barred)));

${sources}

${writes}
END $upgrade$

-- name: standing
SELECT l.suspension_epoch AS epoch, l.suspended, l.layout = ANY (i.barred) AS barred,
       CASE WHEN l.overflows > l.overflows_mended THEN l.overflows ELSE 0 END AS overflows
FROM ${feed}.layouts l JOIN ${feed}.indexes i ON i.name = l.index WHERE l.layout = ?

-- name: take
WITH taken AS (UPDATE ${feed}.layouts SET suspension_epoch = ?, suspended = ? WHERE layout = ? AND suspension_epoch < ? RETURNING layout, index)
UPDATE ${feed}.indexes i SET barred = array_remove(barred, t.layout) || t.layout, turn = turn + 1, open = open AND serving <> t.layout
FROM taken t WHERE i.name = t.index RETURNING 1

-- name: unbar
WITH lifted AS (SELECT layout, index FROM ${feed}.layouts WHERE layout = ? AND suspension_epoch = ? AND NOT suspended FOR SHARE)
UPDATE ${feed}.indexes i SET barred = array_remove(barred, l.layout), turn = turn + 1
FROM lifted l WHERE i.name = l.index AND l.layout = ANY (barred) RETURNING 1

-- name: overflow
-- The row's lock keeps the suspension from being lifted meanwhile, so whoever lifts it finds the count.
WITH counted AS (
  UPDATE ${feed}.layouts l SET overflows = overflows + 1,
    -- Making up for it needs no tombstone, so those may be collected too.
    kept_horizon = greatest(kept_horizon, pg_snapshot_xmin(pg_current_snapshot())::text::bigint)
  WHERE layout = ? AND suspended AND (SELECT count(*) FROM ${feed}.outbox o WHERE o.layout = l.layout) > greatest(?, total_records / 4)
  RETURNING layout),
emptied AS (DELETE FROM ${feed}.outbox WHERE layout = (SELECT layout FROM counted))
SELECT 1 FROM counted

-- name: made_up_for
-- It counts as a repair, because a disk with an earlier witness lacks what was sent past the outbox.
UPDATE ${feed}.layouts SET overflows_mended = greatest(overflows_mended, least(overflows, ?)), repairs = repairs + 1 WHERE layout = ? RETURNING 1
