-- What belongs to a database and not to its tables, and so does not move with them.

-- name: settings
-- What ALTER ROLE and ALTER DATABASE have set comes first, because this session may be older than that.
SELECT name, coalesce((${givenToRole}), current_setting(name, true), '') AS value, ${holder} AS holder
FROM unnest(${names}) WITH ORDINALITY given(name, place) ORDER BY place

-- name: holder_of_setting
-- A role's own setting hides its database's.
CASE WHEN EXISTS (SELECT FROM pg_db_role_setting, pg_options_to_table(setconfig)
                  WHERE lower(option_name) = lower(${setting}) AND setrole = (SELECT oid FROM pg_roles WHERE rolname = session_user))
     THEN format('ROLE %I IN ', session_user) ELSE '' END || 'DATABASE ' || quote_ident(current_database())

-- name: histories
-- The tables in which Flyway and Liquibase, which run through a DataSource, note their scripts.
SELECT format('%I.%I', schemaname, tablename) FROM pg_tables WHERE tablename IN ('flyway_schema_history', 'databasechangelog') ORDER BY 1

-- name: called_sequences
-- Those in this schema that may have been drawn from, though nothing in the database uses or names them.
SELECT format('%I.%I', schemaname, sequencename) FROM pg_sequences JOIN pg_namespace n ON nspname = schemaname
JOIN pg_class c ON (relnamespace, relname) = (n.oid, sequencename)
WHERE schemaname = ? AND (last_value IS NOT NULL OR NOT has_sequence_privilege(c.oid, 'SELECT, USAGE'))
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = (c.tableoid, c.oid))
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid) AND deptype <> 'n')
  AND NOT EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND prorettype = 'trigger'::regtype AND strpos(lower(prosrc), lower(sequencename)) > 0)
ORDER BY 1
