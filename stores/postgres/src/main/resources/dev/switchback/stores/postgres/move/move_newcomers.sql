-- A table that a moving group has gained is a newcomer until amend, and the new store lacks it. So each of its rows is
-- also kept as text in the table newcomers, whose rows travel as a member's do. Nothing here depends on a newcomer's columns,
-- so a migration may go on to alter, rename or drop it. These functions are the old store's.

-- name: functions
CREATE FUNCTION ${code}.columns_of(_table oid, _each text, _only_stored boolean DEFAULT false) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $switchback$
BEGIN
  RETURN (SELECT coalesce(string_agg(format(_each, attname, format_type(atttypid, atttypmod)), ', ' ORDER BY attnum), '')
          FROM pg_attribute WHERE attrelid = _table AND attnum > 0 AND NOT attisdropped AND (attgenerated = '' OR NOT _only_stored));
END $switchback$;

CREATE FUNCTION ${code}.newcomer_name(_table oid) RETURNS text LANGUAGE sql STABLE SET quote_all_identifiers = off
RETURN (pg_identify_object('pg_class'::regclass, _table, 0)).identity;

CREATE FUNCTION ${code}.post_newcomers(_ids uuid[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.capture(array_agg(ROW(${newcomersName}, jsonb_build_array(id))::${code}.key))
  FROM unnest(_ids) WITH ORDINALITY i(id, n) WHERE id IS NOT NULL GROUP BY n / ${batchSize};
END $switchback$;

-- To drop the trigger would lock readers out. So it outlasts these functions, and does nothing once its table is a
-- member, a partition, or restored from a dump.
CREATE OR REPLACE FUNCTION ${move}.newcomer_written() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER ${pinned} SET enable_seqscan = off AS $switchback$
DECLARE
  _table oid := coalesce(pg_partition_root(TG_RELID), TG_RELID);
  _name text;
  _columns text;
  _old text := CASE WHEN TG_OP <> 'INSERT' THEN OLD::text END;
  _new text := CASE WHEN TG_OP <> 'DELETE' THEN NEW::text END;
  _ids uuid[];
BEGIN
  IF TG_NAME <> 'switchback_newcomer_' || _table OR to_regproc(${codeName} || '.post_newcomers') IS NULL THEN
    RETURN NULL;
  END IF;
  _name := ${code}.newcomer_name(_table);
  IF _name = ANY (${code}.member_names()) OR ${code}.keys_being_put() IS NOT NULL THEN
    RETURN NULL;
  END IF;
  IF _table <> TG_RELID THEN
    -- A partition's columns may be in another order.
    EXECUTE format('SELECT (SELECT ROW(%1$s)::text FROM (SELECT ($1).*) r WHERE $3 IS NOT NULL),
                           (SELECT ROW(%1$s)::text FROM (SELECT ($2).*) r WHERE $4 IS NOT NULL)', ${code}.columns_of(_table, 'r.%I'))
    INTO _old, _new USING OLD, NEW, _old, _new;
  END IF;
  _columns := ${code}.columns_of(_table, '%I %s');
  WITH gone AS (
    DELETE FROM ${move}.newcomers WHERE id = (
      SELECT id FROM ${move}.newcomers
      WHERE (relation, hashtext(columns), hashtext(content), content) = (_name, hashtext(_columns), hashtext(_old), _old)
      LIMIT 1 FOR UPDATE SKIP LOCKED)
    RETURNING id),
  come AS (INSERT INTO ${move}.newcomers (relation, columns, content) SELECT _name, _columns, _new WHERE _new IS NOT NULL RETURNING id)
  SELECT ARRAY(TABLE gone UNION ALL TABLE come) INTO _ids;
  PERFORM ${code}.post_newcomers(_ids);
  RETURN NULL;
END $switchback$;
REVOKE ALL ON FUNCTION ${move}.newcomer_written FROM PUBLIC;

-- Those that have been read whole or guarded, and in which name and form. One awaits the trigger until it has no other writer.
CREATE TABLE ${code}.newcomers_read (id oid PRIMARY KEY, name text NOT NULL, awaits_trigger boolean NOT NULL, form text NOT NULL);

-- A row for each statement that has passed the guard and not the trigger, until its table is read whole.
CREATE TABLE ${code}.newcomers_written (id oid NOT NULL);
ALTER TABLE ${code}.newcomers_written REPLICA IDENTITY FULL;

CREATE FUNCTION ${code}.newcomer_trigger_fires(_table oid) RETURNS boolean LANGUAGE sql STABLE
RETURN (SELECT tgenabled = 'O' AND current_setting('session_replication_role') <> 'replica'
        FROM pg_trigger WHERE (tgrelid, tgname) = (_table, 'switchback_newcomer_' || _table));

-- The guard judges a writer as a member's triggers do. It needs no copy of the rows, and also meets a TRUNCATE and a replica's session.
-- It outlasts these functions as the trigger does.
CREATE OR REPLACE FUNCTION ${move}.newcomer_guarded() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
DECLARE
  _table oid := coalesce(pg_partition_root(TG_RELID), TG_RELID);
BEGIN
  IF TG_NAME <> 'switchback_newcomer_guard_' || _table OR to_regproc(${codeName} || '.guard_newcomer') IS NULL THEN
    RETURN NULL;
  END IF;
  IF NOT ${code}.is_agent() AND ${code}.newcomer_name(_table) <> ALL (${code}.member_names()) THEN
    PERFORM ${code}.admit_writer(${code}.enter_slices(true, '{0}'));
    INSERT INTO ${code}.newcomers_written SELECT _table WHERE ${code}.newcomer_trigger_fires(_table) IS NOT TRUE;
  END IF;
  RETURN NULL;
END $switchback$;
REVOKE ALL ON FUNCTION ${move}.newcomer_guarded FROM PUBLIC;

-- Each partition needs its own. One that the owner has turned off stays so, and the table's form then tells of the load.
CREATE FUNCTION ${code}.guard_newcomer(_table regclass) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  EXECUTE (
    SELECT concat(string_agg(format(
      'CREATE OR REPLACE TRIGGER %2$I BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s EXECUTE FUNCTION %3$s.newcomer_guarded();'
      'ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER %2$I;', id, name, ${moveName}), ''))
    FROM (SELECT _table UNION SELECT relid FROM pg_partition_tree(_table)) m(id), concat('switchback_newcomer_guard_', _table::oid) name
    WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (id, name) AND tgenabled IN ('A', 'D')));
END $switchback$;

CREATE FUNCTION ${code}.note_newcomer(_table regclass, _awaits_trigger boolean) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  INSERT INTO ${code}.newcomers_read VALUES (_table, ${code}.newcomer_name(_table), _awaits_trigger, ${code}.newcomer_form(_table))
  ON CONFLICT (id) DO UPDATE SET name = excluded.name, awaits_trigger = excluded.awaits_trigger, form = excluded.form;
END $switchback$;

-- It changes with whatever the trigger misses and the catalog shows. With no trigger it has the counts of writes, with those that
-- this session has yet to report.
CREATE FUNCTION ${code}.newcomer_form(_table oid) RETURNS text LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN (
    SELECT md5(concat_ws(' ', ${code}.newcomer_name(_table), ${code}.columns_of(_table, '%I %s'), array_agg(concat_ws(' ', id, relfilenode, CASE
      WHEN tgenabled = 'O' AND current_setting('session_replication_role') <> 'replica' THEN g.xmin::text
      WHEN NOT current_setting('track_counts')::boolean THEN gen_random_uuid()::text
      ELSE (pg_stat_get_tuples_inserted(id) + pg_stat_get_tuples_updated(id) + pg_stat_get_tuples_deleted(id)
            + pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id))::text END) ORDER BY id)))
    FROM (SELECT _table UNION SELECT relid FROM pg_partition_tree(_table)) m(id) JOIN pg_class c ON c.oid = id
    LEFT JOIN pg_trigger g ON tgrelid = id AND tgname = 'switchback_newcomer_' || _table);
END $switchback$;

-- The caller has a writer's lock, so two that waited for the trigger's would wait for each other. Says whether the table has it now.
CREATE FUNCTION ${code}.give_newcomer_trigger(_table regclass) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  EXECUTE format('LOCK %1$s IN SHARE ROW EXCLUSIVE MODE NOWAIT;'
                 'CREATE TRIGGER %2$I AFTER INSERT OR UPDATE OR DELETE ON %1$s FOR EACH ROW EXECUTE FUNCTION %3$s.newcomer_written()',
                 ${code}.newcomer_name(_table), 'switchback_newcomer_' || _table::oid, ${moveName});
  RETURN true;
EXCEPTION WHEN lock_not_available OR duplicate_object THEN
  RETURN SQLSTATE <> '55P03';
END $switchback$;

-- At the commit of a transaction that has written the table. It is read whole unless the trigger has seen all of that.
CREATE FUNCTION ${code}.keep_newcomer(_table regclass, _altered boolean) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _name text := ${code}.newcomer_name(_table);
  _columns text := ${code}.columns_of(_table, '%I %s');
  _fires boolean := ${code}.newcomer_trigger_fires(_table);
BEGIN
  IF _fires IS NULL THEN
    PERFORM ${code}.read_newcomer(_table, NOT ${code}.give_newcomer_trigger(_table));
  ELSIF NOT _fires OR _altered OR (SELECT name <> _name FROM ${code}.newcomers_read WHERE id = _table)
     OR (SELECT min(hashtext(columns)) <> hashtext(_columns) OR max(hashtext(columns)) <> hashtext(_columns)
         FROM ${move}.newcomers WHERE relation = _name) THEN
    PERFORM ${code}.read_newcomer(_table, false);
  END IF;
END $switchback$;

-- Forced row security would hide rows from our role, which may act as the owner. Nobody sees it lifted, since the lock is kept.
CREATE FUNCTION ${code}.lift_row_security(_table regclass) RETURNS text LANGUAGE plpgsql AS $switchback$
BEGIN
  EXECUTE format('LOCK ONLY %1$s NOWAIT; ALTER TABLE %1$s NO FORCE ROW LEVEL SECURITY', _table);
  RETURN format('ALTER TABLE %s FORCE ROW LEVEL SECURITY', _table);
EXCEPTION WHEN lock_not_available OR object_in_use THEN
  RAISE feature_not_supported USING
    MESSAGE = format('switchback: row-level security hides rows of the new table %s from the role %I, so they would have one copy', _table, current_user),
    HINT = 'Run this when nobody else uses the table, and after SET CONSTRAINTS ALL IMMEDIATE. Or give that role BYPASSRLS.';
END $switchback$;

-- Makes the text equal to the table. Its note has those who do that take turns, and fails one whose snapshot lacks another's work.
CREATE FUNCTION ${code}.read_newcomer(_table regclass, _awaits_trigger boolean) RETURNS void
LANGUAGE plpgsql ${pinned} SET row_security = off AS $switchback$
DECLARE
  _name text := ${code}.newcomer_name(_table);
  _columns text := ${code}.columns_of(_table, '%I %s');
  _forcing text := CASE WHEN row_security_active(_table) THEN ${code}.lift_row_security(_table) ELSE '' END;
  _ids uuid[];
BEGIN
  PERFORM ${code}.note_newcomer(_table, _awaits_trigger);
  DELETE FROM ${code}.newcomers_written WHERE id = _table;
  EXECUTE format($sql$
    WITH differing AS MATERIALIZED (
      SELECT id, content FROM (SELECT *, row_number() OVER (PARTITION BY columns, content) FROM %1$s WHERE relation = $1) kept
      FULL JOIN (SELECT *, row_number() OVER (PARTITION BY content) FROM (SELECT $2, ROW(t.*)::text, true FROM %2$s t) r(columns, content, there)) held
      USING (columns, content, row_number) WHERE id IS NULL OR there IS NULL),
    gone AS (DELETE FROM %1$s WHERE id IN (SELECT id FROM differing) RETURNING id),
    come AS (INSERT INTO %1$s (relation, columns, content) SELECT $1, $2, content FROM differing WHERE id IS NULL RETURNING id)
    SELECT ARRAY(TABLE gone UNION ALL TABLE come)$sql$, ${newcomersName}, CASE WHEN pg_partition_root(_table) IS NULL THEN 'ONLY ' ELSE '' END || _name)
  INTO _ids USING _name, _columns;
  EXECUTE _forcing;
  PERFORM ${code}.post_newcomers(_ids);
END $switchback$;

-- A new sequence is kept as bounds that it has not passed. None is ever deleted, since its writers would then conflict.
CREATE FUNCTION ${code}.keep_new_sequence(_sequence regclass) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _name text := ${code}.newcomer_name(_sequence);
  _last numeric := pg_sequence_last_value(_sequence);
  _ids uuid[];
BEGIN
  WITH come AS (
    INSERT INTO ${move}.newcomers (relation, columns, content)
    SELECT _name, 'sequence', bound FROM pg_sequence,
      abs(seqincrement * greatest(least(1000, div(seqmax::numeric - seqmin, 1000 * abs(seqincrement::numeric))), 1)) stride,
      concat(greatest(seqmin, least(seqmax, stride * (div(_last, stride) + sign(seqincrement::numeric))))) bound
    WHERE seqrelid = _sequence AND _last IS NOT NULL AND NOT seqcycle AND NOT EXISTS (
      SELECT FROM ${move}.newcomers
      WHERE (relation, hashtext(columns), hashtext(content), content) = (_name, hashtext('sequence'), hashtext(bound), bound) OFFSET 0)
    RETURNING id)
  SELECT array_agg(id) INTO _ids FROM come;
  PERFORM ${code}.post_newcomers(_ids);
END $switchback$;

CREATE FUNCTION ${code}.forget_gone_newcomers() RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _name text := '';
  _ids uuid[];
BEGIN
  LOOP
    _name := (SELECT min(relation) FROM ${move}.newcomers WHERE relation > _name);
    EXIT WHEN _name IS NULL;
    CONTINUE WHEN to_regclass(_name) IS NOT NULL AND coalesce(pg_partition_root(to_regclass(_name)) = to_regclass(_name), true);
    -- It was renamed past the port. A disk that has it under this name must not take that for the deletion of its rows.
    CONTINUE WHEN EXISTS (SELECT FROM ${code}.newcomers_read r JOIN pg_class c ON c.oid = r.id WHERE r.name = _name AND ${code}.newcomer_name(r.id) <> _name);
    WITH gone AS (DELETE FROM ${move}.newcomers WHERE relation = _name RETURNING id) SELECT array_agg(id) INTO _ids FROM gone;
    PERFORM ${code}.post_newcomers(_ids);
  END LOOP;
END $switchback$;

CREATE OR REPLACE FUNCTION ${move}.newcomer_landed() RETURNS trigger LANGUAGE plpgsql AS $switchback$
BEGIN
  INSERT INTO ${move}.newcomers_due VALUES (coalesce(NEW.relation, OLD.relation)) ON CONFLICT DO NOTHING;
  RETURN NULL;
END $switchback$;
DO $switchback$ BEGIN
  IF ${isOld} AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ${newcomersName}::regclass) THEN
    CREATE TRIGGER landed AFTER INSERT OR DELETE ON ${move}.newcomers
    FOR EACH ROW WHEN (current_setting('switchback.storing', true) <> '') EXECUTE FUNCTION ${move}.newcomer_landed();
  END IF;
