-- The short way to copy and compare, where both stores have the same tables. No records are made: each column of a chunk
-- travels as one array, in binary, and a digest is of the rows as they stand. One read serves several links.
-- move_plain_layout.sql and move_plain_group.sql reach the tables.

-- name: form
-- One of its fields is filled. A chunk is an array of these: for each table that has rows, its label and its columns.
CREATE TYPE ${code}.column_values AS (${fieldDefinitions});

-- Binary text is in the driver's encoding, in which another's bytes may have no place.
CREATE FUNCTION ${code}.plain_form() RETURNS text STABLE
RETURN CASE WHEN getdatabaseencoding() = 'UTF8' THEN ${form} END;

-- name: comparing
-- As digest, with a row for each link. Only the old store is given a _size, whose bound in bytes only limits its time.
CREATE FUNCTION ${code}.plain_digests(_links integer[], _from text[], _range_end text[], _size integer)
RETURNS TABLE (ends text[], size integer, digest bigint)
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' SET enable_sort = off AS $switchback$
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _after ${code}.key := ${code}.key_of(_from);
  _ends text[] := _range_end;
BEGIN
${pickEnd}
  RETURN QUERY
    WITH d AS MATERIALIZED (SELECT * FROM ${code}.table_digests(_links, _after, ${code}.key_of(_ends)))
    SELECT _ends, own.* FROM unnest(_links) l, LATERAL (
      SELECT coalesce(sum(d.records), 0)::integer,
             CASE WHEN count(d.total) = count(*) THEN hashtextextended(concat(sum(d.total)) COLLATE "C", 0) END
      FROM d WHERE d.link = l) own;
END $switchback$;

-- name: sending
${packingFunctions}

-- The bound of a chunk with about _size records for each link, or as many as have _room bytes, but at least one.
-- A few records tell how many more to try, so hardly any is measured twice.
CREATE FUNCTION ${code}.plain_chunk_end(_after ${code}.key, _range_end text[], _size integer, _room bigint) RETURNS text[]
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _upto ${code}.key := ${code}.key_of(_range_end);
  _wanted bigint := _size::bigint * ${linksPerShard};
  _taken bigint := 0;
  _used bigint := 0;
  _step bigint := least(_wanted, 64);
  _next ${code}.key;
  _bytes bigint;
BEGIN
  WHILE _step > 0 LOOP
    _next := ${code}.key_after(_after, _upto, _step - 1);
    _bytes := ${code}.bytes_between(_after, CASE WHEN _next.k1 IS NULL THEN _upto ELSE _next END);
    IF _used + _bytes > _room AND _taken + _step > 1 THEN
      _step := CASE WHEN _used > _room / 2 THEN 0 ELSE _step / 2 END;
    ELSIF _next.k1 IS NULL THEN
      RETURN _range_end;
    ELSE
      _after := _next;
      _taken := _taken + _step;
      _used := _used + _bytes;
      EXIT WHEN _used > _room * 3 / 4;
      _step := least(_wanted - _taken, (_room * 7 / 8 - _used) * _taken / greatest(_used, 1));
    END IF;
  END LOOP;
  RETURN ${code}.parts_of(_after);
END $switchback$;

-- Gives a row for each column of each link, and then one with each link's parcel, which has the form for its records.
CREATE FUNCTION ${code}.plain_out(_links integer[], _from text[], _range_end text[], _size integer)
RETURNS TABLE (link integer, packed bytea, ends text[], parcel ${code}.parcel)
LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' SET enable_sort = off AS $switchback$
#variable_conflict use_column
<<given>>
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _wanted integer[] := _links;
  _after ${code}.key := ${code}.key_of(_from);
  _ends text[] := ${code}.plain_chunk_end(
    _after, _range_end, _size, ${parcelBytes}::bigint * ${linksPerShard} / cardinality(_links));
  _upto ${code}.key := ${code}.key_of(_ends);
  _counts integer[];
  _records integer;
  _bytes bigint := 0;
BEGIN
  FOR link, _records, packed IN
${packedColumns}
  LOOP
    _counts[link] := coalesce(_counts[link], 0) + _records;
    _bytes := _bytes + octet_length(packed);
    IF _bytes > ${mostBytes} THEN
      RAISE program_limit_exceeded;
    END IF;
    RETURN NEXT;
  END LOOP;
  packed := NULL;
  ends := _ends;
  FOREACH link IN ARRAY _links LOOP
    parcel := ${code}.parcel_of_chunk(link, _after, _upto);
    CONTINUE WHEN parcel.stamps IS NULL;
    parcel.size := coalesce(_counts[link], 0);
    parcel.records := ${code}.plain_form();
    RETURN NEXT;
  END LOOP;
EXCEPTION WHEN program_limit_exceeded THEN
  RAISE data_exception USING MESSAGE = 'switchback: the chunk is larger than it seemed, and will go as records';
END $switchback$;

-- name: pick_end
  IF _size > 0 THEN
    _ends := ${code}.plain_chunk_end(_after, _range_end, _size, 16 * ${parcelBytes});
  END IF;

-- name: packing
CREATE FUNCTION ${code}.packed(_values ${type}[]) RETURNS bytea STABLE
RETURN record_send(ROW(${fields})::${code}.column_values);
