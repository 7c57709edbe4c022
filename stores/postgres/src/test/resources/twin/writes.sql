-- old
INSERT INTO orders (id, customer, tags) SELECT i, (SELECT min(id) FROM customers), '{a,b}' FROM generate_series(@a, @a + 3) i ON CONFLICT (id) DO UPDATE SET tags = '{t@n}'
-- old
INSERT INTO lines SELECT id, @n, @b - 2, 'memo @b' FROM orders WHERE id % 3 = @a % 3 ON CONFLICT (order_id, n) DO UPDATE SET memo = excluded.memo
-- old
MERGE INTO lines l USING (SELECT id FROM orders WHERE id BETWEEN @a AND @a + 4) o ON (l.order_id, l.n) = (o.id, @n)
WHEN MATCHED AND o.id % 2 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET memo = 'merged @b' WHEN NOT MATCHED THEN INSERT VALUES (o.id, @n, @b)
-- old
WITH o AS (INSERT INTO orders (id, tags) VALUES (@a, '{c}') RETURNING id), l AS (INSERT INTO lines SELECT id, @n, 1, 'with' FROM o RETURNING *)
INSERT INTO taxes SELECT order_id, n, 'vat', 3 FROM l
-- old
DELETE FROM orders WHERE id IN (@a, @b)
-- old
DELETE FROM customers WHERE id = @n; INSERT INTO customers VALUES (@n)
-- old
UPDATE orders SET id = @b WHERE id = @a
-- old
UPDATE lines SET n = @n + 3 WHERE order_id IN (@a, @b) AND n = @n
-- old
UPDATE taxes SET kind = CASE kind WHEN 'vat' THEN 'duty @b' ELSE 'vat' END, amount = amount + 1 WHERE order_id = @a AND n = @n AND kind IN ('vat', 'duty')
-- old
INSERT INTO vat SELECT order_id, n, 'vat', @b FROM lines WHERE n = @n ON CONFLICT (order_id, n, kind) DO UPDATE SET amount = vat.amount + 1
-- old
UPDATE orders SET note = 'note @b' WHERE id = @a
-- old
INSERT INTO lines VALUES (@a, @n, 1, 'early'); INSERT INTO orders (id, place) VALUES (@a, @b + 20)
-- old
SET CONSTRAINTS one_place DEFERRED; UPDATE orders SET place = 40 + @n WHERE id IN (@a, @b); UPDATE orders SET place = 50 + @b WHERE id = @b
-- new
INSERT INTO memos SELECT order_id, n, 'upsert @b' FROM lines WHERE order_id % 2 = @a % 2 AND n = @n ON CONFLICT (order_id, n) DO UPDATE SET memo = excluded.memo
-- means
UPDATE lines SET memo = 'upsert @b' WHERE order_id % 2 = @a % 2 AND n = @n
-- new
MERGE INTO memos m USING (SELECT * FROM lines WHERE order_id < @a AND n = @n) l ON (m.order_id, m.n) = (l.order_id, l.n)
WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (l.order_id, l.n, 'merged')
-- means
UPDATE lines SET memo = CASE WHEN memo IS NULL THEN 'merged' END WHERE order_id < @a AND n = @n
-- new
WITH o AS (INSERT INTO orders (id) VALUES (@a) RETURNING id) INSERT INTO labels SELECT id, 'd' FROM o
-- means
INSERT INTO orders (id, tags) VALUES (@a, '{d}')
-- new
WITH l AS (DELETE FROM labels WHERE order_id = @a) UPDATE orders SET note = 'bare' WHERE id = @a
-- means
UPDATE orders SET note = 'bare', tags = '{}' WHERE id = @a
-- new
WITH l AS (INSERT INTO lines SELECT id, @n, 7 FROM orders WHERE id IN (@a, @b) RETURNING *) INSERT INTO memos SELECT order_id, n, 'both' FROM l
-- means
INSERT INTO lines SELECT id, @n, 7, 'both' FROM orders WHERE id IN (@a, @b)
-- new
WITH m AS (DELETE FROM memos WHERE order_id <= @a AND n = @n) DELETE FROM lines WHERE order_id <= @a AND n = @n
-- means
DELETE FROM lines WHERE order_id <= @a AND n = @n
