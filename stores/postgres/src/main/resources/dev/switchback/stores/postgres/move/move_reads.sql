-- While the new store is down, the last writes before that stay unsettled, and nobody may be shown them. These tell the
-- SQL port that a transaction cannot have met one, so that its results need not wait. In doubt they say that it has.

-- name: functions
-- Null if there are too many to go through.
CREATE FUNCTION ${code}.unsettled_keys(_links integer[]) RETURNS ${code}.key[] LANGUAGE plpgsql AS $switchback$
DECLARE
  _own bigint := coalesce(pg_current_xact_id_if_assigned()::text::bigint, -1);
  _keys ${code}.key[] := ARRAY(
    SELECT ROW(${keyNames})::${code}.key
    FROM (SELECT id, ${code}.oldest_poster(id) AS oldest FROM unnest(_links) id OFFSET 0) l,
      LATERAL (SELECT * FROM ${move}.outbox WHERE link + 0 = l.id AND poster >= l.oldest ORDER BY poster OFFSET 0) e
    WHERE xid <> _own LIMIT ${tiedEntries});
BEGIN
  RETURN CASE WHEN cardinality(_keys) < ${tiedEntries} THEN _keys END;
END $switchback$;

-- The tables with their partitions and indexes. pg_partition_tree would lock them, and its callers take a lock for a read.
CREATE FUNCTION ${code}.relations_of(_tables regclass[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _parts oid[] := ARRAY(
    WITH RECURSIVE parts(id) AS (SELECT unnest(_tables::oid[]) UNION ALL SELECT inhrelid FROM parts JOIN pg_inherits ON inhparent = id) TABLE parts);
BEGIN
  RETURN _parts || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = ANY (_parts));
END $switchback$;

CREATE FUNCTION ${code}.unsettled_relations(_links integer[]) RETURNS oid[] LANGUAGE plpgsql AS $switchback$
DECLARE
  _keys ${code}.key[] := ${code}.unsettled_keys(_links);
BEGIN
  RETURN ${code}.relations_of(CASE WHEN _keys <> '{}' THEN ${tablesOfKeys}::regclass[] ELSE ${tables} END);
END $switchback$;

-- Whether this transaction has run DDL, and has neither read nor written a table that has an unsettled write. It must not
-- wait for such a write, since its locks may keep the agents from reading that.
CREATE FUNCTION ${code}.has_only_altered(_links integer[]) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NULL THEN
    RETURN false;
  ELSIF NOT EXISTS (
    SELECT FROM unnest('{pg_class, pg_attribute, pg_constraint, pg_depend}'::regclass[]) id
    WHERE pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id) > 0)
  THEN
    RETURN false;
  END IF;
  RETURN NOT ${code}.has_used_unsettled_rows(_links);
END $switchback$;

