-- The server takes the words now, today, tomorrow and yesterday for a date or a time, so SQL can read the clock with no function.

-- name: functions
-- The stretches of the SQL whose value becomes a date or a time: each as it is written, and its strings that could be part of that value.
CREATE FUNCTION ${code}.made_into_times(_sql text) RETURNS TABLE (written text, strings text) LANGUAGE plpgsql STABLE ROWS 3 AS $switchback$
DECLARE
  _raw text[];
  _t text[];
  _partner integer[];  -- of a parenthesis
  _within integer[];   -- the parenthesis that a token is in
  _open integer[] := '{}';
  _types text[];
  _parsers text[];
  _names text[] := '{}';
  _from integer;
  _to integer;
  _at integer;
BEGIN
  SELECT array_agg(m[1] || m[2] ORDER BY n), array_agg(lower(btrim(m[1], '"')) ORDER BY n) INTO _raw, _t
  FROM regexp_matches(_sql, $re$(--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/|[eE]'(?:[^'\\]|\\.|'')*'|'(?:[^']|'')*'|\$\$[^$]*\$\$|"[^"]*"|[[:alnum:]_]+|::|:=|[-<>=!~#?]?[<>=]>?|~\*|\S)(\s*)$re$, 'g')
    WITH ORDINALITY found(m, n) WHERE m[1] !~ '^(--|/\*)';
  _types := ARRAY(SELECT typname FROM pg_type WHERE typname = ANY (_t::name[]) AND (typcategory = 'D' OR typname ~ '^(date|ts|tstz)(multi)?range$'));
  _parsers := ARRAY(SELECT proname FROM pg_proc p JOIN pg_type y ON y.oid = prorettype WHERE proname = ANY (_t::name[]) AND p.oid >= 16384 AND typcategory = 'D');
  FOR _i IN 1 .. coalesce(cardinality(_t), 0) LOOP
    _within[_i] := _open[1];
    IF _t[_i] IN ('(', '[') THEN
      _open := _i || _open;
    ELSIF _t[_i] IN (')', ']') AND _open <> '{}' THEN
      _partner[_i] := _open[1];
      _partner[_open[1]] := _i;
      _open := _open[2:];
    END IF;
  END LOOP;

  -- First the casts and calls. Then what is given a name that those use, or that a column or variable of such a type has.
  FOR _pass IN 1 .. 2 LOOP
    FOR _i IN 1 .. coalesce(cardinality(_t), 0) LOOP
      _from := NULL;
      _at := CASE _t[_i - 1] WHEN '.' THEN _i - 3 ELSE _i - 1 END;
      IF _t[_at] = 'as' AND (CASE _pass WHEN 1 THEN _t[_i] = ANY (_types) ELSE _t[_i] = ANY (_names) AND _within[_i] IS NOT NULL OR EXISTS (
           SELECT FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attname = _t[_i]::name JOIN pg_type y ON y.oid = atttypid
           WHERE c.oid = ANY (ARRAY(SELECT to_regclass(name) FROM unnest(${tables}) name)) AND typcategory = 'D') END) THEN
        _to := _at - 1;
        _from := _at;
        WHILE _t[_from - 1] NOT IN (',', '(', ';', 'select') LOOP
          _from := CASE WHEN _t[_from - 1] IN (')', ']') THEN coalesce(_partner[_from - 1], 1) ELSE _from - 1 END;
        END LOOP;
      ELSIF _pass = 2 THEN
        IF _t[_i] = ':=' AND _t[_i - 2 : _i - 1] && (_names || _types) THEN
          _from := _i + 1;
          _to := coalesce(array_position(_t, ';', _i), 0) - 1;
        END IF;
      ELSIF _t[_i] = ANY (_types) AND _t[_at] = '::' THEN
        _to := _at - 1;
        LOOP
          _from := least(_at - 1, _partner[_at - 1]);
          IF _t[_from] IN ('(', '[') AND _t[_from - 1] ~ '^\w+$' AND _t[_from - 1] !~ '^(select|return|when|then|else|and|or|not|in|on|by|from|where)$' THEN
            _from := _from - 1;
          END IF;
          _from := CASE _t[_from - 1] WHEN '.' THEN _from - 2 ELSE _from END;
          _at := _from - 1;
          EXIT WHEN _t[_at] IS DISTINCT FROM '::';
        END LOOP;
      ELSIF _t[_i] = ANY (_types || _parsers) THEN
        _at := _i + 1;
        WHILE _t[_at] IN ('with', 'without', 'time', 'zone') LOOP
          _at := _at + 1;
        END LOOP;
        IF _t[_at] ~ '^(\(|e?''|\$\$)' THEN
          _from := _at;
          _to := coalesce(_partner[_at], _at);
        ELSE
          _names := _names || _t[_i - 1];
        END IF;
      END IF;
      CONTINUE WHEN _from IS NULL;
      _names := _names || CASE _pass WHEN 1 THEN _t[_from : _to] END;
      written := CASE WHEN ';' <> ALL (_t[_from : _to]) THEN array_to_string(_raw[_from : _to], '') END;
      -- Not those that are compared with, looked up or taken out.
      strings := (SELECT string_agg(regexp_replace(_t[n], '^(e?''|\$\$)|(''|\$\$)$', '', 'g'), E'\n' ORDER BY n) FROM generate_series(_from, _to) n
                  WHERE _t[n] ~ '^(e?''|\$\$)' AND (_t[n - 1] ~ '^([-<>=!~#?*]+|when|i?like)$' OR _t[_within[n] - 1] = 'in'
                    OR _t[n - 1] = ',' AND (_t[_within[n] - 1] = 'nullif' OR _t[_within[n] - 1] ~ 'replace$' AND _t[n + 1] = ',')) IS NOT TRUE);
      RETURN NEXT;
    END LOOP;
  END LOOP;
END $switchback$;

-- A stretch that needs no record is evaluated. In any other, a word may be spelled across strings.
CREATE FUNCTION ${code}.clock_word(_sql text) RETURNS text LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _stretch record;
  _text text;
BEGIN
  FOR _stretch IN SELECT DISTINCT * FROM ${code}.made_into_times(_sql) LOOP
    _text := _stretch.strings;
    IF _stretch.written ~ '[(''$]' THEN
      BEGIN
        EXECUTE 'SELECT (' || _stretch.written || ')::text' INTO _text;
      EXCEPTION WHEN OTHERS THEN
        NULL;
      END;
    END IF;
    _text := substring(lower(_text) FROM '\m(n\n*o\n*w|t\n*o\n*d\n*a\n*y|t\n*o\n*m\n*o\n*r\n*r\n*o\n*w|y\n*e\n*s\n*t\n*e\n*r\n*d\n*a\n*y)\M');
    IF _text IS NOT NULL THEN
      RETURN replace(_text, E'\n', '');
    END IF;
  END LOOP;
  RETURN NULL;
END $switchback$;
