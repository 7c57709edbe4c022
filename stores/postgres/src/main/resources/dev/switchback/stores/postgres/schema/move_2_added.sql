-- For move_added.sql.
CREATE TABLE IF NOT EXISTS ${move}.added (
  ${keyDefinition},
  epoch bigint NOT NULL,      -- with the counter, the version that they came with
  counter bigint NOT NULL,
  amendment integer NOT NULL,
  rows jsonb NOT NULL,
  PRIMARY KEY (${keyNames}));
