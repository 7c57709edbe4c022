-- Each query is true after contract.
SELECT attnotnull FROM pg_attribute WHERE attrelid = 'orders'::regclass AND attname = 'reference';
