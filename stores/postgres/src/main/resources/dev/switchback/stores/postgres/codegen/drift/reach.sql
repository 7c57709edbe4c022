-- Finds all that a dataset's tables and mappings use, at any depth. The server records what a view, a default or a
-- trigger uses, but not what a function's body does, so bodies are read word by word. That errs towards finding too much.

-- name: ours
'^switchback[a-z]*_'

-- name: name
(?:"[^"]+")+|[[:alpha:]_][[:alnum:]_$]*

-- name: query_of_p
-- An index's query, from where feed.sql has put it in the function p.
substring(p.prosrc FROM '\(_d\.\*\)::text FROM \((.*)\) _d\)')

-- name: documents
SELECT substring(p.proname FROM 'documents_(\d+)'), 'to_json(' || ${queryOfP}
FROM pg_depend d JOIN pg_proc p ON (p.tableoid, p.oid) = (d.classid, d.objid)
WHERE (d.refclassid, d.refobjid) = ('pg_namespace'::regclass, to_regnamespace(${feedName})) AND p.proname ~ 'documents_\d+'

-- name: functions
CREATE FUNCTION ${code}.without_prose(_sql text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN regexp_replace(_sql, $re$--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/|\m[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'$re$, ' ', 'g');

-- The names in a piece of SQL, as the catalog would spell them, and the sort of object that each could be.
CREATE FUNCTION ${code}.words(_sql text) RETURNS TABLE (sort text, schema name, word name) LANGUAGE plpgsql IMMUTABLE ROWS 20 AS $switchback$
DECLARE
  _name text := $re$(?:(${name})\s*\.\s*)?(${name})(\s*\()?$re$;
  _bare text := ${code}.without_prose(_sql);
BEGIN
  RETURN QUERY
    SELECT DISTINCT found.sort, (parse_ident(m[1]))[1]::name, (parse_ident(m[2]))[1]::name FROM (
      SELECT CASE WHEN m[3] IS NULL THEN 'type' ELSE 'function' END, m FROM regexp_matches(_bare, _name, 'g') m
      UNION ALL
      SELECT 'table', m FROM regexp_matches(substring(_bare FROM '(?i)\m(?:from|table|update|insert|merge)\M.*'),
        '(?:(?:\m(?:from|join|table|only|update|(?:insert|merge)\s+into|using)\M[\s(]*)+|,\s*)' || _name, 'gi') m
      UNION ALL
      SELECT 'table', m FROM regexp_matches(_sql, '\m(?:nextval|currval|setval)\s*\(\s*''' || _name, 'gi') m) found(sort, m)
    UNION
    SELECT 'operator', NULL::name, m[1]::name FROM regexp_matches(_bare, '[-+*/<>=~!@#%^&|`?]+', 'g') m;
END $switchback$;

-- Why this SQL could give another result for the same record, apart from the tables and functions that it names.
CREATE FUNCTION ${code}.unsteadiness(_sql text) RETURNS text LANGUAGE sql STABLE
-- A keyword in quotes or after a dot is a column's name, unless it is called.
RETURN coalesce('uses ' || lower(substring(regexp_replace(${code}.without_prose(_sql), '("\w+"|\.\w+\M)(?!\s*\()', ' ', 'g') FROM
  '(?i)\m(execute\M|current_(?:date|time|timestamp|user|role)\M|localtime(?:stamp)?\M|session_user\M|age(?=\s*\([^,()]*\))'
  '|(?:now|(?:clock|statement|transaction)_timestamp|timeofday|current_setting|lo_get|loread|ts_stat|(?:query|table|cursor|schema|database)_to_xml\w*)(?=\s*\())')),
  'reads the clock, by taking the word ' || ${code}.clock_word(_sql) || ' for a date or a time');

-- The purpose says what a change of the object would change: nothing but the 'definition' of a table, how a 'record'
-- reads, what the new layout's 'mapping' gives, or the documents of the index layout with that number.
-- A row of class 0 is a name that a later object could take.
CREATE FUNCTION ${code}.reach(_tables oid[]) RETURNS TABLE (class oid, id oid, purpose text, via oid, word name) LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN RETURN QUERY
  WITH RECURSIVE reached(class, id, purpose, via, word, body) AS (
    SELECT 0::oid, 0::oid, purpose, 0::oid, NULL::name, body COLLATE "C" FROM (
      VALUES ('record', ${recordSql}), ('mapping', ${mappingSql}), ('definition', ${defaultsSql})
      UNION ALL
      ${documents}) given(purpose, body)
    UNION ALL
    SELECT d.refclassid, d.refobjid, CASE WHEN d.classid = 'pg_class'::regclass AND d.objsubid > 0 THEN 'record' ELSE 'definition' END, 0, NULL, NULL
    FROM (SELECT 'pg_class'::regclass::oid, unnest(_tables)
          UNION
          SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = ANY (_tables) AND deptype IN ('a', 'i')
            AND NOT EXISTS (SELECT FROM pg_constraint k WHERE (k.tableoid, k.oid, k.contype) = (classid, objid, 'f'))
            AND NOT EXISTS (SELECT FROM pg_trigger g JOIN pg_proc p ON p.oid = g.tgfoid
                            WHERE (g.tableoid, g.oid) = (classid, objid) AND p.pronamespace::regnamespace::text ~ '^"?switchback[a-z]*_')
            AND classid = ANY ('{pg_class,pg_constraint,pg_attrdef,pg_trigger,pg_policy,pg_statistic_ext}'::regclass[])) own(class, id),
         LATERAL (SELECT classid, objsubid, refclassid, refobjid FROM pg_depend WHERE (classid, objid) = (own.class, own.id) AND deptype = 'n' AND refobjid >= 16384
                  UNION ALL
                  SELECT own.class, 0, own.class, own.id FROM pg_sequence WHERE seqrelid = own.id AND own.class = 'pg_class'::regclass) d
    UNION
    SELECT next.class, next.id, coalesce(next.purpose, r.purpose), CASE WHEN r.class = 'pg_proc'::regclass THEN r.id ELSE 0 END, next.word, NULL
    FROM reached r
    LEFT JOIN LATERAL (SELECT refclassid, refobjid FROM pg_depend WHERE (classid, objid, deptype) = (r.class, r.id, 'e') OFFSET 0) extension ON true,
    LATERAL (
      SELECT extension.refclassid, extension.refobjid, NULL::text, NULL::name WHERE extension.refobjid IS NOT NULL
      UNION ALL
      SELECT refclassid, refobjid, NULL, NULL FROM pg_depend
      WHERE (classid, objid) = (r.class, r.id) AND extension.refobjid IS NULL AND r.class <> 'pg_class'::regclass AND refobjid >= 16384
        AND (deptype = 'n' OR deptype = 'i' AND refclassid = 'pg_type'::regclass)
      UNION ALL
      SELECT d.refclassid, d.refobjid, piece.purpose, NULL
      FROM (SELECT 'pg_class'::regclass::oid, typrelid, NULL FROM pg_type WHERE oid = r.id AND typrelid <> 0
            UNION ALL SELECT tableoid, oid, 'definition' FROM pg_constraint WHERE contypid = r.id) piece(class, id, purpose)
      JOIN pg_depend d ON (d.classid, d.objid) = (piece.class, piece.id) AND d.deptype = 'n' AND d.refobjid >= 16384
      WHERE r.class = 'pg_type'::regclass AND extension.refobjid IS NULL
      UNION ALL
      SELECT named.class, named.id, NULL, named.word
      FROM (SELECT r.body, NULL::oid, false WHERE r.body IS NOT NULL
            UNION ALL
            SELECT p.prosrc, p.pronamespace, array_to_string(p.proconfig, ' ') ~ 'search_path=' FROM pg_proc p JOIN pg_language l ON l.oid = p.prolang
            WHERE (p.tableoid, p.oid) = (r.class, r.id) AND l.lanname IN ('sql', 'plpgsql') AND extension.refobjid IS NULL) source(body, home, own_path),
           ${code}.words(source.body) w,
      LATERAL (
        SELECT 0::oid, 0::oid, NULL::oid, w.word WHERE w.sort IN ('function', 'table')
        UNION ALL SELECT tableoid, oid, pronamespace, NULL FROM pg_proc WHERE proname = w.word AND w.sort = 'function' AND oid >= 16384
        UNION ALL SELECT tableoid, oid, typnamespace, NULL FROM pg_type t WHERE typname = w.word AND w.sort IN ('type', 'function') AND oid >= 16384
                    AND NOT EXISTS (SELECT FROM pg_class WHERE oid = t.typrelid AND relkind <> 'c')
        UNION ALL SELECT tableoid, oid, collnamespace, NULL FROM pg_collation WHERE collname = w.word AND w.sort = 'type' AND oid >= 16384
        UNION ALL SELECT tableoid, oid, oprnamespace, NULL FROM pg_operator WHERE oid >= 16384 AND w.sort = 'operator' AND strpos(w.word, oprname) > 0
        -- What a mapping reads outside any function is known exactly, and is looked at when it is planned.
        UNION ALL SELECT tableoid, oid, relnamespace, NULL FROM pg_class
                  WHERE relname = w.word AND w.sort = 'table' AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND r.body IS NULL
        UNION ALL SELECT c.tableoid, c.oid, NULL, NULL FROM pg_cast c JOIN pg_type target ON target.oid = c.casttarget JOIN pg_type origin ON origin.oid = c.castsource
                  WHERE c.oid >= 16384 AND c.castfunc >= 16384 AND w.sort IN ('type', 'function')
                    AND (w.word IN (target.typname, replace(target.typname, 'int4', 'int'), split_part(format_type(target.oid, NULL), ' ', 1))
                         OR c.castcontext = 'i' OR target.typname = 'json' AND w.word ~ 'json')
                    AND (c.castsource < 16384 AND c.castcontext <> 'i' OR strpos(lower(source.body), lower(origin.typname)) > 0
                         OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = ANY (_tables) AND atttypid = c.castsource))) named(class, id, schema, word)
      WHERE named.schema IS NULL OR (
        SELECT nspname !~ ${ours} AND coalesce(nspname = w.schema, source.own_path OR oid = source.home OR nspname = ANY (${searched}))
        FROM pg_namespace WHERE oid = named.schema)) next(class, id, purpose, word))
  SELECT class, id, purpose, via, word FROM reached WHERE body IS NULL AND (class <> 0 OR word IS NOT NULL);
END $switchback$;
