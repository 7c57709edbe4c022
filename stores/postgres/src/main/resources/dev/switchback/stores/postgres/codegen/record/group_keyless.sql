-- A table with no key. All of its rows that hash alike are one record: an array of the different ones, each after its count.

-- name: storing
-- So many more of one row, or so many fewer.
CREATE TYPE ${code}.lot AS (k2 jsonb, held text, n bigint, becomes text);

-- The changes that take such a table from the _held records to the _wanted ones, and touch no other row. One that goes
-- and one that comes are an update if something says that they are the same row.
-- A record to delete or update is an array of the row's partition, its place, and what it is to be.
CREATE FUNCTION ${code}.keyless_changes(_m ${code}.member, _held ${code}.record[], _wanted ${code}.record[])
RETURNS SETOF ${code}.change LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _lots ${code}.lot[] := ARRAY(
    SELECT ROW(k2, ltrim(e, '0123456789') COLLATE "C", sum(sign * split_part(e, '(', 1)::bigint), NULL)::${code}.lot
    FROM (SELECT -1, * FROM unnest(_held) UNION ALL SELECT 1, * FROM unnest(_wanted)) r(sign, k1, k2, held), unnest(held::text[]) e
    GROUP BY k2, ltrim(e, '0123456789') COLLATE "C" HAVING sum(sign * split_part(e, '(', 1)::bigint) <> 0);
  _pairing text;
  _paired ${code}.lot[];
  _is_sure boolean;
BEGIN
  FOREACH _pairing IN ARRAY _m.pairings[:cardinality(_m.pairings) - (current_setting(${updated}, true) IS DISTINCT FROM 'keys')::integer] LOOP
    EXIT WHEN (SELECT min(n) < 0 AND max(n) > 0 FROM unnest(_lots) WHERE becomes IS NULL) IS NOT TRUE;
    EXIT WHEN NOT (${isOld} OR ${code}.holds_keys());
    EXECUTE format(
      'SELECT array_agg(ROW(k2, held, n, coalesce(becomes, CASE WHEN paired THEN comes END))::%s.lot),
              bool_and(paired OR n > 0 OR becomes IS NOT NULL OR tie IS NULL AND NOT $2) FROM (
         SELECT l.*, tie, tie IS NOT NULL AND count(*) OVER tied = 2 AND sum(n) OVER tied = 0 AS paired,
                min(held) FILTER (WHERE n > 0) OVER tied AS comes
         FROM unnest($1) l LEFT JOIN LATERAL (SELECT %s FROM unnest(ARRAY[l.held::%s]) r) p(tie) ON becomes IS NULL
         WINDOW tied AS (PARTITION BY tie COLLATE "C")) l
       WHERE NOT (paired AND n > 0)', ${codeName}, _pairing, _m.row_type)
    INTO _paired, _is_sure USING _lots, ${code}.ties(ARRAY[_m.name::regclass]) <> '{}';
    -- If one value has gone for good, the others may have passed from row to row. One may have passed to a row that had
    -- none, too, which matters if a table that stays would follow it.
    _lots := CASE WHEN _is_sure THEN _paired ELSE _lots END;
  END LOOP;
  IF EXISTS (SELECT FROM unnest(_lots) WHERE n < 0) THEN
    RETURN QUERY EXECUTE format(
      'SELECT CASE WHEN k.becomes IS NULL THEN ''delete'' ELSE ''update'' END, $1,
              array_agg(ROW($1, k.k2, (f.place || k.becomes)::text)::%s.record ORDER BY f.place[2]::tid)
       FROM unnest($2) k, LATERAL (SELECT ARRAY[t.tableoid::text, t.ctid::text] FROM %s t WHERE %s AND %s = k.held LIMIT greatest(-k.n, 0)) f(place)
       GROUP BY 1', ${codeName}, _m.source, _m.matches, _m.fields) USING _m.name, _lots;
  END IF;
  RETURN QUERY SELECT 'insert', _m.name, array_agg(ROW(_m.name, k2, ARRAY[n || held]::text)::${code}.record)
               FROM unnest(_lots) WHERE n > 0 HAVING count(*) > 0;
END $switchback$;

-- name: capturing
-- Those who insert equal rows share a version, and would wait for each other. So they take it only as they commit, and in one order.
CREATE TABLE ${code}.inserted (
  xid xid8 NOT NULL DEFAULT pg_current_xact_id(), at timestamptz NOT NULL DEFAULT clock_timestamp(), name text NOT NULL, keys jsonb[] NOT NULL);
CREATE INDEX ON ${code}.inserted (xid, at);
ALTER TABLE ${code}.inserted REPLICA IDENTITY FULL;

-- Whether it could put that off. A trigger that stays must see the statements in their order, and a reading of the table
-- above would make serializable transactions conflict.
CREATE FUNCTION ${code}.captures_later(_name text, _new jsonb[]) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  IF NOT (${isOld} OR ${movesWhole}) OR current_setting('transaction_isolation') = 'serializable'
     OR ${code}.keys_being_put() IS NOT NULL THEN
    RETURN false;
  END IF;
  INSERT INTO ${code}.inserted (name, keys) SELECT _name, _new WHERE ${code}.enter_group() IS NOT NULL;
  RETURN true;
END $switchback$;

CREATE FUNCTION ${code}.capture_inserted() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER ${pinned} SET enable_seqscan = off AS $switchback$
DECLARE
  _name text;
  _keys jsonb[];
BEGIN
  -- Each row has an event, and no event may pass over the index entries of all the rows that an earlier one took.
  FOR _name, _keys IN
    WITH taken AS (DELETE FROM ${code}.inserted WHERE xid = NEW.xid AND at >= NEW.at AND EXISTS (SELECT FROM ${code}.inserted WHERE ctid = NEW.ctid)
                   RETURNING name COLLATE "C", keys)
    SELECT name, array_agg(k2 ORDER BY n) FROM (
      SELECT name, k2, row_number() OVER (ORDER BY name, k2) AS n FROM taken, unnest(keys) k2 GROUP BY name, k2) numbered
    GROUP BY name, n / ${batchSize} ORDER BY name, n / ${batchSize}
  LOOP
    IF NOT ${code}.capture_images(_name, _keys, true, false, false) THEN
      PERFORM ${code}.capture(ARRAY(SELECT ROW(_name, unnest(_keys))::${code}.key));
    END IF;
  END LOOP;
  RETURN NULL;
END $switchback$;
CREATE CONSTRAINT TRIGGER capture AFTER INSERT ON ${code}.inserted INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION ${code}.capture_inserted();
ALTER TABLE ${code}.inserted ENABLE ALWAYS TRIGGER capture;
