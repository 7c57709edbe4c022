-- What a write sets off in the user's schema. Where that is nothing, nobody can tell which columns a statement names, or in what
-- order records are written. Elsewhere we write as one would by hand.

-- name: functions
-- A table without our triggers has taken the name of one that was renamed. A domain's checks run for each column that is set.
CREATE FUNCTION ${code}.runs_nothing(_table regclass) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN (SELECT bool_and(p.pronamespace = to_regnamespace(${codeName})) FROM pg_trigger g JOIN pg_proc p ON p.oid = g.tgfoid
          WHERE tgrelid = _table AND NOT tgisinternal AND tgname <> 'switchbackix_truncate') IS TRUE
     AND NOT EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid JOIN pg_type d ON d.oid IN (t.oid, t.typelem) WHERE attrelid = _table AND d.typtype = 'd')
     AND NOT EXISTS (SELECT FROM pg_rewrite WHERE ev_class = _table)
     AND NOT EXISTS (SELECT FROM pg_class WHERE oid = _table AND (relrowsecurity OR relhassubclass));
END $switchback$;

-- Whether nothing of the user's runs when a row of this table is written, so that the row stays as its statement returns it.
CREATE FUNCTION ${code}.is_quiet_now(_name text) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _table regclass := to_regclass(_name);
BEGIN
  RETURN ${code}.runs_nothing(_table)
     AND NOT EXISTS (SELECT FROM pg_constraint WHERE contype = 'f' AND confrelid = _table AND confupdtype NOT IN ('a', 'r'));
END $switchback$;

