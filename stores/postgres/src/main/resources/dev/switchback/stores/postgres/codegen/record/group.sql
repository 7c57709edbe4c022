-- How a group's records are read. Each table has only a description, from which its statements are put together at
-- each use. A session would keep some 200 kB of plans for each table that had functions of its own.

-- name: members
-- The texts after the name are SQL over the row t, the key k, and the stored row r. RowKey.java explains the key.
CREATE TYPE ${code}.member AS (
  name text, width integer, source text, aliases text, row_type text, image text, fields text,
  key text, indexed text, sought text, matches text, hashed boolean, shared boolean,
  columns text, given text, assignments text,
  -- For a table with no key: each is equal for two forms of one row. The last holds only if an UPDATE wrote them.
  pairings text[]);

CREATE FUNCTION ${code}.member(_name text) RETURNS ${code}.member LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN jsonb_populate_record(NULL::${code}.member, ${descriptions}::jsonb -> _name);
END $switchback$;

CREATE FUNCTION ${code}.member_names() RETURNS text[] LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ${names};
END $switchback$;

-- With those that have come since these functions were made.
CREATE FUNCTION ${code}.group_tables() RETURNS text[] LANGUAGE plpgsql STABLE
SET search_path FROM CURRENT SET enable_seqscan = on AS $switchback$
BEGIN
  RETURN ARRAY(SELECT unnest(${code}.member_names()) UNION (${query}) ORDER BY 1);
END $switchback$;

-- jsonb sorts null before all numbers, and booleans after them.
CREATE FUNCTION ${code}.rank(_value numeric) RETURNS jsonb STABLE
RETURN CASE _value WHEN '-Infinity' THEN 'null' WHEN 'Infinity' THEN 'false' WHEN 'NaN' THEN 'true'
                   ELSE to_jsonb(trim_scale(_value)) END;

CREATE FUNCTION ${code}.half(_value uuid, _from integer) RETURNS bigint STABLE
RETURN ('x' || encode(substr(uuid_send(_value), _from, 8), 'hex'))::bit(64)::bigint # (1::bigint << 63);

-- A row is looked up by its key's text. One that is not found so would count as deleted in both stores, also by verification.
CREATE FUNCTION ${code}.spelled(_text text, _reads_back boolean, _table text) RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  IF ${moving} AND NOT _reads_back THEN
    RAISE feature_not_supported USING HINT = 'Write the value as its text reads, with a cast to text and back.',
      MESSAGE = format('switchback: a key of %s reads back from its text as another value, so its row cannot move', _table);
  END IF;
  RETURN _text;
END $switchback$;

-- name: reading
-- Only the record API shares a commit between clients, and a group has none.
CREATE FUNCTION ${code}.require_shareable(_lands boolean DEFAULT false) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE feature_not_supported USING MESSAGE = 'switchback: a group takes no shared commit';
END $switchback$;

-- Follows a read of the table, which has locked it. One that was rewritten after the snapshot looks empty.
CREATE FUNCTION ${code}.require_seen(_name text, _found boolean) RETURNS void LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  IF row_security_active(to_regclass(_name)) THEN
    PERFORM ${code}.require_no_hidden_rows(ARRAY[_name]);
  END IF;
  IF NOT _found THEN
    PERFORM ${code}.require_no_rewrite(ARRAY[(${code}.member(_name)).source]);
  END IF;
END $switchback$;

-- The query for what the record of the key k holds. It is the text of a row.
-- Where rows may share a key it is an array of the different ones, each after the number of times that it is there.
CREATE FUNCTION ${code}.reading(_m ${code}.member) RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN format(
    CASE WHEN _m.shared THEN 'SELECT array_agg(n || held ORDER BY held COLLATE "C")::text
                              FROM (SELECT %s, count(*) FROM %s t WHERE %s GROUP BY 1) alike(held, n)'
         WHEN _m.hashed THEN 'SELECT %s FROM %s t WHERE %s AND %s = k.k2'
         ELSE 'SELECT %s FROM %s t WHERE %s' END, _m.fields, _m.source, _m.matches, _m.key);
END $switchback$;

