-- A client's read, repeated on both layouts of one database.

-- name: functions
-- STABLE, so that it sees the misfits and both layouts in one snapshot. All is null for a misfit, which is known to differ.
CREATE FUNCTION ${code}.read_both(k ${code}.key, OUT differs boolean, OUT in_old interval, OUT in_new interval)
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _began timestamptz;
  _old ${code}.record[];
  _new ${code}.record[];
BEGIN
  IF EXISTS (SELECT FROM ${state}.misfits t WHERE ${versionMatches}) THEN
    RETURN;
  END IF;
  _began := clock_timestamp();
  _old := ${code}.load_old(ARRAY[k]);
  in_old := clock_timestamp() - _began;
  BEGIN
    _began := clock_timestamp();
    _new := ${code}.load_new(ARRAY[k]);
    in_new := clock_timestamp() - _began;
    differs := NOT ${code}.same(_old[1], _new[1]);
  EXCEPTION WHEN ${dataErrors} THEN
    in_new := clock_timestamp() - _began;
    differs := true;
  END;
  IF ${swapped} THEN
    SELECT in_new, in_old INTO in_old, in_new;
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.shadow_read(_parts text[]) RETURNS TABLE (differs boolean, old_micros bigint, new_micros bigint)
LANGUAGE plpgsql ${pinned} SET lock_timeout = '100ms' AS $switchback$
BEGIN
  IF ${code}.enter_mirror() THEN
    RETURN QUERY SELECT r.differs, (extract(epoch FROM r.in_old) * 1e6)::bigint, (extract(epoch FROM r.in_new) * 1e6)::bigint
                 FROM ${code}.read_both((${code}.keys_of(_parts))[1]) r WHERE r.differs IS NOT NULL;
  END IF;
END $switchback$;

-- name: void_verdict
UPDATE ${state}.mirror SET verdict_fingerprint = '' WHERE verified_round > 0
