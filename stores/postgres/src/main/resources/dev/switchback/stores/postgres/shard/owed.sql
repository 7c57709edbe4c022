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

-- Returns how many records it got further with, which is none if it must wait, or -1 if none are left.
CREATE FUNCTION ${code}.carry_owed(_size integer, _mirror_at bigint[]) RETURNS integer LANGUAGE plpgsql ${pinned} SET lock_timeout = '100ms' AS $switchback$
DECLARE
  _keys ${code}.key[];
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${carrierLock}), pg_advisory_xact_lock_shared(${fenceLock});
  IF NOT EXISTS (SELECT FROM ${code}.owed) THEN
    RETURN -1;
  END IF;
  IF ${code}.is_noting() OR ${code}.must_wait(_mirror_at) THEN
    RETURN 0;
  END IF;
  _keys := ARRAY(SELECT ROW(k.*)::${code}.key FROM ${code}.owed k WHERE NOT ${code}.is_passed_over(ROW(k.*)::${code}.key)
                 ORDER BY ${keyNames} LIMIT _size FOR UPDATE SKIP LOCKED);
  IF _keys <> '{}' THEN
    _keys := ${code}.payable(_keys);
    PERFORM ${code}.pay(_keys);
    RETURN cardinality(_keys);
  END IF;
  -- What was in the way of a value may have gone without a write to its record.
  _keys := ARRAY(SELECT ROW(k.*)::${code}.key FROM ${code}.owed k
    WHERE ${code}.may_retry() ORDER BY random() LIMIT 10 FOR UPDATE SKIP LOCKED);
  PERFORM ${code}.pay(ARRAY[key]) FROM (SELECT unnest(_keys) AS key) k;
  RETURN CASE WHEN EXISTS (SELECT FROM ${code}.owed) THEN 0 ELSE -1 END;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
  RETURN 0;
END $switchback$;

-- name: in_one_database
CREATE FUNCTION ${code}.must_wait(_mirror_at bigint[]) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT false';
CREATE FUNCTION ${code}.may_retry() RETURNS boolean LANGUAGE sql STABLE AS 'SELECT true';
CREATE FUNCTION ${code}.payable(_keys ${code}.key[]) RETURNS ${code}.key[] LANGUAGE sql STABLE AS 'SELECT _keys';

CREATE FUNCTION ${code}.is_passed_over(k ${code}.key) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN EXISTS (SELECT FROM ${state}.misfits t WHERE ${versionMatches}) AND ${code}.misfits_refused(k);
END $switchback$;

-- The values are in the old layout. Routed traffic and the old tables' writers start from there, and so carry them too.
-- After cutover a record that does not fit keeps its rows in both layouts. It is listed as a misfit, and stays owed, which keeps
-- routed reads and SQL writes off its new rows.
CREATE FUNCTION ${code}.pay(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _half integer := cardinality(_keys) / 2;
  _context text;
BEGIN
  PERFORM ${code}.old_layout_written(_keys), ${code}.strike_off(_keys);
EXCEPTION WHEN ${dataErrors} THEN
  GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
  IF _half > 0 THEN
    PERFORM ${code}.pay(_keys[:_half]), ${code}.pay(_keys[_half + 1:]);
  ELSE
    INSERT INTO ${state}.misfits
    SELECT k.*, ${code}.label_of(_keys[1]), regexp_replace(${reasonOfError}, '^switchback: record .*? does not fit the layout .*?: ', ''), SQLERRM, NULL
    FROM unnest(_keys) k ON CONFLICT DO NOTHING;
  END IF;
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
-- A backlog would hold up writers, and a store that is closed for a readmit may be about to open. Once it is reconciled its fences
-- look like a mirror's, so only the orders can tell: _mirror_at has the epoch at which they make it each slice's mirror, or 0.
CREATE FUNCTION ${code}.must_wait(_mirror_at bigint[]) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN EXISTS (SELECT FROM ${move}.outbox OFFSET 1000)
      OR (SELECT count(*) FROM ${code}.valid_fences) < (SELECT count(*) FROM ${move}.fences)
      OR EXISTS (SELECT FROM ${move}.fences JOIN ${move}.links USING (link)
                 WHERE reconciling OR NOT authority AND epoch = readmit AND epoch > greatest(declined, _mirror_at[slice + 1]));
END $switchback$;

CREATE FUNCTION ${code}.may_retry() RETURNS boolean LANGUAGE sql STABLE AS 'SELECT false';

-- As many as one transaction may send.
CREATE FUNCTION ${code}.payable(_keys ${code}.key[]) RETURNS ${code}.key[] LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN CASE WHEN ${isOld} THEN _keys ELSE _keys[:coalesce(${code}.parcelful(_keys), cardinality(_keys))] END;
END $switchback$;

-- A sealed transaction has the records of one link, which its holder names.
CREATE FUNCTION ${code}.is_passed_over(k ${code}.key) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (${linkOfK} <> nullif(current_setting(${heldLink}, true), '')::integer) IS TRUE;
END $switchback$;

CREATE FUNCTION ${code}.pay(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.carry(_keys), ${code}.strike_off(_keys);
END $switchback$;

CREATE FUNCTION ${code}.owed_of(_link integer, _most integer) RETURNS ${code}.key[]
LANGUAGE plpgsql ${pinned} AS $switchback$
BEGIN
  RETURN ARRAY(SELECT ROW(k.*)::${code}.key FROM ${code}.owed k WHERE ${linkOfK} = _link AND ${code}.is_served(ROW(k.*))
               ORDER BY ${keyNames} LIMIT _most);
END $switchback$;

-- Says whether it has got further.
CREATE FUNCTION ${code}.send_owed(_link integer, _most integer) RETURNS boolean
LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _keys ${code}.key[] := ${code}.owed_of(_link, _most);
BEGIN
  PERFORM ${code}.pay(${code}.payable(_keys));
  RETURN _keys <> '{}' AND NOT ${code}.is_noting();
END $switchback$;

-- A mirror's own values are about to be written over.
CREATE FUNCTION ${code}.save_owed(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  _keys := ARRAY(SELECT ROW(k.*)::${code}.key FROM unnest(_keys) k WHERE (SELECT true FROM ${code}.owed t WHERE ${versionMatches}));
  PERFORM ${code}.save_rows(ARRAY(SELECT unnest(${code}.parts_of(key)) FROM (SELECT unnest(_keys) AS key) k)), ${code}.strike_off(_keys);
END $switchback$;

-- name: carry_owed
SELECT ${code}.carry_owed(?, ?)

-- name: give_up_first
SELECT ${code}.save_owed(${code}.owed_of(?, 1))

-- name: any_due
-- Once the next amendment has begun, carrying waits for it, so it must not wait for the carrying.
SELECT NOT ${code}.is_noting() AND EXISTS (SELECT FROM ${code}.owed k WHERE NOT ${code}.is_passed_over(ROW(k.*)::${code}.key))
