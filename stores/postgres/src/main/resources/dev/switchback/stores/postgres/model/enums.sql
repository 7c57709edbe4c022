-- An enum's statement either adds values or renames them, so a shard that has missed an amendment must go through that one first.

-- name: if_behind
DECLARE
  _held text[] := ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = to_regtype(${type}) ORDER BY enumsortorder);
BEGIN
  IF cardinality(_held) <= cardinality(${earlier}::text[]) AND _held NOT IN (${earlier}::text[], ${wanted}::text[]) THEN
    ${makeEarlier}
  END IF;
END
