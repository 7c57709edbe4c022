-- Rows are written in one order: deletes from the leaves up, and then updates and inserts from the root down. These are for the rules
-- that this order could break though the records do not.

-- name: functions
-- For each table, whether its rows must be written in one statement with those of others, since foreign keys are checked at its end.
-- That is so for the tables that are referred to, and for those with a foreign key that does more than tie a row to its record.
-- It is null if there is no such key. Asked once for each plan.
CREATE FUNCTION ${code}.knotted() RETURNS boolean[] LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN (
    WITH own AS (SELECT row_number() OVER () AS n, * FROM (VALUES ${tablesAndKeys}) listed(id, key)),
    tie AS (SELECT child.id AS child, parent.id AS parent, ${code}.ties_to_record(f, child.key, parent.key) AS to_record
            FROM pg_constraint f JOIN own child ON child.id = f.conrelid JOIN own parent ON parent.id = f.confrelid WHERE f.contype = 'f')
    SELECT array_agg(EXISTS (SELECT FROM tie WHERE parent = own.id OR child = own.id AND NOT to_record) ORDER BY n)
    FROM own WHERE EXISTS (SELECT FROM tie WHERE NOT to_record));
END $switchback$;

-- What follows WITH in the statement for these parts, which gives the number of rows that they reached. Each runs when it is
-- read, so they run in order.
CREATE FUNCTION ${code}.as_one_statement(_parts text[]) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN (SELECT format('%s SELECT count(*) FROM (%s) written', string_agg(format('part_%s AS (%s RETURNING 1)', n, part), ', ' ORDER BY n),
                        string_agg('TABLE part_' || n, ' UNION ALL ' ORDER BY n))
          FROM unnest(_parts) WITH ORDINALITY listed(part, n));
END $switchback$;

CREATE FUNCTION ${code}.has_unique_rules(_table text) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN (SELECT count(*) > 1 FROM pg_index WHERE indrelid = to_regclass(_table) AND (indisunique OR indisexclusion));
END $switchback$;

-- A unique rule is checked row by row, so a row must give a value up before another takes it. Going up and down the rows by turns
-- finds such an order for a shift in two passes. A swap has none, unless its rows are parked first (move_held_back.sql).
CREATE FUNCTION ${code}.update_in_some_order(_name text, _table text, _same_row text, _assignments text[], _rows anyarray, _columns varbit[], _identity text)
RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _left integer[];
  _failed integer[];
  _i integer;
  _tries bigint := 10 * cardinality(_rows) + 100;
  _reached boolean := true;
BEGIN
  _columns := array_replace(_columns, NULL, repeat('1', cardinality(_assignments))::varbit);
  BEGIN
    RETURN ${code}.update_columns(_name, _table, _same_row, _assignments, _rows, _columns);
  EXCEPTION WHEN unique_violation OR exclusion_violation THEN
    NULL;
  END;
  IF current_setting(${parking}, true) = 'on' THEN
    PERFORM ${code}.park(_name, _table, _same_row, _assignments, _rows, _columns);
  END IF;
  EXECUTE format('SELECT array_agg(g.n ORDER BY %s) FROM (SELECT unnest($1) AS wanted, generate_subscripts($1, 1) AS n) g, LATERAL (SELECT (g.wanted).*) r',
                 _identity) INTO _left USING _rows;
  WHILE _left <> '{}' LOOP
    _failed := '{}';
    FOREACH _i IN ARRAY _left LOOP
      _tries := _tries - 1;
      BEGIN
        _reached := ${code}.update_columns(_name, _table, _same_row, _assignments, ARRAY[_rows[_i]], ARRAY[_columns[_i]]) AND _reached;
      EXCEPTION WHEN unique_violation OR exclusion_violation THEN
        _failed := array_prepend(_i, _failed);
        IF cardinality(_failed) = cardinality(_left) OR _tries < 0 THEN
          RAISE;
        END IF;
      END;
    END LOOP;
    _left := _failed;
  END LOOP;
  RETURN _reached;
END $switchback$;

-- A value that rows refer to may pass from one row of a record to another, as when a list is renumbered. The foreign key's action
-- then takes or changes those rows, though their parent is still there.
CREATE FUNCTION ${code}.require_ties_kept(_name text, _same_row text, _stored text[], _rows anyarray) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _tie record;
  _broken boolean;
