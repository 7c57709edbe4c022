-- Takes the numbers by which the SQL port shows types from one store to the next.

-- name: types
SELECT format('%I.%I', nspname, typname) AS name, t.oid::bigint AS number
FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace
WHERE t.oid >= 16384 AND nspname !~ '^(switchback[a-z]*_|pg_)'

-- name: keep
INSERT INTO ${state}.type_numbers AS kept
SELECT given.origin, (SELECT coalesce(max(place), 0) + 1 FROM ${state}.type_numbers), '${state}.type_numbers'::regclass,
       given.numbers, md5(given.numbers::text)
FROM (SELECT ?::jsonb AS origin, ?::jsonb AS numbers) given
ON CONFLICT (origin) DO UPDATE SET home = excluded.home, numbers = excluded.numbers, digest = excluded.digest
WHERE (kept.home, kept.digest) <> (excluded.home, excluded.digest)
RETURNING digest
