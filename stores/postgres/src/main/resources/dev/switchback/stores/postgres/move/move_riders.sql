-- A transaction in the old store may write several links, whose couriers land their parts apart. A restore between two
-- landings would get only one part back. So each part takes the others along, as riders, which its new shard merely keeps.
-- A readmit hands them back, and each link stores those of its own that it lacks.

-- name: functions
-- What a parcel has as its field settled. Riders that were taken before settled_below have reached their own shards.
CREATE TYPE ${code}.riders AS (run text, taken_at xid8, settled_below xid8, parcels text);

-- Whether an unsettled transaction of this link is unsettled in another too.
CREATE FUNCTION ${code}.spans_links(_link integer, _oldest xid8) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ${linksPerShard} > 1 AND EXISTS (
    SELECT FROM (SELECT DISTINCT xid FROM (
                   SELECT xid FROM ${move}.outbox WHERE link + 0 = _link AND poster >= _oldest ORDER BY poster OFFSET 0) e WHERE xid <> 0) own,
      LATERAL (SELECT FROM ${move}.outbox WHERE xid = own.xid AND xid <> 0 AND link <> _link LIMIT 1) other);
END $switchback$;

-- The old store could not take back a record whose rows hold more than it tells.
CREATE FUNCTION ${code}.pack_fit(_link integer, _keys ${code}.key[]) RETURNS ${code}.parcel LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _parcel ${code}.parcel := ${code}.pack(_link, _keys, NULL);
  _unfit ${code}.key[] := ${code}.unfit_keys(_parcel);
BEGIN
  RETURN CASE WHEN _unfit <> '{}' THEN ${code}.pack(_link, ARRAY(SELECT unnest(_keys) EXCEPT SELECT unnest(_unfit)), NULL) ELSE _parcel END;
END $switchback$;

-- As pack, where the records of other links become riders. With _of_all, these and their like are the whole outbox.
CREATE FUNCTION ${code}.pack_with_riders(_link integer, _keys ${code}.key[], _of_all boolean) RETURNS ${code}.parcel
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _parcel ${code}.parcel;
  _others ${code}.parcel[] := '{}';
  _now xid8 := pg_snapshot_xmax(pg_current_snapshot());
BEGIN
  IF ${linksPerShard} > 1 THEN
    _others := ARRAY(
      SELECT ${code}.pack_fit(link, array_agg(key))
      FROM (SELECT ${linkOfK} AS link, ROW(k.*)::${code}.key AS key FROM unnest(_keys) k) placed WHERE link <> _link GROUP BY link);
  END IF;
  IF cardinality(_others) = 0 THEN
    RETURN ${code}.pack(_link, _keys, NULL);
  END IF;
  _parcel := ${code}.pack(_link, ARRAY(SELECT ROW(k.*)::${code}.key FROM unnest(_keys) k WHERE ${linkOfK} = _link), NULL);
  _parcel.settled := ROW(
    (SELECT token FROM ${code}.running), _now,
    CASE WHEN EXISTS (SELECT FROM ${move}.links WHERE doubt) THEN NULL WHEN _of_all THEN _now
         ELSE (SELECT ${code}.oldest_poster(link) FROM ${move}.links WHERE link <> _link ORDER BY 1 LIMIT 1) END,
    encode(convert_to(_others::text, getdatabaseencoding()), 'base64'));
  RETURN _parcel;
END $switchback$;

-- Those of an earlier run go once a later one has no link in doubt.
CREATE FUNCTION ${code}.keep_riders(_link integer, _riders ${code}.riders) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  DELETE FROM ${move}.riders
  WHERE link = _link AND _riders.settled_below IS NOT NULL AND (run <> _riders.run OR taken_at < _riders.settled_below);
  INSERT INTO ${move}.riders AS r VALUES (_link, md5(_riders.run || _riders.parcels), _riders.run, _riders.taken_at, _riders.parcels)
  ON CONFLICT (link, digest) DO UPDATE SET taken_at = greatest(r.taken_at, excluded.taken_at);
