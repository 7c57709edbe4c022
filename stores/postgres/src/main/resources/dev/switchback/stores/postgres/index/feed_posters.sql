-- Beside a backup's snapshot nothing removes the outbox's cleared entries, and each round would pass over them all. So an entry
-- names the transaction that posted it, and rounds begin at the oldest that can still have one.

-- name: are_missing
SELECT to_regproc(${feedName} || '.oldest_poster') IS NULL

-- name: add
-- An earlier release posts, takes and clears alike with these, so they need no format of their own. Writers must not queue for
-- the lock, which a backup holds too. Then a later vacuum of the outbox tries again.
DO $adding$
BEGIN
DECLARE
  _patience text := current_setting('lock_timeout');
BEGIN
  PERFORM set_config('lock_timeout', '25ms', true);
  ALTER TABLE ${feed}.outbox ADD IF NOT EXISTS poster xid8 NOT NULL DEFAULT '0';
  PERFORM set_config('lock_timeout', _patience, true);
EXCEPTION WHEN lock_not_available THEN
  RETURN;
END;
ALTER TABLE ${feed}.outbox ALTER poster SET DEFAULT pg_current_xact_id();
CREATE INDEX IF NOT EXISTS outbox_poster_idx ON ${feed}.outbox (poster);

-- No entry of the layout, now or later, was posted by an earlier transaction. A session keeps the answer for that table and run,
-- since a restore brings entries back. "layout + 0" keeps the planner off the other index.
CREATE OR REPLACE FUNCTION ${feed}.oldest_poster(_layout bigint) RETURNS xid8 LANGUAGE plpgsql STABLE AS $posters$
DECLARE
  _setting text := concat('switchback.oldest_poster_', (${feedName} || '.outbox')::regclass::oid, '_', _layout);
  _run text := (SELECT ' ' || token FROM ${state}.boot);
  _kept text := current_setting(_setting, true);
  _oldest xid8 := CASE WHEN _kept = split_part(_kept, ' ', 1) || _run THEN split_part(_kept, ' ', 1) ELSE '0' END;
BEGIN
  _oldest := least(pg_snapshot_xmin(pg_current_snapshot()), (
    SELECT poster FROM ${feed}.outbox WHERE layout + 0 = _layout AND poster >= _oldest ORDER BY poster LIMIT 1));
  _kept := set_config(_setting, concat(_oldest, _run), false);
  RETURN _oldest;
END $posters$;

CREATE OR REPLACE FUNCTION ${feed}.batch_of_outbox(_layout bigint, _limit integer, _held text[])
RETURNS TABLE (entry ${feed}.entry, passed integer, asked integer, bytes bigint) LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $posters$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _oldest xid8 := ${feed}.oldest_poster(_layout);
  _entries ${feed}.outbox[] := ARRAY(SELECT t ${firstEntries});
  _parts text[];
BEGIN
  IF cardinality(_entries) = ${backlog} THEN
    _parts := ${waitingInOutbox};
  ELSIF cardinality(_entries) > 0 THEN
    _parts := ${waitingInEntries};
  END IF;
  IF _parts <> '{}' THEN
    RETURN QUERY SELECT * FROM ${feed}.batch_of_keys(_layout, _parts);
  END IF;
END $posters$;

-- A hot record has most of the cleared entries, so they are looked up by key only in a backlog.
CREATE OR REPLACE FUNCTION ${feed}.clear(_layout bigint, _parts text[], _epochs bigint[], _counters bigint[]) RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $posters$
DECLARE
  _ignored text := concat(set_config('synchronous_commit', 'off', true), pg_advisory_xact_lock_shared(${structureLock}));
  _oldest xid8 := ${feed}.oldest_poster(_layout);
  _entries bigint;
  _landed tid[];
BEGIN
  -- A full join can never be a nested loop.
  SELECT count(DISTINCT t.place), array_agg(t.place) FILTER (WHERE (t.epoch, t.counter) <= (k.epoch, k.counter)) INTO _entries, _landed
  FROM (SELECT t.ctid AS place, t.* ${firstEntries}) t
  FULL JOIN unnest(${code}.keys_of(_parts), _epochs, _counters) k(${keyNames}, epoch, counter) ON ${versionMatches};
  IF _entries = ${backlog} THEN
    _landed := ${landedInOutbox};
  END IF;
  DELETE FROM ${feed}.outbox WHERE ctid = ANY (_landed);
END $posters$;
END $adding$

-- name: first_entries
FROM ${feed}.outbox t WHERE layout + 0 = _layout AND poster >= _oldest ORDER BY poster LIMIT ${backlog}
