-- What runs after plain SQL has written a table: the fence, the versions, and the mirror or a move's outbox. pending.sql says when the mirror runs.
--
-- Only keys are taken from the transition tables. Their rows may be out of date, since a trigger of the user's may have written again.

-- name: next_batch
CREATE FUNCTION ${code}.next_batch(_batches refcursor) RETURNS ${code}.key[] LANGUAGE plpgsql STRICT AS $switchback$
DECLARE
  _keys ${code}.key[];
BEGIN
  FETCH _batches INTO _keys;
  IF NOT FOUND THEN
    CLOSE _batches;
  END IF;
  RETURN _keys;
END $switchback$;

-- name: lock_roots_first
-- A writer of the root holds that row before its trigger takes the version row. A writer of a further table must take the two in the
-- same order, or it would deadlock when it went on to the root. A root that was renamed must not fail its write.
-- Nor does it wait for those who only share the root: two of them would each wait for the other.
CREATE FUNCTION ${code}.lock_roots_first(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
#variable_conflict use_column
DECLARE
  k ${code}.key;
BEGIN
  IF ${rootKeyNames} <@ ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = to_regclass(${rootName})) THEN
    FOREACH k IN ARRAY _keys LOOP
      PERFORM FROM ${root} t WHERE ${matches} FOR NO KEY UPDATE SKIP LOCKED;
      CONTINUE WHEN FOUND;
      PERFORM FROM ${root} t WHERE ${matches} FOR SHARE SKIP LOCKED;
      CONTINUE WHEN FOUND;
      PERFORM FROM ${root} t WHERE ${matches} FOR NO KEY UPDATE;
    END LOOP;
  END IF;
END $switchback$;

-- name: function
CREATE FUNCTION ${code}.${function}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
#variable_conflict use_column
DECLARE
  _keys ${code}.key[];
  _noted ${code}.key[];
  _batches refcursor;
  _old_side boolean;
  _side text;
  _named boolean;
  _alone boolean;
  _wrote_much boolean;
  _ignored text := ${code}.note_writer();
BEGIN
${ending}
${byRows}
${noteUpdate}
${oneRow}
${collect}
  IF _batches IS NOT NULL THEN
    _keys := coalesce(${code}.next_batch(_batches), '{}');
  END IF;
${noting}
${decide}
  WHILE _keys <> '{}' LOOP
${lockRoots}
${each}
    _keys := ${code}.next_batch(_batches);
  END LOOP;
${mirrorNoted}
  RETURN NULL;
END $switchback$;

-- name: by_event
  IF TG_OP = 'INSERT' THEN
${insert}
  ELSIF TG_OP = 'UPDATE' THEN
${update}
  ELSE
${delete}
  END IF;

-- name: collect
${requireOwnShard}
    _keys := CASE WHEN NOT EXISTS (SELECT FROM ${rows} t OFFSET ${most}) THEN ARRAY(SELECT ROW(${keyNames})::${code}.key FROM (${first}) k) END;
    IF _keys IS NULL THEN
      OPEN _batches NO SCROLL FOR ${batches};
    END IF;

-- name: noting
  IF ${unadmitted} THEN
${statements}
  END IF;

-- name: only_layout
    _ignored := ${code}.enter();
    _ignored := ${code}.bump(_keys, 1);

-- name: ending
  _named := ${named};
  _alone := concat(current_setting(${underWay}, true), current_setting(${lastNote}, true)) = '';

-- name: row_is_named
-- No trigger has seen the statement of a lone row begin, so that counts as naming its table. But a cascade's rows may
-- be taken for strays (moved_rows.sql).
TG_NAME <> 'switchback_moved_stray_delete'
    OR strpos(concat(current_setting(${underWay}, true)), concat(TG_OP, pg_trigger_depth() + 1, ')')) = 0

-- name: mirror
    IF _side IN ('new', 'action') THEN
      _ignored := ${code}.new_layout_written(_keys, _mirror => _alone);
    ELSIF _alone THEN
      _ignored := ${code}.old_layout_written(_keys, _may_postpone => true);
    ELSE
      _ignored := ${code}.bump(_keys, 1);
    END IF;
    IF NOT _alone THEN
      _ignored := ${code}.note(_keys, _side);
      -- A row that leaves its partition may yet turn out to have changed its key.
      IF _named AND _side IN ('old', 'new') AND NOT starts_with(TG_NAME, 'switchback_moved_') THEN
        _ignored := ${code}.mirror_ahead(_keys, _side);
      END IF;
    END IF;

