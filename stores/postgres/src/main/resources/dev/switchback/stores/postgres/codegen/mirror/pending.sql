-- When a write is mirrored within one database, and in which direction.
--
-- One statement may write several tables, by WITH, a trigger or a cascade, and our triggers on them then fire in any order. Until the
-- last has, its records are half written. So the setting ${underWay} has an entry for each statement on the dataset's tables that has
-- begun and not ended, and one for each storing of our own. While it has any, a trigger only raises the versions, and notes
-- its keys with the side that it saw:
--
--   old       what only the old layout has
--   shared    what both have
--   new       a new table, by a statement that names it
--   action    a new table, by a foreign key's action. Where the old side was written too, that decides.
--   released  a record's new rows were cleared away, to be stored again from the old layout
--
-- Any role can change a setting, and a trigger can be turned off. So no write rests on the entries: what is left is mirrored at commit.

-- name: hold
set_config(${underWay}, concat(${storingEntry}, current_setting(${underWay}, true)), true)

-- name: resume
set_config(${underWay}, split_part(_outer, '|', 1), true)

-- name: mirror_noted
  IF current_setting(${lastNote}, true) <> '' AND concat(current_setting(${underWay}, true)) = '' THEN
    _ignored := ${code}.mirror_noted(${mayPostpone});
  END IF;

-- name: check_at_once
  -- Left to the commit, a rule of a table that waits for its name would fail a valid write, where it must make a misfit.
  EXECUTE coalesce((SELECT 'SET CONSTRAINTS ' || string_agg(format('%s.%I', connamespace::regnamespace, conname), ', ') || ' IMMEDIATE'
                    FROM pg_constraint WHERE conrelid = ANY (${newTables}) AND condeferred AND contype IN ('p', 'u', 'x')), '');

-- name: begin_request
-- Our triggers skip a routed write, so they cannot tell its side. That matters only if a trigger of the user's writes a new table.
    _ignored := ${holdMirror};
${checkAtOnce}
    IF NOT (${isPlain}) THEN
      _shared_only := ${code}.keeping_new_rows(${requestedKeys}, ${requestedRecords});
    END IF;

-- name: end_request
    _ignored := set_config(${underWay}, regexp_replace(current_setting(${underWay}), '[(]storing [0-9]*[)]', ''), true);
    IF current_setting(${lastNote}, true) <> '' THEN
      _ignored := ${code}.mirror_noted(false, ARRAY(SELECT unnest(${requestedKeys}) EXCEPT SELECT unnest(_shared_only)));
    END IF;

-- name: functions
-- A transaction's notes form a chain from the setting ${lastNote}. Through an index, SERIALIZABLE transactions would fail each other.
CREATE TABLE ${code}.notes (previous tid, side text NOT NULL, keys ${code}.key[] NOT NULL);
ALTER TABLE ${code}.notes REPLICA IDENTITY FULL;

-- Records that the old layout holds, and that need not fit the new one before the commit.
CREATE TABLE ${code}.postponed (${keyDefinition}, PRIMARY KEY (${keyNames}));

-- A row has the commit look at both.
CREATE TABLE ${code}.reminders ();
ALTER TABLE ${code}.reminders REPLICA IDENTITY FULL;

-- It runs as the writer, under the writer's search path.
CREATE FUNCTION ${code}.begin_statement() RETURNS trigger LANGUAGE plpgsql AS $switchback$
DECLARE
  _entries pg_catalog.text := pg_catalog.concat(pg_catalog.current_setting(${underWay}, true));
BEGIN
  IF _entries OPERATOR(pg_catalog.=) '' THEN
    _entries := pg_catalog.concat(pg_catalog.set_config(${oldOnlyGiven}, '', true), pg_catalog.set_config(${updated}, '', true));
  END IF;
  _entries := pg_catalog.set_config(${underWay}, pg_catalog.concat('(', TG_RELID, TG_OP, pg_catalog.pg_trigger_depth(), ')', _entries), true);
  RETURN NULL;
END $switchback$;

-- Whether a statement named the table. A foreign key's action begins inside the server's trigger, and ends with the statement around it.
CREATE FUNCTION ${code}.end_statement(_table oid, _event text) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _entries text := current_setting(${underWay}, true);
  _entry text := concat('(', _table, _event, pg_trigger_depth(), ')');
  _named boolean;
BEGIN
  IF _entries = _entry THEN
    RETURN set_config(${underWay}, '', true) IS NOT NULL;
  END IF;
  _named := strpos(concat(_entries), _entry) > 0;
  _entry := concat('(', _table, _event, pg_trigger_depth() + (NOT _named)::integer, ')');
  _entries := set_config(${underWay}, regexp_replace(concat(_entries), _entry, '', 'q'), true);
  RETURN _named;
END $switchback$;

