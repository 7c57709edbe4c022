-- Each query is true after contract.
WITH twice AS (INSERT INTO orders (customer_id, reference) VALUES (1, 'R-1') ON CONFLICT ON CONSTRAINT unique_reference DO NOTHING RETURNING id)
SELECT count(*) = 0 FROM twice;