END $switchback$;

-- The statements that give the table the rows that are kept for it. Where others may refer to one that stays, it is updated.
CREATE FUNCTION ${code}.refilling(_table regclass) RETURNS text[] LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _same text := coalesce((SELECT string_agg(format('t.%1$I = r.%1$I', attname), ' AND ') FROM pg_constraint
                          JOIN pg_attribute ON attrelid = conrelid AND (attnum = ANY (conkey) OR attidentity = 'a' AND NOT attisdropped)
                          WHERE conrelid = _table AND contype = 'p'
                            AND EXISTS (SELECT FROM pg_constraint WHERE _table IN (confrelid, pg_partition_root(confrelid)))), 'false');
  _settings text := (SELECT string_agg(format('%1$I = r.%1$I', attname), ', ') FROM pg_attribute
                     WHERE attrelid = _table AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND attidentity <> 'a');
BEGIN
  RETURN ARRAY(
    SELECT format(statement, _table, format('(SELECT r.* FROM %s g, unnest(ARRAY[g.content::%s]) r WHERE g.relation = %L) r',
                                            ${newcomersName}, ${code}.newcomer_name(_table), ${code}.newcomer_name(_table)),
                  _same, _settings, ${code}.columns_of(_table, '%I', true))
    FROM unnest(ARRAY[
      'DELETE FROM %1$s t WHERE NOT EXISTS (SELECT FROM %2$s WHERE %3$s)',
      CASE WHEN _settings IS NOT NULL THEN 'UPDATE %1$s t SET %4$s FROM %2$s WHERE %3$s AND ROW(t.*)::text <> ROW(r.*)::text' END,
      'INSERT INTO %1$s (%5$s) OVERRIDING SYSTEM VALUE SELECT %5$s FROM %2$s WHERE NOT EXISTS (SELECT FROM %1$s t WHERE %3$s)']) statement
    WHERE statement IS NOT NULL);
