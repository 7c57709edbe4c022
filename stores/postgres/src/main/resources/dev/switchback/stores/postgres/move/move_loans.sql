-- A group's ids go on across a handoff. The old store lends the new one its next values, and steps over them,
-- so it can go on alone at any moment. A rollback gives back what is left. Any step may be left out, and ids then jump.
-- A transaction that fails does not undo setval, so each step is also safe without its rows. See spec/loans.pml.

-- name: functions
CREATE TYPE ${code}.shift AS (name text, lowest bigint, highest bigint, place bigint, called boolean);

-- Sets each sequence that is within its bounds, and says where those stood. It leaves any that the application is using.
CREATE FUNCTION ${code}.shift_sequences(_shifts ${code}.shift[]) RETURNS SETOF ${code}.shift
LANGUAGE plpgsql SET lock_timeout = '500ms' AS $switchback$
DECLARE
  _s ${code}.shift;
  _before ${code}.shift;
  _read oid[];
  _drawn oid[];
BEGIN
  SELECT array_agg(relation), array_agg(relation) FILTER (WHERE mode <> 'AccessShareLock') INTO _read, _drawn
  FROM pg_locks l LEFT JOIN pg_stat_activity USING (pid)
  WHERE relation IS NOT NULL AND (pid IS NULL OR application_name <> 'switchback') AND _shifts <> '{}'
    AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database());
  _shifts := ARRAY(SELECT s FROM unnest(_shifts) s WHERE (s.name::regclass = ANY (_drawn)) IS NOT TRUE
                   ORDER BY array_position(${sequences}, s.name));
  BEGIN
    -- Either keeps nextval out between our read and our write. The first waits for no backup, but writes the catalog,
    -- which has all definitions compared again.
    FOREACH _s IN ARRAY _shifts LOOP
      EXECUTE 'ALTER SEQUENCE ' || _s.name || (
        SELECT CASE WHEN oid = ANY (_read) THEN ' CACHE ' || seqcache ELSE ' OWNER TO ' || relowner::regrole END
        FROM pg_class JOIN pg_sequence ON seqrelid = oid WHERE oid = _s.name::regclass);
    END LOOP;
  EXCEPTION
    WHEN lock_not_available OR deadlock_detected THEN
      RAISE SQLSTATE 'SB503' USING MESSAGE = 'a sequence is in use';
    WHEN OTHERS THEN
      -- No event trigger may stop a handoff.
      RETURN;
  END;
  FOREACH _s IN ARRAY _shifts LOOP
    _before := _s;
    EXECUTE 'SELECT last_value, is_called FROM ' || _s.name INTO _before.place, _before.called;
    IF _before.place BETWEEN _s.lowest AND _s.highest THEN
      PERFORM setval(_s.name, _s.place, _s.called);
      RETURN NEXT _before;
    END IF;
  END LOOP;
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

-- In the old store: whether anything but a moving table's default names it.
CREATE FUNCTION ${code}.feeds_others(_sequence regclass) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN NOT ${movesWhole} AND (
    EXISTS (SELECT FROM pg_depend LEFT JOIN pg_attrdef d ON (d.tableoid, d.oid) = (classid, objid)
               WHERE (refclassid, refobjid) = ('pg_class'::regclass, _sequence)
                 AND (coalesce(pg_partition_root(adrelid), adrelid) = ANY (${tables})) IS NOT TRUE)
    OR EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_'
                 AND (strpos(lower(prosrc), (SELECT lower(relname) FROM pg_class WHERE oid = _sequence)) > 0 OR prosrc ~* 'pg_get_serial_sequence')));
END $switchback$;

-- Not if a block has been used, by this move or an earlier one: after contract the values would run into it.
CREATE FUNCTION ${code}.lend_sequences(_epoch bigint) RETURNS text LANGUAGE plpgsql AS $switchback$
DECLARE
  _shifts ${code}.shift[];
  _skipping oid[] := '{}';
