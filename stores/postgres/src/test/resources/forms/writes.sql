-- old
INSERT INTO @t VALUES (@a, @n, '@s', @c)
-- old
INSERT INTO @t SELECT id, @n, '@s', @c FROM owners WHERE id % 4 = @a % 4 ON CONFLICT DO NOTHING
-- old
INSERT INTO @t SELECT id, @n, '@s', @c FROM owners WHERE id % 3 = @a % 3
ON CONFLICT (owner, n, state) DO UPDATE SET cents = excluded.cents
-- old
COPY @t FROM STDIN (FORMAT csv)
@a,@c,@s,1
@b,@c,late,2
-- old
UPDATE @t SET cents = @c WHERE owner IN (@a, @b)
-- old
UPDATE @t SET state = '@s', cents = @c WHERE owner IN (@a, @b) AND n = @n
-- old
UPDATE @t SET owner = @b, n = @c WHERE owner = @a AND n = @n
-- old
UPDATE @t t SET cents = @c FROM owners o WHERE o.id = t.owner AND o.id > @a
-- old
DELETE FROM @t WHERE owner = @a AND n = @n
-- old
DELETE FROM @t t USING owners o WHERE o.id = t.owner AND o.id IN (@a, @b) AND state = '@s'
-- old
DELETE FROM owners WHERE id = @a; INSERT INTO owners VALUES (@a)
-- old
UPDATE owners SET id = @c WHERE id = @a; INSERT INTO owners VALUES (@a)
-- old
WITH gone AS (DELETE FROM @t WHERE owner = @a AND n = @n RETURNING *)
INSERT INTO @t SELECT @b, @c, state, cents FROM gone
-- old
WITH moved AS (UPDATE @t SET state = '@s' WHERE owner = @a AND n = @n) DELETE FROM @t WHERE owner = @b AND n <> @n
-- old
MERGE INTO @t t USING (VALUES (@a), (@a + 1)) v(id) ON owner = id WHEN MATCHED THEN UPDATE SET cents = @c
-- old
MERGE INTO @t t USING (VALUES (@a), (@a + 1)) v(id) ON (owner, n) = (id, @n)
WHEN MATCHED THEN UPDATE SET state = CASE state WHEN 'open' THEN 'paid' ELSE 'open' END
-- old
MERGE INTO @t t USING (VALUES (@a)) v(id) ON (owner, n) = (id, @n)
WHEN MATCHED THEN UPDATE SET owner = @b, n = @c, state = '@s'
-- old
MERGE INTO @t t USING (SELECT id FROM owners WHERE id BETWEEN @a AND @a + 3) v ON (owner, n) = (id, @n)
WHEN MATCHED THEN UPDATE SET owner = @b, n = @c + id, state = '@s'
WHEN NOT MATCHED THEN INSERT VALUES (id, @n, '@s', @c)
-- old
MERGE INTO @t t USING (SELECT id FROM owners WHERE id BETWEEN @a AND @a + 2) v ON (owner, n) = (id, @n)
WHEN MATCHED AND id = @a THEN DELETE WHEN MATCHED THEN UPDATE SET owner = @b, n = @c + id, state = '@s'
-- old
MERGE INTO @t t USING (SELECT id FROM owners WHERE id BETWEEN @a AND @a + 4) v ON (owner, n) = (id, @n)
WHEN MATCHED AND id = @a THEN DELETE WHEN MATCHED THEN UPDATE SET state = '@s', cents = @c
WHEN NOT MATCHED THEN INSERT VALUES (id, @n, 'open', @c)
-- old
MERGE INTO @t t USING owners v ON (owner, n) = (id, @n) WHEN NOT MATCHED THEN INSERT VALUES (id, @n, 'open', @c)
-- old
MERGE INTO @t t USING (VALUES (@a)) v(id) ON (owner, n) = (id, @n) WHEN MATCHED THEN DELETE
-- old
UPDATE @t_open SET cents = @c WHERE owner <= @a
-- old
DELETE FROM @t_rest WHERE owner IN (@a, @b) AND n = @n
-- old
MERGE INTO @t_rest t USING (VALUES (@a), (@a + 1)) v(id) ON (owner, n) = (id, @n)
WHEN MATCHED THEN UPDATE SET state = '@s', cents = @c
