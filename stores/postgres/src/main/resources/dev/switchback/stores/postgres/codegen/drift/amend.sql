-- Carrying an ALTER TABLE into both layouts of a running migration.

-- name: stamp
-- Not obj_description, which is planned anew at each call.
SELECT (SELECT description FROM pg_description WHERE objoid = to_regnamespace(${codeName}) AND classoid = 'pg_namespace'::regclass)

-- name: settle_stamp
DO $switchback$ BEGIN
  PERFORM FROM ${state}.state FOR UPDATE;
  IF obj_description(to_regnamespace(${codeName}), 'pg_namespace') = ${owing} THEN
    COMMENT ON SCHEMA ${code} IS ${settled};
    ${owesFunction}
  END IF;
END $switchback$;

-- name: amendment
CREATE OR REPLACE FUNCTION ${code}.amendment() RETURNS integer LANGUAGE sql STABLE AS 'SELECT ${number}';

-- name: kept
SELECT description FROM pg_description WHERE objoid = to_regprocedure(?) AND classoid = 'pg_proc'::regclass

-- name: shape_changed
SELECT shape IS DISTINCT FROM ${code}.shape() FROM ${state}.state

-- name: changed_columns
SELECT relation, was, now FROM ${code}.changed_columns ORDER BY relation, place

-- name: added_rules
-- A new column's NOT NULL is part of the column.
SELECT relation, kind, name FROM ${code}.added_rules r
WHERE kind <> 'NOT NULL on' OR NOT EXISTS (SELECT FROM ${code}.changed_columns c WHERE (c.relation, c.now) = (r.relation, r.name))
ORDER BY 1, 2, 3

-- name: describe_rule
-- No row if the table lacks the rule. The type is that of pg_constraint, or i for an index, n for NOT NULL, or d for a default.
WITH asked AS (SELECT to_regclass(?) AS relation, ?::text AS kind, ?::text AS name),
rule AS (
  SELECT contype::text AS type, convalidated AND NOT condeferrable AS plain, pg_get_constraintdef(c.oid) AS definition,
         CASE WHEN contype = 'u' THEN conindid END AS index
  FROM asked, pg_constraint c WHERE kind = 'constraint' AND conrelid = relation AND conname = name
  UNION ALL
  SELECT 'i', indisvalid, NULL, indexrelid FROM asked, pg_index JOIN pg_class c ON c.oid = indexrelid
  WHERE kind = 'index' AND indrelid = relation AND relname = name
  UNION ALL
  SELECT 'n', true, NULL, NULL FROM asked, pg_attribute WHERE kind = 'NOT NULL on' AND attrelid = relation AND attname = name AND attnotnull
  UNION ALL
  SELECT 'd', true, pg_get_expr(adbin, adrelid), NULL FROM asked, pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
  WHERE kind = 'default of' AND attrelid = relation AND attname = name)
SELECT type, plain, definition, (pg_identify_object('pg_class'::regclass, index, 0)).identity AS index_name, pg_get_indexdef(index) AS index_definition,
       indisunique IS TRUE AS is_unique,
       ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1])) AS columns
FROM rule LEFT JOIN pg_index ON indexrelid = index

-- name: parts_of_index
-- An index and those of its table's partitions as rules, each before the one that it is a part of.
SELECT (pg_identify_object('pg_class'::regclass, indrelid, 0)).identity AS relation,
       CASE WHEN EXISTS (SELECT FROM pg_constraint WHERE conindid = relid AND contype = 'u') THEN 'constraint' ELSE 'index' END AS kind, relname AS name
FROM pg_partition_tree(?::regclass) JOIN pg_index ON indexrelid = relid JOIN pg_class c ON c.oid = relid ORDER BY level DESC, 1

-- name: with_columns
SELECT r.*, ${columns} FROM (
${record}
) r JOIN ${table} t ON (${key}) = (${keyFields})

-- name: altered_records
-- Of a sample, the records that the amended layout reads differently, apart from what it adds to them.
SELECT concat_ws('/', ${key}) FROM (SELECT * FROM ${before} LIMIT ${sample}) o
-- A bare n would mean a column of that name, and ROW() would lose the columns' names.
WHERE NOT EXISTS (SELECT FROM (${after}) n WHERE (${newKey}) = (${key}) AND ${code}.as_jsonb(coalesce(n.*)) @> ${code}.as_jsonb(coalesce(o.*)) OFFSET 0) LIMIT 5

-- name: unequal_records
-- Of a sample, the copied records that hold nothing to carry, and yet differ between the amended layouts.
SELECT ${code}.label_of(key) FROM (SELECT unnest(${code}.keys_between(NULL, NULL, ${sample})) AS key EXCEPT SELECT unnest(${inOld} || ${inNew})) s,
  LATERAL (SELECT (s.key).*) k
-- As a join, it may be planned so that the sample is compared anew for each row of versions.
WHERE CASE WHEN (SELECT mirrored FROM ${state}.versions t WHERE ${versionMatches}) = ${mirror}
                AND NOT EXISTS (SELECT FROM ${state}.misfits t WHERE ${versionMatches})
                AND NOT EXISTS (SELECT FROM ${state}.differences t WHERE ${versionMatches})
           THEN ${code}.diagnose(key) IS NOT NULL END
