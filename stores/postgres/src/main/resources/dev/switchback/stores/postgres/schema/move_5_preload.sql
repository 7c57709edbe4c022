-- For move_preload.sql, in the new store: the versions at which the preloaded records were read. One that nobody had written has none.
CREATE TABLE ${move}.preloaded (
  link integer NOT NULL, ${keyDefinition}, epoch bigint NOT NULL, counter bigint NOT NULL,
  PRIMARY KEY (link, ${keyNames}));
