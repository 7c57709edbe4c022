ALTER TABLE orders ALTER id TYPE bigint;
ALTER TABLE order_lines ALTER order_id TYPE bigint;
ALTER TABLE deliveries ALTER order_id TYPE bigint;
