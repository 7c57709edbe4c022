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

CREATE FUNCTION ${code}.open_backlog(_link integer, OUT stamp bigint, OUT snapshot pg_snapshot)
LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _backlog refcursor := 'switchback_backlog';
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), ${code}.require_valid(_link);
  OPEN _backlog SCROLL FOR SELECT DISTINCT ${keyNames} FROM ${move}.outbox WHERE link = _link ORDER BY ${keyNames};
  SELECT ${code}.stamp_of(_link), pg_current_snapshot() INTO stamp, snapshot;
END $switchback$;

-- The parcel that follows so many records. Null at the end.
CREATE FUNCTION ${code}.part_of_backlog(_link integer, _after bigint, _limit integer) RETURNS ${code}.parcel
LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _backlog refcursor := 'switchback_backlog';
  _keys ${code}.key[];
  k ${code}.key;
BEGIN
  MOVE ABSOLUTE _after FROM _backlog;
  FOR _n IN 1 .. _limit LOOP
    FETCH _backlog INTO k;
    EXIT WHEN NOT FOUND;
    _keys[_n] := k;
  END LOOP;
  RETURN CASE WHEN _keys IS NOT NULL
              THEN ${code}.pack(_link, _keys[:coalesce(${code}.parcelful(_keys), _limit)], NULL) END;
END $switchback$;

-- The last statement of a deposit. It passes the fence as a landing does.
CREATE FUNCTION ${code}.accept_deposit(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.enter_as_mirror(_link, stamps), ${code}.require_same_amendment(stamps)
  FROM (SELECT DISTINCT stamps::bigint[] FROM ${move}.deposits WHERE link = _link) part;
END $switchback$;

-- Lands the first part, and gives its versions. Null if there is none.
CREATE FUNCTION ${code}.land_deposited(_link integer) RETURNS ${code}.parcel
LANGUAGE plpgsql SET lock_timeout = '2s' AS $switchback$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _parcel ${code}.parcel;
BEGIN
  LOOP
    DELETE FROM ${move}.deposits
    WHERE link = _link AND part = (SELECT part FROM ${move}.deposits WHERE link = _link ORDER BY 1 LIMIT 1 FOR UPDATE)
    RETURNING size, stamps, keys, epochs, counters, records, unfit, units, sequences, settled INTO _parcel;
    IF NOT FOUND THEN
      RETURN NULL;
    END IF;
    -- One from before an amendment cannot be read. Its entries are still in the outbox.
    EXIT WHEN (_parcel.stamps::bigint[])[${buckets} + 1] = ${code}.amendment();
  END LOOP;
  _parcel.stamps := array_fill(NULL::bigint, ARRAY[${buckets}]) || ${code}.amendment()::bigint;
  _ignored := ${code}.land(_link, _parcel);
  _parcel.records := NULL;
  _parcel.unfit := NULL;
  RETURN _parcel;
END $switchback$;

-- name: add
INSERT INTO ${move}.deposits SELECT ?, ?, p.* FROM unnest(ARRAY[${parcel}]) p RETURNING part

-- name: note_deposited
INSERT INTO ${code}.backlogs VALUES (?, ?, ?::text::pg_snapshot, false)
ON CONFLICT (link) DO UPDATE SET stamp = excluded.stamp, deposited = excluded.deposited, untied = false RETURNING link

-- name: note_untied
INSERT INTO ${code}.backlogs SELECT link, NULL, NULL, true FROM ${move}.outbox WHERE link = ? AND xid <> 0 LIMIT 1
ON CONFLICT (link) DO UPDATE SET untied = true RETURNING link
