-- The second copy of the values in a column that was added during a move, and that no record holds until amend.
--
-- They travel as text beside their record, and the mirror keeps them in the table added. It returns them with the
-- record to a store that has lost them. A record's rows are an array of {relation, identity, values, origins}, in the
-- terms of the store that has the column, and are marked as returned on their way back.
--
-- A value's origin tells its column from any other of that name: the server never uses a column's number again.

-- name: functions
CREATE TYPE ${code}.addition AS (key ${code}.key, rows jsonb);

-- The links whose stores have both carried all the values that the last amendment found. The next one empties it.
CREATE TABLE ${code}.paid (link integer PRIMARY KEY);

CREATE VIEW ${code}.added_columns AS
  SELECT relation, key, identity, matches, attname::text COLLATE "default" AS name, ${origin} AS origin
  FROM (VALUES ${knownColumns}) t(relation, key, identity, known, matches),
    LATERAL (SELECT attrelid, attnum, attname FROM pg_attribute WHERE attrelid = to_regclass(relation) AND attnum > 0
               AND NOT attisdropped AND attgenerated = '' AND attname <> ALL (known) OFFSET 0) a;

-- A dump's restore gives a column another origin. These are all that the looks have seen for each one that is there.
CREATE TABLE ${code}.seen_origins (relation text, name text, origin text, PRIMARY KEY (relation, name, origin));

-- A restored table may have the number that it had before, and then a live column has a noted origin.
CREATE VIEW ${code}.dropped_origins AS
  (${droppedColumns})
  UNION
  (TABLE ${move}.dropped
   UNION
   SELECT origin FROM ${code}.seen_origins WHERE (relation, name) IN (
     SELECT relation, name FROM ${code}.seen_origins WHERE origin IN (${droppedColumns})
        OR to_regclass(relation) IS NOT NULL
           AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass(relation) AND attname::text COLLATE "default" = name))
   EXCEPT SELECT origin FROM ${code}.added_columns);

-- A dump's restore also gives each table another number, and forgets which columns were dropped before. These are all that the looks have
-- seen. Until the first drop, a table has the dump's columns, and proven_upto is the last that it was seen to have by then.
CREATE TABLE ${code}.seen_tables (
  relation text, origin text, seen_at timestamptz NOT NULL DEFAULT clock_timestamp(), proven_upto integer NOT NULL, has_dropped boolean NOT NULL,
  PRIMARY KEY (relation, origin));

CREATE VIEW ${code}.present_tables AS
  SELECT relation, ${origin} AS origin, coalesce(first_dropped - 1, relnatts)::integer AS proven_upto, first_dropped IS NOT NULL AS has_dropped
  FROM (VALUES ${knownColumns}) t(relation), LATERAL (
    SELECT c.oid AS attrelid, NULL AS attnum, relnatts, (SELECT min(attnum) FROM pg_attribute WHERE attrelid = c.oid AND attisdropped) AS first_dropped
    FROM pg_class c WHERE c.oid = to_regclass(relation) OFFSET 0) c;

INSERT INTO ${code}.seen_tables (relation, origin, proven_upto, has_dropped) TABLE ${code}.present_tables;

-- With those, the tables from before a restore since which a column has been dropped. That may have been any column, so a value
-- from such a table is unproven, but for the names that are known to have outlasted the drop.
CREATE VIEW ${code}.unusable_origins AS
  WITH former AS (
    SELECT s.relation, s.origin, now.has_dropped, now.proven_upto, now.origin AS present,
           EXISTS (SELECT FROM ${code}.seen_tables later WHERE later.relation = s.relation AND later.seen_at > s.seen_at
                     AND later.origin <> now.origin AND later.has_dropped) AS had_dropped
    FROM ${code}.seen_tables s JOIN ${code}.present_tables now ON now.relation = s.relation AND now.origin <> s.origin)
  TABLE ${code}.dropped_origins
  UNION
  SELECT 'unproven ' || origin FROM former WHERE has_dropped OR had_dropped
  UNION
  SELECT concat_ws(' ', 'proven', f.origin, attname) FROM former f JOIN pg_attribute ON attrelid = to_regclass(f.relation)
  WHERE f.has_dropped AND NOT f.had_dropped AND attnum > 0 AND NOT attisdropped
    AND attnum <= greatest(f.proven_upto, (SELECT proven_upto FROM ${code}.seen_tables WHERE (relation, origin) = (f.relation, f.present)));