BEGIN
  IF ${lends} AND ${code}.is_closed_between(_epoch, _epoch) AND NOT EXISTS (SELECT FROM ${move}.loans WHERE lent_at = _epoch) THEN
    IF to_regclass(${skipsName}) IS NOT NULL THEN
      _skipping := ARRAY(SELECT ${sequenceOfK} FROM ${state}.skips k WHERE name NOT IN (SELECT name FROM ${move}.raised_blocks));
    END IF;
    _shifts := ARRAY(
      SELECT ROW(name, seqmin, high - 100000000, high, true)::${code}.shift
      FROM ${move}.links, ${code}.blocks() JOIN pg_sequence ON seqrelid = name::regclass,
           coalesce(pg_sequence_last_value(seqrelid), seqstart) low,
           LATERAL (SELECT low + (seqmax / 2 - low / 2) / seqincrement * seqincrement) half(high)
      WHERE seqmax = start - 1 AND peer_sequences[n] = start AND (seqrelid = ANY (_skipping)) IS NOT TRUE
        AND NOT ${code}.feeds_others(seqrelid)
        -- One that no moving column owns may have any user.
        AND (${movesWhole} OR EXISTS (SELECT FROM pg_depend WHERE (classid, objid, refclassid) = ('pg_class'::regclass, seqrelid, classid)
                                        AND refobjid = ANY (${tables}))));
    DELETE FROM ${move}.loans;
    INSERT INTO ${move}.loans SELECT name, _epoch, was.place, was.called, s.place
    FROM ${code}.shift_sequences(_shifts) was JOIN unnest(_shifts) s USING (name);
  END IF;
  RETURN ARRAY(SELECT l FROM ${move}.loans l WHERE lent_at = _epoch);
END $switchback$;

