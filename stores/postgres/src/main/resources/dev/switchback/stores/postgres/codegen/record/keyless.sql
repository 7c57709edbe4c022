-- A row with a null record key is in no record, so it reaches no other layout. While the old layout serves it is valid,
-- and holds up a cutover. Once the new one serves, it is refused.

-- name: functions
-- The first of these tables that has such a row. A NOT NULL rule that was never validated proves nothing.
CREATE FUNCTION ${code}.table_with_keyless_rows() RETURNS text LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms' AS $switchback$
DECLARE
  _table text;
  _query text;
  _found boolean;
BEGIN
  FOR _table, _query IN
    SELECT relation, format('SELECT EXISTS (SELECT FROM %s WHERE %I IS NULL)', relation, attname)
    FROM ${code}.record_keys JOIN pg_attribute a ON attrelid = to_regclass(relation) AND attname = ANY (columns)
    WHERE relation = ANY (${leaving}) AND NOT ${neverNull}
  LOOP
    EXECUTE _query INTO _found;
    IF _found THEN
      RETURN _table;
    END IF;
  END LOOP;
  RETURN NULL;
END $switchback$;

CREATE VIEW ${code}.keyless AS SELECT name FROM ${code}.table_with_keyless_rows() name WHERE name IS NOT NULL;

-- It holds the fence as any write does, so a cutover either sees the row or comes first.
CREATE FUNCTION ${code}.refuse_keyless() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $switchback$
DECLARE
  _refused boolean := true;
BEGIN
${unlessOldServes}
  IF _refused THEN
    RAISE not_null_violation USING CONSTRAINT = 'switchback_misfit', MESSAGE = format(
      'switchback: a row of %I with a null record key is in no record, so the other layout could not hold it',
      TG_TABLE_NAME), HINT = 'Give it a key, delete it, or wait for contract.';
  END IF;
  RETURN NULL;
END $switchback$;

-- name: in_a_split
  PERFORM ${code}.enter();
  _refused := EXISTS (SELECT FROM ${state}.fences JOIN ${state}.mirror ON authority = layout);

-- name: in_an_old_store
  PERFORM pg_advisory_xact_lock_shared(${fenceLock});
  IF current_setting('transaction_isolation') NOT IN ('read committed', 'read uncommitted') THEN
    -- An old snapshot would show old fences. Locking the rows fails such a transaction instead.
    PERFORM FROM ${move}.fences FOR SHARE;
  END IF;
  _refused := EXISTS (SELECT FROM ${move}.fences WHERE NOT authority);

-- name: trigger
-- The triggers may be armed again while the functions are still an earlier release's.
DO $switchback$ BEGIN
  IF to_regproc(${codeName} || '.refuse_keyless') IS NOT NULL THEN
    CREATE OR REPLACE TRIGGER switchback_keyless AFTER INSERT OR UPDATE ON ${table} FOR EACH ROW
    WHEN (pg_catalog.num_nulls(${key}) OPERATOR(pg_catalog.>) 0) EXECUTE FUNCTION ${code}.refuse_keyless();
    ALTER TABLE ${table} ENABLE ALWAYS TRIGGER switchback_keyless;
  END IF;
END $switchback$;
