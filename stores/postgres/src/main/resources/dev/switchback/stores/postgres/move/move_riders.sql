-- A transaction in the old store may write several links, whose couriers land their parts apart. A restore between two
-- landings would get only one part back. So each part takes the others along, as riders, which its new shard merely keeps.
-- A readmit hands them back, and each link stores those of its own that it lacks.
--
-- A rider that cannot be stored keeps the link closed, and is named in the table repairs until its records have come by another way.
-- That is so for one from before an amendment. So it is for another moving dataset's part, of which only some versions ride along.
-- Of a move that we cannot ask only the name does, and then any record that the old store takes back may be half of a transaction.

-- name: functions
-- What a parcel has as its field settled. Riders that were taken before settled_below have reached their own shards.
CREATE TYPE ${code}.riders AS (run text, taken_at xid8, settled_below xid8, parcels text);

-- The schemas of the functions of this database's other moves. Another role's could be made to run anything.
CREATE FUNCTION ${code}.other_moves() RETURNS SETOF text LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN QUERY
    SELECT format('%I', n.nspname) FROM pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace, pg_namespace own
    WHERE p.proname = 'other_moves' AND starts_with(n.nspname, 'switchbackfn_')
      AND own.oid = ${codeName}::regnamespace AND n.oid <> own.oid AND n.nspowner = own.nspowner;
END $switchback$;

-- The datasets of all of this database's other moves, whichever role or release has made their functions.
CREATE FUNCTION ${code}.moves_beside() RETURNS SETOF text LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN QUERY ${movesBeside};
END $switchback$;

-- A part is some of the versions that a transaction wrote in one dataset.
CREATE FUNCTION ${code}.part_of(_keys ${code}.key[], _epochs bigint[], _counters bigint[]) RETURNS jsonb LANGUAGE sql STABLE AS $switchback$
  SELECT jsonb_build_object('dataset', ${dataset}, 'keys', _keys::text, 'epochs', _epochs::text, 'counters', _counters::text)
$switchback$;

-- It has no stamps, so no link lands it.
CREATE FUNCTION ${code}.rider_of(_parts jsonb) RETURNS ${code}.parcel LANGUAGE sql STABLE AS $switchback$
  SELECT ROW(0, NULL, NULL, NULL, NULL, _parts, NULL, NULL, NULL, NULL)::${code}.parcel
$switchback$;

-- One for each of these transactions that is unsettled here.
CREATE FUNCTION ${code}.unsettled_parts(_xids bigint[]) RETURNS TABLE (writer bigint, part jsonb) LANGUAGE plpgsql STABLE ${pinned} AS $switchback$
BEGIN
  RETURN QUERY
    SELECT x.id, ${code}.part_of(array_agg(ROW(${keyOfK})::${code}.key), array_agg(k.epoch), array_agg(k.counter))
    FROM unnest(_xids) x(id), LATERAL (SELECT * FROM ${move}.outbox WHERE xid = x.id AND xid <> 0 LIMIT 100) k GROUP BY x.id;
END $switchback$;

CREATE FUNCTION ${code}.parts_in_other_moves(_xids bigint[]) RETURNS TABLE (writer bigint, part jsonb) LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _other text;
BEGIN
  FOR _other IN SELECT ${code}.other_moves() LOOP
    RETURN QUERY EXECUTE format('SELECT * FROM %s.unsettled_parts($1)', _other) USING _xids;
  END LOOP;
END $switchback$;

-- No link but this one has an unsettled transaction from before that.
CREATE FUNCTION ${code}.settled_below(_but_link integer) RETURNS xid8 LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN least(pg_snapshot_xmax(pg_current_snapshot()),
               (SELECT ${code}.oldest_poster(link) FROM ${move}.links WHERE link IS DISTINCT FROM _but_link ORDER BY 1 LIMIT 1));
END $switchback$;

