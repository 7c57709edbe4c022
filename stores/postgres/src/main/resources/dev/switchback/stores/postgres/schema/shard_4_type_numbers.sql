-- The numbers by which the SQL port shows this database's types, for the clients of each shard that its records came from.
-- `home` is this table's own number. A restore from a dump changes that along with every type's, and so voids the row.
CREATE TABLE IF NOT EXISTS ${state}.type_numbers (
  origin jsonb PRIMARY KEY, place integer NOT NULL, home oid NOT NULL, numbers jsonb NOT NULL, digest text NOT NULL);
-- Running programs keep what 0.6 has told them.
INSERT INTO ${state}.type_numbers
SELECT 'null', 0, '${state}.type_numbers'::regclass, numbers, md5(numbers::text)
FROM (SELECT jsonb_object_agg(own, number) AS numbers
      FROM (SELECT t.oid AS own, min(told.number) AS number
            FROM ${state}.told_types told, pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace
            WHERE told.type_name = encode(convert_to(format('%I.%I', nspname, typname), 'UTF8'), 'hex') AND told.number <> t.oid::bigint
            GROUP BY t.oid) each_type) all_types
WHERE numbers IS NOT NULL
ON CONFLICT DO NOTHING;
