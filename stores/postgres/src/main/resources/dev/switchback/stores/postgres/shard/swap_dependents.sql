-- What knows the named tables, or the views over them, by their numbers and not by their names.

-- name: dependents
-- What would stop their drop or silently go with it. Cutover refuses all of it. A rollback must end, so it makes again what it can.
${reach},
going AS (SELECT id FROM reach UNION
          SELECT coalesce(relid, to_regclass(name)) FROM unnest(?::text[]) name LEFT JOIN pg_partition_tree(to_regclass(name)) ON true),
needed(class, id) AS (
  SELECT 'pg_class'::regclass, id FROM reach
  UNION SELECT 'pg_type'::regclass, unnest(ARRAY[t.oid, t.typarray]) FROM reach JOIN pg_type t ON t.typrelid = reach.id)
SELECT CASE WHEN r.rulename = '_RETURN' THEN pg_describe_object('pg_class'::regclass, r.ev_class, 0) ELSE pg_describe_object(d.classid, d.objid, d.objsubid) END AS label,
       false AS replicates, remade.release, remade.take
FROM needed JOIN pg_depend d ON (d.refclassid, d.refobjid) = (needed.class, needed.id)
LEFT JOIN pg_rewrite r ON (r.tableoid, r.oid) = (d.classid, d.objid)
LEFT JOIN LATERAL (${remade}) remade(owner, release, take) ON pg_has_role(remade.owner, 'USAGE')
WHERE CASE d.deptype
  WHEN 'n' THEN NOT EXISTS (SELECT FROM pg_depend own, going
                            WHERE (own.classid, own.objid, own.refclassid, own.refobjid) = (d.classid, d.objid, 'pg_class'::regclass, going.id) AND own.deptype <> 'n')
            AND NOT EXISTS (SELECT FROM pg_constraint k WHERE (k.tableoid, k.oid) = (d.classid, d.objid) AND k.contype = 'f')
            AND NOT EXISTS (SELECT FROM pg_class v JOIN pg_namespace n ON n.oid = v.relnamespace WHERE v.oid = r.ev_class AND n.nspname ~ ${ours})
  WHEN 'a' THEN d.classid <> ALL ('{pg_class,pg_constraint,pg_trigger,pg_policy,pg_attrdef,pg_statistic_ext,pg_publication_rel}'::regclass[]) END
-- It is made with the plain views.
UNION SELECT pg_describe_object(c.tableoid, id, 0), false, '', '' FROM reach JOIN pg_class c ON c.oid = id AND relkind = 'm'
UNION SELECT format('the %s security label of %s', provider, id::regclass), false, NULL, NULL
      FROM reach JOIN pg_seclabel ON (classoid, objoid) = ('pg_class'::regclass, id)
UNION SELECT format('the subscription that writes %s', id::regclass), true, NULL, NULL FROM reach JOIN pg_subscription_rel ON srrelid = id
UNION SELECT format('the place of %s in an extension', id::regclass), false, NULL, NULL
      FROM reach JOIN pg_depend ON (classid, objid, deptype) = ('pg_class'::regclass, id, 'e')
ORDER BY 1

-- name: remade
-- Of the dependent d: its owner, and the statements for before and after the tables trade places.
SELECT relowner, format('ALTER POLICY %I ON %s%s%s;', polname, c.oid::regclass,
                        CASE WHEN polqual IS NOT NULL THEN ' USING (false)' END, CASE WHEN polwithcheck IS NOT NULL THEN ' WITH CHECK (false)' END),
       format('ALTER POLICY %I ON %s%s%s;', polname, c.oid::regclass,
              ' USING (' || pg_get_expr(polqual, c.oid) || ')', ' WITH CHECK (' || pg_get_expr(polwithcheck, c.oid) || ')')
