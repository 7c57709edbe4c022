-- What runs after plain SQL has written a table: the fence, the versions, and the mirror or a move's outbox.
--
-- One statement can write tables of both layouts (WITH ... INSERT), and its AFTER triggers then fire in any order.
-- The setting named in ${newWritten} lets each of them know: it is 'pending' from before a statement writes a new
-- table, 'done' after, and is cleared before the next statement on an old one. A statement that a trigger or a foreign
-- key runs sets ${newWrittenDepth} instead, which only the statements that it sets off in turn take notice of.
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

-- name: function
CREATE FUNCTION ${code}.${function}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
#variable_conflict use_column
DECLARE
  _keys ${code}.key[];
  _noted ${code}.key[];
  _batches refcursor;
  _old_side boolean;
  _from_new boolean;
  _ignored text;
BEGIN
${oneRow}
${collect}
  IF _batches IS NOT NULL THEN
    _keys := coalesce(${code}.next_batch(_batches), '{}');
  END IF;
${noting}
${decide}
  WHILE _keys <> '{}' LOOP
${each}
    _keys := ${code}.next_batch(_batches);
  END LOOP;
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

-- name: mirror
    IF _from_new THEN
      _ignored := ${code}.new_layout_written(_keys);
    ELSE
      _ignored := ${code}.old_layout_written(_keys);
    END IF;

-- name: one_row
-- The commonest statement of all. One query does the work of all those below, and leaves any unusual case to them.
  IF TG_OP = 'UPDATE' AND current_setting('transaction_isolation') = 'read committed' AND (${withNewTables}) IS NOT TRUE THEN
    DECLARE
      _locked boolean := pg_advisory_xact_lock_shared(${fenceLock}) IS NOT NULL;
      _found record;
      k ${code}.key;
    BEGIN
      SELECT ${newKey} AS _key, f.epoch AS _epoch, f.open AND ${changesOldSide} AS _old_side${rowIdentity} INTO _found
      FROM (SELECT * FROM ${oldRows} t LIMIT 1) o, (SELECT * FROM ${newRows} t LIMIT 1) n,
           LATERAL (SELECT (${newKey}).*) k, LATERAL (SELECT epoch, open FROM ${state}.fences WHERE slice = ${sliceOfK} OFFSET 0) f
      WHERE ${sameIdentity} AND (${keyOfK}) IS NOT NULL AND NOT EXISTS (SELECT FROM old_rows OFFSET 1) AND NOT (${unadmitted});
      IF FOUND THEN
        k := _found._key;
        _old_side := _found._old_side;
${noteOldSide}
        INSERT INTO ${state}.versions AS v VALUES (${keyOfK}, _found._epoch, 1, ${mirror})
        ${onConflict};
        IF NOT ${mirrorsRowAlone} THEN
          _ignored := ${code}.mirror_one(k, ${loadOld});
        END IF;
        RETURN NULL;
      END IF;
    END;
  END IF;

-- name: with_new_tables
current_setting(${newWritten}, true) <> '' OR pg_trigger_depth() > nullif(current_setting(${newWrittenDepth}, true), '')::integer

-- name: note_old_side
    IF _old_side AND ${nameGoes} THEN
      _ignored := setval(${oldWrittenAt}, (extract(epoch FROM clock_timestamp()) * 1000)::bigint);
    END IF;

-- name: old_table
  IF _keys = '{}' THEN
    RETURN NULL;
  END IF;
  IF ${code}.enter() THEN
${keyChangeCheck}
    IF TG_OP = 'INSERT' THEN
      _old_side := current_setting('switchback.filled', true) IS DISTINCT FROM 'yes' AND ${insertedOld};
      _ignored := set_config('switchback.filled', '', true);
    ELSIF TG_OP = 'UPDATE' THEN
      _old_side := ${updatedOld};
    ELSE
      _old_side := ${deletedOld};
    END IF;
    _from_new := ${withNewTables};
    IF _from_new AND _old_side THEN
      PERFORM ${code}.refuse_both_layouts();
    END IF;
${noteOldSide}
  END IF;

-- name: inserts_old_only
EXISTS (SELECT FROM ${newRows} t WHERE ${given})

-- name: updates_old_only
EXISTS (SELECT ROW(${identity}, ${oldOnly})::text FROM ${newRows} t EXCEPT SELECT ROW(${identity}, ${oldOnly})::text FROM ${oldRows} t)

-- name: of_kept_record
-- Rows that went with their record were not written for their own sake.
EXISTS (SELECT FROM (${keys}) k, LATERAL (SELECT FROM ${root} t WHERE ${rootMatches} OFFSET 0) kept)

-- name: new_table
  _ignored := set_config(${newWrittenDepth}, '', true);
  IF current_setting(${newWritten}, true) = 'pending' THEN
    _ignored := set_config(${newWritten}, 'done', true);
  END IF;
  IF _keys = '{}' THEN
    RETURN NULL;
  END IF;
  _from_new := ${code}.enter();
  IF _from_new THEN
${keyChangeCheck}
  -- If no statement named this table, a foreign key's action wrote it. The old layout then still decides what it holds.
  ELSIF pg_trigger_depth() > 1 OR current_setting(${newWritten}, true) <> '' THEN
    PERFORM ${code}.refuse_closed(TG_TABLE_NAME);
  END IF;

-- name: key_change_check
    IF TG_OP = 'UPDATE' THEN
      IF EXISTS (SELECT ${identity} FROM ${oldRows} t EXCEPT SELECT ${identity} FROM ${newRows} t) THEN
        PERFORM ${code}.require_no_delete_action(${mirrored});
      END IF;
    END IF;
