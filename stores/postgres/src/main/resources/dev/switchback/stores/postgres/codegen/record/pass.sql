-- The progress of a pass over all keys: ranges, rounds and the verdict. A split, a link and an index each keep it in
-- tables of their own. `ranges` tile the keys as (after, upto], `rounds` has a row for the whole, and `own` picks the
-- rows of one link or layout in both. `progress` is the pass: copied or verified.

-- name: cut_keys
-- An estimate of the number of records, and keys that cut them into even ranges. The last bound is the last key.
CREATE FUNCTION ${code}.cut_keys(OUT _records bigint, OUT _bounds ${code}.key[]) LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _percent float8 := least(100, 100.0 * 256 * 8192 / greatest(${bytes}, 1));
  _sample ${code}.key[];
  _last ${code}.key;
BEGIN
  _sample := ${sampledKeys};
  _records := cardinality(_sample) * 100 / _percent;
  _last := ${lastKey};
  _bounds := ARRAY(
    SELECT DISTINCT bound FROM (
      SELECT _sample[cardinality(_sample) * i / parts] FROM least(64, _records / 1000) parts, generate_series(1, parts - 1) i
      UNION ALL SELECT _last) b(bound)
    WHERE (bound).k1 IS NOT NULL ORDER BY 1);
END $switchback$;

-- name: survey
SELECT c._records AS estimate,
       to_json(ARRAY(SELECT to_json(${code}.parts_of(bound)) FROM (SELECT unnest(c._bounds) AS bound) b)) AS cuts
FROM ${code}.cut_keys() c

-- name: divide
  -- Whatever lies past the last bound was written since mirroring began, so that range needs no copy.
  INSERT INTO ${ranges} (${ownerColumn}id, after, upto, copied)
  SELECT ${ownerValue}n, lag(bound) OVER (ORDER BY n), bound, bound IS NULL
  FROM (SELECT n, nullif(ARRAY(SELECT json_array_elements_text(_bounds -> n - 1)), '{}') AS bound
        FROM generate_series(1, json_array_length(_bounds) + 1) n) b;
  UPDATE ${rounds} SET total_records = _records WHERE ${own};

-- name: due
-- A restore can take the copy back under a round of verification, which must not then go ahead of it.
${ranges} WHERE ${own} AND NOT ${progress} AND (copied OR '${progress}' = 'copied')

-- name: unfinished
SELECT r.id, coalesce(r.${progress}_to, r.after) AS "from", r.upto, r.${progress}_records AS done, l.round,
       ${readmit} AS readmit
FROM (SELECT * FROM ${due}) r, (SELECT * FROM ${rounds} WHERE ${own}) l
WHERE NOT ${reconciling} ORDER BY r.id

-- name: claim
  -- For a chunk that is one transaction. The row's lock is its claim, against streams and other agents alike.
  SELECT * INTO _range FROM ${due} ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
  IF NOT FOUND THEN
    RETURN -1;
  END IF;
  _id := _range.id;
  _from := coalesce(_range.${progress}_to, _range.after);

-- name: advance
-- Only if the range is still where the chunk found it.
  UPDATE ${ranges}
  SET ${progress}_to = _ends, ${progress} = _ends IS NOT DISTINCT FROM upto,
      ${progress}_records = ${progress}_records + _passed ${chunk}
  WHERE ${own} AND id = _id AND NOT ${progress} AND coalesce(${progress}_to, after) IS NOT DISTINCT FROM _from

-- name: restart_round
UPDATE ${ranges} SET verified_to = NULL, verified = false, verified_records = 0 WHERE ${own};

-- name: end_last_range
-- What has been inserted since the last round gets a range with an end.
    DECLARE
      _open ${ranges} := (SELECT r FROM ${ranges} r WHERE ${own} AND upto IS NULL);
      _last ${code}.key :=
        ${lastKey};
    BEGIN
      IF _open.copied AND _last.k1 IS NOT NULL
         AND (_open.after IS NULL OR _last > (${code}.keys_of(_open.after))[1]) THEN
        UPDATE ${ranges} SET upto = ${code}.parts_of(_last) WHERE ${own} AND id = _open.id;
        INSERT INTO ${ranges} (${ownerColumn}id, after, copied)
        VALUES (${ownerValue}_open.id + 1, ${code}.parts_of(_last), true);
      END IF;
    END;

-- name: finish_round
-- The verdict is given only if the verified ranges join up from one infinity to the other.
  PERFORM FROM ${rounds} WHERE ${own} FOR UPDATE;
  UPDATE ${rounds} SET verified_round = round, ${verdict}
  WHERE ${own} AND ${meant} AND verified_round < round AND (
    SELECT bool_and(verified AND verified_to IS NOT DISTINCT FROM upto AND after IS NOT DISTINCT FROM previous)
           AND count(*) FILTER (WHERE upto IS NULL) = 1
    FROM (SELECT *, lag(upto) OVER (ORDER BY id) AS previous FROM ${ranges} WHERE ${own}) r);

-- name: totals
SELECT bool_and(copied) AS copied, sum(copied_records) AS copied_records, sum(verified_records) AS verified_records
FROM ${ranges} WHERE ${own}
