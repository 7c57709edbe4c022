-- Foreign keys go with a table's name. Before release 18 a partitioned table takes no NOT VALID key, so its partitions
-- get and prove it first, and the table then takes theirs over.

-- name: keys
-- From the named tables, and to them. A stand-in is given by the name that it will have.
WITH pair AS (SELECT * FROM unnest(?::text[]::regclass[], ?::text[]::regclass[]) p(id, waiting)),
held AS (
  SELECT k.*, CASE WHEN stands_in THEN pg_partition_root(conrelid) ELSE conrelid::regclass END AS owner, stands_in,
         CASE WHEN stands_in THEN nullif(substr(note, length(${standsIn}) + 1), '') ELSE note END AS comment
  FROM pg_constraint k, obj_description(k.oid, 'pg_constraint') note,
       coalesce(starts_with(note, ${standsIn}) AND pg_partition_root(conrelid) IN (SELECT id FROM pair), false) stands_in
  WHERE contype = 'f' AND conparentid = 0
    AND EXISTS (SELECT FROM pair WHERE id IN (conrelid, confrelid, pg_partition_root(conrelid))))
SELECT owner AS table, conname AS name, regexp_replace(pg_get_constraintdef(k.oid), ' NOT VALID$', '') AS definition,
       confrelid::regclass AS parent, convalidated OR stands_in OR (owner::text, conname::text) IN (${unproved}) AS valid, comment,
       (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = confrelid) AS owns_parent, holders, receiver, namesake,
       ARRAY(SELECT split_part(tgname, ' ', 1) FROM pg_trigger
             WHERE tgconstraint = k.oid AND starts_with(tgname, 'RI_ConstraintTrigger_a_') ORDER BY tgtype) AS actions,
       ARRAY(SELECT format('%s.%I', CASE c.relnamespace WHEN r.relnamespace THEN o.relnamespace ELSE c.relnamespace END::regnamespace, c.relname)
             FROM pg_partition_tree(receiver) t JOIN pg_class c ON c.oid = t.relid, pg_class r, pg_class o
             WHERE t.isleaf AND t.level > 0 AND r.oid = receiver AND o.oid = owner AND namesake IS NULL
               AND current_setting('server_version_num')::integer < 180000) AS stand_ins
FROM (SELECT min(oid) AS oid, array_agg(conrelid::regclass::text) AS holders FROM held GROUP BY owner, conname) whole
JOIN held k USING (oid) LEFT JOIN pair ON id = owner, coalesce(waiting, owner) receiver,
LATERAL (SELECT min(regexp_replace(pg_get_constraintdef(n.oid), ' NOT VALID$', '')) FROM pg_constraint n
         WHERE (n.conrelid, n.conname) = (waiting, k.conname)) other(namesake)
WHERE id IS NOT NULL OR confrelid IN (SELECT id FROM pair)
ORDER BY k.oid

-- name: add
-- A table that has no partitions yet has no rows either.
BEGIN
  IF (SELECT NOT bool_or(isleaf) FROM pg_partition_tree(${table})) THEN
    ${proved}
  ELSE
    ${unproved}
  END IF;
END

-- name: keep_place
-- The keys to a table act in the order of their triggers' names, which is that of their age. Stand-ins
-- share a place, since a space sorts before any digit.
DECLARE
  _rename text;
BEGIN
  FOR _rename IN
    SELECT format('ALTER TRIGGER %I ON %s RENAME TO %I', tgname, tgrelid::regclass,
                  concat_ws(' ', (${actions})[row_number() OVER (PARTITION BY k.oid ORDER BY tgtype)], nullif(conrelid, ${table}::regclass)))
    FROM pg_constraint k JOIN pg_trigger g ON tgconstraint = k.oid AND tgparentid = 0 AND starts_with(tgname, 'RI_ConstraintTrigger_a_')
    WHERE conname = ${name} AND coalesce(pg_partition_root(conrelid), conrelid) = ${table}::regclass
  LOOP
    EXECUTE _rename;
  END LOOP;
END

-- name: take_over
${proved}
${keepPlace}
${comment}
EXECUTE (SELECT concat(string_agg(format('COMMENT ON CONSTRAINT %I ON %s IS NULL;', conname, relid), ''))
         FROM pg_partition_tree(${table}) JOIN pg_constraint ON conrelid = relid AND conname = ${name} WHERE level > 0);

-- name: remember
INSERT INTO ${state}.unvalidated SELECT unnest(${standIns}), ${name}, NULL UNION ALL SELECT ${table}, ${name}, nullif(${takeOver}, '');
