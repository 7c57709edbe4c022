-- A row with a null record key is in no record, so a move's new store could give it no second copy.

-- name: function
CREATE FUNCTION ${code}.refuse_keyless() RETURNS trigger LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE not_null_violation USING CONSTRAINT = 'switchback_misfit',
    MESSAGE = format('switchback: a row of %I with a null record key is in no record, so the old store could not hold it', TG_TABLE_NAME),
    HINT = 'Give it a key, delete it, or wait for contract.';
END $switchback$;

-- name: trigger
-- The triggers may be armed again while the functions are still an earlier release's.
DO $switchback$ BEGIN
  IF to_regproc(${codeName} || '.refuse_keyless') IS NOT NULL THEN
    CREATE OR REPLACE TRIGGER switchback_keyless AFTER INSERT OR UPDATE ON ${table} FOR EACH ROW
    WHEN (pg_catalog.num_nulls(${key}) OPERATOR(pg_catalog.>) 0) EXECUTE FUNCTION ${code}.refuse_keyless();
    ALTER TABLE ${table} ENABLE ALWAYS TRIGGER switchback_keyless;
  END IF;
END $switchback$;
