-- Raises a group's block that lies lower than its columns call for. The new store goes first, so the two never overlap.

-- name: is_tight
-- In the old store. One with this little room is not on loan.
SELECT EXISTS (SELECT FROM pg_sequence WHERE seqrelid = to_regclass(${literal}) AND seqmax = ${start} - 1
                 AND seqmax - coalesce(pg_sequence_last_value(seqrelid), seqstart) < 100000000)

-- name: own_max
SELECT seqmax FROM pg_sequence WHERE seqrelid = ${literal}::regclass

-- name: hold
-- This changes nothing, but keeps nextval out, and has every session forget the values that it has cached.
SET LOCAL lock_timeout = '200ms';
ALTER SEQUENCE ${name} MAXVALUE ${ownMax}

-- name: raise_cap
-- The design lifts only its own cap at the end, so this one is noted as a skip.
SET LOCAL lock_timeout = '200ms';
${createSkips}
DO $switchback$ BEGIN
  INSERT INTO ${state}.skips
  SELECT ${literal}, seqrelid, ${raised} - 1, ${raised}, ${raised} / 2, ${raised}, nullif(${ownMax}, ${typeMax})
  FROM pg_sequence JOIN pg_type t ON t.oid = seqtypid WHERE seqrelid = ${literal}::regclass AND seqmax = ${start} - 1
  ON CONFLICT DO NOTHING;
  IF FOUND THEN
    ALTER SEQUENCE ${name} MAXVALUE ${cap};
    PERFORM setval(${literal}, ${given}) WHERE ${given} >= ${start};
    -- So that a new store which is restored, or made afresh, goes on up there too.
    PERFORM ${code}.note_sequences(0, ARRAY(SELECT CASE name WHEN ${literal} THEN ${raised}::bigint END FROM ${code}.blocks() ORDER BY n));
  END IF;
END $switchback$;
