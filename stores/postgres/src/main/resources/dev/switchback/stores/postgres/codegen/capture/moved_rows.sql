-- Capturing a row that moves to another partition.
--
-- The server deletes it from one and inserts it into the other. After an UPDATE the transition tables show it as
-- updated. After a MERGE they show it as deleted and inserted, to triggers that fire only if the MERGE has those actions
-- too. So while a statement may update a partitioned table, row triggers capture each row that leaves a partition, and
-- from then on each that arrives. An upsert deletes nothing, and so pays for none.
--
-- The setting ${updating} has an entry for each such statement, the innermost first: its table, its depth among
-- triggers, and whether a row has left, or else that it is a plain UPDATE, which needs no row triggers.
-- Any other statement fails if its entry is gone at its end.
--
-- A writer can take the entry away and put it back. So a row that leaves with none, in a statement that may be a MERGE,
-- is a stray: it is captured all the same, and so is the next row that arrives. The server runs none of the writer's
-- expressions between the two halves of a move.

-- name: ends_a_move
-- Whether the trigger's row came from another partition. That is settled when the trigger is queued, since the writer's
-- code can run before it fires. A stray that has left by then has no other half to come, so its note is forgotten.
CREATE FUNCTION ${code}.ends_a_move(_trigger name, _table oid) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  IF _trigger = 'switchback_moved_stray_delete' THEN
    PERFORM set_config(${updating}, replace(current_setting(${updating}),
      format('<%s %s stray>', pg_partition_root(_table)::oid, pg_trigger_depth()), ''), true);
  END IF;
  RETURN _trigger IN ('switchback_moved_insert', 'switchback_moved_stray_insert');
END $switchback$;

-- name: functions
CREATE FUNCTION ${code}.follow_update() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $switchback$
DECLARE
  _entries text := concat(current_setting(${updating}, true));
  _table oid := pg_partition_root(TG_RELID);
  _depth integer := pg_trigger_depth();
  _callers text;
  _plain boolean;
  _entry text;
BEGIN
  -- No trigger is told whether its statement is a MERGE. It cannot be one if no function runs it, and the client's
  -- text neither has that word nor runs a prepared statement. Any doubt only has a row captured twice.
  GET DIAGNOSTICS _callers = PG_CONTEXT;
  _plain := strpos(_callers, chr(10)) = 0 AND current_query() COLLATE "C" !~* 'merge|execute';
  IF TG_WHEN = 'BEFORE' THEN
    -- An earlier statement's stray was only deleted.
    _entries := replace(_entries, format('<%s %s stray>', _table, _depth), '');
    _entries := format('<%s %s%s>%s', _table, _depth, CASE WHEN _plain THEN ' plain' END, _entries);
  ELSE
    -- A foreign key's action begins inside the server's trigger, and ends with the statement around it. If that is one
    -- of ours on the same table, nothing has made an entry.
    _entry := format('<%s (%s|%s)( left%s)?>', _table, _depth, _depth + 1, CASE WHEN _plain THEN '| plain' END);
    IF NOT _plain AND _entries !~ _entry
       AND (current_setting('switchback.storing', true) = (_depth - 1)::text AND ${code}.may_store(CURRENT_USER)) IS NOT TRUE
    THEN
      RAISE object_not_in_prerequisite_state USING
        MESSAGE = format('switchback: the setting %s was changed during a write to %I', ${updating}, TG_TABLE_NAME),
        HINT = 'Leave it alone until the statement ends. RESET ALL changes it too.';
    END IF;
    _entries := regexp_replace(_entries, _entry, '');
  END IF;
  _entries := set_config(${updating}, _entries, true);
  RETURN NULL;
END $switchback$;

-- The condition of both row triggers, which the server asks as it writes the row.
CREATE FUNCTION ${code}.may_be_moving(_table regclass, _leaves boolean) RETURNS boolean LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $switchback$
DECLARE
  _entries text := current_setting(${updating});
  _entry text := format('<%s %s', pg_partition_root(_table)::oid, pg_trigger_depth() + 1);
BEGIN
  IF _leaves THEN
    _entries := set_config(${updating}, regexp_replace(_entries, _entry || '( left)?>', _entry || ' left>'), true);
  END IF;
  RETURN strpos(_entries, _entry || ' left>') > 0;
END $switchback$;
GRANT EXECUTE ON FUNCTION ${code}.may_be_moving TO PUBLIC;

-- Judged by the innermost statement's text, which no setting changes. A function in SQL shows none, and leaves doubt.
-- No statement begins after "at", where the stack names PL/pgSQL's EXECUTE. IMMUTABLE has it asked once for a statement.
CREATE FUNCTION ${code}.may_be_merge() RETURNS boolean LANGUAGE plpgsql IMMUTABLE
SET search_path = pg_catalog, pg_temp AS $switchback$
DECLARE
  _callers text;
BEGIN
  GET DIAGNOSTICS _callers = PG_CONTEXT;
  RETURN (CASE WHEN strpos(_callers, chr(10)) = 0 THEN current_query()
               WHEN starts_with(split_part(_callers, chr(10), 2), 'SQL statement "') THEN _callers END
          COLLATE "C" ~* '[[:<:]](merge|(?<! at )execute)[[:>:]]') IS NOT FALSE AND current_query() IS NOT NULL;
END $switchback$;

CREATE FUNCTION ${code}.is_stray(_table regclass, _leaves boolean) RETURNS boolean LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $switchback$
DECLARE
  _entries text := concat(current_setting(${updating}, true));
  _entry text := format('<%s %s', pg_partition_root(_table)::oid, pg_trigger_depth() + 1);
  _stray text := _entry || ' stray>';
  _is_stray boolean := CASE WHEN _leaves THEN strpos(_entries, _entry || ' left>') = 0
                            ELSE strpos(_entries, _stray) > 0 END;
BEGIN
  IF _is_stray THEN
    _entries := set_config(${updating}, concat(replace(_entries, _stray, ''), CASE WHEN _leaves THEN _stray END), true);
  END IF;
  RETURN _is_stray;
END $switchback$;
GRANT EXECUTE ON FUNCTION ${code}.may_be_merge, ${code}.is_stray TO PUBLIC;

-- name: stray_leaves
${code}.may_be_merge() AND ${notStoring} AND ${code}.is_stray(${tableName}, true)

-- name: stray_arrives
pg_catalog.strpos(pg_catalog.current_setting(${updating}, true), 'stray') OPERATOR(pg_catalog.>) 0
AND ${code}.is_stray(${tableName}, false)

-- name: leaves
pg_catalog.current_setting(${updating}, true) OPERATOR(pg_catalog.<>) '' AND ${code}.may_be_moving(${tableName}, true)

-- name: arrives
pg_catalog.strpos(pg_catalog.current_setting(${updating}, true), 'left') OPERATOR(pg_catalog.>) 0
AND ${code}.may_be_moving(${tableName}, false)

-- name: if_known
-- The triggers may be armed again while the functions are still an earlier release's.
DO $switchback$ BEGIN
  IF to_regproc(${codeName} || '.${needed}') IS NOT NULL THEN
    EXECUTE ${triggers};
  END IF;
END $switchback$;
