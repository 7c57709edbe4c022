-- For move_blocks.sql.
CREATE TABLE ${move}.raised_blocks (name text PRIMARY KEY, start bigint NOT NULL, own_max bigint NOT NULL);
