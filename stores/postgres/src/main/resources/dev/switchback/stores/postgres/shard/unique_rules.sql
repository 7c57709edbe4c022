-- A table's unique and exclusion rules. The record key is given twice: as it was typed, and as SQL would fold that.
SELECT (pg_identify_object('pg_class'::regclass, i.indrelid, 0)).identity AS table, c.relname AS name,
       ARRAY(SELECT pg_get_indexdef(i.indexrelid, n, true) FROM generate_series(1, i.indnkeyatts) n) AS parts,
       ARRAY(SELECT attname FROM generate_series(1, i.indnkeyatts) n JOIN pg_attribute ON (attrelid, attnum) = (i.indrelid, i.indkey[n - 1])
             WHERE NOT EXISTS (SELECT FROM pg_constraint k JOIN pg_operator o ON o.oid = k.conexclop[n]
                               WHERE (k.conrelid, k.conindid) = (i.indrelid, i.indexrelid) AND oprname <> '=')) AS equal_in,
       ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = i.indrelid AND (attnum = ANY (i.indkey) OR attnum IN (
               SELECT refobjsubid FROM pg_depend WHERE (classid, objid, refobjid) = (c.tableoid, c.oid, i.indrelid)))) AS columns,
       ARRAY(SELECT coalesce((SELECT attname::text FROM pg_attribute WHERE (attrelid, attname::text) = (i.indrelid, typed)), folded)
             FROM unnest(?::text[], ?::text[]) k(typed, folded)) AS record_key
FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid
WHERE i.indrelid = to_regclass(?) AND (i.indisunique OR i.indisexclusion) AND i.indisready
ORDER BY c.relname
