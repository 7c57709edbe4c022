-- The short way of a group's writes. The trigger leaves each row's image beside its version, so nobody reads the row again,
-- and the other store takes the images as sets, with one or two statements for each table. Each step only ever declines,
-- and the write then goes by the general functions, which have the last word on everything unusual.

-- name: functions
-- Whether the table has only the columns that its description knows, and shows us all of its rows. The snapshot may be old,
-- so the server's own cache is asked for a further column.
CREATE FUNCTION ${code}.is_as_described_now(_name text) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_class c
    WHERE oid = to_regclass(_name) AND NOT row_security_active(oid) AND pg_describe_object(tableoid, oid, relnatts + 1) IS NULL
      AND (${code}.member(_name)).width = (SELECT count(*) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped));
END $switchback$;

-- Whether nothing can tell a sum of writes from the writes themselves: no trigger fires, and no table that stays refers to it.
CREATE FUNCTION ${code}.is_unobserved_now(_name text) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN ${code}.ties(ARRAY[_name::regclass]) = '{}'
     AND NOT EXISTS (SELECT FROM ${code}.triggered_among(${code}.relations_of(ARRAY[_name::regclass])));
END $switchback$;

-- IMMUTABLE has this asked only when a statement on the table is planned, as it is again after any change of the table.
-- The others are volatile for the sake of a snapshot from after that change.
CREATE FUNCTION ${code}.goes_by_images(_name text, _is_stored boolean) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN CASE WHEN ${code}.is_as_described_now(_name) THEN NOT _is_stored OR ${code}.is_unobserved_now(_name) ELSE false END;
END $switchback$;

-- The records as text, with null for an absent one. Null if any is large, or cannot be read.
-- They come from the table, since a trigger of the user's may have written the rows again before ours is told of them.
CREATE FUNCTION ${code}.images_of(_keys jsonb[], _branch integer) RETURNS text[] LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _images text[];
BEGIN
  _images := ${code}.images_at(_keys, _branch);
  RETURN CASE WHEN array_position(_images, '') IS NULL THEN _images END;
EXCEPTION WHEN ${dataErrors} THEN
  RETURN NULL;
END $switchback$;

-- Does what capture and note_step would, for different keys of one table, and says whether it has.
CREATE FUNCTION ${code}.capture_images(_name text, _keys jsonb[], _is_keyless boolean, _rekeyed boolean, _ends boolean)
RETURNS boolean LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _branch integer := CASE
    WHEN NOT ${code}.is_agent() AND getdatabaseencoding() = 'UTF8' AND coalesce(current_setting(${keysBeingPut}, true), '') = ''
      -- Once a write has gone the general way, a step may be open that only note_step can end. Serializable writers must not read the steps.
      AND (${isOld} OR current_setting('switchback.captured', true) IS DISTINCT FROM 'on' AND current_setting('transaction_isolation') <> 'serializable')
    THEN ${code}.branch_of(_name) END;
  _images text[];
  _so_far ${code}.progress;
  _ignored text;
BEGIN
  IF _branch IS NULL THEN
    RETURN false;
  END IF;
  _ignored := ${code}.enter_group();
  -- No lock on a row keeps others from writing an equal one, so that image is read under the lock of its version.
  IF (CASE WHEN ${isOld} THEN ${manySoFar} END) OR _is_keyless THEN
    IF ${code}.claim_for_images(_name, CASE WHEN _is_keyless THEN _keys ELSE _keys[:1] END) THEN
      RETURN false;
    END IF;
  END IF;
  _images := ${code}.images_of(_keys, _branch);
  IF _images IS NULL THEN
    RETURN false;
  END IF;
${keepImages}
END $switchback$;

