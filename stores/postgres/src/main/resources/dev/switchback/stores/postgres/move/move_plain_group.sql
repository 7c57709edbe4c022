-- How move_plain.sql reaches a group's tables. As in group.sql, their statements are put together at each use.
-- A group has one link, whose number is 0.

-- name: comparing
CREATE FUNCTION ${code}.plain_piece(_name text, _piece text) RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ${descriptions}::jsonb #>> ARRAY[_name, _piece];
END $switchback$;

CREATE FUNCTION ${code}.table_digests(_links integer[], _after ${code}.key, _upto ${code}.key)
RETURNS TABLE (link integer, records bigint, total numeric) LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _name text;
BEGIN
  FOREACH _name IN ARRAY ${code}.members_between(_after, _upto) LOOP
    RETURN QUERY EXECUTE format('SELECT 0, count(*), sum(%s) %s HAVING count(*) > 0', ${code}.plain_piece(_name, 'hash'),
                                ${code}.share_of(${code}.member(_name), _after, _upto)) USING _after.k2, _upto.k2;
    PERFORM ${code}.require_seen(_name, FOUND);
  END LOOP;
END $switchback$;

-- name: sending
-- It counts rows, where keys_between counts keys and makes each one.
CREATE FUNCTION ${code}.key_after(_after ${code}.key, _upto ${code}.key, _skip bigint) RETURNS ${code}.key
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _name text;
  _m ${code}.member;
  _share text;
  _key jsonb;
  _rows bigint;
BEGIN
  FOREACH _name IN ARRAY ${code}.members_between(_after, _upto) LOOP
    _m := ${code}.member(_name);
    _share := ${code}.share_of(_m, _after, _upto);
    EXECUTE format('SELECT %s FROM (SELECT t.* %s ORDER BY %s OFFSET $3 LIMIT 1) t', _m.key, _share, _m.indexed)
    INTO _key USING _after.k2, _upto.k2, _skip;
    IF _key IS NOT NULL THEN
      RETURN ROW(_name, _key)::${code}.key;
    END IF;
    EXECUTE 'SELECT count(*)' || _share INTO _rows USING _after.k2, _upto.k2;
    _skip := _skip - _rows;
  END LOOP;
  RETURN NULL;
END $switchback$;

CREATE FUNCTION ${code}.bytes_between(_after ${code}.key, _upto ${code}.key) RETURNS bigint
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _name text;
  _bytes bigint := 0;
BEGIN
  FOREACH _name IN ARRAY ${code}.members_between(_after, _upto) LOOP
    EXECUTE format('SELECT $3 + coalesce(sum(%s), 0) %s', ${code}.plain_piece(_name, 'size'),
                   ${code}.share_of(${code}.member(_name), _after, _upto))
    INTO _bytes USING _after.k2, _upto.k2, _bytes;
  END LOOP;
  RETURN _bytes;
END $switchback$;

CREATE FUNCTION ${code}.packed_columns(_after ${code}.key, _upto ${code}.key)
RETURNS TABLE (link integer, records bigint, packed bytea) LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _name text;
BEGIN
  FOREACH _name IN ARRAY ${code}.members_between(_after, _upto) LOOP
    RETURN QUERY EXECUTE format(
      'SELECT 0, c.* FROM (SELECT count(*) AS records, %s %s HAVING count(*) > 0) a, LATERAL (VALUES %s) c',
      ${code}.plain_piece(_name, 'gathered'), ${code}.share_of(${code}.member(_name), _after, _upto),
      ${code}.plain_piece(_name, 'packed'))
    USING _after.k2, _upto.k2;
    PERFORM ${code}.require_seen(_name, FOUND);
  END LOOP;
END $switchback$;

-- name: receiving
-- Leaves out the records that are _held. The OFFSET keeps the planner from copying the chunk for each of its columns.
CREATE FUNCTION ${code}.insert_columns(_link integer, _columns ${code}.column_values[], _held ${code}.item[]) RETURNS void
LANGUAGE plpgsql AS $switchback$
DECLARE
  _at integer := 1;
  _width integer;
  _m ${code}.member;
  _keys jsonb[];
  _ignored text;
BEGIN
  WHILE _at < cardinality(_columns) LOOP
    _m := ${code}.member((_columns[_at]).texts[1]);
    _width := ${code}.plain_piece(_m.name, 'width');
    _keys := ARRAY(SELECT (key).k2 FROM unnest(_held) WHERE (key).k1 = _m.name);
    _ignored := ${asTheUser};
    EXECUTE format(
      'INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE
       SELECT * FROM (SELECT %s FROM (SELECT $1, 1 OFFSET 0) given(_columns, _at)) t %s',
      _m.source, ${code}.plain_piece(_m.name, 'columns'), ${code}.plain_piece(_m.name, 'unpacked'),
      CASE WHEN _keys <> '{}' THEN 'WHERE ' || ${code}.plain_piece(_m.name, 'not_held') END)
    USING _columns[_at:_at + _width], _keys;
    _ignored := ${asPinned};
    _at := _at + 1 + _width;
  END LOOP;
END $switchback$;
