-- Making tables hold exactly the given records, and writing only the rows that differ. The form for one record has the key k and
-- _record, and the form for a set has _keys and _records. They differ only in how they find those rows.
-- Unless the tables are plain (effects.sql), each changed row comes with a bit string of the columns that differ, and only those are set.

-- name: function
CREATE FUNCTION ${code}.${name}(${parameters}) RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
${block} $switchback$;

-- name: block
DECLARE
  _outer text;
  _ignored text;
  _difference record;
  _written bigint;
  _reached boolean;
  _knotted boolean[];
  _seen_plain boolean;
${declarations}
BEGIN
${comparisons}
  IF ${differs} THEN
${references}
${beginStoring}
    IF _seen_plain IS NOT TRUE OR ${anyGone} THEN
${deletes}
    END IF;
${updates}
${endStoring}
  END IF;
END

-- name: begin_storing
    _outer := concat(current_setting(${underWay}, true), '|', current_setting('switchback.storing', true));
    -- Our own triggers skip statements at this depth. What a user's trigger writes is deeper, and is not skipped.
    _ignored := concat(set_config('switchback.storing', pg_trigger_depth()::text, true), ${holdMirror}, ${asTheUser});

-- name: end_storing
    _ignored := concat(${asPinned}, ${resumeMirror},
                       set_config('switchback.storing', split_part(_outer, '|', -1), true));

-- name: declare
  _gone${n} ${rowType}[]; _changed${n} ${rowType}[]; _columns${n} varbit[]; _added${n} ${rowType}[];

-- name: differs
_gone${n} IS NOT NULL OR _changed${n} IS NOT NULL OR _added${n} IS NOT NULL

-- name: compare
  SELECT array_agg(d.held) FILTER (WHERE d.kind = 'extra'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'changed'),
         array_agg(${changedColumns}) FILTER (WHERE d.kind = 'changed'),
         array_agg(d.wanted) FILTER (WHERE d.kind = 'missing')
  INTO _gone${n}, _changed${n}, _columns${n}, _added${n}
  FROM ${difference}, LATERAL (SELECT (d.wanted).*) w, LATERAL (SELECT (d.held).*) h;

-- name: compare_one
  -- Starting the three aggregates would cost more than sorting a few rows here. Of a row that goes, only the identity is needed.
  FOR _difference IN SELECT ROW(${merged})::${rowType} AS _row, w._present AS _wanted, ${isHeld} AS _held, ${changedColumns} AS _columns
                     FROM ${differing} LOOP
    -- This spares what follows a statement each.
    _seen_plain := _difference._columns IS NULL;
    IF _difference._held AND _difference._wanted THEN
      _changed${n} := array_append(_changed${n}, _difference._row);
      _columns${n} := array_append(_columns${n}, _difference._columns);
    ELSIF _difference._wanted THEN
      _added${n} := array_append(_added${n}, _difference._row);
    ELSE
      _gone${n} := array_append(_gone${n}, _difference._row);
    END IF;
  END LOOP;

-- name: differing_columns
array_to_string(ARRAY[${differences}]::boolean[]::integer[], '')::varbit

-- name: unless_plain
CASE WHEN NOT ${isPlain} THEN ${differingColumns} END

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
${requireWritten}
    END IF;

-- name: require_deleted
      GET DIAGNOSTICS _written = ROW_COUNT;
      -- An earlier statement's trigger or cascade may have taken the others.
      IF _written < cardinality(${rows}) THEN
        PERFORM ${code}.refuse_cancelled() FROM unnest(${rows}) r WHERE (SELECT true FROM ${table} t WHERE ${sameRow});
      END IF;

-- name: require_inserted
      GET DIAGNOSTICS _written = ROW_COUNT;
      IF _written < cardinality(${rows}) THEN
        PERFORM ${code}.refuse_cancelled();
      END IF;

-- name: require_updated
        -- A trigger may drop an update whose values an earlier trigger has put there, or has turned into those that are there.
        PERFORM ${code}.refuse_cancelled()
        FROM (SELECT unnest(_changed${n}) AS wanted, unnest(_columns${n}) AS columns) asked, LATERAL (SELECT (asked.wanted).*) w
        WHERE (SELECT bit_count(asked.columns & ${differingColumns}) = 0 OR ${code}.skips_only_redundant_updates(${tableName})
               FROM (SELECT ${heldColumns} FROM ${table} t WHERE ${isWanted}) h) IS NOT TRUE;

-- name: update_changed
  IF cardinality(_changed${n}) = 1 AND _columns${n}[1] IS NULL THEN
    DECLARE
      r ${rowType} := _changed${n}[1];
    BEGIN
      ${ofOne}
    END;
  ELSIF _changed${n} IS NOT NULL THEN
    _reached := true;
    IF cardinality(_changed${n}) > 1 AND (${triesOrders} OR current_setting(${parking}, true) = 'on') IS TRUE AND ${code}.has_unique_rules(${tableName}) THEN
      _reached := ${code}.update_in_some_order(${tableName}, ${tableText}, ${sameRowText}${inTheirPartitions},
                                               ${assignmentTexts}, _changed${n}, _columns${n}, ${identityText});
    ELSIF _columns${n}[1] IS NULL THEN
      ${ofMany}
    ELSE
      _reached := ${code}.update_columns(${tableName}, ${tableText}, ${sameRowText}${inTheirPartitions},
                                         ${assignmentTexts}, _changed${n}, _columns${n});
    END IF;
    IF NOT _reached THEN
${requireUpdated}
    END IF;
  END IF;

-- name: delete_one
DELETE FROM ${table} t WHERE ${sameRow};

-- name: delete
-- Going by ctid leaves the planner one way in, so a plan made while the table was empty stays good.
-- Inside the DELETE, a column of the table could take the variable's place.
WITH _places AS (SELECT (SELECT t.ctid FROM ${table} t WHERE ${sameRow}) FROM unnest(${rows}) r)
DELETE FROM ${table} WHERE ctid = ANY (ARRAY(TABLE _places));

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

-- name: held_if_equal
-- The server leaves a large value where it is only if it is given the row's own.
CASE WHEN ${held} = ${given}${collate} THEN ${held} ELSE ${given} END

-- name: held_if_identical
CASE WHEN record_image_eq(ROW(${held}::${type}), ROW(${given}::${type})) THEN ${held} ELSE ${given} END

-- name: in_their_partitions
-- More of the text of a condition. A statement that is planned each time then has only these rows' partitions to plan.
|| format(' AND t.%I = ANY (%L)', ${name},
          ARRAY(SELECT DISTINCT to_jsonb(r.${column}) #>> '{}' FROM unnest(_changed${n}) r))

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
INSERT INTO ${table} (${names}) OVERRIDING SYSTEM VALUE SELECT ${values} FROM unnest(${rows}) r;