BEGIN
  FOR _tie IN
    SELECT conname, confrelid::regclass AS parent, string_agg(format('p.%I = r.%I', theirs, ours), ' AND ') AS is_parent,
           string_agg(format('t.%I = r.%1$I', ours), ' AND ') AS still_refers
    FROM pg_constraint f JOIN (VALUES ${tablesAndKeys}) parent(id, key) ON parent.id = confrelid,
         unnest(${code}.column_names(conrelid, conkey), ${code}.column_names(confrelid, confkey)) pair(ours, theirs)
    WHERE contype = 'f' AND conrelid = to_regclass(_name) AND NOT ARRAY[confdeltype, confupdtype] <@ '{a,r}'
      AND ${code}.column_names(confrelid, confkey) <> parent.key
    GROUP BY conname, confrelid HAVING bool_and(ours = ANY (_stored))
  LOOP
    EXECUTE format('SELECT EXISTS (SELECT FROM unnest($1) r WHERE EXISTS (SELECT FROM %s p WHERE %s) AND NOT EXISTS (SELECT FROM %s t WHERE %s AND %s))',
                   _tie.parent, _tie.is_parent, _name, _same_row, _tie.still_refers) INTO _broken USING _rows;
    IF _broken THEN
      RAISE foreign_key_violation USING MESSAGE = format(
        'the write moves a value of %s to another row, and the action of %I would take it for one that is gone', _tie.parent, _tie.conname);
    END IF;
  END LOOP;
END $switchback$;

-- name: ties_kept
      PERFORM ${code}.require_ties_kept(${tableName}, ${sameRowText}, ${storedNames}, ARRAY(SELECT ROW(t.*)::${rowType} FROM (${rows}) t WHERE (${identity}) IS NOT NULL));

-- name: deletes
    IF _seen_plain IS NOT TRUE THEN
      SELECT CASE WHEN NOT ${isPlain} THEN ${code}.knotted() END INTO _knotted;
    END IF;
    -- First those of the other tables, and then those that the one statement has left.
    FOR _pass IN 1 .. 2 LOOP
${deletes}
      EXIT WHEN _knotted IS NULL OR _pass = 2;
      DECLARE
        _parts text[] := '{}';
        _expected bigint := 0;
        _possible boolean := true;
      BEGIN
${parts}
        -- More parts than this would take the planner too much memory.
        IF _possible AND cardinality(_parts) BETWEEN 2 AND 200 THEN
          BEGIN
            EXECUTE 'WITH ' || ${code}.as_one_statement(_parts) INTO _written USING ${parameters};
            IF _written < _expected THEN
              RAISE triggered_data_change_violation;
            END IF;
${forget}
          -- A trigger or a unique rule wants the rows one statement at a time.
          EXCEPTION WHEN triggered_data_change_violation OR unique_violation OR exclusion_violation THEN
            NULL;
          END;
        END IF;
      END;
    END LOOP;

-- name: delete_in_its_pass
      IF coalesce(_knotted[${place}], false) = (_pass = 2) THEN
${delete}
      END IF;

-- name: delete_part
        IF _knotted[${place}] AND _gone${n} IS NOT NULL THEN
          _parts := array_append(_parts, format('DELETE FROM %s t USING unnest($%s) r WHERE %s', ${tableText}, ${firstParameter}, ${sameRowText}));
          _expected := _expected + cardinality(_gone${n});
        END IF;

-- name: update_parts
        IF _knotted[${place}] AND _changed${n} IS NOT NULL THEN
          SELECT _parts || array_agg(${code}.update_of(${tableText}, list, ${sameRowText}, format(
                   '(SELECT (g.wanted).* FROM (SELECT unnest($%s) AS wanted, unnest($%s) AS columns) g WHERE g.columns = %L)',
                   ${firstParameter} + 1, ${firstParameter} + 2, columns))), _expected + coalesce(sum(size), 0),
                 _possible AND NOT (count(*) > 1 AND ${code}.has_statement_triggers_on_columns(${tableName}))
          INTO _parts, _expected, _possible
          FROM ${code}.column_sets(${assignmentTexts}, _columns${n});
        END IF;

-- name: insert_part
        IF _knotted[${place}] AND _added${n} IS NOT NULL THEN
          _parts := array_append(_parts, format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM unnest($%s) r',
                                                ${tableText}, ${namesText}, ${valuesText}, ${firstParameter} + 3));
          _expected := _expected + cardinality(_added${n});
        END IF;

-- name: forget
            IF _knotted[${place}] THEN
              ${forgetGone} _changed${n} := NULL; _columns${n} := NULL; _added${n} := NULL;
            END IF;
