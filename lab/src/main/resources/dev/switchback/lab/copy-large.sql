CREATE TABLE {table} (id bigint PRIMARY KEY, document jsonb NOT NULL);
INSERT INTO {table}
SELECT id, (SELECT jsonb_agg(jsonb_build_object('period', n, 'note', md5((id + n * random())::text)))
            FROM generate_series(1, 100) n)
FROM {ids} id;
