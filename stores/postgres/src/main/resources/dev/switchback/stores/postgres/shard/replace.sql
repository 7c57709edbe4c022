-- A new table that takes an old one's name. Whichever of the two lacks it waits in a schema of its own. swap.sql has them trade places.

-- name: create
-- The schema is closed, since a table here would outlast a right that is revoked on the old one, or on its schema.
CREATE SCHEMA ${staging};
DO $replace$
DECLARE
  _role text;
BEGIN
  FOR _role IN SELECT DISTINCT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
               FROM pg_namespace n, aclexplode(nspacl) WHERE n.oid = ${stagingName}::regnamespace AND grantee <> nspowner LOOP
    EXECUTE format('REVOKE ALL ON SCHEMA %s FROM %s', ${stagingName}, _role);
  END LOOP;
END $replace$;
SELECT set_config('search_path', ${stagingName} || ', ' || ${path}, true);
${create}
;
SELECT set_config('search_path', ${path}, true);
${clear}

-- name: clear
-- Moves whatever else is in the staging schema to where an unqualified name would have put it, but for the function of conversions.sql.
DO $replace$
DECLARE
  _move text;
BEGIN
  FOR _move IN
    SELECT format('ALTER %s %s SET SCHEMA %I', replace(o.type, 'statistics object', 'statistics'), o.identity, current_schema())
    FROM pg_depend d, pg_identify_object(d.classid, d.objid, 0) o
    WHERE d.refclassid = 'pg_namespace'::regclass AND d.refobjid = ${stagingName}::regnamespace
      AND NOT EXISTS (SELECT FROM pg_depend part WHERE (part.classid, part.objid) = (d.classid, d.objid) AND part.deptype IN ('i', 'e')
                        AND part.refobjid <> part.objid)
      AND (d.classid, d.objid) IS DISTINCT FROM ('pg_proc'::regclass, to_regprocedure(${stagingName} || '.converted(anyelement, anycompatible)'))
      AND NOT (o.type = 'sequence' AND EXISTS (SELECT FROM pg_depend own WHERE (own.classid, own.objid, own.deptype) = (d.classid, d.objid, 'a')))
      AND NOT EXISTS (
        SELECT FROM unnest(${staged}) name
        WHERE to_regclass(name) = CASE o.type WHEN 'table' THEN coalesce(pg_partition_root(d.objid), d.objid)
                                              WHEN 'statistics object' THEN (SELECT stxrelid FROM pg_statistic_ext WHERE oid = d.objid) END)
  LOOP
    EXECUTE _move;
  END LOOP;
END $replace$;

-- name: pair
WITH pair AS (SELECT ?::regclass AS old_id, ?::regclass AS new_id),
family AS (SELECT c.* FROM pair, pg_class c WHERE c.oid = new_id OR c.oid IN (SELECT relid FROM pg_partition_tree(new_id))),
namesake AS (
  SELECT o.attname AS name, o.attnum, o.attidentity, o.atttypid AS old_type, n.atttypid AS new_type,
         format_type(o.atttypid, o.atttypmod) AS was, format_type(n.atttypid, n.atttypmod) AS becomes
  FROM pair JOIN pg_attribute o ON o.attrelid = old_id AND o.attnum > 0 AND NOT o.attisdropped
  JOIN pg_attribute n ON n.attrelid = new_id AND n.attname = o.attname)

-- name: at_expand
-- Both tables draw from the old identity's sequence, and are stored in the same place.
${pair}
SELECT format('ALTER TABLE %s ALTER %I DROP IDENTITY IF EXISTS; ALTER TABLE %1$s ALTER %2$I SET DEFAULT nextval(%L);',
              new_id, name, pg_get_serial_sequence(old_id::text, name))
FROM pair, namesake WHERE attidentity <> ''
UNION ALL
SELECT format('ALTER TABLE %s SET TABLESPACE %I;', n.oid::regclass, s.spcname)
FROM pair, pg_class o JOIN pg_tablespace s ON s.oid = o.reltablespace JOIN pg_class n ON n.relname = o.relname AND n.reltablespace = 0
WHERE (o.oid = old_id OR o.oid IN (SELECT indexrelid FROM pg_index WHERE indrelid = old_id))
  AND (n.oid = new_id OR n.oid IN (SELECT indexrelid FROM pg_index WHERE indrelid = new_id))

