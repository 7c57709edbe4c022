-- The user's code that may change a session, and that this one may have run, as rows of (how, text):
--   called   the session named it or one of its callers ($1, one name a line)
--   hooked   a trigger, default, view or policy uses it, or the session may have called any function ($2)
--   foreign  it is in a language that the port does not read
--   builds N it is named N, and a called one executes its result
--   reads    the text is the name of a setting that some code reads. These come only if SQL was put together, here or in the session ($3).
-- It walks down from what the session ran, so a function that nothing reaches costs only its name.
WITH RECURSIVE own AS MATERIALIZED (
  -- In a body, a name with spaces or signs goes by its last word.
  SELECT p.oid, pg_catalog.lower(p.proname::pg_catalog.text) AS name,
         pg_catalog.regexp_replace(pg_catalog.lower(p.proname::pg_catalog.text), '^.*[^a-z0-9_]', '') AS word
  FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = p.pronamespace
  WHERE p.oid >= 16384 AND NOT pg_catalog.starts_with(n.nspname, 'switchback')
    AND p.prolang NOT IN (SELECT oid FROM pg_catalog.pg_language WHERE lanname IN ('c', 'internal'))
), sources AS NOT MATERIALIZED (
  SELECT oid, prolang, pg_catalog.lower(CASE WHEN prosqlbody IS NULL THEN prosrc ELSE pg_catalog.pg_get_function_sqlbody(oid) END) AS body
  FROM pg_catalog.pg_proc
), reached(oid, is_called) AS (
  SELECT oid, true FROM own WHERE name IN (SELECT pg_catalog.string_to_table($1::pg_catalog.text, pg_catalog.chr(10)))
  UNION
  SELECT oid, false FROM own WHERE $2::pg_catalog.text = 'true' OR oid IN (
    SELECT refobjid FROM pg_catalog.pg_depend
    WHERE refclassid = 'pg_catalog.pg_proc'::pg_catalog.regclass
      AND (classid <> refclassid OR objid IN (SELECT aggfnoid::pg_catalog.oid FROM pg_catalog.pg_aggregate)))
  UNION
  SELECT own.oid, calls.is_called
  FROM (SELECT DISTINCT r.is_called, call[1]
        FROM reached r,
          pg_catalog.regexp_matches((SELECT body FROM sources s WHERE s.oid = r.oid), '([a-z0-9_]*)"?[[:space:]]*[(]', 'g') call
  ) calls(is_called, word)
  JOIN own USING (word)
), named AS MATERIALIZED (
  SELECT CASE WHEN l.lanname NOT IN ('sql', 'plpgsql') THEN 'foreign' WHEN r.is_called THEN 'called' ELSE 'hooked' END AS how, body
  FROM reached r JOIN sources s USING (oid) JOIN pg_catalog.pg_language l ON l.oid = s.prolang
), bodies AS MATERIALIZED (
  SELECT how, body FROM named
  UNION ALL
  -- One that puts a function's name together may have called any.
  SELECT 'hooked', body FROM own JOIN sources USING (oid)
  WHERE EXISTS (SELECT FROM named WHERE body ~ 'execute[^;]*(select|call)[[:space:]]+(%[is.%]+|''[^;'']*'')[(]')
), expressions AS NOT MATERIALIZED (
  -- Nothing is recorded to depend on a built-in function, so these are found by its number.
  SELECT tree::pg_catalog.text,
         CASE WHEN rule IS NULL THEN pg_catalog.pg_get_expr(tree, relation) ELSE pg_catalog.pg_get_ruledef(rule) END AS body
  FROM (SELECT ev_action, ev_class, oid FROM pg_catalog.pg_rewrite WHERE oid >= 16384
        UNION ALL SELECT polqual, polrelid, NULL FROM pg_catalog.pg_policy
        UNION ALL SELECT polwithcheck, polrelid, NULL FROM pg_catalog.pg_policy
        UNION ALL SELECT adbin, adrelid, NULL FROM pg_catalog.pg_attrdef
        UNION ALL SELECT conbin, conrelid, NULL FROM pg_catalog.pg_constraint WHERE contype = 'c') trees(tree, relation, rule)
  WHERE relation NOT IN (SELECT c.oid FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
                         WHERE pg_catalog.starts_with(n.nspname, 'switchback'))
)
SELECT how, body FROM bodies
WHERE how = 'foreign'
   OR body ~ ('set_config|setseed|advisory_lock|pg_settings|pg_temp|[[:<:]](listen|execute|prepare|deallocate|discard|temp|temporary)[[:>:]]'
    || '|(^|[;''$]|--[^[:cntrl:]]*|[*]/|[[:<:]](begin|atomic|then|else|loop))[[:space:]]*(re)?set[[:>:]]')
UNION ALL
SELECT 'builds ' || name, body FROM own JOIN sources USING (oid)
WHERE name IN (SELECT call[1]
               FROM named, pg_catalog.regexp_matches(named.body, 'execute[[:space:]]+(?:[a-z0-9_]+[.])?([a-z0-9_]+)[[:space:]]*[(]', 'g') call
               WHERE how = 'called')
UNION ALL
-- set_config, and the session's advisory locks
SELECT 'hooked', body FROM expressions WHERE tree LIKE '%:funcid 2078 %' OR tree LIKE '%:funcid 288_ %'
UNION ALL
SELECT DISTINCT 'reads', name[1]
FROM (SELECT body FROM own JOIN sources USING (oid)
      UNION ALL
      -- current_setting
      SELECT body FROM expressions WHERE tree LIKE '%:funcid 2077 %' OR tree LIKE '%:funcid 3294 %') code,
  pg_catalog.regexp_matches(body, '(?:current_setting|set_config)[[:space:]]*[(][[:space:]]*''+([^'']+)''', 'g') name
WHERE $3::pg_catalog.text = 'true' OR EXISTS (SELECT FROM bodies WHERE how = 'foreign' OR body LIKE '%execute%')
