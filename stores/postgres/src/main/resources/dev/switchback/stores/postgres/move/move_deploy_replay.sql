-- Repeating a deploy's script: in the old store, as its commit point, and in a store that has lost it. Statements run again, but
-- what they computed is taken from the script, since now() would give another answer. Any difference that is left refuses the deploy.

-- name: functions
-- A row with both is updated, one with only a place is deleted, and one with only a content is inserted.
CREATE TABLE ${code}.deploy_changes (id oid NOT NULL, place tid, content text);
ALTER TABLE ${code}.deploy_changes REPLICA IDENTITY FULL;

CREATE FUNCTION ${code}.refuse_replay(_why text, _hint text DEFAULT 'Run switchback verify, or make the change after contract.') RETURNS void
LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE feature_not_supported USING MESSAGE = format('%s. %s', _why, _hint);
END $switchback$;

CREATE FUNCTION ${code}.table_like(_name text, _columns jsonb) RETURNS regclass LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.refuse_replay(format('%s has other columns here', _name)) WHERE ${code}.columns_of(to_regclass(_name)) <> _columns;
  RETURN _name::regclass;
END $switchback$;

-- Rows are paired by a key if the table has one, so that what refers to them sees an UPDATE.
CREATE FUNCTION ${code}.plan_changes(_table regclass, _gone jsonb, _came jsonb) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _key text := (
    SELECT string_agg(format('%%1$s.%s', replace(quote_ident(attname), '%', '%%')), ', ')
    FROM (SELECT (indkey::smallint[])[0:indnkeyatts - 1] FROM pg_index
          WHERE indrelid = _table AND indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL
            AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = _table AND attnum = ANY (indkey) AND NOT attnotnull)
          ORDER BY indisprimary DESC, indnkeyatts LIMIT 1) i(key)
    JOIN pg_attribute ON attrelid = _table AND attnum = ANY (key));
  _given text := format('jsonb_array_elements_text(%%s) e(content), unnest(ARRAY[e.content::%s]) r', replace(_table::text, '%', '%%'));
