-- The rest of what a deploy may change, which both stores must have alike afterwards. Stores that are in step can differ in these
-- details: the new one gets some only at contract. So each is compared by itself, and only if the deploy has changed it in either store.

-- name: functions
CREATE FUNCTION ${code}.rights_by_role(_kind "char", _owner oid, _rights aclitem[]) RETURNS jsonb STABLE
RETURN (SELECT coalesce(jsonb_object_agg('rights of ' || role, rights), '{}') FROM (
  SELECT coalesce(${code}.role_for_peer(grantee), 'our role'), array_agg(DISTINCT concat(privilege_type, is_grantable))
  FROM aclexplode(coalesce(_rights, acldefault(_kind, _owner))) WHERE privilege_type <> 'MAINTAIN' GROUP BY 1) r(role, rights));

CREATE FUNCTION ${code}.sorted_options(_options text[]) RETURNS text IMMUTABLE
RETURN (SELECT string_agg(option, ',' ORDER BY option COLLATE "C") FROM unnest(_options) option);

-- Each object's, under its name and under its numbers. A detail that has its usual value is left out.
CREATE FUNCTION ${code}.deploy_details() RETURNS TABLE (subject text, place text, details jsonb)
LANGUAGE sql ${pinned} SET search_path = pg_catalog, pg_temp AS $switchback$
  WITH relation AS MATERIALIZED (
    SELECT * FROM pg_class WHERE relnamespace IN (SELECT oid FROM ${code}.own_schemas) AND relname !~ '^switchback_rows_')
  SELECT o.type || ' ' || o.identity, concat_ws(' ', class, id, part), jsonb_strip_nulls(details || jsonb_build_object(
    'comment', (SELECT md5(description) FROM pg_description WHERE (objoid, classoid, objsubid) = (id, class, part)),
    'labels', (SELECT string_agg(label, ',' ORDER BY provider) FROM pg_seclabel WHERE (objoid, classoid, objsubid) = (id, class, part))))
  FROM (
    SELECT 'pg_namespace'::regclass::oid, oid, 0, ${code}.rights_by_role('n', nspowner, nspacl) || jsonb_build_object(
      'publications', (SELECT sum(pnpubid::bigint) FROM pg_publication_namespace WHERE pnnspid = n.oid))
    FROM ${code}.own_schemas n
    UNION ALL
    SELECT 'pg_class'::regclass, r.oid, 0, jsonb_build_object(
      'options', ${code}.sorted_options(reloptions),
      'TOAST options', (SELECT ${code}.sorted_options(reloptions) FROM pg_class WHERE oid = r.reltoastrelid),
      'access method', (SELECT amname FROM pg_am WHERE oid = relam AND relkind IN ('r', 'm') AND amname <> 'heap'),
      'replica identity', CASE WHEN relkind IN ('r', 'p') THEN nullif(relreplident, 'd')::text WHEN indisreplident THEN 'i' END,
      'clustering', nullif(indisclustered, false), 'forced security', nullif(relforcerowsecurity, false),
      'partitioning', CASE relkind WHEN 'p' THEN pg_get_partkeydef(r.oid) END,
      'publications', (SELECT sum(oid::bigint) FROM pg_publication_rel WHERE prrelid = r.oid),
      'start', seqstart, 'minimum', seqmin, 'cache', seqcache,
      'owning column', (SELECT min((pg_identify_object(refclassid, refobjid, refobjsubid)).identity) FROM pg_depend
                        WHERE relkind = 'S' AND (classid, objid) = ('pg_class'::regclass, r.oid) AND refobjsubid > 0))
      || CASE WHEN relkind IN ('i', 'I', 'c') THEN '{}' ELSE ${code}.rights_by_role(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner, relacl) END
    FROM relation r LEFT JOIN pg_index ON indexrelid = r.oid LEFT JOIN pg_sequence ON seqrelid = r.oid
    UNION ALL
    SELECT 'pg_class'::regclass, attrelid, attnum, jsonb_build_object(
      'options', ${code}.sorted_options(attoptions), 'statistics', nullif(attstattarget, -1),
      'storage', nullif(attstorage, typstorage), 'compression', nullif(attcompression::text, ''))
      || CASE WHEN attacl IS NULL THEN '{}' ELSE ${code}.rights_by_role('c', relowner, attacl) END
    FROM relation r JOIN pg_attribute ON attrelid = r.oid AND attnum > 0 AND NOT attisdropped JOIN pg_type t ON t.oid = atttypid
    WHERE relkind NOT IN ('i', 'I', 'S')
    UNION ALL
    SELECT tableoid, oid, 0, '{}' FROM pg_constraint WHERE connamespace IN (SELECT oid FROM ${code}.own_schemas) AND contype <> 'n' AND conparentid = 0
    UNION ALL
    -- One that has our guard has not been made again since it got that.
    SELECT g.tableoid, g.oid, 0, jsonb_build_object(
      'definition', CASE WHEN strpos(printed, ${landing}) = 0 THEN md5(${code}.without_casts_of_lists(printed)) END)
    FROM pg_trigger g JOIN relation r ON r.oid = tgrelid, pg_get_triggerdef(g.oid) printed WHERE NOT tgisinternal AND tgname !~ '^(0_)?switchback_'
    UNION ALL
    SELECT tableoid, oid, 0, jsonb_build_object('roles', ARRAY(SELECT ${code}.role_for_peer(role) COLLATE "C" FROM unnest(polroles) role ORDER BY 1))
    FROM pg_policy WHERE polrelid IN (SELECT oid FROM relation)
    UNION ALL
    SELECT tableoid, oid, 0, ${code}.rights_by_role('f', proowner, proacl) || jsonb_build_object(
      'options', concat_ws(' ', (SELECT lanname FROM pg_language WHERE oid = prolang), prokind, provolatile, proparallel, proisstrict, proleakproof, procost, prorows),
      'settings', ${code}.sorted_options(proconfig))
    FROM pg_proc WHERE pronamespace IN (SELECT oid FROM ${code}.own_schemas)
    UNION ALL
    SELECT tableoid, oid, 0, ${code}.rights_by_role('T', typowner, typacl) || jsonb_build_object('default', pg_get_expr(typdefaultbin, 0))
    FROM pg_type WHERE typnamespace IN (SELECT oid FROM ${code}.own_schemas)
      AND (typtype IN ('d', 'e', 'r') OR typrelid IN (SELECT oid FROM relation WHERE relkind = 'c'))
    UNION ALL
    SELECT tableoid, oid, 0, jsonb_build_object('definition', pg_get_statisticsobjdef(oid), 'statistics', nullif(stxstattarget, -1))
    FROM pg_statistic_ext WHERE stxrelid IN (SELECT oid FROM relation)) d(class, id, part, details),
    pg_identify_object(class, id, part) o
