ALTER TABLE orders ADD CONSTRAINT unique_reference UNIQUE (reference);