-- name: lacking_set_right
${pair}
SELECT format('GRANT %s TO %I WITH SET TRUE', relowner::regrole, current_user) FROM pair JOIN pg_class c ON c.oid = old_id
WHERE CASE WHEN current_setting('server_version_num')::integer >= 160000 THEN NOT pg_has_role(relowner, 'SET') END

-- name: access
-- The old table's owner, row security and replica identity.
${pair},
old AS (SELECT c.* FROM pair, pg_class c WHERE c.oid = old_id)
SELECT format('GRANT USAGE, CREATE ON SCHEMA %s TO %s; ALTER TABLE %s OWNER TO %2$s;', f.relnamespace::regnamespace, old.relowner::regrole, f.oid::regclass)
FROM old, family f WHERE f.relowner <> old.relowner
UNION ALL
SELECT format('ALTER TABLE %s %s ROW LEVEL SECURITY, %s ROW LEVEL SECURITY;', new_id,
              CASE WHEN relrowsecurity THEN 'ENABLE' ELSE 'DISABLE' END, CASE WHEN relforcerowsecurity THEN 'FORCE' ELSE 'NO FORCE' END)
FROM pair, old
UNION ALL
SELECT format('ALTER TABLE %s REPLICA IDENTITY %s;', f.oid::regclass, CASE old.relreplident WHEN 'f' THEN 'FULL' ELSE 'NOTHING' END)
FROM old, family f WHERE old.relreplident IN ('f', 'n')
UNION ALL
-- A partition logs its own identity, and inherits none. Its index may come only after the copy, but is there for the swap.
SELECT format('ALTER TABLE %s REPLICA IDENTITY USING INDEX %I;', f.oid::regclass, own.relname)
FROM family f JOIN pg_index i ON indrelid = f.oid AND indisvalid AND indisunique JOIN pg_class own ON own.oid = i.indexrelid
WHERE f.relispartition AND f.relreplident = 'd'
  AND (SELECT relname FROM pg_class WHERE oid = pg_partition_root(own.oid))
    = (SELECT relname FROM pair JOIN pg_index ON indrelid = old_id AND indisreplident JOIN pg_class c ON c.oid = indexrelid)

-- name: identity_of_later_partitions
${pair}
SELECT format('REPLICA IDENTITY %s', CASE o.relreplident WHEN 'f' THEN 'FULL' ELSE 'USING INDEX' END)
FROM pair, pg_class o, pg_class n WHERE o.oid = old_id AND n.oid = new_id AND n.relkind = 'p' AND o.relreplident IN ('f', 'i')

-- name: storage
-- The old table's settings. A storage option that the plan gave stays.
${pair},
old AS (SELECT c.* FROM pair, pg_class c WHERE c.oid = old_id)
SELECT format('ALTER TABLE %s SET (%s%I = %L);', f.oid::regclass, part.prefix, given.option_name, given.option_value)
FROM old, family f, LATERAL (VALUES ('', old.oid, f.oid), ('toast.', old.reltoastrelid, f.reltoastrelid)) part(prefix, source, target),
     pg_options_to_table((SELECT reloptions FROM pg_class WHERE oid = part.source)) given
WHERE f.relkind = 'r'
  AND given.option_name NOT IN (SELECT option_name FROM pg_options_to_table((SELECT reloptions FROM pg_class WHERE oid = part.target)))
UNION ALL
SELECT format('ALTER TABLE %s ALTER %I SET %s;', new_id, name, setting)
FROM pair, namesake c JOIN pg_attribute a USING (attnum),
     unnest(ARRAY['STATISTICS ' || nullif(a.attstattarget, -1),
                  (SELECT '(' || string_agg(option, ', ') || ')' FROM unnest(a.attoptions) option WHERE starts_with(option, 'n_distinct'))]) setting
WHERE a.attrelid = old_id AND setting IS NOT NULL

