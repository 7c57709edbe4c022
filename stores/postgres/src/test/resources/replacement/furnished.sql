-- Tables with all that can hang on one. KEY_TYPE is integer before the migration, and bigint in the twin that it must match.
CREATE SCHEMA "Sales";
GRANT USAGE ON SCHEMA "Sales" TO application;
CREATE TABLE customers (id integer PRIMARY KEY);
CREATE TABLE orders (
  id KEY_TYPE GENERATED ALWAYS AS IDENTITY (START 10 INCREMENT 3) CONSTRAINT "Order key" PRIMARY KEY,
  customer integer CONSTRAINT whose REFERENCES customers DEFERRABLE INITIALLY DEFERRED,
  follows KEY_TYPE REFERENCES orders ON DELETE SET NULL,
  code text COLLATE "C" NOT NULL CONSTRAINT one_code UNIQUE CONSTRAINT no_blank CHECK (code <> ''),
  shout text GENERATED ALWAYS AS (upper(code)) STORED,
  edits integer NOT NULL DEFAULT 0) WITH (fillfactor = 80, toast.autovacuum_enabled = off);
CREATE INDEX by_lower ON orders (lower(code)) WHERE id > 0;
CREATE STATISTICS pairs ON customer, edits FROM orders;
ALTER TABLE orders ALTER code SET STATISTICS 500, ALTER code SET STORAGE EXTERNAL, CLUSTER ON one_code, REPLICA IDENTITY USING INDEX one_code;

CREATE SEQUENCE "Sales".numbers AS KEY_TYPE;
CREATE TABLE "Sales"."Order lines" (
  "order" KEY_TYPE REFERENCES orders ON DELETE CASCADE, number KEY_TYPE DEFAULT nextval('"Sales".numbers'), price integer, PRIMARY KEY ("order", number));
ALTER SEQUENCE "Sales".numbers OWNED BY "Sales"."Order lines".number;
GRANT SELECT, INSERT ON "Sales"."Order lines" TO application;
GRANT USAGE ON "Sales".numbers, orders_id_seq TO application;

CREATE TABLE payments (id integer PRIMARY KEY, paid integer CONSTRAINT paid_for REFERENCES orders ON UPDATE CASCADE, unchecked integer);
ALTER TABLE payments ADD CONSTRAINT not_checked FOREIGN KEY (unchecked) REFERENCES orders NOT VALID;

CREATE TABLE audit (code text);
CREATE FUNCTION count_edit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.edits := OLD.edits + 1; RETURN NEW; END $$;
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (NEW.code); RETURN NEW; END $$;
CREATE TRIGGER count_edit BEFORE UPDATE OF code ON orders FOR EACH ROW WHEN (OLD.id > 0) EXECUTE FUNCTION count_edit();
CREATE TRIGGER audit AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION audit();
CREATE TRIGGER asleep AFTER UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION audit();
ALTER TABLE orders DISABLE TRIGGER asleep, ENABLE ROW LEVEL SECURITY;
CREATE POLICY open_ones ON orders TO application USING (code <> 'secret');
REVOKE TRUNCATE ON orders FROM application;
GRANT REFERENCES (code) ON orders TO application WITH GRANT OPTION;

CREATE VIEW recent WITH (security_barrier) AS SELECT id, code FROM orders WHERE id > 5 WITH CHECK OPTION;
CREATE VIEW "Sales".summary (codes, "Lines") AS SELECT count(*), (SELECT count(*) FROM "Sales"."Order lines") FROM recent;
ALTER VIEW recent ALTER code SET DEFAULT 'from the view';
CREATE TRIGGER audit INSTEAD OF UPDATE ON recent FOR EACH ROW EXECUTE FUNCTION audit();
REVOKE DELETE, TRUNCATE ON recent FROM application;
GRANT SELECT ON "Sales".summary TO PUBLIC;

COMMENT ON TABLE orders IS 'It''s public.orders';
COMMENT ON COLUMN orders.code IS 'column';
COMMENT ON CONSTRAINT one_code ON orders IS 'rule';
COMMENT ON CONSTRAINT paid_for ON payments IS 'key';
COMMENT ON INDEX by_lower IS 'index';
COMMENT ON TRIGGER audit ON orders IS 'trigger';
COMMENT ON POLICY open_ones ON orders IS 'policy';
COMMENT ON SEQUENCE orders_id_seq IS 'sequence';
COMMENT ON VIEW recent IS 'view';
COMMENT ON COLUMN recent.id IS 'column of a view';

INSERT INTO customers VALUES (1);
INSERT INTO orders (customer, code) VALUES (1, 'a'), (1, 'b'), (1, 'secret');
UPDATE orders SET follows = 10 WHERE id = 13;
INSERT INTO "Sales"."Order lines" ("order", price) VALUES (10, 1), (13, 2);
INSERT INTO payments VALUES (1, 10);
