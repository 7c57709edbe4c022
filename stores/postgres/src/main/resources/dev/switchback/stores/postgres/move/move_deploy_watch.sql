-- Watching a deploy: a transaction that changes a whole database's schema after cutover. The generated functions fit only the tables
-- that they were made for, so a deploy takes them off, and notes by itself what each statement does to rows and definitions.
-- The store that repeats it watches in the same way, and must see the same. None of this outlasts the functions' replacement.

-- name: functions
CREATE TABLE ${code}.deploy (
  id uuid PRIMARY KEY,
  defined jsonb NOT NULL,   -- the definitions as it began
  named jsonb NOT NULL,     -- and the columns' names
  detailed jsonb NOT NULL,  -- and what move_deploy_details.sql compares
  early text,               -- the seal of what it wrote before its first statement
  trusted oid[],            -- the roles that may send its statements, as it began
  statement jsonb,          -- the one that is running
  catalog_writes bigint,    -- this and the next are as its last statement left them
  catalog_mark text,
  bytes bigint NOT NULL DEFAULT 0);
CREATE TABLE ${code}.deploy_steps (place integer PRIMARY KEY, step jsonb NOT NULL);
CREATE TABLE ${code}.deploy_tables (id oid PRIMARY KEY, form text NOT NULL, width integer NOT NULL);
-- The tables whose rows have changed by other means than the script's images.
CREATE TABLE ${code}.deploy_doubts (id oid PRIMARY KEY);
CREATE TABLE ${code}.deploy_rows (id oid NOT NULL, sign integer NOT NULL, content text COLLATE "C" NOT NULL);
ALTER TABLE ${code}.deploy_rows REPLICA IDENTITY FULL;

CREATE FUNCTION ${code}.name_of(_relation oid) RETURNS text STABLE
RETURN (pg_identify_object('pg_class'::regclass, _relation, 0)).identity;

CREATE VIEW ${code}.own_schemas AS
  SELECT oid, nspowner, nspacl FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$|switchback[a-z]*_)';

CREATE VIEW ${code}.own_relations AS
  SELECT oid, relkind, relfilenode, relnatts FROM pg_class c
  WHERE relnamespace IN (SELECT oid FROM ${code}.own_schemas)
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e'));

-- Our role may have another name in the other store.
CREATE FUNCTION ${code}.role_for_peer(_role oid) RETURNS text STABLE
RETURN CASE WHEN _role = 0 THEN 'public' WHEN pg_get_userbyid(_role) <> current_user THEN pg_get_userbyid(_role) END;

CREATE FUNCTION ${code}.rights_for_peer(_owner oid, _rights aclitem[]) RETURNS text STABLE
RETURN concat(${code}.role_for_peer(_owner), ARRAY(
  SELECT concat(${code}.role_for_peer(grantee), ' ', privilege_type, is_grantable) COLLATE "C" FROM aclexplode(_rights)
  WHERE grantee NOT IN (0, _owner) AND privilege_type <> 'MAINTAIN' ORDER BY 1));

