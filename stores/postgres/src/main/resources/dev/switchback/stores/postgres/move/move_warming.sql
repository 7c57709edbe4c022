-- A session's first use of a function loads its catalog entries, compiles it and plans its statements, which takes tens of
-- milliseconds. These go through that before any client waits for it. They change nothing, and so fire no trigger of the user's.

-- name: functions
-- A transaction that has written nothing has nothing to seal.
CREATE FUNCTION ${code}.warm_sealing(_link integer, _keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.has_written_own_tables(), ${code}.hold_written('{}'), ${code}.close_guard(),
          ${code}.pack(_link, _keys, NULL), ${code}.seal(${code}.gaps(_link), NULL), ${code}.forget_added('{}'),
          ${code}.require_two_copies(${code}.changed_part()), ${code}.must_prepare(false);
  IF ${hasSequences} THEN
    PERFORM ${code}.untold_numbers(), ${code}.has_untold('{}', true), ${code}.require_in_blocks(${sequences}), ${code}.strayed(${sequences});
  END IF;
  PERFORM ${code}.require_no_orphan(_link), ${code}.require_none_missed(_link, ${code}.gaps(_link));
END $switchback$;

-- For the port's spare session in the new store. Any role may call it, so it ends in a refusal, which takes its locks away.
CREATE OR REPLACE FUNCTION ${sql}.warm() RETURNS void LANGUAGE plpgsql SECURITY DEFINER ${pinned} SET lock_timeout = '100ms' AS $switchback$
DECLARE
  _link integer;
  _keys ${code}.key[];
BEGIN
  IF ${isOld} OR pg_current_xact_id_if_assigned() IS NOT NULL THEN
    RETURN;
  END IF;
  -- A few at a time. Hundreds come together, and each would get as much of the processors as the agent does.
  PERFORM set_config('lock_timeout', '12s', true), pg_advisory_xact_lock(${warmingLocks}, pg_backend_pid() % 4), set_config('lock_timeout', '100ms', true);
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), ${code}.require_no_rewrite(tables, false) FROM ${state}.state;
  _link := (SELECT min(link) FROM ${move}.links);
  _keys := ${code}.keys_between(NULL, NULL, 1);
  PERFORM ${code}.warm_sealing(_link, _keys), ${code}.read_out(_keys), ${code}.bump('{}', 1), ${code}.written_catalog();
  PERFORM ${sql}.seal(0, ''), ${code}.enter_slices(false, '{}');
EXCEPTION WHEN SQLSTATE 'SB421' THEN
  NULL;
END $switchback$;
GRANT EXECUTE ON FUNCTION ${sql}.warm TO PUBLIC;

-- No fence is at a negative epoch, so the write is turned away as stale.
CREATE FUNCTION ${code}.warm_traffic(_link integer) RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '100ms' AS $switchback$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _keys ${code}.key[] := ${code}.keys_between(NULL, NULL, 1);
  _records ${code}.record[] := ${code}.load_old(_keys);
  _parts text[] := ${code}.parts_of(_keys[1]);
BEGIN
  IF ${hasRecordApi} AND (_records[1]).${firstKeyField} IS NOT NULL THEN
    PERFORM ${code}.read(_parts, '{-1}');
    PERFORM ${code}.write('{PATCH}', _parts, '{-1}', ARRAY['{}'], '{NULL}', '{NULL}', false, 100);
    PERFORM ${code}.requested(_keys[1], _records[1], '{}'), ${code}.require_kept(_keys, _records, _records);
  END IF;
  IF ${hasRecordApi} THEN
    PERFORM ${code}.store_old('{}', '{}'), ${code}.post('{}', false);
  END IF;
  -- Any of these sessions may be the one that opens the store, while the other store is closed.
  IF NOT ${isOld} THEN
    PERFORM ${code}.verified_among(ARRAY[_link]), ${code}.holds_every_record(_link), ${code}.warm_sealing(_link, _keys);
  END IF;
  -- Last, because these bring their own lock_timeout.
  IF ${hasRecordApi} AND (_records[1]).${firstKeyField} IS NOT NULL THEN
    PERFORM ${code}.serve('{PATCH}', _parts, '{-1}', ARRAY['{}'], '{NULL}', '{NULL}', 100, 0);
    PERFORM ${code}.read_one(_parts, -1, 0), ${code}.write_one('PATCH', _parts, -1, '{}', NULL, NULL, 100, 0);
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.warm_courier(_link integer) RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '100ms' AS $switchback$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock});
  PERFORM ${code}.unpack(${code}.pack(_link, '{}', NULL)), ${code}.clear(_link, NULL, '{}', '{}', '{}');
  PERFORM ${code}.store_newer(_link, ${code}.pack(_link, '{}', NULL)), ${code}.put('{}', '{}', false), ${code}.set_versions('{}');
  PERFORM ${code}.take(_link, 1, '{}');
  IF ${hasRecordApi} THEN
    PERFORM ${code}.clear_own(_link, '{}', '{}', '{}');
    PERFORM ${code}.land_own(_link, -1, 0, NULL, NULL, ${code}.amendment()::text, NULL);
  END IF;
END $switchback$;
