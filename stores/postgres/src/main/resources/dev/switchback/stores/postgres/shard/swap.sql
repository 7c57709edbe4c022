-- Two tables trade places: the one that has a name, and the one that waits for it. Cutover and rollback do the same,
-- so old_id is here whichever has the name, and new_id whichever waits. replace.sql has the rest of what they share.

-- name: sequences
-- The sequences that the named table owns. One that a column owns would leave the schema with its table, so it is let
-- go before and taken over after. swap_identity.sql has those of identities.
${pair}
SELECT s.seqrelid::regclass AS name, format('ALTER SEQUENCE %s OWNED BY NONE;', s.seqrelid::regclass) AS release,
       format('ALTER SEQUENCE %s OWNED BY %s.%I;', s.seqrelid::regclass, old_id, c.name) AS take
FROM pair, namesake c, pg_depend d JOIN pg_sequence s ON s.seqrelid = d.objid
WHERE (d.classid, d.refclassid, d.refobjid, d.refobjsubid, d.deptype) = ('pg_class'::regclass, 'pg_class'::regclass, old_id, c.attnum, 'a')

-- name: narrow_sequences
-- Those that the named table draws from, and that end sooner than the new one's column. Contract widens them.
${pair}
SELECT DISTINCT s.seqrelid::regclass AS name, format('ALTER SEQUENCE %s AS %s;', s.seqrelid::regclass, c.becomes) AS widen
FROM pair, namesake c,
     LATERAL (SELECT objid FROM pg_depend
              WHERE (classid, refclassid, deptype) = ('pg_class'::regclass, 'pg_class'::regclass, 'a')
                AND (refobjid, refobjsubid) = (old_id, c.attnum)
              UNION ALL
              SELECT refobjid FROM pg_attrdef f JOIN pg_depend ON (classid, objid) = (f.tableoid, f.oid)
              WHERE (adrelid, adnum) = (old_id, c.attnum) AND refclassid = 'pg_class'::regclass) d
     JOIN pg_sequence s ON s.seqrelid = d.objid JOIN pg_class q ON q.oid = s.seqrelid
WHERE pg_has_role(q.relowner, 'USAGE')
  AND (SELECT typlen FROM pg_type WHERE oid = c.new_type AND typname IN ('int4', 'int8'))
    > (SELECT typlen FROM pg_type WHERE oid = s.seqtypid)

-- name: trade_places
-- By way of a third schema, which holds only functions. Indexes and constraints go along under their names, and so do
-- the partitions and the statistics that stay on a table, if they share its schema.
${pair},
side(id, schema) AS (SELECT oid, relnamespace FROM pair, pg_class WHERE oid IN (old_id, new_id)),
member(id, schema, keyword, name) AS (
  SELECT side.*, 'TABLE', relname FROM side JOIN pg_class c ON relnamespace = schema
    AND c.oid = ANY (id || ARRAY(SELECT relid::oid FROM pg_partition_tree(id)))
  UNION ALL
  SELECT side.*, 'STATISTICS', stxname FROM side JOIN pg_statistic_ext ON (stxrelid, stxnamespace) = (id, schema)
  WHERE stxname = ANY (${stayingStatistics}))
SELECT format('ALTER %s %s.%I SET SCHEMA %s;', keyword, origin, name, target)
FROM pair, member m JOIN side other ON other.id <> m.id, LATERAL (VALUES
  (1, old_id, m.schema::regnamespace::text, ${sqlName}),
  (2, new_id, m.schema::regnamespace::text, other.schema::regnamespace::text),
  (3, old_id, ${sqlName}, other.schema::regnamespace::text)) leg(turn, id, origin, target)
WHERE leg.id = m.id ORDER BY turn

-- name: publications
-- A subscriber goes by the name, and so gets each write once: from one table until the swap, and from the other after.
${pair}
SELECT format('ALTER PUBLICATION %I DROP TABLE %s; ALTER PUBLICATION %1$I ADD TABLE %3$s%4$s%5$s;', pubname, new_id, old_id,
              (SELECT ' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')'
               FROM pg_attribute WHERE attrelid = old_id AND attnum = ANY (prattrs)),
              ' WHERE (' || pg_get_expr(prqual, prrelid) || ')')
