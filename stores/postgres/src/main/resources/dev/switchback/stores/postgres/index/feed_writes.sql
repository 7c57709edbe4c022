-- How a write reaches a layout. It is posted to the outbox, from which a courier takes its document. A routed write
-- also hands its documents to its agent, so that nobody need read them again.

-- name: to_format_4
-- Gives the record a version above one that an outsider left in the index, if its slice has reached that epoch.
CREATE OR REPLACE FUNCTION ${feed}.leap(_parts text[], _epoch bigint, _counter bigint) RETURNS boolean
LANGUAGE plpgsql ${pinned} SET lock_timeout = '200ms' AS $leap$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock}), pg_advisory_xact_lock_shared(${fenceLock});
  IF NOT EXISTS (SELECT FROM unnest(${code}.keys_of(_parts)) k, ${state}.fences WHERE slice = ${sliceOfK} AND epoch >= _epoch) THEN
    RETURN false;
  END IF;
  -- The mark of a table migration's copy stays as it is, since nothing is being mirrored.
  INSERT INTO ${state}.versions AS v
  SELECT k.*, (SELECT epoch FROM ${state}.fences WHERE slice = ${sliceOfK}), _counter + 1, 0 FROM unnest(${code}.keys_of(_parts)) k
  ON CONFLICT (${keyNames}) DO UPDATE SET epoch = greatest(v.epoch, excluded.epoch), counter = greatest(v.counter + 1, excluded.counter)
  -- A write may have come first, and its client holds that version.
  WHERE (v.epoch, v.counter) <= (_epoch, _counter);
  RETURN true;
END $leap$;

${latePosts}

-- The layout is the trigger's argument and not a row, which a writer with an old snapshot would miss.
-- A routed write raises its own version from outside any trigger. Whatever else its transaction posts, a trigger or a
-- foreign key has written. A deferred one does so after the documents were handed over, so the agent is told.
-- It runs under the search path of whoever wrote, so every name is qualified.
CREATE OR REPLACE FUNCTION ${feed}.post() RETURNS trigger LANGUAGE plpgsql AS $writes$
DECLARE
  _posted pg_catalog.text := coalesce(pg_catalog.current_setting('switchback.posted', true), '');
BEGIN
  IF (CASE WHEN ${inSavepoint} THEN ${manySoFar} END) THEN
    INSERT INTO ${feed}.late_posts VALUES (TG_ARGV[0]::bigint, ${keyOfNew}, NEW.epoch, NEW.counter);
  ELSE
    INSERT INTO ${feed}.outbox VALUES (TG_ARGV[0]::bigint, ${keyOfNew}, NEW.epoch, NEW.counter);
  END IF;
  IF pg_catalog.pg_trigger_depth() OPERATOR(pg_catalog.=) 1 THEN
    IF _posted OPERATOR(pg_catalog.=) '' THEN
      _posted := pg_catalog.set_config('switchback.posted', 'own', true);
    END IF;
  ELSIF _posted OPERATOR(pg_catalog.<>) 'more' THEN
    IF _posted OPERATOR(pg_catalog.=) 'own' THEN
      RAISE INFO SQLSTATE '${postedMore}' USING MESSAGE = 'switchback: the transaction has written a further record';
    END IF;
    _posted := pg_catalog.set_config('switchback.posted', 'more', true);
  END IF;
  RETURN NULL;
END $writes$;

DROP FUNCTION IF EXISTS ${feed}.take;

-- Gives each layout a function for one record, and makes made_from() call them all. The query is that of the layout's
-- function for many, so a layout of an earlier release gets one too. So are the settings that a routed write does not share.
CREATE FUNCTION ${feed}.follow_layouts() RETURNS void LANGUAGE plpgsql AS $writes$
DECLARE
  _layout bigint;
  _calls text := '';
BEGIN
  FOR _layout IN SELECT layout FROM ${feed}.layouts ORDER BY layout LOOP
    _calls := _calls || format(' || %s.made_for_%s(_record)', ${feedName}, _layout);
    CONTINUE WHEN to_regproc(format('%s.made_for_%s', ${feedName}, _layout)) IS NOT NULL;
    EXECUTE (
      SELECT format('CREATE FUNCTION %s.made_for_%s(_record anyelement) RETURNS text[] LANGUAGE plpgsql STABLE %s AS %L', ${feedName}, _layout,
        (SELECT string_agg(line, '') FROM string_to_table(split_part(pg_get_functiondef(p.oid), E'\nAS $', 1), E'\n') line
         WHERE line ~ '^ SET (search_path|lc_\w+|default_text_search_config) '),
        format($one$
#variable_conflict use_column
BEGIN
  RETURN (SELECT ARRAY[layout::text, door::text, CASE WHEN num_nonnulls(_record) > 0 THEN ${document} END]
          FROM %2$s.layouts WHERE layout = %3$s AND NOT suspended);
END $one$, ${queryOfP}, ${feedName}, _layout))
      FROM pg_proc p WHERE p.oid = to_regproc(format('%s.documents_%s', ${feedName}, _layout)));
  END LOOP;
  EXECUTE format('CREATE OR REPLACE FUNCTION %s.made_from(_record anyelement) RETURNS text[] LANGUAGE plpgsql STABLE AS %L', ${feedName},
    format('BEGIN RETURN ARRAY[]::text[]%s; END', _calls));
END $writes$;

PERFORM ${feed}.follow_layouts();

-- name: waiting
-- The parts of the outbox's first keys. _held has the key parts, epoch and counter of each entry whose document the courier has already.
ARRAY(SELECT unnest(ARRAY[${keyAsParts}]) FROM (
    SELECT DISTINCT ${keyNames} FROM ${entries} k
    WHERE layout = _layout AND ARRAY[${keyAsParts}, epoch::text, counter::text] COLLATE "C" NOT IN (
      SELECT _held[i:i + ${keyWidth} + 1] FROM generate_series(1, cardinality(_held), ${keyWidth} + 2) i)
    ORDER BY ${keyNames} LIMIT _limit) k)

-- name: hand_over
-- The key's parts, and then each layout with its door and document. On any failure the courier reads them, and finds out why.
CREATE FUNCTION ${code}.hand_over(k ${code}.key, r ${code}.record) RETURNS text[] LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ARRAY[${keyAsParts}] || ${feed}.made_from(CASE WHEN r.${firstKeyField} IS NOT NULL THEN ROW(${shown})::${code}.shown END);
EXCEPTION WHEN OTHERS THEN
  RETURN NULL;
END $switchback$;

-- name: is_handed
-- An agent keeps what it is handed for as long as the index takes, so a large record waits in the outbox instead.
current_setting('switchback.posted', true) = 'own' AND coalesce(octet_length(${reply}), 0) <= 32768

-- name: after_write
  IF ${isHanded} THEN
    ${pinAgain}
    _answer.documents := ${code}.hand_over(k, ${stored});
  END IF;