-- The rows without their values that these origins rule out. A row that has no others is left out.
CREATE FUNCTION ${code}.without_dropped(_rows jsonb, _dropped text[]) RETURNS SETOF jsonb LANGUAGE sql IMMUTABLE
AS $switchback$
  SELECT jsonb_set(r, '{values}', staying) FROM jsonb_array_elements(_rows) r, LATERAL (
    SELECT (r -> 'values') - ARRAY(
      SELECT key FROM jsonb_each_text(r -> 'origins'), regexp_replace(value, ' [0-9]+$', '') of_table
      WHERE value = ANY (_dropped) OR 'unproven ' || of_table = ANY (_dropped) AND 'proven ' || of_table || ' ' || key <> ALL (_dropped))
  ) v(staying) WHERE staying <> '{}'
$switchback$;

-- Saves those of them that may not have been dropped, under that key.
CREATE FUNCTION ${code}.save_unproven(k ${code}.key, _rows jsonb, _dropped text[], _as text) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  INSERT INTO ${state}.repairs (label, rows)
  SELECT ${code}.label_of(k), jsonb_build_object('link', ${linkOfK}, _as, r)
  FROM ${code}.without_dropped(_rows, ARRAY(SELECT o FROM unnest(_dropped) o WHERE NOT starts_with(o, 'unproven '))) r
  WHERE r IS DISTINCT FROM (SELECT ${code}.without_dropped(jsonb_build_array(r), _dropped));
END $switchback$;

-- IMMUTABLE has this asked only when its caller is planned. The scans beside its call make that plan depend on the tables.
CREATE FUNCTION ${code}.has_added_columns_now() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN EXISTS (SELECT FROM ${code}.added_columns);
END $switchback$;

CREATE FUNCTION ${code}.has_added_columns() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ${code}.has_added_columns_now();
END $switchback$;

-- An expression: these columns of the row t, as an object of texts.
CREATE FUNCTION ${code}.as_texts(_names text[]) RETURNS text LANGUAGE sql IMMUTABLE AS $switchback$
  SELECT format('jsonb_object(%L::text[], ARRAY[%s])', _names, string_agg(format('t.%I::text', name), ', ' ORDER BY n))
  FROM unnest(_names) WITH ORDINALITY c(name, n)
$switchback$;

-- A table whose key has been renamed is left out, since that change waits to be undone.
CREATE FUNCTION ${code}.added_rows(_keys ${code}.key[]) RETURNS SETOF ${code}.addition LANGUAGE plpgsql STABLE
AS $switchback$
DECLARE
  _table record;
BEGIN
  FOR _table IN
    SELECT relation, matches, identity, array_agg(name) AS names, jsonb_object_agg(name, origin) AS origins
    FROM ${code}.added_columns
    WHERE key || identity <@ ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = to_regclass(relation))
    GROUP BY 1, 2, 3
  LOOP
    RETURN QUERY EXECUTE format(
      'SELECT k, jsonb_build_object(''relation'', $2, ''identity'', %s, ''values'', %s, ''origins'', $3)
       FROM unnest($1) k, LATERAL (SELECT * FROM %s t WHERE %s OFFSET 0) t',
      ${code}.as_texts(_table.identity), ${code}.as_texts(_table.names), _table.relation, _table.matches)
    USING _keys, _table.relation, _table.origins;
  END LOOP;
END $switchback$;

-- Whether these records may have any, or with no keys given, any record.
CREATE FUNCTION ${code}.has_additions(_keys ${code}.key[] DEFAULT NULL) RETURNS boolean
LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  IF EXISTS (SELECT FROM ${move}.added) THEN
    RETURN true;
  ELSIF NOT ${mayBeWider} THEN
    RETURN false;
  END IF;
  RETURN EXISTS (SELECT FROM ${code}.added_columns);
END $switchback$;

-- A parcel has a fixed number of parts, which agents pass on unread. So these go in that of its unfit keys,
-- after a sign that begins no array.
CREATE FUNCTION ${code}.unfit_and_added(_unfit text, _added ${code}.addition[]) RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN CASE WHEN _added <> '{}' THEN '+' || ARRAY[_unfit, _added::text]::text ELSE _unfit END;
END $switchback$;

-- What is kept for an earlier version goes back only to a store that has restarted, and only if no amendment has come
-- since: it belongs to a column that this store lacks, so no write here has changed it.
CREATE FUNCTION ${code}.with_added(_link integer, _keys ${code}.key[], _unfit text) RETURNS text LANGUAGE plpgsql STABLE
AS $switchback$
#variable_conflict use_column
DECLARE
  _added ${code}.addition[];
