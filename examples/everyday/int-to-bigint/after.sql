-- Each query is true after contract.
INSERT INTO orders (id, customer_id) VALUES (2147483648, 1) RETURNING true;
INSERT INTO order_lines VALUES (2147483648, 1, 1) RETURNING true;
SELECT last_order = 2147483648 FROM customer_totals WHERE customer_id = 1;
SELECT setval('orders_id_seq', 2147483649) > 0;
