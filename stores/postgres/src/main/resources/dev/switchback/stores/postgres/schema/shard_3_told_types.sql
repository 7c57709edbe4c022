-- The numbers that the SQL port has told each kind of client for the types that it asked about by name.
CREATE TABLE IF NOT EXISTS ${state}.told_types (
  login text, program text, type_name text, number bigint NOT NULL, PRIMARY KEY (login, program, type_name));
