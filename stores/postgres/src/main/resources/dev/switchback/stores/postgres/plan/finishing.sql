-- The last statements of a move's contract, which leave the new store's definitions as the old store's were.

-- name: leaves
SELECT relid::text FROM pg_partition_tree(?::regclass) WHERE isleaf ORDER BY 1

-- name: validate_later
-- A later step scans the tables for these, while they are written.
CREATE TABLE IF NOT EXISTS ${state}.unvalidated (relation text NOT NULL, name text NOT NULL, statement text);
INSERT INTO ${state}.unvalidated SELECT * FROM json_to_recordset(${keys}) k(relation text, name text, statement text);
