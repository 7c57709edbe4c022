-- The constraints that a move's new store gets just before the first of its links serves alone.

-- name: enter
DO $switchback$ BEGIN ${shareStructure} END $switchback$

-- name: take_turn
-- It gives no row to a call that comes late, under another move.
SELECT layout FROM ${move}.move WHERE layout = ? AND NOT is_old FOR UPDATE

-- name: claim
-- It gives no row for one that another link has added, or that an amendment has dropped or made.
-- A partition is not given a key that an amendment has dropped from its table.
WITH claimed AS (
  INSERT INTO ${code}.carried (holder, kind, name, amendment) VALUES (?, 'constraint', (parse_ident(?))[1], ${code}.amendment())
  ON CONFLICT DO NOTHING RETURNING holder, kind, name)
SELECT name FROM claimed own WHERE NOT EXISTS (
  SELECT FROM ${code}.carried whole WHERE (whole.kind, whole.name) = (own.kind, own.name)
    AND to_regclass(whole.holder) IN (SELECT pg_partition_ancestors(to_regclass(own.holder))))

-- name: check
-- Adding the constraint itself waits for every reader, and a readmit during contract must not.
CREATE FUNCTION ${code}.${function} RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT AS $switchback$
#variable_conflict use_column
BEGIN
  -- Until then the old store judges. An amendment may have dropped the check, or made it here.
  IF ${code}.keys_being_put() IS NOT NULL OR NOT EXISTS (SELECT FROM ${move}.fences WHERE alone)
     OR EXISTS (SELECT FROM ${code}.carried c WHERE (c.holder, c.kind, c.name) = (${holder}, 'constraint', ${ruleName})) THEN
    RETURN NULL;
  END IF;
  IF EXISTS (SELECT FROM (${row}) ${alias} WHERE ${condition} IS FALSE) THEN
    RAISE check_violation USING SCHEMA = TG_TABLE_SCHEMA, TABLE = TG_TABLE_NAME, CONSTRAINT = ${ruleName},
      MESSAGE = format('new row for relation "%s" violates check constraint "%s"', TG_TABLE_NAME, ${ruleName});
  END IF;
  RETURN NULL;
END $switchback$;

-- name: given_row
SELECT NEW.*, TG_RELID AS tableoid

-- name: stored_row
-- A virtual column is null in NEW. A row that has been written again since is checked in its turn.
SELECT t.*, t.tableoid FROM ${table} t WHERE t.ctid = NEW.ctid AND t.tableoid = TG_RELID
