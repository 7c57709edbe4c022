-- The fences of a move. Each step is a compare-and-set, so a late or repeated call does nothing.

-- name: functions
-- Empty after a restart, until an agent has looked.
CREATE VIEW ${code}.running AS SELECT token FROM ${state}.boot WHERE started_at = pg_postmaster_start_time() AND ${state}.is_at_home(token);

CREATE VIEW ${code}.valid_fences AS SELECT * FROM ${move}.fences WHERE ${fenceIsValid};

CREATE FUNCTION ${code}.has_mirrored_link() RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN EXISTS (SELECT FROM ${move}.fences WHERE NOT alone);
END $switchback$;

-- Routed traffic reads its fences row by row, so this only turns away a call that is still running replaced functions.
CREATE FUNCTION ${code}.epochs() RETURNS bigint[] LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  IF (SELECT generation FROM ${state}.state) <> ${generation} THEN
    RAISE SQLSTATE 'SB410' USING MESSAGE = 'the functions have just been replaced';
  END IF;
  RETURN NULL;
END $switchback$;

CREATE FUNCTION ${code}.require_valid(_link integer) RETURNS void LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  IF NOT EXISTS (SELECT FROM ${code}.valid_fences WHERE slice = _link * ${buckets}) THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the server has restarted, and waits for the controllers to readmit it';
  END IF;
END $switchback$;

