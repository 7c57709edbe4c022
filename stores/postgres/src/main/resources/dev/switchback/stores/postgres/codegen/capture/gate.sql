-- What the routers' SQL port asks of a store.
--
-- The gate is an empty view that each of the port's transactions locks first. Unlike a call, LOCK takes no snapshot.
-- Whatever changes the answer of enter renames the gate's schema, so a later LOCK fails, and the port asks again.
-- That only spares errors: the triggers still check the fence. There is one gate, unless a dump was restored over it, or guarded_gate.sql has added one.
--
-- A schema's rename has every session of the database plan everything anew. So in a move, which turns the gate at each
-- step, the port also names the latch, a constraint that checks nothing, and only that is renamed.

-- name: schemas
SELECT quote_ident(nspname) AS gate FROM pg_namespace
WHERE nspname > ${gatePrefix} AND nspname < ${gatePrefix} || 'g' AND substr(nspname, length(${gatePrefix}) + 1) ~ '^[0-9a-f]{7}$'

-- name: functions
CREATE FUNCTION ${code}.new_gate_name() RETURNS text
RETURN quote_ident(${gatePrefix} || left(gen_random_uuid()::text, 7));

-- The right to insert is what lets a role lock it in ROW EXCLUSIVE mode. It has no rows, and can take none.
DO $switchback$ BEGIN
  IF NOT EXISTS (${gates}) THEN
    EXECUTE format('CREATE SCHEMA %s; CREATE VIEW %1$s.gate AS SELECT;'
                   'GRANT USAGE ON SCHEMA %1$s TO PUBLIC; GRANT INSERT ON %1$s.gate TO PUBLIC', ${code}.new_gate_name());
  END IF;
  IF to_regtype(${sqlName} || '.latch') IS NULL THEN
    CREATE DOMAIN ${sql}.latch AS boolean CONSTRAINT latch CHECK (true);
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.latch() RETURNS text LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN (SELECT quote_ident(conname) FROM pg_constraint WHERE conrelid = 0 AND contypid = to_regtype(${sqlName} || '.latch'));
END $switchback$;

-- Waits for the port's transactions, and not for a dump, which holds every view in ACCESS SHARE mode.
CREATE FUNCTION ${code}.lock_gate() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _gate text;
BEGIN
  FOR _gate IN ${gates} LOOP
    CONTINUE WHEN ${state}.is_left_to_strangers(_gate);
    EXECUTE format('LOCK %s.gate IN SHARE ROW EXCLUSIVE MODE', _gate);
  END LOOP;
EXCEPTION WHEN invalid_schema_name THEN
  RAISE lock_not_available USING MESSAGE = 'another step has just passed the gate';
END $switchback$;

-- A rename waits for none of the gate's holders. An event trigger that forbids it must not stop the way back.
CREATE FUNCTION ${code}.turn_gate(_whole boolean DEFAULT false) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _gate text;
BEGIN
  PERFORM pg_advisory_xact_lock(${gateLock});
  IF NOT _whole THEN
    EXECUTE format('ALTER DOMAIN %s.latch RENAME CONSTRAINT %s TO %I', ${sqlName}, ${code}.latch(), gen_random_uuid());
    RETURN;
  END IF;
  FOR _gate IN ${gates} LOOP
    EXECUTE format('ALTER SCHEMA %s RENAME TO %s', _gate, ${code}.new_gate_name());
  END LOOP;
EXCEPTION WHEN OTHERS THEN
  IF SQLSTATE = '55P03' OR ${eventTriggers} IS NULL THEN
    RAISE;
  END IF;
END $switchback$;

-- The other datasets that have been in a move here. Any role could make such a schema, so only our own role's count.
CREATE OR REPLACE FUNCTION ${sql}.neighbours() RETURNS SETOF text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $switchback$
  SELECT substr(nspname, length('switchbacksql_') + 1) FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace
  WHERE proname = 'links_read' AND starts_with(nspname, 'switchbacksql_')
    AND nspowner = (SELECT nspowner FROM pg_namespace own WHERE own.oid = to_regnamespace(${sqlName}) AND own.oid <> n.oid)
$switchback$;

-- The gate is read first, so the rest is no older than its name.
CREATE OR REPLACE FUNCTION ${sql}.enter(store text, shard integer, OUT admission text, OUT type_names text)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $switchback$
DECLARE
  _gate text := ${state}.gate_of_session();
