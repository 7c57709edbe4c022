-- Which shard a database is. A URL, a name server or a pooler may lead to another, whose fences look the same.

-- name: mark
CREATE FUNCTION ${state}.require_shard(_number integer, _store text DEFAULT ${store}) RETURNS boolean
LANGUAGE plpgsql AS $place$
BEGIN
  IF _number <> ${shard} OR _store <> ${store} THEN
    RAISE SQLSTATE 'SB400' USING MESSAGE = 'this is the database of ' || ${shardName} || ', not of ' || _store || '-' || _number,
      HINT = 'Send each row to the shard that its placement names, and see that this connection leads there.';
  END IF;
  RETURN true;
END $place$;

-- name: mark_late
-- An earlier release left no mark. Another agent may be making it too.
DO $mark$ BEGIN
${mark}
EXCEPTION WHEN duplicate_function OR unique_violation OR read_only_sql_transaction OR disk_full THEN NULL;
END $mark$

-- name: is_marked
-- No row if the database does not hold the dataset.
SELECT to_regproc(${stateName} || '.require_shard') IS NOT NULL WHERE to_regnamespace(${stateName}) IS NOT NULL

-- name: require
${state}.require_shard(${shard}, ${store})
