-- What the doctor checks on a shard. Any role may read all of it.

-- name: summary
SELECT format('PostgreSQL %s, as %s; the database takes %s', split_part(current_setting('server_version'), ' ', 1), current_user,
              pg_size_pretty(pg_database_size(current_database())))

-- name: findings
-- The parameters: whether a pooler is in between, the connections that an agent may open, the tables that we must own, and
-- the bytes that the operator says are free, or -1.
WITH given AS (SELECT ?::boolean AS pooled, ?::integer AS wanted, ?::text[] AS tables, nullif(?::bigint, -1) AS free_bytes),
-- reset_val is the default that the server, the database or the role gives, whatever this session has set.
defaults AS (SELECT name, reset_val AS value, unit FROM pg_settings),
names AS (SELECT quote_ident(session_user) AS login, quote_ident(current_user) AS me, quote_ident(current_database()) AS db),
server AS (
  SELECT current_setting('server_version_num')::integer / 10000 AS release,
         current_setting('synchronous_standby_names') <> '' AS waits_for_standbys,
         (SELECT count(*) FROM pg_stat_replication
          WHERE pid NOT IN (SELECT active_pid FROM pg_replication_slots WHERE slot_type = 'logical' AND active)) AS standbys),
-- Agents' own connections count as room. Another role's client shows no backend_type, but only clients have both a user and a database.
others AS (SELECT usename, datname FROM pg_stat_activity WHERE usename IS NOT NULL AND datname IS NOT NULL AND application_name <> 'switchback'),
room(free, bound, fix) AS (
  SELECT (SELECT sum(CASE name WHEN 'max_connections' THEN 1 ELSE -1 END * value::integer) FROM defaults
          WHERE name IN ('max_connections', 'superuser_reserved_connections', 'reserved_connections')) - (SELECT count(*) FROM others),
         'max_connections', 'raise max_connections, or put a pooler in front'
  UNION ALL
  SELECT rolconnlimit - (SELECT count(*) FROM others WHERE usename = rolname), 'the role''s connection limit',
         format('ALTER ROLE %I CONNECTION LIMIT -1', rolname)
  FROM pg_roles WHERE rolname = session_user AND rolconnlimit >= 0
  UNION ALL
  SELECT datconnlimit - (SELECT count(*) FROM others o WHERE o.datname = d.datname), 'the database''s connection limit',
         format('ALTER DATABASE %I CONNECTION LIMIT -1', datname)
  FROM pg_database d WHERE datname = current_database() AND datconnlimit >= 0),
ours AS (SELECT c.oid::regclass AS name, c.relowner, c.relnamespace FROM given, pg_class c WHERE c.oid = ANY (tables::regclass[])),
-- A second layout takes about what the first does, and until a checkpoint or a standby lets go of it the WAL is on the disk too.
disk AS (
  SELECT free_bytes, copy + wal AS needed,
         format('a second layout of its tables may take %s, and the WAL %s more', pg_size_pretty(copy), pg_size_pretty(wal)) AS need
  FROM given,
       (SELECT coalesce(sum(pg_total_relation_size(id)), 0) AS copy
        FROM (SELECT name AS id FROM ours UNION SELECT relid FROM ours, pg_partition_tree(name)) tables) c,
       (SELECT sum(value::bigint) * 1024 * 1024 AS wal FROM defaults
        WHERE name IN ('max_wal_size', 'wal_keep_size')
           OR name = 'max_slot_wal_keep_size' AND value <> '-1' AND EXISTS (SELECT FROM pg_replication_slots)) w),
