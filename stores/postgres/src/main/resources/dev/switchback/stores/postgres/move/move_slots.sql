-- How the new store notices a commit that it has lost. The old store may have taken that transaction, whose locks are
-- gone, so the next writer would miss it. A sealed transaction therefore leaves its xid in a slot, where an aborted one
-- stops the link's writers until the resolver has rolled it forward or found that it never landed. The xid is negated
-- if the transaction prepares, since then it cannot be lost, and a slot is 0 once there is no doubt.
--
-- A server's links share its slots, since each that is read stays locked until the commit. Slot 0 counts those in use.
-- They mean something only in the run that wrote them, and each readmit empties its link's.

-- name: functions
-- They last as long as the move, so the planner may look them up. It calls the second function for each statement, and the first once for a session.
CREATE FUNCTION ${code}.find_slots() RETURNS oid[] LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ARRAY(SELECT to_regclass(concat(${moveName}, '.slot_', n))::oid FROM generate_series(0, ${mostSlots}) n);
END $switchback$;
CREATE FUNCTION ${code}.slots() RETURNS oid[] LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  RETURN ${code}.find_slots();
END $switchback$;

CREATE FUNCTION ${code}.slot(_number integer) RETURNS regclass LANGUAGE sql STABLE AS $switchback$
  SELECT (${code}.slots())[_number + 1]::regclass
$switchback$;

CREATE FUNCTION ${code}.in_slot(_number integer) RETURNS bigint LANGUAGE sql AS $switchback$
  SELECT coalesce(pg_sequence_last_value(${code}.slot(_number)), 0)
$switchback$;

-- What a slot holds. keep_locks sets its second bit. The first means nothing, though release 0.7 set it.
CREATE FUNCTION ${code}.slot_entry(_xid bigint, _link integer) RETURNS bigint IMMUTABLE RETURN _xid * 4096 + _link * 4;
CREATE FUNCTION ${code}.xid_in(_entry bigint) RETURNS bigint IMMUTABLE RETURN _entry >> 12;
CREATE FUNCTION ${code}.link_in(_entry bigint) RETURNS integer IMMUTABLE RETURN (_entry & 4095)::integer >> 2;
CREATE FUNCTION ${code}.keeps_locks(_entry bigint) RETURNS boolean IMMUTABLE RETURN _entry & 2 = 2;

CREATE FUNCTION ${code}.slots_of(_link integer) RETURNS TABLE (number integer, xid bigint, keeps_locks boolean) LANGUAGE sql AS $switchback$
  SELECT n, ${code}.xid_in(entry), ${code}.keeps_locks(entry) FROM generate_series(1, ${code}.in_slot(0)::integer) n, ${code}.in_slot(n) entry
  WHERE entry <> 0 AND ${code}.link_in(entry) = _link
$switchback$;

-- A slot from a dump may hold a number that this server has given to no transaction. That counts as a lost one.
CREATE FUNCTION ${code}.status_of(_xid bigint) RETURNS text LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN pg_xact_status(_xid::text::xid8);
EXCEPTION WHEN invalid_parameter_value THEN
  RETURN 'aborted';
END $switchback$;

-- The same for a loop over the slots, without a savepoint for each. The server knows every number below _given.
CREATE FUNCTION ${code}.status_of(_xid bigint, _given bigint) RETURNS text LANGUAGE sql AS $switchback$
  SELECT CASE WHEN _xid < _given THEN pg_xact_status(_xid::text::xid8) ELSE ${code}.status_of(_xid) END
$switchback$;
CREATE FUNCTION ${code}.given_xids() RETURNS bigint LANGUAGE sql STABLE AS $switchback$
  SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint
$switchback$;

CREATE FUNCTION ${code}.is_lost(_xid bigint) RETURNS boolean LANGUAGE sql AS $switchback$
  SELECT CASE WHEN _xid > 0 THEN ${code}.status_of(_xid) IS NOT DISTINCT FROM 'aborted' ELSE false END
$switchback$;

-- Each slot that is read takes a lock from the server's shared table. A burst fills many, which slows every transaction and so fills more.
-- So this holds a transaction id below which no slot has a lost one, or 0. If none has been aborted since, the slots need not be read.
-- That stays true, since all below it have ended. A transaction that keeps its locks has not, and so holds this at 0.
CREATE SEQUENCE ${code}.whole_below MINVALUE 0;

