-- One gift, for pgbench.
\set payer random(1, 50)
BEGIN;
UPDATE accounts SET balance = balance - 7, version = version + 1 WHERE id = :payer;
INSERT INTO accounts (holder, balance, version) VALUES ('pgbench', 7, 0) RETURNING id AS payee \gset
INSERT INTO transfers (payer_id, payee_id, amount) VALUES (:payer, :payee, 7);
END;