BEGIN
  IF _key IS NULL THEN
    EXECUTE format(
      'INSERT INTO %1$s.deploy_changes
       SELECT $3, place, NULL FROM (
         SELECT t.ctid AS place, times, row_number() OVER (PARTITION BY g.content) AS n
         FROM (SELECT value, count(*) FROM jsonb_array_elements_text($1) GROUP BY 1) g(content, times)
         JOIN ONLY %2$s t ON ROW(t.*)::text = g.content) alike WHERE n <= times
       UNION ALL SELECT $3, NULL, value FROM jsonb_array_elements_text($2)', ${codeName}, _table) USING _gone, _came, _table::oid;
  ELSE
    EXECUTE format(
      'INSERT INTO %s.deploy_changes SELECT $3, place, content
       FROM (SELECT t.ctid, ROW(%s)::text FROM %s JOIN LATERAL (SELECT ctid, * FROM ONLY %s t WHERE (%2$s) = (%5$s) OFFSET 0) t ON true) gone(place, key)
       FULL JOIN (SELECT e.content, ROW(%5$s)::text FROM %6$s) came(content, key) USING (key)',
      ${codeName}, format(_key, 't'), format(_given, '$1'), _table, format(_key, 'r'), format(_given, '$2')) USING _gone, _came, _table::oid;
  END IF;
END $switchback$;

-- What the statement's triggers wrote is among its rows, so those that have no guard yet are turned off.
CREATE FUNCTION ${code}.write_quietly(_statement text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _unguarded oid[] := ARRAY(
    SELECT oid FROM pg_trigger WHERE NOT tgisinternal AND tgname !~ '^(0_)?switchback_' AND tgrelid IN (SELECT id FROM ${code}.deploy_tables)
      AND CASE WHEN ${code}.is_own_row(xmin) THEN strpos(pg_get_triggerdef(oid), ${landing}) = 0 END);
  _waking text := CASE WHEN _unguarded <> '{}' THEN ${code}.hush(_unguarded) END;
BEGIN
  SET CONSTRAINTS ALL DEFERRED;
  PERFORM set_config(${landing}, 'on', true), ${asTheUser};
  EXECUTE _statement;
  -- A table cannot be altered while its checks are due. If they fail now, the deploy had them wait too.
  BEGIN
    SET CONSTRAINTS ALL IMMEDIATE;
  EXCEPTION WHEN integrity_constraint_violation THEN
    NULL;
  END;
  PERFORM ${asPinned}, set_config(${landing}, '', true);
  EXECUTE concat(_waking, 'SET CONSTRAINTS ALL DEFERRED');
END $switchback$;

-- Foreign keys are checked at a statement's end, so in one statement the tables need no order. Our trigger tells what came of it.
CREATE FUNCTION ${code}.replay_rows(_rows jsonb) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _written jsonb;
BEGIN
  DELETE FROM ${code}.deploy_changes;
  PERFORM ${code}.plan_changes(${code}.table_like(key, value -> 'columns'), value -> 'gone', value -> 'came') FROM jsonb_each(_rows);
  PERFORM ${code}.write_quietly(statement) FROM (
    SELECT 'WITH ' || string_agg(format('p%s AS (%s RETURNING 1)', n, sql), ', ' ORDER BY n) || ' SELECT '
           || string_agg(format('(SELECT count(*) FROM p%s)', n), ' + ' ORDER BY n) AS statement
    FROM (
      SELECT row_number() OVER (ORDER BY turn, id) AS n, format(
        CASE turn WHEN 1 THEN 'DELETE FROM ONLY %1$s t USING %2$s c WHERE c.id = %3$s AND c.content IS NULL AND t.ctid = c.place'
                  WHEN 2 THEN 'UPDATE ONLY %1$s t SET %4$s FROM %2$s c, unnest(ARRAY[c.content::%1$s]) r WHERE c.id = %3$s AND c.content IS NOT NULL AND t.ctid = c.place'
                  ELSE 'INSERT INTO %1$s (%5$s) OVERRIDING SYSTEM VALUE SELECT %6$s FROM %2$s c, unnest(ARRAY[c.content::%1$s]) r WHERE c.id = %3$s AND c.place IS NULL' END,
        id::regclass, format('(SELECT * FROM %s.deploy_changes WHERE id = %s OFFSET 0)', ${codeName}, id), id,
        string_agg(format('%1$I = r.%1$I', attname), ', ') FILTER (WHERE attidentity <> 'a'),
        string_agg(quote_ident(attname), ', '), string_agg(format('r.%I', attname), ', ')) AS sql
      FROM (SELECT DISTINCT id, CASE WHEN content IS NULL THEN 1 WHEN place IS NULL THEN 3 ELSE 2 END FROM ${code}.deploy_changes) due(id, turn)
      JOIN pg_attribute ON attrelid = id AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
      GROUP BY id, turn) parts) whole
  WHERE statement IS NOT NULL;
  _written := ${code}.written_rows();
  PERFORM ${code}.refuse_replay(format('writing the rows of %s has had another result here', name))
  FROM unnest(${code}.redefined_between(_rows, coalesce(_written, '{}'))) name;
  DELETE FROM ${code}.deploy_rows;
END $switchback$;

-- In a function of the role's own, where it cannot take ours back. The settings are ours again afterwards.
CREATE FUNCTION ${code}.run_as_client(_step jsonb) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _role name := coalesce(_step ->> 'role', current_user);
  _own text := (SELECT string_agg(format('SELECT pg_catalog.set_config(%L, %L, true);', name, current_setting(name)), '')
                FROM jsonb_object_keys(_step -> 'settings') name);
BEGIN
  EXECUTE format('CREATE FUNCTION %s.clients_statement() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS %L', ${codeName},
    format('DECLARE _text pg_catalog.text := %L; BEGIN PERFORM %s; EXECUTE _text; END', _step ->> 'text',
           (SELECT string_agg(format('pg_catalog.set_config(%L, %L, true)', key, value), ', ') FROM jsonb_each_text(_step -> 'settings'))));
  IF _role <> current_user THEN
    EXECUTE format('GRANT CREATE ON SCHEMA %1$s TO %2$I; ALTER FUNCTION %1$s.clients_statement OWNER TO %2$I; REVOKE CREATE ON SCHEMA %1$s FROM %2$I',
                   ${codeName}, _role);
  END IF;
  EXECUTE format('SELECT %1$s.clients_statement(); %2$s DROP FUNCTION %1$s.clients_statement', ${codeName}, _own);
END $switchback$;

CREATE FUNCTION ${code}.replay_statement(_step jsonb) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _differing jsonb := '{}';
  _filled oid[] := '{}';
  _table record;
  _column record;
BEGIN
  PERFORM ${code}.run_as_client(_step);
  FOR _table IN
    SELECT key AS name, id, value -> 'columns' AS columns, value -> 'rows' AS rows
    FROM jsonb_each(_step -> 'remade'), ${code}.table_like(key, value -> 'columns') id, ${code}.digest_of(id) WHERE digest <> value ->> 'digest'
  LOOP
    PERFORM ${code}.refuse_replay(format('a statement has computed other rows for %s here, and they are too many to send', _table.name),
                                  'Add the column with no such default, and fill it in transactions of their own.')
    WHERE _table.rows = 'null';
    _differing := _differing || (
      SELECT jsonb_build_object(_table.name, jsonb_build_object('columns', _table.columns,
        'gone', ARRAY(SELECT * FROM (SELECT ${code}.rows_in(_table.id) EXCEPT ALL SELECT jsonb_array_elements_text(_table.rows)) r(c) ORDER BY c COLLATE "C"),
        'came', ARRAY(SELECT * FROM (SELECT jsonb_array_elements_text(_table.rows) EXCEPT ALL SELECT ${code}.rows_in(_table.id)) r(c) ORDER BY c COLLATE "C"))));
  END LOOP;
  FOR _column IN
    SELECT *, _step -> 'filled' ->> format('%s.%I', ${code}.name_of(id), attname) AS wanted FROM ${code}.filled_columns
  LOOP
    CONTINUE WHEN _column.wanted IS NOT DISTINCT FROM _column.filling OR _column.wanted IS NULL AND _step -> 'remade' ? ${code}.name_of(_column.id);
    _filled := _filled || _column.id;
    EXECUTE format('DROP TRIGGER IF EXISTS %I ON %s', 'switchback_deploy_' || _column.id, _column.id::regclass);
    PERFORM ${code}.write_quietly(format('UPDATE ONLY %s SET %I = (%L::text[])[1]::%s', _column.id::regclass, _column.attname, _column.wanted, _column.type));
  END LOOP;
  PERFORM ${code}.watch_tables(_filled);
  IF _differing <> '{}' THEN
    PERFORM ${code}.replay_rows(_differing), ${code}.watch_tables();
  END IF;
END $switchback$;

-- A table that only this store has in doubt counts as different.
CREATE FUNCTION ${code}.differences_in_outcome(_script jsonb) RETURNS SETOF text LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.watch_tables();
  INSERT INTO ${code}.deploy_doubts SELECT id FROM ${code}.deploy_tables WHERE _script -> 'outcome' ? ('rows of ' || ${code}.name_of(id))
  ON CONFLICT DO NOTHING;
  RETURN QUERY SELECT unnest(${code}.redefined_between(_script -> 'outcome', ${code}.deploy_outcome()))
               UNION ALL SELECT ${code}.differing_details(_script -> 'details')
               UNION ALL SELECT ${code}.differing_queries(_script -> 'queries');
END $switchback$;

-- The tables must be locked. Gives what it has redefined in either store.
CREATE FUNCTION ${code}.replay_deploy(_script jsonb) RETURNS text[] LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _step jsonb;
  _defined jsonb;
  _redefined text[];
  _rested jsonb := (SELECT jsonb_object_agg(id::oid, ${code}.place_of(id)) FROM ${code}.resting_sequences);
BEGIN
  PERFORM ${code}.begin_watching((_script ->> 'id')::uuid), set_config(${landing}, '', true);
  FOR _step IN SELECT jsonb_array_elements(_script -> 'steps') LOOP
    IF _step ? 'rows' THEN
      PERFORM ${code}.replay_rows(_step -> 'rows'), ${code}.watch_tables();
    ELSE
      PERFORM ${code}.replay_statement(_step);
    END IF;
  END LOOP;
  PERFORM set_config(${landing}, 'on', true);
  SET CONSTRAINTS ALL IMMEDIATE;
  PERFORM CASE WHEN place < seqmin THEN setval(seqrelid, seqmin, false) ELSE setval(seqrelid, least(place, seqmax)) END
  FROM (SELECT key::oid, value::bigint FROM jsonb_each_text(_rested)) s(id, place) JOIN pg_sequence ON seqrelid = id
  WHERE ${code}.place_of(seqrelid) <> place;
  _defined := ${code}.deploy_definitions();
  _redefined := ARRAY(SELECT jsonb_array_elements_text(_script -> 'redefined')
                      UNION SELECT unnest(${code}.redefined_between(defined, _defined)) FROM ${code}.deploy ORDER BY 1);
  PERFORM ${code}.refuse_replay(format('the %s would be different here', subject),
                                'Have it depend on no clock, custom setting, temporary table or server.')
  FROM (SELECT regexp_replace(key, ':', ' ') FROM unnest(_redefined) key WHERE _defined -> key IS DISTINCT FROM _script -> 'defined' -> key
        UNION ALL SELECT ${code}.differences_in_outcome(_script)) different(subject);
  -- A dropped table leaves its publications, and a dropped object takes its labels along. The details have shown any other change of those.
  PERFORM ${code}.refuse_replay(format('it would change %s here, which does not move', changed), 'Make that change directly, or after contract.')
  FROM ${code}.uncarried_change('{pg_namespace, pg_publication_rel, pg_publication_namespace, pg_seclabel}') changed WHERE changed IS NOT NULL;
  PERFORM ${code}.end_watching(), set_config(${landing}, '', true);
  RETURN _redefined;
END $switchback$;

-- Only as the commit point. A store that repeats the deploy later may lack earlier writes.
CREATE FUNCTION ${code}.require_same_views(_script jsonb) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.refuse_replay(format('the rows of the materialized view %s would be different here', name),
                                'Make it WITH NO DATA, and refresh it after the commit.')
  FROM unnest(${code}.redefined_between(_script -> 'views', ${code}.new_views())) name;
END $switchback$;

-- In the old store: what the deploy wrote before its first statement lands as any transaction does. Gives that for a store that has lost it.
CREATE FUNCTION ${code}.land_early(_script jsonb) RETURNS text LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _early ${code}.sealing := (_script ->> 'early')::${code}.sealing;
  _patience text := current_setting('lock_timeout');
  _reason text;
BEGIN
  IF _early.parcel IS NULL THEN
    RETURN NULL;
  END IF;
  _reason := (${code}.land_sealed(_early.link, _early.run, _early.xid, _early.parcel)).reason;
  PERFORM ${code}.refuse_replay(_reason) WHERE _reason IS NOT NULL;
  PERFORM set_config('lock_timeout', _patience, true);
  RETURN ${code}.pack_landed(_early.link, _early.run, _early.xid)::text;
END $switchback$;

CREATE FUNCTION ${code}.store_early(_parcel text) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _reason text;
BEGIN
  PERFORM set_config(${landing}, 'on', true);
  _reason := (${code}.store_whole(0, ${code}.unpack(_parcel::${code}.parcel), 'alone', NULL)).reason;
  PERFORM ${code}.refuse_replay(_reason) WHERE _reason IS NOT NULL;
END $switchback$;

-- Once the next functions are in place. Notes of sequences go by their places in the list, which was _earlier. _is_in_step is false
-- for a disk from some time before the deploy, whose sequences are its readmit's business.
CREATE FUNCTION ${code}.relist_sequences(_earlier text[], _script jsonb, _is_in_step boolean) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _was integer[] := ARRAY(SELECT array_position(_earlier, name) FROM unnest(${sequences}) name);
  _places bigint[] := ARRAY(SELECT (_script -> 'places' ->> name)::bigint FROM unnest(${sequences}) name);
  _round bigint := _script ->> 'round';
BEGIN
  UPDATE ${move}.links SET peer_sequences = CASE WHEN ${hasSequences} THEN ARRAY[
    ARRAY(SELECT CASE array_ndims(peer_sequences) WHEN 1 THEN peer_sequences[n] ELSE peer_sequences[1][n] END FROM unnest(_was) n),
    ARRAY(SELECT peer_sequences[2][n] FROM unnest(_was) n)] END;
  UPDATE ${move}.drawing SET rested = ARRAY(SELECT rested[n] FROM unnest(_was) n), low = _places, high = NULL,
    draws = CASE WHEN _is_in_step THEN NOT ${isOld} ELSE draws END;
  IF NOT ${hasSequences} THEN
    RETURN;
  ELSIF ${isOld} THEN
    PERFORM ${code}.note_sequences(0, ${code}.report_of(
      ARRAY(SELECT ${code}.ahead_of(name, place, ${margin}) FROM unnest(${sequences}, _places) s(name, place)), _round));
    PERFORM setval(seqrelid, greatest(seqmin, least(seqmax, ${code}.resting_place(_places[n], least(seqmax, most))))::bigint)
    FROM ${code}.blocks() JOIN pg_sequence ON seqrelid = name::regclass, ${code}.handed()
    WHERE name = ANY (handed) AND NOT ${code}.draws() AND ${code}.place_of(seqrelid) <= _places[n];
  ELSIF _is_in_step THEN
    -- No offer that was made for the earlier list may be granted.
    UPDATE ${move}.drawing SET round = ${code}.next_round(_round);
    PERFORM ${code}.next_round();
  END IF;
END $switchback$;

-- In a new store that has repeated the deploy, whose rows came with their numbers.
CREATE FUNCTION ${code}.restore_places(_script jsonb) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM CASE WHEN place < seqmin THEN setval(seqrelid, seqmin, false) ELSE setval(seqrelid, place) END
  FROM (SELECT key::regclass, value::bigint FROM jsonb_each_text(_script -> 'places')) s(id, place) JOIN pg_sequence ON seqrelid = id
  WHERE ${code}.place_of(id) < place;
END $switchback$;
