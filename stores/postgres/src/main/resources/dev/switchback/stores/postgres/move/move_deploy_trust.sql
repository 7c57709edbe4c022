-- Who may deploy. What a deploy makes becomes part of what moves, and the checks, defaults and index expressions of that run in our
-- own writes from then on, as our role. So it is taken only from a role that has such power without it.

-- name: functions
-- Each stands for its members too. Only the owner of a schema that is named here can vouch for a role, and not that of any other.
CREATE FUNCTION ${code}.trusted_roles() RETURNS oid[] LANGUAGE sql ${pinned} AS $switchback$
  WITH moving AS (SELECT relnamespace, relowner FROM unnest(${code}.member_names()) name JOIN pg_class ON oid = to_regclass(name)),
  searched AS (
    SELECT nspowner, obj_description(oid, 'pg_namespace') AS comment FROM pg_namespace
    WHERE nspname = ANY (current_schemas(false)) AND nspname !~ '^pg_' OR oid IN (SELECT relnamespace FROM moving))
  SELECT ARRAY(
    SELECT relowner FROM moving UNION SELECT nspowner FROM searched
    UNION SELECT datdba FROM pg_database WHERE datname = current_database()
    UNION SELECT oid FROM pg_roles WHERE rolname = current_user
    UNION SELECT r.oid FROM pg_roles r JOIN searched ON strpos(comment, format('switchback: trusts %s.', r.oid::regrole)) > 0)
$switchback$;

CREATE FUNCTION ${code}.require_trusted(_role name, _trusted oid[]) RETURNS void LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _schema regnamespace;
BEGIN
  IF EXISTS (SELECT FROM unnest(_trusted) trusted WHERE pg_has_role(_role, trusted, 'MEMBER')) THEN
    RETURN;
  END IF;
  _schema := (SELECT min(relnamespace) FROM unnest(${code}.member_names()) name JOIN pg_class ON oid = to_regclass(name));
  RAISE feature_not_supported USING MESSAGE = format(
    'switchback: until contract %I may not change the schema, since in the %s store it owns no table that moves, and what it made would run as %I.'
    ' Run this as the tables'' owner, or have the schema''s owner declare through the port that you trust that role as you do ours: COMMENT ON SCHEMA %s IS %L',
    _role, CASE WHEN ${isOld} THEN 'old' ELSE 'new' END, current_user, coalesce(_schema::text, 'public'),
    concat(obj_description(_schema, 'pg_namespace') || ' ', format('switchback: trusts %I.', _role)));
END $switchback$;

-- name: require_in_script
-- The stores' owners and declarations may differ.
SELECT ${code}.require_trusted(role, ${code}.trusted_roles())
FROM (SELECT DISTINCT step ->> 'role' FROM jsonb_array_elements(?::jsonb -> 'steps') step) s(role) WHERE role IS NOT NULL
