-- Takes the numbers by which the SQL port shows types from one store to the next.

-- name: types
SELECT format('%I.%I', nspname, typname) AS name, t.oid::bigint AS number
FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace
WHERE t.oid >= 16384 AND nspname !~ '^(switchback[a-z]*_|pg_)'

-- name: keep
-- Each link of a server brings those of all. One that is kept already is not even locked.
INSERT INTO ${state}.type_numbers AS kept
SELECT origin, (SELECT coalesce(max(place), 0) FROM ${state}.type_numbers) + n, home, numbers, md5(numbers::text)
FROM (SELECT coalesce(given -> 'origin', 'null') AS origin, coalesce(given -> 'numbers', '{}') AS numbers, n,
             '${state}.type_numbers'::regclass AS home
      FROM jsonb_array_elements(?::jsonb) WITH ORDINALITY g(given, n)) g
WHERE NOT EXISTS (SELECT FROM ${state}.type_numbers t WHERE (t.origin, t.home, t.digest) = (g.origin, g.home, md5(g.numbers::text)))
ORDER BY origin
ON CONFLICT (origin) DO UPDATE SET home = excluded.home, numbers = excluded.numbers, digest = excluded.digest
RETURNING digest
