-- What each store of a move knows of the other's sequences. spec/sequences.pml has the rules.
--
-- A store reports where its sequences stand, and the other notes that in peer_sequences. Each report has the store's round,
-- which it raises before it reports a sequence that has gone back. So a later round replaces a note, and the same one raises it.
--
-- Reports and notes are arrays with a row of values and a row of rounds. The rounds are negative, so that release 0.6 takes
-- none for a value, and a report gives only the first. That release's own arrays have values alone.

-- name: functions
CREATE FUNCTION ${code}.blocks() RETURNS TABLE (name text, start bigint, most bigint, n bigint) LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN QUERY SELECT s.name, coalesce(r.start, s.start), s.most, s.n
  FROM unnest(${sequences}, ${blockStarts}, ${sequenceLimits}) WITH ORDINALITY s(name, start, most, n)
    LEFT JOIN ${move}.raised_blocks r ON r.name = s.name;
END $switchback$;

-- Those that only the serving store draws from. Each store has a block of the others' values to itself.
CREATE FUNCTION ${code}.handed() RETURNS text[] LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN CASE WHEN ${convertsLoans} THEN ${handed} || (SELECT converted FROM ${move}.drawing) ELSE ${handed} END;
END $switchback$;

CREATE FUNCTION ${code}.draws() RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (SELECT coalesce(draws, ${isOld}) FROM ${move}.drawing);
END $switchback$;

CREATE FUNCTION ${code}.round() RETURNS bigint LANGUAGE sql AS $switchback$
  SELECT coalesce(pg_sequence_last_value(${round}), 0)
$switchback$;

CREATE FUNCTION ${code}.next_round(_past bigint DEFAULT 0) RETURNS bigint LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN ${code}.count_up(${round}, greatest(_past - ${code}.round(), 0) + 1);
END $switchback$;

-- The last value that it gave, or the one before its next. pg_sequence_last_value is null until it is called after a setval.
CREATE FUNCTION ${code}.place_of(_sequence regclass) RETURNS bigint LANGUAGE plpgsql AS $switchback$
DECLARE
  _place bigint := pg_sequence_last_value(_sequence);
BEGIN
  IF _place IS NULL THEN
    EXECUTE format('SELECT greatest(last_value - CASE WHEN is_called THEN 0 ELSE seqincrement::numeric END, -9223372036854775807)'
                   ' FROM %s, pg_catalog.pg_sequence WHERE seqrelid = $1', _sequence) INTO _place USING _sequence;
  END IF;
  RETURN _place;
END $switchback$;

-- Null for one that the other store has, and for one that a transaction is altering or restarting, since that may be
-- waiting for the caller. Unless _exact, which takes ten times as long for them, also for one that has not been called.
CREATE FUNCTION ${code}.places(_exact boolean) RETURNS bigint[] LANGUAGE plpgsql SET lock_timeout = '20ms' AS $switchback$
DECLARE
  _idle text[] := CASE WHEN ${code}.draws() THEN '{}' ELSE ${code}.handed() END;
  _altered oid[] := '{}';
BEGIN
  LOOP
    BEGIN
      RETURN ARRAY(SELECT CASE WHEN name = ANY (_idle) OR name::regclass = ANY (_altered) THEN NULL
                               WHEN _exact THEN ${code}.place_of(name::regclass) ELSE pg_sequence_last_value(name::regclass) END
                   FROM unnest(${sequences}) name);
    EXCEPTION WHEN lock_not_available THEN
      _altered := _altered || ARRAY(
        SELECT relation FROM pg_locks WHERE mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock') AND locktype = 'relation'
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database()));
    END;
  END LOOP;
END $switchback$;

-- A third row marks those that have been converted from 0.6's loans, so that both stores come to agree on them.
CREATE FUNCTION ${code}.report_of(_values bigint[], _round bigint) RETURNS bigint[] LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _report bigint[] := ARRAY[_values, -_round || array_fill(NULL::bigint, ARRAY[cardinality(_values) - 1])];
  _handed text[];
BEGIN
  IF ${convertsLoans} THEN
    _handed := ${code}.handed();
    _report := _report || ARRAY(SELECT CASE WHEN name IN (SELECT unnest(_handed)) THEN -1::bigint END FROM unnest(${sequences}) name);
  END IF;
  RETURN _report;
END $switchback$;

-- This store's report. All of its values were read in its round.
CREATE FUNCTION ${code}.sequences(_exact boolean DEFAULT false) RETURNS bigint[] LANGUAGE plpgsql AS $switchback$
DECLARE
  _round bigint;
  _places bigint[];
BEGIN
  IF NOT ${hasSequences} THEN
    RETURN '{}';
  END IF;
  LOOP
    _round := ${code}.round();
    _places := ${code}.places(_exact);
    IF _round = ${code}.round() THEN
      RETURN ${code}.report_of(_places, _round);
    END IF;
  END LOOP;
END $switchback$;

