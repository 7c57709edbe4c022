-- A backlog whose transactions no parcel can hold. The new store takes all of the outbox, as of one snapshot, in one
-- transaction that locks no record. Its parts may then land in any order, since a readmit lands the rest before it
-- compares the stores.

-- name: functions
-- In the old store. If this is lost, the outbox is only deposited again.
CREATE TABLE ${code}.backlogs (
  link integer PRIMARY KEY,
  stamp bigint,              -- a later one follows a readmit, for which the new store may have lost its deposit
  deposited pg_snapshot,
  untied boolean NOT NULL);  -- thinning has forgotten which records each transaction wrote

CREATE FUNCTION ${code}.stamp_of(_link integer) RETURNS bigint LANGUAGE sql STABLE AS $switchback$
  SELECT max(stamp) FROM ${move}.fences WHERE link = _link
$switchback$;

CREATE FUNCTION ${code}.deposited(_link integer) RETURNS pg_snapshot LANGUAGE sql STABLE AS $switchback$
  SELECT deposited FROM ${code}.backlogs WHERE link = _link AND stamp = ${code}.stamp_of(_link)
$switchback$;

-- For a store with one link: the large transactions that are deposited, and the records of all the others.
-- There are no _keys if those would fill a parcel, or would show a row of a large one before its part.
CREATE FUNCTION ${code}.beside_deposit(_link integer, _oldest xid8, _limit integer, OUT _large bigint[], OUT _keys ${code}.key[])
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _deposited pg_snapshot := ${code}.deposited(_link);
  _poster xid8 := (SELECT poster FROM ${move}.outbox WHERE poster >= _oldest AND _deposited IS NOT NULL ORDER BY poster LIMIT 1);
  _small ${code}.key[] := '{}';
BEGIN
  WHILE _poster IS NOT NULL LOOP
    IF pg_visible_in_snapshot(_poster, _deposited) AND EXISTS (SELECT FROM ${move}.outbox WHERE poster = _poster OFFSET _limit / 4) THEN
      _large := _large || _poster::text::bigint;
    ELSE
      _small := _small || ARRAY(SELECT ROW(${keyNames})::${code}.key FROM ${move}.outbox WHERE poster = _poster LIMIT _limit);
      IF cardinality(_small) >= _limit THEN
        RETURN;
      END IF;
    END IF;
    _poster := (SELECT poster FROM ${move}.outbox WHERE poster > _poster ORDER BY poster LIMIT 1);
  END LOOP;
  _small := ARRAY(SELECT DISTINCT unnest(_small) ORDER BY 1);
  _keys := CASE WHEN _large IS NOT NULL AND ${code}.parcelful(_small) IS NULL AND NOT EXISTS (
    SELECT FROM unnest(_small) k, LATERAL (SELECT xid FROM ${move}.outbox t WHERE link = _link AND ${versionMatches} OFFSET 0) e
    WHERE xid = ANY (_large)) THEN _small END;
END $switchback$;

-- The other links' unsettled records, a parcelful at a time.
CREATE FUNCTION ${code}.backlog_of_others(_link integer) RETURNS SETOF ${code}.key[] LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _keys ${code}.key[];
  _fitting integer;
BEGIN
  FOR _keys IN
    SELECT array_agg(key) FROM (
      SELECT ROW(k.*)::${code}.key AS key, row_number() OVER () / 1000 AS page
      FROM (SELECT DISTINCT ${keyNames} FROM ${move}.outbox WHERE link <> _link) k) paged GROUP BY page
  LOOP
    WHILE _keys <> '{}' LOOP
      _fitting := coalesce(${code}.parcelful(_keys), cardinality(_keys));
      RETURN NEXT _keys[:_fitting];
      _keys := _keys[_fitting + 1:];
    END LOOP;
  END LOOP;
END $switchback$;

CREATE FUNCTION ${code}.open_backlog(_link integer, OUT stamp bigint, OUT snapshot pg_snapshot)
LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _backlog refcursor := 'switchback_backlog';
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), ${code}.require_valid(_link);
  -- Each row counts as one record of the link's. So each parcelful of riders goes with one of those, which is sent again.
  OPEN _backlog SCROLL FOR
    WITH own AS (SELECT ROW(k.*)::${code}.key AS key
                 FROM (SELECT DISTINCT ${keyNames} FROM ${move}.outbox WHERE link = _link ORDER BY ${keyNames}) k)
    SELECT key, NULL::${code}.key[] AS riders FROM own
    UNION ALL
    SELECT (SELECT key FROM own LIMIT 1), ${code}.backlog_of_others(_link) WHERE ${code}.spans_links(_link, '0') OR ${code}.may_rest_on_others(_link);
  SELECT ${code}.stamp_of(_link), pg_current_snapshot() INTO stamp, snapshot;
END $switchback$;

-- The parcel that follows so many records. Null at the end.
CREATE FUNCTION ${code}.part_of_backlog(_link integer, _after bigint, _limit integer) RETURNS ${code}.parcel
LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _backlog refcursor := 'switchback_backlog';
  _keys ${code}.key[];
  _next record;
  _first record;
  _parcel ${code}.parcel;