-- A digest for each object, by its type and name. It leaves out what two stores that are in step may print differently: a view's
-- query, a trigger's guard, and whether a foreign key is valid.
CREATE FUNCTION ${code}.deploy_definitions() RETURNS jsonb LANGUAGE sql ${pinned} SET search_path = pg_catalog, pg_temp AS $switchback$
  WITH relation AS MATERIALIZED (SELECT c.* FROM pg_class c JOIN ${code}.own_relations USING (oid))
  SELECT coalesce(jsonb_object_agg(o.type || ':' || o.identity, left(md5(${code}.without_casts_of_lists(definition)), 12)), '{}')
  FROM (
    SELECT 'pg_namespace'::regclass::oid, oid, 0, CASE WHEN oid::regnamespace::text = 'public' THEN '' ELSE ${code}.rights_for_peer(nspowner, nspacl) END
    FROM ${code}.own_schemas
    UNION ALL
    SELECT 'pg_class'::regclass, oid, 0, CASE WHEN relkind IN ('i', 'I') THEN pg_get_indexdef(oid) ELSE concat_ws(
      ' ', ${code}.rights_for_peer(relowner, relacl), relpersistence, relrowsecurity, pg_get_expr(relpartbound, oid),
      ARRAY(SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = oid ORDER BY inhseqno),
      (SELECT ROW(seqtypid::regtype, seqincrement, seqmax, seqcycle) FROM pg_sequence WHERE seqrelid = oid)) END
    FROM relation WHERE relname !~ '^switchback_rows_'
    UNION ALL
    SELECT 'pg_class'::regclass, attrelid, attnum, concat_ws(
      ' ', format_type(atttypid, atttypmod), attcollation::regcollation, attnotnull, attidentity, attgenerated, pg_get_expr(adbin, adrelid),
      ${code}.rights_for_peer(relowner, attacl))
    FROM relation r JOIN pg_attribute ON attrelid = r.oid AND attnum > 0 AND NOT attisdropped
    LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE relkind NOT IN ('i', 'I', 'S')
    UNION ALL
    SELECT tableoid, oid, 0, CASE contype WHEN 'f' THEN replace(pg_get_constraintdef(oid), ' NOT VALID', '') ELSE pg_get_constraintdef(oid) END
    FROM pg_constraint WHERE connamespace IN (SELECT oid FROM ${code}.own_schemas) AND contype NOT IN ('n', 't') AND conparentid = 0
    UNION ALL
    SELECT tableoid, oid, 0, concat_ws(' ', tgfoid::regprocedure, tgtype, tgenabled) FROM pg_trigger
    WHERE tgrelid IN (SELECT oid FROM relation) AND NOT tgisinternal AND tgname !~ '^(0_)?switchback_'
    UNION ALL
    SELECT tableoid, oid, 0, concat(polcmd, polpermissive) FROM pg_policy WHERE polrelid IN (SELECT oid FROM relation)
    UNION ALL
    SELECT tableoid, oid, 0, concat(${code}.rights_for_peer(proowner, proacl), prorettype::regtype, prosecdef, prosrc) FROM pg_proc
    WHERE pronamespace IN (SELECT oid FROM ${code}.own_schemas)
    UNION ALL
    SELECT tableoid, oid, 0, concat(typbasetype::regtype, typnotnull, ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder))
    FROM pg_type t WHERE typnamespace IN (SELECT oid FROM ${code}.own_schemas) AND typtype IN ('d', 'e')) d(class, id, part, definition),
    pg_identify_object(class, id, part) o
$switchback$;

CREATE FUNCTION ${code}.redefined_between(_before jsonb, _after jsonb) RETURNS text[] IMMUTABLE
RETURN ARRAY(SELECT key FROM jsonb_each(_before) b FULL JOIN jsonb_each(_after) a USING (key) WHERE b.value IS DISTINCT FROM a.value ORDER BY 1);

CREATE FUNCTION ${code}.deploy_wrote() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
BEGIN
  INSERT INTO ${code}.deploy_rows SELECT TG_RELID, -1, OLD::text WHERE TG_OP <> 'INSERT' UNION ALL SELECT TG_RELID, 1, NEW::text WHERE TG_OP <> 'DELETE';
  RETURN NULL;
END $switchback$;

-- A table's form moves when its rows may have changed with no word from that trigger. Each has a trigger of its own name, so that
-- it can become a partition.
CREATE VIEW ${code}.deploy_forms AS
  SELECT c.oid AS id, concat(relfilenode, ' ', g.xmin, g.ctid) AS form, relnatts::integer AS width, tgenabled = 'A' AS is_watched
  FROM ${code}.own_relations c LEFT JOIN pg_trigger g ON tgrelid = c.oid AND tgname = 'switchback_deploy_' || c.oid WHERE relkind = 'r';

CREATE FUNCTION ${code}.watch_tables(_trusted oid[] DEFAULT '{}') RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _id oid;
BEGIN
  INSERT INTO ${code}.deploy_doubts TABLE ${code}.remade_tables EXCEPT SELECT unnest(_trusted) ON CONFLICT DO NOTHING;
  FOR _id IN SELECT id FROM ${code}.deploy_forms WHERE is_watched IS NOT TRUE LOOP
    EXECUTE format('CREATE OR REPLACE TRIGGER %1$I AFTER INSERT OR UPDATE OR DELETE ON %2$s FOR EACH ROW EXECUTE FUNCTION %3$s.deploy_wrote();'
                   'ALTER TABLE %2$s ENABLE ALWAYS TRIGGER %1$I', 'switchback_deploy_' || _id, _id::regclass, ${codeName});
  END LOOP;
  DELETE FROM ${code}.deploy_rows;
  DELETE FROM ${code}.deploy_tables WHERE (id, form, width) NOT IN (SELECT id, form, width FROM ${code}.deploy_forms);
  INSERT INTO ${code}.deploy_tables SELECT id, form, width FROM ${code}.deploy_forms ON CONFLICT DO NOTHING;
END $switchback$;

-- A row's text goes by the places of these.
CREATE FUNCTION ${code}.columns_of(_table oid) RETURNS jsonb STABLE
RETURN to_jsonb(ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = _table AND attnum > 0 AND NOT attisdropped ORDER BY attnum));

