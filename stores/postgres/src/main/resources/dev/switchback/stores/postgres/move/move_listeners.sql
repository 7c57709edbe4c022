-- A commit that is completed from the old store has lost its NOTIFYs. A crash loses them too, but then the listeners lose their
-- connections, and know to look again. The port ends its own listeners. SQL cannot tell which other sessions listen, so all are ended.

-- name: in_code
(EXISTS (SELECT FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
         WHERE p.oid >= 16384 AND nspname !~ '^switchback[a-z]*_'
           AND coalesce(pg_get_function_sqlbody(p.oid), prosrc) ~* '[[:<:]](pg_notify"?[[:space:]]*[(]|notify[[:space:]])')
 -- The number is that of pg_notify.
 OR EXISTS (SELECT FROM pg_rewrite WHERE oid >= 16384 AND ev_action::text ~ 'NOTIFY|:funcid 3036 '))

-- name: has_notified
SELECT pg_sequence_last_value(to_regclass(${moveName} || '.has_notified')) IS NOT NULL

-- name: notifies
SELECT pg_sequence_last_value(${moveName} || '.has_notified') IS NOT NULL OR ${inCode}

-- name: due
-- What is to be noted once the listeners have been ended, if they must be. A readmit completes commits too, and a restart forgets which.
(SELECT concat(mark, ' ', pg_sequence_last_value(told) IS NOT NULL)
 FROM to_regclass(${moveName} || '.listeners_told') told, hashtext(concat(pg_sequence_last_value(to_regclass(${gapsName})), ' ', ${runOfServer})) mark
 WHERE told IS NOT NULL AND mark IS DISTINCT FROM pg_sequence_last_value(told)
   AND EXISTS (SELECT FROM ${code}.valid_fences WHERE authority) AND NOT EXISTS (SELECT FROM ${move}.links WHERE reconciling)
   AND l.link = (SELECT min(link) FROM ${move}.links))

-- name: note
SELECT setval(${moveName} || '.listeners_told', ?::bigint)

-- name: sessions
-- Named as the routers name theirs. The first is this one, which none of them can have.
SELECT concat(pid, ' ', extract(epoch FROM pg_postmaster_start_time())) FROM pg_stat_activity
WHERE datname = current_database() AND usesysid IS NOT NULL
  AND (pid = pg_backend_pid() OR application_name NOT IN ('switchback', 'pg_dump'))
ORDER BY pid <> pg_backend_pid()

-- name: end
SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE concat(pid, ' ', extract(epoch FROM pg_postmaster_start_time())) = ? AND datname = current_database()

-- name: out_of_reach
-- The roles that could listen here, and whose sessions the agents could not end. Only a superuser can end a superuser's.
SELECT quote_ident(current_user), quote_ident(rolname) FROM pg_roles
WHERE rolcanlogin AND NOT rolsuper AND NOT pg_has_role(oid, 'USAGE') AND has_database_privilege(oid, current_database(), 'CONNECT')
  AND NOT pg_has_role('pg_signal_backend', 'USAGE') AND (? OR ${inCode})
ORDER BY rolname LIMIT 1