BEGIN
  IF ${isGroup} THEN
    FETCH ABSOLUTE _after + 1 FROM _backlog INTO _first;
    IF NOT FOUND THEN
      RETURN NULL;
    END IF;
    FETCH RELATIVE _limit - 1 FROM _backlog INTO _next;
    _parcel := CASE WHEN (_first.key).k1 = (_next.key).k1 THEN ${code}.pack_images_between(_first.key, _next.key) END;
    IF _parcel.size > 0 THEN
      RETURN ${code}.with_other_moves(_link, _parcel);
    END IF;
  END IF;
  MOVE ABSOLUTE _after FROM _backlog;
  FOR _n IN 1 .. _limit LOOP
    FETCH _backlog INTO _next;
    EXIT WHEN NOT FOUND OR _next.riders IS NOT NULL AND _n > 1;
    IF _next.riders IS NOT NULL THEN
      RETURN ${code}.pack_with_riders(_link, _next.key || _next.riders, true);
    END IF;
    _keys[_n] := _next.key;
  END LOOP;
  RETURN CASE WHEN _keys IS NOT NULL
              THEN ${code}.with_other_moves(_link, ${code}.pack(_link, _keys[:coalesce(${code}.parcelful(_keys), _limit)], NULL)) END;
END $switchback$;

-- The last statement of a deposit. It passes the fence as a landing does.
CREATE FUNCTION ${code}.accept_deposit(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.enter_as_mirror(_link, stamps), ${code}.require_same_amendment(stamps)
  FROM (SELECT DISTINCT stamps::bigint[] FROM ${move}.deposits WHERE link = _link) part;
END $switchback$;

-- Removes the first part, for the caller to store. Null if there is none.
CREATE FUNCTION ${code}.withdraw(_link integer) RETURNS ${code}.parcel LANGUAGE sql AS $switchback$
  SELECT pg_advisory_xact_lock_shared(${structureLock});
  DELETE FROM ${move}.deposits
  WHERE link = _link AND part = (SELECT part FROM ${move}.deposits WHERE link = _link ORDER BY 1 LIMIT 1 FOR UPDATE)
  -- It has passed the fence already, so only its amendment is left of the stamps.
  RETURNING size, (array_fill(NULL::bigint, ARRAY[${buckets}]) || (stamps::bigint[])[${buckets} + 1])::text,
            keys, epochs, counters, records, unfit, units, sequences, settled
$switchback$;

-- Lands the first part, and gives its versions. Null if there is none.
CREATE FUNCTION ${code}.land_deposited(_link integer) RETURNS ${code}.parcel
LANGUAGE plpgsql SET lock_timeout = '2s' AS $switchback$
DECLARE
  _parcel ${code}.parcel := ${code}.withdraw(_link);
BEGIN
  IF _parcel.size IS NULL THEN
    RETURN NULL;
  END IF;
  PERFORM ${code}.land(_link, _parcel);
  _parcel.records := NULL;
  _parcel.unfit := NULL;
  RETURN _parcel;
END $switchback$;

-- The functions of a later amendment could not read a part. A readmit waits for that amendment, so this asks for no
-- valid fence. False if no link has a part left.
CREATE FUNCTION ${code}.store_before_amending() RETURNS boolean
LANGUAGE plpgsql ${pinned} SET lock_timeout = '500ms' AS $switchback$
DECLARE
  _link integer := (SELECT min(link) FROM ${move}.deposits);
  _parcel ${code}.parcel := ${code}.withdraw(_link);
BEGIN
  IF _parcel.size IS NOT NULL THEN
    PERFORM pg_advisory_xact_lock_shared(${carrierLock}), set_config(${landing}, 'on', true), ${code}.lock_link(_link);
    PERFORM ${code}.store_newer(_link, _parcel), ${code}.note_reaches(_parcel);
    PERFORM ${code}.keep_riders(_link, _parcel.settled::${code}.riders) WHERE starts_with(_parcel.settled, '(');
    PERFORM ${code}.note_sequences(_link, _parcel.sequences::bigint[]) WHERE ${hasSequences};
  END IF;
  RETURN _link IS NOT NULL;
END $switchback$;

-- name: on_activation
-- Under the lock that keeps out every call of ours.
DO $switchback$ BEGIN
  IF EXISTS (SELECT FROM ${move}.deposits) THEN
    RAISE lock_not_available USING MESSAGE = 'a large transaction has just been deposited, and must land first';
  END IF;
  IF to_regclass(${earlierBacklogs}) IS NOT NULL THEN
    EXECUTE 'INSERT INTO ' || ${codeName} || '.backlogs SELECT link, NULL, NULL, untied FROM ' || ${earlierBacklogs};
  END IF;
END $switchback$;

-- name: add
INSERT INTO ${move}.deposits SELECT ?, ?, p.* FROM unnest(ARRAY[${parcel}]) p RETURNING part

-- name: note_deposited
INSERT INTO ${code}.backlogs VALUES (?, ?, ?::text::pg_snapshot, false)
ON CONFLICT (link) DO UPDATE SET stamp = excluded.stamp, deposited = excluded.deposited, untied = false RETURNING link

-- name: note_untied
INSERT INTO ${code}.backlogs SELECT link, NULL, NULL, true FROM ${move}.outbox WHERE link = ? AND xid <> 0 LIMIT 1
ON CONFLICT (link) DO UPDATE SET untied = true RETURNING link