-- name: grants
-- Gives the second relation exactly the grants that the owner has made on the first, whatever default privileges it was made with.
WITH source AS (SELECT c.*, ?::text AS target FROM pg_class c WHERE c.oid = ?::regclass)
SELECT format('DO %L;', format($do$
  DECLARE _role text;
  BEGIN
    FOR _role IN SELECT DISTINCT CASE x.grantee WHEN 0 THEN 'PUBLIC' ELSE x.grantee::regrole::text END
                 FROM pg_class c, LATERAL (SELECT c.relacl UNION ALL SELECT attacl FROM pg_attribute WHERE attrelid = c.oid) held(acl), aclexplode(held.acl) x
                 WHERE c.oid = %L::regclass AND x.grantee <> c.relowner
    LOOP
      EXECUTE 'REVOKE ALL ON ' || %1$L || ' FROM ' || _role || ' CASCADE';
    END LOOP;
  END $do$, target))
  || coalesce((
    SELECT string_agg(format('GRANT %s%s ON %s TO %s%s;', x.privilege_type, ' (' || quote_ident(held.name) || ')', target,
                             CASE x.grantee WHEN 0 THEN 'PUBLIC' ELSE x.grantee::regrole::text END,
                             CASE WHEN x.is_grantable THEN ' WITH GRANT OPTION' END), E'\n')
    FROM (SELECT relacl, NULL UNION ALL SELECT attacl, attname FROM pg_attribute WHERE attrelid = source.oid AND NOT attisdropped) held(acl, name),
         aclexplode(held.acl) x
    WHERE x.grantee <> relowner AND x.grantor = relowner), '')
FROM source

-- name: owners_rights
-- Each REVOKE comes first, since it takes the right on the columns too.
WITH source AS (SELECT c.*, ?::text AS target FROM pg_class c WHERE c.oid = ?::regclass)
SELECT format('REVOKE %s ON %s FROM %s;', x.privilege_type, target, relowner::regrole)
FROM source, aclexplode(acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)) x
WHERE relacl IS NOT NULL AND (relowner, x.privilege_type) NOT IN (SELECT grantee, privilege_type FROM aclexplode(relacl))
UNION ALL
SELECT format('GRANT %s (%I) ON %s TO %s;', x.privilege_type, attname, target, relowner::regrole)
FROM source JOIN pg_attribute ON attrelid = source.oid AND NOT attisdropped, aclexplode(attacl) x WHERE x.grantee = relowner
ORDER BY 1 DESC

-- name: rights
SELECT coalesce(string_agg(DISTINCT concat_ws(' ', held.name, x.grantee, x.privilege_type, x.is_grantable), ', '), '')
FROM pg_class c, LATERAL (SELECT coalesce(c.relacl, acldefault('r', c.relowner)), NULL
                          UNION ALL SELECT attacl, attname FROM pg_attribute WHERE attrelid = c.oid) held(acl, name), aclexplode(held.acl) x
WHERE c.oid = ?::regclass

-- name: overwritten
-- What the plan's SQL may have given the new table that is neither the default nor the old table's, and a query that says if it has.
${pair}
SELECT what, format('SELECT %L::boolean', given) AS test
FROM pair, pg_class o, pg_class n, LATERAL (VALUES
  ('the row-level security', n.relrowsecurity > o.relrowsecurity OR n.relforcerowsecurity > o.relforcerowsecurity),
  ('the owner', n.relowner NOT IN (o.relowner, quote_ident(current_user)::regrole))) trait(what, given)
WHERE o.oid = old_id AND n.oid = new_id
UNION ALL
SELECT format('the identity column %I', c.name),
       format('SELECT %L OR is_called OR last_value <> %s FROM %s',
              a.attidentity <> c.attidentity OR n.seqincrement NOT IN (1, o.seqincrement) OR n.seqstart NOT IN (1, o.seqstart) OR n.seqcycle > o.seqcycle,
              n.seqstart, n.seqrelid::regclass)
FROM pair, namesake c, pg_attribute a, pg_sequence o, pg_sequence n
WHERE c.attidentity <> '' AND (a.attrelid, a.attname) = (new_id, c.name) AND a.attidentity <> ''
  AND o.seqrelid = pg_get_serial_sequence(old_id::text, c.name)::regclass AND n.seqrelid = pg_get_serial_sequence(new_id::text, c.name)::regclass

-- name: comments
-- Those of the first relation, and of the columns that the second has too. At cutover the second keeps those that the plan gave it.
WITH o AS (SELECT ?::regclass::oid AS id, ?::regclass::oid AS successor),
piece(class, id, part) AS (
  SELECT 'pg_class'::regclass, id, 0 FROM o
  UNION ALL
  SELECT 'pg_class'::regclass, id, own.attnum FROM o, pg_attribute own JOIN pg_attribute other USING (attname)
  WHERE own.attrelid = id AND other.attrelid = successor AND own.attnum > 0)
SELECT concat((SELECT string_agg(format('COMMENT ON %s IS NULL;', coalesce('COLUMN ' || id::regclass || '.' || quote_ident(attname), 'TABLE ' || id::regclass)), '')
               FROM o JOIN pg_description ON (classoid, objoid) = ('pg_class'::regclass, successor)
               LEFT JOIN pg_attribute ON (attrelid, attnum) = (successor, objsubid) WHERE id <> successor AND ${clearing}),
              ${comments})

