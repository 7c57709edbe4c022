-- For move_added.sql: the origins of the columns that were dropped here, which a dump's catalog forgets.
CREATE TABLE IF NOT EXISTS ${move}.dropped (origin text PRIMARY KEY);
