-- Making a move's new store without the partitions that it has lost since its design.

-- name: namesakes
-- Another schema takes the names of its indexes out of the way too. Each gets its own, since two may differ only in theirs.
SELECT aside, format('CREATE SCHEMA %I; ALTER TABLE %s SET SCHEMA %1$I;', aside, name) AS away,
       format('ALTER TABLE %I.%I SET SCHEMA %s;', aside, relname, relnamespace::regnamespace) AS back
FROM unnest(${names}) name JOIN pg_class c ON c.oid = to_regclass(name) AND relkind IN ('r', 'p'), concat('switchbackaside_', c.oid) aside

-- name: detach
-- A foreign key to its table would stop a partition from being dropped.
SELECT format('ALTER TABLE %s DETACH PARTITION %s;', inhparent::regclass, name)
FROM unnest(${names}) name JOIN pg_inherits ON inhrelid = to_regclass(name)
