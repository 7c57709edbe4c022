-- old
UPDATE accounts_high SET tags = '{x}' WHERE id = 3; INSERT INTO accounts_low VALUES (0, 'zero', '{a,b,c}')
-- old
UPDATE accounts SET id = 10 WHERE id = 1; DELETE FROM accounts_low WHERE id = 2
-- old
UPDATE entries SET year = 2027 WHERE year = 2025 AND account = 3; UPDATE entries_rest SET amount = 1.10; DELETE FROM entries_2025 WHERE account = 4
-- old
COPY entries_2025 FROM STDIN
0	2025	7
-- new
UPDATE tags_first SET tag = 'first'; DELETE FROM tags_later WHERE account = 4
-- means
UPDATE accounts SET tags[1] = 'first'; UPDATE accounts SET tags = tags[:1] WHERE id = 4
-- refused
TRUNCATE entries_odd