-- That for each key, by its place, or with _measured only its length.
CREATE FUNCTION ${code}.rows_at(_keys ${code}.key[], _measured boolean) RETURNS TABLE (place bigint, held text)
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _wanted record;
  _m ${code}.member;
  _branch integer;
  _done integer := 0;
  _ignored text;
BEGIN
  WHILE _done < cardinality(_keys) AND cardinality(_keys) <= ${few} LOOP
    place := _done + 1;
    _branch := ${code}.branch_of((_keys[place]).k1);
    EXIT WHEN _branch IS NULL;
    held := ${code}.row_at(_keys[place], _branch);
    IF (_keys[place]).k1 IS DISTINCT FROM (_keys[_done]).k1 AND row_security_active(to_regclass((_keys[place]).k1)) THEN
      _ignored := ${code}.require_seen((_keys[place]).k1, true);
    END IF;
    _done := place;
    CONTINUE WHEN held IS NULL;
    held := CASE WHEN _measured THEN octet_length(held)::text ELSE held END;
    RETURN NEXT;
  END LOOP;
  IF _done = cardinality(_keys) THEN
    RETURN;
  END IF;
  FOR _wanted IN
    SELECT k1, array_agg(k2) AS keys, array_agg(ordinality) AS places FROM unnest(_keys) WITH ORDINALITY
    WHERE ordinality > _done GROUP BY k1
  LOOP
    _m := ${code}.member(_wanted.k1);
    -- An earlier move may have left versions of a table that has gone since.
    CONTINUE WHEN _m.name IS NULL;
    RETURN QUERY EXECUTE format(
      'SELECT k.place, ' || CASE WHEN _measured THEN 'octet_length(r.held)::text' ELSE 'r.held' END
      || ' FROM unnest($1, $2) k(k2, place), LATERAL (SELECT (%s) OFFSET 0) r(held) WHERE r.held IS NOT NULL',
      ${code}.reading(_m))
    USING _wanted.keys, _wanted.places;
    _ignored := ${code}.require_seen(_m.name, FOUND);
  END LOOP;
END $switchback$;

CREATE FUNCTION ${code}.load_old(_keys ${code}.key[]) RETURNS ${code}.record[] LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _records ${code}.record[] := array_fill(NULL::${code}.record, ARRAY[coalesce(cardinality(_keys), 0)]);
  _place integer;
  _held text;
BEGIN
  FOR _place, _held IN SELECT * FROM ${code}.rows_at(_keys, false) LOOP
    _records[_place] := ROW((_keys[_place]).k1, (_keys[_place]).k2, _held);
  END LOOP;
  RETURN _records;
END $switchback$;

-- How many of these records, from the first, it takes to pass _bytes. Null if they all leave room.
CREATE FUNCTION ${code}.fitting(_keys ${code}.key[], _bytes bigint) RETURNS integer LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _from integer := 0;
  _step integer := 64;
  _fitting integer;
BEGIN
  WHILE _fitting IS NULL AND _from < cardinality(_keys) LOOP
    SELECT _from + min(place) FILTER (WHERE so_far > _bytes), _bytes - coalesce(max(so_far), 0) INTO _fitting, _bytes
    FROM (SELECT place, sum(held::bigint + ${bytesOfKey}) OVER (ORDER BY place) AS so_far
          FROM ${code}.rows_at(_keys[_from + 1:_from + _step], true)) running;
    _from := _from + _step;
    _step := 2 * _step;
  END LOOP;
  RETURN _fitting;
END $switchback$;

-- The tables that have a share in the keys (_after, _upto], in order.
CREATE FUNCTION ${code}.members_between(_after ${code}.key, _upto ${code}.key) RETURNS text[]
LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ARRAY(SELECT name FROM unnest(${code}.member_names()) name
               WHERE (name < _after.k1 COLLATE "C" OR name > _upto.k1 COLLATE "C") IS NOT TRUE ORDER BY name COLLATE "C");
END $switchback$;

