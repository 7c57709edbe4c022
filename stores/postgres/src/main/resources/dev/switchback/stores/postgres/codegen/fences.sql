-- The fence. Every write holds the dataset's advisory lock shared while it reads its fence, and until it commits.

-- name: shared
CREATE VIEW ${code}.triggers AS
  SELECT g.oid, g.xmin::text AS changed_by, g.tgenabled = 'A' AS armed
  FROM ${state}.state s, unnest(s.tables) t(name), pg_trigger g
  WHERE g.tgrelid = to_regclass(t.name) AND g.tgname ~ 'switchback_(?!newcomer_)';

-- A restore of the data alone keeps the table of boot. But it must first empty the fences, which nothing else does.
CREATE OR REPLACE FUNCTION ${state}.leave_home() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  EXECUTE format('CREATE OR REPLACE FUNCTION %I.is_at_home(token pg_catalog.text) RETURNS boolean LANGUAGE sql STABLE AS %L', TG_TABLE_SCHEMA, 'SELECT false');
  RETURN NULL;
END $switchback$;
REVOKE ALL ON FUNCTION ${state}.leave_home FROM PUBLIC;

-- Or else it turns that trigger off, which writes the trigger's row. Volatile for the sake of a new snapshot. Above READ COMMITTED
-- there is none, so the row may have been replaced since, or be from before the trigger was armed.
CREATE OR REPLACE FUNCTION ${state}.is_watched_now(_fences regclass, _armed_by text) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $switchback$
DECLARE
  _near bigint := pg_snapshot_xmax(pg_current_snapshot())::text;
  _seen record;
  _is_replaced boolean;
BEGIN
  SELECT xmin, xmax::text::bigint INTO _seen FROM pg_trigger WHERE (tgrelid, tgname) = (_fences, 'emptied');
  IF current_setting('transaction_isolation') LIKE 'read%committed' OR NOT FOUND THEN
    RETURN coalesce(_seen.xmin::text = _armed_by, current_setting('transaction_isolation') NOT LIKE 'read%committed');
  END IF;
  -- The id with its epoch.
  _is_replaced := CASE WHEN _seen.xmax <> 0 THEN pg_xact_status((_near + (_seen.xmax - _near)::bit(32)::integer)::text::xid8) END = 'committed';
  RETURN CASE WHEN _is_replaced THEN age(_armed_by::xid) < age(_seen.xmin) ELSE _seen.xmin::text = _armed_by END;
END $switchback$;

-- IMMUTABLE has the planner put the table in the call's place, so a plan asks once, and is made again when the table's triggers change.
CREATE OR REPLACE FUNCTION ${state}.if_watched(_fences regclass, _armed_by pg_catalog.text) RETURNS regclass LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN CASE WHEN ${state}.is_watched_now(_fences, _armed_by) THEN _fences END;
END $switchback$;

-- A dump, or a copy of the database, carries the row of boot, and may be restored while the server runs. So is_at_home says in which
-- table and database that row counts. It is a function, because a dump restores those before any row, and no snapshot hides one.
-- An older snapshot may still show the row that came with the dump, which is why _left is named.
CREATE FUNCTION ${code}.make_home(_left text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $switchback$
DECLARE
  _boot oid := (${stateName} || '.boot')::regclass;
  _fences oid := (${stateName} || '.fences')::regclass;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname, tgenabled) = (_fences, 'emptied', 'A')) THEN
    CREATE OR REPLACE TRIGGER emptied AFTER DELETE OR TRUNCATE ON ${state}.fences EXECUTE FUNCTION ${state}.leave_home();
    ALTER TABLE ${state}.fences ENABLE ALWAYS TRIGGER emptied;
  END IF;
  EXECUTE format('CREATE OR REPLACE FUNCTION %s.is_at_home(token pg_catalog.text) RETURNS boolean LANGUAGE sql STABLE AS %L', ${stateName}, format(
    'SELECT %L::pg_catalog.regclass::pg_catalog.oid OPERATOR(pg_catalog.=) %s::pg_catalog.oid AND token OPERATOR(pg_catalog.<>) %L'
    ' AND pg_catalog.starts_with(pg_catalog.pg_relation_filepath(%s.if_watched(%L, %L)), %L) IS TRUE',
    ${stateName} || '.boot', _boot, _left, ${stateName}, ${stateName} || '.fences',
    (SELECT xmin FROM pg_trigger WHERE (tgrelid, tgname) = (_fences, 'emptied')), rtrim(pg_relation_filepath(_fences), '0123456789')));
END $switchback$;
DO $switchback$ BEGIN
  IF to_regproc(${stateName} || '.is_at_home') IS NULL THEN
    PERFORM ${code}.make_home('');
  -- That of 0.6 does not ask about the trigger.
  ELSIF ${state}.is_at_home('none') AND (SELECT prosrc NOT LIKE '%if\_watched(%' FROM pg_proc WHERE oid = to_regproc(${stateName} || '.is_at_home')) THEN
    PERFORM ${code}.make_home('');
  END IF;
END $switchback$;

-- From here on it is as after a crash. Several agents may call it at once, and take turns.
CREATE FUNCTION ${code}.notice_restore() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _left text;
BEGIN
  PERFORM FROM ${state}.state FOR NO KEY UPDATE;
  DELETE FROM ${state}.boot WHERE NOT ${state}.is_at_home(token) RETURNING token INTO _left;
  IF NOT ${state}.is_at_home('none') THEN
    PERFORM ${code}.make_home(coalesce(_left, ''));
  END IF;
  PERFORM ${code}.watch_for_loads();
  PERFORM ${code}.turn_gate(true);