-- name: one_row
-- The commonest statement of all. One query does the work of all those below, and leaves any unusual case to them.
  IF TG_OP = 'UPDATE' AND current_setting('transaction_isolation') = 'read committed' AND _alone THEN
    DECLARE
      _locked boolean := pg_advisory_xact_lock_shared(${fenceLock}) IS NOT NULL;
      _found record;
      k ${code}.key;
    BEGIN
      SELECT ${newKey} AS _key, f.epoch AS _epoch, f.open AND ${changesOldSide} AS _old_side INTO _found
      FROM (SELECT * FROM ${oldRows} t LIMIT 1) o, (SELECT * FROM ${newRows} t LIMIT 1) n,
           LATERAL (SELECT (${newKey}).*) k, LATERAL (SELECT epoch, open FROM ${state}.fences WHERE slice = ${sliceOfK} OFFSET 0) f
      WHERE ${sameIdentity} AND (${keyOfK}) IS NOT NULL AND NOT EXISTS (SELECT FROM old_rows OFFSET 1) AND NOT (${unadmitted});
      IF FOUND THEN
${checkAtOnce}
        k := _found._key;
        _old_side := _found._old_side;
${noteOldSide}
${lockRoot}
        INSERT INTO ${state}.versions AS v VALUES (${keyOfK}, _found._epoch, 1, ${mirror})
        ${onConflict};
        _ignored := ${code}.mirror_one(k, ${loadOld}, true);
${mirrorNoted}
        RETURN NULL;
      END IF;
    END;
  END IF;

-- name: note_old_side
    IF _old_side AND ${nameGoes} THEN
      _ignored := setval(${oldWrittenAt}, (extract(epoch FROM clock_timestamp()) * 1000)::bigint);
    END IF;

-- name: old_table
  _side := 'shared';
  IF _keys <> '{}' AND ${code}.enter() THEN
${keyChangeCheck}
    IF TG_OP = 'INSERT' THEN
      _old_side := ${insertedOld};
    ELSIF TG_OP = 'UPDATE' THEN
      _old_side := ${updatedOld};
    ELSE
      _old_side := ${deletedOld};
    END IF;
    IF _old_side THEN
      _side := 'old';
    END IF;
${noteOldSide}
  END IF;

-- name: gave_old_only
current_setting(${oldOnlyGiven}, true) = 'yes'

-- name: inserts_old_only
EXISTS (SELECT FROM ${newRows} t WHERE ${given})

-- name: updates_old_only
EXISTS (SELECT ROW(${identity}, ${oldOnly})::text FROM ${newRows} t EXCEPT SELECT ROW(${identity}, ${oldOnly})::text FROM ${oldRows} t)

-- name: of_kept_record
-- Rows that went with their record were not written for their own sake.
EXISTS (SELECT FROM (${keys}) k, LATERAL (SELECT FROM ${root} t WHERE ${rootMatches} OFFSET 0) kept)

-- name: new_table
  IF _keys = '{}' THEN
    NULL;
  ELSIF ${code}.enter() THEN
${keyChangeCheck}
    -- A table that waits for its name is out of the application's sight, so its keys decide nothing.
    _side := CASE WHEN _named THEN 'new' WHEN ${waits} THEN 'shared' ELSE 'action' END;
  _old_side := _named;
  ${noteOldSide}
  ELSIF _named THEN
    PERFORM ${code}.refuse_closed(TG_TABLE_NAME);
  ELSE
    -- The old layout still decides what this table holds.
    _side := 'shared';
  END IF;

-- name: key_change_check
    IF TG_OP = 'UPDATE' THEN
      IF EXISTS (SELECT ${identity} FROM ${oldRows} t EXCEPT SELECT ${identity} FROM ${newRows} t) THEN
        PERFORM ${code}.require_no_delete_action(${mirrored});
      END IF;
    ELSIF TG_LEVEL = 'ROW' AND ${code}.ends_a_move(TG_NAME, TG_RELID) THEN
      PERFORM ${code}.require_no_delete_action(${mirrored});
    END IF;
