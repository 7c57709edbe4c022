-- Each query is true after contract.
SELECT address = '2 Quay Street' AND to_regclass('deliveries') IS NULL FROM orders WHERE id = 2;
