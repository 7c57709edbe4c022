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
-- Both tables draw from it.
ALTER TABLE ${schema}.${table} ALTER ${column} ADD GENERATED ${generated} AS IDENTITY (SEQUENCE NAME ${schema}.${spare});
${exchange}
ALTER TABLE ${schema}.${holder} SET SCHEMA ${scrap};
-- If the schema has to stay, a dump's restore reads the checks' literals again.
CREATE OR REPLACE FUNCTION ${scrap}.run(statement text) RETURNS boolean LANGUAGE sql AS 'SELECT true';
${dropScrap}
DO ${retype};
ALTER TABLE ${waiting} ALTER ${column} SET DEFAULT nextval(${sequenceName});

-- name: retype
-- A dump gives it its column's type, so that type must hold its limits. Cutover keeps them until contract, since a rollback could not
-- take back a number that has been given. One that has got past the end of a narrower type all the same stays as it is.
DECLARE
  _s record;
BEGIN
  SELECT seqmin, seqmax, seqstart, last_value, format_type(seqtypid, -1) AS type, -${most} - 1 AS lowest INTO _s
  FROM pg_sequence, ${sequence} WHERE seqrelid = ${sequenceName}::regclass;
  IF _s.last_value NOT BETWEEN _s.lowest + (_s.seqmax <= _s.lowest)::integer AND ${most} - (_s.seqmin >= ${most})::integer THEN
    RETURN;
  ELSIF ${keepsLimits} OR _s.seqmin < _s.lowest OR _s.seqmax > ${most} THEN
    EXECUTE format('ALTER SEQUENCE %s AS ${type} MINVALUE %s MAXVALUE %s START %s', ${sequenceName},
                   greatest(_s.seqmin, _s.lowest), least(_s.seqmax, ${most}), greatest(_s.lowest, least(_s.seqstart, ${most})));
  ELSE
    ALTER SEQUENCE ${sequence} AS ${type};
  END IF;
END

-- name: widen
-- For contract. As ALTER TABLE would, it lifts the limits that are only those of the earlier type.
DECLARE
  _s record;
BEGIN
  SELECT seqmin, seqmax, (2::numeric ^ (8 * typlen - 1) - 1)::bigint AS most INTO _s
  FROM pg_sequence JOIN pg_type t ON t.oid = seqtypid WHERE seqrelid = ${sequenceName}::regclass;
  EXECUTE format('ALTER SEQUENCE %s MINVALUE %s MAXVALUE %s', ${sequenceName},
                 CASE _s.seqmin WHEN -${most} - 1 THEN -_s.most - 1 ELSE _s.seqmin END,
                 CASE _s.seqmax WHEN ${most} THEN _s.most ELSE _s.seqmax END);
END

-- name: identities
${pair}
SELECT q.oid::bigint AS id, q.oid::regclass AS sequence, q.relnamespace::regnamespace AS schema, quote_ident(q.relname) AS unqualified,
       (SELECT quote_ident(relname) FROM pg_class WHERE oid = old_id) AS table,
       q.relowner::regrole AS owner, quote_ident(name) AS column, CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END AS generated,
       becomes AS type,
       CASE new_type WHEN 'smallint'::regtype THEN 32767 WHEN 'integer'::regtype THEN 2147483647 ELSE 9223372036854775807 END AS most,
       CASE old_type WHEN 'smallint'::regtype THEN 32767 WHEN 'integer'::regtype THEN 2147483647 ELSE 9223372036854775807 END AS present_most
FROM pair, namesake c, pg_depend d JOIN pg_class q ON q.oid = d.objid AND q.relkind = 'S'
WHERE (d.classid, d.refclassid, d.refobjid, d.refobjsubid, d.deptype) = ('pg_class'::regclass, 'pg_class'::regclass, old_id, c.attnum, 'i')
