-- How move_plain.sql reaches the tables of a dataset whose records have a root row.

-- name: comparing
-- For each link and table, the sum of its rows' hashes. A null one stands for rows that have no root row.
CREATE FUNCTION ${code}.table_digests(_links integer[], _after ${code}.key, _upto ${code}.key)
RETURNS TABLE (link integer, records bigint, total numeric) LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
<<given>>
DECLARE
  _wanted integer[] := _links;
BEGIN
  RETURN QUERY
${digests};
END $switchback$;

-- name: sending
CREATE FUNCTION ${code}.key_after(_after ${code}.key, _upto ${code}.key, _skip bigint) RETURNS ${code}.key
LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
  RETURN (SELECT ${rootKey} FROM (${rootKeyAfterSkip}) t);
END $switchback$;

CREATE FUNCTION ${code}.bytes_between(_after ${code}.key, _upto ${code}.key) RETURNS bigint
LANGUAGE plpgsql STABLE AS $switchback$
#variable_conflict use_column
BEGIN
  RETURN ${bytes};
END $switchback$;

-- name: receiving
-- Leaves out the records that are _held, and those of another link.
CREATE FUNCTION ${code}.insert_columns(_link integer, _columns ${code}.column_values[], _held ${code}.item[]) RETURNS void
LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _ignored text := ${asTheUser};
  _at integer := 1;
BEGIN
${inserts}
  _ignored := ${asPinned};
END $switchback$;

-- name: of_the_only_link
FROM (${rows}) t HAVING count(*) > 0

-- name: by_link
-- The OFFSET has each row's link worked out only once.
FROM (${rowsWithLinks} OFFSET 0) t WHERE ${link} = ANY (given._wanted) GROUP BY 1

-- name: digest
SELECT ${link}, ${count}, sum(${hash})
${byLink}

-- name: rows_with_no_root

UNION ALL SELECT ${linkOfK}, 0, NULL FROM ((${keys}) EXCEPT (${rootKeys})) k(${keyNames})

-- name: bytes
(SELECT coalesce(sum(${size}), 0) FROM (${rows}) t)

-- name: packed_columns
SELECT a.link, c.* FROM (SELECT ${link} AS link, ${count} AS records, ${gathered}
${byLink}) a, LATERAL (VALUES ${packed}) c

-- name: insert
  IF (_columns[_at]).texts[1] = ${label} THEN
    WITH held AS (SELECT (key).* FROM unnest(_held))
    INSERT INTO ${table} (${columns}) OVERRIDING SYSTEM VALUE
    SELECT * FROM (SELECT ${unpacked}) t WHERE ${linkOfT} = insert_columns._link AND (${key}) NOT IN (TABLE held);
    _at := _at + 1 + ${width};
  END IF;
