-- Making tables hold exactly the given records, and writing only the rows that differ. The form for one record has the key k and
-- _record, and the form for a set has _keys and _records. They differ only in how they find those rows.

-- name: function
CREATE FUNCTION ${code}.${name}(${parameters}) RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
${block} $switchback$;

-- name: block
DECLARE
  _outer text;
  _ignored text;
  _difference record;
${declarations}
BEGIN
${comparisons}
  IF ${differs} THEN
${beginStoring}
${deletes}
${updates}
${endStoring}
  END IF;
END

-- name: begin_storing
    _outer := current_setting('switchback.storing', true);
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := set_config('switchback.storing', pg_trigger_depth()::text, true);
${holdMirror}
    IF ${state}.zone() IS NOT NULL THEN
      _ignored := set_config('TimeZone', ${state}.zone(), true);
    END IF;

-- name: end_storing
    IF ${state}.zone() IS NOT NULL THEN
      _ignored := set_config('TimeZone', 'UTC', true);
    END IF;
${resumeMirror}
    _ignored := set_config('switchback.storing', coalesce(_outer, ''), true);

-- name: declare
  _gone${n} ${rowType}[]; _changed${n} ${rowType}[]; _added${n} ${rowType}[];

-- name: differs
_gone${n} IS NOT NULL OR _changed${n} IS NOT NULL OR _added${n} IS NOT NULL

-- name: compare
  SELECT array_agg(d.held) FILTER (WHERE d.kind = 'extra'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'changed'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'missing')
  INTO _gone${n}, _changed${n}, _added${n}
  FROM ${difference};

-- name: compare_one
  -- Starting the three aggregates would cost more than sorting a few rows here. Of a row that goes, only the identity is needed.
  FOR _difference IN SELECT ROW(${merged})::${rowType} AS _row, w._present AS _wanted, h._present AS _held FROM ${differing} LOOP
    IF _difference._held AND _difference._wanted THEN
      _changed${n} := array_append(_changed${n}, _difference._row);
    ELSIF _difference._wanted THEN
      _added${n} := array_append(_added${n}, _difference._row);
    ELSE
      _gone${n} := array_append(_gone${n}, _difference._row);
    END IF;
  END LOOP;

-- name: each_kind
-- One statement either way, so constraints and the user's triggers see no difference. That for one row is cheaper to start.
    IF ${rows} IS NOT NULL THEN
      IF cardinality(${rows}) = 1 THEN
        DECLARE
          r ${rowType} := ${rows}[1];
        BEGIN
          ${ofOne}
        END;
      ELSE
        ${ofMany}
      END IF;
    END IF;

-- name: delete_one
DELETE FROM ${table} t WHERE ${sameRow};

-- name: delete
-- Going by ctid leaves the planner one way in, so a plan made while the table was empty stays good.
DELETE FROM ${table} WHERE ctid = ANY (ARRAY(SELECT (SELECT t.ctid FROM ${table} t WHERE ${sameRow}) FROM unnest(${rows}) r));

-- name: delete_partitioned
-- A ctid is unique only within one partition.
DELETE FROM ${table} t
USING (SELECT p.* FROM unnest(${rows}) r, LATERAL (SELECT t.tableoid AS _partition, t.ctid AS _place FROM ${table} t WHERE ${sameRow} OFFSET 0) p OFFSET 0) r
WHERE t.ctid = r._place AND t.tableoid = r._partition;

-- name: refuse_delete
    -- The new layout shares this table, so its rows are not the mirror's to delete.
    IF _gone${n} IS NOT NULL THEN
      RAISE check_violation USING MESSAGE = format('it leaves a row of %s out of its record', ${tableName});
    END IF;

-- name: update_one
UPDATE ${table} t SET ${assignments} WHERE ${sameRow};

-- name: update
UPDATE ${table} t SET ${assignments}
FROM (SELECT r.*, (SELECT t.ctid FROM ${table} t WHERE ${sameRow}) AS _place FROM unnest(${rows}) r OFFSET 0) r
WHERE t.ctid = r._place;

-- name: update_partitioned
UPDATE ${table} t SET ${assignments}
FROM (SELECT * FROM unnest(${rows}) r, LATERAL (SELECT t.tableoid AS _partition, t.ctid AS _place FROM ${table} t WHERE ${sameRow} OFFSET 0) p OFFSET 0) r
WHERE t.ctid = r._place AND t.tableoid = r._partition;

-- name: insert_one
INSERT INTO ${table} (${names}) OVERRIDING SYSTEM VALUE VALUES (${values});

-- name: insert
INSERT INTO ${table} (${names}) OVERRIDING SYSTEM VALUE SELECT * FROM unnest(${rows});
