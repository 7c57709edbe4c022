-- Each record's last version whose landing wrote other moving datasets, with their schemas for SQL.
CREATE TABLE ${move}.reaches (
  parts text[] PRIMARY KEY, epoch bigint NOT NULL, counter bigint NOT NULL, schemas text[] NOT NULL, xid xid8 NOT NULL);
