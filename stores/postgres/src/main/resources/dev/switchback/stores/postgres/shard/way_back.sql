-- What the old tables must be given before they get their names back.

-- name: uncarried_definitions
-- By content: a rule that has changed under its name is one of these. A foreign key or an unproved check goes with
-- the name, and so is carried by the swap itself.
WITH pair AS (SELECT r ->> 'table' AS holder, r ->> 'staged' AS waiting
              FROM ${state}.state, jsonb_array_elements(expansion -> 'replacements') r),
fact AS MATERIALIZED (SELECT * FROM ${code}.facts() WHERE definition IS NOT NULL),
changed AS MATERIALIZED (TABLE ${code}.redefined)
SELECT holder, kind, name, now, make FROM changed WHERE unsettled AND holder NOT IN (SELECT waiting FROM pair)
UNION
SELECT holder, kind, name, definition, make FROM fact JOIN pair USING (holder)
WHERE kind IN (${rules}) AND definition !~ '^FOREIGN KEY| NOT (VALID|ENFORCED)$'
  AND (holder, kind, name) IN (SELECT holder, kind, name FROM changed UNION ALL SELECT holder, kind, name FROM ${code}.carried)
  AND (waiting, kind, name) NOT IN (SELECT holder, kind, name FROM fact WHERE definition NOT LIKE '% NOT VALID')
ORDER BY 1, 2, 3

-- name: lost_names
SELECT r ->> 'table' FROM ${state}.state, jsonb_array_elements(expansion -> 'replacements') r WHERE to_regclass(r ->> 'table') IS NULL

-- name: renamed_tables
-- Our view of a table has followed it.
WITH moved AS (
  SELECT DISTINCT d.refobjid AS id, listed.name, parse_ident(listed.name) AS parts
  FROM ${state}.state, unnest(tables) WITH ORDINALITY listed(name, place) JOIN (${pins}) p ON pinned = (place - 1)::text
       JOIN pg_rewrite r ON r.ev_class = p.oid
       JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = (r.tableoid, r.oid, 'pg_class'::regclass) AND d.refobjid <> p.oid
  WHERE d.refobjid IS DISTINCT FROM to_regclass(listed.name) AND listed.name <> ALL (${newTables}))
SELECT c.relnamespace::regnamespace AS schema, quote_ident(c.relname) AS name,
       quote_ident(earlier_schema) AS earlier_schema, quote_ident(earlier_name) AS earlier_name, ours
FROM (SELECT id, parts[1], parts[2], true FROM moved
      UNION ALL
      SELECT taker, parts[1], 'switchback hides ' || taker::oid, false FROM moved, to_regclass(name) taker
      WHERE taker NOT IN (SELECT id FROM moved)) m(id, earlier_schema, earlier_name, ours)
JOIN pg_class c ON c.oid = m.id ORDER BY c.oid

-- name: agree_to_overwritten
-- The swap gives the waiting tables these as the named ones have them, so it does not matter what they have now.
SELECT ${code}.agree(json_agg(r)) FROM (
  SELECT holder, kind, name FROM ${code}.redefined
  WHERE kind IN ('rights for', 'owner', 'policy', 'row security')
    AND holder IN (SELECT r ->> 'staged' FROM ${state}.state, jsonb_array_elements(expansion -> 'replacements') r)) r
HAVING count(*) > 0

-- name: unnumber
-- An amendment that the controllers do not know must not pass for their next one, which a shard takes only once.
UPDATE ${code}.carried SET amendment = ${amendment} WHERE amendment > ${amendment};

-- name: old_is_loaded
EXISTS (SELECT FROM ${state}.state, jsonb_array_elements(expansion -> 'doomed') old
        WHERE old ->> 'table' IN (${loaded})
          AND NOT expansion -> 'replacements' @> jsonb_build_array(jsonb_build_object('table', old -> 'table')))

-- name: both_are_loaded
SELECT in_new AND ${oldIsLoaded} FROM (${sides}) sides

-- name: uncarried_rows
-- What is to be done about rows that may have changed past our triggers in the new tables. If the same has happened to
-- an old table that the application can still write, only the operator can say which is right.
WITH loaded AS MATERIALIZED (${loaded})
SELECT CASE WHEN NOT (SELECT in_new FROM (${sides}) sides) THEN 'NONE'
            WHEN ${oldIsLoaded} THEN CASE WHEN is_compared THEN 'NONE' ELSE 'TO_COMPARE' END
            WHEN NOT is_compared OR repair IS DISTINCT FROM 'NEW' THEN 'TO_REPAIR'
            WHEN EXISTS (TABLE loaded) AND EXISTS (TABLE ${state}.differences) THEN 'REFUSED'
            ELSE 'NONE' END