CREATE FUNCTION ${code}.row_of(_report bigint[], _row integer) RETURNS bigint[] IMMUTABLE
RETURN CASE WHEN array_ndims(_report) = 2 THEN _report[_row:_row] WHEN _row = 1 THEN _report END;

CREATE FUNCTION ${code}.values_in(_report bigint[]) RETURNS TABLE (name text, value bigint, round bigint, n bigint)
LANGUAGE sql STABLE AS $switchback$
  SELECT name, value, -coalesce(round, _report[2][1], 0), n
  FROM unnest(${sequences}, ${code}.row_of(_report, 1), ${code}.row_of(_report, 2)) WITH ORDINALITY t(name, value, round, n)
  WHERE name IS NOT NULL
$switchback$;

-- A round decides only where one store draws. The new store's block stays taken up to the highest value that was ever in it,
-- and the old store's rounds may begin again after a restore.
CREATE FUNCTION ${code}.merged(_note bigint[], _report bigint[]) RETURNS bigint[] LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _handed text[] := ${code}.handed();
BEGIN
  RETURN (
    SELECT ARRAY[array_agg(CASE WHEN told IS NULL THEN known WHEN told_in > known_in THEN told
                                WHEN told_in < known_in AND is_handed THEN known ELSE greatest(known, told) END),
                 array_agg(-greatest(known_in, CASE WHEN told IS NOT NULL THEN told_in END))]
    FROM unnest(${sequences}, ${code}.row_of(_note, 1), ${code}.row_of(_note, 2), ${code}.row_of(_report, 1), ${code}.row_of(_report, 2))
           t(name, known, known_round, told, told_round),
      LATERAL (SELECT name IN (SELECT unnest(_handed)) AS is_handed, -coalesce(known_round, 0) AS known_in) k,
      LATERAL (SELECT CASE WHEN is_handed OR NOT ${isOld} THEN -coalesce(told_round, _report[2][1], 0) ELSE 0 END AS told_in) r
    WHERE name IS NOT NULL);
END $switchback$;