-- name: drop_policies
SELECT format('DROP POLICY %I ON %s;', polname, polrelid::regclass) FROM pg_policy WHERE polrelid = ANY (?::text[]::regclass[])

-- name: drop_statistics
SELECT format('DROP STATISTICS %s.%I;', stxnamespace::regnamespace, stxname) FROM pg_statistic_ext
WHERE stxrelid = ?::regclass AND stxname = ?

-- name: reach
-- The old tables, at depth 0, and the views over them.
WITH RECURSIVE reach(id, depth) AS (
  SELECT unnest(${reached}::regclass[])::oid, 0
  UNION
  SELECT v.oid, depth + 1
  FROM reach JOIN pg_depend d ON (d.refclassid, d.refobjid, d.classid) = ('pg_class'::regclass, reach.id, 'pg_rewrite'::regclass)
  JOIN pg_rewrite r ON r.oid = d.objid AND r.rulename = '_RETURN' AND r.ev_class <> reach.id
  JOIN pg_class v ON v.oid = r.ev_class AND v.relkind IN ('v', 'm') AND v.relpersistence = 'p' JOIN pg_namespace n ON n.oid = v.relnamespace
  WHERE n.nspname !~ ${ours} AND depth < 100)

-- name: views
-- Each after those that it reads. A view must be made afresh, because CREATE OR REPLACE cannot change a column's type.
${reach}
SELECT v.oid::regclass AS name, v.relowner::regrole AS owner, v.relkind = 'm' AS materialized, v.relispopulated AS populated,
       format(CASE v.relkind WHEN 'm' THEN 'CREATE MATERIALIZED VIEW %s (%s)%s AS %s WITH NO DATA;' ELSE 'CREATE VIEW %s (%s)%s AS %s;' END,
              v.oid::regclass,
              (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = v.oid AND attnum > 0),
              concat((SELECT ' USING ' || quote_ident(amname) FROM pg_am WHERE oid = v.relam),
                     ' WITH (' || array_to_string(v.reloptions, ', ') || ')',
                     (SELECT ' TABLESPACE ' || quote_ident(spcname) FROM pg_tablespace WHERE oid = v.reltablespace)),
              rtrim(pg_get_viewdef(v.oid), ';'))
       || coalesce((SELECT string_agg(format('ALTER VIEW %s ALTER %I SET DEFAULT %s;', v.oid::regclass, attname, pg_get_expr(adbin, adrelid)), '')
                    FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE adrelid = v.oid), '') AS sql
FROM (SELECT id, max(depth) AS depth FROM reach GROUP BY id) r JOIN pg_class v ON v.oid = r.id
WHERE depth > 0 ORDER BY depth, v.oid

-- name: parts
-- What a new table must have under the same name, because contract cannot add it in a moment.
WITH t AS (SELECT ?::regclass AS id),
own_column AS (SELECT a.*, row_number() OVER (ORDER BY attnum) AS place FROM t, pg_attribute a WHERE attrelid = id AND attnum > 0 AND NOT attisdropped)
SELECT format('column %I in position %s', attname, place) AS label, format_type(atttypid, atttypmod) AS definition, false AS arbiter FROM own_column
UNION ALL SELECT format('NOT NULL of %I', attname), CASE WHEN ${neverNull} THEN '' ELSE 'NOT NULL NOT VALID' END, false
          FROM own_column a WHERE attnotnull
UNION ALL SELECT format('default of %I', attname), pg_get_expr(adbin, adrelid), false FROM own_column JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
UNION ALL SELECT format('constraint %I', conname), pg_get_constraintdef(oid), contype <> 'c' FROM t, pg_constraint WHERE conrelid = id AND contype IN ('c', 'p', 'u', 'x')
UNION ALL SELECT format('index %I', c.relname), CASE WHEN indisunique THEN 'UNIQUE' ELSE '' END || substring(pg_get_indexdef(c.oid) FROM ' USING .*'), indisunique
          FROM t, pg_index JOIN pg_class c ON c.oid = indexrelid
          WHERE indrelid = id AND indisvalid AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = c.oid AND conrelid = id AND contype <> 'f')

