-- setval and RESTART can take the new store's copy of a sequence out of its block. While that store serves alone, the
-- value stands, the old store keeps ahead of it, and a rollback takes it along (move_loans.sql).

-- name: functions
-- In the old store, which may have to go on alone at any moment. nextval cannot take a sequence back past a draw that
-- comes meanwhile, so it goes the last stretch. In a reshard, a far value is from another old shard's range.
CREATE FUNCTION ${code}.keep_ahead_of(_peer bigint[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _s record;
BEGIN
  FOR _s IN
    SELECT seqrelid::regclass AS id, seqincrement AS step, told, own
    FROM unnest(${sequences}, _peer) s(name, told) JOIN pg_sequence ON seqrelid = name::regclass,
      LATERAL (SELECT CASE WHEN told < seqmax - seqincrement THEN coalesce(pg_sequence_last_value(seqrelid), seqstart - seqincrement) END) l(own)
    WHERE own < told AND (${hasOneLink} OR told - 1000000 < own)
  LOOP
    IF (_s.told - _s.own) / _s.step > 20000 THEN
      PERFORM pg_advisory_xact_lock(${slotLocks}, _s.id::integer);
      PERFORM setval(_s.id, near) FROM (SELECT _s.own + ((_s.told - _s.own) / _s.step - 10000) * _s.step) n(near)
      WHERE (pg_sequence_last_value(_s.id) > near - 10000 * _s.step) IS NOT TRUE;
    END IF;
    WHILE (pg_sequence_last_value(_s.id) >= _s.told) IS NOT TRUE LOOP
      PERFORM nextval(_s.id);
    END LOOP;
  END LOOP;
END $switchback$;

-- Unlike pg_sequence_last_value, it knows where one stands that has not been called since it was set.
CREATE FUNCTION ${code}.place_of(_sequence text, OUT _place bigint) LANGUAGE plpgsql AS $switchback$
BEGIN
  EXECUTE 'SELECT last_value FROM ' || _sequence INTO _place;
END $switchback$;

-- In the new store. One of several shards also goes back to its own turn, which its START has.
CREATE FUNCTION ${code}.return_to_blocks(_names text[] DEFAULT ${sequences}) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _s record;
BEGIN
  FOR _s IN
    SELECT name, place, CASE WHEN place < first THEN first ELSE place - (place - first) % seqincrement + 1000 * seqincrement END AS home
    FROM ${code}.blocks() JOIN pg_sequence ON seqrelid = name::regclass, ${code}.place_of(name) place,
      LATERAL (SELECT greatest(start, seqstart)) f(first)
    WHERE start IS NOT NULL AND name = ANY (_names) AND name NOT IN (SELECT name FROM ${code}.borrowed)
      AND (place < first OR seqstart >= start AND (place - first) % seqincrement <> 0 AND NOT ${hasOneLink})
  LOOP
    PERFORM pg_advisory_xact_lock(${slotLocks}, _s.name::regclass::integer);
    PERFORM setval(_s.name, _s.home, false)
    WHERE ${code}.place_of(_s.name) < _s.home AND _s.home <= (SELECT seqmax FROM pg_sequence WHERE seqrelid = _s.name::regclass);
  END LOOP;
END $switchback$;

-- Names those that it leaves near the old store's values. Only that store can say whether it still draws them.
CREATE FUNCTION ${code}.tend_sequences() RETURNS SETOF text LANGUAGE plpgsql SET lock_timeout = '50ms' AS $switchback$
BEGIN
  IF ${hasOneLink} AND (SELECT bool_and(authority AND NOT alone) FROM ${code}.valid_fences) THEN
    RETURN QUERY SELECT name FROM ${move}.links, unnest(${sequences}, peer_sequences, ${code}.sequences()) s(name, in_old, here)
                 WHERE NOT ${movesWhole} AND here <= in_old + 1e6 AND name NOT IN (SELECT name FROM ${code}.borrowed);
  ELSIF EXISTS (SELECT FROM ${code}.valid_fences WHERE authority AND NOT alone) THEN
    PERFORM ${code}.return_to_blocks();
  END IF;
EXCEPTION WHEN lock_not_available THEN
  RETURN;
END $switchback$;

-- A block that a rollback takes a value from moves up. The new store's goes first, so the two never overlap. The design
-- lifts only its own cap at the end, so the old store's higher one is noted as a skip.
CREATE FUNCTION ${code}.raise_blocks(_raised ${move}.raised_blocks[]) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '500ms' SET client_min_messages = warning AS $switchback$
DECLARE
  _s record;
BEGIN
  FOR _s IN
    SELECT name, r.start, r.own_max, b.most, n FROM unnest(_raised) r JOIN ${code}.blocks() b USING (name) WHERE r.start > b.start ORDER BY n
  LOOP
    INSERT INTO ${move}.raised_blocks VALUES (_s.name, _s.start, _s.own_max) ON CONFLICT (name) DO UPDATE SET start = _s.start;
    CONTINUE WHEN NOT ${isOld};
${createSkips}
    DELETE FROM ${state}.skips k WHERE ${sequenceOfK} = _s.name::regclass;
    INSERT INTO ${state}.skips
    SELECT _s.name, seqrelid, _s.start - 1, _s.start, _s.start - least(_s.start, _s.most - _s.start) / 8, _s.start, nullif(_s.own_max, ${typeMax})
    FROM pg_sequence JOIN pg_type t ON t.oid = seqtypid WHERE seqrelid = _s.name::regclass;
    EXECUTE format('ALTER SEQUENCE %s MAXVALUE %s', _s.name, _s.start - 1);
    PERFORM ${code}.note_sequences(0, array_fill(NULL::bigint, ARRAY[_s.n::integer - 1]) || _s.start);
  END LOOP;
EXCEPTION
  WHEN lock_not_available OR deadlock_detected THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'a sequence is in use';
  WHEN raise_exception OR insufficient_privilege THEN
    -- No event trigger may stop a handoff.
    RETURN;
END $switchback$;

-- name: hear_and_tend
SELECT ARRAY(SELECT ${code}.tend_sequences())::text, ${code}.hear_sequences(?, ?::bigint[], ?::bigint[])

-- name: still_drawn
SELECT ARRAY(SELECT name FROM unnest(?::text[]) name WHERE ${code}.feeds_others(name::regclass))::text