END $switchback$;

-- In the new store: the next that it keeps, in a parcel with no records. There are no more once ends is null.
CREATE FUNCTION ${code}.riders_after(_link integer, _digest text, OUT ends text[], OUT parcel ${code}.parcel)
LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  SELECT ARRAY[digest], ROW(run, taken_at, NULL, parcels)::text INTO ends, parcel.settled
  FROM ${move}.riders WHERE link = _link AND digest > _digest ORDER BY digest LIMIT 1;
END $switchback$;

CREATE FUNCTION ${code}.awaits_riders(_link integer) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ${linksPerShard} > 1 AND EXISTS (SELECT FROM ${move}.links WHERE link = _link AND doubt)
     AND NOT EXISTS (SELECT FROM ${move}.heard JOIN ${code}.running ON run = token WHERE link = _link);
END $switchback$;

CREATE FUNCTION ${code}.note_heard(_link integer, _epoch bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.require_reconciling(_link, _epoch);
  INSERT INTO ${move}.heard SELECT _link, token FROM ${code}.running ON CONFLICT (link) DO UPDATE SET run = excluded.run;
END $switchback$;

CREATE FUNCTION ${code}.refuse_for_other_links() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE SQLSTATE 'SB425' USING MESSAGE = 'a restarted server waits until every shard that it is linked with has been reconciled';
END $switchback$;

-- Names the riders that a link in doubt must look through. Any other link may have some for it.
CREATE FUNCTION ${code}.riders_due(_link integer) RETURNS SETOF text LANGUAGE plpgsql AS $switchback$
BEGIN
  IF ${linksPerShard} > 1 AND EXISTS (SELECT FROM ${move}.links WHERE link = _link AND doubt) THEN
    PERFORM ${code}.refuse_for_other_links() FROM ${move}.links WHERE ${code}.awaits_riders(link);
    RETURN QUERY SELECT digest FROM ${move}.riders WHERE link <> _link GROUP BY digest ORDER BY max(taken_at::text::numeric) DESC;
  END IF;
END $switchback$;

-- Lands the link's own among them, but for those from before the epoch _since, at which it went on with or without them.
CREATE FUNCTION ${code}.land_riders(_link integer, _epoch bigint, _since bigint, _digest text) RETURNS text
LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _parcel ${code}.parcel;
BEGIN
  PERFORM ${code}.require_reconciling(_link, _epoch);
  SELECT p.* INTO _parcel
  FROM (SELECT parcels FROM ${move}.riders WHERE digest = _digest LIMIT 1) r,
    unnest(convert_from(decode(parcels, 'base64'), getdatabaseencoding())::${code}.parcel[]) p
  WHERE CASE WHEN (p.stamps::bigint[])[${buckets} + 1] = ${code}.amendment() THEN
          (SELECT ${linkOfK} FROM unnest(p.keys::${code}.key[]) k LIMIT 1) = _link AND _since <= ANY ((p.stamps::bigint[])[:${buckets}]) END;
  IF NOT FOUND THEN
    RETURN NULL;
  END IF;
  _parcel.stamps := array_fill(_epoch, ARRAY[${buckets}]) || ${code}.amendment()::bigint;
  -- Those are this store's own.
  _parcel.sequences := NULL;
  RETURN ${code}.land(_link, _parcel);
END $switchback$;

-- This store judges every link's writes by all of its rows, so none may open, here or in the new store, while it lacks another's.
CREATE FUNCTION ${code}.require_no_doubt() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.refuse_for_other_links() FROM ${move}.links WHERE doubt;
  DELETE FROM ${move}.riders WHERE NOT EXISTS (SELECT FROM ${move}.links WHERE doubt);
END $switchback$;

-- name: in_one_link
-- A condition on an outbox entry. Thinning must not make a transaction seem to have written only one link.
link = ${link} AND NOT EXISTS (
  SELECT FROM (SELECT xid AS writer FROM ${move}.outbox WHERE link <> ${link} AND xid <> 0) other WHERE writer = xid)