-- name: unfinished_rules
-- A concurrent build that was cancelled late leaves an index that is not valid, but refuses duplicates. That of a REINDEX has a valid twin.
${pair},
rule AS (SELECT indexrelid, indrelid, indisvalid, substring(pg_get_indexdef(indexrelid) FROM ' USING .*') AS definition
         FROM pair JOIN pg_index ON indrelid IN (old_id, new_id) WHERE indisunique AND indisready)
SELECT indexrelid::regclass::text FROM pair JOIN rule ON indrelid = old_id
WHERE NOT indisvalid AND definition NOT IN (SELECT definition FROM rule WHERE indisvalid) ORDER BY 1

-- name: beyond_our_rights
${reach}
SELECT format('%s is owned by %s', pg_describe_object(c.tableoid, c.oid, 0), c.relowner::regrole) FROM pg_class c
WHERE (c.oid IN (SELECT id FROM reach) OR c.oid IN (SELECT conrelid FROM pg_constraint JOIN reach ON confrelid = id)) AND NOT pg_has_role(c.relowner, 'USAGE')
UNION
SELECT format('%s may not create %s in its schema', role::regrole, c.oid::regclass)
FROM reach JOIN pg_class c ON c.oid = id, unnest(ARRAY[c.relowner, quote_ident(current_user)::regrole::oid]) role
WHERE NOT has_schema_privilege(role, c.relnamespace, 'CREATE') AND (depth > 0 OR role = quote_ident(current_user)::regrole)
ORDER BY 1

-- name: unpublishable
${pair}
SELECT message, next FROM pair JOIN pg_publication_rel ON prrelid = old_id JOIN pg_publication p ON p.oid = prpubid,
LATERAL (
  SELECT format('the publication %I is owned by %s, so Switchback''s role could not point it at the other table',
                pubname, pubowner::regrole), 'make that role a member of the owner''s'
  WHERE NOT pg_has_role(pubowner, 'USAGE')
  UNION ALL
  SELECT format('the publication %I would send the rows of %s under its partitions'' names', pubname, old_id),
         format('run: ALTER PUBLICATION %I SET (publish_via_partition_root)', pubname)
  FROM pg_class WHERE oid = new_id AND relkind = 'p' AND NOT pubviaroot) why(message, next)

-- name: clashes
${pair}
SELECT format('the name of %s is taken by %s', n.oid::regclass, pg_describe_object(taken.tableoid, taken.oid, 0))
FROM pair, pg_class old, pg_class n, pg_class taken
WHERE old.oid = old_id AND (n.oid IN (SELECT oid FROM family) OR n.oid IN (SELECT indexrelid FROM pg_index JOIN family f ON f.oid = indrelid))
  AND (taken.relname, taken.relnamespace) = (n.relname, old.relnamespace)
  AND taken.oid NOT IN (old_id, n.oid) AND taken.oid NOT IN (SELECT indexrelid FROM pg_index WHERE indrelid = old_id)
UNION ALL
SELECT format('the identity column %I cannot be %s', name, becomes) FROM namesake
WHERE attidentity <> '' AND new_type <> ALL ('{smallint,integer,bigint}'::regtype[])

-- name: generated_in_one
-- The generated columns that only one of the two tables has, with their expressions.
${pair}
SELECT attname, pg_get_expr(adbin, adrelid) FROM pair, pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
WHERE attrelid IN (old_id, new_id) AND attgenerated <> '' AND attname NOT IN (SELECT name FROM namesake)

-- name: retyped
${pair}
SELECT format('%I from %s to %s', name, was, becomes) FROM namesake WHERE was <> becomes ORDER BY attnum

