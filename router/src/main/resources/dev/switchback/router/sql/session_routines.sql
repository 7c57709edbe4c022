-- The bodies of the user's functions that may change a session, and that this one may have run: it named them or one
-- of their callers ($1, one name a line; any, if $2), or a trigger, default, view or policy uses them.
WITH RECURSIVE own AS (
  SELECT p.oid, pg_catalog.lower(p.proname) AS name,
         pg_catalog.lower(coalesce(pg_catalog.pg_get_function_sqlbody(p.oid), p.prosrc)) AS body
  FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = p.pronamespace
  WHERE p.oid >= 16384 AND NOT pg_catalog.starts_with(n.nspname, 'switchback')
), reached(origin, oid, name) AS (
  SELECT oid, oid, name FROM own
  WHERE body ~ ('set_config|advisory_lock|[[:<:]]listen[[:>:]]|[[:<:]]temp(orary)?[[:space:]]+table'
    || '|(^|[;''$]|--[^[:cntrl:]]*|[*]/|[[:<:]](begin|atomic|then|else|loop))[[:space:]]*(re)?set[[:space:]]')
  UNION
  -- The second test finds those that call a function whose name they put together.
  SELECT r.origin, caller.oid, caller.name FROM reached r JOIN own caller
    ON CASE WHEN pg_catalog.strpos(caller.body, r.name) > 0 THEN caller.body ~ (
         '(^|[^[:alnum:]_])' || pg_catalog.regexp_replace(r.name, '[^[:alnum:]_]', '.', 'g') || '"?[[:space:]]*[(]') END
    OR caller.body ~ 'execute[^;]*(select|call)[[:space:]]+(%[is.%]+|''[^;'']*'')[(]'
)
SELECT body FROM own WHERE oid IN (
  SELECT origin FROM reached r
  WHERE $2::pg_catalog.text = 'true'
     OR r.name = ANY (pg_catalog.string_to_array($1::pg_catalog.text, pg_catalog.chr(10)))
     OR EXISTS (SELECT FROM pg_catalog.pg_depend d
                WHERE d.refclassid = 'pg_catalog.pg_proc'::pg_catalog.regclass AND d.refobjid = r.oid
                  AND d.classid <> d.refclassid))
