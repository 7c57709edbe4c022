-- The new store gets a foreign key between records only at contract, since records arrive in any order. Until then the old store
-- checks the key, and a trigger runs its actions here.

-- name: queue
-- Our triggers nest where the server's own take turns, so along a chain of records they would run out of stack. A deep one leaves its
-- rows here for the outermost. No row is ever committed.
CREATE TABLE ${code}.queued_actions (turn bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, action integer, row_type regtype, event text, was text, now text);

CREATE FUNCTION ${code}.run_queued_actions() RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _next record;
BEGIN
  LOOP
    DELETE FROM ${code}.queued_actions WHERE turn = (SELECT min(turn) FROM ${code}.queued_actions) RETURNING * INTO _next;
    EXIT WHEN NOT FOUND;
    EXECUTE format('SELECT %s.act_%s($1, $2::%s, $3::%3$s)', ${codeName}, _next.action, _next.row_type) USING _next.event, _next.was, _next.now;
  END LOOP;
  PERFORM set_config(${queued}, '', true);
END $switchback$;

-- Keys whose action would mislead a trigger. Only an upgrade or an amendment after cutover leaves a store so.
CREATE TABLE ${code}.barred_actions (holder text, name text, why text, PRIMARY KEY (holder, name));

CREATE FUNCTION ${code}.require_unbarred(_holder text, _name text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _why text := (SELECT why FROM ${code}.barred_actions WHERE (holder, name) = (_holder, _name));
BEGIN
  IF _why IS NOT NULL THEN
    RAISE feature_not_supported USING MESSAGE = 'switchback: ' || _why,
      HINT = 'Change those rows first, or write this after switchback contract or rollback.';
  END IF;
END $switchback$;

-- name: bar
INSERT INTO ${code}.barred_actions VALUES (?, (parse_ident(?))[1], ?) ON CONFLICT DO NOTHING RETURNING name

-- name: function
CREATE FUNCTION ${code}.act_${number}(_event text, OLD record, NEW record) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  IF _event = 'DELETE' THEN
    ${onDelete};
  ELSE
    ${onUpdate};
  END IF;
  IF FOUND THEN
    PERFORM ${code}.require_unbarred(${holder}, ${keyName});
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.${function} RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT AS $switchback$
DECLARE
  _outer text;
  _nested boolean;
BEGIN
  IF TG_OP = 'UPDATE' AND NOT ${keyChanged} THEN
    RETURN NULL;
  END IF;
  _outer := coalesce(current_setting(${acting}, true), '');
  _nested := ${code}.is_acting();
  -- The other store sends what its own action did. An amendment has dropped the key, or made it here.
  IF ${code}.keys_being_put() IS NOT NULL OR current_setting('session_replication_role') = 'replica'
     OR EXISTS (SELECT FROM ${code}.carried c WHERE (c.holder, c.kind, c.name) = (${holder}, 'constraint', ${keyName})) THEN
    RETURN NULL;
  END IF;
  -- The old store will do the same when it comes to this step, so these rows are no part of it.
  PERFORM set_config(${acting}, ${storingEntry}, true);
  IF _nested AND pg_trigger_depth() > ${deepest} THEN
    INSERT INTO ${code}.queued_actions (action, row_type, event, was, now) VALUES (${number}, pg_typeof(OLD), TG_OP, OLD::text, coalesce(NEW::text, OLD::text));
    PERFORM set_config(${queued}, 'on', true);
  ELSE
    PERFORM ${code}.act_${number}(TG_OP, OLD, CASE TG_OP WHEN 'DELETE' THEN OLD ELSE NEW END);
  END IF;
  IF NOT _nested AND current_setting(${queued}, true) = 'on' THEN
    PERFORM ${code}.run_queued_actions();
  END IF;
  PERFORM set_config(${acting}, _outer, true);
  RETURN NULL;
END $switchback$;

-- name: key_changed
-- As the server does, it takes another spelling of the same value for a change.
record_image_ne(ROW(${oldValues}), ROW(${newValues}))

-- name: delete
DELETE FROM ${child} t WHERE (${columns}) = (${oldValues})

-- name: update
UPDATE ${child} t SET ${assignments} WHERE (${columns}) = (${oldValues})

-- name: is_mentioned
-- Whether a function of the user's may call it.
SELECT EXISTS (SELECT FROM pg_proc WHERE oid >= 16384
                 AND CASE WHEN pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_'
                          THEN strpos(lower(prosrc), ?) > 0 END)

-- name: is_amended
SELECT EXISTS (SELECT FROM ${code}.carried WHERE (holder, kind, name) = (?, 'constraint', (parse_ident(?))[1]))
