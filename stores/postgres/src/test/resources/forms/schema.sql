CREATE TABLE owners (id integer PRIMARY KEY);
-- slips
INSERT INTO owners SELECT generate_series(1, 12);
INSERT INTO slips SELECT id, n, 'open', 0 FROM owners, generate_series(1, 3) n WHERE (id + n) % 3 > 0;
