UPDATE wallets SET log = log || %2$d WHERE id = %1$d;
INSERT INTO pockets VALUES (%1$d, %2$d);
INSERT INTO coins VALUES (%1$d, %2$d, 0), (%1$d, %2$d, 1);
UPDATE coins SET side = 2 WHERE (wallet_id, ticket, side) = (%1$d, %2$d, 1);
DELETE FROM pockets USING wallets
WHERE wallet_id = %1$d AND id = %1$d AND ticket <> ALL (log[cardinality(log) - 2:]);