BEGIN
  IF ${code}.has_additions(_keys) THEN
    _added := ARRAY(
      SELECT ROW(key, jsonb_agg(rows))::${code}.addition FROM (
        SELECT * FROM ${code}.added_rows(_keys)
        UNION ALL
        SELECT ROW(${keyOfK})::${code}.key, jsonb_array_elements(a.rows) - 'due' || '{"returned": true}'
        FROM unnest(_keys) k, LATERAL (SELECT * FROM ${move}.added t WHERE ${versionMatches} OFFSET 0) a
        WHERE ARRAY[a.epoch, a.counter]
              = coalesce((SELECT ARRAY[t.epoch, t.counter] FROM ${state}.versions t WHERE ${versionMatches}), '{0, 0}')
           OR a.amendment = ${code}.amendment() AND (SELECT reconciling FROM ${move}.links WHERE link = _link)) found
      GROUP BY key);
  END IF;
  RETURN ${code}.unfit_and_added(_unfit, _added);
END $switchback$;

-- The same part for a chunk of the copy, or null.
CREATE FUNCTION ${code}.added_between(_link integer, _after ${code}.key, _upto ${code}.key) RETURNS text
LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
  IF NOT ${code}.has_additions() THEN
    RETURN NULL;
  END IF;
  RETURN ${code}.with_added(_link, ARRAY(
    SELECT ROW(k.*)::${code}.key FROM unnest(${code}.keys_between(_after, _upto, NULL)) k WHERE ${linkOfK} = _link), NULL);
END $switchback$;

CREATE FUNCTION ${code}.unfit_keys(_parcel ${code}.parcel) RETURNS ${code}.key[] LANGUAGE sql STABLE AS $switchback$
  SELECT CASE WHEN starts_with(_parcel.unfit, '+') THEN (substr(_parcel.unfit, 2)::text[])[1]
              ELSE _parcel.unfit END::${code}.key[]
$switchback$;

CREATE FUNCTION ${code}.additions_in(_parcel ${code}.parcel) RETURNS SETOF ${code}.addition LANGUAGE sql STABLE
AS $switchback$
  SELECT * FROM unnest(CASE WHEN starts_with(_parcel.unfit, '+')
                            THEN (substr(_parcel.unfit, 2)::text[])[2]::${code}.addition[] END)
$switchback$;

-- Its arguments are the names of a row's identity, and an object that has the returned values under each identity.
CREATE FUNCTION ${code}.fill_added() RETURNS trigger LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _identity jsonb;
  _values jsonb;
BEGIN
  EXECUTE format('SELECT %s FROM (SELECT ($1).*) t', ${code}.as_texts(TG_ARGV[0]::text[])) INTO _identity USING NEW;
  _values := TG_ARGV[1]::jsonb -> _identity::text;
  IF _values IS NOT NULL THEN
    EXECUTE (
      SELECT 'SELECT ' || string_agg(
        CASE WHEN _values -> attname IS NULL THEN format('($1).%I', attname)
             ELSE format('%L::%s', _values ->> attname, format_type(atttypid, atttypmod)) END, ', ' ORDER BY attnum)
      FROM pg_attribute WHERE attrelid = TG_RELID AND attnum > 0 AND NOT attisdropped)
    INTO NEW USING NEW;
  END IF;
  RETURN NEW;
EXCEPTION WHEN ${dataErrors} THEN
  -- keep_added saves a value that its column cannot read.
  RETURN NEW;
END $switchback$;

-- A landing names no added column, so a rule over one would judge a lost row without its values, and keep it out.
-- This lends each table with such a rule a trigger that puts the returned values into the landing's own statements.
-- It gives the statements that undo that before the transaction ends.
CREATE FUNCTION ${code}.lend_values(_parcel ${code}.parcel) RETURNS text LANGUAGE plpgsql AS $switchback$
DECLARE
  _table record;
  _column record;
  _undoing text := '';