FROM pair JOIN pg_publication_rel ON prrelid = old_id JOIN pg_publication p ON p.oid = prpubid

-- name: mirrors_rights
-- What the owner has given up on the named table, the mirror needs on it once it waits.
${pair}
SELECT format('GRANT ALL ON %s TO %s;', new_id, relowner::regrole) FROM pair JOIN pg_class ON oid = old_id
WHERE NOT relacl @> acldefault('r', relowner)

-- name: digests
-- Of what is made again from its text, by the labels that Java gives it. It needs an empty search path.
${reach}
SELECT coalesce(jsonb_object_agg(label, md5(definition)), '{}') FROM reach, LATERAL (
  SELECT 'view ' || id::regclass, concat(pg_get_viewdef(id), reloptions, ARRAY(
           SELECT concat(attname, pg_get_expr(adbin, adrelid))
           FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
           WHERE attrelid = id ORDER BY attnum))
  FROM pg_class WHERE oid = id AND depth > 0
  UNION ALL
  SELECT format('trigger %s on %s', tgname, id::regclass), pg_get_triggerdef(oid) FROM pg_trigger
  WHERE tgrelid = id AND NOT tgisinternal AND tgname NOT LIKE '%switchback\_%'
  UNION ALL
  SELECT format('policy %s on %s', polname, id::regclass),
         concat(polcmd, polpermissive, polroles::regrole[], pg_get_expr(polqual, id), ';', pg_get_expr(polwithcheck, id))
  FROM pg_policy WHERE polrelid = id
  UNION ALL
  SELECT format('check %s on %s', conname, id::regclass), pg_get_constraintdef(oid) FROM pg_constraint
  WHERE conrelid = id AND contype = 'c' AND NOT convalidated) made(label, definition)

-- name: note_digests
SELECT set_config('switchback.own_path', current_setting('search_path'), true), set_config('search_path', '', true);
UPDATE ${state}.state SET expansion = jsonb_set(expansion, '{handover, digests}', (${digests}));
SELECT set_config('search_path', current_setting('switchback.own_path'), true);

-- name: mark
-- Moves whenever a swap's statements would be others. They are read before its lock, and only this is under it.
${reach},
related(ids) AS (SELECT array_agg(id) || array_agg(reltype) FROM reach JOIN pg_class ON oid = id),
hanging(ids) AS (SELECT ids || ARRAY(SELECT DISTINCT objid FROM pg_depend
                                     WHERE refclassid = ANY ('{pg_class, pg_type}'::regclass[]) AND refobjid = ANY (ids))
                 FROM related)
SELECT sum(hashtextextended(version, 0))::text FROM hanging, LATERAL (
            SELECT unnest(ids)::text
  UNION ALL SELECT concat(oid, xmin) FROM pg_class WHERE oid = ANY (ids)
  UNION ALL SELECT concat(attrelid, xmin) FROM pg_attribute WHERE attrelid = ANY (ids) AND attnum > 0
  UNION ALL SELECT concat(oid, xmin) FROM pg_rewrite WHERE oid = ANY (ids)
  UNION ALL SELECT concat(oid, xmin) FROM pg_trigger WHERE oid = ANY (ids)
  UNION ALL SELECT concat(oid, xmin) FROM pg_proc WHERE oid = ANY (ids)
  UNION ALL SELECT concat(oid, xmin) FROM pg_policy WHERE oid = ANY (ids)
  UNION ALL SELECT concat(oid, xmin) FROM pg_constraint WHERE oid = ANY (ids)
  UNION ALL SELECT concat(seqrelid, xmin) FROM pg_sequence WHERE seqrelid = ANY (ids)
  UNION ALL SELECT concat(srrelid, srsubid) FROM pg_subscription_rel WHERE srrelid = ANY (ids)
  UNION ALL SELECT concat(objoid, xmin) FROM pg_description WHERE objoid = ANY (ids)) held(version)

