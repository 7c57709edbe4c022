-- Until contract the new store commits no write of the dataset by itself. Whoever holds the transaction seals it, has
-- the old store land the parcel, and only then commits. Nothing is ever undone, since a refusal is a plain rollback.

-- name: functions
CREATE FUNCTION ${code}.refuse_unsealed() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE feature_not_supported USING
    MESSAGE = 'switchback: until contract, a write to this store commits only once the old store has it',
    HINT = 'Connect through a router''s SQL port, and end the transaction with a plain COMMIT.';
END $switchback$;

-- An agent's first statement in a transaction that it will seal. One that finds nothing to seal holds the fence too.
CREATE FUNCTION ${code}.begin_held(_link integer) RETURNS text LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN pg_catalog.concat(pg_catalog.set_config(${held}, ${code}.gaps(_link)::pg_catalog.text, true),
                           pg_catalog.set_config(${heldLink}, _link::pg_catalog.text, true),
                           pg_catalog.set_config('idle_in_transaction_session_timeout', '${holdMillis}', true));
END $switchback$;

CREATE FUNCTION ${code}.holds_gate() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_locks l, LATERAL (SELECT relname, relnamespace FROM pg_class WHERE oid = l.relation OFFSET 0) c
    WHERE l.pid = pg_backend_pid() AND l.mode = 'RowExclusiveLock' AND c.relname = 'gate'
      AND c.relnamespace::regnamespace::text ~ '^"?switchbackgate_');
END $switchback$;

-- A procedure that runs in no block could commit by itself. The port's blocks hold the gate.
-- It also says so, which spares a look at every lock of the server's.
CREATE FUNCTION ${code}.require_block() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF ${code}.is_port() AND current_setting('switchback.at_gate', true) IS DISTINCT FROM 'on' AND NOT ${code}.holds_gate() THEN
    PERFORM ${code}.refuse_unsealed();
  END IF;
END $switchback$;

-- A held cursor is run at commit, which SET CONSTRAINTS cannot bring forward as it would a deferred trigger. Only the seal closes it.
CREATE FUNCTION ${code}.guard_commit() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _ignored text;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_cursors WHERE name = ${guard}) THEN
    _ignored := ${code}.require_block();
    EXECUTE format('DECLARE %I CURSOR WITH HOLD FOR SELECT %s.refuse_unsealed()', ${guard}, ${codeName});
  END IF;
END $switchback$;