-- Readers and seals call it under different search paths, and each would have it planned again.
CREATE FUNCTION ${code}.none_is_lost() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $switchback$
DECLARE
  _count integer := ${code}.in_slot(0);
  _from bigint;
  _given bigint;
BEGIN
  IF _count <= ${fewSlots} OR current_setting('transaction_isolation') NOT LIKE 'read%committed' THEN
    RETURN false;
  END IF;
  _from := pg_sequence_last_value(${wholeBelow});
  _given := ${code}.given_xids();
  IF (_from > 0 AND _given - _from BETWEEN 0 AND 16 * _count) IS NOT TRUE THEN
    RETURN false;
  END IF;
  FOR _step IN 0 .. _given - _from - 1 LOOP
    IF pg_xact_status((_from + _step)::text::xid8) = 'aborted' THEN
      RETURN false;
    END IF;
  END LOOP;
  RETURN true;
END $switchback$;

-- For a seal that has found none lost, and knew before it looked that all below _ended had ended. Undoing the block frees the lock.
CREATE FUNCTION ${code}.note_none_lost(_ended bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM setval(${wholeBelow}, _ended) WHERE pg_try_advisory_xact_lock(${slotLocks}, ${wholeBelow}::regclass::integer);
  RAISE SQLSTATE 'SB000';
EXCEPTION WHEN SQLSTATE 'SB000' THEN
  NULL;
END $switchback$;

-- How many commits the server has rolled forward. Any link's may have been read, so they share the count.
CREATE FUNCTION ${code}.gaps(_link integer) RETURNS bigint LANGUAGE sql AS $switchback$
  SELECT coalesce(pg_sequence_last_value(${gapsName}), 0)
$switchback$;

-- For a transaction that has written this link's records, or with a null _link none. _gaps is from before its first read.
-- The slots come first, since release counts a gap before it empties one. Another link's count only while it is mirrored.
CREATE FUNCTION ${code}.require_none_missed(_link integer, _gaps bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _ended bigint := pg_snapshot_xmin(pg_current_snapshot())::text;
  _given bigint := ${code}.given_xids();
  _is_whole boolean := true;
  _entry bigint;
  _xid bigint;
  _status text;
  _beside integer;
  _ignored text;
BEGIN
  FOR _number IN 1 .. CASE WHEN ${code}.none_is_lost() THEN 0 ELSE ${code}.in_slot(0) END LOOP
    _entry := ${code}.in_slot(_number);
    _xid := ${code}.xid_in(_entry);
    CONTINUE WHEN _xid <= 0;
    _status := ${code}.status_of(_xid, _given);
    CONTINUE WHEN (_status = 'aborted' OR _status = 'in progress' AND ${code}.keeps_locks(_entry) AND ${code}.link_in(_entry) = _link) IS NOT TRUE;
    _is_whole := false;
    -- A holder that is refused empties its slot and then rolls back, and may have done both since the slot was read.
    CONTINUE WHEN ${code}.xid_in(${code}.in_slot(_number)) <> _xid;
    IF ${code}.link_in(_entry) = _link THEN
      PERFORM ${code}.refuse_for_doubt();
    END IF;
    IF EXISTS (SELECT FROM ${code}.valid_fences WHERE slice = ${code}.link_in(_entry) * ${buckets} AND NOT alone) THEN
      _beside := ${code}.link_in(_entry);
    END IF;
  END LOOP;
  IF _is_whole AND ${code}.in_slot(0) > ${fewSlots} AND NOT current_setting('transaction_read_only')::boolean
     AND _ended > coalesce(pg_sequence_last_value(${wholeBelow}), 0) + 8 THEN
    _ignored := ${code}.note_none_lost(_ended);
  END IF;
  IF _beside IS NOT NULL THEN
    PERFORM ${code}.require_bystander(_beside);
  END IF;
  IF ${code}.gaps(_link) IS DISTINCT FROM _gaps THEN
    RAISE serialization_failure USING MESSAGE = 'switchback: it may have missed a commit that was completed late',
      HINT = 'Retry the transaction.';
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.refuse_for_doubt() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE serialization_failure USING MESSAGE = 'switchback: an earlier commit is in doubt', HINT = 'Retry the transaction.';
END $switchback$;

-- The writers of an old shard that has fallen silent must leave slots for the other links. So each needs one of its link's permits.
CREATE FUNCTION ${code}.take_permit(_link integer, _xid bigint) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  FOR _step IN 1 .. ${slotsOfALink} LOOP
    IF pg_try_advisory_xact_lock(${permitLocks} + _link * ${mostPermits} + (abs(_xid) + _step) % ${slotsOfALink}) THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $switchback$;

-- The last act of a seal. A lost transaction has given up its slot's lock, so the checks follow the locking. One that
-- is known to be lost is not locked at all, since the resolver needs that lock.
CREATE FUNCTION ${code}.take_slot(_link integer, _xid bigint, _gaps bigint) RETURNS void
LANGUAGE plpgsql AS $switchback$
DECLARE
  _number integer := 0;
  _given bigint := ${code}.given_xids();
  _has_permit boolean := ${code}.take_permit(_link, _xid);
  _none_is_lost boolean := ${code}.none_is_lost();
  _slot regclass;
  _last bigint;
  _pauses integer := 0;
  _ignored text;
BEGIN
  LOOP
    _number := _number + 1;
    _slot := ${code}.slot(_number);
    IF _slot IS NULL OR NOT _has_permit THEN
      _pauses := _pauses + 1;
      IF _pauses > 500 THEN
        RAISE serialization_failure USING MESSAGE = 'switchback: too many commits are waiting for the old store',
          HINT = 'Retry the transaction.';
      END IF;
      _number := 0;
      _ignored := concat(${code}.require_none_missed(_link, _gaps), pg_sleep(0.002));
      _has_permit := _has_permit OR ${code}.take_permit(_link, _xid);
      _none_is_lost := ${code}.none_is_lost();
      CONTINUE;
    END IF;
    IF NOT _none_is_lost THEN
      _last := ${code}.xid_in(${code}.in_slot(_number));
      CONTINUE WHEN _last > 0 AND ${code}.status_of(_last, _given) IN ('in progress', 'aborted');
    END IF;
    CONTINUE WHEN NOT pg_try_advisory_xact_lock(${slotLocks}, _slot::integer);
    _last := ${code}.xid_in(${code}.in_slot(_number));
    EXIT WHEN (_last > 0 AND ${code}.status_of(_last, _given) = 'aborted') IS NOT TRUE;
  END LOOP;
  WHILE ${code}.in_slot(0) < _number LOOP
    _ignored := ${code}.count_up(${code}.slot(0), 1);
  END LOOP;
  _ignored := ${code}.require_none_missed(_link, _gaps);
  _ignored := concat(set_config(${sealedIn}, _slot::oid::text, true), setval(_slot, ${code}.slot_entry(_xid, _link)));
END $switchback$;

-- Lowers the count after a burst. It holds the count's lock and those of the slots that it gives up, so whoever has a
-- slot above the new count takes it afterwards, and raises the count again. It leaves room, so as to run seldom.
CREATE FUNCTION ${code}.give_up_idle_slots() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _count integer := ${code}.in_slot(0);
  _given bigint := ${code}.given_xids();
  _wanted integer := 2;
BEGIN
  IF _count <= 2 * _wanted OR current_setting('transaction_read_only')::boolean THEN
    RETURN;
  END IF;
  SELECT _wanted + coalesce(max(n), 0) INTO _wanted FROM generate_series(1, _count) n, ${code}.xid_in(${code}.in_slot(n)) xid
  WHERE xid <> 0 AND ${code}.status_of(abs(xid), _given) IN ('in progress', CASE WHEN xid > 0 THEN 'aborted' END);
  IF _count <= 2 * _wanted OR NOT pg_try_advisory_xact_lock(${slotLocks}, ${code}.slot(0)::integer) THEN
    RETURN;
  END IF;
  _count := ${code}.in_slot(0);
  WHILE _count > _wanted LOOP
    EXIT WHEN NOT pg_try_advisory_xact_lock(${slotLocks}, ${code}.slot(_count)::integer);
    EXIT WHEN ${code}.is_lost(${code}.xid_in(${code}.in_slot(_count)));
    _count := _count - 1;
  END LOOP;
  -- Seals may wait for these locks, and a restart voids every slot.
  PERFORM set_config('synchronous_commit', 'off', true), setval(${code}.slot(0), _count);
END $switchback$;

-- The slot of this transaction, if it is sealed. Any role can make that setting, but only a seal leaves its own xid in a slot.
CREATE FUNCTION ${code}.own_slot() RETURNS regclass LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN (
    SELECT c.oid FROM pg_class c JOIN pg_locks l ON (l.classid, l.objid, l.objsubid) = (${slotLocks}, c.oid, 2)
    WHERE c.oid = nullif(current_setting(${sealedIn}, true), '')::oid AND c.relnamespace = ${moveName}::regnamespace
      AND c.relname ~ '^slot_[1-9]\d*$' AND l.pid = pg_backend_pid() AND l.mode = 'ExclusiveLock'
      AND NOT ${code}.is_lost(${code}.xid_in(pg_sequence_last_value(c.oid))));
END $switchback$;

-- After the old store's no, and before the rollback.
CREATE FUNCTION ${code}.unseal() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM setval(${code}.own_slot(), 0);
END $switchback$;

-- The link is closed and reconciled, so it has every commit that the old store has. One that was lost has come without its NOTIFYs.
-- A slot that names it and is not lost may be going to another link's seal.
CREATE FUNCTION ${code}.empty_slots(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _held record;
BEGIN
  -- It may come from a dump of a server that had given out more.
  PERFORM setval(${wholeBelow}, 0);
  PERFORM nextval(${gapsName}) FROM ${code}.slots_of(_link) WHERE ${code}.is_lost(xid);
  FOR _held IN SELECT * FROM ${code}.slots_of(_link) WHERE xid > 0 AND ${code}.status_of(xid) <> 'committed' LOOP
    PERFORM pg_advisory_xact_lock(${slotLocks}, ${code}.slot(_held.number)::integer);
    PERFORM setval(${code}.slot(number), 0) FROM ${code}.slots_of(_link) WHERE (number, xid) = (_held.number, _held.xid);
  END LOOP;
END $switchback$;

-- The name has the holder's process, which a prepared transaction outlives, and for how long that may be silent.
CREATE FUNCTION ${code}.prepared_name(_link integer, _run bigint, _xid bigint, _hold_millis integer) RETURNS text
LANGUAGE sql STABLE AS $switchback$
  SELECT concat(${preparedPrefix}, _link, ':', pg_backend_pid(), ':', _run, ':', _xid, ':', _hold_millis)
$switchback$;

-- One is an orphan when a held one would be lost: its holder has gone, or has been silent for too long. A session that
-- has gone on to other work is not silent, so its signs of life count only for a minute.
-- While it has a holder, its age is that silence, less the time that it is given for its size.
-- The list of sessions is read second, and afresh, or it might lack a holder that has just connected. It reads no view,
-- which pg_dump forbids in its session.
CREATE FUNCTION ${code}.prepared(_link integer)
RETURNS TABLE (gid text, owner name, run bigint, xid bigint, millis bigint, is_orphan boolean)
LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM pg_stat_clear_snapshot();
  RETURN QUERY
    SELECT p.gid, pg_get_userbyid(ownerid), split_part(p.gid, ':', 5)::bigint, split_part(p.gid, ':', 6)::bigint,
           greatest(0, coalesce(silent_millis - (hold_millis - ${holdMillis}),
                                extract(epoch FROM clock_timestamp() - p.prepared) * 1000))::bigint,
           (silent_millis <= hold_millis) IS NOT TRUE
    FROM pg_prepared_xact() p,
      LATERAL (SELECT coalesce(nullif(split_part(p.gid, ':', 7), '')::integer, ${holdMillis}) AS hold_millis, (
        SELECT extract(epoch FROM clock_timestamp()
                                  - least(greatest(p.prepared, holder.state_change), p.prepared + interval '1 min')) * 1000
        FROM pg_stat_get_activity(split_part(p.gid, ':', 4)::integer) holder
        WHERE (holder.backend_start > p.prepared) IS NOT TRUE) AS silent_millis) times
    WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND p.gid ~ '^[^:]*:[^:]*(:\d{1,9}){2}(:\d{1,18}){2}(:\d{1,6})?$'
      AND starts_with(p.gid, concat(${preparedPrefix}, _link, ':'));
END $switchback$;

-- Whether a sealed transaction has lost its holder. Its client may have heard that the outcome is unknown, so the link
-- answers nobody until the resolver has finished it. The statement that reads must take its snapshot after this.
CREATE FUNCTION ${code}.has_orphan(_link integer) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _entry bigint;
  _xid bigint;
  _lost boolean := false;
  _preparing boolean := false;
BEGIN
  IF ${code}.none_is_lost() THEN
    IF NOT EXISTS (SELECT FROM pg_prepared_xact() WHERE starts_with(gid, concat(${preparedPrefix}, _link, ':'))) THEN
      RETURN false;
    END IF;
  END IF;
  FOR _number IN 1 .. ${code}.in_slot(0) LOOP
    _entry := ${code}.in_slot(_number);
    CONTINUE WHEN ${code}.link_in(_entry) <> _link;
    _xid := ${code}.xid_in(_entry);
    IF ${code}.keeps_locks(_entry) THEN
      _lost := _lost OR ${code}.status_of(_xid) IN ('in progress', 'aborted') IS TRUE;
    -- None from there on has ended. One from before a dump may not even have begun, and is an error to ask about.
    ELSIF abs(_xid) >= ${code}.given_xids() THEN
      _preparing := _preparing OR _xid < 0;
    ELSIF _xid < 0 THEN
      _preparing := _preparing OR pg_xact_status((-_xid)::text::xid8) IS NOT DISTINCT FROM 'in progress';
    ELSE
      _lost := _lost OR _xid > 0 AND pg_xact_status(_xid::text::xid8) IS NOT DISTINCT FROM 'aborted';
    END IF;
  END LOOP;
  IF NOT (_lost OR _preparing) THEN
    RETURN false;
  ELSIF NOT EXISTS (
    SELECT FROM ${move}.fences f
    WHERE slice BETWEEN _link * ${buckets} AND (_link + 1) * ${buckets} - 1 AND authority AND NOT alone
      AND f.boot = (SELECT token FROM ${state}.boot WHERE started_at = pg_postmaster_start_time()))
  THEN
    RETURN false;
  END IF;
  RETURN _lost OR EXISTS (SELECT FROM ${code}.prepared(_link) WHERE is_orphan);
END $switchback$;

CREATE FUNCTION ${code}.require_no_orphan(_link integer) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $switchback$
BEGIN
  IF ${code}.has_orphan(_link) THEN
    PERFORM ${code}.refuse_for_doubt();
  END IF;
END $switchback$;

-- Those that are sealed and have not ended, and the lost ones, which during a readmit are left to that. A transaction
-- goes from its slot to the prepared ones, so they are read in that order.
CREATE TYPE ${code}.unended AS (link integer, run bigint, xid bigint, state text, millis bigint, slot integer);
CREATE FUNCTION ${code}.in_flight(_links integer[]) RETURNS SETOF ${code}.unended
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET jit = off AS $switchback$
DECLARE
  _served ${move}.links[] := ARRAY(
    SELECT l FROM ${move}.links l WHERE link = ANY (_links) AND NOT reconciling
      AND EXISTS (SELECT FROM ${code}.valid_fences f WHERE f.link = l.link AND NOT alone OFFSET 0));
  _given bigint := ${code}.given_xids();
  _slotted ${code}.unended[];
  _gids text[];
BEGIN
  _slotted := ARRAY(
    WITH slotted AS MATERIALIZED (
      SELECT n, entry, xid, ${code}.status_of(abs(xid), _given) AS status
      FROM generate_series(1, ${code}.in_slot(0)::integer) n, ${code}.in_slot(n) entry, ${code}.xid_in(entry) xid
      WHERE entry <> 0 AND ${code}.link_in(entry) = ANY (_links))
    SELECT ROW(l.link, l.admitted_at, abs(s.xid), CASE WHEN status = 'aborted' OR ${code}.keeps_locks(entry) THEN 'LOST' ELSE 'OPEN' END, 0, n)::${code}.unended
    FROM slotted s JOIN unnest(_served) l ON l.link = ${code}.link_in(entry)
    WHERE status = 'in progress' OR status = 'aborted' AND s.xid > 0 ORDER BY n);
  _gids := ARRAY(SELECT gid FROM pg_prepared_xact() WHERE starts_with(gid, ${preparedPrefix}));
  RETURN QUERY
    WITH prepared AS (
      SELECT link, p.* FROM (SELECT link FROM unnest(_links) link
                             WHERE EXISTS (SELECT FROM unnest(_gids) gid WHERE starts_with(gid, concat(${preparedPrefix}, link, ':'))) OFFSET 0) l,
        ${code}.prepared(link) p)
    SELECT p.link, p.run, p.xid, 'PREPARED', p.millis, 0 FROM prepared p
    UNION ALL
    SELECT * FROM unnest(_slotted) s WHERE NOT EXISTS (SELECT FROM prepared p WHERE (p.link, p.run, p.xid) = (s.link, s.run, s.xid));
END $switchback$;

-- A resolver's look, in a transaction of its own.
CREATE FUNCTION ${code}.unended_in(_links integer[]) RETURNS SETOF ${code}.unended LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN QUERY SELECT * FROM ${code}.in_flight(_links);
  PERFORM ${code}.give_up_idle_slots();
END $switchback$;

-- As an agent of release 0.7 asks.
CREATE FUNCTION ${code}.unfinished(_link integer)
RETURNS TABLE (run bigint, xid bigint, state text, millis bigint, slot integer) LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN QUERY SELECT u.run, u.xid, u.state, u.millis, u.slot FROM ${code}.unended_in(ARRAY[_link]) u;
END $switchback$;

-- Whether it is still lost, as it then stays until this transaction ends. One that keeps its locks gives way to this wait.
CREATE FUNCTION ${code}.lock_lost(_link integer, _run bigint, _xid bigint, _number integer) RETURNS boolean
LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${carrierLock});
  IF ${code}.xid_in(${code}.in_slot(_number)) <> _xid THEN
    RETURN false;
  END IF;
  PERFORM pg_advisory_xact_lock(${slotLocks}, ${code}.slot(_number)::integer);
  RETURN EXISTS (SELECT FROM ${code}.in_flight(ARRAY[_link]) u
    WHERE (u.run, u.xid, u.slot, u.state) = (_run, _xid, _number, 'LOST'));
END $switchback$;

-- It stores no misfit, since that would read as absent. What the transaction's triggers did is among the records.
CREATE FUNCTION ${code}.roll_forward(_link integer, _run bigint, _xid bigint, _number integer, _parcel ${code}.parcel)
RETURNS text LANGUAGE plpgsql ${pinned} SET lock_timeout = '500ms' AS $switchback$
#variable_conflict use_column
DECLARE
  _items ${code}.item[];
  _reason text;
  _undoing text;
BEGIN
  IF NOT ${code}.lock_lost(_link, _run, _xid, _number) THEN
    RETURN NULL;
  END IF;
  PERFORM set_config(${landing}, 'on', true);
  _items := ARRAY(SELECT i FROM unnest(${code}.unpack(_parcel)) i, LATERAL (SELECT (i.key).*) k
                  WHERE i.epoch > 0 AND NOT EXISTS (
                    SELECT FROM ${state}.versions t
                    WHERE ${versionMatches}
                      AND NOT ${code}.is_higher(i.epoch, i.counter, t.epoch, t.counter) OFFSET 0));
  _reason := CASE WHEN _items <> '{}' THEN (${code}.store_whole(_link, _items, 'alone', NULL)).reason END;
  -- Only on need, since lending locks the tables while the store serves.
  _undoing := CASE WHEN _reason IS NOT NULL THEN ${code}.lend_values(_parcel) END;
  IF _undoing <> '' THEN
    _reason := (${code}.store_whole(_link, _items, 'alone', NULL)).reason;
    EXECUTE _undoing;
  END IF;
  PERFORM ${code}.keep_added(_parcel, _items) WHERE _reason IS NULL;
  RETURN _reason;
END $switchback$;

-- In a transaction of its own, after that of the roll forward has committed.
CREATE FUNCTION ${code}.release_slot(_link integer, _run bigint, _xid bigint, _number integer, _rolled_forward boolean)
RETURNS void LANGUAGE plpgsql SET lock_timeout = '500ms' AS $switchback$
BEGIN
  IF ${code}.lock_lost(_link, _run, _xid, _number) THEN
    IF _rolled_forward THEN
      PERFORM nextval(${gapsName}), ${code}.turn_gate();
    END IF;
    PERFORM setval(${code}.slot(_number), 0);
  END IF;
END $switchback$;

-- As a restart would, it leaves no transaction past the fences. It ends the run, since the controllers readmit each only once.
CREATE FUNCTION ${code}.ask_for_readmit(_link integer, _run bigint, _xid bigint, _number integer) RETURNS void
LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.lock_fences(250);
  IF ${code}.lock_lost(_link, _run, _xid, _number) THEN
    DELETE FROM ${state}.boot;
  END IF;
END $switchback$;

-- Before the commit of a session whose own SQL notifies. The old store notes that for the gate of cutover.
-- The new one refuses it beside a session that could not be told of its loss. See move_listeners.sql.
CREATE OR REPLACE FUNCTION ${sql}.note_notifying() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NOT NULL AND NOT current_setting('transaction_read_only')::boolean THEN
    IF (CASE WHEN NOT ${isOld} AND NOT pg_has_role('pg_signal_backend', 'USAGE') THEN EXISTS (
          SELECT FROM pg_stat_activity JOIN pg_roles r ON r.oid = usesysid
          WHERE datname = current_database() AND pid <> pg_backend_pid() AND NOT rolsuper AND NOT pg_has_role(r.oid, 'USAGE')) END) THEN
      RAISE feature_not_supported USING HINT = format('Run in the new store: GRANT pg_signal_backend TO %I.', current_user),
        MESSAGE = 'switchback: this session notifies, and if its commit were broken off the agents could not end the listeners that had missed that';
    END IF;
    PERFORM setval(noted, 1) FROM to_regclass(${moveName} || '.has_notified') noted WHERE pg_sequence_last_value(noted) IS NULL;
  END IF;
END $switchback$;
GRANT EXECUTE ON FUNCTION ${sql}.note_notifying TO PUBLIC;

-- name: on_activation
-- Up to release 0.6 each link had slots of its own. The tables are locked, so only lost commits are left in those. They stay
-- as they are, for calls that are still running the earlier functions.
DO $switchback$
DECLARE
  _entry bigint;
BEGIN
  IF to_regprocedure(${oldCodeName} || '.in_slot(integer, integer)') IS NULL OR to_regproc(${codeName} || '.slot_entry') IS NULL THEN
    RETURN;
  END IF;
  FOR _entry IN
    WITH earlier AS MATERIALIZED (
      SELECT oid, split_part(relname, '_', 2)::integer AS link FROM pg_class
      WHERE relnamespace = ${moveName}::regnamespace AND relname ~ '^slot_\d+_[1-9]\d*$')
    SELECT ${code}.slot_entry(xid, link) FROM earlier, pg_sequence_last_value(oid) xid WHERE ${code}.is_lost(xid)
  LOOP
    IF setval(${code}.slot(${code}.count_up(${code}.slot(0), 1)::integer), _entry) IS NULL THEN
      RAISE SQLSTATE 'SB503' USING MESSAGE = 'too many commits are in doubt for the functions to be replaced';
    END IF;
  END LOOP;
END $switchback$;

-- name: look
-- The function takes its snapshots later than this statement, and so the fences are read by another.
SELECT run, xid, state, millis, slot, ${runOfServer}, link FROM ${unended}

-- name: fences
SELECT admitted_at, ARRAY(SELECT epoch FROM ${code}.valid_fences f WHERE f.link = l.link ORDER BY bucket),
       coalesce(pg_sequence_last_value(to_regclass(${moveName} || '.gaps')), 0), ${listenersDue},
       (SELECT note & 1023 FROM pg_sequence_last_value(to_regclass(${moveName} || '.held_up')) note
        WHERE note >> 10 > extract(epoch FROM clock_timestamp()) - 10 AND note & 1023 <> l.link), link
FROM ${move}.links l WHERE link = ANY ((SELECT ?::integer[])::integer[])

-- name: run_of_server
concat(extract(epoch FROM pg_postmaster_start_time()), '/', (SELECT token FROM ${code}.running))

-- name: preparer
SELECT gid, quote_ident(owner) FROM ${code}.prepared(?) WHERE (run, xid) = (?, ?) AND ${runOfServer} = ?
