-- Each query is true after contract.
SELECT (SELECT max(id) FROM orders_early) = 399 AND (SELECT max(id) FROM orders_late) > 500;
