-- The ids that the new store of a removed move gave out. The old sequence goes on from where it was, and must step over them one day.

-- name: note_caps
-- Before the move's caps are lifted.
SELECT set_config('switchback.caps', ARRAY(SELECT (SELECT seqmax FROM pg_sequence WHERE seqrelid = to_regclass(name)) FROM unnest(${sequences}) name)::text, true);

-- name: keep
-- The cap stays, so that with no agent running the sequence stops sooner than give out an id again.
-- By now each shard has been told what the others know of the new store.
DO $switchback$
DECLARE
  _s record;
BEGIN
  FOR _s IN
    SELECT seqrelid::regclass AS id, name, cap, seqmax, seqtypid, given,
           least(place + (cap - place) / 2, greatest(cap - 1000000::numeric * seqincrement, seqmin)) AS due,
           given + CASE WHEN keeps_distance THEN least(greatest(place, 0), greatest(most - given, 0) / 2) ELSE 0 END AS resume
    FROM ${move}.move m,
         ROWS FROM (json_to_recordset(coalesce(obj_description(m.tableoid, 'pg_class'), m.structures)::json -> 'sequences') AS (name text, floor bigint, "limit" bigint, keeps_distance boolean,
                    changes_hands boolean),
                    unnest(current_setting('switchback.caps')::bigint[])) WITH ORDINALITY s(name, floor, most, keeps_distance, changes_hands, cap, n)
         JOIN pg_sequence ON seqrelid = to_regclass(name),
         LATERAL (SELECT coalesce(pg_sequence_last_value(seqrelid), seqstart) AS place) own,
         LATERAL (SELECT max(greatest(noted, cap)) AS given FROM ${move}.links, coalesce(peer_sequences[1][n], peer_sequences[n]) noted
                  WHERE noted IS NOT NULL) known
    WHERE place >= floor AND given IS NOT NULL AND changes_hands IS NOT TRUE
  LOOP
${createSkips}
    UPDATE ${state}.skips k SET given = greatest(k.given, _s.given), resume = greatest(k.resume, _s.resume) WHERE ${sequenceOfK} = _s.id;
    IF NOT FOUND AND _s.seqmax > _s.given THEN
      INSERT INTO ${state}.skips SELECT _s.name, _s.id, _s.cap, _s.given, _s.due, _s.resume, nullif(_s.seqmax, ${typeMax}) FROM pg_type t WHERE t.oid = _s.seqtypid;
      EXECUTE format('ALTER SEQUENCE %s MAXVALUE %s', _s.id, _s.cap);
    END IF;
  END LOOP;
END $switchback$;

-- name: create
    CREATE TABLE IF NOT EXISTS ${state}.skips (
      name text PRIMARY KEY,
      id oid NOT NULL,           -- finds it once it has been renamed
      cap bigint NOT NULL,       -- the last value before those to skip
      given bigint NOT NULL,     -- the last of them
      due bigint NOT NULL,       -- it skips once it has come this far
      resume bigint NOT NULL,
      own_max bigint);           -- its MAXVALUE, unless that was its type's

-- name: sequence_of_k
coalesce(to_regclass(k.name), (SELECT seqrelid::regclass FROM pg_sequence WHERE seqrelid = k.id))

-- name: type_max
(2::numeric ^ (8 * t.typlen - 1) - 1)::bigint

-- name: find
SELECT k.cap, k.given, CASE WHEN seqmax = k.cap THEN coalesce(k.own_max, ${typeMax}) ELSE seqmax END AS max
FROM ${state}.skips k JOIN pg_sequence ON seqrelid = ${sequenceOfK} JOIN pg_type t ON t.oid = seqtypid WHERE seqrelid = ?::regclass

-- name: is_due
-- During a move the sequence stays below the new store's block, which lies above these ids.
pg_sequence_last_value(seqrelid) >= k.due AND to_regnamespace(${moveName}) IS NULL

-- name: patience_millis
-- No row if none is due. Altering a sequence waits for the transactions that drew from it, and holds up the others meanwhile.
SELECT CASE WHEN pg_sequence_last_value(seqrelid) < k.due + (k.cap - k.due) / 2 THEN 25 ELSE 800 END
FROM ${state}.skips k JOIN pg_sequence ON seqrelid = ${sequenceOfK} WHERE ${isDue} ORDER BY 1 DESC LIMIT 1

-- name: end
DO $switchback_end$
DECLARE
  _s record;
BEGIN
  IF to_regclass(${skipsName}) IS NULL THEN
    RETURN;
  END IF;
  FOR _s IN DELETE FROM ${state}.skips k USING pg_sequence WHERE seqrelid = ${sequenceOfK} AND ${ends}
            RETURNING seqrelid::regclass AS id, seqincrement AS step, seqmax, k.cap, k.resume, k.own_max LOOP
    -- This also keeps nextval out between our read and our write.
    EXECUTE format('ALTER SEQUENCE %s %s', _s.id, coalesce('MAXVALUE ' || CASE WHEN _s.seqmax = _s.cap THEN _s.own_max ELSE _s.seqmax END, 'NO MAXVALUE'));
    IF ${jumps} THEN
      EXECUTE format(${advance}, _s.id, _s.resume, _s.step);
    END IF;
  END LOOP;
END $switchback_end$;

-- name: advance
-- For format(), of a sequence, a value and its increment. In whole steps, so that a shard keeps to its own share of the values.
'SELECT setval(%L, last_value + (%s - last_value + %3$s - 1) / %3$s * %3$s) FROM %1$s WHERE (last_value, is_called) < (%2$s, true)'