BEGIN
  FOR _table IN
    SELECT to_regclass(c.relation) AS relation, c.identity,
           jsonb_object_agg((r -> 'identity')::text, r -> 'values') AS returned
    FROM ${code}.additions_in(_parcel) a, ${code}.without_dropped(a.rows, ARRAY(TABLE ${code}.unusable_origins)) r, (
      SELECT DISTINCT relation, identity FROM ${code}.added_columns,
        LATERAL (SELECT to_regclass(relation) UNION SELECT relid FROM pg_partition_tree(to_regclass(relation))) p(part)
      JOIN pg_attribute ON attrelid = part
      JOIN pg_type ON pg_type.oid = atttypid
      WHERE attname = name AND (attidentity = 'a' OR (attnotnull OR typtype = 'd') AND NOT atthasdef AND attidentity = '' OR EXISTS (
        SELECT FROM pg_depend
        WHERE (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, attrelid, attnum)
          AND (classid = 'pg_constraint'::regclass OR classid = 'pg_class'::regclass
               AND EXISTS (SELECT FROM pg_index WHERE indexrelid = objid AND (indisunique OR indisexclusion)))))) c
    WHERE r -> 'returned' IS NOT NULL AND c.relation = r ->> 'relation'
    GROUP BY 1, 2 ORDER BY 1
  LOOP
    EXECUTE format('CREATE TRIGGER switchback_lent BEFORE INSERT OR UPDATE ON %s FOR EACH ROW', _table.relation)
      || format($call$ EXECUTE FUNCTION ${code}.fill_added(%L, %L)$call$, _table.identity, _table.returned);
    _undoing := _undoing || format('DROP TRIGGER switchback_lent ON %s;', _table.relation);
    -- A domain judges the null of a column that an insert leaves out before any trigger fires.
    FOR _column IN
      SELECT format('ALTER TABLE ONLY %s ALTER %I', _table.relation, attname) AS altering, min(v.value) AS value
      FROM jsonb_each(_table.returned) r, jsonb_each_text(r.value) v
      JOIN pg_attribute ON attrelid = _table.relation AND attname = v.key AND NOT atthasdef
      JOIN pg_type ON pg_type.oid = atttypid AND typtype = 'd' AND typdefaultbin IS NULL
      WHERE v.value IS NOT NULL GROUP BY attname
    LOOP
      BEGIN
        EXECUTE format('%s SET DEFAULT %L', _column.altering, _column.value);
        _undoing := _undoing || _column.altering || ' DROP DEFAULT;';
      EXCEPTION WHEN ${dataErrors} THEN
        NULL; -- As in fill_added.
      END;
    END LOOP;
  END LOOP;
  RETURN _undoing;
END $switchback$;

-- Nothing tells which of several equal rows had a value, so to one row alone their table counts as missing.
CREATE FUNCTION ${code}.table_of(_row jsonb) RETURNS regclass LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN (SELECT to_regclass(relation) FROM ${code}.record_keys
          WHERE relation = _row ->> 'relation' AND relation <> ALL (${sharingKeys}));
END $switchback$;

-- Gives one row its values, if its table has all of those columns, and says whether it has. It is part of a landing, so
-- neither our triggers nor those that both stores have fire. Unless _overwrites, a column gets a value only if it has
-- none of its own.
CREATE FUNCTION ${code}.put_added(_row jsonb, _overwrites boolean) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _table regclass := ${code}.table_of(_row);
  _known boolean;
  _assignments text;
  _same_row text;
  _differs text;
  _outer text;
  _ignored text;
BEGIN
  SELECT bool_and(attname IS NOT NULL),
         string_agg(format('%I = %s', key, wanted), ', ') FILTER (WHERE part = 'values'),
         string_agg(format('t.%I = %s', key, given), ' AND ') FILTER (WHERE part = 'identity'),
         string_agg(format('t.%I::text IS DISTINCT FROM (%s)::text', key, wanted), ' OR ') FILTER (WHERE part = 'values')
  INTO _known, _assignments, _same_row, _differs
  FROM unnest('{identity, values}'::text[]) part CROSS JOIN jsonb_each_text(_row -> part)
  LEFT JOIN pg_attribute ON attrelid = _table AND attname = key
  LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum),
  format('%L::%s', value, format_type(atttypid, atttypmod)) given,
  -- A default that calls a function may give another value each time.
  coalesce(substring(pg_get_expr(adbin, adrelid) FROM '^[^(]*$'), 'NULL') unset,
  LATERAL (SELECT CASE WHEN _overwrites THEN given ELSE format(
    'CASE WHEN coalesce(t.%I::text = (%s)::%s::text, t.%1$I::text IS NULL) THEN %4$s ELSE t.%1$I END',
    key, unset, format_type(atttypid, atttypmod), given) END) w(wanted);
  IF _known THEN
${beginStoring}
    EXECUTE format('UPDATE %s t SET %s WHERE %s AND (%s)', _table, _assignments, _same_row, _differs);
${endStoring}
  END IF;
  RETURN _known;
EXCEPTION
  WHEN generated_always THEN
    -- No UPDATE may set an identity, but the lent trigger may have.
    EXECUTE format('SELECT EXISTS (SELECT FROM %s t WHERE %s AND NOT (%s))', _table, _same_row, _differs) INTO _known;
    RETURN _known;
  WHEN ${dataErrors} THEN
    RETURN false;
