-- A move has ended, and the store that survives it has come back on an earlier disk. While the other store has its
-- tables, its journal names what that disk lacks. Neither serves, so no fence is needed.

-- name: functions
-- In the other store: the place after which to read its journal, for a disk with that last mark. Null if it cannot tell.
CREATE FUNCTION ${code}.place_of_mark(_link integer, _readmit bigint, _in_old bigint, _in_new bigint,
  _amendment integer) RETURNS bigint LANGUAGE sql STABLE AS $switchback$
  SELECT place FROM ${move}.marks, LATERAL (SELECT CASE WHEN ${isOld} THEN _in_old ELSE _in_new END) own(place)
  WHERE link = _link AND readmit = _readmit AND in_old >= _in_old AND in_new >= _in_new AND whole_after <= place
    AND _amendment = ${code}.amendment()
$switchback$;

-- A delete whose tombstone has been forgotten goes with the horizon as its version.
CREATE FUNCTION ${code}.pack_last_writes(_link integer, _parts text[]) RETURNS ${code}.parcel
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _keys ${code}.key[] := ${code}.keys_of(_parts);
  _parcel ${code}.parcel := ${code}.pack(_link, _keys, NULL);
BEGIN
  SELECT array_agg(coalesce(v.epoch, h.epoch, 0) ORDER BY ordinality),
         array_agg(coalesce(v.counter, h.counter, 0) ORDER BY ordinality) INTO _parcel.epochs, _parcel.counters
  FROM unnest(_keys) WITH ORDINALITY k
  LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true
  LEFT JOIN ${move}.horizons h ON h.slice = ${sliceOfK};
  RETURN _parcel;
END $switchback$;

CREATE FUNCTION ${code}.journaled_after(_link integer, _place bigint, _size integer)
RETURNS TABLE (key text[], place bigint) LANGUAGE sql STABLE ${pinned} AS $switchback$
  SELECT ${code}.parts_of(key), max(place) FROM (
    SELECT unnest(keys::${code}.key[]) AS key, place FROM ${move}.journal WHERE link = _link AND place > _place
      AND place <= (SELECT min(place) + _size FROM ${move}.journal WHERE link = _link AND place > _place)) named
  GROUP BY key
$switchback$;

-- In the survivor, once it has them all. Says whether it now holds every record.
CREATE FUNCTION ${code}.end_last_writes(_link integer, _epoch bigint, _given bigint[], _peer bigint[]) RETURNS boolean
LANGUAGE plpgsql ${pinned} AS $switchback$
BEGIN
  PERFORM ${code}.reconcile_sequences(_link, _given, _peer, true), ${code}.note_unreported(_link),
          ${code}.serve_alone(_link, _epoch);
  RETURN ${isOld} OR ${code}.holds_every_record(_link);
END $switchback$;

CREATE FUNCTION ${code}.store_last_writes(_link integer, _parcel ${code}.parcel) RETURNS boolean
LANGUAGE plpgsql ${pinned} AS $switchback$
BEGIN
  PERFORM set_config(${landing}, 'on', true);
  RETURN ${code}.store_newer(_link, _parcel) IS NULL;
END $switchback$;

-- name: can_take_part
-- Nobody is left to decide on a transaction that this disk has prepared.
SELECT to_regproc(${codeName} || '.store_last_writes') IS NOT NULL
   AND NOT EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database() AND starts_with(gid, ${preparedPrefix}))

-- name: claim
-- Agents take turns by these rows. In doubt, as in a readmit, no landing sets off a delete action.
SET LOCAL idle_in_transaction_session_timeout = '30s';
DO $switchback$ BEGIN ${shareStructure} END $switchback$;
UPDATE ${move}.links SET doubt = true

-- name: behind
SELECT DISTINCT ON (link) link, coalesce(readmit, -1) AS readmit, coalesce(in_old, 0) AS in_old,
       coalesce(in_new, 0) AS in_new, ${code}.amendment() AS amendment
FROM ${move}.fences LEFT JOIN ${move}.marks USING (link) WHERE NOT (alone AND epoch >= ?) ORDER BY link, readmit DESC

-- name: sequences
SELECT ARRAY[coalesce(peer_sequences, '{}')::text, ${code}.sequences()::text] FROM ${move}.links WHERE link = ?