-- Claims the versions. Says whether their entries must be posted late, as late_posts.sql tells.
CREATE FUNCTION ${code}.claim_for_images(_name text, _keys jsonb[]) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _is_late boolean;
BEGIN
  WITH v AS (
    INSERT INTO ${state}.versions AS v SELECT _name, unnest(_keys), 0, 0, 0 ON CONFLICT (k1, k2) DO UPDATE SET counter = v.counter RETURNING xmin)
  SELECT bool_or(${inSavepoint}) AND ${isOld} AND concat('0', current_setting('switchback.posts', true))::bigint > 64 INTO _is_late FROM v;
  RETURN _is_late;
END $switchback$;

-- Takes the fence lock, and admits the writer. The port's transaction needs that only once, and the fence is read with each version.
CREATE FUNCTION ${code}.enter_group() RETURNS text RETURN CASE
  WHEN ${code}.is_port() AND current_setting('transaction_isolation') = 'read committed'
    AND current_setting(CASE WHEN ${isOld} THEN ${told} ELSE ${writtenLink} END, true) <> ''
  THEN pg_advisory_xact_lock_shared(${fenceLock})::text
  ELSE ${code}.admit_writer(${code}.enter_slices(true, '{0}'))::text END;

-- In the old store: the outbox, but for the transactions that _landed shows. Null if there are _limit entries, or an image is lacking.
CREATE FUNCTION ${code}.pack_images(_oldest xid8, _landed pg_snapshot, _limit integer, _stamp bigint) RETURNS ${code}.parcel
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _parcel ${code}.parcel;
BEGIN
${packSince}
  RETURN _parcel;
END $switchback$;

-- The same for a part of a deposit: the records of one table from _first to _last.
CREATE FUNCTION ${code}.pack_images_between(_first ${code}.key, _last ${code}.key) RETURNS ${code}.parcel
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _stamp bigint := ${code}.stamp_of(0);
  _limit CONSTANT integer := 2147483647;
  _parcel ${code}.parcel;
BEGIN
${packBetween}
  RETURN _parcel;
END $switchback$;

-- In the new store: takes a transaction's steps away. There is a parcel if each of its writes has left an image.
CREATE FUNCTION ${code}.take_steps(_own bigint) RETURNS ${code}.taken_steps LANGUAGE plpgsql AS $switchback$
DECLARE
  _taken ${code}.taken_steps;
BEGIN
  WITH taken AS (DELETE FROM ${code}.steps WHERE xid = _own RETURNING *)
  SELECT array_agg(key) FILTER (WHERE is_last),
         array_agg(ROW(step, key, rekeyed, ended, record)::${code}.step) FILTER (WHERE ended OR rekeyed OR step < 0),
         CASE WHEN bool_and(counter IS NOT NULL) THEN ROW(
           count(*) FILTER (WHERE is_last), ARRAY[max(epoch), ${code}.amendment()], array_agg(key) FILTER (WHERE is_last),
           array_agg(epoch) FILTER (WHERE is_last), array_agg(counter) FILTER (WHERE is_last), array_agg(record) FILTER (WHERE is_last),
           '{}', array_agg(_own) FILTER (WHERE is_last), CASE WHEN ${hasSequences} THEN ${code}.sequences() END, NULL)::${code}.parcel END
  INTO _taken
  FROM (SELECT *, ROW(k1, k2)::${code}.key AS key, step >= 0 AND row_number() OVER (PARTITION BY k1, k2 ORDER BY step DESC) = 1 AS is_last FROM taken) t;
  RETURN _taken;
END $switchback$;

-- It spares an everyday seal the question below. A write that has left an image has also counted its bytes.
-- The server's count outlasts a RESET ALL.
CREATE FUNCTION ${code}.may_be_large() RETURNS boolean
RETURN current_setting('switchback.captured', true) = 'on'
    OR pg_stat_get_xact_tuples_inserted((${codeName} || '.steps')::regclass) > ${unitRecords}
    OR ((nullif(current_setting(${progress}, true), '')::${code}.progress).bytes < 100 * ${unitRecords}) IS NOT TRUE;

