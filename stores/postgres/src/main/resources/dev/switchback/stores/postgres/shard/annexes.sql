-- Taking new tables into a moving group.

-- name: is_authority
SELECT bool_and(authority) FROM ${move}.fences

-- name: stands_alone
-- A column's own sequence cannot be made before it. If a known one has gone, this may be it under another name, with its block taken already.
SELECT NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = ('pg_class'::regclass, to_regclass(${sequence})) AND deptype IN ('a', 'i'))
  AND NOT EXISTS (SELECT FROM unnest(${known}) name WHERE to_regclass(name) IS NULL)

-- name: unless_there
BEGIN ${statement} EXCEPTION WHEN duplicate_object OR duplicate_schema THEN NULL; END

-- name: note_objects
UPDATE ${move}.move SET objects = objects || ${objects}::jsonb WHERE NOT objects @> ${objects}::jsonb;

-- name: agree
-- The old store's definitions as amend saw them, so that a later change shows. The new store's were made from those.
DELETE FROM ${code}.agreed WHERE holder = ANY (${objects}) AND kind NOT IN ('column', 'blind spots');
INSERT INTO ${code}.agreed
SELECT * FROM json_populate_recordset(NULL::${code}.fact, ${planned}) WHERE ${isOld}
UNION ALL
SELECT * FROM ${code}.facts()
WHERE NOT ${isOld} AND holder = ANY (${objects}) AND kind NOT IN ('column', 'blind spots') AND definition IS NOT NULL;

-- name: leave_newcomers_out
-- New functions agree to the columns of every table that they see.
DELETE FROM ${code}.agreed WHERE to_regclass(root) NOT IN (SELECT to_regclass(unnest(${code}.member_names())));

-- name: forget_drops
-- A key that an amendment has dropped would be left out at cutover and contract.
DELETE FROM ${code}.carried
WHERE amendment >= 0 AND (holder, kind, name) IN (SELECT * FROM json_to_recordset(?::json) k(holder text, kind text, name text)) RETURNING name

-- name: begin_owing
CREATE TABLE IF NOT EXISTS ${oldCode}.owed (${keyDefinition}, PRIMARY KEY (${keyNames}));

-- name: owe
-- No trigger has seen these rows.
INSERT INTO ${oldCode}.owed
SELECT k.* FROM unnest(${tables}) name, ${code}.keys_where(name, 'true') k ON CONFLICT DO NOTHING;
