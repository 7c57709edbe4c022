-- Takes the table's number and its rows, and then its parent's number and the rows of the smallest table.
INSERT INTO t%1$d (parent, name, amount, made, details)
SELECT 1 + mod(n, %4$d), md5(random()::text), random() * 10000, now() - random() * interval '3 years',
       jsonb_build_object('rank', n, 'note', md5(n::text))
FROM generate_series(1, %2$d) n;