-- Notes the keys for the seal. A link that serves alone keeps to the rules while any other of the server's can lose a commit.
CREATE FUNCTION ${code}.hold_written(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _link integer;
  _is_alone boolean;
  _ignored text;
BEGIN
  IF current_setting(${sealedIn}, true) <> '' THEN
    RAISE feature_not_supported USING MESSAGE = 'switchback: a record was written after the transaction was sealed';
  END IF;
  FOR _link, _is_alone IN
    WITH written AS (
      SELECT f.link, f.alone, k.* FROM unnest(_keys) k,
        LATERAL (SELECT link, alone FROM ${move}.fences WHERE slice = ${sliceOfK} OFFSET 0) f
      WHERE NOT f.alone OR (SELECT ${code}.has_mirrored_link())),
    noted AS (
      INSERT INTO ${code}.steps SELECT pg_current_xact_id()::text::bigint, 0, ${keyNames}, false FROM written
      ON CONFLICT DO NOTHING)
    SELECT DISTINCT link, alone FROM written
  LOOP
    _ignored := ${code}.keep_to_link(_link);
  END LOOP;
  IF _link IS NOT NULL AND coalesce(current_setting(${held}, true), '') = '' THEN
    _ignored := CASE WHEN _is_alone THEN ${code}.require_block() ELSE ${code}.guard_commit() END;
  END IF;
END $switchback$;

-- Any other held cursor of this transaction's would be run at the commit, and could fail after the records have landed.
CREATE FUNCTION ${code}.close_guard() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _cursor text;
BEGIN
  FOR _cursor IN SELECT name FROM pg_cursors
                 WHERE starts_with(name, ${anyGuard}) OR is_holdable AND creation_time >= now() LOOP
    IF NOT starts_with(_cursor, ${anyGuard}) THEN
      RAISE feature_not_supported USING HINT = 'Close the cursor first, or declare it in another transaction.',
        MESSAGE = 'switchback: until contract, a transaction that writes the dataset may keep no new cursor WITH HOLD';
    ELSIF _cursor <> ${guard} THEN
      RAISE feature_not_supported USING HINT = 'Use a transaction for each.',
        MESSAGE = 'switchback: until contract, one transaction may not write two datasets that have moved here';
    END IF;
    EXECUTE format('CLOSE %I', _cursor);
  END LOOP;
END $switchback$;

CREATE FUNCTION ${code}.has_written() RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _own bigint := pg_current_xact_id_if_assigned()::text;
BEGIN
  RETURN CASE WHEN _own IS NULL THEN false ELSE EXISTS (SELECT FROM ${code}.steps WHERE xid = _own) END;
END $switchback$;

-- Where all of a database moves, a rollback would lose one. It may have been made under a savepoint.
CREATE FUNCTION ${code}.require_no_large_object() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF EXISTS (SELECT FROM pg_largeobject_metadata WHERE age(xmin) <= 0)
     AND EXISTS (SELECT FROM ${move}.fences WHERE NOT alone) THEN
    RAISE feature_not_supported USING HINT = 'Store it in a bytea column.',
      MESSAGE = 'switchback: until contract no large object can be made, since the old store would not get it';
  END IF;
END $switchback$;

-- A group's application runs its migrations through the port. The old store would have neither what one made nor
-- what is then written there.
CREATE FUNCTION ${code}.require_unaltered(_wrote_others boolean) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.require_only_members() WHERE _wrote_others;
  IF NOT _wrote_others AND current_setting('track_counts')::boolean AND NOT EXISTS (
    SELECT FROM unnest('{pg_class, pg_attribute, pg_depend, pg_constraint, pg_type, pg_enum, pg_proc, pg_trigger}'::regclass[]) id
    WHERE pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id) > 0)
  THEN
    RETURN;
  END IF;
  IF (CASE WHEN ${code}.facts_are_known() THEN ${code}.shape() <> '' ELSE EXISTS (SELECT FROM ${code}.redefined) END) THEN
    RAISE feature_not_supported USING
      MESSAGE = 'switchback: from cutover until contract a group''s schema may not change, since a rollback would lose that',
      HINT = 'Run switchback rollback, make the change, and run amend and cutover. Or make it after contract.';
  END IF;
END $switchback$;

