-- For move_listeners.sql. A commit that is lost must leave its mark in the first, which no table could keep.
CREATE SEQUENCE ${move}.has_notified;
CREATE SEQUENCE ${move}.listeners_told MINVALUE -2147483648;
