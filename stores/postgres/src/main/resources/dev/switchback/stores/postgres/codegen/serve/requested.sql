-- From the body of a PUT or a PATCH to the record that it asks for.

-- name: functions
-- An object of nulls under these names. A composite that is populated keeps the members that its JSON leaves out, so it is cleared first.
CREATE FUNCTION ${code}.nulls_for_objects(_fields jsonb) RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN (SELECT coalesce(jsonb_object_agg(key, NULL::text), '{}') FROM jsonb_each(_fields) WHERE jsonb_typeof(value) = 'object');
END $switchback$;

-- Null for a value that no read can have shown, so that a write may replace it.
CREATE FUNCTION ${code}.as_last_shown(_value anyelement) RETURNS jsonb LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ${code}.as_jsonb(_value);
EXCEPTION WHEN ${dataErrors} OR internal_error OR feature_not_supported THEN
  RETURN NULL;
END $switchback$;

-- An hstore is shown as an object, and read only from its own text.
CREATE FUNCTION ${code}.hstore_text(_value jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN CASE jsonb_typeof(_value)
    WHEN 'object' THEN (SELECT to_jsonb(coalesce(string_agg(concat(
        '"', regexp_replace(key, '["\\]', '\\\&', 'g'), '"=>', coalesce('"' || regexp_replace(value, '["\\]', '\\\&', 'g') || '"', 'NULL')), ','), ''))
      FROM jsonb_each_text(_value))
    WHEN 'array' THEN (SELECT coalesce(jsonb_agg(${code}.hstore_text(value) ORDER BY n), '[]') FROM jsonb_array_elements(_value) WITH ORDINALITY e(value, n))
    ELSE _value END;
END $switchback$;

CREATE FUNCTION ${code}.with_hstore_texts(_fields jsonb, _names text[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN _fields || (SELECT coalesce(jsonb_object_agg(key, ${code}.hstore_text(value)), '{}') FROM jsonb_each(_fields) WHERE key = ANY (_names));
END $switchback$;

CREATE FUNCTION ${code}.merge_patch(_target jsonb, _patch jsonb) RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  IF jsonb_typeof(_patch) <> 'object' THEN
    RETURN _patch;
  END IF;
  RETURN (SELECT coalesce(jsonb_object_agg(key, CASE WHEN p.value IS NULL THEN t.value ELSE ${code}.merge_patch(t.value, p.value) END), '{}')
          FROM jsonb_each(CASE WHEN jsonb_typeof(_target) = 'object' THEN _target ELSE '{}' END) t
          FULL JOIN jsonb_each(_patch) p USING (key)
          WHERE p.value IS DISTINCT FROM 'null');
END $switchback$;

-- The record that a PUT (_current is null) or a PATCH asks for. A patch leaves the bytes of other fields alone.
CREATE FUNCTION ${code}.requested(k ${code}.key, _current ${code}.record, _body jsonb)
RETURNS ${code}.record LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _record ${code}.record;
BEGIN
${requesting}
  RETURN _record;
END $switchback$;

-- name: requesting
-- From _current and _body to _record, which may be another name for _current. Each transaction pays for every
-- expression that it meets, so a PUT that gives each field plainly meets few.
IF ${isPlainPut} THEN
  _record := ${populate}(_current, ${plainBody});
ELSE
DECLARE
  _implied jsonb;
  _elements jsonb;
  _is_put boolean := _current.${firstKeyField} IS NULL;
  _held ${code}.record;
  _unchanged text[] := '{}';
BEGIN
  IF _body - ${fieldNames} <> '{}' THEN
    RAISE invalid_parameter_value USING MESSAGE = format('the record has no field %s',
      (SELECT string_agg(to_json(name)::text, ', ') FROM jsonb_object_keys(_body - ${fieldNames}) name));
  END IF;
  IF _is_put THEN
    IF NOT _body ?& ${fieldNames} THEN
      _implied := jsonb_build_object(${keyAsJson});
${defaults}
      _body := _implied || _body;
    END IF;
  ELSIF jsonb_path_exists(_body, 'strict $.* ? (@.type() == "object")') THEN
    _body := (SELECT jsonb_object_agg(key, ${code}.merge_patch(CASE WHEN jsonb_typeof(value) <> 'object' THEN NULL::jsonb
${patchTargets}
                END, value)) FROM jsonb_each(_body));
  END IF;
${findUnchanged}
  IF NOT _is_put AND jsonb_path_exists(_body, 'strict $.* ? (@.type() == "object")') THEN
    _current := jsonb_populate_record(_current, ${code}.nulls_for_objects(_body${lessWholeFields}));
  END IF;
  _record := ${populate}(_current, ${readableBody});
${exactValues}
${requestedRows}
${distinctChecks}
END;
END IF;
IF (${recordHasKey}) IS NOT TRUE THEN
  RAISE invalid_parameter_value USING MESSAGE = 'the key in the body is not the key in the path';
END IF;

-- name: is_plain_put
_current.${firstKeyField} IS NULL AND _body ?& ${fieldNames} AND _body - ${fieldNames} = '{}' AND NOT (${mayBeLossy})

-- name: default
    IF NOT _body ? ${name} THEN
      _implied := _implied || jsonb_build_object(${name}, ${value});
    END IF;

-- name: distinct_elements
  -- Both would be compared with the one row that has their key. Whether two new rows clash is for the table to say.
  IF _body ? ${name} THEN
    IF EXISTS (SELECT FROM (SELECT ${identity} FROM (${wanted}) t GROUP BY ${identity} HAVING count(*) > 1) r
               WHERE (SELECT true FROM ${table} t WHERE ${sameRow})) THEN
      RAISE unique_violation USING MESSAGE = format('two elements of %s have the same key', ${name});
    END IF;
  END IF;

-- name: find_unchanged
-- JSON does not tell all of a value. One that is sent back as it was shown stays as it is. In a patch, a null always clears.
  IF ${mayBeLossy} THEN
    _held := _current;
    IF _is_put THEN
      _held := ${held};
    END IF;
${comparisons}
  END IF;

-- name: is_unchanged
    IF (_is_put OR _body -> ${name} <> 'null') AND ${code}.as_last_shown(_held.${field})::text = (_body -> ${name})::text AND _implied -> ${name} IS NULL THEN
      _unchanged := _unchanged || ${name}::text;
    END IF;

-- name: keep_unchanged
  IF ${name} = ANY (_unchanged) THEN
    _record.${field} := _held.${field};
  END IF;

-- name: json_default
-- It came as text, since its own null would pass for SQL's.
  IF _implied ? ${name} THEN
    _record.${field} := _implied ->> ${name};
  END IF;

-- name: json_null
-- Where SQL's null cannot be meant, JSON's is.
  IF _is_put AND _body -> ${name} = 'null' AND _implied -> ${name} IS NULL THEN
    _record.${field} := 'null';
  END IF;
