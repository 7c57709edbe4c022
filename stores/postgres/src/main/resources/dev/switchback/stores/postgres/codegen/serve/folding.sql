-- Whether a state of a record, which the next write replaces in the same transaction, may go unstored. It may only where nobody
-- could tell: the tables would surely take it and give it back as it is, and no subscriber would miss it.
-- All this only ever says yes. At any doubt the state is stored, and the server decides.

-- name: functions
-- For each column of the tables, the sum of what holds for it:
--   1  it is NOT NULL;
--   2  it is in an index that refuses only a long value;
--   4  a foreign key refers to it, which a state meets if it leaves this column as it is, and removes only rows that nothing refers to;
--   8  it is under another rule, which a state meets if it leaves this column as it is, and adds no row.
-- Null if a table has other columns than these functions know, a write that our role may not make, a check that a stored row may
-- fail, or is published. Null too unless each is a plain table, with no bounds of a partition, whose every row fits a page: at
-- worst a value that may be toasted leaves 24 bytes there, and any may need 7 to be aligned.
CREATE FUNCTION ${code}.folding_rules_now() RETURNS smallint[] LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN (
    WITH own(n, id, columns, identity) AS (VALUES ${tables}),
    indexes AS (
      SELECT indrelid, array_remove(indkey::smallint[], 0::smallint) || ARRAY(
               SELECT m[1]::smallint FROM regexp_matches(concat(indexprs, indpred), ':varattno (\d+)', 'g') m) AS numbers,
             indexprs IS NULL AND indpred IS NULL AND amname IN ('btree', 'hash', 'gin', 'brin') AND NOT indisexclusion
               AND NOT EXISTS (SELECT FROM pg_opclass WHERE oid = ANY (indclass::oid[]) AND opcnamespace <> 'pg_catalog'::regnamespace)
               AND (NOT indisunique OR indisprimary AND ${code}.column_names(indrelid, (indkey::smallint[])[:indnkeyatts - 1]) @> own.identity) AS is_plain
      FROM own JOIN pg_index ON indrelid = own.id JOIN pg_class c ON c.oid = indexrelid JOIN pg_am am ON am.oid = c.relam),
    checks AS (SELECT c.* FROM own JOIN pg_constraint c ON conrelid = own.id WHERE contype = 'c'),
    -- By way of their triggers, since no index finds a key by its parent. In plain tables, a key from one to a root only ties it to its record.
    keys AS (
      SELECT k.* FROM own JOIN pg_trigger ON tgrelid = own.id JOIN pg_constraint k ON k.oid = tgconstraint
      WHERE contype = 'f' AND NOT (conrelid IN (SELECT id FROM own) AND confrelid = ANY (${roots}))),
    guards(id, numbers) AS (
      SELECT indrelid, numbers FROM indexes WHERE NOT is_plain
      UNION ALL SELECT conrelid, coalesce(conkey, '{0}') FROM checks
      UNION ALL SELECT conrelid, conkey FROM keys)
    SELECT array_agg((
             attnotnull::integer
             + 2 * EXISTS (SELECT FROM indexes WHERE indrelid = attrelid AND attnum = ANY (numbers))::integer
             + 4 * EXISTS (SELECT FROM keys WHERE confrelid = attrelid AND attnum = ANY (confkey))::integer
             + 8 * EXISTS (SELECT FROM guards g WHERE g.id = attrelid AND (attnum = ANY (numbers) OR 0 = ANY (numbers)))::integer)::smallint
           ORDER BY own.n, attnum)
    FROM own JOIN pg_attribute ON attrelid = own.id AND attnum > 0 AND NOT attisdropped
    WHERE (SELECT bool_and(columns = ARRAY(
             SELECT attname::text FROM pg_attribute WHERE attrelid = id AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum)) FROM own)
      AND (SELECT bool_and(relkind = 'r' AND NOT relispartition AND (
             SELECT bool_and(attlen > 0 OR attstorage <> 'p') AND sum(CASE WHEN attlen > 0 THEN attlen ELSE 24 END + 7) < 7800
             FROM pg_attribute WHERE attrelid = id AND attnum > 0 AND NOT attisdropped)) FROM own JOIN pg_class c ON c.oid = id)
      AND NOT EXISTS (SELECT FROM own, unnest('{INSERT,UPDATE,DELETE}'::text[]) verb WHERE NOT has_table_privilege(id, verb))
      AND NOT EXISTS (SELECT FROM checks WHERE NOT convalidated OR conbin::text ~ 'SQLVALUEFUNCTION' OR EXISTS (
            SELECT FROM regexp_matches(conbin::text, 'funcid (\d+)', 'g') m JOIN pg_proc p ON p.oid = m[1]::oid WHERE provolatile <> 'i'))
      AND NOT EXISTS (SELECT FROM pg_publication WHERE puballtables)
      AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE prrelid IN (SELECT id FROM own))
      AND NOT EXISTS (SELECT FROM pg_publication_namespace JOIN pg_class c ON relnamespace = pnnspid WHERE c.oid IN (SELECT id FROM own))
    HAVING count(*) = ${columnCount});
