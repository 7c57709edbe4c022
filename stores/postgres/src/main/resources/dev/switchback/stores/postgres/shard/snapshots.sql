-- The transactions whose snapshots may be from before a migration's verdict.

-- name: older
-- The server shows only a snapshot's oldest running transaction, which may be in any database, so new snapshots can look old too.
SELECT a.pid, l.virtualtransaction AS transaction,
       'pid ' || a.pid || ' (' || concat_ws(', ', a.usename, nullif(a.application_name, '')) || ', with a snapshot from before the verdict)' AS description
FROM ${state}.mirror m, pg_stat_activity a JOIN pg_locks l USING (pid)
WHERE l.locktype = 'virtualxid' AND l.virtualxid = l.virtualtransaction AND age(a.backend_xmin) >= age(m.xmin)
  AND a.datname = current_database() AND a.usesysid IS NOT NULL AND a.pid <> pg_backend_pid()
  AND (a.usename, a.application_name) <> (session_user, 'switchback')
  AND a.pid NOT IN (SELECT pid FROM pg_stat_progress_vacuum UNION ALL SELECT pid FROM pg_stat_progress_create_index)

-- name: note
-- Only the first list for each verdict counts, or a busy server would always have somebody to wait for.
CREATE TABLE IF NOT EXISTS ${code}.older_snapshots (verdict text PRIMARY KEY, transactions text[] NOT NULL);
INSERT INTO ${code}.older_snapshots SELECT xmin::text, ARRAY(SELECT transaction FROM (${older}) o) FROM ${state}.mirror ON CONFLICT DO NOTHING;

-- name: noted
SELECT o.* FROM (${older}) o, ${state}.mirror m JOIN ${code}.older_snapshots n ON n.verdict = m.xmin::text WHERE o.transaction = ANY (n.transactions)
