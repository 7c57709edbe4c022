-- An identity's sequence goes with the name, and must stay the same sequence: currval, lastval and a waiting nextval know it by its number.
-- It cannot be let go, and always shares its table's schema. So an empty table holds it while the two trade places.

-- name: give
-- PostgreSQL has no statement that gives an identity's sequence to another column. But CREATE TABLE joins its own two only at its end,
-- and by their names (generateSerialExtraStmts in parse_utilcmd.c). It reads the check's literal before that, which lends those names.
CREATE TABLE ${schema}.${holder}_usher (
  ${column} bigint GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME ${schema}.${holder}_ushered),
  CHECK (${lending}::${sql}.statement[] IS NOT NULL));
ALTER TABLE ${schema}.${holder}_usher RENAME TO ${taker};
ALTER SEQUENCE ${schema}.${holder}_ushered RENAME TO ${given};
DROP TABLE ${schema}.${holder}_unused_table;
DROP SEQUENCE ${schema}.${holder}_unused_sequence;

-- name: lend_names
ALTER TABLE ${schema}.${holder}_usher RENAME TO ${holder}_unused_table;
ALTER SEQUENCE ${schema}.${holder}_ushered RENAME TO ${holder}_unused_sequence;
ALTER TABLE ${schema}.${taker} RENAME TO ${holder}_usher;
ALTER SEQUENCE ${schema}.${given} RENAME TO ${holder}_ushered;

-- name: exchange
-- The table and the holder each get the other's sequence. A server that did not would refuse to drop the unused ones.
CREATE FUNCTION ${sql}.run(statement text) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN EXECUTE statement; RETURN true; END';
CREATE DOMAIN ${sql}.statement AS text CHECK (${sql}.run(VALUE));
${giveBoth}
DROP DOMAIN ${sql}.statement;
DROP FUNCTION ${sql}.run;

-- name: release
-- The holder needs the sequence's owner, who may have no right to create a table beside it.
CREATE SCHEMA ${holder};
GRANT CREATE ON SCHEMA ${holder} TO ${owner};
CREATE TABLE ${holder}.${holder} (${column} bigint GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME ${holder}.${spare}));
ALTER TABLE ${holder}.${holder} OWNER TO ${owner};
ALTER TABLE ${holder}.${holder} SET SCHEMA ${schema};
DROP SCHEMA ${holder};
${exchange}
ALTER TABLE ${schema}.${table} ALTER ${column} DROP IDENTITY;
ALTER TABLE ${waiting} ALTER ${column} DROP DEFAULT;

-- name: take
-- Both tables draw from it. Refused inserts may have taken it past the end of a narrower type. After an ALTER, setval can be rolled back.
ALTER TABLE ${schema}.${table} ALTER ${column} ADD GENERATED ${generated} AS IDENTITY (SEQUENCE NAME ${schema}.${spare});
${exchange}
DROP TABLE ${schema}.${holder};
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
