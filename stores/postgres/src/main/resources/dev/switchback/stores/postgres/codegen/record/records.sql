-- Keys, records and versions. An array of records runs parallel to its array of keys, with null for an absent record.

-- name: functions
CREATE TYPE ${code}.key AS (${keyDefinition});
CREATE TYPE ${code}.record AS (${recordDefinition});

CREATE FUNCTION ${code}.keys_of(_parts text[]) RETURNS ${code}.key[] LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ARRAY(SELECT ROW(${keyFromParts})::${code}.key FROM generate_series(1, cardinality(_parts), ${keyWidth}) i);
END $switchback$;

CREATE FUNCTION ${code}.parts_of(k ${code}.key) RETURNS text[] LANGUAGE sql STABLE AS $switchback$
  SELECT CASE WHEN k.k1 IS NOT NULL THEN ARRAY[${keyAsParts}] END
$switchback$;

CREATE FUNCTION ${code}.label_of(k ${code}.key) RETURNS text LANGUAGE sql STABLE AS $switchback$
  SELECT array_to_string(${code}.parts_of(k), '/')
$switchback$;

-- Every writer of a record holds its version row from here until it commits. A step of 0 only claims the row.
CREATE FUNCTION ${code}.bump(_keys ${code}.key[], _step integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  INSERT INTO ${state}.versions AS v
  SELECT k.*, _step * (SELECT epoch FROM ${fences} WHERE slice = ${sliceOfK}), _step * (${floor} + 1), ${mirror} FROM unnest(_keys) k
  ON CONFLICT (${keyNames}) DO UPDATE
  SET epoch = greatest(v.epoch, excluded.epoch), counter = greatest(v.counter + _step, excluded.counter), mirrored = excluded.mirrored
${keepSpelling};
END $switchback$;

-- The round-trip law's "identical". Text decides, because = finds 1.10 and 1.1 equal; equal bytes are the short cut.
CREATE FUNCTION ${code}.same(_a ${code}.record, _b ${code}.record) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
  IF _a.${firstKeyField} IS NULL OR _b.${firstKeyField} IS NULL THEN
    RETURN _a.${firstKeyField} IS NULL AND _b.${firstKeyField} IS NULL;
  END IF;
  IF _a *= _b OR _a::text = _b::text THEN
    RETURN true;
  END IF;
  RETURN ${code}.same_values(_a, _b) OR coalesce(${sameWhenNormalized}, false);
END $switchback$;

-- For an operator's eyes. A type may have values that its cast to json refuses.
CREATE FUNCTION ${code}.as_json_or_text(_record ${code}.record) RETURNS json LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN to_json(_record);
EXCEPTION WHEN ${dataErrors} OR internal_error OR feature_not_supported THEN
  RETURN json_build_object('its text', _record::text);
END $switchback$;

CREATE FUNCTION ${code}.require_same(_keys ${code}.key[], _given ${code}.record[], _read ${code}.record[])
RETURNS void LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  FOR _i IN 1 .. cardinality(_keys) LOOP
    IF NOT ${code}.same(_given[_i], _read[_i]) THEN
      RAISE check_violation USING CONSTRAINT = 'switchback_misfit', MESSAGE = format(
        'stored and read back, it differs in %s',
        coalesce((SELECT string_agg(g.key, ', ') FROM json_each(${code}.as_json_or_text(_given[_i])) g
                  JOIN json_each(${code}.as_json_or_text(_read[_i])) r USING (key) WHERE g.value::text <> r.value::text), 'whether it exists'));
    END IF;
  END LOOP;
END $switchback$;

-- name: of_roots
CREATE FUNCTION ${code}.keys_between(_after ${code}.key, _upto ${code}.key, _limit bigint)
RETURNS ${code}.key[] LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
  RETURN ARRAY(SELECT ${rootKey} FROM (${rootKeysBetween}) t WHERE ${seesAllRows});
END $switchback$;

CREATE FUNCTION ${code}.have_roots(_keys ${code}.key[]) RETURNS boolean[] LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ARRAY(SELECT (SELECT true FROM ${root} t WHERE ${rootMatches}) IS NOT NULL FROM unnest(_keys) k);
END $switchback$;

CREATE FUNCTION ${code}.lock_roots(_keys ${code}.key[]) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  PERFORM count(*) FROM unnest(_keys) k, LATERAL (SELECT FROM ${root} t WHERE ${rootMatches} FOR NO KEY UPDATE) locked;
END $switchback$;

-- name: last_key
(SELECT ${rootKey} FROM ${root} t WHERE ${seesAllRows} ORDER BY ${rootKeyDescending} LIMIT 1)

-- name: bytes
pg_relation_size(${rootName}), (SELECT sum(pg_relation_size(relid)) FROM pg_partition_tree(${rootName}))

-- name: sampled_keys
ARRAY(SELECT ${rootKey} FROM ${rootTable} t TABLESAMPLE SYSTEM (_percent) ORDER BY ${rootKeyColumns})