-- name: finer
-- The columns whose old type would round what the new one keeps.
${pair},
side AS (
  SELECT attnum, attname, attrelid = old_id AS is_old, typcategory, CASE
    WHEN typname IN ('int2', 'int4', 'int8') THEN 0
    WHEN typname = 'numeric' AND atttypmod >= 0 THEN (((atttypmod - 4) & 2047) # 1024) - 1024
    WHEN typname IN ('float4', 'float8', 'numeric') THEN 1000 + array_position('{float4, float8, numeric}', typname)
    WHEN typname = 'date' THEN -1
    WHEN typcategory = 'D' THEN coalesce(nullif(atttypmod, -1), 6) END AS places
  FROM pair, pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid IN (old_id, new_id))
SELECT quote_ident(attname) FROM side o JOIN side n USING (attname, typcategory)
WHERE o.is_old AND NOT n.is_old AND o.places < n.places ORDER BY o.attnum

-- name: harmful_casts
-- Each view or policy that may read a retyped column, with each type to which the server would cast the old one unasked. Such a cast
-- does no harm if it would also cast the new one, unless that is a type like citext, which has its own operators.
-- The aliases are all the views' columns of the old type, under which it may go on to further views.
${pair},
views AS (${reach} TABLE reach),
reader(label, definition, attnum) AS (
  SELECT DISTINCT 'view ' || (pg_identify_object('pg_class'::regclass, id, 0)).identity, pg_get_viewdef(id), c.attnum
  FROM pair, namesake c, views
  WHERE old_type <> new_type AND (depth > 1 OR EXISTS (
    SELECT FROM pg_rewrite r JOIN pg_depend d ON (d.classid, d.objid) = (r.tableoid, r.oid)
    WHERE r.ev_class = id AND (d.refclassid, d.refobjid, d.refobjsubid) = ('pg_class'::regclass, old_id, c.attnum)))
  UNION ALL
  SELECT format('policy %I on %s', polname, (pg_identify_object('pg_class'::regclass, old_id, 0)).identity),
         concat_ws(' ', pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)), c.attnum
  FROM pair, namesake c, pg_policy WHERE polrelid = old_id AND old_type <> new_type),
unasked AS (SELECT castsource AS source, casttarget AS target FROM pg_cast WHERE castcontext = 'i')
SELECT label, definition, name AS column, format_type(target, -1) AS type, target = base.was AND (base.becomes, target) IN (TABLE unasked) AS back,
       ARRAY(SELECT attname::text FROM views JOIN pg_attribute ON attrelid = id AND atttypid = old_type WHERE depth > 0) AS aliases
FROM reader JOIN namesake USING (attnum),
     LATERAL (SELECT (SELECT coalesce(nullif(typbasetype, 0), oid) FROM pg_type WHERE oid = old_type),
                     (SELECT coalesce(nullif(typbasetype, 0), oid) FROM pg_type WHERE oid = new_type)) base(was, becomes),
     LATERAL (SELECT base.was UNION SELECT target FROM unasked WHERE source = base.was) targets(target)
WHERE base.was <> base.becomes AND target <> base.becomes AND NOT (base.becomes < 16384 AND (base.becomes, target) IN (TABLE unasked))
ORDER BY 1, 3, 4

-- name: bodies
SELECT prosrc FROM pg_proc WHERE oid >= 16384 AND proname = ANY (?::text[]::name[])

-- name: narrower_referrers
-- Columns of tables that stay, which could not hold every value of the key that they refer to.
${pair}
SELECT format('%s.%I is %s', k.conrelid::regclass, a.attname, format_type(a.atttypid, a.atttypmod))
FROM pair, pg_constraint k, unnest(k.conkey, k.confkey) u(own, parent), pg_attribute a, namesake c
WHERE k.confrelid = old_id AND k.conrelid <> ALL (?::text[]::regclass[]) AND (a.attrelid, a.attnum) = (k.conrelid, u.own)
  AND c.attnum = u.parent AND c.was <> c.becomes AND format_type(a.atttypid, a.atttypmod) = c.was
ORDER BY 1

-- name: remember_statistics
-- A table's extended statistics were made just now, and hold nothing. An empty name stands for those.
INSERT INTO ${state}.unvalidated SELECT name, '' FROM unnest(${replaced}) name WHERE EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = name::regclass);

-- name: unvalidated
SELECT format('ALTER TABLE %s VALIDATE CONSTRAINT %I', u.relation, u.name)
FROM ${state}.unvalidated u JOIN pg_constraint k ON k.conrelid = to_regclass(u.relation) AND k.conname = u.name AND NOT k.convalidated
UNION ALL
-- A partitioned table then takes over its partitions' keys. An earlier release's list may lack that column.
SELECT format('DO %L', format('BEGIN SET LOCAL lock_timeout = 50; %s END', to_jsonb(u) ->> 'statement'))
FROM ${state}.unvalidated u WHERE to_jsonb(u) ->> 'statement' IS NOT NULL
  AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = to_regclass(u.relation) AND conname = u.name)
  AND EXISTS (SELECT FROM pg_constraint WHERE pg_partition_root(conrelid) = pg_partition_root(to_regclass(u.relation))
                AND conname = u.name)
UNION ALL
SELECT to_jsonb(u) ->> 'statement' FROM ${state}.unvalidated u WHERE length(name) > 63
UNION ALL
SELECT 'ANALYZE ' || relation FROM ${state}.unvalidated WHERE name = '' AND to_regclass(relation) IS NOT NULL
