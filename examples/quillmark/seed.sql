-- A shard's share of 1,000 employees, with a year's pay each: psql -v shard=0 -v shards=2
INSERT INTO employees (id, name, pay_history)
SELECT id,
       (ARRAY['Amara', 'Pat', 'Wei', 'Ines', 'Tomas', 'Noor', 'Kofi'])[1 + id % 7] || ' ' ||
       (ARRAY['Obi', 'O''Neill', 'Chen', 'Silva', 'Novak'])[1 + id % 5],
       (SELECT jsonb_agg(jsonb_build_object('period', to_char(month, '"2026-"FM00'), 'gross', 3000 + id + month) ORDER BY month)
        FROM generate_series(1, 12) month)
FROM generate_series(1, 1000) id
WHERE id % :shards = :shard;
