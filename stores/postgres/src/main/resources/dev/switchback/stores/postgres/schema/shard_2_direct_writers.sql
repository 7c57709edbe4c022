-- Who has written the dataset by SQL that bypasses the port, and on which days. A move would refuse them.
CREATE TABLE IF NOT EXISTS ${state}.direct_writers (who text, day date, PRIMARY KEY (who, day));