-- What a parcel has as its field settled, if it takes these along. With _of_all, they and their like are the dataset's whole outbox.
CREATE FUNCTION ${code}.riding(_link integer, _parcels ${code}.parcel[], _of_all boolean) RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _now xid8 := pg_snapshot_xmax(pg_current_snapshot());
  _below xid8 := CASE WHEN _of_all THEN _now ELSE ${code}.settled_below(_link) END;
  _other text;
BEGIN
  FOR _other IN SELECT ${code}.other_moves() LOOP
    EXECUTE format('SELECT least($1, %s.settled_below(NULL))', _other) INTO _below USING _below;
  END LOOP;
  RETURN ROW((SELECT token FROM ${code}.running), _now, CASE WHEN NOT EXISTS (SELECT FROM ${move}.links WHERE doubt) THEN _below END,
             encode(convert_to(_parcels::text, getdatabaseencoding()), 'base64'))::${code}.riders;
END $switchback$;

CREATE FUNCTION ${code}.parcels_of(_riders text) RETURNS ${code}.parcel[] LANGUAGE sql STABLE AS $switchback$
  SELECT convert_from(decode(_riders, 'base64'), getdatabaseencoding())::${code}.parcel[]
$switchback$;

-- Adds a rider for each of the parcel's transactions that is unsettled in another move, and one for each move that cannot be asked.
CREATE FUNCTION ${code}.with_other_moves(_link integer, _parcel ${code}.parcel) RETURNS ${code}.parcel LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _halves ${code}.parcel[];
BEGIN
  IF _parcel.size IS NULL OR NOT EXISTS (SELECT FROM ${code}.moves_beside()) THEN
    RETURN _parcel;
  END IF;
  _halves := ARRAY(
    SELECT ${code}.rider_of(jsonb_build_object('taken_back', own.part, 'missing_part', other.part))
    FROM ${code}.parts_in_other_moves(ARRAY(
      SELECT DISTINCT e.xid FROM unnest(_parcel.keys::${code}.key[]) k,
        LATERAL (SELECT xid FROM ${move}.outbox t WHERE link = _link AND ${versionMatches} AND xid + 0 <> 0 OFFSET 0) e)) other,
      ${code}.unsettled_parts(ARRAY[other.writer]) own
    UNION ALL
    SELECT ${code}.rider_of(jsonb_build_object('unasked_move', dataset)) FROM ${code}.moves_beside() dataset
    WHERE _parcel.size > 0 AND quote_ident('switchbackfn_' || dataset) NOT IN (SELECT ${code}.other_moves()));
  IF _halves <> '{}' THEN
    _parcel.settled := ${code}.riding(_link, ${code}.parcels_of((_parcel.settled::${code}.riders).parcels) || _halves, false);
  END IF;
  RETURN _parcel;
END $switchback$;

-- Whether an unsettled transaction of this link is unsettled in another too.
CREATE FUNCTION ${code}.spans_links(_link integer, _oldest xid8) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ${linksPerShard} > 1 AND EXISTS (
    SELECT FROM (SELECT DISTINCT xid FROM (
                   SELECT xid FROM ${move}.outbox WHERE link + 0 = _link AND poster >= _oldest ORDER BY poster OFFSET 0) e WHERE xid <> 0) own,
      LATERAL (SELECT FROM ${move}.outbox WHERE xid = own.xid AND xid <> 0 AND link <> _link LIMIT 1) other);
END $switchback$;

-- Up to _most of the other links' unsettled records, but for those that ride with the deposit of that snapshot.
CREATE FUNCTION ${code}.keys_of_others(_link integer, _deposited pg_snapshot, _most integer) RETURNS ${code}.key[]
LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ARRAY(
    SELECT ROW(${keyOfK})::${code}.key
    FROM (SELECT link AS id, ${code}.oldest_poster(link) AS oldest FROM ${move}.links WHERE link <> _link OFFSET 0) l,
      LATERAL (SELECT * FROM ${move}.outbox WHERE link + 0 = l.id AND poster >= l.oldest ORDER BY poster OFFSET 0) k
    WHERE pg_visible_in_snapshot(k.poster, _deposited) IS NOT TRUE LIMIT _most);
