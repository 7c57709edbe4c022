-- A commit through the port is answered only once the other store has a ceiling above each number that it drew, and has heard
-- of each setval. An agent keeps the ceilings ahead of use: this store offers them, the other notes them, and this one records
-- that as its grant. A transaction that stays within the grant waits for nobody. Any new round ends the grant.

-- name: functions
CREATE TYPE ${code}.offer AS (report bigint[], low bigint[], high bigint[]);

-- Room for four times what was drawn since the last offer. It grows only sixteenfold, since a setval looks like many draws.
CREATE FUNCTION ${code}.ceilings_for(_places bigint[]) RETURNS bigint[] LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN ARRAY(
    SELECT CASE WHEN place IS NULL THEN NULL WHEN pg_sequence_last_value(seqrelid) IS NULL THEN place ELSE ${code}.ahead_of(name, place,
      greatest(${margin}, least(4 * (place::numeric - low), 16 * coalesce(high::numeric - low, 0)) / seqincrement)) END
    FROM (SELECT s.* FROM ${move}.drawing d, unnest(${sequences}, _places, d.low, d.high) WITH ORDINALITY s(name, place, low, high, n)) s
      JOIN pg_sequence ON seqrelid = name::regclass ORDER BY n);
END $switchback$;

-- The grant again while it will do, since a server's other links may not have it yet. Null if the link has nothing to offer.
CREATE FUNCTION ${code}.offer_ceilings(_link integer) RETURNS text LANGUAGE plpgsql SET lock_timeout = '500ms' AS $switchback$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _held ${move}.drawing := (SELECT d FROM ${move}.drawing d);
  _places bigint[];
BEGIN
  -- A disk that has yet to be compared must not get ahead of the other store's rounds.
  IF NOT EXISTS (SELECT FROM ${code}.valid_fences WHERE link = _link AND NOT alone AND (authority OR ${isOld}))
     OR EXISTS (SELECT FROM ${move}.links WHERE doubt OR link = _link AND reconciling) THEN
    RETURN NULL;
  END IF;
  PERFORM ${code}.return_to_blocks(${code}.strayed(${sequences})) WHERE ${hasBlocks} AND NOT ${isOld};
  _places := ${code}.places(true);
  IF _held.round IS DISTINCT FROM ${code}.round() OR _held.high IS NULL
     OR EXISTS (SELECT FROM unnest(_places, _held.low, _held.high) s(place, low, high) WHERE place IS NOT NULL AND (place BETWEEN low AND high) IS NOT TRUE)
     OR _held.granted_at NOT BETWEEN clock_timestamp() - interval '900 ms' AND clock_timestamp() AND ${code}.ceilings_for(_places) <> _held.high THEN
    _held.round := ${code}.next_round();
    _held.low := ${code}.places(true);
    _held.high := ${code}.ceilings_for(_held.low);
  END IF;
  RETURN ROW(${code}.report_of(_held.high, _held.round), _held.low, _held.high)::${code}.offer;
END $switchback$;

CREATE FUNCTION ${code}.note_offer(_link integer, _offer text) RETURNS void LANGUAGE plpgsql SET lock_timeout = '2s' AS $switchback$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), ${code}.note_sequences(_link, (_offer::${code}.offer).report);
END $switchback$;

CREATE FUNCTION ${code}.grant_offer(_offer text) RETURNS void LANGUAGE plpgsql SET lock_timeout = '2s' AS $switchback$
DECLARE
  _noted ${code}.offer := _offer::${code}.offer;
  -- Losing this in a crash only has the offer made again.
  _ignored text := concat(set_config('synchronous_commit', 'off', true), pg_advisory_xact_lock_shared(${structureLock}));
BEGIN
  UPDATE ${move}.drawing SET round = -_noted.report[2][1], high = _noted.high, granted_at = clock_timestamp(),
    low = ARRAY(SELECT coalesce(offered, kept) FROM unnest(_noted.low, low) s(offered, kept))
  WHERE (round >= -_noted.report[2][1]) IS NOT TRUE;
END $switchback$;

-- For a round of the courier's. Its parcel, if it has one, tells of every draw so far.
CREATE FUNCTION ${code}.owes_ceilings(_link integer, _has_parcel boolean) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (SELECT CASE WHEN round IS DISTINCT FROM ${code}.round() THEN true WHEN _has_parcel THEN false
                      ELSE EXISTS (SELECT FROM unnest(${code}.places(false), d.low, d.high) s(place, low, high)
                                   WHERE place IS NOT NULL AND (place BETWEEN low AND high) IS NOT TRUE) END
          FROM ${move}.drawing d)
     AND EXISTS (SELECT FROM ${move}.fences JOIN ${move}.links USING (link) WHERE link = _link AND authority AND NOT alone AND NOT reconciling);
END $switchback$;