END $switchback$;

-- Asked once for each plan, as is_quiet is. A new index, constraint or publication has its caller planned again.
CREATE FUNCTION ${code}.folding_rules_when_planned() RETURNS smallint[] LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ${code}.folding_rules_now();
END $switchback$;

-- Empty where nothing may be folded. Only pgoutput goes by publications, and a new slot has nothing planned again.
CREATE FUNCTION ${code}.folding_rules() RETURNS smallint[] LANGUAGE plpgsql AS $switchback$
BEGIN
  IF current_setting('wal_level') = 'logical' THEN
    IF EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database() AND plugin <> 'pgoutput') THEN
      RETURN '{}';
    END IF;
  END IF;
  RETURN coalesce(CASE WHEN ${isPlain} THEN ${code}.folding_rules_when_planned() END, '{}');
END $switchback$;

-- What a record's states are checked against, read once for all of them. must_fit: whether they must fit a migration's new tables too.
-- It is null if the record's rows hold more than it shows, which writes keep. The others are the stored rows of tables that have rules.
CREATE FUNCTION ${code}.folding_basis(k ${code}.key, _rules smallint[], OUT must_fit boolean, ${heldRows}) LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _record ${code}.record;
BEGIN
  IF _rules = '{}' THEN
    RETURN;
  END IF;
${requireNoMore}
  must_fit := ${misfitsAreRefused};
${fetchHeld}
END $switchback$;

-- Whether a row may refer to one of these rows of the table, by a key that does not only tie it to its record. Only the root row
-- has been locked against new ones.
CREATE FUNCTION ${code}.may_be_referred(_table regclass, _typed text, _rows anyarray) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _key record;
  _is_referred boolean;
BEGIN
  FOR _key IN
    WITH own(n, id, columns, identity) AS (VALUES ${tables})
    SELECT conrelid::regclass AS child, (
             SELECT string_agg(format('p.%I OPERATOR(%s.%s) c.%I', parents, oprnamespace::regnamespace, oprname, childs), ' AND ')
             FROM unnest(${code}.column_names(confrelid, confkey), conpfeqop, ${code}.column_names(conrelid, conkey)) pair(parents, equals, childs)
             JOIN pg_operator o ON o.oid = equals) AS refers
    FROM pg_constraint k
    WHERE k.oid = ANY (ARRAY(SELECT tgconstraint FROM pg_trigger WHERE tgrelid = _table)) AND contype = 'f' AND confrelid = _table
      AND NOT (conrelid IN (SELECT id FROM own) AND confrelid = ANY (${roots}))
  LOOP
    IF _table <> ALL (${lockedRoot}) OR row_security_active(_key.child) THEN
      RETURN true;
    END IF;
    EXECUTE format('SELECT EXISTS (SELECT FROM (SELECT %s FROM unnest($1) t) p, LATERAL (SELECT FROM %s c WHERE %s LIMIT 1) c)', _typed, _key.child, _key.refers)
    INTO _is_referred USING _rows;
    IF _is_referred THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $switchback$;

