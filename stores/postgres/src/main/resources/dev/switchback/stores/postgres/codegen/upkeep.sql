-- Keeping our own tables from growing with the length of a window.

-- name: collect_tombstones
-- A tombstone keeps a copy from bringing its record back, and the record's next version above its last.
-- That one will have the fence's epoch, so a tombstone of an earlier epoch has no part in it.
CREATE FUNCTION ${code}.spent(_keys ${code}.key[]) RETURNS tid[] LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
  RETURN ARRAY(SELECT v.ctid FROM unnest(_keys) k, LATERAL (SELECT t.ctid, t.epoch FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v
               WHERE (SELECT true FROM ${root} t WHERE ${rootMatches}) IS NULL
                 AND v.epoch < (SELECT f.epoch FROM ${state}.fences f WHERE f.slice = ${sliceOfK}));
END $switchback$;

-- Gives the last key that it passed, or null at the end.
CREATE FUNCTION ${code}.collect_tombstones(_from text[], _size integer) RETURNS text[] LANGUAGE plpgsql ${pinned} SET lock_timeout = '20ms' AS $switchback$
#variable_conflict use_column
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _after ${code}.key := (${code}.keys_of(_from))[1];
  _upto ${code}.key;
  _keys ${code}.key[];
  _spent ${code}.key[];
BEGIN
  PERFORM ${code}.epochs();
  IF EXISTS (SELECT FROM ${state}.mirror) AND (SELECT bool_and(copied) FROM ${state}.ranges) IS NOT TRUE THEN
    RETURN NULL;
  END IF;
  _keys := ARRAY(SELECT ROW(${keyNames})::${code}.key FROM (${versionsAfter}) v);
  _spent := ARRAY(SELECT ROW(${keyNames})::${code}.key FROM ${state}.versions WHERE ctid = ANY (ARRAY(SELECT unnest(${code}.spent(_keys)))));
  IF _spent <> '{}' THEN
    -- A writer that has read a tombstone's counter must not find another writer's equal counter in its place.
    PERFORM pg_advisory_xact_lock(${fenceLock}), set_config('synchronous_commit', 'off', true);
    -- Once an index has the delete, its own tombstone refuses late writes. Until then the delete needs its version.
    -- Until a checkpoint has passed it, a restart of the index may have it sent again.
    IF to_regnamespace(${feedName}) IS NOT NULL THEN
      _spent := ARRAY(SELECT ROW(k.*)::${code}.key FROM unnest(_spent) k WHERE NOT EXISTS (
        SELECT FROM ${feed}.checkpoints l
        WHERE l.horizon IS NULL
           OR EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} AND age(t.xmin) <= age(l.horizon) OFFSET 0)
           OR EXISTS (SELECT FROM ${feed}.outbox t WHERE t.layout = l.layout AND ${versionMatches} OFFSET 0)
           OR EXISTS (SELECT FROM ${feed}.misfits t WHERE t.layout = l.layout AND ${versionMatches} OFFSET 0)));
    END IF;
    DELETE FROM ${state}.versions WHERE ctid = ANY (ARRAY(SELECT unnest(${code}.spent(_spent))));
  END IF;
  RETURN ${code}.parts_of(_keys[_size]);
END $switchback$;

-- name: thin_outbox
-- A courier sends a record as it is now, so one entry says as much as many, but for which transactions wrote it.
-- One stays for each spelling of a key, since an index may have a document under each.
DELETE FROM ${outbox} WHERE ctid = ANY (ARRAY(
  SELECT ctid FROM ${outbox} WHERE ctid = ANY (ARRAY(
    SELECT place FROM (SELECT ctid AS place, row_number() OVER (PARTITION BY ROW(${keyNames})::text COLLATE "C" ORDER BY epoch DESC, counter DESC) AS age
                       FROM ${outbox} WHERE ${ofReceiver}) e WHERE age > 1 LIMIT 1000000))
  FOR UPDATE SKIP LOCKED))
