-- What the shop's application does, in one transaction after another. It names only the columns and tables that every example keeps.
SELECT nextval('ticks');
INSERT INTO orders (customer_id, reference, total) VALUES (3, 'W-' || currval('ticks'), 50) RETURNING customer_id;
INSERT INTO order_lines VALUES (currval('orders_id_seq'), 1, 50);
SELECT reference FROM orders WHERE id = 1 + currval('ticks') % 500 FOR UPDATE;
INSERT INTO orders (id, customer_id, reference) VALUES (1 + currval('ticks') % 500, 1, 'U-' || currval('ticks'))
  ON CONFLICT (id) DO UPDATE SET total = orders.total + 1;
DELETE FROM orders WHERE id = 1 + currval('ticks') * 7 % 500 AND id % 5 = 0;
SELECT count(*) FROM customer_totals;
