-- The bodies of the procedures that have one of the names in $1, one a line, and that a server would let commit.
-- Any schema counts, since a procedure can change the search path. A body that the port cannot read is null.
SELECT DISTINCT CASE WHEN l.lanname = 'plpgsql' THEN p.prosrc END
FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_language l ON l.oid = p.prolang
WHERE p.proname = ANY (pg_catalog.string_to_array($1::pg_catalog.text, pg_catalog.chr(10))::pg_catalog.name[])
  AND p.prokind = 'p' AND NOT p.prosecdef AND p.proconfig IS NULL AND l.lanname <> 'sql'
