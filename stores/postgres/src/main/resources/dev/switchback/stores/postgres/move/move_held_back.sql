-- A readmit lands records link by link and page by page, and two that have swapped a unique value fit only together. So the old store
-- keeps those that clash, for as long as their readmit lasts, and tries them as one whenever another comes.

-- name: functions
CREATE TABLE ${code}.held_back (${keyDefinition}, link integer NOT NULL, readmit bigint NOT NULL, epoch bigint NOT NULL, counter bigint NOT NULL, record text,
                                PRIMARY KEY (${keyNames}));

-- Whether it has stored these items, with all the others. To the other links that is a parcel of theirs which lands late.
CREATE FUNCTION ${code}.store_with_held_back(_link integer, _items ${code}.item[]) RETURNS boolean LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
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
  INSERT INTO ${code}.held_back
  SELECT (i.key).*, _link, l.readmit, i.epoch, i.counter, i.record::text FROM unnest(_items) i, ${move}.links l WHERE l.link = _link AND l.reconciling;
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  _items := ARRAY(SELECT ROW(ROW(${keyNames}), epoch, counter, record::${code}.record, 1, false)::${code}.item FROM ${code}.held_back);
  IF EXISTS (SELECT FROM ${code}.try_items(_link, _items, false, NULL)) THEN
    IF (CASE WHEN ${code}.may_replace() THEN EXISTS (SELECT FROM ${code}.try_items(_link, _items, true, NULL)) ELSE true END) THEN
      RETURN false;
    END IF;
  END IF;
  PERFORM ${code}.note_changed(link, array_agg(ROW(${keyNames})::${code}.key)) FROM ${code}.held_back WHERE link <> _link GROUP BY link;
  DELETE FROM ${code}.held_back;
  RETURN true;
END $switchback$;