-- The application's transactions hold the fence lock shared. Our calls that carry records between the stores hold the carriers' lock
-- shared instead. That one comes first, because a landing may fire a trigger that writes as the application does.
CREATE FUNCTION ${code}.lock_writers(_wait_ms integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM set_config('lock_timeout', _wait_ms::text, true), pg_advisory_xact_lock_shared(${structureLock});
  PERFORM pg_advisory_xact_lock(${carrierLock}), pg_advisory_xact_lock(${fenceLock});
END $switchback$;

-- When a step last asked for the writers' locks, in microseconds. It does not stay in their queue, where keep_locks would see it.
CREATE SEQUENCE ${code}.wanted_at;
CREATE FUNCTION ${code}.micros(_moment timestamptz) RETURNS bigint IMMUTABLE RETURN extract(epoch FROM _moment - 'epoch') * 1000000;
CREATE FUNCTION ${code}.note_wanted() RETURNS bigint RETURN setval(${wantedAt}, ${code}.micros(clock_timestamp()));

-- For a step that changes a fence. The port's transactions hold the gate from their beginning, so it comes first.
CREATE FUNCTION ${code}.lock_fences(_wait_ms integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM set_config('lock_timeout', _wait_ms::text, true), pg_advisory_xact_lock_shared(${structureLock});
  PERFORM ${code}.note_wanted(), ${code}.lock_gate(), ${code}.lock_writers(_wait_ms), ${code}.turn_gate();
END $switchback$;

-- A step may be for several of the server's links. Its epochs are then by slice, with 0 for those that are to stay as they are.
CREATE FUNCTION ${code}.by_slice(_link integer, _by_bucket bigint[]) RETURNS bigint[] IMMUTABLE
RETURN array_fill(0::bigint, ARRAY[_link * ${buckets}]) || _by_bucket;

CREATE FUNCTION ${code}.links_in(_epochs bigint[]) RETURNS integer[] LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ARRAY(SELECT DISTINCT (n - 1) / ${buckets} FROM unnest(_epochs) WITH ORDINALITY e(epoch, n) WHERE epoch > 0);
END $switchback$;

-- A restart ends every transaction but a prepared one, which may have passed a fence that is no longer valid.
CREATE FUNCTION ${code}.is_open_below(_epochs bigint[]) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN EXISTS (SELECT FROM ${move}.fences WHERE authority AND epoch < _epochs[slice + 1]
                   AND (${fenceIsValid} OR EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database())));
END $switchback$;

-- For a step that takes slices to these epochs. No transaction of the application's is past a closed fence, so the step waits for
-- them only if one of the slices is open, and says whether it did. Otherwise the slices may be closed in both stores, and it waits
-- as long as our own calls may take. It then fails with a code that does not have its agent wait for the application.
CREATE FUNCTION ${code}.lock_slices(_wait_ms integer, _epochs bigint[]) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  BEGIN
    PERFORM set_config('lock_timeout', '3s', true), pg_advisory_xact_lock_shared(${structureLock});
    IF NOT ${code}.is_open_below(_epochs) THEN
      PERFORM pg_advisory_xact_lock(${carrierLock});
      -- Another agent may have opened one meanwhile.
      IF NOT ${code}.is_open_below(_epochs) THEN
        RETURN false;
      END IF;
    END IF;
  EXCEPTION WHEN lock_not_available THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'another call of an agent''s has yet to end';
  END;
  PERFORM ${code}.lock_fences(_wait_ms);
  RETURN true;
END $switchback$;

CREATE FUNCTION ${code}.lock_every_slice(_wait_ms integer, _link integer, _epoch bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.lock_slices(_wait_ms, ${code}.by_slice(_link, array_fill(_epoch, ARRAY[${buckets}])));
END $switchback$;

-- The only way for a fence to become valid. It takes only the run that the controllers named, and says if it did.
CREATE FUNCTION ${code}.record_run(_link integer, _epoch bigint, _boot text) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  IF _boot IS DISTINCT FROM (SELECT token FROM ${code}.running) OR EXISTS (SELECT FROM ${move}.fences WHERE link = _link AND epoch >= _epoch) THEN
    RETURN false;
  END IF;
  PERFORM ${code}.doubt_refreshes(_epoch) WHERE NOT EXISTS (SELECT FROM ${move}.fences WHERE boot = _boot);
  -- The server's other links are in doubt from now too, since each may have records or sequence values that this disk lacks.
  UPDATE ${move}.links SET doubt = true WHERE link IN (SELECT link FROM ${move}.fences WHERE boot <> _boot);
  UPDATE ${move}.fences SET boot = _boot WHERE link = _link AND boot <> _boot;
  IF FOUND THEN
    UPDATE ${move}.links SET admitted_at = _epoch WHERE link = _link;
    UPDATE ${state}.boot SET admitted = true;
  END IF;
  RETURN true;
END $switchback$;

-- Until when SQL waits for a readmit that has closed this store while it served, in seconds since 1970.
CREATE SEQUENCE ${code}.reopens_by;

-- Whether an agent waits for one of this session's locks, or for a session that does. The server sees no deadlock in a sleep.
CREATE FUNCTION ${code}.holds_up_an_agent() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM pg_stat_clear_snapshot();
  RETURN pg_backend_pid() IN (
    WITH RECURSIVE awaited(pid) AS (
      SELECT pid FROM pg_stat_activity
      WHERE application_name = 'switchback' AND datname = current_database() AND (wait_event_type = 'Lock' OR state IS NULL)
      UNION
      SELECT unnest(pg_blocking_pids(pid)) FROM awaited)
    TABLE awaited);
END $switchback$;

-- The other store's return must not fail this one's writers. But they hold the fence lock and their rows, so they give way
-- if the readmit needs those. Says whether it has waited.
CREATE FUNCTION ${code}.outwait_readmit(_slices integer[]) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _waited boolean := false;
BEGIN
  WHILE extract(epoch FROM clock_timestamp()) < (SELECT last_value FROM ${code}.reopens_by) AND EXISTS (
    SELECT FROM ${code}.valid_fences f JOIN ${move}.links l USING (link) WHERE slice = ANY (_slices) AND NOT authority AND epoch = readmit)
  LOOP
    -- A writer that the open store would refuse has nothing to wait for.
    PERFORM ${code}.admit_writer(ARRAY(SELECT f FROM ${move}.fences f WHERE slice = ANY (_slices))) WHERE NOT _waited AND NOT ${code}.is_port();
    -- An earlier snapshot would never show the store open.
    IF current_setting('transaction_isolation') NOT LIKE 'read%committed' OR ${code}.holds_up_an_agent() THEN
      RAISE serialization_failure USING MESSAGE = 'switchback: a readmit is under way', HINT = 'Retry the transaction.';
    END IF;
    PERFORM pg_sleep(0.01);
    _waited := true;
  END LOOP;
  RETURN _waited;
END $switchback$;

CREATE FUNCTION ${code}.begin_readmit(_wait_ms integer, _link integer, _epoch bigint, _boot text) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.lock_every_slice(_wait_ms, _link, _epoch);
  IF ${isOld} AND EXISTS (SELECT FROM ${move}.fences WHERE link = _link AND authority AND epoch < _epoch) THEN
    PERFORM setval(${codeName} || '.reopens_by', extract(epoch FROM clock_timestamp() + interval '1 minute')::bigint);
  END IF;
  -- This waits for a clear that has passed its check.
  PERFORM FROM ${move}.links WHERE link = _link FOR UPDATE;
  IF ${code}.record_run(_link, _epoch, _boot) THEN
    UPDATE ${move}.fences SET epoch = _epoch, authority = false, alone = false, stamp = _epoch WHERE link = _link;
    UPDATE ${move}.links SET readmit = _epoch, reconciling = true WHERE link = _link;
  END IF;
END $switchback$;

-- _given is what the other store knows this one's sequences to have given out, which a restore may have taken back.
CREATE FUNCTION ${code}.end_readmit(_link integer, _epoch bigint, _given bigint[], _peer bigint[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _is_in_doubt boolean := (SELECT doubt AND readmit = _epoch AND reconciling FROM ${move}.links WHERE link = _link);
BEGIN
  PERFORM ${code}.require_valid(_link);
  -- A disk may have a new sequence's bound, and not all that was drawn below it.
  INSERT INTO ${move}.newcomers_due
  SELECT DISTINCT relation FROM ${move}.newcomers
  WHERE ${isOld} AND _is_in_doubt AND columns = 'sequence' AND relation <> ALL (${sequences})
  ON CONFLICT DO NOTHING;
  UPDATE ${move}.links SET reconciling = false, doubt = false WHERE link = _link AND readmit = _epoch AND reconciling;
  IF FOUND THEN
    PERFORM ${code}.reconcile_sequences(_link, _given, _peer, _is_in_doubt), ${code}.empty_slots(_link);
    IF EXISTS (SELECT FROM ${move}.newcomers_due) THEN
      PERFORM ${code}.refill_newcomers();
    END IF;
    PERFORM ${code}.put_due_added();
  END IF;
END $switchback$;

-- The old store gains its mirror without closing: the copy, which starts afterwards, covers all that came before.
CREATE FUNCTION ${code}.attach(_wait_ms integer, _link integer, _epoch bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.lock_fences(_wait_ms);
  UPDATE ${code}.valid_fences SET epoch = _epoch, stamp = _epoch, alone = false WHERE link = _link AND alone AND epoch < _epoch;
  IF FOUND THEN
    PERFORM ${code}.note_unreported(_link);
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.close_links(_wait_ms integer, _epochs bigint[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _links integer[] := ${code}.links_in(_epochs);
  _was_open boolean := ${code}.lock_slices(_wait_ms, _epochs);
BEGIN
  IF _was_open AND NOT ${isOld} THEN
    PERFORM ${code}.require_no_late_load(_links);
  END IF;
  -- So that no handoff overtakes a value. The new store must seal what it sends, and has done that beforehand.
  IF _was_open AND ${code}.owes() THEN
    IF ${isOld} THEN
      PERFORM ${code}.send_owed(link, NULL) FROM unnest(_links) link;
    ELSIF EXISTS (SELECT FROM unnest(_links) link WHERE ${code}.owed_of(link, 1) <> '{}') THEN
      RAISE SQLSTATE 'SB503' USING MESSAGE = 'the values of an added column have yet to reach the old store';
    END IF;
  END IF;
  WITH closed AS (
    UPDATE ${code}.valid_fences SET epoch = _epochs[slice + 1], authority = false
    WHERE epoch < _epochs[slice + 1] AND NOT alone RETURNING link)
  SELECT array_agg(DISTINCT link) INTO _links FROM closed;
  PERFORM nextval(${moveName} || '.closings') WHERE _was_open AND _links IS NOT NULL;
  IF _links IS NOT NULL AND ${isOld} THEN
    PERFORM ${code}.note_blocks_opened(link) FROM unnest(_links) link;
    UPDATE ${move}.refreshes SET unsure = true;
  END IF;
END $switchback$;

-- The calls for one link take an epoch for each bucket. An earlier release's functions have only those.
CREATE FUNCTION ${code}.close(_wait_ms integer, _link integer, _epochs bigint[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.close_links(_wait_ms, ${code}.by_slice(_link, _epochs));
END $switchback$;

CREATE FUNCTION ${code}.holds_every_record(_link integer) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (SELECT bool_and(copied) FROM ${move}.ranges WHERE link = _link) IS TRUE AND NOT EXISTS (SELECT FROM ${move}.misfits WHERE link = _link);
END $switchback$;

CREATE FUNCTION ${code}.verified_among(_links integer[]) RETURNS integer[] LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ARRAY(
    SELECT link FROM ${move}.links l
    WHERE (SELECT built AND ${code}.shape() = '' FROM ${move}.move) AND link = ANY (_links)
      AND verdict_fingerprint LIKE (SELECT ${code}.fingerprint() || '%') AND NOT EXISTS (SELECT FROM ${move}.differences d WHERE d.link = l.link));
END $switchback$;

-- A new store that is not fit for a link declines, for good at this epoch, which is what allows the old store to open in its place.
CREATE FUNCTION ${code}.open_links(_wait_ms integer, _epochs bigint[], _occasion text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _links integer[] := ${code}.links_in(_epochs);
  -- Asked before the lock, so that writers do not wait for it.
  _fit integer[] := CASE WHEN ${isOld} OR _occasion <> 'HANDOFF' THEN _links ELSE ${code}.verified_among(_links) END;
  _opened integer[];
BEGIN
  PERFORM ${code}.lock_slices(_wait_ms, _epochs);
  IF ${hasSequences} AND EXISTS (SELECT FROM ${move}.links WHERE doubt) THEN
    RAISE SQLSTATE 'SB425' USING MESSAGE = 'its sequences wait until every shard that it is linked with has been reconciled';
  END IF;
  _fit := ARRAY(SELECT link FROM unnest(_fit) link WHERE ${isOld} OR ${code}.holds_every_record(link));
  -- Its keys and unique rules span the links. They would refuse what another is still sending, or pass a write that clashes with it.
  IF _occasion <> 'HANDOFF' THEN
    PERFORM ${code}.refuse_for_other_links() FROM ${move}.links WHERE doubt AND link <> ANY (_fit);
  END IF;
  IF _occasion = 'CONTRACT' AND NOT _fit @> _links THEN
    RAISE SQLSTATE 'SB409' USING MESSAGE = 'the new store no longer holds every record, so nothing was dropped';
  END IF;
  WITH changed AS (
    UPDATE ${code}.valid_fences
    SET epoch = _epochs[slice + 1], authority = link = ANY (_fit),
        stamp = CASE WHEN link = ANY (_fit) THEN _epochs[slice + 1] ELSE stamp END,
        declined = CASE WHEN link = ANY (_fit) THEN declined ELSE _epochs[slice + 1] END
    WHERE (epoch, authority) < (_epochs[slice + 1], true) AND declined < _epochs[slice + 1] AND NOT alone
      AND link IN (SELECT link FROM ${move}.links WHERE NOT reconciling)
    RETURNING link, authority)
  SELECT array_agg(DISTINCT link) INTO _opened FROM changed WHERE authority;
  IF _opened IS NULL THEN
    RETURN;
  END IF;
  PERFORM ${code}.give_keys() WHERE NOT ${isOld};
  PERFORM ${code}.begin_drawing(link) FROM unnest(_opened) link;
  -- The old store may be behind by then, so it must never be the mirror again.
  IF _occasion = 'CONTRACT' THEN
    PERFORM ${code}.serve_alone(link, _epochs[link * ${buckets} + 1]) FROM unnest(_opened) link;
    -- The other links' sessions seal until the last one is alone.
    PERFORM ${code}.turn_gate();
  ELSIF ${isOld} THEN
    UPDATE ${move}.refreshes SET unsure = false WHERE unsure;
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.open(_wait_ms integer, _link integer, _epochs bigint[], _occasion text) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.open_links(_wait_ms, ${code}.by_slice(_link, _epochs), _occasion);
END $switchback$;

CREATE FUNCTION ${code}.serve_alone(_link integer, _epoch bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  UPDATE ${move}.fences SET epoch = _epoch, stamp = _epoch, authority = true, alone = true WHERE link = _link;
  UPDATE ${move}.links SET reconciling = false, doubt = false WHERE link = _link;
  PERFORM ${code}.begin_drawing(_link);
  DELETE FROM ${move}.outbox WHERE link = _link;
  PERFORM ${code}.break_journal(_link);
  PERFORM ${code}.forget_unfenced(_link);
END $switchback$;

CREATE FUNCTION ${code}.detach(_wait_ms integer, _link integer, _epoch bigint, _boot text) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.lock_every_slice(_wait_ms, _link, _epoch);
  IF ${code}.record_run(_link, _epoch, _boot) THEN
    -- A session that names this store has entered it even if it was closed.
    PERFORM ${code}.note_unreported(_link), ${code}.serve_alone(_link, _epoch), ${code}.turn_gate();
  END IF;
END $switchback$;

-- In the new store: the links whose old shard has shut its readers out, and has nothing else against contract. If this is lost they say so again.
CREATE TABLE ${code}.ready_to_contract (link integer PRIMARY KEY);

-- Gives the server's links that have yet to get so far.
CREATE FUNCTION ${code}.note_ready_to_contract(_link integer) RETURNS SETOF integer LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock});
  INSERT INTO ${code}.ready_to_contract VALUES (_link) ON CONFLICT DO NOTHING;
  RETURN QUERY SELECT link FROM ${move}.fences WHERE NOT alone EXCEPT TABLE ${code}.ready_to_contract ORDER BY 1;
END $switchback$;

CREATE FUNCTION ${code}.contract_links(_wait_ms integer, _epochs bigint[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _links integer[] := ${code}.links_in(_epochs);
BEGIN
  PERFORM ${code}.lock_fences(_wait_ms);
  _links := ARRAY(SELECT link FROM ${code}.valid_fences WHERE link = ANY (_links)
                  GROUP BY link HAVING bool_and(authority AND NOT alone AND epoch <= _epochs[slice + 1]));
  PERFORM ${code}.serve_alone(link, _epochs[link * ${buckets} + 1]) FROM unnest(_links) link;
END $switchback$;

CREATE FUNCTION ${code}.contract(_wait_ms integer, _link integer, _epoch bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.contract_links(_wait_ms, ${code}.by_slice(_link, array_fill(_epoch, ARRAY[${buckets}])));
END $switchback$;

-- A snapshot from before a fence's change cannot write. But routed calls wait for that change, so a long reader must not hold it up.
CREATE FUNCTION ${code}.try_gate() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _patience text := current_setting('lock_timeout');
BEGIN
  PERFORM set_config('lock_timeout', '500ms', true) WHERE _patience::interval < '500ms';
  PERFORM ${code}.lock_gate(), set_config('lock_timeout', _patience, true);
EXCEPTION WHEN lock_not_available THEN
  NULL;
END $switchback$;

-- The move has ended and this store survives. Until these functions are replaced, its links follow an ordinary shard's orders.
CREATE FUNCTION ${code}.raise_fences(_epochs bigint[], _authorities bigint[], _boot text, _close boolean)
RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF EXISTS (SELECT FROM ${code}.valid_fences WHERE epoch < _epochs[1]) THEN
    PERFORM ${code}.try_gate();
  END IF;
  PERFORM pg_advisory_xact_lock(${carrierLock}), pg_advisory_xact_lock(${fenceLock});
  UPDATE ${state}.boot SET admitted = true WHERE token = _boot AND started_at = pg_postmaster_start_time() AND NOT admitted;
  UPDATE ${state}.fences SET epoch = _epochs[slice + 1], authority = _authorities[slice + 1] WHERE epoch < _epochs[slice + 1];
  UPDATE ${move}.fences
  SET epoch = _epochs[1], authority = true, alone = true, boot = coalesce((SELECT token FROM ${code}.running WHERE token = _boot), boot)
  WHERE epoch < _epochs[1];
  PERFORM ${code}.forget_unfenced(link) FROM ${move}.links WHERE (SELECT admitted FROM ${state}.boot WHERE token = _boot);
END $switchback$;

-- The slices that SQL may use now. Above READ COMMITTED a writer locks them, which fails it if its snapshot is old.
-- A reader must not: the lock would give it a transaction id, and it would be settled as a writer, whatever it had seen.
CREATE FUNCTION ${code}.enter_slices(_writing boolean, _slices integer[]) RETURNS ${move}.fences[] LANGUAGE plpgsql AS $switchback$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${fenceLock});
  _open ${move}.fences[];
BEGIN
  IF _writing AND current_setting('transaction_isolation') NOT LIKE 'read%committed' THEN
    PERFORM FROM ${move}.fences WHERE slice = ANY (_slices) FOR SHARE;
  END IF;
  _open := ARRAY(SELECT ROW(f.*)::${move}.fences FROM ${code}.valid_fences f WHERE slice = ANY (_slices) AND authority);
  IF cardinality(_open) < cardinality(_slices) OR _open = '{}' THEN
    IF NOT EXISTS (SELECT FROM ${move}.fences) THEN
      RAISE serialization_failure USING MESSAGE = 'switchback: this transaction began before the move did', HINT = 'Retry it.';
    END IF;
    -- An agent's write goes by the routes, and is sent again.
    IF _writing AND NOT ${code}.is_agent() AND ${code}.outwait_readmit(_slices) THEN
      RETURN ${code}.enter_slices(_writing, _slices);
    END IF;
    RAISE SQLSTATE 'SB421' USING MESSAGE = 'switchback: this server is not open as the authority for the record',
      HINT = CASE WHEN EXISTS (SELECT FROM ${state}.boot WHERE NOT ${state}.is_at_home(token))
        THEN format('It was restored from a dump. If it is a copy that no agent will see, have its owner run: '
                    'SELECT %s.free_this_copy()', ${codeName})
        ELSE 'It belongs on another shard or has moved to another store, or a handoff or readmit is under way.' END;
  END IF;
  RETURN _open;
END $switchback$;

-- name: hold
-- Records still land meanwhile. Under an earlier release's functions they would not, so there nothing is held.
SET LOCAL lock_timeout = ${waitMs};
SET LOCAL idle_in_transaction_session_timeout = ${idleMs};
DO $switchback$ BEGIN
  ${shareStructure}
  IF to_regproc(${codeName} || '.note_wanted') IS NOT NULL THEN
    PERFORM ${code}.note_wanted();
  END IF;
  IF to_regproc(${codeName} || '.lock_gate') IS NOT NULL THEN
    PERFORM ${code}.lock_gate();
  END IF;
  IF to_regproc(${codeName} || '.lock_slices') IS NOT NULL THEN
    ${lockFence}
  END IF;
END $switchback$

-- name: is_valid
boot = (SELECT token FROM ${code}.running)

-- name: standing
SELECT l.readmit, l.reconciling,
       (SELECT count(*) > 0 FROM ${code}.valid_fences WHERE link = l.link) AS valid,
       (SELECT json_agg(f ORDER BY bucket) FROM (SELECT bucket, epoch, authority, alone, declined FROM ${move}.fences WHERE link = l.link) f) AS fences,
       ${code}.sequences()::text AS sequences, coalesce(l.peer_sequences, '{}')::text AS peer_sequences
FROM ${move}.links l WHERE l.link = ${link}

-- name: is_whole
SELECT bool_and(${code}.holds_every_record(link)) IS TRUE FROM ${move}.links

-- name: mirror_epochs
SELECT ARRAY(SELECT CASE WHEN authority THEN 0 ELSE epoch END FROM ${code}.valid_fences WHERE link = ? ORDER BY bucket)

-- name: basis
SELECT CASE WHEN shape = ${code}.shape() THEN ${code}.fingerprint() ELSE 'unsettled' END FROM ${state}.state

-- name: require_basis
UPDATE ${move}.links SET verdict_fingerprint = '' WHERE link = ? AND verdict_fingerprint NOT LIKE '%' || ? RETURNING link

-- name: take_over_fences
-- The old store goes on serving at the epochs that it has, alone until its mirror is attached.
UPDATE ${move}.fences f SET epoch = own.epoch, stamp = own.epoch, authority = true, alone = true,
  boot = coalesce((SELECT token FROM ${state}.boot WHERE admitted AND started_at = pg_postmaster_start_time()), '')
FROM ${state}.fences own WHERE own.slice = f.bucket;
UPDATE ${move}.links SET doubt = NOT EXISTS (SELECT FROM ${code}.valid_fences);

-- name: require_same_shape
-- A column that was added after the gate is in no record, and no other change since then has reached the new store.
DO $switchback$ BEGIN
  IF (SELECT shape <> ${code}.shape() AND (SELECT bool_and(to_regclass(name) IS NOT NULL) FROM unnest(tables) name) FROM ${state}.state) THEN
    RAISE SQLSTATE 'SB409' USING MESSAGE = 'the old tables have a column that the move does not know, or another changed definition, so nothing was dropped; make that change in the new store and undo it here, or run contract --leave-old-store';
  END IF;
END $switchback$;
