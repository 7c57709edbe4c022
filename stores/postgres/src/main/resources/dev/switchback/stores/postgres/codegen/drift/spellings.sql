-- The generated functions have each column's type and default in their text, by name. Those can change while the column does not.

-- name: functions
CREATE FUNCTION ${code}.spellings() RETURNS TABLE (relation regclass, name name, type regtype, type_name text, default_value text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $switchback$
BEGIN
  -- A column's own default is among the facts.
  RETURN QUERY
    SELECT attrelid::regclass, attname, atttypid::regtype, format_type(atttypid, NULL),
           CASE WHEN attidentity <> '' THEN pg_get_serial_sequence(attrelid::regclass::text, attname) WHEN NOT atthasdef THEN typdefault END
    FROM unnest(${tables}) listed JOIN pg_attribute ON attrelid = to_regclass(listed) AND attnum > 0 AND NOT attisdropped JOIN pg_type t ON t.oid = atttypid;
END $switchback$;

CREATE TABLE ${code}.spelled (relation regclass, name name, type regtype, type_name text, default_value text, PRIMARY KEY (relation, name));
INSERT INTO ${code}.spelled SELECT * FROM ${code}.spellings();

CREATE VIEW ${code}.respelled AS
  SELECT relation, name, was.type = now.type AS keeps_type FROM ${code}.spelled was JOIN ${code}.spellings() now USING (relation, name)
  WHERE (was.type, was.type_name, was.default_value) IS DISTINCT FROM (now.type, now.type_name, now.default_value);

-- name: any
SELECT EXISTS (SELECT FROM ${code}.respelled)

-- name: alone
-- New functions take the columns as they find them, which must not hide that one was added, renamed or retyped.
SELECT NOT EXISTS (SELECT FROM ${code}.redefined WHERE kind = 'blind spots')
   AND NOT EXISTS (SELECT FROM ${code}.changed_columns c WHERE NOT EXISTS (
         SELECT FROM ${code}.respelled r WHERE r.keeps_type AND (r.relation, r.name, r.name) = (to_regclass(c.relation), c.was, c.now)))