-- Those that this transaction may have drawn from or set. The counts may include the session's last second, and miss a value
-- from its cache. Its locks would tell exactly, but to list them holds up every session of the server.
CREATE FUNCTION ${code}.used_sequences() RETURNS text[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  IF NOT ${hasSequences} THEN
    RETURN '{}';
  END IF;
  RETURN ARRAY(
    SELECT seqrelid::regclass::text FROM pg_sequence
    WHERE CASE WHEN seqrelid = ANY (${code}.slots()) THEN false
               WHEN pg_stat_get_xact_blocks_fetched(seqrelid) > 0 OR seqcache > 1 OR (SELECT NOT current_setting('track_counts')::boolean)
               THEN seqrelid::regclass::text = ANY (${sequences}) END);
END $switchback$;

-- Whether the grant leaves out a number that this transaction may have drawn or set. A parcel tells of a writer's draws anyway,
-- so only its setval counts. It begins a new round wherever the sequence may have been set. One that has turned read-only since
-- cannot, so the other store hears of its numbers only where they have risen.
CREATE FUNCTION ${code}.has_untold(_used text[], _has_written boolean) RETURNS boolean LANGUAGE plpgsql SET lock_timeout = '20ms' AS $switchback$
DECLARE
  _is_set boolean;
  _is_beyond boolean;
  _has_ended boolean;
  _is_read_only boolean := current_setting('transaction_read_only');
BEGIN
  IF NOT EXISTS (SELECT FROM ${move}.fences WHERE authority AND NOT alone) THEN
    RETURN false;
  END IF;
  SELECT bool_or(place < low[n] OR (place <= high[n]) IS NOT TRUE AND pg_sequence_last_value(name::regclass) IS NULL),
         bool_or((place <= high[n]) IS NOT TRUE), bool_or(round IS DISTINCT FROM ${code}.round())
  INTO _is_set, _is_beyond, _has_ended
  FROM ${move}.drawing, unnest(_used) name, array_position(${sequences}, name) n, ${code}.place_of(name::regclass) place;
  -- setval always takes a transaction id, and nextval seldom.
  IF _is_set OR NOT _has_written AND (_is_beyond OR _has_ended AND pg_current_xact_id_if_assigned() IS NOT NULL) THEN
    RETURN CASE WHEN _is_read_only THEN true ELSE ${code}.next_round() IS NOT NULL END;
  END IF;
  RETURN _has_ended AND NOT _has_written;
EXCEPTION WHEN lock_not_available THEN
  RETURN CASE WHEN _is_read_only THEN true ELSE ${code}.next_round() IS NOT NULL END;
END $switchback$;

-- In the old store, where a round of the courier's then tells the new one.
CREATE FUNCTION ${code}.has_untold_numbers(_has_written boolean DEFAULT false) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _used text[] := ${code}.used_sequences();
BEGIN
  RETURN CASE WHEN _used = '{}' THEN false ELSE ${code}.has_untold(_used, _has_written) END;
END $switchback$;

-- In the new store: the report that the transaction must land before it commits, if a parcel's own would not do.
CREATE FUNCTION ${code}.untold_numbers() RETURNS text LANGUAGE plpgsql AS $switchback$
DECLARE
  _used text[] := ${code}.used_sequences();
BEGIN
  IF _used = '{}' THEN
    RETURN NULL;
  END IF;
  PERFORM ${code}.require_in_blocks(_used) WHERE ${hasBlocks};
  RETURN CASE WHEN ${code}.has_untold(_used, ${code}.has_written()) THEN ${code}.sequences(true) END;
END $switchback$;

-- name: seal
-- The seal of a transaction that has written no record. It takes no slot, since there is nothing to roll forward. Its landing
-- also vouches for what it has read, so it goes by a link of its session's.
CREATE FUNCTION ${code}.seal_numbers(_numbers text) RETURNS ${code}.sealing LANGUAGE plpgsql AS $switchback$
DECLARE
  _link integer := (SELECT link FROM ${move}.fences WHERE authority AND NOT alone
                    ORDER BY link::text IS DISTINCT FROM current_setting('switchback.first_link', true), link LIMIT 1);
  _stamps bigint[] := ARRAY(SELECT CASE WHEN authority THEN stamp END FROM ${move}.fences WHERE link = _link ORDER BY bucket);
  _parcel ${code}.parcel;
BEGIN
  _parcel := ROW(0, _stamps || ${code}.amendment()::bigint, '{}', '{}', '{}', '{}', '{}', '{}', _numbers);
  RETURN ROW(_link, (SELECT admitted_at FROM ${move}.links WHERE link = _link), 0, array_to_string(_stamps, ',', '0'), NULL,
             convert_to(_parcel::text, getdatabaseencoding()) || '\x00'::bytea)::${code}.sealing;
END $switchback$;

-- name: before_commit
  IF _writer IS NOT NULL THEN
    PERFORM ${code}.has_untold_numbers(true);
  END IF;