-- Before take_steps, which holds every image in one value.
CREATE FUNCTION ${code}.require_portable_steps(_own bigint) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM ${code}.require_portable(ARRAY(SELECT ROW(k.*)::${code}.key FROM (
    SELECT DISTINCT k1, k2 FROM ${code}.steps WHERE xid = _own AND step >= 0 LIMIT ${unitRecords} + 1) k));
END $switchback$;

-- The statement that makes one kind of change to a table, from the keys $1 and the rows $2. It counts the records that
-- it has stored, or gives null if one reads otherwise than it came. The planner expects one row, as in group_plans.sql.
-- It may expect as few of the table, for as long as the plan is kept, and would then read all of it. So each row is looked up by itself.
CREATE FUNCTION ${code}.storing_images(_m ${code}.member, _change text) RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN format(
    CASE WHEN _change = 'delete' THEN
           'WITH gone AS (DELETE FROM %1$s t USING %2$s, %12$s WHERE %3$s AND %4$s AND %13$s) SELECT CASE WHEN %3$s THEN cardinality($1) END'
         WHEN _change = 'update' AND (_m.shared OR _m.assignments = '') OR _m.columns = '' THEN 'SELECT 0'
         WHEN _change = 'update' THEN
           'WITH stored AS (UPDATE %1$s t SET %6$s FROM %2$s, %12$s, unnest(ARRAY[k.held::%5$s]) r WHERE %3$s AND %4$s AND %13$s
                            RETURNING k.held, %9$s AS image)
            SELECT CASE WHEN %10$s.back_in_utc(array_agg(image))::text[] COLLATE "C" IS NOT DISTINCT FROM array_agg(held) THEN count(*) END FROM stored'
         ELSE
           'WITH given AS MATERIALIZED (SELECT %11$s AS held FROM %2$s WHERE %3$s AND NOT EXISTS (SELECT FROM %1$s t WHERE %4$s OFFSET 0)),
            stored AS (INSERT INTO %1$s AS t (%7$s) OVERRIDING SYSTEM VALUE
                       SELECT %8$s FROM given k, unnest(ARRAY[k.held::%5$s]) r RETURNING %9$s AS image)
            SELECT CASE WHEN %10$s.back_in_utc(array_agg(image))::text[] COLLATE "C" = ARRAY(TABLE given) THEN count(*) END FROM stored' END,
    _m.source, '(SELECT unnest($1), unnest($2) LIMIT cardinality($1)) k(k2, held)',
    format('%s.goes_by_images(%L, true)', ${codeName}, _m.name),
    _m.matches || CASE WHEN _change = 'delete' AND _m.hashed AND NOT _m.shared THEN format(' AND %s = k.k2', _m.key) ELSE '' END,
    _m.row_type, _m.assignments, _m.columns, _m.given, _m.image, ${codeName},
    -- Of a table with no key it takes only a record of one row. Any other is no row's text, and so fails.
    CASE WHEN _m.shared THEN 'CASE WHEN cardinality(k.held::text[]) = 1 THEN regexp_replace((k.held::text[])[1], ''^1[(]'', ''('') ELSE '''' END'
         ELSE 'k.held' END,
    format('LATERAL (SELECT t.tableoid, t.ctid FROM %s t WHERE %s OFFSET 0) found(relation, place)', _m.source, _m.matches),
    't.tableoid = found.relation AND t.ctid = found.place');
END $switchback$;

CREATE FUNCTION ${code}.store_some_images(_name text, _change text, _keys jsonb[], _rows text[]) RETURNS bigint
LANGUAGE plpgsql AS $switchback$
DECLARE
  _branch integer := ${code}.branch_of(_name);
  _stored bigint;
  -- A delete runs no code of the user's, and spells keys.
  _ignored text := CASE _change WHEN 'delete' THEN ${asPinned} ELSE ${asTheUser} END;
BEGIN
  IF _branch IS NOT NULL THEN
    RETURN ${code}.store_images_at(_keys, _rows, _change, _branch);
  END IF;
  EXECUTE ${code}.storing_images(${code}.member(_name), _change) INTO _stored USING _keys, _rows;
  RETURN _stored;
END $switchback$;

-- Each parcel has a row of the journal, among the places up to _last.
CREATE FUNCTION ${code}.places_of(_parcels ${code}.parcel[], _last bigint) RETURNS TABLE (n bigint, place bigint, keys text) LANGUAGE sql STABLE AS $switchback$
  SELECT ordinality, _last + size - sum(size) OVER (ORDER BY ordinality DESC), keys FROM unnest(_parcels) WITH ORDINALITY
$switchback$;

CREATE TYPE ${code}.image AS (k1 text, k2 jsonb, epoch bigint, counter bigint, held text);

-- Stores all of the parcels' records, as versions that it did not have, or changes nothing. The caller has passed the fence at their stamp.
CREATE FUNCTION ${code}.store_images(_link integer, _parcels ${code}.parcel[]) RETURNS boolean LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _stamps bigint[] := (_parcels[1]).stamps;
  _images ${code}.image[];
  _share record;
  _stored bigint;
  _last bigint;
  _ignored text;
BEGIN
  SELECT array_agg(ROW(k1, k2, epoch, counter, held)::${code}.image) INTO _images
  FROM unnest(_parcels) p, ROWS FROM (unnest(p.keys::${code}.key[]), unnest(p.epochs::bigint[]), unnest(p.counters::bigint[]),
                                      unnest(p.records::${code}.record[])) i(k1, k2, epoch, counter, name, key, held)
  HAVING bool_and((p.stamps = (_parcels[1]).stamps AND p.unfit = '{}' AND p.settled IS NULL AND ${ranks}::jsonb -> k1 IS NOT NULL) IS TRUE)
     AND _stamps[2] = ${code}.amendment() AND NOT ${code}.owes() AND ${code}.held_loads() IS NULL AND to_regnamespace(${feedName}) IS NULL
     AND NOT EXISTS (SELECT FROM ${move}.added);
  IF _images IS NULL THEN
    RETURN false;
  END IF;
  INSERT INTO ${state}.versions AS v
  SELECT k1, k2, epoch, counter, 0 FROM unnest(_images) k
  -- Any other might be spent.
  WHERE epoch >= (SELECT coalesce(min(readmit), 1) FROM ${move}.marks)
    AND ARRAY[epoch, counter] > (SELECT coalesce(max(ARRAY[epoch, counter]), '{}') FROM ${move}.horizons)
    AND (${isOld} OR NOT EXISTS (SELECT FROM ${move}.misfits t WHERE ${versionMatches} OFFSET 0))
  ON CONFLICT (k1, k2) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter
  WHERE ${code}.is_higher(excluded.epoch, excluded.counter, v.epoch, v.counter);
  GET DIAGNOSTICS _stored = ROW_COUNT;
  IF _stored < cardinality(_images) THEN
    RAISE data_exception;
  END IF;

  -- With no record being put, capture refuses whatever a key's action would change. So children go before their parents, and come after them.
  SET CONSTRAINTS ALL DEFERRED;
  _ignored := concat(set_config(${keysBeingPut}, '{}', true), set_config('switchback.storing', pg_trigger_depth()::text, true));
  FOR _share IN
    SELECT k1, held IS NULL AS is_gone, array_agg(k2) AS keys, array_agg(held) AS rows, count(*) AS size FROM unnest(_images) GROUP BY 1, 2
    ORDER BY (${ranks}::jsonb -> k1)::integer * CASE WHEN held IS NULL THEN -1 ELSE 1 END
  LOOP
    _stored := ${code}.store_some_images(_share.k1, CASE WHEN _share.is_gone THEN 'delete' ELSE 'update' END, _share.keys, _share.rows);
    IF _stored < _share.size THEN
      _stored := _stored + ${code}.store_some_images(_share.k1, 'insert', _share.keys, _share.rows);
    END IF;
    IF _stored IS DISTINCT FROM _share.size THEN
      RAISE data_exception;
    END IF;
  END LOOP;
  _ignored := concat(set_config('switchback.storing', '', true), ${asPinned});
  SET CONSTRAINTS ALL IMMEDIATE;
  _ignored := set_config(${keysBeingPut}, '', true);
  _last := ${code}.count_up(${placesName}, cardinality(_images));
  INSERT INTO ${move}.journal SELECT _link, place, keys FROM ${code}.places_of(_parcels, _last);
  IF ${code}.held_loads() IS NOT NULL THEN
    RAISE data_exception;
  END IF;
  RETURN true;
EXCEPTION WHEN OTHERS THEN
  RETURN false;
END $switchback$;

-- The same in the old store, for sealed transactions. These hold their locks together, and so need no order.
CREATE FUNCTION ${code}.land_images(_link integer, _parcels ${code}.parcel[]) RETURNS boolean
LANGUAGE plpgsql ${pinned} SET lock_timeout = '500ms' AS $switchback$
DECLARE
  -- The general way waits for a locked row.
  _ignored text := concat(${code}.enter_as_mirror(_link, (_parcels[1]).stamps::bigint[]), set_config('lock_timeout', '50ms', true));
BEGIN
  IF NOT ${code}.store_images(_link, _parcels) THEN
    RETURN false;
  END IF;
  IF ${hasSequences} THEN
    _ignored := set_config('lock_timeout', '500ms', true);
    PERFORM ${code}.note_sequences_ahead(_link, sequences::bigint[]) FROM unnest(_parcels);
  END IF;
  RETURN true;
END $switchback$;

-- As land_sealed for each, in one commit. If it says no or fails, none has landed, and each may yet go alone.
CREATE FUNCTION ${code}.land_together(_runs bigint[], _xids bigint[], _sealed bytea[]) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms' SET plan_cache_mode = force_generic_plan SET array_nulls = on
AS $switchback$
DECLARE
  _parcels ${code}.parcel[] := ARRAY(
    SELECT convert_from(substring(s FROM 0 FOR position(decode('00', 'hex') IN s)), getdatabaseencoding())::${code}.parcel FROM unnest(_sealed) s);
  _last bigint;
  _ignored text;
BEGIN
  IF NOT ${code}.land_images(0, _parcels) THEN
    RETURN false;
  END IF;
  _last := currval(${placesName});
  -- It fails if one of them has been given up.
  INSERT INTO ${move}.decisions SELECT 0, _runs[n], _xids[n], place, false FROM ${code}.places_of(_parcels, _last);
  _ignored := ${hearWarnings};
  RETURN true;
END $switchback$;

-- name: packing
-- Each record's latest image among some entries. Past a parcel's bytes, an entry counts as having none.
  SELECT count(*), ARRAY[_stamp, ${code}.amendment()], array_agg(ROW(k1, k2)::${code}.key), array_agg(epoch), array_agg(counter),
         array_agg(packed[2]), '{}', NULL, CASE WHEN ${hasSequences} AND count(*) > 0 THEN ${code}.sequences() END
  INTO _parcel
  FROM (SELECT DISTINCT ON (k1, k2) * FROM (
          SELECT k1 COLLATE "C", k2, epoch, counter, row_number() OVER so_far AS n,
                 CASE WHEN sum(octet_length(packed[2])) OVER so_far > ${parcelBytes} THEN NULL ELSE packed END AS packed
          FROM (SELECT * FROM ${move}.outbox WHERE ${entries} LIMIT _limit) e
          WINDOW so_far AS (ROWS UNBOUNDED PRECEDING)) e
        ORDER BY k1, k2, n = _limit DESC, epoch DESC, counter DESC) latest
  HAVING bool_and(n < _limit AND (packed[1] = ${code}.amendment()::text AND packed[3] = 'false' AND packed[4] IS NULL) IS TRUE) IS NOT FALSE
     AND NOT EXISTS (SELECT FROM ${move}.added);

-- name: entries_since
poster >= _oldest AND pg_visible_in_snapshot(poster, _landed) IS NOT TRUE ORDER BY poster

-- name: entries_between
link = 0 AND k1 = _first.k1 AND k2 BETWEEN _first.k2 AND _last.k2 ORDER BY k2

-- name: bumped
-- As bump, if the store is open with a mirror. Each key comes with its image.
WITH raised AS (
    INSERT INTO ${state}.versions AS v
    SELECT _name, unnest(_keys), epoch, ${floor} + 1, 0 FROM ${code}.valid_fences
    WHERE slice = 0 AND authority AND NOT alone AND NOT EXISTS (SELECT FROM ${move}.added)
    ON CONFLICT (k1, k2) DO UPDATE SET epoch = greatest(v.epoch, excluded.epoch), counter = greatest(v.counter + 1, excluded.counter)
    RETURNING k2, epoch, counter),
  bumped AS (SELECT *, _images[row_number() OVER ()] AS image FROM raised)

-- name: in_the_outbox
  ${bumped}
  INSERT INTO ${move}.outbox (link, k1, k2, epoch, counter, xid, packed)
  SELECT 0, _name, k2, epoch, counter, pg_current_xact_id()::text::bigint, ARRAY[${code}.amendment()::text, image, 'false', NULL] FROM bumped;
  RETURN FOUND;

-- name: in_the_steps
  _so_far := nullif(current_setting(${progress}, true), '')::${code}.progress;
  IF _so_far.step IS NULL THEN
    _so_far := ${code}.progress_found();
  END IF;
  _so_far := CASE WHEN _so_far.ended AND current_setting(${statementMark}, true) IS DISTINCT FROM _so_far.statement
    THEN ROW(_so_far.step + 1, _ends, current_setting(${statementMark}, true), _so_far.bytes + 2000)::${code}.progress
    ELSE ROW(_so_far.step, _ends OR _so_far.ended, current_setting(${statementMark}, true), _so_far.bytes)::${code}.progress END;
  _so_far.bytes := _so_far.bytes + 100 * cardinality(_keys) + octet_length(array_to_string(_images, ''));
  IF _so_far.bytes > ${stepBytes} OR current_setting(${sealedIn}, true) <> '' THEN
    RETURN false;
  END IF;
  ${bumped}
  INSERT INTO ${code}.steps AS s
  SELECT pg_current_xact_id()::text::bigint, _so_far.step, _name, k2, _rekeyed, true, image, epoch, counter FROM bumped
  ON CONFLICT (xid, step, k1, k2) DO UPDATE
  SET rekeyed = s.rekeyed OR excluded.rekeyed, ended = true, record = excluded.record, epoch = excluded.epoch, counter = excluded.counter;
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  RETURN concat(set_config(${progress}, _so_far::text, true), set_config(${writtenLink}, '0', true), ${code}.guard_commit()) IS NOT NULL;

-- name: reading
-- A branch of images_at. An empty text stands for a large image.
format('RETURN (SELECT ARRAY(SELECT (SELECT CASE WHEN octet_length(held) > ${ownBytes} THEN '''' ELSE ROW(%1$L::text, k.k2, held)::text END
                                     FROM (%2$s OFFSET 0) r(held) WHERE held IS NOT NULL) FROM unnest($1) k(k2))
                WHERE %3$s.goes_by_images(%1$L, false));', m.name, ${code}.reading(m), ${codeName})

-- name: storing
-- A branch of store_images_at.
format('CASE $3 WHEN ''update'' THEN %s INTO _stored; WHEN ''insert'' THEN %s INTO _stored; ELSE %s INTO _stored; END CASE;',
       VARIADIC ARRAY(SELECT ${code}.storing_images(m, change) FROM unnest('{update, insert, delete}'::text[]) change))