-- What has been written since the tables were last watched, as the rows that have gone from each and come to it.
CREATE FUNCTION ${code}.written_rows() RETURNS jsonb LANGUAGE sql AS $switchback$
  SELECT jsonb_object_agg(${code}.name_of(id), jsonb_build_object('columns', ${code}.columns_of(id), 'gone', gone, 'came', came))
  FROM (SELECT id, coalesce(jsonb_agg(content ORDER BY content) FILTER (WHERE times < 0), '[]') AS gone,
               coalesce(jsonb_agg(content ORDER BY content) FILTER (WHERE times > 0), '[]') AS came
        FROM (SELECT id, content, sum(sign) AS times FROM ${code}.deploy_rows GROUP BY 1, 2) net, generate_series(1, abs(times))
        GROUP BY id) t
$switchback$;

-- The tables whose rows a statement may have made or changed.
CREATE VIEW ${code}.remade_tables AS
  SELECT id FROM ${code}.deploy_forms f LEFT JOIN ${code}.deploy_tables t USING (id)
  WHERE t.form IS DISTINCT FROM f.form OR id IN (SELECT id FROM ${code}.deploy_rows) OFFSET 0;

CREATE FUNCTION ${code}.digest_of(_table regclass, OUT digest text, OUT bytes bigint) LANGUAGE plpgsql AS $switchback$
BEGIN
  EXECUTE format('SELECT concat(count(*), '' '', sum(hashtextextended(content, 0))), coalesce(sum(octet_length(content) + 4), 0)'
                 ' FROM (SELECT ROW(t.*)::text COLLATE "C" FROM ONLY %s t OFFSET 0) r(content)', _table) INTO digest, bytes;
END $switchback$;

CREATE FUNCTION ${code}.rows_in(_table regclass) RETURNS SETOF text LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN QUERY EXECUTE format('SELECT ROW(t.*)::text FROM ONLY %s t', _table);
END $switchback$;

-- The server gives the rows of any other table an added column's default without writing them. It may be the time, or null in one store.
CREATE VIEW ${code}.filled_columns AS
  SELECT id, attname, format_type(atttypid, atttypmod) AS type, attmissingval::text AS filling
  FROM ${code}.deploy_tables JOIN pg_attribute ON attrelid = id AND attnum > width AND NOT attisdropped
  WHERE id NOT IN (TABLE ${code}.remade_tables);

-- By their numbers, which a renaming keeps.
CREATE FUNCTION ${code}.column_names() RETURNS jsonb LANGUAGE sql AS $switchback$
  SELECT coalesce(jsonb_object_agg(concat(attrelid, ' ', attnum), format('%s.%I', ${code}.name_of(attrelid), attname)), '{}')
  FROM ${code}.own_relations JOIN pg_attribute ON attrelid = oid AND attnum > 0 AND NOT attisdropped WHERE relkind IN ('r', 'c', 'S')
$switchback$;

-- What a deploy has left that the definitions do not show: the rows that are in doubt, and which column each name now means.
-- Both stores must have the same.
CREATE FUNCTION ${code}.deploy_outcome() RETURNS jsonb LANGUAGE sql ${pinned} SET search_path = pg_catalog, pg_temp AS $switchback$
  SELECT coalesce(jsonb_object_agg(subject, state), '{}') FROM (
    SELECT 'rows of ' || ${code}.name_of(id), (${code}.digest_of(id)).digest FROM ${code}.deploy_doubts JOIN pg_class ON oid = id
    UNION ALL
    SELECT 'column ' || later.value, concat(earlier.value)
    FROM jsonb_each_text(${code}.column_names()) later LEFT JOIN jsonb_each_text((SELECT named FROM ${code}.deploy)) earlier USING (key)
    WHERE later.value IS DISTINCT FROM earlier.value) outcome(subject, state)
$switchback$;

-- New functions agree to all that they find, and so would hide these.
CREATE FUNCTION ${code}.require_fit_to_deploy() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _store text := CASE WHEN ${isOld} THEN 'old' ELSE 'new' END;
  _why text := CASE
    WHEN ${code}.shape() <> '' THEN 'a schema change that came past the port waits for amend'
    WHEN ${code}.owes() THEN 'an amendment has yet to be carried out'
    WHEN EXISTS (TABLE ${code}.bypassed) THEN 'a table may have been written with our triggers off'
    WHEN EXISTS (TABLE ${move}.misfits) OR EXISTS (TABLE ${move}.differences) THEN 'some records differ between the stores' END;
BEGIN
  IF _why IS NOT NULL THEN
    RAISE feature_not_supported USING MESSAGE = format('switchback: the schema cannot change now, since in the %s store %s', _store, _why),
      HINT = 'Run switchback status, which says how to go on.';
  END IF;
END $switchback$;

-- The old store's own copies. A deploy tells it of the new store's places in a note, and must leave these where they are.
CREATE VIEW ${code}.resting_sequences AS
  SELECT oid::regclass AS id FROM pg_class JOIN ${code}.own_relations USING (oid, relkind)
  WHERE ${isOld} AND relkind = 'S' AND pg_has_role(relowner, 'USAGE');

