-- A readmit lands records link by link and page by page, and two that have swapped a unique value, or refer to each other, fit only
-- together. So the old store keeps those that it rejects, for as long as their readmit lasts, and tries them as one whenever another comes.

-- name: functions
CREATE TABLE ${code}.held_back (${keyDefinition}, link integer NOT NULL, readmit bigint NOT NULL, epoch bigint NOT NULL, counter bigint NOT NULL, record text,
                                clash boolean NOT NULL, PRIMARY KEY (${keyNames}));

-- Whether it has stored them all, or all that clash. To the other links that is a parcel of theirs which lands late.
CREATE FUNCTION ${code}.store_held_back(_link integer, _all boolean) RETURNS boolean LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _items ${code}.item[] := ARRAY(SELECT ROW(ROW(${keyNames}), epoch, counter, record::${code}.record, 1, false)::${code}.item
                                 FROM ${code}.held_back WHERE clash OR _all);
BEGIN
  IF EXISTS (SELECT FROM ${code}.try_items(_link, _items, false, NULL)) THEN
    IF (CASE WHEN EXISTS (SELECT FROM ${code}.held_back WHERE clash) AND ${code}.may_replace()
             THEN EXISTS (SELECT FROM ${code}.try_items(_link, _items, true, NULL)) ELSE true END) THEN
      RETURN false;
    END IF;
  END IF;
  PERFORM ${code}.note_changed(link, array_agg(ROW(${keyNames})::${code}.key)) FROM ${code}.held_back WHERE link <> _link AND (clash OR _all) GROUP BY link;
  DELETE FROM ${code}.held_back WHERE clash OR _all;
  RETURN true;
END $switchback$;

-- Whether it has stored these rejected items. Of those that do not clash it keeps none that may yet be undone, and only as many as
-- one call can store. Most of them merely came before the record that they need, and land at the next pass.
CREATE FUNCTION ${code}.store_with_held_back(_link integer, _items ${code}.item[], _rejections ${code}.rejection[], _intact ${code}.key[])
RETURNS boolean LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _has_room boolean;
  _kept bigint;
  _clashing bigint;
BEGIN
  -- Held until the commit. Whoever finds it taken comes again.
  IF NOT (SELECT bool_and(pg_try_advisory_xact_lock(${linkLocks} + link)) FROM ${move}.links WHERE reconciling) THEN
    RETURN false;
  END IF;
  DELETE FROM ${code}.held_back k
  WHERE (${keyOfK}) IN (SELECT (i.key).* FROM unnest(_items) i)
     OR NOT EXISTS (SELECT FROM ${move}.links l JOIN ${code}.valid_fences f USING (link)
                    WHERE f.slice = ${sliceOfK} AND l.link = k.link AND l.reconciling AND f.epoch = k.readmit AND NOT f.authority)
     OR EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} AND (t.epoch, t.counter) >= (k.epoch, k.counter))
     OR EXISTS (SELECT FROM ${move}.refused t WHERE ${versionMatches} AND (t.epoch, t.counter) >= (k.epoch, k.counter));
  SELECT count(*) < ${unitRecords} AND coalesce(sum(octet_length(record)), 0) < ${unitBytes} INTO _has_room FROM ${code}.held_back;
  WITH kept AS (
    INSERT INTO ${code}.held_back
    SELECT (i.key).*, _link, l.readmit, i.epoch, i.counter, i.record::text, r.clash FROM unnest(_items) i JOIN unnest(_rejections) r USING (unit), ${move}.links l
    WHERE l.link = _link AND l.reconciling AND (r.clash OR _has_room AND NOT i.unfit AND i.key NOT IN (SELECT unnest(_intact)))
    RETURNING clash)
  SELECT count(*), count(*) FILTER (WHERE clash) INTO _kept, _clashing FROM kept;
  IF (CASE WHEN _clashing > 0 THEN ${code}.store_held_back(_link, false) END) THEN
    IF _clashing = _kept THEN
      RETURN _kept = cardinality(_items);
    END IF;
  END IF;
  RETURN CASE WHEN _kept > 0 AND EXISTS (SELECT FROM ${code}.held_back WHERE NOT clash) THEN ${code}.store_held_back(_link, true) ELSE false END
     AND _kept = cardinality(_items);
END $switchback$;
