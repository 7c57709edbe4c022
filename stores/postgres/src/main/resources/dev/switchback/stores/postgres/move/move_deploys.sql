-- A deploy in the new store, where the port runs it. It has the store to itself from its first schema change on, and leaves a script:
-- its statements, and between them the rows that it wrote. See spec/deploy.pml, and move_deploy_watch.sql for how it tells.

-- name: functions
CREATE FUNCTION ${code}.require_pass(_pass text) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF NOT EXISTS (SELECT FROM ${move}.pass WHERE pass = _pass)
     AND NOT EXISTS (SELECT FROM ${move}.former_pass WHERE pass = _pass AND now() < begun_before) THEN
    RAISE insufficient_privilege USING MESSAGE = 'switchback: only a router''s SQL port may carry a schema change';
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.clients_role() RETURNS name STABLE RETURN coalesce(nullif(current_setting('role'), 'none'), session_user);

CREATE FUNCTION ${code}.relation_on_path(_name text, _path text) RETURNS regclass LANGUAGE plpgsql SET search_path = pg_catalog AS $switchback$
BEGIN
  PERFORM set_config('search_path', replace(_path, '"$user"', quote_ident(${code}.clients_role())), true);
  RETURN pg_catalog.to_regclass(_name);
END $switchback$;

-- A deploy stops everyone else, so it is not begun for what an application does all day, or by a role that can define nothing.
-- If this errs, the commit refuses the change.
CREATE FUNCTION ${code}.begins_a_deploy(_text text, _path text) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _role name := ${code}.clients_role();
  _made text := substring(_text FROM '(?i)^create\s+(?:unlogged\s+|unique\s+)?(?:table|index|sequence)\s+if\s+not\s+exists\s+(${namePattern})');
  _dropped text := substring(_text FROM '(?i)^drop\s+(?:table|index|sequence|view)\s+if\s+exists\s+(${namePattern})\s*(?:cascade)?[\s;]*$');
BEGIN
  RETURN (_text ~* '^(comment|grant|revoke)\M' OR _text ~* '^do\M.*\m(create|alter|drop|grant|revoke)\M'
          OR _text ~* '^(create|alter|drop)\s+(or\s+replace\s+)?(unlogged|unique|materialized|recursive|constraint|table|index|view|sequence|type|domain|function|procedure|routine|aggregate|trigger|schema|policy|statistics)\M')
     AND _text !~* '^do\M.*\mtemp(orary)?\s+table\M|\mpg_temp\s*\.|^alter\s+table\s[^,]*\s(dis|en)able\s+trigger\s[^,]*$|^alter\s+sequence\s+\S+\s+restart(\s+with)?[\s\d;]*$'
     AND NOT EXISTS (SELECT FROM pg_class WHERE relnamespace = pg_my_temp_schema()
                       AND lower(relname) = ANY (regexp_split_to_array(lower(_text), '[^\w$]+')))
     AND ${code}.relation_on_path(_made, _path) IS NULL AND (_dropped IS NULL OR ${code}.relation_on_path(_dropped, _path) IS NOT NULL)
     AND (has_database_privilege(_role, current_database(), 'CREATE')
          OR EXISTS (SELECT FROM ${code}.own_schemas WHERE has_schema_privilege(_role, oid, 'CREATE'))
          OR EXISTS (SELECT FROM pg_class JOIN ${code}.own_relations USING (oid) WHERE pg_has_role(_role, relowner, 'USAGE')));
END $switchback$;

CREATE FUNCTION ${code}.catalog_writes() RETURNS bigint
RETURN (SELECT sum(pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id))
        FROM unnest(${code}.catalogs(true)) id WHERE current_setting('track_counts')::boolean);

CREATE FUNCTION ${code}.whole_catalog_mark() RETURNS text LANGUAGE plpgsql AS $switchback$
DECLARE
  _mark text;
