-- One question for all of an old shard's links, in the place of one for each.

-- name: functions
-- The links that may have entries in the outbox: all, if that holds many. As in oldest_poster, the session keeps where
-- to begin, for as long as the run lasts.
CREATE FUNCTION ${code}.links_with_entries() RETURNS SETOF integer
LANGUAGE plpgsql SET search_path FROM CURRENT SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off
AS $switchback$
DECLARE
  _most CONSTANT integer := 1000;
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _run text := concat(' ', (SELECT token FROM ${state}.boot));
  _kept text := current_setting(${oldestPoster}, true);
  _oldest xid8 := CASE WHEN _kept = split_part(_kept, ' ', 1) || _run THEN split_part(_kept, ' ', 1) ELSE '0' END;
  _links integer[];
BEGIN
  SELECT array_agg(link), set_config(${oldestPoster}, least(min(poster), pg_snapshot_xmin(pg_current_snapshot())) || _run, false)
  INTO _links, _ignored
  FROM (SELECT link, poster FROM ${move}.outbox WHERE poster >= _oldest ORDER BY poster LIMIT _most) e;
  IF _links IS NOT NULL THEN
    RETURN QUERY SELECT link FROM ${move}.links WHERE cardinality(_links) = _most OR link = ANY (_links) ORDER BY 1;
  END IF;
END $switchback$;
