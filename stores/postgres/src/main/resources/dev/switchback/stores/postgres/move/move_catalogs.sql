-- After cutover a seal lands records and nothing else. So the port may commit no change of a catalog that a rollback
-- would lose, nor one that has changed rows behind our triggers.

-- name: functions
-- A catalog that is not named here holds only what lasts, so any write of it is refused. Those that the facts describe
-- are also written for temporary objects, TRUNCATE and REFRESH, and by DDL that changes nothing.
CREATE FUNCTION ${code}.catalogs(_described boolean) RETURNS regclass[] LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN ARRAY(
    SELECT oid::regclass FROM pg_class
    WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r' AND oid < 16384
      AND relname NOT IN ('pg_statistic', 'pg_statistic_ext_data', 'pg_largeobject', 'pg_largeobject_metadata')
      AND _described = (relname IN (
        'pg_aggregate', 'pg_attrdef', 'pg_attribute', 'pg_class', 'pg_constraint', 'pg_depend', 'pg_description',
        'pg_enum', 'pg_index', 'pg_inherits', 'pg_partitioned_table', 'pg_policy', 'pg_proc', 'pg_rewrite',
        'pg_sequence', 'pg_shdepend', 'pg_statistic_ext', 'pg_trigger', 'pg_type')));
END $switchback$;

CREATE FUNCTION ${code}.has_changed_rows(_table oid) RETURNS boolean
RETURN pg_stat_get_xact_tuples_inserted(_table) + pg_stat_get_xact_tuples_updated(_table) + pg_stat_get_xact_tuples_deleted(_table) > 0;

-- Those that the transaction may have written. The server also counts what a savepoint has undone.
CREATE FUNCTION ${code}.touched(_catalogs regclass[]) RETURNS SETOF regclass LANGUAGE sql STABLE AS $switchback$
  SELECT id FROM unnest(_catalogs) id
  WHERE ${code}.has_changed_rows(id) OR (SELECT NOT current_setting('track_counts')::boolean)
$switchback$;

-- Of a row that this transaction sees. It sees no other's that is still in progress.
CREATE FUNCTION ${code}.is_own_row(_xmin xid) RETURNS boolean LANGUAGE sql AS $switchback$
  SELECT CASE WHEN age(_xmin) > 0 THEN false
              ELSE ${code}.status_of(pg_current_xact_id()::text::bigint
                     + (_xmin::text::bigint - pg_current_xact_id()::text::bigint & 4294967295)) = 'in progress' END
$switchback$;

CREATE FUNCTION ${code}.written_catalog() RETURNS text LANGUAGE plpgsql AS $switchback$
DECLARE
  _catalog regclass;
  _is_written boolean;
BEGIN
  FOR _catalog IN SELECT * FROM ${code}.touched(${code}.catalogs(false)) LOOP
    IF pg_stat_get_xact_tuples_deleted(_catalog) > 0 OR NOT has_table_privilege(_catalog, 'SELECT') THEN
      _is_written := current_setting('track_counts');
    ELSE
      EXECUTE format('SELECT EXISTS (SELECT FROM %s WHERE %s.is_own_row(xmin) %s)', _catalog, ${codeName},
                     CASE WHEN _catalog = 'pg_namespace'::regclass THEN 'AND nspname !~ ''^pg_(toast_)?temp_''' END)
      INTO _is_written;
    END IF;
    IF _is_written THEN
      RETURN format('the catalog %s', _catalog);
    END IF;
  END LOOP;
  RETURN NULL;
END $switchback$;

-- The last look may be older than another session's change. So a table counts only if this transaction has locked it
-- as DDL does.
CREATE FUNCTION ${code}.bypassed_table() RETURNS text LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN (
    SELECT format('the triggers, partitions or columns of %s', c.oid::regclass) FROM pg_class c
    WHERE c.oid = ANY (ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()
                               AND mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock')))
      AND c.relkind IN ('r', 'p') AND coalesce(pg_partition_root(c.oid), c.oid) = ANY (${tables})
      AND (EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid AND ${code}.is_own_row(xmin))
        OR EXISTS (SELECT FROM pg_trigger
                   WHERE tgrelid = c.oid AND tgname LIKE '%switchback\_%' AND ${code}.is_own_row(xmin))
        OR EXISTS (SELECT FROM ${code}.known WHERE kind = 'capture' AND holder = c.oid::regclass::text
                     AND pg_stat_get_xact_tuples_deleted('pg_trigger'::regclass) > 0
                     AND mark IS DISTINCT FROM ${code}.capture_mark(c.oid))
        OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND ${code}.is_own_row(xmin)))
    LIMIT 1);