END $switchback$;

CREATE FUNCTION ${code}.due_newcomers() RETURNS oid[] LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ARRAY(SELECT c.oid FROM ${move}.newcomers_due JOIN pg_class c ON c.oid = to_regclass(relation)
               WHERE relation <> ALL (${code}.member_names()) AND relkind <> 'S');
END $switchback$;

-- What their triggers did has come back too.
CREATE FUNCTION ${code}.hush_newcomers(_tables oid[]) RETURNS text LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN ${code}.hush(ARRAY(SELECT oid FROM pg_trigger WHERE coalesce(pg_partition_root(tgrelid), tgrelid) = ANY (_tables)));
END $switchback$;

-- Rows that have gone since must not keep a member's from going. Only those that nothing can refer to may go first.
CREATE FUNCTION ${code}.thin_newcomers() RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _tables oid[] := ARRAY(SELECT unnest(${code}.due_newcomers())
                         EXCEPT SELECT coalesce(pg_partition_root(confrelid), confrelid) FROM pg_constraint WHERE contype = 'f');
  _waking text := ${code}.hush_newcomers(_tables);
  _table regclass;
BEGIN
  FOREACH _table IN ARRAY _tables LOOP
    EXECUTE format('DELETE FROM %s t WHERE NOT EXISTS (SELECT FROM %s g WHERE g.relation = $1 AND g.content = ROW(t.*)::text)', _table, ${newcomersName})
    USING ${code}.newcomer_name(_table);
  END LOOP;
  EXECUTE _waking;
