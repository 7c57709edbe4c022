-- A commit whose wait for a synchronous standby is cancelled is visible at once, and only its own session is told. So that session
-- leaves a note here, and nothing that we serve shows the commit until the standbys have it. Plain SQL leaves none, so each read also
-- tells its agent how recent the versions were that it saw. See ConfirmedReads.

-- name: functions
-- Whether a note covers any of these records. Null stands for all of them. Callers ask only where there are synchronous standbys.
CREATE FUNCTION ${code}.is_unconfirmed(_keys ${code}.key[]) RETURNS boolean LANGUAGE plpgsql STABLE ${pinned} AS $switchback$
#variable_conflict use_column
BEGIN
  RETURN EXISTS (
    SELECT FROM ${state}.unconfirmed u
    WHERE u.parts IS NULL AND _keys IS NULL OR EXISTS (
      SELECT FROM unnest(CASE WHEN u.parts IS NULL THEN _keys ELSE ${code}.keys_of(u.parts) END) k
      WHERE (_keys IS NULL OR ROW(${keyOfK})::${code}.key = ANY (_keys))
        AND (u.since IS NULL OR EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} AND age(t.xmin) <= age(u.since) OFFSET 0))));
END $switchback$;

-- A row's xmin has 32 bits. One that has wrapped around may look recent, which only costs a wait.
CREATE FUNCTION ${code}.tell_seen(_writers xid[]) RETURNS void LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _next bigint := pg_snapshot_xmax(pg_current_snapshot())::text::bigint;
BEGIN
  IF cardinality(_writers) > 0 THEN
    RAISE INFO SQLSTATE 'SB203' USING MESSAGE = 'switchback: the newest transaction that was read', HINT = ${run},
      DETAIL = (SELECT max(_next - ((_next - w::text::bigint) & 4294967295)) FROM unnest(_writers) w);
  END IF;
END $switchback$;

-- A page also shows which records are gone.
CREATE FUNCTION ${code}.tell_listed(_after ${code}.key, _upto ${code}.key) RETURNS void LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
  PERFORM ${code}.tell_seen(ARRAY(SELECT writer FROM (${versionsBetween}) t));
END $switchback$;

CREATE FUNCTION ${code}.require_confirmed(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
  IF (CASE WHEN EXISTS (SELECT FROM ${state}.unconfirmed) THEN ${code}.is_unconfirmed(_keys) END) THEN
    RAISE SQLSTATE 'SB428' USING MESSAGE = 'a commit that a synchronous standby may lack has written it';
  END IF;
  PERFORM ${code}.tell_seen(ARRAY(SELECT v.xmin FROM unnest(_keys) k, LATERAL (SELECT t.xmin FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v));
END $switchback$;

-- The note must not wait for the standbys itself. If one has it, that one has the commit too.
CREATE FUNCTION ${code}.note_unconfirmed(_parts text[], _since xid) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
BEGIN
  -- A key that does not parse failed its write, and as a note would fail every read.
  PERFORM set_config('synchronous_commit', 'local', true), cardinality(${code}.keys_of(_parts));
  INSERT INTO ${state}.unconfirmed (parts, since) SELECT _parts, _since WHERE current_setting('synchronous_standby_names') <> '';
END $switchback$;

CREATE OR REPLACE FUNCTION ${sql}.doubt(transaction_id bigint) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  PERFORM ${code}.note_unconfirmed(NULL, transaction_id::text::xid8::xid);
END $switchback$;
GRANT EXECUTE ON FUNCTION ${sql}.doubt TO PUBLIC;

-- Has the commit wait for the standbys as an acknowledged write's would, though its session or its role has chosen not to. Only a
-- `local` that holds for the agents too spares it. A commit waits only if it has logged something, which an application may have no right to do.
CREATE OR REPLACE FUNCTION ${sql}.await_standbys() RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  IF current_setting('synchronous_commit') IN ('off', 'local') THEN
    IF set_config('synchronous_commit', NULL, true) = 'local' THEN
      -- The session keeps a database's value after that has been taken back.
      IF (SELECT source IN ('configuration file', 'command line') OR source IN ('global', 'database') AND EXISTS (
            SELECT FROM pg_db_role_setting WHERE setrole = 0 AND 'synchronous_commit=local' = ANY (setconfig)
              AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())))
          FROM pg_show_all_settings() WHERE name = 'synchronous_commit') THEN
        RETURN;
      END IF;
    END IF;
    PERFORM set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') IN ('off', 'local');
  END IF;
  PERFORM pg_logical_emit_message(true, 'switchback', '');
  -- Only a warning tells that the wait was cancelled.
  PERFORM set_config('client_min_messages', 'warning', true) WHERE current_setting('client_min_messages') = 'error';
END $switchback$;
GRANT EXECUTE ON FUNCTION ${sql}.await_standbys TO PUBLIC;

-- name: run
extract(epoch FROM pg_postmaster_start_time())::text

-- name: confirm
-- A session that its agent has given up goes on waiting in the server, and keeps the lock. So no more of them pile up.
SELECT ${run}, pg_snapshot_xmin(pg_current_snapshot())::text::bigint, pg_logical_emit_message(true, 'switchback', '')
WHERE pg_try_advisory_xact_lock(?)

-- name: note
-- A write that may still be waiting is no older than the oldest transaction that is running.
SELECT ${code}.note_unconfirmed(?::text[], CASE WHEN NOT ? THEN pg_snapshot_xmin(pg_current_snapshot())::xid END)

-- name: forget
WITH forgotten AS (DELETE FROM ${state}.unconfirmed WHERE id = ANY (?::text[]))
SELECT set_config('synchronous_commit', 'local', true)
