-- A move carries values as text, and verification compares their text. So a value that reads back from its text as another would
-- arrive changed, and nothing would tell. Such a value is refused.

-- name: doubtful
-- Of the columns in holds, those with a type that is not known to print exactly. A generated one is computed again.
${holds}
SELECT DISTINCT relation::regclass, name, format_type(atttypid, atttypmod) AS type
FROM holds JOIN pg_type t ON t.oid = type JOIN pg_attribute ON (attrelid, attname) = (relation, name)
WHERE typtype = 'b' AND typcategory <> 'A' AND attgenerated = ''
  AND CASE typnamespace WHEN 'pg_catalog'::regnamespace THEN typname = 'tsquery'
      ELSE typname NOT IN ('citext', 'hstore', 'ltree', 'vector', 'halfvec', 'sparsevec', 'geometry', 'geography') END
ORDER BY 1, 2

-- name: differs
-- For format, with a value and its type. Equal bytes spare a type its equality, and if it has none, unequal ones fail.
CASE WHEN num_nulls(%1$s) > 0 THEN false WHEN record_image_eq(ROW(%1$s), ROW(concat(%1$s)::%2$s)) THEN false
     ELSE NOT record_eq(ROW(%1$s), ROW(concat(%1$s)::%2$s)) END

-- name: require_none
DO $switchback$
DECLARE
  _column record;
  _differs boolean;
BEGIN
  FOR _column IN ${doubtful} LOOP
    BEGIN
      EXECUTE format('SELECT EXISTS (SELECT FROM %s t WHERE %s)', _column.relation, format(${differs}, format('t.%I', _column.name), _column.type))
      INTO _differs;
    EXCEPTION WHEN undefined_function OR data_exception OR syntax_error THEN
      _differs := true;
    END;
    IF _differs THEN
      RAISE SQLSTATE 'SB422' USING MESSAGE = format(
        '%1$s.%2$I holds a value that reads back from its text as another, so it cannot move; run UPDATE %1$s SET %2$I = %2$I::text::%3$s if that will do',
        (pg_identify_object('pg_class'::regclass, _column.relation, 0)).identity, _column.name, _column.type);
    END IF;
  END LOOP;
END $switchback$;

-- name: functions
-- An agent tells its client that the record is at fault.
CREATE FUNCTION ${code}.refuse_value_of(_table regclass, _column name) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE USING ERRCODE = CASE WHEN ${code}.is_agent() THEN 'check_violation' ELSE 'feature_not_supported' END,
    MESSAGE = format('switchback: this value of %s.%I reads back from its text as another, so it cannot move', _table, _column),
    HINT = 'Write the value as its text reads, with a cast to text and back, or wait for contract.';
END $switchback$;

-- Its arguments name the columns, so that it pins none of them.
CREATE FUNCTION ${code}.refuse_textless() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
DECLARE
  _column record;
  _differs boolean;
BEGIN
  FOR _column IN
    SELECT attname, format_type(atttypid, atttypmod) AS type FROM pg_attribute WHERE attrelid = TG_RELID AND attname = ANY (TG_ARGV::name[])
  LOOP
    BEGIN
      EXECUTE 'SELECT ' || format(${differs}, format('($1).%I', _column.attname), _column.type) INTO _differs USING NEW;
    EXCEPTION WHEN undefined_function OR data_exception OR syntax_error THEN
      _differs := true;
    END;
    IF _differs THEN
      PERFORM ${code}.refuse_value_of(TG_RELID, _column.attname);
    END IF;
  END LOOP;
  RETURN NULL;
END $switchback$;

-- name: triggers
-- The triggers may be armed again while the functions are still an earlier release's.
DO $switchback$ BEGIN
  EXECUTE (
    SELECT concat(string_agg(format(
      'CREATE OR REPLACE TRIGGER switchback_textless AFTER INSERT OR UPDATE ON %1$s FOR EACH ROW EXECUTE FUNCTION %2$s.refuse_textless(%3$s);'
      'ALTER TABLE %1$s ENABLE ALWAYS TRIGGER switchback_textless;', relation, ${codeName}, names), ''))
    FROM (SELECT relation, string_agg(quote_literal(name), ', ') AS names FROM (${doubtful}) d GROUP BY relation) t
    WHERE to_regproc(${codeName} || '.refuse_textless') IS NOT NULL);
END $switchback$;
