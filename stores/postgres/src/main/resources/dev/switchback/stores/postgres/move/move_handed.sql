-- A sequence that only the serving store draws from changes hands with the authority, at its exact place. A store that opens
-- without having been passed it goes on from its ceiling, so any step may be left out. See spec/sequences.pml.
--
-- No fence stops nextval. So the copy in the other store rests far ahead, where a stray call meets no number that is in use.

-- name: functions
CREATE TYPE ${code}.passing AS (note bigint[], uncalled text[]);

CREATE FUNCTION ${code}.noted_round() RETURNS bigint LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (SELECT coalesce(max(v.round), 0) FROM ${move}.links, ${code}.values_in(peer_sequences) v, ${code}.handed() WHERE name = ANY (handed));
END $switchback$;

CREATE FUNCTION ${code}.is_closed_between(_lowest bigint, _highest bigint) RETURNS boolean
LANGUAGE plpgsql AS $switchback$
BEGIN
  -- A canary's open slices are not to be held up.
  IF EXISTS (SELECT FROM ${code}.valid_fences WHERE authority) THEN
    RETURN false;
  END IF;
  PERFORM ${code}.lock_every_slice(0, 0, 0);
  RETURN (SELECT bool_and(NOT authority AND epoch BETWEEN _lowest AND _highest) FROM ${code}.valid_fences) IS TRUE;
END $switchback$;

-- Those that release 0.6 would have lent. Not if a block has been used, since after contract the values would run into it.
CREATE FUNCTION ${code}.convert_lendable() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _skipping oid[] := '{}';
BEGIN
  IF to_regclass(${skipsName}) IS NOT NULL THEN
    _skipping := ARRAY(SELECT ${sequenceOfK} FROM ${state}.skips k);
  END IF;
  UPDATE ${move}.drawing SET converted = ARRAY(
    SELECT unnest(converted) UNION
    SELECT name FROM ${move}.links, ${code}.values_in(peer_sequences) JOIN ${code}.blocks() USING (name) JOIN pg_sequence ON seqrelid = name::regclass
    WHERE seqmax = start - 1 AND value = start AND (seqrelid = ANY (_skipping)) IS NOT TRUE AND (${movesWhole} OR NOT ${mayStay}));
END $switchback$;

-- As the old store closes for a cutover. Whatever has begun to use a sequence there since the plan would find it at rest, far ahead.
CREATE FUNCTION ${code}.require_none_shared() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _name text := (
    SELECT name FROM unnest(${code}.handed()) name JOIN pg_sequence ON seqrelid = name::regclass
    WHERE ${code}.draws() AND ${mayStay} LIMIT 1);
BEGIN
  IF _name IS NOT NULL THEN
    RAISE SQLSTATE 'SB409' USING MESSAGE = format(
      'something that may stay has begun to use the sequence %s, whose values would jump in the old store;'
      ' give it a sequence of its own, or run rollback --all and start again', _name);
  END IF;
END $switchback$;

-- It commits before the sequences are put to rest, since a transaction that fails does not undo setval.
CREATE FUNCTION ${code}.give_up_sequences(_epoch bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF ${code}.is_closed_between(_epoch, _epoch) AND ${code}.draws() AND ${code}.noted_round() <= ${code}.round() THEN
    PERFORM ${code}.convert_lendable() WHERE ${convertsLoans} AND ${isOld};
    PERFORM ${code}.note_sequences(0, ${code}.report_of(
      ARRAY(SELECT CASE WHEN name = ANY (handed) THEN place END FROM unnest(${sequences}, ${code}.places(true)) s(name, place), ${code}.handed()),
      ${code}.next_round()));
    UPDATE ${move}.drawing SET draws = false, passed_at = _epoch, uncalled = '{}';
  END IF;
END $switchback$;

-- Keeps nextval out of those that nobody is drawing from, and names them.
CREATE FUNCTION ${code}.lock_sequences(_names text[]) RETURNS text[] LANGUAGE plpgsql SET lock_timeout = '200ms' AS $switchback$
DECLARE
  _name text;
  _read oid[];
  _drawn oid[];
BEGIN
  SELECT array_agg(relation), array_agg(relation) FILTER (WHERE mode <> 'AccessShareLock') INTO _read, _drawn
  FROM pg_locks l LEFT JOIN pg_stat_activity USING (pid)
  WHERE relation IS NOT NULL AND (pid IS NULL OR application_name <> 'switchback')
    AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database());
  _names := ARRAY(SELECT name FROM unnest(_names) name WHERE (name::regclass = ANY (_drawn)) IS NOT TRUE);
  -- The first waits for no backup, but writes the catalog, which has all definitions compared again.
  FOREACH _name IN ARRAY _names LOOP
    EXECUTE 'ALTER SEQUENCE ' || _name || (
      SELECT CASE WHEN oid = ANY (_read) THEN ' CACHE ' || seqcache ELSE ' OWNER TO ' || relowner::regrole END
      FROM pg_class JOIN pg_sequence ON seqrelid = oid WHERE oid = _name::regclass);
  END LOOP;
  RETURN _names;
EXCEPTION WHEN OTHERS THEN
  -- Neither a lock nor an event trigger may stop a handoff.
  RETURN '{}';
END $switchback$;