-- The FROM and WHERE of a table's share. They take the k2 of both bounds.
CREATE FUNCTION ${code}.share_of(_m ${code}.member, _after ${code}.key, _upto ${code}.key) RETURNS text
LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN format(
    concat(' FROM %1$s t WHERE true',
           CASE WHEN _m.name IS DISTINCT FROM _after.k1 THEN ''
                WHEN _m.hashed THEN ' AND %2$s >= (SELECT %3$s FROM (SELECT $1) k(k2)) AND %4$s > $1'
                ELSE ' AND (%2$s) > (SELECT %3$s FROM (SELECT $1) k(k2))' END,
           CASE WHEN _m.name IS DISTINCT FROM _upto.k1 THEN ''
                WHEN _m.hashed THEN ' AND %2$s <= (SELECT %3$s FROM (SELECT $2) k(k2)) AND %4$s <= $2'
                ELSE ' AND (%2$s) <= (SELECT %3$s FROM (SELECT $2) k(k2))' END),
    _m.source, _m.indexed, _m.sought, _m.key);
END $switchback$;

-- A table that was never analyzed would otherwise be sorted whole for each chunk.
CREATE FUNCTION ${code}.keys_in(_m ${code}.member, _after ${code}.key, _upto ${code}.key, _limit bigint)
RETURNS ${code}.key[] LANGUAGE plpgsql STABLE SET enable_sort = off AS $switchback$
DECLARE
  _keys ${code}.key[];
BEGIN
  EXECUTE concat(
    'SELECT ARRAY(SELECT ', CASE WHEN _m.shared THEN 'DISTINCT ON (' || _m.indexed || ') ' END,
    'ROW($3, ', _m.key, ')::', ${codeName}, '.key', ${code}.share_of(_m, _after, _upto),
    ' ORDER BY ', _m.indexed, CASE WHEN _m.hashed AND NOT _m.shared THEN ', ' || _m.key END, ' LIMIT $4)')
  INTO _keys USING _after.k2, _upto.k2, _m.name, _limit;
  PERFORM ${code}.require_seen(_m.name, _keys <> '{}');
  RETURN _keys;
END $switchback$;

CREATE FUNCTION ${code}.keys_between(_after ${code}.key, _upto ${code}.key, _limit bigint) RETURNS ${code}.key[]
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _keys ${code}.key[] := '{}';
  _name text;
BEGIN
  FOREACH _name IN ARRAY ${code}.members_between(_after, _upto) LOOP
    _keys := _keys || ${code}.keys_in(${code}.member(_name), _after, _upto, _limit - cardinality(_keys));
    EXIT WHEN cardinality(_keys) >= _limit;
  END LOOP;
  RETURN _keys;
END $switchback$;

CREATE FUNCTION ${code}.records_at(_keys ${code}.key[]) RETURNS SETOF ${code}.record
LANGUAGE plpgsql STABLE ROWS 1 AS $switchback$
BEGIN
  RETURN QUERY SELECT * FROM unnest(${code}.load_old(_keys)) r WHERE r.rows IS NOT NULL;
END $switchback$;

CREATE FUNCTION ${code}.records_in(_after ${code}.key, _upto ${code}.key) RETURNS SETOF ${code}.record
LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _name text;
  _m ${code}.member;
BEGIN
  FOREACH _name IN ARRAY ${code}.members_between(_after, _upto) LOOP
    _m := ${code}.member(_name);
    IF _m.shared THEN
      RETURN QUERY SELECT * FROM ${code}.records_at(${code}.keys_in(_m, _after, _upto, NULL));
    ELSE
      RETURN QUERY EXECUTE concat('SELECT $3, ', _m.key, ', ', _m.fields, ${code}.share_of(_m, _after, _upto))
      USING _after.k2, _upto.k2, _name;
      PERFORM ${code}.require_seen(_name, FOUND);
    END IF;
  END LOOP;
END $switchback$;

CREATE FUNCTION ${code}.have_roots(_keys ${code}.key[]) RETURNS boolean[] LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _have boolean[] := array_fill(false, ARRAY[coalesce(cardinality(_keys), 0)]);
  _place integer;
BEGIN
  FOR _place IN SELECT place FROM ${code}.rows_at(_keys, true) LOOP
    _have[_place] := true;
  END LOOP;
  RETURN _have;
END $switchback$;

