-- How the new store notices a commit that it has lost. The old store may have taken that transaction, whose locks are
-- gone, so the next writer would miss it. A sealed transaction therefore leaves its xid in a slot, where an aborted one
-- stops the link's writers until the resolver has rolled it forward or found that it never landed. The xid is negated
-- if the transaction prepares, since then it cannot be lost, and is 0 once there is no doubt. Slot 0 counts the slots
-- that have been used. They mean something only in the run that wrote them, and each readmit empties them.

-- name: functions
-- Each link's slots, in order. They last as long as the move, so the planner may look them up once for a session.
CREATE FUNCTION ${code}.slots() RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN (SELECT jsonb_object_agg(link, ARRAY(
            SELECT to_regclass(concat(${moveName}, '.slot_', link, '_', n))::oid FROM generate_series(0, 64) n))
          FROM unnest(ARRAY[${ownLinks}]) link);
END $switchback$;

CREATE FUNCTION ${code}.slot(_link integer, _number integer) RETURNS regclass LANGUAGE sql STABLE AS $switchback$
  SELECT (${code}.slots() #>> ARRAY[_link::text, _number::text])::oid::regclass
$switchback$;

CREATE FUNCTION ${code}.in_slot(_link integer, _number integer) RETURNS bigint LANGUAGE sql AS $switchback$
  SELECT coalesce(pg_sequence_last_value(${code}.slot(_link, _number)), 0)
$switchback$;

-- A seal of release 0.5 could leave a number that the server has given to no transaction. The old store knows the commit
-- by that number too, so it is resolved as a lost one.
CREATE FUNCTION ${code}.status_of(_xid bigint) RETURNS text LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN pg_xact_status(_xid::text::xid8);
EXCEPTION WHEN invalid_parameter_value THEN
  RETURN 'aborted';
END $switchback$;

CREATE FUNCTION ${code}.is_lost(_xid bigint) RETURNS boolean LANGUAGE sql AS $switchback$
  SELECT CASE WHEN _xid > 0 THEN ${code}.status_of(_xid) IS NOT DISTINCT FROM 'aborted' ELSE false END
$switchback$;

-- How many commits the server has rolled forward. Any link's may have been read, so they share the count.
CREATE FUNCTION ${code}.gaps(_link integer) RETURNS bigint LANGUAGE sql AS $switchback$
  SELECT coalesce(pg_sequence_last_value(${gapsName}), 0)
$switchback$;

-- _gaps is from before the transaction's first read. The slots come first, since release counts a gap before it empties
-- one.
CREATE FUNCTION ${code}.require_none_missed(_link integer, _gaps bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _xid bigint;
BEGIN
  FOR _number IN 1 .. ${code}.in_slot(_link, 0) LOOP
    _xid := ${code}.in_slot(_link, _number);
    IF ${code}.is_lost(_xid) THEN
      RAISE serialization_failure USING MESSAGE = 'switchback: an earlier commit is in doubt',
        HINT = 'Retry the transaction.';
    END IF;
  END LOOP;
  IF ${code}.gaps(_link) IS DISTINCT FROM _gaps THEN
    RAISE serialization_failure USING MESSAGE = 'switchback: it may have missed a commit that was completed late',
      HINT = 'Retry the transaction.';
  END IF;
END $switchback$;

-- A lost commit may have locked or changed what a writer of another link has read. A link's slots count only while it is
-- mirrored, and its fence is read only if one is lost.
CREATE FUNCTION ${code}.require_none_lost_beside(_link integer, _gaps bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _other integer;
BEGIN
  FOREACH _other IN ARRAY array_remove(ARRAY[${ownLinks}], _link) LOOP
    FOR _number IN 1 .. ${code}.in_slot(_other, 0) LOOP
      IF ${code}.is_lost(${code}.in_slot(_other, _number)) THEN
        PERFORM ${code}.require_none_missed(link, _gaps) FROM ${code}.valid_fences
        WHERE link = _other AND bucket = 0 AND NOT alone;
      END IF;
    END LOOP;
  END LOOP;
END $switchback$;

-- The last act of a seal. A lost transaction has given up its slot's lock, so the check follows the locking.
CREATE FUNCTION ${code}.take_slot(_link integer, _xid bigint, _gaps bigint) RETURNS void
LANGUAGE plpgsql AS $switchback$
DECLARE
  _number integer := 0;
  _slot regclass;
  _pauses integer := 0;
  _ignored text;
BEGIN
  LOOP
    _number := _number + 1;
    _slot := ${code}.slot(_link, _number);
    EXIT WHEN pg_try_advisory_xact_lock(${slotLocks}, _slot::integer);
    IF _slot IS NULL THEN
      _pauses := _pauses + 1;
      IF _pauses > 500 THEN
        RAISE serialization_failure USING MESSAGE = 'switchback: too many commits are waiting for the old store',
          HINT = 'Retry the transaction.';
      END IF;
      _number := 0;
      _ignored := pg_sleep(0.002);
    END IF;
  END LOOP;
  WHILE ${code}.in_slot(_link, 0) < _number LOOP
    _ignored := ${code}.count_up(${code}.slot(_link, 0), 1);
  END LOOP;
  _ignored := ${code}.require_none_lost_beside(_link, _gaps);
  _ignored := ${code}.require_none_missed(_link, _gaps);
  _ignored := concat(set_config(${sealedIn}, _slot::oid::text, true), setval(_slot, _xid));
END $switchback$;

-- After the old store's no, and before the rollback. Any role can make that setting, but only a seal leaves its own xid
-- in a slot.
CREATE FUNCTION ${code}.unseal() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM setval(c.oid, 0) FROM pg_class c
    JOIN pg_locks l ON (l.classid, l.objid, l.objsubid) = (${slotLocks}, c.oid, 2)
  WHERE c.oid = nullif(current_setting(${sealedIn}, true), '')::oid AND c.relnamespace = ${moveName}::regnamespace
    AND starts_with(c.relname, 'slot_') AND NOT c.relname ~ '_0$' AND l.pid = pg_backend_pid()
    AND NOT ${code}.is_lost(pg_sequence_last_value(c.oid));
END $switchback$;

-- The link is closed and reconciled, so it has every commit that the old store has. One that was lost has come without its NOTIFYs.
CREATE FUNCTION ${code}.empty_slots(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM nextval(${gapsName}) FROM generate_series(1, ${code}.in_slot(_link, 0)::integer) n WHERE ${code}.is_lost(${code}.in_slot(_link, n));
  PERFORM setval(${code}.slot(_link, n), 0) FROM generate_series(1, ${code}.in_slot(_link, 0)::integer) n
  WHERE ${code}.slot(_link, n) IS NOT NULL;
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
  _xid bigint;
  _lost boolean := false;
  _preparing boolean := false;
BEGIN
  FOR _number IN 1 .. ${code}.in_slot(_link, 0) LOOP
    _xid := ${code}.in_slot(_link, _number);
    -- None from there on has ended. One from before a dump may not even have begun, and is an error to ask about.
    IF abs(_xid) >= pg_snapshot_xmax(pg_current_snapshot())::text::bigint THEN
      _preparing := _preparing OR _xid < 0;
    ELSIF _xid < 0 THEN
      _preparing := _preparing OR pg_xact_status((-_xid)::text::xid8) IS NOT DISTINCT FROM 'in progress';
    ELSE
      _lost := _lost OR ${code}.is_lost(_xid);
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
    RAISE serialization_failure USING MESSAGE = 'switchback: an earlier commit is in doubt',
      HINT = 'Retry the transaction.';
  END IF;
END $switchback$;

-- Those that are sealed and have not ended, and the lost ones, which during a readmit are left to that. A transaction
-- goes from its slot to the prepared ones, so they are read in that order.
CREATE FUNCTION ${code}.unfinished(_link integer)
RETURNS TABLE (run bigint, xid bigint, state text, millis bigint, slot integer) LANGUAGE plpgsql AS $switchback$
DECLARE
  _run bigint;
  _reconciling boolean;
  _xids bigint[];
BEGIN
  SELECT admitted_at, reconciling INTO _run, _reconciling FROM ${move}.links
  WHERE link = _link AND EXISTS (SELECT FROM ${code}.valid_fences WHERE link = _link AND NOT alone);
  IF NOT _reconciling THEN
    _xids := ARRAY(SELECT ${code}.in_slot(_link, n) FROM generate_series(1, ${code}.in_slot(_link, 0)::integer) n);
  END IF;
  RETURN QUERY
    WITH prepared AS (SELECT * FROM ${code}.prepared(_link)),
    slotted AS MATERIALIZED (
      SELECT s.*, ${code}.status_of(abs(s.xid)) AS status FROM unnest(_xids) WITH ORDINALITY s(xid, n)
      WHERE s.xid <> 0)
    SELECT p.run, p.xid, 'PREPARED', p.millis, 0 FROM prepared p
    UNION ALL
    SELECT _run, abs(s.xid), CASE status WHEN 'aborted' THEN 'LOST' ELSE 'OPEN' END, 0, n::integer FROM slotted s
    WHERE (status = 'in progress' OR status = 'aborted' AND s.xid > 0)
      AND NOT EXISTS (SELECT FROM prepared p WHERE (p.run, p.xid) = (_run, abs(s.xid)));
END $switchback$;

-- Whether it is still lost, as it then stays until this transaction ends.
CREATE FUNCTION ${code}.lock_lost(_link integer, _run bigint, _xid bigint, _number integer) RETURNS boolean
LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${carrierLock});
  IF ${code}.in_slot(_link, _number) <> _xid THEN
    RETURN false;
  END IF;
  PERFORM pg_advisory_xact_lock(${slotLocks}, ${code}.slot(_link, _number)::integer);
  RETURN EXISTS (SELECT FROM ${code}.unfinished(_link) u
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
    PERFORM setval(${code}.slot(_link, _number), 0);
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

-- name: look
-- The function takes its snapshots later than this statement, and so the fences are read by another.
SELECT run, xid, state, millis, slot, ${runOfServer} FROM ${code}.unfinished(?)

-- name: fences
SELECT admitted_at, ARRAY(SELECT epoch FROM ${code}.valid_fences f WHERE f.link = l.link ORDER BY bucket),
       coalesce(pg_sequence_last_value(to_regclass(${moveName} || '.gaps')), 0), ${listenersDue}
FROM ${move}.links l WHERE link = ?

-- name: run_of_server
concat(extract(epoch FROM pg_postmaster_start_time()), '/', (SELECT token FROM ${code}.running))

-- name: preparer
SELECT gid, quote_ident(owner) FROM ${code}.prepared(?) WHERE (run, xid) = (?, ?) AND ${runOfServer} = ?
