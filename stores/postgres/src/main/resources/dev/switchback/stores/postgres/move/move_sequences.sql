-- What each store of a move knows of how far the other's sequences have come.

-- name: functions
CREATE FUNCTION ${code}.blocks() RETURNS TABLE (name text, start bigint, most bigint, n bigint) LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN QUERY SELECT s.name, coalesce(r.start, s.start), s."limit", s.ordinality FROM ${move}.move m,
    ROWS FROM (json_to_recordset(coalesce(obj_description(m.tableoid, 'pg_class'), m.structures)::json -> 'sequences') AS (name text, start bigint, "limit" bigint)) WITH ORDINALITY s
    LEFT JOIN ${move}.raised_blocks r ON r.name = s.name;
END $switchback$;

-- Null for one that a transaction is altering or restarting, since that transaction may be waiting for the caller.
CREATE FUNCTION ${code}.sequences() RETURNS bigint[] LANGUAGE plpgsql SET lock_timeout = '20ms' AS $switchback$
DECLARE
  _altered oid[] := '{}';
BEGIN
  IF NOT ${hasSequences} THEN
    RETURN '{}';
  END IF;
  LOOP
    BEGIN
      RETURN ARRAY(SELECT CASE WHEN name::regclass <> ALL (_altered) THEN pg_sequence_last_value(name::regclass) END
                   FROM unnest(${sequences}) name);
    EXCEPTION WHEN lock_not_available THEN
      _altered := _altered || ARRAY(
        SELECT relation FROM pg_locks WHERE mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock') AND locktype = 'relation'
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database()));
    END;
  END LOOP;
END $switchback$;

CREATE FUNCTION ${code}.note_sequences(_link integer, _peer bigint[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.keep_ahead_of(_peer) WHERE ${isOld};
  UPDATE ${move}.links SET peer_sequences = ARRAY(SELECT greatest(known, told) FROM unnest(peer_sequences, _peer) s(known, told))
  WHERE link = _link AND EXISTS (SELECT FROM unnest(peer_sequences, _peer) s(known, told) WHERE greatest(known, told) IS DISTINCT FROM known);
END $switchback$;

-- For landings that run side by side, which would queue for the link's row if each had a higher value to note.
CREATE FUNCTION ${code}.note_sequences_ahead(_link integer, _peer bigint[]) RETURNS void
LANGUAGE plpgsql AS $switchback$
BEGIN
  IF EXISTS (SELECT FROM ${move}.links, unnest(peer_sequences, _peer) s(known, told)
             WHERE link = _link AND greatest(known, told) IS DISTINCT FROM known) THEN
    PERFORM ${code}.note_sequences(_link, ARRAY(
      SELECT _peer[n] + CASE WHEN _peer[n] < start THEN 0 ELSE least(1000, greatest(most - greatest(_peer[n], 0), 0) / 256) END
      FROM ${code}.blocks() ORDER BY n));
  ELSE
    PERFORM ${code}.keep_ahead_of(_peer);
  END IF;
END $switchback$;

-- In the new store, for values that no record tells of. _told was read after _known, so where it is lower and nothing
-- has been noted since, the application has set the sequence back.
CREATE FUNCTION ${code}.hear_sequences(_link integer, _known bigint[], _told bigint[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  UPDATE ${move}.links SET peer_sequences = ARRAY(
    SELECT CASE WHEN noted = known THEN coalesce(told, noted) ELSE greatest(noted, told) END
    FROM unnest(peer_sequences, _known, _told) s(noted, known, told))
  WHERE link = (SELECT link FROM ${move}.links WHERE link = _link FOR NO KEY UPDATE SKIP LOCKED)
    AND EXISTS (SELECT FROM unnest(peer_sequences, _told) s(noted, told) WHERE coalesce(told, noted) IS DISTINCT FROM noted);
END $switchback$;

-- The new store may serve from now on, so its block counts as used even if no record tells of it.
CREATE FUNCTION ${code}.note_blocks_opened(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  -- A design of format 1 gives no start, and has the cap just below it.
  PERFORM ${code}.note_sequences(_link, ARRAY(SELECT coalesce(start, seqmax) FROM ${code}.blocks() JOIN pg_sequence ON seqrelid = name::regclass ORDER BY n))
  WHERE ${isOld} AND ${hasSequences};
END $switchback$;

-- A new store that is lost may have given out more values since the last that it reported.
CREATE FUNCTION ${code}.with_unreported(_known bigint[]) RETURNS bigint[] LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN ARRAY(SELECT _known[n] + least(10000000, greatest(most - greatest(_known[n], 0), 0) / 256) FROM ${code}.blocks() ORDER BY n);
END $switchback$;

-- When the new store is given up, and again when another is attached, which advance_sequences has just taken that much further.
CREATE FUNCTION ${code}.note_unreported(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.note_sequences(_link, ${code}.with_unreported(peer_sequences)) FROM ${move}.links WHERE link = _link;
END $switchback$;

-- A loan from before a restart may have been given back since.
CREATE VIEW ${code}.borrowed AS
SELECT * FROM ${move}.loans WHERE returned_at IS NULL AND boot = (SELECT token FROM ${code}.running);

-- In the old store. The last second's draws may have been told to nobody.
CREATE FUNCTION ${code}.with_untold(_known bigint[]) RETURNS bigint[] LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN ARRAY(
    SELECT known + least(1000::numeric * seqincrement, greatest(seqmax - greatest(known, 0), 0) / 256)::bigint
    FROM unnest(${sequences}, _known) WITH ORDINALITY s(name, known, n) JOIN pg_sequence ON seqrelid = name::regclass ORDER BY n);
END $switchback$;

-- A standby or a base backup can lack those draws and still be as far as was told. Such a server has been through recovery, after
-- which PostgreSQL skips values too. A clean restart skips none, and nothing is drawn here from a sequence that is on loan.
CREATE FUNCTION ${code}.skip_untold_after_recovery(_known bigint[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.keep_ahead_of(ARRAY(
    SELECT CASE WHEN name NOT IN (SELECT name FROM ${move}.loans WHERE returned_at IS NULL) THEN target END
    FROM unnest(${sequences}, ${code}.with_untold(_known)) s(name, target)))
  WHERE pg_last_wal_replay_lsn() IS NOT NULL;
EXCEPTION WHEN feature_not_supported OR insufficient_privilege THEN
  -- A managed server may not say, and its link must open all the same.
  NULL;
END $switchback$;

-- For a store that may have been restored or made afresh.
CREATE FUNCTION ${code}.advance_sequences(_past bigint[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _name text;
  _value bigint;
  _step bigint;
  _targets bigint[];
BEGIN
  IF NOT ${isOld} THEN
    _targets := ${code}.with_unreported(_past);
  ELSE
    _targets := ${code}.with_untold(_past);
  END IF;
  FOR _name, _value IN
    SELECT name, target FROM unnest(${sequences}, _past, _targets) s(name, known, target)
    WHERE known IS NOT NULL AND (pg_sequence_last_value(name::regclass) >= known) IS NOT TRUE
      AND name NOT IN (SELECT name FROM ${code}.borrowed)
  LOOP
    _step := (SELECT seqincrement FROM pg_sequence WHERE seqrelid = _name::regclass);
    -- This changes nothing, but keeps nextval out between our read and our write.
    EXECUTE format('ALTER SEQUENCE %s INCREMENT %s', _name, _step);
    EXECUTE format(${advance}, _name, _value, _step);
  END LOOP;
END $switchback$;