BEGIN
  PERFORM ${state}.require_shard(shard, store), ${code}.mark_as_port();
  -- pg_dump forbids views in its session. This call is a transaction of its own.
  PERFORM set_config(name, '', true) FROM (VALUES ('restrict_nonsystem_relation_kind')) v(name) WHERE current_setting(name, true) <> '';
  IF pg_is_in_recovery() THEN
    RAISE SQLSTATE 'SB421' USING MESSAGE = 'switchback: this server is a standby';
  END IF;
  admission := ${code}.standing_for_port() || jsonb_build_object(
    'gate', _gate || '.gate', 'has_neighbours', EXISTS (SELECT FROM ${sql}.neighbours()), 'keeps_new_tables', ${isOldStore}, 'names_rows', ${isOldOfGroup},
    'type_numbers', (SELECT md5(string_agg(digest, '' ORDER BY place, origin)) FROM ${state}.type_numbers WHERE home = tableoid),
    'commit_check', to_regtype(${sqlName} || '.commit_check')::oid::bigint,
    'checks_reads', ${isOldOfGroup} OR current_setting('default_transaction_isolation') NOT LIKE 'read%committed',
    -- For the routers of 0.7, which have no other way to meet a standby that is named later.
    'checks_every_commit', true);
  -- Names go as hex, since the session may have any encoding.
  SELECT coalesce(json_object_agg(t.oid, encode(convert_to(format('%I.%I', nspname, t.typname), 'UTF8'), 'hex')), '{}'),
         -- The binary form of these holds other types' numbers.
         admission::jsonb || jsonb_build_object('containers', coalesce(
           jsonb_object_agg(t.oid, CASE t.typsend WHEN 'array_send'::regproc THEN 'ARRAY' ELSE 'COMPOSITE' END)
             FILTER (WHERE t.typsend IN ('array_send'::regproc, 'record_send'::regproc)), '{}'))
  INTO type_names, admission
  FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace
  WHERE t.oid >= 16384 AND nspname !~ '^(switchback[a-z]*_|pg_)'
    AND NOT EXISTS (SELECT FROM pg_type e JOIN pg_class c ON c.oid = e.typrelid
                    WHERE e.oid = coalesce(nullif(t.typelem, 0), t.oid) AND c.relkind <> 'c');
END $switchback$;

-- A reader may have seen a commit that the standbys lack, and a commit waits for them only if it has logged something.
-- A table that was rewritten after the transaction's snapshot has looked empty to it.
-- Gives the transaction's id if it has written, for `doubt`.
CREATE OR REPLACE FUNCTION ${sql}.before_commit() RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $switchback$
DECLARE
  _writer text := pg_current_xact_id_if_assigned();
BEGIN
${requireOnlyMembers}
  IF current_setting('transaction_isolation') NOT LIKE 'read%committed' THEN
    PERFORM ${code}.require_no_rewrite(tables, true) FROM ${state}.state;
  END IF;
${packAhead}
  IF current_setting('synchronous_standby_names') <> '' THEN
    PERFORM ${sql}.await_standbys();
  END IF;
  RETURN _writer;
END $switchback$;

-- A lone read is spared that call while its session knows of no standby. Its COMMIT then has a parameter of this domain, which the
-- server checks after the read. So a standby counts even if it was named during the read.
CREATE OR REPLACE FUNCTION ${sql}.meet_standbys() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  PERFORM ${sql}.before_commit();
  RETURN true;
END $switchback$;

DO $switchback$ BEGIN
  IF to_regtype(${sqlName} || '.commit_check') IS NULL THEN
    CREATE DOMAIN ${sql}.commit_check AS boolean
    CHECK (CASE current_setting('synchronous_standby_names') WHEN '' THEN true ELSE ${sql}.meet_standbys() END);
  END IF;
END $switchback$;

-- For a procedure that commits by itself, and so past that function. The second takes what the first gave. Each is a transaction of its own.
CREATE OR REPLACE FUNCTION ${sql}.before_commits() RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  RETURN ${formsOfOutsiders};
END $switchback$;