END $switchback$;

-- Drops the foreign keys of the newcomers that are to be filled, and gives the statements that add them again before the commit.
-- Those would judge rows half way, and repeat actions whose results have come back already. One stays if its own rows have no copy.
-- This waits for readers, so it is the second resort.
CREATE FUNCTION ${code}.lift_newcomer_keys() RETURNS text LANGUAGE plpgsql AS $switchback$
DECLARE
  _due oid[] := ${code}.due_newcomers();
  _dropping text;
  _adding text;
BEGIN
  SELECT string_agg(format('ALTER TABLE %s DROP CONSTRAINT %I;', conrelid::regclass, conname), ''),
         string_agg(format('ALTER TABLE %1$s ADD CONSTRAINT %2$I %3$s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %4$L;',
                           conrelid::regclass, conname, pg_get_constraintdef(k.oid), obj_description(k.oid, 'pg_constraint')), '' ORDER BY k.oid)
  INTO _dropping, _adding
  FROM pg_constraint k, coalesce(pg_partition_root(conrelid), conrelid) child, ${code}.newcomer_name(child) name
  WHERE contype = 'f' AND conparentid = 0 AND ARRAY[child, coalesce(pg_partition_root(confrelid), confrelid)]::oid[] && _due
    AND has_table_privilege(confrelid, 'REFERENCES')
    AND (child = ANY (_due) OR name = ANY (${code}.member_names()) OR EXISTS (SELECT FROM ${move}.newcomers WHERE relation = name));
  EXECUTE concat(_dropping);
  RETURN concat(_adding);
