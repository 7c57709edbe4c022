-- The transactions whose snapshots may be from before the waiting tables had all that the named ones have.

-- name: at_cutover
SELECT xmin AS id FROM ${state}.mirror

-- name: at_rollback
-- The last transaction that gave the old tables something later than the new ones got it. An amendment ends by stamping the functions.
SELECT id FROM (
  SELECT xmin FROM ${state}.arrivals
  UNION ALL (SELECT xmin FROM ${state}.repairs ORDER BY age(xmin) < 0, age(xmin) LIMIT 1)
  UNION ALL SELECT xmin FROM pg_description WHERE (classoid, objoid) = ('pg_namespace'::regclass, ${codeName}::regnamespace)
                                              AND to_regproc(${codeName} || '.made_by_a_swap') IS NULL) carrier(id)
ORDER BY age(id) < 0, age(id) LIMIT 1

-- name: note_swap
CREATE FUNCTION ${code}.made_by_a_swap() RETURNS boolean LANGUAGE sql RETURN true;
REVOKE ALL ON FUNCTION ${code}.made_by_a_swap FROM PUBLIC;

-- name: older
-- The server shows only a snapshot's oldest running transaction, which may be in any database, so new snapshots can look old too.
SELECT a.pid, l.virtualtransaction AS transaction,
       'pid ' || a.pid || ' (' || concat_ws(', ', a.usename, nullif(a.application_name, '')) || ', with a snapshot from before ' || ${event} || ')' AS description
FROM (${since}) m, pg_stat_activity a JOIN pg_locks l USING (pid)
WHERE l.locktype = 'virtualxid' AND l.virtualxid = l.virtualtransaction AND age(a.backend_xmin) >= age(m.id)
  AND a.datname = current_database() AND a.usesysid IS NOT NULL AND a.pid <> pg_backend_pid()
  AND (a.usename, a.application_name) <> (session_user, 'switchback')
  AND a.pid NOT IN (SELECT pid FROM pg_stat_progress_vacuum UNION ALL SELECT pid FROM pg_stat_progress_create_index)

-- name: note
-- Only the first list for each such transaction counts, or a busy server would always have somebody to wait for.
CREATE TABLE IF NOT EXISTS ${code}.older_snapshots (verdict text PRIMARY KEY, transactions text[] NOT NULL);
INSERT INTO ${code}.older_snapshots SELECT id::text, ARRAY(SELECT transaction FROM (${older}) o) FROM (${since}) m ON CONFLICT DO NOTHING;

-- name: noted
SELECT o.* FROM (${older}) o, (${since}) m JOIN ${code}.older_snapshots n ON n.verdict = m.id::text WHERE o.transaction = ANY (n.transactions)