checks(level, "check", message, fix) AS (
  SELECT 'ok', 'disk', format('free space is NOT checked, because PostgreSQL does not report it (give --free-disk); %s', need), ''
  FROM disk WHERE free_bytes IS NULL
  UNION ALL
  SELECT CASE WHEN free_bytes < needed THEN 'warning' ELSE 'ok' END, 'disk', format('you say that %s are free; %s', pg_size_pretty(free_bytes), need),
         CASE WHEN free_bytes < needed THEN 'add disk before a migration starts, unless plan shows that it copies much less' ELSE '' END
  FROM disk WHERE free_bytes IS NOT NULL
  UNION ALL
  SELECT 'warning', 'wal_archive', 'archiving the WAL is failing, so the disk will keep the WAL of a whole copy',
         'mend archive_command; the server''s log says why it fails'
  FROM pg_stat_archiver WHERE current_setting('archive_mode') <> 'off' AND last_failed_time > coalesce(last_archived_time, '-infinity')
  UNION ALL
  SELECT 'failure', 'version', format('PostgreSQL %s is too old', release), 'upgrade to 15 or later' FROM server WHERE release < 15
  UNION ALL
  SELECT 'failure', 'standby', 'this server is a standby', 'give the store the primary''s URL' WHERE pg_is_in_recovery()
  UNION ALL
  SELECT 'failure', 'read_only', 'transactions are read-only by default, which some hosts set when the disk is full',
         format('free some space if so; then ALTER DATABASE %s SET default_transaction_read_only = off, or reset it on the role', db)
  FROM defaults, names WHERE name = 'default_transaction_read_only' AND value = 'on'
  UNION ALL
  SELECT 'failure', 'create_right', format('%s may not create schemas', me), format('GRANT CREATE ON DATABASE %s TO %s', db, me)
  FROM names WHERE NOT has_database_privilege(current_database(), 'CREATE')
  UNION ALL
  SELECT 'failure', 'plpgsql', format('%s may not write functions in PL/pgSQL', me), format('GRANT USAGE ON LANGUAGE plpgsql TO %s', me)
  FROM names WHERE NOT EXISTS (SELECT FROM pg_language WHERE lanname = 'plpgsql' AND has_language_privilege(oid, 'USAGE'))
  UNION ALL
  SELECT 'failure', 'ownership', format('%s does not own the table %s', me, name),
         format('GRANT %s TO %s, or ALTER TABLE %s OWNER TO %2$s', relowner::regrole, me, name)
  FROM ours, names WHERE NOT pg_has_role(relowner, 'USAGE')
  UNION ALL
  SELECT DISTINCT 'warning', 'set_right',
         format('%s may not SET ROLE %s, so it cannot give that role a migration''s new tables', me, relowner::regrole),
         format('GRANT %s TO %s WITH SET TRUE', relowner::regrole, me)
  FROM ours, names WHERE CASE WHEN current_setting('server_version_num')::integer >= 160000
                              THEN pg_has_role(relowner, 'USAGE') AND NOT pg_has_role(relowner, 'SET') END
  UNION ALL
  SELECT DISTINCT 'warning', 'schema_right', format('%s may not create a plan''s new tables in the schema %s', me, relnamespace::regnamespace),
         format('GRANT CREATE ON SCHEMA %s TO %s', relnamespace::regnamespace, me)
  FROM ours, names WHERE NOT has_schema_privilege(relnamespace, 'CREATE')
  UNION ALL
  SELECT 'failure', name, format('%s is off, so a loss of power can lose or corrupt acknowledged writes', name),
         format('set %s = on in the server''s settings, and reload them', name)
  FROM defaults WHERE name IN ('fsync', 'full_page_writes') AND value = 'off'
  UNION ALL
  SELECT 'warning', name, 'synchronous_commit is off: agents turn it on for themselves, but a crash can lose the application''s last commits',
         format('ALTER DATABASE %s SET synchronous_commit = on, or reset it on the role', db)
  FROM defaults, names WHERE name = 'synchronous_commit' AND value = 'off'
  UNION ALL
  SELECT 'failure', 'synchronous_replication', 'commits wait for a synchronous standby, and none is connected',
         'start the standby, or clear synchronous_standby_names'
  FROM server WHERE waits_for_standbys AND NOT EXISTS (SELECT FROM pg_stat_replication WHERE sync_state IS DISTINCT FROM 'async')
  UNION ALL
  SELECT 'warning', 'synchronous_replication', 'commits do not wait for a standby, so a failover can lose acknowledged writes',
         'name the standby in synchronous_standby_names, with synchronous_commit = on'
  FROM server WHERE standbys > 0 AND (NOT waits_for_standbys OR current_setting('synchronous_commit') = 'local')
  UNION ALL
  SELECT 'warning', 'replica_lag_right', format('%s cannot see how far the standbys are behind, so the copy will not slow down for them', me),
         format('GRANT pg_read_all_stats TO %s', me)
  FROM server, names WHERE standbys > 0 AND NOT pg_has_role('pg_read_all_stats', 'USAGE')
  UNION ALL
  SELECT 'warning', 'replication_slot', format('nothing reads the replication slot %s, so the disk will keep the WAL of a whole copy', slot_name),
         format('start its reader, or SELECT pg_drop_replication_slot(%L)', slot_name)
  FROM pg_replication_slots WHERE NOT active AND restart_lsn IS NOT NULL
  UNION ALL
  SELECT 'warning', name, 'autovacuum is off, so both layouts and our own tables will grow with every write',
         'set autovacuum = on in the server''s settings, and reload them'
  FROM defaults WHERE name = 'autovacuum' AND value = 'off'
  UNION ALL
  SELECT 'warning', name,
         'max_prepared_transactions is 0, so between a move''s cutover and its contract this store refuses a write that is SERIALIZABLE or also writes other tables',
         'set it to max_connections, here and on the standbys, and restart them'
  FROM defaults WHERE name = 'max_prepared_transactions' AND value = '0'
    AND EXISTS (SELECT FROM pg_class WHERE relname ~ '^slot_(\d+_)?0$' AND relnamespace::regnamespace::text ~ '^"?switchbackmv_')
  UNION ALL
  SELECT DISTINCT 'failure', 'prepared_right', format('%s cannot finish a transaction that %I has prepared for a move', me, owner),
         format('GRANT %I TO %s', owner, me)
  FROM pg_prepared_xacts, names WHERE database = current_database() AND starts_with(gid, 'switchback:') AND NOT pg_has_role(owner, 'MEMBER')
  UNION ALL
  SELECT 'warning', 'connections', format('%s leaves room for %s connections, and an agent may open %s', bound, greatest(free, 0), wanted), fix
  FROM room, given WHERE free < wanted AND NOT pooled
  UNION ALL
  SELECT 'warning', 'pooler_timeout',
         format('%s is %s %s, and through a pooler a move cannot lift that while it builds an index', name, value, unit),
         format('ALTER ROLE %s SET %s = 0, or let the agents reach the address that the URL gives as direct', login, name)
  FROM defaults, given, names WHERE pooled AND name IN ('statement_timeout', 'lock_timeout', 'transaction_timeout') AND value <> '0'
  UNION ALL
  SELECT 'warning', 'event_trigger', format('the event trigger %I runs inside our steps, and one that fails a step keeps a migration from starting or from contracting', evtname),
         format('have it let %s through', me)
  FROM pg_event_trigger, names WHERE evtenabled IN ('O', 'A') AND evtevent <> 'login'
  UNION ALL
  SELECT 'warning', 'leftovers', format('an event trigger kept us from dropping %s, which nothing of ours uses', string_agg(nspname, ', ' ORDER BY nspname)),
         format('have it let %s through, and the agent of a dataset here drops them; or run DROP SCHEMA %s CASCADE', me, string_agg(nspname, ', ' ORDER BY nspname))
  FROM pg_namespace, names WHERE nspname ~ '^switchbackgone_' GROUP BY me
  UNION ALL
  SELECT 'warning', 'kept_rows', format('a step dropped rows or values that had no other copy, and kept them in %I.rows', nspname),
         format('take what you need from there, and then run DROP SCHEMA %I CASCADE', nspname)
  FROM pg_namespace WHERE nspname ~ '^switchbackkept_'
  UNION ALL
  SELECT 'warning', 'old_syntax', format('%s is %s; a trigger of yours that one of our writes fires runs without that', name, value),
         format('if one relies on it, ALTER FUNCTION ... SET %s = %s', name, value)
  FROM defaults WHERE (name, value) IN (('standard_conforming_strings', 'off'), ('array_nulls', 'off'), ('transform_null_equals', 'on')))
SELECT * FROM checks
