-- The whole text is parsed first, and then its first statement fails, so that none of the client's runs.
DO $$ BEGIN
  EXECUTE pg_catalog.concat('SHOW "no setting has this name";', pg_catalog.current_setting('switchback.script'));
EXCEPTION WHEN undefined_object THEN
  NULL;
END $$
