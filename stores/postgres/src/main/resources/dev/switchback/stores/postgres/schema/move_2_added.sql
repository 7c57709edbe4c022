-- For move_added.sql.
CREATE TABLE IF NOT EXISTS ${move}.added (
  ${keyDefinition},
  counter bigint NOT NULL,    -- of the version that they came with
  amendment integer NOT NULL,
  rows jsonb NOT NULL,
  PRIMARY KEY (${keyNames}));
