-- How a group's writes are captured, and how its records are stored. group.sql describes its tables.

-- name: capturing
-- The statement that hands a trigger's keys to captured, in batches. Only the trigger's own function sees its rows.
-- A plain table's trigger names it, so that it may be renamed. One that a partition has copied cannot.
CREATE FUNCTION ${code}.capturing(_argument text, _table oid, _event text, _level text) RETURNS text
LANGUAGE plpgsql AS $switchback$
DECLARE
  _m ${code}.member := ${code}.member(CASE WHEN strpos(_argument, '.') > 0 THEN _argument
    ELSE (pg_identify_object('pg_class'::regclass, pg_partition_root(_table), 0)).identity END);
  _side CONSTANT text := 'SELECT %s AS key, %s AS old, row_number() OVER () AS n, %s AS size FROM %s t%s';
  _ignored text := ${code}.note_writer();
BEGIN
  IF _m.name IS NULL AND _argument = 'partition' AND pg_partition_root(_table) IS NULL THEN
    RETURN 'SELECT'; -- It has been detached.
  ELSIF _m.name IS NULL THEN
    RAISE undefined_table USING HINT = 'Give it its earlier name until the move has ended.',
      MESSAGE = format('switchback: %s has been renamed during a move', pg_partition_root(_table));
  END IF;
  RETURN format(
    'SELECT %s.captured(%L, array_agg(key) FILTER (WHERE old), array_agg(key) FILTER (WHERE NOT old), max(size), %L)
     FROM (%s) written GROUP BY n / ${batchSize}', ${codeName}, _m.name, _level,
    concat_ws(' UNION ALL ',
      CASE WHEN _event <> 'INSERT' THEN format(_side, _m.key, 'true', '0',
        CASE _level WHEN 'ROW' THEN '(SELECT ($1).*)' WHEN 'TABLE' THEN _table::regclass::text ELSE 'old_rows' END,
        _m.aliases) END,
      CASE WHEN _event <> 'DELETE' THEN format(_side, _m.key, 'false', 'pg_column_size(t.*)',
        CASE _level WHEN 'ROW' THEN '(SELECT ($2).*)' ELSE 'new_rows' END, _m.aliases) END));
END $switchback$;

-- A session compiles these again for each trigger, so they are as short as can be.
CREATE FUNCTION ${code}.written() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
BEGIN
  EXECUTE ${code}.capturing(TG_ARGV[0], TG_RELID, TG_OP, TG_LEVEL);
  RETURN NULL;
${forgiving}
END $switchback$;

CREATE FUNCTION ${code}.row_written() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
BEGIN
  EXECUTE ${code}.capturing(TG_ARGV[0], TG_RELID, TG_OP, TG_LEVEL) USING OLD, NEW;
  RETURN NULL;
${forgiving}
END $switchback$;

-- name: forgiving
-- With no move, a table may be altered at will, and its description follows a moment later.
EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
  RETURN NULL;

-- name: outside_a_move
-- Nothing reads a group's versions but a move. So a write is noted only on a restarted server, whose disk may be from
-- before one. This is the triggers' condition. It runs under the writer's search path.
-- IMMUTABLE has it asked once for a statement, and not for each row.
CREATE FUNCTION ${code}.notes_writes() RETURNS boolean LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER AS $switchback$
DECLARE
  _known boolean := ${code}.note_writer();
BEGIN
  RETURN ${unadmitted};
END $switchback$;
GRANT EXECUTE ON FUNCTION ${code}.notes_writes TO PUBLIC;

CREATE FUNCTION ${code}.captured(_name text, _old jsonb[], _new jsonb[], _size integer, _level text) RETURNS void
LANGUAGE plpgsql AS $switchback$
DECLARE
  _keys ${code}.key[] := ${keysOfBoth};
BEGIN
  IF ${unadmitted} THEN
    PERFORM ${code}.note_unfenced(_keys, ARRAY(SELECT ROW(_name, k2)::${code}.key FROM unnest(_old) k2)),
            ${code}.bump(_keys, 1);
  END IF;
END $switchback$;