BEGIN
  EXECUTE (SELECT 'SELECT concat(' || string_agg(format('(SELECT sum(hashtidextended(ctid, 0) >> 24) FROM %s)', id), ', '' '', ') || ')'
           FROM unnest(${code}.catalogs(true)) id) INTO _mark;
  RETURN _mark;
END $switchback$;

CREATE FUNCTION ${code}.note_catalog() RETURNS void LANGUAGE sql AS $switchback$
  UPDATE ${code}.deploy SET catalog_writes = ${code}.catalog_writes(), catalog_mark = ${code}.whole_catalog_mark()
$switchback$;

CREATE FUNCTION ${code}.begin_deploy(_gaps bigint, _patience interval) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _early ${code}.sealing;
  _trusted oid[] := ${code}.trusted_roles();
BEGIN
  PERFORM ${code}.require_trusted(${code}.clients_role(), _trusted);
  IF current_setting('transaction_isolation') NOT LIKE 'read%committed' THEN
    RAISE feature_not_supported USING MESSAGE = 'switchback: from cutover until contract the schema can change only at READ COMMITTED';
  ELSIF NOT pg_has_role(${code}.clients_role(), ${mayBecome}) THEN
    RAISE feature_not_supported USING MESSAGE = 'switchback: the agents could not repeat this role''s schema change in the old store',
      HINT = format('In both stores, run GRANT %I TO %I.', ${code}.clients_role(), current_user);
  -- Each holds the gate, so one must give way.
  ELSIF NOT pg_try_advisory_xact_lock(${deployLock}) THEN
    RAISE serialization_failure USING MESSAGE = 'switchback: another deploy is beginning', HINT = 'Retry the transaction.';
  END IF;
  PERFORM ${code}.lock_for_deploy(_patience, true), ${code}.enter_slices(true, ARRAY(SELECT slice FROM ${move}.fences));
  PERFORM ${code}.require_no_deploy(), ${code}.require_none_missed(0, _gaps);
  PERFORM ${code}.require_two_copies(coalesce(${code}.written_catalog(), ${code}.changed_part())), ${code}.require_fit_to_deploy();
  -- Inserts into a table with no key are captured only by this.
  SET CONSTRAINTS ${code}.capture IMMEDIATE;
  IF ${code}.has_written() THEN
    _early := ${code}.seal(_gaps, NULL);
    -- It is only the first of several parts.
    PERFORM ${code}.refuse_rows_of_deploy() WHERE _early.xid < 0;
    PERFORM ${code}.unseal(), set_config(${sealedIn}, '', true);
  END IF;
  -- A second TRUNCATE of a table leaves no trace in its form.
  INSERT INTO ${code}.deploy_doubts SELECT oid FROM pg_class c JOIN ${code}.own_relations USING (oid, relkind)
  WHERE relkind = 'r' AND ${code}.is_own_row(c.xmin);
  PERFORM ${code}.begin_watching(gen_random_uuid());
  UPDATE ${code}.deploy SET trusted = _trusted;
  UPDATE ${code}.deploy SET early = _early::text, bytes = coalesce(2 * length(_early.parcel), 0) WHERE _early.parcel IS NOT NULL;
  -- A client that has walked away must not keep the store.
  PERFORM ${code}.note_catalog(), set_config('idle_in_transaction_session_timeout', '1min', true);
END $switchback$;

CREATE FUNCTION ${code}.add_step(_step jsonb) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  INSERT INTO ${code}.deploy_steps SELECT count(*), _step FROM ${code}.deploy_steps;
  UPDATE ${code}.deploy SET bytes = bytes + octet_length(_step::text);
  PERFORM ${code}.require_room(0);
END $switchback$;

CREATE FUNCTION ${code}.refuse_rows_of_deploy() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE program_limit_exceeded USING HINT = 'Write the rows in transactions of their own.', MESSAGE = format(
    'switchback: until contract, a transaction that changes the schema may write %s, counting each row before and after, and %s rows before that change',
    pg_size_pretty(${unitBytes}::bigint), ${unitRecords});
END $switchback$;

