-- How often this store has given up the authority. A session of the port that listens here has missed what was notified meanwhile.
CREATE SEQUENCE ${move}.closings;
