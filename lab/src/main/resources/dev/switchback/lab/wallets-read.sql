-- A wallet keeps a pocket for each of its last three tickets, with one coin in each partition.
SELECT id, log,
       (revision, coin_count) = (cardinality(log), 2 * cardinality(kept))
       AND kept = ARRAY(SELECT ticket FROM pockets WHERE wallet_id = id ORDER BY 1)
       AND kept = ARRAY(SELECT ticket FROM coins WHERE wallet_id = id AND side < 2 ORDER BY 1)
       AND kept = ARRAY(SELECT ticket FROM coins WHERE wallet_id = id AND side = 2 ORDER BY 1)
FROM wallets, LATERAL (SELECT ARRAY(SELECT unnest(log[cardinality(log) - 2:]) ORDER BY 1)) last (kept)
WHERE %s
