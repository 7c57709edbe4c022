-- An agent's steps that take a deploy from the new store to the old one, and finish it. See spec/deploy.pml.

-- name: is_known
SELECT to_regclass(${moveName} || '.offered_deploy') IS NOT NULL AND to_regproc(${codeName} || '.replay_deploy') IS NOT NULL

-- name: offer
-- The store stays shut from here on, however its holder ends.
WITH offered AS (INSERT INTO ${move}.offered_deploy (id) VALUES (?::uuid) ON CONFLICT DO NOTHING RETURNING id)
SELECT ${code}.turn_gate() FROM offered

-- name: is_still_held
-- Asked once the offer has committed. If so, nobody has written since the deploy began.
SELECT CASE WHEN extract(epoch FROM pg_postmaster_start_time())::text = ? THEN pg_xact_status(?::xid8) = 'in progress' END IS TRUE
   AND EXISTS (SELECT FROM ${move}.offered_deploy WHERE id = ?::uuid)

-- name: note
WITH noted AS (UPDATE ${move}.offered_deploy SET record = ? WHERE id = ?::uuid RETURNING id)
SELECT EXISTS (TABLE noted) OR EXISTS (SELECT FROM ${move}.deploys WHERE id = ?::uuid)

-- name: is_offered
SELECT EXISTS (TABLE ${move}.offered_deploy)

-- name: offered
SELECT id, record FROM ${move}.offered_deploy

-- name: outlast_holder
SELECT pg_advisory_xact_lock_shared(${structureLock})

-- name: withdraw
DELETE FROM ${move}.offered_deploy WHERE id = ?::uuid AND record IS NULL RETURNING id

-- name: claim
-- It waits for a landing of the same deploy. If that has not landed, and this commits with no record, it never will.
INSERT INTO ${move}.deploys VALUES (?::uuid) ON CONFLICT DO NOTHING RETURNING id

-- name: decide
-- It always writes, so that its commit waits for the disk and the standbys.
INSERT INTO ${move}.deploys AS d VALUES (?::uuid) ON CONFLICT (id) DO UPDATE SET follows = d.follows RETURNING record

-- name: following
SELECT record FROM ${move}.deploys WHERE follows = ?

-- name: lock
-- Our own calls take the structure lock before any table.
SET LOCAL lock_timeout = '5s';
SELECT pg_advisory_xact_lock(${structureLock});
SELECT FROM ${state}.state FOR UPDATE

-- name: enter_as_mirror
SELECT ${code}.enter_as_mirror(0, ARRAY(SELECT jsonb_array_elements_text(?::jsonb -> 'stamps')::bigint))

-- name: prepare_replay
SELECT ${code}.lock_for_deploy('5s', false), ${code}.require_fit_to_deploy()

-- name: in_flight
-- A page of a closed store's outbox. The entries of a database that was put back may be writes that a later version only hides.
SELECT array_agg(ROW(k1, k2)::${code}.key)::text AS keys, array_agg(epoch)::text AS epochs, array_agg(counter)::text AS counters
FROM (SELECT * FROM ${move}.outbox LIMIT 5000) page
WHERE NOT EXISTS (SELECT FROM ${code}.valid_fences WHERE authority)
  AND NOT EXISTS (SELECT FROM ${state}.unfenced WHERE parts = ${code}.parts_of(ROW(k1, k2)))
HAVING count(*) > 0

-- name: lacks_any
SELECT EXISTS (SELECT FROM ${code}.lacking_among(0, ?, ?, ?))

-- name: standing
SELECT EXISTS (SELECT FROM ${move}.offered_deploy WHERE id = asked) AS is_offered, EXISTS (SELECT FROM ${code}.deploy WHERE id = asked) AS has_committed,
       EXISTS (SELECT FROM ${code}.valid_fences WHERE authority) OR EXISTS (TABLE ${move}.outbox) AS has_own_writes
FROM (SELECT ?::uuid) a(asked)

-- name: note_lost
-- As for any commit that is rolled forward, whose NOTIFYs are gone.
SELECT nextval(${moveName} || '.gaps')

-- name: forget_keys
-- Of tables that have gone, or whose rows now have other keys. Both stores forget the same.
DELETE FROM ${state}.versions WHERE k1 = ANY (${forgotten});
DO $switchback$ BEGIN
  IF EXISTS (SELECT FROM ${move}.ranges WHERE ARRAY[after[1], upto[1], copied_to[1], verified_to[1]] && ${forgotten}) THEN
    WITH earlier AS (DELETE FROM ${move}.ranges RETURNING *)
    INSERT INTO ${move}.ranges (link, id, copied, copied_records) SELECT link, max(id) + 1, bool_and(copied), sum(copied_records) FROM earlier GROUP BY link;
  END IF;
END $switchback$;

-- name: drop_unwanted_indexes
-- A reader may keep one until the next deploy, or the end of the move.
DO $switchback$
DECLARE
  _index record;
BEGIN
  FOR _index IN SELECT indexrelid::regclass AS id, indrelid::regclass AS holder FROM pg_index JOIN pg_class c ON c.oid = indexrelid
                WHERE starts_with(relname, ${prefix})
                  AND NOT EXISTS (SELECT FROM unnest(${wanted}) name WHERE to_regclass(name) = indexrelid) LOOP
    BEGIN
      EXECUTE format('LOCK ONLY %s NOWAIT; DROP INDEX %s', _index.holder, _index.id);
    EXCEPTION WHEN lock_not_available OR wrong_object_type THEN
      NULL;
    END;
  END LOOP;
END $switchback$;

-- name: after_arming
-- Our triggers were off, and the deploy was watched in their place. A readmit must not go by keys that were noted before it.
DELETE FROM ${state}.partition_marks;
DELETE FROM ${move}.agreed_copies WHERE partition IS NULL;
DELETE FROM ${code}.loads_presumed;
UPDATE ${state}.trigger_marks SET bypassed = false, mark = ${code}.capture_mark(to_regclass(relation));
SELECT ${code}.mark_new_partitions();
SELECT ${code}.break_journal(link) FROM ${move}.links;

-- name: in_new_store
-- It has the rules that the deploy made, so contract must not add them. What the move made here goes if that is removed.
SELECT ${code}.give_keys();
INSERT INTO ${code}.carried
SELECT holder, 'constraint', conname, ${number} FROM unnest(${ruledTables}, ${lateRules}) r(holder, name)
JOIN pg_constraint ON conrelid = to_regclass(holder) AND conname = (parse_ident(name))[1] ON CONFLICT DO NOTHING;
UPDATE ${move}.move SET objects = coalesce((
  SELECT jsonb_agg(made ORDER BY n) FROM jsonb_array_elements(${objects}) WITH ORDINALITY o(made, n)
  WHERE objects @> jsonb_build_array(made) OR concat(made ->> 'type', ':', made ->> 'identity') = ANY (${redefined}) AND made ->> 'identity' <> 'public'), '[]');
DELETE FROM ${move}.offered_deploy;

-- name: keep
INSERT INTO ${move}.deploys VALUES (?::uuid, ?, ?) ON CONFLICT (id) DO UPDATE SET follows = excluded.follows, record = excluded.record RETURNING id

-- name: unguarded_triggers
-- Such a one uses a table that does not move, and would fire in both stores.
SELECT identity FROM pg_trigger g, pg_identify_object(g.tableoid, g.oid, 0)
WHERE concat(type, ':', identity) = ANY (?) AND tgrelid IN (SELECT oid FROM pg_class WHERE relkind IN ('r', 'p'))
  AND strpos(pg_get_triggerdef(g.oid), 'switchback.landing') = 0
