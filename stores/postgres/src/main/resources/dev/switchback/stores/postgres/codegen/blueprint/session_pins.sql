-- The pinned settings for the entry points that an agent calls most, which have no SET clauses. Looking at the settings costs a
-- fraction of changing them and changing them back. So a session of the agent's own keeps them, and each call only sees that it still has
-- them: another dataset may have pinned others, or a user's trigger may have changed one. A pooler's session has them for one transaction.

-- name: functions
CREATE FUNCTION ${code}.pinned_settings() RETURNS text[] LANGUAGE plpgsql IMMUTABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
BEGIN
  RETURN ARRAY[${current}];
END $switchback$;

CREATE FUNCTION ${code}.pin_settings(_values text[]) RETURNS text LANGUAGE plpgsql AS $switchback$
DECLARE
  _shared boolean := pg_catalog.current_setting(${ownSession}, true) IS DISTINCT FROM 'on';
BEGIN
  RETURN pg_catalog.concat(${changes});
END $switchback$;

-- name: ensure
CASE WHEN ARRAY[${current}] OPERATOR(pg_catalog.<>) ARRAY[${wanted}]
     THEN ${code}.pin_settings(${code}.pinned_settings()) END