CREATE FUNCTION ${code}.would_store(k ${code}.key, _record ${code}.record, _rules smallint[], _basis record)
RETURNS boolean LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
BEGIN
${inOldLayout}
  IF _basis.must_fit THEN
${inNewLayout}
  END IF;
  RETURN true;
EXCEPTION WHEN OTHERS THEN
  RETURN false;
END $switchback$;

-- name: require_no_more
  BEGIN
    _record := ${loadOld};
    IF ${holdsMore} THEN
      RETURN;
    END IF;
  EXCEPTION WHEN ${dataErrors} THEN
    RETURN;
  END;

-- name: fetch_held
  IF 4 <= ANY (_rules[${first}:${last}]) THEN
    _held${n} := ARRAY(SELECT ROW(${names})::${rowType} FROM (${held}) t);
  END IF;

-- name: in_layout
${guards}
  -- The layout's own query reads the rows that the tables would hold, which here have the tables' names. It can reach
  -- the stored ones in no other way, since a plan whose query reads a view, or a table through a function, is refused.
  IF _record.${firstKeyField} IS NOT NULL AND (
    WITH ${rows}
    SELECT ${rowsPass} AND record_image_eq(${readBack}, _record)${alsoBackwards}) IS NOT TRUE THEN
    RETURN false;
  END IF;

-- name: also_backwards
-- The tables may give their rows in any order, and a plan's query need not sort them.
 AND (WITH ${shadows} SELECT record_image_eq(${readBack}, _record))

-- name: backwards
${shadow} AS NOT MATERIALIZED (SELECT ${typed} FROM (SELECT *, row_number() OVER () AS _place FROM ${given} ORDER BY _place DESC) t)

-- name: in_one_row
${guards}
  -- The record is its row, so this needs no statement.
  DECLARE
    t ALIAS FOR _record;
  BEGIN
    IF t.${firstKeyField} IS NOT NULL AND (${rowPasses}) IS NOT TRUE THEN
      RETURN false;
    END IF;
  END;

-- name: guard
  IF 4 <= ANY (_rules[${first}:${last}]) THEN
    DECLARE
      _meets_a_rule boolean;
      _gone ${rowType}[];
    BEGIN
      SELECT bool_or(CASE WHEN h._present IS NULL THEN 8 <= ANY (_rules[${first}:${last}]) ELSE w._present AND (${guardedDiffer}) END),
             array_agg(ROW(${heldNames})::${rowType}) FILTER (WHERE w._present IS NULL)
      INTO _meets_a_rule, _gone
      FROM (SELECT *, true AS _present FROM (${wanted}) t) w
      FULL JOIN (SELECT *, true AS _present FROM unnest(_basis._held${n}) t) h USING (${identity});
      IF _meets_a_rule OR _gone IS NOT NULL AND ${code}.may_be_referred(${tableName}, ${typedAsText}, _gone) THEN
        RETURN false;
      END IF;
    END;
  END IF;

-- name: rows
${given} AS (${wanted}),
${shadow} AS NOT MATERIALIZED (SELECT ${typed} FROM ${given} t)

-- name: row_passes
-- An entry of a B-tree may have 2,704 bytes.
${matches} AND ${valuesPass} AND ${indexedBytes} < 2000

-- name: rows_pass
(SELECT count(*) = count(DISTINCT ${ownIdentity}) FILTER (WHERE ${rowPasses}) FROM ${given} t)

-- name: pass_over
        -- Of tick.sql. The write before this one has left its state in _given.
        IF NOT _has_basis THEN
          _rules := coalesce(_rules, ${code}.folding_rules());
          _basis := ${code}.folding_basis(k, _rules);
          _has_basis := true;
        END IF;
        -- As the delete would, so that no row comes to refer to it. In would_store's subtransaction it would make a multixact.
        IF NOT _present AND NOT _is_locked THEN
          PERFORM FROM ${root} t WHERE ${rootMatches} FOR UPDATE;
          _is_locked := true;
        END IF;
        _waits := _basis.must_fit IS NULL OR NOT ${code}.would_store(k, _given, _rules, _basis);

-- name: rules_have_changed
(CASE WHEN _rules <> '{}' THEN _rules <> ${code}.folding_rules() ELSE false END)