CREATE FUNCTION ${code}.require_room(_further bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.refuse_rows_of_deploy() FROM ${code}.deploy WHERE bytes + _further > ${unitBytes};
END $switchback$;

-- Ahead of a statement, and at the end. A function's schema change would be repeated by nothing. The counts include what a
-- savepoint has undone, and the mark what other sessions have done.
CREATE FUNCTION ${code}.note_rows() RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _rows jsonb;
BEGIN
  IF (SELECT CASE WHEN catalog_writes = ${code}.catalog_writes() THEN false ELSE catalog_mark <> ${code}.whole_catalog_mark() END FROM ${code}.deploy) THEN
    RAISE feature_not_supported USING HINT = 'Send it as a statement of its own, or in a DO block.',
      MESSAGE = 'switchback: until contract a query or a function may not change the schema, since the old store would not get that';
  END IF;
  PERFORM ${code}.require_room((SELECT coalesce(sum(octet_length(content)), 0) FROM ${code}.deploy_rows));
  _rows := ${code}.written_rows();
  DELETE FROM ${code}.deploy_rows;
  PERFORM ${code}.add_step(jsonb_build_object('rows', _rows)) WHERE _rows IS NOT NULL;
END $switchback$;

-- The other store may compute the same rows, so a digest is enough for a table that there is no room for.
CREATE FUNCTION ${code}.note_statement() RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _room bigint := (SELECT ${unitBytes} / 2 - bytes FROM ${code}.deploy);
  _remade jsonb := '{}';
  _table record;
BEGIN
  FOR _table IN SELECT * FROM ${code}.remade_tables, ${code}.digest_of(id) ORDER BY bytes LOOP
    _room := _room - _table.bytes;
    _remade := _remade || jsonb_build_object(${code}.name_of(_table.id), jsonb_build_object(
      'columns', ${code}.columns_of(_table.id), 'digest', _table.digest,
      'rows', CASE WHEN _room >= 0 OR _table.bytes = 0 THEN ARRAY(SELECT ${code}.rows_in(_table.id)) END));
  END LOOP;
  PERFORM ${code}.add_step(statement || jsonb_build_object('remade', _remade, 'filled', (
    SELECT jsonb_object_agg(format('%s.%I', ${code}.name_of(id), attname), filling) FROM ${code}.filled_columns)))
  FROM ${code}.deploy;
  UPDATE ${code}.deploy SET statement = NULL;
  PERFORM ${code}.watch_tables(), ${code}.note_catalog();
END $switchback$;

CREATE FUNCTION ${code}.script_of_deploy() RETURNS jsonb LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _defined jsonb := ${code}.deploy_definitions();
  _uncarried text := ${code}.uncarried_change('{pg_namespace}');
BEGIN
  IF _uncarried IS NOT NULL THEN
    RAISE feature_not_supported USING HINT = 'Make that change directly in both stores, or after contract.',
      MESSAGE = format('switchback: the transaction has changed %s, which until contract the old store would not get', _uncarried);
  END IF;
  PERFORM ${code}.note_rows(), ${code}.require_no_large_object(), ${code}.end_watching();
  RETURN (
    SELECT jsonb_build_object(
      'id', id, 'follows', ${code}.amendment(), 'holder', pg_current_xact_id()::text, 'run', extract(epoch FROM pg_postmaster_start_time())::text,
      'stamps', ARRAY(SELECT stamp FROM ${move}.fences ORDER BY bucket), 'early', early,
      'steps', ARRAY(SELECT step FROM ${code}.deploy_steps ORDER BY place),
      'defined', _defined, 'redefined', ${code}.redefined_between(defined, _defined),
      'outcome', ${code}.deploy_outcome(), 'details', ${code}.details_for_peer(), 'queries', ARRAY(SELECT ${code}.stored_queries()),
      'views', ${code}.new_views(),
      -- A store that began with no sequence has had no round.
      'round', ${code}.next_round((SELECT max(epoch) % ${epochsInAnEra} << 32 FROM ${move}.fences)),
      'places', (SELECT coalesce(jsonb_object_agg(${code}.name_of(oid), ${code}.place_of(oid)), '{}') FROM ${code}.own_relations WHERE relkind = 'S'))
    FROM ${code}.deploy);
END $switchback$;

-- The port's statements. They run in the application's session, whose settings decide what a statement means.
-- This one says whether the transaction is a deploy.
CREATE OR REPLACE FUNCTION ${sql}.before_definition(_gaps bigint, _path text, _text text, _pass text) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $switchback$
BEGIN
  IF NOT EXISTS (TABLE ${code}.deploy) THEN
    IF current_setting('transaction_read_only')::boolean OR NOT ${code}.begins_a_deploy(_text, _path) THEN
      RETURN false;
    END IF;
    PERFORM ${code}.require_pass(_pass), ${code}.begin_deploy(_gaps, coalesce(nullif(current_setting('lock_timeout'), '0'), '1min')::interval);
  END IF;
  PERFORM ${code}.require_pass(_pass), ${code}.require_trusted(${code}.clients_role(), trusted), ${code}.note_rows() FROM ${code}.deploy;
  UPDATE ${code}.deploy SET statement = jsonb_build_object(
    'text', _text, 'role', ${code}.role_for_peer(to_regrole(quote_ident(${code}.clients_role()))),
    'settings', (SELECT jsonb_object_agg(name, current_setting(name)) FROM unnest(${deploySettings}) name) || jsonb_build_object('search_path', _path));
  RETURN true;
END $switchback$;

CREATE OR REPLACE FUNCTION ${sql}.after_definition(_pass text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $switchback$
BEGIN
  PERFORM ${code}.require_pass(_pass), ${code}.note_statement() FROM ${code}.deploy WHERE statement IS NOT NULL;
END $switchback$;

-- Gives nothing if a savepoint has taken the deploy back. The holder has fired the deferred triggers.
CREATE OR REPLACE FUNCTION ${sql}.seal_deploy(_pass text) RETURNS TABLE (id text, script bytea)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $switchback$
BEGIN
  IF EXISTS (TABLE ${code}.deploy) THEN
    PERFORM ${code}.require_pass(_pass);
    RETURN QUERY SELECT made ->> 'id', convert_to(made::text, 'UTF8') FROM ${code}.script_of_deploy() made;
    PERFORM set_config('idle_in_transaction_session_timeout', '10s', true);
  END IF;
END $switchback$;

-- CREATE INDEX CONCURRENTLY is built in both stores under a name of ours while traffic goes on, and a deploy then gives it its own.
CREATE FUNCTION ${code}.index_asked_for(_text text, _path text, OUT is_unique boolean, OUT name text, OUT holder regclass, OUT rest text)
LANGUAGE plpgsql AS $switchback$
DECLARE
  _parts text[] := regexp_match(
    _text, '^create\s+(unique\s+)?index\s+concurrently\s+(?:if\s+not\s+exists\s+)?(?:(${namePattern})\s+)?on\s+(${namePattern})(.*)$', 'i');
BEGIN
  is_unique := _parts[1] IS NOT NULL;
  name := (parse_ident(_parts[2]))[1]::name;
  holder := ${code}.relation_on_path(_parts[3], _path);
  rest := rtrim(_parts[4], E'; \n\r\t');
END $switchback$;

-- Gives nothing if there is nothing to build, or the server would refuse to.
CREATE OR REPLACE FUNCTION ${sql}.plan_index(_path text, _text text, _pass text) RETURNS TABLE (id text, plan bytea)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  PERFORM ${code}.require_pass(_pass);
  PERFORM ${code}.require_trusted(${code}.clients_role(), ${code}.trusted_roles()) FROM ${code}.index_asked_for(_text, _path) JOIN pg_class ON oid = holder
  WHERE pg_has_role(${code}.clients_role(), relowner, 'USAGE') AND relpersistence <> 't';
  RETURN QUERY
    SELECT own, convert_to(jsonb_build_object(
      'name', format('%s.%I', relnamespace::regnamespace, own),
      'create', format('CREATE %sINDEX CONCURRENTLY %I ON %s%s', CASE WHEN is_unique THEN 'UNIQUE ' END, own, holder, rest),
      'settings', (SELECT jsonb_object_agg(setting, current_setting(setting)) FROM unnest('{timezone, datestyle}'::text[]) setting)
                  || jsonb_build_object('search_path', 'pg_catalog, ' || replace(_path, '"$user"', quote_ident(${code}.clients_role()))))::text, 'UTF8')
    FROM ${code}.index_asked_for(_text, _path) asked JOIN pg_class c ON c.oid = holder,
      concat(${rowIndexPrefix}, replace(gen_random_uuid()::text, '-', '')) own
    WHERE pg_has_role(${code}.clients_role(), relowner, 'USAGE') AND relpersistence <> 't' AND NOT current_setting('transaction_read_only')::boolean
      AND current_setting('standard_conforming_strings')::boolean
      AND NOT EXISTS (SELECT FROM pg_class WHERE (relnamespace, relname) = (c.relnamespace, asked.name));
END $switchback$;

-- As the server names an index that is given no name.
CREATE FUNCTION ${code}.usual_name_of(_index regclass, _table regclass) RETURNS text LANGUAGE plpgsql AS $switchback$
DECLARE
  _label text;
  _first text;
  _second text;
BEGIN
  FOR _turn IN 0 .. 1000 LOOP
    _label := concat('_idx', nullif(_turn, 0));
    _first := (SELECT relname FROM pg_class WHERE oid = _table);
    _second := (SELECT string_agg(attname, '_' ORDER BY attnum) FROM pg_attribute WHERE attrelid = _index);
    WHILE octet_length(concat(_first, '_', _second, _label)) > 63 LOOP
      IF octet_length(_first) > octet_length(_second) THEN
        _first := left(_first, -1);
      ELSE
        _second := left(_second, -1);
      END IF;
    END LOOP;
    EXIT WHEN NOT EXISTS (SELECT FROM pg_class WHERE relname = concat(_first, '_', _second, _label)
                            AND relnamespace = (SELECT relnamespace FROM pg_class WHERE oid = _table));
  END LOOP;
  RETURN concat(_first, '_', _second, _label);
END $switchback$;

-- What the port runs in the place of a statement with CONCURRENTLY. A disk from before the build makes the index itself.
CREATE OR REPLACE FUNCTION ${sql}.in_a_block(_path text, _text text, _built text) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  RETURN coalesce((
    SELECT 'DO ' || quote_literal(format(
      'BEGIN IF pg_catalog.to_regclass(%L) IS NULL THEN EXECUTE %L; END IF; ALTER INDEX %1$s RENAME TO %3$I; END',
      indexrelid::regclass, pg_get_indexdef(indexrelid), coalesce(asked.name, ${code}.usual_name_of(indexrelid, holder))))
    FROM ${code}.index_asked_for(_text, _path) asked JOIN pg_index ON indrelid = holder AND indisvalid JOIN pg_class c ON c.oid = indexrelid
    WHERE relname = _built), regexp_replace(_text, '\sconcurrently\M', '', 'i'));
END $switchback$;
GRANT EXECUTE ON FUNCTION ${sql}.before_definition, ${sql}.after_definition, ${sql}.seal_deploy, ${sql}.plan_index, ${sql}.in_a_block TO PUBLIC;

-- name: name_pattern
(?:"(?:[^"]|"")+"|[^\s".,;(]+)(?:\.(?:"(?:[^"]|"")+"|[^\s".,;(]+))?

-- name: settings
'{timezone, datestyle, intervalstyle, extra_float_digits, bytea_output, standard_conforming_strings, array_nulls, transform_null_equals,
  xmloption, check_function_bodies, lc_monetary, lc_numeric, lc_time, default_text_search_config, default_toast_compression}'::text[]