CREATE FUNCTION ${code}.note(_keys ${code}.key[], _side text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _place text;
BEGIN
  -- The writer may have set all constraints immediate.
  SET CONSTRAINTS ${code}.mirror_at_commit DEFERRED;
  INSERT INTO ${code}.notes VALUES (nullif(current_setting(${lastNote}, true), '')::tid, _side, _keys) RETURNING ctid INTO _place;
  _place := set_config(${lastNote}, _place, true);
END $switchback$;

-- The places of the notes that came after that one, from the latest back.
CREATE FUNCTION ${code}.notes_since(_earlier text) RETURNS tid[] LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE chain(place) AS (
      SELECT nullif(current_setting(${lastNote}, true), '')::tid
      UNION ALL
      SELECT (SELECT previous FROM ${code}.notes WHERE ctid = place) FROM chain WHERE place::text <> concat(_earlier))
    SELECT place FROM chain WHERE place::text <> concat(_earlier));
END $switchback$;

-- A trigger or function may go on to read the other layout, so what it has written is mirrored at once too. That is safe because
-- the note stays: if it overwrites the other side's part of the statement, the statement is refused. A half-written record is left for later.
CREATE FUNCTION ${code}.mirror_ahead(_keys ${code}.key[], _side text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _entries text := concat(current_setting(${underWay}, true));
  _storings integer := cardinality(string_to_array(_entries, '(storing')) - 1;
  _earlier text := current_setting(${lastNote}, true);
BEGIN
  -- Not within the mirror's own storing. A routed write's has two entries, and is outside any trigger.
  IF _entries = '' OR _storings > 0 AND (_storings, current_setting('switchback.storing', true)) IS DISTINCT FROM (2, '0') THEN
    RETURN;
  END IF;
  BEGIN
    IF _side = 'new' THEN
      PERFORM ${code}.new_layout_written(_keys, _claim => false);
    ELSE
      PERFORM ${code}.old_layout_written(_keys, _claim => false);
    END IF;
    -- What the other layout's triggers write in answer would be taken for the statement's own.
    IF EXISTS (SELECT FROM unnest(${code}.notes_since(_earlier)) place WHERE (SELECT side FROM ${code}.notes WHERE ctid = place) NOT IN (_side, 'shared')) THEN
      RAISE check_violation;
    END IF;
  EXCEPTION WHEN ${dataErrors} THEN
    NULL;
  END;
END $switchback$;

-- Mirroring may set off the user's triggers, whose writes are noted for the next round. The keys are those whose old side a routed
-- write has changed.
CREATE FUNCTION ${code}.mirror_noted(_may_postpone boolean, _old_side ${code}.key[] DEFAULT '{}')
RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
#variable_conflict use_column
DECLARE
  _places tid[];
  _batch record;
BEGIN
  FOR _round IN 1 .. ${mostRounds} LOOP
    _places := ${code}.notes_since(NULL);
    IF _places = '{}' THEN
      RETURN;
    END IF;
    PERFORM set_config(${lastNote}, '', true);
    FOR _batch IN
      WITH taken AS (DELETE FROM ${code}.notes WHERE ctid = ANY (_places) RETURNING side, keys),
      written AS (
        SELECT ${keyNames}, bool_or(side IN ('old', 'released')) AS _old, bool_or(side = 'new') AS _new, bool_or(side = 'action') AS _acted
        FROM (SELECT * FROM taken UNION ALL SELECT 'released', _old_side) n, unnest(keys) k
        GROUP BY ${keyNames} HAVING bool_or(side <> 'released')),
      directed AS (SELECT *, _new OR _acted AND NOT _old AS _back FROM written),
      -- Departed keys come first, as in mirror.sql.
      numbered AS (
        SELECT *, row_number() OVER (PARTITION BY _back ORDER BY
          CASE WHEN _back THEN (SELECT true FROM ${newRoot} t WHERE ${newRootMatches}) ELSE (SELECT true FROM ${root} t WHERE ${rootMatches}) END NULLS FIRST,
          ${keyNames}) - 1 AS _n
        FROM directed k)
      SELECT _back, bool_or(_old AND _new) AS _both, array_agg(ROW(${keyNames})::${code}.key ORDER BY _n) AS _keys
      FROM numbered GROUP BY _back, _n / ${batchSize} ORDER BY _back DESC, _n / ${batchSize}
    LOOP
      IF _batch._both THEN
        PERFORM ${code}.refuse_both_layouts();
      ELSIF _batch._back THEN
        PERFORM ${code}.new_layout_written(_batch._keys, _claim => false);
      ELSE
        PERFORM ${code}.old_layout_written(_batch._keys, _may_postpone, _claim => false);
      END IF;
    END LOOP;
    _old_side := '{}';
  END LOOP;
  RAISE feature_not_supported USING MESSAGE = 'switchback: triggers write this record again each time it is mirrored',
    HINT = 'Have them write only what is not yet so.';
END $switchback$;

-- Of a routed write's records, those that leave the old side as it is. A kept root's deletion is no write to that side.
CREATE FUNCTION ${code}.keeping_new_rows(_keys ${code}.key[], _records ${code}.record[]) RETURNS ${code}.key[] LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
BEGIN
  IF NOT ${code}.enter() THEN
    RETURN NULL;
  END IF;
  RETURN ARRAY(SELECT unnest(_keys) EXCEPT SELECT key FROM ${code}.drift(_keys, _records)
               UNION SELECT key FROM (SELECT unnest(_keys) AS key, unnest(_records) AS record) o WHERE ${keepsRoot} AND (o.record).${firstKeyField} IS NULL);
EXCEPTION WHEN ${dataErrors} THEN
  RETURN NULL;
END $switchback$;

-- A routed write's records as the new tables' triggers have left them. No reply could tell of one that they have deleted or brought back.
CREATE FUNCTION ${code}.load_mirrored(_keys ${code}.key[], _written ${code}.record[]) RETURNS ${code}.record[] LANGUAGE plpgsql AS $switchback$
DECLARE
  _records ${code}.record[] := ${code}.load_old(_keys);
BEGIN
  FOR _i IN 1 .. cardinality(_keys) LOOP
    IF ((_written[_i]).${firstKeyField} IS NULL) <> ((_records[_i]).${firstKeyField} IS NULL) THEN
      PERFORM ${code}.refuse_cancelled();
    END IF;
  END LOOP;
  RETURN _records;
END $switchback$;

CREATE FUNCTION ${code}.deferrable_rules(_tables regclass[]) RETURNS text LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN (SELECT string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ', ')
          FROM unnest(_tables) t, LATERAL (SELECT t UNION SELECT relid FROM pg_partition_tree(t)) m(member) JOIN pg_constraint ON conrelid = member
          WHERE condeferrable);
