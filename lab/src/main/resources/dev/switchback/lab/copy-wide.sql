DO $$
BEGIN
  EXECUTE (
    SELECT format('CREATE TABLE {table} AS SELECT id, %s FROM {ids} id', string_agg(
      (ARRAY['(random() * 1e9)::integer', 'to_hex((random() * 1e15)::bigint)', 'round(random()::numeric * 9000, 2)',
             'now() - random() * make_interval(3)'])[n % 4 + 1] || ' AS c' || n, ', '))
    FROM generate_series(1, 100) n);
END $$;
ALTER TABLE {table} ADD PRIMARY KEY (id);