END $switchback$;

-- The rows of a record that has just been stored. Equal ones can stand for each other, so each takes the values of any one.
-- Says whether all have theirs.
CREATE FUNCTION ${code}.put_added_among_equals(_key ${code}.key, _relation text, _rows jsonb[]) RETURNS boolean
LANGUAGE plpgsql AS $switchback$
DECLARE
  _statement text;
  _updated bigint := 0;
  _outer text;
  _ignored text;
BEGIN
  SELECT format(
    'UPDATE %1$s t SET %2$s
     FROM (SELECT t.tableoid, t.ctid, %3$s, row_number() OVER (PARTITION BY %3$s) FROM unnest($1) k, %1$s t WHERE %4$s) held(part, place, identity, n)
     JOIN (SELECT r, r -> ''identity'', row_number() OVER (PARTITION BY r -> ''identity'') FROM unnest($2) r) sent(r, identity, n) USING (identity, n)
     WHERE (t.tableoid, t.ctid) = (held.part, held.place)', relation,
    string_agg(format('%1$I = (sent.r -> ''values'' ->> %1$L)::%2$s', name, format_type(atttypid, atttypmod)), ', '),
    ${code}.as_texts(identity), matches)
  INTO _statement
  FROM ${code}.added_columns JOIN pg_attribute ON attrelid = to_regclass(relation) AND attname = name
  WHERE relation = _relation AND _rows[1] -> 'values' -> name IS NOT NULL GROUP BY relation, identity, matches
  HAVING count(*) = (SELECT count(*) FROM jsonb_object_keys(_rows[1] -> 'values'));
  IF _statement IS NOT NULL THEN
${beginStoring}
    EXECUTE _statement USING ARRAY[_key], _rows;
    GET DIAGNOSTICS _updated = ROW_COUNT;
${endStoring}
  END IF;
  RETURN _updated = cardinality(_rows);
-- A published table with no key takes no UPDATE.
EXCEPTION WHEN generated_always OR object_not_in_prerequisite_state OR ${dataErrors} THEN
  RETURN false;
END $switchback$;

-- Has those of these rows that are to change a unique value give it up, since they may have traded them.
CREATE FUNCTION ${code}.park_added(_rows jsonb[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _outer text;
  _ignored text;
BEGIN
${beginStoring}
  PERFORM ${code}.park_value(c.relation, (
    SELECT format('(SELECT %s) r WHERE %s', string_agg(format('%s AS %I', given, key), ', ') FILTER (WHERE part = 'values'),
                  string_agg(format('t.%I = %s', key, given), ' AND ') FILTER (WHERE part = 'identity'))
    FROM unnest('{identity, values}'::text[]) part CROSS JOIN jsonb_each_text(r -> part)
    JOIN pg_attribute ON attrelid = to_regclass(c.relation) AND attname = key, format('%L::%s', value, format_type(atttypid, atttypmod)) given),
    p.name, false, '{}'::text[])
  FROM ${code}.added_columns c, ${code}.parkable_columns(c.relation) p, unnest(_rows) r
  WHERE p.name = c.name AND NOT p.is_referred_to AND ${code}.table_of(r) = to_regclass(c.relation) AND r -> 'values' -> c.name IS NOT NULL
    AND NOT EXISTS (SELECT jsonb_object_keys(r -> 'values') EXCEPT SELECT name FROM ${code}.added_columns WHERE relation = c.relation);
${endStoring}
END $switchback$;

-- Returned values that a rule refused may fit once the others have come. They are tried together, and else one by one.
CREATE FUNCTION ${code}.put_due_added() RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
DECLARE
  _was_landing text := current_setting(${landing}, true);
  _due jsonb[];
  _waking text;
BEGIN
  IF NOT ${code}.has_added_columns_now() THEN
    RETURN;
  END IF;
  _due := ARRAY(
    SELECT r - 'due' FROM ${move}.added k, jsonb_array_elements(k.rows) r
    WHERE k.rows @> '[{"due": true}]' AND r -> 'due' IS NOT NULL
      AND EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} AND (t.epoch, t.counter) = (k.epoch, k.counter)));
  IF _due = '{}' THEN
    RETURN;
  END IF;
  PERFORM set_config(${landing}, 'on', true);
  _waking := ${code}.hush_new_triggers();
  BEGIN
    SET CONSTRAINTS ALL IMMEDIATE;
    PERFORM ${code}.park_added(_due);
    IF NOT (SELECT bool_and(${code}.put_added(r, true)) FROM unnest(_due) r) THEN
      RAISE check_violation;
    END IF;
  EXCEPTION WHEN check_violation THEN
    SET CONSTRAINTS ALL IMMEDIATE;
    _due := ARRAY(SELECT r FROM unnest(_due) r WHERE ${code}.put_added(r, true));
  END;
  EXECUTE _waking;
  PERFORM set_config(${landing}, concat(_was_landing), true);
  DELETE FROM ${state}.repairs WHERE rows -> 'added' IN (SELECT unnest(_due));
  UPDATE ${move}.added t SET rows = staying FROM (
    SELECT a.ctid, coalesce(jsonb_agg(r) FILTER (WHERE done IS NULL), '[]')
    FROM ${move}.added a CROSS JOIN jsonb_array_elements(a.rows) r LEFT JOIN unnest(_due) done ON done = r - 'due'
    WHERE a.rows @> '[{"due": true}]' GROUP BY 1) s(place, staying)
  WHERE t.ctid = place;
  DELETE FROM ${move}.added WHERE rows = '[]';