CREATE FUNCTION ${code}.has_used_unsettled_rows(_links integer[]) RETURNS boolean LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _used oid[] := ARRAY(SELECT relation FROM pg_lock_status() WHERE pid = pg_backend_pid() AND locktype = 'relation'
                         AND mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock'));
BEGIN
  RETURN EXISTS (SELECT FROM unnest(${code}.unsettled_relations(_links)) id
                 WHERE id = ANY (_used) OR pg_stat_get_xact_numscans(id) + pg_stat_get_xact_blocks_fetched(id) > 0);
END $switchback$;

-- A savepoint that is rolled back gives up its locks, and a parallel worker counts its scans by itself, so neither would do alone.
CREATE FUNCTION ${code}.has_used_any(_relations oid[]) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN NOT current_setting('track_counts')::boolean
      OR EXISTS (SELECT FROM unnest(_relations) id WHERE pg_stat_get_xact_numscans(id) > 0)
      OR EXISTS (SELECT FROM pg_lock_status()
                 WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode <> 'SIReadLock' AND relation = ANY (_relations));
END $switchback$;

-- Whether this transaction has used a table that has an unsettled write.
CREATE OR REPLACE FUNCTION ${sql}.met_unsettled_table(_links integer[]) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
BEGIN
  IF ${code}.has_untold_numbers() OR ${code}.may_be_ahead(_links) THEN
    RETURN true;
  ELSIF NOT ${code}.has_unsettled(_links) THEN
    RETURN false;
  END IF;
  RETURN ${code}.has_used_any(${code}.unsettled_relations(_links));
END $switchback$;

-- A row, a page of a table or an index, or all of one. Those parts that it lacks are null.
CREATE TYPE ${code}.spot AS (relation oid, page integer, tuple smallint);

-- What a serializable transaction has read, and where it has looked in vain. Null for one that keeps no such account.
CREATE FUNCTION ${code}.spots_read() RETURNS ${code}.spot[] LANGUAGE plpgsql AS $switchback$
BEGIN
  IF current_setting('transaction_isolation') <> 'serializable' OR current_setting('transaction_read_only')::boolean THEN
    RETURN NULL;
  END IF;
  -- Those of the session's earlier transactions may still be there.
  RETURN ARRAY(
    WITH own AS (SELECT * FROM pg_lock_status() WHERE pid = pg_backend_pid())
    SELECT ROW(relation, page, tuple)::${code}.spot FROM own
    WHERE mode = 'SIReadLock' AND virtualtransaction IN (SELECT virtualtransaction FROM own WHERE mode <> 'SIReadLock'));
END $switchback$;

-- Leaves those for met_unsettled_row.
CREATE OR REPLACE FUNCTION ${sql}.keep_spots() RETURNS void LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
BEGIN
  PERFORM set_config('switchback.spots', coalesce(${code}.spots_read()::text, ''), false);
END $switchback$;

-- In a serializable transaction of its own, it reads the unsettled records, and compares the spots of that with the
-- ones that were kept. The records' earlier values are gone, so a search by anything but the key may have missed one.
CREATE OR REPLACE FUNCTION ${sql}.met_unsettled_row(_links integer[]) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER ${pinned} SET lock_timeout = '250ms' AS $switchback$
DECLARE
  _read ${code}.spot[] := nullif(current_setting('switchback.spots', true), '');
  _keys ${code}.key[] := ${code}.unsettled_keys(_links);
  _tables regclass[] := ${tablesOfKeys};
  -- Or these scans would count against the session's next transaction.
  _ignored text := pg_stat_force_next_flush();
  _none_deleted boolean;
  _written ${code}.spot[];
BEGIN
  IF EXISTS (SELECT FROM ${move}.fences WHERE link = ANY (_links) AND NOT authority) THEN
    -- A mirror's writes have no entry that would name their records.
    RETURN true;
  ELSIF _read IS NULL OR (_keys <> '{}') IS NOT TRUE THEN
    RETURN ${code}.has_unsettled(_links);
  END IF;
  _none_deleted := (SELECT count(r.${firstKeyField}) FROM unnest(${code}.load_old(_keys)) r) = cardinality(_keys);
  _written := ${code}.spots_read();
  RETURN _written IS NULL OR EXISTS (
    SELECT FROM unnest(_read) r JOIN unnest(${code}.relations_of(_tables)) id ON id = r.relation
      LEFT JOIN pg_index i ON i.indexrelid = r.relation
    WHERE r.page IS NULL
       OR i.indexrelid <> ALL (SELECT relation FROM unnest(_written))
       OR EXISTS (SELECT FROM unnest(_written) w WHERE w.relation = r.relation
                    AND (w.page = r.page AND w.tuple = r.tuple) IS NOT FALSE)
          -- A search by the key that comes to a record's place finds its row, unless that is gone.
          AND (_none_deleted AND i.indisunique AND i.indexprs IS NULL
               AND CASE WHEN ${isGroup} THEN i.indisprimary
                        ELSE i.indrelid = _tables[1] AND i.indnkeyatts = cardinality(${code}.parts_of(_keys[1])) END)
              IS NOT TRUE);
END $switchback$;

CREATE FUNCTION ${code}.words_in(_text text) RETURNS text[] IMMUTABLE
RETURN array_remove(regexp_split_to_array(lower(_text COLLATE "C"), '[\x01-\x2f:-@[-^`{-\x7f]+'), '');

-- The views, tables with policies and functions that these words may name, as far as a volatile function may lie behind them.
CREATE FUNCTION ${code}.named_by(_words text[], OUT kind text, OUT id oid) RETURNS SETOF record LANGUAGE sql STABLE AS $switchback$
  SELECT 'relid', oid FROM pg_class WHERE (relkind IN ('v', 'f') OR relrowsecurity) AND ${code}.words_in(relname) <@ _words
  UNION ALL SELECT 'funcid', oid FROM pg_proc
  WHERE (provolatile = 'v' OR oid >= 16384) AND prorettype <> 'trigger'::regtype AND 'internal'::regtype <> ALL (proargtypes)
    AND pronamespace::regnamespace::text !~ '^"?switchback' AND ${code}.words_in(proname) <@ _words
$switchback$;

-- Whether a second run of this SQL might show: it can reach a volatile function, by its name or through a view, a
-- policy, an operator, a cast or another function's text.
CREATE OR REPLACE FUNCTION ${sql}.may_have_effect(_sql text) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
DECLARE
  _words text[] := ${code}.words_in(_sql);
BEGIN
  IF 'execute' = ANY (_words) THEN
    _sql := concat_ws(' ', _sql, (SELECT string_agg(statement, ' ') FROM pg_prepared_statement()
                                  WHERE ${code}.words_in(name) <@ _words));
    _words := ${code}.words_in(_sql);
  END IF;
  RETURN _words && '{notify,do,call,copy}' OR _sql ~* 'u&"' OR EXISTS (
    WITH RECURSIVE reached(kind, id) AS (
      SELECT kind COLLATE "C", id FROM ${code}.named_by(_words)
      UNION SELECT 'funcid', oprcode FROM pg_operator WHERE oid >= 16384 AND strpos(_sql, oprname) > 0
      UNION SELECT 'funcid', castfunc FROM pg_cast WHERE oid >= 16384
      UNION
      SELECT behind.* FROM reached r, LATERAL (
        SELECT named[1] COLLATE "C", named[2]::oid
        FROM (SELECT ev_action::text FROM pg_rewrite WHERE r.kind = 'relid' AND ev_class = r.id AND ev_type = '1'
              UNION ALL SELECT polqual::text FROM pg_policy WHERE r.kind = 'relid' AND polrelid = r.id
              UNION ALL SELECT prosqlbody::text FROM pg_proc WHERE r.kind = 'funcid' AND oid = r.id AND oid >= 16384) t(tree),
          regexp_matches(tree, '(relid|funcid) (\d+)', 'g') named
        UNION ALL
        SELECT named.kind COLLATE "C", named.id
        FROM (SELECT prosrc FROM pg_proc JOIN pg_language l ON l.oid = prolang
              WHERE r.kind = 'funcid' AND pg_proc.oid = r.id AND r.id >= 16384 AND lanname NOT IN ('c', 'internal') OFFSET 0) body,
          ${code}.named_by(${code}.words_in(prosrc)) named) behind)
    SELECT FROM reached
    WHERE CASE kind WHEN 'relid' THEN (SELECT relkind = 'f' FROM pg_class WHERE oid = id)
                    ELSE (SELECT provolatile = 'v' FROM pg_proc WHERE oid = id) END);
END $switchback$;

GRANT EXECUTE ON FUNCTION
  ${sql}.met_unsettled_table, ${sql}.keep_spots, ${sql}.met_unsettled_row, ${sql}.may_have_effect TO PUBLIC;
