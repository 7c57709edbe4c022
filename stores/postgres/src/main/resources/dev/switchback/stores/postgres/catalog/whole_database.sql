-- What a database has besides its tables, for a group of all of them.

-- name: objects
-- Each that stands alone, with a text that moves when it is altered. What an extension or a table makes goes with that.
SELECT o.class, o.id, o.version FROM (
  SELECT tableoid, oid, oid, xmin::text FROM pg_namespace
  UNION ALL SELECT tableoid, oid, pronamespace, xmin::text FROM pg_proc
  UNION ALL SELECT tableoid, oid, typnamespace, xmin::text FROM pg_type WHERE typarray <> 0
  UNION ALL SELECT tableoid, oid, collnamespace, xmin::text FROM pg_collation
  UNION ALL SELECT tableoid, oid, relnamespace,
                   concat(xmin, ARRAY(SELECT xmin FROM pg_rewrite WHERE ev_class = c.oid ORDER BY rulename),
                          ARRAY(SELECT concat(xmin, ctid) FROM pg_trigger WHERE tgrelid = c.oid ORDER BY tgname),
                          ARRAY(SELECT xmin FROM pg_index WHERE indrelid = c.oid ORDER BY indexrelid))
            FROM pg_class c WHERE relkind IN ('v', 'm', 'S', 'f')
  UNION ALL SELECT tableoid, oid, 0, xmin::text FROM pg_extension
  UNION ALL SELECT tableoid, oid, oprnamespace, xmin::text FROM pg_operator
  UNION ALL SELECT tableoid, oid, opcnamespace, xmin::text FROM pg_opclass
  UNION ALL SELECT tableoid, oid, cfgnamespace, xmin::text FROM pg_ts_config
  UNION ALL SELECT tableoid, oid, dictnamespace, xmin::text FROM pg_ts_dict
  UNION ALL SELECT tableoid, oid, connamespace, xmin::text FROM pg_conversion
  UNION ALL SELECT tableoid, oid, 0, xmin::text FROM pg_foreign_server
  UNION ALL SELECT tableoid, oid, coalesce((SELECT pronamespace FROM pg_proc WHERE oid = castfunc), 0), xmin::text
            FROM pg_cast) o(class, id, schema, version)
WHERE o.id >= 16384
  AND o.schema <> ALL (ARRAY(SELECT oid FROM pg_namespace
                             WHERE nspname ~ '^(pg_(?!catalog$)|information_schema$|switchback[a-z]*_)'))
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, objsubid) = (o.class, o.id, 0)
                    AND (deptype IN ('e', 'i') OR deptype = 'a' AND classid = 'pg_class'::regclass))

-- name: addresses
SELECT class::regclass AS catalog, id::bigint FROM (${objects}) o ORDER BY id

-- name: views
SELECT format('%s.%I', relnamespace::regnamespace, relname) AS name, relkind = 'm' AND relispopulated AS filled
FROM (${objects}) o JOIN pg_class c ON (c.tableoid, c.oid) = (o.class, o.id) WHERE relkind IN ('v', 'm') ORDER BY id

-- name: left_behind
SELECT format('the event trigger %I', evtname) FROM pg_event_trigger e
WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (e.tableoid, e.oid, 'e'))
UNION ALL
SELECT format('the publication %I', pubname) FROM pg_publication

-- name: view_as_fact
-- As the objects of fact_kinds.sql.
SELECT 'TABLE', c.relowner, c.relacl, v.definition,
       CASE c.relkind WHEN 'v' THEN format('DO %L; CREATE OR REPLACE VIEW %s %s', renaming, o.identity, v.definition) END, NULL
FROM pg_class c, concat('WITH (' || array_to_string(c.reloptions, ', ') || ') ', 'AS', ${code}.printed(c.oid, o.identity)) v(definition),
  format($do$ BEGIN
    EXECUTE (SELECT concat(string_agg(format('ALTER VIEW %%s RENAME %%I TO %%I;', attrelid::regclass, attname, wanted), '' ORDER BY attnum))
             FROM pg_attribute JOIN unnest(%L::name[]) WITH ORDINALITY wanted ON ordinality = attnum
             WHERE attrelid = to_regclass(%L) AND attname <> wanted);
  END $do$, ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum), o.identity) renaming
WHERE (c.tableoid, c.oid) = (u.class, u.id) AND c.oid = ANY (_views)

-- name: parts_of_views
-- What is attached to some views: the holder, kind, name and definition of each, and the statements that make and drop it.
SELECT holder, 'view''s ' || kind AS kind, name, definition, dropping || definition AS make, dropping AS unmake
FROM unnest(${views}) v(id), LATERAL (SELECT identity FROM pg_identify_object('pg_class'::regclass, id, 0)) o(holder), LATERAL (
  SELECT 'trigger', tgname::text, pg_get_triggerdef(oid) || ';', format('DROP TRIGGER IF EXISTS %I ON %s;', tgname, holder)
  FROM pg_trigger WHERE tgrelid = id AND tgname NOT LIKE '%switchback\_%'
  UNION ALL
  SELECT 'rule', rulename, pg_get_ruledef(oid), format('DROP RULE IF EXISTS %I ON %s;', rulename, holder)
  FROM pg_rewrite WHERE ev_class = id AND rulename <> '_RETURN'
  UNION ALL
  SELECT 'default of', attname, altering || 'SET DEFAULT ' || pg_get_expr(adbin, id) || ';', altering || 'DROP DEFAULT;'
  FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum), format('ALTER VIEW IF EXISTS %s ALTER %I ', holder, attname) altering
  WHERE adrelid = id
  UNION ALL
  SELECT 'index', relname, ${printedIndex} || ';', format('DROP INDEX IF EXISTS %s;', oid::regclass)
  FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = id AND indisvalid) part(kind, name, definition, dropping)
