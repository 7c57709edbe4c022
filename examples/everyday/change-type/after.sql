-- Each query is true after contract.
UPDATE orders SET total = 19.99 WHERE id = 1 RETURNING total = 19.99;
