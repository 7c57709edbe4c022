CREATE TABLE {table} (
    id bigint PRIMARY KEY,
    name text NOT NULL,
    department integer NOT NULL,
    hired_on date NOT NULL,
    salary numeric NOT NULL,
    address text NOT NULL
);
INSERT INTO {table}
SELECT id, left(md5(random()::text), 20), random() * 500, date '2007-01-01' + (random() * 7000)::integer,
       round(random()::numeric * 9000, 2), repeat(md5(random()::text), 2)
FROM {ids} id;
CREATE INDEX ON {table} (department);
