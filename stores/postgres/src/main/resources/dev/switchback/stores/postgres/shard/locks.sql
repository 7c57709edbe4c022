-- How a step locks a dataset's tables.

-- name: weakly
-- The weak lock first: it holds up no reader or writer, and waiting a second for it makes autovacuum give way.
SET LOCAL lock_timeout = '3s';
LOCK TABLE ${tables} IN SHARE UPDATE EXCLUSIVE MODE;

-- name: port_first
-- While a move's old store serves, a transaction of the port's may hold tables and wait for our own calls to settle
-- what it has read. The server cannot see that wait, so such transactions must end before those calls are shut out.
-- In either store, a busy session's next transaction would also take one table and wait for another, at every try.
IF to_regclass(${moveName} || '.fences') IS NOT NULL AND to_regproc(${codeName} || '.lock_gate') IS NOT NULL THEN
  IF EXISTS (SELECT FROM ${move}.fences WHERE authority AND NOT alone) THEN
    PERFORM ${code}.lock_gate();
  END IF;
END IF;

-- name: own_calls
-- Our own calls take the structure lock before any table, so none of them is left holding one table and wanting the next.
${lockStructure}

-- name: sequences
-- LOCK takes no sequence, and neither of these changes one. The first stops readers too, but unlike the second it writes no row of
-- the catalog, which a swap would take for someone else's change. They share one wait, or a transaction that waits for an earlier one
-- and holds a later one would become a deadlock's victim.
DECLARE
  _s record;
  _until timestamptz := clock_timestamp() + current_setting('lock_timeout')::interval;
BEGIN
  FOR _s IN SELECT seqrelid::regclass AS id, seqcache, relowner::regrole FROM unnest(${sequences}) name JOIN pg_sequence ON seqrelid = to_regclass(name)
            JOIN pg_class c ON c.oid = seqrelid AND pg_has_role(relowner, 'USAGE') LOOP
    PERFORM set_config('lock_timeout', greatest(1, ceil(1000 * extract(epoch FROM _until - clock_timestamp())))::text, true);
    EXECUTE format('ALTER SEQUENCE %s ', _s.id) || CASE WHEN ${stopsReaders} THEN 'OWNER TO ' || _s.relowner ELSE 'CACHE ' || _s.seqcache END;
  END LOOP;
END

-- name: checks_of_waiters
-- When the sessions in our way that wait for someone else will look for a deadlock. That other one may be waiting for us by then.
(WITH held AS MATERIALIZED (TABLE pg_locks)
 SELECT array_agg(waitstart + current_setting('deadlock_timeout')::interval) FROM held
 WHERE NOT granted AND pid IN (SELECT pid FROM held WHERE granted AND relation = ANY (_tables)
                                 AND (${stopsReaders} OR mode NOT IN ('AccessShareLock', 'RowShareLock'))))

-- name: wait
-- For one lock, while we hold another. It ends a little before any of those checks.
set_config('lock_timeout', greatest(1, ceil(1000 * extract(epoch FROM least(
  _patience, _left, (SELECT min(due) FROM unnest(_checks) due WHERE due > clock_timestamp()) - _safe / 8 - clock_timestamp()))))::text, true)

-- name: strongly
-- A session looks for a deadlock once, when it has waited for deadlock_timeout, and is itself the victim of any that it finds.
-- So once we hold a table, each wait must end before a session that waits for us, and is in our way, has waited that long.
-- lock_timeout alone would not do, since it begins again for each table and each partition.
SET LOCAL lock_timeout = ${waitMillis};
DO $switchback$
DECLARE
  _safe interval := current_setting('deadlock_timeout')::interval * 0.8;
  _patience interval := least(interval '${waitMillis} ms', _safe);
  _tables regclass[] := ARRAY(
    SELECT m.id FROM unnest(${names}::regclass[]) WITH ORDINALITY t(id, n),
      LATERAL (SELECT t.id, 0 UNION SELECT relid, level FROM pg_partition_tree(t.id)) m(id, level) JOIN pg_class c ON c.oid = m.id
    WHERE relkind IN ('r', 'p') AND has_table_privilege(m.id, 'UPDATE') ORDER BY n, level, m.id);
  _began timestamptz;
  -- Nobody who held one of the tables yet to be locked was then waiting for us.
  _clear timestamptz;
  _holding boolean := ${holding};
  _left interval;
  _checks timestamptz[];
BEGIN
  ${ownCalls}
  _began := clock_timestamp();
  _clear := _began;
  IF _holding OR cardinality(_tables) > 1 THEN
    _checks := ${checksOfWaiters};
  END IF;
  IF _holding THEN
    PERFORM ${wait};
    EXECUTE ${first};
  END IF;
  -- The last turn is for the fence lock, which a routed write takes before any table.
  FOR _n IN 1 .. cardinality(_tables) + 1 LOOP
    IF _holding THEN
      _left := CASE WHEN _n > cardinality(_tables) THEN _began ELSE _clear END + _safe - clock_timestamp();
      IF _left < least(_patience, _safe * 0.9) THEN
        _clear := clock_timestamp();
        IF NOT EXISTS (
          WITH RECURSIVE held AS MATERIALIZED (TABLE pg_locks),
          waits AS MATERIALIZED (SELECT pid, pg_blocking_pids(pid) AS blockers FROM held WHERE NOT granted),
          behind(pid) AS (SELECT pg_backend_pid() UNION SELECT w.pid FROM behind b JOIN waits w ON b.pid = ANY (blockers))
          SELECT FROM held JOIN behind USING (pid) WHERE granted AND pid <> pg_backend_pid()
            AND CASE WHEN _n > cardinality(_tables) THEN locktype = 'advisory' AND (classid::bigint, objid::bigint) = (${fenceLock})
                     ELSE relation = ANY (_tables[_n:]) AND (${stopsReaders} OR mode NOT IN ('AccessShareLock', 'RowShareLock')) END)
        THEN
          _left := _safe;
          _checks := ${checksOfWaiters};
        ELSIF _n <= cardinality(_tables) THEN
          RAISE lock_not_available USING MESSAGE = 'a transaction that waits for one of the tables holds another';
        END IF;
      END IF;
      _checks := CASE WHEN _n <= cardinality(_tables) THEN _checks END;
      PERFORM ${wait};
    END IF;
    EXIT WHEN _n > cardinality(_tables);
    EXECUTE format('LOCK TABLE ONLY %s IN ${mode} MODE', _tables[_n]);
    _holding := true;
  END LOOP;
END $switchback$;
-- This finds them locked, but for a partition that is another role's.
LOCK TABLE ${tables} IN ${mode} MODE;
