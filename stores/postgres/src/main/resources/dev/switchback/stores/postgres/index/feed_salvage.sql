-- What can be made of a document whose query fails, so that searches still find its record.

-- name: functions
-- The query and its settings are read from the layout's own function, so this serves a layout of any release.
CREATE OR REPLACE FUNCTION ${feed}.salvage(_layout bigint, _key text[]) RETURNS text
LANGUAGE plpgsql STABLE ${pinned} AS $salvage$
DECLARE
  _query text := ${feed}.use_query_of(_layout);
BEGIN
  IF to_regproc(${codeName} || '.load_shown') IS NULL THEN
    RETURN ${feed}.salvage_from(_query, (${code}.load_old(${code}.keys_of(_key)))[1]);
  END IF;
  RETURN ${feed}.salvage_from(_query, (${code}.load_shown(${code}.keys_of(_key)))[1]);
END $salvage$;

-- The first value of a query over a record, in an array. Null if the query fails on this record.
CREATE OR REPLACE FUNCTION ${feed}.tried(_query text, _record anyelement, _unread jsonb) RETURNS text[]
LANGUAGE plpgsql STABLE AS $salvage$
DECLARE
  _value text;
BEGIN
  EXECUTE 'WITH record AS (SELECT ($1).* OFFSET 0) ' || _query INTO _value USING jsonb_populate_record(_record, _unread);
  RETURN ARRAY[_value];
EXCEPTION WHEN OTHERS OR assert_failure THEN
  IF left(SQLSTATE, 2) IN ('40', '53', '55', '58') THEN
    RAISE;
  END IF;
  RETURN NULL;
END $salvage$;

CREATE OR REPLACE FUNCTION ${feed}.salvage_from(_query text, _record anyelement) RETURNS text
LANGUAGE plpgsql STABLE AS $salvage$
DECLARE
  _gives_row text := format('SELECT 1 FROM (%s) _d', _query);
  _unread jsonb := '{}';
  _name text;
BEGIN
  -- A query that fails before it gives a row gets nulls in place of the values that it fails on.
  IF ${feed}.tried(_gives_row, _record, _unread) IS NULL THEN
    SELECT jsonb_object_agg(attname, NULL::text) INTO _unread
    FROM pg_type t JOIN pg_attribute ON attrelid = typrelid AND attnum > 0 AND NOT attisdropped
    WHERE t.oid = pg_typeof(_record);
    -- A domain may refuse a null.
    _unread := _unread - ARRAY(SELECT name FROM jsonb_object_keys(_unread) name
                               WHERE ${feed}.tried('SELECT 1', _record, jsonb_build_object(name, NULL)) IS NULL);
    FOR _name IN SELECT jsonb_object_keys(_unread) LOOP
      IF ${feed}.tried(_gives_row, _record, _unread - _name) IS NOT NULL THEN
        _unread := _unread - _name;
      END IF;
    END LOOP;
  END IF;
  IF (${feed}.tried(_gives_row, _record, _unread))[1] IS NULL THEN
    RETURN NULL;
  END IF;
  -- Asked for one field, the server leaves out the work for the others.
  RETURN (
    SELECT concat('{', string_agg(to_json(field) || ':' || (${feed}.tried(
      format('SELECT coalesce(to_json(_d.%I)::text, ''null'') FROM (%s) _d', field, _query), _record, _unread))[1], ',' ORDER BY n), '}')
    FROM json_object_keys((${feed}.tried(
      format('SELECT to_json(_e.*) FROM (SELECT _d.* FROM (SELECT) _o LEFT JOIN (%s) _d ON false) _e', _query),
      _record, _unread))[1]::json) WITH ORDINALITY f(field, n));
END $salvage$;