END $switchback$;

-- Whether a write of this link may have taken a unique value that another's unsettled write gave up, or refer to a row that one made.
-- The old store could not take it back without that, so the others' backlog rides along.
CREATE FUNCTION ${code}.may_rest_on_others(_link integer) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN CASE WHEN ${linksPerShard} > 1 AND ${code}.keys_of_others(_link, NULL, 1) <> '{}'
              THEN ${code}.has_rule_across_links(NULL, false) ELSE false END;
END $switchback$;

-- The old store could not take back a record whose rows hold more than it tells.
CREATE FUNCTION ${code}.pack_fit(_link integer, _keys ${code}.key[]) RETURNS ${code}.parcel LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _parcel ${code}.parcel := ${code}.pack(_link, _keys, NULL);
  _unfit ${code}.key[] := ${code}.unfit_keys(_parcel);
BEGIN
  RETURN CASE WHEN _unfit <> '{}' THEN ${code}.pack(_link, ARRAY(SELECT unnest(_keys) EXCEPT SELECT unnest(_unfit)), NULL) ELSE _parcel END;
END $switchback$;

-- As pack, where the records of other links become riders.
CREATE FUNCTION ${code}.pack_with_riders(_link integer, _keys ${code}.key[], _of_all boolean) RETURNS ${code}.parcel
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _parcel ${code}.parcel;
  _others ${code}.parcel[] := '{}';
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
  _parcel.settled := ${code}.riding(_link, _others, _of_all);
  RETURN _parcel;
END $switchback$;

-- Those of an earlier run go once a later one has no link in doubt.
CREATE FUNCTION ${code}.keep_riders(_link integer, _riders ${code}.riders) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  DELETE FROM ${move}.riders
  WHERE link = _link AND _riders.settled_below IS NOT NULL AND (run <> _riders.run OR taken_at < _riders.settled_below);
  INSERT INTO ${move}.riders AS r VALUES (_link, md5(_riders.run || _riders.parcels), _riders.run, _riders.taken_at, _riders.parcels)
  ON CONFLICT (link, digest) DO UPDATE SET taken_at = greatest(r.taken_at, excluded.taken_at);
  PERFORM ${code}.note_missing_parts(_link, _riders) WHERE ${isOld};
END $switchback$;

-- All that has been unsettled since before that transaction, in parts.
CREATE FUNCTION ${code}.parts_from_before(_since xid) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE ${pinned} AS $switchback$
BEGIN
  RETURN QUERY
    SELECT ${code}.part_of(array_agg(ROW(${keyOfK})::${code}.key), array_agg(k.epoch), array_agg(k.counter))
    FROM (SELECT *, row_number() OVER () / 1000 AS page FROM ${move}.outbox WHERE age(poster::xid) > age(_since)) k GROUP BY page;
END $switchback$;

-- For a new shard that may have lost its riders: all that the other links have yet to settle, and what another move has left unsettled
-- since this readmit began. Nothing tells any more which records went with that, so a disk from before the readmit must suspect them all.
CREATE FUNCTION ${code}.riders_afresh(_link integer) RETURNS SETOF ${code}.parcel LANGUAGE plpgsql STABLE ${pinned} AS $switchback$
DECLARE
  _readmit record;
  _other text;
  _part jsonb;
  _parcel ${code}.parcel;
