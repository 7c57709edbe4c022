-- An identity's sequence goes with the name, and must stay the same sequence: currval, lastval and a waiting nextval know it by its number.
-- It cannot be let go, and always shares its table's schema. So an empty table holds it while the two trade places.
-- What has served its purpose gathers in a scrap schema, and only that is dropped: an event trigger may forbid it.

-- name: give
-- PostgreSQL has no statement that gives an identity's sequence to another column. But CREATE TABLE joins its own two only at its end,
-- and by their names (generateSerialExtraStmts in parse_utilcmd.c). It reads the check's literal before that, which lends those names.
-- On a server that did otherwise, the unused sequence would leave with its table, and the last statement would fail.
CREATE TABLE ${schema}.${holder}_usher (
  ${column} bigint GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME ${schema}.${holder}_ushered),
  CHECK (${lending}::${scrap}.statement[] IS NOT NULL));
ALTER TABLE ${schema}.${holder}_usher RENAME TO ${taker};
ALTER SEQUENCE ${schema}.${holder}_ushered RENAME TO ${given};
ALTER TABLE ${schema}.${holder}_table_${turn} SET SCHEMA ${scrap};
ALTER SEQUENCE ${schema}.${holder}_sequence_${turn} SET SCHEMA ${scrap};

-- name: lend_names
ALTER TABLE ${schema}.${holder}_usher RENAME TO ${holder}_table_${turn};
ALTER SEQUENCE ${schema}.${holder}_ushered RENAME TO ${holder}_sequence_${turn};
ALTER TABLE ${schema}.${taker} RENAME TO ${holder}_usher;
ALTER SEQUENCE ${schema}.${given} RENAME TO ${holder}_ushered;

-- name: release
-- The holder needs the sequence's owner, who may have no right to create a table beside it. In the exchange, the table and
-- the holder each get the other's sequence.
CREATE SCHEMA ${scrap};
GRANT CREATE ON SCHEMA ${scrap} TO ${owner};
CREATE FUNCTION ${scrap}.run(statement text) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN EXECUTE statement; RETURN true; END';
CREATE DOMAIN ${scrap}.statement AS text CHECK (${scrap}.run(VALUE));
CREATE TABLE ${scrap}.${holder} (${column} bigint GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME ${scrap}.${spare}));
ALTER TABLE ${scrap}.${holder} OWNER TO ${owner};
ALTER TABLE ${scrap}.${holder} SET SCHEMA ${schema};
${exchange}
ALTER TABLE ${schema}.${table} ALTER ${column} DROP IDENTITY;
ALTER TABLE ${waiting} ALTER ${column} SET DEFAULT NULL;

-- name: take
-- Both tables draw from it. Refused inserts may have taken it past the end of a narrower type. After an ALTER, setval can be rolled back.
ALTER TABLE ${schema}.${table} ALTER ${column} ADD GENERATED ${generated} AS IDENTITY (SEQUENCE NAME ${schema}.${spare});
${exchange}
ALTER TABLE ${schema}.${holder} SET SCHEMA ${scrap};
-- If the schema has to stay, a dump's restore reads the checks' literals again.
CREATE OR REPLACE FUNCTION ${scrap}.run(statement text) RETURNS boolean LANGUAGE sql AS 'SELECT true';
${dropScrap}
ALTER SEQUENCE ${sequence} AS bigint;
SELECT setval(${sequenceName}, greatest(-${most} - 1, least(${most}, last_value))) FROM ${sequence} WHERE last_value NOT BETWEEN -${most} - 1 AND ${most};
ALTER SEQUENCE ${sequence} AS ${type};
ALTER TABLE ${waiting} ALTER ${column} SET DEFAULT nextval(${sequenceName});

-- name: identities
${pair}
SELECT q.oid::bigint AS id, q.oid::regclass AS sequence, q.relnamespace::regnamespace AS schema, quote_ident(q.relname) AS unqualified,
       (SELECT quote_ident(relname) FROM pg_class WHERE oid = old_id) AS table,
       q.relowner::regrole AS owner, quote_ident(name) AS column, CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END AS generated,
       becomes AS type,
       CASE new_type WHEN 'smallint'::regtype THEN 32767 WHEN 'integer'::regtype THEN 2147483647 ELSE 9223372036854775807 END AS most
FROM pair, namesake c, pg_depend d JOIN pg_class q ON q.oid = d.objid AND q.relkind = 'S'
WHERE (d.classid, d.refclassid, d.refobjid, d.refobjsubid, d.deptype) = ('pg_class'::regclass, 'pg_class'::regclass, old_id, c.attnum, 'i')
