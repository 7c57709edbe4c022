-- A migration is not alone in its database: others may have come to use the types, functions and schemas that it made.

-- name: kept
-- The places, from 1, of the objects that must stay. The server records most uses, but not those in a function's body, so bodies
-- are searched for the name. A plain word is weak evidence, and counts only in a function that is younger than the object.
-- An age turns negative after 2^31 transactions, and any function then counts. No word keeps a view, which goes with its tables.
WITH RECURSIVE made AS (
  SELECT place, type, class, id, (pg_identify_object(class, id, 0)).name AS word,
         (SELECT min(age(xmin)) FROM pg_depend WHERE (classid, objid, refclassid) = (class, id, 'pg_namespace'::regclass)) AS age
  FROM unnest(${types}, ${identities}) WITH ORDINALITY o(type, identity, place), LATERAL (
    SELECT class::regclass::oid, id FROM (VALUES
      ('pg_class', CASE WHEN type IN ('table', 'sequence', 'view', 'materialized view', 'index') THEN to_regclass(identity)::oid END),
      ('pg_type', CASE WHEN type IN ('type', 'composite type') THEN to_regtype(identity)::oid END),
      ('pg_proc', CASE WHEN type IN ('function', 'procedure', 'aggregate') THEN
                    (SELECT oid FROM pg_proc WHERE oid >= 16384 AND (pg_identify_object(tableoid, oid, 0)).identity = o.identity
                       AND strpos(o.identity, replace(proname, '"', '""')) > 0) END),
      ('pg_collation', CASE type WHEN 'collation' THEN to_regcollation(identity)::oid END),
      ('pg_extension', CASE type WHEN 'extension' THEN (SELECT oid FROM pg_extension WHERE quote_ident(extname) = identity) END),
      ('pg_namespace', CASE type WHEN 'schema' THEN to_regnamespace(identity)::oid END)) c(class, id) WHERE id IS NOT NULL) found),
-- Each with all that goes when it does.
part(place, class, id) AS (
  SELECT place, class, id FROM made
  UNION
  SELECT place, classid, objid FROM part JOIN pg_depend ON (refclassid, refobjid) = (class, id) AND deptype <> 'n'),
-- What the step drops besides: all in the dataset's own schemas or on the shelf, and the triggers that call those.
ours(class, id) AS (
  SELECT tableoid, oid FROM pg_namespace WHERE oid IN (SELECT to_regnamespace(name) FROM unnest(${ourSchemas}) name) OR nspname ~ '^switchbackgone_'
  UNION
  SELECT classid, objid FROM ours JOIN pg_depend ON (refclassid, refobjid) = (class, id)),
use(place, class, id) AS (
  SELECT place, classid, objid FROM part JOIN pg_depend ON (refclassid, refobjid) = (class, id) AND deptype = 'n'
  UNION
  SELECT m.place, p.tableoid, p.oid
  FROM made m, LATERAL (SELECT CASE m.class WHEN 'pg_proc'::regclass THEN (SELECT proname FROM pg_proc WHERE oid = m.id)
                                            WHEN 'pg_type'::regclass THEN (SELECT typname FROM pg_type WHERE oid = m.id) ELSE m.word END) own(name), pg_proc p
  WHERE p.oid >= 16384 AND m.type NOT IN ('schema', 'view', 'materialized view', 'index') AND (m.class = 'pg_proc'::regclass OR age(p.xmin) < m.age OR m.age < 0)
    AND strpos(lower(p.prosrc), lower(own.name)) > 0
    AND p.prosrc ~* concat('(?<![[:alnum:]_$])', regexp_replace(own.name, '\W', '\\\&', 'g'), CASE m.class WHEN 'pg_proc'::regclass THEN '"?\s*\(' ELSE '(?![[:alnum:]_$])' END)),
-- A table never stays, so whatever rests on one still stops the step.
stays(place) AS (
  SELECT place FROM use JOIN made USING (place)
  WHERE type <> 'table' AND NOT EXISTS (SELECT FROM part WHERE (part.class, part.id) = (use.class, use.id))
    AND NOT EXISTS (SELECT FROM ours WHERE (ours.class, ours.id) = (use.class, use.id))
  UNION
  SELECT use.place FROM stays JOIN part USING (place) JOIN use USING (class, id) JOIN made ON made.place = use.place WHERE type <> 'table')
SELECT place FROM stays

-- name: heirs
-- The schemas of the other moves in this database.
SELECT quote_ident(nspname) FROM pg_namespace n JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = 'move'
WHERE nspname ~ '^switchbackmv_' AND n.oid IS DISTINCT FROM to_regnamespace(${moveName}) AND pg_has_role(nspowner, 'USAGE') ORDER BY n.oid

-- name: bequeath
CREATE TABLE IF NOT EXISTS ${heir}.inherited (id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY, type text NOT NULL, identity text NOT NULL);
INSERT INTO ${heir}.inherited (type, identity) SELECT * FROM unnest(${types}, ${identities});

-- name: inherited
SELECT type, identity FROM ${move}.inherited GROUP BY type, identity ORDER BY min(id)
