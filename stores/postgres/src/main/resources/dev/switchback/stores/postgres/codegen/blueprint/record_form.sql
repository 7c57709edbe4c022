-- A record holds a further table's rows in their own types. Only the SQL of a plan or an index is shown them as jsonb.

-- name: types
${rowTypes}
CREATE TYPE ${code}.shown AS (${shownDefinition});
CREATE FUNCTION ${code}.show_enums() RETURNS void LANGUAGE plpgsql SET search_path FROM CURRENT AS $switchback$
BEGIN ${showEnums} END $switchback$;

-- A json value may hold a NUL or half of a surrogate pair, which jsonb cannot. Nothing is stored from this form.
CREATE FUNCTION ${code}.as_jsonb(_value anyelement) RETURNS jsonb LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN to_jsonb(_value);
EXCEPTION WHEN untranslatable_character OR invalid_text_representation THEN
  RETURN regexp_replace(replace(to_json(_value)::text, E'\\\\', E'\\u005c'),
                        E'\\\\u0000|\\\\ud[89ab]..(?!\\\\ud[c-f])|(?<!\\\\ud[89ab]..)\\\\ud[c-f]..', E'\\\\ufffd', 'gi');
END $switchback$;

-- name: load_shown
CREATE FUNCTION ${code}.load_shown(_keys ${code}.key[]) RETURNS ${code}.shown[] LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
  RETURN ARRAY(SELECT CASE WHEN r.${firstKeyField} IS NOT NULL THEN ROW(${shown})::${code}.shown END FROM unnest(${code}.load_old(_keys)) r);
END $switchback$;

-- The same as a query's text, for a caller that takes one record at a time. It is written out as code, so that it gets the
-- guard of rewrites.sql on that caller's behalf.
CREATE FUNCTION ${code}.each_shown() RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN $switchback_query$${eachShown}$switchback_query$;
END $switchback$;

-- name: each_shown
SELECT CASE WHEN r.${firstKeyField} IS NOT NULL THEN ROW(${shown})::${code}.shown END AS _record
FROM (SELECT ${loadOne} AS _loaded WHERE ${typesHold} OFFSET 0) _l, LATERAL (SELECT (_l._loaded).*) r

-- name: point_indexes_at_shown
-- An index's functions outlast ours, and those of an earlier release take load_old to give jsonb.
DO $switchback$
DECLARE
  _function oid;
BEGIN
  FOR _function IN SELECT oid FROM pg_proc WHERE pronamespace = to_regnamespace(${feedName}) AND proname LIKE 'documents%'
                     AND strpos(prosrc, '.load_old(_keys)) AS _record') > 0 LOOP
    EXECUTE replace(pg_get_functiondef(_function), '.load_old(_keys)) AS _record', '.load_shown(_keys)) AS _record');
  END LOOP;
END $switchback$;

-- name: rows_of_table
ARRAY(SELECT ROW(${columns})::${rowType} FROM ${table} c WHERE ${matches} ORDER BY ${order})

-- name: rows_of_field
SELECT ${columns} FROM record r, unnest(r.${field}) e

-- name: requested_rows
  IF _body ? ${name} THEN
    _elements := nullif(_body -> ${name}, 'null');
    IF EXISTS (SELECT FROM jsonb_array_elements(_elements) e(element), jsonb_to_record(e.element) x(${keyDefinition})
               WHERE e.element - ${columnNames} <> '{}' OR NOT (${sameKey})) THEN
      RAISE invalid_parameter_value USING MESSAGE = format('an element of %s has an unknown field, or another record''s key', ${name});
    END IF;
    _record.${field} := ARRAY(SELECT ROW(${values})::${rowType} FROM jsonb_array_elements(_elements) e(element), ${parsed});
  END IF;

-- name: parsed
jsonb_to_record(e.element) x(${definition})

-- name: parsed_over_held
-- A client sends an array back whole, and JSON does not tell all of a value. One that it sent back as it was shown stays as it is.
jsonb_to_record(e.element) own(${ownKeyDefinition}),
      LATERAL (SELECT (SELECT ROW(${columns})::${rowType} FROM ${table} c WHERE ${matches}) AS held OFFSET 0) h,
      LATERAL (SELECT ARRAY(SELECT s.key FROM jsonb_each(${code}.as_jsonb(h.held)) s WHERE s.value::text = (e.element -> s.key)::text) AS names OFFSET 0) same,
      ${code}.populate(jsonb_populate_record(h.held, ${code}.nulls_for_objects(e.element - same.names)), ${readableElement}) x
