-- A wallet's log lists every ticket that was paid into it. Triggers and cascades keep all else in step with the log,
-- so a trigger that fires twice or not at all, or a row that is left behind, shows in wallets-read.sql.
CREATE TABLE wallets (
    id bigint PRIMARY KEY,
    owner text,
    log integer[] NOT NULL DEFAULT '{}',
    revision integer NOT NULL DEFAULT 0,
    coin_count integer NOT NULL DEFAULT 0
);
CREATE TABLE pockets (
    wallet_id bigint REFERENCES wallets ON DELETE CASCADE,
    ticket integer,
    PRIMARY KEY (wallet_id, ticket)
);
CREATE TABLE coins (
    wallet_id bigint,
    ticket integer,
    side integer,
    PRIMARY KEY (wallet_id, ticket, side),
    FOREIGN KEY (wallet_id, ticket) REFERENCES pockets ON DELETE CASCADE
) PARTITION BY LIST (side);
CREATE TABLE coins_fresh PARTITION OF coins FOR VALUES IN (0, 1);
CREATE TABLE coins_turned PARTITION OF coins FOR VALUES IN (2);

CREATE FUNCTION revise() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.revision := NEW.revision + 1;
  RETURN NEW;
END $$;
CREATE TRIGGER revise BEFORE UPDATE ON wallets FOR EACH ROW WHEN (NEW.log <> OLD.log) EXECUTE FUNCTION revise();

CREATE FUNCTION count_coins() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP = 'INSERT' THEN
    UPDATE wallets SET coin_count = coin_count + 1 WHERE id = NEW.wallet_id;
  ELSE
    UPDATE wallets SET coin_count = coin_count - 1 WHERE id = OLD.wallet_id;
  END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER count_coins AFTER INSERT OR DELETE ON coins FOR EACH ROW EXECUTE FUNCTION count_coins();

INSERT INTO wallets (id, owner) SELECT id, 'owner ' || id FROM generate_series(1, %d) id;
