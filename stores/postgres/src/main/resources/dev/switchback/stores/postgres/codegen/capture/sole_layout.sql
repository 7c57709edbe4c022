-- The triggers of a dataset with one layout, which only fence a write and raise its version.
--
-- They pin no setting, since one SET clause costs a sixth of a plain UPDATE. They need none: they read no text form of a value, and
-- no plan that they keep depends on the size of a statement. But they run as the tables' owner under the writer's search path, so
-- EVERY FUNCTION, TYPE AND OPERATOR IN THEM IS QUALIFIED. So is each one in a trigger on the versions.

-- name: functions
-- A body of this kind is bound to its operators now, and the planner puts it in line.
CREATE FUNCTION ${code}.slice_of(k ${code}.key) RETURNS integer STABLE RETURN ${sliceOfK};

CREATE FUNCTION ${code}.enter_on_own_path() RETURNS boolean LANGUAGE plpgsql ${pinned} AS $switchback$
BEGIN
  RETURN ${code}.enter();
END $switchback$;

-- name: written
CREATE FUNCTION ${code}.${function}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $switchback$
#variable_conflict use_column
DECLARE
  _noted ${code}.key[];
  _locked boolean := pg_catalog.pg_advisory_xact_lock_shared(${fenceLock}) IS NOT NULL;
  _known boolean := ${code}.note_writer();
BEGIN
  IF pg_catalog.current_setting('transaction_isolation') OPERATOR(pg_catalog.<>) 'read committed' THEN
    PERFORM ${code}.enter_on_own_path() FROM ${rows} LIMIT 1;
  END IF;
${lockRoots}
  ${bumpOne};
  IF FOUND THEN
    RETURN NULL;
  END IF;
  ${bumpFew};
  IF FOUND OR NOT EXISTS (SELECT FROM ${rows}) THEN
    RETURN NULL;
  END IF;
  IF ${unadmitted} THEN
${noting}
  END IF;
  -- Planned afresh. A plan that was kept from a large statement would be compiled again for each small one.
  EXECUTE ${bumpMany};
  RETURN NULL;
END $switchback$;

-- name: lock_roots
  IF EXISTS (SELECT FROM ${rows} OFFSET ${most}) THEN
    FOR _noted IN EXECUTE ${batches} LOOP
      PERFORM ${code}.lock_roots_first(_noted);
    END LOOP;
  ELSE
    PERFORM ${code}.lock_roots_first(ARRAY(SELECT ROW(${keyNames})::${code}.key FROM (${first}) k));
  END IF;

-- name: bump
INSERT INTO ${state}.versions AS v
  SELECT k.*, ${epoch}, 1, 0 FROM ${source}
  ${onConflict}

-- name: on_conflict
ON CONFLICT (${keyNames}) DO UPDATE
  SET epoch = greatest(v.epoch, excluded.epoch), counter = v.counter OPERATOR(pg_catalog.+) 1, mirrored = excluded.mirrored

-- name: if_at_most
(${keys}) k WHERE NOT EXISTS (SELECT FROM ${rows} OFFSET ${most}) AND NOT (${unadmitted})

-- name: and_key_stays
 AND (${keyOfK}) OPERATOR(pg_catalog.=) (${oldKeys} LIMIT 1)

-- name: epoch_of_one
(SELECT epoch FROM ${state}.fences WHERE slice OPERATOR(pg_catalog.=) ${code}.slice_of(ROW(${keyOfK})))

-- name: epoch_of_many
(ARRAY(SELECT epoch FROM ${state}.fences ORDER BY slice))[${code}.slice_of(ROW(${keyOfK})) OPERATOR(pg_catalog.+) 1]