END $switchback$;

-- Values that come back to a column which an amendment has put into the record are missing from the other store's record, since it had yet
-- to be sent them. So the record gets a further version, which the new store's readmit sends, or the old store's courier.
CREATE FUNCTION ${code}.send_back_amended(k ${code}.key, _rows jsonb) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF (SELECT reconciling FROM ${move}.links WHERE link = ${linkOfK}) AND EXISTS (
    SELECT r ->> 'relation', jsonb_object_keys(r -> 'values') FROM ${code}.without_dropped(_rows, ARRAY(TABLE ${code}.unusable_origins)) r
    WHERE r -> 'returned' IS NOT NULL
    EXCEPT SELECT relation, name FROM ${code}.added_columns)
  THEN
    PERFORM ${code}.bump(ARRAY[k], 1);
    PERFORM ${code}.post(ARRAY[k], false) WHERE ${isOld};
  END IF;
END $switchback$;

-- Follows the storing of these items of the parcel. Values that have come back to a disk without their column wait for
-- it, and are saved as well, since it may never be added again.
CREATE FUNCTION ${code}.keep_added(_parcel ${code}.parcel, _items ${code}.item[]) RETURNS void LANGUAGE plpgsql
AS $switchback$
#variable_conflict use_column
DECLARE
  _sent record;
  _row jsonb;
  _kept jsonb;
  _dropped text[];
  _filled text[];
BEGIN
  IF EXISTS (SELECT FROM ${move}.added) THEN
    DELETE FROM ${move}.added WHERE ctid = ANY (ARRAY(
      SELECT (SELECT t.ctid FROM ${move}.added t WHERE ${versionMatches}) FROM unnest(_items) i, LATERAL (SELECT (i.key).*) k));
  END IF;
  IF NOT starts_with(_parcel.unfit, '+') OR _parcel.unfit IS NULL THEN
    RETURN;
  END IF;
  _dropped := ARRAY(TABLE ${code}.unusable_origins);
  FOR _sent IN
    SELECT key, epoch, counter, rows FROM ${code}.additions_in(_parcel) a JOIN unnest(_items) i USING (key)
  LOOP
    _kept := '[]';
    _filled := '{}';
    IF _sent.rows @> '[{"returned": true}]' THEN
      PERFORM ${code}.save_unproven(_sent.key, _sent.rows, _dropped, 'unproven_values');
      _filled := ARRAY(
        SELECT r ->> 'relation' FROM ${code}.without_dropped(_sent.rows, _dropped) r
        WHERE r -> 'returned' IS NOT NULL AND r ->> 'relation' = ANY (${sharingKeys})
        GROUP BY 1 HAVING ${code}.put_added_among_equals(_sent.key, r ->> 'relation', array_agg(r)));
    END IF;
    FOR _row IN SELECT ${code}.without_dropped(_sent.rows, _dropped) LOOP
      IF _row -> 'returned' IS NULL THEN
        _kept := _kept || _row;
      ELSIF _row ->> 'relation' <> ALL (_filled) AND NOT ${code}.put_added(_row, true) THEN
        _kept := _kept || (_row - 'returned' || '{"due": true}');
        INSERT INTO ${state}.repairs (label, rows) VALUES (${code}.label_of(_sent.key), jsonb_build_object('added', _row - 'returned'));
      END IF;
    END LOOP;
    INSERT INTO ${move}.added
    SELECT (_sent.key).*, _sent.epoch, _sent.counter, ${code}.amendment(), _kept WHERE _kept <> '[]';
    PERFORM ${code}.send_back_amended(_sent.key, _sent.rows) WHERE _kept = '[]' AND _sent.rows @> '[{"returned": true}]';
  END LOOP;
