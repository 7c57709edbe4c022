-- The places of the table's generated columns among its own, from 0. COPY leaves those out.
SELECT (place OPERATOR(pg_catalog.-) 1)::pg_catalog.text FROM (
  SELECT attgenerated, pg_catalog.row_number() OVER (ORDER BY attnum) AS place FROM pg_catalog.pg_attribute
  WHERE attrelid = $1::pg_catalog.text::pg_catalog.regclass AND attnum > 0 AND NOT attisdropped) a
WHERE attgenerated <> ''
