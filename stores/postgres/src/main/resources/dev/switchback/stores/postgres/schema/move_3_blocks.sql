-- The blocks that release 0.6 has moved up after a setval. Nothing adds to them.
CREATE TABLE ${move}.raised_blocks (name text PRIMARY KEY, start bigint NOT NULL, own_max bigint NOT NULL);