-- For a transaction that has written no record. What it has written elsewhere may rest on any.
CREATE FUNCTION ${code}.require_current(_gaps bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    IF ${movesWhole} THEN
      PERFORM ${code}.require_no_large_object();
    END IF;
    PERFORM ${code}.require_none_missed(${onlyLink}, _gaps) WHERE EXISTS (SELECT FROM ${code}.valid_fences WHERE NOT alone);
    IF ${isGroup} AND FOUND THEN
      PERFORM ${code}.require_unaltered(${code}.has_written_own_tables());
    END IF;
  END IF;
END $switchback$;

-- By the server's counts of its rows. Those include what a savepoint has undone, and leave out a foreign table's.
CREATE FUNCTION ${code}.may_have_written_others() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN EXISTS (
    SELECT FROM ${code}.touched(${code}.catalogs(true) || ${code}.catalogs(false)
                                || '{pg_largeobject, pg_largeobject_metadata, pg_statistic}'::regclass[])
    UNION ALL
    SELECT FROM pg_foreign_table
    UNION ALL
    SELECT FROM ${code}.applications_objects() WHERE CASE WHEN catalog = 'pg_class'::regclass AND ${code}.has_changed_rows(id) THEN EXISTS (
      SELECT FROM pg_class c WHERE c.oid = id AND ${isApplications} AND coalesce(pg_partition_root(c.oid), c.oid) <> ALL (${tables}) OFFSET 0) END);
END $switchback$;

-- Whether its locks tell of a change that the old store's records could not bring back. What it has dropped is no
-- longer in the catalog, and where all of a database moves it can only have been temporary. That is lost with the session anyway.
-- A look at pg_locks stops all of the server's sessions from taking locks, so an everyday commit does without.
CREATE FUNCTION ${code}.has_written_own_tables() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  IF NOT ${code}.may_have_written_others() THEN
    RETURN false;
  END IF;
  RETURN EXISTS (
    SELECT FROM pg_locks l LEFT JOIN LATERAL (SELECT * FROM pg_class WHERE oid = l.relation OFFSET 0) c ON true
    WHERE l.pid = pg_backend_pid() AND l.locktype IN ('relation', 'object')
      -- A session's first temporary table empties the schema that an earlier session left, and locks it for that.
      AND (l.classid, l.objid) IS DISTINCT FROM ('pg_namespace'::regclass::oid, pg_my_temp_schema())
      AND (l.mode = 'AccessExclusiveLock' OR l.mode IN ('RowExclusiveLock', 'ExclusiveLock') AND c.relkind IN ('r', 'f', 'm'))
      -- TRUNCATE locks these with their table. Any other cause is a change that a group refuses.
      AND (${isGroup} AND c.relkind IN ('i', 't', 'S')) IS NOT TRUE
      AND (c.oid IS NULL AND NOT ${movesWhole} OR c.oid = 'pg_largeobject'::regclass
           OR c.relpersistence <> 't'
             AND c.relnamespace::regnamespace::text !~ '^(pg_catalog$|"?switchback(fn|old|new|ix|mv|gate)?_)'
             AND coalesce(pg_partition_root(c.oid), c.oid) <> ALL (${tables})));
END $switchback$;

-- A held commit that is lost is rolled forward, which would drop its other writes. A serializable one may fail at its
-- very end.
CREATE FUNCTION ${code}.must_prepare(_wrote_own_tables boolean) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _role name := coalesce(nullif(current_setting('role'), 'none'), session_user);
  _what text := CASE WHEN current_setting('transaction_isolation') = 'serializable' THEN 'is serializable'
                     WHEN _wrote_own_tables THEN 'also writes other tables' END;
BEGIN
  IF ${isGroup} THEN
    PERFORM ${code}.require_unaltered(_wrote_own_tables);
  END IF;
  IF _what IS NULL THEN
    RETURN false;
  END IF;
  _what := format('switchback: until contract, a transaction that writes the dataset and %s must be prepared', _what);
  IF current_setting('max_prepared_transactions') = '0' THEN
    RAISE feature_not_supported USING MESSAGE = _what,
      HINT = 'Set max_prepared_transactions on the new store''s servers, and restart them.';
  ELSIF NOT pg_has_role(_role, ${mayBecome}) THEN
    -- Only the role that prepared a transaction may finish it.
    RAISE feature_not_supported USING MESSAGE = _what || ', and the agents could not finish one of this role''s',
      HINT = format('In the new store, run GRANT %I TO %I.', _role, current_user);
  END IF;
  RETURN true;
END $switchback$;

CREATE TYPE ${code}.sealing AS (link integer, run bigint, xid bigint, stamps text, prepare_as text, parcel bytea);

-- Gives the id under which it wrote, which is that of the innermost savepoint. The row has no place yet. Serializable
-- writers that sought it by the index would fail each other.
CREATE TYPE ${code}.unplaced AS (writer xid, at tid);
CREATE FUNCTION ${code}.note_unplaced(_link integer, _own bigint, _keys text, OUT _row ${code}.unplaced) LANGUAGE plpgsql AS $switchback$
BEGIN
  INSERT INTO ${move}.journal VALUES (_link, -_own, _keys) RETURNING xmin, ctid INTO _row;
END $switchback$;

-- The end of every seal. If it fails once the slot is taken, the link waits for the resolver. Only the journal's place comes
-- later, since a mark may pass any place but one whose slot its drain has seen.
CREATE FUNCTION ${code}.seal_packed(_link integer, _packed ${code}.parcel, _steps ${code}.step[], _prepares boolean, _gaps bigint)
RETURNS ${code}.sealing LANGUAGE plpgsql AS $switchback$
DECLARE
  _run bigint := (SELECT admitted_at FROM ${move}.links WHERE link = _link);
  _own bigint := pg_current_xact_id()::text;
  -- A lone routed write has no units, and no savepoint.
  _noted ${code}.unplaced := CASE WHEN _packed.units IS NOT NULL THEN ${code}.note_unplaced(_link, _own, _packed.keys) END;
  _innermost bigint := _noted.writer::text;
  -- An error under a savepoint frees only what was locked there. So the slot gets the xid of the innermost one.
  _xid bigint := _own + coalesce(_innermost - _own & 4294967295, 0);
  _parcel bytea := convert_to(_packed::text, getdatabaseencoding()) || '\x00'::bytea
                   || convert_to(coalesce(_steps::text, ''), getdatabaseencoding());
  _hold_millis integer := ${holdMillis} + _packed.size + 2 * coalesce(cardinality(_steps), 0) + length(_parcel) / 2000;
  _sealed ${code}.sealing := ROW(_link, _run, _xid, array_to_string(trim_array(_packed.stamps::bigint[], 1), ',', '0'),
                                CASE WHEN _prepares THEN ${code}.prepared_name(_link, _run, _xid, _hold_millis) END,
                                _parcel);
  _ignored text := concat(
    ${hearWarnings},
    CASE WHEN current_setting('synchronous_commit') = 'off' THEN set_config('synchronous_commit', 'on', true) END,
    -- It frees the rows of a holder that is paused or cut off, once the landing has had its time.
    set_config('idle_in_transaction_session_timeout', _hold_millis::text, true),
    ${code}.take_slot(_link, CASE WHEN _prepares THEN -_xid ELSE _xid END, _gaps));
  _place bigint := ${code}.count_up(${placesName}, _packed.size);
BEGIN
  IF _innermost IS NULL THEN
    INSERT INTO ${move}.journal VALUES (_link, _place, _packed.keys);
  ELSE
    UPDATE ${move}.journal SET place = _place WHERE ctid = _noted.at;
  END IF;
  RETURN _sealed;
END $switchback$;

-- The holder has fired the deferred triggers, which must not run as this function's owner. There is no parcel if there
-- is nothing to land. _lone is the key of a routed write that has changed nothing else, and so has noted nothing.
-- _numbers is a report of the sequences that must land, with or without records.
CREATE FUNCTION ${code}.seal(_gaps bigint, _lone text, _numbers text DEFAULT NULL) RETURNS ${code}.sealing
LANGUAGE plpgsql ${pinned} AS $switchback$
#variable_conflict use_column
DECLARE
  _own bigint := pg_current_xact_id_if_assigned()::text;
  _keys ${code}.key[];
  _steps ${code}.step[];
  _links integer[];
  _packed ${code}.parcel;
  _taken ${code}.taken_steps;
  _wrote_own_tables boolean := false;
  _prepares boolean;
  _ignored text;
BEGIN
  IF _lone <> '' THEN
    _keys := ARRAY[_lone::${code}.key];
    _links := ARRAY[current_setting(${writtenLink})::integer];
  ELSIF (CASE WHEN current_setting('transaction_read_only')::boolean THEN ${code}.has_written() ELSE _own IS NOT NULL END) THEN
    IF ${isGroup} THEN
      _ignored := CASE WHEN ${code}.may_be_large() THEN ${code}.require_portable_steps(_own) END;
      _taken := ${code}.take_steps(_own);
      _keys := _taken.keys;
      _steps := _taken.steps;
      _packed := _taken.packed;
      _links := '{0}';
    ELSE
      WITH taken AS (DELETE FROM ${code}.steps t WHERE t.xid = _own RETURNING t.*)
      SELECT array_agg(ROW(${keyOfK})::${code}.key ORDER BY ${keyOfK}) FILTER (WHERE step = 0),
             array_agg(DISTINCT ${linkOfK}) FILTER (WHERE step = 0),
             array_agg(ROW(step, ROW(${keyOfK}), rekeyed, ended, record)::${code}.step)
               FILTER (WHERE ended OR rekeyed OR step < 0)
      INTO _keys, _links, _steps FROM taken k;
      IF ${onlyLink} IS NULL AND cardinality(_links) = 1 THEN
        _keys := (SELECT _keys FROM ${move}.fences WHERE slice = _links[1] * ${buckets} AND NOT alone);
      END IF;
    END IF;
  END IF;
  IF _keys IS NULL THEN
    _ignored := ${code}.require_current(_gaps);
    RETURN CASE WHEN _numbers IS NOT NULL THEN ${code}.seal_numbers(_numbers) END;
  ELSIF coalesce(_lone, '') = '' THEN
    -- To measure a few records is to read them, so those are measured once they are packed.
    _ignored := concat(${code}.keep_to_link(_links[1]), ${code}.keep_to_link(_links[cardinality(_links)]),
                       CASE WHEN cardinality(_keys) > 16 AND NOT ${isGroup} THEN ${code}.require_portable(_keys) END,
                       ${code}.close_guard());
  END IF;
  _ignored := CASE WHEN ${movesWhole} THEN ${code}.require_no_large_object() END;
  IF (_lone <> '' AND current_setting(${onlyItsRow}, true) = 't') IS NOT TRUE THEN
    _wrote_own_tables := ${code}.has_written_own_tables();
  END IF;
  _prepares := ${code}.must_prepare(_wrote_own_tables);
  IF _packed.size IS NULL THEN
    _packed := ${code}.pack(_links[1], _keys, CASE WHEN coalesce(_lone, '') = '' THEN array_fill(_own, ARRAY[cardinality(_keys)]) END);
  END IF;
  _ignored := CASE WHEN octet_length(_packed.records) > ${unitBytes} THEN ${code}.require_portable(_keys) END;
  _packed.sequences := coalesce(_numbers, _packed.sequences);
  RETURN ${code}.seal_packed(_links[1], _packed, _steps, _prepares, _gaps);
END $switchback$;

-- An agent's last statement. A lone write that has packed itself has also pinned the session's settings.
CREATE FUNCTION ${code}.seal_held() RETURNS ${code}.sealing LANGUAGE plpgsql AS $switchback$
DECLARE
  _gaps bigint := pg_catalog.current_setting(${held});
  _packed pg_catalog.text := pg_catalog.current_setting(${packed}, true);
BEGIN
  IF ${hasBlocks} THEN
    PERFORM ${code}.require_in_blocks(${code}.used_sequences());
  END IF;
  RETURN CASE WHEN _packed OPERATOR(pg_catalog.<>) ''
    THEN ${code}.seal_packed(pg_catalog.current_setting(${writtenLink})::integer, _packed::${code}.parcel, NULL,
                             false, _gaps)
    ELSE ${code}.seal(_gaps, pg_catalog.current_setting(${lone}, true)) END;
END $switchback$;

-- The port's statements. They run in the application's session.
CREATE OR REPLACE FUNCTION ${sql}.seal(_gaps bigint, _pass text, OUT link text, OUT run text, OUT xid text,
                                       OUT stamps text, OUT prepare_as text, OUT parcel bytea)
LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
DECLARE
  -- No old shard draws again once a link is alone, and that link's sessions must not wait for another's.
  _numbers text := CASE WHEN NOT ${hasSequences} THEN NULL
                        WHEN NOT EXISTS (SELECT FROM ${move}.fences WHERE alone) THEN ${code}.untold_numbers() END;
BEGIN
  IF pg_current_xact_id_if_assigned() IS NULL AND _numbers IS NULL THEN
    RETURN;
  END IF;
  IF NOT EXISTS (SELECT FROM ${move}.pass WHERE pass = _pass)
     AND NOT EXISTS (SELECT FROM ${move}.former_pass WHERE pass = _pass AND now() < begun_before)
     AND (_numbers IS NOT NULL OR ${code}.has_written()) THEN
    RAISE insufficient_privilege USING MESSAGE = 'switchback: only a router''s SQL port may seal a transaction';
  END IF;
  IF current_setting('transaction_isolation') NOT LIKE 'read%committed' THEN
    PERFORM ${code}.require_no_rewrite(tables, true) FROM ${state}.state;
  END IF;
  PERFORM ${code}.require_two_copies(coalesce(${code}.written_catalog(), ${code}.changed_part()));
  SELECT * INTO link, run, xid, stamps, prepare_as, parcel FROM ${code}.seal(_gaps, NULL, _numbers);
END $switchback$;

CREATE OR REPLACE FUNCTION ${sql}.unseal() RETURNS void LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
BEGIN
  PERFORM ${code}.unseal();
END $switchback$;

CREATE OR REPLACE FUNCTION ${sql}.may_commit(_gaps bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
BEGIN
  IF ${code}.has_written() THEN
    RAISE SQLSTATE 'SB002' USING MESSAGE = 'switchback: the transaction must be sealed';
  END IF;
  PERFORM ${code}.require_two_copies(coalesce(${code}.written_catalog(), ${code}.changed_part())), ${code}.require_current(_gaps);
END $switchback$;

-- Goes ahead of a statement that reads. One snapshot cannot come to show more, and a writer may hold a row that the
-- resolver needs, so neither waits.
CREATE OR REPLACE FUNCTION ${sql}.outwait_orphans(_links integer[]) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $switchback$
DECLARE
  _link integer;
BEGIN
  -- Or this transaction's writes of the catalogs would count against the next one, in move_catalogs.sql.
  PERFORM pg_stat_force_next_flush(), set_config('switchback.first_link', _links[1]::text, false);
  IF current_setting('transaction_isolation') NOT LIKE 'read%committed' THEN
    RETURN;
  END IF;
  FOREACH _link IN ARRAY _links LOOP
    WHILE ${code}.has_orphan(_link) LOOP
      IF clock_timestamp() > statement_timestamp() + interval '3 s' THEN
        PERFORM ${code}.require_no_orphan(_link);
      END IF;
      PERFORM ${code}.require_none_missed(_link, ${code}.gaps(_link)) WHERE pg_current_xact_id_if_assigned() IS NOT NULL;
      PERFORM pg_sleep(0.01);
    END LOOP;
  END LOOP;
END $switchback$;

-- For the first statement of a block that has begun earlier. If it fails, the port waits in a transaction of its own and begins again.
CREATE OR REPLACE FUNCTION ${sql}.require_no_orphans(_links integer[]) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET jit = off AS $switchback$
BEGIN
  PERFORM pg_stat_force_next_flush(), ${code}.require_no_orphan(link) FROM unnest(_links) link;
END $switchback$;
GRANT EXECUTE ON FUNCTION ${sql}.seal, ${sql}.unseal, ${sql}.may_commit, ${sql}.outwait_orphans, ${sql}.require_no_orphans TO PUBLIC;

-- name: begin_held
SELECT ${code}.begin_held(?)

-- name: seal_held
SET CONSTRAINTS ALL IMMEDIATE;
SELECT * FROM ${code}.seal_held()
