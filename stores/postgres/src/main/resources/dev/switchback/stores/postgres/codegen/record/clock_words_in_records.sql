-- The server takes now, today, tomorrow and yesterday for a time. A record whose text a mapping casts so would get other rows
-- each time, and is a misfit. Which of its texts are cast is found by trying.

-- name: functions
CREATE FUNCTION ${code}.rows_as_text_${n}(_record ${code}.record, _zone text) RETURNS text LANGUAGE plpgsql STABLE SET timezone = 'UTC' AS $switchback$
#variable_conflict use_column
DECLARE
  _ignored text := set_config('TimeZone', _zone, true);
  _rows ${rowType}[] := ARRAY(SELECT ROW(t.*)::${rowType} FROM (${rows}) t);
BEGIN
  _ignored := set_config('TimeZone', 'UTC', true);
  RETURN _rows::text;
END $switchback$;

CREATE FUNCTION ${code}.require_no_clock_word_${n}(_record ${code}.record) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _rows text;
BEGIN
  BEGIN
    _rows := ${code}.rows_as_text_${n}(regexp_replace(_record::text, ${firstLetters}, 'x', 'gi')::${code}.record, 'UTC');
    RETURN true;
  EXCEPTION WHEN invalid_datetime_format THEN
    NULL;
  WHEN ${dataErrors} THEN
    RETURN true;
  END;
  -- A misspelt word reaches a cast, but the mapping may look for the true one first. These two zones never have the same date.
  _rows := ${code}.rows_as_text_${n}(_record, 'Etc/GMT-14');
  IF _rows <> ${code}.rows_as_text_${n}(_record, 'Etc/GMT+12') OR strpos(_rows, rtrim(to_char(now(), ':SS.US'), '0.')) > 0 THEN
    RAISE check_violation USING MESSAGE = format('the rows of %s take a word such as now or today for a time, so they would depend on the clock', ${tableName});
  END IF;
  RETURN true;
END $switchback$;

-- name: first_letters
'\m(n(?=ow\M)|t(?=oday\M|omorrow\M)|y(?=esterday\M))'

-- name: condition
 AND CASE WHEN ROW(r.*)::text ~* ${firstLetters} THEN ${code}.require_no_clock_word_${n}(ROW(r.*)::${code}.record) ELSE true END