-- IMMUTABLE has this asked only when its caller is planned, and a new trigger or rule has a statement on the table planned again.
-- The function above is volatile for the sake of a new snapshot: the planner's may be from before that.
CREATE FUNCTION ${code}.is_quiet(_name text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ${code}.is_quiet_now(_name);
END $switchback$;

CREATE FUNCTION ${code}.column_names(_table oid, _numbers smallint[]) RETURNS text[] LANGUAGE sql AS $switchback$
  SELECT array_agg(attname::text ORDER BY array_position(_numbers, attnum)) FROM pg_attribute WHERE attrelid = _table AND attnum = ANY (_numbers)
$switchback$;

CREATE FUNCTION ${code}.ties_to_record(_key pg_constraint, _child_key text[], _parent_key text[]) RETURNS boolean LANGUAGE sql AS $switchback$
  SELECT ${code}.column_names(_key.conrelid, _key.conkey) = _child_key AND ${code}.column_names(_key.confrelid, _key.confkey) = _parent_key
$switchback$;

-- Whether no trigger runs on any table of the dataset, no foreign key among them does more than tie a row to its record, and none
-- from another table has an action that a write could set off. Nor may a rule be checked only at a statement's end,
-- where one record's write could mend what another's broke.
CREATE FUNCTION ${code}.is_plain_now() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN (
    WITH own(id, key) AS (VALUES ${tablesAndKeys})
    SELECT bool_and(${code}.runs_nothing(parent.id) AND NOT EXISTS (
      SELECT FROM pg_index WHERE indrelid = parent.id AND NOT indimmediate) AND NOT EXISTS (
      SELECT FROM pg_constraint f LEFT JOIN own child ON child.id = f.conrelid,
                  LATERAL (SELECT ${code}.column_names(f.confrelid, f.confkey) = parent.key) refers(to_key)
      WHERE f.contype = 'f' AND f.confrelid = parent.id
        AND CASE WHEN child.id IS NULL THEN f.confdeltype NOT IN ('a', 'r') OR NOT (f.confupdtype = 'r' OR refers.to_key)
                 ELSE NOT ${code}.ties_to_record(f, child.key, parent.key) END))
    FROM own parent);
END $switchback$;

-- Whether a further table has a unique or exclusion rule that spans records. A set of records loses all its departing rows before it
-- gains any, so two clients could trade a value there, which neither could take alone.
CREATE FUNCTION ${code}.could_trade_now() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN EXISTS (
    SELECT FROM (VALUES ${tablesAndKeys}) own(id, key) JOIN pg_index ON indrelid = own.id
    WHERE own.id <> ALL (${oldRoot})
      AND (indisexclusion OR indisunique AND (${code}.column_names(indrelid, (indkey::smallint[])[:indnkeyatts - 1]) @> own.key) IS NOT TRUE));
END $switchback$;

CREATE FUNCTION ${code}.could_trade_when_planned() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ${code}.could_trade_now();
END $switchback$;

-- Asked once for each plan, as is_quiet is.
CREATE FUNCTION ${code}.is_plain() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ${code}.is_plain_as_planned();
END $switchback$;

-- A dozen statements of a write ask. This one plan answers them all, and is made again whenever theirs are.
-- It is volatile because it names the tables, which no function may do unguarded in its caller's snapshot.
CREATE FUNCTION ${code}.is_plain_as_planned() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN ${plainOnce};
END $switchback$;

CREATE FUNCTION ${code}.is_plain_when_planned() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ${code}.is_plain_now();
END $switchback$;

-- A reply must show what they write.
CREATE FUNCTION ${code}.fire_deferred(_triggers text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _ignored text := ${asTheUser};
BEGIN
  _ignored := ${code}.fire_in_rounds(_triggers);
  _ignored := ${asPinned};
END $switchback$;

-- Fails unless the transaction could commit now. Otherwise a later client's write could mend what an earlier one broke,
-- and both would pass. Rolling back leaves each rule as deferred as it was.
CREATE FUNCTION ${code}.require_deferred_rules() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${asTheUser};
  SET CONSTRAINTS ALL IMMEDIATE;
  RAISE SQLSTATE 'SB200';
EXCEPTION WHEN SQLSTATE 'SB200' THEN
  NULL;
END $switchback$;

-- The SET list for a bit string that has a bit for each assignment. It is null if no bit is set.
CREATE FUNCTION ${code}.set_list(_assignments text[], _columns varbit) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN (SELECT string_agg(assignment, ', ') FROM unnest(_assignments) WITH ORDINALITY a(assignment, n) WHERE get_bit(_columns, n::integer - 1) = 1);
END $switchback$;

-- The different bit strings that set something, each with its SET list and its number of rows.
CREATE FUNCTION ${code}.column_sets(_assignments text[], _columns varbit[]) RETURNS TABLE (columns varbit, list text, size bigint)
LANGUAGE sql IMMUTABLE AS $switchback$
  SELECT bits, ${code}.set_list(_assignments, bits), count(*) FROM unnest(_columns) bits WHERE bit_count(bits) > 0 GROUP BY bits
$switchback$;

CREATE FUNCTION ${code}.update_of(_table text, _list text, _same_row text, _rows text) RETURNS text LANGUAGE sql STABLE AS $switchback$
  SELECT format('UPDATE %s t SET %s FROM %s r WHERE %s', _table, _list, _rows, _same_row)
$switchback$;

-- Of several UPDATEs of one table in one statement, the server would fire such triggers for only one.
CREATE FUNCTION ${code}.has_statement_triggers_on_columns(_name text) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN to_regclass(_name) IS NULL OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = to_regclass(_name) AND tgtype & 1 = 0 AND tgattr <> '');
END $switchback$;

-- Whether an UPDATE can pass a row over only because it would leave the row as it is. 19 is BEFORE UPDATE FOR EACH ROW.
CREATE FUNCTION ${code}.skips_only_redundant_updates(_name text) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN (SELECT bool_or(p.oid = 'pg_catalog.suppress_redundant_updates_trigger'::regproc) AND NOT bool_or(prosrc ~* '\mreturn\M[^;]*\m(null|old)\M')
          FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
          WHERE (tgrelid = to_regclass(_name) OR tgrelid IN (SELECT relid FROM pg_partition_tree(to_regclass(_name))))
            AND tgtype & 19 = 19 AND tgenabled <> 'D' AND pronamespace IS DISTINCT FROM to_regnamespace(${codeName})) IS TRUE
     AND NOT EXISTS (SELECT FROM pg_rewrite WHERE ev_class = to_regclass(_name));
END $switchback$;

-- Sets in each row only the columns that its bit string names, and tells whether it reached them all. Rows that differ in their
-- columns share a statement, so that a deferrable rule is checked after all of them. Only the planner's memory and some triggers put a limit to that.
CREATE FUNCTION ${code}.update_columns(_name text, _table text, _same_row text, _assignments text[], _rows anyarray, _columns varbit[])
RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _statement text;
  _expected bigint;
  _written bigint;
  _reached boolean := true;
  _together integer;
BEGIN
  IF _columns[1] = ALL (_columns) THEN
    _statement := ${code}.set_list(_assignments, _columns[1]);
    IF _statement IS NULL THEN
      RETURN true;
    END IF;
    EXECUTE ${code}.update_of(_table, _statement, _same_row, 'unnest($1)') USING _rows;
    GET DIAGNOSTICS _written = ROW_COUNT;
    RETURN _written = cardinality(_rows);
  END IF;
  _together := CASE WHEN ${code}.has_statement_triggers_on_columns(_name) THEN 1 ELSE 200 END;
  FOR _statement, _expected IN
    SELECT 'WITH given AS MATERIALIZED (SELECT unnest($1) AS wanted, unnest($2) AS columns), ' || ${code}.as_one_statement(array_agg(
             ${code}.update_of(_table, list, _same_row, format('(SELECT (g.wanted).* FROM given g WHERE g.columns = %L)', columns)))), sum(size)
    FROM ${code}.column_sets(_assignments, _columns) WITH ORDINALITY GROUP BY ordinality / _together
  LOOP
    EXECUTE _statement INTO _written USING _rows, _columns;
    _reached := _reached AND _written = _expected;
  END LOOP;
  RETURN _reached;
END $switchback$;

CREATE FUNCTION ${code}.refuse_cancelled() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE check_violation USING MESSAGE = 'a trigger or rule on the table cancelled the write';
END $switchback$;

-- name: is_plain
-- The scan is planned away. What stays is that the plan depends on the tables.
(${code}.is_plain() AND (true OR EXISTS (${scans})))

-- name: goes_as_a_set
-- Whether separate clients' records may be stored by the same statements.
(${isPlain} AND NOT ${code}.could_trade_when_planned())

-- name: deferred_triggers
CASE WHEN NOT ${isPlain} THEN ${code}.head_deferred_triggers() END

-- name: deferred_triggers_after
-- _deferred is what the first asking found: '' for none, or null if there was no asking.
CASE WHEN ${isPlain} THEN NULL WHEN _deferred IS DISTINCT FROM '' OR ${code}.defers_when_planned() THEN ${code}.deferred_triggers() END
