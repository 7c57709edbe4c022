-- What an agent's statements assume of their session.

-- name: hear_warnings
-- An expression for the end of a call that fires the user's triggers, which may have hidden the server's warnings.
CASE WHEN current_setting('client_min_messages') = 'error' THEN set_config('client_min_messages', 'warning', false) END

-- name: durability
-- An acknowledged write, and a raised fence, must be on disk, and must wait for standbys as the server's commits do now. A value that a
-- session has set outranks every later reload. So each transaction begins with this expression, whose null goes back to the present default.
CASE WHEN pg_catalog.set_config('synchronous_commit', NULL, ${isLocal}) OPERATOR(pg_catalog.=) ANY ('{off,on}')
       ${orIsWithdrawn}
     THEN pg_catalog.set_config('synchronous_commit', 'on', ${isLocal}) END

-- name: has_value_from_login
-- A database's or a role's value is fixed at login, and no reload tells that it has been taken back.
SELECT source IN ('database', 'user', 'database user', 'global') FROM pg_catalog.pg_settings WHERE name = 'synchronous_commit'

-- name: or_is_withdrawn
OR NOT EXISTS (
  SELECT FROM pg_catalog.pg_db_role_setting, pg_catalog.pg_options_to_table(setconfig)
  WHERE setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()))
    AND setrole IN (0, (SELECT oid FROM pg_catalog.pg_roles WHERE rolname = session_user))
    AND option_name = 'synchronous_commit' AND pg_catalog.lower(option_value) = pg_catalog.current_setting('synchronous_commit'))

-- name: settings
-- Each row overrides a default that a server, a database or a role may have. A setting that this release of the server
-- lacks is left out. default_transaction_read_only stays, because that is how an operator closes a server to writes.
SELECT name, coalesce(wanted, reset_val) AS value
FROM pg_settings JOIN (VALUES
  -- Our functions rely on a fresh snapshot after each lock.
  ('default_transaction_isolation', 'read committed'),
  -- Our steps set their own limits. Validating a key or building an index takes as long as it takes.
  ('statement_timeout', '0'), ('lock_timeout', '0'), ('transaction_timeout', '0'),
  -- Only a warning tells that a commit's wait for a synchronous standby was cancelled.
  ('client_min_messages', 'warning'),
  -- An error would otherwise quote records, and have a context although no function raised it.
  ('log_parameter_max_length_on_error', '0'),
  -- Our small tables are never analyzed, so their estimates would have each look compiled, for 0.3 s.
  ('jit', 'off'),
  -- A machine that loses power closes no connection, and by default its sessions would take up the server's for two hours.
  ('tcp_keepalives_idle', '60'),
  -- How our SQL is read, and how names and values are printed.
  ('standard_conforming_strings', 'on'), ('array_nulls', 'on'), ('transform_null_equals', 'off'),
  ('quote_all_identifiers', 'off'), ('check_function_bodies', 'on'), ('xmloption', 'content'),
  ('IntervalStyle', 'postgres'), ('extra_float_digits', '1'), ('bytea_output', 'hex'),
  -- The default stands, but not what another client of a pooler has left behind.
  ('search_path', NULL)
) ours(name, wanted) USING (name)
-- For environment.sql.
UNION ALL SELECT 'switchback.given_at_login', coalesce(string_agg(lower(option_name), ','), '')
FROM pg_db_role_setting, pg_options_to_table(setconfig)
WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
  AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
-- A move's old tables go on answering us when they answer nobody else.
UNION ALL SELECT 'switchback.stale_reads', 'on'