END $switchback$;

CREATE FUNCTION ${code}.postpone(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  SET CONSTRAINTS ${code}.mirror_at_commit DEFERRED;
  INSERT INTO ${code}.postponed SELECT * FROM unnest(_keys) ON CONFLICT DO NOTHING;
END $switchback$;

-- Whether any of these were postponed. They are so no longer.
CREATE FUNCTION ${code}.take_postponed(_keys ${code}.key[]) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  DELETE FROM ${code}.postponed WHERE ctid = ANY (ARRAY(SELECT (SELECT t.ctid FROM ${code}.postponed t WHERE ${versionMatches}) FROM unnest(_keys) k));
  RETURN FOUND;
END $switchback$;

CREATE FUNCTION ${code}.forward_postponed() RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _some ${code}.key[];
BEGIN
  FOR _some IN ${batchesOfPostponed} LOOP
    PERFORM ${code}.take_postponed(_some);
    PERFORM ${code}.mirror_forward(_some, ${code}.load_old(_some));
  END LOOP;
END $switchback$;

-- The records may fit only all together. If they do not, the second try finds those at fault.
CREATE FUNCTION ${code}.mirror_postponed() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _rules text := ${code}.deferrable_rules(${newTables});
BEGIN
  IF _rules IS NOT NULL THEN
    BEGIN
      EXECUTE format('SET CONSTRAINTS %s DEFERRED', _rules);
      PERFORM ${code}.forward_postponed();
      EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', _rules);
    EXCEPTION WHEN integrity_constraint_violation THEN
      NULL;
    END;
  END IF;
  PERFORM ${code}.forward_postponed();
END $switchback$;

-- The writer may have reset the setting that leads to the notes, so they are chained anew. A transaction sees only its own.
CREATE FUNCTION ${code}.mirror_the_rest() RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _note record;
BEGIN
  PERFORM set_config(${lastNote}, '', true);
  FOR _note IN DELETE FROM ${code}.notes RETURNING keys, side LOOP
    PERFORM ${code}.note(_note.keys, _note.side);
  END LOOP;
  PERFORM ${code}.mirror_noted(true);
  PERFORM ${code}.mirror_postponed();
  PERFORM ${code}.mirror_noted(false);
END $switchback$;

-- It fires for each row that was ever added, and nearly all are gone by then.
CREATE FUNCTION ${code}.mirror_at_commit() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $switchback$
BEGIN
  CASE TG_TABLE_NAME
    WHEN 'notes' THEN PERFORM FROM ${code}.notes WHERE ctid = NEW.ctid;
    WHEN 'postponed' THEN PERFORM FROM ${code}.postponed WHERE ctid = NEW.ctid;
    WHEN 'reminders' THEN DELETE FROM ${code}.reminders WHERE ctid = NEW.ctid;
  END CASE;
  IF FOUND AND pg_trigger_depth() > 1 THEN
    -- This is no commit: a trigger has set all constraints immediate, in the midst of its statement.
    SET CONSTRAINTS ${code}.mirror_at_commit DEFERRED;
    DELETE FROM ${code}.reminders;
    INSERT INTO ${code}.reminders DEFAULT VALUES;
  ELSIF FOUND THEN
    PERFORM ${code}.mirror_the_rest();
  END IF;
  RETURN NULL;
END $switchback$;
${atCommit}

-- name: at_commit
-- A subscription's worker runs no query, and may not defer a trigger. It mirrors all after each row, and postpones nothing.
CREATE CONSTRAINT TRIGGER mirror_at_commit AFTER INSERT ON ${code}.${table} INITIALLY DEFERRED FOR EACH ROW
WHEN (current_query() IS NOT NULL) EXECUTE FUNCTION ${code}.mirror_at_commit();
ALTER TABLE ${code}.${table} ENABLE ALWAYS TRIGGER mirror_at_commit;