BEGIN
  IF EXISTS (SELECT FROM ${move}.links WHERE doubt) THEN
    RETURN;
  END IF;
  IF ${linksPerShard} > 1 THEN
    RETURN QUERY SELECT p.* FROM ${code}.backlog_of_others(_link) page, ${code}.pack_with_riders(_link, page, false) p;
  END IF;
  SELECT epoch, xmin AS began INTO _readmit FROM ${move}.fences WHERE slice = _link * ${buckets};
  FOR _other IN SELECT ${code}.other_moves() LOOP
    FOR _part IN EXECUTE format('SELECT %s.parts_from_before($1)', _other) USING _readmit.began LOOP
      _parcel.size := 0;
      _parcel.settled := ${code}.riding(
        _link, ARRAY[${code}.rider_of(jsonb_build_object('before_readmit', _readmit.epoch, 'missing_part', _part))], false);
      RETURN NEXT _parcel;
    END LOOP;
  END LOOP;
END $switchback$;

-- Whether this store may lack one of the part's versions. Once a link has opened again, a later one proves nothing.
CREATE FUNCTION ${code}.lacks_part(_part jsonb) RETURNS boolean LANGUAGE plpgsql STABLE ${pinned} AS $switchback$
#variable_conflict use_column
BEGIN
  RETURN EXISTS (
    SELECT FROM unnest((_part ->> 'keys')::${code}.key[], (_part ->> 'epochs')::bigint[], (_part ->> 'counters')::bigint[]) k(${keyNames}, epoch, counter)
    WHERE NOT ${code}.is_spent(ROW(${keyOfK}), k.epoch, k.counter) AND NOT EXISTS (
      SELECT FROM ${state}.versions t WHERE ${versionMatches} AND (t.epoch, t.counter) >= (k.epoch, k.counter) AND NOT EXISTS (
        SELECT FROM ${code}.valid_fences f JOIN ${move}.links l USING (link) WHERE f.slice = ${sliceOfK} AND NOT l.doubt AND t.epoch >= l.admitted_at)));
END $switchback$;

-- In the old store, before it takes anything back. A disk that has one part of a transaction has them all. It notes even the riders that
-- it could land, since it may take an amendment before it does, but none from before their link's last readmit.
CREATE FUNCTION ${code}.note_missing_parts(_link integer, _riders ${code}.riders) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
BEGIN
  INSERT INTO ${state}.repairs (label, rows)
  SELECT own ->> 'keys', missing
  FROM unnest(${code}.parcels_of(_riders.parcels)) p, LATERAL (
    SELECT p.records::jsonb || jsonb_build_object('link', _link) WHERE p.stamps IS NULL
    UNION ALL
    SELECT jsonb_build_object('link', ${linkOfK}, 'missing_part', jsonb_build_object(
      'dataset', ${dataset}, 'keys', p.keys, 'epochs', p.epochs, 'counters', p.counters, 'records', p.records))
    FROM unnest((p.keys::${code}.key[])[:1]) k
    WHERE (SELECT coalesce(max(m.readmit), 0) FROM ${move}.marks m WHERE m.link = ${linkOfK}) <= ANY ((p.stamps::bigint[])[:${buckets}])) m(missing),
    coalesce(missing -> 'taken_back', missing -> 'missing_part') own
  WHERE CASE WHEN missing -> 'before_readmit' IS NULL THEN ${code}.lacks_part(own)
             ELSE (missing ->> 'before_readmit')::bigint > ALL (SELECT readmit FROM ${move}.marks WHERE link = _link) END
    AND NOT EXISTS (SELECT FROM ${state}.repairs WHERE label = own ->> 'keys' AND rows = missing);
END $switchback$;

CREATE FUNCTION ${code}.forget_parts_that_came() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _noted record;
  _lacks boolean;
BEGIN
  FOR _noted IN
    SELECT id, part, schema FROM ${state}.repairs, jsonb_extract_path(rows, 'missing_part') part, quote_ident('switchbackfn_' || (part ->> 'dataset')) schema
    WHERE part ->> 'dataset' = ${dataset} OR schema IN (SELECT ${code}.other_moves()) ORDER BY id
  LOOP
    EXECUTE format('SELECT %s.lacks_part($1)', _noted.schema) INTO _lacks USING _noted.part;
    DELETE FROM ${state}.repairs WHERE id = _noted.id AND NOT _lacks;
  END LOOP;
