-- The foreign keys that a step has added as NOT VALID. Earlier releases made this table only while it had rows.
CREATE TABLE IF NOT EXISTS ${state}.unvalidated (relation text NOT NULL, name text NOT NULL);
ALTER TABLE ${state}.unvalidated ADD IF NOT EXISTS statement text, REPLICA IDENTITY FULL;