END $switchback$;

-- The functions that applications' sessions call have a schema that lasts, and that any role may use. gate.sql has the port's.
CREATE SCHEMA IF NOT EXISTS ${sql};
GRANT USAGE ON SCHEMA ${sql} TO PUBLIC;
${dropWrapper}

-- name: drop_wrapper
-- Earlier releases left these for 0.4's DataSource wrapper. Any role could call them, and then pass for it.
DROP ROUTINE IF EXISTS ${sql}.begin(text), ${sql}.begin_step(text, text), ${sql}.begin_transaction(text);

-- name: in_one_database
CREATE FUNCTION ${code}.verdict_holds_for(_fingerprint text) RETURNS boolean LANGUAGE sql STABLE AS $switchback$
  SELECT EXISTS (SELECT FROM ${state}.mirror WHERE built AND verdict_fingerprint = _fingerprint)
     AND NOT EXISTS (SELECT FROM ${state}.misfits)
     AND NOT EXISTS (SELECT FROM ${state}.differences)
$switchback$;

CREATE FUNCTION ${code}.verdict_stands() RETURNS boolean LANGUAGE sql STABLE AS $switchback$
  SELECT settled AND ${code}.verdict_holds_for(fingerprint) FROM ${code}.summary()
$switchback$;

-- A compare-and-set on each slice, so a late or repeated call does nothing. A cutover that the shard is no longer
-- fit for is declined: the slice takes the epoch and keeps its authority.
CREATE FUNCTION ${code}.raise_fences(_epochs bigint[], _authorities bigint[], _boot text, _close boolean)
RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _old bigint := (SELECT layout FROM ${state}.state);
  _new bigint := (SELECT layout FROM ${state}.mirror);
  -- Asked once before the lock, so that writers do not wait while it is planned. A null would not spare the call, and a step that
  -- ends the mirror has the tables locked already.
  _fit boolean := coalesce(_new = ANY (_authorities), false) AND ${code}.verdict_stands();
BEGIN
  PERFORM pg_advisory_xact_lock(${fenceLock});
  _fit := _fit AND ${code}.verdict_stands() AND ${code}.table_with_keyless_rows() IS NULL;
  UPDATE ${state}.fences
  SET epoch = _epochs[slice + 1],
      authority = CASE WHEN _authorities[slice + 1] = _new AND (_fit OR authority = _new) THEN _new ELSE _old END
  WHERE epoch < _epochs[slice + 1];
  IF FOUND THEN
    -- This touches every row, which enter() relies on.
    UPDATE ${state}.fences
    SET open = (SELECT _new IS NOT NULL AND (bool_and(authority = _new) OR bool_or(open) AND NOT (_close AND bool_and(authority = _old)))
                FROM ${state}.fences);
  END IF;
  UPDATE ${state}.boot SET admitted = true
  WHERE token = _boot AND started_at = pg_postmaster_start_time() AND NOT admitted;
  IF FOUND THEN
    -- A note with no run is only an upgrade's suspicion, and an upgrade must leave the versions that clients hold.
    PERFORM ${code}.restamp(array_agg(part ORDER BY place, nth))
    FROM (SELECT parts, row_number() OVER () AS place FROM ${state}.unfenced WHERE run IS NOT NULL) noted, unnest(parts) WITH ORDINALITY p(part, nth)
    GROUP BY place / 2000;
    DELETE FROM ${state}.unfenced;
    PERFORM ${code}.raise_least_epoch((SELECT min(epoch) FROM ${state}.fences));
  END IF;
END $switchback$;

-- The fence check of plain SQL. Returns whether the new tables are open.
CREATE FUNCTION ${code}.enter() RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _open boolean;
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${fenceLock});
  IF current_setting('transaction_isolation') IN ('read committed', 'read uncommitted') THEN
    SELECT open INTO _open FROM ${state}.fences WHERE slice = 0;
  ELSE
    -- An old snapshot would show an old fence. Locking the row fails such a transaction instead.
    SELECT open INTO _open FROM ${state}.fences WHERE slice = 0 FOR SHARE;
  END IF;
  IF NOT FOUND THEN
    RAISE serialization_failure USING MESSAGE = 'switchback: this transaction began before the table was adopted',
      HINT = 'Retry it.';
  END IF;
${checkAtOnce}
  RETURN _open OR ${swapped};
END $switchback$;

-- The fence check of routed traffic: each slice's epoch.
CREATE FUNCTION ${code}.epochs() RETURNS bigint[] LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _epochs bigint[];
BEGIN
  -- A call that waited for a lock while the functions were replaced is still running the old ones.
  SELECT ARRAY(SELECT epoch FROM ${state}.fences ORDER BY slice) INTO _epochs
  FROM ${state}.boot, ${state}.state
  WHERE admitted AND started_at = pg_postmaster_start_time() AND ${state}.is_at_home(token) AND generation = ${generation};
  IF NOT FOUND THEN
    IF (SELECT generation FROM ${state}.state) <> ${generation} THEN
      RAISE SQLSTATE 'SB410' USING MESSAGE = 'the functions have just been replaced';
    END IF;
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the shard has restarted, and waits for the controllers to readmit it';
  END IF;
  RETURN _epochs;
END $switchback$;