END $switchback$;

-- For the end of a readmit's passes: what an operator must see before the link opens, if anything. Once it has opened, the other
-- moves could no longer tell that it had their transactions' parts, so they look now.
CREATE FUNCTION ${code}.unsettled_repairs(_link integer) RETURNS text LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
DECLARE
  _schema text;
BEGIN
  FOR _schema IN SELECT ${code}.other_moves() UNION SELECT ${codeName}::regnamespace::text ORDER BY 1 LOOP
    EXECUTE format('SELECT %s.forget_parts_that_came()', _schema);
  END LOOP;
  RETURN (
    SELECT format('the %s store has been restored, and %s; they are named in the rows of %s.repairs that have the key %s: mend what you need, and delete those rows',
                  CASE WHEN ${isOld} THEN 'old' ELSE 'new' END,
                  CASE marker WHEN 'missing_part' THEN format('lacks records of %s that were written together with ones that it has taken back', rows -> marker ->> 'dataset')
                              ELSE 'has been given back values that may belong to a dropped column of the same name' END, ${stateName}, marker)
    FROM ${state}.repairs, unnest('{missing_part, unproven_values}'::text[]) marker
    WHERE jsonb_typeof(rows -> marker) = 'object' AND rows -> 'link' = to_jsonb(_link) ORDER BY id LIMIT 1);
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
  RETURN EXISTS (SELECT FROM ${move}.links WHERE link = _link AND doubt)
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
    unnest(${code}.parcels_of(parcels)) p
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

-- name: in_one_move
-- The same for datasets.
AND NOT EXISTS (
  SELECT FROM ${code}.parts_in_other_moves(ARRAY(SELECT DISTINCT xid FROM ${move}.outbox WHERE link = ${link} AND xid <> 0)) WHERE writer = xid)

-- name: riders_afresh
-- A cursor, since they are of one snapshot, and may be many.
DECLARE riders CURSOR FOR SELECT ${columns} FROM ${code}.riders_afresh(${link}) parcel

-- name: moves_beside
SELECT substr(nspname, length('switchbackfn_') + 1) FROM pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace
WHERE p.proname = 'keep_riders' AND starts_with(nspname, 'switchbackfn_') AND n.oid <> ${codeName}::regnamespace

-- name: note_unasked_moves
-- This and the next use no function of ours, since the disk may have those of release 0.6. Those ask no move, and pass over other datasets' riders.
WITH disk AS (SELECT to_regproc(${codeName} || '.note_missing_parts') IS NULL AS asks_none)
INSERT INTO ${state}.repairs (label, rows)
SELECT '', noted FROM (
    SELECT coalesce(said ->> 'unasked_move', CASE WHEN asks_none THEN said #>> '{missing_part, dataset}' END)
    FROM disk, ${move}.riders, unnest(convert_from(decode(parcels, 'base64'), getdatabaseencoding())::${code}.parcel[]) p,
      LATERAL (SELECT CASE WHEN p.stamps IS NULL THEN p.records::jsonb END) r(said)
    WHERE link = ${link}
    UNION
    SELECT dataset FROM disk, (${movesBeside}) b(dataset) WHERE asks_none) unasked(dataset),
  jsonb_build_object('link', ${link}, 'unasked_move', dataset) noted
WHERE dataset IS NOT NULL AND NOT EXISTS (SELECT FROM ${state}.repairs WHERE label = '' AND rows = noted)

-- name: unasked_move
SELECT format('the old store has been restored, and cannot ask the move of %s whether it lacks records that were written together with ones that it has taken back;'
              ' mend what you need, and delete the rows of %s.repairs that have the key unasked_move', rows ->> 'unasked_move', ${stateName})
FROM ${state}.repairs WHERE label = '' AND rows -> 'link' = to_jsonb(${link}) AND rows -> 'unasked_move' IS NOT NULL ORDER BY id LIMIT 1