$switchback$;

CREATE FUNCTION ${code}.details_at_start() RETURNS jsonb LANGUAGE sql AS $switchback$
  SELECT coalesce(jsonb_object_agg(key, details), '{}') FROM ${code}.deploy_details(), unnest(ARRAY[subject, place]) key
$switchback$;

-- An object that has been made again, as an index is for a column's new type, is held against the one that had its name.
CREATE FUNCTION ${code}.details_at_end() RETURNS TABLE (name text, state jsonb, is_changed boolean) LANGUAGE sql AS $switchback$
  WITH at_start AS MATERIALIZED (SELECT key, value FROM ${code}.deploy, jsonb_each(detailed))
  SELECT format('%s (%s)', subject, detail), details -> detail, details -> detail IS DISTINCT FROM earlier -> detail
  FROM ${code}.deploy_details() LEFT JOIN at_start same ON same.key = place LEFT JOIN at_start namesake ON namesake.key = subject,
    coalesce(same.value, namesake.value, '{}') earlier, jsonb_object_keys(earlier || details) detail
$switchback$;

CREATE FUNCTION ${code}.details_for_peer() RETURNS jsonb LANGUAGE sql AS $switchback$
  SELECT jsonb_build_object('states', jsonb_object_agg(name, state) FILTER (WHERE state IS NOT NULL),
                            'changed', coalesce(jsonb_agg(name) FILTER (WHERE is_changed), '[]'))
  FROM ${code}.details_at_end()
$switchback$;

CREATE FUNCTION ${code}.differing_details(_theirs jsonb) RETURNS SETOF text LANGUAGE sql AS $switchback$
  SELECT name FROM ${code}.details_for_peer() own, jsonb_array_elements_text((own -> 'changed') || (_theirs -> 'changed')) name
  WHERE own #> ARRAY['states', name] IS DISTINCT FROM _theirs #> ARRAY['states', name]
$switchback$;