END $switchback$;

-- Whether this store has that row's table, and has not the row. Equal rows are known only by their values, which may change.
CREATE FUNCTION ${code}.lacks_row(_row jsonb) RETURNS boolean LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _lacks boolean;
BEGIN
  EXECUTE (
    SELECT CASE WHEN bool_and(attname IS NOT NULL) THEN format(
      'SELECT NOT EXISTS (SELECT FROM %s t WHERE %s)', _row ->> 'relation',
      string_agg(format('t.%I = %L::%s', key, value, format_type(atttypid, atttypmod)), ' AND ')) ELSE 'SELECT false' END
    FROM jsonb_each_text(_row -> 'identity') LEFT JOIN pg_attribute ON attname = key AND attrelid = ${code}.table_of(_row))
  INTO _lacks;
  RETURN _lacks;
EXCEPTION WHEN ${dataErrors} THEN
  RETURN false;
END $switchback$;

-- An added column lacks the trigger of textless.sql until amend.
CREATE FUNCTION ${code}.require_added_read_back(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _column record;
  _differs boolean;
BEGIN
  FOR _column IN
    WITH wider AS MATERIALIZED (
      SELECT * FROM ${code}.added_columns WHERE key <@ ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = to_regclass(relation)))
    SELECT d.*, matches FROM (${doubtful}) d JOIN wider ON (to_regclass(wider.relation), wider.name) = (d.relation, d.name::text COLLATE "default")
  LOOP
    BEGIN
      EXECUTE format('SELECT EXISTS (SELECT FROM unnest($1) k, LATERAL (SELECT * FROM %s t WHERE %s OFFSET 0) t WHERE %s)',
                     _column.relation, _column.matches, format(${differs}, format('t.%I', _column.name), _column.type))
      INTO _differs USING _keys;
    EXCEPTION WHEN undefined_function OR data_exception OR syntax_error THEN
      _differs := true;
    END;
    PERFORM ${code}.refuse_value_of(_column.relation, _column.name) WHERE _differs;
  END LOOP;
END $switchback$;

-- Follows a write in this store. A record or a row that it has deleted must leave no values to the next one with its key.
CREATE FUNCTION ${code}.forget_added(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF EXISTS (SELECT FROM ${move}.added) OR ${mayHaveGainedDoubtful} THEN
    IF current_setting(${landing}, true) IS DISTINCT FROM 'on' AND (current_setting(${wrapped}, true) <> '' OR NOT ${code}.is_agent()) THEN
      PERFORM ${code}.require_added_read_back(_keys);
    END IF;
    WITH kept AS MATERIALIZED (
      SELECT a.place, a.rows, (SELECT jsonb_agg(r) FROM jsonb_array_elements(a.rows) r
                               WHERE ${code}.has_record(ROW(${keyOfK})) AND NOT ${code}.lacks_row(r)) AS staying
      FROM unnest(_keys) k, LATERAL (SELECT ctid AS place, rows FROM ${move}.added t WHERE ${versionMatches} OFFSET 0) a),
    thinned AS (
      UPDATE ${move}.added t SET rows = staying FROM kept WHERE t.ctid = place AND staying <> kept.rows)
    DELETE FROM ${move}.added WHERE ctid = ANY (ARRAY(SELECT place FROM kept WHERE staying IS NULL));
  END IF;
END $switchback$;

-- Follows the storing of a chunk of the copy. A courier has brought the records that are _held, with later values.
CREATE FUNCTION ${code}.keep_added_of_copy(
  _link integer, _parcel ${code}.parcel, _held ${code}.item[], _versions ${code}.item[])
RETURNS void LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
BEGIN
  PERFORM ${code}.keep_added(_parcel, ARRAY(
    SELECT ROW(key, coalesce(v.epoch, 0), coalesce(v.counter, 0), NULL, 0, false)::${code}.item
    FROM ${code}.additions_in(_parcel) a LEFT JOIN unnest(_versions) v USING (key), LATERAL (SELECT (a.key).*) k
    WHERE key NOT IN (SELECT key FROM unnest(_held)) AND ${linkOfK} = _link));
END $switchback$;

-- Once amend has given the authority the columns, it takes up the values that it has kept, for that amendment to carry.
-- It goes through some of the records after that key, and returns the last, or null at the end.
CREATE FUNCTION ${code}.take_up_added(_from text[], _size integer, _dropped text[]) RETURNS text[]
LANGUAGE plpgsql ${pinned} SET lock_timeout = '100ms' AS $switchback$
#variable_conflict use_column
DECLARE
  _after ${code}.key := ${code}.key_of(_from);
  _upto ${code}.key;
  _kept record;
  _unwritten boolean;
  k ${code}.key;
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${carrierLock}),
          pg_advisory_xact_lock_shared(${fenceLock}), set_config(${landing}, 'on', true);
  FOR _kept IN SELECT * FROM (${addedBetween}) t LOOP
    k := ROW(${keyOfKept});
    CONTINUE WHEN _kept.amendment <> ${code}.amendment() OR NOT ${code}.is_served(k);
    SELECT (epoch, counter) = (_kept.epoch, _kept.counter) INTO _unwritten
    FROM ${state}.versions t WHERE ${versionMatches} FOR NO KEY UPDATE;
    IF (SELECT bool_and(${code}.put_added(r, coalesce(_unwritten, _kept.counter = 0)))
        FROM ${code}.without_dropped(_kept.rows, _dropped) r) IS NOT FALSE THEN
      PERFORM ${code}.save_unproven(k, _kept.rows, _dropped, 'added');
      DELETE FROM ${move}.added t WHERE ${versionMatches};
    END IF;
  END LOOP;
  RETURN CASE WHEN k IS NOT NULL THEN ${code}.parts_of(k) END;
