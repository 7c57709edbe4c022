-- Changes of type whose result depends on the session's settings.

-- name: settings_read
-- For each column that the two tables have with different types, the settings that its cast reads in either direction.
WITH RECURSIVE pair AS (
  SELECT o.attname, o.attnum, ARRAY[o.atttypid, n.atttypid] AS types
  FROM pg_attribute o JOIN pg_attribute n USING (attname)
  WHERE o.attrelid = ?::regclass AND n.attrelid = ?::regclass AND o.attnum > 0 AND NOT o.attisdropped AND o.atttypid <> n.atttypid),
within(attname, side, type) AS (
  SELECT attname, side, type FROM pair, unnest(types) WITH ORDINALITY u(type, side)
  UNION
  SELECT attname, side, part FROM within JOIN pg_type t ON t.oid = type,
    LATERAL (SELECT t.typbasetype UNION ALL SELECT t.typelem WHERE t.typcategory = 'A'
             UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)
             UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0) p(part) WHERE part <> 0),
-- The types that only one side has.
differing AS (
  SELECT attname, typname, typcategory FROM within w JOIN pg_type t ON t.oid = type
  WHERE NOT EXISTS (SELECT FROM within other WHERE (other.attname, other.type) = (w.attname, w.type) AND other.side <> w.side))
SELECT DISTINCT attname AS column, setting FROM differing d JOIN (VALUES
  ('TimeZone', '{timestamptz,timetz}'::name[], false),
  ('DateStyle', '{date,timestamp,timestamptz}', true),
  ('IntervalStyle', '{interval}', true),
  ('extra_float_digits', '{float4,float8,point,line,lseg,box,path,polygon,circle}', true),
  ('bytea_output', '{bytea}', true),
  ('lc_monetary', '{money}', false)) reads(setting, types, only_as_text) ON typname = ANY (types)
WHERE NOT only_as_text OR EXISTS (SELECT FROM within w JOIN pg_type t ON t.oid = w.type WHERE w.attname = d.attname AND t.typcategory = 'S')
ORDER BY 1, 2

-- name: function
-- The second argument only gives the type. An assignment uses the same cast as ALTER TABLE.
CREATE FUNCTION ${function}(_value anyelement, _like anycompatible) RETURNS anycompatible LANGUAGE plpgsql STABLE ${settings}
AS 'BEGIN RETURN _value; END';

-- name: given_to_role
-- What ALTER ROLE and ALTER DATABASE have set, the most particular first.
SELECT option_value FROM pg_db_role_setting, pg_options_to_table(setconfig)
WHERE lower(option_name) = lower(${setting}) AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
  AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
ORDER BY setrole DESC, setdatabase DESC LIMIT 1