-- Others queue behind it only for less than it takes the server to look for a deadlock. It then lets go, and tries again.
CREATE FUNCTION ${code}.lock_for_deploy(_patience interval, _shuts_port boolean) RETURNS void LANGUAGE plpgsql SET lock_timeout = '3s' AS $switchback$
DECLARE
  _until timestamptz := clock_timestamp() + _patience;
  _tables text := array_to_string(${code}.member_names(), ', ');
  _views text := (SELECT string_agg(oid::regclass::text, ', ') FROM (${pins}) p);
  _wait_ms integer := 100;
BEGIN
  LOOP
    BEGIN
      -- This holds up nobody, and makes autovacuum give way.
      EXECUTE format('SET LOCAL lock_timeout = 3000; LOCK %s IN SHARE UPDATE EXCLUSIVE MODE; SET LOCAL lock_timeout = %s', _tables, _wait_ms);
      PERFORM ${code}.lock_gate() WHERE _shuts_port;
      PERFORM pg_advisory_xact_lock(${structureLock});
      EXECUTE format('LOCK %s, %s', _views, _tables);
      -- This gives each sequence a new file, so that a refusal or a crash undoes a replay's setval.
      EXECUTE (SELECT concat(string_agg(format('ALTER SEQUENCE %s CACHE %s;', id, seqcache), '' ORDER BY id))
               FROM ${code}.resting_sequences JOIN pg_sequence ON seqrelid = id);
      RETURN;
    EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
      IF clock_timestamp() > _until THEN
        RAISE lock_not_available USING HINT = 'Run it again once they have ended.',
          MESSAGE = 'switchback: until contract a schema change waits for all other transactions, and some have not ended';
      END IF;
    END;
    PERFORM pg_sleep(_wait_ms / 1000.0);
    _wait_ms := least(2 * _wait_ms, 800);
  END LOOP;
END $switchback$;

-- The tables must be locked. Our views and row types would keep a column or a type from being altered.
CREATE FUNCTION ${code}.begin_watching(_id uuid) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _statement text;
BEGIN
  INSERT INTO ${code}.deploy VALUES (_id, ${code}.deploy_definitions(), ${code}.column_names(), ${code}.details_at_start());
  EXECUTE ${liftCascadeStop};
  FOREACH _statement IN ARRAY ARRAY(
    SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass) FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
    WHERE pronamespace = ${codeName}::regnamespace AND tgparentid = 0 AND tgname <> 'switchback_textless'
      AND tgrelid IN (SELECT oid FROM ${code}.own_relations)
    UNION
    SELECT format('DROP %s IF EXISTS %s CASCADE', replace(o.type, 'composite ', ''), o.identity)
    FROM pg_depend d LEFT JOIN pg_rewrite r ON (r.tableoid, r.oid) = (d.classid, d.objid),
      pg_identify_object(CASE WHEN r.oid IS NULL THEN classid ELSE 'pg_class'::regclass END, coalesce(ev_class, objid), 0) o
    WHERE deptype = 'n' AND refobjid >= 16384 AND classid IN ('pg_class'::regclass, 'pg_rewrite'::regclass, 'pg_proc'::regclass)
      AND to_regnamespace(o.schema) = ${codeName}::regnamespace
      AND to_regnamespace((pg_identify_object(refclassid, refobjid, 0)).schema) IN (SELECT oid FROM ${code}.own_schemas))
  LOOP
    EXECUTE _statement;
  END LOOP;
  PERFORM ${code}.watch_tables(ARRAY(SELECT id FROM ${code}.deploy_forms));
END $switchback$;

CREATE FUNCTION ${code}.refuse_during_deploy() RETURNS trigger LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE SQLSTATE 'SB421' USING MESSAGE = 'switchback: a deploy is being finished';
END $switchback$;

-- No table may be written until the next functions are in place. Those replace this trigger, which unlike a drop waits for no reader.
CREATE FUNCTION ${code}.end_watching() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _table record;
BEGIN
  FOR _table IN SELECT oid, relkind FROM ${code}.own_relations WHERE relkind IN ('r', 'p') LOOP
    EXECUTE format(concat(
      CASE _table.relkind WHEN 'r' THEN 'DROP TRIGGER %1$I ON %2$s;' END,
      'CREATE OR REPLACE TRIGGER switchback_truncate BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %2$s EXECUTE FUNCTION %3$s.refuse_during_deploy();'
      'ALTER TABLE ONLY %2$s ENABLE ALWAYS TRIGGER switchback_truncate'), 'switchback_deploy_' || _table.oid, _table.oid::regclass, ${codeName});
  END LOOP;
END $switchback$;