-- name: keys_of_both
ARRAY(SELECT ROW(_name, k2)::${code}.key FROM (SELECT DISTINCT unnest(_old || _new) ORDER BY 1) k(k2))

-- name: in_a_move
CREATE FUNCTION ${code}.each_once(_keys jsonb[]) RETURNS jsonb[] LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ARRAY(SELECT DISTINCT unnest(_keys) ORDER BY 1);
END $switchback$;

CREATE FUNCTION ${code}.captured(_name text, _old jsonb[], _new jsonb[], _size integer, _level text) RETURNS void
LANGUAGE plpgsql AS $switchback$
DECLARE
  _keys ${code}.key[];
  _later boolean := CASE WHEN _old IS NULL AND _name = ANY (${unruled}) THEN ${code}.captures_later(_name, _new) END IS TRUE;
  _ignored text;
BEGIN
  -- The rows of a TRUNCATE are still there.
  IF (CASE WHEN _size > ${ownBytes} OR _level = 'TABLE' THEN false WHEN _later THEN true
           ELSE ${code}.capture_images(
             _name, CASE WHEN cardinality(coalesce(_old, _new)) > 1 OR _old <> _new THEN ${code}.each_once(_old || _new) ELSE coalesce(_old, _new) END,
             _name = ANY (${keyless}), coalesce(_old <> _new, _level = 'ROW'), _level = 'STATEMENT' AND pg_trigger_depth() = 1) END) THEN
    RETURN;
  END IF;
  _keys := ${keysOfBoth};
  _ignored := CASE WHEN NOT _later THEN ${code}.capture(_keys) END;
  IF ${isOld} THEN
    -- The size is as stored, and compression makes a value at most 255 times smaller.
    _ignored := CASE WHEN _size > 65536 THEN ${code}.require_carriable(_keys, true) END;
  ELSIF NOT _later AND current_setting(${writtenLink}, true) <> '' THEN
    -- What a key's action writes is a part of the step, which leaves the old store's own action nothing to do.
    _ignored := ${code}.note_step(_keys, coalesce(_old <> _new, _level = 'ROW'),
                                  _level = 'STATEMENT' AND pg_trigger_depth() = 1, current_setting(${statement}, true));
  END IF;
END $switchback$;

-- name: truncating
-- A TRUNCATE travels as the deletion of each row. The table is locked by now, so a fresh snapshot shows them all.
CREATE FUNCTION ${code}.truncating() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
BEGIN
  IF current_setting('transaction_isolation') NOT LIKE 'read%committed' THEN
    RAISE feature_not_supported USING HINT = 'Use that level, or DELETE.',
      MESSAGE = format('switchback: during a move, %I can be truncated only at READ COMMITTED', TG_TABLE_NAME);
  ELSIF NOT (${isOld} OR ${movesWhole}) THEN
    -- Tables that stayed behind may refer to it.
    RAISE feature_not_supported USING HINT = 'Use DELETE.',
      MESSAGE = format('switchback: %I cannot be truncated from cutover until contract', TG_TABLE_NAME);
  END IF;
  PERFORM ${code}.require_seen(TG_RELID::regclass::text, true), set_config(${statement}, gen_random_uuid()::text, true);
  EXECUTE ${code}.capturing(TG_ARGV[0], TG_RELID, 'DELETE', 'TABLE');
  INSERT INTO ${code}.emptied_files AS e SELECT oid, relfilenode, relfilenode FROM pg_class WHERE oid = TG_RELID
  ON CONFLICT (id) DO UPDATE SET file = excluded.file, stands_for = excluded.file WHERE e.file <> excluded.file;
  RETURN NULL;
END $switchback$;

-- In the new store it also ends the statement's step.
CREATE FUNCTION ${code}.emptied() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
BEGIN
  UPDATE ${code}.emptied_files SET file = relfilenode FROM pg_class WHERE id = oid AND id = TG_RELID;
  IF NOT ${isOld} AND current_setting(${writtenLink}, true) <> '' THEN
    PERFORM ${code}.note_step('{}', false, pg_trigger_depth() = 1, current_setting(${statement}));
  END IF;
  RETURN NULL;
