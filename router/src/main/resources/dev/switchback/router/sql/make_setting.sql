-- One that already has the value is set all the same, or it would not count as the session's at the next handoff. But the role may lack the right.
SELECT pg_catalog.set_config($1::pg_catalog.text, $2::pg_catalog.text, false)
WHERE CASE WHEN pg_catalog.current_setting($1, true) IS DISTINCT FROM $2 THEN true
           WHEN $1 IN ('role', 'session_authorization') THEN false
           ELSE EXISTS (SELECT FROM pg_catalog.pg_settings
                        WHERE name = $1 AND (context = 'user' OR context = 'superuser' AND pg_catalog.has_parameter_privilege(name, 'SET'))) END