FROM ${state}.state LEFT JOIN ${state}.mirror ON true,
     coalesce((verified_round, verdict_fingerprint) = (round, ${code}.fingerprint()), false) is_compared

-- name: awaits_repair
-- Whether the operator's round of this number has yet to begin, or is a repair that has yet to end.
SELECT round < ? OR verified_round < round AND repair IS NOT NULL FROM ${state}.mirror

-- name: reopen_round
UPDATE ${state}.mirror SET verified_round = round - 1, round_fingerprint = ''
WHERE verified_round = round OR repair IS DISTINCT FROM nullif(${source}, '');

-- name: trust_waiting_tables
-- A repair has overwritten them, so a write of a record that it could not mend undoes no load there.
UPDATE ${state}.trigger_marks SET bypassed = false, mark = ${code}.capture_mark(to_regclass(relation))
WHERE relation IN (TABLE ${code}.bypassed)
  AND relation IN (SELECT r ->> 'staged' FROM ${state}.state, jsonb_array_elements(expansion -> 'replacements') r
                   WHERE (expansion #> '{handover, swapped}')::boolean);

-- name: rename_columns
-- What reads differently only for the new names is agreed. What differs under the earlier names too is still to be carried.
${takeBack}
SELECT set_config('switchback.redefined', coalesce(json_agg(r), '[]')::text, true) FROM (SELECT holder, kind, name FROM ${code}.redefined) r;
${renameBoth}
UPDATE ${code}.agreed SET name = c.now, unmake = replace(unmake, format(' ALTER %I ', c.was), format(' ALTER %I ', c.now))
FROM json_to_recordset(${renamed}) c(relation text, was text, now text)
WHERE (holder, name) = (c.relation, c.was) AND kind IN (${ofAColumn});
SELECT ${code}.agree(json_agg(r)) FROM (
  SELECT holder, kind, name FROM ${code}.redefined
  EXCEPT
  SELECT holder, kind, coalesce(c.now, name)
  FROM json_to_recordset(current_setting('switchback.redefined')::json) k(holder text, kind text, name text)
  LEFT JOIN json_to_recordset(${renamed}) c(relation text, was text, now text)
    ON (holder, name) = (c.relation, c.was) AND kind IN (${ofAColumn})) r;

-- name: add_columns
-- Gives the waiting table these columns of the named one, empty. Their defaults and rules are definitions of their own.
${pair}
SELECT format('ALTER TABLE %s ADD IF NOT EXISTS %I %s%s%s;', new_id, attname, format_type(atttypid, atttypmod),
              ' COLLATE ' || nullif(nullif(attcollation, 0), 100)::regcollation,
              CASE WHEN attgenerated <> '' THEN format(' GENERATED ALWAYS AS (%s) %s', pg_get_expr(adbin, adrelid),
                                                       CASE attgenerated WHEN 's' THEN 'STORED' END) END)
FROM pair, pg_attribute a LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
WHERE attrelid = old_id AND attname = ANY (?::text[]) ORDER BY attnum

-- name: trigger_versions
SELECT md5(ARRAY(SELECT concat(oid, ' ', xmin) FROM pg_trigger
                 WHERE tgfoid IN (SELECT oid FROM pg_proc WHERE pronamespace = to_regnamespace(${codeName})) ORDER BY oid)::text)

-- name: require_no_late_load
-- In this order, and in a snapshot each, since one may commit in between.
DO $switchback$ BEGIN
  PERFORM FROM (${openLoads}) o;
  IF NOT FOUND THEN
    PERFORM WHERE (${triggerVersions}) <> ${seen};
  END IF;
  IF FOUND THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'a load with our triggers off has just begun';
  END IF;
END $switchback$;

-- name: open_loads
-- The transactions that have changed our triggers. No mark shows that until they commit, and they pass no fence.
SELECT DISTINCT coalesce(l.pid, 0) AS pid, l.virtualtransaction AS transaction,
       coalesce('pid ' || l.pid || ' (' || concat_ws(', ', a.usename, nullif(a.application_name, ''), 'with our triggers off') || ')',
                'a prepared transaction') AS description
FROM pg_trigger g JOIN pg_locks l ON l.transactionid = g.xmax AND l.granted LEFT JOIN pg_stat_activity a USING (pid)
WHERE tgfoid IN (SELECT oid FROM pg_proc WHERE pronamespace = to_regnamespace(${codeName}))
  AND (a.usename, a.application_name) IS DISTINCT FROM (session_user, 'switchback')