-- The stores rest at different places, and below 2^53 if they can.
CREATE FUNCTION ${code}.resting_place(_place bigint, _most bigint) RETURNS numeric
RETURN _place + div((least(_most, CASE WHEN _place < 2 ^ 52 THEN 9007199254740992 END)::numeric - _place) * CASE WHEN ${isOld} THEN 2 ELSE 3 END, 4);

-- Says where they stood, if this store gave them up at that epoch.
CREATE FUNCTION ${code}.rest_sequences(_epoch bigint) RETURNS text LANGUAGE plpgsql SET lock_timeout = '500ms' AS $switchback$
DECLARE
  _held ${move}.drawing;
  _s record;
  _locked text[];
  _place bigint;
  _places bigint[] := array_fill(NULL::bigint, ARRAY[cardinality(${sequences})]);
BEGIN
  IF NOT ${code}.is_closed_between(_epoch, _epoch) OR ${code}.draws() OR ${code}.handed() = '{}' THEN
    RETURN NULL;
  END IF;
  SELECT * INTO _held FROM ${move}.drawing;
  _locked := ${code}.lock_sequences(ARRAY(SELECT name FROM unnest(${sequences}) name, ${code}.handed() WHERE name = ANY (handed)));
  FOR _s IN
    SELECT name, n, seqrelid::regclass AS id,
           least(seqmax, greatest(_held.rested[n], ${code}.resting_place(value, least(seqmax, most))))::bigint AS rest
    FROM ${move}.links, ${code}.values_in(peer_sequences) JOIN ${code}.blocks() USING (name, n) JOIN pg_sequence ON seqrelid = name::regclass,
      ${code}.handed()
    WHERE name = ANY (handed) AND value IS NOT NULL
  LOOP
    _place := ${code}.place_of(_s.id);
    CONTINUE WHEN _place >= _s.rest;
    _held.uncalled := _held.uncalled || ARRAY(SELECT _s.name WHERE pg_sequence_last_value(_s.id) IS NULL);
    PERFORM setval(_s.id, _s.rest);
    -- Direct SQL may have drawn from one that is not locked, just between those steps.
    _places[_s.n] := CASE WHEN _s.name = ANY (_locked) THEN _place ELSE ${code}.ahead_of(_s.name, _place, ${margin}) END;
  END LOOP;
  IF _held.passed_at IS DISTINCT FROM _epoch THEN
    RETURN NULL;
  END IF;
  PERFORM ${code}.note_sequences(0, ${code}.report_of(_places, ${code}.noted_round()));
  UPDATE ${move}.drawing SET uncalled = _held.uncalled;
  RETURN ROW(${code}.report_of(
    ARRAY(SELECT CASE WHEN name = ANY (handed) THEN value END FROM ${move}.links, ${code}.values_in(peer_sequences), ${code}.handed() ORDER BY n),
    ${code}.noted_round()), _held.uncalled)::${code}.passing;
EXCEPTION WHEN lock_not_available THEN
  RAISE SQLSTATE 'SB503' USING MESSAGE = 'a sequence is in use';
END $switchback$;

-- Sets them to where this store's note has them.
CREATE FUNCTION ${code}.draw_from_note(_uncalled text[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '500ms' AS $switchback$
BEGIN
  UPDATE ${move}.drawing SET rested = ARRAY(
    SELECT greatest(was, CASE WHEN name = ANY (handed) THEN ${code}.place_of(name::regclass) END)
    FROM unnest(${sequences}, rested) s(name, was), ${code}.handed()), draws = true;
  PERFORM CASE WHEN value < seqmin OR name = ANY (_uncalled) AND value <= most - seqincrement
               THEN setval(seqrelid, greatest(value + seqincrement, seqmin), false) ELSE setval(seqrelid, least(value, most)) END
  FROM (SELECT name, value, ${code}.max_with_room(name::regclass, value) AS most
        FROM ${move}.links, ${code}.values_in(peer_sequences), ${code}.handed() WHERE name = ANY (handed) AND value IS NOT NULL OFFSET 0) s
    JOIN pg_sequence ON seqrelid = name::regclass;
END $switchback$;

CREATE FUNCTION ${code}.take_up_sequences(_epoch bigint, _passing text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _passed ${code}.passing := _passing::${code}.passing;
BEGIN
  IF ${code}.is_closed_between(0, _epoch) AND -_passed.note[2][1] > greatest(${code}.round(), ${code}.noted_round()) THEN
    PERFORM ${code}.note_sequences(0, _passed.note);
    PERFORM ${code}.draw_from_note(_passed.uncalled);
    PERFORM ${code}.next_round(${code}.noted_round());
  END IF;
END $switchback$;

-- As this store gets the authority. Its rounds from here on are later than all of an earlier epoch, known to it or not.
CREATE FUNCTION ${code}.begin_drawing(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF NOT ${hasSequences} THEN
    RETURN;
  END IF;
  PERFORM ${code}.draw_from_note('{}') WHERE NOT ${code}.draws() OR ${code}.noted_round() > ${code}.round();
  PERFORM ${code}.return_to_blocks(${code}.strayed(${sequences})) WHERE ${hasBlocks} AND NOT ${isOld};
  UPDATE ${move}.drawing SET low = ARRAY(SELECT coalesce(place, was) FROM unnest(${code}.places(true), low) s(place, was)), high = NULL;
  PERFORM ${code}.next_round(greatest(max(epoch) % ${epochsInAnEra} << 32, ${code}.noted_round())) FROM ${move}.fences WHERE link = _link;
END $switchback$;
