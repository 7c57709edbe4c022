-- Who writes by SQL: a session of the port, an agent, or a direct writer, which is any other.
-- Any role can make any setting, so in a move, where it matters, a session's word counts only beside something more.

-- name: functions
-- Words that are numbers are left out, since a name with a process id in it would fill the list.
CREATE FUNCTION ${code}.writer_name() RETURNS text STABLE
RETURN session_user || coalesce(
  ' (' || nullif(regexp_replace(current_setting('application_name'), '\m[0-9a-f]*[0-9][0-9a-f]*\M', '*', 'g'), '') || ')', '');

CREATE FUNCTION ${code}.claims_port() RETURNS boolean STABLE RETURN current_setting('switchback.port', true) IS NOT DISTINCT FROM 'on';

-- A session that has entered any dataset bears a mark: a setting whose name fits only its process, so no default and no copied
-- statement gives it. That a setting is known outlasts a rollback and DISCARD ALL, and making one writes nothing.
CREATE FUNCTION ${code}.port_mark() RETURNS text STABLE
RETURN 'switchback.entered_' || encode(sha256(timestamptz_send(pg_postmaster_start_time()) || int4send(pg_backend_pid())), 'hex');

CREATE FUNCTION ${code}.mark_as_port() RETURNS boolean RETURN set_config(${code}.port_mark(), '', true) IS NOT NULL;

-- The sessions that entered under 0.7's functions must do so again, for their mark.
SELECT ${code}.turn_gate(true) WHERE to_regproc(${oldCodeName} || '.is_wrapper') IS NOT NULL AND to_regproc(${oldCodeName} || '.admit_writer') IS NULL;

CREATE FUNCTION ${code}.is_agent() RETURNS boolean STABLE RETURN current_setting('application_name') = 'switchback' AND ${isOurs};

-- What a session remembers having recorded. A pooler may hand the session to another application.
CREATE FUNCTION ${code}.writer_today() RETURNS text STABLE
RETURN concat(session_user, current_setting('application_name'), floor(date_part('epoch', now()) / 86400));

-- It waits for no other writer, and fails none: of those with one name, the one that gets the lock inserts.
CREATE FUNCTION ${code}.record_direct_writer() RETURNS boolean LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _who text := ${code}.writer_name();
  _day date := now();
  _known boolean := false;
BEGIN
  -- Serializable writers that read the list would fail each other.
  IF current_setting('transaction_isolation') <> 'serializable' THEN
    _known := EXISTS (SELECT FROM ${state}.direct_writers WHERE (who, day) = (_who, _day));
  END IF;
  IF NOT _known THEN
    IF NOT pg_try_advisory_xact_lock(${writerLocks}, hashtext(${dataset} || _who)) THEN
      RETURN false;
    END IF;
    BEGIN
      INSERT INTO ${state}.direct_writers VALUES (_who, _day) ON CONFLICT DO NOTHING;
    EXCEPTION WHEN serialization_failure THEN
      -- It is there, though this snapshot does not show it.
      NULL;
    END;
  END IF;
  RETURN set_config(${recorded}, ${code}.writer_today(), false) IS NOT NULL;
END $switchback$;

CREATE FUNCTION ${code}.tell_port_of_index() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  -- In a move no write waits for an index.
  IF to_regnamespace(${moveName}) IS NULL THEN
    PERFORM ${code}.tell_port(jsonb_set(${feed}.ticket()::jsonb, '{parts,0,of_index}', 'true')::json);
  END IF;
  RETURN set_config(${toldOfIndex}, 'on', true) IS NOT NULL;
END $switchback$;

-- Each of our triggers begins with this. A body of this kind is bound to its operators now, and the planner puts it in line.
CREATE FUNCTION ${code}.note_writer() RETURNS boolean RETURN CASE
  WHEN ${code}.claims_port() THEN
    current_setting(${toldOfIndex}, true) = 'on' OR to_regnamespace(${feedName}) IS NULL OR ${code}.tell_port_of_index()
  ELSE current_setting(${recorded}, true) = ${code}.writer_today() OR ${code}.is_agent() OR ${code}.record_direct_writer() END;

