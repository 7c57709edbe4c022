-- How much of an agent's memory some records will take. Only their text tells: a value may be compressed, or spread over many rows.

-- name: functions
-- How many of these records, from the first, it takes to pass _bytes. Null if they all leave room. It holds one at a time.
CREATE FUNCTION ${code}.fitting(_keys ${code}.key[], _bytes bigint) RETURNS integer LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
DECLARE
  _n integer := 0;
BEGIN
  RETURN (SELECT n FROM (SELECT row_number() OVER so_far AS n, sum(octet_length(${loadOne}::text)) OVER so_far AS bytes
                         FROM unnest(_keys) k WINDOW so_far AS (ROWS UNBOUNDED PRECEDING)) running
          WHERE bytes > _bytes LIMIT 1);
EXCEPTION WHEN ${dataErrors} THEN
  WHILE _bytes >= 0 AND _n < cardinality(_keys) LOOP
    _n := _n + 1;
    BEGIN
      _bytes := _bytes - octet_length(${code}.load_old(_keys[_n:_n])::text);
    EXCEPTION WHEN ${dataErrors} THEN
      NULL; -- What cannot be read is not sent.
    END;
  END LOOP;
  RETURN CASE WHEN _bytes < 0 THEN _n END;
END $switchback$;
