-- Neither side validates a key before it could cut over.
CREATE INDEX ON t%1$d (parent);
ALTER TABLE t%1$d ADD FOREIGN KEY (parent) REFERENCES t%3$d NOT VALID;
