-- What drafting a plan asks of the server.

-- name: referrers
SELECT DISTINCT conrelid::regclass::text FROM pg_constraint
WHERE contype = 'f' AND conparentid = 0 AND confrelid = ?::regclass

-- name: sample
-- Bounds need not be exact, since the default partition takes what they miss. So a large table is not read whole.
SELECT ${column} AS value FROM ${table}
TABLESAMPLE SYSTEM (least(100, 100.0 * (32 << 20) / greatest(1, pg_relation_size(${tableName})))) REPEATABLE (0)

-- name: times
-- From the oldest row until twelve steps from now. A few rows of long ago, such as those of 1970, get no partitions.
WITH given AS (SELECT ?::text::interval AS step),
span AS (
  SELECT step, date_trunc(
           CASE WHEN step >= '1 year' THEN 'year' WHEN step >= '3 months' THEN 'quarter'
                WHEN step >= '1 month' THEN 'month' WHEN step >= '7 days' THEN 'week' ELSE 'day' END,
           least(now(), (SELECT percentile_disc(0.001) WITHIN GROUP (ORDER BY value) FROM (${sample}) s
                         WHERE isfinite(value))::timestamptz)) AS first
  FROM given)
SELECT to_char(start, CASE WHEN step >= '1 year' THEN 'YYYY' WHEN extract(month FROM step) > 0 THEN 'YYYY_MM'
                           WHEN step >= '1 day' THEN 'YYYY_MM_DD' ELSE 'YYYY_MM_DD_HH24MI' END) AS suffix,
       format('FROM (%L) TO (%L)', start::${type}, (start + step)::${type}) AS bounds
FROM span, generate_series(0, ${most}) n, LATERAL (SELECT first + n * step) s(start)
WHERE start <= now() + 12 * step ORDER BY n

-- name: numbers
-- From the least value until four steps past the greatest. The default step is round, and gives about ten partitions.
WITH seen AS (SELECT coalesce(min(value), 0)::numeric AS low, coalesce(max(value), 0)::numeric AS high
              FROM (${sample}) s),
tenth AS (SELECT *, greatest(1000, (high - low) / 10) AS size FROM seen),
span AS (SELECT low, high, coalesce(?::text::numeric, round(size, -floor(log(size))::integer)) AS step FROM tenth)
SELECT translate(start::text, '-.', 'm_') AS suffix, format('FROM (%s) TO (%s)', start, start + step) AS bounds
FROM span, generate_series(0, ${most}) n, LATERAL (SELECT (floor(low / step) + n) * step) s(start),
     LATERAL (SELECT 2::numeric ^ (8 * nullif(typlen, -1) - 1) FROM pg_type WHERE oid = '${type}'::regtype) t(beyond)
WHERE start <= high + 4 * step AND (start < -beyond OR start + step >= beyond) IS NOT TRUE ORDER BY n

-- name: values
SELECT concat(row_number() OVER (ORDER BY value), '_', left(regexp_replace(lower(value::text), '\W+', '_', 'g'), 12))
         AS suffix,
       format('IN (%L)', value) AS bounds
FROM (SELECT DISTINCT value FROM (${sample}) s WHERE value IS NOT NULL) d ORDER BY value LIMIT ${most} + 1

-- name: hashes
SELECT n::text AS suffix, format('WITH (MODULUS %s, REMAINDER %s)', modulus, n) AS bounds
FROM (SELECT ?::text::integer) given(modulus), generate_series(0, least(modulus - 1, ${most})) n
