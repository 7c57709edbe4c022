-- Revokes what our role's default privileges have just given on these objects. A function or a type is open to PUBLIC in any case.
DO $switchback$
DECLARE
  _statement text;
BEGIN
  FOR _statement IN
    SELECT DISTINCT format('REVOKE ALL ON %s FROM %s', object, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
    FROM pg_default_acl, aclexplode(defaclacl), unnest(${objects}) object
    WHERE defaclrole = quote_ident(current_user)::regrole AND grantee <> defaclrole AND (grantee <> 0 OR object ~ '^(TABLE|SEQUENCE|SCHEMA) ')
  LOOP
    EXECUTE _statement;
  END LOOP;
END $switchback$;