END $switchback$;

-- Fails if a key's action has changed these tables, or a newcomer that refers to them.
CREATE FUNCTION ${code}.require_as_kept(_tables oid[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _name text;
  _differs boolean;
BEGIN
  FOR _name IN
    SELECT ${code}.newcomer_name(unnest(_tables))
    UNION
    SELECT name FROM pg_constraint, ${code}.newcomer_name(coalesce(pg_partition_root(conrelid), conrelid)) name
    WHERE contype = 'f' AND coalesce(pg_partition_root(confrelid), confrelid) = ANY (_tables) AND NOT ARRAY[confdeltype, confupdtype] <@ '{a,r}'
      AND name <> ALL (${code}.member_names()) AND EXISTS (SELECT FROM ${move}.newcomers WHERE relation = name)
  LOOP
    EXECUTE format('SELECT EXISTS (SELECT FROM (SELECT ROW(t.*)::text, 1 FROM %s t UNION ALL SELECT content, -1 FROM %s WHERE relation = $1) r(content, n)
                                   GROUP BY content HAVING sum(n) <> 0)', _name, ${newcomersName}) INTO _differs USING _name;
    IF _differs THEN
      RAISE 'a key''s action has changed %', _name;
    END IF;
  END LOOP;
END $switchback$;

-- As a readmit ends.
CREATE FUNCTION ${code}.refill_newcomers() RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
BEGIN
  PERFORM ${code}.fill_newcomers(NULL);
EXCEPTION WHEN object_not_in_prerequisite_state OR SQLSTATE 'SB421' THEN
  PERFORM ${code}.fill_newcomers(${code}.lift_newcomer_keys());
END $switchback$;

-- Fills the newcomers whose rows a readmit has brought back, in one statement for their foreign keys' sake. _adding_keys is null if
-- those are in place.
CREATE FUNCTION ${code}.fill_newcomers(_adding_keys text) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _names text[];
  _tables oid[] := ${code}.due_newcomers();
  _statement text;
  _waking text;
BEGIN
  PERFORM setval(seqrelid, (way * max(way * content::numeric))::bigint)
  FROM ${move}.newcomers_due JOIN ${move}.newcomers USING (relation) JOIN pg_sequence ON seqrelid = to_regclass(relation), sign(seqincrement::numeric) way
  WHERE CASE WHEN columns = 'sequence' THEN content::numeric BETWEEN seqmin AND seqmax END GROUP BY seqrelid, way
  HAVING (max(way * content::numeric) > way * pg_sequence_last_value(seqrelid)) IS NOT FALSE;
  WITH due AS (DELETE FROM ${move}.newcomers_due RETURNING relation)
  SELECT array_agg(relation) INTO _names
  FROM due WHERE relation <> ALL (${code}.member_names()) AND NOT EXISTS (SELECT FROM pg_sequence WHERE seqrelid = to_regclass(relation));
  FOR _statement IN
    SELECT format('%s (%s)', relation, columns) FROM (SELECT DISTINCT relation, columns FROM ${move}.newcomers WHERE relation = ANY (_names)) g
    WHERE columns NOT IN ('sequence', ${code}.columns_of(to_regclass(relation), '%I %s')) OR row_security_active(to_regclass(relation))
  LOOP
    RAISE 'make the table % again, with no policy that binds our role', _statement;
  END LOOP;
  _waking := ${code}.hush_newcomers(_tables);
  EXECUTE (
    SELECT concat('WITH ' || string_agg(format('p%s AS (%s RETURNING 1)', n, part), ', ') || ' SELECT ARRAY['
                  || string_agg(format('(SELECT count(*) FROM p%s)', n), ', ' ORDER BY turn) || ']')
    FROM (SELECT part, turn, row_number() OVER () AS n FROM unnest(_tables) id, unnest(${code}.refilling(id)) WITH ORDINALITY p(part, turn)) parts);
  SET CONSTRAINTS ALL IMMEDIATE;
  EXECUTE _waking;
  FOR _statement IN
    SELECT format('SELECT setval(%1$L, max(%2$I)) FROM %3$s HAVING max(%2$I) > coalesce(pg_sequence_last_value(%1$L), 0)',
                  sequence, attname, attrelid::regclass)
    FROM (SELECT attrelid, attname FROM pg_attribute WHERE attrelid = ANY (_tables) AND attnum > 0
            AND atttypid = ANY ('{int2, int4, int8}'::regtype[]) OFFSET 0) a, pg_get_serial_sequence(attrelid::regclass::text, attname) sequence
    WHERE sequence IS NOT NULL
  LOOP
    EXECUTE _statement;
  END LOOP;
  PERFORM ${code}.put_due_added();
  IF _adding_keys IS NULL THEN
    PERFORM ${code}.require_as_kept(_tables);
  ELSE
    EXECUTE _adding_keys;
  END IF;
EXCEPTION WHEN raise_exception OR integrity_constraint_violation OR data_exception OR syntax_error_or_access_rule_violation THEN
  RAISE object_not_in_prerequisite_state USING MESSAGE = format(
    'the restored store cannot take back the rows of its new tables, which are in %s: %s. To go on without them, run DELETE FROM %s.newcomers_due',
    ${newcomersName}, CASE WHEN SQLSTATE LIKE '22%' THEN 'SQLSTATE ' || SQLSTATE ELSE SQLERRM END, ${moveName});
END $switchback$;

-- For a disk from before the amendment that has made these tables members, if that had yet to carry their rows. What was kept as text
-- is then the only copy of each record that has no version. Says whether any such record differs here, and is now held back.
CREATE FUNCTION ${code}.hold_back_uncarried(_link integer, _epoch bigint, _names text[]) RETURNS boolean LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _m ${code}.member;
  _records text;
  _held bigint;
  _any boolean := false;
BEGIN
  PERFORM ${code}.enter_as_mirror(_link, array_fill(_epoch, ARRAY[${buckets}])), ${code}.lock_link(_link);
  FOR _m IN
    SELECT m.* FROM ${move}.newcomers_due d, ${code}.member(d.relation) m
    WHERE m.name = ANY (_names)
      AND NOT EXISTS (SELECT FROM ${move}.newcomers WHERE relation = m.name AND columns <> ${code}.columns_of(to_regclass(m.name), '%I %s'))
  LOOP
    _records := CASE WHEN _m.shared
      THEN 'SELECT k2, array_agg(n || held ORDER BY held COLLATE "C")::text FROM (SELECT %s, %s, count(*) FROM %s GROUP BY 1, 2) alike(k2, held, n) GROUP BY 1'
      ELSE 'SELECT %s, %s FROM %s' END;
    EXECUTE format($sql$
      INSERT INTO %1$s.held_back
      SELECT $1, k2, $2, $3, $3, 1, CASE WHEN kept.held IS NOT NULL THEN ROW($1, k2, kept.held)::%1$s.record::text END, false
      FROM (%2$s) kept(k2, held) FULL JOIN (%3$s) here(k2, held) USING (k2)
      WHERE kept.held IS DISTINCT FROM here.held AND k2 NOT IN (SELECT v.k2 FROM %4$s.versions v WHERE v.k1 = $1)
      ON CONFLICT DO NOTHING$sql$, ${codeName},
      format(_records, _m.key, _m.fields, format('(SELECT r.* FROM %s g, unnest(ARRAY[g.content::%s]) r WHERE g.relation = $1) t%s',
                                                 ${newcomersName}, _m.name, _m.aliases)),
      format(_records, _m.key, _m.fields, _m.source || ' t'), ${stateName})
    USING _m.name, _link, _epoch;
    GET DIAGNOSTICS _held = ROW_COUNT;
    _any := _any OR _held > 0;
  END LOOP;
  RETURN _any;
END $switchback$;