END $switchback$;

-- name: take_up
SELECT ${code}.take_up_added(?::text[], ?, ?::text[])

-- name: origin
pg_catalog.concat_ws(' ', ${server}, attrelid, attnum)

-- name: note_dropped
-- An earlier release's store has no such table.
DO $switchback$ BEGIN
  IF to_regclass(${codeName} || '.dropped_origins') IS NOT NULL THEN
    WITH gone AS MATERIALIZED (TABLE ${code}.dropped_origins),
    forgotten AS (DELETE FROM ${code}.seen_origins s WHERE origin IN (TABLE gone)
                     OR EXISTS (SELECT FROM ${code}.added_columns renamed WHERE renamed.origin = s.origin AND renamed.name <> s.name))
    INSERT INTO ${move}.dropped TABLE gone EXCEPT TABLE ${move}.dropped ON CONFLICT DO NOTHING;
    INSERT INTO ${code}.seen_origins SELECT relation, name, origin FROM ${code}.added_columns EXCEPT TABLE ${code}.seen_origins ON CONFLICT DO NOTHING;
  END IF;
  IF to_regclass(${codeName} || '.seen_tables') IS NOT NULL THEN
    INSERT INTO ${code}.seen_tables AS s (relation, origin, proven_upto, has_dropped)
    SELECT * FROM ${code}.present_tables p WHERE NOT EXISTS (
      SELECT FROM ${code}.seen_tables WHERE (relation, origin, has_dropped) = (p.relation, p.origin, p.has_dropped) AND proven_upto >= p.proven_upto)
    ON CONFLICT (relation, origin) DO UPDATE SET proven_upto = greatest(s.proven_upto, excluded.proven_upto), has_dropped = excluded.has_dropped;
  END IF;
END $switchback$

-- name: remade_columns
-- Those of an amendment's columns that this disk has from before they were dropped and added again.
SELECT format('%s.%I', relation, name) FROM ${code}.added_columns c
WHERE relation || ' ' || name = ANY (?::text[])
  AND (origin || ARRAY(SELECT origin FROM ${code}.seen_origins s WHERE (s.relation, s.name) = (c.relation, c.name)
                         AND origin NOT IN (TABLE ${code}.dropped_origins))) && ?::text[]
ORDER BY 1

-- name: dropped_columns
SELECT ${origin} FROM ${state}.state, unnest(tables) relation,
  LATERAL (SELECT attrelid, attnum FROM pg_attribute WHERE attrelid = to_regclass(relation) AND attisdropped OFFSET 0) a
ORDER BY attrelid, attnum

-- name: may_have_gained_doubtful
-- One probe of an index for each table. A column that was added has a number above the count of those that we know.
EXISTS (SELECT FROM ${widths} t(relation, width), LATERAL (
  SELECT FROM pg_attribute WHERE attrelid = to_regclass(relation) AND attnum > width::smallint AND NOT attisdropped
    AND (atttypid >= 16384 OR atttypid = ANY ('{tsquery, tsquery[]}'::regtype[])) OFFSET 0) a)

-- name: widths_in_a_group
(SELECT k1, (${code}.member(k1)).width FROM (SELECT DISTINCT k1 FROM unnest(_keys)) k)