-- Committed before the values are used, so that an old store which is restored from before the loan steps over them.
CREATE FUNCTION ${code}.note_loans(_epoch bigint, _loans text) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF ${code}.is_closed_between(0, _epoch - 1) THEN
    DELETE FROM ${move}.loans WHERE returned_at < _epoch;
    INSERT INTO ${move}.loans SELECT name, lent_at, place, called, high, NULL, (SELECT token FROM ${code}.running)
    FROM unnest(_loans::${move}.loans[]) WHERE pg_sequence_last_value(name::regclass) IS NULL ON CONFLICT DO NOTHING;
    PERFORM ${code}.note_sequences(0, ARRAY(
      SELECT high FROM ${code}.blocks() LEFT JOIN unnest(_loans::${move}.loans[]) l USING (name) ORDER BY n));
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.borrow_sequences(_epoch bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF ${code}.is_closed_between(0, _epoch - 1) THEN
    PERFORM ${code}.shift_sequences(ARRAY(
      SELECT ROW(name, start, start, place, called)::${code}.shift
      FROM ${move}.loans JOIN ${code}.blocks() USING (name) WHERE lent_at = _epoch));
  END IF;
END $switchback$;

-- A value that the application has set goes back too, as a loan that begins and ends at this epoch. One from the block
-- moves the block up to just past its high. Only a whole database does that for a value which it may merely have drawn.
CREATE FUNCTION ${code}.give_back_sequences(_epoch bigint) RETURNS text LANGUAGE plpgsql AS $switchback$
DECLARE
  _shifts ${code}.shift[];
BEGIN
  IF ${code}.is_closed_between(_epoch, _epoch) THEN
    UPDATE ${move}.loans l SET place = was.place, called = was.called, returned_at = _epoch
    FROM ${code}.shift_sequences(ARRAY(
      SELECT ROW(name, place, high, start, false)::${code}.shift
      FROM ${code}.borrowed JOIN ${code}.blocks() USING (name))) was
    WHERE was.name = l.name;
    _shifts := ARRAY(
      SELECT ROW(name, at, at, CASE WHEN at < start THEN start ELSE at + gap END, false)::${code}.shift
      FROM ${code}.blocks() b JOIN pg_sequence ON seqrelid = name::regclass, ${code}.place_of(name) at,
        LATERAL (SELECT least((most - greatest(at, 0)) / 4, greatest(1000000000, at)) / seqincrement * seqincrement) g(gap)
      WHERE (at < start OR gap / seqincrement >= 1000000
                           AND at::numeric - start > CASE WHEN ${movesWhole} THEN 0 ELSE least(100000000, (most - start) / 8) END)
        AND NOT EXISTS (SELECT FROM ${code}.borrowed l WHERE l.name = b.name AND at BETWEEN place AND high));
    INSERT INTO ${move}.loans
    SELECT name, _epoch, was.place, was.called, s.place - 1, _epoch FROM ${code}.shift_sequences(_shifts) was JOIN unnest(_shifts) s USING (name)
    ON CONFLICT (name) DO UPDATE SET (lent_at, place, called, high, returned_at) = (_epoch, excluded.place, excluded.called, excluded.high, _epoch);
    PERFORM ${code}.raise_blocks(ARRAY(
      SELECT ROW(name, high + 1, seqmax)::${move}.raised_blocks
      FROM ${move}.loans JOIN pg_sequence ON seqrelid = name::regclass WHERE lent_at = _epoch))
    WHERE FOUND;
    -- Or the old store's next readmit would step over the loan again, and a lower loan would count as outgrown.
    UPDATE ${move}.links SET peer_sequences = ARRAY(
      SELECT CASE WHEN returned_at = _epoch AND (high = peer_sequences[n] OR lent_at = _epoch AND place < peer_sequences[n])
                  THEN place - (NOT called)::integer ELSE peer_sequences[n] END
      FROM ${code}.blocks() LEFT JOIN ${move}.loans USING (name) ORDER BY n)
    WHERE EXISTS (SELECT FROM ${move}.loans WHERE returned_at = _epoch);
  END IF;
  RETURN ARRAY(SELECT l FROM ${move}.loans l WHERE returned_at = _epoch);
END $switchback$;

CREATE FUNCTION ${code}.take_back_sequences(_epoch bigint, _loans text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _shifts ${code}.shift[];
BEGIN
  IF ${code}.is_closed_between(0, _epoch) THEN
    WITH ended AS (
      DELETE FROM ${move}.loans l USING unnest(_loans::${move}.loans[]) back
      WHERE (l.name, l.lent_at) = (back.name, back.lent_at) AND back.lent_at < _epoch RETURNING back.*),
    -- The new store has declined this epoch. The row stays, so that a late call lends nothing again.
    unused AS (
      UPDATE ${move}.loans l SET returned_at = _epoch FROM unnest(_loans::${move}.loans[]) back
      WHERE (l.name, l.lent_at, l.high) = (back.name, back.lent_at, back.high) AND back.lent_at = _epoch AND l.returned_at IS NULL
      RETURNING back.*)
    SELECT array_agg(ROW(name, high, high, place, called)::${code}.shift) INTO _shifts FROM (TABLE ended UNION ALL TABLE unused) back;
    -- The row makes this happen once. A table that stays may have drawn since, so its sequence only rises.
    WITH taken AS (
      INSERT INTO ${move}.loans AS l SELECT * FROM unnest(_loans::${move}.loans[]) WHERE lent_at = _epoch
      ON CONFLICT (name) DO UPDATE SET lent_at = _epoch WHERE l.lent_at < _epoch RETURNING name)
    SELECT _shifts || array_agg(ROW(name, seqmin, CASE WHEN ${code}.feeds_others(seqrelid) THEN place - 1 ELSE seqmax END, place, called)::${code}.shift)
    INTO _shifts
    FROM taken JOIN unnest(_loans::${move}.loans[]) USING (name) JOIN pg_sequence ON seqrelid = name::regclass
    WHERE place BETWEEN seqmin AND seqmax;
    PERFORM ${code}.shift_sequences(_shifts);
  END IF;
END $switchback$;

-- The new store turns to its block once a loan is half used, or the old store has given out a value beyond it.
CREATE FUNCTION ${code}.end_outgrown_loans() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _s record;
BEGIN
  IF NOT EXISTS (SELECT FROM ${code}.borrowed) THEN
    RETURN;
  END IF;
  FOR _s IN
    DELETE FROM ${code}.borrowed l USING ${move}.links, unnest(${sequences}, peer_sequences, ${code}.sequences()) s(name, in_old, here)
    WHERE s.name = l.name AND (in_old > high OR here > place / 2 + high / 2)
    RETURNING l.name
  LOOP
    PERFORM setval(name, start) FROM ${code}.blocks()
    WHERE name = _s.name AND (pg_sequence_last_value(name::regclass) >= start) IS NOT TRUE;
  END LOOP;
END $switchback$;