END $switchback$;

-- Whatever the facts say: they may lack a kind of part, and two tables that are alike can swap names. A new name
-- writes the row type. Only a table's own rules and triggers, and a view's query, may be made again as they were.
CREATE FUNCTION ${code}.altered_relation() RETURNS text LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN (
    SELECT c.oid::regclass::text FROM pg_class c
    WHERE c.oid = ANY (ARRAY(
        SELECT attrelid FROM pg_attribute WHERE attrelid >= 16384 AND ${code}.is_own_row(xmin)
        UNION SELECT typrelid FROM pg_type WHERE oid >= 16384 AND ${code}.is_own_row(xmin)
        -- This lock tells an index's new name or options from a rebuild.
        UNION SELECT oid FROM pg_class JOIN pg_locks ON relation = oid AND pid = pg_backend_pid()
              WHERE mode = 'ShareUpdateExclusiveLock' AND relkind IN ('i', 'I') AND ${code}.is_own_row(xmin)
        UNION (SELECT tgrelid FROM pg_trigger g WHERE ${code}.is_own_row(xmin)
                 AND tgenabled IS DISTINCT FROM (SELECT tgenabled FROM pg_trigger WHERE oid = g.tgparentid)
               UNION SELECT conrelid FROM pg_constraint WHERE ${code}.is_own_row(xmin)
               UNION SELECT polrelid FROM pg_policy WHERE ${code}.is_own_row(xmin)
               UNION SELECT ev_class FROM pg_rewrite WHERE rulename <> '_RETURN' AND ${code}.is_own_row(xmin)
               EXCEPT SELECT unnest(${tables})::oid)))
      AND c.relpersistence <> 't' AND c.relnamespace::regnamespace::text !~ '^(pg_|"?switchback[a-z]*_)'
      AND (${movesWhole} OR coalesce(pg_partition_root(c.oid), c.oid) = ANY (${tables}))
    LIMIT 1);
END $switchback$;

CREATE FUNCTION ${code}.changed_definition() RETURNS text LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN (
    WITH present AS MATERIALIZED (SELECT * FROM ${code}.facts() WHERE definition IS NOT NULL)
    SELECT holder FROM present p
      FULL JOIN (SELECT * FROM ${code}.known WHERE definition IS NOT NULL) k USING (holder, kind, name, definition)
    WHERE (p.holder IS NULL OR k.holder IS NULL)
      AND (holder, kind, name) IN (SELECT holder, kind, name FROM ${code}.redefined)
    LIMIT 1);
END $switchback$;

-- Of what moves.
CREATE FUNCTION ${code}.changed_part() RETURNS text LANGUAGE plpgsql AS $switchback$
DECLARE
  _changed text;
BEGIN
  IF EXISTS (SELECT FROM ${code}.touched(${code}.catalogs(true))) THEN
    _changed := ${code}.altered_relation();
    IF _changed IS NULL AND NOT ${code}.facts_are_known() THEN
      _changed := coalesce(${code}.changed_definition(), ${code}.bypassed_table());
    END IF;
  END IF;
  RETURN _changed;
END $switchback$;

CREATE FUNCTION ${code}.require_two_copies(_changed text) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF (CASE WHEN _changed IS NOT NULL THEN EXISTS (SELECT FROM ${code}.valid_fences WHERE NOT alone) END) THEN
    RAISE feature_not_supported USING
      MESSAGE = 'switchback: from cutover until contract the schema may not change, since a rollback would lose that',
      DETAIL = format('The transaction has changed %s.', _changed),
      HINT = 'Run switchback rollback, make the change, and run amend and cutover. Or make it after contract.'
             ' To write without a trigger of your own, disable that one by its name.';
  END IF;
  -- Another session may have turned our triggers off.
  IF pg_current_xact_id_if_assigned() IS NOT NULL AND ${code}.may_have_passed_triggers() THEN
    PERFORM ${code}.require_watched_writes() WHERE EXISTS (SELECT FROM ${code}.valid_fences WHERE NOT alone);
  END IF;
END $switchback$;