LIMIT 5

-- name: keys_with_values
SELECT ${key} FROM ${table} t WHERE (${keyColumns}) IS NOT NULL AND (${holdsValue})

-- name: begin_owing
-- Before the lock, because making an index waits for the disk.
CREATE TABLE IF NOT EXISTS ${code}.owed (${keyDefinition}, PRIMARY KEY (${keyNames}));

-- name: begin_noting
-- Every write gives its record a version, and creating a trigger waits for the writers that are past that. So each value is
-- either there for the scan to find, or its record is noted. All of this goes with the functions, however they are replaced.
CREATE TABLE ${code}.noted (${keyDefinition});
CREATE TABLE ${code}.scanned (query text NOT NULL);
CREATE FUNCTION ${code}.note_written() RETURNS trigger LANGUAGE plpgsql AS $switchback$
BEGIN
  INSERT INTO ${code}.noted VALUES (${keyOfNew});
  RETURN NULL;
END $switchback$;
CREATE TRIGGER amending AFTER INSERT OR UPDATE ON ${state}.versions FOR EACH ROW EXECUTE FUNCTION ${code}.note_written();
ALTER TABLE ${state}.versions ENABLE ALWAYS TRIGGER amending;

-- name: scan
INSERT INTO ${code}.noted SELECT (key).* FROM (${keys}) found(key);
INSERT INTO ${code}.scanned VALUES (${query});

-- name: prune_noted
-- One snapshot, so a note goes only if its write has been looked at. It stays if its record cannot be carried later.
WITH taken AS (DELETE FROM ${code}.noted RETURNING *),
owed AS (INSERT INTO ${code}.owed SELECT (key).* FROM (SELECT unnest(${later}) AS key) found ORDER BY key ON CONFLICT DO NOTHING)
INSERT INTO ${code}.noted SELECT (key).* FROM (SELECT unnest(${underLock}) AS key) found

-- name: rows_of_noted
(SELECT t.* FROM (SELECT DISTINCT * FROM ${noted}) k, LATERAL (SELECT * FROM ${table} t WHERE ${matches} OFFSET 0) t)

-- name: carry_in_one_database
-- The earlier functions left the added columns alone, so each value is in one layout, and goes from there to the other.
CREATE FUNCTION ${code}.carry(_in_old ${code}.key[], _in_new ${code}.key[]) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _both text;
BEGIN
  _in_old := ARRAY(SELECT key FROM (SELECT DISTINCT unnest(_in_old) AS key) k WHERE ${code}.diagnose(key) IS NOT NULL ORDER BY 1);
  _in_new := ARRAY(SELECT key FROM (SELECT DISTINCT unnest(_in_new) AS key) k WHERE ${code}.diagnose(key) IS NOT NULL ORDER BY 1);
  -- A misfit may have a value in the old layout that an earlier amendment could not carry.
  _both := (SELECT string_agg(${code}.label_of(key), ', ')
            FROM ((SELECT unnest(_in_old) AS key UNION SELECT ROW(${keyNames})::${code}.key FROM ${state}.misfits) INTERSECT SELECT unnest(_in_new) LIMIT 5) k);
  IF _both IS NOT NULL THEN
    RAISE SQLSTATE 'SB409' USING MESSAGE = format('the layouts hold different values in the added columns, for the records %s; clear one side', _both);
  END IF;
  PERFORM ${code}.old_layout_written(_in_old), ${code}.new_layout_written(_in_new);
END $switchback$;
SELECT ${code}.carry(${inOld}, ${inNew});

-- name: carry_in_a_move
-- The values travel as a write does, so no handoff can overtake them. A mirror's own may be written over, so they are
-- saved.
CREATE FUNCTION ${code}.carry(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${carrierLock}), pg_advisory_xact_lock_shared(${fenceLock});
  PERFORM ${code}.resend(ARRAY(SELECT unnest(${code}.parts_of(key)) FROM (SELECT DISTINCT unnest(_keys) AS key) k)),
          ${code}.save_rows(ARRAY(SELECT unnest(${code}.parts_of(key)) FROM (SELECT DISTINCT unnest(_keys) AS key) k WHERE NOT ${code}.is_served(key)));
END $switchback$;

-- name: owe
-- The new store must seal what it sends, which it cannot do while the stores are at different amendments.
INSERT INTO ${oldCode}.owed SELECT (key).*
  FROM (SELECT unnest(${keys}) AS key) found ORDER BY key ON CONFLICT DO NOTHING;

-- name: widen_misfits
-- A misfit is kept as its record's text, which goes by position.
CREATE FUNCTION ${code}.widen_misfits() RETURNS void LANGUAGE sql ${pinned} AS $switchback$
  UPDATE ${move}.misfits m SET record = (SELECT ROW(${fields})::${code}.record::text FROM (SELECT (m.record::${oldCode}.record).*) r) WHERE record IS NOT NULL
$switchback$;
SELECT ${code}.widen_misfits();
DROP FUNCTION ${code}.widen_misfits;
