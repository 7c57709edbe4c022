-- The new store gets a foreign key between records only at contract, since records arrive in any order. Until then the old store
-- checks the key, and a trigger runs its actions here.

-- name: function
CREATE FUNCTION ${code}.${function} RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT AS $switchback$
DECLARE
  _outer text := coalesce(current_setting(${acting}, true), '');
BEGIN
  -- The other store sends what its own action did. An amendment has dropped the key, or made it here.
  IF ${code}.keys_being_put() IS NOT NULL OR current_setting('session_replication_role') = 'replica'
     OR EXISTS (SELECT FROM ${code}.carried c WHERE (c.holder, c.kind, c.name) = (${holder}, 'constraint', ${keyName})) THEN
    RETURN NULL;
  END IF;
  -- The old store will do the same when it comes to this step, so these rows are no part of it.
  PERFORM set_config(${acting}, ${storingEntry}, true);
  IF TG_OP = 'DELETE' THEN
    ${onDelete};
  ELSIF (${oldValues}) IS DISTINCT FROM (${newValues}) THEN
    ${onUpdate};
  END IF;
  PERFORM set_config(${acting}, _outer, true);
  RETURN NULL;
END $switchback$;

-- name: delete
DELETE FROM ${child} t WHERE (${columns}) = (${oldValues})

-- name: update
UPDATE ${child} t SET ${assignments} WHERE (${columns}) = (${oldValues})
