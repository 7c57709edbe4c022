-- Carrying an added column's values after its amendment is in, while writers go on. The table owed has the keys that are left.

-- name: owes
CREATE OR REPLACE FUNCTION ${code}.owes() RETURNS boolean LANGUAGE sql STABLE AS 'SELECT ${owes}';

-- name: take_over
ALTER TABLE ${oldCode}.owed SET SCHEMA ${code};

-- Once the next amendment has begun to add its keys, these functions cannot settle them.
CREATE FUNCTION ${code}.is_noting() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN EXISTS (SELECT FROM pg_class WHERE relname = 'noted' AND relnamespace = ${codeName}::regnamespace);
END $switchback$;

CREATE FUNCTION ${code}.strike_off(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF NOT ${code}.is_noting() THEN
    DELETE FROM ${code}.owed WHERE ctid = ANY (ARRAY(SELECT (SELECT t.ctid FROM ${code}.owed t WHERE ${versionMatches}) FROM unnest(_keys) k));
  END IF;
END $switchback$;

-- Returns how many records it carried, which is none if it must wait, or -1 if none are left.
CREATE FUNCTION ${code}.carry_owed(_size integer) RETURNS integer LANGUAGE plpgsql ${pinned} SET lock_timeout = '100ms' AS $switchback$
DECLARE
  _keys ${code}.key[];
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${fenceLock});
  _keys := ARRAY(SELECT ROW(${keyNames})::${code}.key FROM ${code}.owed ORDER BY ${keyNames} LIMIT _size FOR UPDATE SKIP LOCKED);
  IF _keys = '{}' THEN
    RETURN CASE WHEN EXISTS (SELECT FROM ${code}.owed) THEN 0 ELSE -1 END;
  END IF;
  IF ${code}.is_noting() OR NOT ${code}.pay(_keys) THEN
    RETURN 0;
  END IF;
  PERFORM ${code}.strike_off(_keys);
  RETURN cardinality(_keys);
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  RETURN 0;
END $switchback$;

-- name: in_one_database
-- The values are in the old layout. Routed traffic and the old tables' writers start from there, and so carry them too.
CREATE FUNCTION ${code}.pay(_keys ${code}.key[]) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.old_layout_written(_keys);
  RETURN true;
END $switchback$;

-- Mirroring back would put the default in the place of a value. An earlier snapshot may not show the key.
CREATE FUNCTION ${code}.require_carried(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF (SELECT generation FROM ${state}.state) <> ${generation}
     OR EXISTS (SELECT FROM unnest(_keys) k WHERE (SELECT true FROM ${code}.owed t WHERE ${versionMatches})) THEN
    RAISE serialization_failure USING MESSAGE = 'switchback: amend has yet to carry this record''s added columns', HINT = 'Retry the transaction.';
  END IF;
END $switchback$;

-- name: in_a_move
-- A backlog would hold up writers, and a store that is closed for a readmit may be about to open.
CREATE FUNCTION ${code}.pay(_keys ${code}.key[]) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  IF EXISTS (SELECT FROM ${move}.outbox OFFSET 1000) OR EXISTS (SELECT FROM ${move}.links WHERE reconciling)
     OR (SELECT count(*) FROM ${code}.valid_fences) < (SELECT count(*) FROM ${move}.fences) THEN
    RETURN false;
  END IF;
  PERFORM ${code}.carry(_keys);
  RETURN true;
END $switchback$;

-- So that no handoff overtakes a value.
CREATE FUNCTION ${code}.send_owed(_link integer) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _keys ${code}.key[] := ARRAY(SELECT ROW(k.*)::${code}.key FROM ${code}.owed k WHERE ${linkOfK} = _link AND ${code}.is_served(ROW(k.*)));
BEGIN
  PERFORM ${code}.carry(_keys), ${code}.strike_off(_keys);
END $switchback$;

-- A mirror's own values are about to be written over.
CREATE FUNCTION ${code}.save_owed(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  _keys := ARRAY(SELECT ROW(k.*)::${code}.key FROM unnest(_keys) k WHERE (SELECT true FROM ${code}.owed t WHERE ${versionMatches}));
  PERFORM ${code}.save_rows(ARRAY(SELECT unnest(${code}.parts_of(key)) FROM (SELECT unnest(_keys) AS key) k)), ${code}.strike_off(_keys);
END $switchback$;

-- name: carry_owed
SELECT ${code}.carry_owed(?)
