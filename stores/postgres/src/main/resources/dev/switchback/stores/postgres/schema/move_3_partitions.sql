-- For the searches that the old store feeds while the new one serves. Both tables go by the oids of our triggers.
-- The copies on the agreed partitions, each with its partition's name until an amendment has taken in its loss.
CREATE TABLE IF NOT EXISTS ${move}.agreed_copies (copy oid PRIMARY KEY, partition text);

-- The row triggers through which all of a new partition's rows had been written when it was covered.
CREATE TABLE IF NOT EXISTS ${move}.captured_partitions (row_trigger oid PRIMARY KEY);