-- name: in_a_move
-- A procedure that began under 0.7's functions, or while they were being replaced, may have no mark, and holds no gate.
DO $switchback$ BEGIN
  EXECUTE format('CREATE FUNCTION %s.unmarked_until() RETURNS timestamptz IMMUTABLE RETURN %L::timestamptz', ${codeName},
                 CASE WHEN to_regproc(${oldCodeName} || '.is_wrapper') IS NOT NULL AND to_regproc(${oldCodeName} || '.admit_writer') IS NOT NULL
                      THEN clock_timestamp() + interval '1 minute' ELSE '-infinity' END);
END $switchback$;

-- One that has entered a dataset with 0.7's functions has no mark either, but holds that one's gate.
CREATE FUNCTION ${code}.may_pass_for_port() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  RETURN CASE WHEN ${isOurs} OR statement_timestamp() < ${code}.unmarked_until() THEN true
              WHEN ${code}.holds_gate() THEN ${code}.mark_as_port() ELSE false END;
END $switchback$;

CREATE FUNCTION ${code}.is_port() RETURNS boolean
RETURN ${code}.claims_port() AND (current_setting(${code}.port_mark(), true) IS NOT NULL OR ${code}.may_pass_for_port());

-- Its row in the list shows only once it has committed, and its lock until then.
CREATE FUNCTION ${code}.list_writer(_who text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _lately timestamptz := clock_timestamp() - interval '1 second';
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${unwrappedLock});
  -- The session cannot remember this, because a pooler hands it on. Serializable writers that read the list would fail each other.
  IF current_setting('transaction_isolation') = 'serializable'
     OR NOT EXISTS (SELECT FROM ${move}.writers WHERE at > _lately AND who = _who) THEN
    INSERT INTO ${move}.writers VALUES (_who, clock_timestamp());
  END IF;
END $switchback$;

-- Refuses a write of these slices that nobody would see into both stores, and tells whoever is to wait for that.
CREATE FUNCTION ${code}.admit_writer(_open ${move}.fences[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _link ${move}.fences;
  _met integer[] := '{}';
  _told text := coalesce(current_setting(${told}, true), '');
  _is_own boolean := coalesce(current_setting(${wrapped}, true), '') <> '' AND ${isOurs};
BEGIN
  FOREACH _link IN ARRAY _open LOOP
    CONTINUE WHEN _link.link = ANY (_met) OR _link.alone AND (${isOld} OR NOT ${code}.has_mirrored_link());
    _met := _met || _link.link;
    IF NOT ${isOld} THEN
      IF (CASE WHEN ${code}.is_port() THEN current_setting('switchback.dataset', true) = ${dataset}
               ELSE _is_own END) IS NOT TRUE THEN
        RAISE SQLSTATE 'SB421' USING
          MESSAGE = format('switchback: until contract, SQL may write %s in this store only through the port, under that name', ${dataset}),
          HINT = 'Connect to a router''s SQL port, with the dataset as the database.';
      END IF;
    ELSIF ${code}.is_port() THEN
      IF strpos(_told, format('<%s>', _link.link)) = 0 THEN
        _told := set_config(${told}, format('%s<%s>', _told, _link.link), true);
        PERFORM ${code}.note_port_writer(), ${code}.tell_port(json_build_object(
          'layout', (SELECT layout FROM ${state}.state), 'parts', json_build_array(
            json_build_object('shard', _link.link, 'epochs', array_fill(min(epoch), ARRAY[${buckets}])))))
        FROM unnest(_open) WHERE link = _link.link AND NOT alone;
      END IF;
    ELSIF ${code}.is_agent() OR _is_own THEN
      -- Its write of another dataset has come here, and it must wait for await_carried.
      IF NOT _is_own AND _told = '' THEN
        _told := set_config(${told}, 'on', true);
        PERFORM set_config(${reached}, concat_ws(',', nullif(current_setting(${reached}, true), ''), (parse_ident(${sqlName}))[1]), true);
        PERFORM ${code}.warn_of_reach((parse_ident(${codeName}))[1], pg_current_xact_id());
      END IF;
    ELSIF ${portOnly} THEN
      RAISE SQLSTATE 'SB421' USING
        MESSAGE = format('switchback: %s is moving, and this write would be acknowledged with one copy', ${dataset}),
        HINT = 'Connect to a router''s SQL port, with the dataset as the database.';
    ELSE
      PERFORM ${code}.list_writer(${code}.writer_name());
    END IF;
  END LOOP;
END $switchback$;
