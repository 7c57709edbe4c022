-- A type has another number in each store, and some programs keep the first that they hear for all their connections.

-- name: functions
-- By which numbers the port shows types here. A router reads that again once `enter` gives another digest.
CREATE OR REPLACE FUNCTION ${sql}.type_numbers() RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  RETURN (SELECT coalesce(jsonb_agg(jsonb_build_object('origin', origin, 'numbers', numbers) ORDER BY place, origin), '[]')
          FROM ${state}.type_numbers WHERE home = tableoid);
END $switchback$;
GRANT EXECUTE ON FUNCTION ${sql}.type_numbers TO PUBLIC;

-- Only routers of 0.6 call this.
-- Adds what the router knows of this login to what the store does, and gives all. So routers tell each other, and the
-- next store. A session that may not write, or would have to wait, only reads.
CREATE OR REPLACE FUNCTION ${sql}.told_types(known text) RETURNS text LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET lock_timeout = '50ms' AS $switchback$
BEGIN
  BEGIN
    INSERT INTO ${state}.told_types
    SELECT session_user, k.* FROM json_to_recordset(known::json) k(program text, type_name text, number bigint)
    WHERE k.program ~ '^[0-9a-f]{1,16}$' AND k.type_name ~ '^([0-9a-f]{2}){1,255}$' AND k.number BETWEEN 16384 AND 4294967295
      AND NOT EXISTS (SELECT FROM ${state}.told_types t
                      WHERE (t.login, t.program, t.type_name) = (session_user::text COLLATE "default", k.program, k.type_name))
    LIMIT greatest(0, 1000 - (SELECT count(*) FROM ${state}.told_types WHERE login = session_user))
    ON CONFLICT DO NOTHING;
    -- This call is a transaction of its own, and must not wait for a standby.
    PERFORM set_config('synchronous_commit', 'local', true);
  EXCEPTION WHEN OTHERS THEN
    NULL;
  END;
  RETURN (SELECT coalesce(json_agg(t), '[]')
          FROM (SELECT program, type_name, number FROM ${state}.told_types WHERE login = session_user) t);
END $switchback$;
GRANT EXECUTE ON FUNCTION ${sql}.told_types TO PUBLIC;
