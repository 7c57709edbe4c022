CREATE TABLE orders (id integer PRIMARY KEY, placed date NOT NULL, total numeric);
INSERT INTO orders VALUES (1, '2025-05-01', 1.10), (2, '2026-05-01', 2), (3, '2026-06-01', 3), (4, '2030-01-01', 4);