CREATE FUNCTION ${code}.lock_roots(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _wanted record;
BEGIN
  FOR _wanted IN SELECT ${code}.member(k1) AS m, array_agg(k2) AS keys FROM unnest(_keys) GROUP BY k1 ORDER BY k1 LOOP
    CONTINUE WHEN (_wanted.m).name IS NULL;
    EXECUTE format('SELECT count(*) FROM unnest($1) k(k2), LATERAL (SELECT FROM %s t WHERE %s FOR NO KEY UPDATE) locked',
                   (_wanted.m).source, (_wanted.m).matches) USING _wanted.keys;
  END LOOP;
END $switchback$;

-- For an amendment: the keys of the table's rows t that meet the condition, which may name columns that were added.
CREATE FUNCTION ${code}.keys_where(_name text, _condition text, _among jsonb[] DEFAULT NULL)
RETURNS SETOF ${code}.key LANGUAGE plpgsql STABLE ${pinned} AS $switchback$
DECLARE
  _m ${code}.member := ${code}.member(_name);
BEGIN
  RETURN QUERY EXECUTE format(
    'SELECT $1, %1$s FROM ' || CASE WHEN _among IS NULL THEN '%2$s t'
      ELSE 'unnest($2) k(k2), LATERAL (SELECT * FROM %2$s t WHERE %4$s OFFSET 0) t' END || ' WHERE %3$s',
    _m.key, _name, _condition, _m.matches) USING _name, _among;
END $switchback$;

CREATE FUNCTION ${code}.sampled_keys(_percent float8) RETURNS ${code}.key[] LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _m ${code}.member;
  _all ${code}.key[];
  _own ${code}.key[];
BEGIN
  FOR _m IN SELECT m.* FROM unnest(${code}.member_names()) n(name), ${code}.member(n.name) m LOOP
    EXECUTE format('SELECT ARRAY(SELECT ROW($1, %s)::%s.key FROM %s t%s TABLESAMPLE SYSTEM ($2))',
                   _m.key, ${codeName}, _m.name, _m.aliases) INTO _own USING _m.name, _percent;
    _all := _all || _own;
  END LOOP;
  RETURN ARRAY(SELECT unnest(_all) ORDER BY 1);
END $switchback$;

-- name: bytes
(SELECT sum(pg_relation_size(coalesce(relid, name::regclass)))
 FROM unnest(${code}.member_names()) name LEFT JOIN pg_partition_tree(name::regclass) ON true)

-- name: root
${code}.records_at(ARRAY[ROW(k.k1, k.k2)::${code}.key])

-- name: last_key
(SELECT ROW(max(name COLLATE "C") || ' ', '[]')::${code}.key FROM unnest(${code}.member_names()) name)

-- name: keys_with_values
SELECT ROW(k.*)::${code}.key FROM ${code}.keys_where(${table}, ${holdsValue}, ${among}) k

-- name: noted
ARRAY(SELECT DISTINCT k2 FROM ${noted} WHERE k1 = ${table})

-- name: widen_misfits
-- A misfit is kept as text, which goes by position, and the added columns come last.
CREATE FUNCTION ${code}.widen_misfits() RETURNS void LANGUAGE sql ${pinned} AS $switchback$
  UPDATE ${move}.misfits m SET record = (
    SELECT ROW(k1, k2, CASE WHEN starts_with(held, '(') THEN left(held, -1) || added
                            ELSE ARRAY(SELECT left(unnest(held::text[]), -1) || added)::text END)::text
    FROM (SELECT (m.record::${code}.record).rows AS held, ',' || substr(ROW(${defaults})::text, 2) AS added) r)
  WHERE record IS NOT NULL AND k1 = ${table}
$switchback$;
SELECT ${code}.widen_misfits();
DROP FUNCTION ${code}.widen_misfits;

-- name: may_be_wider
-- A condition, whose cost does not grow with the tables: one of those of _keys has gained a column.
(_keys IS NULL OR EXISTS (
  SELECT FROM (SELECT DISTINCT k1 FROM unnest(_keys)) k
  WHERE (${code}.member(k1)).width
    <> (SELECT count(*) FROM pg_attribute WHERE attrelid = to_regclass(k1) AND attnum > 0 AND NOT attisdropped)))