-- name: note_standing
-- Before the next functions are made, which know nothing of the verdict's facts. Making them may open the waiting
-- tables' schema to a backup's role, so the mark leaves that out.
SELECT ${code}.verdict_stands() AS verified, ${code}.shape() = '' AS settled
FROM ${code}.reading, set_config('switchback.catalog_mark', ${code}.catalog_mark(array_remove(objects, ${stagingName}::regnamespace::oid), words), true) mark,
     set_config('switchback.fingerprint', ${code}.fingerprint(), true) noted

-- name: require_unchanged
DO $switchback$
BEGIN
  IF (SELECT ${oldCode}.catalog_mark(array_remove(objects, ${stagingName}::regnamespace::oid), words) FROM ${oldCode}.reading) <> current_setting('switchback.catalog_mark')
     OR (${mark}) <> ${marked} THEN
    RAISE lock_not_available USING MESSAGE = 'the tables were altered while their swap waited for its lock';
  END IF;
END $switchback$;

-- name: trade_marks
-- They are kept by name, and must stay with their tables.
WITH traded(name, other) AS (SELECT * FROM unnest(${named} || ${waiting}, ${waiting} || ${named})),
of_partitions AS (UPDATE ${state}.partition_marks SET relation = other FROM traded WHERE relation = name)
UPDATE ${state}.trigger_marks m SET (mark, bypassed) = (theirs.mark, theirs.bypassed)
FROM traded JOIN ${state}.trigger_marks theirs ON theirs.relation = other WHERE m.relation = name;

-- name: same_records
-- A wider integer or string shows the same, so the records keep their versions.
DELETE FROM ${state}.forms WHERE kind = 'field types';

-- name: settle
-- The last of a swap. It has changed no row, so what was verified or agreed before it still is.
DO $switchback$
DECLARE
  _drop text;
  _fingerprint text;
BEGIN
  FOR _drop IN SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass)
               FROM unnest(${tables}::regclass[]) id JOIN pg_trigger ON tgrelid = id JOIN pg_proc p ON p.oid = tgfoid
               WHERE pronamespace = ${oldCodeName}::regnamespace LOOP
    EXECUTE _drop;
    UPDATE ${state}.trigger_marks SET mark = ${code}.capture_mark(to_regclass(relation));
  END LOOP;
  DELETE FROM ${code}.spelled;
  INSERT INTO ${code}.spelled SELECT * FROM ${code}.spellings();

  DELETE FROM ${code}.agreed;
  WITH marked AS MATERIALIZED (SELECT * FROM ${code}.facts()),
  agreed AS (INSERT INTO ${code}.agreed SELECT * FROM marked WHERE definition IS NOT NULL)
  ${digest} INTO _fingerprint;
  UPDATE ${state}.mirror
  SET verdict_fingerprint = replace(verdict_fingerprint, current_setting('switchback.fingerprint'), _fingerprint),
      round_fingerprint = replace(round_fingerprint, current_setting('switchback.fingerprint'), _fingerprint);
  -- An amendment that a rollback has made by itself has no number.
  UPDATE ${code}.carried SET amendment = ${amendment} WHERE amendment > ${amendment};
END $switchback$;

-- name: finish
-- The step that raises the fences does nothing if another has come first.
UPDATE ${state}.state SET epoch = ${epoch}
WHERE NOT EXISTS (SELECT FROM ${state}.fences f WHERE f.epoch < (ARRAY[${epochs}])[slice + 1]);

-- name: validating
-- The lock tells a swap whom to interrupt.
SELECT pg_advisory_xact_lock_shared(${buildLock});

-- name: interrupt_validation
SELECT pg_cancel_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
WHERE locktype = 'advisory' AND (classid::bigint, objid::bigint) = (${buildLock})
  AND datname = current_database() AND usename = session_user