-- The queries that the deploy has stored, each with a statement that stores it again.
CREATE FUNCTION ${code}.stored_queries() RETURNS TABLE (subject text, query text, restating text)
LANGUAGE sql ${pinned} SET search_path = pg_catalog, pg_temp AS $switchback$
  SELECT o.type || ' ' || o.identity, query, restating FROM (
    SELECT 'pg_class'::regclass::oid, ev_class, pg_get_viewdef(ev_class), format('CREATE VIEW %s.restated AS %s', ${codeName}, pg_get_viewdef(ev_class))
    FROM pg_rewrite WHERE ${code}.is_own_row(xmin) AND ev_type = '1' AND ev_class IN (SELECT oid FROM ${code}.own_relations)
    UNION ALL
    SELECT tableoid, oid, clauses, format('ALTER POLICY %I ON %s %s', polname, polrelid::regclass, clauses) FROM (
      SELECT tableoid, oid, polname, polrelid,
             concat('USING (' || pg_get_expr(polqual, polrelid) || ')', ' WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')') AS clauses
      FROM pg_policy WHERE ${code}.is_own_row(xmin) AND polrelid IN (SELECT oid FROM ${code}.own_relations)) p
    UNION ALL
    SELECT tableoid, oid, concat(pg_get_function_arguments(oid), pg_get_function_sqlbody(oid)), CASE WHEN prokind <> 'a' THEN pg_get_functiondef(oid) END
    FROM pg_proc WHERE ${code}.is_own_row(xmin) AND pronamespace IN (SELECT oid FROM ${code}.own_schemas)) q(class, id, query, restating),
    pg_identify_object(class, id, 0) o
$switchback$;

-- Two releases of the server may print one query differently. So this one reads the other's, and says how it would print that.
CREATE FUNCTION ${code}.reprinted(_subject text, _restating text) RETURNS text
LANGUAGE plpgsql ${pinned} SET search_path = pg_catalog, pg_temp SET check_function_bodies = off AS $switchback$
DECLARE
  _query text;
BEGIN
  EXECUTE _restating;
  _query := coalesce(pg_get_viewdef(to_regclass(${codeName} || '.restated')), (SELECT query FROM ${code}.stored_queries() WHERE subject = _subject));
  RAISE SQLSTATE 'SB000';
EXCEPTION WHEN SQLSTATE 'SB000' OR syntax_error_or_access_rule_violation OR data_exception OR feature_not_supported THEN
  RETURN _query;
END $switchback$;

CREATE FUNCTION ${code}.differing_queries(_theirs jsonb) RETURNS SETOF text LANGUAGE sql AS $switchback$
  SELECT subject FROM ${code}.stored_queries() own FULL JOIN jsonb_to_recordset(_theirs) theirs(subject text, query text, restating text) USING (subject)
  WHERE CASE WHEN ${code}.without_casts_of_lists(own.query) = ${code}.without_casts_of_lists(theirs.query) THEN false
             ELSE (${code}.without_casts_of_lists(own.query) = ${code}.without_casts_of_lists(${code}.reprinted(subject, theirs.restating))) IS NOT TRUE END
$switchback$;

-- A digest of the rows of each materialized view that the deploy has made.
CREATE FUNCTION ${code}.new_views() RETURNS jsonb LANGUAGE sql ${pinned} AS $switchback$
  SELECT coalesce(jsonb_object_agg(${code}.name_of(oid), CASE WHEN relispopulated THEN (${code}.digest_of(oid)).digest END), '{}')
  FROM pg_class c JOIN ${code}.own_relations USING (oid, relkind), ${code}.deploy
  WHERE relkind = 'm' AND NOT detailed ? concat_ws(' ', c.tableoid, oid, 0)
$switchback$;

-- What the transaction has changed that does not move, but for the catalogs that are named.
CREATE FUNCTION ${code}.uncarried_change(_excepted regclass[]) RETURNS text LANGUAGE sql AS $switchback$
  SELECT coalesce(${code}.written_catalog(_excepted), (
    SELECT c.oid::regclass::text FROM pg_lock_status() l JOIN pg_class c ON c.oid = relation
    WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relpersistence <> 't' AND c.oid >= 16384
      AND (relkind = 'f' OR relkind = 'r' AND ${code}.has_changed_rows(c.oid)) AND relnamespace IN (SELECT oid FROM ${code}.own_schemas)
      AND c.oid NOT IN (SELECT id FROM ${code}.deploy_tables) LIMIT 1))
$switchback$;