CREATE FUNCTION ${code}.learn_converted(_report bigint[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  UPDATE ${move}.drawing SET converted = ARRAY(SELECT unnest(converted) UNION SELECT unnest(names))
  FROM (SELECT array_agg(name) FROM unnest(${sequences}, ${code}.row_of(_report, 3)) t(name, mark) WHERE mark = -1 AND name IS NOT NULL) t(names)
  WHERE NOT names <@ converted;
END $switchback$;

CREATE FUNCTION ${code}.note_sequences(_link integer, _peer bigint[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF ${convertsLoans} THEN
    PERFORM ${code}.learn_converted(_peer);
  END IF;
  UPDATE ${move}.links SET peer_sequences = ${code}.merged(peer_sequences, _peer)
  WHERE link = _link AND ${hasSequences} AND ${code}.merged(peer_sequences, _peer) IS DISTINCT FROM peer_sequences;
END $switchback$;

-- The value so many steps on, or fewer if they would take over 1/256 of the room that is left.
CREATE FUNCTION ${code}.ahead_of(_name text, _value bigint, _steps numeric) RETURNS bigint LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (SELECT _value + seqincrement * trunc(least(_steps, greatest(least(seqmax, most) - greatest(_value, 0), 0) / 256 / seqincrement))
          FROM pg_sequence, (SELECT (${sequenceLimits})[array_position(${sequences}, _name)]) l(most) WHERE seqrelid = _name::regclass);
END $switchback$;

-- For landings that run side by side, which would queue for the link's row if each had a higher value to note.
CREATE FUNCTION ${code}.note_sequences_ahead(_link integer, _peer bigint[]) RETURNS void
LANGUAGE plpgsql AS $switchback$
BEGIN
  IF ${hasOneLink} AND array_ndims(_peer) = 1 THEN
    -- The new store still has 0.6's functions, which let a setval take it below its block.
    PERFORM ${code}.step_past(name::regclass, value) FROM ${code}.values_in(_peer) JOIN ${code}.blocks() USING (name) WHERE value < start;
  END IF;
  IF (SELECT ${code}.merged(peer_sequences, _peer) IS DISTINCT FROM peer_sequences FROM ${move}.links WHERE link = _link) THEN
    PERFORM ${code}.learn_converted(_peer) WHERE ${convertsLoans};
    PERFORM ${code}.note_sequences(_link, ${code}.report_of(array_agg(
      CASE WHEN name <> ALL (handed) THEN value + least(1000, greatest(most - greatest(value, 0), 0) / 256)
           ELSE ${code}.ahead_of(name, value, ${margin}) END ORDER BY n), max(round)))
    FROM ${code}.values_in(_peer) JOIN ${code}.blocks() USING (name, n), ${code}.handed();
  END IF;
END $switchback$;

-- The new store may serve from now on, so its block counts as used even if no record tells of it.
CREATE FUNCTION ${code}.note_blocks_opened(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.require_none_shared() WHERE ${isOld} AND ${hasSequences} AND NOT ${movesWhole};
  PERFORM ${code}.note_sequences(_link, ARRAY(SELECT CASE WHEN name <> ALL (handed) THEN start END FROM ${code}.blocks(), ${code}.handed() ORDER BY n))
  WHERE ${isOld};
END $switchback$;

-- A new store that is lost may have given out more than it reported: to direct SQL, or in transactions that never committed.
-- This runs when it is given up, and again when another is attached, which reconcile_sequences has just taken that much further.
CREATE FUNCTION ${code}.note_unreported(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.note_sequences(_link, ARRAY[
    array_agg(CASE WHEN name <> ALL (handed) THEN ${code}.past_unreported(value, most)
                   WHEN NOT draws THEN ${code}.ahead_of(name, value, 1000) END ORDER BY n), array_agg(-v.round ORDER BY n)])
  FROM ${move}.links, ${code}.values_in(peer_sequences) v JOIN ${code}.blocks() USING (name, n), ${code}.handed(), ${code}.draws()
  WHERE link = _link;
END $switchback$;

-- Ends a readmit. _given is the other store's note, and _peer its report. A store that has restarted may be on an earlier
-- disk, and nothing tells a cold copy from a clean restart, so it goes on from its ceilings.
CREATE FUNCTION ${code}.reconcile_sequences(_link integer, _given bigint[], _peer bigint[], _has_restarted boolean) RETURNS void
LANGUAGE plpgsql AS $switchback$
DECLARE
  _handed text[];
BEGIN
  IF NOT ${hasSequences} THEN
    RETURN;
  END IF;
  PERFORM ${code}.note_sequences(_link, _peer);
  _handed := ${code}.handed();
  PERFORM ${code}.note_sequences(_link, ARRAY[array_agg(CASE WHEN name = ANY (_handed) THEN value END ORDER BY n), array_agg(-round ORDER BY n)])
  FROM ${code}.values_in(_given);
  -- A disk from before the move has had no round. What SQL has drawn on it since must stay taken, so it only goes forward.
  IF ${isOld} AND ${code}.round() = 0 AND NOT EXISTS (SELECT FROM ${code}.values_in(_peer) WHERE name = ANY (_handed) AND value IS NOT NULL) THEN
    PERFORM ${code}.next_round(${code}.noted_round());
  ELSIF ${code}.noted_round() > ${code}.round() THEN
    UPDATE ${move}.drawing SET draws = false;
  END IF;
  PERFORM ${code}.step_past(name::regclass, CASE WHEN ${isOld} OR name = ANY (_handed) THEN value ELSE ${code}.past_unreported(value, most) END)
  FROM ${code}.values_in(_given) JOIN ${code}.blocks() USING (name), ${code}.draws()
  WHERE value IS NOT NULL AND CASE WHEN name = ANY (_handed) THEN _has_restarted AND draws
                                   WHEN ${isOld} THEN _has_restarted ELSE ${code}.place_of(name::regclass) < value END;
END $switchback$;

-- nextval cannot take a sequence back past a draw that comes meanwhile, so it goes the last stretch.
CREATE FUNCTION ${code}.step_past(_sequence regclass, _value bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _step bigint := (SELECT seqincrement FROM pg_sequence WHERE seqrelid = _sequence);
  _own numeric := ${code}.place_of(_sequence);
  _past numeric := least(_value, ${code}.max_with_room(_sequence, _value) - _step + 1);
BEGIN
  IF (_past - _own) / _step > 2000 THEN
    PERFORM pg_advisory_xact_lock(${slotLocks}, _sequence::integer);
    PERFORM setval(_sequence, near::bigint) FROM (SELECT _own + (div(_past - _own, _step) - 1000) * _step) n(near)
    WHERE ${code}.place_of(_sequence) <= near - 1000 * _step;
  END IF;
  WHILE ${code}.place_of(_sequence) < _past LOOP
    PERFORM nextval(_sequence);
  END LOOP;
  -- What this session has cached of them has been given out.
  DISCARD SEQUENCES;
END $switchback$;

-- Release 0.6 capped every sequence of the old store, also one that has since come to change hands.
CREATE FUNCTION ${code}.max_with_room(_sequence regclass, _value bigint) RETURNS bigint LANGUAGE plpgsql SET lock_timeout = '500ms' AS $switchback$
DECLARE
  _max bigint := (SELECT seqmax FROM pg_sequence WHERE seqrelid = _sequence);
  _most bigint;
BEGIN
  IF _value > _max THEN
    _most := (SELECT most FROM ${code}.blocks() WHERE name::regclass = _sequence AND most > _max);
    IF _most IS NOT NULL THEN
      EXECUTE format('ALTER SEQUENCE %s MAXVALUE %s', _sequence, _most);
    END IF;
  END IF;
  RETURN coalesce(_most, _max);
EXCEPTION WHEN raise_exception OR insufficient_privilege THEN
  -- No event trigger may stop the way back. The sequence then stops at its cap, and repeats nothing.
  RETURN _max;
END $switchback$;
