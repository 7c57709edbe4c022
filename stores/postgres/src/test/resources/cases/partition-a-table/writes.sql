-- old
UPDATE orders SET placed = placed + 365 WHERE id < 3; DELETE FROM orders WHERE id = 4
-- new
INSERT INTO sales_2025 VALUES (5, '2025-02-02', 5); UPDATE sales_2026 SET total = 0 WHERE id = 3
-- means
INSERT INTO orders VALUES (5, '2025-02-02', 5); UPDATE orders SET total = 0 WHERE id = 3
-- new
UPDATE sales SET placed = '2025-03-03' WHERE id IN (2, 3)
-- means
UPDATE orders SET placed = '2025-03-03' WHERE id IN (2, 3)
-- refused
INSERT INTO sales VALUES (3, '2040-02-02', 5)
-- refused
TRUNCATE sales_2025
