-- new
INSERT INTO lines (invoice, line, item) VALUES (2, 2, 'w'); INSERT INTO memos VALUES (2, 2, 'fourth'); UPDATE lines SET line = 5 WHERE item = 'x'
-- means
INSERT INTO lines VALUES (2, 2, 'w', 'fourth'); UPDATE lines SET line = 5 WHERE item = 'x'
-- refused
WITH m AS (DELETE FROM memos WHERE (invoice, line) = (2, 1)) DELETE FROM lines WHERE (invoice, line) = (2, 2)
-- new
WITH m AS (DELETE FROM memos WHERE (invoice, line) = (2, 1)) DELETE FROM lines WHERE (invoice, line) = (1, 2)
-- means
UPDATE lines SET memo = NULL WHERE (invoice, line) = (2, 1); DELETE FROM lines WHERE (invoice, line) = (1, 2)
-- old
UPDATE lines SET memo = 'changed'; DELETE FROM lines WHERE item = 'z'; DELETE FROM invoices WHERE id = 1
