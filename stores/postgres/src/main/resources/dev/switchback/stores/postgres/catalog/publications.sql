-- A publication can take in tables that nobody has named: all of a database's, or all of a schema's.

-- name: identities
-- An UPDATE or DELETE fails on a published table that has no replica identity. Ours always get one, and so do the
-- layouts' tables if they are published while there are two, since the mirror updates rows that the application only inserts.
-- They fail too under a row filter on a column outside the identity. FULL mends that, unless a column list would then leave some of it out.
SELECT format('ALTER TABLE %s REPLICA IDENTITY FULL;', c.oid::regclass) AS statement, c.oid IN (${lockedByUs}) AS is_new, published
FROM (SELECT true AS ours, oid FROM (${ourRelations}) o
      UNION ALL
      SELECT false, member FROM ${state}.state s,
        LATERAL (SELECT unnest(s.tables) UNION SELECT jsonb_object_keys(s.expansion -> 'record_keys')) t(name),
        LATERAL (SELECT to_regclass(t.name) UNION ALL SELECT inhrelid FROM pg_inherits WHERE pg_partition_root(inhrelid) = to_regclass(t.name)) m(member)
      WHERE EXISTS (SELECT FROM pg_publication) AND (s.expansion IS NOT NULL OR to_regnamespace(${moveName}) IS NOT NULL)) t,
     LATERAL (SELECT oid FROM pg_class WHERE oid = t.oid AND relkind = 'r' AND relpersistence = 'p' AND relreplident <> 'f' AND NOT EXISTS (
                SELECT FROM pg_index WHERE indrelid = t.oid AND indisvalid AND indimmediate AND (indisreplident OR indisprimary AND relreplident = 'd')
                  AND CASE WHEN ours THEN true ELSE (
                    SELECT bool_or(r.prattrs IS NOT NULL) OR bool_and(a.attnum = ANY (indkey)) IS NOT FALSE
                    FROM pg_publication_rel r JOIN pg_publication p ON p.oid = r.prpubid AND (pubupdate OR pubdelete)
                    JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = (r.tableoid, r.oid, 'pg_class'::regclass) AND d.refobjsubid > 0
                    JOIN pg_attribute named ON (named.attrelid, named.attnum) = (d.refobjid, d.refobjsubid)
                    JOIN pg_attribute a ON (a.attrelid, a.attname) = (indrelid, named.attname)
                    WHERE r.prrelid IN (indrelid, pg_partition_root(indrelid))) END
                OFFSET 0) OFFSET 0) c,
     LATERAL (SELECT EXISTS (
       SELECT FROM pg_publication p, pg_class a
       WHERE (pubupdate OR pubdelete) AND a.oid = ANY (c.oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(c.oid)))
         AND (puballtables OR EXISTS (SELECT FROM pg_publication_rel WHERE (prpubid, prrelid) = (p.oid, a.oid))
              OR EXISTS (SELECT FROM pg_publication_namespace WHERE (pnpubid, pnnspid) = (p.oid, a.relnamespace))))) p(published)
WHERE ours OR published

-- name: in_the_way
-- A subscriber stops at the first change to a table or a column that it lacks. The server does not record who reads a slot, or for
-- which publication, so each slot that could be a subscriber's counts. The parameters: tables to be made, and tables to be widened.
WITH given AS (SELECT ?::text[] AS made, ?::text[] AS widened),
read AS (
  SELECT p.*, slots FROM pg_publication p, (${slots}) s
  WHERE slots IS NOT NULL AND (pubinsert OR pubupdate OR pubdelete OR pubtruncate)),
made AS (
  SELECT name, coalesce((SELECT relnamespace FROM pg_class WHERE oid = to_regclass(name)),
                        to_regnamespace(quote_ident(CASE cardinality(parts) WHEN 1 THEN current_schema() ELSE parts[1] END))) AS schema
  FROM given, unnest(made) name, parse_ident(name) parts),
theirs AS (
  SELECT c.oid, c.relnamespace FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
  WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition AND pg_relation_is_publishable(c.oid) AND n.nspname !~ '^switchback[a-z]*_')
SELECT format('the publication %I is for all tables, so it would take in Switchback''s own, and a subscriber would stop at those (slots: %s)', pubname, slots) AS message,
       format('have it publish only yours: BEGIN; DROP PUBLICATION %1$I; CREATE PUBLICATION %1$I%2$s WITH (publish = %3$L, publish_via_partition_root = %4$s); ALTER PUBLICATION %1$I OWNER TO %5$s; COMMIT',
              pubname, (SELECT ' FOR TABLE ' || string_agg(oid::regclass::text, ', ' ORDER BY oid) FROM theirs),
              concat_ws(', ', CASE WHEN pubinsert THEN 'insert' END, CASE WHEN pubupdate THEN 'update' END, CASE WHEN pubdelete THEN 'delete' END,
                        CASE WHEN pubtruncate THEN 'truncate' END), pubviaroot::text, pubowner::regrole) AS next
FROM read WHERE puballtables
UNION ALL
SELECT format('the publication %I is for the schema %s, so it would take in the new %s, and a subscriber would stop at that (slots: %s)',
              pubname, pnnspid::regnamespace, string_agg(name, ', ' ORDER BY name), slots),
       format('have it name its tables: BEGIN; ALTER PUBLICATION %I DROP TABLES IN SCHEMA %s; %sCOMMIT', pubname, pnnspid::regnamespace,
              (SELECT format('ALTER PUBLICATION %I ADD TABLE ', pubname) || string_agg(t.oid::regclass::text, ', ' ORDER BY t.oid) || '; ' FROM theirs t
               WHERE t.relnamespace = pnnspid AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE (prpubid, prrelid) = (pnpubid, t.oid))))
FROM read p JOIN pg_publication_namespace ON pnpubid = p.oid JOIN made ON schema = pnnspid GROUP BY pubname, pnpubid, pnnspid, slots
UNION ALL
SELECT DISTINCT format('from.add would give %s a column that the publication %I sends on, and a subscriber would stop at that (slots: %s)', name, pubname, slots),
       'add the column yourself, on each subscriber first, and leave from.add out'
FROM read p, given, unnest(widened) name, pg_get_publication_tables(pubname::text) sent
WHERE NOT puballtables AND coalesce(pg_partition_root(sent.relid), sent.relid) = to_regclass(name)
  AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE (prpubid, prrelid) = (p.oid, sent.relid) AND prattrs IS NOT NULL)
ORDER BY 1

-- name: sending
-- Dropping a table takes it out of its publications, and nothing tells their subscribers.
SELECT DISTINCT format('the publication %I sends %s, and its subscribers would get no more of it after contract (slots: %s)', pubname, name, slots),
       format('have them subscribe to the new layout, and then run ALTER PUBLICATION %I DROP TABLE %s', pubname, prrelid::regclass)
FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid, unnest(${tables}) name, (${slots}) s
WHERE slots IS NOT NULL AND coalesce(pg_partition_root(prrelid), prrelid) = to_regclass(name) ORDER BY 1

-- name: require_none_since
-- Under contract's lock. Its next try names the one that came.
DO $switchback$ BEGIN
  IF EXISTS (
${sending}
  ) OR EXISTS (
${feeding}
  ) THEN
    RAISE lock_not_available USING MESSAGE = 'a publication or a subscription came while contract waited for its lock';
  END IF;
END $switchback$;

-- name: slots
SELECT string_agg(slot_name, ', ' ORDER BY slot_name) AS slots FROM pg_replication_slots WHERE database = current_database() AND plugin = 'pgoutput'
