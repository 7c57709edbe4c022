-- What the new store asks of a transaction until contract. The old store judges it after its commit, so it must be one that can be
-- carried there as a whole and by itself, and undone as a whole.

-- name: functions
-- _writer is 'sql', 'routed', or 'group' for the routed writes of several clients, each of which must be undone alone.
CREATE FUNCTION ${code}.begin_undoable(_writer text) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM set_config(${writer}, _writer, true), set_config(${tiesBefore}, ${code}.ties()::text, true),
          set_config(${markBefore}, ${code}.undone_mark()::text, true);
END $switchback$;

-- Each link is judged by an old shard of its own. In the old store a routed write may reach another, and then waits for that one too.
CREATE FUNCTION ${code}.keep_to_link(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF current_setting(${writtenLink}, true) NOT IN ('', _link::text) THEN
    IF ${isOld} THEN
      PERFORM ${code}.warn_of_reach((parse_ident(${codeName}))[1], pg_current_xact_id());
      RETURN;
    END IF;
    RAISE feature_not_supported USING MESSAGE = 'switchback: until contract, one transaction may not write records of two of the old store''s shards',
      HINT = 'Use a transaction for each.';
  END IF;
  PERFORM set_config(${writtenLink}, _link::text, true);
END $switchback$;

-- Of a record's unsettled writes the old store would see only the last, and answer for all. The agent tries again, after this pause.
CREATE FUNCTION ${code}.require_settled(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF EXISTS (SELECT FROM unnest(_keys) k, LATERAL (SELECT FROM ${move}.outbox t WHERE t.link = ${linkOfK} AND ${versionMatches}
                                                   AND t.xid <> pg_current_xact_id()::text::bigint OFFSET 0) unsettled) THEN
    PERFORM pg_sleep(0.005);
    RAISE lock_not_available USING MESSAGE = 'an earlier write of the record has yet to settle';
  END IF;
END $switchback$;

-- Whether these entries of the outbox have gone in time, by being settled or undone.
CREATE FUNCTION ${code}.await_entries(_awaited tid[], _patience interval) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _began timestamptz := clock_timestamp();
BEGIN
  WHILE EXISTS (SELECT FROM ${move}.outbox WHERE ctid = ANY (_awaited)) LOOP
    -- The undoing may itself wait for a row that this transaction has locked.
    IF clock_timestamp() > _began + _patience THEN
      RETURN false;
    END IF;
    PERFORM pg_sleep(0.001);
  END LOOP;
  RETURN true;
END $switchback$;

-- The functions of the user's triggers on the dataset's tables.
CREATE FUNCTION ${code}.users_triggers() RETURNS SETOF oid LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN QUERY
  SELECT g.tgfoid FROM unnest(${tables}::oid[]) t(relation), LATERAL (SELECT t.relation UNION SELECT relid FROM pg_partition_tree(t.relation)) part,
    LATERAL (SELECT tgfoid FROM pg_trigger WHERE tgrelid = part.relation AND NOT tgisinternal AND tgenabled <> 'D' AND tgname !~ 'switchback(ix)?_' OFFSET 0) g;
END $switchback$;

-- Whether some trigger of the user's may read other records: it names their tables or a view, makes up a statement, or calls a function of theirs.
CREATE FUNCTION ${code}.triggers_may_read() RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN EXISTS (
    SELECT FROM ${code}.users_triggers() g(tgfoid), LATERAL (SELECT prosrc FROM pg_proc WHERE oid = g.tgfoid OFFSET 0) f
    WHERE EXISTS (
      SELECT FROM regexp_matches(prosrc, '(?:"([^"]+)"|([\w$]+))(\s*\()?', 'g') found(parts), coalesce(parts[1], lower(parts[2])) word
      WHERE word = 'execute'
         OR EXISTS (SELECT FROM pg_class WHERE relname = word::name AND oid >= 16384
                      AND (relkind = 'v' OR coalesce(pg_partition_root(oid), oid) = ANY (${tables})) OFFSET 0)
         OR parts[3] IS NOT NULL AND EXISTS (SELECT FROM pg_proc WHERE proname = word::name AND oid >= 16384 OFFSET 0)));
END $switchback$;

-- A trigger fires only in this store, so the old one cannot judge what it made of a write that is then undone. A routed write therefore
-- commits only once all that its triggers may have read of its link has settled. The agent tries again.
CREATE FUNCTION ${code}.require_reads_settled(k ${code}.key) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _link integer := ${linkOfK};
  _mark bigint := current_setting(${markBefore});
  _awaited tid[];
BEGIN
  IF NOT ${code}.triggers_may_read() THEN
    RETURN;
  ELSIF current_setting(${writer}) = 'group' THEN
    RAISE lock_not_available USING MESSAGE = 'a write whose triggers read records needs a transaction of its own';
  END IF;
  _awaited := ARRAY(SELECT ctid FROM ${move}.outbox WHERE link = _link AND xid % ${wide} <> pg_current_xact_id()::text::bigint);
  IF NOT ${code}.await_entries(_awaited, '150 ms') THEN
    PERFORM pg_sleep(0.005);
    RAISE lock_not_available USING MESSAGE = 'a write that its triggers may have read has yet to settle';
  ELSIF EXISTS (SELECT FROM ${move}.undone WHERE id > _mark AND (link = _link OR id > _mark + ${undoneKept})) THEN
    RAISE lock_not_available USING MESSAGE = 'a write that its triggers may have read has been undone';
  END IF;
END $switchback$;

-- What this transaction has posted so far.
CREATE FUNCTION ${code}.own_keys() RETURNS ${code}.key[] LANGUAGE plpgsql AS $switchback$
DECLARE
  _link integer := nullif(current_setting(${writtenLink}, true), '');
  _own bigint := pg_current_xact_id_if_assigned()::text;
BEGIN
  RETURN ARRAY(SELECT ROW(k.*)::${code}.key
               FROM (SELECT ${keyNames} FROM ${move}.outbox WHERE link = _link AND xid = _own UNION SELECT ${keyNames} FROM ${code}.late_posts) k
               LIMIT ${unitRecords} + 1);
END $switchback$;

-- It travels in one parcel, which an agent must hold and the old store must store within one call.
CREATE FUNCTION ${code}.require_portable(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _bytes bigint := 0;
BEGIN
  FOR _from IN 1 .. cardinality(_keys) BY 16 LOOP
    _bytes := _bytes + octet_length((${code}.read_out(_keys[_from:_from + 15]))._records::text);
    IF _bytes > ${unitBytes} OR cardinality(_keys) > ${unitRecords} THEN
      RAISE program_limit_exceeded USING
        MESSAGE = format('switchback: until contract, one transaction may write %s records of %s in all', ${unitRecords}, pg_size_pretty(${unitBytes}::bigint)),
        HINT = 'Split it up.';
    END IF;
  END LOOP;
END $switchback$;

-- An undoing puts back the dataset's records and nothing else. It could not restore the rows that an action changed in a table of this
-- store's own, nor remove a row that they have come to point at. A routed write changes those rows only by an action.
CREATE FUNCTION ${code}.require_undoable() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _tie text;
  _rekeyed boolean := current_setting(${rekeyed}, true) IS NOT DISTINCT FROM 'on';
BEGIN
  IF current_setting(${tiesBefore}, true) NOT IN ('', '{}') THEN
    SELECT label INTO _tie FROM ${code}.written_since(current_setting(${tiesBefore})::${code}.tie[])
    WHERE child_changed AND (parent_lost OR parent_gained OR _rekeyed OR current_setting(${writer}) <> 'sql')
       OR child_gained AND (parent_gained OR _rekeyed) AND NOT acts_on_delete;
    IF FOUND THEN
      RAISE restrict_violation USING MESSAGE = format(
        'switchback: until contract this write must be one that can be undone, and it changes both sides of %s; write each side in a transaction of its own', _tie);
    END IF;
  END IF;
  -- A routed write's own records are bounded by its reply.
  IF current_setting('switchback.captured', true) = 'on' THEN
    PERFORM ${code}.require_portable(${code}.own_keys());
  END IF;
END $switchback$;

-- Whether this transaction's locks tell of a change that no undoing takes back. What it has dropped is no longer in the catalog.
CREATE FUNCTION ${code}.has_changed_more() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_locks l LEFT JOIN LATERAL (SELECT * FROM pg_class WHERE oid = l.relation OFFSET 0) c ON true
    WHERE l.pid = pg_backend_pid() AND l.locktype IN ('relation', 'object')
      AND (l.mode = 'AccessExclusiveLock' OR l.mode IN ('RowExclusiveLock', 'ExclusiveLock') AND c.relkind IN ('r', 'f', 'm'))
      AND (c.oid IS NULL OR c.oid = 'pg_largeobject'::regclass
           OR c.relnamespace::regnamespace::text !~ '^(pg_catalog$|"?switchback(fn|old|new|ix|mv)?_)'
              AND coalesce(pg_partition_root(c.oid), c.oid) <> ALL (${tables})
              -- A temporary table that this transaction has made, as its row type tells, held nothing before.
              AND (c.relpersistence <> 't' OR EXISTS (SELECT FROM pg_type WHERE oid = c.reltype AND age(xmin) > 0))));
END $switchback$;

-- For a routed write, which can change more only by a trigger. Reading the locks costs more than looking for one.
CREATE FUNCTION ${code}.triggers_changed_more() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN CASE WHEN EXISTS (SELECT FROM ${code}.users_triggers()) THEN ${code}.has_changed_more() ELSE false END;
END $switchback$;

-- A copy of one of this transaction's entries, with a wide xid, says that it has changed more.
CREATE FUNCTION ${code}.post_wide() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _own bigint := pg_current_xact_id()::text;
BEGIN
  INSERT INTO ${move}.outbox
  SELECT link, ${keyNames}, epoch, counter, xid + ${wide} FROM (
    SELECT * FROM ${move}.outbox WHERE link = current_setting(${writtenLink})::integer AND xid = _own UNION ALL TABLE ${code}.late_posts) own LIMIT 1;
END $switchback$;

-- Before a wrapped transaction commits.
CREATE FUNCTION ${code}.end_undoable() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _own bigint := pg_current_xact_id()::text;
BEGIN
  IF coalesce(current_setting(${writtenLink}, true), '') = '' THEN
    IF EXISTS (SELECT FROM ${move}.outbox WHERE link = ANY (ARRAY(SELECT link FROM ${move}.links)) AND xid = _own)
       OR EXISTS (TABLE ${code}.late_posts) THEN
      RAISE feature_not_supported USING MESSAGE = 'switchback: RESET ALL has removed what this transaction had noted of its writes',
        HINT = 'Until contract, run RESET ALL as a statement of its own.';
    END IF;
    RETURN;
  END IF;
  PERFORM ${code}.require_undoable();
  IF ${code}.has_changed_more() THEN
    PERFORM ${code}.post_wide();
  END IF;
END $switchback$;

-- The oldest units of a backlog, as many as fill a parcel, and the last one whole. A later write may be in the way of an earlier
-- one's undoing, by taking a unique value that it gave up, so after an undoing has failed they come _shuffled.
CREATE FUNCTION ${code}.first_units(_link integer, _limit integer, _shuffled boolean) RETURNS ${code}.key[] LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _keys ${code}.key[] := ARRAY(SELECT DISTINCT ROW(${keyNames})::${code}.key FROM ${move}.outbox WHERE link = _link);
  _units bigint[] := ${code}.units(_link, _keys);
  _seed bigint := CASE WHEN _shuffled THEN random() * 1e9 END;
BEGIN
  SELECT array_agg(key ORDER BY turn NULLS FIRST, unit, key), array_agg(unit ORDER BY turn NULLS FIRST, unit, key) INTO _keys, _units
  FROM (SELECT unnest(_keys) AS key, unnest(_units) AS unit) u, coalesce(hashint8extended(unit, _seed), unit % ${wide}) turn;
  RETURN ${code}.parcelful_of_units(_keys, _units, _limit);
END $switchback$;
