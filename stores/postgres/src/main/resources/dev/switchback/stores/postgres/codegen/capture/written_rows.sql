-- The first try of written.sql's function where rows map one to one: each row goes through mirror_row.sql.

-- name: block
  IF (_alone OR concat(current_setting(${lastNote}, true)) = '' AND ${code}.only_old_under_way())
     AND NOT starts_with(TG_NAME, 'switchback_moved_') THEN
    _ignored := pg_advisory_xact_lock_shared(${fenceLock});
${checkAtOnce}
    DECLARE
      _at ${addressType};
      _row record;
      _entered boolean := current_setting('transaction_isolation') = 'read committed';
      _mirrored boolean := true;
    BEGIN
${findTheOnly}
      IF FOUND THEN
        _entered := _entered OR ${code}.enter() IS NOT NULL;
        _mirrored := ${function}(_at, TG_OP <> 'INSERT', TG_OP <> 'DELETE', true, TG_OP);
      ELSE
${findAll}
        LOOP
          FETCH _batches INTO _row;
          EXIT WHEN NOT FOUND;
          _entered := _entered OR ${code}.enter() IS NOT NULL;
          _mirrored := _row._admitted AND ${function}(_row._address, _row._before, _row._after, _row._first, TG_OP);
          EXIT WHEN NOT _mirrored;
        END LOOP;
        CLOSE _batches;
      END IF;
      -- A note shows that the storing has set off more writes.
      IF _mirrored AND concat(current_setting(${lastNote}, true)) = '' THEN
        RETURN NULL;
      END IF;
      RAISE check_violation;
    EXCEPTION WHEN ${dataErrors} THEN
      _batches := NULL;
    END;
  END IF;

-- name: the_only
      SELECT ${address} INTO _at FROM (SELECT * FROM ${rows} t LIMIT 1) t
      WHERE NOT EXISTS (SELECT FROM ${rows} t OFFSET 1) AND NOT (${unadmitted})${andIsPlaced};

-- name: and_stays
 AND record_image_eq(ROW(${address}), (SELECT ROW(${address}) FROM ${newRows} t LIMIT 1))

-- name: all
-- Records come in the order in which writers take version rows. Within each, rows that have gone give up their unique
-- values first, and the latest of those goes first, since it may refer to the others.
${requireOwnShard}
      OPEN _batches NO SCROLL FOR
      SELECT ROW(${parts})::${addressType} AS _address, bool_or(NOT is_new) AS _before, bool_or(is_new) AS _after,
             row_number() OVER in_record = 1 AS _first, NOT (${unadmitted}) AS _admitted
      FROM (${aged}) written(${parts}, is_new) GROUP BY ${parts}
      WINDOW in_record AS (PARTITION BY ${keyParts} ORDER BY bool_or(is_new), ${order})
      ORDER BY ${keyParts}, bool_or(is_new), ${order};
