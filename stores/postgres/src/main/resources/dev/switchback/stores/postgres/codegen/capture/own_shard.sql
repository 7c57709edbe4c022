-- Holds each row to the shard that its placement names, since no read by its key would find it on another. In a move the fences do that.
-- sole_layout.sql uses the condition too, so all is qualified.

-- name: functions
CREATE FUNCTION ${code}.shard_of(k ${code}.key) RETURNS integer STABLE RETURN ${shardOfK};

CREATE FUNCTION ${code}.require_own_shard(_shard integer) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  IF NOT ${code}.is_agent() THEN
    RETURN ${state}.require_shard(_shard);
  END IF;
  BEGIN
    RETURN ${state}.require_shard(_shard);
  -- An agent would take that code to mean that its URL leads to another shard.
  EXCEPTION WHEN SQLSTATE 'SB400' THEN
    RAISE check_violation USING MESSAGE = pg_catalog.concat('switchback: this write would put a row on the wrong shard: ', SQLERRM);
  END;
END $switchback$;

-- name: holds
-- A condition that is true, or fails. A row that was misplaced already may be changed, or given a key that belongs here.
NOT EXISTS (SELECT FROM (${shardsGained}) gained(shard) WHERE NOT ${code}.require_own_shard(shard))

-- name: shards
(SELECT ${code}.shard_of(ROW(${keyOfK})) FROM (${keys}) k)
