-- Values that mean something only in the database that they were written in.

-- name: holds
-- Each column of the tables with each type that it holds, at any depth of domains, arrays, ranges and composites.
WITH RECURSIVE holds(relation, name, type, in_composite) AS (
  SELECT attrelid, attname, atttypid, false FROM pg_attribute
  WHERE attrelid IN (SELECT to_regclass(name) FROM unnest(${tables}) name) AND attnum > 0 AND NOT attisdropped
  UNION
  SELECT relation, name, part, in_composite OR t.typrelid <> 0 FROM holds JOIN pg_type t ON t.oid = type,
    LATERAL (VALUES (t.typbasetype), (t.typelem)
             UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped
             UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) parts(part)
  WHERE part <> 0)

-- name: columns
-- xml counts inside a composite, which travels as its output, and that leaves out a declaration.
${holds}
SELECT DISTINCT format('%s.%I', c.relnamespace::regnamespace, c.relname) AS table, name AS column, typname AS type,
       typname !~ '^(oid|reg.*|aclitem|xml)$' AS place
FROM holds JOIN pg_type t ON t.oid = type JOIN pg_class c ON c.oid = relation
WHERE typnamespace = 'pg_catalog'::regnamespace
  AND (typname ~ '^(oid|reg.*|aclitem|tid|xid8?|cid|pg_lsn|(pg|txid)_snapshot)$' OR typname = 'xml' AND in_composite)
ORDER BY 1, 2, 3

-- name: any_large_object
SELECT EXISTS (SELECT FROM pg_largeobject_metadata)

-- name: names_large_objects
-- Hibernate, for one, keeps a large object's number in a text column. Most of a sample must be such numbers, since one may be chance.
SELECT count(o.oid) * 2 > count(*)
FROM (SELECT value FROM (SELECT ${column}::text COLLATE "C" AS value FROM ${table} LIMIT 100000) t WHERE value IS NOT NULL LIMIT 100) t
LEFT JOIN pg_largeobject_metadata o ON o.oid = CASE WHEN value ~ '^[0-9]{1,10}$' THEN least(value::bigint, 4294967295)::oid END
