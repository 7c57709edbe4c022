-- Under an earlier release the new store committed first, and its writes then travelled by its outbox. These statements
-- settle what is left there, by the functions that are installed. A name that one of them does not give finds the outer
-- column.

-- name: has_entries
SELECT ((SELECT min(epoch) FROM ${move}.outbox WHERE link = ?) >= ?) IS TRUE
   AND EXISTS (SELECT FROM ${code}.valid_fences WHERE link = ?)

-- name: take
SELECT taken.* FROM (SELECT NULL::text AS steps) absent,
  LATERAL (SELECT ${steps}, ${columns} FROM ${code}.take(?, 1000, '{}')) taken

-- name: land
SELECT landed.* FROM (SELECT NULL::text[] AS reasons, NULL::${code}.parcel AS parcel) absent,
  LATERAL (SELECT doubt, reasons, ${columns} FROM ${code}.land(?, ${arguments})) landed

-- name: undo
SELECT ${code}.undo(?, ${parcel}, ${parcel}, ?::text[])

-- name: keep_writers_out
SET LOCAL lock_timeout = ${waitMs};
SET LOCAL idle_in_transaction_session_timeout = '30s';
SELECT pg_advisory_xact_lock(${fenceLock})
  WHERE EXISTS (SELECT FROM ${code}.valid_fences WHERE authority AND NOT alone);
SET LOCAL lock_timeout = '2s'

-- name: served_elsewhere
SELECT DISTINCT link FROM ${move}.fences WHERE NOT authority