FROM pg_policy p JOIN pg_class c ON c.oid = polrelid WHERE (p.tableoid, p.oid) = (d.classid, d.objid)
UNION ALL
SELECT relowner, format('DROP RULE %I ON %s;', r.rulename, c.oid::regclass),
       concat(pg_get_ruledef(r.oid), format('COMMENT ON RULE %I ON %s IS %L;', r.rulename, c.oid::regclass, obj_description(r.oid, 'pg_rewrite')),
              'ALTER TABLE ' || c.oid::regclass || CASE r.ev_enabled WHEN 'D' THEN ' DISABLE' WHEN 'A' THEN ' ENABLE ALWAYS' WHEN 'R' THEN ' ENABLE REPLICA' END
                || format(' RULE %I;', r.rulename))
FROM pg_class c WHERE c.oid = r.ev_class AND r.rulename <> '_RETURN'
UNION ALL
SELECT proowner, format('DROP ROUTINE %s;', name),
       -- The driver stops splitting a script at BEGIN ATOMIC.
       concat(format('DO %L;', format('BEGIN EXECUTE %L; END', pg_get_functiondef(p.oid))),
              format('ALTER ROUTINE %s OWNER TO %s; COMMENT ON ROUTINE %1$s IS %3$L; REVOKE ALL ON ROUTINE %1$s FROM %2$s, PUBLIC%4$s;',
                     name, proowner::regrole, obj_description(p.oid, 'pg_proc'),
                     (SELECT string_agg(DISTINCT ', ' || grantee::regrole, '') FROM pg_default_acl, aclexplode(defaclacl) WHERE grantee <> 0)),
              (SELECT string_agg(format('GRANT EXECUTE ON ROUTINE %s TO %s%s;', name, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
                                        CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END), '')
               FROM aclexplode(coalesce(proacl, acldefault('f', proowner)))))
FROM pg_proc p, CAST(p.oid AS regprocedure) name
WHERE (p.tableoid, p.oid) = (d.classid, d.objid) AND prokind IN ('f', 'p')
  AND NOT EXISTS (SELECT FROM aclexplode(proacl) WHERE grantor <> proowner)
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = (p.tableoid, p.oid))

-- name: recompile
-- A session keeps a function's variables' types by their numbers until the function changes. This changes nothing else.
SELECT format('ALTER ROUTINE %s SECURITY %s;', p.oid::regprocedure, CASE WHEN prosecdef THEN 'DEFINER' ELSE 'INVOKER' END)
FROM pg_proc p JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace
WHERE p.oid >= 16384 AND lanispl AND nspname !~ ${ours} AND pg_has_role(proowner, 'USAGE') AND has_schema_privilege(n.oid, 'USAGE')
  AND EXISTS (SELECT FROM pg_class WHERE oid = ANY (?::text[]::regclass[]) AND strpos(lower(prosrc), lower(relname)) > 0)
ORDER BY p.oid

-- name: number_columns
-- The columns that can hold a relation's number, unless their table, or the one that it is a partition of, is declared to need none.
SELECT c.oid::regclass AS holder, attname, attnum, format_type(atttypid, -1) AS type, typcategory = 'A' AS is_array,
       base = ANY ('{regclass, regclass[]}'::regtype[]) AS is_regclass, relnamespace,
       has_schema_privilege(relnamespace, 'USAGE') AND has_column_privilege(c.oid, attnum, 'SELECT') AS is_readable
FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_type t ON t.oid = atttypid,
     coalesce(nullif(typbasetype, 0), t.oid) base
WHERE base = ANY ('{regclass, regclass[], oid, oid[]}'::regtype[]) AND attrelid >= 16384 AND attnum > 0 AND attgenerated = ''
  AND relkind = 'r' AND relpersistence <> 't' AND nspname !~ '^(pg_|switchback[a-z]*_)'
  AND strpos(concat(obj_description(c.oid, 'pg_class'), obj_description(pg_partition_root(c.oid), 'pg_class')), ${stays}) = 0