CREATE OR REPLACE FUNCTION ${sql}.after_commits(before text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
${keepOutsiders}
END $switchback$;

-- Whether the session may have read a write of these links that the new store lacks, or drawn a number that it lacks. Serializable writers that read the
-- outbox would fail each other.
CREATE OR REPLACE FUNCTION ${sql}.unsettled(links integer[]) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off
SET plan_cache_mode = force_generic_plan AS $switchback$
BEGIN
  -- The flush keeps this transaction's scans from counting against the next one, in met_unsettled_table.
  RETURN CASE WHEN ${code}.has_untold_numbers() OR current_setting('transaction_isolation') = 'serializable'
                   OR ${code}.may_be_ahead(links) OR ${code}.has_unsettled(links) AND NOT ${code}.has_only_altered(links)
              THEN pg_stat_force_next_flush() IS NOT NULL ELSE false END;
END $switchback$;

-- For another dataset's session. This disk may be from before a move began, and then only the routes know of that.
CREATE OR REPLACE FUNCTION ${sql}.require_admitted_if_read() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  IF (CASE WHEN to_regnamespace(${moveName}) IS NULL THEN ${unadmitted} END) THEN
    PERFORM pg_stat_force_next_flush()
    FROM ${state}.state, unnest(tables) name, LATERAL (SELECT to_regclass(name) UNION SELECT relid FROM pg_partition_tree(to_regclass(name))) t(id)
    WHERE pg_stat_get_xact_numscans(id) > 0 OR id IN (SELECT relation FROM pg_lock_status() WHERE pid::text IN (pg_backend_pid()::text, current_setting('switchback.sender', true)));
    IF FOUND THEN
      RAISE SQLSTATE 'SB421' USING
        MESSAGE = format('switchback: the server has restarted, and %s, whose tables the transaction has used, waits for its readmit', ${dataset});
    END IF;
  END IF;
END $switchback$;

-- What each neighbour says of the transaction's reads, and so do these datasets, which the routes show moving to or from here.
CREATE OR REPLACE FUNCTION ${sql}.copies_read(datasets text[]) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $switchback$
DECLARE
  _dataset text;
  _function regproc;
  _part text;
  _said jsonb;
  _read jsonb := '{"links": {}}';
BEGIN
  FOR _dataset, _function, _part IN
    SELECT dataset, to_regproc(format('%I.%I', 'switchbacksql_' || dataset, name)), part
    FROM (SELECT unnest(datasets) UNION SELECT ${sql}.neighbours()) d(dataset),
         (VALUES ('links_read', 'links'), ('mirror_read', 'mirrors'), ('require_admitted_if_read', NULL)) f(name, part)
    WHERE part IS NOT NULL OR dataset = ANY (datasets)
  LOOP
    CONTINUE WHEN _function IS NULL;
    BEGIN
      EXECUTE format('SELECT to_jsonb(%s())', _function) INTO _said;
      IF _part IS NOT NULL AND _said IS NOT NULL THEN
        _read := _read || jsonb_build_object(_part, coalesce(_read -> _part, '{}') || jsonb_build_object(_dataset, _said));
      END IF;
    EXCEPTION WHEN undefined_table OR undefined_function OR invalid_schema_name THEN
      NULL; -- That move's copy is being dropped.
    END;
  END LOOP;
  RETURN _read;
END $switchback$;
GRANT EXECUTE ON FUNCTION ${sql}.enter, ${sql}.before_commit, ${sql}.meet_standbys, ${sql}.before_commits, ${sql}.after_commits, ${sql}.unsettled, ${sql}.neighbours,
  ${sql}.require_admitted_if_read, ${sql}.copies_read TO PUBLIC;

-- Has the port settle the ticket after the commit. No setting of the client's hides an INFO.
CREATE FUNCTION ${code}.tell_port(_ticket json) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE INFO SQLSTATE 'SB001' USING MESSAGE =
    json_build_object('dataset', ${dataset}, 'ticket', _ticket, 'transaction', pg_current_xact_id()::text::bigint);
END $switchback$;

-- name: in_one_database
-- Its disk may be from before a move began, and then nothing on it tells of the other store.
CREATE FUNCTION ${code}.standing_for_port() RETURNS jsonb LANGUAGE plpgsql AS $switchback$
BEGIN
  IF ${unadmitted} THEN
    RAISE SQLSTATE 'SB421' USING MESSAGE = 'switchback: the server has restarted, and waits for the controllers to readmit it';
  END IF;
  RETURN '{"links": []}';
END $switchback$;

CREATE FUNCTION ${code}.has_unsettled(_links integer[]) RETURNS boolean RETURN false;
CREATE FUNCTION ${code}.may_be_ahead(_links integer[]) RETURNS boolean RETURN false;
CREATE FUNCTION ${code}.has_untold_numbers() RETURNS boolean RETURN false;
CREATE FUNCTION ${code}.has_only_altered(_links integer[]) RETURNS boolean RETURN false;

-- name: in_a_move
-- A session that names the old store reads it while it is closed, but not while its disk may lack writes.
CREATE VIEW ${code}.readable_fences AS
  SELECT * FROM ${code}.valid_fences WHERE authority OR NOT ${isOld} OR NOT EXISTS (SELECT FROM ${move}.links WHERE doubt);

-- Whether the session may have read a write that this store has taken as a mirror, before the new one has committed it.
-- Its yes to such a write is trimmed only once the new store has been seen to have that.
CREATE FUNCTION ${code}.may_be_ahead(_links integer[]) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  IF NOT EXISTS (SELECT FROM ${move}.fences WHERE link = ANY (_links) AND NOT authority) THEN
    RETURN false;
  END IF;
  RETURN CASE WHEN EXISTS (SELECT FROM ${move}.decisions WHERE link = ANY (_links) AND place IS NOT NULL)
              THEN ${code}.has_read_tables() ELSE false END;
END $switchback$;

CREATE FUNCTION ${code}.standing_for_port() RETURNS jsonb LANGUAGE plpgsql AS $switchback$
DECLARE
  -- Read first, as the gate is.
  _latch text := ${code}.latch();
  _gaps bigint := 0;
  _pass_digest text;
BEGIN
  IF NOT EXISTS (SELECT FROM ${code}.readable_fences) THEN
    RAISE SQLSTATE 'SB421' USING MESSAGE = 'switchback: the server waits for the controllers to admit it';
  END IF;
  IF NOT ${isOld} THEN
    _gaps := ${code}.gaps((SELECT min(link) FROM ${move}.links));
    _pass_digest := (SELECT encode(sha256(convert_to(pass, 'UTF8')), 'hex') FROM ${move}.pass);
  END IF;
  RETURN (
    SELECT jsonb_build_object('layout', (SELECT layout FROM ${state}.state), 'old', ${isOld}, 'gaps', _gaps,
                              'closings', coalesce(pg_sequence_last_value(to_regclass(${moveName} || '.closings')), 0),
                              'latch', ${sqlName} || '.' || _latch, 'pass_digest', _pass_digest, 'gives_alibis', true, 'notes_notifying', true,
                              'fires_in_turns', CASE WHEN ${isOld} THEN false ELSE ${code}.may_fire_in_turns() END, 'links', jsonb_agg(l))
    FROM (SELECT link, bool_and(authority) AS open, bool_and(alone) AS alone, array_agg(epoch ORDER BY bucket) AS epochs
          FROM ${code}.readable_fences GROUP BY link) l);
END $switchback$;

-- It reads no view, which pg_dump forbids in its session.
CREATE FUNCTION ${code}.has_unsettled(_links integer[]) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _own bigint := coalesce(pg_current_xact_id_if_assigned()::text::bigint, -1);
BEGIN
  RETURN EXISTS (
    SELECT FROM (SELECT id, ${code}.oldest_poster(id) AS oldest FROM unnest(_links) id OFFSET 0) l,
      LATERAL (SELECT xid FROM ${move}.outbox WHERE link + 0 = l.id AND poster >= l.oldest ORDER BY poster OFFSET 0) e
    WHERE xid <> _own)
      OR NOT EXISTS (SELECT FROM ${state}.boot WHERE only_row AND ${state}.is_at_home(token));
END $switchback$;

-- name: for_a_move
-- A session that entered before the move names no latch.
SELECT ${code}.turn_gate(true);

-- name: lock_for_drop
DECLARE
  _gate text;
BEGIN
  FOR _gate IN ${gates} LOOP
    IF to_regproc(${stateName} || '.is_left_to_strangers') IS NOT NULL THEN
      IF ${state}.is_left_to_strangers(_gate) AND ${state}.is_held_by(_gate, false) THEN
        -- A later look drops it. See shelf.sql.
        EXECUTE format('ALTER SCHEMA %s RENAME TO switchbackgone_own_%s', _gate, _gate::regnamespace::oid);
        CONTINUE;
      END IF;
    END IF;
    EXECUTE format('LOCK %s.gate', _gate);
  END LOOP;
END

-- name: gather
-- For the step that drops it, which needs a name that it knows.
DO $switchback$
DECLARE
  _gates text[] := ARRAY(${gates});
BEGIN
  IF _gates <> '{}' THEN
    EXECUTE format('ALTER SCHEMA %s RENAME TO %s', _gates[1], ${gateName});
  END IF;
  IF cardinality(_gates) > 1 THEN
    EXECUTE format('DROP SCHEMA %s CASCADE', array_to_string(_gates[2:], ', '));
  END IF;
END $switchback$;
