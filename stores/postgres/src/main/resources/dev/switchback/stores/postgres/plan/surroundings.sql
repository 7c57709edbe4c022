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