-- name: hidden_numbers
-- An oid that we cannot read is not asked about, since most are large objects'. A table with no pages holds nothing.
SELECT DISTINCT coalesce(pg_partition_root(holder), holder)::text AS holder,
       CASE WHEN is_readable THEN 'let that role bypass its row security'
            ELSE format('run GRANT USAGE ON SCHEMA %s TO %I; GRANT SELECT, UPDATE ON %s TO %2$I;', relnamespace::regnamespace, current_user, holder) END AS mend
FROM (${columns}) c WHERE is_regclass AND (NOT is_readable OR row_security_active(holder)) AND pg_relation_size(holder) > 0 ORDER BY 1

-- name: stored_numbers
-- Statements that give the rows which hold a relation's number that of its namesake. Tables whose keys may join such columns change
-- in one statement.
WITH named AS (SELECT id FROM unnest(?::text[]::regclass[]) id),
each_table AS (
  SELECT id, holder, bool_and(has_column_privilege(holder, attnum, 'UPDATE')) AS is_writable,
         bool_or(EXISTS (SELECT FROM pg_constraint WHERE contype = 'f' AND (conrelid = holder AND attnum = ANY (conkey)
                                                                         OR confrelid = holder AND attnum = ANY (confkey)))) AS is_keyed,
         string_agg(format(CASE WHEN is_array THEN '%I = array_replace(%1$I::oid[], %2$s::oid, %3$L::regclass::oid)::%4$s'
                                ELSE '%I = CASE %1$I::oid WHEN %2$s::oid THEN %3$L::regclass::oid ELSE %1$I::oid END::%4$s' END,
                           attname, id::oid, id, type), ', ') AS assignments,
         string_agg(format(CASE WHEN is_array THEN '%s::oid = ANY (%I::oid[])' ELSE '%s::oid = %I' END, id::oid, attname), ' OR ') AS holds
  FROM named, (${columns}) c
  WHERE is_readable AND (is_regclass OR NOT EXISTS (SELECT FROM pg_largeobject_metadata WHERE oid = id))
    -- A table that swaps is updated under its name, so its successor must have the column.
    AND (holder NOT IN (TABLE named) OR EXISTS (
      SELECT FROM pg_class waiting JOIN pg_attribute a ON a.attrelid = waiting.oid AND a.attname = c.attname
      WHERE waiting.relname = (SELECT relname FROM pg_class WHERE oid = holder) AND waiting.relnamespace::regnamespace::text ~ '^"?switchbacknew_'))
  GROUP BY id, holder)
SELECT id AS relation, array_agg(holder::text) AS holders,
       bool_or(EXISTS (SELECT FROM pg_trigger WHERE tgrelid = holder AND tgname LIKE '%switchback\_%')) AS is_adopted,
       sum(pg_relation_size(holder)) > 32 << 20 AS is_large,
       string_agg(format('EXISTS (SELECT FROM ONLY %s WHERE %s)', holder, holds), ' OR ') AS holds,
       'WITH ' || string_agg(format('t%s AS (UPDATE ONLY %s SET %s WHERE %s)', holder::oid, holder, assignments, holds), ', ') || ' SELECT' AS update,
       string_agg(format('GRANT UPDATE ON %s TO %I;', holder, current_user), ' ') FILTER (WHERE NOT is_writable) AS grant
FROM each_table GROUP BY id, CASE WHEN NOT is_keyed THEN holder END

-- name: follow
BEGIN
  ${update}
EXCEPTION
  WHEN lock_not_available OR transaction_rollback THEN
    RAISE;
  WHEN OTHERS THEN
    IF ${mayBeClosed} AND SQLSTATE = '55000' THEN
      RETURN;
    END IF;
    RAISE SQLSTATE 'SB409' USING MESSAGE = format('%s (%s); %s', ${stranded}, SQLSTATE, ${wayOn});
END

-- name: in_users_zone
SELECT set_config('switchback.own_zone', current_setting('TimeZone'), true);
SELECT set_config('TimeZone', ${state}.zone(), true) WHERE ${state}.zone() IS NOT NULL;
${statements}
SELECT set_config('TimeZone', current_setting('switchback.own_zone'), true);