END $switchback$;

-- name: storing
-- The statement that deletes, updates or inserts the rows of some records.
CREATE FUNCTION ${code}.storing(_m ${code}.member, _change text, _records text) RETURNS text
LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN format(
    CASE WHEN _change = 'delete' THEN 'DELETE FROM %1$s t USING %2$s WHERE %3$s'
         WHEN _change = 'update' THEN 'UPDATE %1$s t SET %5$s FROM %2$s, unnest(ARRAY[%8$s::%4$s]) r WHERE %3$s'
         ELSE 'INSERT INTO %1$s (%6$s) OVERRIDING SYSTEM VALUE SELECT %7$s FROM %2$s, ' || CASE WHEN _m.shared
           THEN 'unnest(k.held::text[]) e(held), unnest(ARRAY[ltrim(e.held, ''0123456789'')::%4$s]) r,
                 generate_series(1, split_part(e.held, ''('', 1)::bigint)'
           ELSE 'unnest(ARRAY[k.held::%4$s]) r' END END,
    _m.source, _records || ' k(k1, k2, held)',
    _m.matches || CASE WHEN _m.shared THEN ' AND t.tableoid = (k.held::text[])[1]::oid AND t.ctid = (k.held::text[])[2]::tid' ELSE '' END,
    _m.row_type, _m.assignments, _m.columns, _m.given, CASE WHEN _m.shared THEN '(k.held::text[])[3]' ELSE 'k.held' END);
END $switchback$;

-- One kind of change to one table.
CREATE TYPE ${code}.change AS (kind text, name text, records ${code}.record[]);

-- What takes the tables from the _held records to the wanted ones. Unique rules are checked at once, so rows go and
-- change before others come.
CREATE FUNCTION ${code}.changes_between(_held ${code}.record[], _records ${code}.record[]) RETURNS ${code}.change[]
LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  IF cardinality(_held) = 1 AND starts_with((_held[1]).rows, '(') AND (_held[1]).rows COLLATE "C" <> (_records[1]).rows THEN
    RETURN ARRAY[ROW('update', (_held[1]).${firstKeyField}, _records)::${code}.change];
  END IF;
  RETURN ARRAY(
    WITH pair AS (
      SELECT held, wanted, coalesce((held).${firstKeyField}, (wanted).${firstKeyField}) AS name,
             starts_with(coalesce((held).rows, (wanted).rows), '(') AS keyed
      FROM (SELECT unnest(_held) AS held, unnest(_records) AS wanted) p WHERE (held).rows COLLATE "C" IS DISTINCT FROM (wanted).rows)
    SELECT ROW(kind, name, records)::${code}.change FROM (
      SELECT CASE WHEN (held).rows IS NULL THEN 'insert' WHEN (wanted).rows IS NULL THEN 'delete' ELSE 'update' END, name,
             array_agg(CASE WHEN (wanted).rows IS NULL THEN held ELSE wanted END)
      FROM pair WHERE keyed GROUP BY 1, 2
      UNION ALL
      SELECT c.* FROM (SELECT name, array_agg(held), array_agg(wanted) FROM pair WHERE NOT keyed GROUP BY 1) t(name, held, wanted),
        ${code}.keyless_changes(${code}.member(t.name), held, wanted) c) c(kind, name, records)
    ORDER BY array_position('{delete, update, insert}', kind), name COLLATE "C");
END $switchback$;

-- Foreign keys are checked at a statement's end, so in one statement the changes need no order, and may form cycles.
CREATE FUNCTION ${code}.store_together(_changes ${code}.change[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _statement text := (
    SELECT CASE WHEN count(*) = 1 THEN min(sql)
                ELSE 'WITH ' || string_agg(format('p%s AS (%s RETURNING 1)', n, sql), ', ' ORDER BY n) || ' SELECT ARRAY['
                     || string_agg(format('(SELECT count(*) FROM p%s)', n), ', ' ORDER BY n) || ']' END
    FROM unnest(_changes) WITH ORDINALITY c(kind, name, records, n),
      ${code}.storing(${code}.member(name), kind, format('unnest(($1[%s]).records)', n)) sql);
  _outer text;
  _ignored text;
BEGIN
${beginStoring}
    EXECUTE _statement USING _changes;
${endStoring}
END $switchback$;

CREATE FUNCTION ${code}.store_alone(_change ${code}.change) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _branch integer := CASE WHEN cardinality(_change.records) <= ${few} THEN ${code}.branch_of(_change.name) END;
  _outer text;
  _ignored text;
BEGIN
  IF _branch IS NULL THEN
    _ignored := ${code}.store_together(ARRAY[_change]);
  ELSE
${beginStoring}
    _ignored := ${code}.store_rows(_change.records, _change.kind, _branch);
${endStoring}
  END IF;
END $switchback$;

-- For rows that may have traded unique values; see move_held_back.sql.
CREATE FUNCTION ${code}.store_parking(_keys ${code}.key[], _records ${code}.record[], _changes ${code}.change[]) RETURNS void
LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.store_together(_changes);
EXCEPTION WHEN unique_violation OR exclusion_violation THEN
  PERFORM ${code}.park_value(m.source, format('unnest($1) k(k1, k2, held), unnest(ARRAY[k.held::%s]) r WHERE %s', m.row_type, m.matches),
                             p.name, p.is_referred_to, c.records[nth:nth])
  FROM (SELECT * FROM unnest(_changes) WHERE kind = 'update') c, ${code}.member(c.name) m, ${code}.parkable_columns(c.name) p,
    generate_subscripts(c.records, 1) nth;
  PERFORM ${code}.store_together(${code}.changes_between(${code}.load_old(_keys), _records));
END $switchback$;

CREATE FUNCTION ${code}.store_exactly(_keys ${code}.key[], _records ${code}.record[]) RETURNS void
LANGUAGE plpgsql AS $switchback$
DECLARE
  _changes ${code}.change[] := ${code}.changes_between(${code}.load_old(_keys), _records);
  _change ${code}.change;
  _ignored text;
BEGIN
  IF cardinality(_keys) > 1 AND current_setting(${parking}, true) = 'on' THEN
    IF EXISTS (SELECT FROM unnest(_changes) WHERE kind = 'update' AND cardinality(records) > 1) THEN
      _ignored := ${code}.store_parking(_keys, _records, _changes);
      RETURN;
    END IF;
  END IF;
  IF cardinality(_changes) <= 1 THEN
    _ignored := CASE WHEN cardinality(_changes) = 1 THEN ${code}.store_alone(_changes[1]) END;
  ELSIF ${isOld} OR ${code}.holds_keys() THEN
    _ignored := ${code}.store_together(_changes);
  ELSE
    -- The new store fires no trigger for this.
    BEGIN
      FOREACH _change IN ARRAY _changes LOOP
        _ignored := ${code}.store_alone(_change);
      END LOOP;
    EXCEPTION WHEN integrity_constraint_violation THEN
      _ignored := ${code}.store_together(_changes);
    END;
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.store_one(k ${code}.key, _given ${code}.record) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.put(ARRAY[k], ARRAY[_given], false, 'always');
END $switchback$;

-- name: inserts
    DECLARE
      _share record;
    BEGIN
      FOR _share IN SELECT ${firstKeyField} AS name, array_agg(ROW(r.*)::${code}.record) AS records
                    FROM unnest(_records) r GROUP BY 1 LOOP
        _ignored := ${asTheUser};
        EXECUTE ${code}.storing(${code}.member(_share.name), 'insert', 'unnest($1)') USING _share.records;
        _ignored := ${asPinned};
      END LOOP;
    END;

-- name: drift
  RETURN QUERY
    SELECT r.key, CASE WHEN (held).rows IS NULL THEN 'missing' WHEN (wanted).rows IS NULL THEN 'extra' ELSE 'changed' END
    FROM (SELECT unnest(_keys) AS key, unnest(${code}.load_old(_keys)) AS held, unnest(_records) AS wanted) r
    WHERE (held).rows COLLATE "C" IS DISTINCT FROM (wanted).rows;
