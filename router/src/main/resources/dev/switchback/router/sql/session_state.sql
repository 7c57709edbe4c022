-- What a session holds, as rows of (kind, name, value). No view lists custom settings, so $1 names those that it was seen to make, one a line,
-- and $2 those that it only mentioned.
-- The encoding comes first, since the other values are in it, and the roles last, since the others may need rights.
SELECT kind, name, value FROM (
  SELECT CASE name WHEN 'client_encoding' THEN 0 ELSE 1 END, 'setting', name, pg_catalog.current_setting(name)
  FROM pg_catalog.pg_settings
  WHERE source = 'session' AND name NOT IN ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable')
  UNION ALL
  SELECT 1, 'setting', name, pg_catalog.current_setting(name, true)
  FROM pg_catalog.string_to_table($1::pg_catalog.text, pg_catalog.chr(10)) name
  WHERE pg_catalog.current_setting(name, true) IS NOT NULL
  UNION ALL
  -- One of $2, or one that has a default, goes along only if the session has changed it: a reset until this statement's end tells.
  -- An empty one is what SET LOCAL leaves, and reading it would fail on a server that has never heard of it.
  SELECT 1, 'setting', name, value
  FROM (SELECT name, CASE WHEN 'NO_SHOW_ALL' = ANY (pg_catalog.pg_settings_get_flags(name)) THEN pg_catalog.current_setting(name) END AS value
        FROM (SELECT pg_catalog.string_to_table($2::pg_catalog.text, pg_catalog.chr(10))
              UNION SELECT pg_catalog.lower(pg_catalog.split_part(pg_catalog.unnest(setconfig), '=', 1)) FROM pg_catalog.pg_db_role_setting
              EXCEPT SELECT pg_catalog.string_to_table($1, pg_catalog.chr(10))) names(name)
        WHERE name LIKE '%.%' AND name NOT LIKE 'switchback%'
        OFFSET 0) mentioned
  WHERE CASE WHEN value IS NOT NULL THEN value = '' OR value <> pg_catalog.set_config(name, NULL, true) END
  UNION ALL
  SELECT place, 'setting', name, pg_catalog.current_setting(name)
  FROM (VALUES (2, 'session_authorization'), (3, 'role')) roles(place, name)
  UNION ALL
  SELECT 4, 'statement', name, statement FROM pg_catalog.pg_prepared_statements WHERE from_sql
  UNION ALL
  SELECT 4, 'cursor', name, CASE WHEN is_binary THEN 'BINARY ' ELSE '' END || CASE WHEN is_scrollable THEN 'SCROLL' ELSE 'NO SCROLL' END
  FROM pg_catalog.pg_cursors WHERE is_holdable
  UNION ALL
  SELECT 5, 'anchor', name, '' FROM (VALUES
    ('a LISTEN', EXISTS (SELECT FROM pg_catalog.pg_listening_channels())),
    ('an advisory lock', EXISTS (
      SELECT FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid() AND locktype = 'advisory')),
    ('a temporary table', EXISTS (
      SELECT FROM pg_catalog.pg_depend
      WHERE refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass AND refobjid = pg_catalog.pg_my_temp_schema()))
  ) anchors(name, held)
  WHERE held
) state(place, kind, name, value)
ORDER BY place
